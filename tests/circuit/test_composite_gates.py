"""Random and composite Cirq and Qiskit gates against those libraries' own matrices."""

import dataclasses
import random
from math import pi

import cirq
import numpy as np
import pytest
import qiskit
import stim
from qiskit import qasm2, qasm3
from qiskit.circuit import library
from qiskit.quantum_info import Operator, Pauli, SparsePauliOp

from qpunet.simulation.circuit.importers.conversion import convert_circuit_object, convert_qasm
from qpunet.support.errors import InvalidInputError
from tests.circuit.test_importers import assert_same_unitary

A, B = cirq.LineQubit.range(2)


@dataclasses.dataclass(frozen=True)
class CompositeGate(cirq.Gate):
    """`operations` on line qubits. The list makes `hash` raise."""

    qubit_count: int
    operations: list

    def _num_qubits_(self):
        return self.qubit_count

    def _decompose_(self, qubits):
        return [item.transform_qubits(lambda qubit: qubits[qubit.x]) for item in self.operations]


FOLDED_CNOT = CompositeGate(2, [cirq.CX(A, B)] * 3)
ECHO = CompositeGate(1, [cirq.X(A)] * 2)
SUBCIRCUIT = cirq.CircuitOperation(cirq.FrozenCircuit(cirq.CZ(A, B)), repetitions=2)


@pytest.mark.parametrize(
    ("operation", "expected"),
    [
        (FOLDED_CNOT(B, A), "CX 1 0 1 0 1 0"),
        (cirq.inverse(FOLDED_CNOT(A, B)).with_tags("tag"), "CX 0 1 0 1 0 1"),
        (ECHO(A), "X 0 0"),
        (ECHO(B).controlled_by(A), "CX 0 1 0 1"),
        (CompositeGate(2, [SUBCIRCUIT])(A, B), "CZ 0 1 0 1"),
        (CompositeGate(1, [cirq.T(A)] * 2)(A), "S 0"),
        (cirq.ISWAP(A, B), "ISWAP 0 1"),
        (cirq.measure(A, B, invert_mask=tuple(np.array([False, True]))), "M 0 !1"),
    ],
)
def test_cirq_gate_keeps_its_parts(operation, expected):
    assert convert_circuit_object(cirq.Circuit(operation)) == expected + "\n"


@pytest.mark.parametrize("seed", range(5))
def test_nested_cirq_gates_keep_their_unitary_and_gate_count(seed):
    generator, qubits = random.Random(seed), cirq.LineQubit.range(3)
    # Each gate is paired with the number of two-qubit gates in it.
    gates = [(cirq.H, 0), (cirq.S, 0), (cirq.Y**0.5, 0), (cirq.CX, 1), (cirq.ISWAP, 1)]
    for qubit_count in (1, 2, 2, 3):
        parts = generator.choices([x for x in gates if cirq.num_qubits(x[0]) <= qubit_count], k=3)
        parts += gates[5:][-1:]
        operations = [
            gate(*generator.sample(qubits[:qubit_count], cirq.num_qubits(gate)))
            ** generator.choice([1, -1])
            for gate, _ in parts
        ]
        gates.append((CompositeGate(qubit_count, operations), sum(count for _, count in parts)))
    gate, expected_count = gates[-1]
    text = convert_circuit_object(cirq.Circuit(gate(*qubits)))
    assert_same_unitary(text, cirq.unitary(gate), "big")
    groups = [group for item in stim.Circuit(text) for group in item.target_groups()]
    assert sum(len(group) == 2 for group in groups) == expected_count


@pytest.mark.parametrize("control_state", [0, 1])
@pytest.mark.parametrize("gate", [library.RGate(pi, 0), library.UnitaryGate([[0, 1], [1, 0]])])
def test_controlled_qiskit_gate_is_one_two_qubit_gate(gate, control_state):
    circuit = qiskit.QuantumCircuit(2)
    circuit.append(gate.control(ctrl_state=control_state, annotated=False), [1, 0])
    text = convert_circuit_object(circuit)
    assert_same_unitary(text, Operator(circuit).data, "little")
    groups = [group for item in stim.Circuit(text) for group in item.target_groups()]
    assert sum(len(group) == 2 for group in groups) == 1


@pytest.mark.parametrize("name", ["h", "rz", "permutation", "block"])
def test_annotated_qiskit_gate_is_not_taken_for_the_library_gate_of_its_name(name):
    body, circuit = qiskit.QuantumCircuit(1, name=name), qiskit.QuantumCircuit(2)
    body.y(0)
    circuit.append(body.to_gate().control(annotated=True), [1, 0])
    circuit.append(body.to_gate().inverse(annotated=True).power(3), [1])
    assert_same_unitary(convert_circuit_object(circuit), Operator(circuit).data, "little")


def test_annotated_qiskit_gate_without_a_value_is_refused():
    circuit = qiskit.QuantumCircuit(1)
    gate = library.RGate(qiskit.circuit.Parameter("angle"), 0)
    circuit.append(gate.power(2, annotated=True), [0])
    with pytest.raises(InvalidInputError, match="instruction 0"):
        convert_circuit_object(circuit)


@pytest.mark.parametrize("qubit_count", [1, 2, 5])
def test_controlled_cirq_gate_keeps_the_phase_that_its_decomposition_omits(qubit_count):
    class FlipGate(cirq.Gate):
        def _num_qubits_(self):
            return qubit_count

        def _unitary_(self):
            return cirq.unitary(cirq.DensePauliString("X" * qubit_count))

        def _decompose_(self, qubits):
            return [cirq.XPowGate(global_shift=-0.5)(qubits[0]), *cirq.X.on_each(qubits[1:])]

    control, *targets = cirq.LineQubit.range(qubit_count + 1)
    expected = stim.Circuit("\n".join(f"CX 0 {target.x}" for target in targets)).to_tableau()
    gate = FlipGate()
    for operation in (gate(*targets).controlled_by(control), gate.controlled()(control, *targets)):
        text = convert_circuit_object(cirq.Circuit(operation))
        assert stim.Circuit(text).to_tableau() == expected


@pytest.mark.parametrize("is_controlled", [False, True])
def test_wide_parallel_cirq_gate_is_converted_without_its_matrix(is_controlled):
    class FlipGate(cirq.Gate):
        def _num_qubits_(self):
            return 1

        def _unitary_(self):
            return cirq.unitary(cirq.X)

        def _decompose_(self, qubits):
            return [cirq.XPowGate(global_shift=-0.5)(*qubits)]

    control, *targets = cirq.LineQubit.range(41)
    operation = cirq.parallel_gate_op(FlipGate(), *targets)
    if is_controlled:
        operation = operation.controlled_by(control)
    prefix = "CX 0" if is_controlled else "X"
    expected = stim.Circuit("\n".join(f"{prefix} {target.x}" for target in targets))
    text = convert_circuit_object(cirq.Circuit(operation))
    assert stim.Circuit(text).to_tableau() == expected.to_tableau()


@pytest.mark.parametrize("phase", [1, 1j])
@pytest.mark.parametrize(
    ("control_count", "values"),
    [(10, None), (200, None), (10, cirq.SumOfProducts([[1] * 10, [0] * 10]))],
)
def test_cirq_gate_with_many_controls_is_refused_without_its_matrix(
    monkeypatch, control_count, values, phase
):
    class FlipGate(cirq.testing.SingleQubitGate):
        def _unitary_(self):
            return phase * np.array([[0, 1], [1, 0]])

        def _decompose_(self, qubits):
            return [cirq.X(*qubits)]

    def compute_small_unitary(value, *arguments):
        if cirq.num_qubits(value, 0) > 10:
            pytest.fail("a matrix on over 10 qubits was requested")
        return compute_unitary(value, *arguments)

    compute_unitary = cirq.unitary
    monkeypatch.setattr(cirq, "unitary", compute_small_unitary)
    target, *controls = cirq.LineQubit.range(control_count + 1)
    operation = FlipGate()(target).controlled_by(*controls, control_values=values)
    with pytest.raises(InvalidInputError):
        convert_circuit_object(cirq.Circuit(operation))


def test_equal_cirq_gates_with_different_matrices_are_converted_separately():
    first, second = (
        cirq.ControlledGate(cirq.PhasedXZGate(x_exponent=x, z_exponent=0, axis_phase_exponent=a))
        for x, a in ((1, 0), (-1, 1))
    )
    assert first == second and not np.allclose(cirq.unitary(first), cirq.unitary(second))
    circuit = cirq.Circuit(gate(*cirq.LineQubit.range(2)) for gate in (first, second))
    expected = stim.Tableau.from_unitary_matrix(circuit.unitary(), endian="big")
    assert stim.Circuit(convert_circuit_object(circuit)).to_tableau() == expected


@pytest.mark.parametrize("qubit_count", [2, 7])
@pytest.mark.parametrize("is_annotated", [False, True])
def test_evolution_is_not_replaced_by_a_clifford_trotter_step(qubit_count, is_annotated):
    def convert_evolution(*terms):
        operator = SparsePauliOp([term.rjust(qubit_count, "I") for term in terms])
        gate, circuit = (
            library.PauliEvolutionGate(operator, pi / 2),
            qiskit.QuantumCircuit(qubit_count),
        )
        modified = qiskit.circuit.AnnotatedOperation(gate, qiskit.circuit.InverseModifier())
        circuit.append(modified if is_annotated else gate, circuit.qubits)
        return convert_circuit_object(circuit)

    assert stim.Circuit(convert_evolution("ZZ", "XX")).num_qubits == 2
    with pytest.raises(InvalidInputError, match=r"Clifford|do not commute"):
        convert_evolution("ZZ", "XI", "IX")


@pytest.mark.parametrize("terms", [["ZZ"], ["ZZ", "XI"]])
def test_evolution_with_zero_coefficients_is_the_identity(terms):
    circuit = qiskit.QuantumCircuit(2)
    circuit.append(library.PauliEvolutionGate(SparsePauliOp(terms, [0] * len(terms)), 1.0), [0, 1])
    assert stim.Circuit(convert_circuit_object(circuit)).to_tableau() == stim.Tableau(2)


@pytest.mark.parametrize(
    "gate",
    [
        library.XGate().power(0.5, annotated=True).inverse(),
        library.HGate().power(2, annotated=True).power(0.5),
        library.PauliGate("YXY").power(0.5, annotated=True).power(3).inverse(),
    ],
)
def test_modifiers_around_a_root_apply_in_their_order(gate):
    circuit = qiskit.QuantumCircuit(gate.num_qubits)
    circuit.append(gate, circuit.qubits)
    assert_same_unitary(convert_circuit_object(circuit), Operator(circuit).data, "little")


@pytest.mark.parametrize("exporter", [qasm2, qasm3])
def test_exported_pauli_product_rotation_imports(exporter):
    circuit = qiskit.QuantumCircuit(2)
    circuit.append(library.PauliProductRotationGate(Pauli("XZ"), pi / 2), [0, 1])
    assert_same_unitary(convert_qasm(exporter.dumps(circuit)), Operator(circuit).data, "little")


@pytest.mark.parametrize("power", [-1, 3])
@pytest.mark.parametrize(
    "gate",
    [
        library.DiagonalGate([1, 1j, 1, -1j]),
        library.GraphStateGate(1 - np.eye(6)),
        library.UCGate([np.eye(2, dtype=complex), library.YGate().to_matrix()]),
        library.UCRZGate([0, pi]),
    ],
)
def test_modifiers_apply_to_library_gates_that_the_transpiler_cannot_modify(gate, power):
    circuit = qiskit.QuantumCircuit(gate.num_qubits)
    circuit.append(gate.power(power, annotated=True), circuit.qubits)
    assert_same_unitary(convert_circuit_object(circuit), Operator(circuit).data, "little")
