"""Builds one acyclic graph whose paths from the first to the last vertex are logical errors.

A logical error is a path between the two copies of a node in the double cover of
`error_model.graphs`. Arcs point away from one copy and towards the other. The graph has no faults
with more than two nodes, which `chain_search` covers.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
import scipy.sparse
from scipy.sparse.csgraph import dijkstra

from qpunet.simulation.error_model.graphs import (
    BOUNDARY,
    LogicalGraph,
    compute_lengths,
    find_logical_graph,
    label_nodes,
    list_edge_ends,
)
from qpunet.simulation.estimation.fault_model import FaultModel
from qpunet.simulation.estimation.random_numbers import compute_log
from qpunet.simulation.estimation.shots import scale_intensities
from qpunet.simulation.kernels.jit import kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array

_MAX_SEARCHED_EDGE_COUNT = 1 << 23
"""Without a boundary, each source node of cycles takes a search. This limits all of them."""
_MIN_ARC_BUDGET = 1 << 17
_MAX_MEASURED_SOURCE_COUNT = 16
_MEASURE_RANGE = 1 << 24


class PathGraph(NamedTuple):
    """Vertices in topological order, and their outgoing arcs.

    Attributes:
        arc_offsets, arc_targets: a `SetTable` of each vertex's successors.
        arc_edges: int32: each arc's edge. No path has an edge twice.
        edge_offsets, edge_faults: a `SetTable` of the faults that act as each edge.
    """

    arc_offsets: Array
    arc_targets: Array
    arc_edges: Array
    edge_offsets: Array
    edge_faults: Array


class _Edges(NamedTuple):
    """One observable's graph, and the `compute_lengths` and the faults of each of its edges."""

    graph: LogicalGraph
    lengths: Array
    faults: SetTable


def build_path_graph(model: FaultModel) -> PathGraph:
    """Return the paths of all observables."""
    empty = np.zeros(0, np.int64)
    arcs, sizes, faults = [np.zeros((3, 0), np.int64)], [empty], [empty]
    vertex_count, edge_count = 1, 0
    for edges, budget_share in _iterate_observable_edges(model):
        for part in _list_acyclic_parts(edges, budget_share):
            inner_count = part[:2].max(initial=0)
            part[:2] += (part[:2] > 0) * (vertex_count - 1)
            part[2] += edge_count
            arcs.append(part)
            vertex_count += inner_count
        sizes.append(edges.faults.sizes)
        faults.append(edges.faults.elements)
        edge_count += len(edges.lengths)
    sources, targets, arc_edges = np.hstack(arcs)
    order = np.argsort(sources, kind="stable")
    degrees = np.bincount(sources, minlength=vertex_count + 1)
    # Edges are numbered in the order of their first arcs, so that path sums read them sequentially.
    used, firsts, inverse = np.unique(arc_edges[order], return_index=True, return_inverse=True)
    edge_order = np.argsort(firsts)
    edge_faults = SetTable.from_sizes(np.concatenate(sizes), np.concatenate(faults))
    return PathGraph(
        *SetTable.from_sizes(degrees, targets[order] % len(degrees)),
        np.argsort(edge_order).astype(np.int32)[inverse],
        *edge_faults.select(used[edge_order]),
    )


def find_logical_faults(model: FaultModel) -> Array:
    """Return a mask of the faults that act as an edge of some observable's `LogicalGraph`."""
    is_logical = np.zeros(len(model.intensities), bool)
    for edges, _ in _iterate_observable_edges(model):
        is_logical[edges.faults.elements] = True
    return is_logical


def measure_fault_paths(model: FaultModel, scale: float) -> Array:
    """Return shape (2, fault_count), with infinity for a fault that is on no logical path.

    The rows are the fewest edges of a path through the fault, and the least growth up to `scale`
    (see `code_parts`) of such a path that is the likeliest one through some node.
    """
    measures = np.full((2, len(model.intensities)), np.inf)
    for edges, _ in _iterate_observable_edges(model):
        faults, rows = edges.faults.elements, edges.faults.list_rows()
        intensities = model.intensities[faults]
        lengths, raised_lengths = (
            _compute_bound_lengths(np.bincount(rows, values))
            for values in (
                intensities,
                scale_intensities(intensities, model.saturations[faults], scale),
            )
        )
        # The low digits of a sum of `weights` hold the measure of the path that the high ones pick.
        weights = lengths * _MEASURE_RANGE + np.maximum(lengths - raised_lengths, 0)
        for values, row in zip(measures, (np.ones(len(weights)), weights), strict=True):
            node_values = _measure_node_paths(edges._replace(lengths=row))
            np.minimum.at(values, faults, node_values[edges.graph.states >> 1].max(axis=0)[rows])
    return measures


@kernel
def _compute_bound_lengths(intensities: Array) -> Array:
    """Return about `-32 * ln(4 p (1 - p))` for flip probabilities p, as positive whole numbers."""
    lengths = np.empty(len(intensities))
    for edge, intensity in enumerate(intensities):
        odds = 4 * intensity * (1 + 2 * intensity * (1 + 4 * intensity / 3)) + 1e-300
        lengths[edge] = np.floor(32 * compute_log(1 + 1 / odds)) + 1
    return lengths


def _measure_node_paths(edges: _Edges) -> Array:
    """Search the paths from the boundary, and the cycles through the farthest cut nodes."""
    arcs, cut_nodes, source = _list_arcs(edges), edges.graph.cut_nodes, BOUNDARY
    # A path that passed through the boundary would join independent codes.
    cover = _build_cover(edges, arcs[:, arcs[1] >> 1 != BOUNDARY])
    shortest, measures = np.full((2, edges.graph.node_count), np.inf)
    for _ in range(_MAX_MEASURED_SOURCE_COUNT):
        distances, parents = dijkstra(cover, indices=2 * source, return_predecessors=True)
        lengths = distances.reshape(-1, 2).sum(axis=1)
        values, is_shorter = np.full(len(lengths), np.inf), lengths < shortest
        values[is_shorter] = lengths[is_shorter] % _MEASURE_RANGE
        values, shortest = np.repeat(values, 2), np.minimum(shortest, lengths)
        while len(states := np.flatnonzero(parents >= 0)):  # Each pass doubles the reach.
            np.minimum.at(values, parents[states], values[states])
            parents[states] = parents[parents[states]]
        np.minimum(measures, values.reshape(-1, 2).min(axis=1), out=measures)
        if not len(cut_nodes := cut_nodes[cut_nodes != source]):
            break
        source = cut_nodes[shortest[cut_nodes].argmax()]
    measures[BOUNDARY] = 0
    return np.asarray(measures)


def _iterate_observable_edges(model: FaultModel) -> Iterator[tuple[_Edges, float]]:
    """Yield each observable's graph, and its share of the work limits."""
    nodes = model.list_bits(0, model.detector_stop)
    observables = model.list_bits(model.observable_start, 64 * len(model.base_row))
    bits, rows = np.unique(observables.elements), observables.list_rows()
    components = model.label_edge_components()
    for bit in bits:
        flips = np.bincount(rows[observables.elements == bit], minlength=nodes.set_count)
        flipped = nodes.select(np.flatnonzero((nodes.sizes <= 2) & (flips > 0))).elements
        flipped = flipped[model.bit_sectors[flipped] == model.bit_sectors[bit]]
        is_relevant = np.isin(components, components[flipped])
        if edges := _list_edges(nodes, is_relevant, flips, model.intensities):
            yield edges, 1 / len(bits)


def _list_edges(
    nodes: SetTable, is_relevant: Array, flips: Array, intensities: Array
) -> _Edges | None:
    """Ignore the nodes that cannot matter to the observable, so that a Y error acts as an X."""
    is_graphlike = nodes.sizes <= 2
    nodes = nodes.keep_elements(is_relevant[nodes.elements])
    ends = list_edge_ends(nodes)
    keys = (ends[0] << 32 | ends[1] << 1 | flips) * (nodes.sizes <= 2)
    faults = np.flatnonzero(np.isin(keys, keys[is_graphlike]) & (keys > 0))
    faults = faults[np.argsort(keys[faults], kind="stable")]
    table = SetTable.from_sizes(np.unique(keys[faults], return_counts=True)[1], faults)
    firsts = faults[table.offsets[:-1]]
    if not (graph := find_logical_graph(ends[:, firsts], flips[firsts] > 0)):
        return None
    table = table.select(graph.edges)
    sums = np.bincount(table.list_rows(), intensities[table.elements])
    return _Edges(graph, compute_lengths(sums), table)


def _list_acyclic_parts(edges: _Edges, budget_share: float) -> Iterator[Array]:
    """Yield results of `_orient_arcs`: for the boundary, then for the shortest other cycles."""
    arcs, sources = _list_arcs(edges), edges.graph.cut_nodes
    yield _orient_arcs(edges, arcs, BOUNDARY, np.inf)
    arcs = arcs[:, (arcs[:2] >> 1 != BOUNDARY).all(axis=0)]
    sources = sources[
        :: int(len(sources) * len(edges.lengths) / (budget_share * _MAX_SEARCHED_EDGE_COUNT)) + 1
    ]
    cover = _build_cover(edges, arcs)
    lengths = [dijkstra(cover, indices=2 * source)[2 * source + 1] for source in sources]
    budget = len(edges.lengths) + budget_share * _MIN_ARC_BUDGET
    for length, source in sorted(zip(lengths, sources, strict=True)):
        part = _orient_arcs(edges, arcs, source, 1.5 * length)
        if (budget := budget - part.shape[1]) < 0:
            return
        yield part


def _list_arcs(edges: _Edges) -> Array:
    """Return the source state, the target state and the edge of each arc, as three rows."""
    states = edges.graph.states
    ends = np.hstack((states, states ^ 1, states[::-1], states[::-1] ^ 1))
    return np.vstack((ends, np.tile(np.arange(len(edges.lengths)), 4)))


def _build_cover(edges: _Edges, arcs: Array) -> Any:
    return scipy.sparse.csr_matrix(
        (edges.lengths[arcs[2]], arcs[:2]), (2 * edges.graph.node_count,) * 2
    )


def _orient_arcs(edges: _Edges, arcs: Array, source: int, max_length: float) -> Array:
    """Return the arcs of cycles through node `source`, as paths from vertex 0 to vertex -1."""
    distances = dijkstra(_build_cover(edges, arcs), indices=2 * source).reshape(-1, 2)
    cycle_lengths = np.repeat(distances.sum(axis=1), 2)
    inner_arcs = arcs[:, (arcs[:2] >> 1 != source).all(axis=0)]
    # Keep one copy of each node: that nearer to the middle of its component's shortest cycle.
    components = label_nodes(inner_arcs[:2] >> 1, edges.graph.node_count)
    order = np.lexsort((distances.max(axis=1), distances.sum(axis=1)))
    middles = order[np.unique(components[order], return_index=True)[1]]
    offsets = dijkstra(_build_cover(edges, inner_arcs), indices=2 * middles, min_only=True)
    copies = 2 * np.arange(edges.graph.node_count) + offsets.reshape(-1, 2).argmin(axis=1)
    copies = copies[(cycle_lengths[copies] < max_length) & (copies >> 1 != source)]
    progress = distances.ravel()[copies] - distances.ravel()[copies ^ 1]
    ordered = np.hstack((2 * source, copies[np.argsort(progress, kind="stable")], 2 * source + 1))
    vertices = np.full(2 * edges.graph.node_count, -1)
    vertices[ordered] = np.arange(len(ordered))
    part = np.vstack((vertices[arcs[:2]], arcs[2]))
    part = part[:, (part[0] >= 0) & (part[0] < part[1])]
    part[1, part[1] == len(ordered) - 1] = -1
    return part
