"""A small circuit's search does not grow with the QPUs that it cannot use."""

import pytest

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.planner import candidates
from qpunet.simulation.planner.subnetwork import select_subnetwork
from qpunet.support.errors import QpunetError
from tests.support.simulation import build_configuration, compile_text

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


def compile_on_many_qpus(*layers):
    return compile_text(TEXT, {"network": {"qpu_count": 300}, "plan": {"effort": 0.1}}, *layers)


def list_used_qpus(compiled):
    return [index for index, qpu in enumerate(compiled.summary["qpus"]) if qpu["qubit_count"]]


@pytest.mark.parametrize(
    "layer",
    [
        {"link": {"override": [{"qpus": [0, 1], "fidelity": 0.9}]}},
        {"qpu": {"override": [{"qpus": [0, 299], "t2": 1}]}},
        {"network": {"switch": [{"analyzer_count": 4}, {"qpus": [0, 299]}]}},
        {"network": {"comm_qubits": [2, 4] * 150, "data_qubits": [10, 0, 20] * 100}},
        {"network": {"topology": [[qpu, qpu + 1] for qpu in range(10, 299)]}},
    ],
    ids=["link", "qpu", "switch", "sizes", "topology"],
)
def test_unequal_network_is_searched_on_few_qpus(searched_qpu_counts, layer):
    assert len(list_used_qpus(compile_on_many_qpus(layer))) == 5
    assert set(searched_qpu_counts) == {256}


@pytest.mark.parametrize("topology", ["all_to_all", "line"])
def test_search_has_the_best_links_wherever_they_are(topology):
    override = [{"qpus": [qpu, qpu + 1], "fidelity": 0.999} for qpu in range(295, 299)]
    layer = {"network": {"topology": topology}, "link": {"fidelity": 0.9, "override": override}}
    configuration = compile_on_many_qpus(layer).configuration
    assert set(range(295, 300)) < set(select_subnetwork(configuration, 5).qpus)


def test_large_neighbours_are_preferred_to_the_largest_qpu_among_small_ones():
    network = {"qpu_count": 300, "topology": "line", "data_qubits": [10, *[1] * 297, 9, 9]}
    configuration = build_configuration(
        TEXT, {"network": network, "plan": {"max_imbalance": "inf"}}
    )
    assert {298, 299} < set(select_subnetwork(configuration, 17).qpus)


def test_given_partition_keeps_its_qpus_and_repeaters(searched_qpu_counts):
    plan = {"partition": [290, 290, 290, 2, 2], "remote_gate": "gate"}
    network = {"topology": "ring"}
    compiled = compile_on_many_qpus({"network": network, "link": {"cutoff": 1}, "plan": plan})
    assert list_used_qpus(compiled) == [2, 290] and len(compiled.summary["links"]) == 12
    assert set(searched_qpu_counts) == {256}


def test_large_qpu_keeps_its_share_of_the_whole_network():
    """Its share is 5 * 195 / 494, or 2 qubits. Among 256 QPUs it would be 3."""
    compiled = compile_on_many_qpus({"network": {"data_qubits": [1] * 299 + [195]}})
    assert compiled.summary["qpus"][299]["qubit_count"] <= 2


def test_refusal_names_the_qpu_of_the_whole_network():
    with pytest.raises(QpunetError, match="QPU 290"):
        compile_on_many_qpus({"network": {"data_qubits": 2}, "plan": {"partition": [290] * 5}})
