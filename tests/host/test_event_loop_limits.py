"""Large requests leave a host's event loop and memory to others. No test measures a time."""

import asyncio
import gc
import io
import json
import sys
import tracemalloc
import zipfile
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from qpunet.control.ledger.entries import CancelSweep, DeleteSweep
from qpunet.control.scheduler.status import SchedulerStatus
from qpunet.control.scheduler.traits import derive_traits
from qpunet.host import subprocess_main
from qpunet.host.server import result_sources, stored_entries, submissions, sweep_routes, views
from qpunet.host.server.request_tasks import RequestTasks
from qpunet.host.subprocess_tasks import ArchiveTask, ParseTask, ReplyBody
from qpunet.spec.batches import Tally
from qpunet.support.errors import InvalidInputError, SweepDeletedError
from tests.support.ledger_entries import create_plan, create_result, get_key, wrap_results
from tests.support.ledger_state import ledger  # noqa: F401
from tests.support.results import SURFACE_CODE, build_plan

# ruff: noqa: F811

MAX_LINE_COUNT = 20_000


class ThreadedSubprocesses:
    """Runs encoded tasks as the fork server does, but in a thread, whose lines are not counted."""

    async def run(self, task, result_type):
        result = await asyncio.to_thread(subprocess_main._handle_task, msgspec.msgpack.encode(task))
        gc.enable()
        return msgspec.msgpack.decode(msgspec.msgpack.encode(result), type=result_type)


def encode_body(configuration_count=1, **network):
    configuration = {"circuit": SURFACE_CODE, "network": {"qpu_count": 2} | network, "shots": 100}
    body = {"name": "sweep", "configurations": [configuration] * configuration_count}
    return json.dumps(body).encode()


def store_sweep(ledger, body):
    entry = submissions.parse_submission(ParseTask(body, "ada")).entry
    if (outcome := ledger.apply(entry)).status != "applied":
        pytest.fail(outcome.reason)
    return entry


async def run_and_count_lines(coroutine):
    """Return the result, and the most lines that the event loop's thread runs without a pause."""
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
    return task.result(), max(counts)


def store_outcomes(ledger, outcome_counts, configuration_count):
    """Return the views and the ID of a sweep whose configurations have `outcome_counts`."""
    entry = store_sweep(ledger, encode_body(configuration_count))
    summary = build_plan(observable_count=0, measurement_count=16, qpus=[], links=[])
    for key in (get_key(entry, index) for index in range(configuration_count)):
        plan = replace(create_plan(key).plan, summary_json=json.dumps(summary))
        ledger.apply(replace(create_plan(key), plan=plan))
        result = replace(create_result(key, 0), tally=Tally(100, outcome_counts=outcome_counts))
        ledger.apply(wrap_results(key, {0: result}))
    ledger.subscribe, ledger.call_leader = Mock(), AsyncMock(return_value=SchedulerStatus())
    return views.SweepViews(ledger, RequestTasks(ThreadedSubprocesses())), entry.sweep_id


@pytest.mark.parametrize("outcome_count", [100, 1 << 16])
def test_reading_outcome_counts_does_not_hold_the_event_loop(ledger, outcome_count):
    sweep_views, sweep_id = store_outcomes(ledger, {x: x + 1 for x in range(outcome_count)}, 5)

    async def read_document():
        [pieces] = await sweep_views.read_results([sweep_id], False)
        return b"".join([piece async for piece in pieces])

    document, line_count = asyncio.run(run_and_count_lines(read_document()))
    assert line_count < MAX_LINE_COUNT
    expected = sorted((f"{x:016b}"[::-1], x + 1) for x in range(outcome_count))
    results = json.loads(document)["configurations"]
    assert [result["index"] for result in results] == [0, 1, 2, 3, 4]
    assert all(list(result["outcome_counts"].items()) == expected for result in results)


def test_simultaneous_readers_encode_each_large_result_once(ledger, monkeypatch):
    sweep_views, sweep_id = store_outcomes(ledger, dict.fromkeys(range(1 << 15), 1), 2)
    encode_result = Mock(side_effect=result_sources.encode_result)
    monkeypatch.setattr(result_sources, "encode_result", encode_result)

    async def read_document():
        [pieces] = await sweep_views.read_results([sweep_id], False)
        return b"".join([piece async for piece in pieces])

    async def read_documents():
        return await asyncio.gather(*(read_document() for _ in range(5)))

    assert len(set(asyncio.run(read_documents()))) == 1
    assert encode_result.call_count == 2


def test_a_deletion_ends_a_read_instead_of_emptying_its_results(ledger):
    sweep_views, sweep_id = store_outcomes(ledger, {0: 100}, 2)

    async def read_document():
        [pieces] = await sweep_views.read_results([sweep_id], False)
        async for piece in pieces:
            if b"outcome_counts" in piece:
                ledger.apply(CancelSweep(sweep_id))
                assert ledger.apply(DeleteSweep(sweep_id)).status == "applied"

    with pytest.raises(SweepDeletedError):
        asyncio.run(read_document())


@pytest.mark.parametrize("qpu_count", [6, 400])
def test_a_stored_sweep_is_not_validated_on_the_event_loop(ledger, qpu_count):
    topology = [[first, second] for first in range(qpu_count) for second in range(first)]
    entry = store_sweep(ledger, encode_body(qpu_count=qpu_count, topology=topology))
    state, tasks = ledger.state, RequestTasks(ThreadedSubprocesses())

    async def read_sweep():
        sweep = state.sweeps[entry.sweep_id]
        assert not await stored_entries.is_stored(tasks, state, replace(entry, name="other"))
        task = ArchiveTask(await stored_entries.read_stored_entry(state, sweep), {})
        archive = await tasks.run_in_subprocess(task, ReplyBody)
        return await stored_entries.rebuild_entry(tasks, state, sweep), archive.content

    (rebuilt_entry, archive), line_count = asyncio.run(run_and_count_lines(read_sweep()))
    assert line_count < MAX_LINE_COUNT
    assert rebuilt_entry.fingerprint == entry.fingerprint
    assert "sweep.toml" in zipfile.ZipFile(io.BytesIO(archive)).namelist()


def test_few_large_submissions_of_all_users_run_at_once():
    body, subprocesses = encode_body(configuration_count=3000), Mock()
    subprocesses.run.side_effect = lambda *_: asyncio.Future()  # No parsing ever ends.

    async def stream_body():
        yield body

    async def submit_sweep(state, user_name):
        request = Mock(app=Mock(state=state), headers={}, stream=stream_body, state=AsyncMock())
        async with sweep_routes.read_submission(request, SimpleNamespace(name=user_name)):
            pytest.fail("the body was parsed on the event loop")

    async def submit_sweeps():
        state = SimpleNamespace(
            submission_locks={},
            submission_slots=asyncio.Semaphore(40),
            tasks=RequestTasks(subprocesses),
        )
        tasks = [asyncio.create_task(submit_sweep(state, str(index))) for index in range(40)]
        for _ in range(100):
            await asyncio.sleep(0)
        for task in tasks:
            task.result() if task.done() else task.cancel()

    asyncio.run(submit_sweeps())
    assert subprocesses.run.call_count == 4


@pytest.mark.parametrize("path", [(), ("circuits",), ("configurations", 0, "network")], ids=len)
@pytest.mark.parametrize("value", [0, {}, '\\"{:'], ids=str)
def test_refusing_a_body_takes_a_small_multiple_of_its_size(path, value):
    document = table = json.loads(encode_body()) | {"circuits": {}}
    for key in path:
        table = table[key]
    table |= {f"k{index}": value for index in range(30_000)}
    body = json.dumps(document).encode()
    tracemalloc.start()
    try:
        with pytest.raises(InvalidInputError, match=f"{len(table):,} keys in one object"):
            submissions.parse_submission(ParseTask(body, "ada"))
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 20 * len(body)


def test_the_scheduler_decodes_no_long_list_and_still_tells_such_lists_apart(ledger):
    def derive_keys(qpu_count, copy_index):
        topology = [[first, second] for first in range(qpu_count) for second in range(first)]
        body = json.loads(encode_body(qpu_count=400, topology=topology))
        body |= {"idempotency_key": f"{qpu_count}/{copy_index}"}
        key = get_key(store_sweep(ledger, json.dumps(body).encode()))
        tracemalloc.start()
        try:
            traits = derive_traits(ledger.state, key)
            assert tracemalloc.get_traced_memory()[1] < 6 * len(json.dumps(topology))
        finally:
            tracemalloc.stop()
        return traits

    assert derive_keys(400, 0) == derive_keys(400, 1) != derive_keys(399, 0)
