"""Operations across lanes against NumPy, on this processor and on one without AVX2."""

import os
import subprocess
import sys

import numba
import numpy as np

from qpunet.simulation.kernels.lanes import (
    add_saturating,
    compress_words,
    find_row_minima,
    list_set_bits,
    unpack_word,
)
from qpunet.simulation.kernels.simd import VECTOR_LANES, load, load_line, select, store


@numba.njit
def compress_by_every_mask(low, high, words, bit_indices):
    for mask in range(256):
        store(words, 8 * mask, compress_words(load_line(low, 0), load_line(high, 0), mask))
        store(bit_indices, 8 * mask, list_set_bits(mask))


@numba.njit
def reduce_rows(rows, firsts, seconds):
    for index in range(0, len(rows), 8):
        first, second = find_row_minima(rows, 8 * index)
        store(firsts, index, first)
        store(seconds, index, second)


@numba.njit
def add_where_set(words, first, second, sums):
    for index, word in enumerate(words):
        start = index * VECTOR_LANES
        total = add_saturating(load(first, start), load(second, start))
        store(sums, start, select(unpack_word(word), total, load(first, start)))


def test_every_mask_moves_its_lanes_to_the_front():
    low, high = np.random.default_rng(0).integers(0, 1 << 31, (2, 8), np.int32)
    words, bit_indices = np.empty((256, 8), np.int64), np.empty((256, 8), np.int32)

    compress_by_every_mask(low, high, words, bit_indices)

    for mask in range(256):
        lanes = np.flatnonzero(mask >> np.arange(8) & 1)
        lanes = np.pad(lanes, (0, 8 - len(lanes)))
        np.testing.assert_array_equal(bit_indices[mask], lanes)
        np.testing.assert_array_equal(words[mask], (high.astype(np.int64) << 32 | low)[lanes])


def test_row_minima_are_the_first_two_of_each_sorted_row():
    rows = np.random.default_rng(0).integers(-20, 20, (4096, 8), np.int32)
    minima = np.empty((2, len(rows)), np.int32)

    reduce_rows(rows, *minima)

    np.testing.assert_array_equal(minima.T, np.sort(rows)[:, :2])


def test_masked_sums_saturate_for_every_pair_of_bytes():
    first, second = np.indices((256, 256)).reshape(2, -1).astype(np.int8)
    mask, sums = np.random.default_rng(0).random(len(first)) < 0.5, np.empty_like(first)
    expected = np.clip(first.astype(int) + second, -128, 127)
    for is_set in (mask, ~mask):
        add_where_set(np.packbits(is_set, bitorder="little").view(np.uint64), first, second, sums)
        np.testing.assert_array_equal(sums, np.where(is_set, expected, first))


def test_generic_processor_gives_the_same_lanes():
    environment = os.environ | {"NUMBA_CPU_NAME": "generic", "NUMBA_CPU_FEATURES": ""}
    subprocess.run([sys.executable, __file__], env=environment, check=True)


if __name__ == "__main__":
    test_every_mask_moves_its_lanes_to_the_front()
    test_row_minima_are_the_first_two_of_each_sorted_row()
    test_masked_sums_saturate_for_every_pair_of_bytes()
