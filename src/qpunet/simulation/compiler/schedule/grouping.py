"""Orders the link program's steps for the processor's caches and its branch predictor.

Steps are grouped by region of the network, and then by shape. Every clock still follows its inputs,
and every QPU and switch keeps its order of requests and releases, so no simulated time changes.
"""

from collections import deque

import numpy as np

from qpunet.simulation.compiler.routes import Routes
from qpunet.simulation.compiler.schedule.clocks import Schedule, select_clocks
from qpunet.simulation.compiler.schedule.policy import Policy
from qpunet.simulation.compiler.schedule.tasks import TaskGraph
from qpunet.simulation.kernels.jit import kernel
from qpunet.support.arrays import Array

_REGION_SIZE = 64
_REGION_STEPS_PER_QPU, _SHAPE_STEPS = 64, 1024
"""How many steps a step may overtake in each grouping, which keeps the live clocks close."""
_MAX_INPUT_COUNT = 3


@kernel
def _assign_runs(
    schedule: Schedule, routes: tuple[Array, Array], anchors: Array, classes: Array, distance: int
) -> Array:
    """Return the first possible run of each clock. The runs cycle through the `classes`."""
    (route_offsets, route_qpus), clocks, class_count = routes, schedule.clocks, classes.max() + 1
    runs, qpu_runs = np.zeros(len(clocks), np.int64), np.zeros(route_qpus.max() + 1, np.int64)
    pair_runs = np.zeros(len(anchors), np.int64)
    for clock in range(1, len(clocks)):
        row, run = clocks[clock], runs[max(clock - distance, 0)]
        for source in schedule.inputs[clocks[clock - 1].input_stop : row.input_stop]:
            run = max(run, runs[source.clock])
        if row.pair >= 0 and anchors[row.pair] >= 0:
            run = max(run, pair_runs[anchors[row.pair]])
        pair = max(row.pair, row.released_pair)
        qpus = route_qpus[route_offsets[pair] : route_offsets[pair + 1] if pair >= 0 else 0]
        for qpu in qpus:
            run = max(run, qpu_runs[qpu])
        runs[clock] = run + (classes[clock] - run) % class_count
        for qpu in qpus:
            qpu_runs[qpu] = runs[clock]
        if row.pair >= 0:
            pair_runs[row.pair] = runs[clock]
    return runs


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
    has_claims = (clocks["pair"] >= 0) | (clocks["released_pair"] >= 0)
    counts = (has_claims, measured_counts, other_counts)
    return np.ravel_multi_index(counts, (2, _MAX_INPUT_COUNT + 1, _MAX_INPUT_COUNT + 1), "clip")


def group_steps(schedule: Schedule, graph: TaskGraph, routes: Routes, policy: Policy) -> Schedule:
    """Return `schedule` with its clocks renumbered. `routes` is in the order of pairs."""
    anchors = policy.prefetch_timers["pair"].copy()
    resources = routes.list_resources(policy.analyzer_counts, policy.slot_counts.shape[1])

    def group_by_class(schedule: Schedule, classes: Array, distance: int) -> Schedule:
        runs = _assign_runs(schedule, resources, anchors, classes, distance)
        return select_clocks(schedule, np.argsort(runs, kind="stable"))

    if len(anchors) == 0:
        return schedule
    task_qpus = graph.tasks["qpu"]
    if (qpu_count := int(task_qpus.max()) + 1) > _REGION_SIZE:
        regions, qpu_regions = (
            np.zeros(len(schedule.clocks), np.int64),
            _find_regions(routes.links, qpu_count),
        )
        np.maximum.at(regions, schedule.task_times["clock"], qpu_regions[task_qpus])
        pairs = schedule.clocks["released_pair"]
        regions = np.where(pairs >= 0, qpu_regions[graph.requests["qpus"][pairs, 0]], regions)
        schedule = group_by_class(schedule, regions, _REGION_STEPS_PER_QPU * qpu_count)
    return group_by_class(schedule, _find_shapes(schedule), _SHAPE_STEPS)
