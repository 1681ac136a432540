"""When a `SubprocessPool` starts tasks, and what it concludes from their ends."""

import asyncio
import contextlib
import os
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from qpunet.compute.worker.memory_admission import MemoryAdmission, MemoryClaim
from qpunet.compute.worker.subprocesses import (
    CpuAccount,
    SubprocessPool,
    SubprocessUnavailableError,
    UnsupportedTaskError,
    _Subprocess,
)
from tests.support.allocating_tasks import Allocation
from tests.support.ledger_cluster import run_async, wait_until


@contextlib.asynccontextmanager
async def start_pool(directory, budget_bytes=1 << 30):
    pool = SubprocessPool(
        "tests.support.allocating_tasks", directory, 1 << 30, 1, MemoryAdmission(budget_bytes, 4)
    )
    serving = asyncio.create_task(pool.serve())
    try:
        while not (pool.is_ready or serving.done()):
            await asyncio.sleep(0.02)
        yield pool
    finally:
        serving.cancel()
        await asyncio.wait([serving])


@pytest.fixture(autouse=True)
def import_path(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=":")


def test_a_task_needs_more_memory_only_if_it_is_always_killed_after_growing(tmp_path):
    async def run():
        async with start_pool(tmp_path) as pool:
            with pytest.raises(SubprocessUnavailableError, match="Killed"):
                await pool.run(Allocation(0, is_killed=True), Allocation)
            with pytest.raises(UnsupportedTaskError, match="needs more memory") as error:
                await pool.run(Allocation(200 << 20, is_killed=True), Allocation)
            assert error.value.required_memory_bytes > 200 << 20

    asyncio.run(run())


def list_large_tasks():
    """Return the subprocesses that hold far more memory than their fork server."""
    processes = []
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            size = process.memory_info().rss - process.parent().memory_info().rss
            processes += [process] * (process.ppid() != os.getpid() and size > 200 << 20)
    return processes


@run_async
async def test_tasks_that_outgrow_the_budget_run_in_turn_and_small_ones_pass_them(tmp_path):
    (hold_path := tmp_path / "hold").touch()
    task, accounts = Allocation(350 << 20, str(hold_path)), [CpuAccount() for _ in range(4)]
    async with start_pool(tmp_path, budget_bytes=600 << 20) as pool:
        results = asyncio.gather(*(pool.run(task, Allocation, x, "circuit") for x in accounts))

        def has_settled():
            return len(list_large_tasks()) == sum(x.pid is not None for x in accounts) == 1

        await wait_until(has_settled)
        assert await pool.run(Allocation(1), Allocation, CpuAccount()) == Allocation(1)
        await wait_until(has_settled)
        hold_path.unlink()
        assert await results == [task] * 4


@pytest.mark.parametrize(("is_urgent", "expected"), [(False, 4), (True, 6)])
@run_async
async def test_few_new_tasks_start_at_once_whatever_the_memory(is_urgent, expected):
    admission, admitted = MemoryAdmission(1 << 40, slot_count=2), []

    async def hold_claim(claim):
        async with admission.admit(claim):
            admitted.append(claim)
            await asyncio.Future()

    tasks = [asyncio.create_task(hold_claim(MemoryClaim(1, is_urgent))) for _ in range(20)]
    await wait_until(lambda: admitted)
    assert len(admitted) == expected
    tasks[0].cancel()
    await wait_until(lambda: len(admitted) == expected + 1)


@run_async
async def test_a_task_that_is_cancelled_between_two_checks_is_charged(tmp_path, monkeypatch):
    monkeypatch.setattr("qpunet.compute.worker.subprocesses._CHECK_INTERVAL_S", 1000)
    (hold_path := tmp_path / "hold").touch()
    account = CpuAccount()
    async with start_pool(tmp_path) as pool:
        allocation = Allocation(300 << 20, str(hold_path))
        task = asyncio.create_task(pool.run(allocation, Allocation, account))
        await wait_until(lambda: account.pid and sum(psutil.Process(account.pid).cpu_times()[:2]))
        task.cancel()
        await asyncio.wait([task])
    assert account.seconds > 0


@run_async
async def test_the_waits_of_an_estimate_are_charged_once_they_end():
    code = "import time\nprint(flush=True)\ninput()\nwhile time.process_time() < 1: pass\ninput()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", code], **pipes) as child:
        process, task = psutil.Process(child.pid), _Subprocess(None, pid=child.pid)
        task.is_estimate = True
        child.stdout.readline()
        await wait_until(lambda: process.status() == psutil.STATUS_SLEEPING)
        task.measure_cpu_time()
        task.measure_cpu_time(100)
        assert task.account.seconds < 50
        child.stdin.write(b"\n")
        child.stdin.flush()
        await wait_until(lambda: sum(process.cpu_times()[:2]) > task.cpu_seconds + 0.05)
        task.measure_cpu_time()
        child.kill()
    assert 100 <= task.account.seconds < 102
