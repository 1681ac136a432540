"""Cuts a circuit into strips or rows of tiles, along its qubits' coordinates.

On a lattice, multilevel partitioning leaves irregular blocks whose arrangement annealing cannot
change. Missing coordinates come from the gates, by operations that IEEE 754 defines exactly.
"""

import itertools
import math

import numpy as np

from qpunet.simulation.kernels.jit import leaf_kernel
from qpunet.simulation.planner.layers import sort_distinct
from qpunet.simulation.planner.placement.partitions import Hyperedges, sample_edges
from qpunet.support.arrays import Array

_MAX_SMOOTHING_WORK = 400_000_000
_STEPS_PER_ROUND = 32
AXIS_COUNT, DIRECTION_COUNT = 2, 64


@leaf_kernel
def _smooth_coordinates(pairs: Array, step_size: float, coordinates: Array, changes: Array) -> None:
    """Move each qubit's two coordinates towards those of its partners."""
    for _ in range(_STEPS_PER_ROUND):
        for index in range(len(pairs)):
            first, second = pairs[index, 0], pairs[index, 1]
            for axis in range(2):
                difference = coordinates[second, axis] - coordinates[first, axis]
                changes[first, axis] += difference
                changes[second, axis] -= difference
        for qubit in range(len(coordinates)):
            for axis in range(2):
                coordinates[qubit, axis] += step_size * changes[qubit, axis]
                changes[qubit, axis] = 0


def compute_coordinates(gate_edges: Hyperedges, qubit_count: int) -> Array:
    """Return shape (qubit_count, 2): the graph Laplacian's lowest nonconstant eigenvectors."""
    pairs = np.array(list(sample_edges(gate_edges, qubit_count)), np.uint32)
    coordinates = np.random.PCG64(0).random_raw((qubit_count, 2)) / 2.0**64
    step_size, (x, y) = 0.75 / np.bincount(pairs.ravel()).max(), coordinates.T
    step_count = min(2 * qubit_count, _MAX_SMOOTHING_WORK // len(pairs))
    for _ in range(1 + step_count // _STEPS_PER_ROUND):
        _smooth_coordinates(pairs, step_size, coordinates, np.zeros_like(coordinates))
        for axis, other in ((x, 0 * x), (y, x)):
            axis[:] -= axis.mean() + other * (axis * other).sum()
            axis[:] /= math.sqrt((axis * axis).sum()) or 1
    return coordinates


def partition_into_tiles(
    coordinates: Array,
    edges: Hyperedges,
    slot_qpus: Array,
    direction_count: int,
    *,
    as_strips: bool,
) -> Array:
    """Return the tiling with the lowest connectivity of `edges`, over directions and row counts.

    Args:
        slot_qpus: a placement in ascending order, whose loads the result has too.
        direction_count: over half a turn; `AXIS_COUNT` keeps to the axes of `coordinates`.
        as_strips: whether each row is a single tile.
    """
    edges = sample_edges(edges, len(slot_qpus))
    members, weights = np.concatenate(list(edges)), np.array(list(edges.values()))
    owners = np.repeat(np.arange(len(edges)), [*map(len, edges)])
    blocks = np.cumsum(np.diff(slot_qpus, prepend=slot_qpus[0]) > 0)
    (x, y), block_count = coordinates.T, int(blocks[-1]) + 1

    def cut_tiles(direction: int, row_count: int) -> Array:
        cosine = direction_count // 2 - direction
        sine = direction_count // 2 - abs(cosine)
        along, across = cosine * x + sine * y, cosine * y - sine * x
        order = np.lexsort((across, along))
        order = order[np.lexsort((across[order], blocks * row_count // block_count))]
        return slot_qpus.take(np.argsort(order))

    def compute_connectivity(placement: Array) -> int:
        return int(weights[sort_distinct(owners << 32 | placement[members]) >> 32].sum())

    row_counts = (
        [block_count] if as_strips else [math.isqrt(block_count), math.isqrt(block_count - 1) + 1]
    )
    tilings = itertools.starmap(cut_tiles, itertools.product(range(direction_count), row_counts))
    return min(tilings, key=compute_connectivity)


def partition_between_lines(positions: Array, slot_qpus: Array, data_slots: Array) -> Array | None:
    """Return the strips that split no line of equal `positions` and are nearest to even loads.

    Returns None if no such strips fit `data_slots` and use every QPU of `slot_qpus`.

    Args:
        slot_qpus: a placement in ascending order, with the even loads.
    """
    _, _, lines, sizes = np.unique_all(positions)
    qpus, _, _, loads = np.unique_all(slot_qpus)
    totals = np.append(0, np.cumsum(sizes))
    # Entry i is the first line from which the QPUs from i on can hold all further lines.
    min_starts = [len(sizes)]
    for qpu in qpus[::-1]:
        min_starts.insert(0, int(np.searchsorted(totals, totals[min_starts[0]] - data_slots[qpu])))
    stops = [0]
    for index, (qpu, even_total) in enumerate(zip(qpus, np.cumsum(loads), strict=True), 1):
        low = max(min_starts[index], stops[-1] + 1)
        high = np.searchsorted(totals, totals[stops[-1]] + data_slots[qpu], "right") - 1
        if low > (high := min(high, len(sizes) - len(qpus) + index)):
            return None
        stops.append(int(np.abs(totals - even_total).argmin().clip(low, high)))
    return np.repeat(qpus, np.diff(stops))[lines]
