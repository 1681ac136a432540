"""What every host does, leader or not: it syncs and applies records, and promises epochs."""

import asyncio
import logging
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from qpunet.ledger.blobs import BLOB_DIRECTORY_NAME, BlobStore
from qpunet.ledger.entries import Outcome
from qpunet.ledger.errors import StorageFullError, UnavailableError
from qpunet.ledger.model import ConfigurationKey, Member, Position
from qpunet.ledger.records import Record, RecordId
from qpunet.ledger.replica import Replica
from qpunet.network.concurrency import Notifier, TaskSet
from qpunet.network.identity import HostIdentity
from qpunet.network.rpc import RpcEndpoint
from qpunet.network.transfer import TRANSFER_TIMEOUT_S
from qpunet.replication import messages
from qpunet.replication.etcd.member import EtcdMember
from qpunet.replication.file_transfer import BlobLostError, FileTransfer
from qpunet.replication.forks import ForkGuard
from qpunet.replication.leader_calls import LeaderCalls
from qpunet.replication.messages import (
    HEARTBEAT_INTERVAL_S,
    LEADER_TIMEOUT_S,
    Admission,
    LogPage,
    PromiseRequest,
    RelayRequest,
    Report,
    StartEtcdRequest,
    SyncRequest,
)
from qpunet.replication.storage import DiskMonitor, StorageSettings

Subscriber = Callable[[set[ConfigurationKey] | None], object]

_COORDINATOR_TIMEOUT_S = 4.0
_MAINTENANCE_INTERVAL_S = 1.0
_CHECKPOINT_ROWS_PER_S = 100
_MAX_BUFFERED_ROW_COUNT = 4000
_MAX_CHECKPOINT_INTERVAL_S = 15.0

_logger = logging.getLogger(__name__)


class Participant:
    """One host's replica, blobs and etcd member, and its side of the replication protocol.

    Attributes:
        changed: notified when the state, the leader or the admission changes.
        trim_index: the log below it may be deleted.
    """

    def __init__(self, identity: HostIdentity, etcd_path: Path, settings: StorageSettings) -> None:
        self.member = identity.member
        self.etcd_context = identity.credentials.create_context(is_server=False)
        self.settings = settings
        self.tasks = TaskSet()
        self.changed = Notifier()
        self.subscribers: list[Subscriber] = []
        self.rpc = RpcEndpoint(identity, ForkGuard(self, identity))
        self.replica = Replica(identity.ledger_directory)
        self.blobs = BlobStore(identity.ledger_directory / BLOB_DIRECTORY_NAME)
        self.transfer = FileTransfer(self.rpc, self.replica, self.blobs, self.tasks)
        self.leader_calls = LeaderCalls(self.rpc, self.replica, self.tasks)
        self.etcd = EtcdMember(identity, etcd_path)
        self.disk = DiskMonitor(identity.ledger_directory, settings.min_free_bytes)
        self._checkpoint_time = time.monotonic()
        self._start_incarnation()
        self.rpc.register(messages.REPORT, self._serve_report)
        self.rpc.register(messages.LIST_MEMBERS, self._serve_list_members)
        self.rpc.register(messages.SYNC, self._serve_sync)
        self.rpc.register(messages.RELAY_SYNC, self._serve_relay_sync)
        self.rpc.register(messages.PROMISE, self._serve_promise)
        self.rpc.register(messages.START_ETCD, self._serve_start_etcd)
        self.rpc.register(messages.READ_LOG, self._serve_read_log)

    def _start_incarnation(self) -> None:
        self.incarnation = secrets.token_hex(8)
        self.trim_index = 0
        self._admission_position: Position | None = None
        self._is_admitted = False
        self._highest_term = Position()
        self._promise: PromiseRequest | None = None
        self._leader: Member | None = None
        self._leader_deadline = 0.0
        self._missing_blobs: set[str] = set()
        self._lost_blobs: set[str] = set()

    async def open(self) -> None:
        """Load the replica as a new incarnation, which counts for nothing until it is admitted."""
        self._start_incarnation()
        await self.replica.open()
        self._start_incarnation()
        await self.disk.probe()
        self._find_missing_blobs()
        self.publish(None)

    async def close(self) -> None:
        """Stop every activity, and store a checkpoint so that the next start replays nothing."""
        await self.rpc.close()
        await self.tasks.cancel()
        await self.etcd.transfer_leadership()
        await self.etcd.stop()
        with suppress(UnavailableError):
            await self.replica.write_checkpoint(self.trim_index)
        await self.replica.close()

    @property
    def term(self) -> Position:
        """The highest term that this host has seen. It refuses the leaders of lower ones."""
        return max(self._highest_term, self.replica.term)

    @property
    def promised_epoch(self) -> int:
        """The lowest epoch whose leaders this host accepts."""
        return max(self.replica.promised_epoch, self._highest_term.epoch)

    @property
    def epoch_failure(self) -> str | None:
        """Why the attempts before the promised epoch failed, until that epoch has a leader."""
        is_starting = self._promise and self._promise.epoch > self.term.epoch
        return self._promise.previous_failure if self._promise and is_starting else None

    def accepts_term(self, term: Position) -> bool:
        """Return whether this host follows the leader of `term`."""
        return term >= self.term and term.epoch >= self.promised_epoch

    @property
    def leader(self) -> Member | None:
        """The leader, or the coordinator of a new epoch, if this host has heard from it lately."""
        return self._leader if time.monotonic() < self._leader_deadline else None

    def follow(self, leader: Member | None, timeout: float = LEADER_TIMEOUT_S) -> None:
        """Treat `leader` as the leader for the next `timeout` seconds."""
        previous = self.leader
        self._leader, self._leader_deadline = leader, time.monotonic() + timeout
        if leader != previous:
            self.leader_calls.set_relay(None)
            self.changed.notify()

    @property
    def admission(self) -> Admission:
        """Whether this host counts towards a majority."""
        if self._is_admitted and not self.replica.is_damaged:
            return "admitted"
        return "pending" if self._admission_position else "none"

    def get_report(self) -> Report:
        """Return this host's replication state."""
        if self.replica.is_damaged:
            raise UnavailableError(f"host {self.member.name} is loading its replica")
        return Report(
            member=self.member,
            incarnation=self.incarnation,
            head=self.replica.head,
            term=self.term,
            promised_epoch=self.promised_epoch,
            admission=self.admission,
            is_intact=self.replica.metadata.is_intact,
            has_blobs=not self._missing_blobs,
            has_space=self.disk.has_space,
            is_writable=self.disk.is_writable,
            leader_name=leader.name if (leader := self.leader) else None,
            etcd=self.etcd.get_report(),
        )

    def publish(self, keys: set[ConfigurationKey] | None) -> None:
        """Tell the subscribers which configurations changed; None stands for any of them."""
        self.changed.notify()
        for subscriber in self.subscribers:
            try:
                subscriber(keys)
            except Exception:
                _logger.exception("subscriber %r failed", subscriber)

    def apply_through(self, durable_index: int) -> dict[int, list[Outcome]]:
        """Apply the synced records up to `durable_index`, and return their entries' outcomes."""
        outcomes = self.replica.apply_through(durable_index)
        if outcomes:
            state = self.replica.state
            keys, state.changed_keys = state.changed_keys, set()
            self.publish(keys)
        return outcomes

    async def store_records(
        self, records: list[Record], epoch: int, source: Member | None, durable_index: int = 0
    ) -> None:
        """Sync `records`, after the blobs of those that are not yet durable.

        The blobs of durable records are fetched afterwards, since some may have been collected.
        """
        required_digests: set[str] = set()
        deferred_digests: set[str] = set()
        for record in records:
            is_durable = record.position.index <= durable_index
            (deferred_digests if is_durable else required_digests).update(record.blob_digests)
        self._missing_blobs.update(d for d in deferred_digests if not self.blobs.retain(d))
        try:
            await self.transfer.fetch_blobs(required_digests, source)
            await self.replica.store_records(records, epoch)
        except StorageFullError:
            self.disk.record_write_failure()
            raise
        finally:
            if self._missing_blobs:
                self.tasks.start_once("repair", self._repair_blobs)

    async def catch_up(self, source: Member, epoch: int) -> None:
        """Make this host's log equal to that of `source`, on the authority of `epoch`."""
        replica = self.replica
        previous = replica.head
        while True:
            page = await self.rpc.call(source, messages.READ_LOG, previous, TRANSFER_TIMEOUT_S)
            if page.head.position < replica.head.position:
                raise UnavailableError(f"host {source.name} is behind this host")
            applied = replica.get_record(replica.state.position.index)
            if page.records is not None:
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

    async def _install_snapshot(self, source: Member, epoch: int) -> None:
        _logger.info("installing a snapshot of host %s", source.name)
        await self.transfer.install_snapshot(source, epoch)
        self._find_missing_blobs()
        self.publish(None)

    async def admit_at(self, position: Position) -> None:
        """Count towards majorities once the log reaches `position` and no blob is missing."""
        incarnation = self.incarnation
        self._admission_position = position
        if self._is_admitted or self._missing_blobs or self.replica.head.position < position:
            return
        if not self.replica.metadata.is_intact:
            await self.replica.mark_intact()
        self._is_admitted = incarnation == self.incarnation
        self.changed.notify()

    async def _serve_report(self, _: None) -> Report:
        return self.get_report()

    async def _serve_list_members(self, _: None) -> dict[str, Member]:
        return self.replica.members

    async def _serve_sync(self, request: SyncRequest) -> Report:
        if self.accepts_term(request.term) and not self.replica.is_damaged:
            self._highest_term = request.term
            self.follow(request.leader)
            self.leader_calls.set_relay(request.relay)
            # The answer does not wait long, so that a slow disk does not look like a lost host.
            acceptance = self.tasks.start_once("sync", lambda: self._accept_sync(request))
            await asyncio.wait([acceptance], timeout=HEARTBEAT_INTERVAL_S)
        return self.get_report()

    async def _serve_relay_sync(self, relay: RelayRequest) -> dict[str, Report]:
        return await self.rpc.call_all(relay.hosts, messages.SYNC, relay.request, relay.timeout_s)

    async def _accept_sync(self, request: SyncRequest) -> None:
        leader, epoch = request.leader, request.term.epoch
        if not self.replica.has_record(request.previous):
            self.tasks.start_once("catch up", lambda: self.catch_up(leader, epoch))
            return
        last = request.records[-1].id if request.records else request.previous
        if request.records:
            await self.store_records(request.records, epoch, leader, request.durable_index)
        if self.replica.has_record(last):
            self.apply_through(min(request.durable_index, last.position.index))
            self.trim_index = request.trim_index
        if request.admission and request.admission[0] == self.incarnation:
            await self.admit_at(request.admission[1])

    async def _serve_promise(self, request: PromiseRequest) -> Report:
        if request != self._promise:
            if request.epoch <= self.promised_epoch:
                raise UnavailableError(f"epoch {request.epoch} is already taken")
            await self.replica.promise_epoch(request.epoch)
            self._promise = request
        if request.epoch != self.promised_epoch:
            raise UnavailableError(f"epoch {request.epoch} is superseded")
        self.follow(request.coordinator, _COORDINATOR_TIMEOUT_S)
        return self.get_report()

    async def _serve_start_etcd(self, request: StartEtcdRequest) -> None:
        if request.epoch != self.promised_epoch:
            raise UnavailableError(f"epoch {request.epoch} is not epoch {self.promised_epoch}")
        await self.etcd.start(request)

    async def _serve_read_log(self, previous: RecordId) -> LogPage:
        head = self.get_report().head
        return LogPage(self.replica.read_page(previous), head, self.replica.state.position.index)

    def _find_missing_blobs(self) -> None:
        self.blobs.forget_deleted_files()
        referenced = self.replica.referenced_blobs - self._lost_blobs
        self._missing_blobs = {digest for digest in referenced if digest not in self.blobs}
        if self._missing_blobs:
            self.tasks.start_once("repair", self._repair_blobs)

    async def _repair_blobs(self) -> None:
        async def repair(digest: str) -> None:
            try:
                await self.transfer.fetch_blobs([digest], self.leader)
            except BlobLostError:
                # Waiting cannot bring it back, and would stop the whole cluster.
                if digest in self.replica.referenced_blobs:
                    _logger.error("no host has blob %s", digest)
                    self._lost_blobs.add(digest)
            except UnavailableError as error:
                _logger.info("cannot repair blob %s yet: %s", digest, error)

        await asyncio.gather(*map(repair, self._missing_blobs & self.replica.referenced_blobs))
        self._find_missing_blobs()

    def _is_checkpoint_due(self) -> bool:
        """Running configurations change the same rows repeatedly, so a busy host waits longer."""
        row_count = sum(len(table.changes) for table in self.replica.state.tables)
        age_s = time.monotonic() - self._checkpoint_time
        return (
            row_count <= _CHECKPOINT_ROWS_PER_S * age_s
            or row_count >= _MAX_BUFFERED_ROW_COUNT
            or age_s >= _MAX_CHECKPOINT_INTERVAL_S
        )

    async def _maintain_once(self) -> None:
        if await self.replica.needs_reopening():
            _logger.error("the replica is damaged, and is being reloaded")
            await self.open()
        await self.disk.probe()
        self._find_missing_blobs()
        self.transfer.delete_abandoned_snapshots()
        await self.etcd.stop(below_epoch=self.term.epoch)
        if self._is_checkpoint_due():
            await self.replica.write_checkpoint(self.trim_index)
            self._checkpoint_time = time.monotonic()
        self.blobs.collect_garbage(self.replica.referenced_blobs, self.settings.blob_retention_s)

    async def maintain(self) -> None:
        """Checkpoint, trim, repair and collect garbage, until cancelled."""
        while True:
            await asyncio.sleep(_MAINTENANCE_INTERVAL_S)
            try:
                await self._maintain_once()
            except (UnavailableError, OSError) as error:
                _logger.warning("maintenance failed: %s", error)
            except Exception:
                _logger.exception("maintenance failed")
