"""Sums over the non-backtracking walks through a detector graph that are logical errors.

A closed walk with odd parity for an observable defeats a matching decoder with a probability that
grows with the product of its edges' weights. The sum over all such walks is low if the noisy edges
do not line up, which the number of faults does not show.

Only the four basic operations and square roots are used, which IEEE 754 defines exactly.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.error_model.graphs import BOUNDARY, LogicalGraph
from qpunet.kernels.jit import kernel, leaf_kernel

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


@leaf_kernel
def _extend_walks(
    states: Array, weights: Array, source: int, max_length: int, messages: Array, sums: Array
) -> float:
    """Return the sum over the walks from node `source` that return to it with odd parity.

    Args:
        messages: zeros of shape (edge_count, 4), for the walks that end with each edge, by
            direction and parity.
        sums: zeros of shape (row_count, state_count). Row `length % row_count` receives the walks
            of that length that end in each state.
    """
    sums[0, 2 * source], total = 1.0, 0.0
    floor = 0.0  # Without a negative weight, a negative difference is a rounding error.
    for weight in weights:
        if weight < 0:
            floor = -_MAX_SUM
    for length in range(1, max_length + 1):
        previous, extended = sums[(length - 1) % len(sums)], sums[length % len(sums)]
        for state in range(len(extended)):
            previous[state], extended[state] = min(previous[state], _MAX_SUM), 0.0
        for edge in range(len(weights)):
            for parity in range(2):
                first = states[edge, 0] ^ np.uint32(parity)
                second = states[edge, 1] ^ np.uint32(parity)
                forward = weights[edge] * max(previous[first] - messages[edge, 2 + parity], floor)
                backward = weights[edge] * max(previous[second] - messages[edge, parity], floor)
                messages[edge, parity], messages[edge, 2 + parity] = forward, backward
                extended[second] += forward
                extended[first] += backward
        total += extended[2 * source + 1]
        for node in (source, BOUNDARY):
            extended[2 * node] = extended[2 * node + 1] = 0.0
    return total


@leaf_kernel
def _join_walks(
    states: Array, weights: Array, source: int, sums: Array, walks: Array, gradient: Array
) -> None:
    """Join the walks to the two ends of each edge, up to the longest total length that counts.

    Args:
        sums: shape (state_count, max_length): the transposed result of `_extend_walks`.
        walks: scratch of shape (max_length, 4), for the walks that may continue along one edge.
    """
    ends = (source, np.int64(BOUNDARY))
    for edge, weight in enumerate(weights):
        first, second, flip = states[edge, 0], states[edge, 1], np.uint32(1)
        # No walk returns from a node at which walks end.
        forward, backward = weight * (second >> 1 not in ends), weight * (first >> 1 not in ends)
        first_even = first_odd = second_even = second_odd = 0.0
        for length in range(len(walks)):
            first_even, first_odd, second_even, second_odd = (
                sums[first, length] - backward * second_even,
                sums[first ^ flip, length] - backward * second_odd,
                sums[second, length] - forward * first_even,
                sums[second ^ flip, length] - forward * first_odd,
            )
            walks[length, 0], walks[length, 1] = first_even, first_odd
            walks[length, 2], walks[length, 3] = second_even, second_odd
        even = odd = total = 0.0
        for length in range(len(walks)):
            even, odd = even + walks[length, 2], odd + walks[length, 3]
            remainder = np.uint32(len(walks) - 1 - length)
            total += walks[remainder, 0] * odd + walks[remainder, 1] * even
        gradient[edge] = max(total, 0.0)


class LogicalClass(NamedTuple):
    """The part of a graph in which walks can have odd parity. A state is `2 * node + parity`.

    Attributes:
        edges: the indices of its edges in the whole graph.
        states: uint32, shape (edge_count, 2): two states that each edge joins.
        sources: the nodes at which walks start and end, with the number that each one stands for.
        distance: the length of the shortest odd walk. Walks count up to twice this plus 2.
    """

    edges: Array
    states: Array
    state_count: int
    sources: dict[int, float]
    distance: int

    def sum_walks(self, weights: Array, gradient: Array | None = None) -> float:
        """Return the sum over the walks.

        Args:
            weights: one for each edge of the whole graph.
            gradient: if given, the derivative of the total by each weight is added to it.
        """
        total, weights, max_length = 0.0, weights[self.edges], 2 * self.distance + 2
        used = np.flatnonzero(weights)
        for source, multiplicity in self.sources.items():
            sums = np.zeros((2 if gradient is None else max_length + 1, self.state_count))
            messages = np.zeros((len(used), 4))
            both_directions = _extend_walks(
                self.states.take(used, axis=0), weights[used], source, max_length, messages, sums
            )
            total += both_directions * multiplicity / 2
            if gradient is not None:
                derivatives = np.zeros(len(weights))
                walks = np.zeros((max_length, 4))
                _join_walks(self.states, weights, source, sums[:-1].T.copy(), walks, derivatives)
                gradient[self.edges] += derivatives * multiplicity
        return total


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
