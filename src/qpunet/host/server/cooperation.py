"""Keeps a long loop from blocking the event loop."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterable
from typing import TypeVar

_Item = TypeVar("_Item")
_MIN_TURN_S, _MAX_TURN_S = 0.005, 0.03
"""A turn lasts as long as the loop's other work did, so that a busy host starves no read."""

_turn_lock = asyncio.Lock()
"""Lets one long iteration resume per pass of the event loop. A hundred would delay heartbeats."""


async def iterate_cooperatively(items: Iterable[_Item]) -> AsyncIterator[_Item]:
    """Yield `items`, and let other tasks run every few milliseconds."""
    deadline = time.monotonic() + _MIN_TURN_S
    for item in items:
        yield item
        if time.monotonic() > deadline:
            async with _turn_lock:
                paused_at = time.monotonic()
                await asyncio.sleep(0)
            now = time.monotonic()
            deadline = now + min(max(now - paused_at, _MIN_TURN_S), _MAX_TURN_S)
