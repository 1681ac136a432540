"""Decoders reach the optimum for heralds that are no erasures."""

import itertools

import numpy as np
import pytest

from tests.support.decoding import sample_shots, tally_shots

SIZE = 5


def build_code(identity_probability, flip_probability, hidden_probability):
    qubits = " ".join(map(str, range(SIZE)))
    lines = [f"HERALDED_PAULI_CHANNEL_1({identity_probability}, {flip_probability}, 0, 0) {qubits}"]
    lines += [f"DETECTOR rec[{index - SIZE}]" for index in range(SIZE)]
    lines += [f"X_ERROR({hidden_probability}) {qubits}\nM {qubits}\nOBSERVABLE_INCLUDE(0) rec[-1]"]
    lines += [f"DETECTOR rec[{-a}] rec[{-b}]" for a, b in itertools.pairwise(range(1, SIZE + 1))]
    return "\n".join(lines)


def count_optimal_errors(shots, identity_probability, flip_probability, hidden_probability):
    """The detectors leave two explanations: the true flips, and their complement."""
    share = flip_probability / (identity_probability + flip_probability)
    heralds, flips = np.hsplit(shots.measurements, 2)
    priors = np.where(heralds, share + hidden_probability * (1 - 2 * share), hidden_probability)
    true, other = (np.where(bits, priors, 1 - priors).prod(axis=1) for bits in (flips, ~flips))
    return np.sum(np.where(np.isclose(true, other, atol=0), 0.5, true < other))


@pytest.mark.parametrize("decoder", ["auto", "bp-ensemble", "bposd", "tesseract"])
@pytest.mark.parametrize(
    "probabilities", [(0, 0.3, 0.03), (0.6, 0.2, 0), (0.1, 0.5, 0.01), (0.05, 0.9, 0.02)]
)
def test_errors_are_near_those_of_maximum_likelihood(decoder, probabilities):
    text = build_code(*probabilities)
    shots = sample_shots(text, 10_000)
    expected = count_optimal_errors(shots, *probabilities)
    assert tally_shots(text, decoder, shots).errors <= 1.15 * expected + 5
