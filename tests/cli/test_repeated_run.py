"""Which stored results a repeated `run` or `submit_or_resume` may return."""

import json
import shutil
from unittest.mock import Mock

import pytest

from qpunet import Results
from qpunet.cli.run_command import _repeat_requested_estimates
from qpunet.cli.run_records import RunRecords
from qpunet.operations import launcher
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.support.errors import InvalidInputError
from tests.support.cluster import (
    ENDLESS_SHOTS,
    RunningCluster,
    create_sweep,
    run_command,
    wait_until,
)
from tests.support.commands import read_json_output

SWEEP = """
circuit = { generator = "repetition_code:memory", distance = 5, noise = 0.02 }
shots = 2000
network.qpu_count = 2
"""
SIZE_OPTIONS = ["--hosts", 1, "--cores", 2]
SIZE = launcher.ClusterSize(hosts=1, cores=2)


@pytest.fixture
def install_plugin(tmp_path, monkeypatch):
    """Return a function that makes `plugin:mine` one of sinter's decoders, always as version 1."""
    site_directory = tmp_path / "site"
    site_directory.mkdir()
    monkeypatch.setenv("PYTHONPATH", str(site_directory), prepend=":")

    def install(sinter_name):
        metadata = site_directory / "mine-1.dist-info"
        metadata.mkdir(exist_ok=True)
        (metadata / "METADATA").write_text("Name: mine\nVersion: 1\n")
        (metadata / "entry_points.txt").write_text("[qpunet.decoders]\nmine = mine:create\n")
        (site_directory / "mine.py").write_text(
            f"import sinter\ndef create(): return sinter.BUILT_IN_DECODERS[{sinter_name!r}]\n"
        )

    return install


def test_run_follows_the_installation_and_the_edit_of_a_plugin(tmp_path, install_plugin):
    (tmp_path / "sweep.toml").write_text(SWEEP + 'sweep.decoder = ["none", "plugin:mine"]')
    command = ["run", tmp_path / "sweep.toml", "-o", tmp_path / "output", *SIZE_OPTIONS]
    _, refused = read_json_output(*command, expected_code=3)["configurations"]
    assert "is not installed" in refused["reason"]
    install_plugin("vacuous")
    undecoded = read_json_output(*command)["configurations"][1]
    assert undecoded["committed_shots"] == 2000
    install_plugin("pymatching")
    assert read_json_output(*command)["configurations"][1]["errors"] < undecoded["errors"] / 2


def test_an_unfinished_sweep_is_resumed_only_with_the_same_plugin(tmp_path, install_plugin):
    install_plugin("vacuous")
    sweep = create_sweep(
        decoder="plugin:mine", batch_size=None, sweep={"shots": [100, ENDLESS_SHOTS]}
    )
    with RunningCluster(tmp_path / "cluster", SIZE) as cluster:
        sweep_id = cluster.client.submit_or_resume(sweep)
        wait_until(lambda: "completed" in cluster.client.get_progress(sweep_id)["state_counts"])
        assert cluster.client.submit_or_resume(sweep) == sweep_id
    install_plugin("pymatching")
    with RunningCluster(tmp_path / "cluster", SIZE) as cluster:
        new_ids = {cluster.client.submit_or_resume(sweep) for _ in range(2)}
    assert len(new_ids) == 1
    assert sweep_id not in new_ids


def test_a_moved_output_directory_keeps_its_estimates(tmp_path):
    (tmp_path / "sweep.toml").write_text(SWEEP.replace("2000", "100"))
    command = ["run", tmp_path / "sweep.toml", *SIZE_OPTIONS, "-o"]
    read_json_output(*command, tmp_path / "output")
    expected = read_json_output("estimate", tmp_path / "output", "--precision", 2)
    assert expected["configurations"][0]["estimate"]["state"] == "completed"
    shutil.move(tmp_path / "output", tmp_path / "moved")
    assert read_json_output(*command, tmp_path / "moved") == expected
    assert Results.from_file(tmp_path / "moved") == expected


def test_run_leaves_the_keys_of_a_cluster_that_it_did_not_start(tmp_path):
    (tmp_path / "sweep.toml").write_text(SWEEP)
    with RunningCluster(tmp_path / "cluster", SIZE) as cluster:
        read_json_output("run", tmp_path / "sweep.toml", "-o", tmp_path)
    assert cluster.settings.token in (tmp_path / "cluster" / "client.toml").read_text()


def test_a_sweep_under_a_new_key_keeps_the_directorys_estimates(tmp_path):
    """An upgrade changes the sweep's idempotency key, as another scope does."""
    sweep_file, output = tmp_path / "sweep.toml", tmp_path / "output"
    sweep_file.write_text(SWEEP.replace("2000", "100"))
    command = ["run", sweep_file, *SIZE_OPTIONS, "-o", output]
    former_id = read_json_output(*command)["sweep_id"]
    read_json_output("estimate", output, "--precision", 2)
    (output / ".runs" / "scope").write_text("another")
    results = read_json_output(*command)
    assert results["sweep_id"] != former_id
    estimate = results["configurations"][0]["estimate"]
    assert (estimate["state"], estimate["precision"]) == ("completed", 2)
    sweep_file.write_text(SWEEP.replace("2000", "101"))
    assert read_json_output(*command)["configurations"][0]["estimate"] is None


@pytest.mark.parametrize("change", ["converted_text", "one_cancelled", "all_cancelled"])
def test_an_earlier_releases_estimates_are_repeated(tmp_path, change):
    sweep_file, output = tmp_path / "sweep.toml", tmp_path / "output"
    (tmp_path / "a.stim").write_text(generate_circuit_text("repetition_code:memory", 5, 5, 0.01))
    sweep_file.write_text(
        'circuit.path = "a.stim"\nshots = 100\nnetwork.qpu_count = 2\n'
        'sweep."link.fidelity" = [0.98, 0.99]'
    )
    command = ["run", sweep_file, *SIZE_OPTIONS, "-o", output]
    read_json_output(*command)
    former = read_json_output("estimate", output, "--precision", 2)
    for row in former["configurations"]:
        row["engine_version"] = 3
        if change == "converted_text":
            row["parameters"]["circuit.digest"] = "0a"
        elif change == "all_cancelled" or row["index"] == 0:
            row["estimate"] |= {"state": "cancelled", "precision": 1.01}
    (output / "results.json").write_text(json.dumps(former))
    (output / ".runs" / "scope").write_text("another")
    for row in read_json_output(*command)["configurations"]:
        assert row["estimate"]["state"] == "completed"
        assert 1.01 < row["estimate"]["precision"] <= 2


def test_each_estimate_is_repeated_with_its_own_precision(tmp_path):
    sweep_file, output = tmp_path / "sweep.toml", tmp_path / "output"
    (tmp_path / "a.stim").write_text(generate_circuit_text("repetition_code:memory", 5, 5, 0.01))
    sweep_file.write_text(
        'circuit.path = "a.stim"\nshots = 100\nnetwork.qpu_count = 2\nsweep.seed = [0, 1, 2]'
    )
    command = ["run", sweep_file, *SIZE_OPTIONS, "-o", output]
    read_json_output(*command)
    former = read_json_output("estimate", output, "--precision", 2)
    _, partial, empty = (row["estimate"] for row in former["configurations"])
    partial.update(state="cancelled", logical_error_rate=0.25, confidence_interval=[0.0625, 0.5])
    empty.update(state="cancelled", logical_error_rate=None, confidence_interval=None)
    empty.update(logical_error_rate_per_round=None, confidence_interval_per_round=None)
    (output / "results.json").write_text(json.dumps(former))
    (output / ".runs" / "scope").write_text("another")
    estimates = [row["estimate"] for row in read_json_output(*command)["configurations"]]
    assert [estimate and estimate["precision"] for estimate in estimates] == [2, 4, None]


def test_a_cluster_that_rejects_indices_repeats_estimates_with_the_tightest_precision(
    tmp_path, monkeypatch
):
    estimates = [{"state": "completed", "precision": precision} for precision in (3, 2)]
    rows = [{"parameters": {}, "engine_version": 3, "estimate": x} for x in estimates]
    monkeypatch.setattr(Results, "from_file", lambda _: Mock(sweep_id=None, configurations=rows))
    client = Mock(request=Mock(side_effect=InvalidInputError("unknown key 'indices'")))
    _repeat_requested_estimates(client, create_sweep(sweep={"seed": [0, 1]}), "new", tmp_path)
    client.estimate.assert_called_once_with("new", precision=2)


def test_a_new_cluster_that_rejects_indices_repeats_estimates(tmp_path, monkeypatch):
    row = {"parameters": {}, "estimate": {"state": "completed", "precision": 2}}
    monkeypatch.setattr(Results, "from_file", lambda _: Mock(sweep_id="same", configurations=[row]))
    client = Mock(request=Mock(side_effect=InvalidInputError("unknown key 'indices'")))
    client.get_results.return_value.configurations = [row | {"estimate": None}]
    _repeat_requested_estimates(client, create_sweep(), "same", tmp_path)
    client.estimate.assert_called_once_with("same", precision=2)


def test_a_new_cluster_repeats_the_directorys_estimates(tmp_path):
    sweep_file, output = tmp_path / "sweep.toml", tmp_path / "output"
    sweep_file.write_text(SWEEP.replace("2000", "100"))
    command = ["run", sweep_file, *SIZE_OPTIONS, "-o", output]
    read_json_output(*command)
    (expected,) = read_json_output("estimate", output, "--precision", 2)["configurations"]
    assert expected["estimate"]["state"] == "completed"
    shutil.rmtree(output / "cluster")
    assert read_json_output(*command)["configurations"][0]["estimate"] == expected["estimate"]


@pytest.mark.xdist_group("shared_cluster")
def test_submission_that_ends_within_a_round_trip_adds_one_sweep(shared_cluster, monkeypatch):
    name, client = shared_cluster.add_user()
    get_progress, sweep_ids = client.get_progress, []

    def get_progress_after_cancellation(sweep_id):
        sweep_ids.append(sweep_id)
        assert len(sweep_ids) < 10
        client.cancel(sweep_id)
        return get_progress(sweep_id)

    monkeypatch.setattr(client, "get_progress", get_progress_after_cancellation)
    for expected_count in (1, 2):
        client.submit_or_resume(create_sweep(shots=ENDLESS_SHOTS, batch_size=None))
        assert len(client.list_sweeps(user=name)) == expected_count


def record_interrupted_run(project):
    with pytest.raises(KeyboardInterrupt), create_records(project).hold_record("a"):
        raise KeyboardInterrupt


def create_records(project, output_name="output"):
    return RunRecords(project / output_name, project / "study.toml")


def test_a_copied_directory_does_not_own_the_sweeps_of_a_shared_cluster(tmp_path):
    record_interrupted_run(tmp_path)
    shutil.copytree(tmp_path / "output", tmp_path / "copy")
    records = create_records(tmp_path, "copy")
    for _ in range(2):
        assert not records.is_interrupted_version("a", is_cluster_shared=True)
        assert records.is_interrupted_version("a", is_cluster_shared=False)
        with pytest.raises(KeyboardInterrupt), records.hold_record("a"):
            raise KeyboardInterrupt


def test_a_moved_project_owns_its_interrupted_sweep(tmp_path):
    record_interrupted_run(tmp_path / "before")
    project = (tmp_path / "before").rename(tmp_path / "after")
    assert create_records(project).is_interrupted_version("a", is_cluster_shared=True)
    other_records = RunRecords(project / "output", project / "other.toml")
    assert not other_records.is_interrupted_version("a", is_cluster_shared=True)


@pytest.mark.xdist_group("shared_cluster")
def test_repeated_submission_with_a_key_changes_the_priority(shared_cluster, tmp_path):
    (tmp_path / "sweep.toml").write_text(SWEEP)
    command = ["submit", tmp_path / "sweep.toml", "--idempotency-key", "changed-priority"]
    for options in ([], ["--priority", 7]):
        reply = read_json_output(*command, *options, config=shared_cluster.directory.client_file)
    shared_cluster.client.wait_for_results(reply["sweep_id"])
    assert shared_cluster.client.get_progress(reply["sweep_id"])["priority"] == 7


def test_a_copy_that_was_made_during_a_run_starts(tmp_path):
    """A copy in the order of names takes the ledger first, and `identity` later."""
    output, copy = tmp_path / "output", tmp_path / "copy"
    command = ["run", tmp_path / "sweep.toml", *SIZE_OPTIONS, "-o"]
    for seed, ignored_name in enumerate(["identity", "host-0"]):
        (tmp_path / "sweep.toml").write_text(f"{SWEEP}seed = {seed}")
        run_command(*command, output).check_returncode()

        def list_ignored(directory, names, ignored_name=ignored_name):
            return [ignored_name] if directory == str(output / "cluster") else []

        shutil.copytree(output, copy, ignore=list_ignored, dirs_exist_ok=True)
    (tmp_path / "sweep.toml").write_text(f"{SWEEP}seed = 2")
    process = run_command(*command, copy)
    assert "rolled back" not in process.stderr
    process.check_returncode()


def test_a_copy_with_one_torn_ledger_of_three_starts(tmp_path):
    output, copy = tmp_path / "output", tmp_path / "copy"
    (tmp_path / "sweep.toml").write_text(SWEEP)
    command = ["run", tmp_path / "sweep.toml", "--hosts", 3, "--cores", 1, "-o"]
    run_command(*command, output).check_returncode()
    shutil.copytree(output, copy)
    (copy / "cluster/host-1/ledger/replica.sqlite").write_bytes(b"torn" * 4096)
    (tmp_path / "sweep.toml").write_text(f"{SWEEP}seed = 1")
    run_command(*command, copy).check_returncode()
