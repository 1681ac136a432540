"""Replaces the edges of a solution by their minimum-weight matching, where that is lighter.

An edge is a column with at most two rows. Belief propagation carries information only a few columns
along a chain of edges, so every lane can converge to the heavier side of a logical error.
An edge whose weight an earlier sector has lowered stays, because the matcher's weights are fixed.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.decoding.ensemble.state import LANES, Lanes, Sector
from qpunet.simulation.decoding.matching import Matcher, build_matching_tables
from qpunet.simulation.decoding.packed_rows import list_defects
from qpunet.simulation.kernels.jit import int64_kernel
from qpunet.simulation.kernels.simd import count_trailing_zeros
from qpunet.support.arrays import Array


class EdgeSums(NamedTuple):
    """By shot, the sums over the edges of its solution that the matcher may replace.

    Attributes:
        defects: uint64, with a bit for each row of the sector.
        flips: uint64, with a bit for each observable.
        weights: int64.
    """

    defects: Array
    flips: Array
    weights: Array


class EdgeMatcher:
    """The matcher of one sector's edges. Each thread needs its own instance."""

    def __init__(self, sector: Sector) -> None:
        self._word_counts = -(-len(sector.nodes) // 64), sector.observables.shape[1]
        self._matcher = None
        columns = np.flatnonzero(sector.columns.sizes <= 2)
        if (observables := sector.observables[columns]).any():
            offsets, rows = edges = sector.columns.select(columns)
            second_rows = np.where(edges.sizes == 2, rows[offsets[1:] - 1], -1)
            ends = np.column_stack((rows[offsets[:-1]], second_rows))
            weights = sector.weights[columns].astype(np.int32)
            self._matcher = Matcher(
                build_matching_tables(len(sector.nodes), ends, weights, observables)
            )

    def allocate_sums(self, shot_count: int) -> EdgeSums:
        """Return the sums of empty solutions."""
        defects, flips = (np.zeros((shot_count, count), np.uint64) for count in self._word_counts)
        return EdgeSums(defects, flips, np.zeros(shot_count, np.int64))

    def compute_flip_changes(self, sums: EdgeSums) -> Array:
        """Return the observables whose prediction a lighter matching inverts, like `sums.flips`."""
        if self._matcher is None:
            return np.zeros_like(sums.flips)
        flips, weights = self._matcher.decode(*list_defects(sums.defects))
        changes: Array = (flips ^ sums.flips) * (weights < sums.weights)[:, np.newaxis]
        return changes


@int64_kernel
def sum_edges(
    sector: Sector, lanes: Lanes, lane: int, solution: Array, sums: EdgeSums, shot: int
) -> None:
    """Add the edges of `solution` to row `shot` of `sums`. `lane` holds that shot's weights."""
    offsets, rows = sector.columns
    for index in range(sector.first_column >> 6, len(solution)):
        bits = solution[index]
        while bits:
            column = 64 * index + count_trailing_zeros(bits) - sector.first_column
            bits &= bits - np.uint64(1)
            if (
                column >= 0
                and offsets[column + 1] - offsets[column] <= 2
                and lanes.weights[column * LANES + lane] == sector.weights[column]
            ):
                sums.weights[shot] += sector.weights[column]
                for row in rows[offsets[column] : offsets[column + 1]]:
                    sums.defects[shot, row >> 6] ^= np.uint64(1 << (row & 63))
                for word, flips in enumerate(sector.observables[column]):
                    sums.flips[shot, word] ^= flips
