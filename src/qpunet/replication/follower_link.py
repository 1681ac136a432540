"""The leader's replication to one follower."""

import asyncio
import time
from typing import TYPE_CHECKING, NamedTuple

from qpunet.ledger.errors import UnavailableError
from qpunet.ledger.model import Member, Position
from qpunet.ledger.records import RecordId
from qpunet.replication import messages
from qpunet.replication.messages import (
    HEARTBEAT_INTERVAL_S,
    RETRY_DELAY_S,
    Report,
    SyncRequest,
)

if TYPE_CHECKING:
    from qpunet.replication.leader import Leader

_SYNC_TIMEOUT_S = 0.75
_DIRECT_PERIOD_S = 2.0
"""How long a host that has left a relay group stays outside, so that it delays no other host."""


class Progress(NamedTuple):
    """The leader's state when it sends a request. A change is a reason for another request."""

    head: RecordId
    announced_index: int
    round_number: int


def build_sync_request(
    leader: "Leader",
    previous: RecordId | None,
    admission: tuple[str, Position] | None = None,
    relay: Member | None = None,
) -> SyncRequest:
    """Return a request with the records after `previous`, or with none if the log lacks it."""
    replica = leader.participant.replica
    records = replica.read_page(previous) if previous else None
    return SyncRequest(
        term=leader.term,
        leader=leader.participant.member,
        previous=previous if previous and records is not None else replica.head,
        records=records or [],
        durable_index=replica.state.position.index,
        trim_index=leader.participant.trim_index,
        admission=admission,
        relay=relay,
    )


class FollowerLink:
    """Sends records and heartbeats to one host, one request at a time.

    In a large cluster it delegates to a relay group while the host is admitted and up to date.

    Attributes:
        report: the host's last answer.
        synced_index: the host holds the leader's log up to here, with its blobs.
        confirmed_round: the last confirmation round that the host answered while admitted.
        progress_time: when the host last synced a record, or lacked none.
    """

    def __init__(self, leader: "Leader", member: Member, report: Report | None) -> None:
        self.member = member
        self.report = report
        self.synced_index = 0
        self.confirmed_round = 0
        self.answer_time = self.progress_time = time.monotonic()
        self._leader = leader
        self._replica = leader.participant.replica
        self._answered_progress: Progress | None = None
        self._direct_deadline = 0.0

    @property
    def is_active(self) -> bool:
        """Whether the host is still a member."""
        return self._leader.links.get(self.member.name) is self

    @property
    def acknowledged_index(self) -> int:
        """The index up to which the host counts towards a majority."""
        is_admitted = self.report is not None and self.report.admission == "admitted"
        return self.synced_index if is_admitted else 0

    def has_reached(self, progress: Progress) -> bool:
        """Return whether the host has answered a request at `progress`, and synced its head."""
        is_synced = self.report is not None and self.report.head == progress.head
        return is_synced and self._answered_progress == progress

    def accept_report(self, report: Report, progress: Progress) -> None:
        """Count `report`, the host's answer to a request that was sent at `progress`."""
        leader = self._leader
        if report.term != leader.term or report.promised_epoch != leader.term.epoch:
            leader.resign(f"host {self.member.name} has seen a later term or epoch")
            return
        previous_index = self.synced_index
        self.report, self._answered_progress = report, progress
        self.answer_time = time.monotonic()
        if not self._replica.has_record(report.head):
            self.synced_index = 0
        elif report.has_blobs:
            self.synced_index = report.head.position.index
        if self.synced_index > previous_index or report.head == self._replica.head:
            self.progress_time = self.answer_time
        if report.admission == "admitted":
            self.confirmed_round = progress.round_number
        leader.schedule_count()

    async def _exchange(self) -> None:
        """Send one request, then wait until there is a reason to send the next one."""
        leader, report, admission = self._leader, self.report, None
        if report and report.admission != "admitted":
            admission = leader.get_admission(report.incarnation)
        progress = leader.get_progress()
        request = build_sync_request(leader, report.head if report else None, admission)
        timeout = _SYNC_TIMEOUT_S + request.transfer_timeout_s
        report = await leader.participant.rpc.call(self.member, messages.SYNC, request, timeout)
        self.accept_report(report, progress)
        if report.head != progress.head or report.admission != "admitted":
            has_progressed = request.records and report.head == request.records[-1].id
            await asyncio.sleep(leader.pacing_s + (0 if has_progressed else RETRY_DELAY_S))
        elif leader.uses_relays and report.has_blobs and time.monotonic() > self._direct_deadline:
            await leader.relay_groups.replicate(self)
            self._direct_deadline = time.monotonic() + _DIRECT_PERIOD_S
        else:
            await asyncio.sleep(leader.pacing_s)
            await leader.work_available.wait_until(
                lambda: leader.get_progress() != progress, HEARTBEAT_INTERVAL_S
            )

    async def replicate(self) -> None:
        """Keep the host up to date for as long as the leadership and the link last."""
        while self.is_active and self._leader.is_current:
            try:
                await self._exchange()
            except UnavailableError:
                await asyncio.sleep(2 * RETRY_DELAY_S)
