"""The kernels that write each routing action and each input operation on physical qubits."""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.commutation import anticommute
from qpunet.simulation.circuit.gates import CONJUGATED_PAULI, CONJUGATED_SIGN, SINGLE_QUBIT_CODES
from qpunet.simulation.circuit.model import PAULI_X, PAULI_Z, Circuit
from qpunet.simulation.compiler import routing_actions
from qpunet.simulation.compiler.hardware import (
    Hardware,
    LinkGraph,
    RouteSearch,
    search_routes,
)
from qpunet.simulation.compiler.protocols.slots import (
    Slots,
    allocate_slot,
    create_slots,
    free_slot,
    get_qpu,
)
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel, leaf_kernel
from qpunet.support.arrays import Array, Row

CAT_PAIR, TELEPORT_PAIR = range(2)
"""Values of `code` in a `PAIR`, whose `a` is at the source and `b` at the destination."""

_X_GATE = SINGLE_QUBIT_CODES["X"]
# By basis: a Pauli that anticommutes with it, and the gate that maps Z to it and X to that Pauli.
_PARTNER_PAULIS = (0, PAULI_Z, PAULI_X, PAULI_Z)
_BASIS_CHANGES = tuple(SINGLE_QUBIT_CODES[name] for name in ("I", "H", "I", "C_ZYX"))
_CONGESTION_WEIGHT = 0.05
"""What a route pays to swap at the busiest QPU, in units of fault probability."""
TIE_WEIGHT = 2.0**-14
"""The factor on all costs but a fresh pair's errors, if a route could miss `min_pair_fidelity`."""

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
            "raw_pair_count",
        )
    ]
)


class Writer(NamedTuple):
    """Output buffers, whose overflow is counted and dropped, and where each qubit is.

    Attributes:
        primary_qubits: the physical qubit that holds each input qubit.
        first_copies: the head of each input qubit's list of cat copies, or -1.
        loads: the pairs so far that hold a communication qubit of each QPU.
        channels: shape (qpu_count, 2): the rows of `channels1` and `channels2` that hold each QPU's
            protocol noise, or -1.
        has_waited: by input qubit, whether it was in a delay or barrier. Its reset in another slot
            then waits for its old slot.
        is_released: by input qubit.
        empty_channel: the row of `channels1` that has no errors. It replaces the noise of a
            released qubit, which has no effect and must not reach the next occupant of its slot.
    """

    state: Array
    operations: Array
    route_offsets: Array
    route_qpus: Array
    slots: Slots
    primary_qubits: Array
    first_copies: Array
    loads: Array
    channels: Array
    waits: Array
    has_waited: Array
    is_released: Array
    empty_channel: int


class Router(NamedTuple):
    """The inputs and scratch space of the route search.

    Attributes:
        fidelity_graph: `graph` with the costs of fresh pairs alone.
        fresh_costs, aged_costs, half_swap_costs: the hardware's, which `max_infidelity` limits.
    """

    graph: LinkGraph
    fidelity_graph: LinkGraph
    fresh_costs: Array
    aged_costs: Array
    half_swap_costs: Array
    max_infidelity: float
    hop_count: Array
    search: RouteSearch
    repeater_costs: Array
    purification_rounds: Array
    free_slots: Array


@inline_int64_kernel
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
    """Measure a qubit, free its slot, and send the result to the qubit that it corrects."""
    qubit, basis, duration, corrected_qubit, correction = fields
    state = writer.state[0]
    record = state.record_count
    state.record_count += 1
    channel = writer.channels[get_qpu(writer.slots, qubit), 0]
    _emit_protocol(writer, (model.MEASURE, basis, duration, qubit, channel, record))
    _emit_protocol(writer, (model.FEEDBACK, correction, model.INSTANT, corrected_qubit, -1, record))
    free_slot(writer.slots, qubit)


@int64_kernel
def _compute_ageing_ratio(router: Router, source: int, target: int) -> float:
    """Return the latest route's mean ageing, divided by what `min_pair_fidelity` leaves for it.

    The retries of a delivery grow with it. It is infinite if a fresh pair misses the budget.
    """
    graph, parents, qpu_count = router.graph, router.search.parents, len(router.free_slots)
    state, ageing = router.search.best_states[source], 0.0
    # The ends of a route do not swap.
    margin = router.max_infidelity + router.half_swap_costs[source] + router.half_swap_costs[target]
    while state >= 0 and parents[state] >= 0:
        qpu, state = state % qpu_count, parents[state]
        for entry in range(graph.offsets[qpu], graph.offsets[qpu + 1]):
            if graph.neighbours[entry] == state % qpu_count:
                margin -= router.fresh_costs[entry]
                ageing += router.aged_costs[entry] - router.fresh_costs[entry]
    return ageing / margin if margin > 0 else np.inf


@int64_kernel
def _route_pair(writer: Writer, router: Router, source: int, target: int) -> bool:
    """Append the least congested shortest route with enough free communication qubits."""
    state, groups = writer.state[0], writer.slots.groups
    parents, qpu_count = router.search.parents, len(writer.loads)
    if router.hop_count[source, target] == 1:
        for end in (source, target):
            if groups[2 * end + 1].available_count <= router.purification_rounds[source, target]:
                return False
        parents[source], parents[target], step = target, -1, source
    else:
        peak_load = 1.0
        for load in writer.loads:
            peak_load = max(peak_load, load)
        for qpu, load in enumerate(writer.loads):
            router.free_slots[qpu] = groups[2 * qpu + 1].available_count
            router.repeater_costs[qpu] = _CONGESTION_WEIGHT * load / peak_load
        free_slots, costs = router.free_slots, router.repeater_costs
        search_routes(router.graph, target, source, free_slots, costs, router.search)
        ratio = _compute_ageing_ratio(router, source, target) if router.max_infidelity < 1 else 0.0
        if ratio > 1:
            for qpu in range(qpu_count):
                costs[qpu] *= TIE_WEIGHT
            search_routes(router.fidelity_graph, target, source, free_slots, costs, router.search)
            if _compute_ageing_ratio(router, source, target) > ratio:  # Better, but far slower.
                for qpu in range(qpu_count):
                    costs[qpu] /= TIE_WEIGHT
                search_routes(router.graph, target, source, free_slots, costs, router.search)
        step = router.search.best_states[source]
        if step < 0:
            return False
    while step >= 0:
        qpu = step % qpu_count
        writer.route_qpus[min(state.route_length, len(writer.route_qpus) - 1)] = qpu
        writer.loads[qpu] += 1 + (source != qpu != target)
        state.route_length += 1
        step = parents[step]
    state.pair_count += 1
    writer.route_offsets[state.pair_count] = state.route_length
    return True


@int64_kernel
def _write_pair_protocol(writer: Writer, action: Row) -> None:
    """Cat-entangle or teleport over the pair that was routed last."""
    slots, qubit = writer.slots, action.qubit
    primary_qubit = int(writer.primary_qubits[qubit])
    near = allocate_slot(slots, 2 * get_qpu(slots, primary_qubit) + 1)
    far = allocate_slot(slots, 2 * action.qpu + 1)
    is_teleport = action.kind == routing_actions.TELEPORT
    style, basis = (TELEPORT_PAIR, PAULI_Z) if is_teleport else (CAT_PAIR, action.basis)
    pair = writer.state[0].pair_count - 1
    _emit_protocol(writer, (model.PAIR, style, model.INSTANT, near, far, pair))
    code = basis | PAULI_X << 2
    _emit_protocol(writer, (model.GATE2, code, model.TWO_QUBIT_GATE_TIME, primary_qubit, near, -1))
    _measure_and_correct(writer, (near, PAULI_Z, model.MEASUREMENT_TIME, far, PAULI_X))
    if is_teleport:
        _measure_and_correct(writer, (primary_qubit, PAULI_X, model.MEASUREMENT_TIME, far, PAULI_Z))
        writer.primary_qubits[qubit] = far
    else:
        slots.qubits[far].basis, slots.qubits[far].next = basis, writer.first_copies[qubit]
        writer.first_copies[qubit], slots.qubits[far].gate_count = far, 0


@int64_kernel
def _write_raw_pair(writer: Writer, operation: Row) -> None:
    """Write the raw pair of the input `operation` over the pair that was routed last.

    The gates and corrections take no time and have no errors. They only add the errors that the
    input's own noise left on the fresh qubits.
    """
    slots, state, flags = writer.slots, writer.state[0], model.PROTOCOL | model.BELL_PAIR
    a, b = int(writer.primary_qubits[operation.a]), int(writer.primary_qubits[operation.b])
    near = allocate_slot(slots, 2 * get_qpu(slots, a) + 1)
    far = allocate_slot(slots, 2 * get_qpu(slots, b) + 1)
    code, record, pair = int(operation.code), state.record_count, state.pair_count - 1
    _emit_fields(writer, (model.PAIR, CAT_PAIR, model.INSTANT, flags, near, far, pair))
    _emit_fields(writer, (model.GATE2, code, model.INSTANT, flags | model.FRESH_A, a, near, -1))
    _emit_fields(writer, (model.MEASURE, PAULI_Z, model.INSTANT, flags, near, -1, record))
    _emit_fields(writer, (model.FEEDBACK, PAULI_X, model.INSTANT, flags, far, -1, record))
    gate_flags = model.BELL_PAIR | model.FRESH_B
    _emit_fields(writer, (model.GATE2, code, model.INSTANT, gate_flags, far, b, -1))
    _emit_fields(writer, (model.MEASURE, PAULI_X, model.INSTANT, flags, far, -1, record + 1))
    _emit_fields(writer, (model.FEEDBACK, PAULI_Z, model.INSTANT, flags, a, -1, record + 1))
    free_slot(slots, near)
    free_slot(slots, far)
    state.record_count += 2
    state.raw_pair_count += 1


@int64_kernel
def _opens_raw_pair(writer: Writer, operations: Array, actions: Array, index: int) -> bool:
    """Return whether action `index` is the copy for a raw pair, which the next action closes."""
    action = actions[index]
    if action.kind != routing_actions.OPEN_COPY or action.position == len(operations):
        return False
    gate, closing = operations[action.position], actions[min(index + 1, len(actions) - 1)]
    if not gate.flags & model.BELL_PAIR or action.qubit not in (gate.a, gate.b):
        return False
    target = get_qpu(writer.slots, int(writer.primary_qubits[gate.b]))
    expected = (action.position + 1, routing_actions.CLOSE_COPY, gate.a, target)
    if (closing.position, closing.kind, closing.qubit, closing.qpu) != expected or (
        (action.qubit, action.qpu) != (gate.a, target)
    ):
        raise ValueError("the routing uses the copy of a raw pair for something else")
    return True


@leaf_kernel
def mark_fresh_qubits(operations: Array, is_fresh: Array) -> None:
    """Set `FRESH_A` on the gates that prepare a qubit for a raw pair. `is_fresh` starts false."""
    for operation in operations[::-1]:
        if operation.kind == model.GATE1 and is_fresh[operation.a]:
            operation.flags |= model.FRESH_A
        elif operation.kind in (model.GATE2, model.TRANSFER):
            is_fresh[operation.a] = operation.flags & model.FRESH_A
            is_fresh[operation.b] = operation.flags & model.FRESH_B
        elif operation.kind in (model.RESET, model.MEASURE):
            is_fresh[operation.a] = False


@int64_kernel
def _find_copy(writer: Writer, qubit: int, qpu: int) -> int:
    copy = int(writer.first_copies[qubit])
    while copy >= 0 and get_qpu(writer.slots, copy) != qpu:
        copy = writer.slots.qubits[copy].next
    return copy


@int64_kernel
def _unlink_copy(writer: Writer, qubit: int, copy: int) -> None:
    if copy < 0:
        raise ValueError("the routing closes or stores a cat copy that is not open")
    qubits, previous = writer.slots.qubits, writer.first_copies[qubit]
    if previous == copy:
        writer.first_copies[qubit] = qubits[copy].next
        return
    while qubits[previous].next != copy:
        previous = qubits[previous].next
    qubits[previous].next = qubits[copy].next


@int64_kernel
def _write_local_action(writer: Writer, action: Row) -> None:
    slots, kind, qubit, qpu = writer.slots, action.kind, action.qubit, action.qpu
    primary_qubit = int(writer.primary_qubits[qubit])
    if kind == routing_actions.RELEASE:
        free_slot(slots, primary_qubit)
        writer.is_released[qubit] = True
    elif kind == routing_actions.PLACE:
        writer.is_released[qubit] = False
        writer.primary_qubits[qubit] = allocate_slot(slots, 2 * qpu)
        if writer.has_waited[qubit]:
            _emit_wait(writer, primary_qubit, 0.0, False)
            _emit_wait(writer, writer.primary_qubits[qubit], 0.0, True)
    elif kind == routing_actions.CLOSE_COPY:
        copy = _find_copy(writer, qubit, qpu)
        _unlink_copy(writer, qubit, copy)
        basis = int(slots.qubits[copy].basis)
        _measure_and_correct(writer, (copy, PAULI_X, model.MEASUREMENT_TIME, primary_qubit, basis))
    elif kind == routing_actions.PROMOTE_COPY:
        copy = writer.primary_qubits[qubit] = _find_copy(writer, qubit, qpu)
        _unlink_copy(writer, qubit, copy)
        basis = int(slots.qubits[copy].basis)
        measured = _PARTNER_PAULIS[basis]
        _measure_and_correct(
            writer, (primary_qubit, measured, model.MEASUREMENT_TIME, copy, PAULI_Z)
        )
        if basis != PAULI_Z:
            gate = _BASIS_CHANGES[basis]
            _emit_protocol(writer, (model.GATE1, gate, model.ONE_QUBIT_GATE_TIME, copy, -1, -1))
    else:
        source, target = _find_copy(writer, qubit, qpu), allocate_slot(slots, 2 * qpu)
        if source < 0 and get_qpu(slots, primary_qubit) == qpu:
            source, writer.primary_qubits[qubit] = primary_qubit, target
        else:
            _unlink_copy(writer, qubit, source)
            slots.qubits[target].basis = slots.qubits[source].basis
            slots.qubits[target].gate_count = slots.qubits[source].gate_count
            slots.qubits[target].next = writer.first_copies[qubit]
            writer.first_copies[qubit] = target
        _emit_protocol(writer, (model.TRANSFER, 0, model.TWO_QUBIT_GATE_TIME, source, target, -1))
        free_slot(slots, source)


@int64_kernel
def _use_copy(writer: Writer, copy: int) -> int:
    writer.slots.qubits[copy].gate_count += 1
    writer.state[0].packed_pair_count += writer.slots.qubits[copy].gate_count == 2
    return copy


@int64_kernel
def _locate_gate(writer: Writer, operation: Row) -> tuple[int, int, int]:
    """Return the code and the physical operands of a two-qubit gate. A copy controls with Z."""
    slots, code = writer.slots, operation.code
    qubit_a, qubit_b = operation.a, operation.b
    primary_qubit_a, primary_qubit_b = (
        int(writer.primary_qubits[qubit_a]),
        int(writer.primary_qubits[qubit_b]),
    )
    if get_qpu(slots, primary_qubit_a) == get_qpu(slots, primary_qubit_b):
        return code, primary_qubit_a, primary_qubit_b
    writer.state[0].remote_gate_count += 1
    copy_a = _find_copy(writer, qubit_a, get_qpu(slots, primary_qubit_b))
    if copy_a >= 0:
        return code & 12 | PAULI_Z, _use_copy(writer, copy_a), primary_qubit_b
    copy_b = _find_copy(writer, qubit_b, get_qpu(slots, primary_qubit_a))
    if copy_b >= 0:
        return code & 3 | PAULI_Z << 2, primary_qubit_a, _use_copy(writer, copy_b)
    copy_a = writer.first_copies[qubit_a]
    while copy_a >= 0:
        copy_b = _find_copy(writer, qubit_b, get_qpu(slots, copy_a))
        if copy_b >= 0:
            return PAULI_Z | PAULI_Z << 2, _use_copy(writer, copy_a), _use_copy(writer, copy_b)
        copy_a = slots.qubits[copy_a].next
    raise ValueError("the routing leaves a two-qubit gate across QPUs")


@int64_kernel
def _update_copies(writer: Writer, operation: Row, qubit: int, pauli: int) -> None:
    """Keep each copy of `qubit` equal to its primary qubit's basis Pauli through an input
    operation."""
    kind, primary_qubit = operation.kind, int(writer.primary_qubits[qubit])
    copy = int(writer.first_copies[qubit])
    while copy >= 0:
        row = writer.slots.qubits[copy]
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


@inline_int64_kernel
def _write_operation(writer: Writer, operation: Row) -> None:
    kind, code = operation.kind, operation.code
    qubit_a, qubit_b = operation.a, operation.b
    physical_code, a, b = code, int(writer.primary_qubits[qubit_a]) if qubit_a >= 0 else -1, qubit_b
    if kind == model.GATE2:
        physical_code, a, b = _locate_gate(writer, operation)
    elif kind == model.NOISE2:
        b = writer.primary_qubits[qubit_b]
    duration, flags, argument = (
        operation.duration,
        operation.flags & ~model.BELL_PAIR,
        operation.argument,
    )
    if kind == model.NOISE1 and writer.is_released[qubit_a]:
        argument = writer.empty_channel
    _emit_fields(writer, (kind, physical_code, duration, flags, a, b, argument))
    if qubit_a >= 0 and writer.first_copies[qubit_a] >= 0:
        _update_copies(writer, operation, qubit_a, code & 3)
    if kind in (model.GATE2, model.NOISE2) and writer.first_copies[qubit_b] >= 0:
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
                _emit_wait(writer, writer.primary_qubits[operation.a], wait.duration_s, rank > 0)
                writer.has_waited[operation.a] = True
                copy = writer.first_copies[operation.a]
                while copy >= 0:
                    _emit_wait(writer, copy, 0.0, True)
                    copy = writer.slots.qubits[copy].next
        if wait.stop > position:
            break
        index += 1
    return index


@int64_kernel
def write_operations(
    writer: Writer,
    router: Router,
    source_arrays: tuple[Array, Array],
    routing: tuple[Array, Array],
) -> int:
    """Return the index of the first action that has no route, or -1."""
    (operations, waits), (placement, actions) = source_arrays, routing
    for qubit, qpu in enumerate(placement):
        writer.primary_qubits[qubit] = allocate_slot(writer.slots, 2 * qpu)
    index = wait_index = 0
    for position in range(len(operations) + 1):
        if wait_index < len(waits) and waits[wait_index].start <= position:
            wait_index = _write_waits(writer, operations, waits, wait_index, position)
        is_written = position == len(operations)
        while index < len(actions) and actions[index].position == position:
            action = actions[index]
            if action.kind in (routing_actions.OPEN_COPY, routing_actions.TELEPORT):
                source = get_qpu(writer.slots, int(writer.primary_qubits[action.qubit]))
                if not _route_pair(writer, router, source, action.qpu):
                    return index
                if _opens_raw_pair(writer, operations, actions, index):
                    _write_raw_pair(writer, operations[position])
                    index, is_written = index + 1, True
                else:
                    _write_pair_protocol(writer, action)
            else:
                _write_local_action(writer, action)
            index += 1
        if not is_written:
            _write_operation(writer, operations[position])
    if index < len(actions):
        raise ValueError("the routing's actions are not sorted by position")
    return -1


def create_writer(
    circuit: Circuit, hardware: Hardware, action_count: int, sizes: tuple[int, int, int]
) -> Writer:
    state = np.zeros(1, _STATE)
    state["record_count"] = circuit.record_count
    errors = hardware.qpu_table["protocol_error"]
    rows = np.searchsorted(np.unique(errors), errors)
    channels = np.add.outer(rows, [len(circuit.channels1), len(circuit.channels2)])
    channels[errors == 0] = -1
    max_qubit_count = circuit.qubit_count + 2 * action_count
    return Writer(
        state,
        np.empty(sizes[0], model.OPERATION),
        np.zeros(action_count + 1, np.int64),
        np.empty(sizes[1], np.int32),
        create_slots(hardware.data_qubits, hardware.comm_qubits, max_qubit_count),
        np.empty(circuit.qubit_count, np.int32),
        np.full(circuit.qubit_count, -1, np.int32),
        np.zeros(hardware.qpu_count),
        channels,
        np.empty(sizes[2], QUBIT_WAIT),
        np.zeros(circuit.qubit_count, np.bool_),
        np.zeros(circuit.qubit_count, np.bool_),
        len(circuit.channels1) + int(rows.max()) + 1,
    )
