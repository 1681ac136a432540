"""A cluster that restarts with another engine version while it has unfinished work."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from faults.checker import check_history
from faults.expected_results import compute_expected_results
from faults.order_checker import check_summary_order
from faults.recorder import RecordingClient
from qpunet import Results
from qpunet.operations.launcher import ClusterSize
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.support.errors import QpunetError
from tests.support.cluster import (
    RunningCluster,
    create_sweep,
    get_outcomes,
    wait_until,
)
from tests.support.commands import read_json_output, run_qpunet

NEXT_VERSION = ENGINE_VERSION + 1
UPGRADED_SITE = f"""
from qpunet.spec import engine_version
engine_version.ENGINE_VERSION = {NEXT_VERSION}
"""
SWEEP_FILE = """
name = "waited"
seed = 1
batch_size = 4096
circuit = {generator = "surface_code:rotated_memory_x", distance = 3, rounds = 3, noise = 0.002}
network = {qpu_count = 4, data_qubits = 8}
plan = {partition = "graph", remote_gate = "gate"}
sweep = {shots = [100, 8192]}
"""
STALLING_SITE = """
import asyncio, sys
if any("qpunet" in argument for argument in sys.orig_argv):
    from qpunet.compute.worker.lease_runner import LeaseRunner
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


def upgrade_cluster(cluster, monkeypatch, directory):
    cluster.stop()
    install_site(monkeypatch, directory / "upgraded", UPGRADED_SITE)
    cluster.start()


def wait_for_first_batches(client, name):
    """Return the ID of the sweep `name`, once each of its configurations has some shots."""
    [summary] = wait_until(lambda: [x for x in client.list_sweeps() if x["name"] == name])
    wait_until(
        lambda: all(
            row["committed_shots"]
            for row in client.get_progress(summary["sweep_id"])["configurations"]
        )
    )
    return summary["sweep_id"]


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    install_site(monkeypatch, tmp_path / "stalling", STALLING_SITE)
    with RunningCluster(tmp_path / "cluster", ClusterSize(hosts=1, cores=2)) as cluster:
        yield cluster


def test_unfinished_work_ends_and_finished_work_stays(cluster, tmp_path, monkeypatch):
    client, estimated = cluster.client, {"shots": 100, "estimate": {"precision": 2}}
    finished_id = client.submit(create_sweep(**estimated))
    finished = client.wait_for_results(finished_id).configurations
    half_run = create_sweep(name="half-run", seed=1, shots=8192)
    recorder = RecordingClient("recorder", client)
    half_run_id = recorder.submit(half_run).reply
    cluster.wait_for_shots(half_run_id)
    recorder.get_results("half-run")
    recorder.list_sweeps()
    stalled_id = client.submit(create_sweep(seed=2, label="stalled", **estimated))
    wait_until(lambda: client.get_progress(stalled_id)["committed_shots"])
    upgrade_cluster(cluster, monkeypatch, tmp_path)

    results = client.wait_for_results(half_run_id)
    assert get_outcomes(results) == compute_upgraded_outcomes()
    assert results.configurations[0]["engine_version"] == NEXT_VERSION
    superseded = client.get_results(half_run_id)
    assert (superseded.state, superseded["successor_ids"]) == ("superseded", [results.sweep_id])
    assert results["predecessor_id"] == half_run_id
    assert superseded.configurations[0]["committed_shots"] == 4096
    assert len(superseded.merge(results).configurations) == 2
    recorder.get_results("half-run")
    assert len([*recorder.watch_progress("half-run")]) == 1
    expected = compute_expected_results(half_run.configurations[0], None, batch_count=1)
    expected.may_be_superseded = True
    recorder.list_sweeps()
    calls = [call for call in recorder.calls if call.operation != "list"]
    assert not check_history(calls, {"half-run/0": expected})
    assert not [*check_summary_order(recorder.calls)]

    revision = client.get_progress(half_run_id)["revision"]
    with pytest.raises(QpunetError, match=f"continues as sweep {results.sweep_id}; upgrade"):
        path = f"/v1/sweeps/{half_run_id}/progress"
        client.request("GET", path, params={"revision": revision, "wait": 3})
    assert client.estimate(half_run_id, precision=1.1)["estimate_indices"] == [0]
    assert client.wait_for_results(half_run_id).configurations[0]["estimate"]["run_count"]
    assert client.get_results(half_run_id) == superseded

    [result] = client.wait_for_results(stalled_id).configurations
    assert result["engine_version"] == NEXT_VERSION
    assert result["estimate"]["state"] == "completed", result["estimate"]
    [result] = client.get_results(stalled_id).configurations
    assert (result["state"], result["estimate"]["state"]) == ("completed", "superseded")
    assert result["engine_version"] == ENGINE_VERSION
    with pytest.raises(QpunetError, match=f"qpunet rerun {finished_id}"):
        client.estimate(finished_id, precision=1.05)
    assert client.get_results(finished_id).configurations == finished


def test_waiting_clients_go_on_to_the_successor(cluster, tmp_path, monkeypatch):
    client, config = cluster.client, cluster.directory.path / "client.toml"
    sweep_file, output = tmp_path / "waited.toml", tmp_path / "output"
    sweep_file.write_text(SWEEP_FILE)
    solved = create_sweep(name="solved", shots=8192, seed=3)
    question = {"vary": ("link.fidelity", 0.98, 0.99), "target": 0.3, "precision": 2}
    with ThreadPoolExecutor(3) as pool:
        try:
            run = pool.submit(run_qpunet, "run", sweep_file, "--output", output, config=config)
            sweep_id = wait_for_first_batches(client, "waited")
            watch = pool.submit(read_json_output, "watch", sweep_id, config=config)
            solve = pool.submit(client.solve, solved, **question)
            solved_id = wait_for_first_batches(client, "solved")
            before = client.get_results(sweep_id)
            upgrade_cluster(cluster, monkeypatch, tmp_path)
        except BaseException:  # Otherwise the threads wait for ever.
            cluster.stop()
            raise
        process, watched, [solution] = run.result(), watch.result(), solve.result()["solutions"]

    after = client.get_results(sweep_id)
    [successor_id] = after["successor_ids"]
    assert [row["state"] for row in after.configurations] == ["completed", "superseded"]
    assert get_outcomes(after)[1] == get_outcomes(before)[1] | {"state": "superseded"}
    assert f"separate sweep {successor_id}" in process.stderr
    assert f"completed (sweep {sweep_id}, continued as sweep {successor_id})" in process.stdout
    results = Results.from_file(output)
    assert results == watched
    assert get_outcomes(results) == [get_outcomes(before)[0], *compute_upgraded_outcomes()]
    assert [(row["index"], row["source"]) for row in results.configurations] == [
        (0, {"sweep_id": sweep_id, "index": 0}),
        (1, {"sweep_id": successor_id, "index": 0}),
    ]
    assert [stats.shots for stats in results.to_task_stats()] == [100, 8192]
    listing = run_qpunet("list", config=config).stdout
    assert f"superseded, continues as {successor_id}" in listing
    assert f"completed, successor of {sweep_id}" in listing

    assert client.get_results(solved_id).state == "superseded"
    assert len(solution["points"]) == 2
    for point in solution["points"]:
        result = client.get_results(point["sweep_id"]).configurations[point["indices"][0]]
        assert (result["state"], result["engine_version"]) == ("completed", NEXT_VERSION)
