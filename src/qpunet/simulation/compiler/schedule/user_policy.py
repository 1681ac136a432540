"""Applies the order and the timers that a user sets, and rejects those that could deadlock.

Errors name the entry of the plan file's `schedule` table.
"""

import bisect
import dataclasses
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from qpunet.simulation.circuit import model
from qpunet.simulation.compiler.protocols import DistributedCircuit
from qpunet.simulation.compiler.routes import Routes
from qpunet.simulation.compiler.schedule import ScheduleOptions, Timer
from qpunet.simulation.compiler.schedule.durations import PICOSECONDS
from qpunet.simulation.compiler.schedule.order import sort_requests
from qpunet.simulation.compiler.schedule.policy import NO_TIMER, Policy, create_timers
from qpunet.simulation.compiler.schedule.tasks import (
    DEPENDENCY,
    TASK,
    TaskGraph,
    add_dependencies,
    get_dependency_rows,
)
from qpunet.simulation.kernels.jit import kernel
from qpunet.support.arrays import Array
from qpunet.support.errors import InvalidInputError, RefusalError

_ENTRY = np.dtype([(name, "i8") for name in ("task", "pair", "delay")] + [("is_prefetch", "?")])
"""A `TIMER` with the task that it delays or prefetches."""
_MAX_EXPIRY_COUNT = 10_000
"""The engine draws every expired pair."""
_TIMED_KINDS = (model.GATE1, model.GATE2, model.MEASURE, model.RESET)


def list_timed_operations(circuit: model.Circuit) -> Array:
    """Return the indices of the operations that `Timer.target` counts, before or after a cut."""
    kinds, flags = circuit.operations["kind"], circuit.operations["flags"]
    return np.flatnonzero(np.isin(kinds, _TIMED_KINDS) & (flags & model.PROTOCOL == 0))


def find_timer_operations(protocols: DistributedCircuit, options: ScheduleOptions) -> Array:
    """Return the operation of each of `options.timers`. That of a request is its `PAIR`."""
    if not options.timers:
        return np.zeros(0, np.int64)
    is_request, targets = np.array(options.timers, np.int64).T[:2]
    pairs = np.flatnonzero(protocols.circuit.operations["kind"] == model.PAIR)
    timed = list_timed_operations(protocols.circuit)
    return np.asarray(np.append(timed, pairs)[targets + is_request * len(timed)])


def _check_hold_times(protocols: DistributedCircuit, graph: TaskGraph, tasks: Array) -> None:
    """A communication qubit that is not kept is free a fixed time after the consumption."""
    operations = protocols.circuit.operations
    pairs = np.flatnonzero(operations["kind"] == model.PAIR)
    pair_keys = operations["b"][pairs].astype(np.int64) * len(operations) + pairs
    order = np.argsort(pair_keys)
    rows = np.flatnonzero(
        np.isin(graph.operation_tasks, tasks) & (operations["flags"] & model.PROTOCOL == 0)
    )
    is_gate = operations["kind"][rows] == model.GATE2
    qubits = np.append(operations["a"][rows], operations["b"][rows[is_gate]]).astype(np.int64)
    is_comm = protocols.is_comm_qubit[qubits]
    rows, qubits = np.append(rows, rows[is_gate])[is_comm], qubits[is_comm]
    holders = order[np.searchsorted(pair_keys[order], qubits * len(operations) + rows) - 1]
    fixed_rows = rows[graph.requests["release_task"][holders] < 0]
    for index in np.flatnonzero(np.isin(tasks, graph.operation_tasks[fixed_rows])):
        raise InvalidInputError(
            f"schedule.timers[{index}]: this operation directly follows its pair on a "
            'communication qubit; set the timer on that "request" instead'
        )


@kernel
def _find_awaited_ranks(graph: TaskGraph, ranks: Array, timer_ranks: Array) -> Array:
    """Return by task the highest rank of a pair that it waits for, or -1."""
    awaited_ranks = timer_ranks.copy()
    for task in range(len(graph.tasks)):
        for row in graph.dependencies[get_dependency_rows(graph, task)]:
            pair = graph.tasks[row.before].pair
            rank = ranks[pair] if pair >= 0 else awaited_ranks[row.before]
            awaited_ranks[task] = max(awaited_ranks[task], rank)
    return awaited_ranks


@dataclass(frozen=True)
class UserTimers:
    """The timers of `ScheduleOptions` on a graph.

    Attributes:
        routes: in the order of pairs.
        entries: `_ENTRY` rows: `timers`, and then `prefetch_timers`.
    """

    graph: TaskGraph
    routes: Routes
    entries: Array

    @classmethod
    def from_options(
        cls,
        protocols: DistributedCircuit,
        graph: TaskGraph,
        routes: Routes,
        options: ScheduleOptions,
    ) -> "UserTimers":
        """Raises `InvalidInputError` if a task has two timers, or cannot have one."""
        tasks = graph.operation_tasks[find_timer_operations(protocols, options)]
        if len(tasks):
            _check_hold_times(protocols, graph, tasks)
        prefetches = options.prefetch_timers or () if options.prefetch_depth != 0 else ()
        rows = [
            (task, *timer[2:], False)
            for task, timer in zip(tasks, options.timers or (), strict=True)
        ]
        rows += [(graph.requests["task"][x.target], *x[2:], True) for x in prefetches]
        result, first_indices = cls(graph, routes, np.array(rows, _ENTRY)), {}  # type: ignore[var-annotated]
        for index, (task, _, _, is_prefetch) in enumerate(rows):
            if (first := first_indices.setdefault((task, is_prefetch), index)) != index:
                raise InvalidInputError(
                    f"{result._get_entry_name(index)}: {result._get_entry_name(first)} already "
                    "sets this timer"
                )
        return result

    def _get_entry_name(self, index: int) -> str:
        offset = int(np.count_nonzero(~self.entries["is_prefetch"]))
        key = f"timers[{index}]" if index < offset else f"prefetch_timers[{index - offset}]"
        return f"schedule.{key}"

    def _check_entries(self, find_problem: Callable[[Array], str | None]) -> None:
        """Raise the problem of the shortest prefix of `entries` that has one.

        A further timer never removes a problem, so a bisection finds it.
        """
        if find_problem(self.entries):
            counts = range(len(self.entries) + 1)
            count = bisect.bisect_left(
                counts, True, key=lambda n: bool(find_problem(self.entries[:n]))
            )
            prefix = f"{self._get_entry_name(count - 1)}: with this timer, " if count else ""
            raise InvalidInputError(f"{prefix}{find_problem(self.entries[:count])}")

    def build_timers(self) -> tuple[Array, Array]:
        """Return the `task_timers` and the `prefetch_timers` of a `Policy`."""
        timers = create_timers(2 * len(self.graph.tasks)).reshape(2, -1)
        index = self.entries["is_prefetch"].astype(np.intp), self.entries["task"]
        timers["pair"][index], timers["delay"][index] = self.entries["pair"], self.entries["delay"]
        return timers[0], timers[1][self.graph.requests["task"]]

    def check_storage(self, is_unstorable: Array) -> None:
        """Refuse a prefetch timer for a pair of the mask `is_unstorable`."""
        pairs = self.graph.tasks["pair"][self.entries["task"]]
        for index in np.flatnonzero(is_unstorable[pairs] & self.entries["is_prefetch"]):
            raise RefusalError(
                f"{self._get_entry_name(int(index))}: budget.min_pair_fidelity cannot be met, "
                "because qpu.failure_rate can erase the stored pair, which then has fidelity 0.25; "
                "remove the timer or one of the two keys"
            )

    def check_expiries(self, leads: Array, regeneration_times: Array) -> None:
        """Refuse a prefetch timer whose pairs would expire so often that a shot takes too long.

        Args:
            leads: from `average_prefetch_leads`.
            regeneration_times: by pair, the mean picoseconds from one expiry to the next.
        """
        pairs = self.graph.tasks["pair"][self.entries["task"]]
        waits = leads[pairs] * self.entries["is_prefetch"]
        limits = _MAX_EXPIRY_COUNT * regeneration_times[pairs]
        for index in np.flatnonzero(waits > limits):
            raise RefusalError(
                f"{self._get_entry_name(int(index))}: the request may start "
                f"{waits[index] / PICOSECONDS:.3g} s before it is ready, in which its pair can "
                f"expire more than {_MAX_EXPIRY_COUNT:,} times; start it later or raise link.cutoff"
            )

    def build_order_graph(self, entries: Array) -> TaskGraph:
        """Return the graph in which `entries` are dependencies, for choosing an order only.

        One more task stands for the start of the shot, and a dependency may lead to a lower index.
        """
        if len(entries) == 0:
            return self.graph
        graph, start, rows = self.graph, np.zeros(1, TASK), np.zeros(len(entries), DEPENDENCY)
        start["pair"] = -1
        rows["before"] = np.append(graph.requests["task"], len(graph.tasks))[entries["pair"]]
        rows["after"], rows["offset"] = entries["task"], entries["delay"] * ~entries["is_prefetch"]
        graph = graph._replace(tasks=np.concatenate([graph.tasks, start], dtype=TASK))
        return add_dependencies(graph, rows)

    def find_order(self, order: str | tuple[int, ...], slot_counts: Array) -> Array:
        """Return the pairs for `ScheduleOptions.order`. For "ready", any feasible order will do.

        Raises:
            InvalidInputError: the order or a timer is infeasible.
        """
        pairs = np.arange(len(self.graph.requests))
        if isinstance(order, tuple):
            pairs = np.array(order, np.int64)
            self._check_order(pairs, slot_counts, "schedule.order[{}]")
        elif len(self.entries) and order == "circuit":
            self._check_order(pairs, slot_counts, "the circuit's request {}")
        elif len(self.entries):
            return self._sort_pairs(slot_counts)
        return pairs

    def _sort_pairs(self, slot_counts: Array) -> Array:
        """Return the circuit's order, except that each pair follows those that its timers need."""
        pairs = np.arange(len(self.graph.requests))

        def sort_pairs(entries: Array, slot_counts: Array) -> Array:
            return sort_requests(self.build_order_graph(entries), self.routes, slot_counts, pairs)

        def find_problem(entries: Array) -> str | None:
            if len(sort_pairs(entries, slot_counts)) == len(pairs):
                return None
            if len(sort_pairs(entries, slot_counts * 0)) < len(pairs):
                return "a request waits for its own pair"
            return (
                "the planner finds no order in which every kept communication qubit is free "
                "before a request needs it"
            )

        self._check_entries(find_problem)
        return sort_pairs(self.entries, slot_counts)

    def _check_order(self, order: Array, slot_counts: Array, pair_format: str) -> None:
        """Raise `InvalidInputError` if a request of `order` waits for a later one.

        Args:
            pair_format: turns an index of the order into the name of its pair.
        """
        graph, routes, ranks = self.graph, self.routes, np.argsort(order)
        requests, sizes = graph.requests, slot_counts[0][routes.qpus]
        is_kept = requests["release_task"] >= 0
        # Keys sort by QPU and then by rank, so the holds and releases of lower QPUs cancel.
        bases = requests["qpus"][is_kept, 1].astype(np.int64) * len(ranks)
        keys = routes.qpus.astype(np.int64) * len(ranks) + ranks[routes.requests]
        demands = np.searchsorted(np.sort(bases + ranks[is_kept]), keys) + routes.slot_counts

        def find_problem(entries: Array) -> str | None:
            timer_ranks = np.full((2, len(graph.tasks)), -1)
            index = entries["is_prefetch"].astype(np.intp), entries["task"]
            timer_ranks[index] = np.append(ranks, -1)[entries["pair"]]
            awaited_ranks = _find_awaited_ranks(graph, ranks, timer_ranks[0])
            request_ranks = np.maximum(awaited_ranks, timer_ranks[1])[requests["task"][order]]
            for rank in np.flatnonzero(request_ranks >= np.arange(len(ranks))):
                awaited = pair_format.format(request_ranks[rank])
                return f"{pair_format.format(rank)} waits for {awaited}, which is not earlier"
            release_keys = np.sort(bases + awaited_ranks[requests["release_task"][is_kept]])
            counts = demands - np.searchsorted(release_keys, keys)
            rows = np.flatnonzero((counts > sizes) & (sizes > 0))
            for row in rows[np.argsort(ranks[routes.requests[rows]])]:
                return (
                    f"{pair_format.format(ranks[routes.requests[row]])} needs a communication "
                    f"qubit of QPU {routes.qpus[row]}, but earlier pairs keep "
                    f"{counts[row] - routes.slot_counts[row]} of its {sizes[row]} until this "
                    "pair or a later one is consumed"
                )
            return None

        self._check_entries(find_problem)


def resolve_options(
    options: ScheduleOptions, protocols: DistributedCircuit, graph: TaskGraph, policy: Policy
) -> ScheduleOptions:
    """Return options that leave no choice, for the `policy` that `options` gave."""
    timed, targets = list_timed_operations(protocols.circuit), np.zeros(len(graph.tasks), np.int64)
    # A task's last operation is no preparation.
    np.maximum.at(targets, graph.operation_tasks[timed], np.arange(len(timed)))
    targets[graph.requests["task"]] = np.arange(len(graph.requests))

    def list_timers(timers: Array, tasks: Array) -> tuple[Timer, ...]:
        tasks, timers = tasks[timers["pair"] != NO_TIMER], timers[timers["pair"] != NO_TIMER]
        columns = graph.tasks["pair"][tasks] >= 0, targets[tasks], timers["pair"], timers["delay"]
        return tuple(map(Timer, *(column.tolist() for column in columns)))

    prefetch_timers = list_timers(policy.prefetch_timers, graph.requests["task"])
    return dataclasses.replace(
        options,
        order=tuple(policy.order.tolist()),
        borrow_depth=policy.borrow_depth,
        preparation_limit=policy.preparation_limit,
        timers=list_timers(policy.task_timers, np.arange(len(graph.tasks))),
        prefetch_timers=prefetch_timers if policy.prefetch_depth else None,
        analyzer_share=policy.analyzer_share,
    )
