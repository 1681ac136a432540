import doctest
from pathlib import Path

import cirq
import numpy as np
import pandas as pd
import pytest
import qiskit
import stim

import qpunet.client.sweep
from qpunet import InvalidInputError, Sweep

NETWORK = {"qpu_count": 2}
BELL = stim.Circuit("H 0\nCX 0 1\nM 0 1")
QASM_2 = """\ufeffOPENQASM 2.0;\r\ninclude "qelib1.inc";\r\nqreg q[2]; creg c[2];
h q[0]; cx q[0], q[1]; measure q -> c;"""
QASM_3 = """OPENQASM 3.0; include "stdgates.inc"; qubit[2] q; bit[2] c;
h q[0]; cx q[0], q[1]; c = measure q;"""


def get_circuits(sweep):
    return [
        stim.Circuit(sweep.submission.get_circuit_text(c).decode()) for c in sweep.configurations
    ]


def test_every_kind_of_input_gives_the_same_circuit(tmp_path):
    (tmp_path / "2.QASM").write_text(QASM_2)
    (tmp_path / "3.qasm").write_text(QASM_3)
    in_qiskit = qiskit.QuantumCircuit(2, 2)
    in_qiskit.h(0)
    in_qiskit.cx(0, 1)
    in_qiskit.measure([0, 1], [0, 1])
    a, b = cirq.LineQubit.range(2)
    in_cirq = cirq.Circuit(cirq.H(a), cirq.CX(a, b), cirq.measure(a, b))
    sources = [BELL, tmp_path / "2.QASM", str(tmp_path / "3.qasm"), in_qiskit, in_cirq]
    circuits = get_circuits(Sweep(network=NETWORK, sweep={"circuit": sources}))
    assert [stim.Circuit(str(c).replace("TICK", "")) for c in circuits] == [BELL] * len(sources)


def test_stim_object_keeps_full_precision():
    circuit = stim.Circuit("REPEAT 2 {\nX_ERROR(0.123456789012) 0\n}")
    assert get_circuits(Sweep(circuit=circuit, network=NETWORK)) == [circuit]


def test_noise_of_a_noiseless_circuit_can_be_swept():
    sweep = Sweep(circuit=BELL, network=NETWORK, sweep={"circuit.noise": np.array([0.01, 0.02])})
    for circuit, noise in zip(get_circuits(sweep), (0.01, 0.02), strict=True):
        assert f"DEPOLARIZE2({noise}) 0 1" in str(circuit)
    assert [c.circuit.noise for c in sweep.configurations] == [0.01, 0.02]
    assert len({c.circuit.name for c in sweep.configurations}) == 1


def test_non_clifford_gate_is_refused_with_its_file(tmp_path):
    (tmp_path / "t.qasm").write_text(QASM_2.replace("h q[0]", "t q[0]"))
    with pytest.raises(InvalidInputError, match=r"t\.qasm: line 4, .*: t.* not a Clifford"):
        Sweep(circuit=tmp_path / "t.qasm", network=NETWORK)


def test_reference_sweep_has_the_reference_points():
    sweep = Sweep.from_file(Path(__file__).parents[2] / "examples" / "reference_sweep.toml")
    assert len(set(sweep.configurations)) == 300
    values = {(c.circuit.distance, c.round_count, c.shots, c.qpu.t2) for c in sweep.configurations}
    assert values == {(31, 54, 1_000_000, 60)}


def test_docstring_example():
    outcome = doctest.testmod(qpunet.client.sweep)
    assert outcome.failed == 0 < outcome.attempted


@pytest.mark.parametrize("seeds", [range(10**30), np.broadcast_to(0, 10**12)])
def test_huge_range_or_array_is_refused_before_it_is_expanded(seeds):
    with pytest.raises(InvalidInputError, match="exceeds the limit of 8,000,000 entries"):
        Sweep(circuit=stim.Circuit("H 0"), network={"qpu_count": 1}, sweep={"seed": seeds})


def test_a_pandas_series_is_a_list():
    sweep = Sweep(circuit=BELL, network=NETWORK, sweep={"seed": pd.Series([4, 7])})
    assert [configuration.seed for configuration in sweep.configurations] == [4, 7]


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ("study.toml", "use Sweep.from_file"),
        ({"circuit": "H 0\nM 0"}, "pass Stim text as a stim.Circuit"),
    ],
)
def test_a_likely_mistake_gets_its_remedy(settings, message):
    with pytest.raises(InvalidInputError, match=message):
        Sweep(settings, network=NETWORK)
