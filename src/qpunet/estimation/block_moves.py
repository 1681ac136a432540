"""Lowers the noise of failing shots with any decoder, by decoding whole shots again."""

import numpy as np

from qpunet.arrays import Array
from qpunet.estimation.sampler import Sampler
from qpunet.estimation.shots import Noise, Shots, change_shots

_THINNING_COUNT = 4
_MOVE_COUNT = 8
_HOP_SHARE = 0.7


def lower_scale(sampler: Sampler, noise: Noise, shots: Shots, low: float) -> tuple[Shots, Array]:
    """Turn failing shots at `noise.scale` into weighted ones at scale `low`.

    The ratio of the failure rates is P(thinned shot fails) / P(shot with faults added again fails).
    The number of additions until one fails is an unbiased estimate of 1 / the denominator.

    Returns:
        The new shots, and weights whose sum estimates that ratio times `shots.shot_count`.
    """
    generator, high = sampler.generator, noise.scale
    shots = _mix_shots(sampler, noise, shots, 1 - low / high)
    copies = shots.select(np.repeat(np.arange(shots.shot_count), _THINNING_COUNT))
    thinned = change_shots(generator, noise, copies, (high, low, low))
    survivors = thinned.select(np.flatnonzero(sampler.find_failures(thinned)))
    weights, pending = np.zeros(survivors.shot_count), np.arange(survivors.shot_count)
    while len(pending):
        weights[pending] += 1 / _THINNING_COUNT
        raised = change_shots(generator, noise, survivors.select(pending), (low, low, high))
        pending = pending[~sampler.find_failures(raised)]
    return survivors, weights


def _mix_shots(sampler: Sampler, noise: Noise, shots: Shots, fraction: float) -> Shots:
    """Repeatedly replace or move `fraction` of each shot's faults, if it still fails then."""
    scales = (noise.scale, noise.scale * (1 - fraction * (1 - _HOP_SHARE)), noise.scale)
    indices = np.arange(shots.shot_count)
    for _ in range(_MOVE_COUNT):
        moved = change_shots(sampler.generator, noise, shots, scales, fraction * _HOP_SHARE)
        choices = indices + len(indices) * sampler.find_failures(moved)
        shots = Shots.from_parts([shots, moved]).select(choices)
    return shots
