"""The kernel that decodes a list of shots."""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.decoding.matching.blossoms import dissolve_blossoms
from qpunet.decoding.matching.candidates import collect_candidates
from qpunet.decoding.matching.paths import LABEL_BITS, OTHER_OBSERVABLES, PARITY_MASK, find_nearest
from qpunet.decoding.matching.state import BOUNDARY, State, Syndrome
from qpunet.decoding.matching.trees import match_vertices
from qpunet.kernels.hints import keep_code_compact, keep_loops_rolled
from qpunet.kernels.intrinsics import get_pointers, select_value
from qpunet.kernels.jit import inline_int64_kernel, int64_kernel, leaf_kernel

UNSOLVED = -1
"""The weight of a shot that is invalid, has no matching, or exceeds a budget."""

# The search budget of a shot. It depends on no other shot, and so neither does the result.
_SEARCHED_NODES_PER_DEFECT = 2048
_SEARCHED_NODES_PER_NODE = 8
_MIN_SEARCHED_NODES = 1 << 14


class Shots(NamedTuple):
    """The arguments and results of `Matcher.decode`."""

    shot_count: int
    word_count: int
    defect_offsets: Array
    defects: Array
    predictions: Array
    weights: Array
    roots: Array  # int32: working memory for the largest shot


@inline_int64_kernel
def _load_defects(
    syndrome: Syndrome, defects: Array, start: int, stop: int, node_count: int
) -> int:
    """Number the defects while they are ascending nodes, and return how many are."""
    previous = -1
    for vertex in range(stop - start):
        node = defects[start + vertex]
        if not previous < node < node_count:
            return vertex
        syndrome.nodes[vertex], syndrome.vertices[node], syndrome.is_defect[node] = node, vertex, 1
        previous = node
    return stop - start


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
    keep_loops_rolled()
    weight = parities = 0
    for vertex in range(state.counters.vertex_count):
        match = state.regions[vertex].match
        path = select_value(match.target < vertex, match.path, 0)  # Count each edge once.
        weight += path >> LABEL_BITS
        if path & OTHER_OBSERVABLES:
            origin = -1 if match.target == BOUNDARY else syndrome.nodes[match.target]
            _walk_path(syndrome, syndrome.nodes[vertex], origin, shots, shot)
        else:
            parities ^= path & PARITY_MASK
    shots.weights[shot] = weight
    if shots.word_count:
        shots.predictions[shot * shots.word_count] ^= np.uint64(parities)


@leaf_kernel
def decode_shots(state_arrays: State, syndrome_arrays: Syndrome, shot_arrays: Shots) -> None:
    """Write each shot's weight, or UNSOLVED, and XOR its prediction into `predictions`."""
    keep_code_compact()
    state, syndrome = get_pointers(state_arrays), get_pointers(syndrome_arrays)
    shots, counters = get_pointers(shot_arrays), state.counters
    graph_budget = _MIN_SEARCHED_NODES + _SEARCHED_NODES_PER_NODE * counters.node_count
    for shot in range(shots.shot_count):
        start, stop = shots.defect_offsets[shot], shots.defect_offsets[shot + 1]
        vertex_count = _load_defects(syndrome, shots.defects, start, stop, counters.node_count)
        shots.weights[shot] = UNSOLVED
        if vertex_count == stop - start:
            counters.vertex_count = vertex_count
            counters.search_budget = graph_budget + _SEARCHED_NODES_PER_DEFECT * vertex_count
            collect_candidates(state, syndrome)
            match_vertices(state, syndrome, shots.roots)
            if counters.search_budget >= 0:
                dissolve_blossoms(state)
                _write_result(state, syndrome, shots, shot)
        for vertex in range(vertex_count):
            syndrome.is_defect[syndrome.nodes[vertex]] = 0
