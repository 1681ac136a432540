"""A host whose whole data directory is rolled back to when it was the only voter."""

import asyncio
import signal
from types import SimpleNamespace

import pytest

from qpunet.deployment.administration import change_member
from qpunet.deployment.backup import restore_backup
from qpunet.errors import UnavailableError
from qpunet.network.rpc import RpcEndpoint
from qpunet.replication.membership_record import get_membership_record_path
from qpunet.replication.protocol import messages
from tests.support.ledger_cluster import LedgerCluster, run_async
from tests.support.ledger_entries import create_batch

SPLIT_BRAIN_BATCH_COUNT = 40
"""Enough to give the split brain a higher index than the cluster."""


async def save_initial_member_and_grow(cluster):
    """Return the key of a configuration, which has one batch that the saved machine lacks."""
    key = await cluster.start_configuration()
    cluster.save_machine(0)
    cluster.add_hosts(2)
    await cluster.wait_until_ready()
    await cluster.append(-1, create_batch(key, 0))
    return key


def roll_back_state_directory(cluster):
    get_membership_record_path(cluster.identities[0]).unlink(missing_ok=True)


async def start_split_brain(cluster, key, restart_count=0):
    """Start the stopped host 0 from its saved machine, and commit batches in its split brain."""
    cluster.roll_back_machine(0)
    roll_back_state_directory(cluster)
    cluster.reboot(0)
    cluster.start(0)
    for _ in range(restart_count):
        await cluster.wait_until_ready(0)
        cluster.kill(0)
        cluster.start(0)
    await cluster.wait_until_ready(0)
    for index in range(SPLIT_BRAIN_BATCH_COUNT):
        await cluster.append(0, create_batch(key, 100 + index))


@run_async
async def test_split_brain_refuses_later_clients_rejoins_and_leaves_a_backup(tmp_path):
    async with LedgerCluster(tmp_path / "real", 1) as cluster:
        key = await save_initial_member_and_grow(cluster)
        view = await cluster.read(1)
        position = view.position
        cluster.send_signal(signal.SIGSTOP, 1, 2)
        cluster.kill(0)
        await start_split_brain(cluster, key, restart_count=2)
        with pytest.raises(UnavailableError, match="which this ledger lacks"):
            await cluster.read(0, minimum=view.client_position)
        cluster.send_signal(signal.SIGCONT, 1, 2)
        await cluster.append(1, create_batch(key, 1))
        await cluster.wait_for_status(0, lambda s: s.is_ready and s.position > position)
        assert [await cluster.count_batches(index) for index in range(3)] == [2, 2, 2]
        await cluster.wait_for_etcd_pids(3)
    [backup] = cluster.directory.glob("host-0.fork-*")
    await restore_backup(backup, tmp_path / "restored")
    async with LedgerCluster(tmp_path / "restored", 1) as restored:
        assert await restored.count_batches(0) == SPLIT_BRAIN_BATCH_COUNT


@run_async
async def test_one_member_stops_a_split_brain_for_good_and_forms_no_majority_with_it(tmp_path):
    async with LedgerCluster(tmp_path, 1) as cluster:
        key = await save_initial_member_and_grow(cluster)
        await cluster.read(2)
        cluster.send_signal(signal.SIGSTOP, 2)
        await cluster.append(1, create_batch(key, 1))
        cluster.kill(0, 1)
        await start_split_brain(cluster, key)
        cluster.send_signal(signal.SIGCONT, 2)  # It is still admitted, but lacks batch 1.
        await cluster.wait_for_status(0, lambda status: "rolled back" in (status.reason or ""))
        cluster.kill(0)
        cluster.start(0)
        await cluster.wait_for_status(0, lambda status: "rolled back" in (status.reason or ""))
        reads = [cluster.read(index, timeout=3) for index in (0, 2)]
        for result in await asyncio.gather(*reads, return_exceptions=True):
            assert "the ledger is unavailable" in str(result)
        cluster.start(1)
        assert [await cluster.count_batches(index) for index in range(3)] == [2, 2, 2]


@run_async
async def test_neither_side_accepts_a_position_from_the_other_sides_history(tmp_path):
    async with LedgerCluster(tmp_path, 1) as cluster:
        key = await cluster.start_configuration()
        common_position = (await cluster.read(0)).client_position
        cluster.save_machine(0)
        await cluster.append(0, create_batch(key, 0))
        position_before_growth = (await cluster.read(0)).client_position
        cluster.add_hosts(2)
        await cluster.wait_until_ready()
        cluster.kill(0, 1, 2)
        await start_split_brain(cluster, key)
        split_brain_position = (await cluster.read(0, minimum=common_position)).client_position
        with pytest.raises(UnavailableError, match="which this ledger lacks"):
            await cluster.read(0, minimum=position_before_growth)
        cluster.start(1, 2)
        await cluster.wait_until_ready(1)
        await cluster.read(1, minimum=position_before_growth)
        with pytest.raises(UnavailableError, match="which this ledger lacks"):
            await cluster.read(1, minimum=split_brain_position)


@run_async
async def test_split_brain_serves_no_request_of_a_member_that_takes_it_for_the_leader(tmp_path):
    async with LedgerCluster(tmp_path, 1) as cluster:
        key = await save_initial_member_and_grow(cluster)
        position = (await cluster.read(1)).position
        cluster.kill(0, 1, 2)
        await start_split_brain(cluster, key)
        fence = SimpleNamespace(get_epoch=lambda: position.epoch)
        member_rpc = RpcEndpoint(cluster.identities[1], fence)
        with pytest.raises(UnavailableError, match="lead"):
            await member_rpc.call(cluster.identities[0].member, messages.CONFIRM_POSITION, None, 30)
        await member_rpc.close()


@run_async
async def test_split_brain_from_after_a_shrink_to_one_voter_does_not_prevail(tmp_path):
    async with LedgerCluster(tmp_path, 2) as cluster:
        await change_member(tmp_path, "remove", "host-1")
        cluster.kill(1)
        key = await save_initial_member_and_grow(cluster)
        position = (await cluster.read(2)).position
        cluster.kill(0, 2, 3)
        await start_split_brain(cluster, key)
        cluster.start(2, 3)
        await cluster.wait_for_status(0, lambda s: s.is_ready and s.position > position)
        assert [await cluster.count_batches(index) for index in (0, 2, 3)] == [1, 1, 1]


async def assert_refuses_after_rollback(tmp_path, has_rebooted, keeps_state_directory=True):
    async with LedgerCluster(tmp_path, 1) as cluster:
        await save_initial_member_and_grow(cluster)
        await cluster.read(0)
        cluster.kill(0, 1, 2)
        cluster.roll_back_machine(0)
        if not keeps_state_directory:
            roll_back_state_directory(cluster)
        if has_rebooted:
            cluster.reboot(0)
        cluster.start(0)
        status = await cluster.wait_for_status(0, lambda s: s.is_ready or "rolled back" in s.reason)
        assert not status.is_ready
        cluster.start(1, 2)
        await cluster.wait_until_ready()
        assert await cluster.count_batches(0) == 1


@run_async
async def test_data_directory_from_a_sole_voter_does_not_serve_alone(tmp_path):
    await assert_refuses_after_rollback(tmp_path, has_rebooted=False)


@run_async
async def test_rebooted_machine_from_a_sole_voter_does_not_serve_alone(tmp_path):
    await assert_refuses_after_rollback(tmp_path, has_rebooted=True)


@pytest.mark.xfail(reason="all its files equal those of a cluster of one host", strict=True)
@run_async
async def test_snapshot_of_a_sole_voters_whole_machine_does_not_serve_alone(tmp_path):
    await assert_refuses_after_rollback(tmp_path, has_rebooted=True, keeps_state_directory=False)
