"""Lowers a schedule to the link program of `engine.timeline_format`."""

from dataclasses import dataclass

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.link_resources import Routes, build_claims, build_hops
from qpunet.compiler.schedule import ANCHORS_PER_REQUEST, BEGIN, PREVIOUS_END, TRIGGER, Schedule
from qpunet.compiler.schedule_tasks import PICOSECONDS
from qpunet.compiler.waiting_sites import get_decay_rates
from qpunet.engine.heralding import RESERVED_REGISTER_COUNT
from qpunet.engine.timeline_format import (
    IDLE_GROUP,
    IDLE_SITE,
    LANE_COUNT,
    MAX_TICKS,
    PARAMETERS,
    RELEASE,
    REQUEST,
    Timeline,
)
from qpunet.jit import kernel

_MAX_EXPONENTIAL = 23
"""No exponential sample of `engine.streams` is larger."""


@dataclass(frozen=True)
class TimingProblem:
    """What a link program is lowered from.

    Attributes:
        tasks: `TASK` rows.
        groups: the waiting sites' `GROUP` rows.
        prefetch: whether generation may start before a request's step.
    """

    hardware: Hardware
    tasks: Array
    schedule: Schedule
    routes: Routes
    groups: Array
    prefetch: bool

    def estimate_pair_times(self) -> Array:
        """Return the rough seconds that each request takes to deliver its pair."""
        table, routes = self.hardware.link_table, self.routes
        hop_times = (table["attempt_time"] / table["success_probability"])[routes.hop_classes]
        times = np.zeros(len(routes.hop_counts))
        np.maximum.at(times, routes.hop_requests, hop_times)
        pair_times: Array = times * 2.0 ** (self.hardware.slots_per_hop_end - 1)
        return pair_times


@kernel
def _bound_waiting(offsets: Array, qpus: Array, pair_times: Array, qpu_count: int) -> float:
    """Return the duration if each QPU served its requests one at a time."""
    clocks = np.zeros(qpu_count)
    latest = 0.0
    for request, pair_time in enumerate(pair_times):
        route, start = qpus[offsets[request] : offsets[request + 1]], 0.0
        for qpu in route:
            start = max(start, clocks[qpu])
        for qpu in route:
            clocks[qpu] = start + pair_time
        latest = max(latest, start + pair_time)
    return latest


def choose_tick(problem: TimingProblem) -> int:
    """Return the smallest power of ten, in picoseconds, at which no shot overflows its clock.

    The bound is strict without swapping and purification. With them, the pilot checks it.
    """
    routes, hardware = problem.routes, problem.hardware
    slowest = problem.estimate_pair_times() * _MAX_EXPONENTIAL
    waiting = _bound_waiting(routes.offsets, routes.qpus, slowest, hardware.qpu_count)
    tasks = problem.tasks
    bound = int(waiting * PICOSECONDS) + sum(problem.schedule.busy_times.tolist())
    bound += sum(tasks["durations"][tasks["pair"] >= 0].max(axis=1, initial=0).tolist())
    tick = 1
    while bound > tick * MAX_TICKS:
        tick *= 10
    return tick


def _to_ticks(picoseconds: Array, tick: int) -> Array:
    return np.asarray((picoseconds + tick // 2) // tick)


def _get_defining_requests(anchors: Array) -> Array:
    return np.asarray((anchors - 1) // ANCHORS_PER_REQUEST)


def _choose_request_times(problem: TimingProblem, hops: Array, tick: int) -> Array:
    """Return the schedule's `request_times` in ticks, with each trigger just early enough."""
    times = problem.schedule.request_times.copy()
    times[..., 1] = _to_ticks(times[..., 1], tick)
    pair_ticks = np.rint(problem.estimate_pair_times() * (PICOSECONDS / tick)).astype(np.int64)
    cutoffs = hops["cutoff"][problem.routes.offsets[:-1] - np.arange(len(times))]
    # An early pair that is far more likely to expire than to be used only wastes attempts.
    leads = np.where(problem.prefetch & (4 * cutoffs.astype(int) >= pair_ticks), pair_ticks, 0)
    local_triggers = times[:, :, BEGIN].copy()
    local_triggers[..., 1] -= leads[:, None]
    is_local = local_triggers[..., 1] >= 0
    times[:, :, TRIGGER][is_local] = local_triggers[is_local]
    return times


@kernel
def _allocate_registers(last_uses: Array, expiry_order: Array, first_address: int) -> Array:
    """Return each anchor's address. A register is reused after the last request that reads it."""
    addresses = np.zeros(len(last_uses), np.int32)
    free_addresses = np.empty(len(last_uses), np.int32)
    free_count, next_address, expired_count = 0, first_address, 0
    for anchor in range(1, len(last_uses)):
        while last_uses[expiry_order[expired_count]] < (anchor - 1) // ANCHORS_PER_REQUEST:
            free_addresses[free_count] = addresses[expiry_order[expired_count]]
            free_count += 1
            expired_count += 1
        if free_count:
            free_count -= 1
            addresses[anchor] = free_addresses[free_count]
        else:
            addresses[anchor] = next_address
            next_address += LANE_COUNT
    return addresses


def _assign_addresses(
    request_count: int, uses: list[tuple[Array, Array | int]], first_address: int
) -> Array:
    """Return each anchor's address, given pairs of (anchors, the requests that read them)."""
    last_uses = _get_defining_requests(np.arange(ANCHORS_PER_REQUEST * request_count + 1))
    for anchors, requests in uses:
        np.maximum.at(last_uses, anchors.ravel(), np.broadcast_to(requests, anchors.shape).ravel())
    last_uses[0] = request_count
    return _allocate_registers(last_uses, np.argsort(last_uses, kind="stable"), first_address)


def _build_parameters(problem: TimingProblem, tick: int, register_file_size: int) -> Array:
    hardware, tick_s = problem.hardware, tick / PICOSECONDS
    # Beyond 100 per tick every wait is saturated, and the rates stay within float32.
    relaxation, dephasing = (np.minimum(rates * tick_s, 100) for rates in get_decay_rates(hardware))
    swap_time = hardware.qpu.two_qubit_gate_time + hardware.qpu.measurement_time
    row = (
        relaxation,
        dephasing,
        hardware.qpu.protocol_error,
        hardware.min_pair_fidelity,
        (hardware.slots_per_hop_end - 1),
        min(round(swap_time / tick_s), MAX_TICKS),
        register_file_size,
        len(problem.routes.links),
    )
    return np.array([row], PARAMETERS)


def _lower_intervals(groups: Array, dtype: np.dtype[np.void], addresses: Array, tick: int) -> Array:
    intervals = np.zeros(len(groups), dtype)
    intervals["start_address"] = addresses[groups["start"]]
    intervals["stop_address"] = addresses[groups["stop"]]
    intervals["offset"] = _to_ticks(groups["offset"], tick)
    return intervals


def lower_timeline(
    problem: TimingProblem, tick: int, members: Array, member_rows: Array
) -> tuple[Timeline, Array]:
    """Return a link program, and the row of `problem.groups` behind each of its idle groups.

    Every idle group is packed and has no sites, and every pair writes to site 0.

    Args:
        members: `GROUP` rows, which become the program's `idle_sites` in the same order.
        member_rows: the row of `problem.groups` that reads each member.
    """
    schedule, routes, hardware = problem.schedule, problem.routes, problem.hardware
    tasks = problem.tasks[schedule.request_tasks]
    indices = np.arange(len(tasks))
    consume_anchors = ANCHORS_PER_REQUEST * indices + 1
    hops = build_hops(routes, hardware, tick / PICOSECONDS)
    times = _choose_request_times(problem, hops, tick)
    durations = _to_ticks(tasks["durations"], tick)
    hold_times = durations.copy()
    hold_times[tasks["release_task"] >= 0, 1] = -1
    first_pool_address = RESERVED_REGISTER_COUNT * LANE_COUNT
    claims = build_claims(routes, hold_times, schedule, hardware, first_pool_address)

    kept = np.flatnonzero(tasks["release_task"] >= 0)
    kept = kept[np.argsort(schedule.task_times[tasks["release_task"][kept], 0], kind="stable")]
    release_anchors, release_offsets = schedule.task_times[tasks["release_task"][kept]].T
    release_requests = _get_defining_requests(release_anchors)

    group_rows = np.flatnonzero(problem.groups["start"] != problem.groups["stop"])
    reading_requests = _get_defining_requests(problem.groups["stop"])
    group_rows = group_rows[np.argsort(reading_requests[group_rows], kind="stable")]
    groups, group_requests = problem.groups[group_rows], reading_requests[group_rows]

    first_address = first_pool_address + int(claims.pool_sizes.sum()) * LANE_COUNT
    uses: list[tuple[Array, Array | int]] = [
        (times[..., 0], indices[:, None, None]),
        (np.stack([consume_anchors[kept], release_anchors]), release_requests),
        (np.stack([groups["start"], groups["stop"]]), group_requests),
        (np.stack([members["start"], members["stop"]]), reading_requests[member_rows]),
        (schedule.finish_times[:, 0], len(tasks)),
    ]
    addresses = _assign_addresses(len(tasks), uses, first_address)

    requests = np.zeros(len(tasks), REQUEST)
    for name, column in (("begin", BEGIN), ("trigger", TRIGGER), ("previous_end", PREVIOUS_END)):
        requests[f"{name}_addresses"] = addresses[times[:, :, column, 0]]
        requests[f"{name}_offsets"] = times[:, :, column, 1]
    requests["consume_address"] = addresses[consume_anchors]
    requests["end_addresses"] = addresses[np.add.outer(consume_anchors, [1, 2])]
    requests["durations"] = durations
    requests["claim_stop"], requests["hop_stop"] = claims.stops, np.cumsum(routes.hop_counts)
    requests["release_stop"] = np.searchsorted(release_requests, indices, "right")
    requests["idle_stop"] = np.searchsorted(group_requests, indices, "right")

    releases = np.zeros(len(kept), RELEASE)
    releases["start_address"] = addresses[consume_anchors[kept]]
    releases["stop_address"] = addresses[release_anchors]
    releases["offset"] = _to_ticks(release_offsets + tasks["release_offset"][kept], tick)
    releases["qpu"] = tasks["qpus"][kept, 1]
    releases["address"] = claims.pool_addresses[releases["qpu"]]
    releases["size"] = claims.pool_sizes[releases["qpu"]]

    idle_groups = _lower_intervals(groups, IDLE_GROUP, addresses, tick)
    idle_groups["is_comm"], idle_groups["is_packed"] = groups["is_comm"], 1

    finish_anchors, finish_offsets = schedule.finish_times.T
    finish_times = np.stack([addresses[finish_anchors], _to_ticks(finish_offsets, tick)], axis=1)
    timeline = Timeline(
        _build_parameters(problem, tick, max(first_address, addresses.max() + LANE_COUNT)),
        requests,
        claims.claims,
        hops,
        releases,
        idle_groups,
        _lower_intervals(members, IDLE_SITE, addresses, tick),
        finish_times.astype(np.int32),
    )
    return timeline, group_rows
