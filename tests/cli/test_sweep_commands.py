import io
import json

import pytest
import sinter
import stim

from qpunet import Client, Results
from qpunet.cli.estimate_command import estimate_sweep
from qpunet.cli.run_command import _repeat_requested_estimates
from tests.support.cluster import create_sweep
from tests.support.commands import read_json_output, run_qpunet

pytestmark = pytest.mark.xdist_group("shared_cluster")

SWEEP = """
circuit = { generator = "surface_code:rotated_memory_z", distance = 3, noise = 0.001 }
shots = 256
batch_size = 100
decoder = "none"
network.qpu_count = 2
"""
DETECTOR_COUNT = 24


@pytest.fixture(scope="module")
def config(shared_cluster):
    return shared_cluster.directory.client_file


@pytest.fixture(scope="module")
def sweep_file(tmp_path_factory):
    path = tmp_path_factory.mktemp("sweep") / "commands.toml"
    path.write_text(SWEEP)
    return path


@pytest.fixture(scope="module")
def results(config, sweep_file):
    sweep_id = json.loads(run_qpunet("submit", sweep_file, config=config).stdout)["sweep_id"]
    return read_json_output("watch", sweep_id, config=config)


def test_repeated_submit_gives_the_same_sweep(config, sweep_file, results):
    assert read_json_output("submit", sweep_file, config=config)["sweep_id"] == results["sweep_id"]
    names = [sweep["name"] for sweep in read_json_output("list", config=config)["sweeps"]]
    assert names.count("commands") == 1
    assert results["sweep_id"] in run_qpunet("--config", config, "list").stdout


def test_results_agree_in_every_format(config, results, tmp_path):
    sweep_id, (result,) = results["sweep_id"], results["configurations"]
    assert read_json_output("results", sweep_id, config=config) == results
    csv_text = run_qpunet("results", sweep_id, "--format", "csv", config=config).stdout
    (row,) = sinter.read_stats_from_csv_files(io.StringIO(csv_text))
    assert (row.shots, row.errors) == (256, result["errors"])
    run_qpunet("report", sweep_id, "--output", tmp_path / "report.html", config=config)
    assert result["outcome_digest"] in (tmp_path / "report.html").read_text()


@pytest.mark.parametrize("sample_format", ["b8", "01", "ptb64", "dets"])
def test_samples_hold_the_committed_events(config, results, tmp_path, sample_format):
    path = tmp_path / "shots"
    options = ["--index", 0, "--kind", "detectors", "--out", path, "--out-format", sample_format]
    run_qpunet("samples", results["sweep_id"], *options, config=config)
    shots = stim.read_shot_data_file(path=path, format=sample_format, num_detectors=DETECTOR_COUNT)
    assert shots.shape == (256, DETECTOR_COUNT)
    assert shots.sum() == results["configurations"][0]["detection_events"] > 0


def test_samples_that_cannot_be_written_leave_no_file(config, results, tmp_path):
    command = ["samples", results["sweep_id"], "--index", 0, "--kind", "observables"]
    command += ["--out", tmp_path / "shots"]
    missing = run_qpunet(*command, "--batch", 3, config=config, expected_code=2)
    assert "--index 1" in run_qpunet(*command, "--index", 1, config=config, expected_code=2).stderr
    ragged = run_qpunet(
        *command, "--batch", 2, "--out-format", "ptb64", config=config, expected_code=2
    )
    assert "--batch 3" in missing.stderr and "multiple of 64" in ragged.stderr
    assert not any(tmp_path.iterdir())


def test_watch_of_a_cancelled_sweep_fails(config, tmp_path):
    (tmp_path / "long.toml").write_text(SWEEP.replace("256\nbatch_size = 100", "1e11"))
    sweep_id = read_json_output("submit", tmp_path / "long.toml", config=config)["sweep_id"]
    assert read_json_output("cancel", sweep_id, config=config)["state"] == "cancelled"
    assert "cancelled" in run_qpunet("watch", sweep_id, config=config, expected_code=1).stdout


def test_run_on_a_configured_cluster_reports_refusals(config, tmp_path):
    (tmp_path / "budget.toml").write_text(SWEEP + '[sweep]\n"budget.max_ebits" = [0, 1000]')
    command = ["run", tmp_path / "budget.toml", "--output", tmp_path / "out"]
    assert "#0 refused" in run_qpunet(*command, config=config, expected_code=3).stdout
    files = sorted((tmp_path / "out").glob("[!.]*"))
    assert [path.name for path in files] == ["report.html", "results.csv", "results.json"]
    assert all("budget.max_ebits = 0" in path.read_text() for path in files)
    assert "--hosts" in run_qpunet(*command, "--hosts", 1, config=config, expected_code=2).stderr


def test_unknown_sweep_fails(config):
    assert "'nothing'" in run_qpunet("results", "nothing", config=config, expected_code=1).stderr


def test_watch_fails_if_an_estimate_is_cancelled(config, shared_cluster):
    circuit = {"generator": "surface_code:rotated_memory_z", "distance": 7, "noise": 0.0002}
    sweep = create_sweep(
        circuit=circuit, shots=100, network={"qpu_count": 3}, estimate={"precision": 1.01}
    )
    sweep_id = shared_cluster.client.submit(sweep)
    shared_cluster.wait_for_shots(sweep_id, 100)
    shared_cluster.client.cancel(sweep_id)
    results = read_json_output("watch", sweep_id, config=config, expected_code=1)
    (result,) = results["configurations"]
    assert (result["state"], result["estimate"]["state"]) == ("completed", "cancelled")


def test_run_respects_a_cancellation_that_its_directory_predates(shared_cluster, tmp_path):
    client = shared_cluster.client
    circuit = {"generator": "surface_code:rotated_memory_z", "distance": 7, "noise": 0.0002}
    sweep = create_sweep(circuit=circuit, shots=100, network={"qpu_count": 3})
    former_id = client.wait_for_results(client.submit(sweep)).sweep_id
    client.estimate(former_id, precision=1.01)
    saved = client.get_results(former_id)
    client.cancel(former_id)
    saved.write_files(tmp_path)
    assert saved.configurations[0]["estimate"]["precision"] == 1.01
    sweep_id = client.submit(sweep)
    _repeat_requested_estimates(client, sweep, sweep_id, tmp_path)
    estimate = client.get_results(sweep_id).configurations[0]["estimate"]
    client.cancel(sweep_id)
    assert estimate is None or estimate["precision"] > 1.01


def test_estimate_leaves_the_results_of_a_later_run(config, results, tmp_path, monkeypatch):
    later = Results(results | {"sweep_id": "0" * 16})

    def finish_later_run(client, sweep_id, *, precision):
        later.write_files(tmp_path)
        return {"estimate_indices": [], "configuration_count": 1}

    Results(results).write_files(tmp_path)
    monkeypatch.setenv("QPUNET_CONFIG", str(config))
    monkeypatch.setattr(Client, "estimate", finish_later_run)
    estimate_sweep(str(tmp_path))
    assert Results.from_file(tmp_path) == later


@pytest.mark.parametrize("command", [("user", "add", "streamed"), ("cluster", "worker-file")])
def test_a_credential_reaches_a_stream(config, tmp_path, command):
    (link := tmp_path / "stdout").symlink_to("/proc/self/fd/1")
    assert "token" in run_qpunet(*command, "--output", link, config=config).stdout
    assert link.is_symlink()
