"""Shares, shared searches and shared timelines, from clients of a running cluster."""

import pytest

from qpunet.control.scheduler.lease_table import PRIORITY_SECONDS
from qpunet.operations.launcher import ClusterSize
from tests.support.cluster import (
    ENDLESS_SHOTS,
    RunningCluster,
    compute_outcomes,
    create_sweep,
    get_outcomes,
    wait_until,
)
from tests.support.decoder_plugins import install_plugins
from tests.support.workers import RunningWorker

pytestmark = pytest.mark.xdist_group("scheduler_cluster")

ENDLESS_ESTIMATE_RUNS = """
import sys
if "qpunet.host.subprocess_main" in sys.orig_argv:
    import os

    def spin(*_):
        while True:
            pass

    def replace_runs():
        from qpunet.compute.worker import subprocess_operations
        subprocess_operations.Estimator.execute_run = spin

    os.register_at_fork(after_in_child=replace_runs)
"""

SEARCH_LOG = """
import sys
if "worker" in sys.orig_argv:
    from qpunet.compute.worker.lease_runner import LeaseRunner
    find_plan = LeaseRunner._find_plan

    def log_and_find_plan(runner, member, lease):
        is_shared = lease.search_result or lease.serialized_plan
        print("shared search" if is_shared else "own search", flush=True)
        return find_plan(runner, member, lease)

    LeaseRunner._find_plan = log_and_find_plan
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("scheduler")
    with pytest.MonkeyPatch.context() as monkeypatch:
        install_plugins(directory / "site", monkeypatch)
        (directory / "site" / "sitecustomize.py").write_text(ENDLESS_ESTIMATE_RUNS)
        with RunningCluster(directory / "cluster") as cluster:
            yield cluster


def get_share(cluster, name):
    return next(row for row in cluster.client.get_cluster_status()["users"] if row["user"] == name)


def test_a_sweep_shares_timelines_and_loses_no_lease(cluster):
    fidelities = [0.95, 0.97, 0.99]
    sweep = create_sweep(shots=200_000, sweep={"link.fidelity": fidelities})
    results = cluster.client.run(sweep)
    assert len({result["timeline_digest"] for result in results.configurations}) == 1
    assert get_outcomes(results) == compute_outcomes(sweep)
    for index in range(cluster.size.hosts):
        assert "a lease is" not in cluster.directory.get_log_file(f"host-{index}").read_text()


@pytest.mark.parametrize(
    "keys",
    [
        {"decoder": "plugin:spinning", "shots": 1 << 30, "batch_size": 1 << 20},
        {"shots": 64, "estimate": {"precision": 1.05}},
    ],
    ids=["batches", "estimate_runs"],
)
def test_endless_units_are_charged_and_leave_another_user_a_share(cluster, keys):
    (name, client), (other_name, other_client) = cluster.add_user(), cluster.add_user()
    sweep_id = client.submit(create_sweep(**keys))
    try:
        wait_until(lambda: get_share(cluster, name)["running_batches"] >= cluster.size.hosts)
        initial_seconds = get_share(cluster, name)["cpu_seconds"]
        wait_until(lambda: get_share(cluster, name)["cpu_seconds"] > initial_seconds + 3)
        # This needs more than a new sweep's priority gives it.
        other_id = other_client.submit(create_sweep(shots=ENDLESS_SHOTS, batch_size=1 << 16))
        wait_until(lambda: get_share(cluster, other_name)["cpu_seconds"] > 3 * PRIORITY_SECONDS)
        assert other_client.cancel(other_id)["committed_shots"]
    finally:
        client.cancel(sweep_id)


def test_users_with_unequal_sweeps_get_equal_cpu_time(cluster):
    """The nodes' own costs are the measure. Shares by sweep would be 1 to 4."""
    cluster.client.run(create_sweep(seed=100))  # No user is charged for loading the kernels.
    (_, heavy_client), (_, light_client) = cluster.add_user(), cluster.add_user()
    keys = {"shots": ENDLESS_SHOTS, "batch_size": 1 << 17, "sweep": {"link.fidelity": [0.95, 0.99]}}
    light_ids = [light_client.submit(create_sweep(shots=ENDLESS_SHOTS, batch_size=1 << 15))]
    heavy_ids = [heavy_client.submit(create_sweep(seed=101 + index, **keys)) for index in range(4)]

    def sum_cpu_seconds(sweep_ids):
        rows = [row for x in sweep_ids for row in cluster.client.get_results(x)["configurations"]]
        costs = [item for row in rows for item in (row["costs"] or {}).items()]
        return sum(value for name, value in costs if name.endswith("_cpu_ns")) / 1e9

    def find_shares():
        seconds = [sum_cpu_seconds(light_ids), sum_cpu_seconds(heavy_ids)]
        return seconds if sum(seconds) > 40 else None

    try:
        seconds = wait_until(find_shares, timeout=900)
    finally:
        for sweep_id in light_ids + heavy_ids:
            cluster.client.cancel(sweep_id)
    assert min(seconds) > 0.3 * sum(seconds)


def test_a_second_machine_does_not_repeat_a_search(tmp_path):
    with RunningCluster(tmp_path / "cluster", ClusterSize(hosts=1, cores=0)) as cluster:
        cluster.client.create_worker_file(worker_file := tmp_path / "worker.toml")
        counts = []
        for seed, fidelities in enumerate([[0.95, 0.96], [0.96, 0.97]]):
            with RunningWorker(worker_file, site_module=SEARCH_LOG) as worker:
                sweep = create_sweep(seed=seed, plan={}, sweep={"link.fidelity": fidelities})
                results = cluster.client.run(sweep)
                assert all(result["plan"]["alternatives"] for result in results.configurations)
                counts.append([worker.read_log().count(f"{x} search") for x in ("own", "shared")])
    assert counts == [[1, 1], [0, 2]]
