"""Expresses the start of every task exactly, as a clock plus a constant.

Clocks are the times that vary by shot. Clock 0 is the start of the shot, and clock i + 1 belongs to
step i of the link program: the latest of its inputs or, for a request, the pair's consumption.
A task needs no clock of its own if one predecessor provably never ends before the others.

A time is *known* from the last consumption that it depends on. A task starts at least its `lead`
after that, and a request is ready at least the policy's `notice` after it. Further clocks hold that
last consumption where it is recent enough to matter.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.compiler.schedule.policy import NO_TIMER, Policy
from qpunet.simulation.compiler.schedule.tasks import TaskGraph, get_dependency_rows
from qpunet.simulation.kernels.jit import inline_int64_kernel, kernel, leaf_kernel
from qpunet.simulation.kernels.simd import prefetch
from qpunet.simulation.kernels.sorting import sort_by_key
from qpunet.support.arrays import Array

CLOCK = np.dtype([("input_stop", "i4"), ("pair", "i4"), ("released_pair", "i4")])
"""A clock's inputs start at the previous clock's stop. `pair` is the one that it consumes, and
`released_pair` the one whose kept qubit it frees. Either is -1 if there is none."""
TIME = np.dtype([("clock", "i8"), ("offset", "i8")])
"""A clock plus picoseconds."""
INPUT = np.dtype([("offset", "i8"), ("clock", "i4"), ("has_state", "?")], align=True)
"""A time that a clock waits for, and whether a qubit's state waits from the one to the other."""

_STATE = np.dtype([(name, "i8") for name in ("clock_count", "input_count", "horizon")])
_NEVER = 1 << 62
_MAX_SCANNED_INPUT_COUNT = 16
_PREFETCH_DISTANCE = 8


class Schedule(NamedTuple):
    """When each task runs.

    Attributes:
        task_times: `TIME`, the start of each task.
        clocks: `CLOCK` rows, from clock 0.
        inputs: `INPUT` rows.
    """

    task_times: Array
    clocks: Array
    inputs: Array

    @property
    def request_clocks(self) -> Array:
        """The clock of each request, in the order of the link program."""
        return np.flatnonzero(self.clocks["pair"] >= 0)

    @property
    def request_pairs(self) -> Array:
        """The pair of each request, in the order of the link program."""
        return self.clocks["pair"][self.request_clocks].astype(np.int64)


class _ClockBuilder(NamedTuple):
    """The schedule so far. The inputs after the last clock's are those of the next one.

    Attributes:
        state: one `_STATE` row. No task or request needs more notice than `horizon`.
        open_inputs: by clock, the index of the open input that reads it, if there is one.
        last_reads: by clock, the last input of an existing clock that reads it.
        known_times: `TIME` by clock: the clock is at least the offset after that other clock, which
            is the last of its consumptions within the horizon. Without one, the offset is `_NEVER`.
    """

    state: Array
    schedule: Schedule
    open_inputs: Array
    last_reads: Array
    known_times: Array


@inline_int64_kernel
def _get_first_open_input(builder: _ClockBuilder) -> int:
    return int(builder.schedule.clocks[builder.state[0].clock_count - 1].input_stop)


@inline_int64_kernel
def _get_open_rows(builder: _ClockBuilder) -> slice:
    return slice(_get_first_open_input(builder), builder.state[0].input_count)


@inline_int64_kernel
def _append_input(builder: _ClockBuilder, clock: int, offset: int, has_state: bool) -> None:
    row = builder.schedule.inputs[builder.state[0].input_count]
    row.clock, row.offset, row.has_state = clock, offset, has_state
    builder.state[0].input_count += 1


@inline_int64_kernel
def _add_input(builder: _ClockBuilder, clock: int, offset: int, has_state: bool) -> None:
    """Make the next clock wait for a time."""
    index, count = builder.open_inputs[clock], builder.state[0].input_count
    row = builder.schedule.inputs[index]
    if _get_first_open_input(builder) <= index < count and row.clock == clock:
        row.offset, row.has_state = max(row.offset, offset), row.has_state or has_state
    else:
        builder.open_inputs[clock] = count
        _append_input(builder, clock, offset, has_state)


@inline_int64_kernel
def _require_notice(builder: _ClockBuilder, notice: int) -> None:
    """Make the next clock wait for `notice` after each consumption that its inputs depend on."""
    for row in builder.schedule.inputs[_get_open_rows(builder)]:
        known = builder.known_times[row.clock]
        if known.offset + row.offset < notice:
            _add_input(builder, known.clock, notice, False)


@inline_int64_kernel
def _close_clock(builder: _ClockBuilder, pair: int, released_pair: int) -> int:
    """Return a new clock with the open inputs, which is known only when it happens."""
    state = builder.state[0]
    for index in range(_get_first_open_input(builder), state.input_count):
        builder.last_reads[builder.schedule.inputs[index].clock] = index
    clock = int(state.clock_count)
    row = builder.schedule.clocks[clock]
    row.input_stop, row.pair, row.released_pair = state.input_count, pair, released_pair
    builder.known_times[clock].clock, builder.known_times[clock].offset = clock, 0
    state.clock_count += 1
    return clock


@inline_int64_kernel
def _add_join(builder: _ClockBuilder) -> int:
    """Return a new clock that is the latest of the open inputs, and find when it is known."""
    state, inputs = builder.state[0], builder.schedule.inputs[_get_open_rows(builder)]
    clock = _close_clock(builder, -1, -1)
    for row in inputs:
        known = builder.known_times[row.clock]
        if known.offset + row.offset < state.horizon:
            _add_input(builder, known.clock, known.offset + row.offset, False)
    known, consumptions = (
        builder.known_times[clock],
        builder.schedule.inputs[_get_open_rows(builder)],
    )
    known.offset = _NEVER
    for row in consumptions:
        known.clock, known.offset, row.offset = row.clock, min(known.offset, row.offset), 0
    if len(consumptions) > 1:
        known.clock = _close_clock(builder, -1, -1)
    state.input_count = _get_first_open_input(builder)
    return clock


@inline_int64_kernel
def _find_input(builder: _ClockBuilder, earlier: int, later: int) -> int:
    """Return the input through which clock `later` waits for `earlier`, or -1 if none is found."""
    clocks, last_read = builder.schedule.clocks, int(builder.last_reads[earlier])
    start, stop = int(clocks[later - 1].input_stop), int(clocks[later].input_stop)
    if start <= last_read < stop:
        return last_read
    for index in range(start, min(stop, start + _MAX_SCANNED_INPUT_COUNT)):
        if builder.schedule.inputs[index].clock == earlier:
            return index
    return -1


@inline_int64_kernel
def _reuse_clock(builder: _ClockBuilder, task: int, lead: int) -> bool:
    """Give `task` the time of an open input that is never before the others, if there is one."""
    inputs = builder.schedule.inputs[_get_open_rows(builder)]
    latest = inputs[0]
    for row in inputs:
        latest = row if row.clock > latest.clock else latest
    if builder.known_times[latest.clock].offset + latest.offset < lead:
        return False
    for row in inputs:
        if row.clock != latest.clock:
            index = _find_input(builder, row.clock, latest.clock)
            if index < 0 or builder.schedule.inputs[index].offset + latest.offset < row.offset:
                return False
    for row in inputs:
        if row.clock != latest.clock and row.has_state:
            builder.schedule.inputs[_find_input(builder, row.clock, latest.clock)].has_state = True
    time = builder.schedule.task_times[task]
    time.clock, time.offset = latest.clock, latest.offset
    builder.state[0].input_count = _get_first_open_input(builder)
    return True


@inline_int64_kernel
def _add_task_inputs(builder: _ClockBuilder, graph: TaskGraph, timers: Array, task: int) -> None:
    times, lead, timer = builder.schedule.task_times, graph.tasks[task].lead, timers[task]
    for row in graph.dependencies[get_dependency_rows(graph, task)]:
        before = times[row.before]
        _add_input(builder, before.clock, before.offset + row.offset, row.has_state)
    if timer.pair != NO_TIMER or len(builder.schedule.inputs[_get_open_rows(builder)]) == 0:
        clock = times[graph.requests[timer.pair].task].clock if timer.pair >= 0 else 0
        _add_input(builder, clock, timer.delay, False)
    for row in builder.schedule.inputs[_get_open_rows(builder)]:
        if row.clock == 0 or builder.schedule.clocks[row.clock].pair >= 0:
            row.offset = max(row.offset, lead)


@leaf_kernel
def _assign_clocks(
    builder: _ClockBuilder,
    graph: TaskGraph,
    sequence: Array,
    releases: tuple[Array, Array],
    timers: Array,
    notice: int,
) -> None:
    times, (released_pairs, release_offsets) = builder.schedule.task_times, releases
    for index, task in enumerate(sequence):
        # `sequence` jumps between QPUs, so the processor cannot predict these rows.
        distant = sequence[min(index + 2 * _PREFETCH_DISTANCE, len(sequence) - 1)]
        upcoming = sequence[min(index + _PREFETCH_DISTANCE, len(sequence) - 1)]
        prefetch(graph.tasks, distant)
        prefetch(graph.dependency_offsets, distant)
        prefetch(times, distant)
        prefetch(timers, distant)
        prefetch(release_offsets, distant)
        prefetch(graph.dependencies, graph.dependency_offsets[upcoming])
        prefetch(graph.dependencies, graph.dependency_offsets[upcoming] + 2)
        row, time = graph.tasks[task], times[task]
        _add_task_inputs(builder, graph, timers, task)
        if row.pair >= 0:
            _require_notice(builder, notice)
            time.clock = _close_clock(builder, row.pair, -1)
        elif not _reuse_clock(builder, task, row.lead):
            _require_notice(builder, row.lead)
            time.clock = _add_join(builder)
        for pair in released_pairs[release_offsets[task + 1] : release_offsets[task + 2]]:
            # The first input, which is the only measured one, is the start of the qubit's stay.
            _append_input(builder, times[graph.requests[pair].task].clock, 0, True)
            _append_input(builder, time.clock, time.offset + row.duration, False)
            known = builder.known_times[time.clock]
            if known.offset + time.offset + row.duration < notice:
                _append_input(builder, known.clock, notice, False)
            _close_clock(builder, -1, pair)


@kernel
def find_last_requests(graph: TaskGraph, ranks: Array, timers: Array) -> Array:
    """Return by task the highest of the pairs' `ranks` that it is or depends on, or -1.

    Raises:
        ValueError: a request depends on itself or on one of a higher rank.
    """
    last_ranks = np.empty(len(graph.tasks), np.int32)
    for task, row in enumerate(graph.tasks):
        rank = ranks[timers[task].pair] if timers[task].pair >= 0 else -1
        for index in range(graph.dependency_offsets[task], graph.dependency_offsets[task + 1]):
            rank = max(rank, last_ranks[graph.dependencies[index].before])
        if row.pair >= 0 and rank >= ranks[row.pair]:
            raise ValueError("the policy's order puts a request before one that it waits for")
        last_ranks[task] = ranks[row.pair] if row.pair >= 0 else rank
    return last_ranks


@kernel
def _find_used_clocks(schedule: Schedule) -> Array:
    clocks, is_used = schedule.clocks, np.zeros(len(schedule.clocks), np.bool_)
    is_used[0] = True
    for time in schedule.task_times:
        is_used[time.clock] = True
    for clock in range(len(clocks) - 1, 0, -1):
        is_used[clock] |= clocks[clock].released_pair >= 0
        for index in range(clocks[clock - 1].input_stop, clocks[clock].input_stop):
            is_used[schedule.inputs[index].clock] |= is_used[clock]
    return is_used


@kernel
def select_clocks(schedule: Schedule, order: Array) -> Schedule:
    """Return `schedule` with only the clocks in `order`, numbered by their index in it."""
    new_clocks, input_count = np.zeros(len(schedule.clocks), np.int32), 0
    clocks, task_times = np.empty(len(order), CLOCK), schedule.task_times.copy()
    for index, clock in enumerate(order):
        new_clocks[clock], clocks[index] = index, schedule.clocks[clock]
        start = schedule.clocks[clock - 1].input_stop if clock else 0
        input_count += schedule.clocks[clock].input_stop - start
        clocks[index].input_stop = input_count
    inputs, position = np.empty(input_count, INPUT), 0
    for index, clock in enumerate(order):
        shift = schedule.clocks[clock].input_stop - clocks[index].input_stop
        while position < clocks[index].input_stop:
            inputs[position] = schedule.inputs[position + shift]
            inputs[position].clock = new_clocks[inputs[position].clock]
            position += 1
    for time in task_times:
        time.clock = new_clocks[time.clock]
    return Schedule(task_times, clocks, inputs)


def assign_clocks(graph: TaskGraph, policy: Policy) -> Schedule:
    """Return the schedule in which each task directly follows the last request that it needs."""
    task_count, pair_count, timers = len(graph.tasks), len(graph.requests), policy.task_timers
    keys = 2 * find_last_requests(graph, np.argsort(policy.order), timers) + 2
    keys[graph.requests["task"]] -= 1
    clock_capacity = 2 * task_count + pair_count + 1
    input_capacity = 4 * (len(graph.dependencies) + task_count) + 3 * pair_count
    builder = _ClockBuilder(
        np.array([(1, 0, max(policy.notice, graph.tasks["lead"].max()))], _STATE),
        Schedule(
            np.zeros(task_count, TIME),
            np.empty(clock_capacity, CLOCK),
            np.empty(input_capacity, INPUT),
        ),
        np.zeros(clock_capacity, np.int32),
        np.full(clock_capacity, -1, np.int32),
        np.empty(clock_capacity, TIME),
    )
    builder.schedule.clocks[0], builder.known_times[0] = (0, -1, -1), (0, _NEVER)
    sequence = sort_by_key(keys, 2 * pair_count + 1)[0]
    releases = sort_by_key(graph.requests["release_task"] + 1, task_count + 1)
    _assign_clocks(builder, graph, sequence, releases, timers, policy.notice)
    clock_count = builder.state[0]["clock_count"]
    schedule = builder.schedule._replace(clocks=builder.schedule.clocks[:clock_count])
    return select_clocks(schedule, np.flatnonzero(_find_used_clocks(schedule)))
