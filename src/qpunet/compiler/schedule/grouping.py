"""Orders the link program's steps for the processor's caches and its branch predictor.

Steps are grouped by region of the network, and then by shape. Every clock still follows its inputs,
and every QPU keeps its order of requests and releases, so no simulated time changes.
"""

from collections import deque

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit.products import enumerate_members
from qpunet.compiler.routes import Routes
from qpunet.compiler.schedule.clocks import Schedule
from qpunet.kernels.jit import kernel

_REGION_SIZE = 64
_REGION_STEPS_PER_QPU, _SHAPE_STEPS = 64, 1024
"""How many steps a step may overtake in each grouping, which keeps the live clocks close."""
_MAX_MEASURED_COUNT = 7


@kernel
def _assign_runs(
    schedule: Schedule, tasks: Array, routes: tuple[Array, Array], classes: Array, distance: int
) -> Array:
    """Return the first possible run of each clock. The runs cycle through the `classes`."""
    (route_offsets, route_qpus), clocks, class_count = routes, schedule.clocks, classes.max() + 1
    runs, qpu_runs = np.zeros(len(clocks), np.int64), np.zeros(route_qpus.max() + 1, np.int64)
    for clock in range(1, len(clocks)):
        row, run = clocks[clock], runs[max(clock - distance, 0)]
        for source in schedule.inputs[clocks[clock - 1].input_stop : row.input_stop]:
            run = max(run, runs[source.clock])
        qpus = route_qpus[:0]
        task = schedule.request_tasks[row.request] if row.request >= 0 else row.released_task
        if task >= 0:
            qpus = route_qpus[route_offsets[tasks[task].pair] : route_offsets[tasks[task].pair + 1]]
        for qpu in qpus:
            run = max(run, qpu_runs[qpu])
        runs[clock] = run + (classes[clock] - run) % class_count
        for qpu in qpus:
            qpu_runs[qpu] = runs[clock]
    return runs


def _group_by_class(
    schedule: Schedule, tasks: Array, routes: Routes, classes: Array, distance: int
) -> Schedule:
    runs = _assign_runs(schedule, tasks, (routes.offsets, routes.qpus), classes, distance)
    order = np.argsort(runs, kind="stable")
    new_clocks = np.empty_like(order)
    new_clocks[order] = np.arange(len(order))
    clocks, task_times = schedule.clocks.take(order), schedule.task_times.copy()
    counts = np.diff(schedule.clocks["input_stop"], prepend=0)[order]
    owners, ranks = enumerate_members(counts)
    inputs = schedule.inputs.take((clocks["input_stop"] - counts)[owners] + ranks)
    for times in (inputs, task_times):
        times["clock"] = new_clocks[times["clock"]]
    is_request = clocks["request"] >= 0
    requests = clocks["request"][is_request]
    clocks["input_stop"] = np.cumsum(counts)
    clocks["request"][is_request] = np.arange(len(requests))
    return schedule._replace(
        task_times=task_times,
        request_tasks=schedule.request_tasks[requests],
        rough_times=schedule.rough_times[requests],
        clocks=clocks,
        inputs=inputs,
    )


def _find_regions(links: Array, qpu_count: int) -> Array:
    """Return each QPU's region. A region grows breadth-first from the border of earlier ones."""
    neighbours: list[list[int]] = [[] for _ in range(qpu_count)]
    for first, second in [*links.tolist(), *links[:, ::-1].tolist()]:
        neighbours[first].append(second)
    regions, seeds, count = np.full(qpu_count, -1), deque(range(qpu_count)), 0
    queue: deque[int] = deque()
    while count < qpu_count:
        qpu = (queue or seeds).popleft()
        if regions[qpu] < 0:
            regions[qpu], count = count // _REGION_SIZE, count + 1
            queue.extend(neighbours[qpu])
            if count % _REGION_SIZE == 0:
                seeds, queue = queue + seeds, deque()
    return regions


def _find_shapes(schedule: Schedule) -> Array:
    """Number the clocks by their counts of measured and other inputs, and by their use of pools."""
    clocks, has_state = schedule.clocks, schedule.inputs["has_state"]
    measured_counts, other_counts = (
        np.diff(np.append(0, np.cumsum(mask))[clocks["input_stop"]], prepend=0)
        for mask in (has_state, ~has_state)
    )
    has_claims = (clocks["request"] >= 0) | (clocks["released_task"] >= 0)
    sizes = np.minimum(measured_counts, _MAX_MEASURED_COUNT) + has_claims * (
        _MAX_MEASURED_COUNT + 1
    )
    return np.asarray(2 * sizes + (other_counts > 0))


def group_steps(schedule: Schedule, tasks: Array, routes: Routes) -> Schedule:
    """Return `schedule` with its clocks and requests renumbered. `routes` is in pair order."""
    if len(schedule.request_tasks) == 0:
        return schedule
    task_qpus = tasks["qpus"][:, 0]
    if (qpu_count := int(task_qpus.max()) + 1) > _REGION_SIZE:
        regions = np.zeros(len(schedule.clocks), np.int64)
        task_regions = _find_regions(routes.links, qpu_count)[task_qpus]
        np.maximum.at(regions, schedule.task_times["clock"], task_regions)
        owners = schedule.clocks["released_task"]
        regions = np.where(owners >= 0, task_regions[owners], regions)
        schedule = _group_by_class(
            schedule, tasks, routes, regions, _REGION_STEPS_PER_QPU * qpu_count
        )
    return _group_by_class(schedule, tasks, routes, _find_shapes(schedule), _SHAPE_STEPS)
