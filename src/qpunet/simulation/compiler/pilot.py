"""The fixed-seed run of a plan's timeline, which supplies every predicted or mean value."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, TypeVar

import numpy as np

from qpunet.simulation.compiler.attempt_sites import AttemptSites, lower_attempt_sites
from qpunet.simulation.compiler.cache import call_cached
from qpunet.simulation.compiler.lowering.link_resources import compute_fresh_infidelity
from qpunet.simulation.compiler.lowering.link_timeline import (
    TimingProblem,
    choose_sum_unit,
    choose_tick,
    lower_timeline,
)
from qpunet.simulation.compiler.schedule.durations import PICOSECONDS
from qpunet.simulation.engine import timeline_format as columns
from qpunet.simulation.engine.clock_sampler import ClockSampler
from qpunet.simulation.engine.decoherence import compute_error_probabilities, measure_wait
from qpunet.simulation.engine.fault_format import AttemptFaults, LinkFaults
from qpunet.simulation.engine.link_statistics import Constants, summarize_totals
from qpunet.simulation.engine.streams import draw_words, to_coarse_exponential
from qpunet.simulation.engine.timeline_format import LANE_COUNT, Timeline, TimelineTotals
from qpunet.simulation.kernels.jit import leaf_kernel
from qpunet.simulation.kernels.simd import load, prefetch, store, sum_lanes
from qpunet.spec.batches import INFIDELITY_SCALE, LinkStatistics
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

_MIN_SHOT_COUNT, _MAX_SHOT_COUNT = 256, 4096
_TARGET_STEP_COUNT = 1 << 19
"""A circuit with few steps runs more shots, because they cost little."""
_TARGET_ATTEMPT_SITE_COUNT = 1 << 22
"""Counting a wait's attempts is slow, so many waits are averaged over fewer shots, at least 64."""
_MAX_RETRY_FACTOR = 400
"""A request that needs this many times its minimum of random draws makes no practical progress."""
_CLOCK_HEADROOM = 8
_PREFETCH_DISTANCE = 8
_Result = TypeVar("_Result")


@dataclass(frozen=True)
class Pilot:
    """Means over the pilot's shots.

    Attributes:
        timeline, faults: the program that ran; see `lower_timeline`.
        tick: picoseconds.
        sum_unit: the picoseconds in which `statistics` adds up times.
        idle_means: shape (group_count, 2): the probabilities of X (equal to Y) and of Z of each
            group of waiting sites.
        pair_errors: shape (repeated requests, 3): the probabilities of X, Z and Y at consumption,
            given that the pair is not late.
        envelopes: the mean envelope of each segment, in ticks.
        trace: the times of some shots; see `Totals`.
        traced_clocks: shape (clock_count, traced lanes): the clocks of the same shots.
        attempt_faults: None without `qpu.attempt_dephasing`.
        attempt_means: the probability of the Z error at each of its sites.
    """

    problem: TimingProblem
    timeline: Timeline
    faults: LinkFaults
    constants: Constants
    tick: int
    sum_unit: int
    shot_count: int
    statistics: LinkStatistics
    idle_means: Array
    pair_errors: Array
    envelopes: Array
    trace: Array
    traced_clocks: Array
    attempt_faults: AttemptFaults | None
    attempt_means: Array

    @property
    def busy_times(self) -> Array:
        """int64 ticks, by QPU: when it would finish without timers if pairs took no time."""
        return self.constants.busy_times

    @property
    def tick_s(self) -> float:
        return self.tick / PICOSECONDS

    @property
    def sum_unit_s(self) -> float:
        return self.sum_unit / PICOSECONDS

    @property
    def mean_duration_s(self) -> float:
        return self.statistics.duration * self.sum_unit_s / self.shot_count

    @property
    def ebits_per_shot(self) -> float:
        return sum(self.statistics.link_ebit_count) / self.shot_count

    @property
    def mean_pair_fidelity(self) -> float:
        pair_count = max(self.statistics.delivered_pair_count, 1)
        return 1 - self.statistics.infidelity / INFIDELITY_SCALE / pair_count


def _describe_stalled_request(
    problem: TimingProblem, timeline: Timeline, faults: LinkFaults, request: int
) -> str:
    hardware, routes = problem.hardware, problem.routes
    route = routes.qpus[routes.offsets[request] : routes.offsets[request + 1]].tolist()
    hops = timeline.hops[slice(*timeline.requests[["hop_start", "hop_stop"]][request].item())]
    best_fidelity = 1 - compute_fresh_infidelity(hops, faults.pairs["errors"][request])
    rounds = routes.hop_rounds[routes.hop_requests == request].max()
    limits = f"link.cutoff = {hardware.link.cutoff:g} s"
    if hardware.min_pair_fidelity:
        limits += f" and budget.min_pair_fidelity = {hardware.min_pair_fidelity:g}"
    for hop in np.flatnonzero((routes.hop_requests == request) & (routes.hop_leaders >= 0))[:1]:
        count, seconds = hardware.switch_table[routes.hop_switches[hop]].item()
        limits += (
            f", with hops that take turns because network.switch[{routes.hop_switches[hop]}] has "
            f"analyzer_count = {count} and reconfiguration_time = {seconds:g} s"
        )
    keys = "qpu.protocol_error" + " or qpu.attempt_dephasing" * any(timeline.hop_dephasing.shape)
    return (
        f"pairs over the route {route} with link.purification_rounds = "
        f"{rounds} are practically never delivered within {limits}: "
        f"one takes about {routes.pair_times[request]:.3g} s and has fidelity at most "
        f"{math.floor(best_fidelity * 1e5) / 1e5:g}; relax the limit, improve the links or "
        f"lower {keys}"
    )


@leaf_kernel
def _add_idle_probabilities(
    groups: Array, offsets: Array, decay_classes: Array, clocks: Array, sums: Array
) -> None:
    for index, group in enumerate(groups):
        upcoming = groups[min(index + _PREFETCH_DISTANCE, len(groups) - 1)]
        for lane in range(0, LANE_COUNT, 16):
            prefetch(clocks, upcoming.stop * LANE_COUNT + lane)
        start, stop = load(clocks, group.start * LANE_COUNT), load(clocks, group.stop * LANE_COUNT)
        elapsed = measure_wait(stop - start, offsets[index])
        decay = decay_classes[group.decay_class]
        x, z = compute_error_probabilities(elapsed, decay.relaxation, decay.dephasing)
        sums[index, 0] += sum_lanes(x) if decay.relaxation > 0 else 0
        sums[index, 1] += sum_lanes(z)


@leaf_kernel
def _add_lanes(rows: Array, sums: Array) -> None:
    for index in range(len(sums)):
        sums[index] += sum_lanes(load(rows, index * LANE_COUNT))


class _ClockRangeError(Exception):
    """A swapped or purified pair came near the end of the clock's range."""


class _StalledRequestError(Exception):
    """The request with index `args[0]` was abandoned."""


class _Simulation(NamedTuple):
    """Everything that a `ClockSampler` reads.

    Attributes:
        min_draw_count: the random draws that the longest request needs without a retry.
        attempts: its `attempts`, or empty.
    """

    timeline: Timeline
    faults: LinkFaults
    min_draw_count: int
    attempts: tuple[AttemptFaults, Array] | tuple[()]

    def create_sampler(self) -> ClockSampler:
        max_draw_count = _MAX_RETRY_FACTOR * self.min_draw_count
        return ClockSampler(self.timeline, self.faults, max_draw_count, self.attempts or None)

    def run_sampler(
        self, sampler: ClockSampler, key: int, first_draws: Array | None = None
    ) -> None:
        sampler.run(key, first_draws)
        scalars, max_ticks = sampler.totals.scalars, self.timeline.parameters[0]["max_ticks"]
        if self.min_draw_count > 1 and scalars[columns.MAX_DURATION] * _CLOCK_HEADROOM > max_ticks:
            raise _ClockRangeError
        if abandoned := int(scalars[columns.ABANDONED]):
            raise _StalledRequestError(abandoned - 1)


class _Program:
    """The link program of `problem` with one `sum_unit`."""

    def __init__(self, problem: TimingProblem, sum_unit: int, sites: AttemptSites | None) -> None:
        self.problem, self.sum_unit, routes = problem, sum_unit, problem.routes
        self.tick = choose_tick(problem, sum_unit)
        self.timeline, self.faults, self.constants = lower_timeline(problem, self.tick, sum_unit)
        round_count = int(routes.hop_rounds.max(initial=0))
        self.attempt_faults = (
            lower_attempt_sites(sites, problem, self.timeline, self.tick) if sites else None
        )
        self.simulation = _Simulation(
            self.timeline,
            self.faults,
            int(routes.hop_counts.max(initial=1)) << round_count,
            (self.attempt_faults, routes.links) if self.attempt_faults else (),
        )


def _call_within_clock_range(
    problem: TimingProblem,
    function: Callable[[_Program], _Result],
    sites: AttemptSites | None = None,
) -> _Result:
    sum_unit = choose_sum_unit(problem)
    while True:
        program = _Program(problem, sum_unit, sites)
        try:
            return function(program)
        except _ClockRangeError:
            sum_unit *= 10
        except _StalledRequestError as error:
            raise RefusalError(
                _describe_stalled_request(problem, program.timeline, program.faults, error.args[0])
            ) from None


@leaf_kernel
def _fill_pair_draws(draws: Array, pairs: Array) -> None:
    for request, pair in enumerate(pairs):
        values = to_coarse_exponential(draw_words(np.uint64(1), pair))
        store(draws, request * LANE_COUNT, values * (LANE_COUNT / sum_lanes(values)))


def sample_clocks(problem: TimingProblem) -> tuple[Array, int]:
    """Return the clocks of `LANE_COUNT` shots in ticks, and the picoseconds of a tick.

    A pair's first draw has a mean of exactly 1 and does not depend on the policy, so that these few
    shots can compare policies. It raises as `run_pilot` does.
    """
    draws = np.empty((len(problem.request_pairs), 1, LANE_COUNT), np.float32)
    _fill_pair_draws(draws, problem.request_pairs)

    def sample(program: _Program) -> tuple[Array, int]:
        sampler = program.simulation.create_sampler()
        program.simulation.run_sampler(sampler, 0, draws)
        return sampler.clocks, program.tick

    return _call_within_clock_range(problem, sample)


def _average_shots(
    simulation: _Simulation, shot_count: int, is_repeated: Array, groups: Array, tick: int
) -> dict[str, Array]:
    """Return the sampler's totals, and the fields of a `Pilot` that are means."""
    faults, sampler = simulation.faults, simulation.create_sampler()
    idle_sums, pair_sums = np.zeros((len(groups), 2)), np.zeros(sampler.pair_errors.shape[:2])
    offsets, totals = groups["offset"] / tick, sampler.totals
    wait_count = int(sampler.sampler_row["attempt_site_count"])
    group_count = max(_TARGET_ATTEMPT_SITE_COUNT // (wait_count + 1) // LANE_COUNT, 1)
    pair_counts = np.full(len(is_repeated), shot_count)
    for key in range(shot_count // LANE_COUNT):
        if key == group_count:
            sampler.sampler_row["attempt_site_count"] = 0
            sampler.attempt_sums[:wait_count] *= shot_count / (group_count * LANE_COUNT)
        simulation.run_sampler(sampler, key)
        _add_idle_probabilities(groups, offsets, faults.decay_classes, sampler.clocks, idle_sums)
        _add_lanes(sampler.pair_errors, pair_sums.reshape(-1))
        pair_counts -= np.bitwise_count(sampler.late_masks[: len(pair_counts)]) * is_repeated
    # A pair that was late in every shot gets the errors that it has without storage.
    pair_sums += faults.pairs["errors"][is_repeated] * (pair_counts[is_repeated, None] == 0)
    pair_counts = pair_counts.clip(1)
    attempt_counts = np.full(len(sampler.attempt_sums), shot_count)
    if simulation.attempts:
        attempt_counts[wait_count:] = pair_counts[simulation.attempts[0].stored_pairs["request"]]
    return {f"totals {name}": array for name, array in totals._asdict().items()} | {
        "sampler_row": np.array([sampler.sampler_row]),
        "idle_means": idle_sums / shot_count,
        "pair_errors": pair_sums / pair_counts[is_repeated, None],
        "traced_clocks": sampler.clocks[:, : totals.trace.shape[2]].copy(),
        "attempt_means": sampler.attempt_sums / attempt_counts,
    }


def _create_pilot(program: _Program, groups: Array, cache_directory: Path | None) -> Pilot:
    problem, timeline, simulation = program.problem, program.timeline, program.simulation
    shot_count = min(
        max(_TARGET_STEP_COUNT // (len(timeline.steps) + 1), _MIN_SHOT_COUNT), _MAX_SHOT_COUNT
    )
    shot_count -= shot_count % LANE_COUNT
    # Only `constants` has the errors of a pair that is never stored. Without them, the arguments
    # are equal at other fidelities.
    pairs, is_direct = program.faults.pairs.copy(), problem.routes.is_direct
    pairs["errors"][is_direct & ~problem.is_prefetched & (not simulation.attempts)] = np.nan
    simulation = simulation._replace(faults=program.faults._replace(pairs=pairs))
    arrays = call_cached(
        cache_directory, _average_shots, simulation, shot_count, ~is_direct, groups, program.tick
    )
    totals = TimelineTotals(*(arrays[f"totals {name}"] for name in TimelineTotals._fields))
    return Pilot(
        problem,
        timeline,
        program.faults,
        program.constants,
        program.tick,
        program.sum_unit,
        shot_count,
        summarize_totals(timeline, totals, program.constants, arrays["sampler_row"][0], shot_count),
        arrays["idle_means"],
        arrays["pair_errors"],
        totals.envelopes / shot_count,
        totals.trace,
        arrays["traced_clocks"],
        program.attempt_faults,
        arrays["attempt_means"],
    )


def run_pilot(
    problem: TimingProblem,
    groups: Array,
    sites: AttemptSites | None = None,
    cache_directory: Path | None = None,
) -> Pilot:
    """Run the timeline with a fixed seed, and average the waiting sites' `GROUP` rows and `sites`.

    Args:
        cache_directory: the `directory` of `call_cached`.

    Raises:
        RefusalError: a swapped or purified pair is practically never delivered, or the clock
            cannot span the shortest and the longest times.
    """
    return _call_within_clock_range(
        problem, lambda program: _create_pilot(program, groups, cache_directory), sites
    )
