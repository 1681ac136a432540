"""The terms of refinement's estimate, against closed forms and piloted trials."""

import pytest

from qpunet.circuit import codes
from qpunet.circuit.generators import generate_circuit_text
from qpunet.circuit.parser import parse_circuit
from qpunet.compiler.cache import StageCache
from qpunet.planner.candidates import CandidateBuilder
from qpunet.planner.generators import list_generators
from qpunet.planner.planning_circuit import build_planning_circuit
from qpunet.planner.refinement.nets import SHARED, SHARED_IF_NATIVE, TELEPORTED, UNSHARED
from qpunet.planner.refinement.problem import Problem
from tests.support.simulation import build_configuration


def run_modes(text, partition, *layers):
    """Return the unrefined trial and the estimate of each mode."""
    configuration = build_configuration(text, {"plan": {"partition": partition}}, *layers)
    cache = StageCache(None, "")
    planning = build_planning_circuit(parse_circuit(text), configuration.plan.objective, cache)
    builder, trials, estimates = CandidateBuilder(Problem(planning), configuration, cache), {}, {}
    for generator in list_generators(configuration):
        if generator.mode not in trials:
            candidate = builder.start_candidate(generator)
            trials[generator.mode] = builder.run_trial(candidate, [False])
            estimates[generator.mode] = builder.estimate_objective(candidate)
    return trials, estimates


def test_estimate_follows_the_piloted_objective_across_modes():
    text = generate_circuit_text("surface_code:rotated_memory_x", 9, 8, 0.001)
    trials, estimates = run_modes(
        text, "hypergraph", {"network": {"qpu_count": 4}, "qpu": {"t2": 100}}
    )
    ratios = [
        trials[mode].objective / estimates[mode] for mode in (UNSHARED, SHARED_IF_NATIVE, SHARED)
    ]
    assert max(ratios) < 1.3 * min(ratios)
    assert (
        trials[SHARED].pair_count
        < trials[SHARED_IF_NATIVE].pair_count
        < trials[UNSHARED].pair_count
    )
    assert 3 * trials[SHARED_IF_NATIVE].objective < trials[SHARED].objective


def test_repeater_has_the_load_of_two_hops():
    text = "REPEAT 200 {\nCZ 0 1 2 3\n}"
    sections = {"network": {"qpu_count": 3, "topology": "line"}, "plan": {"objective": "duration"}}
    configuration = build_configuration(text, sections, {"plan": {"partition": [0, 2, 0, 2], "packing": "none"}})
    problem = Problem(build_planning_circuit(parse_circuit(text), "duration", None))
    builder = CandidateBuilder(problem, configuration, StageCache(None, ""))
    candidate = builder.start_candidate(list_generators(configuration)[0])
    # 8 periods have 2 pairs, which hold 2 of its 4 slots until the slower hop ends, after 30 ms.
    assert builder.estimate_objective(candidate) == pytest.approx(8 * 2 * 2 * 0.03 / 4, rel=0.01)


@pytest.mark.parametrize(("data_qubits", "should_share"), [(2, False), (20, True)])
def test_copy_decays_in_a_communication_qubit_if_no_data_slot_is_free(data_qubits, should_share):
    text = "CZ 0 2\nREPEAT 5 {\nH 1 2\nCZ 1 2\n}\nCZ 0 2\nH 3"
    sections = {"network": {"qpu_count": 2, "data_qubits": data_qubits}, "link": {"memory_t2": 0.2}}
    trials, estimates = run_modes(text, [0, 0, 1, 1], sections, {"qpu": {"t2": "inf"}})
    assert (trials[SHARED].objective < trials[UNSHARED].objective) == should_share
    assert (estimates[SHARED] < estimates[UNSHARED]) == should_share


@pytest.mark.parametrize(("data_qubits", "expected"), [(1, 2), (30, 1)])
def test_guest_on_a_full_qpu_costs_another_pair(data_qubits, expected):
    sections = {"network": {"qpu_count": 2, "data_qubits": data_qubits}}
    plan = {"plan": {"objective": "ebits", "remote_gate": "state"}}
    trials, estimates = run_modes("CZ 0 1\nM 0 1", [0, 1], sections, plan)
    assert estimates[TELEPORTED] == pytest.approx(expected) == trials[TELEPORTED].pair_count


def test_compound_faults_count_more_without_a_prediction():
    text = codes.generate_code_memory(codes.build_bicycle_code(), 2, 0.001)
    trials, _ = run_modes(text, "hypergraph", {"network": {"qpu_count": 4}, "qpu": {"t2": "inf"}})
    assert trials[SHARED].expected_faults < 0.8 * trials[UNSHARED].expected_faults
    assert trials[SHARED].objective > 0.9 * trials[UNSHARED].objective
