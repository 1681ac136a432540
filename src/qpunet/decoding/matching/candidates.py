"""Finds the candidate edges between defects, which keeps invariant 4 of the state module.

Every vertex starts with the defects in its near row. One whose radius arrives at its reach gets the
next level of far rows, and after the last level the results of ever larger graph searches.
"""

from typing import Any

from qpunet.decoding.matching.paths import INFINITE_DISTANCE, LABEL_BITS, NO_NODE, find_nearest
from qpunet.decoding.matching.state import (
    BASE_CANDIDATE_BUDGET,
    CANDIDATE_BUDGET_PER_VERTEX,
    LIST_CAPACITY,
    LOOKAHEAD,
    NEVER,
    State,
    Syndrome,
    prefetch_vertex,
)
from qpunet.decoding.matching.tables import ROW_SIZE, ROWS_PER_LEVEL, count_tabulated_nodes
from qpunet.kernels.hints import keep_code_compact
from qpunet.kernels.jit import inline_int64_kernel, leaf_kernel
from qpunet.kernels.simd import count_trailing_zeros, prefetch

_PREFETCH_DISTANCE = 24
_COLUMN_BITS = 4
_MASKS_PER_WORD = 64 >> _COLUMN_BITS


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
    span.stop, span.nearest = index + 1, min(span.nearest, candidate)
    state.candidates[index] = candidate
    if (index + 1) % LIST_CAPACITY == 0:
        _grow_list(state.candidates, state.counters, span)


@inline_int64_kernel
def add_edge(state: State, source: int, target: int, path: int) -> None:
    _append_candidate(state, source, path << 32 | target)
    _append_candidate(state, target, path << 32 | source)


@inline_int64_kernel
def _scan_row(syndrome: Syndrome, row: Any, node: int) -> int:
    """Return a mask of the columns of `row` that are defects."""
    mask = 0
    for column in range(ROW_SIZE - 1, -1, -1):
        mask = 2 * mask + syndrome.is_defect[node + row.offsets[column]]
    column_mask: int = row.column_mask
    return mask & column_mask


@inline_int64_kernel
def _pop_hit(hits: int) -> tuple[int, int, int]:
    """Return the row number and column of the first bit of joined masks, and the other bits."""
    bit = count_trailing_zeros(hits)
    return bit >> _COLUMN_BITS, bit & (1 << _COLUMN_BITS) - 1, hits & hits - 1


@leaf_kernel
def collect_candidates(state: State, syndrome: Syndrome) -> None:
    """Set each vertex's list, nearest candidate, reach and boundary path from the near rows."""
    keep_code_compact()
    vertex_count = state.counters.vertex_count
    nodes, rows = syndrome.nodes, syndrome.tables.near_rows
    state.counters.candidate_count = vertex_count * LIST_CAPACITY
    for vertex in range(vertex_count):
        span = state.lists[vertex]
        span.start = span.stop = vertex * LIST_CAPACITY
        span.nearest = NEVER << 32 | vertex
    for first in range(0, vertex_count, _MASKS_PER_WORD):
        hits = 0
        for vertex in range(first, min(first + _MASKS_PER_WORD, vertex_count)):
            prefetch(rows, nodes[min(vertex + _PREFETCH_DISTANCE, vertex_count - 1)])
            if vertex + LOOKAHEAD < vertex_count:
                prefetch_vertex(state, syndrome, vertex + LOOKAHEAD)
            row = rows[nodes[vertex]]
            state.regions[vertex].reach = row.reach
            state.regions[vertex].boundary_path = row.boundary_path
            hits |= _scan_row(syndrome, row, nodes[vertex]) << (vertex - first << _COLUMN_BITS)
        while hits:
            number, column, hits = _pop_hit(hits)
            node = nodes[first + number]
            target = syndrome.vertices[node + rows[node].offsets[column]]
            add_edge(state, first + number, target, rows[node].paths[column])


@inline_int64_kernel
def _get_first_far_row(state: State, syndrome: Syndrome, vertex: int) -> int:
    index: int = state.regions[vertex].level * state.counters.node_count + syndrome.nodes[vertex]
    return index * ROWS_PER_LEVEL


@inline_int64_kernel
def prefetch_far_rows(state: State, syndrome: Syndrome, vertex: int) -> None:
    """Start to load what `extend_reach` will read."""
    for number in range(ROWS_PER_LEVEL):
        prefetch(syndrome.tables.far_rows, _get_first_far_row(state, syndrome, vertex) + number)


@inline_int64_kernel
def _add_far_edge(state: State, syndrome: Syndrome, vertex: int, node: int, path: int) -> None:
    """Add the edge from `vertex` to the defect at `node`, unless that defect's reach covers it."""
    target = syndrome.vertices[node]
    if path >> LABEL_BITS >= state.regions[target].reach:
        add_edge(state, vertex, target, path)


@inline_int64_kernel
def _extend_by_rows(state: State, syndrome: Syndrome, vertex: int) -> None:
    node, rows = syndrome.nodes[vertex], syndrome.tables.far_rows
    first_row = _get_first_far_row(state, syndrome, vertex)
    hits = 0
    for number in range(ROWS_PER_LEVEL):
        hits |= _scan_row(syndrome, rows[first_row + number], node) << (number << _COLUMN_BITS)
    while hits:
        number, column, hits = _pop_hit(hits)
        row = rows[first_row + number]
        _add_far_edge(state, syndrome, vertex, node + row.offsets[column], row.paths[column])
    state.regions[vertex].reach = rows[first_row + ROWS_PER_LEVEL - 1].reach


@inline_int64_kernel
def _extend_by_search(state: State, syndrome: Syndrome, vertex: int) -> None:
    region, results = state.regions[vertex], syndrome.search.results
    if region.reach == INFINITE_DISTANCE:
        state.counters.search_budget = -1
        return
    level_count = state.counters.level_count
    max_count = count_tabulated_nodes(level_count) << (region.level - level_count + 1)
    count = find_nearest(
        syndrome.graph, syndrome.search, syndrome.nodes[vertex], max_count, NO_NODE
    )
    state.counters.search_budget -= count
    for index in range(count):
        node, path = results[index].target, results[index].path
        if path >> LABEL_BITS >= region.reach and syndrome.is_defect[node]:
            _add_far_edge(state, syndrome, vertex, node, path)
    region.reach = (
        results[count - 1].path >> LABEL_BITS if count == max_count else INFINITE_DISTANCE
    )


@leaf_kernel
def extend_reach(state: State, syndrome: Syndrome, vertex: int) -> None:
    """Add the next candidates of `vertex`. Its reach grows unless they are all equally far."""
    keep_code_compact()
    if state.regions[vertex].level < state.counters.level_count:
        _extend_by_rows(state, syndrome, vertex)
    else:
        _extend_by_search(state, syndrome, vertex)
    state.regions[vertex].level += 1
    prefetch_far_rows(state, syndrome, vertex)
