"""Replication in a cluster so large that the leader paces its requests."""

import asyncio
import resource
import signal

import pytest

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
