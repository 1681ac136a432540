"""Gangs that span machines. Each socket directory stands for a machine, with TLS between them."""

import asyncio
import contextlib
import os
import signal

import psutil
import pytest

from qpunet.compute.gangs import batch_memory
from qpunet.compute.gangs.batch_program import BatchFailedError
from qpunet.compute.nodes.messages import TlsFiles
from qpunet.operations.hosts import create_local_hosts
from qpunet.support.errors import UnavailableError
from tests.support.node_pools import (
    build_program,
    compute_expected_result,
    list_pids,
    remove_costs,
    start_pool,
)

SHOT_COUNT = 200_001
MEMORY_LIMIT_BYTES = 128 << 20


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    plan = {"partition": "contiguous", "remote_gate": "state"}
    return build_program(tmp_path_factory.mktemp("program"), distance=5, qpu_count=6, plan=plan)


def create_tls_options(directory):
    """Return the node options of a host of a new cluster."""
    files = create_local_hosts(directory, 1)[0].credentials
    paths = (files.ca_path, files.certificate_path, files.key_path)
    return {"listen_host": "127.0.0.1", "tls": TlsFiles(*map(str, paths))}


@contextlib.asynccontextmanager
async def start_machines(directory, local_options, remote_options):
    """Yield a pool with two QPU nodes that asks for one QPU per node, and a pool with four."""
    async with start_pool(directory / "b", host="b", counts=(4, 0, 0), **remote_options) as remote:

        async def list_remote_nodes():
            return remote.list_addresses()

        async with start_pool(
            directory / "a",
            counts=(2, 1, 2),
            qpus_per_node=1,
            list_remote_nodes=list_remote_nodes,
            **local_options,
        ) as local:
            yield local, remote


def test_a_gang_across_machines_gives_the_same_bits_and_survives_remote_faults(program, tmp_path):
    options = create_tls_options(tmp_path / "cluster")

    async def run():
        async with start_machines(tmp_path, options, options) as (local, remote):
            results = [await local.run_batch(program, 0, SHOT_COUNT)]
            paused_pid, killed_pid, *_ = list_pids(remote, "qpu")
            os.kill(paused_pid, signal.SIGSTOP)
            results.append(await local.run_batch(program, 0, SHOT_COUNT))
            os.kill(killed_pid, signal.SIGKILL)
            results.append(await local.run_batch(program, 0, SHOT_COUNT))
            return results

    results = asyncio.run(run())
    expected = compute_expected_result(program, 0, SHOT_COUNT)
    assert [remove_costs(result) for result in results] == [expected] * 3
    # The second attempt shows that the paused node, on the other machine, was in the gang.
    assert [result.costs["attempt_count"] for result in results[:2]] == [1, 2]


@contextlib.asynccontextmanager
async def start_small_machines(directory, memory_limits_bytes, **overrides):
    """Yield one pool for each memory limit. Each has enough nodes for a whole gang."""
    names, pools = [f"host-{index}" for index in range(len(memory_limits_bytes))], []
    options = (
        create_tls_options(directory / "cluster") | {"list_host_names": names.copy} | overrides
    )

    async def list_remote_nodes():
        return [address for pool in pools for address in pool.list_addresses()]

    async with contextlib.AsyncExitStack() as stack:
        for index, limit_bytes in enumerate(memory_limits_bytes):
            pool = start_pool(
                directory / str(index),
                host=f"host-{index}",
                counts=(6, 1, 1),
                memory_limit_bytes=limit_bytes,
                list_remote_nodes=list_remote_nodes,
                **options,
            )
            pools.append(await stack.enter_async_context(pool))
        yield pools


def count_oversized_shots(program):
    """Return the size of a batch that needs two machines with `MEMORY_LIMIT_BYTES`."""
    return int(1.4 * MEMORY_LIMIT_BYTES / program.estimate_memory_bytes(1000) * 1000)


async def retry_batch(pool, program, shot_count):
    """Run a batch again after each transient failure, as the scheduler does."""
    async with asyncio.timeout(120):
        while True:
            with contextlib.suppress(UnavailableError):
                return await pool.run_batch(program, 0, shot_count)
            await asyncio.sleep(0.05)


def count_used_qpu_nodes(pool):
    mappings = (psutil.Process(pid).memory_maps() for pid in list_pids(pool, "qpu"))
    return sum(any("/qpu-" in entry.path for entry in entries) for entries in mappings)


def test_batches_over_the_memory_limit_span_machines_in_turn(program, tmp_path):
    shot_count = count_oversized_shots(program)

    async def run():
        async with start_small_machines(tmp_path, [MEMORY_LIMIT_BYTES] * 2) as pools:
            results = [await retry_batch(pools[0], program, shot_count)]
            assert count_used_qpu_nodes(pools[0]) == 3
            batches = [asyncio.create_task(retry_batch(p, program, shot_count)) for p in pools]
            while not any(batch.done() for batch in batches):
                assert not all(pool._attempts for pool in pools)
                await asyncio.sleep(0.005)
            return results + await asyncio.gather(*batches)

    expected = compute_expected_result(program, 0, shot_count)
    assert [remove_costs(result) for result in asyncio.run(run())] == [expected] * 3


def test_a_batch_over_the_memory_limit_survives_a_paused_remote_node(program, tmp_path, caplog):
    shot_count = count_oversized_shots(program)

    async def run():
        async with start_small_machines(tmp_path, [MEMORY_LIMIT_BYTES] * 2) as (local, remote):
            await retry_batch(local, program, shot_count)
            for pid in list_pids(remote, "qpu")[:4]:  # At least one of them is in the gang.
                os.kill(pid, signal.SIGSTOP)
            return await retry_batch(local, program, shot_count)

    result = asyncio.run(run())
    assert "is stalled" in caplog.text
    assert remove_costs(result) == compute_expected_result(program, 0, shot_count)


@pytest.mark.parametrize("has_answered", [True, False])
def test_a_batch_over_the_memory_limit_waits_for_a_machine_that_is_down(
    program, tmp_path, monkeypatch, has_answered
):
    monkeypatch.setattr(batch_memory, "_MACHINE_TIMEOUT_S", 0.1)
    shot_count = count_oversized_shots(program)

    async def run():
        async with start_small_machines(tmp_path, [MEMORY_LIMIT_BYTES] * 2) as (local, remote):
            if has_answered:
                await retry_batch(local, program, shot_count)
            fork_server_pid = psutil.Process(list_pids(remote, "qpu")[0]).ppid()
            os.kill(fork_server_pid, signal.SIGSTOP)
            for pid in list_pids(remote, "qpu"):
                os.kill(pid, signal.SIGKILL)
            with pytest.raises(UnavailableError, match="but 0 are up"):
                await asyncio.wait_for(local.run_batch(program, 0, shot_count), 60)
            batch = asyncio.create_task(retry_batch(local, program, shot_count))
            await asyncio.sleep(1)
            assert not batch.done()
            os.kill(fork_server_pid, signal.SIGCONT)
            return await batch

    assert remove_costs(asyncio.run(run())) == compute_expected_result(program, 0, shot_count)


def test_a_batch_fails_if_the_other_machines_are_too_small(program, tmp_path, monkeypatch):
    monkeypatch.setattr(batch_memory, "_MACHINE_TIMEOUT_S", 1.0)

    async def run():
        limits_bytes = [MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES // 4]
        async with start_small_machines(tmp_path, limits_bytes) as (local, _):
            await retry_batch(local, program, count_oversized_shots(program))

    with pytest.raises(BatchFailedError, match=r"needs 1 more with \d+ MiB each, but 0 answered"):
        asyncio.run(run())


def test_nodes_of_another_cluster_are_not_used(program, tmp_path, caplog):
    local_options, remote_options = (create_tls_options(tmp_path / name) for name in "xy")

    async def run():
        async with start_machines(tmp_path, local_options, remote_options) as (local, _):
            return await local.run_batch(program, 0, 5000)

    assert remove_costs(asyncio.run(run())) == compute_expected_result(program, 0, 5000)
    assert "CERTIFICATE_VERIFY_FAILED" in caplog.text


def test_a_node_refuses_a_coordinator_with_a_foreign_certificate(program, tmp_path):
    foreign, remote_options = (create_tls_options(tmp_path / name) for name in "xy")
    files = TlsFiles(remote_options["tls"].ca, foreign["tls"].certificate, foreign["tls"].key)

    async def run():
        async with start_machines(tmp_path, foreign | {"tls": files}, remote_options) as machines:
            return await machines[0].run_batch(program, 0, 5000)

    result = asyncio.run(run())
    # An accepted coordinator would have lost an attempt: its own nodes have the same certificate.
    assert result.costs["attempt_count"] == 1
    assert remove_costs(result) == compute_expected_result(program, 0, 5000)


def test_a_batch_spans_no_drained_host_and_fails_once_that_has_left(program, tmp_path, monkeypatch):
    monkeypatch.setattr(batch_memory, "_MACHINE_TIMEOUT_S", 0.1)
    shot_count, members = count_oversized_shots(program), {"host-0": True, "host-1": True}
    options = {"list_host_names": members.keys, "is_in_service": members.get}

    async def run():
        async with start_small_machines(tmp_path, [MEMORY_LIMIT_BYTES] * 2, **options) as pools:
            await retry_batch(pools[0], program, shot_count)
            members["host-1"] = False
            with pytest.raises(UnavailableError, match="but 0 are up and not drained"):
                await pools[0].run_batch(program, 0, shot_count)
            del members["host-1"]
            with pytest.raises(BatchFailedError, match="but 0 answered"):
                await retry_batch(pools[0], program, shot_count)

    asyncio.run(run())
