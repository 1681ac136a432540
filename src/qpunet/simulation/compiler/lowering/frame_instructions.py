"""Turns one QPU's dataflow nodes into instructions: allocates their rows, and places the noise."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from qpunet.simulation.compiler.lowering.frame_blocks import NoiseSites, number_flips
from qpunet.simulation.compiler.lowering.frame_dataflow import UNUSED
from qpunet.simulation.engine import frame_format as opcodes
from qpunet.simulation.engine.frame_format import FLIP_BIT_MASK, FLIP_ROW_SHIFT, INSTRUCTION
from qpunet.simulation.kernels.intrinsics import get_pointers
from qpunet.simulation.kernels.jit import inline_int64_kernel, kernel, leaf_kernel
from qpunet.simulation.kernels.sorting import sort_by_key
from qpunet.support.arrays import Array, Row
from qpunet.support.errors import RefusalError

_MAX_LOCAL_ROWS = 1 << 32 - FLIP_ROW_SHIFT

_VALUE = np.dtype([(name, "i4") for name in ("row", "last_flip", "previous_flip")])
"""By node. `last_flip` starts the list of the `NOISE` nodes whose flips its row may still lack, and
their `previous_flip` continues it. -1 ends it."""


class QpuCode(NamedTuple):
    """One QPU's part of a program.

    Attributes:
        phases: 0, the phases of `SEND_PART` in which it has work, and `UNUSED` for `RECORD_PART`.
        phase_stops: where each phase's instructions end.
        row_counts: the size of the workspace in phase 0, and in later ones.
    """

    instructions: Array
    flips: Array
    blocks: Array
    streams: Array
    phases: Array
    phase_stops: Array
    row_counts: tuple[int, int]


class IndexedGraph(NamedTuple):
    """QPU q has the used nodes `nodes[order[offsets[q]:offsets[q + 1]]]`.

    `local_indices` is scratch space, by node.
    """

    nodes: Array
    order: Array
    offsets: Array
    local_indices: Array


class PortRows(NamedTuple):
    """By transfer, its port at each end and its row in both. By record, its row on its QPU."""

    receiving_ports: Array
    sending_ports: Array
    transfer_rows: Array
    record_rows: Array


class _Writer(NamedTuple):
    """The state of `_write_instructions`.

    Attributes:
        flip_layout: as from `number_flips`.
        site_counts: for each block, the sites whose flips are all listed, and those applied.
        instruction_stops: by node, the instructions up to its own.
    """

    nodes: Array
    values: Array
    instructions: Array
    instruction_stops: Array
    flips: Array
    flip_layout: Array
    site_counts: Array
    ports: PortRows


@kernel
def index_by_qpu(nodes: Array, qpu_count: int) -> IndexedGraph:
    """Find the used nodes of each QPU."""
    qpus = np.empty(len(nodes), np.int32)
    for index, node in enumerate(nodes):
        qpus[index] = qpu_count if node.phase == UNUSED else node.qpu
    order, offsets = sort_by_key(qpus, qpu_count + 1)
    return IndexedGraph(nodes, order, offsets, qpus)


@kernel
def _select_nodes(graph: IndexedGraph, qpu: int) -> Array:
    """Return the nodes of `qpu` sorted by phase, with their operands as indices of the result."""
    indices, local_indices = (
        graph.order[graph.offsets[qpu] : graph.offsets[qpu + 1]],
        graph.local_indices,
    )
    nodes, phases = np.empty(len(indices), graph.nodes.dtype), np.empty(len(indices), np.int32)
    max_phase = 0
    for position, index in enumerate(indices):
        nodes[position], local_indices[index] = graph.nodes[index], position
        phases[position] = graph.nodes[index].phase
        max_phase = max(max_phase, phases[position])
    if max_phase:
        for position, old_position in enumerate(sort_by_key(phases, max_phase + 1)[0]):
            index = indices[old_position]
            nodes[position], local_indices[index] = graph.nodes[index], position
    for node in nodes:
        node.first = local_indices[node.first] if node.first >= 0 else -1
        node.second = local_indices[node.second] if node.second >= 0 else -1
    return nodes


@leaf_kernel
def _allocate_rows(nodes: Array, values: Array, free_rows: Array) -> int:
    """Give each value a row, from the last node to the first. Returns the number of rows.

    A node that is the last to read its `first` operand overwrites it. Rows are -1 at the start.
    """
    free_count = row_count = 0
    for index in range(len(nodes) - 1, -1, -1):
        node = nodes[index]
        if node.opcode == opcodes.XOR and values[node.first].row >= 0:
            node.first, node.second = node.second, node.first
        result = index if node.opcode < opcodes.SEND else -1
        for value in (result, np.int64(node.first), np.int64(node.second)):
            if value >= 0 and values[value].row < 0:
                if free_count == 0:
                    free_rows[0], free_count, row_count = row_count, 1, row_count + 1
                free_count -= 1
                values[value].row = free_rows[free_count]
            if value == index:
                free_rows[free_count], free_count = values[index].row, free_count + 1
    return row_count


@inline_int64_kernel
def _write_noise(writer: _Writer, value: int, count: int) -> int:
    """Append to the `count` instructions those that apply the flips that `value` lacks."""
    flip, writer.values[value].last_flip = writer.values[value].last_flip, -1
    while flip >= 0:
        block, site = writer.nodes[flip].argument, writer.nodes[flip].phase
        if site >= writer.site_counts[2 * block + 1]:
            instruction, count = writer.instructions[count], count + 1
            instruction.opcode, instruction.argument = opcodes.NOISE, block
            instruction.count = writer.site_counts[2 * block + 1] = writer.site_counts[2 * block]
            instruction.source = writer.flip_layout[2 * block]
            instruction.target = writer.flip_layout[2 * block + 1]
        flip = writer.values[flip].previous_flip
    return count


@inline_int64_kernel
def _write_operation(writer: _Writer, index: int, instruction: Row) -> None:
    node, values, ports = writer.nodes[index], writer.values, writer.ports
    opcode, argument = node.opcode, node.argument
    instruction.opcode, instruction.count = opcodes.COPY if opcode == opcodes.NOISE else opcode, 0
    instruction.target = values[index].row
    instruction.source = values[node.first].row if node.first >= 0 else 0
    instruction.argument = values[node.second].row if node.second >= 0 else argument
    if opcode == opcodes.RECEIVE:
        instruction.argument = ports.receiving_ports[argument] if argument >= 0 else 0
        instruction.source = ports.transfer_rows[argument] if argument >= 0 else -1 - argument
    elif opcode in (opcodes.SEND, opcodes.CORRECT_SEND):
        instruction.argument = ports.sending_ports[argument]
        instruction.target = ports.transfer_rows[argument]
    elif opcode in (opcodes.RECORD, opcodes.CORRECT_RECORD):
        instruction.target = ports.record_rows[argument]


@leaf_kernel
def _write_instructions(arrays: _Writer, count: int) -> int:
    """Append the nodes' instructions to the first `count`, and return the new count.

    Flips commute with an XOR into their row. They are deferred until another instruction reads it,
    so that one `NOISE` instruction serves many sites.
    """
    writer, position = get_pointers(arrays), 0
    for index, node in enumerate(arrays.nodes):
        value, is_noise = writer.values[index], node.opcode == opcodes.NOISE
        if is_noise:
            writer.site_counts[2 * node.argument] = node.phase
        is_in_place = node.first >= 0 and writer.values[node.first].row == value.row
        if node.second >= 0:
            count = _write_noise(writer, node.second, count)
        if is_in_place:
            value.last_flip = writer.values[node.first].last_flip
        elif node.first >= 0:
            count = _write_noise(writer, node.first, count)
        if not (is_noise and is_in_place):
            _write_operation(writer, index, writer.instructions[count])
            count += 1
        if is_noise:
            block, site = node.argument, node.phase
            start = writer.flip_layout[2 * block] + site * writer.flip_layout[2 * block + 1]
            position = position + 1 if writer.flips[start] else start
            writer.flips[position] = value.row << FLIP_ROW_SHIFT | FLIP_BIT_MASK | node.mask
            value.previous_flip, value.last_flip = value.last_flip, index
            writer.site_counts[2 * block] = site + 1
        writer.instruction_stops[index] = count
    return count


def _number_streams(nodes: Array, qpu: int) -> Array:
    """Return the QPU's streams, and give each `RANDOM` node the index of its own as `argument`."""
    indices = np.flatnonzero(nodes["opcode"] == opcodes.RANDOM)
    differences, streams = np.unique(
        np.append(nodes["argument"][indices] ^ qpu, 0), return_inverse=True
    )
    nodes["argument"][indices], peers = streams[:-1], differences.astype(np.int64) ^ qpu
    return np.asarray(np.maximum(peers, qpu) << 24 | np.minimum(peers, qpu))


def build_code(
    parts: Sequence[IndexedGraph], qpu: int, sites: NoiseSites, sparse_count: int, ports: PortRows
) -> QpuCode:
    """Return the code of `qpu`, which has `sparse_count` sparse link sites."""
    local_nodes, send_nodes, _ = graphs = [_select_nodes(part, qpu) for part in parts]
    streams = _number_streams(local_nodes, qpu)
    blocks, flip_layout = number_flips(local_nodes, sites, sparse_count)
    instructions = np.empty(2 * sum(map(len, graphs)), INSTRUCTION)
    noise = (np.zeros(flip_layout[-1, 0], np.uint32), flip_layout, np.zeros_like(flip_layout))
    last_nodes = np.flatnonzero(np.diff(send_nodes["phase"], append=UNUSED))
    count, row_counts, phase_stops = 0, [], list[int]()
    for nodes in graphs:
        values = np.full(len(nodes) * _VALUE.itemsize, -1, np.int8).view(_VALUE)
        stops = np.empty(len(nodes), np.int64)
        row_counts.append(_allocate_rows(nodes, values, stops))
        count = _write_instructions(
            _Writer(nodes, values, instructions, stops, *noise, ports), count
        )
        phase_stops += stops[last_nodes].tolist() if nodes is send_nodes else [count]
    if row_counts[0] > _MAX_LOCAL_ROWS:
        raise RefusalError(
            f"QPU {qpu} holds {row_counts[0]:,} frame bits and results for feedback at once; "
            f"the limit is {_MAX_LOCAL_ROWS:,}"
        )
    return QpuCode(
        instructions[:count],
        noise[0],
        blocks,
        streams,
        np.array([0, *send_nodes["phase"][last_nodes], UNUSED]),
        np.array(phase_stops),
        (row_counts[0], max(row_counts[1:])),
    )
