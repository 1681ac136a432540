"""A host's copy of the ledger: a durable log, and the state at the majority-durable position."""

import asyncio
import logging
import sys
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import Future
from contextlib import closing
from pathlib import Path
from typing import ParamSpec, TypeVar

from msgspec.structs import replace

from qpunet.control.ledger.database import Database, Metadata, replace_database
from qpunet.control.ledger.entries import (
    AddUser,
    AddWorkerCredential,
    CancelSweep,
    DeleteSweep,
    EntryPart,
    Outcome,
    RegisterCertificate,
    RenewWorkerCredential,
    RequestEstimates,
    RevokeUser,
    RevokeWorkerCredential,
    SetMembers,
    SetPriority,
    SetTokensDisabled,
    SubmitSweep,
)
from qpunet.control.ledger.errors import CorruptReplicaError
from qpunet.control.ledger.history import LabeledRecordId, TrimmedHistory, extend_labels
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.quarantine import Quarantine
from qpunet.control.ledger.records import Record, RecordId
from qpunet.control.ledger.row_checksums import RowChecksums, RowItems
from qpunet.control.ledger.state import LedgerState
from qpunet.control.ledger.tables import Checkpoint, ResidentTable
from qpunet.control.ledger.transitions import apply_record
from qpunet.support.durable_files import create_private_directory
from qpunet.support.errors import THREAD_ERRORS, UnavailableError
from qpunet.support.network.members import Member

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")

DATABASE_NAME = "replica.sqlite"
_PAGE_BYTES = 1 << 20
_CACHED_RECORD_COUNT = 32
_USER_ENTRIES = (
    SubmitSweep,
    CancelSweep,
    SetPriority,
    DeleteSweep,
    RequestEstimates,
    AddUser,
    RevokeUser,
    AddWorkerCredential,
    RevokeWorkerCredential,
    RenewWorkerCredential,
    SetTokensDisabled,
)

_logger = logging.getLogger(__name__)


def _has_request(record: Record) -> bool:
    """Return whether `record` holds something that the cluster cannot compute again."""
    return any(
        bool(entry.sweep_id and entry.entry_bytes)
        if isinstance(entry, EntryPart)
        else isinstance(entry, _USER_ENTRIES)
        for entry in record.entries
    )


def _is_in_history(database: Database, record: LabeledRecordId) -> bool:
    if stored := database.read_record(record.id.position.index):
        return stored.id == record.id
    tables = (ResidentTable(name, int, database).rows for name in ("epoch_ends", "epoch_labels"))
    return TrimmedHistory(database.metadata.position, *tables).includes(record)


async def _save_nothing() -> None:
    pass


class Replica:
    """The log is synced record by record; the state follows it in periodic checkpoints.

    Writes run one at a time, in a thread, and finish even if their caller is cancelled.

    Attributes:
        state: the result of the records that are known to be majority-durable.
        pending: the records after `state.position`. A new epoch may replace them.
        is_damaged: the file or the state is unusable, and `open` must be called again.
        save_fork: called before another history replaces an applied record or a user's request.
            It may call `copy_database`. If it fails, nothing is replaced.
        handle_reload: called when `state` is a new object, before any other task can see that.
    """

    state: LedgerState
    pending: list[Record]

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.is_damaged = False
        self.save_fork: Callable[[], Awaitable[None]] = _save_nothing
        self.handle_reload: Callable[[], None] = lambda: None
        self._path = directory / DATABASE_NAME
        self._quarantine = Quarantine(self._path)
        self._candidate_check_time = 0.0
        self._lock = asyncio.Lock()
        self._checkpoint_lock = asyncio.Lock()
        self._trim_index = 0
        self._is_open = False

    async def _run_exclusively(self, operation: Callable[[], Awaitable[Result]]) -> Result:
        async def run() -> Result:
            async with self._lock:
                return await operation()

        return await asyncio.shield(run())

    async def _run_in_thread(
        self,
        function: Callable[Arguments, Result],
        *args: Arguments.args,
        **kwargs: Arguments.kwargs,
    ) -> Result:
        """If this raises before `function` has started, then `function` never runs."""
        future = Future[Result]()

        def run_unless_cancelled() -> None:
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(function(*args, **kwargs))
                except BaseException as error:
                    future.set_exception(error)

        try:
            await asyncio.to_thread(run_unless_cancelled)
        except THREAD_ERRORS as error:
            # The executor queues a call before it starts a thread, so another thread would run it.
            if future.cancel():
                raise UnavailableError(f"no thread for {self._path}: {error!r}") from error
        return await asyncio.wrap_future(future)

    def _require_open(self) -> None:
        if self.is_damaged or not self._is_open:
            raise UnavailableError(f"replica {self._path} is not open")

    async def _write(self, operation: Callable[[], Awaitable[None]]) -> None:
        async def check_and_write() -> None:
            self._require_open()
            await operation()

        await self._run_exclusively(check_and_write)

    def _mark_damaged(self) -> None:
        self.is_damaged = True

    def _open_database(self, checksums: RowChecksums | None = None) -> Database:
        self._quarantine.finish_renames()
        try:
            return Database(self._path, self._mark_damaged, checksums)
        except CorruptReplicaError as error:
            _logger.error("starting with an empty replica: %s", error)
            self._quarantine.add_replica()
            return Database(self._path, self._mark_damaged)

    def _load(self, checksums: RowChecksums | None) -> tuple[Database, LedgerState, list[Record]]:
        create_private_directory(self.directory)
        database = self._open_database(checksums)
        if database.metadata.position.index or database.read_record(1):
            self._quarantine.forget_candidate()
        elif candidate := self._quarantine.verify_candidate():
            database.close()
            self._quarantine.restore_candidate(candidate, database.metadata.promised_epoch)
            database = self._open_database()
        position = database.metadata.position
        state = LedgerState(database, position)
        return database, state, list(database.iterate_records(position.index))

    async def _reload(self, checksums: RowChecksums | None = None) -> None:
        self.is_damaged = True
        self._close_database()
        self._database, self.state, records = await self._run_in_thread(self._load, checksums)
        self._applied = deque(records[:1], maxlen=_CACHED_RECORD_COUNT)
        self.pending = records[1:]
        self._is_open, self.is_damaged = True, False
        self.handle_reload()

    def _close_database(self) -> None:
        if self._is_open:
            self._is_open = False
            self._database.close()

    async def open(self) -> None:
        """Load the file. A corrupt one is renamed to `corrupt-*`, and the replica starts empty."""
        await self._run_exclusively(self._reload)

    async def needs_reopening(self) -> bool:
        """Return whether `open` can repair the replica. That is not so during a reload."""
        async with self._lock:
            return self.is_damaged or self._database.is_unlinked or await self._check_candidate()

    async def _check_candidate(self) -> bool:
        """Return whether a quarantined file verifies. At most 10% of the time goes to this."""
        if self._last_record or (start_time := time.monotonic()) < self._candidate_check_time:
            return False
        candidate = await self._run_in_thread(self._quarantine.verify_candidate)
        self._candidate_check_time = start_time + 10 * (time.monotonic() - start_time)
        return candidate is not None

    async def close(self) -> None:
        """Wait for the running write, and close the file."""
        async with self._lock:
            self._close_database()

    @property
    def metadata(self) -> Metadata:
        """The stored metadata."""
        return self._database.metadata

    @property
    def is_intact(self) -> bool:
        """Whether the replica was complete once, as opposed to empty or still catching up."""
        return self.metadata.is_intact

    @property
    def _last_record(self) -> Record | None:
        records = self.pending or self._applied
        return records[-1] if records else None

    @property
    def head(self) -> RecordId:
        """The last synced record."""
        return record.id if (record := self._last_record) else RecordId()

    @property
    def term(self) -> Position:
        """The term of the last synced record."""
        return record.term if (record := self._last_record) else Position()

    @property
    def promised_epoch(self) -> int:
        """The lowest epoch whose records this replica still accepts."""
        return max(self.metadata.promised_epoch, self.term.epoch)

    @property
    def members(self) -> dict[str, Member]:
        """The membership that defines a majority: the latest in the log, durable or not."""
        for record in reversed(self.pending):
            for entry in reversed(record.entries):
                if isinstance(entry, SetMembers):
                    return entry.members
        return self.state.members

    def list_revoked_serials(self) -> frozenset[str]:
        """Return the certificates of the hosts that the log has removed, durably or not."""
        certificates = self.state.certificates.rows
        host_names = {serial: certificate.host_name for serial, certificate in certificates.items()}
        serials = {serial for serial, certificate in certificates.items() if certificate.is_revoked}
        for entry in (entry for record in self.pending for entry in record.entries):
            if isinstance(entry, RegisterCertificate):
                host_names.setdefault(entry.serial, entry.host_name)
            elif isinstance(entry, SetMembers):
                serials.update(s for s, name in host_names.items() if name not in entry.members)
        return frozenset(serials)

    @property
    def last_applied(self) -> LabeledRecordId:
        """The record at `state.position`."""
        if not self._applied:
            return LabeledRecordId()
        label = self.state.epoch_labels.rows.get(str(self.state.position.epoch))
        return LabeledRecordId(self._applied[-1].id, label)

    def is_in_history(self, record: LabeledRecordId) -> bool:
        """Return whether the log holds `record`, or held it before it was trimmed."""
        if stored := self.get_record(record.id.position.index):
            return stored.id == record.id
        state = self.state
        history = TrimmedHistory(state.position, state.epoch_ends.rows, state.epoch_labels.rows)
        return history.includes(record)

    def _find_last_irreplaceable(self) -> LabeledRecordId:
        """Return the last record that is applied or holds a user's request."""
        if not (requests := list(filter(_has_request, self.pending))):
            return self.last_applied
        labels = extend_labels(self.state.epoch_labels.rows, self.pending)
        return LabeledRecordId(requests[-1].id, labels.get(str(requests[-1].position.epoch)))

    @property
    def referenced_blobs(self) -> set[str]:
        """The digests of the blobs that the state or a pending record refers to."""
        digests = set(self.state.blob_references.rows)
        digests.update(*(record.blob_digests for record in self.pending))
        return digests

    def get_record(self, index: int) -> Record | None:
        """Return the record at `index`, or None if it is trimmed or not yet synced."""
        offset = index - self.state.position.index
        if offset > 0:
            return self.pending[offset - 1] if offset <= len(self.pending) else None
        if -offset < len(self._applied):
            return self._applied[offset - 1]
        return self._database.read_record(index)

    def has_record(self, record_id: RecordId) -> bool:
        """Return whether the log holds the record `record_id`."""
        record = self.get_record(record_id.position.index)
        return record is not None and record.digest == record_id.digest

    def read_page(self, previous: RecordId) -> list[Record] | None:
        """Return about 1 MiB of the records after `previous`, or None if it is not in the log."""
        if not self.has_record(previous):
            return None
        records: list[Record] = []
        size = 0
        index = previous.position.index
        while size < _PAGE_BYTES and (record := self.get_record(index + len(records) + 1)):
            records.append(record)
            size += len(record.payload) + 256
        return records

    def _require_epoch(self, epoch: int) -> None:
        if epoch < self.promised_epoch:
            raise UnavailableError(f"epoch {epoch} is below epoch {self.promised_epoch}")

    def _check_successor(self, record: Record) -> None:
        """Raise unless `record` may be written at its index, replacing any record there."""
        index = record.position.index
        previous, replaced = self.get_record(index - 1), self.get_record(index)
        if previous is None or previous.digest != record.previous_digest:
            raise UnavailableError(f"record {record.position} does not extend this replica's log")
        if replaced and (
            index <= self.state.position.index or replaced.position == record.position
        ):
            _logger.error("the ledger diverges at record %s", record.position)
            raise UnavailableError(f"record {record.position} conflicts with a final record")

    async def store_records(self, records: Sequence[Record], epoch: int) -> None:
        """Sync consecutive `records` on the authority of a leader or coordinator of `epoch`."""

        async def write() -> None:
            self._require_epoch(epoch)
            new_records = [record for record in records if not self.has_record(record.id)]
            if not new_records:
                return
            self._check_successor(new_records[0])
            index = new_records[0].position.index
            if any(map(_has_request, self.pending[index - self.state.position.index - 1 :])):
                await self.save_fork()
                self._check_successor(new_records[0])
            # Replaced records must not be applied while the write is in progress.
            replaced = self.pending[index - self.state.position.index - 1 :]
            del self.pending[len(self.pending) - len(replaced) :]
            try:
                await self._run_in_thread(self._database.write_records, index, new_records)
            except UnavailableError:
                self.pending += replaced
                raise
            self.pending += new_records

        await self._write(write)

    def apply_through(self, index: int) -> dict[int, list[Outcome]]:
        """Apply the pending records up to `index`, and return their outcomes by record index."""
        outcomes = {}
        while self.pending and self.state.position.index < index and not self.is_damaged:
            record = self.pending.pop(0)
            self._applied.append(replace(record))  # The copy does not keep the decoded entries.
            try:
                outcomes[record.position.index] = apply_record(self.state, record)
            except BaseException:
                self._mark_damaged()
                raise
        return outcomes

    async def promise_epoch(self, epoch: int) -> None:
        """Durably refuse every epoch up to and excluding `epoch`, which must be a new one."""

        async def write() -> None:
            self._require_epoch(epoch - 1)
            await self._run_in_thread(self._database.update_metadata, promised_epoch=epoch)

        await self._write(write)

    async def mark_intact(self) -> None:
        """Record that this replica has caught up, so that it counts at a cold start."""
        await self._write(
            lambda: self._run_in_thread(self._database.update_metadata, is_intact=True)
        )

    async def write_checkpoint(self, trim_index: int = 0) -> None:
        """Store the state's buffered changes, and trim the applied records below `trim_index`."""

        async def write() -> None:
            if state is not self.state:
                raise UnavailableError("the replica was reloaded during a checkpoint")
            await self._run_in_thread(self._database.write_checkpoint, groups, position, trim_index)
            self._trim_index = min(trim_index, position.index)
            checkpoint.release_buffers()

        async with self._checkpoint_lock:
            self._require_open()
            state, position = self.state, self.state.position
            if position == self.metadata.position and trim_index <= self._trim_index:
                return
            # Encoding takes longer than writing, so it does not hold up the log.
            checkpoint = Checkpoint(state.tables)
            groups = []
            for group in checkpoint.encode_groups():
                groups.append(group)
                await asyncio.sleep(0)
            await self._write(write)

    @property
    def used_bytes(self) -> int:
        """See `Database.used_bytes`."""
        return self._database.used_bytes

    @property
    def unused_bytes(self) -> int:
        """See `Database.unused_bytes`."""
        return self._database.unused_bytes

    async def shrink_file(self) -> bool:
        """Run one step of `Database.shrink_file`."""
        self._require_open()
        return await self._run_exclusively(lambda: self._run_in_thread(self._database.shrink_file))

    async def encode_manifest(self) -> bytes:
        """Return what another host needs to omit this replica's rows from a snapshot."""
        await self.write_checkpoint()
        return await self._run_exclusively(
            lambda: self._run_in_thread(self._database.encode_manifest)
        )

    async def write_snapshot(
        self, target: Path, manifest: bytes = b"", max_bytes: int = sys.maxsize
    ) -> None:
        """Copy the current state and the log to the new file `target`, for a `manifest`'s host.

        Raises `StorageFullError` if that takes more than `max_bytes`.
        """
        await self.write_checkpoint()
        if not manifest:
            await self._run_in_thread(self._database.write_snapshot, target, max_bytes)
            return
        write_delta = await self._run_exclusively(
            lambda: self._run_in_thread(self._database.begin_delta, target, max_bytes)
        )
        await self._run_in_thread(write_delta, manifest)

    async def copy_database(self, target: Path) -> None:
        """Copy the last checkpoint and the log to the new file `target`."""
        await self._run_in_thread(self._database.write_snapshot, target)

    def _check_snapshot(self, snapshot: Database, record: LabeledRecordId) -> bool:
        """Return whether the history of `snapshot` has `record`.

        Raise if it would set the state back, unless it is of another history with a later end.
        """
        if (position := snapshot.metadata.position) < self.state.position:
            log = snapshot.iterate_records(position.index)
            head_position = max((record.position for record in log), default=position)
            if head_position <= self.head.position or _is_in_history(snapshot, self.last_applied):
                raise UnavailableError(f"the snapshot is older than {self.state.position}")
        return _is_in_history(snapshot, record)

    async def install_snapshot(self, snapshot: Path, epoch: int) -> None:
        """Replace the state and the log with another replica's `snapshot`, which it may move."""

        def prepare(record: LabeledRecordId) -> tuple[Database, RowItems | None, bool]:
            """The last value is whether the snapshot's history has `record`."""
            with closing(Database(snapshot)) as database:
                is_continued = self._check_snapshot(database, record)
                is_intact = self.metadata.is_intact
                database.update_metadata(promised_epoch=self.promised_epoch, is_intact=is_intact)
                database.empty_write_ahead_log()
                return database, self._database.find_replaced_items(database), is_continued

        def replace_contents(source: Database, replaced_items: RowItems | None) -> RowChecksums:
            if replaced_items is None:
                replace_database(snapshot, self._path)
                return source.checksums
            with closing(Database(self._path, checksums=self._database.checksums)) as database:
                database.apply_delta(source, replaced_items)
                return database.checksums

        async def write() -> None:
            self._require_epoch(epoch)
            record = self._find_last_irreplaceable()
            source, replaced_items, is_continued = await self._run_in_thread(prepare, record)
            if not is_continued:
                await self.save_fork()
            self._mark_damaged()
            self._close_database()
            await self._reload(await self._run_in_thread(replace_contents, source, replaced_items))

        await self._write(write)
