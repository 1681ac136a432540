"""Two connected workers, of which one hangs or reports wrong plans."""

import itertools
from pathlib import Path

import pytest

from tests.support.cluster import compute_outcomes, create_sweep, get_outcomes, wait_until
from tests.support.workers import RunningWorker

pytestmark = pytest.mark.xdist_group("workers")

ROUND_COUNTS = itertools.count(4)
"""Each sweep has its own circuit, so that it reuses no search result, plan or batch."""


@pytest.fixture
def fault_directory(cluster, tmp_path_factory):
    """Each test has its own workers, since an excluded one exits."""
    directory = tmp_path_factory.mktemp("faults")
    cluster.client.create_worker_file(path := directory / "worker.toml")
    options = {
        "site_module": Path(__file__).with_name("planted_faults.py").read_text(),
        "environment": {"FAULT_DIRECTORY": str(directory)},
    }
    with RunningWorker(path, **options) as first, RunningWorker(path, **options) as second:
        first.wait_until_connected(cluster.client)
        second.wait_until_connected(cluster.client)
        yield directory
    wait_until(lambda: not cluster.client.get_cluster_status()["workers"])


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
    "fault", ["blocked-search", "blocked-batch", "throttled-batch", "spinning-batch"]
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
        ("wrong-program-digest", "agree against its plan"),
        ("truncated-plan", "serialized_plan is invalid"),
        ("truncated-search", None),
    ],
)
def test_a_bad_plan_fails_no_configuration(cluster, client, fault_directory, fault, message):
    axes = {"link.fidelity": [0.98, 0.985, 0.99]}
    sweep = create_faulty_sweep(fault_directory / fault, sweep=axes)
    sweep_id = client.submit(sweep)
    assert get_outcomes(wait_for_results(client, sweep_id)) == compute_outcomes(sweep)
    logs = read_host_logs(cluster, sweep_id)
    assert message in logs if message else "cannot compile" not in logs  # It is never shared.
    assert client.get_samples(sweep_id, 0, 0).unpack_bits().any()
