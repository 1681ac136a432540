"""The `strips` and `tiles` partitions of a lattice whose indices say nothing."""

import itertools
import random

import numpy as np
import pytest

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
