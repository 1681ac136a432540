"""Runs an agent's cyclic garbage collections in short pauses, and trims its heap.

CPython's own schedule follows allocations. With 1,000 workers it took 7% of the event loop, and
found almost no garbage. See journal/agent-event-loop.md.

A collection cannot be interrupted, and its time is proportional to the objects that it scans.
Long-lived objects are therefore frozen, and only a full collection scans them again.
"""

import asyncio
import gc
import time
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, NoReturn

from qpunet.support.processes.linux import measure_anonymous_bytes, release_free_memory
from qpunet.support.processes.resources import get_memory_bytes

if TYPE_CHECKING:
    from qpunet.control.replication.host import LedgerHost

_INTERVAL_S, _MAX_YOUNG_INTERVAL_S, _OLD_INTERVAL_S = 0.2, 4.0, 60.0
_YOUNG_DUTY_CYCLE, _FULL_DUTY_CYCLE = 0.01, 0.001
_TRIM_DUTY_CYCLE = 0.005
_MAX_GROWTH = 1.5
"""Memory that has grown by this factor since the last full collection makes one due."""

_MAX_PAUSE_S = 0.4
"""Of CPU time. It is a third of `LEADER_TIMEOUT_S`, since the core may be shared."""

_INITIAL_SECONDS_PER_BYTE = 1e-9
_MAX_MEMORY_FRACTION = 0.25
"""Beyond this part of the machine's memory, a long pause is better than an exhausted machine."""


def _measure_cpu_time(operation: Callable[[], object]) -> float:
    started_at = time.thread_time()
    operation()
    return time.thread_time() - started_at


class _UnfrozenObjects:
    """Collects the objects that are not frozen, and freezes them before that takes long."""

    def __init__(self) -> None:
        self._young_due_time = self._old_due_time = 0.0
        self._scan_s = 0.0
        """About the time of a collection of all of them."""

    def collect_if_due(self, now: float) -> None:
        if now <= self._young_due_time:
            return
        young_s = _measure_cpu_time(partial(gc.collect, 1))
        self._young_due_time = now + min(young_s / _YOUNG_DUTY_CYCLE, _MAX_YOUNG_INTERVAL_S)
        if self._scan_s + young_s > _MAX_PAUSE_S:
            self.freeze()
            return
        self._scan_s += young_s
        if self._scan_s > _MAX_PAUSE_S / 2 or now > self._old_due_time:
            self._scan_s, self._old_due_time = _measure_cpu_time(gc.collect), now + _OLD_INTERVAL_S
            if self._scan_s > _MAX_PAUSE_S / 4:
                self.freeze()

    def freeze(self) -> None:
        gc.freeze()
        self._scan_s = 0.0


async def collect_garbage(host: "LedgerHost") -> NoReturn:
    """Replace the automatic collections of the agent of `host`.

    A full collection that would exceed `_MAX_PAUSE_S` is skipped, except for the garbage of a
    term, once another host leads, and beyond `_MAX_MEMORY_FRACTION`.
    """
    gc.set_threshold(0)
    unfrozen, max_bytes = _UnfrozenObjects(), _MAX_MEMORY_FRACTION * get_memory_bytes()
    unfrozen.freeze()
    trim_due_time, seconds_per_byte, has_led = 0.0, _INITIAL_SECONDS_PER_BYTE, False
    full_due_time, live_bytes = time.monotonic() + _OLD_INTERVAL_S, measure_anonymous_bytes()
    while True:
        await asyncio.sleep(_INTERVAL_S)
        if (now := time.monotonic()) > trim_due_time:
            trim_due_time = now + _measure_cpu_time(release_free_memory) / _TRIM_DUTY_CYCLE
        size_bytes, has_led = measure_anonymous_bytes(), has_led or host.is_leader
        if (now > full_due_time or size_bytes > _MAX_GROWTH * live_bytes) and (
            seconds_per_byte * size_bytes <= _MAX_PAUSE_S
            or (has_led and host.leader_name not in (None, host.name))
            or size_bytes > max_bytes
        ):
            gc.unfreeze()
            full_s = _measure_cpu_time(gc.collect)
            unfrozen.freeze()
            release_free_memory()
            full_due_time = now + max(full_s / _FULL_DUTY_CYCLE, _OLD_INTERVAL_S)
            live_bytes, has_led = measure_anonymous_bytes(), False
            seconds_per_byte = full_s / max(size_bytes, 1)
        else:
            unfrozen.collect_if_due(now)
