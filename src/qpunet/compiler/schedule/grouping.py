"""Puts steps of one shape next to each other, so that the link kernel's branches are predictable.

Every clock still follows its inputs, and every QPU keeps its order of requests and releases, so no
simulated time changes.
"""

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit.products import enumerate_members
from qpunet.compiler.routes import Routes
from qpunet.compiler.schedule.clocks import Schedule
from qpunet.jit import kernel

_MAX_DISTANCE = 1024
"""A step does not overtake the one this far before it, which keeps the live clocks few."""
_MAX_MEASURED_COUNT, _MAX_UNMEASURED_COUNT = 7, 1
_SHAPE_COUNT = 2 * (_MAX_MEASURED_COUNT + 1) * (_MAX_UNMEASURED_COUNT + 1)


@kernel
def _assign_runs(
    schedule: Schedule, tasks: Array, route_offsets: Array, route_qpus: Array
) -> Array:
    """Return the first possible run of each clock. Run r has the shape r % `_SHAPE_COUNT`."""
    clocks = schedule.clocks
    runs, qpu_runs = np.zeros(len(clocks), np.int64), np.zeros(route_qpus.max() + 1, np.int64)
    for clock in range(1, len(clocks)):
        row, run = clocks[clock], runs[max(clock - _MAX_DISTANCE, 0)]
        inputs, measured_count = schedule.inputs[clocks[clock - 1].input_stop : row.input_stop], 0
        for source in inputs:
            run, measured_count = max(run, runs[source.clock]), measured_count + source.has_state
        qpus = route_qpus[:0]
        task = schedule.request_tasks[row.request] if row.request >= 0 else row.released_task
        if task >= 0:
            qpus = route_qpus[route_offsets[tasks[task].pair] : route_offsets[tasks[task].pair + 1]]
        for qpu in qpus:
            run = max(run, qpu_runs[qpu])
        shape = (task >= 0) * (_MAX_MEASURED_COUNT + 1) + min(measured_count, _MAX_MEASURED_COUNT)
        shape *= _MAX_UNMEASURED_COUNT + 1
        shape += min(len(inputs) - measured_count, _MAX_UNMEASURED_COUNT)
        runs[clock] = run + (shape - run) % _SHAPE_COUNT
        for qpu in qpus:
            qpu_runs[qpu] = runs[clock]
    return runs


def group_steps(schedule: Schedule, tasks: Array, routes: Routes) -> Schedule:
    """Return `schedule` with its clocks and requests renumbered. `routes` is in pair order."""
    if len(schedule.request_tasks) == 0:
        return schedule
    order = np.argsort(_assign_runs(schedule, tasks, routes.offsets, routes.qpus), kind="stable")
    new_clocks = np.empty_like(order)
    new_clocks[order] = np.arange(len(order))
    clocks, counts = (
        schedule.clocks.take(order),
        np.diff(schedule.clocks["input_stop"], prepend=0)[order],
    )
    owners, ranks = enumerate_members(counts)
    inputs, task_times = (
        schedule.inputs.take((clocks["input_stop"] - counts)[owners] + ranks),
        schedule.task_times.copy(),
    )
    for times in (inputs, task_times):
        times["clock"] = new_clocks[times["clock"]]
    is_request = clocks["request"] >= 0
    requests = clocks["request"][is_request]
    clocks["input_stop"], clocks["request"][is_request] = (
        np.cumsum(counts),
        np.arange(len(requests)),
    )
    return schedule._replace(
        task_times=task_times,
        request_tasks=schedule.request_tasks[requests],
        rough_times=schedule.rough_times[requests],
        clocks=clocks,
        inputs=inputs,
    )
