"""Expresses the start of every task as a clock plus a constant.

Clocks are the times that vary by shot. Clock 0 is the start of the shot, and clock i + 1 belongs to
step i of the link program: the latest of its inputs or, for a request, the pair's consumption.

The tasks of a block share a clock, so each waits for the inputs of all. `blocks` chooses them.

No input follows a consumption by less than the protocol time. Every other clock is therefore known
that long ahead. Borrowers rely on this, and a short preparation starts before its clock.
"""

import math
from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.schedule.tasks import ORDER_ONLY, TaskGraph
from qpunet.kernels.hints import keep_code_compact
from qpunet.kernels.jit import inline_int64_kernel, int64_kernel, leaf_kernel

CLOCK = np.dtype([("input_stop", "i4"), ("request", "i4"), ("released_task", "i4")])
"""A clock's inputs start at the previous clock's stop. `request` is the one that it consumes, and
`released_task` the remote task whose kept slot it frees. Either is -1 if there is none."""
TIME = np.dtype([("clock", "i8"), ("offset", "i8")])
"""A clock plus picoseconds."""
INPUT = np.dtype([*TIME.descr, ("has_state", "?")], align=True)
"""A time that a clock waits for, and whether a qubit's state waits from the one to the other."""

PENDING = -1
"""The clock of a task that has no time yet."""
STATE = np.dtype(
    [
        *((name, "i8") for name in ("clock_count", "input_count", "tolerance", "protocol_time")),
        ("path_length", "i8"),
        ("prefetch", "?"),
        ("has_long_preparation", "?"),
        ("has_mean_times", "?"),
        ("needs_mean_times", "?"),
    ],
    align=True,
)
PATH = np.dtype([("clock", "i8"), ("gap", "i8"), ("deviation", "f8"), ("overlap", "f8")])
"""A clock that a later one waits for. Between the two are `gap` picoseconds and some pairs, whose
largest standard deviation is `deviation`. Their rough time exceeds the real one by `overlap`."""
PROGRESS = np.dtype(
    [
        *((name, "i8") for name in ("depth", "preparation_time", "lead", "ready_offset")),
        *((name, "i8") for name in ("remaining_time", "max_offset")),
        *((name, "f8") for name in ("deadline", "block_deadline", "use_time")),
        *((name, "f8") for name in ("earliest_start", "latest_start")),
        *((name, "i4") for name in ("cursor", "next_release", "first_release", "ready_clock")),
        ("is_preparation", "?"),
    ],
    align=True,
)
"""By task, in picoseconds.

- `depth`: the longest chain of pending tasks up to its end.
- `preparation_time`: the longest chain of preparations up to its end.
- `lead`: how long before its clock it may start.
- `deadline`: the rough time until which it can wait. `block_deadline` is the earliest among it and
  its pending ancestors.
- `use_time`: the rough start of the task or, for a preparation, of the last task that uses it.
- `earliest_start`: its rough start if it had a clock of its own.
- `latest_start`: for a preparation, the last rough start that delays none of its uses.
- `ready_clock`, `ready_offset`: a time before which the qubits of its request need not be ready.

The other integer fields serve passes over a block and a linked list."""


class Schedule(NamedTuple):
    """When each task runs.

    Attributes:
        task_times: `TIME`, the start of each task.
        request_tasks: int64, the remote tasks in reservation order.
        rough_times: by request, its consumption in picoseconds if every pair took its mean time.
        clocks: `CLOCK` rows, from clock 0.
        inputs: `INPUT` rows.
        resolution: the picoseconds of which every input's offset is a multiple.
        has_long_preparation: if not, the schedule is the same with and without prefetching.
        needs_mean_times: whether it serves only to measure the requests' mean times.
    """

    task_times: Array
    request_tasks: Array
    rough_times: Array
    clocks: Array
    inputs: Array
    resolution: int
    has_long_preparation: bool = False
    needs_mean_times: bool = False


class ClockBuilder(NamedTuple):
    """The schedule so far, and scratch space.

    Attributes:
        clock_times: float64, each clock's rough time, which includes the delays of earlier blocks.
        mean_times: float64, each clock's mean time, if the requests' times have been measured.
        pair_times, pair_deviations: by pair, the mean and the standard deviation of its time.
        last_reads, previous_reads: the inputs that read each clock, as linked lists, latest first.
        shifts: by dependency, the least time from its first task's clock to its second task's.
        block: room for three nested blocks.
        path: `PATH` rows, from the last clock that a search went back from.
    """

    state: Array
    graph: TaskGraph
    schedule: Schedule
    progress: Array
    clock_times: Array
    mean_times: Array
    pair_times: Array
    pair_deviations: Array
    last_reads: Array
    previous_reads: Array
    shifts: Array
    block: Array
    stack: Array
    path: Array


@inline_int64_kernel
def get_rows(graph: TaskGraph, task: int) -> slice:
    """Return the task's rows of `graph.dependencies`."""
    return slice(graph.dependency_offsets[task], graph.dependency_offsets[task + 1])


@inline_int64_kernel
def _get_input_rows(schedule: Schedule, clock: int) -> slice:
    return slice(schedule.clocks[clock - 1].input_stop, schedule.clocks[clock].input_stop)


@inline_int64_kernel
def get_min_offset(builder: ClockBuilder, clock: int) -> int:
    """Return the least offset of an input that reads `clock`."""
    return int(builder.state[0].protocol_time * (builder.schedule.clocks[clock].request >= 0))


@int64_kernel
def add_input(builder: ClockBuilder, clock: int, offset: int, has_state: bool) -> None:
    """Make the next clock wait for a time."""
    state, inputs = builder.state[0], builder.schedule.inputs
    first_input = builder.schedule.clocks[state.clock_count - 1].input_stop
    index = builder.last_reads[clock]
    if index >= first_input:
        inputs[index].offset = max(inputs[index].offset, offset)
        return
    builder.previous_reads[state.input_count], builder.last_reads[clock] = index, state.input_count
    inputs[state.input_count].clock, inputs[state.input_count].offset = clock, offset
    inputs[state.input_count].has_state = has_state
    state.input_count += 1


@int64_kernel
def find_latest_input(builder: ClockBuilder, clock: int) -> tuple[int, int]:
    """Return the clock and the offset of the input of `clock` whose rough time is latest."""
    latest, latest_offset = 0, 0
    for source in builder.schedule.inputs[_get_input_rows(builder.schedule, clock)]:
        time = builder.clock_times[source.clock] + source.offset
        if time >= builder.clock_times[latest] + latest_offset:
            latest, latest_offset = source.clock, source.offset
    return latest, latest_offset


@int64_kernel
def add_clock(builder: ClockBuilder, request: int, released_task: int) -> int:
    """Return a new clock, whose inputs are rounded up to the resolution.

    A block's clock is first moved back to the tick before its latest input. Its tasks add the
    remainder again, so that a long series of blocks does not add up rounding errors.
    """
    state, resolution = builder.state[0], builder.schedule.resolution
    clock = int(state.clock_count)
    row = builder.schedule.clocks[clock]
    row.input_stop, row.request, row.released_task = state.input_count, request, released_task
    state.clock_count += 1
    latest, offset = find_latest_input(builder, clock)
    remainder = offset % resolution if request < 0 and released_task < 0 else 0
    builder.clock_times[clock] = builder.clock_times[latest] + (offset - remainder)
    builder.mean_times[clock] = 0
    for source in builder.schedule.inputs[_get_input_rows(builder.schedule, clock)]:
        source.offset += (remainder - source.offset) % resolution - remainder
        mean_time = builder.mean_times[source.clock] + source.offset
        builder.mean_times[clock] = max(builder.mean_times[clock], mean_time)
    return clock


@inline_int64_kernel
def discard_inputs(builder: ClockBuilder) -> None:
    """Remove the inputs that were added since the last clock."""
    state, schedule = builder.state[0], builder.schedule
    while state.input_count > schedule.clocks[state.clock_count - 1].input_stop:
        state.input_count -= 1
        clock = schedule.inputs[state.input_count].clock
        builder.last_reads[clock] = builder.previous_reads[state.input_count]


@inline_int64_kernel
def _find_input(builder: ClockBuilder, earlier: int, later: int) -> int:
    """Return the input through which clock `later` waits for `earlier`, or -1."""
    clocks, index = builder.schedule.clocks, int(builder.last_reads[earlier])
    while index >= clocks[later].input_stop:
        index = builder.previous_reads[index]
    return index if index >= clocks[later - 1].input_stop else -1


@int64_kernel
def collect_block(builder: ClockBuilder, root: int, start: int) -> slice:
    """Put `root` and its pending ancestors in `block[start:]` in dependency order."""
    keep_code_compact()
    graph, stack, progress = builder.graph, builder.stack, builder.progress
    stack[0], stack_size, stop = root, 1, start
    while stack_size:
        task = stack[stack_size - 1]
        index = graph.dependency_offsets[task] + progress[task].cursor
        progress[task].cursor += 1  # A task with a positive cursor is in the block.
        if index == graph.dependency_offsets[task + 1]:
            builder.block[stop] = task
            stop, stack_size = stop + 1, stack_size - 1
            continue
        row = graph.dependencies[index]
        is_pending = builder.schedule.task_times[row.before].clock == PENDING
        if is_pending and progress[row.before].cursor == 0:
            stack[stack_size] = row.before
            stack_size += 1
    for task in builder.block[start:stop]:
        progress[task].cursor = 0
    return slice(start, stop)


@int64_kernel
def find_covering_clock(builder: ClockBuilder, block: Array) -> int:
    """Return the clock of a predecessor of `block` that never ends before the others, or -1."""
    keep_code_compact()
    graph, times, latest, latest_end = builder.graph, builder.schedule.task_times, 0, 0
    for task in block:
        for row in graph.dependencies[get_rows(graph, task)]:
            clock, end = times[row.before].clock, times[row.before].offset + row.offset
            if (clock, end) > (latest, latest_end):
                latest, latest_end = clock, end
    for task in block:
        for row in graph.dependencies[get_rows(graph, task)]:
            clock, end = times[row.before].clock, times[row.before].offset + row.offset
            if PENDING != clock != latest:
                index = _find_input(builder, clock, latest)
                if index < 0 or end > builder.schedule.inputs[index].offset + latest_end:
                    return -1
    return latest


@int64_kernel
def add_block_inputs(builder: ClockBuilder, block: Array) -> None:
    """Make the next clock wait for the predecessors of `block`, as far as its tasks need them.

    Each task's `offset` becomes its start if only the tasks of `block` delay it.
    """
    keep_code_compact()
    times = builder.schedule.task_times
    for task in block:
        dependencies, start = (
            builder.graph.dependencies[get_rows(builder.graph, task)],
            -builder.progress[task].lead,
        )
        for row in dependencies:
            if times[row.before].clock == PENDING:
                start = max(start, times[row.before].offset + row.offset)
        times[task].offset = start
        for row in dependencies:
            before = times[row.before]
            if before.clock != PENDING and row.offset != ORDER_ONLY:
                offset = before.offset + row.offset - start
                offset = max(offset, get_min_offset(builder, before.clock))
                add_input(builder, before.clock, offset, False)


@int64_kernel
def start_block(builder: ClockBuilder, block: Array, clock: int) -> None:
    """Start each task of `block` as soon after `clock` as its predecessors allow."""
    keep_code_compact()
    graph, times = builder.graph, builder.schedule.task_times
    # A clock below the protocol time follows no pair, so its rough time is exact.
    max_lead = max(builder.clock_times[clock], 0.0) * (builder.schedule.clocks[clock].request < 0)
    for task in block:
        start = -int(min(builder.progress[task].lead, max_lead))
        for index in range(graph.dependency_offsets[task], graph.dependency_offsets[task + 1]):
            row = graph.dependencies[index]
            if row.offset == ORDER_ONLY:
                continue
            before, builder.shifts[index] = times[row.before], 0
            if before.clock != clock:
                source = builder.schedule.inputs[_find_input(builder, before.clock, clock)]
                builder.shifts[index] = source.offset
                source.has_state |= row.has_state
            start = max(start, before.offset + row.offset - builder.shifts[index])
        times[task].clock, times[task].offset = clock, start


@int64_kernel
def postpone_preparations(builder: ClockBuilder, block: Array, max_offset: int) -> None:
    """Move preparations that are early for a last task of `block` at `max_offset`.

    `postpone_tasks` comes too late for one that a further use reads from another clock.
    """
    keep_code_compact()
    times, progress = builder.schedule.task_times, builder.progress
    for task in block:
        progress[task].max_offset = max_offset
    for task in block[::-1]:
        own, time = progress[task], times[task]
        offset = own.max_offset
        excess = builder.clock_times[time.clock] + offset - own.latest_start
        if excess > 1:
            unit = max(builder.state[0].protocol_time, builder.schedule.resolution)
            offset -= math.ceil(excess / unit) * unit
        if own.is_preparation and offset > time.offset + builder.state[0].tolerance:
            time.offset = offset
        for row in builder.graph.dependencies[get_rows(builder.graph, task)]:
            before = progress[row.before]
            before.max_offset = min(before.max_offset, time.offset - max(row.offset, 0))


@int64_kernel
def try_block(builder: ClockBuilder, block: Array, clock: int, max_lateness: float) -> bool:
    """Start `block` on `clock`, or for -1 on a new clock with the inputs that were just added.

    Returns False and leaves `block` pending if a task would miss its deadline by over
    `max_lateness`.
    """
    keep_code_compact()
    times, is_new = builder.schedule.task_times, clock < 0
    clock = add_clock(builder, -1, -1) if is_new else clock
    start_block(builder, block, clock)
    lateness = -np.inf
    for task in block:
        start = builder.clock_times[clock] + times[task].offset
        lateness = max(lateness, start - builder.progress[task].deadline)
    if lateness <= max_lateness + 1:  # Rough times are not whole picoseconds.
        postpone_preparations(builder, block, times[block[-1]].offset)
        return True
    for task in block:
        times[task].clock = PENDING
    if is_new:
        builder.state[0].clock_count -= 1
        discard_inputs(builder)
    return False


@leaf_kernel
def _move_to_latest_starts(
    graph: TaskGraph, times: Array, shifts: Array, is_moved: Array, latest_starts: Array
) -> None:
    for task in range(len(times) - 1, -1, -1):
        if is_moved[task]:
            times[task].offset = latest_starts[task]
        for index in range(graph.dependency_offsets[task], graph.dependency_offsets[task + 1]):
            before, offset = graph.dependencies[index].before, graph.dependencies[index].offset
            if offset != ORDER_ONLY:
                latest = times[task].offset + shifts[index] - offset
                latest_starts[before] = min(latest_starts[before], latest)


@leaf_kernel
def _enforce_dependencies(
    dependencies: Array, times: Array, shifts: Array, is_moved: Array
) -> None:
    for index, row in enumerate(dependencies):
        if is_moved[row.after] and row.offset != ORDER_ONLY:
            start = times[row.before].offset + row.offset - shifts[index]
            times[row.after].offset = max(times[row.after].offset, start)


def postpone_tasks(builder: ClockBuilder, is_used: Array) -> None:
    """Move each preparation and local task that is not urgent as late as no other task notices.

    An unused preparation does not hold back its predecessors, but follows them at once.
    """
    graph, times, shifts = builder.graph, builder.schedule.task_times, builder.shifts
    tasks, is_preparation = graph.tasks, builder.progress["is_preparation"]
    is_moved = (tasks["pair"] < 0) & ~(tasks["is_urgent"] | tasks["is_exact"])
    is_moved |= is_preparation & is_used
    latest_starts = np.full(len(tasks), np.iinfo(np.int64).max)
    if (is_unused := is_preparation & ~is_used).any():
        offsets = times["offset"][is_unused]
        _move_to_latest_starts(graph, times, shifts, is_moved | is_unused, latest_starts.copy())
        times["offset"][is_unused] = offsets
        _enforce_dependencies(graph.dependencies, times, shifts, is_unused)
    _move_to_latest_starts(graph, times, shifts, is_moved, latest_starts)
