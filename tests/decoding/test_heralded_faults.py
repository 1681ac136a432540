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


def build_memory(operators, channel, hidden_probability):
    """The last of `operators` is logical. All are measured without noise before and after it."""
    count, size = len(operators), len(operators[0])
    products = " ".join(
        "*".join(f"{pauli}{qubit}" for qubit, pauli in enumerate(word) if pauli != "I")
        for word in operators
    )
    qubits = " ".join(map(str, range(size)))
    lines = [f"MPP {products}", f"HERALDED_PAULI_CHANNEL_1{channel} {qubits}"]
    lines += [f"DETECTOR rec[{index}]" for index in range(-size, 0)]
    lines += [f"DEPOLARIZE1({hidden_probability}) {qubits}", f"MPP {products}"]
    lines += [f"DETECTOR rec[{i}] rec[{i - count - size}]" for i in range(-count, -1)]
    return "\n".join([*lines, f"OBSERVABLE_INCLUDE(0) rec[-1] rec[{-1 - count - size}]"])


@pytest.mark.parametrize(
    ("decoder", "channel", "max_error_count"),
    [("bp-ensemble", (0.2, 0, 0.2, 0.002), 100), ("auto", (0.2, 0, 0.2, 0), 60)],
)
def test_herald_of_identity_or_y_is_no_erasure(decoder, channel, max_error_count):
    """Maximum likelihood has about 51 and 21 errors."""
    checks = ["XXIXXIIII", "IIIIXXIXX", "IXXIIIIII", "IIIIIIXXI"]
    checks += ["IZZIZZIII", "IIIZZIZZI", "ZIIZIIIII", "IIIIIZIIZ"]
    text = build_memory([*checks, "ZZZIIIIII"], channel, 0.001)
    assert tally_shots(text, decoder, sample_shots(text, 20_000)).errors < max_error_count


def test_two_cases_of_a_channel_do_not_explain_a_silent_herald():
    text = build_memory(["ZZI", "IZZ", "IIZ"], (0.2, 0.4, 0, 0), 0)
    expected = 20_000 * 0.6**3 * 7 / 27
    errors = tally_shots(text, "matching-correlated", sample_shots(text, 20_000)).errors
    assert errors < 1.16 * expected


@pytest.mark.xfail(reason="auto judges one heralded fault at a time", raises=AssertionError)
def test_auto_corrects_several_heralds_of_x_or_z():
    text = build_memory(["XZZXI", "IXZZX", "XIXZZ", "ZXIXZ", "ZZZZZ"], (0, 0.15, 0, 0.45), 0)
    shots = sample_shots(text, 5000)
    errors = {name: tally_shots(text, name, shots).errors for name in ("auto", "bp-ensemble")}
    assert errors["auto"] <= 2 * errors["bp-ensemble"]
