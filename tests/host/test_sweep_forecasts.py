import json

import pytest
from msgspec.structs import replace

from qpunet.host.server.sweep_forecasts import SweepForecast
from tests.support.ledger_entries import (
    BATCH_SIZE,
    create_plan,
    create_result,
    create_sweep,
    get_key,
    wrap_results,
)
from tests.support.ledger_state import ledger  # noqa: F401

DISTANCES = (3, 5, 15)


@pytest.mark.parametrize(("max_errors", "planned_count"), [(None, 1), (None, 3), (5, 3)])
def test_time_left_follows_the_cost_of_the_remaining_shots(ledger, max_errors, planned_count):  # noqa: F811
    """One core samples. A batch takes distance^3 seconds, twice the prediction, and has 1 error."""
    sweep = create_sweep("a", shots=10 * BATCH_SIZE, max_errors=max_errors)
    texts = (json.dumps({"circuit": {"distance": distance}}) for distance in DISTANCES)
    specs = [replace(sweep.configurations[0], configuration_json=text) for text in texts]
    ledger.apply(sweep := replace(sweep, configurations=specs))
    forecast, now = SweepForecast(ledger.state, ledger.state.sweeps[sweep.sweep_id]), 0
    for index, distance in enumerate(DISTANCES[:planned_count]):
        entry = create_plan(get_key(sweep, index))
        summary = json.dumps({"cpu_s_per_shot": {"sampling": distance**3 / BATCH_SIZE / 2}})
        ledger.apply(replace(entry, plan=replace(entry.plan, summary_json=summary)))
        forecast.record_change(ledger.state, entry.key, now)
    for index, distance in enumerate(DISTANCES[: 3 if max_errors else 1]):
        key, now = get_key(sweep, index), now + distance**3
        costs = {"qpu_cpu_ns": distance**3 * 10**9, "link_bytes": 10**12}
        ledger.apply(wrap_results(key, {0: replace(create_result(key, 0), costs=costs)}))
        forecast.record_change(ledger.state, key, now)
    _, seconds = forecast.summarize_speed(ledger.state.sweeps[sweep.sweep_id], now)
    assert seconds == pytest.approx((max_errors or 10) * sum(d**3 for d in DISTANCES) - now)


@pytest.mark.parametrize(
    ("max_errors", "now", "expected"),
    [(None, 10, (True, True)), (5, 10, (True, False)), (None, 80, (False, False))],
)
def test_unknown_speed_and_time_left_are_not_given(ledger, max_errors, now, expected):  # noqa: F811
    """`max_errors` may end the queued configuration after one batch. A sweep may also wait."""
    sweep = create_sweep("a", shots=10**6 * BATCH_SIZE, max_errors=max_errors)
    ledger.apply(sweep := replace(sweep, configurations=[sweep.configurations[0]] * 2))
    forecast = SweepForecast(ledger.state, ledger.state.sweeps[sweep.sweep_id])
    plan, result = create_plan(get_key(sweep, 0)), create_result(None, 0)
    summary = json.dumps({"cpu_s_per_shot": {"sampling": 1}})
    ledger.apply(replace(plan, plan=replace(plan.plan, summary_json=summary)))
    forecast.record_change(ledger.state, plan.key, 0)
    ledger.apply(wrap_results(plan.key, {0: replace(result, costs={"qpu_cpu_ns": 10**9})}))
    forecast.record_change(ledger.state, plan.key, 1)
    figures = forecast.summarize_speed(ledger.state.sweeps[sweep.sweep_id], now)
    assert tuple(figure is not None for figure in figures) == expected
