"""Lane compression against NumPy, with and without the processor's instruction."""

import os
import subprocess
import sys

import numba
import numpy as np

from qpunet.kernels.lanes import compress_lanes
from qpunet.kernels.simd import load_line, load_short, store


@numba.njit
def compress_positive_values(values, long_rows, short_rows):
    for row in range(len(values)):
        long, short = load_short(values, 16 * row), load_line(values, 16 * row)
        store(long_rows, 16 * row, compress_lanes(long, long > 0, load_short(long_rows, 16 * row)))
        store(short_rows, 8 * row, compress_lanes(short, short > 0, load_line(short_rows, 8 * row)))


def test_every_mask_moves_its_lanes_to_the_front():
    masks = np.arange(1 << 16)[:, None] >> np.arange(16) & 1
    values = (masks * np.random.default_rng(0).integers(1, 1 << 31, masks.shape)).astype(np.int32)
    results = [np.full((len(masks), width), -7, np.int32) for width in (16, 8)]

    compress_positive_values(values, *results)

    for result in results:
        lanes = values[:, : result.shape[1]]
        expected = np.take_along_axis(lanes, np.argsort(lanes == 0, kind="stable"), axis=1)
        np.testing.assert_array_equal(result, np.where(expected, expected, -7))


def test_generic_processor_compresses_alike():
    environment = os.environ | {"NUMBA_CPU_NAME": "generic", "NUMBA_CPU_FEATURES": ""}
    subprocess.run([sys.executable, __file__], env=environment, check=True)


if __name__ == "__main__":
    test_every_mask_moves_its_lanes_to_the_front()
