"""Reads all of a sweep's configurations at one ledger position, without stalling the agent."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterable
from typing import NamedTuple, TypeVar

import cachetools

from qpunet.cluster.control.host import LedgerHost
from qpunet.ledger.model import ConfigurationKey, ConfigurationStatus
from qpunet.spec.submission import MAX_CONFIGURATION_COUNT

_Item = TypeVar("_Item")
_MAX_BLOCKING_S = 0.005
_CACHED_ROW_COUNT = 2 * MAX_CONFIGURATION_COUNT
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


class ConfigurationRow(NamedTuple):
    """A configuration's status, and the errors in its committed shots."""

    status: ConfigurationStatus
    error_count: int


class SnapshotReader:
    """Caches the rows of ended configurations, which the replica keeps only on disk."""

    def __init__(self, host: LedgerHost) -> None:
        self._host = host
        self._ended_rows = cachetools.LRUCache[ConfigurationKey, ConfigurationRow](
            _CACHED_ROW_COUNT
        )
        host.subscribe(self._discard_rows)

    async def read_rows(self, sweep_id: str) -> list[ConfigurationRow]:
        """Return the rows in index order. They are current until the caller's next `await`."""
        count = self._host.state.sweeps[sweep_id].configuration_count
        keys = [ConfigurationKey(sweep_id, index) for index in range(count)]
        async for key in iterate_cooperatively(keys):
            if key not in self._host.state.active_statuses:
                self._read_row(key)
        return list(map(self._read_row, keys))

    def _read_row(self, key: ConfigurationKey) -> ConfigurationRow:
        state = self._host.state
        status = state.active_statuses.get(key)
        if status is None and key in self._ended_rows:
            return self._ended_rows[key]
        status = status or state.get_status(key)
        assert status is not None
        error_count = state.get_packed_totals(key).tally.errors if status.committed_shots else 0
        row = ConfigurationRow(status, error_count)
        if not status.is_active:
            self._ended_rows[key] = row
        return row

    def _discard_rows(self, keys: set[ConfigurationKey] | None) -> None:
        for key in list(self._ended_rows) if keys is None else keys:
            self._ended_rows.pop(key, None)
