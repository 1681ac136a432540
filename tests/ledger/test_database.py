"""Damage to a replica's file while it is open."""

import os
import random
import re
import sqlite3
from contextlib import closing, suppress

import pytest

from qpunet.control.ledger.database import Database
from qpunet.control.ledger.errors import CorruptReplicaError
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.records import Record, RecordId
from qpunet.control.ledger.tables import Table, encode_value
from qpunet.support.errors import QpunetError, UnavailableError
from tests.support.known_issues import parametrize_trigger

TABLES = {
    table_name: {f"key-{index}": f"{table_name}{index}".encode() for index in range(200)}
    for table_name in ("plans", "totals")
}


@pytest.fixture
def records():
    records = [Record.create_first_of_term(RecordId(), 1, "author")]
    while len(records) < 20:
        records.append(Record.create_first_of_term(records[-1].id, 1, "author"))
    return records


@pytest.fixture
def path(tmp_path, records):
    with closing(Database(tmp_path / "replica.sqlite")) as database:
        database.write_records(1, records)
        database.write_checkpoint(TABLES.items(), records[9].position, 0)
    return database.path


def drop_page_caches(database):
    """SQLite would otherwise answer from the pages that it verified at the start."""
    for connection in (database._reader, database._writer):
        connection.execute("PRAGMA shrink_memory")


def check_reads(database, records):
    """Every read is correct or raises. An absent record only makes a follower copy a snapshot."""
    for table_name, rows in TABLES.items():
        for key, value in [*rows.items(), ("absent", None)]:
            with suppress(CorruptReplicaError):
                assert database.read_row(table_name, key) == value
        with suppress(CorruptReplicaError):
            assert dict(database.read_rows(table_name)) == rows
    for record in records:
        with suppress(CorruptReplicaError):
            assert database.read_record(record.position.index) in (record, None)


@pytest.mark.parametrize("seed", range(3))
def test_a_flipped_bit_in_an_open_file_gives_no_wrong_read_or_snapshot(path, records, seed):
    original, generator, reports = path.read_bytes(), random.Random(seed), []
    offsets = [offset for offset, byte in enumerate(original) if byte]
    snapshot, detected_count = path.with_name("snapshot"), 0
    for offset in generator.sample(offsets, 60):
        path.write_bytes(original)
        snapshot.unlink(missing_ok=True)
        reports.clear()
        with closing(Database(path, lambda: reports.append(True))) as database:
            with path.open("r+b") as file:
                bit_mask = 1 << generator.randrange(8)
                os.pwrite(file.fileno(), bytes([original[offset] ^ bit_mask]), offset)
            drop_page_caches(database)
            check_reads(database, records)
            try:
                database.write_snapshot(snapshot)
            except UnavailableError:
                assert reports
                detected_count += 1
                continue
        with closing(Database(snapshot)) as copy:
            assert {name: dict(copy.read_rows(name)) for name in TABLES} == TABLES
            assert list(copy.iterate_records(0)) == records
    assert detected_count > 30


@pytest.mark.parametrize(
    "use_row",
    [
        lambda database: database.read_row("totals", "key-7"),
        lambda database: database.read_rows("totals"),
        lambda database: database.write_checkpoint(
            [("totals", {"key-7": b"new"})], database.metadata.position, 0
        ),
    ],
)
def test_a_row_that_vanishes_from_an_open_file_is_corruption(path, use_row):
    with closing(Database(path)) as database:
        with closing(sqlite3.connect(path)) as connection, connection:
            connection.execute("DELETE FROM rows WHERE table_name = 'totals' AND key = 'key-7'")
        with pytest.raises(CorruptReplicaError):
            use_row(database)


def test_an_earlier_version_of_a_row_is_corruption(path):
    with closing(Database(path)) as database, closing(sqlite3.connect(path)) as connection:
        old_row = connection.execute("SELECT * FROM rows WHERE key = 'key-7'").fetchall()[0]
        table_name = old_row[0]
        database.write_checkpoint([(table_name, {"key-7": b"new"})], database.metadata.position, 0)
        assert database.read_row(table_name, "key-7") == b"new"
        with connection:
            connection.execute("REPLACE INTO rows VALUES (?, ?, ?, ?)", old_row)
        with pytest.raises(CorruptReplicaError):
            database.read_row(table_name, "key-7")


def test_old_sqlite_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite3, "sqlite_version_info", (3, 26, 0))
    with pytest.raises(QpunetError, match=r"needs 3\.27 or later"):
        Database(tmp_path / "replica.sqlite")


def test_failed_statement_is_no_corruption(tmp_path):
    corruptions = []
    with closing(Database(tmp_path / "replica.sqlite", lambda: corruptions.append(1))) as database:
        database.write_snapshot(target := tmp_path / "snapshot")
        with pytest.raises(UnavailableError, match=r"a statement on .* failed: .* already exists"):
            database.write_snapshot(target)
    assert not corruptions


@pytest.mark.parametrize("index", [100, 101, 150, 198, 199])
@pytest.mark.parametrize(
    "damaged_key",
    [b"planskey-%dx", b"planskez-%d9", b"planskea-%d0", b"planzkey-%d0", b"planskey-%d5"],
)
@pytest.mark.parametrize("damages_row", [False, True])
def test_damage_to_the_index_gives_no_wrong_list_of_keys(tmp_path, index, damaged_key, damages_row):
    rows = {f"key-{index}": encode_value(index) for index in range(100, 200)}
    with closing(Database(path := tmp_path / "replica.sqlite")) as database:
        database.write_checkpoint([("plans", rows)], Position(), 0)
        database.empty_write_ahead_log()
        with path.open("r+b") as file:
            content = file.read()
            offsets = [x.start() for x in re.finditer(b"planskey-%d" % index, content)]
            assert len(offsets) == 2
            for offset in offsets if damages_row else offsets[1:]:
                file.seek(offset)
                file.write(damaged_key % (index // 10))
        drop_page_caches(database)
        with suppress(CorruptReplicaError):
            assert Table("plans", int, database).list_keys("key-") == list(rows)


@parametrize_trigger("is_lowered", "nothing in memory tells how many keys a range has")
def test_a_damaged_cell_count_in_the_index_gives_no_wrong_list_of_keys(tmp_path, is_lowered):
    rows = {f"key-{index}": encode_value(index) for index in range(100, 200)}
    with closing(Database(path := tmp_path / "replica.sqlite")) as database:
        database.write_checkpoint([("plans", rows)], Position(), 0)
        database.empty_write_ahead_log()
        statement = "SELECT rootpage FROM sqlite_master WHERE type = 'index'"
        [(page_number,)] = database._reader.execute(statement)
        [(page_bytes,)] = database._reader.execute("PRAGMA page_size")
        with path.open("r+b") as file:
            file.seek((page_number - 1) * page_bytes + 4)  # The low byte of the cell count.
            assert file.read(1)[0] == len(rows) + 1  # The metadata has a row too.
            file.seek(-1, os.SEEK_CUR)
            file.write(bytes([len(rows) + 1 - is_lowered]))
        drop_page_caches(database)
        with suppress(CorruptReplicaError):
            assert Table("plans", int, database).list_keys("key-") == list(rows)
