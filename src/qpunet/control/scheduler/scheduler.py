"""The leader's scheduler: events in, leases out. It has no I/O and reads no clock."""

import math
from collections.abc import Callable

from qpunet.control.scheduler.audits import AuditTable
from qpunet.control.scheduler.batch_policy import IsReusable
from qpunet.control.scheduler.capacity import CapacityEstimate
from qpunet.control.scheduler.failures import Restriction, Verdict, get_retry_delay
from qpunet.control.scheduler.grants import Granter
from qpunet.control.scheduler.lease_table import LeaseTable
from qpunet.control.scheduler.machines import ActiveLease, Executor, Machine, MachineTable, Task
from qpunet.control.scheduler.placement import Placement
from qpunet.control.scheduler.protocol import (
    Assignment,
    AuditFinished,
    Event,
    HoldEnded,
    LeaseEvent,
    LeaseUsage,
    PlanStarted,
    ResultsHeld,
    SessionOpened,
    Verified,
)
from qpunet.control.scheduler.searches import SearchTable
from qpunet.control.scheduler.status import SchedulerStatus
from qpunet.control.scheduler.stragglers import get_first_index, has_stalled, is_straggler
from qpunet.control.scheduler.windows import WindowTable
from qpunet.control.scheduler.work import Work, WorkTraits, add_count
from qpunet.control.scheduler.work_queue import WorkQueue
from qpunet.spec.plans import ConfigurationKey, Phase
from qpunet.spec.states import SupersessionCause
from qpunet.support.leases.reports import (
    Availability,
    MemberFailed,
    Prepared,
    Released,
    SearchFinished,
)

_RECENT_USAGE_DECAY_S = 60.0
_STRAGGLER_EXCLUSION_S = 10.0
_SEARCH_COPY_COUNT = 5
"""This many hosts keep every search result, for the next leader."""

_DECODER_VERSION_TIMEOUT_S = 30.0
"""How long a plan waits for its decoder's version while machines have another one."""

_TOLERATED_FAILURE_COUNT = 3
"""After more consecutive failures in a sweep, an executor leaves it to others for a time."""

_MAX_HOST_SUSPENSION_S = 8.0

_MAX_BACKLOG_FOR_PROGRESS = 32
"""While more machines await an offer, a lease's progress earns its machine none."""

_QUEUE_SUM_AGE_S_PER_WORK = 2e-4
"""Summing the queue visits every configuration, so the sum is kept for this long for each."""


class Scheduler:
    """Leases the work in `queue`, which the caller keeps equal to the ledger.

    Every `now` is a monotonic time in seconds.

    Args:
        is_reusable: returns whether the ledger already has the result of a configuration's batch.
        first_lease_id: far from the IDs of any other leader, and unknown to workers.

    Attributes:
        grants: by host, what `grant_leases` has decided. The caller sends and removes them.
        verdicts: the works that must end. The caller commits and removes them.
        supersessions: the same for works whose plan no machine can continue.
    """

    def __init__(
        self, is_reusable: IsReusable = lambda key, batch: False, first_lease_id: int = 0
    ) -> None:
        queue = self.queue = WorkQueue()
        searches = self.searches = SearchTable()
        machines = self._machines = MachineTable()
        self._leases = LeaseTable(queue, machines, searches)
        placement = self._placement = Placement(queue, searches, is_reusable)
        self._lifetime = placement.lifetime
        self._granter = Granter(queue, machines, searches, self._leases, placement, first_lease_id)
        windows = WindowTable(queue, machines, seed=first_lease_id)
        self.audits = AuditTable(windows, machines, self._granter, self._reject_result)
        self.grants = self._granter.grants
        self.capacity = CapacityEstimate()
        self.wake_holders = machines.wake_holders
        self.verdicts: dict[Work, Verdict] = {}
        self.supersessions: dict[Work, SupersessionCause] = {}
        self._sessions = machines.sessions
        self._restrictions: dict[Work, Restriction] = {}
        self._decayed_at = self._queue_summed_at = -math.inf
        self._queued_seconds = 0.0

    @property
    def core_count(self) -> int:
        """The stated cores of the connected machines."""
        return self._machines.core_count

    @property
    def has_auditor(self) -> bool:
        """Whether results are audited, since a worker or a second machine is connected."""
        host_machines = {executor.info.machine for executor in self._machines.by_host_id.values()}
        return len(host_machines) > 1 or bool(self._machines.by_worker_id)

    @property
    def has_changes(self) -> bool:
        """Whether a grant is unsent, or a machine may get one because of a change."""
        return bool(self.grants or self._machines.changed)

    def grant_leases(self, now: float, has_time: Callable[[], bool] = lambda: True) -> None:
        """Add to `grants` while `has_time`. Audits come first, since results wait for them."""
        self.grant_audits(now)
        self._granter.grant_leases(has_time)

    def grant_audits(self, now: float) -> None:
        """Add only audits to `grants`. That needs every session, but not their leases."""
        self._placement.now = now
        self.audits.lease_audits(now)

    def add_work(
        self, key: ConfigurationKey, shot_count: int, phase: Phase, traits: WorkTraits
    ) -> Work:
        """Add a configuration to its sweep. It replaces any work with the same `key`."""
        previous = self.queue.works.get(key)
        work = self.queue.add_work(key, shot_count, phase, traits)
        if previous:
            self.remove_work(previous)
        if traits.decoder:
            self._restrict_work(work).decoder = traits.decoder
        return work

    def remove_work(self, work: Work) -> None:
        """Remove a work that has ended. The hosts cancel its leases."""
        self.audits.remove_work(work)
        machines = dict(work.machines)
        for machine, count in machines.items():
            machine.attach_work(work, -count)
        self.queue.remove_work(work)
        self._restrictions.pop(work, None)
        for executor in list(work.executors):
            executor.record_programs(work, None)
        for machine in machines:
            machine.update_held(work)

    def set_plan(
        self,
        work: Work,
        batch_size: int,
        shot_seconds: float,
        timeline: str | None = None,
        reuse_key: str | None = None,
        decoder_version: str | None = None,
    ) -> None:
        """Record the committed plan of `work`, and open its programs where it was compiled."""
        self.audits.remove_work(work)  # Any other plan comes too late.
        self.queue.set_plan(work, batch_size, shot_seconds, reuse_key)
        work.timeline = timeline
        if work.former_family and work.former_family.works:  # It would share no timeline otherwise.
            self.queue.move_work(work, work.former_family)
        if work.restriction:
            work.restriction.decoder_version = decoder_version
        if work.traits.plan_key:
            self.searches.plan_sources[work.traits.plan_key] = work.key
        for lease in [x for machine in work.machines for x in machine.compilations]:
            is_planner = lease.works[0] is work and not lease.assignment.is_audit
            if is_planner and lease.executor.can_run(work, math.inf):
                task, is_urgent = Task("prepare", (work,)), lease.assignment.is_urgent
                self._granter.add_lease(lease.executor, task, is_urgent).is_cached = True

    def add_search_result(self, search_key: str, content: bytes, host: str | None = None) -> None:
        """Let the configurations that have a confirmed search go on. `host` has `content`."""
        if search_key not in self.searches.results:
            self.searches.results[search_key] = content
            self._leases.end_search(search_key)
            for name in set(sorted(self._sessions)[:_SEARCH_COPY_COUNT]) - {host}:
                self.grants[name].search_results[search_key] = content

    def remove_host(self, host: str) -> None:
        """Close the sessions of `host`, and forget the results that it holds."""
        for executor in self._sessions.pop(host, {}).values():
            self._close_session(executor)
        self.audits.remove_host(host)
        self.grants.pop(host, None)

    def handle_event(self, host: str, session_id: int, event: Event, now: float) -> None:
        """Apply an event of `host`, or of one of its sessions."""
        if isinstance(event, ResultsHeld):
            self.audits.add_hold(host, event, self.queue.works.get(event.key), now)
        elif isinstance(event, HoldEnded):
            self.audits.end_hold(event.hold_id)
        elif isinstance(event, SessionOpened):
            executor = self._machines.add_executor(host, session_id, event)
            self._sessions[host][session_id] = executor
            self._lifetime.record_arrival(executor.machine, now)
            self.audits.add_executor(executor)
        else:
            self._handle_session_event(self._sessions[host], session_id, event, now)

    def _handle_session_event(
        self, sessions: dict[int, Executor], session_id: int, event: Event, now: float
    ) -> None:
        executor = sessions[session_id]
        machine, changed = executor.machine, self._machines.changed
        load = machine.load
        if isinstance(event, LeaseEvent):
            if lease := executor.leases.get(event.lease_id):
                self._handle_lease_event(lease, event, now)
        elif isinstance(event, Prepared | Released):
            if work := self.queue.works.get(event.key):
                executor.record_programs(work, None)
                is_usable = work.batch_size and machine.can_run(work, now)
                if isinstance(event, Prepared) and event.phase == work.phase and is_usable:
                    executor.record_programs(work, event)
                machine.update_held(work)
                if isinstance(event, Released) and not machine.has_disk_share(work.sweep.user):
                    machine.forget_programs(work)  # Its other hosts would have it opened again.
        elif isinstance(event, Availability):
            executor.accepts_runs = event.accepts_runs and executor.info.is_computing
            executor.accepts_compilations = event.accepts_compilations and executor.accepts_runs
            executor.program_limit = event.program_limit
            machine.update_capacity()
        elif isinstance(event, Verified):
            self.audits.restore_trust(executor.identity, event.capabilities)
        elif isinstance(event, Assignment):
            self._adopt_lease(executor, event, now)
        else:
            self._close_session(sessions.pop(session_id))
        is_progress = isinstance(event, LeaseUsage) and machine.load == load
        if machine.executors and not (is_progress and len(changed) > _MAX_BACKLOG_FOR_PROGRESS):
            changed[machine] = None

    def charge_replay(self, user_name: str, seconds: float, now: float) -> float:
        """Charge a replay, and return for how long the user's next one must wait."""
        return self.queue.charge_replay(user_name, seconds, self._machines.core_count, now)

    def count_sessions(self, host: str) -> int:
        """Return the number of the open sessions of `host`."""
        return len(self._sessions.get(host, ()))

    def has_executor(self, host: str) -> bool:
        """Return whether `host` has stated its own cores, memory and decoders."""
        return any(not x.machine.is_worker for x in self._sessions.get(host, {}).values())

    def review_restrictions(self, may_gain_machines: bool, membership_index: int = -1) -> None:
        """Find the works that no machine can run. Without `may_gain_machines`, they end.

        Those that were requested by `membership_index` wait for a former host's successor instead.
        """
        machines, hosts = self._machines.by_name.values(), self._machines.hosts
        self.queue.wait_reasons = (
            self._leases.blocked.describe_waits() | self.audits.describe_waits()
        )
        runnable: dict[object, bool] = {}
        for work, restriction in self._restrictions.items():
            if restriction.is_retrying:
                self.queue.wait_reasons[work.key] = f"retrying after failures: {restriction.reason}"
            restriction.expire_failures(self._placement.now)
            has_failures = restriction.failures or restriction.unchecked_count or restriction.claims
            if hosts and not (has_failures or restriction.decoder_version):
                continue
            self._review_failures(work, restriction)
            if restriction.needs_host or restriction.verdict:
                continue
            decoder = restriction.decoder, restriction.decoder_version
            needs = decoder, restriction.memory_bytes, *restriction.failures
            if needs not in runnable:
                runnable[needs] = restriction.has_machine(hosts) or restriction.has_machine(
                    machines
                )
            if runnable[needs]:
                restriction.version_missing_since = None
                active_machines = (machine for machine in machines if machine.runner_count)
                if restriction.host_reason and not restriction.has_machine(active_machines):
                    remedy = "; a drained or starting host has not tried it"
                    self.queue.wait_reasons[work.key] = restriction.describe_wait(machines) + remedy
                continue
            reason = restriction.describe_wait((*machines, *self._machines.standby_hosts))
            self.queue.wait_reasons[work.key] = reason
            if any(restriction.has_other_version(x) for m in machines for x in m.executors):
                self._await_plan_machine(work, restriction, SupersessionCause.DECODER_CHANGED)
            elif restriction.has_other_model():
                self._await_plan_machine(work, restriction, SupersessionCause.PLAN_UNUSABLE)
            elif hosts and not may_gain_machines and restriction.host_reason:
                if work.request_index <= membership_index:
                    continue
                lacks_decoder = restriction.decoder and not restriction.memory_bytes
                # Only a failed estimate can be requested again, after the installation.
                is_refused = lacks_decoder and work.phase == "sample"
                self.verdicts[work] = Verdict(
                    "refused" if is_refused else "failed", restriction.host_reason
                )

    def _await_plan_machine(
        self, work: Work, restriction: Restriction, cause: SupersessionCause
    ) -> None:
        if restriction.version_missing_since is None:
            restriction.version_missing_since = self._placement.now
        if self._placement.now > restriction.version_missing_since + _DECODER_VERSION_TIMEOUT_S:
            self.supersessions[work] = cause

    def decay_recent_usage(self, now: float) -> None:
        """Age the status's `recent_cpu_seconds` and `capacity`. Call it about every second."""
        machines = self._machines.by_name.values()
        self.capacity.record_period(machines, self._leases.productive_seconds, now)
        self._leases.productive_seconds = 0.0
        factor = math.exp((self._decayed_at - now) / _RECENT_USAGE_DECAY_S)
        self._decayed_at = now
        for user in self._leases.recent_cpu_seconds:
            self._leases.recent_cpu_seconds[user] *= factor

    def get_status(self, now: float) -> SchedulerStatus:
        """Return the users' CPU time under this leader, and what is leased."""
        leases = self._leases
        if now >= self._queue_summed_at + _QUEUE_SUM_AGE_S_PER_WORK * len(self.queue.works):
            self._queue_summed_at = now
            self._queued_seconds = self.queue.estimate_pending_seconds()
        uncommitted_shots: dict[ConfigurationKey, int] = {}
        for lease in leases.decoding:
            for key, count in lease.decoded_shots if lease.is_claiming else ():
                uncommitted_shots[key] = uncommitted_shots.get(key, 0) + count
        return SchedulerStatus(
            dict(leases.cpu_seconds),
            {name: count for name, count in leases.batch_counts.items() if count},
            frozenset(lease.works[0].key for lease in leases.compilations),
            uncommitted_shots,
            dict(leases.recent_cpu_seconds),
            self._queued_seconds,
            self.queue.wait_reasons,
            self._describe_missing_machines(),
            frozenset(self.queue.list_waiting_sweep_ids()),
            dict(self.audits.windows.held_shots),
        )

    def _describe_missing_machines(self) -> str | None:
        machines = self._machines.by_name.values()
        if any(machine.runner_count for machine in machines):
            return None
        if machines:
            return "waiting for a machine: every one that computes is drained or starting"
        return "waiting for a worker: no connected machine computes"

    def _close_session(self, executor: Executor) -> None:
        while executor.leases:  # The end of a plan lease may revoke an audit of this executor.
            self._remove_lease(lease := next(iter(executor.leases.values())))
            for work in lease.works:
                self.queue.record_loss(work, lease.assignment.indices, self._placement.now)
        self._machines.remove_executor(executor)
        self._lifetime.record_departure(executor.machine)

    def _remove_lease(self, lease: ActiveLease) -> None:
        self.audits.remove_lease(lease)
        self._leases.remove_lease(lease)

    def _adopt_lease(self, executor: Executor, assignment: Assignment, now: float) -> None:
        if assignment.is_audit:  # Its windows have ended with the previous stream.
            self.grants[executor.host].revocations.append(
                (executor.session_id, assignment.lease_id)
            )
            return
        works = tuple(
            work
            for work in map(self.queue.works.get, assignment.keys)
            if work and work.phase == assignment.phase
        )
        if works:
            lease = self._leases.add_lease(executor, assignment, works, now)
            lease.is_adopted = True

    def _handle_lease_event(self, lease: ActiveLease, event: LeaseEvent, now: float) -> None:
        if isinstance(event, LeaseUsage):
            self._leases.record_usage(lease, event, now)
            if lease.running_count and is_straggler(lease, self._machines, now):
                self._repeat_lease(lease, now)
            if lease.running_count and has_stalled(lease, now):
                self._release_stalled_programs(lease, now)
        elif isinstance(event, PlanStarted):
            if not (lease.works[0].has_ended or lease.works[0].batch_size):
                self.audits.windows.open_plan_window(lease, now)
        elif isinstance(event, SearchFinished):
            search_key = lease.assignment.search_key
            if search_key and self.audits.confirm_search(lease, event.content):
                self.add_search_result(search_key, event.content)
        elif isinstance(event, AuditFinished):
            self.audits.record_result(lease, event)
        elif isinstance(event, MemberFailed):
            lease.has_failed = True
            if lease.assignment.is_audit:
                self.audits.record_failure(lease, event, now)
            elif (work := self.queue.works.get(event.key)) and work in lease.works:
                self._handle_failure(lease.executor, work, event, now)
        else:
            self._remove_lease(lease)
            if lease.assignment.is_audit:
                return
            if lease.has_failed:
                self._isolate_orphans(lease)
            elif lease.cpu_seconds or not lease.executor.info.is_computing:
                self._record_success(lease)

    def _record_success(self, lease: ActiveLease) -> None:
        if lease.is_compilation and not lease.works[0].has_ended:
            self._leases.record_compilation(lease)
        if lease.assignment.kind == "prepare":
            return
        if lease.assignment.kind == "run":
            lease.executor.end_suspensions()
        for work in lease.works:
            if work.restriction:
                work.restriction.record_success(lease.executor)

    def _restrict_work(self, work: Work) -> Restriction:
        work.restriction = self._restrictions.setdefault(work, Restriction())
        return work.restriction

    def _review_failures(self, work: Work, restriction: Restriction) -> None:
        """Adopt a verdict, or ask a host for one, even a host that does not compute."""
        table = self._machines
        hosts = [*table.hosts, *table.standby_hosts]
        if hosts:
            restriction.review_claims(table.by_worker_id.values(), hosts)
        restriction.update_needs_host(table.by_name.values(), hosts)
        if restriction.verdict:
            self.verdicts[work] = restriction.verdict
            for executor, _ in restriction.claims:
                executor.end_suspensions()
        active_hosts = (host for host in table.hosts if host.runner_count)
        if not restriction.needs_host or work.machines or restriction.has_machine(active_hosts):
            return
        task = Task("plan", (work,))
        if work.batch_size:
            if (index := work.find_pending_batch()) is None:
                return
            task = Task("run", (work,), (index,))
        for host in table.list_inactive_hosts():
            is_busy = any(not lease.assignment.is_audit for lease in host.list_leases())
            for executor in () if is_busy else host.executors:
                if restriction.allows(executor, self._placement.now):
                    self._granter.add_lease(executor, task)
                    return

    def _reject_result(
        self, machine: Machine, work: Work, reason: str, is_plan: bool, is_final: bool
    ) -> None:
        """A worker whose plan no audit has confirmed may still run the batches of a host's."""
        if is_final:
            self._restrict_work(work).verdict = Verdict("failed", reason)
        if is_plan:
            self._restrict_work(work).provisional_executors.update(machine.executors)
        failure = MemberFailed(0, work.key, "failed", reason)
        for executor in machine.executors:
            self._handle_failure(executor, work, failure, self._placement.now)
        for lease in machine.list_leases():
            lease.has_failed |= work in lease.works
        if not work.machines:
            self.queue.move_work(work)

    def _handle_failure(
        self, executor: Executor, work: Work, failure: MemberFailed, now: float
    ) -> None:
        restriction, machine = self._restrict_work(work), executor.machine
        is_first = restriction.reason is None
        if failure.cause in ("failed", "unsupported") and not failure.required_memory_bytes:
            self.searches.plan_sources.pop(work.traits.plan_key or "", None)
        restriction.record_failure(executor, failure, now)
        self._review_failures(work, restriction)
        for holder in list(work.machines):
            if not holder.can_run(work, now if holder is machine else math.inf):
                holder.forget_programs(work)
        has_others = len(self._machines.by_name) > 1 or len(machine.executors) > 1
        if is_first and has_others and failure.cause in ("failed", "transient"):
            self._suspend_executor(executor, work.key.sweep_id, now)

    def _suspend_executor(self, executor: Executor, sweep_id: str, now: float) -> None:
        """An executor that fails at once is always idle, and would get most of the sweep."""
        is_worker = executor.machine.is_worker
        if is_worker or now >= executor.suspended_until.get(sweep_id, now):
            add_count(executor.failure_counts, sweep_id, 1)
            if (excess_count := executor.failure_counts[sweep_id] - _TOLERATED_FAILURE_COUNT) > 0:
                max_delay_s = math.inf if is_worker else _MAX_HOST_SUSPENSION_S
                delay_s = min(get_retry_delay(excess_count), max_delay_s)
                executor.suspended_until[sweep_id] = now + delay_s

    def _repeat_lease(self, lease: ActiveLease, now: float) -> None:
        """Make the work of `lease` pending again, for an idle machine if there is one."""
        own_machine = lease.executor.machine
        for work in lease.works:
            if work.has_ended:
                continue
            restriction = self._restrict_work(work)
            for executor in own_machine.executors:
                restriction.exclusions[executor] = now + _STRAGGLER_EXCLUSION_S
            restriction.repeated_indices.add(get_first_index(lease))
            is_last = not work.count_pending_batches()
            for machine in list(work.machines):
                if machine is own_machine or (is_last and machine.load and self._machines.idle):
                    machine.forget_programs(work)
        self._leases.release_work(lease)
        work = lease.works[0]
        family = work.former_family or work.family
        self._isolate_orphans(lease)
        if not work.batch_size and work.family is not family:
            work.former_family = family

    def _release_stalled_programs(self, lease: ActiveLease, now: float) -> None:
        """If all leases of a machine have stalled, let others run the works that it only holds.

        Those that have not begun count as stalled, if none has progressed since `lease` did.
        """
        machine = lease.executor.machine
        has_stopped = machine.progressed_at <= lease.progressed_at
        leases = (x for x in machine.list_leases() if x.cpu_seconds or not has_stopped)
        if all(has_stalled(x, now) for x in leases):
            machine.is_hung = True
            for work in list(machine.held):
                machine.forget_programs(work)

    def _isolate_orphans(self, lease: ActiveLease) -> None:
        """A work that the machines of its family cannot run must be offered to the others."""
        for work in lease.works:
            if not work.has_ended and not work.machines:
                self.queue.move_work(work)
