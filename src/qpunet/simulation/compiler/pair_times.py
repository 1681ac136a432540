"""Measures how long swapped and purified pairs take, which has no closed form."""

import numpy as np

from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.lowering.link_timeline import TimingProblem
from qpunet.simulation.compiler.pilot import run_pilot
from qpunet.simulation.compiler.protocols import DistributedCircuit
from qpunet.simulation.compiler.routes import Routes, check_links, order_routes
from qpunet.simulation.compiler.schedule.clocks import CLOCK, INPUT, TIME, Schedule
from qpunet.simulation.compiler.schedule.policy import Policy, create_timers
from qpunet.simulation.compiler.schedule.slots import list_request_sources
from qpunet.simulation.compiler.schedule.tasks import DEPENDENCY, REQUEST, TASK, TaskGraph
from qpunet.simulation.compiler.waiting_sites import GROUP
from qpunet.simulation.engine.clock_sampler import ClockSampler
from qpunet.simulation.engine.timeline_format import LANE_COUNT
from qpunet.support.arrays import Array


def _sample_pair_times(routes: Routes, hardware: Hardware) -> Array:
    """Return seconds, shape (requests, shots), for requests that start at once on free slots."""
    count = len(routes.is_direct)
    # The last clock waits for all requests and ends the shot, so the pilot checks their range.
    clocks, inputs = np.full(count + 2, -1, CLOCK), np.zeros(2 * count, INPUT)
    clocks["input_stop"] = [*range(count + 1), 2 * count]
    clocks["pair"][1:-1] = np.arange(count)
    inputs["clock"][count:] = np.arange(1, count + 1)
    finish_times = np.array([(count + 1, 0)] * hardware.qpu_count, TIME)
    requests, empty = np.zeros(count, REQUEST), np.zeros(0, np.int32)
    requests["release_task"] = -1
    tasks, dependencies = np.zeros(hardware.qpu_count, TASK), np.zeros(0, DEPENDENCY)
    graph = TaskGraph(tasks, requests, empty, empty.astype(np.int64), dependencies, empty)
    slot_counts, timers = np.zeros((2, hardware.qpu_count), np.int64), create_timers(count)
    analyzer_counts = np.zeros(len(hardware.switch_table), np.int64)
    policy = Policy(np.arange(count), slot_counts, 0, 0, 0, 0, timers, timers, analyzer_counts, 1)
    schedule = Schedule(finish_times, clocks, inputs)
    problem = TimingProblem(hardware, graph, policy, schedule, routes, resolution=1)
    pilot = run_pilot(problem, np.zeros(0, GROUP))
    sampler, groups = ClockSampler(pilot.timeline, pilot.faults), []
    for key in range(pilot.shot_count // LANE_COUNT):
        sampler.run(key)
        groups.append(sampler.clocks[1:-1] * pilot.tick_s)
    return np.hstack(groups)


def measure_routes(
    distributed: DistributedCircuit, hardware: Hardware, *, prefetch: bool
) -> Routes:
    """Return the routes in the order of pairs, with sampled times for those that are not direct.

    Raises:
        RefusalError: a pair is practically never delivered.
    """
    offsets, qpus = distributed.route_offsets, distributed.route_qpus
    all_pairs = np.arange(len(offsets) - 1)
    series = all_pairs if prefetch else list_request_sources(distributed)
    routes = order_routes(offsets, qpus, series, all_pairs, hardware)
    check_links(routes, hardware)
    pairs = np.flatnonzero(~routes.is_direct)
    if len(pairs):
        first_pairs: dict[bytes, int] = {}
        keys = (routes.qpus[routes.offsets[pair] : routes.offsets[pair + 1]] for pair in pairs)
        representatives = [
            first_pairs.setdefault(key.tobytes(), pair)
            for key, pair in zip(keys, pairs.tolist(), strict=True)
        ]
        distinct_pairs, rows = np.unique(representatives, return_inverse=True)
        distinct_routes = order_routes(offsets, qpus, series, distinct_pairs, hardware)
        times = _sample_pair_times(distinct_routes, hardware)
        routes.pair_times[pairs] = times.mean(axis=1)[rows]
        routes.pair_deviations[pairs] = times.std(axis=1)[rows]
    return routes
