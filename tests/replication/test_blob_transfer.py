"""Blobs between hosts: their retention, and sources that are damaged or paused."""

import asyncio
from types import SimpleNamespace

from qpunet.control.ledger.blobs import BlobStore
from qpunet.control.ledger.entries import SubmitSweep
from qpunet.control.ledger.model import ConfigurationSpec
from qpunet.control.replication.file_transfer import FileTransfer
from qpunet.control.replication.protocol import messages
from qpunet.control.replication.storage import DiskMonitor
from qpunet.support.network.compression import compress_blob, compute_digest
from qpunet.support.network.concurrency import TaskSet
from qpunet.support.network.members import Member
from qpunet.support.network.transfer import Chunk
from tests.support.ledger_cluster import LedgerCluster, run_async, wait_until
from tests.support.ledger_entries import create_sweep


def get_blob_path(cluster, index, data):
    return cluster.identities[index].ledger_directory / "blobs" / f"{compute_digest(data)}.zst"


@run_async
async def test_blobs_of_an_open_request_outlast_the_retention_time(tmp_path):
    circuits = [f"H {index}".encode() for index in range(3000)]
    specs = [ConfigurationSpec("{}", 100, None, compute_digest(data)) for data in circuits]
    async with LedgerCluster(tmp_path, 1, blob_retention_s=0.2) as cluster:
        entry = SubmitSweep("alice", "key", "files", specs)
        outcome = await cluster.append(0, entry, circuits, timeout=600)
        assert outcome.status == "applied"
        assert all(get_blob_path(cluster, 0, data).exists() for data in circuits)


@run_async
async def test_damaged_blob_is_not_served_and_is_repaired(tmp_path):
    async with LedgerCluster(tmp_path, 3) as cluster:
        await cluster.start_configuration()
        await cluster.read(1)
        path = get_blob_path(cluster, 1, cluster.circuit)
        await wait_until(path.exists)
        compressed = path.read_bytes()
        path.write_bytes(compressed[::-1])
        request = messages.ChunkRequest("blob", compute_digest(cluster.circuit), 0)
        assert (await cluster.call(1, messages.READ_CHUNK, request)).data in (None, compressed)
        await wait_until(lambda: path.exists() and path.read_bytes() == compressed)


@run_async
async def test_host_with_a_corrupt_replica_keeps_its_blobs(tmp_path):
    async with LedgerCluster(tmp_path, 1, blob_retention_s=0) as cluster:
        await cluster.append(0, create_sweep("a", circuit=b"H 0"), [b"H 0"])
        cluster.kill(0)
        for path in cluster.identities[0].ledger_directory.glob("replica.sqlite*"):
            path.write_bytes(path.read_bytes()[::-1])
        cluster.start(0)
        await cluster.wait_for_status(0, lambda status: "replica is empty" in status.reason)
        await asyncio.sleep(3)  # Garbage is collected every second.
        assert get_blob_path(cluster, 0, b"H 0").exists()


@run_async
async def test_fetch_does_not_wait_for_the_timeout_of_a_paused_source(tmp_path):
    members = {name: Member(name, f"{name}.invalid", 1) for name in ("paused", "empty", "holder")}

    async def call_peer(peer, *_):
        if peer.name == "paused":
            await asyncio.Event().wait()
        return Chunk(compress_blob(b"model") if peer.name == "holder" else None, is_last=True)

    rpc = SimpleNamespace(call=call_peer, register=lambda *_: None)
    blobs, digest = BlobStore(tmp_path), compute_digest(b"model")
    replica = SimpleNamespace(directory=tmp_path, members=members)
    transfer = FileTransfer(rpc, replica, blobs, DiskMonitor(tmp_path, 0), TaskSet())
    fetch = transfer.fetch_blobs([digest], members["paused"])
    await asyncio.wait_for(fetch, 60)
    assert await blobs.get(digest) == b"model"
