"""Brings records and their blobs to this host's disk, for a leader and for a follower alike."""

import logging
from contextlib import suppress

from qpunet.control.ledger.entries import Outcome
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.records import Record, RecordId
from qpunet.control.replication.protocol import instructions, messages
from qpunet.control.replication.protocol.errors import BlobLostError
from qpunet.control.replication.protocol.host_state import HostState
from qpunet.support.errors import StorageFullError, UnavailableError
from qpunet.support.network.members import Member
from qpunet.support.network.transfer import TRANSFER_TIMEOUT_S

_PROBE_INTERVAL_S = 0.5
_PROBE_TIMEOUT_S = 2 * messages.LEADER_TIMEOUT_S
_MAX_PAGE_TIMEOUT_S = 320.0
"""Two hosts can copy a record of 64 MiB in this time over one link of 4 Mbit/s."""

_logger = logging.getLogger(__name__)


class LogWriter:
    """Syncs, applies and repairs the log of `host`."""

    def __init__(self, host: HostState) -> None:
        self._host = host
        self._replica = host.replica
        self._runner = host.runner
        self._page_timeout_s = TRANSFER_TIMEOUT_S
        self._deferred_digests: list[set[str]] = []
        """For each running `store_records`, the blobs that may arrive after their records."""

    async def open_replica(self) -> None:
        """Load the replica as a new incarnation, which counts for nothing until it is admitted."""
        self._host.start_incarnation()
        await self._runner.execute(instructions.OpenReplica())
        self._host.start_incarnation()
        self._host.check_disk()
        self.find_missing_blobs()
        await self._runner.execute(instructions.ProbeDisk())
        self._runner.emit(instructions.PublishState(is_reset=True))

    def apply_through(self, durable_index: int) -> dict[int, list[Outcome]]:
        """Apply the synced records up to `durable_index`, and return their entries' outcomes."""
        outcomes = self._replica.apply_through(durable_index)
        if outcomes:
            self._runner.emit(instructions.PublishState(is_reset=False))
        return outcomes

    async def store_records(
        self, records: list[Record], epoch: int, source: Member | None, durable_index: int = 0
    ) -> None:
        """Sync `records`, after the blobs of those that are not yet durable.

        The blobs of durable records are fetched afterwards, since some may have been collected.
        """
        host, runner = self._host, self._runner
        required_digests: set[str] = set()
        deferred_digests: set[str] = set()
        for record in records:
            is_durable = record.position.index <= durable_index
            (deferred_digests if is_durable else required_digests).update(record.blob_digests)
        self._deferred_digests.append(deferred_digests)
        try:
            if deferred_digests:
                await runner.execute(instructions.RetainBlobs(deferred_digests))
                host.lost_blobs -= deferred_digests
                host.missing_blobs.update(d for d in deferred_digests if d not in host.blobs)
            if required_digests:
                await runner.execute(instructions.FetchBlobs(required_digests, source))
            await runner.execute(instructions.StoreRecords(records, epoch))
        except StorageFullError:
            runner.emit(instructions.RecordWriteFailure())
            raise
        finally:
            self._deferred_digests.remove(deferred_digests)
        self._start_repair()

    async def _read_page(self, source: Member, previous: RecordId) -> messages.LogPage:
        """A page has at least one record, of unknown size. So each timeout doubles the next one."""
        runner, timeout_s = self._runner, self._page_timeout_s
        started_at = runner.now
        try:
            page = await runner.call(source, messages.READ_LOG, previous, timeout_s)
        except UnavailableError:
            if runner.now - started_at > timeout_s / 2:
                self._page_timeout_s = min(2 * timeout_s, _MAX_PAGE_TIMEOUT_S)
            raise
        self._page_timeout_s = TRANSFER_TIMEOUT_S
        return page

    def _is_conflicting(self, record: Record) -> bool:
        """Only another history has other records at equal positions, and a snapshot replaces it."""
        own = self._replica.get_record(record.position.index)
        return own is not None and own.position == record.position and own.digest != record.digest

    async def catch_up(self, source: Member, epoch: int) -> None:
        """Make this host's log equal to that of `source`, on the authority of `epoch`."""
        replica = self._replica
        previous = replica.head
        while True:
            page = await self._read_page(source, previous)
            if page.head.position < replica.head.position:
                raise UnavailableError(f"host {source.name} is behind this host")
            applied = replica.get_record(replica.state.position.index)
            if page.records is not None and not any(map(self._is_conflicting, page.records)):
                await self.store_records(page.records, epoch, source, page.durable_index)
                previous = page.records[-1].id if page.records else previous
                if replica.has_record(previous):
                    self.apply_through(min(page.durable_index, previous.position.index))
                if previous == page.head:
                    return
            elif applied and previous.position > applied.position:
                previous = applied.id
            else:
                await self._install_snapshot(source, epoch)
                previous = replica.head

    async def copy_initial_ledger(self, report: messages.ReplicaReport) -> None:
        """Fill the empty replica of an initial member from the host of `report`, with no leader.

        The result is an old disk like any other, so the first epoch needs a cold start's quorum.
        """
        host, runner, source = self._host, self._runner, report.member
        members = await runner.call(source, messages.LIST_MEMBERS, None, _PROBE_TIMEOUT_S)
        if members.get(host.member.name) != host.member:
            return
        epoch = report.head.position.epoch
        if self._replica.promised_epoch < epoch:
            await runner.execute(instructions.StorePromise(epoch))
        copy = host.procedures.start_once("catch up", lambda: self.catch_up(source, epoch))
        await runner.wait_for_result(copy)
        with suppress(BlobLostError):  # A restored backup may lack one.
            await runner.execute(instructions.FetchBlobs(self._replica.referenced_blobs, source))
        self.find_missing_blobs()
        if self._replica.head == report.head:
            await runner.execute(instructions.MarkIntact())
            runner.emit(instructions.PublishStatus())

    async def _install_snapshot(self, source: Member, epoch: int) -> None:
        """As in `store_records`, the blobs of records that are not yet durable come first.

        Otherwise the loss of `source` could leave the longest log with a record that no host can
        copy, and no epoch could start.
        """
        _logger.info("installing a snapshot of host %s", source.name)
        runner, name = self._runner, self._host.create_token()
        try:
            records = await self._download_snapshot(source, name)
            # During a long download, records become durable and their blobs may be collected.
            page = await runner.call(source, messages.READ_LOG, RecordId(), TRANSFER_TIMEOUT_S)
            for record in records:
                if record.position.index > page.durable_index:
                    await runner.execute(instructions.FetchBlobs(record.blob_digests, source))
            await self._replace_replica(name, epoch)
        finally:
            runner.emit(instructions.DeleteSnapshot(name))

    async def _download_snapshot(self, source: Member, name: str) -> list[Record]:
        """A large snapshot takes minutes, so only a silent `source` or a new leader ends the wait.

        An abandoned download changes nothing: only its installation would.
        """
        host, runner, term, is_awaited = self._host, self._runner, self._host.term, True

        async def download_file() -> list[Record]:
            try:
                return await runner.execute(instructions.DownloadSnapshot(source, name))
            finally:
                if not is_awaited:
                    runner.emit(instructions.DeleteSnapshot(name))

        download = host.procedures.start(download_file())
        try:
            while not await runner.wait_until(
                download.finished, lambda: download.is_done, _PROBE_INTERVAL_S
            ):
                if host.term != term and host.leader and host.leader.name != source.name:
                    raise UnavailableError(f"host {source.name} no longer leads")
                await runner.call(source, messages.REPORT, None, _PROBE_TIMEOUT_S)
        finally:
            is_awaited = False
        return await runner.wait_for_result(download)

    async def _replace_replica(self, snapshot_name: str, epoch: int) -> None:
        self._host.open_snapshot_count += 1
        try:
            await self._runner.execute(instructions.InstallSnapshot(snapshot_name, epoch))
        finally:
            self._host.open_snapshot_count -= 1
        self._host.lost_blobs.clear()  # The skipped records may have brought them back.
        self.find_missing_blobs()
        self._runner.emit(instructions.PublishState(is_reset=True))

    async def admit_at(self, position: Position) -> None:
        """Count towards majorities once the log reaches `position` and no blob is missing."""
        host, incarnation = self._host, self._host.incarnation
        host.admission_position = position
        if host.is_admitted or not host.has_blobs or self._replica.head.position < position:
            return
        if not self._replica.is_intact:
            await self._runner.execute(instructions.MarkIntact())
        host.is_admitted = incarnation == host.incarnation
        self._runner.emit(instructions.PublishStatus())

    def find_missing_blobs(self) -> None:
        """Compare the referenced blobs with the stored ones, and start to repair the difference."""
        host = self._host
        referenced = self._replica.referenced_blobs.union(*self._deferred_digests)
        absent = referenced.difference(host.blobs)
        host.lost_blobs &= absent
        host.missing_blobs = absent - host.lost_blobs
        host.is_missing_blobs = bool(host.missing_blobs.difference(*self._deferred_digests))
        self._start_repair()

    def _start_repair(self) -> None:
        if self._host.missing_blobs:
            self._host.procedures.start_once("repair", self._repair_blobs)

    async def _repair_blobs(self) -> None:
        host = self._host
        digests = sorted(host.missing_blobs & self._replica.referenced_blobs)
        fetches = [instructions.FetchBlobs({digest}, host.leader) for digest in digests]
        for digest, error in zip(digests, await self._runner.execute_all(fetches), strict=True):
            if isinstance(error, BlobLostError) and digest in self._replica.referenced_blobs:
                # Waiting cannot bring it back, and would stop the whole cluster.
                _logger.error("no host has blob %s", digest)
                host.lost_blobs.add(digest)
            elif error:
                _logger.info("cannot repair blob %s yet: %s", digest, error)
        self.find_missing_blobs()
