"""Samples pass through a file of the host, whose errors are 503s and which no request leaks."""

import contextlib
from dataclasses import replace
from pathlib import Path

import pytest
import stim

from tests.support.cluster import SMALL_SIZE, RunningCluster, create_sweep, wait_until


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
