"""Commits, reads and storage on a cluster whose hosts keep running."""

import asyncio
import random
import resource
import sqlite3
import ssl
import stat
from base64 import b64decode
from contextlib import closing

import pytest

from qpunet.control.ledger.entries import SetMembers
from qpunet.control.ledger.entry_parts import MAX_ENTRY_BYTES
from qpunet.control.ledger.replica import DATABASE_NAME
from qpunet.control.replication.etcd.client import EtcdClient
from qpunet.control.replication.protocol import messages
from qpunet.control.replication.protocol.etcd_layout import get_client_url
from qpunet.operations.hosts import create_local_hosts
from qpunet.support.errors import StorageFullError, UnavailableError
from qpunet.support.network.compression import compute_digest
from qpunet.support.network.rpc import RpcEndpoint
from tests.support.ledger_cluster import LedgerCluster, run_async, wait_until
from tests.support.ledger_entries import create_batch, create_plan, create_sweep, get_key


@run_async
async def test_each_batch_counts_once_and_every_host_reads_every_acknowledged_write(tmp_path):
    async with LedgerCluster(tmp_path, 3) as cluster:
        key = await cluster.start_configuration()
        appends = [cluster.append(h, create_batch(key, i)) for i in range(100) for h in range(3)]
        statuses = [outcome.status for outcome in await asyncio.gather(*appends)]
        assert statuses.count("duplicate") >= 200
        assert await cluster.count_batches(0) == 100
        for index in range(100, 130):
            await cluster.append(index % 3, create_batch(key, index))
            assert await cluster.count_batches((index + 1) % 3) == index + 1
        assert (await cluster.append(1, SetMembers({}))).status == "rejected"
        with pytest.raises(UnavailableError, match="no host has blob"):
            await cluster.append(1, create_sweep("without its blob", circuit=b"X 0"), timeout=2)


@run_async
async def test_entries_and_blobs_above_the_limits_of_etcd_commit(tmp_path):
    large = random.Random(0).randbytes(5 << 20)
    async with LedgerCluster(tmp_path, 3) as cluster:
        sweep = create_sweep("large", circuit=large)
        assert (await cluster.append(1, sweep, [large])).reason is None
        plan = create_plan(get_key(sweep), serialized_plan=large)
        assert (await cluster.append(2, plan)).reason is None
        oversized = create_plan(get_key(sweep), serialized_plan=bytes(MAX_ENTRY_BYTES))
        assert "the limit is" in (await cluster.append(0, oversized)).reason
        cluster.kill(1)
        await cluster.read(0)
        assert await cluster.get_blob(0, compute_digest(large)) == large


def count_log_records(identity):
    with closing(sqlite3.connect(identity.ledger_directory / DATABASE_NAME)) as connection:
        return connection.execute("SELECT count(*) FROM log").fetchone()[0]


@run_async
async def test_logs_and_unused_blobs_are_deleted_and_a_corrupt_blob_is_repaired(tmp_path):
    async with LedgerCluster(tmp_path, 3, blob_retention_s=2) as cluster:
        key = await cluster.start_configuration(shots=2000)
        for index in range(20):
            await cluster.append(0, create_batch(key, index))
        await wait_until(lambda: all(count_log_records(h) == 1 for h in cluster.identities))
        await wait_until(lambda: len(list(tmp_path.glob("*/ledger/blobs/*"))) == 3)

        host = cluster.identities[0]
        context = host.credentials.create_context(is_server=False)
        etcd = EtcdClient(lambda: [get_client_url(host.member)], context, timeout=30)

        async def is_trimmed():
            reply = await etcd.call("kv/range", {"key": b"/", "range_end": b"0"})
            return sum(b"/record/" in b64decode(row["key"]) for row in reply["kvs"]) == 1

        async def is_compacted():
            try:
                await etcd.call_once("kv/range", {"key": b"/", "revision": 5})
            except UnavailableError as error:
                return "compacted" in str(error)

        await wait_until(is_trimmed)
        await wait_until(is_compacted)
        await etcd.close()

        (path,) = host.ledger_directory.glob("blobs/*")
        path.write_bytes(b"corrupt")
        assert await cluster.get_blob(0, path.stem) == cluster.circuit


@run_async
async def test_low_disk_space_refuses_sweeps_but_lets_accepted_ones_finish(tmp_path):
    async with LedgerCluster(tmp_path, 3) as cluster:
        key = await cluster.start_configuration()
        for index, expects_refusal in [(1, False), (2, True)]:
            cluster.kill(index)
            cluster.start(index, min_free_bytes=1 << 62)
            await cluster.wait_until_ready()
            if not expects_refusal:
                assert (await cluster.append(0, create_sweep("accepted"))).reason is None
        with pytest.raises(StorageFullError, match="host-1, host-2"):
            await cluster.append(1, create_sweep("refused"))
        assert (await cluster.append(1, create_sweep("accepted"))).status == "duplicate"
        assert (await cluster.append(2, create_batch(key, 0))).reason is None


@run_async
async def test_failing_writes_lose_nothing_and_keep_reads_available(tmp_path):
    def limit_file_size(indices, size):
        for index in indices:
            limits = (size, resource.RLIM_INFINITY)
            resource.prlimit(cluster.processes[index].pid, resource.RLIMIT_FSIZE, limits)

    async with LedgerCluster(tmp_path, 3) as cluster:
        key = await cluster.start_configuration()
        leader = await cluster.find_leader()
        limit_file_size([leader], 0)
        await cluster.append(leader - 1, create_batch(key, 0))
        limit_file_size([leader], resource.RLIM_INFINITY)
        assert await cluster.count_batches(leader) == 1

        limit_file_size(range(3), 0)
        with pytest.raises(UnavailableError):
            await cluster.append(0, create_batch(key, 1), timeout=3)
        assert await cluster.count_batches(1) == 1
        with pytest.raises(StorageFullError):
            await cluster.append(0, create_sweep("refused"))
        limit_file_size(range(3), resource.RLIM_INFINITY)
        await cluster.append(0, create_batch(key, 1))
        assert await cluster.count_batches(2) == 2


async def is_answered(address, port, context):
    try:
        reader, writer = await asyncio.open_connection(address, port, ssl=context)
        with closing(writer):
            writer.write(b"GET /version HTTP/1.0\r\n\r\n")
            return b"etcd" in await reader.read()
    except OSError:
        return False


@run_async
async def test_ports_need_a_certificate_of_the_cluster_and_files_are_private(tmp_path):
    (untrusted_host,) = create_local_hosts(tmp_path / "other", 1)
    async with LedgerCluster(tmp_path / "cluster", 1) as cluster:
        await cluster.start_configuration()
        (host,) = cluster.identities
        anonymous = ssl.create_default_context(cafile=host.credentials.ca_path)
        foreign = untrusted_host.credentials.create_context(is_server=False)
        foreign.load_verify_locations(host.credentials.ca_path)
        own = host.credentials.create_context(is_server=False)
        for port in (host.port + 1, host.port + 2):
            contexts = (None, anonymous, foreign, own)
            answers = [await is_answered(host.address, port, context) for context in contexts]
            assert answers == [False, False, False, True]

        untrusted_host.credentials.ca_path.write_text(host.credentials.ca_path.read_text())
        rpc = RpcEndpoint(untrusted_host)
        with pytest.raises(UnavailableError, match="connect"):
            await rpc.call(host.member, messages.REPORT, None, 30)
        await rpc.close()

        paths = [
            host.state_directory,
            *host.ledger_directory.rglob("*"),
            cluster.directory / "authority.json",
        ]
        for path in [*paths, *host.identity_directory.iterdir()]:
            assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, path
