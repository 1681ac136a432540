"""A machine keeps its plug-ins as they were at its start, whatever happens to their files."""

import shutil

import psutil
import pytest

from qpunet.operations import launcher
from tests.support.cluster import ENDLESS_SHOTS, RunningCluster, create_sweep, wait_until
from tests.support.plugin_packages import install_distribution, write_files
from tests.support.workers import RunningWorker

SHOT_COUNT = 4096
PLUGIN_SOURCE = """
import os
from pathlib import Path

import numpy as np

class Decoder:
    def compile_decoder_for_dem(self, dem):
        return self

    def decode_shots_bit_packed(self, bit_packed_detection_event_data):
        import library

        {statement}
        prediction = int(Path(__file__).with_name("prediction.txt").read_text()) | library.VALUE
        return np.full((len(bit_packed_detection_event_data), 1), prediction, np.uint8)
"""
WRITING_STATEMENT = 'Path(__file__).with_name("statistics.json").write_text(os.urandom(8).hex())'


def install_plugin(site_directory, prediction, statement=""):
    """`plugin:mine` has one prediction for all shots."""
    files = {
        "mine/__init__.py": PLUGIN_SOURCE.format(statement=statement),
        "mine/prediction.txt": str(prediction),
        "mine/statistics.json": "",
    }
    install_distribution(
        site_directory, "mine", files, target="mine:Decoder", requirements=["library"]
    )
    install_distribution(site_directory, "library", {"library.py": "VALUE = 0"})


@pytest.fixture
def site_directory(tmp_path, monkeypatch):
    install_plugin(directory := tmp_path / "site-packages", prediction=0)
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=":")
    return directory


def start_cluster(tmp_path, core_count=1):
    return RunningCluster(tmp_path / "cluster", launcher.ClusterSize(hosts=1, cores=core_count))


@pytest.fixture
def client(tmp_path, site_directory):
    """The client of a host without cores."""
    with start_cluster(tmp_path, core_count=0) as cluster:
        yield cluster.client


@pytest.fixture
def submit_sweep(tmp_path):
    """Every shot is an error with the prediction 1, and none with 0."""
    path = tmp_path / "circuit.stim"
    path.write_text("R 0 1\nX_ERROR(0.1) 0\nM 0 1\nDETECTOR rec[-2]\nOBSERVABLE_INCLUDE(0) rec[-1]")
    options = {"decoder": "plugin:mine", "shots": SHOT_COUNT, "batch_size": 512}
    return lambda client, **keys: client.submit(
        create_sweep(circuit={"path": str(path)}, **options | keys)
    )


def get_result(client, sweep_id):
    return client.get_results(sweep_id)["configurations"][0]


def wait_for_counts(client, sweep_id):
    wait_until(lambda: client.get_progress(sweep_id)["state"] not in ("queued", "running"), 180)
    result = get_result(client, sweep_id)
    return result["state"], result["committed_shots"], result["errors"]


def kill_decoder_nodes(client):
    for process in client.get_cluster_status()["processes"]:
        if process["role"] == "decoder":
            psutil.Process(process["pid"]).kill()


def test_a_sweep_continues_with_its_version_after_each_change(
    tmp_path, site_directory, submit_sweep
):
    changes = [
        lambda: write_files(site_directory, {"mine/plot.py": "", "mine/results.csv": "1"}),
        lambda: install_distribution(
            site_directory, "library", {"library.py": "VALUE = 1 "}, version=2
        ),
        lambda: install_plugin(site_directory, prediction=1),
        lambda: shutil.rmtree(site_directory),
    ]
    with start_cluster(tmp_path) as cluster:
        client = cluster.client
        sweep_id = submit_sweep(client, shots=ENDLESS_SHOTS // 20)
        wait_until(lambda: get_result(client, sweep_id)["committed_shots"])
        version = get_result(client, sweep_id)["decoder_version"]
        for apply_change in changes:
            apply_change()
            kill_decoder_nodes(client)  # Their successors import the plug-in again.
            new_sweep_id = submit_sweep(client)
            assert wait_for_counts(client, new_sweep_id) == ("completed", SHOT_COUNT, 0)
            assert get_result(client, new_sweep_id)["decoder_version"] == version
        shot_count = get_result(client, sweep_id)["committed_shots"]
        wait_until(lambda: get_result(client, sweep_id)["committed_shots"] > shot_count)
        result = get_result(client, sweep_id)
        assert (result["state"], result["decoder_version"]) == ("running", version)
        assert result["errors"] == 0


def test_a_change_under_a_worker_and_its_host_has_no_effect(
    client, worker_file, site_directory, submit_sweep
):
    with RunningWorker(worker_file) as worker:
        worker.wait_until_connected(client)
        install_plugin(site_directory, prediction=1)
        assert wait_for_counts(client, submit_sweep(client)) == ("completed", SHOT_COUNT, 0)


def test_a_restarted_worker_has_the_edit_although_its_host_has_not(
    client, worker_file, site_directory, submit_sweep
):
    install_plugin(site_directory, prediction=1)
    with RunningWorker(worker_file) as worker:
        worker.wait_until_connected(client)
        expected = "completed", SHOT_COUNT, SHOT_COUNT
        assert wait_for_counts(client, submit_sweep(client)) == expected


def test_a_restart_adopts_an_edit_and_its_rollback(tmp_path, site_directory, submit_sweep):
    versions = []
    for prediction in (0, 1, 0):
        install_plugin(site_directory, prediction)
        with start_cluster(tmp_path) as cluster:
            sweep_id = submit_sweep(cluster.client)
            expected = "completed", SHOT_COUNT, prediction * SHOT_COUNT
            assert wait_for_counts(cluster.client, sweep_id) == expected
            versions.append(get_result(cluster.client, sweep_id)["decoder_version"])
    assert versions[0] == versions[2] != versions[1]


def test_a_plugin_that_rewrites_an_installed_file_finishes(tmp_path, site_directory, submit_sweep):
    install_plugin(site_directory, prediction=0, statement=WRITING_STATEMENT)
    with start_cluster(tmp_path) as cluster:
        sweep_id = submit_sweep(cluster.client)
        assert wait_for_counts(cluster.client, sweep_id) == ("completed", SHOT_COUNT, 0)
    assert (site_directory / "mine/statistics.json").read_text() == ""


def test_work_waits_while_a_native_library_has_another_version(
    tmp_path, site_directory, submit_sweep
):
    def install_library(value):
        files = {"library.py": f"VALUE = {value}", "library_core.so": ""}
        install_distribution(site_directory, "library", files, version=value)

    install_library(0)
    with start_cluster(tmp_path) as cluster:
        install_library(11)
        sweep_id = submit_sweep(client := cluster.client)
        wait_until(lambda: "changed to 11; restart" in str(get_result(client, sweep_id)["reason"]))
        assert get_result(client, sweep_id)["committed_shots"] == 0
        install_library(0)
        assert wait_for_counts(client, sweep_id) == ("completed", SHOT_COUNT, 0)


@pytest.mark.parametrize("kind", ["file", "module"])
def test_no_count_mixes_two_versions_of_an_input_outside_the_package(
    tmp_path, site_directory, submit_sweep, kind
):
    path = tmp_path / "outside" / "table.py"
    statement = f"sys.path.append({str(path.parent)!r}); from table import VALUE"
    if kind == "file":
        statement = f"VALUE = int(Path({str(path)!r}).read_text().split()[-1])"
    source = f"import sys\nfrom pathlib import Path\n{statement}"
    install_distribution(site_directory, "library", {"library.py": source})
    plugin_path = site_directory / "mine" / "__init__.py"
    plugin_path.write_text(f"import library\n{plugin_path.read_text()}")
    write_files(path.parent, {path.name: "VALUE = 0"})
    with start_cluster(tmp_path) as cluster:
        client = cluster.client
        sweep_id = submit_sweep(client, shots=ENDLESS_SHOTS // 20)
        wait_until(lambda: get_result(client, sweep_id)["committed_shots"])
        path.write_text("VALUE =  1")
        if kind == "file":  # Otherwise a node that has imported the old module remains.
            kill_decoder_nodes(client)
        assert wait_for_counts(client, submit_sweep(client)) == ("completed", *[SHOT_COUNT] * 2)
        state, _, error_count = wait_for_counts(client, sweep_id)
        assert error_count == 0 and state != "completed"
