"""Decides where `qpunet estimate` can add information, and describes the command with its cost."""

from collections.abc import Iterable

from qpunet.analysis.formatting import format_cpu_time, format_list
from qpunet.analysis.identity import Result, count_kept_shots, get_engine_version
from qpunet.analysis.rows import Point, Row, are_distinguishable, build_row
from qpunet.spec.configuration import DEFAULT_PRECISION
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.estimates import (
    RATE_FLOOR,
    needs_estimate,
    predict_correlated_estimate_seconds,
    predict_estimate_cpu_seconds,
)

_CORRELATED_MATCHERS = ("matching-correlated", "pymatching-correlated")
_COST_MODEL_DECODERS = ("matching", "pymatching", *_CORRELATED_MATCHERS)


def lacks_estimate(result: Result) -> bool:
    """Return whether `qpunet estimate` would start the first estimate of `result`."""
    if result["logical_error_rate"] is None or result["state"] != "completed":
        return False
    if result.get("estimate") or get_engine_version(result) != ENGINE_VERSION:
        return False
    return needs_estimate(result["errors"], count_kept_shots(result), DEFAULT_PRECISION)


def _narrow_rate(row: Row, is_lowest: bool) -> Point:
    """Return the lowest or highest rate of `row` whose estimates lie within its intervals.

    The bases of X plus Z add, which is accurate at the small rates that need estimates.
    """
    factor, points = DEFAULT_PRECISION, []
    for result in row.results:
        point = build_row(result).points["rate"]
        if lacks_estimate(result):
            value = max(point.low, RATE_FLOOR) * factor if is_lowest else point.high / factor
            point = Point(value, value / factor, value * factor)
        points.append(point[:3])
    value, low, high = map(sum, zip(*points, strict=True))
    return Point(value, low, high)


def can_estimates_separate(best: Row, tied: Row) -> bool:
    """Return whether the missing estimates, at the default precision, can tell two rows apart."""
    if not any(map(lacks_estimate, (*best.results, *tied.results))):
        return False
    return any(
        are_distinguishable(_narrow_rate(lower, True), _narrow_rate(higher, False))
        for lower, higher in ((best, tied), (tied, best))
    )


def describe_estimate_command(results: Iterable[Result], sweep_argument: str | None) -> str:
    """Return how to get estimates for all of `results`, and their expected cost."""
    action = "add `[estimate]` to the sweep file"
    if sweep_argument:
        action = f"run `qpunet estimate {sweep_argument}`"
    results = [*filter(lacks_estimate, results)]
    if decoders := sorted({result["decoder"] for result in results} - {*_COST_MODEL_DECODERS}):
        return f"{action} (with {format_list(decoders)}, that can take core-hours or be refused)"
    seconds = sum(map(_predict_seconds, results))
    return f"{action} (about {format_cpu_time(seconds)} for the sweep)"


def _predict_seconds(result: Result) -> float:
    plan, rate = result["plan"], result["logical_error_rate"]
    if result["decoder"] in _CORRELATED_MATCHERS:
        return predict_correlated_estimate_seconds(plan, rate, DEFAULT_PRECISION)
    rate = rate or result.get("predicted_error_rate")
    return predict_estimate_cpu_seconds(plan, rate, DEFAULT_PRECISION)
