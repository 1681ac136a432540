"""Open bugs of requests that occupy a host's event loop or memory. No test measures a time."""

import asyncio
import json
import sys
import threading
import tracemalloc
from concurrent.futures import Future, ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from qpunet.control.scheduler.status import SchedulerStatus
from qpunet.host.server import submissions, sweep_routes, views
from qpunet.host.subprocess_tasks import ParseTask
from qpunet.spec.batches import Tally
from qpunet.spec.configuration import Configuration
from qpunet.support.errors import InvalidInputError
from tests.support.known_issues import parametrize_trigger
from tests.support.ledger_entries import create_plan, create_result, get_key, wrap_results
from tests.support.ledger_state import ledger  # noqa: F401
from tests.support.results import SURFACE_CODE, build_plan

# ruff: noqa: F811


def encode_body(configuration_count=1, **network):
    configuration = {"circuit": SURFACE_CODE, "network": {"qpu_count": 2} | network, "shots": 100}
    body = {"name": "sweep", "configurations": [configuration] * configuration_count}
    return json.dumps(body).encode()


def store_sweep(ledger, body):
    entry = submissions.parse_submission(ParseTask(body, "ada")).entry
    if (outcome := ledger.apply(entry)).status != "applied":
        pytest.fail(outcome.reason)
    return entry


async def count_lines_of_longest_turn(coroutine):
    """Return the most Python lines that the event loop's thread runs without a pause."""
    task, counts = asyncio.ensure_future(coroutine), [0]

    def count_line(frame, event, argument):
        counts[-1] += event == "line"
        return count_line

    previous_tracer = sys.gettrace()
    sys.settrace(count_line)
    try:
        while not task.done():
            counts.append(0)
            await asyncio.sleep(0)
    finally:
        sys.settrace(previous_tracer)
    task.result()
    return max(counts)


@parametrize_trigger("has_many_outcomes", "a result's outcomes are formatted on the event loop")
def test_reading_outcome_counts_does_not_hold_the_event_loop(ledger, has_many_outcomes):
    key = get_key(store_sweep(ledger, encode_body()))
    summary = build_plan(observable_count=0, measurement_count=16, qpus=[], links=[])
    plan = replace(create_plan(key).plan, summary_json=json.dumps(summary))
    ledger.apply(replace(create_plan(key), plan=plan))
    outcome_counts = dict.fromkeys(range(1 << 16 if has_many_outcomes else 100), 1)
    result = replace(create_result(key, 0), tally=Tally(100, outcome_counts=outcome_counts))
    ledger.apply(wrap_results(key, {0: result}))
    ledger.subscribe, ledger.call_leader = Mock(), AsyncMock(return_value=SchedulerStatus())
    reading = views.SweepViews(ledger).build_results(key.sweep_id, False)
    assert asyncio.run(count_lines_of_longest_turn(reading)) < 20_000


@parametrize_trigger("is_large", "each stored configuration is validated on the event loop")
def test_a_rerun_validates_no_large_configuration_on_the_event_loop(ledger, monkeypatch, is_large):
    qpu_count = 600 if is_large else 6
    topology = [[first, second] for first in range(qpu_count) for second in range(first)]
    entry = store_sweep(ledger, encode_body(qpu_count=qpu_count, topology=topology))
    sizes, validate_json = [0], Configuration.model_validate_json

    def record_validation(content, **options):
        sizes.append(len(content) * (threading.current_thread() is threading.main_thread()))
        return validate_json(content, **options)

    monkeypatch.setattr(Configuration, "model_validate_json", record_validation)
    sweep = ledger.state.sweeps[entry.sweep_id]
    asyncio.run(submissions.rebuild_submission(ledger.state, sweep, "ada", "key"))
    assert max(sizes) <= 1 << 20


@parametrize_trigger("has_many_users", "only each user's own submissions take turns")
def test_simultaneous_submissions_leave_threads_for_the_replica(has_many_users):
    body, executor = encode_body(configuration_count=1000), Mock(ThreadPoolExecutor)
    executor.submit.side_effect = lambda *_: Future()  # No parsing ever ends.
    app = SimpleNamespace(state=SimpleNamespace(submission_locks={}))

    async def stream_body():
        yield body

    async def submit_sweep(user_name):
        request = SimpleNamespace(app=app, headers={}, stream=stream_body)
        agent = Mock(**{"subprocesses.run": AsyncMock()})
        async with sweep_routes.read_submission(request, agent, SimpleNamespace(name=user_name)):
            pass

    async def submit_sweeps():
        asyncio.get_running_loop().set_default_executor(executor)
        tasks = [asyncio.create_task(submit_sweep(str(i * has_many_users))) for i in range(40)]
        for _ in range(100):
            await asyncio.sleep(0)
        for task in tasks:
            task.result() if task.done() else task.cancel()

    asyncio.run(submit_sweeps())
    assert executor.submit.call_count <= 4


@parametrize_trigger("has_many_keys", "an error is built for each unknown key")
def test_refusing_a_body_takes_a_small_multiple_of_its_size(has_many_keys):
    keys = [f"k{index}" for index in range(100_000)]
    extras = dict.fromkeys(keys, 0) if has_many_keys else {"k": " ".join(keys)}
    body = json.dumps(json.loads(encode_body()) | extras).encode()
    with pytest.raises(InvalidInputError):  # Lazy imports must not count.
        submissions.parse_submission(ParseTask(b'{"k": 0}', "ada"))
    tracemalloc.start()
    try:
        with pytest.raises(InvalidInputError):
            submissions.parse_submission(ParseTask(body, "ada"))
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 20 * len(body)
