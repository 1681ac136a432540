"""Encodes configurations' results as JSON, and caches them compressed."""

import asyncio
import time
from collections import deque
from contextlib import suppress

import msgspec
import zstandard

from qpunet.control.ledger.caches import BoundedCache
from qpunet.control.ledger.model import ConfigurationKey, ConfigurationStatus, EstimateStatus
from qpunet.control.ledger.state import LedgerState
from qpunet.control.replication.host import LedgerHost
from qpunet.host.server.snapshots import ConfigurationRow, describe_validity, read_row
from qpunet.spec.aliases import Document
from qpunet.spec.estimates import build_empty_estimate
from qpunet.spec.plan_summary import DETAIL_KEYS, PlanSummary
from qpunet.spec.results import CommittedTotals, build_configuration_result
from qpunet.support.errors import SweepDeletedError, UnavailableError

_PREFETCH_DUTY_CYCLE = 0.03
_MAX_PREFETCH_COUNT = 1000

_Entries = BoundedCache[ConfigurationKey, tuple[int, bytes]]
"""The revision of each result, and its compressed JSON."""

_SUMMARY_DECODER = msgspec.json.Decoder(dict[str, msgspec.Raw])


def read_totals(state: LedgerState, status: ConfigurationStatus) -> CommittedTotals:
    """Return the current sums over the batches of the configuration of `status`."""
    if not status.committed_shots:
        return CommittedTotals()
    sums, digest = state.get_totals(status.key), state.get_outcome_digest(status.key)
    return CommittedTotals(
        sums.tally, sums.link_statistics, sums.costs, sums.batch_count, digest, status.reused_shots
    )


def _build_estimate(estimate: EstimateStatus) -> Document:
    """A cancellation or a new request changes the state, and keeps the published figures."""
    empty = build_empty_estimate(estimate.state, estimate.reason, estimate.precision)
    published: Document = msgspec.json.decode(estimate.document_json)
    current = {key: empty[key] for key in ("state", "reason", "precision")}
    return empty | published | current | {"disputed": estimate.dispute is not None}


def _encode_result(
    state: LedgerState, row: ConfigurationRow, totals: CommittedTotals, is_detailed: bool
) -> bytes:
    status = row.status
    get_plan = state.get_plan if is_detailed else state.get_stored_plan
    plan = get_plan(status.key) if status.batch_size else None
    values = _SUMMARY_DECODER.decode(plan.summary_json if plan else "{}")
    # Results include the details unchanged, so they need no decoding.
    copied_values = {key: values.pop(key) for key in DETAIL_KEYS if key in values}
    summary: PlanSummary = msgspec.json.decode(msgspec.json.encode(values)) | copied_values
    result = build_configuration_result(
        status.key.configuration_index,
        msgspec.json.decode(state.get_spec(status.key).configuration_json),
        status.state,
        decoder=summary.pop("decoder", None),
        decoder_version=plan.decoder_version if plan else None,
        plan=summary,
        engine_version=plan.engine_version if plan else None,
        totals=totals,
        estimate=_build_estimate(row.estimate) if row.estimate else None,
        is_detailed=is_detailed,
    )
    fields = {**result, **describe_validity(status)}
    del fields["reason"]
    return msgspec.json.encode(fields)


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
        self._compressor = zstandard.ZstdCompressor(level=1)
        self._decompressor = zstandard.ZstdDecompressor()
        self._completed_keys = {
            x: deque[ConfigurationKey](maxlen=_MAX_PREFETCH_COUNT) for x in self._entries
        }
        self._prefetch_task: asyncio.Task[None] | None = None
        host.subscribe(self._handle_ledger_change)

    def get_result(self, status: ConfigurationStatus, is_detailed: bool) -> bytes | None:
        """Return the cached result of exactly `status`, or None."""
        revision, compressed = self._entries[is_detailed].get(status.key) or (None, b"")
        return self._decompressor.decompress(compressed) if revision == status.revision else None

    def encode_result(
        self, row: ConfigurationRow, totals: CommittedTotals, is_detailed: bool
    ) -> bytes:
        """Encode, cache and return the result of `row`, whose sums are `totals`."""
        encoded = _encode_result(self._host.state, row, totals, is_detailed)
        # `compress` returns its worst-case allocation unshrunk, which the copy releases.
        compressed = bytes(memoryview(self._compressor.compress(encoded)))
        entry = row.status.revision, compressed
        self._entries[is_detailed].put(row.status.key, entry, len(compressed))
        return encoded

    def _handle_ledger_change(self, keys: set[ConfigurationKey] | None) -> None:
        if self._state is not self._host.state:  # A revision may now stand for other counts.
            self._state = self._host.state
            for is_detailed, entries in self._entries.items():
                entries.clear()
                self._completed_keys[is_detailed].clear()
        for key in keys or ():
            status = None if self._state.get_phase(key) else self._state.get_status(key)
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
                    self.encode_result(row, read_totals(state, row.status), is_detailed)
                await asyncio.sleep((time.thread_time() - started_at) / _PREFETCH_DUTY_CYCLE)
        finally:
            self._prefetch_task = None
