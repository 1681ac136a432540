"""The disk space that a replica's deletions and snapshots need."""

import random
import sqlite3
from contextlib import closing

import pytest

from qpunet.control.ledger.database import Database, list_database_files
from qpunet.control.ledger.errors import CorruptReplicaError
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.snapshot_stream import SnapshotStream
from qpunet.support.errors import StorageFullError

MIB = 1 << 20
ROWS = {f"{index:02}": random.Random(index).randbytes(MIB // 2) for index in range(60)}


@pytest.fixture
def database(tmp_path):
    with closing(Database(tmp_path / "replica.sqlite")) as database:
        database.write_checkpoint([("totals", ROWS)], Position(), 0)
    with closing(sqlite3.connect(database.path)) as connection:
        connection.executescript("PRAGMA auto_vacuum = FULL")  # As release 0.5 has stored it.
    with closing(Database(database.path)) as database:
        yield database


def test_a_deletion_needs_little_space_and_frees_that_of_its_rows(database):
    log_path = list_database_files(database.path)[1]
    database.write_checkpoint([("totals", dict.fromkeys(list(ROWS)[:30]))], Position(), 0)
    assert log_path.stat().st_size < MIB
    while database.shrink_file():
        assert log_path.stat().st_size < 6 * MIB
    assert database.path.stat().st_size < 16 * MIB
    assert dict(database.read_rows("totals")) == dict(list(ROWS.items())[30:])


def test_a_snapshot_stays_within_its_limit(database, tmp_path):
    manifest = database.encode_manifest()
    with pytest.raises(StorageFullError, match="takes 30 MiB"):
        database.write_snapshot(tmp_path / "whole", 5 * MIB)
    database.write_checkpoint([("plans", dict(list(ROWS.items())[:20]))], Position(), 0)
    with pytest.raises(StorageFullError):
        database.begin_delta(tmp_path / "delta", 5 * MIB)(manifest)
    assert (tmp_path / "delta").stat().st_size <= 5 * MIB


def test_a_stream_has_the_rows_of_its_start_despite_later_writes(database, tmp_path):
    database.write_checkpoint([("plans", {"key": b"in the write-ahead log"})], Position(), 0)
    with closing(SnapshotStream(database.path)) as stream, (tmp_path / "copy").open("wb") as file:
        stream.wait_until_verified()
        keys = reversed(ROWS)
        while data := stream.read_bytes(MIB):
            file.write(data)
            database.write_checkpoint([("totals", {next(keys): bytes(MIB)})], Position(), 0)
            database.shrink_file()
        assert not database.is_unlinked
    with closing(Database(tmp_path / "copy")) as copy:
        assert dict(copy.read_rows("totals")) == ROWS
        assert copy.read_row("plans", "key") == b"in the write-ahead log"


def test_a_stream_of_a_damaged_file_does_not_start(database):
    with database.path.open("r+b") as file:
        file.seek(10 * MIB + 100)
        file.write(b"damage")
    with closing(SnapshotStream(database.path)) as stream, pytest.raises(CorruptReplicaError):
        stream.wait_until_verified()
