"""The errors of `matching-correlated`, against PyMatching's and those of plain matching."""

import numpy as np
import pytest
import stim

from benchmarks.decoding.error_floor import Problem
from qpunet.simulation.circuit import codes
from qpunet.simulation.circuit.generators import generate_circuit_text
from tests.decoding.test_detector_selection import ERASURE_CIRCUITS, spell_heralds_with_flags
from tests.support.decoding import (
    count_correlated_errors,
    create_model,
    generate_memory,
    sample_shots,
    tally_shots,
)

NAME = "matching-correlated"
CIRCUITS = {
    "memory": generate_memory(distance=9, rounds=5, noise=0.008),
    "surgery": generate_circuit_text("surface_code:lattice_surgery_x", 7, 4, 0.007),
    "erasure": codes.generate_code_memory(codes.build_surface_code(7), 4, 0.003, erasure=0.03),
}


@pytest.fixture(params=[True, False], ids=["search", "no search"])
def has_search(request, monkeypatch):
    if not request.param:
        monkeypatch.setattr(
            "qpunet.simulation.decoding.correlated.model._MAX_SEARCHED_FAULT_COUNT", 0
        )
    return request.param


@pytest.mark.parametrize("name", CIRCUITS)
def test_makes_no_more_errors_than_pymatching(name):
    shots = sample_shots(CIRCUITS[name], 8000)
    errors, plain_errors = (
        tally_shots(CIRCUITS[name], n, shots).errors for n in (NAME, "matching")
    )
    assert 0 < errors <= count_correlated_errors(CIRCUITS[name], shots) < plain_errors


@pytest.mark.parametrize("spell", [str, spell_heralds_with_flags])
@pytest.mark.parametrize("family", ERASURE_CIRCUITS)
def test_uses_heralds_in_either_spelling(family, spell, has_search):
    text = ERASURE_CIRCUITS[family]
    shots = sample_shots(text, 15_000)
    assert (
        0
        < tally_shots(spell(text), NAME, shots).errors
        <= 1.2 * count_correlated_errors(text, shots)
    )


@pytest.mark.parametrize("arguments", ["0, 0.3, 0, 0", "0, 0.9, 0, 0", "0, 0.1, 0.2, 0"])
@pytest.mark.parametrize("size", [1, 2, 70])
def test_herald_of_a_certain_flip_is_applied(arguments, size, has_search):
    """A repetition code, of which even all qubits may flip. One qubit has no detector."""
    qubits = " ".join(map(str, range(size)))
    lines = [f"HERALDED_PAULI_CHANNEL_1({arguments}) {qubits}"]
    lines += [f"DETECTOR rec[-{index + 1}]" for index in range(size)]
    lines += [f"M {qubits}", "OBSERVABLE_INCLUDE(0) rec[-1]"]
    lines += [f"DETECTOR rec[-{index}] rec[-{index + 1}]" for index in range(1, size)]
    shots = sample_shots("\n".join(lines), 300)
    assert tally_shots("\n".join(lines), NAME, shots).errors == 0 < shots.observables.sum()


def test_herald_of_an_observable_that_other_detectors_also_see(has_search):
    text = "HERALDED_PAULI_CHANNEL_1(0, 0.3, 0, 0) 0\nDETECTOR rec[-1]\nX_ERROR(0.2) 1\nM 0 1\n"
    text += "DETECTOR rec[-1]\nOBSERVABLE_INCLUDE(0) rec[-1] rec[-2]"
    shots = sample_shots(text, 300)
    assert tally_shots(text, NAME, shots).errors == 0 < shots.observables.sum()


def list_failures(problem, name, targets):
    events, flips = np.hsplit(targets, [problem.model.num_detectors])
    return (problem.load_decoder(name)[1](events) != flips).any(axis=1)


@pytest.mark.parametrize(("distance", "fault_count"), [(3, 1), (5, 1), (5, 2)])
@pytest.mark.parametrize("qpu_count", [1, 3])
def test_corrects_the_few_faults_that_matching_corrects(distance, fault_count, qpu_count):
    problem = Problem("surgery", distance, qpu_count, 2e-4)
    targets = problem.sample_chains(fault_count, 20_000)
    failures, plain_failures = (list_failures(problem, n, targets) for n in (NAME, "matching"))
    assert not (failures & ~plain_failures).any()


@pytest.mark.xfail(reason="it prefers the likeliest error", raises=AssertionError, strict=True)
@pytest.mark.parametrize("qpu_count", [1, 3])
def test_corrects_the_pairs_that_matching_corrects_at_distance_3(qpu_count):
    test_corrects_the_few_faults_that_matching_corrects(3, 2, qpu_count)


def test_weights_alone_keep_the_distance_at_low_noise(has_search):
    problem = Problem("surgery", 5, 1, 1e-8)
    assert ("fault_nodes" in create_model(generate_memory(), NAME)) == has_search
    assert not list_failures(problem, NAME, problem.sample_chains(2, 50_000)).any()


@pytest.mark.xfail(reason="one edge lowers two of a path", raises=AssertionError, strict=True)
@pytest.mark.parametrize("has_search", [False], indirect=True)
def test_weights_alone_keep_the_distance_at_ordinary_noise(has_search):
    problem = Problem("surgery", 5, 1, 2e-4)
    assert not list_failures(problem, NAME, problem.sample_chains(2, 50_000)).any()


@pytest.mark.parametrize("noise", [1e-4, 1e-6])
def test_advantage_stays_at_low_noise(noise):
    problem = Problem("surgery", 5, 1, noise)
    targets = problem.sample_chains(3, 20_000)
    errors, plain_errors = (list_failures(problem, n, targets).sum() for n in (NAME, "matching"))
    assert 0 < errors < 0.6 * plain_errors


def test_postselection_discards_shots_before_they_are_decoded():
    text = CIRCUITS["memory"]
    shots = sample_shots(text, 2000)
    postselected = tuple(range(0, stim.Circuit(text).num_detectors, 40))
    is_kept = ~shots.detectors[:, postselected].any(axis=1)
    tally = tally_shots(text, NAME, shots, postselected)
    assert tally.discards == (~is_kept).sum() > 0
    assert 0 < tally.errors < tally_shots(text, "matching", shots, postselected).errors


def test_herald_does_not_take_the_observable_of_an_edge(has_search):
    """X flips only a detector, Z only the observable, and Y is the one error that occurs."""
    text = "H 0\nCX 0 1\nHERALDED_PAULI_CHANNEL_1(0.17, 0, 0.829, 0) 1\nDETECTOR rec[-1]\n"
    text += "CX 0 1\nH 0\nM 0 1\nDETECTOR rec[-1]\nOBSERVABLE_INCLUDE(0) rec[-2]"
    shots = sample_shots(text, 300)
    assert tally_shots(text, "auto", shots).errors == 0 < shots.observables.sum()


@pytest.mark.parametrize("probabilities", [(0.7, 0.7), (0.9, 0.9), (0.999, 0.05)])
def test_sum_of_heralds_that_cancel_is_no_worse_than_none(probabilities, has_search):
    lines = ["X_ERROR(0.05) 0 1 2 3 4"]
    lines += [f"HERALDED_ERASE({p}) {qubit}" for qubit, p in enumerate(probabilities)]
    lines += ["DETECTOR rec[-1] rec[-2]", "M 0 1 2 3 4", "OBSERVABLE_INCLUDE(0) rec[-1]"]
    text = "\n".join(lines + [f"DETECTOR rec[-{i}] rec[-{i + 1}]" for i in range(1, 5)])
    shots = sample_shots(text, 50_000)
    errors, plain_errors = (tally_shots(text, name, shots).errors for name in (NAME, "matching"))
    assert 0 < errors <= 1.05 * plain_errors
