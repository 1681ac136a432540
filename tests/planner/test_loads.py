"""A plan's QPUs keep their loads on average over the circuit, and results report those loads."""

import numpy as np
import pytest

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.model import GATE2
from qpunet.simulation.compiler import routing_actions
from tests.support.simulation import compile_plan_file, compile_text

SURGERY = generate_circuit_text("surface_code:lattice_surgery_x", 3, 3, 0.001)
TORIC = generate_circuit_text("toric_code:memory_z", 3, 12, 0.001)


def replay_mean_loads(compiled):
    """Return the mean loads from the location of every qubit at every gate."""
    routing, operations = compiled.plan.routing, compiled.plan.evaluation.circuit.operations
    locations, actions, rows = routing.placement.copy(), routing.actions.tolist()[::-1], []
    for position in np.flatnonzero(operations["kind"] == GATE2):
        while actions and actions[-1][0] <= position:
            _, kind, _, qubit, qpu = actions.pop()
            if kind == routing_actions.RELEASE:
                locations[qubit] = -1
            elif kind > routing_actions.CLOSE_COPY and kind != routing_actions.STORE:
                locations[qubit] = qpu
        rows.append(np.bincount(locations[locations >= 0], minlength=compiled.qpu_count))
    return np.mean(rows, axis=0)


@pytest.mark.parametrize(
    ("text", "network", "plan", "limit"),
    [
        (SURGERY, {"qpu_count": 2}, {}, 23),
        (SURGERY, {"qpu_count": 4}, {"objective": "ebits"}, 12),
        (SURGERY, {"qpu_count": 2}, {"max_imbalance": 0}, 21),
        (TORIC, {"qpu_count": 2}, {"remote_gate": "state"}, 19),
        (TORIC, {"qpu_count": 2}, {"remote_gate": "state", "partition": "contiguous"}, 19),
        (
            TORIC,
            {"qpu_count": 2, "comm_qubits": 1},
            {"remote_gate": "state", "partition": "contiguous"},
            19,
        ),
    ],
    ids=["default", "ebits", "even", "state", "ancillas apart", "one communication qubit"],
)
def test_mean_loads_stay_within_max_imbalance(text, network, plan, limit):
    compiled = compile_text(text, {"network": network, "plan": plan | {"effort": 0.1}})
    loads = replay_mean_loads(compiled)
    assert loads.max() < limit + 1
    assert loads.min() >= 3
    assert [qpu["mean_qubit_count"] for qpu in compiled.summary["qpus"]] == pytest.approx(loads)
    assert compiled.summary["ebits_per_shot"] > 10


def test_larger_max_imbalance_allows_longer_visits():
    plan = {"partition": [0] * 18 + [1] * 18, "objective": "ebits", "effort": 0.1}
    low, medium, high = (
        compile_text(TORIC, {"network": {"qpu_count": 2}, "plan": plan | {"max_imbalance": x}})
        for x in (0.1, 0.5, 1)
    )
    assert all(item.summary["partition"] == plan["partition"] for item in (low, medium, high))
    assert replay_mean_loads(low).max() < 20
    assert 20 <= replay_mean_loads(medium).max() < 28
    assert replay_mean_loads(high).max() >= 28


def test_plan_file_may_empty_a_qpu_and_reports_it():
    network = {"network": {"qpu_count": 2}}
    plan = {"partition": "contiguous", "objective": "ebits", "max_imbalance": 1, "effort": 0.1}
    original = compile_text(TORIC, network, {"plan": plan})
    summary = compile_plan_file(TORIC, original.export_plan(), network).summary
    assert summary["routing_digest"] == original.summary["routing_digest"]
    assert [qpu["qubit_count"] for qpu in summary["qpus"]] == [18, 18]
    assert min(qpu["mean_qubit_count"] for qpu in summary["qpus"]) < 2
    assert summary["objective"] is None
