"""The rest of a large model does not change how one of its parts is decoded."""

import numpy as np
import pytest
import stim

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding.detector_selection import remove_redundant_detectors
from qpunet.simulation.decoding.matchability import is_matchable
from qpunet.simulation.decoding.models import get_decoder_name
from tests.support.decoding import create_model, generate_memory, sample_shots, tally_shots


def test_every_redundant_detector_of_a_long_circuit_is_removed():
    round_count, check_count = 1200, 24
    lines, round_index = [], 0
    for instruction in stim.Circuit(generate_memory(distance=5, rounds=round_count)).flattened():
        lines.append(str(instruction))
        round_index += instruction.name == "MR"
        if instruction.name == "MR" and round_index > 2:
            lines += [
                f"DETECTOR rec[{i}] rec[{i - 2 * check_count}]" for i in range(-check_count, 0)
            ]
    reduced, parts = remove_redundant_detectors(parse_circuit("\n".join(lines)))
    assert np.count_nonzero(np.diff(reduced.detectors.offsets)) == round_count * check_count
    assert not parts.has_hyperedges()


@pytest.mark.parametrize("observable", [0, 1])
def test_surface_code_does_not_hide_the_failures_of_a_five_qubit_code(observable):
    words = ("XZZXI", "IXZZX", "XIXZZ", "ZXIXZ", "ZZZZZ")
    products = " ".join(
        "*".join(f"{pauli}{200 + i}" for i, pauli in enumerate(word) if pauli != "I")
        for word in words
    )
    lines = [f"MPP {products}", "DEPOLARIZE1(0.002) 200 201 202 203 204", f"MPP {products}"]
    lines += [f"DETECTOR rec[{index - 5}] rec[{index - 10}]" for index in range(4)]
    lines.append(f"OBSERVABLE_INCLUDE({observable}) rec[-1] rec[-6]")
    memory = generate_memory(distance=5, rounds=30, noise=0.002)
    assert is_matchable(parse_circuit(memory))
    assert not is_matchable(parse_circuit("\n".join([memory, *lines])))


def test_wide_fault_does_not_limit_the_messages_of_the_others():
    source = stim.Circuit(generate_circuit_text("bicycle_code:memory_z", 6, 30, 0.004)).flattened()

    def count_errors(width):
        lines, result_count, detector_count = ["X_ERROR(1e-12) 999\nM 999"], 1, 0
        for instruction in source:
            is_flipped = instruction.name == "DETECTOR" and detector_count < width
            lines.append(str(instruction) + f" rec[-{result_count}]" * is_flipped)
            detector_count += instruction.name == "DETECTOR"
            result_count += instruction.num_measurements
        text = "\n".join(lines)
        return tally_shots(text, "bp-ensemble", sample_shots(text, 200), detectors="all").errors

    assert count_errors(2000) <= 1.5 * count_errors(1) + 5


def build_repetition_code(distance, first_qubit, observable, probability, correlated_errors=()):
    qubits = " ".join(str(first_qubit + index) for index in range(distance))
    lines = [f"X_ERROR({probability}) {qubits}"]
    for value, indices in correlated_errors:
        lines.append(f"E({value}) " + " ".join(f"X{first_qubit + index}" for index in indices))
    lines += [f"M {qubits}", f"OBSERVABLE_INCLUDE({observable}) rec[-1]"]
    lines += [f"DETECTOR rec[-{index}] rec[-{index + 1}]" for index in range(1, distance)]
    return "\n".join(lines) + "\n"


SURFACE_CODES = {2: "X012 X234 Z023 Z124 Z01", 3: "X0134 X4578 X12 X67 Z1245 Z3467 Z03 Z58 Z012"}
"""By distance: the checks, and then the logical operator."""


def build_heralded_code(distance, noise, herald_channel, first_qubit=0, observable=0):
    """Return a surface code with perfect measurements."""
    words = SURFACE_CODES[distance].split()
    products = ("*".join(f"{word[0]}{first_qubit + int(x)}" for x in word[1:]) for word in words)
    lines, count = ["MPP " + " ".join(products)], len(words)
    for qubit in range(first_qubit, first_qubit + count):
        lines += [f"{noise} {qubit}", f"HERALDED_PAULI_CHANNEL_1({herald_channel}) {qubit}"]
        lines.append("DETECTOR rec[-1]")
    lines.append(lines[0])
    lines += [f"DETECTOR rec[-{index}] rec[-{index + 2 * count}]" for index in range(2, count + 1)]
    return "\n".join([*lines, f"OBSERVABLE_INCLUDE({observable}) rec[-1] rec[-{2 * count + 1}]\n"])


def choose_decoder(text):
    return get_decoder_name(create_model(text, "auto"))


@pytest.mark.parametrize("noise", ["DEPOLARIZE1(1e-12) 0", "X_ERROR(0.01) 500", "Z_ERROR(0.01) 0"])
def test_one_channel_does_not_hide_what_the_hardware_does_to_a_color_code(noise):
    assert choose_decoder(f"{noise}\n{generate_circuit_text('color_code:memory_z', 3, 3, 0)}") == (
        "bp-ensemble"
    )
    assert choose_decoder(f"{noise}\n{generate_memory(noise=0)}") == "matching"


@pytest.mark.parametrize(
    ("probability", "is_joined"), [(1e-12, False), (0.02, False), (1e-12, True)]
)
def test_larger_hyperedges_do_not_hide_two_that_fail_together(probability, is_joined):
    code = build_repetition_code(13, 0, 0, 0.01, [(0.01, [1, 3, 5, 7]), (0.01, [2, 6, 9, 11])])
    errors = [(probability, range(index + 1, index + 11, 2)) for index in range(130)]
    other = build_repetition_code(200, 20, 1, 1e-3, errors)
    assert choose_decoder(other) == "matching"
    assert choose_decoder("E(1e-12) X0 X20\n" * is_joined + code + other) == "bp-ensemble"


@pytest.mark.parametrize(
    "code",
    [
        generate_memory(noise=0.003).replace("DEPOLARIZE1(0.003)", "Y_ERROR(0.1)"),
        build_heralded_code(3, "DEPOLARIZE1(0.001)", "0, 0.01, 0, 0.01"),
    ],
    ids=["y bias", "dependent edges"],
)
def test_other_code_does_not_dilute_the_noise_that_needs_both_bases(code):
    other = build_heralded_code(2, "X_ERROR(0.3)", "0.1, 0.1, 0.1, 0.1", 100, 1)
    other += build_repetition_code(201, 200, 2, 0.1)
    assert choose_decoder(other) == "matching-correlated"
    assert choose_decoder(code) == choose_decoder(other + code) == "bp-ensemble"


@pytest.mark.parametrize("decoder", ["matching-correlated", "bp-ensemble"])
@pytest.mark.parametrize(
    "code",
    [
        build_heralded_code(2, "DEPOLARIZE1(0.0005)", "0, 0.02, 0.02, 0.08", 100, 1),
        generate_memory(noise=0.004).replace("OBSERVABLE_INCLUDE(0)", "OBSERVABLE_INCLUDE(1)"),
    ],
    ids=["heralded", "memory"],
)
def test_faults_of_another_code_do_not_disable_the_exact_search(code, decoder):
    text = build_repetition_code(71, 200, 0, 0.1) + code
    shots = sample_shots(text, 30_000)
    shots_alone = shots._replace(
        records=shots.records[:-71], measurements=shots.measurements[:, 71:]
    )
    errors = tally_shots(text, decoder, shots).observable_errors
    expected = tally_shots(code, decoder, shots_alone).observable_errors[1]
    assert expected > 50
    assert errors == pytest.approx([0, expected], rel=0.03)


def test_y_errors_of_a_spectator_do_not_change_the_decoder_of_an_erased_code():
    code = build_heralded_code(3, "DEPOLARIZE1(0.001)", "0.01, 0.01, 0.01, 0.01")
    assert (
        choose_decoder(code + "Y_ERROR(0.1) 100\nM 100\nDETECTOR rec[-1]") == "matching-correlated"
    )
