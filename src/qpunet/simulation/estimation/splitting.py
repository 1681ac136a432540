"""Splitting over the noise scale: a population of failing shots follows the noise down to scale 1.

The result is a set of weighted shots. For any function of a shot, their weighted sum is an unbiased
estimate of its mean over all shots, where shots that do not fail count as 0.
"""

import contextlib
import functools
import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from qpunet.simulation.estimation import block_moves
from qpunet.simulation.estimation.random_numbers import draw_integers, resample_indices
from qpunet.simulation.estimation.sampler import SINGLE_MOVES_S_PER_FAULT, Sampler
from qpunet.simulation.estimation.settings import RunSettings, can_move_single_faults
from qpunet.simulation.estimation.shots import FaultShots, Noise
from qpunet.simulation.estimation.single_moves import MatchingRangeError, PerturbedMatcher
from qpunet.simulation.estimation.timelines import Timelines
from qpunet.support.arrays import Array

_MAX_BATCH_FAULT_COUNT = 1 << 18
_RETEST_INTERVAL = 8
"""Of the start's shots that the real decoder corrects, a perturbed one tests one in this many."""


class Population(NamedTuple):
    """Failing shots, their weights, and the noise and timelines that their indices refer to."""

    noise: Noise
    shots: FaultShots
    weights: Array
    timelines: Timelines


def sample_failures(sampler: Sampler, settings: RunSettings, min_rate: float = 0.0) -> Population:
    """Return failing shots at scale 1, whose weights sum to an estimate of the failure rate.

    They stay at a higher scale if the rate there is already below `min_rate`.
    """
    noise, sampler.matcher = sampler.build_noise(settings.start_scale), None
    if can_move_single_faults(sampler) and settings.start_scale > 1:
        with contextlib.suppress(MatchingRangeError):
            matcher = PerturbedMatcher(sampler.generator, noise, sampler.decoder_model)
            start = _sample_start(sampler, settings, noise, matcher)
            move = functools.partial(_move_single_faults, sampler, matcher)
            population = _run_levels(sampler, settings, start, move, min_rate)
            sampler.matcher = matcher
            return _remove_perturbation(sampler, population)
    lower_scale = functools.partial(block_moves.lower_scale, sampler)
    start = _sample_start(sampler, settings, noise, None)
    return _run_levels(sampler, settings, start, lower_scale, min_rate)


def _move_single_faults(
    sampler: Sampler, matcher: PerturbedMatcher, noise: Noise, shots: FaultShots, scale: float
) -> tuple[FaultShots, Array]:
    sampler.add_work(SINGLE_MOVES_S_PER_FAULT * len(shots.faults.elements))
    return matcher.lower_scale(noise, shots, scale)


def _run_levels(
    sampler: Sampler,
    settings: RunSettings,
    start: Population,
    lower_scale: Callable[[Noise, FaultShots, float], tuple[FaultShots, Array]],
    min_rate: float,
) -> Population:
    noise, shots, weights, timelines = start
    scale, count, move_count = noise.scale, settings.particle_count, settings.timeline_move_count
    while scale > 1 and shots.shot_count and math.fsum(weights) >= min_rate:
        shots = shots.select(resample_indices(sampler.generator, weights, count))
        timelines, shots = sampler.timeline_sampler.move_timelines(
            sampler.generator, timelines, shots, scale, move_count, sampler.restriction
        )
        noise, scale = (
            sampler.build_noise(scale, timelines),
            max(scale * settings.level_factor, 1.0),
        )
        shots, ratios = lower_scale(noise, shots, scale)
        weights = ratios * (math.fsum(weights) / count)
    return Population(noise, shots, weights, timelines)


def _sample_start(
    sampler: Sampler, settings: RunSettings, noise: Noise, matcher: PerturbedMatcher | None
) -> Population:
    """Sample up to, and without, one failure more than needed. That keeps the rate unbiased.

    With `matcher`, return the shots that it fails. The real decoder is faster, and screens them.
    """
    parts, weights, missing_count, shot_count = [], [], settings.start_failure_count, 0
    while missing_count >= 0 and shot_count < settings.max_start_count:
        # About half of the shots that are still needed, since those after the last are wasted.
        count = (
            shot_count * missing_count // (2 * (settings.start_failure_count - missing_count + 1))
        )
        count = min(count, shot_count, int(_MAX_BATCH_FAULT_COUNT / (noise.total + 32)))
        shots = sampler.draw_shots(noise, max(count, 4 * settings.particle_count))
        failures = np.flatnonzero(is_failing := sampler.find_failures(shots))
        count = int(failures[missing_count]) if len(failures) > missing_count else shots.shot_count
        is_retested = draw_integers(sampler.generator, count, _RETEST_INTERVAL) < bool(matcher)
        factors = np.where(is_failing[:count], 1, _RETEST_INTERVAL * is_retested)
        kept = np.flatnonzero(factors)
        if matcher:
            kept = kept[matcher.find_failures(shots.select(kept))]
        parts.append(shots.select(kept))
        weights.append(factors[kept])
        shot_count, missing_count = shot_count + count, missing_count - len(failures)
    shots = FaultShots.from_parts(parts)
    return Population(noise, shots, np.concatenate(weights) / shot_count, sampler.timelines)


def _remove_perturbation(sampler: Sampler, population: Population) -> Population:
    """Keep the shots that the real decoder fails, and weight each by 1 / P(a perturbed one does).

    The number of new perturbations until one fails the shot is an unbiased estimate of that.
    """
    noise, shots, weights, _ = population
    counts, pending = np.zeros(len(weights)), np.flatnonzero(sampler.find_failures(shots))
    while len(pending):
        counts[pending] += 1
        matcher = PerturbedMatcher(sampler.generator, noise, sampler.decoder_model)
        pending = pending[~matcher.find_failures(shots.select(pending))]
    return population._replace(weights=weights * counts)
