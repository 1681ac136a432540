"""The terms of refinement's estimate, against closed forms and piloted trials."""

import dataclasses

import numpy as np
import pytest

from qpunet.simulation.circuit import codes
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.compiler.cache import StageCache
from qpunet.simulation.compiler.schedule import ScheduleOptions
from qpunet.simulation.estimation.prediction_walks import compute_weight
from qpunet.simulation.planner.candidates import CandidateBuilder
from qpunet.simulation.planner.generators import list_generators
from qpunet.simulation.planner.planning_circuit import build_planning_circuit
from qpunet.simulation.planner.refinement.annealing import EDGE_WEIGHT, EIGHTH_POWER
from qpunet.simulation.planner.refinement.nets import SHARED, SHARED_IF_NATIVE, TELEPORTED, UNSHARED
from qpunet.simulation.planner.refinement.problem import Problem
from qpunet.simulation.planner.search import Search, search_candidates
from qpunet.support.threads import ThreadPool
from tests.support.simulation import build_configuration

MEMORY = generate_circuit_text("surface_code:rotated_memory_x", 5, 8, 0.001)


def create_builder(text, partition, *layers):
    configuration = build_configuration(text, {"plan": {"partition": partition}}, *layers)
    cache = StageCache(None, "")
    planning = build_planning_circuit(parse_circuit(text), configuration.plan.objective, cache)
    return CandidateBuilder(Problem(planning), configuration, cache)


def run_modes(*arguments):
    """Return the unrefined trial and the estimate of each mode."""
    builder, trials, estimates = create_builder(*arguments), {}, {}
    for generator in list_generators(builder.configuration):
        if generator.mode not in trials:
            candidate = builder.start_candidate(generator)
            trials[generator.mode] = builder.run_trial(
                candidate, [ScheduleOptions(prefetch_depth=0)], ThreadPool()
            )
            calibrated = dataclasses.replace(candidate, timing=next(iter(trials.values())).timing)
            estimates[generator.mode] = builder.estimate_objective(calibrated)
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


def test_prices_are_the_derivatives_of_the_estimate():
    builder = create_builder(MEMORY, "graph", {"network": {"qpu_count": 3}})
    costs, usage = builder.charge_candidate(
        builder.start_candidate(list_generators(builder.configuration)[0])
    )
    resources, ratios = usage.resources, {}
    estimate, curves = (
        costs.linearize(usage),
        {EDGE_WEIGHT: compute_weight, EIGHTH_POWER: lambda x: x**8},
    )
    for index in np.flatnonzero(resources["curve"] * resources["amount"]):
        row, changed = resources[index], resources.copy()
        changed["amount"][index] *= 1.0001
        values = row["offset"] + row["scale"] * row["amount"] * np.array([1, 1.0001])
        priced_change = row["price"] * np.diff(curves[row["curve"]](values))[0]
        ratios[row["curve"], index] = priced_change / (
            costs.linearize(usage._replace(resources=changed)) - estimate
        )
    assert {curve for curve, _ in ratios} == set(curves)
    assert 0 < max(ratios.values()) < 1.01 * min(ratios.values())


def test_estimate_follows_the_dephasing_on_a_poor_qpu():
    (trials, estimates), (poor_trials, poor_estimates) = (
        run_modes(MEMORY, "graph", {"network": {"qpu_count": 3}, "qpu": {"override": override}})
        for override in ([], [{"qpus": [1], "t2": 0.5}])
    )
    expected = poor_trials[UNSHARED].objective / trials[UNSHARED].objective
    assert 2 < expected / 2.5 < poor_estimates[UNSHARED] / estimates[UNSHARED] < expected * 2.5


@pytest.mark.parametrize(
    ("code", "expected"), [(codes.build_color_code(5), True), (codes.build_bicycle_code(), False)]
)
def test_listed_logical_errors_predict_only_where_they_cover_the_sum(code, expected):
    builder = create_builder(
        codes.generate_code_memory(code, 3, 0.001), "graph", {"network": {"qpu_count": 4}}
    )
    assert (builder.problem.faults.edges is not None) == expected


def test_repeater_has_the_load_of_two_hops():
    text = "REPEAT 200 {\nCZ 0 1 2 3\n}"
    sections = {"network": {"qpu_count": 3, "topology": "line"}, "plan": {"objective": "duration"}}
    builder = create_builder(text, [0, 2, 0, 2], sections)
    candidate = builder.start_candidate(list_generators(builder.configuration)[0])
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


@pytest.mark.parametrize("code", [codes.build_color_code(3), codes.build_surface_code(3)])
def test_undetectable_fault_adds_its_probability_to_objective_and_estimate(code):
    def run_unprotected(probability):
        text = codes.generate_code_memory(code, 2, 0.001)
        text += f"\nR 40\nX_ERROR({probability}) 40\nM 40\nOBSERVABLE_INCLUDE(0) rec[-1]"
        sections = {"network": {"qpu_count": 2}, "plan": {"objective": "measured"}}
        trials, estimates = run_modes(text, "contiguous", sections, {"qpu": {"t2": "inf"}})
        return np.array([trials[UNSHARED].objective, estimates[UNSHARED]])

    assert run_unprotected(0.25) - run_unprotected(0.05) == pytest.approx([0.2, 0.2], rel=0.01)


def test_each_purification_value_is_calibrated_by_its_own_pilot(monkeypatch):
    refined, refine_candidates = [], Search.refine_candidates

    def record_refinements(*arguments):
        refined.extend(candidates := refine_candidates(*arguments))
        return candidates

    monkeypatch.setattr(Search, "refine_candidates", record_refinements)
    link = {"purification_rounds": "auto", "fidelity": 0.85, "memory_t2": "inf"}
    sections = {"network": {"qpu_count": 3}, "link": link, "qpu": {"t2": "inf"}}
    plan = {"remote_gate": "gate", "packing": "none", "effort": 0.1}  # The pair count is fixed.
    builder = create_builder(MEMORY, "graph", sections, {"plan": plan})
    search_candidates([builder], ThreadPool())
    assert {item.generator.purification_rounds for item in refined} == {1, 2}
    for item in refined:
        start = builder.run_trial(
            builder.start_candidate(item.generator), [ScheduleOptions()], ThreadPool()
        )
        assert item.timing.duration_s == pytest.approx(start.mean_duration_s, rel=0.3)


def test_honeycomb_code_of_two_periods_is_estimated_from_all_its_gates():
    text = generate_circuit_text("honeycomb_code:memory_x", 4, 2, 0.001)
    trials, estimates = run_modes(text, "graph", {"network": {"qpu_count": 3}})
    assert 0.3 < estimates[UNSHARED] / trials[UNSHARED].objective < 3


@pytest.mark.parametrize(
    ("generator", "rounds", "alternates"),
    [("lattice_surgery_x", 3, False), ("rotated_memory_x", 8, True)],
)
def test_coarsest_level_prices_a_solution_as_the_whole_circuit_does(generator, rounds, alternates):
    text = generate_circuit_text(
        f"surface_code:{generator}", 5, rounds, 0.001, alternate_rounds=alternates
    )
    builder = create_builder(text, "graph", {"network": {"qpu_count": 4}})
    candidate = builder.start_candidate(list_generators(builder.configuration)[0])
    costs, usage = builder.charge_candidate(candidate)
    phases = builder.placer.get_phases("graph")
    (level,) = builder.problem.list_levels(phases, is_fixed=False, may_move=False, is_fine=False)
    merged = costs.create_usage(
        level.nets.entries, level.nets.nets, level.encode_solution(candidate.solution)
    )
    assert costs.linearize(merged) == pytest.approx(costs.linearize(usage))


def test_alternating_rounds_let_one_copy_serve_two_rounds():
    text = generate_circuit_text(
        "surface_code:rotated_memory_x", 5, 20, 0.001, alternate_rounds=True
    )
    builder = create_builder(text, "graph", {"network": {"qpu_count": 4}})
    assert builder.problem.planning.skipped_gate_count == (20 - 8) * 80
    standard, alternating = (
        run_modes(x, "graph", {"network": {"qpu_count": 4}})[0] for x in (MEMORY, text)
    )
    assert alternating[UNSHARED].pair_count / 20 == standard[UNSHARED].pair_count / 8
    assert alternating[SHARED].pair_count / 20 < 0.9 * standard[SHARED].pair_count / 8
