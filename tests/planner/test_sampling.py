"""Sampled finalists, against the exact failure rate of the best decoder."""

import numpy as np
import pymatching
import pytest
import stim

from qpunet.simulation.circuit import codes
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.planner import candidates, race
from qpunet.simulation.planner.generators import Generator
from qpunet.simulation.planner.race import estimate_rates
from qpunet.simulation.planner.refinement.nets import UNSHARED
from qpunet.simulation.planner.sampling import ErrorSampler
from tests.support.plans import compute_optimal_failure_rate
from tests.support.simulation import compile_text


def reverse_objective(monkeypatch):
    compute_objective = candidates.compute_objective
    monkeypatch.setattr(candidates, "compute_objective", lambda *args: 1 / compute_objective(*args))


@pytest.mark.parametrize("decoder_name", ["matching", "bp-ensemble"])
@pytest.mark.parametrize("probability", [0.05, 0.3])
def test_unprepared_repetition_code_fails_as_majority_voting_does(decoder_name, probability):
    circuit = parse_circuit(
        f"Z_ERROR({probability}) 0 1 2\nMX 0 1 2\nDETECTOR rec[-1] rec[-2]\n"
        "DETECTOR rec[-2] rec[-3]\nOBSERVABLE_INCLUDE(0) rec[-1]"
    )
    sampler = ErrorSampler(circuit, decoder_name)
    for _ in range(100):
        sampler.sample_failures(10_000)
    expected = 3 * probability**2 - 2 * probability**3
    assert sampler.error_count / sampler.shot_count == pytest.approx(expected, rel=0.05)


@pytest.mark.parametrize(
    ("error_counts", "expected"), [((100, 100), 0), ((10, 7), 0), ((100, 70), 2), ((1000, 950), 2)]
)
def test_objective_decides_only_while_the_samples_are_few_or_equal(error_counts, expected):
    first, third = error_counts
    counts = np.array([(first, 10_000), (2 * first, 10_000), (third, 10_000)])
    assert estimate_rates(np.array([1, 2, 1.5]), counts, 12)[0].argmin() == expected


def test_sampling_overrules_an_objective_that_ranks_backwards(monkeypatch):
    reverse_objective(monkeypatch)
    texts = [codes.generate_code_memory(codes.build_color_code(3), 2, 1e-4, basis=b) for b in "XZ"]
    sections = {"network": {"qpu_count": 3}, "link": {"fidelity": 0.9}, "plan": {"effort": 0.3}}

    def compute_rate():
        return sum(compute_optimal_failure_rate(compile_text(text, sections)) for text in texts)

    sampled_rate = compute_rate()
    monkeypatch.setattr(race, "_can_race", lambda *_: False)
    assert 1.5 * sampled_rate < compute_rate()


def test_race_orders_the_finalists_of_a_graph(monkeypatch):
    reverse_objective(monkeypatch)
    generators = [Generator(None, name, UNSHARED) for name in ("graph", "random")]
    monkeypatch.setattr(
        "qpunet.simulation.planner.selection.search_candidates",
        lambda builders, _: (list(map(builders[0].start_candidate, generators)), {}),
    )
    text = codes.generate_code_memory(codes.build_surface_code(3), 4, 0.001)
    first, second = compile_text(text, {"network": {"qpu_count": 2}}).plan.alternatives
    assert first["partition"] == "graph" and first["objective"] > second["objective"]


@pytest.mark.parametrize(("objective", "expected"), [(0.97e-9, "graph"), (0.94e-9, "random")])
def test_small_gain_does_not_replace_the_first_finalist(objective, expected, monkeypatch):
    objectives = iter([1e-9, objective])
    monkeypatch.setattr(candidates, "compute_objective", lambda *_: next(objectives))
    generators = [Generator(None, name, UNSHARED) for name in ("graph", "random")]
    monkeypatch.setattr(
        "qpunet.simulation.planner.selection.search_candidates",
        lambda builders, _: (list(map(builders[0].start_candidate, generators)), {}),
    )
    text = codes.generate_code_memory(codes.build_surface_code(3), 4, 0.001)
    plan = compile_text(text, {"network": {"qpu_count": 2}, "plan": {"prefetch_depth": 0}}).plan
    assert plan.alternatives[0]["partition"] == expected


def test_low_rates_are_not_raced(monkeypatch):
    monkeypatch.delattr(race, "ErrorSampler")
    text = generate_circuit_text("surface_code:rotated_memory_x", 7, 7, 0.0001)
    sections = {"network": {"qpu_count": 3}, "link": {"fidelity": 0.999}, "qpu": {"t2": 1000}}
    assert compile_text(text, sections).summary["predicted_error_rate"] < 1e-6


def test_default_cut_with_noisy_links_and_spare_slots_beats_a_straight_seam():
    sections = {
        "network": {"qpu_count": 2, "data_qubits": 200, "comm_qubits": 32},
        "link": {"success_probability": 1, "attempt_time": "10 us", "fidelity": 0.84},
        "qpu": {"t2": "inf"},
    }

    def sample_rate(plan):
        error_count = 0
        for basis in "xz":
            text = generate_circuit_text(f"surface_code:rotated_memory_{basis}", 7, 7, 0.001)
            circuit = stim.Circuit(compile_text(text, sections, {"plan": plan}).export())
            sampler = circuit.compile_detector_sampler(seed=0)
            syndromes, flips = sampler.sample(30_000, separate_observables=True)
            matching = pymatching.Matching(circuit.detector_error_model(decompose_errors=True))
            error_count += int((matching.decode_batch(syndromes) != flips).sum())
        return error_count / 30_000

    assert 10 * sample_rate({}) < sample_rate({"partition": "strips", "remote_gate": "gate"})
