"""Classical control in its OpenQASM, Qiskit and Cirq spellings."""

import cirq
import numpy as np
import pytest
import qiskit
import sympy
from qiskit.circuit.classical import expr

from qpunet.simulation.circuit.importers.conversion import convert_circuit_object, convert_qasm
from qpunet.support.errors import InvalidInputError
from tests.support.distributions import assert_same_support, sample_measurements

HEADER = 'OPENQASM 3.0; include "stdgates.inc";'
M, N, PAIR = *sympy.symbols("m n"), sympy.IndexedBase("pair")


def list_outcomes(text):
    return {tuple(row) for row in sample_measurements(text, 500).astype(int).tolist()}


def convert_qasm_feedback(statements):
    return convert_qasm(f"""{HEADER} qubit[4] q; bit[1] a; bit[2] b; bit result;
        h q[0:2]; a[0] = measure q[0]; b = measure q[1:2]; {statements} result = measure q[3];""")


def assert_feedback(text, function):
    """Check that the fourth result is `function` of three random ones."""
    assert list_outcomes(text) == {(*bits, int(function(*bits))) for bits in np.ndindex(2, 2, 2)}


@pytest.mark.parametrize(
    ("spellings", "function"),
    [
        ("a[0] == 1, 1 == a[0], a != 0, a, bool(a), a > 0, int[2](a) == 1", lambda a, b, c: a),
        ('a[0] == 0, !a, ~a[0], a[0] != true, a == "0", !(a == 1), a < 1', lambda a, b, c: not a),
        ("b[1] == 1, b >= 2, (b & 2) != 0, (b >> 1) & 1, b[1:1] == 1", lambda a, b, c: c),
        ("b[0] != b[1], b[0] ^ b[1], b == 1 || b == 2, b != 0 && b <= 2", lambda a, b, c: b ^ c),
        ("a == 2, false", lambda a, b, c: 0),
    ],
)
def test_qasm_conditions(spellings, function):
    for condition in spellings.split(", "):
        assert_feedback(convert_qasm_feedback(f"if ({condition}) x q[3];"), function)


@pytest.mark.parametrize(
    "statements",
    [
        "bool parity = b[0] ^ b[1]; if (parity) x q[3];",
        'a = "0"; int n = 1; for int i in [0:n] { a[0] ^= b[i]; } if (a) x q[3];',
        "switch (uint(b)) { case 0, 3 { z q[3]; } default { x q[3]; } }",
    ],
)
def test_qasm_assignments_and_switches(statements):
    assert_feedback(convert_qasm_feedback(statements), lambda a, b, c: b ^ c)


def test_register_values_that_are_linear_only_together():
    program = """OPENQASM 2.0; include "qelib1.inc"; qreg q[3]; creg c[2]; creg result[1];
        x q[0]; h q[1]; cx q[1], q[2]; cx q[0], q[1]; h q[0];
        measure q[0] -> c[0]; measure q[1] -> c[1];
        if (c == 1) z q[2]; if (c == 2) x q[2]; if (c == 3) y q[2];
        measure q[2] -> result[0];"""
    assert list_outcomes(convert_qasm(program)) == {(a, b, 1) for a, b in np.ndindex(2, 2)}
    with pytest.raises(InvalidInputError, match=r"line 4, .* nor a parity"):
        convert_qasm(program.replace("y q[2]", "x q[2]"))


def add_expression(circuit, bits):
    with circuit.if_test(expr.logic_not(expr.bit_xor(bits[0], expr.index(bits, 2)))) as otherwise:
        circuit.z(3)
    with otherwise:
        circuit.x(3)


def add_switch(circuit, bits):
    with circuit.switch(bits) as case:
        with case(0, 2, 5, 7):
            circuit.id(3)
        with case(case.DEFAULT):
            circuit.sx([3, 3])


def add_variable(circuit, bits):
    parity = circuit.add_var("parity", expr.lift(bits[0]))
    with circuit.if_test((bits[2], 1)):
        circuit.store(parity, expr.logic_not(parity))
    with circuit.if_test(parity):
        circuit.y(3)


@pytest.mark.parametrize("add_feedback", [add_expression, add_switch, add_variable])
def test_qiskit_conditions(add_feedback):
    circuit = qiskit.QuantumCircuit(4, 3)
    circuit.h(range(3))
    circuit.measure(range(3), range(3))
    add_feedback(circuit, circuit.cregs[0])
    circuit.measure(3, 0)
    assert_feedback(convert_circuit_object(circuit), lambda a, b, c: a ^ c)


@pytest.mark.parametrize(
    "condition",
    [
        "m",
        M,
        sympy.Eq(M, 1),
        sympy.Eq(M, 0),
        sympy.Ne(M, N),
        sympy.Not(M),
        M > 0,
        sympy.Xor(M, N),
        sympy.Eq((M + N) % 2, 0),
        sympy.Eq(PAIR[0], 1),
        cirq.BitMaskKeyCondition("pair", bitmask=1),
        cirq.BitMaskKeyCondition.create_equal_mask(cirq.MeasurementKey("pair"), 2),
    ],
    ids=str,
)
def test_cirq_conditions_match_its_simulator(condition):
    *controls, a, b = cirq.LineQubit.range(6)
    body = cirq.CircuitOperation(cirq.FrozenCircuit(cirq.X(a), cirq.Y(b)))
    # `cirq.If` needs Cirq 1.8, and so Python 3.12.
    build_if = getattr(cirq, "If", lambda key, operation: operation.with_classical_controls(key))
    circuit = cirq.Circuit(
        cirq.H.on_each(controls),
        cirq.measure(controls[0], key="m"),
        cirq.measure(controls[1], key="n"),
        cirq.measure(controls[2:], key="pair"),
        build_if(condition, body),
        cirq.measure(a, b, key="result"),
    )
    results = cirq.Simulator(seed=0).run(circuit, repetitions=70).measurements
    expected = np.hstack([results[key] for key in sorted(results)]).astype(bool)
    assert_same_support(sample_measurements(convert_circuit_object(circuit), 100), expected)


def test_loops_use_their_index():
    program = f"""{HEADER} const int n = 4; qubit[n] q; bit[n] c;
        for int i in [0:n - 2] {{ cx q[i], q[i + 1]; }}
        for uint i in {{3, 1}} {{ for int j in [i:-2:0] {{ cz q[j], q[(j + 1) % n]; }} }}
        for int i in [1:2] {{ rz(i * pi / 2) q[0]; if (i % 2 == 0) h q[i]; }}
        for int i in [0:1] {{ c[i] = measure q[i]; if (c[i] == 1) x q[i + 2]; }}"""
    assert convert_qasm(program) == (
        "CX 0 1 1 2 2 3\nCZ 3 0 1 2 1 2\nS 0\nZ 0\nH 2\nM 0\nCX rec[-1] 2\nM 1\nCX rec[-1] 3\n"
    )
