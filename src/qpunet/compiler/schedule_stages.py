"""Assigns tasks to stages: local tasks to even ones and remote tasks to odd ones, the waves.

The number of waves is the least that the dependencies allow. Within that, remote tasks spread out
so that no QPU has a crowded wave, measurements run as early as possible, and other local tasks run
as late as possible, which keeps a qubit from being reset long before it is needed.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.compiler.protocols import DistributedCircuit
from qpunet.compiler.schedule_tasks import TaskGraph
from qpunet.jit import inline_kernel, int64_kernel, leaf_kernel

_UNBOUNDED = 1 << 30
_BALANCING_ROUND_COUNT = 3
_MAX_SHIFT = 8
"""The most stages that one pass moves a remote task."""
_MAX_LOAD_TABLE_SIZE = 1 << 26
"""A plan with more waves times QPUs is nearly sequential, so it is not balanced."""


class _Problem(NamedTuple):
    """`loads`, by wave and QPU, counts the hops that end at the QPU in that wave."""

    tasks: Array
    dependencies: Array
    route_offsets: Array
    route_qpus: Array
    stages: Array
    bounds: Array
    loads: Array


@inline_kernel
def _get_gap(stages: Array, dependency: Row) -> int:
    """Return the least difference of two tasks' stages: nothing follows a pair within its wave."""
    return 0 if dependency.is_order_only else int(stages[dependency.before] & 1)


@int64_kernel
def _add_load(problem: _Problem, pair: int, stage: int, amount: int) -> int:
    """Add `amount` times the pair's hops to a wave, and return the load along its route."""
    start, stop, total = problem.route_offsets[pair], problem.route_offsets[pair + 1], 0
    for position in range(start, stop):
        qpu, hop_count = problem.route_qpus[position], 1 + (start < position < stop - 1)
        problem.loads[stage >> 1, qpu] += amount * hop_count
        total += problem.loads[stage >> 1, qpu] * hop_count
    return total


@int64_kernel
def _move_task(problem: _Problem, index: int, direction: int, prefers_late: bool) -> None:
    """Move a local task to its bound, and a remote one to the least loaded wave on the way."""
    pair, current = problem.tasks[index].pair, problem.stages[index]
    distance = (problem.bounds[index] - current) * direction & ~1
    if pair < 0 or len(problem.loads) == 0:
        problem.stages[index] += distance * direction
    elif distance:
        _add_load(problem, pair, current, -1)
        earliest = current if direction > 0 else current - min(distance, _MAX_SHIFT)
        best_stage, best_load = earliest, _add_load(problem, pair, earliest, 0)
        for stage in range(earliest + 2, earliest + min(distance, _MAX_SHIFT) + 1, 2):
            load = _add_load(problem, pair, stage, 0)
            if load < best_load + prefers_late:
                best_stage, best_load = stage, load
        problem.stages[index] = best_stage
        _add_load(problem, pair, best_stage, 1)


@leaf_kernel
def _move_earlier(problem: _Problem) -> None:
    dependencies, stages, position = problem.dependencies, problem.stages, 0
    for index in range(len(stages)):
        bound = stages[index] & 1
        while position < len(dependencies) and dependencies[position].after == index:
            row = dependencies[position]
            bound = max(bound, stages[row.before] + _get_gap(stages, row))
            position += 1
        problem.bounds[index] = bound
        _move_task(problem, index, -1, False)


@leaf_kernel
def _move_later(problem: _Problem, is_balancing: bool, prefers_late: bool) -> None:
    """Move every task if `is_balancing`, else only the local tasks that others wait for."""
    dependencies, stages, bounds = problem.dependencies, problem.stages, problem.bounds
    position = len(dependencies) - 1
    for index in range(len(stages) - 1, -1, -1):
        task = problem.tasks[index]
        if is_balancing or (task.pair < 0 and not task.is_urgent and bounds[index] < _UNBOUNDED):
            _move_task(problem, index, 1, prefers_late)
        while position >= 0 and dependencies[position].after == index:
            row = dependencies[position]
            bounds[row.before] = min(bounds[row.before], stages[index] - _get_gap(stages, row))
            position -= 1


@leaf_kernel
def _count_loads(problem: _Problem) -> None:
    for index, task in enumerate(problem.tasks):
        if task.pair >= 0:
            _add_load(problem, task.pair, problem.stages[index], 1)


def assign_stages(graph: TaskGraph, distributed: DistributedCircuit, qpu_count: int) -> Array:
    """Return each task's stage as int32."""
    is_remote = graph.tasks["pair"] >= 0
    problem = _Problem(
        graph.tasks,
        graph.dependencies,
        distributed.route_offsets,
        distributed.route_qpus,
        (is_remote + _UNBOUNDED).astype(np.int32),
        np.empty(len(is_remote), np.int32),
        np.zeros((0, qpu_count), np.int32),
    )
    _move_earlier(problem)
    last_stage = int(problem.stages.max(initial=0)) + 1 & ~1
    if 0 < last_stage // 2 * qpu_count <= _MAX_LOAD_TABLE_SIZE:
        problem = problem._replace(loads=np.zeros((last_stage // 2, qpu_count), np.int32))
        _count_loads(problem)
        for remaining_count in reversed(range(_BALANCING_ROUND_COUNT)):
            problem.bounds.fill(last_stage)
            _move_later(problem, True, remaining_count > 0)
            _move_earlier(problem)
    problem.bounds.fill(_UNBOUNDED)
    _move_later(problem, False, False)
    return problem.stages
