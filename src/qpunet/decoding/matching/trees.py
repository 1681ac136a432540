"""Grows one alternating tree."""

from typing import Any

import numpy as np

from qpunet.decoding.matching.candidates import extend_reach
from qpunet.decoding.matching.heap import pop_key, push_key
from qpunet.decoding.matching.paths import INFINITE_DISTANCE, LABEL_BITS, LOW_HALF
from qpunet.decoding.matching.state import (
    BOUNDARY,
    NEVER,
    REACH,
    UNMATCHED,
    Edge,
    State,
    load_edge,
    reverse_edge,
    store_edge,
)
from qpunet.jit import inline_kernel, leaf_kernel


@inline_kernel
def get_top(state: State, vertex: int) -> int:
    return np.int64(state.regions[vertex].top)


@inline_kernel
def _push_event(state: State, index: int, time: int) -> None:
    state.regions[index].event_time = time
    if state.heap[0] < state.counters.heap_capacity:
        push_key(state.heap, time << 32 | index)
    else:
        state.counters.overflow = 1


@inline_kernel
def _schedule_vertex(state: State, vertex: int) -> None:
    region = state.regions[vertex]
    radius, top = region.radius, region.top
    best = NEVER << 32
    state.counters.scans += 1
    state.counters.scanned += region.candidate_count
    for index in range(region.first_candidate, region.first_candidate + region.candidate_count):
        candidate = state.candidates[index]
        other = state.regions[candidate.target]
        time = (2 * (candidate.path >> LABEL_BITS) - radius - other.radius) >> (other.rate & 1)
        is_blocked = (other.rate < 0) | (other.top == top)
        best = min(best, (NEVER if is_blocked else time) << 32 | index)
    time = best >> 32
    candidate = state.candidates[best & LOW_HALF]
    target, path = np.int64(candidate.target), candidate.path
    if region.reach - radius < time and region.reach < INFINITE_DISTANCE:
        time, target = region.reach - radius, REACH
    boundary_time = 2 * (region.boundary_path >> LABEL_BITS) - radius
    if boundary_time <= time and region.boundary_path >> LABEL_BITS < INFINITE_DISTANCE:
        time, target, path = boundary_time, BOUNDARY, region.boundary_path
    region.event_target = target
    region.event_path = path
    region.event_time = NEVER
    if time < NEVER:
        _push_event(state, vertex, time)


@inline_kernel
def _set_own_rate(state: State, index: int, rate: int, time: int) -> None:
    region = state.regions[index]
    region.radius += (region.rate - rate) * time
    region.rate = rate
    if not region.in_tree:
        region.in_tree = 1
        region.event_time = NEVER
        state.members[state.counters.member_count] = index
        state.counters.member_count += 1


@leaf_kernel
def _wake_neighbors(state: State, vertex: int) -> None:
    region = state.regions[vertex]
    for index in range(region.first_candidate, region.first_candidate + region.candidate_count):
        candidate = state.candidates[index]
        other = state.regions[candidate.target]
        time = 2 * (candidate.path >> LABEL_BITS) - region.radius - other.radius
        if other.rate > 0 and time < other.event_time:
            other.event_target = vertex
            other.event_path = candidate.path
            _push_event(state, candidate.target, time)


@leaf_kernel
def _set_rate(state: State, index: int, rate: int, time: int) -> None:
    region = state.regions[index]
    if index >= state.counters.vertex_count:
        _set_own_rate(state, index, rate, time)
        if rate < 0:
            _push_event(state, index, np.int64(region.radius))
    vertex = np.int64(region.first_leaf)
    while True:
        state.counters.leaves += 1
        _set_own_rate(state, vertex, rate, time)
        if rate > 0:
            _schedule_vertex(state, vertex)
        elif rate == 0:
            _wake_neighbors(state, vertex)
        if vertex == region.last_leaf:
            break
        vertex = np.int64(state.regions[vertex].next_leaf)


@inline_kernel
def _set_top(state: State, index: int, top: int) -> None:
    region = state.regions[index]
    region.top = top
    vertex = region.first_leaf
    while True:
        state.regions[vertex].top = top
        if vertex == region.last_leaf:
            break
        vertex = state.regions[vertex].next_leaf


@inline_kernel
def _augment(state: State, edge: Edge) -> None:
    if edge[1] >= 0:
        store_edge(state.regions[get_top(state, edge[1])].match, reverse_edge(edge))
    while True:
        outer = state.regions[get_top(state, edge[0])]
        mate = outer.match.target
        store_edge(outer.match, edge)
        if mate == UNMATCHED:
            return
        inner = state.regions[get_top(state, mate)]
        store_edge(inner.match, load_edge(inner.entry))
        edge = reverse_edge(load_edge(inner.entry))


@inline_kernel
def _find_common_ancestor(state: State, first: int, second: int) -> int:
    state.counters.mark += 1
    mark = state.counters.mark
    while True:
        if first >= 0:
            region = state.regions[first]
            if region.mark == mark:
                return first
            region.mark = mark
            first = -1
            if region.match.target != UNMATCHED:
                first = get_top(
                    state, state.regions[get_top(state, region.match.target)].entry.target
                )
        first, second = second, first


@inline_kernel
def _get_parent_edge(region: Any) -> Edge:
    return load_edge(region.match) if region.rate > 0 else load_edge(region.entry)


@leaf_kernel
def _form_blossom(state: State, edge: Edge, time: int) -> None:
    regions, counters = state.regions, state.counters
    counters.shrinks += 1
    first, second = get_top(state, edge[0]), get_top(state, edge[1])
    ancestor = _find_common_ancestor(state, first, second)
    store_edge(regions[second].cycle, reverse_edge(edge))
    regions[second].sibling = first
    while first != ancestor:
        link = _get_parent_edge(regions[first])
        store_edge(regions[first].cycle, link)
        regions[first].sibling = get_top(state, link[1])
        first = get_top(state, link[1])
    while second != ancestor:
        link = _get_parent_edge(regions[second])
        parent = get_top(state, link[1])
        store_edge(regions[parent].cycle, reverse_edge(link))
        regions[parent].sibling = second
        second = parent
    index = counters.free_blossom
    if index >= 0:
        counters.free_blossom = regions[index].sibling
    else:
        index = counters.blossom_end
        counters.blossom_end += 1
    blossom = regions[index]
    blossom.radius = 0
    blossom.rate = 0
    blossom.first_child = ancestor
    store_edge(blossom.match, load_edge(regions[ancestor].match))
    _set_own_rate(state, index, 1, time)
    blossom.first_leaf = regions[ancestor].first_leaf
    blossom.last_leaf = regions[ancestor].last_leaf
    child = regions[ancestor].sibling
    while child != ancestor:
        regions[blossom.last_leaf].next_leaf = regions[child].first_leaf
        blossom.last_leaf = regions[child].last_leaf
        child = regions[child].sibling
    _set_top(state, index, index)
    while True:
        if regions[child].rate < 0:
            _set_rate(state, child, 1, time)
        if child >= counters.vertex_count:
            _set_own_rate(state, child, 0, time)
        child = regions[child].sibling
        if child == ancestor:
            break


@leaf_kernel
def dissolve_blossom(state: State, index: int) -> None:
    regions = state.regions
    blossom = regions[index]
    child = np.int64(blossom.first_child)
    while True:
        _set_top(state, child, child)
        child = np.int64(regions[child].sibling)
        if child == blossom.first_child:
            break
    base = get_top(state, blossom.match.source)
    store_edge(regions[base].match, load_edge(blossom.match))
    child = np.int64(regions[base].sibling)
    while child != base:
        link = load_edge(regions[child].cycle)
        mate = regions[regions[child].sibling]
        store_edge(regions[child].match, link)
        store_edge(mate.match, reverse_edge(link))
        child = np.int64(mate.sibling)
    blossom.rate = 0
    blossom.sibling = state.counters.free_blossom
    state.counters.free_blossom = index


@leaf_kernel
def _expand_blossom(state: State, index: int, time: int) -> None:
    regions = state.regions
    state.counters.expands += 1
    dissolve_blossom(state, index)
    link = load_edge(regions[index].entry)
    entry, base = get_top(state, link[0]), get_top(state, regions[index].match.source)
    is_forward = regions[entry].match.target == regions[entry].cycle.target
    first, last = (entry, base) if is_forward else (base, entry)
    store_edge(regions[entry].entry, link)
    child = first
    while child != last:
        outer = np.int64(regions[child].sibling)
        following = np.int64(regions[outer].sibling)
        if is_forward:
            store_edge(regions[following].entry, reverse_edge(load_edge(regions[outer].cycle)))
        else:
            store_edge(regions[child].entry, load_edge(regions[child].cycle))
        _set_rate(state, child, -1, time)
        _set_rate(state, outer, 1, time)
        child = following
    _set_rate(state, last, -1, time)
    child = np.int64(regions[last].sibling)
    while child != first:
        _set_rate(state, child, 0, time)
        child = np.int64(regions[child].sibling)


@leaf_kernel
def grow_tree(state: State, graph: Any, search: Any, root: int) -> bool:
    regions, counters = state.regions, state.counters
    state.heap[0] = 0
    counters.member_count = 0
    counters.trees += 1
    time = 0
    _set_rate(state, root, 1, time)
    is_matched = False
    while state.heap[0] > 0 and not counters.overflow:
        key = pop_key(state.heap)
        counters.pops += 1
        time, index = key >> 32, key & LOW_HALF
        region = regions[index]
        if region.event_time != time:
            continue
        if index >= counters.vertex_count:
            if region.rate < 0 and region.radius == time:
                _expand_blossom(state, index, time)
            continue
        edge = (index, np.int64(region.event_target), np.int64(region.event_path))
        if edge[1] == REACH:
            extend_reach(state, graph, search, index)
        elif edge[1] == BOUNDARY:
            is_matched = True
        else:
            other = regions[edge[1]]
            slack = (
                2 * (edge[2] >> LABEL_BITS) - region.radius - other.radius - (1 + other.rate) * time
            )
            if slack == 0 and other.rate >= 0 and other.top != region.top:
                top = np.int64(other.top)
                if other.rate > 0:
                    _form_blossom(state, edge, time)
                elif regions[top].match.target < 0:
                    is_matched = True
                else:
                    counters.grows += 1
                    store_edge(regions[top].entry, reverse_edge(edge))
                    _set_rate(state, top, -1, time)
                    _set_rate(state, get_top(state, regions[top].match.target), 1, time)
        if is_matched:
            _augment(state, edge)
            break
        _schedule_vertex(state, index)
    for position in range(counters.member_count):
        region = regions[state.members[position]]
        region.radius += region.rate * time
        region.rate = 0
        region.in_tree = 0
    return is_matched
