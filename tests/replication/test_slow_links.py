"""Records and frames that take longer to arrive than the timeouts for small ones."""

import asyncio
from collections import Counter
from unittest.mock import Mock

import msgspec
import pytest

from faults.simulation.host import SimulatedHost
from faults.simulation.scripts import _Stage
from qpunet.control.ledger.replica import Replica
from qpunet.control.replication.protocol import messages
from qpunet.support.network import rpc
from qpunet.support.network.streams import MessageStream
from tests.support.ledger_cluster import LedgerCluster, run_async
from tests.support.ledger_entries import create_large_sweep, get_key


def test_a_host_catches_up_although_each_page_takes_12_seconds():
    stage, send_request = _Stage(3), SimulatedHost.send_request

    def delay_pages(host, method, *arguments):
        delay_s = 12 * (method == messages.READ_LOG)
        stage.world.call_later(delay_s, host, lambda _: send_request(host, method, *arguments))

    stage.connect_groups([0, 1], [2])
    stage.append_batch(0)
    stage.wait(1)
    writer = stage[2]._state_machine.election._writer
    source, epoch = stage[0].state.member, stage[0].state.promised_epoch
    stage.hold_calls(2, lambda request: isinstance(request, messages.SyncRequest))
    vars(stage[0])["send_request"] = lambda *call: delay_pages(stage[0], *call)
    stage.connect_groups([0, 1, 2])
    copies = []

    def has_caught_up():
        if not copies or copies[-1].is_done:
            copies.append(stage[2].state.procedures.start(writer.catch_up(source, epoch)))
        return stage[2].replica.has_record(head)

    head = stage[0].replica.head
    stage.wait(60, has_caught_up)
    assert stage[2].replica.has_record(head)


@pytest.mark.parametrize("is_receiving", [False, True])
@run_async
async def test_a_timeout_closes_only_a_connection_that_receives_nothing(monkeypatch, is_receiving):
    now = [100.0]
    for module in ("qpunet.support.network.rpc", "qpunet.support.network.streams"):
        monkeypatch.setattr(f"{module}.time", Mock(monotonic=lambda: now[0]), raising=False)
    reader, writer = asyncio.StreamReader(), Mock()
    writer.is_closing.return_value = False
    writer.get_extra_info.return_value = {"serialNumber": "1"}
    connection = rpc._Connection(MessageStream(reader, writer), Counter())
    receiving = asyncio.create_task(connection.receive_responses())
    call = asyncio.create_task(connection.call("test", None))
    await asyncio.sleep(0)
    now[0] += 10
    if is_receiving:
        reader.feed_data((1 << 20).to_bytes(4, "big") + msgspec.msgpack.encode([0]))
        await asyncio.sleep(0)
    call.cancel()
    await asyncio.wait([call])
    assert writer.transport.abort.called != is_receiving
    receiving.cancel()


@run_async
async def test_a_large_submission_is_replicated_in_small_records(tmp_path):
    sweep = create_large_sweep("large", 3 << 20, circuit=b"H 0")
    async with LedgerCluster(tmp_path, 3) as cluster:
        follower = (await cluster.find_leader() + 1) % 3
        assert (await cluster.append(follower, sweep, [b"H 0"])).status == "applied"
        assert (await cluster.append(follower, sweep, [b"H 0"])).status == "duplicate"
    replica = Replica(cluster.identities[follower].ledger_directory)
    await replica.open()
    replica.apply_through(replica.head.position.index)
    records = filter(None, map(replica.get_record, range(replica.head.position.index + 1)))
    assert 64 << 10 < max(len(record.payload) for record in records) < 256 << 10
    assert replica.state.get_spec(get_key(sweep)) == sweep.configurations[0]
    await replica.close()


@run_async
async def test_a_large_submission_survives_the_loss_of_the_leader_between_its_parts(tmp_path):
    sweep = create_large_sweep("large", 3 << 20, circuit=b"H 0")
    async with LedgerCluster(tmp_path, 3) as cluster:
        leader = await cluster.find_leader()
        followers = [index for index in range(3) if index != leader]
        start_index = (await cluster.read(leader)).position.index
        appends = asyncio.gather(*(cluster.append(x, sweep, [b"H 0"]) for x in followers))
        while not appends.done() and (await cluster.read(leader)).position.index < start_index + 3:
            pass
        cluster.kill(leader)
        assert {outcome.status for outcome in await appends} <= {"applied", "duplicate"}
        await cluster.read(followers[0])
    replica = Replica(cluster.identities[followers[0]].ledger_directory)
    await replica.open()
    replica.apply_through(replica.head.position.index)
    assert [stored.sweep_id for stored in replica.state.list_sweeps()] == [sweep.sweep_id]
    assert replica.state.get_spec(get_key(sweep)) == sweep.configurations[0]
    await replica.close()
