"""Chooses the machine that repeats a window's results."""

import math
from collections.abc import Iterable
from itertools import chain, islice

import xxhash
from sortedcontainers import SortedSet

from qpunet.control.scheduler.failures import is_lasting_span
from qpunet.control.scheduler.machines import ActiveLease, Executor, Machine, MachineTable
from qpunet.control.scheduler.protocol import get_hostname, is_same_machine
from qpunet.control.scheduler.trust import Trust
from qpunet.control.scheduler.user_queue import SMALL_SWEEP_RATIO
from qpunet.control.scheduler.window_pairs import find_dependents
from qpunet.control.scheduler.windows import Window
from qpunet.control.scheduler.work import Work

_NEIGHBOR_COUNT, _MAX_RING_DISTANCE = 8, 64
_PEER_COUNT = 16

_MAX_SIZE_RATIO = 4
"""A worker prefers auditors with at least its own cores divided by this."""

_PREFERENCE_TIMEOUT_S = 15.0
"""How long a window waits for its preferred worker. Others may have to compile."""

_SLOTS_PER_AUDIT = 4
"""A full host still takes one audit for this many compile slots, since results wait for it."""

_MAX_EXTRA_AUDIT_COUNT = 8
"""For audits that need not wait for any of the running ones."""

_MAX_DEFERRABLE_FRACTION = 0.2
"""Of a busy machine, for the windows of lost workers. A mass loss leaves minutes of such audits."""

_STALL_TIMEOUT_S = 5.0

_HOST_AUDIT_INTERVAL_S = 60.0
"""A host takes an audit this often even if workers could, since they may all have one fault."""

_MIN_BLOCKED_S, _BLOCKED_FACTOR = 120.0, 10
"""An audit is blocked after this time, and this multiple of its CPU time and the worker's time."""

_MIN_SPINNING_S, _SPINNING_FACTOR = 480.0, 100
"""So is one that decodes no shot for this time, and this multiple of the worker's time."""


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
    restriction, decoder = work.restriction, work.traits.decoder
    return (
        (decoder is None or decoder in executor.info.decoders)
        and not (restriction and restriction.has_other_version(executor))
        and (work.audit_restriction is None or work.audit_restriction.allows(executor, now))
    )


def _can_overtake(window: Window, lease: ActiveLease, now: float) -> bool:
    """Return whether the audit of `window` need not wait for the audit `lease`.

    Short ones pass long ones, and batches that need no compilation pass plans. Another user's audit
    is also passed if it has stalled, for a first result, and for a much smaller sweep.
    """
    sweep = window.work.sweep
    if lease.is_long and not window.work.is_long:
        return True
    if lease.is_compilation and not window.plan_lease and lease.executor.has_programs(window.work):
        return True
    return lease.sweep.user is not sweep.user and (
        window.is_urgent
        or lease.is_long
        or now > lease.progressed_at + _STALL_TIMEOUT_S
        or SMALL_SWEEP_RATIO * sweep.shot_count <= lease.sweep.shot_count
    )


def _has_capacity(machine: Machine, window: Window, allows_extra: bool, now: float) -> bool:
    """An audit takes one compile slot, or one for each program that it has yet to build."""
    slot_count: float = sum(executor.info.compile_slot_count for executor in machine.executors)
    if machine.is_full and not (machine.is_worker or window.is_from_host):
        slot_count /= _SLOTS_PER_AUDIT
    leases = [
        lease
        for lease in machine.list_leases()
        if lease.assignment.is_audit and lease.running_count and not lease.has_timed_out
    ]
    used_count = sum(
        max(sum(not lease.executor.has_programs(work) for work in lease.works), 1)
        for lease in leases
        if not (allows_extra and _can_overtake(window, lease, now))
    )
    return used_count < slot_count and len(leases) < slot_count + _MAX_EXTRA_AUDIT_COUNT


def _is_first_sample(window: Window) -> bool:
    """Return whether `window` has batches or runs of a new sweep, of which no host had any."""
    audits = window.work.sweep.audits
    return not (
        window.plan_lease or audits.is_resumed or window.capability in audits.host_capabilities
    )


def _is_prepared(executor: Executor, window: Window) -> bool:
    """Return whether the audit needs no compilation that `executor` would not do in any case."""
    if lease := window.plan_lease:
        return not lease.has_search and executor.machine in window.work.family.machines
    return executor.has_programs(window.work)


def _is_slow(executor: Executor, now: float) -> bool:
    return executor.machine.is_hung or now < executor.slow_until


def _get_ring_item(worker_id: str) -> tuple[int, str]:
    return xxhash.xxh3_64_intdigest(worker_id.encode()), worker_id


class Auditors:
    """Workers form a ring, in the order of their IDs' hashes, and audit their near predecessors.

    Within a sweep, a worker's plans and batches thus all go to one auditor, which compiles each
    configuration once. The load is even, and a new leader makes the same choice. The workers of
    one family audit each other instead, since they need its programs in any case.

    Attributes:
        exclusions: by the ID of a worker or a host, why it may not compute any more.
    """

    def __init__(self, machines: MachineTable, trust: Trust) -> None:
        self.exclusions: dict[str, str] = {}
        self._machines = machines
        self._trust = trust
        self._ring: SortedSet[tuple[int, str]] = SortedSet()

    def add_worker(self, executor: Executor) -> None:
        """Let a worker audit its predecessors, for as long as it is connected."""
        executor.machine.is_returning = (item := _get_ring_item(executor.identity)) in self._ring
        self._ring.add(item)

    def record_timeout(self, lease: ActiveLease, now: float) -> None:
        """Keep a sweep's audits off a blocked auditor. It may be only slow, so it gets more time.

        Until that has passed too, no process of the worker's own machine replaces it.
        """
        lease.has_timed_out = True
        deadline = lease.started_at + _BLOCKED_FACTOR * (now - lease.started_at)
        auditor = lease.executor.identity, lease.works[0].traits.decoder
        lease.sweep.audits.blocked_auditors.setdefault(auditor, deadline)

    def choose_auditor(
        self, window: Window, candidates: list[Executor], now: float
    ) -> Executor | None:
        """Return the first of `candidates` that has room for the audit now."""
        work = window.work
        if now < window.started_at + _PREFERENCE_TIMEOUT_S:  # Another one will have room sooner.
            candidates = [x for x in candidates if not _is_slow(x, now)] or candidates
        needs_host = bool(window.votes) or not any(x.machine.is_worker for x in candidates)
        for executor in candidates:
            machine = executor.machine
            allows_extra = machine.is_worker or needs_host
            is_deferrable = self._is_deferrable(window, executor)
            if is_deferrable and machine.load and now < executor.next_deferrable_time:
                continue
            if can_audit(executor, work, now) and _has_capacity(machine, window, allows_extra, now):
                if not (machine.is_worker or window.is_from_host):
                    is_due = _is_first_sample(window) or now >= executor.next_audit_time
                    window.is_host_check = is_due and not window.plan_lease
                    executor.next_audit_time = now + _HOST_AUDIT_INTERVAL_S
                    work.sweep.audits.host_capabilities.add(window.capability)
                return executor
        return None

    def record_lease(self, lease: ActiveLease, window: Window) -> None:
        """Count the new audit `lease` of `window` against `_MAX_DEFERRABLE_FRACTION`."""
        executor = lease.executor
        if executor.machine.load > lease.load and self._is_deferrable(window, executor):
            duration_s = lease.expected_seconds / executor.machine.core_count
            start_time = max(executor.next_deferrable_time, lease.started_at)
            executor.next_deferrable_time = start_time + duration_s / _MAX_DEFERRABLE_FRACTION

    def _is_deferrable(self, window: Window, executor: Executor) -> bool:
        """Return whether the worker of `window` is gone, and nothing waits for its audit yet."""
        work = window.work
        return (
            self._machines.find_executor(window.worker_id) is None
            and not (window.is_urgent or window.votes or window.host is None)
            and work not in executor.opened_works
            and work.find_pending_batch() is not None
        )

    def list_hosts(self, window: Window, now: float) -> list[Executor]:
        """Return the hosts that can give `window` a further vote, now or later.

        The hosts of one machine share their nodes, so a second one is a worker's last resort. So is
        a host with the hostname of a worker that has a result in `window`.
        """
        table, used_machines = self._machines, set(map(get_hostname, window.votes))
        hosts = self._filter_usable(window, (*table.hosts, *table.standby_hosts), now)
        if window.is_from_host:
            used_machines.add(get_hostname(window.worker_id))
        others = [x for x in hosts if get_hostname(x.identity) not in used_machines]
        used_machines.add(get_hostname(window.worker_id))
        others = [x for x in others if x.hostname not in used_machines] or others
        return others if others or window.is_from_host else hosts

    def has_other_machine(self, host: Executor) -> bool:
        """Return whether any connected machine is not that of `host`."""
        table = self._machines
        return any(x.info.machine != host.info.machine for x in table.by_host_id.values()) or any(
            get_hostname(worker_id) != host.hostname for worker_id in table.by_worker_id
        )

    def list_candidates(self, window: Window, now: float) -> list[Executor] | None:
        """Return the auditors in the order of preference, or None if no connected one can audit.

        A host decides a disagreement. If it has room, it also takes a sweep's first batch or run,
        and whatever no verified worker is near. Otherwise workers of another hostname come first.
        """
        hosts, capability = self.list_hosts(window, now), window.capability
        if hosts and window.votes and not window.is_unanimous:
            return hosts
        if window.is_from_host:
            return self._list_host_auditors(window, hosts, now)
        workers = self._list_near_workers(window, now)
        is_verified = self._trust.is_verified(window.worker_id, capability)
        trusted = [
            x for x in workers if is_verified or self._trust.is_verified(x.identity, capability)
        ]
        computing_hosts = [x for x in hosts if x.accepts_runs]
        if not trusted:
            first_hosts = computing_hosts or hosts
            if hosts and (window.votes or window.host is None):
                return first_hosts
        elif window.votes or window.host is None:
            return trusted + computing_hosts
        else:
            is_first = _is_first_sample(window)
            # A host is slower, since it must compile, so it takes none of a sweep's last audits.
            has_time = window.work.sweep.waiting or window.work.count_pending_batches()
            first_hosts = [x for x in hosts if is_first or (has_time and now >= x.next_audit_time)]
        if window.is_urgent:
            workers = trusted + workers
        elif now < window.started_at + _PREFERENCE_TIMEOUT_S:
            workers[1:] = [x for x in workers[1:] if _is_prepared(x, window)]
        candidates = first_hosts + sorted(workers + computing_hosts, key=lambda x: _is_slow(x, now))
        return candidates or self._list_last_candidates(window, now)

    def needs_second_auditor(self, window: Window, executor: Executor) -> bool:
        """Return whether a worker should repeat the search of `window` beside the host `executor`.

        A family waits for its search, and any other host's audit may verify both workers sooner.
        """
        has_search = window.plan_lease is not None and window.plan_lease.has_search
        return has_search and not (
            executor.machine.is_worker
            or window.is_from_host
            or window.votes
            or self._trust.is_verified(window.worker_id, window.capability)
        )

    def list_deciding_auditors(self, window: Window, now: float) -> list[Executor]:
        """Return the candidates of other machines whose agreement ends the round."""
        is_verified, capability = self._trust.is_verified, window.capability
        return [
            x
            for x in self.list_candidates(window, now) or ()
            if not is_same_machine(x.identity, window.worker_id)
            if window.is_from_host
            or not x.machine.is_worker
            or is_verified(window.worker_id, capability)
            or is_verified(x.identity, capability)
        ]

    def _list_host_auditors(
        self, window: Window, hosts: list[Executor], now: float
    ) -> list[Executor] | None:
        """Any other machine may repeat a host's results. Those that need not compile come first."""
        owner = self._machines.by_host_id.get(window.worker_id)

        def filter_remote(workers: list[Executor]) -> list[Executor]:
            return [x for x in workers if not owner or get_hostname(x.identity) != owner.hostname]

        workers = filter_remote(self._list_near_workers(window, now))
        candidates = workers + [x for x in hosts if x.accepts_runs]
        dependents = find_dependents(window)
        candidates.sort(key=lambda x: (x.identity not in dependents, not _is_prepared(x, window)))
        return (
            sorted(candidates, key=lambda x: _is_slow(x, now))
            or hosts
            or filter_remote(self._filter_usable(window, self._machines.by_worker_id.values(), now))
            or None
        )

    def _list_last_candidates(self, window: Window, now: float) -> list[Executor] | None:
        """This visits every machine, since a sample may miss the only independent one."""
        table, work = self._machines, window.work
        workers = self._filter_usable(window, table.by_worker_id.values(), now)
        separate = [x for x in workers if not is_same_machine(x.identity, window.worker_id)]
        if separate or window.host is None:  # A suspect worker's own machine clears nothing.
            return separate or None
        blocked = work.sweep.audits.blocked_auditors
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
            audits, auditor = work.sweep.audits, (executor.identity, work.traits.decoder)
            is_blocked = auditor in audits.blocked_auditors
            is_failing = is_lasting_span(audits.failure_spans.get(auditor, (0, 0)), now) or (
                restriction and restriction.has_lasting_failures(executor, now)
            )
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
        return sorted(
            executors,
            key=lambda x: (not x.has_programs(work), not x.machine.is_worker and x.machine.load),
        )

    def _needs_ring_audit(self, window: Window) -> bool:
        """An unverified worker's first plan connects it to other families, and so to a host."""
        lease = window.plan_lease
        if lease is None or self._trust.is_verified(window.worker_id, window.capability):
            return False
        leases = (x for x in lease.executor.machine.compilations if not x.assignment.is_audit)
        return lease is next(leases, None)

    def _list_near_workers(self, window: Window, now: float) -> list[Executor]:
        """Return workers of other hostnames: first the prepared ones, then the neighbors."""

        def list_usable(machines: Iterable[Machine]) -> list[Executor]:
            workers = (x for x in machines if not is_same_machine(x.worker_id or own_id, own_id))
            return self._filter_usable(window, workers, now)

        own_id, work, neighbors = window.worker_id, window.work, self._list_neighbors(window)
        peers = islice(work.family.machines, 0 if self._needs_ring_audit(window) else _PEER_COUNT)
        plan_auditor = self._machines.by_worker_id.get(work.plan_auditor_id or "")
        dependents = find_dependents(window)
        holders = [plan_auditor, *map(self._machines.by_worker_id.get, dependents)]
        holders += [x.machine for x in islice(work.executors, _PEER_COUNT)]
        workers = list_usable(dict.fromkeys(filter(None, [*neighbors, *peers, *holders])))
        prepared = [x for x in workers if _is_prepared(x, window)]
        others = [x for x in workers if x.machine in neighbors and x not in prepared]
        prepared.sort(key=lambda x: x.machine.estimate_backlog_s())
        prepared.sort(key=lambda x: (x.machine.load > 0, x.identity not in dependents))
        workers = prepared + others
        return sorted(workers, key=lambda x: _is_slow(x, now))

    def _list_neighbors(self, window: Window) -> list[Machine]:
        """Return the worker's successors of other hostnames, in the order for its sweep."""
        by_id, item = self._machines.by_worker_id, _get_ring_item(window.worker_id)
        ring = chain(self._ring.irange(item), self._ring.irange(None, item, (True, False)))
        neighbors = list[Machine]()
        for item in list(islice(ring, _MAX_RING_DISTANCE)):
            if (machine := by_id.get(item[1])) is None:
                self._ring.remove(item)
            elif not is_same_machine(item[1], window.worker_id):
                neighbors.append(machine)
                if len(neighbors) == _NEIGHBOR_COUNT:
                    break
        offset = xxhash.xxh3_64_intdigest(window.work.key.sweep_id.encode()) % (len(neighbors) or 1)
        neighbors = neighbors[offset:] + neighbors[:offset]
        if own_machine := by_id.get(window.worker_id):
            neighbors.sort(key=lambda x: _MAX_SIZE_RATIO * x.core_count < own_machine.core_count)
        return neighbors
