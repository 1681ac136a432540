"""Derives a plan's policy from its circuit, its hardware and its `ScheduleOptions`."""

import math
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit import model
from qpunet.compiler.cache import call_cached
from qpunet.compiler.hardware import Hardware
from qpunet.compiler.lowering.link_resources import list_max_ages
from qpunet.compiler.lowering.link_timeline import TimingProblem
from qpunet.compiler.pilot import sample_clocks
from qpunet.compiler.protocols import DistributedCircuit
from qpunet.compiler.routes import Routes, order_routes
from qpunet.compiler.schedule import ScheduleOptions, timers
from qpunet.compiler.schedule.clocks import assign_clocks
from qpunet.compiler.schedule.durations import PICOSECONDS, get_operation_times
from qpunet.compiler.schedule.grouping import group_steps
from qpunet.compiler.schedule.order import simulate_orders, sort_requests
from qpunet.compiler.schedule.policy import Policy, create_timers
from qpunet.compiler.schedule.slots import choose_notice, size_pools
from qpunet.compiler.schedule.tasks import TaskGraph, find_tasks
from qpunet.compiler.schedule.user_policy import UserTimers, find_timer_operations

_PREPARATION_SHARE = 1 / 8
"""A preparation can delay its use by its own length, so it is short against a pair's time."""
_MAX_RELATIVE_RESOLUTION = 1 / 50
_MAX_PLANNED_EXPIRY_COUNT = 100
"""A timer whose pair would expire more often on average does not predict when it is needed."""


def _choose_preparation_limit(routes: Routes, hardware: Hardware) -> int:
    """Without random times, timers are exact and delay nothing, so the limit is 0."""
    gate_time = get_operation_times(hardware)[model.TWO_QUBIT_GATE_TIME]
    scale = _PREPARATION_SHARE * PICOSECONDS
    limit = max(routes.pair_times.min(initial=np.inf) * scale, gate_time)
    return int(min(limit, routes.pair_deviations.max(initial=0) * scale))


def _find_time_unit(graph: TaskGraph, routes: Routes, hardware: Hardware, delays: Array) -> int:
    """Return the largest power of ten of picoseconds that divides 1 s, durations and `delays`."""
    attempt_times = hardware.link_table["attempt_time"][np.unique(routes.hop_classes)]
    times = [*get_operation_times(hardware), hardware.link.cutoff * PICOSECONDS]
    times += [np.gcd.reduce(graph.dependencies["offset"]), *attempt_times * PICOSECONDS]
    times += [np.gcd.reduce(graph.tasks["lead"]), np.gcd.reduce(delays)]
    divisor, unit = math.gcd(PICOSECONDS, *(round(time) for time in times if time < math.inf)), 1
    while divisor % (10 * unit) == 0:
        unit *= 10
    return unit


def _choose_resolution(routes: Routes, hardware: Hardware, time_unit: int) -> int:
    """Return `time_unit`, or a smaller one that is small against each pair's standard deviation.

    `min_pair_fidelity` limits a pair's age to whole ticks.
    """
    links = hardware.link_table[np.unique(routes.hop_classes)]
    attempt_times, probabilities = links["attempt_time"] * PICOSECONDS, links["success_probability"]
    deviations = attempt_times * np.sqrt(1 - probabilities) / probabilities
    limit = max(deviations.min() * _MAX_RELATIVE_RESOLUTION if len(links) else 0, 1)
    while time_unit > limit:
        time_unit //= 10
    return time_unit


@dataclass(frozen=True)
class _PolicyBuilder:
    """Builds and compares the policies of one circuit.

    Attributes:
        routes: in the order of pairs.
        time_unit: the picoseconds of which timers are multiples.
        order_graph: `graph` with the user's timers as dependencies.
        has_prefetch_timers: whether the user's replace those of `add_prefetching`.
    """

    protocols: DistributedCircuit
    hardware: Hardware
    routes: Routes
    graph: TaskGraph
    time_unit: int
    order_graph: TaskGraph
    has_prefetch_timers: bool

    def build_problem(self, policy: Policy, *, should_group: bool = False) -> TimingProblem:
        schedule = assign_clocks(self.graph, policy)
        if should_group:
            anchors = policy.prefetch_timers["pair"].copy()
            schedule = group_steps(schedule, self.graph, self.routes, anchors)
        pairs = schedule.request_pairs
        routes = order_routes(self.protocols, pairs, self.hardware)._replace(
            pair_times=self.routes.pair_times[pairs],
            pair_deviations=self.routes.pair_deviations[pairs],
        )
        resolution = _choose_resolution(routes, self.hardware, self.time_unit)
        return TimingProblem(self.hardware, self.graph, policy, schedule, routes, resolution)

    def measure_times(self, policy: Policy) -> timers.MeanTimes:
        problem = self.build_problem(policy)
        return timers.average_clocks(problem.schedule, problem.routes, *sample_clocks(problem))

    def measure_total_wait(self, policy: Policy) -> float:
        return timers.compute_total_wait(self.graph, self.measure_times(policy))

    def choose_order(self, policy: Policy, cache_directory: Path | None) -> Array:
        """Return the order of an event simulation for `policy`, whose own order is feasible."""
        graph, pair_count, slot_counts = self.order_graph, len(policy.order), policy.slot_counts
        if pair_count == 0:
            return policy.order
        # Without its operations, the graph is equal in circuits that differ only in noise.
        tasks = graph._replace(
            operation_tasks=graph.operation_tasks[:0],
            operation_offsets=graph.operation_offsets[:0],
        )
        orders = call_cached(cache_directory, simulate_orders, tasks, self.routes, slot_counts)
        if min(map(len, orders.values())) < pair_count:  # Only a user's timer can block it.
            return policy.order
        if not slot_counts.any() or np.array_equal(orders["time"], orders["layers"]):
            return orders["time"]
        policies = [policy._replace(order=orders[name]) for name in ("time", "layers")]
        return min(policies, key=self.measure_total_wait).order

    def _sample_without_prefetching(self, policy: Policy) -> tuple[TimingProblem, Array, int]:
        problem = self.build_problem(
            policy._replace(prefetch_timers=create_timers(len(policy.order)))
        )
        return problem, *sample_clocks(problem)

    def _list_regeneration_times(self) -> Array:
        """Return by pair the mean picoseconds from one expiry to the next."""
        routes, cutoff = self.routes, int(min(self.hardware.link.cutoff * PICOSECONDS, 1 << 60))
        max_ages = list_max_ages(self.hardware, 1 / PICOSECONDS, cutoff)[routes.hop_classes]
        times = np.full(len(routes.pair_times), np.inf)
        np.minimum.at(times, routes.hop_requests, max_ages)
        return np.asarray(times + routes.pair_times * PICOSECONDS)

    def check_expiries(self, policy: Policy, user_timers: UserTimers) -> None:
        problem, samples, tick = self._sample_without_prefetching(policy)
        leads = timers.average_prefetch_leads(
            problem.schedule, samples, tick, policy.prefetch_timers
        )
        user_timers.check_expiries(leads, self._list_regeneration_times())

    def add_prefetching(self, policy: Policy) -> Policy:
        if self.has_prefetch_timers or policy.prefetch_depth == 0 or len(policy.order) == 0:
            return policy
        problem, samples, tick = self._sample_without_prefetching(policy)
        means = timers.average_clocks(problem.schedule, problem.routes, samples, tick)
        chosen = timers.choose_prefetch_timers(means, self.time_unit)
        leads = timers.average_prefetch_leads(problem.schedule, samples, tick, chosen)
        is_wasteful = leads > _MAX_PLANNED_EXPIRY_COUNT * self._list_regeneration_times()
        chosen[is_wasteful] = create_timers(1)
        return policy._replace(prefetch_timers=chosen)

    def postpone_fresh_tasks(self, policy: Policy, *, can_reorder: bool) -> Policy:
        """Add the timers of the postponement after which the qubits wait least."""
        graph, request_tasks = self.graph, self.graph.requests["task"]
        means, pair_times = self.measure_times(policy), self.routes.pair_times * PICOSECONDS
        candidates = []
        for postponement in timers.list_postponements(graph, means, self.hardware.qpu_count):
            order, delays = policy.order, postponement.delays[request_tasks]
            if delays.any() and can_reorder:
                starts = means.task_starts[request_tasks] - pair_times + delays
                order = sort_requests(graph, self.routes, policy.slot_counts, starts)
            task_timers = timers.choose_task_timers(
                graph, means, postponement, order, self.time_unit
            )
            candidate = policy._replace(order=order, task_timers=task_timers)
            candidates.append(self.add_prefetching(candidate) if delays.any() else candidate)
        return min(candidates, key=self.measure_total_wait) if candidates[1:] else candidates[0]


def schedule_circuit(
    protocols: DistributedCircuit,
    routes: Routes,
    hardware: Hardware,
    options: ScheduleOptions,
    cache_directory: Path | None = None,
) -> TimingProblem:
    """Choose a policy that is free of deadlock, and return the exact schedule under it.

    Args:
        routes: in the order of pairs.
        cache_directory: the `directory` of `call_cached`.

    Raises:
        InvalidInputError: the order or a timer of `options` is infeasible.
        RefusalError: a prefetch timer of `options` lets too many pairs expire.
    """
    if (preparation_limit := options.preparation_limit) is None:
        preparation_limit = _choose_preparation_limit(routes, hardware)
    operations = find_timer_operations(protocols, options)
    graph = find_tasks(protocols, hardware, preparation_limit, operations)
    user_timers = UserTimers.from_options(protocols, graph, routes, options)
    builder = _PolicyBuilder(
        protocols,
        hardware,
        routes,
        graph,
        _find_time_unit(graph, routes, hardware, user_timers.entries["delay"]),
        user_timers.build_order_graph(user_timers.entries),
        options.prefetch_timers is not None,
    )
    arguments, prefetch = (protocols, graph, routes, hardware), options.prefetch_depth != 0
    slot_counts = size_pools(*arguments, 0, prefetch=prefetch)
    if (borrow_depth := options.borrow_depth) is None:
        borrow_depth = hardware.link.borrow_depth
    borrow_depth = borrow_depth if slot_counts.any() else 0
    if notice := choose_notice(graph, hardware) if borrow_depth else 0:
        slot_counts = size_pools(*arguments, notice, prefetch=prefetch)
    prefetch_depth = options.prefetch_depth
    policy = Policy(
        user_timers.find_order(options.order, slot_counts),
        slot_counts,
        borrow_depth,
        notice,
        int(hardware.comm_qubits.max()) if prefetch_depth is None else prefetch_depth,
        preparation_limit,
        *user_timers.build_timers(),
    )
    if user_timers.entries["is_prefetch"].any():
        builder.check_expiries(policy, user_timers)
    if options.order == "ready":
        policy = policy._replace(order=builder.choose_order(policy, cache_directory))
    policy = builder.add_prefetching(policy)
    if options.timers is None:
        can_reorder = options.order == "ready" and len(user_timers.entries) == 0
        policy = builder.postpone_fresh_tasks(policy, can_reorder=can_reorder)
    return builder.build_problem(policy, should_group=True)
