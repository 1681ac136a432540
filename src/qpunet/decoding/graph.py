"""Reduces an error model to what a decoder must see: a check matrix, or a matching graph."""

import numpy as np
import scipy.sparse
from scipy.sparse.csgraph import connected_components

from qpunet.arrays import Array
from qpunet.decoding.error_model import ErrorModel
from qpunet.decoding.set_table import SetTable

WEIGHT_SCALE = 16
"""An edge's integer weight is `WEIGHT_SCALE * ln((1 - p) / p)`, rounded."""
MAX_WEIGHT = 64 * WEIGHT_SCALE


def remove_likely_faults(model: ErrorModel) -> tuple[ErrorModel, Array]:
    """Rewrite each mechanism with p > 1/2 as a certain flip and a mechanism with 1 - p.

    Returns:
        The new model, and for each target whether the certain flips toggle it. Like PyMatching,
        this predicts no component that flips observables only, however likely.
    """
    is_likely = model.probabilities > 0.5
    components = model.mechanisms.select(np.flatnonzero(is_likely)).elements
    flipped = model.components.select(components)
    is_detectable = flipped.sum_rows(flipped.elements < model.detector_count) > 0
    targets = flipped.elements[np.repeat(is_detectable, flipped.sizes)]
    counts = np.bincount(targets, minlength=model.detector_count + model.observable_count)
    probabilities = np.where(is_likely, 1 - model.probabilities, model.probabilities)
    return model._replace(probabilities=probabilities), (counts & 1).astype(np.uint8)


def build_matching_graph(model: ErrorModel) -> dict[str, Array]:
    """Return the graph of a model with no hyperedge and no probability above 1/2.

    Parallel edges merge as independent errors, and keep the observables of the likeliest.

    Returns:
        node_detectors: int32, ascending: the detector of each node.
        edge_nodes: int32, shape (edge_count, 2): a node, and a larger node or -1 for the boundary.
        edge_weights: int32, from 0 to `MAX_WEIGHT`.
        edge_observables: uint64, shape (edge_count, ceil(observable_count / 64)).
    """
    # Independent flips multiply their biases 1 - 2 p, so the negated logarithms add.
    with np.errstate(divide="ignore"):
        decays = model.sum_over_components(-np.log1p(-2 * model.probabilities))
    components, node_detectors, nodes = _prune_components(model, decays > 0)
    first_nodes = nodes.elements[nodes.offsets[:-1]]
    second_nodes = np.where(nodes.sizes == 2, nodes.elements[nodes.offsets[1:] - 1], -1)
    keys = first_nodes.astype(np.int64) * (len(node_detectors) + 1) + second_nodes
    order = np.lexsort((-decays[components], keys))
    starts = np.flatnonzero(np.diff(keys[order], prepend=-2))
    edge_decays = np.add.reduceat(decays[components][order], starts)
    weights = -WEIGHT_SCALE * np.log(np.tanh(edge_decays / 2))
    likeliest = order[starts]
    return {
        "node_detectors": node_detectors,
        "edge_nodes": np.column_stack((first_nodes, second_nodes))[likeliest],
        "edge_weights": np.minimum(np.rint(weights), MAX_WEIGHT).astype(np.int32),
        "edge_observables": pack_observables(model, components[likeliest]),
    }


def build_check_matrix(model: ErrorModel) -> dict[str, Array]:
    """Return the check matrix of a model whose mechanisms have one component each.

    Returns:
        node_detectors: int32, ascending: the detector of each row.
        column_offsets, column_nodes: a `SetTable` of each column's rows.
        column_probabilities: float64.
        column_observables: uint64, shape (column_count, ceil(observable_count / 64)).
    """
    probabilities = model.sum_over_components(model.probabilities)
    components, node_detectors, nodes = _prune_components(model, probabilities > 0)
    return {
        "node_detectors": node_detectors,
        "column_offsets": nodes.offsets,
        "column_nodes": nodes.elements,
        "column_probabilities": probabilities[components],
        "column_observables": pack_observables(model, components),
    }


def pack_observables(model: ErrorModel, components: Array) -> Array:
    """Return the observables of `components` as bit masks, uint64 of shape (count, words)."""
    targets = model.components.select(components)
    is_observable = targets.elements >= model.detector_count
    words, bits = np.divmod(targets.elements[is_observable] - model.detector_count, 64)
    masks = np.zeros((len(components), -(-model.observable_count // 64)), np.uint64)
    rows = targets.list_rows()[is_observable]
    np.bitwise_or.at(masks, (rows, words), np.uint64(1) << bits.astype(np.uint64))
    return masks


def _prune_components(model: ErrorModel, is_used: Array) -> tuple[Array, Array, SetTable]:
    """Keep the used components that are connected, through detectors, to an observable flip.

    Returns:
        Their indices, the detectors that they flip, and their sets as indices into those detectors.
    """
    components = np.flatnonzero(is_used & (model.count_detectors() > 0))
    targets = model.components.select(components)
    detectors = targets.keep_elements(targets.elements < model.detector_count)
    first_detectors = detectors.elements[detectors.offsets[:-1]]
    links = (np.repeat(first_detectors, detectors.sizes), detectors.elements)
    shape = (model.detector_count, model.detector_count)
    adjacency = scipy.sparse.coo_matrix((np.ones(len(links[0]), np.bool_), links), shape)
    _, labels = connected_components(adjacency, directed=False)
    is_kept = np.isin(labels, labels[first_detectors[targets.sizes > detectors.sizes]])
    kept = np.flatnonzero(is_kept[first_detectors])
    detectors = detectors.select(kept)
    node_indices = np.cumsum(is_kept, dtype=np.int32) - 1
    nodes = SetTable(detectors.offsets, node_indices[detectors.elements])
    return components[kept], np.flatnonzero(is_kept).astype(np.int32), nodes
