"""Turns the ledger's state into replies, quickly enough for the agent's event loop."""

import asyncio
import contextlib
import math
import time
import weakref
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Mapping, Sequence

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
from qpunet.host.server.bodies import encode_document
from qpunet.host.server.cooperation import iterate_cooperatively
from qpunet.host.server.encoded_results import ResultCache, ResultReader
from qpunet.host.server.queue_positions import explain_queue
from qpunet.host.server.request_tasks import RequestTasks
from qpunet.host.server.snapshots import (
    ConfigurationRow,
    SnapshotReader,
    describe_validity,
    require_same_replica,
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

    def __init__(self, host: LedgerHost, tasks: RequestTasks) -> None:
        self._host = host
        self._tasks = tasks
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

    async def iterate_summaries(
        self, query: SweepFilter, offset: int, limit: int
    ) -> AsyncIterator[bytes]:
        """Yield the encoded summaries of the sweeps that match `query`, at one ledger position."""
        state = self._host.state
        sweep_ids = state.sweeps.catalog.find_ids(query, offset, limit)
        with state.sweeps.open_snapshot() as get_sweep:
            await self.refresh_forecasts(sweep_ids)
            async for sweep_id in iterate_cooperatively(sweep_ids):
                require_same_replica(self._host, state)
                if sweep := get_sweep(sweep_id):
                    yield msgspec.json.encode(self.summarize_sweep(sweep))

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

    async def _read_sweeps(
        self, sweep_ids: Sequence[str], visit_row: Callable[[ConfigurationRow], None] | None = None
    ) -> list[_ExplainedSweep]:
        """Return the sweeps at one ledger position, which is current until the next `await`."""
        sweeps = [self._host.state.sweeps[sweep_id] for sweep_id in sweep_ids]
        if any("queued" in sweep.state_counts for sweep in sweeps):
            await asyncio.gather(
                self._refresh_scheduler_status(), self.refresh_forecasts(sweep_ids)
            )
        elif any(sweep.is_active for sweep in sweeps):
            await self._refresh_scheduler_status(_UNCOMMITTED_SHOTS_AGE_S)
        await self._unconfirmed.load_index(self._host.state)
        row_lists = await self._snapshots.read_rows(sweep_ids, visit_row)
        return list(map(self._explain_rows, sweep_ids, row_lists))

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

    async def read_results(
        self, sweep_ids: Sequence[str], is_detailed: bool
    ) -> list[AsyncGenerator[bytes, None]]:
        """Return the pieces of each sweep's results document, all at one ledger position."""
        reader, documents = ResultReader(self._host, self._results, self._tasks, is_detailed), []
        for sweep, rows, explanations in await self._read_sweeps(sweep_ids, reader.retain_row):
            fields = {**build_sweep_results(sweep.sweep_id, sweep.name, sweep.swept_keys, [])}
            fields |= _describe_succession(sweep) | {"state": sweep.state}
            del fields["configurations"]
            results = reader.iterate_results(rows, explanations)
            documents.append(encode_document(fields, "configurations", results))
        return documents

    async def build_result(self, key: ConfigurationKey) -> bytes:
        """Return one configuration's detailed result."""
        reader = ResultReader(self._host, self._results, self._tasks, is_detailed=True)
        [(_, rows, explanations)] = await self._read_sweeps(
            [key.sweep_id], lambda row: reader.retain_row(row) if row.status.key == key else None
        )
        index = key.configuration_index
        [result] = [x async for x in reader.iterate_results([rows[index]], [explanations[index]])]
        return result
