"""The variables of one term that the leader and its links to the followers share."""

import logging
from typing import NamedTuple

from qpunet.control.ledger.model import Position
from qpunet.control.ledger.records import RecordId
from qpunet.control.replication.protocol.host_state import HostState
from qpunet.control.replication.protocol.messages import SyncRequest
from qpunet.control.replication.protocol.procedures import ProcedureGroup, Signal

_UNPACED_HOST_COUNT = 9
_PACING_PER_HOST_S = 0.0006

_logger = logging.getLogger(__name__)


class LeaderProgress(NamedTuple):
    """The leader's state when it sends a request. A change is a reason for another request."""

    head: RecordId
    announced_index: int
    round_number: int


class Term:
    """The leadership of `host` that began with the record at `position`.

    Attributes:
        procedures: those that end with the term.
        round_number: raised for each confirmation. An answer to a request that was sent afterwards
            proves that the follower had accepted no later term or epoch by then.
        announced_index: the last durable index that was a reason to call the followers.
        work_available: notified when `get_progress` changes.
        progressed: notified when a round or a record completes, or the term ends.
        count_requested: notified when `is_count_due` is set.
    """

    def __init__(self, host: HostState, position: Position) -> None:
        self.host = host
        self.position = position
        self.incarnation = host.incarnation
        self.procedures = ProcedureGroup(host.runner)
        self.follower_count = self.round_number = self.announced_index = 0
        self.has_ended = self.is_count_due = False
        self.work_available = Signal()
        self.progressed = Signal()
        self.count_requested = Signal()
        self.ended = Signal()

    @property
    def is_current(self) -> bool:
        """Whether this host itself still accepts this leadership."""
        return (
            not self.has_ended
            and self.host.accepts_term(self.position)
            and self.host.incarnation == self.incarnation
            and not self.host.replica.is_damaged
        )

    @property
    def is_established(self) -> bool:
        """Whether the term's first record is durable, and with it every earlier commit."""
        return self.is_current and self.host.replica.state.position >= self.position

    @property
    def pacing_s(self) -> float:
        """The pause between requests to one host. It bounds the leader's CPU use at any size."""
        return max(0, self.follower_count - _UNPACED_HOST_COUNT) * _PACING_PER_HOST_S

    def get_progress(self) -> LeaderProgress:
        """Return the values whose change is a reason to call the followers."""
        return LeaderProgress(self.host.replica.head, self.announced_index, self.round_number)

    def request_count(self) -> None:
        """Make the leader count acknowledgements soon."""
        self.is_count_due = True
        self.count_requested.notify()

    def resign(self, reason: str) -> None:
        """End this term."""
        if not self.has_ended:
            _logger.warning("term %s ends: %s", self.position, reason)
            self.mark_ended()

    def mark_ended(self) -> None:
        """End this term without a log message."""
        self.has_ended = True
        self.ended.notify()
        self.progressed.notify()

    def build_sync_request(
        self, previous: RecordId | None, admission: tuple[str, Position] | None = None
    ) -> SyncRequest:
        """Return a request with the records after `previous`, or with none if the log lacks it."""
        replica = self.host.replica
        records = replica.read_page(previous) if previous else None
        return SyncRequest(
            term=self.position,
            leader=self.host.member,
            previous=previous if previous and records is not None else replica.head,
            records=records or [],
            durable_index=replica.state.position.index,
            trim_index=self.host.trim_index,
            admission=admission,
        )
