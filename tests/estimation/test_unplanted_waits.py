"""Rare waits that cause failures along logical paths which are not planted."""

import math

import numpy as np
import pymatching
import pytest
from scipy.stats import binom

from benchmarks.estimation.exact_rates import build_late_code
from tests.estimation.test_hidden_modes import check_estimate
from tests.support.estimates import create_estimator
from tests.support.simulation import compile_plan_file

RETRY_PROBABILITY = 1e-7


def compile_waiting_code(flips, waiting_qubits, checks, observable, t2):
    """Qubit i flips with probability `flips[i]`, and `waiting_qubits` wait 1 ms after a retry."""
    count, waiting = len(flips), " ".join(map(str, waiting_qubits))
    lines = [f"I[barrier] {count} {count + 1} {waiting}", f"CX {count} {count + 1}"]
    lines += [f"I[delay=1ms] {waiting}", f"RX {waiting}", f"I[barrier] {count} {waiting}"]
    lines += [f"RX {qubit}" for qubit in range(count) if qubit not in waiting_qubits]
    lines += [f"Z_ERROR({flip}) {qubit}" for qubit, flip in enumerate(flips)]
    lines += [f"MX {qubit}" for qubit in range(count)]
    parities = [("DETECTOR", check) for check in checks]
    parities += [("OBSERVABLE_INCLUDE(0)", observable)]
    lines += [name + "".join(f" rec[{q - count}]" for q in qubits) for name, qubits in parities]
    return compile_plan_file(
        "\n".join(lines),
        {"placement": [0] * (count + 1) + [1]},
        build_late_code(count, t2, 0, 0)[1] | {"plan": {}},
        {"network": {"data_qubits": 200}, "link": {"success_probability": 1 - RETRY_PROBABILITY}},
    )


@pytest.mark.parametrize("check_order", [1, -1])
def test_wait_of_faults_adjacent_to_a_planted_path_is_found(check_order, tmp_path):
    """Qubits 14 + i and 27 + i form a path parallel to qubit i of a repetition code, i = 1..13."""
    checks = [[14 + index, 27 + index] for index in range(1, 14)]
    checks += [[i, i + 1] + [15 + i] * (i < 13) + [27 + i] * (i > 0) for i in range(14)]
    flips = [1e-3] * 28 + [0] * 13
    compiled = compile_waiting_code(flips, range(28, 41), checks[::check_order], [0], 1e-4)
    expected_rate = RETRY_PROBABILITY * binom.sf(7, 13, -math.expm1(-10) / 2)
    check_estimate(create_estimator(compiled, tmp_path), expected_rate)


def test_wait_of_a_path_across_planted_paths_is_found(tmp_path):
    """Qubits 0 to 14 join 16 checks, from which 2 qubits each lead to alternating boundaries.

    Each planted path has one waiting qubit. The reference decodes waiting shots with PyMatching.
    """
    checks = [[15 + i] + [i - 1] * (i > 0) + [i] * (i < 15) for i in range(16)]
    checks += [[15 + i, 31 + i] for i in range(16)]
    observable, flips = range(31, 47, 2), np.full(47, 1e-4)
    check_matrix = np.array([np.isin(range(47), check) for check in checks], np.uint8)
    errors = np.random.default_rng(1).random((20_000, 47)) < np.append([0.5] * 15, flips[15:])
    corrections = pymatching.Matching(check_matrix).decode_batch(errors @ check_matrix.T % 2)
    late_rate = np.mean((errors ^ corrections)[:, observable].sum(axis=1) % 2)
    usual_rate = 15 * binom.sf(2, 5, 1e-4)
    compiled = compile_waiting_code(flips, range(15), checks, observable, 1e-4)
    check_estimate(create_estimator(compiled, tmp_path), usual_rate + RETRY_PROBABILITY * late_rate)
