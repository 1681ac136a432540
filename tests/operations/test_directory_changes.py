"""Repeated and simultaneous commands, and changes around a data directory."""

import asyncio
import fcntl
import os
import threading
from contextlib import nullcontext, suppress
from dataclasses import replace

import psutil
import pytest

from qpunet.control.ledger.replica import Replica
from qpunet.operations.client_file import read_client_file
from qpunet.operations.machine import DataDirectory, lock_directory
from qpunet.support.errors import QpunetError
from qpunet.support.paths import DATA_DIRECTORY_VARIABLE
from tests.operations.test_data_directory import IDLE_SIZE
from tests.support.cluster import RunningCluster, wait_until
from tests.support.machines import run_cluster_command


def test_repeated_leave_removes_no_second_host(tmp_path):
    with RunningCluster(tmp_path, replace(IDLE_SIZE, hosts=4)):
        run_cluster_command("leave", tmp_path)
        message = run_cluster_command("leave", tmp_path)
        assert "host-3 has left" in message and "--host host-2" in message
        assert (tmp_path / "host-2").exists()
        assert "host-2 has left" in run_cluster_command("leave", tmp_path, "--host", "host-2")


def test_commands_of_two_machines_exclude_each_other(tmp_path, monkeypatch):
    """On NFS, the lock on a directory does not exclude another machine."""
    flock, is_waiting, holders = fcntl.flock, threading.Event(), []

    def lock_only_files(descriptor, operation):
        if not os.path.isdir(f"/proc/self/fd/{descriptor}"):
            if operation == fcntl.LOCK_EX and threading.current_thread() is thread:
                with pytest.raises(BlockingIOError) if not is_waiting.is_set() else nullcontext():
                    flock(descriptor, operation | fcntl.LOCK_NB)
                is_waiting.set()
            flock(descriptor, operation)

    def run_second_command():
        with lock_directory(tmp_path):
            holders.append("second")
            is_waiting.set()

    thread = threading.Thread(target=run_second_command)
    monkeypatch.setattr(fcntl, "flock", lock_only_files)
    with lock_directory(tmp_path):
        thread.start()
        assert is_waiting.wait(60)
        holders.append("first")
    thread.join()
    assert (holders, list(tmp_path.iterdir())) == (["first", "second"], [])


def test_watchdog_of_another_pid_namespace_is_not_signalled(tmp_path):
    directory = DataDirectory(tmp_path)
    with directory.lock_pid_file():
        scope, machine_name = directory.boot_file.read_text().split()
        boot_id, _ = scope.split("/")
        directory.boot_file.write_text(f"{boot_id} {machine_name}")  # As version 0.5 wrote it.
        assert directory.get_watchdog_pid() == os.getpid()
        directory.boot_file.write_text(f"{boot_id}/1 {machine_name}")
        with pytest.raises(QpunetError, match="in its container"):
            directory.get_watchdog_pid()


def test_data_directory_does_not_depend_on_the_working_directory(tmp_path, monkeypatch):
    (tmp_path / "checkout").mkdir()
    monkeypatch.chdir(tmp_path / "checkout")
    with lock_directory("../data") as directory:
        (tmp_path / "checkout").rename(tmp_path / "renamed")
        assert directory.path.is_dir()


def test_lost_settings_keep_the_ports(tmp_path):
    with RunningCluster(tmp_path, IDLE_SIZE) as cluster:
        endpoints = cluster.settings.endpoints
    (tmp_path / "machine.json").unlink()
    with RunningCluster(tmp_path, IDLE_SIZE):
        assert read_client_file(tmp_path / "client.toml").endpoints == endpoints


def test_agent_does_not_recreate_a_moved_data_directory(tmp_path, monkeypatch):
    async def reopen_replica():
        await replica.open()
        (tmp_path / "data").rename(tmp_path / "moved")
        with suppress(OSError, QpunetError):
            await replica.open()
        await replica.close()

    (tmp_path / "data").mkdir()
    monkeypatch.setenv(DATA_DIRECTORY_VARIABLE, str(tmp_path / "data"))
    replica = Replica(tmp_path / "data" / "host-0" / "ledger")
    asyncio.run(reopen_replica())
    assert not (tmp_path / "data").exists()


def test_running_cluster_does_not_recreate_its_moved_directory(tmp_path):
    """The watchdog is paused, so that the agent tries to reopen its ledger."""
    data_directory = tmp_path / "data"
    with RunningCluster(data_directory, IDLE_SIZE):
        watchdog = psutil.Process(DataDirectory(data_directory).get_watchdog_pid())
        watchdog.suspend()
        try:
            data_directory.rename(tmp_path / "moved")
            log_file = DataDirectory(tmp_path / "moved").get_log_file("host-0")
            wait_until(lambda: data_directory.exists() or "was moved" in log_file.read_text())
        finally:
            watchdog.resume()
        wait_until(lambda: not watchdog.is_running() or watchdog.status() == psutil.STATUS_ZOMBIE)
        assert not data_directory.exists()
        (tmp_path / "moved").rename(data_directory)
