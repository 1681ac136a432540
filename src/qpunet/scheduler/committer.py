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
from qpunet.network.concurrency import Notifier, TaskSet
from qpunet.replication.host import LedgerHost
from qpunet.spec.plans import ConfigurationKey

_logger = logging.getLogger(__name__)

_RETRY_DELAY_S = 0.1
_CONCURRENT_PLAN_COUNT = 16
"""Of ordinary plans, and as many of urgent ones."""

_MAX_MODEL_BYTES = 512 << 20

_SHARED_BYTES_PER_S, _SHARED_BURST_S = 128 << 10, 60.0
"""Storing a batch for reuse doubles its cost, and faster commits would soon evict it anyway."""

_MAX_ENTRY_BYTES, _MAX_RESULT_COUNT = 1 << 20, 256
"""Applying a larger entry would delay reads."""

_MAX_ENTRY_COUNT = 4
_RESULT_BYTES, _ITEM_BYTES = 800, 48
"""About the JSON of a result without lists, and that of each QPU record or outcome count."""

_HandleCommit = Callable[[ConfigurationKey, str | None], None]


class _Result(NamedTuple):
    entry: CommitBatch | CommitEstimateRun
    handle_commit: _HandleCommit


def estimate_result_bytes(entry: CommitBatch | CommitEstimateRun) -> int:
    """Return about the size of `entry` in the ledger."""
    if isinstance(entry, CommitEstimateRun):
        return _RESULT_BYTES
    item_count = len(entry.result.qpu_records) + len(entry.result.tally.outcome_counts)
    counter_bytes = len(entry.counters.data) * 4 // 3 if entry.counters else 0
    return _RESULT_BYTES + _ITEM_BYTES * item_count + counter_bytes


class Committer:
    """The results that arrive while an entry is in flight form the next one."""

    def __init__(self, host: LedgerHost) -> None:
        self._host = host
        self._results: dict[str, deque[_Result]] = {}
        """By user, in the order of their turns."""
        self._result_count = 0
        self._changed = Notifier()
        self._tasks = TaskSet()
        self._entry_count = 0
        self._shared_until = 0.0
        self._model_bytes = 0
        self._model_freed = Notifier()
        self._plan_limits = [asyncio.Semaphore(_CONCURRENT_PLAN_COUNT) for _ in range(2)]

    def add_result(
        self,
        entry: CommitBatch | CommitEstimateRun,
        handle_commit: _HandleCommit,
    ) -> None:
        """Queue a confirmed result. `handle_commit` later gets its key and any rejection."""
        queue = self._results.setdefault(self._host.state.sweeps[entry.key.sweep_id].owner, deque())
        queue.append(_Result(entry, handle_commit))
        self._result_count += 1
        if self._is_entry_due():
            self._changed.notify()

    async def serve(self) -> None:
        """Commit the queued results, until cancelled."""
        try:
            while True:
                await self._changed.wait_until(self._is_entry_due)
                results, size = self._take_results()
                self._entry_count += 1
                self._tasks.start(self._commit_results(results, self._take_shared_bytes(size)))
        finally:
            await self._tasks.cancel()

    def _take_results(self) -> tuple[list[_Result], int]:
        """Return the results of the next entry and their size. A user who is served goes last."""
        results, size = list[_Result](), 0
        for user, queue in list(self._results.items()):
            previous_count = len(results)
            while queue and len(results) < _MAX_RESULT_COUNT:
                result_bytes = estimate_result_bytes(queue[0].entry)
                if results and size + result_bytes > _MAX_ENTRY_BYTES:
                    break
                results.append(queue.popleft())
                size += result_bytes
            if len(results) > previous_count:
                del self._results[user]
                if queue:
                    self._results[user] = queue
        self._result_count -= len(results)
        return results, size

    def _is_entry_due(self) -> bool:
        min_count = _MAX_RESULT_COUNT // 2 if self._entry_count else 1
        return self._result_count >= min_count and self._entry_count < _MAX_ENTRY_COUNT

    async def _commit_results(self, results: list[_Result], is_shared: bool) -> None:
        rejection = None
        try:
            outcome = await self.append_entry(
                CommitResults([result.entry for result in results], is_shared)
            )
            rejection = outcome.reason if outcome.status == "rejected" else None
        finally:
            self._entry_count -= 1
            self._changed.notify()
            for result in results:
                result.handle_commit(result.entry.key, rejection)
        if outcome.reason:
            _logger.error("the ledger dropped a result: %s", outcome.reason)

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

    async def wait_for_model_space(self) -> None:
        """Wait until the host can hold another decoder model for `commit_plan`."""
        await self._model_freed.wait_until(lambda: self._model_bytes < _MAX_MODEL_BYTES)

    async def commit_plan(self, entry: CommitPlan, model: bytes, is_urgent: bool) -> Outcome:
        """Commit a plan with its compressed decoder model, or raise `UnavailableError`."""
        self._model_bytes += len(model)
        try:
            async with self._plan_limits[is_urgent]:
                while True:
                    # An outage may outlast the retention of an unreferenced blob.
                    await self._host.put_compressed_blob(entry.plan.decoder_digest or "", model)
                    try:
                        return await self._host.append(entry)
                    except StorageFullError:  # Another host may have space.
                        raise
                    except UnavailableError:
                        await asyncio.sleep(_RETRY_DELAY_S)
        finally:
            self._model_bytes -= len(model)
            self._model_freed.notify()
