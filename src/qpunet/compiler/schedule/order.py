"""Chooses the order in which requests reserve their slots.

The order comes from list scheduling over `LANE_COUNT` fixed samples of the slots' free times. Those
only rank the requests: every shot draws its own.
"""

import heapq
from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.routes import Routes
from qpunet.compiler.schedule.fresh_tasks import (
    CRITICAL_PATH,
    FRESH_MARGIN,
    UNKNOWN_REQUEST,
    compute_earliest_starts,
    find_fresh_tasks,
)
from qpunet.compiler.schedule.slots import Pools
from qpunet.compiler.schedule.tasks import ORDER_ONLY, PICOSECONDS, TaskGraph
from qpunet.engine.pools import replace_earliest
from qpunet.engine.streams import draw_words, to_coarse_exponential
from qpunet.engine.timeline_format import LANE_COUNT
from qpunet.kernels.jit import inline_int64_kernel, kernel
from qpunet.kernels.simd import Vector, broadcast, convert, load, sum_lanes
from qpunet.kernels.sorting import sort_by_key

_PRIORITY_WEIGHT = 1 / 3
"""How much a request's depth in the circuit counts against its start time; see
journal/scheduler.md."""
_MAX_DEFERRAL_COUNT = 16
"""Bounds how often a request returns to the queue, which keeps the work linear."""
QUEUE_MARGIN = 4.0
"""How long before its slots are expected to be free a request should be ready, in standard
deviations of its pair's time. It exceeds `FRESH_MARGIN` because idle slots cost more if a qubit
that is already in use waits for the request. See journal/bug-preparation-before-queue.md."""


class RequestOrder(NamedTuple):
    """The remote tasks in reservation order, and the rough start of every task in picoseconds.

    A remote task starts when its pair is consumed.
    `ready_times` has, by request, the rough time at which its fresh qubits should be prepared.
    `is_postponed` marks the tasks whose requests start late because their results are needed late.
    A request's ready time is measured from a request on its own critical path in `paths` or, if it
    is postponed, on that of its entry of `reference_tasks` in `unpostponed_paths`.
    """

    request_tasks: Array
    rough_times: Array
    ready_times: Array
    is_postponed: Array
    paths: Array
    unpostponed_paths: Array
    reference_tasks: Array


class _Slots(NamedTuple):
    """QPU q has the rows `offsets[q]:offsets[q + 1]` of `free_times`, ascending in each lane."""

    offsets: Array
    free_times: Array
    route_offsets: Array
    route_qpus: Array
    route_slot_counts: Array


@kernel
def _count_remaining_layers(tasks: Array, dependencies: Array) -> Array:
    """Return for each task the most two-qubit operations on a chain that follows it."""
    counts = np.zeros(len(tasks), np.int32)
    for row in dependencies[::-1]:
        is_layer = tasks[row.after].is_two_qubit and row.offset != ORDER_ONLY
        counts[row.before] = max(counts[row.before], counts[row.after] + is_layer)
    return counts


@inline_int64_kernel
def _find_start(slots: _Slots, pair: int, ready: float) -> Vector:
    """Return when the pair's slots are free in each sample, from `ready` on."""
    start = broadcast(ready)
    for entry in range(slots.route_offsets[pair], slots.route_offsets[pair + 1]):
        row = slots.offsets[slots.route_qpus[entry]] + slots.route_slot_counts[entry] - 1
        start = max(start, load(slots.free_times, row * LANE_COUNT))
    return start


@inline_int64_kernel
def _find_bottleneck(slots: _Slots, pair: int) -> tuple[int, bool]:
    """Return the QPU whose slots for `pair` are free last, and whether it has further slots."""
    bottleneck, has_more_slots, latest_time = 0, False, -1.0
    for entry in range(slots.route_offsets[pair], slots.route_offsets[pair + 1]):
        qpu = slots.route_qpus[entry]
        stop = slots.offsets[qpu] + slots.route_slot_counts[entry]
        time = sum_lanes(load(slots.free_times, (stop - 1) * LANE_COUNT))
        if time > latest_time:
            bottleneck, has_more_slots, latest_time = qpu, stop < slots.offsets[qpu + 1], time
    return bottleneck, has_more_slots


@inline_int64_kernel
def _take_slots(slots: _Slots, pair: int, end: Vector) -> None:
    for entry in range(slots.route_offsets[pair], slots.route_offsets[pair + 1]):
        first, stop = (
            slots.offsets[slots.route_qpus[entry]],
            slots.offsets[slots.route_qpus[entry] + 1],
        )
        for _ in range(slots.route_slot_counts[entry]):
            replace_earliest(slots.free_times, first * LANE_COUNT, stop - first, end)


@kernel
def _list_schedule(
    graph: TaskGraph,
    successors: tuple[Array, Array],
    slots: _Slots,
    pair_times: Array,
    pair_deviations: Array,
    priorities: Array,
    margin_factors: Array,
    earliest_starts: Array,
    reference_tasks: Array,
) -> RequestOrder:
    tasks, (successor_rows, successor_offsets) = graph.tasks, successors
    times, order = earliest_starts.copy(), np.empty(len(pair_times), np.int64)
    ready_times, paths = np.empty(len(pair_times)), np.zeros(len(tasks), CRITICAL_PATH)
    last_requests = np.full(len(slots.offsets) - 1, -1)
    missing_counts, finished = np.empty(len(tasks), np.int32), np.empty(len(tasks), np.int64)
    queue = [(0.0, 0, 0) for _ in range(0)]  # (rank, task, deferral count)
    finished_count, request_count = 0, 0
    for task in range(len(tasks)):
        paths[task].previous_request = -1
        missing_counts[task] = graph.dependency_offsets[task + 1] - graph.dependency_offsets[task]
        if missing_counts[task] == 0:
            finished[finished_count] = task
            finished_count += 1
    while finished_count or queue:
        if finished_count:
            finished_count -= 1
            task = finished[finished_count]
            paths[task].ready_time = times[task]
            if tasks[task].pair >= 0:
                heapq.heappush(queue, (times[task] - priorities[task], task, 0))
                continue
        else:
            rank, task, deferral_count = heapq.heappop(queue)
            pair = tasks[task].pair
            starts = _find_start(slots, pair, times[task])
            start = sum_lanes(starts) / LANE_COUNT
            if start - priorities[task] > rank and deferral_count < _MAX_DEFERRAL_COUNT:
                heapq.heappush(queue, (start - priorities[task], task, deferral_count + 1))
                continue
            margin = margin_factors[task] * pair_deviations[pair]
            is_queued = start - margin > times[task] + pair_times[pair]
            ready_times[request_count] = start - margin if is_queued else earliest_starts[task]
            if times[task] == earliest_starts[task] > 0:
                paths[task].previous_request = UNKNOWN_REQUEST
            if is_queued:
                paths[task].ready_time = start - margin
            if start > times[task] + pair_times[pair]:
                qpu, paths[task].can_overtake = _find_bottleneck(slots, pair)
                paths[task].previous_request = last_requests[qpu]
            for entry in range(slots.route_offsets[pair], slots.route_offsets[pair + 1]):
                last_requests[slots.route_qpus[entry]] = task
            times[task], order[request_count] = start + pair_times[pair], task
            request_count += 1
            draws = convert(to_coarse_exponential(draw_words(np.uint64(0), pair)), np.float64)
            duration = (draws - 1.0) * pair_deviations[pair] + pair_times[pair]
            _take_slots(slots, pair, starts + duration + tasks[task].durations[0])
        for index in successor_rows[successor_offsets[task] : successor_offsets[task + 1]]:
            row = graph.dependencies[index]
            if row.offset != ORDER_ONLY and times[task] + row.offset >= times[row.after]:
                times[row.after] = times[task] + row.offset
                previous = task if tasks[task].pair >= 0 else paths[task].previous_request
                paths[row.after].previous_request = previous
            missing_counts[row.after] -= 1
            if missing_counts[row.after] == 0:
                finished[finished_count] = row.after
                finished_count += 1
    return RequestOrder(
        order, times, ready_times, earliest_starts > 0, paths, paths, reference_tasks
    )


def _create_slots(routes: Routes, pools: Pools) -> _Slots:
    """Return free slots. An attempt capacity that limits a QPU counts as another QPU's slots."""
    sizes = np.maximum(pools.sizes, 1)
    is_limited = (sizes[1] < sizes[0])[routes.qpus]
    counts = np.stack([routes.slot_counts, routes.attempt_counts * is_limited], axis=1)
    entries, is_attempt = np.nonzero(counts)
    return _Slots(
        np.append(0, np.cumsum(sizes)),
        np.zeros(sizes.sum() * LANE_COUNT),
        np.searchsorted(entries, routes.offsets),
        (routes.qpus[entries] + is_attempt * sizes.shape[1]).astype(routes.qpus.dtype),
        counts[entries, is_attempt],
    )


def order_requests(
    graph: TaskGraph, routes: Routes, pools: Pools, mean_times: Array, can_postpone: bool
) -> list[RequestOrder]:
    """Return an order that respects every dependency, and perhaps one that postpones requests.

    `routes` and `mean_times`, which is as for `assign_clocks`, are in the order of pairs.
    """
    slots, pair_times = _create_slots(routes, pools), routes.pair_times * PICOSECONDS
    sizes, qpus, slot_counts = np.diff(slots.offsets), slots.route_qpus, slots.route_slot_counts
    requests = np.repeat(np.arange(len(pair_times)), np.diff(slots.route_offsets))
    loads = np.bincount(qpus, slot_counts * pair_times[requests], len(sizes))
    layer_counts = _count_remaining_layers(graph.tasks, graph.dependencies)
    layer_time = (loads / sizes).max() / (layer_counts.max() + 1)
    successors = sort_by_key(graph.dependencies["before"].copy(), len(graph.tasks))
    priorities = layer_counts * (layer_time * _PRIORITY_WEIGHT)
    deviations = routes.pair_deviations * PICOSECONDS
    masks = find_fresh_tasks(graph.tasks, graph.dependencies)
    margin_factors = np.where(masks[0], FRESH_MARGIN, QUEUE_MARGIN)
    arguments = (graph, successors, slots, pair_times, deviations, priorities, margin_factors)
    order = _list_schedule(*arguments, np.zeros(len(graph.tasks)), np.arange(len(graph.tasks)))
    if len(pair_times) == 0 or not can_postpone:
        return [order]
    remote_tasks, hold_times = graph.tasks[order.request_tasks], pair_times.copy()
    hold_times[remote_tasks["pair"]] += remote_tasks["durations"][:, 0]
    route_loads = (slots.route_offsets, qpus, slot_counts * hold_times[requests] / sizes[qpus])
    lags = np.zeros(len(graph.tasks) + 1)
    if len(mean_times):
        requests = order.request_tasks
        lags[requests] = order.rough_times[requests] - mean_times[remote_tasks["pair"]]
    earliest_starts, reference_tasks = compute_earliest_starts(
        graph, masks, (order.rough_times, order.paths, lags), pair_times, deviations, route_loads
    )
    if not earliest_starts.any():
        return [order]
    slots.free_times[:] = 0
    late_order = _list_schedule(*arguments, earliest_starts, reference_tasks)
    # Postponed requests can take slots from qubits in use. One pair's delay is sampling noise.
    limits = np.where(np.diff(successors[1]), order.rough_times, order.rough_times.max())
    max_delay = (late_order.rough_times - limits)[~masks[0]].max()
    tolerance = (hold_times + deviations)[graph.tasks["pair"][late_order.is_postponed]].max()
    if max_delay > tolerance + 1:
        return [order]
    return [order, late_order._replace(unpostponed_paths=order.paths)]
