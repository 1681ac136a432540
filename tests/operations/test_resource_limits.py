"""Limits under which no cluster can run. The scenario `resource-limits` has those that it can."""

import os
import subprocess
import sys
import tempfile

import pytest

from qpunet import QpunetError
from qpunet.operations.launcher import is_local_cluster_running
from qpunet.support.paths import get_cache_directory


@pytest.mark.parametrize(
    ("limit", "expected_texts"),
    [
        ("--nofile=100", ["`ulimit -Hn`) is 100"]),
        (f"--as={350_000 << 10}", ["350,000 KiB of address space (`ulimit -v`)"]),
        (f"--fsize={30_000 << 10}", ["etcd cannot run", "file too large", "`ulimit -f`"]),
    ],
)
def test_run_names_the_limit_that_stops_it(tmp_path, limit, expected_texts):
    (tmp_path / "circuit.stim").write_text("M 0")
    sweep_text = 'circuit = "circuit.stim"\nshots = 1\nnetwork.qpu_count = 1'
    (tmp_path / "sweep.toml").write_text(sweep_text)
    command = ["prlimit", limit, sys.executable, "-m", "qpunet", "run", "sweep.toml"]
    options = ["--output=out", "--hosts=1", "--cores=1"]
    process = subprocess.run(
        command + options, cwd=tmp_path, capture_output=True, text=True, check=False, timeout=100
    )
    assert process.returncode == 1
    assert [text for text in expected_texts if text not in process.stderr] == [], process.stderr
    assert not is_local_cluster_running(tmp_path / "out" / "cluster")


def test_the_cache_of_a_read_only_home_must_be_private(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", "/proc/read-only")
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    directory = get_cache_directory()
    assert directory == tmp_path / f"qpunet-cache-{os.getuid()}"
    directory.chmod(0o777)
    with pytest.raises(QpunetError, match="XDG_CACHE_HOME"):
        get_cache_directory()
