"""Hosts that crash, pause, and return with empty, old or corrupt disks."""

import asyncio
import os
import signal

import pytest

from qpunet.control.ledger.replica import DATABASE_NAME
from qpunet.control.replication.protocol import messages
from qpunet.operations.backup import restore_backup
from qpunet.support.errors import UnavailableError
from qpunet.support.network.compression import compute_digest
from tests.support.ledger_cluster import LedgerCluster, run_async, wait_until
from tests.support.ledger_entries import create_batch, create_sweep


async def assert_unavailable(cluster, index, key):
    read = cluster.read(index, timeout=3)
    append = cluster.append(index, create_batch(key, 0), timeout=3)
    for result in await asyncio.gather(read, append, return_exceptions=True):
        assert isinstance(result, UnavailableError)
        assert "the ledger is unavailable" in str(result)


@run_async
async def test_leader_fails_over_and_each_kind_of_bad_disk_catches_up(tmp_path):
    def corrupt_disk(index):
        for path in cluster.identities[index].ledger_directory.glob(f"{DATABASE_NAME}*"):
            path.write_bytes(path.read_bytes()[::-1])

    async with LedgerCluster(tmp_path, 3) as cluster:
        for index in range(3):
            cluster.save_disk(index)
        key = await cluster.start_configuration()
        for batch_index, damage in enumerate([cluster.wipe, cluster.roll_back, corrupt_disk]):
            leader = await cluster.find_leader()
            cluster.kill(leader)
            damage(leader)
            await cluster.append(leader - 1, create_batch(key, batch_index))
            cluster.start(leader)
            await cluster.wait_until_ready()
            assert await cluster.count_batches(leader) == batch_index + 1
            blob_directory = cluster.identities[leader].ledger_directory / "blobs"
            assert list(blob_directory.glob(f"{compute_digest(cluster.circuit)}*"))
            await cluster.wait_for_etcd_pids(3)


@run_async
async def test_disk_that_is_wiped_under_a_running_host_is_rebuilt(tmp_path):
    async with LedgerCluster(tmp_path, 3) as cluster:
        key = await cluster.start_configuration()
        leader = await cluster.find_leader()
        cluster.send_signal(signal.SIGSTOP, leader)
        cluster.wipe(leader)
        cluster.send_signal(signal.SIGCONT, leader)
        await cluster.append(leader, create_batch(key, 0))
        directory = cluster.identities[leader].ledger_directory
        await wait_until(lambda: len(list(directory.glob("blobs/*.zst"))) == 2)
        assert await cluster.count_batches(leader) == 1


@run_async
async def test_leader_alone_neither_acknowledges_nor_answers_even_before_its_timeout(tmp_path):
    async with LedgerCluster(tmp_path, 3) as cluster:
        key = await cluster.start_configuration()
        leader = await cluster.find_leader()
        followers = [index for index in range(3) if index != leader]
        cluster.send_signal(signal.SIGSTOP, *followers)
        await assert_unavailable(cluster, leader, key)
        cluster.send_signal(signal.SIGCONT, *followers)
        await cluster.append(leader, create_batch(key, 0))
        assert await cluster.count_batches(followers[0]) == 1


@run_async
async def test_paused_leader_serves_no_old_state(tmp_path):
    async with LedgerCluster(tmp_path, 3) as cluster:
        key = await cluster.start_configuration()
        leader = await cluster.find_leader()
        await cluster.read(leader)
        cluster.send_signal(signal.SIGSTOP, leader)
        await cluster.append(leader - 1, create_batch(key, 0))
        read = asyncio.create_task(cluster.count_batches(leader))
        await asyncio.sleep(0.1)
        cluster.send_signal(signal.SIGCONT, leader)
        assert await read == 1


@run_async
async def test_etcd_members_are_replaced_with_or_without_their_quorum(tmp_path):
    async with LedgerCluster(tmp_path, 3) as cluster:
        key = await cluster.start_configuration()
        for killed_count in (1, 2, 3):
            killed_pids = list((await cluster.wait_for_etcd_pids(3)).values())[:killed_count]
            for pid in killed_pids:
                os.kill(pid, signal.SIGKILL)
            await cluster.append(0, create_batch(key, killed_count))
            await cluster.wait_for_etcd_pids(3, excluded_pids=killed_pids)
        assert await cluster.count_batches(1) == 3


@pytest.mark.parametrize("has_rebooted", [False, True])
@pytest.mark.parametrize("damage", ["wipe", "roll_back"])
@run_async
async def test_damaged_host_does_not_form_a_majority_with_a_lagging_one(
    tmp_path, damage, has_rebooted
):
    async with LedgerCluster(tmp_path, 3) as cluster:
        key = await cluster.start_configuration()
        holder = await cluster.find_leader()
        lagging, damaged = (index for index in range(3) if index != holder)
        await cluster.read(lagging)
        cluster.save_disk(damaged)
        cluster.kill(lagging)
        await cluster.append(holder, create_batch(key, 1))
        cluster.kill(holder, damaged)
        getattr(cluster, damage)(damaged)
        if has_rebooted:
            cluster.reboot(0, 1, 2)
        cluster.start(lagging, damaged)
        advice = "are required" if damage == "wipe" else "had synced up to record"
        await cluster.wait_for_status(lagging, lambda status: advice in status.reason)
        await assert_unavailable(cluster, lagging, key)
        if damage == "wipe":
            with pytest.raises(UnavailableError, match="cannot recover: 1 of 3"):
                await cluster.call(lagging, messages.RECOVER)
        cluster.start(holder)
        if damage == "wipe" and has_rebooted:
            await cluster.wait_for_status(lagging, lambda status: "recover" in status.reason)
            await cluster.call(lagging, messages.RECOVER)
        await cluster.wait_until_ready()
        assert [await cluster.count_batches(index) for index in range(3)] == [1, 1, 1]


@run_async
async def test_bare_majority_resumes_after_a_crash_but_needs_the_operator_after_a_reboot(tmp_path):
    async with LedgerCluster(tmp_path, 5) as cluster:
        key = await cluster.start_configuration()
        await cluster.append(0, create_batch(key, 1))
        cluster.kill(*range(5))
        cluster.start(2, 3, 4)
        await cluster.wait_until_ready()
        await cluster.append(2, create_batch(key, 2))
        cluster.kill(2, 3, 4)
        cluster.reboot(*range(5))
        cluster.start(0, 3, 4)
        await cluster.wait_for_status(0, lambda status: "cluster recover" in status.reason)
        await assert_unavailable(cluster, 0, key)
        await cluster.call(0, messages.RECOVER)
        assert await cluster.count_batches(0) == 2


async def leave_a_sweep_on_one_disk(cluster):
    """Stop all five hosts. Only host 2 has the sweep `late`: 0 and 1 are rolled back."""
    key = await cluster.start_configuration()
    for index in range(5):
        await cluster.read(index)
    cluster.kill(3, 4)
    cluster.save_machine(0)
    cluster.save_machine(1)
    await cluster.append(2, create_sweep("late", circuit=b"X 0"), [b"X 0"])
    cluster.kill(0, 1, 2)
    cluster.roll_back_machine(0)
    cluster.roll_back_machine(1)
    return key


async def wait_for_advice_or_service(cluster, has_rebooted):
    advice = "4 of 5 hosts are reachable with an intact ledger, and 5 are required"
    advice = advice if has_rebooted else "host-0, host-1 had synced up to record"
    return await cluster.wait_for_status(0, lambda s: s.is_ready or advice in s.reason)


@pytest.mark.parametrize("has_rebooted", [False, True])
@run_async
async def test_cold_start_waits_for_the_only_disk_with_an_acknowledged_sweep(
    tmp_path, has_rebooted
):
    async with LedgerCluster(tmp_path, 5) as cluster:
        key = await leave_a_sweep_on_one_disk(cluster)
        if has_rebooted:
            cluster.reboot(*range(5))
        cluster.start(0, 1, 3, 4)
        assert not (await wait_for_advice_or_service(cluster, has_rebooted)).is_ready
        await assert_unavailable(cluster, 0, key)
        cluster.start(2)
        for index in range(5):
            assert "late" in (await cluster.read(index)).committed_shots
    assert not list(tmp_path.glob("*.fork-*"))


@run_async
async def test_sweep_that_a_wrong_recovery_drops_is_saved_as_a_backup(tmp_path):
    async with LedgerCluster(tmp_path / "real", 5) as cluster:
        await leave_a_sweep_on_one_disk(cluster)
        cluster.reboot(0, 1)
        cluster.start(0, 1, 3, 4)
        await wait_for_advice_or_service(cluster, has_rebooted=True)
        await cluster.call(0, messages.RECOVER)
        cluster.start(2)
        await cluster.wait_until_ready(2)
        assert "late" not in (await cluster.read(2)).committed_shots
    [backup] = cluster.directory.glob("host-2.fork-*")
    await restore_backup(backup, tmp_path / "restored")
    async with LedgerCluster(tmp_path / "restored", 1) as restored:
        assert "late" in (await restored.read(0)).committed_shots


@run_async
async def test_minority_with_the_etcd_quorum_is_lost_returns_and_loses_its_disks(tmp_path):
    async with LedgerCluster(tmp_path, 9) as cluster:
        key = await cluster.start_configuration()
        leader = await cluster.find_leader()
        etcd_hosts = await cluster.wait_for_etcd_pids(5)
        minority = list(dict.fromkeys([leader, *etcd_hosts]))[:4]
        majority = [index for index in range(9) if index not in minority]
        old_epoch = (await cluster.read(leader)).position.epoch
        cluster.send_signal(signal.SIGSTOP, *minority)
        await cluster.append(majority[0], create_batch(key, 1))
        assert (await cluster.read(majority[0])).position.epoch > old_epoch

        # The old leader and its etcd quorum run again, and hear nothing of the new epoch.
        cluster.send_signal(signal.SIGSTOP, *majority)
        cluster.send_signal(signal.SIGCONT, *minority)
        await assert_unavailable(cluster, leader, key)
        cluster.send_signal(signal.SIGCONT, *majority)
        await cluster.wait_until_ready()
        await cluster.append(leader, create_batch(key, 0))
        assert {await cluster.count_batches(index) for index in range(9)} == {2}

        minority = list(await cluster.wait_for_etcd_pids(5))[:4]
        cluster.kill(*minority)
        cluster.wipe(*minority)
        cluster.start(*minority)
        await cluster.wait_until_ready()
        assert await cluster.count_batches(minority[0]) == 2
