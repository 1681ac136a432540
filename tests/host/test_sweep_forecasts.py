"""A sweep's speed and forecast on a virtual clock. Neither may outlast its evidence."""

import asyncio
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock

import cachetools
import pytest

from qpunet.control.forecasts.forecaster import Forecast
from qpunet.host.server import sweep_forecasts
from qpunet.support.errors import UnavailableError
from tests.support.ledger_entries import (
    BATCH_SIZE,
    create_batch,
    create_plan,
    create_sweep,
    get_key,
)
from tests.support.ledger_state import ledger  # noqa: F401

# ruff: noqa: F811


@pytest.fixture
def view(ledger, monkeypatch):
    """A running sweep. `advance_time` commits a number of batches in each second."""
    clock, subscribers, batch_indices = SimpleNamespace(now=0.0), [], iter(range(10_000))
    time = SimpleNamespace(monotonic=lambda: clock.now, time=lambda: clock.now)
    monkeypatch.setattr(sweep_forecasts, "time", time)
    create_cache = partial(cachetools.TTLCache, timer=time.monotonic)
    monkeypatch.setattr(sweep_forecasts, "cachetools", SimpleNamespace(TTLCache=create_cache))
    ledger.apply(sweep := create_sweep("a", shots=10_000 * BATCH_SIZE))
    ledger.apply(create_plan(key := get_key(sweep)))
    call_leader = AsyncMock(return_value={key.sweep_id: Forecast(0, 1000, 0)})
    host = SimpleNamespace(
        state=ledger.state, subscribe=subscribers.append, call_leader=call_leader
    )
    forecasts = sweep_forecasts.SweepForecasts(host)

    def advance_time(seconds, batch_count):
        for _ in range(seconds):
            clock.now += 1
            for _ in range(batch_count):
                ledger.apply(create_batch(key, next(batch_indices)))
                subscribers[0]({key})
        asyncio.run(forecasts.refresh([key.sweep_id]))
        return forecasts.summarize_sweep(ledger.state.sweeps[key.sweep_id])

    monkeypatch.setattr(sweep_forecasts, "_MAX_WAIT_S", None)
    monkeypatch.setattr(sweep_forecasts, "_RECENT_WAIT_S", None)
    return SimpleNamespace(advance_time=advance_time, call_leader=call_leader)


def test_a_sweep_that_has_waited_for_a_minute_has_no_speed(view):
    assert view.advance_time(20, batch_count=1)["shots_per_second"] == BATCH_SIZE
    assert view.advance_time(61, batch_count=0)["shots_per_second"] is None


def test_an_earlier_speed_does_not_distort_the_current_one(view):
    view.advance_time(30, batch_count=10)
    assert view.advance_time(61, batch_count=1)["shots_per_second"] == BATCH_SIZE


def test_a_forecast_that_no_leader_renews_is_withdrawn(view):
    assert view.advance_time(1, batch_count=1)["remaining_seconds"] == 1000
    view.call_leader.side_effect = UnavailableError
    assert view.advance_time(10, batch_count=0)["remaining_seconds"] == 990
    assert view.advance_time(21, batch_count=0)["remaining_seconds"] is None
