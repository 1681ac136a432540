"""Faults as a graph, in which a logical error is a cycle that flips an observable.

Such an *odd* cycle is a path between the two copies of a node in the *double cover*, which has the
state `2 * node + parity` for each node and each parity of the observable.
"""

from typing import Any

import numpy as np
from scipy.sparse import csgraph, csr_array

from qpunet.arrays import Array
from qpunet.kernels.set_table import SetTable

BOUNDARY = 0
"""The node at which the edges of a single detector end. Detector d is node d + 1."""


def compute_lengths(probabilities: Array) -> Array:
    """Return about `-32 * log2(probability)` as positive whole numbers, whose sums are exact."""
    mantissas, exponents = np.frexp(probabilities)
    lengths: Array = np.maximum(np.floor(32 * (2 - exponents - 2 * mantissas)), 1)
    return lengths


def label_components(sets: SetTable, element_count: int) -> Array:
    """Return a label for each element. Elements that a chain of `sets` joins share theirs."""
    firsts = np.repeat(np.append(sets.elements, 0)[sets.offsets[:-1]], sets.sizes)
    return label_nodes(np.stack((firsts, sets.elements)), element_count)


def label_nodes(ends: Array, node_count: int) -> Array:
    """Return each node's connected component, for `ends` of shape (2, edge_count)."""
    adjacency = _build_adjacency(ends, np.ones(ends.shape[1]), node_count)
    labels: Array = csgraph.connected_components(adjacency, directed=False)[1]
    return labels


def _build_adjacency(ends: Array, lengths: Array, node_count: int) -> Any:
    return csr_array((lengths, tuple(ends)), (node_count, node_count))
