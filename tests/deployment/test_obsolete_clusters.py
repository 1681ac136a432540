"""A user who has reached the valid cluster is refused by an obsolete one, in later commands too."""

import shutil

import pytest

from qpunet import Client, QpunetError
from qpunet.network.identity import list_identities
from qpunet.replication.high_water_mark import get_mark_path
from tests.deployment.test_data_directory import stop_clusters  # noqa: F401
from tests.deployment.test_later_hosts import Machines
from tests.support.cluster import create_sweep, run_command, wait_until


def assert_refuses_new_client(client_file, reason):
    with Client(client_file, retry_timeout=10) as client, pytest.raises(QpunetError, match=reason):
        client.submit(create_sweep())


def list_sweeps(client_file):
    with Client(client_file) as client:
        return client.list_sweeps()


def test_replaced_cluster_refuses_a_user_of_the_restored_one(tmp_path):
    def run_list_command():
        process = run_command("--config", client_file, "list")
        assert process.returncode == 0, process.stderr
        return process.stderr

    machines, client_file = Machines(tmp_path, []), tmp_path / "first" / "client.toml"
    assert "restored from a backup" not in run_list_command()
    machines.stop_host("first")
    for name in ("restored", "restored-again"):  # Neither restore knows of the other.
        machines.restore_cluster(7420, name=name)
        assert "restored from a backup" in run_list_command()
        assert "restored from a backup" not in run_list_command()
        machines.stop_host(name)
    machines.start_host("first")
    assert_refuses_new_client(client_file, "has replaced this one")
    assert machines.call_on_machine("other-user", list_sweeps, client_file) == []


def test_split_brain_refuses_a_user_of_the_larger_cluster(tmp_path):
    def has_several_voters():
        with Client(client_file) as client:
            return client.request("GET", "/v1/sweeps").headers["Qpunet-Generations"].endswith("=1")

    machines, first = Machines(tmp_path, []), tmp_path / "first"
    client_file = first / "client.toml"
    machines.stop_host("first")
    shutil.copytree(first, tmp_path / "snapshot", ignore=shutil.ignore_patterns("sockets"))
    machines.start_host("first")
    machines.create_host("second", 7430, first / "join.json")
    wait_until(has_several_voters)
    machines.stop_host("second")
    machines.stop_host("first")
    shutil.rmtree(first)
    shutil.rmtree(tmp_path / "first-state")
    (tmp_path / "snapshot").rename(first)
    get_mark_path(list_identities(first)[0]).unlink()
    machines.start_host("first")
    assert_refuses_new_client(client_file, "this host is rolled back")
    assert machines.call_on_machine("other-user", list_sweeps, client_file) == []


def test_client_works_without_a_usable_state_directory(tmp_path):
    machines = Machines(tmp_path, [])
    (tmp_path / "user-state").touch()
    assert machines.call_on_machine("user", list_sweeps, tmp_path / "first" / "client.toml") == []


@pytest.mark.parametrize("has_used_former_file", [True, False])
def test_restore_is_recorded_for_the_former_client_file_too(tmp_path, caplog, has_used_former_file):
    machines, former_file = Machines(tmp_path, []), tmp_path / "first" / "client.toml"
    if has_used_former_file:
        list_sweeps(former_file)
    machines.stop_host("first")
    machines.restore_cluster(7430)
    list_sweeps(tmp_path / "restored" / "client.toml")
    assert ("restored from a backup" in caplog.text) == has_used_former_file
    machines.stop_host("restored")
    machines.start_host("first")
    assert_refuses_new_client(former_file, "has replaced this one")
