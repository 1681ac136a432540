"""An estimate of the logical error rate from where the pairs' faults fall among the detectors.

A walk through the graph of `path_graph` that ends where it starts, with odd parity for a
logical class, defeats the decoder with a probability of about the product of its edges'
`sqrt(probability)`. The estimate is the sum over all such walks. It is low if the noisy edges along
the cut do not line up, which the number of pairs does not show.

Only the four basic operations and square roots are used, which IEEE 754 defines exactly.
"""

import math
from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.jit import leaf_kernel

EDGE = np.dtype(
    [(name, "i8") for name in ("first", "second", "label", "fault_count", "observables")]
    + [("x_exposure", "f8"), ("z_exposure", "f8")]
)
"""An edge between two nodes, of which node 0 is the boundary.

Bit i of `label` is its parity for logical class i, and bit i of `observables` whether it flips
observable i. `fault_count` single-qubit faults of one period have it as their effect. Its exposures
are the waiting time, as a fraction of a shot, in which an X or a Z error has it as its effect."""

_BOUNDARY = 0
_WALK_FACTOR = 0.5
"""An edge's weight is this times the square root of its probability; see journal/fault-paths.md."""
_MAX_NODE_WEIGHT = 0.9
"""The weights at one node are scaled down to this sum, which keeps the sum over walks finite."""
_MAX_SOURCE_WORK = 8_000
"""The most edges times sources for one class of a graph without a boundary."""


class EdgeNoise(NamedTuple):
    """Probabilities that a circuit's edges have without any pair.

    Attributes:
        fault: of each single-qubit fault of the circuit.
        x_waiting: the mean number of X errors on a qubit that waits for a whole shot.
        z_waiting: likewise for Z errors.
    """

    fault: float = 0.0
    x_waiting: float = 0.0
    z_waiting: float = 0.0

    def compute_probabilities(self, edges: Array) -> Array:
        """Return the probability of each edge."""
        waiting = edges["x_exposure"] * self.x_waiting + edges["z_exposure"] * self.z_waiting
        return np.asarray(edges["fault_count"] * self.fault + waiting)


def compute_weights(probabilities: Array) -> Array:
    """Return the weights of edges with `probabilities`."""
    return np.multiply(_WALK_FACTOR, np.sqrt(probabilities))


@leaf_kernel
def _accumulate_walks(
    edges: Array, weights: Array, bit: int, source: int, sums: Array, step_count: int
) -> float:
    """Sum the walks from `source` into `sums[0, node, parity]`. Return those that return odd."""
    total = 0.0
    for step in range(2 * step_count):
        previous, extended = sums[step & 1], sums[~step & 1]
        for node in range(len(extended)):
            extended[node, 0] = extended[node, 1] = 0.0
        for index, edge in enumerate(edges):
            flip, weight = edge.label >> bit & 1, weights[index]
            for parity in range(2):
                extended[edge.first, parity ^ flip] += weight * previous[edge.second, parity]
                extended[edge.second, parity ^ flip] += weight * previous[edge.first, parity]
        total = extended[source, 1]
        extended[source, 0], extended[source, 1] = 1.0, 0.0
    return total


def _choose_sources(edges: Array, bit: int) -> list[int]:
    """Return the nodes at which walks start and end: the boundary, or nodes of the labelled edges.

    Without a boundary every logical cycle has such a node. Large graphs use an even sample.
    """
    if (edges["first"] == _BOUNDARY).any():
        return [_BOUNDARY]
    nodes = np.unique(edges["first"][edges["label"] >> bit & 1 > 0])
    sources: list[int] = nodes[:: 1 + len(nodes) * len(edges) // _MAX_SOURCE_WORK].tolist()
    return sources


def sum_walks(edges: Array, probabilities: Array) -> tuple[Array, Array]:
    """Return each logical class's sum over walks, and the gradient of the sum of their logarithms.

    The gradient is with respect to `compute_weights`. A class that no walk has gets the sum 0.
    """
    first, second = edges["first"], edges["second"]
    node_count = int(second.max(initial=0)) + 1
    weights = compute_weights(probabilities)
    node_weights = np.bincount(first, weights, node_count) + np.bincount(
        second, weights, node_count
    )
    scales = np.sqrt(_MAX_NODE_WEIGHT / node_weights.clip(_MAX_NODE_WEIGHT))
    scales[_BOUNDARY] = 1
    weights *= scales[first] * scales[second]
    totals = np.zeros(int(edges["label"].max(initial=0)).bit_length())
    gradient = np.zeros(len(edges))
    step_count = 4 + math.isqrt(2 * node_count)
    for bit in range(len(totals)):
        crossings, odd = np.zeros(len(edges)), 1 ^ edges["label"] >> bit & 1
        for source in _choose_sources(edges, bit):
            buffers = np.zeros((2, node_count, 2))
            totals[bit] += _accumulate_walks(edges, weights, bit, source, buffers, step_count)
            sums = buffers[0]
            crossings += sums[first, 0] * sums[second, odd] + sums[first, 1] * sums[second, 1 ^ odd]
        if totals[bit] > 0:
            gradient += 2 * crossings / totals[bit]
    return totals, gradient
