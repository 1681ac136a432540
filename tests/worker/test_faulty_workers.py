"""Two connected workers, of which one hangs or reports wrong plans or batches."""

import contextlib
import itertools
from pathlib import Path

import pytest

from qpunet.spec.estimates import MIN_RUN_COUNT
from tests.support.cluster import compute_outcomes, create_sweep, get_outcomes, wait_until
from tests.support.workers import RunningWorker

pytestmark = pytest.mark.xdist_group("workers")

ROUND_COUNTS = itertools.count(4)
"""Each sweep has its own circuit, so that it reuses no search result, plan or batch."""


class FaultyWorkers(contextlib.ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.directory, self.by_pid = directory, {}

    def start_missing_workers(self, client):
        """Replace the workers that an earlier test has made exit."""
        self.by_pid = {pid: x for pid, x in self.by_pid.items() if x.process.poll() is None}
        while len(self.by_pid) < 2:
            worker = RunningWorker(
                self.directory / "worker.toml",
                site_module=Path(__file__).with_name("planted_faults.py").read_text(),
                environment={"FAULT_DIRECTORY": str(self.directory)},
            )
            self.by_pid[worker.process.pid] = self.enter_context(worker)
        for worker in self.by_pid.values():
            worker.wait_until_connected(client)

    def check_exclusion(self, client, fault):
        """Check that the worker with the wrong result exits, and that the other stays."""
        late_pid = int((self.directory / fault / "faulty").readlink().name)
        pids = sorted(self.by_pid, key=lambda pid: (pid == late_pid) == ("late" in fault))
        right, wrong = map(self.by_pid.get, pids)
        assert wrong.process.wait(120) == 3
        assert "differs from that of two other runs" in wrong.read_log()
        right.wait_until_connected(client)


@pytest.fixture(scope="module")
def workers(cluster, tmp_path_factory):
    with FaultyWorkers(tmp_path_factory.mktemp("faults")) as workers:
        cluster.client.create_worker_file(workers.directory / "worker.toml")
        yield workers
    wait_until(lambda: not cluster.client.get_cluster_status()["workers"])


@pytest.fixture
def fault_directory(client, workers):
    workers.start_missing_workers(client)
    return workers.directory


def create_faulty_sweep(directory, **keys):
    directory.mkdir()
    circuit = {"generator": "surface_code:rotated_memory_x", "distance": 3, "noise": 0.002}
    circuit["rounds"] = next(ROUND_COUNTS)
    return create_sweep(circuit=circuit, label=directory.name, shots=8192, **keys)


def wait_for_results(client, sweep_id):
    wait_until(lambda: client.get_progress(sweep_id)["state"] not in ("queued", "running"))
    return client.wait_for_results(sweep_id)


def read_host_logs(cluster, sweep_id):
    paths = (cluster.directory.path / "logs").glob("*.log")
    lines = [line for path in paths for line in path.read_text().splitlines()]
    return "\n".join(line for line in lines if sweep_id in line)


@pytest.mark.parametrize(
    "fault",
    ["blocked-search", "spinning-search", "blocked-batch", "throttled-batch", "spinning-batch"],
)
def test_the_work_of_a_hanging_worker_runs_on_another(client, fault_directory, fault):
    sweep = create_faulty_sweep(fault_directory / fault)
    results = wait_for_results(client, client.submit(sweep))
    assert get_outcomes(results) == compute_outcomes(sweep)
    pids = [row["name"].split(":")[-1] for row in client.get_cluster_status()["workers"]]
    assert (fault_directory / fault / "faulty").readlink().name in pids


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        ("invalid-summary", "summary_json is invalid"),
        ("wrong-program-digest", "rebuilds the programs with digest"),
        ("truncated-plan", "serialized_plan is invalid"),
        ("truncated-search", "cannot compile"),
    ],
)
def test_a_bad_plan_fails_no_configuration(cluster, client, fault_directory, fault, message):
    axes = {"link.fidelity": [0.98, 0.985, 0.99]}
    sweep = create_faulty_sweep(fault_directory / fault, sweep=axes)
    sweep_id = client.submit(sweep)
    assert get_outcomes(wait_for_results(client, sweep_id)) == compute_outcomes(sweep)
    assert message in read_host_logs(cluster, sweep_id)
    assert client.get_samples(sweep_id, 0, 0).unpack_bits().any()


@pytest.mark.parametrize("fault", ["unusable-plan", "unusable-plan-estimate"])
def test_a_plan_with_shots_that_cannot_be_rebuilt_is_replaced(client, fault_directory, fault):
    sweep = create_faulty_sweep(fault_directory / fault, estimate={"precision": 1.5})
    sweep_id = client.submit(sweep)
    batch_count = 2 if "estimate" in fault else 1
    wait_until(lambda: len(client.list_batches(sweep_id, 0)) == batch_count)
    (fault_directory / fault / "release-all").touch()
    results = wait_for_results(client, sweep_id)
    assert get_outcomes(results) == compute_outcomes(sweep)
    assert results["configurations"][0]["estimate"]["state"] == "completed"
    assert client.get_samples(sweep_id, 0, 0).unpack_bits().any()


@pytest.mark.parametrize(
    ("fault", "verdict"), [("wrong-late-batch", "confirms"), ("wrong-first-batch", "refutes")]
)
def test_a_replay_decides_between_two_batches(
    cluster, client, workers, fault_directory, fault, verdict
):
    sweep = create_faulty_sweep(fault_directory / fault)
    sweep_id = client.submit(sweep)
    [batch] = wait_until(lambda: client.list_batches(sweep_id, 0))
    (fault_directory / fault / f"release-{batch['batch']}").touch()
    wait_until(lambda: f"a replay {verdict}" in read_host_logs(cluster, sweep_id))
    workers.check_exclusion(client, fault)
    [progress] = client.get_progress(sweep_id)["configurations"]
    assert (progress["state"], progress["committed_shots"]) == ("running", 4096)
    assert ("may be wrong" in (progress["reason"] or "")) == (verdict == "refutes")
    (fault_directory / fault / "release-all").touch()
    assert get_outcomes(wait_for_results(client, sweep_id)) == compute_outcomes(sweep)


def test_a_refuted_run_is_computed_again(cluster, client, workers, fault_directory):
    directory = fault_directory / "wrong-first-run"
    sweep_id = client.submit(create_faulty_sweep(directory, estimate={"precision": 1.5}))

    def get_estimate():
        return client.get_progress(sweep_id)["configurations"][0]["estimate"]

    wait_until(lambda: get_estimate()["run_count"] == MIN_RUN_COUNT)
    for path in directory.glob("held-*"):
        path.with_name(path.name.replace("held", "release")).touch()
    wait_until(lambda: "a replay refutes the committed run" in read_host_logs(cluster, sweep_id))
    workers.check_exclusion(client, directory.name)
    (directory / "release-all").touch()
    [result] = wait_for_results(client, sweep_id)["configurations"]
    assert result["estimate"]["state"] == "completed"
