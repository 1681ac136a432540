"""Counts and expansion of nested `REPEAT` blocks."""

import numpy as np

from qpunet.simulation.circuit.scanner import ScannedText
from qpunet.support.arrays import Array


def sum_preceding_counts(scanned: ScannedText, counts: Array) -> Array:
    """Return, for each instruction, the sum of `counts` executed before its first execution.

    Args:
        counts: one integer per instruction.
    """
    return _accumulate_counts(scanned, counts)[:-1]


def _accumulate_counts(scanned: ScannedText, counts: Array) -> Array:
    folded_sums = np.concatenate([[0], np.cumsum(counts, dtype=np.int64)])
    repeated_counts = np.zeros_like(folded_sums)
    repeated_sum = 0
    open_blocks = []
    for instruction, repeat_count, _ in scanned.delimiters:
        position = int(folded_sums[instruction]) + repeated_sum
        if repeat_count:
            open_blocks.append((repeat_count, position))
        else:
            repeat_count, start_position = open_blocks.pop()
            added_count = (position - start_position) * (repeat_count - 1)
            repeated_counts[instruction] += added_count
            repeated_sum += added_count
    result: Array = folded_sums + np.cumsum(repeated_counts)
    return result


def sum_executed_counts(scanned: ScannedText, counts: Array) -> int:
    """Return the sum of `counts`, one integer per instruction, over all executed instructions."""
    return int(_accumulate_counts(scanned, counts)[-1])


def expand_blocks(scanned: ScannedText, row_instructions: Array) -> Array:
    """Return the indices of rows in execution order.

    Args:
        row_instructions: ascending; the instruction that each row belongs to.
    """
    boundaries = [delimiter.instruction for delimiter in scanned.delimiters]
    segments = np.split(
        np.arange(len(row_instructions), dtype=np.int32),
        np.searchsorted(row_instructions, boundaries),
    )
    open_blocks = [(1, [segments[0]])]
    for delimiter, segment in zip(scanned.delimiters, segments[1:], strict=True):
        if delimiter.repeat_count:
            open_blocks.append((delimiter.repeat_count, []))
        else:
            repeat_count, body = open_blocks.pop()
            open_blocks[-1][1].append(np.tile(np.concatenate(body), repeat_count))
        open_blocks[-1][1].append(segment)
    return np.concatenate(open_blocks[0][1])
