"""Each generator is the only one that finds the best plan of some circuit."""

import itertools
import random

import pytest
import stim

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.simulation.planner.generators import list_generators
from tests.support.simulation import build_configuration, compile_text

EBITS = {"plan": {"objective": "ebits", "effort": 0.1}}
BASELINE = {"plan": {"partition": "graph", "remote_gate": "gate", "packing": "none"}}


def generate_memory(distance, rounds):
    return generate_circuit_text("surface_code:rotated_memory_x", distance, rounds, 0.001)


def format_gates(pairs):
    """Return gates of which no two can share a copy."""
    return "\n".join(f"CZ {a} {b}\nH {a} {b}" for a, b in pairs)


def generate_patch_phases(pairings, rounds=6):
    """Return repetition codes of 5 data qubits, with transversal gates between paired patches."""
    ancillas = [9 * patch + offset for patch in range(6) for offset in (1, 3, 5, 7)]
    targets = " ".join(map(str, ancillas))
    checks = [f"CX {' '.join(f'{a + side} {a}' for a in ancillas)}" for side in (-1, 1)]
    lines = []
    for pairing in pairings:
        data = " ".join(f"{9 * a + i} {9 * b + i}" for a, b in pairing for i in range(0, 9, 2))
        lines += [f"R {targets}", *checks, f"M {targets}", f"CX {data}", f"H {data}"] * rounds
    return "\n".join(lines)


@pytest.mark.parametrize("objective", ["accuracy", "ebits"])
def test_patches_move_between_phases_and_their_ancillas_follow_free(objective):
    text = generate_patch_phases(
        [[(0, 1), (2, 3), (4, 5)], [(1, 2), (3, 4), (5, 0)], [(0, 2), (1, 4), (3, 5)]]
    )
    sections = {"network": {"qpu_count": 3, "data_qubits": 20}, "plan": {"objective": objective}}
    assert compile_text(text, sections).summary["ebits_per_shot"] <= 2 * 3 * 5


def test_tiles_fit_a_lattice_to_a_grid_of_qpus():
    sections = {"network": {"qpu_count": 25, "topology": "grid"}}
    text = generate_memory(20, 3)
    default, irregular = (
        compile_text(text, sections, EBITS, {"plan": {"partition": name}})
        for name in ("auto", "hypergraph")
    )
    assert default.summary["alternatives"][0]["partition"] == "tiles"
    assert 1.1 * default.summary["ebits_per_shot"] < irregular.summary["ebits_per_shot"]


@pytest.mark.parametrize(("packing", "expected"), [("none", 64), ("full", 8 * 7)])
def test_graph_and_hypergraph_cuts_each_find_their_planted_partition(packing, expected):
    # Each row is a fan-out of many gates, which one copy serves. Each column is a ring.
    labels = random.Random(0).sample(range(64), 64)
    rows = [labels[8 * row : 8 * row + 8] for row in range(8)]
    fans = [f"CZ {row[0]} {qubit}" for row in rows for qubit in row[1:] * 9]
    rings = [(rows[i - 1][j], rows[i][j]) for i, j in itertools.product(range(8), repeat=2)]
    sections = {"network": {"qpu_count": 8, "data_qubits": 8, "comm_qubits": 20}}
    plan = {"plan": {"remote_gate": "gate", "packing": packing}}
    compiled = compile_text("\n".join([*fans, format_gates(rings)]), sections, EBITS, plan)
    assert compiled.summary["ebits_per_shot"] <= expected


@pytest.mark.parametrize("partition", ["graph", "hypergraph", "contiguous"])
@pytest.mark.parametrize(
    ("remote_gate", "packing"), [("gate", "none"), ("gate", "full"), ("state", "auto")]
)
def test_auto_contains_the_generators_of_every_restricted_option(partition, remote_gate, packing):
    plan = {"partition": partition, "remote_gate": remote_gate, "packing": packing}
    restricted, default = (
        set(list_generators(build_configuration("", {"network": {"qpu_count": 2}, "plan": item})))
        for item in (plan, {})
    )
    assert set() < restricted < default


def test_very_poor_pairs_are_purified_twice():
    link = {"fidelity": 0.85, "memory_t2": "inf", "cutoff": "inf", "purification_rounds": "auto"}
    sections = {"network": {"qpu_count": 2}, "link": link, "qpu": {"t2": "inf"}}
    assert compile_text("CX 0 1", sections).plan.routing.purification.tolist() == [[0, 1, 2]]


def test_objective_falls_along_a_fidelity_sweep(tmp_path):
    text, objectives = generate_memory(5, 5), []
    for percent in range(88, 100):
        sections = {"network": {"qpu_count": 3}, "link": {"fidelity": percent / 100}}
        plan = compile_configuration(build_configuration(text, sections), text, tmp_path).plan
        objectives.append(plan.alternatives[0]["objective"])
    assert objectives == sorted(set(objectives), reverse=True)


def test_effort_buys_a_better_plan():
    rng = random.Random(0)
    text = format_gates(rng.sample(range(24), 2) for _ in range(150))
    low, high = (
        compile_text(text, EBITS, {"network": {"qpu_count": 4}, "plan": {"effort": effort}})
        for effort in (0.1, 2)
    )
    assert high.summary["ebits_per_shot"] < low.summary["ebits_per_shot"]


def test_plan_of_over_50000_gates_repeats_its_gain_in_every_round():
    text, sections = generate_memory(7, 300), {"network": {"qpu_count": 4}, "qpu": {"t2": 30}}
    assert (
        sum(
            len(item.targets_copy()) for item in stim.Circuit(text).flattened() if item.name == "CX"
        )
        > 100_000
    )
    default, baseline = compile_text(text, sections), compile_text(text, sections, BASELINE)
    assert 1.5 * default.summary["predicted_error_rate"] < baseline.summary["predicted_error_rate"]
