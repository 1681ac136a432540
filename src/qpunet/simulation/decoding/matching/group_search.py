"""Finds the nearest nodes of several nearby sources at once, with one source in each vector lane.

Their neighbourhoods mostly overlap, so one Bellman-Ford search with vector labels visits few more
nodes than a single Dijkstra search would, and has no priority queue.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.decoding.matching.paths import (
    LABEL_BITS,
    LABEL_MASK,
    NO_NODE,
    OTHER_OBSERVABLES,
    PARITY_MASK,
    Graph,
    PathSearch,
    find_nearest,
)
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import get_pointers
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel
from qpunet.simulation.kernels.lanes import add_saturating
from qpunet.simulation.kernels.simd import (
    VECTOR_LANES,
    Vector,
    allocate_aligned,
    count_trailing_zeros,
    create_constructors,
    load,
    pack_mask,
    select,
    store,
)
from qpunet.support.arrays import Array

GROUP_SIZE = 32
MAX_RADIUS = (1 << 16 - LABEL_BITS) - 1
"""A path within a search's radius fits in 16 bits."""

_MAX_SOURCE_RANK = 10 * GROUP_SIZE
_NO_RANK = 1 << 31
_INFINITE = np.iinfo(np.uint16).max

_load_lanes, _broadcast, _ = create_constructors(GROUP_SIZE)


class GroupSearch(NamedTuple):
    """The memory of `search_group`. A touched node has a *rank*, its index in `touched`.

    Between searches, ranks are -1, and changed lanes and counts are 0.
    """

    source_paths: Array  # uint16[GROUP_SIZE]: from each source to the boundary, without the label
    limits: Array  # uint16[GROUP_SIZE]: every lesser path of the lane is final
    lane_values: Array  # uint16[2, GROUP_SIZE]: the nodes below the limit, and the next path
    ranks: Array  # int32[nodes]
    touched: Array  # int32[nodes + 1]: the sources, then the other nodes, about by their distance
    paths: Array  # uint16[ranks, GROUP_SIZE]
    is_expanded: Array  # uint8[ranks]: whether its neighbours are touched too
    changed_lanes: Array  # uint32[ranks]: the lanes whose path the arcs have yet to extend
    final_lanes: Array  # int32[ranks]: the lanes that list the node
    keys: Array  # int64[nodes + 1]: path << 32 | node
    counts: Array  # int32, by distance


def allocate_group_search(graph: Graph) -> GroupSearch:
    """Return the memory for any search of `graph`."""
    size = len(graph.boundary_paths) + 1
    return GroupSearch(
        source_paths=np.zeros(GROUP_SIZE, np.uint16),
        limits=np.zeros(GROUP_SIZE, np.uint16),
        lane_values=np.empty(2 * GROUP_SIZE, np.uint16),
        ranks=np.full(size, -1, np.int32),
        touched=np.empty(size, np.int32),
        paths=allocate_aligned(size * GROUP_SIZE, np.uint16),
        is_expanded=np.empty(size, np.uint8),
        changed_lanes=np.zeros(size + VECTOR_LANES, np.uint32),
        final_lanes=np.empty(size + VECTOR_LANES, np.int32),
        keys=np.empty(size, np.int64),
        counts=np.zeros(MAX_RADIUS + 1, np.int32),
    )


@inline_int64_kernel
def _get_boundary_path(graph: Graph, node: int) -> np.uint16:
    return np.uint16(min(graph.boundary_paths[node] & ~LABEL_MASK, _INFINITE))


@int64_kernel
def fill_groups(graph: Graph, search: PathSearch, is_source: Array, groups: Array) -> int:
    """Divide the nodes into groups of nearby sources, and return the number of groups.

    Args:
        is_source: zeros, by node.
        groups: int32, shape (node_count + 1, 2): the sources in the order of their groups, and
            where each group starts.
    """
    keep_code_compact()
    pointers, source_count, group_count = (get_pointers(graph), get_pointers(search)), 0, 0
    for first_node in range(len(is_source)):
        if is_source[first_node]:
            continue
        groups[group_count, 1], stop = source_count, source_count + GROUP_SIZE
        search.results[find_nearest(*pointers, first_node, _MAX_SOURCE_RANK, NO_NODE)].target = -1
        node, index = first_node, 0
        while node >= 0 and source_count < stop:
            groups[source_count, 0] = node
            source_count += not is_source[node]
            is_source[node], node, index = True, search.results[index].target, index + 1
        group_count += 1
    groups[group_count, 1] = source_count
    return group_count


@inline_int64_kernel
def _touch_node(group: GroupSearch, node: int, touched_count: int) -> int:
    if group.ranks[node] >= 0:
        return touched_count
    group.ranks[node], group.touched[touched_count] = touched_count, node
    group.is_expanded[touched_count] = False
    store(group.paths, touched_count * GROUP_SIZE, _broadcast(np.uint16(_INFINITE)))
    return touched_count + 1


@inline_int64_kernel
def add_source(graph: Graph, group: GroupSearch, lane: int, node: int) -> None:
    """Make `node` the source of `lane`, which follows those of the lower lanes."""
    _touch_node(group, node, lane)
    group.paths[lane * GROUP_SIZE + lane] = 0
    group.source_paths[lane] = _get_boundary_path(graph, node)


@int64_kernel
def search_group(graph: Graph, group: GroupSearch, source_count: int, min_count: int) -> int:
    """Raise each lane's limit until it has `min_count` nodes, or all in `MAX_RADIUS`.

    Returns:
        The number of touched nodes.
    """
    keep_code_compact()
    store(group.limits, 0, _broadcast(np.uint16(0)))
    touched_count = source_count
    source_paths, is_active = _load_lanes(group.source_paths, 0), True
    while is_active:
        touched_count = _relax_arcs(graph, group, touched_count)
        limits, counts = _load_lanes(group.limits, 0), _broadcast(np.uint16(0))
        next_paths = _broadcast(np.uint16(_INFINITE))
        for rank in range(touched_count):
            paths = _load_lanes(group.paths, rank * GROUP_SIZE)
            boundary_path = _get_boundary_path(graph, group.touched[rank])
            is_useful = paths < add_saturating(source_paths, _broadcast(boundary_path))
            paths = select(is_useful, paths, _INFINITE)
            group.final_lanes[rank] = pack_mask(paths < limits)
            counts = select(paths < limits, counts + 1, counts)
            next_paths = min(next_paths, select(paths < limits, _INFINITE, paths))
        store(group.lane_values, 0, counts)
        store(group.lane_values, GROUP_SIZE, next_paths)
        is_active = _raise_limits(group, source_count, min_count)
        new_limits = _load_lanes(group.limits, 0)
        for rank in range(touched_count * is_active):
            paths = _load_lanes(group.paths, rank * GROUP_SIZE)
            group.changed_lanes[rank] = pack_mask((paths >= limits) & (paths < new_limits))
    store(group.final_lanes, touched_count, 0)
    return touched_count


@inline_int64_kernel
def _raise_limits(group: GroupSearch, source_count: int, min_count: int) -> bool:
    """Raise the limit of each lane with too few nodes. Return whether any has a further path."""
    is_active, target_count = False, 4 * min_count // 3
    for lane in range(source_count):
        count: Any = np.int64(group.lane_values[lane])
        radius: Any = np.int64(group.limits[lane]) >> LABEL_BITS
        next_distance: Any = np.int64(group.lane_values[GROUP_SIZE + lane]) >> LABEL_BITS
        if count <= min_count:
            # The radius grows with about the cube root of the count.
            radius += 2 * radius * (target_count - count) // (3 * (target_count + count))
            group.limits[lane] = min(max(radius, next_distance) + 1, MAX_RADIUS) << LABEL_BITS
            is_active |= next_distance < MAX_RADIUS
    return is_active


@int64_kernel
def _relax_arcs(graph: Graph, group: GroupSearch, touched_count: int) -> int:
    """Extend paths until none below a limit shortens, and return the new `touched_count`.

    Low ranks come first, because each change near the sources would repeat the work beyond them.
    """
    keep_code_compact()
    limits, source_paths = _load_lanes(group.limits, 0), _load_lanes(group.source_paths, 0)
    start = 0
    while start < touched_count:
        hits = ~pack_mask(load(group.changed_lanes, start) == 0)
        next_start = start + VECTOR_LANES
        while hits:
            rank, hits = start + count_trailing_zeros(hits), hits & hits - np.uint64(1)
            node, paths = group.touched[rank], _load_lanes(group.paths, rank * GROUP_SIZE)
            boundary_path = _broadcast(_get_boundary_path(graph, node))
            is_extended = paths < min(limits, add_saturating(source_paths, boundary_path))
            lanes, group.changed_lanes[rank] = group.changed_lanes[rank] & pack_mask(is_extended), 0
            if lanes:
                if not group.is_expanded[rank]:
                    group.is_expanded[rank] = True
                    for index in range(graph.arc_offsets[node], graph.arc_offsets[node + 1]):
                        touched_count = _touch_node(group, graph.arcs[index].target, touched_count)
                paths = select(is_extended, paths, _INFINITE)
                next_start = min(next_start, _extend_paths(graph, group, node, paths, limits))
        start = next_start
    return touched_count


@inline_int64_kernel
def _extend_paths(
    graph: Graph, group: GroupSearch, node: int, paths: Vector, limits: Vector
) -> int:
    """Relax the arcs of `node`, and return the lowest rank of their targets."""
    min_rank = _NO_RANK
    for index in range(graph.arc_offsets[node], graph.arc_offsets[node + 1]):
        rank, path = group.ranks[graph.arcs[index].target], graph.arcs[index].path
        old, arc = _load_lanes(group.paths, rank * GROUP_SIZE), _broadcast(np.uint16(path))
        new = add_saturating(paths, arc)
        if path & LABEL_MASK:
            new = add_saturating(paths, arc & ~LABEL_MASK) ^ arc & PARITY_MASK
            new |= arc & OTHER_OBSERVABLES
        is_shorter = new | LABEL_MASK < old
        store(group.paths, rank * GROUP_SIZE, select(is_shorter, new, old))
        group.changed_lanes[rank] |= pack_mask(is_shorter & (new < limits))
        min_rank = min(min_rank, rank)
    return min_rank


@int64_kernel
def list_nearest(group: GroupSearch, lane: int, touched_count: int, results: Array) -> int:
    """Like `paths.find_nearest`, for all nodes below the limit of one lane."""
    keep_code_compact()
    group.final_lanes[lane] &= ~(1 << lane)  # The sources come first.
    count = 0
    for start in range(0, touched_count, VECTOR_LANES):
        hits = ~pack_mask(load(group.final_lanes, start) & 1 << lane == 0)
        while hits:
            rank = start + count_trailing_zeros(hits)
            group.keys[count] = group.paths[rank * GROUP_SIZE + lane] << 32 | group.touched[rank]
            hits, count = hits & hits - np.uint64(1), count + 1
    max_distance = 0
    for index in range(count):
        distance = group.keys[index] >> 32 + LABEL_BITS
        group.counts[distance] += 1
        max_distance = max(max_distance, distance)
    position = 0
    for distance in range(max_distance + 1):
        group.counts[distance], position = position, position + group.counts[distance]
    for index in range(count):
        key = group.keys[index]
        result = results[group.counts[key >> 32 + LABEL_BITS]]
        group.counts[key >> 32 + LABEL_BITS] += 1
        result.target, result.path = key, key >> 32
    for distance in range(max_distance + 1):
        group.counts[distance] = 0
    return count


@int64_kernel
def clear_group(group: GroupSearch, touched_count: int) -> None:
    """Prepare for the next search."""
    for rank in range(touched_count):
        group.ranks[group.touched[rank]] = -1
