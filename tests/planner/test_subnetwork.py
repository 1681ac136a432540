"""A small circuit's search does not grow with the QPUs that it cannot use."""

import pytest

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.planner import candidates
from tests.support.simulation import compile_text

TEXT = generate_circuit_text("repetition_code:memory", 3, 3, 0.001)


@pytest.fixture
def searched_qpu_counts(monkeypatch):
    """The size of each network whose routes the planner tabulates."""
    counts, tabulate_routes = [], candidates.tabulate_routes

    def record_count(hardware, network):
        counts.append(hardware.qpu_count)
        return tabulate_routes(hardware, network)

    monkeypatch.setattr(candidates, "tabulate_routes", record_count)
    return counts


@pytest.mark.parametrize(
    ("topology", "qpu_count"), [("all_to_all", 257), ("ring", 300), ("grid", 300)]
)
def test_uniform_network_is_searched_on_few_qpus(searched_qpu_counts, topology, qpu_count):
    network = {"qpu_count": qpu_count, "topology": topology}
    summary = compile_text(TEXT, {"network": network, "plan": {"effort": 0.1}}).summary
    assert set(searched_qpu_counts) == {256}
    assert len(summary["qpus"]) == qpu_count
    assert max(qpu["qubit_count"] for qpu in summary["qpus"]) == 1
    assert 0 < summary["ebits_per_shot"] <= 12  # Each of the 12 gates is between neighbours.


@pytest.mark.xfail(reason="an override makes the search tabulate all QPUs", raises=AssertionError)
def test_network_with_an_override_is_searched_on_few_qpus(searched_qpu_counts):
    link = {"override": [{"qpus": [0, 1], "fidelity": 0.9}]}
    compile_text(TEXT, {"network": {"qpu_count": 257}, "link": link, "plan": {"effort": 0.1}})
    assert max(searched_qpu_counts) <= 256
