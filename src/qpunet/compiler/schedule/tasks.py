"""Groups timed operations into tasks, the units of scheduling, and finds their dependencies.

A local task is one native operation. A remote task is one pair with the protocol operations and the
first gate that use it. Within a task, each QPU runs its operations one after another. Noise and
Pauli-frame updates take no time and belong to no task.

A barrier is a task without operations. Each QPU ends with one.

Every dependency leads from a lower task index to a higher one, so the graph has no cycle.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.circuit import model
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.protocols import DistributedCircuit
from qpunet.compiler.protocols.writer import CAT_PAIR
from qpunet.kernels.jit import inline_int64_kernel, inline_kernel, int64_kernel, leaf_kernel
from qpunet.kernels.sorting import sort_by_key

PICOSECONDS = 10**12
"""The compiler's times are integer picoseconds; this is one second."""

TASK = np.dtype(
    [
        ("durations", "i8", 2),
        ("qpus", "i4", 2),
        ("pair", "i4"),
        ("reset_task", "i4"),
        ("release_task", "i4"),
        ("release_offset", "i8"),
        *((name, "?") for name in ("is_urgent", "has_deadline", "is_exact", "is_two_qubit")),
    ],
    align=True,
)
"""A task. A remote one lists its source, then its destination; a local one has `pair` = -1 and one
QPU. If the destination's communication qubit stays occupied after the task, `release_task` frees it
`release_offset` after its own start; otherwise `release_task` is -1. An urgent task ends a qubit's
exposure to decoherence or precedes a barrier, so it is not postponed. An exact task is a barrier or
uses a kept communication qubit, so its predecessors do not join its block. `reset_task` is the
latest reset of the task's first operand, or -1. A task has a deadline if it is a barrier, precedes
one, or holds a measurement of the input circuit."""

DEPENDENCY = np.dtype(
    [("before", "i4"), ("after", "i4"), ("offset", "i8"), ("has_state", "?")], align=True
)
"""Task `after` starts at least `offset` after task `before` starts. `has_state` says that a qubit's
state waits from one to the other."""
ORDER_ONLY = -1
"""The `offset` of a dependency that only orders the link program."""
_WHOLE_TASK = -2

_QUBIT = np.dtype(
    [
        *((name, "i4") for name in ("last_task", "pair_task", "barrier", "reset_task")),
        ("awaits_gate", "?"),
        ("last_offset", "i8"),
    ],
    align=True,
)
_COUNTS = np.dtype([(name, "i8") for name in ("tasks", "dependencies", "tasks_before_tick")])


class TaskGraph(NamedTuple):
    """Tasks and their dependencies.

    Attributes:
        operation_tasks: int32, each operation's task, or -1.
        operation_offsets: int64, when each timed operation ends, from the start of its task.
        dependencies: `DEPENDENCY`, sorted by `after`.
        dependency_offsets: int32, where each task's dependencies start.
    """

    tasks: Array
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
    qubit_qpus: Array
    tick_groups: Array
    tick_barriers: Array


def get_operation_times(hardware: Hardware) -> Array:
    """Return picoseconds for each value of an operation's `duration`."""
    qpu = hardware.qpu
    times = [0, qpu.one_qubit_gate_time, qpu.two_qubit_gate_time, qpu.measurement_time]
    return np.array([round(time * PICOSECONDS) for time in [*times, qpu.reset_time]], np.int64)


def get_protocol_time(hardware: Hardware) -> int:
    """Return the picoseconds from a pair's consumption until anything can depend on it."""
    times = get_operation_times(hardware)
    return int(times[model.TWO_QUBIT_GATE_TIME] + times[model.MEASUREMENT_TIME])


def compute_durations(distributed: DistributedCircuit, hardware: Hardware) -> Array:
    """Return the picoseconds that each operation takes."""
    durations = get_operation_times(hardware)[distributed.circuit.operations["duration"]]
    delays = distributed.waits[distributed.waits["duration_s"] > 0]
    durations[delays["position"] - 1] = np.rint(delays["duration_s"] * PICOSECONDS)
    return np.asarray(durations)


@inline_kernel
def get_second_qubit(operation: Row) -> int:
    """Return the second qubit of a timed operation, or its only one."""
    is_binary = operation.kind in (model.GATE2, model.TRANSFER, model.PAIR)
    return int(operation.b if is_binary else operation.a)


@inline_kernel
def is_overwritten(operation: Row, operand: int) -> bool:
    """Return whether a timed operation discards the state of its operand 0 or 1."""
    return bool(
        operation.kind == model.RESET or (operation.kind == model.TRANSFER and operand == 1)
    )


@inline_kernel
def _is_timed(operation: Row) -> bool:
    if operation.kind == model.GATE1:
        return not (operation.flags & model.PROTOCOL and operation.duration == model.INSTANT)
    return operation.kind in (model.GATE2, model.MEASURE, model.RESET, model.TRANSFER)


@inline_int64_kernel
def add_dependency(dependencies: Array, count: int, before: int, after: int, offset: int) -> int:
    """Append a row unless `before` is -1 or no earlier task. Returns the new count."""
    if not 0 <= before < after:
        return count
    row = dependencies[count]
    row.before, row.after, row.offset, row.has_state = before, after, offset, False
    return count + 1


@inline_int64_kernel
def _wait_for(builder: _TaskBuilder, before: int, after: int, offset: int) -> None:
    counts, dependencies = builder.counts[0], builder.graph.dependencies
    counts.dependencies = add_dependency(dependencies, counts.dependencies, before, after, offset)


@inline_int64_kernel
def _wait_for_qubit(builder: _TaskBuilder, qubit: Row, task: int) -> None:
    _wait_for(builder, qubit.last_task, task, qubit.last_offset)
    if qubit.barrier < task:
        _wait_for(builder, qubit.barrier, task, 0)
        qubit.barrier = -1


@inline_int64_kernel
def _get_tick_barrier(builder: _TaskBuilder, qpu: int) -> int:
    return int(builder.tick_barriers[builder.tick_groups[qpu]])


@inline_int64_kernel
def _add_task(builder: _TaskBuilder, source: int, destination: int, pair: int) -> int:
    task = int(builder.counts[0].tasks)
    builder.counts[0].tasks += 1
    row = builder.graph.tasks[task]
    row.qpus[0], row.qpus[1], row.pair, row.release_task = source, destination, pair, -1
    _wait_for(builder, _get_tick_barrier(builder, source), task, 0)
    if destination >= 0:
        _wait_for(builder, _get_tick_barrier(builder, destination), task, 0)
    return task


@int64_kernel
def _add_barrier(builder: _TaskBuilder, qpu: int) -> int:
    task = _add_task(builder, qpu, -1, -1)
    builder.graph.tasks[task].is_exact = builder.graph.tasks[task].has_deadline = True
    return task


@inline_kernel
def _make_last_task_urgent(tasks: Array, qubit: Row, has_deadline: bool) -> None:
    if qubit.last_task >= 0:
        tasks[qubit.last_task].is_urgent = True
        tasks[qubit.last_task].has_deadline |= has_deadline


@leaf_kernel
def _add_tick(builder: _TaskBuilder) -> None:
    """End each group's tasks since the previous `TICK` with a barrier."""
    counts = builder.counts[0]
    stop = counts.tasks
    for task in range(counts.tasks_before_tick, stop):
        for qpu in builder.graph.tasks[task].qpus:
            if qpu >= 0 and builder.tick_groups[qpu] >= 0:
                if _get_tick_barrier(builder, qpu) < stop:
                    builder.tick_barriers[builder.tick_groups[qpu]] = _add_barrier(builder, qpu)
                builder.graph.tasks[task].is_urgent = builder.graph.tasks[task].has_deadline = True
                _wait_for(builder, task, _get_tick_barrier(builder, qpu), _WHOLE_TASK)
    counts.tasks_before_tick = counts.tasks


@int64_kernel
def _add_waits(builder: _TaskBuilder, waits: Array, start: int, position: int) -> int:
    """Add the barriers of the rows from `start` that have `position`. Returns the next row."""
    while start < len(waits) and waits[start].position == position:
        stop = start + 1
        while stop < len(waits) and waits[stop].continues:
            stop += 1
        if waits[start].qubit < 0:
            _add_tick(builder)
        elif stop > start + 1:
            task = _add_barrier(builder, builder.qubit_qpus[waits[start].qubit])
            for wait in waits[start:stop]:
                _wait_for_qubit(builder, builder.qubits[wait.qubit], task)
                _wait_for(
                    builder, _get_tick_barrier(builder, builder.qubit_qpus[wait.qubit]), task, 0
                )
                builder.qubits[wait.qubit].barrier = task
                _make_last_task_urgent(builder.graph.tasks, builder.qubits[wait.qubit], True)
            own_group = builder.tick_groups[builder.graph.tasks[task].qpus[0]]
            for wait in waits[start:stop]:
                qpu = builder.qubit_qpus[wait.qubit]
                if builder.tick_groups[qpu] != own_group:  # Its next `TICK` waits for this too.
                    _wait_for(builder, task, _add_barrier(builder, qpu), 0)
        start = stop
    return start


@leaf_kernel
def _end_occupation(tasks: Array, qubit: Row) -> None:
    """Note the last task of a qubit's state, and the task that frees a kept communication qubit."""
    _make_last_task_urgent(tasks, qubit, False)
    if qubit.pair_task >= 0 and qubit.last_task != qubit.pair_task:
        owner = tasks[qubit.pair_task]
        owner.release_task, owner.release_offset = qubit.last_task, qubit.last_offset


@leaf_kernel
def _find_joined_task(
    operation: Row, first: Row, second: Row, group_task: int, tick_barrier: int
) -> int:
    """Return the existing task that a timed operation on two qubit states extends, or -1.

    `group_task` is the task of the previous input operation if that is on the same QPU, or -1.
    """
    latest = int(max(first.last_task, second.last_task))
    is_after_barrier = max(first.barrier, second.barrier) > latest
    if operation.kind == model.TRANSFER:
        return latest if latest == first.last_task and not is_after_barrier else -1
    if operation.flags & model.PROTOCOL:
        return latest
    for qubit in (first, second):
        if qubit.awaits_gate and qubit.last_task == latest > tick_barrier and not is_after_barrier:
            return latest
    if operation.flags & model.CONTINUES and group_task >= latest:
        return group_task
    return -1


@leaf_kernel
def _group_operations(
    builder: _TaskBuilder, operations: Array, durations: Array, waits: Array
) -> None:
    """Fill the graph with the tasks and the dependencies through qubits and barriers."""
    graph, qubits, qubit_qpus = builder.graph, builder.qubits, builder.qubit_qpus
    tasks, group_task, wait_index = graph.tasks, -1, 0
    for index, operation in enumerate(operations):
        if wait_index < len(waits) and waits[wait_index].position == index:
            wait_index = _add_waits(builder, waits, wait_index, index)
        if operation.kind != model.PAIR and not _is_timed(operation):
            continue
        first, second = qubits[operation.a], qubits[get_second_qubit(operation)]
        qpu = qubit_qpus[operation.a]
        if operation.kind == model.PAIR:
            task = _add_task(builder, qpu, qubit_qpus[operation.b], operation.argument)
            for qubit in (first, second):
                _end_occupation(tasks, qubit)
                qubit.pair_task, qubit.last_task, qubit.barrier = task, task, -1
        else:
            group_qpus = tasks[max(group_task, 0)].qpus
            local_group = group_task if qpu in (group_qpus[0], group_qpus[1]) else -1
            tick_barrier = _get_tick_barrier(builder, qpu)
            task = _find_joined_task(operation, first, second, local_group, tick_barrier)
            if task < 0:
                task = _add_task(builder, qpu, -1, -1)
            if not operation.flags & model.PROTOCOL:
                group_task = task
        row, side = tasks[task], int(qpu != tasks[task].qpus[0])
        row.durations[side] += durations[index]
        row.is_urgent |= operation.kind == model.MEASURE
        row.has_deadline |= operation.kind == model.MEASURE and not operation.flags & model.PROTOCOL
        row.is_exact |= max(first.pair_task, second.pair_task) >= 0
        if operation.kind == model.RESET:
            first.reset_task = task
        row.reset_task = first.reset_task
        row.is_two_qubit |= operation.kind == model.GATE2
        graph.operation_tasks[index], graph.operation_offsets[index] = task, row.durations[side]
        awaits_gate = (operation.kind == model.PAIR and operation.code == CAT_PAIR) or (
            operation.kind == model.TRANSFER and first.awaits_gate
        )
        for operand, qubit in enumerate((first, second)):
            dependency = graph.dependencies[builder.counts[0].dependencies]
            _wait_for_qubit(builder, qubit, task)
            dependency.has_state = not is_overwritten(operation, operand)
            qubit.last_task, qubit.last_offset, qubit.awaits_gate = task, row.durations[side], False
        second.awaits_gate = awaits_gate
    _add_waits(builder, waits, wait_index, len(operations))
    first_finish_task = builder.counts[0].tasks
    for qpu in range(len(builder.tick_groups)):
        _add_barrier(builder, qpu)
    for index, qubit in enumerate(qubits):
        _end_occupation(tasks, qubit)
        _wait_for_qubit(builder, qubit, first_finish_task + qubit_qpus[index])


@leaf_kernel
def _complete_offsets(tasks: Array, dependencies: Array, protocol_time: int) -> None:
    """Resolve `_WHOLE_TASK`, and let nothing follow a consumption within `protocol_time`."""
    for row in dependencies:
        before = tasks[row.before]
        if row.offset == _WHOLE_TASK:
            row.offset = max(before.durations[0], before.durations[1])
        if before.pair >= 0:
            row.offset = max(row.offset, protocol_time)
    for task in tasks:
        if task.release_task >= 0 and tasks[task.release_task].pair >= 0:
            task.release_offset = max(task.release_offset, protocol_time)


def add_dependencies(graph: TaskGraph, dependencies: Array) -> TaskGraph:
    """Return `graph` with more `dependencies`, and with all of them sorted."""
    dependencies = np.concatenate([graph.dependencies, dependencies])
    order, offsets = sort_by_key(dependencies["after"].copy(), len(graph.tasks))
    return graph._replace(dependencies=dependencies.take(order), dependency_offsets=offsets)


def find_tasks(distributed: DistributedCircuit, hardware: Hardware) -> TaskGraph:
    """Return the tasks of a circuit from `write_protocols`. `add_dependencies` completes them."""
    operations, waits, qpu_count = (
        distributed.circuit.operations,
        distributed.waits,
        hardware.qpu_count,
    )
    tick_groups = {"none": -1, "global": 0, "qpu": np.arange(qpu_count)}[hardware.qpu.tick_barrier]
    task_capacity = (len(operations) + len(waits)) * (
        2 if hardware.qpu.tick_barrier == "qpu" else 1
    )
    task_capacity += qpu_count
    qubits = np.zeros(distributed.circuit.qubit_count, _QUBIT)
    qubits["last_task"] = qubits["pair_task"] = qubits["barrier"] = qubits["reset_task"] = -1
    dependency_capacity = 2 * (len(operations) + len(waits)) + len(qubits) + 1
    dependency_capacity += (
        0 if hardware.qpu.tick_barrier == "none" else 2 * task_capacity + len(waits)
    )
    graph = TaskGraph(
        np.zeros(task_capacity, TASK),
        np.full(len(operations), -1, np.int32),
        np.zeros(len(operations), np.int64),
        np.empty(dependency_capacity, DEPENDENCY),
        np.zeros(0, np.int32),
    )
    builder = _TaskBuilder(
        np.zeros(1, _COUNTS),
        graph,
        qubits,
        distributed.qubit_qpus,
        np.full(qpu_count, tick_groups),
        np.full(qpu_count + 1, -1),
    )
    _group_operations(builder, operations, compute_durations(distributed, hardware), waits)
    tasks = graph.tasks[: builder.counts[0]["tasks"]]
    dependencies = graph.dependencies[: builder.counts[0]["dependencies"]]
    _complete_offsets(tasks, dependencies, get_protocol_time(hardware))
    return graph._replace(tasks=tasks, dependencies=dependencies)
