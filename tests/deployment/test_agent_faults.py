"""Sweeps give their fault-free results when processes die, pause or restart under them."""

import contextlib
import itertools
import shutil
import signal

import psutil
import pytest

from qpunet import Client
from qpunet.deployment.client_file import ClientSettings
from tests.support.cluster import (
    RunningCluster,
    compute_outcomes,
    create_sweep,
    get_outcomes,
    is_alive,
    wait_until,
)

pytestmark = pytest.mark.xdist_group("agent_faults")

SEEDS = itertools.count()
"""Each sweep gets new seeds, or the cluster would reuse the batches of an earlier one."""
SLOW_TO_COMPILE = {
    "circuit": {"generator": "surface_code:rotated_memory_x", "distance": 15, "noise": 0.001},
    "network": {"qpu_count": 16},
    "plan": {},
    "shots": 64,
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with RunningCluster(tmp_path_factory.mktemp("faults")) as running_cluster:
        yield running_cluster


@pytest.fixture
def sweep_id(cluster):
    """A sweep that has begun on a whole cluster. After the test it must finish as expected."""
    cluster.start()
    seeds = [next(SEEDS), next(SEEDS)]
    sweep = create_sweep(shots=3_000_000, batch_size=8192, sweep={"seed": seeds})
    sweep_id = cluster.client.submit(sweep)
    assert cluster.wait_for_shots(sweep_id)["state"] == "running"
    yield sweep_id
    assert compute_outcomes(sweep) == get_outcomes(cluster.client.wait_for_results(sweep_id))


def test_killed_nodes_are_replaced(cluster, sweep_id):
    nodes = [
        node for role in ("qpu", "link", "decoder") for node in cluster.list_processes(role=role)
    ]
    for node in nodes:
        node.kill()
    wait_until(lambda: not any(map(is_alive, nodes)))
    assert cluster.client.get_progress(sweep_id)["state"] == "running"


def test_a_killed_leader_returns_with_an_empty_disk(cluster, sweep_id):
    leader_name = cluster.get_leader_name()
    processes = cluster.list_processes(host=leader_name)
    cluster.list_processes(host=leader_name, role="agent")[0].kill()
    wait_until(lambda: not any(map(is_alive, processes)))
    shutil.rmtree(cluster.directory.path / leader_name)
    wait_until(lambda: cluster.list_processes(host=leader_name, role="agent", state="running"))


def test_the_leases_of_a_paused_host_move_to_the_others(cluster, sweep_id):
    index = 1 if cluster.get_leader_name() == "host-0" else 0
    endpoints = cluster.settings.endpoints
    [agent] = cluster.list_processes(host=f"host-{index}", role="agent")
    agent.suspend()
    try:
        with Client(ClientSettings(endpoints[index + 1 :], cluster.settings.token)) as client:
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


def list_workers(cluster):
    """The fork servers of the compiler are children of agents, and workers are their children."""
    workers = []
    for process in cluster.list_process_tree():
        with contextlib.suppress(psutil.NoSuchProcess):
            if "qpunet.server.worker_main" in process.cmdline():
                workers += process.children()
    return workers


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("is_fork_server", [False, True], ids=["worker", "fork_server"])
def test_a_compilation_outlives_its_process(cluster, fault, is_fork_server):
    cluster.start()
    link = {"fidelity": 0.9 + (fault + is_fork_server) / 1000}
    sweep_id = cluster.client.submit(create_sweep(**SLOW_TO_COMPILE, link=link))
    [worker] = wait_until(lambda: list_workers(cluster))
    (worker.parent() if is_fork_server else worker).send_signal(fault)
    assert cluster.client.wait_for_results(sweep_id).state == "completed"


def test_a_configuration_that_keeps_crashing_its_worker_fails(cluster):
    cluster.start()
    sweep_id = cluster.client.submit(create_sweep(**SLOW_TO_COMPILE))

    def crash_workers():
        for worker in list_workers(cluster):
            with contextlib.suppress(psutil.NoSuchProcess):
                worker.send_signal(signal.SIGSEGV)
        return cluster.client.get_progress(sweep_id)["state"] == "failed"

    wait_until(crash_workers)
    [result] = cluster.client.get_results(sweep_id).configurations
    assert "died repeatedly (Segmentation fault)" in result["reason"]
    assert cluster.client.run(create_sweep()).state == "completed"


def test_cancelling_ends_a_compilation(cluster):
    cluster.start()
    circuit = SLOW_TO_COMPILE["circuit"] | {"distance": 31}
    sweep = create_sweep(circuit=circuit, network={"qpu_count": 48}, plan={})
    sweep_id = cluster.client.submit(sweep)
    [worker] = wait_until(lambda: list_workers(cluster))
    wait_until(
        lambda: cluster.client.get_progress(sweep_id)["configurations"][0]["reason"] == "compiling"
    )
    cluster.client.cancel(sweep_id)
    wait_until(lambda: not is_alive(worker))
    assert cluster.client.get_results(sweep_id).configurations[0]["plan"] is None
