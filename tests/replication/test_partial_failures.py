"""Hosts that keep sending heartbeats, but cannot write or cannot be called."""

import os
import random
import resource
import signal

import pytest

from qpunet.support.errors import UnavailableError
from tests.support import faulty_host_main
from tests.support.ledger_cluster import LedgerCluster, run_async
from tests.support.ledger_entries import create_batch, create_sweep


class FaultyCluster(LedgerCluster):
    main_module = faulty_host_main.__name__

    def delay_syncs(self, delay_s, *indices):
        for index in indices:
            (self.directory / f"host-{index}.sync_delay").write_text(str(delay_s))

    def count_log_lines(self, text):
        return sum(path.read_text().count(text) for path in self.directory.glob("host-*.log"))

    async def kill_etcd(self):
        for pid in (await self.wait_for_etcd_pids(len(self.identities))).values():
            os.kill(pid, signal.SIGKILL)


@run_async
async def test_leader_with_a_stalled_disk_is_replaced_says_why_and_returns(tmp_path):
    async with FaultyCluster(tmp_path, 3) as cluster:
        key = await cluster.start_configuration()
        leader = await cluster.find_leader()
        cluster.delay_syncs("inf", leader)
        await cluster.append(leader - 1, create_batch(key, 0))
        status = await cluster.wait_for_status(leader, lambda s: "disk" in (s.reason or ""))
        assert (status.is_ready, status.reason) == (False, "the disk does not complete writes")
        with pytest.raises(UnavailableError, match="cannot store a blob"):
            await cluster.append(leader, create_sweep("a", circuit=b"X 0"), [b"X 0"])
        cluster.delay_syncs(0, leader)
        await cluster.wait_until_ready()
        assert await cluster.count_batches(leader) == 1


@pytest.mark.parametrize("is_leader", [False, True])
@run_async
async def test_epoch_starts_beside_a_stalled_disk(tmp_path, is_leader):
    async with FaultyCluster(tmp_path, 3) as cluster:
        key = await cluster.start_configuration()
        stalled = (await cluster.find_leader() - (not is_leader)) % 3
        await cluster.wait_for_etcd_pids(3)
        cluster.delay_syncs("inf", stalled)
        await cluster.kill_etcd()
        await cluster.append(stalled - 1, create_batch(key, 0))
        assert await cluster.count_batches(stalled - 2) == 1


@run_async
async def test_slow_disks_on_every_host_keep_their_leader_and_can_start_an_epoch(tmp_path):
    async with FaultyCluster(tmp_path, 3) as cluster:
        key = await cluster.start_configuration()
        cluster.delay_syncs(5.5, 0, 1, 2)
        await cluster.append(0, create_batch(key, 0))
        await cluster.kill_etcd()
        await cluster.append(0, create_batch(key, 1), timeout=180)
        assert cluster.count_log_lines("ends: the disk") == 0


@run_async
async def test_leader_with_a_stalled_disk_gives_way_to_slow_disks(tmp_path):
    async with FaultyCluster(tmp_path, 3) as cluster:
        key = await cluster.start_configuration()
        leader = await cluster.find_leader()
        cluster.delay_syncs(1.2, (leader + 1) % 3)
        cluster.delay_syncs("inf", leader)
        await cluster.append(leader - 1, create_batch(key, 0), timeout=180)


@run_async
async def test_leader_that_cannot_be_called_is_replaced(tmp_path):
    async with FaultyCluster(tmp_path, 3) as cluster:
        key = await cluster.start_configuration()
        leader = await cluster.find_leader()
        (tmp_path / f"host-{leader}.unreachable").touch()
        await cluster.append(leader - 1, create_batch(key, 0))
        assert await cluster.find_leader(leader - 1) != leader


@run_async
async def test_leader_that_gets_only_small_calls_is_replaced(tmp_path):
    async with FaultyCluster(tmp_path, 3) as cluster:
        leader = await cluster.find_leader()
        (tmp_path / f"host-{leader}.small_mtu").touch()
        leader_name = cluster.identities[leader].name
        await cluster.wait_for_status(
            (leader + 1) % 3, lambda s: s.is_ready and s.leader_name != leader_name
        )


@run_async
async def test_follower_that_cannot_call_the_leader_is_not_ready(tmp_path):
    async with FaultyCluster(tmp_path, 2) as cluster:
        leader = await cluster.find_leader()
        (tmp_path / f"host-{leader}.unreachable").touch()
        await cluster.wait_for_status(1 - leader, lambda s: "cannot call it" in (s.reason or ""))
        (tmp_path / f"host-{leader}.unreachable").unlink()
        await cluster.wait_until_ready()


@pytest.mark.parametrize("is_leader", [False, True])
@run_async
async def test_host_without_space_for_a_blob_is_not_ready_and_does_not_lead(tmp_path, is_leader):
    circuit = random.Random(0).randbytes(8 << 20)
    async with LedgerCluster(tmp_path, 3) as cluster:
        full = (await cluster.find_leader() - (not is_leader)) % 3
        limits = (6 << 20, resource.RLIM_INFINITY)
        resource.prlimit(cluster.processes[full].pid, resource.RLIMIT_FSIZE, limits)
        await cluster.append(full - 1, create_sweep("large", circuit=circuit), [circuit])
        status = await cluster.wait_for_status(full, lambda s: "disk is full" in (s.reason or ""))
        assert not status.is_ready


@run_async
async def test_leader_is_replaced_if_only_its_blob_writes_hang(tmp_path):
    async with FaultyCluster(tmp_path, 3) as cluster:
        await cluster.start_configuration()
        leader = await cluster.find_leader()
        delay_path = cluster.directory / f"host-{leader}.blob_delay"
        delay_path.write_text("inf")
        await cluster.append(leader - 1, create_sweep("a", circuit=b"X 0"), [b"X 0"])
        status = await cluster.wait_for_status(leader, lambda s: "disk" in (s.reason or ""))
        assert not status.is_ready
        delay_path.unlink()
        await cluster.wait_until_ready()
