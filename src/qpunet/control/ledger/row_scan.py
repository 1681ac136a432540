"""Verifies every page and row of a replica's file, because SQLite has no checksums of its own.

A start waits for this, so the parts of a large file run in parallel, each as this program.
"""

import operator
import os
import sqlite3
import subprocess
import sys
from array import array
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import xxhash

from qpunet.control.ledger.errors import CorruptReplicaError
from qpunet.control.ledger.row_checksums import (
    KEY_HASH,
    ROWID,
    RowChecksums,
    RowItems,
    decode_items,
)
from qpunet.support.processes.linux import SINGLE_THREAD_ENVIRONMENT
from qpunet.support.processes.resources import count_cores

SWEEP_ID_LENGTH = 16

_BYTES_PER_PROCESS = 128 << 20
"""A process takes about as long to start as to scan this much."""

_MAX_ROW_PART_COUNT = 8
_RANGES_PER_PART = 64
"""The parts take turns, since rowids are not equally dense everywhere."""

_READ_AHEAD_BYTES = 4 << 20
_FETCH_COUNT = 4096
_SAMPLE_COUNT = 900
_READ_AHEAD, _PAGES = -2, -1
"""The numbers of the parts that do not scan rows."""


class _Scan(msgspec.Struct):
    """`key_digest` is the `_sum_keys` of its rows minus that of its range of the index."""

    key_digest: int = 0
    items: bytes = b""
    row_counts: dict[str, int] = {}
    sweep_bytes: dict[str, int] = {}


def connect_database(path: Path) -> sqlite3.Connection:
    """Open an existing file. SQLite would create a missing one, and delete its write-ahead log."""
    return sqlite3.connect(f"{path.absolute().as_uri()}?mode=rw", uri=True, check_same_thread=False)


def _sum_keys(key_hashes: RowItems, rowids: RowItems) -> int:
    return int((key_hashes * (rowids * np.uint64(2) + np.uint64(1))).sum())


def _split_index(connection: sqlite3.Connection, stop: int, part_count: int) -> list[Any]:
    """Return the bounds of about equal parts, from a sample of the rowids below `stop`."""
    rowids = range(0, stop, -(-stop // _SAMPLE_COUNT)) if part_count > 1 else range(0)
    statement = f"SELECT table_name, key FROM rows WHERE rowid IN ({','.join(map(str, rowids))})"
    keys = sorted(connection.execute(statement), key=lambda row: list(map(str, row))) or [("", "")]
    bounds = [keys[part * len(keys) // part_count] for part in range(1, part_count)]
    return [("", ""), *bounds, (b"", b"")]  # SQLite sorts blobs after text.


def _scan_index(connection: sqlite3.Connection, start: Any, stop: Any) -> int:
    """Return `_sum_keys` of a range. A lookup finds each row if the index has all, in order."""
    cursor = connection.execute(
        "SELECT CAST(table_name || '/' || key AS BLOB), rowid FROM rows "
        "WHERE (table_name, key) >= (?, ?) AND (table_name, key) < (?, ?) "
        "AND typeof(table_name) = 'text' AND typeof(key) = 'text' ORDER BY table_name, key",
        (*start, *stop),
    )
    digest, previous = 0, b""
    while rows := cursor.fetchmany(_FETCH_COUNT):
        names, rowids = zip(*rows, strict=True)
        if not all(map(operator.lt, (previous, *names), names)):
            raise CorruptReplicaError("the index is out of order")
        hashes = np.fromiter(map(xxhash.xxh3_64_intdigest, names), np.uint64)
        digest, previous = digest + _sum_keys(hashes, np.array(rowids).astype(np.uint64)), names[-1]
    return digest


def _scan_rows(connection: sqlite3.Connection, part: int, part_count: int) -> _Scan:
    """This loops over millions of rows, so it calls no Python function."""
    (stop,) = connection.execute("SELECT coalesce(max(rowid), 0) + 1 FROM rows").fetchone()
    length = -(-(stop := max(stop, 1)) // (part_count * _RANGES_PER_PART))
    statement = "SELECT rowid, * FROM rows WHERE rowid BETWEEN ? AND ?"
    items, hash_bytes = array("Q"), xxhash.xxh3_64_intdigest
    row_counts, sweep_bytes = defaultdict[str, int](int), defaultdict[str, int](int)
    for start in range(part * length, stop, part_count * length):
        rows = connection.execute(statement, (start, min(start + length, stop) - 1))
        for rowid, table_name, key, checksum, value in rows:
            key_hash = hash_bytes(f"{table_name}/{key}".encode())
            if type(value) is not bytes or checksum != hash_bytes(value, key_hash) >> 1:
                raise CorruptReplicaError(
                    f"row {key!r} of {table_name} does not match its checksum"
                )
            items.extend((key_hash, checksum, rowid % 2**64))
            row_counts[table_name] += 1
            if key[SWEEP_ID_LENGTH : SWEEP_ID_LENGTH + 1] == "/":
                sweep_bytes[key[:SWEEP_ID_LENGTH]] += len(value) + 2 * len(key)
    columns = decode_items(data := items.tobytes()).T
    digest = _sum_keys(columns[KEY_HASH], columns[ROWID])
    digest -= _scan_index(connection, *_split_index(connection, stop, part_count)[part : part + 2])
    return _Scan(digest % 2**64, data, row_counts, sweep_bytes)


def _scan_part(connection: sqlite3.Connection, part: int, part_count: int) -> _Scan:
    if part >= 0:
        return _scan_rows(connection, part, part_count)
    if part == _PAGES and (row := connection.execute("PRAGMA quick_check(1)").fetchone()) != (
        "ok",
    ):
        raise CorruptReplicaError(row[0])
    return _Scan()


def _run_subprocess(path: Path, part: int, part_count: int) -> _Scan | None:
    command = [sys.executable, "-P", "-m", __name__, str(path), str(part), str(part_count)]
    with suppress(OSError, subprocess.CalledProcessError, msgspec.DecodeError):
        process = subprocess.run(
            command, capture_output=True, check=True, env=os.environ | SINGLE_THREAD_ENVIRONMENT
        )
        return msgspec.msgpack.decode(process.stdout, type=_Scan)
    return None


def verify_rows(path: Path | None, connection: sqlite3.Connection) -> RowChecksums:
    """Verify the file `path` of `connection`, which nobody may write meanwhile.

    Without `path`, only `connection` reads, so its transaction may isolate it from writers.
    """
    (page_count,) = connection.execute("PRAGMA page_count").fetchone()
    (page_bytes,) = connection.execute("PRAGMA page_size").fetchone()
    process_count = page_count * page_bytes // _BYTES_PER_PROCESS if path else 0
    part_count = max(min(process_count, count_cores(), _MAX_ROW_PART_COUNT), 1)
    parts, checksums, key_digest = range(_READ_AHEAD, part_count), RowChecksums(), 0
    with ThreadPoolExecutor(len(parts)) as executor:
        futures = {
            part: executor.submit(_run_subprocess, path, part, part_count)
            for part in parts
            if path and process_count
        }
        for part in reversed(parts):
            # A part whose process has failed runs here, which tells corruption from other causes.
            scan = futures.pop(part).result() if futures else None
            scan = scan or _scan_part(connection, part, part_count)
            checksums.add_items(decode_items(scan.items))
            checksums.row_counts.update(scan.row_counts)
            checksums.add_sweep_bytes(Counter(scan.sweep_bytes))
            key_digest += scan.key_digest
    if key_digest % 2**64:
        raise CorruptReplicaError("the index does not match the rows")
    return checksums


def _read_ahead(path: Path) -> None:
    """Load `path` into the page cache in order, since SQLite would read scattered 4 KiB pages.

    It needs a process of its own: closing the file releases the process's POSIX locks on it.
    """
    buffer = bytearray(_READ_AHEAD_BYTES)
    with path.open("rb", buffering=0) as file:
        while file.readinto(buffer):
            pass


def main() -> None:
    """Write the `_Scan` of the part that the command line names to stdout."""
    path, part, part_count = Path(sys.argv[1]), *map(int, sys.argv[2:])
    if part == _READ_AHEAD:
        _read_ahead(path)
    with closing(connect_database(path)) as connection:
        sys.stdout.buffer.write(msgspec.msgpack.encode(_scan_part(connection, part, part_count)))


if __name__ == "__main__":
    main()
