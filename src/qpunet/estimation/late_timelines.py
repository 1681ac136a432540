"""Finds the faults that depend on rarely late pairs, and samples the timelines with such a pair."""

import math
from collections.abc import Iterator

import numpy as np

from qpunet.arrays import Array
from qpunet.engine.timeline_format import LANE_COUNT
from qpunet.errors import RefusalError
from qpunet.estimation.random_numbers import compute_log, resample_indices
from qpunet.estimation.sampler import Sampler
from qpunet.estimation.stretched_waits import LEVEL_COUNT, StretchedWaits
from qpunet.estimation.timelines import Timelines

_GROUP_COUNT = 7
_PROBED_LEVELS = (1, 3, 6, 10)
"""The shifted levels at which the pilot looks for unusual waits."""
_MIN_SHIFTED_GAIN = 100.0
"""With less, timelines too rare to be sampled (1e-3) have under a tenth of the failure rate."""
_THRESHOLD_SPREADS = 4
"""An exponential wait exceeds its median by this many spreads with a probability of 1e-7."""
_MIN_LOG_GAIN, _THRESHOLD_LOG_GAIN = 3.0, 0.5
"""The logarithms of the factors by which a late pair must be able to raise the failure rate, and
by which it does so at the threshold."""
_SATURATED_INTENSITY = 2.0
_PARTICLE_WORK, _MAX_PARTICLE_COUNT = 1 << 20, 1024
_MOVE_COUNT, _RETRY_MOVE_COUNT = 8, 24
_RESAMPLING_SHARE = 0.6
_LEVEL_RATIO = 0.4
"""The probability falls by at least this factor between the levels that runs use."""


def choose_thresholds(
    sampler: Sampler, draws: Array | None, exponent: float, *, is_shifted: bool
) -> Array:
    """Return `LatenessTest` thresholds for the faults that its low levels raise unusually.

    Args:
        draws: those of the timelines that count as usual, or None for independent ones.
        exponent: the power of the noise with which the failure rate grows.
        is_shifted: as in `LatenessTest`.
    """
    timeline_sampler = sampler.timeline_sampler
    waits = StretchedWaits(timeline_sampler.program, timeline_sampler.wait_terms)
    statistics = np.empty((_GROUP_COUNT, 2, 2, len(waits.faults)), np.float32)
    for group, rows in enumerate(statistics):
        if draws is None:
            group_draws = timeline_sampler.sample_draws(sampler.generator, LANE_COUNT)
        else:
            group_draws = draws[(group + _GROUP_COUNT * np.arange(LANE_COUNT)) % len(draws)]
        for row, level in zip(rows, (LEVEL_COUNT, 1), strict=True):
            first_draws = timeline_sampler.arrange_lanes(group_draws)
            values = np.sort(waits.compute_intensities(level, group, first_draws))
            row[:] = values[:, LANE_COUNT // 2], values[:, -1] - values[:, LANE_COUNT // 2]
    (medians, spreads), (_, stretched_spreads) = np.median(statistics, axis=0)
    means = sampler.model.intensities[waits.faults]
    margins = _THRESHOLD_SPREADS * spreads + _THRESHOLD_LOG_GAIN * means / exponent
    increases = stretched_spreads / LEVEL_COUNT / means
    if is_shifted:
        min_increases = 2 * margins + _MIN_LOG_GAIN * means / exponent
        increases = _measure_shifted_increases(sampler, waits, medians, min_increases) / means
    is_raised = increases > margins / means + _MIN_LOG_GAIN / exponent
    # The usual timelines suffice for a small increase that several of them have.
    is_usual = (statistics[:, 0].sum(axis=1) > medians + margins).sum(axis=0) > 1
    is_raised &= (medians < _SATURATED_INTENSITY) & ~(is_usual & (increases < 1))
    largest = np.sort(increases[is_raised])[-math.ceil(exponent) :]
    thresholds = np.full(len(sampler.model.intensities), np.inf, np.float32)
    if math.fsum(compute_log(1 + increase) for increase in largest) > _MIN_LOG_GAIN:
        thresholds[waits.faults[is_raised]] = (medians + margins)[is_raised]
    return thresholds


def _measure_shifted_increases(
    sampler: Sampler, waits: StretchedWaits, medians: Array, min_increases: Array
) -> Array:
    """Return the most that a shift adds to each fault's intensity, or to its median if larger.

    Only increases above `min_increases` count, in timelines that they make far likelier to fail.
    """
    timeline_sampler, increases = sampler.timeline_sampler, np.zeros_like(medians)
    planter, means = sampler.planter, sampler.model.intensities
    min_bounds = _MIN_SHIFTED_GAIN * planter.compute_path_bounds(means)
    for key in range(4 * _get_particle_count(sampler) // LANE_COUNT):
        draws = timeline_sampler.sample_draws(sampler.generator, LANE_COUNT)
        first_draws = timeline_sampler.arrange_lanes(draws)
        real = np.maximum(
            waits.compute_intensities(LEVEL_COUNT, key, first_draws), medians[:, None]
        )
        for level in _PROBED_LEVELS:
            shifted = waits.compute_intensities(level, key, first_draws, is_shifted=True)
            is_raised = shifted - real > min_increases[:, None]
            added = (shifted - real) * is_raised
            # Binary exponents rank the lanes by their total gain, identically on every machine.
            lane = np.frexp(1 + added / means[waits.faults, None])[1].sum(axis=0).argmax()
            intensities = means.copy()
            intensities[waits.faults] += added[:, lane]
            if planter.has_paths:
                is_significant = planter.compute_path_bounds(intensities) > min_bounds
            else:
                is_significant = intensities > _MIN_SHIFTED_GAIN * means
            if is_significant.any():
                increases = np.maximum(increases, added[:, lane])
    return increases


def choose_levels(sampler: Sampler, test_index: int, min_probability: float) -> list[int]:
    """Return a subset of the levels of a test that has all, or none if lateness is negligible.

    Raises:
        RefusalError: the real level was not reached, and may be likelier than `min_probability`.
    """
    levels, probability, last_probability, common_level, level = [], 1.0, 1.0, 0, 0
    for level, (_, probability) in enumerate(_iterate_levels(sampler, test_index), 1):
        if probability < min_probability:
            return []
        if probability > 0.5:
            common_level = level
        if probability < _LEVEL_RATIO * last_probability or level == LEVEL_COUNT:
            levels.append(level)
            last_probability = probability
    if level == LEVEL_COUNT:
        return levels
    # No timeline passed the next level, and the tail of a wait falls at least exponentially.
    log_bound = compute_log(3 * probability / _get_particle_count(sampler))
    if not sampler.timeline_sampler.tests[test_index].is_shifted:
        log_bound *= (LEVEL_COUNT - common_level) / (level + 1 - common_level)
    if log_bound > compute_log(min_probability):
        raise RefusalError(
            "some qubits wait only for a rarely late pair or after rarely early ones, which may "
            f"cause most failures; such shots have a probability below {probability:.0e} and "
            "could not be sampled"
        )
    return []


def sample_late_timelines(sampler: Sampler, test_index: int) -> tuple[Timelines, float] | None:
    """Return late timelines and an unbiased estimate of their probability, or None for 0."""
    level_count = len(sampler.timeline_sampler.tests[test_index].levels)
    for count, result in enumerate(_iterate_levels(sampler, test_index), 1):
        if count == level_count:
            return result
    return None


def _get_particle_count(sampler: Sampler) -> int:
    return min(
        max(_PARTICLE_WORK // sampler.timeline_sampler.size, LANE_COUNT), _MAX_PARTICLE_COUNT
    )


def _iterate_levels(sampler: Sampler, test_index: int) -> Iterator[tuple[Timelines, float]]:
    """Subset simulation: yield the population and the probability of passing each level.

    After the last level, the whole population is late.
    """
    generator, timeline_sampler = sampler.generator, sampler.timeline_sampler
    count, probability = _get_particle_count(sampler), 1.0
    timelines = timeline_sampler.draw_timelines(generator, count)
    level_count = len(timeline_sampler.tests[test_index].levels)
    proposals = [timeline_sampler.propose_timelines]
    if timeline_sampler.tests[test_index].is_shifted:
        proposals.append(timeline_sampler.redraw_remainders)
    proposals *= _RETRY_MOVE_COUNT if timeline_sampler.has_retries else _MOVE_COUNT
    for index in range(level_count):
        is_passing = timelines.level_counts[:, test_index] > index
        if not (share := int(is_passing.sum()) / count):
            return
        if share < _RESAMPLING_SHARE or index + 1 == level_count:
            probability, share = probability * share, 1.0
            timelines = timelines.select(resample_indices(generator, is_passing, count))
            for propose in proposals:
                moved = propose(generator, timelines)
                timelines.copy_rows(moved.level_counts[:, test_index] > index, moved)
        yield timelines, probability * share
