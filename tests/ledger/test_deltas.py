"""A snapshot for a host that has most rows, and the verification of a file in several processes."""
# ruff: noqa: F811

import random
import shutil
import sqlite3
from contextlib import closing

import pytest

from qpunet.control.ledger import row_scan
from qpunet.control.ledger.database import Database
from qpunet.control.ledger.entries import CancelSweep, DeleteSweep, PurgeSweeps
from qpunet.control.ledger.errors import CorruptReplicaError
from qpunet.control.ledger.records import Record
from qpunet.control.ledger.replica import DATABASE_NAME
from qpunet.support.errors import StorageFullError, UnavailableError
from tests.ledger.test_database import TABLES, path, records  # noqa: F401
from tests.ledger.test_replica import directory, list_sweep_names, open_replica  # noqa: F401
from tests.support.file_limits import limit_file_size
from tests.support.ledger_cluster import run_async
from tests.support.ledger_entries import create_large_sweep, create_sweep


async def commit_entries(replica, entries, epoch=1):
    record = Record.create_first_of_term(replica.head, epoch, "author", entries)
    await replica.store_records([record], epoch)
    replica.apply_through(record.position.index)
    await replica.write_checkpoint(record.position.index)


def read_contents(directory):
    with closing(sqlite3.connect(directory / DATABASE_NAME)) as connection:
        rows = connection.execute("SELECT * FROM rows WHERE table_name != 'metadata'")
        return sorted(rows), connection.execute("SELECT * FROM log").fetchall()


def describe_index(database):
    index = database.checksums
    items = sorted(item for part in index.iterate_items() for item in part.tolist())
    return items, +index.row_counts, index.sweep_bytes


@pytest.fixture
def copies(directory, tmp_path):
    """The directories of a replica, and of one that then adds, changes and deletes sweeps."""

    @run_async
    async def fill_replicas():
        sweeps = [create_large_sweep(str(number), 10_000) for number in range(60)]
        async with open_replica(directory) as replica:
            await commit_entries(replica, sweeps)
        shutil.copytree(directory, tmp_path / "source")
        async with open_replica(tmp_path / "source") as source:
            changes = [CancelSweep(sweep.sweep_id) for sweep in sweeps[:9]]
            changes += [DeleteSweep(sweep.sweep_id) for sweep in sweeps[:5]]
            await commit_entries(source, [*changes, PurgeSweeps()], epoch=2)
            await commit_entries(source, [create_large_sweep("new", 10_000)], epoch=3)

    fill_replicas()
    return directory, tmp_path / "source"


@run_async
async def test_a_delta_has_only_the_missed_rows_and_gives_an_equal_replica(copies, tmp_path):
    snapshot = tmp_path / "snapshot"
    async with open_replica(copies[0]) as replica, open_replica(copies[1]) as source:
        replica.save_fork = lambda: pytest.fail("the histories are equal")
        await replica.promise_epoch(7)
        await source.write_snapshot(snapshot, await replica.encode_manifest())
        with closing(sqlite3.connect(snapshot)) as connection:
            statement = "SELECT count(*) FROM rows WHERE table_name = 'specs'"
            assert connection.execute(statement).fetchone() == (1,)
        await replica.install_snapshot(snapshot, 7)
        assert (replica.head, replica.promised_epoch) == (source.head, 7)
        assert list_sweep_names(replica) == list_sweep_names(source)
        assert read_contents(copies[0]) == read_contents(copies[1])
        await commit_entries(replica, [create_sweep("later")], epoch=7)
        index = describe_index(replica._database)
    with closing(Database(copies[0] / DATABASE_NAME)) as database:
        assert database.metadata.is_intact
        assert describe_index(database) == index


@pytest.mark.parametrize("fault", ["changed receiver", "corrupt delta", "full disk"])
@run_async
async def test_a_delta_that_fails_changes_nothing(copies, tmp_path, monkeypatch, fault):
    snapshot, apply_delta = tmp_path / "snapshot", Database.apply_delta

    def apply_without_space(*arguments):
        with limit_file_size(8192):
            apply_delta(*arguments)

    async with open_replica(copies[0]) as replica, open_replica(copies[1]) as source:
        await source.write_snapshot(snapshot, await replica.encode_manifest())
        if fault == "changed receiver":
            await commit_entries(replica, [create_sweep("later")])
        elif fault == "corrupt delta":
            with closing(sqlite3.connect(snapshot)) as connection, connection:
                connection.execute("DELETE FROM rows WHERE table_name = 'specs'")
        else:
            monkeypatch.setattr(Database, "apply_delta", apply_without_space)
        expected = read_contents(copies[0]), replica.head
        errors = {"corrupt delta": CorruptReplicaError, "full disk": StorageFullError}
        with pytest.raises(errors.get(fault, UnavailableError)):
            await replica.install_snapshot(snapshot, 3)
        await replica.open()
        assert (read_contents(copies[0]), replica.head) == expected


@pytest.mark.parametrize("has_subprocesses", [True, False])
def test_parallel_verification_equals_the_serial_one(copies, monkeypatch, has_subprocesses):
    with closing(Database(copies[1] / DATABASE_NAME)) as database:
        expected = describe_index(database)
    monkeypatch.setattr(row_scan, "_BYTES_PER_PROCESS", 256 << 10)
    if has_subprocesses:
        monkeypatch.setattr(row_scan, "_scan_part", None)
    else:
        monkeypatch.setattr(row_scan.sys, "executable", "/nonexistent")
    with closing(Database(copies[1] / DATABASE_NAME)) as database:
        assert describe_index(database) == expected


def test_a_flipped_bit_is_detected_at_the_start_or_changes_no_read(path, records):
    original, generator, detected_count = path.read_bytes(), random.Random(1), 0
    for offset in generator.sample([i for i, byte in enumerate(original) if byte], 300):
        damaged = bytearray(original)
        damaged[offset] ^= 1 << generator.randrange(8)
        path.write_bytes(damaged)
        try:
            database = Database(path)
        except CorruptReplicaError:
            detected_count += 1
            continue
        with closing(database):
            for name, rows in TABLES.items():
                assert {key: database.read_row(name, key) for key in rows} == rows
                assert database.list_keys(name, "") == sorted(rows)
            assert list(database.iterate_records(0)) == records
    assert detected_count > 200
