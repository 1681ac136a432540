"""Sequential random numbers and logarithms whose bits depend on neither libm nor NumPy."""

import math
from typing import Any

import numpy as np

from qpunet.simulation.engine.streams import draw_bits
from qpunet.simulation.kernels.intrinsics import select_value
from qpunet.simulation.kernels.jit import inline_int64_kernel, inline_kernel, kernel, leaf_kernel
from qpunet.simulation.kernels.simd import prefetch
from qpunet.support.arrays import Array

Generator = Array
"""uint64, shape (2,): the key of a stream, and the index of its last draw."""

_ALIAS = np.dtype([("threshold", "f4"), ("alias", "i4")])
_LOG_2 = 0.6931471805599453
_POISSON_STEP, _POISSON_STEP_PRODUCT = 32.0, 1.2664165549094176e-14
"""A mean, and the exponential of its negative."""


def create_generator(key: int) -> Generator:
    return np.array([key, 0], np.uint64)


@inline_kernel
def draw_uniform(generator: Generator) -> float:
    """Return a sample from the open interval (0, 1)."""
    generator[1] += np.uint64(1)
    return float(np.int64(draw_bits(generator[0], generator[1]) >> np.uint64(12)) + 0.5) * 2.0**-52


@kernel
def draw_uniforms(generator: Generator, count: int) -> Array:
    values = np.empty(count)
    for index in range(count):
        values[index] = draw_uniform(generator)
    return values


def draw_integers(generator: Generator, count: int, stop: int) -> Array:
    """Return `count` int64 samples from 0 to `stop - 1`."""
    return (draw_uniforms(generator, count) * stop).astype(np.int64)


def resample_indices(generator: Generator, weights: Array, count: int) -> Array:
    """Return `count` indices in proportion to `weights`, evenly spaced for the least variance."""
    totals = np.cumsum(weights)
    positions = (np.arange(count) + draw_uniforms(generator, 1)) / count
    indices: Array = np.searchsorted(totals, positions * totals[-1])
    return indices


@inline_kernel
def _compute_log_ratio(x: float) -> float:
    """Return ln((1 + x) / (1 - x)) for |x| < 0.18, to double precision."""
    total = 0.0
    for degree in range(21, 0, -2):
        total = total * (x * x) + 2.0 / degree
    return total * x


@leaf_kernel
def compute_log(value: float) -> float:
    """Return the natural logarithm of a positive `value`."""
    mantissa, exponent = math.frexp(value)
    if mantissa < math.sqrt(0.5):
        mantissa, exponent = 2 * mantissa, exponent - 1
    return exponent * _LOG_2 + _compute_log_ratio((mantissa - 1) / (mantissa + 1))


@leaf_kernel
def compute_hazard(probability: float) -> float:
    """Return -ln(1 - probability), and at most 41.6. It keeps its precision near 0."""
    if probability < 0.25:
        return _compute_log_ratio(probability / (2 - probability))
    return -compute_log(max(1 - probability, 2.0**-60))


@inline_kernel
def draw_exponential(generator: Generator) -> float:
    return -compute_log(draw_uniform(generator))


@leaf_kernel
def draw_poisson(generator: Generator, mean: float) -> int:
    """Return a Poisson sample. Products of uniform samples avoid most logarithms."""
    count = 0
    while mean > _POISSON_STEP:
        mean, product = mean - _POISSON_STEP, draw_uniform(generator)
        while product > _POISSON_STEP_PRODUCT:
            count, product = count + 1, product * draw_uniform(generator)
    mean -= draw_exponential(generator)
    while mean > 0:
        count, mean = count + 1, mean - draw_exponential(generator)
    return count


@kernel
def build_alias_table(weights: Array) -> tuple[Array, float]:
    """Return Walker's table for `fill_indices`, and the sum of `weights`."""
    total = 0.0
    for weight in weights:
        total += weight
    table, scaled = np.empty(len(weights), _ALIAS), np.empty(len(weights))
    for index, weight in enumerate(weights):
        scaled[index] = weight * len(weights) / total
        table[index].threshold, table[index].alias = 1.0, index
    large = 0
    for index in range(len(weights)):
        small = index
        # A large entry that becomes small is handled at once if the outer loop has passed it.
        while small <= index and scaled[small] < 1:
            while large < len(weights) and scaled[large] < 1:
                large += 1
            if large == len(weights):
                break
            table[small].threshold, table[small].alias = scaled[small], large
            scaled[large] -= 1 - scaled[small]
            small = large
    return table, total


@inline_int64_kernel
def fill_indices(generator: Generator, table: Any, size: int, indices: Array) -> None:
    """Draw each of `indices` in proportion to its weight, from an alias table of `size` entries."""
    for position in range(len(indices)):
        indices[position] = int(draw_uniform(generator) * size)
        prefetch(table, indices[position])
    for position, index in enumerate(indices):
        is_kept = draw_uniform(generator) < table[index].threshold
        indices[position] = select_value(is_kept, index, table[index].alias)
