"""The sums of `walks` on the graph of `path_graph`, which has every logical class of one period."""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.planning.walks import list_logical_classes

EDGE = np.dtype(
    [(name, "i8") for name in ("first", "second", "label", "fault_count")]
    + [("x_exposure", "f8"), ("z_exposure", "f8")]
)
"""An edge between two nodes, of which node 0 is the boundary.

Bit i of `label` is its parity for logical class i. `fault_count` single-qubit faults of one period
have it as their effect. Its exposures are the waiting time, as a fraction of a shot, in which an X
or a Z error has it as its effect."""

_MAX_SOURCE_WORK = 8_000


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


class PathModel:
    """The logical classes of a graph of `EDGE` rows."""

    def __init__(self, edges: Array) -> None:
        self.edges = edges
        ends = np.stack([edges["first"], edges["second"]])
        self.classes = list_logical_classes(ends, edges["label"], _MAX_SOURCE_WORK)

    def sum_walks(self, weights: Array) -> list[float]:
        """Return each class's sum over walks."""
        return [logical_class.sum_walks(weights)[0] for logical_class in self.classes]

    def compute_gradient(self, weights: Array, minor_share: float) -> Array:
        """Return the gradient, by `weights`, of the sum of the logarithms of `sum_walks`.

        Every logarithm but the largest is multiplied by `minor_share`.
        """
        results = [logical_class.sum_walks(weights) for logical_class in self.classes]
        largest = max((total for total, _ in results), default=0)
        gradient = np.zeros(len(self.edges))
        for logical_class, (total, class_gradient) in zip(self.classes, results, strict=True):
            if total > 0:
                share = 1 if total == largest else minor_share
                gradient[logical_class.edges] += class_gradient / total * share
        return gradient
