"""Lists logical errors of any faults by information-set decoding.

A logical error is a set of faults that flips an observable and no detector. Elimination picks a
basis of faults in a given order and expresses every other fault in it, which gives one set each.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.kernels.jit import inline_kernel, leaf_kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.kernels.simd import count_trailing_zeros
from qpunet.support.arrays import Array

NO_FAULT = -1


def hash_sets(sets: SetTable) -> Array:
    """Return an int64 for each set. That of a symmetric difference is the XOR of both sets' own."""
    values = np.random.PCG64(1).random_raw(sets.elements.max(initial=0) + 1).view(np.int64)
    prefixes = np.bitwise_xor.accumulate(np.append(0, values[sets.elements]))
    hashes: Array = prefixes[sets.offsets[1:]] ^ prefixes[sets.offsets[:-1]]
    return hashes


def compress_errors(errors: Array) -> SetTable:
    """Return the rows of `errors` without their padding of `NO_FAULT`."""
    return SetTable.from_sizes((errors >= 0).sum(axis=1), errors[errors >= 0])


class Hypergraph(NamedTuple):
    """Each fault's detectors, and the `hash_sets` of its observables."""

    detectors: SetTable
    observables: Array
    detector_count: int

    @classmethod
    def from_targets(cls, faults: SetTable, observable_start: int) -> "Hypergraph":
        """Renumber the targets below `observable_start`, which are detectors, without gaps."""
        is_detector = faults.elements < observable_start
        offsets, detectors = faults.keep_elements(is_detector)
        counts = np.cumsum(np.bincount(detectors, minlength=1) > 0, dtype=np.int32)
        observables = hash_sets(faults.keep_elements(~is_detector))
        return cls(SetTable(offsets, counts[detectors] - 1), observables, int(counts[-1]))


class InformationSet:
    """A growing basis of faults. Its time grows with the cube of the number of detectors."""

    def __init__(self, graph: Hypergraph, max_fault_count: int) -> None:
        self._graph, self._width = graph, max_fault_count + 1
        slots = np.arange(graph.detector_count)
        self._basis = np.full(len(slots), NO_FAULT)
        self._rows = np.zeros((len(slots) + 2, len(slots) // 64 + 2), np.int64)
        self._rows[slots, slots // 64] = 1 << slots % 64

    def add_faults(self, order: Array) -> Array:
        """Add the independent faults of `order`, and return the logical errors of the others.

        Each row starts with that other fault, and ends with at least one `NO_FAULT`.
        """
        return self._list_errors(order, NO_FAULT)

    def list_errors_with(self, fault: int, others: Array) -> Array:
        """Return the logical errors of `fault`, one of the added faults `others`, and the basis."""
        others = others[~np.isin(others, self._basis) & (others != fault)]
        return self._list_errors(others[: len(others) * (fault not in self._basis)], fault)

    def _list_errors(self, order: Array, first_fault: int) -> Array:
        errors = np.empty((len(order), self._width), np.int32)
        return errors[
            : _eliminate(self._graph, order, first_fault, self._rows, self._basis, errors)
        ]


@inline_kernel
def _find_free_slot(total: Array, is_used: Array) -> int:
    for word in range(len(total) - 1):
        if total[word] & ~is_used[word]:
            return 64 * word + int(count_trailing_zeros(total[word] & ~is_used[word]))
    return -1


@leaf_kernel
def _eliminate(
    graph: Hypergraph, order: Array, first_fault: int, rows: Array, basis: Array, errors: Array
) -> int:
    """Write logical errors to `errors`, and return their number.

    Args:
        first_fault: a fault in the span of the basis that is part of each error, or `NO_FAULT`.
        rows: int64 bit rows. Row d starts as the unit vector d, and ends as the basis faults that
            sum to detector d, with their observables in its last word. Two rows of zeros follow.
    """
    (offsets, detectors), is_used, total, error_count = graph.detectors, rows[-2], rows[-1], 0
    for fault in order:
        total[:] = size = 0
        for member in (first_fault, fault):
            if member != NO_FAULT:
                errors[error_count, size] = member
                size += 1
                total[-1] ^= graph.observables[member]
                for index in range(offsets[member], offsets[member + 1]):
                    for word in range(len(total)):
                        total[word] ^= rows[detectors[index], word]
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
            for word in range(len(total) - 1):
                while total[word] and size < errors.shape[1]:
                    errors[error_count, size] = basis[64 * word + count_trailing_zeros(total[word])]
                    total[word] &= total[word] - 1
                    size += 1
            errors[error_count, size:] = NO_FAULT
            error_count += size < errors.shape[1]
    return error_count
