"""PyMatching on the matcher's graph, for the shots that exceed the matcher's budgets.

Each vertex searches on its own, to twice its radius. That takes quadratic time in a large blossom
with a large radius, and among distant defects of an expander graph. PyMatching floods each node
once. See journal/matcher-worst-case.md.
"""

from typing import Any

import numpy as np
import scipy

from qpunet.simulation.decoding.matching.tables import Tables, check_range
from qpunet.support.arrays import Array


def build_pymatching(
    detector_count: int, edge_nodes: Array, edge_weights: Array, edge_observables: Array
) -> Any:
    """Return the `pymatching.Matching` for the arguments of `build_matching_tables`."""
    import pymatching

    edges, ends = np.nonzero(edge_nodes >= 0)
    check_matrix = scipy.sparse.csc_matrix(
        (np.ones(len(edges), np.uint8), (edge_nodes[edges, ends], edges)),
        shape=(detector_count, len(edge_nodes)),
    )
    return pymatching.Matching.from_check_matrix(
        check_matrix,
        # PyMatching uses weights that are all integers as they are.
        weights=edge_weights.astype(np.float64),
        faults_matrix=np.unpackbits(edge_observables.view(np.uint8), axis=1, bitorder="little").T,
        use_virtual_boundary_node=True,
    )


class FallbackMatcher:
    """Decodes single shots with PyMatching, or reports why they have no matching."""

    def __init__(self, tables: Tables) -> None:
        self._node_count = node_count = len(tables.near_rows)
        self._matching = build_pymatching(
            node_count, tables.edge_nodes, tables.edge_weights, tables.edge_observables
        )
        ends = np.where(tables.edge_nodes < 0, node_count, tables.edge_nodes)
        adjacency = scipy.sparse.coo_matrix((np.ones(len(ends)), ends.T), (node_count + 1,) * 2)
        self._components = scipy.sparse.csgraph.connected_components(adjacency, directed=False)[1]

    def check_shot(self, shot: int, defects: Array) -> None:
        """Raise `ValueError` unless `defects` have a matching. `shot` only names them."""
        check_range(f"shot {shot}", defects, 0, self._node_count - 1)
        if len(unordered := np.flatnonzero(np.diff(defects) <= 0)):
            first, second = defects[unordered[0] : unordered[0] + 2]
            raise ValueError(f"shot {shot} has defect {second} after {first}, expected ascending")
        components = self._components[defects]
        is_odd = (np.bincount(components)[components] % 2 == 1) & (
            components != self._components[-1]
        )
        if is_odd.any():
            raise ValueError(
                f"shot {shot} has no matching: the component of node {defects[is_odd][0]} "
                "has an odd number of defects and no boundary"
            )

    def decode_shot(self, defects: Array) -> tuple[Array, int]:
        """Return the prediction and the weight of `defects` that pass `check_shot`."""
        syndrome = np.zeros(self._node_count, np.uint8)
        syndrome[defects] = 1
        flips, weight = self._matching.decode(syndrome, return_weight=True)
        return np.packbits(flips, bitorder="little").view(np.uint64), round(weight)
