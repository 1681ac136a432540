"""Comparisons of sampled bits with the distribution that Stim gives a circuit."""

import itertools

import numpy as np
import stim
from scipy import stats

FALSE_ALARM_PROBABILITY = 1e-7
"""Of one assertion. Seeds are fixed, so this matters only when random streams change."""


def reduce_rows(matrix):
    """Return the nonzero rows of the reduced row echelon form over GF(2), and their pivots."""
    rows, pivots = np.array(matrix, bool), []
    for column in range(rows.shape[1]):
        rank = len(pivots)
        candidates = np.flatnonzero(rows[rank:, column])
        if len(candidates):
            rows[[rank, rank + candidates[0]]] = rows[[rank + candidates[0], rank]]
            rows[rows[:, column] & (np.arange(len(rows)) != rank)] ^= rows[rank]
            pivots.append(column)
    return rows[: len(pivots)], pivots


def find_constant_parities(samples):
    """Return a basis (bool[parity, bit]) of the parities that are equal in all of `samples`."""
    basis, pivots = reduce_rows(samples ^ samples[0])
    free_columns = np.setdiff1d(np.arange(samples.shape[1]), pivots)
    parities = np.eye(samples.shape[1], dtype=bool)[free_columns]
    parities[:, pivots] = basis[:, free_columns].T
    return parities


def compute_parities(samples, parities):
    return (samples.astype(np.float32) @ parities.T.astype(np.float32)).astype(np.int32) % 2 == 1


def sample_measurements(text, shot_count, seed=0):
    return stim.Circuit(text).compile_sampler(seed=seed).sample(shot_count)


def assert_same_support(samples, expected_samples):
    """Assert that both sets of shots span the same affine space.

    Without random noise a Clifford circuit is uniform on such a space. With 64 more shots than
    bits, the shots span it except with probability 2^-63.
    """
    assert samples.shape[1] == expected_samples.shape[1]
    assert min(len(samples), len(expected_samples)) >= samples.shape[1] + 64
    np.testing.assert_array_equal(
        reduce_rows(samples ^ expected_samples[0])[0],
        reduce_rows(expected_samples ^ expected_samples[0])[0],
    )
    np.testing.assert_array_equal(
        find_constant_parities(samples), find_constant_parities(expected_samples)
    )


def assert_same_rates(bits, expected_bits):
    """Assert by Fisher's exact test that each column is 1 equally often in both arrays."""
    counts, expected_counts = bits.sum(axis=0), expected_bits.sum(axis=0)
    distribution = stats.hypergeom(
        len(bits) + len(expected_bits), counts + expected_counts, len(bits)
    )
    p_values = np.minimum(distribution.cdf(counts), distribution.sf(counts - 1))
    failures = np.flatnonzero(p_values < FALSE_ALARM_PROBABILITY / (2 * max(len(counts), 1)))
    assert not len(failures), (
        f"columns {failures} have rates {counts[failures] / len(bits)}, "
        f"expected {expected_counts[failures] / len(expected_bits)}"
    )


def assert_same_mean(values, expected_values):
    """Assert by Welch's test that two large samples have the same mean."""
    p_value = stats.ttest_ind(values, expected_values, equal_var=False).pvalue
    assert p_value > FALSE_ALARM_PROBABILITY, (
        f"mean {values.mean()}, expected {expected_values.mean()}"
    )


def append_pair_parities(bits, max_pair_count=300):
    """Append the XOR of pairs of columns, nearest first. Their rates fix the correlations."""
    pairs = sorted(itertools.combinations(range(bits.shape[1]), 2), key=lambda p: p[1] - p[0])
    first, second = np.array(pairs[:max_pair_count], int).reshape(-1, 2).T
    return np.hstack([bits, bits[:, first] ^ bits[:, second]])


def assert_same_distribution(samples, text):
    """Compare measurement `samples` with Stim's samples of the circuit `text`.

    The statistics are the bits, the parities that are constant without noise, and their pairs.
    """
    expected_samples = sample_measurements(text, len(samples))
    assert samples.shape == expected_samples.shape
    noiseless = stim.Circuit(text).without_noise().compile_sampler(seed=1)
    parities = find_constant_parities(noiseless.sample(samples.shape[1] + 64))
    assert_same_rates(
        *(
            np.hstack([bits, append_pair_parities(compute_parities(bits, parities))])
            for bits in (samples, expected_samples)
        )
    )


def assert_rate(bits, probability):
    """Assert by an exact binomial test that `bits` are 1 with `probability`."""
    p_value = stats.binomtest(int(bits.sum()), len(bits), probability).pvalue
    assert p_value > FALSE_ALARM_PROBABILITY, f"rate {bits.mean()}, expected {probability}"
