"""No directory of a cluster that `restore --keep-authority` has replaced starts again."""

import shutil

import pytest

from qpunet import Client, QpunetError
from qpunet.deployment import launcher
from qpunet.deployment.machine import DataDirectory
from qpunet.deployment.replaced_authorities import retire_if_replaced
from tests.deployment.test_data_directory import (
    ADDRESS,
    run_cluster_command,
    start_member,
    stop_clusters,  # noqa: F401
)
from tests.support.cluster import create_sweep


def restore_ledger(former, restored):
    options = (next(former.glob("*/ledger")), "--keep-authority", former / "join.json")
    run_cluster_command("restore", restored, *options)


def test_join_retires_the_former_directory_of_its_machine(tmp_path, monkeypatch):
    old, new = ([tmp_path / f"{name}-{index}" for index in range(2)] for name in ("old", "new"))
    launcher.create_member(old[0], ADDRESS, 7420, None, None)
    launcher.create_member(old[1], ADDRESS, 7430, None, old[0] / "join.json")
    restore_ledger(old[0], new[0])
    launcher.create_member(new[0], ADDRESS, 7420, None, None)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "second-machine"))
    launcher.create_member(new[1], ADDRESS, 7430, None, new[0] / "join.json")
    message = run_cluster_command("up", old[1], "--cores=0", expected_code=1)
    assert f"{new[1]} has replaced the one in" in message
    assert not launcher.is_local_cluster_running(old[1])


@pytest.mark.parametrize("has_unused_restore", [False, True])
def test_second_restore_with_the_same_join_file_retires_the_first(tmp_path, has_unused_restore):
    old, first, joined = (tmp_path / name for name in ("old", "first", "joined"))
    launcher.create_member(old, ADDRESS, 7420, None, None)
    restore_ledger(old, first)
    launcher.create_member(first, ADDRESS, 7420, None, None)
    launcher.create_member(joined, ADDRESS, 7430, None, first / "join.json")
    if has_unused_restore:
        restore_ledger(old, tmp_path / "unused")
    restore_ledger(old, tmp_path / "second")
    retire_if_replaced(DataDirectory(joined))
    assert (joined / "replaced-by").read_text() == str(tmp_path / "second")


def test_up_refuses_a_prepared_restore_once_another_has_started(tmp_path):
    old, first, second, third = (tmp_path / name for name in ("old", "first", "second", "third"))
    launcher.create_member(old, ADDRESS, 7420, None, None)
    restore_ledger(old, first)
    restore_ledger(old, second)
    options = ("--hosts=1", "--cores=0")
    run_cluster_command("up", first, *options)
    message = run_cluster_command("up", second, *options, expected_code=2)
    assert f"has started another restore of this cluster in {first}" in message
    restore_ledger(second, third)
    assert not launcher.is_local_cluster_running(first)
    run_cluster_command("up", third, *options)


def test_a_user_without_a_home_directory_can_restore_and_start(tmp_path, monkeypatch):
    for name in ("HOME", "XDG_STATE_HOME"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setattr("pwd.getpwuid", {}.__getitem__)
    launcher.create_member(tmp_path / "old", ADDRESS, 7420, None, None)
    restore_ledger(tmp_path / "old", tmp_path / "new")
    retire_if_replaced(DataDirectory(tmp_path / "old"))
    assert (tmp_path / "old" / "replaced-by").exists()


@pytest.mark.parametrize("name", ["ca.pem", "host.json"])
def test_restore_retires_a_directory_with_a_damaged_identity(tmp_path, name):
    launcher.create_member(tmp_path / "old", ADDRESS, 7420, "first", None)
    (tmp_path / "old" / "identity" / "first" / name).write_bytes(b"\xff")
    restore_ledger(tmp_path / "old", tmp_path / "new")
    assert (tmp_path / "old" / "replaced-by").exists()


def test_restore_accepts_a_join_file_whose_hosts_have_left(tmp_path):
    first, second = tmp_path / "first", tmp_path / "second"
    start_member(first, 7420)
    saved_file = shutil.copy(first / "join.json", tmp_path)
    start_member(second, 7430, saved_file)
    run_cluster_command("leave", first)
    run_cluster_command("backup", second, "--output", tmp_path / "backup")
    options = (tmp_path / "backup", "--keep-authority", saved_file)
    run_cluster_command("restore", tmp_path / "new", *options)
    assert not launcher.is_local_cluster_running(second)


@pytest.mark.xfail(
    reason="neither the former hosts nor the client have had contact with the restored cluster",
    raises=pytest.fail.Exception,
    strict=True,
)
def test_unreachable_former_cluster_acknowledges_no_sweep(tmp_path, monkeypatch):
    start_member(tmp_path / "old", 7420)
    run_cluster_command("backup", tmp_path / "old", "--output", tmp_path / "backup")
    saved_file = shutil.copy(tmp_path / "old" / "join.json", tmp_path)
    (tmp_path / "backup" / "source.json").unlink()  # Another machine has no such directory.
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "second-machine"))
    options = (tmp_path / "backup", "--keep-authority", saved_file)
    run_cluster_command("restore", tmp_path / "new", *options)
    with Client(tmp_path / "old" / "client.toml") as client, pytest.raises(QpunetError):
        client.submit(create_sweep())
