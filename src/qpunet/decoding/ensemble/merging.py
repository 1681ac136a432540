"""Combines the results of several runs on one shot.

The columns on which two results differ form clusters, joined by shared rows. Each cluster can be
taken from either result, so a large circuit needs no run that is right everywhere at once.
"""

import numpy as np

from qpunet.arrays import Array
from qpunet.decoding.ensemble.state import LANES, Lanes, Sector
from qpunet.kernels.jit import inline_int64_kernel, int64_kernel
from qpunet.kernels.simd import count_trailing_zeros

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
def merge_lane(sector: Sector, lanes: Lanes, lane: int, solution: Array) -> None:
    """Adopt in `solution` each cluster where a lane has fewer violations, or else less weight."""
    (offsets, rows), clusters, difference = sector.columns, lanes.clusters, lanes.difference
    for index in range(len(solution)):
        difference[index] = solution[index]
    difference[sector.first_column >> 6] &= np.uint64(-1 << (sector.first_column & 63))
    toggle_faults(sector, lanes, lane, difference)
    for phase in range(3):
        for index in range(sector.first_column >> 6, len(solution)):
            bits = difference[index]
            while bits:
                column = 64 * index + count_trailing_zeros(bits) - sector.first_column
                bit = bits & ~(bits - np.uint64(1))
                bits ^= bit
                column_rows = rows[offsets[column] : offsets[column + 1]]
                if phase == 0:
                    _create_clusters(clusters, column_rows, lanes.violations, lane)
                elif phase == 1:
                    weight = lanes.weights[column * LANES + lane]
                    _join_clusters(
                        clusters, column_rows, -weight if solution[index] & bit else weight
                    )
                elif clusters[_find_root(clusters, column_rows[0])]["cost"] < 0:
                    solution[index] ^= bit
                    for row in column_rows:
                        clusters[row]["is_violated"] ^= 1


@inline_int64_kernel
def _create_clusters(clusters: Array, rows: Array, violations: Array, lane: int) -> None:
    for row in rows:
        added_count = -violations[row * LANES + lane] - clusters[row]["is_violated"]
        clusters[row]["parent"], clusters[row]["cost"] = row, added_count * _VIOLATION_COST


@inline_int64_kernel
def _join_clusters(clusters: Array, rows: Array, cost: int) -> None:
    root = _find_root(clusters, rows[0])
    clusters[root]["cost"] += cost
    for row in rows:
        other = _find_root(clusters, row)
        if other != root:
            clusters[other]["parent"] = root
            clusters[root]["cost"] += clusters[other]["cost"]


@inline_int64_kernel
def _find_root(clusters: Array, row: int) -> int:
    while clusters[row]["parent"] != row:
        parent = clusters[row]["parent"]
        clusters[row]["parent"] = clusters[parent]["parent"]
        row = parent
    return row
