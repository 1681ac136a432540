"""Remembers the predictions for the syndromes that small circuits repeat millions of times."""

from collections.abc import Callable

import numpy as np

from qpunet.simulation.kernels.jit import inline_kernel, leaf_kernel
from qpunet.support.arrays import Array

MAX_NODE_COUNT = 256
"""Larger graphs rarely repeat a syndrome."""

_SLOT_BITS = 16
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class SyndromeCache:
    """A direct-mapped cache in front of a decoder that is a pure function of the syndrome.

    A row of the table holds a whole syndrome and then its prediction, so a hit is exact. An unused
    row says that the empty syndrome predicts no flip.
    """

    def __init__(
        self, predict: Callable[[Array], Array], syndrome_words: int, prediction_words: int
    ) -> None:
        self._predict = predict
        self._table = np.zeros((1 << _SLOT_BITS, syndrome_words + prediction_words), np.uint64)

    def predict(self, syndromes: Array) -> Array:
        """Implement `bundles.Predict`."""
        flips = np.empty((len(syndromes), self._table.shape[1] - syndromes.shape[1]), np.uint64)
        misses = np.empty(len(syndromes), np.int64)
        misses = misses[: _look_up(self._table, syndromes, flips, misses)]
        if len(misses):
            decoded = self._predict(syndromes.take(misses, axis=0))
            _store_predictions(self._table, syndromes, misses, decoded, flips)
        return flips


@inline_kernel
def _get_slot(syndromes: Array, shot: int, key_words: int) -> np.uint64:
    state = np.uint64(0)
    for word in range(key_words):
        state ^= syndromes[shot, word]
        state = (state ^ state >> np.uint64(32)) * _HASH_MULTIPLIER
    return state >> np.uint64(64 - _SLOT_BITS)


@inline_kernel
def _look_up_shots(
    table: Array, syndromes: Array, flips: Array, misses: Array, widths: tuple[int, int]
) -> int:
    (key_words, prediction_words), miss_count = widths, 0
    for shot in range(len(syndromes)):
        slot, difference = _get_slot(syndromes, shot, key_words), np.uint64(0)
        for word in range(key_words):
            difference |= table[slot, word] ^ syndromes[shot, word]
        for word in range(prediction_words):
            flips[shot, word] = table[slot, key_words + word]
        misses[np.uint64(miss_count)] = shot
        miss_count += int(difference != 0)
    return miss_count


@leaf_kernel
def _look_up(table: Array, syndromes: Array, flips: Array, misses: Array) -> int:
    """Fill `flips` for the hits, list the other shots in `misses`, and return their number."""
    if syndromes.shape[1] == flips.shape[1] == 1:  # Constant widths remove the inner loops.
        return _look_up_shots(table, syndromes, flips, misses, (1, 1))
    return _look_up_shots(table, syndromes, flips, misses, (syndromes.shape[1], flips.shape[1]))


@leaf_kernel
def _store_predictions(
    table: Array, syndromes: Array, misses: Array, decoded: Array, flips: Array
) -> None:
    key_words = syndromes.shape[1]
    for index, shot in enumerate(misses):
        slot = _get_slot(syndromes, shot, key_words)
        for word in range(key_words):
            table[slot, word] = syndromes[shot, word]
        for word in range(flips.shape[1]):
            table[slot, key_words + word] = flips[shot, word] = decoded[index, word]
