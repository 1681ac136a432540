import itertools

import pytest
import stim

from qpunet.simulation.circuit import gates, model
from qpunet.simulation.circuit.commutation import anticommute
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.compiler.export import format_circuit
from tests.support.random_circuits import GATES, UNITARY_NAMES

TWO_QUBIT_NAMES = [name for name in UNITARY_NAMES if GATES[name].is_two_qubit_gate]
GATE2_COUNTS = {
    "II": 0,
    "SWAP": 3,
    **dict.fromkeys(["ISWAP", "ISWAP_DAG", "CXSWAP", "SWAPCX", "CZSWAP"], 2),
}


@pytest.mark.parametrize("name", gates.SINGLE_QUBIT_NAMES)
def test_conjugation_tables_match_unitary_matrices(name):
    unitary, code = GATES[name].unitary_matrix, gates.SINGLE_QUBIT_CODES[name]
    matrices = [GATES[pauli].unitary_matrix for pauli in model.PAULI_NAMES]
    for pauli, matrix in enumerate(matrices):
        sign = -1 if gates.CONJUGATED_SIGN[code, pauli] else 1
        image = sign * matrices[gates.CONJUGATED_PAULI[code, pauli]]
        assert image == pytest.approx(unitary @ matrix @ unitary.conj().T, abs=1e-6)


def test_anticommute_matches_stim():
    for (p, left), (q, right) in itertools.product(enumerate(model.PAULI_NAMES), repeat=2):
        assert anticommute(p, q) != stim.PauliString(left).commutes(stim.PauliString(right))


@pytest.mark.parametrize("name", TWO_QUBIT_NAMES)
def test_two_qubit_gate_is_one_exact_group_with_fewest_gates(name):
    text = f"{name} 1 0\n"
    circuit = parse_circuit(text)
    exported = stim.Circuit(format_circuit(circuit) + "I 0 1")
    assert exported.to_tableau() == stim.Circuit(text).to_tableau()
    operations = circuit.operations
    assert (operations["kind"] == model.GATE2).sum() == GATE2_COUNTS.get(name, 1)
    for index, operation in enumerate(operations):
        expected = (model.INSTANT, model.CONTINUES) if index else (model.TWO_QUBIT_GATE_TIME, 0)
        assert (operation["duration"], operation["flags"]) == expected
