"""Failures that need rare waits of different causes in one shot, against their exact rates."""

import functools

import numpy as np
import pytest
from scipy.stats import binom, nbinom

from tests.estimation.test_rare_timelines import ATTEMPTS, compile_code, format_qubits
from tests.support.estimates import check_first_runs, create_estimator

T2_S, EARLY_PAIR_COUNT = 0.002, 10


@pytest.fixture(autouse=True)
def limit_populations(monkeypatch):
    """The populations of timelines take nearly all of the time."""
    monkeypatch.setattr("qpunet.simulation.estimation.late_timelines._MAX_PARTICLE_COUNT", 256)


def compile_waiting_groups(groups, distance, flip_probability, extra_lines=(), extra_count=0):
    """Return a repetition code and its rate. Each group of its qubits waits for a link of its own.

    Args:
        groups: each has a qubit count, the link's success probability, a delay in ms, and whether
            it waits for pairs that are earlier than the delay, instead of one that is later.
        extra_lines, extra_count: the instructions and the number of further qubits.
    """
    qubit_count = distance + 3 * len(groups)
    lines, overrides, placement = [f"I[barrier] {format_qubits(qubit_count)}"], [], [0] * distance
    start, counts = 0, []
    for index, (size, probability, delay_ms, is_early) in enumerate(groups):
        data, start = format_qubits(start, start + size), start + size
        local, remote, timer = range(distance + 3 * index, distance + 3 * index + 3)
        pair_count = EARLY_PAIR_COUNT if is_early else 1
        lines += [f"CX {remote} {local}", f"H {remote} {local}"] * pair_count
        first, last = (local, timer) if is_early else (timer, local)
        lines += [f"I[delay={delay_ms}ms] {timer}", f"I[barrier] {first} {data}", f"RX {data}"]
        lines += [f"I[barrier] {last} {data}"]
        placement[start - size : start] = [2 * index] * size
        placement += [2 * index, 2 * index + 1, 2 * index]
        overrides.append({"qpus": [2 * index, 2 * index + 1], "success_probability": probability})
        waits_s = np.maximum((delay_ms - ATTEMPTS) * (1e-3 if is_early else -1e-3), 0)
        flips = 0.5 - (0.5 - flip_probability) * np.exp(-waits_s / T2_S)
        weights = nbinom.pmf(ATTEMPTS - pair_count, pair_count, probability)
        counts.append(weights @ binom.pmf(range(size + 1), size, flips[:, None]))
    counts.append(binom.pmf(range(distance - start + 1), distance - start, flip_probability))
    lines += [f"RX {format_qubits(start, distance)}"] * (start < distance)
    lines += [f"Z_ERROR({flip_probability}) {format_qubits(distance)}", *extra_lines]
    placement += [0] * extra_count
    network = {"qpu_count": 2 * len(groups), "comm_qubits": 1}
    layer = {"network": network, "link": {"override": overrides}}
    rate = functools.reduce(np.convolve, counts)[distance // 2 + 1 :].sum()
    return compile_code(lines, distance, T2_S, placement, layer), rate


LATE, EARLY, RETRY = (3, 0.05, 220, False), (3, 0.05, 38, True), (3, 1 - 1e-6, 1, False)


@pytest.mark.parametrize(
    "groups",
    [(LATE, EARLY), (LATE, RETRY)],
    ids=["late and early", "late and retry"],
)
def test_failure_that_needs_two_rare_causes_is_found(groups, tmp_path):
    """Either cause alone gives under a twentieth of the rate."""
    compiled, expected_rate = compile_waiting_groups(groups, 9, 1e-5)
    check_first_runs(create_estimator(compiled, tmp_path), expected_rate, 2)


def test_late_pair_that_matters_only_together_with_a_retry_is_found(tmp_path):
    """Another code of the same distance fails at 1e-15, far more often than with one cause."""
    qubits = format_qubits(15, 24)
    lines = [f"X_ERROR(3.8e-4) {qubits}", f"M {qubits}", "OBSERVABLE_INCLUDE(0) rec[-1]"]
    lines += [f"DETECTOR rec[-{index}] rec[-{index + 1}]" for index in range(1, 9)]
    compiled, expected_rate = compile_waiting_groups((LATE, RETRY), 9, 1e-7, lines, 9)
    check_first_runs(create_estimator(compiled, tmp_path), expected_rate + 1e-15, 1)
