"""A cluster that restarts with another engine version while it has unfinished work."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from qpunet.deployment.launcher import ClusterSize
from qpunet.errors import QpunetError
from qpunet.spec.engine_version import ENGINE_VERSION
from tests.support.cluster import (
    RunningCluster,
    create_sweep,
    get_outcomes,
    wait_until,
)

NEXT_VERSION = ENGINE_VERSION + 1
UPGRADED_SITE = f"""
from qpunet.spec import engine_version
engine_version.ENGINE_VERSION = {NEXT_VERSION}
"""
STALLING_SITE = """
import asyncio, sys
if any("qpunet" in argument for argument in sys.orig_argv):
    from qpunet.worker.lease_runner import LeaseRunner
    sample_batch = LeaseRunner._sample_batch
    execute_run = LeaseRunner._execute_estimate_run

    async def sample_first_batch(self, key, batches, program, index):
        await asyncio.sleep(3600 * index)
        await sample_batch(self, key, batches, program, index)

    async def execute_other_runs(self, key, account, program, index):
        await asyncio.sleep(3600 * ("stalled" in self.members[key].source.configuration_json))
        await execute_run(self, key, account, program, index)

    LeaseRunner._sample_batch = sample_first_batch
    LeaseRunner._execute_estimate_run = execute_other_runs
"""


def install_site(monkeypatch, directory, source):
    directory.mkdir()
    (directory / "sitecustomize.py").write_text(source)
    monkeypatch.setenv("PYTHONPATH", str(directory))


def compute_upgraded_outcomes():
    """Compute the half-run sweep without a cluster, in a process that has `UPGRADED_SITE`."""
    script = (
        "import json; from tests.support.cluster import *; "
        "print(json.dumps(compute_outcomes(create_sweep(seed=1, shots=8192))))"
    )
    repository = Path(__file__).parents[2]
    return json.loads(subprocess.check_output([sys.executable, "-c", script], cwd=repository))


def test_unfinished_work_ends_and_finished_work_stays(tmp_path, monkeypatch):
    install_site(monkeypatch, tmp_path / "stalling", STALLING_SITE)
    estimated = {"shots": 100, "estimate": {"precision": 2}}
    half_run = create_sweep(seed=1, shots=8192)
    with RunningCluster(tmp_path / "cluster", ClusterSize(hosts=1, cores=2)) as cluster:
        finished_id = cluster.client.submit(create_sweep(**estimated))
        finished = cluster.client.wait_for_results(finished_id).configurations
        half_run_id = cluster.client.submit(half_run)
        cluster.wait_for_shots(half_run_id)
        stalled_id = cluster.client.submit(create_sweep(seed=2, label="stalled", **estimated))
        wait_until(lambda: cluster.client.get_progress(stalled_id)["committed_shots"])
        cluster.stop()
        install_site(monkeypatch, tmp_path / "upgraded", UPGRADED_SITE)
        cluster.start()
        results = cluster.client.wait_for_results(half_run_id)
        assert get_outcomes(results) == compute_upgraded_outcomes()
        assert results.configurations[0]["engine_version"] == NEXT_VERSION
        [result] = cluster.client.wait_for_results(stalled_id).configurations
        assert result["engine_version"] == ENGINE_VERSION
        assert result["estimate"]["state"] == "completed", result["estimate"]
        with pytest.raises(QpunetError, match=f"qpunet rerun {finished_id}"):
            cluster.client.estimate(finished_id, precision=1.05)
        assert cluster.client.get_results(finished_id).configurations == finished
