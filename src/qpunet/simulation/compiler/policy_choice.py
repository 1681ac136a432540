"""Derives a plan's policy from its circuit, its hardware and its `ScheduleOptions`."""

import math
import operator
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.compiler.cache import call_cached
from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.compiler.lowering.link_resources import (
    find_max_preparation_time,
    find_unstorable_pairs,
    list_max_ages,
)
from qpunet.simulation.compiler.lowering.link_timeline import TimingProblem
from qpunet.simulation.compiler.pilot import sample_clocks
from qpunet.simulation.compiler.protocols import DistributedCircuit
from qpunet.simulation.compiler.routes import Routes, list_link_durations, order_routes
from qpunet.simulation.compiler.schedule import PolicyVariant, ScheduleOptions, timers
from qpunet.simulation.compiler.schedule.clocks import INPUT, Schedule, assign_clocks
from qpunet.simulation.compiler.schedule.durations import PICOSECONDS, get_operation_times
from qpunet.simulation.compiler.schedule.grouping import group_steps
from qpunet.simulation.compiler.schedule.order import (
    list_order_variants,
    simulate_order,
    sort_requests,
)
from qpunet.simulation.compiler.schedule.policy import MAX_POLICY_TIME_S, Policy, create_timers
from qpunet.simulation.compiler.schedule.slots import (
    can_borrow,
    choose_notice,
    count_analyzers,
    size_pools,
)
from qpunet.simulation.compiler.schedule.tasks import TaskGraph, find_tasks
from qpunet.simulation.compiler.schedule.user_policy import UserTimers, find_timer_operations
from qpunet.support.arrays import Array
from qpunet.support.threads import ThreadPool, locked_property

_PREPARATION_SHARE = 1 / 8
"""A preparation can delay its use by its own length, so it is short against a pair's time."""
_MAX_RELATIVE_RESOLUTION = 1 / 50
_MAX_DEADLINE_TICKS = 10**5
"""An attempt that a deadline cuts short is a float32 fraction, which must round to exact ticks."""
_MAX_PLANNED_EXPIRY_COUNT = 100
"""A timer whose pair would expire more often on average does not predict when it is needed."""


def _choose_preparation_limit(routes: Routes, hardware: Hardware) -> int:
    """Without random times, timers are exact and delay nothing, so the limit is 0."""
    gate_time = get_operation_times(hardware)[model.TWO_QUBIT_GATE_TIME]
    scale = _PREPARATION_SHARE * PICOSECONDS
    limit = max(routes.pair_times.min(initial=np.inf) * scale, gate_time)
    limit = min(limit, routes.pair_deviations.max(initial=0) * scale)
    return int(min(limit, MAX_POLICY_TIME_S * PICOSECONDS))


def _find_time_unit(graph: TaskGraph, routes: Routes, hardware: Hardware, delays: Array) -> int:
    """Return the largest power of ten of picoseconds that divides 1 s, durations and `delays`."""
    times = [*get_operation_times(hardware), hardware.link.cutoff * PICOSECONDS]
    times += [
        np.gcd.reduce(graph.dependencies["offset"]),
        *list_link_durations(routes, hardware) * PICOSECONDS,
    ]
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
    deadline = links["deadline"][np.isfinite(links["deadline"])].max(initial=0)
    while time_unit > max(limit, deadline * PICOSECONDS / _MAX_DEADLINE_TICKS):
        time_unit //= 10
    return time_unit


@dataclass(frozen=True)
class _ProblemBuilder:
    """Builds the schedules of one circuit.

    Attributes:
        routes: in the order of pairs.
        time_unit: the picoseconds of which timers are multiples.
    """

    hardware: Hardware
    routes: Routes
    graph: TaskGraph
    time_unit: int

    def build_problem(self, policy: Policy, schedule: Schedule | None = None) -> TimingProblem:
        schedule = schedule or assign_clocks(self.graph, policy)
        pairs = schedule.request_pairs
        columns = self.routes.offsets, self.routes.qpus, self.routes.series
        routes = order_routes(*columns, pairs, self.hardware)._replace(
            pair_times=self.routes.pair_times[pairs],
            pair_deviations=self.routes.pair_deviations[pairs],
        )
        resolution = _choose_resolution(routes, self.hardware, self.time_unit)
        return TimingProblem(self.hardware, self.graph, policy, schedule, routes, resolution)

    def sample_without_prefetching(self, policy: Policy) -> tuple[TimingProblem, Array, int]:
        problem = self.build_problem(
            policy._replace(prefetch_timers=create_timers(len(policy.order)))
        )
        return problem, *sample_clocks(problem)

    def list_regeneration_times(self) -> Array:
        """Return by pair the mean picoseconds from one expiry to the next."""
        routes, cutoff = self.routes, int(min(self.hardware.link.cutoff * PICOSECONDS, 1 << 60))
        max_ages = list_max_ages(routes, self.hardware, 1 / PICOSECONDS, cutoff)[routes.hop_links]
        times = np.full(len(routes.pair_times), np.inf)
        np.minimum.at(times, routes.hop_requests, max_ages)
        return np.asarray(times + routes.pair_times * PICOSECONDS)


@dataclass(frozen=True)
class _Trial:
    """A policy, whose times are sampled when they are first needed."""

    builder: _ProblemBuilder
    policy: Policy

    @locked_property
    def schedule(self) -> Schedule:
        return assign_clocks(self.builder.graph, self.policy)

    @locked_property
    def means(self) -> timers.MeanTimes:
        problem = self.builder.build_problem(self.policy, self.schedule)
        return timers.average_clocks(problem.schedule, problem.routes, *sample_clocks(problem))

    @locked_property
    def total_wait(self) -> float:
        return timers.compute_total_wait(self.builder.graph, self.means)

    @property
    def duration(self) -> float:
        return float(
            self.means.get_task_starts(slice(-self.builder.hardware.qpu_count, None)).max()
        )

    @property
    def cost(self) -> tuple[float, float]:
        """Reconfigurations can lengthen a shot in which no state waits for them."""
        return self.total_wait, self.duration * self.policy.analyzer_counts.any()

    def with_policy(self, **changes: Any) -> "_Trial":
        return _Trial(self.builder, self.policy._replace(**changes))

    def with_variant(self, **indices: int) -> "_Trial":
        """Return the trial with another `policy.variant`, and with the times sampled so far."""
        trial = self.with_policy(variant=self.policy.variant._replace(**indices))
        vars(trial).update(vars(self) | vars(trial))
        return trial

    def with_postponement(self, postponement: timers.Postponement, order: Array) -> "_Trial":
        builder, policy = self.builder, self.policy._replace(order=order)
        task_timers = timers.add_task_timers(
            builder.graph, self.means, postponement, policy, builder.time_unit
        )
        return self.with_policy(order=order, task_timers=task_timers)


class _Choices(NamedTuple):
    """The parts of a policy that the user has left open. Only without timers may the order move."""

    has_open_order: bool
    has_open_timers: bool
    has_open_prefetch_timers: bool
    has_open_share: bool
    can_reorder: bool


def _select_least_wait(
    field: str, indices: Sequence[int], create_trial: Callable[[int], _Trial], pool: ThreadPool
) -> _Trial:
    """Return the best trial of `indices`, with its index in `field` of its `PolicyVariant`."""

    def run_trial(index: int) -> tuple[tuple[float, ...], _Trial]:
        trial = create_trial(index).with_variant(**{field: index})
        return trial.cost if indices[1:] else (), trial

    return min(pool.map_items(run_trial, indices), key=operator.itemgetter(0))[1]


def _list_indices(selected: int, count: int) -> Sequence[int]:
    return range(count) if selected < 0 else [min(selected, count - 1)]


def _choose_order(trial: _Trial, order_graph: TaskGraph, pool: ThreadPool) -> _Trial:
    """Take the order of an event simulation on `order_graph`, which has the user's timers."""
    policy, switches = trial.policy, trial.builder.hardware.switch_table.copy()
    switches["analyzer_count"] = policy.analyzer_counts
    arguments = (trial.builder.routes, policy.slot_counts, switches)
    variants = list_order_variants(*arguments)
    indices = _list_indices(policy.variant.order, len(variants))
    simulate = partial(simulate_order, order_graph, *arguments)
    selected = [variants[index] for index in indices]
    orders = dict(zip(indices, pool.map_items(simulate, selected), strict=True))
    if min(map(len, orders.values())) < len(policy.order):  # A user's timer blocks it.
        return trial
    indices = sorted({orders[index].tobytes(): index for index in reversed(indices)}.values())
    return _select_least_wait("order", indices, lambda x: trial.with_policy(order=orders[x]), pool)


def _find_max_share(hardware: Hardware, analyzer_counts: Array) -> int:
    """Return the highest `analyzer_share` that can shorten a wait."""
    is_slow = hardware.switch_table["reconfiguration_time"] > 0
    link_capacity = min(hardware.comm_qubits.max(), hardware.link.max_parallel_attempts or math.inf)
    return int(max(min(analyzer_counts[is_slow].max(initial=1), link_capacity), 1))


def _choose_analyzer_share(trial: _Trial, pool: ThreadPool) -> _Trial:
    """Compare the policy's share with the powers of two below it."""
    share, selected = trial.policy.analyzer_share, trial.policy.variant.share_exponent
    if share == 1:
        return trial
    return _select_least_wait(
        "share_exponent",
        _list_indices(selected, (share - 1).bit_length() + 1),
        lambda exponent: trial.with_policy(analyzer_share=min(1 << exponent, share)),
        pool,
    )


def _add_prefetching(trial: _Trial, choices: _Choices) -> _Trial:
    if not choices.has_open_prefetch_timers:
        return trial
    builder = trial.builder
    problem, samples, tick = builder.sample_without_prefetching(trial.policy)
    means = timers.average_clocks(problem.schedule, problem.routes, samples, tick)
    chosen = timers.choose_prefetch_timers(means, builder.time_unit)
    leads = timers.average_prefetch_leads(problem.schedule, samples, tick, chosen)
    is_wasteful = leads > _MAX_PLANNED_EXPIRY_COUNT * builder.list_regeneration_times()
    chosen[is_wasteful | find_unstorable_pairs(builder.routes, builder.hardware)] = create_timers(1)
    return trial.with_policy(prefetch_timers=chosen)


def _postpone_fresh_tasks(trial: _Trial, choices: _Choices, pool: ThreadPool) -> _Trial:
    """Add the timers of the postponement after which the qubits wait least."""
    builder, means = trial.builder, trial.means
    graph, request_tasks = builder.graph, builder.graph.requests["task"]
    selected, qpu_count = trial.policy.variant.postponement, builder.hardware.qpu_count
    count = None if selected < 0 else selected + 1
    postponements = list(islice(timers.list_postponements(graph, means, qpu_count), count))

    def create_candidate(index: int) -> _Trial:
        postponement = postponements[index]
        order, delays = trial.policy.order, postponement.delays[request_tasks]
        if delays.any() and choices.can_reorder:
            starts = means.get_task_starts(request_tasks) - builder.routes.pair_times * PICOSECONDS
            order = sort_requests(graph, builder.routes, trial.policy.slot_counts, starts + delays)
        candidate = trial.with_postponement(postponement, order)
        return _add_prefetching(candidate, choices) if delays.any() else candidate

    indices = _list_indices(selected, len(postponements))
    return _select_least_wait("postponement", indices, create_candidate, pool)


def _postpone_ancillas(trial: _Trial) -> _Trial:
    """Add timers for ancillas, if they gain enough for the longer wait of all other qubits."""
    builder, selected = trial.builder, trial.policy.variant.ancilla_timers
    if selected == 0:
        return trial
    postponement = timers.postpone_ancillas(builder.graph, trial.means, builder.hardware.qpu_count)
    if not postponement.is_first.any():
        return trial.with_variant(ancilla_timers=0)
    postponed = trial.with_postponement(postponement, trial.policy.order)
    if selected == 1:
        return postponed
    costs = [each.total_wait * each.duration * each.duration for each in (trial, postponed)]
    index = costs.index(min(costs))
    return (trial, postponed)[index].with_variant(ancilla_timers=index)


def _complete_policy(
    builder: _ProblemBuilder,
    policy: Policy,
    order_graphs: tuple[TaskGraph, ...],
    choices: _Choices,
    pool: ThreadPool,
) -> dict[str, Array]:
    """Return the chosen fields of `policy`, whose own order is feasible, and those of its schedule.

    `order_graphs` has the graph with the user's timers, if there are any.
    """
    trial = _Trial(builder, policy)
    if choices.has_open_order:
        trial = _choose_order(trial, (builder.graph, *order_graphs)[-1], pool)
    if choices.has_open_share:
        trial = _choose_analyzer_share(trial, pool)
    trial = _add_prefetching(trial, choices)
    if choices.has_open_timers:
        trial = _postpone_ancillas(_postpone_fresh_tasks(trial, choices, pool))
    names = ("order", "task_timers", "prefetch_timers", "analyzer_share", "variant")
    fields = {name: np.asarray(getattr(trial.policy, name)) for name in names}
    schedule = group_steps(trial.schedule, builder.graph, builder.routes, trial.policy)
    return fields | schedule._asdict()


def _remove_operations(graph: TaskGraph) -> TaskGraph:
    """The result is equal in circuits that differ only in noise."""
    return graph._replace(
        operation_tasks=graph.operation_tasks[:0], operation_offsets=graph.operation_offsets[:0]
    )


def schedule_circuit(
    protocols: DistributedCircuit,
    routes: Routes,
    hardware: Hardware,
    options: ScheduleOptions,
    cache_directory: Path | None = None,
    pool: ThreadPool | None = None,
) -> TimingProblem:
    """Choose a policy that is free of deadlock, and return the exact schedule under it.

    Args:
        routes: in the order of pairs.
        cache_directory: the `directory` of `call_cached`.
        pool: runs independent simulations and trials.

    Raises:
        InvalidInputError: the order or a timer of `options` is infeasible.
        RefusalError: a prefetch timer of `options` lets too many pairs expire, or lets a
            failure erase one under `min_pair_fidelity`.
    """
    if (preparation_limit := options.preparation_limit) is None:
        preparation_limit = _choose_preparation_limit(routes, hardware)
    preparation_limit = min(preparation_limit, find_max_preparation_time(routes, hardware))
    operations = find_timer_operations(protocols, options)
    graph = find_tasks(protocols, hardware, preparation_limit, operations)
    user_timers = UserTimers.from_options(protocols, graph, routes, options)
    time_unit = _find_time_unit(graph, routes, hardware, user_timers.entries["delay"])
    builder = _ProblemBuilder(hardware, routes, graph, time_unit)
    arguments, prefetch = (protocols, graph, routes, hardware), options.prefetch_depth != 0
    slot_counts = size_pools(*arguments, 0, prefetch=prefetch)
    if (borrow_depth := options.borrow_depth) is None:
        borrow_depth = hardware.link.borrow_depth
    borrow_depth = borrow_depth if can_borrow(graph, routes, slot_counts) else 0
    if notice := choose_notice(graph, hardware) if borrow_depth else 0:
        slot_counts = size_pools(*arguments, notice, prefetch=prefetch)
    prefetch_depth, analyzer_counts = options.prefetch_depth, count_analyzers(routes, hardware)
    policy = Policy(
        user_timers.find_order(options.order, slot_counts),
        slot_counts,
        borrow_depth,
        notice,
        int(hardware.comm_qubits.max()) if prefetch_depth is None else prefetch_depth,
        preparation_limit,
        *user_timers.build_timers(),
        analyzer_counts,
        options.analyzer_share or _find_max_share(hardware, analyzer_counts),
        options.variant,
    )
    if user_timers.entries["is_prefetch"].any():
        user_timers.check_storage(find_unstorable_pairs(routes, hardware))
        problem, samples, tick = builder.sample_without_prefetching(policy)
        leads = timers.average_prefetch_leads(
            problem.schedule, samples, tick, policy.prefetch_timers
        )
        user_timers.check_expiries(leads, builder.list_regeneration_times())
    has_pairs, entries = len(policy.order) > 0, user_timers.entries
    choices = _Choices(
        has_pairs and options.order == "ready",
        options.timers is None,
        has_pairs and policy.prefetch_depth > 0 and options.prefetch_timers is None,
        options.analyzer_share is None,
        options.order == "ready" and len(entries) == 0,
    )
    fields: dict[str, Any] = call_cached(
        cache_directory,
        partial(_complete_policy, pool=pool or ThreadPool()),
        _ProblemBuilder(hardware.without_errors(), routes, _remove_operations(graph), time_unit),
        policy,
        (_remove_operations(user_timers.build_order_graph(entries)),) if len(entries) else (),
        choices,
    )
    fields = fields | {"variant": PolicyVariant(*fields["variant"].tolist())}
    fields["analyzer_share"] = int(fields["analyzer_share"])
    fields["inputs"] = fields["inputs"].view(INPUT)  # A stored dtype loses its `align` flag.
    schedule = Schedule(*map(fields.pop, Schedule._fields))
    return builder.build_problem(policy._replace(**fields), schedule)
