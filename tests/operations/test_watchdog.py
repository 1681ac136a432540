"""Exactly one watchdog runs a cluster, whatever happens to its directory."""

import errno
import shutil
import subprocess
import sys

import psutil
import pytest

from qpunet.operations import launcher, machine
from qpunet.operations.machine import DataDirectory, lock_directory
from qpunet.support.errors import QpunetError
from tests.operations.test_data_directory import IDLE_SIZE
from tests.support.cluster import RunningCluster, is_alive, wait_until
from tests.support.machines import run_cluster_command


def test_copy_of_a_running_cluster_starts_no_host(tmp_path):
    with RunningCluster(tmp_path / "original", IDLE_SIZE):
        pass
    shutil.copytree(
        tmp_path / "original", tmp_path / "copy", ignore=shutil.ignore_patterns("sockets")
    )
    with RunningCluster(tmp_path / "original", IDLE_SIZE):
        with pytest.raises(QpunetError, match="probably a copy of this one"):
            launcher.start_local_cluster(tmp_path / "copy", IDLE_SIZE)
        assert not launcher.is_local_cluster_running(tmp_path / "copy")
    with RunningCluster(tmp_path / "copy", IDLE_SIZE) as cluster:
        assert cluster.client.list_sweeps() == []


def test_cluster_stops_if_its_directory_is_replaced(tmp_path):
    run_cluster_command("up", tmp_path, "--hosts=1", "--cores=0")
    watchdog = psutil.Process(DataDirectory(tmp_path).get_watchdog_pid())
    try:
        (tmp_path / "watchdog.pid").unlink()  # As after `rm -r`, once an agent has written a file.
        wait_until(lambda: not is_alive(watchdog))
    finally:
        if is_alive(watchdog):
            watchdog.terminate()


def test_foreground_start_holds_the_lock_until_its_watchdog_can_be_found(tmp_path):
    arguments = ["cluster", "up", "--data-dir", tmp_path, "--hosts=1", "--cores=0", "--foreground"]
    with subprocess.Popen([sys.executable, "-m", "qpunet", *arguments]) as service:
        try:
            wait_until((tmp_path / "machine.json").exists)
            with lock_directory(tmp_path) as directory:
                assert directory.get_watchdog_pid() == service.pid
        finally:
            service.terminate()


def test_agent_restarts_after_its_logs_are_deleted(tmp_path):
    with RunningCluster(tmp_path, IDLE_SIZE) as cluster:
        [agent] = cluster.list_processes(role="agent")
        (tmp_path / "logs").rename(tmp_path / "deleted")
        agent.kill()
        wait_until((tmp_path / "logs" / "host-0.log").exists)
        assert cluster.list_processes(role="agent") != [agent]


def test_cache_of_a_crashed_cluster_is_deleted_before_anything_is_written(tmp_path, monkeypatch):
    def write_unless_full(path, data):
        if filler.exists():
            raise OSError(errno.ENOSPC, "No space left on device")
        write_durably(path, data)

    filler, write_durably = tmp_path / "cache" / "filler", machine.write_durably
    with RunningCluster(tmp_path, IDLE_SIZE) as cluster:
        filler.parent.mkdir(exist_ok=True)
        filler.touch()
        processes = cluster.list_process_tree()
        processes[0].kill()
        wait_until(lambda: not any(map(is_alive, processes)))
        monkeypatch.setattr(machine, "write_durably", write_unless_full)
        cluster.start()
        assert cluster.client.list_sweeps() == []
