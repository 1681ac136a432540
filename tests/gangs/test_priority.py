"""Batches and subprocesses with priority take the cores from the others, on real processes."""

import asyncio
import subprocess
import sys

import psutil
import pytest

from qpunet.compute.gangs.node_directory import sample_process
from qpunet.compute.worker.preemption import SubprocessPreemptor
from qpunet.compute.worker.subprocesses import CpuAccount
from tests.support.ledger_cluster import run_async
from tests.support.node_pools import compute_expected_result, remove_costs, start_pool, wait_until


@pytest.fixture
def spinning_account():
    with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as process:
        yield CpuAccount(pid=process.pid)
        process.kill()


@pytest.mark.parametrize(("priority_seconds", "keeps_priority"), [(100, True), (0, False)])
@run_async
async def test_a_batch_preempts_others_for_its_priority_seconds(
    build_plugin_program, tmp_path, priority_seconds, keeps_priority
):
    program = build_plugin_program("spinning")
    async with start_pool(tmp_path / "sockets", counts=(4, 1, 1)) as pool:
        [other] = pool.start_batches(0, [(program, 1 << 16)], user="a")
        await wait_until(lambda: other.decoded_shot_count)
        initial_ns = other.cpu_ns
        [run] = pool.start_batches(0, [(program, 500)], priority_seconds=priority_seconds)
        result = await run.task
        assert (other.cpu_ns - initial_ns < run.cpu_ns / 3) == keeps_priority
        other.task.cancel()
    assert remove_costs(result) == compute_expected_result(program, 0, 500)


@run_async
async def test_a_subprocess_with_priority_defers_batches(
    build_plugin_program, tmp_path, spinning_account
):
    program = build_plugin_program("spinning")
    async with start_pool(tmp_path / "sockets", counts=(4, 1, 1)) as pool:
        [run] = pool.start_batches(0, [(program, 600)])
        await wait_until(lambda: run.decoded_shot_count)
        preemptor = SubprocessPreemptor(pool.arbiter, pool.subprocess_slots)
        spinning_account.priority_seconds = 1
        with preemptor.arbitrate(spinning_account):
            initial_ns = run.cpu_ns
            await asyncio.sleep(4)  # Longer than the timeouts of nodes and attempts.
            assert run.cpu_ns - initial_ns < 1e9
            spinning_account.seconds = 1
            assert (await run.task).costs["attempt_count"] == 1


@run_async
async def test_a_batch_with_priority_suspends_subprocesses_until_it_ends(
    build_plugin_program, tmp_path, spinning_account
):
    program, pid = build_plugin_program("spinning"), spinning_account.pid
    async with start_pool(tmp_path / "sockets", counts=(4, 1, 1)) as pool:
        preemptor = SubprocessPreemptor(pool.arbiter, pool.subprocess_slots)
        with preemptor.arbitrate(spinning_account):
            [run] = pool.start_batches(0, [(program, 1 << 16)], priority_seconds=1000)
            await wait_until(lambda: psutil.Process(pid).status() == psutil.STATUS_STOPPED)
            run.task.cancel()
            initial_ns = sample_process(pid).cpu_ns
            await wait_until(lambda: sample_process(pid).cpu_ns > initial_ns + 5e8)
