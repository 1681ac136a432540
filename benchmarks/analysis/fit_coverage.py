"""Measures how often the 95% intervals of `fit` cover the exact values of a model.

Grids and shot counts are drawn at random: python -m benchmarks.analysis.fit_coverage [SEED]
"""

import itertools
import sys
from typing import NamedTuple

import numpy as np
from scipy import special

from qpunet.analysis.curves import CurveFamily
from qpunet.analysis.fitting import fit_suppression_factor, fit_threshold
from qpunet.analysis.rows import Point, Row
from qpunet.spec.rates import compute_confidence_interval

THRESHOLD = 0.01
MODELS = {
    "power law": lambda ratio, d: -np.expm1(-0.02 * ratio ** ((d + 1) / 2)) / 2,
    "majority vote": lambda ratio, d: special.bdtrc(d // 2, d, ratio / (1 + ratio)),
    "saturating vote": lambda ratio, d: special.bdtrc(d // 2, d, 1 - 0.5**ratio) / 2,
}
"""The rate per shot, from the noise strength's ratio to the threshold and from the distance."""


class Coverage(NamedTuple):
    """The shares of intervals that cover, and the thresholds' median width, high over low."""

    threshold_count: int
    threshold: float
    width: float
    suppression: float


def sample_row(rate, log_factor, shot_count, generator):
    """The cut multiplies the odds of an error by exp(`log_factor`)."""
    errors = generator.binomial(shot_count, special.expit(special.logit(rate) + log_factor))
    point = Point(errors / shot_count, *compute_confidence_interval(errors, shot_count))
    return Row(0, {}, {"rate": point}, ())


def sample_intervals(compute_rate, distance_count, scatter, generator):
    """Return a random sweep's intervals of threshold and suppression, over the exact values."""
    ratios = np.exp(generator.uniform(0.05, 0.4) * (np.arange(-3, 3) + generator.random()))
    distances = generator.choice([3, 5, 7]) + 2 * np.arange(distance_count)
    shot_count = int(10 ** generator.uniform(4, 6.5))
    cuts = dict(zip(distances, generator.normal(0, scatter, distance_count), strict=True))
    rows = {
        THRESHOLD * r: {
            d: sample_row(compute_rate(r, d), cuts[d], shot_count, generator) for d in cuts
        }
        for r in ratios
    }
    threshold, _ = fit_threshold(CurveFamily("", {}, "circuit.noise", rows), "rate")
    factor = fit_suppression_factor(rows[THRESHOLD * ratios[0]], "rate")
    slope, _ = np.polyfit(distances, np.log(compute_rate(ratios[0], distances)), 1)
    return [
        np.divide(figure["confidence_interval"] if figure else [np.nan] * 2, expected)
        for figure, expected in ((threshold, THRESHOLD), (factor, np.exp(-2 * slope)))
    ]


def measure_coverage(model, distance_count, scatter, trial_count, seed):
    """`scatter` is the standard deviation of the logarithm of a cut's factor."""
    arguments = MODELS[model], distance_count, scatter, np.random.default_rng(seed)
    trials = np.array([sample_intervals(*arguments) for _ in range(trial_count)])
    thresholds, factors = (bounds[:, ~np.isnan(bounds[0])] for bounds in trials.transpose(1, 2, 0))
    shares = [np.mean((lows <= 1) & (highs >= 1)) for lows, highs in (thresholds, factors)]
    width = np.median(thresholds[1] / thresholds[0])
    return Coverage(thresholds.shape[1], shares[0], width, shares[1])


def main():
    seed = int(sys.argv[1]) if sys.argv[1:] else 0
    for index, case in enumerate(itertools.product(MODELS, (2, 3, 5), (0, 0.15, 0.4))):
        count, threshold, width, suppression = measure_coverage(*case, 1000, [seed, index])
        print(
            "{}, {} distances, scatter {}:".format(*case),
            f"{count} thresholds cover {threshold:.1%} at width {width:.2f};",
            f"suppression factors cover {suppression:.1%}",
        )


if __name__ == "__main__":
    main()
