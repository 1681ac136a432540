"""Decoders reach the optimum for heralds that are no erasures."""

import itertools
import re

import numpy as np
import pytest
import stim

from qpunet.simulation.decoding.models import get_decoder_name
from tests.support.decoding import create_model, sample_shots, tally_shots

SIZE = 5
SURFACE_CHECKS = ["XXIXXIIII", "IIIIXXIXX", "IXXIIIIII", "IIIIIIXXI"]
SURFACE_CHECKS += ["IZZIZZIII", "IIIZZIZZI", "ZIIZIIIII", "IIIIIZIIZ"]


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
    text = build_memory([*SURFACE_CHECKS, "ZZZIIIIII"], channel, 0.001)
    assert tally_shots(text, decoder, sample_shots(text, 20_000)).errors < max_error_count


def test_two_cases_of_a_channel_do_not_explain_a_silent_herald():
    text = build_memory(["ZZI", "IZZ", "IIZ"], (0.2, 0.4, 0, 0), 0)
    expected = 20_000 * 0.6**3 * 7 / 27
    errors = tally_shots(text, "matching-correlated", sample_shots(text, 20_000)).errors
    assert errors < 1.16 * expected


def replace_heralds_with_flags(text, channel, size):
    """Return `text` with a chain of correlated errors and a flag qubit for each heralded qubit."""
    lines = []
    for qubit in range(size):
        for index, pauli in enumerate("IXYZ"):
            name = "ELSE_CORRELATED_ERROR" if index else "E"
            target = f"{pauli}{qubit}" * (pauli != "I")
            lines.append(
                f"{name}({channel[index] / (1 - sum(channel[:index]))}) {target} X{size + qubit}"
            )
    lines.append("M " + " ".join(str(size + qubit) for qubit in range(size)))
    return re.sub("HERALDED_PAULI_CHANNEL_1.*", "\n".join(lines), text)


@pytest.mark.parametrize("uses_flags", [False, True])
@pytest.mark.parametrize("channel", [(0, 0.15, 0, 0.45), (0, 0.3, 0, 0.05), (0.01, 0.1, 0, 0.4)])
def test_auto_corrects_several_heralds_of_x_or_z(channel, uses_flags):
    text = build_memory(["XZZXI", "IXZZX", "XIXZZ", "ZXIXZ", "ZZZZZ"], channel, 0)
    text = replace_heralds_with_flags(text, channel, 5) if uses_flags else text
    shots = sample_shots(text, 5000)
    errors = {name: tally_shots(text, name, shots).errors for name in ("auto", "bp-ensemble")}
    assert errors["auto"] <= 2 * errors["bp-ensemble"]


@pytest.mark.parametrize(
    "channel", [(0.05,) * 4, (0.1, 0, 0, 0.1), (0, 0.05, 0.05, 0.05), (0.02, 0.02, 0.02, 0.1)]
)
def test_auto_matches_heralds_whose_edges_are_nearly_independent(channel):
    text = build_memory([*SURFACE_CHECKS, "ZZZIIIIII"], channel, 0.001)
    assert get_decoder_name(create_model(text, "auto")) == "matching-correlated"


@pytest.mark.parametrize("channel", [(0, 0.1, 0, 0.1), (0, 0.06, 0, 0.18), (0.1, 0, 0.1, 0)])
def test_auto_uses_both_bases_of_a_herald_under_circuit_noise(channel):
    """The model is so large that `bp-ensemble` would otherwise decode each basis in turn."""
    memory = stim.Circuit.generated(
        "surface_code:rotated_memory_z",
        distance=5,
        rounds=3,
        after_clifford_depolarization=0.001,
        before_round_data_depolarization=0.5,
    )
    circuit, records = stim.Circuit(), []
    for item in memory.flattened():
        targets, count = item.targets_copy(), circuit.num_measurements
        if item.gate_args_copy() == [0.5]:
            circuit.append("HERALDED_PAULI_CHANNEL_1", targets, channel)
            for index in range(-len(targets), 0):
                circuit.append("DETECTOR", stim.target_rec(index))
            continue
        if targets and targets[0].is_measurement_record_target:
            targets = [stim.target_rec(records[target.value] - count) for target in targets]
        circuit.append(item.name, targets, item.gate_args_copy())
        records += range(count, circuit.num_measurements)
    text = str(circuit)
    shots = sample_shots(text, 4000)
    errors = {x: tally_shots(text, x, shots).errors for x in ("auto", "matching-correlated")}
    assert 2 * errors["auto"] < errors["matching-correlated"]
