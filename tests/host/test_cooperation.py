"""How a long read shares the event loop, on a simulated clock."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest

from qpunet.host.server import cooperation


@pytest.mark.parametrize(("other_ms", "turn_ms"), [(0, 5), (20, 20), (500, 30)])
def test_a_turn_grows_with_the_other_work_up_to_a_limit(monkeypatch, other_ms, turn_ms):
    """Each item takes 1 ms, and other work takes `other_ms` in each pass of the loop."""
    item_counts, now_ms = [0], 0

    async def run_other_work():
        nonlocal now_ms
        while True:
            now_ms += other_ms
            item_counts.append(0)
            await asyncio.sleep(0)

    async def read_items():
        nonlocal now_ms
        task = asyncio.create_task(run_other_work())
        async for _ in cooperation.iterate_cooperatively(range(300)):
            now_ms += 1
            item_counts[-1] += 1
        task.cancel()

    monkeypatch.setattr(cooperation, "time", SimpleNamespace(monotonic=lambda: now_ms / 1000))
    asyncio.run(read_items())
    assert set(item_counts[1:-1]) <= {turn_ms, turn_ms + 1} and len(item_counts) > 2


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=0.0)
    monkeypatch.setattr(cooperation, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    return clock


def test_a_small_request_and_other_work_pass_many_large_requests(clock):
    """40 requests have 5 steps of 15 ms each. A small one arrives after their first 45 steps."""
    scheduler, steps = cooperation.StepScheduler(), []

    async def run_steps(name, step_s):
        for _ in range(5):
            clock.now_s += step_s
            steps.append(name)
            await asyncio.sleep(0)

    async def run_request(name, step_s):
        await scheduler.run_coroutine(run_steps(name, step_s))

    async def run_requests():
        tasks, counts = [asyncio.create_task(run_request("large", 0.015)) for _ in range(40)], [0]
        while not all(task.done() for task in tasks):
            await asyncio.sleep(0)
            counts.append(steps.count("large"))
            if counts[-2] < 45 <= counts[-1]:
                tasks.append(asyncio.create_task(run_request("small", 1e-5)))
        return counts

    counts = asyncio.run(run_requests())
    assert counts[-1] == 200
    assert max(after - before for before, after in itertools.pairwise(counts)) == 2
    assert steps.count("small") == 5 == steps[:65].count("small")


def test_a_timeout_reaches_a_request_that_waits_for_its_turn(clock):
    async def run_steps():
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(0.01):
                clock.now_s += 0.5
                await asyncio.sleep(0)
                pytest.fail("a long step was not followed by a pause")
        raise LookupError

    async def run_request():
        await cooperation.StepScheduler().run_coroutine(run_steps())

    with pytest.raises(LookupError):
        asyncio.run(run_request())
