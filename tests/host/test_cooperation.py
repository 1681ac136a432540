"""How a long read shares the event loop, on a simulated clock."""

import asyncio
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
