"""The leader's replication to one follower."""

import asyncio
import time
from typing import TYPE_CHECKING

from qpunet.cluster.control import protocol
from qpunet.cluster.control.protocol import (
    HEARTBEAT_INTERVAL_S,
    RETRY_DELAY_S,
    Report,
    SyncRequest,
)
from qpunet.ledger.errors import UnavailableError
from qpunet.ledger.model import Member

if TYPE_CHECKING:
    from qpunet.cluster.control.leader import Leader

_SYNC_TIMEOUT_S = 0.75
_MIN_BYTES_PER_S = 2e6


class FollowerLink:
    """Sends records and heartbeats to one host, one request at a time.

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

    @property
    def acknowledged_index(self) -> int:
        """The index up to which the host counts towards a majority."""
        is_admitted = self.report is not None and self.report.admission == "admitted"
        return self.synced_index if is_admitted else 0

    def _build_request(self) -> SyncRequest:
        leader, report = self._leader, self.report
        records = self._replica.read_page(report.head) if report else None
        admission = None
        if report and report.admission != "admitted":
            admission = leader.get_admission(report.incarnation)
        return SyncRequest(
            term=leader.term,
            leader=leader.participant.member,
            previous=report.head if report and records is not None else self._replica.head,
            records=records or [],
            durable_index=self._replica.state.position.index,
            trim_index=leader.participant.trim_index,
            admission=admission,
        )

    def _accept_report(self, report: Report, round_number: int) -> None:
        previous_index = self.synced_index
        self.report = report
        self.answer_time = time.monotonic()
        if not self._replica.has_record(report.head):
            self.synced_index = 0
        elif report.has_blobs:
            self.synced_index = report.head.position.index
        if self.synced_index > previous_index or report.head == self._replica.head:
            self.progress_time = self.answer_time
        if report.admission == "admitted":
            self.confirmed_round = round_number

    async def _exchange(self) -> None:
        """Send one request, then wait until there is a reason to send the next one."""
        leader = self._leader
        round_number, head = leader.round_number, self._replica.head
        request = self._build_request()
        payload_bytes = sum(len(record.payload) for record in request.records)
        timeout = _SYNC_TIMEOUT_S + payload_bytes / _MIN_BYTES_PER_S
        report = await leader.participant.rpc.call(self.member, protocol.SYNC, request, timeout)
        if report.term != leader.term or report.promised_epoch != leader.term.epoch:
            leader.resign(f"host {self.member.name} has seen a later term or epoch")
            return
        self._accept_report(report, round_number)
        leader.schedule_count()
        await asyncio.sleep(leader.pacing_s)
        if report.head != head or report.admission != "admitted":
            has_progressed = request.records and report.head == request.records[-1].id
            await asyncio.sleep(0 if has_progressed else RETRY_DELAY_S)
            return
        await leader.work_available.wait_until(
            lambda: (
                self._replica.head.position != head.position
                or self._replica.state.position.index != request.durable_index
                or leader.round_number != round_number
            ),
            HEARTBEAT_INTERVAL_S,
        )

    async def replicate(self) -> None:
        """Keep the host up to date for as long as the leadership and the link last."""
        while self._leader.links.get(self.member.name) is self and self._leader.is_current:
            try:
                await self._exchange()
            except UnavailableError:
                await asyncio.sleep(2 * RETRY_DELAY_S)
