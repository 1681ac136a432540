"""The scheduler and the real state machine, with simulated hosts that hold workers' results."""

from dataclasses import dataclass, field

from msgspec.structs import replace

from qpunet.control.ledger.entries import (
    CommitEstimateRun,
    CommitPlan,
    CommitResults,
    EndConfiguration,
    ReuseBatches,
    SuspectWorker,
)
from qpunet.control.ledger.reuse import find_batch
from qpunet.control.scheduler.fingerprints import compute_result_fingerprint
from qpunet.control.scheduler.held_results import mark_entry
from qpunet.control.scheduler.ledger_feed import LedgerFeed
from qpunet.control.scheduler.protocol import (
    PLAN_INDEX,
    AuditFinished,
    Fingerprint,
    HoldEnded,
    LeaseUsage,
    ResultCounts,
    ResultsHeld,
    SessionClosed,
    SessionOpened,
    ShotCost,
    Verified,
    format_executor_name,
    format_host_id,
)
from qpunet.control.scheduler.repetitions import Repetitions
from qpunet.control.scheduler.scheduler import Scheduler
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.estimates import RunResult
from qpunet.support.leases.reports import (
    Availability,
    ExecutorInfo,
    LeaseEnded,
    MemberFailed,
    Prepared,
    SearchFinished,
)
from tests.support.ledger_entries import (
    BATCH_SIZE,
    create_plan,
    create_result,
    create_sweep,
    get_key,
    wrap_results,
)

RATE = 1e-9


@dataclass
class Machine:
    """`fault` is added to each batch's errors, for the indices that `is_affected` accepts."""

    name: str
    host: str
    session_id: int
    decoders: frozenset
    audits_all: bool = False
    leases: list = field(default_factory=list)
    prepared: dict = field(default_factory=dict)
    capabilities: set = field(default_factory=set)
    fault: int = 0
    is_affected: object = lambda index: True
    plan: Fingerprint = Fingerprint("plan", "prediction")  # noqa: RUF009

    @property
    def is_worker(self):
        return self.name != self.host

    @property
    def identity(self):
        return self.name if self.is_worker else format_host_id(self.name, self.host, "")


class AuditedCluster:
    """Hosts named `host-N`, and workers. A correct batch has `get_error_count` errors.

    Attributes:
        audits: the auditor's name and the assignment of each finished audit.
        exclusions: by name, the reason. An excluded machine disconnects.
    """

    def __init__(self, ledger, worker_ids, host_count=2, decoder=None, has_host_cores=False):
        self.has_host_cores, self.get_error_count = has_host_cores, lambda *_: self.error_count
        self.ledger, self.now, self.error_count, self.decoder = ledger, 0.0, 0, decoder
        self.machines, self.holds, self.audits, self.exclusions = {}, {}, [], {}
        self.get_reuse_key, self.timeline, self.batch_seconds = str, None, 0.01
        self._start_times, self._hold_times = {}, {}
        self.hosts = [f"host-{index}" for index in range(host_count)]
        self.elect_leader()
        for name in (*self.hosts, *worker_ids):
            self.connect_machine(name)

    @property
    def state(self):
        return self.ledger.state

    def elect_leader(self):
        self.ledger.reload()
        state, self.now = self.state, self.now + 1
        self.scheduler = Scheduler(lambda *x: bool(find_batch(state, *x)), int(self.now) << 32)
        add_work = self.scheduler.add_work
        self.scheduler.add_work = lambda *x: add_work(*x[:3], self._adapt_traits(x[3]))
        self.feed = LedgerFeed(self.scheduler, state)
        self.repetitions = Repetitions(self.scheduler.audits, state)
        while self.feed.update_next():
            pass
        for machine in self.machines.values():
            self._describe_session(machine)
        for host, event, _ in list(self.holds.values()):
            event = replace(event, age_s=self.now - self._hold_times[event.hold_id])
            self.scheduler.handle_event(host, 0, event, self.now)
        self.schedule()

    def connect_machine(self, name, has_decoder=True, **options):
        session_id = len(self.machines) + int(1000 * self.now)
        host = name if name in self.hosts else self.hosts[len(self.machines) % len(self.hosts)]
        decoders = frozenset([self.decoder] * bool(self.decoder and has_decoder))
        self.machines[name] = machine = Machine(name, host, session_id, decoders, **options)
        self._describe_session(machine)
        self.now += 0.01
        self.schedule()
        return machine

    def disconnect_machine(self, name):
        machine = self.machines.pop(name)
        for lease in machine.leases:
            if lease.kind == "plan":
                self.holds.pop((lease.lease_id, lease.keys[0]), None)
        self._send(machine, SessionClosed())

    def remove_decoder_from_hosts(self):
        for name in self.hosts:
            self.disconnect_machine(name)
            self.connect_machine(name, has_decoder=False)

    def restart_host(self, host):
        """Lose what `host` holds. Its workers connect again, without their leases."""
        self.holds = {x: hold for x, hold in self.holds.items() if hold[0] != host}
        self.scheduler.remove_host(host)
        for machine in self.machines.values():
            if machine.host == host:
                machine.leases.clear()
                self._describe_session(machine)
        self.schedule()

    def submit_sweep(self, owner="ada", **options):
        sweep = replace(create_sweep(str(self.state.position), **options), owner=owner)
        self.ledger.apply(sweep)
        self.schedule()
        return get_key(sweep)

    def schedule(self):
        """Apply the leader's decisions, until it has no more."""
        while True:
            self.feed.handle_change(self.state.changed_keys)
            self.state.changed_keys.clear()
            assert not self.feed.failures
            self.scheduler.review_restrictions(may_gain_machines=True)
            decisions = self.repetitions.advance(self.now)
            self.scheduler.grant_leases(self.now)
            if decisions := decisions or self.repetitions.advance(self.now):
                self.ledger.apply(decisions[0])
            elif self.scheduler.verdicts:
                work, verdict = self.scheduler.verdicts.popitem()
                self.ledger.apply(EndConfiguration(work.key, *verdict))
            elif self.scheduler.grants:
                self._apply_grant(*self.scheduler.grants.popitem())
            else:
                return

    def list_leases(self, name):
        """Return the leases that `name` still has to compute."""
        leases = self.machines[name].leases if name in self.machines else []
        return [x for x in leases if (x.lease_id, x.keys[0]) not in self.holds]

    def run_until_idle(self, names=None, stop=lambda: False):
        """Finish the leases of `names`, or of all machines, in turn."""
        for _ in range(100_000):
            busy_names = [name for name in names or self.machines if self.list_leases(name)]
            if not busy_names or stop():
                return
            for name in busy_names:
                if self.list_leases(name) and not stop():
                    self.finish_lease(name)
        raise AssertionError("the leases never end")

    def advance_time(self, duration_s, get_usage=lambda second: (0.0, 0)):
        """`get_usage` returns the CPU time and decoded shots of each audit so far."""
        for second in range(0, duration_s, 5):
            self.now += 5
            cpu_seconds, shot_count = get_usage(second)
            for name, machine in self.machines.items():
                for lease in filter(lambda x: x.is_audit, self.list_leases(name)):
                    shots = ((lease.keys[0], shot_count),) * bool(shot_count)
                    self._send(machine, LeaseUsage(lease.lease_id, cpu_seconds, 1, (), shots))
            self.schedule()

    def fail_lease(self, name, cause, reason="a local defect", *details):
        machine, lease = self.machines[name], self.list_leases(name)[0]
        machine.leases.remove(lease)
        failures = [MemberFailed(lease.lease_id, x, cause, reason, *details) for x in lease.keys]
        self._send(machine, *failures, LeaseEnded(lease.lease_id))
        self.schedule()

    def finish_lease(self, name, offset=0):
        machine, lease, costs = self.machines[name], self.list_leases(name)[offset], []
        self.now += 0.1
        if lease.is_audit:
            self.audits.append((name, lease))
        for key in lease.keys:
            if self.state.get_phase(key) != lease.phase and not (lease.is_audit and lease.indices):
                continue
            if lease.kind == "plan":
                self._finish_plan(machine, lease, key)
            elif lease.kind == "reuse":
                self.ledger.apply(ReuseBatches(key, lease.indices))
            else:
                machine.prepared[key] = Prepared(key, lease.phase, 2)
                self._send(machine, machine.prepared[key])
                if lease.indices:
                    self._finish_batches(machine, lease, key)
                    costs.append(ShotCost(key, self.batch_seconds / BATCH_SIZE, 0))
        self._send(machine, LeaseUsage(lease.lease_id, self.batch_seconds, 0, tuple(costs)))
        if lease.kind != "plan" or (lease.lease_id, lease.keys[0]) not in self.holds:
            self._end_lease(machine, lease.lease_id)
        self.schedule()

    def report_search(self, name, content):
        self._send(self.machines[name], SearchFinished(self.list_leases(name)[0].lease_id, content))

    def get_counts(self, key):
        status = self.state.get_status(key)
        return status.state, status.committed_shots, self.state.get_totals(key).tally.errors

    def list_counts(self, key):
        return [self.get_counts(status.key) for status in self.state.list_statuses(key.sweep_id)]

    def get_wait_reason(self, key):
        self.schedule()
        return self.scheduler.get_status(self.now).wait_reasons.get(key)

    def list_auditors(self, kind="run"):
        return [name for name, lease in self.audits if lease.kind == kind]

    def _adapt_traits(self, traits):
        return traits._replace(decoder=self.decoder, family_key=self.timeline)

    def _send(self, machine, *events):
        self.feed.handle_change(self.state.changed_keys)
        for event in events:
            self.scheduler.handle_event(machine.host, machine.session_id, event, self.now)

    def _describe_session(self, machine):
        name, is_worker = machine.name, machine.is_worker
        is_computing = is_worker or self.has_host_cores
        info = ExecutorInfo(name, name, 1, 1, 1 << 30, machine.decoders, is_computing=is_computing)
        events = *machine.prepared.values(), Availability(True, True), *machine.leases
        events = Verified(frozenset(machine.capabilities)), *events
        self._send(machine, SessionOpened(info, is_worker, hostname=name), *events)
        for lease in machine.leases:
            if lease not in self.list_leases(name):
                self._send(machine, LeaseUsage(lease.lease_id, 0.01, 0))

    def _end_lease(self, machine, lease_id):
        machine.leases[:] = [lease for lease in machine.leases if lease.lease_id != lease_id]
        self._send(machine, LeaseEnded(lease_id))

    def _report_results(self, machine, lease, key, fingerprints, entries, counts=None):
        count = self.state.get_status(key).discard_count
        if lease.is_audit:
            self._send(machine, AuditFinished(lease.lease_id, key, count, fingerprints))
        elif machine.is_worker or self.scheduler.audits.is_host_audited(machine.host, self.now):
            hold_id, options = (lease.lease_id, key), (count, fingerprints, machine.audits_all)
            event = ResultsHeld(
                hold_id, machine.identity, lease.phase, *options, counts=counts or {}
            )
            event = replace(event, elapsed_s=self.now - self._start_times[lease.lease_id])
            self.holds[hold_id], self._hold_times[hold_id] = (
                (machine.host, event, entries),
                self.now,
            )
            self._send(machine, event)
        else:
            self._commit_entries(entries)

    def _release_hold(self, event, entries, release):
        if event.is_plan:
            self._commit_entries([replace(entries[0], is_self_audited=release.is_self_audited)])
        else:
            self._commit_entries([mark_entry(entry, event, release) for entry in entries])

    def _commit_entries(self, entries):
        is_plan = isinstance(entries[0], CommitPlan)
        self.ledger.apply(entries[0] if is_plan else CommitResults(entries))

    def _finish_plan(self, machine, lease, key):
        plan = create_plan(key, reuse_key=self.get_reuse_key(key)).plan
        serialized_plan = "/".join(machine.plan).encode()
        plan = replace(plan, serialized_plan=serialized_plan, timeline_digest=self.timeline)
        plan = replace(plan, engine_version=ENGINE_VERSION)
        if not self.state.get_plan(key):
            fingerprints = {PLAN_INDEX: machine.plan}
            self._report_results(machine, lease, key, fingerprints, [CommitPlan(key, plan)])

    def _finish_batches(self, machine, lease, key):
        results = {i: self._compute_result(machine, lease, key, i) for i in lease.indices}
        fingerprints = {i: compute_result_fingerprint(results[i]) for i in results}
        entries = [
            wrap_results(key, {index: result})
            if lease.phase == "sample"
            else CommitEstimateRun(key, self.state.get_estimate(key).runs_key, index, result)
            for index, result in results.items()
        ]
        counts = {
            i: ResultCounts(x.shot_count, x.tally.errors)
            if lease.phase == "sample"
            else ResultCounts(rate=x.rate)
            for i, x in results.items()
        }
        self._report_results(machine, lease, key, fingerprints, entries, counts)

    def _compute_result(self, machine, lease, key, index):
        fault = machine.fault * machine.is_affected(index)
        if lease.phase == "estimate":
            return RunResult(RATE * 2.0**fault, 0, 0, 1)
        shot_count = self.state.get_status(key).get_shot_count(index)
        errors = self.get_error_count(key, index) + fault
        return create_result(None, index, shot_count=shot_count, errors=errors)

    def _apply_grant(self, host, grant):
        sessions = {x.session_id: x for x in self.machines.values() if x.host == host}
        for session_id, assignment in grant.assignments:
            if session_id in sessions:
                sessions[session_id].leases.append(assignment)
                self._start_times[assignment.lease_id] = self.now
        for session_id, lease_id in grant.revocations:
            if machine := sessions.get(session_id):
                machine.leases[:] = [x for x in machine.leases if x.lease_id != lease_id]
        for machine in sessions.values() if grant.withdraws_trust else ():
            machine.capabilities.clear()
        for session_id, capability in grant.verifications:
            if machine := sessions.get(session_id):
                machine.capabilities.add(capability)
        for worker_id in grant.suspect_ids:
            self.ledger.apply(SuspectWorker(worker_id))
        releases = {release.hold_id: release for release in grant.releases}
        for hold_id in [*grant.discards, *releases]:
            if hold := self.holds.pop(hold_id, None):
                _, event, entries = hold
                if hold_id not in grant.discards:
                    self._release_hold(event, entries, releases[hold_id])
                self.feed.handle_change(self.state.changed_keys)
                self.scheduler.handle_event(host, 0, HoldEnded(hold_id), self.now)
                if (
                    event.is_plan
                    and (name := format_executor_name(event.worker_id)) in self.machines
                ):
                    self._end_lease(self.machines[name], hold_id[0])
        exclusions = {format_executor_name(x): reason for x, reason in grant.exclusions.items()}
        self.exclusions |= exclusions
        for name in exclusions.keys() & {machine.name for machine in sessions.values()}:
            self.disconnect_machine(name)
