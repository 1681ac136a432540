"""An imported operation has the time and the noise of one, however Stim spells it."""

import numpy as np
import pytest
import stim
from qiskit import QuantumCircuit, qasm2, qasm3
from qiskit.circuit import library
from qiskit.quantum_info import Operator, random_clifford

from qpunet import Sweep
from qpunet.simulation.circuit.importers.conversion import convert_circuit_object, convert_qasm
from qpunet.simulation.circuit.noise_model import add_noise


def build_sweep(circuit, qpu_count=1, **options):
    return Sweep(circuit={"path": circuit, **options}, network={"qpu_count": qpu_count})


def convert_circuit(circuit, **options):
    sweep = build_sweep(circuit, **options)
    text = sweep.submission.get_circuit_text(sweep.configurations[0])
    return stim.Circuit(text.decode() if isinstance(text, bytes) else text)


def list_channels(circuit, model):
    converted = convert_circuit(circuit, noise=0.01, noise_model=model)
    return [str(line) for line in converted if stim.gate_data(line.name).is_noisy_gate]


def predict_duration(circuit, qpu_count=1):
    summary = build_sweep(circuit, qpu_count)._compile_configuration(0).summary
    return summary["predicted"]["mean_duration_s"]


def build_circuit(append_gates):
    circuit = QuantumCircuit(2, 2)
    append_gates(circuit)
    circuit.measure([0, 1], [0, 1])
    return circuit


@pytest.mark.parametrize(
    "append_gate",
    [
        lambda circuit: circuit.ecr(0, 1),
        lambda circuit: circuit.rzx(np.pi / 2, 0, 1),
        lambda circuit: circuit.cx(0, 1, ctrl_state=0),
    ],
)
def test_gate_without_a_name_in_stim_costs_as_much_as_cx(append_gate):
    circuit, reference = build_circuit(append_gate), build_circuit(lambda c: c.cx(0, 1))
    for model in ("standard", "si1000"):
        assert list_channels(circuit, model) == list_channels(reference, model)
    for qpu_count in (1, 2):
        expected_s = predict_duration(reference, qpu_count)
        assert predict_duration(circuit, qpu_count) == pytest.approx(expected_s)


@pytest.mark.parametrize("seed", range(60))
def test_two_qubit_clifford_is_at_most_one_two_qubit_gate(seed):
    circuit = QuantumCircuit(2)
    circuit.unitary(random_clifford(2, seed).to_matrix(), [0, 1])
    expected = stim.Tableau.from_unitary_matrix(Operator(circuit).data, endian="little")
    assert (convert_circuit(circuit) + stim.Circuit("I 1")).to_tableau() == expected
    if expected.x_output(0)[1] or expected.z_output(0)[1]:
        assert list_channels(circuit, "standard") == ["DEPOLARIZE2(0.01) 0 1"]


def test_gate_between_cancelling_rotations_stays_one_gate():
    circuit = QuantumCircuit(2)
    circuit.rz(0.3, 0)
    circuit.iswap(0, 1)
    circuit.rz(-0.3, 1)
    assert convert_circuit(circuit).to_tableau() == stim.Tableau.from_named_gate("ISWAP")
    assert list_channels(circuit, "standard") == ["DEPOLARIZE2(0.01) 0 1", "DEPOLARIZE1(0.01) 0 1"]


def test_feedback_on_zero_costs_as_much_as_feedback_on_one():
    circuits = [QuantumCircuit(2, 2), QuantumCircuit(2, 2)]
    for value, circuit in enumerate(circuits):
        circuit.measure(0, 0)
        with circuit.if_test((circuit.clbits[0], value)):
            circuit.x(1)
        circuit.measure(1, 1)
        assert convert_circuit(circuit).reference_sample().tolist() == [False, not value]
    assert list_channels(circuits[0], "si1000") == list_channels(circuits[1], "si1000")
    assert predict_duration(circuits[0]) == predict_duration(circuits[1])


@pytest.mark.parametrize("exporter", [qasm2, qasm3])
@pytest.mark.parametrize(
    "gates",
    [
        [library.ECRGate(), library.iSwapGate(), library.DCXGate(), library.SXdgGate()],
        [gate(ctrl_state=0) for gate in (library.CXGate, library.CYGate, library.CZGate)],
        [library.CPhaseGate(angle, ctrl_state=0) for angle in (np.pi, -np.pi)],
        [gate(np.pi / 2) for gate in (library.RXXGate, library.RYYGate, library.RZZGate)],
        [library.RZXGate(angle) for angle in (np.pi / 2, -np.pi / 2)],
        [library.XXPlusYYGate(np.pi), library.XXMinusYYGate(np.pi)],
        [library.UnitaryGate(gate) for gate in (library.ECRGate(), library.iSwapGate())],
    ],
)
def test_exported_library_gate_is_converted_like_its_object(exporter, gates):
    circuit = QuantumCircuit(2)
    for gate in gates:
        circuit.append(gate, [1, 0][: gate.num_qubits])
    assert convert_qasm(exporter.dumps(circuit)) == convert_circuit_object(circuit)


@pytest.mark.parametrize("name", ["ecr", "rzx", "cz", "custom", "custom_o0"])
def test_other_defined_gate_keeps_its_body(name):
    definition = f"gate {name} a, b {{ U(pi/2, 0, pi) b; CX a, b; U(pi/2, 0, pi) b; }}"
    text = convert_qasm(f"OPENQASM 2.0; {definition} qreg q[2]; {name} q[0], q[1];")
    assert stim.Circuit(text) == stim.Circuit("H 1\nCX 0 1\nH 1")


@pytest.mark.parametrize("is_annotated", [False, True])
@pytest.mark.parametrize(("count", "expected"), [(1, "ISWAP_DAG"), (2, "ISWAP"), (3, "ISWAP_DAG")])
def test_inverse_of_iswap_has_one_channel(count, expected, is_annotated):
    circuit = QuantumCircuit(2)
    circuit.iswap(0, 1)
    for index in range(count):
        circuit = circuit.inverse(annotated=is_annotated and index == count - 1)
    assert add_noise(convert_circuit_object(circuit), 0.001).splitlines() == [
        f"{expected} 0 1",
        "DEPOLARIZE2(0.001) 0 1",
    ]


def test_custom_object_named_like_the_inverse_of_iswap_keeps_its_body():
    body, circuit = QuantumCircuit(2, name="iswap_dg"), QuantumCircuit(2)
    body.sdg([0, 1])
    body.cz(0, 1)
    body.swap(0, 1)
    circuit.append(body.to_gate(), [0, 1])
    assert convert_circuit(circuit) == stim.Circuit("S_DAG 0 1\nCZ 0 1\nSWAP 0 1")


@pytest.mark.parametrize(
    "gate",
    [
        library.iSwapGate(),
        library.ECRGate(),
        library.DCXGate(),
        library.RZXGate(np.pi / 2),
        library.CYGate(ctrl_state=0),
    ],
)
def test_inverse_of_an_exported_library_gate_is_converted_like_its_object(gate):
    circuit = QuantumCircuit(2)
    circuit.append(gate, [1, 0])
    expected = convert_circuit(circuit.inverse())
    assert add_noise(str(expected), 0.001).count("DEPOLARIZE") == 1
    loaded = qasm2.loads(qasm2.dumps(circuit), custom_instructions=qasm2.LEGACY_CUSTOM_INSTRUCTIONS)
    header, _, call = qasm3.dumps(circuit).rstrip().rpartition("\n")
    for text in (
        qasm2.dumps(circuit.inverse()),
        qasm3.dumps(circuit.inverse()),
        qasm2.dumps(loaded.inverse()),
        *(f"{header} {modifier} @ {call}" for modifier in ("inv", "pow(-1)", "inv @ inv @ inv")),
    ):
        assert stim.Circuit(convert_qasm(text)) == expected, text


def test_inverse_of_brakets_iswap_is_one_gate():
    text = "qubit[2] q; inv @ iswap q[0], q[1]; inv @ inv @ iswap q[0], q[1];"
    assert convert_qasm(text) == "ISWAP_DAG 0 1\nISWAP 0 1\n"
