"""Turns each QPU's dataflow nodes into instructions: orders them, and allocates their rows."""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.lowering.frame_dataflow import UNUSED
from qpunet.engine import frame_format as opcodes
from qpunet.engine.frame_format import FLIP, INSTRUCTION
from qpunet.kernels.jit import inline_kernel, kernel, leaf_kernel
from qpunet.kernels.sorting import sort_by_key

_WINDOW_NODES = 256
"""Nodes are reordered within windows of this size. Larger ones keep more rows alive."""
_CACHED_NODES = 4096
"""A row counts as cached for this many nodes after its last use in the same phase."""

_VALUE = np.dtype([(name, "i4") for name in ("read_level", "last_use", "row", "flip_stop")])
"""By node. `row` holds the value once the first `flip_stop` flips have been applied."""


class QpuCode(NamedTuple):
    """One QPU's part of a program, before its noise sites are numbered.

    Attributes:
        phases: the dataflow phases in which it has work, and then `UNUSED`: an empty phase that
            awaits the messages whose bits nothing reads.
        phase_stops: where each phase's instructions end.
        row_count: the size of the workspace.
    """

    instructions: Array
    flips: Array
    phases: Array
    phase_stops: Array
    row_count: int


@leaf_kernel
def _assign_levels(nodes: Array, local_indices: Array, values: Array, levels: Array) -> None:
    """Give noise odd levels and all else even ones, so that sorting by level joins the flips.

    Also replaces each operand by its index in `nodes`, which `local_indices` holds.
    """
    base = highest = 0
    for index, node in enumerate(nodes):
        if index % _WINDOW_NODES == 0 or node.phase != nodes[index - 1].phase:
            base = highest
        is_local = node.first >= 0 and node.opcode != opcodes.RECEIVE
        node.first = local_indices[node.first] if is_local else -1
        node.second = local_indices[node.second] if node.second >= 0 else -1
        level, is_noise = base, node.opcode == opcodes.NOISE
        for operand in (node.first, node.second):
            if operand >= 0:
                # Noise follows its operand's other readers, so that it can work in place.
                level = max(level, levels[operand], values[operand].read_level * is_noise)
        levels[index] = level = level + (level + is_noise) % 2
        highest = max(highest, level)
        for operand in (node.first, node.second):
            if operand >= 0:
                values[operand].read_level = max(values[operand].read_level, level)


@leaf_kernel
def _allocate_rows(nodes: Array, order: Array, values: Array, free_rows: Array) -> int:
    """Give each value a row, which is reused after its last use. Returns the number of rows."""
    for index in order:
        for operand in (nodes[index].first, nodes[index].second):
            if operand >= 0:
                values[operand].last_use = index
    free_count = row_count = 0
    for index in order:
        node = nodes[index]
        for operand in (node.second, node.first):
            if operand >= 0 and values[operand].last_use == index:
                free_rows[free_count], values[operand].last_use = values[operand].row, -1
                free_count += 1
        if node.opcode < opcodes.SEND:
            if free_count == 0:
                free_rows[0], free_count = row_count, 1
                row_count += 1
            free_count -= 1
            values[index].row = free_rows[free_count]
    return row_count


@inline_kernel
def _write_noise(instructions: Array, count: int, start: int, stop: int) -> int:
    """Append an instruction for the flips from `start` to `stop`, if any. Returns the new count."""
    if start == stop:
        return count
    instruction = instructions[count]
    instruction.opcode, instruction.source, instruction.argument = opcodes.NOISE, start, stop
    return count + 1


@leaf_kernel
def _write_instructions(
    nodes: Array, order: Array, values: Array, expiries: Array, code: QpuCode
) -> None:
    """Fill the arrays of `code`. `expiries` is zero, by row.

    Flips are deferred until an instruction reads one of their rows, or the phase ends.
    """
    count = flip_count = applied_count = clock = phase = 0
    for index in order:
        node, value = nodes[index], values[index]
        is_noise, clock = node.opcode == opcodes.NOISE, clock + 1
        if node.phase != code.phases[phase]:
            count = _write_noise(code.instructions, count, applied_count, flip_count)
            code.phase_stops[phase], applied_count = count, flip_count
            phase, clock = phase + 1, clock + _CACHED_NODES
        source = values[node.first].row if node.first >= 0 else -1
        second = values[node.second].row if node.second >= 0 else -1
        if not is_noise or source != value.row:
            for operand in (node.first, node.second):
                if operand >= 0 and values[operand].flip_stop > applied_count:
                    count = _write_noise(code.instructions, count, applied_count, flip_count)
                    applied_count = flip_count
            instruction = code.instructions[count]
            count += 1
            instruction.opcode = opcodes.COPY if is_noise else node.opcode
            instruction.density = node.table if node.opcode == opcodes.BERNOULLI else 0
            instruction.target, instruction.source = value.row, max(source, 0)
            instruction.argument = second if second >= 0 else node.argument * (not is_noise)
            if node.opcode >= opcodes.RECEIVE:
                is_record = node.opcode == opcodes.RECORD
                instruction.cold_rows = opcodes.COLD_RECORD if is_record else opcodes.COLD_PORT
            target = value.row if node.opcode < opcodes.SEND else -1
            for bit, row in enumerate((target, source, second)):
                if row >= 0:
                    instruction.cold_rows |= (expiries[row] <= clock) << bit
                    expiries[row] = clock + _CACHED_NODES
        if is_noise:
            flip = code.flips[flip_count]
            flip.effect = value.row << opcodes.FLIP_ROW_SHIFT | node.table << opcodes.FLIP_SET_SHIFT
            flip.site = node.argument
            value.flip_stop = flip_count = flip_count + 1
    for remaining in range(phase, len(code.phases)):
        code.phase_stops[remaining] = count


@leaf_kernel
def _list_node_qpus(nodes: Array, qpu_count: int, qpus: Array) -> None:
    """Fill `qpus`, with `qpu_count` for an unused node."""
    for index, node in enumerate(nodes):
        qpus[index] = qpu_count if node.phase == UNUSED else node.qpu


@kernel
def _select_nodes(all_nodes: Array, indices: Array, local_indices: Array) -> Array:
    """Return `all_nodes[indices]` sorted by phase, and put their new indices in `local_indices`."""
    selected, phases = np.empty(len(indices), all_nodes.dtype), np.empty(len(indices), np.int32)
    for position, index in enumerate(indices):
        selected[position] = all_nodes[index]
    max_phase = 0
    for position, node in enumerate(selected):
        phases[position], max_phase = node.phase, max(max_phase, node.phase)
    nodes = np.empty_like(selected)
    for local_index, position in enumerate(sort_by_key(phases, max_phase + 1)[0]):
        nodes[local_index], local_indices[indices[position]] = selected[position], local_index
    return nodes


def build_instructions(all_nodes: Array, qpu_count: int) -> list[QpuCode]:
    """Return each QPU's code."""
    node_qpus, codes = np.empty(len(all_nodes), np.int32), []
    _list_node_qpus(all_nodes, qpu_count, node_qpus)
    by_qpu, offsets = sort_by_key(node_qpus, qpu_count + 1)
    local_indices = node_qpus  # Reuses its memory.
    for indices in np.split(by_qpu, offsets[1:-1])[:qpu_count]:
        nodes = _select_nodes(all_nodes, indices, local_indices)
        values, levels = np.zeros(len(nodes), _VALUE), np.empty(len(nodes), np.int32)
        _assign_levels(nodes, local_indices, values, levels)
        order, _ = sort_by_key(levels, int(levels.max(initial=0)) + 1)
        node_phases = np.append(nodes["phase"], UNUSED)
        phases = node_phases[np.diff(node_phases, prepend=-1) != 0]
        code = QpuCode(
            np.zeros(2 * len(nodes), INSTRUCTION),
            np.zeros(np.count_nonzero(nodes["opcode"] == opcodes.NOISE), FLIP),
            phases,
            np.empty(len(phases), np.int64),
            _allocate_rows(nodes, order, values, np.empty_like(order)),
        )
        _write_instructions(nodes, order, values, np.zeros(code.row_count, np.int64), code)
        codes.append(code._replace(instructions=code.instructions[: code.phase_stops[-1]]))
    return codes
