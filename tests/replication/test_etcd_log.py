import asyncio
import os
import random
import signal
from contextlib import AsyncExitStack, asynccontextmanager

import pytest

from qpunet.control.ledger.model import ConfigurationKey
from qpunet.control.ledger.records import Record, RecordId
from qpunet.control.replication.etcd.binary import find_etcd
from qpunet.control.replication.etcd.client import EtcdClient
from qpunet.control.replication.etcd.log import EtcdLog, SupersededError
from qpunet.control.replication.etcd.member import EtcdMember
from qpunet.control.replication.protocol.errors import EtcdUnavailableError
from qpunet.control.replication.protocol.etcd_layout import get_client_url, get_peer_url
from qpunet.control.replication.protocol.messages import StartEtcdRequest
from qpunet.operations.hosts import create_local_hosts
from qpunet.support.errors import UnavailableError
from tests.support.ledger_cluster import TIMEOUT_S, run_async, wait_until
from tests.support.ledger_entries import create_plan


@asynccontextmanager
async def start_etcd(directory, member_count):
    """Yield a client, and each member with the request that started it."""
    hosts = create_local_hosts(directory, member_count)
    peer_urls = {host.name: get_peer_url(host.member) for host in hosts}
    context = hosts[0].credentials.create_context(is_server=False)
    async with AsyncExitStack() as cleanup:
        client = EtcdClient(lambda: [get_client_url(h.member) for h in hosts], context, TIMEOUT_S)
        cleanup.push_async_callback(client.close)
        members = []
        for host in hosts:
            member = EtcdMember(host, find_etcd())
            cleanup.push_async_callback(member.stop)
            request = StartEtcdRequest(1, member.get_report().start_token, peer_urls, True)
            await member.start(request)
            members.append((member, request))
        yield client, members


def create_record(previous, author, size=0):
    plan = create_plan(
        ConfigurationKey("sweep", 0), serialized_plan=random.Random(0).randbytes(size)
    )
    return Record.create_first_of_term(previous, 1, author, [plan])


@run_async
async def test_one_of_several_candidates_appends_even_with_a_paused_member(tmp_path):
    async with start_etcd(tmp_path, 3) as (client, members):
        log = EtcdLog(client, 1)
        head = RecordId()
        for round_index in range(4):
            if round_index == 2:
                os.kill(members[0][0].pid, signal.SIGSTOP)
            records = [create_record(head, author) for author in "abc"]
            appends = (log.append(record, head) for record in records)
            errors = await asyncio.gather(*appends, return_exceptions=True)
            assert sum(isinstance(error, SupersededError) for error in errors) == 2
            winner = records[errors.index(None)]
            await log.append(winner, head)
            head = await log.read_head()
            assert head == winner.id
        with pytest.raises(EtcdUnavailableError, match="no ledger of epoch 2"):
            await EtcdLog(client, 2).read_head()


@run_async
async def test_large_records_are_read_back_and_their_space_is_returned(tmp_path):
    async with start_etcd(tmp_path, 1) as (client, [(member, request)]):
        log = EtcdLog(client, 1)
        records = []
        for size in (0, 6 << 20, 0):
            previous = records[-1].id if records else RecordId()
            records.append(create_record(previous, "author", size))
            await log.append(records[-1], previous)
        assert await log.read_tail(records[0].id) == records[1:]
        with pytest.raises(EtcdUnavailableError, match="does not extend"):
            await log.read_tail(create_record(RecordId(), "other").id)

        database = tmp_path / "host-0/etcd/member/snap/db"
        await wait_until(lambda: database.stat().st_size > 6 << 20)
        await log.trim(3)
        assert await log.read_tail(records[1].id) == records[2:]
        with pytest.raises(UnavailableError, match="no longer in etcd"):
            await log.read_tail(records[0].id)

        async def defragment():
            # etcd frees compacted pages only at a later commit.
            await client.call("kv/put", {"key": b"/other", "value": b"value"})
            # As on a leader, this repeats: the first pass may come before etcd's compaction.
            await client.defragment(client.list_endpoints()[0], 5 << 20)
            return database.stat().st_size < 1 << 20

        await wait_until(defragment)

        with pytest.raises(UnavailableError, match="out of date"):
            await member.start(request)
        assert await log.read_head() == records[2].id
