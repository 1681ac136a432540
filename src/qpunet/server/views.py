"""Turns the ledger's state into replies, quickly enough for the agent's event loop."""

import asyncio
import contextlib
import math
import time
import weakref
from collections.abc import Sequence

import cachetools
import msgspec

from qpunet.cluster.control.host import LedgerHost
from qpunet.cluster.dispatcher import GET_SCHEDULER_STATUS, Empty
from qpunet.cluster.leases import SchedulerStatus
from qpunet.ledger.errors import UnavailableError
from qpunet.ledger.model import ConfigurationKey, ConfigurationStatus, Sweep
from qpunet.ledger.state import LedgerState
from qpunet.server.queue_positions import explain_queue
from qpunet.server.snapshots import ConfigurationRow, SnapshotReader, iterate_cooperatively
from qpunet.spec.configuration import Configuration
from qpunet.spec.results import (
    CommittedTotals,
    Document,
    build_configuration_result,
    build_sweep_results,
)
from qpunet.spec.states import get_sweep_state

_RESULT_CACHE_BYTES = 256 << 20
_SCHEDULER_STATUS_AGE_S = 0.25
_SCHEDULER_STATUS_TIMEOUT_S = 0.1
_MIN_POLL_S = 0.05
"""A long poll on a running sweep lasts at least this long, however often batches commit."""

_MIN_POLL_S_PER_CONFIGURATION = 1e-4


def summarize_sweep(sweep: Sweep) -> Document:
    """Return the fields of a `SweepSummary`."""
    return {
        "sweep_id": sweep.sweep_id,
        "name": sweep.name,
        "user": sweep.owner,
        "submitted_at": sweep.submitted_at,
        "state": get_sweep_state(sweep.state_counts),
        "configuration_count": sweep.configuration_count,
        "state_counts": sweep.state_counts,
        "requested_shots": sweep.requested_shots,
        "committed_shots": sweep.committed_shots,
    }


def _read_totals(state: LedgerState, status: ConfigurationStatus) -> CommittedTotals:
    if not status.committed_shots:
        return CommittedTotals()
    sums, digest = state.get_totals(status.key), state.get_outcome_digest(status.key)
    return CommittedTotals(sums.tally, sums.link_statistics, sums.costs, sums.batch_count, digest)


def _encode_result(
    state: LedgerState, status: ConfigurationStatus, totals: CommittedTotals, is_detailed: bool
) -> bytes:
    """Encode a result without `reason`, which changes while a configuration is queued."""
    plan = state.get_plan(status.key) if status.batch_size else None
    summary = msgspec.json.decode(plan.summary_json) if plan else {}
    result = build_configuration_result(
        status.key.configuration_index,
        Configuration.model_validate_json(state.get_spec(status.key).configuration_json),
        status.state,
        decoder=summary.pop("decoder", None),
        plan=summary,
        totals=totals,
        is_detailed=is_detailed,
    )
    del result["reason"]
    return msgspec.json.encode(result)


class SweepViews:
    """Builds replies from one host's replica. Each reflects a single ledger position."""

    def __init__(self, host: LedgerHost) -> None:
        self._host = host
        self._snapshots = SnapshotReader(host)
        self._results = cachetools.LRUCache[tuple[ConfigurationKey, bool], tuple[int, bytes]](
            _RESULT_CACHE_BYTES, getsizeof=lambda entry: len(entry[1])
        )
        self._changes = weakref.WeakValueDictionary[str, asyncio.Event]()
        self._scheduler_status = SchedulerStatus()
        self._scheduler_status_time = -math.inf
        host.subscribe(self._notify_watchers)

    async def get_scheduler_status(self) -> SchedulerStatus:
        """Return a recent status from the leader, or the last one if the leader is slow."""
        if time.monotonic() > self._scheduler_status_time + _SCHEDULER_STATUS_AGE_S:
            self._scheduler_status_time = time.monotonic()
            await self.fetch_scheduler_status(_SCHEDULER_STATUS_TIMEOUT_S)
        return self._scheduler_status

    async def fetch_scheduler_status(self, timeout: float) -> SchedulerStatus:
        """Return the leader's current status, or the last one after `timeout` seconds."""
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
        await self._host.synchronize()

    def _notify_watchers(self, keys: set[ConfigurationKey] | None) -> None:
        for sweep_id in list(self._changes) if keys is None else {key.sweep_id for key in keys}:
            if event := self._changes.pop(sweep_id, None):
                event.set()

    async def _read_sweep(
        self, sweep_id: str
    ) -> tuple[Sweep, list[ConfigurationRow], list[Document]]:
        """Return a sweep, its rows, and the `reason` and `queue_position` of each."""
        if "queued" in self._host.state.sweeps[sweep_id].state_counts:
            await self.get_scheduler_status()
        rows = await self._snapshots.read_rows(sweep_id)
        sweeps, statuses = self._host.state.sweeps.rows, [row.status for row in rows]
        sweep, queue = sweeps[sweep_id], {}
        if "queued" in sweep.state_counts:
            compiling = self._scheduler_status.compiling
            queue = explain_queue(sweep, statuses, sweeps.values(), compiling)
        pairs = (queue.get(i, (None, status.reason)) for i, status in enumerate(statuses))
        return sweep, rows, [{"reason": r, "queue_position": p} for p, r in pairs]

    async def build_progress(self, sweep_id: str) -> Document:
        """Return the fields of a `SweepProgress`."""
        sweep, rows, explanations = await self._read_sweep(sweep_id)
        configurations = [
            {
                "index": index,
                "state": status.state,
                **explanations[index],
                "requested_shots": status.requested_shots,
                "committed_shots": status.committed_shots,
                "errors": error_count,
            }
            for index, (status, error_count) in enumerate(rows)
        ]
        progress = {"revision": str(sweep.revision), "configurations": configurations}
        return summarize_sweep(sweep) | progress

    async def build_results(self, sweep_id: str, is_detailed: bool) -> Document:
        """Return the results document."""
        sweep, rows, explanations = await self._read_sweep(sweep_id)
        states = [{"state": state} for state in sweep.state_counts]
        document = build_sweep_results(sweep_id, sweep.name, sweep.swept_keys, states)
        results = await self._encode_results(rows, explanations, is_detailed)
        return document | {"configurations": results}

    async def build_result(self, key: ConfigurationKey) -> msgspec.Raw:
        """Return one configuration's detailed result."""
        _, rows, explanations = await self._read_sweep(key.sweep_id)
        index = key.configuration_index
        return (await self._encode_results([rows[index]], [explanations[index]], True))[0]

    async def _encode_results(
        self, rows: Sequence[ConfigurationRow], explanations: Sequence[Document], is_detailed: bool
    ) -> list[msgspec.Raw]:
        """Only a running configuration's totals can change, so only they are read up front."""
        state = self._host.state
        cached = [self._results.get((row.status.key, is_detailed), (None, b"")) for row in rows]
        running_totals = {
            status.key: _read_totals(state, status)
            for (status, _), (revision, _) in zip(rows, cached, strict=True)
            if status.state == "running" and revision != status.revision
        }
        results = []
        async for index, (status, _) in iterate_cooperatively(enumerate(rows)):
            revision, encoded = cached[index]
            if revision != status.revision:
                totals = running_totals.get(status.key) or _read_totals(state, status)
                encoded = _encode_result(state, status, totals, is_detailed)
                self._results[status.key, is_detailed] = status.revision, encoded
            explanation = msgspec.json.encode(explanations[index])
            results.append(msgspec.Raw(b",".join([memoryview(encoded)[:-1], explanation[1:]])))
        return results
