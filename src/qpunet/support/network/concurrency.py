"""Small asyncio primitives."""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from qpunet.support.errors import UnavailableError

Result = TypeVar("Result")

_logger = logging.getLogger(__name__)


async def run_first(*coroutines: Coroutine[Any, Any, Result]) -> Result:
    """Return or raise as the first of `coroutines` to end does, and cancel the others."""
    tasks = list(map(asyncio.create_task, coroutines))
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return done.pop().result()
    finally:
        for task in tasks:
            if not task.cancel() and not task.cancelled():
                task.exception()  # Marks it as retrieved.


class Notifier:
    """A condition variable that needs no lock, so that synchronous code can notify."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        """Make every waiter evaluate its predicate again."""
        self._event.set()
        self._event.clear()

    async def wait_until(
        self, predicate: Callable[[], object], timeout: float | None = None
    ) -> bool:
        """Wait until `predicate` holds or `timeout` seconds pass, and return whether it holds."""
        if predicate():
            return True
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                while not predicate():
                    await self._event.wait()
        return bool(predicate())


class IterationLimiter:
    """Lets at most `count` callers continue in each iteration of the event loop, in order.

    However many of them are ready, other tasks then wait only for a few.
    """

    def __init__(self, count: int) -> None:
        self._free_count = count
        self._turns: deque[asyncio.Future[None]] = deque()

    async def wait_for_turn(self) -> None:
        """Return at once, or in a later iteration."""
        loop = asyncio.get_running_loop()
        if self._free_count:
            self._free_count -= 1
            loop.call_soon(self._pass_turn, loop)
        else:
            self._turns.append(turn := loop.create_future())
            await turn

    def _pass_turn(self, loop: asyncio.AbstractEventLoop) -> None:
        while self._turns:
            if not (turn := self._turns.popleft()).cancelled():
                turn.set_result(None)
                loop.call_soon(self._pass_turn, loop)
                return
        self._free_count += 1


class TaskSet:
    """Owns background tasks, and logs their exceptions."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()
        self._keyed_tasks: WeakValueDictionary[str, asyncio.Task[Any]] = WeakValueDictionary()

    def start(self, coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        """Run `coroutine` in the background."""
        task = asyncio.create_task(coroutine, name=getattr(coroutine, "__qualname__", None))
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def start_once(
        self, key: str, create_coroutine: Callable[[], Coroutine[Any, Any, Result]]
    ) -> asyncio.Task[Result]:
        """Return the running task named `key`, and start it if there is none."""
        task = self._keyed_tasks.get(key)
        if task is None or task.done():
            task = self._keyed_tasks[key] = self.start(create_coroutine())
            task.add_done_callback(partial(self._forget_key, key))
        return task

    def _forget_key(self, key: str, task: asyncio.Task[Any]) -> None:
        if self._keyed_tasks.get(key) is task:
            del self._keyed_tasks[key]

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        error = None if task.cancelled() else task.exception()
        if isinstance(error, UnavailableError):
            _logger.info("%s stopped: %s", task.get_name(), error)
        elif error:
            _logger.error("%s failed", task.get_name(), exc_info=error)

    async def cancel(self) -> None:
        """Cancel every task, and wait until all have ended."""
        while self._tasks:
            for task in self._tasks:
                task.cancel()
            await asyncio.wait(self._tasks, timeout=0.1)
