"""Limits the replays of all users on one host, since each needs a subprocess and its memory."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

_SLOT_COUNT = 8
_RESERVED_SLOT_COUNT = 4
"""The last free slots are only for users who have no running replay."""


class ReplaySlots:
    """One host's slots. A user's first replay waits only while 6 or more other users hold all."""

    def __init__(self) -> None:
        self._holder_names: list[str] = []
        self._released = asyncio.Event()

    def _has_free_slot(self, user_name: str) -> bool:
        reserved_count = _RESERVED_SLOT_COUNT if user_name in self._holder_names else 0
        return len(self._holder_names) + reserved_count < _SLOT_COUNT

    @contextlib.asynccontextmanager
    async def hold_slot(self, user_name: str) -> AsyncIterator[None]:
        """Run a block once a slot is free for `user_name`."""
        while not self._has_free_slot(user_name):
            await self._released.wait()
        self._holder_names.append(user_name)
        try:
            yield
        finally:
            self._holder_names.remove(user_name)
            self._released.set()
            self._released = asyncio.Event()
