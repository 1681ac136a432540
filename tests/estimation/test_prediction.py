"""The analytic prediction, against enumerated walks and against Stim with PyMatching."""

import itertools

import numpy as np
import pymatching
import pytest
import stim

from benchmarks.estimation.exact_rates import build_repetition_codes
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.error_model.graphs import find_logical_graph
from qpunet.simulation.estimation.model_file import write_uncut_model
from qpunet.simulation.estimation.prediction import (
    DetectorGraph,
    measure_distances,
    predict_error_rate,
    predict_errors,
)
from qpunet.simulation.estimation.prediction_walks import build_logical_class
from qpunet.simulation.estimation.runs import Estimator
from tests.analysis.test_comparison import compare_partitions
from tests.support.estimates import create_estimator
from tests.support.plans import sample_error_rate
from tests.support.simulation import compile_text

# A ladder between two boundaries, with a diagonal and a parallel edge.
LADDER = np.array([(0, 1), (0, 2), (1, 2), (1, 3), (2, 4), (1, 4), (3, 4), (3, 4), (3, 0), (4, 0)])
IS_ODD = np.arange(len(LADDER)) < 2
WEIGHTS = np.random.default_rng(0).uniform(0.05, 0.3, len(LADDER))


def enumerate_walks(node, last_edge, parity, remaining_length, weights=WEIGHTS):
    if node == 0 and last_edge is not None:
        return parity
    return sum(
        weights[edge]
        * enumerate_walks(
            sum(ends) - node, edge, parity ^ IS_ODD[edge], remaining_length - 1, weights
        )
        for edge, ends in enumerate(LADDER.tolist())
        if remaining_length and node in ends and edge != last_edge
    )


@pytest.mark.parametrize("added_detector", [None, 3])
def test_walk_sum_equals_the_enumeration_for_any_representative(added_detector):
    is_odd = IS_ODD ^ np.equal(LADDER, added_detector).any(axis=1)
    logical_class = build_logical_class(find_logical_graph(LADDER.T, is_odd), 1000)
    assert logical_class.distance == 3
    assert 2 * logical_class.sum_walks(WEIGHTS) == pytest.approx(enumerate_walks(0, None, False, 8))


@pytest.mark.parametrize("negative_edge", [0, 3, 9])
def test_walk_sum_with_a_negative_weight_equals_the_enumeration(negative_edge):
    weights = np.where(np.arange(len(WEIGHTS)) == negative_edge, -WEIGHTS, WEIGHTS)
    logical_class = build_logical_class(find_logical_graph(LADDER.T, IS_ODD), 1000)
    expected = enumerate_walks(0, None, False, 8, weights)
    assert 2 * logical_class.sum_walks(weights) == pytest.approx(expected)


@pytest.mark.parametrize(("fidelity", "round_count"), [(0.5, 3), (0.45, 3), (0.5, 10), (0.3, 3)])
def test_prediction_with_very_noisy_pairs_is_a_probability_near_the_rate(fidelity, round_count):
    text = generate_circuit_text("surface_code:rotated_memory_z", 3, round_count, 0.001)
    plan = {"partition": "columns", "remote_gate": "gate", "packing": "none"}
    sections = {"network": {"qpu_count": 2}, "link": {"fidelity": fidelity}, "plan": plan}
    compiled = compile_text(text, sections)
    assert sample_error_rate(compiled) / 10 < compiled.summary["predicted_error_rate"] <= 0.5


def test_cycle_without_a_boundary_counts_once():
    ring = np.array([[1, 2, 3, 4], [2, 3, 4, 1]])
    logical_class = build_logical_class(find_logical_graph(ring, np.arange(4) < 3), 1000)
    assert logical_class.sum_walks(WEIGHTS[:4]) == pytest.approx(WEIGHTS[:4].prod())


def test_gradient_equals_finite_differences():
    graph = DetectorGraph(LADDER.T, IS_ODD[:, None].astype(np.uint64), {})
    gradient = np.zeros(len(WEIGHTS))
    error_count = graph.count_errors(WEIGHTS, gradient)
    steps = np.eye(len(WEIGHTS)) * 1e-7
    expected = [(graph.count_errors(WEIGHTS + step) - error_count) / 1e-7 for step in steps]
    assert gradient == pytest.approx(expected, rel=1e-4)


@pytest.mark.parametrize("noise", [0, 0.001])
def test_distance_is_that_of_the_code(noise):
    text = generate_circuit_text("surface_code:rotated_memory_x", 5, 3, noise)
    assert measure_distances(parse_circuit(text)) == {0: 5}


def test_prediction_orders_cuts_as_sampling_does_and_expected_faults_do_not():
    text = generate_circuit_text("surface_code:rotated_memory_z", 7, 7, 0.001)
    sections = {"network": {"qpu_count": 4}, "link": {"fidelity": 0.97}, "qpu": {"t2": 60}}
    rows = []
    for partition, packing in [("graph", "none"), ("hypergraph", "full"), ("random", "none")]:
        plan = {"partition": partition, "remote_gate": "gate", "packing": packing}
        compiled = compile_text(text, sections, {"plan": plan})
        sampled, predicted = sample_error_rate(compiled), compiled.summary["predicted_error_rate"]
        assert sampled / 5 < predicted < sampled * 5
        rows.append((sampled, predicted, sum(compiled.summary["expected_faults"].values())))
    pairs = list(itertools.combinations(sorted(rows), 2))
    assert all(better[1] < worse[1] for better, worse in pairs)
    assert any(better[2] > worse[2] for better, worse in pairs)


def test_fault_without_a_detector_counts_with_its_probability():
    circuit = parse_circuit("X_ERROR(0.001) 0\nM 0\nOBSERVABLE_INCLUDE(0) rec[-1]")
    assert predict_error_rate(circuit, circuit) == pytest.approx(0.001, rel=0.01)


@pytest.mark.parametrize(
    "text",
    [
        generate_circuit_text("color_code:memory_xyz", 5, 3, 0.001),
        "X_ERROR(0.1) 0\nM 0\nDETECTOR rec[-1]",
        "H 0\nM 0\nOBSERVABLE_INCLUDE(0) rec[-1]",
        "HERALDED_ERASE(0.1) 0\nM 0\nDETECTOR rec[-2]\nOBSERVABLE_INCLUDE(0) rec[-1]",
    ],
    ids=["hyperedges", "no observable", "random observable", "heralds"],
)
def test_no_prediction_where_walks_do_not_describe_the_errors(text):
    circuit = parse_circuit(text)
    assert predict_error_rate(circuit, circuit) is None


@pytest.mark.parametrize(("distance", "probability"), [(3, 1e-4), (21, 0.01)])
def test_prediction_of_a_low_rate_is_within_a_factor_of_ten(distance, probability):
    text, expected = build_repetition_codes((distance, probability))
    circuit = parse_circuit(text)
    assert expected / 10 < predict_error_rate(circuit, circuit) < 10 * expected


def estimate_rate(compiled, directory):
    estimator = create_estimator(compiled, directory)
    return np.mean([estimator.execute_run(0, index).rate for index in range(3)])


def test_prediction_of_a_cut_at_low_noise_is_within_a_factor_of_ten(tmp_path):
    text = generate_circuit_text("surface_code:rotated_memory_z", 9, 4, 0.0001)
    sections = {"network": {"qpu_count": 4}, "link": {"fidelity": 0.999}, "qpu": {"t2": 1000}}
    plan = {"partition": "graph", "remote_gate": "gate", "packing": "none"}
    compiled = compile_text(text, sections, {"plan": plan})
    expected = estimate_rate(compiled, tmp_path)
    assert expected / 10 < compiled.summary["predicted_error_rate"] < 10 * expected


def test_prediction_orders_cuts_whose_rates_differ_by_a_factor_of_two(tmp_path_factory):
    """The `state` plan has more expected faults, but the lower rate."""
    text = generate_circuit_text("surface_code:rotated_memory_x", 15, 15, 0.0003)
    sections = {"network": {"qpu_count": 10}, "link": {"fidelity": 0.999}, "qpu": {"t2": 60}}
    rows = []
    for plan in (
        {"partition": "hypergraph", "remote_gate": "gate", "packing": "full"},
        {"partition": "graph", "remote_gate": "state", "effort": 0.1},
    ):
        compiled = compile_text(text, sections, {"plan": plan})
        rate = estimate_rate(compiled, tmp_path_factory.mktemp("estimate"))
        rows.append((compiled.summary["predicted_error_rate"], rate))
    assert 2 * min(rows)[1] < max(rows)[1], rows


def test_plan_orders_or_ties_cuts_with_and_without_shared_copies():
    text = generate_circuit_text("surface_code:rotated_memory_x", 7, 3, 0.0001)
    sections = {"network": {"qpu_count": 5}, "link": {"fidelity": 0.99}, "qpu": {"t2": 60}}
    rows = []
    graph_cut = (
        "-000-222-222-2--0000022222222200000000222323--1110000033333311111104333333--1111444443333311"
        "144444444434-----4---4---4"
    )
    placement = [None if qpu == "-" else int(qpu) for qpu in graph_cut]
    for partition, packing in ("contiguous", "none"), (placement, "full"):
        plan = {"partition": partition, "remote_gate": "gate", "packing": packing, "effort": 0.1}
        compiled = compile_text(text, sections, {"plan": plan})
        rows.append(
            (compiled.summary["predicted_error_rate"], sample_error_rate(compiled, 2 * 10**6))
        )
    assert min(rows)[1] < 1.2 * max(rows)[1]
    plans = ({"shots": 0, "faults": i + 1, "predicted": row[0]} for i, row in enumerate(rows))
    group, _ = compare_partitions(*plans, "over budget", "over budget")
    assert group["winner"] in (None, int(np.argmin([rate for _, rate in rows])))


def test_prediction_of_a_long_code_is_within_a_factor_of_twenty():
    text, expected = build_repetition_codes((101, 0.1))
    circuit = parse_circuit(text)
    assert expected < predict_error_rate(circuit, circuit) < 20 * expected


@pytest.mark.parametrize(
    "probabilities", [(1e-14, 0.3, 0.3), (1e-9, 0.1, 1e-9, 0.1, 1e-9), (1e-8,) * 5]
)
def test_prediction_of_an_uneven_chain_is_near_its_exact_rate(probabilities):
    lines = [f"X_ERROR({value}) {qubit}\nM {qubit}" for qubit, value in enumerate(probabilities)]
    lines += [f"DETECTOR rec[-{index}] rec[-{index + 1}]" for index in range(1, len(lines))]
    circuit = parse_circuit("\n".join([*lines, "OBSERVABLE_INCLUDE(0) rec[-2]"]))
    patterns = np.prod(list(itertools.product(*((x, 1 - x) for x in probabilities))), axis=1)
    expected = np.minimum(patterns, patterns[::-1]).sum() / 2
    assert 0.99 * expected < predict_error_rate(circuit, circuit) < 2.5 * expected


def test_noisy_pairs_that_cause_no_logical_error_do_not_raise_the_prediction(tmp_path):
    text = generate_circuit_text("surface_code:rotated_memory_z", 3, 3, 1e-9)
    sections = {"network": {"qpu_count": 3}, "qpu": {"t2": "inf", "protocol_error": 1e-9}}
    compiled = compile_text(text, sections, {"plan": {"partition": "graph", "remote_gate": "gate"}})
    expected = estimate_rate(compiled, tmp_path)
    assert expected / 10 < compiled.summary["predicted_error_rate"] < 10 * expected


OUTSIDE_FIT = pytest.mark.xfail(reason="the prediction is null outside its fit", raises=TypeError)


@pytest.mark.parametrize(
    ("generator", "distance", "round_count", "packing"),
    [
        pytest.param("surface_code:rotated_memory_x", 31, 5, "none", marks=OUTSIDE_FIT),
        ("surface_code:rotated_memory_x", 21, 5, "full"),
        ("honeycomb_code:memory_x", 9, 3, "none"),
    ],
)
def test_prediction_of_a_wide_code_of_few_rounds_is_within_a_factor_of_ten(
    generator, distance, round_count, packing, tmp_path
):
    text = generate_circuit_text(generator, distance, round_count, 0.002)
    network = {"qpu_count": 27, "data_qubits": 200}
    plan = {"partition": "graph", "remote_gate": "gate", "packing": packing}
    sections = {"network": network, "link": {"fidelity": 0.95}, "qpu": {"t2": 60}, "plan": plan}
    compiled = compile_text(text, sections)
    prediction = compiled.summary["predicted_error_rate"]
    low, high = prediction / 10, 10 * prediction
    assert low < create_estimator(compiled, tmp_path).execute_run(0, 0).rate < high


def test_prediction_is_proportional_to_the_rounds():
    texts = (generate_circuit_text("surface_code:rotated_memory_z", 7, n, 0.002) for n in (20, 400))
    short, long = (predict_error_rate(x, x) for x in map(parse_circuit, texts))
    assert long / short == pytest.approx(20, rel=0.25)


def test_rare_shortcut_does_not_lower_the_prediction():
    text = generate_circuit_text("surface_code:rotated_memory_z", 21, 21, 0.001)
    uncut = parse_circuit(text)
    column = " ".join(f"X{1 + 43 * row}" for row in range(1, 20))
    shortened = parse_circuit(text.replace("TICK", f"E(1e-60) {column}", 1))
    prediction = predict_errors(shortened, uncut)
    assert prediction.lowered_distance["after"] < 5
    assert prediction.error_rate is None


def test_prediction_of_a_large_code_near_threshold_is_within_a_factor_of_ten():
    memory = stim.Circuit.generated(
        "surface_code:rotated_memory_x",
        distance=21,
        rounds=21,
        before_round_data_depolarization=0.033,
        before_measure_flip_probability=0.022,
    )
    matching = pymatching.Matching(memory.detector_error_model(decompose_errors=True))
    detectors, flips = memory.compile_detector_sampler(seed=0).sample(
        8000, separate_observables=True
    )
    expected, circuit = (
        (matching.decode_batch(detectors) != flips).mean(),
        parse_circuit(str(memory)),
    )
    assert expected / 10 < predict_error_rate(circuit, circuit)


def test_prediction_of_a_large_cut_with_noisy_seams_is_within_a_factor_of_ten():
    text = generate_circuit_text("surface_code:rotated_memory_x", 31, 20, 0.001)
    plan = {"partition": "graph", "remote_gate": "gate", "effort": 0.1}
    sections = {"network": {"qpu_count": 52}, "link": {"fidelity": 0.93}, "qpu": {"t2": 60}}
    compiled = compile_text(text, sections, {"plan": plan})
    expected = sample_error_rate(compiled, 5000)
    assert expected / 10 < compiled.summary["predicted_error_rate"] < 10 * expected


@pytest.mark.parametrize(
    ("generator", "distance", "qpu_count", "fidelity"),
    [("surface_code:rotated_memory_x", 9, 4, 0.97), ("repetition_code:memory", 7, 4, 0.95)],
)
def test_prediction_of_noisy_pairs_beside_clean_gates_is_within_a_factor_of_ten(
    generator, distance, qpu_count, fidelity, tmp_path
):
    text = generate_circuit_text(generator, distance, distance, 1e-9)
    plan = {"partition": "graph", "remote_gate": "state", "effort": 0.1}
    sections = {"network": {"qpu_count": qpu_count}, "link": {"fidelity": fidelity}, "plan": plan}
    compiled = compile_text(text, sections, {"qpu": {"t2": "inf", "protocol_error": 1e-9}})
    expected = estimate_rate(compiled, tmp_path)
    assert expected / 10 < compiled.summary["predicted_error_rate"] < 10 * expected


@pytest.mark.xfail(reason="the fit assumes a surface code's entropy", raises=AssertionError)
def test_prediction_of_a_noisy_repetition_memory_is_within_a_factor_of_ten(tmp_path):
    circuit = parse_circuit(generate_circuit_text("repetition_code:memory", 21, 21, 0.02))
    write_uncut_model(circuit, "matching", tmp_path)
    expected = np.mean([Estimator(tmp_path).execute_run(0, index).rate for index in range(3)])
    assert predict_error_rate(circuit, circuit) < 10 * expected


@pytest.mark.parametrize("basis", "xz")
@pytest.mark.parametrize("packing", ["none", "full"])
def test_lowered_distance_is_that_of_stim(basis, packing):
    text = generate_circuit_text(f"surface_code:rotated_memory_{basis}", 7, 3, 0.001)
    plan = {"partition": "hypergraph", "remote_gate": "gate", "packing": packing}
    compiled = compile_text(text, {"network": {"qpu_count": 6}, "plan": plan})
    distance = len(stim.Circuit(compiled.export()).shortest_graphlike_error())
    assert (distance < 7) == (packing == "full")
    expected = {"before": 7, "after": distance} if distance < 7 else None
    assert compiled.summary["lowered_distance"] == expected


@pytest.mark.parametrize(("basis", "distance", "qpu_count"), [("z", 4, 1), ("x", 3, 2)])
def test_honeycomb_code_that_keeps_its_distance_has_no_lowered_distance(basis, distance, qpu_count):
    text = generate_circuit_text(f"honeycomb_code:memory_{basis}", distance, distance, 0.001)
    plan = {"partition": "graph", "remote_gate": "gate", "packing": "none"}
    network = {"qpu_count": qpu_count, "data_qubits": 100}
    compiled = compile_text(text, {"network": network, "plan": plan})
    assert len(stim.Circuit(compiled.export()).shortest_graphlike_error()) == distance
    assert compiled.summary["predicted_error_rate"] and not compiled.summary["lowered_distance"]


def build_ring_circuit(ring_count, short_ring=None):
    """Rings of 6 qubits with one observable. In `short_ring`, one fault flips two neighbours."""
    qubits = " ".join(map(str, range(6 * ring_count)))
    lines = [f"X_ERROR(0.01) {qubits}"]
    if short_ring is not None:
        lines.append(f"E(0.01) X{6 * short_ring + 2} X{6 * short_ring + 3}")
    lines.append(f"M {qubits}")
    for first in range(-6 * ring_count, 0, 6):
        lines += [f"DETECTOR rec[{first + i}] rec[{first + (i + 1) % 6}]" for i in range(6)]
        lines.append(f"OBSERVABLE_INCLUDE(0) rec[{first}]")
    return "\n".join(lines)


@pytest.mark.parametrize("short_ring", [0, 63, 64, 69])
def test_lowered_distance_is_found_on_any_cycle_without_a_boundary(short_ring):
    texts = build_ring_circuit(70, short_ring), build_ring_circuit(70)
    after, before = (len(stim.Circuit(text).shortest_graphlike_error()) for text in texts)
    prediction = predict_errors(*map(parse_circuit, texts))
    assert prediction.lowered_distance == {"before": before, "after": after} and after == 5


@pytest.mark.parametrize("length_factor", [2, 3])
@pytest.mark.parametrize("has_boundary", [True, False])
def test_edges_far_from_the_sources_are_skipped_without_changing_a_sum(has_boundary, length_factor):
    nodes = 1 + np.arange(63).reshape(9, 7)
    below = np.vstack([nodes[1:], nodes[:1] * (not has_boundary)])
    ends = [
        [nodes, below],
        [nodes[:, :-1], nodes[:, 1:]],
        *[[nodes[0], nodes[0] * 0]] * has_boundary,
    ]
    ends = np.hstack([np.reshape(pair, (2, -1)) for pair in ends])
    observables = np.isin(np.arange(ends.shape[1]), np.arange(56, 63)).astype(np.uint64)
    item = DetectorGraph(ends, observables[:, None], {}).classes[0]
    item = item._replace(length_factor=length_factor)
    weights = np.random.default_rng(0).uniform(-0.05, 0.3, ends.shape[1]).clip(0)
    gradient, expected = np.zeros((2, len(weights)))
    total = item._replace(depths=item.depths * 0).sum_walks(weights, expected)
    assert item.depths.max() >= 4
    assert item.sum_walks(weights, gradient) == pytest.approx(total, rel=1e-12)
    assert gradient == pytest.approx(expected, rel=1e-9)
