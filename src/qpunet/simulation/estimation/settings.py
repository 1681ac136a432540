"""Chooses where splitting starts and how large a run is, from a pilot with a fixed seed.

Runs never adapt to their own shots, which would bias them. Seconds are predicted, never measured,
so that all machines choose alike. The sizes are explained in journal/estimator-splitting.md.
"""

import functools
import math
from typing import NamedTuple

import numpy as np

from qpunet.simulation.decoding.cost import estimate_decoder_cost
from qpunet.simulation.decoding.models import get_decoder_name
from qpunet.simulation.estimation.random_numbers import compute_log
from qpunet.simulation.estimation.sampler import (
    DECODE_S_PER_FAULT,
    SINGLE_MOVES_S_PER_FAULT,
    Sampler,
)
from qpunet.simulation.estimation.shots import FaultShots, Noise, change_shots, scale_intensities
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

MAX_RUN_S = 60.0
"""A model whose decoder would take longer for the smallest run is refused."""
LIMIT_RATIO = 4.0
"""The ratio of consecutive candidates for a limit on the weight of planted shots."""

_MIN_RUN_S, _BLOCK_RUN_S, _SINGLE_RUN_S = 0.4, 20.0, 14.0
"""The latter two limit a run's size. With longer ones, 12 runs are often more than enough."""
_MAX_SINGLE_FAULTS_S = 600.0
_MIN_BLOCK_PARTICLE_COUNT, _MIN_PARTICLE_COUNT, _MAX_PARTICLE_COUNT = 4, 8, 128
_MIN_PLANTED_COUNT, _MAX_PLANTED_COUNT = 256, 8192
_MIN_LIMIT_FACTOR = 32
"""The weight limit, relative to the mean weight. A higher one skews the runs more."""
_PILOT_KEY = 0
_PILOT_FAILURE_COUNT = 8
_MEDIAN_TIMELINE_COUNT = 16
_PILOT_SHOT_COUNT, _MAX_PILOT_SHOT_COUNT = 128, 1 << 15
_EXPONENT_SHOT_COUNT = 1024
_MAX_RETRY_FAULT_COUNT = 2e8
"""Ends a pilot that is repeated with more shots, which could otherwise take many minutes."""
_LEVEL_LOG_RATIO = 1.2
_MAX_EXPONENT_RATIO = 2.0
"""The steepest level of an erasure may have this multiple of `_LEVEL_LOG_RATIO`."""
_LIKELY_INTENSITY, _MAX_LIKELY_FAULT_COUNT = 0.4, 384
_DECODES_PER_LEVEL = 27
# Relative variances: what a level adds for one particle, and what a run should have.
_BLOCK_LEVEL_VARIANCE, _SINGLE_LEVEL_VARIANCE = 1.5, 0.3
_TARGET_RUN_VARIANCE, _SKEWED_RUN_VARIANCE, _MAX_RUN_VARIANCE = 0.2, 0.5, 1.0
"""The levels' variances multiply, so a run above the second may take up to `MAX_RUN_S`."""
_WEIGHT_S_PER_ARC = _DECODE_S_PER_WORD = 1e-8


class RunSettings(NamedTuple):
    """The sizes of every run of one configuration.

    Attributes:
        start_scale: the noise scale at which failing shots are sampled directly.
        start_failure_count: the number of failing shots to sample there.
        max_start_count: the most shots that are sampled to find them.
        level_factor: the ratio of the scales of consecutive levels, below 1.
        particle_count: the number of failing shots at each level.
        timeline_move_count: the mean moves of each shot's timeline at each level.
        planted_count: the number of shots with a planted path, which may be 0.
        weight_limit: the most that a planted shot counts.
        path_rate: roughly the rate that planted paths find.
        chain_count: the number of shots with a listed chain, which may be 0.
        chain_particle_count: the number of their failing shots that are moved.
        first_chain_limit, chain_limit: the most that such a shot counts, before and after moves.
        single_fault_rate: as in `RunResult`.
    """

    start_scale: float
    start_failure_count: int
    max_start_count: int
    level_factor: float
    particle_count: int
    timeline_move_count: float
    planted_count: int = 0
    weight_limit: float = 0.0
    path_rate: float = 0.0
    chain_count: int = 0
    chain_particle_count: int = 0
    first_chain_limit: float = 0.0
    chain_limit: float = 0.0
    single_fault_rate: float = 0.0

    @property
    def exponent(self) -> float:
        """Roughly the power of the scale with which the failure rate grows."""
        return _LEVEL_LOG_RATIO / (1 - self.level_factor)


NO_FAILURE_SETTINGS = RunSettings(1.0, 1, 1, 0.9, _MIN_PARTICLE_COUNT, 0.0)
"""A small direct sample, for a model whose usual timelines fail at no scale."""


def can_move_single_faults(sampler: Sampler) -> bool:
    """Return whether the decoder is a minimum-weight matching that sees every shot.

    With many likely faults, each move rebuilds most of the matching, so whole shots are faster.
    """
    is_likely = sampler.model.intensities > _LIKELY_INTENSITY
    if (fault_mask := sampler.restriction.fault_mask) is not None:
        is_likely &= fault_mask
    if np.count_nonzero(is_likely) > _MAX_LIKELY_FAULT_COUNT:
        return False
    is_matching = get_decoder_name(sampler.decoder_model) in ("matching", "pymatching")
    return is_matching and sampler.model.node_count > 0 and not sampler.has_postselection


def choose_settings(sampler: Sampler) -> RunSettings | None:
    """Run the pilot for splitting and planted paths. Returns and raises as `choose_splitting`."""
    sampler.restart(_PILOT_KEY)
    if not (settings := choose_splitting(sampler)):
        return None
    count = settings.planted_count
    limit, path_rate = _choose_weight_limit(sampler, count, settings.particle_count)
    return settings._replace(
        planted_count=count if limit else 0, weight_limit=limit, path_rate=path_rate
    )


def choose_splitting(sampler: Sampler) -> RunSettings | None:
    """Return the sizes of a run, or None if no noise scale gives failing shots.

    Raises:
        RefusalError: nearly every shot is discarded, or the decoder is too slow.
    """
    decoder_s = _predict_decoder_seconds(sampler, 1.0)
    _check_run_seconds(sampler, decoder_s * _MIN_PLANTED_COUNT)
    if not (start := _find_start(sampler, decoder_s)):
        return None
    noise, failures, shot_count = start
    exponent = _measure_exponent(sampler, noise, failures)

    fault_count, decoder_s = noise.total + 2, _predict_decoder_seconds(sampler, noise.scale)
    decode_s = decoder_s + DECODE_S_PER_FAULT * fault_count
    level_s, level_variance = _DECODES_PER_LEVEL * decode_s, _BLOCK_LEVEL_VARIANCE
    timeline_moves_s, max_run_s, min_count = level_s / 4, _BLOCK_RUN_S, _MIN_BLOCK_PARTICLE_COUNT
    start_scale, level_factor = noise.scale, 1 - _LEVEL_LOG_RATIO / exponent
    if can_move_single_faults(sampler):
        level_s, level_variance = SINGLE_MOVES_S_PER_FAULT * fault_count, _SINGLE_LEVEL_VARIANCE
        timeline_moves_s, max_run_s, min_count = level_s, _SINGLE_RUN_S, _MIN_PARTICLE_COUNT
        # Near the threshold these moves are slow, and the incremental matching is too.
        start_scale *= math.sqrt(level_factor)
        if start_scale * level_factor * level_factor <= 1:
            start_scale = 1.0
    level_count = compute_log(start_scale) / -compute_log(level_factor)
    particle_s = level_count * level_s + shot_count * decode_s
    variance = level_count * level_variance
    min_count = max(int(variance / _MAX_RUN_VARIANCE), min_count)
    _check_run_seconds(sampler, decoder_s / decode_s * particle_s * min_count)
    if start_scale > 1:
        _check_single_fault_seconds(sampler)
    max_run_s = np.clip(variance / _SKEWED_RUN_VARIANCE * particle_s, max_run_s, MAX_RUN_S)
    run_s = np.clip(variance / _TARGET_RUN_VARIANCE * particle_s, _MIN_RUN_S, max_run_s)
    particle_count = int(max(min(run_s / particle_s, _MAX_PARTICLE_COUNT), min_count))
    weight_s = _WEIGHT_S_PER_ARC * (sampler.planter.arc_count + 1)
    timeline_s = 1e-9 * sampler.timeline_sampler.size + 2e-6
    move_count = min(min(timeline_moves_s, 5e-4) / timeline_s, 32.0)
    if sampler.timeline_sampler.has_retries:  # Few of their moves change the end of a wait.
        move_count = min(5e-4 / timeline_s, 64.0)
    return RunSettings(
        start_scale=start_scale,
        start_failure_count=3 * particle_count // 2,
        max_start_count=32 * shot_count * particle_count,
        level_factor=level_factor,
        particle_count=particle_count,
        timeline_move_count=move_count,
        planted_count=choose_planted_count(max(8 * decode_s, 2 * weight_s)),
    )


def choose_planted_count(shot_s: float) -> int:
    """Return an even number of planted shots for a run, if each takes `shot_s`."""
    return int(np.clip(_MIN_RUN_S / shot_s, _MIN_PLANTED_COUNT, _MAX_PLANTED_COUNT)) // 2 * 2


def predict_shot_seconds(sampler: Sampler, scale: float, defect_count: int) -> float:
    """Return the time to test a shot at `scale` that has `defect_count` more defects."""
    fault_count = scale * math.fsum(np.minimum(sampler.model.intensities, 1)) + defect_count
    row_s = DECODE_S_PER_FAULT * fault_count + _DECODE_S_PER_WORD * len(sampler.model.base_row)
    return _predict_decoder_seconds(sampler, scale, defect_count) + row_s


def _predict_decoder_seconds(sampler: Sampler, scale: float, defect_count: int = 0) -> float:
    """Return the decoder's time for a shot at `scale` that fails, or nearly does."""
    model, intensities = sampler.decoder_model, sampler.model.intensities
    if (fault_mask := sampler.restriction.fault_mask) is not None:
        scaled = scale_intensities(intensities, sampler.model.saturations, scale)
        scale = math.fsum(scaled[fault_mask]) / math.fsum(intensities)
    # Likely faults saturate long before the scale that the rarest ones need.
    scaled_count = model.get("defect_count", np.zeros(1)) * scale
    node_count = len(model["node_detectors"])
    return sampler.predict_decoder_seconds(np.minimum(scaled_count, node_count) + defect_count)


def _check_run_seconds(sampler: Sampler, seconds: float) -> None:
    if seconds > MAX_RUN_S:
        raise RefusalError(
            f'decoder "{get_decoder_name(sampler.decoder_model)}" would take at least '
            f"{seconds:,.0f} s for each run, and the limit is {MAX_RUN_S:g} s; use a faster decoder"
        )


def _check_single_fault_seconds(sampler: Sampler) -> None:
    """Refuse a matcher that would use most of the pilot's time limit on the single faults."""
    cost = estimate_decoder_cost({**sampler.decoder_model, "defect_count": np.ones(1)})
    fault_count = np.count_nonzero(sampler.model.intensities)
    if cost.is_matcher and (seconds := fault_count * cost.shot_s) > _MAX_SINGLE_FAULTS_S:
        raise RefusalError(
            f'decoder "{get_decoder_name(sampler.decoder_model)}" would take {seconds:,.0f} s to '
            f"test each of {fault_count:,} faults, and the limit is {_MAX_SINGLE_FAULTS_S:g} s; "
            'use decoder = "matching" or a smaller circuit'
        )


def _find_start(sampler: Sampler, decoder_s: float) -> tuple[Noise, FaultShots, int] | None:
    """Return the result of `_raise_noise`, and the `shot_count` that it needed."""
    shot_count = min(int(0.02 / (decoder_s + 1e-9)) + 16, _PILOT_SHOT_COUNT)
    if can_move_single_faults(sampler):
        shot_count = _PILOT_SHOT_COUNT
    while (start := _raise_noise(sampler, shot_count)) is None:
        shot_count *= 16
        if not sampler.has_discards:
            return None
        if shot_count > _MAX_PILOT_SHOT_COUNT or shot_count * decoder_s > 1:
            raise RefusalError(
                "either no shot can fail, or nearly every shot is discarded at the noise that "
                "failures need; postselect fewer detectors"
            )
    return *start, shot_count


def _raise_noise(sampler: Sampler, shot_count: int) -> tuple[Noise, FaultShots] | None:
    """Sample at rising scales until enough shots have failed. Returns None if none ever do."""
    noise = sampler.build_noise(1.0)
    intensities = sampler.restriction.get_intensities(sampler.timelines)
    medians = np.median(intensities[:: len(intensities) // _MEDIAN_TIMELINE_COUNT + 1], axis=0)
    sum_medians = functools.partial(_sum_intensities, medians, sampler.model.saturations)
    # Faults that are saturated at scale 1 must not count as progress.
    stop_total = 0.1 * sum_medians(1.0) + 0.9 * sum_medians(1e30)
    # Failures may need a few rare faults, which saturate long after the others.
    usual = np.where(medians > 0, medians, noise.envelope) / sampler.model.saturations
    stop_scale = 9 / usual.min(initial=np.inf, where=usual > 0)
    failures, retry_fault_count, seconds = sampler.draw_shots(noise, 0), 0, 0.0
    while True:
        if shot_count <= _PILOT_SHOT_COUNT and not can_move_single_faults(sampler):
            # A run that starts at this scale decodes at least twice as many shots as this search.
            seconds += shot_count * _predict_decoder_seconds(sampler, noise.scale)
            _check_run_seconds(sampler, 2 * seconds)
        shots = sampler.draw_shots(noise, shot_count)
        is_kept, is_failing = sampler.classify_shots(shots)
        failures = FaultShots.from_parts([failures, shots.select(np.flatnonzero(is_failing))])
        if failures.shot_count >= _PILOT_FAILURE_COUNT:
            return noise, failures
        is_saturated = sum_medians(noise.scale) >= stop_total
        if (is_saturated and noise.scale >= stop_scale) or not is_kept.any():
            return None
        if shot_count > _PILOT_SHOT_COUNT:
            retry_fault_count += len(shots.faults.elements)
            if retry_fault_count > _MAX_RETRY_FAULT_COUNT:
                return None
        is_sparse = noise.total * shot_count < 1
        noise = sampler.build_noise(
            noise.scale * (2.0 if is_sparse else 1.3 if is_saturated else 1.025)
        )


def _sum_intensities(intensities: Array, saturations: Array, scale: float) -> float:
    """A cumulative sum has the same order, and so the same bits, on every machine."""
    return float(np.cumsum(scale_intensities(intensities, saturations, scale))[-1:].sum())


def _measure_exponent(sampler: Sampler, noise: Noise, failures: FaultShots) -> float:
    """Return roughly the power of the scale with which the failure rate grows."""
    count = _PILOT_SHOT_COUNT
    if can_move_single_faults(sampler):  # A run's variance falls with the square of the result.
        shots, count = sampler.draw_shots(noise, _EXPONENT_SHOT_COUNT), _EXPONENT_SHOT_COUNT // 2
        shots = shots.select(np.flatnonzero(sampler.find_failures(shots)))
        failures = FaultShots.from_parts([failures, shots])
    scale, factor = noise.scale, 0.9
    exponent, failures = _thin_failures(sampler, noise, failures, count, (scale, factor))
    envelope = noise.envelope[sampler.model.find_competing_faults()]
    if envelope.max(initial=0) > _LIKELY_INTENSITY:  # The power of an erasure rises as it falls.
        while (scale := scale * factor) > 1 and failures.shot_count:
            factor = max(1 - _LEVEL_LOG_RATIO / 2 / exponent, 0.9)
            power, failures = _thin_failures(sampler, noise, failures, count, (scale, factor))
            exponent = max(exponent, power / _MAX_EXPONENT_RATIO)
    return exponent


def _thin_failures(
    sampler: Sampler, noise: Noise, failures: FaultShots, count: int, step: tuple[float, float]
) -> tuple[float, FaultShots]:
    """Thin `count` copies by `step`: a scale and a factor. Returns the power and the survivors."""
    parents, (scale, factor) = failures.select(np.arange(count) % failures.shot_count), step
    shots = change_shots(sampler.generator, noise, parents, (scale, factor * scale, factor * scale))
    survivors = shots.select(np.flatnonzero(sampler.find_failures(shots)))
    fraction = (survivors.shot_count + 1) / (count + 1)
    return max(compute_log(fraction) / compute_log(factor), 3.0), survivors


def _choose_weight_limit(
    sampler: Sampler, planted_count: int, particle_count: int
) -> tuple[float, float]:
    """Return `weight_limit` and `path_rate`. Both are 0 if planting gives no failures."""
    if not sampler.planter.has_paths:
        return 0.0, 0.0
    weights = -np.sort(-sampler.sample_planted_failures(sampler.planter, 2 * planted_count).weights)
    weights = weights[weights > 0][1:]  # The largest is erratic.
    if not len(weights):
        return 0.0, 0.0
    limit = float(weights[min(4 * particle_count, len(weights) // 2)])
    path_rate = math.fsum(weights) / (2 * planted_count)
    while limit < _MIN_LIMIT_FACTOR * path_rate:
        limit *= LIMIT_RATIO
    return limit, path_rate
