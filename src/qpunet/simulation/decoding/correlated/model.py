"""The model of `matching-correlated`: a graph, and the evidence that lowers its edges' weights.

Nodes are in four ranges: only matched, matched and propagated, only propagated, and heralds. A
*matched* node is connected to an observable. A *propagated* node is in a component whose edges,
the *conditions*, share faults with matched edges. Weights are integer multiples of one unit.

    node_ranges: the first propagated node, the end of the matched ones and the first herald.
    edge_nodes: int32, shape (edge_count, 2), ascending: a node, and a larger one or -1.
    edge_weights: uint8, by matched edge: its weight in a shot that has no evidence for it.
    edge_observables: uint64, shape (matched edge count, ceil(observable_count / 64)).
    edge_priors: int8: the weight with which belief propagation starts.
    joint_offsets, joint_conditions: a `SetTable` of each matched edge's conditions.
    joint_weights: int8, by entry of that table: the edge's weight if the condition's belief is 0.
    herald_offsets, herald_nodes: a `SetTable` of the heralds that announce each edge.
    herald_weights: int8, by entry of that table: the edge's weight if the herald fires.
    flip_offsets, flip_bits: a `SetTable` of what each node more likely flips than not, if it is a
        herald that fires. The bits are those of a syndrome, followed by those of a prediction.

A model with a small and short code also has the arrays of `ensemble.search`.
"""

from typing import Any, NamedTuple

import numpy as np
import scipy

from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.decoding.correlated.propagation import BELIEF_MARGIN, MAX_PRIOR, MIN_DROP
from qpunet.simulation.decoding.correlated.rows import MAX_WEIGHT
from qpunet.simulation.decoding.correlations import FaultEdges, list_fault_edges
from qpunet.simulation.decoding.detector_selection import find_cancelling_detectors
from qpunet.simulation.decoding.ensemble.sectors import build_search_arrays, project_faults
from qpunet.simulation.decoding.graph import MAX_WEIGHT as MAX_GRAPH_WEIGHT
from qpunet.simulation.decoding.graph import WEIGHT_SCALE, remove_likely_faults
from qpunet.simulation.decoding.heralded_faults import scale_exclusive_faults
from qpunet.simulation.error_model.detector_model import build_error_model
from qpunet.simulation.error_model.graphs import find_logical_graphs, label_nodes, list_edge_ends
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array

_MAX_UNITS_PER_NAT = 8
_CONFIDENCE = 0.6
"""The probability that a condition has occurred, if belief propagation says so."""
_MISS_RATE = 0.3
"""The share of joint faults whose condition it misses. See journal/correlated-matching.md."""
_MAX_DROP_NATS = 5
"""One condition lowers several edges, although only one of them can share its fault. Without a
bound, two of them could cost less than one other edge at low noise, and shorten the code."""
_MAX_SEARCHED_FAULT_COUNT, _MAX_SEARCHED_DISTANCE = 1 << 17, 8
"""Shots with two or three faults decide the error rate of no larger component or longer code."""


class _Pairs(NamedTuple):
    """Faults that flip both an edge and a condition or herald, ascending by edge."""

    edges: Array
    causes: Array
    probabilities: Array

    @classmethod
    def from_matrix(cls, matrix: Any) -> "_Pairs":
        entries = matrix.tocsr().sorted_indices().tocoo()
        return cls(entries.row, entries.col, entries.data)

    def select(self, indices: Array) -> "_Pairs":
        return _Pairs(*(column[indices] for column in self))


class _Graph(NamedTuple):
    """The distinct edges of all components, and what the faults say about them.

    Attributes:
        ends: detectors, or -1. What a herald flips without any other detector has two ends of -1.
        probabilities: by edge, of the faults without a herald.
        joints: the probability of those faults that flip two edges.
        heralds: the probability of an edge, given that a herald has fired.
        is_flipped: by edge, whether the faults that are likelier than not toggle it.
    """

    ends: Array
    observables: Array
    probabilities: Array
    joints: _Pairs
    heralds: _Pairs
    is_flipped: Array


class _Layout(NamedTuple):
    """The model's numbers for the detectors and edges of a `_Graph`, with -1 for the unused."""

    node_detectors: Array
    node_ranges: Array
    detector_nodes: Array  # with a last entry of -1, for the boundary
    kept_edges: Array
    edge_indices: Array
    matched_edge_count: int


def build_weighted_model(
    circuit: Circuit, is_herald: Array, *, is_strict: bool
) -> dict[str, Array]:
    """Return the arrays of the module's docstring, with `node_detectors` and `target_flips`.

    Raises:
        HyperedgeError: as `list_fault_edges`.
    """
    faults = list_fault_edges(circuit, is_herald, is_strict=is_strict)
    graph = _build_graph(faults, is_herald)
    ends, observables = graph.ends, graph.observables
    # An edge without a detector gets the last component.
    components = label_nodes(ends[ends[:, 1] >= 0].T, len(is_herald) + 1)
    is_matched = np.isin(components, components[ends[observables.any(axis=1), 0]])
    is_matched[-1] = False
    joints = _select_joints(graph, components, is_matched)
    # As conditions, these would lower the edges' weights in the very shots without their errors.
    joints = joints.select(~find_cancelling_detectors(circuit)[ends[joints.causes, 0]])
    is_propagated = np.isin(components, components[ends[joints.causes, 0]])
    is_used = (is_matched | is_propagated)[ends[:, 0]] | (ends[:, 0] < 0)
    graph = graph._replace(
        joints=joints, heralds=graph.heralds.select(is_used[graph.heralds.edges])
    )
    layout = _number_nodes(graph, is_matched, is_propagated)
    flipped = np.flatnonzero(graph.is_flipped)
    _, certain = _list_targets(ends[flipped], observables[flipped], len(is_herald))
    flips = np.bincount(certain, minlength=len(is_herald) + len(circuit.observables))
    arrays = {
        "node_detectors": layout.node_detectors,
        "target_flips": (flips & 1).astype(np.uint8),
        "node_ranges": layout.node_ranges,
        "edge_nodes": layout.detector_nodes[ends[layout.kept_edges]],
        "edge_observables": observables[layout.kept_edges[: layout.matched_edge_count]],
        **_build_weights(graph, layout),
    }
    labels = components[list_edge_ends(faults.edges.list_detectors())[0] - 1]
    fault_counts = np.bincount(labels[faults.faults.elements], minlength=len(components))
    is_small = fault_counts[components[ends[:, 0]]] <= _MAX_SEARCHED_FAULT_COUNT
    if _has_short_code(ends[is_small], observables[is_small]):
        arrays |= _build_searched_faults(circuit, is_herald, arrays)
    return arrays


def _build_graph(faults: FaultEdges, is_herald: Array) -> _Graph:
    ends, observables, incidence, herald_incidence = list_distinct_edges(faults, is_herald)
    is_heralded = np.diff(herald_incidence.indptr) > 0
    # As in `graph.remove_likely_faults`.
    is_certain = (faults.probabilities > 0.5) & ~is_heralded
    is_flipped = (incidence.T @ is_certain % 2 == 1) & (ends[:, 0] >= 0)
    unheralded = np.minimum(faults.probabilities, 1 - faults.probabilities) * ~is_heralded
    # Independent flips multiply their biases 1 - 2 p, so the negated logarithms add.
    decays = -np.log1p(-np.minimum(2 * unheralded, 1 - 1e-15))
    products = incidence.T @ incidence.multiply(decays[:, None]).tocsr()
    products.data = -np.expm1(-products.data) / 2
    # The faults of one herald exclude each other.
    cases = herald_incidence.multiply(faults.probabilities[:, None])
    edges, heralds, sums = _Pairs.from_matrix(incidence.T @ cases)
    conditionals = _Pairs(
        edges, heralds, sums / (herald_incidence.T @ faults.probabilities)[heralds]
    )
    joints = _Pairs.from_matrix(products)
    return _Graph(ends, observables, products.diagonal(), joints, conditionals, is_flipped)


def _number_nodes(graph: _Graph, is_matched: Array, is_propagated: Array) -> _Layout:
    groups = [is_matched & ~is_propagated, is_matched & is_propagated, is_propagated & ~is_matched]
    detectors = [*map(np.flatnonzero, groups), np.unique(graph.heralds.causes)]
    node_detectors = np.concatenate(detectors).astype(np.int32)
    nodes, indices = np.full(len(is_matched), -1, np.int32), np.full(len(graph.ends), -1)
    nodes[node_detectors] = np.arange(len(node_detectors))
    first_nodes = nodes[graph.ends[:, 0]]
    kept = np.argsort(first_nodes, stable=True)[np.count_nonzero(first_nodes < 0) :]
    indices[kept] = np.arange(len(kept))
    ranges = np.cumsum([*map(len, detectors[:3])])
    matched_count = int(is_matched[graph.ends[:, 0]].sum())
    return _Layout(node_detectors, ranges, nodes, kept, indices, matched_count)


def _build_weights(graph: _Graph, layout: _Layout) -> dict[str, Array]:
    """Return `edge_weights`, `edge_priors`, and the tables of conditions and heralds."""
    joints, probabilities, indices = graph.joints, graph.probabilities, layout.edge_indices
    explained = np.bincount(joints.edges, joints.probabilities, len(probabilities))
    residuals = probabilities - (1 - _MISS_RATE) * np.minimum(explained, probabilities)
    scale = _choose_scale(residuals[layout.kept_edges])
    weights = _compute_weights(residuals, scale, MAX_WEIGHT)
    priors = _compute_weights(probabilities, scale, MAX_PRIOR)
    conditionals = _CONFIDENCE * joints.probabilities / probabilities[joints.causes]
    floors = _compute_weights(conditionals + residuals[joints.edges], scale, MAX_WEIGHT)
    floors = np.maximum(floors, weights[joints.edges] - round(_MAX_DROP_NATS * scale))
    joint_weights = floors + priors[joints.causes] - BELIEF_MARGIN
    is_useful = (floors < weights[joints.edges] - MIN_DROP) & (joint_weights < MAX_PRIOR)
    rows = np.where(is_useful, indices[joints.edges], -1)
    table, order = _group_entries(layout.matched_edge_count, rows, indices[joints.causes])
    return {
        "edge_weights": weights[layout.kept_edges[: layout.matched_edge_count]].astype(np.uint8),
        "edge_priors": priors[layout.kept_edges].astype(np.int8),
        "joint_offsets": table.offsets,
        "joint_conditions": table.elements,
        "joint_weights": joint_weights[order].astype(np.int8),
        **_build_herald_tables(graph, layout, scale),
    }


def _build_herald_tables(graph: _Graph, layout: _Layout, scale: float) -> dict[str, Array]:
    (edges, heralds, conditionals), nodes = graph.heralds, layout.detector_nodes
    is_inverted = _compute_log_odds(conditionals) * scale < -0.5
    announced = np.where(is_inverted, 1 - conditionals, conditionals)
    announced += graph.probabilities[edges] * (1 - 2 * announced)
    table, order = _group_entries(
        len(layout.kept_edges), layout.edge_indices[edges], nodes[heralds]
    )
    inverted, node_count = graph.heralds.select(is_inverted), len(layout.node_detectors)
    entries, bits = _list_targets(
        nodes[graph.ends[inverted.edges]],
        graph.observables[inverted.edges],
        -(-node_count // 64) * 64,
    )
    flips, _ = _group_entries(node_count, nodes[inverted.causes[entries]], bits)
    return {
        "herald_offsets": table.offsets,
        "herald_nodes": table.elements,
        "herald_weights": _compute_weights(announced[order], scale, MAX_PRIOR).astype(np.int8),
        "flip_offsets": flips.offsets,
        "flip_bits": flips.elements,
    }


def _has_short_code(ends: Array, observables: Array) -> bool:
    logical_graphs = find_logical_graphs(ends.T + 1, observables).values()
    distances = filter(None, (part.measure_distance(part.cut_nodes) for part in logical_graphs))
    return any(distance <= _MAX_SEARCHED_DISTANCE for distance in distances)


def _build_searched_faults(
    circuit: Circuit, is_herald: Array, arrays: dict[str, Array]
) -> dict[str, Array]:
    """Return the arrays of `ensemble.search`, unless its faults assume other certain flips."""
    whole = build_error_model(circuit, should_decompose=False)
    faults, flips = remove_likely_faults(scale_exclusive_faults(circuit, whole, is_herald))
    is_kept = np.arange(len(flips)) >= faults.detector_count
    is_kept[arrays["node_detectors"]] = True
    faults, _ = project_faults(faults, is_kept, faults.probabilities)
    if (flips != arrays["target_flips"]).any():
        return {}
    return build_search_arrays(faults, arrays["node_detectors"], _MAX_SEARCHED_FAULT_COUNT)


def list_distinct_edges(faults: FaultEdges, is_herald: Array) -> tuple[Array, Array, Any, Any]:
    """Return `ends` and `observables`, and CSR matrices of each fault's edges and heralds."""
    ends, observables = (
        list_edge_ends(faults.edges.list_detectors()).T - 1,
        faults.edges.pack_observables(),
    )
    herald_edges = np.flatnonzero(np.append(is_herald, False)[ends[:, 0]])
    heralds, ends[herald_edges] = ends[herald_edges, 0], -1
    keys = np.column_stack((ends, observables.view(np.int64)))
    order = np.lexsort(keys.T[::-1])
    order = order[(ends[order, 0] >= 0) | observables[order].any(axis=1)]
    is_first = np.diff(keys[order], axis=0, prepend=-2).any(axis=1)
    incidence = faults.faults.to_matrix(len(ends)).astype(np.float64)

    def merge_columns(sources: Array, targets: Array, count: int) -> Any:
        entries = (np.ones(len(sources)), (sources, targets))
        merged = incidence @ scipy.sparse.csr_matrix(entries, (len(ends), count))
        merged.data %= 2
        merged.eliminate_zeros()
        return merged

    return (
        ends[order[is_first]],
        observables[order[is_first]],
        merge_columns(order, np.cumsum(is_first) - 1, int(is_first.sum())),
        merge_columns(herald_edges, heralds, len(is_herald)),
    )


def _select_joints(graph: _Graph, components: Array, is_matched: Array) -> _Pairs:
    """Return the pairs in which the cause makes a matched edge likelier.

    A component is its own cause only if most of its joint probability is, as where twists join the
    bases. Otherwise propagating it would double the time for little evidence.
    """
    ends, probabilities, pairs = graph.ends, graph.probabilities, graph.joints
    edges, causes = pairs.edges, pairs.causes
    own, other = components[ends[edges, 0]], components[ends[causes, 0]]
    is_kept = is_matched[ends[edges, 0]] & (ends[causes, 0] >= 0) & (edges != causes)
    # Belief propagation knows only the first of a node's edges to the boundary.
    is_kept &= (np.diff(ends, axis=0, prepend=-2).any(axis=1) | (ends[:, 1] >= 0))[causes]
    is_kept &= _CONFIDENCE * pairs.probabilities > probabilities[edges] * probabilities[causes]
    # Two boundary edges would make each other so cheap that a short code fails on single faults.
    is_kept &= (own != other) | (ends[edges, 1] >= 0) | (ends[causes, 1] >= 0)
    signs = np.where(own == other, 1, -1) * is_kept
    is_self_correlated = np.bincount(own, signs * pairs.probabilities, len(components)) > 0
    return pairs.select(is_kept & ((own != other) | is_self_correlated[own]))


def _compute_log_odds(probabilities: Array) -> Array:
    """Return `ln((1 - p) / p)`, at most the largest weight of `matching`."""
    clipped = np.clip(probabilities, 1e-300, 1 - 1e-15)
    log_odds: Array = np.log((1 - clipped) / clipped)
    return np.minimum(log_odds, MAX_GRAPH_WEIGHT / WEIGHT_SCALE)


def _compute_weights(probabilities: Array, scale: float, max_weight: int) -> Array:
    """No weight is 0, so that a search in a cluster of erased edges stays local."""
    weights: Array = np.rint(scale * _compute_log_odds(probabilities))
    return np.clip(weights, 1, max_weight).astype(np.int32)


def _choose_scale(probabilities: Array) -> float:
    """Return the units in a nat, so that every weight fits, and most joint weights."""
    log_odds = np.sort(np.append(_compute_log_odds(probabilities[probabilities > 0]), 1))
    limits = MAX_WEIGHT / log_odds[-1], MAX_PRIOR / (log_odds[len(log_odds) * 9 // 10] + 5)
    return float(np.floor(4 * min(_MAX_UNITS_PER_NAT, *limits)) / 4)


def _group_entries(row_count: int, rows: Array, elements: Array) -> tuple[SetTable, Array]:
    """Return the table of the entries whose row is not -1, and their indices in its order."""
    order = np.argsort(rows, stable=True)[np.count_nonzero(rows < 0) :]
    sizes = np.bincount(rows[order], minlength=row_count)
    return SetTable.from_sizes(sizes, elements[order]), order


def _list_targets(ends: Array, observables: Array, first_observable: int) -> tuple[Array, Array]:
    """Return the edge and the number of each end and each observable of some edges."""
    edges, indices = np.nonzero(
        np.unpackbits(observables.view(np.uint8), axis=1, bitorder="little")
    )
    return (
        np.append(np.nonzero(ends >= 0)[0], edges),
        np.append(ends[ends >= 0], first_observable + indices),
    )
