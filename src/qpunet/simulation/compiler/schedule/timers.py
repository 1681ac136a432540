"""Chooses the timers of a policy from sampled times: for prefetching, fresh qubits and ancillas.

No decision may use a later draw, so nothing can be timed to end when a pair arrives. A timer
instead goes back from the moment of need, along the requests that this moment waits for longest on
average. It counts from the consumption of one of them.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from qpunet.simulation.compiler.routes import Routes
from qpunet.simulation.compiler.schedule.clocks import Schedule, find_last_requests
from qpunet.simulation.compiler.schedule.durations import PICOSECONDS
from qpunet.simulation.compiler.schedule.fresh_tasks import (
    find_fresh_tasks,
    find_starved_measurements,
    find_unmeasured_tasks,
)
from qpunet.simulation.compiler.schedule.policy import (
    MAX_POLICY_TIME_S,
    NO_TIMER,
    SHOT_START,
    Policy,
    create_timers,
)
from qpunet.simulation.compiler.schedule.tasks import TaskGraph, get_dependency_rows
from qpunet.simulation.engine.timeline_format import LANE_COUNT
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel, kernel, leaf_kernel
from qpunet.simulation.kernels.simd import Vector, broadcast, convert, load, prefetch, sum_lanes
from qpunet.support.arrays import Array

_MARGIN = 1.5
"""How early a series of pairs starts, in standard deviations of its time."""
_PREFETCH_LATENESS, _TASK_LATENESS = 1 / 2, 1 / 8
"""A timer does not go back past a request to gain less than this share of the standard deviation
of that request's wait. A late task also delays the qubits that are in use."""
_ROUNDING_MARGIN = 0.5
"""Keeps an exact delay from being rounded down by a whole tick."""

_PREFETCH_DISTANCE = 8

_CLOCK_MEANS = np.dtype(
    [(name, "f8") for name in ("time", "ready_time", "deviation", "pair_time", "queue_deviation")]
    + [("previous_request", "i8")]
)
"""The mean of a clock and of its latest input, and the standard deviation of their difference.
For a request, that wait consists of `pair_time` and of a queue. `previous_request` is the last
request's clock on the path of its latest inputs, or 0."""


class MeanTimes(NamedTuple):
    """A schedule and the `_CLOCK_MEANS` of its clocks, in picoseconds."""

    schedule: Schedule
    clocks: Array

    def get_task_starts(self, tasks: Array | slice) -> Array:
        times = self.schedule.task_times[tasks]
        return np.asarray(self.clocks["time"][times["clock"]] + times["offset"])


@inline_int64_kernel
def _load_clock(samples: Array, tick: int, clock: int) -> Vector:
    return convert(load(samples, clock * LANE_COUNT), np.float64) * tick


@inline_int64_kernel
def _load_ready_time(schedule: Schedule, samples: Array, tick: int, clock: int) -> Vector:
    clocks, ready = schedule.clocks, broadcast(0.0)
    for row in schedule.inputs[clocks[clock - 1].input_stop : clocks[clock].input_stop]:
        ready = max(ready, _load_clock(samples, tick, row.clock) + row.offset)
    return ready


@leaf_kernel
def _average_clocks(schedule: Schedule, samples: Array, tick: int, means: Array) -> None:
    clocks = schedule.clocks
    for clock in range(1, len(clocks)):
        for lane in range(0, LANE_COUNT, 16):
            prefetch(samples, (clock + _PREFETCH_DISTANCE) * LANE_COUNT + lane)
        own, latest = means[clock], -1.0
        for row in schedule.inputs[clocks[clock - 1].input_stop : clocks[clock].input_stop]:
            if means[row.clock].time + row.offset > latest:
                latest, is_request = means[row.clock].time + row.offset, clocks[row.clock].pair >= 0
                own.previous_request = (
                    row.clock if is_request else means[row.clock].previous_request
                )
        time = _load_clock(samples, tick, clock)
        own.time = own.ready_time = sum_lanes(time) / LANE_COUNT
        if clocks[clock].pair >= 0:
            ready = _load_ready_time(schedule, samples, tick, clock)
            own.ready_time = sum_lanes(ready) / LANE_COUNT
            error = time - ready - (own.time - own.ready_time)
            own.deviation = np.sqrt(sum_lanes(error * error) / LANE_COUNT)


def average_clocks(schedule: Schedule, routes: Routes, samples: Array, tick: int) -> MeanTimes:
    """Return the means of `samples`, which are ticks of shape (clock_count, LANE_COUNT).

    `routes` is in the order of the schedule's requests.
    """
    means, requests = np.zeros(len(schedule.clocks), _CLOCK_MEANS), schedule.request_clocks
    _average_clocks(schedule, samples, tick, means)
    variances = means["deviation"][requests] ** 2 - (routes.pair_deviations * PICOSECONDS) ** 2
    means["pair_time"][requests] = routes.pair_times * PICOSECONDS
    means["queue_deviation"][requests] = np.sqrt(variances.clip(0))
    return MeanTimes(schedule, means)


@inline_int64_kernel
def _round_delay(picoseconds: float) -> int:
    return int(min(max(picoseconds, 0.0) + _ROUNDING_MARGIN, MAX_POLICY_TIME_S * PICOSECONDS))


@int64_kernel
def _find_timer(
    means: MeanTimes, clock: int, time: float, lateness: float, ranks: Array, max_rank: int
) -> tuple[int, int, float]:
    """Return the pair and the delay of a timer for `time` or earlier, and its mean time.

    The pair has at most `max_rank` in `ranks`. It is that of `clock` or of a previous request.
    """
    while clock:
        own, pair = means.clocks[clock], int(means.schedule.clocks[clock].pair)
        if own.time - time <= lateness * own.deviation and ranks[pair] <= max_rank:
            return pair, _round_delay(time - own.time), max(time, own.time)
        # A constant delay stands only for the part of a wait that is nearly certain.
        time, clock = min(time, max(own.ready_time, time - own.deviation)), own.previous_request
    return SHOT_START, _round_delay(time), max(time, 0.0)


@kernel
def _fill_prefetch_timers(means: MeanTimes, timers: Array) -> None:
    ranks = np.zeros(len(timers), np.int64)
    for clock, row in enumerate(means.schedule.clocks):
        if row.pair >= 0:
            own = means.clocks[clock]
            lead = own.time - own.ready_time + _MARGIN * own.deviation
            pair, delay, time = _find_timer(
                means, own.previous_request, own.ready_time - lead, _PREFETCH_LATENESS, ranks, 0
            )
            if time < own.ready_time:
                timers[row.pair].pair, timers[row.pair].delay = pair, delay


def choose_prefetch_timers(means: MeanTimes, time_unit: int) -> Array:
    """Return timers that start each request early by its wait without prefetching, and a margin."""
    timers = create_timers(len(means.schedule.request_clocks))
    _fill_prefetch_timers(means, timers)
    timers["delay"] -= timers["delay"] % time_unit
    return timers


@kernel
def average_prefetch_leads(schedule: Schedule, samples: Array, tick: int, timers: Array) -> Array:
    """Return by pair the mean picoseconds from its prefetch timer until its request is ready.

    A shot in which the timer is later counts as 0. `samples` is as for `average_clocks`.
    """
    pair_clocks, leads = np.zeros(len(timers), np.int64), np.zeros(len(timers))
    for clock, row in enumerate(schedule.clocks):
        if row.pair >= 0:
            pair_clocks[row.pair] = clock
    for pair, timer in enumerate(timers):
        if timer.pair != NO_TIMER:
            anchor = pair_clocks[timer.pair] if timer.pair >= 0 else 0
            start = _load_clock(samples, tick, anchor) + timer.delay
            ready = _load_ready_time(schedule, samples, tick, pair_clocks[pair])
            leads[pair] = sum_lanes(max(ready - start, 0.0)) / LANE_COUNT
    return leads


class Postponement(NamedTuple):
    """Arrays by task.

    Attributes:
        delays: the mean picoseconds by which it starts later, or its request is ready later.
        is_first: whether it needs a timer for that. The other tasks follow their predecessors.
        limiting_clocks: 0, or a request on the path to the task that limits its delay.
    """

    delays: Array
    is_first: Array
    limiting_clocks: Array


@inline_int64_kernel
def _get_start(graph: TaskGraph, means: MeanTimes, task: int) -> float:
    """Return the mean start of `task`, or when its request is ready."""
    time = means.schedule.task_times[task]
    own = means.clocks[time.clock]
    return float(own.ready_time if graph.tasks[task].pair >= 0 else own.time + time.offset)


@kernel
def _compute_postponement(
    graph: TaskGraph, means: MeanTimes, is_movable: Array, is_first: Array, qpu_count: int
) -> Postponement:
    """Start each task of `is_first` as late as only tasks of `is_movable` notice on average."""
    times, count = means.schedule.task_times, len(graph.tasks)
    latest_starts, variances = np.full(count, np.inf), np.zeros(count)
    delays, limiting_clocks = np.zeros(count), np.zeros(count, np.int64)
    last_task = count - 1
    for task in range(count - qpu_count, count):
        if _get_start(graph, means, task) > _get_start(graph, means, last_task):
            last_task = task
    for task in range(count - 1, -1, -1):
        reference = last_task if task >= count - qpu_count else task  # A QPU may end with the shot.
        clock, is_request = times[reference].clock, graph.tasks[task].pair >= 0
        own, start = means.clocks[clock], _get_start(graph, means, reference)
        if is_movable[task]:
            latest_starts[task] -= is_request * (own.time - own.ready_time)
            variances[task] += is_request * own.deviation**2
            delays[task] = max(latest_starts[task] - _MARGIN * np.sqrt(variances[task]) - start, 0)
        if delays[task] == 0:
            if is_request:  # It need not be ready before the end of its queue.
                start = max(start, own.time - own.pair_time - _MARGIN * own.queue_deviation)
            follows_request = not is_request and means.schedule.clocks[clock].pair >= 0
            limiting_clocks[task] = clock if follows_request else own.previous_request
            latest_starts[task], variances[task] = start, 0.0
        for row in graph.dependencies[get_dependency_rows(graph, task)]:
            if latest_starts[task] - row.offset < latest_starts[row.before]:
                latest_starts[row.before] = latest_starts[task] - row.offset
                variances[row.before] = variances[task]
                limiting_clocks[row.before] = limiting_clocks[task]
    for task in range(count):
        start, delay = _get_start(graph, means, task), 0.0
        for row in graph.dependencies[get_dependency_rows(graph, task)]:
            time = times[row.before]
            end = means.clocks[time.clock].time + time.offset + row.offset
            delay = max(delay, end + delays[row.before] - start)
        delays[task] = delays[task] if is_first[task] else min(delay, delays[task])
    return Postponement(delays, is_first & (delays > 0), limiting_clocks)


def list_postponements(
    graph: TaskGraph, means: MeanTimes, qpu_count: int
) -> Iterator[Postponement]:
    """Yield a postponement of local tasks, and those of further tasks that gain more than noise.

    The first delays no request. The second also postpones fresh requests, and the third begins the
    states that would otherwise wait for much longer than any queue. The fourth does so without
    delaying the measurement of a state that had to begin early.
    """

    def compute(is_movable: Array, is_first: Array) -> Postponement:
        is_first = is_movable & is_first & graph.tasks["begins_state"]
        return _compute_postponement(graph, means, is_movable, is_first, qpu_count)

    fresh, requests = find_fresh_tasks(graph), graph.requests["task"]
    yield compute(fresh.is_fresh & (graph.tasks["pair"] < 0), fresh.is_used)
    remote = compute(*fresh)
    pair_times = means.clocks["pair_time"][means.schedule.task_times["clock"][requests]]
    if (remote.delays[requests] > pair_times).any():
        yield remote
    unmeasured = find_unmeasured_tasks(graph)
    longest_wait = (means.clocks["time"] - means.clocks["ready_time"]).max()
    gains = compute(*unmeasured).delays - remote.delays
    if (is_early := graph.tasks["begins_state"] & (gains > 2 * longest_wait)).any():
        is_first = remote.is_first | is_early & unmeasured.is_used
        yield (late := compute(unmeasured.is_fresh, is_first))
        if (is_starved := find_starved_measurements(graph, late.delays, 2 * longest_wait)).any():
            yield compute(unmeasured.is_fresh & ~is_starved, is_first)


def postpone_ancillas(graph: TaskGraph, means: MeanTimes, qpu_count: int) -> Postponement:
    """Begin each state as late as no measurement and no request notices on average.

    A timer costs time in every shot, so it must gain more than the time of the pair that it awaits.
    """
    tasks = graph.tasks
    is_movable = ~(tasks["is_fixed"] | tasks["is_measurement"]) & (tasks["pair"] < 0)
    is_first = is_movable & tasks["begins_state"]
    delays, is_first, clocks = _compute_postponement(graph, means, is_movable, is_first, qpu_count)
    is_first &= (clocks > 0) & (delays > means.clocks["pair_time"][clocks])
    return Postponement(delays, is_first, clocks)


@kernel
def _fill_task_timers(
    graph: TaskGraph, means: MeanTimes, postponement: Postponement, ranks: Array, timers: Array
) -> None:
    """No timer changes which requests precede a request, or the release of a kept qubit."""
    last_ranks = find_last_requests(graph, ranks, timers)
    max_ranks = np.full(len(graph.tasks), len(ranks))
    for pair, request in enumerate(graph.requests):
        max_ranks[request.task] = ranks[pair] - 1
        if request.release_task >= 0:
            max_ranks[request.release_task] = last_ranks[request.release_task]
    for row in graph.dependencies[::-1]:
        max_ranks[row.before] = min(max_ranks[row.before], max_ranks[row.after])
    for task in np.flatnonzero(postponement.is_first):
        start, clock = _get_start(graph, means, int(task)), postponement.limiting_clocks[task]
        pair, delay, time = _find_timer(
            means, clock, start + postponement.delays[task], _TASK_LATENESS, ranks, max_ranks[task]
        )
        if time > start:
            timers[task].pair, timers[task].delay = pair, delay


def add_task_timers(
    graph: TaskGraph, means: MeanTimes, postponement: Postponement, policy: Policy, time_unit: int
) -> Array:
    """Return the `task_timers` of `policy` with those for `postponement` added or replaced."""
    timers = policy.task_timers.copy()
    _fill_task_timers(graph, means, postponement, np.argsort(policy.order), timers)
    timers["delay"] -= timers["delay"] % time_unit
    return timers


@leaf_kernel
def compute_total_wait(graph: TaskGraph, means: MeanTimes) -> float:
    """Return the picoseconds for which all qubits together hold states."""
    total, times = 0.0, means.schedule.task_times
    for row in graph.dependencies:
        if row.has_state and graph.tasks[row.after].pair < 0:
            before, after = times[row.before], times[row.after]
            start = means.clocks[before.clock].time + before.offset
            total += means.clocks[after.clock].time + after.offset - start
    return total
