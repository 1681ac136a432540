"""Calls that share the iterations of the event loop."""

import asyncio
import time
from functools import partial
from itertools import groupby

import pytest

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
        assert events[1:6] == ["turn"] * 5  # A chain of short steps advances between two slices.
        assert tasks[4].result() == 0.5
        with pytest.raises(ZeroDivisionError):
            tasks[2].result()

    asyncio.run(run_calls())
