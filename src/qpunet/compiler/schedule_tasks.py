"""Groups timed operations into tasks, the units of scheduling, and finds their dependencies.

A local task is one native operation. A remote task is one pair with the protocol operations and the
first gate that use it. Within a task, each QPU runs its operations one after another. Noise and
Pauli-frame updates take no time and belong to no task.

Every dependency leads from a lower task index to a higher one, so the graph has no cycle.
Communication qubits are part of it: each is a lock that remote tasks share if they return it within
their own step, and own if they keep a cat copy or a visiting qubit in it. Any order that respects
the dependencies therefore finds every request's communication qubits free.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.circuit import model
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.protocols import CAT_PAIR, DistributedCircuit
from qpunet.jit import inline_kernel, kernel, leaf_kernel

PICOSECONDS = 10**12
"""The compiler's times are integer picoseconds; this is one second."""

TASK = np.dtype(
    [
        ("durations", "i8", 2),
        ("qpus", "i4", 2),
        ("pair", "i4"),
        ("release_task", "i4"),
        ("release_offset", "i8"),
        ("is_urgent", "?"),
    ],
    align=True,
)
"""A task. A remote one lists its source, then its destination; a local one has `pair` = -1 and one
QPU. If the destination's communication qubit stays occupied after the task, `release_task` frees it
`release_offset` after its own start; otherwise `release_task` is -1. An urgent task ends a qubit's
exposure to decoherence or frees a slot, so it is never postponed."""

DEPENDENCY = np.dtype([("before", "i4"), ("after", "i4"), ("is_order_only", "?")], align=True)
"""Task `before` precedes task `after`. With `is_order_only`, both may be in the same wave."""

_QUBIT = np.dtype(
    [("last_task", "i4"), ("pair_task", "i4"), ("last_offset", "i8"), ("awaits_gate", "?")],
    align=True,
)


class TaskGraph(NamedTuple):
    """Tasks and their dependencies.

    Attributes:
        operation_tasks: int32, each operation's task, or -1.
        operation_offsets: int64, when each timed operation ends, from the start of its task.
        dependencies: `DEPENDENCY`, sorted by `after`.
    """

    tasks: Array
    operation_tasks: Array
    operation_offsets: Array
    dependencies: Array


def get_operation_times(hardware: Hardware) -> Array:
    """Return picoseconds for each value of an operation's `duration`."""
    qpu = hardware.qpu
    times = [0, qpu.one_qubit_gate_time, qpu.two_qubit_gate_time, qpu.measurement_time]
    return np.array([round(time * PICOSECONDS) for time in [*times, qpu.reset_time]], np.int64)


@inline_kernel
def get_second_qubit(operation: Row) -> int:
    """Return the second qubit of a timed operation, or its only one."""
    is_binary = operation.kind in (model.GATE2, model.TRANSFER, model.PAIR)
    return int(operation.b if is_binary else operation.a)


@inline_kernel
def _is_timed(operation: Row) -> bool:
    if operation.kind == model.GATE1:
        return not (operation.flags & model.PROTOCOL and operation.duration == model.INSTANT)
    return operation.kind in (model.GATE2, model.MEASURE, model.RESET, model.TRANSFER)


@inline_kernel
def _add_dependency(
    dependencies: Array, count: int, before: int, after: int, is_order_only: bool
) -> int:
    if before < 0 or before == after:
        return count
    row = dependencies[count]
    row.before, row.after, row.is_order_only = before, after, is_order_only
    return count + 1


@inline_kernel
def _start_task(task: Row, source: int, destination: int, pair: int) -> None:
    task.qpus[0], task.qpus[1], task.pair = source, destination, pair
    task.release_task = -1


@leaf_kernel
def _end_occupation(tasks: Array, qubit: Row) -> None:
    """Note the task that frees a communication qubit, if that is not the task that filled it."""
    if qubit.pair_task >= 0 and qubit.last_task != qubit.pair_task:
        owner = tasks[qubit.pair_task]
        owner.release_task, owner.release_offset = qubit.last_task, qubit.last_offset
        tasks[qubit.last_task].is_urgent = True


@leaf_kernel
def _find_joined_task(
    operation: Row, first: Row, second: Row, group_task: int, is_group_on_qpu: bool
) -> int:
    """Return the existing task that a timed operation on two qubit states extends, or -1."""
    latest = int(max(first.last_task, second.last_task))
    if operation.kind == model.TRANSFER:
        return latest if latest == first.last_task else -1
    if operation.flags & model.PROTOCOL:
        return latest
    for qubit in (first, second):
        if qubit.awaits_gate and qubit.last_task == latest:
            return latest
    if operation.flags & model.CONTINUES and is_group_on_qpu and group_task >= latest:
        return group_task
    return -1


@leaf_kernel
def _group_operations(
    operations: Array, qubit_qpus: Array, times: Array, qubits: Array, graph: TaskGraph
) -> tuple[int, int]:
    """Fill `graph` with the tasks and the dependencies through qubits. Returns both counts."""
    tasks, task_count, dependency_count, group_task = graph.tasks, 0, 0, -1
    for index, operation in enumerate(operations):
        if operation.kind != model.PAIR and not _is_timed(operation):
            continue
        first, second = qubits[operation.a], qubits[get_second_qubit(operation)]
        qpu = qubit_qpus[operation.a]
        if operation.kind == model.PAIR:
            task = task_count
            _start_task(tasks[task], qpu, qubit_qpus[operation.b], operation.argument)
            for qubit in (first, second):
                _end_occupation(tasks, qubit)
                qubit.pair_task = qubit.last_task = task
        else:
            group_qpus = tasks[max(group_task, 0)].qpus
            is_group_on_qpu = group_task >= 0 and qpu in (group_qpus[0], group_qpus[1])
            task = _find_joined_task(operation, first, second, group_task, is_group_on_qpu)
            if task < 0:
                task = task_count
                _start_task(tasks[task], qpu, -1, -1)
            if not operation.flags & model.PROTOCOL:
                group_task = task
        task_count = max(task_count, task + 1)
        side = int(qpu != tasks[task].qpus[0])
        tasks[task].durations[side] += times[operation.duration]
        tasks[task].is_urgent |= operation.kind == model.MEASURE
        offset = tasks[task].durations[side]
        graph.operation_tasks[index], graph.operation_offsets[index] = task, offset
        awaits_gate = (operation.kind == model.PAIR and operation.code == CAT_PAIR) or (
            operation.kind == model.TRANSFER and first.awaits_gate
        )
        for qubit in (first, second):
            dependency_count = _add_dependency(
                graph.dependencies, dependency_count, qubit.last_task, task, False
            )
            qubit.last_task, qubit.last_offset, qubit.awaits_gate = task, offset, False
        second.awaits_gate = awaits_gate
    for qubit in qubits:
        _end_occupation(tasks, qubit)
    return task_count, dependency_count


@kernel
def _lock_comm_qubits(
    tasks: Array, route_offsets: Array, route_qpus: Array, lock_offsets: Array, demand: int
) -> Array:
    """Return the dependencies that keep every QPU within its communication qubits.

    QPU q has the locks `lock_offsets[q]:lock_offsets[q + 1]`. Sharers take the highest free locks,
    and an owner takes the one that has been free longest, so that they rarely meet.
    """
    claim_count = 2 * demand * len(route_qpus)
    dependencies, count = np.empty(2 * claim_count, DEPENDENCY), 0
    release_tasks = np.full(lock_offsets[-1], -1, np.int32)
    last_shares = np.full(lock_offsets[-1], -1, np.int32)
    shares, share_count = np.empty((claim_count, 2), np.int32), 0  # (task, previous share)
    for index, task in enumerate(tasks):
        if task.pair < 0:
            continue
        start, stop = route_offsets[task.pair], route_offsets[task.pair + 1]
        for position in range(start, stop):
            qpu = route_qpus[position]
            first_lock, last_lock = lock_offsets[qpu], lock_offsets[qpu + 1] - 1
            needed_count = demand if position in (start, stop - 1) else 2 * demand
            if position == stop - 1 and task.release_task >= 0:
                owned = last_lock
                for lock in range(first_lock, last_lock):
                    is_older = owned == last_lock or release_tasks[lock] < release_tasks[owned]
                    if release_tasks[lock] < index and is_older:
                        owned = lock
                count = _add_dependency(dependencies, count, release_tasks[owned], index, False)
                while last_shares[owned] >= 0:
                    sharer, previous = shares[last_shares[owned], 0], shares[last_shares[owned], 1]
                    count = _add_dependency(dependencies, count, sharer, index, True)
                    last_shares[owned] = previous
                release_tasks[owned] = task.release_task
                needed_count -= 1
            for lock in range(last_lock, first_lock - 1, -1):
                if needed_count and release_tasks[lock] < index:
                    count = _add_dependency(dependencies, count, release_tasks[lock], index, False)
                    shares[share_count, 0], shares[share_count, 1] = index, last_shares[lock]
                    last_shares[lock] = share_count
                    share_count += 1
                    needed_count -= 1
    return dependencies[:count]


def build_task_graph(distributed: DistributedCircuit, hardware: Hardware) -> TaskGraph:
    """Return the tasks of a circuit from `write_protocols`."""
    operations = distributed.circuit.operations
    graph = TaskGraph(
        np.zeros(len(operations) + 1, TASK),
        np.full(len(operations), -1, np.int32),
        np.zeros(len(operations), np.int64),
        np.empty(2 * len(operations), DEPENDENCY),
    )
    qubits = np.zeros(distributed.circuit.qubit_count, _QUBIT)
    qubits["last_task"] = qubits["pair_task"] = -1
    task_count, dependency_count = _group_operations(
        operations, distributed.qubit_qpus, get_operation_times(hardware), qubits, graph
    )
    tasks = graph.tasks[:task_count]
    # Locks far beyond the peak number of occupied communication qubits would stay unused.
    demand = hardware.slots_per_hop_end
    comm_qpus = distributed.qubit_qpus[distributed.is_comm_qubit]
    peak_counts = np.bincount(comm_qpus, minlength=hardware.qpu_count)
    lock_counts = np.minimum(hardware.comm_qubits, peak_counts + 2 * demand + 64)
    lock_offsets = np.concatenate([[0], np.cumsum(lock_counts)])
    lock_dependencies = _lock_comm_qubits(
        tasks, distributed.route_offsets, distributed.route_qpus, lock_offsets, demand
    )
    dependencies = np.concatenate(
        [graph.dependencies[:dependency_count], lock_dependencies], dtype=DEPENDENCY
    )
    order = np.argsort(dependencies["after"], kind="stable")
    return graph._replace(tasks=tasks, dependencies=dependencies.take(order))
