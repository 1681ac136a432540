"""Reduces an error model to what a decoder must see: a check matrix, or a matching graph."""

import numpy as np

from qpunet.simulation.error_model.detector_model import ErrorModel
from qpunet.simulation.error_model.graphs import label_components
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.kernels.sorting import argsort_with_ties
from qpunet.support.arrays import Array

WEIGHT_SCALE = 16
"""An edge's integer weight is `WEIGHT_SCALE * ln((1 - p) / p)`, rounded."""
MAX_WEIGHT = 64 * WEIGHT_SCALE


def remove_likely_faults(model: ErrorModel) -> tuple[ErrorModel, Array]:
    """Rewrite each fault with p > 1/2 as a certain flip and a fault with 1 - p.

    Faults without a detector are dropped: like PyMatching, no decoder predicts them.

    Returns:
        The new model, and for each target whether the certain flips toggle it.
    """
    is_detectable = model.faults.elements[model.faults.offsets[:-1]] < model.detector_count
    is_likely = model.probabilities > 0.5
    targets = model.faults.select(np.flatnonzero(is_likely & is_detectable)).elements
    counts = np.bincount(targets, minlength=model.detector_count + model.observable_count)
    probabilities = np.where(is_likely, 1 - model.probabilities, model.probabilities)
    kept = np.flatnonzero(is_detectable & (probabilities > 0))
    return model._replace(probabilities=probabilities).select(kept), (counts & 1).astype(np.uint8)


def build_matching_graph(model: ErrorModel) -> dict[str, Array]:
    """Return the graph of a model without hyperedges, after `remove_likely_faults`.

    Parallel edges merge as independent errors, and keep the observables of the likeliest.

    Returns:
        node_detectors: int32, ascending: the detector of each node.
        edge_nodes: int32, shape (edge_count, 2): a node, and a larger node or -1 for the boundary.
        edge_weights: int32, from 0 to `MAX_WEIGHT`.
        edge_observables: uint64, shape (edge_count, ceil(observable_count / 64)).
    """
    model, node_detectors, nodes = _prune_faults(model)
    # Independent flips multiply their biases 1 - 2 p, so the negated logarithms add.
    with np.errstate(divide="ignore"):
        decays = -np.log1p(-2 * model.probabilities)
    first_nodes = nodes.elements[nodes.offsets[:-1]]
    second_nodes = np.where(nodes.sizes == 2, nodes.elements[nodes.offsets[1:] - 1], -1)
    keys = first_nodes.astype(np.int64) * (len(node_detectors) + 1) + second_nodes
    order = argsort_with_ties(keys, -model.probabilities)
    starts = np.flatnonzero(np.diff(keys[order], prepend=-2))
    edge_decays = np.add.reduceat(decays[order], starts)
    weights = -WEIGHT_SCALE * np.log(np.tanh(edge_decays / 2))
    likeliest = order[starts]
    return {
        "node_detectors": node_detectors,
        "edge_nodes": np.column_stack((first_nodes, second_nodes))[likeliest],
        "edge_weights": np.minimum(np.rint(weights), MAX_WEIGHT).astype(np.int32),
        "edge_observables": model.pack_observables()[likeliest],
    }


def build_check_matrix(model: ErrorModel) -> dict[str, Array]:
    """Return the check matrix of a model, after `remove_likely_faults`.

    Returns:
        node_detectors: int32, ascending: the detector of each row.
        column_offsets, column_nodes: a `SetTable` of each column's rows.
        column_probabilities: float64.
        column_observables: uint64, shape (column_count, ceil(observable_count / 64)).
    """
    model, node_detectors, nodes = _prune_faults(model)
    return {
        "node_detectors": node_detectors,
        "column_offsets": nodes.offsets,
        "column_nodes": nodes.elements,
        "column_probabilities": model.probabilities,
        "column_observables": model.pack_observables(),
    }


def keep_connected_faults(model: ErrorModel) -> tuple[ErrorModel, Array]:
    """Return the faults that are joined to an observable, and the mask of their detectors."""
    labels = label_components(model.faults, model.detector_count + model.observable_count)
    is_kept = np.isin(labels[: model.detector_count], labels[model.detector_count :])
    first_detectors = model.faults.elements[model.faults.offsets[:-1]]
    return model.select(np.flatnonzero(is_kept[first_detectors])), is_kept


def _prune_faults(model: ErrorModel) -> tuple[ErrorModel, Array, SetTable]:
    """Keep the faults that are connected, through shared detectors, to an observable flip.

    Returns:
        Their model, the detectors that they flip, and each one's indices into those detectors.
    """
    model, is_kept = keep_connected_faults(model)
    detectors = model.list_detectors()
    node_indices = np.cumsum(is_kept, dtype=np.int32) - 1
    nodes = SetTable(detectors.offsets, node_indices[detectors.elements])
    return model, np.flatnonzero(is_kept).astype(np.int32), nodes
