"""The planner's choices: objectives, budgets, fault spread and reproducibility."""

import itertools
import math

import numpy as np
import pytest
import stim

from qpunet.circuit.generators import generate_circuit_text
from qpunet.circuit.parser import parse_circuit
from qpunet.compiler.pipeline import compile_configuration
from qpunet.compiler.planning.interactions import extract_interactions
from qpunet.compiler.planning.layers import find_layers
from qpunet.compiler.planning.path_model import EDGE, compute_weights, sum_walks
from qpunet.compiler.planning.signatures import compute_signatures
from qpunet.compiler.verifier import verify_plan
from qpunet.errors import RefusalError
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


def extract_edges(text):
    circuit = parse_circuit(text)
    interactions = extract_interactions(circuit)
    return compute_signatures(circuit, interactions, find_layers(interactions)).edges


@pytest.mark.parametrize("objective", ["accuracy", "ebits", "duration"])
@pytest.mark.parametrize("topology", ["all_to_all", "line", "grid"])
@pytest.mark.parametrize("comm_qubits", [2, 4])
def test_random_circuits_pass_the_verifier(objective, topology, comm_qubits):
    network = {"qpu_count": 4, "data_qubits": [3, 2, 3, 3], "comm_qubits": comm_qubits}
    for seed, generate in enumerate([generate_random_circuit, generate_reuse_circuit]):
        sections = {"network": network | {"topology": topology}, "plan": {"objective": objective}}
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


@pytest.mark.parametrize(
    ("generator", "expected"),
    [
        ("surface_code:rotated_memory_x", 2),
        ("surface_code:unrotated_memory_z", 2),
        ("repetition_code:memory", 1),
        ("color_code:memory_xyz", 0),
    ],
)
def test_logical_classes_are_found_without_observables(generator, expected):
    lines = generate_circuit_text(generator, 5, 6, 0.001).splitlines()
    edges = extract_edges("\n".join(line for line in lines if "OBSERVABLE" not in line))
    totals, _ = sum_walks(edges, np.full(len(edges), 1e-3))
    assert np.count_nonzero(totals) == expected


def test_walk_sums_scale_with_the_code_distance():
    edges = extract_edges(generate_memory(7))
    low, high = (sum_walks(edges, np.full(len(edges), p))[0] for p in (1e-12, 4e-12))
    assert high / low == pytest.approx([2**7, 2**7], rel=1e-3)


def test_walk_gradient_matches_finite_differences():
    edges = np.zeros(5, EDGE)
    edges["first"], edges["second"] = [0, 1, 0, 1, 1], [1, 2, 2, 2, 1]
    edges["label"][2] = 1
    probabilities = np.array([0.01, 0.02, 0.005, 0.001, 0.01])
    (total,), gradient = sum_walks(edges, probabilities)
    for index, step in enumerate(np.eye(5) * 1e-9):
        weight_change = (compute_weights(probabilities + step) - compute_weights(probabilities))[
            index
        ]
        change = math.log(sum_walks(edges, probabilities + step)[0][0] / total)
        assert change / weight_change == pytest.approx(gradient[index], rel=1e-3)


def test_budget_is_met_by_another_objective_or_refused_with_the_best_value():
    text = generate_memory(5)
    fewest = get_ebits(text, NETWORK, {"plan": {"objective": "ebits"}})
    assert get_ebits(text, NETWORK) > fewest
    assert get_ebits(text, NETWORK, {"budget": {"max_ebits": fewest}}) == fewest
    with pytest.raises(RefusalError, match=f"max_ebits = {fewest - 1:g}.* {fewest:g} ebits"):
        compile_text(text, NETWORK, {"budget": {"max_ebits": fewest - 1}})


def test_duration_budget_is_met_by_the_fastest_plan():
    text = generate_memory(5)
    fastest = get_duration(compile_text(text, NETWORK, {"plan": {"objective": "duration"}}))
    assert (
        get_duration(compile_text(text, NETWORK, {"budget": {"max_duration": fastest}})) <= fastest
    )
    with pytest.raises(RefusalError, match="max_duration"):
        compile_text(text, NETWORK, {"budget": {"max_duration": fastest / 2}})


def test_disconnected_network_is_refused():
    with pytest.raises(RefusalError, match="no route"):
        compile_text(generate_memory(3), {"network": {"qpu_count": 3, "topology": [[0, 1]]}})


def test_plan_does_not_depend_on_the_cache_or_on_other_configurations(tmp_path):
    text = generate_memory(5)
    variants = [
        {"plan": plan, "link": {"fidelity": fidelity}, "qpu": {"t2": t2}}
        for plan, fidelity, t2 in itertools.product(
            [{}, {"partition": "graph"}, {"objective": "duration"}], [0.95, 0.99], [1, "inf"]
        )
    ]
    for variant in variants:
        configuration = build_configuration(text, NETWORK, variant)
        other = build_configuration(text, NETWORK, variant, {"shots": 7, "decoder": "none"})
        expected = compile_configuration(configuration, text).recipe
        assert compile_configuration(other, text, tmp_path).recipe == expected


def test_sweep_over_fidelity_adds_no_cache_entry(tmp_path):
    text = generate_memory(5)
    entry_counts = []
    for fidelity in (0.95, 0.99):
        configuration = build_configuration(text, NETWORK, {"link": {"fidelity": fidelity}})
        compile_configuration(configuration, text, tmp_path)
        entry_counts.append(sum(not path.suffix for path in tmp_path.iterdir()))
    assert entry_counts[0] == entry_counts[1] > 0
