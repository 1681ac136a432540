"""What a `SubprocessPool` concludes from the ends of its subprocesses."""

import asyncio
import contextlib
from pathlib import Path

import pytest

from qpunet.compute.worker.subprocesses import (
    SubprocessPool,
    SubprocessUnavailableError,
    UnsupportedTaskError,
)
from tests.support.allocating_tasks import Allocation


@contextlib.asynccontextmanager
async def start_pool(directory, limit_bytes=1 << 30):
    pool = SubprocessPool("tests.support.allocating_tasks", directory, limit_bytes, 1)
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
