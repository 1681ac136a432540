"""Finds the nearest nodes of several nearby sources at once, with one source in each vector lane.

Their neighbourhoods mostly overlap, so one Bellman-Ford search with vector labels visits few more
nodes than a single Dijkstra search would, and has no priority queue.
"""

from typing import NamedTuple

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
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel
from qpunet.simulation.kernels.lanes import add_saturating
from qpunet.simulation.kernels.simd import (
    VECTOR_LANES,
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
_TOUCHED, _EXPANDED = 1, 2
_INFINITE = np.iinfo(np.uint16).max

_load_lanes, _broadcast, _ = create_constructors(GROUP_SIZE)


class GroupSearch(NamedTuple):
    """The memory of `search_group`. Between searches, paths are infinite and flags and counts 0."""

    was_source: Array  # uint8[nodes]
    source_paths: Array  # uint16[GROUP_SIZE]: from each source to the boundary, without the label
    limits: Array  # uint16[GROUP_SIZE]: every lesser path of the lane is final
    paths: Array  # uint16[nodes, GROUP_SIZE]
    flags: Array  # uint8[nodes]: _TOUCHED, or _EXPANDED once its neighbours are touched too
    touched: Array  # int32[nodes + 1]: the sources, then the other flagged nodes
    changed_lanes: Array  # uint32[nodes]: the lanes whose path the arcs have yet to extend
    final_lanes: Array  # int32, as `touched`: the lanes that list the node
    keys: Array  # int64[nodes + 1]: path << 32 | node
    counts: Array  # int32, by distance


def allocate_group_search(graph: Graph) -> GroupSearch:
    """Return the memory for any search of `graph`."""
    size = len(graph.boundary_paths) + 1
    paths = allocate_aligned(size * GROUP_SIZE, np.uint16)
    paths[:] = _INFINITE
    return GroupSearch(
        was_source=np.zeros(size, np.uint8),
        source_paths=np.zeros(GROUP_SIZE, np.uint16),
        limits=np.zeros(GROUP_SIZE, np.uint16),
        paths=paths,
        flags=np.zeros(size, np.uint8),
        touched=np.empty(size, np.int32),
        changed_lanes=np.zeros(size, np.uint32),
        final_lanes=np.empty(size + VECTOR_LANES, np.int32),
        keys=np.empty(size, np.int64),
        counts=np.zeros(MAX_RADIUS + 1, np.int32),
    )


@inline_int64_kernel
def _get_boundary_path(graph: Graph, node: int) -> np.uint16:
    return np.uint16(min(graph.boundary_paths[node] & ~LABEL_MASK, _INFINITE))


@int64_kernel
def start_group(
    graph: Graph, search: PathSearch, group: GroupSearch, first_node: int, stop: int, max_count: int
) -> tuple[int, int]:
    """Make `first_node` and nearby new nodes the sources. Return the source and touched counts.

    Sources are from `first_node` to `stop`. The `max_count` nearest nodes are touched in order, so
    that one sweep settles most paths.
    """
    keep_code_compact()
    result_count = find_nearest(graph, search, first_node, max_count, NO_NODE)
    group.touched[0], count = first_node, 1
    for index in range(min(result_count, _MAX_SOURCE_RANK)):
        node = group.touched[count] = search.results[index].target
        count += count < GROUP_SIZE and first_node < node < stop and not group.was_source[node]
    source_count = count
    for lane in range(source_count):
        node = group.touched[lane]
        group.was_source[node], group.flags[node] = True, _TOUCHED
        group.paths[node * GROUP_SIZE + lane], group.changed_lanes[node] = 0, 1 << lane
        group.source_paths[lane] = _get_boundary_path(graph, node)
    for index in range(result_count):
        node = group.touched[count] = search.results[index].target
        count += group.flags[node] == 0
        group.flags[node] = _TOUCHED
    return source_count, count


@int64_kernel
def search_group(
    graph: Graph, group: GroupSearch, touched_count: int, min_count: int, radius: int
) -> tuple[int, int]:
    """Raise each lane's limit from `radius` until it has `min_count` nodes, or all in `MAX_RADIUS`.

    Returns:
        The number of touched nodes, and the radius at which the first lane had enough, or 0.
    """
    keep_code_compact()
    store(group.limits, 0, _broadcast(np.uint16(radius << LABEL_BITS)))
    first_radius, source_paths = 0, _load_lanes(group.source_paths, 0)
    while True:
        touched_count = _relax_arcs(graph, group, touched_count)
        limits, counts = _load_lanes(group.limits, 0), _broadcast(np.uint16(0))
        next_paths = _broadcast(np.uint16(_INFINITE))
        for index in range(touched_count):
            node = group.touched[index]
            paths = _load_lanes(group.paths, node * GROUP_SIZE)
            is_useful = paths < add_saturating(
                source_paths, _broadcast(_get_boundary_path(graph, node))
            )
            paths = select(is_useful, paths, _INFINITE)
            group.final_lanes[index] = pack_mask(paths < limits)
            group.changed_lanes[node] = ~pack_mask(paths < limits)
            counts = select(paths < limits, counts + 1, counts)
            next_paths = min(next_paths, select(paths < limits, _INFINITE, paths))
        if pack_mask(counts > min_count) and not first_radius:
            first_radius = radius
        is_active = select(counts > min_count, _INFINITE, next_paths) < MAX_RADIUS << LABEL_BITS
        radius = min(radius + radius // 6 + 1, MAX_RADIUS) if pack_mask(is_active) else MAX_RADIUS
        new_limits = select(counts > min_count, limits, radius << LABEL_BITS)
        store(group.limits, 0, new_limits)
        if not pack_mask(is_active):
            store(group.final_lanes, touched_count, 0)
            return touched_count, first_radius


@int64_kernel
def _relax_arcs(graph: Graph, group: GroupSearch, touched_count: int) -> int:
    """Sweep until no path below a limit shortens, and return the new `touched_count`."""
    keep_code_compact()
    limits, source_paths = _load_lanes(group.limits, 0), _load_lanes(group.source_paths, 0)
    position = clean_count = 0
    while clean_count < touched_count:
        position = position if position < touched_count else 0
        node = group.touched[position]
        position, clean_count = position + 1, clean_count + 1
        if not group.changed_lanes[node]:
            continue
        paths = _load_lanes(group.paths, node * GROUP_SIZE)
        bounds = min(
            limits, add_saturating(source_paths, _broadcast(_get_boundary_path(graph, node)))
        )
        lanes = group.changed_lanes[node] & pack_mask(paths < bounds)
        group.changed_lanes[node] = 0
        if not lanes:
            continue
        paths, clean_count = select(paths < bounds, paths, _INFINITE), 0
        for index in range(graph.arc_offsets[node], graph.arc_offsets[node + 1]):
            target = graph.arcs[index].target
            old = _load_lanes(group.paths, target * GROUP_SIZE)
            arc = _broadcast(np.uint16(graph.arcs[index].path))
            new = (
                add_saturating(paths, arc & ~LABEL_MASK) ^ arc & PARITY_MASK
                | arc & OTHER_OBSERVABLES
            )
            is_shorter = new | LABEL_MASK < old
            store(group.paths, target * GROUP_SIZE, select(is_shorter, new, old))
            group.changed_lanes[target] |= pack_mask(is_shorter & (new < limits))
        if group.flags[node] != _EXPANDED:
            group.flags[node] = _EXPANDED
            for index in range(graph.arc_offsets[node], graph.arc_offsets[node + 1]):
                target = graph.arcs[index].target
                if not group.flags[target]:
                    group.flags[target], group.touched[touched_count] = _TOUCHED, target
                    touched_count += 1
    return touched_count


@int64_kernel
def list_nearest(group: GroupSearch, lane: int, touched_count: int, results: Array) -> int:
    """Like `paths.find_nearest`, for all nodes below the limit of one lane."""
    keep_code_compact()
    group.final_lanes[lane] &= ~(1 << lane)  # The sources come first.
    count = 0
    for start in range(0, touched_count, VECTOR_LANES):
        hits = ~pack_mask(load(group.final_lanes, start) & 1 << lane == 0)
        while hits:
            node = group.touched[start + count_trailing_zeros(hits)]
            group.keys[count] = group.paths[node * GROUP_SIZE + lane] << 32 | node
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
    for index in range(touched_count):
        node = group.touched[index]
        store(group.paths, node * GROUP_SIZE, _broadcast(np.uint16(_INFINITE)))
        group.flags[node] = group.changed_lanes[node] = 0
