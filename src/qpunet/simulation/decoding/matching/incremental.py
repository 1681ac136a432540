"""Keeps a minimum-weight matching exact while single defects appear and disappear.

The radii and blossoms of the state module stay between changes, so a change only grows trees from
the few regions that it leaves unmatched. These trees grow together, and so meet halfway.

- A new vertex gets the largest radius that overlaps no other, which may be negative.
- A removed vertex loses its candidates. If it is in a blossom, it stays there and gets a *pendant*:
  a new vertex whose only edge leads to it and has length 0. Every perfect matching has that edge.

Vertices are never reused. When they run out, the matching starts again from the current defects.
Which of several minimal matchings results depends on the order of the changes.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.decoding.matching.balls import (
    LABEL_MASK,
    Balls,
    allocate_balls,
    create_ball,
    extend_ball,
    prefetch_ball,
    remove_ball,
)
from qpunet.simulation.decoding.matching.blossoms import (
    NO_REGION,
    expand_blossom,
    form_blossom,
    label_region,
)
from qpunet.simulation.decoding.matching.candidates import add_edge
from qpunet.simulation.decoding.matching.events import (
    MAX_RADIUS_EVENT,
    finish_tree,
    get_first_event,
    is_event_due,
    schedule_vertex,
    start_tree,
)
from qpunet.simulation.decoding.matching.paths import INFINITE_DISTANCE, INFINITE_PATH, LABEL_BITS
from qpunet.simulation.decoding.matching.state import (
    BOUNDARY,
    INNER,
    LIST_CAPACITY,
    LOW_HALF,
    NEUTRAL,
    OUTER,
    UNMATCHED,
    Edge,
    State,
    allocate_state,
    get_length,
    get_radius,
    get_rate,
    get_top,
    load_edge,
    load_match,
    reset_regions,
    reverse_edge,
    set_growth,
    set_reach,
    store_edge,
    store_match,
)
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel
from qpunet.support.arrays import Array

_NO_VERTEX = -1
_CONTINUE, _AUGMENT, _SUSPEND = range(3)
_INFINITE_REACH = 2 * INFINITE_DISTANCE
_SPARE_VERTEX_COUNT = 64
_MAX_FOREST_ROOT_COUNT, _UNLIMITED_PASS = 4, 26
"""Each augmentation ends all trees of a forest, so more roots grow one at a time, in passes."""
_PROGRESS = np.dtype(
    [
        ("label", "i8"),  # the XOR of the labels of the matched paths
        ("used_count", "i8"),  # vertices
        ("restart_count", "i8"),  # the value of `used_count` at which the matching starts again
        ("toggled_count", "i8"),
        ("root_count", "i8"),
        ("has_inner_labels", "i8"),  # whether an edge between two nodes has a label
    ]
)


class IncrementalMatching(NamedTuple):
    """A matching and the changes that it does not reflect yet. Kernels take its pointers."""

    state: State
    balls: Balls
    vertices: Array  # int32, by node: its vertex, or _NO_VERTEX
    toggle_counts: Array  # int32, by node: since the last update
    toggled: Array  # int32: the nodes with a nonzero toggle count
    roots: Array  # int32: vertices whose regions may be unmatched
    positions: Array  # int32, by vertex: its index in its top-level blossom
    stack: Array  # int64: blossom << 32 | its vertex that is matched outside
    progress: Any  # _PROGRESS

    @property
    def is_abandoned(self) -> bool:
        """Whether an update exceeded the memory or the range of distances, or had no matching."""
        return bool(self.state.counters["search_budget"] < 0)


def create_matching(
    node_count: int, edge_nodes: Array, edge_weights: Array, edge_labels: Array
) -> IncrementalMatching:
    """Return the memory for a graph. Call `clear_defects` before any other kernel.

    Args:
        edge_nodes: int32, shape (edge_count, 2); -1 is the boundary.
        edge_weights: positive integers. Matched paths must be shorter than `INFINITE_DISTANCE`.
        edge_labels: `LABEL_BITS` parities for each edge.
    """
    capacity = 4 * node_count + _SPARE_VERTEX_COUNT
    paths = (edge_weights << LABEL_BITS | edge_labels).astype(np.int32)
    state, progress = allocate_state(capacity, node_count), np.zeros((), _PROGRESS)
    state.counters["vertex_count"] = capacity
    progress["has_inner_labels"] = edge_labels[edge_nodes.min(axis=1) >= 0].any()
    return IncrementalMatching(
        state,
        allocate_balls(node_count, edge_nodes, paths, capacity),
        vertices=np.empty(node_count, np.int32),
        toggle_counts=np.empty(node_count, np.int32),
        toggled=np.empty(node_count, np.int32),
        roots=np.empty(capacity, np.int32),
        positions=np.empty(capacity, np.int32),
        stack=np.empty(capacity, np.int64),
        progress=progress,
    )


@inline_int64_kernel
def clear_defects(matching: IncrementalMatching) -> None:
    """Remove every defect."""
    for node in range(matching.state.counters.node_count):
        matching.vertices[node], matching.toggle_counts[node] = _NO_VERTEX, 0
    matching.progress.toggled_count = matching.progress.restart_count = 0


@inline_int64_kernel
def toggle_defect(matching: IncrementalMatching, node: int) -> None:
    """Add or remove the defect at `node`, from the next `update_matching` on."""
    if not matching.toggle_counts[node]:
        matching.toggled[matching.progress.toggled_count] = node
        matching.progress.toggled_count += 1
    matching.toggle_counts[node] += 1


@inline_int64_kernel
def _restart_matching(matching: IncrementalMatching) -> None:
    """Drop every vertex, and queue the defects as toggled."""
    counters, progress = matching.state.counters, matching.progress
    for node in range(counters.node_count):
        matching.balls.cover_lists[node].count = 0
        if matching.vertices[node] != _NO_VERTEX:
            matching.vertices[node] = _NO_VERTEX
            toggle_defect(matching, node)
    matching.balls.sizes.cover_count = 1
    counters.region_count, counters.free_blossom = counters.vertex_count, NO_REGION
    counters.candidate_count = counters.vertex_count * LIST_CAPACITY
    counters.mark = progress.label = progress.used_count = 0
    progress.restart_count = 3 * progress.toggled_count + _SPARE_VERTEX_COUNT


@inline_int64_kernel
def _add_root(matching: IncrementalMatching, vertex: int) -> None:
    matching.roots[matching.progress.root_count] = vertex
    matching.progress.root_count += 1


@inline_int64_kernel
def _add_vertex(matching: IncrementalMatching) -> int:
    """Return a new unmatched vertex without a ball, a radius or candidates."""
    state = matching.state
    vertex: int = matching.progress.used_count
    matching.progress.used_count += 1
    reset_regions(state, vertex, vertex + 1)
    set_growth(state, vertex, 0, NEUTRAL)
    set_reach(state, vertex, _INFINITE_REACH, INFINITE_PATH)
    store_match(state, vertex, (vertex, UNMATCHED, 0))
    state.duals[vertex].leader, span = vertex, state.lists[vertex]
    span.start = span.stop = vertex * LIST_CAPACITY
    _add_root(matching, vertex)
    return vertex


@inline_int64_kernel
def _remove_vertex(matching: IncrementalMatching, vertex: int) -> None:
    state = matching.state
    match = state.matches[vertex]
    remove_ball(state, matching.balls, vertex)
    if get_top(state, vertex) != vertex:
        set_reach(state, vertex, _INFINITE_REACH, INFINITE_PATH)
        add_edge(state, vertex, _add_vertex(matching), 0)
        return
    mate = match.target
    matching.progress.label ^= match.path & LABEL_MASK
    match.target = BOUNDARY
    if mate >= 0:
        store_match(state, get_top(state, mate), (mate, UNMATCHED, 0))
        _add_root(matching, mate)


@inline_int64_kernel
def _set_first_radius(state: State, vertex: int) -> None:
    """Later vertices have no radius yet, and are left half of each edge."""
    radius = state.lists[vertex].max_radius
    for index in range(state.lists[vertex].start, state.lists[vertex].stop):
        other, length = (
            state.candidates[index] & LOW_HALF,
            get_length(state.candidates[index] >> 32),
        )
        radius = min(radius, length >> 1 if other > vertex else length - get_radius(state, other))
    set_growth(state, vertex, radius, NEUTRAL)


@inline_int64_kernel
def _contains_vertex(matching: IncrementalMatching, index: int, vertex: int) -> bool:
    if index < matching.state.counters.vertex_count:
        return index == vertex
    nesting, positions = matching.state.nesting[index], matching.positions
    return bool(0 <= positions[vertex] - positions[nesting.first_vertex] < nesting.size)


@int64_kernel
def _compute_inner_label(matching: IncrementalMatching, blossom: int, base: int) -> int:
    """Return the label of the matching of all vertices of `blossom` except `base`."""
    keep_code_compact()
    nesting, stack = matching.state.nesting, matching.stack
    vertex = nesting[blossom].first_vertex
    for position in range(nesting[blossom].size):
        matching.positions[vertex] = position
        vertex = nesting[vertex].next_vertex
    stack[0], depth, label = blossom << 32 | base, 1, 0
    while depth:
        depth -= 1
        index, base = stack[depth] >> 32, stack[depth] & LOW_HALF
        if index < matching.state.counters.vertex_count:
            continue
        base_child = nesting[index].first_child
        while not _contains_vertex(matching, base_child, base):
            base_child = nesting[base_child].sibling
        stack[depth] = base_child << 32 | base
        depth += 1
        child = nesting[base_child].sibling
        while child != base_child:
            edge, mate = nesting[child].sibling_edge, nesting[child].sibling
            stack[depth], stack[depth + 1] = child << 32 | edge.source, mate << 32 | edge.target
            depth += 2
            label ^= edge.path & LABEL_MASK
            child = nesting[mate].sibling
    return label


@inline_int64_kernel
def _toggle_match_label(matching: IncrementalMatching, index: int) -> None:
    """Add or remove what top-level region `index` contributes to the matching's label."""
    (source, target, path), progress = load_match(matching.state, index), matching.progress
    if target < source:  # Count each edge once.
        progress.label ^= path & LABEL_MASK
    if progress.has_inner_labels and index != source:
        progress.label ^= _compute_inner_label(matching, index, source)


@inline_int64_kernel
def _replace_match(matching: IncrementalMatching, edge: Edge) -> int:
    """Match the region at the source of `edge` through it, and return its previous target."""
    index = get_top(matching.state, edge[0])
    previous: int = matching.state.matches[index].target
    _toggle_match_label(matching, index)
    store_match(matching.state, index, edge)
    _toggle_match_label(matching, index)
    return previous


@int64_kernel
def _augment_matching(matching: IncrementalMatching, edge: Edge) -> None:
    """Match through `edge`, and flip the path from each of its ends to that tree's root."""
    state = matching.state
    for side in range(1 + (edge[1] != BOUNDARY)):
        mate = _replace_match(matching, reverse_edge(edge) if side else edge)
        while mate >= 0:
            parent_edge = load_edge(state.regions[get_top(state, mate)].parent)
            _replace_match(matching, parent_edge)
            mate = _replace_match(matching, reverse_edge(parent_edge))


@inline_int64_kernel
def _find_root(state: State, vertex: int) -> int:
    """Return the root of the tree in which `vertex` is outer."""
    index = get_top(state, vertex)
    while state.matches[index].target != UNMATCHED:
        inner = state.regions[get_top(state, state.matches[index].target)]
        index = get_top(state, inner.parent.target)
    return index


@inline_int64_kernel
def _get_size(state: State, index: int) -> int:
    return 1 if index < state.counters.vertex_count else int(state.nesting[index].size)


@inline_int64_kernel
def _follow_edge(state: State, edge: Edge, time: int, max_members: int) -> int:
    """Extend the tree along `edge` if it is tight, and return what to do next."""
    if not is_event_due(state, edge, time):
        return _CONTINUE
    if get_rate(state, edge[1]) == OUTER:
        if _find_root(state, edge[0]) != _find_root(state, edge[1]):
            return _AUGMENT
        form_blossom(state, edge, time)
        return _CONTINUE
    inner = get_top(state, edge[1])
    if state.matches[inner].target < 0:
        return _AUGMENT
    outer = get_top(state, state.matches[inner].target)
    if (
        state.counters.member_count + _get_size(state, inner) + _get_size(state, outer)
        > max_members
    ):
        return _SUSPEND
    store_edge(state.regions[inner].parent, reverse_edge(edge))
    label_region(state, inner, INNER, time)
    label_region(state, outer, OUTER, time)
    return _CONTINUE


@inline_int64_kernel
def _label_roots(state: State, roots: Array, first: int, stop: int) -> None:
    """Outer radii need equal parities. A vertex can shrink for that, and a blossom must wait."""
    parity = get_radius(state, roots[first]) & 1
    for position in range(first + 1, stop):
        if get_top(state, roots[position]) != roots[position]:
            parity = get_radius(state, roots[position]) & 1
    for position in range(first, stop):
        vertex = roots[position]
        root, radius = get_top(state, vertex), get_radius(state, vertex)
        if root == vertex and radius & 1 != parity:
            set_growth(state, vertex, radius - 1, NEUTRAL)
        if get_rate(state, root) == NEUTRAL and get_radius(state, vertex) & 1 == parity:
            label_region(state, root, OUTER, 0)


@inline_int64_kernel
def _grow_trees(matching: IncrementalMatching, first: int, stop: int, pass_index: int) -> None:
    """Grow the trees of `roots[first:stop]` until one is matched or the pass's limits end them."""
    state, counters = matching.state, matching.state.counters
    time, action, max_members = 0, _CONTINUE, 8 << 2 * pass_index
    if _get_size(state, get_top(state, matching.roots[first])) > max_members:
        return
    start_tree(state)
    _label_roots(state, matching.roots, first, stop)
    while action == _CONTINUE and counters.search_budget >= 0:
        time, index = get_first_event(state)
        if index >= counters.vertex_count:
            expand_blossom(state, index, time)
            continue
        region = state.regions[index]
        edge = (index, BOUNDARY, matching.balls.boundary_paths[index])
        if region.event >= 0:
            candidate = state.candidates[region.event]
            edge = (index, candidate & LOW_HALF, candidate >> 32)
            action = _follow_edge(state, edge, time, max_members)
        elif region.event == MAX_RADIUS_EVENT:
            if state.lists[index].max_radius == _INFINITE_REACH:
                counters.search_budget = -1
            elif get_length(edge[2]) <= state.lists[index].reach:
                action = _AUGMENT
            elif region.level > pass_index:
                action = _SUSPEND
            else:
                extend_ball(state, matching.balls, index)
        if action == _AUGMENT:
            _augment_matching(matching, edge)
        elif action == _CONTINUE:
            schedule_vertex(state, index)
    finish_tree(state, time)


@inline_int64_kernel
def _apply_toggles(matching: IncrementalMatching) -> None:
    progress, first_new = matching.progress, matching.progress.used_count
    added_count = 0
    for index in range(progress.toggled_count):
        node = matching.toggled[index]
        if matching.toggle_counts[node] & 1:
            if matching.vertices[node] == _NO_VERTEX:
                matching.toggled[added_count] = node
                added_count += 1
            else:
                _remove_vertex(matching, matching.vertices[node])
                matching.vertices[node] = _NO_VERTEX
        matching.toggle_counts[node] = 0
    progress.toggled_count = 0
    for index in range(added_count):
        prefetch_ball(matching.balls, matching.toggled[index])
    for index in range(added_count):
        node = matching.toggled[index]
        matching.vertices[node] = _add_vertex(matching)
        create_ball(matching.state, matching.balls, matching.vertices[node], node)
    for vertex in range(first_new, progress.used_count):
        _set_first_radius(matching.state, vertex)


@inline_int64_kernel
def _keep_unmatched(state: State, roots: Array, root_count: int) -> int:
    """Move the vertices of unmatched regions to the start of `roots`, and return their number."""
    count = 0
    for position in range(root_count):
        vertex = roots[count] = roots[position]
        count += state.matches[get_top(state, vertex)].target == UNMATCHED
    return count


@int64_kernel
def update_matching(matching: IncrementalMatching) -> int:
    """Match the current defects, and return the XOR of the labels of the matched paths."""
    keep_code_compact()
    state, progress = matching.state, matching.progress
    if progress.used_count >= progress.restart_count:
        _restart_matching(matching)
    progress.root_count = pass_index = 0
    _apply_toggles(matching)
    root_count = _keep_unmatched(state, matching.roots, progress.root_count)
    while root_count and state.counters.search_budget >= 0:
        is_forest = root_count <= _MAX_FOREST_ROOT_COUNT
        size, limit = (root_count, _UNLIMITED_PASS) if is_forest else (1, pass_index)
        for first in range(0, root_count, size):
            if state.matches[get_top(state, matching.roots[first])].target == UNMATCHED:
                _grow_trees(matching, first, first + size, limit)
        root_count, pass_index = _keep_unmatched(state, matching.roots, root_count), pass_index + 1
    label: int = progress.label
    return label
