"""Circuits as Braket, pytket, Cirq and Qiskit's transpiler write them."""

import cirq
import pytest
import stim
from qiskit import QuantumCircuit, qasm3, transpile
from qiskit.circuit.library import LinearFunction, PermutationGate, SGate
from qiskit.providers.fake_provider import GenericBackendV2
from qiskit.quantum_info import Operator

from qpunet import Sweep
from qpunet.simulation.circuit.importers.conversion import convert_circuit_object, convert_qasm
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.support.errors import InvalidInputError

BRAKET = "OPENQASM 3.0;\nbit[2] v;\nqubit[2] q;\n"
QUANTINUUM = 'OPENQASM 2.0;\ninclude "hqslib1.inc";\nqreg q[2];\ncreg c[2];\n'


@pytest.mark.parametrize(
    ("program", "expected"),
    [
        (BRAKET + "x q[0];\ncnot q[0], q[1];\nv[1] = measure q[1];", "X 0\nCX 0 1\nM 1"),
        (BRAKET + "si q[0];\nvi q[1];\niswap q[0], q[1];", "S_DAG 0\nSQRT_X_DAG 1\nISWAP 0 1"),
        (BRAKET + "gpi2(0) q[0];\nms(0, 0, pi/2) q[0], q[1];", "SQRT_X 0\nSQRT_XX 0 1"),
        (BRAKET + "xy(pi) q[0], q[1];\nctrl @ z q[0], q[1];", "ISWAP 0 1\nCZ 0 1"),
        (
            BRAKET + "h q[0];\n#pragma braket noise pauli_channel(0.1, 0.2, 0.3) q[0]\n"
            "#pragma braket noise bit_flip(0.25) q[1]\n",
            "H 0\nPAULI_CHANNEL_1(0.1, 0.2, 0.3) 0\nX_ERROR(0.25) 1",
        ),
        (QUANTINUUM + "U1q(0.5*pi,0.5*pi) q[0];\nZZ q[0],q[1];", "SQRT_Y 0\nSQRT_ZZ 0 1"),
        (
            QUANTINUUM + "Rz(1/2*pi) q[0];\nmeasure q[0] -> c[1];\nif(c[1]==1) x q[1];",
            "S 0\nM 0\nCX rec[-1] 1",
        ),
    ],
)
def test_dialects_of_openqasm_convert(program, expected):
    assert stim.Circuit(convert_qasm(program)) == stim.Circuit(expected)


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("#pragma braket noise amplitude_damping(0.1) q[0]", "line 4.*bit_flip"),
        ("#pragma braket noise bit_flip(1.5) q[0]", "line 4.*more than 1"),
        ("#pragma braket result probability all", "line 4.*measure the qubits"),
        ("h q[0];\nti q[0];\nh q[0];", "line 5.*not a Clifford"),
    ],
)
def test_unsupported_braket_line_is_named(line, message):
    with pytest.raises(InvalidInputError, match=message):
        convert_qasm(BRAKET + line)


@pytest.mark.parametrize(
    ("channel", "expected"),
    [
        (cirq.phase_damp(0.36), "Z_ERROR(0.1) 0"),
        (cirq.generalized_amplitude_damp(0.5, 0.36), "PAULI_CHANNEL_1(0.09, 0.09, 0.01) 0"),
    ],
)
def test_pauli_channels_with_other_kraus_operators_convert(channel, expected):
    text = convert_circuit_object(cirq.Circuit(channel(cirq.LineQubit(0))))
    assert stim.Circuit(text).approx_equals(stim.Circuit(expected), atol=1e-12)


@pytest.mark.parametrize(
    "operation",
    [PermutationGate([2, 0, 1]), LinearFunction([[1, 1], [0, 1]]), SGate().inverse(annotated=True)],
)
def test_operations_without_a_definition_convert(operation):
    circuit = QuantumCircuit(operation.num_qubits)
    circuit.append(operation, circuit.qubits)
    expected = stim.Tableau.from_unitary_matrix(Operator(circuit).data, endian="little")
    assert stim.Circuit(convert_circuit_object(circuit)).to_tableau() == expected


def test_transpiled_delay_converts_with_the_remedy_of_its_error(tmp_path):
    circuit = QuantumCircuit(1, 1)
    circuit.x(0)
    circuit.delay(20, 0, "us")
    circuit.measure(0, 0)
    transpiled = transpile(circuit, GenericBackendV2(2, dt=2e-9, seed=1), seed_transpiler=1)
    (tmp_path / "delay.qasm").write_text(qasm3.dumps(transpiled))
    for source in (transpiled, tmp_path / "delay.qasm"):
        with pytest.raises(InvalidInputError, match=r"set circuit\.dt"):
            Sweep(circuit=source, network={"qpu_count": 1})
        sweep = Sweep(circuit={"path": source, "dt": "2 ns"}, network={"qpu_count": 1})
        (text,) = sweep.submission.circuits.values()
        assert parse_circuit(text).waits["duration_s"].sum() == pytest.approx(20e-6)
