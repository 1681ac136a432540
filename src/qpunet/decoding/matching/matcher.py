"""Decodes shots."""

from typing import Any

import numpy as np

from qpunet.arrays import Array, ArrayBundle
from qpunet.decoding.matching.candidates import INITIAL_CAPACITY, start_shot
from qpunet.decoding.matching.paths import (
    ARC,
    LABEL_BITS,
    OTHER_OBSERVABLES,
    PARITY_MASK,
    Graph,
    allocate_search,
    find_nearest,
)
from qpunet.decoding.matching.pointers import get_pointer
from qpunet.decoding.matching.state import BOUNDARY, COUNTERS, EDGE, REGION, UNMATCHED, State
from qpunet.decoding.matching.tables import NEAR_COUNT
from qpunet.decoding.matching.trees import dissolve_blossom, get_top, grow_tree
from qpunet.jit import leaf_kernel


class Matcher:
    def __init__(self, tables: ArrayBundle) -> None:
        self._tables = tables
        self._graph = Graph(tables["arc_offsets"], tables["arcs"], tables["boundary_paths"])
        self._search = allocate_search(len(tables["boundary_paths"]), len(tables["arcs"]))
        self.counters = np.zeros(1, COUNTERS)
        self._scale = 2

    def decode(self, defect_offsets: Array, defects: Array) -> tuple[Array, Array]:
        tables = self._tables
        shot_count = len(defect_offsets) - 1
        predictions = np.zeros((shot_count, tables["arc_observables"].shape[1]), np.uint64)
        weights = np.zeros(shot_count, np.int64)
        size = int(np.diff(defect_offsets).max(initial=0)) + 1
        shot = 0
        while shot < shot_count:
            counters = self.counters
            counters["pool_capacity"] = size * INITIAL_CAPACITY * self._scale
            counters["heap_capacity"] = size * self._scale
            counters["overflow"] = 0
            arrays = State(
                np.zeros(2 * size, REGION),
                np.zeros(size * INITIAL_CAPACITY * self._scale, ARC),
                np.zeros(size * self._scale + 2, np.int64),
                np.zeros(2 * size, np.int32),
                np.full(len(tables["boundary_paths"]), -1, np.int32),
                counters,
                tables["far"],
            )
            shot = _decode_shots(
                arrays,
                self._graph,
                self._search,
                tables["nodes"],
                tables["near"],
                np.empty(size * NEAR_COUNT, EDGE),
                np.empty(size, np.int64),
                tables["arc_sources"],
                tables["arc_observables"],
                tables["boundary_observables"],
                defect_offsets,
                defects,
                shot,
                predictions,
                weights,
            )
            if shot < shot_count:
                if not counters["overflow"][0]:
                    raise ValueError(
                        f"shot {shot} has an odd number of defects in a component without a boundary"
                    )
                self._scale *= 2
        return predictions, weights


@leaf_kernel
def _decode_shots(
    arrays: State,
    graph: Any,
    search: Any,
    nodes: Array,
    near: Array,
    edges: Array,
    nearest: Array,
    arc_sources: Array,
    arc_observables: Array,
    boundary_observables: Array,
    defect_offsets: Array,
    defects: Array,
    first_shot: int,
    predictions: Array,
    weights: Array,
) -> int:
    state = State(
        get_pointer(arrays.regions),
        get_pointer(arrays.candidates),
        get_pointer(arrays.heap),
        get_pointer(arrays.members),
        get_pointer(arrays.vertices),
        arrays.counters[0],
        get_pointer(arrays.far),
    )
    counters, regions = state.counters, state.regions
    for shot in range(first_shot, len(weights)):
        shot_defects = defects[defect_offsets[shot] : defect_offsets[shot + 1]]
        count = len(shot_defects)
        counters.vertex_count = count
        counters.blossom_end = count
        counters.free_blossom = -1
        start_shot(
            state,
            get_pointer(nodes),
            get_pointer(near),
            get_pointer(shot_defects),
            get_pointer(edges),
            get_pointer(nearest),
        )
        for vertex in range(count):
            if regions[get_top(state, vertex)].match.target == UNMATCHED and not grow_tree(
                state, graph, search, vertex
            ):
                return shot
        if counters.overflow:
            return shot
        weight = 0
        parities = 0
        for vertex in range(count):
            while regions[vertex].top != vertex:
                dissolve_blossom(state, get_top(state, vertex))
            match = regions[vertex].match
            node = shot_defects[vertex]
            state.vertices[node] = -1
            path = match.path * (match.target < vertex)
            weight += path >> LABEL_BITS
            if not path & OTHER_OBSERVABLES:
                parities ^= path & PARITY_MASK
            elif match.target == BOUNDARY:
                for word in range(predictions.shape[1]):
                    predictions[shot, word] ^= boundary_observables[node, word]
            else:
                other = np.int64(shot_defects[match.target])
                find_nearest(graph, search, np.int64(node), len(nodes), other)
                while other != node:
                    arc = search.parents[other]
                    for word in range(predictions.shape[1]):
                        predictions[shot, word] ^= arc_observables[arc, word]
                    other = np.int64(arc_sources[arc])
        weights[shot] = weight
        if parities:
            predictions[shot, 0] ^= np.uint64(parities)
    return len(weights)
