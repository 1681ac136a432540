"""The operator's commands delete and replace only what they may, and start no wrong cluster."""

import shutil
import socket
import subprocess
import sys
from dataclasses import replace

import pytest

from qpunet import Client
from qpunet.compute.worker.worker_file import read_worker_file
from qpunet.operations import launcher
from qpunet.operations.client_file import read_client_file
from qpunet.operations.join_files import resolve_host
from qpunet.operations.machine import DataDirectory, lock_directory
from qpunet.operations.temporary_keys import enable_temporary_keys
from qpunet.support.errors import InvalidInputError, QpunetError
from tests.support.cluster import SMALL_SIZE, RunningCluster, run_command, wait_until
from tests.support.killed_command import run_killed_command
from tests.support.machines import (
    ADDRESS,
    Machines,
    list_members,
    run_cluster_command,
    start_single_host,
    stop_clusters,  # noqa: F401
)

IDLE_SIZE = replace(SMALL_SIZE, hosts=1, cores=0)


def test_simultaneous_leaves_remove_one_host(tmp_path):
    def is_waiting_for_lock(process):
        with open("/proc/locks") as locks:
            return any("->" in line and f" {process.pid} " in line for line in locks)

    command = [sys.executable, "-m", "qpunet", "cluster", "leave", "--data-dir", tmp_path]
    with RunningCluster(tmp_path, replace(IDLE_SIZE, hosts=3)):
        with lock_directory(tmp_path):
            processes = [subprocess.Popen(command) for _ in range(2)]
            wait_until(lambda: all(map(is_waiting_for_lock, processes)))
        assert [process.wait() for process in processes] == [0, 0]
        names = sorted(path.parts[-3] for path in tmp_path.glob("*/ledger/replica.sqlite"))
        assert names == list_members(tmp_path / "client.toml") == ["host-0", "host-1"]


def test_cluster_starts_with_a_host_whose_leave_was_interrupted(tmp_path):
    with RunningCluster(tmp_path, replace(IDLE_SIZE, hosts=3)):
        assert run_killed_command(0, tmp_path, "cluster", "leave", "--data-dir", tmp_path)
    with RunningCluster(tmp_path, IDLE_SIZE) as cluster:
        settings = replace(cluster.settings, endpoints=cluster.settings.endpoints[:1])
        with Client(settings) as client:  # It retries during an election.
            hosts = client.get_cluster_status()["hosts"]
        assert [host["host"] for host in hosts] == ["host-0", "host-1"]
        assert "host-2 has left" in run_cluster_command("leave", tmp_path)


@pytest.mark.parametrize("has_temporary_keys", [False, True])
def test_cluster_grows_after_an_interrupted_leave(tmp_path, has_temporary_keys):
    if has_temporary_keys:
        enable_temporary_keys(tmp_path)
    with RunningCluster(tmp_path, replace(IDLE_SIZE, hosts=3)):
        assert run_killed_command(0, tmp_path, "cluster", "leave", "--data-dir", tmp_path)
    with RunningCluster(tmp_path, replace(IDLE_SIZE, hosts=4)):
        assert sorted(list_members(tmp_path / "client.toml")) == [f"host-{i}" for i in range(4)]
    assert not launcher.is_local_cluster_running(tmp_path)


def test_start_repairs_settings_that_a_running_cluster_has_lost(tmp_path):
    run_cluster_command("up", tmp_path / "data", "--hosts=1", "--cores=0")
    (tmp_path / "data" / "machine.json").unlink()
    run_cluster_command("up", tmp_path / "data", "--cores=0")
    assert list_members(tmp_path / "data" / "client.toml") == ["host-0"]


def test_directory_whose_host_has_left_starts_no_cluster_and_lends_no_token(tmp_path):
    machines = Machines(tmp_path).start_cluster(3)
    first, second = machines[0], machines[1]
    former = read_client_file(first / "client.toml")
    run_cluster_command("backup", second, "--output", tmp_path / "backup")
    assert run_killed_command(0, first, "cluster", "leave", "--data-dir", first)
    run_cluster_command("leave", first)
    assert "has left its cluster" in run_cluster_command("up", first, expected_code=2)
    assert read_client_file(first / "client.toml") == former

    run_cluster_command("restore", first, tmp_path / "backup")
    with RunningCluster(first, IDLE_SIZE) as cluster:
        assert cluster.open_session(token=former.token).get("/v1/users").status_code == 401
    assert list(map(read_client_file, first.glob("client.toml.former-*"))) == [former]


@pytest.mark.parametrize("command", ["leave", "drain", "recover", "backup"])
def test_stopped_copy_does_not_reach_the_original(tmp_path, command):
    with RunningCluster(tmp_path / "original", replace(IDLE_SIZE, hosts=2)):
        ignore = shutil.ignore_patterns("sockets", "cache", "etcd*", "ledger", "*.partial")
        shutil.copytree(tmp_path / "original", tmp_path / "copy", ignore=ignore)
        options = ("--output", tmp_path / "backup") if command == "backup" else ()
        message = run_cluster_command(command, tmp_path / "copy", *options, expected_code=1)
        assert "is running; start it" in message


@pytest.mark.parametrize("name", ["cache/a.csv", "host-0/a.csv", "client.toml"])
def test_first_start_refuses_to_replace_other_files(tmp_path, name):
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_text("mine")
    with pytest.raises(InvalidInputError, match=name.split("/")[0]):
        RunningCluster(tmp_path, IDLE_SIZE).start()
    assert (tmp_path / name).read_text() == "mine"


def test_files_that_appear_in_a_stopped_cache_are_kept(tmp_path):
    with RunningCluster(tmp_path, IDLE_SIZE):
        (tmp_path / "cache").mkdir(exist_ok=True)
    (tmp_path / "cache").mkdir()
    (tmp_path / "cache" / "a.csv").write_text("mine")
    with RunningCluster(tmp_path, IDLE_SIZE):
        assert [path.read_text() for path in tmp_path.glob("cache.former-*/a.csv")] == ["mine"]


@pytest.mark.parametrize("name", ["cache", "logs", "sockets", "founding-ledger"])
def test_host_cannot_have_the_name_of_another_directory(tmp_path, name):
    with pytest.raises(InvalidInputError, match="reserved"):
        launcher.create_first_member(tmp_path, resolve_host(ADDRESS, 7420, name))
    assert not list(tmp_path.iterdir())


def test_existing_host_named_cache_keeps_its_ledger(tmp_path):
    (tmp_path / "identity" / "cache").mkdir(parents=True)
    (tmp_path / "cache" / "ledger").mkdir(parents=True)
    DataDirectory(tmp_path).claim_cache()
    DataDirectory(tmp_path).delete_cache()
    assert (tmp_path / "cache" / "ledger").exists()


def test_refused_start_creates_no_host(tmp_path):
    for expected_names in ([], ["host-0", "host-1"]):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            options = ("--hosts", 5, "--port", listener.getsockname()[1])
            run_cluster_command("up", tmp_path, *options, expected_code=1)
        with pytest.raises(QpunetError, match="etcd"):
            launcher.start_local_cluster(tmp_path, SMALL_SIZE, etcd_path=tmp_path / "missing")
        assert sorted(path.name for path in tmp_path.glob("**/host-?")) == sorted(
            2 * expected_names
        )
        with RunningCluster(tmp_path, replace(IDLE_SIZE, hosts=2)):
            assert list_members(tmp_path / "client.toml") == ["host-0", "host-1"]


def test_start_keeps_the_token_of_the_client_file(tmp_path):
    with RunningCluster(tmp_path, IDLE_SIZE) as cluster:
        _, replacement = cluster.add_user(is_administrator=True)
        replacement.request("DELETE", "/v1/users/admin")
        (tmp_path / "client.toml").write_text(replacement.settings.format_toml())
    for _ in range(2):
        with RunningCluster(tmp_path, IDLE_SIZE):
            assert read_client_file(tmp_path / "client.toml").token == replacement.settings.token
            assert list_members(tmp_path / "client.toml") == ["host-0"]
        (tmp_path / "administrator.token").unlink(missing_ok=True)


def test_member_gets_a_lost_identity_back_but_no_empty_ledger(tmp_path):
    directory = tmp_path / "member"
    start_single_host(directory)
    names = list_members(directory / "client.toml")
    run_cluster_command("down", directory)
    shutil.rmtree(directory / "identity")
    run_cluster_command("up", directory, "--cores", 0)
    assert list_members(directory / "client.toml") == names
    run_cluster_command("down", directory)
    shutil.rmtree(directory / "identity")
    (directory / "join.json").unlink()
    assert "has lost both" in run_cluster_command("up", directory, expected_code=2)


def test_member_without_its_settings_adds_no_hosts(tmp_path):
    directory = tmp_path / "member"
    launcher.create_first_member(directory, resolve_host(ADDRESS, 7420, "host-0"))
    (directory / "machine.json").unlink()
    assert f"https://{ADDRESS}:7420" in run_cluster_command("up", directory, "--cores=0")
    assert list_members(directory / "client.toml") == ["host-0"]
    (directory / "machine.json").unlink()
    run_cluster_command("down", directory)
    assert not launcher.is_local_cluster_running(directory)


def test_new_files_list_the_hosts_that_joined_a_running_cluster(tmp_path):
    with RunningCluster(tmp_path / "data", replace(IDLE_SIZE, hosts=2)) as cluster:
        settings = launcher.start_local_cluster(tmp_path / "data", replace(IDLE_SIZE, hosts=3))
        cluster.client.create_worker_file(tmp_path / "worker.toml")
        command = ("cluster", "client-file", "--output", tmp_path / "new" / "client.toml")
        assert run_command(*command, client_file=cluster.directory.client_file).returncode == 0
    assert read_worker_file(tmp_path / "worker.toml").endpoints == settings.endpoints
    assert read_client_file(tmp_path / "new" / "client.toml") == settings


def test_growth_does_not_carry_out_a_leave_that_sent_no_request(tmp_path):
    run_cluster_command("up", directory := tmp_path / "data", "--hosts=3", "--cores=0")
    (directory / "identity/host-2/removal-requested").touch()
    run_cluster_command("up", directory, "--hosts=4", "--cores=0")
    assert sorted(path.name for path in directory.glob("host-*")) == [f"host-{i}" for i in range(4)]


@pytest.mark.parametrize("kind", ["member", "local", "output"])
def test_start_rewrites_damaged_identity_files_and_settings(tmp_path, kind):
    directory = tmp_path / "data"
    if kind == "output":
        enable_temporary_keys(directory)
    if kind == "member":
        start_single_host(directory)
    else:
        run_cluster_command("up", directory, "--hosts=1", "--cores=0")
    names = list_members(directory / "client.toml")
    for pattern in ("*/*/key.pem", "*/*/ca.pem", "*/*/host.json", "machine.json"):
        [path] = directory.glob(pattern)
        run_cluster_command("down", directory)
        path.write_bytes(bytes(100))
        run_cluster_command("up", directory, "--cores=0")
        assert list_members(directory / "client.toml") == names
    assert not list(directory.glob("client.toml.former-*"))
