"""Encodes configurations' results as JSON, and caches them compressed."""

import asyncio
import time
from collections import deque
from contextlib import suppress

import cachetools
import msgspec
import zstandard

from qpunet.cluster.control.host import LedgerHost
from qpunet.ledger.errors import UnavailableError
from qpunet.ledger.model import ConfigurationKey, ConfigurationStatus
from qpunet.ledger.state import LedgerState
from qpunet.spec.aliases import Document
from qpunet.spec.results import CommittedTotals, build_configuration_result

_CACHE_BYTES = 64 << 20
_ENTRY_OVERHEAD_BYTES = 2 << 10
"""More than an entry's objects take, so that small results fill only a part of `_CACHE_BYTES`."""

_PREFETCH_DUTY_CYCLE = 0.02
_MAX_PREFETCH_COUNT = 1000
_COPIED_PLAN_KEYS = ("partition", "qubit_coordinates", "timeline", "alternatives")
"""The parts of a plan's summary that results include unchanged, and so need no decoding."""

_SUMMARY_DECODER = msgspec.json.Decoder(dict[str, msgspec.Raw])


def read_totals(state: LedgerState, status: ConfigurationStatus) -> CommittedTotals:
    """Return the current sums over the batches of the configuration of `status`."""
    if not status.committed_shots:
        return CommittedTotals()
    sums, digest = state.get_totals(status.key), state.get_outcome_digest(status.key)
    return CommittedTotals(sums.tally, sums.link_statistics, sums.costs, sums.batch_count, digest)


def _encode_result(
    state: LedgerState, status: ConfigurationStatus, totals: CommittedTotals, is_detailed: bool
) -> bytes:
    plan = state.get_plan(status.key) if status.batch_size else None
    summary: Document = {
        key: value if key in _COPIED_PLAN_KEYS else msgspec.json.decode(value)
        for key, value in _SUMMARY_DECODER.decode(plan.summary_json if plan else "{}").items()
    }
    result = build_configuration_result(
        status.key.configuration_index,
        msgspec.json.decode(state.get_spec(status.key).configuration_json),
        status.state,
        decoder=summary.pop("decoder", None),
        plan=summary,
        totals=totals,
        is_detailed=is_detailed,
    )
    del result["reason"]
    return msgspec.json.encode(result)


class ResultCache:
    """Results without `reason`, which changes while a configuration is queued.

    A configuration that completes is encoded in the background, before its sweep's first read.
    """

    def __init__(self, host: LedgerHost) -> None:
        self._host = host
        self._state = host.state
        self._entries = cachetools.LRUCache[tuple[ConfigurationKey, bool], tuple[int, bytes]](
            _CACHE_BYTES, getsizeof=lambda entry: len(entry[1]) + _ENTRY_OVERHEAD_BYTES
        )
        self._compressor = zstandard.ZstdCompressor(level=1)
        self._decompressor = zstandard.ZstdDecompressor()
        self._completed_keys = deque[ConfigurationKey](maxlen=_MAX_PREFETCH_COUNT)
        self._prefetch_task: asyncio.Task[None] | None = None
        host.subscribe(self._handle_ledger_change)

    def get_result(self, status: ConfigurationStatus, is_detailed: bool) -> bytes | None:
        """Return the cached result of exactly `status`, or None."""
        revision, compressed = self._entries.get((status.key, is_detailed), (None, b""))
        return self._decompressor.decompress(compressed) if revision == status.revision else None

    def encode_result(
        self, status: ConfigurationStatus, totals: CommittedTotals, is_detailed: bool
    ) -> bytes:
        """Encode, cache and return the result of `status`, whose sums are `totals`."""
        encoded = _encode_result(self._host.state, status, totals, is_detailed)
        # `compress` returns its worst-case allocation unshrunk, which the copy releases.
        compressed = bytes(memoryview(self._compressor.compress(encoded)))
        with suppress(ValueError):  # The result is larger than the whole cache.
            self._entries[status.key, is_detailed] = status.revision, compressed
        return encoded

    def _handle_ledger_change(self, keys: set[ConfigurationKey] | None) -> None:
        if self._state is not self._host.state:  # A revision may now stand for other counts.
            self._state = self._host.state
            self._entries.clear()
        for key in keys or ():
            if (status := self._state.get_status(key)) and status.state == "completed":
                self._completed_keys.append(key)
        if self._completed_keys and self._prefetch_task is None:
            self._prefetch_task = asyncio.create_task(self._prefetch_results())

    async def _prefetch_results(self) -> None:
        try:
            while self._completed_keys:
                started_at, state = time.thread_time(), self._host.state
                with suppress(UnavailableError):
                    status = state.get_status(self._completed_keys.popleft())
                    if status:
                        self.encode_result(status, read_totals(state, status), is_detailed=True)
                await asyncio.sleep((time.thread_time() - started_at) / _PREFETCH_DUTY_CYCLE)
        finally:
            self._prefetch_task = None
