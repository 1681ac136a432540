"""The matcher against exhaustive search, PyMatching and closed forms."""

import numpy as np
import pytest

from benchmarks.decoding.matching_problems import (
    MatchingGraph,
    compare_with_pymatching,
    create_circuit_problem,
    create_lattice_problem,
    create_random_problem,
    list_defects,
)
from qpunet.simulation.decoding.matching import Matcher, build_matching_tables
from qpunet.simulation.decoding.matching.contraction import ContractedGraph
from qpunet.simulation.decoding.matching.paths import INFINITE_DISTANCE, MAX_EDGE_WEIGHT
from qpunet.simulation.decoding.matching.shots import MAX_VERTEX_BASE
from qpunet.simulation.decoding.packed_rows import convert_to_words
from qpunet.support.errors import QpunetError
from tests.support.decoding import generate_memory, store_and_load


def create_matcher(graph):
    return Matcher(store_and_load(build_matching_tables(*graph)))


def test_deeper_tables_give_the_same_weights():
    graph, syndromes, _ = create_lattice_problem((12, 12, 12), (0.04,) * 3, 50, is_periodic=True)
    weights = [
        Matcher(build_matching_tables(*graph, level_count)).decode(*list_defects(syndromes))[1]
        for level_count in (8, 24)
    ]
    assert weights[0].min() > 0 and np.array_equal(*weights)


def create_graph(node_count, edges):
    """Each edge is (node, node, weight, observable mask)."""
    table = np.array(edges, np.int64).reshape(-1, 4)
    nodes, weights = table[:, :2].astype(np.int32), table[:, 2].astype(np.int32)
    return MatchingGraph(node_count, nodes, weights, table[:, 3:].astype(np.uint64))


def decode_shot(matcher, defects):
    predictions, weights = matcher.decode(np.array([0, len(defects)]), np.array(defects, np.int32))
    return int(predictions[0, 0]), int(weights[0])


def unpack_bits(words, bit_count):
    return np.unpackbits(words.view(np.uint8), axis=1, count=bit_count, bitorder="little")


def find_lightest_edge_sets(node_count, edges, observable_count):
    """Return the least weight of an edge set by [observable mask, syndrome mask]."""
    effects = np.arange(1 << node_count + observable_count)
    weights = np.where(effects == 0, 0, np.inf)
    for first, second, weight, observables in edges:
        effect = observables << node_count | 1 << first ^ (0 if second < 0 else 1 << second)
        weights = np.minimum(weights, weights[effects ^ effect] + weight)
    return weights.reshape(-1, 1 << node_count)


@pytest.mark.parametrize("observable_count", [3, 5])
def test_every_syndrome_gets_the_observables_of_a_lightest_edge_set(observable_count):
    node_count = 10
    for seed in range(60):
        random = np.random.default_rng(seed)
        edges = np.column_stack(
            [
                random.integers(low, high, 24)
                for low, high in [
                    (0, node_count),
                    (-(seed % 2), node_count),
                    (0, (3, 10, 200)[seed % 3]),
                    (0, 1 << observable_count),
                ]
            ]
        ).tolist()
        lightest = find_lightest_edge_sets(node_count, edges, observable_count)
        masks = np.flatnonzero(np.isfinite(lightest.min(axis=0)))
        matcher = create_matcher(create_graph(node_count, edges))

        predictions, weights = matcher.decode(
            *list_defects(unpack_bits(masks[:, None], node_count))
        )

        np.testing.assert_array_equal(weights, lightest.min(axis=0)[masks])
        np.testing.assert_array_equal(weights, lightest[predictions[:, 0], masks])
        assert matcher.fallback_count == 0


@pytest.mark.parametrize(("max_node_count", "seeds"), [(60, range(300)), (1500, range(300, 360))])
def test_random_graphs_agree_with_pymatching(max_node_count, seeds):
    results = [compare_with_pymatching(create_random_problem(s, max_node_count, 20)) for s in seeds]
    shot_count, wrong_count, _, fallback_count = np.sum(results, axis=0)
    assert wrong_count == 0
    assert fallback_count < 0.1 * shot_count


@pytest.mark.parametrize("noise", [0.002, 0.008, 0.03])
@pytest.mark.parametrize("generator", ["repetition_code:memory", "surface_code:rotated_memory_z"])
def test_memory_circuits_agree_with_pymatching(generator, noise):
    problem = create_circuit_problem(generate_memory(generator, 9, 9, noise), 1000)
    result = compare_with_pymatching(problem)
    assert (result.wrong_count, result.fallback_count) == (0, 0)
    assert result.tie_count < 0.1 * result.shot_count


@pytest.mark.parametrize("is_periodic", [False, True])
@pytest.mark.parametrize(("shape", "rate"), [((40, 40), 0.1), ((40, 40), 0.3), ((10, 10, 10), 0.1)])
def test_nested_blossoms_agree_with_pymatching(shape, rate, is_periodic):
    problem = create_lattice_problem(shape, [rate] * len(shape), 50, is_periodic=is_periodic)
    result = compare_with_pymatching(problem)
    assert (result.wrong_count, result.fallback_count) == (0, 0)


@pytest.mark.parametrize(("shape", "rate"), [((200, 200), 0.06), ((30, 30, 30), 0.04)])
def test_shots_with_thousands_of_defects_agree_with_pymatching(shape, rate):
    problem = create_lattice_problem(shape, [rate] * len(shape), 4, is_periodic=False)
    assert problem.syndromes.sum(axis=1).min() > 4096
    result = compare_with_pymatching(problem)
    assert (result.wrong_count, result.fallback_count) == (0, 0)


def test_defects_beyond_each_others_rows_agree_with_pymatching():
    problem = create_lattice_problem((20, 20, 20), [0.01] * 3, 1, is_periodic=False)
    syndromes = np.random.default_rng(0).random((60, problem.graph.node_count)) < 0.001
    result = compare_with_pymatching(problem._replace(syndromes=syndromes))
    assert (result.wrong_count, result.fallback_count) == (0, 0)


def test_neighbors_with_distant_indices_agree_with_pymatching():
    graph, syndromes, _ = problem = create_lattice_problem((40_000,), [0.2], 3, is_periodic=False)
    order = np.random.default_rng(0).permutation(graph.node_count)
    graph = graph._replace(edge_nodes=np.append(np.argsort(order), -1)[graph.edge_nodes])
    result = compare_with_pymatching(problem._replace(graph=graph, syndromes=syndromes[:, order]))
    assert result.wrong_count == 0
    assert result.fallback_count < result.shot_count


def test_one_observable_per_edge_gives_an_edge_set_with_the_syndrome_and_weight():
    graph, syndromes, _ = create_lattice_problem((16, 16), [0.12, 0.12], 200, is_periodic=False)
    edge_count = len(graph.edge_nodes)
    identity = np.eye(edge_count, edge_count + -edge_count % 64, dtype=bool)
    observables = np.packbits(identity, axis=1, bitorder="little").view(np.uint64)
    matcher = create_matcher(graph._replace(edge_observables=observables))

    predictions, weights = matcher.decode(*list_defects(syndromes))

    edge_sets = unpack_bits(predictions, edge_count).astype(int)
    incidence = (graph.edge_nodes[:, :, None] == np.arange(graph.node_count)).sum(axis=1)
    np.testing.assert_array_equal(edge_sets @ incidence % 2, syndromes)
    np.testing.assert_array_equal(edge_sets @ graph.edge_weights, weights)


@pytest.mark.parametrize("probability", [0.001, 0.05, 0.5])
def test_packed_syndromes_give_the_results_of_their_defect_lists(probability):
    graph, syndromes, _ = create_lattice_problem((15, 15), [probability] * 2, 50, is_periodic=False)
    words = convert_to_words(np.packbits(syndromes, axis=1, bitorder="little"), graph.node_count)
    matcher = create_matcher(graph)
    np.testing.assert_equal(
        matcher.decode_syndromes(words), matcher.decode(*list_defects(syndromes))
    )
    words[-1, -1] |= np.uint64(1 << 63)
    with pytest.raises(ValueError, match="shot 49"):
        matcher.decode_syndromes(words)


def test_result_does_not_depend_on_other_shots():
    graph, syndromes, _ = create_lattice_problem((12, 12), [0.15, 0.15], 300, is_periodic=True)
    graph = graph._replace(edge_weights=np.ones_like(graph.edge_weights))  # Most shots have ties.
    predictions, _ = create_matcher(graph).decode(*list_defects(syndromes))
    matcher = create_matcher(graph)
    for shot in np.argsort(syndromes.sum(axis=1)):
        assert decode_shot(matcher, np.flatnonzero(syndromes[shot]))[0] == predictions[shot, 0]


def test_vertex_numbers_wrap_around_without_changing_weights():
    graph, syndromes, _ = create_lattice_problem((12, 12), [0.15, 0.15], 40, is_periodic=True)
    matcher, shots = create_matcher(graph), list_defects(syndromes)
    _, expected_weights = matcher.decode(*shots)
    matcher._state.counters["vertex_base"] = MAX_VERTEX_BASE - len(shots[1]) // 2

    np.testing.assert_array_equal(matcher.decode(*shots)[1], expected_weights)
    assert matcher._state.counters["vertex_base"] < len(shots[1])


@pytest.mark.parametrize("hub", [0, 300, 599])
def test_vertex_with_hundreds_of_candidates_is_matched_exactly(hub):
    weights = np.random.default_rng(hub).integers(1, 50, 600)
    edges = [(hub, node, weights[node], 0) for node in range(600) if node != hub]
    matcher = create_matcher(create_graph(600, edges))
    assert decode_shot(matcher, range(600)) == (0, weights.sum() - weights[hub])
    assert matcher.fallback_count == 0


def test_shots_over_the_budget_fall_back_and_leave_later_shots_exact():
    problem = create_lattice_problem((1000, 3, 4), [0.5, 0.002, 0.002], 4, is_periodic=False)
    problem.syndromes[1::2] = np.isin(np.arange(problem.graph.node_count), [1, 2, 13, 50])
    result = compare_with_pymatching(problem)
    assert (result.wrong_count, result.fallback_count) == (0, 0)
    positive_graph = problem.graph._replace(edge_weights=32 * problem.graph.edge_weights + 1)
    result = compare_with_pymatching(problem._replace(graph=positive_graph))
    assert (result.wrong_count, result.fallback_count) == (0, 2)


@pytest.mark.parametrize("seed", range(20))
def test_contraction_keeps_the_minimum_weight_and_its_observables(seed):
    rng, node_count = np.random.default_rng(seed), 7
    edges = [
        (node, int(rng.integers(-1, node)), int(rng.integers(3)), int(rng.integers(8)))
        for node in [*range(node_count)] * 2
    ]
    expected = find_lightest_edge_sets(node_count, edges, 3)
    contracted = ContractedGraph(*create_graph(node_count, edges))
    for syndrome in range(1 << node_count):
        defects, flips = contracted.contract_defects(
            np.flatnonzero(syndrome >> np.arange(node_count) & 1)
        )
        mask, weight = (
            decode_shot(create_matcher(contracted.graph), defects) if len(defects) else (0, 0)
        )
        assert weight == expected[:, syndrome].min() == expected[mask ^ int(flips[0]), syndrome]


def test_distance_beyond_the_kernels_range_falls_back():
    edge_count = INFINITE_DISTANCE // MAX_EDGE_WEIGHT + 10
    edges = [(node, node + 1, MAX_EDGE_WEIGHT, node == 7) for node in range(edge_count)]
    matcher = create_matcher(create_graph(edge_count + 1, edges))
    assert decode_shot(matcher, [0, edge_count]) == (1, edge_count * MAX_EDGE_WEIGHT)
    assert decode_shot(matcher, [8, 8008]) == (0, 8000 * MAX_EDGE_WEIGHT)
    assert matcher.fallback_count == 1


def test_empty_inputs():
    matcher = create_matcher(create_graph(3, []))
    assert decode_shot(matcher, []) == (0, 0)
    predictions, weights = matcher.decode(np.zeros(1, np.int64), np.zeros(0, np.int32))
    assert (predictions.shape, weights.shape) == ((0, 1), (0,))


@pytest.mark.parametrize(
    ("defects", "message"),
    [
        ([0, 3], "shot 0 has no matching: the component of node 3 has an odd number of defects"),
        ([1, 2, 3], "component of node 1"),
        ([4], "component of node 4"),
        ([5], "shot 0 contains 5, expected 0 to 4"),
        ([-1], "shot 0 contains -1"),
        ([2, 1], "defect 1 after 2"),
        ([1, 1], "defect 1 after 1"),
        ([0] * 100_000, "defect 0 after 0"),
    ],
)
def test_invalid_shot_is_an_error_and_leaves_the_matcher_usable(defects, message):
    matcher = create_matcher(create_graph(5, [(0, -1, 3, 1), (1, 2, 4, 0), (2, 3, 5, 2)]))
    with pytest.raises(ValueError, match=message):
        decode_shot(matcher, defects)
    assert decode_shot(matcher, [0, 1, 3]) == (3, 12)


@pytest.mark.parametrize("offsets", [[], [0, 2], [1, 0], [-1, 1]])
def test_invalid_offsets_are_an_error(offsets):
    matcher = create_matcher(create_graph(1, [(0, -1, 1, 0)]))
    with pytest.raises(ValueError, match="defect_offsets"):
        matcher.decode(np.array(offsets, np.int64), np.zeros(1, np.int32))


@pytest.mark.parametrize(
    ("edge", "message"),
    [
        ((0, 2, 1, 0), "edge_nodes contains 2"),
        ((0, 1, -1, 0), "edge_weights contains -1"),
        ((0, 1, 4096, 0), "edge_weights contains 4096, expected 0 to 4095"),
    ],
)
def test_invalid_edge_is_an_error(edge, message):
    with pytest.raises(ValueError, match=message):
        build_matching_tables(*create_graph(2, [edge]))


def test_tables_of_another_version_are_an_error():
    tables = build_matching_tables(*create_graph(1, [(0, -1, 1, 0)]))
    with pytest.raises(QpunetError, match="version 99"):
        Matcher(tables | {"matching_version": np.array([99])})


def test_a_long_memory_far_above_threshold_is_decoded_within_the_work_budget():
    circuit = generate_memory("surface_code:rotated_memory_x", 5, 1200, 0.4)
    graph = create_circuit_problem(circuit, 1).graph
    matcher = create_matcher(graph)
    for syndrome in np.random.default_rng(0).random((20, graph.node_count)) < 0.5:
        decode_shot(matcher, np.flatnonzero(syndrome))
        assert matcher.fallback_count == 0
