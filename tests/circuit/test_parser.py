import random
import re

import numpy as np
import pytest
import stim

from qpunet.simulation.circuit import limits, model
from qpunet.simulation.circuit.parser import parse_circuit, validate_circuit_text
from qpunet.simulation.compiler.export import format_circuit
from qpunet.support.errors import InvalidInputError
from tests.support.distributions import assert_same_support, sample_measurements
from tests.support.random_circuits import GATES, generate_random_circuit

CLEAN_TEXT = "H 0\nREPEAT 2 {\nCX 0 1\nMPP(1e-3) X0*!Z1\nDETECTOR rec[-1]\n}\nCZ rec[-2] 1\n"


def test_random_circuits_cover_every_instruction():
    text = "".join(generate_random_circuit(seed, instruction_count=100) for seed in range(40))
    names = set(re.findall(r"^\w+", text, re.MULTILINE))
    assert {stim.gate_data(name).name for name in names} == set(GATES)


@pytest.mark.parametrize(
    "text",
    [
        "\ufeff" + CLEAN_TEXT.replace("\n", "\r\n"),
        "# title\r" + CLEAN_TEXT.replace("\n", "\r"),
        CLEAN_TEXT.lower(),
        CLEAN_TEXT.upper().rstrip(),
        CLEAN_TEXT.replace(" ", " \t").replace("\n", " # é {\n\n  "),
        CLEAN_TEXT.replace("{\n", "{").replace("}\n", "} ").replace("*", " * "),
        re.sub(r"^([A-Z]+)", r"\1[tag #1 {é (2)]", CLEAN_TEXT, flags=re.MULTILINE),
    ],
)
def test_spelling_does_not_change_the_circuit(text):
    assert format_circuit(parse_circuit(text)) == format_circuit(parse_circuit(CLEAN_TEXT))


def test_sparse_qubits_are_compacted_and_annotations_use_none():
    circuit = parse_circuit(
        "QUBIT_COORDS(0) 3\nI_ERROR 4\nCX sweep[0] 5\nMPAD 1\nCX 16777215 70\nTICK\nH 9"
    )
    assert circuit.qubit_labels.tolist() == [9, 70, 16777215]
    assert circuit.operations[["a", "b"]].tolist() == [(-1, -1), (2, 1), (0, -1)]


def test_measure_reset_is_split_by_kind_unless_a_qubit_repeats():
    operations = parse_circuit("MR 0 1\nMR 0 0").operations
    measure, reset = model.MEASURE, model.RESET
    assert operations["kind"].tolist() == [measure, measure, reset, reset] + [measure, reset] * 2


def test_channel_rows_are_deduplicated_and_exact():
    circuit = parse_circuit(
        "X_ERROR(0.1234567890123) 0\nM(1.234567890123e-1) 0\nPAULI_CHANNEL_1(0.1, 0.2, 0.3) 0\n"
        f"PAULI_CHANNEL_2(0.5{', 0' * 14}) 0 1"
    )
    assert circuit.channels1.tolist() == [[0, 0.1234567890123, 0, 0], [0, 0.1, 0.3, 0.2]]
    assert np.flatnonzero(circuit.channels2[0]).tolist() == [model.PAULI_X << 2]


def test_probe_records_follow_measurements_and_repeated_records_cancel():
    circuit = parse_circuit(
        "OBSERVABLE_INCLUDE(1) Z0\nM 0 0\nOBSERVABLE_INCLUDE(1) rec[-1] rec[-2]\n"
        "OBSERVABLE_INCLUDE(1) rec[-1]\nDETECTOR rec[-1] rec[-1]\nOBSERVABLE_INCLUDE(2)"
    )
    assert (circuit.measurement_count, circuit.output_record_count) == (2, 3)
    assert circuit.observables.offsets.tolist() == [0, 0, 2, 2]
    assert circuit.observables.records.tolist() == [0, 2]
    assert circuit.detectors.offsets.tolist() == [0, 0]


def test_lookback_reaches_into_every_iteration_of_an_earlier_block():
    text = "REPEAT 3 {\nM 0\nREPEAT 2 {\nM 0\n}\n}\nDETECTOR rec[-%d]"
    assert parse_circuit(text % 9).detectors.records.tolist() == [0]
    with pytest.raises(InvalidInputError, match=r"line 7.*rec\[-10\].* 9 measurement"):
        validate_circuit_text(text % 10)


def test_text_of_several_chunks_keeps_blocks_and_line_numbers():
    body = f"M 0 # {'x' * 1000}\n" * 3000
    assert parse_circuit(f"REPEAT 2 {{\n{body}}}").measurement_count == 6000
    with pytest.raises(InvalidInputError, match="line 3001, 'T 0'"):
        parse_circuit(body + "T 0")


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("T 0", "T is a non-Clifford gate"),
        ("ccx 0 1 2", "CCX is a non-Clifford gate"),
        ("RZ(0.3) 0", r"RZ\(0.3\) is a non-Clifford gate"),
        ("CNT 0 1", "did you mean CNOT"),
        ("CX 0 1 2", "even number"),
        ("CX 1 1", "same target"),
        ("H 0,1", "separated by spacing"),
        ("H 16777216", "too large"),
        ("H \u0663", "outside printable ASCII"),
        ("H[1][2] 0", r"at most one \[tag\]"),
        ("C[tag]X 0 1", "expected the name"),
        ("X_ERROR(1.5) 0", "probabilit"),
        ("[network]", "expected the name"),
        ("DETECTOR rec[-2]", r"rec\[-2\]"),
        ("DETECTOR rec[-0]", r"rec\[-0\]"),
        ("CX 0 rec[-1]", "Z-type operand"),
        ("MPP X0*Z0", "anti-Hermitian"),
        ("OBSERVABLE_INCLUDE(1e15) rec[-1]", "observable index"),
        ("}", "closes no REPEAT"),
        ("REPEAT 2 {", "no closing"),
        ("REPEAT 2", "Missing '{'"),
        ("REPEAT 0 {}", "at least 1"),
        ("REPEAT 1000000000000000000 {}", "the limit is"),
        ("REPEAT 10000 {REPEAT 10000 {}}", "the limit is"),
        ("REPEAT 1 {" * 100_000, "nest deeper"),
    ],
    ids=lambda value: value[:30],
)
def test_error_names_the_line_and_the_cause(line, message):
    with pytest.raises(InvalidInputError, match=f"^line 3, '{re.escape(line[:60])}.*{message}"):
        validate_circuit_text(f"M 0\n\n{line}\nH 0\n")


def test_unclosed_tag_at_the_end_of_the_text_is_refused():
    with pytest.raises(InvalidInputError, match="line 2"):
        validate_circuit_text("H 0\nH[tag 0")


def test_text_without_instructions_is_refused_by_validation():
    with pytest.raises(InvalidInputError, match="no instructions"):
        validate_circuit_text("# only a comment\n")


def test_size_limits():
    with pytest.raises(InvalidInputError, match="50,001 or more qubits"):
        validate_circuit_text("H " + " ".join(map(str, range(limits.MAX_QUBIT_COUNT + 1))))
    with pytest.raises(InvalidInputError, match="lines; the limit"):
        validate_circuit_text("\n" * (limits.MAX_LINE_COUNT + 1))
    with pytest.raises(InvalidInputError, match="bytes in one line; the limit"):
        validate_circuit_text("H 0\nH" + " 0" * (limits.MAX_LINE_LENGTH // 2))
    with pytest.raises(InvalidInputError, match="or more instructions and targets; the limit"):
        validate_circuit_text(f"H{' 0' * 1000}\n" * (limits.MAX_EXPANDED_SIZE // 1000 + 1))
    with pytest.raises(InvalidInputError, match="or more instructions and targets; the limit"):
        validate_circuit_text("CX 0 1\n" * (limits.MAX_EXPANDED_SIZE // 3 + 1))
    with pytest.raises(InvalidInputError, match="or more qubit indices; the limit"):
        validate_circuit_text("".join(f"I_ERROR {qubit}\n" for qubit in range(600_000)))
    with pytest.raises(InvalidInputError, match="bytes; the limit"):
        validate_circuit_text("#" * (limits.MAX_TEXT_SIZE + 1))


@pytest.mark.parametrize("seed", range(10))
def test_mutated_text_is_refused_or_read_as_stim_reads_it(seed):
    generator = random.Random(seed)
    original = generate_random_circuit(seed, 4, 8, noise="none").lower()
    accepted_count = 0
    for _ in range(150):
        index = generator.randrange(len(original))
        character = generator.choice(["", *"\0\x0c\t\n !*-+.,#{}[]()0xé"])
        text = original[:index] + character + original[index + generator.randrange(2) :]
        try:
            exported = format_circuit(parse_circuit(text))
        except InvalidInputError:
            continue
        accepted_count += 1
        assert_same_support(*(sample_measurements(t + "\n", 200) for t in (exported, text)))
    assert accepted_count > 0
