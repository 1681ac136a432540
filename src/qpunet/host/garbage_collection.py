"""Runs an agent's cyclic garbage collections within a budget of its time.

CPython's own schedule follows allocations. With 1,000 workers it took 7% of the event loop, in
pauses of up to 0.2 s, and found almost no garbage. See journal/agent-event-loop.md.
"""

import asyncio
import gc
import time
from typing import NoReturn

_INTERVAL_S, _MIN_FULL_INTERVAL_S = 0.2, 60.0
_YOUNG_DUTY_CYCLE, _FULL_DUTY_CYCLE = 0.01, 0.001


def _collect_generation(generation: int, duty_cycle: float) -> float:
    """Return the seconds after which `duty_cycle` allows the next such collection."""
    started_at = time.thread_time()
    gc.collect(generation)
    return (time.thread_time() - started_at) / duty_cycle


async def collect_garbage() -> NoReturn:
    """Replace the automatic collections. Young objects beyond the budget wait for a full one."""
    gc.set_threshold(0)
    young_due_time, full_due_time = 0.0, time.monotonic() + _MIN_FULL_INTERVAL_S
    while True:
        await asyncio.sleep(_INTERVAL_S)
        if (now := time.monotonic()) > full_due_time:
            gc.unfreeze()
            delay_s = _collect_generation(2, _FULL_DUTY_CYCLE)
            full_due_time = now + max(delay_s, _MIN_FULL_INTERVAL_S)
        elif now > young_due_time:
            young_due_time = now + _collect_generation(1, _YOUNG_DUTY_CYCLE)
        else:
            gc.freeze()
