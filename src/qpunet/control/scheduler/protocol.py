"""The messages between a host's gateway and the leader's scheduler.

A gateway numbers its updates. After any failed call it starts a new stream with its whole state,
so a lost message, a restarted host and a new leader need no code of their own.
"""

import math
import sys
from typing import Literal, NamedTuple

import msgspec

from qpunet.control.ledger.model import Position
from qpunet.spec.plans import ConfigurationKey, Phase
from qpunet.support.leases.reports import (
    Availability,
    ExecutorInfo,
    LeaseEnded,
    MemberFailed,
    Prepared,
    Released,
    SearchFinished,
)
from qpunet.support.network.methods import Method

HOST_TIMEOUT_S = 3.0
"""The time without an update after which the leader takes back the leases of a host's sessions."""

SHOTS_PER_RUN = 32_768
"""An estimate's run is scheduled as a batch of this size, which has about its cost."""

LeaseKind = Literal["plan", "prepare", "run", "reuse"]

PLAN_INDEX = -1
"""Stands for a plan among the indices of batches."""

HoldId = tuple[int, ConfigurationKey]
"""The ID of a lease, and the member whose results its host holds."""

_HOST_ID_PREFIX = "host/"
"""No hostname has a slash."""


Capability = tuple[str, str | None]
"""What a worker shows by passing an audit: `plan` or a phase, and any optional decoder."""


class Fingerprint(NamedTuple):
    """What an audit compares.

    Attributes:
        exact_digest: of the values that every correct machine reproduces.
        prediction_digest: of those that a correct machine may not reproduce: a plan's values that
            depend on the processor or on Stim's build, and the counts of a decoder plug-in.
    """

    exact_digest: str
    prediction_digest: str = ""


class ResultCounts(NamedTuple):
    """What makes a result an outlier: the counts of a batch, or the `rate` of a run."""

    shot_count: int = 0
    errors: int = 0
    discards: int = 0
    rate: float = 0.0


def format_host_id(machine: str, host: str, process_token: str) -> str:
    """Return the ID of a host's agent. Like a worker's, it starts with its machine and a colon."""
    return f"{_HOST_ID_PREFIX}{machine}:{host}:{process_token}"


def is_host_id(executor_id: str) -> bool:
    """Return whether `executor_id` is from `format_host_id`, and not a worker's."""
    return executor_id.startswith(_HOST_ID_PREFIX)


def get_hostname(worker_id: str) -> str:
    """Return the part of a worker's ID that names its machine."""
    return worker_id.partition(":")[0]


def is_same_machine(first_id: str, second_id: str) -> bool:
    """Return whether two workers' IDs have one hostname."""
    return get_hostname(first_id) == get_hostname(second_id)


def format_executor_name(executor_id: str) -> str:
    """Return a host's name or a worker's ID, for a reason."""
    return executor_id.split(":")[-2] if is_host_id(executor_id) else executor_id


class Empty(msgspec.Struct):
    """A request or response without contents."""


class _Event(msgspec.Struct, frozen=True, tag=True, array_like=True, gc=False):
    pass


class Assignment(_Event, frozen=True):
    """A lease without the data that the gateway adds from its replica.

    A new stream lists the current ones as events.

    Attributes:
        indices: the batches to sample or to reuse, or the runs of an estimate.
        search_key: names the search of a plan lease.
        plan_source: a configuration whose serialized plan replaces that search.
        is_audit: it repeats results that a host holds, and commits nothing.
        priority_seconds: the CPU time for which it preempts the other work of its machine.
    """

    lease_id: int
    kind: LeaseKind
    phase: Phase
    keys: tuple[ConfigurationKey, ...]
    indices: tuple[int, ...] = ()
    is_urgent: bool = False
    thread_count: int = 1
    search_key: str | None = None
    plan_source: ConfigurationKey | None = None
    is_audit: bool = False
    priority_seconds: float = 0.0


class SessionOpened(_Event, frozen=True):
    """The first event of a session.

    Attributes:
        process_token: of the host's agent. See `format_host_id`.
        hostname: that of the host.
    """

    info: ExecutorInfo
    is_worker: bool
    process_token: str = ""
    hostname: str = ""


class SessionClosed(_Event, frozen=True):
    """The last event of a session."""


class ShotCost(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The CPU time of a shot of `key` if it ran alone, and the part of it on link nodes.

    Attributes:
        result_bytes: about the size of a batch's result in the ledger.
    """

    key: ConfigurationKey
    seconds: float
    link_seconds: float
    result_bytes: int = 0


class LeaseUsage(_Event, frozen=True):
    """The current state of a lease. `LeaseEnded` follows once its results are committed.

    Attributes:
        cpu_seconds: the total so far.
        running_count: the members that still use cores.
        costs: of the members that have finished since the last event.
    """

    lease_id: int
    cpu_seconds: float
    running_count: int
    costs: tuple[ShotCost, ...] = ()
    decoded_shots: tuple[tuple[ConfigurationKey, int], ...] = ()


class PlanStarted(_Event, frozen=True):
    """An executor has begun a plan lease, which an audit can repeat at the same time."""

    lease_id: int


class Verified(_Event, frozen=True):
    """A former leader has verified the session's worker for `capabilities`."""

    capabilities: frozenset[Capability]


class AuditFinished(_Event, frozen=True):
    """The results of one member of an audit, by index. `discard_count` identifies its plan."""

    lease_id: int
    key: ConfigurationKey
    discard_count: int
    fingerprints: dict[int, Fingerprint]


class ResultsHeld(_Event, frozen=True):
    """The host holds results. It belongs to no session, and a new stream repeats it.

    Attributes:
        worker_id: the ID of the worker or of the host that has computed them.
        discard_count: identifies the plan of batches or runs.
        fingerprints: by index, in the order of their computation.
        audits_all: the worker's file asks for an audit of every result.
        reported_at: the host's monotonic time of the last of them. Leases end in another order.
        conflicting_indices: the results that differ from committed ones.
        is_released: the host is committing them.
        counts: by index.
        elapsed_s: from the start of their lease until the host held them, if that is known.
        age_s: for how long the host had held them when it told this leader.
    """

    hold_id: HoldId
    worker_id: str
    phase: Phase
    discard_count: int
    fingerprints: dict[int, Fingerprint]
    audits_all: bool = False
    reported_at: float = 0.0
    conflicting_indices: tuple[int, ...] = ()
    is_released: bool = False
    counts: dict[int, ResultCounts] = {}
    elapsed_s: float = math.inf
    age_s: float = 0.0

    @property
    def key(self) -> ConfigurationKey:
        return self.hold_id[1]

    @property
    def is_plan(self) -> bool:
        return PLAN_INDEX in self.fingerprints


class HoldEnded(_Event, frozen=True):
    """The host has committed or dropped the results of a `ResultsHeld`."""

    hold_id: HoldId


class Release(NamedTuple):
    """Lets a host commit a hold.

    Attributes:
        is_self_audited: only the worker's machine repeated some of its window.
        audited_indices: those of its window that another machine has reproduced.
        is_contested: a worker differs from the host that computed it, and no machine can decide.
    """

    hold_id: HoldId
    is_self_audited: bool = False
    audited_indices: tuple[int, ...] = ()
    is_contested: bool = False


LeaseEvent = LeaseUsage | MemberFailed | PlanStarted | SearchFinished | AuditFinished | LeaseEnded
Event = (
    SessionOpened
    | SessionClosed
    | Availability
    | Prepared
    | Released
    | Assignment
    | Verified
    | LeaseEvent
    | ResultsHeld
    | HoldEnded
)


class HostUpdate(msgspec.Struct, frozen=True, array_like=True):
    """What has changed in a host's sessions.

    Attributes:
        sequence_number: 0 starts the stream `stream_id`, which replaces the host's previous one.
        events: each with the ID of its session.
        search_results: the confirmed ones, by search key.
        is_partial: more of the stream's initial state follows. The first update has every session.
    """

    host: str
    stream_id: int
    sequence_number: int
    events: list[tuple[int, Event]]
    search_results: dict[str, bytes] = {}
    is_partial: bool = False


class Grant(msgspec.Struct, array_like=True):
    """The reply to a `HostUpdate`.

    Attributes:
        assignments: each with the ID of its session.
        revocations: the IDs of sessions, and of their leases to cancel.
        search_results: by search key. They include those that `assignments` can use.
        position: the ledger position that the host needs for `assignments`.
        releases, discards: the decisions on the host's holds.
        exclusions: by worker ID, why that worker may not compute any more.
        suspect_ids: the workers for a `SuspectWorker`. Every host appends it, so that it outlives
            this leader.
        withdraws_trust: every earlier item of `verifications` is void.
        verifications: the IDs of sessions, each with what its worker is now verified for.
        worker_limit: beyond this many workers, the host leaves others to the other hosts.
        audits_host: whether the host holds its own results too. None keeps the last value.
    """

    assignments: list[tuple[int, Assignment]] = []
    revocations: list[tuple[int, int]] = []
    search_results: dict[str, bytes] = {}
    position: Position = Position()
    releases: list[Release] = []
    discards: list[HoldId] = []
    exclusions: dict[str, str] = {}
    suspect_ids: list[str] = []
    withdraws_trust: bool = False
    verifications: list[tuple[int, Capability]] = []
    worker_limit: int = sys.maxsize
    audits_host: bool | None = None


class ReplayCharge(msgspec.Struct, frozen=True):
    """A replay for `user` has occupied a core of a computing host for `seconds`."""

    user: str
    seconds: float


class ReplayDelay(msgspec.Struct, frozen=True):
    """The time until that user's replays are within a share again."""

    delay_s: float


CHARGE_REPLAY = Method("charge_replay", ReplayCharge, ReplayDelay)
UPDATE = Method("update_sessions", HostUpdate, Grant)
WAKE = Method("wake", Empty, Empty)
"""Asks a host for an update now, because the leader has a grant for it."""
