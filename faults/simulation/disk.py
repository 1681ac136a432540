"""A disk in memory, under the real `Replica` and its rules for epochs and conflicting records."""

import copy
from collections import deque
from collections.abc import Awaitable, Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from faults.simulation.world import ViolationError, World, sleep
from qpunet.control.ledger.database import Metadata
from qpunet.control.ledger.entries import Outcome, RegisterCertificate, SetMembers
from qpunet.control.ledger.model import Certificate, Position
from qpunet.control.ledger.records import Record
from qpunet.control.ledger.replica import Replica
from qpunet.control.ledger.tables import encode_value
from qpunet.support.errors import StorageFullError
from qpunet.support.network.members import Member


class Batch(msgspec.Struct):
    """The clients' only entry. Like a real batch, it counts once however often it is appended."""

    batch_index: int
    blob_digests: set[str]
    is_bulk: bool
    copied_bytes: int = 0


class Table(NamedTuple):
    """A substitute for `ResidentTable`, which is copied instead of changed."""

    rows: dict[str, Any]


class State(NamedTuple):
    """A small, immutable substitute for `LedgerState`. Only the checks read its `history`."""

    position: Position
    members: dict[str, Member]
    batch_indices: frozenset[int] = frozenset()
    blob_digests: frozenset[str] = frozenset()
    certificates: Table = Table({})
    epoch_ends: Table = Table({})
    epoch_labels: Table = Table({})
    history: tuple[Record, ...] = ()

    def count_buffered_specs(self) -> int:
        return 0

    def estimate_sweep_bytes(self, entry: object, entry_bytes: int) -> int:
        """Return the entry's own size, since this state has no sweeps."""
        return entry_bytes

    def apply_record(self, record: Record) -> tuple["State", list[Outcome]]:
        """Return the state after `record`, and the outcomes of its entries."""
        members, indices, outcomes = self.members, self.batch_indices, []
        certificates, ends, labels = self.certificates.rows, self.epoch_ends, self.epoch_labels
        if record.position.epoch != self.position.epoch:
            ends = Table(ends.rows | {str(self.position.epoch): self.position.index})
            labels = Table(labels.rows | {str(record.position.epoch): int(record.digest[:8], 16)})
        entries: Sequence[Any] = record.entries
        for entry in entries:
            if isinstance(entry, SetMembers):
                members = entry.members
                certificates = {
                    serial: Certificate(c.host_name, c.is_revoked or c.host_name not in members)
                    for serial, c in certificates.items()
                }
                outcomes.append(Outcome("applied"))
            elif isinstance(entry, RegisterCertificate):
                certificates = {entry.serial: Certificate(entry.host_name)} | certificates
                outcomes.append(Outcome("applied"))
            else:
                outcomes.append(Outcome("duplicate" if entry.batch_index in indices else "applied"))
                indices |= {entry.batch_index}
        digests = self.blob_digests | record.blob_digests
        tables, history = (Table(certificates), ends, labels), (*self.history, record)
        return State(record.position, members, indices, digests, *tables, history), outcomes


class Disk:
    """A host's synced data, with the methods of `Database` that `Replica` calls."""

    def __init__(self) -> None:
        self.metadata = Metadata()
        self.checkpoint = State(Position(), {})
        self.records: dict[int, Record] = {}
        self.blobs: set[str] = set()

    def create_copy(self) -> "Disk":
        """Return an independent disk with the same contents."""
        disk = copy.copy(self)
        disk.records, disk.blobs = dict(self.records), set(self.blobs)
        return disk

    def has_record(self, record: Record) -> bool:
        """Return whether `record` is in the log or in the checkpoint."""
        index, history = record.position.index, self.checkpoint.history
        return (history[index - 1] if index <= len(history) else self.records.get(index)) == record

    def list_history(self) -> list[Record]:
        """Return every record, also the trimmed ones."""
        history = self.checkpoint.history
        return [*history, *self.iterate_records(len(history) + 1)]

    @property
    def head_position(self) -> Position:
        return self.records[max(self.records)].position if self.records else Position()

    def iterate_records(self, first_index: int) -> Iterator[Record]:
        return (record for index, record in self.records.items() if index >= first_index)

    def read_rows(self, table_name: str) -> list[tuple[str, bytes]]:
        rows = getattr(self.checkpoint, table_name).rows
        return [(key, encode_value(value)) for key, value in rows.items()]

    def read_record(self, index: int) -> Record | None:
        return self.records.get(index)

    def write_records(self, first_index: int, records: Sequence[Record]) -> None:
        self.records = {i: record for i, record in self.records.items() if i < first_index}
        self.records.update((record.position.index, record) for record in records)

    def write_checkpoint(self, state: State, trim_index: int) -> None:
        self.checkpoint, trim_index = state, min(trim_index, state.position.index)
        self.update_metadata(position=state.position)
        self.records = {i: record for i, record in self.records.items() if i >= trim_index}

    def update_metadata(self, **changes: object) -> None:
        self.metadata = replace(self.metadata, **changes)

    def close(self) -> None:
        """There is no file to close."""


class SimulatedReplica(Replica):
    """Replaces the file, the threads and the ledger's tables.

    Args:
        handle_write: called after each access to `disk`.
        handle_apply: called with each applied record and the state after it.
    """

    state: Any

    def __init__(
        self,
        world: World,
        disk: Disk,
        handle_write: Callable[[], None],
        handle_apply: Callable[[Record, State], None],
    ) -> None:
        super().__init__(Path())
        self.is_full = False
        self._world = world
        self._disk = disk
        self._handle_write = handle_write
        self._handle_apply = handle_apply
        self._waiting_operations = deque[object]()
        self._busy_deadline = 0.0

    async def _run_exclusively(self, operation: Callable[[], Awaitable[Any]]) -> Any:
        self._waiting_operations.append(operation)
        while self._waiting_operations[0] is not operation:
            await sleep(max(self._busy_deadline - self._world.now, 1e-5))
        try:
            return await operation()
        finally:
            self._waiting_operations.popleft()

    async def _run_in_thread(self, function: Any, *args: Any, **kwargs: Any) -> Any:
        """A power loss during the first delay drops the write, and during the second keeps it."""
        half_duration_s = self._world.draw_latency() / 2
        self._busy_deadline = self._world.now + 2 * half_duration_s
        await sleep(half_duration_s)
        if self.is_full and not self.is_damaged:
            raise StorageFullError("the disk is full")
        result = function(*args, **kwargs)
        self._handle_write()
        await sleep(half_duration_s)
        return result

    def _load(self, checksums: object) -> Any:
        disk, state = self._disk, self._disk.checkpoint
        return disk, state, [r for i, r in disk.records.items() if i >= state.position.index]

    @property
    def referenced_blobs(self) -> set[str]:
        return set(self.state.blob_digests).union(*(r.blob_digests for r in self.pending))

    def apply_through(self, index: int) -> dict[int, list[Outcome]]:
        outcomes = {}
        while self.pending and self.state.position.index < index and not self.is_damaged:
            self._applied.append(record := self.pending.pop(0))
            self.state, outcomes[record.position.index] = self.state.apply_record(record)
            self._handle_apply(record, self.state)
        return outcomes

    async def install_disk(self, snapshot: Any, epoch: int) -> None:
        """Do what `install_snapshot` does with a file."""

        def replace_contents() -> None:
            self._disk.checkpoint, self._disk.records = snapshot.checkpoint, snapshot.records
            self._disk.update_metadata(position=snapshot.checkpoint.position)

        async def write() -> None:
            self._require_epoch(epoch)
            is_continued = self._check_snapshot(snapshot, self.last_applied)
            if is_continued != all(map(snapshot.has_record, self.state.history[-1:])):
                raise ViolationError(f"P1: is_continued is {is_continued} at {self.state.position}")
            self._mark_damaged()
            await self._run_in_thread(replace_contents)
            await self._reload()

        await self._write(write)
