"""Runs the stages of scheduling."""

import math
from pathlib import Path

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.cache import call_cached
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.protocols import DistributedCircuit
from qpunet.compiler.routes import Routes
from qpunet.compiler.schedule.blocks import assign_clocks, compute_longest_preparation
from qpunet.compiler.schedule.clocks import INPUT, Schedule
from qpunet.compiler.schedule.grouping import group_steps
from qpunet.compiler.schedule.order import order_requests
from qpunet.compiler.schedule.slots import Pools, lock_comm_qubits, size_pools
from qpunet.compiler.schedule.tasks import (
    PICOSECONDS,
    TaskGraph,
    add_dependencies,
    find_tasks,
    get_protocol_time,
)

_BLOCK_TOLERANCE = 1 / 8
"""The share of the shortest mean pair time by which all blocks together may delay a task."""
_MAX_RELATIVE_RESOLUTION = 1 / 50
_MAX_ROUGH_PAIR_COUNT = 4
"""A preparation that can last for more remote gates is timed by their measured mean times."""


def _choose_resolution(routes: Routes, hardware: Hardware) -> int:
    """Return the picoseconds to which a clock's inputs are rounded up, so that clocks fit 16 bits.

    It is the largest power of ten that divides the times of the links and the protocol, and that is
    small against the standard deviation of every pair's time.
    """
    links = hardware.link_table[np.unique(routes.hop_classes)]
    attempt_times, probabilities = links["attempt_time"] * PICOSECONDS, links["success_probability"]
    deviations = attempt_times * np.sqrt(1 - probabilities) / probabilities
    limit = deviations.min() * _MAX_RELATIVE_RESOLUTION if len(links) else 0
    times = [get_protocol_time(hardware), hardware.link.cutoff * PICOSECONDS, *attempt_times]
    divisor, resolution = math.gcd(*(round(time) for time in times if time < math.inf)), 1
    while 10 * resolution <= limit and divisor % (10 * resolution) == 0:
        resolution *= 10
    return resolution


def _schedule_tasks(
    graph: TaskGraph,
    routes: Routes,
    pools: Pools,
    limits: tuple[int, int, int],
    prefetch: bool,
    mean_times: Array,
) -> dict[str, Array]:
    """Return the arrays of a `Schedule`. `limits` is the `times` of `assign_clocks`."""
    pair_times, deviations = routes.pair_times * PICOSECONDS, routes.pair_deviations * PICOSECONDS
    max_rough_time = _MAX_ROUGH_PAIR_COUNT * (pair_times.min(initial=np.inf) + limits[1])
    needs_mean_times = bool(
        len(mean_times) == 0 and compute_longest_preparation(graph) > max_rough_time
    )
    options = (limits, prefetch, mean_times, needs_mean_times)
    candidates = [
        assign_clocks(graph, order, pair_times, deviations, *options)
        for order in order_requests(graph, routes, pools, mean_times, not needs_mean_times)
    ]
    is_long = len(mean_times) > 0 or any(x.has_long_preparation for x, _ in candidates)
    schedule, _ = min(candidates, key=lambda candidate: candidate[1])
    arrays = group_steps(schedule, graph.tasks, routes)._asdict()
    del arrays["resolution"]
    return arrays | {
        "has_long_preparation": np.array([is_long]),
        "needs_mean_times": np.array([needs_mean_times]),
    }


def schedule_circuit(
    distributed: DistributedCircuit,
    routes: Routes,
    hardware: Hardware,
    prefetch: bool,
    mean_times: Array,
    cache_directory: Path | None = None,
) -> tuple[TaskGraph, Pools, Schedule]:
    """Return a deadlock-free schedule of a circuit, whose `routes` are in the order of pairs.

    `mean_times` is as for `assign_clocks`.
    """
    graph = find_tasks(distributed, hardware)
    pools = size_pools(distributed, graph.tasks, routes, hardware)
    lock_offsets = np.append(0, np.cumsum(pools.sizes[0]))
    locks = lock_comm_qubits(
        graph.tasks, routes.offsets, routes.qpus, routes.slot_counts, lock_offsets
    )
    graph = add_dependencies(graph, locks)
    tolerance = int((routes.pair_times * PICOSECONDS).min(initial=2.0**62) * _BLOCK_TOLERANCE)
    limits = (tolerance, get_protocol_time(hardware), _choose_resolution(routes, hardware))
    # Without its operations, the graph is equal in circuits that differ only in noise or basis.
    task_graph = graph._replace(
        operation_tasks=graph.operation_tasks[:0], operation_offsets=graph.operation_offsets[:0]
    )
    arrays = call_cached(
        cache_directory, _schedule_tasks, task_graph, routes, pools, limits, prefetch, mean_times
    )
    arrays["inputs"] = arrays["inputs"].view(INPUT)  # Files drop the flag `align`; Numba reads it.
    is_long, needs_means = arrays.pop("has_long_preparation"), arrays.pop("needs_mean_times")
    schedule = Schedule(
        **arrays,
        resolution=limits[2],
        has_long_preparation=bool(is_long[0]),
        needs_mean_times=bool(needs_means[0]),
    )
    return graph, pools, schedule
