"""Reads while the leader does not answer."""

import signal

from qpunet.control.replication.protocol.messages import HEARTBEAT_INTERVAL_S, LEADER_TIMEOUT_S
from tests.support.ledger_cluster import LedgerCluster, run_async, wait_until
from tests.support.ledger_entries import BATCH_SIZE, create_batch


@run_async
async def test_a_follower_answers_before_another_leader_can_be_elected(tmp_path):
    async def read_while_leader_is_paused():
        await cluster.wait_until_ready()
        leader = await cluster.find_leader()
        cluster.send_signal(signal.SIGSTOP, leader)
        try:
            return await cluster.read(leader - 1, LEADER_TIMEOUT_S - HEARTBEAT_INTERVAL_S)
        finally:
            cluster.send_signal(signal.SIGCONT, leader)

    async with LedgerCluster(tmp_path, 3) as cluster:
        await cluster.append(0, create_batch(await cluster.start_configuration(), 0))
        view = await wait_until(read_while_leader_is_paused)
        assert view.committed_shots == {"main": BATCH_SIZE}


@run_async
async def test_a_follower_that_missed_commits_does_not_answer_without_them(tmp_path):
    async with LedgerCluster(tmp_path, 3) as cluster:
        key = await cluster.start_configuration()
        leader = await cluster.find_leader()
        follower = (leader + 1) % 3
        await cluster.read(follower)
        cluster.send_signal(signal.SIGSTOP, follower)
        for index in range(10):
            await cluster.append(leader, create_batch(key, index))
        cluster.kill(leader)
        cluster.send_signal(signal.SIGCONT, follower)
        assert await cluster.count_batches(follower) == 10
