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


class _Moves(NamedTuple):
    planter: Planter
    fraction: float  # of a shot's faults that one move changes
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
    moves = _Moves(sampler.planter, 1 - settings.level_factor, settings.timeline_move_count)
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
) -> tuple[float, float]:
    """Return the rates of listed chains up to `settings.chain_limit`, and `BAND_RANGE` times that.

    A shot's weight jumps when it leaves the list, over bands without any shot. So this population
    follows the whole fraction below the limit, and not just that of the last band.
    """
    population = sampler.sample_planted_failures(planter, settings.chain_count)
    moves = _Moves(planter, _CHAIN_MOVE_FRACTION, settings.timeline_move_count)
    limit = settings.first_chain_limit
    masses = np.minimum(population.weights, limit) / settings.chain_count
    limited_rate = rate = math.fsum(masses)
    while rate and limit < BAND_RANGE * settings.chain_limit:
        indices = resample_indices(sampler.generator, masses, settings.chain_count // 32 + 32)
        population = _move_population(sampler, moves, population, indices, (0.0, limit))
        masses = rate / len(indices) * np.clip(population.weights / limit, 1, BAND_RATIO)
        limit, rate = limit * BAND_RATIO, math.fsum(masses)
        if limit <= settings.chain_limit:
            limited_rate = rate
    return limited_rate, rate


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

    moved_timelines, moved = sampler.timeline_sampler.move_timelines(
        generator, timelines, shots, 1.0, moves.timeline_move_count
    )
    timelines = Timelines.from_parts(
        [timelines.select(shots.timelines), moved_timelines.select(moved.timelines)]
    )
    noise, indices = sampler.build_noise(1.0, timelines), np.arange(len(weights))
    shots = accept_moves(
        noise, FaultShots(shots.faults, indices), FaultShots(shots.faults, indices + len(indices))
    )
    for _ in range(_MOVE_COUNT):
        shots = accept_moves(noise, shots, propose_moves(generator, noise, shots, moves.fraction))
    return PlantedFailures(timelines, shots, weights)
