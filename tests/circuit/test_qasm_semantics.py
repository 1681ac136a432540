"""OpenQASM programs against the meaning that the language's specification gives them.

The random programs are generated together with their meaning, without Qiskit or a parser.
"""

import operator
import random
from math import pi

import numpy as np
import pytest
import qiskit
import stim
from qiskit.circuit.classical import expr, types
from scipy.linalg import block_diag, expm

from qpunet.simulation.circuit.importers.conversion import convert_circuit_object, convert_qasm
from qpunet.support.errors import InvalidInputError
from tests.circuit.test_importers import assert_same_unitary

HEADER = 'OPENQASM 3.0; include "stdgates.inc"; qubit[4] q; bit[2] c;\n'
QASM2_HEADER = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[4]; creg c[2];\n'
X, Y, Z = np.array([[0, 1], [1, 0]]), np.array([[0, -1j], [1j, 0]]), np.diag([1, -1])
COMPARISONS = {"==": operator.eq, "!=": operator.ne, "<": operator.lt, ">=": operator.ge}
BITWISE_OPERATORS = {"&": operator.and_, "|": operator.or_, "^": operator.xor}


def build_rotation(pauli, angle):
    return expm(-0.5j * angle * pauli)


def build_u3(theta, phi, lam):
    return build_rotation(Z, phi) @ build_rotation(Y, theta) @ build_rotation(Z, lam)


def add_control(matrix):
    return block_diag(np.eye(len(matrix)), matrix)


# By name: the number of angles, the number of qubits, and a function for the big-endian matrix.
STANDARD_GATES = {
    "x": (0, 1, lambda: X),
    "y": (0, 1, lambda: Y),
    "z": (0, 1, lambda: Z),
    "id": (0, 1, lambda: np.eye(2)),
    "h": (0, 1, lambda: (X + Z) / 2**0.5),
    "s": (0, 1, lambda: np.diag([1, 1j])),
    "sdg": (0, 1, lambda: np.diag([1, -1j])),
    "sx": (0, 1, lambda: 1j**0.5 * build_rotation(X, pi / 2)),
    "rx": (1, 1, lambda angle: build_rotation(X, angle)),
    "ry": (1, 1, lambda angle: build_rotation(Y, angle)),
    "rz": (1, 1, lambda angle: build_rotation(Z, angle)),
    "p": (1, 1, lambda angle: np.diag([1, np.exp(1j * angle)])),
    "u1": (1, 1, lambda angle: np.diag([1, np.exp(1j * angle)])),
    "u2": (2, 1, lambda phi, lam: build_u3(pi / 2, phi, lam)),
    "u3": (3, 1, build_u3),
    "cx": (0, 2, lambda: add_control(X)),
    "cy": (0, 2, lambda: add_control(Y)),
    "cz": (0, 2, lambda: add_control(Z)),
    "swap": (0, 2, lambda: np.eye(4)[[0, 2, 1, 3]]),
}


def multiply_gates(gates, qubit_count):
    """Return the matrix of `gates`, each of which is a matrix and its qubits."""
    result = np.eye(2**qubit_count).reshape([2] * qubit_count + [-1])
    for matrix, qubits in gates:
        moved = np.moveaxis(result, qubits, range(len(qubits)))
        moved = (matrix @ moved.reshape(len(matrix), -1)).reshape(moved.shape)
        result = np.moveaxis(moved, range(len(qubits)), qubits)
    return result.reshape(2**qubit_count, -1)


def generate_call(generator, gates, parameters, has_modifiers):
    """Return a call without operands, its qubit count, and a function from angles to its matrix."""
    name = generator.choice([*gates, *list(gates)[len(STANDARD_GATES) :] * 4])
    angle_count, qubit_count, build_matrix = gates[name]
    terms = [(generator.choice(parameters), generator.randrange(5)) for _ in range(angle_count)]
    angles = ", ".join(f"{parameter} - {count} * pi / 2" for parameter, count in terms)
    modifiers = {"": 1, "inv @ ": -1, "pow(2) @ ": 2, "pow(-3) @ ": -3, "inv @ pow(2) @ ": -2}
    modifier = generator.choice(list(modifiers)) if has_modifiers else ""

    def evaluate_call(values):
        matrix = build_matrix(*(values[parameter] - count * pi / 2 for parameter, count in terms))
        return np.linalg.matrix_power(matrix, modifiers[modifier])

    return modifier + name + f"({angles})" * bool(terms), qubit_count, evaluate_call


def generate_definition(generator, name, gates, has_modifiers):
    """Add a random gate to `gates`, and return its definition."""
    parameters = generator.sample(["theta", "phi", "lam", "p10", "p2"], generator.randint(1, 3))
    operands = generator.sample(["b", "a", "d"], generator.randint(1, 3))
    statements, calls = [], []
    while len(calls) < 3:
        text, qubit_count, evaluate = generate_call(generator, gates, parameters, has_modifiers)
        if qubit_count <= len(operands):
            qubits = generator.sample(range(len(operands)), qubit_count)
            statements.append(f"{text} {', '.join(operands[i] for i in qubits)};")
            calls.append((evaluate, qubits))

    def build_matrix(*angles):
        values = dict(zip(parameters, angles, strict=True))
        return multiply_gates([(call(values), qubits) for call, qubits in calls], len(operands))

    gates[name] = len(parameters), len(operands), build_matrix
    return f"gate {name}({','.join(parameters)}) {','.join(operands)} {{{' '.join(statements)}}}"


def generate_range(generator):
    """Return a range of four qubits, and its indices."""
    first, last = generator.randrange(4), generator.randrange(4)
    step = generator.randint(1, 2) * (1 if first <= last else -1)
    indices = [first + i * step for i in range((last - first) // step + 1)]
    return f"{first - generator.choice([0, 4])}:{step}:{last - generator.choice([0, 4])}", indices


def is_controlled_gate_clifford(matrix):
    multiples = (1j**power * pauli for power in range(4) for pauli in (np.eye(2), X, Y, Z))
    return len(matrix) == 2 and any(np.allclose(matrix, multiple) for multiple in multiples)


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("is_version_3", [False, True])
def test_random_program_keeps_its_unitary(is_version_3, seed):
    generator, gates, expected = random.Random(seed), dict(STANDARD_GATES), []
    # Qiskit has other gates with these names.
    names = ["g", "g_dg", "r", "rzz"]
    lines = [generate_definition(generator, name, gates, is_version_3) for name in names]
    for _ in range(15):
        text, qubit_count, evaluate_call = generate_call(generator, gates, ["pi"], is_version_3)
        matrix = evaluate_call({"pi": pi})
        if is_version_3 and is_controlled_gate_clifford(matrix):
            direction, modifier = generator.choice([(1, "ctrl"), (-1, "negctrl")])
            text, qubit_count = f"{modifier} @ {text}", 2
            matrix = block_diag(*[np.eye(2), matrix][::direction])
        if is_version_3 and qubit_count == 1:
            selection, qubits = generate_range(generator)
            lines.append(f"{text} q[{selection}];")
            expected += [(matrix, [qubit]) for qubit in qubits]
        else:
            qubits = generator.sample(range(4), qubit_count)
            lines.append(f"{text} {', '.join(f'q[{qubit}]' for qubit in qubits)};")
            expected.append((matrix, qubits))
    # A constant takes a program without modifiers to the parser of version 3.
    for header in [HEADER] if is_version_3 else [QASM2_HEADER, HEADER, HEADER + "const int n = 1;"]:
        text = convert_qasm(header + "\n".join(lines))
        assert_same_unitary(text, multiply_gates(expected, 4), "big")


def generate_integer(generator, register_value, is_signed, depth):
    """Return an `int` or a 3-bit unsigned expression in the register `m`, and its value."""
    literal, modulus = generator.randrange(8), 8
    kind = generator.choice(["~", "<<", ">>", "cast", *BITWISE_OPERATORS]) if depth else "leaf"
    if kind == "leaf" and is_signed:
        leaves = [(f"({literal - 4})", literal - 4), ("int(m)", register_value), ("offset", -3)]
        return generator.choice([*leaves, ("(-7 / 2)", -3), ("variable", -2)])
    if kind == "leaf":
        leaves = [("m", register_value), ("mask", 5), (f'"{literal:03b}"', literal)]
        return generator.choice([*leaves, ("m[2:-1:0]", int(f"{register_value:03b}"[::-1], 2))])
    is_operand_signed = is_signed != (kind == "cast")
    text, value = generate_integer(generator, register_value, is_operand_signed, depth - 1)
    if kind == "cast":
        text, value = f"{'u' * (not is_signed)}int[3]({text})", (value + 4) % modulus - 4
    elif kind == "~":
        text, value = f"(~{text})", ~value
    elif kind == "<<":
        text, value = f"({text} << {literal % 3})", value << literal % 3
    elif kind == ">>" and (value >= 0 or "(m" in text.replace("(mask", "")):
        text, value = f"({text} >> {literal % 3})", value >> literal % 3
    elif kind != ">>":
        other_text, other_value = generate_integer(generator, register_value, is_signed, depth - 1)
        text, value = f"({text} {kind} {other_text})", BITWISE_OPERATORS[kind](value, other_value)
    return text, value if is_signed else value % modulus


def sample_bits(text):
    return stim.Circuit(text).reference_sample().astype(int).tolist()


@pytest.mark.parametrize("seed", range(16))
def test_random_conditions_keep_their_values(seed):
    generator, register_value = random.Random(seed), seed % 8
    # Every condition is linear in the records, because only one bit of `m` is measured.
    index = generator.randrange(3)
    expected = [register_value >> index & 1]
    lines = [HEADER, "const uint[3] mask = 5; const int offset = -3; int[4] variable;"]
    lines += [f'variable = -2; bit[3] m = "{register_value:03b}";', "x q[0];" * expected[0]]
    lines.append(f"m[{index}] = measure q[0];")
    for _ in range(12):
        is_signed, symbol = generator.random() < 0.5, generator.choice(list(COMPARISONS))
        text, value = generate_integer(generator, register_value, is_signed, 3)
        bound = (value + generator.randint(0, 1) + 4 * is_signed) % 8 - 4 * is_signed
        lines.append(f"reset q[3]; if ({text} {symbol} {bound}) x q[3]; c[0] = measure q[3];")
        expected.append(int(COMPARISONS[symbol](value, bound)))
    assert sample_bits(convert_qasm("\n".join(lines))) == expected


@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        ("x q[0:-1];", "X 0 1 2 3"),
        ("let tail = q[-2:-1]; x tail; z q[:1]; y q[2:];", "X 2 3; Z 0 1; Y 2 3"),
        ("c = measure q[1:-1:0];", "M 1 0"),
        ("for int i in [0:3] { if ((11 & (1 << i)) != 0) x q[i]; }", "X 0 1 3"),
        ("for uint i in [2:3] { if (i < 3 && i > -1) x q[i + 1:3]; z q[-i]; }", "X 3; Z 2 1"),
        ("for int i in [0:1] { switch (1) { case 1 { x q[i]; } } }", "X 0 1"),
        ("bit[80] m; m[70] = measure q[0]; if (m & (1 << 70)) x q[1];", "M 0; CX rec[-1] 1"),
        (
            "bit[80] m; m[70] = measure q[0]; switch (m) { case 0 {} default { x q[1]; } }",
            "M 0; CX rec[-1] 1",
        ),
        ("c[1] = measure q[0]; switch (int[2](c)) { case -2 { x q[1]; } }", "M 0; CX rec[-1] 1"),
        ("c = measure q[0:1]; if (int[2](c) < 0) x q[2];", "M 0 1; CX rec[-1] 2"),
        ("const uint n = 3; for uint i in [0:1] { x q[(i - n + 4) % 4]; }", "X 1 2"),
        ("x q[-3 / 2];", "X 3"),
        ("ctrl @ pow(2) @ sx q[0], q[1];", "CX 0 1"),
        ("ctrl @ U(pi, 0, pi) q[0], q[1];", "CX 0 1"),
        ("gate f a { U(pi, 0, pi) a; } gate g a, b { ctrl @ f a, b; } g q[0], q[1];", "CX 0 1"),
        ("gphase(1); ctrl @ gphase(pi / 2) q[1]; negctrl @ gphase(pi / 2) q[2];", "S 1; S_DAG 2"),
        ("gate g a { x a; gphase(pi); } ctrl @ g q[0], q[1];", "CX 0 1; Z 0"),
        (
            "pow(0.5) @ z q[0]; pow(0.5) @ p(3 * pi) q[1]; pow(-0.5) @ x q[2];",
            "S 0 1; SQRT_X_DAG 2",
        ),
        ("gate g a, b { cx a, b; } pow(3) @ g q[0], q[1];", "CX 0 1 0 1 0 1"),
        ("gate g a { for int i in [0:1] { h a; s a; } } inv @ g q[0];", "S_DAG 0; H 0;" * 2),
        ("const int n = 1; gate g a { rz(n * pi) a; } for int n in [2:2] { g q[n]; }", "Z 2"),
        ("gate g(n) a { rz(n / 2 * pi) a; } inv @ g(1) q[0];", "S_DAG 0"),
        ("const int n = 3/2; rx(n * pi) q[3/2]; rz(2/2 * pi) q[0];", "X 1; Z 0"),
        ("rx(3 / 2 % 2 * pi) q[0];", "X 0"),
        ("gate for_loop a { x a; } for_loop q[0];", "X 0"),
    ],
)
def test_statement_has_its_specified_meaning(statements, expected):
    actual = stim.Circuit(convert_qasm(HEADER + statements))
    assert actual == stim.Circuit(expected.replace(";", "\n"))


@pytest.mark.parametrize(
    ("program", "expected"),
    [
        ("qubit[2] q; ctrl @ gpi(0.0) q[0], q[1];", "CX 0 1\n"),
        ("qubit q;\n#pragma braket noise bit_flip(1/4) q", "X_ERROR(0.25) 0\n"),
        ('OPENQASM 2.0; include "qelib1.inc"; qreg q[1]; rx(1/2*pi) q;', "SQRT_X 0\n"),
        ("qubit q; gphase(1/2); h q;", "H 0\n"),
        ("h $0; barrier; h $1;", "H 0\nI[barrier] 0 1\nH 1\n"),
        (
            'OPENQASM 2.0; include "hqslib1.inc"; qreg q[2]; creg a[2]; creg b[3];'
            "measure q[0] -> a[1]; b = (a << 1); if (b[2] == 1) x q[1];",
            "M 0\nCX rec[-1] 1\n",
        ),
    ],
)
def test_dialect_has_its_vendors_meaning(program, expected):
    assert convert_qasm(program) == expected


@pytest.mark.parametrize(
    ("statements", "message"),
    [
        ("h q[2:7];", "outside its register"),
        ("h q[-5:2];", "outside its register"),
        ("h q[-5];", "outside its register"),
        ("h q[2:1];", "selects none"),
        ("h q[0:0:1];", "zero"),
        ("for int i in [0:1] { h q[0:i - 1]; }", "computed negative end"),
        ("for uint[1] i in [0:2] { h q[i]; }", "2 is outside the range"),
        ("const uint[2] n = 3; rz((n + n) * pi) q[0];", "6 is outside the range"),
        ("c[0] ^= measure q[0];", "only with '='"),
        ("c = measure q[0];", "1 qubits are measured into 2 bits"),
        ("bit[2] m = measure q[0];", "1 qubits are measured into 2 bits"),
        ("c = 4;", "does not fit"),
        ("if (int[2](c) == 3) x q[0];", r"use uint\[2\]"),
        ("if (c == -1) x q[0];", "can be negative"),
        ("if (c == ~1 >> 1) x q[0];", "needs a width"),
        ("int n; x q[n];", "the variable 'n'"),
        ("pow(1/2) @ z q[0];", "write 0.5"),
        ("rx(1/2*pi) q[0];", "write 0.5"),
        ("rx(1/2) q[0];", "write 0.5"),
        ("ctrl @ gphase(pi * (-3/2)) q[0];", "write -1.5"),
        ("gate g a { gphase(1/2*pi); } ctrl @ g q[0], q[1];", "write 0.5"),
        ("gate g a { for int i in [0:1] { gphase(1/2*pi); } } ctrl @ g q[0], q[1];", "write 0.5"),
        ("const float half = 1/2; rx(half * pi) q[0];", "write 0.5"),
        ("gate g(t) a { rx(1/2*t) a; } g(pi) q[0];", "write 0.5"),
        ("for int i in [0:1] { rz(i / 2 * pi) q[0]; }", "write 0.5"),
        ("gate g a { U(pi, 0, pi) a; gphase(-pi/2); } ctrl @ g q[0], q[1];", "global phase of U"),
        ("ctrl @ t q[0], q[1];", r"ctrl\(1\) @ t is not a Clifford"),
        ("ctrl @ gphase(pi);", "takes 1 qubits"),
        ("gate g a { g a; } g q[0];", "'g' is not defined"),
        ("rx(pi, pi) q[0];", "takes 1 angles"),
        ("rx(1 / 0) q[0];", "by zero"),
        ("rx(2 ** 2) q[0];", "unsupported binary operation"),
        ("rx(1e999) q[0];", "not finite"),
        ("gate g(t) a { rx(pi / t) a; } g(0) q[0];", "cannot be expanded"),
        ("cx q[0], q[0];", "duplicate"),
        ("input float angle0; rx(angle0) q[0];", "without a value"),
        ("break;", "outside loop"),
        ("@noise\nbox { x q[0]; }", "annotation"),
    ],
)
def test_statement_without_one_meaning_is_refused_with_its_line(statements, message):
    with pytest.raises(InvalidInputError, match=f"line 2[:,] .*{message}"):
        convert_qasm(HEADER + statements)


@pytest.mark.parametrize("register_value", range(8))
def test_feedback_that_qiskit_exports_keeps_its_meaning(register_value):
    circuit = qiskit.QuantumCircuit(7, 3)
    register, bits = circuit.cregs[0], [register_value >> 2]
    circuit.store(register, register_value)
    circuit.rx(pi * bits[0], 2)
    circuit.measure(2, 2)
    with circuit.switch(register) as case, case(1, 6):
        circuit.x(3)
    three = expr.lift(3, types.Uint(3))
    values = expr.shift_left(three, 1), expr.bit_not(three), circuit.add_var("stored", three)
    for qubit, value in enumerate(values, 4):
        with circuit.if_test(expr.equal(register, value)):
            circuit.x(qubit)
    circuit.measure(range(3, 7), [0] * 4)
    expected = bits + [register_value in matches for matches in ([1, 6], [6], [4], [3])]
    assert sample_bits(convert_circuit_object(circuit)) == expected
    assert sample_bits(convert_qasm(qiskit.qasm3.dumps(circuit))) == expected
