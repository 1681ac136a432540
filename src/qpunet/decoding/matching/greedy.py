"""Matches most vertices without a tree. Radii only grow here, so a tight edge stays tight."""

from qpunet.arrays import Array
from qpunet.decoding.matching.paths import LABEL_BITS
from qpunet.decoding.matching.state import (
    BOUNDARY,
    LOOKAHEAD,
    LOW_HALF,
    NEUTRAL,
    NO_SLOT,
    UNMATCHED,
    State,
    get_length,
    get_max_radius,
    load_edge,
    reverse_edge,
    store_edge,
)
from qpunet.kernels.hints import keep_code_compact
from qpunet.kernels.intrinsics import hide_value, select_value
from qpunet.kernels.jit import int64_kernel, leaf_kernel
from qpunet.kernels.simd import prefetch

_TOUCHED = -1
"""The `mark` of a matched vertex whose `parent` is a tight edge to a root."""


@leaf_kernel
def match_mutual_neighbors(state: State, roots: Array) -> int:
    """Give each vertex half the length of its shortest edge as radius, and match the tight edges.

    Returns:
        The number of unmatched vertices, which are written to `roots`.
    """
    keep_code_compact()
    root_count = 0
    for vertex in range(state.counters.vertex_count):
        prefetch(state.regions, vertex + LOOKAHEAD)
        prefetch(state.lists, vertex + LOOKAHEAD)
        nearest = state.lists[vertex].nearest
        target, path = nearest & LOW_HALF, nearest >> 32
        region, distance = state.regions[vertex], path >> LABEL_BITS
        max_radius = get_max_radius(region)
        is_tight = distance <= min(max_radius, get_max_radius(state.regions[target]))
        is_matched = is_tight & (state.lists[target].nearest & LOW_HALF == vertex)
        region.radius, region.rate = min(distance, max_radius), NEUTRAL
        region.leader, region.top, region.slot = vertex, vertex, NO_SLOT
        region.level = region.mark = 0
        store_edge(region.match, (vertex, select_value(is_matched, target, UNMATCHED), path))
        roots[root_count] = vertex
        root_count += 1 - is_matched
    return root_count


@int64_kernel
def match_short_paths(state: State, roots: Array, root_count: int) -> int:
    """Grow each root until an edge is tight, and augment along tight paths of one or three edges.

    Returns:
        The number of roots that remain.
    """
    keep_code_compact()
    regions = state.regions
    for position in range(root_count):
        root = roots[position]
        region, span = regions[root], state.lists[root]
        if region.match.target != UNMATCHED:
            continue
        first = get_max_radius(region) << 32 | LOW_HALF
        index = span.start
        while index < span.stop:
            candidate = state.candidates[index]
            radius = get_length(candidate >> 32) - regions[candidate & LOW_HALF].radius
            first = min(first, radius << 32 | index)
            index = hide_value(index + 1)
        region.radius = first >> 32
        if first & LOW_HALF == LOW_HALF:
            if region.radius == get_length(region.boundary_path):
                store_edge(region.match, (root, BOUNDARY, region.boundary_path))
            continue
        candidate = state.candidates[first & LOW_HALF]
        edge = root, candidate & LOW_HALF, candidate >> 32
        other = regions[edge[1]]
        if other.match.target >= 0:  # A match to the boundary can simply be given up.
            mate = regions[other.match.target]
            if mate.mark != _TOUCHED or regions[mate.parent.target].match.target != UNMATCHED:
                other.mark = _TOUCHED
                store_edge(other.parent, reverse_edge(edge))
                continue
            store_edge(mate.match, load_edge(mate.parent))
            store_edge(regions[mate.parent.target].match, reverse_edge(load_edge(mate.parent)))
        store_edge(region.match, edge)
        store_edge(other.match, reverse_edge(edge))
    count = 0
    for position in range(root_count):
        roots[count] = roots[position]
        count += regions[roots[position]].match.target == UNMATCHED
    return count
