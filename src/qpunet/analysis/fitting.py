"""Thresholds and error-suppression factors, from the slope of the log rate against the distance."""

import math
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np

from qpunet.analysis.curves import CurveFamily, list_curve_families
from qpunet.analysis.dimensions import DISTANCE_KEY
from qpunet.analysis.formatting import describe_parameters
from qpunet.analysis.merging import merge_results
from qpunet.analysis.rows import Row
from qpunet.arrays import Array
from qpunet.errors import InvalidInputError
from qpunet.spec.aliases import Document

_NORMAL_QUANTILE = 1.959964
_BOOTSTRAP_SAMPLE_COUNT = 2000
_REFINED_POINT_COUNT = 65


class _Slope(NamedTuple):
    """A weighted least-squares slope.

    Attributes:
        influences: its change when each input changes by one standard deviation.
    """

    value: float
    influences: Array
    reduced_chi_squared: float | None


def _compute_slope_coefficients(distances: Array, weights: Array) -> Array:
    offsets = distances - weights @ distances / weights.sum()
    coefficients: Array = weights * offsets / (weights @ offsets**2)
    return coefficients


def _fit_slope(distances: Array, log_rates: Array, standard_errors: Array) -> _Slope:
    """Each distance has its own cut, so rates scatter around the line by more than sampling error.

    That excess is added to every point's variance (DerSimonian and Laird's method).
    """
    variances, weights = standard_errors**2, standard_errors**-2
    reduced_chi_squared = None
    if degree_count := len(distances) - 2:
        offsets = distances - weights @ distances / weights.sum()
        coefficients = _compute_slope_coefficients(distances, weights)
        projection = weights / weights.sum() + np.outer(offsets, coefficients)
        chi_squared = float(weights @ (log_rates - projection @ log_rates) ** 2)
        variances += max(chi_squared - degree_count, 0) / (weights @ (1 - projection.diagonal()))
        reduced_chi_squared = chi_squared / degree_count
    coefficients = _compute_slope_coefficients(distances, 1 / variances)
    influences = coefficients * np.sqrt(variances)
    return _Slope(float(coefficients @ log_rates), influences, reduced_chi_squared)


def _read_log_rates(rows: Mapping[int, Row], metric: str) -> list[tuple[int, float, float]]:
    """Return the distance, the log rate and its standard error of each row that has errors."""
    return [
        (distance, math.log(point.value), math.log(point.high / point.low) / 2 / _NORMAL_QUANTILE)
        for distance, row in rows.items()
        if (point := row.points.get(metric)) and 0 < point.low < point.high
    ]


def fit_suppression_factor(rows: Mapping[int, Row]) -> Document | None:
    """Return the factor by which the rate per round falls when the distance grows by 2."""
    has_rounds = all(result["rounds"] for row in rows.values() for result in row.results)
    samples = _read_log_rates(rows, "round_rate" if has_rounds else "rate")
    if len(samples) < 2:
        return None
    slope = _fit_slope(*np.array(samples).T)
    margin = _NORMAL_QUANTILE * float(np.linalg.norm(slope.influences))
    return {
        "value": math.exp(-2 * slope.value),
        "confidence_interval": [math.exp(-2 * (slope.value + s * margin)) for s in (1, -1)],
        "is_per_round": has_rounds,
        "distances": sorted(distance for distance, _, _ in samples),
        "reduced_chi_squared": slope.reduced_chi_squared,
    }


def _fit_slope_curve(samples: Array) -> tuple[Array, Array, Array]:
    """Return positions, the slope at each, and a row of bootstrap deviations for each.

    A distance's curve is interpolated where only other distances have a point.

    Args:
        samples: rows of position, distance, log rate and standard error, by rising position.
    """
    generator = np.random.default_rng(0)  # Equal counts give equal fits.
    draws = generator.standard_normal((len(samples), _BOOTSTRAP_SAMPLE_COUNT), np.float32)
    curves = [np.flatnonzero(samples[:, 1] == distance) for distance in np.unique(samples[:, 1])]
    positions, slopes, deviations = [], [], []
    for position in np.unique(samples[:, 0]):
        points, point_draws = [], []
        for indices in curves:
            if samples[indices[0], 0] <= position <= samples[indices[-1], 0]:
                offset = float(np.interp(position, samples[indices, 0], range(len(indices))))
                neighbors = indices[[math.floor(offset), math.ceil(offset)]]
                weights = np.array([1 - offset % 1, offset % 1])
                points.append(weights @ samples[neighbors, 1:])
                point_draws.append(weights @ draws[neighbors])
        if len(points) > 1:
            slope = _fit_slope(*np.array(points).T)
            positions.append(position)
            slopes.append(slope.value)
            deviations.append(slope.influences @ np.array(point_draws))
    return np.array(positions), np.array(slopes), np.reshape(deviations, (-1, draws.shape[1]))


def _locate_zeros(positions: Array, slopes: Array) -> Array:
    """Return where each column of `slopes` passes from negative to positive.

    That is the first position plus the length over which the interpolated column is negative, which
    stays defined when noise makes it cross several times.
    """
    negative, size = np.maximum(-slopes, 0), np.abs(slopes) + np.finfo(float).tiny
    fractions = (negative[1:] + negative[:-1]) / (size[1:] + size[:-1])
    zeros: Array = positions[0] + np.diff(positions) @ fractions
    return zeros


def _find_crossing(positions: Array, slopes: Array, deviations: Array, bracket: Array) -> Array:
    """Return where `slopes` rise through zero between the indices `bracket`, and 95% bounds.

    The bounds include the difference between cubic and linear interpolation.
    """
    from scipy.interpolate import PchipInterpolator

    refined = np.linspace(positions[bracket[0]], positions[bracket[1]], _REFINED_POINT_COUNT)
    columns = np.column_stack([slopes, slopes[:, None] + deviations])
    zeros = _locate_zeros(refined, PchipInterpolator(positions, columns)(refined))
    linear_zero = _locate_zeros(refined, np.interp(refined, positions, slopes))
    interpolation_error = abs(zeros[0] - linear_zero)
    low, high = np.quantile(zeros, [0.025, 0.975])
    return np.array([zeros[0], low - interpolation_error, high + interpolation_error])


def fit_threshold(family: CurveFamily, metric: str) -> tuple[Document | None, str | None]:
    """Return the value of the family's `x_key` at which its curves cross, or else the reason."""
    if (x_key := family.x_key) is None:
        return None, "no noise parameter varies"
    samples = np.array(
        [
            (x, *sample)
            for x, rows in family.rows.items()
            for sample in _read_log_rates(rows, metric)
            if x != math.inf
        ]
    ).reshape(-1, 4)
    # A rate is close to a power of the noise strength, so positions are the strength's logarithm.
    is_fidelity = x_key.endswith("fidelity")
    strengths = 1 - samples[:, 0] if is_fidelity else samples[:, 0]
    samples = np.column_stack([np.log(strengths[strengths > 0]), samples[strengths > 0, 1:]])

    def convert_positions(positions: Array) -> list[float]:
        return [1 - math.exp(p) if is_fidelity else math.exp(p) for p in positions]

    positions, slopes, deviations = _fit_slope_curve(samples[samples[:, 0].argsort()])
    significant = np.flatnonzero(np.abs(slopes) > _NORMAL_QUANTILE * deviations.std(axis=1))
    if not len(significant):
        return None, "the rate has no significant trend with the distance"
    changes = np.flatnonzero(np.diff(np.sign(slopes[significant])))
    if not len(changes):
        values = sorted(convert_positions(positions[significant]))
        first, last = (describe_parameters({x_key: round(values[i], 12)}, [x_key]) for i in (0, -1))
        trend = "better" if slopes[significant[0]] < 0 else "worse"
        return None, f"the curves do not cross: a larger distance is {trend} from {first} to {last}"
    # Saturated curves can cross again by chance. The threshold has most evidence on its two sides.
    totals = np.cumsum(slopes[significant])
    change = changes[np.abs(2 * totals[changes] - totals[-1]).argmax()]
    bracket = significant[change : change + 2]
    crossing = _find_crossing(positions, slopes * np.sign(slopes[bracket[1]]), deviations, bracket)
    value, *bounds = convert_positions(crossing)
    return {"value": value, "confidence_interval": sorted(bounds)}, None


def fit_family(family: CurveFamily) -> Document:
    """Return one entry of a fit's `fits`."""
    threshold, reason = fit_threshold(family, "rate")
    factors = {x: fit_suppression_factor(rows) for x, rows in family.rows.items()}
    return {
        "label": family.label,
        "parameters": family.parameters,
        "x_key": family.x_key,
        "distances": family.distances,
        "threshold": threshold,
        "reason": reason,
        "threshold_per_round": fit_threshold(family, "round_rate")[0],
        "suppression_factors": [
            {"x": "inf" if x == math.inf else x, **factor}
            for x, factor in factors.items()
            if factor
        ],
    }


def list_pooled_families(
    results: Mapping[str, Any], x_key: str | None, min_distance: int
) -> list[CurveFamily]:
    """Return the families of a results document with its seeds pooled. Raise if there is none."""
    merged = merge_results([results])
    merged["configurations"] = [
        result
        for result in merged["configurations"]
        if (result["parameters"].get(DISTANCE_KEY) or 0) >= min_distance
    ]
    if merged["configurations"] and (families := list_curve_families(merged, x_key)):
        return families
    raise InvalidInputError(
        f"{results['name']!r} has no cut at two or more values of {DISTANCE_KEY} from "
        f"{min_distance} up; a circuit from a file takes `distance` beside its `path`"
    )
