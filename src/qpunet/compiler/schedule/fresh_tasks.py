"""Finds the tasks that only prepare qubits, and how late their requests can start.

A task is fresh if it has no deadline, and all earlier tasks that qubits' states connect it to are
fresh. A code's data qubits are thus fresh until its first check is measured. Unlike a preparation
in `blocks`, a fresh task can be remote.
"""

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.schedule.tasks import ORDER_ONLY, TaskGraph
from qpunet.kernels.jit import kernel

FRESH_MARGIN = 1.5
"""How early fresh qubits are prepared, in standard deviations of the time of their pairs."""

CRITICAL_PATH = np.dtype(
    [("ready_time", "f8"), ("previous_request", "i4"), ("can_overtake", "?")], align=True
)
"""By task, what determines its rough start.

- `ready_time`: the rough time by which its predecessors should end.
- `previous_request`: the last remote task before it on its critical path, or -1. The path follows
  dependencies and queues for slots.
- `can_overtake`: whether it only queues behind that request, and another slot may be free first."""
UNKNOWN_REQUEST = -2
"""The `previous_request` of a postponed request, whose start no predecessor determines."""


@kernel
def find_fresh_tasks(tasks: Array, dependencies: Array) -> tuple[Array, Array]:
    """Return, by task, whether it is fresh, and whether its state reaches a task that is not."""
    is_fresh, parents = np.empty(len(tasks), np.bool_), np.arange(len(tasks))
    for index, task in enumerate(tasks):
        is_fresh[index] = not task.has_deadline
    for row in dependencies:
        if row.has_state:
            root = row.before  # The root of a connected component is its latest task.
            while parents[root] != root:
                parents[root] = parents[parents[root]]
                root = parents[root]
            is_fresh[row.after] &= is_fresh[root]
            parents[root] = row.after
    is_used = ~is_fresh
    for row in dependencies[::-1]:
        is_used[row.before] |= row.has_state and is_used[row.after]
    return is_fresh, is_used


@kernel
def compute_earliest_starts(
    graph: TaskGraph,
    masks: tuple[Array, Array],
    rough_schedule: tuple[Array, Array, Array],
    pair_times: Array,
    pair_deviations: Array,
    route_loads: tuple[Array, Array, Array],
) -> tuple[Array, Array]:
    """Return, by task, the rough picoseconds before which its request should not start.

    This is 0 except for a fresh request that `rough_times` start over one pair's time too early.
    The second array has, by task, a task on the critical path of the user of its result.

    Args:
        masks: from `find_fresh_tasks`.
        rough_schedule: the `rough_times` and the `CRITICAL_PATH` rows of the tasks, and by how
            much each request's rough time exceeds its mean time. That array ends with a 0.
        route_loads: the `offsets` and `qpus` of the routes, and for each entry the time for which
            it occupies its slots, divided by the size of their pool.
    """
    (is_fresh, is_used), (route_offsets, route_qpus, loads) = masks, route_loads
    rough_times, paths, lags = rough_schedule
    earliest_starts, latest_times = np.zeros(len(graph.tasks)), np.full(len(graph.tasks), np.inf)
    reference_tasks, variances = np.arange(len(graph.tasks)), np.zeros(len(graph.tasks))
    next_starts, last_task = np.full(route_qpus.max() + 1, np.inf), rough_times.argmax()
    for task in range(len(graph.tasks) - 1, -1, -1):
        pair, start, is_movable = graph.tasks[task].pair, latest_times[task], is_fresh[task]
        if pair >= 0 and is_movable:
            start -= pair_times[pair]
            entries = range(route_offsets[pair], route_offsets[pair + 1])
            for entry in entries:
                start = min(start, next_starts[route_qpus[entry]] - loads[entry])
            variances[task] += pair_deviations[pair] ** 2
            margin = FRESH_MARGIN * np.sqrt(variances[task])
            if start - margin > rough_times[task] and is_used[task]:
                previous = paths[reference_tasks[task]].previous_request
                first_lag = lags[previous] - (lags[task] - lags[paths[task].previous_request])
                overlap = 0.0
                while previous >= 0 and rough_times[previous] > start - overlap:
                    reference_tasks[task], previous = previous, paths[previous].previous_request
                    overlap = max(first_lag - lags[previous], 0.0)
                start -= overlap
            is_movable = start - margin > rough_times[task]
            earliest_starts[task] = start - margin if is_movable else 0.0
            if is_movable and is_used[task]:
                for entry in entries:
                    next_starts[route_qpus[entry]] = start
        if not is_movable:
            # A short wait for slots is no slack: it recurs if the predecessors start later.
            start, reference_tasks[task], variances[task] = paths[task].ready_time, task, 0.0
            if latest_times[task] == np.inf:  # A QPU may end as late as the shot does.
                start, reference_tasks[task] = rough_times[last_task], last_task
        for index in range(graph.dependency_offsets[task], graph.dependency_offsets[task + 1]):
            row = graph.dependencies[index]
            latest_time = start - (0 if row.offset == ORDER_ONLY else row.offset)
            if latest_time < latest_times[row.before]:
                latest_times[row.before], variances[row.before] = latest_time, variances[task]
                reference_tasks[row.before] = reference_tasks[task]
    # An unused request starts only as late as the used preparations that precede it.
    follow_times = np.zeros(len(graph.tasks))
    for row in graph.dependencies:
        before, after = row.before, row.after
        is_preparation = is_used[before] and is_fresh[before] and graph.tasks[before].pair < 0
        time = latest_times[before] if is_preparation else follow_times[before]
        if row.has_state and not is_used[after] and time > follow_times[after]:
            follow_times[after] = time
            if time < earliest_starts[after] or graph.tasks[after].pair < 0:
                reference_tasks[after] = reference_tasks[before]
    for task, time in enumerate(follow_times):
        if not is_used[task]:
            earliest_starts[task] = min(earliest_starts[task], time) * (time > rough_times[task])
    return earliest_starts, reference_tasks
