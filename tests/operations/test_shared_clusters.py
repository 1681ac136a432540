"""The commands on network file systems, and in batch jobs without a home directory."""

import json
import os
import subprocess
import sys

import pytest

from qpunet import QpunetError
from qpunet.control.replication.etcd.binary import ETCD_VARIABLE, find_etcd
from qpunet.operations.client_file import find_client_file
from qpunet.operations.machine import DataDirectory
from qpunet.simulation.kernels.cache import get_kernel_directory
from qpunet.support.paths import get_cache_directory, get_plan_cache_directory, get_state_directory
from tests.support.file_systems import create_mock_environment
from tests.support.machines import stop_clusters  # noqa: F401

HOME_VARIABLES = ("HOME", "XDG_CACHE_HOME", "XDG_CONFIG_HOME", "XDG_STATE_HOME")
RUN_ARGUMENTS = ("run", "sweep.toml", "--output=mount/out", "--hosts=1", "--cores=1")


def run_qpunet(directory, environment, *arguments):
    (directory / "circuit.stim").write_text("X_ERROR(1) 0\nM 0\nOBSERVABLE_INCLUDE(0) rec[-1]")
    (directory / "sweep.toml").write_text(
        'circuit = "circuit.stim"\nshots = 64\nnetwork.qpu_count = 1'
    )
    command = [sys.executable, "-m", "qpunet", *arguments]
    process = subprocess.run(
        command, cwd=directory, env=environment, capture_output=True, text=True, check=False
    )
    assert "Traceback" not in process.stderr, process.stderr
    return process


def assert_run_completes(directory, environment):
    process = run_qpunet(directory, environment, *RUN_ARGUMENTS)
    assert process.returncode == 0, process.stderr
    results = json.loads((directory / "mount" / "out" / "results.json").read_text())
    assert [result["state"] for result in results["configurations"]] == ["completed"]
    assert DataDirectory(directory / "mount" / "out" / "cluster").get_watchdog_pid() is None


def test_run_completes_on_nfs(tmp_path):
    statement = f"fcntl.flock = mock_nfs({str(tmp_path / 'mount')!r})"
    environment = create_mock_environment(tmp_path / "mock", statement)
    environment["QPUNET_PLAN_CACHE"] = str(tmp_path / "mount" / "plans")
    assert_run_completes(tmp_path, environment)


@pytest.mark.parametrize(
    "arguments", [RUN_ARGUMENTS, ("cluster", "up", "--data-dir=mount/out", "--hosts=1")]
)
def test_a_directory_without_file_locks_is_named_with_a_remedy(tmp_path, arguments):
    statement = f"fcntl.flock = mock_missing_locks({str(tmp_path / 'mount')!r})"
    environment = create_mock_environment(tmp_path / "mock", statement)
    process = run_qpunet(tmp_path, environment, *arguments)
    assert process.returncode == 1
    assert "mount/out" in process.stderr and "local disk" in process.stderr, process.stderr


def test_the_plan_cache_needs_no_file_locks(tmp_path):
    statement = f"fcntl.flock = mock_missing_locks({str(tmp_path / 'mount')!r})"
    environment = create_mock_environment(tmp_path / "mock", statement)
    environment["QPUNET_PLAN_CACHE"] = str(tmp_path / "mount")
    process = run_qpunet(tmp_path, environment, "plan", "sweep.toml")
    assert process.returncode == 0, process.stderr


def test_the_pid_of_another_machines_watchdog_gets_no_signal(tmp_path):
    directory = DataDirectory(tmp_path)
    with directory.lock_pid_file(), subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        assert directory.get_watchdog_pid() == os.getpid()
        directory.pid_file.write_text(f"{process.pid}\n")
        directory.boot_file.write_text("another-boot-id login-2\n")
        with pytest.raises(QpunetError, match="runs on the machine login-2"):
            directory.stop_watchdog()
    assert process.returncode == 0
    assert directory.get_watchdog_pid() is None


def test_run_completes_without_a_home_directory(tmp_path, tmp_path_factory):
    statement = "import pwd\npwd.getpwuid = {}.__getitem__"
    environment = create_mock_environment(tmp_path / "mock", statement)
    environment |= {
        "NUMBA_CACHE_DIR": str(get_kernel_directory()),
        ETCD_VARIABLE: str(find_etcd(None)),
        "TMPDIR": str(tmp_path_factory.mktemp("tmp")),
    }
    for name in (*HOME_VARIABLES, "QPUNET_PLAN_CACHE"):
        environment.pop(name, None)
    assert_run_completes(tmp_path, environment)


def test_a_user_without_a_home_has_private_directories(tmp_path, monkeypatch):
    for name in (*HOME_VARIABLES, "QPUNET_PLAN_CACHE"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setattr("pwd.getpwuid", {}.__getitem__)
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    assert get_cache_directory() == tmp_path / f"qpunet-cache-{os.getuid()}"
    assert (
        get_state_directory().parent == get_plan_cache_directory().parent == get_cache_directory()
    )
    assert find_client_file() is None
