"""The kernel that decodes a list of shots, in blocks that share one belief propagation."""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.decoding.correlated.balls import (
    Balls,
    create_balls,
    find_cover,
    grow_ball,
    remove_balls,
)
from qpunet.simulation.decoding.correlated.propagation import (
    SHOT_COUNT,
    SLOT_BITS,
    WEIGHT_BITS,
    Propagation,
    find_changes,
)
from qpunet.simulation.decoding.correlated.rows import MAX_WEIGHT
from qpunet.simulation.decoding.matching.auction import run_auction
from qpunet.simulation.decoding.matching.blossoms import dissolve_blossoms
from qpunet.simulation.decoding.matching.greedy import match_mutual_neighbors
from qpunet.simulation.decoding.matching.paths import LABEL_BITS, OTHER_OBSERVABLES, PARITY_MASK
from qpunet.simulation.decoding.matching.shots import UNSOLVED
from qpunet.simulation.decoding.matching.state import BOUNDARY, State
from qpunet.simulation.decoding.matching.trees import grow_trees
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import cast_pointer, get_pointers
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel, leaf_kernel
from qpunet.support.arrays import Array

_SLOT_MASK = (1 << SLOT_BITS) - 1

# The search budget of a shot, in visits of covers. It depends on no other shot.
_BASE_VISIT_COUNT, _VISITS_PER_NODE, _VISITS_PER_DEFECT = 1 << 18, 256, 4096


class Shots(NamedTuple):
    """The arguments and results of `CorrelatedMatcher.decode`."""

    shot_count: int
    word_count: int
    defect_offsets: Array
    defects: Array
    predictions: Array
    weights: Array
    slot_edges: Array
    edge_nodes: Array
    edge_observables: Array
    roots: Array  # int32: working memory for the largest shot
    block: Array  # int64[SHOT_COUNT, 2]: each lane's shot, and the end of its matched defects


@inline_int64_kernel
def _fill_block(
    propagation: Propagation, shots: Shots, shot: int, matched_count: int
) -> tuple[int, int]:
    """Give lanes to the shots from `shot` on that have matched defects.

    Returns:
        The number of lanes, and the next shot.
    """
    lane = 0
    while shot < shots.shot_count and lane < SHOT_COUNT:
        start, stop = shots.defect_offsets[shot], shots.defect_offsets[shot + 1]
        if start < stop and shots.defects[start] < matched_count:
            matched_stop = start
            for index in range(start, stop):
                propagation.words[shots.defects[index]] |= np.uint64(1 << lane)
                matched_stop += shots.defects[index] < matched_count
            shots.block[2 * lane], shots.block[2 * lane + 1] = shot, matched_stop
            lane += 1
        shot += 1
    return lane, shot


@int64_kernel
def _swap_weights(propagation: Propagation, weights: Array, lane: int) -> None:
    """Exchange the weights of a lane's changes with those of their slots."""
    keep_code_compact()
    for index in range(lane * propagation.capacity, propagation.change_stops[lane]):
        change = propagation.changes[index]
        first, second = (
            change >> WEIGHT_BITS + SLOT_BITS & _SLOT_MASK,
            change >> WEIGHT_BITS & _SLOT_MASK,
        )
        propagation.changes[index] = change & ~MAX_WEIGHT | np.int64(weights[first])
        weights[first] = weights[second] = change


@inline_int64_kernel
def _flip_edge(shots: Shots, shot: int, slot: int) -> int:
    """Flip the observables of a slot's edge, and return the sum of its ends."""
    edge = shots.slot_edges[slot]
    for word in range(shots.word_count):
        flips = shots.edge_observables[edge * shots.word_count + word]
        shots.predictions[shot * shots.word_count + word] ^= flips
    end_sum: int = shots.edge_nodes[2 * edge] + shots.edge_nodes[2 * edge + 1]
    return end_sum


@int64_kernel
def _walk_match(state: State, balls: Balls, shots: Shots, shot: int, vertex: int) -> None:
    """Flip the observables of a shortest path from `vertex` to its mate."""
    keep_code_compact()
    match = state.matches[vertex]
    if match.target == BOUNDARY:
        node = _flip_edge(shots, shot, balls.records[vertex].boundary_slot) + 1
    else:
        node = balls.covers[match.target + 1].node
        grow_ball(state, balls, vertex, (match.path >> LABEL_BITS) + 1)
    while state.counters.search_budget >= 0 and node != balls.covers[vertex + 1].node:
        node = _flip_edge(shots, shot, find_cover(balls, vertex, node).slot) - node


@inline_int64_kernel
def _write_result(state: State, balls: Balls, shots: Shots, shot: int) -> None:
    weight = parities = labels = 0
    for vertex in range(state.counters.vertex_count):
        word = cast_pointer(state.matches, np.int64)[vertex]
        path = word >> 32 if word << 32 < vertex << 32 else 0  # Count each edge once.
        weight, parities, labels = weight + (path >> LABEL_BITS), parities ^ path, labels | path
    for vertex in range(state.counters.vertex_count if labels & OTHER_OBSERVABLES else 0):
        match = state.matches[vertex]
        if match.path & OTHER_OBSERVABLES and match.target < vertex:
            _walk_match(state, balls, shots, shot, vertex)
            parities ^= match.path
    shots.weights[shot] = weight
    shots.predictions[shot * shots.word_count] ^= np.uint64(parities & PARITY_MASK)


@int64_kernel
def _match_shot(state: State, balls: Balls, shots: Shots, shot: int, stop: int) -> None:
    keep_code_compact()
    counters, start = state.counters, shots.defect_offsets[shot]
    counters.search_budget = _BASE_VISIT_COUNT + _VISITS_PER_NODE * counters.node_count
    counters.search_budget += _VISITS_PER_DEFECT * (stop - start)
    create_balls(state, balls, shots.defects, start, stop)
    if counters.search_budget >= 0:
        root_count = match_mutual_neighbors(state, shots.roots)
        root_count = run_auction(state, balls, shots.roots, root_count)
        grow_trees(state, balls, shots.roots, root_count)
    if counters.search_budget >= 0:
        dissolve_blossoms(state)
        _write_result(state, balls, shots, shot)
    if counters.search_budget < 0:
        shots.weights[shot] = UNSOLVED
    remove_balls(balls)


@leaf_kernel
def decode_shots(arrays: tuple[State, Balls, Propagation, Shots], node_count: int) -> None:
    """Write each shot's prediction and weight, or UNSOLVED. Both must be 0 before."""
    keep_code_compact()
    state, balls = get_pointers(arrays[0]), get_pointers(arrays[1])
    propagation, shots, shot = get_pointers(arrays[2]), get_pointers(arrays[3]), 0
    while shot < shots.shot_count:
        for node in range(node_count):
            propagation.words[node] = 0
        lane_count, shot = _fill_block(propagation, shots, shot, state.counters.node_count)
        if lane_count:
            find_changes(propagation, lane_count)
        for lane in range(lane_count):
            _swap_weights(propagation, balls.weights, lane)
            _match_shot(state, balls, shots, shots.block[2 * lane], shots.block[2 * lane + 1])
            _swap_weights(propagation, balls.weights, lane)
