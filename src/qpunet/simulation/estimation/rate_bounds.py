"""Upper bounds on a decoder's failure rate, which unlike the prediction have no fitted constant.

The union bound adds the failure rates of all walks that are logical errors.
A walk's faults x and their complement have one syndrome, and the probabilities a and b. The matcher
fails on the less likely of the two, so the sum of `a b / (a + b)` over all x is 1 to 2 times the
walk's failure rate. By the Fourier transform of `1 / cosh`, that sum is the integral over t > 0 of

    product(2 sqrt(p (1 - p)) cos(t ln((1 - p) / p)) for p in walk) / cosh(pi t).

The integrand is a product over edges, so one walk sum gives it for all walks together.
"""

import math
from typing import NamedTuple

import numpy as np

from qpunet.simulation.estimation.prediction_walks import LogicalClass
from qpunet.simulation.kernels.jit import leaf_kernel
from qpunet.support.arrays import Array

_MAX_WORK = 1_000_000
"""The most edges times distance times sources. A larger class gets the integrand's own bound."""
_MAX_WALK_SUM = 1e10
_MAX_FREQUENCY = 10.0
"""Beyond this t, the integrand is below the rounding error of the sum."""
_TAIL_SHARE = 0.02
_SIGNIFICANT_DIGITS = 3
"""Rounding hides the last bits of `log` and `cos`, which differ between processors."""


class WalkShares(NamedTuple):
    """How the integrand at t = 0 is shared among the walks.

    Attributes:
        entropy: that of the walks, less that of one of their edges. Rounds do not change it.
        mean_linear_weight: the mean of `4 p (1 - p)` over the walks' edges.
        integral: the bound, divided by that integrand.
    """

    entropy: float
    mean_linear_weight: float
    integral: float


def compute_union_bound(
    item: LogicalClass, probabilities: Array
) -> tuple[float, WalkShares | None]:
    """Return the bound for independent edges with `probabilities` of at most 1/2.

    A class that is too large for the integral has no shares.
    """
    weights = 2 * np.sqrt(probabilities * (1 - probabilities))
    is_small = len(item.edges) * item.distance * len(item.sources) <= _MAX_WORK
    gradient = np.zeros(len(weights))
    walk_sum = item.sum_walks(weights, gradient if is_small else None)
    if not is_small or not 0 < walk_sum < _MAX_WALK_SUM:
        return walk_sum / 2, None
    log_odds = np.log1p(-probabilities) - np.log(np.where(probabilities > 0, probabilities, 1))
    # The trapezoid rule adds positive aliases at multiples of 2 pi / step in ln(a / b).
    deviation = math.sqrt(math.fsum(gradient * weights * log_odds**2) / walk_sum)
    step = 2 * math.pi / (4 * deviation + 10)
    integral, tail = step / 2, 1.0
    for frequency in np.arange(step, _MAX_FREQUENCY, step).tolist():
        signed_sum = item.sum_walks(weights * np.cos(frequency * log_odds))
        integral += step * (signed_sum / walk_sum) / math.cosh(math.pi * frequency)
        tail = 2 / math.pi * math.exp(-math.pi * frequency)
        if tail < _TAIL_SHARE * integral:
            break
    integral = float(f"{max(integral, 0) + tail:.{_SIGNIFICANT_DIGITS}g}")
    visits = gradient * weights / walk_sum  # The mean number of times that a walk has each edge.
    weights, visits = weights[visits > 0], visits[visits > 0]
    length = math.fsum(visits)
    entropy = math.log(walk_sum) + math.fsum(visits * (np.log(visits) / length - np.log(weights)))
    shares = WalkShares(entropy, math.fsum(visits * weights * weights) / length, integral)
    return walk_sum * integral, shares


@leaf_kernel
def _find_odd_chords(states: Array, parents: Array, is_odd_chord: Array) -> None:
    """Grow a forest from the edges in order, and mark those that close an odd cycle in it.

    `parents` is a union-find structure of states, in which a state's copy has its root's copy.
    """
    for edge in range(len(states)):
        first, second = np.int64(states[edge, 0]), np.int64(states[edge, 1])
        while parents[first] != first:
            parents[first] = first = parents[parents[first]]
        while parents[second] != second:
            parents[second] = second = parents[parents[second]]
        is_odd_chord[edge] = first == second ^ 1
        if not is_odd_chord[edge]:
            child, parent = max(first, second), min(first, second)
            parents[child], parents[child ^ 1] = parent, parent ^ 1


def compute_cut_bound(item: LogicalClass, probabilities: Array) -> float:
    """Return a bound for the decoder that corrects along a spanning forest of the likeliest edges.

    It fails only if an edge has a fault and closes an odd cycle in that forest.
    """
    probabilities = probabilities[item.edges]
    order, is_odd_chord = np.argsort(-probabilities, stable=True), np.empty(len(item.edges), bool)
    _find_odd_chords(item.states.take(order, axis=0), np.arange(item.state_count), is_odd_chord)
    return math.fsum(probabilities[order[is_odd_chord]])
