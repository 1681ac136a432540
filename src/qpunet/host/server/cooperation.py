"""Shares the event loop between requests, and keeps it free for replication.

A step is what a coroutine does between two suspensions. `StepScheduler` bounds the steps of all
requests in one pass of the loop, and `iterate_cooperatively` divides a long iteration into steps.
Work that cannot be divided belongs in a subprocess: see `request_tasks`.
"""

import asyncio
import time
import types
from collections.abc import AsyncIterator, Coroutine, Generator, Iterable
from typing import Any, TypeVar

_Item = TypeVar("_Item")
_MIN_TURN_S, _MAX_TURN_S = 0.005, 0.03
"""A turn lasts as long as the loop's other work did, so that a busy host starves no read."""

_MIN_BUDGET_S, _MAX_BUDGET_S = 0.02, 0.1
"""Likewise, for the steps of all requests in one pass."""

_PAUSE_FRACTION = 0.25
"""Of the steps that have spent a budget. A commit needs many passes, which are then short."""

_MAX_CHARGED_STEP_S = 0.5
"""A step that took longer was probably descheduled."""


async def iterate_cooperatively(items: Iterable[_Item]) -> AsyncIterator[_Item]:
    """Yield `items`, and let other tasks run every few milliseconds."""
    deadline = time.monotonic() + _MIN_TURN_S
    for item in items:
        yield item
        if (paused_at := time.monotonic()) > deadline:
            await asyncio.sleep(0)
            now = time.monotonic()
            deadline = now + min(max(now - paused_at, _MIN_TURN_S), _MAX_TURN_S)


class StepScheduler:
    """Runs coroutines, and delays their further steps once a pass has spent its budget.

    They resume by the ratio of their wait to the time that they have used. A small request
    therefore passes large ones, and none starves.
    """

    def __init__(self) -> None:
        self._budget_s = _MIN_BUDGET_S
        self._spent_s: float | None = None
        """In this pass. None before its first step."""
        self._waiters: dict[asyncio.Future[None], tuple[float, float]] = {}
        """Since when each waits, and the seconds that it has used."""

    @types.coroutine
    def run_coroutine(self, coroutine: Coroutine[Any, Any, None]) -> Generator[Any, None, None]:
        """Run `coroutine` in the current task. Exceptions and cancellations reach it at once."""
        used_s, resume_time, error = 0.0, 0.0, None
        while True:
            try:
                if error is None and (self._is_budget_spent() or resume_time > time.monotonic()):
                    yield from self._wait_for_turn(used_s, resume_time).__await__()
            except BaseException as interruption:
                error = interruption
            started_at = time.monotonic()
            try:
                awaited = coroutine.send(None) if error is None else coroutine.throw(error)
            except StopIteration:
                return
            finally:
                error, step_s = None, min(time.monotonic() - started_at, _MAX_CHARGED_STEP_S)
                self._charge_step(started_at, step_s)
            used_s += step_s
            if step_s > _MAX_BUDGET_S:  # Or it would precede each step of a small request.
                resume_time = time.monotonic() + step_s
            try:
                yield awaited
            except BaseException as interruption:
                error = interruption

    def _is_budget_spent(self) -> bool:
        return self._spent_s is not None and self._spent_s > self._budget_s

    async def _wait_for_turn(self, used_s: float, resume_time: float) -> None:
        if (delay_s := resume_time - time.monotonic()) > 0:
            await asyncio.sleep(delay_s)
        queued_at = time.monotonic()
        while self._is_budget_spent():
            waiter = asyncio.get_running_loop().create_future()
            self._waiters[waiter] = queued_at, used_s
            await waiter

    def _charge_step(self, started_at: float, step_s: float) -> None:
        if self._spent_s is None:
            asyncio.get_running_loop().call_soon(self._end_pass, started_at)
        self._spent_s = (self._spent_s or 0.0) + step_s

    def _end_pass(self, started_at: float) -> None:
        spent_s = self._spent_s or 0.0
        if not self._is_budget_spent():
            self._start_pass(started_at + spent_s)
            return
        pause_s = _PAUSE_FRACTION * spent_s
        asyncio.get_running_loop().call_later(
            pause_s, self._start_pass, started_at + spent_s + pause_s
        )

    def _start_pass(self, due_time: float) -> None:
        """`due_time` is when this call would have come without the loop's other work."""
        now, waiters, self._waiters = time.monotonic(), self._waiters, {}
        self._spent_s, self._budget_s = None, min(max(now - due_time, _MIN_BUDGET_S), _MAX_BUDGET_S)

        def compute_ratio(waiter: asyncio.Future[None]) -> float:
            queued_at, used_s = waiters[waiter]
            return (now - queued_at + _MIN_BUDGET_S) / (used_s + 1e-4)

        for waiter in sorted(waiters, key=compute_ratio, reverse=True):
            if not waiter.done():
                waiter.set_result(None)
