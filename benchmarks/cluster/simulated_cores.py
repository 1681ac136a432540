"""A machine's cores, which tasks share in proportion to their threads while they only sleep."""

import asyncio
from collections.abc import MutableSequence
from dataclasses import dataclass

KINDS = ("sampling", "compilation", "audit")


@dataclass
class Account:
    """The CPU time of one lease so far. `kind` is one of `KINDS`."""

    kind: str
    seconds: float = 0.0


@dataclass(eq=False)
class _Task:
    account: Account
    remaining_seconds: float
    thread_count: float
    finished: asyncio.Future[None]


class SimulatedCores:
    """Adds all CPU time to `totals`, which has one item for each of `KINDS`.

    All work takes its nominal CPU time divided by `speed`.
    """

    def __init__(self, core_count: int, totals: MutableSequence[float], speed: float = 1) -> None:
        self._core_count, self._totals, self._speed = core_count, totals, speed
        self._loop = asyncio.get_running_loop()
        self._tasks: dict[_Task, None] = {}
        self._updated_at = self._thread_speed = 0.0
        self._timer: asyncio.TimerHandle | None = None

    async def compute(self, account: Account, seconds: float, thread_count: float = 1) -> None:
        """Return once `thread_count` threads have had `seconds` of CPU time."""
        self.update_accounts()
        task = _Task(account, seconds / self._speed, thread_count, self._loop.create_future())
        self._tasks[task] = None
        self._finish_tasks()
        try:
            await task.finished
        except asyncio.CancelledError:
            task.remaining_seconds = 0
            self._finish_tasks()
            raise

    def update_accounts(self) -> None:
        """Charge the time since the last call."""
        elapsed_s, self._updated_at = self._loop.time() - self._updated_at, self._loop.time()
        for task in self._tasks:
            seconds = elapsed_s * self._thread_speed * task.thread_count
            seconds = min(seconds, task.remaining_seconds)
            task.remaining_seconds -= seconds
            task.account.seconds += seconds
            self._totals[KINDS.index(task.account.kind)] += seconds

    def _finish_tasks(self) -> None:
        self.update_accounts()
        for task in [task for task in self._tasks if task.remaining_seconds < 0.01]:
            del self._tasks[task]
            if not task.finished.done():
                task.finished.set_result(None)
        if self._timer:
            self._timer.cancel()
        if self._tasks:
            thread_count = sum(task.thread_count for task in self._tasks)
            self._thread_speed = min(self._core_count / thread_count, 1)
            seconds = min(task.remaining_seconds / task.thread_count for task in self._tasks)
            self._timer = self._loop.call_later(seconds / self._thread_speed, self._finish_tasks)
