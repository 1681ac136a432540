"""Imported results are reported by classical bit, in whichever order the measurements run."""

import random

import cirq
import pytest
import qiskit
import stim
import stimcirq

from qpunet.simulation.circuit.importers.conversion import convert_circuit_object, convert_qasm
from qpunet.simulation.circuit.noise_model import add_noise
from qpunet.simulation.circuit.parser import validate_circuit_text
from qpunet.simulation.circuit.result_order import read_result_order
from qpunet.simulation.decoding.tally import Tallier
from qpunet.support.errors import InvalidInputError
from tests.support.simulation import IDEAL_NETWORK, compile_text, simulate_batch


def compile_circuit(text):
    return compile_text(text, IDEAL_NETWORK, {"network": {"qpu_count": 2}})


def list_outcomes(text):
    samples = simulate_batch(compile_circuit(text), 256).get_samples("measurements")
    return {"".join(map(str, row)) for row in samples.astype(int)}


def test_qiskit_and_qasm_results_follow_their_classical_bits():
    circuit = qiskit.QuantumCircuit(3, 3)
    circuit.x(0)
    circuit.h(1)
    circuit.measure([1, 2, 0], [1, 2, 0])
    texts = [convert_qasm(module.dumps(circuit)) for module in (qiskit.qasm2, qiskit.qasm3)]
    for text in (*texts, add_noise(convert_circuit_object(circuit), 0)):
        assert list_outcomes(text) == {"100", "110"}
    batch = simulate_batch(compile_circuit(texts[0]), 256)
    tally = Tallier(batch.readout, batch.compiled.decoder_model).tally(batch.records, 256)
    assert set(tally.outcome_counts) == {0b001, 0b011}
    assert tally.impossible_shots == 0


def test_cirq_results_follow_their_keys():
    a, b, c = cirq.LineQubit.range(3)
    measurements = cirq.Moment(cirq.measure(a, key="m2"), cirq.measure(c, b, key="m10"))
    circuit = cirq.Circuit(cirq.Z(a), cirq.X(a), cirq.H(b), measurements)
    for variant in (circuit, cirq.align_left(circuit)):
        assert list_outcomes(convert_circuit_object(variant)) == {"100", "101"}


def test_repeated_measurements_come_round_by_round():
    text = convert_qasm("""qubit[2] q; bit[2] s; bit unused; bit[2] d;
        for int i in [0:1] { s[1] = measure q[1]; s[0] = measure q[0]; } d = measure q;""")
    assert read_result_order(text, 6).tolist() == [1, 0, 3, 2, 4, 5]


def test_stimcirq_circuit_keeps_the_order_of_its_source():
    def list_measured_qubits(circuit):
        measurements = (item for item in circuit.flattened() if item.num_measurements)
        return [target.value for item in measurements for target in item.targets_copy()]

    source = stim.Circuit.generated("repetition_code:memory", distance=7, rounds=4)
    text = convert_circuit_object(stimcirq.stim_circuit_to_cirq_circuit(source))
    qubits = list_measured_qubits(stim.Circuit(text))
    assert [qubits[i] for i in read_result_order(text, len(qubits))] == list_measured_qubits(source)


def test_results_in_another_order_are_not_reused():
    """The reuse key covers the programs, not the circuit's text."""
    texts = ["H 0\nM 0 1\n" + line for line in ("", "MPAD[result_order=1 0]")]
    assert len({compile_circuit(text).program_digest for text in texts}) == 2


@pytest.mark.parametrize("order", ["0 1", "0 1 1", "0 1 3", "0, 1, 2", "", "9" * 30])
def test_invalid_order_is_refused_with_its_line(order):
    template = "M 0\nmpad[result_order={}]\nREPEAT 2 {{\nM 0 # MPAD[result_order=0]\n}}"
    validate_circuit_text(template.format("2 0 1"))
    with pytest.raises(InvalidInputError, match=r"line 2, .*each index below 3 once"):
        validate_circuit_text(template.format(order))


@pytest.mark.parametrize(
    "text",
    [
        "REPEAT 3 {;M 0;};X 0;REPEAT 3 {;M 0;};M 1",
        "REPEAT 3 {;M 0;};X 1;REPEAT 3 {;M 1;}",
        "X 1;REPEAT 2 {;M 0;REPEAT 2 {;M 1;};}",
    ],
)
def test_stimcirq_loops_give_the_outcome_of_their_source(text):
    source = stim.Circuit(text.replace(";", "\n"))
    converted = convert_circuit_object(stimcirq.stim_circuit_to_cirq_circuit(source))
    assert list_outcomes(converted) == {"".join(map(str, source.reference_sample().astype(int)))}


def test_bits_of_consecutive_loops_share_no_round():
    text = convert_qasm("""include "stdgates.inc"; qubit[2] q; bit[2] a; bit[2] b;
        for int i in [0:1] { a = measure q; } x q[0]; for int i in [0:1] { b = measure q; }""")
    qubits = cirq.LineQubit.range(2)
    first, second = ([cirq.measure(*qubits, key=key)] * 2 for key in "ab")
    circuit = cirq.Circuit(first, cirq.X(qubits[0]), second)
    assert list_outcomes(text) == list_outcomes(convert_circuit_object(circuit)) == {"00001010"}


@pytest.mark.parametrize(
    "qubits", [cirq.GridQubit.rect(2, 2, top=-1, left=-1), cirq.LineQubit.range(-2, 2)]
)
def test_cirq_keys_have_a_sign_only_in_coordinates(qubits):
    named = [cirq.measure(qubit, key=f"m-{index}") for index, qubit in enumerate(qubits)]
    for measurements in (cirq.measure_each(*qubits), named):
        circuit = cirq.Circuit(cirq.X(qubits[0]), measurements)
        assert list_outcomes(convert_circuit_object(circuit)) == {"1000"}


def test_later_loop_that_starts_with_a_new_qubit_shares_no_round():
    text = convert_qasm("""include "stdgates.inc"; qubit[3] q; bit[2] a; bit[3] b;
        for int i in [0:1] { a = measure q[1:2]; } x q; for int i in [0:1] { b = measure q; }""")
    qubits = cirq.LineQubit.range(3)
    first, second = [cirq.measure(*qubits[1:], key="a")] * 2, [cirq.measure(*qubits, key="b")] * 2
    circuit = cirq.Circuit(first, cirq.X.on_each(qubits), second)
    assert list_outcomes(text) == list_outcomes(convert_circuit_object(circuit)) == {"0000111111"}


def test_loops_into_one_register_share_no_round_if_the_later_starts_with_a_new_qubit():
    text = convert_qasm("""include "stdgates.inc"; qubit[3] q; bit[5] c;
        for int i in [0:1] { c[0:1] = measure q[1:2]; } x q;
        for int i in [0:1] { c[2:4] = measure q; }""")
    assert list_outcomes(text) == {"0000111111"}


def write_loops(loops, style, register_names):
    """Return a program whose loops each measure a list of qubits twice, into successive bits."""
    lines = ["qubit[4] q;", *(f"bit[16] {name};" for name in sorted(set(register_names)))]
    indices = iter(range(16))
    for name, qubits in zip(register_names, loops, strict=False):
        body = " ".join(f"{name}[{next(indices)}] = measure q[{qubit}];" for qubit in qubits)
        prefix = "reset q[i];" if style == "indexed" else ""
        lines.append(body * 2 if style == "unrolled" else f"for int i in [0:1] {{{prefix}{body}}}")
    return "\n".join(lines)


@pytest.mark.parametrize("register_names", ["cccc", "abcd"])
@pytest.mark.parametrize("style", ["plain", "indexed"])
def test_separate_for_loops_never_share_rounds(style, register_names):
    generator = random.Random(0)
    for _ in range(20):
        sizes = generator.choices([1, 2, 3], k=generator.randint(2, 4))
        loops = [generator.sample(range(4), size) for size in sizes]
        assert "result_order" not in convert_qasm(write_loops(loops, style, register_names))


@pytest.mark.parametrize("register_names", ["ccc", "abc"])
@pytest.mark.parametrize(
    "loops", [[[1, 2], [0, 1, 2]], [[1], [0, 1], [0, 1]], [[0], [1, 0], [1]], [[0, 1], [0, 2]]]
)
def test_unrolled_loops_that_share_a_qubit_share_no_round(loops, register_names):
    assert "result_order" not in convert_qasm(write_loops(loops, "unrolled", register_names))


def test_bit_that_fits_either_unrolled_loop_is_refused():
    loops, wide_loops = [[0], [1], [0]], [[0, 1], [2, 3], [0, 1]]
    assert "result_order" not in convert_qasm(write_loops(wide_loops, "unrolled", "abc"))
    with pytest.raises(InvalidInputError, match=r"line 7, .*which bits share its rounds"):
        convert_qasm(write_loops(loops, "unrolled", "abc"))  # As a transpiled [[0], [1, 0]].
    with pytest.raises(InvalidInputError, match=r"line 5, .*which bits share its rounds"):
        convert_qasm(write_loops(loops, "unrolled", "ccc"))


def test_inner_loops_over_registers_share_the_outer_loops_rounds():
    text = convert_qasm("""qubit[4] q; bit[2] a; bit[2] b; for int r in [0:1] {
        for int i in [0:1] { b[i] = measure q[i]; } for int i in [0:1] { a[i] = measure q[i + 2]; }
        }""")
    assert read_result_order(text, 8).tolist() == [2, 3, 0, 1, 6, 7, 4, 5]


@pytest.mark.parametrize("has_ids", [False, True])
def test_repeated_cirq_subcircuits_share_no_round(has_ids):
    a, b = cirq.LineQubit.range(2)
    first, second = (
        cirq.CircuitOperation(cirq.FrozenCircuit(cirq.measure(q)), 2, use_repetition_ids=has_ids)
        for q in (a, b)
    )
    assert list_outcomes(convert_circuit_object(cirq.Circuit(first, cirq.X(b), second))) == {"0011"}


@pytest.mark.parametrize("template", ["for int i in [0:1] {{ {0} }}", "{0} {0}"])
@pytest.mark.parametrize(
    "bodies",
    [
        ["a = measure q[0:1]; b[0] = measure q[2];", "b[1] = measure q[0];"],
        ["a = measure q[1:2];", "b[0] = measure q[0]; c = measure q[1:2];"],
    ],
)
def test_loops_need_not_match_the_registers(template, bodies):
    loops = " ".join(map(template.format, bodies))
    assert "result_order" not in convert_qasm(f"qubit[3] q; bit[2] a; bit[2] b; bit[2] c; {loops}")


def test_half_rounds_outside_a_loop_share_its_rounds():
    first, second = "c[0] = measure q[0];", "c[1] = measure q[1];"
    loop = f"for int i in [0:1] {{ {second} {first} }}"
    assert "result_order" not in convert_qasm(f"qubit[2] q; bit[2] c; {first} {loop} {second}")


@pytest.mark.parametrize(
    ("register_sizes", "loops", "expected"),
    [
        ((2, 1, 2), [[(1, 0), (2, 1)], [(0, 2), (1, 3), (2, 4)]], "0101101101"),
        ((1, 1, 1), [[(1, 0)], [(0, 1), (1, 2)]], "001010"),
        ((1, 1, 1), [[(1, 2)], [(1, 0), (2, 1)]], "010100"),
    ],
)
def test_transpiled_loops_with_several_possible_boundaries_are_refused(
    register_sizes, loops, expected
):
    registers = map(qiskit.ClassicalRegister, register_sizes)
    circuit = qiskit.QuantumCircuit(qiskit.QuantumRegister(3), *registers)
    circuit.x([0, 2])
    for loop in loops:
        for qubit, bit in 2 * loop:
            circuit.measure(qubit, bit)
    assert list_outcomes(convert_circuit_object(circuit)) == {expected}
    with pytest.raises(InvalidInputError, match="give each result its own bit"):
        convert_circuit_object(qiskit.transpile(circuit, optimization_level=0))


@pytest.mark.parametrize(("ids", "expected"), [(["0", "1"], "001"), (["a", "z"], "010")])
def test_keys_with_repetition_ids_keep_their_sorted_position(ids, expected):
    ancilla, data = cirq.LineQubit.range(2)
    body = cirq.FrozenCircuit(cirq.measure(ancilla, key="syndrome"))
    loop = cirq.CircuitOperation(body, 2, repetition_ids=ids, use_repetition_ids=True)
    circuit = cirq.Circuit(cirq.X(data), loop, cirq.measure(data, key="data"))
    assert list_outcomes(convert_circuit_object(circuit)) == {expected}


def build_cirq_loop(operation, ids):
    body = cirq.FrozenCircuit(operation)
    return cirq.CircuitOperation(body, len(ids), repetition_ids=ids, use_repetition_ids=True)


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("id_lists", ["0 1,2 3", "0,1", "8 9,10 11", "1 2,3"])
def test_consecutive_repetition_ids_keep_the_order_of_their_loops(id_lists, is_nested):
    first_ids, second_ids = map(str.split, id_lists.split(","))
    first, second = cirq.LineQubit.range(2)
    bodies = [cirq.measure(first, key="z"), cirq.measure(second, key="x")]
    if is_nested:
        bodies = [build_cirq_loop(body, ["0", "1", "2"]) for body in bodies]
    loops = map(build_cirq_loop, bodies, (first_ids, second_ids))
    circuit = cirq.Circuit(map(cirq.Moment, (cirq.X(second), *loops)))
    inner_count = 3 if is_nested else 1
    expected = "0" * inner_count * len(first_ids) + "1" * inner_count * len(second_ids)
    assert list_outcomes(convert_circuit_object(circuit)) == {expected}


@pytest.mark.parametrize("key", ["m", "0", "7"])
@pytest.mark.parametrize(
    "text",
    [
        "X 0\nMR 0\nTICK\nREPEAT 2 {\nMR 0\nTICK\n}\nM 0",
        "X 1\nM 0\nREPEAT 2 {\nM 1 0\nREPEAT 2 {\nX 0\nM 0\n}\n}\nM 1\nREPEAT 2 {\nM 0\n}",
    ],
)
def test_stimcirq_circuit_with_a_single_key_keeps_the_order_of_its_source(text, key):
    source = stim.Circuit(text)
    actual = convert_circuit_object(
        stimcirq.stim_circuit_to_cirq_circuit(source, single_measure_key=key)
    )
    assert "result_order" not in actual
    assert list(stim.Circuit(actual).reference_sample()) == list(source.reference_sample())
