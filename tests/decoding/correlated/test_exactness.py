"""The weights and matchings of `matching-correlated`, against plain Python and PyMatching."""

import numpy as np
import pytest
import stim

from benchmarks.decoding.matching_problems import CUT_OBSERVABLES, create_random_problem
from qpunet.simulation.circuit import codes
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.decoding.correlated import propagation
from qpunet.simulation.decoding.correlated.matcher import CorrelatedMatcher, build_correlated_tables
from qpunet.simulation.decoding.correlated.rows import ARC_LANES, MAX_WEIGHT
from qpunet.simulation.decoding.matching.fallback import build_pymatching
from qpunet.simulation.decoding.packed_rows import convert_to_words
from tests.support.decoding import create_model, generate_memory

CIRCUITS = {
    "memory": generate_memory(distance=7, rounds=9, noise=0.008),
    "surgery": generate_circuit_text("surface_code:lattice_surgery_x", 5, 4, 0.006),
    "honeycomb": generate_circuit_text("honeycomb_code:memory_x", 4, 4, 0.004),
    "erasure": codes.generate_code_memory(codes.build_surface_code(5), 5, 0.003, erasure=0.03),
    "saturated": generate_memory(distance=5, rounds=8, noise=0.05),
}


def pack_syndromes(bits):
    return convert_to_words(np.packbits(bits, axis=1, bitorder="little"), bits.shape[1])


def sample_syndromes(text, model, shot_count):
    events = stim.Circuit(text).compile_detector_sampler(seed=0).sample(shot_count)
    return events[:, model["node_detectors"]]


def build_plain_tables(node_count, edge_nodes, edge_weights, edge_observables):
    """Return the tables of a graph that has neither conditions nor heralds."""
    edge_count, indices, weights = len(edge_nodes), np.zeros(0, np.int32), np.zeros(0, np.int8)
    model = {
        "node_detectors": np.arange(node_count, dtype=np.int32),
        "node_ranges": np.full(3, node_count),
        "edge_nodes": edge_nodes,
        "edge_weights": edge_weights.astype(np.uint8),
        "edge_observables": edge_observables,
        "edge_priors": np.ones(edge_count, np.int8),
        "joint_offsets": np.zeros(edge_count + 1, np.int32),
        "joint_conditions": indices,
        "joint_weights": weights,
        "herald_offsets": np.zeros(edge_count + 1, np.int32),
        "herald_nodes": indices,
        "herald_weights": weights,
        "flip_offsets": np.zeros(node_count + 1, np.int32),
        "flip_bits": indices,
    }
    return model | build_correlated_tables(model)


def test_random_graphs_of_any_degree_and_observable_count():
    fallback_count = max_degree = 0
    for seed in range(150):
        graph, bits, _ = create_random_problem(seed, 200, 40)
        graph = graph._replace(edge_weights=np.clip(graph.edge_weights, 1, MAX_WEIGHT))
        matcher = CorrelatedMatcher(build_plain_tables(*graph))
        predictions, weights = matcher.decode(pack_syndromes(bits))
        flips, expected_weights = build_pymatching(*graph).decode_batch(
            bits, return_weights=True, bit_packed_predictions=True
        )
        assert weights.tolist() == expected_weights.tolist(), seed
        assert not ((predictions ^ flips.view(np.uint64)) & CUT_OBSERVABLES).any(), seed
        fallback_count += matcher.fallback_count
        max_degree = max(max_degree, np.bincount(graph.edge_nodes[:, 0]).max())
    assert max_degree > ARC_LANES
    assert fallback_count < 150 * 40 / 100


@pytest.mark.parametrize("name", CIRCUITS)
def test_weight_is_minimal_under_the_shots_own_weights(name):
    model = create_model(CIRCUITS[name], "matching-correlated")
    matcher, node_count = CorrelatedMatcher(model), model["node_ranges"][1]
    bits = sample_syndromes(CIRCUITS[name], model, 100)
    bits = bits[bits[:, :node_count].any(axis=1)]
    syndromes, lowered_count = pack_syndromes(bits), 0
    for syndrome, row, weight in zip(syndromes, bits, matcher.decode(syndromes)[1], strict=True):
        weights = matcher.compute_edge_weights(syndrome)
        edges = model["edge_nodes"][: len(weights)], weights, model["edge_observables"]
        expected = build_pymatching(node_count, *edges).decode(row[:node_count], return_weight=True)
        assert weight == expected[1]
        lowered_count += np.count_nonzero(weights < model["edge_weights"])
    assert lowered_count > len(bits) > 64
    assert matcher.fallback_count == 0


def propagate_beliefs(model, bits):
    """Return one shot's edge weights, from whole sweeps that keep a message for each arc."""
    first_node, _, stop_node = model["node_ranges"]
    ends = model["edge_nodes"].tolist()

    def apply_heralds(edge, weight):
        entries = range(*model["herald_offsets"][edge : edge + 2])
        fired = [model["herald_weights"][i] for i in entries if bits[model["herald_nodes"][i]]]
        return int(min([weight, *fired]))

    priors = [apply_heralds(edge, prior) for edge, prior in enumerate(model["edge_priors"])]
    node_edges = {node: {} for node in range(first_node, stop_node)}
    for edge, pair in enumerate(ends):
        for node in set(pair) & node_edges.keys():
            node_edges[node][edge] = sum(pair) - node
    messages = {}
    for _ in range(4):
        for node, edges in node_edges.items():
            inputs = {e: min(priors[e] + messages.get((e, n), 0), 127) for e, n in edges.items()}
            for edge in edges:
                others = [value for key, value in inputs.items() if key != edge]
                size = min([127, *map(abs, others)])
                sign = (-1) ** (int(bits[node]) + sum(value < 0 for value in others))
                messages[edge, node] = sign * (size - size // 4)
    weights = []
    for edge, weight in enumerate(model["edge_weights"].tolist()):
        lowered = apply_heralds(edge, 127)
        for entry in range(*model["joint_offsets"][edge : edge + 2]):
            condition = model["joint_conditions"][entry]
            belief = sum(messages.get((condition, node), 0) for node in ends[condition])
            belief = max(min(belief, 127), propagation.BELIEF_MARGIN - priors[condition])
            lowered = min(lowered, int(model["joint_weights"][entry]) + belief)
        is_lowered = lowered < min(weight - propagation.MIN_DROP, 127)
        weights.append(max(lowered, 1) if is_lowered else weight)
    return weights


@pytest.mark.parametrize("erasure", [0, 0.03])
def test_lagging_sweeps_on_a_ring_equal_whole_sweeps(erasure):
    text = codes.generate_code_memory(codes.build_surface_code(5), 70, 0.004, erasure=erasure)
    model = create_model(text, "matching-correlated")
    ring_size = model["schedule_sizes"][-1]
    assert ring_size < (len(model["edge_nodes"]) - len(model["edge_weights"])) * 0.7
    matcher, bits = CorrelatedMatcher(model), sample_syndromes(text, model, 2)
    for syndrome, row in zip(pack_syndromes(bits), bits, strict=True):
        assert matcher.compute_edge_weights(syndrome).tolist() == propagate_beliefs(model, row)


@pytest.mark.parametrize("name", CIRCUITS)
def test_result_depends_on_its_own_shot_alone(name):
    model = create_model(CIRCUITS[name], "matching-correlated")
    syndromes = pack_syndromes(sample_syndromes(CIRCUITS[name], model, 300))
    syndromes[::7] = 0
    expected = CorrelatedMatcher(model).decode(syndromes)
    matcher, order = CorrelatedMatcher(model), np.random.default_rng(0).permutation(300)
    for shots in np.split(order, [1, 4, 68, 133]):
        for result, values in zip(matcher.decode(syndromes[shots]), expected, strict=True):
            assert result.tolist() == values[shots].tolist()


def test_shot_over_budget_gets_its_weight_from_the_fallback():
    """Every second leaf of a star is a defect, so each ball covers all of the other leaves."""
    node_count = 500
    edge_nodes = np.column_stack((np.zeros(node_count), np.arange(node_count))).astype(np.int32)
    edge_nodes[0, 1] = -1
    weights = np.where(np.arange(node_count) % 2, 200, 1)
    observables = (np.arange(node_count)[:, None] == 1).astype(np.uint64)
    matcher = CorrelatedMatcher(build_plain_tables(node_count, edge_nodes, weights, observables))
    bits = np.array([np.arange(node_count) % 2 == 1, np.arange(node_count) == 3])
    predictions, weights = matcher.decode(pack_syndromes(bits))
    assert (predictions.tolist(), weights.tolist()) == ([[1], [0]], [200 * node_count // 2, 201])
    assert matcher.fallback_count == 1


def test_odd_component_without_a_boundary_is_an_error():
    edges = np.array([[0, 1]], np.int32), np.array([9]), np.ones((1, 1), np.uint64)
    with pytest.raises(ValueError, match="No perfect matching"):
        CorrelatedMatcher(build_plain_tables(2, *edges)).decode(np.ones((1, 1), np.uint64))
