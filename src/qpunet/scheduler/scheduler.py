"""The leader's scheduler: reports in, leases out. It has no I/O and reads no clock."""

import math
from collections import Counter
from collections.abc import Callable, Iterator
from itertools import takewhile

from qpunet.ledger.model import ConfigurationKey
from qpunet.scheduler.batch_policy import (
    MAX_LEASE_BATCH_COUNT,
    choose_batch_work,
    choose_lease_size,
)
from qpunet.scheduler.compile_policy import CompilePolicy
from qpunet.scheduler.hosts import Host, HostTable
from qpunet.scheduler.leases import HOST_TIMEOUT_S, HostReport, Lease, SchedulerStatus, Usage
from qpunet.scheduler.work import Work
from qpunet.scheduler.work_queue import PRIORITY_SECONDS, WorkQueue

_PRIORITY_INTERVAL_S = 0.5
"""The shortest time between two compilations that a host starts beyond its slots."""

_SHARE_CHECK_INTERVAL_S = 0.02
"""Comparing every user's work with the user's share takes about 1 ms, too long for every report."""

_RECENT_USAGE_DECAY_S = 60.0


class Scheduler:
    """Leases the work in `queue`, which the caller keeps equal to the ledger.

    Args:
        is_reusable: returns whether the ledger already has the result of a configuration's batch.
    """

    def __init__(
        self, is_reusable: Callable[[ConfigurationKey, int], bool] = lambda key, batch: False
    ) -> None:
        self.queue = WorkQueue()
        self._is_reusable = is_reusable
        self._hosts = HostTable()
        self._compile_policy = CompilePolicy(self.queue, self._hosts)
        self._next_share_check_time = self._decayed_at = -math.inf
        self._cpu_seconds: dict[str, float] = {}
        self._recent_cpu_seconds: dict[str, float] = {}

    def handle_report(self, report: HostReport, now: float) -> list[Lease]:
        """Adopt a host's state and return its new leases. `now` is a monotonic time in seconds."""
        is_new = report.host not in self._hosts.by_name
        host = self._hosts.by_name.setdefault(report.host, Host(report))
        if report.sent_at_ns < host.report.sent_at_ns:
            return []
        is_resized = report.core_count != host.report.core_count
        host.report, host.reported_at = report, now
        if is_new or is_resized:
            self._hosts.index_machines()
        self._adopt_report(host)
        return [*self._grant_batches(host), *self._grant_compilations(host, now)]

    def expire_hosts(self, now: float) -> None:
        """Take back the leases of hosts that have stopped reporting."""
        for name, host in list(self._hosts.by_name.items()):
            if now - host.reported_at > HOST_TIMEOUT_S:
                host.report = HostReport(name, host.machine, 0, 0, math.inf, None)
                self._adopt_report(host)
                del self._hosts.by_name[name]
                self._hosts.index_machines()

    def decay_recent_usage(self, now: float) -> None:
        """Age the status's `recent_cpu_seconds`. Call it at least every few seconds."""
        factor = math.exp((self._decayed_at - now) / _RECENT_USAGE_DECAY_S)
        self._decayed_at = now
        for user in self._recent_cpu_seconds:
            self._recent_cpu_seconds[user] *= factor

    def list_host_names(self) -> list[str]:
        """Return the hosts that report."""
        return list(self._hosts.by_name)

    def has_work_for(self, host_name: str, now: float) -> bool:
        """Return whether the host would get a lease if it reported now."""
        host = self._hosts.by_name.get(host_name)
        return host is not None and bool(
            choose_batch_work(self.queue, self._hosts, host)
            or self._choose_compile_work(host, now, checks_shares=False)
        )

    def get_status(self) -> SchedulerStatus:
        """Return the users' CPU time under this leader, and what is leased."""
        batch_counts: Counter[str] = Counter()
        uncommitted_shots: Counter[ConfigurationKey] = Counter()
        compiling = set()
        for host in self._hosts.by_name.values():
            uncommitted_shots.update(host.report.uncommitted_shots)
            for lease, (work, _) in host.leases.items():
                batch_counts[work.sweep.user.name] += len(lease.indices)
                if lease.kind == "compile":
                    compiling.add(lease.key)
        return SchedulerStatus(
            dict(self._cpu_seconds),
            dict(batch_counts),
            frozenset(compiling),
            dict(uncommitted_shots),
            dict(self._recent_cpu_seconds),
        )

    def _adopt_report(self, host: Host) -> None:
        report, works = host.report, self.queue.works
        host.batch_load, host.free_compile_slots = report.batch_load, report.free_compile_slots
        host.update_prepared(works)
        for usage in report.usage:
            self._record_usage(host, usage)
        for lease in report.leases - host.leases.keys():
            if (work := works.get(lease.key)) and _belongs_to(lease, work):
                self._add_lease(host, work, lease)
        for lease in host.leases.keys() - report.leases:
            self._remove_lease(host, lease)

    def _remove_lease(self, host: Host, lease: Lease) -> None:
        work, estimate = host.leases.pop(lease)
        work.update_leases(lease, host.machine, -1)
        self.queue.charge(work.sweep, -estimate)

    def _record_usage(self, host: Host, usage: Usage) -> None:
        for totals in (self._cpu_seconds, self._recent_cpu_seconds):
            totals[usage.user] = totals.get(usage.user, 0) + usage.cpu_seconds
        self.queue.record_usage(usage)
        if usage.kind == "compile" and (lease := Lease(usage.key)) in host.leases:
            work, estimate = host.leases[lease]
            refund = min(estimate, usage.cpu_seconds)
            host.leases[lease] = work, estimate - refund
            self.queue.charge(work.sweep, -refund)

    def _add_lease(self, host: Host, work: Work, lease: Lease) -> Lease:
        if lease in host.leases:  # It belongs to earlier work with the same key.
            self._remove_lease(host, lease)
        if lease.kind == "compile":
            estimate = work.sweep.compile_seconds or PRIORITY_SECONDS
            work.compile_user_count = len(self.queue.users)
        else:
            estimate = 0.0 if lease.kind == "reuse" else len(lease.indices) * work.batch_seconds
        host.leases[lease] = work, estimate
        work.update_leases(lease, host.machine, 1)
        self.queue.charge(work.sweep, estimate)
        return lease

    def _grant_batches(self, host: Host) -> Iterator[Lease]:
        while choice := choose_batch_work(self.queue, self._hosts, host):
            work, target_batch_count = choice
            if host.batch_load < 1:  # A batch that overloads the host passes users who are due.
                self.queue.limit_credit(work.sweep, self._hosts.core_count)
            host.batch_load = round(host.batch_load + 1 / target_batch_count, 9)
            yield self._add_lease(host, work, self._build_batch_lease(work))

    def _build_batch_lease(self, work: Work) -> Lease:
        def is_reusable(batch: int) -> bool:
            return work.group.reuse_key is not None and self._is_reusable(work.key, batch)

        batches = work.get_pending_batches(choose_lease_size(self._hosts, work))
        if new_batches := tuple(takewhile(lambda batch: not is_reusable(batch), batches)):
            return Lease(work.key, work.kind, new_batches)
        batches = work.get_pending_batches(MAX_LEASE_BATCH_COUNT)
        return Lease(work.key, "reuse", tuple(takewhile(is_reusable, batches)))

    def _grant_compilations(self, host: Host, now: float) -> Iterator[Lease]:
        checks_shares = host.has_free_compile_slot and now >= self._next_share_check_time
        if checks_shares:
            self._next_share_check_time = now + _SHARE_CHECK_INTERVAL_S
        while work := self._choose_compile_work(host, now, checks_shares):
            assert host.free_compile_slots is not None
            if not host.has_free_compile_slot:
                host.next_priority_time = now + _PRIORITY_INTERVAL_S
            host.free_compile_slots -= 1
            yield self._add_lease(host, work, Lease(work.key))

    def _choose_compile_work(self, host: Host, now: float, checks_shares: bool) -> Work | None:
        policy = self._compile_policy
        if host.has_free_compile_slot:
            return policy.choose_priority_work() or policy.choose_work(host.machine, checks_shares)
        if host.free_compile_slots is not None and now >= host.next_priority_time:
            return policy.choose_priority_work()
        return None


def _belongs_to(lease: Lease, work: Work) -> bool:
    """A host may still report a lease of batches when the configuration's estimate has begun."""
    if lease.kind == "compile":
        return True
    return bool(work.batch_size) and (lease.kind == "estimate") == (work.kind == "estimate")
