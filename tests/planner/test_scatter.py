"""A plan must not depend on qubit indices, and more effort must not make it worse."""

import random

import numpy as np
import pytest
import stim

from benchmarks.planning.planner_circuits import shuffle_qubits
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.circuit.products import sort_products
from qpunet.simulation.compiler.export import format_circuit
from qpunet.simulation.planner.candidates import _transfer_solution
from qpunet.simulation.planner.generators import create_solution
from qpunet.simulation.planner.interactions import extract_interactions
from qpunet.simulation.planner.placement.phases import Phases
from qpunet.simulation.planner.qubit_order import sort_operations
from qpunet.simulation.planner.refinement.nets import TELEPORTED, UNSHARED
from qpunet.simulation.planner.search import split_effort
from tests.support.simulation import compile_text

MEMORY = generate_circuit_text("surface_code:rotated_memory_x", 7, 4, 0.001)


def relabel_qubits(text, labels):
    circuit = stim.Circuit()
    for item in stim.Circuit(text).flattened():
        targets = [labels[x.value] if x.is_qubit_target else x for x in item.targets_copy()]
        if item.name != "QUBIT_COORDS":
            circuit.append(item.name, targets, item.gate_args_copy())
    return str(circuit)


@pytest.mark.parametrize("partition", ["graph", "hypergraph", "tiles"])
def test_qubit_indices_do_not_change_the_plan(partition):
    sections = {"network": {"qpu_count": 5}, "plan": {"partition": partition, "effort": 0.2}}
    plans = []
    for seed in range(2):
        labels = random.Random(seed).sample(range(200), 200)
        summary = compile_text(relabel_qubits(MEMORY, labels), sections).summary
        qpus = dict(enumerate(summary["partition"]))
        plans.append(([qpus.get(label) for label in labels], summary["pairs_by_style"]))
    assert plans[0] == plans[1]


def test_order_of_targets_does_not_change_the_finalists():
    sections = {"network": {"qpu_count": 5}, "plan": {"partition": "graph", "effort": 0.2}}
    first, second = (
        sorted(
            (row["partition"], row["packing"], row["pair_count"])
            for row in compile_text(shuffle_qubits(MEMORY, seed), sections).plan.alternatives
        )
        for seed in range(2)
    )
    assert first == second


def test_order_of_measurements_and_detectors_does_not_change_the_sorted_circuit():
    first, second = (
        format_circuit(sort_operations(parse_circuit(text))[0])
        for text in (
            "CX 0 1 2 3\nM 1 3\nCX rec[-1] 0\nDETECTOR rec[-2]\nDETECTOR rec[-1] rec[-2]",
            "CX 2 3 0 1\nM 3 1\nCX rec[-2] 0\nDETECTOR rec[-1] rec[-2]\nDETECTOR rec[-1]",
        )
    )
    assert first == second


@pytest.mark.parametrize("seed", range(20))
def test_sorted_circuit_has_the_same_tableau(seed):
    rng, lines = random.Random(seed), ["I 0 1 2 3 4 5"]
    for name in rng.choices(["H", "S", "CX", "ISWAP", "SWAP", "SQRT_XX", "TICK"], k=30):
        targets = [x for _ in range(3 * (name != "TICK")) for x in rng.sample(range(6), 2)]
        lines.append(" ".join([name, *map(str, targets)]))
    circuit = parse_circuit(text := "\n".join(lines))
    result, indices = sort_operations(circuit)
    assert (result.operations != circuit.operations).any()
    assert (result.operations[indices] == circuit.operations).all()
    assert stim.Circuit(format_circuit(result)).to_tableau() == stim.Circuit(text).to_tableau()


def test_contiguous_partition_follows_the_input_s_indices():
    text = relabel_qubits(MEMORY, random.Random(0).sample(range(200), 200))
    plan = {"partition": "contiguous", "remote_gate": "gate", "packing": "none"}
    placement = compile_text(
        text, {"network": {"qpu_count": 5}, "plan": plan}
    ).plan.routing.placement
    assert placement.tolist() == sorted(placement)


def test_higher_effort_keeps_the_finalists_of_effort_1_and_adds_others():
    default, thorough = (
        {
            row["objective"]
            for row in compile_text(
                MEMORY, {"network": {"qpu_count": 5}, "plan": {"effort": effort}}
            ).plan.alternatives
        }
        for effort in (1, 2)
    )
    assert default < thorough


def test_automatic_purification_keeps_the_finalists_of_0_and_1_rounds():
    def list_objectives(rounds):
        link = {"fidelity": 0.95, "purification_rounds": rounds}
        sections = {"network": {"qpu_count": 5}, "link": link, "plan": {"effort": 0.2}}
        return {row["objective"] for row in compile_text(MEMORY, sections).plan.alternatives}

    assert list_objectives(0) | list_objectives(1) <= list_objectives("auto")


def test_noisy_links_keep_the_finalists_of_each_remote_gate():
    """On full QPUs, a router that may copy would replace the moves of `state`."""
    text = generate_circuit_text("surface_code:rotated_memory_x", 5, 4, 0.001)
    sections = {"network": {"qpu_count": 2, "data_qubits": 26}, "link": {"fidelity": 0.8}}

    def list_objectives(remote_gate):
        plan = {"remote_gate": remote_gate, "effort": 0.2, "prefetch_depth": 0}
        rows = compile_text(text, sections, {"plan": plan}).plan.alternatives
        return [row["objective"] for row in rows]

    assert {min(list_objectives(x)) for x in ("gate", "state")} <= set(list_objectives("auto"))


@pytest.mark.parametrize(("effort", "expected"), [(0.5, [0.5]), (1, [1]), (10, [1, 3, 3, 3])])
def test_runs_share_the_effort(effort, expected):
    assert split_effort(effort) == expected


def test_sorting_products_again_keeps_the_choices_of_unchanged_gates():
    circuit = parse_circuit("MPP X0*X1 Z2*Z3")
    placements = np.array([[0, 1, 0, 1], [0, 1, 1, 0]], np.int32)
    source, target = (extract_interactions(sort_products(circuit, x)) for x in placements)
    phases = Phases(np.zeros(4, np.int32), placements[1:])
    solution = create_solution(source, phases, placements[1], TELEPORTED)
    modes = _transfer_solution(solution, source, target, phases, UNSHARED).choices >> 1
    assert modes.tolist() == [TELEPORTED] * 2 + [UNSHARED] * 2


def test_state_teleportation_on_a_large_fixed_partition_is_as_good_as_in_version_0_2():
    text = generate_circuit_text("surface_code:rotated_memory_z", 21, 10, 0.001)
    sections = {"qpu": {"t2": 60}, "network": {"qpu_count": 19}, "link": {"fidelity": 0.97}}
    plan = compile_text(
        text, sections, {"plan": {"partition": "graph", "remote_gate": "state"}}
    ).plan
    earlier_objective = 2.6e-5
    assert plan.alternatives[0]["objective"] < 1.3 * earlier_objective


def predict_on_nearly_full_qpus(text, data_qubits, plan):
    sections = {"qpu": {"t2": 60}, "network": {"qpu_count": 10, "data_qubits": data_qubits}}
    return compile_text(text, sections, {"plan": plan | {"effort": 0.2}}).summary[
        "predicted_error_rate"
    ]


def test_allowed_imbalance_does_not_make_state_teleportation_worse():
    text = generate_circuit_text("surface_code:rotated_memory_x", 11, 11, 0.001)
    plan = {"partition": "graph", "remote_gate": "state"}
    balanced_rate = predict_on_nearly_full_qpus(text, 26, plan | {"max_imbalance": 0})
    assert predict_on_nearly_full_qpus(text, 26, plan) < 1.3 * balanced_rate


def test_similar_efforts_give_similar_plans_with_state_teleportation():
    """Each effort gives the annealer another seed."""
    text = generate_circuit_text("surface_code:rotated_memory_x", 15, 8, 0.001)
    sections = {"qpu": {"t2": 60}, "network": {"qpu_count": 12, "data_qubits": 39}}
    rates = []
    for factor in np.linspace(1, 0.78, 12).round(2):
        plan = {"partition": "graph", "remote_gate": "state", "effort": 0.3 * factor}
        rates.append(compile_text(text, sections, {"plan": plan}).summary["predicted_error_rate"])
    assert max(rates) < 1.3 * min(rates)


def test_order_of_gates_within_a_layer_does_not_change_the_rate():
    circuit = stim.Circuit(generate_circuit_text("surface_code:rotated_memory_x", 11, 11, 0.001))
    rates = []
    for seed in range(18):
        shuffled, keys = stim.Circuit(), np.random.default_rng(seed).permutation(circuit.num_qubits)
        for item in circuit.flattened():
            if item.name == "CX":
                gates = sorted(item.target_groups(), key=lambda gate: keys[gate[0].value])
                shuffled.append("CX", [target for gate in gates for target in gate])
            else:
                shuffled.append(item)
        rates.append(predict_on_nearly_full_qpus(str(shuffled), 25, {"objective": "measured"}))
    assert max(rates) < 1.3 * min(rates)


@pytest.mark.xfail(reason="moves take their slots in the input's order", raises=AssertionError)
def test_order_of_gates_does_not_change_the_rate_of_state_teleportation_on_full_qpus():
    text = generate_circuit_text("surface_code:rotated_memory_x", 11, 4, 0.001)
    sections = {"qpu": {"t2": 60}, "network": {"qpu_count": 10, "data_qubits": 25}}
    plan = {"plan": {"partition": "graph", "remote_gate": "state", "effort": 0.1}}
    rates = [
        compile_text(shuffle_qubits(text, seed), sections, plan).summary["predicted_error_rate"]
        for seed in (2, 3)
    ]
    assert max(rates) < 1.2 * min(rates)
