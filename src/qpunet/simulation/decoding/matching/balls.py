"""Finds the candidate edges between defects that appear and disappear one at a time.

A vertex's *ball* is the nodes nearest to it, its *fringe* is their other neighbours, and its reach
is the length of the path to the nearest of those. Each node lists the vertices whose balls cover
it. Two vertices are candidates if their maximal radii overlap. Their shortest path then ends in the
ball that grew later, or leaves it at a node that the other ball covers.
Unlike the matcher's tables, this needs no preparation, so the edge weights can change often.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.decoding.matching.candidates import add_edge
from qpunet.simulation.decoding.matching.paths import ARC, INFINITE_PATH
from qpunet.simulation.decoding.matching.paths import LABEL_MASK as LABEL_MASK
from qpunet.simulation.decoding.matching.state import LOW_HALF, State, get_length, set_reach
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import hide_value, select_value
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel
from qpunet.simulation.kernels.simd import LINE_LANES, prefetch
from qpunet.support.arrays import Array

_REMOVED, _NOT_FOUND = -1, (1 << 31) - 1
_LEVEL_COUNT = 26

_COVER = np.dtype([("vertex", "i4"), ("path", "i4")])
_COVER_LIST = np.dtype([("start", "i4"), ("count", "i4")])
"""A range of `covers`. Its capacity is the least power of two from 2 that holds `count`."""
_SHELL = np.dtype([(name, "i4") for name in ("start", "middle", "stop", "reach", "boundary_path")])
"""What one level adds to a ball. `cache[start:middle]` are its nodes, and `cache[middle:stop]` the
new fringe. `start` is 0 until the first search."""
_SIZES = np.dtype(
    [(name, "i8") for name in ("cover_count", "cover_capacity", "cache_count", "cache_capacity")]
)
_MIN_CAPACITY = 1 << 24


class Balls(NamedTuple):
    """The detector graph, and the balls of the vertices in it."""

    arc_offsets: Array  # int32[nodes + 1]
    arcs: Array  # ARC
    boundary_arcs: Array  # int32, by node: the path of its boundary edge, or INFINITE_PATH
    nodes: Array  # int32, by vertex
    boundary_paths: Array  # int32, by vertex: the shortest through its ball
    cover_lists: Array  # _COVER_LIST, by node
    covers: Array  # _COVER
    shells: Array  # _SHELL[_LEVEL_COUNT, nodes]
    cache: Array  # ARC, from index 1
    heap: Array  # int64: path << 32 | node
    reached: Array  # int32: the nodes that a search has pushed, or entries of `cache`
    node_paths: Array  # int32, by node: INFINITE_PATH between searches
    vertex_paths: Array  # int32, by vertex: _REMOVED, or _NOT_FOUND outside `extend_ball`
    neighbors: Array  # int32: the vertices that `extend_ball` has found
    sizes: Any  # _SIZES


def allocate_balls(node_count: int, edge_nodes: Array, paths: Array, vertex_count: int) -> Balls:
    """Return empty balls in the graph whose edges have `paths`. Node -1 is the boundary."""
    low, high = np.sort(edge_nodes, axis=1).T
    boundary_arcs = np.full(node_count, INFINITE_PATH, np.int32)
    np.minimum.at(boundary_arcs, high[low < 0], paths[low < 0])
    ends = edge_nodes[low >= 0]
    order = np.argsort(ends.ravel(), kind="stable")
    arcs = np.empty(len(order), ARC)
    arcs["target"], arcs["path"] = ends[:, ::-1].ravel()[order], paths[low >= 0][order // 2]
    capacity = _MIN_CAPACITY + 64 * node_count
    return Balls(
        np.searchsorted(ends.ravel()[order], np.arange(node_count + 1)).astype(np.int32),
        arcs,
        boundary_arcs,
        nodes=np.empty(vertex_count, np.int32),
        boundary_paths=np.empty(vertex_count, np.int32),
        cover_lists=np.zeros(node_count, _COVER_LIST),
        covers=np.empty(capacity, _COVER),
        shells=np.zeros((_LEVEL_COUNT, node_count), _SHELL),
        cache=np.empty(capacity, ARC),
        heap=np.empty(len(arcs) + 2, np.int64),
        reached=np.empty(len(arcs) + 1, np.int32),
        node_paths=np.full(node_count, INFINITE_PATH, np.int32),
        vertex_paths=np.full(vertex_count, _REMOVED, np.int32),
        neighbors=np.empty(vertex_count + 1, np.int32),
        sizes=np.array((1, capacity, 1, capacity), _SIZES),
    )


@inline_int64_kernel
def _join_paths(first: int, second: int) -> int:
    """All label bits are parities here."""
    return (first + (second & ~LABEL_MASK)) ^ (second & LABEL_MASK)


@inline_int64_kernel
def _push_key(heap: Array, size: int, key: int) -> None:
    """Add `key` to the binary heap `heap[1:size]`."""
    while size > 1 and heap[size >> 1] > key:
        heap[size] = heap[size >> 1]
        size >>= 1
    heap[size] = key


@inline_int64_kernel
def _remove_first_key(heap: Array, size: int) -> None:
    """Shrink the binary heap `heap[1:size + 1]` by its least key."""
    position = 1
    while 2 * position < size:
        child = 2 * position + (heap[2 * position + 1] < heap[2 * position])
        heap[position] = heap[child]
        position = child
    if position < size:
        _push_key(heap, position, heap[size])


@inline_int64_kernel
def _get_ball_size(level: int) -> int:
    """0, 1, 4, 10, 22, 46, ... nodes."""
    return max((3 << level >> 1) - 2, 0)


@inline_int64_kernel
def _append_to_cache(balls: Balls, node: int, path: int) -> None:
    entry = balls.cache[balls.sizes.cache_count]
    entry.target, entry.path = node, path
    balls.sizes.cache_count += 1


@int64_kernel
def _search_shell(balls: Balls, source: int, level: int, node_count: int) -> None:
    """Cache what `level` adds to the ball around node `source`, by Dijkstra's algorithm."""
    keep_code_compact()
    sizes, heap, paths = balls.sizes, balls.heap, balls.node_paths
    if sizes.cache_count + 2 * node_count >= sizes.cache_capacity:
        sizes.cache_count = 1
        for index in range(_LEVEL_COUNT * node_count):
            balls.shells[index].start = 0
    shell = balls.shells[level * node_count + source]
    shell.start, shell.boundary_path = sizes.cache_count, INFINITE_PATH
    heap[1], heap_size, paths[source] = source, 1, 0
    balls.reached[0], reached_count, size = source, 1, 0
    while heap_size:
        node, path = heap[1] & LOW_HALF, heap[1] >> 32
        if path == paths[node] and size == _get_ball_size(level + 1):
            break
        _remove_first_key(heap, heap_size)
        heap_size -= 1
        if path != paths[node]:
            continue
        size += 1
        if size > _get_ball_size(level):
            _append_to_cache(balls, node, path)
        shell.boundary_path = min(shell.boundary_path, _join_paths(path, balls.boundary_arcs[node]))
        for index in range(balls.arc_offsets[node], balls.arc_offsets[node + 1]):
            target, extended = balls.arcs[index].target, _join_paths(path, balls.arcs[index].path)
            if extended < paths[target]:
                paths[target] = extended
                prefetch(balls.arcs, balls.arc_offsets[target])
                prefetch(balls.arcs, balls.arc_offsets[target] + LINE_LANES)
                prefetch(balls.boundary_arcs, target)
                heap_size += 1
                _push_key(heap, heap_size, extended << 32 | target)
                balls.reached[reached_count] = target
                reached_count += 1
    shell.reach = get_length(heap[1] >> 32 if heap_size else INFINITE_PATH)
    shell.middle = sizes.cache_count
    for index in range(1, heap_size + 1):
        node, path = heap[index] & LOW_HALF, heap[index] >> 32
        _append_to_cache(balls, node, path)
        sizes.cache_count -= path != paths[node]
    shell.stop = sizes.cache_count
    for index in range(reached_count):
        paths[balls.reached[index]] = INFINITE_PATH


@inline_int64_kernel
def _list_neighbors(balls: Balls, shell: Any) -> int:
    """List the vertices that cover a node of `shell` or its fringe, and return their count."""
    covered, covered_count, count = balls.reached, 0, 0
    for index in range(shell.start, shell.stop, LINE_LANES):
        prefetch(balls.cache, index)
    for index in range(shell.start, shell.stop):
        span, covered[covered_count] = balls.cover_lists[balls.cache[index].target], index
        prefetch(balls.covers, select_value(span.count > 0, span.start, 0))
        covered_count += span.count > 0
    for position in range(covered_count):
        entry = balls.cache[covered[position]]
        span, path = balls.cover_lists[entry.target], entry.path
        index, stop = hide_value(span.start), span.start + span.count
        while index < stop:
            other, joined = balls.covers[index].vertex, _join_paths(path, balls.covers[index].path)
            previous, balls.neighbors[count] = balls.vertex_paths[other], other
            count += previous == _NOT_FOUND
            balls.vertex_paths[other] = min(joined, previous)
            index = hide_value(index + 1)
    return count


@inline_int64_kernel
def _cover_node(state: State, balls: Balls, vertex: int, node: int, path: int) -> None:
    """A full list moves to twice the space, without the vertices that were removed."""
    span, covers = balls.cover_lists[node], balls.covers
    if span.count != 1 and not span.count & span.count - 1:
        start, count = balls.sizes.cover_count, 0
        balls.sizes.cover_count += max(2 * span.count, 2)
        if balls.sizes.cover_count > balls.sizes.cover_capacity:
            state.counters.search_budget = -1
            return
        for index in range(span.start, span.start + span.count):
            cover = covers[start + count]
            cover.vertex, cover.path = covers[index].vertex, covers[index].path
            count += balls.vertex_paths[cover.vertex] != _REMOVED
        span.start, span.count = start, count
    cover = covers[span.start + span.count]
    cover.vertex, cover.path = vertex, path
    span.count += 1


@inline_int64_kernel
def _add_overlapping_edges(state: State, balls: Balls, vertex: int, neighbor_count: int) -> None:
    paths, count = balls.vertex_paths, 0
    for index in range(state.lists[vertex].start, state.lists[vertex].stop):
        paths[state.candidates[index] & LOW_HALF] = _NOT_FOUND
    for index in range(neighbor_count):
        other = balls.neighbors[index]
        max_length = state.lists[vertex].max_radius + state.lists[other].max_radius
        is_added = (paths[other] < INFINITE_PATH) & (get_length(paths[other]) < max_length)
        paths[other] = select_value(is_added, paths[other], _NOT_FOUND)
        balls.neighbors[count] = other
        count += is_added
    for index in range(count):
        other = balls.neighbors[index]
        add_edge(state, vertex, other, paths[other])
        paths[other] = _NOT_FOUND


@inline_int64_kernel
def prefetch_ball(balls: Balls, node: int) -> None:
    """Start to load what `create_ball` reads."""
    prefetch(balls.cache, balls.shells[node].start)
    prefetch(balls.cache, balls.shells[node].start + LINE_LANES)
    prefetch(balls.cover_lists, node)


@inline_int64_kernel
def create_ball(state: State, balls: Balls, vertex: int, node: int) -> None:
    """Give a vertex at level 0 the ball of `node` alone, and its candidates."""
    balls.nodes[vertex], balls.vertex_paths[vertex] = node, _NOT_FOUND
    extend_ball(state, balls, vertex)


@inline_int64_kernel
def remove_ball(state: State, balls: Balls, vertex: int) -> None:
    """Remove the candidate edges of `vertex`, and keep later vertices from finding it."""
    balls.vertex_paths[vertex], span = _REMOVED, state.lists[vertex]
    while span.stop > span.start:
        span.stop -= 1
        other = state.lists[state.candidates[span.stop] & LOW_HALF]
        other.stop = index = other.stop - 1
        while state.candidates[index] & LOW_HALF != vertex:
            index -= 1
        state.candidates[index] = state.candidates[other.stop]


@int64_kernel
def extend_ball(state: State, balls: Balls, vertex: int) -> None:
    """Grow the ball of `vertex` by one level, and add the candidates that it then touches."""
    keep_code_compact()
    region, node_count = state.regions[vertex], state.counters.node_count
    shell, cache = balls.shells[region.level * node_count + balls.nodes[vertex]], balls.cache
    if not shell.start:
        _search_shell(balls, balls.nodes[vertex], region.level, node_count)
    prefetch(balls.shells, (region.level + 1) * node_count + balls.nodes[vertex])
    neighbor_count = _list_neighbors(balls, shell)
    for index in range(shell.start, shell.middle):
        _cover_node(state, balls, vertex, cache[index].target, cache[index].path)
    set_reach(state, vertex, shell.reach, shell.boundary_path)
    balls.boundary_paths[vertex] = shell.boundary_path
    region.level += 1
    _add_overlapping_edges(state, balls, vertex, neighbor_count)
