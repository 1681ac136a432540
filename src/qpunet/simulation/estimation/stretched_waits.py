"""Measures how near a timeline is to one with a *late* pair, which causes an unusual wait.

A qubit that waits only for a pair that is later than other work shows no sign of that in any
sampled timeline. At *level* k, the same timeline has its link times stretched by `LEVEL_COUNT / k`.
Low levels make such pairs late, and the levels at which they stay so lead up to the real one.

Stretching changes no race between pairs, and makes none early. So *shifted* levels instead subtract
a constant from each draw, down to 0. That shortens many consecutive pairs more than one slow pair
or local work. Timelines that pass such a test count as late too.

Stretching also adds no retry to a timeline that has none. *Scaled* levels multiply the draws of
reliable links and of purification rounds by `LEVEL_COUNT / k`. *Expiring* levels divide the local
times by that, and the cutoffs of the links whose pairs rarely expire.

A slow link with a fixed time hides the late pairs of a faster one at every stretched level.
*Multiplied* levels, which multiply all draws, replace stretched ones that few timelines pass.
"""

import enum
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from qpunet.simulation.engine.clock_sampler import ClockSampler
from qpunet.simulation.engine.decoherence import measure_wait
from qpunet.simulation.engine.fault_format import LinkFaults
from qpunet.simulation.engine.repeaters import count_outcome_rows
from qpunet.simulation.engine.timeline_format import (
    ABANDONED,
    EXPIRED,
    LANE_COUNT,
    TRACE_HERALD,
    TRACE_START,
    Timeline,
    TimelineTotals,
)
from qpunet.simulation.kernels.jit import inline_int64_kernel, kernel
from qpunet.simulation.kernels.simd import SHORT_LANES, Vector, load, prefetch, store
from qpunet.support.arrays import Array

LEVEL_COUNT = 32
MAX_DRAW = 42.0
"""Larger exponential samples have a probability of 6e-19, and could overflow the clocks."""
LATE_SCORE = 1 << 30
_PREFETCH_DISTANCE = 8
_DRAW_SHIFTS = np.cumprod([4, *[0.84] * (LEVEL_COUNT - 2), 0]).astype(np.float32)
"""By shifted level, from level 1."""
_MAX_RELIABLE_ATTEMPT_SCALE = 1 / 3
"""Under 5% of such a link's attempts fail, so `LANE_COUNT` timelines may have no retry."""
_MAX_EXPIRING_DRAW_COUNT = 1 << 14
"""With a shorter cutoff, a swapped pair may never be delivered."""


class LevelKind(enum.IntEnum):
    STRETCHED, SHIFTED, SCALED, EXPIRING, MULTIPLIED = range(5)


class LatenessRule(NamedTuple):
    """A timeline passes if the faults above their thresholds have a total of `LATE_SCORE`.

    Attributes:
        thresholds: by fault: a limit on the intensity from the timeline, which may be infinite.
        scores: int64, by fault.
    """

    thresholds: Array
    scores: Array


class StretchedWaits:
    """Computes the intensities that a timeline adds to `faults`.

    Args:
        terms, pair_faults: as in `LinkNoise`.

    Attributes:
        kinds: those whose levels can change a timeline, except for multiplied ones.
    """

    def __init__(
        self, program: tuple[Timeline, LinkFaults], terms: Array, pair_faults: Array
    ) -> None:
        self._program, self._terms, self._has_fault = program, terms.copy(), pair_faults >= 0
        faults = np.append(terms["fault"], pair_faults[self._has_fault])
        self.faults, rows = np.unique(faults, return_inverse=True)
        self._terms["fault"], self._pair_rows = np.split(rows, [len(terms)])
        (sampler := ClockSampler(*program)).run(0)
        self._samplers = {(LEVEL_COUNT, False): sampler}
        self._min_pair_errors = sampler.pair_errors[self._has_fault].min(axis=1, keepdims=True)
        timeline = program[0]
        hops, requests = timeline.hops, timeline.requests
        scales = hops["attempt_scale"]
        counts = np.cumsum([0, *((scales > 0) & (scales < _MAX_RELIABLE_ATTEMPT_SCALE))])
        self._is_reliable = counts[requests["hop_stop"]] > counts[requests["hop_start"]]
        self._outcome_row_count = count_outcome_rows(timeline)
        self._min_cutoffs = _choose_min_cutoffs(timeline, sampler.totals)
        self.kinds = [LevelKind.STRETCHED, LevelKind.SHIFTED]
        if self._outcome_row_count or self._is_reliable.any():
            self.kinds.append(LevelKind.SCALED)
        if (self._min_cutoffs < hops["cutoff"]).any():
            self.kinds.append(LevelKind.EXPIRING)

    def compute_intensities(
        self, level: int, key: int, first_draws: Array, kind: LevelKind = LevelKind.STRETCHED
    ) -> Array:
        """Return float32, shape (len(faults), LANE_COUNT), for arguments of `ClockSampler.run`.

        All are 0 at a level at which a request is never delivered.
        """
        if kind == LevelKind.SHIFTED:
            first_draws, level = np.maximum(first_draws - _DRAW_SHIFTS[level - 1], 0), LEVEL_COUNT
        elif kind == LevelKind.SCALED:
            first_draws, level = self.scale_draws(first_draws, level), LEVEL_COUNT
        elif kind == LevelKind.MULTIPLIED:
            first_draws = np.minimum(first_draws * (LEVEL_COUNT / level), MAX_DRAW)
            level = LEVEL_COUNT
        sampler = self._get_sampler(level, kind == LevelKind.EXPIRING and level < LEVEL_COUNT)
        sampler.totals.scalars[ABANDONED] = 0
        sampler.run(key, first_draws)
        intensities = np.zeros((len(self.faults), LANE_COUNT), np.float32)
        if sampler.totals.scalars[ABANDONED]:
            return intensities
        fraction = level / LEVEL_COUNT
        add_stretched_waits(self._terms, sampler.clocks, fraction, intensities)
        if len(self._pair_rows):
            ageing = sampler.pair_errors[self._has_fault] - self._min_pair_errors
            intensities[self._pair_rows] += self._min_pair_errors + ageing / fraction
        return intensities * fraction if kind == LevelKind.EXPIRING else intensities

    def scale_draws(self, first_draws: Array, level: int) -> Array:
        """Return the `first_draws` of a scaled level."""
        return self.multiply_retry_draws(first_draws, LEVEL_COUNT / level)

    def multiply_retry_draws(self, first_draws: Array, factor: float) -> Array:
        """Multiply the draws of reliable links and of purification rounds by `factor`."""
        is_outcome = np.arange(first_draws.shape[1])[::-1] < self._outcome_row_count
        is_scaled = self._is_reliable[:, None, None] | is_outcome[:, None]
        return np.where(is_scaled, np.minimum(first_draws * factor, MAX_DRAW), first_draws)

    def _get_sampler(self, level: int, is_expiring: bool) -> ClockSampler:
        if (level, is_expiring) not in self._samplers:
            timeline, faults = _shorten_local_times(self._program[0], level), self._program[1]
            if is_expiring:
                hops = timeline.hops.copy()
                hops["cutoff"] = np.maximum(
                    hops["cutoff"] // LEVEL_COUNT * level, self._min_cutoffs
                )
                timeline = timeline._replace(hops=hops)
                sampler = ClockSampler(timeline, faults, _MAX_EXPIRING_DRAW_COUNT)
            else:
                sampler = ClockSampler(timeline, faults)
            self._samplers[level, is_expiring] = sampler
        return self._samplers[level, is_expiring]


class LatenessTest:
    """A timeline is late if it passes `rule` at each of the ascending `levels`.

    Args:
        kind: that of the levels. Unless they are stretched, a timeline that passes one passes all
            earlier ones, because a large change can also remove the wait. Scaled levels lead only
            to waits that retries cause, so a timeline that passes without retries passes none.

    Attributes:
        condition: a test of another cause that a late timeline passes too. Its levels come first.
        needs_large_population: whether one of the usual size has died out in the pilot.
        has_steep_level: whether the pilot had a level that very few of its timelines passed.
    """

    def __init__(
        self, waits: StretchedWaits, rule: LatenessRule, levels: Sequence[int], kind: LevelKind
    ) -> None:
        self.waits, self.rule, self.levels, self.kind = waits, rule, levels, kind
        self.needs_large_population = self.has_steep_level = False
        self.condition: LatenessTest | None = None
        self._thresholds = rule.thresholds[waits.faults, None]
        self._scores = rule.scores[waits.faults]

    @property
    def level_count(self) -> int:
        """The number of its levels and those of its conditions."""
        return sum(len(test.levels) for test in self.list_causes())

    def list_causes(self) -> "list[LatenessTest]":
        """Return its conditions, and then this test."""
        return [*self.condition.list_causes(), self] if self.condition else [self]

    def find_raised_faults(self, level: int, key: int, first_draws: Array) -> Array:
        """Return whether each of `waits.faults` exceeds its threshold in each lane."""
        intensities = self.waits.compute_intensities(level, key, first_draws, self.kind)
        return np.asarray(intensities > self._thresholds)

    def _find_passing_lanes(self, level: int, key: int, first_draws: Array) -> Array:
        scores = self._scores @ self.find_raised_faults(level, key, first_draws)
        return np.asarray(scores >= LATE_SCORE)

    def _find_reachable_lanes(self, key: int, first_draws: Array) -> Array | bool:
        if self.kind != LevelKind.SCALED:
            return True
        draws = self.waits.multiply_retry_draws(first_draws, 0.0)
        return ~self._find_passing_lanes(LEVEL_COUNT, key, draws)

    def find_late_lanes(self, key: int, first_draws: Array) -> Array:
        """Return the lanes that pass all levels, faster than `count_levels` does."""
        is_late = np.ones(LANE_COUNT, np.bool_)
        for level in reversed(self.levels) if self.kind == LevelKind.STRETCHED else [LEVEL_COUNT]:
            is_late &= self._find_passing_lanes(level, key, first_draws)
            if not is_late.any():
                return is_late
        if self.condition:
            is_late &= self.condition.find_late_lanes(key, first_draws)
        return is_late & self._find_reachable_lanes(key, first_draws)

    def count_levels(self, key: int, first_draws: Array, min_count: int) -> Array:
        """Return how many levels each lane passes. A count below `min_count` may be too low."""
        if not self.condition:
            return self._count_own_levels(key, first_draws, min_count)
        counts = self.condition.count_levels(key, first_draws, min_count)
        if (is_late := counts == (offset := self.condition.level_count)).any():
            counts += is_late * self._count_own_levels(key, first_draws, min_count - offset)
        return counts

    def _count_own_levels(self, key: int, first_draws: Array, min_count: int) -> Array:
        if self.kind != LevelKind.STRETCHED:
            return self._count_shifted_levels(key, first_draws, min_count)
        counts, is_passing = np.zeros(LANE_COUNT, np.int64), np.ones(LANE_COUNT, np.bool_)
        for level in self.levels:
            is_passing &= self._find_passing_lanes(level, key, first_draws)
            if not is_passing.any():
                break
            counts += is_passing
        return counts

    def _count_shifted_levels(self, key: int, first_draws: Array, min_count: int) -> Array:
        counts = np.zeros(LANE_COUNT, np.int64)
        for count, level in reversed([*enumerate(self.levels, 1)]):
            counts = np.maximum(counts, count * self._find_passing_lanes(level, key, first_draws))
            if counts.all() or count <= min_count:
                break
        return counts * self._find_reachable_lanes(key, first_draws)


def _choose_min_cutoffs(timeline: Timeline, totals: TimelineTotals) -> Array:
    """Return each hop's shortest cutoff, with which pairs expire in storage but are still made."""
    hops, durations = timeline.hops, np.ones(len(totals.links), np.int64)
    first_hops, cutoffs = timeline.requests["hop_start"], np.array(hops["cutoff"])
    links = hops["link"][first_hops]
    elapsed = totals.trace[:, TRACE_HERALD] - totals.trace[:, TRACE_START]
    np.maximum.at(durations, links, elapsed.max(axis=1))
    is_finite = cutoffs[first_hops] < timeline.parameters[0]["max_ticks"]
    rows = first_hops[is_finite & (totals.links[links, EXPIRED] == 0)]
    cutoffs[rows] = np.minimum(cutoffs[rows], durations[hops["link"][rows]])
    return cutoffs


def _shorten_local_times(timeline: Timeline, level: int) -> Timeline:
    """This equals longer link times in a longer tick, and cannot overflow the clocks."""
    fields = {"inputs": "offset", "requests": "trigger_offset", "claims": "hold_time"}
    tables = {name: getattr(timeline, name).copy() for name in fields}
    for name, field in fields.items():
        tables[name][field] = tables[name][field].astype(np.int64) * level // LEVEL_COUNT
    # A prefetch keeps the lead of one attempt, or a reliable link would be late at every level.
    leads = timeline.hops["attempt_time"][timeline.requests["hop_start"]]
    offsets = tables["requests"]["trigger_offset"]
    offsets -= np.clip(offsets, 0, leads - leads * level // LEVEL_COUNT)
    parameters = timeline.parameters.copy()
    parameters["notice"] = parameters["notice"] * level // LEVEL_COUNT
    return timeline._replace(parameters=parameters, **tables)


@inline_int64_kernel
def load_elapsed_ticks(terms: Array, index: int, clocks: Array) -> Vector:
    """Return the ticks between the clocks of one term, and start to load those of a later one."""
    later, term = terms[min(index + _PREFETCH_DISTANCE, len(terms) - 1)], terms[index]
    for lane in range(0, LANE_COUNT, SHORT_LANES):
        prefetch(clocks, later.start * LANE_COUNT + lane)
        prefetch(clocks, later.stop * LANE_COUNT + lane)
    return load(clocks, term.stop * LANE_COUNT) - load(clocks, term.start * LANE_COUNT)


@kernel
def add_stretched_waits(terms: Array, clocks: Array, fraction: float, intensities: Array) -> None:
    margin = 2.0 * (fraction < 1)  # Ticks by which the rounding of local times lengthens a wait.
    for index, term in enumerate(terms):
        elapsed = load_elapsed_ticks(terms, index, clocks)
        added = measure_wait(elapsed, term.offset * fraction - margin) * (term.rate / fraction)
        address = term.fault * LANE_COUNT
        store(intensities, address, load(intensities, address) + added)


@kernel
def list_raised_rows(shifted: Array, real: Array, min_increases: Array) -> Array:
    """Return the rows in which some lane of `shifted` exceeds `real` by over `min_increases`."""
    counts = np.zeros(len(real), np.int32)
    for row, min_increase in enumerate(min_increases):
        for lane in range(LANE_COUNT):
            counts[row] += shifted[row, lane] - real[row, lane] > min_increase
    return np.flatnonzero(counts)
