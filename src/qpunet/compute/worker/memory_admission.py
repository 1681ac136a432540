"""Admits an executor's subprocesses by the memory that they are expected to need.

Nothing says in advance what a new circuit needs, so its task starts as a small one. If tasks then
outgrow the budget, the large one that has done the least is stopped, and waits with its new size.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass, field

from qpunet.support.processes.resources import get_available_memory_fraction, get_memory_bytes

SMALL_TASK_BYTES = 256 << 20
"""One larger task may always run, and beside it smaller ones with twice this size in total."""

_RESERVED_MEMORY_FRACTION = 0.05
"""Stays free if other programs use the machine's memory."""

_URGENT_LEAD_S = 30.0
"""An urgent task passes those that have waited for less than this."""

_NEW_TASKS_PER_SLOT, _NEW_URGENT_TASKS_PER_SLOT = 2, 3
_NEW_TASK_CPU_SECONDS, _NEW_TASK_AGE_S = 5.0, 30.0
"""Until either, a task is new. Few of those run at once, since they may all grow."""


@dataclass(eq=False)
class MemoryClaim:
    """One task. Its owner keeps `used_bytes` and `cpu_seconds` current while it runs."""

    expected_bytes: int
    is_urgent: bool
    used_bytes: int = 0
    cpu_seconds: float = 0.0
    requested_at: float = field(default_factory=time.monotonic)
    admitted_at: float = 0.0

    @property
    def is_new(self) -> bool:
        age_s = time.monotonic() - self.admitted_at
        return self.cpu_seconds < _NEW_TASK_CPU_SECONDS and age_s < _NEW_TASK_AGE_S

    @property
    def is_large(self) -> bool:
        return max(self.expected_bytes, self.used_bytes) > SMALL_TASK_BYTES

    @property
    def size_bytes(self) -> int:
        """What it counts against the budget."""
        may_grow = self.is_large or self.is_new
        return max(self.expected_bytes, self.used_bytes) if may_grow else self.used_bytes


class MemoryAdmission:
    """The tasks that run within `budget_bytes` on `slot_count` cores, and those that wait."""

    def __init__(self, budget_bytes: int, slot_count: int) -> None:
        self.budget_bytes = budget_bytes
        self._slot_count = slot_count
        self._machine_bytes = get_memory_bytes()
        self._running: list[MemoryClaim] = []
        self._waiting: dict[MemoryClaim, asyncio.Event] = {}

    @contextlib.asynccontextmanager
    async def admit(self, claim: MemoryClaim, *, may_wait: bool = True) -> AsyncIterator[None]:
        """Wait until `claim` fits, and count it during the block."""
        admitted = self._waiting[claim] = asyncio.Event()
        claim.used_bytes, claim.cpu_seconds = 0, 0.0
        try:
            if may_wait:
                self.admit_waiting()
            else:
                self._start_claim(claim)
            await admitted.wait()
            yield
        finally:
            if self._waiting.pop(claim, None) is None:
                self._running.remove(claim)
            self.admit_waiting()

    def admit_waiting(self) -> None:
        """Start the tasks that fit, in their order. A small one may pass a large one."""
        limit_bytes = self._get_limit() if self._waiting and self._running else self.budget_bytes
        blocked_classes = set()
        for claim in sorted(
            self._waiting, key=lambda x: x.requested_at - _URGENT_LEAD_S * x.is_urgent
        ):
            if claim.is_large not in blocked_classes and self._has_room(claim, limit_bytes):
                self._start_claim(claim)
            else:
                blocked_classes.add(claim.is_large)

    def choose_victim(self) -> MemoryClaim | None:
        """Return the task to stop, if the running ones use too much memory."""
        large = [claim for claim in self._running if claim.used_bytes > SMALL_TASK_BYTES]
        if len(large) > 1 and sum(x.used_bytes for x in self._running) > self._get_limit():
            return min(large, key=lambda claim: claim.cpu_seconds)
        return None

    def _get_limit(self) -> int:
        free_fraction = get_available_memory_fraction() - _RESERVED_MEMORY_FRACTION
        used_bytes = sum(claim.used_bytes for claim in self._running)
        return min(self.budget_bytes, used_bytes + int(free_fraction * self._machine_bytes))

    def _has_room(self, claim: MemoryClaim, limit_bytes: int) -> bool:
        per_slot = _NEW_URGENT_TASKS_PER_SLOT if claim.is_urgent else _NEW_TASKS_PER_SLOT
        if sum(x.is_new for x in self._running) >= per_slot * self._slot_count:
            return False
        if claim.expected_bytes + sum(x.size_bytes for x in self._running) <= limit_bytes:
            return True
        peer_sizes = [x.size_bytes for x in self._running if x.is_large == claim.is_large]
        return not peer_sizes or claim.expected_bytes + sum(peer_sizes) <= 2 * SMALL_TASK_BYTES

    def _start_claim(self, claim: MemoryClaim) -> None:
        claim.admitted_at = time.monotonic()
        self._running.append(claim)
        self._waiting.pop(claim).set()
