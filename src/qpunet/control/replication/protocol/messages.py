"""The messages and timeouts of ledger replication. Timeouts affect progress, never correctness."""

import sys
from collections.abc import Container, Iterable, Mapping
from types import NoneType
from typing import Literal

import msgspec

from qpunet.control.ledger.entries import Outcome
from qpunet.control.ledger.history import LabeledRecordId
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.records import Record, RecordId
from qpunet.support.network.members import Member
from qpunet.support.network.methods import Method
from qpunet.support.network.transfer import Chunk

HEARTBEAT_INTERVAL_S = 0.25
LEADER_TIMEOUT_S = 1.25
"""Time without a request after which a follower considers its leader lost."""
ETCD_TIMEOUT_S = 2.0
"""Time without an answer after which etcd is replaced. Its own election takes 0.6 to 1.2 s."""
POLL_TIMEOUT_S = 0.5
RETRY_DELAY_S = 0.05
_MIN_BYTES_PER_S = 2e6

MIN_VOTER_COUNT = 2
"""No change of members starts or ends with fewer, so no disk image is a majority by itself."""

RECOVERY_EPOCH_GAP = 10**6
"""The least that a recovery or a restore adds to the epoch. No absent host has counted so many."""

MemberAction = Literal["join", "drain", "resume", "remove"]
Admission = Literal["none", "pending", "admitted"]
"""A host that starts may have an old or empty disk, so it counts towards no majority. It becomes
`pending` once it is told a position that covers everything that it may have acknowledged before,
and `admitted` once it has synced that position."""
DiskState = Literal["responsive", "slow", "stalled"]
"""A `stalled` disk has had a write open for seconds. A `slow` one has lately needed a second."""


def list_voters(members: Mapping[str, Member]) -> list[Member]:
    """Return the members that count towards a majority."""
    return [member for member in members.values() if member.is_voter]


def get_voter_names(members: Mapping[str, Member]) -> set[str]:
    """Return the names of `list_voters(members)`."""
    return {name for name, member in members.items() if member.is_voter}


def get_majority_size(members: Mapping[str, Member]) -> int:
    """Return the smallest number of voters that is more than half of them."""
    return len(list_voters(members)) // 2 + 1


def is_majority(members: Mapping[str, Member], names: Iterable[str]) -> bool:
    """Return whether the hosts `names` include more than half of the voters."""
    voter_names = get_voter_names(members)
    return len(voter_names.intersection(names)) > len(voter_names) // 2


class EtcdReport(msgspec.Struct, frozen=True, array_like=True):
    """A host's etcd member.

    Attributes:
        epoch: the epoch of the running process, or None if none runs.
        start_token: permits one start. An empty member must never reuse an earlier one's ID.
        minor_version: of the program, or 0 until it has been started.
        failure: why it has lately failed to start, repeatedly.
    """

    epoch: int | None
    start_token: str
    minor_version: int = 0
    failure: str | None = None


class DiskSpace(msgspec.Struct, frozen=True, array_like=True):
    """A host's `DiskMonitor.free_bytes` and `device_id`, and its `DiskReserve.is_complete`."""

    free_bytes: int = sys.maxsize
    device_id: int = 0
    has_reserve: bool = True


class ReplicaReport(msgspec.Struct, frozen=True, array_like=True):
    """A host's replication state.

    Attributes:
        incarnation: random, and new whenever the host opens its replica.
        head: its last synced record.
        term: the highest term that it has seen.
        is_intact: its replica is not empty or half filled, though it may be old.
        has_blobs: it holds every blob that its records refer to.
        leader_name: the leader, or coordinator of a new epoch, that it has heard from lately.
        membership_index, membership_epoch: of a change of members that it knows to be durable,
            even if its replica is older. Up to version 0.5, hosts stored no epoch.
        has_current_disk: it restarted, but its high-water mark proves that its disk lost nothing.
        can_call_leader: false once its calls to the leader of `term` have failed for seconds.
        is_demoted: its last epochs or terms failed, so other candidates stand first.
        has_initial_ledger: it holds the ledger with which the cluster was created, and no more.
        certificate_serial: tells it from a former member of the same name and address.
        acknowledged_position: the last record that it knows that it once synced.
    """

    member: Member
    incarnation: str
    head: RecordId
    term: Position
    promised_epoch: int
    admission: Admission
    is_intact: bool
    has_blobs: bool
    has_space: bool
    is_writable: bool
    leader_name: str | None
    etcd: EtcdReport
    membership_index: int = 0
    has_current_disk: bool = False
    disk_state: DiskState = "responsive"
    can_call_leader: bool = True
    is_demoted: bool = False
    has_initial_ledger: bool = False
    membership_epoch: int | None = None
    certificate_serial: str = ""
    last_applied: LabeledRecordId = LabeledRecordId()
    acknowledged_position: Position = Position()
    space: DiskSpace = DiskSpace()

    def knows_later_members(self, head: Position) -> bool:
        """Return whether a log that ends at `head` predates the change at `membership_index`."""
        return is_before_change(head, self.membership_epoch, self.membership_index)

    def is_from_member(self, member: Member, revoked_serials: Container[str]) -> bool:
        """Return whether `member` itself wrote this report, and no other host of its name."""
        return member.is_same_host(self.member) and self.certificate_serial not in revoked_serials


def is_before_change(position: Position, change_epoch: int | None, change_index: int) -> bool:
    """Compare `position` with that of a change. Without an epoch, they must be of one history."""
    epoch = position.epoch if change_epoch is None else change_epoch
    return position < Position(epoch, change_index)


class LogSummary(msgspec.Struct, frozen=True):
    """The members at the end of a log, and whether its history has each record of the request."""

    members: dict[str, Member]
    revoked_serials: frozenset[str]
    inclusions: list[bool]


def find_highest_report(reports: Iterable[ReplicaReport]) -> ReplicaReport:
    """Return the report whose last record has the highest position."""
    return max(reports, key=lambda report: report.head.position)


class SyncRequest(msgspec.Struct, frozen=True, array_like=True):
    """The leader's heartbeat, with the `records` that follow `previous` in its log.

    Attributes:
        trim_index: no host needs the records below it.
        admission: an incarnation, and the position that it must sync to be admitted.
    """

    term: Position
    leader: Member
    previous: RecordId
    records: list[Record]
    durable_index: int
    trim_index: int
    admission: tuple[str, Position] | None

    @property
    def transfer_timeout_s(self) -> float:
        """The part of a call's timeout that allows for the size of `records`."""
        return sum(len(record.payload) for record in self.records) / _MIN_BYTES_PER_S


class PromiseRequest(msgspec.Struct, frozen=True):
    """Asks a host to refuse all epochs below `epoch`.

    Attributes:
        attempt: unique to one attempt.
        previous_failure: why earlier attempts failed, for the hosts' status.
    """

    epoch: int
    coordinator: Member
    attempt: str
    previous_failure: str | None = None


class PromiseResponse(msgspec.Struct, frozen=True, array_like=True):
    """`report` is None while the host is still syncing the promise."""

    report: ReplicaReport | None


class StartEtcdRequest(msgspec.Struct, frozen=True):
    """Starts an empty etcd member, an initial one of `epoch` or one that was added later."""

    epoch: int
    start_token: str
    peer_urls: dict[str, str]
    is_initial_member: bool = msgspec.field(name="is_founder")  # The name in protocol qpunet/2.


class LogPage(msgspec.Struct, frozen=True):
    """`records` is None if the requested record is not in the log."""

    records: list[Record] | None
    head: RecordId
    durable_index: int


class ChunkRequest(msgspec.Struct, frozen=True):
    """Asks for part of a blob, by digest, or of a snapshot, by ID."""

    kind: Literal["blob", "snapshot"]
    name: str
    offset: int


class FetchRequest(msgspec.Struct, frozen=True):
    """Asks a host to copy blobs from `source`. `checksums` has their files' checksums by digest."""

    source: Member
    checksums: dict[str, int | None]


class SnapshotRequest(msgspec.Struct, frozen=True):
    """With a `receiver`, the snapshot may omit the rows in that host's file `manifest_name`.

    Attributes:
        max_bytes: a larger snapshot is refused, because the receiver has no space for it.
    """

    receiver: Member | None = None
    manifest_name: str = ""
    max_bytes: int = sys.maxsize


class SpaceRequest(msgspec.Struct, frozen=True):
    """Asks whether each host can store `byte_count` more. The stored sweep `sweep_id` passes."""

    sweep_id: str | None = None
    byte_count: int = 0


class AppendRequest(msgspec.Struct, frozen=True, array_like=True):
    """An entry as JSON, from a host that holds the entry's blobs."""

    origin: Member
    entry_json: bytes


class AppendResponse(msgspec.Struct, frozen=True, array_like=True):
    """An entry's outcome, and a majority-durable position that includes it."""

    outcome: Outcome
    position: Position


class Contact(msgspec.Struct, frozen=True, array_like=True):
    """The leader's view of a host.

    Attributes:
        silence_s: the time since its last answer, or since the start of the term.
        admission: None until it has answered in this term.
    """

    silence_s: float
    admission: Admission | None


class MemberChange(msgspec.Struct, frozen=True):
    """A change to the membership. For any `action` but `join`, only `member.name` is used.

    Attributes:
        request_id: only one change with this ID takes effect.
        certificate_serial: of a joining host, so that even an early removal revokes it.
        requires_declaration: the join is refused unless `member` is already a member.
    """

    action: MemberAction
    member: Member
    request_id: str | None = None
    certificate_serial: str | None = None
    requires_declaration: bool = False


REPORT = Method("ledger.report", NoneType, ReplicaReport)
PING = Method("ledger.ping", bytes, NoneType)
LIST_MEMBERS = Method("ledger.list_members", NoneType, dict[str, Member])
SUMMARIZE_LOG = Method("ledger.summarize_log", list[LabeledRecordId], LogSummary)
SYNC = Method("ledger.sync", SyncRequest, ReplicaReport)
PROMISE = Method("ledger.promise", PromiseRequest, PromiseResponse)
START_ETCD = Method("ledger.start_etcd", StartEtcdRequest, NoneType)
READ_LOG = Method("ledger.read_log", RecordId, LogPage)
CREATE_SNAPSHOT = Method("ledger.create_snapshot", SnapshotRequest, str)
MEASURE_REPLICA = Method("ledger.measure_replica", NoneType, int)
READ_CHUNK = Method("ledger.read_chunk", ChunkRequest, Chunk)
FETCH_BLOBS = Method("ledger.fetch_blobs", FetchRequest, NoneType)

# Served by the leader.
APPEND = Method("ledger.append", AppendRequest, AppendResponse)
REQUIRE_SPACE = Method("ledger.require_space", SpaceRequest, NoneType)
CONFIRM_POSITION = Method("ledger.confirm_position", NoneType, Position)
LIST_CONTACTS = Method("ledger.list_contacts", NoneType, dict[str, Contact])
LEADER_CHANGE_MEMBER = Method("ledger.leader_change_member", MemberChange, Outcome)

# Served by every host, for the operator's commands and for joining hosts.
CHANGE_MEMBER = Method("ledger.change_member", MemberChange, Outcome)
RELEASE_RESERVE = Method("ledger.release_reserve", NoneType, NoneType)
RETAIN_BLOBS = Method("ledger.retain_blobs", NoneType, NoneType)
SYNCHRONIZE = Method("ledger.synchronize", NoneType, Position)
RECOVER = Method("ledger.recover", NoneType, Position)
