"""Stable sorting that is faster than NumPy's."""

import numpy as np

from qpunet.simulation.kernels.jit import kernel
from qpunet.support.arrays import Array


@kernel
def sort_by_key(keys: Array, key_count: int) -> tuple[Array, Array]:
    """Return the stable order of int32 `keys`, and where each key starts in it (both int32)."""
    offsets = np.zeros(key_count + 2, np.int32)
    for key in keys:
        offsets[key + 2] += 1
    for index in range(2, len(offsets)):
        offsets[index] += offsets[index - 1]
    order = np.empty(len(keys), np.int32)
    for index, key in enumerate(keys):
        order[offsets[key + 1]] = index
        offsets[key + 1] += 1
    return order, offsets[:-1]


def argsort_with_ties(keys: Array, tie_breakers: Array) -> Array:
    """Return `np.lexsort((tie_breakers, keys))`, faster if few `keys` are equal."""
    order: Array = np.argsort(keys)
    equals_next = np.append(np.diff(keys[order]) == 0, False)[: len(keys)]
    positions = np.flatnonzero(equals_next | np.roll(equals_next, 1))
    tied = np.sort(order[positions])
    order[positions] = tied[np.lexsort((tie_breakers[tied], keys[tied]))]
    return order
