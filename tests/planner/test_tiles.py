"""The partitions that follow a lattice's coordinates, whatever its indices."""

import itertools
import random

import numpy as np
import pytest
import stim

from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.planner.placement.tiles import partition_between_lines
from qpunet.support.errors import RefusalError
from tests.support.simulation import compile_text


@pytest.mark.parametrize("has_coordinates", [True, False])
@pytest.mark.parametrize(
    ("partition", "qpu_count", "expected"), [("strips", 4, (3, 8)), ("tiles", 6, (4, 4))]
)
def test_blocks_are_the_rectangles_with_the_shortest_borders(
    has_coordinates, partition, qpu_count, expected
):
    points = list(itertools.product(range(12), range(8)))
    random.Random(0).shuffle(points)
    lines = [f"QUBIT_COORDS{point} {index}" for index, point in enumerate(points)] * has_coordinates
    for (a, first), (b, second) in itertools.combinations(enumerate(np.array(points)), 2):
        lines += [f"CZ {a} {b}\nH {a} {b}"] * int(abs(first - second).sum() == 1)
    plan = {"partition": partition, "remote_gate": "gate", "packing": "none"}
    compiled = compile_text("\n".join(lines), {"network": {"qpu_count": qpu_count}, "plan": plan})
    blocks = [np.array(points)[compiled.plan.routing.placement == qpu] for qpu in range(qpu_count)]
    assert {tuple(np.ptp(block, axis=0) + 1) for block in blocks} == {expected}


def test_coordinates_take_precedence_over_the_gates():
    text = (
        "".join(f"QUBIT_COORDS({x}, {x}) {q}\n" for q, x in enumerate([0, 2, 1, 3])) + "CZ 0 1 2 3"
    )
    sections = {"network": {"qpu_count": 2}, "plan": {"partition": "strips"}}
    qpus = compile_text(text, sections).summary["partition"]
    assert qpus[0] == qpus[2] != qpus[1] == qpus[3]


@pytest.mark.parametrize("distance", [3, 5, 7, 9])
@pytest.mark.parametrize(("partition", "axis"), [("columns", 0), ("rows", 1)])
def test_seam_is_straight_and_central_at_every_distance(distance, partition, axis):
    text = generate_circuit_text("surface_code:rotated_memory_x", distance, 2, 0.001)
    plan = {"partition": partition, "remote_gate": "gate", "packing": "none"}
    network = {"qpu_count": 2, "data_qubits": 100}
    summary = compile_text(text, {"network": network, "plan": plan}).summary
    for qubit, point in stim.Circuit(text).get_final_qubit_coordinates().items():
        assert summary["partition"][qubit] == (point[axis] > distance)
    assert summary["ebits_per_shot"] == 2 * (2 * distance - 1)


@pytest.mark.parametrize(
    ("data_slots", "expected"),
    [([3, 3, 6], [0, 1, 2, 2]), ([6, 6, 3], [0, 1, 1, 2]), ([4] * 3, None)],
)
def test_lines_stay_whole_within_the_data_slots(data_slots, expected):
    placement = partition_between_lines(
        np.repeat(np.arange(4), 3), np.repeat(np.arange(3), 4), np.array(data_slots)
    )
    assert (placement if placement is None else placement[::3].tolist()) == expected


@pytest.mark.parametrize(
    ("coordinates", "message"),
    [("", "needs QUBIT_COORDS"), ("QUBIT_COORDS(0, 0) 0 1", "1 columns of up to 2 qubits among 2")],
)
def test_impossible_straight_seam_is_refused(coordinates, message):
    sections = {"network": {"qpu_count": 2}, "plan": {"partition": "columns"}}
    with pytest.raises(RefusalError, match=message):
        compile_text(f"{coordinates}\nCZ 0 1", sections)
