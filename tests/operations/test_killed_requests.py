"""Commands that are killed between their request and their output, and then repeated."""

import itertools

import pytest

from qpunet import Client
from qpunet.compute.worker.worker_file import read_worker_file
from tests.operations.test_data_directory import IDLE_SIZE
from tests.operations.test_killed_commands import NEVER
from tests.support.cluster import RunningCluster, run_command
from tests.support.killed_command import run_killed_command
from tests.support.machines import run_cluster_command


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    with RunningCluster(tmp_path / "data", IDLE_SIZE) as cluster:
        monkeypatch.setenv("QPUNET_CONFIG", str(cluster.directory.client_file))
        yield cluster


def test_killed_user_add_can_be_repeated(tmp_path, monkeypatch, cluster):
    for change_index in itertools.count():
        directory, name = tmp_path / str(change_index), f"user-{change_index}"
        monkeypatch.setenv("XDG_STATE_HOME", str(directory))
        command = ("user", "add", name, "--output", directory / "user.toml")
        is_killed = run_killed_command(change_index, directory, *command)
        if is_killed:
            run_killed_command(NEVER, directory, *command)
        with Client(directory / "user.toml") as client:
            assert client.request("GET", "/v1/account").json()["name"] == name
        if not is_killed:
            break
    assert change_index > 1
    assert [path.name for path in directory.rglob("*") if path.is_file()] == ["user.toml"]
    process = run_command(*command, client_file=cluster.directory.client_file)
    assert "already exists" in process.stderr


def test_user_of_a_killed_add_can_be_revoked_and_added(tmp_path, cluster):
    directory = tmp_path / "output"
    directory.mkdir()
    command = ("user", "add", "ada", "--output", directory / "ada.toml")
    for change_index in itertools.count():
        assert run_killed_command(change_index, directory, *command)
        if "ada" in cluster.client.request("GET", "/v1/users").text:
            break
    cluster.client.request("DELETE", "/v1/users/ada")
    run_killed_command(NEVER, directory, *command)
    with Client(directory / "ada.toml") as client:
        assert client.request("GET", "/v1/account").json()["name"] == "ada"


def test_killed_worker_file_keeps_the_former_file(tmp_path, cluster):
    path = tmp_path / "output" / "worker.toml"
    former_id = cluster.client.create_worker_file(path)["id"]
    cluster.client.revoke_worker_file(former_id)  # A valid file is never replaced.
    for change_index in itertools.count():
        if not run_killed_command(change_index, path.parent, "cluster", "worker-file", "-o", path):
            break
        assert read_worker_file(path).id == former_id
    assert change_index > 0
    assert read_worker_file(path).id in {f["id"] for f in cluster.client.list_worker_files()}
    assert read_worker_file(path).id != former_id


def test_killed_backup_is_complete_or_absent(tmp_path, cluster):
    for change_index in itertools.count():
        directory = tmp_path / str(change_index)
        options = ("--data-dir", cluster.directory.path, "--output", directory / "backup")
        is_killed = run_killed_command(change_index, directory, "cluster", "backup", *options)
        if not (directory / "backup").exists():
            run_killed_command(NEVER, directory, "cluster", "backup", *options)
        run_cluster_command("restore", directory / "restored", directory / "backup")
        if not is_killed:
            break
    assert change_index > 3
