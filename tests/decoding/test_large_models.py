"""The rest of a large model does not change how one of its parts is decoded."""

import numpy as np
import pytest
import stim

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding.detector_selection import remove_redundant_detectors
from qpunet.simulation.decoding.matchability import is_matchable
from tests.support.decoding import generate_memory, sample_shots, tally_shots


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
