import asyncio
import random
import shutil
import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, closing, suppress
from pathlib import Path

import pytest

from qpunet.control.ledger import database as database_module
from qpunet.control.ledger.database import FORMAT_VERSION
from qpunet.control.ledger.errors import CorruptReplicaError
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.quarantine import Quarantine
from qpunet.control.ledger.records import Record
from qpunet.control.ledger.replica import DATABASE_NAME, Replica
from qpunet.control.ledger.tables import Checkpoint
from qpunet.operations.hosts import create_local_hosts
from qpunet.support.errors import QpunetError, StorageFullError, UnavailableError
from tests.support.file_limits import limit_file_size
from tests.support.ledger_cluster import run_async
from tests.support.ledger_entries import create_sweep


@pytest.fixture
def directory(tmp_path):
    return create_local_hosts(tmp_path, 1)[0].ledger_directory


@asynccontextmanager
async def open_replica(directory):
    replica = Replica(directory)
    await replica.open()
    try:
        yield replica
    finally:
        await replica.close()


def create_record(previous, name, epoch=1):
    return Record.create_first_of_term(previous, epoch, "author", [create_sweep(name)])


async def append_sweeps(replica, names):
    for name in names:
        await replica.store_records([create_record(replica.head, name)], 1)


def list_sweep_names(replica):
    return [sweep.name for sweep in replica.state.list_sweeps()]


@run_async
async def test_synced_records_survive_a_restart_and_stay_invisible_until_durable(directory):
    async with open_replica(directory) as replica:
        await append_sweeps(replica, "abc")
        replica.apply_through(2)
        await replica.write_checkpoint(trim_index=100)
        replica.apply_through(3)
    async with open_replica(directory) as replica:
        assert list_sweep_names(replica) == ["a"]
        replica.apply_through(4)
        assert list_sweep_names(replica) == ["a", "b", "c"]


@run_async
async def test_only_a_later_epoch_replaces_records_and_only_pending_ones(directory):
    async with open_replica(directory) as replica:
        await append_sweeps(replica, "abc")
        replica.apply_through(2)
        founding, applied = replica.get_record(1).id, replica.get_record(2).id
        for record in (create_record(applied, "x"), create_record(founding, "x", epoch=2)):
            with pytest.raises(UnavailableError, match="conflicts"):
                await replica.store_records([record], 2)
        with pytest.raises(UnavailableError, match="does not extend"):
            await replica.store_records([create_record(create_record(applied, "x").id, "y")], 2)
        await replica.store_records([create_record(applied, "x", epoch=2)], 2)
        replica.apply_through(9)
        assert list_sweep_names(replica) == ["a", "x"]


@run_async
async def test_promise_survives_a_restart(directory):
    async with open_replica(directory) as replica:
        await replica.promise_epoch(5)
    async with open_replica(directory) as replica:
        with pytest.raises(UnavailableError, match="below epoch 5"):
            await append_sweeps(replica, "a")
        with pytest.raises(UnavailableError):
            await replica.promise_epoch(5)


@run_async
async def test_cancelled_write_leaves_memory_and_disk_equal(directory):
    async with open_replica(directory) as replica:
        write = asyncio.create_task(append_sweeps(replica, "a"))
        await asyncio.sleep(0)
        write.cancel()
        await replica.mark_intact()
        head = replica.head
    async with open_replica(directory) as replica:
        assert replica.head == head
        assert head.position == Position(1, 2)


@run_async
async def test_a_flipped_bit_gives_the_right_state_or_an_empty_one(directory):
    async with open_replica(directory) as replica:
        await append_sweeps(replica, "abcdef")
        replica.apply_through(5)
        await replica.write_checkpoint()
    path = directory / DATABASE_NAME
    original = path.read_bytes()
    generator = random.Random(0)
    offsets = [offset for offset, byte in enumerate(original) if byte]
    detected_count = 0
    for offset in generator.sample(offsets, 60):
        damaged = bytearray(original)
        damaged[offset] ^= 1 << generator.randrange(8)
        path.write_bytes(damaged)
        async with open_replica(directory) as replica:
            replica.apply_through(9)
            assert list_sweep_names(replica) == list("abcdef") * replica.metadata.is_intact
            detected_count += not replica.metadata.is_intact
    assert detected_count > 40
    assert (directory / f"corrupt-{DATABASE_NAME}").exists()


def run_statement(directory, statement):
    with closing(sqlite3.connect(directory / DATABASE_NAME)) as connection, connection:
        connection.execute(statement)


@run_async
async def test_a_lost_row_is_detected(directory):
    run_statement(directory, "DELETE FROM rows WHERE table_name = 'hosts'")
    async with open_replica(directory) as replica:
        assert not replica.metadata.is_intact


@pytest.mark.parametrize("statement", ["SELECT 1", "ALTER TABLE rows RENAME TO other_rows"])
@run_async
async def test_a_later_format_is_refused_and_kept(directory, monkeypatch, statement):
    with monkeypatch.context() as later_release:
        later_release.setattr("qpunet.control.ledger.database.FORMAT_VERSION", FORMAT_VERSION + 1)
        async with open_replica(directory) as replica:
            await replica.promise_epoch(1)
    run_statement(directory, statement)
    with pytest.raises(QpunetError, match=f"has format {FORMAT_VERSION + 1}"):
        await Replica(directory).open()
    assert not list(directory.glob("corrupt-*"))


@pytest.mark.parametrize("bit_index", range(6))
@run_async
async def test_a_flipped_bit_in_the_format_version_loses_nothing(directory, bit_index):
    run_statement(directory, f"PRAGMA user_version = {FORMAT_VERSION ^ 1 << bit_index}")
    async with open_replica(directory) as replica:
        assert replica.is_intact


@pytest.mark.parametrize("suffix", ["", "-wal", "-shm"])
@run_async
async def test_a_write_to_a_deleted_file_is_not_confirmed(directory, suffix):
    async with open_replica(directory) as replica:
        (directory / (DATABASE_NAME + suffix)).unlink()
        assert await replica.needs_reopening()
        with pytest.raises(CorruptReplicaError):
            await append_sweeps(replica, "a")
        assert await replica.needs_reopening()


@run_async
async def test_reopening_after_a_deleted_write_ahead_log_keeps_its_records(directory, tmp_path):
    async with open_replica(directory) as replica:
        await append_sweeps(replica, "ab")
        (directory / f"{DATABASE_NAME}-wal").unlink()
        await replica.open()
        replica.apply_through(9)
        await replica.write_snapshot(tmp_path / "snapshot")
        assert list_sweep_names(replica) == ["a", "b"]


@pytest.mark.parametrize("offset", [18, 60], ids=["write_version", "user_version"])
@run_async
async def test_a_corrupt_header_gives_an_empty_replica(directory, offset):
    with (directory / DATABASE_NAME).open("r+b") as file:
        file.seek(offset)
        file.write(b"\x55")
    async with open_replica(directory) as replica:
        assert not replica.metadata.is_intact
        await replica.promise_epoch(1)


@run_async
async def test_a_write_that_another_program_blocks_fails_as_unwritable_and_changes_nothing(
    directory,
):
    async with open_replica(directory) as replica:
        founding = replica.head
        await append_sweeps(replica, "a")
        head = replica.head
        with closing(sqlite3.connect(directory / DATABASE_NAME)) as connection:
            connection.execute("BEGIN IMMEDIATE")
            with pytest.raises(StorageFullError, match="locked"):
                await replica.store_records([create_record(founding, "x", epoch=2)], 2)
        assert (replica.head, replica.is_damaged) == (head, False)
        await append_sweeps(replica, "b")


@run_async
async def test_a_deleted_file_gives_no_snapshot(directory, tmp_path):
    async with open_replica(directory) as replica:
        (directory / DATABASE_NAME).unlink()
        with pytest.raises(UnavailableError):
            await replica.write_snapshot(tmp_path / "snapshot")
        assert not (directory / DATABASE_NAME).exists()


@run_async
async def test_a_snapshot_that_cannot_take_the_promise_is_not_installed(directory, tmp_path):
    async with open_replica(directory) as replica:
        await append_sweeps(replica, map(str, range(300)))
        replica.apply_through(301)
        await replica.write_snapshot(tmp_path / "snapshot")
    async with open_replica(tmp_path / "other") as replica:
        await replica.promise_epoch(7)
        # The write-ahead log fits, so only the checkpoint at closing fails, and SQLite hides that.
        with limit_file_size(1 << 16), pytest.raises(StorageFullError):
            await replica.install_snapshot(tmp_path / "snapshot", 7)
        assert (replica.promised_epoch, replica.metadata.is_intact) == (7, False)


@pytest.mark.parametrize("is_applied", [False, True])
@pytest.mark.parametrize("has_diverged", [False, True])
@run_async
async def test_a_snapshot_of_another_history_is_installed_only_after_a_backup(
    directory, tmp_path, is_applied, has_diverged
):
    shutil.copytree(directory, tmp_path / "source")
    async with open_replica(tmp_path / "source") as source:
        await append_sweeps(source, "a" if has_diverged else "ab")
        for name in "xyz":
            await source.store_records([create_record(source.head, name, epoch=2)], 2)
        source.apply_through(9)
        await source.write_checkpoint(trim_index=9)
        await source.write_snapshot(tmp_path / "snapshot")
    async with open_replica(directory) as replica:
        replica.save_fork = lambda: replica.copy_database(tmp_path / "fork")
        await append_sweeps(replica, "ab")
        replica.apply_through(3 if is_applied else 1)
        await replica.install_snapshot(tmp_path / "snapshot", 2)
    assert (tmp_path / "fork").exists() == has_diverged


@run_async
async def test_an_unreadable_first_sector_gives_an_empty_replica(directory):
    path = directory / DATABASE_NAME
    path.unlink()
    path.symlink_to("/proc/self/mem")  # Reading its first page fails with EIO.
    async with open_replica(directory) as replica:
        assert not replica.is_intact
        await replica.promise_epoch(1)


def fail_verifications(monkeypatch, count):
    """Make the next `count` verifications fail, as SQLite does after a read error."""
    verify_contents, failures = database_module._verify_contents, iter(range(count))

    def verify_unless_failing(*connections):
        if next(failures, None) is not None:
            raise sqlite3.DatabaseError("database disk image is malformed")
        return verify_contents(*connections)

    monkeypatch.setattr(database_module, "_verify_contents", verify_unless_failing)


@pytest.mark.parametrize("failure_count", range(1, 8))
@run_async
async def test_passing_read_errors_lose_no_record(directory, monkeypatch, failure_count):
    async with open_replica(directory) as replica, asyncio.timeout(60):
        await append_sweeps(replica, "abc")
        fail_verifications(monkeypatch, failure_count)
        replica.is_damaged, promised_epoch = True, 1
        while replica.is_damaged or not replica.is_intact:
            with suppress(CorruptReplicaError):
                if await replica.needs_reopening():
                    await replica.open()
                if not replica.is_intact:
                    await replica.promise_epoch(promised_epoch := promised_epoch + 1)
        replica.apply_through(4)
        assert (list_sweep_names(replica), replica.promised_epoch) == ([*"abc"], promised_epoch)


@run_async
async def test_a_file_that_was_replaced_is_kept_and_never_taken_back(directory, monkeypatch):
    async with open_replica(directory) as replica:
        await replica.copy_database(directory / "snapshot")
        await append_sweeps(replica, "a")
    fail_verifications(monkeypatch, 1)
    with monkeypatch.context() as patches:
        patches.setattr(Quarantine, "verify_candidate", lambda _: None)
        async with open_replica(directory) as replica:
            await replica.install_snapshot(directory / "snapshot", 1)
    content = (directory / f"corrupt-{DATABASE_NAME}").read_bytes()
    (directory / DATABASE_NAME).write_bytes(b"damaged" * 1000)
    async with open_replica(directory) as replica:
        assert not replica.is_intact
    assert (directory / f"corrupt-{DATABASE_NAME}").read_bytes() == content


@pytest.mark.parametrize("rename_count", range(3))
@run_async
async def test_an_interrupted_quarantine_keeps_the_log_with_its_file(
    directory, tmp_path, monkeypatch, rename_count
):
    async with open_replica(directory) as replica:
        await append_sweeps(replica, "abc")
        crashed = shutil.copytree(directory, tmp_path / "crashed")
    rename, successes = Path.rename, iter(range(rename_count))

    def rename_until_failure(path, target):
        if next(successes, None) is None:
            raise OSError("injected")
        return rename(path, target)

    with monkeypatch.context() as patches:
        patches.setattr(Path, "rename", rename_until_failure)
        with pytest.raises(OSError, match="injected"):
            Quarantine(crashed / DATABASE_NAME).add_replica()
    async with open_replica(crashed) as replica:
        replica.apply_through(4)
        assert list_sweep_names(replica) == [*"abc"]


@run_async
async def test_write_that_gets_no_thread_does_not_run_later(directory, monkeypatch):
    def fail_to_start(_):
        raise RuntimeError("can't start new thread")

    async with open_replica(directory) as replica:
        loop, release = asyncio.get_running_loop(), threading.Event()
        loop.set_default_executor(executor := ThreadPoolExecutor(2))
        executor.submit(release.wait, 60)
        record = create_record(replica.head, "refused")
        with monkeypatch.context() as patch, suppress(UnavailableError, RuntimeError):
            patch.setattr(threading.Thread, "start", fail_to_start)
            await replica.store_records([record], 1)
        release.set()
        executor.shutdown()
        loop.set_default_executor(ThreadPoolExecutor())
        assert not replica.has_record(record.id)
        await replica.open()
        assert not replica.has_record(record.id)


def test_a_checkpoint_encodes_large_rows_one_at_a_time(ledger):
    for index in range(3):
        ledger.state.entry_parts[str(index)] = random.Random(index).randbytes(1 << 20)
    groups = Checkpoint([ledger.state.entry_parts]).encode_groups()
    assert [list(rows) for _, rows in groups] == [["0"], ["1"], ["2"]]
