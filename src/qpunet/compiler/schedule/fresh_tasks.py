"""Finds the tasks that only prepare qubits, and how late their requests can start.

A task is fresh if it has no deadline, and all earlier tasks that qubits' states connect it to are
fresh. A code's data qubits are thus fresh until its first check is measured. Unlike a preparation
in `blocks`, a fresh task can be remote.
"""

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.schedule.tasks import ORDER_ONLY, TaskGraph
from qpunet.kernels.jit import kernel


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
    rough_times: Array,
    pair_times: Array,
    route_loads: tuple[Array, Array, Array],
) -> Array:
    """Return, by task, the rough picoseconds before which its request should not start.

    This is 0 except for a fresh request that `rough_times` start over one pair's time too early.

    Args:
        masks: from `find_fresh_tasks`.
        route_loads: the `offsets` and `qpus` of the routes, and for each entry the time for which
            it occupies its slots, divided by the size of their pool.
    """
    (is_fresh, is_used), (route_offsets, route_qpus, loads) = masks, route_loads
    earliest_starts, latest_times = np.zeros(len(graph.tasks)), np.full(len(graph.tasks), np.inf)
    next_starts = np.full(route_qpus.max() + 1, np.inf)
    for task in range(len(graph.tasks) - 1, -1, -1):
        pair = graph.tasks[task].pair
        start = latest_times[task] if is_fresh[task] else rough_times[task]
        start -= pair_times[pair] if pair >= 0 else 0.0
        if pair >= 0 and is_fresh[task]:
            entries = range(route_offsets[pair], route_offsets[pair + 1])
            for entry in entries:
                start = min(start, next_starts[route_qpus[entry]] - loads[entry])
            if is_used[task] and start > rough_times[task]:
                earliest_starts[task] = start
                for entry in entries:
                    next_starts[route_qpus[entry]] = start
            else:
                start = rough_times[task] - pair_times[pair]
        for index in range(graph.dependency_offsets[task], graph.dependency_offsets[task + 1]):
            row = graph.dependencies[index]
            offset = 0 if row.offset == ORDER_ONLY else row.offset
            latest_times[row.before] = min(latest_times[row.before], start - offset)
    return earliest_starts
