"""Replication in a cluster so large that the leader paces its requests."""

import asyncio
import resource
import signal

import pytest

from qpunet.control.replication.protocol import messages
from qpunet.support.errors import UnavailableError
from tests.support.ledger_cluster import LedgerCluster, run_async
from tests.support.ledger_entries import create_batch

HOST_COUNT = 12


async def count_batches_everywhere(cluster, excluded=()):
    indices = cluster.processes.keys() - set(excluded)
    return set(await asyncio.gather(*map(cluster.count_batches, indices)))


def limit_file_size(cluster, indices, size):
    for index in indices:
        limits = (size, resource.RLIM_INFINITY)
        resource.prlimit(cluster.processes[index].pid, resource.RLIMIT_FSIZE, limits)


@run_async
async def test_half_of_the_hosts_commit_nothing_and_one_more_does(tmp_path):
    async def select_followers():
        """Return the leader, and half of the hosts. Those with the last names run no etcd."""
        leader = await cluster.find_leader()
        followers = sorted(cluster.processes.keys() - {leader}, key=str, reverse=True)
        return leader, followers[: HOST_COUNT // 2]

    async with LedgerCluster(tmp_path, HOST_COUNT) as cluster:
        key = await cluster.start_configuration()
        leader, followers = await select_followers()
        limit_file_size(cluster, followers, 0)
        with pytest.raises(UnavailableError):
            await cluster.append(leader, create_batch(key, 0), timeout=3)
        limit_file_size(cluster, followers[:1], resource.RLIM_INFINITY)
        await cluster.append(leader, create_batch(key, 0))
        limit_file_size(cluster, followers, resource.RLIM_INFINITY)
        assert await count_batches_everywhere(cluster) == {1}

        await cluster.wait_until_ready()
        leader, followers = await select_followers()
        cluster.send_signal(signal.SIGSTOP, *followers)
        results = await asyncio.gather(
            cluster.read(leader, timeout=3),
            cluster.append(leader, create_batch(key, 1), timeout=3),
            return_exceptions=True,
        )
        assert [type(result) for result in results] == [UnavailableError] * 2
        cluster.send_signal(signal.SIGCONT, followers[0])
        await cluster.append(leader, create_batch(key, 1))
        assert await count_batches_everywhere(cluster, excluded=followers[1:]) == {2}


@run_async
async def test_every_host_shows_each_commit_after_pauses_and_lost_disks(tmp_path):
    async with LedgerCluster(tmp_path, HOST_COUNT) as cluster:
        key = await cluster.start_configuration()
        indices = range(20 * HOST_COUNT)
        batches = [create_batch(key, i, shot_count=99 if i % 5 == 0 else 100) for i in indices]
        outcomes = await asyncio.gather(
            *(cluster.append(i % HOST_COUNT, batches[i]) for i in indices)
        )
        for index, outcome in enumerate(outcomes):
            reason = f"batch {index} has shot_count 99, expected 100"
            assert outcome.reason == (reason if index % 5 == 0 else None)
        assert await count_batches_everywhere(cluster) == {16 * HOST_COUNT}

        leader = await cluster.find_leader()
        survivor, *_, first, second = sorted(cluster.processes.keys() - {leader}, key=str)
        cluster.send_signal(signal.SIGSTOP, leader, first, second)
        await cluster.append(survivor, create_batch(key, 0))
        reads = asyncio.gather(*map(cluster.count_batches, (leader, first, second)))
        await asyncio.sleep(messages.HEARTBEAT_INTERVAL_S)
        cluster.send_signal(signal.SIGCONT, leader, first, second)
        assert set(await reads) == {16 * HOST_COUNT + 1}

        cluster.kill(first, second)
        await cluster.append(survivor, create_batch(key, 5))
        cluster.wipe(first, second)
        cluster.start(first, second)
        await cluster.wait_until_ready()
        assert await count_batches_everywhere(cluster) == {16 * HOST_COUNT + 2}
