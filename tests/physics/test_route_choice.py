"""Which of a ring's two shortest routes a pair takes."""

import pytest

from qpunet.support.errors import RefusalError
from tests.support.timelines import simulate_cut


def list_repeaters(gate_count, **sections):
    """Return the repeater of each pair between the QPUs 0 and 2 of a ring of 4."""
    sections["network"] = {"qpu_count": 4, "topology": "ring"} | sections.get("network", {})
    batch = simulate_cut("CX 0 1\nH 0 1\n" * gate_count, [0, 2], 1, **sections)
    return batch.compiled.plan.evaluation.protocols.route_qpus[1::3].tolist()


def test_equal_routes_share_the_load():
    assert sorted(list_repeaters(4)) == [1, 1, 3, 3]


@pytest.mark.parametrize("repeater", [1, 3])
@pytest.mark.parametrize(
    "defect",
    [
        {"deadline": "2 ms"},
        {"erasure_probability": 0.5},
        {"success_probability": 1e-4},
        {"fidelity": 0.5},
    ],
)
def test_pairs_avoid_a_much_worse_link(defect, repeater):
    link = {"override": [{"qpus": [0, repeater]} | defect]}
    assert list_repeaters(3, link=link) == [4 - repeater] * 3


@pytest.mark.parametrize("budget", [{}, {"min_pair_fidelity": 0.9}])
@pytest.mark.parametrize("attempt_time", [0, 1e-6])
def test_unused_fast_link_changes_no_route(attempt_time, budget):
    network = {"qpu_count": 5, "topology": [[0, 1], [1, 2], [2, 3], [0, 3], [0, 4]]}
    overrides = [
        {"qpus": [0, 3], "fidelity": 0.8, "success_probability": 0.06},
        {"qpus": [0, 4], "attempt_time": attempt_time, "success_probability": 1},
    ]
    link = {"fidelity": 0.99, "override": overrides}
    assert list_repeaters(3, network=network, link=link, budget=budget) == [1] * 3


@pytest.mark.parametrize("repeater", [1, 3])
@pytest.mark.parametrize("key", ["protocol_error", "attempt_dephasing"])
def test_pairs_avoid_a_noisy_repeater(key, repeater):
    qpu = {"override": [{"qpus": [repeater], key: 0.1}]}
    assert list_repeaters(3, qpu=qpu) == [4 - repeater] * 3


@pytest.mark.parametrize("repeater", [1, 3])
def test_pairs_avoid_a_slow_switch(repeater):
    network = {"switch": [{"qpus": [0, repeater], "reconfiguration_time": 10}]}
    assert list_repeaters(3, network=network) == [4 - repeater] * 3


@pytest.mark.parametrize("repeater", [1, 3])
@pytest.mark.parametrize(
    "defect", [{"fidelity": 0.95}, {"fidelity": 0.965}, {"erasure_probability": 1e-6}]
)
def test_load_sends_no_pair_over_a_route_that_misses_the_budget(defect, repeater):
    link = {"fidelity": 0.99, "override": [{"qpus": [0, repeater]} | defect]}
    assert list_repeaters(4, link=link, budget={"min_pair_fidelity": 0.96}) == [4 - repeater] * 4


@pytest.mark.parametrize("success_probability", [0.0005, 0.002])
@pytest.mark.parametrize("min_pair_fidelity", [0.963, 0.966])
def test_budget_keeps_a_fast_route_that_meets_it(min_pair_fidelity, success_probability):
    """The other route has better fresh pairs, but takes seconds or never delivers."""
    slow = {"fidelity": 0.99, "success_probability": success_probability}
    link = {"fidelity": 0.985, "success_probability": 0.5, "memory_t2": 2, "cutoff": 0.1}
    link["override"] = [{"qpus": [0, 3]} | slow, {"qpus": [2, 3]} | slow]
    sections = {"budget": {"min_pair_fidelity": min_pair_fidelity}, "qpu": {"protocol_error": 1e-3}}
    assert list_repeaters(1, link=link, **sections) == [1]


@pytest.mark.parametrize("defect", [{"deadline": 0.1}, {"erasure_probability": 0.1}])
def test_budget_refuses_only_erasures_on_the_links_in_use(defect):
    sections = {"network": {"qpu_count": 3}, "budget": {"min_pair_fidelity": 0.9}}
    sections["link"] = {"override": [{"qpus": [1, 2]} | defect]}
    assert simulate_cut("CX 0 1", [0, 1], 100, **sections).statistics.delivered_pair_count == 100
    with pytest.raises(RefusalError, match=r"= 0.1 on link \[1, 2\]"):
        simulate_cut("CX 0 1", [1, 2], 100, **sections)
