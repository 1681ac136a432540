"""Sums over the likely logical errors of a model with hyperedges, which are no walks.

A logical error is a set of faults that flips an observable and no detector. Information-set
decoding lists them: pick a basis of likely faults, and express every other fault in it.
"""

import numpy as np
from scipy.sparse import csgraph, csr_array

from qpunet.arrays import Array
from qpunet.error_model.detector_model import ErrorModel
from qpunet.estimation.prediction import convert_walk_sum
from qpunet.estimation.prediction_walks import EXPONENT
from qpunet.kernels.jit import inline_kernel, leaf_kernel
from qpunet.kernels.set_table import SetTable
from qpunet.kernels.simd import count_trailing_zeros
from qpunet.planner.layers import mix_bits, number_distinct

_MAX_DETECTOR_COUNT = 256
"""In a larger connected part of a model, the bases find too few of the logical errors."""
_BASIS_COUNT = 128
_MAX_FAULT_COUNT = 16
_MAX_ERROR_COUNT = 10_000


@inline_kernel
def _find_free_slot(total: Array, is_used: Array) -> int:
    for word in range(len(total) - 1):
        if total[word] & ~is_used[word]:
            return 64 * word + int(count_trailing_zeros(total[word] & ~is_used[word]))
    return -1


@leaf_kernel
def _list_errors(
    detectors: SetTable, observables: Array, order: Array, rows: Array, basis: Array, errors: Array
) -> int:
    """Write the logical errors of one basis to `errors`, padded with -1, and return their number.

    Args:
        order: the faults, from the first to enter the basis.
        rows: int64 bit rows. Row d starts as the unit vector d, and ends as the basis faults that
            sum to detector d, with their observables in its last word. Two rows of zeros follow.
    """
    is_used, total, error_count = rows[-2], rows[-1], 0
    for fault in order:
        total[:] = 0
        total[-1] = observables[fault]
        for index in range(detectors.offsets[fault], detectors.offsets[fault + 1]):
            for word in range(len(total)):
                total[word] ^= rows[detectors.elements[index], word]
        slot = _find_free_slot(total, is_used)
        if slot >= 0:
            basis[slot], bit = fault, 1 << (slot & 63)
            is_used[slot >> 6] |= bit
            total[slot >> 6] ^= bit
            for detector in range(len(basis)):
                if rows[detector, slot >> 6] & bit:
                    for word in range(len(total)):
                        rows[detector, word] ^= total[word]
        elif total[-1]:
            errors[error_count, :] = -1
            errors[error_count, 0], size = fault, 1
            for word in range(len(total) - 1):
                while total[word] and size < _MAX_FAULT_COUNT:
                    errors[error_count, size] = basis[64 * word + count_trailing_zeros(total[word])]
                    total[word] &= total[word] - 1
                    size += 1
            error_count += size < _MAX_FAULT_COUNT
    return error_count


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
    offsets, elements = model.list_detectors()
    detectors = SetTable(offsets, number_distinct(elements))
    observables = np.bitwise_xor.reduce(model.pack_observables(), axis=1).view(np.int64)
    slots = np.arange(detectors.elements.max() + 1)
    units = np.zeros((len(slots) + 2, len(slots) // 64 + 2), np.int64)
    units[slots, slots // 64] = 1 << slots % 64
    buffer, found = np.empty((len(weights), _MAX_FAULT_COUNT), np.int32), []
    for draws in np.random.PCG64(0).random_raw((_BASIS_COUNT, len(weights))):
        order = np.argsort(-weights / draws, kind="stable")
        count = _list_errors(detectors, observables, order, units.copy(), slots, buffer)
        found.append(buffer[:count].copy())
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
        links = (
            np.ones(len(detectors.elements)),
            (firsts[detectors.list_rows()], detectors.elements),
        )
        adjacency = csr_array(links, (model.detector_count + 1,) * 2)
        labels = csgraph.connected_components(adjacency, directed=False)[1]
        parts = np.where(detectors.sizes > 0, labels[firsts], -1)
        logical_parts = np.unique(parts[(model.faults.sizes > detectors.sizes) & (parts >= 0)])
        self.classes: list[Array] = []
        self.coverage = 0.0
        if (np.bincount(labels)[logical_parts] <= _MAX_DETECTOR_COUNT).all():
            for faults in (np.flatnonzero(parts == part) for part in logical_parts):
                errors, coverage = _find_errors(model.select(faults), weights[faults])
                self.coverage += coverage / len(logical_parts)
                self.classes.append(np.append(faults, -1).astype(np.int32)[errors])

    def count_errors(self, weights: Array, gradient: Array | None = None) -> float:
        """Like `DetectorGraph.count_errors`, without the factor for the distance."""
        error_count = 0.0
        for errors in self.classes:
            products, derivatives = np.empty(len(errors)), np.zeros(len(weights))
            _multiply_weights(errors, weights, products, derivatives)
            if total := products.sum():
                error_count += (class_count := convert_walk_sum(total, 0))
                if gradient is not None:
                    gradient += derivatives / total * (EXPONENT * class_count)
        return error_count
