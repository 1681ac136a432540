"""The slope of the log rate against the distance, with an interval that allows for scatter.

Each distance has its own cut, so log rates scatter around the line by more than sampling error.
Few distances say little about that scatter, so the interval averages over its confidence
distribution and does not rely on one estimate of it. See journal/fits.md.
"""

from typing import NamedTuple

import numpy as np
import scipy

from qpunet.support.arrays import Array

NORMAL_QUANTILE = 1.959964
ASSUMED_SCATTER = 1.5
"""For two distances, whose line has no residuals. It is the largest of cut surface codes."""

_TAIL_PROBABILITY = 0.025
_SCATTER_GRID = np.concatenate([[0], np.geomspace(1e-4, 30, 127)])
_MAX_UNOBSERVED_SCATTER = 2 * ASSUMED_SCATTER
"""Larger values count as this one, unless the residuals show more than half as much."""

_BISECTION_STEP_COUNT = 12


class Slope(NamedTuple):
    """A weighted least-squares slope.

    Attributes:
        margin: half the width of its 95% interval.
        sampling_margin: the same from sampling error alone, which holds for these very cuts.
        scatter: the estimated standard deviation of a cut's log rate around the line.
    """

    value: float
    margin: float
    sampling_margin: float
    scatter: float | None
    reduced_chi_squared: float | None


def _find_margin(probabilities: Array, offsets: Array, deviations: Array) -> float:
    """Return the m for which -m to m holds 95% of a mixture of normal distributions."""
    low, high = deviations.min(), (np.abs(offsets) + NORMAL_QUANTILE * deviations).max()
    for _ in range(_BISECTION_STEP_COUNT):
        margin = (low * high) ** 0.5
        tails = scipy.special.ndtr((offsets - margin) / deviations) + scipy.special.ndtr(
            (-offsets - margin) / deviations
        )
        is_too_small = probabilities @ tails > 2 * _TAIL_PROBABILITY
        low, high = (margin, high) if is_too_small else (low, margin)
    return float(high)


def fit_slope(distances: Array, log_rates: Array, standard_errors: Array) -> Slope:
    """Return the slope through two or more distances."""
    # Each row of these arrays is the fit for one value of `_SCATTER_GRID`.
    weights = 1 / (standard_errors**2 + _SCATTER_GRID[:, None] ** 2)
    shares = weights / weights.sum(axis=1, keepdims=True)
    offsets = distances - (shares @ distances)[:, None]
    variances = 1 / (weights * offsets**2).sum(axis=1)
    coefficients = weights * offsets * variances[:, None]
    slopes = coefficients @ log_rates
    sampling_margins = NORMAL_QUANTILE * np.sqrt(coefficients**2 @ standard_errors**2)
    if not (degree_count := len(distances) - 2):
        variance = coefficients[0] ** 2 @ (standard_errors**2 + ASSUMED_SCATTER**2)
        margin = NORMAL_QUANTILE * float(variance) ** 0.5
        return Slope(float(slopes[0]), margin, float(sampling_margins[0]), None, None)
    residuals = log_rates - (shares @ log_rates)[:, None] - slopes[:, None] * offsets
    chi_squared = (weights * residuals**2).sum(axis=1)
    # Paule and Mandel's estimate is the scatter at which chi-squared equals its expectation.
    value, sampling_margin, scatter = (
        float(np.interp(-degree_count, -chi_squared, column))
        for column in (slopes, sampling_margins, _SCATTER_GRID)
    )
    count = np.searchsorted(_SCATTER_GRID[:-1], max(_MAX_UNOBSERVED_SCATTER, 2 * scatter)) + 1
    probabilities = np.diff([0, *scipy.special.chdtrc(degree_count, chi_squared[: count - 1]), 1])
    margin = _find_margin(probabilities, slopes[:count] - value, np.sqrt(variances[:count]))
    reduced_chi_squared = float(chi_squared[0]) / degree_count
    return Slope(value, max(margin, sampling_margin), sampling_margin, scatter, reduced_chi_squared)
