"""The leader's leases: the work that each withholds, its load, and what its user is charged."""

import math
from itertools import accumulate, chain

from qpunet.control.scheduler.blocked_leases import BlockedLeases
from qpunet.control.scheduler.machines import ActiveLease, Executor, Machine, MachineTable
from qpunet.control.scheduler.protocol import Assignment, LeaseUsage
from qpunet.control.scheduler.searches import SearchTable
from qpunet.control.scheduler.stragglers import record_progress
from qpunet.control.scheduler.user_queue import SweepQueue
from qpunet.control.scheduler.work import LONG_BATCH_SECONDS, Work, add_count
from qpunet.control.scheduler.work_queue import WorkQueue
from qpunet.support.leases.cpu_costs import update_cost_estimate

PRIORITY_SECONDS = 2.0
"""A sweep with a result keeps its priority while it has used less CPU time."""

SMALL_SWEEP_SECONDS = 10.0
"""So does one of its user's main sweeps that needs less, so that no debt delays a small job."""

_COMPILE_LOAD = 0.75
"""Of a machine whose every core compiles. The rest covers the pauses between compilations."""

_SHORT_COMPILE_SECONDS = 0.6
"""A worker gets up to four shorter compilations for each slot, to cover their round trips."""

_OVERRUN_FACTOR = 4
"""A first batch that exceeds its prediction by this factor is expected to do so again."""

_OVERLAP_SECONDS_PER_CORE = 8.0
"""A shorter batch of several members leaves room for a lease that covers its start and end."""

_UNKNOWN_BATCH_LOAD = 0.25
"""Of an audit's batch, whose programs the machine does not hold."""

_MIN_PROJECTION_S = 3.0
"""A rate of decoding is measured for at least this long, since nodes report it in steps."""


def _project_end(lease: ActiveLease, usage: LeaseUsage, now: float) -> None:
    """Update `lease.projected_end`. The sampling before the first decoded shot does not count."""
    previous_count, count = (sum(n for _, n in x.decoded_shots) for x in (lease, usage))
    start_time, start_count = lease.decoding_start
    if not previous_count or count < previous_count:
        lease.decoding_start, lease.projected_end = (now, count), -math.inf
    elif count > previous_count and now > start_time + _MIN_PROJECTION_S:
        shot_count = usage.running_count * lease.works[0].get_shot_count(
            lease.assignment.indices[0]
        )
        lease.projected_end = now + (now - start_time) * (shot_count - count) / (
            count - start_count
        )


def _get_member_load(machine: Machine, works: tuple[Work, ...], seconds: float) -> float:
    loads = [machine.get_batch_load(work) for work in works if work in machine.held]
    loads = loads or [_UNKNOWN_BATCH_LOAD]
    if seconds < _OVERLAP_SECONDS_PER_CORE * machine.core_count:
        return max(min(sum(loads), 0.5), *loads) / len(loads)
    return sum(loads) / len(loads)


def _has_priority(sweep: SweepQueue) -> bool:
    if not sweep.has_result or sweep.cpu_seconds < PRIORITY_SECONDS:
        return True
    families = chain(sweep.active, sweep.waiting)
    seconds = accumulate(x.estimate_pending_seconds() for family in families for x in family.works)
    is_main = sweep in sweep.user.list_main_sweeps()
    return is_main and all(total < SMALL_SWEEP_SECONDS for total in seconds)


def _counts_for_sweep(lease: ActiveLease) -> bool:
    """A straggler must not keep its sweep from the priority lease that replaces it."""
    return lease.is_claiming or lease.assignment.is_audit


def _count_in_sweep(lease: ActiveLease, change: int) -> None:
    if _counts_for_sweep(lease):
        sweep, is_urgent = lease.sweep, lease.assignment.is_urgent and lease.is_claiming
        sweep.lease_count += change
        sweep.run_count += change * bool(lease.running_count and not lease.is_compilation)
        sweep.priority_budget.compilation_count += change * (is_urgent and lease.is_compilation)


class LeaseTable:
    """Keeps the queue, the machines and the searches consistent with the leases.

    Attributes:
        compilations: the plan and prepare leases.
        decoding: the leases with `decoded_shots`.
        batch_counts, cpu_seconds, recent_cpu_seconds: by user name.
        productive_seconds: the CPU time but for copies and audits of batches. The owner resets it.
    """

    def __init__(self, queue: WorkQueue, machines: MachineTable, searches: SearchTable) -> None:
        self.compilations: set[ActiveLease] = set()
        self.decoding: set[ActiveLease] = set()
        self.batch_counts: dict[str, int] = {}
        self.cpu_seconds: dict[str, float] = {}
        self.recent_cpu_seconds: dict[str, float] = {}
        self.productive_seconds = 0.0
        self._queue = queue
        self._machines = machines
        self._searches = searches
        self.blocked = BlockedLeases()

    def add_lease(
        self, executor: Executor, assignment: Assignment, works: tuple[Work, ...], now: float
    ) -> ActiveLease:
        """Record a new lease, and charge its expected CPU time."""
        machine, sweep = executor.machine, works[0].sweep
        load, memory_bytes, seconds, fraction = 0.0, 0, 0.0, 1.0
        has_search = assignment.kind == "plan" and self._searches.needs_search(works[0])
        if assignment.kind == "run":
            seconds = works[0].link_seconds
            for work in works:
                seconds += work.batch_seconds - work.link_seconds
            load = _get_member_load(machine, works, seconds)
            seconds *= len(assignment.indices)
            if assignment.is_audit:  # Its machine may first have to build the programs.
                missing_count = sum(not executor.has_programs(work) for work in works)
                seconds += missing_count * sweep.estimate_compile_seconds()
            memory_bytes = machine.held[works[0]].memory_bytes if works[0] in machine.held else 0
        elif assignment.kind != "reuse":
            seconds = sweep.estimate_compile_seconds(has_search)
            if machine.is_worker:
                fraction = min(math.ceil(4 * seconds / _SHORT_COMPILE_SECONDS) / 4, 1.0)
            load = fraction * _COMPILE_LOAD * (1 + assignment.thread_count) / 2 / machine.core_count
        user_count = len(self._queue.users)
        lease = ActiveLease(
            assignment, executor, sweep, works, load, memory_bytes, seconds, user_count, now, now
        )
        lease.slot_fraction, lease.has_search = fraction, has_search
        lease.is_claiming = not assignment.is_audit
        if memory_bytes:
            lease.max_resident_count = machine.held[works[0]].target_count * machine.runner_count
        executor.leases[assignment.lease_id] = lease
        self._count_lease(lease, 1)
        if lease.is_compilation:
            machine.compilations[lease] = None
            self.compilations.add(lease)
        if lease.is_claiming and lease.is_compilation:
            machine.attach_work(works[0], 1)
            if has_search and assignment.search_key:
                sweep.searched_at = now
                self._searches.begin_search(assignment.search_key, lease)
        elif lease.is_claiming:
            machine.has_run = True
            for work in works:
                work.claim_batches(assignment.indices)
        self._set_running_count(lease, len(works))
        self._charge_lease(lease)
        return lease

    def record_usage(self, lease: ActiveLease, usage: LeaseUsage, now: float) -> None:
        """Charge the CPU time that `lease` has used so far, and refine the estimates."""
        sweep, works = lease.sweep, self._queue.works
        budget, priority_seconds = sweep.priority_budget, lease.remaining_priority_seconds
        if lease.is_adopted:
            lease.is_adopted, lease.cpu_seconds = False, usage.cpu_seconds
            lease.charged_seconds += usage.cpu_seconds
            lease.progressed_seconds = usage.cpu_seconds
        if (seconds := usage.cpu_seconds - lease.cpu_seconds) > 0:
            lease.cpu_seconds = usage.cpu_seconds
            record_progress(lease, now)
            sweep.cpu_seconds += seconds
            kind = lease.assignment.kind
            is_overhead = kind == "prepare" or (lease.assignment.is_audit and kind != "plan")
            self.productive_seconds += 0.0 if is_overhead else seconds
            for totals in (self.cpu_seconds, self.recent_cpu_seconds):
                totals[sweep.user.name] = totals.get(sweep.user.name, 0) + seconds
        budget.reserved_seconds -= priority_seconds - lease.remaining_priority_seconds
        for cost in usage.costs:
            if (work := works.get(cost.key)) and work in lease.works:
                self._queue.record_cost(work, cost)
        if usage.running_count and lease.assignment.indices:
            seconds = lease.cpu_seconds / len(lease.works) / len(lease.assignment.indices)
            if lease.cpu_seconds > _OVERRUN_FACTOR * lease.expected_seconds:
                seconds *= _OVERRUN_FACTOR
            for work in lease.works:
                if not work.is_measured:
                    work.batch_seconds = max(work.batch_seconds, seconds)
        if len(lease.assignment.indices) == 1:  # A lease of several has only short batches.
            _project_end(lease, usage, now)
        if lease.decoded_shots != usage.decoded_shots:
            lease.decoded_shots, lease.decoded_at = usage.decoded_shots, now
        (self.decoding.add if usage.decoded_shots else self.decoding.discard)(lease)
        self._set_running_count(lease, min(usage.running_count, lease.running_count))
        self._charge_lease(lease)
        if sweep in sweep.user.priority_sweeps and not _has_priority(sweep):
            sweep.user.end_priority(sweep)
        if lease.assignment.kind == "run":
            self.blocked.review_lease(lease, now)
        elif lease.is_compilation:
            self.blocked.review_compilation(lease, now)

    def remove_lease(self, lease: ActiveLease) -> None:
        """Forget `lease`. What it has not committed becomes pending again."""
        del lease.executor.leases[lease.assignment.lease_id]
        self.release_work(lease)
        self.decoding.discard(lease)
        self.blocked.remove_lease(lease)
        if lease.running_count:
            self._set_running_count(lease, 0)
            self._charge_lease(lease)
        self._count_lease(lease, -1)
        if lease.is_compilation:
            del lease.executor.machine.compilations[lease]
            self.compilations.remove(lease)

    def record_compilation(self, lease: ActiveLease) -> None:
        """Refine the estimates with the CPU time of a compilation that has succeeded."""
        sweep = lease.sweep
        if lease.assignment.kind == "plan" and lease.cpu_seconds:
            self._queue.measurements.append((lease.works[0], lease.has_search, lease.cpu_seconds))
        if lease.has_search:
            sweep.search_seconds = update_cost_estimate(sweep.search_seconds, lease.cpu_seconds)
        elif not lease.is_cached and lease.cpu_seconds:
            sweep.compile_seconds = update_cost_estimate(sweep.compile_seconds, lease.cpu_seconds)
            member_count = len(lease.works[0].family.works)
            sweep.user.family_compile_seconds = member_count * sweep.compile_seconds

    def release_work(self, lease: ActiveLease) -> None:
        """Let other leases have the work of `lease`, which may keep running."""
        if not lease.is_claiming:
            return
        _count_in_sweep(lease, -1)
        lease.is_claiming, work = False, lease.works[0]
        if lease.is_compilation:
            lease.executor.machine.attach_work(work, -1)
            if lease.has_search and lease.assignment.search_key:
                self.end_search(lease.assignment.search_key, lease)
            return
        for work in lease.works:
            for pending_work in work.release_batches(lease.assignment.indices):
                self._machines.wake_holders(pending_work)

    def end_search(self, key: str, lease: ActiveLease | None = None) -> None:
        """Resume the families that wait for the search `key`. See `SearchTable.end_search`."""
        for family in reversed(self._searches.end_search(key, lease)):
            if family.works:
                family.sweep.update_family(family)
                family.sweep.invalidate_joinable()
                self._machines.changed.update(dict.fromkeys(family.machines))

    def _count_lease(self, lease: ActiveLease, change: int) -> None:
        if not lease.is_compilation:
            add_count(lease.executor.machine.uncommitted_counts, lease.sweep.user, change)
        _count_in_sweep(lease, change)
        if lease.assignment.is_urgent:
            lease.executor.machine.urgent_count += change
            lease.sweep.priority_budget.reserved_seconds += (
                change * lease.remaining_priority_seconds
            )
        name, batch_count = lease.sweep.user.name, len(lease.assignment.indices) * len(lease.works)
        self.batch_counts[name] = self.batch_counts.get(name, 0) + change * batch_count

    def _set_running_count(self, lease: ActiveLease, count: int) -> None:
        if not (change := count - lease.running_count):
            return
        machine, lease_change = lease.executor.machine, bool(count) - bool(lease.running_count)
        lease.running_count = count
        machine.load += change * lease.member_load
        if machine.load < 1e-9:
            machine.load = 0.0
        old_count, new_count = (min(n, lease.max_resident_count) for n in (count - change, count))
        machine.used_bytes += (new_count - old_count) * lease.member_bytes
        if lease.is_compilation:
            machine.compile_count += lease_change * lease.slot_fraction
            lease.executor.compile_count += lease_change
        else:
            lease.sweep.run_count += lease_change * _counts_for_sweep(lease)
            if lease.assignment.kind == "run":
                add_count(machine.uncommitted_counts, lease.sweep.user, -lease_change)

    def _charge_lease(self, lease: ActiveLease) -> None:
        """Charge what `lease` has used, or while it runs at least what it will soon have used.

        A compilation that began among fewer users is charged in proportion, until it is long.
        Otherwise filling an idle cluster with compilations would exclude a user for minutes once
        others arrive.
        """
        seconds = lease.cpu_seconds
        if lease.running_count:
            max_seconds = LONG_BATCH_SECONDS * len(lease.works)
            seconds = max(seconds, min(lease.expected_seconds, max_seconds))
        new_seconds, user_count = seconds - lease.charged_seconds, len(self._queue.users)
        if lease.assignment.is_urgent:
            lease.sweep.priority_budget.used_seconds += new_seconds
        is_discounted = lease.is_compilation and lease.charged_seconds <= LONG_BATCH_SECONDS
        if is_discounted and lease.user_count < user_count:
            new_seconds *= lease.user_count / user_count
        self._queue.charge(lease.sweep, new_seconds)
        lease.charged_seconds = seconds
