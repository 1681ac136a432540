"""The recent speed of sweeps, and this host's copy of the leader's forecasts."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Iterable, MutableMapping
from typing import NamedTuple

import cachetools

from qpunet.control.forecasts.forecaster import GET_FORECASTS, Forecast
from qpunet.control.ledger.model import ConfigurationKey, StoredSweep
from qpunet.control.replication.host import LedgerHost
from qpunet.spec.aliases import Document
from qpunet.support.errors import UnavailableError

_WINDOW_S, _SAMPLE_COUNT, _MIN_DURATION_S = 60.0, 6, 1.0
_MAX_SWEEP_COUNT, _MAX_REQUEST_COUNT = 1 << 14, 64
_FRESH_AGE_S, _RECENT_AGE_S, _MAX_AGE_S = 0.25, 5.0, 30.0
_RECENT_WAIT_S, _MAX_WAIT_S = 0.025, 0.15
"""How long a read waits for the leader, with and without a recent forecast to show instead."""


class _Entry(NamedTuple):
    forecast: Forecast
    priority: int
    received_at: float


def describe_forecast(forecast: Forecast | None) -> Document:
    """Return the fields of `models.ExpectedTimes`."""
    now = time.time()
    return {
        "seconds_until_start": forecast.start_seconds if forecast else None,
        "remaining_seconds": forecast.finish_seconds if forecast else None,
        "expected_start_at": now + forecast.start_seconds if forecast else None,
        "expected_finish_at": now + forecast.finish_seconds if forecast else None,
    }


class SweepForecasts:
    """Adds the figures of a `SweepSummary` that the ledger does not have."""

    def __init__(self, host: LedgerHost) -> None:
        self._host = host
        self._entries: MutableMapping[str, _Entry] = cachetools.TTLCache(
            _MAX_SWEEP_COUNT, _MAX_AGE_S
        )
        self._shot_counts: MutableMapping[str, deque[tuple[float, int]]] = cachetools.TTLCache(
            _MAX_SWEEP_COUNT, _WINDOW_S
        )
        self._requests: set[asyncio.Task[None]] = set()
        host.subscribe(self._record_shot_counts)

    async def refresh(self, sweep_ids: Iterable[str]) -> None:
        """Ask the leader about the active sweeps, but wait only briefly for its reply."""
        now, ages = time.monotonic(), {}
        for sweep in filter(None, map(self._host.state.sweeps.active.get, sweep_ids)):
            entry = self._entries.get(sweep.sweep_id)
            age_s = (
                now - entry.received_at
                if entry and entry.priority == sweep.priority
                else _MAX_AGE_S
            )
            if age_s > _FRESH_AGE_S:
                ages[sweep.sweep_id, sweep.priority] = age_s
        if ages and len(self._requests) < _MAX_REQUEST_COUNT:
            self._requests.add(
                request := asyncio.create_task(self._request_forecasts(dict(ages.keys())))
            )
            request.add_done_callback(self._requests.remove)
            is_recent = max(ages.values()) < _RECENT_AGE_S
            await asyncio.wait([request], timeout=_RECENT_WAIT_S if is_recent else _MAX_WAIT_S)

    async def _request_forecasts(self, priorities: dict[str, int]) -> None:
        with contextlib.suppress(UnavailableError):
            forecasts = await self._host.call_leader(GET_FORECASTS, list(priorities))
            for sweep_id, forecast in forecasts.items():
                self._entries[sweep_id] = _Entry(forecast, priorities[sweep_id], time.monotonic())

    def get_preceding_count(self, sweep_id: str) -> int:
        """Return `Forecast.preceding_count`, or 0 if it is unknown."""
        return entry.forecast.preceding_count if (entry := self._entries.get(sweep_id)) else 0

    def summarize_sweep(self, sweep: StoredSweep) -> Document:
        """Return `shots_per_second`, and the forecast as of the last `refresh`."""
        now, forecast, rate = time.monotonic(), None, None
        if sweep.is_active and (entry := self._entries.get(sweep.sweep_id)):
            forecast = entry.forecast.advance(now - entry.received_at)
        if sweep.is_sampling and (samples := self._shot_counts.get(sweep.sweep_id)):
            start_time, start_count = next(
                (x for x in samples if x[0] > now - _WINDOW_S), samples[-1]
            )
            if now - start_time >= _MIN_DURATION_S:
                rate = (sweep.committed_shots - sweep.reused_shots - start_count) / (
                    now - start_time
                )
        return {"shots_per_second": rate or None} | describe_forecast(forecast)

    def _record_shot_counts(self, keys: set[ConfigurationKey] | None) -> None:
        now, sweep_ids = time.monotonic(), {key.sweep_id for key in keys or ()}
        for sweep in filter(None, map(self._host.state.sweeps.active.get, sweep_ids)):
            samples = self._shot_counts.get(sweep.sweep_id) or deque(maxlen=_SAMPLE_COUNT)
            is_due = not samples or now - samples[-1][0] >= _WINDOW_S / _SAMPLE_COUNT
            if is_due and "running" in sweep.state_counts:
                samples.append((now, sweep.committed_shots - sweep.reused_shots))
                self._shot_counts[sweep.sweep_id] = samples
