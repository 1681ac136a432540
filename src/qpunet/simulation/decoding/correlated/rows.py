"""The matched graph as rows of arcs, whose weights a shot changes in place.

Row n has the first arcs of node n, and a node of higher degree continues in rows after the last
node's. A *slot* is `row * LANES + lane`. Lanes below `ARC_LANES` are arcs, of which the unused ones
lead to the node itself at `MAX_WEIGHT`. Then comes an edge to the boundary, or weight 0 for none.
The weight of the last lane is 1 if another row follows.
"""

import numpy as np

from qpunet.simulation.decoding.matching.paths import LABEL_BITS, OTHER_OBSERVABLES, PARITY_MASK
from qpunet.simulation.kernels.simd import SHORT_LANES, allocate_aligned
from qpunet.support.arrays import Array, ArrayBundle

LANES = SHORT_LANES
ARC_LANES = BOUNDARY_LANE = LANES - 2
CONTINUATION_LANE = LANES - 1
MAX_WEIGHT = 255

_ROW = np.dtype([("offsets", "i4", ARC_LANES), ("labels", "i8")])
"""Each arc's target relative to the node, and `LABEL_BITS` for each lane: see `matching.paths`."""


def build_rows(model: ArrayBundle) -> dict[str, Array]:
    """Return the rows of a result of `build_weighted_model`.

    Returns:
        rows: uint8, shape (row_count, 64): see `view_rows`.
        next_rows: int32, by row: the node's next row.
        slot_weights: uint8.
        slot_edges: int32.
        edge_slots: int64, shape (edge_count, 2): one slot twice for an edge to the boundary.
    """
    node_count, observables = int(model["node_ranges"][1]), model["edge_observables"]
    ends = model["edge_nodes"][: len(observables)].astype(np.int64)
    arcs = np.flatnonzero(ends.ravel() >= 0)
    sources, targets = ends.ravel()[arcs], ends.ravel()[arcs ^ 1]
    order = np.lexsort((targets, sources))
    arcs, sources, targets = arcs[order], sources[order], targets[order]
    keys = 2 * sources + (targets >= 0)
    ranks = np.arange(len(arcs)) - np.searchsorted(keys, keys)
    depths, lanes = np.where(
        targets < 0, (ranks, 0 * ranks + BOUNDARY_LANE), divmod(ranks, ARC_LANES)
    )
    extra_counts = np.zeros(node_count, np.int64)
    np.maximum.at(extra_counts, sources, depths)
    extra_starts = node_count + np.cumsum(extra_counts) - extra_counts
    arc_rows = np.where(depths, extra_starts[sources] + depths - 1, sources)
    row_count = node_count + int(extra_counts.sum())
    next_rows = np.append(extra_starts, np.arange(node_count, row_count) + 1).astype(np.int32)

    weights = np.zeros((row_count, LANES), np.uint8)
    weights[:, :ARC_LANES] = MAX_WEIGHT
    weights[arc_rows, lanes] = model["edge_weights"][arcs // 2]
    weights[arc_rows, CONTINUATION_LANE] = depths < extra_counts[sources]
    data = allocate_aligned(row_count * _ROW.itemsize, np.uint8).reshape(-1, _ROW.itemsize)
    data[:] = 0
    rows, is_inner = view_rows(data), targets >= 0
    rows["offsets"][arc_rows[is_inner], lanes[is_inner]] = (targets - sources)[is_inner]
    has_others = (observables[:, 0] > PARITY_MASK) | observables[:, 1:].any(axis=1)
    labels = observables.view(np.int64)[:, 0] & PARITY_MASK | has_others * OTHER_OBSERVABLES
    np.bitwise_or.at(rows["labels"], arc_rows, labels[arcs // 2] << LABEL_BITS * lanes)
    slot_edges, edge_slots = np.zeros(row_count * LANES, np.int32), np.zeros_like(ends)
    slot_edges[arc_rows * LANES + lanes] = arcs // 2
    edge_slots.ravel()[arcs] = arc_rows * LANES + lanes
    return {
        "rows": data,
        "next_rows": next_rows,
        "slot_weights": weights.ravel(),
        "slot_edges": slot_edges,
        "edge_slots": np.where(ends < 0, edge_slots[:, :1], edge_slots),
    }


def view_rows(data: Array) -> Array:
    """Return the bytes of `rows` as records."""
    return data.reshape(-1).view(_ROW)
