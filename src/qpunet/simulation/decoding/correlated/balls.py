"""Finds a shot's candidate edges under its own weights, for the trees of `decoding.matching`.

A vertex's *ball* covers every node that is nearer than its *frontier*, which sets its reach. If two
radii within their reaches overlap, their balls share a node or an arc joins them, and the ball that
grew later finds that. A ball starts as the vertex's own node.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.decoding.correlated.rows import (
    ARC_LANES,
    BOUNDARY_LANE,
    CONTINUATION_LANE,
    LANES,
    MAX_WEIGHT,
    view_rows,
)
from qpunet.simulation.decoding.matching import neighborhoods
from qpunet.simulation.decoding.matching.candidates import add_edge
from qpunet.simulation.decoding.matching.paths import (
    INFINITE_PATH,
    LABEL_BITS,
    LABEL_MASK,
    join_paths,
)
from qpunet.simulation.decoding.matching.state import (
    LIST_CAPACITY,
    LOW_HALF,
    State,
    map_pages,
    set_reach,
)
from qpunet.simulation.kernels.generic import implement_kernel
from qpunet.simulation.kernels.hints import keep_code_compact, keep_loops_rolled
from qpunet.simulation.kernels.intrinsics import cast_pointer, select_value
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel
from qpunet.simulation.kernels.lanes import create_gather, min_lanes
from qpunet.simulation.kernels.simd import (
    Vector,
    allocate_aligned,
    broadcast_short,
    convert,
    count_trailing_zeros,
    get_short_lane_indices,
    load_short,
    pack_mask,
    prefetch,
    select,
    store,
)
from qpunet.support.arrays import Array, ArrayBundle

_STEP = 8
"""How far beyond its frontier a ball grows at once, unless an eighth of its radius is more."""
_MAX_INITIAL_LIMIT = 20
"""Before the first matching, a ball grows halfway to its nearest candidate, but at most so far."""
_MAX_LIMIT = 1 << 22
_NO_ARC = (1 << 15) - 1
_LOOKAHEAD = 12
_BASE_COVER_BUDGET, _COVERS_PER_NODE, _COVERS_PER_VERTEX = 1 << 16, 8, 256

_COVER = np.dtype(
    [
        ("node", "i4"),
        ("vertex", "i4"),
        ("path", "i4"),  # from the vertex
        ("frontier", "i4"),  # the least distance through an arc that the ball has not followed
        ("next_at_node", "i4"),
        ("next_in_ball", "i4"),
        ("slot", "i4"),  # the last arc of `path`
        ("mark", "i4"),  # the node's, while the ball grows
    ]
)
_BALL = np.dtype(
    [
        ("nearest", "i8"),  # the least candidate
        ("last_cover", "i4"),
        ("boundary_path", "i4"),
        ("boundary_slot", "i4"),
        ("found_path", "i4"),  # from the growing ball, and otherwise INFINITE_PATH
    ]
)
_COUNTS = np.dtype([("cover_count", "i8"), ("cover_budget", "i8")])

_gather_marks = create_gather(LANES, ARC_LANES)


class Balls(NamedTuple):
    """The arrays of `rows.build_rows` under one shot's weights, and that shot's balls."""

    rows: Array
    next_rows: Array
    weights: Array  # uint8, by slot
    marks: Array  # int32, by node: its first cover or 0, or minus its cover in the growing ball
    covers: Array  # _COVER, from index 1. Vertex v covers its own node at v + 1.
    records: Array  # _BALL, by vertex
    queue: Array  # int32: covers, or vertices
    counts: Any  # _COUNTS


def allocate_balls(tables: ArrayBundle, max_vertex_count: int) -> Balls:
    """Return the memory for shots of up to `max_vertex_count` defects."""
    node_count = int(tables["node_ranges"][1])
    capacity = _BASE_COVER_BUDGET + _COVERS_PER_NODE * node_count + LANES
    capacity += _COVERS_PER_VERTEX * max_vertex_count
    weights = allocate_aligned(len(tables["slot_weights"]), np.uint8)
    weights[:] = tables["slot_weights"]
    return Balls(
        rows=view_rows(tables["rows"]),
        next_rows=tables["next_rows"],
        weights=weights,
        marks=np.zeros(node_count, np.int32),
        covers=map_pages(capacity * _COVER.itemsize).view(_COVER),
        records=np.zeros(max_vertex_count, _BALL),
        queue=map_pages(4 * capacity).view(np.int32),
        counts=np.zeros((), _COUNTS),
    )


@inline_int64_kernel
def _load_arc_weights(balls: Balls, row: int) -> Vector:
    weights = convert(load_short(balls.weights, row * LANES), np.int16) & MAX_WEIGHT
    return select(get_short_lane_indices(np.int16) < ARC_LANES, weights, _NO_ARC)


@inline_int64_kernel
def _get_arc_path(balls: Balls, row: int, lane: int) -> int:
    label = balls.rows[row].labels >> LABEL_BITS * lane & LABEL_MASK
    path: int = np.int64(balls.weights[row * LANES + lane]) << LABEL_BITS | label
    return path


@inline_int64_kernel
def _get_target(balls: Balls, node: int, row: int, lane: int) -> int:
    target: int = node + cast_pointer(balls.rows[row], np.int32)[lane]
    return target


@inline_int64_kernel
def _get_next_row(balls: Balls, row: int) -> int:
    return balls.next_rows[row] if balls.weights[row * LANES + CONTINUATION_LANE] else -1


@inline_int64_kernel
def _find_covered_lanes(balls: Balls, node: int, row: int) -> Any:
    marks = _gather_marks(balls.marks, node, cast_pointer(balls.rows[row], np.int32), 0)
    return np.int64(pack_mask(marks > 0))


@inline_int64_kernel
def _relax_boundary_edge(balls: Balls, record: Any, path: int, row: int) -> None:
    if balls.weights[row * LANES + BOUNDARY_LANE]:
        joined = join_paths(path, _get_arc_path(balls, row, BOUNDARY_LANE))
        if joined | LABEL_MASK < record.boundary_path:
            record.boundary_path, record.boundary_slot = joined, row * LANES + BOUNDARY_LANE


@inline_int64_kernel
def _add_candidate(state: State, balls: Balls, source: int, target: int, path: int) -> None:
    first, second = balls.records[source], balls.records[target]
    first.nearest = min(first.nearest, path << 32 | target)
    second.nearest = min(second.nearest, path << 32 | source)
    add_edge(state, source, target, path)


@inline_int64_kernel
def _create_ball(state: State, balls: Balls, vertex: int, node: int) -> None:
    """Only lower vertices have balls yet, so each edge between two defects is found once."""
    cover, record, span = balls.covers[vertex + 1], balls.records[vertex], state.lists[vertex]
    span.start = span.stop = vertex * LIST_CAPACITY
    record.nearest, record.last_cover = INFINITE_PATH << 32, vertex + 1
    record.boundary_path = record.found_path = INFINITE_PATH
    row, frontier = node, MAX_WEIGHT
    while row >= 0:
        frontier = min(frontier, min_lanes(_load_arc_weights(balls, row)))
        _relax_boundary_edge(balls, record, 0, row)
        lanes = _find_covered_lanes(balls, node, row)
        while lanes:
            lane, lanes = count_trailing_zeros(lanes), lanes & lanes - 1
            target = balls.marks[_get_target(balls, node, row, lane)] - 1
            _add_candidate(state, balls, vertex, target, _get_arc_path(balls, row, lane))
        row = _get_next_row(balls, row)
    cover.node, cover.vertex, cover.frontier = node, vertex, frontier
    cover.path = cover.next_at_node = cover.next_in_ball = 0
    balls.marks[node] = vertex + 1
    set_reach(state, vertex, 2 * frontier, record.boundary_path)


@int64_kernel
def create_balls(state: State, balls: Balls, defects: Array, start: int, stop: int) -> None:
    """Start the shot of `defects[start:stop]`, and leave `state` as `collect_candidates` does."""
    keep_code_compact()
    counters, counts, vertex_count = state.counters, balls.counts, stop - start
    counters.vertex_count, counters.candidate_count = vertex_count, vertex_count * LIST_CAPACITY
    counts.cover_count = vertex_count + 1
    counts.cover_budget = _BASE_COVER_BUDGET + _COVERS_PER_NODE * counters.node_count
    counts.cover_budget += _COVERS_PER_VERTEX * vertex_count
    for vertex in range(vertex_count):
        upcoming_node = defects[min(start + vertex + _LOOKAHEAD, stop - 1)]
        prefetch(balls.rows, upcoming_node)
        prefetch(balls.weights, upcoming_node * LANES)
        prefetch(state.candidates, (vertex + _LOOKAHEAD) * LIST_CAPACITY)
        _create_ball(state, balls, vertex, defects[start + vertex])
    for vertex in range(vertex_count):
        distance = balls.records[vertex].nearest >> 32 + LABEL_BITS
        limit = min(distance + 1 >> 1, _MAX_INITIAL_LIMIT)
        if 2 * limit > state.lists[vertex].reach:
            grow_ball(state, balls, vertex, limit)
    nearest = cast_pointer(state.matches, np.int64)
    store(nearest, vertex_count, broadcast_short(0))
    for vertex in range(vertex_count):
        own = np.int64(state.lists[vertex].max_radius) << 32 + LABEL_BITS | vertex
        candidate = balls.records[vertex].nearest
        is_within = candidate >> 32 + LABEL_BITS <= state.lists[vertex].max_radius
        nearest[vertex] = select_value(is_within, candidate, own)


@inline_int64_kernel
def remove_balls(balls: Balls) -> None:
    """End a shot, even one that exceeded a budget while a ball grew."""
    for index in range(1, balls.counts.cover_count):
        balls.marks[balls.covers[index].node] = 0


@inline_int64_kernel
def _follow_arc(balls: Balls, source: Any, row: int, lane: int, queue_stop: int) -> int:
    """Cover the arc's target or shorten its path, queue it if so, and return the queue's end."""
    node = _get_target(balls, source.node, row, lane)
    path, mark = join_paths(source.path, _get_arc_path(balls, row, lane)), balls.marks[node]
    if mark >= 0:
        prefetch(balls.rows, node)
        cover = balls.covers[balls.counts.cover_count]
        cover.node, cover.mark = node, mark
        mark = balls.marks[node] = -balls.counts.cover_count
        balls.counts.cover_count += 1
    elif path | LABEL_MASK >= balls.covers[-mark].path:
        return queue_stop
    cover = balls.covers[-mark]
    cover.path, cover.slot, balls.queue[queue_stop] = path, row * LANES + lane, -mark
    return queue_stop + 1


@inline_int64_kernel
def _search_ball(state: State, balls: Balls, vertex: int, limit: int) -> None:
    """Mark the ball's nodes, and cover all below `limit`. Paths are corrected without a heap."""
    index, queue_stop, position = balls.records[vertex].last_cover, 0, 0
    while index:
        cover = balls.covers[index]
        cover.mark, balls.marks[cover.node] = balls.marks[cover.node], -index
        balls.queue[queue_stop], index = index, cover.next_in_ball
        queue_stop += cover.frontier < limit
        state.counters.search_budget -= 1
    while position < queue_stop:
        cover = balls.covers[balls.queue[position]]
        row, distance, least = cover.node, cover.path >> LABEL_BITS, _NO_ARC
        while row >= 0:
            if max(queue_stop, balls.counts.cover_count) > balls.counts.cover_budget:
                state.counters.search_budget = -1
                return
            weights = _load_arc_weights(balls, row)
            is_followed = weights < min(limit - distance, _NO_ARC)
            least = min(least, min_lanes(select(is_followed, _NO_ARC, weights)))
            lanes: Any = np.int64(pack_mask(is_followed))
            while lanes:
                lane, lanes = count_trailing_zeros(lanes), lanes & lanes - 1
                queue_stop = _follow_arc(balls, cover, row, lane, queue_stop)
            row = _get_next_row(balls, row)
        cover.frontier = select_value(least == _NO_ARC, _MAX_LIMIT, distance + least)
        position += 1
    state.counters.search_budget -= position


@inline_int64_kernel
def _list_neighbors(state: State, balls: Balls, index: int, path: int, count: int) -> int:
    """Queue the vertices of the covers from `index` on, and return their new count."""
    while index:
        cover = balls.covers[index]
        record = balls.records[cover.vertex]
        balls.queue[count] = cover.vertex
        count += record.found_path == INFINITE_PATH
        record.found_path = min(record.found_path, join_paths(path, cover.path))
        index = cover.next_at_node
        state.counters.search_budget -= 1
    return count


@inline_int64_kernel
def _add_shorter_edges(state: State, balls: Balls, vertex: int, neighbor_count: int) -> None:
    for index in range(
        state.lists[vertex].start, state.lists[vertex].stop if neighbor_count else 0
    ):
        record = balls.records[state.candidates[index] & LOW_HALF]
        is_known = state.candidates[index] >> 32 <= record.found_path | LABEL_MASK
        record.found_path = select_value(is_known, INFINITE_PATH, record.found_path)
    for index in range(neighbor_count):
        record = balls.records[balls.queue[index]]
        if record.found_path != INFINITE_PATH:
            _add_candidate(state, balls, vertex, balls.queue[index], record.found_path)
            record.found_path = INFINITE_PATH


@int64_kernel
def grow_ball(state: State, balls: Balls, vertex: int, limit: int) -> None:
    """Cover every node whose distance from `vertex` is below `limit`, and add the candidates."""
    keep_code_compact()
    record, first_new, neighbor_count = balls.records[vertex], balls.counts.cover_count, 0
    if limit >= _MAX_LIMIT:
        state.counters.search_budget = -1
    if state.counters.search_budget >= 0:
        _search_ball(state, balls, vertex, limit)
    if state.counters.search_budget < 0:
        return
    for index in range(first_new, balls.counts.cover_count):
        cover = balls.covers[index]
        row = node = cover.node
        neighbor_count = _list_neighbors(state, balls, cover.mark, cover.path, neighbor_count)
        while row >= 0:
            _relax_boundary_edge(balls, record, cover.path, row)
            lanes = _find_covered_lanes(balls, node, row)
            while lanes:
                lane, lanes = count_trailing_zeros(lanes), lanes & lanes - 1
                path = join_paths(cover.path, _get_arc_path(balls, row, lane))
                mark = balls.marks[_get_target(balls, node, row, lane)]
                neighbor_count = _list_neighbors(state, balls, mark, path, neighbor_count)
            row = _get_next_row(balls, row)
        cover.vertex, cover.next_at_node, cover.mark = vertex, cover.mark, index
        cover.next_in_ball, record.last_cover = record.last_cover, index
    index, frontier = record.last_cover, limit + MAX_WEIGHT
    while index:
        cover = balls.covers[index]
        balls.marks[cover.node], frontier = cover.mark, min(frontier, cover.frontier)
        index = cover.next_in_ball
    set_reach(state, vertex, 2 * frontier, record.boundary_path)
    _add_shorter_edges(state, balls, vertex, neighbor_count)


@inline_int64_kernel
def find_cover(balls: Balls, vertex: int, node: int) -> Any:
    """Return the cover of a `node` that is in the ball of `vertex`."""
    keep_loops_rolled()
    index = balls.marks[node]
    while balls.covers[index].vertex != vertex:
        index = balls.covers[index].next_at_node
    return balls.covers[index]


@implement_kernel(neighborhoods.extend_reach, Balls)
@inline_int64_kernel
def _extend_reach(state: State, balls: Balls, vertex: int) -> None:
    frontier = state.lists[vertex].reach >> 1
    grow_ball(state, balls, vertex, frontier + max(_STEP, frontier >> 3))
    state.regions[vertex].level += 1


@implement_kernel(neighborhoods.prefetch_extension, Balls)
@inline_int64_kernel
def _prefetch_extension(state: State, balls: Balls, vertex: int) -> None:
    prefetch(balls.rows, balls.covers[vertex + 1].node)


@implement_kernel(neighborhoods.get_boundary_path, Balls)
@inline_int64_kernel
def _get_boundary_path(state: State, balls: Balls, vertex: int) -> int:
    path: int = balls.records[vertex].boundary_path
    return path
