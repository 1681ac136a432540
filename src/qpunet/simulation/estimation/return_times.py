"""Follows planted failures to higher weights, to find what splitting misses.

Planting counts the fraction `min(1, limit / weight)` of each failing shot. Its samples cover that
only for a low limit. Here they move at the real noise and under a higher limit, until they return
to the fraction below the low one. By Kac's lemma, the visited shots are an unbiased sample of the
rate under the higher limit.

A failure mode cannot hide here as it does at raised noise. Under planting, weights above w have a
probability of at most rate / w, and a mode with part of the rate has about that part of it.
"""

import contextlib
import functools
import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from qpunet.simulation.estimation.block_moves import propose_moves
from qpunet.simulation.estimation.chains import ChainPlanter
from qpunet.simulation.estimation.random_numbers import draw_uniforms, resample_indices
from qpunet.simulation.estimation.sampler import PlantedFailures, Planter, Sampler
from qpunet.simulation.estimation.settings import (
    RunSettings,
    can_move_single_faults,
    predict_shot_seconds,
)
from qpunet.simulation.estimation.shots import FaultShots, Noise
from qpunet.simulation.estimation.single_moves import MatchingRangeError, PerturbedMatcher
from qpunet.simulation.estimation.timelines import Timelines
from qpunet.simulation.kernels.jit import kernel
from qpunet.support.arrays import Array

CHECK_RATIO = 64
"""The ratio of consecutive limits at which moves are compared with splitting."""
_PATH_LIMIT_FACTORS = np.cumprod(np.full((4, 1), float(CHECK_RATIO)), axis=0)
_CHAIN_MOVE_FRACTION = 0.25
"""About one fault of a short chain's failing part."""
_CHAIN_MOVE_COUNT, _PATH_MOVE_COUNT = 4, 8
_MAX_STEP_COUNT = 1024
_MAX_CHAIN_WALK_S = 40.0
"""Predicted CPU time. It allows fewer steps if the decoder is slow and many shots do not return."""
_FULL_CHECK_SHARE = 0.04
"""If planted paths have less than this share of the rate, they get proportionally fewer steps."""


class ChainRates(NamedTuple):
    """The share of the rate that listed chains count.

    Attributes:
        rate, checked_rate: up to `chain_limit`, and up to `CHECK_RATIO` times that.
        late_rate: the part of `rate` from the second half of the allowed steps.
        step_count: the mean number of steps of a shot.
    """

    rate: float = 0.0
    checked_rate: float = 0.0
    late_rate: float = 0.0
    step_count: float = 0.0


class _Walk(NamedTuple):
    planter: Planter
    first_limit: float
    last_limit: float
    propose_moves: Callable[[Noise, FaultShots], FaultShots]  # reversible for the noise
    move_count: int  # in each step


def compute_added_fractions(weights: Array, limit: float) -> Array:
    """Return the fraction of each shot that each higher limit on paths' weights adds to `limit`."""
    clipped = np.clip(weights, limit, _PATH_LIMIT_FACTORS * limit)
    fractions: Array = (clipped - limit) / np.maximum(weights, limit)
    return fractions


def estimate_added_rates(
    sampler: Sampler,
    settings: RunSettings,
    planted: PlantedFailures,
    total_rate: float,
    compute_shares: Callable[[Noise, FaultShots], Array],
) -> Array:
    """Return the rate of each row of `compute_added_fractions`.

    Args:
        total_rate: roughly the rate of all failures. It only sets the number of moved shots.
        compute_shares: returns the share with which each shot counts.
    """
    limit, generator = settings.weight_limit, sampler.generator
    masses = np.minimum(planted.weights, limit) / settings.planted_count
    share = (path_rate := math.fsum(masses)) / max(total_rate, path_rate, 1e-300)
    # Without a hidden mode, a shot takes at most 1 / `share` steps on average.
    mean_count = settings.planted_count * share * min(share / _FULL_CHECK_SHARE, 1)
    mean_count = min(mean_count, 2 * settings.particle_count)
    if not (count := int(mean_count + draw_uniforms(generator, 1)[0])):
        return np.zeros(len(_PATH_LIMIT_FACTORS))
    indices = resample_indices(generator, masses, count)

    def sum_fractions(propose: Callable[[Noise, FaultShots], FaultShots], move_count: int) -> Array:
        walk = _Walk(sampler.planter, limit, _PATH_LIMIT_FACTORS.max() * limit, propose, move_count)
        sums = np.zeros(len(_PATH_LIMIT_FACTORS))
        for noise, shots, weights in _walk_shots(sampler, settings, walk, planted, indices):
            terms = compute_added_fractions(weights, limit) * compute_shares(noise, shots)
            sums += [*map(math.fsum, terms * np.maximum(weights / walk.last_limit, 1))]
        return sums * (path_rate / mean_count)

    if can_move_single_faults(sampler):
        with contextlib.suppress(MatchingRangeError):
            matcher = sampler.matcher or PerturbedMatcher(
                generator, sampler.build_noise(1.0), sampler.decoder_model
            )
            return sum_fractions(matcher.propose_sweeps, 1)
    propose = functools.partial(propose_moves, generator, fraction=1 - settings.level_factor)
    return sum_fractions(propose, _PATH_MOVE_COUNT)


def estimate_chain_rates(
    sampler: Sampler, settings: RunSettings, planter: ChainPlanter
) -> ChainRates:
    """Plant listed chains, and follow the failing shots to the unlisted ones around them."""
    planted = sampler.sample_planted_failures(planter, settings.chain_count)
    first_limit, limit = settings.first_chain_limit, settings.chain_limit
    masses = np.minimum(planted.weights, first_limit) / settings.chain_count
    if not (mass := math.fsum(masses) / settings.chain_particle_count):
        return ChainRates()
    indices = resample_indices(sampler.generator, masses, settings.chain_particle_count)
    propose = functools.partial(propose_moves, sampler.generator, fraction=_CHAIN_MOVE_FRACTION)
    walk = _Walk(planter, first_limit, CHECK_RATIO * limit, propose, _CHAIN_MOVE_COUNT)
    step_s = _CHAIN_MOVE_COUNT * predict_shot_seconds(sampler, 1.0, 0)
    rates, step_count, allowed_count = [], 0, _MAX_STEP_COUNT
    for _, _, weights in _walk_shots(sampler, settings, walk, planted, indices):
        rates.append(mass * math.fsum(_compute_fraction_ratios(weights, limit, walk.last_limit)))
        step_count += len(weights)
        if step_count * step_s > _MAX_CHAIN_WALK_S:
            allowed_count = len(rates)
            break
    late_rate = math.fsum(rates[allowed_count // 2 :])
    return ChainRates(math.fsum(rates), mass * step_count, late_rate, step_count / len(indices))


def _compute_fraction_ratios(weights: Array, limit: float, last_limit: float) -> Array:
    """Return each shot's fraction under `limit`, divided by that under `last_limit`."""
    ratios: Array = limit / np.clip(weights, limit, last_limit)
    return ratios


@kernel
def _list_changed_shots(current: FaultShots, moved: FaultShots) -> Array:
    """Return the indices of the shots whose timeline or sequence of faults differs."""
    (offsets, faults), (moved_offsets, moved_faults) = current.faults, moved.faults
    indices, count = np.empty(len(current.timelines), np.int64), 0
    for shot, timeline in enumerate(current.timelines):
        size = offsets[shot + 1] - offsets[shot]
        is_changed = timeline != moved.timelines[shot]
        is_changed |= size != moved_offsets[shot + 1] - moved_offsets[shot]
        for index in range(0 if is_changed else size):
            is_changed |= faults[offsets[shot] + index] != moved_faults[moved_offsets[shot] + index]
        indices[count] = shot
        count += is_changed
    return indices[:count]


def _walk_shots(
    sampler: Sampler, settings: RunSettings, walk: _Walk, planted: PlantedFailures, indices: Array
) -> Iterator[tuple[Noise, FaultShots, Array]]:
    """Yield the shots at `indices` and their weights, and after each step those yet to return."""
    generator, (timelines, shots, weights) = sampler.generator, planted
    noise = sampler.build_noise(1.0, timelines)

    def accept_moves(current: FaultShots, moved: FaultShots) -> FaultShots:
        """A move often changes nothing in a shot with few faults. That one needs no test."""
        thresholds = draw_uniforms(generator, len(weights)) / np.maximum(weights, walk.last_limit)
        if not len(changed := _list_changed_shots(current, moved)):
            return current
        proposed = walk.planter.compute_weights(noise, moved.select(changed))
        accepted = np.flatnonzero(thresholds[changed] < 1 / np.maximum(proposed, walk.last_limit))
        accepted = accepted[sampler.find_failures(moved.select(changed[accepted]))]
        weights[changed[accepted]] = proposed[accepted]
        return current.replace_rows(changed[accepted], moved) if len(accepted) else current

    for _ in range(_MAX_STEP_COUNT):
        shots, weights = shots.select(indices), weights[indices]
        yield noise, shots, weights
        is_timeline_step = 3 * draw_uniforms(generator, 1)[0] < settings.timeline_move_count
        if sampler.timeline_sampler.size and is_timeline_step:
            moved_timelines, moved = sampler.timeline_sampler.move_timelines(
                generator, timelines, shots, 1.0, 1, sampler.restriction
            )
            timelines = Timelines.from_parts([moved_timelines, timelines.select(shots.timelines)])
            noise = sampler.build_noise(1.0, timelines)
            shots = accept_moves(moved._replace(timelines=moved.timelines + len(weights)), moved)
        for _ in range(walk.move_count):
            shots = accept_moves(shots, walk.propose_moves(noise, shots))
        ratios = _compute_fraction_ratios(weights, walk.first_limit, walk.last_limit)
        if not len(indices := np.flatnonzero(draw_uniforms(generator, len(weights)) > ratios)):
            return
