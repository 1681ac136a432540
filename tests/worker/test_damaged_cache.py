"""Caches that are damaged, emptied or unusable cost time, and change no result."""

import asyncio
import contextlib
import ctypes
import gc
import mmap
import os
import random
import shutil
import time
from dataclasses import replace

import psutil
import pytest

from qpunet.compute.gangs.batch_program import ProgramUnavailableError
from qpunet.compute.worker import cached_pages, program_cache, program_checksums
from qpunet.compute.worker.program_cache import ProgramCache, ProgramDirectory
from qpunet.compute.worker.program_checksums import Checksums
from tests.support.cluster import (
    SMALL_SIZE,
    RunningCluster,
    compute_outcomes,
    create_sweep,
    get_outcomes,
    wait_until,
)
from tests.support.workers import RunningWorker


@pytest.fixture(scope="module")
def computing_cluster(tmp_path_factory):
    size = replace(SMALL_SIZE, hosts=1)
    with RunningCluster(tmp_path_factory.mktemp("computing"), size) as cluster:
        yield cluster


def flip_bits(path, generator, count):
    """Change `path` in place, as a disk would, so that its mappings change too."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
        size = os.fstat(file.fileno()).st_size
        for offset in generator.sample(range(size), min(count, size)):
            [value] = os.pread(file.fileno(), 1, offset)
            os.pwrite(file.fileno(), bytes([value ^ 1 << generator.randrange(8)]), offset)


def list_cached_files(cluster, name):
    paths = sorted(cluster.directory.cache_directory.glob(f"programs/[0-9a-f]*/{name}"))
    assert paths
    return paths


def delete_files(directory):
    for parent, _, names in os.walk(directory):
        for name in names:
            try:
                os.unlink(os.path.join(parent, name))
            except FileNotFoundError:
                continue


def publish_directory(cache, build_id):
    directory, checksums = cache.create_directory(), Checksums(build_id, {})
    (directory.path / "link.bin").write_bytes(b"program")
    checksums.add_files(directory.path, ["link.bin"])
    checksums.write(directory.path)
    asyncio.run(directory.verify())
    cache.publish_directory(directory, "name")
    return directory


@pytest.mark.parametrize("name", ["link.bin", "checksums.json"])
def test_work_is_discarded_after_any_flipped_bit(tmp_path, name):
    async def write_file(content):
        (directory.path / name).write_bytes(content)
        return "result"

    async def flip_each_bit():
        original = (directory.path / name).read_bytes()
        for bit in range(8 * len(original)):
            content = (int.from_bytes(original) ^ 1 << bit).to_bytes(len(original))
            with pytest.raises(ProgramUnavailableError):
                await directory.run_verified(write_file(content))
        assert await directory.run_verified(write_file(original)) == "result"

    with publish_directory(ProgramCache(tmp_path), "first") as directory:
        asyncio.run(flip_each_bit())


async def run_no_work(directory):
    await directory.run_verified(asyncio.sleep(0))


@pytest.fixture
def hashed_paths(monkeypatch):
    paths, hash_file = [], program_checksums._hash_file
    monkeypatch.setattr(
        program_checksums, "_hash_file", lambda path: paths.append(path) or hash_file(path)
    )
    return paths


@pytest.fixture
def verified_directory(tmp_path, hashed_paths):
    """A directory whose files are old enough that work no longer hashes them."""
    if not os.major(tmp_path.stat().st_dev):
        pytest.skip("files that are on no block device are always hashed")

    def is_hashing_skipped():
        hashed_paths.clear()
        asyncio.run(run_no_work(directory))
        return not hashed_paths

    with publish_directory(ProgramCache(tmp_path), "first") as directory:
        wait_until(is_hashing_skipped)
        yield directory


def write_and_restore_times(path):
    status = path.stat()
    flip_bits(path, random.Random(0), 1)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def write_through_mapping(path):
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] ^= 1


def replace_file(path):
    path.with_name("other").write_bytes(b"damaged")
    path.with_name("other").replace(path)


@pytest.mark.parametrize(
    "damage", [write_and_restore_times, write_through_mapping, replace_file, os.unlink]
)
def test_damage_to_files_that_are_no_longer_hashed_is_detected(verified_directory, damage):
    damage(verified_directory.path / "link.bin")
    for _ in range(2):
        with pytest.raises(ProgramUnavailableError):
            asyncio.run(run_no_work(verified_directory))


def test_write_through_an_earlier_mapping_is_detected(verified_directory):
    """Only the first write to a clean page changes the file's times."""
    path = verified_directory.path / "link.bin"
    with path.open("r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
    with mapping:
        mapping[0] ^= 0
        min_age_ns = cached_pages._TIME_RESOLUTION_NS
        wait_until(lambda: time.time_ns() - path.stat().st_ctime_ns > min_age_ns)
        asyncio.run(run_no_work(verified_directory))
        mapping[0] ^= 1
    with pytest.raises(ProgramUnavailableError):
        asyncio.run(run_no_work(verified_directory))


def test_files_are_hashed_again_after_their_pages_were_read_again(verified_directory, hashed_paths):
    """Only then can a reader get the bytes of a disk that has changed them by itself."""
    path = verified_directory.path / "link.bin"
    [mapping] = [row for row in psutil.Process().memory_maps(False) if row.path == str(path)]
    address = ctypes.c_void_p(int(mapping.addr.partition("-")[0], 16))
    with path.open("rb") as file:
        os.fsync(file.fileno())
        # Reclaim also unmaps a page before it drops it.
        assert ctypes.CDLL(None).madvise(address, mapping.size, mmap.MADV_DONTNEED) == 0
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        assert file.read() == b"program"
    asyncio.run(run_no_work(verified_directory))
    assert hashed_paths == [path]


def test_work_that_keeps_no_pages_maps_no_file(verified_directory, hashed_paths):
    verified_directory.close()
    with ProgramDirectory(verified_directory.path) as directory:
        for _ in range(3):
            asyncio.run(directory.run_verified(asyncio.sleep(0), keeps_pages=False))
        mapped_paths = {row.path for row in psutil.Process().memory_maps()}
        assert str(directory.path / "link.bin") not in mapped_paths and len(hashed_paths) == 3


def test_files_beyond_the_limit_of_mappings_are_hashed(
    verified_directory, hashed_paths, monkeypatch
):
    gc.collect()  # The tracebacks of earlier tests may hold mappings.
    # A directory has two files.
    monkeypatch.setattr(cached_pages, "_MAX_MAPPING_COUNT", len(cached_pages._mappings) + 1)
    with ProgramDirectory(verified_directory.path) as second:
        for _ in range(3):
            asyncio.run(run_no_work(second))
        assert len(hashed_paths) == 3
        verified_directory.close()
        for _ in range(3):
            asyncio.run(run_no_work(second))
        assert len(hashed_paths) == 4


def test_failed_work_and_an_expiry_hash_unchanged_files(
    verified_directory, hashed_paths, monkeypatch
):
    async def raise_error():
        raise ValueError("the work has failed")

    async def run():
        with pytest.raises(ValueError, match="has failed"):
            await verified_directory.run_verified(raise_error())
        assert len(hashed_paths) == 1
        await run_no_work(verified_directory)
        await asyncio.sleep(0.01)  # The expiry's timer is due first.
        await run_no_work(verified_directory)

    monkeypatch.setattr(program_cache, "_CACHED_PAGES_LIFETIME_S", 0)
    asyncio.run(run())
    assert len(hashed_paths) == 3


def test_a_rebuild_neither_passes_for_the_damaged_directory_nor_is_deleted_with_it(tmp_path):
    cache = ProgramCache(tmp_path)
    with publish_directory(cache, "first") as first, cache.open_directory("name") as stale:
        asyncio.run(stale.verify())
        first.delete()
        with publish_directory(cache, "second") as second:
            with pytest.raises(ProgramUnavailableError):
                asyncio.run(stale.verify())
            stale.delete()
            asyncio.run(second.verify())


PROGRAM_FILES = ["link.bin", "qpu-0.bin", "readout.bin", "decoder.bin", "manifest.json"]


@pytest.mark.parametrize(("seed", "name"), list(enumerate(PROGRAM_FILES)))
def test_flipped_bits_in_cached_programs_change_no_count(computing_cluster, seed, name):
    client, generator = computing_cluster.client, random.Random(seed)
    client.run(create_sweep(seed=seed))
    for path in list_cached_files(computing_cluster, name):
        flip_bits(path, generator, 20)
    sweep = create_sweep(seed=100 + seed)
    assert get_outcomes(client.run(sweep)) == compute_outcomes(sweep)


def test_bits_that_flip_while_nodes_map_the_programs_change_no_count(computing_cluster):
    sweep = create_sweep(seed=200, shots=1000 * 4096)
    sweep_id = computing_cluster.client.submit(sweep)
    wait_until(lambda: computing_cluster.client.get_progress(sweep_id)["committed_shots"])
    for path in list_cached_files(computing_cluster, "decoder.bin"):
        flip_bits(path, random.Random(1), 200)
    results = computing_cluster.client.wait_for_results(sweep_id)
    assert get_outcomes(results) == compute_outcomes(sweep)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_samples_are_replayed_from_rebuilt_programs(computing_cluster, is_deleted):
    client = computing_cluster.client
    sweep_id = client.submit(create_sweep(seed=300))
    client.wait_for_results(sweep_id)
    expected = client.get_samples(sweep_id, 0, 0, kind="measurements").unpack_bits()
    if is_deleted:
        delete_files(computing_cluster.directory.cache_directory)
    else:
        for path in list_cached_files(computing_cluster, "reference.bin"):
            path.write_bytes(path.read_bytes()[:-1] + b"\x01")
    assert (client.get_samples(sweep_id, 0, 0, kind="measurements").unpack_bits() == expected).all()


def test_an_estimate_continues_after_its_files_are_deleted(computing_cluster):
    client = computing_cluster.client
    circuit = {
        "generator": "surface_code:rotated_memory_x",
        "distance": 7,
        "rounds": 3,
        "noise": 0.001,
    }
    network = {"qpu_count": 2, "data_qubits": 64}
    sweep_id = client.submit(
        create_sweep(seed=400, circuit=circuit, network=network, estimate={"precision": 1.01})
    )

    def get_run_count():
        estimate = client.get_progress(sweep_id)["configurations"][0]["estimate"]
        return estimate["run_count"] if estimate else 0

    wait_until(get_run_count, timeout=600)
    delete_files(computing_cluster.directory.cache_directory)
    expected_count = get_run_count() + 10
    wait_until(lambda: get_run_count() > expected_count, timeout=300)
    client.cancel(sweep_id)


def test_a_worker_restarts_its_nodes_after_their_sockets_are_deleted(client, worker_file, tmp_path):
    (temporary_directory := tmp_path / "temporary").mkdir()
    environment = {"TMPDIR": str(temporary_directory)}
    with RunningWorker(worker_file, environment=environment) as worker:
        worker.wait_until_connected(client)
        shutil.rmtree(next(temporary_directory.glob("qpunet-worker-*")), ignore_errors=True)
        wait_until(lambda: any(temporary_directory.glob("*/*.sock")), timeout=300)
        sweep = create_sweep(seed=500)
        assert get_outcomes(client.run(sweep)) == compute_outcomes(sweep)


def test_a_worker_starts_while_its_cache_is_being_emptied(client, worker_file):
    def empty_cache_until_connected():
        for path in worker.cache_directory.glob("*"):
            shutil.rmtree(path, ignore_errors=True)
        return worker.find_row(client)

    with RunningWorker(worker_file) as worker:
        wait_until(lambda: any(worker.cache_directory.glob("*/lock")))
        wait_until(empty_cache_until_connected, timeout=600)
        sweep = create_sweep(seed=600)
        assert get_outcomes(client.run(sweep)) == compute_outcomes(sweep)
