"""Thresholds and error-suppression factors, from the slope of the log rate against the distance."""

import itertools
import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from qpunet.analysis.curves import CurveFamily
from qpunet.analysis.formatting import format_list, format_parameter, shorten_key
from qpunet.analysis.keys import convert_to_strength
from qpunet.analysis.rows import Row
from qpunet.analysis.slopes import NORMAL_QUANTILE, Slope, fit_slope
from qpunet.arrays import Array
from qpunet.spec.aliases import Document

_REFINED_POINT_COUNT = 65
_EXTRAPOLATED_LENGTH = 10.0
"""How far an interval may reach beyond the points around a crossing, in log strength."""

_MAX_STRENGTHS = {"fidelity": 0.75, "noise": 1, "protocol_error": 0.5, "success_probability": 1}
_TREND_NAMES = {
    -1: "the fitted rate falls with the distance",
    1: "the fitted rate rises with the distance",
    0: "the trend is within sampling error",
    None: "there is no fit",
}


class _Section(NamedTuple):
    """The curves of all distances at one `x`, whose log strength is `position`."""

    x: float
    position: float
    log_rates: dict[int, float]
    slope: Slope

    @property
    def trend(self) -> int:
        """The sign of the slope, or 0 within sampling error."""
        return int(np.sign(self.slope.value)) * (abs(self.slope.value) > self.slope.sampling_margin)


def _read_log_rates(rows: Mapping[int, Row], metric: str) -> list[tuple[int, float, float]]:
    """Return the distance, the log rate and its standard error of each row that has errors."""
    return [
        (distance, math.log(point.value), math.log(point.high / point.low) / 2 / NORMAL_QUANTILE)
        for distance, row in rows.items()
        if (point := row.points.get(metric)) and 0 < point.low < point.high
    ]


def fit_suppression_factor(rows: Mapping[int, Row], metric: str = "round_rate") -> Document | None:
    """Return the factor by which `metric` falls when the distance grows by 2."""
    samples = _read_log_rates(rows, metric)
    if len(samples) < 2:
        return None
    slope = fit_slope(*np.array(samples).T)

    def list_bounds(margin: float) -> list[float]:
        return [math.exp(-2 * (slope.value + sign * margin)) for sign in (1, -1)]

    return {
        "value": math.exp(-2 * slope.value),
        "confidence_interval": list_bounds(slope.margin),
        "sampling_interval": list_bounds(slope.sampling_margin),
        "is_per_round": metric == "round_rate",
        "distances": sorted(distance for distance, _, _ in samples),
        "scatter": slope.scatter,
        "reduced_chi_squared": slope.reduced_chi_squared,
    }


def _list_sections(family: CurveFamily, x_key: str, metric: str) -> list[_Section]:
    """Return sections by rising position. A curve is interpolated where it has no point."""
    strengths = sorted((convert_to_strength(x_key, x), x) for x in family.rows if x is not None)
    positions = {x: math.log(strength) for strength, x in strengths if 0 < strength < math.inf}
    samples: dict[int, list[list[float]]] = {}
    for x, position in positions.items():
        for distance, *sample in _read_log_rates(family.rows[x], metric):
            samples.setdefault(distance, []).append([position, *sample])
    curves = {distance: np.transpose(samples[distance]) for distance in sorted(samples)}
    sections = []
    for x, position in positions.items():
        points = [
            (distance, np.interp(position, grid, log_rates), np.interp(position, grid, errors))
            for distance, (grid, log_rates, errors) in curves.items()
            if grid[0] <= position <= grid[-1]
        ]
        if len(points) > 1:
            by_distance = {distance: float(log_rate) for distance, log_rate, _ in points}
            sections.append(_Section(x, position, by_distance, fit_slope(*np.transpose(points))))
    return sections


def _has_crossing(first: _Section, second: _Section) -> bool:
    """The trend can also reverse because a distance drops out, so two curves must swap too."""
    pairs = itertools.combinations(first.log_rates.keys() & second.log_rates.keys(), 2)
    return first.trend != second.trend and any(
        (first.log_rates[a] < first.log_rates[b]) != (second.log_rates[a] < second.log_rates[b])
        for a, b in pairs
    )


def _locate_zero(positions: Array, slopes: Array) -> float:
    """Return where `slopes` pass from negative to positive.

    That is the first position plus the length over which the interpolated slope is negative, which
    stays defined when noise makes it cross several times.
    """
    negative, size = np.maximum(-slopes, 0), np.abs(slopes) + np.finfo(float).tiny
    fractions = (negative[1:] + negative[:-1]) / (size[1:] + size[:-1])
    return float(positions[0] + np.diff(positions) @ fractions)


def _fit_crossing(
    sections: Sequence[_Section], first: _Section, last: _Section, x_key: str
) -> Document:
    """Return the zero of the slope between `first` and `last`, with its intervals.

    An interval holds the positions at which the slope is within its margin of zero, and the
    difference between cubic and linear interpolation. Margins are interpolated, not averaged down,
    because the points of one distance share their cut, and may share their waits.
    """
    from scipy.interpolate import PchipInterpolator

    positions = [section.position for section in sections]
    slopes, *margins = np.transpose([section.slope[:3] for section in sections])
    slopes *= last.trend
    grid = np.linspace(first.position, last.position, _REFINED_POINT_COUNT)
    curve = PchipInterpolator(positions, slopes)(grid)
    zero = _locate_zero(grid, curve)
    interpolation_error = abs(zero - _locate_zero(grid, np.interp(grid, positions, slopes)))
    rise = _EXTRAPOLATED_LENGTH * (curve[-1] - curve[0]) / (grid[-1] - grid[0])
    grid = np.array([grid[0] - _EXTRAPOLATED_LENGTH, *grid, grid[-1] + _EXTRAPOLATED_LENGTH])
    curve = np.array([curve[0] - rise, *curve, curve[-1] + rise])

    def convert_position(position: float) -> float:
        limit = _MAX_STRENGTHS.get(shorten_key(x_key), math.inf)
        return convert_to_strength(x_key, min(math.exp(position), limit))

    def list_bounds(margin: float) -> list[float]:
        bounds = (_locate_zero(grid, curve - s * margin) + s * interpolation_error for s in (-1, 1))
        return sorted(map(convert_position, bounds))

    total, sampling = (list_bounds(float(np.interp(zero, positions, m))) for m in margins)
    value = convert_position(zero)
    return {"value": value, "confidence_interval": total, "sampling_interval": sampling}


def _describe_trends(family: CurveFamily, x_key: str, sections: Sequence[_Section]) -> str:
    trends: dict[float | None, int] = {section.x: section.trend for section in sections}
    return "; ".join(
        f"{name} at {shorten_key(x_key)}={format_list(values)}"
        for trend, name in _TREND_NAMES.items()
        if (values := [format_parameter(x_key, x) for x in family.rows if trends.get(x) == trend])
    )


def _list_crossing_pairs(family: CurveFamily, metric: str) -> list[str]:
    """Return the pairs of distances of which each has a significantly lower rate at some `x`."""
    orders = {
        (a, b)
        for rows in family.rows.values()
        for (a, rate_a, error_a), (b, rate_b, error_b) in itertools.permutations(
            _read_log_rates(rows, metric), 2
        )
        if rate_b - rate_a > NORMAL_QUANTILE * math.hypot(error_a, error_b)
    }
    return [f"{a} and {b}" for a, b in sorted(orders) if a < b and (b, a) in orders]


def fit_threshold(family: CurveFamily, metric: str) -> tuple[Document | None, str | None]:
    """Return the value of the family's `x_key` at which its curves cross, or else the reason."""
    if (x_key := family.x_key) is None:
        return None, "no noise parameter varies"
    sections = _list_sections(family, x_key, metric)
    significant = [section for section in sections if section.trend]
    indices = [i for i, pair in enumerate(itertools.pairwise(significant)) if _has_crossing(*pair)]
    if not indices:
        reason = "no significant crossing"
        if pairs := _list_crossing_pairs(family, metric):
            reason = f"only some distances cross: {format_list(pairs)}"
        return None, f"{reason} ({_describe_trends(family, x_key, sections)})"
    # Saturated curves can cross again by chance. The threshold has most evidence on its two sides.
    totals = np.cumsum([section.slope.value for section in significant])
    index = max(indices, key=lambda index: abs(2 * totals[index] - totals[-1]))
    return _fit_crossing(sections, significant[index], significant[index + 1], x_key), None
