"""Waits, detectors and observables, which have an effect although their matrix is the identity."""

import cirq
import pytest
import qiskit
import stim
import stimcirq

from qpunet.simulation.circuit.importers.conversion import convert_circuit_object, convert_qasm
from qpunet.support.errors import InvalidInputError

A, B = cirq.LineQubit.range(2)


class Echo(cirq.testing.SingleQubitGate):
    def _decompose_(self, qubits):
        return [cirq.X(*qubits), cirq.wait(*qubits, micros=2), cirq.X(*qubits)]


def list_errors(circuit):
    """Return the error model by detector coordinates, since Cirq's moments reorder detectors."""
    model = circuit.detector_error_model(flatten_loops=True, approximate_disjoint_errors=True)
    coordinates = {f"D{i}": str(value) for i, value in model.get_detector_coordinates().items()}
    return {
        frozenset(coordinates.get(str(t), str(t)) for t in error.targets_copy()): error.args_copy()[
            0
        ]
        for error in model.flattened()
        if error.type == "error"
    }


@pytest.mark.parametrize("is_flattened", [False, True])
@pytest.mark.parametrize(
    "source",
    [
        stim.Circuit.generated(
            "surface_code:rotated_memory_x",
            distance=3,
            rounds=4,
            after_clifford_depolarization=0.0123456789,
        ),
        stim.Circuit("""
            RY 2
            E(0.1) X0 Y1 Z2
            CXSWAP 0 1
            MR(0.0123456789) !0
            TICK
            CX rec[-1] 1 sweep[0] 0
            TICK
            MY 2
            M 1
            DETECTOR(1) rec[-1]
            DETECTOR(2) rec[-2] rec[-3]
            OBSERVABLE_INCLUDE(1) rec[-3]
        """),
    ],
    ids=["surface_code", "custom_gates"],
)
def test_stimcirq_circuit_keeps_its_error_model(source, is_flattened):
    circuit = stimcirq.stim_circuit_to_cirq_circuit(source, flatten=is_flattened)
    result = stim.Circuit(convert_circuit_object(circuit))
    assert result.num_detectors == source.num_detectors
    assert list_errors(result) == pytest.approx(list_errors(source), rel=1e-12)


@pytest.mark.parametrize(
    ("operation", "message"),
    [
        (stimcirq.DetAnnotation(parity_keys=["missing"]), "missing"),
        (stimcirq.DetAnnotation(parity_keys=["pair"]), "pair"),
        (cirq.I(A).with_tags("barrier"), "use cirq.wait"),
    ],
)
def test_ambiguous_cirq_annotation_is_refused(operation, message):
    circuit = cirq.Circuit(cirq.measure(A, B, key="pair"), cirq.Moment(operation))
    with pytest.raises(InvalidInputError, match=f"moment 1: .*{message}"):
        convert_circuit_object(circuit)


@pytest.mark.parametrize(
    ("operation", "expected"),
    [
        (cirq.wait(A, B, millis=5), "I[barrier] 0 1\nI[delay=0.005s] 0 1"),
        (cirq.I(B).with_tags("delay=3ms"), "I[delay=0.003s] 1"),
        (Echo()(A), "X 0\nI[delay=2e-06s] 0\nX 0"),
    ],
)
def test_cirq_waits_and_moments(operation, expected):
    circuit = cirq.Circuit(operation, cirq.measure(A, B))
    assert convert_circuit_object(circuit) == f"{expected}\nTICK\nM 0 1\n"


def test_waits_give_no_slot_to_an_unused_qubit():
    circuit = qiskit.QuantumCircuit(100)
    circuit.cx(0, 1)
    circuit.delay(5, [0, 7], unit="ms")
    circuit.barrier()
    circuit.barrier()
    circuit.delay(20, unit="ns")
    assert convert_circuit_object(circuit).splitlines() == [
        "CX 0 1",
        "I[delay=0.005s] 0",
        "I[delay=0.005s] 7",
        *["I[barrier] 0 1 7"] * 2,
        *(f"I[delay=2e-08s] {qubit}" for qubit in (0, 1, 7)),
    ]


@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        ("delay[2us] q;", "I[barrier] 0 1\nI[delay=2e-06s] 0\nI[delay=2e-06s] 1\n"),
        ("gate g a, b { s a; barrier a, b; x b; } g q[1], q[0];", "S 1\nI[barrier] 1 0\nX 0\n"),
        ("box { x q; }", "I[barrier] 0 1\nX 0 1\nI[barrier] 0 1\n"),
        ("barrier;", "I[barrier] 0 1\n"),
    ],
)
def test_qasm_waits(statements, expected):
    program = f'OPENQASM 3.0; include "stdgates.inc"; qubit[2] q; h q; {statements}'
    assert convert_qasm(program) == "H 0 1\n" + expected


@pytest.mark.parametrize("name", ["barrier", "delay", "global_phase", "measure"])
def test_custom_operation_with_a_standard_name_keeps_its_definition(name):
    body, circuit = qiskit.QuantumCircuit(1, name=name), qiskit.QuantumCircuit(1)
    body.x(0)
    circuit.append(body.to_instruction(), [0])
    assert convert_circuit_object(circuit) == "X 0\n"
