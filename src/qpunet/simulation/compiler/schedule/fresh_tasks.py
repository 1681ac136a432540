"""Finds the tasks that only prepare qubits for a later use, and that a policy may postpone."""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.compiler.schedule.tasks import TaskGraph
from qpunet.simulation.kernels.jit import kernel
from qpunet.support.arrays import Array


class FreshTasks(NamedTuple):
    """Masks by task.

    Attributes:
        is_fresh: it may be postponed.
        is_used: one of its states reaches a task that is not fresh.
    """

    is_fresh: Array
    is_used: Array


@kernel
def _find_fresh_tasks(
    dependencies: Array, is_pinned: Array, follows_connections: bool
) -> tuple[Array, Array]:
    is_fresh, parents = ~is_pinned, np.arange(len(is_pinned))
    is_last, state_counts = is_fresh.copy(), np.zeros(len(is_pinned), np.int32)
    for row in dependencies:
        state_counts[row.after] += row.has_state
    for row in dependencies[::-1]:
        is_last[row.after] &= state_counts[row.after] == 1
        is_last[row.before] &= is_last[row.after] or not row.has_state
    for row in dependencies:
        if row.has_state and (is_last[row.after] or not follows_connections):
            is_fresh[row.after] &= is_fresh[row.before]
        elif row.has_state:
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
def _mark_successors(dependencies: Array, is_marked: Array, is_allowed: Array) -> None:
    for row in dependencies:
        is_marked[row.after] |= row.has_state and is_marked[row.before] and is_allowed[row.after]


def find_fresh_tasks(graph: TaskGraph) -> FreshTasks:
    """Return the tasks that qubits' states connect to no earlier barrier or measurement.

    A code's data qubits are thus fresh until its first check is measured. The last single-qubit
    tasks of a state are as fresh as the task before them.
    """
    is_pinned = graph.tasks["is_fixed"] | graph.tasks["is_measurement"]
    return FreshTasks(*_find_fresh_tasks(graph.dependencies, is_pinned, True))


def find_unmeasured_tasks(graph: TaskGraph) -> FreshTasks:
    """Return the tasks whose own states have met no barrier or measurement.

    They include the final measurement of each helper qubit of a preparation, whose other qubits go
    on to meet a qubit that has been measured before.
    """
    tasks, dependencies = graph.tasks, graph.dependencies
    is_continued = np.zeros(len(tasks), bool)
    is_continued[dependencies["before"][dependencies["has_state"]]] = True
    is_pinned = tasks["is_fixed"] | (tasks["is_measurement"] & is_continued)
    is_fresh, is_used = _find_fresh_tasks(dependencies, is_pinned, True)
    is_preparation = is_fresh & is_used
    _mark_successors(dependencies, is_preparation, is_fresh)
    is_pinned |= tasks["is_measurement"] & ~is_preparation
    return FreshTasks(*_find_fresh_tasks(dependencies, is_pinned, False))


def find_starved_measurements(graph: TaskGraph, delays: Array, max_wait: float) -> Array:
    """Return the measurements that `delays` postpone, after a state has waited over `max_wait`."""
    rows, is_delayed = graph.dependencies, delays > max_wait
    is_stretched = rows["has_state"] & (delays[rows["after"]] - delays[rows["before"]] > max_wait)
    is_starved = np.zeros(len(delays), bool)
    is_starved[rows["after"][is_stretched]] = True
    _mark_successors(rows, is_starved, is_delayed)
    return np.asarray(is_starved & graph.tasks["is_measurement"])
