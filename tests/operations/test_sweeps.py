"""Whole sweeps on real clusters: results, replays, stopping rules and failures."""

from dataclasses import replace

import numpy as np
import pytest
import stim

from qpunet.operations.launcher import ClusterSize
from tests.support.cluster import (
    ENDLESS_SHOTS,
    SMALL_SIZE,
    RunningCluster,
    compute_outcomes,
    create_sweep,
    get_outcomes,
    wait_until,
)

pytestmark = pytest.mark.xdist_group("shared_cluster")

STYLES = {"plan.remote_gate": ["gate", "state"]}


def test_a_cluster_commits_the_shots_of_a_single_process(shared_cluster):
    sweep = create_sweep(sweep=STYLES)
    assert get_outcomes(shared_cluster.client.run(sweep)) == compute_outcomes(sweep)


@pytest.mark.parametrize(
    "size",
    [ClusterSize(hosts=1, qpu_nodes=1, cores=1), ClusterSize(2, 7, qpus_per_node=2, cores=3)],
    ids=["one_node", "two_qpus_per_node"],
)
def test_outcomes_do_not_depend_on_the_cluster(shared_cluster, tmp_path, size):
    sweep = create_sweep(sweep=STYLES)
    with RunningCluster(tmp_path, size) as cluster:
        assert len(cluster.list_processes(role="qpu")) == size.qpu_nodes
        outcomes = get_outcomes(cluster.client.run(sweep))
    assert outcomes == get_outcomes(shared_cluster.client.run(sweep))


def test_samples_are_the_committed_shots(shared_cluster):
    client = shared_cluster.client
    circuit = stim.Circuit.generated(
        "repetition_code:memory", distance=3, rounds=2, before_measure_flip_probability=0.1
    )
    circuit = stim.Circuit("X 2") + circuit[1:]  # The reference sample is not all zero.
    results = client.run(create_sweep(circuit=circuit, network={"qpu_count": 2}, decoder="none"))
    sweep_id, [result] = results["sweep_id"], results.configurations

    def read_samples(kind):
        batches = [client.get_samples(sweep_id, 0, batch, kind=kind) for batch in range(3)]
        return np.concatenate([batch.unpack_bits() for batch in batches])

    detectors, observables = circuit.compile_m2d_converter().convert(
        measurements=read_samples("measurements"), separate_observables=True
    )
    assert len(detectors) == 10_001
    assert np.array_equal(read_samples("detectors"), detectors)
    assert np.array_equal(read_samples("observables"), observables)
    assert (result["detection_events"], result["errors"]) == (detectors.sum(), observables.sum())


def test_max_errors_stops_at_the_shortest_prefix(shared_cluster):
    client = shared_cluster.client
    [stopped] = get_outcomes(client.run(create_sweep(shots=10**8, batch_size=256, max_errors=300)))
    shot_counts = [stopped["committed_shots"] - 256, stopped["committed_shots"]]
    sweep = create_sweep(batch_size=256, sweep={"shots": shot_counts})
    shorter, equal = compute_outcomes(sweep)
    assert shorter["errors"] < 300 <= equal["errors"]
    assert stopped == equal


def test_a_refusal_has_a_reason_and_spares_the_other_configurations(shared_cluster):
    sweep = create_sweep(sweep={"budget.max_ebits": [1, 10**6]})
    refused, completed = shared_cluster.client.run(sweep).configurations
    assert (refused["state"], refused["committed_shots"]) == ("refused", 0)
    assert "max_ebits" in refused["reason"]
    assert completed["state"] == "completed"


def test_a_small_sweep_passes_a_backlog_and_cancelling_frees_the_cores(shared_cluster):
    name, busy_client = shared_cluster.add_user()
    backlog = create_sweep(shots=ENDLESS_SHOTS, batch_size=1 << 16, sweep={"seed": range(50)})
    backlog_id = busy_client.submit(backlog)
    shared_cluster.wait_for_shots(backlog_id)
    assert shared_cluster.client.run(create_sweep()).state == "completed"

    results = busy_client.get_results(backlog_id).configurations
    queued = [result for result in results if result["state"] == "queued"]
    assert [result["queue_position"] for result in queued] == list(range(1, len(queued) + 1))
    assert f"position {len(queued)}" in queued[-1]["reason"]

    summary = busy_client.cancel(backlog_id)
    assert summary["state_counts"] == {"cancelled": 50}

    def count_running_batches():
        users = busy_client.get_cluster_status()["users"]
        return sum(user["running_batches"] for user in users if user["user"] == name)

    wait_until(lambda: count_running_batches() == 0)
    assert busy_client.get_progress(backlog_id)["committed_shots"] == summary["committed_shots"]


def test_a_configuration_over_the_memory_limit_fails_alone(tmp_path):
    size = replace(SMALL_SIZE, hosts=1, memory_limit_bytes=500 << 20)
    large = {"generator": "surface_code:rotated_memory_x", "distance": 45, "rounds": 200}
    cases = [
        {"circuit": large | {"noise": 0.001}, "network.data_qubits": 2000},
        {"circuit": stim.Circuit("REPEAT 5000 {\nM 0 1\n}"), "batch_size": 1 << 20, "shots": 10**7},
        {"seed": 1},
    ]
    with RunningCluster(tmp_path, size) as cluster:
        results = cluster.client.run(create_sweep(sweep={"case": cases})).configurations
    assert [result["state"] for result in results] == ["failed", "failed", "completed"]
    assert results[0]["reason"] == "cannot compile: it needs more than the memory limit of 500 MiB"
    assert "memory limit of 500 MiB" in results[1]["reason"]


def test_a_compilation_is_charged_while_it_runs(shared_cluster):
    def get_cpu_seconds():
        users = client.get_cluster_status()["users"]
        return next(user["cpu_seconds"] for user in users if user["user"] == name)

    name, client = shared_cluster.add_user()
    circuit = {"generator": "surface_code:rotated_memory_x", "distance": 31, "rounds": 54}
    sweep_id = client.submit(create_sweep(circuit=circuit, network={"qpu_count": 64}, plan={}))
    wait_until(get_cpu_seconds)
    state = client.get_progress(sweep_id)["state"]
    client.cancel(sweep_id)
    assert state == "queued"
    assert get_cpu_seconds() > 0
