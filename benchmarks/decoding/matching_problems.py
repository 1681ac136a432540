"""Matching graphs with sampled shots, and the comparison of the matcher with PyMatching."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import scipy.sparse
import stim

from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding.matching import Matcher, build_matching_tables
from qpunet.simulation.decoding.matching.fallback import build_pymatching
from qpunet.simulation.decoding.models import build_decoder_model
from qpunet.support.arrays import Array

CUT_OBSERVABLES = np.uint64(0x5555_5555_5555_5555)
"""In generated graphs, these observables are cuts: every perfect matching flips them alike."""


class MatchingGraph(NamedTuple):
    """The arguments of `build_matching_tables`."""

    node_count: int
    edge_nodes: Array
    edge_weights: Array
    edge_observables: Array


class Problem(NamedTuple):
    graph: MatchingGraph
    syndromes: Array  # bool, shape (shot_count, node_count)
    cut_observables: np.uint64 = CUT_OBSERVABLES


class Comparison(NamedTuple):
    """Counts of shots."""

    shot_count: int
    wrong_count: int  # the weight or a cut observable differs
    tie_count: int  # only another observable differs
    fallback_count: int


def list_defects(syndromes: Array) -> tuple[Array, Array]:
    """Return the arguments of `Matcher.decode`."""
    offsets = np.append(0, np.cumsum(np.count_nonzero(syndromes, axis=1)))
    return offsets, np.nonzero(syndromes)[1].astype(np.int32)


def compare_with_pymatching(problem: Problem) -> Comparison:
    matcher = Matcher(build_matching_tables(*problem.graph))
    predictions, weights = matcher.decode(*list_defects(problem.syndromes))
    flips, expected_weights = build_pymatching(*problem.graph).decode_batch(
        problem.syndromes, return_weights=True, bit_packed_predictions=True
    )
    differences = predictions ^ flips.view(np.uint64)
    is_wrong = (weights != expected_weights) | (differences & problem.cut_observables).any(axis=1)
    is_tie = differences.any(axis=1) & ~is_wrong
    return Comparison(len(weights), int(is_wrong.sum()), int(is_tie.sum()), matcher.fallback_count)


def _create_observables(random: Any, node_count: int, edge_nodes: Array, count: int) -> Array:
    def draw_masks(size: int) -> Array:
        bits = np.pad(random.random((size, count)) < 0.05, ((0, 0), (0, -count % 64)))
        return np.packbits(bits, axis=1, bitorder="little").view(np.uint64)

    cuts = np.bitwise_xor.reduce(draw_masks(node_count + 1)[edge_nodes], axis=1)
    return cuts & CUT_OBSERVABLES | draw_masks(len(edge_nodes)) & ~CUT_OBSERVABLES


def sample_syndromes(random: Any, graph: MatchingGraph, rates: Array, shot_count: int) -> Array:
    """Flip each edge independently at its rate."""
    edge_count = len(graph.edge_nodes)
    positions = (graph.edge_nodes.ravel() % (graph.node_count + 1), np.arange(2 * edge_count) // 2)
    incidence = scipy.sparse.csr_matrix(
        (np.ones(2 * edge_count, np.uint8), positions), (graph.node_count + 1, edge_count)
    )
    errors = random.random((edge_count, shot_count), np.float32) < rates[:, None]
    return np.ascontiguousarray((incidence[:-1] @ errors.view(np.uint8)).T & 1, bool)


def create_random_problem(seed: int, max_node_count: int, shot_count: int) -> Problem:
    """Draw the size, degree, locality, weight range, boundary, observables and noise from `seed`.

    The graph may have parallel edges, edges of weight 0 and components without a boundary.
    """
    random = np.random.default_rng(seed)
    node_count = int(random.integers(2, max_node_count + 1))
    sources = random.integers(0, node_count, int(node_count * random.choice([0.7, 1.5, 3, 6])))
    max_step = min(random.choice([3, 30, node_count]), node_count - 1)
    targets = (sources + random.integers(1, max_step + 1, len(sources))) % node_count
    targets[random.random(len(targets)) < random.choice([0, 0.002, 0.05])] = -1
    edge_nodes = np.column_stack((sources, targets)).astype(np.int32)
    low, high = [(0, 2), (1, 1), (0, 20), (30, 130), (1, 4095)][random.integers(5)]
    weights = random.integers(low, high + 1, len(sources)).astype(np.int32)
    observables = _create_observables(random, node_count, edge_nodes, random.choice([2, 3, 9, 150]))
    graph = MatchingGraph(node_count, edge_nodes, weights, observables)
    rates = np.full(len(weights), random.choice([0.005, 0.03, 0.1, 0.5]))
    return Problem(graph, sample_syndromes(random, graph, rates, shot_count))


def create_lattice_problem(
    shape: Sequence[int], rates: Sequence[float], shot_count: int, *, is_periodic: bool
) -> Problem:
    """Return a torus, or a box with boundaries on its last axis, with one error rate per axis."""
    random = np.random.default_rng(0)
    nodes = np.arange(np.prod(shape), dtype=np.int32).reshape(shape)
    axis_edges = []
    for axis in range(len(shape)):
        layers = np.moveaxis(nodes, axis, 0)
        if is_periodic:
            layers = np.concatenate((layers, layers[:1]))
        elif axis == len(shape) - 1:
            boundary = np.full_like(layers[:1], -1)
            layers = np.concatenate((boundary, layers, boundary))
        axis_edges.append(np.column_stack((layers[:-1].ravel(), layers[1:].ravel())))
    edge_nodes = np.concatenate(axis_edges)
    edge_rates = np.repeat(rates, [len(edges) for edges in axis_edges])
    scales = random.normal(16, 0.3, len(edge_rates))
    weights = np.rint(scales * np.log(1 / edge_rates - 1)).astype(np.int32)
    observables = _create_observables(random, nodes.size, edge_nodes, 2)
    graph = MatchingGraph(nodes.size, edge_nodes, weights, observables)
    return Problem(graph, sample_syndromes(random, graph, edge_rates, shot_count))


def create_circuit_problem(circuit_text: str, shot_count: int, seed: int = 0) -> Problem:
    """Return the pruned graph of a circuit, with shots that Stim samples."""
    model = build_decoder_model("pymatching", parse_circuit(circuit_text))
    detectors = model["node_detectors"]
    graph = MatchingGraph(len(detectors), *(model[name] for name in MatchingGraph._fields[1:]))
    events = stim.Circuit(circuit_text).compile_detector_sampler(seed=seed).sample(shot_count)
    return Problem(graph, np.ascontiguousarray(events[:, detectors]), np.uint64(0))
