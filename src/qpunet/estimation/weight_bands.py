"""Follows planted failures to higher weights, to find what splitting misses.

Planting counts the fraction `min(1, limit / weight)` of each failing shot. Its samples cover that
only for a low limit. Here the limit rises in *bands*: a population of failing shots follows the
fraction that each band adds, and Metropolis moves at the real noise take it to higher weights.
This is noisier than splitting, so it counts only where the two disagree.

A failure mode cannot hide here as it does at raised noise. Under planting, weights above w have a
probability of at most rate / w, and a mode with part of the rate has about that part of it.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.estimation.block_moves import propose_moves
from qpunet.estimation.chains import ChainPlanter
from qpunet.estimation.random_numbers import draw_uniforms, resample_indices
from qpunet.estimation.sampler import PlantedFailures, Planter, Sampler
from qpunet.estimation.settings import BAND_RATIO, RunSettings
from qpunet.estimation.shots import FaultShots, Noise
from qpunet.estimation.timelines import Timelines

BAND_RANGE = BAND_RATIO**3
_MOVE_COUNT = 12
_CHAIN_MOVE_FRACTION = 0.25
"""About one fault of a short chain's failing part."""
_MAX_STEP_COUNT = 1024


class ChainRates(NamedTuple):
    """The share of the rate that listed chains count.

    Attributes:
        rate, checked_rate: up to `chain_limit`, and up to `BAND_RANGE` times that.
        late_rate: the part of `rate` from the second half of the allowed steps.
        step_count: the mean number of steps of a shot.
    """

    rate: float = 0.0
    checked_rate: float = 0.0
    late_rate: float = 0.0
    step_count: float = 0.0


class _Moves(NamedTuple):
    planter: Planter
    fraction: float  # of a shot's faults that one move changes
    move_count: int
    timeline_move_count: float


def compute_band_fractions(weights: Array, low: float, high: float) -> Array:
    """Return the fraction of each shot that raising the limit from `low` to `high` adds."""
    fractions: Array = (np.clip(weights, low, high) - low) / np.maximum(weights, 1e-300)
    return fractions


def estimate_band_rate(
    sampler: Sampler,
    settings: RunSettings,
    population: PlantedFailures,
    compute_shares: Callable[[PlantedFailures], Array],
) -> float:
    """Return the rate that `BAND_RANGE` times `settings.weight_limit` would add to planted paths.

    Each shot counts with the share from `compute_shares`.
    """
    low, total = settings.first_band_limit, 0.0
    masses = population.weights / settings.planted_count
    moves = _Moves(
        sampler.planter, 1 - settings.level_factor, _MOVE_COUNT, settings.timeline_move_count
    )
    while True:
        band = (low, low * BAND_RATIO)
        masses *= compute_band_fractions(population.weights, *band)
        if (rate := math.fsum(masses)) and low >= settings.weight_limit:
            total += math.fsum(masses * compute_shares(population))
        low *= BAND_RATIO
        if not rate or low >= BAND_RANGE * settings.weight_limit:
            return total
        indices = resample_indices(sampler.generator, masses, settings.band_particle_count)
        population = _move_population(sampler, moves, population, indices, band)
        masses = rate / len(indices) / compute_band_fractions(population.weights, *band)


def estimate_chain_rates(
    sampler: Sampler, settings: RunSettings, planter: ChainPlanter
) -> ChainRates:
    """Plant listed chains, and follow the failing shots to the unlisted ones around them.

    A shot's weight jumps when it leaves the list, over many bands without any shot. So each shot
    moves under the last limit until it returns to the fraction below the first. By Kac's lemma, the
    mean number of steps is the ratio of the rates under the two limits.
    """
    population = sampler.sample_planted_failures(planter, settings.chain_count)
    moves = _Moves(planter, _CHAIN_MOVE_FRACTION, 4, min(settings.timeline_move_count / 3, 1))
    limits = np.array([[settings.first_chain_limit], [settings.chain_limit]])
    last_limit, count = BAND_RANGE * settings.chain_limit, settings.chain_particle_count
    masses = np.minimum(population.weights, settings.first_chain_limit) / settings.chain_count
    if not (mass := math.fsum(masses) / count):
        return ChainRates()
    indices, step_count = resample_indices(sampler.generator, masses, count), 0
    rates: list[float] = []
    while True:
        weights = np.clip(population.weights, limits, last_limit)
        first_fractions, fractions = limits / weights
        if rates:
            uniforms = draw_uniforms(sampler.generator, len(fractions))
            indices = np.flatnonzero(uniforms > first_fractions)
        if not len(indices) or len(rates) == _MAX_STEP_COUNT:
            late_rate = math.fsum(rates[_MAX_STEP_COUNT // 2 :])
            return ChainRates(math.fsum(rates), mass * step_count, late_rate, step_count / count)
        rates.append(mass * math.fsum(fractions[indices]))
        step_count += len(indices)
        population = _move_population(sampler, moves, population, indices, (0.0, last_limit))


def _move_population(
    sampler: Sampler,
    moves: _Moves,
    population: PlantedFailures,
    indices: Array,
    band: tuple[float, float],
) -> PlantedFailures:
    """Move the shots at `indices`, which keeps the real distribution times the band's fraction."""
    generator, timelines = sampler.generator, population.timelines
    shots, weights = population.shots.select(indices), population.weights[indices]

    def accept_moves(noise: Noise, current: FaultShots, moved: FaultShots) -> FaultShots:
        proposed = moves.planter.compute_weights(noise, moved)
        thresholds = draw_uniforms(generator, len(weights)) * compute_band_fractions(weights, *band)
        accepted = np.flatnonzero(thresholds < compute_band_fractions(proposed, *band))
        accepted = accepted[sampler.find_failures(moved.select(accepted))]
        weights[accepted] = proposed[accepted]
        return current.replace_rows(accepted, moved)

    if sampler.timeline_sampler.size:
        moved_timelines, moved = sampler.timeline_sampler.move_timelines(
            generator, timelines, shots, 1.0, moves.timeline_move_count
        )
        timelines = Timelines.from_parts(
            [timelines.select(shots.timelines), moved_timelines.select(moved.timelines)]
        )
        noise, indices = sampler.build_noise(1.0, timelines), np.arange(len(weights))
        current, moved = (FaultShots(shots.faults, indices + start) for start in (0, len(indices)))
        shots = accept_moves(noise, current, moved)
    else:
        noise = sampler.build_noise(1.0, timelines)
    for _ in range(moves.move_count):
        shots = accept_moves(noise, shots, propose_moves(generator, noise, shots, moves.fraction))
    return PlantedFailures(timelines, shots, weights)
