"""Starting and stopping clusters through the command line."""

import contextlib
import os
import signal
import socket
import stat
import subprocess
import sys

import httpx
import psutil
import pytest

from qpunet import Client, LocalCluster
from qpunet.operations import launcher
from qpunet.operations.client_file import read_client_file
from qpunet.operations.machine import DataDirectory
from qpunet.operations.ports import PortReservations
from qpunet.operations.provisioning import provision_standalone
from qpunet.support.errors import QpunetError
from qpunet.support.network.identity import load_identity
from tests.support.cluster import create_sweep, get_outcomes, is_alive, wait_until
from tests.support.commands import read_json_output, run_qpunet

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


def test_up_status_grow_and_down(create_directory):
    directory = create_directory()
    client_file = read_json_output("cluster", "up", "--data-dir", directory, *SIZE_OPTIONS)[
        "client_file"
    ]
    rows = read_json_output("cluster", "status", config=client_file)["processes"]
    assert {row["role"] for row in rows} == {"agent", "etcd", "qpu", "link", "decoder"}
    assert {row["state"] for row in rows} == {"running"}
    assert sum(row["role"] == "qpu" for row in rows) == 3
    assert "host-2" in run_qpunet("cluster", "status", "--data-dir", directory).stdout
    for path in (directory, *directory.iterdir()):
        assert not stat.S_IMODE(path.stat().st_mode) & 0o077, path

    resized = run_qpunet(
        "cluster", "up", "--data-dir", directory, "--qpu-nodes", 9, expected_code=1
    )
    assert "qpu_nodes = 3" in resized.stderr
    assert (
        len(read_json_output("cluster", "up", "--data-dir", directory, "--hosts", 4)["endpoints"])
        == 4
    )
    with Client(client_file) as client:
        assert client.run(create_sweep()).state == "completed"

    watchdog = psutil.Process(int((directory / "watchdog.pid").read_text()))
    processes = [watchdog, *watchdog.children(recursive=True)]
    assert {row["pid"] for row in rows} < {process.pid for process in processes}
    for _ in range(2):
        run_qpunet("cluster", "down", "--data-dir", directory)
        assert not any(map(is_alive, processes))
    assert len(list(directory.glob("*/ledger/reserve"))) == 4
    assert list(directory.glob("*/etcd/member"))


def test_stopped_local_cluster_keeps_no_space_for_a_full_disk(tmp_path):
    with LocalCluster(tmp_path / "data", qpu_nodes=3, cores=1):
        wait_until(lambda: list(tmp_path.glob("data/*/ledger/reserve")))
        assert list(tmp_path.glob("data/*/etcd"))
    assert not [*tmp_path.glob("data/*/ledger/reserve"), *tmp_path.glob("data/*/etcd")]


def test_failed_start_keeps_the_space_for_a_full_disk(tmp_path):
    directory = tmp_path / "data"
    try:
        run_qpunet("cluster", "up", "--data-dir", directory, "--cores", 0)
        wait_until(lambda: len(list(directory.glob("*/ledger/reserve"))) == 3)
    finally:
        run_qpunet("cluster", "down", "--data-dir", directory)
    etcd_directories, host = set(directory.glob("*/etcd")), load_identity(directory, "host-1")
    with socket.create_server((host.address, host.port)), pytest.raises(QpunetError, match="port"):
        launcher.start_local_cluster(directory, launcher.ClusterSize(cores=0), detach=True)
    assert len(list(directory.glob("*/ledger/reserve"))) == 3
    assert set(directory.glob("*/etcd")) >= etcd_directories != set()


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGKILL])
def test_an_interrupted_run_leaves_no_process(tmp_path, stop_signal):
    (tmp_path / "sweep.toml").write_text(ENDLESS_SWEEP_FILE)
    command = [sys.executable, "-m", "qpunet", "run", "sweep.toml", "--output", "out", "--hosts=1"]
    environment = os.environ | {"QPUNET_CONFIG": "", "XDG_CONFIG_HOME": str(tmp_path)}
    with subprocess.Popen(
        command,
        cwd=tmp_path,
        env=environment,
        stderr=subprocess.PIPE,
        start_new_session=True,
        # A shell's background job ignores SIGINT, and so would its children.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as run:
        assert any(b"Running sweep" in line for line in run.stderr)
        processes = psutil.Process(run.pid).children(recursive=True)
        os.killpg(run.pid, stop_signal)
        run.communicate()
    assert len(processes) > 5
    wait_until(lambda: not any(map(is_alive, processes)))


def test_a_shared_cluster_ends_with_its_last_user_unless_it_is_detached(create_directory):
    directory = create_directory()
    first = LocalCluster(directory, hosts=1, cores=1)
    with LocalCluster(directory) as second:
        first.close()
        assert second.client.list_sweeps() == []
    assert not launcher.is_local_cluster_running(directory)
    with LocalCluster(directory, cores=1):
        run_qpunet("cluster", "up", "--data-dir", directory)
    assert launcher.is_local_cluster_running(directory)


def test_a_taken_port_is_named(create_directory):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        process = run_qpunet(
            "cluster", "up", "--data-dir", create_directory(), "--port", port, expected_code=1
        )
    assert f"cannot listen on 127.0.0.1 port {port}" in process.stderr


def test_only_the_first_host_needs_its_port(tmp_path):
    directory = DataDirectory(tmp_path)
    with contextlib.closing(PortReservations()) as reservations:
        first_port, _ = provision_standalone(directory, 2, None, False, reservations).ports.values()
    with contextlib.ExitStack() as stack:
        stack.callback(reservations.close)
        with contextlib.suppress(OSError):  # Another program may have taken it already.
            stack.enter_context(socket.create_server(("127.0.0.1", first_port + 1)))
        ports = list(
            provision_standalone(directory, 3, first_port, False, reservations).ports.values()
        )
    assert ports[0] == first_port
    assert len({*ports, first_port + 1}) == 4


def test_a_port_is_reserved_before_its_agent_listens(tmp_path):
    first, second = (DataDirectory(tmp_path / name) for name in "ab")
    first.path.mkdir()
    second.path.mkdir()
    with (
        contextlib.closing(PortReservations()) as reservations,
        contextlib.closing(PortReservations()) as other_reservations,
    ):
        settings = provision_standalone(first, 1, None, False, reservations)
        second.write_settings(settings)  # Both directories now prefer the same port.
        assert provision_standalone(second, 1, None, False, other_reservations) != settings
        reservations.close()
        assert provision_standalone(second, 1, None, False, other_reservations) == settings


def test_down_refuses_a_directory_without_a_cluster(tmp_path):
    process = run_qpunet("cluster", "down", "--data-dir", tmp_path, expected_code=2)
    assert "holds no cluster" in process.stderr


@contextlib.contextmanager
def pause_leased_decoder(client, sweep, other_directory):
    """Submit `sweep`, and yield its ID once a machine whose decoders are paused has a batch."""
    run_qpunet("cluster", "drain", "--data-dir", other_directory)
    status = client.get_cluster_status()
    [host_name] = (host["host"] for host in status["hosts"] if host["state"] != "draining")
    rows = (row for row in status["processes"] if row["host"] == host_name)
    decoders = [psutil.Process(row["pid"]) for row in rows if row["role"] == "decoder"]
    for decoder in decoders:
        decoder.suspend()
    try:
        sweep_id = client.submit(sweep)
        wait_until(lambda: any(u["running_batches"] for u in client.get_cluster_status()["users"]))
        run_qpunet("cluster", "drain", "--undo", "--data-dir", other_directory)
        yield sweep_id
    finally:
        for decoder in decoders:
            decoder.resume()


@pytest.mark.xdist_group("shared_cluster")
def test_machines_join_over_https_and_share_a_sweep(create_directory, shared_cluster, tmp_path):
    first, second = create_directory(), create_directory()
    address = f"127.77.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
    options = ("--qpu-nodes", 2, "--qpus-per-node", 1, "--cores", 1)
    hosts = (
        "--address",
        address,
        "--name=first",
        "--peer",
        f"second={address}:7430",
        "--keys-dir",
        tmp_path / "keys",
    )
    first_settings = read_json_output("cluster", "init", "--data-dir", first, *hosts, *options)
    client_file, join_file = first_settings["client_file"], tmp_path / "keys" / "join-second.json"
    read_json_output("cluster", "join", join_file, "--data-dir", second, *options)
    run_qpunet("cluster", "up", "--data-dir", first)

    user_file = tmp_path / "ada.toml"
    read_json_output("user", "add", "ada", "--output", user_file, config=client_file)
    settings = read_client_file(user_file)
    assert settings.endpoints == (f"https://{address}:7420", f"https://{address}:7430")
    with pytest.raises(httpx.ConnectError, match="CERTIFICATE_VERIFY_FAILED"):
        httpx.get(f"{settings.endpoints[0]}/health", trust_env=False)

    sweep = create_sweep(shots=2_000_000, batch_size=8192)
    with Client(user_file) as client:
        expected_outcomes = get_outcomes(shared_cluster.client.run(sweep))
        assert get_outcomes(client.run(sweep)) == expected_outcomes
        sweep = create_sweep(shots=2_000_000, batch_size=8192, seed=1)  # Nothing to reuse.
        expected_outcomes = get_outcomes(shared_cluster.client.run(sweep))
        with pause_leased_decoder(client, sweep, second) as sweep_id:
            assert get_outcomes(client.wait_for_results(sweep_id)) == expected_outcomes

    assert read_json_output("user", "revoke", "ada", config=client_file) == {"name": "ada"}
    assert "revoked" in run_qpunet("list", config=user_file, expected_code=1).stderr


def test_a_foreground_cluster_runs_until_sigterm(create_directory):
    directory = create_directory()
    arguments = ["cluster", "up", "--data-dir", directory, "--hosts=1", "--cores=1", "--foreground"]
    with subprocess.Popen([sys.executable, "-m", "qpunet", *arguments]) as service:
        try:
            wait_until(lambda: launcher.is_local_cluster_running(directory))
            with Client(launcher.start_local_cluster(directory)) as client:
                assert len(client.get_cluster_status()["hosts"]) == 1
            processes = psutil.Process(service.pid).children(recursive=True)
        finally:
            service.terminate()
    assert service.returncode == 0
    assert processes
    assert not any(map(is_alive, processes))
