import pytest
import stim

from qpunet.simulation.circuit.codes import build_surface_code, generate_transversal_circuit


@pytest.mark.parametrize("basis", "XZ")
def test_layers_of_cnots_keep_the_detectors_and_the_distance(basis):
    layers = [[(0, 1), (3, 2)], [(2, 0)], [(1, 3), (0, 2)]]
    text = generate_transversal_circuit(build_surface_code(3), layers, 1, 0.001, basis=basis)
    circuit = stim.Circuit(text)
    assert (circuit.num_qubits, circuit.num_observables) == (4 * 17, 4)
    assert len(circuit.shortest_graphlike_error()) == 3
