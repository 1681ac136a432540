"""Follows planted failures to higher weights, to find what splitting misses.

Planting counts the fraction `min(1, limit / weight)` of each failing shot. Its samples cover that
only for a low limit. Here the limit rises in *bands*: a population of failing shots follows the
fraction that each band adds, and Metropolis moves at the real noise take it to higher weights.
This is noisier than splitting, so it counts only where the two disagree.

A failure mode cannot hide here as it does at raised noise. Under planting, weights above w have a
probability of at most rate / w, and a mode with part of the rate has about that part of it.
"""

import math
from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.estimation.block_moves import propose_moves
from qpunet.estimation.random_numbers import draw_uniforms, resample_indices
from qpunet.estimation.sampler import Sampler
from qpunet.estimation.settings import BAND_RATIO, RunSettings
from qpunet.estimation.shots import FaultShots, Noise
from qpunet.estimation.timelines import Timelines

BAND_RANGE = BAND_RATIO**3
_MOVE_COUNT = 12


class PlantedFailures(NamedTuple):
    """Failing shots, the timelines that they refer to, and their weights."""

    timelines: Timelines
    shots: FaultShots
    weights: Array


def compute_band_fractions(weights: Array, low: float, high: float) -> Array:
    """Return the fraction of each shot that raising the limit from `low` to `high` adds."""
    fractions: Array = (np.clip(weights, low, high) - low) / np.maximum(weights, 1e-300)
    return fractions


def estimate_band_rate(
    sampler: Sampler, settings: RunSettings, population: PlantedFailures
) -> float:
    """Return the rate that `BAND_RANGE` times `settings.weight_limit` would add to planting."""
    low, total = settings.first_band_limit, 0.0
    masses = population.weights / settings.planted_count
    while True:
        band = (low, low * BAND_RATIO)
        masses *= compute_band_fractions(population.weights, *band)
        rate = math.fsum(masses)
        total += rate * (low >= settings.weight_limit)
        low *= BAND_RATIO
        if not rate or low >= BAND_RANGE * settings.weight_limit:
            return total
        indices = resample_indices(sampler.generator, masses, settings.band_particle_count)
        population = population._replace(
            shots=population.shots.select(indices), weights=population.weights[indices]
        )
        population = _move_population(sampler, settings, population, band)
        masses = rate / len(indices) / compute_band_fractions(population.weights, *band)


def _move_population(
    sampler: Sampler, settings: RunSettings, population: PlantedFailures, band: tuple[float, float]
) -> PlantedFailures:
    """Apply moves that keep the real distribution times the band's fraction."""
    generator, (timelines, shots, weights) = sampler.generator, population

    def accept_moves(noise: Noise, current: FaultShots, moved: FaultShots) -> FaultShots:
        proposed = sampler.planter.compute_weights(noise, moved)
        thresholds = draw_uniforms(generator, len(weights)) * compute_band_fractions(weights, *band)
        accepted = np.flatnonzero(thresholds < compute_band_fractions(proposed, *band))
        accepted = accepted[sampler.find_failures(moved.select(accepted))]
        weights[accepted] = proposed[accepted]
        return current.replace_rows(accepted, moved)

    moved_timelines, moved = sampler.timeline_sampler.move_timelines(
        generator, timelines, shots, 1.0, settings.timeline_move_count
    )
    timelines = Timelines.from_parts(
        [timelines.select(shots.timelines), moved_timelines.select(moved.timelines)]
    )
    noise, indices = sampler.build_noise(1.0, timelines), np.arange(len(weights))
    shots = accept_moves(
        noise, FaultShots(shots.faults, indices), FaultShots(shots.faults, indices + len(indices))
    )
    for _ in range(_MOVE_COUNT):
        shots = accept_moves(
            noise, shots, propose_moves(generator, noise, shots, 1 - settings.level_factor)
        )
    return PlantedFailures(timelines, shots, weights)
