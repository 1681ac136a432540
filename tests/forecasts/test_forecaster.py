"""Forecasts from the ledger's measurements, which here follow a known law."""

import asyncio
import json
import math
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
import stim
from msgspec.structs import replace

from qpunet.control.forecasts.circuit_profiles import build_file_profile
from qpunet.control.forecasts.costs import CostModel, read_cost_inputs
from qpunet.control.forecasts.forecaster import (
    FORECAST_DRY_RUN,
    GET_FORECASTS,
    DryRun,
    Forecast,
    Forecaster,
)
from qpunet.control.ledger.entries import SetPriority
from qpunet.control.ledger.model import ConfigurationKey
from qpunet.control.scheduler.ledger_feed import LedgerFeed
from qpunet.control.scheduler.machines import Machine
from qpunet.control.scheduler.scheduler import Scheduler
from qpunet.control.scheduler.work import WorkTraits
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


def submit_sweep(ledger, name, distances, max_errors=None, measured_count=0, owner="alice"):
    """A batch takes distance^3 seconds, and has 10 errors. A configuration has 1,000 batches."""
    sweep = create_sweep(name, shots=1000 * BATCH_SIZE, max_errors=max_errors)
    circuits = ({"generator": GENERATOR, "distance": d, "rounds": d} for d in distances)
    texts = (json.dumps({"circuit": circuit, "label": name}) for circuit in circuits)
    specs = [replace(sweep.configurations[0], configuration_json=text) for text in texts]
    ledger.apply(sweep := replace(sweep, owner=owner, configurations=specs))
    for index, distance in enumerate(distances[:measured_count]):
        ledger.apply(create_plan(key := get_key(sweep, index)))
        costs = {"qpu_cpu_ns": distance**3 * 10**9, "link_bytes": 10**15}
        result = replace(create_result(key, 0, errors=10), costs=costs)
        assert ledger.apply(wrap_results(key, {0: result})).status == "applied"
    return sweep.sweep_id


def create_scheduler(ledger, core_count=1):
    scheduler = Scheduler()
    scheduler.capacity = Mock(effective_core_count=core_count)
    feed = LedgerFeed(scheduler, ledger.state)
    while feed.update_next():
        pass
    return scheduler


def call_forecaster(ledger, method, argument, core_count=1, update_count=3, scheduler=None):
    scheduler, ledger.register = scheduler or create_scheduler(ledger, core_count), Mock()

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
    *small, large = (
        read_cost_inputs(ledger.state, k, ledger.state.get_spec(k), None) for k in keys
    )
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
    inputs = read_cost_inputs(ledger.state, key, ledger.state.get_spec(key), None)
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
        assert build_file_profile(str(text).encode()).size == pytest.approx(
            distance**2 * rounds, rel=0.3
        )


def test_held_batches_are_not_computed_again(ledger):
    sweep_id = submit_sweep(ledger, "a", (3,), measured_count=1)
    scheduler = create_scheduler(ledger)
    work = scheduler.queue.works[sweep_id, 0]
    work.claim_batches(tuple(range(1, 900)))
    work.held_counts = {"worker": 899}
    forecast = get_forecasts(ledger, [sweep_id], scheduler=scheduler)[sweep_id]
    assert forecast.finish_seconds == pytest.approx(100 * 3**3, rel=1e-3)


def test_a_measurement_counts_before_its_batch_commits(ledger):
    sweep_id = submit_sweep(ledger, "a", (3, 3))
    ledger.apply(create_plan(key := ConfigurationKey(sweep_id, 0)))
    scheduler = create_scheduler(ledger)
    work = scheduler.queue.works[key]
    work.is_measured, work.batch_seconds, work.link_seconds = True, 0.01, 0.0
    forecast = get_forecasts(ledger, [sweep_id], scheduler=scheduler)[sweep_id]
    assert forecast.finish_seconds == pytest.approx(2 * 1000 * 0.01, rel=0.2)


def test_a_dry_run_includes_the_audit_of_each_plan(ledger, monkeypatch):
    key = ConfigurationKey(submit_sweep(ledger, "a", (9,)), 0)
    inputs = read_cost_inputs(ledger.state, key, ledger.state.get_spec(key), None)
    dry_run = DryRun("grace", 0, 20, 20, 1.0, [replace(inputs, requested_shots=1)])
    alone_s, _ = call_forecaster(ledger, FORECAST_DRY_RUN, dry_run)
    monkeypatch.setattr(Scheduler, "has_auditor", True)
    audited_s, _ = call_forecaster(ledger, FORECAST_DRY_RUN, dry_run)
    assert audited_s == pytest.approx(2 * alone_s, rel=0.01)


def test_files_without_a_plan_get_the_decoder_that_auto_selected_for_another(ledger):
    """Nothing in the text shows that `auto` selects `bp-ensemble`."""
    text = stim.Circuit.generated(
        "color_code:memory_xyz", distance=7, rounds=7, after_clifford_depolarization=0.003
    )
    ledger.get_blob, seconds = AsyncMock(return_value=str(text).encode()), {}
    for decoder in ("auto", "bp-ensemble"):
        sweep = create_sweep(decoder, shots=10**8, configuration_count=9, circuit=b"text")
        settings = json.dumps({"circuit": {}, "decoder": decoder})
        specs = [replace(spec, configuration_json=settings) for spec in sweep.configurations]
        ledger.apply(sweep := replace(sweep, configurations=specs))
        entry = create_plan(get_key(sweep))
        plan = replace(entry.plan, summary_json='{"decoder": "bp-ensemble"}')
        ledger.apply(replace(entry, plan=plan))
        forecast = get_forecasts(ledger, [sweep.sweep_id])[sweep.sweep_id]
        seconds[decoder] = forecast.finish_seconds - forecast.start_seconds
    assert seconds["auto"] == pytest.approx(seconds["bp-ensemble"], rel=0.05)


@pytest.mark.parametrize("has_progress", [False, True])
def test_a_stalled_sweep_is_not_about_to_end(ledger, monkeypatch, has_progress):
    """That happens to small sweeps while the survivors of a mass loss only audit."""
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now, thread_time=lambda: 0.0)
    monkeypatch.setattr("qpunet.control.forecasts.forecaster.time", clock)
    sweep_id = submit_sweep(ledger, "a", (3,))
    scheduler, ledger.register = create_scheduler(ledger, core_count=8), Mock()

    async def request_forecast():
        forecaster = Forecaster(ledger, lambda: scheduler)
        for clock.now in range(101):
            scheduler.queue.sweeps[sweep_id].cpu_seconds += 0.01 * has_progress
            await forecaster.update_costs()
        handlers = dict(call.args for call in ledger.register.call_args_list)
        return (await handlers[GET_FORECASTS]([sweep_id]))[sweep_id]

    seconds = asyncio.run(request_forecast()).finish_seconds
    assert seconds < 5 if has_progress else seconds >= 100


def test_an_overdue_forecast_grows_while_the_leader_sends_no_other():
    assert Forecast(0, 3, 0).advance(1).finish_seconds == 2
    assert Forecast(0, 3, 0).advance(28).finish_seconds == 25


@pytest.mark.parametrize(("shot_count", "is_delayed"), [(1, False), (1000 * BATCH_SIZE, True)])
def test_an_idle_users_debt_delays_only_a_large_dry_run(ledger, shot_count, is_delayed):
    key = ConfigurationKey(submit_sweep(ledger, "a", (15, 3), measured_count=2), 1)
    inputs = read_cost_inputs(ledger.state, key, ledger.state.get_spec(key), None)
    inputs = replace(inputs, requested_shots=shot_count)
    scheduler, debt_seconds = create_scheduler(ledger), 50_000
    scheduler.queue.add_sweep("ended", "grace", 0)
    work = scheduler.queue.add_work(ConfigurationKey("ended", 0), 1, "sample", WorkTraits())
    scheduler.queue.charge(work.sweep, debt_seconds)
    scheduler.queue.remove_work(work)
    debtor, newcomer = (
        call_forecaster(
            ledger, FORECAST_DRY_RUN, DryRun(x, 0, 1, shot_count, 0, [inputs]), scheduler=scheduler
        )[1].finish_seconds
        for x in ("grace", "ada")
    )
    assert debtor - newcomer == pytest.approx(is_delayed * debt_seconds, abs=1)


@pytest.mark.parametrize("is_reserved", [False, True])
def test_a_machine_finishes_its_serial_family_whatever_the_users_share(ledger, is_reserved):
    sweep_id = submit_sweep(ledger, "a", (3,), measured_count=1)
    for user in "bcd":
        submit_sweep(ledger, user, (3,), measured_count=1, owner=user)
    scheduler, machine = create_scheduler(ledger, core_count=4), Machine("m", False, 4, 0, None)
    machine.attach_work(work := scheduler.queue.works[sweep_id, 0], 1)
    machine.serial_family = work.family if is_reserved else None
    forecast = get_forecasts(ledger, [sweep_id], scheduler=scheduler)[sweep_id]
    core_count = 4 if is_reserved else 1
    assert forecast.finish_seconds == pytest.approx(999 * 3**3 / core_count, rel=1e-3)


def test_a_serial_family_of_a_later_sweep_waits_for_the_earlier_one(ledger):
    sweep_ids = [submit_sweep(ledger, name, (3,), measured_count=1) for name in "ab"]
    scheduler, machine = create_scheduler(ledger, core_count=4), Machine("m", False, 4, 0, None)
    machine.attach_work(work := scheduler.queue.works[sweep_ids[1], 0], 1)
    machine.serial_family = work.family
    forecast = get_forecasts(ledger, sweep_ids, scheduler=scheduler)[sweep_ids[1]]
    assert forecast.start_seconds == pytest.approx(999 * 3**3 / 4, rel=1e-3)


def test_a_family_pays_for_one_timeline(ledger):
    sweep_id = submit_sweep(ledger, "a", (3,) * 4)
    for index in range(4):
        ledger.apply(create_plan(ConfigurationKey(sweep_id, index)))
    scheduler = create_scheduler(ledger)
    first, *others = scheduler.queue.works.values()
    for work in others:
        scheduler.queue.move_work(work, first.family)
    for work in first.family.works:
        work.is_measured, work.batch_seconds, work.link_seconds, work.timeline = True, 5, 4, "same"
    forecast = get_forecasts(ledger, [sweep_id], scheduler=scheduler)[sweep_id]
    assert forecast.finish_seconds == pytest.approx(1000 * (4 + 4 * 1), rel=1e-3)
