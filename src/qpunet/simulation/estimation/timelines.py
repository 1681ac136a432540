"""Gives each shot its own waits, from the simulator's link kernel.

The rarest failures can come from waits that are too long ever to be sampled. So a failing shot
keeps the random draws behind its timeline, and Metropolis moves change them. Its faults stay, so
such a move needs no decoding: it is accepted by how likely those faults are in the new timeline.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from qpunet.simulation.engine.clock_sampler import ClockSampler
from qpunet.simulation.engine.decoherence import measure_wait
from qpunet.simulation.engine.fault_format import LinkFaults
from qpunet.simulation.engine.repeaters import count_outcome_rows
from qpunet.simulation.engine.streams import derive_key, fill_exponentials
from qpunet.simulation.engine.timeline_format import EBITS, EXPIRED, LANE_COUNT, Timeline
from qpunet.simulation.estimation.fault_model import convert_exclusive_cases
from qpunet.simulation.estimation.random_numbers import (
    Generator,
    compute_log,
    create_generator,
    draw_exponential,
    draw_integers,
    draw_uniform,
    draw_uniforms,
)
from qpunet.simulation.estimation.shots import FaultShots, scale_intensity
from qpunet.simulation.estimation.stretched_waits import (
    MAX_DRAW,
    LatenessRule,
    LatenessTest,
    LevelKind,
    StretchedWaits,
    add_stretched_waits,
    list_raised_rows,
    load_elapsed_ticks,
)
from qpunet.simulation.kernels.jit import kernel, leaf_kernel
from qpunet.simulation.kernels.simd import broadcast, store
from qpunet.support.arrays import Array, ArrayBundle

WAIT_TERM = np.dtype(
    [(name, "i4") for name in ("fault", "start", "stop")] + [("rate", "f4"), ("offset", "f8")]
)
"""A fault's intensity grows by `rate` for each tick from clock `start` to `stop` plus `offset`."""
TIMELINE_PREFIX = "timeline_"

_MAX_STEP = 4.0
_MAX_WAIT_INTENSITY = np.float32(20)
"""A fault with this intensity acts with probability 1/2 to double precision. Longer waits would
only add occurrences that cancel, without a bound on their memory."""
_MIN_DEPTH, _MAX_DEPTH = 8, 4096
"""The samples that a shot keeps for a swapped or purified pair. Each move redraws any others."""
_MAX_RETRY_DRAW_COUNT = 1 << 14
"""Limits a depth above `_MIN_DEPTH`, for all requests together."""
_DEPTH_PER_EBIT, _DEPTH_PER_EXPIRY = 3, 32


class Timelines(NamedTuple):
    """Each array has a row for each timeline.

    Attributes:
        draws: float32: the exponential samples for attempts and purification outcomes.
        intensities: float32, by fault, at scale 1.
        level_counts: by `LatenessTest`, the result of its `count_levels`. Unless it was the
            sampler's `counted_test`, that is replaced by 0 for a timeline that is not late. While
            a test is counted, the others are valid only if they precede it and it finds lateness.
    """

    draws: Array
    intensities: Array
    level_counts: Array

    @classmethod
    def from_parts(cls, parts: "list[Timelines]") -> "Timelines":
        return cls._make(map(np.concatenate, zip(*parts, strict=True)))

    def select(self, indices: Array) -> "Timelines":
        return Timelines._make(array[indices] for array in self)

    def copy_rows(self, mask: Array, source: "Timelines") -> None:
        for array, values in zip(self, source, strict=True):
            array[mask] = values[mask]


class Restriction(NamedTuple):
    """Limits shots to the faults of `fault_mask` (bool), and to the late timelines of one test."""

    fault_mask: Array | None = None
    test_index: int | None = None

    def get_intensities(self, timelines: Timelines) -> Array:
        intensities = timelines.intensities
        return intensities if self.fault_mask is None else intensities * self.fault_mask


NO_RESTRICTION = Restriction()


class LinkNoise(NamedTuple):
    """How the faults' intensities follow from a timeline."""

    constant_intensities: Array  # float64, by fault
    wait_terms: Array  # WAIT_TERM, ordered by fault
    pair_faults: Array  # int32, shape (repeated request count, 3): for X, Z and Y, or -1


class TimelineSampler:
    """Draws and moves the timelines of one configuration.

    Attributes:
        size: roughly the arithmetic operations for one timeline, or 0 if no fault depends on it.
        operation_count: `size` times the timelines that have been simulated.
        has_retries: whether a long wait can consist of many elementary pairs whose draws are kept.
        tests: those that each new timeline takes.
        counted_test: the one of them whose levels are being sampled, if any.
        min_level_count: the argument of its `count_levels`.
    """

    def __init__(self, arrays: ArrayBundle) -> None:
        self._noise = noise = LinkNoise._make(arrays[name] for name in LinkNoise._fields)
        self._saturations = arrays["saturations"]
        self.tests, self.has_retries = list[LatenessTest](), False
        self.counted_test: LatenessTest | None = None
        self.min_level_count = self.operation_count = 0
        self.size, self._depth, self._draw_count = 0, 1, 0
        if term_count := len(noise.wait_terms) + 30 * noise.pair_faults.size:
            program = Timeline._make(arrays[TIMELINE_PREFIX + name] for name in Timeline._fields)
            faults = LinkFaults._make(arrays[TIMELINE_PREFIX + name] for name in LinkFaults._fields)
            self.program, self._clock_sampler = (program, faults), ClockSampler(program, faults)
            if len(noise.pair_faults):
                self._depth = self._choose_depth(len(program.requests))
            self.has_retries = self._depth > _MIN_DEPTH
            self._depth += count_outcome_rows(program) * (self._depth > 1)
            self._draw_count = self._depth * len(program.requests)
            draw_cost = 6 if self.has_retries else 20
            self.size = (
                term_count + 4 * len(noise.constant_intensities) + draw_cost * self._draw_count
            )

    def build_waits(self, fault_mask: Array | None = None) -> StretchedWaits:
        """Return the waits of the faults in `fault_mask` (bool), or of all."""
        _, terms, pair_faults = self._noise
        if fault_mask is not None:
            terms = terms[fault_mask[terms["fault"]]]
            pair_faults = np.where(fault_mask[pair_faults], pair_faults, -1)
        return StretchedWaits(self.program, terms, pair_faults)

    def build_test(
        self, rule: LatenessRule, levels: Sequence[int], kind: LevelKind
    ) -> LatenessTest:
        return LatenessTest(self.build_waits(rule.thresholds < np.inf), rule, levels, kind)

    def find_late(self, timelines: Timelines) -> Array:
        """Return whether each timeline is late in each test: shape (timeline_count, len(tests))."""
        is_late: Array = timelines.level_counts == [test.level_count for test in self.tests]
        return is_late

    def sample_draws(self, generator: Generator, count: int) -> Array:
        """Return the `draws` of `count` independent timelines."""
        size = count * self._draw_count
        values = np.empty(size + LANE_COUNT - size % LANE_COUNT, np.float32)
        _fill_draws(values, int(draw_integers(generator, 1, 1 << 52)[0]))
        return values[:size].reshape(count, self._draw_count)

    def arrange_lanes(self, draws: Array) -> Array:
        """Return up to `LANE_COUNT` rows of `draws` as `first_draws` of `ClockSampler.run`."""
        lane_draws = np.ones((self._draw_count, LANE_COUNT), np.float32)
        lane_draws[:, : len(draws)] = draws.T
        return lane_draws.reshape(-1, self._depth, LANE_COUNT)

    def draw_timelines(self, generator: Generator, count: int) -> Timelines:
        """Return `count` independent timelines."""
        return self._simulate_timelines(generator, self.sample_draws(generator, count))

    def propose_timelines(self, generator: Generator, timelines: Timelines) -> Timelines:
        """Return a changed copy of each timeline, reversibly for their distribution."""
        draws, count = timelines.draws.copy(), len(timelines.draws)
        if self.has_retries and draw_uniforms(generator, 1)[0] < 0.75:
            # A changed draw alters all later retries, so only their last ones can be replaced.
            starts = self._depth * draw_uniforms(generator, count) * draw_uniforms(generator, count)
            is_redrawn = np.arange(self._draw_count) % self._depth + 1 > starts[:, None]
            np.copyto(draws, self.sample_draws(generator, count), where=is_redrawn)
        else:
            _move_draws(generator, draws)
        return self._simulate_timelines(generator, draws)

    def redraw_remainders(self, generator: Generator, timelines: Timelines) -> Timelines:
        """Like `propose_timelines`, but changes many draws slightly, so their sum can stay small.

        An exponential sample's remainder modulo any width is independent of its quotient.
        """
        draws, count = timelines.draws, len(timelines.draws)
        widths = ((1 << draw_integers(generator, count, 6)) / 8).astype(np.float32)[:, None]
        moved = draws - draws % widths + self.sample_draws(generator, count) % widths
        is_moved = (self.sample_draws(generator, count) * widths < 0.5) & (moved < MAX_DRAW)
        return self._simulate_timelines(generator, np.where(is_moved, moved, draws))

    def move_timelines(
        self,
        generator: Generator,
        timelines: Timelines,
        shots: FaultShots,
        scale: float,
        move_count: float,
        restriction: Restriction = NO_RESTRICTION,
    ) -> tuple[Timelines, FaultShots]:
        """Give each of `shots` a timeline of its own, which keeps their distribution at `scale`."""
        if not self.size:
            return timelines, shots
        timelines = timelines.select(shots.timelines)
        shots = shots._replace(timelines=np.arange(shots.shot_count))
        if not (count := int(move_count + draw_uniforms(generator, 1)[0])):
            return timelines, shots
        arguments = self._saturations, shots, scale
        likelihoods = _compute_log_likelihoods(restriction.get_intensities(timelines), *arguments)
        for _ in range(count):
            moved = self.propose_timelines(generator, timelines)
            proposed = _compute_log_likelihoods(restriction.get_intensities(moved), *arguments)
            is_accepted = likelihoods - proposed < _draw_exponentials(generator, len(proposed))
            is_late, was_late = self.find_late(moved), self.find_late(timelines)
            if (index := restriction.test_index) is not None:
                is_accepted &= is_late[:, index]
            is_accepted &= is_late[:, :index].any(1) == was_late[:, :index].any(1)
            likelihoods[is_accepted] = proposed[is_accepted]
            timelines.copy_rows(is_accepted, moved)
        return timelines, shots

    def _choose_depth(self, request_count: int) -> int:
        """Expired pairs give a request a geometric number of retries, which has a long tail."""
        self._clock_sampler.run(0)
        links = self._clock_sampler.totals.links
        total = (_DEPTH_PER_EBIT * links[:, EBITS] + _DEPTH_PER_EXPIRY * links[:, EXPIRED]).sum()
        depth = int(total) // (LANE_COUNT * len(self._noise.pair_faults))
        return max(min(depth, _MAX_DEPTH, _MAX_RETRY_DRAW_COUNT // request_count), _MIN_DEPTH)

    def _simulate_timelines(self, generator: Generator, draws: Array) -> Timelines:
        self.operation_count += self.size * len(draws)
        intensities = np.empty((len(draws), len(self._noise.constant_intensities)), np.float32)
        intensities[:] = self._noise.constant_intensities.astype(np.float32)
        level_counts = np.zeros((len(draws) + LANE_COUNT, len(self.tests)), np.int64)
        for start in range(0, len(draws) if self.size else 0, LANE_COUNT):
            sampler, rows = self._clock_sampler, slice(start, start + LANE_COUNT)
            key = int(draw_integers(generator, 1, 1 << 52)[0])
            sampler.run(key, first_draws := self.arrange_lanes(draws[rows]))
            _add_link_noise(self._noise, sampler.clocks, sampler.pair_errors, intensities[rows])
            tests = self.tests
            if (counted := self.counted_test) and counted in tests:
                index = tests.index(counted)
                counts = counted.count_levels(key, first_draws, self.min_level_count)
                level_counts[rows, index] = counts
                tests = tests[:index] if counts.max() == counted.level_count else []
            for index, test in enumerate(tests):
                is_late = test.find_late_lanes(key, first_draws)
                level_counts[rows, index] = is_late * test.level_count
        return Timelines(draws, intensities, level_counts[: len(draws)])


@kernel
def _fill_draws(values: Array, key: int) -> None:
    fill_exponentials(values, derive_key(key, 0), 0)


@kernel
def _draw_exponentials(generator: Generator, count: int) -> Array:
    values = np.empty(count, np.float32)
    for index in range(count):
        values[index] = draw_exponential(generator)
    return values


@kernel
def _add_link_noise(
    noise: LinkNoise, clocks: Array, pair_errors: Array, intensities: Array
) -> None:
    """Add the noise of each lane to the row of `intensities` with its index."""
    terms, sums, values = noise.wait_terms, np.zeros(LANE_COUNT, np.float32), np.empty(3)
    total = broadcast(np.float32(0))
    for index, term in enumerate(terms):
        elapsed = load_elapsed_ticks(terms, index, clocks)
        total += measure_wait(elapsed, term.offset) * term.rate
        if index + 1 == len(terms) or terms[index + 1].fault != term.fault:
            store(sums, 0, total)
            total = broadcast(np.float32(0))
            for lane in range(len(intensities)):
                intensities[lane, term.fault] += min(sums[lane], _MAX_WAIT_INTENSITY)
    for pair, faults in enumerate(noise.pair_faults):
        for lane in range(len(intensities)):
            for case in range(3):
                values[case] = max(pair_errors[pair, case, lane], 0) * (faults[case] >= 0)
            convert_exclusive_cases(values, values)
            for case in range(3):
                intensities[lane, faults[case]] += values[case]


@kernel
def _compute_log_likelihoods(
    intensities: Array, saturations: Array, shots: FaultShots, scale: float
) -> Array:
    """Return the logarithm of the probability density of each shot in the row with its index."""
    likelihoods = np.empty(len(intensities))
    for shot, row in enumerate(intensities):
        total = 0.0
        for fault in range(len(row)):
            total -= scale_intensity(row[fault], saturations[fault], scale)
        for index in range(shots.faults.offsets[shot], shots.faults.offsets[shot + 1]):
            fault = shots.faults.elements[index]
            intensity = scale_intensity(row[fault], saturations[fault], scale)
            total += compute_log(intensity) if intensity else -np.inf
        likelihoods[shot] = total
    return likelihoods


@leaf_kernel
def _move_draws(generator: Generator, draws: Array) -> None:
    """Move a few samples of each row, reversibly for the exponential distribution.

    The longest waits matter most, so the samples are those above a random threshold, and stay so.
    """
    for row in draws:
        threshold = max(draw_uniform(generator) * (compute_log(len(row) + 1.0) + 4) - 2, 0.0)
        count = 0
        for value in row:
            count += value >= threshold
        probability = (1 << int(4 * draw_uniform(generator))) / count
        for index, value in enumerate(row):
            if value >= threshold and draw_uniform(generator) < probability:
                step = (2 * draw_uniform(generator) - 1) * _MAX_STEP
                moved = threshold + abs(value - threshold + step)
                if moved - value < draw_exponential(generator) and moved < MAX_DRAW:
                    row[index] = moved


def load_kernels() -> None:
    """Compile the kernels that a circuit without a network does not reach."""
    noise = LinkNoise(np.zeros(0), np.zeros(0, WAIT_TERM), np.zeros((0, 3), np.int32))
    rows = np.zeros((0, 0), np.float32)
    _add_link_noise(noise, rows.view(np.int32), rows[None], rows)
    _compute_log_likelihoods(
        rows, np.zeros(0), FaultShots.from_timelines(np.zeros(0, np.int64)), 1.0
    )
    _move_draws(create_generator(0), rows)
    add_stretched_waits(noise.wait_terms, rows.view(np.int32), 1.0, rows)
    list_raised_rows(rows, rows, np.zeros(0))
