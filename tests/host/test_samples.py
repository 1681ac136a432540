"""Samples pass through a file of the host, and are sent only with the committed digest."""

import contextlib
import os
from dataclasses import replace
from pathlib import Path

import pytest
import stim

from qpunet import QpunetError
from tests.support.cluster import SMALL_SIZE, RunningCluster, create_sweep, get_outcomes, wait_until
from tests.support.commands import run_qpunet

WRONG_REPLAY = """
import sys

if "qpunet.host.subprocess_main" in sys.orig_argv:
    from qpunet.compute.worker import subprocess_operations

    derive_batch_key = subprocess_operations.derive_batch_key
    subprocess_operations.derive_batch_key = lambda key, index: derive_batch_key(key, index + 1)
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    size = replace(SMALL_SIZE, hosts=1)
    with RunningCluster(tmp_path_factory.mktemp("cluster"), size) as cluster:
        yield cluster


def get_samples_path(sweep_id):
    return f"/v1/sweeps/{sweep_id}/configurations/0/batches/0/samples?kind=detectors"


def list_open_sample_files(agent):
    paths = []
    for descriptor in Path(f"/proc/{agent.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            paths.append(str(descriptor.readlink()))
    return [path for path in paths if "samples.b8" in path]


def test_a_disk_error_of_a_replay_is_a_503(cluster):
    path = get_samples_path(cluster.client.run(create_sweep(shots=100)).sweep_id)
    [programs] = cluster.directory.path.rglob("programs")
    saved = programs.rename(programs.with_name("saved"))
    programs.touch()  # No directory can be created in it, as on a full disk.
    try:
        reply = cluster.open_session().get(path)
    finally:
        programs.unlink()
        saved.rename(programs)
    assert reply.status_code == 503
    assert "cannot replay: [Errno" in reply.json()["detail"]
    assert len(cluster.open_session().get(path).content) == 100 * 3


def test_a_reply_leaves_no_file_even_if_its_client_disconnects(cluster):
    shot_count = 1 << 18
    circuit = stim.Circuit("X_ERROR(0.5) 0\nCX 0 1\nM 0 1\n" + "DETECTOR rec[-1]\n" * 1024)
    network = {"qpu_count": 2, "data_qubits": 1}
    keys = {"network": network, "shots": shot_count, "batch_size": shot_count, "decoder": "none"}
    path = get_samples_path(cluster.client.run(create_sweep(circuit=circuit, **keys)).sweep_id)
    [agent] = cluster.list_processes(role="agent")
    with cluster.open_session().stream("GET", path) as reply:
        assert int(reply.headers["Content-Length"]) == shot_count * 128
        assert list_open_sample_files(agent)
    wait_until(lambda: not list_open_sample_files(agent))
    assert not list(cluster.directory.path.rglob("samples.b8"))
    content = cluster.open_session().get(path).content
    assert content.count(0) + content.count(255) == len(content) == shot_count * 128
    assert content.count(0) / len(content) == pytest.approx(0.5, abs=0.01)


def test_a_replay_with_other_shots_disputes_the_result(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(WRONG_REPLAY)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with RunningCluster(tmp_path / "cluster", replace(SMALL_SIZE, hosts=1)) as cluster:
        client, sweep = cluster.client, create_sweep()
        before = client.wait_for_results(sweep_id := client.submit_or_resume(sweep))
        with pytest.raises(QpunetError, match="so the result is now disputed"):
            client.get_samples(sweep_id, 0, 0)
        after = client.get_results(sweep_id)
        assert get_outcomes(after) == get_outcomes(before)
        assert [x.configurations[0]["disputed"] for x in (before, after)] == [False, True]
        assert [len(x.to_task_stats()) for x in (before, after)] == [1, 0]
        config = cluster.directory.path / "client.toml"
        assert "disputed" in run_qpunet("watch", sweep_id, config=config, expected_code=1).stdout
        assert "completed, 1 disputed" in run_qpunet("list", config=config).stdout
        [repeated] = client.wait_for_results(client.submit_or_resume(sweep)).configurations
        assert (repeated["disputed"], repeated["reused_shots"]) == (False, 0)


def test_one_hosts_wrong_replay_disputes_nothing(tmp_path, monkeypatch):
    faulty_replay = WRONG_REPLAY.replace(
        "sys.orig_argv", 'sys.orig_argv and "IS_FAULTY" in os.environ'
    )
    agent_fault = 'import os, sys\nif "host-0" in sys.orig_argv: os.environ["IS_FAULTY"] = "1"\n'
    (tmp_path / "sitecustomize.py").write_text(agent_fault + faulty_replay)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with RunningCluster(tmp_path / "cluster", replace(SMALL_SIZE, hosts=3)) as cluster:
        path = get_samples_path(sweep_id := cluster.client.run(create_sweep(shots=100)).sweep_id)
        replies = [cluster.open_session(index).get(path) for index in range(2)]
        assert [reply.status_code for reply in replies] == [503, 200]
        assert "only other hosts reproduce" in replies[0].json()["detail"]
        assert not cluster.client.get_results(sweep_id).configurations[0]["disputed"]
