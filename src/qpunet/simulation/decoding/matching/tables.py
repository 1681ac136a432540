"""Builds the read-only tables of a detector graph: its arcs, and each node's nearest nodes.

A *row* is one cache line of a node's neighbours, sorted by distance. Its near row has the nearest
lower nodes, and every defect scans it. Its far rows have the other neighbours, except those whose
near row has the node. They come in *levels*, which few defects need.

The *reach* of a row is the distance of the first neighbour in a later row, or beyond all rows.
"""

import functools
import math
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.decoding.matching.group_search import (
    MAX_RADIUS,
    GroupSearch,
    add_source,
    allocate_group_search,
    clear_group,
    fill_groups,
    list_nearest,
    search_group,
)
from qpunet.simulation.decoding.matching.paths import (
    ARC,
    INFINITE_PATH,
    LABEL_BITS,
    LABEL_MASK,
    MAX_EDGE_WEIGHT,
    NO_NODE,
    OTHER_OBSERVABLES,
    PARITY_MASK,
    Graph,
    PathSearch,
    allocate_search,
    find_nearest,
)
from qpunet.simulation.kernels.hints import keep_code_compact, keep_loops_rolled
from qpunet.simulation.kernels.intrinsics import cast_pointer, get_pointers
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel, leaf_kernel
from qpunet.simulation.kernels.lanes import split_words
from qpunet.simulation.kernels.simd import (
    SHORT_LANES,
    allocate_aligned,
    broadcast_line,
    convert,
    get_short_lane_indices,
    load_short,
    select,
    store,
)
from qpunet.simulation.kernels.sorting import argsort_with_ties
from qpunet.support.arrays import Array, ArrayBundle
from qpunet.support.errors import QpunetError

FORMAT_VERSION = 2
ROW_SIZE = 15
NEAR_ROW_SIZE = 12
ROWS_PER_LEVEL = 2

MIN_LEVEL_COUNT = 8

_ROW = np.dtype(
    [
        ("offsets", "i2", (ROW_SIZE,)),  # neighbour - node; 0 in unused columns
        ("reach", "u2"),
        ("paths", "u2", (ROW_SIZE,)),
        ("limit", "u2"),  # min(reach, 2 * boundary distance) << LABEL_BITS | boundary label
    ]
)
_NEAR_SEARCH_COUNT = 3 * NEAR_ROW_SIZE
_MIN_THREAD_NODE_COUNT = 1024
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
    cutoffs: Array  # uint16[nodes]: the near row has every lower node that is closer
    groups: Array  # from `fill_groups`


def build_matching_tables(
    detector_count: int,
    edge_nodes: Array,
    edge_weights: Array,
    edge_observables: Array,
    level_count: int = MIN_LEVEL_COUNT,
    thread_count: int = 1,
) -> dict[str, Array]:
    """Return the arrays for a `Matcher`. They can be mapped from a file and shared by processes.

    Args:
        detector_count: the number of nodes. Decoding is fastest if they are in time order.
        edge_nodes: int32, shape (edge_count, 2); -1 is the boundary. Of parallel edges, the first
            of the lightest counts. Loops are ignored.
        edge_weights: int32, from 0 to `MAX_EDGE_WEIGHT`.
        edge_observables: uint64, shape (edge_count, word_count): what each edge flips.
        level_count: the levels of far rows. More of them replace searches, at 128 bytes a node.
        thread_count: changes only the time that this takes.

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
    _fill_boundary_paths(graph, allocate_search(graph), tables.boundary_arcs)
    _fill_rows(graph, tables, thread_count)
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
    return rows.view(_ROW).reshape(shape)


def _select_edges(node_count: int, edge_nodes: Array, edge_weights: Array) -> Array:
    """Return the index of the lightest edge between each two distinct nodes."""
    low, high = np.minimum(*edge_nodes.T), np.maximum(*edge_nodes.T, dtype=np.int64)
    keys = high * (node_count + 1) + low
    order = argsort_with_ties(keys, edge_weights)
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


@leaf_kernel
def _fill_boundary_paths(graph: Graph, search: PathSearch, boundary_arcs: Array) -> None:
    boundary = len(boundary_arcs)
    count = find_nearest(get_pointers(graph), get_pointers(search), boundary, boundary, NO_NODE)
    for index in range(count):
        node = search.results[index].target
        graph.boundary_paths[node] = search.results[index].path
        boundary_arcs[node] = search.parent_arcs[node]


def _fill_rows(graph: Graph, tables: Tables, thread_count: int) -> None:
    """Each thread fills a part of the nodes and then of the groups. None affects another's rows."""
    node_count = len(tables.near_rows)
    cutoffs, groups = np.empty(node_count, np.uint16), np.empty((node_count + 1, 2), np.int32)
    group_count = fill_groups(graph, allocate_search(graph), np.zeros(node_count, bool), groups)
    part_count = min(thread_count, 1 + node_count // _MIN_THREAD_NODE_COUNT)

    def fill_part(is_far: bool, index: int) -> None:
        searches = allocate_search(graph), allocate_group_search(graph)
        count = group_count if is_far else node_count
        start, stop = (count * x // part_count for x in (index, index + 1))
        _fill_part(_Arrays(graph, *searches, tables, cutoffs, groups), start, stop, is_far)

    with ThreadPoolExecutor(part_count) as pool:
        map_parts = pool.map if part_count > 1 else map
        for is_far in (False, True):  # Far rows need every cutoff.
            list(map_parts(functools.partial(fill_part, is_far), range(part_count)))


@leaf_kernel
def _fill_part(arrays: _Arrays, start: int, stop: int, is_far: bool) -> None:
    if is_far:
        level_count, node_count, _ = arrays.tables.far_rows.shape
        _fill_far_rows(get_pointers(arrays), start, stop, node_count, level_count)
    else:
        _fill_near_rows(get_pointers(arrays), start, stop)


@inline_int64_kernel
def _clear_row(row: Any) -> None:
    store(cast_pointer(row, np.int64), 0, broadcast_line(0))


@inline_int64_kernel
def _fits_in_row(offset: int, path: int) -> bool:
    return (path >> LABEL_BITS < MAX_RADIUS) & (abs(offset) <= _MAX_ROW_OFFSET)


@inline_int64_kernel
def _set_row_reach(row: Any, next_path: int, boundary_path: int) -> None:
    row.reach = min(next_path >> LABEL_BITS, MAX_RADIUS)
    max_radius = min(row.reach, 2 * (boundary_path >> LABEL_BITS))
    row.limit = max_radius << LABEL_BITS | boundary_path & LABEL_MASK


@inline_int64_kernel
def _fill_near_rows(pointers: _Arrays, start: int, stop: int) -> None:
    keep_loops_rolled()
    graph, search, _, tables, cutoffs, _ = pointers
    for node in range(start, stop):
        count, limit = find_nearest(graph, search, node, _NEAR_SEARCH_COUNT, NO_NODE), INFINITE_PATH
        if count == _NEAR_SEARCH_COUNT:
            limit = search.results[count - 1].path
        row, size = tables.near_rows[node], 0
        _clear_row(row)
        for index in range(count):
            offset, path = search.results[index].target - node, search.results[index].path
            if offset > 0:
                continue
            if size == NEAR_ROW_SIZE or not _fits_in_row(offset, path):
                limit = path
                break
            row.offsets[size], row.paths[size] = offset, path
            size += 1
        cutoffs[node] = min(limit >> LABEL_BITS, MAX_RADIUS)


@inline_int64_kernel
def _select_far_neighbors(results: Array, count: int, node: int, cutoffs: Array, limit: int) -> int:
    """Keep the results that belong in the far rows of `node`, and return their number.

    The results have every path below `limit`. The entry after the kept ones gets the path that
    bounds them. A neighbour that does not fit in a row ends them, and the matcher then searches.
    """
    size = 0
    for index in range(count):
        target, path = results[index].target, results[index].path
        if not _fits_in_row(target - node, path):
            limit = path
            break
        results[size].target, results[size].path = target, path
        size += path >> LABEL_BITS >= cutoffs[max(node, target)]
    results[size].path = limit
    return size


@int64_kernel
def _fill_far_rows(
    pointers: _Arrays, start: int, stop: int, node_count: int, level_count: int
) -> None:
    """Fill the far rows of the groups from `start` to `stop`, and the reach of their near rows."""
    keep_code_compact()
    graph, search, group, tables, cutoffs, groups = pointers
    # Nearly every source then fills its rows. With 2/3, decoding took 3% longer.
    results, min_count = search.results, 5 * count_tabulated_nodes(level_count) // 6
    for index in range(start, stop):
        first_source = groups[2 * index + 1]
        source_count = groups[2 * index + 3] - first_source
        for lane in range(source_count):
            add_source(graph, group, lane, groups[2 * (first_source + lane)])
        touched_count = search_group(graph, group, source_count, min_count)
        for lane in range(source_count):
            node, count = group.touched[lane], list_nearest(group, lane, touched_count, results)
            count = _select_far_neighbors(results, count, node, cutoffs, group.limits[lane])
            boundary_path, cursor = graph.boundary_paths[node], 0
            _set_row_reach(tables.near_rows[node], results[0].path, boundary_path)
            for number in range(level_count * ROWS_PER_LEVEL):
                first_row = (number // ROWS_PER_LEVEL * node_count + node) * ROWS_PER_LEVEL
                row = tables.far_rows[first_row + number % ROWS_PER_LEVEL]
                targets, paths = split_words(load_short(cast_pointer(results, np.int64), cursor))
                is_used = get_short_lane_indices(np.int32) < count - cursor
                columns = cast_pointer(row, np.int16)
                store(columns, 0, convert(select(is_used, targets - node, 0), np.int16))
                store(columns, SHORT_LANES, convert(select(is_used, paths, 0), np.int16))
                cursor = min(cursor + ROW_SIZE, count)
                _set_row_reach(row, results[cursor].path, boundary_path)
        clear_group(group, touched_count)
