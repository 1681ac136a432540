"""Finds the candidate edges between defects, which keeps invariant 4 of the state module.

The near rows give the first edges. A vertex whose radius arrives at its reach gets the next level
of far rows, and after the last level the results of ever larger graph searches.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.decoding.matching import neighborhoods
from qpunet.simulation.decoding.matching.paths import (
    INFINITE_DISTANCE,
    INFINITE_PATH,
    LABEL_BITS,
    LABEL_MASK,
    NO_NODE,
    find_nearest,
)
from qpunet.simulation.decoding.matching.state import (
    BASE_CANDIDATE_BUDGET,
    CANDIDATE_BUDGET_PER_VERTEX,
    LIST_CAPACITY,
    LOOKAHEAD,
    LOW_HALF,
    State,
    Syndrome,
    set_reach,
)
from qpunet.simulation.decoding.matching.tables import (
    NEAR_ROW_SIZE,
    ROW_SIZE,
    ROWS_PER_LEVEL,
    count_tabulated_nodes,
)
from qpunet.simulation.kernels.generic import implement_kernel
from qpunet.simulation.kernels.hints import keep_code_compact, keep_loops_rolled
from qpunet.simulation.kernels.intrinsics import cast_pointer, select_value
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel, leaf_kernel
from qpunet.simulation.kernels.lanes import (
    compress_lanes,
    compress_words,
    count_set_bits,
    create_gather,
    get_upper_lanes,
    has_avx512,
    join_words,
)
from qpunet.simulation.kernels.simd import (
    LINE_LANES,
    SHORT_LANES,
    Vector,
    allocate_aligned,
    broadcast_short,
    convert,
    count_trailing_zeros,
    get_lane,
    get_short_lane_indices,
    load_line,
    load_short,
    pack_mask,
    prefetch,
    store,
)
from qpunet.support.arrays import Array

_BLOCK_VERTEX_COUNT = LOOKAHEAD
"""Three short loops run over each block, while the rows of the next one arrive."""
_LIST_LOOKAHEAD = 16
_COLUMN_BITS = 4

_gather_near_row = create_gather(SHORT_LANES, NEAR_ROW_SIZE)
_gather_far_row = create_gather(SHORT_LANES, ROW_SIZE)


class NearEdges(NamedTuple):
    """The working memory of `collect_candidates`, for one block of vertices."""

    row_vertices: Array  # int32, by vertex and column: the items of `Syndrome.vertices`
    indices: Array  # int16, by edge: its index in the block's lists
    entries: Array  # int64, by edge: the candidate for the list of its lower vertex
    positions: Array  # int32, by edge: the index in `State.candidates` for that entry


def allocate_near_edges() -> NearEdges:
    """Return the memory for any shot."""
    size = _BLOCK_VERTEX_COUNT * SHORT_LANES
    return NearEdges(*(allocate_aligned(size, t) for t in (np.int32, np.int16, np.int64, np.int32)))


@leaf_kernel
def _grow_list(candidates: Any, counters: Any, span: Any) -> None:
    """Move a list to twice the space if it is full. Capacities are powers of two."""
    keep_code_compact()
    count, start = span.stop - span.start, counters.candidate_count
    if count & (count - 1):
        return
    budget = BASE_CANDIDATE_BUDGET + CANDIDATE_BUDGET_PER_VERTEX * counters.vertex_count
    if start + 2 * count > budget:
        counters.search_budget = -1
        span.stop = span.start
        return
    for index in range(count):
        candidates[start + index] = candidates[span.start + index]
    span.start, span.stop = start, start + count
    counters.candidate_count += 2 * count


@inline_int64_kernel
def _append_candidate(state: State, vertex: int, candidate: int) -> None:
    span = state.lists[vertex]
    index = span.stop
    span.stop = index + 1
    state.candidates[index] = candidate
    if (index + 1) % LIST_CAPACITY == 0:
        _grow_list(state.candidates, state.counters, span)


@inline_int64_kernel
def add_edge(state: State, source: int, target: int, path: int) -> None:
    _append_candidate(state, source, path << 32 | target)
    _append_candidate(state, target, path << 32 | source)


@inline_int64_kernel
def _scan_near_row(syndrome: Syndrome, vertex: int, vertex_base: int) -> Vector:
    """Return the items of `syndrome.vertices` for a near row, and then add `vertex` to them."""
    node, upcoming_node = syndrome.nodes[vertex], syndrome.nodes[vertex + LOOKAHEAD]
    rows = syndrome.tables.near_rows
    prefetch(rows, upcoming_node)
    prefetch(syndrome.vertices, upcoming_node)
    vertices = _gather_near_row(syndrome.vertices, node, cast_pointer(rows[node], np.int16), 0)
    syndrome.vertices[node] = vertex_base + vertex
    return vertices


@int64_kernel
def _gather_near_rows(
    state: State, syndrome: Syndrome, edges: NearEdges, first: int, stop: int
) -> None:
    """Fill `edges.row_vertices`. Only processors without AVX-512 gain from this separate loop."""
    keep_code_compact()
    vertex_base = state.counters.vertex_base
    for vertex in range(first, stop):
        vertices = _scan_near_row(syndrome, vertex, vertex_base)
        store(edges.row_vertices, (vertex - first) * SHORT_LANES, vertices)


@inline_int64_kernel
def _append_defects(candidates: Array, stop: int, targets: Vector, row: Any, column: int) -> int:
    """Append the non-negative `targets` of 8 columns at index `stop`, and return the new `stop`."""
    mask: Any = np.int64(pack_mask(targets < 0)) ^ 0xFF
    paths = convert(load_line(cast_pointer(row, np.int16), SHORT_LANES + column), np.int32) & 0xFFFF
    store(candidates, stop, compress_words(max(targets, 0), paths, mask))
    new_stop: int = stop + count_set_bits(mask)
    return new_stop


@inline_int64_kernel
def _store_defects(candidates: Array, start: int, targets: Vector, row: Any) -> tuple[int, int]:
    """Like `_append_defects` for a whole row, with AVX-512. Also return the first candidate."""
    is_defect = targets >= 0
    paths = convert(load_short(cast_pointer(row, np.int16), SHORT_LANES), np.int32) & 0xFFFF
    targets = compress_lanes(targets, is_defect, broadcast_short(np.int32(0)))
    paths = compress_lanes(paths, is_defect, broadcast_short(np.int32(INFINITE_PATH)))
    words, count = join_words(targets, paths), count_set_bits(pack_mask(is_defect))
    store(candidates, start, words)
    if count > LINE_LANES:
        upper_words = join_words(get_upper_lanes(targets, targets), get_upper_lanes(paths, paths))
        store(candidates, start + LINE_LANES, upper_words)
    return start + count, get_lane(words, 0)


@int64_kernel
def _start_lists(state: State, syndrome: Syndrome, edges: NearEdges, first: int, stop: int) -> int:
    """Start each vertex's list with the defects of its near row, and return their total."""
    keep_code_compact()
    vertex_base, nearest = state.counters.vertex_base, cast_pointer(state.matches, np.int64)
    edge_count, indices = 0, get_short_lane_indices(np.int16)
    for vertex in range(first, stop):
        row = syndrome.tables.near_rows[syndrome.nodes[vertex]]
        reach, limit, start = row.reach, row.limit, vertex * LIST_CAPACITY
        prefetch(state.candidates, start + _LIST_LOOKAHEAD * LIST_CAPACITY)
        prefetch(state.candidates, start + _LIST_LOOKAHEAD * LIST_CAPACITY + LINE_LANES)
        if has_avx512():
            targets = _scan_near_row(syndrome, vertex, vertex_base) - vertex_base
            end, least = _store_defects(state.candidates, start, targets, row)
        else:
            offset = (vertex - first) * SHORT_LANES
            low = load_line(edges.row_vertices, offset) - vertex_base
            high = load_line(edges.row_vertices, offset + LINE_LANES) - vertex_base
            end = _append_defects(state.candidates, start, low, row, 0)
            end = _append_defects(state.candidates, end, high, row, LINE_LANES)
            least = select_value(end > start, state.candidates[start], INFINITE_PATH << 32)
        store(edges.indices, edge_count, indices)
        edge_count, indices = edge_count + end - start, indices + LIST_CAPACITY
        span = cast_pointer(state.lists[vertex], np.int64)
        span[0], span[1] = end << 32 | start, limit >> LABEL_BITS << 32 | reach
        nearest[vertex] = min(least, limit << 32 | vertex)
    return edge_count


@int64_kernel
def _add_reverse_edges(state: State, edges: NearEdges, first: int, edge_count: int) -> None:
    """Append the edges of the block that starts at vertex `first` to their lower vertices' lists.

    The entries are stored in a second loop. A store whose address comes from `span.stop` would
    delay the next load of one.
    """
    keep_code_compact()
    nearest, stop = cast_pointer(state.matches, np.int64), 0
    while stop < edge_count:
        start, is_full, span = stop, False, state.lists[first]
        while stop < edge_count and not is_full:
            index = first * LIST_CAPACITY + edges.indices[stop]
            target = state.candidates[index] & LOW_HALF
            entry = edges.entries[stop] = state.candidates[index] - target + index // LIST_CAPACITY
            nearest[target], span = min(nearest[target], entry), state.lists[target]
            position = edges.positions[stop] = span.stop
            span.stop, is_full, stop = position + 1, (position + 1) % LIST_CAPACITY == 0, stop + 1
        for edge in range(start, stop):
            state.candidates[edges.positions[edge]] = edges.entries[edge]
        if is_full:
            _grow_list(state.candidates, state.counters, span)


@inline_int64_kernel
def collect_candidates(state: State, syndrome: Syndrome, edges: NearEdges) -> None:
    """Fill `state.lists` from the near rows.

    `state.matches` gets each vertex's least candidate. Where that is farther than the maximum
    radius, it gets the vertex itself at that distance.
    """
    keep_loops_rolled()
    state.counters.candidate_count = state.counters.vertex_count * LIST_CAPACITY
    vertex_count, nearest = state.counters.vertex_count, cast_pointer(state.matches, np.int64)
    store(nearest, vertex_count, broadcast_short(0))
    for first in range(0, vertex_count, _BLOCK_VERTEX_COUNT):
        stop = min(first + _BLOCK_VERTEX_COUNT, vertex_count)
        if not has_avx512():
            _gather_near_rows(state, syndrome, edges, first, stop)
        _add_reverse_edges(state, edges, first, _start_lists(state, syndrome, edges, first, stop))


@inline_int64_kernel
def _get_first_far_row(state: State, syndrome: Syndrome, vertex: int) -> int:
    index: int = state.regions[vertex].level * state.counters.node_count + syndrome.nodes[vertex]
    return index * ROWS_PER_LEVEL


@implement_kernel(neighborhoods.get_boundary_path, Syndrome)
@inline_int64_kernel
def _get_boundary_path(state: State, syndrome: Syndrome, vertex: int) -> int:
    label: int = syndrome.tables.near_rows[syndrome.nodes[vertex]].limit & LABEL_MASK
    return int(state.lists[vertex].max_radius) >> 1 << LABEL_BITS | label


@implement_kernel(neighborhoods.prefetch_extension, Syndrome)
@inline_int64_kernel
def prefetch_far_rows(state: State, syndrome: Syndrome, vertex: int) -> None:
    """Start to load what `extend_reach` will read."""
    for number in range(ROWS_PER_LEVEL):
        prefetch(syndrome.tables.far_rows, _get_first_far_row(state, syndrome, vertex) + number)


@inline_int64_kernel
def _add_far_edge(state: State, vertex: int, target: int, path: int) -> None:
    """Add the edge from `vertex` to `target`, unless the reach of `target` covers it."""
    if path >> LABEL_BITS >= state.lists[target].reach:
        add_edge(state, vertex, target, path)


@inline_int64_kernel
def _extend_by_rows(state: State, syndrome: Syndrome, vertex: int) -> None:
    node, rows = syndrome.nodes[vertex], syndrome.tables.far_rows
    first_row, vertex_base = _get_first_far_row(state, syndrome, vertex), state.counters.vertex_base
    hits = 0
    for number in range(ROWS_PER_LEVEL):
        offsets = cast_pointer(rows[first_row + number], np.int16)
        targets = _gather_far_row(syndrome.vertices, node, offsets, 0) - vertex_base
        mask: Any = np.int64(pack_mask((targets >= 0) & ~(targets == vertex)))
        hits |= mask << number * SHORT_LANES
    while hits:
        bit, hits = count_trailing_zeros(hits), hits & hits - 1
        row, column = rows[first_row + (bit >> _COLUMN_BITS)], bit & SHORT_LANES - 1
        target = syndrome.vertices[node + row.offsets[column]] - vertex_base
        _add_far_edge(state, vertex, target, row.paths[column])
    span, row = state.lists[vertex], rows[first_row + ROWS_PER_LEVEL - 1]
    span.reach, span.max_radius = row.reach, row.limit >> LABEL_BITS


@inline_int64_kernel
def _extend_by_search(state: State, syndrome: Syndrome, vertex: int) -> None:
    reach, results = state.lists[vertex].reach, syndrome.search.results
    if reach == INFINITE_DISTANCE:
        state.counters.search_budget = -1
        return
    level_count = state.counters.level_count
    max_count = count_tabulated_nodes(level_count) << (
        state.regions[vertex].level - level_count + 1
    )
    count = find_nearest(
        syndrome.graph, syndrome.search, syndrome.nodes[vertex], max_count, NO_NODE
    )
    state.counters.search_budget -= count
    for index in range(count):
        target = syndrome.vertices[results[index].target] - state.counters.vertex_base
        if results[index].path >> LABEL_BITS >= reach and target >= 0:
            _add_far_edge(state, vertex, target, results[index].path)
    reach = results[count - 1].path >> LABEL_BITS if count == max_count else INFINITE_DISTANCE
    set_reach(state, vertex, reach, syndrome.graph.boundary_paths[syndrome.nodes[vertex]])


@implement_kernel(neighborhoods.extend_reach, Syndrome)
@int64_kernel
def extend_reach(state: State, syndrome: Syndrome, vertex: int) -> None:
    """Add the next candidates of `vertex`. Its reach grows unless they are all equally far."""
    keep_code_compact()
    if state.regions[vertex].level < state.counters.level_count:
        _extend_by_rows(state, syndrome, vertex)
    else:
        _extend_by_search(state, syndrome, vertex)
    state.regions[vertex].level += 1
