import numpy as np
import pytest
import stim

from qpunet.simulation.circuit.coordinates import find_qubit_coordinates
from qpunet.simulation.circuit.parser import parse_circuit


def test_coordinates_are_stims():
    circuit = stim.Circuit.generated("color_code:memory_xyz", distance=5, rounds=3)
    labels = parse_circuit(str(circuit)).qubit_labels
    expected = [circuit.get_final_qubit_coordinates()[label] for label in labels]
    assert find_qubit_coordinates(str(circuit), labels) == np.transpose(expected).tolist()


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("qubit_coords(3) 1\nQUBIT_COORDS[tag](, 0.5, 9) 4 # 1", [[3, 0], [0, 0.5]]),
        ("QUBIT_COORDS(3) 1\n# QUBIT_COORDS(2) 4", None),
        ("QUBIT_COORDS(3) 1\nSHIFT_COORDS(1)\nQUBIT_COORDS(3) 4", None),
    ],
)
def test_unusual_declarations(text, expected):
    assert find_qubit_coordinates(text, np.array([1, 4])) == expected
