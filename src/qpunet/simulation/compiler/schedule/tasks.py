"""The dependency graph of a circuit's operations, which docs/physical-model.md defines.

A task is one native operation with its preparations, one request, or one barrier. A request's task
is the consumption of its pair. Noise and Pauli-frame updates take no time and belong to no task.
The last tasks are one barrier for each QPU, which follows all of its operations.

Every dependency leads from a lower task index to a higher one, so the graph has no cycle.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.protocols import DistributedCircuit
from qpunet.simulation.compiler.protocols.writer import CAT_PAIR
from qpunet.simulation.compiler.schedule.durations import (
    compute_durations,
    get_second_qubit,
    is_overwritten,
    is_timed,
)
from qpunet.simulation.compiler.schedule.preparations import find_preparation_uses
from qpunet.simulation.kernels.jit import (
    inline_int64_kernel,
    inline_kernel,
    int64_kernel,
    kernel,
    leaf_kernel,
)
from qpunet.support.arrays import Array, Row

TASK = np.dtype(
    [("duration", "i8"), ("lead", "i8"), ("qpu", "i4"), ("pair", "i4")]
    + [(name, "?") for name in ("is_fixed", "is_measurement", "begins_state", "is_two_qubit")],
    align=True,
)
"""`lead` is the length of its longest preparation. `pair` is -1 unless it is a request, whose `qpu`
is its source. A fixed task is a barrier or precedes one. A measurement is one of the input circuit.
A task begins a state if an operand has none before it. For a task on a half of a pair, its request
does instead, because nothing may postpone it while the communication qubit is occupied."""

REQUEST = np.dtype(
    [
        ("hold_times", "i8", 2),
        ("preparation_time", "i8"),
        ("task", "i4"),
        ("release_task", "i4"),
        ("qpus", "i4", 2),
    ]
)
"""The communication qubits at the source and at the destination are free `hold_times` after the
consumption. If the destination's qubit is *kept*, because its operations wait for other qubits, it
is instead free when `release_task` ends. Otherwise `release_task` is -1. `preparation_time` is the
longest `lead` of the first task on each half, for which the pair ages after its consumption."""

DEPENDENCY = np.dtype(
    [("offset", "i8"), ("before", "i4"), ("after", "i4"), ("has_state", "?")], align=True
)
"""Task `after` starts at least `offset` after task `before` starts. `has_state` says that a qubit's
state waits from one to the other."""

_QUBIT = np.dtype(
    [
        ("lead", "i8"),
        *((name, "i4") for name in ("last_task", "barrier", "half", "awaited_pair")),
        ("is_reset", "?"),
    ],
    align=True,
)
"""`half` is 2 * pair + side if the qubit holds a half of a pair. `awaited_pair` is the pair whose
request waits for the qubit's next operation. Either is -1 if there is none."""
_PAIR_USE = np.dtype([("pair", "i4"), ("task", "i4"), ("side", "i1"), ("is_awaited", "?")])
"""A task on the half of a pair at `side`, or for -1 on its stored cat copy."""
_COUNTS = np.dtype(
    [(name, "i8") for name in ("tasks", "dependencies", "pair_uses", "tasks_before_tick")]
)


class TaskGraph(NamedTuple):
    """Tasks and their dependencies. Times are picoseconds.

    Attributes:
        requests: `REQUEST` rows, by pair.
        operation_tasks: int32, each operation's task, or -1.
        operation_offsets: int64, when each timed operation ends, from the start of its task. For a
            preparation this is at most 0.
        dependencies: `DEPENDENCY`, sorted by `after`.
        dependency_offsets: int32, where each task's dependencies start.
    """

    tasks: Array
    requests: Array
    operation_tasks: Array
    operation_offsets: Array
    dependencies: Array
    dependency_offsets: Array


class _TaskBuilder(NamedTuple):
    """The graph so far.

    Attributes:
        tick_groups: by QPU, the group that it waits for at a `TICK`, or -1.
        tick_barriers: the latest barrier of each such group, and a last entry of -1.
    """

    counts: Array
    graph: TaskGraph
    qubits: Array
    pair_uses: Array
    qubit_qpus: Array
    tick_groups: Array
    tick_barriers: Array


@inline_int64_kernel
def get_dependency_rows(graph: TaskGraph, task: int) -> slice:
    """Return the rows of `graph.dependencies` that `task` waits for."""
    return slice(graph.dependency_offsets[task], graph.dependency_offsets[task + 1])


@inline_int64_kernel
def _wait_for(builder: _TaskBuilder, before: int, after: int, lead: int, has_state: bool) -> None:
    """Let `after` start `lead` after `before` ends, unless `before` is -1 or no earlier task."""
    if 0 <= before < after:
        row = builder.graph.dependencies[builder.counts[0].dependencies]
        row.before, row.after, row.has_state = before, after, has_state
        row.offset = builder.graph.tasks[before].duration + lead
        builder.counts[0].dependencies += 1


@inline_int64_kernel
def _get_tick_barrier(builder: _TaskBuilder, qpu: int) -> int:
    return int(builder.tick_barriers[builder.tick_groups[qpu]])


@inline_int64_kernel
def _wait_for_qubit(builder: _TaskBuilder, index: int, task: int, has_state: bool) -> None:
    qubit = builder.qubits[index]
    _wait_for(builder, qubit.last_task, task, qubit.lead, has_state)
    _wait_for(builder, qubit.barrier, task, qubit.lead, False)
    tick_barrier = _get_tick_barrier(builder, builder.qubit_qpus[index])
    if tick_barrier > qubit.last_task:
        _wait_for(builder, tick_barrier, task, qubit.lead, False)


@inline_int64_kernel
def _add_task(builder: _TaskBuilder, qpu: int, duration: int) -> int:
    task = int(builder.counts[0].tasks)
    builder.counts[0].tasks += 1
    row = builder.graph.tasks[task]
    row.qpu, row.duration, row.pair = qpu, duration, -1
    return task


@inline_int64_kernel
def _add_barrier(builder: _TaskBuilder, qpu: int) -> int:
    task = _add_task(builder, qpu, 0)
    builder.graph.tasks[task].is_fixed = True
    _wait_for(builder, _get_tick_barrier(builder, qpu), task, 0, False)
    return task


@leaf_kernel
def _add_tick(builder: _TaskBuilder) -> None:
    """End each group's tasks since the previous `TICK` with a barrier."""
    counts, graph = builder.counts[0], builder.graph
    stop = counts.tasks
    for task in range(counts.tasks_before_tick, stop):
        row = graph.tasks[task]
        row.is_fixed = True
        for qpu in (row.qpu, graph.requests[row.pair].qpus[1] if row.pair >= 0 else row.qpu):
            if _get_tick_barrier(builder, qpu) < stop:
                builder.tick_barriers[builder.tick_groups[qpu]] = _add_barrier(builder, qpu)
            _wait_for(builder, task, _get_tick_barrier(builder, qpu), 0, False)
            if row.pair < 0:
                break
    counts.tasks_before_tick = counts.tasks


@int64_kernel
def _add_barriers(builder: _TaskBuilder, barriers: Array, start: int, position: int) -> int:
    """Add the barriers of the rows from `start` that have `position`. Returns the next row."""
    tasks = builder.graph.tasks
    while start < len(barriers) and barriers[start].position == position:
        stop = start + 1
        while stop < len(barriers) and barriers[stop].continues:
            stop += 1
        if barriers[start].qubit < 0:
            _add_tick(builder)
        else:
            task = _add_barrier(builder, builder.qubit_qpus[barriers[start].qubit])
            for row in barriers[start:stop]:
                qubit = builder.qubits[row.qubit]
                _wait_for_qubit(builder, row.qubit, task, False)
                qubit.barrier = task
                if qubit.last_task >= 0:
                    tasks[qubit.last_task].is_fixed = True
            for row in barriers[start:stop]:
                qpu = builder.qubit_qpus[row.qubit]
                if builder.tick_groups[qpu] != builder.tick_groups[tasks[task].qpu]:
                    # The next `TICK` of that QPU waits for this barrier too.
                    _wait_for(builder, task, _add_barrier(builder, qpu), 0, False)
        start = stop
    return start


@inline_kernel
def _add_request(builder: _TaskBuilder, operation: Row) -> int:
    """A pair takes whichever communication qubits are free, so it waits for neither operand."""
    pair, request = operation.argument, builder.graph.requests[operation.argument]
    task = request.task = _add_task(builder, builder.qubit_qpus[operation.a], 0)
    builder.graph.tasks[task].pair, request.release_task = pair, -1
    for side, index in enumerate((operation.a, operation.b)):
        qubit, request.qpus[side] = builder.qubits[index], builder.qubit_qpus[index]
        qubit.last_task, qubit.barrier = task, -1
        qubit.half, qubit.awaited_pair = 2 * pair + side, pair
        _wait_for(builder, _get_tick_barrier(builder, request.qpus[side]), task, 0, False)
    return task


@inline_int64_kernel
def _add_operand(builder: _TaskBuilder, index: int, task: int, has_state: bool) -> None:
    qubit, row = builder.qubits[index], builder.graph.tasks[task]
    if qubit.last_task == task:
        return
    has_state = has_state and qubit.last_task >= 0 and not qubit.is_reset
    _wait_for_qubit(builder, index, task, has_state)
    if max(qubit.half, qubit.awaited_pair) >= 0:
        use = builder.pair_uses[builder.counts[0].pair_uses]
        use.pair = qubit.half >> 1 if qubit.half >= 0 else qubit.awaited_pair
        use.side = qubit.half & 1 if qubit.half >= 0 else -1
        use.task, use.is_awaited = task, qubit.awaited_pair >= 0
        builder.counts[0].pair_uses += 1
    row.lead, row.begins_state = max(row.lead, qubit.lead), row.begins_state or not has_state
    qubit.last_task, qubit.barrier, qubit.awaited_pair = task, -1, -1
    qubit.lead, qubit.is_reset = 0, False


@leaf_kernel
def _add_tasks(
    builder: _TaskBuilder, circuit: tuple[Array, Array, Array], uses: Array, is_cat: Array
) -> None:
    """Add the tasks of `circuit` = (operations, durations, barriers), without readiness."""
    (operations, durations, barriers), graph, qubits = circuit, builder.graph, builder.qubits
    native_task, barrier_index = -1, 0
    for index, operation in enumerate(operations):
        if barrier_index < len(barriers) and barriers[barrier_index].position == index:
            barrier_index = _add_barriers(builder, barriers, barrier_index, index)
        if not is_timed(operation):
            continue
        first, qpu = qubits[operation.a], builder.qubit_qpus[operation.a]
        if uses[index] >= 0:
            first.lead += durations[index]
            first.is_reset |= operation.kind == model.RESET
            continue
        if operation.kind == model.PAIR:
            graph.operation_tasks[index] = _add_request(builder, operation)
            continue
        task = builder.counts[0].tasks - 1
        is_continued = task == native_task and graph.tasks[task].qpu == qpu
        if not (operation.flags & model.CONTINUES and is_continued):
            task = _add_task(builder, qpu, durations[index])
        native_task = -1 if operation.flags & model.PROTOCOL else task
        row, awaited_pair = graph.tasks[task], first.awaited_pair
        row.is_measurement |= operation.kind == model.MEASURE and task == native_task
        row.is_two_qubit |= operation.kind == model.GATE2
        graph.operation_tasks[index], graph.operation_offsets[index] = task, row.duration
        for operand, qubit in enumerate((int(operation.a), get_second_qubit(operation))):
            _add_operand(builder, qubit, task, not is_overwritten(operation, operand))
        row.begins_state &= operation.kind != model.TRANSFER or row.lead > 0
        if operation.kind == model.TRANSFER and awaited_pair >= 0 and is_cat[awaited_pair]:
            qubits[operation.b].awaited_pair = awaited_pair
    _add_barriers(builder, barriers, barrier_index, len(operations))
    first_finish_task = builder.counts[0].tasks
    for qpu in range(len(builder.tick_groups)):
        _add_barrier(builder, qpu)
    for index, qpu in enumerate(builder.qubit_qpus):
        _wait_for_qubit(builder, index, first_finish_task + qpu, False)


@kernel
def _bound_remaining_times(graph: TaskGraph, first_finish_task: int) -> Array:
    """Return by task a time for which its QPU runs on after its start, or a negative one."""
    times = np.full(len(graph.tasks), -(1 << 62))
    times[first_finish_task:] = 0
    for row in graph.dependencies[::-1]:
        if graph.tasks[row.before].qpu == graph.tasks[row.after].qpu and times[row.after] >= 0:
            times[row.before] = max(times[row.before], times[row.after] + row.offset)
    return times


@kernel
def _list_request_dependencies(graph: TaskGraph, pair_uses: Array, first_finish_task: int) -> Array:
    """Return the dependencies that `_add_tasks` leaves out, and move `begins_state` to requests.

    A request waits for the earlier predecessors of its awaited tasks. The end of a QPU waits for
    the last task on each of its halves, unless that is implied: each would keep a register live.
    """
    tasks, requests, offsets = graph.tasks, graph.requests, graph.dependency_offsets
    capacity = 2 * len(requests)
    for use in pair_uses:
        capacity += use.is_awaited * (offsets[use.task + 1] - offsets[use.task])
    dependencies, count = np.empty(capacity, DEPENDENCY), 0
    last_tasks = np.empty((len(requests), 2), np.int32)
    for pair, request in enumerate(requests):
        last_tasks[pair] = request.task
    for use in pair_uses:
        request, task = requests[use.pair], tasks[use.task]
        for row in graph.dependencies[get_dependency_rows(graph, use.task)]:
            if use.is_awaited and row.before < request.task:
                dependencies[count] = row
                dependencies[count].after = request.task
                dependencies[count].offset = tasks[row.before].duration
                count += 1
        tasks[request.task].begins_state |= use.is_awaited and task.begins_state
        if use.side >= 0:
            last_tasks[use.pair, use.side], task.begins_state = use.task, False
    remaining_times = _bound_remaining_times(graph, first_finish_task)
    for pair, request in enumerate(requests):
        for side, task in enumerate(last_tasks[pair]):
            remaining_time = remaining_times[task]
            if offsets[task + 1] == offsets[task] + 1:
                row = graph.dependencies[offsets[task]]
                if tasks[row.before].qpu == request.qpus[side]:
                    remaining_time = max(remaining_time, remaining_times[row.before] - row.offset)
            if tasks[task].qpu != request.qpus[side] or remaining_time < tasks[task].duration:
                row = dependencies[count]
                row.before, row.after = task, first_finish_task + request.qpus[side]
                row.offset, row.has_state = tasks[task].duration, False
                count += 1
    return dependencies[:count]


@kernel
def _fill_hold_times(graph: TaskGraph, pair_uses: Array) -> None:
    """Fill in the `hold_times`, `preparation_time` and `release_task` of each request."""
    tasks, requests = graph.tasks, graph.requests
    last_tasks = np.empty((len(requests), 2), np.int32)
    for pair, request in enumerate(requests):
        last_tasks[pair] = request.task
    for use in pair_uses:
        if use.side < 0:
            continue
        request, start = requests[use.pair], tasks[use.task].lead
        is_kept = use.side == 1 and request.release_task >= 0
        if last_tasks[use.pair, use.side] == request.task:
            request.preparation_time = max(request.preparation_time, start)
        for row in graph.dependencies[get_dependency_rows(graph, use.task)]:
            if row.before == last_tasks[use.pair, use.side]:
                gap = row.offset - tasks[row.before].duration
                start = max(start, request.hold_times[use.side] + gap)
                continue
            is_awaited = False
            for awaited in graph.dependencies[get_dependency_rows(graph, request.task)]:
                is_awaited |= awaited.before == row.before
            is_kept |= not is_awaited
        last_tasks[use.pair, use.side] = use.task
        request.hold_times[use.side] = 0 if is_kept else start + tasks[use.task].duration
        request.release_task = use.task if is_kept else request.release_task


@kernel
def _merge_dependencies(first: Array, second: Array, task_count: int) -> tuple[Array, Array]:
    """Sort the rows of both by `after`, stably, and return them with each task's first row."""
    offsets = np.zeros(task_count + 2, np.int32)
    for rows in (first, second):
        for row in rows:
            offsets[row.after + 2] += 1
    for task in range(2, len(offsets)):
        offsets[task] += offsets[task - 1]
    merged = np.empty(len(first) + len(second), DEPENDENCY)
    for rows in (first, second):
        for row in rows:
            merged[offsets[row.after + 1]] = row
            offsets[row.after + 1] += 1
    return merged, offsets[:-1]


def add_dependencies(graph: TaskGraph, added: Array) -> TaskGraph:
    """Return `graph` with its own and the `added` `DEPENDENCY` rows, sorted."""
    dependencies, offsets = _merge_dependencies(graph.dependencies, added, len(graph.tasks))
    return graph._replace(dependencies=dependencies, dependency_offsets=offsets)


def _select_barriers(waits: Array, has_tick_barriers: bool) -> Array:
    """Return the rows of `waits` at which qubits wait for each other."""
    is_shared = waits["continues"] | np.append(waits["continues"][1:], False)[: len(waits)]
    return np.asarray(waits[np.where(waits["qubit"] < 0, has_tick_barriers, is_shared)])


def find_tasks(
    distributed: DistributedCircuit,
    hardware: Hardware,
    preparation_limit: int,
    timer_operations: Array,
) -> TaskGraph:
    """Return the tasks of a circuit from `write_protocols`.

    Args:
        preparation_limit: the picoseconds of the longest preparation.
        timer_operations: the operations that have timers. A preparation with one of them is none.
    """
    operations, qpu_count = distributed.circuit.operations, hardware.qpu_count
    tick_barrier, qubit_count = hardware.qpu.tick_barrier, distributed.circuit.qubit_count
    barriers = _select_barriers(distributed.waits, tick_barrier != "none")
    durations = compute_durations(distributed, hardware)
    uses, gaps = find_preparation_uses(
        operations, durations, barriers, qubit_count, preparation_limit
    )
    if (uses[timer_operations] >= 0).any():
        keys = uses.astype(np.int64) * qubit_count + operations["a"]
        is_ordinary = np.isin(keys, keys[timer_operations])
        uses[is_ordinary], gaps[is_ordinary] = -1, 0
    is_cat = operations["code"][operations["kind"] == model.PAIR] == CAT_PAIR
    row_count = len(operations) + len(barriers)
    task_capacity = row_count * (3 if tick_barrier == "qpu" else 1) + qpu_count
    dependency_capacity = 2 * row_count + 3 * qubit_count + len(barriers) + qpu_count
    if tick_barrier != "none":
        dependency_capacity += 3 * task_capacity + 2 * row_count
    qubits = np.zeros(qubit_count, _QUBIT)
    qubits["last_task"] = qubits["barrier"] = qubits["half"] = qubits["awaited_pair"] = -1
    graph = TaskGraph(
        np.zeros(task_capacity, TASK),
        np.zeros(len(is_cat), REQUEST),
        np.full(len(operations), -1, np.int32),
        -gaps,
        np.empty(dependency_capacity, DEPENDENCY),
        np.zeros(0, np.int32),
    )
    tick_groups = {"none": -1, "global": 0, "qpu": np.arange(qpu_count)}[tick_barrier]
    builder = _TaskBuilder(
        np.zeros(1, _COUNTS),
        graph,
        qubits,
        np.empty(2 * len(operations), _PAIR_USE),
        distributed.qubit_qpus,
        np.full(qpu_count, tick_groups),
        np.full(qpu_count + 1, -1),
    )
    _add_tasks(builder, (operations, durations, barriers), uses, is_cat)
    counts = builder.counts[0]
    graph.operation_tasks[uses >= 0] = graph.operation_tasks[uses[uses >= 0]]
    added = graph.dependencies[: counts["dependencies"]]
    graph = graph._replace(tasks=graph.tasks[: counts["tasks"]], dependencies=added[:0])
    graph = add_dependencies(graph, added)
    pair_uses = builder.pair_uses[: counts["pair_uses"]]
    added = _list_request_dependencies(graph, pair_uses, len(graph.tasks) - qpu_count)
    graph = add_dependencies(graph, added)
    _fill_hold_times(graph, pair_uses)
    return graph
