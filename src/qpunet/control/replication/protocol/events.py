"""The state machine's input."""

from types import NoneType
from typing import Any

import msgspec

from qpunet.control.ledger.entries import Entry
from qpunet.control.ledger.model import Position
from qpunet.control.replication.protocol.instructions import Operation
from qpunet.control.replication.protocol.messages import (
    AppendResponse,
    DiskSpace,
    DiskState,
    EtcdReport,
    ReplicaReport,
)
from qpunet.support.network.members import Member
from qpunet.support.network.methods import Method


class HostHealth(msgspec.Struct, frozen=True):
    """What the driver observes of the host's resources.

    Attributes:
        is_revoked: a peer has refused this host's certificate.
        join_refusal: why the cluster refuses this host as a member.
        unreachable_term: the term whose leader has not answered this host's calls for seconds.
        is_write_overdue: a write has been open for longer than any slow disk needs.
    """

    etcd: EtcdReport = EtcdReport(None, "")
    has_space: bool = True
    is_writable: bool = True
    is_revoked: bool = False
    join_refusal: str | None = None
    disk_state: DiskState = "responsive"
    unreachable_term: Position | None = None
    is_write_overdue: bool = False
    space: DiskSpace = DiskSpace()


class Started(msgspec.Struct):
    """The replica is open and the host accepts connections, so elections may begin."""


class Stopped(msgspec.Struct):
    """The host shuts down."""


class TimerExpired(msgspec.Struct):
    """The deadline of the last `SetTimer` has passed."""


class RequestReceived(msgspec.Struct):
    """A call of `method`."""

    request_id: int
    method: Method[Any, Any]
    request: object


class OperationFinished(msgspec.Struct):
    """The end of `operation`. An exception as `result` is a failure."""

    operation: Operation[Any]
    result: object


class HealthChanged(msgspec.Struct):
    """The host's resources are now as in `health`."""

    health: HostHealth


class LeaderStopped(msgspec.Struct):
    """The machine of `leader` refused a connection, so an election need not wait for a timeout."""

    leader: Member


class BlobsScanned(msgspec.Struct):
    """The blob store has checked its files. The driver sends it periodically."""


Event = (
    Started
    | Stopped
    | TimerExpired
    | RequestReceived
    | OperationFinished
    | HealthChanged
    | LeaderStopped
    | BlobsScanned
)


class ProposeRequest(msgspec.Struct, frozen=True):
    """A valid `entry`, decoded from `entry_json`, whose blobs are on host `origin`."""

    origin: Member
    entry: Entry
    entry_json: bytes


# The host's own requests, which no socket serves.
OPEN = Method("local.open", NoneType, NoneType)
COPY_INITIAL_LEDGER = Method("local.copy_initial_ledger", ReplicaReport, NoneType)
PROPOSE = Method("local.propose", ProposeRequest, AppendResponse)
CONFIRM_WITH_PEERS = Method("local.confirm_with_peers", NoneType, Position)
FORCE_RECOVERY = Method("local.force_recovery", float, NoneType)
