"""How the search, the sectors and belief propagation of `bp-ensemble` share a shot."""

import re

import numpy as np
import pytest

from benchmarks.decoding.error_floor import Problem
from benchmarks.estimation.exact_rates import build_repetition_codes
from qpunet.simulation.circuit import codes
from tests.support.decoding import sample_shots, tally_shots

COLOR = codes.generate_code_memory(codes.build_color_code(7), 3, 0.002)


def insert_before_last_round(text, instruction):
    head, _, tail = text.rpartition("\nRX ")
    return f"{head}\n{instruction}\nRX {tail}"


def test_an_error_that_the_search_cannot_confirm_is_not_applied_twice():
    """The burst explains the syndrome, but is too unlikely for the search to rule out others."""
    text = codes.generate_code_memory(codes.build_bicycle_code(), 2, 0.001)
    noiseless = codes.generate_code_memory(codes.build_bicycle_code(), 2, 0)
    burst = "X0 X11 X22 X33 X44 X55"
    shots = sample_shots(insert_before_last_round(noiseless, f"E(1) {burst}"), 1)
    assert shots.observables.any()
    assert (
        tally_shots(insert_before_last_round(text, f"E(1e-15) {burst}"), "auto", shots).errors == 0
    )


def test_a_logical_error_is_corrected_if_only_the_other_basis_detects_it():
    burst = " ".join(f"{'Y' if qubit % 6 == 0 else 'X'}{qubit}" for qubit in range(37))
    text = insert_before_last_round(COLOR, f"E(0.2) {burst}")
    assert tally_shots(text, "auto", sample_shots(text, 1000)).errors < 40


def test_triples_that_tesseract_corrects_are_corrected_at_low_noise():
    problem = Problem("cnot", 5, 3, 2e-4)
    _, decode = problem.load_decoder("auto")
    shots = problem.list_mispredictions(decode, problem.sample_chains(3, 10_000))
    assert shots and not any(problem.is_avoidable(*shot) for shot in shots[:100])


def test_connected_detectors_include_the_heralds():
    text = codes.generate_code_memory(codes.build_color_code(5), 3, 0.001, erasure=0.02)
    shots, undeclared = sample_shots(text, 1000), re.sub(r"DETECTOR rec.*\n", "", text)
    errors, undeclared_errors = (
        tally_shots(circuit, "bp-ensemble", shots, detectors="connected").errors
        for circuit in (text, undeclared)
    )
    assert errors < undeclared_errors / 3


@pytest.mark.parametrize("distance", [11, 21, 51, 201])
def test_a_repetition_code_beside_a_color_code_is_decoded_by_majority(distance):
    code = build_repetition_codes((distance, 0.35))[0].replace("INCLUDE(0)", "INCLUDE(1)")
    shots = sample_shots(f"{code}\n{COLOR}", 500)
    majority_count = np.count_nonzero(2 * shots.measurements[:, :distance].sum(axis=1) > distance)
    text = f"{code.replace('0.35', '0.01')}\n{COLOR}"
    assert tally_shots(text, "auto", shots).observable_errors[1] == majority_count


@pytest.mark.parametrize(("distance", "erasure"), [(61, 0.2), (99, 0.2), (201, 0.4)])
def test_a_repetition_code_with_erasures_is_decoded_by_majority(distance, erasure):
    qubits = " ".join(map(str, range(distance)))
    lines = [f"HERALDED_ERASE({erasure}) {qubits}"]
    lines += [f"DETECTOR rec[-{index + 1}]" for index in range(distance)]
    lines += [f"X_ERROR(0.33) {qubits}", f"M {qubits}", "OBSERVABLE_INCLUDE(0) rec[-1]"]
    lines += [f"DETECTOR rec[-{index}] rec[-{index + 1}]" for index in range(1, distance)]
    shots = sample_shots(text := "\n".join(lines), 2000)
    is_kept, flips = ~shots.measurements[:, :distance], shots.measurements[:, distance:]
    excesses = 2 * (flips & is_kept).sum(axis=1) - is_kept.sum(axis=1)
    assert (excesses > 0).sum() <= tally_shots(text, "auto", shots).errors <= (excesses >= 0).sum()
