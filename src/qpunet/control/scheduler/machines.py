"""What the leader knows about each machine: its executors, leases, load and open programs."""

from __future__ import annotations

import math
from collections import OrderedDict, defaultdict
from dataclasses import dataclass, field
from itertools import islice
from typing import TYPE_CHECKING, NamedTuple

from qpunet.control.scheduler.protocol import Assignment, LeaseKind, SessionOpened, format_host_id
from qpunet.control.scheduler.user_queue import SweepQueue, UserQueue
from qpunet.control.scheduler.work import LONG_BATCH_SECONDS, Family, Work, add_count
from qpunet.spec.plans import ConfigurationKey
from qpunet.support.leases.reports import ExecutorInfo, Prepared

if TYPE_CHECKING:
    from qpunet.control.scheduler.windows import Window

FULL_LOAD = 0.999
"""A load of 1, less any rounding error."""

_LEASES_PER_SLOT = 2
"""Bounds the plans that await their commits. Beyond it, a machine runs batches."""

_UNCOMMITTED_LEASES_PER_CORE = 2
"""Bounds the results that a host holds for a machine while the ledger is slow."""

_MAX_HELD_BATCH_COUNT = 256
"""Bounds the results that a host holds for one worker and configuration while audits are slow."""

_WAITING_COMPILATION_S = 5.0
"""A compilation without CPU time for this long waits for memory or disk space."""


class Task(NamedTuple):
    """What a policy proposes to lease. `audited_plan` is the plan lease that an audit repeats."""

    kind: LeaseKind
    works: tuple[Work, ...]
    indices: tuple[int, ...] = ()
    is_audit: bool = False
    audited_plan: Assignment | None = None


@dataclass(eq=False, slots=True)
class Executor:
    """An open session.

    Attributes:
        identity: the ID of its worker or of its host's agent, which outlives a session.
        hostname: that of its host.
        prepared: its open programs. Its machine holds them only while it `accepts_runs`, and
            unless they are only for audits.
        opened_works: those of `prepared`, and those that the leader has only stopped placing here.
        next_audit_time: when a host next takes an audit that a worker could run.
        next_deferrable_time: when it next takes an audit of a lost worker beside other leases.
        slow_until: before then it is the last choice for audits, since one was repeated elsewhere.
        failure_counts: by sweep ID, the works that have failed on it since its last result.
        suspended_until: by sweep ID, the time before which it starts no work of that sweep.
    """

    host: str
    session_id: int
    info: ExecutorInfo
    machine: Machine
    identity: str
    hostname: str
    accepts_compilations: bool = False
    accepts_runs: bool = False
    program_limit: float = math.inf
    leases: dict[int, ActiveLease] = field(default_factory=dict)
    prepared: dict[Work, Prepared] = field(default_factory=dict)
    opened_works: dict[Work, None] = field(default_factory=dict)
    compile_count: float = 0
    next_audit_time: float = -math.inf
    next_deferrable_time: float = -math.inf
    slow_until: float = -math.inf
    failure_counts: dict[str, int] = field(default_factory=dict)
    suspended_until: dict[str, float] = field(default_factory=dict)

    def end_suspensions(self) -> None:
        """Forget its failures, because it has been shown to work."""
        self.failure_counts.clear()
        self.suspended_until.clear()

    def record_programs(self, work: Work, prepared: Prepared | None) -> None:
        """Record that it has opened the programs of `work`, or with None that it has not."""
        self.prepared.pop(work, None)
        if prepared:
            work.executors = work.executors or {}
            self.prepared[work], self.opened_works[work], work.executors[self] = (
                prepared,
                None,
                None,
            )
        elif work in self.opened_works:
            del self.opened_works[work], work.executors[self]

    def has_programs(self, work: Work) -> bool:
        """Return whether it can run a batch of `work` without a compilation."""
        return work in self.opened_works or self.identity == work.plan_auditor_id

    def can_run(self, work: Work, now: float) -> bool:
        """Return whether nothing is known that keeps `work` from running here."""
        if now < self.suspended_until.get(work.key.sweep_id, now):
            return False
        if self.machine.blocked_decoders and work.user_decoder in self.machine.blocked_decoders:
            return False
        return work.restriction is None or work.restriction.allows(self, now)


@dataclass(eq=False, slots=True)
class ActiveLease:
    """A lease that runs, or whose results await their commits.

    Attributes:
        works: those of its members that the queue had at the start.
        member_load, member_bytes: what each running member takes of the machine.
        blocked_load: replaces `member_load` while its decoder is blocked or its compilation waits.
        max_resident_count: at most this many members hold `member_bytes` at once.
        expected_seconds: its estimated CPU time.
        user_count: the number of users at the start.
        slot_fraction: the part of a compile slot that a compilation takes.
        charged_seconds: what its user has been charged for it.
        is_claiming: whether its work is withheld from other leases.
        is_cached: it only opens programs that its machine has just compiled.
        is_adopted: it began under another leader, and its first usage is not charged again.
        decoding_start: when its current batches first had `decoded_shots`, and their sum then.
        projected_end: when they will end, at their rate of decoding since then.
        progressed_at, progressed_seconds: the time and `cpu_seconds` of its last progress.
        decoded_at: when `decoded_shots` last changed.
        windows: those that an audit repeats, or the one with a worker's plan.
        has_timed_out: it is an audit that another machine may now run too.
    """

    assignment: Assignment
    executor: Executor
    sweep: SweepQueue
    works: tuple[Work, ...]
    member_load: float
    member_bytes: int
    expected_seconds: float
    user_count: int
    started_at: float
    progressed_at: float
    slot_fraction: float = 1.0
    max_resident_count: int = 1
    running_count: int = 0
    cpu_seconds: float = 0.0
    charged_seconds: float = 0.0
    is_claiming: bool = True
    has_search: bool = False
    is_cached: bool = False
    is_adopted: bool = False
    has_failed: bool = False
    decoded_shots: tuple[tuple[ConfigurationKey, int], ...] = ()
    decoding_start: tuple[float, int] = (0.0, 0)
    projected_end: float = -math.inf
    decoded_at: float = -math.inf
    progressed_seconds: float = 0.0
    blocked_load: float = 0.0
    windows: dict[ConfigurationKey, Window] = field(default_factory=dict)
    has_timed_out: bool = False

    @property
    def load(self) -> float:
        return self.member_load * self.running_count

    @property
    def remaining_priority_seconds(self) -> float:
        return max(self.assignment.priority_seconds - self.cpu_seconds, 0.0)

    @property
    def is_compilation(self) -> bool:
        return not self.assignment.indices

    def is_waiting(self, now: float) -> bool:
        """Return whether it is a compilation that waits, as for memory or disk space."""
        is_idle = now > self.progressed_at + _WAITING_COMPILATION_S
        return is_idle and self.is_compilation and self.running_count > 0

    @property
    def is_long(self) -> bool:
        if self.assignment.indices and self.works[0].is_long:
            return True
        return max(self.expected_seconds, self.cpu_seconds) > LONG_BATCH_SECONDS * len(self.works)


@dataclass(eq=False, slots=True)
class Machine:
    """The executors that share cores, nodes and cached programs.

    Attributes:
        load: its running leases, as a fraction of what keeps its cores busy.
        uncommitted_counts: by user, its leases whose batches have ended, and await their commits.
        held: the works whose programs it has open for their remaining batches.
        families: those of which it holds or compiles any work, the oldest first.
        serial_family: the one that it finishes before another. See `serial_families`.
        reservations: the pending fractions of that one, and of any that it has opened to follow it.
        program_counts: the number of those works.
        program_limit: how many fit on its disk. Each of its executors opens them all.
        compilations: its plan and prepare leases.
        compile_count: the part of `compilations` that uses cores, each with its `slot_fraction`.
        urgent_count: its leases for sweeps that await a first result.
        has_run: whether it has ever had a lease of batches.
        has_window: whether this leader has seen any held batch or run of it.
        is_returning: its worker has had another session under this leader.
        is_hung: all of its leases have stalled, and none has made progress since.
        progressed_at: when any of its leases last made progress.
        blocked_decoders: each `Work.user_decoder` whose blocked leases would fill it.
    """

    name: str
    is_worker: bool
    core_count: int
    memory_bytes: int
    worker_id: str | None
    executors: list[Executor] = field(default_factory=list)
    slot_count: int = 0
    runner_count: int = 0
    load: float = 0.0
    used_bytes: int = 0
    uncommitted_counts: dict[UserQueue, int] = field(default_factory=dict)
    held: dict[Work, Prepared] = field(default_factory=dict)
    families: dict[UserQueue, dict[Family, None]] = field(default_factory=dict)
    serial_family: Family | None = None
    reservations: dict[Family, float] = field(default_factory=dict)
    program_counts: dict[UserQueue, int] = field(default_factory=dict)
    program_limit: float = math.inf
    compilations: dict[ActiveLease, None] = field(default_factory=dict)
    compile_count: float = 0
    urgent_count: int = 0
    has_run: bool = False
    has_window: bool = False
    is_returning: bool = False
    is_hung: bool = False
    progressed_at: float = -math.inf
    blocked_decoders: set[tuple[str, str | None]] = field(default_factory=set)
    next_priority_time: float = -math.inf
    next_overload_time: float = -math.inf
    overloaded_at: float = -math.inf

    @property
    def is_full(self) -> bool:
        return self.load > FULL_LOAD

    @property
    def has_free_slot(self) -> bool:
        """Whether it can start a compilation."""
        return (
            self.compile_count < self.slot_count
            and sum(x.slot_fraction for x in self.compilations) < _LEASES_PER_SLOT * self.slot_count
        )

    def accepts_leases(self, user: UserQueue) -> bool:
        """Return whether `user` has less than a share of the leases that may await commits."""
        max_count = _UNCOMMITTED_LEASES_PER_CORE * (self.core_count + len(self.executors))
        return self.uncommitted_counts.get(user, 0) * len(self.uncommitted_counts) < max_count

    def list_active_executors(self) -> list[Executor]:
        """Return the executors that accept leases, or all if none does."""
        if 0 < self.runner_count < len(self.executors):
            return [executor for executor in self.executors if executor.accepts_runs]
        return self.executors

    def can_run(self, work: Work, now: float) -> bool:
        """Return whether any of its active executors can run `work`."""
        for executor in self.list_active_executors():  # noqa: SIM110 (faster than a generator)
            if executor.can_run(work, now):
                return True
        return False

    def serves_others(self, user: UserQueue) -> bool:
        """Return whether it holds or compiles programs of any user but `user`."""
        return len(self.families) > (user in self.families)

    def has_disk_share(self, user: UserQueue) -> bool:
        """Return whether `user` holds less than a share of the programs that fit on its disk."""
        return self.program_counts.get(user, 0) * len(self.families) < self.program_limit

    def can_sample(self, work: Work) -> bool:
        """Return whether it holds `work`, and not too many of its results await audits."""
        counts = work.held_counts
        held_count = sum(counts.get(x.identity, 0) for x in self.executors) if counts else 0
        return work in self.held and held_count < _MAX_HELD_BATCH_COUNT

    def get_batch_load(self, work: Work) -> float:
        """Return what one batch of the held `work` adds to `load`."""
        return 1 / (self.held[work].target_count * self.runner_count)

    def list_leases(self) -> list[ActiveLease]:
        """Return the leases of all of its executors."""
        return [lease for executor in self.executors for lease in executor.leases.values()]

    def estimate_backlog_s(self) -> float:
        """Return how long its cores need for the rest of its leases."""
        leases = (lease for lease in self.list_leases() if lease.running_count)
        return sum(max(x.expected_seconds - x.cpu_seconds, 0.0) for x in leases) / self.core_count

    def update_capacity(self) -> None:
        """Recompute what depends on `executors`, and on the leases that they accept."""
        compilers = (executor for executor in self.executors if executor.accepts_compilations)
        self.slot_count = sum(executor.info.compile_slot_count for executor in compilers)
        self.program_limit = min((x.program_limit for x in self.executors), default=math.inf)
        self.runner_count = sum(executor.accepts_runs for executor in self.executors)
        for work in [*self.held, *(w for executor in self.executors for w in executor.prepared)]:
            self.update_held(work)

    def update_held(self, work: Work) -> None:
        """Make `held` agree with the executors about `work`."""
        was_held = self.held.pop(work, None) is not None
        for executor in self.executors:
            prepared = executor.prepared.get(work)
            if work.has_ended:
                executor.prepared.pop(work, None)
            elif executor.accepts_runs and prepared and not prepared.is_for_audit:
                self.held[work] = prepared
        if change := (work in self.held) - was_held:
            self.attach_work(work, change)

    def forget_programs(self, work: Work) -> None:
        """Stop holding `work`."""
        for executor in self.executors:
            executor.prepared.pop(work, None)
        self.update_held(work)

    def forget_family(self, family: Family) -> None:
        """Stop holding the works of `family`."""
        for work in family.works:
            self.forget_programs(work)

    def set_reservation(self, family: Family, fraction: float) -> None:
        """Change the item of `family` in `reservations`, and the sum of its user."""
        family.sweep.user.reserved_count += fraction - self.reservations.get(family, 0.0)
        self.reservations[family] = fraction
        if not fraction:
            del self.reservations[family]

    def attach_work(self, work: Work, change: int) -> None:
        """Add `change` to the reasons for which it is one of `work.machines`."""
        work.machines, work.family.machines = work.machines or {}, work.family.machines or {}
        if work.has_ended or not add_count(work.machines, self, change):
            return
        family, user, sign = work.family, work.sweep.user, 1 if change > 0 else -1
        if add_count(self.program_counts, user, sign):
            user.core_count += sign * self.core_count
        if add_count(family.machines, self, sign):
            family.core_count += sign * self.core_count
            family.sweep.update_family(family)
            if sign < 0:
                self.set_reservation(family, 0.0)
            if sign > 0:
                self.families.setdefault(user, {})[family] = None
            elif user in self.program_counts:
                del self.families[user][family]
            else:
                del self.families[user]


class MachineTable:
    """The connected machines, and the order in which they are offered work.

    Attributes:
        sessions: by host name and session ID.
        by_worker_id: the last reported of each worker's open sessions.
        by_host_id: the hosts' own executors, by `Executor.identity`.
        hosts: the machines that are no workers.
        standby_hosts: the hosts that do no computing. They are in no other index.
        changed: those that may get a lease because of a change of their own.
        idle, underloaded: those without a load, or with one below 1, after their last offer.
    """

    def __init__(self) -> None:
        self.sessions: dict[str, dict[int, Executor]] = defaultdict(dict)
        self.by_name: OrderedDict[str, Machine] = OrderedDict()
        self.by_worker_id: dict[str, Machine] = {}
        self.by_host_id: dict[str, Executor] = {}
        self.hosts: dict[Machine, None] = {}
        self.standby_hosts: dict[Machine, None] = {}
        self.core_count = 0
        self.changed: OrderedDict[Machine, None] = OrderedDict()
        self.idle: OrderedDict[Machine, None] = OrderedDict()
        self.underloaded: OrderedDict[Machine, None] = OrderedDict()
        self._worker_sessions = defaultdict[str, list[Machine]](list)
        """A host that was paused may report a worker's former session after its current one."""

    def add_executor(self, host: str, session_id: int, event: SessionOpened) -> Executor:
        """Add a session. A worker's is a machine of its own, whatever it claims."""
        info = event.info
        name = f"{host}/{session_id}" if event.is_worker or not info.is_computing else info.machine
        if (machine := self.by_name.get(name)) is None:
            machine = Machine(
                name,
                event.is_worker,
                info.core_count,
                info.memory_bytes,
                info.machine if event.is_worker else None,
            )
            if info.is_computing or machine.is_worker:
                self.by_name[name] = machine
                self.core_count += machine.core_count
            if machine.is_worker:
                self.by_worker_id[info.machine] = machine
                self._worker_sessions[info.machine].append(machine)
            else:
                (self.hosts if info.is_computing else self.standby_hosts)[machine] = None
        identity = machine.worker_id or format_host_id(info.machine, host, event.process_token)
        executor = Executor(host, session_id, info, machine, identity, event.hostname)
        machine.executors.append(executor)
        if not machine.is_worker:
            self.by_host_id[identity] = executor
        return executor

    def find_executor(self, identity: str) -> Executor | None:
        """Return the open session of a worker or a host."""
        machine = self.by_worker_id.get(identity)
        return machine.executors[0] if machine else self.by_host_id.get(identity)

    def remove_executor(self, executor: Executor) -> None:
        """Remove a session that has no lease, and its machine if that has no other."""
        machine = executor.machine
        machine.executors.remove(executor)
        for work in list(executor.opened_works):
            executor.record_programs(work, None)
        if self.by_host_id.get(executor.identity) is executor:
            del self.by_host_id[executor.identity]
        machine.update_capacity()
        if machine.executors:  # Its hosts may restart in turn, with another limit.
            machine.memory_bytes = machine.executors[0].info.memory_bytes
        else:
            if self.by_name.pop(machine.name, None):
                self.core_count -= machine.core_count
            if (worker_id := machine.worker_id) is not None:
                (sessions := self._worker_sessions[worker_id]).remove(machine)
                if sessions:
                    self.by_worker_id[worker_id] = sessions[-1]
                else:
                    del self.by_worker_id[worker_id], self._worker_sessions[worker_id]
            for index in (
                self.hosts,
                self.standby_hosts,
                self.changed,
                self.idle,
                self.underloaded,
            ):
                index.pop(machine, None)

    def list_inactive_hosts(self) -> list[Machine]:
        """Return the hosts that get no ordinary lease: those without cores, and drained ones."""
        return [*self.standby_hosts, *(host for host in self.hosts if not host.runner_count)]

    def wake_holders(self, work: Work) -> None:
        """Offer work to the machines of `work`, which has new pending batches."""
        self.changed.update(dict.fromkeys(work.machines))

    def requeue_machine(self, machine: Machine) -> None:
        """Put `machine` last in `idle` or `underloaded`, or in neither if it is full."""
        self.idle.pop(machine, None)
        self.underloaded.pop(machine, None)
        if not machine.is_full and (machine.runner_count or machine.slot_count):
            (self.underloaded if machine.load else self.idle)[machine] = None

    def list_idle(self, count: int) -> list[Machine]:
        """Return up to `count` machines that found no work, and have had no audit since."""
        return list(islice((machine for machine in self.idle if not machine.load), count))

    def sample_machines(self, count: int) -> list[Machine]:
        """Return up to `count` idle machines, as many underloaded ones, and as many in turn."""
        machines = list(islice(self.by_name.values(), count))
        for machine in machines:
            self.by_name.move_to_end(machine.name)
        return [*islice(self.idle, count), *islice(self.underloaded, count), *machines]
