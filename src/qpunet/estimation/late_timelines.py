"""Finds the faults that depend on rarely late pairs, and samples the timelines with such a pair."""

import itertools
import math
from collections.abc import Iterator

import numpy as np

from qpunet.arrays import Array
from qpunet.engine.timeline_format import LANE_COUNT
from qpunet.error_model.graphs import label_components
from qpunet.errors import RefusalError
from qpunet.estimation.random_numbers import compute_log, resample_indices
from qpunet.estimation.sampler import Sampler
from qpunet.estimation.stretched_waits import (
    LATE_SCORE,
    LEVEL_COUNT,
    MAX_DRAW,
    LatenessRule,
    LatenessTest,
    LevelKind,
    StretchedWaits,
)
from qpunet.estimation.timelines import Timelines

PILOT_ATTEMPT_COUNT = 12
"""A small population can have no timeline that passes a level by chance."""
_GROUP_COUNT = 7
_PROBED_LEVELS = (1, 3, 6, 10)
"""The levels at which the pilot looks for unusual waits, unless they are stretched."""
_MIN_SHIFTED_GAIN = 100.0
"""With less, timelines too rare to be sampled (1e-3) have under a tenth of the failure rate."""
_THRESHOLD_SPREADS = 4
"""An exponential wait exceeds its median by this many spreads with a probability of 1e-7."""
_MIN_LOG_GAIN, _THRESHOLD_LOG_GAIN = 3.0, 0.5
"""The logarithms of the factors by which a late pair must be able to raise the failure rate, and
by which it does so at the threshold."""
_MAX_WAIT_SPREADS = 10
"""An exponential wait exceeds its median by this many spreads with a probability of 1e-18."""
_SMALL_PATH_GAIN = 3.0
_SATURATED_INTENSITY = 2.0
_FINAL_SEARCH_STEP_COUNT, _MEDIAN_DRAW = 3, 0.7
_PARTICLE_WORK, _MAX_PARTICLE_COUNT = 1 << 20, 1024
_MOVE_COUNT, _RETRY_MOVE_COUNT = 8, 24
_RESAMPLING_SHARE = 0.6
_LEVEL_RATIO = 0.4
"""The probability falls by at least this factor between the levels that runs use."""


def choose_thresholds(
    sampler: Sampler,
    waits: StretchedWaits,
    draws: Array | None,
    exponent: float,
    kind: LevelKind,
    *,
    min_probability: float,
) -> Array:
    """Return `LatenessTest` thresholds for the faults that its low levels raise unusually.

    Args:
        draws: those of the timelines that count as usual, or None for independent ones.
        exponent: the power of the noise with which the failure rate grows.
        min_probability: rarer timelines are negligible.
    """
    timeline_sampler = sampler.timeline_sampler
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
    if kind != LevelKind.STRETCHED:
        min_increases = 2 * margins + _MIN_LOG_GAIN * means / exponent
        increases = (
            _measure_shifted_increases(
                sampler, waits, medians, min_increases, kind, min_probability=min_probability
            )
            / means
        )
    is_raised = increases > margins / means + _MIN_LOG_GAIN / exponent
    # The usual timelines suffice for a small increase that several of them have.
    is_usual = (statistics[:, 0].sum(axis=1) > medians + margins).sum(axis=0) > 1
    is_raised &= (medians < _SATURATED_INTENSITY) & ~(is_usual & (increases < 1))
    largest = np.sort(increases[is_raised])[-math.ceil(exponent) :]
    thresholds = np.full(len(sampler.model.intensities), np.inf, np.float32)
    log_gain = math.fsum(compute_log(1 + increase) for increase in largest)
    intensities = sampler.model.intensities.copy()
    intensities[waits.faults] += _MAX_WAIT_SPREADS * increases * means * is_raised
    if log_gain > _MIN_LOG_GAIN and not _has_small_path_gain(sampler, intensities):
        thresholds[waits.faults[is_raised]] = (medians + margins)[is_raised]
    return thresholds


def _find_unbounded_faults(sampler: Sampler) -> Array:
    """Return a mask of the faults of codes with an observable, but without planted paths.

    A fault that shares a detector with a planted path belongs to the code of that path.
    """
    model = sampler.model
    nodes = model.list_bits(0, model.detector_stop)
    path_faults = sampler.planter.list_path_faults()
    is_path_node = np.isin(nodes.elements, nodes.select(path_faults).elements)
    is_outside, rows = np.ones(nodes.set_count, bool), nodes.list_rows()
    is_outside[path_faults] = is_outside[rows[is_path_node]] = False
    components = label_components(nodes.select(np.flatnonzero(is_outside)), model.detector_stop)
    observables = model.list_bits(model.observable_start, 64 * len(model.base_row))
    is_unbounded: Array = is_outside & (observables.sizes > 0)
    labels = components[nodes.elements]
    is_unbounded[rows[np.isin(labels, labels[is_unbounded[rows]])]] = True
    return is_unbounded


def _has_small_path_gain(sampler: Sampler, intensities: Array) -> bool:
    """Return whether `intensities` raise some logical paths, but those of no length much."""
    if not sampler.planter.has_paths:
        return False
    if (intensities > sampler.model.intensities)[_find_unbounded_faults(sampler)].any():
        return False
    bounds = sampler.planter.compute_path_bounds(intensities)
    usual_bounds = sampler.planter.compute_path_bounds(sampler.model.intensities)
    return bool((bounds > usual_bounds).any() and (bounds <= _SMALL_PATH_GAIN * usual_bounds).all())


def _measure_shifted_increases(
    sampler: Sampler,
    waits: StretchedWaits,
    medians: Array,
    min_increases: Array,
    kind: LevelKind,
    *,
    min_probability: float,
) -> Array:
    """Return the most that a level adds to each fault's intensity, or to its median if larger.

    Only increases above `min_increases` count, in timelines that they make far likelier to fail.
    """
    timeline_sampler, increases = sampler.timeline_sampler, np.zeros_like(medians)
    planter, means = sampler.planter, sampler.model.intensities
    min_bounds = _MIN_SHIFTED_GAIN * planter.compute_path_bounds(means)
    is_unbounded = _find_unbounded_faults(sampler) if planter.has_paths else True
    lane_count = LANE_COUNT if kind == LevelKind.SCALED else 4 * _get_particle_count(sampler)
    for key in range(lane_count // LANE_COUNT):
        draws = timeline_sampler.sample_draws(sampler.generator, LANE_COUNT)
        first_draws = timeline_sampler.arrange_lanes(draws)
        real = np.maximum(
            waits.compute_intensities(LEVEL_COUNT, key, first_draws), medians[:, None]
        )
        for level in _PROBED_LEVELS:
            if kind == LevelKind.SCALED:
                limits = real + min_increases[:, None]
                shifted = _search_retries(
                    sampler, waits, first_draws, level, limits, min_probability=min_probability
                )
            else:
                shifted = waits.compute_intensities(level, key, first_draws, kind)
            is_raised = shifted - real > min_increases[:, None]
            if kind == LevelKind.EXPIRING and is_raised.any():
                stretched = waits.compute_intensities(level, key, first_draws) * level / LEVEL_COUNT
                is_raised &= shifted - stretched > min_increases[:, None]
            if not is_raised.any():
                continue
            added = (shifted - real) * is_raised
            lane = _find_worst_lane(added, means[waits.faults])
            intensities = means.copy()
            intensities[waits.faults] += added[:, lane]
            if not (
                (is_unbounded & (intensities > _MIN_SHIFTED_GAIN * means)).any()
                or (
                    planter.has_paths
                    and (planter.compute_path_bounds(intensities) > min_bounds).any()
                )
            ):
                continue
            increases = np.maximum(increases, added[:, lane])
            if kind == LevelKind.SCALED:  # The search keeps only a few of many similar requests.
                added = waits.compute_intensities(1, key, first_draws, kind) - real
                increases = np.maximum(increases, added.max(axis=1))
    return increases


def _find_worst_lane(added: Array, means: Array) -> int:
    """Binary exponents rank the lanes by their total gain, identically on every machine."""
    return int(np.frexp(1 + added / means[:, None])[1].sum(axis=0).argmax())


def _search_retries(
    sampler: Sampler,
    waits: StretchedWaits,
    first_draws: Array,
    level: int,
    limits: Array,
    *,
    min_probability: float,
) -> Array:
    """Return the intensities of timelines that exceed `limits` most, among those likely enough.

    A scaled level retries every pair, which is too improbable to matter. So each step keeps the
    worst of random halves of what it adds to the draws.
    """
    means, added = (
        sampler.model.intensities[waits.faults],
        waits.scale_draws(first_draws, level) - first_draws,
    )
    # The first term allows for the choice of two requests.
    budget = 2 * compute_log(len(first_draws) + 1.0) - compute_log(min_probability)
    total, remaining_count = math.fsum(added[..., 0].ravel()), _FINAL_SEARCH_STEP_COUNT
    while remaining_count:
        total = max(total / 2, budget)
        remaining_count -= total == budget
        samples = sampler.timeline_sampler.sample_draws(sampler.generator, LANE_COUNT)
        added = added * (samples.reshape(first_draws.shape) < _MEDIAN_DRAW)
        added *= total / np.maximum(added.sum(axis=(0, 1)), 1)
        intensities = waits.compute_intensities(
            LEVEL_COUNT, 0, np.minimum(first_draws + added, MAX_DRAW)
        )
        added = added[..., _find_worst_lane(np.maximum(intensities - limits, 0), means), None]
    return intensities


def choose_joint_rule(sampler: Sampler, test: LatenessTest, draws: Array) -> LatenessRule | None:
    """Return a rule that needs more late pairs at once than 90% of `draws` have, if possible.

    The faults that exceed their thresholds together share a score of just below `LATE_SCORE`.
    """
    parts = []
    for start in range(0, len(draws), LANE_COUNT):
        first_draws = sampler.timeline_sampler.arrange_lanes(draws[start : start + LANE_COUNT])
        is_raised = test.find_raised_faults(LEVEL_COUNT, start, first_draws)
        parts.append(is_raised * is_raised.sum(axis=0))
    sizes = np.sort(np.hstack(parts))
    counts = sizes[np.arange(len(sizes)), -1 - np.count_nonzero(sizes, axis=1) // 10]
    scores = np.zeros_like(test.rule.scores)
    scores[test.waits.faults] = (LATE_SCORE - 1) // np.where(counts, counts, max(counts.max(), 1))
    return test.rule._replace(scores=scores) if scores.sum() >= LATE_SCORE else None


def choose_levels(sampler: Sampler, test_index: int, min_probability: float) -> list[int]:
    """Return a subset of the levels of a test that has all, or none if lateness is negligible.

    Raises:
        RefusalError: the real level was not reached, and may be likelier than `min_probability`.
    """
    levels, probability, last_probability, common_level, level = [], 1.0, 1.0, 0, 0
    count = _get_particle_count(sampler)
    for _ in range(PILOT_ATTEMPT_COUNT):
        results = _iterate_levels(sampler, test_index, count)
        if first_results := [*itertools.islice(results, 1)]:
            break
    for level, (_, probability) in enumerate(itertools.chain(first_results, results), 1):
        if probability < min_probability:
            return []
        if probability > 0.5:
            common_level = level
        if probability < _LEVEL_RATIO * last_probability or level == LEVEL_COUNT:
            levels.append(level)
            last_probability = probability
    if level == LEVEL_COUNT:
        return levels
    test = sampler.timeline_sampler.tests[test_index]
    if not level and test.rule.scores.max() < LATE_SCORE:
        return []  # The waits exclude each other.
    # No timeline passed the next level, and the tail of a wait falls at least exponentially.
    log_bound = compute_log(3 * probability / count)
    if test.kind == LevelKind.STRETCHED:
        log_bound *= (LEVEL_COUNT - common_level) / (level + 1 - common_level)
    if log_bound > compute_log(min_probability):
        raise RefusalError(
            "some qubits wait only for a rarely late pair or after rarely early ones, which may "
            f"cause most failures; such shots have a probability below {probability:.0e} and "
            "could not be sampled"
        )
    return []


def sample_late_timelines(
    sampler: Sampler, test_index: int, *, is_minor: bool = False
) -> tuple[Timelines, float] | None:
    """Return late timelines and an unbiased estimate of their probability, or None for 0.

    Args:
        is_minor: whether they have so little of the rate that a small population suffices.
    """
    count = LANE_COUNT if is_minor else _get_particle_count(sampler)
    level_count = len(sampler.timeline_sampler.tests[test_index].levels)
    results = itertools.islice(_iterate_levels(sampler, test_index, count), level_count - 1, None)
    result, sampler.timeline_sampler.counted_test = next(results, None), None
    return result


def _get_particle_count(sampler: Sampler) -> int:
    return min(
        max(_PARTICLE_WORK // sampler.timeline_sampler.size, LANE_COUNT), _MAX_PARTICLE_COUNT
    )


def _iterate_levels(
    sampler: Sampler, test_index: int, count: int
) -> Iterator[tuple[Timelines, float]]:
    """Subset simulation: yield the population and the probability of passing each level.

    After the last level, the whole population is late.
    """
    generator, timeline_sampler = sampler.generator, sampler.timeline_sampler
    probability = 1.0
    timeline_sampler.counted_test = timeline_sampler.tests[test_index]
    timelines = timeline_sampler.draw_timelines(generator, count)
    level_count = len(timeline_sampler.tests[test_index].levels)
    proposals = [timeline_sampler.propose_timelines]
    if timeline_sampler.tests[test_index].kind == LevelKind.SHIFTED:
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
