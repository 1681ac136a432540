"""Forecasts from the ledger's measurements, which here follow a known law."""

import asyncio
import json
import math
from unittest.mock import Mock

import pytest
import stim
from msgspec.structs import replace

from qpunet.control.forecasts.costs import CostModel, measure_circuit_size, read_cost_inputs
from qpunet.control.forecasts.forecaster import FORECAST_DRY_RUN, GET_FORECASTS, DryRun, Forecaster
from qpunet.control.ledger.entries import SetPriority
from qpunet.control.ledger.model import ConfigurationKey
from qpunet.control.scheduler.ledger_feed import LedgerFeed
from qpunet.control.scheduler.scheduler import Scheduler
from tests.support.ledger_entries import (
    BATCH_SIZE,
    create_plan,
    create_result,
    create_sweep,
    get_key,
    wrap_results,
)
from tests.support.ledger_state import ledger  # noqa: F401

# ruff: noqa: F811

GENERATOR = "surface_code:rotated_memory_x"


def submit_sweep(ledger, name, distances, max_errors=None, measured_count=0):
    """A batch takes distance^3 seconds, and has 10 errors. A configuration has 1,000 batches."""
    sweep = create_sweep(name, shots=1000 * BATCH_SIZE, max_errors=max_errors)
    circuits = ({"generator": GENERATOR, "distance": d, "rounds": d} for d in distances)
    texts = (json.dumps({"circuit": circuit, "label": name}) for circuit in circuits)
    specs = [replace(sweep.configurations[0], configuration_json=text) for text in texts]
    ledger.apply(sweep := replace(sweep, configurations=specs))
    for index, distance in enumerate(distances[:measured_count]):
        ledger.apply(create_plan(key := get_key(sweep, index)))
        costs = {"qpu_cpu_ns": distance**3 * 10**9, "link_bytes": 10**15}
        result = replace(create_result(key, 0, errors=10), costs=costs)
        assert ledger.apply(wrap_results(key, {0: result})).status == "applied"
    return sweep.sweep_id


def call_forecaster(ledger, method, argument, core_count=1, update_count=3):
    scheduler, ledger.register = Scheduler(), Mock()
    scheduler.capacity = Mock(effective_core_count=core_count)
    feed = LedgerFeed(scheduler, ledger.state)
    while feed.update_next():
        pass

    async def request_forecasts():
        forecaster = Forecaster(ledger, lambda: scheduler)
        for _ in range(update_count):
            await forecaster.update_costs()
        return await dict(call.args for call in ledger.register.call_args_list)[method](argument)

    return asyncio.run(request_forecasts())


def get_forecasts(ledger, sweep_ids, **options):
    return call_forecaster(ledger, GET_FORECASTS, sweep_ids, **options)


@pytest.mark.parametrize(("max_errors", "batch_count"), [(None, 1000), (500, 50)])
def test_measured_configurations_give_the_exact_time_left(ledger, max_errors, batch_count):
    sweep_id = submit_sweep(ledger, "a", (3, 5, 15), max_errors, measured_count=3)
    expected_seconds = (batch_count - 1) * (3**3 + 5**3 + 15**3) / 4
    forecast = get_forecasts(ledger, [sweep_id], core_count=4)[sweep_id]
    assert forecast.start_seconds == 0
    assert forecast.finish_seconds == pytest.approx(
        expected_seconds, rel=0.1 if max_errors else 1e-3
    )


def test_a_waiting_sweep_gets_its_costs_from_an_earlier_one(ledger):
    first_id = submit_sweep(ledger, "a", (5, 9, 13, 17), measured_count=4)
    second_id = submit_sweep(ledger, "b", (7, 11, 15) * 100)
    first, second = map(get_forecasts(ledger, [first_id, second_id]).get, [first_id, second_id])
    assert second.start_seconds == pytest.approx(first.finish_seconds, rel=1e-3)
    ratio = (second.finish_seconds - second.start_seconds) / (10**5 * (7**3 + 11**3 + 15**3))
    assert 1 / 1.5 < ratio < 1.5


@pytest.mark.parametrize("exponent", [0.4, 0.7, 1.0])
def test_three_small_configurations_determine_the_growth_with_size(ledger, exponent):
    """A sweep's small configurations are measured first, but its large ones take the time."""
    sweep_id, model = submit_sweep(ledger, "a", (3, 5, 7, 15)), CostModel()
    keys = [ConfigurationKey(sweep_id, index) for index in range(4)]
    *small, large = (read_cost_inputs(ledger.state, k, ledger.state.get_spec(k), 0) for k in keys)
    for key, inputs in zip(keys, small, strict=False):
        model.record_shots(key, inputs, 1e-7 * inputs.size**exponent)
    for regression in model.regressions:
        regression.fit()
    assert model.predict_shot_seconds(large) == pytest.approx(1e-7 * large.size**exponent, rel=0.25)


def test_earlier_sweeps_count_before_the_first_periodic_update(ledger, monkeypatch):
    """That is the state after an election, and after submissions in quick succession."""
    monkeypatch.setattr("qpunet.control.forecasts.forecaster._MAX_REQUEST_S", math.inf)
    submit_sweep(ledger, "a", (15,), measured_count=1)
    second_id, earlier_seconds = submit_sweep(ledger, "b", (15,)), 999 * 15**3
    forecast = get_forecasts(ledger, [second_id], update_count=0)[second_id]
    assert forecast.start_seconds == pytest.approx(earlier_seconds, rel=1e-3)
    key = ConfigurationKey(second_id, 0)
    inputs = read_cost_inputs(ledger.state, key, ledger.state.get_spec(key), 0.0)
    dry_run = DryRun(ledger.state.sweeps[second_id].owner, -1, 1, 1000 * BATCH_SIZE, 0.0, [inputs])
    _, forecast = call_forecaster(ledger, FORECAST_DRY_RUN, dry_run, update_count=0)
    assert forecast.start_seconds > earlier_seconds


def test_only_unplanned_configurations_of_earlier_sweeps_precede_a_sweep(ledger):
    sweep_ids = [
        submit_sweep(ledger, "a", (3,) * 5, measured_count=2),
        submit_sweep(ledger, "b", (3,) * 2),
        submit_sweep(ledger, "c", (3,) * 4),
    ]
    ledger.apply(SetPriority(sweep_ids[2], 1))
    forecasts = get_forecasts(ledger, sweep_ids)
    assert [forecasts[sweep_id].preceding_count for sweep_id in sweep_ids] == [4, 7, 0]


def test_there_is_no_forecast_without_a_computing_machine(ledger):
    assert not get_forecasts(ledger, [submit_sweep(ledger, "a", (3,))], core_count=0)


@pytest.mark.parametrize(("distance", "rounds"), [(5, 5), (11, 300)])
def test_a_files_size_is_that_of_the_generated_circuit(distance, rounds):
    circuit = stim.Circuit.generated(
        GENERATOR, distance=distance, rounds=rounds, after_clifford_depolarization=0.001
    )
    for text in (circuit, circuit.flattened()):
        assert measure_circuit_size(str(text).encode()) == pytest.approx(
            distance**2 * rounds, rel=0.3
        )
