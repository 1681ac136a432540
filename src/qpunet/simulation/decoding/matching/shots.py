"""The kernel that decodes a list of shots."""

from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.decoding.matching.auction import run_auction
from qpunet.simulation.decoding.matching.blossoms import dissolve_blossoms
from qpunet.simulation.decoding.matching.candidates import NearEdges, collect_candidates
from qpunet.simulation.decoding.matching.greedy import match_mutual_neighbors
from qpunet.simulation.decoding.matching.paths import (
    LABEL_BITS,
    OTHER_OBSERVABLES,
    PARITY_MASK,
    find_nearest,
)
from qpunet.simulation.decoding.matching.state import BOUNDARY, State, Syndrome
from qpunet.simulation.decoding.matching.trees import grow_trees
from qpunet.simulation.kernels.bit_lists import list_word_bits
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import cast_pointer, get_pointers
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel, leaf_kernel
from qpunet.support.arrays import Array

UNSOLVED = -1
"""The weight of a shot that is invalid, has no matching, or exceeds a budget."""

MAX_VERTEX_BASE = 1 << 30
"""`Syndrome.vertices` is cleared only after this many defects."""

# The search budget of a shot. It depends on no other shot, and so neither does the result.
_SEARCHED_NODES_PER_DEFECT = 2048
_SEARCHED_NODES_PER_NODE = 8
_MIN_SEARCHED_NODES = 1 << 14


class Shots(NamedTuple):
    """The arguments and results of `Matcher.decode`, or of `Matcher.decode_syndromes`."""

    shot_count: int
    word_count: int
    defect_offsets: Array
    defects: Array
    syndrome_word_count: int  # 0 if `defects` has the lists
    syndromes: Array
    predictions: Array
    weights: Array
    roots: Array  # int32: working memory for the largest shot
    near_edges: NearEdges


@inline_int64_kernel
def _load_defects(syndrome: Syndrome, shots: Shots, shot: int, counters: Any) -> bool:
    """Start a shot, and return whether its defects are ascending nodes."""
    start, stop = shots.defect_offsets[shot], shots.defect_offsets[shot + 1]
    if stop - start > counters.node_count:
        return False
    counters.vertex_base += counters.vertex_count
    if counters.vertex_base > MAX_VERTEX_BASE:
        counters.vertex_base = 1
        for node in range(counters.node_count):
            syndrome.vertices[node] = 0
    counters.vertex_count, invalid_count, previous = stop - start, 0, np.int32(-1)
    word_count = shots.syndrome_word_count
    if word_count:
        list_word_bits(shots.syndromes, shot * word_count, word_count, syndrome.nodes)
        return bool(syndrome.nodes[stop - start - 1] < counters.node_count)
    for vertex in range(stop - start):
        node = syndrome.nodes[vertex] = shots.defects[start + vertex]
        invalid_count |= node <= previous
        previous = node
    return bool(invalid_count == 0 and previous < counters.node_count)


@int64_kernel
def _walk_path(syndrome: Syndrome, node: int, origin: int, shots: Shots, shot: int) -> None:
    """Flip the observables of a shortest path from node `origin`, or -1 for the boundary."""
    keep_code_compact()
    tables = syndrome.tables
    parent_arcs = tables.boundary_arcs
    if origin >= 0:
        find_nearest(syndrome.graph, syndrome.search, origin, 1 << 31, node)
        parent_arcs = syndrome.search.parent_arcs
    while node != origin:
        edge = tables.arc_edges[parent_arcs[node]]
        for word in range(shots.word_count):
            flips = tables.edge_observables[edge * shots.word_count + word]
            shots.predictions[shot * shots.word_count + word] ^= flips
        node = tables.edge_nodes[2 * edge] + tables.edge_nodes[2 * edge + 1] - node


@inline_int64_kernel
def _write_result(state: State, syndrome: Syndrome, shots: Shots, shot: int) -> None:
    weight = parities = labels = 0
    for vertex in range(state.counters.vertex_count):
        word = cast_pointer(state.matches, np.int64)[vertex]
        path = word >> 32 if word << 32 < vertex << 32 else 0  # Count each edge once.
        weight, parities, labels = weight + (path >> LABEL_BITS), parities ^ path, labels | path
    for vertex in range(state.counters.vertex_count if labels & OTHER_OBSERVABLES else 0):
        match = state.matches[vertex]
        if match.path & OTHER_OBSERVABLES and match.target < vertex:
            origin = -1 if match.target == BOUNDARY else syndrome.nodes[match.target]
            _walk_path(syndrome, syndrome.nodes[vertex], origin, shots, shot)
            parities ^= match.path
    shots.weights[shot] = weight
    if shots.word_count:
        shots.predictions[shot * shots.word_count] ^= np.uint64(parities & PARITY_MASK)


@leaf_kernel
def decode_shots(state_arrays: State, syndrome_arrays: Syndrome, shot_arrays: Shots) -> None:
    """Write each shot's weight, or UNSOLVED, and XOR its prediction into `predictions`."""
    keep_code_compact()
    state, syndrome = get_pointers(state_arrays), get_pointers(syndrome_arrays)
    shots, counters = get_pointers(shot_arrays), state.counters
    graph_budget = _MIN_SEARCHED_NODES + _SEARCHED_NODES_PER_NODE * counters.node_count
    for shot in range(shots.shot_count):
        start, stop = shots.defect_offsets[shot], shots.defect_offsets[shot + 1]
        shots.weights[shot] = UNSOLVED if start < stop else 0
        if start < stop and _load_defects(syndrome, shots, shot, counters):
            counters.search_budget = graph_budget + _SEARCHED_NODES_PER_DEFECT * (stop - start)
            collect_candidates(state, syndrome, shots.near_edges)
            root_count = match_mutual_neighbors(state, shots.roots)
            root_count = run_auction(state, syndrome, shots.roots, root_count)
            grow_trees(state, syndrome, shots.roots, root_count)
            if counters.search_budget >= 0:
                dissolve_blossoms(state)
                _write_result(state, syndrome, shots, shot)
