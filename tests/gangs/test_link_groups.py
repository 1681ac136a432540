"""Batches that share a timeline on real node processes still end by themselves."""

import asyncio
import dataclasses
import mmap
import os
import shutil
import signal
import time
from unittest.mock import Mock

import pytest

from qpunet.compute.gangs import node_blocking, node_pool
from qpunet.compute.gangs.batch_program import BatchFailedError
from qpunet.compute.gangs.node_directory import sample_process
from qpunet.compute.gangs.node_handle import NodeHandle
from qpunet.compute.nodes.link_task import LinkGroup, LinkTask
from qpunet.compute.nodes.messages import RunLinks
from qpunet.support.arrays import unpack_arrays
from qpunet.support.errors import UnavailableError
from tests.support.decoder_plugins import install_plugins
from tests.support.node_pools import (
    build_program,
    compute_expected_result,
    list_pids,
    remove_costs,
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


def test_failing_and_hanging_members_leave_the_others_alone(tmp_path, monkeypatch, group_sizes):
    install_plugins(tmp_path / "plugins", monkeypatch)
    healthy = [build_program(tmp_path / basis, basis=basis) for basis in "xz"]
    healthy.append(dataclasses.replace(healthy[0], stream_key=5))  # Its digest is wrong.
    missing = dataclasses.replace(healthy[0], key="missing", directory=tmp_path / "missing")
    raising, hanging = (
        build_program(tmp_path / name, decoder=f"plugin:{name}") for name in ("raising", "hanging")
    )

    async def run():
        async with start_pool(tmp_path / "sockets", counts=(4, 2, 3)) as pool:
            *runs, hanging_run = start_group(pool, [missing, raising, *healthy, hanging], 9001)
            outcomes = await gather_outcomes(runs)
            assert hanging_run.task.cancel()
            return outcomes

    unavailable, failed, *results = asyncio.run(run())
    assert group_sizes[0] == 6
    assert isinstance(unavailable, UnavailableError)
    assert isinstance(failed, BatchFailedError)
    assert_lone_results(healthy, results, 9001)


@pytest.mark.parametrize("is_loaded", [False, True])
@pytest.mark.parametrize("name", ["hops", "idle_sites"])
def test_a_damaged_member_changes_no_other_result(programs, tmp_path, name, is_loaded):
    directory = shutil.copytree(programs[0].directory, tmp_path / "damaged")
    damaged = dataclasses.replace(programs[0], key="damaged", directory=directory)
    with (directory / "link.bin").open("r+b") as file:
        table = unpack_arrays(mmap.mmap(file.fileno(), 0))[name]
    field = next(field for field in table.dtype.names if table.dtype[field].kind == "f")

    async def run():
        async with start_pool(tmp_path / "sockets", counts=(4, 1, 1)) as pool:
            if is_loaded:
                await gather_outcomes(start_group(pool, [damaged, *programs], 2000))
            table[field] = 2 * table[field] + 1000
            return await gather_outcomes(start_group(pool, [damaged, *programs], 2000))

    assert_lone_results(programs, asyncio.run(run())[1:], 2000)


def test_members_with_equal_registers_keep_sharing_beside_others(tmp_path, monkeypatch):
    plan = {"partition": "contiguous", "remote_gate": "gate", "prefetch_depth": 0}
    values = {"rounds": 20, "decoder": "none", "plan": plan | {"packing": "none"}}
    programs = [
        build_program(
            tmp_path / f"{basis}-{value}", basis=basis, qpu={"attempt_dephasing": value}, **values
        )
        for basis in "xz"
        for value in (0, 0.003)
    ]
    requests, send = [], NodeHandle.send

    def record_request(node, request):
        requests.append(request)
        send(node, request)

    async def run():
        async with start_pool(tmp_path / "sockets", counts=(4, 1, 1)) as pool:
            return await gather_outcomes(start_group(pool, programs, 2000))

    monkeypatch.setattr(NodeHandle, "send", record_request)
    assert_lone_results(programs, asyncio.run(run()), 2000)
    # A node does not report its groups, so its request runs again in this process.
    request = next(request for request in requests if isinstance(request, RunLinks))
    group = LinkGroup(request, Mock(get=lambda _, load_program: load_program()))
    tasks = [LinkTask(attempt, Mock(), group) for attempt in request.attempts]
    for task in tasks:
        task.run_step()
    assert [task.list_step_members() for task in tasks] == [tasks[::2], tasks[1::2]] * 2


def test_members_are_charged_the_link_nodes_time_once(programs, tmp_path, group_sizes):
    async def run():
        async with start_pool(tmp_path, counts=(4, 1, 1)) as pool:
            (pid,) = list_pids(pool, "link")
            start_ns = sample_process(pid).cpu_ns
            runs = start_group(pool, programs, 50_000)
            results = await gather_outcomes(runs)
            return runs, results, sample_process(pid).cpu_ns - start_ns

    runs, results, used_ns = asyncio.run(run())
    assert group_sizes == [4]
    assert_lone_results(programs, results, 50_000)
    for batch, result in zip(runs, results, strict=True):
        assert result.costs["link_cpu_ns"] == pytest.approx(used_ns / 4, rel=0.2)
        assert batch.cpu_ns == sum(n for name, n in result.costs.items() if "cpu" in name)


def test_cancelled_member_and_killed_node_change_no_other_result(programs, tmp_path, group_sizes):
    async def run():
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
            return await gather_outcomes(runs)

    results = asyncio.run(run())
    assert group_sizes == [4, 4]
    assert_lone_results(programs[1:], results, 50_000)


def test_group_leaves_a_paused_link_node_together(programs, tmp_path, monkeypatch, group_sizes):
    paused_pids, send = [], NodeHandle.send

    def pause_first_link_node(node, request):
        if isinstance(request, RunLinks) and not paused_pids:
            paused_pids.append(node.address.pid)
            os.kill(node.address.pid, signal.SIGSTOP)
        send(node, request)

    monkeypatch.setattr(NodeHandle, "send", pause_first_link_node)

    async def run():
        async with start_pool(tmp_path) as pool:
            results = await gather_outcomes(start_group(pool, programs, 4000))
            assert [p.pid for p in pool.list_processes() if p.state == "stalled"] == paused_pids
            os.kill(paused_pids[0], signal.SIGCONT)
            return results

    results = asyncio.run(run())
    assert group_sizes == [4, 4]
    assert_lone_results(programs, results, 4000)


def test_members_beyond_the_memory_share_the_timeline_and_then_wait(
    tmp_path, monkeypatch, group_sizes
):
    install_plugins(tmp_path / "plugins", monkeypatch)
    hanging = build_program(tmp_path / "hanging", decoder="plugin:hanging")
    healthy = [build_program(tmp_path / basis, basis=basis) for basis in "xz"]
    two_batches_bytes = 2 * max(p.estimate_memory_bytes(9001) for p in (hanging, *healthy))
    monkeypatch.setattr(node_pool, "get_memory_bytes", lambda: 4 * two_batches_bytes)
    # After a kill, `second` would start again, and could block the healthy batches' decoder.
    monkeypatch.setattr(node_blocking, "kill_node", lambda node, reason: None)

    async def run():
        async with start_pool(tmp_path / "sockets", counts=(4, 1, 3)) as pool:
            first, second, cancelled, *runs = start_group(pool, [hanging] * 3 + healthy, 9001)
            await wait_until(lambda: all(batch.cpu_ns for batch in runs))
            cancelled.task.cancel()
            await asyncio.sleep(4)  # Longer than the timeout of an attempt without progress.
            decoders = pool._directory.list_usable_nodes("decoder")
            await wait_until(lambda: sum(node.long_step is not None for node in decoders) == 2)
            assert [batch.decoded_shot_count for batch in runs] == [0, 0]
            first.task.cancel()
            results = await gather_outcomes(runs)
            assert second.task.cancel()
            return results

    results = asyncio.run(run())
    assert group_sizes[0] == 5
    assert [result.costs["attempt_count"] for result in results] == [1, 1]
    assert_lone_results(healthy, results, 9001)


def test_cpu_time_is_visible_before_any_shot_is_decoded(tmp_path, monkeypatch):
    install_plugins(tmp_path / "plugins", monkeypatch)
    program = build_program(tmp_path / "program", decoder="plugin:looping")

    async def run():
        async with start_pool(tmp_path / "sockets", counts=(4, 1, 1)) as pool:
            (batch,) = start_group(pool, [program], 64)
            await wait_until(lambda: batch.cpu_ns > 1e9)
            used_ns = sum(sample_process(process.pid).cpu_ns for process in pool.list_processes())
            batch.task.cancel()
            await gather_outcomes([batch])
            assert 1e9 < batch.cpu_ns <= used_ns
            assert batch.decoded_shot_count == 0

    asyncio.run(run())
