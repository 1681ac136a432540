"""Reorders independent operations so that equal instructions are adjacent and share a line.

Waiting noise precedes each single operation of a distributed circuit. Written in that order, nearly
every operation is a line of its own, which slows Stim's sampler. See journal/export.md.
"""

import dataclasses

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit import model
from qpunet.circuit.model import Circuit
from qpunet.jit import kernel


def _number_instructions(circuit: Circuit) -> Array:
    """Return a small integer for each operation, equal for those with the same instruction."""
    operations = circuit.operations
    kinds = operations["kind"].astype(np.int64)
    channels = np.zeros(len(operations), np.int64)
    is_noise1 = kinds == model.NOISE1
    _, distinct_rows = np.unique(circuit.channels1.view("V32").ravel(), return_inverse=True)
    channels[is_noise1] = distinct_rows[operations["argument"][is_noise1]]
    channels[kinds == model.NOISE2] = operations["argument"][kinds == model.NOISE2]
    keys = channels << 16 | kinds << 8 | operations["code"]
    instructions: Array = np.unique(keys, return_inverse=True)[1]
    return instructions


@kernel
def _assign_lines(
    operations: Array, instructions: Array, starts: Array, qubit_count: int, record_count: int
) -> Array:
    """Put each operation on the earliest line of its instruction that its dependencies allow.

    Operations keep their order on each qubit, and records keep theirs. A correlated error, or a
    channel with `NOISE_COPY` operations, stays together on a new line.

    Args:
        starts: by instruction, an offset from which there is room to list one line per operation.
    """
    count = len(operations)
    lines, open_lines, stops = np.empty(count, np.int32), np.empty(count, np.int32), starts.copy()
    qubit_lines, record_lines = np.zeros(qubit_count, np.int32), np.zeros(record_count, np.int32)
    line_count = last_record_line = 0
    for index, operation in enumerate(operations):
        kind, a = operation.kind, operation.a
        b = operation.b if model.HAS_SECOND_QUBIT[kind] else a
        writes_record = model.WRITES_MEASUREMENT[kind]
        line = line_count
        if kind in (model.CORRELATED_TARGET, model.NOISE_COPY):
            line -= 1
        elif kind == model.CORRELATED or operations[(index + 1) % count].kind == model.NOISE_COPY:
            line_count += 1
        else:
            earliest = max(qubit_lines[a], qubit_lines[b]) if a >= 0 else 0
            if writes_record:
                earliest = max(earliest, last_record_line)
            elif kind == model.FEEDBACK:
                earliest = max(earliest, record_lines[operation.argument])
            start, stop = starts[instructions[index]], stops[instructions[index]]
            position = start + np.searchsorted(open_lines[start:stop], earliest)
            if position == stop:
                open_lines[stop] = line_count
                stops[instructions[index]] += 1
                line_count += 1
            line = open_lines[position]
        lines[index] = line
        if a >= 0:
            qubit_lines[a] = qubit_lines[b] = line
        if writes_record:
            record_lines[operation.argument] = last_record_line = line
    return lines


def group_instructions(circuit: Circuit) -> Circuit:
    """Return an equivalent circuit with the same record order, for formatting only."""
    instructions = _number_instructions(circuit)
    counts = np.bincount(instructions)
    lines = _assign_lines(
        circuit.operations,
        instructions,
        np.cumsum(counts) - counts,
        circuit.qubit_count,
        circuit.record_count,
    )
    operations = circuit.operations.take(np.argsort(lines, kind="stable"))
    return dataclasses.replace(circuit, operations=operations)
