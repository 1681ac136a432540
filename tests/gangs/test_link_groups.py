"""Batches that share a timeline on real node processes still end by themselves."""

import asyncio
import dataclasses
import os
import signal
import time
from types import SimpleNamespace

import pytest

from qpunet.gangs import node_pool
from qpunet.gangs.batch_program import BatchFailedError, ProgramUnavailableError
from qpunet.gangs.link_groups import LinkDispatcher
from qpunet.gangs.node_directory import sample_process
from qpunet.gangs.node_handle import NodeHandle
from qpunet.nodes.messages import RunLinks
from tests.support.node_pools import (
    build_program,
    compute_expected_result,
    list_pids,
    remove_costs,
    run_async,
    start_pool,
    wait_until,
)


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    variants = [
        {},
        {"basis": "z"},
        {"link": {"fidelity": 0.96}},
        {"basis": "z", "link": {"fidelity": 0.96}},
    ]
    plan = {
        "partition": "contiguous",
        "remote_gate": "gate",
        "packing": "none",
        "objective": "duration",
    }
    programs = [
        build_program(
            tmp_path_factory.mktemp("program"), rounds=200, decoder="none", plan=plan, **values
        )
        for values in variants
    ]
    assert len({program.timeline_digest for program in programs}) == 1
    return programs


@pytest.fixture
def group_sizes(monkeypatch):
    """The number of attempts in each `RunLinks` that is sent."""
    sizes, send = [], NodeHandle.send

    def record_request(node, request):
        if isinstance(request, RunLinks):
            sizes.append(len(request.attempts))
        send(node, request)

    monkeypatch.setattr(NodeHandle, "send", record_request)
    return sizes


def start_group(pool, programs, shot_count):
    return pool.start_batches(3, [(program, shot_count) for program in programs])


async def gather_outcomes(runs):
    return await asyncio.gather(*(run.task for run in runs), return_exceptions=True)


def assert_lone_results(programs, results, shot_count):
    for program, result in zip(programs, results, strict=True):
        assert remove_costs(result) == compute_expected_result(program, 3, shot_count)


@run_async
async def test_failing_and_hanging_members_leave_the_others_alone(
    tmp_path, build_plugin_program, group_sizes
):
    healthy = [build_program(tmp_path / basis, basis=basis) for basis in "xz"]
    healthy.append(dataclasses.replace(healthy[0], stream_key=5))  # Its digest is wrong.
    missing = dataclasses.replace(healthy[0], key="missing", directory=tmp_path / "missing")
    raising, hanging = map(build_plugin_program, ("raising", "hanging"))
    async with start_pool(tmp_path / "sockets", counts=(4, 2, 3)) as pool:
        *runs, hanging_run = start_group(pool, [missing, raising, *healthy, hanging], 9001)
        unavailable, failed, *results = await gather_outcomes(runs)
        assert hanging_run.task.cancel()
    assert group_sizes[0] == 6
    assert isinstance(unavailable, ProgramUnavailableError)
    assert isinstance(failed, BatchFailedError)
    assert_lone_results(healthy, results, 9001)


@run_async
async def test_members_are_charged_the_link_nodes_time_once(programs, tmp_path, group_sizes):
    async with start_pool(tmp_path, counts=(4, 1, 1)) as pool:
        (pid,) = list_pids(pool, "link")
        start_ns = sample_process(pid).cpu_ns
        runs = start_group(pool, programs, 50_000)
        results = await gather_outcomes(runs)
        used_ns = sample_process(pid).cpu_ns - start_ns
    assert group_sizes == [4]
    assert_lone_results(programs, results, 50_000)
    for batch, result in zip(runs, results, strict=True):
        assert result.costs["link_cpu_ns"] == pytest.approx(used_ns / 4, rel=0.2)
        assert batch.cpu_ns == sum(n for name, n in result.costs.items() if "cpu" in name)


@run_async
async def test_cancelled_member_and_killed_node_change_no_other_result(
    programs, tmp_path, group_sizes
):
    async with start_pool(tmp_path, counts=(4, 1, 1)) as pool:
        (pid,) = list_pids(pool, "link")
        os.kill(pid, signal.SIGSTOP)
        cancelled, *runs = start_group(pool, programs, 50_000)
        await wait_until(lambda: group_sizes)
        os.kill(pid, signal.SIGKILL)
        while len(group_sizes) < 2:
            await asyncio.sleep(0)
        time.sleep(0.01)  # The node starts, and this coordinator hears of no result.
        assert cancelled.task.cancel()
        results = await gather_outcomes(runs)
    assert group_sizes == [4, 4]
    assert_lone_results(programs[1:], results, 50_000)


@run_async
async def test_group_leaves_a_paused_link_node_together(
    programs, tmp_path, monkeypatch, group_sizes
):
    paused_pids, send = [], NodeHandle.send

    def pause_first_link_node(node, request):
        if isinstance(request, RunLinks) and not paused_pids:
            paused_pids.append(node.address.pid)
            os.kill(node.address.pid, signal.SIGSTOP)
        send(node, request)

    monkeypatch.setattr(NodeHandle, "send", pause_first_link_node)
    async with start_pool(tmp_path) as pool:
        results = await gather_outcomes(start_group(pool, programs, 4000))
        assert [p.pid for p in pool.list_processes() if p.state == "stalled"] == paused_pids
        os.kill(paused_pids[0], signal.SIGCONT)
    assert group_sizes == [4, 4]
    assert_lone_results(programs, results, 4000)


@run_async
async def test_members_beyond_the_memory_share_the_timeline_and_then_wait(
    tmp_path, build_plugin_program, monkeypatch, group_sizes
):
    hanging = build_plugin_program("hanging")
    healthy = [build_program(tmp_path / basis, basis=basis) for basis in "xz"]
    two_batches_bytes = 2 * max(p.estimate_memory_bytes(9001) for p in (hanging, *healthy))
    monkeypatch.setattr(node_pool, "get_memory_bytes", lambda: 4 * two_batches_bytes)
    async with start_pool(tmp_path / "sockets", counts=(4, 1, 3)) as pool:
        first, second, cancelled, *runs = start_group(pool, [hanging] * 3 + healthy, 9001)
        await wait_until(lambda: all(batch.cpu_ns for batch in runs))
        cancelled.task.cancel()
        await asyncio.sleep(4)  # Longer than the timeout of an attempt without progress.
        assert [batch.decoded_shot_count for batch in runs] == [0, 0]
        first.task.cancel()
        results = await gather_outcomes(runs)
        assert second.task.cancel()
    assert group_sizes[0] == 5
    assert [result.costs["attempt_count"] for result in results] == [1, 1]
    assert_lone_results(healthy, results, 9001)


@run_async
async def test_cpu_time_is_visible_before_any_shot_is_decoded(tmp_path, build_plugin_program):
    program = build_plugin_program("looping")
    async with start_pool(tmp_path / "sockets", counts=(4, 1, 1)) as pool:
        (batch,) = start_group(pool, [program], 64)
        await wait_until(lambda: batch.cpu_ns > 1e9)
        used_ns = sum(sample_process(process.pid).cpu_ns for process in pool.list_processes())
        batch.task.cancel()
        await gather_outcomes([batch])
        assert 1e9 < batch.cpu_ns <= used_ns
        assert batch.decoded_shot_count == 0


@pytest.fixture
def build_decoder_variants(tmp_path, build_plugin_program):
    return lambda *decoders: [
        dataclasses.replace(build_program(tmp_path / name, decoder=name), program_digest="equal")
        for name in decoders
    ]


@run_async
async def test_members_that_differ_in_decoder_share_one_run_of_the_qpus(
    build_decoder_variants, tmp_path, group_sizes
):
    programs = build_decoder_variants("matching", "none", "pymatching-correlated")
    programs.append(dataclasses.replace(programs[0], stream_key=5))
    async with start_pool(tmp_path / "sockets") as pool:
        results = await gather_outcomes(start_group(pool, programs, 9001))
    assert set(group_sizes) == {2}
    assert_lone_results(programs, results, 9001)
    assert results[0].tally != results[1].tally
    *shared_bytes, lone_bytes = (result.costs["correction_bytes"] for result in results)
    assert sum(shared_bytes) == lone_bytes
    assert shared_bytes == pytest.approx([lone_bytes / 3] * 3, rel=0.01)


@pytest.mark.parametrize("first_decoder", ["plugin:hanging", "plugin:raising"])
@run_async
async def test_shared_records_tie_no_member_to_another_decoder(
    build_decoder_variants, tmp_path, first_decoder
):
    first, healthy = build_decoder_variants(first_decoder, "matching")
    async with start_pool(tmp_path / "sockets", counts=(4, 1, 3)) as pool:
        runs = start_group(pool, [first, healthy, first], 9001)
        assert_lone_results([healthy], [await runs[1].task], 9001)


@pytest.mark.parametrize(("cancelled_index", "attempt_count"), [(0, 2), (1, 1)])
@run_async
async def test_cancelling_a_member_with_shared_records_changes_no_other_result(
    build_decoder_variants, tmp_path, group_sizes, cancelled_index, attempt_count
):
    programs = build_decoder_variants("matching", "none", "pymatching")
    async with start_pool(tmp_path / "sockets") as pool:
        await gather_outcomes(start_group(pool, programs, 9001))  # The nodes load the decoders.
        group_sizes.clear()
        runs = start_group(pool, programs, 9001)
        while not group_sizes:
            await asyncio.sleep(0)
        assert runs.pop(cancelled_index).task.cancel()
        results = await gather_outcomes(runs)
    del programs[cancelled_index]
    assert_lone_results(programs, results, 9001)
    assert [result.costs["attempt_count"] for result in results] == [attempt_count] * 2


def test_no_attempt_follows_one_that_failed_before_its_group_started():
    async def add_attempts():
        failed, later = (SimpleNamespace(outcome=asyncio.Future()) for _ in range(2))
        dispatcher = LinkDispatcher(list)
        dispatcher.add_attempt(failed, "timeline", "records")
        failed.outcome.set_result(False)
        assert dispatcher.add_attempt(later, "timeline", "records") is later
        later.outcome.cancel()

    asyncio.run(add_attempts())
