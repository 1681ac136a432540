"""Measures how often `fit`'s 95% threshold interval covers the exact threshold of a model.

Grids, distances and shot counts are drawn at random: python -m benchmarks.analysis.fit_coverage
[SEED]
"""

import sys

import numpy as np
from scipy import stats

from qpunet.analysis.curves import CurveFamily
from qpunet.analysis.fitting import fit_threshold
from qpunet.analysis.rows import Point, Row
from qpunet.spec.rates import compute_confidence_interval

THRESHOLD = 0.01
TRIAL_COUNT = 1000
MODELS = {
    "power law": lambda ratio, d: -np.expm1(-0.06 * ratio ** ((d + 1) / 2)) / 2,
    "majority vote": lambda ratio, d: stats.binom.sf(d // 2, d, ratio / (1 + ratio)),
    "saturating vote": lambda ratio, d: stats.binom.sf(d // 2, d, 1 - 0.5**ratio) / 2,
}
"""The rate per shot, from the noise strength's ratio to the threshold and from the distance."""


def sample_family(compute_rate, generator):
    """Return sampled curves on a grid whose steps are 3% to 30% of the threshold."""
    ratios = 1 + generator.uniform(0.03, 0.3) * (np.arange(-3, 3) + generator.random())
    distances = generator.choice([3, 5, 7]) + 2 * np.arange(generator.integers(2, 6))
    shot_count = int(10 ** generator.uniform(3.5, 6.5))

    def sample_row(rate):
        errors = generator.binomial(shot_count, rate)
        point = Point(errors / shot_count, *compute_confidence_interval(errors, shot_count))
        return Row(0, {}, {"rate": point}, ())

    rows = {THRESHOLD * r: {d: sample_row(compute_rate(r, d)) for d in distances} for r in ratios}
    return CurveFamily("", {}, "circuit.noise", rows)


def main():
    generator = np.random.default_rng(int(sys.argv[1]) if sys.argv[1:] else 0)
    for name, compute_rate in MODELS.items():
        families = (sample_family(compute_rate, generator) for _ in range(TRIAL_COUNT))
        fits = [fit for family in families if (fit := fit_threshold(family, "rate")[0])]
        lows, highs = np.transpose([fit["confidence_interval"] for fit in fits]) / THRESHOLD
        print(
            f"{name}: {len(fits)} thresholds in {TRIAL_COUNT} trials, coverage "
            f"{np.mean((lows <= 1) & (highs >= 1)):.1%}, median width {np.median(highs - lows):.1%}"
        )


if __name__ == "__main__":
    main()
