"""Rejected: heralds as priors of a basis of the erased columns. See journal/library-heralds.md."""

import functools
from collections.abc import Callable
from typing import Any

import numpy as np

from qpunet.simulation.decoding.bundles import Predict
from qpunet.simulation.decoding.packed_rows import unpack_mask
from qpunet.simulation.error_model.information_sets import hash_sets
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array, ArrayBundle

FindFaults = Callable[[Array], Any]
"""Maps one uint8 syndrome of the rows to a mask or a list of columns."""

_MIN_PRIOR, _MAX_PRIOR = 1e-12, 0.45
"""Of a column that a herald announces. A weight of 0 would stall belief propagation."""
_MIN_ERASED_CONDITIONAL = 0.2
"""Each Pauli error of an erased qubit has the probability 1/4."""
_MAX_CONDITIONAL = 0.51
"""A herald that makes a fault likelier than this stays a detector. An erasure gives 1/2."""


class CheckMatrix:
    """The result of `graph.build_check_matrix`, without the heralds of `node_is_herald`.

    Attributes:
        columns: each column's rows.
        priors: by column, while no herald has fired.
    """

    def __init__(self, model: ArrayBundle) -> None:
        self.columns = faults = SetTable(model["column_offsets"], model["column_nodes"])
        self.priors, self._observables = model["column_probabilities"], model["column_observables"]
        node_count = len(model["node_detectors"])
        self._is_herald = np.zeros(node_count, np.bool_)
        if "node_is_herald" in model:
            self._is_herald = self._select_heralds(faults, model["node_is_herald"] > 0)
        self.row_count = node_count - int(self._is_herald.sum())
        if self.row_count < node_count:
            self._remove_heralds(faults)

    def _compute_conditionals(self, faults: SetTable) -> Array:
        """Return, by entry, its fault's share of the probability of all faults of its node."""
        probabilities = self.priors[faults.list_rows()]
        shares: Array = probabilities / np.bincount(faults.elements, probabilities)[faults.elements]
        return shares

    def _select_heralds(self, faults: SetTable, is_herald: Array) -> Array:
        """Keep as detectors the heralds that share a fault, or that imply one."""
        rows, is_entry = faults.list_rows(), is_herald[faults.elements]
        is_shared = faults.count_marked(is_entry) > 1
        has_effect = (faults.sizes > 1) | self._observables.any(axis=1)
        is_implied = has_effect[rows] & (self._compute_conditionals(faults) > _MAX_CONDITIONAL)
        is_herald[faults.elements[is_shared[rows] | is_implied]] = False
        return is_herald

    def _remove_heralds(self, faults: SetTable) -> None:
        """Merge the faults that differ only in their heralds, and list each herald's columns."""
        is_entry = self._is_herald[faults.elements]
        offsets, nodes = faults.keep_elements(~is_entry)
        parts = SetTable(offsets, (np.cumsum(~self._is_herald, dtype=np.int32) - 1)[nodes])
        kept = np.flatnonzero(parts.sizes)
        keys = np.column_stack((hash_sets(parts).view(np.uint64), self._observables))[kept]
        _, firsts, groups = np.unique(keys, return_index=True, return_inverse=True, axis=0)
        firsts, groups = np.unique(kept[firsts[groups]], return_inverse=True)  # In circuit order.
        fault_columns = np.full(parts.set_count, -1)
        fault_columns[kept] = groups
        entry_columns = fault_columns[faults.list_rows()]
        entries = np.flatnonzero(is_entry & (entry_columns >= 0))
        self._announced = (
            (np.cumsum(self._is_herald) - 1)[faults.elements[entries]],
            entry_columns[entries],
            self._compute_conditionals(faults)[entries],
        )
        unheralded = (self.priors * (faults.count_marked(is_entry) == 0))[kept]
        self.priors = np.maximum(np.bincount(groups, unheralded), _MIN_PRIOR)
        self.columns, self._observables = parts.select(firsts), self._observables[firsts]

    def compute_priors(self, has_fired: Array) -> Array:
        """Return each column's prior, given which heralds have fired (bool)."""
        if not has_fired.any():
            return self.priors
        heralds, columns, conditionals = self._announced
        added = np.bincount(columns, conditionals * has_fired[heralds], len(self.priors))
        erased = np.flatnonzero(added > _MIN_ERASED_CONDITIONAL)
        added[erased] = 0
        added[self._list_independent_columns(erased)] = _MAX_PRIOR
        priors: Array = np.minimum(self.priors + added, np.maximum(self.priors, _MAX_PRIOR))
        return priors

    def _list_independent_columns(self, columns: Array) -> list[int]:
        """Return a basis of `columns` over GF(2), of those with the fewest rows."""
        pivots, basis = dict[int, int](), []
        for column in columns[np.argsort(self.columns.sizes[columns], stable=True)].tolist():
            rows = sum(1 << row for row in self.columns.get_set(column))
            while rows.bit_length() in pivots:
                rows ^= pivots[rows.bit_length()]
            if rows:
                pivots[rows.bit_length()] = rows
                basis.append(column)
        return basis

    def wrap_decoder(self, configure: Callable[[Array], FindFaults]) -> Predict:
        """`configure` returns the decoder for some priors. Only its latest result is used."""
        if not self.columns.set_count:
            return lambda rows: np.zeros((len(rows), self._observables.shape[1]), np.uint64)

        @functools.lru_cache(1)
        def get_decoder(has_fired: bytes) -> FindFaults:
            return configure(self.compute_priors(np.frombuffer(has_fired, np.bool_)))

        def predict(syndromes: Array) -> Array:
            flips = np.zeros((len(syndromes), self._observables.shape[1]), np.uint64)
            shots = np.flatnonzero(syndromes.any(axis=1))
            # The shots without a herald then share one decoder.
            has_herald = (syndromes[shots] & herald_words).any(axis=1)
            for shot in shots[np.argsort(has_herald, stable=True)]:
                nodes = unpack_mask(syndromes[shot], len(self._is_herald))
                if (syndrome := nodes[~self._is_herald]).any():
                    find_faults = get_decoder(nodes[self._is_herald].tobytes())
                    faults = find_faults(syndrome.view(np.uint8))
                    flips[shot] = np.bitwise_xor.reduce(self._observables[faults])
            return flips

        padded = np.pad(self._is_herald, (0, -len(self._is_herald) % 64))
        herald_words = np.packbits(padded, bitorder="little").view(np.uint64)
        get_decoder(bytes(len(self._is_herald) - self.row_count))  # It may reject an option.
        return predict
