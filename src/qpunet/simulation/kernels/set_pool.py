"""An append-only store of interned sets of integers: equal sets have equal ids.

Kernels cannot grow the pool. They check `has_free_slot` between units of work and return their
position, and `run_with_pool` grows the pool and resumes them.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from qpunet.simulation.kernels.hints import keep_loops_rolled
from qpunet.simulation.kernels.jit import (
    inline_int64_kernel,
    inline_kernel,
    int64_kernel,
    leaf_kernel,
)
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

EMPTY_SET = 0
MAX_ELEMENT_COUNT = 1 << 27

_SETS_PER_STEP = 32
"""An upper bound on the sets that a kernel adds between two `has_free_slot` checks."""
_BUCKET_BITS = 5
_END_OF_SET = (1 << 31) - 1
_HASH_MULTIPLIER = 0x5851F42D4C957F2D


class SetPool(NamedTuple):
    """Set i is `elements[offsets[i]:offsets[i + 1]]`, ascending.

    Attributes:
        offsets: int32, shape (set capacity + 1,).
        elements: int32.
        slots: int32, an open-addressing table of ids, four times the set capacity long.
        counts: int64, shape (2,): the number of sets, and the size of the largest.
    """

    offsets: Array
    elements: Array
    slots: Array
    counts: Array


def create_pool(set_capacity: int, max_set_size: int) -> SetPool:
    """Return a pool that holds the empty set. `max_set_size` bounds the sets given to `add_set`."""
    set_capacity = 1 << max(set_capacity, 2 * _SETS_PER_STEP).bit_length()
    return SetPool(
        np.zeros(set_capacity + 1, np.int32),
        np.empty(min(4 * set_capacity, MAX_ELEMENT_COUNT), np.int32),
        np.zeros(4 * set_capacity, np.int32),
        np.array([1, max_set_size], np.int64),
    )


def load_pool(table: SetTable) -> SetPool:
    """Invert `get_table`."""
    pool = create_pool(table.set_count + _SETS_PER_STEP, int(table.sizes.max(initial=1)))
    pool.offsets[: len(table.offsets)], pool.counts[0] = table.offsets, table.set_count
    element_count = max(len(pool.elements), 1 << len(table.elements).bit_length())
    pool = pool._replace(elements=extend_array(table.elements, element_count))
    _fill_slots(pool)
    return pool


def get_table(pool: SetPool) -> SetTable:
    """Return views of the sets that `pool` holds."""
    offsets = pool.offsets[: pool.counts[0] + 1]
    return SetTable(offsets, pool.elements[: offsets[-1]])


def run_with_pool(pool: SetPool, step_count: int, resume: Callable[[SetPool, int], int]) -> SetPool:
    """Call `resume(pool, position)` until it returns `step_count`, and return the grown pool."""
    position = 0
    while (position := resume(pool, position)) < step_count:
        pool = grow_pool(pool)
    return pool


def grow_pool(pool: SetPool) -> SetPool:
    """Return `pool` with its arrays doubled until there is room for another step."""
    if pool.counts[0] + _SETS_PER_STEP >= len(pool.offsets):
        offsets = extend_array(pool.offsets, 2 * len(pool.offsets) - 1)
        pool = pool._replace(offsets=offsets, slots=np.zeros(2 * len(pool.slots), np.int32))
        _fill_slots(pool)
    while not has_free_slot(pool):
        if len(pool.elements) >= MAX_ELEMENT_COUNT:
            raise RefusalError(
                f"the circuit's error model has more than {MAX_ELEMENT_COUNT:,} entries; "
                'use decoder = "none"'
            )
        pool = pool._replace(elements=extend_array(pool.elements, 2 * len(pool.elements)))
    return pool


def extend_array(array: Array, length: int) -> Array:
    """Return `array` padded with zeros to `length`. The padding's pages are not touched."""
    if len(array) == length:
        return array
    extended = np.zeros(length, array.dtype)
    extended[: len(array)] = array
    return extended


@inline_kernel
def has_free_slot(pool: SetPool) -> bool:
    """Return whether a kernel may take another step."""
    # A step's sets are sums of at most four sets that existed before it.
    element_end = pool.offsets[pool.counts[0]] + 4 * _SETS_PER_STEP * pool.counts[1]
    set_end = pool.counts[0] + _SETS_PER_STEP
    return bool(set_end < len(pool.offsets) and element_end <= len(pool.elements))


@inline_int64_kernel
def _find_slot(pool: SetPool, start: int, end: int) -> int:
    """Return the slot of the nonempty set `elements[start:end]`, or the free slot for it.

    The first probe is in a bucket of the smallest element. Detectors are numbered in time order, so
    a walk through the circuit stays in cache. Later probes depend on the whole set.
    """
    state = 1
    for index in range(start, end):
        state = (state + pool.elements[index]) * _HASH_MULTIPLIER
    state = (state ^ state >> 29) * _HASH_MULTIPLIER
    slot: int = (pool.elements[start] << _BUCKET_BITS) + (state >> (64 - _BUCKET_BITS))
    while True:
        slot &= len(pool.slots) - 1
        set_id = pool.slots[slot]
        if set_id == EMPTY_SET:
            return slot
        shift, index = pool.offsets[set_id] - start, start
        if pool.offsets[set_id + 1] == end + shift:
            while index < end and pool.elements[index] == pool.elements[index + shift]:
                index += 1
            if index == end:
                return slot
        slot += state >> 24 | 1


@leaf_kernel
def _fill_slots(pool: SetPool) -> None:
    for set_id in range(1, pool.counts[0]):
        pool.slots[_find_slot(pool, pool.offsets[set_id], pool.offsets[set_id + 1])] = set_id


@inline_int64_kernel
def _intern_tail(pool: SetPool, end: int) -> int:
    """Return the id of the set that was written behind the last one, up to index `end`."""
    set_count = pool.counts[0]
    start = pool.offsets[set_count]
    if start == end:
        return EMPTY_SET
    slot = _find_slot(pool, start, end)
    if pool.slots[slot] == EMPTY_SET:
        pool.slots[slot] = set_count
        pool.offsets[set_count + 1] = end
        pool.counts[0] = set_count + 1
        pool.counts[1] = max(pool.counts[1], end - start)
    return int(pool.slots[slot])


@int64_kernel
def add_set(pool: SetPool, values: Array, start: int, end: int) -> int:
    """Return the id of the set `values[start:end]`, which is ascending."""
    shift = pool.offsets[pool.counts[0]] - start
    for index in range(start, end):
        pool.elements[index + shift] = values[index]
    return _intern_tail(pool, end + shift)


@int64_kernel
def _merge_sets(pool: SetPool, left_id: int, right_id: int) -> int:
    keep_loops_rolled()
    elements = pool.elements
    left, left_end = pool.offsets[left_id], pool.offsets[left_id + 1]
    right, right_end = pool.offsets[right_id], pool.offsets[right_id + 1]
    end = pool.offsets[pool.counts[0]]
    while left < left_end or right < right_end:
        left_value = elements[left] if left < left_end else _END_OF_SET
        right_value = elements[right] if right < right_end else _END_OF_SET
        elements[end] = min(left_value, right_value)
        end += left_value != right_value
        left += left_value <= right_value
        right += right_value <= left_value
    return _intern_tail(pool, end)


@inline_int64_kernel
def xor_sets(pool: SetPool, left_id: int, right_id: int) -> int:
    """Return the id of the symmetric difference of two sets."""
    if min(left_id, right_id) == EMPTY_SET or left_id == right_id:
        return left_id ^ right_id
    return _merge_sets(pool, left_id, right_id)
