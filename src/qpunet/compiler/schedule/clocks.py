"""Expresses the start of every task as a clock plus a constant.

Clocks are the times that vary by shot. Clock 0 is the start of the shot, and clock i + 1 belongs to
step i of the link program: the latest of its inputs or, for a request, the pair's consumption.

A local task stays pending until a measurement, a barrier or a request needs it. It then runs in one
block with its pending ancestors, once all inputs of the block are ready. That resets qubits just in
time and keeps the steps few. Unconnected tasks never share a block, and a task that is long, or
that something else needs sooner, starts a block of its own.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.schedule.order import RequestOrder
from qpunet.compiler.schedule.tasks import ORDER_ONLY, TaskGraph
from qpunet.kernels.hints import keep_code_compact
from qpunet.kernels.jit import inline_int64_kernel, int64_kernel, kernel, leaf_kernel
from qpunet.kernels.sorting import sort_by_key

CLOCK = np.dtype([("input_stop", "i4"), ("request", "i4"), ("released_task", "i4")])
"""A clock's inputs start at the previous clock's stop. `request` is the one that it consumes, and
`released_task` the remote task whose kept slot it frees. Either is -1 if there is none."""
TIME = np.dtype([("clock", "i8"), ("offset", "i8")])
"""A clock plus picoseconds."""
INPUT = np.dtype([*TIME.descr, ("has_state", "?")], align=True)
"""A time that a clock waits for, and whether a qubit's state waits from the one to the other."""

_MEASUREMENT_SLACK = 4
"""How long a block may delay a measurement, in mean times that a ready request waits for slots. It
halves the steps of a busy network for 2% more errors; see journal/link-timeline.md."""
_PENDING = -1
_STATE = np.dtype(
    [(name, "i8") for name in ("clock_count", "input_count", "tolerance", "protocol_time")]
)
_PROGRESS = np.dtype(
    [
        ("depth", "i8"),
        ("deadline", "f8"),
        ("cursor", "i4"),
        ("next_release", "i4"),
        ("first_release", "i4"),
    ],
    align=True,
)
"""By task. `depth` is the longest chain of pending tasks up to its end, and `deadline` the rough
time until which they can all wait. The other fields serve a search and a linked list."""


class Schedule(NamedTuple):
    """When each task runs.

    Attributes:
        task_times: `TIME`, the start of each task.
        request_tasks: int64, the remote tasks in reservation order.
        rough_times: by request, its consumption in picoseconds if every pair took its mean time.
        clocks: `CLOCK` rows, from clock 0.
        inputs: `INPUT` rows.
        resolution: the picoseconds of which every input's offset is a multiple.
    """

    task_times: Array
    request_tasks: Array
    rough_times: Array
    clocks: Array
    inputs: Array
    resolution: int


class _ClockBuilder(NamedTuple):
    """The schedule so far, and scratch space.

    Attributes:
        last_reads, previous_reads: the inputs that read each clock, as linked lists, latest first.
        shifts: by dependency, the least time from its first task's clock to its second task's.
    """

    state: Array
    graph: TaskGraph
    schedule: Schedule
    progress: Array
    last_reads: Array
    previous_reads: Array
    shifts: Array
    block: Array
    stack: Array


@inline_int64_kernel
def _add_input(builder: _ClockBuilder, clock: int, offset: int, has_state: bool) -> None:
    """Make the next clock wait for a time."""
    state, inputs = builder.state[0], builder.schedule.inputs
    first_input = builder.schedule.clocks[state.clock_count - 1].input_stop
    index, offset = builder.last_reads[clock], offset + -offset % builder.schedule.resolution
    if index >= first_input:
        inputs[index].offset = max(inputs[index].offset, offset)
        return
    builder.previous_reads[state.input_count], builder.last_reads[clock] = index, state.input_count
    inputs[state.input_count].clock, inputs[state.input_count].offset = clock, offset
    inputs[state.input_count].has_state = has_state
    state.input_count += 1


@inline_int64_kernel
def _add_clock(builder: _ClockBuilder, request: int, released_task: int) -> int:
    state = builder.state[0]
    row = builder.schedule.clocks[state.clock_count]
    row.input_stop, row.request, row.released_task = state.input_count, request, released_task
    state.clock_count += 1
    return int(state.clock_count - 1)


@inline_int64_kernel
def _find_input(builder: _ClockBuilder, earlier: int, later: int) -> int:
    """Return the input through which clock `later` waits for `earlier`, or -1."""
    clocks, index = builder.schedule.clocks, int(builder.last_reads[earlier])
    while index >= clocks[later].input_stop:
        index = builder.previous_reads[index]
    return index if index >= clocks[later - 1].input_stop else -1


@inline_int64_kernel
def _collect_block(builder: _ClockBuilder, root: int) -> int:
    """Put `root` and its pending ancestors in `block` in dependency order. Returns their count."""
    graph, stack, progress = builder.graph, builder.stack, builder.progress
    stack[0], stack_size, count = root, 1, 0
    while stack_size:
        task = stack[stack_size - 1]
        index = graph.dependency_offsets[task] + progress[task].cursor
        progress[task].cursor += 1  # A task with a positive cursor is in this or an earlier block.
        if index == graph.dependency_offsets[task + 1]:
            builder.block[count] = task
            count, stack_size = count + 1, stack_size - 1
            continue
        row = graph.dependencies[index]
        is_pending = builder.schedule.task_times[row.before].clock == _PENDING
        if is_pending and progress[row.before].cursor == 0:
            stack[stack_size] = row.before
            stack_size += 1
    return count


@inline_int64_kernel
def _get_rows(graph: TaskGraph, task: int) -> slice:
    return slice(graph.dependency_offsets[task], graph.dependency_offsets[task + 1])


@inline_int64_kernel
def _find_covering_clock(builder: _ClockBuilder, block: Array) -> int:
    """Return the clock of a predecessor of `block` that never ends before the others, or -1."""
    graph, times, latest, latest_end = builder.graph, builder.schedule.task_times, 0, 0
    for task in block:
        for row in graph.dependencies[_get_rows(graph, task)]:
            clock, end = times[row.before].clock, times[row.before].offset + row.offset
            if (clock, end) > (latest, latest_end):
                latest, latest_end = clock, end
    for task in block:
        for row in graph.dependencies[_get_rows(graph, task)]:
            clock, end = times[row.before].clock, times[row.before].offset + row.offset
            if _PENDING != clock != latest:
                index = _find_input(builder, clock, latest)
                if index < 0 or end > builder.schedule.inputs[index].offset + latest_end:
                    return -1
    return latest


@inline_int64_kernel
def _add_block_inputs(builder: _ClockBuilder, block: Array) -> None:
    """Make the next clock wait for the predecessors of `block`, as far as its tasks need them."""
    times, protocol_time = builder.schedule.task_times, builder.state[0].protocol_time
    for task in block:
        dependencies, start = builder.graph.dependencies[_get_rows(builder.graph, task)], 0
        for row in dependencies:
            if times[row.before].clock == _PENDING:
                start = max(start, times[row.before].offset + row.offset)
        times[task].offset = start
        for row in dependencies:
            before = times[row.before]
            if before.clock != _PENDING and row.offset != ORDER_ONLY:
                # Every clock stays known `protocol_time` ahead, which borrowers rely on.
                end = before.offset + row.offset
                _add_input(builder, before.clock, max(end - start, min(end, protocol_time)), False)


@inline_int64_kernel
def _start_block(builder: _ClockBuilder, block: Array, clock: int) -> None:
    """Start each task of `block` as soon after `clock` as its predecessors allow."""
    graph, times = builder.graph, builder.schedule.task_times
    for task in block:
        start = 0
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
def _place_task(builder: _ClockBuilder, task: int) -> None:
    """Give a time to the pending `task` and to its pending ancestors."""
    keep_code_compact()
    block = builder.block[: _collect_block(builder, task)]
    clock = _find_covering_clock(builder, block)
    if clock < 0:
        _add_block_inputs(builder, block)
        clock = _add_clock(builder, -1, -1)
    _start_block(builder, block, clock)


@inline_int64_kernel
def _schedule_local_task(builder: _ClockBuilder, task: int, rough_time: float) -> None:
    row, own, times = builder.graph.tasks[task], builder.progress[task], builder.schedule.task_times
    for dependency in builder.graph.dependencies[_get_rows(builder.graph, task)]:
        if times[dependency.before].clock != _PENDING:
            continue
        before = builder.progress[dependency.before]
        delay = max(before.depth, rough_time - before.deadline)
        if row.is_exact or delay > builder.state[0].tolerance:
            _place_task(builder, dependency.before)
        else:
            own.depth = max(own.depth, before.depth)
            own.deadline = min(own.deadline, before.deadline)
    own.depth += row.durations[0]
    # A qubit whose reset is still pending does not decohere yet.
    is_exposed = row.reset_task < 0 or times[row.reset_task].clock != _PENDING
    if row.is_exact or (row.is_urgent and is_exposed):
        _place_task(builder, task)


@inline_int64_kernel
def _schedule_remote_task(builder: _ClockBuilder, task: int, request: int) -> None:
    has_input = False
    for dependency in builder.graph.dependencies[_get_rows(builder.graph, task)]:
        if builder.schedule.task_times[dependency.before].clock == _PENDING:
            _place_task(builder, dependency.before)
        has_input |= dependency.offset != ORDER_ONLY
    builder.block[0] = task
    _add_block_inputs(builder, builder.block[:1])
    if not has_input:
        _add_input(builder, 0, 0, False)
    _start_block(builder, builder.block[:1], _add_clock(builder, request, -1))


@leaf_kernel
def _postpone_tasks(graph: TaskGraph, times: Array, shifts: Array, latest_starts: Array) -> None:
    """Move each local task that is not urgent as late as no other task or clock notices."""
    for task in range(len(times) - 1, -1, -1):
        row = graph.tasks[task]
        if row.pair < 0 and not (row.is_urgent or row.is_exact):
            times[task].offset = latest_starts[task]
        for index in range(graph.dependency_offsets[task], graph.dependency_offsets[task + 1]):
            before, offset = graph.dependencies[index].before, graph.dependencies[index].offset
            if offset != ORDER_ONLY:
                latest = times[task].offset + shifts[index] - offset
                latest_starts[before] = min(latest_starts[before], latest)


@leaf_kernel
def _assign_clocks(builder: _ClockBuilder, order: Array, rough_times: Array) -> None:
    tasks, times, progress = builder.graph.tasks, builder.schedule.task_times, builder.progress
    request = 0
    for task in order:
        if tasks[task].pair < 0:
            _schedule_local_task(builder, task, rough_times[task])
        else:
            _schedule_remote_task(builder, task, request)
            request += 1
            if tasks[task].release_task >= 0:
                releaser = progress[tasks[task].release_task]
                progress[task].next_release, releaser.first_release = releaser.first_release, task
        owner = progress[task].first_release
        while owner >= 0:
            _add_input(builder, times[owner].clock, 0, True)
            # Both ends of the stay are inputs, even if they have the same clock.
            builder.last_reads[times[owner].clock] = builder.previous_reads[
                builder.state[0].input_count - 1
            ]
            _add_input(
                builder, times[task].clock, times[task].offset + tasks[owner].release_offset, True
            )
            _add_clock(builder, -1, owner)
            owner = progress[owner].next_release


@kernel
def _rank_tasks(
    graph: TaskGraph,
    order: RequestOrder,
    pair_times: Array,
    measurement_slack: float,
    progress: Array,
) -> Array:
    """Fill in the deadlines, and return keys that sort each task before the first request that
    needs it. A task that frees a slot counts as needed by the next request.
    """
    tasks, request_count = graph.tasks, len(order.request_tasks)
    keys, earliest_keys = np.empty(len(tasks), np.int32), np.zeros(len(tasks), np.int32)
    for task, row in enumerate(tasks):
        slack = 0.0 if row.is_exact else measurement_slack if row.is_urgent else np.inf
        keys[task], progress[task].deadline = 2 * request_count, order.rough_times[task] + slack
    for request, task in enumerate(order.request_tasks):
        keys[task], earliest_keys[task] = 2 * request + 1, 2 * request + 2
        progress[task].deadline = order.rough_times[task] - pair_times[tasks[task].pair]
    for row in graph.dependencies:
        earliest_keys[row.after] = max(earliest_keys[row.after], earliest_keys[row.before])
    for row in tasks:
        if row.release_task >= 0 and tasks[row.release_task].pair < 0:
            keys[row.release_task] = earliest_keys[row.release_task]
    for row in graph.dependencies[::-1]:
        if tasks[row.before].pair < 0:
            keys[row.before] = min(keys[row.before], keys[row.after] & ~1)
            before = progress[row.before]
            before.deadline = min(before.deadline, progress[row.after].deadline - row.offset)
    return keys


def assign_clocks(
    graph: TaskGraph,
    order: RequestOrder,
    pair_times: Array,
    times: tuple[int, int, int],
) -> Schedule:
    """Return the schedule of `graph`.

    Args:
        pair_times: the rough picoseconds that each pair takes.
        times: in picoseconds, how long a block may delay a task, the protocol time and the
            schedule's resolution.
    """
    task_count, request_count = len(graph.tasks), len(order.request_tasks)
    input_capacity = len(graph.dependencies) + task_count + 2 * request_count
    schedule = Schedule(
        np.zeros(task_count, TIME),
        order.request_tasks,
        order.rough_times[order.request_tasks],
        np.empty(task_count + request_count + 1, CLOCK),
        np.empty(input_capacity, INPUT),
        times[2],
    )
    schedule.task_times["clock"], schedule.clocks[0] = _PENDING, (0, -1, -1)
    builder = _ClockBuilder(
        np.array([(1, 0, *times[:2])], _STATE),
        graph,
        schedule,
        np.zeros(task_count, _PROGRESS),
        np.full(len(schedule.clocks), -1, np.int32),
        np.empty(input_capacity, np.int32),
        np.empty(len(graph.dependencies), np.int64),
        np.empty(task_count, np.int32),
        np.empty(task_count, np.int32),
    )
    builder.progress["first_release"] = -1
    slack = _MEASUREMENT_SLACK * order.mean_queueing_time
    keys = _rank_tasks(graph, order, pair_times, slack, builder.progress)
    _assign_clocks(builder, sort_by_key(keys, 2 * request_count + 1)[0], order.rough_times)
    latest_starts = np.full(task_count, np.iinfo(np.int64).max)
    _postpone_tasks(graph, schedule.task_times, builder.shifts, latest_starts)
    state = builder.state[0]
    return schedule._replace(
        clocks=schedule.clocks[: state["clock_count"]].copy(),
        inputs=schedule.inputs[: state["input_count"]].copy(),
    )
