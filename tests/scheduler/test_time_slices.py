"""Calls that share the iterations of the event loop."""

import asyncio
import time
from functools import partial
from itertools import groupby
from types import SimpleNamespace

import pytest

from qpunet.control.scheduler import time_slices
from qpunet.control.scheduler.time_slices import SLICE_S, TimeSlices


def test_calls_run_in_order_and_leave_the_loop_a_turn_after_each_slice():
    async def run_calls():
        def record_call(index):
            time.sleep(SLICE_S)
            events.append(index)
            return 1 / (index - 2)

        slices, events = TimeSlices(), []
        tasks = [asyncio.create_task(slices.run(partial(record_call, x))) for x in range(5)]
        while not tasks[-1].done():
            await asyncio.sleep(0)
            tasks[3].cancel()
            events.append("turn")
        assert [event for event, _ in groupby(events)][:8] == [
            0,
            "turn",
            1,
            "turn",
            2,
            "turn",
            4,
            "turn",
        ]
        assert tasks[4].result() == 0.5
        with pytest.raises(ZeroDivisionError):
            tasks[2].result()

    asyncio.run(run_calls())


@pytest.mark.parametrize(("iteration_s", "expected"), [(0, range(8, 14)), (10 * SLICE_S, range(6))])
def test_short_steps_overtake_the_next_slice_but_long_ones_do_not(
    monkeypatch, iteration_s, expected
):
    clock = SimpleNamespace(now=0.0, perf_counter=lambda: clock.now)
    monkeypatch.setattr(time_slices, "time", clock)

    def use_slice():
        clock.now += 1.5 * SLICE_S

    async def count_iterations():
        slices = TimeSlices()
        tasks, count = [asyncio.create_task(slices.run(use_slice)) for _ in range(2)], 0
        while not tasks[1].done():
            await asyncio.sleep(0)
            clock.now, count = clock.now + iteration_s, count + 1
        return count

    assert asyncio.run(count_iterations()) in expected
