"""Translates a distributed circuit to dataflow graphs over frame bits.

Each value is written once and is named by the index of the node that computes it; -1 is a row of
zeros. X and Z bits are separate values, so a bit that no correction affects never waits for one.
A transfer is a correction bit that crosses QPUs. There is a graph for each of three parts:

- `LOCAL_PART` has all noise and randomness, and takes every received bit as 0. It is phase 0.
- `SEND_PART` adds the effect of received bits to the transfers. A transfer is sent in the earliest
  possible phase, and everything else happens in the latest, which keeps few rows alive.
- `RECORD_PART` adds their effect to the records, in the last phase. It computes some values of
  `SEND_PART` again, which costs less than keeping them in memory.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.gates import CONJUGATED_PAULI
from qpunet.simulation.circuit.model import PAULI_X, PAULI_Z
from qpunet.simulation.compiler.lowering.frame_channels import OperationChannels
from qpunet.simulation.compiler.protocols import DistributedCircuit
from qpunet.simulation.engine import frame_format as opcodes
from qpunet.simulation.kernels.intrinsics import get_pointers
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel
from qpunet.support.arrays import Array, Row

NODE = np.dtype(
    [("opcode", "u2"), ("mask", "u2")]
    + [(name, "i4") for name in ("qpu", "phase", "first", "second", "argument")]
)
"""`first` and `second` are values of the same QPU, or -1. `argument` is the QPU that shares the
stream for `RANDOM`, an operation for `BERNOULLI`, a transfer for sends and `RECEIVE`, and a record
for records. A `RECEIVE` with a negative `argument` reads row `-1 - argument` of the packed link
sites. A `NOISE` node is one flip with `mask`, and its `argument` is an operation, or -2 minus a
sparse link site. A node that no output depends on has the phase `UNUSED`."""

TRANSFER = np.dtype([(name, "i4") for name in ("source", "destination", "phase", "read_phase")])
"""A correction bit's QPUs, the phase that sends it, and the first that reads it, or `UNUSED`."""

UNUSED = np.iinfo(np.int32).max
LOCAL_PART, SEND_PART, RECORD_PART = PARTS = range(3)

# Bit sets of the kinds of operations.
_CHANNEL_KINDS = 1 << model.NOISE1 | 1 << model.NOISE2 | 1 << model.HERALD | 1 << model.CORRELATED
_NOISE_KINDS = _CHANNEL_KINDS | 1 << model.CORRELATED_TARGET | 1 << model.NOISE_COPY
_RESULT_KINDS = 1 << model.MEASURE | 1 << model.PROBE | 1 << model.PAD

_ODD_OUTCOMES = np.array(
    [
        sum(((mask & outcome).bit_count() & 1) << outcome for outcome in range(16))
        for mask in range(16)
    ]
)
"""By mask: the set of outcomes that have odd parity on the masked bits."""


class _Graph(NamedTuple):
    """The nodes so far, whose overflow is counted and dropped, and the current values.

    Kernels hold its arrays as pointers. Passing whole arrays took most of their time.

    Attributes:
        counts: the number of nodes and of transfers.
        frames: the values of qubit q's X and Z bit are at 2 q and 2 q + 1.
        records: the value of each record on its own QPU.
        received: by record, its latest transfer's destination or -1, and its value there.
    """

    nodes: Array
    capacity: int
    part: int
    counts: Array
    transfers: Array
    frames: Array
    records: Array
    received: Array
    qubit_qpus: Array
    record_qpus: Array
    channels: OperationChannels
    link_sites: Array


@inline_int64_kernel
def _add_node(graph: _Graph, fields: tuple[int, int, int, int, int, int]) -> int:
    opcode, mask, qpu, first, second, argument = fields
    nodes, phase = graph.nodes, 0
    for operand in (first, second):
        if operand >= 0:
            phase = max(phase, nodes[operand].phase)
    index = min(int(graph.counts[0]), graph.capacity - 1)
    graph.counts[0] += 1
    node = nodes[index]
    node.opcode, node.mask, node.qpu, node.phase = opcode, mask, qpu, phase
    node.first, node.second, node.argument = first, second, argument
    return index


@inline_int64_kernel
def _materialize_value(graph: _Graph, qpu: int, value: int) -> int:
    """Return `value`, or a new row of zeros for -1."""
    return value if value >= 0 else _add_node(graph, (opcodes.ZERO, 0, qpu, -1, -1, 0))


@inline_int64_kernel
def _add_unary(graph: _Graph, fields: tuple[int, int, int, int, int]) -> int:
    opcode, mask, qpu, value, argument = fields
    return _add_node(
        graph, (opcode, mask, qpu, _materialize_value(graph, qpu, value), -1, argument)
    )


@inline_int64_kernel
def _xor_values(graph: _Graph, first: int, second: int) -> int:
    if first < 0 or second < 0:
        return max(first, second)
    return _add_node(graph, (opcodes.XOR, 0, int(graph.nodes[first].qpu), first, second, 0))


@inline_int64_kernel
def _read_parity(graph: _Graph, qubit: int, mask: int) -> int:
    """Return the XOR of the qubit's X bit (mask 1) and Z bit (mask 2)."""
    x, z = graph.frames[2 * qubit], graph.frames[2 * qubit + 1]
    return _xor_values(graph, x if mask & 1 else -1, z if mask & 2 else -1)


@inline_int64_kernel
def _get_anticommuting_mask(pauli: int) -> int:
    """Return the frame bits whose parity says that a frame anticommutes with `pauli`."""
    return pauli >> 1 | (pauli & 1) << 1


@int64_kernel
def _apply_pauli(graph: _Graph, qubit: int, pauli: int, value: int) -> None:
    for bit in range(2):
        if pauli >> bit & 1:
            graph.frames[2 * qubit + bit] = _xor_values(graph, graph.frames[2 * qubit + bit], value)


@inline_int64_kernel
def _add_random(graph: _Graph, qubit: int, partner: int) -> int:
    """Return the next row of the stream that the QPUs of `qubit` and `partner` share."""
    if graph.part != LOCAL_PART:
        return -1
    qpus = graph.qubit_qpus
    return _add_node(graph, (opcodes.RANDOM, 0, qpus[qubit], -1, -1, qpus[partner]))


@int64_kernel
def _collapse_qubit(graph: _Graph, qubit: int, basis: int, flip: int) -> None:
    """Leave a frame that anticommutes with `basis` where `flip` is set, and is otherwise random."""
    random = _add_random(graph, qubit, qubit)
    graph.frames[2 * qubit] = flip if basis == PAULI_Z else -1
    graph.frames[2 * qubit + 1] = -1 if basis == PAULI_Z else flip
    _apply_pauli(graph, qubit, basis, random)


@inline_int64_kernel
def _add_noise(graph: _Graph, qpu: int, value: int, site: int, mask: int) -> int:
    """Flip `value` when the outcome of the channel of operation `site` has odd parity on `mask`."""
    if graph.part != LOCAL_PART or not graph.channels.supports[site] & _ODD_OUTCOMES[mask]:
        return value
    link_site = int(graph.link_sites[site])
    if link_site < 0:
        argument = site if link_site == -1 else link_site
        return _add_unary(graph, (opcodes.NOISE, mask, qpu, value, argument))
    row = 2 * link_site + (mask == PAULI_Z)
    return _xor_values(graph, value, _add_node(graph, (opcodes.RECEIVE, 0, qpu, -1, -1, -1 - row)))


@int64_kernel
def _add_depolarization(graph: _Graph, qubit: int, site: int) -> None:
    """Apply a uniformly random Pauli with the density of operation `site`, or at its herald."""
    qpu = graph.qubit_qpus[qubit]
    if graph.link_sites[site] >= 0:
        shots = _add_noise(graph, qpu, -1, site, opcodes.HERALD_BIT)
    else:
        shots = _add_node(graph, (opcodes.BERNOULLI, 0, qpu, -1, -1, site))
    for bit in range(2 * qubit, 2 * qubit + 2):
        value = _materialize_value(graph, qpu, graph.frames[bit])
        graph.frames[bit] = _add_node(graph, (opcodes.XOR_SUBSET, 0, qpu, value, shots, 0))


@int64_kernel
def _add_qubit_noise(graph: _Graph, qubit: int, site: int, masks: tuple[int, int]) -> None:
    qpu, frames = graph.qubit_qpus[qubit], graph.frames
    for bit in range(2):
        frames[2 * qubit + bit] = _add_noise(graph, qpu, frames[2 * qubit + bit], site, masks[bit])


@int64_kernel
def _add_output(graph: _Graph, opcode: int, record: int, argument: int) -> int:
    """Add the graph's part of a `SEND` or `RECORD` of `record`, and return its phase."""
    value, is_send = graph.records[record], opcode == opcodes.SEND
    if graph.part != LOCAL_PART:
        if value < 0 or is_send != (graph.part == SEND_PART):
            return 0
        opcode = opcodes.CORRECT_SEND if is_send else opcodes.CORRECT_RECORD
    output = _add_unary(graph, (opcode, 0, graph.record_qpus[record], value, argument))
    return int(graph.nodes[output].phase)


@int64_kernel
def _fetch_record(graph: _Graph, record: int, qpu: int) -> int:
    """Return the record's value on `qpu`, through a transfer if it is elsewhere."""
    source, received = graph.record_qpus[record], graph.received
    if source == qpu:
        return int(graph.records[record])
    if received[2 * record] != qpu:
        index, value = graph.counts[1], -1
        graph.counts[1] += 1
        transfer = graph.transfers[index]
        transfer.source, transfer.destination, transfer.read_phase = source, qpu, UNUSED
        transfer.phase = _add_output(graph, opcodes.SEND, record, index)
        if graph.part != LOCAL_PART:
            value = _add_node(graph, (opcodes.RECEIVE, 0, qpu, -1, -1, index))
            graph.nodes[value].phase = transfer.phase + 1
        received[2 * record], received[2 * record + 1] = qpu, value
    return int(received[2 * record + 1])


@inline_int64_kernel
def _translate_gate(graph: _Graph, operation: Row) -> None:
    kind, code, frames = operation.kind, operation.code, graph.frames
    a, b = operation.a, operation.b
    if kind == model.GATE1:
        x_image, z_image = CONJUGATED_PAULI[code, PAULI_X], CONJUGATED_PAULI[code, PAULI_Z]
        x = _read_parity(graph, a, x_image & 1 | (z_image & 1) << 1)
        frames[2 * a], frames[2 * a + 1] = x, _read_parity(graph, a, x_image >> 1 | z_image & 2)
    elif kind == model.GATE2:
        from_a = _read_parity(graph, a, _get_anticommuting_mask(code & 3))
        from_b = _read_parity(graph, b, _get_anticommuting_mask(code >> 2))
        _apply_pauli(graph, a, code & 3, from_b)
        _apply_pauli(graph, b, code >> 2, from_a)
    elif kind == model.TRANSFER:
        frames[2 * b], frames[2 * b + 1] = frames[2 * a], frames[2 * a + 1]
    elif kind == model.PAIR:
        for bit in range(2):
            frames[2 * a + bit] = _add_random(graph, a, b)
            frames[2 * b + bit] = _add_random(graph, b, a)
    elif kind == model.RESET:
        _collapse_qubit(graph, a, code, -1)
    else:
        value = _fetch_record(graph, operation.argument, graph.qubit_qpus[a])
        _apply_pauli(graph, a, code, value)


@int64_kernel
def _translate_result(graph: _Graph, operation: Row, index: int, output_count: int) -> None:
    kind, code, qubit = operation.kind, operation.code, operation.a
    record, flip = operation.argument, -1
    qpu = graph.record_qpus[record]
    if kind in (model.MEASURE, model.PROBE):
        flip = _read_parity(graph, qubit, _get_anticommuting_mask(code))
    if kind == model.MEASURE:
        _collapse_qubit(graph, qubit, code, flip)
    mask = opcodes.HERALD_BIT if kind == model.HERALD else 1
    graph.records[record] = _add_noise(graph, qpu, flip, index, mask)
    if record < output_count:
        _add_output(graph, opcodes.RECORD, record, record)


@inline_int64_kernel
def _translate_noise(graph: _Graph, operation: Row, site: int, site_qubit: int) -> None:
    """Add the flips of `operation`, which follow the channel of operation `site`."""
    kind, code, a = operation.kind, operation.code, operation.a
    if kind == model.CORRELATED_TARGET:
        _add_qubit_noise(graph, a, site, (code & 1, code >> 1))
    elif kind == model.NOISE_COPY:
        shift = 0 if operation.b == site_qubit else 2
        _add_qubit_noise(graph, a, site, (_get_anticommuting_mask(code) << shift, 0))
    elif kind == model.HERALD and graph.link_sites[site] >= 0:
        _add_depolarization(graph, a, site)
    elif kind != model.CORRELATED:
        _add_qubit_noise(graph, a, site, (1, 2))
        if kind == model.NOISE2:
            _add_qubit_noise(graph, operation.b, site, (4, 8))
        elif graph.channels.densities[site]:
            _add_depolarization(graph, a, site)


@int64_kernel
def _translate_operations(arrays: _Graph, operations: Array, output_count: int) -> None:
    """No node reads a flipped value before the last flip of its site has been added."""
    graph = get_pointers(arrays)
    for qubit in range(len(arrays.frames) // 2):
        _collapse_qubit(graph, qubit, PAULI_Z, -1)
    site = 0  # The latest operation that has a channel.
    for index, operation in enumerate(operations):
        kind_bit = 1 << operation.kind
        if kind_bit & _CHANNEL_KINDS:
            site = index
        if kind_bit & _NOISE_KINDS and graph.part == LOCAL_PART:
            _translate_noise(graph, operation, site, operations[site].a)
        if kind_bit & _RESULT_KINDS:
            _translate_result(graph, operation, index, output_count)
        elif not kind_bit & _NOISE_KINDS:
            _translate_gate(graph, operation)
        elif operations[site].kind == model.HERALD and (
            index + 1 == len(operations) or operations[index + 1].kind != model.NOISE_COPY
        ):
            _translate_result(graph, operations[site], site, output_count)


@int64_kernel
def _postpone_nodes(nodes: Array, transfers: Array, latest_phases: Array) -> None:
    """Move each node that is no output to the first phase that reads it, or mark it unused.

    Draws from a shared stream always stay, so that its two QPUs remain at the same position.
    """
    for index in range(len(nodes) - 1, -1, -1):
        node = nodes[index]
        is_shared = node.opcode == opcodes.RANDOM and node.argument != node.qpu
        if node.opcode < opcodes.SEND and not is_shared:
            node.phase = latest_phases[index]
        if node.opcode == opcodes.RECEIVE and node.argument >= 0:
            transfers[node.argument].read_phase = node.phase
        for operand in (node.first, node.second):
            if operand >= 0:
                latest_phases[operand] = min(latest_phases[operand], node.phase)


def build_dataflow(
    distributed: DistributedCircuit, channels: OperationChannels, link_sites: Array, part: int
) -> tuple[Array, Array]:
    """Return the `NODE` rows of one of the `PARTS`, and the `TRANSFER` rows.

    All parts list the same transfers, but only `SEND_PART` determines their phases.

    Args:
        link_sites: int32, by operation: its packed link site on its QPU, -2 minus its sparse link
            site, or -1 if link nodes do not sample it.
    """
    circuit = distributed.circuit
    capacity = 4 * len(circuit.operations) + circuit.qubit_count + 1
    while True:
        graph = _Graph(
            np.empty(capacity, NODE),
            capacity,
            part,
            np.zeros(2, np.int64),
            np.empty(len(circuit.operations), TRANSFER),
            np.full(2 * circuit.qubit_count, -1, np.int64),
            np.full(circuit.record_count, -1, np.int64),
            np.full(2 * circuit.record_count, -1, np.int64),
            distributed.qubit_qpus,
            distributed.record_qpus,
            channels,
            link_sites,
        )
        _translate_operations(graph, circuit.operations, circuit.output_record_count)
        if graph.counts[0] <= capacity:
            break
        capacity = 2 * int(graph.counts[0])
    nodes, transfers = graph.nodes[: graph.counts[0]], graph.transfers[: graph.counts[1]]
    _postpone_nodes(nodes, transfers, np.full(len(nodes), UNUSED, np.int32))
    return nodes, transfers
