"""The primal-dual search: one alternating tree at a time, from each unmatched vertex.

A tree that grew alone until it met a free region would get radii twice as large as two trees that
meet halfway, and so several times the candidates. Trees therefore grow in *passes*. A tree that
exceeds its pass's limits is suspended: its radii and blossoms stay, for other trees to meet.
"""

from typing import Any

from qpunet.simulation.decoding.matching.blossoms import (
    NO_REGION,
    expand_blossom,
    form_blossom,
    label_region,
)
from qpunet.simulation.decoding.matching.events import (
    MAX_RADIUS_EVENT,
    finish_tree,
    get_first_event,
    is_event_due,
    schedule_vertex,
    start_tree,
)
from qpunet.simulation.decoding.matching.neighborhoods import (
    extend_reach,
    get_boundary_path,
    prefetch_extension,
)
from qpunet.simulation.decoding.matching.state import (
    BOUNDARY,
    INNER,
    LOW_HALF,
    NEVER,
    OUTER,
    UNMATCHED,
    Edge,
    State,
    get_rate,
    get_top,
    load_edge,
    reverse_edge,
    store_edge,
    store_match,
)
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel
from qpunet.support.arrays import Array

_FIRST_MEMBER_LIMIT = 32
"""The first pass suspends a tree that has more members, or needs a second level of far rows."""


@inline_int64_kernel
def _augment_path(state: State, edge: Edge) -> None:
    """Match the outer region at the source of `edge` through it, and flip its path to the root."""
    while True:
        outer = get_top(state, edge[0])
        mate = state.matches[outer].target
        store_match(state, outer, edge)
        if mate == UNMATCHED:
            return
        inner = get_top(state, mate)
        edge = reverse_edge(load_edge(state.regions[inner].parent))
        store_match(state, inner, reverse_edge(edge))


@inline_int64_kernel
def _handle_edge(state: State, edge: Edge, time: int) -> bool:
    """Handle the event of an edge from an outer vertex, and return whether it matched the root."""
    if not is_event_due(state, edge, time):
        return False
    if get_rate(state, edge[1]) == OUTER:
        form_blossom(state, edge, time)
        return False
    index = get_top(state, edge[1])
    mate = state.matches[index].target
    if mate < 0:  # It is unmatched, or gives up its match to the boundary.
        store_match(state, index, reverse_edge(edge))
        _augment_path(state, edge)
        return True
    store_edge(state.regions[index].parent, reverse_edge(edge))
    label_region(state, index, INNER, time)
    label_region(state, get_top(state, mate), OUTER, time)
    return False


@inline_int64_kernel
def _prefetch_event(state: State, syndrome: Any, index: int) -> None:
    """Start to load the extension of member `index`, if that is its next event."""
    if index < state.counters.vertex_count and state.regions[index].event == MAX_RADIUS_EVENT:
        prefetch_extension(state, syndrome, index)


@inline_int64_kernel
def _grow_tree(state: State, syndrome: Any, root: int, max_level: int, max_members: int) -> None:
    """Grow a tree until its root is matched or it exceeds a limit."""
    counters = state.counters
    start_tree(state)
    label_region(state, root, OUTER, 0)
    while True:
        time, index = get_first_event(state)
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
            if state.lists[index].max_radius < state.lists[index].reach:
                boundary_path = get_boundary_path(state, syndrome, index)
                _augment_path(state, (index, BOUNDARY, boundary_path))
                break
            if region.level >= max_level:
                prefetch_extension(state, syndrome, index)
                break
            extend_reach(state, syndrome, index)
        schedule_vertex(state, index)
        _prefetch_event(state, syndrome, index)
        _prefetch_event(state, syndrome, state.members[counters.member_count - 1])
    finish_tree(state, time)


@int64_kernel
def _run_pass(
    state: State, syndrome: Any, roots: Array, root_count: int, limits: tuple[int, int]
) -> int:
    """Grow the trees of `roots`, move the suspended ones to its start, and return their number."""
    keep_code_compact()
    suspended_count = 0
    for position in range(root_count):
        vertex = roots[position]
        if state.matches[get_top(state, vertex)].target == UNMATCHED:
            _grow_tree(state, syndrome, get_top(state, vertex), limits[0], limits[1])
            roots[suspended_count] = vertex
            suspended_count += state.matches[get_top(state, vertex)].target == UNMATCHED
    return suspended_count


@inline_int64_kernel
def grow_trees(state: State, syndrome: Any, roots: Array, root_count: int) -> None:
    """Match the regions of all `roots`, unless the search budget runs out."""
    counters = state.counters
    counters.region_count, counters.mark = counters.vertex_count, 0
    counters.free_blossom = NO_REGION
    max_level, max_members = 1, _FIRST_MEMBER_LIMIT
    while root_count and counters.search_budget >= 0:
        root_count = _run_pass(state, syndrome, roots, root_count, (max_level, max_members))
        # Each level beyond the tables doubles the neighbours by itself.
        max_level = max(min(3 * max_level, counters.level_count), max_level + 1)
        max_members = min(4 * max_members, NEVER)
