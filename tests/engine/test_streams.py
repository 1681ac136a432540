import numpy as np
import pytest
from scipy import stats

from qpunet.simulation.engine.streams import (
    compute_decay,
    compute_geometric_scales,
    derive_batch_key,
    derive_key,
    draw_bits,
    draw_line,
    fill_exponentials,
    seed_generator,
    store_generator,
    to_exponential,
    to_uniform,
)
from qpunet.simulation.kernels.jit import leaf_kernel
from qpunet.simulation.kernels.simd import LINE_LANES, VECTOR_LANES, get_lane_indices, load, store


@leaf_kernel
def fill_bits(key, bits):
    for start in range(0, len(bits), VECTOR_LANES):
        store(bits, start, draw_bits(key, get_lane_indices(np.uint64) + start))


@leaf_kernel
def convert_bits(integers, exponentials, uniforms):
    for start in range(0, len(integers), VECTOR_LANES):
        store(exponentials, start, to_exponential(load(integers, start)))
        store(uniforms, start, to_uniform(load(integers, start)))


def draw_stream(key, count):
    bits = np.empty(count, np.uint64)
    fill_bits(np.uint64(key), bits)
    return bits


def convert_integers(integers):
    exponentials, uniforms = np.empty((2, len(integers)), np.float32)
    convert_bits(integers.astype(np.int32), exponentials, uniforms)
    return exponentials, uniforms


def test_stream_is_splitmix64():
    # The first outputs of the reference implementation for the seed 1234567.
    expected = [6457827717110365317, 3203168211198807973, 9817491932198370423]
    assert draw_stream(1234567, VECTOR_LANES)[1:4].tolist() == expected
    assert [derive_key(1234567, index) for index in (1, 2, 3)] == expected


def test_exponential_matches_libm_over_the_whole_range():
    low = np.unique(np.geomspace(1, 2**30, 4096).astype(np.int64)) - 1
    integers = np.resize(np.concatenate([low, 2**31 - 1 - low]), 8192)
    exponentials, uniforms = convert_integers(integers)
    expected_uniforms = (integers + 0.5) / 2**31
    np.testing.assert_allclose(exponentials, -np.log(expected_uniforms), rtol=1e-6)
    np.testing.assert_allclose(uniforms, expected_uniforms, rtol=2e-7)
    assert exponentials.max() < 23
    assert 0 < uniforms.min() < uniforms.max() < 1


def test_halves_and_neighbouring_streams_are_independent():
    count = 1 << 18
    first, second = (draw_stream(derive_key(7, stream), count) for stream in (0, 1))
    columns = [first >> np.uint64(32), first, second, np.roll(first, 1)]
    uniforms = [convert_integers(column)[1] for column in columns]
    correlations = np.corrcoef(uniforms) - np.eye(len(columns))
    assert np.abs(correlations).max() < 5 / np.sqrt(count)
    assert stats.kstest(uniforms[0], "uniform").pvalue > 1e-4


@pytest.mark.parametrize("exponent", [0.0, 1e-12, 1e-4, 0.3, 1.0, 5.0, 20.0, 1e9])
def test_decay_matches_libm(exponent):
    assert compute_decay(exponent) == pytest.approx(-np.expm1(-exponent), rel=3e-7, abs=0)


def test_geometric_scales_match_libm():
    probabilities = np.array([1e-12, 1e-6, 0.05, 0.5, 0.999])
    scales = compute_geometric_scales(np.append(probabilities, 1))
    np.testing.assert_allclose(scales[:-1], -1 / np.log1p(-probabilities), rtol=1e-6)
    assert scales[-1] == 0


def test_batch_keys_are_distinct_and_fit_int64():
    keys = {derive_batch_key(stream_key, batch) for stream_key in range(50) for batch in range(50)}
    assert len(keys) == 2500
    assert max(keys) < 1 << 63


@leaf_kernel
def fill_lines(initial_state, lines):
    generator = seed_generator(np.uint64(7), 3)
    store_generator(initial_state, 0, generator)
    for start in range(0, lines.size, LINE_LANES):
        bits, generator = draw_line(generator)
        store(lines, start, bits)


def test_each_lane_of_a_generator_equals_numpys_sfc64():
    state, lines = np.empty((4, LINE_LANES), np.uint64), np.empty((100, LINE_LANES), np.uint64)
    fill_lines(state, lines)
    assert len(np.unique(state)) == state.size
    for lane in range(LINE_LANES):
        reference = np.random.SFC64()
        reference.state = reference.state | {"state": {"state": state[:, lane].copy()}}
        assert np.array_equal(lines[:, lane], reference.random_raw(len(lines)))


def test_block_of_exponentials_follows_xoshiro128_plus():
    """The reference is the generator's published recurrence and NumPy's logarithm."""
    samples, seed = np.empty(1 << 16, np.float32), np.empty(VECTOR_LANES, np.uint64)
    fill_exponentials(samples, np.uint64(7), 1)
    fill_bits(np.uint64(7), seed)
    state, outputs = seed[VECTOR_LANES // 2 :].view(np.uint32).reshape(4, -1), []
    for _ in range(len(samples) // state.shape[1]):
        outputs.append(state[0] + state[3])
        shifted = state[1] << 9
        for target, source in ((2, 0), (3, 1), (1, 2), (0, 3)):
            state[target] ^= state[source]
        state[2] ^= shifted
        state[3] = state[3] << 11 | state[3] >> 21
    expected = -np.log((np.concatenate(outputs) >> 1 | 1) / 2**31)
    np.testing.assert_allclose(samples, expected, rtol=2e-7, atol=2e-6)
    assert stats.kstest(samples, "expon").pvalue > 1e-4
