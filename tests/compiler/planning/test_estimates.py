"""The planner's estimates of logical errors, against closed forms and Stim's samples."""

import math

import numpy as np
import pymatching
import pytest
import stim

from qpunet.circuit.generators import generate_circuit_text
from qpunet.circuit.parser import parse_circuit
from qpunet.compiler.planning.error_estimate import ErrorEstimator, find_window_start
from qpunet.compiler.planning.interactions import extract_interactions
from qpunet.compiler.planning.layers import find_layers
from qpunet.compiler.planning.path_model import EDGE, PathModel
from qpunet.compiler.planning.signatures import compute_signatures
from qpunet.compiler.planning.walks import SELECTION_FACTOR
from tests.support.simulation import compile_text

HAMMING_CHECKS = [(0, 2, 4, 6), (1, 2, 5, 6), (3, 4, 5, 6)]


def build_path_model(text):
    circuit = parse_circuit(text)
    interactions = extract_interactions(circuit)
    return PathModel(compute_signatures(circuit, interactions, find_layers(interactions)).edges)


def generate_classical_code(probabilities, checks, observable):
    """Return a circuit that flips each bit with its probability and measures every bit."""
    count = len(probabilities)
    lines = [f"X_ERROR({p}) {bit}" for bit, p in enumerate(probabilities)]
    lines.append(f"M {' '.join(map(str, range(count)))}")
    for name, bits in [*(("DETECTOR", c) for c in checks), ("OBSERVABLE_INCLUDE(0)", observable)]:
        lines.append(f"{name} {' '.join(f'rec[{bit - count}]' for bit in bits)}")
    return "\n".join(lines)


def estimate_errors(text, first_gate=0):
    return ErrorEstimator(first_gate).estimate_errors(parse_circuit(text))


def multiply_weights(probabilities):
    return math.prod(SELECTION_FACTOR * p**0.75 for p in probabilities)


def count_logical_errors(compiled):
    circuit = stim.Circuit(compiled.export())
    model = circuit.detector_error_model(decompose_errors=True, approximate_disjoint_errors=True)
    sampler = circuit.compile_detector_sampler(seed=0)
    defects, flips = sampler.sample(100_000, separate_observables=True)
    return np.count_nonzero(pymatching.Matching(model).decode_batch(defects) != flips)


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
    model = build_path_model("\n".join(line for line in lines if "OBSERVABLE" not in line))
    assert np.count_nonzero(model.sum_walks(np.full(len(model.edges), 0.01))) == expected


def test_walk_sums_scale_with_the_code_distance():
    model = build_path_model(generate_circuit_text("surface_code:rotated_memory_z", 7, 7, 0.001))
    low, high = (model.sum_walks(np.full(len(model.edges), weight)) for weight in (1e-6, 2e-6))
    assert np.divide(high, low) == pytest.approx([2**7, 2**7], rel=1e-3)


def test_walk_gradient_matches_finite_differences():
    edges = np.zeros(5, EDGE)
    edges["first"], edges["second"] = [0, 1, 0, 1, 1], [1, 2, 2, 2, 1]
    edges["label"][2] = 1
    model, weights = PathModel(edges), np.array([0.02, 0.03, 0.014, 0.006, 0.02])
    changes = [
        math.log(model.sum_walks(weights + step)[0] / model.sum_walks(weights)[0]) / 1e-9
        for step in np.eye(5) * 1e-9
    ]
    assert model.compute_gradient(weights, 1) == pytest.approx(changes, rel=1e-3)


def test_repetition_code_has_one_walk_in_each_direction():
    probabilities = [1e-6, 3e-6, 2e-5, 1e-7, 4e-6]
    text = generate_classical_code(probabilities, [(i, i + 1) for i in range(4)], [0])
    assert estimate_errors(text) / multiply_weights(probabilities) == pytest.approx(2, rel=1e-4)


def test_cycle_without_a_boundary_has_one_walk_in_each_direction():
    text = generate_classical_code([1e-6] * 6, [(i, (i + 1) % 6) for i in range(6)], [0])
    assert estimate_errors(text) / multiply_weights([1e-6] * 6) == pytest.approx(2, rel=1e-4)


def test_hamming_code_counts_the_three_codewords_of_weight_three_through_a_bit():
    text = generate_classical_code([1e-9] * 7, HAMMING_CHECKS, [0])
    assert estimate_errors(text) / multiply_weights([1e-9] * 3) == pytest.approx(3, rel=1e-4)


def test_faults_that_flip_many_detectors_have_no_estimate():
    checks = [[bit for bit in range(20) if bit != omitted] for omitted in range(20)]
    assert estimate_errors(generate_classical_code([1e-3] * 20, checks, [0])) is None


def test_window_holds_the_last_repetitions_and_a_gate_that_occurs_once():
    cycle = f"CX {' '.join(map(str, range(200)))}\n"

    def find_start(text):
        return find_window_start(extract_interactions(parse_circuit(text)))

    assert find_start(cycle * 100) == 0
    assert find_start(cycle * 1000) == 75_000
    assert find_start(cycle * 300 + "CZ 0 5\n" + cycle * 700) == 30_000


def test_faults_before_the_window_do_not_count():
    text = "E(0.01) X0\nCX 0 1\nCX 0 1\nE(1e-6) X0\nM 0\nOBSERVABLE_INCLUDE(0) rec[-1]"
    late_fault_only = estimate_errors(text.replace("E(0.01) X0", ""))
    assert estimate_errors(text, first_gate=1) == late_fault_only < estimate_errors(text)


@pytest.mark.parametrize(("basis", "distance", "rounds"), [("x", 4, 2), ("z", 5, 2), ("z", 3, 2)])
def test_auto_has_no_more_sampled_errors_than_a_fixed_strategy(basis, distance, rounds):
    text = generate_circuit_text(f"surface_code:rotated_memory_{basis}", distance, rounds, 0.001)
    sections = {"network": {"qpu_count": 3}, "link": {"fidelity": 0.95}}
    plans = [
        {"partition": partition, "remote_gate": remote_gate, "packing": "none"}
        for partition in ("graph", "hypergraph")
        for remote_gate in ("gate", "state")
    ]
    fewest = min(count_logical_errors(compile_text(text, sections, {"plan": p})) for p in plans)
    assert count_logical_errors(compile_text(text, sections)) < fewest + 4 * math.sqrt(2 * fewest)
