"""Counter-based random streams, and the arithmetic that turns their bits into samples.

A stream is SplitMix64 read at an index. Its key is derived from the configuration, the batch and
the gate or noise site, so no draw depends on which node makes it or when. Logarithms and
exponentials are polynomials in IEEE 754 operations, because libm differs between processors.
"""

from typing import Any

import numpy as np
import xxhash

from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.jit import inline_kernel, leaf_kernel
from qpunet.simulation.kernels.simd import (
    LINE_LANES,
    SHORT_LANES,
    VECTOR_LANES,
    Vector,
    broadcast_short,
    convert,
    get_half_lane_indices,
    get_lane,
    get_line_lane_indices,
    load_line,
    load_short,
    multiply_add,
    reinterpret,
    select,
    store,
)
from qpunet.support.arrays import Array

TILE_BITS = 12
TILE_SHOTS = 1 << TILE_BITS
"""The shots that kernels process together. A batch's last tile is computed whole and cut."""
TILE_WORDS = TILE_SHOTS // 64

# Disjoint ranges of stream numbers under one batch key.
FRAME_STREAMS, NOISE_STREAMS, PAIR_STREAMS, IDLE_STREAMS = (index << 56 for index in range(4))
ERASURE_STREAMS = 8 << 56

Generator = tuple[Vector, Vector, Vector, Vector]
"""The state of `LINE_LANES` SFC64 generators. They need no multiplication, and so serve the long
sequences of draws. A stream seeds them."""
GENERATOR_WORDS = 4 * LINE_LANES

_INCREMENT = np.uint64(0x9E3779B97F4A7C15)
_FIRST_MULTIPLIER = np.uint64(0xBF58476D1CE4E5B9)
_SECOND_MULTIPLIER = np.uint64(0x94D049BB133111EB)
_SQRT_HALF_BITS = 0x3F3504F3
_LOG_2 = 0.6931471805599453
# Least-squares fit of log(1 + x) / x at Chebyshev points of [sqrt(1/2) - 1, sqrt(2) - 1].
_LOG_SERIES = (
    1.0,
    -0.4999998616,
    0.3333395995,
    -0.2500213399,
    0.1996206098,
    -0.1656299705,
    0.1491063842,
    -0.1435275573,
    0.0880807445,
)
# The same for -log(1 + x) / x with six terms.
_COARSE_LOG_SERIES = (
    -1.000014372,
    0.499844055,
    -0.332242328,
    0.254872979,
    -0.223252654,
    0.142301935,
)


def derive_batch_key(stream_key: int, batch_index: int) -> int:
    """Return the 63-bit key of the faults of one batch of the configuration with `stream_key`.

    The key is the XOR of three hashes: of the programs, of `seed` with `batch_size`, and of the
    batch index. The key of the batch's timeline has the timeline's hash instead of the programs'.
    A link program stores the XOR of those two, which turns the one key into the other.
    """
    return stream_key ^ xxhash.xxh3_64_intdigest(batch_index.to_bytes(8, "little")) >> 1


@inline_kernel
def draw_bits(key: Any, index: Any) -> Any:
    """Return 64 bits of the stream with uint64 `key` at `index`, a uint64 or a vector of them."""
    state = index * _INCREMENT + key
    state = (state ^ (state >> np.uint64(30))) * _FIRST_MULTIPLIER
    state = (state ^ (state >> np.uint64(27))) * _SECOND_MULTIPLIER
    return state ^ (state >> np.uint64(31))


@inline_kernel
def draw_vector(key: Any, first_index: int, lane_indices: Vector) -> Vector:
    """Return `draw_bits` at `first_index + lane_indices`, with one vector multiplication less."""
    return draw_bits(key + np.uint64(first_index) * _INCREMENT, lane_indices)


@inline_kernel
def draw_words(key: Any, index: int) -> Vector:
    """Return the stream's vector number `index` of `VECTOR_LANES` int32, two from each draw."""
    bits = draw_vector(key, index * (VECTOR_LANES // 2), get_half_lane_indices(np.uint64))
    return reinterpret(bits, np.int32)


@inline_kernel
def derive_key(key: Any, stream: int) -> Any:
    """Return the uint64 key of the numbered child stream of `key`."""
    return draw_bits(np.uint64(key), np.uint64(stream))


@inline_kernel
def seed_generator(key: Any, index: int) -> Generator:
    """Return generator number `index` of the stream with `key`."""
    lanes, start = get_line_lane_indices(np.uint64), index * GENERATOR_WORDS
    return (
        draw_vector(key, start, lanes),
        draw_vector(key, start + LINE_LANES, lanes),
        draw_vector(key, start + 2 * LINE_LANES, lanes),
        lanes,
    )


@inline_kernel
def draw_line(generator: Generator) -> tuple[Vector, Generator]:
    """Return `LINE_LANES` random uint64, and the generator's next state."""
    a, b, c, counter = generator
    bits = a + b + counter
    return bits, (b ^ b >> 11, c + (c << 3), (c << 24 | c >> 40) + bits, counter + 1)


@inline_kernel
def load_generator(states: Any, index: int) -> Generator:
    """Return generator `index` of uint64 `states`, which has `GENERATOR_WORDS` for each."""
    start = index * GENERATOR_WORDS
    return (
        load_line(states, start),
        load_line(states, start + LINE_LANES),
        load_line(states, start + 2 * LINE_LANES),
        load_line(states, start + 3 * LINE_LANES),
    )


@inline_kernel
def store_generator(states: Any, index: int, generator: Generator) -> None:
    """The inverse of `load_generator`."""
    for part in range(len(generator)):
        store(states, index * GENERATOR_WORDS + part * LINE_LANES, generator[part])


@inline_kernel
def to_uniform(bits: Vector) -> Vector:
    """Map the low 31 bits of each lane to float32 in (0, 1), with resolution 2^-31 near 0."""
    uniform = (convert(convert(bits, np.int32) & 0x7FFFFFFF, np.float32) + 0.5) * 2.0**-31
    return min(uniform, 1 - 2.0**-24)


@inline_kernel
def _compute_negative_log(value: Vector, complement: Vector) -> Vector:
    """Return -log(value) for float32 lanes in (0, 1], where `complement` is 1 - value."""
    shifted = reinterpret(value, np.int32) - _SQRT_HALF_BITS
    exponent = shifted >> 23
    # value = 2^exponent * (1 + x) with 1 + x in [sqrt(1/2), sqrt(2)). Near 1, only the complement
    # has the precision that rare events need.
    mantissa = reinterpret((shifted & 0x7FFFFF) + _SQRT_HALF_BITS, np.float32)
    x = select(exponent < 0, mantissa - 1, 0 - complement)
    square = x * x
    fourth = square * square
    low = (_LOG_SERIES[0] + x * _LOG_SERIES[1]) + square * (_LOG_SERIES[2] + x * _LOG_SERIES[3])
    high = (_LOG_SERIES[4] + x * _LOG_SERIES[5]) + square * (
        (_LOG_SERIES[6] + x * _LOG_SERIES[7]) + square * _LOG_SERIES[8]
    )
    return convert(exponent, np.float32) * -_LOG_2 - x * (low + fourth * high)


@inline_kernel
def to_exponential(bits: Vector) -> Vector:
    """Map the low 31 bits of each lane to a float32 exponential sample with mean 1, below 23."""
    integer = convert(bits, np.int32) & 0x7FFFFFFF
    value = (convert(integer, np.float32) + 0.5) * 2.0**-31
    complement = (convert(0x7FFFFFFF - integer, np.float32) + 0.5) * 2.0**-31
    return _compute_negative_log(value, complement)


@inline_kernel
def compute_hazards(probability: Vector) -> Vector:
    """Return -log(1 - probability) for float32 lanes, and at most 69."""
    return _compute_negative_log(max(1 - probability, 1e-30), probability)


@inline_kernel
def to_coarse_exponential(bits: Vector) -> Vector:
    """Like `to_exponential` for int32 `bits` at half the cost, with an absolute error of 2e-6."""
    value, terms = convert(bits & 0x7FFFFFFF | 1, np.float32), _COARSE_LOG_SERIES
    shifted = reinterpret(value, np.int32) - (_SQRT_HALF_BITS + (31 << 23))
    x = reinterpret((shifted & 0x7FFFFF) + _SQRT_HALF_BITS, np.float32) - 1
    series = multiply_add(multiply_add(x, terms[5], terms[4]), x, terms[3])
    series = multiply_add(multiply_add(multiply_add(series, x, terms[2]), x, terms[1]), x, terms[0])
    return multiply_add(series, x, convert(shifted >> 23, np.float32) * -_LOG_2)


@leaf_kernel
def fill_exponentials(samples: Array, key: Any, index: int) -> None:
    """Fill float32 `samples` from `SHORT_LANES` xoshiro128+ streams, which need no multiplication.

    Vector number `index` of the stream with `key` seeds them.
    """
    keep_code_compact()
    store(samples, 0, reinterpret(draw_words(key, index), np.float32))
    a = reinterpret(load_short(samples, 0), np.uint32)
    b = reinterpret(load_short(samples, SHORT_LANES), np.uint32)
    c = reinterpret(load_short(samples, 2 * SHORT_LANES), np.uint32)
    d = reinterpret(load_short(samples, 3 * SHORT_LANES), np.uint32)
    for offset in range(0, len(samples), SHORT_LANES):
        store(samples, offset, to_coarse_exponential(reinterpret(a + d >> 1, np.int32)))
        c, d = c ^ a, d ^ b
        a, b, c, d = a ^ d, b ^ c, c ^ b << 9, d << 11 | d >> 21


@inline_kernel
def compute_decay(exponent: Any) -> Any:
    """Return 1 - exp(-exponent) for a float or a float32 vector, to 3e-7 of the result."""
    x = min(exponent, 24.0) * (1 / 32)
    decay = x * (1 - x * (1 / 2 - x * (1 / 6 - x * (1 / 24))))
    for _ in range(5):
        decay = decay * (2 - decay)
    return decay


@leaf_kernel
def _fill_geometric_scales(probabilities: Array, scales: Array) -> None:
    for index, probability in enumerate(probabilities):
        failure = broadcast_short(np.float32(1 - probability))
        rate = get_lane(_compute_negative_log(failure, broadcast_short(np.float32(probability))), 0)
        scales[index] = 0.0 if probability >= 1 else 1 / max(rate, 1e-30)


def compute_geometric_scales(probabilities: Array) -> Array:
    """Return float32 scales: floor(scale * exponential) is the failures before a success."""
    scales = np.empty(len(probabilities), np.float32)
    _fill_geometric_scales(np.ascontiguousarray(probabilities, np.float64), scales)
    return scales
