"""Starting and stopping clusters through the command line."""

import json
import os
import signal
import socket
import stat
import subprocess
import sys

import httpx
import psutil
import pytest

from qpunet import Client
from qpunet.cluster import launcher
from qpunet.cluster.client_file import read_client_file
from tests.support.cluster import create_sweep, get_outcomes, is_alive, run_command, wait_until

SIZE_OPTIONS = ("--qpu-nodes", 3, "--cores", 1)
ENDLESS_SWEEP_FILE = """
circuit = { generator = "repetition_code:memory", distance = 3, rounds = 2, noise = 0.01 }
shots = 100_000_000_000
network.qpu_count = 2
"""


@pytest.fixture
def create_directory(tmp_path):
    """Returns paths longer than a Unix socket's, and stops their clusters after the test."""
    directories = []

    def create():
        directories.append(tmp_path / ("long name " * 15) / str(len(directories)))
        return directories[-1]

    yield create
    for directory in directories:
        launcher.stop_local_cluster(directory)


def run_json(*arguments, **options):
    process = run_command(*arguments, "--format", "json", **options)
    assert process.returncode == 0, process.stderr
    return json.loads(process.stdout)


def test_up_status_grow_and_down(create_directory):
    directory = create_directory()
    client_file = run_json("cluster", "up", "--data-dir", directory, *SIZE_OPTIONS)["client_file"]
    rows = run_json("cluster", "status", client_file=client_file)["processes"]
    assert {row["role"] for row in rows} == {"agent", "etcd", "qpu", "link", "decoder"}
    assert {row["state"] for row in rows} == {"running"}
    assert sum(row["role"] == "qpu" for row in rows) == 3
    assert "host-2" in run_command("cluster", "status", "--data-dir", directory).stdout
    for path in (directory, *directory.iterdir()):
        assert not stat.S_IMODE(path.stat().st_mode) & 0o077, path

    resized = run_command("cluster", "up", "--data-dir", directory, "--qpu-nodes", 9)
    assert (resized.returncode, "qpu_nodes = 3" in resized.stderr) == (1, True)
    assert len(run_json("cluster", "up", "--data-dir", directory, "--hosts", 4)["endpoints"]) == 4
    with Client(client_file) as client:
        assert client.run(create_sweep()).state == "completed"

    watchdog = psutil.Process(int((directory / "watchdog.pid").read_text()))
    processes = [watchdog, *watchdog.children(recursive=True)]
    assert {row["pid"] for row in rows} < {process.pid for process in processes}
    for _ in range(2):
        assert run_command("cluster", "down", "--data-dir", directory).returncode == 0
        assert not any(map(is_alive, processes))


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGKILL])
def test_an_interrupted_run_leaves_no_process(tmp_path, stop_signal):
    (tmp_path / "sweep.toml").write_text(ENDLESS_SWEEP_FILE)
    command = [sys.executable, "-m", "qpunet", "run", "sweep.toml", "--output", "out", "--hosts=1"]
    environment = os.environ | {"QPUNET_CONFIG": "", "XDG_CONFIG_HOME": str(tmp_path)}
    with subprocess.Popen(
        command, cwd=tmp_path, env=environment, stderr=subprocess.PIPE, start_new_session=True
    ) as run:
        assert any(b"Running sweep" in line for line in run.stderr)
        processes = psutil.Process(run.pid).children(recursive=True)
        os.killpg(run.pid, stop_signal)
        run.communicate()
    assert len(processes) > 5
    wait_until(lambda: not any(map(is_alive, processes)))


def test_a_taken_port_is_named(create_directory):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        process = run_command("cluster", "up", "--data-dir", create_directory(), "--port", port)
    assert process.returncode == 1
    assert f"cannot listen on 127.0.0.1 port {port}" in process.stderr


def test_down_refuses_a_directory_without_a_cluster(tmp_path):
    process = run_command("cluster", "down", "--data-dir", tmp_path)
    assert (process.returncode, "holds no cluster" in process.stderr) == (2, True)


def test_machines_join_over_https_and_share_a_sweep(create_directory, shared_cluster, tmp_path):
    first, second = create_directory(), create_directory()
    address = f"127.77.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
    options = ("--address", address, "--qpu-nodes", 2, "--qpus-per-node", 1, "--cores", 1)
    client_file = run_json("cluster", "init", "--data-dir", first, *options)["client_file"]
    run_json("cluster", "join", first / "join.json", "--data-dir", second, "--port", 7430, *options)

    user_file = tmp_path / "ada.toml"
    run_json("user", "add", "ada", "--output", user_file, client_file=client_file)
    settings = read_client_file(user_file)
    assert settings.endpoints == (f"https://{address}:7420", f"https://{address}:7430")
    with pytest.raises(httpx.ConnectError, match="CERTIFICATE_VERIFY_FAILED"):
        httpx.get(f"{settings.endpoints[0]}/health", trust_env=False)

    sweep = create_sweep(shots=2_000_000, batch_size=8192)
    with Client(user_file) as client:
        assert get_outcomes(client.run(sweep)) == get_outcomes(shared_cluster.client.run(sweep))

    assert run_command("user", "revoke", "ada", client_file=client_file).returncode == 0
    refused = run_command("list", client_file=user_file)
    assert (refused.returncode, "revoked" in refused.stderr) == (1, True)
