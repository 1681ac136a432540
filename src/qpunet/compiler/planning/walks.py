"""Sums over the walks through a detector graph that are logical errors.

A walk that ends where it starts, with odd parity for a logical class, defeats the decoder with a
probability that grows with the product of its edges' weights. The sum over all such walks is low if
the noisy edges along the cut do not line up, which the number of pairs does not show.

Only the four basic operations and square roots are used, which IEEE 754 defines exactly.
"""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csgraph, csr_array

from qpunet.arrays import Array
from qpunet.jit import leaf_kernel

BOUNDARY = 0
"""The node at which the edges of a single detector end."""
MAX_CLASS_COUNT = 8
SELECTION_FACTOR = 8 / 3
"""The factor of the weights with which the sums best rank sampled error rates."""

_MAX_SUM = 1e150
"""Sums saturate here, so that the product of two is finite."""


def compute_weights(probabilities: Array, factor: float) -> Array:
    """Return the weights of faults with `probabilities`: `factor` times their 3/4th power.

    The union bound has the power 1/2, but counts an error once for every walk that it defeats,
    which overrates quiet regions with many parallel walks. See journal/fault-paths.md.
    """
    roots = np.sqrt(probabilities)
    return np.asarray(factor * roots * np.sqrt(roots))


@leaf_kernel
def _extend_walks(
    offsets: Array, targets: Array, weights: Array, source: int, sums: Array, step_count: int
) -> float:
    """Sum the walks from node `source` into `sums[0]`, by state. Return those that return odd."""
    total = 0.0
    for step in range(step_count):
        previous, extended = sums[step & 1], sums[~step & 1]
        for node in range(len(offsets) - 1):
            even = odd = 0.0
            for entry in range(offsets[node], offsets[node + 1]):
                even += weights[entry] * previous[targets[entry]]
                odd += weights[entry] * previous[targets[entry] ^ np.uint32(1)]
            extended[2 * node], extended[2 * node + 1] = min(even, _MAX_SUM), min(odd, _MAX_SUM)
        total = extended[2 * source + 1]
        extended[2 * source], extended[2 * source + 1] = 1.0, 0.0
    return total


class LogicalClass(NamedTuple):
    """The part of a graph in which walks can have odd parity. A state is `2 * node + parity`.

    Attributes:
        edges: the indices of its edges in the whole graph.
        ends: shape (2, edge_count): the two states that each edge joins, the first of them even.
        offsets: uint32: node i has the entries from `offsets[i]` to `offsets[i + 1]`.
        targets: uint32 per entry: the state that its edge joins to the node's even state.
        entry_edges: per entry: the index of its edge in the whole graph.
        sources: the nodes at which walks start and end.
        source_weight: how many possible sources each of `sources` stands for.
        step_count: the length of the longest walk that counts; even.
    """

    edges: Array
    ends: Array
    offsets: Array
    targets: Array
    entry_edges: Array
    sources: list[int]
    source_weight: float
    step_count: int

    def sum_walks(self, weights: Array) -> tuple[float, Array]:
        """Return the sum over walks, and its gradient by the weights of `edges`.

        The gradient also counts walks of up to twice `step_count` steps.

        Args:
            weights: one for each edge of the whole graph.
        """
        total, gradient = 0.0, np.zeros(len(self.edges))
        entry_weights, (first, second) = weights[self.entry_edges], self.ends
        for source in self.sources:
            buffers = np.zeros((2, 2 * len(self.offsets) - 2))
            total += _extend_walks(
                self.offsets, self.targets, entry_weights, source, buffers, self.step_count
            )
            sums = buffers[0]
            gradient += sums[first] * sums[second ^ 1] + sums[first ^ 1] * sums[second]
        return total * self.source_weight, 2 * self.source_weight * gradient


def _build_adjacency(ends: Array, node_count: int) -> csr_array:
    return csr_array((np.ones(ends.shape[1]), tuple(ends)), (node_count, node_count))


def _select_edges(ends: Array, is_odd: Array) -> Array:
    """Return the edges that are connected to an odd one without passing through the boundary."""
    inner_ends = ends[:, (ends != BOUNDARY).all(axis=0)]
    adjacency = _build_adjacency(inner_ends, int(ends.max()) + 1)
    components = csgraph.connected_components(adjacency, directed=False)[1][ends.max(axis=0)]
    return np.flatnonzero(np.isin(components, components[is_odd]))


def _build_class(ends: Array, is_odd: Array, max_source_work: int) -> LogicalClass | None:
    """Return None if no closed walk is odd."""
    edges = _select_edges(ends, is_odd)
    labels, nodes = np.unique(ends[:, edges], return_inverse=True)
    nodes, parities = nodes.reshape(2, -1), is_odd[edges]
    # Without a boundary every logical cycle has a node of an odd edge.
    candidates = np.zeros(1, int) if labels[0] == BOUNDARY else np.unique(nodes[0, parities])
    sources = candidates[:: 1 + len(candidates) * len(edges) // max_source_work].tolist()
    states = np.stack([2 * nodes[0], 2 * nodes[1] + parities])
    adjacency = _build_adjacency(np.hstack([states, states ^ 1]), 2 * len(labels))
    depths = csgraph.dijkstra(adjacency, False, [2 * node for node in sources], unweighted=True)
    distance = min(row[2 * node + 1] for node, row in zip(sources, depths, strict=True))
    if distance == np.inf:
        return None
    order = np.argsort(nodes.ravel(), kind="stable")
    return LogicalClass(
        edges=edges,
        ends=states,
        offsets=np.searchsorted(nodes.ravel()[order], np.arange(len(labels) + 1)).astype(np.uint32),
        targets=(2 * nodes[::-1] + parities).ravel()[order].astype(np.uint32),
        entry_edges=np.tile(edges, 2)[order],
        sources=sources,
        source_weight=len(candidates) / len(sources),
        step_count=2 * int(distance) + 2,
    )


def list_logical_classes(ends: Array, labels: Array, max_source_work: int) -> list[LogicalClass]:
    """Return a class for each of the first `MAX_CLASS_COUNT` bits that has an odd closed walk.

    Args:
        ends: int64, shape (2, edge_count): the nodes of each edge.
        labels: per edge: bit i is its parity for class i.
        max_source_work: the most edges times sources for a class without a boundary.
    """
    parities = [labels >> bit & 1 == 1 for bit in range(MAX_CLASS_COUNT)]
    classes = [_build_class(ends, is_odd, max_source_work) for is_odd in parities if is_odd.any()]
    return [item for item in classes if item is not None]
