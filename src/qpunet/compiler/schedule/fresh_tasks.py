"""Finds the tasks that only prepare qubits for a later use, and that a policy may postpone."""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.schedule.tasks import TaskGraph
from qpunet.kernels.jit import kernel


class FreshTasks(NamedTuple):
    """Masks by task.

    Attributes:
        is_fresh: it is not pinned, and qubits' states connect it to no earlier pinned task. The
            last single-qubit tasks of a state are as fresh as the task before them.
        is_used: one of its states reaches a task that is not fresh.
    """

    is_fresh: Array
    is_used: Array


@kernel
def _find_fresh_tasks(dependencies: Array, is_pinned: Array) -> tuple[Array, Array]:
    is_fresh, parents = ~is_pinned, np.arange(len(is_pinned))
    is_last, state_counts = is_fresh.copy(), np.zeros(len(is_pinned), np.int32)
    for row in dependencies:
        state_counts[row.after] += row.has_state
    for row in dependencies[::-1]:
        is_last[row.after] &= state_counts[row.after] == 1
        is_last[row.before] &= is_last[row.after] or not row.has_state
    for row in dependencies:
        if row.has_state and is_last[row.after]:
            is_fresh[row.after] = is_fresh[row.before]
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


def find_fresh_tasks(graph: TaskGraph, *, frees_measurements: bool) -> FreshTasks:
    """Barriers and measurements are pinned, so a code is fresh until its first check is measured.

    Args:
        frees_measurements: unpins the final measurement of each helper qubit of a preparation,
            whose other qubits go on to meet a qubit that is in use.
    """
    tasks, dependencies = graph.tasks, graph.dependencies
    is_pinned = tasks["is_fixed"] | tasks["is_measurement"]
    if frees_measurements:
        is_continued = np.zeros(len(tasks), bool)
        is_continued[dependencies["before"][dependencies["has_state"]]] = True
        is_fresh, is_used = _find_fresh_tasks(
            dependencies, tasks["is_fixed"] | (is_pinned & is_continued)
        )
        is_preparation = is_fresh & is_used
        _mark_successors(dependencies, is_preparation, is_fresh)
        is_pinned &= ~is_preparation
    return FreshTasks(*_find_fresh_tasks(dependencies, is_pinned))
