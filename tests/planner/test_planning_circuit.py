"""The planning circuit has every logical class, and does not depend on the logical basis."""

import functools

import numpy as np
import pytest

from qpunet.simulation.circuit import codes, css_codes
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.compiler.cache import StageCache
from qpunet.simulation.estimation.prediction import measure_distances
from qpunet.simulation.planner.planning_circuit import build_planning_circuit
from qpunet.simulation.planner.routing.assignment import Assignment


def generate_memory(name, rounds, basis):
    return generate_circuit_text(f"surface_code:{name}_memory_{basis.lower()}", 5, rounds, 0.001)


def build_planning(text, objective="accuracy"):
    return build_planning_circuit(parse_circuit(text), objective, StageCache(None, ""))


@pytest.mark.parametrize("rounds", [2, 3, 9, 20])
@pytest.mark.parametrize("name", ["rotated", "unrotated"])
def test_memories_give_one_circuit_with_both_classes_at_full_distance(name, rounds):
    x, z = (build_planning(generate_memory(name, rounds, basis)) for basis in "XZ")
    assert x.compute_digest() == z.compute_digest()
    assert measure_distances(x.circuit) == {0: 5, 1: 5}


@pytest.mark.parametrize(
    ("generate", "code", "logical_qubit_count"),
    [
        (codes.generate_code_memory, css_codes.build_color_code(5), 1),
        (codes.generate_code_memory, css_codes.build_bicycle_code(), 12),
        (codes.generate_transversal_cnot, css_codes.build_surface_code(3), 2),
    ],
)
def test_each_logical_qubit_has_two_classes(generate, code, logical_qubit_count):
    generate = functools.partial(generate, code, 3, 0.001)
    x, z = (build_planning(generate(basis=basis)) for basis in "XZ")
    assert x.compute_digest() == z.compute_digest()
    assert len(x.circuit.observables) == 2 * logical_qubit_count


def test_class_that_no_detector_protects_does_not_count():
    planning = build_planning(generate_circuit_text("repetition_code:memory", 7, 4, 0.01))
    assert measure_distances(planning.circuit) == {0: 7}
    assert len(planning.circuit.observables) == 1


def test_assignment_of_a_long_circuit_repeats_the_middle_period():
    planning = build_planning("REPEAT 11 {\nCX 0 1 1 2\nMR 1\n}", "ebits")
    pins = np.arange(32)
    extended = planning.extend_assignment(Assignment(None, pins, pins[::2] // 2, pins))
    assert extended.sites.tolist() == [*range(8), *[8, 9] * 3, *range(8, 16)]
