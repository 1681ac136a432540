"""Replies that are built while the ledger replaces a configuration's plan and counts."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from qpunet.ledger.entries import RecomputeConfiguration, RefuteBatch
from qpunet.ledger.state import format_row_key
from qpunet.scheduler.status import SchedulerStatus
from qpunet.server import encoded_results, sweep_routes, views
from tests.support.ledger_entries import create_batch, create_plan
from tests.support.ledger_state import ledger  # noqa: F401


def replace_counts_during_read(monkeypatch, module, ledger, entry):  # noqa: F811
    """At the first await of `module`, apply `entry` and complete 3 batches of another plan."""
    entries = [entry]

    async def iterate_after_replacement(items):
        if entries:
            ledger.apply(entries.pop())
            key = ledger.state.replacements[format_row_key(entry.key)].key
            plan = msgspec.structs.replace(create_plan(key).plan, engine_version=2)
            ledger.apply(msgspec.structs.replace(create_plan(key), plan=plan))
            for index in range(3):
                ledger.apply(create_batch(key, index, errors=7))
            for call in ledger.subscribe.call_args_list:
                call.args[0](ledger.state.changed_keys)
        for item in items:
            yield item

    ledger.subscribe, ledger.call_leader = Mock(), AsyncMock(return_value=SchedulerStatus())
    monkeypatch.setattr(module, "iterate_cooperatively", iterate_after_replacement)


@pytest.mark.parametrize("batch_count", [1, 3])
def test_a_result_never_mixes_two_plans(ledger, monkeypatch, batch_count):  # noqa: F811
    def summarize_result(index, settings, state, *, engine_version, totals, **options):
        values = [state, engine_version, totals.tally.errors, totals.reused_shots]
        return {"reason": None, "values": values}

    source = ledger.start_configuration("source", shots=300, reuse_key="shared")
    for index in range(batch_count):
        ledger.apply(create_batch(source, index))
    key = ledger.start_configuration(shots=300, reuse_key="shared")
    entry = RefuteBatch(key, 0, "other") if batch_count == 3 else RecomputeConfiguration(key, "")
    replace_counts_during_read(monkeypatch, views, ledger, entry)
    monkeypatch.setattr(encoded_results, "build_configuration_result", summarize_result)
    document = asyncio.run(views.SweepViews(ledger).build_results(key.sweep_id, False))
    [result] = map(msgspec.json.decode, document["configurations"])
    assert result["values"] == ["completed", 2, 21, 0]


def test_a_batch_list_never_mixes_two_plans(ledger, monkeypatch):  # noqa: F811
    key = ledger.start_configuration(shots=300)
    ledger.apply(create_batch(key, 0))
    replace_counts_during_read(monkeypatch, sweep_routes, ledger, RecomputeConfiguration(key, ""))
    agent = SimpleNamespace(host=ledger)
    response = asyncio.run(sweep_routes.list_batches(agent, ledger.state.get_status(key)))
    batches = msgspec.json.decode(response.body)["batches"]
    assert {x["batch"]: x["digest"] for x in batches} == ledger.state.get_batch_digests(key)
