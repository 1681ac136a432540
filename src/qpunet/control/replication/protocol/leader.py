"""One term of leadership: orders entries in etcd, counts their copies, and confirms reads."""

import logging
from collections import Counter
from collections.abc import Callable, Coroutine, Iterable, Mapping

from qpunet.control.ledger.entries import Entry
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.records import Record
from qpunet.control.replication.protocol import instructions
from qpunet.control.replication.protocol.errors import EtcdUnavailableError
from qpunet.control.replication.protocol.events import ProposeRequest
from qpunet.control.replication.protocol.log_writer import LogWriter
from qpunet.control.replication.protocol.messages import (
    HEARTBEAT_INTERVAL_S,
    LEADER_TIMEOUT_S,
    RETRY_DELAY_S,
    AppendResponse,
    ReplicaReport,
    is_majority,
)
from qpunet.control.replication.protocol.proposals import Proposal, ProposalQueue
from qpunet.control.replication.protocol.replicator import Replicator
from qpunet.control.replication.protocol.term import Term
from qpunet.support.errors import StorageFullError, UnavailableError
from qpunet.support.network.members import Member

BackgroundTask = Callable[[], Coroutine[None, None, None]]

_MAX_PENDING_RECORD_COUNT = 8
_FULL_DISK_GRACE_S = 1.5
_BATCH_PACING_FACTOR = 4
"""A record costs every host a disk sync, so those with no urgent entry are this much rarer."""

_MAX_UNPACED_BYTES, _SWEEP_BYTES_PER_S = 64 << 10, 8 << 20
"""A host applies and stores about 15 MiB of configurations in a second of CPU time."""

_MAX_BUFFERED_SPEC_COUNT, _MAX_CHECKPOINT_WAIT_S = 12_500, 8.0
"""The largest sweep has 10,000. The wait is bounded, since a full disk stores none."""

_logger = logging.getLogger(__name__)


class Leader:
    """Leads from the moment that the first record of `term` is in etcd and synced locally.

    Args:
        reports: the hosts' reports from the election.
        initial_incarnations: those that promised this epoch, if this term starts it.

    Attributes:
        has_lost_etcd: the term ended because etcd stopped answering.
        is_unreachable: the term ended because a majority could not call this host.
    """

    def __init__(
        self,
        term: Term,
        writer: LogWriter,
        reports: dict[str, ReplicaReport],
        initial_incarnations: Iterable[str],
    ) -> None:
        self.term = term
        self.replicator = Replicator(term, self._get_admission)
        self.has_lost_etcd = self.is_unreachable = False
        self._host = term.host
        self._replica = term.host.replica
        self._runner = term.host.runner
        self._writer = writer
        self._admissions = dict.fromkeys(initial_incarnations, term.position)
        self._queue = ProposalQueue(self._runner)
        self._groups: dict[int, list[Proposal]] = {}
        self._confirmed_round = 0
        self._next_sweep_time = 0.0
        self.replicator.update_links(reports)

    async def run_term(self, *further_tasks: BackgroundTask) -> None:
        """Lead until the term's own background tasks or any of `further_tasks` stop."""
        term, host = self.term, self._host
        _logger.info("term %s begins", term.position)
        for task in (
            self._write_records,
            self._count_on_request,
            self._monitor_quorum,
            self._monitor_health,
            self._maintain_etcd,
            *further_tasks,
        ):
            term.procedures.start(self._run_background_task(task))
        try:
            await self._runner.wait_until(term.ended, lambda: term.has_ended)
        finally:
            term.mark_ended()
            term.procedures.cancel()
            for group in (self._queue.proposals, *self._groups.values()):
                for proposal in group:
                    proposal.set_response(None)
            if host.leader == host.member:
                host.follow_leader(None)
            self._runner.emit(instructions.PublishState(is_reset=True))

    async def _run_background_task(self, task: BackgroundTask) -> None:
        try:
            await task()
        except Exception as error:
            self.has_lost_etcd |= isinstance(error, EtcdUnavailableError)
            try:
                if isinstance(error, EtcdUnavailableError | StorageFullError):
                    await self._wait_for_writable_majority()
            finally:
                self.term.resign(str(error))
            raise
        self.term.resign(f"{task.__name__} stopped")

    async def _wait_for_writable_majority(self) -> None:
        """Keep serving reads while full disks would prevent the election of a successor."""
        await self._runner.execute(instructions.ProbeDisk())
        if self._host.health.is_writable:
            return
        await self._runner.sleep(_FULL_DISK_GRACE_S)  # Until the others have probed their disks.
        while not self.replicator.has_majority(lambda report: report.is_writable):
            await self._runner.sleep(HEARTBEAT_INTERVAL_S)

    async def _monitor_health(self) -> None:
        """Resign after a fault that stops commits, but not the heartbeats."""
        while self._host.health.is_writable:
            if self._host.rollback_reason:
                raise UnavailableError(self._host.rollback_reason)
            self._host.require_usable_disk(self.replicator.list_reports(LEADER_TIMEOUT_S))
            if self.replicator.has_majority(lambda report: not report.can_call_leader):
                self.is_unreachable = True
                raise UnavailableError("a majority of the hosts cannot call the leader")
            await self._runner.sleep(HEARTBEAT_INTERVAL_S)
        raise StorageFullError("the leader's disk cannot be written")

    async def _maintain_etcd(self) -> None:
        await self._runner.execute(instructions.MaintainEtcd())

    def _can_acknowledge(self, report: ReplicaReport) -> bool:
        """Only the leader that began an admission completes it without a further majority."""
        return report.admission == "admitted" or (
            report.admission == "pending" and report.incarnation in self._admissions
        )

    async def _monitor_quorum(self) -> None:
        """Resign once no majority can acknowledge, so that an election can restore one.

        The time by which its own timer is late does not count, since no answer can arrive then.
        """
        term, runner, late_s = self.term, self._runner, 0.0
        deadline = runner.now + LEADER_TIMEOUT_S
        while runner.now < deadline:
            self._require_current()
            self._host.follow_leader(self._host.member)
            if term.incarnation in self._admissions:
                await self._writer.admit_at(term.position)
            term.request_count()
            self.replicator.update_trim_index()
            if self.replicator.has_majority(self._can_acknowledge, LEADER_TIMEOUT_S + late_s):
                deadline = runner.now + LEADER_TIMEOUT_S
            interval_s = HEARTBEAT_INTERVAL_S if term.is_established else RETRY_DELAY_S
            due_time = runner.now + interval_s
            await runner.sleep(interval_s)
            late_s = runner.now - due_time
            deadline += late_s
        raise UnavailableError("no majority of the hosts answers")

    async def _count_on_request(self) -> None:
        """A count visits every host, so in a large cluster several answers share one."""
        term = self.term
        while True:
            await self._runner.wait_until(term.count_requested, lambda: term.is_count_due)
            await self._runner.sleep(term.pacing_s / 10)
            term.is_count_due = False
            if self._confirmed_round < term.round_number and term.is_current:
                self._count_confirmations()
            if self._replica.pending and term.is_current:
                self._count_acknowledgements()

    def _count_confirmations(self) -> None:
        self._confirmed_round = self.replicator.get_majority_value(
            self.term.round_number, lambda link: link.confirmed_round
        )
        self.term.progressed.notify()

    def _count_acknowledgements(self) -> None:
        """Apply the records that are now majority-durable."""
        own_index = self._replica.head.position.index if self._host.has_blobs else 0
        index = self.replicator.get_majority_value(own_index, lambda link: link.acknowledged_index)
        # A majority on a record of an earlier epoch does not stop a later epoch replacing it.
        if index >= self.term.position.index and index > self._replica.state.position.index:
            self._apply_through(index)

    def _apply_through(self, durable_index: int) -> None:
        term = self.term
        was_established, is_urgent = term.is_established, False
        for index, outcomes in self._writer.apply_through(durable_index).items():
            position = Position(term.position.epoch, index)
            for proposal, outcome in zip(self._groups.pop(index, ()), outcomes, strict=False):
                is_urgent |= proposal.is_urgent
                proposal.set_response(AppendResponse(outcome, position))
        if not was_established:
            self._runner.emit(instructions.PublishState(is_reset=True))
        term.progressed.notify()
        # Unless it is urgent, a large cluster learns the durable index with the next record.
        if is_urgent or not (term.pacing_s and self._queue.proposals):
            self._announce_durable_index()

    def _announce_durable_index(self) -> None:
        if self.term.announced_index != self._replica.state.position.index:
            self.term.announced_index = self._replica.state.position.index
            self.term.work_available.notify()

    def _require_current(self) -> None:
        if not self.term.is_current:
            raise UnavailableError(f"host {self._host.member.name} no longer leads")

    def _start_round(self) -> int:
        self.term.round_number += 1
        self._announce_durable_index()
        self.term.work_available.notify()
        self.term.request_count()
        return self.term.round_number

    async def has_running_majority(self, members: dict[str, Member]) -> bool:
        """Return whether a majority of `members` is admitted and answers a new round."""
        round_number, links = self._start_round(), self.replicator.links
        deadline = self._runner.now + LEADER_TIMEOUT_S
        while self._runner.now < deadline:
            names = [name for name, link in links.items() if link.confirmed_round >= round_number]
            if is_majority(members, [self._host.member.name, *names]):
                return True
            await self._runner.sleep(RETRY_DELAY_S / 10)
        return False

    async def confirm_position(self) -> Position:
        """Return a position that includes everything that any host made visible before the call."""
        term, round_number = self.term, self._start_round()
        await self._runner.wait_until(
            term.progressed,
            lambda: (
                not term.is_current
                or (self._confirmed_round >= round_number and term.is_established)
            ),
        )
        self._require_current()
        self._announce_durable_index()
        return self._replica.state.position

    async def _confirm_admission(self, incarnation: str) -> None:
        await self.confirm_position()
        # The head, because an earlier incarnation's acknowledgement may still be counted.
        self._admissions[incarnation] = self._replica.head.position

    def _get_admission(self, incarnation: str) -> tuple[str, Position] | None:
        """Return the position that admits `incarnation`, or None while that is being confirmed."""
        if incarnation in self._admissions:
            return incarnation, self._admissions[incarnation]
        self.term.procedures.start_once(incarnation, lambda: self._confirm_admission(incarnation))
        return None

    async def _pace_sweeps(self, entry: Entry, entry_bytes: int) -> None:
        """Let large submissions and cancellations take turns, the smallest first.

        Hosts would apply several in one step, and then store them in one checkpoint. That
        holds up the log, and after a few seconds it counts as a stalled disk.
        """
        runner, replica = self._runner, self._replica
        while (size := replica.state.estimate_sweep_bytes(entry, entry_bytes)) > _MAX_UNPACED_BYTES:
            seconds = size / _SWEEP_BYTES_PER_S
            is_behind = replica.state.count_buffered_specs() > _MAX_BUFFERED_SPEC_COUNT
            if runner.now >= self._next_sweep_time + is_behind * _MAX_CHECKPOINT_WAIT_S:
                self._next_sweep_time = runner.now + seconds
                return
            delay_s = max(self._next_sweep_time - runner.now, is_behind * RETRY_DELAY_S)
            await runner.sleep(delay_s + seconds / 100)
            self._require_current()

    async def propose_entry(self, entry: Entry, entry_json: bytes) -> AppendResponse:
        """Add `entry` to a record, and wait until that is durable."""
        await self._pace_sweeps(entry, len(entry_json))
        self._require_current()
        proposal = self._queue.add_entry(entry, entry_json)
        await self._runner.wait_until(proposal.finished, lambda: proposal.is_done)
        if proposal.response is None:
            raise UnavailableError(f"term {self.term.position} ended before the entry was durable")
        return proposal.response

    async def serve_proposal(self, request: ProposeRequest) -> AppendResponse:
        """Fetch the blobs of a host's entry, and propose it."""
        try:
            if digests := request.entry.blob_digests:
                await self._runner.execute(instructions.FetchBlobs(digests, request.origin))
        except StorageFullError as error:
            self._runner.emit(instructions.RecordWriteFailure())  # A successor may have space.
            raise UnavailableError(str(error)) from error
        return await self.propose_entry(request.entry, request.entry_json)

    def _format_full_hosts(self, has_space: Mapping[str, bool]) -> str:
        """Return the names of the hosts without space, unless the others are a majority."""
        full_names = sorted(name for name, value in has_space.items() if not value)
        if not full_names or is_majority(self._replica.members, has_space.keys() - full_names):
            return ""
        return ", ".join(full_names)

    def require_space(self, byte_count: int = 0) -> None:
        """Raise `StorageFullError` unless a majority has space for new work of `byte_count`."""
        reports = self.replicator.list_reports(2 * LEADER_TIMEOUT_S)
        min_bytes = self._host.settings.min_free_bytes
        disks = {name: (x.member.address, x.space.device_id) for name, x in reports.items()}
        host_counts = Counter(disks.values())
        has_space = {
            name: report.has_space
            and report.space.free_bytes - byte_count * host_counts[disks[name]] >= min_bytes
            for name, report in reports.items()
        }
        if names := self._format_full_hosts(has_space):
            addition = f" beside {byte_count >> 20} MiB for each host" if byte_count >> 20 else ""
            raise StorageFullError(
                f"new sweeps are refused: the disk of {names} has less than "
                f"{min_bytes >> 20} MiB free{addition} or cannot be written"
            )

    def require_reserves(self) -> None:
        """Raise if more results would take the space that a majority needs for a deletion."""
        reports = self.replicator.list_reports(2 * LEADER_TIMEOUT_S)
        if names := self._format_full_hosts({n: x.space.has_reserve for n, x in reports.items()}):
            raise UnavailableError(f"results wait, because the disk of {names} is full")

    async def _write_records(self) -> None:
        term, runner, replica = self.term, self._runner, self._replica
        batch_deadline = 0.0
        while True:
            await self._queue.wait_for_group(batch_deadline)
            await runner.wait_until(
                term.progressed,
                lambda: term.is_established and len(replica.pending) < _MAX_PENDING_RECORD_COUNT,
            )
            group, previous = self._queue.take_group(), replica.head
            interval_s = min(_BATCH_PACING_FACTOR * term.pacing_s, HEARTBEAT_INTERVAL_S)
            batch_deadline = 0.0 if self._queue.proposals else runner.now + interval_s
            entries, entry_jsons = [p.entry for p in group], [p.entry_json for p in group]
            record = Record.create(previous, term.position, term.incarnation, entries, entry_jsons)
            self._groups[record.position.index] = group
            await runner.execute(instructions.AppendToEtcd(record, previous))
            await self._writer.store_records([record], term.position.epoch, None)
            self.replicator.update_links({})
            term.work_available.notify()
            term.request_count()
            await runner.sleep(term.pacing_s)
