"""A restore that keeps client files valid. Each machine is a directory with its own ports."""

import asyncio
import os

import pytest

from qpunet import Client, QpunetError
from qpunet.deployment import launcher
from qpunet.network.identity import list_identities
from qpunet.worker.connection import HostConnector
from qpunet.worker.worker_file import read_worker_file
from tests.support.cluster import create_sweep, get_outcomes, run_command, wait_until

ADDRESS = f"127.78.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"


@pytest.fixture
def directories(tmp_path):
    paths = [tmp_path / name for name in ("old", "restored", "joined", "restored_again")]
    yield paths
    for path in paths:
        launcher.stop_local_cluster(path)


def run_cluster_command(*arguments, expected_code=0):
    process = run_command("cluster", *arguments)
    assert process.returncode == expected_code, process.stderr
    return process.stderr


def start_host(directory, port, *command, expected_code=0):
    options = ("--data-dir", directory, "--address", ADDRESS, "--port", port, "--cores", 1)
    return run_cluster_command(*command, *options, expected_code=expected_code)


def restore_host(source, directory, previous, port):
    options = ("--data-dir", directory, "--keep-authority", previous / "join.json")
    run_cluster_command("restore", source, *options)
    start_host(directory, port, "init")


def test_client_files_survive_two_restores_and_replaced_hosts_stop(directories, tmp_path):
    old, restored, joined, restored_again = directories
    start_host(old, 7420, "init")
    with Client(old / "client.toml", retry_timeout=2) as client:
        results = client.run(create_sweep())
        client.create_worker_file(tmp_path / "worker.toml")
        run_cluster_command("backup", "--data-dir", old, "--output", tmp_path / "backup")
        client.submit(create_sweep(seed=1))
        launcher.stop_local_cluster(old)
        restore_host(tmp_path / "backup", restored, old, 7420)
        with pytest.raises(QpunetError, match="which this ledger lacks"):
            client.list_sweeps()

    message = start_host(old, 7420, "join", restored / "join.json", expected_code=2)
    assert "belongs to another cluster" in message
    assert not launcher.is_local_cluster_running(old)

    start_host(joined, 7430, "join", restored / "join.json")
    launcher.stop_local_cluster(restored)
    [survivor] = list_identities(restored)
    restore_host(survivor.ledger_directory, restored_again, restored, 7420)
    wait_until(lambda: not launcher.is_local_cluster_running(joined))
    message = run_cluster_command("up", "--data-dir", joined, "--cores", 1, expected_code=1)
    assert "has replaced the one in" in message
    assert not launcher.is_local_cluster_running(joined)
    for directory in (old, restored, restored_again):
        with Client(directory / "client.toml") as client:
            assert get_outcomes(client.get_results(results.sweep_id)) == get_outcomes(results)
    connector = HostConnector(read_worker_file(tmp_path / "worker.toml"))
    asyncio.run(asyncio.wait_for(connector.check_admission(), 60))
