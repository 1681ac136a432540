"""Gangs that span machines. Each socket directory stands for a machine, with TLS between them."""

import asyncio
import contextlib
import os
import signal

import pytest

from qpunet.cluster.control.identity import create_local_hosts
from qpunet.nodes.messages import TlsFiles
from tests.support.node_pools import (
    build_program,
    compute_expected_result,
    list_pids,
    remove_costs,
    start_pool,
)

SHOT_COUNT = 200_001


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
