"""A whole cluster, on a file system that another program fills while it is stopped."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from qpunet import Client
from tests.support.cluster import create_sweep
from tests.support.commands import run_qpunet


def check_start_and_deletion(disk, host_count):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", disk], check=True)
    directory = disk / "data"
    up_arguments = ("cluster", "up", "--data-dir", directory, "--qpu-nodes", 3, "--cores", 1)
    try:
        run_qpunet(*up_arguments, "--hosts", host_count)
        with Client(directory / "client.toml") as client:
            sweep_id = client.run(create_sweep()).sweep_id
        run_qpunet("cluster", "down", "--data-dir", directory)
        with (disk / "filler").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free)

        run_qpunet(*up_arguments)
        with Client(directory / "client.toml") as client:
            assert [row["sweep_id"] for row in client.list_sweeps()] == [sweep_id]
            client.delete(sweep_id)
            assert not client.list_sweeps()
    finally:
        run_qpunet("cluster", "down", "--data-dir", directory)


@pytest.mark.parametrize("host_count", ["1", "3"])
def test_cluster_starts_on_a_disk_that_filled_while_it_was_stopped(tmp_path, host_count):
    command = ["unshare", "--map-root-user", "--mount", sys.executable, "-m", __name__, tmp_path]
    subprocess.run([*command, host_count], cwd=Path(__file__).parents[2], check=True)


if __name__ == "__main__":
    check_start_and_deletion(Path(sys.argv[1]), sys.argv[2])
