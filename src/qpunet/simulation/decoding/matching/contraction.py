"""Contracts the edges of weight 0, which changes no shot's minimum weight.

Every defect of such a component searches all of it, and PyMatching nests its blossoms as deeply.
"""

import numpy as np
from scipy.sparse import csr_array

from qpunet.support.arrays import Array


class ContractedGraph:
    """A graph with one node for each component of another's edges of weight 0.

    The arguments are those of `build_matching_tables`.

    Attributes:
        graph: the same four values for the contracted graph, whose weights are positive.
    """

    def __init__(
        self, node_count: int, edge_nodes: Array, edge_weights: Array, edge_observables: Array
    ) -> None:
        ends, is_contracted = edge_nodes + 1, edge_weights == 0  # The boundary is node 0.
        roots, masks = _find_roots(
            node_count + 1, ends[is_contracted], edge_observables[is_contracted]
        )
        components = np.unique(roots, return_inverse=True)[1].astype(np.int32) - 1
        self._components, self._masks = components[1:], masks[1:]
        nodes = np.sort(components[ends], axis=1)[:, ::-1]
        order = np.argsort(edge_weights, stable=True)
        lightest = order[np.unique(nodes[order], axis=0, return_index=True)[1]]
        kept = lightest[nodes[lightest, 0] != nodes[lightest, 1]]
        observables = edge_observables[kept] ^ masks[ends[kept, 0]] ^ masks[ends[kept, 1]]
        self.graph = int(components.max()) + 1, nodes[kept], edge_weights[kept], observables

    def contract_defects(self, defects: Array) -> tuple[Array, Array]:
        """Return the defects of `graph`, and the observables that moving `defects` there flips."""
        defect_counts = np.bincount(self._components[defects] + 1)[1:]
        return np.flatnonzero(defect_counts % 2), np.bitwise_xor.reduce(self._masks[defects])


def _find_roots(node_count: int, ends: Array, observables: Array) -> tuple[Array, Array]:
    """Return the lowest node of each node's component, and the observables of a path to it."""
    edge_indices = np.repeat(np.arange(len(ends)), 2)
    incidence = csr_array(
        (np.ones(ends.size), (ends.ravel(), edge_indices)), (node_count, len(ends))
    )
    roots, masks = np.full(node_count, -1), np.zeros((node_count, observables.shape[1]), np.uint64)
    end_sums = ends.sum(axis=1)
    for root in range(node_count):
        if roots[root] >= 0:
            continue
        roots[root], queue = root, [root]
        for node in queue:
            for edge in incidence.indices[incidence.indptr[node] : incidence.indptr[node + 1]]:
                if roots[neighbor := end_sums[edge] - node] < 0:
                    roots[neighbor], masks[neighbor] = root, masks[node] ^ observables[edge]
                    queue.append(neighbor)
    return roots, masks
