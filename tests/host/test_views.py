"""Replies about results that are disputed, superseded or held, or that change during the read."""

import asyncio
from types import SimpleNamespace
from unittest.mock import DEFAULT, AsyncMock, Mock

import msgspec
import pytest

from qpunet.control.forecasts.forecaster import GET_FORECASTS
from qpunet.control.ledger.entries import (
    CancelSweep,
    DeleteSweep,
    DiscardPlan,
    DisputeBatch,
    EndRepetition,
    PurgeSweeps,
    SupersedePlan,
    SuspectWorker,
)
from qpunet.control.ledger.model import UnauditedResults
from qpunet.control.ledger.sweep_catalog import SweepFilter
from qpunet.control.scheduler.status import SchedulerStatus
from qpunet.host.server import (
    encoded_results,
    models,
    result_sources,
    snapshots,
    sweep_routes,
    views,
)
from qpunet.spec.states import SupersessionCause
from tests.support.ledger_entries import create_batch, create_plan
from tests.support.ledger_state import ledger  # noqa: F401

# ruff: noqa: F811


def summarize_result(index, settings, state, *, engine_version, totals, **options):
    return {"reason": None, "values": [state, engine_version, totals.tally.errors]}


@pytest.fixture(autouse=True)
def prepare_host(ledger, monkeypatch):
    ledger.subscribe, ledger.call_leader = Mock(), AsyncMock(return_value=SchedulerStatus())
    ledger.call_leader.side_effect = lambda method, *_, **__: (
        {} if method is GET_FORECASTS else DEFAULT
    )
    monkeypatch.setattr(result_sources, "build_configuration_result", summarize_result)


def replace_plan_during_read(monkeypatch, module, ledger, key):
    """At the first await of `module`, discard the plan and complete 3 batches of another one."""
    entries = [DiscardPlan(key)]

    async def iterate_after_replacement(items):
        if entries:
            ledger.apply(entries.pop())
            plan = msgspec.structs.replace(create_plan(key).plan, engine_version=2)
            ledger.apply(msgspec.structs.replace(create_plan(key), plan=plan))
            for index in range(3):
                batch = create_batch(key, index, errors=7)
                ledger.apply(msgspec.structs.replace(batch, discard_count=1))
            for call in ledger.subscribe.call_args_list:
                call.args[0](ledger.state.changed_keys)
        for item in items:
            yield item

    monkeypatch.setattr(module, "iterate_cooperatively", iterate_after_replacement)


def read_documents(sweep_views, sweep_ids):
    async def read_pieces():
        documents = await sweep_views.read_results(sweep_ids, False)
        return [b"".join([piece async for piece in pieces]) for pieces in documents]

    return list(map(msgspec.json.decode, asyncio.run(read_pieces())))


def read_results(ledger, sweep_id):
    return read_documents(views.SweepViews(ledger, None), [sweep_id])[0]


def read_progress(ledger, sweep_id):
    progress = asyncio.run(views.SweepViews(ledger, None).build_progress(sweep_id))
    assert models.SweepProgress.model_validate(progress).model_dump() == progress
    return progress


@pytest.mark.parametrize(
    ("module", "expected"),
    [(snapshots, ["completed", 2, 21]), (encoded_results, ["running", 1, 0])],
)
def test_a_result_never_mixes_two_plans(ledger, monkeypatch, module, expected):
    key = ledger.start_configuration(shots=300)
    replace_plan_during_read(monkeypatch, module, ledger, key)
    [result] = read_results(ledger, key.sweep_id)["configurations"]
    assert result["values"] == expected
    assert ledger.state.get_status(key).state == "completed"


def test_a_batch_list_never_mixes_two_plans(ledger, monkeypatch):
    key = ledger.start_configuration(shots=300)
    replace_plan_during_read(monkeypatch, sweep_routes, ledger, key)
    agent = SimpleNamespace(host=ledger)
    response = asyncio.run(sweep_routes.list_batches(agent, ledger.state.get_status(key)))
    batches = msgspec.json.decode(response.body)["batches"]
    assert {x["batch"]: x["digest"] for x in batches} == ledger.state.get_batch_digests(key)
    assert len(batches) == 3


def test_a_disputed_result_keeps_its_state_and_counts(ledger):
    key = ledger.start_configuration(shots=100)
    ledger.apply(create_batch(key, 0, errors=7))
    assert not read_results(ledger, key.sweep_id)["configurations"][0]["disputed"]
    ledger.apply(DisputeBatch(key, 0, "other"))
    [result] = read_results(ledger, key.sweep_id)["configurations"]
    assert (result["disputed"], result["values"]) == (True, ["completed", 1, 7])
    progress = read_progress(ledger, key.sweep_id)
    assert (progress["disputed_count"], progress["configurations"][0]["disputed"]) == (1, True)


def test_a_suspect_workers_result_is_flagged_until_its_repetition(ledger):
    key = ledger.start_configuration(shots=100)
    results = UnauditedResults("a", key, 0, {0: ("digest", "")})
    ledger.apply(msgspec.structs.replace(create_batch(key, 0), unaudited=results))
    for entry, is_flagged in ((SuspectWorker("a"), True), (EndRepetition("a", 0, ()), False)):
        ledger.apply(entry)
        for read_sweep in (read_results, read_progress):
            [row] = read_sweep(ledger, key.sweep_id)["configurations"]
            assert row.get("unconfirmed", False) == bool(row["reason"]) == is_flagged


def test_a_superseded_sweep_and_its_successor_name_each_other(ledger):
    key = ledger.start_configuration(shots=300)
    ledger.apply(create_batch(key, 0))
    ledger.apply(SupersedePlan(key, SupersessionCause.PLAN_UNUSABLE, 0))
    for read_sweep in (read_results, read_progress):
        sweep = read_sweep(ledger, key.sweep_id)
        [successor_id], [row] = sweep["successor_ids"], sweep["configurations"]
        assert sweep["state"] == "superseded"
        assert row["successor"] == {"sweep_id": successor_id, "index": 0}
        assert read_sweep(ledger, successor_id)["predecessor_id"] == key.sweep_id


@pytest.mark.parametrize(("batch_count", "expected_shots"), [(0, 200), (2, 100), (3, 0)])
def test_held_shots_are_part_of_no_other_figure(ledger, batch_count, expected_shots):
    key = ledger.start_configuration(shots=300)
    ledger.call_leader.return_value = SchedulerStatus(held_shots={key: 200})
    for index in range(batch_count):
        ledger.apply(create_batch(key, index))
    sweep_views = views.SweepViews(ledger, None)
    asyncio.run(sweep_views.fetch_scheduler_status(1))
    progress = asyncio.run(sweep_views.build_progress(key.sweep_id))
    for part in (progress, *progress["configurations"]):
        assert (part["held_shots"], part["committed_shots"]) == (expected_shots, 100 * batch_count)


def test_a_repeated_read_of_a_running_sweep_loads_no_totals(ledger, monkeypatch):
    key, sweep_views = ledger.start_configuration(), views.SweepViews(ledger, None)
    for index in range(2):
        ledger.apply(create_batch(key, index, errors=7))
        for call in ledger.subscribe.call_args_list:
            call.args[0](ledger.state.changed_keys)
        read_documents(sweep_views, [key.sweep_id])
        with monkeypatch.context() as patch:
            patch.setattr(ledger.state, "get_packed_totals", None)
            [results] = read_documents(sweep_views, [key.sweep_id])
            progress = asyncio.run(sweep_views.build_progress(key.sweep_id))
        error_count = 7 * (index + 1)
        assert results["configurations"][0]["values"][2] == error_count
        assert progress["configurations"][0]["errors"] == error_count


def apply_during_read(monkeypatch, module, ledger, *entries):
    """Apply `entries` after the first item of the first iteration in `module`."""
    remaining_entries = list(entries)

    async def iterate_with_change(items):
        for item in items:
            yield item
            while remaining_entries:
                ledger.apply(remaining_entries.pop(0))
                for call in ledger.subscribe.call_args_list:
                    call.args[0](ledger.state.changed_keys)

    monkeypatch.setattr(module, "iterate_cooperatively", iterate_with_change)


def test_a_list_shows_one_ledger_position(ledger, monkeypatch):
    keys = [ledger.start_configuration(name, shots=300) for name in "ab"]
    apply_during_read(monkeypatch, views, ledger, *(create_batch(key, 0) for key in keys))

    async def read_list():
        summaries = views.SweepViews(ledger, None).iterate_summaries(SweepFilter(), 0, 10)
        return [msgspec.json.decode(summary) async for summary in summaries]

    rows = asyncio.run(read_list())
    assert [row["committed_shots"] for row in rows] == [0, 0]
    assert all(ledger.state.sweeps[key.sweep_id].committed_shots for key in keys)


@pytest.mark.parametrize(("module", "error_count"), [(snapshots, 7), (encoded_results, 0)])
def test_results_of_several_sweeps_show_one_position(ledger, monkeypatch, module, error_count):
    keys = [ledger.start_configuration(name, shots=300) for name in "ab"]
    apply_during_read(monkeypatch, module, ledger, *(create_batch(k, 0, errors=7) for k in keys))
    documents = read_documents(views.SweepViews(ledger, None), [key.sweep_id for key in keys])
    assert [x["configurations"][0]["values"][2] for x in documents] == [error_count] * 2


def test_a_purge_drops_the_cached_results(ledger):
    key = ledger.start_configuration()
    ledger.apply(CancelSweep(key.sweep_id))
    cache, row = encoded_results.ResultCache(ledger), snapshots.read_row(ledger.state, key)
    cache.put_result(row.status, False, b"result")
    assert cache.get_result(row.status, False)
    ledger.state.changed_keys.clear()
    for entry in (DeleteSweep(key.sweep_id), PurgeSweeps(1)):
        ledger.apply(entry)
    ledger.subscribe.call_args.args[0](ledger.state.changed_keys)
    assert cache.get_result(row.status, False) is None
