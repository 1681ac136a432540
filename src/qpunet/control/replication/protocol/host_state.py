"""The variables of one host that all its protocol roles share."""

import random
from collections.abc import Iterator, Mapping
from typing import Protocol

import msgspec

from qpunet.control.ledger.entries import Entry, Outcome
from qpunet.control.ledger.history import LabeledRecordId
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.records import Record, RecordId
from qpunet.control.replication.protocol.events import HostHealth
from qpunet.control.replication.protocol.instructions import PublishStatus
from qpunet.control.replication.protocol.messages import (
    LEADER_TIMEOUT_S,
    Admission,
    PromiseRequest,
    ReplicaReport,
    get_voter_names,
    is_majority,
)
from qpunet.control.replication.protocol.procedures import ProcedureGroup, ProcedureRunner
from qpunet.support.errors import UnavailableError
from qpunet.support.network.members import Member

STALLED_DISK = "the disk does not complete writes"
UNWRITABLE_DISK = "the disk is full or cannot be written"
_MAX_LAG_S = 10.0


class _StateView(Protocol):
    @property
    def position(self) -> Position: ...
    @property
    def members(self) -> dict[str, Member]: ...
    def has_request(self, request_id: str) -> bool: ...
    def count_buffered_specs(self) -> int: ...
    def estimate_sweep_bytes(self, entry: Entry, entry_bytes: int) -> int: ...


class ReplicaView(Protocol):
    """The part of `ledger.replica.Replica` that writes no file. Operations change the rest."""

    is_damaged: bool
    pending: list[Record]

    @property
    def state(self) -> _StateView: ...
    @property
    def head(self) -> RecordId: ...
    @property
    def term(self) -> Position: ...
    @property
    def promised_epoch(self) -> int: ...
    @property
    def is_intact(self) -> bool: ...
    @property
    def members(self) -> dict[str, Member]: ...
    @property
    def referenced_blobs(self) -> set[str]: ...
    @property
    def last_applied(self) -> LabeledRecordId: ...
    def is_in_history(self, record: LabeledRecordId) -> bool: ...
    def list_revoked_serials(self) -> frozenset[str]: ...
    def get_record(self, index: int) -> Record | None: ...
    def has_record(self, record_id: RecordId) -> bool: ...
    def read_page(self, previous: RecordId) -> list[Record] | None: ...
    def apply_through(self, index: int) -> dict[int, list[Outcome]]: ...


class BlobView(Protocol):
    """The digests of the synced blobs."""

    def __contains__(self, digest: str, /) -> bool: ...
    def __iter__(self) -> Iterator[str]: ...


class DiskProgress(msgspec.Struct, frozen=True):
    """The last record and the last promise that a host has synced."""

    head_position: Position
    promised_epoch: int


class HostSettings(msgspec.Struct, frozen=True):
    """The constants of one run of a host. `StorageSettings` describes the storage limits.

    Attributes:
        membership_index, membership_epoch: of a change that was durable before this host started.
        engine_version: goes into the first record of each term, and so precedes all scheduling.
        previous_progress: the last `HostState.progress` of the previous run, if that is known.
        may_lead_alone: if false, a ledger with one voter is an old disk. Up to version 0.4 a
            cluster grew from one voter.
        acknowledged_position: the last record that an earlier run is known to have synced.
    """

    member: Member
    membership_index: int
    min_free_bytes: int
    log_retention_s: float
    engine_version: int | None = None
    previous_progress: DiskProgress | None = None
    may_lead_alone: bool = True
    membership_epoch: int | None = None
    certificate_serial: str = ""
    acknowledged_position: Position = Position()


class HostState:
    """What a host knows of terms, epochs and its own admission. It holds no procedure.

    Attributes:
        generator: the only source of randomness.
        procedures: those that outlive a term.
        open_snapshot_count: the snapshots in installation, whose blobs are not yet known.
        trim_index: the log below it may be deleted.
        promise: the last request that this incarnation granted.
        has_current_disk: this incarnation began with all that the previous run had synced.
        demotion_deadline: the end of `ReplicaReport.is_demoted`.
        acknowledged_position: the last record that this host has synced while it counted.
        later_revocations: another host's position, and the certificates that its log revokes.
        is_missing_blobs: the last comparison found a blob missing. Otherwise any is on its way.
        rollback_reason: see `require_known_caller`.
    """

    def __init__(
        self,
        settings: HostSettings,
        replica: ReplicaView,
        blobs: BlobView,
        generator: random.Random,
        runner: ProcedureRunner,
    ) -> None:
        self.settings = settings
        self.member = settings.member
        self.replica = replica
        self.blobs = blobs
        self.generator = generator
        self.runner = runner
        self.procedures = ProcedureGroup(runner)
        self.health = HostHealth()
        self.open_snapshot_count = 0
        self.demotion_deadline = 0.0
        self.rollback_reason: str | None = None
        self.acknowledged_position = settings.acknowledged_position
        self.later_revocations: tuple[Position, frozenset[str]] = Position(), frozenset()
        self._previous_progress = settings.previous_progress
        self.start_incarnation()

    def create_token(self) -> str:
        """Return a unique string."""
        return f"{self.generator.getrandbits(64):016x}"

    def start_incarnation(self) -> None:
        """Forget everything that is not on the disk."""
        self.incarnation = self.create_token()
        self.trim_index = 0
        self.admission_position: Position | None = None
        self.is_admitted = False
        self.has_current_disk = False
        self.highest_term = Position()
        self.promise: PromiseRequest | None = None
        self.missing_blobs: set[str] = set()
        self.is_missing_blobs = False
        self.lost_blobs: set[str] = set()
        self._leader: Member | None = None
        self._leader_deadline = 0.0
        self._lag: tuple[int, float] | None = None
        """An applied index that is behind the leader's, and since when this host has known that."""

    def check_disk(self) -> None:
        """Set `has_current_disk` for the first incarnation. Any later one follows a fault."""
        previous, self._previous_progress = self._previous_progress, None
        self.has_current_disk = (
            previous is not None
            and self.replica.is_intact
            and self.replica.head.position >= previous.head_position
            and self.replica.promised_epoch >= previous.promised_epoch
        )

    @property
    def progress(self) -> DiskProgress | None:
        """What the disk holds, or None if it may lack something that this host acknowledged."""
        if not (self.is_admitted or self.has_current_disk):
            return None
        return DiskProgress(self.replica.head.position, self.replica.promised_epoch)

    def note_progress(self) -> None:
        """Update `acknowledged_position`. It stays while the disk may have lost records."""
        if (self.is_admitted or self.has_current_disk) and not self.replica.is_damaged:
            self.acknowledged_position = self.replica.head.position

    def require_usable_disk(self, reports: Mapping[str, ReplicaReport]) -> None:
        """Raise if this host's disk has stalled, unless no majority's `reports` are any better."""
        better_states = ("responsive", "slow") if self.health.is_write_overdue else ("responsive",)
        if self.health.disk_state == "stalled" and is_majority(
            self.replica.members,
            (
                name
                for name, report in reports.items()
                if name != self.member.name
                and report.disk_state in better_states
                and report.is_writable
                and (report.admission == "admitted" or report.has_current_disk)
            ),
        ):
            raise UnavailableError(STALLED_DISK)

    def require_known_caller(self, caller: Member) -> None:
        """Raise, and stop leading, if another host leads although this one is the only voter.

        `may_lead_alone` was then wrong, and this ledger may hold records that the cluster's lacks.
        """
        name = self.member.name
        if (
            caller.name != name
            and self.settings.may_lead_alone
            and get_voter_names(self.replica.members) == {name}
            and self.replica.is_intact
        ):
            self.rollback_reason = (
                f"the disk is rolled back: its only voter is {name}, but {caller.name} is a member "
                f"too; stop this host, move {name}/ out of its data directory and start it"
            )
            raise UnavailableError(self.rollback_reason)

    @property
    def term(self) -> Position:
        """The highest term that this host has seen. It refuses the leaders of lower ones."""
        return max(self.highest_term, self.replica.term)

    @property
    def promised_epoch(self) -> int:
        """The lowest epoch whose leaders this host accepts."""
        return max(self.replica.promised_epoch, self.highest_term.epoch)

    @property
    def epoch_failure(self) -> str | None:
        """Why the attempts before the promised epoch failed, until that epoch has a leader."""
        is_starting = self.promise and self.promise.epoch > self.term.epoch
        return self.promise.previous_failure if self.promise and is_starting else None

    def accepts_term(self, term: Position) -> bool:
        """Return whether this host follows the leader of `term`."""
        return term >= self.term and term.epoch >= self.promised_epoch

    def get_leader(self, now: float) -> Member | None:
        """Return the leader, or the coordinator of a new epoch, unless it timed out by `now`."""
        return self._leader if now < self._leader_deadline else None

    @property
    def leader(self) -> Member | None:
        """The result of `get_leader` at the time of the current events."""
        return self.get_leader(self.runner.now)

    def follow_leader(self, leader: Member | None, timeout_s: float = LEADER_TIMEOUT_S) -> None:
        """Treat `leader` as the leader for the next `timeout_s`."""
        previous = self.leader
        self._leader, self._leader_deadline = leader, self.runner.now + timeout_s
        if leader != previous:
            self.runner.emit(PublishStatus())

    def note_durable_index(self, durable_index: int) -> None:
        """Compare the leader's `durable_index` with this host's, for `is_stuck`."""
        index = self.replica.state.position.index
        if index >= durable_index:
            self._lag = None
        elif self._lag is None or self._lag[0] != index:
            self._lag = index, self.runner.now

    def is_stuck(self, now: float) -> bool:
        """Return whether this host has been behind its leader for seconds, and applied nothing."""
        index = self.replica.state.position.index
        return self._lag is not None and self._lag[0] == index and now - self._lag[1] > _MAX_LAG_S

    @property
    def admission(self) -> Admission:
        """Whether this host counts towards a majority."""
        if self.is_admitted and not self.replica.is_damaged:
            return "admitted"
        return "pending" if self.admission_position else "none"

    @property
    def has_blobs(self) -> bool:
        """Whether this host holds every blob that its records refer to."""
        return not self.missing_blobs and not self.open_snapshot_count

    @property
    def has_initial_ledger(self) -> bool:
        """Whether the last record is the one that created the cluster, which has no author."""
        if self.is_admitted or not self.replica.is_intact:
            return False
        record = self.replica.get_record(self.replica.head.position.index)
        return record is not None and not record.author

    def get_report(self) -> ReplicaReport:
        """Return this host's replication state."""
        if self.replica.is_damaged:
            raise UnavailableError(f"host {self.member.name} is loading its replica")
        return ReplicaReport(
            member=self.member,
            incarnation=self.incarnation,
            head=self.replica.head,
            term=self.term,
            promised_epoch=self.promised_epoch,
            admission=self.admission,
            is_intact=self.replica.is_intact,
            has_blobs=self.has_blobs,
            has_space=self.health.has_space,
            space=self.health.space,
            is_writable=self.health.is_writable,
            leader_name=leader.name if (leader := self.leader) else None,
            etcd=self.health.etcd,
            membership_index=0 if self.is_admitted else self.settings.membership_index,
            has_current_disk=self.has_current_disk,
            disk_state=self.health.disk_state,
            can_call_leader=self.health.unreachable_term != self.term,
            is_demoted=self.runner.now < self.demotion_deadline,
            has_initial_ledger=self.has_initial_ledger,
            membership_epoch=None if self.is_admitted else self.settings.membership_epoch,
            certificate_serial=self.settings.certificate_serial,
            last_applied=self.replica.last_applied,
            acknowledged_position=self.acknowledged_position,
        )
