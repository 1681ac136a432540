"""Clusters of several machines, whose data directories share a loopback address of this process."""

import os
import subprocess
import sys

import pytest

from qpunet import Client
from qpunet.operations import launcher
from tests.support.cluster import run_command

ADDRESS = f"127.80.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
PORTS = 7420, 7430, 7440, 7450, 7460


@pytest.fixture(autouse=True)
def stop_clusters(tmp_path):
    yield
    for path in tmp_path.rglob("watchdog.pid"):
        launcher.stop_local_cluster(path.parent)


def run_cluster_command(command, directory, *arguments, expected_code=0):
    process = run_command("cluster", command, "--data-dir", directory, *arguments)
    assert process.returncode == expected_code, process.stderr
    assert "Traceback" not in process.stderr
    return process.stderr


def start_single_host(directory, *options):
    options = options or ("--cores", 0)
    return run_cluster_command("init", directory, "--address", ADDRESS, "--single-host", *options)


def list_members(client_file):
    with Client(client_file) as client:
        return [host["host"] for host in client.get_cluster_status()["hosts"]]


class Machines:
    """Host `h<index>` has the data directory `self[index]`, and the port `PORTS[index]`."""

    def __init__(self, root, options=("--cores", 0)):
        self.root = root
        self.options = options
        self.keys_directory = root / "keys"
        self.client_file = self[0] / "client.toml"

    def __getitem__(self, index):
        return self.root / f"machine-{index}"

    def get_join_file(self, index):
        return self.keys_directory / f"join-h{index}.json"

    def declare_hosts(self, host_count):
        peers = (f"--peer=h{index}={ADDRESS}:{PORTS[index]}" for index in range(1, host_count))
        options = "--address", ADDRESS, "--name", "h0", "--keys-dir", self.keys_directory
        return run_cluster_command("init", self[0], *options, *peers, *self.options)

    def join_host(self, index, expected_code=0):
        arguments = self.get_join_file(index), *self.options
        return run_cluster_command("join", self[index], *arguments, expected_code=expected_code)

    def start_cluster(self, host_count):
        self.declare_hosts(host_count)
        for index in range(1, host_count):
            self.join_host(index)
        return self

    def write_join_file(self, index, *options, expected_code=0):
        """Later `options` replace the host's usual ones."""
        self.get_join_file(index).unlink(missing_ok=True)
        process = run_command(
            *("cluster", "join-file", "--authority", self.keys_directory / "authority.json"),
            *("--address", ADDRESS, "--port", PORTS[index], "--name", f"h{index}"),
            *("--output", self.get_join_file(index), *options),
            client_file=self.client_file,
        )
        assert process.returncode == expected_code, process.stderr
        return process.stderr

    def start_in_background(self, *indices):
        """Start stopped hosts at once, and return their `cluster up` processes."""

        command = [sys.executable, "-m", "qpunet", "cluster", "up", *map(str, self.options)]
        return [subprocess.Popen([*command, "--data-dir", self[index]]) for index in indices]

    def stop_hosts(self, *indices):
        for index in indices:
            launcher.stop_local_cluster(self[index])
