"""No command replaces the only copy of counts or of a valid token."""

import contextlib
import dataclasses
import json

import pytest

from qpunet import Results
from tests.support.commands import read_json_output, run_qpunet

pytestmark = pytest.mark.xdist_group("shared_cluster")

SWEEP = """
circuit = {{ generator = "repetition_code:memory", distance = 3, noise = 0.05 }}
network.qpu_count = 2
name = "{name}"
shots = {shots}
sweep.seed = {seeds}
"""


@pytest.fixture
def run_sweep(shared_cluster, tmp_path):
    def run(output_name, shots, seeds=(1,)):
        text = SWEEP.format(name=tmp_path.name, shots=shots, seeds=list(seeds))
        (tmp_path / "study.toml").write_text(text)
        arguments = ["run", tmp_path / "study.toml", "-o", tmp_path / output_name]
        return read_json_output(*arguments, config=shared_cluster.directory.client_file)

    return run


def list_copies(directory):
    return [json.loads(path.read_text()) for path in directory.glob("results-*.json")]


def test_estimate_keeps_the_counts_of_a_deleted_successor(shared_cluster, tmp_path, run_sweep):
    successor = run_sweep("successor", 9000, seeds=[2])
    document = run_sweep("output", 5000, seeds=[1, 2])
    source = {"sweep_id": successor["sweep_id"], "index": 0}
    document["configurations"][1] = successor["configurations"][0] | {"index": 1, "source": source}
    Results(document).write_files(tmp_path / "output")
    shared_cluster.client.delete(successor["sweep_id"])
    run_qpunet("estimate", tmp_path / "output", config=shared_cluster.directory.client_file)
    rows = Results.from_file(tmp_path / "output").configurations
    assert [row["committed_shots"] for row in rows] == [5000, 9000]


def test_run_copies_only_results_that_the_cluster_lacks(shared_cluster, tmp_path, run_sweep):
    run_sweep("output", 9000)
    second = run_sweep("output", 5000)
    shared_cluster.client.delete(second["sweep_id"])
    third = run_sweep("output", 6000)
    assert list_copies(tmp_path / "output") == []
    shared_cluster.client.delete(third["sweep_id"])
    run_sweep("output", 100)
    assert list_copies(tmp_path / "output") == [third]


def test_merge_copies_results_that_are_not_among_its_sources(tmp_path, run_sweep):
    first, _ = run_sweep("first", 1000), run_sweep("second", 1000, seeds=[2])
    for _ in range(2):
        run_qpunet("merge", tmp_path / "first", tmp_path / "second", "-o", tmp_path / "merged")
    assert list_copies(tmp_path / "merged") == []
    run_qpunet("merge", tmp_path / "second", "-o", tmp_path / "first")
    assert list_copies(tmp_path / "first") == [first]


@pytest.mark.parametrize("kind", ["user", "worker"])
def test_file_is_replaced_only_once_its_token_is_revoked(shared_cluster, tmp_path, kind):
    path, name = tmp_path / "secret.toml", f"only-copy-{kind}"
    options = {"config": shared_cluster.directory.client_file}
    is_user = kind == "user"
    run_qpunet(
        *["user", "add", name] if is_user else ["cluster", "worker-file"],
        "--output",
        path,
        **options,
    )
    expected = path.read_text()
    commands = [["cluster", f"{x}-file"] for x in ("worker", "client", "endpoints")]
    for command in (*commands, ["user", "add", f"{name}-2"]):
        assert (
            str(path) in run_qpunet(*command, "--output", path, expected_code=2, **options).stderr
        )
    assert path.read_text() == expected
    assert f"{name}-2" not in run_qpunet("user", "list", **options).stdout
    run_qpunet(
        *["user", "revoke", name] if is_user else ["cluster", "revoke-worker-file", path], **options
    )
    run_qpunet("user", "add", f"{name}-2", "--output", path, **options)
    assert path.read_text() != expected


def test_token_that_this_cluster_does_not_know_is_kept(shared_cluster, tmp_path):
    """Another local cluster may take turns with this one on its port."""
    text = dataclasses.replace(shared_cluster.settings, token="x" * 43).format_toml()
    (path := tmp_path / "other.toml").write_text(text)
    command = "user", "add", "unknown-token", "--output", path
    run_qpunet(*command, config=shared_cluster.directory.client_file, expected_code=2)
    assert path.read_text() == text


def test_results_of_a_later_release_are_copied(tmp_path, run_sweep):
    (tmp_path / "output").mkdir()
    (tmp_path / "output" / "results.json").write_text('{"version": 99}')
    run_sweep("output", 100)
    assert list_copies(tmp_path / "output") == [{"version": 99}]


@pytest.mark.parametrize("changes", [{"outcome_digest": "0" * 32}, {"decoder_version": "1.0"}])
def test_run_copies_other_counts_under_the_same_sweep_id(tmp_path, run_sweep, changes):
    """That happens if a local cluster is deleted, and the decoder is then updated."""
    document = run_sweep("output", 5000)
    document["configurations"][0] |= changes
    Results(document).write_files(tmp_path / "output")
    run_sweep("output", 5000)
    assert list_copies(tmp_path / "output") == [document]


def test_download_directory_does_not_hide_the_sweep_id(shared_cluster, tmp_path, run_sweep):
    sweep_id = run_sweep("output", 100)["sweep_id"]
    shared_cluster.client.download(sweep_id, tmp_path / sweep_id)
    with contextlib.chdir(tmp_path):
        for command in ("results", "estimate"):
            document = read_json_output(
                command, sweep_id, config=shared_cluster.directory.client_file
            )
            assert document["sweep_id"] == sweep_id


def test_solve_copies_the_answer_to_another_question(shared_cluster, tmp_path):
    (tmp_path / "study.toml").write_text(SWEEP.format(name=tmp_path.name, shots=5000, seeds=[1]))
    arguments = ["solve", tmp_path / "study.toml", "--target", "0.3", "-o", tmp_path, "--vary"]
    first, *_, last = (
        read_json_output(*arguments, question, config=shared_cluster.directory.client_file)
        for question in ("link.fidelity=0.9:0.99", "qpu.t2=10:100", "qpu.t2=10:100")
    )
    assert [json.loads(path.read_text()) for path in tmp_path.glob("solutions-*.json")] == [first]
    assert json.loads((tmp_path / "solutions.json").read_text()) == last
