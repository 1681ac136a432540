"""Builds the read-only tables of a detector graph: its arcs, and each node's nearest nodes.

A node's neighbours are sorted by distance and cut into *rows* of one cache line. The first is its
near row, which every defect scans. The far rows follow in *levels*, which few defects need.

The *reach* of a row is the distance of the first neighbour after it. Any two nodes that are closer
than the near reach of either one appear in a near row, usually that of the lower node alone.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from qpunet.arrays import Array, ArrayBundle
from qpunet.decoding.matching.group_search import (
    MAX_RADIUS,
    GroupSearch,
    allocate_group_search,
    clear_group,
    list_nearest,
    search_group,
    start_group,
)
from qpunet.decoding.matching.paths import (
    ARC,
    INFINITE_PATH,
    LABEL_BITS,
    MAX_EDGE_WEIGHT,
    NO_NODE,
    OTHER_OBSERVABLES,
    PARITY_MASK,
    Graph,
    PathSearch,
    allocate_search,
    find_nearest,
)
from qpunet.errors import QpunetError
from qpunet.kernels.hints import keep_code_compact
from qpunet.kernels.intrinsics import get_pointers
from qpunet.kernels.jit import inline_int64_kernel, int64_kernel, leaf_kernel
from qpunet.kernels.simd import allocate_aligned

FORMAT_VERSION = 1
ROW_SIZE = 14
ROWS_PER_LEVEL = 2

MIN_LEVEL_COUNT = 8

_ROW = np.dtype(
    [
        ("offsets", "i2", (ROW_SIZE,)),  # neighbour - node; 0 in unused columns
        ("paths", "u2", (ROW_SIZE,)),
        ("boundary_path", "i4"),
        ("reach", "u2"),
        ("column_mask", "u2"),  # a bit for each column in use
    ]
)
_NEAR_SEARCH_COUNT = 3 * ROW_SIZE
_MAX_ROW_OFFSET = np.iinfo(np.int16).max


class Tables(NamedTuple):
    """What the matcher reads beside the `Graph`."""

    near_rows: Array  # _ROW[nodes]
    far_rows: Array  # _ROW[levels, nodes, ROWS_PER_LEVEL]
    boundary_arcs: Array  # int32[nodes]: the last arc of the path from the boundary
    arc_edges: Array  # int32[arcs]
    edge_nodes: Array  # int32[edges, 2]
    edge_weights: Array  # int32[edges]
    edge_observables: Array  # uint64[edges, words]


class _Arrays(NamedTuple):
    graph: Graph
    search: PathSearch
    group: GroupSearch
    tables: Tables
    reaches: Array  # uint16[nodes]: of the near rows, or 0 until they are filled


def build_matching_tables(
    detector_count: int,
    edge_nodes: Array,
    edge_weights: Array,
    edge_observables: Array,
    level_count: int = MIN_LEVEL_COUNT,
) -> dict[str, Array]:
    """Return the arrays for a `Matcher`. They can be mapped from a file and shared by processes.

    Args:
        detector_count: the number of nodes. Decoding is fastest if they are in time order.
        edge_nodes: int32, shape (edge_count, 2); -1 is the boundary. Of parallel edges, the first
            of the lightest counts. Loops are ignored.
        edge_weights: int32, from 0 to `MAX_EDGE_WEIGHT`.
        edge_observables: uint64, shape (edge_count, word_count): what each edge flips.
        level_count: the levels of far rows. More of them replace searches, at 128 bytes a node.

    Raises:
        ValueError: a node or a weight is out of range.
    """
    check_range("edge_nodes", edge_nodes, -1, detector_count - 1)
    check_range("edge_weights", edge_weights, 0, MAX_EDGE_WEIGHT)
    check_range("level_count", np.array([level_count]), MIN_LEVEL_COUNT, 256)
    edges = _select_edges(detector_count, edge_nodes, edge_weights)
    edge_nodes, edge_weights = (a[edges].astype(np.int32) for a in (edge_nodes, edge_weights))
    edge_observables = edge_observables[edges].astype(np.uint64)
    graph, arc_edges = _build_graph(
        detector_count, edge_nodes, edge_weights << LABEL_BITS | _label_edges(edge_observables)
    )
    tables = Tables(
        near_rows=_allocate_rows(detector_count),
        far_rows=_allocate_rows(level_count, detector_count, ROWS_PER_LEVEL),
        boundary_arcs=np.zeros(detector_count, np.int32),
        arc_edges=arc_edges,
        edge_nodes=edge_nodes,
        edge_weights=edge_weights,
        edge_observables=edge_observables,
    )
    searches = allocate_search(graph), allocate_group_search(graph)
    reaches = np.zeros(detector_count, np.uint16)
    _fill_tables(_Arrays(graph, *searches, tables, reaches), detector_count, level_count)
    arrays = {**graph._asdict(), **tables._asdict(), "matching_version": np.array([FORMAT_VERSION])}
    # Rows are stored as bytes, because the array format has no subarray fields.
    return {name: a.view(np.uint8) if a.dtype == _ROW else a for name, a in arrays.items()}


def load_tables(arrays: ArrayBundle) -> tuple[Graph, Tables]:
    """Return views of the result of `build_matching_tables`."""
    if (version := int(arrays["matching_version"][0])) != FORMAT_VERSION:
        raise QpunetError(f"matching tables have version {version}, expected {FORMAT_VERSION}")
    rows = {name: arrays[name].view(_ROW) for name in ("near_rows", "far_rows")}
    tables = Tables(*(rows.get(name, arrays[name]) for name in Tables._fields))
    return Graph(*(arrays[name] for name in Graph._fields)), tables


def check_range(name: str, values: Array, low: int, high: int) -> None:
    """Raise `ValueError` unless every one of `values` is from `low` to `high`."""
    if len(invalid := values[(values < low) | (values > high)]):
        raise ValueError(f"{name} contains {invalid[0]}, expected {low} to {high}")


def _allocate_rows(*shape: int) -> Array:
    rows = allocate_aligned(math.prod(shape) * _ROW.itemsize, np.uint8)
    rows[:] = 0
    return rows.view(_ROW).reshape(shape)


def _select_edges(node_count: int, edge_nodes: Array, edge_weights: Array) -> Array:
    """Return the index of the lightest edge between each two distinct nodes."""
    low, high = np.sort(edge_nodes.astype(np.int64), axis=1).T
    keys = high * (node_count + 1) + low
    order: Array = np.lexsort((edge_weights, keys))
    is_first = np.diff(keys[order], prepend=-node_count - 3) != 0
    return np.compress(is_first & (low != high)[order], order)


def _label_edges(edge_observables: Array) -> Array:
    first_words = edge_observables[:, :1].sum(axis=1)
    has_others = (first_words > PARITY_MASK) | edge_observables[:, 1:].any(axis=1)
    labels: Array = (first_words & PARITY_MASK).astype(np.int32) | has_others * OTHER_OBSERVABLES
    return labels


def _build_graph(node_count: int, edge_nodes: Array, edge_paths: Array) -> tuple[Graph, Array]:
    """Return the graph, without its boundary paths, and the edge of each arc."""
    ends = np.where(edge_nodes < 0, node_count, edge_nodes)
    sources, targets = ends.ravel(), ends[:, ::-1].ravel()
    order = np.flatnonzero(targets != node_count)
    order = order[np.argsort(sources[order], kind="stable")]
    arcs = np.empty(len(order), ARC)
    arcs["target"], arcs["path"] = targets[order], edge_paths[order // 2]
    arc_offsets = np.searchsorted(sources[order], np.arange(node_count + 2)).astype(np.int32)
    graph = Graph(arc_offsets, arcs, np.full(node_count + 1, INFINITE_PATH, np.int32))
    return graph, (order // 2).astype(np.int32)


@int64_kernel
def count_tabulated_nodes(level_count: int) -> int:
    """Return the most neighbours that fill a node's rows, which omit some."""
    return (2 + ROWS_PER_LEVEL * level_count) * ROW_SIZE + 16


@inline_int64_kernel
def _fill_row(
    row: Any, reaches: Array, node: int, results: Any, cursor: int, count: int, limit: int
) -> int:
    """Fill `row` from `results[cursor:count]`, and return the first index that it does not cover.

    The results have every path below `limit`. A neighbour whose offset does not fit in 16 bits
    ends the node's rows, and the matcher then searches the graph instead.
    """
    size = 0
    while cursor < count:
        target, path = results[cursor].target, results[cursor].path
        if path >> LABEL_BITS >= reaches[target]:
            if (
                size == ROW_SIZE
                or path >> LABEL_BITS >= MAX_RADIUS
                or abs(target - node) > _MAX_ROW_OFFSET
            ):
                limit = path
                break
            row.offsets[size] = target - node
            row.paths[size] = path
            size += 1
        cursor += 1
    row.reach = min(limit >> LABEL_BITS, MAX_RADIUS)
    row.column_mask = (1 << size) - 1
    return cursor


@leaf_kernel
def _fill_tables(arrays: _Arrays, node_count: int, level_count: int) -> None:
    graph, search, _, tables, reaches = get_pointers(arrays)
    near_rows, results = tables.near_rows, search.results
    for index in range(find_nearest(graph, search, node_count, node_count, NO_NODE)):
        node = results[index].target
        graph.boundary_paths[node] = results[index].path
        tables.boundary_arcs[node] = search.parent_arcs[node]
    for node in range(node_count):  # In this order, every row omits about half of its neighbours.
        count, limit = find_nearest(graph, search, node, _NEAR_SEARCH_COUNT, NO_NODE), INFINITE_PATH
        if count == _NEAR_SEARCH_COUNT:
            count, limit = count - 1, results[count - 1].path
        _fill_row(near_rows[node], reaches, node, results, 0, count, limit)
        near_rows[node].boundary_path = graph.boundary_paths[node]
        reaches[node] = near_rows[node].reach
    _fill_far_rows(get_pointers(arrays), node_count, level_count)


@int64_kernel
def _fill_far_rows(pointers: _Arrays, node_count: int, level_count: int) -> None:
    keep_code_compact()
    graph, search, group, tables, reaches = pointers
    results, max_count = search.results, count_tabulated_nodes(level_count)
    # The radius grows in steps, so most sources get about `max_count` nodes.
    radius, min_count = 0, 2 * max_count // 3
    for first_node in range(node_count):
        if group.was_source[first_node]:
            continue
        source_count, touched_count = start_group(graph, search, group, first_node, min_count)
        touched_count, radius = search_group(
            graph, group, touched_count, min_count, radius - radius // 32
        )
        for lane in range(source_count):
            node, limit = group.touched[lane], group.limits[lane]
            count = list_nearest(group, lane, touched_count, results)
            if count >= max_count:
                count, limit = max_count - 1, results[max_count - 1].path
            cursor = 0
            while cursor < count and results[cursor].path >> LABEL_BITS < reaches[node]:
                cursor += 1
            for level in range(level_count):
                first_row = (level * node_count + node) * ROWS_PER_LEVEL
                for row in range(first_row, first_row + ROWS_PER_LEVEL):
                    cursor = _fill_row(
                        tables.far_rows[row], reaches, node, results, cursor, count, limit
                    )
        clear_group(group, touched_count)
