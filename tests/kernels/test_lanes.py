"""Operations across lanes against NumPy, on this processor and on one without AVX2."""

import os
import subprocess
import sys

import numba
import numpy as np

from qpunet.kernels.lanes import compress_words, find_row_minima, list_set_bits
from qpunet.kernels.simd import load_line, store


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


def test_generic_processor_gives_the_same_lanes():
    environment = os.environ | {"NUMBA_CPU_NAME": "generic", "NUMBA_CPU_FEATURES": ""}
    subprocess.run([sys.executable, __file__], env=environment, check=True)


if __name__ == "__main__":
    test_every_mask_moves_its_lanes_to_the_front()
    test_row_minima_are_the_first_two_of_each_sorted_row()
