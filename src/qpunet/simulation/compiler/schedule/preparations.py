"""Finds the preparations: resets and single-qubit gates that run directly before their use."""

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.compiler.schedule.durations import get_second_qubit, is_overwritten, is_timed
from qpunet.simulation.kernels.jit import inline_kernel, kernel
from qpunet.support.arrays import Array, Row

_IN_USE = 1 << 62


@inline_kernel
def _can_prepare(operation: Row) -> bool:
    is_single_gate = operation.kind == model.GATE1 and (
        operation.duration in (model.INSTANT, model.ONE_QUBIT_GATE_TIME)
    )
    return bool(operation.flags == 0 and (is_single_gate or operation.kind == model.RESET))


@kernel
def find_preparation_uses(
    operations: Array, durations: Array, barriers: Array, qubit_count: int, limit: int
) -> tuple[Array, Array]:
    """Return each operation's use or -1, and the picoseconds from its end to the start of that use.

    Args:
        barriers: the `QUBIT_WAIT` rows at which a qubit, or for -1 every qubit, waits for others.
        limit: the longest preparation in picoseconds.
    """
    uses, gaps = np.full(len(operations), -1, np.int32), np.zeros(len(operations), np.int64)
    previous_operations = np.empty(len(operations), np.int32)
    last_operations, lengths = np.full(qubit_count, -1), np.zeros(qubit_count, np.int64)
    barrier_index = tick_position = 0
    for index, operation in enumerate(operations):
        while barrier_index < len(barriers) and barriers[barrier_index].position <= index:
            qubit = barriers[barrier_index].qubit
            if qubit < 0:
                tick_position = index
            elif last_operations[qubit] >= 0:
                last_operations[qubit], lengths[qubit] = -1, _IN_USE
            barrier_index += 1
        if not is_timed(operation):
            continue
        for operand, qubit in enumerate((int(operation.a), get_second_qubit(operation))):
            if operand and qubit == operation.a:
                break
            if is_overwritten(operation, operand):
                last_operations[qubit], lengths[qubit] = -1, 0
            elif 0 <= last_operations[qubit] < tick_position:
                last_operations[qubit], lengths[qubit] = -1, _IN_USE
            if _can_prepare(operation) and lengths[qubit] + durations[index] <= limit:
                previous_operations[index], last_operations[qubit] = last_operations[qubit], index
                lengths[qubit] += durations[index]
                continue
            member, gap = last_operations[qubit], 0
            while member >= 0:
                uses[member], gaps[member] = index, gap
                member, gap = previous_operations[member], gap + durations[member]
            last_operations[qubit], lengths[qubit] = -1, _IN_USE
    return uses, gaps
