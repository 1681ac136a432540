"""Commits the results of all of a host's sessions, many in one entry."""

import asyncio
import contextlib
import logging
import time
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from msgspec.structs import replace

from qpunet.control.ledger.batch_groups import can_share_sums
from qpunet.control.ledger.entries import (
    CommitBatches,
    CommitEstimateRun,
    CommitPlan,
    CommitResults,
    Entry,
    Outcome,
    ResultEntry,
)
from qpunet.control.ledger.state import LedgerState
from qpunet.control.replication.host import LedgerHost
from qpunet.spec.plans import ConfigurationKey
from qpunet.support.errors import StorageFullError, UnavailableError
from qpunet.support.network.concurrency import Notifier, TaskSet

_logger = logging.getLogger(__name__)

_RETRY_DELAY_S = 0.1
_CONCURRENT_PLAN_COUNT, _CONCURRENT_MODEL_COUNT = 128, 16
"""Of ordinary plans, and as many of urgent ones: without a decoder model, and with one."""

_SHARED_BYTES_PER_S, _SHARED_BURST_S = 128 << 10, 60.0
"""A batch that is stored for reuse shares no sums, and faster commits would soon evict it."""

_MAX_ENTRY_BYTES, _MAX_ENTRY_COUNT = 192 << 10, 4
"""Of one `CommitResults`, and of those in flight. Applying a larger one would delay reads."""

_MAX_SUMMED_BATCH_COUNT = 64
"""One lease repeats them if their worker is later excluded."""

_RESULT_BYTES, _ITEM_BYTES = 800, 48
"""About the JSON of a result without lists, and that of each batch or outcome count."""

_HandleCommit = Callable[[ConfigurationKey, str | None], None]


@dataclass(slots=True)
class _Result:
    entry: ResultEntry
    callbacks: list[_HandleCommit]


def estimate_result_bytes(entry: ResultEntry) -> int:
    """Return about the size of `entry` in the ledger."""
    if isinstance(entry, CommitEstimateRun):
        return _RESULT_BYTES
    totals = entry.sums.totals
    item_count = totals.batch_count * (2 if entry.unaudited else 1) + len(
        totals.tally.outcome_counts
    )
    counter_bytes = len(totals.counters.data) * 4 // 3 if totals.counters else 0
    return _RESULT_BYTES + _ITEM_BYTES * item_count + counter_bytes


def merge_entries(state: LedgerState, entry: ResultEntry, later: ResultEntry) -> ResultEntry | None:
    """Return one entry for two of one configuration, or None if they must stay apart.

    A batch that the ledger has already would get the other ones rejected.
    """
    if not (isinstance(entry, CommitBatches) and isinstance(later, CommitBatches)):
        return None
    status, sums = state.active_statuses.get(entry.key), entry.sums
    if (
        status is None
        or entry.is_shared
        or replace(later, sums=sums, unaudited=entry.unaudited) != entry
        or len(sums.batches) + len(later.sums.batches) > _MAX_SUMMED_BATCH_COUNT
        or not can_share_sums(status, sums.batches[-1], later.sums.batches[0])
        or any(map(status.has_batch, (sums.batches[-1].batch_index, *later.sums.indices)))
    ):
        return None
    unaudited = entry.unaudited or later.unaudited
    if entry.unaudited and later.unaudited:
        if entry.unaudited.worker_id != later.unaudited.worker_id:
            return None
        fingerprints = {**entry.unaudited.fingerprints, **later.unaudited.fingerprints}
        unaudited = replace(entry.unaudited, fingerprints=fingerprints)
    return replace(entry, sums=sums.merge(later.sums), unaudited=unaudited)


class Committer:
    """The results that arrive while an entry is in flight form the next one."""

    def __init__(self, host: LedgerHost) -> None:
        self._host = host
        self._results: dict[str, deque[_Result]] = {}
        """By user, in the order of their turns."""
        self._last_results: dict[ConfigurationKey, _Result] = {}
        """Of each configuration, the newest queued one."""
        self._queued_bytes = 0
        self._changed = Notifier()
        self._tasks = TaskSet()
        self._entry_count = 0
        self._shared_until = 0.0
        self._plan_limits = {
            (is_urgent, has_model): asyncio.Semaphore(count)
            for is_urgent in (False, True)
            for has_model, count in enumerate((_CONCURRENT_PLAN_COUNT, _CONCURRENT_MODEL_COUNT))
        }

    def add_result(self, entry: ResultEntry, handle_commit: _HandleCommit) -> None:
        """Queue a confirmed result. `handle_commit` later gets its key and any rejection."""
        state, last = self._host.state, self._last_results.get(entry.key)
        if last and (merged := merge_entries(state, last.entry, entry)):
            self._queued_bytes += estimate_result_bytes(merged) - estimate_result_bytes(last.entry)
            last.entry = merged
            last.callbacks.append(handle_commit)
            return
        result = self._last_results[entry.key] = _Result(entry, [handle_commit])
        sweep = state.get_sweep(entry.key.sweep_id)  # The ledger rejects a deleted sweep's result.
        self._results.setdefault(sweep.owner if sweep else "", deque()).append(result)
        self._queued_bytes += estimate_result_bytes(entry)
        if self._is_entry_due():
            self._changed.notify()

    async def serve(self) -> None:
        """Commit the queued results, until cancelled."""
        try:
            while True:
                await self._changed.wait_until(self._is_entry_due)
                self._entry_count += 1
                self._tasks.start(self._commit_results(self._take_results()))
        finally:
            await self._tasks.cancel()

    def _take_results(self) -> list[_Result]:
        """Return the results of the next entry. A user who is served goes last."""
        results, size = list[_Result](), 0
        for user, queue in list(self._results.items()):
            previous_count = len(results)
            while queue:
                result_bytes = estimate_result_bytes(queue[0].entry)
                if results and size + result_bytes > _MAX_ENTRY_BYTES:
                    break
                results.append(result := queue.popleft())
                size += result_bytes
                if self._last_results[result.entry.key] is result:
                    del self._last_results[result.entry.key]
            if len(results) > previous_count:
                del self._results[user]
                if queue:
                    self._results[user] = queue
        self._queued_bytes -= size
        return results

    def _is_entry_due(self) -> bool:
        min_bytes = _MAX_ENTRY_BYTES // 2 if self._entry_count else 1
        return self._queued_bytes >= min_bytes and self._entry_count < _MAX_ENTRY_COUNT

    async def _commit_results(self, results: list[_Result]) -> None:
        rejection = None
        try:
            outcome = await self.append_entry(CommitResults([result.entry for result in results]))
            rejection = outcome.reason if outcome.status == "rejected" else None
        finally:
            self._entry_count -= 1
            self._changed.notify()
            for result in results:
                for handle_commit in result.callbacks:
                    handle_commit(result.entry.key, rejection)
        if outcome.reason:
            _logger.error("the ledger dropped a result: %s", outcome.reason)

    def take_shared_bytes(self, size: int) -> bool:
        """Return whether a batch of `size` bytes is within the rate at which batches are shared."""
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

    async def commit_plan(
        self, entry: CommitPlan, fetch_model: Callable[[], Awaitable[bytes]], is_urgent: bool
    ) -> Outcome:
        """Commit a plan, or raise `UnavailableError`.

        Args:
            fetch_model: returns the compressed decoder model, if that must be stored.
        """
        digest = entry.plan.model_blob_digest
        async with self._plan_limits[is_urgent, bool(digest)]:
            model = await fetch_model() if digest else b""
            while True:
                if digest:  # An outage may outlast the retention of an unreferenced blob.
                    await self._host.put_compressed_blob(digest, model)
                try:
                    return await self._host.append(entry)
                except StorageFullError:  # Another host may have space.
                    raise
                except UnavailableError:
                    await asyncio.sleep(_RETRY_DELAY_S)
