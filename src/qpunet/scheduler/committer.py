"""Commits the results of all of a host's sessions, many in one entry."""

import asyncio
import contextlib
import logging
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from qpunet.errors import StorageFullError, UnavailableError
from qpunet.ledger.entries import (
    CommitBatch,
    CommitEstimateRun,
    CommitPlan,
    CommitResults,
    Entry,
    Outcome,
)
from qpunet.replication.host import LedgerHost
from qpunet.replication.storage import StorageSettings

_logger = logging.getLogger(__name__)

_RETRY_DELAY_S = 0.1
_PLAN_TIMEOUT_S = StorageSettings().blob_retention_s - 5
_CONCURRENT_STORE_COUNT, _CONCURRENT_PLAN_COUNT = 4, 24
"""Of ordinary plans, and as many of urgent ones. Each store takes one of the ledger's threads."""

_SHARED_BYTES_PER_S, _SHARED_BURST_S = 128 << 10, 60.0
"""Storing a batch for reuse doubles its cost, and faster commits would soon evict it anyway."""

_MAX_ENTRY_BYTES, _MAX_RESULT_COUNT = 1 << 20, 256
"""Applying a larger entry would delay reads."""

_RESULT_BYTES, _ITEM_BYTES = 800, 48
"""About the JSON of a result without lists, and that of each QPU record or outcome count."""


class _Result(NamedTuple):
    entry: CommitBatch | CommitEstimateRun
    is_from_worker: bool
    handle_commit: Callable[[], None]


def _estimate_bytes(entry: CommitBatch | CommitEstimateRun) -> int:
    if isinstance(entry, CommitEstimateRun):
        return _RESULT_BYTES
    item_count = len(entry.result.qpu_records) + len(entry.result.tally.outcome_counts)
    counter_bytes = len(entry.counters.data) * 4 // 3 if entry.counters else 0
    return _RESULT_BYTES + _ITEM_BYTES * item_count + counter_bytes


class Committer:
    """Keeps one entry in flight. The results that arrive meanwhile form the next one."""

    def __init__(self, host: LedgerHost) -> None:
        self._host = host
        self._results: deque[_Result] = deque()
        self._has_results = asyncio.Event()
        self._shared_until = 0.0
        self._store_limits = [asyncio.Semaphore(_CONCURRENT_STORE_COUNT) for _ in range(2)]
        self._plan_limits = [asyncio.Semaphore(_CONCURRENT_PLAN_COUNT) for _ in range(2)]

    def add_result(
        self,
        entry: CommitBatch | CommitEstimateRun,
        is_from_worker: bool,
        handle_commit: Callable[[], None],
    ) -> None:
        """Queue a checked result. `handle_commit` is called once its outcome is known."""
        self._results.append(_Result(entry, is_from_worker, handle_commit))
        self._has_results.set()

    async def serve(self) -> None:
        """Commit the queued results, until cancelled."""
        while True:
            await self._has_results.wait()
            results, size = list[_Result](), 0
            while self._results and size < _MAX_ENTRY_BYTES and len(results) < _MAX_RESULT_COUNT:
                results.append(self._results.popleft())
                size += _estimate_bytes(results[-1].entry)
            if not self._results:
                self._has_results.clear()
            outcome = await self.append_entry(
                CommitResults(
                    [result.entry for result in results if not result.is_from_worker],
                    [result.entry for result in results if result.is_from_worker],
                    self._take_shared_bytes(size),
                )
            )
            if outcome.reason:
                _logger.error("the ledger dropped a result: %s", outcome.reason)
            for result in results:
                result.handle_commit()

    def _take_shared_bytes(self, size: int) -> bool:
        """Return whether results of `size` bytes are within the rate at which they are shared."""
        now = time.monotonic()
        shared_until = max(self._shared_until, now) + size / _SHARED_BYTES_PER_S
        if is_shared := shared_until < now + _SHARED_BURST_S:
            self._shared_until = shared_until
        return is_shared

    async def append_entry(self, entry: Entry) -> Outcome:
        """Retry an entry without blobs until its outcome is known."""
        while True:
            with contextlib.suppress(UnavailableError):
                return await self._host.append(entry)
            await asyncio.sleep(_RETRY_DELAY_S)

    async def store_model(self, digest: str, content: bytes, is_urgent: bool) -> None:
        """Store a compressed decoder model for `commit_plan`."""
        # Waiting behind the commits keeps stored models from outrunning them.
        async with self._store_limits[is_urgent], self._plan_limits[is_urgent]:
            await self._host.put_compressed_blob(digest, content)

    async def commit_plan(self, entry: CommitPlan, is_urgent: bool) -> Outcome:
        """Commit a plan, or raise `UnavailableError` before its model may have been deleted."""
        deadline = time.monotonic() + _PLAN_TIMEOUT_S
        async with self._plan_limits[is_urgent]:
            while time.monotonic() < deadline:
                try:
                    return await self._host.append(entry)
                except StorageFullError:  # Another host may have space.
                    raise
                except UnavailableError:
                    await asyncio.sleep(_RETRY_DELAY_S)
        raise UnavailableError(f"the plan was not committed within {_PLAN_TIMEOUT_S:g} s")
