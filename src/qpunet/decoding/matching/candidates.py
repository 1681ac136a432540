"""Candidate edges between defects."""

from typing import Any

import numpy as np

from qpunet.decoding.matching.paths import LABEL_BITS, find_nearest
from qpunet.decoding.matching.pointers import get_pointer, prefetch_item
from qpunet.decoding.matching.state import UNMATCHED, State, store_edge
from qpunet.decoding.matching.tables import FAR_COUNT, NEAR_COUNT
from qpunet.jit import inline_kernel, leaf_kernel

INITIAL_CAPACITY = 16


@leaf_kernel
def _relocate_candidates(candidates: Any, counters: Any, region: Any) -> None:
    start = counters.pool_size
    if start + 2 * region.candidate_capacity > counters.pool_capacity:
        counters.overflow = 1
        region.candidate_count = 0
        return
    for index in range(region.candidate_count):
        candidates[start + index].target = candidates[region.first_candidate + index].target
        candidates[start + index].path = candidates[region.first_candidate + index].path
    region.first_candidate = start
    region.candidate_capacity *= 2
    counters.pool_size += region.candidate_capacity


@inline_kernel
def _append_candidate(state: State, vertex: int, target: int, path: int) -> None:
    region = state.regions[vertex]
    if region.candidate_count == region.candidate_capacity:
        _relocate_candidates(state.candidates, state.counters, region)
    candidate = state.candidates[region.first_candidate + region.candidate_count]
    candidate.target = target
    candidate.path = path
    region.candidate_count += 1


@leaf_kernel
def start_shot(state: State, nodes: Any, near: Any, defects: Any, edges: Any, nearest: Any) -> None:
    count = state.counters.vertex_count
    for vertex in range(count):
        node = defects[vertex]
        state.vertices[node] = vertex
        region = state.regions[vertex]
        region.rate = 0
        region.top = vertex
        region.reach = nodes[node].reach
        region.first_candidate = vertex * INITIAL_CAPACITY
        region.candidate_count = 0
        region.candidate_capacity = INITIAL_CAPACITY
        region.boundary_path = nodes[node].boundary_path
        region.node = node
        region.cursor = nodes[node].cursor
        region.first_leaf = vertex
        region.last_leaf = vertex
        nearest[vertex] = (
            min(region.reach, 2 * (region.boundary_path >> LABEL_BITS)) << (32 + LABEL_BITS)
            | vertex
        )
    state.counters.pool_size = count * INITIAL_CAPACITY
    edge_count = 0
    for vertex in range(count):
        row = defects[vertex] * NEAR_COUNT
        ahead = defects[min(vertex + 8, count - 1)] * NEAR_COUNT
        for index in range(0, NEAR_COUNT, 8):
            prefetch_item(near, ahead + index)
        for index in range(NEAR_COUNT):
            arc = near[row + index]
            target = state.vertices[arc.target]
            store_edge(edges[edge_count], (vertex, target, arc.path))
            edge_count += target >= 0
    state.counters.edges += edge_count
    for index in range(edge_count):
        source, target, path = edges[index].source, edges[index].target, edges[index].path
        _append_candidate(state, source, target, path)
        _append_candidate(state, target, source, path)
        nearest[source] = min(nearest[source], path << 32 | target)
        nearest[target] = min(nearest[target], path << 32 | source)
    for vertex in range(count):
        key = nearest[vertex]
        target = key & 0xFFFFFFFF
        region = state.regions[vertex]
        region.radius = key >> (32 + LABEL_BITS)
        is_mutual = (nearest[target] & 0xFFFFFFFF == vertex) & (target != vertex)
        store_edge(region.match, (vertex, target if is_mutual else UNMATCHED, key >> 32))


@inline_kernel
def _add_row(state: State, vertex: int, row: Any, start: int, stop: int) -> None:
    for index in range(start, stop):
        arc = row[index]
        target = np.int64(state.vertices[arc.target])
        if (
            target >= 0
            and target != vertex
            and arc.path >> LABEL_BITS >= state.regions[target].reach
        ):
            _append_candidate(state, vertex, target, arc.path)
            _append_candidate(state, target, vertex, arc.path)
    state.regions[vertex].reach = row[stop].path >> LABEL_BITS


@leaf_kernel
def extend_reach(state: State, graph: Any, search: Any, vertex: int) -> None:
    region = state.regions[vertex]
    cursor = np.int64(region.cursor)
    state.counters.extends += 1
    if cursor < FAR_COUNT:
        stop = min(cursor + 32, FAR_COUNT)
        row = region.node * (FAR_COUNT + 1)
        _add_row(state, vertex, state.far, row + cursor, row + stop)
    else:
        stop = min(
            2 * cursor, find_nearest(graph, search, np.int64(region.node), 2 * cursor + 1, -1)
        )
        state.counters.searches += 1
        state.counters.searched += stop
        _add_row(state, vertex, get_pointer(search.results), cursor, stop)
    region.cursor = stop
