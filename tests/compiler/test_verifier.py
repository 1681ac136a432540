"""The pipeline verifies every plan of the other tests. These corrupt a valid plan instead."""

from dataclasses import replace

import numpy as np
import pytest

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.compiler.evaluation import evaluate_routing
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.routing_actions import (
    ACTION,
    CLOSE_COPY,
    OPEN_COPY,
    PLACE,
    RELEASE,
    Routing,
)
from qpunet.simulation.compiler.verifier import InvalidPlanError, verify_plan
from tests.support.simulation import build_configuration


@pytest.fixture
def evaluation():
    """Qubit 0's copy stays on QPU 2 during the pair for qubit 1, and QPU 1 swaps both pairs."""
    circuit = parse_circuit("H 0 1\nCX 0 2 2 3 1 3 3 4 0 4\nM 0 1 2 3 4")
    network = {"qpu_count": 3, "data_qubits": 3, "comm_qubits": 2, "topology": "line"}
    actions = [
        (2, OPEN_COPY, model.PAULI_Z, 0, 2),
        (4, OPEN_COPY, model.PAULI_Z, 1, 2),
        (5, CLOSE_COPY, 0, 1, 2),
        (7, CLOSE_COPY, 0, 0, 2),
    ]
    result = evaluate_routing(
        circuit,
        Routing(np.array([0, 0, 2, 2, 2], np.int32), np.array(actions, ACTION)),
        Hardware.from_configuration(build_configuration("", {"network": network})),
    )
    verify_plan(result)
    return result


def assert_rejected(evaluation, message):
    with pytest.raises(InvalidPlanError, match=message):
        verify_plan(evaluation)


def find_operations(evaluation, kind, flags):
    operations = evaluation.protocols.circuit.operations
    return operations, np.flatnonzero((operations["kind"] == kind) & (operations["flags"] == flags))


def test_gate_across_qpus(evaluation):
    operations, gates = find_operations(evaluation, model.GATE2, 0)
    qpus = evaluation.protocols.qubit_qpus
    operations["a"][gates[-1]] = np.argmax(qpus != qpus[operations["b"][gates[-1]]])
    assert_rejected(evaluation, f"operation {gates[-1]} is a two-qubit gate across QPUs")


def test_pair_in_a_data_qubit(evaluation):
    operations, pairs = find_operations(evaluation, model.PAIR, model.PROTOCOL)
    operations["a"][pairs[0]] = 0
    assert_rejected(evaluation, "pair 0 is not in communication qubits")


def test_route_over_a_missing_link(evaluation):
    evaluation.hardware.link_classes[[0, 1], [1, 0]] = -1
    assert_rejected(evaluation, "over no link")


def test_too_many_data_qubits(evaluation):
    evaluation.hardware.data_qubits[2] = 2
    assert_rejected(evaluation, "QPU 2 exceeds network.data_qubits")


def test_repeater_without_enough_communication_qubits(evaluation):
    evaluation.hardware.comm_qubits[1] = 1
    assert_rejected(evaluation, "request 0 needs a communication qubit")


def test_request_that_needs_the_slot_of_an_open_copy(evaluation):
    evaluation.hardware.comm_qubits[:] = evaluation.policy.slot_counts[0] = [4, 4, 2]
    hardware = evaluation.hardware.with_purification([[0, 1, 1], [1, 2, 1]])
    assert_rejected(replace(evaluation, hardware=hardware), "request 1 needs a communication qubit")


def test_copy_that_is_never_closed(evaluation):
    operations, measurements = find_operations(evaluation, model.MEASURE, model.PROTOCOL)
    operations["kind"][measurements[-1]] = model.GATE1
    assert_rejected(evaluation, f"cat copy in qubit {operations['a'][measurements[-1]]} is never")


def test_pair_that_overwrites_an_open_copy(evaluation):
    operations, pairs = find_operations(evaluation, model.PAIR, model.PROTOCOL)
    copy, qpus = operations["b"][pairs[0]], evaluation.protocols.qubit_qpus
    operations["a" if qpus[operations["a"][pairs[1]]] == qpus[copy] else "b"][pairs[1]] = copy
    assert_rejected(evaluation, f"operation {pairs[1]} overwrites")


def test_measurement_of_a_closed_copy(evaluation):
    operations, pairs = find_operations(evaluation, model.PAIR, model.PROTOCOL)
    _, measurements = find_operations(evaluation, model.MEASURE, 0)
    operations["a"][measurements[-1]] = operations["a"][pairs[0]]
    assert_rejected(evaluation, "holds no state")


def test_missing_correction(evaluation):
    operations, corrections = find_operations(evaluation, model.FEEDBACK, model.PROTOCOL)
    operations["argument"][corrections[0]] += 1
    assert_rejected(evaluation, "no correction follows")


def test_clock_that_waits_for_a_later_one(evaluation):
    evaluation.schedule.inputs["clock"][0] = 2
    assert_rejected(evaluation, "wait cycle: clock 1")


def test_slot_that_is_freed_before_its_copy_is_closed(evaluation):
    clocks, inputs = evaluation.schedule.clocks, evaluation.schedule.inputs
    inputs["offset"][clocks["input_stop"][clocks["released_pair"] >= 0] - 1] -= 1
    assert_rejected(evaluation, "request 0 frees its slot before its last use")


def test_requests_out_of_order(evaluation):
    schedule = evaluation.schedule
    schedule.clocks["pair"][schedule.request_clocks] = schedule.request_pairs[::-1]
    assert_rejected(evaluation, "outside the reservation order")


def test_pair_without_a_request(evaluation):
    schedule = evaluation.schedule
    schedule.clocks["pair"][schedule.request_clocks[1]] = schedule.request_pairs[0]
    assert_rejected(evaluation, "pair 0 has no single request")


def test_operation_before_its_predecessor(evaluation):
    _, measurements = find_operations(evaluation, model.MEASURE, 0)
    evaluation.schedule.task_times[evaluation.graph.operation_tasks[measurements[-1]]] = (0, 0)
    assert_rejected(evaluation, f"operation {measurements[-1]} can begin before its predecessor")


def test_unscheduled_operation(evaluation):
    evaluation.graph.operation_tasks[0] = -1
    assert_rejected(evaluation, "operation 0 is not scheduled")


@pytest.mark.parametrize(
    ("text", "actions"),
    [
        ("H 0 1\nR 1\nM 0 1", [(2, RELEASE, 0, 0), (2, RELEASE, 1, 1), (2, PLACE, 1, 0)]),
        ("H 0 1\nR 1\nM 0 1", [(3, RELEASE, 0, 0), (3, PLACE, 0, 2)]),
        ("H 1\nR 1\nM 0 1", [(1, RELEASE, 0, 0), (1, RELEASE, 1, 1), (1, PLACE, 1, 0)]),
    ],
    ids=["slot_is_reused", "placed_without_reset", "before_first_operation"],
)
def test_release_of_a_qubit_that_is_still_needed(text, actions):
    rows = [(position, kind, 0, qubit, qpu) for position, kind, qubit, qpu in actions]
    network = {"qpu_count": 3, "data_qubits": 1}
    evaluation = evaluate_routing(
        parse_circuit(text),
        Routing(np.array([0, 1], np.int32), np.array(rows, ACTION)),
        Hardware.from_configuration(build_configuration("", {"network": network})),
    )
    assert_rejected(evaluation, "lacks its qubit's state")
