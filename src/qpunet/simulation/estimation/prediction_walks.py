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


@inline_kernel
def _swap_if_odd(pair: Vector, state: int) -> Vector:
    if state & 1:
        swapped = _broadcast_pair(get_lane(pair, 1))
        return select(_get_pair_lanes(np.int64) == 0, swapped, get_lane(pair, 0))
    return pair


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
        history: empty, or of shape (node_count, max_length, 2) to receive `sums` at each length.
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
            store(history, 2 * (node * max_length + length - 1), _load_pair(previous, 2 * node))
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
    return total


@leaf_kernel
def _join_walks(
    states: Array, weights: Array, source: int, history: Array, walks: Array, gradient: Array
) -> None:
    """Join the walks to the two ends of each edge, up to the longest total length that counts.

    Args:
        history: from `_extend_walks`.
        walks: scratch of shape (max_length, 4), for the walks that may continue along one edge:
            those of each length at its first end, and those up to that length at its second.
    """
    ends, max_length = (source, np.int64(BOUNDARY)), len(walks)
    for edge, weight in enumerate(weights):
        first, state = states[edge, 0], states[edge, 1]
        second = state & ~1
        # No walk returns from a node at which walks end.
        forward, backward = weight * (second >> 1 not in ends), weight * (first >> 1 not in ends)
        at_first = at_second = cumulative = _broadcast_pair(0.0)
        for length in range(max_length):
            first_sums = _load_pair(history, first * max_length + 2 * length)
            second_sums = _swap_if_odd(_load_pair(history, second * max_length + 2 * length), state)
            at_first, at_second = (
                first_sums - backward * at_second,
                second_sums - forward * at_first,
            )
            cumulative += at_second
            store(walks, 4 * length, at_first)
            store(walks, 4 * length + 2, cumulative)
        total = 0.0
        for length in range(max_length):
            at_first = _load_pair(walks, 4 * (max_length - 1 - length))
            total += sum_lanes(at_first * _swap_if_odd(_load_pair(walks, 4 * length + 2), 1))
        gradient[edge] = max(total, 0.0)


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
        history = np.empty((0 if gradient is None else self.state_count // 2, max_length, 2))
        for source, multiplicity in self.sources.items():
            sums, messages = np.zeros((2, self.state_count)), np.zeros((len(used), 4))
            both_directions = _extend_walks(
                states, weights[used], source, max_length, messages, sums, history
            )
            total += both_directions * multiplicity / 2
            if gradient is not None:
                derivatives = np.zeros(len(weights))
                walks = np.zeros((max_length, 4))
                _join_walks(self.states, weights, source, history, walks, derivatives)
                gradient[self.edges] += derivatives * multiplicity
        return total

    def sum_walks_from(self, source: int, weights: Array) -> Array:
        """Return shape (node_count, 2): the sums of the walks from `source`, by end and parity."""
        max_length = self.length_factor * self.distance + 2
        history = np.empty((self.state_count // 2, max_length, 2))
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
