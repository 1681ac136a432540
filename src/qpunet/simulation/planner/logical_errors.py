"""Sums over the likely logical errors of a model with hyperedges, which are no walks."""

import numpy as np

from qpunet.simulation.error_model.detector_model import ErrorModel
from qpunet.simulation.error_model.graphs import label_components
from qpunet.simulation.error_model.information_sets import Hypergraph, InformationSet
from qpunet.simulation.estimation.prediction import DEFAULT_WALKS, WalkModel
from qpunet.simulation.kernels.jit import leaf_kernel
from qpunet.simulation.planner.layers import mix_bits
from qpunet.support.arrays import Array

_MAX_DETECTOR_COUNT = 256
"""In a larger connected part of a model, the bases find too few of the logical errors."""
_BASIS_COUNT = 128
_MAX_FAULT_COUNT = 15
_MAX_ERROR_COUNT = 10_000


@leaf_kernel
def _multiply_weights(errors: Array, weights: Array, products: Array, gradient: Array) -> None:
    """Set each error's product of weights, and add the derivatives of their sum to `gradient`."""
    for index, faults in enumerate(errors):
        product, size = 1.0, 0
        while faults[size] >= 0:
            product *= weights[faults[size]]
            size += 1
        products[index] = product
        for fault in faults[: size if product else 0]:
            gradient[fault] += product / weights[fault]


def _find_errors(model: ErrorModel, weights: Array) -> tuple[Array, float]:
    """Return the likeliest distinct logical errors that `_BASIS_COUNT` random bases give.

    Also return the share of their sum that was found twice or more, which estimates the coverage.
    """
    graph, found = Hypergraph.from_targets(model.faults, model.detector_count), []
    for draws in np.random.PCG64(0).random_raw((_BASIS_COUNT, len(weights))):
        order = np.argsort(-weights / draws, kind="stable")
        found.append(InformationSet(graph, _MAX_FAULT_COUNT).add_faults(order))
    errors = np.concatenate(found)
    hashes = mix_bits(np.arange(len(weights) + 1)).take(errors).sum(axis=1)
    _, firsts, counts = np.unique(hashes, return_index=True, return_counts=True)
    errors, products = errors[firsts], np.empty(len(firsts))
    _multiply_weights(errors, weights, products, np.zeros(len(weights)))
    coverage = float(products[counts > 1].sum() / (products.sum() or 1))
    return errors[np.argsort(-products, kind="stable")[:_MAX_ERROR_COUNT]], coverage


class LogicalErrors:
    """The counterpart of `DetectorGraph`, with a class for each connected part of `model`.

    Args:
        weights: per fault. The listed errors are those that are likely under them.

    Attributes:
        coverage: about the share of the true sum that the listed errors have.
    """

    def __init__(self, model: ErrorModel, weights: Array) -> None:
        detectors = model.list_detectors()
        self.is_undetectable = (detectors.sizes == 0) & (model.faults.sizes > 0)
        firsts = np.append(detectors.elements, 0)[detectors.offsets[:-1]]
        labels = label_components(detectors, model.detector_count + 1)
        parts = np.where(detectors.sizes > 0, labels[firsts], -1)
        logical_parts = np.unique(parts[(model.faults.sizes > detectors.sizes) & (parts >= 0)])
        self.classes: list[Array] = []
        self.coverage = 0.0
        if (np.bincount(labels)[logical_parts] <= _MAX_DETECTOR_COUNT).all():
            for faults in (np.flatnonzero(parts == part) for part in logical_parts):
                errors, coverage = _find_errors(model.select(faults), weights[faults])
                self.coverage += coverage / len(logical_parts)
                self.classes.append(np.append(faults, -1).astype(np.int32)[errors])

    def count_errors(
        self, weights: Array, gradient: Array | None = None, walks: WalkModel = DEFAULT_WALKS
    ) -> float:
        """Like `DetectorGraph.count_errors`, without the factor for the distance."""
        error_count = 0.0
        for errors in self.classes:
            products, derivatives = np.empty(len(errors)), np.zeros(len(weights))
            _multiply_weights(errors, weights, products, derivatives)
            if total := products.sum():
                error_count += (class_count := walks.convert_sum(total, 0))
                if gradient is not None:
                    gradient += derivatives / total * (walks.exponent * class_count)
        return error_count
