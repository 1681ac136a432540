"""Finds the edge weights of 64 shots at once, each in one int8 lane.

Min-sum belief propagation *sweeps* the propagated nodes in order. An edge keeps one message, that
of the end that was updated last. The last sweep replaces it with the edge's *belief*, the sum of
both messages: what the rest of the graph gains or loses if the edge is flipped. A matched edge then
gets the least of its own weight, the weights of its heralds that fired, and for each condition

    joint weight + max(belief, BELIEF_MARGIN - the condition's prior).

The work is done in *steps* of a few nodes. Each sweep lags behind the previous one by the longest
edge, and a matched edge follows its last condition, so that a small ring of messages suffices.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.decoding.matching.state import map_pages
from qpunet.simulation.kernels.hints import keep_code_compact, keep_loops_rolled
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel
from qpunet.simulation.kernels.lanes import add_saturating, count_set_bits, unpack_word
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.kernels.simd import (
    LINE_LANES,
    VECTOR_LANES,
    Vector,
    allocate_aligned,
    broadcast,
    count_trailing_zeros,
    get_lane_indices,
    load,
    pack_mask,
    prefetch,
    select,
    store,
)
from qpunet.support.arrays import Array, ArrayBundle

SHOT_COUNT = VECTOR_LANES
MAX_PRIOR = 127
BELIEF_MARGIN = 3
"""A condition counts as certain once its prior and belief sum to at most this."""
MIN_DROP = 4
"""Conditions must lower a weight by more than this. Smaller changes cost time and gain nothing."""
WEIGHT_BITS, SLOT_BITS = 8, 28
"""A *change* is an edge's two slots and then a weight, in one int64."""

_SWEEP_COUNT = 4
_STEP_NODE_COUNT = _TARGETS_PER_PASS = 64
_SHOT_BITS, _HITS_PER_GROUP = 6, 4

# `message` and `prior` are offsets into `Propagation.messages` and `Propagation.priors`.
_ARC = np.dtype([("message", "i4"), ("prior", "i4")])
_NODE = np.dtype([(name, "i4") for name in ("start", "middle", "message", "prior")])
"""Arcs before `middle` lead to lower nodes. The other fields are of the edge to the boundary."""
_TARGET = np.dtype(
    [("change", "i8"), ("joint_start", "i4"), ("herald_start", "i4"), ("threshold", "i1")],
    align=False,
)
"""A matched edge that a shot can lower, which it does by a weight below `threshold`."""
_ERASURE = np.dtype([("herald_start", "i4"), ("prior", "i4")])
"""A propagated edge that has heralds, and thus a row of `Propagation.priors` of its own."""


class Propagation(NamedTuple):
    """The result of `build_schedule`, and the memory for one block of shots.

    `nodes`, `targets` and `erasures` have one more entry, which ends the ranges of the last.
    """

    first_node: int
    node_count: int
    lag: int  # in steps
    step_count: int
    erasure_count: int
    nodes: Array  # _NODE
    arcs: Array  # _ARC
    erasures: Array  # _ERASURE
    targets: Array  # _TARGET
    step_targets: Array  # int32: each step's first target
    target_messages: Array  # int32, by entry of the targets' conditions
    target_weights: Array  # int8, by the same: the joint weight
    heralds: Array  # int32, by entry of the erasures' and then the targets' heralds: the node
    heralded_weights: Array  # int8, by the same
    words: Array  # uint64, by node of the model: the shots in which it fired
    messages: Array  # int8[ring size + 1, SHOT_COUNT]
    priors: Array  # int8[MAX_PRIOR + 1 + erasure_count, SHOT_COUNT]: first each constant
    inputs: Array  # int8[..., SHOT_COUNT]: a node's inputs, or the weights of a pass's targets
    hits: Array  # int16: the indices of the lowered ones among those weights
    changes: Array  # int64[SHOT_COUNT, capacity]
    capacity: int
    change_stops: Array  # int64, by shot: the end of its part of `changes`


def build_schedule(model: ArrayBundle, edge_slots: Array) -> dict[str, Array]:
    """Return the constant arrays of `Propagation` for a result of `build_weighted_model`."""
    first_node, _, stop_node = model["node_ranges"].tolist()
    node_count, edge_count = stop_node - first_node, len(model["edge_nodes"])
    first_edge = np.searchsorted(model["edge_nodes"][:, 0], first_node)
    ends = np.maximum(model["edge_nodes"][first_edge:].astype(np.int64) - first_node, -1)
    end_steps = ends // _STEP_NODE_COUNT
    lag = int(np.diff(end_steps).max(initial=0))
    ready_steps = end_steps.max(axis=1) + (_SWEEP_COUNT - 1) * lag

    heralds = SetTable(model["herald_offsets"], np.arange(len(model["herald_nodes"])))
    joints = SetTable(model["joint_offsets"], np.arange(len(model["joint_weights"])))
    conditions, joint_edges = model["joint_conditions"] - first_edge, joints.list_rows()
    edge_steps = np.zeros(joints.set_count, np.int64)
    np.maximum.at(edge_steps, joint_edges, ready_steps[conditions])
    lowered = np.flatnonzero(joints.sizes + heralds.sizes[: joints.set_count])
    # In this order, the processor predicts the length of each loop over conditions.
    lowered = lowered[np.lexsort((joints.sizes[lowered], edge_steps[lowered]))]
    step_count = int(ready_steps.max(initial=0)) + 1
    np.maximum.at(ready_steps, conditions, edge_steps[joint_edges])
    lifetimes = np.searchsorted(end_steps[:, 0], ready_steps, "right") - np.arange(len(ends))
    ring_size = int(lifetimes.max(initial=1))
    messages = np.arange(len(ends)) % ring_size * SHOT_COUNT

    erased = first_edge + np.flatnonzero(heralds.sizes[first_edge:edge_count])
    priors = model["edge_priors"].astype(np.int64)
    priors[erased] = MAX_PRIOR + 1 + np.arange(len(erased))
    nodes, arcs = _build_nodes(node_count, ends, messages, priors[first_edge:] * SHOT_COUNT)
    nodes["message"][nodes["message"] < 0] = ring_size * SHOT_COUNT
    heralds, joints = heralds.select(np.append(erased, lowered)), joints.select(lowered)
    erasures, targets = np.zeros(len(erased) + 1, _ERASURE), np.zeros(len(lowered) + 1, _TARGET)
    erasures["herald_start"] = heralds.offsets[: len(erasures)]
    erasures["prior"][:-1] = model["edge_priors"][erased]
    targets["herald_start"], targets["joint_start"] = heralds.offsets[len(erased) :], joints.offsets
    slots = edge_slots[lowered]
    targets["change"][:-1] = (slots[:, 0] << SLOT_BITS | slots[:, 1]) << WEIGHT_BITS
    thresholds = model["edge_weights"][lowered].astype(np.int64) - MIN_DROP
    targets["threshold"][:-1] = np.minimum(thresholds, MAX_PRIOR)
    return {
        "schedule_sizes": np.array(
            [first_node, node_count, lag, step_count, len(erased), ring_size]
        ),
        "nodes": nodes,
        "arcs": arcs,
        "erasures": erasures,
        "targets": targets,
        "step_targets": np.searchsorted(edge_steps[lowered], np.arange(step_count + 1)),
        "target_messages": messages[conditions[joints.elements]].astype(np.int32),
        "target_weights": model["joint_weights"][joints.elements],
        "heralds": model["herald_nodes"][heralds.elements],
        "heralded_weights": model["herald_weights"][heralds.elements],
    }


def _build_nodes(
    node_count: int, ends: Array, messages: Array, priors: Array
) -> tuple[Array, Array]:
    """Return `nodes` and `arcs`. A node has its first edge to the boundary, or message -1."""
    inner = np.flatnonzero(ends[:, 1] >= 0)
    keys = np.append(2 * ends[inner, 1], 2 * ends[inner, 0] + 1)
    order = np.argsort(keys, stable=True)
    arcs, nodes = np.zeros(len(keys), _ARC), np.zeros(node_count + 1, _NODE)
    edges = np.tile(inner, 2)[order]
    arcs["message"], arcs["prior"] = messages[edges], priors[edges]
    starts = np.searchsorted(keys[order], np.arange(2 * len(nodes)))
    nodes["start"], nodes["middle"] = starts[::2], starts[1::2]
    nodes["message"], nodes["prior"] = -1, MAX_PRIOR * SHOT_COUNT
    outer = np.flatnonzero(ends[:, 1] < 0)
    outer = outer[np.unique(ends[outer, 0], return_index=True)[1]]
    nodes["message"][ends[outer, 0]], nodes["prior"][ends[outer, 0]] = (
        messages[outer],
        priors[outer],
    )
    return nodes, arcs


def allocate_propagation(tables: ArrayBundle) -> Propagation:
    """Return the memory for a model and the result of its `build_schedule`."""
    first_node, node_count, lag, step_count, erasure_count, ring_size = tables[
        "schedule_sizes"
    ].tolist()
    priors = allocate_aligned((MAX_PRIOR + 1 + erasure_count) * SHOT_COUNT, np.int8)
    priors[:] = np.minimum(np.arange(len(priors)) // SHOT_COUNT, MAX_PRIOR)
    max_degree = int(np.diff(tables["nodes"]["start"]).max(initial=0))
    capacity = (len(tables["targets"]) // 16 + 1) * 16 + 8  # An odd number of cache lines.
    return Propagation(
        first_node,
        node_count,
        lag,
        step_count,
        erasure_count,
        **{name: tables[name] for name in Propagation._fields[5:14]},
        words=np.zeros(len(tables["node_detectors"]), np.uint64),
        messages=allocate_aligned((ring_size + 1) * SHOT_COUNT, np.int8),
        priors=priors,
        inputs=allocate_aligned(max(max_degree, _TARGETS_PER_PASS) * SHOT_COUNT, np.int8),
        hits=np.empty(_TARGETS_PER_PASS * SHOT_COUNT + _HITS_PER_GROUP, np.int16),
        changes=map_pages(8 * SHOT_COUNT * capacity).view(np.int64),
        capacity=capacity,
        change_stops=np.zeros(SHOT_COUNT, np.int64),
    )


@inline_int64_kernel
def _apply_heralds(propagation: Propagation, weights: Vector, start: int, stop: int) -> Vector:
    for index in range(start, stop):
        has_fired = unpack_word(propagation.words[propagation.heralds[index]])
        weights = select(has_fired, min(weights, propagation.heralded_weights[index]), weights)
    return weights


@inline_int64_kernel
def _compute_message(value: Vector, signs: Vector, least: Vector, sizes: Any) -> Vector:
    """Return a node's message to the edge whose own input to it was `value`."""
    size = select(max(value, 0 - value) == least, sizes[1], sizes[0])
    return select(signs ^ value < 0, 0 - size, size)


@inline_int64_kernel
def _update_node(propagation: Propagation, index: int, sweep: int) -> None:
    arcs, messages, priors = propagation.arcs, propagation.messages, propagation.priors
    node, inputs, zeros = propagation.nodes[index], propagation.inputs, broadcast(np.int8(0))
    start, middle, stop = node.start, node.middle, propagation.nodes[index + 1].start
    for arc in range(middle, stop if sweep == 0 else 0):
        store(messages, arcs[arc].message, zeros)
    signs = select(unpack_word(propagation.words[propagation.first_node + index]), -1, zeros)
    least, second = load(priors, node.prior), zeros + MAX_PRIOR
    for arc in range(start, stop):
        value = add_saturating(load(messages, arcs[arc].message), load(priors, arcs[arc].prior))
        store(inputs, (arc - start) * SHOT_COUNT, value)
        size = max(value, 0 - value)
        signs, second, least = signs ^ value, min(second, max(least, size)), min(least, size)
    sizes = least - (least >> 2), second - (second >> 2)
    first_message = start
    if sweep == _SWEEP_COUNT - 1:
        first_message, prior = middle, load(priors, node.prior)
        belief = _compute_message(prior, signs, least, sizes)
        store(messages, node.message, max(belief, BELIEF_MARGIN - prior))
        for arc in range(start, middle):
            value = load(inputs, (arc - start) * SHOT_COUNT)
            belief = add_saturating(
                _compute_message(value, signs, least, sizes), load(messages, arcs[arc].message)
            )
            store(
                messages,
                arcs[arc].message,
                max(belief, BELIEF_MARGIN - load(priors, arcs[arc].prior)),
            )
    for arc in range(first_message, stop):
        value = load(inputs, (arc - start) * SHOT_COUNT)
        store(messages, arcs[arc].message, _compute_message(value, signs, least, sizes))


@int64_kernel
def _update_nodes(propagation: Propagation, step: int, sweep: int) -> None:
    keep_code_compact()
    stop = min((step + 1) * _STEP_NODE_COUNT, propagation.node_count)
    for index in range(max(step, 0) * _STEP_NODE_COUNT, stop):
        _update_node(propagation, index, sweep)


@inline_int64_kernel
def _compute_weights(propagation: Propagation, index: int) -> Vector:
    target, following = propagation.targets[index], propagation.targets[index + 1]
    weights = broadcast(np.int8(MAX_PRIOR))
    for entry in range(target.joint_start, following.joint_start):
        beliefs = load(propagation.messages, propagation.target_messages[entry])
        weights = min(
            weights, add_saturating(beliefs, broadcast(propagation.target_weights[entry]))
        )
    return _apply_heralds(propagation, weights, target.herald_start, following.herald_start)


@inline_int64_kernel
def _append_hits(hits: Array, count: int, offset: int, mask: Vector) -> int:
    """Append `offset` plus each set lane, in whole groups to keep the branch predictable."""
    lanes: Any = np.int64(pack_mask(mask))
    stop: int = count + count_set_bits(lanes)
    while True:
        for position in range(_HITS_PER_GROUP):
            hits[count + position], lanes = offset + count_trailing_zeros(lanes), lanes & lanes - 1
        count += _HITS_PER_GROUP
        if count >= stop:
            return stop


@int64_kernel
def _list_changes(propagation: Propagation, first: int, stop: int, shot_count: int) -> None:
    """Append the lowered weights of at most `_TARGETS_PER_PASS` targets to each shot's changes."""
    keep_code_compact()
    targets, weights, hits = propagation.targets, propagation.inputs, propagation.hits
    for index in range(first, stop):
        store(weights, (index - first) * SHOT_COUNT, max(_compute_weights(propagation, index), 1))
    hit_count, limits = (
        0,
        select(get_lane_indices(np.int8) < shot_count, broadcast(np.int8(MAX_PRIOR)), 0),
    )
    for index in range(first, stop):
        offset = (index - first) * SHOT_COUNT
        is_lowered = load(weights, offset) < min(limits, targets[index].threshold)
        hit_count = _append_hits(hits, hit_count, offset, is_lowered)
    for index in range(hit_count):
        hit = np.int64(hits[index])
        shot, change = hit & SHOT_COUNT - 1, targets[first + (hit >> _SHOT_BITS)].change
        position = propagation.change_stops[shot]
        prefetch(propagation.changes, position + 2 * LINE_LANES)
        propagation.changes[position] = change | weights[hit]
        propagation.change_stops[shot] = position + 1


@inline_int64_kernel
def find_changes(propagation: Propagation, shot_count: int) -> None:
    """List the changes of the first `shot_count` lanes of `propagation.words`."""
    keep_loops_rolled()
    for shot in range(SHOT_COUNT):
        propagation.change_stops[shot] = shot * propagation.capacity
    for index in range(propagation.erasure_count):
        erasure, stop = propagation.erasures[index], propagation.erasures[index + 1].herald_start
        priors = broadcast(np.int8(erasure.prior))
        priors = _apply_heralds(propagation, priors, erasure.herald_start, stop)
        store(propagation.priors, (MAX_PRIOR + 1 + index) * SHOT_COUNT, priors)
    for step in range(propagation.step_count):
        for sweep in range(_SWEEP_COUNT):
            _update_nodes(propagation, step - sweep * propagation.lag, sweep)
        start, stop = propagation.step_targets[step], propagation.step_targets[step + 1]
        for first in range(start, stop, _TARGETS_PER_PASS):
            last = min(first + _TARGETS_PER_PASS, stop)
            _list_changes(propagation, first, last, shot_count)
