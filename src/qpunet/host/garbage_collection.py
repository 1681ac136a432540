"""Runs an agent's cyclic garbage collections within a budget of its time, and trims its heap.

CPython's own schedule follows allocations. With 1,000 workers it took 7% of the event loop, in
pauses of up to 0.2 s, and found almost no garbage. See journal/agent-event-loop.md.
"""

import asyncio
import gc
import time
from collections.abc import Callable
from functools import partial
from typing import NoReturn

from qpunet.support.processes.linux import measure_anonymous_bytes, release_free_memory

_INTERVAL_S, _MIN_FULL_INTERVAL_S = 0.2, 60.0
_YOUNG_DUTY_CYCLE, _FULL_DUTY_CYCLE = 0.01, 0.001
_TRIM_DUTY_CYCLE = 0.005
_MAX_GROWTH = 1.5
"""Memory that has grown by this factor since the last full collection causes one at once."""


def _run_in_budget(operation: Callable[[], object], duty_cycle: float) -> float:
    """Run `operation`, and return the seconds after which `duty_cycle` allows it again."""
    started_at = time.thread_time()
    operation()
    return (time.thread_time() - started_at) / duty_cycle


async def collect_garbage() -> NoReturn:
    """Replace the automatic collections. Young objects beyond the budget wait for a full one."""
    gc.set_threshold(0)
    young_due_time = trim_due_time = 0.0
    full_due_time, live_bytes = time.monotonic() + _MIN_FULL_INTERVAL_S, measure_anonymous_bytes()
    while True:
        await asyncio.sleep(_INTERVAL_S)
        if (now := time.monotonic()) > trim_due_time:
            trim_due_time = now + _run_in_budget(release_free_memory, _TRIM_DUTY_CYCLE)
        if now > full_due_time or measure_anonymous_bytes() > _MAX_GROWTH * live_bytes:
            gc.unfreeze()
            delay_s = _run_in_budget(gc.collect, _FULL_DUTY_CYCLE)
            full_due_time = now + max(delay_s, _MIN_FULL_INTERVAL_S)
            release_free_memory()
            live_bytes = measure_anonymous_bytes()
        elif now > young_due_time:
            young_due_time = now + _run_in_budget(partial(gc.collect, 1), _YOUNG_DUTY_CYCLE)
        else:
            gc.freeze()
