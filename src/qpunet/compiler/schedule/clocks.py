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
from qpunet.engine.sorting import sort_by_key
from qpunet.jit import int64_kernel, kernel, leaf_kernel

CLOCK = np.dtype([("input_stop", "i4"), ("request", "i4"), ("released_task", "i4")])
"""A clock's inputs start at the previous clock's stop. `request` is the one that it consumes, and
`released_task` the remote task whose kept slot it frees. Either is -1 if there is none."""
TIME = np.dtype([("clock", "i8"), ("offset", "i8")])
"""A clock plus picoseconds. As an input, clock -1 - q is the earliest time at which QPU q can offer
a slot to any later request."""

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
        inputs: `TIME` rows.
    """

    task_times: Array
    request_tasks: Array
    rough_times: Array
    clocks: Array
    inputs: Array


class _Builder(NamedTuple):
    """The schedule so far, and scratch space.

    Attributes:
        last_reads, previous_reads: the inputs that read each clock, as linked lists, latest first.
        shifts: by dependency, the least time from its first task's clock to its second task's.
        has_offers: by QPU, whether blocks that reset a qubit wait until it can offer a slot.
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
    has_offers: Array


@int64_kernel
def _add_input(builder: _Builder, clock: int, offset: int) -> None:
    """Make the next clock wait for a time."""
    state, inputs = builder.state[0], builder.schedule.inputs
    first_input = builder.schedule.clocks[state.clock_count - 1].input_stop
    if clock >= 0:
        index = builder.last_reads[clock]
        if index >= first_input:
            inputs[index].offset = max(inputs[index].offset, offset)
            return
        builder.previous_reads[state.input_count] = index
        builder.last_reads[clock] = state.input_count
    inputs[state.input_count].clock, inputs[state.input_count].offset = clock, offset
    state.input_count += 1


@int64_kernel
def _add_clock(builder: _Builder, request: int, released_task: int) -> int:
    state = builder.state[0]
    row = builder.schedule.clocks[state.clock_count]
    row.input_stop, row.request, row.released_task = state.input_count, request, released_task
    state.clock_count += 1
    return int(state.clock_count - 1)


@int64_kernel
def _find_shift(builder: _Builder, earlier: int, later: int) -> int:
    """Return the offset with which clock `later` waits for `earlier`, or -1 if it is no input."""
    if earlier == later:
        return 0
    clocks, index = builder.schedule.clocks, builder.last_reads[earlier]
    while index >= clocks[later].input_stop:
        index = builder.previous_reads[index]
    return (
        int(builder.schedule.inputs[index].offset) if index >= clocks[later - 1].input_stop else -1
    )


@int64_kernel
def _collect_block(builder: _Builder, root: int) -> int:
    """Put `root` and its pending ancestors in `block` in dependency order. Returns their count."""
    graph, stack, progress = builder.graph, builder.stack, builder.progress
    stack[0], stack_size, count = root, 1, 0
    while stack_size:
        task = stack[stack_size - 1]
        index = graph.dependency_offsets[task] + progress[task].cursor
        if index == graph.dependency_offsets[task + 1]:
            builder.block[count] = task
            count, stack_size = count + 1, stack_size - 1
            continue
        progress[task].cursor += 1
        row = graph.dependencies[index]
        if row.offset != ORDER_ONLY and builder.schedule.task_times[row.before].clock == _PENDING:
            stack[stack_size] = row.before
            stack_size += 1
    return count


@int64_kernel
def _get_rows(graph: TaskGraph, task: int) -> slice:
    return slice(graph.dependency_offsets[task], graph.dependency_offsets[task + 1])


@int64_kernel
def _find_covering_clock(builder: _Builder, block: Array) -> int:
    """Return the clock of a predecessor of `block` that waits for those of all others, or -1."""
    times, latest = builder.schedule.task_times, 0
    for task in block:
        for row in builder.graph.dependencies[_get_rows(builder.graph, task)]:
            latest = max(latest, times[row.before].clock)
    for task in block:
        for row in builder.graph.dependencies[_get_rows(builder.graph, task)]:
            clock = times[row.before].clock
            if clock != _PENDING and _find_shift(builder, clock, latest) < 0:
                return -1
    return latest


@int64_kernel
def _add_block_inputs(builder: _Builder, block: Array) -> None:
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
                _add_input(builder, before.clock, max(end - start, min(end, protocol_time)))


@int64_kernel
def _start_block(builder: _Builder, block: Array, clock: int) -> None:
    """Start each task of `block` as soon after `clock` as its predecessors allow."""
    graph, times = builder.graph, builder.schedule.task_times
    for task in block:
        start = 0
        for index in range(graph.dependency_offsets[task], graph.dependency_offsets[task + 1]):
            row = graph.dependencies[index]
            if row.offset != ORDER_ONLY:
                builder.shifts[index] = _find_shift(builder, times[row.before].clock, clock)
                start = max(start, times[row.before].offset + row.offset - builder.shifts[index])
        times[task].clock, times[task].offset = clock, start


@int64_kernel
def _place_task(builder: _Builder, task: int, is_for_request: bool) -> None:
    """Give a time to `task` and its ancestors, if they are pending."""
    if builder.schedule.task_times[task].clock != _PENDING:
        return
    tasks, block = builder.graph.tasks, builder.block[: _collect_block(builder, task)]
    qpu, awaits_offer = tasks[task].qpus[0], False
    if is_for_request and builder.has_offers[qpu]:
        for member in block:
            awaits_offer |= tasks[member].is_reset
    clock = -1 if awaits_offer else _find_covering_clock(builder, block)
    if clock < 0:
        _add_block_inputs(builder, block)
        if awaits_offer:
            _add_input(builder, -1 - qpu, 0)
        clock = _add_clock(builder, -1, -1)
    _start_block(builder, block, clock)


@int64_kernel
def _visit_local_task(builder: _Builder, task: int, rough_time: float) -> None:
    row, own, tolerance = (
        builder.graph.tasks[task],
        builder.progress[task],
        builder.state[0].tolerance,
    )
    for dependency in builder.graph.dependencies[_get_rows(builder.graph, task)]:
        before = builder.progress[dependency.before]
        if row.is_exact or max(before.depth, rough_time - before.deadline) > tolerance:
            _place_task(builder, dependency.before, False)
        elif builder.schedule.task_times[dependency.before].clock == _PENDING:
            own.depth, own.deadline = (
                max(own.depth, before.depth),
                min(own.deadline, before.deadline),
            )
    own.depth += row.durations[0]
    if row.is_exact or row.is_urgent:
        _place_task(builder, task, False)


@int64_kernel
def _visit_remote_task(builder: _Builder, task: int, request: int) -> None:
    has_input = False
    for dependency in builder.graph.dependencies[_get_rows(builder.graph, task)]:
        _place_task(builder, dependency.before, True)
        has_input |= dependency.offset != ORDER_ONLY
    builder.block[0] = task
    _add_block_inputs(builder, builder.block[:1])
    if not has_input:
        _add_input(builder, 0, 0)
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
def _assign_clocks(builder: _Builder, order: Array, rough_times: Array) -> None:
    tasks, times, progress = builder.graph.tasks, builder.schedule.task_times, builder.progress
    request = 0
    for task in order:
        if tasks[task].pair < 0:
            _visit_local_task(builder, task, rough_times[task])
        else:
            _visit_remote_task(builder, task, request)
            request += 1
            if tasks[task].release_task >= 0:
                releaser = progress[tasks[task].release_task]
                progress[task].next_release, releaser.first_release = releaser.first_release, task
        owner = progress[task].first_release
        while owner >= 0:
            _add_input(builder, times[owner].clock, 0)
            # Both ends of the stay are inputs, even if they have the same clock.
            builder.last_reads[times[owner].clock] = builder.previous_reads[
                builder.state[0].input_count - 1
            ]
            _add_input(builder, times[task].clock, times[task].offset + tasks[owner].release_offset)
            _add_clock(builder, -1, owner)
            owner = progress[owner].next_release


@kernel
def _rank_tasks(graph: TaskGraph, order: RequestOrder, pair_times: Array, progress: Array) -> Array:
    """Fill in the deadlines, and return keys that sort each task before the first request that
    needs it. A task that frees a slot counts as needed by the next request.
    """
    tasks, request_count = graph.tasks, len(order.request_tasks)
    keys, earliest_keys = np.empty(len(tasks), np.int32), np.zeros(len(tasks), np.int32)
    for task, row in enumerate(tasks):
        is_fixed = row.is_urgent or row.is_exact
        keys[task] = 2 * request_count
        progress[task].deadline = order.rough_times[task] if is_fixed else np.inf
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
    has_offers: Array,
    times: tuple[int, int],
) -> Schedule:
    """Return the schedule of `graph`.

    Args:
        pair_times: the rough picoseconds that each pair takes.
        has_offers: bool, by QPU: whether requests there can borrow slots.
        times: the picoseconds by which a block may delay a task, and the protocol time.
    """
    task_count, request_count = len(graph.tasks), len(order.request_tasks)
    input_capacity = len(graph.dependencies) + task_count + 2 * request_count
    schedule = Schedule(
        np.zeros(task_count, TIME),
        order.request_tasks,
        order.rough_times[order.request_tasks],
        np.empty(task_count + request_count + 1, CLOCK),
        np.empty(input_capacity, TIME),
    )
    schedule.task_times["clock"], schedule.clocks[0] = _PENDING, (0, -1, -1)
    builder = _Builder(
        np.array([(1, 0, *times)], _STATE),
        graph,
        schedule,
        np.zeros(task_count, _PROGRESS),
        np.full(len(schedule.clocks), -1, np.int32),
        np.empty(input_capacity, np.int32),
        np.empty(len(graph.dependencies), np.int64),
        np.empty(task_count, np.int32),
        np.empty(task_count, np.int32),
        has_offers,
    )
    builder.progress["first_release"] = -1
    keys = _rank_tasks(graph, order, pair_times, builder.progress)
    _assign_clocks(builder, sort_by_key(keys, 2 * request_count + 1)[0], order.rough_times)
    latest_starts = np.full(task_count, np.iinfo(np.int64).max)
    _postpone_tasks(graph, schedule.task_times, builder.shifts, latest_starts)
    state = builder.state[0]
    return schedule._replace(
        clocks=schedule.clocks[: state["clock_count"]].copy(),
        inputs=schedule.inputs[: state["input_count"]].copy(),
    )
