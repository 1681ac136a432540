import asyncio
import hashlib
import subprocess
import sys
from types import SimpleNamespace

import numpy as np
import pytest
import zstandard

from qpunet.control.ledger.blobs import BlobStore
from tests.support.ledger_cluster import run_async, wait_until


@run_async
async def test_blob_survives_a_restart_and_a_corrupt_copy_is_never_returned(tmp_path):
    digest = await BlobStore(tmp_path).put(b"circuit" * 1000)
    blobs = BlobStore(tmp_path)
    assert digest == hashlib.sha256(b"circuit" * 1000).hexdigest()
    assert await blobs.get(digest) == b"circuit" * 1000
    compressed = blobs.get_path(digest).read_bytes()
    damaged = compressed.replace(b"circuit", b"circuiT")
    blobs.get_path(digest).write_bytes(damaged)
    assert await blobs.get(digest) is None
    assert not await blobs.put_compressed(digest, damaged)
    assert digest not in blobs
    assert await blobs.put_compressed(digest, compressed)


@pytest.mark.parametrize("extra_bytes", [b"", b"abc"])
@run_async
async def test_integer_arrays_are_stored_smaller_and_read_back_exactly(tmp_path, extra_bytes):
    steps = np.random.default_rng(0).integers(1, 3, 100_000)
    data = np.cumsum(steps).astype("<i4").tobytes() + extra_bytes
    blobs = BlobStore(tmp_path)
    for blob in (b"", extra_bytes, data):
        assert await blobs.get(digest := await blobs.put(blob)) == blob
    assert blobs.get_path(digest).stat().st_size < len(zstandard.compress(data, 3)) / 2
    assert await blobs.put_compressed(digest, zstandard.compress(data, 3))


@run_async
async def test_checksum_admits_only_the_verified_file(tmp_path):
    source, target = BlobStore(tmp_path / "source"), BlobStore(tmp_path / "target")
    digest = await source.put(b"circuit" * 1000)
    checksum = await source.compute_checksum(digest)
    compressed = source.get_path(digest).read_bytes()
    damaged = compressed.replace(b"circuit", b"circuiT")
    assert not await target.put_compressed(digest, damaged, checksum)
    assert await target.compute_checksum(digest) is None
    assert await target.put_compressed(digest, compressed, checksum)
    assert await target.get(digest) == b"circuit" * 1000
    source.get_path(digest).write_bytes(damaged)
    assert await source.compute_checksum(digest) is None


@run_async
async def test_only_old_unreferenced_blobs_are_collected(tmp_path):
    blobs = BlobStore(tmp_path)
    referenced, unreferenced = await blobs.put(b"a"), await blobs.put(b"b")
    blobs.collect_garbage({referenced}, retention_s=3600)
    assert unreferenced in blobs
    blobs.collect_garbage({referenced}, retention_s=0)
    assert list(tmp_path.iterdir()) == [blobs.get_path(referenced)]


def test_digest_cannot_name_another_path(tmp_path):
    with pytest.raises(ValueError, match="hexadecimal"):
        BlobStore(tmp_path).get_path("../key")


@run_async
async def test_a_corrupt_file_is_not_sent_to_an_executor(tmp_path):
    blobs = BlobStore(tmp_path)
    path = blobs.get_path(digest := await blobs.put(b"circuit" * 1000))
    assert await blobs.get_compressed(digest) == path.read_bytes()
    path.write_bytes(path.read_bytes().replace(b"circuit", b"circuiT"))
    assert await blobs.get_compressed(digest) is None
    assert digest not in blobs


@run_async
async def test_pinned_blob_is_collected_only_after_its_last_pin(tmp_path):
    blobs = BlobStore(tmp_path)
    with blobs.pin([hashlib.sha256(b"a").hexdigest()]):
        digest = await blobs.put(b"a")
        with blobs.pin([digest]):
            pass
        blobs.collect_garbage(set(), retention_s=0)
        assert await blobs.get(digest) == b"a"
    blobs.collect_garbage(set(), retention_s=0)
    assert not list(tmp_path.iterdir())


def make_unreadable(path):
    """Reading the first page of a process's memory fails with EIO, like a bad sector."""
    path.unlink()
    path.symlink_to("/proc/self/mem")


@run_async
async def test_scrub_continues_after_a_read_error(tmp_path):
    blobs = BlobStore(tmp_path)
    unreadable, corrupt, correct = [await blobs.put(data) for data in (b"a", b"b", b"c")]
    make_unreadable(blobs.get_path(unreadable))
    blobs.get_path(corrupt).write_bytes(b"x")
    scrub = asyncio.create_task(blobs.scrub())
    await wait_until(lambda: corrupt not in blobs or scrub.done())
    assert scrub.cancel()
    assert [digest in blobs for digest in (unreadable, corrupt, correct)] == [False, False, True]


@run_async
async def test_file_with_a_read_error_is_kept_and_read_again(tmp_path):
    blobs = BlobStore(tmp_path)
    path = blobs.get_path(digest := await blobs.put(b"a"))
    compressed = path.read_bytes()
    make_unreadable(path)
    assert await blobs.get(digest) is None
    path.unlink()
    path.write_bytes(compressed)
    assert await blobs.get(digest) == b"a"


@pytest.mark.parametrize("damage_file", [make_unreadable, lambda path: path.write_bytes(b"x")])
@run_async
async def test_put_replaces_a_damaged_copy(tmp_path, damage_file):
    blobs = BlobStore(tmp_path)
    damage_file(blobs.get_path(await blobs.put(b"a")))
    assert await blobs.get(await blobs.put(b"a")) == b"a"


@run_async
async def test_pause_between_two_collections_is_no_retention_time(tmp_path, monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: now)
    monkeypatch.setattr("qpunet.control.ledger.blobs.time", clock)
    now = 0
    blobs = BlobStore(tmp_path)
    digest = await blobs.put(b"a")
    for now in range(1000, 1031):
        assert digest in blobs, now
        blobs.collect_garbage(set(), retention_s=31)
    assert digest not in blobs


@run_async
async def test_file_that_fails_verification_is_kept_until_nothing_references_it(tmp_path):
    blobs = BlobStore(tmp_path)
    path = blobs.get_path(digest := await blobs.put(b"circuit"))
    compressed = path.read_bytes()
    path.write_bytes(b"a transient misread")
    assert await blobs.get(digest) is None
    blobs.collect_garbage({digest}, retention_s=0)
    assert path.exists()
    assert not blobs.retain(digest)
    path.write_bytes(compressed)
    assert await blobs.get(digest) == b"circuit"
    assert digest in blobs
    path.write_bytes(b"lasting damage")
    assert await blobs.get(digest) is None
    blobs.collect_garbage(set(), retention_s=0)
    assert not path.exists()


def test_one_collection_deletes_a_bounded_number_of_files(tmp_path):
    for index in range(1000):
        (tmp_path / f"{index:064x}.zst").touch()
    blobs = BlobStore(tmp_path)
    assert not blobs.collect_garbage(set(), retention_s=0)
    assert 500 < len(list(tmp_path.iterdir())) < 1000
    while not blobs.collect_garbage(set(), retention_s=0):
        pass
    assert not list(tmp_path.iterdir())


READ_WITHOUT_MEMORY = """
import asyncio, pathlib, resource, sys
import psutil, pytest, zstandard
from qpunet.control.ledger.blobs import BlobStore
from qpunet.support.errors import UnavailableError
from qpunet.support.network.compression import compute_digest

async def read_blob():
    parameters = zstandard.ZstdCompressionParameters(window_log=27, write_content_size=False)
    stream = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
    compressed, digest = stream.compress(b"circuit") + stream.flush(), compute_digest(b"circuit")
    blobs = BlobStore(pathlib.Path(sys.argv[1]))
    assert await blobs.put_compressed(digest, compressed)
    limits = resource.getrlimit(resource.RLIMIT_AS)
    size = psutil.Process().memory_info().vms + (32 << 20)  # The window takes 128 MiB.
    resource.setrlimit(resource.RLIMIT_AS, (size, limits[1]))
    with pytest.raises(UnavailableError, match="not enough memory"):
        await blobs.get(digest)
    resource.setrlimit(resource.RLIMIT_AS, limits)
    assert digest in blobs
    assert await blobs.get(digest) == b"circuit"

asyncio.run(read_blob())
"""


def test_failed_allocation_is_not_corruption(tmp_path):
    subprocess.run([sys.executable, "-c", READ_WITHOUT_MEMORY, tmp_path], check=True)


@pytest.mark.parametrize("deleted_index", [0, 1200, 2499])
def test_a_deleted_file_is_found_without_listing_the_directory_before(
    tmp_path, monkeypatch, deleted_index
):
    digests = [f"{index:064x}" for index in range(2500)]
    for digest in digests:
        (tmp_path / f"{digest}.zst").write_bytes(b"abc")
    blobs = BlobStore(tmp_path)
    with monkeypatch.context() as patch:
        patch.delattr("os.listdir")
        patch.delattr("pathlib.Path.stat")
        for _ in range(3):
            blobs.probe_files()
        assert sum(map(blobs.get_size, digests)) == 7500
    blobs.get_path(digests.pop(deleted_index)).unlink()
    for _ in range(3):
        blobs.probe_files()
    assert sorted(blobs) == digests


@run_async
async def test_retention_starts_when_the_last_reference_ends(tmp_path, monkeypatch):
    monkeypatch.setattr("qpunet.control.ledger.blobs.time", SimpleNamespace(monotonic=lambda: now))
    now = 0
    digest = await (blobs := BlobStore(tmp_path)).put(b"a")
    for now in range(1, 32):
        assert digest in blobs, now
        blobs.collect_garbage({digest} if now in (*range(11), 20) else set(), retention_s=10)
    assert digest not in blobs
