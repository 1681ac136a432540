"""The steps of `CostModel.linearize` before and after the sum over logical errors.

Each is one kernel, because threads would queue for the GIL between NumPy's operations.
"""

from typing import NamedTuple

from qpunet.simulation.estimation.prediction_walks import compute_linear_weight, compute_weight
from qpunet.simulation.kernels.jit import inline_kernel, leaf_kernel
from qpunet.simulation.planner.refinement.annealing import LINEAR
from qpunet.support.arrays import Array

_PROBABILITY_STEP = 1e-6


class EdgeClasses(NamedTuple):
    """The fault classes of an `EdgeModel`, on one network.

    Attributes:
        shares, probabilities: as in `EdgeModel`.
        rates: by class, the probability that a second of waiting adds.
        classes, scales: as in `Predictor`.
        exposed: the class of each fault without a detector, which is a logical error by itself.
        is_linear: whether the weight is `compute_linear_weight`.
    """

    shares: Array
    probabilities: Array
    rates: Array
    classes: Array
    scales: Array
    exposed: Array
    is_linear: bool


@inline_kernel
def _compute_weight(edges: EdgeClasses, probability: float) -> float:
    return float(
        compute_linear_weight(probability) if edges.is_linear else compute_weight(probability)
    )


@leaf_kernel
def weigh_edges(
    edges: EdgeClasses, rows: Array, errors: tuple[float, Array], weights: Array, outputs: Array
) -> None:
    """Set the `offset` of each class's `RESOURCE` in `rows`, and its entry of `weights`.

    Args:
        errors: a shot's seconds, and by class the Z errors of attempts.
        outputs: shape (2, fault_count): gets each fault's weight, without and with its scale.
    """
    duration_s, dephasing = errors
    for index, row in enumerate(rows):
        row.offset = edges.probabilities[index] + edges.rates[index] * duration_s
        row.offset += dephasing[index] * edges.shares[index]
        weights[index] = row.offset + row.amount * edges.shares[index]
    for index in range(len(weights)):
        weights[index] = _compute_weight(edges, weights[index])
    for fault, index in enumerate(edges.classes):
        outputs[0, fault], outputs[1, fault] = weights[index], weights[index] * edges.scales[fault]


@leaf_kernel
def price_edges(
    edges: EdgeClasses, rows: Array, weights: Array, gradient: Array, fault_prices: Array
) -> tuple[float, float, float, float]:
    """Set the `price` of each of `rows`, and in `fault_prices` that of one fault of its class.

    Args:
        weights: from `weigh_edges`.
        gradient: by fault, the derivative of the logical errors by its scaled weight.

    Returns:
        The logical errors of the exposed faults, the pairs' share of the objective, its derivative
        by the duration, and the total `amount`.
    """
    exposed_errors = pair_total = time_price = total_amount = 0.0
    for row in rows:
        row.price = 0.0
    for fault, index in enumerate(edges.classes):
        rows[index].price += gradient[fault] * edges.scales[fault]
    for index in edges.exposed:
        row = rows[index]
        row.price, row.curve = 1 / edges.shares[index], LINEAR
        exposed_errors += row.price * (row.offset + row.amount * edges.shares[index])
    for index, row in enumerate(rows):
        probability = row.offset + row.amount * edges.shares[index]
        slope, increase = 1.0, probability - row.offset
        if row.curve != LINEAR:
            following = _compute_weight(edges, probability + _PROBABILITY_STEP)
            slope = (following - weights[index]) / _PROBABILITY_STEP
            increase = weights[index] - _compute_weight(edges, row.offset) if row.amount else 0.0
        fault_prices[index] = row.price * slope * edges.shares[index]
        pair_total += row.price * increase
        time_price += row.price * slope * edges.rates[index]
        total_amount += row.amount
    return exposed_errors, pair_total, time_price, total_amount
