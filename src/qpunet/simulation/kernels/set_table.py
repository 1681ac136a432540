"""Sets of integers in compressed rows, which are also sparse matrices over GF(2)."""

import itertools
from typing import Any, NamedTuple

import numpy as np

from qpunet.support.arrays import Array


def _accumulate_sizes(sizes: Array) -> Array:
    offsets = np.zeros(len(sizes) + 1, np.int32)
    np.cumsum(sizes, dtype=np.int32, out=offsets[1:])
    return offsets


class SetTable(NamedTuple):
    """Set i is `elements[offsets[i]:offsets[i + 1]]`. Both arrays are int32."""

    offsets: Array
    elements: Array

    @classmethod
    def from_sizes(cls, sizes: Array, elements: Array) -> "SetTable":
        """Return the table that cuts `elements` into consecutive sets of `sizes`."""
        return cls(_accumulate_sizes(sizes), elements.astype(np.int32, copy=False))

    @property
    def set_count(self) -> int:
        return len(self.offsets) - 1

    @property
    def sizes(self) -> Array:
        return np.diff(self.offsets)

    def get_set(self, index: int) -> list[int]:
        """Return the elements of one set."""
        elements: list[int] = self.elements[self.offsets[index] : self.offsets[index + 1]].tolist()
        return elements

    def list_rows(self) -> Array:
        """Return the set index of each entry of `elements`."""
        return np.repeat(np.arange(self.set_count, dtype=np.int32), self.sizes)

    def count_marked(self, is_marked: Array) -> Array:
        """Return how many of each set's entries of `elements` are true in `is_marked`."""
        return np.diff(_accumulate_sizes(is_marked)[self.offsets])

    def select(self, indices: Array) -> "SetTable":
        """Return the sets with the given `indices`, in that order."""
        starts = self.offsets[indices]
        sizes = self.offsets[indices + 1] - starts
        positions = np.repeat(starts + sizes - np.cumsum(sizes, dtype=np.int32), sizes)
        positions += np.arange(len(positions), dtype=np.int32)
        return SetTable.from_sizes(sizes, self.elements[positions])

    def keep_elements(self, is_kept: Array) -> "SetTable":
        """Return the same sets with only the entries of `elements` for which `is_kept` is true."""
        return SetTable.from_sizes(self.count_marked(is_kept), self.elements[is_kept])

    def transpose(self, element_count: int) -> "SetTable":
        """Return, for each value below `element_count`, the ascending sets that contain it."""
        sizes = np.bincount(self.elements, minlength=element_count)
        return SetTable.from_sizes(sizes, self.list_rows()[np.argsort(self.elements, stable=True)])

    def append(self, sets: list[list[int]]) -> "SetTable":
        """Return this table followed by `sets`."""
        sizes = np.fromiter(map(len, sets), np.int32)
        elements = np.fromiter(itertools.chain.from_iterable(sets), np.int32)
        return SetTable.from_sizes(np.append(self.sizes, sizes), np.append(self.elements, elements))

    def to_matrix(self, column_count: int) -> Any:
        """Return the uint8 `scipy.sparse.csr_matrix` whose row i marks set i."""
        import scipy.sparse  # Decoder nodes that run the native matcher do not load SciPy.

        values = np.ones(len(self.elements), np.uint8)
        shape = (self.set_count, column_count)
        return scipy.sparse.csr_matrix((values, self.elements, self.offsets), shape, copy=True)
