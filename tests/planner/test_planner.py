"""The planner's choices: objectives, budgets, fault spread and reproducibility."""

import itertools

import numpy as np
import pytest
import stim

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.compiler.verifier import verify_plan
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.support.errors import RefusalError
from tests.support.random_circuits import generate_random_circuit, generate_reuse_circuit
from tests.support.simulation import build_configuration, compile_text

NETWORK = {"network": {"qpu_count": 4}}
FIXED_PLANS = [
    {"partition": partition, "remote_gate": remote_gate, "packing": packing}
    for partition in ("graph", "hypergraph", "contiguous")
    for remote_gate, packing in (("gate", "none"), ("gate", "full"), ("state", "none"))
]


def generate_memory(distance, basis="z"):
    name = f"surface_code:rotated_memory_{basis}"
    return generate_circuit_text(name, distance, distance, 0.001)


def generate_phases(phase_count, qubit_count=16, group_size=4):
    """Return phases of noncommuting gates inside groups: rows, then columns, and so on."""
    random = np.random.default_rng(0)
    qubits = np.arange(qubit_count).reshape(-1, group_size)
    lines = []
    for phase in range(phase_count):
        for _ in range(16):
            pairs = random.permuted(qubits.T if phase % 2 else qubits, axis=1).ravel()
            lines += [f"{name} {' '.join(map(str, pairs))}" for name in ("CZ", "H")]
    return "\n".join(lines)


def get_ebits(text, *layers):
    return compile_text(text, *layers).summary["ebits_per_shot"]


def get_duration(compiled):
    return compiled.summary["predicted"]["mean_duration_s"]


@pytest.mark.parametrize("objective", ["accuracy", "ebits", "duration"])
@pytest.mark.parametrize("topology", ["all_to_all", "line", "grid"])
@pytest.mark.parametrize("comm_qubits", [2, 4])
def test_random_circuits_pass_the_verifier(objective, topology, comm_qubits):
    network = {"qpu_count": 4, "data_qubits": [3, 2, 3, 3], "comm_qubits": comm_qubits}
    for seed, generate in enumerate([generate_random_circuit, generate_reuse_circuit]):
        sections = {
            "network": network | {"topology": topology},
            "plan": {"objective": objective, "effort": 0.1},
        }
        compiled = compile_text(generate(seed, 10, 60), sections)
        verify_plan(compiled.plan.evaluation)
        assert [row["outcome"] for row in compiled.summary["alternatives"]].count("selected") == 1


def test_placement_changes_between_phases():
    # From rows to columns, 4 of the 16 qubits can stay.
    sections = {"network": {"qpu_count": 4, "data_qubits": 4}, "plan": {"objective": "ebits"}}
    assert get_ebits(generate_phases(3), sections) == 2 * 12


@pytest.mark.parametrize(
    "text", [generate_memory(5), generate_reuse_circuit(1, 16, 300)], ids=["memory", "reuse"]
)
def test_auto_is_no_worse_than_any_fixed_strategy(text):
    ebits, duration = ({"plan": {"objective": name}} for name in ("ebits", "duration"))
    assert get_ebits(text, NETWORK, ebits) <= min(
        get_ebits(text, NETWORK, ebits, {"plan": plan}) for plan in FIXED_PLANS
    )
    assert get_duration(compile_text(text, NETWORK, duration)) <= min(
        get_duration(compile_text(text, NETWORK, duration, {"plan": plan})) for plan in FIXED_PLANS
    )


@pytest.mark.parametrize("basis", "xz")
def test_accuracy_keeps_the_distance_that_full_packing_loses(basis):
    def get_distance(**plan):
        compiled = compile_text(generate_memory(7, basis), NETWORK, {"plan": plan})
        return len(stim.Circuit(compiled.export()).shortest_graphlike_error())

    assert get_distance() == 7
    assert get_distance(partition="hypergraph", remote_gate="gate", packing="full") < 7


def test_budget_is_met_by_another_objective_or_refused_with_the_best_value():
    text = generate_memory(5)
    fewest = get_ebits(text, NETWORK, {"plan": {"objective": "ebits"}})
    assert get_ebits(text, NETWORK) > fewest
    assert get_ebits(text, NETWORK, {"budget": {"max_ebits": fewest}}) <= fewest
    with pytest.raises(RefusalError, match=f"max_ebits = {fewest // 2:g}.* {fewest:g} ebits"):
        compile_text(text, NETWORK, {"budget": {"max_ebits": fewest // 2}})
    with pytest.raises(RefusalError, match="max_ebits"):  # Near enough for every search.
        compile_text(text, NETWORK, {"budget": {"max_ebits": int(0.8 * fewest)}})


def test_duration_budget_is_met_by_the_fastest_plan():
    text = generate_memory(5)
    fastest = get_duration(compile_text(text, NETWORK, {"plan": {"objective": "duration"}}))
    limit = fastest * 1.02  # The pilot's mean is uncertain by a few tenths of a per cent.
    assert get_duration(compile_text(text, NETWORK)) > limit
    assert get_duration(compile_text(text, NETWORK, {"budget": {"max_duration": limit}})) <= limit
    with pytest.raises(RefusalError, match="max_duration"):
        compile_text(text, NETWORK, {"budget": {"max_duration": fastest / 2}})


def test_disconnected_network_is_refused_if_the_circuit_needs_all_of_it():
    network = {"qpu_count": 3, "topology": [[0, 1]], "data_qubits": 8}
    with pytest.raises(RefusalError, match="no route"):
        compile_text(generate_memory(3), {"network": network})


def test_plan_does_not_depend_on_the_cache_or_on_other_configurations(tmp_path):
    text = generate_memory(5)
    variants = [
        {"plan": plan | {"effort": 0.1}, "link": {"fidelity": fidelity}, "qpu": {"t2": t2}}
        for plan, fidelity, t2 in itertools.product(
            [{}, {"partition": "graph", "objective": "duration"}], [0.95, 0.99], [1, "inf"]
        )
    ]
    for variant in variants:
        configuration = build_configuration(text, NETWORK, variant)
        other = build_configuration(text, NETWORK, variant, {"shots": 7, "decoder": "none"})
        expected = compile_configuration(configuration, text).serialized_plan
        assert compile_configuration(other, text, tmp_path).serialized_plan == expected


def test_sweep_over_fidelity_adds_only_its_trials_to_the_cache(tmp_path):
    text = generate_memory(5)
    entry_counts = []
    for fidelity in (0.95, 0.99):
        configuration = build_configuration(text, NETWORK, {"link": {"fidelity": fidelity}})
        compile_configuration(configuration, text, tmp_path)
        entry_counts.append(len(list(tmp_path.iterdir())))
    assert entry_counts[0] + 1 == entry_counts[1] > 2


@pytest.mark.parametrize("partition", ["auto", "graph", "contiguous"])
@pytest.mark.parametrize(
    "network",
    [
        {"qpu_count": 3, "topology": [[0, 2]]},
        {"qpu_count": 5, "topology": [[0, 3], [1, 2], [2, 4]]},
        {"qpu_count": 3, "topology": "line", "comm_qubits": 1},
    ],
)
def test_qpus_without_a_route_stay_empty_if_the_circuit_needs_none_of_them(partition, network):
    text = "CX " + " ".join(f"{first} {second}" for first in range(8) for second in range(first))
    plan = {"partition": partition, "remote_gate": "gate", "effort": 0.1}
    compiled = compile_text(text, {"network": network | {"data_qubits": 5}, "plan": plan})
    assert len(set(compiled.plan.routing.placement.tolist())) == network["qpu_count"] // 2 + 1
    assert {qpu["data_qubits"] for qpu in compiled.summary["qpus"]} == {5}
    too_few = {"data_qubits": 3 if network["qpu_count"] == 3 else 2}
    with pytest.raises(RefusalError):
        compile_text(text, {"network": network | too_few, "plan": plan})


def test_qpu_without_a_link_stays_empty_even_if_it_is_the_largest():
    network = {"qpu_count": 3, "topology": [[1, 2]], "data_qubits": [50, 3, 3]}
    compiled = compile_text("CX 0 1 2 3 4 5 1 2 3 4", {"network": network})
    assert np.bincount(compiled.plan.routing.placement).tolist() == [0, 3, 3]


@pytest.mark.parametrize("partition", ["graph", "hypergraph", "contiguous", "tiles", "random"])
@pytest.mark.parametrize(
    ("data_qubits", "max_imbalance", "expected"),
    [
        ([2, 2, 2, 6], "inf", [0, 0, 0, 6]),
        ([1, 3, 1, 3], "inf", [0, 3, 0, 3]),
        ([3, 2, 1, 1, 1], 0.1, None),
    ],
)
def test_named_partition_uses_the_fewest_or_all_of_unequal_qpus(
    partition, data_qubits, max_imbalance, expected
):
    network = {"qpu_count": len(data_qubits), "data_qubits": data_qubits}
    plan = {"partition": partition, "remote_gate": "gate", "max_imbalance": max_imbalance}
    compiled = compile_text("CX 0 1 2 3 4 5 1 2 3 4", {"network": network, "plan": plan})
    loads = np.bincount(compiled.plan.routing.placement, minlength=len(data_qubits))
    assert loads.all() if expected is None else loads.tolist() == expected


def test_plan_does_not_depend_on_evictions_from_the_cache_of_sorted_products(monkeypatch):
    text = generate_circuit_text("honeycomb_code:memory_z", 4, 6, 0.001)
    sections = {"network": {"qpu_count": 5}, "plan": {"effort": 0.2}}
    expected = compile_text(text, sections).serialized_plan
    monkeypatch.setattr(
        "qpunet.simulation.planner.refinement.problem.lru_cache", lambda _: lambda build: build
    )
    assert compile_text(text, sections).serialized_plan == expected


def test_balanced_cut_in_the_cache_does_not_change_the_plan_of_another_imbalance(tmp_path):
    text = generate_circuit_text("surface_code:rotated_memory_x", 5, 3, 0.001)
    network = {"qpu_count": 4, "data_qubits": [8, 8, 16, 22]}

    def compile_plan(max_imbalance, directory):
        plan = {"partition": "graph", "remote_gate": "state", "effort": 0.1}
        sections = {"network": network, "plan": plan | {"max_imbalance": max_imbalance}}
        configuration = build_configuration(text, sections)
        return compile_configuration(configuration, text, directory).serialized_plan

    compile_plan(0.1, tmp_path)
    assert compile_plan(0, tmp_path) == compile_plan(0, None)
