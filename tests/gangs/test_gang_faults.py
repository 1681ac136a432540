"""Paused nodes, slow nodes, lost frames and failing decoders, on real node processes."""

import asyncio
import contextlib
import dataclasses
import os
import signal
from pathlib import Path

import pytest

from qpunet.compute.gangs.batch_program import BatchFailedError
from qpunet.compute.gangs.node_options import NodeCounts
from qpunet.compute.nodes.messages import (
    CONTROL_LABEL,
    CORRECTION_FRAME,
    FRAME_HEADER,
    PROTOCOL_VERSION,
    REPLY_DECODER,
    Connect,
    Probe,
    encode_message,
)
from qpunet.support.errors import UnavailableError
from tests.support.node_pools import (
    build_program,
    compute_expected_result,
    list_pids,
    remove_costs,
    start_pool,
    wait_until,
)


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    """Without a timeline digest each batch has its own link tasks, so every link node gets one."""
    program = build_program(tmp_path_factory.mktemp("program"))
    return dataclasses.replace(program, timeline_digest="")


def get_unhealthy_states(pool):
    return {p.pid: p.state for p in pool.list_processes() if p.state != "running"}


@pytest.mark.parametrize("role", ["qpu", "link", "decoder"])
def test_a_paused_node_is_blamed_alone_and_cannot_corrupt_later_batches(program, tmp_path, role):
    async def run():
        async with start_pool(tmp_path) as pool:
            await pool.run_batch(program, 0, 9001)  # Unmeasured programs spare one decoder.
            pid = list_pids(pool, role)[0]
            os.kill(pid, signal.SIGSTOP)
            results = await asyncio.gather(*(pool.run_batch(program, 0, 9001) for _ in range(4)))
            assert get_unhealthy_states(pool) == {pid: "stalled"}
            assert max(result.costs["attempt_count"] for result in results) == 2
            os.kill(pid, signal.SIGCONT)
            results.append(await pool.run_batch(program, 0, 9001))
            await wait_until(lambda: not get_unhealthy_states(pool))
            return [*results, await pool.run_batch(program, 0, 9001)]

    expected = compute_expected_result(program, 0, 9001)
    assert [remove_costs(result) for result in asyncio.run(run())] == [expected] * 6


def test_all_nodes_of_a_paused_host_are_found_together(program, tmp_path):
    async def run():
        async with (
            start_pool(tmp_path, counts=(1, 1, 1)) as pool,
            start_pool(tmp_path, host="host-1", counts=(10, 1, 1)) as paused_pool,
        ):
            await wait_until(lambda: len(pool._directory.list_local_nodes()) == 15)
            await pool.run_batch(program, 0, 9001)
            pids = [process.pid for process in paused_pool.list_processes()]
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            try:
                return await pool.run_batch(program, 0, 9001)
            finally:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)

    result = asyncio.run(run())
    assert remove_costs(result) == compute_expected_result(program, 0, 9001)
    assert 2 <= result.costs["attempt_count"] <= 3  # One gang at a time would need 4 or more.


def test_nodes_of_a_lost_leader_are_found_before_a_batch_uses_them(program, tmp_path, caplog):
    async def run():
        leader_name = "host-1"
        async with (
            start_pool(tmp_path, counts=(1, 1, 1), get_leader_name=lambda: leader_name) as pool,
            start_pool(tmp_path, host="host-1", counts=(2, 1, 1)) as paused_pool,
        ):
            await wait_until(lambda: len(pool._directory.list_local_nodes()) == 7)
            pids = [process.pid for process in paused_pool.list_processes()]
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            try:
                leader_name = None
                await wait_until(lambda: caplog.text.count("is stalled") >= len(pids))
                return await pool.run_batch(program, 0, 9001)
            finally:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)

    assert asyncio.run(run()).costs["attempt_count"] == 1


@contextlib.asynccontextmanager
async def throttle_process(pid):
    """Let `pid` run for 2 ms in every 200."""

    async def throttle():
        while True:
            os.kill(pid, signal.SIGSTOP)
            try:
                await asyncio.sleep(0.198)
            finally:
                os.kill(pid, signal.SIGCONT)
            await asyncio.sleep(0.002)

    task = asyncio.create_task(throttle())
    try:
        yield
    finally:
        task.cancel()
        await asyncio.wait([task])


@pytest.mark.parametrize("role", ["qpu", "link", "decoder"])
def test_a_slow_node_is_avoided_until_it_recovers(program, tmp_path, role):
    expected = compute_expected_result(program, 0, 16384)

    async def run_batches(pool):
        while True:
            assert remove_costs(await pool.run_batch(program, 0, 16384)) == expected

    async def run():
        async with start_pool(tmp_path, counts=(4, 3, 3)) as pool, asyncio.TaskGroup() as group:
            pid = list_pids(pool, role)[0]
            load = [group.create_task(run_batches(pool)) for _ in range(6)]
            async with throttle_process(pid):
                await wait_until(lambda: get_unhealthy_states(pool).get(pid) == "slow")
            await wait_until(lambda: pid not in get_unhealthy_states(pool))
            for task in load:
                task.cancel()

    asyncio.run(run())


@contextlib.asynccontextmanager
async def intercept_corrections(directory, node, rewrite_first):
    """Put a proxy between `node` and the peers that connect to it from now on.

    The first correction frame is replaced by `rewrite_first(header, payload)`.
    """
    rewriters = [rewrite_first]

    async def forward(reader, writer):
        _, upstream = await asyncio.open_unix_connection("original")
        with (
            contextlib.closing(upstream),
            contextlib.closing(writer),
            contextlib.suppress(asyncio.IncompleteReadError, ConnectionError),
        ):
            while True:
                header = await reader.readexactly(FRAME_HEADER.size)
                _, size, _, kind, *_ = FRAME_HEADER.unpack(header)
                payload = await reader.readexactly(size)
                is_rewritten = kind == CORRECTION_FRAME and rewriters
                upstream.write(
                    rewriters.pop()(header, payload) if is_rewritten else header + payload
                )

    with contextlib.chdir(directory):
        os.rename(node.socket_name, "original")
        async with await asyncio.start_unix_server(forward, node.socket_name):
            yield
    assert not rewriters


def run_with_rewritten_correction(program, directory, rewrite_first):
    async def run():
        async with start_pool(directory) as pool:
            async with intercept_corrections(directory, pool.list_addresses()[0], rewrite_first):
                result = await pool.run_batch(program, 0, 4096)
                await pool.stop()
            return result

    return asyncio.run(run())


def test_a_dropped_correction_is_noticed_and_the_batch_runs_again(program, tmp_path):
    result = run_with_rewritten_correction(program, tmp_path, lambda header, payload: b"")
    assert result.costs["attempt_count"] == 2
    assert remove_costs(result) == compute_expected_result(program, 0, 4096)


def test_correction_bits_from_the_socket_decide_the_result(program, tmp_path):
    result = run_with_rewritten_correction(
        program, tmp_path, lambda header, payload: header + bytes(len(payload))
    )
    expected = compute_expected_result(program, 0, 4096)
    assert result.shot_digest != expected.shot_digest
    assert sum(result.tally.qpu_detection_events) > sum(expected.tally.qpu_detection_events)


def test_a_correction_of_another_attempt_is_ignored(program, tmp_path):
    def prepend_stale_frame(header, payload):
        send_ns, size, attempt_id, *label = FRAME_HEADER.unpack(header)
        stale_header = FRAME_HEADER.pack(send_ns, size, attempt_id - 1, *label)
        return stale_header + bytes(size) + header + payload

    result = run_with_rewritten_correction(program, tmp_path, prepend_stale_frame)
    assert result.costs["attempt_count"] == 1
    assert remove_costs(result) == compute_expected_result(program, 0, 4096)


@pytest.mark.parametrize(
    ("name", "reason"),
    [
        ("aborting", "a decoder node ended with exit code 7"),
        ("killed", "a decoder node ended with signal 10"),
        ("raising", "a decoder node raised ArithmeticError: no correction exists"),
        ("opening", "plug-in raised FileNotFoundError"),
        ("allocating", "a decoder node exceeded its memory limit"),
    ],
)
def test_a_failing_configuration_gets_a_reason_and_others_go_on(
    program, build_plugin_program, tmp_path, name, reason
):
    failing_program = build_plugin_program(name)

    async def run():
        async with start_pool(tmp_path / "sockets", memory_limit_bytes=1 << 30) as pool:
            failing_batch = asyncio.create_task(pool.run_batch(failing_program, 0, 128))
            results = []
            while not failing_batch.done():
                results.append(await pool.run_batch(program, 0, 4096))
            with pytest.raises(BatchFailedError, match=reason):
                await failing_batch
            return results

    expected = compute_expected_result(program, 0, 4096)
    assert all(remove_costs(result) == expected for result in asyncio.run(run()))


def test_killed_nodes_fail_no_configuration(build_plugin_program, tmp_path, monkeypatch):
    monkeypatch.setattr("qpunet.compute.gangs.batch._MAX_KILLS", 4)
    terminated_program = build_plugin_program("terminated")

    async def run():
        async with start_pool(tmp_path / "sockets") as pool:
            await pool.run_batch(terminated_program, 0, 128)

    with pytest.raises(UnavailableError, match="a decoder node ended with signal 9"):
        asyncio.run(run())


def run_plugin_batch(program, directory, **pool_options):
    async def run():
        async with start_pool(directory / "sockets", **pool_options) as pool:
            await pool.run_batch(program, 0, 128)

    asyncio.run(run())


def test_a_plugins_full_disk_is_no_fault_of_the_batch(build_plugin_program, tmp_path):
    with pytest.raises(UnavailableError, match="cannot write"):
        run_plugin_batch(build_plugin_program("filling"), tmp_path)


def test_only_many_kills_at_one_size_show_a_lack_of_memory(
    build_plugin_program, tmp_path, monkeypatch
):
    monkeypatch.setattr("qpunet.compute.gangs.batch._MAX_KILLS", 5)
    with pytest.raises(BatchFailedError, match=r"in 5 attempts.* needs more memory") as error:
        run_plugin_batch(
            build_plugin_program("growing"),
            tmp_path,
            counts=(1, 1, 1),
            memory_limit_bytes=600 << 20,
        )
    assert 300 << 20 < error.value.required_memory_bytes < 900 << 20


def test_nodes_whose_sockets_are_deleted_are_replaced(program, tmp_path):
    async def run():
        async with start_pool(tmp_path / "sockets") as pool:
            for path in (tmp_path / "sockets").glob("*.sock"):
                path.unlink()
            return await pool.run_batch(program, 0, 4096)

    assert remove_costs(asyncio.run(run())) == compute_expected_result(program, 0, 4096)


def test_the_memory_limit_is_for_each_batch_of_a_node(tmp_path):
    program = build_program(tmp_path / "program", distance=7, rounds=7, batch_size=1 << 19)
    limit_bytes = int(1.3 * program.estimate_memory_bytes(program.batch_size))

    async def run():
        pool_options = {"counts": (1, 1, 1), "memory_limit_bytes": limit_bytes}
        async with start_pool(tmp_path / "sockets", **pool_options) as pool:
            alone = await pool.run_batch(program, 0, program.batch_size)
            batches = (
                pool.run_batch(program, 0, program.batch_size, user=u) for u in "abcdefghijkl"
            )
            return alone, await asyncio.gather(*batches)

    alone, results = asyncio.run(run())
    assert [remove_costs(result) for result in results] == [remove_costs(alone)] * 12


def test_a_decoder_that_sleeps_is_not_a_straggler(build_plugin_program, tmp_path):
    sleeping_program = build_plugin_program("sleeping")

    async def run():
        async with start_pool(tmp_path / "sockets", counts=(4, 1, 3)) as pool:
            return await pool.run_batch(sleeping_program, 0, 64)

    costs = asyncio.run(run()).costs
    assert costs["attempt_count"] == 1
    assert costs["decoder_cpu_ns"] > 1e9  # It withholds its node for over 4 s.


def test_a_slow_decoder_blocks_no_other_user_and_can_be_cancelled(
    program, build_plugin_program, tmp_path
):
    slow_program = build_plugin_program("spinning")

    async def run():
        async with start_pool(tmp_path / "sockets", counts=(4, 1, 1)) as pool:
            # At 5 ms a shot this batch outlasts the test's timeout.
            slow_batch = asyncio.create_task(pool.run_batch(slow_program, 0, 1 << 19, user="a"))
            await asyncio.sleep(3)
            await pool.run_batch(program, 0, 16384, user="b")
            assert not slow_batch.done()
            slow_batch.cancel()
            # Within one user and configuration, this batch would wait for the older one.
            return await pool.run_batch(slow_program, 0, 100, user="a")

    result = asyncio.run(run())
    assert (result.tally.shot_count, result.costs["attempt_count"]) == (100, 1)


def test_a_retry_decodes_only_the_missing_shots(build_plugin_program, tmp_path):
    slow_program = build_plugin_program("spinning")

    async def run():
        async with start_pool(tmp_path / "sockets") as pool:
            await pool.run_batch(slow_program, 0, 128)
            pid = list_pids(pool, "decoder")[0]
            batch = asyncio.create_task(pool.run_batch(slow_program, 0, 1000))
            await asyncio.sleep(1.5)
            os.kill(pid, signal.SIGKILL)
            return await batch

    result = asyncio.run(run())
    assert result.costs["attempt_count"] == 2
    assert remove_costs(result) == compute_expected_result(slow_program, 0, 1000)


def test_a_decoder_that_never_returns_blocks_nobody_and_is_freed_by_cancelling(
    program, build_plugin_program, tmp_path
):
    hanging_program = build_plugin_program("hanging")

    async def run():
        async with start_pool(tmp_path / "sockets", counts=(4, 1, 3)) as pool:
            old_pids = set(list_pids(pool, "decoder"))
            hanging_batch = asyncio.create_task(pool.run_batch(hanging_program, 0, 4096))
            await asyncio.sleep(1)
            result = await pool.run_batch(program, 0, 9001)
            assert not hanging_batch.done()
            hanging_batch.cancel()
            await wait_until(lambda: len(set(list_pids(pool, "decoder")) - old_pids) == 2)
            return result

    assert remove_costs(asyncio.run(run())) == compute_expected_result(program, 0, 9001)


def test_several_slow_configurations_leave_a_node_to_others(
    program, build_plugin_program, tmp_path
):
    looping_program = build_plugin_program("looping")

    async def run():
        async with start_pool(tmp_path / "sockets", counts=(4, 1, 3)) as pool:
            slow_runs = []
            for index in range(3):
                slow_program = dataclasses.replace(looping_program, key=f"slow-{index}")
                slow_runs.extend(pool.start_batches(0, [(slow_program, 4096)], user="a"))
                model = pool._get_cost_model(slow_program)
                await wait_until(lambda model=model: model.has_blocked_node)
            result = await asyncio.wait_for(pool.run_batch(program, 0, 4096, user="b"), 120)
            for slow_run in slow_runs:
                slow_run.task.cancel()
            return result

    assert remove_costs(asyncio.run(run())) == compute_expected_result(program, 0, 4096)


def test_a_fast_decoder_that_starts_to_hang_leaves_a_node_to_others(
    program, build_plugin_program, tmp_path
):
    hanging_program = build_plugin_program("hanging")

    async def run():
        async with start_pool(tmp_path / "sockets", counts=(4, 1, 2)) as pool:
            pool._get_cost_model(hanging_program).record_cpu_time("decoder", 10**6, 100)
            [hanging_run] = pool.start_batches(0, [(hanging_program, 16384)], user="a")
            nodes = pool._directory.list_usable_nodes
            await wait_until(lambda: sum(bool(node.long_step) for node in nodes("decoder")) == 2)
            result = await asyncio.wait_for(pool.run_batch(program, 0, 4096, user="b"), 120)
            assert not hanging_run.task.done()
            hanging_run.task.cancel()
            return result

    assert remove_costs(asyncio.run(run())) == compute_expected_result(program, 0, 4096)


def test_a_hanging_decoder_leaves_a_machine_of_one_core_to_others(
    program, build_plugin_program, tmp_path
):
    hanging_program = build_plugin_program("hanging")
    counts = NodeCounts.from_core_count(1).to_dict().values()

    async def run():
        async with start_pool(tmp_path / "sockets", counts=counts) as pool:
            pool.start_batches(0, [(hanging_program, 4096)], user="a")
            await wait_until(lambda: pool._get_cost_model(hanging_program).has_blocked_node)
            await asyncio.wait_for(pool.run_batch(program, 0, 4096, user="b"), 30)

    asyncio.run(run())


def test_idle_time_before_a_probe_is_not_busy_time(tmp_path):
    async def run():
        async with start_pool(tmp_path, counts=(1, 0, 0)) as pool:
            with contextlib.chdir(tmp_path):
                reader, writer = await asyncio.open_unix_connection(
                    pool.list_addresses()[0].socket_name
                )
            with contextlib.closing(writer):
                replies = []
                for delay_s, request in [
                    (0, Connect(PROTOCOL_VERSION)),
                    (0, Probe()),
                    (2, Probe()),
                ]:
                    await asyncio.sleep(delay_s)
                    payload = encode_message(request)
                    writer.write(FRAME_HEADER.pack(0, len(payload), 0, *CONTROL_LABEL) + payload)
                    size = FRAME_HEADER.unpack(await reader.readexactly(FRAME_HEADER.size))[1]
                    replies.append(REPLY_DECODER.decode(await reader.readexactly(size)))
                return replies[1:]

    first, second = asyncio.run(run())
    assert second.busy_ns - first.busy_ns < 1e9 + second.queued_ns - first.queued_ns


def list_mapped_arenas(pid):
    """Return the inodes of the arenas that process `pid` maps."""
    lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
    return {line.split()[4] for line in lines if "memfd:arena" in line}


@pytest.mark.parametrize("role", ["qpu", "decoder"])
def test_a_node_killed_with_shared_payloads_changes_no_result_and_leaks_no_arena(tmp_path, role):
    program = build_program(tmp_path / "program", distance=5, rounds=10, batch_size=1 << 16)

    async def run():
        async with start_pool(tmp_path / "sockets", counts=(4, 1, 1)) as pool:
            results = [await pool.run_batch(program, 0, 1 << 16)]
            assert len(list_mapped_arenas(list_pids(pool, "decoder")[0])) == 4
            pid = list_pids(pool, role)[0]
            old_arenas = list_mapped_arenas(pid)
            assert len(old_arenas) > 1
            batches = asyncio.gather(*(pool.run_batch(program, 0, 1 << 16) for _ in range(4)))
            await asyncio.sleep(0.02)
            os.kill(pid, signal.SIGKILL)
            results += await batches
            await wait_until(
                lambda: len(set(list_pids(pool, role)) - {pid}) == (4 if role == "qpu" else 1)
            )
            results.append(await pool.run_batch(program, 0, 1 << 16))
            pids = list_pids(pool, "qpu") + list_pids(pool, "decoder")
            await wait_until(lambda: not old_arenas & set().union(*map(list_mapped_arenas, pids)))
            return results

    expected = compute_expected_result(program, 0, 1 << 16)
    assert [remove_costs(result) for result in asyncio.run(run())] == [expected] * 6
