"""The router makes any assignment local within the slot limits, or refuses it truthfully."""

import numpy as np
import pytest

from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.compiler import routing_actions
from qpunet.simulation.compiler.evaluation import evaluate_routing
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.verifier import verify_plan
from qpunet.simulation.planner.interactions import (
    SAME_GROUP,
    SAME_LIFETIME,
    SAME_SEGMENT,
    UNRELATED,
    extract_interactions,
)
from qpunet.simulation.planner.network import build_network
from qpunet.simulation.planner.routing.assignment import Assignment
from qpunet.simulation.planner.routing.router import RoutingPolicy, route_assignment
from qpunet.support.errors import RefusalError
from tests.support.random_circuits import generate_reuse_circuit
from tests.support.simulation import build_configuration, compile_text

QUBIT_COUNT = 12


def count_actions(compiled, kind):
    return int(np.count_nonzero(compiled.plan.routing.actions["kind"] == kind))


@pytest.mark.parametrize(
    ("between", "expected"),
    [
        ("", SAME_SEGMENT),
        ("S 0\nX_ERROR(0.1) 0\nM 0", SAME_SEGMENT),
        ("H 0\nMX 0\nH 0", SAME_SEGMENT),
        ("H 0", SAME_LIFETIME),
        ("MX 0", SAME_LIFETIME),
        ("MR 0", UNRELATED),
    ],
)
def test_relation_follows_the_copied_basis(between, expected):
    interactions = extract_interactions(parse_circuit(f"CZ 0 1\n{between}\nCZ 0 2"))
    assert interactions.relations[interactions.first_pins[0]] == expected


def test_product_folds_and_unfolds_in_one_group():
    interactions = extract_interactions(parse_circuit("MPP X0*Z1"))
    assert interactions.relations[interactions.first_pins[0]] == SAME_GROUP


@pytest.mark.parametrize("may_copy", [True, False])
@pytest.mark.parametrize("topology", ["all_to_all", "ring"])
@pytest.mark.parametrize("comm_qubits", [1, 2, 3, 4])
@pytest.mark.parametrize("data_qubits", [3, 4])
def test_random_assignments_pass_the_verifier(data_qubits, comm_qubits, topology, may_copy):
    network = {"qpu_count": 4, "data_qubits": data_qubits, "comm_qubits": comm_qubits}
    refusal_count = 0
    for seed in range(12):
        text = generate_reuse_circuit(seed, QUBIT_COUNT, 80)
        circuit = parse_circuit(text)
        configuration = build_configuration(text, {"network": network | {"topology": topology}})
        hardware = Hardware.from_configuration(configuration)
        interactions = extract_interactions(circuit)
        random = np.random.default_rng(seed)
        placement = np.arange(circuit.qubit_count, dtype=np.int32) % 4
        is_reassigned = random.random(len(interactions.qubits)) < 0.3
        shifts = random.integers(4, size=len(is_reassigned))
        roots = ((placement[interactions.qubits] + is_reassigned * shifts) % 4).astype(np.int32)
        sites = roots[np.arange(0, len(roots), 2) + random.integers(2, size=len(roots) // 2)]
        roots = roots if may_copy else np.repeat(sites, 2)
        assignment = Assignment(placement, roots, sites, random.random(len(roots)) < 0.7)
        policy = RoutingPolicy(may_copy, SAME_SEGMENT, bool(seed % 2))
        limits = build_network(hardware, "ebits", circuit.qubit_count)
        try:
            routing = route_assignment(interactions, assignment, limits, policy)
        except RefusalError:
            refusal_count += 1
            continue
        evaluation = evaluate_routing(circuit, routing, hardware)
        verify_plan(evaluation)
    # One communication qubit allows neither a swap at a relay nor an exchange between full QPUs.
    may_be_refused = comm_qubits == 1 and (
        topology == "ring" or (data_qubits, may_copy) == (3, False)
    )
    assert (refusal_count > 0) == may_be_refused


def compile_split(text, partition, plan, **network):
    network = {"qpu_count": max(partition) + 1} | network
    return compile_text(text, {"network": network, "plan": {"partition": partition} | plan})


@pytest.mark.parametrize(("packing", "expected"), [("none", 3), ("full", 1), ("auto", 1)])
def test_packing_shares_a_copy_across_single_qubit_gates(packing, expected):
    text = "CZ 0 1\nH 0\nXCZ 0 2\nSQRT_X 0\nXCX 0 3"
    compiled = compile_split(text, [0, 1, 1, 1], {"remote_gate": "gate", "packing": packing})
    assert compiled.summary["ebits_per_shot"] == expected


def test_native_gate_shares_a_copy_without_packing():
    compiled = compile_split(
        "MPP X0*Z1*Y2*Z3", [0, 1, 0, 1], {"remote_gate": "gate", "packing": "none"}
    )
    assert compiled.summary["ebits_per_shot"] == 1


FULL_EXCHANGE = "H 0\nCX 0 2\nH 0 2\nCX 0 2\nH 0 2\nCX 0 2\nCX 1 3\nM 0 1 2 3"


@pytest.mark.parametrize("comm_qubits", [2, [1, 2], [2, 1]])
def test_full_qpus_exchange_two_qubits(comm_qubits):
    plan = {"remote_gate": "state"}
    compiled = compile_split(
        FULL_EXCHANGE, [0, 0, 1, 1], plan, data_qubits=2, comm_qubits=comm_qubits
    )
    assert compiled.summary["state_teleport_count"] == 2


def test_exchange_is_refused_with_one_communication_qubit():
    with pytest.raises(RefusalError, match="two communication qubits at one end"):
        compile_split(
            FULL_EXCHANGE, [0, 0, 1, 1], {"remote_gate": "state"}, data_qubits=2, comm_qubits=1
        )


def test_auto_falls_back_to_copies_with_one_communication_qubit():
    compiled = compile_split(FULL_EXCHANGE, [0, 0, 1, 1], {}, data_qubits=2, comm_qubits=1)
    assert compiled.summary["state_teleport_count"] == 0
    assert compiled.summary["ebits_per_shot"] == 4


def test_reset_relocates_a_qubit_without_a_pair():
    text = "CX 0 1\nH 1\nCX 1 0\nMR 0\nCX 0 2\nH 2\nCX 2 0\nMR 0\nM 1 2"
    compiled = compile_split(text, [0, 0, 1], {})
    assert compiled.summary["ebits_per_shot"] == 0
    assert count_actions(compiled, routing_actions.PLACE) == 1


def test_gate_style_never_moves_a_qubit():
    text = generate_reuse_circuit(0, QUBIT_COUNT, 200)
    compiled = compile_text(text, {"network": {"qpu_count": 3}, "plan": {"remote_gate": "gate"}})
    kinds = set(compiled.plan.routing.actions["kind"].tolist())
    assert kinds <= {routing_actions.OPEN_COPY, routing_actions.CLOSE_COPY, routing_actions.STORE}
    assert kinds
