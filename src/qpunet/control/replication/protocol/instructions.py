"""The state machine's output.

A `Notification` gets no answer. An `Operation` gets exactly one `OperationFinished` event, after
any delay. Operations run concurrently, and compare by identity.
"""

from typing import Any, Generic, TypeVar

import msgspec

from qpunet.control.ledger.records import Record, RecordId
from qpunet.control.replication.protocol.messages import StartEtcdRequest
from qpunet.support.network.members import Member
from qpunet.support.network.methods import Method

Result = TypeVar("Result")


class Notification(msgspec.Struct):
    """An instruction that takes effect at once and cannot fail."""


class Operation(msgspec.Struct, Generic[Result], eq=False):
    """An instruction that ends with a `Result` or with an exception."""


class EtcdOperation(Operation[Result]):
    """An operation on the etcd of the last `ConnectEtcd`."""


Instruction = Notification | Operation[Any]


class SetTimer(Notification):
    """Send `TimerExpired` at `deadline`. It replaces the previous timer."""

    deadline: float


class Respond(Notification):
    """Answer the `RequestReceived` with `request_id`. An exception as `response` is a failure."""

    request_id: int
    response: object


class PublishState(Notification):
    """The ledger state changed. With `is_reset`, subscribers must read all of it again."""

    is_reset: bool


class PublishStatus(Notification):
    """The leader or the admission changed."""


class RecordWriteFailure(Notification):
    """Report the disk as unwritable for a moment."""


class ReportDefect(Notification):
    """A procedure raised `error`, which no fault explains."""

    error: Exception


class DeleteSnapshot(Notification):
    """Delete the downloaded snapshot `name`, if it still exists."""

    name: str


class ConnectEtcd(Notification):
    """Send the following etcd operations to the members of `epoch` on `hosts`."""

    epoch: int
    hosts: list[Member]


class DisconnectEtcd(Notification):
    """Close the connection to etcd. Its open operations fail."""


class Call(Operation[Result]):
    """Call `method` on `peer` once."""

    peer: Member
    method: Method[Any, Result]
    request: object
    timeout_s: float


class OpenReplica(Operation[None]):
    """Load the replica from its file."""


class StoreRecords(Operation[None]):
    """Sync `records`, unless the replica has promised an epoch above `epoch`."""

    records: list[Record]
    epoch: int


class StorePromise(Operation[None]):
    """Sync the promise to refuse all epochs below `epoch`."""

    epoch: int


class MarkIntact(Operation[None]):
    """Sync the fact that the replica has caught up."""


class DownloadSnapshot(Operation[list[Record]]):
    """Copy the replica of `source` to the file `name`, and return its unapplied records."""

    source: Member
    name: str


class InstallSnapshot(Operation[None]):
    """Replace the replica with snapshot `name`, unless it has promised an epoch above `epoch`."""

    name: str
    epoch: int


class FetchBlobs(Operation[None]):
    """Sync the absent blobs of `digests`, from `first_source` or else from any member."""

    digests: set[str]
    first_source: Member | None


class RetainBlobs(Operation[None]):
    """Restart the retention time of `digests`, and forget those whose files are missing."""

    digests: set[str]


class ProbeDisk(Operation[None]):
    """Try a write, so that the next `HealthChanged` is current. It ends even if that stalls."""


class StartEtcd(Operation[None]):
    """Replace this host's etcd process with an empty member."""

    request: StartEtcdRequest


class WaitForEtcd(EtcdOperation[None]):
    """Wait until etcd has a quorum."""

    timeout_s: float


class ReadEtcdTail(EtcdOperation[list[Record]]):
    """Read etcd's records after `previous`."""

    previous: RecordId


class AppendToEtcd(EtcdOperation[None]):
    """Compare and swap etcd's head, from `previous` to `record`."""

    record: Record
    previous: RecordId


class MaintainEtcd(EtcdOperation[None]):
    """Trim etcd and replace its members for the leader. It fails once etcd is unusable."""
