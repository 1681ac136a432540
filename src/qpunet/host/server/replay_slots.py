"""Limits the replays of all users on one host, since each needs a core and its memory."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable

from qpunet.support.network.concurrency import TaskSet

_SLOT_COUNT = 8
_RESERVED_SLOT_COUNT = 4
"""The last free slots are only for users who have no running replay."""

_MAX_DELAY_S = 60.0
"""A client waits for the replay, so even a user who is far beyond a share gets it."""


class ReplaySlots:
    """One host's slots. A user's first replay waits only while 6 or more other users hold all.

    Args:
        charge_replay: gets a user's name and the seconds for which a replay has held its slot, and
            returns the delay of the next one.
    """

    def __init__(
        self, charge_replay: Callable[[str, float], Awaitable[float]] | None = None
    ) -> None:
        self._charge_replay = charge_replay
        self._start_times: dict[str, float] = {}
        self._tasks = TaskSet()
        self._holder_names: list[str] = []
        self._released = asyncio.Event()

    def _has_free_slot(self, user_name: str) -> bool:
        reserved_count = _RESERVED_SLOT_COUNT if user_name in self._holder_names else 0
        return len(self._holder_names) + reserved_count < _SLOT_COUNT

    @contextlib.asynccontextmanager
    async def hold_slot(self, user_name: str) -> AsyncIterator[None]:
        """Run a block once a slot is free for `user_name`, and that user is within a share."""
        if (delay_s := self._start_times.get(user_name, 0.0) - time.monotonic()) > 0:
            await asyncio.sleep(delay_s)
        while not self._has_free_slot(user_name):
            await self._released.wait()
        self._holder_names.append(user_name)
        started_at = time.monotonic()
        try:
            yield
        finally:
            self._holder_names.remove(user_name)
            self._released.set()
            self._released = asyncio.Event()
            self._tasks.start(self._update_start_time(user_name, time.monotonic() - started_at))

    async def _update_start_time(self, user_name: str, seconds: float) -> None:
        if self._charge_replay:
            delay_s = min(await self._charge_replay(user_name, seconds), _MAX_DELAY_S)
            self._start_times[user_name] = time.monotonic() + delay_s
