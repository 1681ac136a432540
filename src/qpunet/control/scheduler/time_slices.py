"""Spreads many short calls over the iterations of the event loop."""

import asyncio
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from typing import Any, TypeVar

_Result = TypeVar("_Result")

SLICE_S = 0.002
"""A read, a commit or a heartbeat takes a chain of many iterations, and waits for their slices."""

_PAUSE_ITERATION_COUNT, _MAX_PAUSE_S = 8, 2 * SLICE_S
"""Between two slices. An empty iteration takes microseconds, and lets such a chain advance."""


def _iterate_pause() -> Iterator[bool]:
    """Yield once for each iteration to skip. Long ones end the pause, so nothing starves."""
    deadline = time.perf_counter() + _MAX_PAUSE_S
    yield True
    for _ in range(_PAUSE_ITERATION_COUNT - 1):
        if time.perf_counter() > deadline:
            return
        yield True


async def pause_bulk_work() -> None:
    """Return once the event loop's other work has had its turns."""
    for _ in _iterate_pause():
        await asyncio.sleep(0)


async def iterate_in_slices(items: Iterable[_Result]) -> AsyncIterator[_Result]:
    """Yield `items`, in slices of `SLICE_S`."""
    deadline = time.perf_counter() + SLICE_S
    for item in items:
        if time.perf_counter() > deadline:
            await pause_bulk_work()
            deadline = time.perf_counter() + SLICE_S
        yield item


class TimeSlices:
    """Runs calls in order, in slices of `SLICE_S`. One call may exceed that."""

    def __init__(self) -> None:
        self._calls: deque[tuple[Callable[[], Any], asyncio.Future[Any]]] = deque()
        self._used_s: float | None = None
        """In this slice. While it is not None, `_begin_slice` is scheduled."""

    async def run(self, function: Callable[[], _Result]) -> _Result:
        """Return or raise as `function` does. It is skipped if the caller is cancelled first."""
        result = asyncio.Future[_Result]()
        self._calls.append((function, result))
        self._run_calls()
        return await result

    def _begin_slice(self, pause: Iterator[bool]) -> None:
        if next(pause, False) and self._calls:
            asyncio.get_running_loop().call_soon(self._begin_slice, pause)
            return
        self._used_s = None
        if self._calls:
            self._run_calls()

    def _run_calls(self) -> None:
        if self._used_s is None:
            self._used_s = 0.0
            asyncio.get_running_loop().call_soon(self._begin_slice, _iterate_pause())
        while self._calls and self._used_s < SLICE_S:
            (function, result), started_at = self._calls.popleft(), time.perf_counter()
            if not result.cancelled():
                try:
                    result.set_result(function())
                except Exception as error:
                    result.set_exception(error)
            self._used_s += time.perf_counter() - started_at
