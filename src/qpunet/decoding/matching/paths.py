"""Shortest paths in the detector graph.

A *path* is one integer, `distance << LABEL_BITS | label`. The label's low bits are the parities of
the first observables. `OTHER_OBSERVABLES` is set if any edge flips a later observable.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.decoding.matching.heap import pop_key, push_key
from qpunet.jit import inline_kernel, leaf_kernel

LABEL_BITS = 4
OTHER_OBSERVABLES = 1 << (LABEL_BITS - 1)
PARITY_MASK = OTHER_OBSERVABLES - 1
INFINITE_DISTANCE = (1 << (30 - LABEL_BITS)) - 1
INFINITE_PATH = INFINITE_DISTANCE << LABEL_BITS
LOW_HALF = (1 << 32) - 1

ARC = np.dtype([("target", "i4"), ("path", "i4")])


class Graph(NamedTuple):
    arc_offsets: Array
    arcs: Array
    boundary_paths: Array


class Search(NamedTuple):
    paths: Array
    parents: Array
    visited: Array
    heap: Array
    results: Array


def allocate_search(node_count: int, arc_count: int) -> Search:
    return Search(
        paths=np.full(node_count, INFINITE_PATH, np.int32),
        parents=np.empty(node_count, np.int32),
        visited=np.empty(node_count, np.int32),
        heap=np.empty(arc_count + node_count + 2, np.int64),
        results=np.empty(node_count + 1, ARC),
    )


@inline_kernel
def join_paths(first: int, second: int) -> int:
    total = ((first >> LABEL_BITS) + (second >> LABEL_BITS)) << LABEL_BITS
    return total | (first ^ second) & PARITY_MASK | (first | second) & OTHER_OBSERVABLES


@leaf_kernel
def find_nearest(graph: Any, search: Any, source: int, max_count: int, stop_node: int) -> int:
    paths, heap = search.paths, search.heap
    source_boundary = graph.boundary_paths[source] >> LABEL_BITS
    paths[source] = 0
    search.visited[0] = source
    visited_count = 1
    heap[0] = 0
    push_key(heap, source)
    count = 0
    while heap[0] > 0 and count < max_count:
        key = pop_key(heap)
        node, path = key & LOW_HALF, key >> 32
        if path != paths[node]:
            continue
        if node != source:
            if path >> LABEL_BITS >= source_boundary + (graph.boundary_paths[node] >> LABEL_BITS):
                continue
            search.results[count].target = node
            search.results[count].path = path
            count += 1
            if node == stop_node:
                break
        for index in range(graph.arc_offsets[node], graph.arc_offsets[node + 1]):
            arc = graph.arcs[index]
            joined = join_paths(path, arc.path)
            if joined >> LABEL_BITS < paths[arc.target] >> LABEL_BITS:
                if paths[arc.target] == INFINITE_PATH:
                    search.visited[visited_count] = arc.target
                    visited_count += 1
                paths[arc.target] = joined
                search.parents[arc.target] = index
                push_key(heap, joined << 32 | arc.target)
    for index in range(visited_count):
        paths[search.visited[index]] = INFINITE_PATH
    search.results[count].target = source
    search.results[count].path = INFINITE_PATH
    return count
