"""Removed hosts, and revoked users and worker files, stay out after a join or a restore."""

import asyncio
import contextlib
import json
import os
import shutil

import pytest

from qpunet import Client, QpunetError
from qpunet.deployment import launcher
from qpunet.deployment.hosts import create_local_hosts
from qpunet.deployment.replaced_authorities import read_recorded_revocations
from qpunet.errors import UnavailableError
from qpunet.network.rpc import RpcEndpoint
from qpunet.replication.protocol import messages
from tests.deployment.test_data_directory import IDLE_SIZE, run_cluster_command
from tests.support.cluster import RunningCluster, run_command, wait_until
from tests.support.ledger_cluster import run_async

ADDRESS = f"127.81.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"


@pytest.fixture(autouse=True)
def stop_clusters(tmp_path):
    yield
    for path in tmp_path.glob("*/machine.json"):
        launcher.stop_local_cluster(path.parent)


def start_member(directory, port, *join_file, expected_code=0):
    options = ("--address", ADDRESS, "--port", port, "--name", f"h{port}", "--cores", 0, *join_file)
    command = "join" if join_file else "init"
    return run_cluster_command(command, directory, *options, expected_code=expected_code)


def read_join_file(directory):
    return json.loads((directory / "join.json").read_text())


def test_join_file_from_before_a_removal_admits_no_host(tmp_path):
    first, removed, again = (tmp_path / name for name in ("first", "removed", "again"))
    start_member(first, 7420)
    start_member(removed, 7430, first / "join.json")
    copy = shutil.copy(removed / "join.json", tmp_path)
    run_cluster_command("leave", removed)
    assert "a host was removed since" in start_member(again, 7430, copy, expected_code=1)
    with Client(first / "client.toml") as client:
        assert [host["host"] for host in client.get_cluster_status()["hosts"]] == ["h7420"]
        start_member(again, 7430, first / "join.json")
        assert len(client.get_cluster_status()["hosts"]) == 2


def test_refused_host_stops_and_can_leave(tmp_path):
    first, removed, refused = (tmp_path / name for name in ("first", "removed", "refused"))
    start_member(first, 7420)
    copy = shutil.copy(first / "join.json", tmp_path)
    start_member(removed, 7430, copy)
    run_cluster_command("leave", removed)
    assert "a host was removed since" in start_member(refused, 7440, copy, expected_code=1)
    is_running = launcher.is_local_cluster_running(refused)
    run_cluster_command("leave", refused)
    assert not is_running
    assert [*refused.glob("join.json"), *refused.glob("identity/*"), *refused.glob("h7440")] == []

    start_member(refused, 7450, first / "join.json")
    run_cluster_command("down", refused)
    run_cluster_command("leave", refused, expected_code=1)
    assert (refused / "h7450" / "ledger").exists()


def test_refused_host_in_the_foreground_exits_as_invalid_input(tmp_path):
    first, removed, refused = (tmp_path / name for name in ("first", "removed", "refused"))
    start_member(first, 7420)
    launcher.create_member(refused, ADDRESS, 7440, None, first / "join.json")
    start_member(removed, 7430, first / "join.json")
    run_cluster_command("leave", removed)
    message = run_cluster_command("up", refused, "--cores=0", "--foreground", expected_code=2)
    assert "a host was removed since" in message


def test_host_with_a_members_name_is_refused_and_can_join_with_another(tmp_path):
    def join_cluster(directory, port, name, expected_code):
        options = first / "join.json", "--address", ADDRESS, "--port", port, "--name", name
        return run_cluster_command(
            "join", directory, *options, "--cores=0", expected_code=expected_code
        )

    first, second, third = (tmp_path / name for name in ("first", "second", "third"))
    start_member(first, 7420)
    assert "the name of the only host" in join_cluster(second, 7430, "h7420", 2)
    join_cluster(second, 7430, "second", 0)
    assert "is already a member" in join_cluster(third, 7440, "second", 1)
    assert not launcher.is_local_cluster_running(third)
    assert "already holds host second" in join_cluster(third, 7440, "third", 2)
    run_cluster_command("leave", third)
    join_cluster(third, 7440, "third", 0)
    with Client(first / "client.toml") as client:
        hosts = client.get_cluster_status()["hosts"]
    assert {host["host"] for host in hosts} == {"h7420", "second", "third"}


def test_host_with_the_last_members_name_is_refused_and_can_leave(tmp_path):
    first, removed, refused = (tmp_path / name for name in ("first", "removed", "refused"))
    start_member(first, 7420)
    start_member(removed, 7430, first / "join.json")
    wait_until(lambda: "h7430" in (first / "join.json").read_text())
    run_cluster_command("leave", removed)
    options = first / "join.json", "--address", ADDRESS, "--port", 7440, "--name", "h7420"
    message = run_cluster_command("join", refused, *options, "--cores=0", expected_code=1)
    assert "is already a member" in message
    assert not launcher.is_local_cluster_running(refused)
    run_cluster_command("leave", refused)
    with Client(first / "client.toml") as client:
        assert [host["host"] for host in client.get_cluster_status()["hosts"]] == ["h7420"]


def test_joined_host_shows_the_status_to_its_directory_without_a_quorum(tmp_path):
    first, second = tmp_path / "first", tmp_path / "second"
    start_member(first, 7420)
    start_member(second, 7430, first / "join.json")
    launcher.stop_local_cluster(first)
    process = run_command("cluster", "status", "--data-dir", second, "--format", "json")
    assert process.returncode == 0, process.stderr
    hosts = json.loads(process.stdout)["hosts"]
    assert [host["host"] for host in hosts] == ["h7420", "h7430"]
    assert hosts[0]["state"] == "unreachable"


@run_async
async def test_caller_refuses_a_revoked_callee(tmp_path):
    async def count_call(_):
        calls.append(None)

    hosts, calls = create_local_hosts(tmp_path, 2), []
    caller, callee = map(RpcEndpoint, hosts)
    callee.register(messages.REQUIRE_SPACE, count_call)
    await callee.listen()
    await caller.call(hosts[1].member, messages.REQUIRE_SPACE, None, 60)
    caller.is_revoked = hosts[1].credentials.read_serial().__eq__
    with pytest.raises(UnavailableError, match="revoked certificate"):
        await caller.call(hosts[1].member, messages.REQUIRE_SPACE, None, 60)
    await asyncio.gather(caller.close(), callee.close())
    assert len(calls) == 1


@pytest.mark.parametrize("remaining_source", ["ledger", "join file", "record", "returning host"])
def test_restore_repeats_later_revocations(tmp_path, monkeypatch, remaining_source):
    def list_statuses():
        return [cluster.open_session(token=t).get("/v1/account").status_code for t in tokens]

    former, restored, moved = (tmp_path / name for name in ("former", "restored", "moved"))
    with RunningCluster(former, IDLE_SIZE) as cluster:
        tokens = [cluster.add_user(name)[1].settings.token for name in ("kept", "revoked")]
        cluster.client.create_worker_file(tmp_path / "worker.toml")
        [credential] = cluster.client.request("GET", "/v1/worker-files").json()["worker_files"]
        run_cluster_command("backup", former, "--output", tmp_path / "backup")
        join_file = shutil.copy(former / "join.json", tmp_path)
        cluster.client.request("DELETE", "/v1/users/revoked")
        cluster.client.request("DELETE", f"/v1/worker-files/{credential['id']}")
        wait_until(lambda: len(read_join_file(former)["revoked_tokens"]) == 2)
        certificate = read_join_file(former)["authority"]["certificate"]
        wait_until(lambda: len(read_recorded_revocations(certificate)) == 2)
    if remaining_source != "record":
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other-user"))
    options = ("--keep-authority", join_file)
    if remaining_source == "ledger":
        (former / "join.json").unlink()
        options = ()
    else:
        former.rename(moved)
    if remaining_source == "join file":
        shutil.copy(moved / "join.json", join_file)
    run_cluster_command("restore", restored, tmp_path / "backup", *options)
    with RunningCluster(restored, IDLE_SIZE) as cluster:

        def count_valid_worker_files():
            rows = cluster.client.request("GET", "/v1/worker-files").json()["worker_files"]
            return sum(row["state"] != "revoked" for row in rows)

        if remaining_source == "returning host":
            assert (list_statuses(), count_valid_worker_files()) == ([200, 200], 1)
            monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other-machine"))
            with contextlib.suppress(QpunetError):  # It may be retired before it is ready.
                launcher.start_local_cluster(moved, IDLE_SIZE, detach=True)
            wait_until(lambda: not count_valid_worker_files())
        assert (list_statuses(), count_valid_worker_files()) == ([200, 401], 0)


def test_second_restore_repeats_the_revocations_of_the_first(tmp_path):
    former, first, second = (tmp_path / name for name in ("former", "first", "second"))
    with RunningCluster(former, IDLE_SIZE) as cluster:
        token = cluster.add_user("revoked")[1].settings.token
        run_cluster_command("backup", former, "--output", tmp_path / "backup")
    options = tmp_path / "backup", "--keep-authority", shutil.copy(former / "join.json", tmp_path)
    shutil.rmtree(former)
    run_cluster_command("restore", first, *options)
    with RunningCluster(first, IDLE_SIZE) as cluster:
        cluster.client.request("DELETE", "/v1/users/revoked")
    run_cluster_command("restore", second, *options)
    with RunningCluster(second, IDLE_SIZE) as cluster:
        assert cluster.open_session(token=token).get("/v1/account").status_code == 401


@pytest.mark.xfail(reason="a joining host signs its own certificate", strict=True)
def test_the_join_file_that_a_removed_host_keeps_holds_no_signing_key(tmp_path):
    with RunningCluster(tmp_path):
        assert "PRIVATE KEY" not in (tmp_path / "join.json").read_text()


def test_host_at_the_only_seeds_address_adopts_a_newer_join_file(tmp_path, monkeypatch):
    first, second, successor = (tmp_path / name for name in ("first", "second", "successor"))
    start_member(first, 7420)
    shutil.copy(first / "join.json", tmp_path)
    start_member(second, 7430, first / "join.json")
    run_cluster_command("leave", first)
    launcher.create_member(successor, ADDRESS, 7420, "successor", tmp_path / "join.json")
    with monkeypatch.context() as patch, pytest.raises(QpunetError, match="is not ready"):
        patch.setattr(launcher, "_READY_TIMEOUT_S", 15)
        launcher.start_local_cluster(successor, IDLE_SIZE, detach=True)
    launcher.create_member(successor, ADDRESS, 7420, "successor", second / "join.json")
    launcher.start_local_cluster(successor, IDLE_SIZE, detach=True)
