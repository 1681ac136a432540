"""Finds the rows with an observable as wrong as a random one, so that a rate is only a bound."""

import math

from qpunet.analysis.identity import Result, count_kept_shots
from qpunet.analysis.rows import Point, Row, build_row
from qpunet.spec.rates import compute_confidence_interval, convert_to_round_rate
from qpunet.spec.results import count_used_observables

SATURATING_RATE = 0.25
"""Above this rate per shot, curves bend towards their common limit."""
SATURATED_MARGIN_FACTOR = 2
"""Each point at that limit is a chance of a false crossing, so margins are this much wider."""


def _may_be_random(rate: Point, limit: float, metric: str) -> bool:
    """Beyond `limit`, the rate of random observables, a rate per shot is valid again."""
    margin = SATURATED_MARGIN_FACTOR * (rate.high - rate.value)
    is_beyond = metric == "rate" and rate.value - margin > limit
    return rate.value > 0 and rate.value + margin >= limit and not is_beyond


def _has_random_observable(result: Result, metric: str) -> bool:
    shot_count = count_kept_shots(result)
    rates = (
        Point(count / shot_count, *compute_confidence_interval(count, shot_count))
        for count in set(result["observable_errors"]) - {0}
    )
    return any(_may_be_random(rate, 0.5, metric) for rate in rates)


def bound_saturated_rate(row: Row, metric: str) -> float | None:
    """Return a lower bound on `metric` if an observable of a basis may be random, or else None."""
    if row.points["rate"].high <= SATURATING_RATE:
        return None
    bounds, is_saturated = [], False
    for result in row.results:
        rate = build_row(result).points["rate"]
        count = count_used_observables(result["plan"], len(result["observable_errors"]))
        limit, margin = 1 - 0.5**count, SATURATED_MARGIN_FACTOR * (rate.high - rate.value)
        is_saturated |= _may_be_random(rate, limit, metric) or _has_random_observable(
            result, metric
        )
        low = max(min(rate.value, limit) - margin, rate.low / 2)
        bounds.append(
            low if metric == "rate" else convert_to_round_rate(low, result["rounds"], count)
        )
    return 1 - math.prod(1 - bound for bound in bounds) if is_saturated else None


def is_saturated(row: Row, metric: str) -> bool:
    """Return whether the shots of `row` are so near random that `metric` is only a lower bound."""
    return metric in row.points and bound_saturated_rate(row, metric) is not None


def get_displayed_points(row: Row) -> dict[str, Point]:
    """Return the points of `row`, with a saturated rate per round as its lower bound.

    That rate is near 0.25 or 0.75 by chance. A saturated rate per second is left out, because it
    would favour the slowest plan.
    """
    points = dict(row.points)
    if "round_rate" in points and (bound := bound_saturated_rate(row, "round_rate")):
        points["round_rate"] = Point(bound, bound, 1.0, points["round_rate"].is_estimated)
    if "second_rate" in points and is_saturated(row, "rate"):
        del points["second_rate"]
    return points
