import dataclasses
import socket
import subprocess
import sys
from unittest.mock import Mock

import numpy as np
import psutil
import pytest
import stim

from qpunet import Client, InvalidInputError, QpunetError, Sweep
from qpunet.client.connection import ClusterUnavailableError
from qpunet.operations.client_file import POSITION_HEADER
from tests.support.results import SURFACE_CODE

pytestmark = pytest.mark.xdist_group("shared_cluster")

NETWORK = {"qpu_count": 2}
IDEAL = {"link.fidelity": 1, "link.memory_t2": "inf", "qpu.t2": "inf", "qpu.protocol_error": 0}


@pytest.fixture
def client(shared_cluster):
    return shared_cluster.client


@pytest.fixture
def closed_endpoint():
    """A port that this test holds and does not listen on."""
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{reservation.getsockname()[1]}"


def test_circuit_object_with_a_partition_list(client):
    circuit = stim.Circuit("X 0\nCX 0 2\nM 0 2 3")
    plan = {"partition": [np.int64(0), None, 1, 1]}
    results = client.run(Sweep(IDEAL, circuit=circuit, shots=1001, network=NETWORK, plan=plan))
    (result,) = results.configurations
    assert result["outcome_counts"] == {"110": 1001}
    assert (result["ebits_per_shot"], result["impossible_fraction"]) == (1, 0)


def test_postselection_discards_shots(client):
    circuit = stim.Circuit(
        "X_ERROR(0.25) 0\nCX 0 1\nM 0 1\nDETECTOR rec[-2]\nOBSERVABLE_INCLUDE(0) rec[-1]"
    )
    keys = {"circuit": circuit, "shots": 10_000, "network": NETWORK, "decoder": "none"}
    sweep = Sweep(IDEAL, **keys, sweep={"postselected_detectors": [[], [0]]})
    kept, postselected = client.run(sweep).to_task_stats()
    assert kept.errors == pytest.approx(2500, abs=220)
    assert (postselected.shots, postselected.discards, postselected.errors) == (
        10_000,
        kept.errors,
        0,
    )


def test_streamed_counts_only_grow_and_end_with_the_final_results(client):
    sweep = Sweep(circuit=SURFACE_CODE, shots=200_000, batch_size=2000, network=NETWORK)
    sweep_id = client.submit(sweep)
    streamed = list(client.stream_results(sweep_id))
    counts = [results.configurations[0]["committed_shots"] for results in streamed]
    assert counts == sorted(counts)
    assert streamed[-1] == client.get_results(sweep_id, is_detailed=False)
    assert (streamed[-1].state, counts[-1]) == ("completed", 200_000)


def test_submissions_with_one_key_are_one_sweep(client):
    sweep = Sweep(circuit=SURFACE_CODE, shots=10, network=NETWORK)
    first, second = (client.submit(sweep, idempotency_key="key") for _ in range(2))
    assert first == second != client.submit(sweep)
    with pytest.raises(QpunetError, match="key"):
        client.submit(Sweep(circuit=SURFACE_CODE, shots=11, network=NETWORK), idempotency_key="key")


def test_cancelled_sweep_is_submitted_again(client):
    sweep = Sweep(circuit=SURFACE_CODE, shots=10**11, seed=5, network=NETWORK)
    first = client.submit_or_resume(sweep)
    resumed = client.submit_or_resume(sweep)
    client.cancel(first)
    second = client.submit_or_resume(sweep)
    client.cancel(second)
    assert first == resumed != second


def test_client_passes_a_dead_endpoint_and_returns_its_position(client, closed_endpoint):
    endpoints = (*[closed_endpoint] * 200, client.settings.endpoints[0])
    with Client(dataclasses.replace(client.settings, endpoints=endpoints)) as other:
        first, second = (other.request("GET", "/v1/sweeps") for _ in range(2))
    assert second.request.headers[POSITION_HEADER] == first.headers[POSITION_HEADER]


def test_unreachable_cluster_is_reported_with_its_endpoint(client, closed_endpoint):
    settings = dataclasses.replace(client.settings, endpoints=(closed_endpoint,))
    with (
        Client(settings, retry_timeout=0.2) as other,
        pytest.raises(ClusterUnavailableError, match=closed_endpoint),
    ):
        other.list_sweeps()


def test_sweep_id_stays_one_path_segment(client):
    with pytest.raises(QpunetError, match=r"no sweep has ID 'x\?limit=1'"):
        client.get_results("x?limit=1")
    with pytest.raises(InvalidInputError, match="sweep_id"):
        client.get_results("..")


def test_script_needs_no_main_guard_and_no_close(tmp_path):
    script = tmp_path / "study.py"
    script.write_text(f"""
import qpunet
print("started")
sweep = qpunet.Sweep(circuit={SURFACE_CODE}, shots=100, network={NETWORK}, sweep={{"seed": [1, 2]}})
print(sweep.plan(worker_count=2).state)
client = qpunet.LocalCluster(hosts=1, qpu_nodes=2, cores=1).client
print(client.run(sweep).state)
print(*(process["pid"] for process in client.get_cluster_status()["processes"]))
""")
    output = subprocess.check_output([sys.executable, script], text=True).splitlines()
    assert output[:-1] == ["started", "completed", "completed"]
    assert {psutil.pid_exists(int(pid)) for pid in output[-1].split()} == {False}


def test_a_circuit_of_several_chunks_arrives_whole(shared_cluster, tmp_path):
    path = tmp_path / "long.stim"
    path.write_text("X 0 # 😀\n" + f"# {'comment' * 99}\n" * 3000 + "M 0 1", encoding="utf-8")
    results = shared_cluster.client.run(
        Sweep(circuit=path, shots=9, network={"qpu_count": 1}, qpu={"t2": "inf"})
    )
    assert results.configurations[0]["outcome_counts"] == {"10": 9}


def test_forked_processes_get_their_own_replies_and_leave_the_cluster_running(tmp_path):
    script = tmp_path / "study.py"
    script.write_text(f"""
import multiprocessing, os, sys
import qpunet

def get_local_port():
    stream = client.request("GET", "/v1/sweeps").extensions["network_stream"]
    return stream.get_extra_info("client_addr")[1]

def download_batch(batch):
    return client.get_samples(sweep_id, 0, batch).packed.tobytes()

with qpunet.LocalCluster(hosts=1, qpu_nodes=2, cores=1) as cluster:
    client = cluster.client
    sweep = qpunet.Sweep(circuit={SURFACE_CODE}, shots=800, batch_size=100, network={NETWORK})
    sweep_id = client.run(sweep).sweep_id
    expected = [*map(download_batch, range(8))]
    parent_port = get_local_port()
    if (child_pid := os.fork()) == 0:
        sys.exit(get_local_port() == parent_port)
    assert os.waitpid(child_pid, 0)[1] == 0, "the child used its parent's socket"
    assert cluster.client_file.exists(), "the child deleted its parent's cluster"
    with multiprocessing.get_context("fork").Pool(4) as pool:
        assert pool.map(download_batch, range(8)) == expected
    assert download_batch(0) == expected[0]
""")
    subprocess.run([sys.executable, script], check=True)


def test_a_forked_child_leaves_its_parents_user_lock(tmp_path):
    script = f"""
import fcntl, os, sys
import pytest
import qpunet
from qpunet.operations.machine import DataDirectory

with qpunet.LocalCluster({str(tmp_path / "cluster")!r}, hosts=1, qpu_nodes=2, cores=1) as cluster:
    other_user = os.open(DataDirectory(cluster.data_directory).users_file, os.O_RDWR)
    fcntl.flock(other_user, fcntl.LOCK_SH)
    if (child_pid := os.fork()) == 0:
        sys.exit()
    os.waitpid(child_pid, 0)
    with pytest.raises(BlockingIOError):
        try:
            fcntl.flock(other_user, fcntl.LOCK_EX | fcntl.LOCK_NB)
        finally:
            os.close(other_user)
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_watch_progress_yields_a_change_of_only_the_reason():
    replies = [
        {"state": "running", "revision": "1", "configurations": [{"reason": reason}]}
        for reason in (None, None, "waiting for a worker")
    ]
    client = Mock(_poll_progress=lambda _: iter(replies))
    assert list(Client.watch_progress(client, "sweep")) == replies[1:]
