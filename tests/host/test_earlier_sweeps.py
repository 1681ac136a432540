"""Requests about sweeps that an earlier release stored."""

import asyncio
import json
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from qpunet.compute.worker import subprocess_operations
from qpunet.control.ledger.entries import SubmitSweep
from qpunet.host import replay
from qpunet.host.server.request_tasks import RequestTasks
from qpunet.host.server.stored_entries import is_stored
from qpunet.host.server.submissions import parse_submission
from qpunet.host.subprocess_tasks import ParseTask
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.spec.configuration import Configuration
from tests.support.ledger_entries import create_plan, create_sweep, get_key
from tests.support.ledger_state import ledger  # noqa: F401

# ruff: noqa: F811


def parse_sweep(series, shots=100) -> SubmitSweep:
    circuit = {"generator": "repetition_code:memory", "distance": 3}
    configuration = {"circuit": circuit, "network": {"qpu_count": 2}, "shots": shots}
    configurations = [configuration | {"series": series}]
    body = {"name": "study", "idempotency_key": "key", "configurations": configurations}
    return parse_submission(ParseTask(json.dumps(body).encode(), "ada")).entry


@pytest.mark.parametrize("has_series_key", [False, True], ids=["0.4", "0.5"])
def test_repeated_submission_may_add_only_a_series_that_was_not_stored(ledger, has_series_key):
    entry = parse_sweep(None)
    if not has_series_key:
        [spec] = entry.configurations
        values = json.loads(spec.configuration_json)
        del values["series"]
        entry = replace(
            entry, configurations=[replace(spec, configuration_json=json.dumps(values))]
        )
    ledger.apply(entry)
    series, tasks = ["circuit.distance", "circuit.rounds"], RequestTasks(None)
    assert asyncio.run(is_stored(tasks, ledger.state, parse_sweep(series))) != has_series_key
    assert not asyncio.run(is_stored(tasks, ledger.state, parse_sweep(series, shots=200)))


@pytest.mark.parametrize(("engine_version", "gate"), [(7, b"CX 0 1"), (8, b"CX[bell_pair] 0 1")])
def test_plan_is_read_with_the_tags_that_its_engine_knew(ledger, engine_version, gate):
    async def get_blob(_):
        return b"CX[bell_pair] 0 1"

    async def run_task(task, *_):
        return task

    ledger.apply(sweep := create_sweep("a", circuit=b"CX[bell_pair] 0 1"))
    plan = replace(create_plan(key := get_key(sweep)).plan, engine_version=engine_version)
    host = SimpleNamespace(state=ledger.state, get_blob=get_blob)
    agent = SimpleNamespace(host=host, subprocesses=SimpleNamespace(run=run_task))
    task = asyncio.run(replay.export_plan(agent, key, plan, resolve_policy=False))
    assert task.circuit == gate


def test_earlier_plan_is_exported_although_the_current_engine_refuses_its_hardware(ledger):
    async def run_task(task, *_):
        return subprocess_operations.run_task(task)

    [spec] = (entry := parse_sweep(None)).configurations
    values = json.loads(spec.configuration_json)
    compiled = compile_configuration(Configuration.model_validate(values), None)
    # Engine 8 accepted these overrides, although T2 exceeds twice T1 once both apply.
    values["qpu"] = {"t1": 9, "t2": 1, "override": [{"qpus": [0], "t1": 1}, {"qpus": [0], "t2": 9}]}
    spec = replace(spec, configuration_json=json.dumps(values))
    ledger.apply(entry := replace(entry, configurations=[spec]))
    plan = create_plan(key := get_key(entry)).plan
    plan = replace(plan, engine_version=8, serialized_plan=compiled.serialized_plan)
    host = SimpleNamespace(state=ledger.state)
    agent = SimpleNamespace(host=host, subprocesses=SimpleNamespace(run=run_task))
    export = asyncio.run(replay.export_plan(agent, key, plan, resolve_policy=False))
    assert bytes(export.content).decode() == compiled.export_plan()
