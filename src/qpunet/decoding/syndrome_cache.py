"""Remembers the predictions for short syndromes, which small circuits repeat millions of times."""

from collections.abc import Callable

import numpy as np

from qpunet.arrays import Array
from qpunet.jit import inline_kernel, leaf_kernel

_SLOT_BITS = 16
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_NO_KEY = np.uint64((1 << 64) - 1)


class SyndromeCache:
    """A direct-mapped cache in front of a decoder that is a pure function of the syndrome.

    A key is the syndrome itself, with `key_width` bits a defect, so a hit is exact. Syndromes that
    do not fit in 63 bits are not cached. A row of the table holds a key and its prediction. The
    empty syndrome has key 0 and prediction 0, and a slot of its own, so it never misses.
    """

    def __init__(
        self, predict: Callable[[Array, Array], Array], node_count: int, word_count: int
    ) -> None:
        self._predict = predict
        self._key_width = node_count.bit_length()
        self._table = np.zeros(((1 << _SLOT_BITS) + 1, 1 + word_count), np.uint64)

    def predict(self, defect_offsets: Array, defects: Array) -> Array:
        """Implement `decoders.Predict`. Overwrites both arguments."""
        shot_count = len(defect_offsets) - 1
        flips = np.empty((shot_count, self._table.shape[1] - 1), np.uint64)
        misses = np.empty((shot_count, 2), np.uint64)
        miss_count = _look_up(self._table, self._key_width, defect_offsets, defects, flips, misses)
        if miss_count:
            defect_offsets = defect_offsets[: miss_count + 1]
            decoded = self._predict(defect_offsets, defects[: defect_offsets[-1]])
            _store(self._table, misses, decoded, flips)
        return flips


@inline_kernel
def _get_slot(key: np.uint64) -> int:
    return int(np.int64(key * _HASH_MULTIPLIER >> np.uint64(64 - _SLOT_BITS))) + int(key != 0)


@leaf_kernel
def _look_up(
    table: Array, key_width: int, defect_offsets: Array, defects: Array, flips: Array, misses: Array
) -> int:
    """Fill `flips` for the hits, and move the misses to the front of the defect lists.

    Returns the number of misses. Each has a row (shot, key) in `misses`.
    """
    max_defect_count = 63 // key_width
    miss_count = end = 0
    for shot in range(len(flips)):
        start, end = end, defect_offsets[shot + 1]
        key = _NO_KEY
        if end - start <= max_defect_count:
            key = np.uint64(0)
            for index in range(start, end):
                key = key << np.uint64(key_width) | np.uint64(defects[index] + 1)
        slot = _get_slot(key)
        if table[slot, 0] == key:
            for word in range(flips.shape[1]):
                flips[shot, word] = table[slot, 1 + word]
            continue
        destination = defect_offsets[miss_count]
        if destination != start:
            for index in range(end - start):
                defects[destination + index] = defects[start + index]
        misses[miss_count, 0], misses[miss_count, 1] = shot, key
        miss_count += 1
        defect_offsets[miss_count] = destination + end - start
    return miss_count


@leaf_kernel
def _store(table: Array, misses: Array, decoded: Array, flips: Array) -> None:
    for index in range(len(decoded)):
        shot, key = misses[index, 0], misses[index, 1]
        for word in range(flips.shape[1]):
            flips[shot, word] = decoded[index, word]
        if key != _NO_KEY:
            slot = _get_slot(key)
            table[slot, 0] = key
            for word in range(flips.shape[1]):
                table[slot, 1 + word] = decoded[index, word]
