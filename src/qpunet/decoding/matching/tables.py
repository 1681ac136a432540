"""Builds the read-only tables of a detector graph."""

from typing import Any

import numpy as np

from qpunet.arrays import Array
from qpunet.decoding.matching.paths import (
    ARC,
    INFINITE_PATH,
    LABEL_BITS,
    OTHER_OBSERVABLES,
    PARITY_MASK,
    Graph,
    allocate_search,
    find_nearest,
)
from qpunet.jit import leaf_kernel

NEAR_COUNT = 32
FAR_COUNT = 128
NODE = np.dtype([("boundary_path", "i4"), ("reach", "i4"), ("cursor", "i4"), ("component", "i4")])


def build_matching_tables(
    detector_count: int, edge_nodes: Array, edge_weights: Array, edge_observables: Array
) -> dict[str, Array]:
    edge_nodes = np.where(edge_nodes < 0, detector_count, edge_nodes)
    has_others = (edge_observables[:, :1] > PARITY_MASK).any(1) | edge_observables[:, 1:].any(1)
    parities = (edge_observables[:, :1] & np.uint64(PARITY_MASK)).sum(1).astype(np.int32)
    edge_paths = edge_weights << LABEL_BITS | parities | has_others * OTHER_OBSERVABLES
    sources, targets = edge_nodes.ravel(), edge_nodes[:, ::-1].ravel()
    order = np.flatnonzero((targets != detector_count) & (sources != targets))
    order = order[np.argsort(sources[order], kind="stable")]
    arcs = np.empty(len(order), ARC)
    arcs["target"], arcs["path"] = targets[order], edge_paths[order // 2]
    arc_offsets = np.searchsorted(sources[order], np.arange(detector_count + 2)).astype(np.int32)
    graph = Graph(arc_offsets, arcs, np.full(detector_count + 1, INFINITE_PATH, np.int32))
    arc_observables = edge_observables[order // 2]
    search = allocate_search(detector_count + 1, len(arcs))
    boundary_observables = np.zeros((detector_count + 1, edge_observables.shape[1]), np.uint64)
    arc_sources = sources[order].astype(np.int32)
    count = find_nearest(graph, search, detector_count, detector_count, -1)
    _fill_boundary(graph, search, count, arc_sources, arc_observables, boundary_observables)
    nodes = np.zeros(detector_count, NODE)
    nodes["boundary_path"] = graph.boundary_paths[:-1]
    near = np.zeros((detector_count, NEAR_COUNT), ARC)
    near["target"] = detector_count
    far = np.zeros((detector_count, FAR_COUNT + 1), ARC)
    _fill_rows(graph, search, nodes, near, far)
    return {
        "arc_offsets": arc_offsets,
        "arcs": arcs,
        "boundary_paths": graph.boundary_paths,
        "arc_sources": arc_sources,
        "arc_observables": arc_observables,
        "boundary_observables": boundary_observables,
        "nodes": nodes,
        "near": near,
        "far": far,
    }


@leaf_kernel
def _fill_boundary(
    graph: Any,
    search: Any,
    count: int,
    arc_sources: Array,
    arc_observables: Array,
    observables: Array,
) -> None:
    for index in range(count):
        node = search.results[index].target
        graph.boundary_paths[node] = search.results[index].path
        arc = search.parents[node]
        for word in range(observables.shape[1]):
            observables[node, word] = (
                observables[arc_sources[arc], word] ^ arc_observables[arc, word]
            )


@leaf_kernel
def _fill_rows(graph: Any, search: Any, nodes: Array, near: Array, far: Array) -> None:
    for node in range(len(nodes)):
        count = find_nearest(graph, search, node, FAR_COUNT + 1, -1)
        for index in range(FAR_COUNT + 1):
            far[node, index] = search.results[min(index, count)]
        near_count = 0
        cursor = 0
        while cursor < min(count, FAR_COUNT):
            arc = far[node, cursor]
            if arc.target > node or arc.path >> LABEL_BITS >= nodes[arc.target].reach:
                if near_count == NEAR_COUNT:
                    break
                near[node, near_count] = arc
                near_count += 1
            cursor += 1
        nodes[node].reach = far[node, cursor].path >> LABEL_BITS
        nodes[node].cursor = cursor
