"""Combines the results of several runs on one shot.

The columns on which two results differ form clusters, joined by shared rows. Each cluster can be
taken from either result, so a large circuit needs no run that is right everywhere at once.
"""

import numpy as np

from qpunet.simulation.decoding.ensemble.completion import Cluster, complete_solution
from qpunet.simulation.decoding.ensemble.state import LANES, Lanes, Sector
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel
from qpunet.simulation.kernels.simd import count_trailing_zeros
from qpunet.support.arrays import Array

_VIOLATION_COST = 1 << 20


@int64_kernel
def toggle_faults(sector: Sector, lanes: Lanes, lane: int, solution: Array) -> None:
    """Invert the bits of one lane's faults in `solution`."""
    for column in lanes.active_columns:
        if column < 0:
            break
        bit = sector.first_column + column
        solution[bit >> 6] ^= np.uint64((lanes.marginals[column * LANES + lane] < 0) << (bit & 63))


@int64_kernel
def merge_lane(sector: Sector, lanes: Lanes, lane: int, cluster: Cluster, solution: Array) -> None:
    """Adopt in `solution` each cluster where a lane has fewer violations, or else less weight.

    The lane's result is first completed, as far as the capacity of `cluster` allows.
    """
    (offsets, rows), forest, difference = sector.columns, lanes.forest, lanes.difference
    for index in range(len(solution)):
        difference[index] = 0
    toggle_faults(sector, lanes, lane, difference)
    complete_solution(sector, lanes, lane, cluster, difference)
    for index in range(len(solution)):
        difference[index] ^= solution[index]
    difference[sector.first_column >> 6] &= np.uint64(-1 << (sector.first_column & 63))
    for phase in range(3):
        for index in range(sector.first_column >> 6, len(solution)):
            bits = difference[index]
            while bits:
                column = 64 * index + count_trailing_zeros(bits) - sector.first_column
                bit = bits & ~(bits - np.uint64(1))
                bits ^= bit
                column_rows = rows[offsets[column] : offsets[column + 1]]
                if phase == 0:
                    _create_clusters(forest, column_rows, lanes.violations, lane)
                elif phase == 1:
                    weight = lanes.weights[column * LANES + lane]
                    _join_clusters(
                        forest, column_rows, -weight if solution[index] & bit else weight
                    )
                elif forest[_find_root(forest, column_rows[0])]["cost"] < 0:
                    solution[index] ^= bit
                    for row in column_rows:
                        forest[row]["is_violated"] ^= 1


@inline_int64_kernel
def _create_clusters(forest: Array, rows: Array, violations: Array, lane: int) -> None:
    for row in rows:
        added_count = -violations[row * LANES + lane] - forest[row]["is_violated"]
        forest[row]["parent"], forest[row]["cost"] = row, added_count * _VIOLATION_COST


@inline_int64_kernel
def _join_clusters(forest: Array, rows: Array, cost: int) -> None:
    root = _find_root(forest, rows[0])
    forest[root]["cost"] += cost
    for row in rows:
        other = _find_root(forest, row)
        if other != root:
            forest[other]["parent"] = root
            forest[root]["cost"] += forest[other]["cost"]


@inline_int64_kernel
def _find_root(forest: Array, row: int) -> int:
    while forest[row]["parent"] != row:
        parent = forest[row]["parent"]
        forest[row]["parent"] = forest[parent]["parent"]
        row = parent
    return row
