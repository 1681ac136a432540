"""Plan files and imported circuits, through a client on a real cluster."""

import math

import pytest
import qiskit

from qpunet import QpunetError, Sweep
from tests.support.cluster import create_sweep, get_outcomes

pytestmark = pytest.mark.xdist_group("shared_cluster")


def test_plan_file_from_the_cluster_reproduces_its_shots(shared_cluster, tmp_path):
    client, path = shared_cluster.client, tmp_path / "cut.plan.json"
    sweep = create_sweep(plan={"partition": "random", "remote_gate": "state"})
    original = client.run(sweep)
    path.write_text(client.export_plan(original["sweep_id"]))
    assert path.read_text() == sweep.export_plan()
    replayed = client.run(create_sweep(plan={"file": path}, sweep={"budget.max_ebits": [1e6, 1]}))
    assert get_outcomes(replayed)[0] == get_outcomes(original)[0]
    assert replayed.configurations[1]["state"] == "refused"
    with pytest.raises(QpunetError, match="configuration 1 has no plan"):
        client.export_plan(replayed["sweep_id"], 1)


def test_resolved_policy_of_a_swept_prefetch_depth_reproduces_its_shots(shared_cluster, tmp_path):
    client, path = shared_cluster.client, tmp_path / "cut.plan.json"
    original = client.run(create_sweep(sweep={"plan.prefetch_depth": [0, 1, "auto"]}))
    depths = [result["parameters"]["plan.prefetch_depth"] for result in original.configurations]
    assert depths == [0, 1, "auto"]
    path.write_text(client.export_plan(original["sweep_id"], 1, resolve_policy=True))
    replayed = client.run(create_sweep(plan={"file": path}))
    assert get_outcomes(replayed)[0] == get_outcomes(original)[1] != get_outcomes(original)[0]
    assert replayed.configurations[0]["plan"]["policy"]["order"] == "explicit"
    assert client.export_plan(replayed["sweep_id"]) == path.read_text()


def test_qiskit_barrier_makes_a_qubit_on_another_qpu_dephase_during_a_delay(shared_cluster):
    circuit = qiskit.QuantumCircuit(2, 1)
    circuit.h(0)
    circuit.delay(5, 1, unit="s")
    circuit.barrier()
    circuit.h(0)
    circuit.measure(0, 0)
    sections = {"network": {"qpu_count": 2}, "plan": {"partition": [0, 1]}, "qpu": {"t2": 10}}
    results = shared_cluster.client.run(Sweep(circuit=circuit, shots=100_000, **sections))
    fraction = results.configurations[0]["outcome_counts"]["1"] / 100_000
    assert fraction == pytest.approx((1 - math.exp(-0.5)) / 2, abs=0.007)
