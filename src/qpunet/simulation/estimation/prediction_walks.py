"""Sums over the non-backtracking walks through a detector graph that are logical errors.

A closed walk with odd parity for an observable defeats a matching decoder with a probability that
grows with the product of its edges' weights. The sum over all such walks is low if the noisy edges
do not line up, which the number of faults does not show.

Only the four basic operations and square roots are used, which IEEE 754 defines exactly.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.error_model.graphs import BOUNDARY, LogicalGraph
from qpunet.simulation.kernels.jit import inline_kernel, kernel, leaf_kernel
from qpunet.simulation.kernels.simd import (
    Vector,
    create_constructors,
    get_lane,
    select,
    store,
    sum_lanes,
)
from qpunet.support.arrays import Array

EXPONENT = 19 / 32
"""The union bound has 1/2, but counts an error once for each of the walks that it defeats."""
_WEIGHT_FACTOR = 1.39
_MAX_SUM = 1e100
"""Sums saturate here, so that the product of two is finite."""


@kernel
def raise_to_exponent(value: Any) -> Any:
    """Return `value ** EXPONENT` for a float or an array, alike on every processor."""
    square_root = np.sqrt(value)
    sixteenth_root = np.sqrt(np.sqrt(np.sqrt(square_root)))
    return square_root * sixteenth_root * np.sqrt(sixteenth_root)


@kernel
def compute_weight(probability: Any) -> Any:
    """Return the weight of an edge with `probability`, a float or an array."""
    bounded = np.minimum(np.maximum(probability, 0.0), 0.5)
    return _WEIGHT_FACTOR * raise_to_exponent(bounded * (1 - bounded))


@kernel
def compute_linear_weight(probability: Any) -> Any:
    """Return a weight that reaches 1 where an edge is free, at `probability` 1/2."""
    bounded = np.minimum(np.maximum(probability, 0.0), 0.5)
    return 4 * bounded * (1 - bounded)


_load_pair, _broadcast_pair, _get_pair_lanes = create_constructors(2)
_load_quad, _broadcast_quad, _get_quad_lanes = create_constructors(4)
_PADDING_ROW_COUNT = 4
"""Two rows of zeros before a node's history and two after it, which vector loads reach."""


@inline_kernel
def _swap_if_odd(pair: Vector, state: int) -> Vector:
    if state & 1:
        swapped = _broadcast_pair(get_lane(pair, 1))
        return select(_get_pair_lanes(np.int64) == 0, swapped, get_lane(pair, 0))
    return pair


def _allocate_history(node_count: int, max_length: int) -> Array:
    return np.zeros((node_count, max_length + _PADDING_ROW_COUNT, 2))


@leaf_kernel
def _extend_walks(
    states: Array,
    weights: Array,
    source: int,
    max_length: int,
    messages: Array,
    sums: Array,
    history: Array,
) -> float:
    """Return the sum over the walks from node `source` that return to it with odd parity.

    Args:
        messages: zeros of shape (edge_count, 4), for the walks that end with each edge, by
            direction and parity.
        sums: zeros of shape (2, state_count), for the walks that end in each state.
        history: empty, or zeros from `_allocate_history`. Row l + 2 gets `sums` at length l.
    """
    sums[0, 2 * source], total = 1.0, 0.0
    floor = 0.0  # Without a negative weight, a negative difference is a rounding error.
    for weight in weights:
        if weight < 0:
            floor = -_MAX_SUM
    for length in range(1, max_length + 1):
        previous, extended = sums[~length & 1], sums[length & 1]
        for state in range(len(extended)):
            previous[state], extended[state] = min(previous[state], _MAX_SUM), 0.0
        for node in range(len(history)):
            offset = 2 * (node * history.shape[1] + length + 1)
            store(history, offset, _load_pair(previous, 2 * node))
        for edge in range(len(weights)):
            # A vector holds both parities.
            first, state = states[edge, 0], states[edge, 1]
            second = state & ~1
            at_second = _swap_if_odd(_load_pair(previous, second), state)
            forward = _load_pair(previous, first) - _load_pair(messages, 4 * edge + 2)
            backward = at_second - _load_pair(messages, 4 * edge)
            forward, backward = (
                max(forward, floor) * weights[edge],
                max(backward, floor) * weights[edge],
            )
            store(messages, 4 * edge, forward)
            store(messages, 4 * edge + 2, backward)
            store(extended, second, _load_pair(extended, second) + _swap_if_odd(forward, state))
            store(extended, first, _load_pair(extended, first) + backward)
        total += extended[2 * source + 1]
        for node in (source, BOUNDARY):
            extended[2 * node] = extended[2 * node + 1] = 0.0
        if floor < 0:  # Otherwise the floor removes the walks that have ended.
            for edge in range(len(weights)):
                for end in range(2):
                    if states[edge, end] >> 1 == source or states[edge, end] >> 1 == BOUNDARY:
                        store(messages, 4 * edge + 2 * (1 - end), _broadcast_pair(0.0))
    return total


@inline_kernel
def _load_two_lengths(rows: Array, offset: int, state: int) -> Vector:
    """Load both parities of two lengths. For an odd `state` they are swapped."""
    if state & 1:
        is_even = _get_quad_lanes(np.int64) & 1 == 0
        return select(is_even, _load_quad(rows, offset + 1), _load_quad(rows, offset - 1))
    return _load_quad(rows, offset)


@leaf_kernel
def _join_walks(
    states: Array, weights: Array, source: int, history: Array, tails: Array, gradient: Array
) -> None:
    """Join the walks to the two ends of each edge, up to the longest total length that counts.

    As series in the length z, let F and S be the walks to the ends. Those that did not arrive along
    the edge are (F - bzS) / (1 - bfz^2) and (S - fzF) / (1 - bfz^2), where f and b are its weight
    in each direction. Both divisions are applied to the first, two lengths at a time.

    Args:
        history: from `_extend_walks`.
        tails: zeros of the same shape, for the walks of the other parity that are short enough to
            join those of each row of `history`.
    """
    ends, row_count = (source, np.int64(BOUNDARY)), history.shape[1]
    max_length = row_count - _PADDING_ROW_COUNT
    for node in range(len(history)):
        offset, cumulative = 2 * node * row_count, _broadcast_pair(0.0)
        for row in range(2, max_length + 2):
            cumulative += _load_pair(history, offset + 2 * row)
            store(tails, offset + 2 * (max_length + 3 - row), _swap_if_odd(cumulative, 1))
    for edge, weight in enumerate(weights):
        first, state = states[edge, 0], states[edge, 1]
        second = state & ~1
        # No walk returns from a node at which walks end.
        forward, backward = weight * (second >> 1 not in ends), weight * (first >> 1 not in ends)
        once = twice = total = _broadcast_quad(0.0)
        for offset in range(4, 2 * max_length + 4, 4):
            at_first, at_second = first * row_count + offset, second * row_count + offset
            head = _load_two_lengths(history, at_second - 2, state) * backward
            once = _load_quad(history, at_first) - head + once * (forward * backward)
            twice = once + twice * (forward * backward)
            tail = _load_two_lengths(tails, at_second, state)
            total += twice * (tail - _load_quad(tails, at_first + 2) * forward)
        gradient[edge] = max(sum_lanes(total), 0.0)


class LogicalClass(NamedTuple):
    """The part of a graph in which walks can have odd parity. A state is `2 * node + parity`.

    Attributes:
        edges: the indices of its edges in the whole graph.
        states: uint32, shape (edge_count, 2): two states that each edge joins. The first is even.
        sources: the nodes at which walks start and end, with the number that each one stands for.
        distance: the length of the shortest odd walk.
        length_factor: walks count up to this multiple of `distance`, plus 2.
    """

    edges: Array
    states: Array
    state_count: int
    sources: dict[int, float]
    distance: int
    length_factor: int = 2

    def sum_walks(self, weights: Array, gradient: Array | None = None) -> float:
        """Return the sum over the walks.

        Args:
            weights: one for each edge of the whole graph.
            gradient: if given, the derivative of the total by each weight is added to it.
        """
        total, weights = 0.0, weights[self.edges]
        max_length = self.length_factor * self.distance + 2
        used = np.flatnonzero(weights)
        states = self.states.take(used, axis=0)
        history = _allocate_history(0 if gradient is None else self.state_count // 2, max_length)
        tails = np.zeros(history.shape)
        for source, multiplicity in self.sources.items():
            sums, messages = np.zeros((2, self.state_count)), np.zeros((len(used), 4))
            both_directions = _extend_walks(
                states, weights[used], source, max_length, messages, sums, history
            )
            total += both_directions * multiplicity / 2
            if gradient is not None:
                derivatives = np.zeros(len(weights))
                _join_walks(self.states, weights, source, history, tails, derivatives)
                gradient[self.edges] += derivatives * multiplicity
        return total

    def sum_walks_from(self, source: int, weights: Array) -> Array:
        """Return shape (node_count, 2): the sums of the walks from `source`, by end and parity."""
        max_length = self.length_factor * self.distance + 2
        history = _allocate_history(self.state_count // 2, max_length)
        sums, messages = np.zeros((2, self.state_count)), np.zeros((len(self.edges), 4))
        _extend_walks(self.states, weights[self.edges], source, max_length, messages, sums, history)
        return np.asarray(history.sum(axis=1))


def build_logical_class(graph: LogicalGraph, max_source_work: int) -> LogicalClass | None:
    """Return the class of one observable, or None if no closed walk is odd.

    Args:
        max_source_work: the most edges times sources for walks that avoid the boundary, as on a
            torus. Beyond it, the sources are an evenly spaced sample.
    """
    edges, states, node_count, cut_nodes = graph
    sample = cut_nodes[:: 1 + len(cut_nodes) * len(edges) // max_source_work].tolist()
    sources = dict.fromkeys(sample, len(cut_nodes) / max(len(sample), 1))
    if states.min() >> 1 == BOUNDARY:
        sources[BOUNDARY] = 1.0
    if not (distance := graph.measure_distance(sample[:1])):
        return None
    return LogicalClass(edges, states.T.astype(np.uint32, "C"), 2 * node_count, sources, distance)
