"""Reads configurations' results as JSON, and caches them compressed."""

import asyncio
import itertools
import time
import weakref
from collections import deque
from collections.abc import AsyncIterator, Sequence
from contextlib import suppress
from typing import TypeGuard

import msgspec
import zstandard

from qpunet.control.ledger.caches import BoundedCache
from qpunet.control.ledger.model import ConfigurationKey, ConfigurationStatus
from qpunet.control.replication.host import LedgerHost
from qpunet.host.server.cooperation import iterate_cooperatively
from qpunet.host.server.request_tasks import MAX_INLINE_BYTES, RequestTasks
from qpunet.host.server.result_sources import (
    ChangingValues,
    ResultSource,
    compress_result,
    encode_result,
    encode_results,
    read_changing_values,
    read_source,
)
from qpunet.host.server.snapshots import ConfigurationRow, read_row, require_same_replica
from qpunet.host.subprocess_tasks import EncodedResults, ResultsTask
from qpunet.spec.aliases import Document
from qpunet.support.errors import SweepDeletedError, UnavailableError

_PREFETCH_DUTY_CYCLE = 0.03
_MAX_PREFETCH_COUNT = 1000
_TASK_BYTES = 4 << 20
"""Consecutive large results share a subprocess up to this size."""

_DECOMPRESSOR = zstandard.ZstdDecompressor()

_Entries = BoundedCache[ConfigurationKey, tuple[int, bytes]]
"""The revision of each result, and its compressed JSON."""


def _is_large(source: bytes | ResultSource) -> TypeGuard[ResultSource]:
    return isinstance(source, ResultSource) and source.size_bytes > MAX_INLINE_BYTES


class ResultCache:
    """Results without `reason`, which changes while a configuration is queued.

    A configuration that completes is encoded in the background, before its sweep's first read.
    Its detailed result takes three times as long, so a busy host leaves that to the read.
    """

    def __init__(self, host: LedgerHost) -> None:
        self._host = host
        self._state = host.state
        self._entries = {False: _Entries("results"), True: _Entries("detailed_results")}
        """By `is_detailed`, like `_completed_keys`."""
        self._completed_keys = {
            x: deque[ConfigurationKey](maxlen=_MAX_PREFETCH_COUNT) for x in self._entries
        }
        self.sweep_locks = weakref.WeakValueDictionary[str, asyncio.Lock]()
        """Held while a sweep's large results are encoded, so that other readers find them."""
        self._prefetch_task: asyncio.Task[None] | None = None
        host.subscribe(self._handle_ledger_change)

    def get_result(self, status: ConfigurationStatus, is_detailed: bool) -> bytes | None:
        """Return the compressed result of exactly `status`, or None."""
        revision, compressed = self._entries[is_detailed].get(status.key) or (None, b"")
        return compressed if revision == status.revision else None

    def put_result(self, status: ConfigurationStatus, is_detailed: bool, compressed: bytes) -> None:
        """Cache the compressed result of `status`."""
        self._entries[is_detailed].put(status.key, (status.revision, compressed), len(compressed))

    def _handle_ledger_change(self, keys: set[ConfigurationKey] | None) -> None:
        if self._state is not self._host.state:  # A revision may now stand for other counts.
            self._state = self._host.state
            for is_detailed, entries in self._entries.items():
                entries.clear()
                self._completed_keys[is_detailed].clear()
        for key in itertools.filterfalse(self._state.get_phase, keys or ()):
            for entries in self._entries.values():
                entries.discard(key)
            status = self._state.get_status(key)
            if status and status.state == "completed":
                for queue in self._completed_keys.values():
                    queue.append(key)
        if self._completed_keys[False] and self._prefetch_task is None:
            self._prefetch_task = asyncio.create_task(self._prefetch_results())

    async def _prefetch_results(self) -> None:
        try:
            while any(self._completed_keys.values()):
                is_detailed = not self._completed_keys[False]
                started_at, state = time.thread_time(), self._host.state
                with suppress(UnavailableError, SweepDeletedError):
                    row = read_row(state, self._completed_keys[is_detailed].popleft())
                    source = read_source(state, row, None, is_detailed)
                    if not _is_large(source):
                        result = compress_result(encode_result(source, is_detailed))
                        self.put_result(row.status, is_detailed, result)
                await asyncio.sleep((time.thread_time() - started_at) / _PREFETCH_DUTY_CYCLE)
        finally:
            self._prefetch_task = None


class ResultReader:
    """One request's read of results, which may take long and still shows one ledger position."""

    def __init__(
        self, host: LedgerHost, cache: ResultCache, tasks: RequestTasks, is_detailed: bool
    ) -> None:
        self._host, self._state = host, host.state
        self._cache = cache
        self._tasks = tasks
        self._is_detailed = is_detailed
        self._retained: dict[ConfigurationKey, bytes | ChangingValues] = {}
        """A compressed result, or the values that it needs and that the ledger may replace."""

    def retain_row(self, row: ConfigurationRow) -> None:
        """Keep what the result of the current `row` needs. Only a running one's values change."""
        status = row.status
        self._retained.pop(status.key, None)
        if status.state == "running":
            cached = self._cache.get_result(status, self._is_detailed)
            self._retained[status.key] = cached or read_changing_values(self._host.state, status)

    def _read_row(self, row: ConfigurationRow) -> bytes | ResultSource:
        """Return the compressed result of `row` if there is one, and otherwise its source."""
        require_same_replica(self._host, self._state)
        retained = self._retained.get(row.status.key)
        if isinstance(retained, bytes):
            return retained
        cached = self._cache.get_result(row.status, self._is_detailed)
        return cached or read_source(self._state, row, retained, self._is_detailed)

    async def _encode_large_results(self, rows: Sequence[ConfigurationRow]) -> None:
        """Retain the results of the first `rows`, as far as they are large and not cached."""
        statuses, sources, size_bytes = [], [], 0
        async for row in iterate_cooperatively(rows):
            source = self._read_row(row) if size_bytes < _TASK_BYTES else b""
            if not _is_large(source):
                break
            statuses.append(row.status)
            sources.append(msgspec.json.encode(source))
            size_bytes += source.size_bytes
        task = ResultsTask(sources, self._is_detailed)
        encoded = await self._tasks.run_task(encode_results, task, EncodedResults, size_bytes)
        require_same_replica(self._host, self._state)
        for status, result in zip(statuses, encoded.results, strict=True):
            self._retained[status.key] = result
            self._cache.put_result(status, self._is_detailed, result)

    async def iterate_results(
        self, rows: Sequence[ConfigurationRow], explanations: Sequence[Document]
    ) -> AsyncIterator[bytes]:
        """Yield the JSON of the result of each of `rows`, with the fields of its explanation."""
        async for index, row in iterate_cooperatively(enumerate(rows)):
            while _is_large(source := self._read_row(row)):
                async with self._cache.sweep_locks.setdefault(
                    row.status.key.sweep_id, asyncio.Lock()
                ):
                    await self._encode_large_results(rows[index:])
            if isinstance(source, bytes):
                result = _DECOMPRESSOR.decompress(source)
            else:
                result = encode_result(source, self._is_detailed)
                self._cache.put_result(row.status, self._is_detailed, compress_result(result))
            self._retained.pop(row.status.key, None)
            explanation = msgspec.json.encode(explanations[index])
            yield b",".join([memoryview(result)[:-1], explanation[1:]])
