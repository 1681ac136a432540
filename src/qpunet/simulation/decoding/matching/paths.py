"""Shortest paths in the detector graph.

A *path* is one integer, `distance << LABEL_BITS | label`. The label's low bits are the parities of
the first observables. `OTHER_OBSERVABLES` is set if any edge flips a later observable; such a path
is walked edge by edge if the matching uses it.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.kernels.hints import keep_code_compact, keep_loops_rolled
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel
from qpunet.simulation.kernels.simd import SHORT_LANES, prefetch
from qpunet.support.arrays import Array

LABEL_BITS = 4
OTHER_OBSERVABLES = 1 << (LABEL_BITS - 1)
PARITY_MASK = OTHER_OBSERVABLES - 1
MAX_EDGE_WEIGHT = (1 << 12) - 1
INFINITE_DISTANCE = (1 << (30 - LABEL_BITS)) - 1
INFINITE_PATH = INFINITE_DISTANCE << LABEL_BITS
NO_NODE = -1
LABEL_MASK = (1 << LABEL_BITS) - 1

ARC = np.dtype([("target", "i4"), ("path", "i4")])
_QUEUE_ENTRY = np.dtype([("node", "i4"), ("bucket", "i4"), ("next", "i4")])
# Queued distances span at most one edge weight, so a bucket holds a single distance.
_BUCKET_MASK = MAX_EDGE_WEIGHT


class Graph(NamedTuple):
    """The detector graph. The last node is the boundary, which has outgoing arcs only."""

    arc_offsets: Array  # int32[nodes + 1]: each node's range of `arcs`
    arcs: Array  # ARC[arcs]
    boundary_paths: Array  # int32[nodes]: INFINITE_PATH if the boundary is unreachable


class PathSearch(NamedTuple):
    """The memory of `find_nearest`. Between calls, all paths are infinite and all buckets empty."""

    paths: Array  # int32[nodes]
    parent_arcs: Array  # int32[nodes]: the last arc of the path to each result
    buckets: Array  # int32: the first entry by distance modulo the size, or 0
    entries: Array  # _QUEUE_ENTRY[arcs + 2]: linked lists, from index 1
    shorter_arcs: Array  # int32[arcs + 1]
    results: Array  # ARC[nodes], and padding for vector loads


def allocate_search(graph: Graph) -> PathSearch:
    """Return the memory for any search of `graph`."""
    node_count = len(graph.boundary_paths)
    return PathSearch(
        paths=np.full(node_count, INFINITE_PATH, np.int32),
        parent_arcs=np.empty(node_count, np.int32),
        buckets=np.zeros(_BUCKET_MASK + 1, np.int32),
        entries=np.empty(len(graph.arcs) + 2, _QUEUE_ENTRY),
        shorter_arcs=np.empty(len(graph.arcs) + 1, np.int32),
        results=np.empty(node_count + SHORT_LANES, ARC),
    )


@inline_int64_kernel
def join_paths(first: int, second: int) -> int:
    """Return the path along both."""
    label = (first ^ second) & PARITY_MASK | (first | second) & OTHER_OBSERVABLES
    return (first & ~LABEL_MASK) + (second & ~LABEL_MASK) | label


@inline_int64_kernel
def _push_node(search: PathSearch, index: int, node: int, path: int) -> None:
    entry = search.entries[index]
    search.paths[node] = path
    entry.node = node
    entry.bucket = path >> LABEL_BITS & _BUCKET_MASK
    entry.next = search.buckets[entry.bucket]
    search.buckets[entry.bucket] = index


@inline_int64_kernel
def _relax_arcs(graph: Graph, search: PathSearch, node: int, path: int, pushed_count: int) -> int:
    """Queue the neighbours that `path` brings closer, and return the new `pushed_count`."""
    keep_loops_rolled()
    # Filtering first replaces an unpredictable branch per arc with one per node.
    shorter_count = 0
    for index in range(graph.arc_offsets[node], graph.arc_offsets[node + 1]):
        arc = graph.arcs[index]
        search.shorter_arcs[shorter_count] = index
        # With the largest label, a path compares less only if its distance does.
        shorter_count += (path | LABEL_MASK) + (arc.path & ~LABEL_MASK) < search.paths[arc.target]
    for position in range(shorter_count):
        index = search.shorter_arcs[position]
        target = graph.arcs[index].target
        pushed_count += 1
        _push_node(search, pushed_count, target, join_paths(path, graph.arcs[index].path))
        search.parent_arcs[target] = index
        prefetch(graph.arcs, graph.arc_offsets[target])
        prefetch(graph.arcs, graph.arc_offsets[target + 1] - 1)
    return pushed_count


@int64_kernel
def find_nearest(
    graph: Graph, search: PathSearch, source: int, max_count: int, last_node: int
) -> int:
    """Write the nodes nearest to `source` to `search.results` in order, and return their number.

    This is Dijkstra's algorithm on a bucket queue. It stops after `max_count` results or at
    `last_node`. A node is omitted if matching both it and `source` to the boundary costs no more
    than the path between them; the same then holds for every node behind it.
    """
    keep_code_compact()
    source_distance = graph.boundary_paths[source] >> LABEL_BITS
    _push_node(search, 1, source, 0)
    pushed_count, popped_count, result_count, distance = 1, 0, 0, 0
    while popped_count < pushed_count and result_count < max_count:
        while search.buckets[distance & _BUCKET_MASK] == 0:
            distance += 1
        entry = search.entries[search.buckets[distance & _BUCKET_MASK]]
        search.buckets[distance & _BUCKET_MASK] = entry.next
        popped_count += 1
        node, path = entry.node, search.paths[entry.node]
        if path >> LABEL_BITS != distance:
            continue
        if node != source:
            if distance >= source_distance + (graph.boundary_paths[node] >> LABEL_BITS):
                continue
            search.results[result_count].target = node
            search.results[result_count].path = path
            result_count += 1
            if node == last_node:
                break
        pushed_count = _relax_arcs(graph, search, node, path, pushed_count)
    for index in range(1, pushed_count + 1):
        search.paths[search.entries[index].node] = INFINITE_PATH
        search.buckets[search.entries[index].bucket] = 0
    return result_count
