"""Chooses the tasks that share a clock, and when qubits are prepared.

A local task stays pending until a measurement, a barrier or a request needs it. It then runs in one
block with its pending ancestors, which keeps the steps few. Unconnected tasks never share a block.

Every task has a deadline, from the rough times of a schedule without blocks. A block is split if,
after the delays of all earlier blocks, it would miss one by more than the tolerance. Delays
therefore do not add up.

A preparation is a task without `is_exact` and `has_deadline`, on qubits that have had nothing but
preparations and fresh remote tasks since their reset or the start. It stays pending until its
qubits are used. If it is too long to start then, it starts from an earlier clock.
"""

import math

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.schedule import clocks
from qpunet.compiler.schedule.clocks import PENDING, ClockBuilder, Schedule, collect_block, get_rows
from qpunet.compiler.schedule.fresh_tasks import FRESH_MARGIN, UNKNOWN_REQUEST, find_fresh_tasks
from qpunet.compiler.schedule.order import QUEUE_MARGIN, RequestOrder
from qpunet.compiler.schedule.tasks import ORDER_ONLY, TaskGraph
from qpunet.kernels.hints import keep_code_compact
from qpunet.kernels.jit import inline_int64_kernel, int64_kernel, kernel, leaf_kernel
from qpunet.kernels.sorting import sort_by_key

_LONG_PREPARATION_FACTOR = 8.0
"""A preparation of over this many tolerances, or one pair's time, allows for prefetched pairs."""
_MAX_PREPARATION_DELAY = 1 / 8
"""A preparation that starts before a pair has arrived waits for it. It rather starts afterwards if
that delays its use by at most this share of the standard deviation of the pair's time."""


@inline_int64_kernel
def _is_pending(builder: ClockBuilder, task: int) -> bool:
    return bool(builder.schedule.task_times[task].clock == PENDING)


@int64_kernel
def _find_use(builder: ClockBuilder, task: int) -> tuple[int, int]:
    """Return the clock and the offset from which only pending predecessors delay `task`."""
    own = builder.progress[task]
    latest, latest_end = int(own.ready_clock), int(own.ready_offset)
    for row in builder.graph.dependencies[get_rows(builder.graph, task)]:
        before = builder.schedule.task_times[row.before]
        if before.clock != PENDING and row.offset != ORDER_ONLY:
            time = builder.clock_times[before.clock] + before.offset + row.offset
            if time >= builder.clock_times[latest] + latest_end:
                latest, latest_end = before.clock, before.offset + row.offset
    return latest, latest_end


@int64_kernel
def _find_previous_request(builder: ClockBuilder, clock: int, first_clock: int) -> int:
    """Return the clock of the last request at its QPUs that ends before that of `clock` starts.

    Returns `first_clock` if there is none after it.
    """
    schedule, tasks, times = builder.schedule, builder.graph.tasks, builder.clock_times
    own = tasks[schedule.request_tasks[schedule.clocks[clock].request]]
    start = times[clock] - builder.pair_times[own.pair]
    for other in range(clock - 1, first_clock, -1):
        request = schedule.clocks[other].request
        if request >= 0 and times[first_clock] < times[other] <= start:
            for qpu in tasks[schedule.request_tasks[request]].qpus:
                if qpu in (own.qpus[0], own.qpus[1]):
                    return other
    return first_clock


@inline_int64_kernel
def _extend_path(builder: ClockBuilder) -> None:
    schedule, times, state = builder.schedule, builder.clock_times, builder.state[0]
    last, row = builder.path[state.path_length - 1], builder.path[state.path_length]
    clock, row.deviation, row.overlap = last.clock, last.deviation, last.overlap
    earlier, offset = clocks.find_latest_input(builder, clock)
    if schedule.clocks[clock].request >= 0:
        pair = builder.graph.tasks[schedule.request_tasks[schedule.clocks[clock].request]].pair
        pair_time = builder.pair_times[pair]
        row.deviation = max(row.deviation, builder.pair_deviations[pair])
        if times[clock] - times[earlier] - offset > 2 * pair_time:
            previous = _find_previous_request(builder, clock, earlier)
            if times[previous] > times[earlier] + offset:
                earlier, offset = previous, state.protocol_time
        else:
            row.overlap += min((pair_time + offset) / 2, pair_time)
    if state.has_mean_times:
        first, means = builder.path[0].clock, builder.mean_times
        row.overlap = times[first] - times[earlier] - (means[first] - means[earlier])
    row.clock, row.gap = earlier, last.gap + offset
    state.path_length += 1


@int64_kernel
def _find_earlier_clock(
    builder: ClockBuilder, clock: int, limit: float, min_overlap: float, max_overlap: float
) -> tuple[int, int, float, float, int]:
    """Go back from `clock` through what it waits for, to a clock that can be read by `limit`.

    Returns the fields of its `PATH` row, with `overlap` within the given bounds, and the offset
    with which the next clock on the path reads it.
    """
    keep_code_compact()
    path, state = builder.path, builder.state[0]
    if path[0].clock != clock:
        path[0].clock, state.path_length = clock, 1
    start, index, stop = 0, state.path_length - 1, state.path_length
    while start < stop:
        row = path[index]
        time = builder.clock_times[row.clock] + clocks.get_min_offset(builder, row.clock)
        if row.clock == 0 or time + min(max(row.overlap, min_overlap), max_overlap) <= limit:
            stop = index
        else:
            start = index + 1
        if start == state.path_length:
            _extend_path(builder)
            stop = state.path_length
        index = (start + stop) // 2
    row, next_row = path[start], path[max(start - 1, 0)]
    overlap = min(max(row.overlap, min_overlap), max_overlap)
    return row.clock, row.gap, row.deviation, overlap, row.gap - next_row.gap


@int64_kernel
def _find_max_lateness(builder: ClockBuilder, block: Array, extra_delay: float) -> float:
    """Return the tolerance, or the lateness that `block` inherits plus `extra_delay` if more."""
    keep_code_compact()
    progress, lateness = builder.progress, float(builder.state[0].tolerance)
    for task in block:
        start = 0.0
        for row in builder.graph.dependencies[get_rows(builder.graph, task)]:
            before = builder.schedule.task_times[row.before]
            if before.clock == PENDING:
                start = max(start, progress[row.before].earliest_start + row.offset)
            else:
                start = max(start, builder.clock_times[before.clock] + before.offset + row.offset)
        progress[task].earliest_start = start
        lateness = max(lateness, start - progress[task].deadline + extra_delay)
    return lateness


@int64_kernel
def _try_placing(builder: ClockBuilder, block: Array, extra_delay: float) -> bool:
    """Give `block` one clock unless that delays it too much. A single task is never refused."""
    keep_code_compact()
    max_lateness = _find_max_lateness(builder, block, extra_delay) if len(block) > 1 else np.inf
    clock = clocks.find_covering_clock(builder, block)
    if clock >= 0 and clocks.try_block(builder, block, clock, max_lateness):
        return True
    clocks.add_block_inputs(builder, block)
    return clocks.try_block(builder, block, -1, max_lateness)


@int64_kernel
def _has_late_reset(builder: ClockBuilder, block: Array) -> bool:
    """Return whether a state of `block` begins much nearer to its end than the block does.

    Such a state can be timed from a later clock, and so with a smaller error.
    """
    keep_code_compact()
    graph, progress = builder.graph, builder.progress
    for task in block:
        progress[task].max_offset = 0
    longest, shortest = 0, np.inf
    for task in block[::-1]:
        time, has_state = progress[task].max_offset, False
        for row in graph.dependencies[get_rows(graph, task)]:
            before = progress[row.before]
            before.max_offset = max(before.max_offset, time + row.offset)
            has_state |= row.has_state
        longest, shortest = max(longest, time), shortest if has_state else min(shortest, time)
    state = builder.state[0]
    return bool(
        longest - shortest > _LONG_PREPARATION_FACTOR * state.tolerance + state.protocol_time
    )


@int64_kernel
def _try_preparing(builder: ClockBuilder, block: Array, duration: int, user: int) -> bool:
    """Time `block` to end when the other predecessors of `user` do.

    `user` can start `duration` after the last task of `block` starts. Returns False if the block
    would be late, or if another use of one task would make the last task early.
    """
    keep_code_compact()
    times, protocol_time = builder.schedule.task_times, builder.state[0].protocol_time
    use_clock, use_offset = _find_use(builder, user)
    if use_clock == 0 and clocks.find_covering_clock(builder, block) == 0:
        clocks.start_block(builder, block, 0)
        last_offset = max(use_offset - duration, times[block[-1]].offset)
        clocks.postpone_preparations(builder, block, last_offset)
        return True
    use_time = builder.clock_times[use_clock] + use_offset
    max_lateness = _find_max_lateness(builder, block, 0.0)
    max_lateness = max(max_lateness, use_time - builder.progress[user].deadline)
    clocks.add_block_inputs(builder, block)
    duration += times[block[-1]].offset
    limit = last_limit = use_time - duration
    for task in block[::-1]:
        limit = min(limit, builder.progress[task].deadline + max_lateness - times[task].offset)
        last_limit = limit if task == block[-1] else last_limit
    tolerance = builder.state[0].tolerance
    if limit < last_limit - tolerance or _has_late_reset(builder, block):
        clocks.discard_inputs(builder)
        return False
    is_long = duration > _LONG_PREPARATION_FACTOR * tolerance
    builder.state[0].has_long_preparation |= is_long
    min_overlap, max_overlap = 0.0, float(duration * (is_long and builder.state[0].prefetch))
    if is_long and builder.state[0].needs_mean_times:  # It must delay no request.
        clocks.add_input(builder, 0, 0, False)
        return clocks.try_block(builder, block, -1, max_lateness)
    uses_mean_times = is_long and builder.state[0].has_mean_times
    if uses_mean_times:
        has_earlier_use = limit < use_time - duration - tolerance
        min_overlap, max_overlap = 0.0 if has_earlier_use else -np.inf, np.inf
    clock, gap, deviation, overlap, local_time = _find_earlier_clock(
        builder, use_clock, limit, min_overlap, max_overlap
    )
    # Where pairs take longer than their rough times, a later clock is as early as `limit`.
    rough_time = builder.clock_times[clock]
    builder.clock_times[clock] += min(overlap, 0.0)
    offset, max_offset = gap + use_offset - duration, limit - builder.clock_times[clock]
    if offset > max_offset + 1:  # Only multiples of a duration keep the clock tick long.
        offset = int(max_offset // protocol_time) * protocol_time if protocol_time else 0
    elif uses_mean_times and protocol_time:  # It may start within the local time before a pair.
        wait = min(max_offset - max(overlap, 0.0) - FRESH_MARGIN * deviation, local_time)
        offset = max(offset, int(wait // protocol_time) * protocol_time)
    clocks.add_input(builder, clock, max(offset, clocks.get_min_offset(builder, clock)), False)
    is_placed = clocks.try_block(builder, block, -1, max_lateness)
    builder.clock_times[clock] = rough_time
    return is_placed


@int64_kernel
def _prepare_in_parts(builder: ClockBuilder, rows: slice, duration: int, user: int) -> None:
    """Time each part of the block in `rows` by itself. See `_try_preparing` for the arguments."""
    keep_code_compact()
    block, progress = builder.block[rows], builder.progress
    own, clock_times = progress[user], builder.clock_times
    ready_clock, ready_offset = own.ready_clock, own.ready_offset
    for task in block:
        progress[task].remaining_time = duration
    for task in block[::-1]:
        if progress[task].remaining_time > clock_times[own.ready_clock] + own.ready_offset:
            own.ready_clock, own.ready_offset = 0, progress[task].remaining_time
        for row in builder.graph.dependencies[get_rows(builder.graph, task)]:
            before, time = progress[row.before], progress[task].remaining_time + row.offset
            before.remaining_time = max(before.remaining_time, time)
            if _is_pending(builder, row.before) or row.offset == ORDER_ONLY:
                continue
            source = builder.schedule.task_times[row.before]  # The use also waits for this input.
            offset = source.offset + time
            if clock_times[source.clock] + offset > clock_times[own.ready_clock] + own.ready_offset:
                own.ready_clock, own.ready_offset = source.clock, offset
    for task in block:
        if task != block[-1] and progress[task].lead:
            continue
        part = builder.block[collect_block(builder, task, rows.stop)]
        if not _try_preparing(builder, part, progress[task].remaining_time, user):
            for index, member in enumerate(part):
                single = part[index : index + 1]
                if not _try_preparing(builder, single, progress[member].remaining_time, user):
                    _try_placing(builder, single, 0.0)
    own.ready_clock, own.ready_offset = ready_clock, ready_offset


@int64_kernel
def _place_preparations(builder: ClockBuilder, user: int, start: int) -> None:
    """Place the pending predecessors of `user`, which are preparations, the latest one first."""
    keep_code_compact()
    progress = builder.progress
    while True:
        root, duration, latest_end = -1, 0, -np.inf
        for row in builder.graph.dependencies[get_rows(builder.graph, user)]:
            if _is_pending(builder, row.before):
                _find_max_lateness(
                    builder, builder.block[collect_block(builder, row.before, start)], 0.0
                )
                end = progress[row.before].earliest_start + row.offset
                if end > latest_end:
                    root, duration, latest_end = row.before, row.offset, end
        if root < 0:
            return
        rows = collect_block(builder, root, start)
        if not _try_preparing(builder, builder.block[rows], duration, user):
            _prepare_in_parts(builder, rows, duration, user)


@int64_kernel
def _place_with_preparations(builder: ClockBuilder, task: int, start: int) -> None:
    """Place `task`, whose pending ancestors are all preparations."""
    keep_code_compact()
    block, duration = builder.block[collect_block(builder, task, start)], 0
    for row in builder.graph.dependencies[get_rows(builder.graph, task)]:
        if _is_pending(builder, row.before):
            duration = max(duration, builder.progress[row.before].preparation_time)
    clock, offset = _find_use(builder, task)
    limit = builder.clock_times[clock] + offset - duration
    deviation = _find_earlier_clock(builder, clock, limit, 0.0, 0.0)[2] if duration else 0.0
    if not _try_placing(builder, block, deviation * _MAX_PREPARATION_DELAY):
        _place_preparations(builder, task, start)
        _try_placing(builder, builder.block[collect_block(builder, task, start)], 0.0)


@int64_kernel
def _place_task(builder: ClockBuilder, task: int) -> None:
    """Give a time to the pending `task` and to its pending ancestors."""
    keep_code_compact()
    block = builder.block[collect_block(builder, task, 0)]
    if not _try_placing(builder, block, 0.0):
        for member in block:
            if member == task or not builder.progress[member].is_preparation:
                _place_with_preparations(builder, member, len(block))


@int64_kernel
def _place_predecessors(builder: ClockBuilder, task: int) -> None:
    keep_code_compact()
    for row in builder.graph.dependencies[get_rows(builder.graph, task)]:
        is_state_end = builder.graph.tasks[row.before].is_urgent and not row.has_state
        is_preparation = builder.progress[row.before].is_preparation and not is_state_end
        if _is_pending(builder, row.before) and not is_preparation:
            _place_task(builder, row.before)
    _place_preparations(builder, task, 0)


@inline_int64_kernel
def _schedule_local_task(builder: ClockBuilder, task: int) -> None:
    row, own = builder.graph.tasks[task], builder.progress[task]
    if row.is_exact:
        _place_predecessors(builder, task)
    own.block_deadline = own.deadline
    for dependency in builder.graph.dependencies[get_rows(builder.graph, task)]:
        if not _is_pending(builder, dependency.before):
            continue
        before = builder.progress[dependency.before]
        delay = max(before.depth, own.use_time - before.block_deadline)
        if delay > builder.state[0].tolerance and not before.is_preparation:
            _place_task(builder, dependency.before)
        else:
            own.depth = max(own.depth, before.depth)
            own.block_deadline = min(own.block_deadline, before.block_deadline)
    own.depth += row.durations[0]
    # A qubit whose reset is still pending does not decohere yet.
    is_exposed = row.reset_task < 0 or not _is_pending(builder, row.reset_task)
    if row.is_exact or (row.is_urgent and is_exposed and not own.is_preparation):
        _place_task(builder, task)


@int64_kernel
def _choose_ready_time(
    builder: ClockBuilder, task: int, ready_time: float, order: RequestOrder
) -> None:
    """Set `ready_clock` and `ready_offset` of a remote `task` to about `ready_time`, or earlier.

    The clock is that of a request for which its slots or the user of its result wait anyway. A task
    that is not postponed and has no preparation is ready as soon as its predecessors end.
    """
    keep_code_compact()
    tasks, times, deviations = builder.graph.tasks, builder.clock_times, builder.pair_deviations
    own, protocol_time, duration = tasks[task], builder.state[0].protocol_time, 0
    is_postponed = order.is_postponed[task]
    for row in builder.graph.dependencies[get_rows(builder.graph, task)]:
        if _is_pending(builder, row.before) and builder.progress[row.before].is_preparation:
            duration = max(duration, builder.progress[row.before].preparation_time)
            is_postponed = True
    if not is_postponed:
        return
    limit = ready_time - duration - protocol_time
    paths = order.unpostponed_paths if order.is_postponed[task] else order.paths
    other, clock, timer_limit = order.reference_tasks[task], 0, limit
    while other >= 0 and clock == 0:
        path, pair = paths[other], tasks[other].pair
        if pair >= 0:  # A constant offset must not stand for a random pair time.
            min_pair_time = builder.pair_times[pair] - deviations[pair]
            timer_limit = min(timer_limit, path.ready_time + min_pair_time)
        other = path.previous_request
        if other >= 0 and not _is_pending(builder, other):
            candidate = builder.schedule.task_times[other].clock
            excess_deviation = max(deviations[tasks[other].pair] - deviations[own.pair], 0.0)
            if times[candidate] + path.can_overtake * QUEUE_MARGIN * excess_deviation <= limit:
                clock = candidate
    wait = 0.0 if other == UNKNOWN_REQUEST else timer_limit - times[clock]
    if protocol_time and wait > deviations[own.pair]:
        duration += int(wait // protocol_time) * protocol_time
    builder.progress[task].ready_clock = clock
    builder.progress[task].ready_offset = clocks.get_min_offset(builder, clock) + duration


@inline_int64_kernel
def _schedule_remote_task(builder: ClockBuilder, task: int, request: int) -> None:
    _place_predecessors(builder, task)
    block = builder.block[collect_block(builder, task, 0)]
    clocks.add_block_inputs(builder, block)
    state, schedule, own = builder.state[0], builder.schedule, builder.progress[task]
    has_inputs = state.input_count > schedule.clocks[state.clock_count - 1].input_stop
    if own.ready_clock or own.ready_offset or not has_inputs:
        clocks.add_input(builder, own.ready_clock, own.ready_offset, False)
    clock = clocks.add_clock(builder, request, -1)
    consumption = builder.clock_times[clock] + builder.pair_times[builder.graph.tasks[task].pair]
    builder.clock_times[clock] = max(consumption, schedule.rough_times[request])
    clocks.start_block(builder, block, clock)


@leaf_kernel
def _assign_clocks(
    builder: ClockBuilder, order: Array, request_order: RequestOrder, mean_times: Array
) -> None:
    tasks, times, progress = builder.graph.tasks, builder.schedule.task_times, builder.progress
    request, ready_times, is_postponed = 0, request_order.ready_times, request_order.is_postponed
    for task in order:
        if tasks[task].pair < 0:
            _schedule_local_task(builder, task)
        else:
            if ready_times[request] > 0:
                _choose_ready_time(builder, task, ready_times[request], request_order)
            _schedule_remote_task(builder, task, request)
            if len(mean_times):
                clock, pair = times[task].clock, tasks[task].pair
                builder.mean_times[clock] += builder.pair_times[pair] * is_postponed[task]
                builder.mean_times[clock] = max(builder.mean_times[clock], mean_times[pair])
            request += 1
            if tasks[task].release_task >= 0:
                releaser = progress[tasks[task].release_task]
                progress[task].next_release, releaser.first_release = releaser.first_release, task
        owner = progress[task].first_release
        while owner >= 0:
            clocks.add_input(builder, times[owner].clock, 0, True)
            # Both ends of the stay are inputs, even if they have the same clock.
            builder.last_reads[times[owner].clock] = builder.previous_reads[
                builder.state[0].input_count - 1
            ]
            clocks.add_input(
                builder, times[task].clock, times[task].offset + tasks[owner].release_offset, True
            )
            clocks.add_clock(builder, -1, owner)
            owner = progress[owner].next_release


@kernel
def _find_preparations(
    graph: TaskGraph,
    rough_times: Array,
    is_fresh: Array,
    is_early: Array,
    protocol_time: int,
    progress: Array,
) -> None:
    """Fill in `is_preparation`, `preparation_time`, `use_time` and `lead`.

    A task that follows a fresh remote one is a preparation only if it `is_early` for its use.
    """
    tasks, successor_counts = graph.tasks, np.zeros(len(graph.tasks), np.int32)
    for task, row in enumerate(tasks):
        own = progress[task]
        own.is_preparation = row.pair < 0 and not (row.has_deadline or row.is_exact)
        for dependency in graph.dependencies[get_rows(graph, task)]:
            before = progress[dependency.before]
            successor_counts[dependency.before] += 1
            is_fresh_pair = is_fresh[dependency.before] and tasks[dependency.before].pair >= 0
            is_unused = before.is_preparation or (is_fresh_pair and is_early[task])
            own.is_preparation &= is_unused or not dependency.has_state
            if before.is_preparation:
                own.preparation_time = max(own.preparation_time, before.preparation_time)
        own.preparation_time += row.durations[0]
        # A remote or exact task never shares a block, so nothing can wait to join it.
        own.use_time = np.inf if row.pair >= 0 or row.is_exact else rough_times[task]
    for dependency in graph.dependencies[::-1]:
        before, after = progress[dependency.before], progress[dependency.after]
        if before.is_preparation:
            before.use_time = max(before.use_time, after.use_time)
            if successor_counts[dependency.before] == 1:
                before.lead = min(after.lead + dependency.offset, protocol_time)


@kernel
def _rank_tasks(
    graph: TaskGraph,
    order: RequestOrder,
    pair_times: Array,
    progress: Array,
) -> Array:
    """Fill in the deadlines, and return keys that sort each task before the first request that
    needs it. A task that frees a slot counts as needed by the next request.
    """
    tasks, request_count = graph.tasks, len(order.request_tasks)
    keys, earliest_keys = np.empty(len(tasks), np.int32), np.zeros(len(tasks), np.int32)
    for task, row in enumerate(tasks):
        is_urgent = row.is_urgent and not progress[task].is_preparation
        slack = 0.0 if row.is_exact or is_urgent else np.inf
        keys[task], progress[task].deadline = 2 * request_count, order.rough_times[task] + slack
        is_preparation = progress[task].is_preparation
        progress[task].latest_start = np.inf if is_preparation else order.rough_times[task]
    for request, task in enumerate(order.request_tasks):
        keys[task], earliest_keys[task] = 2 * request + 1, 2 * request + 2
        progress[task].deadline = order.rough_times[task] - pair_times[tasks[task].pair]
        progress[task].latest_start = order.paths[task].ready_time
    for row in graph.dependencies:
        earliest_keys[row.after] = max(earliest_keys[row.after], earliest_keys[row.before])
    for row in tasks:
        if row.release_task >= 0 and tasks[row.release_task].pair < 0:
            keys[row.release_task] = earliest_keys[row.release_task]
    for row in graph.dependencies[::-1]:
        if tasks[row.before].pair < 0:
            keys[row.before] = min(keys[row.before], keys[row.after] & ~1)
            before, after = progress[row.before], progress[row.after]
            before.deadline = min(before.deadline, after.deadline - row.offset)
            if before.is_preparation:
                before.latest_start = min(before.latest_start, after.latest_start - row.offset)
    return keys


def compute_longest_preparation(graph: TaskGraph) -> int:
    """Return the picoseconds of the longest chain of local preparations that is used."""
    count = len(graph.tasks)
    is_fresh, is_used = find_fresh_tasks(graph.tasks, graph.dependencies)
    progress = np.zeros(count, clocks.PROGRESS)
    _find_preparations(graph, np.zeros(count), is_fresh, np.ones(count, bool), 0, progress)
    return int(progress["preparation_time"][progress["is_preparation"] & is_used].max(initial=0))


def assign_clocks(
    graph: TaskGraph,
    order: RequestOrder,
    pair_times: Array,
    pair_deviations: Array,
    times: tuple[int, int, int],
    prefetch: bool,
    mean_times: Array,
    needs_mean_times: bool,
) -> tuple[Schedule, float]:
    """Return the schedule of `graph`, and the rough total time for which it stores qubits' states.

    Args:
        pair_times, pair_deviations: in picoseconds, the rough mean and standard deviation of each
            pair's time.
        times: in picoseconds, how long blocks may delay a task, the protocol time and the
            schedule's resolution.
        mean_times: empty, or by pair the picoseconds at which it is consumed on average.
        needs_mean_times: start long preparations as early as possible, to measure `mean_times`.
    """
    task_count, request_count = len(graph.tasks), len(order.request_tasks)
    input_capacity = len(graph.dependencies) + task_count + 2 * request_count
    schedule = Schedule(
        np.zeros(task_count, clocks.TIME),
        order.request_tasks,
        order.rough_times[order.request_tasks],
        np.empty(task_count + request_count + 1, clocks.CLOCK),
        np.empty(input_capacity, clocks.INPUT),
        times[2],
    )
    schedule.task_times["clock"], schedule.clocks[0] = PENDING, (0, -1, -1)
    flags = (prefetch, False, len(mean_times) > 0, needs_mean_times)
    builder = ClockBuilder(
        np.array([(1, 0, *times[:2], 1, *flags)], clocks.STATE),
        graph,
        schedule,
        np.zeros(task_count, clocks.PROGRESS),
        np.zeros(len(schedule.clocks)),
        np.zeros(len(schedule.clocks)),
        pair_times,
        pair_deviations,
        np.full(len(schedule.clocks), -1, np.int32),
        np.empty(input_capacity, np.int32),
        np.empty(len(graph.dependencies), np.int64),
        np.empty(3 * task_count, np.int32),
        np.empty(task_count, np.int32),
        np.zeros(len(schedule.clocks), clocks.PATH),
    )
    is_fresh, is_used = find_fresh_tasks(graph.tasks, graph.dependencies)
    is_early = np.ones(task_count, bool)
    for _ in range(2):  # The first pass finds the latest starts.
        builder.progress[:] = 0
        _find_preparations(graph, order.rough_times, is_fresh, is_early, times[1], builder.progress)
        keys = _rank_tasks(graph, order, pair_times, builder.progress)
        slack_times = builder.progress["latest_start"] - order.rough_times
        is_early = slack_times > 2 * _LONG_PREPARATION_FACTOR * times[0]
    builder.progress["first_release"] = -1
    task_order = sort_by_key(keys, 2 * request_count + 1)[0]
    _assign_clocks(builder, task_order, order, mean_times)
    clocks.postpone_tasks(builder, is_used)
    state, rows = builder.state[0], graph.dependencies[graph.dependencies["has_state"]]
    starts = builder.clock_times[schedule.task_times["clock"]] + schedule.task_times["offset"]
    schedule = schedule._replace(
        clocks=schedule.clocks[: state["clock_count"]].copy(),
        inputs=schedule.inputs[: state["input_count"]].copy(),
        has_long_preparation=bool(state["has_long_preparation"]),
    )
    return schedule, math.fsum(starts[rows["after"]] - starts[rows["before"]])
