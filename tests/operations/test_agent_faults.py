"""Sweeps give their fault-free results when processes die, pause or restart under them."""

import contextlib
import http.client
import itertools
import select
import shutil
import signal
from urllib.parse import urlsplit

import psutil
import pytest

from qpunet import Client
from qpunet.operations.client_file import ClientSettings
from tests.support.barriers import Barriers
from tests.support.cluster import (
    RunningCluster,
    compute_outcomes,
    create_sweep,
    get_outcomes,
    is_alive,
    wait_until,
)
from tests.support.node_barrier import NodeBarrier

pytestmark = pytest.mark.xdist_group("agent_faults")

SEEDS = itertools.count()
"""Each sweep gets new seeds, or the cluster would reuse the batches of an earlier one."""


@pytest.fixture(scope="module")
def barriers(tmp_path_factory):
    barriers = Barriers(directory := tmp_path_factory.mktemp("barriers"))
    barriers.node = NodeBarrier(directory)
    with pytest.MonkeyPatch.context() as monkeypatch:
        barriers.install_site_module(monkeypatch)
        barriers.node.extend_site_module()
        yield barriers


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, barriers):
    with RunningCluster(tmp_path_factory.mktemp("faults")) as running_cluster:
        yield running_cluster


@pytest.fixture(autouse=True)
def open_barriers(barriers):
    """The previous test may have left a barrier closed."""
    barriers.node.open()
    barriers.estimate_run.open()
    barriers.compilation.open()
    barriers.last_batch.open()


@pytest.fixture
def sweep_id(cluster, barriers):
    """A sweep that has begun on a whole cluster. After the test it must finish as expected."""
    cluster.start()
    barriers.last_batch.close()
    seeds = [next(SEEDS), next(SEEDS)]
    sweep = create_sweep(shots=3_000_000, batch_size=8192, sweep={"seed": seeds})
    sweep_id = cluster.client.submit(sweep)
    assert cluster.wait_for_shots(sweep_id)["state"] == "running"
    yield sweep_id
    barriers.last_batch.open()
    assert compute_outcomes(sweep) == get_outcomes(cluster.client.wait_for_results(sweep_id))


def test_killed_nodes_are_replaced(cluster, barriers):
    cluster.start()
    nodes = [
        node for role in ("qpu", "link", "decoder") for node in cluster.list_processes(role=role)
    ]
    barriers.node.close()
    sweep_id = cluster.client.submit(
        sweep := create_sweep(shots=3_000_000, batch_size=8192, seed=next(SEEDS))
    )
    assert set(wait_until(barriers.node.list_blocked_processes)) <= set(nodes)
    for node in nodes:
        node.kill()
    wait_until(lambda: not any(map(is_alive, nodes)))
    assert cluster.client.get_progress(sweep_id)["state"] == "running"
    barriers.node.open()
    results = cluster.client.wait_for_results(sweep_id)
    assert get_outcomes(results) == compute_outcomes(sweep)
    [result] = results.configurations
    assert result["costs"]["attempt_count"] > result["committed_batches"]


def test_a_killed_leader_returns_with_an_empty_disk(cluster, sweep_id):
    leader_name = cluster.get_leader_name()
    processes = cluster.list_processes(host=leader_name)
    cluster.list_processes(host=leader_name, role="agent")[0].kill()
    wait_until(lambda: not any(map(is_alive, processes)))
    shutil.rmtree(cluster.directory.path / leader_name)
    wait_until(lambda: cluster.list_processes(host=leader_name, role="agent", state="running"))


def test_the_leases_of_a_paused_host_move_to_the_others(cluster, barriers, sweep_id):
    agent, *_ = wait_until(barriers.last_batch.list_blocked_processes)  # It holds a lease.
    endpoints = list(cluster.settings.endpoints)
    index = cluster.list_processes(role="agent").index(agent)
    del endpoints[index]
    agent.suspend()
    barriers.last_batch.open()
    try:
        with Client(ClientSettings(tuple(endpoints), cluster.settings.token)) as client:
            host = client.get_cluster_status()["hosts"][index]
            assert (host["state"], host["reason"]) == ("unreachable", "it does not answer")
            assert client.wait_for_results(sweep_id).state == "completed"
    finally:
        agent.resume()


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
def test_a_full_restart_resumes_the_sweep(cluster, sweep_id, stop_signal):
    processes = cluster.list_process_tree()
    committed_shots = cluster.client.get_progress(sweep_id)["committed_shots"]
    processes[0].send_signal(stop_signal)
    wait_until(lambda: not any(map(is_alive, processes)))
    cluster.start()
    assert cluster.client.get_progress(sweep_id)["committed_shots"] >= committed_shots


def start_blocked_compilation(cluster, barriers):
    """Return a new sweep, its ID and the subprocess that waits at `barriers.compilation`."""
    cluster.start()
    barriers.compilation.close()
    sweep = create_sweep(seed=next(SEEDS), plan={})
    sweep_id = cluster.client.submit(sweep)
    [subprocess] = wait_until(barriers.compilation.list_blocked_processes)
    return sweep, sweep_id, subprocess


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("is_fork_server", [False, True], ids=["subprocess", "fork_server"])
def test_a_compilation_outlives_its_process(cluster, barriers, fault, is_fork_server):
    sweep, sweep_id, subprocess = start_blocked_compilation(cluster, barriers)
    target = subprocess.parent() if is_fork_server else subprocess
    target.send_signal(fault)
    wait_until(lambda: not is_alive(target) and not is_alive(subprocess))
    barriers.compilation.open()
    assert compute_outcomes(sweep) == get_outcomes(cluster.client.wait_for_results(sweep_id))


def test_a_configuration_that_keeps_crashing_its_subprocess_fails(cluster, barriers):
    sweep, sweep_id, _ = start_blocked_compilation(cluster, barriers)

    def crash_subprocesses():
        for subprocess in barriers.compilation.list_blocked_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                subprocess.send_signal(signal.SIGSEGV)
        return cluster.client.get_progress(sweep_id)["state"] == "failed"

    wait_until(crash_subprocesses)
    [result] = cluster.client.get_results(sweep_id).configurations
    assert "died repeatedly (Segmentation fault)" in result["reason"]
    barriers.compilation.open()
    assert cluster.client.run(sweep).state == "completed"


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGTERM])
def test_a_configuration_whose_subprocess_keeps_being_killed_completes(cluster, barriers, fault):
    sweep, sweep_id, _ = start_blocked_compilation(cluster, barriers)
    killed_pids = set()

    def kill_subprocesses():
        for subprocess in barriers.compilation.list_blocked_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                subprocess.send_signal(fault)
                killed_pids.add(subprocess.pid)
        assert cluster.client.get_progress(sweep_id)["state"] != "failed"
        return len(killed_pids) > 30

    wait_until(kill_subprocesses)
    barriers.compilation.open()
    assert compute_outcomes(sweep) == get_outcomes(cluster.client.wait_for_results(sweep_id))


def test_a_replay_passes_another_users_queued_replays(cluster, barriers):
    def request_replay(client, sweep_id):
        url = urlsplit(cluster.settings.endpoints[0])
        connection = http.client.HTTPConnection(url.hostname, url.port, timeout=120)
        path = f"/v1/sweeps/{sweep_id}/configurations/0/batches/0/samples?kind=detectors"
        connection.request(
            "GET", path, headers={"Authorization": f"Bearer {client.settings.token}"}
        )
        return connection

    cluster.start()
    (_, busy), (_, other) = cluster.add_user(), cluster.add_user()
    busy_id, other_id = (
        busy.run(create_sweep(shots=1, link={"fidelity": fidelity})).sweep_id
        for fidelity in (0.951, 0.952)
    )
    assert request_replay(other, other_id).getresponse().status == 200  # Its programs now exist.
    barriers.compilation.close()
    replays = [request_replay(busy, busy_id) for _ in range(60)]
    wait_until(lambda: len(barriers.compilation.list_blocked_processes()) >= 2)
    assert request_replay(other, other_id).getresponse().status == 200
    assert not select.select([replay.sock for replay in replays], [], [], 0)[0]
    for replay in replays:
        replay.close()


def test_cancelling_a_sweep_spares_an_identical_one(cluster, barriers):
    cluster.start()
    client, (_, other_client), seed = cluster.client, cluster.add_user(), next(SEEDS)
    barriers.last_batch.close()
    endless_id = other_client.submit(create_sweep(seed=seed, shots=10**9))
    shot_count = cluster.wait_for_shots(endless_id)["committed_shots"] + 2_000_000
    sweep_id = client.submit(sweep := create_sweep(seed=seed, shots=shot_count))
    assert cluster.wait_for_shots(sweep_id)["state"] == "running"
    other_client.cancel(endless_id)
    barriers.last_batch.open()
    results = client.wait_for_results(sweep_id)
    assert get_outcomes(results) == compute_outcomes(sweep)
    assert results.configurations[0]["reused_shots"] > 0


def test_cancelling_ends_a_compilation(cluster, barriers):
    _, sweep_id, subprocess = start_blocked_compilation(cluster, barriers)
    wait_until(
        lambda: cluster.client.get_progress(sweep_id)["configurations"][0]["reason"] == "compiling"
    )
    cluster.client.cancel(sweep_id)
    wait_until(lambda: not is_alive(subprocess))
    assert cluster.client.get_results(sweep_id).configurations[0]["plan"] is None


def test_a_cancelled_estimate_continues_although_the_sampled_interval_is_narrow(cluster, barriers):
    cluster.start()
    barriers.estimate_run.close()
    client = cluster.client
    circuit = {"generator": "surface_code:rotated_memory_x", "distance": 5, "noise": 0.006}
    sweep = create_sweep(
        circuit=circuit,
        network={"qpu_count": 1},
        shots=100_000,
        seed=840,
        estimate={"precision": 1.01},
    )
    sweep_id = client.submit(sweep)
    wait_until(lambda: client.get_progress(sweep_id)["configurations"][0]["state"] == "completed")
    client.cancel(sweep_id)
    assert client.get_results(sweep_id).configurations[0]["estimate"]["state"] == "cancelled"
    barriers.estimate_run.open()
    reply = client.request("POST", f"/v1/sweeps/{sweep_id}/estimate", json={"precision": 1.5})
    assert reply.json()["estimate_indices"] == [0]
    assert client.wait_for_results(sweep_id).configurations[0]["estimate"]["state"] == "completed"
