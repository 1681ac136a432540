"""Measures where splitting's variance comes from, and what a bridge estimate would cost instead.

    python -m experiments.estimator_variance SCALE

A bridge estimate divides planting's share of the rate by that share's mean over failing shots.
It is meaningful at scale 1. See journal/estimator-splitting.md.
"""

import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.estimation.estimator_cases import compile_large_case
from qpunet.simulation.estimation.single_moves import PerturbedMatcher
from qpunet.simulation.estimation.splitting import sample_failures
from tests.support.estimates import create_estimator

STEP = 1e-4
RUNS_PER_VARIANCE = (1.96 / np.log(1.3)) ** 2
PLANTED_SHOT_S = 1.2e-3


def list_block_variances(values):
    """Return the variance of block means times the block length, by length."""
    return [
        values.reshape(-1, 1 << bits, values.shape[1]).mean(1).var() * 2**bits for bits in range(6)
    ]


def main(scale):
    with tempfile.TemporaryDirectory() as name:
        estimator = create_estimator(compile_large_case(1, 0.985), Path(name))
    sampler = estimator.sampler
    sampler.restart(1)
    _, shots, terms, _ = sample_failures(sampler, estimator.settings)
    noise = sampler.build_noise(scale)
    matcher = PerturbedMatcher(sampler.generator, noise, sampler.decoder_model)
    shots = shots.select(np.flatnonzero(matcher.find_failures(shots)))
    exponents, weights, start = [], [], time.thread_time()
    for _ in range(40):
        shots, ratios = matcher.lower_scale(noise, shots, scale * (1 - STEP))
        exponents.append(-np.log(ratios) / STEP)
        weights.append(sampler.planter.compute_weights(noise, shots) / terms.sum())
    level_s = (time.thread_time() - start) / np.size(weights)
    exponents, weights = np.array(exponents[8:]), np.array(weights[8:])
    print(f"{level_s:.3f} s a level; exponent {exponents.mean():.1f}")
    print("block variances:", np.round(list_block_variances(exponents)))
    for limit in (30, 300, 3000):
        shares = 1 / (1 + weights / limit)
        costs = (
            list_block_variances(shares)[-1] * level_s,
            np.mean(weights * shares**2) * PLANTED_SHOT_S,
        )
        total_s = RUNS_PER_VARIANCE * (np.sqrt(costs).sum() / shares.mean()) ** 2
        print(f"bridge at {limit} times the rate: {total_s:.0f} s")


if __name__ == "__main__":
    main(float(sys.argv[1]))
