import math

import cirq
import numpy as np
import pytest
import qiskit
import stim
from qiskit.circuit import Parameter
from qiskit.circuit.random import random_clifford_circuit
from qiskit.quantum_info import Clifford, Operator, random_clifford

from qpunet.simulation.circuit.importers.conversion import convert_circuit_object, convert_qasm
from qpunet.support.errors import InvalidInputError
from tests.support.distributions import assert_same_support, sample_measurements
from tests.support.random_circuits import generate_random_circuit

QASM2_HEADER = 'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[3];\ncreg a[1];\ncreg b[2];\n'
QASM3_HEADER = 'OPENQASM 3.0;\ninclude "stdgates.inc";\nqubit[3] q;\nbit[1] a;\nbit[2] b;\n'
DOUBLING_GATES = (
    "gate g0 r { h r; }"
    + "".join(f"gate g{i + 1} r {{ g{i} r; g{i} r; }}" for i in range(40))
    + "g40 q[0];"
)


def assert_same_unitary(text, matrix, endian):
    qubit_count = int(math.log2(len(matrix)))
    tableau = stim.Circuit(f"{text}I {qubit_count - 1}").to_tableau()
    overlap = np.vdot(tableau.to_unitary_matrix(endian=endian), matrix) / len(matrix)
    assert abs(overlap) == pytest.approx(1, abs=1e-5)


@pytest.mark.parametrize("seed", range(10))
def test_stim_object_keeps_blocks_and_full_precision(seed):
    circuit = stim.Circuit(generate_random_circuit(seed, instruction_count=200))
    assert stim.Circuit(convert_circuit_object(circuit)) == circuit


def test_stim_tags_are_kept():
    assert convert_circuit_object(stim.Circuit("M[a(1) 2](0.5) !3")) == "M[a(1) 2](0.5) !3\n"


@pytest.mark.parametrize("seed", range(5))
def test_qiskit_and_qasm_circuits_keep_their_unitary(seed):
    circuit = random_clifford_circuit(4, 30, seed=seed)
    circuit.rz(3 * math.pi / 2, 0)
    circuit.rzz(math.pi / 2, 3, 1)
    circuit.cx(2, 0, ctrl_state=0)
    circuit.append(random_clifford_circuit(3, 5, seed=seed).to_gate(), [2, 0, 3])
    expected = Operator(circuit).data
    assert_same_unitary(convert_qasm(qiskit.qasm2.dumps(circuit)), expected, "little")
    assert_same_unitary(convert_qasm(qiskit.qasm3.dumps(circuit)), expected, "little")
    circuit.append(random_clifford(2, seed=seed), [3, 0])
    circuit.unitary(random_clifford(3, seed=seed).to_matrix(), [1, 3, 2])
    assert_same_unitary(convert_circuit_object(circuit), Operator(circuit).data, "little")


def test_qiskit_gates_with_equal_names_stay_distinct():
    circuit = qiskit.QuantumCircuit(1)
    for name in ("h", "s"):
        body = qiskit.QuantumCircuit(1, name="block")
        getattr(body, name)(0)
        circuit.append(body.to_gate(), [0])
    assert convert_circuit_object(circuit) == "H 0\nS 0\n"
    assert_same_unitary("H 0\nS 0\n", Clifford(circuit).to_matrix(), "little")


@pytest.mark.parametrize(
    ("program", "expected"),
    [
        (
            "\ufeff// a comment\r\n" + QASM2_HEADER + "gate g x { t x; t x; }\r\nh q; sx q[1];"
            "g q[0]; barrier q; measure q[2] -> a[0]; measure q[1] -> b[0]; if (a == 1) y q[0];"
            "if (a == 0) x q[1]; reset q[2];",
            "H 0 1 2\nSQRT_X 1\nS 0\nI[barrier] 0 1 2\nM 2 1\n"
            "CY rec[-2] 0\nX[gate_part] 1\nCX rec[-2] 1\nR 2\n",
        ),
        (QASM2_HEADER + "gate sx x { h x; }\nsx q[0];", "H 0\n"),
        (
            QASM3_HEADER + "for int i in [0:1] { h q[0]; b[1] = measure q[0];"
            "if (b[1]) { x q[1]; } else { z q[2]; } } if (b[0]) x q[0];",
            "H 0\nM 0\nCX rec[-1] 1\nZ[gate_part] 2\nCZ rec[-1] 2\n" * 2,
        ),
    ],
    ids=["qasm2", "redefined_gate", "qasm3"],
)
def test_qasm_measurements_and_feedback(program, expected):
    assert convert_qasm(program) == expected


@pytest.mark.parametrize(
    ("program", "message"),
    [
        (QASM2_HEADER + "h q[0]; t q[1];", r"instruction 1, on qubits \[1\]: t is not a Clifford"),
        (QASM3_HEADER + "for int i in [1:999] {" * 3 + "x q[0];}}}", "imported operations"),
        (QASM2_HEADER + DOUBLING_GATES, "imported operations"),
        (QASM3_HEADER + DOUBLING_GATES, "imported operations"),
        (QASM3_HEADER + "int n = 1; n = 2;", "line 6: only bits can be assigned"),
        (QASM3_HEADER + "gate g r { x r; }" + "pow(999) @ " * 3 + "g q[0];", "imported operations"),
        (QASM2_HEADER + "measure q[0] -> b;", "OpenQASM 2: line 6: cannot resolve"),
        ("// empty", "no statements"),
        (QASM2_HEADER + "rz(0.3) q[0];", r"rz\(0.3\) is not a Clifford"),
        (QASM2_HEADER + "rz(1e-7) q[0];", r"rz\(1e-07\) is not a Clifford"),
        (QASM3_HEADER + "ccx q[0], q[1], q[2];", "ccx is not a Clifford"),
        (QASM2_HEADER + "gate g x { h x; t x; }\ng q[0];", "line 7, .* g is not a Clifford"),
        (QASM2_HEADER + "gate g x, y, z { ccx x, y, z; }\ng q[0], q[1], q[2];", "g contains ccx"),
        (QASM2_HEADER + "opaque g x;\ng q[0];", "g is not a unitary gate with a definition"),
        (QASM2_HEADER + "measure q[0] -> a[0]; if (a == 1) h q[0];", "only Pauli gates"),
        (QASM3_HEADER + "b = measure q[0:1];\nif (b == 1) x q[0];", "line 7, .*value of one bit"),
        (QASM3_HEADER + "a[0] = measure q[0]; if (a) reset q[1];", "reset is conditional"),
        (QASM3_HEADER + "a[0] = measure q[0]; if (a) delay[1s] q[1];", "delay is conditional"),
        (QASM3_HEADER + "delay[100dt] q[0];", "line 6, .* 100 dt, a unit that depends"),
        (QASM3_HEADER + "box[1ms] { h q[0]; }", "box has a duration"),
        (QASM3_HEADER + "#pragma braket noise bit_flip(0.1) q[0]", "line 6: .*Pragma"),
        (QASM3_HEADER + "/* ;\n */ h q;\nt q[1];\nh q;", "line 8, instruction 3"),
        (QASM3_HEADER + "h q; t q[0]; cz q[0], q[1]; a[0] = measure q[0];", "t is not a Clifford"),
        (QASM3_HEADER + "rx(0.3) q[0]; cx q[1], q[0]; a[0] = measure q[0];", "is not a Clifford"),
        (QASM3_HEADER + "for int i in [0:3] {\nx q[i]; }", "line 7: an index is outside"),
        (QASM3_HEADER + "for int i in [1:999] {" * 3 + "x q[i % 2];}}}", "imported operations"),
        (QASM3_HEADER + "const int n = 99999; qubit[n * n] r;", "declared qubits and bits"),
        (QASM3_HEADER + "const uint[2] n = 4;", "line 6: 'n' needs a constant that fits"),
        (QASM3_HEADER + "while (a[0]) { x q[0]; }", "while_loop is not a supported"),
        (QASM3_HEADER + "for int i in [0:2] { t q[2]; }", r"\[2\]: t is not a Clifford"),
        (QASM2_HEADER + "h q[0]\nh q[1];", "invalid OpenQASM 2: .*7"),
        (QASM3_HEADER + "h q[0]\nh q[1];", "invalid OpenQASM 3: .*7"),
        (QASM2_HEADER + 'include "pyproject.toml";', "unable to find"),
        (QASM2_HEADER + "qreg r[1000000000];", "the limit is"),
        (
            QASM3_HEADER + "for int i in [0:1000000000] { x q[0]; }",
            "imported operations; the limit",
        ),
    ],
    ids=lambda value: value[-25:],
)
def test_invalid_qasm_is_refused_by_name_and_position(program, message):
    with pytest.raises(InvalidInputError, match=message):
        convert_qasm(program)


def test_unbound_parameter_and_unknown_type_are_refused():
    circuit = qiskit.QuantumCircuit(1)
    circuit.rx(Parameter("angle"), 0)
    with pytest.raises(InvalidInputError, match=r"rx\(angle\) has a parameter without a value"):
        convert_circuit_object(circuit)
    with pytest.raises(InvalidInputError, match="type int"):
        convert_circuit_object(5)


@pytest.mark.parametrize("seed", range(5))
def test_cirq_circuit_keeps_its_unitary(seed):
    gates = [cirq.H, cirq.S, cirq.Y**0.5, cirq.CX, cirq.CZ, cirq.ISWAP, cirq.SWAP, cirq.XX**0.5]
    gates += [cirq.DensePauliString("XYZ"), cirq.ControlledGate(cirq.Y, control_values=[0])]
    qubits = cirq.GridQubit.rect(2, 2)
    domain = {gate: cirq.num_qubits(gate) for gate in gates}
    body = cirq.testing.random_circuit(qubits, 15, 0.9, domain, random_state=seed)
    circuit = body + cirq.CircuitOperation(body.freeze(), repetitions=-2)
    assert_same_unitary(convert_circuit_object(circuit), circuit.unitary(qubits), "big")


def test_cirq_measurements_and_feedback_match_its_simulator():
    a, b, c = cirq.LineQubit(1), cirq.LineQubit(4), cirq.LineQubit(5)
    circuit = cirq.Circuit(
        cirq.Moment(operation)
        for operation in [
            cirq.H(a),
            cirq.measure(a, key="k0", invert_mask=(True,)),
            cirq.Y(b).with_classical_controls("k0").with_tags("tag"),
            cirq.measure_single_paulistring(-cirq.Z(b) * cirq.Z(c), key="k1"),
            cirq.reset(a),
            cirq.measure(b, a, key="k2"),
        ]
    )
    results = cirq.Simulator(seed=0).run(circuit, repetitions=100).measurements
    expected = np.hstack([results[key] for key in sorted(results)]).astype(bool)
    assert_same_support(sample_measurements(convert_circuit_object(circuit), 100), expected)


def test_nested_cirq_repetitions_are_refused_before_expansion():
    operation = cirq.H(cirq.LineQubit(0))
    for _ in range(3):
        operation = cirq.CircuitOperation(cirq.FrozenCircuit(operation), repetitions=1000)
    with pytest.raises(InvalidInputError, match="1,000,000,000 or more imported operations"):
        convert_circuit_object(cirq.Circuit(operation))


def test_cirq_pauli_channels():
    a, b = cirq.LineQubit.range(2)
    channels = [
        cirq.bit_flip(0.125)(b),
        cirq.asymmetric_depolarize(0.1, 0.2, 0.3)(b),
        cirq.depolarize(0.15, n_qubits=2)(b, a),
        cirq.asymmetric_depolarize(error_probabilities={"IX": 0.25, "II": 0.75})(a, b),
    ]
    text = convert_circuit_object(cirq.Circuit(channels))
    assert stim.Circuit(text.replace("TICK", "")).approx_equals(
        stim.Circuit(
            "X_ERROR(0.125) 1\nPAULI_CHANNEL_1(0.1, 0.2, 0.3) 1\nDEPOLARIZE2(0.15) 1 0\n"
            f"PAULI_CHANNEL_2(0.25{', 0' * 14}) 0 1"
        ),
        atol=1e-15,
    )


@pytest.mark.parametrize(
    ("gate", "message"),
    [
        (cirq.T, r"T\(q\(0\)\) is not a Clifford"),
        (cirq.rz(0.3), "Rz.* is not a Clifford"),
        (cirq.CCZ, "CCZ.* is not a Clifford"),
        (cirq.amplitude_damp(0.1), "amplitude_damp.* is not a Pauli channel"),
        (cirq.H.with_probability(0.1), "not a Pauli channel"),
        (cirq.MixedUnitaryChannel.from_mixture(cirq.bit_flip(0.1), key="k"), "with a key"),
        (cirq.WaitGate(cirq.Duration(millis=1)).controlled(), "only some shots"),
    ],
)
def test_unsupported_cirq_operation_is_refused_by_name_and_moment(gate, message):
    qubits = cirq.LineQubit.range(cirq.num_qubits(gate))
    with pytest.raises(InvalidInputError, match=f"moment 1: .*{message}"):
        convert_circuit_object(cirq.Circuit(cirq.H(qubits[0]), gate(*qubits)))


@pytest.mark.parametrize(
    "header",
    [
        'OPENQASM 2.0; include "qelib1.inc"; qreg q[40000]; qreg r[1];',
        'OPENQASM 3.0; include "stdgates.inc"; qubit[40000] q; qubit[1] r;',
    ],
)
@pytest.mark.parametrize("statement", ["h q;", "cx q, r[0];"])
def test_gates_on_whole_registers_count_before_they_are_expanded(header, statement):
    with pytest.raises(InvalidInputError, match="or more imported operations"):
        convert_qasm(header + statement * 100_000)


@pytest.mark.parametrize(
    "body",
    [
        "qubit[3] q; bit[3] c; h q; cx q[0], q[2]; reset q[1]; c[2] = measure q[0]; c = measure q;",
        "qubit b; qubit[2] a; bit c; CX a[1], b; sx b; c = measure b; if (c == true) x a[0];",
        "gate g(t) _a, _b { rz(t) _a; cy _b, _a; } qubit[2] q; g(-pi/2) q[1], q[0]; id q[0];",
        "qubit q; u2(0, pi) q; u3(pi/2, pi, 0) q; U(pi, 0, pi) q; p(3*pi/2) q; ry(pi*0.5) q;",
        "qubit[2] q; cp(pi) q[0], q[1]; crz(pi) q[0], q[1]; cu(pi, 0, pi, pi/2) q[1], q[0];",
        "qubit[2] q; rx(pi * (1/2.0)) q[3/2]; s q[1/2];",
        "qubit[2] q; bit[2] c; measure q[1] -> c[0]; if (c[0]) { z q[0]; } inv @ s q[1];",
    ],
)
def test_version_3_is_read_as_qiskits_reference_parser_reads_it(body):
    text = f'OPENQASM 3.0;\ninclude "stdgates.inc";\n{body}'
    assert convert_qasm(text) == convert_circuit_object(qiskit.qasm3.loads(text))


@pytest.mark.parametrize("comment", ["/* text * /", "/*/", "/**/ /*"])
def test_unterminated_qasm_comment_is_refused(comment):
    template = 'OPENQASM 3;\ninclude "stdgates.inc";\nqubit q; h q;\n{}\nx q;'
    with pytest.raises(InvalidInputError, match=r"line 4.*no closing"):
        convert_qasm(template.format(comment))
    assert convert_qasm(template.format("// " + comment)) == "H 0\nX 0\n"


@pytest.mark.parametrize(
    "line",
    [
        "@source runs/*.json",
        "@source.file/* /**/ /*",
        '@source qubit[99999999] $7; include "qelib1.inc";',
        "#pragma braket verbatim runs/*.json",
        "#pragma braket verbatim /* a */ /* b",
        "// @source\n/* #pragma\nx q; */",
        "qubit a_pragma; qubit pragma_b; /*\nx q; */",
    ],
)
def test_annotation_or_pragma_does_not_open_a_comment(line):
    assert convert_qasm(f"OPENQASM 3;\nqubit q;\n{line}\nh q;\n/**/ z q;") == "H 0\nZ 0\n"


@pytest.mark.parametrize("comment", ["// text", "/* text */", "/* text"])
def test_noise_pragma_may_end_in_a_comment(comment):
    text = f"qubit q;\n#pragma braket noise bit_flip(1/4) /**/ q {comment}\nh q; /**/"
    assert convert_qasm(text) == "X_ERROR(0.25) 0\nH 0\n"
