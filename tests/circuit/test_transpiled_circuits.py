"""Clifford circuits that a transpiler has rewritten with non-Clifford rotations."""

import cirq
import numpy as np
import pytest
import qiskit
import stim
from qiskit.circuit.random import random_clifford_circuit
from qiskit.quantum_info import Operator
from qiskit.transpiler import CouplingMap

from qpunet.simulation.circuit.importers.conversion import convert_circuit_object, convert_qasm
from tests.circuit.test_importers import assert_same_unitary
from tests.support.distributions import assert_same_support, sample_measurements

BASES = ["rz sx x ecr", "rz sx x cz", "rz sx cx", "u cx", "rx ry rxx", "rz rx rzz", "rz sx iswap"]


def transpile_circuit(circuit, basis, level, seed):
    return qiskit.transpile(
        circuit,
        basis_gates=[*basis.split(), "if_else"],
        coupling_map=CouplingMap.from_line(circuit.num_qubits) if seed % 2 else None,
        optimization_level=level,
        seed_transpiler=seed,
    )


def build_dynamic_circuit(seed, qubit_count=5):
    """Return three random Cliffords with measurements, feedback and resets between them."""
    random = np.random.default_rng(seed)
    circuit = qiskit.QuantumCircuit(qubit_count, qubit_count + 2)
    for bit in range(3):
        body = random_clifford_circuit(qubit_count, 4 * qubit_count, seed=random)
        circuit.compose(body, inplace=True)
        measured, corrected, cleared = random.permutation(qubit_count)[:3].tolist()
        if bit < 2:
            circuit.measure(measured, bit)
            circuit.reset(cleared)
            with circuit.if_test((bit, 1)):
                circuit.y(corrected)
    circuit.measure(range(qubit_count), range(2, qubit_count + 2))
    return circuit


def sample_classical_bits(circuit):
    bits = [circuit.find_bit(item.clbits[0]).index for item in circuit.get_instructions("measure")]
    return sample_measurements(convert_circuit_object(circuit), 200)[:, np.argsort(bits)]


@pytest.mark.parametrize("basis", BASES)
@pytest.mark.parametrize(("level", "seed"), [(2, 0), (2, 1), (3, 2), (3, 3)])
def test_transpiled_circuit_keeps_its_unitary(basis, level, seed):
    circuit = transpile_circuit(random_clifford_circuit(4, 60, seed=seed), basis, level, seed)
    for text in (convert_circuit_object(circuit), convert_qasm(qiskit.qasm2.dumps(circuit))):
        assert_same_unitary(text, Operator(circuit).data, "little")


@pytest.mark.parametrize("basis", BASES)
@pytest.mark.parametrize(("level", "seed"), [(2, 0), (2, 1), (3, 2), (3, 3)])
def test_transpiled_circuit_keeps_its_outcomes(basis, level, seed):
    circuit = build_dynamic_circuit(seed)
    transpiled = transpile_circuit(circuit, basis, level, seed)
    assert_same_support(sample_classical_bits(transpiled), sample_classical_bits(circuit))


@pytest.mark.parametrize("basis", BASES[:4])
def test_merging_adds_no_two_qubit_gate(basis):
    circuit = transpile_circuit(random_clifford_circuit(6, 200, seed=1), basis, 3, 1)
    pairs = [
        [target.value for target in group]
        for instruction in stim.Circuit(convert_circuit_object(circuit))
        for group in instruction.target_groups()
        if len(group) == 2
    ]
    assert len(pairs) == circuit.num_nonlocal_gates()
    assert {abs(a - b) for a, b in pairs} == {1}


def test_merged_gates_keep_their_count():
    circuit = qiskit.QuantumCircuit(1)
    for angle in (0.3, 0.4, np.pi / 2 - 0.7):
        circuit.rz(angle, 0)
    assert convert_circuit_object(circuit) == "I 0 0\nS 0\n"


@pytest.mark.parametrize("gateset", [cirq.CZTargetGateset(), cirq.SqrtIswapTargetGateset()])
def test_cirq_circuit_for_a_target_gateset_keeps_its_unitary(gateset):
    qubits = cirq.LineQubit.range(3)
    domain = {cirq.H: 1, cirq.S: 1, cirq.CX: 2, cirq.ISWAP: 2}
    circuit = cirq.testing.random_circuit(qubits, 15, 0.9, domain, random_state=1)
    optimized = cirq.optimize_for_target_gateset(circuit, gateset=gateset)
    assert_same_unitary(convert_circuit_object(optimized), circuit.unitary(qubits), "big")
