"""Orders tasks into each QPU's steps, and pair requests into one global order.

Tasks are assigned to numbered stages. Even stages hold local tasks and odd stages, the waves, hold
remote tasks. A QPU's steps are the stages in which it has tasks. Stages only order the work: each
QPU keeps its own clock. Requests reserve their communication qubits in one order that ascends by
wave, so no request waits for a later one and deadlock is impossible.

A time is an anchor plus a constant offset. Anchors are the times that vary by shot: anchor 0 is the
start of the shot, and request r defines anchor `3r + 1`, when its pair is consumed, and anchors
`3r + 2` and `3r + 3`, the end so far of the step at its source and at its destination.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import breadth_first_order

from qpunet.arrays import Array
from qpunet.compiler.protocols import DistributedCircuit
from qpunet.compiler.schedule_stages import assign_stages
from qpunet.compiler.schedule_tasks import TaskGraph
from qpunet.jit import kernel, leaf_kernel

ANCHORS_PER_REQUEST = 3
BEGIN, TRIGGER, PREVIOUS_END = range(3)
"""The times at each end of a request: its step begins; its QPU's previous wave begins; and its step
would end without it."""


@dataclass(frozen=True)
class ScheduleOptions:
    """Choices that trade duration against the age of pairs.

    Attributes:
        prefetch: whether pairs may be generated during the wave before the one that uses them.
    """

    prefetch: bool = True


class Schedule(NamedTuple):
    """When each task runs. A time is the int64 pair (anchor, picoseconds).

    Attributes:
        task_stages: int32, by task.
        task_times: shape (task_count, 2): when each task starts.
        request_tasks: int64, the remote tasks in reservation order.
        request_times: shape (request_count, 2, 3, 2), indexed by request, end (source or
            destination) and `BEGIN`, `TRIGGER` or `PREVIOUS_END`.
        finish_times: shape (qpu_count, 2): when each QPU's last step ends.
        busy_times: int64, each QPU's duration if it never had to wait.
    """

    task_stages: Array
    task_times: Array
    request_tasks: Array
    request_times: Array
    finish_times: Array
    busy_times: Array


@kernel
def _assign_local_offsets(tasks: Array, dependencies: Array, stages: Array) -> Array:
    """Return each local task's start within its step: early if it is urgent, and otherwise late."""
    starts = np.zeros(len(tasks), np.int64)
    for row in dependencies:
        if stages[row.before] == stages[row.after] and not row.is_order_only:
            end = starts[row.before] + tasks[row.before].durations[0]
            starts[row.after] = max(starts[row.after], end)
    is_postponed = np.zeros(len(tasks), np.bool_)
    for row in dependencies[::-1]:
        task = tasks[row.before]
        if stages[row.before] == stages[row.after] and task.pair < 0 and not task.is_urgent:
            latest = starts[row.after] - task.durations[0]
            if not is_postponed[row.before] or latest < starts[row.before]:
                starts[row.before], is_postponed[row.before] = latest, True
    return starts


@kernel
def _color_requests(qpus: Array, groups: Array, qpu_count: int) -> Array:
    """Split each run of equal `groups` into numbered sets of requests that share no QPU.

    Reserving set by set lets all QPUs work at once; an arbitrary order would chain them.
    """
    colors = np.empty(len(groups), np.int64)
    last_colors = np.full(qpu_count, -1, np.int64)
    pending = np.arange(len(groups))
    start = color = 0
    while start < len(groups):
        stop = start
        while stop < len(groups) and groups[stop] == groups[start]:
            stop += 1
        pending_stop = stop
        while pending_stop > start:
            kept_stop = start
            for request in pending[start:pending_stop]:
                source, destination = qpus[request, 0], qpus[request, 1]
                if color in (last_colors[source], last_colors[destination]):
                    pending[kept_stop] = request
                    kept_stop += 1
                else:
                    colors[request] = last_colors[source] = last_colors[destination] = color
            pending_stop = kept_stop
            color += 1
        start = stop
    return colors


def _order_requests(graph: TaskGraph, stages: Array, qpu_count: int) -> Array:
    """Return the remote tasks by wave. Within a wave, those that keep a slot occupied come last."""
    tasks, dependencies = graph.tasks, graph.dependencies
    ranks = (tasks["release_task"] >= 0).astype(np.int64)
    ordered = dependencies[dependencies["is_order_only"]]
    ranks[ordered["after"][stages[ordered["before"]] == stages[ordered["after"]]]] = 2
    remote = np.flatnonzero(tasks["pair"] >= 0)
    qpus, waves, ranks = tasks["qpus"][remote], stages[remote].astype(np.int64), ranks[remote]
    _, step_indices, step_loads = np.unique(
        waves[:, None] * qpu_count + qpus, return_inverse=True, return_counts=True
    )
    loads = step_loads[step_indices].reshape(-1, 2).sum(axis=1)
    # A request that must follow another in its wave is a group of its own, in task order.
    groups = (waves * 3 + ranks) * len(tasks) + np.where(ranks == 2, remote, 0)
    order = np.lexsort((-loads, groups))
    colors = _color_requests(qpus[order], groups[order], qpu_count)
    return remote[order[np.argsort(colors, kind="stable")]]


@kernel
def _rank_by_locality(
    pairs: Array, waves: Array, offsets: Array, qpus: Array, ranks: Array
) -> Array:
    """Return for each request the lowest rank of a QPU that waits for it within its wave."""
    keys = np.empty(len(pairs), np.int64)
    qpu_keys, qpu_waves = ranks.copy(), np.full(len(ranks), -1)
    for request in range(len(pairs) - 1, -1, -1):
        route = qpus[offsets[pairs[request]] : offsets[pairs[request] + 1]]
        key = 2 * len(ranks)
        for qpu in route:
            key = min(key, qpu_keys[qpu] if qpu_waves[qpu] == waves[request] else ranks[qpu])
        keys[request] = key
        for qpu in route:
            qpu_keys[qpu], qpu_waves[qpu] = key, waves[request]
    return keys


def _group_by_locality(
    tasks: Array, waves: Array, distributed: DistributedCircuit, qpu_count: int
) -> Array:
    """Return an order of requests that finishes each wave one region of the network at a time.

    Every QPU keeps its own order, so no simulated time changes, but the link program's clocks stay
    in the processor's cache.
    """
    ends = tuple(tasks["qpus"].T)
    links = csr_array((np.ones(len(tasks), bool), ends), (qpu_count, qpu_count))
    # SciPy's bandwidth ordering breaks ties with an unstable sort, which differs by processor.
    start = int(tasks["qpus"].min(initial=qpu_count - 1))
    reached = breadth_first_order(links, start, directed=False, return_predecessors=False)
    ranks = np.arange(qpu_count) + qpu_count
    ranks[reached] = np.arange(len(reached))
    offsets, qpus = distributed.route_offsets, distributed.route_qpus
    return np.lexsort((_rank_by_locality(tasks["pair"].copy(), waves, offsets, qpus, ranks), waves))


@leaf_kernel
def _copy_time(source: Array, target: Array) -> None:
    target[0], target[1] = source[0], source[1]


@kernel
def _assign_times(tasks: Array, starts: Array, order: Array, schedule: Schedule) -> None:
    """Walk the tasks in `order` (by stage, requests in reservation order) and fill in the times."""
    qpu_count = len(schedule.busy_times)
    ends = schedule.finish_times
    begins = np.zeros((qpu_count, 2), np.int64)
    wave_begins = np.zeros((qpu_count, 2), np.int64)
    triggers = np.zeros((qpu_count, 2), np.int64)
    current_stages = np.full(qpu_count, -1, np.int64)
    step_durations = np.zeros(qpu_count, np.int64)
    request = 0
    for index in order:
        task, stage = tasks[index], schedule.task_stages[index]
        for side in range(1 + (stage & 1)):
            qpu = task.qpus[side]
            if current_stages[qpu] != stage:
                current_stages[qpu], step_durations[qpu] = stage, 0
                _copy_time(ends[qpu], begins[qpu])
                if stage & 1:
                    _copy_time(wave_begins[qpu], triggers[qpu])
                    _copy_time(begins[qpu], wave_begins[qpu])
            extension = max(starts[index] + task.durations[side] - step_durations[qpu], 0)
            step_durations[qpu] += extension
            schedule.busy_times[qpu] += extension
            if stage & 1:
                times = schedule.request_times[request, side]
                _copy_time(begins[qpu], times[BEGIN])
                _copy_time(triggers[qpu], times[TRIGGER])
                _copy_time(ends[qpu], times[PREVIOUS_END])
                ends[qpu, 0], ends[qpu, 1] = ANCHORS_PER_REQUEST * request + 2 + side, 0
            else:
                ends[qpu, 1] += extension
                _copy_time(begins[qpu], schedule.task_times[index])
                schedule.task_times[index, 1] += starts[index]
        if stage & 1:
            schedule.task_times[index, 0] = ANCHORS_PER_REQUEST * request + 1
            request += 1


def schedule_tasks(graph: TaskGraph, distributed: DistributedCircuit, qpu_count: int) -> Schedule:
    """Return a deadlock-free schedule of `graph`."""
    tasks = graph.tasks
    stages = assign_stages(graph, distributed, qpu_count)
    request_tasks = _order_requests(graph, stages, qpu_count)
    request_tasks = request_tasks[
        _group_by_locality(tasks[request_tasks], stages[request_tasks], distributed, qpu_count)
    ]
    schedule = Schedule(
        stages,
        np.zeros((len(tasks), 2), np.int64),
        request_tasks,
        np.empty((len(request_tasks), 2, 3, 2), np.int64),
        np.zeros((qpu_count, 2), np.int64),
        np.zeros(qpu_count, np.int64),
    )
    order = np.concatenate([np.flatnonzero(tasks["pair"] < 0), request_tasks])
    order = order[np.argsort(stages[order], kind="stable")]
    _assign_times(tasks, _assign_local_offsets(tasks, graph.dependencies, stages), order, schedule)
    return schedule
