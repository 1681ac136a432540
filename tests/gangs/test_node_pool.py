"""Batches on real node processes give the bits of a run in one process."""

import asyncio
import os
import signal
import stat
import subprocess
import sys

import psutil
import pytest

from qpunet.compute.gangs import batch_costs
from qpunet.compute.gangs.batch_program import BatchFailedError
from qpunet.compute.gangs.node_options import NodeCounts
from qpunet.simulation.engine.streams import TILE_SHOTS
from qpunet.support.errors import UnavailableError
from tests.support.node_pools import (
    build_program,
    compute_expected_result,
    list_pids,
    remove_costs,
    start_pool,
    wait_until,
)

SHOT_COUNTS = (16384, 9001, 64, 1)


@pytest.fixture(scope="module", params=["gate", "state"])
def program(request, tmp_path_factory):
    plan = {"partition": "contiguous", "remote_gate": request.param}
    return build_program(tmp_path_factory.mktemp("program"), qpu_count=5, plan=plan)


def is_alive(pid):
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@pytest.mark.parametrize(
    ("counts", "qpus_per_node"),
    [((11, 3, 3), None), ((2, 1, 2), None), ((5, 2, 1), 2), ((3, 1, 1), 5)],
)
def test_results_do_not_depend_on_node_count_or_packing(program, tmp_path, counts, qpus_per_node):
    async def run():
        async with start_pool(tmp_path, counts=counts, qpus_per_node=qpus_per_node) as pool:
            batches = (pool.run_batch(program, *batch) for batch in enumerate(SHOT_COUNTS))
            return await asyncio.gather(*batches)

    results = asyncio.run(run())
    for (index, shot_count), result in zip(enumerate(SHOT_COUNTS), results, strict=True):
        assert remove_costs(result) == compute_expected_result(program, index, shot_count)
        assert result.costs["attempt_count"] == 1
        assert (result.costs["correction_messages"] == 0) == (qpus_per_node == 5)
    assert results[0].costs["record_bytes"] == sum(program.qpu_record_counts) * 16384 // 8
    assert len({result.shot_digest for result in results}) == len(results)


def test_hosts_of_a_machine_share_their_nodes(program, tmp_path):
    directory = tmp_path / ("long-" * 30)

    async def run():
        async with (
            start_pool(directory, host="a", counts=(3, 0, 0)) as first,
            start_pool(directory, host="b", counts=(2, 1, 1)) as second,
        ):
            assert [process.id for process in first.list_processes()] == [
                f"a/qpu-{index}" for index in range(3)
            ]
            return await asyncio.gather(*(p.run_batch(program, 0, 5000) for p in (first, second)))

    for result in asyncio.run(run()):
        assert remove_costs(result) == compute_expected_result(program, 0, 5000)
    assert stat.S_IMODE(directory.stat().st_mode) == 0o700
    assert not list(directory.iterdir())


def test_coordinators_of_a_machine_share_few_of_many_qpu_nodes(program, tmp_path):
    """One decoder node stands for one core, which a single gang keeps busy."""

    def count_sockets(pools):
        pids = [pid for pool in pools for pid in list_pids(pool, "qpu")]
        return [psutil.Process(pid).num_fds() for pid in pids]

    async def run():
        async with (
            start_pool(tmp_path, host="a", counts=(12, 1, 1)) as first,
            start_pool(tmp_path, host="b", counts=(12, 0, 0)) as second,
        ):
            pools = (first, second)
            await wait_until(lambda: len(set(count_sockets(pools))) == 1 and second.can_run_batches)
            await asyncio.sleep(1)  # Both coordinators receive the last nodes' handshake frames.
            idle_count = max(count_sockets(pools))
            batches = [pool.run_batch(program, 0, 5000) for pool in pools for _ in range(4)]
            results = await asyncio.gather(*batches)
            return results, sum(count > idle_count for count in count_sockets(pools))

    results, used_node_count = asyncio.run(run())
    assert used_node_count == program.qpu_count
    assert all(remove_costs(r) == compute_expected_result(program, 0, 5000) for r in results)


def test_large_batches_of_two_coordinators_take_turns_without_a_retry(program, tmp_path):
    shot_count = 1 << 19  # Enough for the QPU nodes to queue the batches for admission.

    async def run():
        async with (
            start_pool(tmp_path, host="a", counts=(5, 3, 1)) as first,
            start_pool(tmp_path, host="b", counts=(0, 3, 1)) as second,
        ):
            pools = (first, second) * 4
            return await asyncio.gather(*(p.run_batch(program, 0, shot_count) for p in pools))

    expected = compute_expected_result(program, 0, shot_count)
    for result in asyncio.run(run()):
        assert (remove_costs(result), result.costs["attempt_count"]) == (expected, 1)


def test_batches_survive_the_death_of_any_node(program, tmp_path):
    async def run():
        results = []
        async with start_pool(tmp_path, counts=(5, 1, 1)) as pool:
            for role in ("qpu", "link", "decoder"):
                pid = list_pids(pool, role)[0]
                os.kill(pid, signal.SIGSTOP)
                batch = asyncio.create_task(pool.run_batch(program, 0, 9001))
                await asyncio.sleep(0.2)
                os.kill(pid, signal.SIGKILL)
                results.append(await batch)
                await wait_until(lambda role=role, pid=pid: pid not in list_pids(pool, role))
                await pool.wait_until_ready()
        return results

    for result in asyncio.run(run()):
        assert remove_costs(result) == compute_expected_result(program, 0, 9001)
        assert result.costs["attempt_count"] >= 2


def test_a_dead_fork_server_is_replaced_with_its_nodes(tmp_path):
    async def run():
        async with start_pool(tmp_path, counts=(1, 1, 1)) as pool:
            old_pids = {process.pid for process in pool.list_processes()}
            os.kill(psutil.Process(min(old_pids)).ppid(), signal.SIGKILL)
            await wait_until(lambda: not pool.list_processes())
            await pool.wait_until_ready()
            return old_pids, {process.pid for process in pool.list_processes()}

    old_pids, new_pids = asyncio.run(run())
    assert len(new_pids - old_pids) == 3
    assert not any(map(is_alive, old_pids | new_pids))


def test_nodes_die_with_their_agent_even_while_paused(tmp_path):
    script = """
import asyncio, sys
from qpunet.compute.gangs.node_options import NodeCounts, NodeOptions
from qpunet.compute.gangs.node_pool import NodePool
async def main():
    pool = NodePool(NodeOptions("host", sys.argv[1], NodeCounts(1, 1, 1)))
    await pool.start()
    await pool.wait_until_ready()
    print(*(process.pid for process in pool.list_processes()), flush=True)
    await asyncio.Event().wait()
asyncio.run(main())
"""
    with subprocess.Popen(
        [sys.executable, "-c", script, tmp_path], stdout=subprocess.PIPE
    ) as agent:
        try:
            pids = [int(word) for word in agent.stdout.readline().split()]
            os.kill(pids[0], signal.SIGSTOP)
        finally:
            agent.kill()
    assert len(pids) == 3
    asyncio.run(wait_until(lambda: not any(map(is_alive, pids))))


def test_a_missing_program_is_not_the_configurations_fault(tmp_path):
    program = build_program(tmp_path / "program")
    (program.directory / "qpu-2.bin").unlink()

    async def run():
        async with start_pool(tmp_path / "sockets") as pool:
            await pool.run_batch(program, 0, 100)

    with pytest.raises(UnavailableError, match=r"qpu-2\.bin"):
        asyncio.run(run())


def test_a_batch_over_the_memory_limit_fails_before_it_runs(program, tmp_path):
    async def run():
        async with start_pool(tmp_path, memory_limit_bytes=64 << 20) as pool:
            await pool.run_batch(program, 0, 1 << 24)

    with pytest.raises(BatchFailedError, match="over the memory limit of 64 MiB"):
        asyncio.run(run())


def test_shares_of_a_machine_add_up():
    counts = NodeCounts.from_core_count(40)
    shares = [counts.get_share(index, 3) for index in range(3)]
    assert counts == NodeCounts(qpu=64, link=40, decoder=40)
    assert [sum(share.to_dict()[role] for share in shares) for role in counts.to_dict()] == [
        64,
        40,
        40,
    ]
    assert NodeCounts.from_core_count(1).get_share(2, 3) == NodeCounts(qpu=0, link=1, decoder=1)


def test_the_coordinator_cuts_link_work_at_the_engines_tiles():
    assert batch_costs.TILE_SHOTS == TILE_SHOTS
