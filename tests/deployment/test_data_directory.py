"""The operator's commands delete and replace only what they may, and start no wrong cluster."""

import os
import shutil
import socket
import subprocess
import sys
from dataclasses import replace

import psutil
import pytest

from qpunet import Client
from qpunet.deployment import launcher
from qpunet.deployment.client_file import read_client_file
from qpunet.deployment.machine import DataDirectory, lock_directory
from qpunet.deployment.temporary_keys import enable_temporary_keys
from qpunet.errors import InvalidInputError, QpunetError
from qpunet.worker.worker_file import read_worker_file
from tests.support.cluster import SMALL_SIZE, RunningCluster, run_command, wait_until
from tests.support.killed_command import run_killed_command

ADDRESS = f"127.80.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
IDLE_SIZE = replace(SMALL_SIZE, hosts=1, cores=0)


@pytest.fixture(autouse=True)
def stop_clusters(tmp_path):
    yield
    for path in tmp_path.glob("*/machine.json"):
        launcher.stop_local_cluster(path.parent)


def run_cluster_command(command, directory, *arguments, expected_code=0):
    process = run_command("cluster", command, "--data-dir", directory, *arguments)
    assert process.returncode == expected_code, process.stderr
    return process.stderr


def start_member(directory, port, join_file=None, expected_code=0):
    options = ("--address", ADDRESS, "--port", port, "--cores", 0, *filter(None, [join_file]))
    command = "join" if join_file else "init"
    return run_cluster_command(command, directory, *options, expected_code=expected_code)


def list_members(client_file):
    with Client(client_file) as client:
        return [host["host"] for host in client.get_cluster_status()["hosts"]]


def test_simultaneous_leaves_remove_one_host(tmp_path):
    def is_waiting_for_lock(process):
        with open("/proc/locks") as locks:
            return any("->" in line and f" {process.pid} " in line for line in locks)

    command = [sys.executable, "-m", "qpunet", "cluster", "leave", "--data-dir", tmp_path]
    with RunningCluster(tmp_path, replace(IDLE_SIZE, hosts=2)):
        with lock_directory(tmp_path):
            processes = [subprocess.Popen(command) for _ in range(2)]
            wait_until(lambda: all(map(is_waiting_for_lock, processes)))
        assert [process.wait() for process in processes] == [0, 0]
        assert [path.parts[-3] for path in tmp_path.glob("*/ledger/replica.sqlite")] == ["host-0"]
        assert list_members(tmp_path / "client.toml") == ["host-0"]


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
    first, second = tmp_path / "first", tmp_path / "second"
    start_member(first, 7420)
    start_member(second, 7430, first / "join.json")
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
        launcher.create_member(tmp_path, ADDRESS, 7420, name, None)
    assert not list(tmp_path.iterdir())


def test_existing_host_named_cache_keeps_its_ledger(tmp_path):
    (tmp_path / "identity" / "cache").mkdir(parents=True)
    (tmp_path / "cache" / "ledger").mkdir(parents=True)
    DataDirectory(tmp_path).claim_cache()
    DataDirectory(tmp_path).delete_cache()
    assert (tmp_path / "cache" / "ledger").exists()


def test_refused_start_creates_no_host(tmp_path):
    for expected_names in ([], ["host-0"]):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            options = ("--hosts", 5, "--port", listener.getsockname()[1])
            run_cluster_command("up", tmp_path, *options, expected_code=1)
        with pytest.raises(QpunetError, match="etcd"):
            launcher.start_local_cluster(tmp_path, SMALL_SIZE, etcd_path=tmp_path / "missing")
        assert [path.name for path in tmp_path.glob("**/host-?")] == 2 * expected_names
        with RunningCluster(tmp_path, IDLE_SIZE):
            assert list_members(tmp_path / "client.toml") == ["host-0"]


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
    start_member(directory, 7420)
    names = list_members(directory / "client.toml")
    run_cluster_command("down", directory)
    shutil.rmtree(directory / "identity")
    run_cluster_command("up", directory, "--cores", 0)
    assert list_members(directory / "client.toml") == names
    run_cluster_command("down", directory)
    shutil.rmtree(directory / "identity")
    (directory / "join.json").unlink()
    assert "has lost both" in run_cluster_command("up", directory, expected_code=2)


def test_restore_that_keeps_the_authority_revokes_no_user(tmp_path):
    former, restored = tmp_path / "former", tmp_path / "restored"
    with RunningCluster(former, IDLE_SIZE) as cluster:
        token = cluster.add_user("admin-2")[1].settings.token
        ledger, options = former / "host-0/ledger", ("--keep-authority", former / "join.json")
        assert "is running" in run_cluster_command("restore", restored, ledger, expected_code=2)
    assert "inside" in run_cluster_command("restore", ledger / "new", ledger, expected_code=2)
    run_cluster_command("restore", restored, ledger, *options)
    assert "has replaced the one in" in run_cluster_command("up", former, expected_code=1)
    with RunningCluster(restored, IDLE_SIZE) as cluster:
        assert cluster.open_session(token=token).get("/v1/account").json()["name"] == "admin-2"
        assert cluster.open_session().get("/v1/account").json()["name"] == "admin-3"


def test_former_host_at_a_members_address_is_retired_without_a_leader(tmp_path, monkeypatch):
    former, restored = ([tmp_path / f"{name}-{i}" for i in range(2)] for name in ("old", "new"))
    for first, second in (former, restored):
        if first in restored:
            options = ("--keep-authority", former[0] / "join.json")
            run_cluster_command("restore", first, next(former[0].glob("*/ledger")), *options)
        start_member(first, 7420)
        start_member(second, 7430, first / "join.json")
        run_cluster_command("down", second)
        if first in former:
            run_cluster_command("down", first)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other-user"))  # Only a call retires it.
    command = ["cluster", "up", "--data-dir", former[1], "--cores=0", "--foreground"]
    with psutil.Popen([sys.executable, "-m", "qpunet", *command]) as service:
        try:
            service.wait(600)
        finally:
            launcher.stop_local_cluster(former[1])
    assert (former[1] / "replaced-by").exists()


def test_second_restore_needs_the_current_authority_and_retires_the_first(tmp_path, monkeypatch):
    def restore(source, target, previous, expected_code=0):
        options = (next(source.glob("*/ledger")), "--keep-authority", previous / "join.json")
        return run_cluster_command("restore", target, *options, expected_code=expected_code)

    first, second, third = (tmp_path / name for name in ("first", "second", "third"))
    launcher.create_member(first, ADDRESS, 7420, None, None)
    restore(first, second, first)
    start_member(second, 7420)
    launcher.stop_local_cluster(second)
    moved_file = (second / "join.json").rename(tmp_path / "moved.json")
    assert "has started another restore" in restore(second, third, first, expected_code=2)
    with monkeypatch.context() as environment:
        environment.setenv("XDG_STATE_HOME", str(tmp_path / "other-user"))
        assert "a later authority" in restore(second, third, first, expected_code=2)
    assert not (second / "replaced-by").exists()
    moved_file.rename(second / "join.json")
    restore(first, third, first)
    assert "has replaced the one in" in run_cluster_command("up", second, expected_code=1)
    restore(second, tmp_path / "fourth", first)


def test_member_without_its_settings_adds_no_hosts(tmp_path):
    directory = tmp_path / "member"
    launcher.create_member(directory, ADDRESS, 7420, "host-0", None)
    (directory / "machine.json").unlink()
    assert f"https://{ADDRESS}:7420" in run_cluster_command("up", directory, "--cores=0")
    assert list_members(directory / "client.toml") == ["host-0"]
    (directory / "machine.json").unlink()
    run_cluster_command("down", directory)
    assert not launcher.is_local_cluster_running(directory)


def test_new_files_list_the_hosts_that_joined_a_running_cluster(tmp_path):
    with RunningCluster(tmp_path / "data", IDLE_SIZE) as cluster:
        settings = launcher.start_local_cluster(tmp_path / "data", replace(IDLE_SIZE, hosts=2))
        cluster.client.create_worker_file(tmp_path / "worker.toml")
        command = ("cluster", "client-file", "--output", tmp_path / "new" / "client.toml")
        assert run_command(*command, client_file=cluster.directory.client_file).returncode == 0
    assert read_worker_file(tmp_path / "worker.toml").endpoints == settings.endpoints
    assert read_client_file(tmp_path / "new" / "client.toml") == settings


def test_growth_does_not_carry_out_a_leave_that_sent_no_request(tmp_path):
    run_cluster_command("up", directory := tmp_path / "data", "--hosts=1", "--cores=0")
    (directory / "identity/host-0/removal-requested").touch()
    run_cluster_command("up", directory, "--hosts=2", "--cores=0")
    assert sorted(path.name for path in directory.glob("host-*")) == ["host-0", "host-1"]
