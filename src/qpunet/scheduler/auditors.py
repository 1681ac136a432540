"""Chooses the machine that repeats a window's results."""

import math
from collections import OrderedDict, defaultdict
from collections.abc import Iterable
from itertools import islice

from qpunet.scheduler.machines import ActiveLease, Executor, Machine, MachineTable
from qpunet.scheduler.windows import Window
from qpunet.scheduler.work import Work

_SAMPLE_SIZE, _VERIFIED_SAMPLE_SIZE = 4, 16
_SLOTS_PER_AUDIT = 4
"""A full machine still takes one audit for this many compile slots, since results wait for it."""

_MAX_EXTRA_AUDIT_COUNT = 8
"""For users without a running audit on the machine, and for short audits beside long ones."""

_HOST_AUDIT_INTERVAL_S = 60.0
"""A host takes an audit this often even if workers could, since they may all have one fault."""

_MIN_BLOCKED_S, _BLOCKED_FACTOR = 120.0, 10
"""An audit is blocked after this time, and this multiple of its CPU time and the worker's time."""

_MIN_SPINNING_S, _SPINNING_FACTOR = 480.0, 100
"""So is one that decodes no shot for this time, and this multiple of the worker's time."""


def get_hostname(worker_id: str) -> str:
    """Return the part of a worker's ID that names its machine."""
    return worker_id.partition(":")[0]


def is_same_machine(first_id: str, second_id: str) -> bool:
    """Return whether two workers' IDs have one hostname."""
    return get_hostname(first_id) == get_hostname(second_id)


def has_timed_out(lease: ActiveLease, window: Window, now: float) -> bool:
    """Return whether the audit `lease` takes far longer than the worker did.

    A decoder may compute in another program, which shows only in the worker's elapsed time.
    """
    blocked_s = _BLOCKED_FACTOR * (lease.cpu_seconds + window.worker_seconds)
    spinning_s = _SPINNING_FACTOR * window.worker_seconds + _BLOCKED_FACTOR * lease.expected_seconds
    is_blocked = now > lease.started_at + max(_MIN_BLOCKED_S, blocked_s)
    is_spinning = now > max(lease.started_at, lease.decoded_at) + max(_MIN_SPINNING_S, spinning_s)
    return bool(window.fingerprints) and (is_blocked or is_spinning)


def can_audit(executor: Executor, work: Work, now: float) -> bool:
    """Return whether nothing is known that keeps `executor` from repeating a result of `work`."""
    machine, restriction, decoder = executor.machine, work.restriction, work.traits.decoder
    return (
        (decoder is None or decoder in machine.decoders)
        and not (restriction and restriction.has_other_version(machine))
        and (work.audit_restriction is None or work.audit_restriction.allows(machine, now))
    )


def _has_capacity(machine: Machine, work: Work) -> bool:
    leases = [
        lease
        for lease in machine.list_leases()
        if lease.assignment.is_audit and lease.running_count and not lease.has_timed_out
    ]
    slot_count = sum(executor.info.compile_slot_count for executor in machine.executors)
    max_count = slot_count / _SLOTS_PER_AUDIT if machine.is_full else slot_count
    own_leases = (lease for lease in leases if lease.sweep.user is work.sweep.user)
    if all(lease.is_long and not work.is_long for lease in own_leases):
        max_count += _MAX_EXTRA_AUDIT_COUNT
    return len(leases) < max_count


class Auditors:
    """A worker is *verified* for a `Window.capability` once a host or a verified worker has agreed.

    Of a worker and its auditor one must be a host or verified, since others may share a fault.

    Attributes:
        exclusions: by worker ID, why that worker may not compute any more.
    """

    def __init__(self, machines: MachineTable) -> None:
        self.exclusions: dict[str, str] = {}
        self._machines = machines
        self._verified = defaultdict[tuple[str, str | None], OrderedDict[str, None]](OrderedDict)

    def is_verified(self, worker_id: str, window: Window) -> bool:
        """Return whether the worker is verified for results like those of `window`."""
        return worker_id in self._verified[window.capability]

    def verify_workers(self, worker_ids: Iterable[str], window: Window) -> None:
        """Record that a host or a verified worker has agreed with `worker_ids` on `window`."""
        self._verified[window.capability].update(dict.fromkeys(worker_ids))

    def withdraw_verifications(self) -> None:
        """Start every chain of trust at a host again, because a worker was wrong."""
        self._verified.clear()

    def record_timeout(self, lease: ActiveLease, now: float) -> None:
        """Keep a sweep's audits off a blocked auditor. It may be only slow, so it gets more time.

        Until that has passed too, no process of the worker's own machine replaces it.
        """
        lease.has_timed_out = True
        deadline = lease.started_at + _BLOCKED_FACTOR * (now - lease.started_at)
        auditor = lease.executor.identity, lease.works[0].traits.decoder
        lease.sweep.blocked_auditors.setdefault(auditor, deadline)

    def choose_auditor(
        self, window: Window, candidates: list[Executor], now: float
    ) -> Executor | None:
        """Return the first of `candidates` that has room for the audit now."""
        work = window.work
        for executor in candidates:
            if can_audit(executor, work, now) and _has_capacity(executor.machine, work):
                if not executor.machine.is_worker:
                    executor.next_audit_time = now + _HOST_AUDIT_INTERVAL_S
                    work.sweep.host_capabilities.add(window.capability)
                return executor
        return None

    def list_candidates(self, window: Window, now: float) -> list[Executor] | None:
        """Return the most independent kind of auditor, or None if no connected machine can audit.

        The order is: trusted workers of another hostname and computing hosts, other hosts,
        unverified workers of another hostname, workers of the same one, and the worker itself.
        A host decides a disagreement. If it has room, it also takes a sweep's first batch or run.
        """
        table, work = self._machines, window.work
        hosts = self._filter_usable(window, (*table.hosts, *table.standby_hosts), now)
        if hosts and window.votes:
            return hosts
        workers = self._filter_usable(window, self._sample_workers(window), now)
        separate = [x for x in workers if not is_same_machine(x.identity, window.worker_id)]
        is_verified = self.is_verified(window.worker_id, window)
        if trusted := [x for x in separate if is_verified or self.is_verified(x.identity, window)]:
            is_first = not (window.plan_lease or window.capability in work.sweep.host_capabilities)
            due_hosts = [x for x in hosts if is_first or now >= x.next_audit_time]
            return due_hosts + trusted + [x for x in hosts if x.accepts_runs]
        if hosts or separate:
            return [x for x in hosts if x.accepts_runs] or hosts or separate
        return self._list_last_candidates(window, now)

    def _list_last_candidates(self, window: Window, now: float) -> list[Executor] | None:
        """This visits every machine, since a sample may miss the only independent one."""
        table, work = self._machines, window.work
        workers = self._filter_usable(window, table.by_worker_id.values(), now)
        separate = [x for x in workers if not is_same_machine(x.identity, window.worker_id)]
        if separate or window.host is None:  # A suspect worker's own machine clears nothing.
            return separate or None
        blocked = work.sweep.blocked_auditors
        deadlines = [blocked[x] for x in blocked if x[1] == work.traits.decoder]
        machines = *table.hosts, *table.standby_hosts, *table.by_worker_id.values()
        unreliable = self._filter_usable(window, machines, now, allows_unreliable=True)
        if now < max(deadlines, default=now) or not (table.hosts or table.standby_hosts):
            return [  # A blocked auditor whose lease has ended tries again.
                executor
                for executor in unreliable
                if (executor.identity, work.traits.decoder) in blocked
                and not any(lease.has_timed_out for lease in executor.leases.values())
            ]
        others = [x for x in workers if x.identity != window.worker_id]
        return others or workers or unreliable or None

    def _filter_usable(
        self,
        window: Window,
        machines: Iterable[Machine],
        now: float,
        allows_unreliable: bool = False,
    ) -> list[Executor]:
        """Those that hold the programs come first. A worker cannot settle its own disagreement."""
        work, restriction = window.work, window.work.audit_restriction
        used_ids = {*window.votes, *(lease.executor.identity for lease in window.audit_leases)}
        if window.votes or window.host is None:
            used_ids.add(window.worker_id)

        def is_reliable(executor: Executor) -> bool:
            is_blocked = (executor.identity, work.traits.decoder) in work.sweep.blocked_auditors
            is_failing = restriction and restriction.has_lasting_failures(executor.machine, now)
            is_ready = executor.accepts_runs or not executor.machine.is_worker
            return is_ready and not (is_blocked or is_failing)

        executors = [
            executor
            for machine in machines
            for executor in machine.executors
            if executor.identity not in used_ids
            and executor.identity not in self.exclusions
            and can_audit(executor, work, math.inf)
            and (allows_unreliable or is_reliable(executor))
        ]
        return sorted(executors, key=lambda x: (work not in x.prepared, x.machine.load))

    def _sample_workers(self, window: Window) -> list[Machine]:
        table, verified_ids = self._machines, self._verified[window.capability]
        machines = [*islice(window.work.machines, _SAMPLE_SIZE)]
        machines += table.sample_machines(_SAMPLE_SIZE)
        for worker_id in list(islice(verified_ids, _VERIFIED_SAMPLE_SIZE)):
            if machine := table.by_worker_id.get(worker_id):
                machines.append(machine)
                verified_ids.move_to_end(worker_id)
            else:
                del verified_ids[worker_id]
        return [machine for machine in machines if machine.is_worker]
