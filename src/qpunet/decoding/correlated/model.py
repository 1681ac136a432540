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
"""

from typing import Any, NamedTuple

import numpy as np
import scipy

from qpunet.arrays import Array
from qpunet.decoding.correlated.propagation import BELIEF_MARGIN, MAX_PRIOR, MIN_DROP
from qpunet.decoding.correlated.rows import MAX_WEIGHT
from qpunet.decoding.correlations import FaultEdges
from qpunet.decoding.graph import MAX_WEIGHT as MAX_GRAPH_WEIGHT
from qpunet.decoding.graph import WEIGHT_SCALE
from qpunet.error_model.graphs import label_nodes, list_edge_ends
from qpunet.kernels.set_table import SetTable

_MAX_UNITS_PER_NAT = 8
_CONFIDENCE = 0.6
"""The probability that a condition has occurred, if belief propagation says so."""
_MISS_RATE = 0.3
"""The share of joint faults whose condition it misses. See journal/correlated-matching.md."""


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


def build_weighted_model(faults: FaultEdges, is_herald: Array) -> dict[str, Array]:
    """Return the arrays of the module's docstring, with `node_detectors` and `target_flips`."""
    ends, observables, incidence, herald_incidence = _list_edges(faults, is_herald)
    is_heralded = np.diff(herald_incidence.indptr) > 0
    # As in `graph.remove_likely_faults`.
    is_certain = (faults.probabilities > 0.5) & ~is_heralded
    is_flipped = incidence.T @ is_certain.astype(np.int64) % 2 == 1
    is_flipped &= ends[:, 0] >= 0
    unheralded = np.minimum(faults.probabilities, 1 - faults.probabilities) * ~is_heralded
    # Independent flips multiply their biases 1 - 2 p, so the negated logarithms add.
    decays = -np.log1p(-np.minimum(2 * unheralded, 1 - 1e-15))
    products = incidence.T @ incidence.multiply(decays[:, None]).tocsr()
    products.data = -np.expm1(-products.data) / 2
    probabilities = products.diagonal()
    heralds = _Pairs.from_matrix(
        incidence.T @ herald_incidence.multiply(faults.probabilities[:, None])
    )
    herald_rates = herald_incidence.T @ faults.probabilities
    heralds = heralds._replace(probabilities=heralds.probabilities / herald_rates[heralds.causes])

    components = label_nodes(ends[ends[:, 1] >= 0].T, len(is_herald) + 1)
    edge_components = components[ends[:, 0]]  # An edge without a detector gets the last.
    is_matched = np.isin(components, edge_components[observables.any(axis=1)])
    is_matched[-1] = False
    joints = _select_joints(
        _Pairs.from_matrix(products), ends, components, is_matched, probabilities
    )
    is_propagated = np.isin(components, edge_components[joints.causes])
    has_graph = (is_matched | is_propagated)[ends[:, 0]]
    heralds = heralds.select(has_graph[heralds.edges] | (ends[heralds.edges, 0] < 0))
    groups = [is_matched & ~is_propagated, is_matched & is_propagated, is_propagated & ~is_matched]
    detectors = [*map(np.flatnonzero, groups), np.unique(heralds.causes)]
    node_detectors = np.concatenate(detectors).astype(np.int32)
    nodes = np.full(len(is_herald) + 1, -1, np.int32)
    nodes[node_detectors] = np.arange(len(node_detectors))
    kept = np.flatnonzero(has_graph)
    kept = kept[np.argsort(nodes[ends[kept, 0]], stable=True)]
    matched = kept[is_matched[ends[kept, 0]]]

    explained = np.bincount(joints.edges, joints.probabilities, len(ends))
    residuals = probabilities - (1 - _MISS_RATE) * np.minimum(explained, probabilities)
    scale = _choose_scale(residuals[kept])
    weights = _compute_weights(residuals, scale, MAX_WEIGHT)
    priors = _compute_weights(probabilities, scale, MAX_PRIOR)
    conditionals = _CONFIDENCE * joints.probabilities / probabilities[joints.causes]
    floors = _compute_weights(conditionals + residuals[joints.edges], scale, MAX_WEIGHT)
    joint_weights = floors + priors[joints.causes] - BELIEF_MARGIN
    is_useful = (floors < weights[joints.edges] - MIN_DROP) & (joint_weights < MAX_PRIOR)
    is_inverted = _compute_log_odds(heralds.probabilities) * scale < -0.5
    announced = np.where(is_inverted, 1 - heralds.probabilities, heralds.probabilities)
    announced += probabilities[heralds.edges] * (1 - 2 * announced)

    ranks = np.full(len(ends), -1)
    ranks[kept] = np.arange(len(kept))
    joint_table, joint_weights = _group_entries(
        len(matched), ranks[joints.edges] | is_useful - 1, ranks[joints.causes], joint_weights
    )
    herald_table, herald_weights = _group_entries(
        len(kept),
        ranks[heralds.edges],
        nodes[heralds.causes],
        _compute_weights(announced, scale, MAX_PRIOR),
    )
    inverted = heralds.select(is_inverted)
    entries, bits = _list_targets(
        nodes[ends[inverted.edges]], observables[inverted.edges], 64 * -(-len(node_detectors) // 64)
    )
    flips, _ = _group_entries(len(node_detectors), nodes[inverted.causes[entries]], bits, bits)
    target_count = len(is_herald) + faults.edges.observable_count
    certain = _list_targets(ends[is_flipped], observables[is_flipped], len(is_herald))[1]
    return {
        "node_detectors": node_detectors,
        "target_flips": (np.bincount(certain, minlength=target_count) & 1).astype(np.uint8),
        "node_ranges": np.cumsum([*map(len, detectors[:3])]),
        "edge_nodes": nodes[ends[kept]],
        "edge_weights": weights[matched].astype(np.uint8),
        "edge_observables": observables[matched],
        "edge_priors": priors[kept].astype(np.int8),
        "joint_offsets": joint_table.offsets,
        "joint_conditions": joint_table.elements,
        "joint_weights": joint_weights,
        "herald_offsets": herald_table.offsets,
        "herald_nodes": herald_table.elements,
        "herald_weights": herald_weights,
        "flip_offsets": flips.offsets,
        "flip_bits": flips.elements,
    }


def _list_edges(faults: FaultEdges, is_herald: Array) -> tuple[Array, Array, Any, Any]:
    """Return the distinct edges' detectors (or -1) and observables, and two CSR matrices.

    They mark the edges and the heralds of each fault. What a herald flips without any other
    detector is an edge with two ends of -1.
    """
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


def _select_joints(
    pairs: _Pairs, ends: Array, components: Array, is_matched: Array, probabilities: Array
) -> _Pairs:
    """Return the pairs in which the cause makes a matched edge likelier.

    A component is its own cause only if most of its joint probability is, as where twists join the
    bases. Otherwise propagating it would double the time for little evidence.
    """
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


def _group_entries(
    row_count: int, rows: Array, elements: Array, weights: Array
) -> tuple[SetTable, Array]:
    """Return the table of the entries whose row is not -1, and their int8 weights in its order."""
    order = np.argsort(rows, stable=True)[np.count_nonzero(rows < 0) :]
    table = SetTable.from_sizes(np.bincount(rows[order], minlength=row_count), elements[order])
    return table, weights[order].astype(np.int8)


def _list_targets(ends: Array, observables: Array, first_observable: int) -> tuple[Array, Array]:
    """Return the edge and the number of each end and each observable of some edges."""
    edges, indices = np.nonzero(
        np.unpackbits(observables.view(np.uint8), axis=1, bitorder="little")
    )
    return (
        np.append(np.nonzero(ends >= 0)[0], edges),
        np.append(ends[ends >= 0], first_observable + indices),
    )
