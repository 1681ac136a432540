"""Each term of the objective changes the plan, and Stim with PyMatching confirms the gain."""

import numpy as np
import pytest
import stim

from qpunet.simulation.circuit import codes
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.compiler.cache import StageCache
from qpunet.simulation.compiler.routing_actions import OPEN_COPY
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.simulation.planner.planning_circuit import build_planning_circuit
from qpunet.simulation.planner.refinement.problem import Problem
from tests.support.plans import compute_optimal_failure_rate, sample_error_rate
from tests.support.simulation import compile_text

BASELINE = {"plan": {"partition": "graph", "remote_gate": "gate", "packing": "none"}}


def compile_memories(distance, *layers):
    name = "surface_code:rotated_memory_"
    return [
        compile_text(generate_circuit_text(name + b, distance, 5, 0.001), *layers) for b in "xz"
    ]


def sample_both_bases(distance, *layers):
    return sum(map(sample_error_rate, compile_memories(distance, *layers)))


def get_duration(compiled):
    return compiled.summary["predicted"]["mean_duration_s"]


def test_bases_share_a_plan_that_keeps_pair_errors_from_lining_up():
    sections = {"network": {"qpu_count": 4}, "link": {"fidelity": 0.93}, "qpu": {"t2": "inf"}}
    x, z = compile_memories(7, sections)
    assert (x.plan.routing.placement == z.plan.routing.placement).all()
    fields = ["kind", "qubit", "qpu"]
    assert (x.plan.routing.actions[fields] == z.plan.routing.actions[fields]).all()
    assert 2.5 * (sample_error_rate(x) + sample_error_rate(z)) < sample_both_bases(
        7, sections, BASELINE
    )


def test_measured_protects_the_observables_at_the_other_class_s_expense():
    sections = {"network": {"qpu_count": 4}, "link": {"fidelity": 0.9}}
    text = generate_circuit_text("surface_code:rotated_memory_z", 5, 5, 0.001)
    measured = compile_text(text, sections, {"plan": {"objective": "measured"}})
    assert 3 * sample_error_rate(measured) < sample_error_rate(compile_text(text, sections))


@pytest.mark.parametrize(("distance", "rounds"), [(5, 9), (5, 30), (7, 12)])
def test_measured_sees_the_distance_of_a_circuit_of_many_rounds(distance, rounds):
    text = generate_circuit_text("surface_code:rotated_memory_x", distance, rounds, 0.001)
    planning = build_planning_circuit(parse_circuit(text), "measured", StageCache(None, ""))
    expected = len(stim.Circuit(text).shortest_graphlike_error())
    assert Problem(planning).faults.edges.predictor.distances == {0: expected}


def test_measured_beats_accuracy_on_a_circuit_of_many_rounds():
    sections = {"network": {"qpu_count": 4}, "link": {"fidelity": 0.9}, "qpu": {"t2": 60}}
    text = generate_circuit_text("surface_code:rotated_memory_z", 7, 12, 0.001)
    measured = compile_text(text, sections, {"plan": {"objective": "measured"}})
    assert 3 * sample_error_rate(measured) < sample_error_rate(compile_text(text, sections))


def test_dephasing_moves_pairs_away_from_the_slowest_qpu():
    sections = {
        "network": {"qpu_count": 4, "comm_qubits": [1, 8, 8, 8]},
        "link": {"fidelity": 0.99},
    }
    text = generate_circuit_text("surface_code:rotated_memory_x", 7, 5, 0.001)
    short_t2_plan, long_t2_plan = (
        compile_text(text, sections, {"qpu": {"t2": t2}}) for t2 in (5, "inf")
    )
    assert 1.5 * get_duration(short_t2_plan) < get_duration(long_t2_plan)


@pytest.mark.parametrize(("bias", "copies_ancilla"), [([0, 0, 1], True), ([1, 0, 0], False)])
def test_copied_operand_turns_pair_errors_into_measurement_errors(bias, copies_ancilla):
    text = generate_circuit_text("surface_code:rotated_memory_x", 5, 5, 0.001)
    compiled = compile_text(
        text, BASELINE, {"network": {"qpu_count": 2}, "link": {"pair_bias": bias}}
    )
    actions, coordinates = (
        compiled.plan.routing.actions,
        stim.Circuit(text).get_final_qubit_coordinates(),
    )
    copied = compiled.circuit.qubit_labels[actions["qubit"][actions["kind"] == OPEN_COPY]]
    is_ancilla = np.array([coordinates[label][0] % 2 == 0 for label in copied])
    assert np.mean(is_ancilla == copies_ancilla) > 0.5


@pytest.mark.parametrize("values", [{"t2": 0.3}, {"protocol_error": 0.1}])
def test_plan_for_a_poor_qpu_beats_the_plan_that_ignores_it(values):
    sections = {"network": {"qpu_count": 3}, "qpu": {"t2": 100}, "plan": {"effort": 0.3}}
    baseline_plans, aware_rate, baseline_rate = compile_memories(5, sections), 0, 0
    for qpu in range(3):
        override = {"qpu": {"override": [{"qpus": [qpu]} | values]}}
        for aware, ignorant in zip(
            compile_memories(5, sections, override), baseline_plans, strict=True
        ):
            replayed = compile_configuration(
                aware.configuration, aware.circuit_text, serialized_plan=ignorant.serialized_plan
            )
            aware_rate += sample_error_rate(aware, 20_000)
            baseline_rate += sample_error_rate(replayed, 20_000)
    assert 1.25 * aware_rate < baseline_rate


def test_only_the_poor_link_purifies():
    link = {"fidelity": 0.999, "override": [{"qpus": [0, 1], "fidelity": 0.9}]}
    sections = {"network": {"qpu_count": 3, "topology": "line"}, "link": link, "qpu": {"t2": 100}}
    sections["plan"] = BASELINE["plan"] | {"partition": "contiguous"}
    plans = compile_memories(5, sections, {"link": {"purification_rounds": "auto"}})
    assert plans[0].plan.routing.purification.tolist() == [[0, 1, 1]]
    for rounds in (0, 1):
        uniform_rate = sample_both_bases(5, sections, {"link": {"purification_rounds": rounds}})
        assert sum(map(sample_error_rate, plans)) < uniform_rate


def test_nothing_purifies_where_waiting_costs_more():
    sections = {
        "network": {"qpu_count": 2},
        "qpu": {"t2": 1},
        "link": {"purification_rounds": "auto"},
    }
    assert not len(compile_memories(5, sections, BASELINE)[0].plan.routing.purification)


@pytest.mark.parametrize(("memory_t2", "t2", "expected"), [(0.2, "inf", False), ("inf", 2, True)])
def test_pairs_are_prefetched_only_if_they_keep_better_than_data(memory_t2, t2, expected):
    sections = {"network": {"qpu_count": 2}, "qpu": {"t2": t2}, "link": {"memory_t2": memory_t2}}
    assert compile_memories(3, sections, BASELINE)[0].plan.options.prefetch_depth == (
        None if expected else 0
    )


def test_duration_objective_unloads_a_line():
    text = generate_circuit_text("surface_code:rotated_memory_x", 7, 5, 0.001)
    sections = {"network": {"qpu_count": 4, "topology": "line"}, "plan": {"objective": "duration"}}
    assert 1.7 * get_duration(compile_text(text, sections)) < get_duration(
        compile_text(text, sections, BASELINE)
    )


def test_plan_with_hyperedges_beats_the_one_with_the_fewest_faults():
    texts = [codes.generate_code_memory(codes.build_color_code(3), 2, 1e-4, basis=b) for b in "XZ"]
    sections = {"network": {"qpu_count": 3}, "link": {"fidelity": 0.97}, "qpu": {"t2": "inf"}}
    sections["network"]["topology"] = "line"
    accurate, fewest = (
        sum(
            compute_optimal_failure_rate(compile_text(text, sections, {"plan": plan}))
            for text in texts
        )
        for plan in ({}, {"objective": "ebits"})
    )
    assert 1.5 * accurate < fewest
