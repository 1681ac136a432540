"""The kernels that write each routing action and each input operation on physical qubits."""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.circuit import model
from qpunet.circuit.commutation import anticommute
from qpunet.circuit.gates import CONJUGATED_PAULI, CONJUGATED_SIGN, SINGLE_QUBIT_CODES
from qpunet.circuit.model import PAULI_X, PAULI_Z, Circuit
from qpunet.compiler import routing_actions
from qpunet.compiler.hardware import (
    Hardware,
    LinkGraph,
    RouteSearch,
    search_routes,
)
from qpunet.compiler.slots import SlotState, apply_action, create_slots, find_copy, get_qpu
from qpunet.kernels.jit import int64_kernel

CAT_PAIR, TELEPORT_PAIR = range(2)
"""Values of `code` in a `PAIR`, whose `a` is at the source and `b` at the destination."""

_X_GATE = SINGLE_QUBIT_CODES["X"]
# By basis: a Pauli that anticommutes with it, and the gate that maps Z to it and X to that Pauli.
_PARTNER_PAULIS = (0, PAULI_Z, PAULI_X, PAULI_Z)
_BASIS_CHANGES = tuple(SINGLE_QUBIT_CODES[name] for name in ("I", "H", "I", "C_ZYX"))
_CONGESTION_WEIGHT = 0.05
"""What a route pays to swap at the busiest QPU, in units of fault probability."""

QUBIT_WAIT = np.dtype(
    [("position", "i4"), ("qubit", "i4"), ("duration_s", "f8"), ("continues", "?")], align=True
)
"""A physical qubit that waits after `operations[:position]`, or -1 for a `TICK`. The qubits of a
row and of the rows that continue it wait for each other. A positive `duration_s` is the time that
the operation before `position` takes."""

_STATE = np.dtype(
    [
        (name, "i8")
        for name in (
            "operation_count",
            "record_count",
            "pair_count",
            "route_length",
            "remote_gate_count",
            "packed_pair_count",
            "wait_count",
        )
    ]
)


class Writer(NamedTuple):
    """Output buffers, whose overflow is counted and dropped, and where each qubit is.

    Attributes:
        loads: the pairs so far that hold a communication qubit of each QPU.
        channels: shape (qpu_count, 2): the rows of `channels1` and `channels2` that hold each QPU's
            protocol noise, or -1.
        has_waited: by input qubit, whether it was in a delay or barrier. Its reset in another slot
            then waits for its old slot.
    """

    state: Array
    operations: Array
    route_offsets: Array
    route_qpus: Array
    slots: SlotState
    loads: Array
    channels: Array
    waits: Array
    has_waited: Array


class Router(NamedTuple):
    graph: LinkGraph
    hop_count: Array
    search: RouteSearch
    repeater_costs: Array
    purification_rounds: Array
    hop_end_slots: Array


@int64_kernel
def _emit_fields(writer: Writer, fields: tuple[int, int, int, int, int, int, int]) -> None:
    state = writer.state[0]
    row = writer.operations[min(state.operation_count, len(writer.operations) - 1)]
    row.kind, row.code, row.duration, row.flags, row.a, row.b, row.argument = fields
    state.operation_count += 1


@int64_kernel
def _emit_protocol(writer: Writer, fields: tuple[int, int, int, int, int, int]) -> None:
    kind, code, duration, a, b, argument = fields
    _emit_fields(writer, (kind, code, duration, model.PROTOCOL, a, b, argument))
    channel = writer.channels[get_qpu(writer.slots, a), 1]
    if duration == model.TWO_QUBIT_GATE_TIME and channel >= 0:
        _emit_fields(writer, (model.NOISE2, 0, model.INSTANT, model.PROTOCOL, a, b, channel))


@int64_kernel
def _emit_wait(writer: Writer, qubit: int, duration_s: float, continues: bool) -> None:
    state = writer.state[0]
    row = writer.waits[min(state.wait_count, len(writer.waits) - 1)]
    row.position, row.qubit = state.operation_count, qubit
    row.duration_s, row.continues = duration_s, continues
    state.wait_count += 1


@int64_kernel
def _measure_and_correct(writer: Writer, fields: tuple[int, int, int, int, int]) -> None:
    """Measure a qubit, and send the result to the qubit that it corrects."""
    qubit, basis, duration, corrected_qubit, correction = fields
    state = writer.state[0]
    record = state.record_count
    state.record_count += 1
    channel = writer.channels[get_qpu(writer.slots, qubit), 0]
    _emit_protocol(writer, (model.MEASURE, basis, duration, qubit, channel, record))
    _emit_protocol(writer, (model.FEEDBACK, correction, model.INSTANT, corrected_qubit, -1, record))


@int64_kernel
def _route_pair(writer: Writer, router: Router, source: int, target: int) -> bool:
    """Append the least congested shortest route with enough free communication qubits."""
    state, slots = writer.state[0], writer.slots
    is_direct = router.hop_count[source, target] == 1
    for end in (source, target):
        direct_demand = router.purification_rounds[source, target] + 1
        demand = direct_demand if is_direct else router.hop_end_slots[end]
        if slots.held_counts[end] + demand > slots.comm_slots[end]:
            return False
    parents = router.search.parents
    if is_direct:
        parents[source], parents[target] = target, -1
    else:
        peak_load = 1.0
        for load in writer.loads:
            peak_load = max(peak_load, load)
        for qpu, load in enumerate(writer.loads):
            has_slots = (
                slots.held_counts[qpu] + 2 * router.hop_end_slots[qpu] <= slots.comm_slots[qpu]
            )
            router.repeater_costs[qpu] = (
                _CONGESTION_WEIGHT * load / peak_load if has_slots else np.inf
            )
        search_routes(router.graph, target, source, router.repeater_costs, router.search)
        if router.search.depths[source] < 0:
            return False
    qpu = source
    while qpu >= 0:
        writer.route_qpus[min(state.route_length, len(writer.route_qpus) - 1)] = qpu
        writer.loads[qpu] += 1 + (source != qpu != target)
        state.route_length += 1
        qpu = parents[qpu]
    state.pair_count += 1
    writer.route_offsets[state.pair_count] = state.route_length
    return True


@int64_kernel
def _write_action(writer: Writer, action: Row) -> None:
    """Apply one action and write its protocol. Its pair, if any, is the one routed last."""
    slots, kind, qubit = writer.slots, action.kind, action.qubit
    source, half, target = apply_action(slots, kind, qubit, action.qpu, action.basis)
    if kind in (routing_actions.OPEN_COPY, routing_actions.TELEPORT):
        is_teleport = kind == routing_actions.TELEPORT
        style, basis = (TELEPORT_PAIR, PAULI_Z) if is_teleport else (CAT_PAIR, action.basis)
        pair = writer.state[0].pair_count - 1
        _emit_protocol(writer, (model.PAIR, style, model.INSTANT, half, target, pair))
        code = basis | PAULI_X << 2
        _emit_protocol(writer, (model.GATE2, code, model.TWO_QUBIT_GATE_TIME, source, half, -1))
        _measure_and_correct(writer, (half, PAULI_Z, model.MEASUREMENT_TIME, target, PAULI_X))
        if is_teleport:
            # Both halves of the Bell measurement run at once.
            _measure_and_correct(writer, (source, PAULI_X, model.INSTANT, target, PAULI_Z))
    elif kind == routing_actions.PLACE and writer.has_waited[qubit]:
        _emit_wait(writer, source, 0.0, False)
        _emit_wait(writer, target, 0.0, True)
    elif kind == routing_actions.CLOSE_COPY:
        basis, primary_qubit = slots.physical_qubits[source].basis, slots.primary_qubits[qubit]
        _measure_and_correct(
            writer, (source, PAULI_X, model.MEASUREMENT_TIME, primary_qubit, basis)
        )
    elif kind == routing_actions.PROMOTE_COPY:
        basis = slots.physical_qubits[target].basis
        measured = _PARTNER_PAULIS[basis]
        _measure_and_correct(writer, (source, measured, model.MEASUREMENT_TIME, target, PAULI_Z))
        if basis != PAULI_Z:
            gate = _BASIS_CHANGES[basis]
            _emit_protocol(writer, (model.GATE1, gate, model.ONE_QUBIT_GATE_TIME, target, -1, -1))
    elif kind == routing_actions.STORE:
        _emit_protocol(writer, (model.TRANSFER, 0, model.TWO_QUBIT_GATE_TIME, source, target, -1))


@int64_kernel
def _use_copy(writer: Writer, copy: int) -> int:
    writer.slots.physical_qubits[copy].gate_count += 1
    writer.state[0].packed_pair_count += writer.slots.physical_qubits[copy].gate_count == 2
    return copy


@int64_kernel
def _locate_gate(writer: Writer, operation: Row) -> tuple[int, int, int]:
    """Return the code and the physical operands of a two-qubit gate. A copy controls with Z."""
    slots, code = writer.slots, operation.code
    qubit_a, qubit_b = operation.a, operation.b
    primary_qubit_a, primary_qubit_b = (
        int(slots.primary_qubits[qubit_a]),
        int(slots.primary_qubits[qubit_b]),
    )
    if get_qpu(slots, primary_qubit_a) == get_qpu(slots, primary_qubit_b):
        return code, primary_qubit_a, primary_qubit_b
    writer.state[0].remote_gate_count += 1
    copy_a = find_copy(slots, qubit_a, get_qpu(slots, primary_qubit_b))
    if copy_a >= 0:
        return code & 12 | PAULI_Z, _use_copy(writer, copy_a), primary_qubit_b
    copy_b = find_copy(slots, qubit_b, get_qpu(slots, primary_qubit_a))
    if copy_b >= 0:
        return code & 3 | PAULI_Z << 2, primary_qubit_a, _use_copy(writer, copy_b)
    copy_a = writer.slots.first_copies[qubit_a]
    while copy_a >= 0:
        copy_b = find_copy(slots, qubit_b, get_qpu(slots, copy_a))
        if copy_b >= 0:
            return PAULI_Z | PAULI_Z << 2, _use_copy(writer, copy_a), _use_copy(writer, copy_b)
        copy_a = slots.physical_qubits[copy_a].next
    raise ValueError("the routing leaves a two-qubit gate across QPUs")


@int64_kernel
def _update_copies(writer: Writer, operation: Row, qubit: int, pauli: int) -> None:
    """Keep each copy of `qubit` equal to its primary qubit's basis Pauli through an input
    operation."""
    kind, primary_qubit = operation.kind, int(writer.slots.primary_qubits[qubit])
    copy = int(writer.slots.first_copies[qubit])
    while copy >= 0:
        row = writer.slots.physical_qubits[copy]
        basis = int(row.basis)
        if kind == model.GATE1:
            row.basis = CONJUGATED_PAULI[operation.code, basis]
            if CONJUGATED_SIGN[operation.code, basis]:
                _emit_protocol(writer, (model.GATE1, _X_GATE, model.INSTANT, copy, -1, -1))
        elif kind in (model.NOISE1, model.NOISE2, model.HERALD):
            _emit_fields(
                writer, (model.NOISE_COPY, basis, model.INSTANT, 0, copy, primary_qubit, -1)
            )
        elif kind in (model.FEEDBACK, model.CORRELATED_TARGET):
            if anticommute(pauli, basis):
                _emit_fields(writer, (kind, PAULI_X, 0, 0, copy, -1, operation.argument))
        elif kind == model.RESET or pauli != basis:
            raise ValueError("the routing keeps a cat copy open across an operation that ends it")
        copy = row.next


@int64_kernel
def _write_operation(writer: Writer, operation: Row) -> None:
    kind, code = operation.kind, operation.code
    qubit_a, qubit_b = operation.a, operation.b
    physical_code, a, b = (
        code,
        int(writer.slots.primary_qubits[qubit_a]) if qubit_a >= 0 else -1,
        qubit_b,
    )
    if kind == model.GATE2:
        physical_code, a, b = _locate_gate(writer, operation)
    elif kind == model.NOISE2:
        b = writer.slots.primary_qubits[qubit_b]
    duration, flags = operation.duration, operation.flags
    _emit_fields(writer, (kind, physical_code, duration, flags, a, b, operation.argument))
    if qubit_a >= 0 and writer.slots.first_copies[qubit_a] >= 0:
        _update_copies(writer, operation, qubit_a, code & 3)
    if kind in (model.GATE2, model.NOISE2) and writer.slots.first_copies[qubit_b] >= 0:
        _update_copies(writer, operation, qubit_b, code >> 2)


@int64_kernel
def _write_waits(writer: Writer, operations: Array, waits: Array, index: int, position: int) -> int:
    """Write what `waits[index:]` requests before `position`. Returns the first unfinished wait."""
    while index < len(waits) and waits[index].start <= position:
        wait = waits[index]
        if wait.kind == model.TICK:
            _emit_wait(writer, -1, 0.0, False)
        elif wait.kind == model.DELAY or wait.stop == position:
            start = max(wait.start, position - 1) if wait.kind == model.DELAY else wait.start
            for rank, operation in enumerate(operations[start:position]):
                _emit_wait(
                    writer, writer.slots.primary_qubits[operation.a], wait.duration_s, rank > 0
                )
                writer.has_waited[operation.a] = True
                copy = writer.slots.first_copies[operation.a]
                while copy >= 0:
                    _emit_wait(writer, copy, 0.0, True)
                    copy = writer.slots.physical_qubits[copy].next
        if wait.stop > position:
            break
        index += 1
    return index


@int64_kernel
def write_operations(
    writer: Writer,
    router: Router,
    source_arrays: tuple[Array, Array],
    actions: Array,
) -> int:
    """Return the index of the first action that has no route, or -1."""
    operations, waits = source_arrays
    index = wait_index = 0
    for position in range(len(operations) + 1):
        if wait_index < len(waits) and waits[wait_index].start <= position:
            wait_index = _write_waits(writer, operations, waits, wait_index, position)
        while index < len(actions) and actions[index].position == position:
            action = actions[index]
            if action.kind in (routing_actions.OPEN_COPY, routing_actions.TELEPORT):
                source = writer.slots.locations[action.qubit]
                if not _route_pair(writer, router, source, action.qpu):
                    return index
            _write_action(writer, action)
            index += 1
        if position < len(operations):
            _write_operation(writer, operations[position])
    if index < len(actions):
        raise ValueError("the routing's actions are not sorted by position")
    return -1


def create_writer(
    circuit: Circuit,
    hardware: Hardware,
    routing: routing_actions.Routing,
    sizes: tuple[int, int, int],
) -> Writer:
    state = np.zeros(1, _STATE)
    state["record_count"] = circuit.record_count
    errors = hardware.qpu_table["protocol_error"]
    rows = np.searchsorted(np.unique(errors), errors)
    channels = np.add.outer(rows, [len(circuit.channels1), len(circuit.channels2)])
    channels[errors == 0] = -1
    return Writer(
        state,
        np.empty(sizes[0], model.OPERATION),
        np.zeros(len(routing.actions) + 1, np.int64),
        np.empty(sizes[1], np.int32),
        create_slots(hardware.data_qubits, hardware.comm_qubits, routing.placement),
        np.zeros(hardware.qpu_count),
        channels,
        np.empty(sizes[2], QUBIT_WAIT),
        np.zeros(circuit.qubit_count, np.bool_),
    )
