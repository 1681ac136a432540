"""Lowers the noise of failing shots with any decoder, by decoding whole shots again."""

import numpy as np

from qpunet.simulation.estimation.random_numbers import Generator
from qpunet.simulation.estimation.sampler import Sampler
from qpunet.simulation.estimation.shots import FaultShots, Noise, change_shots
from qpunet.support.arrays import Array

_THINNING_COUNT, _MOVE_COUNT = 8, 16
"""Half as many of each give three times the variance: journal/estimator-cost.md."""
_HOP_SHARE = 0.7


def lower_scale(
    sampler: Sampler, noise: Noise, shots: FaultShots, low: float
) -> tuple[FaultShots, Array]:
    """Turn failing shots at `noise.scale` into weighted ones at scale `low`.

    The ratio of the failure rates is P(thinned shot fails) / P(shot with faults added again fails).
    The number of additions until one fails is an unbiased estimate of 1 / the denominator.

    Returns:
        The new shots, and weights whose sum estimates that ratio times `shots.shot_count`.
    """
    generator, high = sampler.generator, noise.scale
    for _ in range(_MOVE_COUNT):
        moved = propose_moves(generator, noise, shots, 1 - low / high)
        shots = shots.replace_rows(np.flatnonzero(sampler.find_failures(moved)), moved)
    copies = shots.select(np.repeat(np.arange(shots.shot_count), _THINNING_COUNT))
    thinned = change_shots(generator, noise, copies, (high, low, low))
    survivors = thinned.select(np.flatnonzero(sampler.find_failures(thinned)))
    weights, pending = np.zeros(survivors.shot_count), np.arange(survivors.shot_count)
    while len(pending):
        weights[pending] += 1 / _THINNING_COUNT
        raised = change_shots(generator, noise, survivors.select(pending), (low, low, high))
        pending = pending[~sampler.find_failures(raised)]
    return survivors, weights


def propose_moves(
    generator: Generator, noise: Noise, shots: FaultShots, fraction: float
) -> FaultShots:
    """Replace or move `fraction` of each shot's faults, reversibly for `noise`."""
    scales = (noise.scale, noise.scale * (1 - fraction * (1 - _HOP_SHARE)), noise.scale)
    return change_shots(generator, noise, shots, scales, fraction * _HOP_SHARE)
