"""Finds the candidate edges between defects that appear and disappear one at a time.

A vertex's *ball* is the nodes nearest to it, and its reach is the length of the path to the first
node outside. Each node lists the vertices whose balls cover it. If two radii within their reaches
overlap, an arc of the shortest path joins the two balls, and the ball that grew later finds it.
Unlike the matcher's tables, this needs no preparation, so the edge weights can change often.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.decoding.matching.candidates import add_edge
from qpunet.decoding.matching.paths import ARC, INFINITE_PATH
from qpunet.decoding.matching.paths import LABEL_MASK as LABEL_MASK
from qpunet.decoding.matching.state import LOW_HALF, State, get_length, set_reach
from qpunet.kernels.hints import keep_code_compact
from qpunet.kernels.jit import inline_int64_kernel, int64_kernel

_REMOVED, _NOT_FOUND = -1, (1 << 31) - 1
_LEVEL_COUNT = 26

_COVER = np.dtype([("vertex", "i4"), ("path", "i4"), ("next", "i4")])
_SHELL = np.dtype([(name, "i4") for name in ("start", "middle", "stop", "reach", "boundary_path")])
"""What one level adds to a ball. `cache[start:middle]` are its nodes, and `cache[middle:stop]` the
nodes to which their arcs give shorter paths. `start` is 0 until the first search."""
_SIZES = np.dtype(
    [(name, "i8") for name in ("cover_count", "cover_capacity", "cache_count", "cache_capacity")]
)
_MIN_CAPACITY = 1 << 22


class Balls(NamedTuple):
    """The detector graph, and the balls of the vertices in it."""

    arc_offsets: Array  # int32[nodes + 1]
    arcs: Array  # ARC
    boundary_arcs: Array  # int32, by node: the path of its boundary edge, or INFINITE_PATH
    nodes: Array  # int32, by vertex
    boundary_paths: Array  # int32, by vertex: the shortest through its ball
    first_covers: Array  # int32, by node: an index into `covers`, or 0
    covers: Array  # _COVER: linked lists, from index 1
    shells: Array  # _SHELL[_LEVEL_COUNT, nodes]
    cache: Array  # ARC, from index 1
    heap: Array  # int64: path << 32 | node
    relaxed: Array  # int64: every key that a search has pushed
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
    capacity = _MIN_CAPACITY + 16 * node_count
    return Balls(
        np.searchsorted(ends.ravel()[order], np.arange(node_count + 1)).astype(np.int32),
        arcs,
        boundary_arcs,
        nodes=np.empty(vertex_count, np.int32),
        boundary_paths=np.empty(vertex_count, np.int32),
        first_covers=np.zeros(node_count, np.int32),
        covers=np.empty(capacity, _COVER),
        shells=np.zeros((_LEVEL_COUNT, node_count), _SHELL),
        cache=np.empty(capacity, ARC),
        heap=np.empty(len(arcs) + 2, np.int64),
        relaxed=np.empty(len(arcs), np.int64),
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
    size = relaxed_count = inner_count = 0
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
                heap_size += 1
                _push_key(heap, heap_size, extended << 32 | target)
                balls.relaxed[relaxed_count] = extended << 32 | target
                relaxed_count += 1
        if size <= _get_ball_size(level):
            inner_count = relaxed_count
    shell.reach = get_length(heap[1] >> 32 if heap_size else INFINITE_PATH)
    shell.middle = sizes.cache_count
    for index in range(relaxed_count):
        node, path = balls.relaxed[index] & LOW_HALF, balls.relaxed[index] >> 32
        if path == paths[node]:
            paths[node] = INFINITE_PATH
            if index >= inner_count:
                _append_to_cache(balls, node, path)
    paths[source], shell.stop = INFINITE_PATH, sizes.cache_count


@inline_int64_kernel
def _list_neighbors(balls: Balls, node: int, path: int, count: int) -> int:
    """Append the vertices that cover `node`, and return their new count."""
    position, previous = balls.first_covers[node], 0
    while position:
        cover = balls.covers[position]
        other, joined = cover.vertex, _join_paths(path, cover.path)
        if balls.vertex_paths[other] != _REMOVED:
            previous = position
            balls.neighbors[count] = other
            count += balls.vertex_paths[other] == _NOT_FOUND
            balls.vertex_paths[other] = min(joined, balls.vertex_paths[other])
        elif previous:
            balls.covers[previous].next = cover.next
        else:
            balls.first_covers[node] = cover.next
        position = cover.next
    return count


@inline_int64_kernel
def _cover_node(balls: Balls, vertex: int, node: int, path: int) -> None:
    cover = balls.covers[balls.sizes.cover_count]
    cover.vertex, cover.path, cover.next = vertex, path, balls.first_covers[node]
    balls.first_covers[node] = balls.sizes.cover_count
    balls.sizes.cover_count += 1


@inline_int64_kernel
def _add_shorter_edges(state: State, balls: Balls, vertex: int, neighbor_count: int) -> None:
    for index in range(state.lists[vertex].start, state.lists[vertex].stop):
        other, path = state.candidates[index] & LOW_HALF, state.candidates[index] >> 32
        if path <= balls.vertex_paths[other]:
            balls.vertex_paths[other] = _NOT_FOUND
    for index in range(neighbor_count):
        other = balls.neighbors[index]
        if balls.vertex_paths[other] < INFINITE_PATH:
            add_edge(state, vertex, other, balls.vertex_paths[other])
        balls.vertex_paths[other] = _NOT_FOUND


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
    region, node_count, neighbor_count = state.regions[vertex], state.counters.node_count, 0
    if balls.sizes.cover_count + node_count >= balls.sizes.cover_capacity:
        state.counters.search_budget = -1
        return
    shell, cache = balls.shells[region.level * node_count + balls.nodes[vertex]], balls.cache
    if not shell.start:
        _search_shell(balls, balls.nodes[vertex], region.level, node_count)
    for index in range(shell.middle, shell.stop):
        neighbor_count = _list_neighbors(
            balls, cache[index].target, cache[index].path, neighbor_count
        )
    for index in range(shell.start, shell.middle):
        _cover_node(balls, vertex, cache[index].target, cache[index].path)
    set_reach(state, vertex, shell.reach, shell.boundary_path)
    balls.boundary_paths[vertex] = shell.boundary_path
    region.level += 1
    _add_shorter_edges(state, balls, vertex, neighbor_count)
