"""One term of leadership: orders entries in etcd, replicates them, and confirms reads."""

import asyncio
import logging
import time
from collections.abc import Callable, Coroutine, Iterable
from typing import Any

import msgspec

from qpunet.ledger.entries import Entry, Outcome, SetMembers, SubmitSweep
from qpunet.ledger.errors import StorageFullError, UnavailableError
from qpunet.ledger.model import Member, Position
from qpunet.ledger.records import Record
from qpunet.network.concurrency import Notifier, TaskSet
from qpunet.replication.etcd.client import EtcdUnavailableError
from qpunet.replication.etcd.log import EtcdLog
from qpunet.replication.follower_link import FollowerLink, Progress
from qpunet.replication.messages import (
    HEARTBEAT_INTERVAL_S,
    LEADER_TIMEOUT_S,
    RETRY_DELAY_S,
    AppendRequest,
    AppendResponse,
    Report,
    get_majority_size,
    is_majority,
    list_voters,
)
from qpunet.replication.participant import Participant
from qpunet.replication.proposals import Proposal, ProposalQueue
from qpunet.replication.relay_groups import RelayGroups

_MAX_PENDING_RECORD_COUNT = 8
_FULL_DISK_GRACE_S = 1.5
_UNPACED_HOST_COUNT = 9
_PACING_PER_HOST_S = 0.0006
_BATCH_PACING_FACTOR = 4
"""A record costs every host a disk sync, so those with no urgent entry are this much rarer."""

_ENTRY_DECODER = msgspec.json.Decoder(Entry)

_logger = logging.getLogger(__name__)


class Leader:
    """Leads from the moment that its term's first record is in etcd and synced locally.

    Args:
        reports: the hosts' reports from the election.
        founders: the incarnations that promised this epoch, if this term starts it.

    Attributes:
        round_number: raised for each confirmation. An answer to a request that was sent afterwards
            proves that the follower had accepted no later term or epoch by then.
        has_lost_etcd: the term ended because etcd stopped answering.
    """

    def __init__(
        self,
        participant: Participant,
        log: EtcdLog,
        term: Position,
        reports: dict[str, Report],
        founders: Iterable[str],
    ) -> None:
        self.participant = participant
        self.log = log
        self.term = term
        self.links: dict[str, FollowerLink] = {}
        self.round_number = 0
        self.work_available = Notifier()
        self.has_lost_etcd = False
        self._replica = participant.replica
        self._incarnation = participant.incarnation
        self._admissions = dict.fromkeys(founders, term)
        self._queue = ProposalQueue()
        self._groups: dict[int, list[Proposal]] = {}
        self._confirmed_round = self._announced_index = 0
        self._is_count_scheduled = False
        self._progressed = Notifier()
        self._resigned = asyncio.Event()
        self._tasks = TaskSet()
        self.relay_groups = RelayGroups(self, self._tasks)
        self._update_links(reports)

    @property
    def is_current(self) -> bool:
        """Whether this host itself still accepts this leadership."""
        return (
            not self._resigned.is_set()
            and self.participant.accepts_term(self.term)
            and self.participant.incarnation == self._incarnation
            and not self._replica.is_damaged
        )

    @property
    def is_established(self) -> bool:
        """Whether the term's first record is durable, and with it every earlier commit."""
        return self.is_current and self._replica.state.position >= self.term

    @property
    def pacing_s(self) -> float:
        """The pause between requests to one host. It bounds the leader's CPU use at any size."""
        return max(0, len(self.links) - _UNPACED_HOST_COUNT) * _PACING_PER_HOST_S

    @property
    def upkeep_interval_s(self) -> float:
        """The pause in a periodic duty that visits every host, and that no commit waits for."""
        return HEARTBEAT_INTERVAL_S + 10 * self.pacing_s

    @property
    def uses_relays(self) -> bool:
        """Whether the cluster is large enough for a second hop to save time."""
        return len(self.links) > _UNPACED_HOST_COUNT

    def get_progress(self) -> Progress:
        """Return the values whose change is a reason to call the followers."""
        return Progress(self._replica.head, self._announced_index, self.round_number)

    def resign(self, reason: str) -> None:
        """End this term."""
        if not self._resigned.is_set():
            _logger.warning("term %s ends: %s", self.term, reason)
            self._resigned.set()
            self._progressed.notify()

    async def _wait_for_writable_majority(self) -> None:
        """Keep serving reads while full disks would prevent the election of a successor."""
        await self.participant.disk.probe()
        if self.participant.disk.is_writable:
            return
        await asyncio.sleep(_FULL_DISK_GRACE_S)  # Until the other hosts have probed their disks.
        while not self._has_majority(lambda report: report.is_writable):
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def _monitor_disk(self) -> None:
        while self.participant.disk.is_writable:
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        raise StorageFullError("the leader's disk cannot be written")

    async def _run_duty(self, duty: Callable[[], Coroutine[Any, Any, None]]) -> None:
        try:
            await duty()
        except UnavailableError as error:
            self.has_lost_etcd |= isinstance(error, EtcdUnavailableError)
            if isinstance(error, EtcdUnavailableError | StorageFullError):
                await self._wait_for_writable_majority()
            self.resign(str(error))
        finally:
            self.resign(f"{duty.__name__} stopped")

    async def run(self, duties: list[Callable[[], Coroutine[Any, Any, None]]]) -> None:
        """Lead, with further `duties` running alongside, until any of them stops."""
        _logger.info("term %s begins", self.term)
        for duty in (self._write_records, self._monitor_quorum, self._monitor_disk, *duties):
            self._tasks.start(self._run_duty(duty))
        try:
            await self._resigned.wait()
        finally:
            self._resigned.set()
            self._progressed.notify()
            await self._tasks.cancel()
            for group in (self._queue.proposals, *self._groups.values()):
                for proposal in group:
                    if not proposal.result.done():
                        proposal.result.set_result(None)
            if self.participant.leader == self.participant.member:
                self.participant.follow(None)
            self.participant.publish(None)

    def _update_links(self, reports: dict[str, Report]) -> None:
        members = self._replica.members
        for name, link in list(self.links.items()):
            if name in members:
                link.member = members[name]
            else:
                del self.links[name]
        for name in members.keys() - self.links.keys() - {self.participant.member.name}:
            self.links[name] = FollowerLink(self, members[name], reports.get(name))
            self._tasks.start(self.links[name].replicate())

    def list_reports(self, max_age_s: float) -> dict[str, Report]:
        """Return the reports of this host and of those that answered within `max_age_s`."""
        oldest_time = time.monotonic() - max_age_s
        links = (link for link in self.links.values() if link.answer_time > oldest_time)
        reports = [self.participant.get_report(), *(link.report for link in links if link.report)]
        return {report.member.name: report for report in reports}

    def _has_majority(self, predicate: Callable[[Report], bool]) -> bool:
        reports = self.list_reports(LEADER_TIMEOUT_S).items()
        return is_majority(self._replica.members, (n for n, r in reports if predicate(r)))

    def list_silent_hosts(self, duration_s: float) -> list[str]:
        """Return the names of the hosts that have not answered this leader for `duration_s`."""
        oldest_time = time.monotonic() - duration_s
        return [name for name, link in self.links.items() if link.answer_time < oldest_time]

    def _get_majority_value(self, own_value: int, get_value: Callable[[FollowerLink], int]) -> int:
        """Return the highest value that a majority of the voters has reached."""
        members = self._replica.members
        values = {name: get_value(link) for name, link in self.links.items()}
        if self.participant.admission == "admitted":
            values[self.participant.member.name] = own_value
        voter_values = [values.get(voter.name, 0) for voter in list_voters(members)]
        return sorted(voter_values, reverse=True)[get_majority_size(members) - 1]

    def schedule_count(self) -> None:
        """Count acknowledgements soon. A count visits every host, so answers share one."""
        if not self._is_count_scheduled:
            self._is_count_scheduled = True
            asyncio.get_running_loop().call_later(self.pacing_s / 10, self._count_acknowledgements)

    def _count_acknowledgements(self) -> None:
        """Apply the records that are now majority-durable, and complete confirmation rounds."""
        self._is_count_scheduled = False
        if not self.is_current:
            return
        if self._confirmed_round < self.round_number:
            self._confirmed_round = self._get_majority_value(
                self.round_number, lambda link: link.confirmed_round
            )
            self._progressed.notify()
        if self._replica.pending:
            own_index = (
                self._replica.head.position.index if self.participant.get_report().has_blobs else 0
            )
            index = self._get_majority_value(own_index, lambda link: link.acknowledged_index)
            # A majority on a record of an earlier epoch does not stop a later epoch replacing it.
            if index >= self.term.index and index > self._replica.state.position.index:
                self._apply_through(index)

    def _apply_through(self, durable_index: int) -> None:
        was_established, is_urgent = self.is_established, False
        for index, outcomes in self.participant.apply_through(durable_index).items():
            position = Position(self.term.epoch, index)
            for proposal, outcome in zip(self._groups.pop(index, ()), outcomes, strict=False):
                is_urgent |= proposal.is_urgent
                if not proposal.result.done():
                    proposal.result.set_result(AppendResponse(outcome, position))
        if not was_established:
            self.participant.publish(None)
        self._progressed.notify()
        # Unless it is urgent, a large cluster learns the durable index with the next record.
        if is_urgent or not (self.uses_relays and self._queue.proposals):
            self._announce_durable_index()

    def _announce_durable_index(self) -> None:
        if self._announced_index != self._replica.state.position.index:
            self._announced_index = self._replica.state.position.index
            self.work_available.notify()

    def _require_current(self) -> None:
        if not self.is_current:
            raise UnavailableError(f"host {self.participant.member.name} no longer leads")

    def _start_round(self) -> int:
        self.round_number += 1
        self._announce_durable_index()
        self.work_available.notify()
        self.schedule_count()
        return self.round_number

    async def has_running_majority(self, members: dict[str, Member]) -> bool:
        """Return whether a majority of `members` is admitted and answers a new round."""
        round_number = self._start_round()
        deadline = time.monotonic() + LEADER_TIMEOUT_S
        while time.monotonic() < deadline:
            names = [n for n, link in self.links.items() if link.confirmed_round >= round_number]
            if is_majority(members, [self.participant.member.name, *names]):
                return True
            await asyncio.sleep(RETRY_DELAY_S / 10)
        return False

    async def confirm_position(self) -> Position:
        """Return a position that includes everything that any host made visible before the call."""
        round_number = self._start_round()
        await self._progressed.wait_until(
            lambda: (
                not self.is_current
                or (self.is_established and self._confirmed_round >= round_number)
            )
        )
        self._require_current()
        self._announce_durable_index()
        return self._replica.state.position

    def get_admission(self, incarnation: str) -> tuple[str, Position] | None:
        """Return the position that admits `incarnation`, or None while that is being confirmed."""

        async def confirm_admission() -> None:
            await self.confirm_position()
            # The head, because an earlier incarnation's acknowledgement may still be counted.
            self._admissions[incarnation] = self._replica.head.position

        if incarnation in self._admissions:
            return incarnation, self._admissions[incarnation]
        self._tasks.start_once(incarnation, confirm_admission)
        return None

    async def propose(self, entry: Entry, entry_json: bytes | None = None) -> AppendResponse:
        """Add `entry`, whose JSON may be given, to a record, and wait until that is durable."""
        self._require_current()
        proposal = self._queue.add_entry(entry, entry_json or msgspec.json.encode(entry))
        response = await proposal.result
        if response is None:
            raise UnavailableError(f"term {self.term} ended before the entry was durable")
        return response

    async def serve_append(self, request: AppendRequest) -> AppendResponse:
        """Validate a host's entry, fetch its blobs, and propose it."""
        try:
            entry = _ENTRY_DECODER.decode(request.entry_json)
            if isinstance(entry, SetMembers):
                raise ValueError("only the leader changes the membership")
            for digest in entry.blob_digests:
                self.participant.blobs.get_path(digest)
        except (ValueError, msgspec.DecodeError) as error:
            return AppendResponse(Outcome("rejected", f"invalid entry: {error}"), Position())
        if isinstance(entry, SubmitSweep) and not self._replica.state.get_sweep(entry.sweep_id):
            self.require_space()
        try:
            await self.participant.transfer.fetch_blobs(entry.blob_digests, request.origin)
        except StorageFullError as error:
            raise UnavailableError(str(error)) from error  # A successor may have space.
        return await self.propose(entry, request.entry_json)

    def require_space(self) -> None:
        """Raise `StorageFullError` if full disks leave no majority that can take new work."""
        reports = self.list_reports(2 * LEADER_TIMEOUT_S)
        full_names = sorted(name for name, report in reports.items() if not report.has_space)
        if full_names and not is_majority(self._replica.members, reports.keys() - full_names):
            raise StorageFullError(
                f"new sweeps are refused: the disk of {', '.join(full_names)} has less than "
                f"{self.participant.settings.min_free_bytes >> 20} MiB free or cannot be written"
            )

    async def _write_records(self) -> None:
        batch_deadline = 0.0
        while True:
            await self._queue.wait_for_group(batch_deadline)
            await self._progressed.wait_until(
                lambda: (
                    self.is_established and len(self._replica.pending) < _MAX_PENDING_RECORD_COUNT
                )
            )
            group, previous = self._queue.take_group(), self._replica.head
            interval_s = min(_BATCH_PACING_FACTOR * self.pacing_s, HEARTBEAT_INTERVAL_S)
            batch_deadline = 0.0 if self._queue.proposals else time.monotonic() + interval_s
            entries, entry_jsons = [p.entry for p in group], [p.entry_json for p in group]
            record = Record.create(previous, self.term, self._incarnation, entries, entry_jsons)
            self._groups[record.position.index] = group
            await self.log.append(record, previous)
            await self.participant.store_records([record], self.term.epoch, None)
            self._update_links({})
            self.work_available.notify()
            self.schedule_count()
            await asyncio.sleep(self.pacing_s)

    async def _monitor_quorum(self) -> None:
        """Resign once no majority can acknowledge, so that an election can restore one."""
        participant = self.participant
        quorum_time = time.monotonic()
        while time.monotonic() - quorum_time < LEADER_TIMEOUT_S:
            self._require_current()
            participant.follow(participant.member)
            if self._incarnation in self._admissions:
                await participant.admit_at(self.term)
            self.schedule_count()
            self._update_trim_index()
            if self._has_majority(lambda report: report.admission != "none"):
                quorum_time = time.monotonic()
            await asyncio.sleep(HEARTBEAT_INTERVAL_S if self.is_established else RETRY_DELAY_S)
        raise UnavailableError("no majority of the hosts answers")

    def _update_trim_index(self) -> None:
        oldest_time = time.monotonic() - self.participant.settings.log_retention_s
        indices = [
            link.synced_index for link in self.links.values() if link.progress_time > oldest_time
        ]
        self.participant.trim_index = min([self._replica.state.position.index, *indices])
