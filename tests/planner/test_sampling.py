"""Sampled finalists, against the exact failure rate of the best decoder."""

import pytest

from qpunet.circuit import codes
from qpunet.circuit.parser import parse_circuit
from qpunet.planner import candidates
from qpunet.planner.generators import Generator
from qpunet.planner.refinement.nets import UNSHARED
from qpunet.planner.sampling import find_best_sample, sample_errors
from tests.support.plans import compute_optimal_failure_rate
from tests.support.simulation import compile_text


def test_unprepared_repetition_code_fails_as_majority_voting_does():
    circuit = parse_circuit(
        "Z_ERROR(0.05) 0 1 2\nMX 0 1 2\nDETECTOR rec[-1] rec[-2]\nDETECTOR rec[-2] rec[-3]\n"
        "OBSERVABLE_INCLUDE(0) rec[-1]"
    )
    error_count, shot_count = sample_errors(circuit, 1)
    assert error_count / shot_count == pytest.approx(3 * 0.05**2 - 2 * 0.05**3, rel=0.2)


@pytest.mark.parametrize(("error_count", "expected"), [(90, 0), (60, 2)])
def test_only_a_significant_gain_overrules_the_objective(error_count, expected):
    assert find_best_sample([(100, 1000), (100, 500), (error_count, 1000)]) == expected


def test_sampling_overrules_an_objective_that_ranks_backwards(monkeypatch):
    compute_objective = candidates.compute_objective
    monkeypatch.setattr(candidates, "compute_objective", lambda *args: -compute_objective(*args))
    texts = [codes.generate_code_memory(codes.build_color_code(3), 2, 1e-4, basis=b) for b in "XZ"]
    sections = {"network": {"qpu_count": 3}, "link": {"fidelity": 0.9}, "plan": {"effort": 0.3}}

    def compute_rate():
        return sum(compute_optimal_failure_rate(compile_text(text, sections)) for text in texts)

    sampled_rate = compute_rate()
    monkeypatch.setattr("qpunet.planner.selection.find_best_sample", lambda _: 0)
    assert 1.5 * sampled_rate < compute_rate()


def test_further_effort_samples_the_finalists_of_a_graph(monkeypatch):
    compute_objective = candidates.compute_objective
    monkeypatch.setattr(candidates, "compute_objective", lambda *args: -compute_objective(*args))
    generators = [Generator(None, name, UNSHARED) for name in ("graph", "random")]
    monkeypatch.setattr(
        "qpunet.planner.selection.search_candidates",
        lambda builders, _: (list(map(builders[0].start_candidate, generators)), {}),
    )
    text = codes.generate_code_memory(codes.build_surface_code(3), 4, 0.001)
    plans = [
        compile_text(text, {"network": {"qpu_count": 2}, "plan": {"effort": x}}).plan
        for x in (1, 2)
    ]
    assert [plan.alternatives[0]["partition"] for plan in plans] == ["random", "graph"]
