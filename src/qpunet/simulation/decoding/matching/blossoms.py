"""Labels regions, and forms and expands blossoms. See the state module for the terms."""

from qpunet.simulation.decoding.matching.events import (
    notify_outer_neighbors,
    schedule_vertex,
    set_event,
    set_rate,
)
from qpunet.simulation.decoding.matching.state import (
    INNER,
    LOW_HALF,
    NEUTRAL,
    NEVER,
    NO_SLOT,
    OUTER,
    UNMATCHED,
    Edge,
    State,
    get_radius,
    get_rate,
    get_top,
    load_edge,
    load_match,
    reverse_edge,
    set_growth,
    store_edge,
    store_match,
)
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import select_value
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel

NO_REGION = -1


@inline_int64_kernel
def _get_vertex_range(state: State, index: int) -> tuple[int, int]:
    """Return the first and last vertex of a region."""
    if index < state.counters.vertex_count:
        return index, index
    return state.nesting[index].first_vertex, state.nesting[index].last_vertex


@inline_int64_kernel
def _get_sibling(state: State, index: int) -> int:
    sibling: int = state.nesting[index].sibling
    return sibling


@int64_kernel
def _label_any_region(state: State, index: int, rate: int, time: int) -> None:
    """Give a region and its vertices a new rate, and predict the events that follow from it."""
    keep_code_compact()
    if index >= state.counters.vertex_count:
        set_rate(state, index, rate, time)
        set_event(state, index, get_radius(state, index) if rate == INNER else NEVER)
    vertex, last = _get_vertex_range(state, index)
    if get_rate(state, vertex) == rate:
        return  # An inner child of an expanded blossom.
    while True:
        set_rate(state, vertex, rate, time)
        if rate == OUTER:
            schedule_vertex(state, vertex)
        elif rate == NEUTRAL:
            notify_outer_neighbors(state, vertex)
        if vertex == last:
            return
        vertex = state.nesting[vertex].next_vertex


@inline_int64_kernel
def label_region(state: State, index: int, rate: int, time: int) -> None:
    """Make a region OUTER or INNER from `time` on, without a call for a single vertex."""
    if index >= state.counters.vertex_count:
        _label_any_region(state, index, rate, time)
        return
    set_rate(state, index, rate, time)
    if rate == OUTER:
        schedule_vertex(state, index)


@inline_int64_kernel
def _set_leader(state: State, index: int, leader: int) -> None:
    """Set the leader of every vertex of a region."""
    vertex, last = _get_vertex_range(state, index)
    while vertex != last:
        state.duals[vertex].leader = leader
        vertex = state.nesting[vertex].next_vertex
    state.duals[last].leader = leader


@inline_int64_kernel
def _find_common_ancestor(state: State, first: int, second: int) -> int:
    """Climb from two outer regions in turn, until one arrives where the other has been."""
    state.counters.mark += 1
    while True:
        if first != NO_REGION:
            region = state.regions[first]
            if region.mark == state.counters.mark:
                return first
            region.mark = state.counters.mark
            mate, first = state.matches[first].target, NO_REGION
            if mate != UNMATCHED:
                inner = state.regions[get_top(state, mate)]
                first = get_top(state, inner.parent.target)
        first, second = second, first


@inline_int64_kernel
def _get_parent_edge(state: State, index: int) -> Edge:
    if get_rate(state, index) == OUTER:
        return load_match(state, index)
    return load_edge(state.regions[index].parent)


@inline_int64_kernel
def _link_siblings(state: State, edge: Edge) -> None:
    nesting = state.nesting[get_top(state, edge[0])]
    nesting.sibling = get_top(state, edge[1])
    store_edge(nesting.sibling_edge, edge)


@inline_int64_kernel
def _link_cycle(state: State, edge: Edge) -> int:
    """Link the cycle that `edge` closes in the tree, and return its region nearest to the root."""
    first, second = get_top(state, edge[0]), get_top(state, edge[1])
    ancestor = _find_common_ancestor(state, first, second)
    _link_siblings(state, reverse_edge(edge))
    while first != ancestor:
        parent_edge = _get_parent_edge(state, first)
        _link_siblings(state, parent_edge)
        first = get_top(state, parent_edge[1])
    while second != ancestor:
        parent_edge = _get_parent_edge(state, second)
        _link_siblings(state, reverse_edge(parent_edge))
        second = get_top(state, parent_edge[1])
    return ancestor


@inline_int64_kernel
def _allocate_blossom(state: State) -> int:
    counters = state.counters
    index: int = counters.free_blossom
    if index != NO_REGION:
        counters.free_blossom = _get_sibling(state, index)
    else:
        index = counters.region_count
        counters.region_count += 1
        state.regions[index].slot = NO_SLOT
    state.regions[index].mark = 0
    set_growth(state, index, 0, NEUTRAL)
    return index


@inline_int64_kernel
def _adopt_cycle(state: State, index: int, child: int) -> None:
    """Make blossom `index` the parent of the linked cycle of `child`."""
    nesting = state.nesting[index]
    start, largest, total_size = child, 0, 0
    while total_size == 0 or child != start:
        is_vertex = child < state.counters.vertex_count
        size = select_value(is_vertex, 1, state.nesting[select_value(is_vertex, index, child)].size)
        largest = max(largest, size << 32 | child)
        total_size += size
        child = _get_sibling(state, child)
    nesting.first_child, nesting.size = largest & LOW_HALF, total_size
    leader, last = _get_vertex_range(state, nesting.first_child)
    child = _get_sibling(state, nesting.first_child)
    while child != nesting.first_child:
        state.nesting[last].next_vertex, last = _get_vertex_range(state, child)
        _set_leader(state, child, leader)
        child = _get_sibling(state, child)
    nesting.first_vertex, nesting.last_vertex = leader, last
    state.regions[leader].top = index


@int64_kernel
def form_blossom(state: State, edge: Edge, time: int) -> None:
    """Make an outer blossom of the cycle that a tight edge between outer regions closes."""
    keep_code_compact()
    ancestor = _link_cycle(state, edge)
    index = _allocate_blossom(state)
    store_match(state, index, load_match(state, ancestor))
    set_rate(state, index, OUTER, time)
    _adopt_cycle(state, index, ancestor)
    child = ancestor
    while True:
        if get_rate(state, child) == INNER:
            label_region(state, child, OUTER, time)
        if child >= state.counters.vertex_count:
            set_rate(state, child, NEUTRAL, time)  # Its vertices grow with the new blossom.
        child = _get_sibling(state, child)
        if child == ancestor:
            return


@int64_kernel
def _dissolve_blossom(state: State, index: int) -> None:
    """Free a matched top-level blossom. One child inherits its match, and the others pair up."""
    keep_code_compact()
    regions, nesting = state.regions, state.nesting
    first_child = nesting[index].first_child
    regions[nesting[index].first_vertex].top = first_child
    child = _get_sibling(state, first_child)
    while child != first_child:
        leader = _get_vertex_range(state, child)[0]
        _set_leader(state, child, leader)
        regions[leader].top = child
        child = _get_sibling(state, child)
    base = get_top(state, regions[index].base)
    store_match(state, base, load_match(state, index))
    child = _get_sibling(state, base)
    while child != base:
        edge, mate = load_edge(nesting[child].sibling_edge), _get_sibling(state, child)
        store_match(state, child, edge)
        store_match(state, mate, reverse_edge(edge))
        child = _get_sibling(state, mate)
    nesting[index].sibling = state.counters.free_blossom
    state.counters.free_blossom = index


@int64_kernel
def expand_blossom(state: State, index: int, time: int) -> None:
    """Replace an inner blossom of radius 0 with its children.

    The even path from the child with the parent edge to the child with the match stays in the tree.
    The rest of the cycle leaves it.
    """
    keep_code_compact()
    regions, nesting = state.regions, state.nesting
    set_event(state, index, NEVER)
    _dissolve_blossom(state, index)
    entry = get_top(state, regions[index].parent.source)
    base = get_top(state, regions[index].base)
    store_edge(regions[entry].parent, load_edge(regions[index].parent))
    is_forward = state.matches[entry].target == nesting[entry].sibling_edge.target
    first, last = (entry, base) if is_forward else (base, entry)
    inner = first
    while inner != last:
        outer = _get_sibling(state, inner)
        next_inner = _get_sibling(state, outer)
        if is_forward:
            store_edge(
                regions[next_inner].parent, reverse_edge(load_edge(nesting[outer].sibling_edge))
            )
        else:
            store_edge(regions[inner].parent, load_edge(nesting[inner].sibling_edge))
        _label_any_region(state, inner, INNER, time)
        _label_any_region(state, outer, OUTER, time)
        inner = next_inner
    _label_any_region(state, last, INNER, time)
    child = _get_sibling(state, last)
    while child != first:
        _label_any_region(state, child, NEUTRAL, time)
        child = _get_sibling(state, child)


@inline_int64_kernel
def dissolve_blossoms(state: State) -> None:
    """Give every vertex its own match, once all top-level regions are matched."""
    for index in range(state.counters.vertex_count, state.counters.region_count):
        vertex, last = _get_vertex_range(state, index)
        if get_top(state, vertex) != index:
            continue
        while True:
            if get_top(state, vertex) != vertex:
                _dissolve_blossom(state, get_top(state, vertex))
            elif vertex == last:
                break
            else:
                vertex = state.nesting[vertex].next_vertex
