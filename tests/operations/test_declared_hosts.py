"""A cluster of several machines has no phase in which one host, or its disk image, can serve."""

import json
import shutil
from dataclasses import replace

import pytest

from qpunet import Client, QpunetError
from qpunet.control.replication.high_water_mark import get_mark_path
from qpunet.operations import launcher
from qpunet.operations.client_file import read_client_file
from qpunet.support.network.identity import list_identities
from tests.operations.test_data_directory import IDLE_SIZE
from tests.support.cluster import RunningCluster, create_sweep, run_command, wait_until
from tests.support.machines import (
    ADDRESS,
    Machines,
    list_members,
    run_cluster_command,
    start_single_host,
    stop_clusters,  # noqa: F401
)


def assert_acknowledges_nothing(client_file, reason):
    with Client(client_file, retry_timeout=3) as client, pytest.raises(QpunetError, match=reason):
        client.submit(create_sweep(seed=1))


def read_status(directory):
    process = run_command("cluster", "status", "--data-dir", directory, "--format", "json")
    return json.loads(process.stdout) if process.returncode == 0 else {"reason": None}


def wait_for_reason(directory, text):
    wait_until(lambda: text in (read_status(directory)["reason"] or ""))


def test_cluster_serves_only_once_its_declared_hosts_have_joined(tmp_path):
    machines = Machines(tmp_path)
    assert "waits for h1, h2" in machines.declare_hosts(3)
    assert_acknowledges_nothing(machines.client_file, "waits for h1, h2")
    assert "waits for h1, h2" in machines.declare_hosts(3)
    assert "waits for h" in machines.join_host(2)
    wait_for_reason(machines[0], "waits for h1;")
    assert_acknowledges_nothing(machines.client_file, "waits for h1")
    machines.join_host(1)
    assert list_members(machines.client_file) == ["h0", "h1", "h2"]


def test_operator_can_start_with_a_majority_but_not_with_one_host(tmp_path):
    machines = Machines(tmp_path)
    machines.declare_hosts(3)
    assert "at least 2 are required" in run_cluster_command("recover", machines[0], expected_code=1)
    machines.join_host(1)
    run_cluster_command("recover", machines[0])
    with Client(machines.client_file) as client:
        sweep_id = client.submit(create_sweep())
    machines.join_host(2)
    settings = replace(
        read_client_file(machines.client_file), endpoints=(f"https://{ADDRESS}:7440",)
    )
    with Client(settings) as client:
        assert [sweep["sweep_id"] for sweep in client.list_sweeps()] == [sweep_id]


def test_image_of_the_whole_first_machine_serves_neither_alone_nor_with_a_late_host(
    tmp_path, monkeypatch
):
    machines = Machines(tmp_path)
    machines.declare_hosts(3)
    machines.stop_hosts(0)
    shutil.copytree(machines[0], tmp_path / "image", ignore=shutil.ignore_patterns("sockets"))
    machines.declare_hosts(3)
    machines.join_host(1)
    run_cluster_command("recover", machines[0])
    with Client(machines.client_file) as client:
        sweep_id = client.submit(create_sweep())
    machines.stop_hosts(0, 1)
    shutil.rmtree(machines[0])
    (tmp_path / "image").rename(machines[0])
    get_mark_path(list_identities(machines[0])[0]).unlink()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "empty-home"))
    assert "waits for h1, h2" in run_cluster_command(
        "up", machines[0], "--cores=0", expected_code=1
    )
    assert_acknowledges_nothing(machines.client_file, "waits for h1, h2")
    machines.join_host(2)
    assert_acknowledges_nothing(machines.client_file, "waits for h1")
    run_cluster_command("up", machines[1], "--cores=0")
    with Client(machines.client_file) as client:
        assert [sweep["sweep_id"] for sweep in client.list_sweeps()] == [sweep_id]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ([], "or --single-host"),
        (["--peer=127.0.0.2"], "--keys-dir"),
        (["--single-host", "--peer=127.0.0.2", "--keys-dir=keys"], "or --single-host"),
        (["--peer=127.0.0.2:port", "--keys-dir=keys"], "--peer is '127.0.0.2:port'"),
        (["--peer=https://127.0.0.2", "--keys-dir=keys"], "expected [NAME=]ADDRESS[:PORT]"),
        (["--peer=127.0.0.2:0", "--keys-dir=keys"], "port = 0"),
        (["--peer=a=127.0.0.2", "--peer=a=127.0.0.3", "--keys-dir=keys"], "have the name a"),
        (
            ["--peer=127.0.0.1:7423", "--address=127.0.0.1", "--keys-dir=keys"],
            "ports 7420 and 7423",
        ),
        (["--peer=127.0.0.2", "--keys-dir=data/keys"], "inside --data-dir"),
        (["--peer=127.0.0.2", "--keys-dir=used"], "keys of another cluster"),
    ],
)
def test_invalid_declaration_creates_nothing(tmp_path, monkeypatch, options, message):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "used").mkdir()
    (tmp_path / "used" / "join-a.json").touch()
    arguments = "--address", ADDRESS, "--cores=0", *options
    assert message in run_cluster_command("init", tmp_path / "data", *arguments, expected_code=2)
    assert [path.name for path in tmp_path.rglob("*") if path.is_file()] == ["join-a.json"]


def test_repeated_init_cannot_change_the_declared_hosts(tmp_path):
    start_single_host(tmp_path / "data")
    options = "--address", ADDRESS, "--peer=127.0.0.2", "--keys-dir", tmp_path / "keys"
    message = run_cluster_command("init", tmp_path / "data", *options, expected_code=2)
    assert "another command created" in message
    assert not (tmp_path / "keys").exists()


def test_one_host_grows_only_by_backup_and_restore(tmp_path):
    with RunningCluster(tmp_path / "one", IDLE_SIZE) as cluster:
        sweep_id = cluster.client.submit(create_sweep())
        message = run_cluster_command("up", tmp_path / "one", "--hosts=3", expected_code=2)
        assert "grows only by" in message
        assert [path.name for path in tmp_path.glob("one/identity/*")] == ["host-0"]
        run_cluster_command("backup", tmp_path / "one", "--output", tmp_path / "backup")
    machines = Machines(tmp_path)
    run_cluster_command("restore", machines[0], tmp_path / "backup")
    machines.start_cluster(3)
    machines.stop_hosts(0)
    endpoints = f"https://{ADDRESS}:7430", f"https://{ADDRESS}:7440"
    with Client(replace(read_client_file(machines.client_file), endpoints=endpoints)) as client:
        assert [sweep["sweep_id"] for sweep in client.list_sweeps()] == [sweep_id]


def test_sole_voter_of_an_earlier_release_serves_only_once_it_is_declared(tmp_path):
    start_single_host(tmp_path)
    with Client(tmp_path / "client.toml") as client:
        sweep_id = client.submit(create_sweep())
    run_cluster_command("down", tmp_path)
    (tmp_path / "single-host.declared").unlink()
    assert "up --single-host" in run_cluster_command("up", tmp_path, "--cores=0", expected_code=1)
    assert "up --single-host" in run_cluster_command("recover", tmp_path, expected_code=1)
    assert_acknowledges_nothing(tmp_path / "client.toml", "up --single-host")
    run_cluster_command("up", tmp_path, "--cores=0", "--single-host")
    run_cluster_command("down", tmp_path)
    run_cluster_command("up", tmp_path, "--cores=0")
    with Client(tmp_path / "client.toml") as client:
        assert [sweep["sweep_id"] for sweep in client.list_sweeps()] == [sweep_id]
    message = run_cluster_command("up", tmp_path / "new", "--single-host", expected_code=2)
    assert "--hosts 1" in message
    assert not (tmp_path / "new").exists()


@pytest.mark.parametrize("options", [(), ("--host", "h0")])
def test_leave_keeps_two_voters(tmp_path, options):
    machines = Machines(tmp_path).start_cluster(2)
    message = run_cluster_command("leave", machines[1], *options, expected_code=1)
    assert "fewer than 2 voting hosts" in message
    assert launcher.is_local_cluster_running(machines[1])
    assert list_members(machines.client_file) == ["h0", "h1"]


def test_joined_host_shows_the_status_to_its_directory_without_a_quorum(tmp_path):
    machines = Machines(tmp_path).start_cluster(2)
    machines.stop_hosts(0)
    hosts = read_status(machines[1])["hosts"]
    assert [host["host"] for host in hosts] == ["h0", "h1"]
    assert hosts[0]["state"] == "unreachable"
