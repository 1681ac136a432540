"""Translates a distributed circuit to a dataflow graph over frame bits.

Each value is written once and is named by the index of the node that computes it; -1 is a row of
zeros. X and Z bits are separate values, so a bit that no correction affects never waits for one.
A correction that crosses QPUs is a `SEND` and a `RECEIVE` one phase later. Sends and records happen
in the earliest possible phase, and everything else in the latest, which keeps few rows alive.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.circuit import model
from qpunet.circuit.gates import CONJUGATED_PAULI
from qpunet.circuit.model import PAULI_X, PAULI_Z
from qpunet.compiler.lowering.frame_channels import HERALD_BIT, OperationChannels
from qpunet.compiler.protocols import DistributedCircuit
from qpunet.engine import frame_format as opcodes
from qpunet.kernels.intrinsics import get_pointers
from qpunet.kernels.jit import int64_kernel

NODE = np.dtype(
    [("opcode", "u2"), ("table", "u2")]
    + [(name, "i4") for name in ("qpu", "phase", "first", "second", "argument")]
)
"""`first` and `second` are values or -1. `argument` is a stream for the random opcodes, a QPU for
`SEND` and a record for `RECORD`. A `NOISE` node is one `FLIP` with the outcomes `table`, and its
`argument` is an operation, or -2 minus a sparse link site. The `table` of `BERNOULLI` is its
density. A `RECEIVE` without `first` reads a packed link site. A node that no output depends on has
the phase `UNUSED`."""

UNUSED = np.iinfo(np.int32).max

_PARITY_TABLES = np.array(
    [
        sum(((mask & outcome).bit_count() & 1) << outcome for outcome in range(16))
        for mask in range(16)
    ]
)
"""By mask: the set of outcomes that have odd parity on the masked bits."""
_OUTCOME_1 = 1 << 1


class _Graph(NamedTuple):
    """The nodes so far, whose overflow is counted and dropped, and the current values.

    Kernels hold its arrays as pointers. Passing whole arrays took most of their time.

    Attributes:
        node_count: one element.
        frames: the values of qubit q's X and Z bit are at 2 q and 2 q + 1.
        records: the value of each record on its own QPU.
        received: the latest `RECEIVE` of each record, or -1.
    """

    nodes: Array
    capacity: int
    node_count: Array
    frames: Array
    records: Array
    received: Array
    qubit_qpus: Array
    record_qpus: Array
    channels: OperationChannels
    link_sites: Array


@int64_kernel
def _add_node(graph: _Graph, fields: tuple[int, int, int, int, int, int]) -> int:
    opcode, table, qpu, first, second, argument = fields
    nodes, phase = graph.nodes, 0
    for operand in (first, second):
        if operand >= 0:
            phase = max(phase, nodes[operand].phase + (opcode == opcodes.RECEIVE))
    index = min(int(graph.node_count[0]), graph.capacity - 1)
    graph.node_count[0] += 1
    node = nodes[index]
    node.opcode, node.table, node.qpu, node.phase = opcode, table, qpu, phase
    node.first, node.second, node.argument = first, second, argument
    return index


@int64_kernel
def _add_unary(graph: _Graph, fields: tuple[int, int, int, int, int]) -> int:
    opcode, table, qpu, value, argument = fields
    if value < 0:
        value = _add_node(graph, (opcodes.ZERO, 0, qpu, -1, -1, 0))
    return _add_node(graph, (opcode, table, qpu, value, -1, argument))


@int64_kernel
def _xor_values(graph: _Graph, first: int, second: int) -> int:
    if first < 0 or second < 0:
        return max(first, second)
    return _add_node(graph, (opcodes.XOR, 0, int(graph.nodes[first].qpu), first, second, 0))


@int64_kernel
def _read_parity(graph: _Graph, qubit: int, mask: int) -> int:
    """Return the XOR of the qubit's X bit (mask 1) and Z bit (mask 2)."""
    x, z = graph.frames[2 * qubit], graph.frames[2 * qubit + 1]
    return _xor_values(graph, x if mask & 1 else -1, z if mask & 2 else -1)


@int64_kernel
def _get_anticommuting_mask(pauli: int) -> int:
    """Return the frame bits whose parity says that a frame anticommutes with `pauli`."""
    return pauli >> 1 | (pauli & 1) << 1


@int64_kernel
def _apply_pauli(graph: _Graph, qubit: int, pauli: int, value: int) -> None:
    for bit in range(2):
        if pauli >> bit & 1:
            graph.frames[2 * qubit + bit] = _xor_values(graph, graph.frames[2 * qubit + bit], value)


@int64_kernel
def _collapse_qubit(graph: _Graph, qubit: int, basis: int, flip: int, stream: int) -> None:
    """Leave a frame that anticommutes with `basis` where `flip` is set, and is otherwise random."""
    qpu = graph.qubit_qpus[qubit]
    random = _add_node(graph, (opcodes.RANDOM, 0, qpu, -1, -1, stream))
    graph.frames[2 * qubit] = flip if basis == PAULI_Z else -1
    graph.frames[2 * qubit + 1] = -1 if basis == PAULI_Z else flip
    _apply_pauli(graph, qubit, basis, random)


@int64_kernel
def _add_noise(graph: _Graph, qpu: int, value: int, site: int, table: int) -> int:
    """Flip `value` when the channel of operation `site` has an outcome in `table`."""
    if not graph.channels.supports[site] & table:
        return value
    link_site = int(graph.link_sites[site])
    if link_site < 0:
        argument = site if link_site == -1 else link_site
        return _add_unary(graph, (opcodes.NOISE, table, qpu, value, argument))
    port = 2 * link_site + (table == _PARITY_TABLES[PAULI_Z])
    return _xor_values(graph, value, _add_node(graph, (opcodes.RECEIVE, 0, qpu, -1, -1, port)))


@int64_kernel
def _add_depolarization(graph: _Graph, qubit: int, site: int) -> None:
    """Apply a uniformly random Pauli with the probability that operation `site` has as density."""
    qpu, density = graph.qubit_qpus[qubit], graph.channels.densities[site]
    shots = _add_node(graph, (opcodes.BERNOULLI, density, qpu, -1, -1, site))
    for bit in range(2):
        flips = _add_node(graph, (opcodes.RANDOM_SUBSET, 0, qpu, shots, -1, 2 * site + bit))
        _apply_pauli(graph, qubit, 1 << bit, flips)


@int64_kernel
def _add_qubit_noise(graph: _Graph, qubit: int, site: int, tables: tuple[int, int]) -> None:
    qpu = graph.qubit_qpus[qubit]
    for bit in range(2):
        graph.frames[2 * qubit + bit] = _add_noise(
            graph, qpu, graph.frames[2 * qubit + bit], site, tables[bit]
        )


@int64_kernel
def _fetch_record(graph: _Graph, record: int, qpu: int) -> int:
    """Return the record's value on `qpu`, through a correction message if it is elsewhere."""
    source = graph.record_qpus[record]
    if source == qpu:
        return int(graph.records[record])
    if graph.received[record] < 0 or graph.nodes[graph.received[record]].qpu != qpu:
        send = _add_unary(graph, (opcodes.SEND, 0, source, graph.records[record], qpu))
        graph.received[record] = _add_node(graph, (opcodes.RECEIVE, 0, qpu, send, -1, 0))
    return int(graph.received[record])


@int64_kernel
def _translate_gate(graph: _Graph, operation: Row, index: int) -> None:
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
        for qubit in (a, b):
            for bit in range(2):
                fields = (opcodes.RANDOM, 0, graph.qubit_qpus[qubit], -1, -1, 2 * index + bit)
                frames[2 * qubit + bit] = _add_node(graph, fields)
    elif kind == model.RESET:
        _collapse_qubit(graph, a, code, -1, 2 * index)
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
        _collapse_qubit(graph, qubit, code, flip, 2 * index)
    table = _PARITY_TABLES[HERALD_BIT] if kind == model.HERALD else _OUTCOME_1
    graph.records[record] = _add_noise(graph, qpu, flip, index, table)
    if record < output_count:
        _add_unary(graph, (opcodes.RECORD, 0, qpu, graph.records[record], record))


@int64_kernel
def _translate_operations(arrays: _Graph, operations: Array, output_count: int) -> None:
    graph, tables = get_pointers(arrays), _PARITY_TABLES
    for qubit in range(len(arrays.frames) // 2):
        _collapse_qubit(graph, qubit, PAULI_Z, -1, 2 * len(operations) + qubit)
    site = 0  # The latest operation that has a channel.
    for index, operation in enumerate(operations):
        kind, code, a = operation.kind, operation.code, operation.a
        if kind in (model.MEASURE, model.PROBE, model.PAD, model.HERALD):
            _translate_result(graph, operation, index, output_count)
        if kind in (model.NOISE1, model.NOISE2, model.HERALD):
            site = index
            _add_qubit_noise(graph, a, site, (tables[1], tables[2]))
            if kind == model.NOISE2:
                _add_qubit_noise(graph, operation.b, site, (tables[4], tables[8]))
            elif graph.channels.densities[site]:
                _add_depolarization(graph, a, site)
        elif kind == model.CORRELATED:
            site = index
        elif kind == model.CORRELATED_TARGET:
            _add_qubit_noise(graph, a, site, (_OUTCOME_1 * (code & 1), _OUTCOME_1 * (code >> 1)))
        elif kind == model.NOISE_COPY:
            shift = 0 if operation.b == operations[site].a else 2
            _add_qubit_noise(graph, a, site, (tables[_get_anticommuting_mask(code) << shift], 0))
        elif kind not in (model.MEASURE, model.PROBE, model.PAD):
            _translate_gate(graph, operation, index)


@int64_kernel
def _postpone_nodes(nodes: Array, latest_phases: Array) -> None:
    """Move each node that is no output to the first phase that reads it, or mark it unused."""
    for index in range(len(nodes) - 1, -1, -1):
        node = nodes[index]
        if node.opcode < opcodes.SEND:
            node.phase = latest_phases[index]
        for operand in (node.first, node.second):
            if operand >= 0:
                latest_phases[operand] = min(latest_phases[operand], node.phase)


def build_dataflow(
    distributed: DistributedCircuit, channels: OperationChannels, link_sites: Array
) -> Array:
    """Return the `NODE` rows of a distributed circuit with all of its noise.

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
            np.zeros(1, np.int64),
            np.full(2 * circuit.qubit_count, -1, np.int64),
            np.full(circuit.record_count, -1, np.int64),
            np.full(circuit.record_count, -1, np.int64),
            distributed.qubit_qpus,
            distributed.record_qpus,
            channels,
            link_sites,
        )
        _translate_operations(graph, circuit.operations, circuit.output_record_count)
        if graph.node_count[0] <= capacity:
            break
        capacity = 2 * int(graph.node_count[0])
    nodes = graph.nodes[: graph.node_count[0]]
    _postpone_nodes(nodes, np.full(len(nodes), UNUSED, np.int32))
    return nodes
