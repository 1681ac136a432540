"""Real local clusters for tests, and small sweeps to run on them."""

import contextlib
import os
import secrets
import subprocess
import sys
import time
from dataclasses import replace

import httpx
import psutil
import pytest

from qpunet import Client, Sweep
from qpunet.operations import launcher
from qpunet.operations.machine import DataDirectory
from qpunet.spec.batches import combine_digests

SMALL_SIZE = launcher.ClusterSize(hosts=3, qpu_nodes=4, cores=2)
ENDLESS_SHOTS = 10**10
"""A configuration with this many shots runs until it is cancelled."""


def wait_until(predicate, timeout=120):
    """Return the first true value of `predicate()`."""
    deadline = time.monotonic() + timeout
    while not (value := predicate()):
        assert time.monotonic() < deadline, f"{predicate} is still false after {timeout} s"
        time.sleep(0.05)
    return value


def run_command(*arguments, client_file=None):
    """Run `qpunet` in a new process, and return the completed process with its text output."""
    command = [sys.executable, "-m", "qpunet", *map(str, arguments)]
    environment = os.environ | {"QPUNET_CONFIG": str(client_file or "")}
    return subprocess.run(
        command, input="", capture_output=True, text=True, env=environment, check=False
    )


def create_sweep(**keys):
    """Return a distance-3 memory experiment on 4 QPUs. `keys` replace its top-level keys."""
    circuit = {"generator": "surface_code:rotated_memory_x", "distance": 3, "rounds": 3}
    defaults = {
        "circuit": circuit | {"noise": 0.002},
        "network": {"qpu_count": 4, "data_qubits": 8},
        "plan": {"partition": "graph", "remote_gate": "gate"},
        "shots": 10_001,
        "batch_size": 4096,
    }
    return Sweep(defaults | keys)


def get_outcomes(results):
    """Return what must not depend on the cluster or on faults, for each configuration."""
    keys = ("state", "committed_shots", "errors", "detection_events", "outcome_digest")
    return [{key: result[key] for key in keys} for result in results["configurations"]]


def compute_outcomes(sweep, circuit_text=None):
    """Return the `get_outcomes` of `circuit_text` or generated circuits, without a cluster."""
    from faults.expected_results import (
        compute_expected_results,
    )  # It loads Numba, which most tests do not need.

    outcomes = []
    for configuration in sweep.configurations:
        batch_count = -(-configuration.shots // configuration.batch_size)
        batches = compute_expected_results(configuration, circuit_text, batch_count).batches
        names = ("committed_shots", "errors", "detection_events")
        counts = {name: sum(batch.counts[name] for batch in batches) for name in names}
        digest = combine_digests(batch.digest for batch in batches)
        outcomes.append({"state": "completed", **counts, "outcome_digest": digest})
    return outcomes


def is_alive(process):
    """Return whether a `psutil.Process` has not exited."""
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


class RunningCluster:
    """A cluster that runs inside a `with` block. `client` has the administrator's token."""

    def __init__(self, data_directory, size=SMALL_SIZE):
        self.directory = DataDirectory(data_directory)
        self.size = size
        self._clients = contextlib.ExitStack()

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *exception):
        self._clients.close()
        self.stop()

    def start(self):
        self.settings = launcher.start_local_cluster(self.directory.path, self.size)
        self.client = self._clients.enter_context(Client(self.settings))
        status_settings = replace(self.settings, token=self.directory.read_status_token())
        self.status_client = self._clients.enter_context(Client(status_settings))

    def stop(self):
        launcher.stop_local_cluster(self.directory.path)

    def add_user(self, name=None, is_administrator=False):
        """Return the name and the client of a new user."""
        account = {"name": name or secrets.token_hex(4), "is_administrator": is_administrator}
        token = self.client.request("POST", "/v1/users", json=account).json()["token"]
        client = self._clients.enter_context(Client(replace(self.settings, token=token)))
        return account["name"], client

    def open_session(self, host_index=0, token=None):
        """Return a plain HTTP client of one host, without failover or retries."""
        headers = {"Authorization": f"Bearer {token or self.settings.token}"}
        endpoint = self.settings.endpoints[host_index]
        session = httpx.Client(base_url=endpoint, headers=headers, timeout=60, trust_env=False)
        return self._clients.enter_context(session)

    def list_processes(self, **fields):
        """Return the `psutil.Process` of each row of the status that has the values `fields`."""
        rows = self.status_client.get_cluster_status()["processes"]
        return [psutil.Process(row["pid"]) for row in rows if fields.items() <= row.items()]

    def list_process_tree(self):
        """Return the watchdog and all of its descendants."""
        watchdog = psutil.Process(self.directory.get_watchdog_pid())
        return [watchdog, *watchdog.children(recursive=True)]

    def get_leader_name(self):
        hosts = self.status_client.get_cluster_status()["hosts"]
        return next((host["host"] for host in hosts if host["is_leader"]), None)

    def wait_for_shots(self, sweep_id, shot_count=1):
        """Return the sweep's progress once at least `shot_count` shots are committed."""
        updates = self.client.watch_progress(sweep_id)
        return next(progress for progress in updates if progress["committed_shots"] >= shot_count)


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    """One cluster for all tests that inject no fault and leave no sweep running."""
    with RunningCluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster
