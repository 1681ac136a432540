"""Thresholds and error-suppression factors, from the slope of the log rate against the distance.

Between its points, a curve is bounded by their chord and the extensions of the adjacent segments. A
saturated point enters no slope, but as a lower bound it can bracket a threshold. For a rate per
round, every rate above a saturated one is saturated too. A crossing beside fidelity 1, noise 0 or
`inf` has no value, and `reason` gives its range.
"""

import bisect
import itertools
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from qpunet.analysis.curves import CurveFamily
from qpunet.analysis.formatting import format_list, format_parameter, shorten_key
from qpunet.analysis.keys import convert_to_strength
from qpunet.analysis.rows import Row
from qpunet.analysis.saturation import (
    SATURATED_MARGIN_FACTOR,
    SATURATING_RATE,
    bound_saturated_rate,
    is_saturated,
)
from qpunet.analysis.slopes import NORMAL_QUANTILE, Slope, fit_slope
from qpunet.spec.aliases import Document
from qpunet.support.arrays import Array

_REFINED_POINT_COUNT = 65
_EXTRAPOLATED_LENGTH = 10.0
"""How far an interval may reach beyond the points around a crossing, in log strength."""
_MAX_RESOLVED_GAP = math.log(2.01)
"""In log strength. Over a longer gap, an interpolation says nothing about its own error."""
_SATURATED_RATE = 0.4

_MAX_STRENGTHS = {
    "fidelity": 0.75,
    "noise": 1,
    "protocol_error": 0.5,
    "success_probability": 1,
    "erasure_probability": 1,
    "attempt_dephasing": 0.5,
}
_TREND_NAMES = {
    -1: "the fitted rate falls with the distance",
    1: "the fitted rate rises with the distance",
    0: "the trend is not significant",
    None: "there is no fit",
}


class _Sample(NamedTuple):
    """One curve's log rate at one `x`. Sampling error aside, it lies from `low` to `high`."""

    log_rate: float
    standard_error: float
    low: float
    high: float


class _Section(NamedTuple):
    """The curves of all distances at one `x`, whose log strength is `position`.

    Attributes:
        position: infinite at an ideal value, such as fidelity 1.
        shot_rates: the rates per shot that were measured at `x`, by distance.
    """

    x: float
    position: float
    samples: dict[int, _Sample]
    shot_rates: dict[int, float]

    @property
    def is_exact(self) -> bool:
        """Whether sampling error is the only uncertainty of the samples."""
        return all(sample.low == sample.high for sample in self.samples.values())

    @property
    def margin_factor(self) -> float:
        return SATURATED_MARGIN_FACTOR if min(self.shot_rates.values()) > SATURATING_RATE else 1


class _SectionFit(NamedTuple):
    """`trend` is the sign of `slope`, or 0 unless it is significant and two curves show it."""

    section: _Section
    slope: Slope
    trend: int


def _read_log_rates(rows: Mapping[int, Row], metric: str) -> list[tuple[int, float, float]]:
    """Return the distance, log rate and standard error of each unsaturated row with errors."""
    return [
        (distance, math.log(point.value), math.log(point.high / point.low) / 2 / NORMAL_QUANTILE)
        for distance, row in rows.items()
        if (point := row.points.get(metric)) and 0 < point.low < point.high
        if not is_saturated(row, metric)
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


def _read_samples(rows: Mapping[int, Row], metric: str) -> dict[int, _Sample]:
    """A rate without errors has no lower bound, and a saturated one no upper bound.

    Their log rates are infinite, so they can show the order of two curves but enter no slope.
    """
    samples = {}
    for distance, row in rows.items():
        if (point := row.points.get(metric)) and point.low == 0 < point.high:
            samples[distance] = _Sample(-math.inf, 0, -math.inf, math.log(point.high))
        elif point and (bound := bound_saturated_rate(row, metric)):
            samples[distance] = _Sample(math.inf, 0, math.log(bound), 0)
    for distance, log_rate, error in _read_log_rates(rows, metric):
        samples[distance] = _Sample(log_rate, error, log_rate, log_rate)
    return samples


def _interpolate_sample(curve: Mapping[float, _Sample], position: float) -> _Sample | None:
    """Return the rate at `position` and its bounds. `curve` is by rising position.

    A monotonic curve lies between the two neighbours' rates. If it is also convex or concave, it
    lies between their chord and the extension of each adjacent segment.
    """
    positions = list(curve)
    if not 0 < (index := bisect.bisect(positions, position)) < len(positions):
        return None
    ends = positions[index - 1 : index + 1]
    log_rates, errors, lows, highs = np.transpose([curve[end] for end in ends])
    log_rate = float(np.interp(position, ends, log_rates))
    low, high = lows.min(), highs.max()
    nearby = (curve[end] for end in positions[max(index - 2, 0) : index + 2])
    if len(curve) > 2 and all(sample.low == sample.high for sample in nearby):
        bounds = [log_rate]
        for near_index, far_index in ((index - 1, index - 2), (index, index + 1)):
            if 0 <= far_index < len(positions):
                start, stop = positions[far_index], positions[near_index]
                far, near, ratio = curve[start], curve[stop], (position - stop) / (stop - start)
                extension = near.log_rate + ratio * (near.log_rate - far.log_rate)
                error = ratio * math.hypot(near.standard_error, far.standard_error)
                bounds += [extension - NORMAL_QUANTILE * error, extension + NORMAL_QUANTILE * error]
        low, high = max(low, min(bounds)), min(high, max(bounds))
    return _Sample(log_rate, errors.max(), low, high)


def _list_sections(family: CurveFamily, x_key: str, metric: str) -> list[_Section]:
    """Return sections by rising position. A curve is interpolated where it has no point."""
    strengths = sorted((convert_to_strength(x_key, x), x) for x in family.rows if x is not None)
    sections = [
        _Section(
            x,
            math.log(strength) if strength > 0 else -math.inf,
            samples,
            {distance: family.rows[x][distance].points["rate"].value for distance in samples},
        )
        for strength, x in strengths
        if (samples := _read_samples(family.rows[x], metric))
    ]
    for distance in family.distances:
        curve = {
            section.position: sample
            for section in sections
            if (sample := section.samples.get(distance))
            and math.isfinite(section.position + sample.log_rate)
        }
        for section in sections:
            if distance not in section.samples and (
                sample := _interpolate_sample(curve, section.position)
            ):
                section.samples[distance] = sample
    return sections


def _fit_sections(sections: Iterable[_Section]) -> Iterator[_SectionFit]:
    """Yield the slope of each section in which two or more distances have errors."""
    for section in sections:
        points = [
            (distance, sample.log_rate, sample.standard_error)
            for distance, sample in sorted(section.samples.items())
            if math.isfinite(sample.log_rate)
        ]
        if len(points) > 1:
            slope = fit_slope(*np.transpose(points))
            is_significant = abs(slope.value) > section.margin_factor * slope.sampling_margin
            is_shown = any((b - a) * slope.value > 0 for a, b in _list_orders([section], 0))
            yield _SectionFit(
                section, slope, int(np.sign(slope.value)) * (is_significant and is_shown)
            )


def _list_orders(sections: Iterable[_Section], quantile: float) -> set[tuple[int, int]]:
    """Return each (a, b) such that distance a is `quantile` standard errors below b somewhere."""
    return {
        (a, b)
        for section in sections
        for (a, lower), (b, higher) in itertools.permutations(section.samples.items(), 2)
        if higher.low - lower.high
        > quantile * section.margin_factor * math.hypot(lower.standard_error, higher.standard_error)
    }


def _has_crossing(sections: Sequence[_Section], first: _SectionFit, last: _SectionFit) -> bool:
    """Return whether the trend reverses from `first` to `last`, and two curves swap.

    A trend also reverses if a distance drops out or is interpolated badly. So unless both sections
    measure the same distances, the swap must be significant by itself.
    """
    if first.trend == last.trend:
        return False
    ends = first.section, last.section
    if ends[0].samples.keys() == ends[1].samples.keys() and all(end.is_exact for end in ends):
        before, after = (_list_orders([end], 0) for end in ends)
    else:
        before = _list_orders(sections[: sections.index(ends[0]) + 1], NORMAL_QUANTILE)
        after = _list_orders(sections[sections.index(ends[1]) :], NORMAL_QUANTILE)
    return any((b, a) in after and (b - a) * first.trend > 0 for a, b in before)


def _locate_zero(positions: Array, slopes: Array) -> float:
    """Return where `slopes` pass from negative to positive.

    That is the first position plus the length over which the interpolated slope is negative, which
    stays defined when noise makes it cross several times.
    """
    negative, size = np.maximum(-slopes, 0), np.abs(slopes) + np.finfo(float).tiny
    fractions = (negative[1:] + negative[:-1]) / (size[1:] + size[:-1])
    return float(positions[0] + np.diff(positions) @ fractions)


def _list_unresolved_gaps(sections: Sequence[_Section]) -> Iterator[tuple[float, float]]:
    """Yield the ranges of positions in which the error of an interpolation is unknown.

    A curve's gap is resolved if it is short, ends below saturation, and has a short neighbouring
    gap to show the curvature.
    """
    for distance in {distance for section in sections for distance in section.samples}:
        curve = [section for section in sections if distance in section.shot_rates]
        is_short = np.diff([section.position for section in curve]) <= _MAX_RESOLVED_GAP
        for index, (start, stop) in enumerate(itertools.pairwise(curve)):
            if (
                not is_short[index]
                or is_short[max(index - 1, 0) : index + 2].sum() < 2
                or max(start.shot_rates[distance], stop.shot_rates[distance]) > SATURATING_RATE
                or any(start.position < section.position < stop.position for section in sections)
            ):
                yield start.position, stop.position


def _fit_crossing(
    fits: Sequence[_SectionFit], first: _Section, last: _Section, trend: int, x_key: str
) -> Document:
    """Return the zero of the slope between `first` and `last`, whose trend is `trend`.

    An interval holds the positions at which the slope is within its margin of zero, and the
    difference between cubic and linear interpolation. Margins are interpolated, not averaged down,
    because the points of one distance share their cut, and may share their waits. A bound in an
    unresolved gap moves to the gap's outer end.
    """
    from scipy.interpolate import PchipInterpolator

    sections = [fit.section for fit in fits]
    positions = [section.position for section in sections]
    slopes, *margins = np.transpose([fit.slope[:3] for fit in fits])
    slopes *= trend
    grid = np.linspace(first.position, last.position, _REFINED_POINT_COUNT)
    curve = PchipInterpolator(positions, slopes)(grid)
    zero = _locate_zero(grid, curve)
    interpolation_error = abs(zero - _locate_zero(grid, np.interp(grid, positions, slopes)))
    rise = _EXTRAPOLATED_LENGTH * (curve[-1] - curve[0]) / (grid[-1] - grid[0])
    grid = np.array([grid[0] - _EXTRAPOLATED_LENGTH, *grid, grid[-1] + _EXTRAPOLATED_LENGTH])
    curve = np.array([curve[0] - rise, *curve, curve[-1] + rise])

    gaps = [*_list_unresolved_gaps(sections)]
    if any(len(end.samples) > len(end.shot_rates) for end in (first, last)):
        # The ends of an interpolated curve's gap may lie outside `sections`.
        gaps.append((first.position, last.position))

    def convert_position(position: float) -> float:
        limit = _MAX_STRENGTHS.get(x_key.rpartition(".")[2], math.inf)
        return convert_to_strength(x_key, min(math.exp(position), limit))

    def list_bounds(margin: float) -> list[float]:
        low, high = (
            _locate_zero(grid, curve - sign * margin) + sign * interpolation_error
            for sign in (-1, 1)
        )
        ends = [
            end
            for gap in gaps
            if gap[0] < min(high, last.position) and gap[1] > max(low, first.position)
            for end in gap
        ]
        return sorted(map(convert_position, (min([low, *ends]), max([high, *ends]))))

    total, sampling = (list_bounds(float(np.interp(zero, positions, m))) for m in margins)
    # Saturation flattens the slope, which would put the zero beside a long gap's saturated end.
    saturated = {s.position for s in sections if min(s.shot_rates.values()) > _SATURATED_RATE}
    for start, stop in sorted(gaps):
        if start < zero < stop and stop - start > _MAX_RESOLVED_GAP and saturated & {start, stop}:
            zero = (max(start, first.position) + min(stop, last.position)) / 2
            break
    value = convert_position(zero)
    return {"value": value, "confidence_interval": total, "sampling_interval": sampling}


def _bracket_crossing(
    sections: Sequence[_Section], fits: Sequence[_SectionFit], x_key: str
) -> Document | None:
    """Return the range from a clear trend to a section whose saturated bounds contradict it."""
    clear = [fit for fit in fits if fit.trend and abs(fit.slope.value) > fit.slope.margin]
    brackets = [
        (abs(fit.section.position - section.position), fit.section, section)
        for section in sections
        if any(sample.log_rate == math.inf for sample in section.samples.values())
        for fit in clear
        if (orders := _list_orders([section], NORMAL_QUANTILE))
        and all((b - a) * fit.trend < 0 for a, b in orders)
        and any((b, a) in orders for a, b in _list_orders([fit.section], NORMAL_QUANTILE))
        and math.isfinite(fit.section.position - section.position)
    ]
    if not brackets:
        return None
    _, first, last = min(brackets, key=lambda bracket: bracket[0])
    value = convert_to_strength(x_key, math.exp((first.position + last.position) / 2))
    interval = sorted([first.x, last.x])
    return {"value": value, "confidence_interval": interval, "sampling_interval": interval}


def _describe_trends(family: CurveFamily, x_key: str, fits: Iterable[_SectionFit]) -> str:
    trends: dict[float | None, int] = {fit.section.x: fit.trend for fit in fits}
    return "; ".join(
        f"{name} at {shorten_key(x_key)}={format_list(values)}"
        for trend, name in _TREND_NAMES.items()
        if (values := [format_parameter(x_key, x) for x in family.rows if trends.get(x) == trend])
    )


def _describe_crossing_pairs(family: CurveFamily, sections: Iterable[_Section]) -> str:
    """Name the pairs of distances of which each has a significantly lower rate at some `x`."""
    orders = _list_orders(sections, NORMAL_QUANTILE)
    pairs = [f"{a} and {b}" for a, b in sorted(orders) if a < b and (b, a) in orders]
    if len(pairs) == math.comb(len(family.distances), 2):
        return "the distances cross, but the points cannot locate the crossing"
    return (
        f"only some distances cross: {format_list(pairs)}" if pairs else "no significant crossing"
    )


def fit_threshold(family: CurveFamily, metric: str) -> tuple[Document | None, str | None]:
    """Return the value of the family's `x_key` at which its curves cross, or else the reason."""
    if (x_key := family.x_key) is None:
        return None, "no noise parameter varies"
    sections = _list_sections(family, x_key, metric)
    fits = [*_fit_sections(sections)]
    significant = [fit for fit in fits if fit.trend]
    pairs = [*itertools.pairwise(significant)]
    indices = [index for index, pair in enumerate(pairs) if _has_crossing(sections, *pair)]
    if not indices:
        if bracket := _bracket_crossing(sections, fits, x_key):
            return bracket, None
        reason = _describe_crossing_pairs(family, sections)
        return None, f"{reason} ({_describe_trends(family, x_key, fits)})"
    # Saturated curves can cross again by chance. The threshold has most evidence on its two sides.
    totals = np.cumsum([fit.slope.value for fit in significant])
    first, last = pairs[max(indices, key=lambda index: abs(2 * totals[index] - totals[-1]))]
    if not math.isfinite(last.section.position - first.section.position):
        low, high = (format_parameter(x_key, x) for x in sorted([first.section.x, last.section.x]))
        return None, (
            f"the distances cross between {shorten_key(x_key)}={low} and {high}; "
            "add values between them to locate the crossing"
        )
    fits = [fit for fit in fits if math.isfinite(fit.section.position)]
    return _fit_crossing(fits, first.section, last.section, last.trend, x_key), None
