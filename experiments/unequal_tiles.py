"""Tiles whose sizes a dynamic program chooses, for the pairs of the reference circuit.

    python -m experiments.unequal_tiles

Refinement leaves little of their gain. See journal/planner-search.md.
"""

import itertools
import math
from unittest import mock

import numpy as np
from scipy.ndimage import minimum_filter1d

from benchmarks.planning.planner_circuits import generate_memory
from benchmarks.planning.planner_rates import compile_text
from qpunet.arrays import Array
from qpunet.planner.layers import sort_distinct
from qpunet.planner.placement.partitions import Hyperedges

QPU_COUNT, DATA_QUBITS = 40, 50


def partition_into_unequal_tiles(coordinates: Array, edges: Hyperedges, _: Array) -> Array:
    """Like `partition_into_tiles`, with any loads up to `DATA_QUBITS`."""
    members, weights = np.concatenate(list(edges)), np.array(list(edges.values()))
    owners = np.repeat(np.arange(len(edges)), [*map(len, edges)])
    (x, y), offsets = coordinates.T, np.flatnonzero(np.diff(owners, prepend=-1))

    def split_order(order: Array, capacities: list[int]) -> list[Array]:
        ranks = np.full(len(x), -1)
        ranks[order] = np.arange(len(order))
        ranks, size = ranks[members], len(order) + 1
        lasts = np.maximum.reduceat(ranks, offsets)
        firsts = np.minimum.reduceat(np.where(ranks < 0, lasts[owners], ranks), offsets)
        changes = np.bincount(firsts + 1, weights, size) - np.bincount(lasts + 1, weights, size)
        costs, stops = [np.append(0, np.full(len(order), np.inf))], [len(order)]
        for capacity in capacities:
            minima = minimum_filter1d(costs[-1], capacity + 1, mode="nearest", origin=capacity // 2)
            costs.append(np.cumsum(changes) + minima)
        for capacity, row in zip(capacities[::-1], costs[-2::-1], strict=True):
            start = max(stops[-1] - capacity, 0)
            stops.append(start + int(row[start : stops[-1] + 1].argmin()))
        return np.split(order, stops[-2:0:-1])

    def cut_tiles(cosine: int, row_count: int) -> Array:
        sine, placement = 32 - abs(cosine), np.zeros(len(x), np.int32)
        row_qpus = np.split(np.arange(QPU_COUNT), np.arange(1, row_count) * QPU_COUNT // row_count)
        order = np.argsort(cosine * x + sine * y, kind="stable")
        rows = split_order(order, [DATA_QUBITS * len(qpus) for qpus in row_qpus])
        for qpus, row in zip(row_qpus, rows, strict=True):
            order = row[np.argsort((cosine * y - sine * x)[row], kind="stable")]
            for qpu, tile in zip(qpus, split_order(order, [DATA_QUBITS] * len(qpus)), strict=True):
                placement[tile] = qpu
        return placement

    def compute_connectivity(placement: Array) -> int:
        return int(weights[sort_distinct(owners << 32 | placement[members]) >> 32].sum())

    tilings = itertools.starmap(cut_tiles, itertools.product(range(32, -32, -1), (6, 7)))
    return min(tilings, key=compute_connectivity)


if __name__ == "__main__":
    sections = {
        "network": {"qpu_count": QPU_COUNT, "data_qubits": DATA_QUBITS, "comm_qubits": 1000},
        "plan": {"objective": "ebits", "max_imbalance": math.inf},
    }
    with mock.patch("qpunet.planner.generators.partition_into_tiles", partition_into_unequal_tiles):
        print(compile_text(generate_memory(31, 54), sections).summary["ebits_per_shot"])
