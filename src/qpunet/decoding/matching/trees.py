"""The primal-dual search: a greedy start, then one alternating tree at a time.

A tree that grew alone until it met a free region would get radii twice as large as two trees that
meet halfway, and so several times the candidates. Trees therefore grow in *passes*. A tree that
exceeds its pass's limits is suspended: its radii and blossoms stay, for other trees to meet.
"""

import numpy as np

from qpunet.arrays import Array
from qpunet.decoding.matching.blossoms import NO_REGION, expand_blossom, form_blossom, label_region
from qpunet.decoding.matching.candidates import extend_reach, prefetch_far_rows
from qpunet.decoding.matching.events import (
    MAX_RADIUS_EVENT,
    finish_tree,
    schedule_vertex,
    start_tree,
)
from qpunet.decoding.matching.greedy import match_mutual_neighbors, match_short_paths
from qpunet.decoding.matching.state import (
    BOUNDARY,
    INNER,
    LOOKAHEAD,
    LOW_HALF,
    NEVER,
    OUTER,
    UNMATCHED,
    Edge,
    State,
    Syndrome,
    get_length,
    get_top,
    load_edge,
    prefetch_vertex,
    reverse_edge,
    store_edge,
)
from qpunet.decoding.matching.tables import MIN_LEVEL_COUNT
from qpunet.kernels.hints import keep_code_compact
from qpunet.kernels.jit import inline_int64_kernel, int64_kernel, leaf_kernel
from qpunet.kernels.simd import prefetch

_PASS_LIMITS = np.array(
    [(0, 8), (1, 32), (3, 128), (8, 512), (9, 2048), (10, 8192), (NEVER, NEVER)]
)
"""For each pass: the level at which a reach is no longer extended, and the most members."""
MAX_CACHED_VERTEX_COUNT = 4096
"""A larger shot is prefetched, and its first two passes alternate over blocks of roots."""
_BLOCK_ROOT_COUNT = 64
_SECOND_PASS_LAG = 768
"""In vertices. Trees that grow further before their neighbours are matched become larger."""


@inline_int64_kernel
def _augment_path(state: State, edge: Edge) -> None:
    """Match the outer region at the source of `edge` through it, and flip its path to the root."""
    while True:
        outer = state.regions[get_top(state, edge[0])]
        mate = outer.match.target
        store_edge(outer.match, edge)
        if mate == UNMATCHED:
            return
        inner = state.regions[get_top(state, mate)]
        store_edge(inner.match, load_edge(inner.parent))
        edge = reverse_edge(load_edge(inner.parent))


@inline_int64_kernel
def _handle_edge(state: State, edge: Edge, time: int) -> bool:
    """Handle the event of an edge from an outer vertex, and return whether it matched the root."""
    region, other = state.regions[edge[0]], state.regions[edge[1]]
    slack = get_length(edge[2]) - region.radius - other.radius - (OUTER + other.rate) * time
    if (slack != 0) | (other.rate == INNER) | (other.leader == region.leader):
        return False
    if other.rate == OUTER:
        form_blossom(state, edge, time)
        return False
    index = get_top(state, edge[1])
    top = state.regions[index]
    if top.match.target < 0:  # It is unmatched, or gives up its match to the boundary.
        store_edge(top.match, reverse_edge(edge))
        _augment_path(state, edge)
        return True
    store_edge(top.parent, reverse_edge(edge))
    label_region(state, index, INNER, time)
    label_region(state, get_top(state, top.match.target), OUTER, time)
    return False


@inline_int64_kernel
def _grow_tree(
    state: State, syndrome: Syndrome, root: int, max_level: int, max_members: int
) -> None:
    """Grow a tree until its root is matched or it exceeds a limit."""
    counters = state.counters
    start_tree(state)
    label_region(state, root, OUTER, 0)
    while True:
        time, index = state.events[1] >> 32, state.events[1] & LOW_HALF
        region = state.regions[index]
        if counters.member_count > max_members or counters.search_budget < 0:
            break
        if index >= counters.vertex_count:
            expand_blossom(state, index, time)
            continue
        if region.event >= 0:
            candidate = state.candidates[region.event]
            if _handle_edge(state, (index, candidate & LOW_HALF, candidate >> 32), time):
                break
        elif region.event == MAX_RADIUS_EVENT:
            if get_length(region.boundary_path) <= region.reach:
                _augment_path(state, (index, BOUNDARY, region.boundary_path))
                break
            if region.level >= max_level:
                prefetch_far_rows(state, syndrome, index)
                break
            extend_reach(state, syndrome, index)
        schedule_vertex(state, index)
    finish_tree(state, time)


@inline_int64_kernel
def _prefetch_beyond(state: State, syndrome: Syndrome, root: int) -> None:
    counters = state.counters
    for vertex in range(counters.prefetched_count, min(root + LOOKAHEAD, counters.vertex_count)):
        prefetch_vertex(state, syndrome, vertex)
        prefetch(state.nesting, vertex)
        prefetch(syndrome.is_defect, syndrome.nodes[vertex])
        counters.prefetched_count = vertex + 1


@int64_kernel
def _run_pass(
    state: State, syndrome: Syndrome, roots: Array, pass_index: int, span: tuple[int, int, int]
) -> int:
    """Grow the trees of `roots[start:stop]`, where `span` is (suspended count, start, stop).

    Appends the suspended roots to `roots[:suspended_count]`, and returns their new count.
    """
    keep_code_compact()
    suspended_count, start, stop = span
    max_level, max_members = _PASS_LIMITS[pass_index, 0], _PASS_LIMITS[pass_index, 1]
    if max_level > MIN_LEVEL_COUNT:  # These levels count the searches after the last far row.
        max_level += state.counters.level_count - MIN_LEVEL_COUNT
    for position in range(start, stop):
        vertex = roots[position]
        _prefetch_beyond(state, syndrome, vertex)
        if state.regions[get_top(state, vertex)].match.target == UNMATCHED:
            _grow_tree(state, syndrome, get_top(state, vertex), max_level, max_members)
            roots[suspended_count] = vertex
            suspended_count += state.regions[get_top(state, vertex)].match.target == UNMATCHED
    return suspended_count


@leaf_kernel
def match_vertices(state: State, syndrome: Syndrome, roots: Array) -> None:
    """Match every top-level region, unless the search budget runs out."""
    keep_code_compact()
    counters = state.counters
    counters.region_count, counters.mark = counters.vertex_count, 0
    counters.free_blossom = NO_REGION
    root_count = match_short_paths(state, roots, match_mutual_neighbors(state, roots))
    is_cached = counters.vertex_count <= MAX_CACHED_VERTEX_COUNT
    counters.prefetched_count = counters.vertex_count if is_cached else 0
    # The second pass reads what the first has suspended, from `second_stop` on.
    first_stop = first_count = second_stop = suspended_count = 0
    while first_stop < root_count:
        start = first_stop
        first_stop = root_count if is_cached else min(start + _BLOCK_ROOT_COUNT, root_count)
        first_count = _run_pass(state, syndrome, roots, 0, (first_count, start, first_stop))
        stop_vertex = roots[first_stop] - _SECOND_PASS_LAG if first_stop < root_count else NEVER
        start = second_stop
        while second_stop < first_count and roots[second_stop] < stop_vertex:
            second_stop += 1
        span = (suspended_count, start, second_stop)
        suspended_count = _run_pass(state, syndrome, roots, 1, span)
    pass_index = 2
    while suspended_count > 0 and counters.search_budget >= 0:
        suspended_count = _run_pass(state, syndrome, roots, pass_index, (0, 0, suspended_count))
        pass_index += 1
