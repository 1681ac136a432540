"""Offers work to the machines that may have room for it, and turns the tasks into leases."""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable

from qpunet.control.scheduler.fair_share import PriorityBudget
from qpunet.control.scheduler.lease_table import PRIORITY_SECONDS, LeaseTable
from qpunet.control.scheduler.machines import ActiveLease, Executor, Machine, MachineTable, Task
from qpunet.control.scheduler.placement import Placement
from qpunet.control.scheduler.protocol import Assignment, Grant
from qpunet.control.scheduler.searches import SearchTable
from qpunet.control.scheduler.user_queue import SMALL_SWEEP_RATIO, SweepQueue, UserQueue
from qpunet.control.scheduler.work_queue import WorkQueue

_PRIORITY_INTERVAL_S = 0.5
"""Between two urgent compilations of an executor that has no free slot, and one for each core."""

_PRIORITY_SAMPLE_SIZE = 16

_PRIORITY_MEMORY_FRACTION = 0.25
"""First batches may add this to a machine's memory limit, by default half of its memory."""

_SAMPLE_SIZE = 4
"""How many machines or families a choice compares, and how many refusals end a round of offers."""

_SCAN_INTERVAL_S = 0.05
_MAX_GRANT_COUNT = 256
"""Of one offer."""

_MAX_OFFER_COUNT = 64
"""Bounds the time of one round of offers to machines that have not changed."""

_OVERLOAD_INTERVAL_S, _OVERLOAD_PERIOD_S = 0.5, 2.0
"""A full machine is checked at this interval, or on every change for a period after a success."""

_OVERLOAD_CHECKS_PER_SECOND = 100
_URGENT_THREAD_COUNT, _MAX_THREAD_COUNT = 4, 8


def _rank_for_priority(machine: Machine) -> tuple[float, ...]:
    """An urgent lease competes mainly with other urgent ones, so the load only breaks ties."""
    excess_load = (machine.load - 1) * machine.core_count
    urgent_load = machine.urgent_count / machine.core_count
    return machine.is_hung, urgent_load, excess_load, machine.compile_count


def _has_compile_queue(machine: Machine, sweep: SweepQueue, now: float) -> bool:
    """Return whether an urgent compilation of `sweep` would only lengthen a queue on `machine`.

    A much smaller sweep may have a small circuit, which passes the others there.
    """
    return machine.slot_count <= sum(
        lease.is_waiting(now) or not lease.cpu_seconds
        for lease in machine.compilations
        if lease.assignment.is_urgent and lease.running_count
        if lease.sweep.shot_count < SMALL_SWEEP_RATIO * sweep.shot_count
    )


class Granter:
    """The cost of `grant_leases` depends on the changed machines, not on how many there are.

    Attributes:
        grants: by host, what it has not been sent yet. The owner removes entries.
    """

    def __init__(
        self,
        queue: WorkQueue,
        machines: MachineTable,
        searches: SearchTable,
        leases: LeaseTable,
        placement: Placement,
        first_lease_id: int,
    ) -> None:
        self.grants: dict[str, Grant] = defaultdict(Grant)
        self._queue = queue
        self._machines = machines
        self._searches = searches
        self._leases = leases
        self._placement = placement
        self._lease_ids = itertools.count(first_lease_id)
        self._next_scan_time = -math.inf

    def grant_leases(self, has_time: Callable[[], bool]) -> None:
        """Serve the priority sweeps, the changed machines, and then others in turn.

        Machines keep their turns for the next call once `has_time` returns False.
        """
        machines, placement = self._machines, self._placement
        placement.core_count, placement.machine_count = machines.core_count, len(machines.by_name)
        placement.has_idle_machines = bool(machines.list_idle(1))
        placement.invalidate_order()
        users = [user for user in self._queue.users.values() if user.priority_sweeps]
        median_time = self._queue.compute_median_time() if users else 0.0
        for user in sorted(users, key=self._queue.get_virtual_time):
            self._serve_priority_sweeps(user, median_time)
        is_scan_due = placement.now >= self._next_scan_time
        placement.refusal_count = 0 if is_scan_due else _SAMPLE_SIZE
        while machines.changed:
            self._fill_machine(machines.changed.popitem(last=False)[0])
            if not has_time():
                break
        self._fill_waiting_machines(has_time)

    def _serve_priority_sweeps(self, user: UserQueue, median_time: float) -> None:
        """A user who lags needs no budget, unless that would starve the user's own other sweeps."""
        has_background = len(user.list_foreground()) < user.sweep_count
        for sweep in user.priority_sweeps[:]:
            if sweep.run_count:
                continue
            budget = self._drain_budget(sweep)
            if not has_background and self._queue.get_virtual_time(user) <= median_time:
                budget.refill_half()
            if not self._run_priority(sweep) and not sweep.lease_count:
                self._compile_priority(sweep)

    def _fill_waiting_machines(self, has_time: Callable[[], bool]) -> None:
        """Many machines without work share a few scans of the queue in each `_SCAN_INTERVAL_S`."""
        machines, placement = self._machines, self._placement
        if placement.now < self._next_scan_time:
            return
        for waiting in (machines.idle, machines.underloaded):
            placement.refusal_count = refusal_count = 0
            for index in range(_MAX_OFFER_COUNT):
                if refusal_count >= min(_SAMPLE_SIZE, len(waiting)) or (index and not has_time()):
                    break
                refusal_count += not self._fill_machine(next(iter(waiting)))
            if placement.refusal_count >= _SAMPLE_SIZE:
                self._next_scan_time = placement.now + _SCAN_INTERVAL_S

    def add_lease(self, executor: Executor, task: Task, is_urgent: bool = False) -> ActiveLease:
        """Lease `task` to `executor`, whatever its load."""
        work, grant = task.works[0], self.grants[executor.host]
        thread_count, search_key, plan_source = 1, None, None
        if task.kind == "plan":
            search_key = work.traits.search_key
            plan_source = self._searches.plan_sources.get(work.traits.plan_key or "")
            if task.audited_plan:  # A plan of an earlier release may differ from a new search's.
                plan_source = task.audited_plan.plan_source
            if self._searches.needs_search(work):
                thread_count = self._count_threads(executor.machine, work.sweep, is_urgent)
            elif search_key and search_key in self._searches.results and plan_source is None:
                grant.search_results[search_key] = self._searches.results[search_key]
        priority_seconds = 0.0
        if is_urgent:
            budget = self._drain_budget(work.sweep)
            priority_seconds = budget.compute_allowance(work.sweep.cpu_seconds)
        assignment = Assignment(
            next(self._lease_ids),
            task.kind,
            work.phase,
            tuple([work.key for work in task.works]),
            task.indices,
            is_urgent,
            thread_count,
            search_key,
            plan_source,
            task.is_audit,
            priority_seconds,
        )
        grant.assignments.append((executor.session_id, assignment))
        return self._leases.add_lease(executor, assignment, task.works, self._placement.now)

    def revoke_lease(self, lease: ActiveLease) -> None:
        """End `lease` here, and let its host cancel it."""
        executor = lease.executor
        self.grants[executor.host].revocations.append(
            (executor.session_id, lease.assignment.lease_id)
        )
        self._leases.remove_lease(lease)
        self._machines.changed[executor.machine] = None

    def _drain_budget(self, sweep: SweepQueue) -> PriorityBudget:
        """A user's two budgets each get half of a share."""
        placement, budget = self._placement, sweep.priority_budget
        budget.drain(placement.now, placement.core_count, placement.cores_per_user / 2)
        return budget

    def _count_threads(self, machine: Machine, sweep: SweepQueue, is_urgent: bool) -> int:
        """A search gets the cores of its user's share that no other family can use."""
        family_count = max(len(sweep.waiting) + len(sweep.active), 1) + sweep.user.sweep_count - 1
        count = round(self._placement.cores_per_user / family_count)
        count = max(count, _URGENT_THREAD_COUNT if is_urgent else 1)
        return min(count, _MAX_THREAD_COUNT, machine.core_count)

    def _assign_task(self, machine: Machine, task: Task, is_urgent: bool = False) -> None:
        def rank_executor(executor: Executor) -> tuple[int, bool, float]:
            barred_count = sum(not executor.can_run(x, self._placement.now) for x in task.works)
            if task.indices:
                return barred_count, False, len(executor.leases)
            return barred_count, not executor.accepts_compilations, executor.compile_count

        executors = machine.list_active_executors()
        executor = min(executors, key=rank_executor) if len(executors) > 1 else executors[0]
        self.add_lease(executor, task, is_urgent)

    def _fill_machine(self, machine: Machine) -> bool:
        """Return whether it got a lease. After a new family, other machines have their turn."""
        placement, now, has_lease = self._placement, self._placement.now, False
        for _ in range(_MAX_GRANT_COUNT):
            if not machine.is_full:
                scans_users = placement.refusal_count < _SAMPLE_SIZE
                if (task := placement.choose_task(machine, scans_users)) is None:
                    break
                if task.indices:
                    self._queue.limit_credit(task.works[0].sweep, placement.max_credit)
            elif now < machine.next_overload_time and not self._queue.lost_works:
                break
            elif (task := placement.choose_overload_task(machine)) and self._free_memory(
                machine, task
            ):
                machine.overloaded_at = now
            else:
                if now > machine.overloaded_at + _OVERLOAD_PERIOD_S:
                    interval_s = placement.machine_count / _OVERLOAD_CHECKS_PER_SECOND
                    machine.next_overload_time = now + max(interval_s, _OVERLOAD_INTERVAL_S)
                break
            is_new_family, has_lease = machine not in task.works[0].family.machines, True
            self._assign_task(machine, task)
            if is_new_family:
                placement.invalidate_order()
                break
        self._machines.requeue_machine(machine)
        return has_lease

    def _free_memory(self, machine: Machine, task: Task, limit_factor: float = 1.0) -> bool:
        """Return whether `task` fits on a full machine, if need be by revoking long leases.

        Each user's oldest lease stays, so that no batch is interrupted for ever.
        """
        if task.kind != "run":
            return True
        user, now = task.works[0].sweep.user, self._placement.now
        max_bytes = limit_factor * machine.memory_bytes - machine.held[task.works[0]].memory_bytes
        while machine.used_bytes > max(max_bytes, 0):
            leases = defaultdict[UserQueue, list[ActiveLease]](list)
            for lease in machine.list_leases():
                if lease.running_count and lease.member_bytes and not lease.assignment.is_audit:
                    leases[lease.sweep.user].append(lease)
            own_count, victims = len(leases[user]), max(leases.values(), key=len)
            if len(victims) < own_count + 2:
                return False
            victim = min(victims, key=lambda lease: (lease.cpu_seconds, -lease.started_at))
            if not victim.is_long or victim.started_at == now:
                return False
            self.revoke_lease(victim)
        return True

    def _admit_priority(self, machine: Machine, task: Task) -> bool:
        """Return whether `task` fits `machine` and its budget. A costly one needs half of it."""
        sweep, is_costly = task.works[0].sweep, task.works[0].batch_seconds >= PRIORITY_SECONDS
        if sweep.priority_budget.get_free_fraction(sweep.cpu_seconds) < is_costly / 2:
            return False
        if not machine.is_full:
            return True
        urgent_bytes = len(task.works) * machine.held[task.works[0]].memory_bytes + sum(
            lease.member_bytes * lease.running_count
            for lease in machine.list_leases()
            if lease.assignment.is_urgent
        )
        if urgent_bytes <= _PRIORITY_MEMORY_FRACTION * machine.memory_bytes:
            return True
        return self._free_memory(machine, task, 1 + _PRIORITY_MEMORY_FRACTION)

    def _run_priority(self, sweep: SweepQueue) -> bool:
        for family in itertools.islice(sweep.active, _MAX_OFFER_COUNT if sweep.has_plan else 0):
            for machine in itertools.islice(family.machines, _SAMPLE_SIZE):
                if not machine.accepts_leases(sweep.user):
                    continue
                task = self._placement.choose_batches(machine, family.works)
                if task and self._admit_priority(machine, task):
                    self._assign_task(machine, task, is_urgent=True)
                    self._machines.requeue_machine(machine)
                    return True
        return False

    def _compile_priority(self, sweep: SweepQueue) -> None:
        """Start a priority sweep, on at most one core more than its user's share."""
        placement, now, budget = self._placement, self._placement.now, sweep.priority_budget
        if (
            budget.compilation_count >= placement.cores_per_user + 1
            or budget.get_overdraft_seconds()
        ):
            return
        machines = self._machines.sample_machines(_PRIORITY_SAMPLE_SIZE) if sweep.waiting else []
        machines.sort(key=_rank_for_priority)
        for machine in machines:
            has_capacity = machine.has_free_slot or machine.urgent_count < machine.slot_count
            is_allowed = has_capacity or (
                now >= machine.next_priority_time and not _has_compile_queue(machine, sweep, now)
            )
            is_usable = machine.slot_count and machine.accepts_leases(sweep.user)
            if is_allowed and is_usable and (task := placement.start_family(machine, sweep)):
                if not has_capacity:
                    machine.next_priority_time = now + _PRIORITY_INTERVAL_S / len(machine.executors)
                self._assign_task(machine, task, is_urgent=True)
                self._machines.requeue_machine(machine)
                return
