"""Replication through relays, on the smallest clusters that use them."""

import asyncio
import resource
import signal

import pytest

from qpunet.control.replication.protocol import messages
from qpunet.support.errors import UnavailableError
from tests.support.ledger_cluster import LedgerCluster, run_async, wait_until
from tests.support.ledger_entries import create_batch

HOST_COUNT = 12
MINORITY_SIZE = 5


async def wait_for_relays(cluster):
    """Return the leader and its relays, once the leader calls no other host directly."""

    async def get_sent_bytes():
        return {index: await cluster.get_sent_bytes(index) for index in cluster.processes}

    async def find_relays():
        leader = await cluster.find_leader()
        before = await get_sent_bytes()
        await asyncio.sleep(2 * messages.HEARTBEAT_INTERVAL_S)
        after = await get_sent_bytes()

        def has_sent(index, method):
            return after[index].get(method.name) != before[index].get(method.name)

        relays = [i for i in after if i != leader and has_sent(i, messages.RELAY_SYNC)]
        return relays and not has_sent(leader, messages.SYNC) and (leader, relays)

    return await wait_until(find_relays)


async def count_batches_everywhere(cluster, excluded=()):
    indices = cluster.processes.keys() - set(excluded)
    return set(await asyncio.gather(*map(cluster.count_batches, indices)))


async def append_everywhere(cluster, entry, excluded=()):
    indices = cluster.processes.keys() - set(excluded)
    await asyncio.gather(*(cluster.append(index, entry) for index in indices))


def limit_file_size(cluster, indices, size):
    for index in indices:
        limits = (size, resource.RLIM_INFINITY)
        resource.prlimit(cluster.processes[index].pid, resource.RLIMIT_FSIZE, limits)


@run_async
async def test_commits_reach_every_host_while_relays_are_paused_killed_and_wiped(tmp_path):
    async with LedgerCluster(tmp_path, HOST_COUNT) as cluster:
        key = await cluster.start_configuration()
        leader, relays = await wait_for_relays(cluster)
        assert len(relays) == 2
        for index in range(HOST_COUNT):
            await cluster.append(index, create_batch(key, index))
            assert await cluster.count_batches((index + 5) % HOST_COUNT) == index + 1
        assert messages.COMBINED_CALLS.name in await cluster.get_sent_bytes(leader)

        leader, relays = await wait_for_relays(cluster)
        cluster.send_signal(signal.SIGSTOP, *relays)
        await append_everywhere(cluster, create_batch(key, HOST_COUNT), excluded=relays)
        assert await count_batches_everywhere(cluster, excluded=relays) == {HOST_COUNT + 1}
        cluster.send_signal(signal.SIGCONT, *relays)
        assert await count_batches_everywhere(cluster) == {HOST_COUNT + 1}

        leader, relays = await wait_for_relays(cluster)
        cluster.kill(*relays)
        await append_everywhere(cluster, create_batch(key, HOST_COUNT + 1))
        assert await count_batches_everywhere(cluster) == {HOST_COUNT + 2}
        cluster.wipe(*relays)
        cluster.start(*relays)
        await cluster.wait_until_ready()
        await wait_for_relays(cluster)
        assert await count_batches_everywhere(cluster) == {HOST_COUNT + 2}


@run_async
async def test_a_relay_acknowledges_nothing_for_hosts_that_are_paused_or_cannot_write(tmp_path):
    def list_leaves(leader, relays):
        """Return half of the hosts. The last names come first, because they run no etcd."""
        leaves = sorted(cluster.processes.keys() - {leader, *relays}, key=str, reverse=True)
        return leaves[: MINORITY_SIZE + 1]

    async with LedgerCluster(tmp_path, HOST_COUNT) as cluster:
        key = await cluster.start_configuration()
        leader, relays = await wait_for_relays(cluster)
        leaves = list_leaves(leader, relays)
        limit_file_size(cluster, leaves, 0)
        with pytest.raises(UnavailableError):
            await cluster.append(leader, create_batch(key, 0), timeout=3)
        limit_file_size(cluster, leaves[:1], resource.RLIM_INFINITY)
        await cluster.append(leader, create_batch(key, 0))
        limit_file_size(cluster, leaves, resource.RLIM_INFINITY)
        assert await count_batches_everywhere(cluster) == {1}

        leader, relays = await wait_for_relays(cluster)
        leaves = list_leaves(leader, relays)
        cluster.send_signal(signal.SIGSTOP, *leaves)
        results = await asyncio.gather(
            cluster.read(leader, timeout=3),
            cluster.append(leader, create_batch(key, 1), timeout=3),
            return_exceptions=True,
        )
        assert [type(result) for result in results] == [UnavailableError] * 2
        cluster.send_signal(signal.SIGCONT, leaves[0])
        await cluster.append(leader, create_batch(key, 1))
        assert await count_batches_everywhere(cluster, excluded=leaves[1:]) == {2}


@run_async
async def test_combined_calls_return_each_outcome_to_its_own_caller(tmp_path):
    async with LedgerCluster(tmp_path, HOST_COUNT) as cluster:
        key = await cluster.start_configuration()
        await wait_for_relays(cluster)
        indices = range(20 * HOST_COUNT)
        batches = [create_batch(key, i, shot_count=99 if i % 5 == 0 else 100) for i in indices]
        outcomes = await asyncio.gather(
            *(cluster.append(i % HOST_COUNT, batches[i]) for i in indices)
        )
        for index, outcome in enumerate(outcomes):
            reason = f"batch {index} has shot_count 99, expected 100"
            assert outcome.reason == (reason if index % 5 == 0 else None)
        assert await count_batches_everywhere(cluster) == {16 * HOST_COUNT}


@run_async
async def test_a_deposed_leader_and_its_relays_show_no_old_state(tmp_path):
    async with LedgerCluster(tmp_path, HOST_COUNT) as cluster:
        key = await cluster.start_configuration()
        leader, relays = await wait_for_relays(cluster)
        paused = [leader, *relays]
        survivor = min(cluster.processes.keys() - set(paused))
        cluster.send_signal(signal.SIGSTOP, *paused)
        await cluster.append(survivor, create_batch(key, 0))
        reads = asyncio.gather(*map(cluster.count_batches, paused))
        await asyncio.sleep(messages.HEARTBEAT_INTERVAL_S)
        cluster.send_signal(signal.SIGCONT, *paused)
        assert set(await reads) == {1}
