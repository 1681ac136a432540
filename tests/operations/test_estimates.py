"""Estimates on a real cluster equal those of a single process."""

import pytest
import stim

from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.support.errors import QpunetError
from tests.support.cluster import create_sweep, get_outcomes
from tests.support.estimates import create_estimator, finish_estimate

pytestmark = pytest.mark.xdist_group("shared_cluster")


def assert_local_estimate(result, configuration, precision, directory):
    compiled = compile_configuration(configuration, None)
    estimator = create_estimator(compiled, directory)
    expected, _ = finish_estimate(estimator, compiled.stream_key, precision)
    assert expected["state"] == "completed"
    assert {key: result["estimate"][key] for key in expected} == expected


def test_a_sweep_ends_after_its_estimates(shared_cluster, tmp_path):
    cases = [{}, {"circuit": stim.Circuit("H 0\nCX 0 1\nM 0 1")}, {"budget.max_ebits": 1}]
    sweep = create_sweep(seed=1301, estimate={"precision": 1.2}, sweep={"case": cases})
    *_, results = shared_cluster.client.stream_results(shared_cluster.client.submit(sweep))
    estimated, without_observables, refused = results.configurations
    assert results.state == without_observables["state"] == "completed"
    assert (estimated["engine_version"], refused["engine_version"]) == (ENGINE_VERSION, None)
    assert_local_estimate(estimated, sweep.configurations[0], 1.2, tmp_path)
    assert without_observables["estimate"]["state"] == refused["estimate"]["state"] == "refused"
    assert "observable" in without_observables["estimate"]["reason"]


def test_a_request_estimates_only_wide_intervals_and_keeps_the_samples(shared_cluster, tmp_path):
    client, sweep = shared_cluster.client, create_sweep(seed=1302, sweep={"shots": [50, 20_000]})
    sampled = client.run(sweep)
    sweep_id = sampled["sweep_id"]
    with pytest.raises(QpunetError, match="can estimate sweep"):
        shared_cluster.add_user()[1].estimate(sweep_id)
    with pytest.raises(QpunetError, match="precision"):
        client.estimate(sweep_id, precision=1)
    assert client.estimate(sweep_id)["estimate_indices"] == [0]
    results = client.wait_for_results(sweep_id)
    assert_local_estimate(results.configurations[0], sweep.configurations[0], 1.3, tmp_path)
    assert results.configurations[1]["estimate"] is None
    assert get_outcomes(results) == get_outcomes(sampled)
    assert client.estimate(sweep_id)["state"] == "completed"


def test_cancelling_keeps_a_partial_estimate(shared_cluster):
    client = shared_cluster.client
    circuit = {"generator": "surface_code:rotated_memory_x", "distance": 7, "noise": 0.0005}
    network = {"qpu_count": 2}
    sweep = create_sweep(circuit=circuit, network=network, estimate={"precision": 1.01})
    sweep_id = client.submit_or_resume(sweep)
    for progress in client.watch_progress(sweep_id):
        if run_count := progress["configurations"][0]["estimate"]["run_count"]:
            break
    assert (progress["state"], progress["active_estimate_count"]) == ("running", 1)
    assert client.get_results(sweep_id).state == "running"
    assert client.cancel(sweep_id)["active_estimate_count"] == 0
    estimate = client.get_results(sweep_id).configurations[0]["estimate"]
    assert estimate["state"] == "cancelled"
    assert estimate["run_count"] >= run_count
    assert estimate["logical_error_rate"] > 0
    assert client.cancel(client.submit_or_resume(sweep))["sweep_id"] != sweep_id


def test_a_repeated_cancellation_keeps_a_later_estimate(shared_cluster):
    client, headers = shared_cluster.client, {"Idempotency-Key": "cancel"}
    sweep_id = client.run(create_sweep(seed=1303, shots=50))["sweep_id"]
    path = f"/v1/sweeps/{sweep_id}/cancel"
    sessions = [shared_cluster.open_session(index) for index in range(2)]
    sessions[0].post(path, headers=headers).raise_for_status()
    client.estimate(sweep_id)
    sessions[1].post(path, headers=headers).raise_for_status()
    assert client.wait_for_results(sweep_id).configurations[0]["estimate"]["state"] == "completed"
