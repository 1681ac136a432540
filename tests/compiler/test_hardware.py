import numpy as np
import pytest
from scipy.sparse.csgraph import shortest_path

from qpunet.simulation.compiler.hardware import Hardware
from qpunet.support.errors import InvalidInputError
from tests.support.simulation import build_configuration, compile_text


def build_hardware(*layers):
    return Hardware.from_configuration(build_configuration("", *layers))


@pytest.mark.parametrize(
    ("topology", "qpu_count", "link_count", "diameter"),
    [
        ("all_to_all", 5, 10, 1),
        ("line", 5, 4, 4),
        ("ring", 6, 6, 3),
        ("ring", 2, 1, 1),
        ("grid", 12, 17, 5),
        ("grid", 7, 8, 4),
    ],
)
def test_named_topologies(topology, qpu_count, link_count, diameter):
    hardware = build_hardware({"network": {"qpu_count": qpu_count, "topology": topology}})
    assert np.count_nonzero(hardware.link_classes >= 0) == 2 * link_count
    assert hardware.hop_count.max() == diameter


@pytest.mark.parametrize("seed", range(5))
def test_hop_counts_match_scipy_on_random_graphs(seed):
    adjacency = np.triu(np.random.default_rng(seed).random((20, 20)) < 0.12, 1)
    links = np.argwhere(adjacency).tolist()
    hardware = build_hardware({"network": {"qpu_count": 20, "topology": links}})
    expected = shortest_path(adjacency, directed=False, unweighted=True)
    assert np.array_equal(hardware.hop_count, np.where(np.isinf(expected), -1, expected))


def test_route_avoids_a_repeater_without_two_communication_qubits():
    network = {"qpu_count": 5, "topology": "ring", "comm_qubits": [1, 1, 1, 2, 2]}
    plan = {"partition": [0, 2], "remote_gate": "gate"}
    links = compile_text("CX 0 1", {"network": network, "plan": plan}).summary["links"]
    assert [link["qpus"] for link in links] == [[0, 4], [2, 3], [3, 4]]


def test_equal_routes_share_the_load():
    plan = {"partition": [0, 2], "remote_gate": "gate", "packing": "none"}
    network = {"qpu_count": 4, "topology": "ring"}
    links = compile_text("CX 0 1\nH 0 1\n" * 10, {"network": network, "plan": plan}).summary[
        "links"
    ]
    assert [link["pairs_per_shot"] for link in links] == [5, 5, 5, 5]


def test_override_of_a_missing_link_is_invalid():
    override = {"link": {"override": [{"qpus": [0, 2], "fidelity": 0.9}]}}
    with pytest.raises(InvalidInputError, match=r"qpus = \[0, 2\]"):
        build_hardware({"network": {"qpu_count": 3, "topology": "line"}}, override)
