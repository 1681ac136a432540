"""Turns the ledger's state into replies, quickly enough for the agent's event loop."""

import asyncio
import contextlib
import itertools
import math
import time
import weakref
from collections.abc import Mapping, Sequence

import msgspec

from qpunet.control.ledger.model import (
    ConfigurationKey,
    ConfigurationStatus,
    EstimateStatus,
    StoredSweep,
)
from qpunet.control.ledger.sweep_catalog import SweepFilter
from qpunet.control.replication.host import LedgerHost
from qpunet.control.scheduler.protocol import Empty
from qpunet.control.scheduler.status import GET_SCHEDULER_STATUS, SchedulerStatus
from qpunet.host.server.cooperation import iterate_cooperatively
from qpunet.host.server.encoded_results import ResultCache, read_totals
from qpunet.host.server.queue_positions import explain_queue
from qpunet.host.server.snapshots import (
    ConfigurationRow,
    SnapshotReader,
    describe_validity,
    has_plan_changed,
)
from qpunet.host.server.sweep_forecasts import SweepForecasts
from qpunet.host.server.unconfirmed_results import UNCONFIRMED_REASON, UnconfirmedResults
from qpunet.spec.aliases import Document
from qpunet.spec.results import build_sweep_results
from qpunet.support.errors import UnavailableError

_SCHEDULER_STATUS_AGE_S = 0.25
_SCHEDULER_STATUS_AGE_S_PER_KEY = 1e-4
"""A status costs the leader and this host about 1 us for each configuration that it lists."""

_SCHEDULER_STATUS_WAIT_S = 0.025
_ExplainedSweep = tuple[StoredSweep, list[ConfigurationRow], list[Document]]
"""A sweep, its rows, and the `reason`, `queue_position` and flag of each."""

_UNCOMMITTED_SHOTS_AGE_S = 2.0
_MIN_POLL_S = 0.05
"""A long poll on a running sweep lasts at least this long, however often batches commit."""

_MIN_POLL_S_PER_CONFIGURATION = 1e-4


def _summarize_estimate(estimate: EstimateStatus) -> Document:
    fields = {name: getattr(estimate, name) for name in ("state", "run_count", "target_run_count")}
    return fields | {"disputed": estimate.dispute is not None}


def _describe_succession(sweep: StoredSweep) -> Document:
    return {"predecessor_id": sweep.predecessor_id, "successor_ids": list(sweep.successor_ids)}


def _limit_pending_shots(
    status: ConfigurationStatus, counts: Mapping[ConfigurationKey, int]
) -> int:
    """The scheduler's `counts` may be older than `status`."""
    remaining_shots = status.requested_shots - status.committed_shots if status.is_active else 0
    return min(counts.get(status.key, 0), remaining_shots)


class SweepViews:
    """Builds replies from one host's replica. Each reflects a single ledger position."""

    def __init__(self, host: LedgerHost) -> None:
        self._host = host
        self._snapshots = SnapshotReader(host)
        self._results = ResultCache(host)
        self._unconfirmed = UnconfirmedResults()
        self._forecasts = SweepForecasts(host)
        self.refresh_forecasts = self._forecasts.refresh
        self._changes = weakref.WeakValueDictionary[str, asyncio.Event]()
        self._scheduler_status = SchedulerStatus()
        self._scheduler_status_time = -math.inf
        self._status_task: asyncio.Task[SchedulerStatus] | None = None
        host.subscribe(self._notify_watchers)

    def summarize_sweep(self, sweep: StoredSweep) -> Document:
        """Return the fields of a `SweepSummary`. Call `refresh_forecasts` first."""
        remaining_shots = sweep.requested_shots - sweep.committed_shots - sweep.skipped_shots
        return {
            "sweep_id": sweep.sweep_id,
            "name": sweep.name,
            "user": sweep.owner,
            "submitted_at": sweep.submitted_at,
            "priority": sweep.priority,
            "tags": list(sweep.tags),
            "state": sweep.state,
            "configuration_count": sweep.configuration_count,
            "state_counts": sweep.state_counts,
            "requested_shots": sweep.requested_shots,
            "committed_shots": sweep.committed_shots,
            "reused_shots": sweep.reused_shots,
            "remaining_shots": remaining_shots if sweep.is_sampling else 0,
            **self._forecasts.summarize_sweep(sweep),
            "active_estimate_count": sweep.active_estimate_count,
            "disputed_count": sweep.disputed_count,
            **_describe_succession(sweep),
        }

    async def list_summaries(self, query: SweepFilter, offset: int, limit: int) -> list[Document]:
        """Return `summarize_sweep` of the sweeps that match `query`, at one ledger position."""
        while True:
            sweeps, summaries = self._host.state.sweeps, []
            sweep_ids = sweeps.catalog.find_ids(query, offset, limit)
            with sweeps.open_snapshot() as get_sweep:
                await self.refresh_forecasts(sweep_ids)
                async for sweep_id in iterate_cooperatively(sweep_ids):
                    if sweeps is not self._host.state.sweeps:
                        break  # The replica was reloaded.
                    if sweep := get_sweep(sweep_id):
                        summaries.append(self.summarize_sweep(sweep))
                else:
                    return summaries

    def _has_recent_status(self, max_age_s: float) -> bool:
        """A large status costs the leader more, so it is kept for longer."""
        status = self._scheduler_status
        parts = status.compiling, status.uncommitted_shots, status.held_shots, status.wait_reasons
        max_age_s = max(max_age_s, _SCHEDULER_STATUS_AGE_S_PER_KEY * sum(map(len, parts)))
        return time.monotonic() < self._scheduler_status_time + max_age_s

    async def _refresh_scheduler_status(self, max_age_s: float = _SCHEDULER_STATUS_AGE_S) -> None:
        """Ask for a recent status, but wait only briefly: a later read gets a slow answer."""
        if not self._has_recent_status(max_age_s):
            self._scheduler_status_time = time.monotonic()
            self._status_task = asyncio.create_task(self._request_status(_SCHEDULER_STATUS_AGE_S))
            await asyncio.wait([self._status_task], timeout=_SCHEDULER_STATUS_WAIT_S)

    async def fetch_scheduler_status(self, timeout: float) -> SchedulerStatus:
        """Return the leader's current status, or the last one after `timeout` seconds.

        A large one may be a few seconds old.
        """
        if self._has_recent_status(0):
            return self._scheduler_status
        self._scheduler_status_time = time.monotonic()
        return await self._request_status(timeout)

    async def _request_status(self, timeout: float) -> SchedulerStatus:
        with contextlib.suppress(UnavailableError):
            self._scheduler_status = await self._host.call_leader(
                GET_SCHEDULER_STATUS, Empty(), timeout=timeout
            )
        return self._scheduler_status

    async def wait_for_change(self, sweep_id: str, revision: str, timeout: float) -> None:
        """Return once the sweep has ended or left `revision`, or after `timeout` seconds."""
        count = self._host.state.sweeps[sweep_id].configuration_count
        earliest = time.monotonic() + _MIN_POLL_S + _MIN_POLL_S_PER_CONFIGURATION * count
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                while (sweep := self._host.state.sweeps[sweep_id]).is_active:
                    if str(sweep.revision) != revision:
                        await asyncio.sleep(earliest - time.monotonic())
                        break
                    await self._changes.setdefault(sweep_id, asyncio.Event()).wait()

    def _notify_watchers(self, keys: set[ConfigurationKey] | None) -> None:
        for sweep_id in list(self._changes) if keys is None else {key.sweep_id for key in keys}:
            if event := self._changes.pop(sweep_id, None):
                event.set()

    async def _read_sweeps(self, sweep_ids: Sequence[str]) -> list[_ExplainedSweep]:
        """Return the sweeps at one ledger position, which is current until the next `await`."""
        sweeps = [self._host.state.sweeps[sweep_id] for sweep_id in sweep_ids]
        if any("queued" in sweep.state_counts for sweep in sweeps):
            await asyncio.gather(
                self._refresh_scheduler_status(), self.refresh_forecasts(sweep_ids)
            )
        elif any(sweep.is_active for sweep in sweeps):
            await self._refresh_scheduler_status(_UNCOMMITTED_SHOTS_AGE_S)
        return list(map(self._explain_rows, sweep_ids, await self._snapshots.read_rows(sweep_ids)))

    def _explain_rows(self, sweep_id: str, rows: list[ConfigurationRow]) -> _ExplainedSweep:
        sweeps, statuses = self._host.state.sweeps, [row.status for row in rows]
        sweep, queue = sweeps[sweep_id], dict[int, tuple[int | None, str]]()
        if "queued" in sweep.state_counts:
            compiling = self._scheduler_status.compiling
            preceding_count = self._forecasts.get_preceding_count(sweep_id)
            queue.update(
                explain_queue(
                    statuses, sweep.owner, preceding_count, sweeps.queued_counts, compiling
                )
            )
        for status, _, estimate in rows:
            reason = self._scheduler_status.get_wait_reason(status.key, status.state == "queued")
            if reason and (status.is_active or (estimate and estimate.is_active)):
                reason = reason if status.is_active else f"its estimate is {reason}"
                reason = f"{status.reason}; {reason}" if status.reason else reason
                index = status.key.configuration_index
                queue[index] = queue.get(index, (None,))[0], reason
        pairs = (queue.get(i, (None, status.reason)) for i, status in enumerate(statuses))
        explanations: list[Document] = [{"reason": r, "queue_position": p} for p, r in pairs]
        self._unconfirmed.update_index(state := self._host.state)
        for row, explanation in zip(rows, explanations, strict=True):
            if self._unconfirmed.has_results(state, row):
                reason = "; ".join(filter(None, [explanation["reason"], UNCONFIRMED_REASON]))
                explanation.update(reason=reason, unconfirmed=True)
        return sweep, rows, explanations

    async def build_progress(self, sweep_id: str) -> Document:
        """Return the fields of a `SweepProgress`."""
        if "queued" not in self._host.state.sweeps[sweep_id].state_counts:
            await self.refresh_forecasts([sweep_id])
        [(sweep, rows, explanations)] = await self._read_sweeps([sweep_id])
        pending = self._scheduler_status
        configurations: list[Document] = [
            {
                "index": index,
                "state": status.state,
                "unconfirmed": False,
                **explanations[index],
                **describe_validity(status),
                "requested_shots": status.requested_shots,
                "committed_shots": status.committed_shots,
                "reused_shots": status.reused_shots,
                "held_shots": _limit_pending_shots(status, pending.held_shots),
                "errors": error_count,
                "estimate": estimate and _summarize_estimate(estimate),
            }
            for index, (status, error_count, estimate) in enumerate(rows)
        ]
        return self.summarize_sweep(sweep) | {
            "revision": str(sweep.revision),
            "configurations": configurations,
            "held_shots": sum(row["held_shots"] for row in configurations),
            "uncommitted_shots": sum(
                _limit_pending_shots(row.status, pending.uncommitted_shots) for row in rows
            ),
        }

    async def build_results(self, sweep_id: str, is_detailed: bool) -> Document:
        """Return the results document."""
        [document] = await self.list_results([sweep_id], is_detailed)
        return document

    async def list_results(self, sweep_ids: Sequence[str], is_detailed: bool) -> list[Document]:
        """Return the results documents of several sweeps, at one ledger position."""
        return [
            {**build_sweep_results(sweep.sweep_id, sweep.name, sweep.swept_keys, [])}
            | _describe_succession(sweep)
            | {"state": sweep.state, "configurations": results}
            for sweep, results in await self._read_results(sweep_ids, slice(None), is_detailed)
        ]

    async def build_result(self, key: ConfigurationKey) -> msgspec.Raw:
        """Return one configuration's detailed result."""
        index = key.configuration_index
        [(_, [result])] = await self._read_results([key.sweep_id], slice(index, index + 1), True)
        return result

    async def _read_results(
        self, sweep_ids: Sequence[str], indices: slice, is_detailed: bool
    ) -> list[tuple[StoredSweep, list[msgspec.Raw]]]:
        while True:
            sweeps = await self._read_sweeps(sweep_ids)
            all_rows = [row for _, rows, _ in sweeps for row in rows[indices]]
            explanations = [x for _, _, documents in sweeps for x in documents[indices]]
            results = await self._encode_results(all_rows, explanations, is_detailed)
            if results is not None:
                remaining = iter(results)
                return [
                    (sweep, list(itertools.islice(remaining, len(rows[indices]))))
                    for sweep, rows, _ in sweeps
                ]

    async def _encode_results(
        self, rows: Sequence[ConfigurationRow], explanations: Sequence[Document], is_detailed: bool
    ) -> list[msgspec.Raw] | None:
        """Return None if the plan of a row changes before that row is encoded.

        Otherwise only a running configuration's totals can change, so only they are read up front.
        """
        state, cache = self._host.state, self._results
        running_results = {
            status.key: cache.get_result(status, is_detailed) or read_totals(state, status)
            for status, *_ in rows
            if status.state == "running"
        }
        results = []
        async for index, row in iterate_cooperatively(enumerate(rows)):
            status = row.status
            encoded = running_results.pop(status.key, None) or cache.get_result(status, is_detailed)
            if not isinstance(encoded, bytes):
                if has_plan_changed(self._host.state, status):
                    return None
                totals = encoded or read_totals(state, status)
                encoded = cache.encode_result(row, totals, is_detailed)
            explanation = msgspec.json.encode(explanations[index])
            results.append(msgspec.Raw(b",".join([memoryview(encoded)[:-1], explanation[1:]])))
        return results
