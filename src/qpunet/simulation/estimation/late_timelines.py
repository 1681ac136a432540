"""Finds the faults that depend on rarely late pairs, and samples the timelines with such a pair."""

import itertools
import math
from collections.abc import Callable, Iterator

import numpy as np

from qpunet.simulation.engine.timeline_format import LANE_COUNT
from qpunet.simulation.error_model.graphs import label_components, list_edge_ends
from qpunet.simulation.estimation.fault_model import FaultModel
from qpunet.simulation.estimation.path_graph import find_logical_faults
from qpunet.simulation.estimation.random_numbers import compute_log, resample_indices
from qpunet.simulation.estimation.sampler import Sampler
from qpunet.simulation.estimation.shots import draw_shots
from qpunet.simulation.estimation.stretched_waits import (
    LATE_SCORE,
    LEVEL_COUNT,
    MAX_DRAW,
    LatenessRule,
    LatenessTest,
    LevelKind,
    StretchedWaits,
    list_raised_rows,
)
from qpunet.simulation.estimation.timelines import Timelines
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

PILOT_ATTEMPT_COUNT = 12
"""A small population can have no timeline that passes a level by chance."""
NEGLIGIBLE_SHARE = 1e-3
"""A stratum or mode with less of the rate, or of `RATE_FLOOR`, gets no splitting."""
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
_TAIL_FACTOR = 8.0
"""Takes the largest of `LANE_COUNT` draws to about `MAX_DRAW`."""
_MAX_UNSAMPLED_SHARE = 0.01
"""Timelines that cannot be sampled need no stratum if they have at most this share of the rate."""
_BOUND_FAILURE_COUNT, _BOUND_SHOT_COUNT = 16, 4096
_SMALL_PATH_GAIN = 3.0
_MAX_BOUNDED_INCREASE = 0.01
"""Planted paths have no detours, which are not negligible along faults that gain more intensity."""
_SATURATED_INTENSITY = 2.0
_FINAL_SEARCH_STEP_COUNT, _MEDIAN_DRAW = 3, 0.7
_PARTICLE_WORK, _MAX_PARTICLE_COUNT = 1 << 20, 1024
_MOVE_COUNT, _RETRY_MOVE_COUNT = 8, 24
_LARGE_POPULATION_FACTOR, _NEGLIGIBLE_PILOT_COUNT = 16, 3
_FIRST_SURVIVOR_COUNT, _MAX_FIRST_DRAW_COUNT = 8, 32
"""A large population is drawn up to the latter number of times, until the former pass a level."""
_RESAMPLING_SHARE, _STEEP_SHARE = 0.6, 0.02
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
    other_intensities: Array | None = None,
) -> Array:
    """Return `LatenessTest` thresholds for the faults that its low levels raise unusually.

    Args:
        draws: those of the timelines that count as usual, or None for independent ones.
        exponent: the power of the noise with which the failure rate grows.
        min_probability: rarer timelines are negligible.
        other_intensities: by fault, those that waits with other causes reach.
    """
    timeline_sampler = sampler.timeline_sampler
    statistics = np.zeros((_GROUP_COUNT, 3, 2, len(waits.faults)), np.float32)
    for group, rows in enumerate(statistics):
        if draws is None:
            group_draws = timeline_sampler.sample_draws(sampler.generator, LANE_COUNT)
        else:
            group_draws = draws[(group + _GROUP_COUNT * np.arange(LANE_COUNT)) % len(draws)]
        first_draws = timeline_sampler.arrange_lanes(group_draws)
        probes = [(LEVEL_COUNT, first_draws)]
        if kind == LevelKind.STRETCHED:
            tail_draws = _TAIL_FACTOR * waits.multiply_retry_draws(first_draws, 1 / _TAIL_FACTOR)
            probes += [(1, first_draws), (1, np.minimum(tail_draws, MAX_DRAW))]
        for row, (level, probe_draws) in zip(rows, probes, strict=False):
            (values := waits.compute_intensities(level, group, probe_draws)).sort()
            row[:] = values[:, LANE_COUNT // 2], values[:, -1] - values[:, LANE_COUNT // 2]
    (medians, spreads), (_, stretched_spreads), (_, tail_spreads) = np.median(statistics, axis=0)
    # A slower link with a fixed time hides the spread of the usual draws.
    is_hidden = tail_spreads > 4 * _TAIL_FACTOR * stretched_spreads
    stretched_spreads[is_hidden] = tail_spreads[is_hidden] / _TAIL_FACTOR
    means = sampler.model.intensities[waits.faults]
    margins = _THRESHOLD_SPREADS * spreads + _THRESHOLD_LOG_GAIN * means / exponent
    increases = stretched_spreads / LEVEL_COUNT / means
    if kind != LevelKind.STRETCHED:
        min_increases = 2 * margins + _MIN_LOG_GAIN * means / exponent
        increases = (
            _measure_shifted_increases(
                sampler,
                waits,
                medians,
                min_increases,
                kind,
                exponent=exponent,
                min_probability=min_probability,
            )
            / means
        )
    is_raised = increases > margins / means + _MIN_LOG_GAIN / exponent
    # The usual timelines suffice for a small increase that several of them have.
    is_usual = (statistics[:, 0].sum(axis=1) > medians + margins).sum(axis=0) > 1
    is_raised &= (medians < _SATURATED_INTENSITY) & ~(is_usual & (increases < 1))
    thresholds = np.full(len(sampler.model.intensities), np.inf, np.float32)
    log_gain = _compute_log_gain(increases[is_raised], exponent)
    intensities = sampler.model.intensities.copy()
    intensities[waits.faults] += _MAX_WAIT_SPREADS * increases * means * is_raised
    if log_gain > _MIN_LOG_GAIN and not _has_small_path_gain(
        sampler, intensities, other_intensities
    ):
        thresholds[waits.faults[is_raised]] = (medians + margins)[is_raised]
    return thresholds


def _compute_log_gain(increases: Array, exponent: float) -> float:
    """Return the logarithm of the gain of a failure whose faults have the largest `increases`."""
    largest = np.sort(increases)[-math.ceil(exponent) :]
    return math.fsum(compute_log(1 + increase) for increase in largest)


def _find_unbounded_faults(sampler: Sampler) -> Array:
    """Return a mask of the faults whose effect the bounds of planted paths do not show.

    These are the hyperedges, each edge of an observable's graph that is on no planted path, and
    the faults that are connected to them without a detector of a planted path.
    """
    model = sampler.model
    nodes = model.list_bits(0, model.detector_stop)
    path_faults = sampler.planter.list_path_faults()
    is_path_node = np.isin(nodes.elements, nodes.select(path_faults).elements)
    is_outside, rows = np.ones(nodes.set_count, bool), nodes.list_rows()
    is_outside[path_faults] = is_outside[rows[is_path_node]] = False
    components = label_components(nodes.select(np.flatnonzero(is_outside)), model.detector_stop)
    observables = model.list_bits(model.observable_start, 64 * len(model.base_row))
    is_logical = (observables.sizes > 0) | find_logical_faults(model)
    is_unbounded: Array = (is_outside & is_logical) | _find_hyperedges(model)
    labels = components[nodes.elements]
    is_unbounded[rows[np.isin(labels, labels[is_unbounded[rows]])]] = True
    is_logical[path_faults] = False
    is_unbounded |= is_logical
    return is_unbounded


def _find_hyperedges(model: FaultModel) -> Array:
    """Return a mask of the faults that are more than one edge in each component of the edges."""
    nodes, stop = model.list_bits(0, model.detector_stop), model.detector_stop
    components = model.label_edge_components()
    keys = nodes.list_rows().astype(np.int64) * stop + components[nodes.elements]
    part_keys, sizes = np.unique(keys, return_counts=True)
    parts = SetTable.from_sizes(sizes, nodes.elements[np.argsort(keys, kind="stable")])
    ends, faults = list_edge_ends(parts), part_keys // stop
    edges = ends[0] << 32 | ends[1]
    is_edge = (sizes <= 2) & np.isin(edges, edges[nodes.sizes[faults] <= 2])
    return np.bincount(faults[~is_edge], minlength=nodes.set_count) > 0


def _bound_failure_rate(sampler: Sampler, intensities: Array) -> float:
    """Return roughly an upper bound on the failure rate with `intensities`, from a small sample."""
    noise = sampler.build_noise(
        1.0,
        sampler.timelines._replace(
            intensities=np.minimum(intensities, _SATURATED_INTENSITY, dtype=np.float32)[None]
        ),
    )
    failure_count = shot_count = 0
    while failure_count < _BOUND_FAILURE_COUNT and shot_count < _BOUND_SHOT_COUNT:
        shots = draw_shots(sampler.generator, noise, np.zeros(LANE_COUNT, np.int64))
        failure_count += int(sampler.find_failures(shots).sum())
        shot_count += LANE_COUNT
    return (failure_count + 3) / shot_count


def _compute_max_increases(sampler: Sampler, test: LatenessTest) -> Array:
    """Return what the longest waits of one cause add to the intensities of `test.waits.faults`."""
    waits = test.waits
    timeline_sampler, added = sampler.timeline_sampler, 2 * test.rule.thresholds[waits.faults]
    for group in range(_GROUP_COUNT):
        draws = timeline_sampler.sample_draws(sampler.generator, LANE_COUNT)
        first_draws = timeline_sampler.arrange_lanes(draws)
        probes = [(int(LEVEL_COUNT / _TAIL_FACTOR), LevelKind.MULTIPLIED)]
        if test.kind not in (LevelKind.STRETCHED, LevelKind.MULTIPLIED):
            probes += [(level, test.kind) for level in _PROBED_LEVELS]
        # Larger draws do not lengthen a wait that consists of many expired pairs.
        stretched = waits.compute_intensities(1, group, first_draws) * _TAIL_FACTOR / LEVEL_COUNT
        added = np.maximum(added, stretched.max(axis=1))
        for level, kind in probes:
            values = waits.compute_intensities(level, group, first_draws, kind)
            added = np.maximum(added, values.max(axis=1))
    return np.asarray(added)


def compute_minor_probability(sampler: Sampler, test: LatenessTest, rate: float) -> float:
    """Return the probability below which the late timelines of `test` hardly affect `rate`.

    It assumes the longest waits on all of the faults of the test and its conditions at once.
    """
    planter, means, causes = sampler.planter, sampler.model.intensities, test.list_causes()
    intensities, faults = means.copy(), np.hstack([cause.waits.faults for cause in causes])
    for cause in causes:
        intensities[cause.waits.faults] += _compute_max_increases(sampler, cause)
    failure_rate = _bound_failure_rate(sampler, intensities)
    probability = _MAX_UNSAMPLED_SHARE * rate / failure_rate
    # Sampled failures take precedence, because the bounds lack the paths that are not planted.
    is_measured = failure_rate > _BOUND_FAILURE_COUNT / _BOUND_SHOT_COUNT
    if is_measured or not planter.has_paths or _find_unbounded_faults(sampler)[faults].any():
        return probability
    usual_bounds, bounds = map(planter.compute_path_bounds, (means, intensities))
    ratios = usual_bounds[bounds > 0] / bounds[bounds > 0]
    return max(probability, _MAX_UNSAMPLED_SHARE * float(ratios.min(initial=1.0)))


def _has_small_path_gain(
    sampler: Sampler, intensities: Array, other_intensities: Array | None = None
) -> bool:
    """Return whether `intensities` raise some logical paths, but those of no length much.

    A path that is minor in the usual timelines can be the likeliest with `other_intensities`.
    """
    if not sampler.planter.has_paths:
        return False
    if (intensities > sampler.model.intensities)[_find_unbounded_faults(sampler)].any():
        return False
    if other_intensities is not None:
        bounds = sampler.planter.compute_path_bounds(np.maximum(intensities, other_intensities))
        if (
            bounds > _SMALL_PATH_GAIN * sampler.planter.compute_path_bounds(other_intensities)
        ).any():
            return False
    bounds = sampler.planter.compute_path_bounds(intensities)
    usual_bounds = sampler.planter.compute_path_bounds(sampler.model.intensities)
    if not (bounds > usual_bounds).any():
        bounds = sampler.planter.compute_path_bounds(_raise_supersets(sampler.model, intensities))
    return bool((bounds > usual_bounds).any() and (bounds <= _SMALL_PATH_GAIN * usual_bounds).all())


def _raise_supersets(model: FaultModel, intensities: Array) -> Array:
    """Add each fault's increase in `intensities` to every fault that has all of its detectors.

    A fault of the other basis is on no logical path, but a correlated decoder can take it for a Y
    error. That does less harm than the Y error itself.
    """
    increases, nodes = intensities - model.intensities, model.list_bits(0, model.detector_stop)
    raised, matrix = np.flatnonzero(increases > 0), nodes.to_matrix(model.detector_stop)
    overlaps = (matrix[raised].astype(np.int32) @ matrix.T).tocoo()
    is_superset = overlaps.data == nodes.sizes[raised[overlaps.row]]
    added = increases[raised[overlaps.row]] * is_superset
    supersets: Array = model.intensities + np.bincount(overlaps.col, added, len(increases))
    return supersets


def _measure_shifted_increases(
    sampler: Sampler,
    waits: StretchedWaits,
    medians: Array,
    min_increases: Array,
    kind: LevelKind,
    *,
    exponent: float,
    min_probability: float,
) -> Array:
    """Return the most that a level adds to each fault's intensity, or to its median if larger.

    Only increases above `min_increases` count, in timelines that they make far likelier to fail.
    """
    timeline_sampler, increases = sampler.timeline_sampler, np.zeros_like(medians)
    planter, means = sampler.planter, sampler.model.intensities
    min_bounds = _MIN_SHIFTED_GAIN * planter.compute_path_bounds(means)
    min_failure_rate = _MIN_SHIFTED_GAIN * min_probability / NEGLIGIBLE_SHARE
    is_unbounded = _find_unbounded_faults(sampler) if planter.has_paths else True
    max_bounded_intensities = np.where(is_unbounded, means, means + _MAX_BOUNDED_INCREASE)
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
            rows = list_raised_rows(shifted, real, min_increases)
            shifted, row_limits = shifted[rows], min_increases[rows, None]
            is_raised = shifted - real[rows] > row_limits
            if kind == LevelKind.EXPIRING and len(rows):
                stretched = waits.compute_intensities(level, key, first_draws) * level / LEVEL_COUNT
                is_raised &= shifted - stretched[rows] > row_limits
            if not is_raised.any():
                continue
            added = (shifted - real[rows]) * is_raised
            added = added[:, _find_worst_lane(added, means[waits.faults[rows]])]
            intensities = means.copy()
            intensities[waits.faults[rows]] += added
            faults = np.flatnonzero(intensities > max_bounded_intensities)
            log_gain = _compute_log_gain(intensities[faults] / means[faults] - 1, exponent)
            if not (
                (
                    log_gain > compute_log(_MIN_SHIFTED_GAIN)
                    and _bound_failure_rate(sampler, intensities) > min_failure_rate
                )
                or (
                    planter.has_paths
                    and (planter.compute_path_bounds(intensities) > min_bounds).any()
                )
            ):
                continue
            increases[rows] = np.maximum(increases[rows], added)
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


def choose_levels(
    sampler: Sampler,
    test_index: int,
    min_probability: float,
    get_minor_probability: Callable[[], float],
) -> list[int]:
    """Return a subset of the levels of a test that has all, or none if lateness is negligible.

    One small population can be far too low or die out, so neither outcome counts by itself.
    Each that dies out also sets `needs_large_population`, unless the real level is rarer than
    `get_minor_probability()`.

    Raises:
        RefusalError: the real level was not reached, and may be likelier than `min_probability`.
    """
    test = sampler.timeline_sampler.tests[test_index]
    negligible_count, last_probabilities = 0, list[float]()
    for _ in range(PILOT_ATTEMPT_COUNT):
        probabilities, count = [], _get_particle_count(sampler, test.needs_large_population)
        for _, probability in _iterate_levels(sampler, test_index, count):
            probabilities.append(probability)
            if probability < min_probability:
                break
        limit = min_probability
        if 0 < len(probabilities) < LEVEL_COUNT and probabilities[-1] >= limit:
            limit = max(limit, get_minor_probability())
        if probabilities and _is_negligible(probabilities, test.kind, count, limit):
            negligible_count += 1
            if negligible_count == _NEGLIGIBLE_PILOT_COUNT + len(last_probabilities):
                return []
        elif len(probabilities) == LEVEL_COUNT:
            steps = itertools.pairwise([1.0, *probabilities])
            test.has_steep_level = any(after < _STEEP_SHARE * before for before, after in steps)
            return _select_levels(probabilities)
        else:
            last_probabilities += probabilities[-1:]
            test.needs_large_population = True
    if not last_probabilities and test.rule.scores.max() < LATE_SCORE:
        return []  # The waits exclude each other.
    if negligible_count > len(last_probabilities):
        return []
    raise RefusalError(
        "some qubits wait only for a rarely late pair or after rarely early ones, which may "
        "cause most failures; such shots have a probability below "
        f"{min(last_probabilities, default=1.0):.0e} and could not be sampled"
    )


def _select_levels(probabilities: list[float]) -> list[int]:
    levels, last_probability = [], 1.0
    for level, probability in enumerate(probabilities, 1):
        if probability < _LEVEL_RATIO * last_probability or level == LEVEL_COUNT:
            levels.append(level)
            last_probability = probability
    return levels


def _is_negligible(
    probabilities: list[float], kind: LevelKind, count: int, min_probability: float
) -> bool:
    """Judge the real level by the `probabilities` of the levels that `count` timelines passed."""
    if probabilities[-1] < min_probability or len(probabilities) == LEVEL_COUNT:
        return probabilities[-1] < min_probability
    # No timeline passed the next level, and the tail of a wait falls at least exponentially.
    log_bound = compute_log(3 * probabilities[-1] / count)
    if kind == LevelKind.STRETCHED:
        common_level = sum(probability > 0.5 for probability in probabilities)
        log_bound *= (LEVEL_COUNT - common_level) / (len(probabilities) + 1 - common_level)
    return log_bound <= compute_log(min_probability)


def sample_late_timelines(
    sampler: Sampler, test_index: int, *, is_minor: bool = False
) -> tuple[Timelines, float] | None:
    """Return late timelines and an unbiased estimate of their probability, or None for 0.

    Args:
        is_minor: whether they have so little of the rate that a small population suffices.
    """
    test = sampler.timeline_sampler.tests[test_index]
    count = LANE_COUNT if is_minor else _get_particle_count(sampler, test.needs_large_population)
    level_count = test.level_count
    results = itertools.islice(_iterate_levels(sampler, test_index, count), level_count - 1, None)
    result, sampler.timeline_sampler.counted_test = next(results, None), None
    return result


def _get_particle_count(sampler: Sampler, is_large: bool = False) -> int:
    work = _PARTICLE_WORK * (_LARGE_POPULATION_FACTOR if is_large else 1)
    return min(max(work // sampler.timeline_sampler.size, LANE_COUNT), _MAX_PARTICLE_COUNT)


def _draw_first_survivors(
    sampler: Sampler, test_index: int, timelines: Timelines
) -> tuple[Timelines, float]:
    """Continue the independent `timelines`, and return those that pass a level and their share.

    It samples up to, and without, one survivor more than needed. That keeps the share unbiased.
    """
    parts, count, missing_count = [], len(timelines.draws), _FIRST_SURVIVOR_COUNT
    for index in range(_MAX_FIRST_DRAW_COUNT):
        if index:
            timelines = sampler.timeline_sampler.draw_timelines(sampler.generator, count)
        rows = np.flatnonzero(timelines.level_counts[:, test_index])
        parts.append(timelines.select(rows[:missing_count]))
        if len(rows) > missing_count:
            drawn_count = index * count + int(rows[missing_count])
            break
        missing_count, drawn_count = missing_count - len(rows), (index + 1) * count
    survivors = Timelines.from_parts(parts)
    return survivors, len(survivors.draws) / drawn_count


def _iterate_levels(
    sampler: Sampler, test_index: int, count: int
) -> Iterator[tuple[Timelines, float]]:
    """Subset simulation: yield the population and the probability of passing each level.

    After the last level, the whole population is late.
    """
    generator, timeline_sampler = sampler.generator, sampler.timeline_sampler
    probability = 1.0
    timeline_sampler.counted_test = test = timeline_sampler.tests[test_index]
    timeline_sampler.min_level_count = 0
    timelines = timeline_sampler.draw_timelines(generator, count)
    level_count = test.level_count
    proposals = [timeline_sampler.propose_timelines]
    if any(cause.kind == LevelKind.SHIFTED for cause in test.list_causes()):
        proposals.append(timeline_sampler.redraw_remainders)
    proposals *= _RETRY_MOVE_COUNT if timeline_sampler.has_retries else _MOVE_COUNT
    for index in range(level_count):
        is_passing = timelines.level_counts[:, test_index] > index
        share = int(is_passing.sum()) / count
        if not index and test.needs_large_population and is_passing.sum() <= _FIRST_SURVIVOR_COUNT:
            timelines, share = _draw_first_survivors(sampler, test_index, timelines)
            is_passing = np.ones(len(timelines.draws), bool)
        if not share:
            return
        if share < _RESAMPLING_SHARE or index + 1 == level_count:
            probability, share = probability * share, 1.0
            timelines = timelines.select(resample_indices(generator, is_passing, count))
            timeline_sampler.min_level_count = index + 1
            for propose in proposals:
                moved = propose(generator, timelines)
                timelines.copy_rows(moved.level_counts[:, test_index] > index, moved)
        yield timelines, probability * share
