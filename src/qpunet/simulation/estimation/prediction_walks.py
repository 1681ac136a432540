"""Sums over the non-backtracking walks through a detector graph that are logical errors.

A closed walk with odd parity for an observable defeats a matching decoder with a probability that
grows with the product of its edges' weights. The sum over all such walks is low if the noisy edges
do not line up, which the number of faults does not show.

Only the four basic operations, fused multiply-adds and square roots are used, which IEEE 754
defines exactly.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.error_model.graphs import BOUNDARY, LogicalGraph
from qpunet.simulation.kernels.hints import keep_loops_rolled
from qpunet.simulation.kernels.intrinsics import get_pointers
from qpunet.simulation.kernels.jit import inline_int64_kernel, inline_kernel, kernel, leaf_kernel
from qpunet.simulation.kernels.lanes import create_shuffle, get_upper_lanes
from qpunet.simulation.kernels.simd import (
    Vector,
    create_constructors,
    multiply_add,
    prefetch,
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


_load_pair, _broadcast_pair, _ = create_constructors(2)
_load_quad, _broadcast_quad, _ = create_constructors(4)
_concatenate_pairs = create_shuffle(lambda _: range(4))
_get_lower_pair = create_shuffle(lambda _: range(2))
_swap_pairs = create_shuffle(lambda _: (2, 3, 0, 1))
_swap_parities = create_shuffle(lambda count: [lane ^ 1 for lane in range(count)])
_PREFETCH_DISTANCE = 16
_PADDING_ROW_COUNT = 4
"""Two rows of zeros before a node's history and two after it, which vector loads reach."""


@inline_kernel
def _clear_padding(history: Array) -> None:
    row_count = history.shape[1]
    for node in range(len(history)):
        store(history, 2 * node * row_count, _broadcast_quad(0.0))
        store(history, 2 * (node + 1) * row_count - 4, _broadcast_quad(0.0))


@inline_kernel
def _extend_by_edges(
    states: Array, weights: Array, floor: float, messages: Array, previous: Array, extended: Array
) -> None:
    """Add to `extended` the walks of `previous` with one more edge. See `_extend_walks`."""
    ends, edge_weights = get_pointers(states), get_pointers(weights)
    first: Any = 0
    at_first, arrived = _load_pair(previous, 0), _broadcast_quad(0.0)
    for edge in range(len(weights)):
        if 2 * ends[2 * edge] != first:  # The sums of a run's first state stay in registers.
            store(extended, first, _load_pair(extended, first) + _get_lower_pair(arrived, arrived))
            first = 2 * np.int64(ends[2 * edge])
            at_first, arrived = _load_pair(previous, first), _broadcast_quad(0.0)
        second = 2 * np.int64(ends[2 * edge + 1])
        walks = _concatenate_pairs(at_first, _load_pair(previous, second))
        walks = max(walks - _load_quad(messages, 4 * edge), floor) * edge_weights[edge]
        arrivals = _swap_pairs(walks, walks)
        store(messages, 4 * edge, arrivals)
        store(extended, second, _load_pair(extended, second) + _get_lower_pair(walks, walks))
        arrived += arrivals
    store(extended, first, _load_pair(extended, first) + _get_lower_pair(arrived, arrived))


@leaf_kernel
def _extend_walks(
    states: Array,
    weights: Array,
    source: int,
    edge_counts: Array,
    messages: Array,
    sums: Array,
    history: Array,
) -> float:
    """Return the sum over the walks from node `source` that return to it with odd parity.

    Args:
        edge_counts: for each length from 1 to `max_length`: how many of the first edges can end a
            walk that matters.
        messages: zeros of shape (edge_count, 4), for the walks that end with each edge, by the end
            at which they arrive and by parity.
        sums: zeros of shape (2, state_count, 2), for the walks that end in each state and in its
            copy. An odd edge then needs no branch.
        history: shape (0 or node_count, max_length + _PADDING_ROW_COUNT, 2). Row l + 2 gets the
            walks of length l.
    """
    keep_loops_rolled()
    previous, extended = sums[0], sums[1]
    extended[2 * source, 0], total = 1.0, 0.0
    floor = 0.0  # Without a negative weight, a negative difference is a rounding error.
    for weight in weights:
        if weight < 0:
            floor = -_MAX_SUM
    _clear_padding(history)
    for length in range(1, len(edge_counts) + 1):
        for node in range(len(extended) // 2):
            both = _load_quad(extended, 4 * node)
            swapped = get_upper_lanes(both, both)
            pair = min(_get_lower_pair(both, both) + _swap_parities(swapped, swapped), _MAX_SUM)
            store(previous, 4 * node, _concatenate_pairs(pair, _swap_parities(pair, pair)))
            store(extended, 4 * node, _broadcast_quad(0.0))
            if len(history):
                offset = 2 * (node * history.shape[1] + length + 1)
                prefetch(history, offset + 2 * _PREFETCH_DISTANCE * history.shape[1])
                store(history, offset, pair)
        active_weights = weights[: edge_counts[length - 1]]
        _extend_by_edges(states, active_weights, floor, messages, previous, extended)
        total += extended[2 * source, 1] + extended[2 * source + 1, 0]
        for node in (source, BOUNDARY):
            store(extended, 4 * node, _broadcast_quad(0.0))
        if floor < 0:  # Otherwise the floor removes the walks that have ended.
            for edge in range(len(weights)):
                for end in range(2):
                    if states[edge, end] >> 1 == source or states[edge, end] >> 1 == BOUNDARY:
                        store(messages, 4 * edge + 2 * end, _broadcast_pair(0.0))
    return total


@inline_int64_kernel
def _load_two_lengths(rows: Array, offset: int, is_odd: bool) -> Vector:
    """Load both parities of two lengths, swapped if `is_odd`."""
    values = _load_quad(rows, offset)
    return _swap_parities(values, values) if is_odd else values


@inline_kernel
def _join_at_edge(
    history: Array,
    tails: Array,
    ends: tuple[Any, Any, Any],
    factors: tuple[float, float],
    is_odd: bool,
) -> float:
    """Return one edge's sum for `_join_walks`. `factors` has its weight in each direction.

    `ends` has its two even states and its depth.
    """
    (first, second, depth), (forward, backward), row_count = ends, factors, history.shape[1]
    once = twice = total = _broadcast_quad(0.0)
    for offset in range(4 + 2 * depth, 2 * (row_count - _PADDING_ROW_COUNT - depth) + 4, 4):
        at_first, at_second = first * row_count + offset, second * row_count + offset
        head = _load_two_lengths(history, at_second - 2, is_odd)
        head = multiply_add(head, -backward, _load_quad(history, at_first))
        once = multiply_add(once, forward * backward, head)
        twice = multiply_add(twice, forward * backward, once)
        tail = _load_two_lengths(tails, at_second, is_odd)
        tail = multiply_add(_load_quad(tails, at_first + 2), -forward, tail)
        total = multiply_add(twice, tail, total)
    return float(sum_lanes(total))


@leaf_kernel
def _join_walks(
    edges: tuple[Array, Array, Array], source: int, history: Array, tails: Array, gradient: Array
) -> None:
    """Join the walks to the two ends of each edge, up to the longest total length that counts.

    As series in the length z, let F and S be the walks to the ends. Those that did not arrive along
    the edge are (F - bzS) / (1 - bfz^2) and (S - fzF) / (1 - bfz^2), where f and b are its weight
    in each direction. Both divisions are applied to the first, two lengths at a time.

    Args:
        edges: their states, depths and weights.
        history: from `_extend_walks`.
        tails: of the same shape, for the walks of the other parity that are short enough to join
            those of each row of `history`.
    """
    states, depths, weights = edges
    final_nodes, row_count = (source, np.int64(BOUNDARY)), history.shape[1]
    max_length = row_count - _PADDING_ROW_COUNT
    _clear_padding(tails)
    for node in range(len(history)):
        offset, cumulative = 2 * node * row_count, _broadcast_pair(0.0)
        for row in range(2, max_length + 2):
            cumulative += _load_pair(history, offset + 2 * row)
            swapped = _swap_parities(cumulative, cumulative)
            store(tails, offset + 2 * (max_length + 3 - row), swapped)
    for edge, weight in enumerate(weights):
        first, state = np.int64(states[edge, 0]), np.int64(states[edge, 1])
        # No walk returns from a node at which walks end.
        factors = weight * (state >> 1 not in final_nodes), weight * (first >> 1 not in final_nodes)
        if state & 1:  # Each call is inlined with a constant, so that its loop has no branch.
            total = _join_at_edge(history, tails, (first, state - 1, depths[edge]), factors, True)
        else:
            total = _join_at_edge(history, tails, (first, state, depths[edge]), factors, False)
        gradient[edge] = max(total, 0.0)


@kernel
def _sum_walks(
    graph: tuple[Array, Array, Array, int],
    sources: tuple[Array, Array],
    max_length: int,
    all_weights: Array,
    gradient: Array,
) -> float:
    """Compute `LogicalClass.sum_walks` in one call, since threads would queue for the GIL in many.

    Args:
        graph: the class's `edges`, `states`, `depths` and `state_count`.
        sources: its nodes and their multiplicities.
        gradient: may be empty.
    """
    (edges, states, depths, state_count), count, total = graph, 0, 0.0
    weights, used_weights = np.empty(len(edges)), np.empty(len(edges))
    used_states, derivatives = np.empty_like(states), np.empty(len(edges))
    edge_counts = np.zeros(max_length, np.int64)
    for index, edge in enumerate(edges):
        weights[index] = used_weights[count] = all_weights[edge]
        used_states[count, 0], used_states[count, 1] = states[index, 0], states[index, 1]
        count += weights[index] != 0
        if 2 * depths[index] < max_length:
            edge_counts[depths[index]] = count
    # A walk needs `depth` edges before it reaches an edge, and as many after it to return.
    for index in range(1, max_length):
        edge_counts[index] = max(edge_counts[index], edge_counts[index - 1])
        if 2 * index >= max_length:
            edge_counts[index] = edge_counts[max_length - 1 - index]
    shape = (state_count // 2 if len(gradient) else 0, max_length + _PADDING_ROW_COUNT, 2)
    history, tails = np.empty(shape), np.empty(shape)
    for row, source in enumerate(sources[0]):
        sums, messages = np.zeros((2, state_count, 2)), np.zeros((count, 4))
        both_directions = _extend_walks(
            used_states, used_weights[:count], source, edge_counts, messages, sums, history
        )
        total += both_directions * sources[1][row] / 2
        if len(gradient):
            _join_walks((states, depths, weights), source, history, tails, derivatives)
            for index, edge in enumerate(edges):
                gradient[edge] += derivatives[index] * sources[1][row]
    return total


class LogicalClass(NamedTuple):
    """The part of a graph in which walks can have odd parity. A state is `2 * node + parity`.

    Attributes:
        edges: the indices of its edges in the whole graph.
        states: uint32, shape (edge_count, 2): two states that each edge joins. The first is even.
            Sums are fastest if consecutive edges share it.
        depths: by edge, ascending: a lower bound on the edges between it and any source.
        sources: the nodes at which walks start and end, with the number that each one stands for.
        distance: the length of the shortest odd walk.
        length_factor: walks count up to this multiple of `distance`, plus 2.
    """

    edges: Array
    states: Array
    depths: Array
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
        return _sum_walks(
            (self.edges, np.ascontiguousarray(self.states), self.depths, self.state_count),
            (np.fromiter(self.sources, np.int64), np.fromiter(self.sources.values(), np.float64)),
            self.length_factor * self.distance + 2,
            np.ascontiguousarray(weights),
            np.zeros(0) if gradient is None else gradient,
        )

    def sum_walks_from(self, source: int, weights: Array) -> Array:
        """Return shape (node_count, 2): the sums of the walks from `source`, by end and parity."""
        max_length = self.length_factor * self.distance + 2
        history = np.empty((self.state_count // 2, max_length + _PADDING_ROW_COUNT, 2))
        sums, messages = np.zeros((2, self.state_count, 2)), np.zeros((len(self.edges), 4))
        counts = np.full(max_length, len(self.edges))
        _extend_walks(self.states, weights[self.edges], source, counts, messages, sums, history)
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
    depths = graph.measure_depths(sources)
    keys = (depths * node_count + np.arange(node_count))[states >> 1]
    states = np.where(keys[0] <= keys[1], states, states[::-1] ^ states[1] & 1)
    order = np.argsort(np.minimum(*keys), kind="stable")
    states = states.T.astype(np.uint32, "C").take(order, axis=0)
    return LogicalClass(
        edges[order], states, depths[states[:, 0] >> 1], 2 * node_count, sources, distance
    )
