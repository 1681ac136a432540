"""A replica's SQLite file: the log's tail, a checkpoint of the state, and metadata."""

import os
import sqlite3
import sys
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import reduce
from itertools import pairwise
from operator import xor
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from qpunet.control.ledger import deltas
from qpunet.control.ledger.errors import CorruptReplicaError
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.records import FORMAT_VERSION, Record
from qpunet.control.ledger.row_checksums import (
    ROWID,
    RowChecksums,
    RowItems,
    combine_checksums,
    compute_checksum,
)
from qpunet.control.ledger.row_scan import SWEEP_ID_LENGTH, connect_database, verify_rows
from qpunet.control.ledger.tables import RowGroup
from qpunet.support.durable_files import replace_durably, sync_path
from qpunet.support.errors import QpunetError, StorageFullError, UnavailableError

_PLAUSIBLE_FORMAT_VERSIONS = range(64)
"""Any other value in the header is taken for corruption."""
_MIN_SQLITE_VERSION = (3, 27)
"""The first one with `VACUUM INTO`."""
_UNWRITABLE_CODES = (
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_PROTOCOL,
    sqlite3.SQLITE_READONLY,
    sqlite3.SQLITE_PERM,
)
_READ_ERROR_CODES = (
    sqlite3.SQLITE_IOERR_READ,
    sqlite3.SQLITE_IOERR_SHORT_READ,
    sqlite3.SQLITE_IOERR | 33 << 8,  # SQLITE_IOERR_CORRUPTFS, which earlier libraries lack.
)

_SCHEMA = f"""
PRAGMA auto_vacuum = INCREMENTAL;
BEGIN;
CREATE TABLE log (record_index INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE rows (
    table_name TEXT, key TEXT, checksum INTEGER NOT NULL, value BLOB NOT NULL,
    PRIMARY KEY (table_name, key)
);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""
# In WAL mode, only `synchronous = FULL` syncs every commit. A deletion must need almost no space,
# so its commit neither overwrites the freed pages nor moves others into them: see `shrink_file`.
_WRITER_SETTINGS = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA journal_size_limit = 4194304;
PRAGMA secure_delete = FAST;
"""
_SELECT_ROW = "SELECT checksum, value FROM rows WHERE table_name = ? AND key = ?"
_SELECT_RECORD = "SELECT record_index, data FROM log WHERE record_index = ?"
_SELECT_RECORDS = "SELECT record_index, data FROM log WHERE record_index >= ? ORDER BY record_index"
_SELECT_KEYS = (
    "SELECT key FROM rows WHERE table_name = ? AND key >= ? AND key < ? ORDER BY 1 LIMIT ?"
)
_SELECT_PREVIOUS = (
    "SELECT * FROM rows WHERE (table_name, key) < (?, ?) ORDER BY 1 DESC, 2 DESC LIMIT 1"
)
_SELECT_NEXT = "SELECT * FROM rows WHERE (table_name, key) > (?, ?) ORDER BY 1, 2 LIMIT 1"
_SELECT_HISTORY = "SELECT checksum FROM rows WHERE table_name IN ('epoch_ends', 'epoch_labels')"
_SELECT_COLUMNS = (
    "SELECT record_index, data, table_name, key, checksum, value FROM log, rows LIMIT 0"
)
_METADATA_TABLE = "metadata"
_COLUMNS = "rowid, table_name, key, checksum, value"
_SELECT_SIZES = (
    f"SELECT table_name, CASE WHEN substr(key, {SWEEP_ID_LENGTH + 1}, 1) = '/' "
    f"THEN substr(key, 1, {SWEEP_ID_LENGTH}) END, count(*), sum(length(value) + 2 * length(key)) "
    "FROM rows WHERE {} GROUP BY 1, 2"
)
_DELTA_PAGE_BYTES = 32 << 10
_BULK_CACHE_KIB = 64 << 10
_FULL_AUTO_VACUUM = 1
_MAX_UNUSED_BYTES = 256 << 10
_SHRINK_PAGE_COUNT = 1000


class Metadata(msgspec.Struct, frozen=True):
    """Values that are stored with the checkpoint.

    Attributes:
        position: the last record that the checkpoint includes.
        row_checksum: XOR of the checksums of the state's rows. It reveals a lost or old row.
        promised_epoch: this host refuses the leaders of lower epochs.
        is_intact: the replica was complete once, as opposed to empty or still catching up.
        format_version: the header's copy has no checksum. Formats 1 to 4 lack this one.
    """

    position: Position = Position()
    row_checksum: int = 0
    promised_epoch: int = 0
    is_intact: bool = False
    format_version: int = 0


class _RowChange(NamedTuple):
    table_name: str
    key: str
    old_checksum: int | None
    new_checksum: int | None = None
    rowid: int = 0


class _Sizes(NamedTuple):
    """Changes of the attributes of `RowChecksums` with these names."""

    row_counts: Counter[str]
    sweep_bytes: Counter[str]


def list_database_files(path: Path) -> list[Path]:
    """Return the files that make up the database at `path`."""
    return [path, *(path.with_name(path.name + suffix) for suffix in ("-wal", "-shm"))]


def replace_database(source: Path, target: Path) -> None:
    """Replace the closed database `target` with `source`, whose write-ahead log is empty."""
    for path in list_database_files(target)[1:]:
        path.unlink(missing_ok=True)
    replace_durably(source, target)


def _get_inodes(path: Path) -> list[int | None]:
    return [file.stat().st_ino if file.exists() else None for file in list_database_files(path)]


def _is_resource_error(error: Exception) -> bool:
    """Return whether `error` comes from a lack of space, descriptors, locks or permissions."""
    code = getattr(error, "sqlite_errorcode", 0)
    return code & 0xFF in _UNWRITABLE_CODES and code not in _READ_ERROR_CODES


def _has_intact_schema(path: Path) -> bool:
    """A damaged name in the schema gives the same error code as an unsupported statement."""
    try:
        with closing(connect_database(path)) as connection:
            connection.execute(_SELECT_COLUMNS)
    except (sqlite3.Error, UnicodeDecodeError) as error:
        return _is_resource_error(error)
    return True


def _verify_row(table_name: str, key: str, checksum: int, value: Any) -> bytes:
    if not isinstance(value, bytes) or checksum != compute_checksum(table_name, key, value):
        raise CorruptReplicaError(f"row {key!r} of {table_name} does not match its checksum")
    return value


def _decode_record(index: int, data: Any) -> Record:
    if not isinstance(data, bytes) or (record := Record.decode(data)).position.index != index:
        raise CorruptReplicaError(f"row {index} of the log does not hold that record")
    return record


def _read_metadata(connection: sqlite3.Connection) -> Metadata:
    row = connection.execute(_SELECT_ROW, (_METADATA_TABLE, "")).fetchone()
    stored = _verify_row(_METADATA_TABLE, "", *row) if row else b"{}"
    return msgspec.json.decode(stored, type=Metadata)


def _encode_row(table_name: str, key: str, value: bytes) -> tuple[str, str, int, bytes]:
    return table_name, key, compute_checksum(table_name, key, value), value


def _verify_contents(path: Path | None, connection: sqlite3.Connection) -> RowChecksums:
    """Check every page, row and record."""
    checksums = verify_rows(path, connection)
    metadata = _read_metadata(connection)
    metadata_checksum = checksums.get_checksum(_METADATA_TABLE, "")
    row_checksum = reduce(xor, map(combine_checksums, checksums.iterate_items()))
    if row_checksum ^ (metadata_checksum or 0) != metadata.row_checksum:
        raise CorruptReplicaError("the rows do not match the checkpoint's checksum")
    records = (_decode_record(*row) for row in connection.execute(_SELECT_RECORDS, (0,)))
    for previous, record in pairwise(records):
        if record.previous_digest != previous.digest:
            raise CorruptReplicaError(f"the hash chain breaks at record {record.position}")
    index = metadata.position.index
    if index and not connection.execute(_SELECT_RECORD, (index,)).fetchone():
        raise CorruptReplicaError(f"the checkpoint's record {index} is missing")
    return checksums


def verify_open_database(connection: sqlite3.Connection) -> None:
    """Verify what the read transaction of `connection` sees, while others write."""
    try:
        _verify_contents(None, connection)
    except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
        if _is_resource_error(error):
            raise
        raise CorruptReplicaError(f"the database is corrupt: {error}") from error


def _read_pragma(connection: sqlite3.Connection, name: str) -> int:
    return int(connection.execute(f"PRAGMA {name}").fetchone()[0])


class Database:
    """An open, verified replica file.

    Reads and writes use separate connections: one thread may read while another one writes.

    Args:
        report_corruption: called, in any thread, before a `CorruptReplicaError` is raised.
        checksums: from a `Database` that has just closed this file. They replace its verification.

    Attributes:
        used_bytes: the size of the pages with data, as of the last checkpoint.
        unused_bytes: the size of the pages that `shrink_file` can return to the file system.
    """

    def __init__(
        self,
        path: Path,
        report_corruption: Callable[[], object] = lambda: None,
        checksums: RowChecksums | None = None,
    ) -> None:
        if sqlite3.sqlite_version_info < _MIN_SQLITE_VERSION:
            raise QpunetError(
                f"this Python uses SQLite {sqlite3.sqlite_version}, but a host needs "
                f"{'.'.join(map(str, _MIN_SQLITE_VERSION))} or later"
            )
        self.path = path
        self._report_corruption = report_corruption
        path.touch(mode=0o600)
        with ExitStack() as cleanup, self._translate_errors():
            self._writer = cleanup.enter_context(closing(connect_database(path)))
            self._reader = cleanup.enter_context(closing(connect_database(path)))
            self._prepare_schema()
            self._inodes = _get_inodes(path)
            self.checksums = checksums or _verify_contents(path, self._reader)
            self.metadata = _read_metadata(self._reader)
            if _read_pragma(self._writer, "auto_vacuum") == _FULL_AUTO_VACUUM:  # Up to 0.5.
                self._writer.executescript("PRAGMA auto_vacuum = INCREMENTAL")
            self._count_pages()
            cleanup.pop_all()

    def close(self) -> None:
        """Close both connections."""
        self._reader.close()
        self._writer.close()

    @property
    def is_unlinked(self) -> bool:
        """Whether something has deleted or replaced one of the open files."""
        return _get_inodes(self.path) != self._inodes

    def _read_format_version(self, header_version: int) -> int:
        """The metadata decides, so a later format must raise it together with the header."""
        try:
            return _read_metadata(self._writer).format_version
        except (sqlite3.DatabaseError, CorruptReplicaError, msgspec.DecodeError):
            return header_version  # A later format may have another schema.

    def _prepare_schema(self) -> None:
        (header_version,) = self._writer.execute("PRAGMA user_version").fetchone()
        (object_count,) = self._writer.execute("SELECT count(*) FROM sqlite_master").fetchone()
        if header_version == 0 and not object_count:
            self._writer.executescript(_SCHEMA)
        elif header_version not in _PLAUSIBLE_FORMAT_VERSIONS:
            raise CorruptReplicaError(f"the header has format {header_version}")
        elif (version := self._read_format_version(header_version)) > FORMAT_VERSION:
            raise QpunetError(f"{self.path} has format {version}, expected {FORMAT_VERSION}")
        elif header_version != FORMAT_VERSION:
            self._writer.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
        self._writer.executescript(_WRITER_SETTINGS)
        # SQLite finds out only at a write that a header forbids writing.
        self._writer.executescript("DELETE FROM log WHERE record_index < 0")
        # A process that was killed within a commit leaves it readable, but perhaps not synced.
        if (log_path := list_database_files(self.path)[1]).exists():
            sync_path(log_path)
        sync_path(self.path.parent)

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.ProgrammingError as error:
            raise UnavailableError(f"{self.path} is not open: {error}") from error
        except (sqlite3.DatabaseError, CorruptReplicaError, UnicodeDecodeError) as error:
            code = getattr(error, "sqlite_errorcode", 0)
            has_bad_header = code == sqlite3.SQLITE_READONLY and all(
                os.access(path, os.W_OK) for path in list_database_files(self.path) if path.exists()
            )
            if _is_resource_error(error) and not has_bad_header:
                raise StorageFullError(f"cannot write {self.path}: {error}") from error
            if code == sqlite3.SQLITE_ERROR and _has_intact_schema(self.path):
                raise UnavailableError(f"a statement on {self.path} failed: {error}") from error
            self._report_corruption()
            raise CorruptReplicaError(f"{self.path} is corrupt: {error}") from error

    def _verify_current_row(self, table_name: str, key: str, checksum: int, value: Any) -> bytes:
        if checksum != self.checksums.get_checksum(table_name, key):
            raise CorruptReplicaError(f"row {key!r} of {table_name} is not the last one written")
        return _verify_row(table_name, key, checksum, value)

    def read_row(self, table_name: str, key: str) -> bytes | None:
        """Return one row of the checkpoint. No thread may be writing that row."""
        if (checksum := self.checksums.get_checksum(table_name, key)) is None:
            return None
        with self._translate_errors():
            row = self._reader.execute(_SELECT_ROW, (table_name, key)).fetchone()
            if row is None or row[0] != checksum:
                raise CorruptReplicaError(f"row {key!r} of {table_name} is missing or old")
            return _verify_row(table_name, key, *row)

    def read_rows(self, table_name: str) -> list[tuple[str, bytes]]:
        """Return one table of the checkpoint. No thread may be writing that table."""
        statement = "SELECT key, checksum, value FROM rows WHERE table_name = ?"
        with self._translate_errors():
            rows = self._reader.execute(statement, (table_name,))
            values = {row[0]: self._verify_current_row(table_name, *row) for row in rows}
            if len(values) != self.checksums.row_counts[table_name]:
                raise CorruptReplicaError(f"rows of {table_name} are missing")
            return list(values.items())

    def has_row(self, table_name: str, key: str) -> bool:
        """Return whether the checkpoint has a row. No thread may be writing that row."""
        return self.checksums.get_checksum(table_name, key) is not None

    def list_keys(self, table_name: str, prefix: str, max_count: int = sys.maxsize) -> list[str]:
        """Return the first keys of a table of the checkpoint that start with `prefix`.

        A damaged key in the index can move either end of the range, so its neighbours are verified.
        """
        bounds = table_name, prefix, prefix + "\U0010ffff", min(max_count, sys.maxsize)
        with self._translate_errors():
            keys = [key for (key,) in self._reader.execute(_SELECT_KEYS, bounds)]
            if not all(isinstance(key, str) for key in keys) or keys != sorted(set(keys)):
                raise CorruptReplicaError(f"the index of {table_name} is out of order")
            for statement, key in (_SELECT_PREVIOUS, prefix), (_SELECT_NEXT, [prefix, *keys][-1]):
                for row in self._reader.execute(statement, (table_name, key)).fetchall():
                    _verify_row(*row)
        return keys

    def sum_sweep_bytes(self, sweep_ids: Iterable[str]) -> int:
        """Return the size of the checkpoint's rows whose keys start with one of `sweep_ids`."""
        return sum(map(self.checksums.sweep_bytes.__getitem__, sweep_ids))

    def read_record(self, index: int) -> Record | None:
        """Return the record at `index`, or None if the log does not hold it."""
        with self._translate_errors():
            row = self._reader.execute(_SELECT_RECORD, (index,)).fetchone()
            return _decode_record(index, row[1]) if row else None

    def iterate_records(self, first_index: int) -> Iterator[Record]:
        """Yield the log's records from `first_index` on."""
        with self._translate_errors():
            for row in self._reader.execute(_SELECT_RECORDS, (first_index,)):
                yield _decode_record(*row)

    def _require_linked(self) -> None:
        if self.is_unlinked:
            raise CorruptReplicaError("the file or its write-ahead log was deleted or replaced")

    @contextmanager
    def _run_transaction(self) -> Iterator[None]:
        with self._translate_errors():
            with self._writer:
                yield
            self._require_linked()  # A write to an unlinked file succeeds, but is not durable.

    def write_records(self, first_index: int, records: Sequence[Record]) -> None:
        """Replace the log from `first_index` on with `records`, durably."""
        with self._run_transaction():
            self._writer.execute("DELETE FROM log WHERE record_index >= ?", (first_index,))
            rows = [(record.position.index, record.encode()) for record in records]
            self._writer.executemany("INSERT INTO log VALUES (?, ?)", rows)

    def _delete_rows(self, condition: str, parameters: Sequence[object], sizes: _Sizes) -> int:
        """Delete the rows that satisfy `condition`, subtract them from `sizes` and count them."""
        statement = _SELECT_SIZES.format(condition)
        for table_name, sweep_id, row_count, byte_count in self._writer.execute(
            statement, parameters
        ):
            sizes.row_counts[table_name] -= row_count
            if sweep_id:
                sizes.sweep_bytes[sweep_id] -= byte_count
        return self._writer.execute(f"DELETE FROM rows WHERE {condition}", parameters).rowcount

    def _read_last_rowid(self) -> int:
        return int(
            self._writer.execute("SELECT coalesce(max(rowid), 0) FROM main.rows").fetchone()[0]
        )

    def _write_rows(
        self, table_name: str, rows: Mapping[str, bytes | None], sizes: _Sizes
    ) -> list[_RowChange]:
        """Replace or delete `rows`, and add the changes of sweeps' sizes to `sizes`.

        Each statement covers all rows, because a thread competes for the GIL after each step.
        """
        old_checksums = {key: self.checksums.get_checksum(table_name, key) for key in rows}
        condition = f"table_name = ? AND key IN ({','.join('?' * len(rows))})"
        deleted_count = self._delete_rows(condition, (table_name, *rows), sizes)
        if deleted_count != sum(checksum is not None for checksum in old_checksums.values()):
            raise CorruptReplicaError(f"the index of {table_name} does not match its rows")
        changes = {key: _RowChange(table_name, key, old_checksums[key]) for key in rows}
        values, rowid = list[object](), self._read_last_rowid()
        for key, value in rows.items():
            if value is not None:
                values += (rowid := rowid + 1), *(row := _encode_row(table_name, key, value))
                changes[key] = _RowChange(table_name, key, old_checksums[key], row[2], rowid)
                if key[SWEEP_ID_LENGTH : SWEEP_ID_LENGTH + 1] == "/":
                    sizes.sweep_bytes[key[:SWEEP_ID_LENGTH]] += len(value) + 2 * len(key)
        if values:
            placeholders = ",".join(["(?, ?, ?, ?, ?)"] * (len(values) // 5))
            self._writer.execute(f"INSERT INTO rows ({_COLUMNS}) VALUES {placeholders}", values)
        return list(changes.values())

    def update_metadata(self, **values: object) -> None:
        """Change fields of `metadata` durably."""
        self._commit_checkpoint([], replace(self.metadata, **values), 0)

    def write_checkpoint(
        self, groups: Iterable[RowGroup], position: Position, trim_index: int
    ) -> None:
        """Store the state's changes up to `position`, and trim the log below `trim_index`."""
        trim_index = min(trim_index, position.index)
        self._commit_checkpoint(groups, replace(self.metadata, position=position), trim_index)

    def _commit_checkpoint(
        self, groups: Iterable[RowGroup], metadata: Metadata, trim_index: int
    ) -> None:
        row_checksum, sizes = metadata.row_checksum, _Sizes(Counter(), Counter())
        with self._run_transaction():
            changes = [change for group in groups for change in self._write_rows(*group, sizes)]
            for change in changes:
                row_checksum ^= (change.old_checksum or 0) ^ (change.new_checksum or 0)
            metadata = replace(metadata, row_checksum=row_checksum, format_version=FORMAT_VERSION)
            changes += self._write_rows(_METADATA_TABLE, {"": msgspec.json.encode(metadata)}, sizes)
            self._writer.execute("DELETE FROM log WHERE record_index < ?", (trim_index,))
        for table_name, key, _, checksum, rowid in changes:
            self.checksums.set_checksum(table_name, key, checksum, rowid)
        self.checksums.add_sweep_bytes(sizes.sweep_bytes)
        self.metadata = metadata
        with suppress(StorageFullError):
            has_deletions = sizes.sweep_bytes.total() < 0
            self.shrink_file(0 if has_deletions else sys.maxsize)

    def _count_pages(self) -> None:
        page_bytes = _read_pragma(self._writer, "page_size")
        self.unused_bytes = page_bytes * _read_pragma(self._writer, "freelist_count")
        self.used_bytes = page_bytes * _read_pragma(self._writer, "page_count") - self.unused_bytes

    def _copy_write_ahead_log(self) -> bool:
        """Return whether no reader has kept a commit from the main file."""
        row = self._writer.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchone()
        is_blocked, frame_count, copied_count = row
        return not is_blocked and frame_count == copied_count

    def shrink_file(self, max_unused_bytes: int = _MAX_UNUSED_BYTES) -> bool:
        """Free some unused pages if they exceed `max_unused_bytes`, and return whether it did.

        A step needs space for the pages that it moves, until the write-ahead log has been copied.
        """
        with self._translate_errors():
            self._count_pages()
            previous_bytes = self.unused_bytes
            if previous_bytes <= max_unused_bytes or not self._copy_write_ahead_log():
                return False
            self._writer.executescript(f"PRAGMA incremental_vacuum({_SHRINK_PAGE_COUNT})")
            self._count_pages()
            self._copy_write_ahead_log()
        return self.unused_bytes < previous_bytes

    def empty_write_ahead_log(self) -> None:
        """Make the main file complete by itself. `close` does so too, but reports no failure."""
        with self._translate_errors():
            is_blocked, *_ = self._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()
        if is_blocked:
            raise StorageFullError(f"cannot write {self.path}: another connection is reading it")

    def write_snapshot(self, target: Path, max_bytes: int = sys.maxsize) -> None:
        """Write a verified copy to `target`. Reads and writes may continue meanwhile."""
        if self.used_bytes > max_bytes:
            raise StorageFullError(
                f"a copy of {self.path} takes {self.used_bytes >> 20} MiB, but the disk has space "
                f"for {max_bytes >> 20} MiB"
            )
        target.touch(mode=0o600)
        with self._translate_errors():
            self._require_linked()  # A new connection would not see the open write-ahead log.
            with closing(connect_database(self.path)) as connection:
                connection.execute("VACUUM INTO ?", (str(target),))
            with closing(connect_database(target)) as connection:
                _verify_contents(target, connection)

    def encode_manifest(self) -> bytes:
        """Return the checksums of the state's rows. No thread may write meanwhile."""
        checksums = deltas.list_checksums(self.checksums)
        metadata_checksum = np.uint64(self.checksums.get_checksum(_METADATA_TABLE, "") or 0)
        return deltas.encode_checksums(checksums[checksums != metadata_checksum])

    def begin_delta(self, target: Path, max_bytes: int = sys.maxsize) -> Callable[[bytes], None]:
        """Fix the contents of a snapshot at `target`. No thread may write during this call.

        Returns a function that writes them for the receiver of a manifest, while writes continue.
        If that receiver lacks most rows, it writes a whole, later snapshot. Only that is verified.
        """
        target.touch(mode=0o600)
        rows, metadata = self.checksums.copy_items(), self.metadata
        with self._translate_errors(), ExitStack() as cleanup:
            self._require_linked()
            with closing(connect_database(target)) as connection:
                connection.executescript(
                    f"PRAGMA synchronous = OFF; PRAGMA page_size = {_DELTA_PAGE_BYTES}; {_SCHEMA}"
                )
            connection = cleanup.enter_context(closing(connect_database(self.path)))
            connection.execute("ATTACH ? AS copy", (str(target),))
            page_limit = min(max(max_bytes // _DELTA_PAGE_BYTES, 1), 1 << 30)
            connection.executescript(f"PRAGMA copy.max_page_count = {page_limit}")
            connection.executescript(
                f"PRAGMA copy.synchronous = OFF; PRAGMA copy.cache_size = -{_BULK_CACHE_KIB}; BEGIN"
            )
            epoch_checksums = [checksum for (checksum,) in connection.execute(_SELECT_HISTORY)]
            cleanup.pop_all()

        def write_delta(manifest: bytes) -> None:
            with self._translate_errors(), closing(connection):
                if _write_delta(connection, rows, metadata, manifest, epoch_checksums):
                    connection.commit()
                    return
            target.unlink()
            self.write_snapshot(target, max_bytes)

        return write_delta

    def find_replaced_items(self, snapshot: "Database") -> RowItems | None:
        """Return the rows that the delta `snapshot` removes, or None if it is a whole snapshot."""
        if (data := snapshot.read_row(deltas.DELTA_TABLE, "")) is None:
            return None
        delta = msgspec.msgpack.decode(data, type=deltas.Delta)
        items = deltas.select_items(
            self.checksums, deltas.decode_checksums(delta.removed_checksums)
        )
        added_checksum = snapshot.metadata.row_checksum ^ compute_checksum(
            deltas.DELTA_TABLE, "", data
        )
        if (
            self.metadata.row_checksum ^ combine_checksums(items) ^ added_checksum
            != delta.row_checksum
        ):
            raise UnavailableError(f"{self.path} has changed since the request for {snapshot.path}")
        return items

    def apply_delta(self, snapshot: "Database", replaced_items: RowItems) -> None:
        """Take the log, the metadata and the rows of the closed `snapshot`, in one transaction."""
        added, sizes, writer = snapshot.checksums, _Sizes(Counter(), Counter()), self._writer
        row_checksum = self.metadata.row_checksum ^ combine_checksums(replaced_items)
        for table_name in (_METADATA_TABLE, deltas.DELTA_TABLE):
            added.set_checksum(table_name, "", None, 0)
        items = np.concatenate(list(added.iterate_items()))
        metadata = replace(snapshot.metadata, row_checksum=row_checksum ^ combine_checksums(items))
        with self._translate_errors():
            writer.execute("ATTACH ? AS delta", (str(snapshot.path),))
            writer.execute(f"PRAGMA main.cache_size = -{_BULK_CACHE_KIB}")
        with self._run_transaction():
            for rowid_range in deltas.list_rowid_ranges(replaced_items):
                self._delete_rows("rowid BETWEEN ? AND ?", rowid_range, sizes)
            items[:, ROWID] += np.uint64(offset := self._read_last_rowid())
            writer.execute(
                f"INSERT INTO main.rows ({_COLUMNS}) SELECT rowid + ?, * FROM delta.rows "
                "WHERE table_name NOT IN (?, ?)",
                (offset, _METADATA_TABLE, deltas.DELTA_TABLE),
            )
            writer.execute("DELETE FROM main.log")
            writer.execute("INSERT INTO main.log SELECT * FROM delta.log")
            row = {"": msgspec.json.encode(metadata)}
            [change] = self._write_rows(_METADATA_TABLE, row, _Sizes(Counter(), Counter()))
        self.checksums.remove_items(replaced_items)
        self.checksums.add_items(items)
        self.checksums.set_checksum(_METADATA_TABLE, "", change.new_checksum, change.rowid)
        for counts in (sizes, added):
            self.checksums.row_counts.update(counts.row_counts)
            self.checksums.add_sweep_bytes(counts.sweep_bytes)
        self.metadata = metadata


def _write_delta(
    connection: sqlite3.Connection,
    rows: RowChecksums,
    metadata: Metadata,
    manifest: bytes,
    required_checksums: list[int],
) -> bool:
    """Fill the attached database `copy`, unless `manifest` lacks most of `rows`.

    Args:
        required_checksums: of rows that the receiver gets in any case.
    """
    rows.set_checksum(_METADATA_TABLE, "", None, 0)
    own, theirs = deltas.list_checksums(rows), deltas.decode_checksums(manifest)
    required = np.array(sorted(required_checksums), np.uint64)
    items = deltas.select_items(rows, np.union1d(deltas.subtract_checksums(own, theirs), required))
    if 2 * len(items) > len(own):
        return False
    removed = deltas.subtract_checksums(theirs, deltas.subtract_checksums(own, required))
    delta = deltas.Delta(deltas.encode_checksums(removed), metadata.row_checksum)
    delta_row = _encode_row(deltas.DELTA_TABLE, "", msgspec.msgpack.encode(delta))
    metadata = replace(metadata, row_checksum=combine_checksums(items) ^ delta_row[2])
    metadata_row = _encode_row(_METADATA_TABLE, "", msgspec.json.encode(metadata))
    statement = "INSERT INTO copy.rows SELECT * FROM main.rows WHERE rowid BETWEEN ? AND ?"
    connection.executemany(statement, deltas.list_rowid_ranges(items))
    connection.executemany("INSERT INTO copy.rows VALUES (?, ?, ?, ?)", [delta_row, metadata_row])
    connection.execute("INSERT INTO copy.log SELECT * FROM main.log")
    return True


def read_unapplied_records(path: Path) -> list[Record]:
    """Return the records after the checkpoint of a snapshot, without verifying its rows."""
    try:
        with closing(connect_database(path)) as connection:
            first_index = _read_metadata(connection).position.index + 1
            return [_decode_record(*x) for x in connection.execute(_SELECT_RECORDS, (first_index,))]
    except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
        if _is_resource_error(error):
            raise StorageFullError(f"cannot open {path}: {error}") from error
        raise CorruptReplicaError(f"{path} is corrupt: {error}") from error
