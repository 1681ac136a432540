"""The leader's scheduling policy: reports in, leases out. It has no I/O and reads no clock.

Batches go only to machines that hold their programs, in fair-share order. Compile leases decide
which machines those are, and run ahead so that a machine's cores never wait for a compilation.
"""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import accumulate
from typing import NamedTuple

from qpunet.cluster.leases import (
    HOST_TIMEOUT_S,
    HostReport,
    Lease,
    SchedulerStatus,
    Usage,
)
from qpunet.cluster.work_queue import SweepQueue, UserQueue, Work, WorkQueue
from qpunet.ledger.model import ConfigurationKey

_EXPRESS_INTERVAL_S = 0.5
"""The shortest time between two compilations that a host starts beyond its slots."""

_SHARE_CHECK_INTERVAL_S = 0.02
"""Comparing every sweep's supply with its share takes about 1 ms, too long for every report."""

_EXPRESS_SECONDS = 2.0
"""The CPU time up to which a sweep counts as new, and a batch as cheap."""

_MAX_EXPRESS_LOAD = 2.0
_MAX_FIRST_BATCH_LOAD = 1.5
_LEASE_SECONDS = 1.0
"""The CPU time to which a lease of short batches is filled."""

_MAX_LEASE_BATCH_COUNT = 64
_MAX_CREDIT_WALL_SECONDS = 10.0
"""For how long all users who have fallen behind may exclude one who has used idle cores."""

_MIN_CREDIT_SECONDS = 30.0
"""The CPU time by which a user may fall behind in any case. It covers the wait for a long batch."""

_MAX_WORKS_PER_CORE = 2
"""Bounds compiling ahead for a sweep whose compilations take longer than its batches."""

_MAX_ACTIVE_SWEEPS = 8
"""The sweeps of one user that are compiled merely to share the user's CPU time."""


@dataclass(eq=False)
class _Host:
    report: HostReport
    reported_at: float = 0.0
    leases: dict[Lease, tuple[Work, float]] = field(default_factory=dict)
    """Each lease's configuration, and the estimate of its unreported CPU time, which is charged."""
    prepared: dict[ConfigurationKey, Work] = field(default_factory=dict)
    batch_load: float = 0.0
    free_compile_slots: int | None = None
    next_express_time: float = -math.inf

    @property
    def machine(self) -> str:
        return self.report.machine

    @property
    def has_free_compile_slot(self) -> bool:
        return (self.free_compile_slots or 0) > 0


class _Survey(NamedTuple):
    """A machine's prospects.

    Attributes:
        supply_s: how long the batches that it holds or compiles for keep its cores busy.
        virtual_time: of the user who gets its next batch; inf if it has none.
        work_counts: by sweep, the configurations that it can run now or compiles.
    """

    core_count: int
    supply_s: float
    virtual_time: float
    work_counts: Counter[SweepQueue]


class Scheduler:
    """Leases the work in `queue`, which the caller keeps equal to the ledger."""

    def __init__(self) -> None:
        self.queue = WorkQueue()
        self._hosts: dict[str, _Host] = {}
        self._machines: dict[str, list[_Host]] = {}
        self._core_count = 0
        self._next_share_check_time = -math.inf
        self._cpu_seconds: dict[str, float] = {}

    def handle_report(self, report: HostReport, now: float) -> list[Lease]:
        """Adopt a host's state and return its new leases. `now` is a monotonic time in seconds."""
        host = self._hosts.get(report.host) or self._add_host(report)
        if report.sent_at_ns < host.report.sent_at_ns:
            return []
        is_resized = report.core_count != host.report.core_count
        host.report, host.reported_at = report, now
        if is_resized:
            self._index_machines()
        self._adopt_report(host, report)
        return [*self._grant_batches(host), *self._grant_compilations(host, now)]

    def expire_hosts(self, now: float) -> bool:
        """Take back the leases of hosts that have stopped reporting. Return whether any had."""
        expired = [host for host in self._hosts.values() if now - host.reported_at > HOST_TIMEOUT_S]
        for host in expired:
            name, machine = host.report.host, host.machine
            self._adopt_report(host, HostReport(name, machine, 0, 0, math.inf, None))
            del self._hosts[name]
            self._index_machines()
        return bool(expired)

    def list_hosts_to_wake(self, now: float) -> list[str]:
        """Return the hosts that would get a lease if they reported now."""
        return [
            name
            for name, host in self._hosts.items()
            if self._choose_batch_work(host)
            or self._choose_compile_work(host, checks_shares=False)
            or self._choose_express_work(host, now)
        ]

    def get_status(self) -> SchedulerStatus:
        """Return the users' CPU time under this leader, and what is leased."""
        batch_counts: Counter[str] = Counter()
        uncommitted_shots: Counter[ConfigurationKey] = Counter()
        compiling = set()
        for host in self._hosts.values():
            uncommitted_shots.update(host.report.uncommitted_shots)
            for lease, (work, _) in host.leases.items():
                batch_counts[work.sweep.user.name] += len(lease.batches)
                if not lease.batches:
                    compiling.add(lease.key)
        return SchedulerStatus(
            dict(self._cpu_seconds),
            dict(batch_counts),
            frozenset(compiling),
            dict(uncommitted_shots),
        )

    def _add_host(self, report: HostReport) -> _Host:
        self._hosts[report.host] = host = _Host(report)
        self._index_machines()
        return host

    def _index_machines(self) -> None:
        self._machines = {}
        for host in self._hosts.values():
            self._machines.setdefault(host.machine, []).append(host)
        self._core_count = sum(map(self._get_core_count, self._machines))

    def _get_core_count(self, machine: str) -> int:
        return self._machines[machine][0].report.core_count

    def _adopt_report(self, host: _Host, report: HostReport) -> None:
        works = self.queue.works
        host.batch_load, host.free_compile_slots = report.batch_load, report.free_compile_slots
        for key in report.prepared.keys() - host.prepared.keys():
            if work := works.get(key):
                host.prepared[key] = work
                work.update_machines(work.holders, host.machine, 1)
        for key in host.prepared.keys() - report.prepared.keys():
            work = host.prepared.pop(key)
            work.update_machines(work.holders, host.machine, -1)
        for usage in report.usage:
            self._record_usage(host, usage)
        for lease in report.leases - host.leases.keys():
            if work := works.get(lease.key):
                self._add_lease(host, work, lease)
        for lease in host.leases.keys() - report.leases:
            work, estimate = host.leases.pop(lease)
            work.remove_lease(lease, host.machine)
            self.queue.charge(work.sweep, -estimate)

    def _record_usage(self, host: _Host, usage: Usage) -> None:
        self._cpu_seconds[usage.user] = self._cpu_seconds.get(usage.user, 0) + usage.cpu_seconds
        self.queue.record_usage(usage)
        if not usage.shot_count and (lease := Lease(usage.key)) in host.leases:
            work, estimate = host.leases[lease]
            refund = min(estimate, usage.cpu_seconds)
            host.leases[lease] = work, estimate - refund
            self.queue.charge(work.sweep, -refund)

    def _get_max_credit(self) -> float:
        other_user_count = max(len(self.queue.users) - 1, 1)
        credit = _MAX_CREDIT_WALL_SECONDS * self._core_count / other_user_count
        return max(credit, _MIN_CREDIT_SECONDS)

    def _add_lease(self, host: _Host, work: Work, lease: Lease) -> Lease:
        if lease.batches:
            estimate = len(lease.batches) * work.batch_seconds
        else:
            estimate = work.sweep.compile_seconds or _EXPRESS_SECONDS
            work.compile_user_count = len(self.queue.users)
        host.leases[lease] = work, estimate
        work.add_lease(lease, host.machine)
        self.queue.charge(work.sweep, estimate)
        return lease

    def _list_runnable(self, machine: str) -> dict[Work, int]:
        """Map the machine's configurations with pending batches to their target batch counts."""
        return {
            work: host.report.prepared[key]
            for host in self._machines[machine]
            for key, work in host.prepared.items()
            if work.count_pending_batches()
        }

    def _choose_batch_work(self, host: _Host) -> tuple[Work, int] | None:
        if host.batch_load >= _MAX_EXPRESS_LOAD:
            return None
        runnable = self._list_runnable(host.machine)
        candidates = [work for work in runnable if host.batch_load < _get_max_load(work)]
        if not candidates:
            return None
        work = self._choose_next_work(candidates)
        return work, host.report.prepared.get(work.key, runnable[work])

    def _choose_next_work(self, works: list[Work]) -> Work:
        """Take each user's most due sweep, then the batch whose middle has the lowest virtual time.

        A short batch thus passes the long ones of users who are equally due. The offset stays below
        the credit, or `limit_credit` would keep a user with very long batches waiting for good.
        """
        get_priority = self.queue.get_priority
        works = sorted(works, key=lambda work: (get_priority(work.sweep), work.key), reverse=True)
        first_works = {work.sweep.user: work for work in works}.values()
        return min(
            first_works,
            key=lambda work: (
                get_priority(work.sweep)[0] + min(work.batch_seconds, _MIN_CREDIT_SECONDS) / 2
            ),
        )

    def _grant_batches(self, host: _Host) -> Iterator[Lease]:
        while choice := self._choose_batch_work(host):
            work, target_batch_count = choice
            if host.batch_load < 1:  # A batch that overloads the host passes users who are due.
                self.queue.limit_credit(work.sweep, self._get_max_credit())
            host.batch_load = round(host.batch_load + 1 / target_batch_count, 9)
            batches = work.get_pending_batches(self._choose_lease_size(work))
            yield self._add_lease(host, work, Lease(work.key, batches))

    def _choose_lease_size(self, work: Work) -> int:
        """A lease's batches run in sequence, so leases shrink until each core can have several."""
        if work.measured_shot_seconds is None:
            return 1
        core_count = sum(map(self._get_core_count, work.holders))
        by_duration = int(_LEASE_SECONDS / max(work.batch_seconds, 1e-6))
        by_remainder = work.count_pending_batches() // (4 * core_count)
        return max(1, min(by_duration, by_remainder, _MAX_LEASE_BATCH_COUNT))

    def _grant_compilations(self, host: _Host, now: float) -> Iterator[Lease]:
        checks_shares = host.has_free_compile_slot and now >= self._next_share_check_time
        if checks_shares:
            self._next_share_check_time = now + _SHARE_CHECK_INTERVAL_S
        while host.free_compile_slots is not None:
            if work := self._choose_compile_work(host, checks_shares):
                host.free_compile_slots -= 1
            elif work := self._choose_express_work(host, now):
                host.next_express_time = now + _EXPRESS_INTERVAL_S
            else:
                return
            yield self._add_lease(host, work, Lease(work.key))

    def _choose_express_work(self, host: _Host, now: float) -> Work | None:
        """Start a new sweep without a slot: its cost is unknown until it has compiled."""
        if host.free_compile_slots is None or now < host.next_express_time:
            return None
        sweeps = filter(_is_express_compilation, self.queue.sweeps.values())
        sweep = min(sweeps, key=self.queue.get_priority, default=None)
        return next(iter(sweep.waiting.values())) if sweep else None

    def _choose_compile_work(self, host: _Host, checks_shares: bool) -> Work | None:
        if not host.has_free_compile_slot:
            return None
        machine = self._survey_machine(host.machine)
        sweeps = [
            sweep
            for sweep in self.queue.sweeps.values()
            if machine.supply_s < _get_horizon(sweep)
            or (checks_shares and self._is_due(sweep, machine))
            if machine.work_counts[sweep] <= self._get_max_work_count(sweep, machine)
        ]
        for sweep in sorted(sweeps, key=self.queue.get_priority):
            if work := self._find_compile_candidate(sweep, host.machine):
                return work
        return None

    def _get_max_work_count(self, sweep: SweepQueue, machine: _Survey) -> float:
        """A machine stays near its proportion of a sweep, so that the others need no copies."""
        works_per_core = (len(sweep.waiting) + len(sweep.active)) / self._core_count
        return min(works_per_core, _MAX_WORKS_PER_CORE) * machine.core_count

    def _survey_machine(self, machine: str) -> _Survey:
        runnable = self._list_runnable(machine).keys()
        compiling = {
            work
            for host in self._machines[machine]
            for lease, (work, _) in host.leases.items()
            if not lease.batches
        }
        supply = sum(
            work.estimate_pending_seconds() / len(work.machines) for work in runnable | compiling
        )
        core_count = self._get_core_count(machine)
        virtual_times = (self.queue.get_priority(work.sweep)[0] for work in runnable)
        return _Survey(
            core_count,
            supply / core_count,
            min(virtual_times, default=math.inf),
            Counter(work.sweep for work in runnable | compiling),
        )

    def _is_due(self, sweep: SweepQueue, machine: _Survey) -> bool:
        """Whether the sweep needs another compilation to get its share of a busy cluster."""
        active_sweep_count = _count_active_sweeps(sweep.user)
        if sweep.active and sweep.compile_seconds is None:
            return False
        if not sweep.active and active_sweep_count >= _MAX_ACTIVE_SWEEPS:
            return False
        share = self._core_count / len(self.queue.users)
        lead = share * _get_horizon(sweep)
        lag = machine.virtual_time - self.queue.get_priority(sweep)[0]
        supplies = accumulate(work.estimate_pending_seconds() for work in sweep.active.values())
        if not any(supply * active_sweep_count >= lead for supply in supplies):
            return lag + lead > 0
        # The credit bounds every lag, so a higher threshold would never be reached.
        if sweep in machine.work_counts or lag < min(lead, self._get_max_credit() / 2):
            return False
        compile_count = sum(len(work.compilers) for work in sweep.active.values())
        return compile_count * machine.core_count < share

    def _find_compile_candidate(self, sweep: SweepQueue, machine: str) -> Work | None:
        """Prefer a configuration that no machine has, then the one that would finish last.

        A second copy is duplicate work, so it goes where it takes over the most batches.
        """
        if sweep.waiting:
            return next(iter(sweep.waiting.values()))
        candidate, longest_s = None, _LEASE_SECONDS
        for work in sweep.active.values():
            machines = work.machines
            if machine not in machines and work.count_pending_batches() > len(machines):
                core_count = sum(map(self._get_core_count, machines))
                if (remaining_s := work.estimate_pending_seconds() / core_count) > longest_s:
                    candidate, longest_s = work, remaining_s
        return candidate


def _get_horizon(sweep: SweepQueue) -> float:
    """Return for how many seconds prepared batches must last to cover another compilation."""
    return 1 + 2 * (sweep.compile_seconds or 0.0)


def _count_active_sweeps(user: UserQueue) -> int:
    return sum(bool(sweep.active) for sweep in user.sweeps.values())


def _is_express_compilation(sweep: SweepQueue) -> bool:
    is_new = sweep.cpu_seconds < _EXPRESS_SECONDS
    return is_new and not sweep.active and _count_active_sweeps(sweep.user) < 2


def _get_max_load(work: Work) -> float:
    """A new sweep with nothing running overloads a host for a cheap batch, or its first one."""
    if max(work.batch_seconds, work.sweep.cpu_seconds) < _EXPRESS_SECONDS:
        max_load = _MAX_EXPRESS_LOAD
    elif work.sweep.shot_seconds is None:
        max_load = _MAX_FIRST_BATCH_LOAD
    else:
        return 1.0
    return 1.0 if any(other.leased for other in work.sweep.active.values()) else max_load
