"""An export keeps coordinates and tags. Stim reads both the input and the export."""

import re

import pytest
import stim

from qpunet import Sweep
from qpunet.simulation.circuit.generators import generate_circuit_text
from tests.support.random_circuits import generate_mirror_circuit
from tests.support.simulation import IDEAL_NETWORK, compile_text

NETWORK = {"network": {"qpu_count": 3}}
PLANS = [
    {"plan": {"partition": "random", "remote_gate": style, "packing": "full"}}
    for style in ("gate", "state")
]
SHIFTED_TEXT = r"""
    QUBIT_COORDS(9, 9) 100
    SHIFT_COORDS(0.1234567890123)
    qubit_coords[Data](1, , 3) 7 20
    REPEAT 3 {
        REPEAT[inner] 2 { CX 7 20 20 31
            M 31
            DETECTOR[Flag #1 é \C](0.1, 2) rec[-1]
            SHIFT_COORDS(0.2, 0, 1)
        }
        DETECTOR
        DETECTOR(5) rec[-1]
        DETECTOR(0, 0, 0, 4) rec[-2]
    }
    QUBIT_COORDS(2) 31
    OBSERVABLE_INCLUDE[Logical](1) rec[-1]
"""


def list_tags(circuit, name):
    return [item.tag for item in circuit.flattened() if item.name == name]


def get_errors_by_tag(text):
    error_model = stim.Circuit(text).detector_error_model(
        approximate_disjoint_errors=True, flatten_loops=True
    )
    errors = (item for item in error_model if item.type == "error")
    return {(item.tag, str(item.targets_copy())): item.args_copy()[0] for item in errors}


@pytest.mark.parametrize("plan", PLANS)
@pytest.mark.parametrize(
    "text",
    [SHIFTED_TEXT, generate_circuit_text("color_code:memory_xyz", 5, 7, 0.001)],
    ids=["shifted", "color_code"],
)
def test_coordinates_equal_the_inputs(text, plan):
    compiled = compile_text(text, NETWORK, plan)
    source, exported = stim.Circuit(text), stim.Circuit(compiled.export())
    expected = source.get_detector_coordinates()
    assert any(expected.values())
    assert exported.get_detector_coordinates() == {
        detector: pytest.approx(values, rel=1e-14) for detector, values in expected.items()
    }
    assert list_tags(exported, "DETECTOR") == list_tags(source, "DETECTOR")
    assert set(list_tags(exported, "OBSERVABLE_INCLUDE")) >= set(
        list_tags(source, "OBSERVABLE_INCLUDE")
    )
    positions = source.get_final_qubit_coordinates()
    labels = compiled.circuit.qubit_labels.tolist()
    assert exported.get_final_qubit_coordinates() == dict(enumerate(map(positions.get, labels)))


def test_qubit_coordinates_are_on_the_slots_that_the_gates_act_on():
    text = "QUBIT_COORDS(1) 5\nQUBIT_COORDS(2) 9\nQUBIT_COORDS(3) 12\nS 12\nH 5\nCX 5 9"
    exported = stim.Circuit(compile_text(text, NETWORK, PLANS[0]).export())
    positions = exported.get_final_qubit_coordinates()
    targets = {item.name: item.targets_copy()[0].value for item in exported}
    assert (positions[targets["S"]], positions[targets["H"]]) == ([3], [1])


@pytest.mark.parametrize("plan", PLANS)
@pytest.mark.parametrize("seed", range(8))
def test_every_fault_keeps_its_tag(seed, plan):
    text = re.sub(r"(?m)^\w+", lambda m: f"{m[0]}[At {m.start()}]", generate_mirror_circuit(seed))
    expected = get_errors_by_tag(text)
    assert len({tag for tag, _ in expected}) > 1
    ideal = get_errors_by_tag(compile_text(text, NETWORK, IDEAL_NETWORK, plan).export())
    assert ideal == pytest.approx(expected, rel=1e-9)
    noisy = get_errors_by_tag(compile_text(text, NETWORK, plan).export())
    assert {key: p for key, p in noisy.items() if key[0]} == pytest.approx(expected, rel=1e-9)


def test_tags_survive_a_circuit_object_and_the_noise_model():
    circuit = stim.Circuit("H[Prepare] 0\nCX[Seam] 0 1\nM[Final] 0 1\nDETECTOR[Z](1) rec[-1]")
    sweep = Sweep(circuit={"path": circuit, "noise": 0.01}, network={"qpu_count": 2})
    tagged = {(item.name, item.tag) for item in stim.Circuit(sweep.export())}
    assert tagged >= {("H", "Prepare"), ("CX", "Seam"), ("M", "Final"), ("DETECTOR", "Z")}


def test_backslash_that_stim_would_reject_is_escaped():
    exported = stim.Circuit(compile_text(r"H[a\b] 0", {"network": {"qpu_count": 1}}).export())
    assert list_tags(exported, "H") == [r"a\b"]
