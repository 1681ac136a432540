"""Keeps a long loop from blocking the event loop."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterable
from typing import TypeVar

_Item = TypeVar("_Item")
_MAX_BLOCKING_S = 0.005
_turn_lock = asyncio.Lock()
"""Lets one long iteration resume per pass of the event loop. A hundred would delay heartbeats."""


async def iterate_cooperatively(items: Iterable[_Item]) -> AsyncIterator[_Item]:
    """Yield `items`, and let other tasks run every few milliseconds."""
    deadline = time.monotonic() + _MAX_BLOCKING_S
    for item in items:
        yield item
        if time.monotonic() > deadline:
            async with _turn_lock:
                await asyncio.sleep(0)
            deadline = time.monotonic() + _MAX_BLOCKING_S
