"""One real host that lacks cores or a plug-in, and a worker that is given a plan cache."""

import contextlib

import pytest

from qpunet.operations.launcher import ClusterSize
from qpunet.simulation.pipeline.compilation import compile_configuration
from tests.support.cluster import RunningCluster, create_sweep, wait_until
from tests.support.workers import RunningWorker

PLUGIN_SOURCE = """
import os
import numpy
import sinter

def create_matching():
    return sinter.BUILT_IN_DECODERS["pymatching"]

class RaisingDecoder:
    def compile_decoder_for_dem(self, dem):
        return self

    def decode_shots_bit_packed(self, bit_packed_detection_event_data):
        raise IndexError("index 7 is out of bounds")

class MachineDependentDecoder(RaisingDecoder):
    def decode_shots_bit_packed(self, bit_packed_detection_event_data):
        shape = len(bit_packed_detection_event_data), 1
        return numpy.full(shape, "PREDICTS_FLIP" in os.environ, numpy.uint8)
"""
ENTRY_POINTS = """
[qpunet.decoders]
matching = mine:create_matching
raising = mine:RaisingDecoder
undeclared = mine:MachineDependentDecoder
[qpunet.nondeterministic_decoders]
random = mine:create_matching
"""
WRONG_SEARCH_SITE = """
import sys
if "qpunet.compute.worker.subprocess_main" in sys.orig_argv:
    from qpunet.simulation.planner import selection
    search_candidates = selection.search_candidates

    def search_worst_candidate(builders, pool):
        candidates, refusals = search_candidates(builders, pool)
        is_admission = builders[0].configuration.network.qpu_count == 3
        return candidates if is_admission else candidates[-1:], refusals

    selection.search_candidates = search_worst_candidate
"""


@pytest.fixture
def plugin_environment(tmp_path):
    (metadata := tmp_path / "site" / "mine-1.dist-info").mkdir(parents=True)
    (metadata / "METADATA").write_text("Name: mine\nVersion: 1\n")
    (metadata / "entry_points.txt").write_text(ENTRY_POINTS)
    (metadata.parent / "mine.py").write_text(PLUGIN_SOURCE)
    return {"PYTHONPATH": str(metadata.parent)}


@contextlib.contextmanager
def start_host(directory, core_count, host_count=1):
    """Yield a client of a new cluster, and a worker file."""
    with RunningCluster(
        directory / "cluster", ClusterSize(hosts=host_count, cores=core_count)
    ) as cluster:
        cluster.client.create_worker_file(path := directory / "worker.toml")
        yield cluster.client, path


def get_result(client, sweep_id):
    return client.get_results(sweep_id)["configurations"][0]


def wait_for_result(client, sweep_id):
    wait_until(lambda: get_result(client, sweep_id)["state"] not in ("queued", "running"), 600)
    return get_result(client, sweep_id)


def test_a_host_without_cores_fails_a_batch_that_fails_everywhere(
    tmp_path, monkeypatch, plugin_environment
):
    monkeypatch.setenv("PYTHONPATH", plugin_environment["PYTHONPATH"], prepend=":")
    with start_host(tmp_path, 0) as (client, worker_file), RunningWorker(worker_file):
        result = wait_for_result(client, client.submit(create_sweep(decoder="plugin:raising")))
    assert result["state"] == "failed" and "index 7 is out of bounds" in result["reason"]


def test_a_plugin_that_only_a_worker_has(tmp_path, plugin_environment):
    with (
        start_host(tmp_path, 1) as (client, worker_file),
        RunningWorker(worker_file, environment=plugin_environment) as worker,
    ):
        worker.wait_until_connected(client)
        sweep = create_sweep(decoder="plugin:matching", budget={"min_pair_fidelity": 0.9999})
        result = wait_for_result(client, client.submit(sweep))
        assert result["state"] == "refused" and "min_pair_fidelity" in result["reason"]

        result = wait_for_result(client, client.submit(create_sweep(decoder="plugin:matching")))
        assert result["state"] == "completed" and "worker's own machine" in result["reason"]

        sweep_id = client.submit(create_sweep(decoder="plugin:random"))
        wait_until(lambda: "is nondeterministic" in str(get_result(client, sweep_id)["reason"]))
        assert get_result(client, sweep_id)["state"] == "queued"


def test_a_plugin_that_does_not_declare_its_nondeterminism_excludes_no_worker(
    tmp_path, monkeypatch, plugin_environment
):
    """The hosts agree with each other, as two runs of a random decoder do by chance."""
    monkeypatch.setenv("PYTHONPATH", plugin_environment["PYTHONPATH"], prepend=":")
    with (
        start_host(tmp_path, 0, host_count=3) as (client, worker_file),
        RunningWorker(worker_file, environment={"PREDICTS_FLIP": "1"}) as worker,
    ):
        sweep_id = client.submit(create_sweep(decoder="plugin:undeclared", shots=10**6))

        def is_rejected():
            assert worker.process.poll() is None
            return "is nondeterministic" in str(get_result(client, sweep_id)["reason"])

        wait_until(is_rejected, 600)
        result = get_result(client, sweep_id)
        assert result["errors"] <= result["committed_shots"] / 2
        assert wait_for_result(client, client.submit(create_sweep()))["state"] == "completed"


def test_the_revocation_of_the_last_worker_file_disputes_no_counts(tmp_path, plugin_environment):
    with (
        start_host(tmp_path, 1) as (client, worker_file),
        RunningWorker(worker_file, environment=plugin_environment),
    ):
        sweep_id = client.submit(create_sweep(decoder="plugin:matching", shots=10**9))
        shot_count = wait_until(lambda: get_result(client, sweep_id)["committed_shots"], 600)
        [summary] = client.list_worker_files()
        client.revoke_worker_file(summary["id"])
        result = wait_for_result(client, sweep_id)
    assert result["committed_shots"] >= shot_count and not result["disputed"]


def test_a_workers_wrong_search_reaches_no_plan_and_no_plan_cache(tmp_path):
    """An auditor with the same `QPUNET_PLAN_CACHE` would read it instead of repeating it."""
    sweep, cache_directory = create_sweep(plan={}), tmp_path / "plans"
    environment = {"QPUNET_PLAN_CACHE": str(cache_directory)}
    with (
        start_host(tmp_path, 0) as (client, worker_file),
        RunningWorker(worker_file, site_module=WRONG_SEARCH_SITE, environment=environment),
    ):
        sweep_id = client.submit(sweep)
        plan = wait_until(lambda: get_result(client, sweep_id)["plan"], 600)
    expected = compile_configuration(sweep.configurations[0], None).summary
    assert plan["alternatives"] == expected["alternatives"]
    assert not list(cache_directory.glob("*"))
