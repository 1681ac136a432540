"""What refinement minimises, and how the cost of each fault class follows the current solution."""

import math
from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.planning.annealing import LOAD, LOAD_UNIT, OCCUPANCY, PRICE_BITS
from qpunet.compiler.planning.path_graph import FIRST_EDGE, NEW_FAULT, OTHER_FAULT
from qpunet.compiler.planning.path_model import EdgeNoise, PathModel
from qpunet.compiler.planning.walks import compute_weights

_NOMINAL_PAIR_FAULT = 0.02
"""The probability of each part of a pair's error during refinement. It does not follow
`link.fidelity`, so that a sweep shares its plans; selection uses the real value."""
_WEIGHT_FACTOR = 1.0
"""Below `walks.SELECTION_FACTOR`, at which the gradient gathers on a few loops of noisy edges."""


class Weights(NamedTuple):
    """What counts besides the pairs, in the units of `Network.pair_costs`.

    Attributes:
        load: what a pair costs in addition at a QPU with 1.25 times its share of the pairs.
        chain: how much a pair's cost rises in each stage in which `waves` finds it critical.
        hold: as in `Prices`.
        new_fault: the cost of a new fault; see `signatures`.
        edge: the mean cost of a fault on an edge of the path graph.
        minor_class: the percentage with which a logical class counts unless it fails the most.
    """

    load: int = 0
    hold: int = 0
    new_fault: int = 0
    edge: int = 0
    chain: int = 0
    minor_class: int = 100


class RootLimits(NamedTuple):
    """Int32 per QPU: the fewest roots, the most at the start, and the most at any later time."""

    minimum: Array
    initial_maximum: Array
    maximum: Array


class Costs(NamedTuple):
    """The objective of a refinement.

    Attributes:
        pair_costs, previous_qpus: as in `Network`.
        pair_rates: int64 per QPU: its share of the pairs, relative to the other QPUs.
    """

    weights: Weights
    pair_costs: Array
    previous_qpus: Array
    pair_rates: Array
    limits: RootLimits
    edge_noise: EdgeNoise

    def create_fault_costs(self, edge_count: int) -> Array:
        """Return the cost of each fault class before any solution is known."""
        fault_costs = np.zeros(FIRST_EDGE + edge_count, np.int64)
        fault_costs[OTHER_FAULT:] = self.weights.edge if edge_count else 0
        fault_costs[NEW_FAULT] = self.weights.new_fault * (16 if edge_count else 1)
        return fault_costs

    def compute_edge_costs(self, model: PathModel, fault_counts: Array) -> Array:
        """Return what one fault on each edge adds to the logarithm of the logical error rates.

        Args:
            fault_counts: the pairs' faults on each edge in one period.
        """
        base = self.edge_noise.compute_probabilities(model.edges)
        without = base + _NOMINAL_PAIR_FAULT * (fault_counts - 1).clip(0)
        current, lower, upper = (
            compute_weights(probabilities, _WEIGHT_FACTOR)
            for probabilities in (
                base + _NOMINAL_PAIR_FAULT * fault_counts,
                without,
                without + _NOMINAL_PAIR_FAULT,
            )
        )
        costs = model.compute_gradient(current, self.weights.minor_class / 100) * (upper - lower)
        total = math.fsum(costs.tolist())
        costs *= self.weights.edge * len(costs) / total if total else 0
        return np.asarray(costs.clip(max=8 * self.weights.new_fault), np.int64)

    def price_loads(self, pair_loads: Array) -> Array:
        """Return each QPU's `LOAD`, with an allowance and a price relative to its share."""
        loads = np.zeros(len(pair_loads), LOAD)
        shares = pair_loads.sum() * self.pair_rates // max(self.pair_rates.sum(), 1)
        loads["load"], loads["allowance"] = pair_loads, shares * 3 // 4
        loads["price"] = (self.weights.load << PRICE_BITS) // (LOAD_UNIT * shares.clip(LOAD_UNIT))
        return loads

    def count_roots(self, bin_weights: Array, bin_qpus: Array) -> Array:
        """Return the `OCCUPANCY` table for `bin_qpus`, the QPU of each qubit in each bin."""
        occupancies = np.zeros((len(bin_qpus), len(self.pair_rates)), OCCUPANCY)
        np.add.at(occupancies["count"], (np.arange(len(bin_qpus))[:, None], bin_qpus), 1)
        occupancies["minimum"], occupancies["maximum"] = self.limits.minimum, self.limits.maximum
        occupancies["maximum"][0] = self.limits.initial_maximum
        occupancies["weight"] = 1 + bin_weights[:, None] * 15 // bin_weights.max()
        return occupancies
