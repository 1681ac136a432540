"""How an executor divides a small disk among the programs of its users."""

import asyncio
import errno
import itertools
from contextlib import suppress
from types import SimpleNamespace

import pytest

from qpunet.compute.worker import prepared_programs
from qpunet.compute.worker.prepared_programs import DiskClaim, PreparedPrograms
from qpunet.compute.worker.program_cache import ProgramCache
from qpunet.spec.plans import ConfigurationKey
from tests.support.ledger_cluster import run_async

DISK_BYTES = 100 << 20


class SmallCache(ProgramCache):
    """Its sparse files count against `DISK_BYTES`."""

    mapped_bytes = 0
    """Of deleted files."""

    def _get_free_bytes(self):
        while True:
            with suppress(FileNotFoundError):  # Another thread deletes closed directories.
                paths = self._program_directory.glob("*/*")
                return DISK_BYTES - self.mapped_bytes - sum(path.stat().st_size for path in paths)


class Disk:
    def __init__(self, directory):
        self.cache = SmallCache(directory)
        self.prepared = PreparedPrograms(self.cache)
        self.full_count = 0
        self._indices = itertools.count()

    async def open_programs(
        self, user, size_mib, handle_wait=lambda: None, *, wait_s=0, cpu_seconds=0, **options
    ):
        key = ConfigurationKey(user, next(self._indices))

        async def build():
            await asyncio.sleep(wait_s)
            if cpu_seconds:
                claim.account.seconds = cpu_seconds
            if size_mib << 20 > self.cache._get_free_bytes():
                self.full_count += 1
                raise OSError(errno.ENOSPC, "No space left on device")
            directory = self.cache.create_directory()
            with (directory.path / "link.bin").open("wb") as file:
                directory.size_bytes = file.truncate(size_mib << 20)
            return directory

        claim = DiskClaim(key, user, size_mib, is_for_audit=False)
        await self.prepared.open_directory(claim, build, handle_wait, **options)
        return key

    def list_open(self, keys):
        return [key for key in keys if self.prepared.get_directory(key)]


@pytest.fixture
def disk(tmp_path, monkeypatch):
    monkeypatch.setattr(prepared_programs, "_MIN_OPEN_S", 0.0)
    return Disk(tmp_path)


@run_async
async def test_the_user_who_holds_the_most_makes_room(disk):
    small_key = await disk.open_programs("bob", 1)
    keys = [await disk.open_programs("ada", 20) for _ in range(10)]
    other_key = await disk.open_programs("grace", 20)
    assert disk.list_open([small_key, *keys, other_key]) == [small_key, *keys[-2:], other_key]
    assert not disk.full_count and disk.prepared.count_fitting_programs() == 3


@run_async
async def test_builds_of_an_unknown_size_that_fill_the_disk_run_again(disk):
    keys = await asyncio.gather(*(disk.open_programs("ada", 30 + index) for index in range(8)))
    assert disk.full_count and disk.list_open(keys)


@run_async
async def test_builds_of_one_new_circuit_stay_within_the_disk(disk):
    keys = await asyncio.gather(*(disk.open_programs("ada", 30) for _ in range(8)))
    assert not disk.full_count and disk.list_open(keys)


@run_async
async def test_a_builds_wait_does_not_keep_its_programs_open(disk):
    await disk.open_programs("ada", 50, wait_s=0.2)
    await disk.open_programs("grace", 50, pytest.fail)


@run_async
async def test_a_slightly_larger_new_program_does_not_protect_older_ones(disk):
    keys = [await disk.open_programs(user, 25) for user in ("ada", "bob")]
    keys.append(await disk.open_programs("grace", 26, cpu_seconds=1e6))
    keys.append(await disk.open_programs("hedy", 25, pytest.fail))
    assert disk.list_open(keys) == keys[1:]


@run_async
async def test_programs_beyond_the_budget_leave_room_for_small_ones(disk):
    keys = [await disk.open_programs("bob", 1), await disk.open_programs("ada", 85)]
    keys.append(await disk.open_programs("grace", 1))
    assert disk.list_open(keys) == keys


@run_async
async def test_a_build_waits_for_the_space_of_deleted_programs_that_nodes_map(disk):
    keys = [await disk.open_programs("ada", 25) for _ in range(3)]
    for key in keys:
        claim = disk.prepared._open_claims[key]
        with disk.prepared.use_entry(SimpleNamespace(claim=claim)):

            def delete_mapped(directory=claim.directory, close=claim.directory.close):
                directory.delete()
                close()
                disk.cache.mapped_bytes += directory.size_bytes

            claim.directory.close = delete_mapped
    is_waiting = asyncio.Event()
    build = asyncio.create_task(disk.open_programs("grace", 25, is_waiting.set))
    waiting = asyncio.create_task(is_waiting.wait())
    await asyncio.wait([build, waiting], return_when=asyncio.FIRST_COMPLETED)
    assert disk.list_open(keys) == keys[1:] and not build.done()
    disk.cache.mapped_bytes = 0
    assert disk.list_open([await build]) and not disk.full_count


@run_async
async def test_programs_beyond_the_disk_raise(disk):
    with pytest.raises(OSError, match="No space"):
        await disk.open_programs("ada", 101)


@run_async
async def test_new_programs_stay_open_while_another_build_waits(disk, monkeypatch):
    monkeypatch.setattr(prepared_programs, "_MIN_OPEN_S", 1e6)
    key, is_waiting = await disk.open_programs("ada", 50), asyncio.Event()
    build = asyncio.create_task(disk.open_programs("grace", 50, is_waiting.set))
    await is_waiting.wait()
    await disk.open_programs("bob", 1)
    assert disk.list_open([key]) and not build.done()
    disk.prepared.release(key)
    assert disk.list_open([await build])


@run_async
async def test_a_cached_directory_opens_without_waiting_for_space(disk, monkeypatch):
    monkeypatch.setattr(prepared_programs, "_MIN_OPEN_S", 1e6)
    await disk.open_programs("ada", 45)
    assert disk.list_open([await disk.open_programs("ada", 45, pytest.fail, is_cached=True)])
