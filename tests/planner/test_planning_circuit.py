"""The planning circuit has every logical class, and does not depend on the logical basis."""

import functools
import itertools

import numpy as np
import pytest
import stim

from benchmarks.planning.planner_circuits import generate_lattice_surgery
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


def remove_detectors(text, is_removed):
    """Return `text` without the detectors for whose index `is_removed` is true."""
    circuit, indices = stim.Circuit(text).flattened(), itertools.count()
    return "\n".join(
        str(item) for item in circuit if item.name != "DETECTOR" or not is_removed(next(indices))
    )


@pytest.mark.parametrize("rounds", [2, 5, 20])
@pytest.mark.parametrize("basis", "XZ")
def test_detectors_of_one_basis_give_the_circuit_with_all_detectors(basis, rounds):
    text = generate_memory("rotated", rounds, basis)
    coordinates = stim.Circuit(text).get_detector_coordinates()
    own_checks = {(x, y) for x, y, time in coordinates.values() if time == 0}
    reduced = remove_detectors(text, lambda index: tuple(coordinates[index][:2]) not in own_checks)
    assert stim.Circuit(reduced).num_detectors < 0.8 * len(coordinates)
    assert build_planning(reduced).compute_digest() == build_planning(text).compute_digest()


@pytest.mark.parametrize(
    "text",
    [
        generate_circuit_text("toric_code:memory_x", 4, 4, 0.001),
        generate_circuit_text("honeycomb_code:memory_x", 5, 5, 0.001),
        generate_circuit_text("surface_code:lattice_surgery_z", 3, 3, 0.001),
        generate_lattice_surgery(3, 3, "X", 0.001),
    ],
    ids=["toric", "honeycomb", "surgery", "MPP surgery"],
)
def test_undeclared_checks_protect_every_class_at_full_distance(text):
    complete = build_planning(text).circuit
    reduced = build_planning(remove_detectors(text, lambda index: index % 3 == 0)).circuit
    assert len(reduced.observables) == len(complete.observables) == 4
    assert len(reduced.detectors) == len(complete.detectors)
    assert measure_distances(reduced) == measure_distances(complete)


@pytest.mark.parametrize(
    "separator", ["DEPOLARIZE1(0.001) 0\n", ""], ids=["noise between rounds", "adjacent rounds"]
)
def test_undeclared_checks_that_are_far_larger_than_the_detectors_protect_their_class(separator):
    # A Bacon-Shor code of 3 rows and 7 columns declares only its Z checks, of 3 results a round.
    x_gauges = " ".join(f"X{qubit}*X{qubit + 7}" for qubit in range(14))
    z_gauges = " ".join(f"Z{7 * y + x}*Z{7 * y + x + 1}" for x in range(6) for y in range(3))
    measurements = f"{separator}MPP {x_gauges}\nMPP {z_gauges}\n"

    def declare_checks(count, size, end):
        rows = np.arange(count * size).reshape(count, size) - end
        return "".join(
            f"DETECTOR {' '.join(f'rec[{index}] rec[{index - 32}]' for index in row)}\n"
            for row in rows
        )

    z_checks, x_checks = declare_checks(6, 3, 18), declare_checks(2, 7, 32)
    reduced, complete = (
        build_planning(measurements + 4 * (measurements + checks))
        for checks in (z_checks, z_checks + x_checks)
    )
    assert len(reduced.circuit.observables) == len(complete.circuit.observables) == 2


def build_bacon_shor_memory(size, bases, separator=""):
    """Measure all gauges of each of `bases` in turn, in the order of their qubits."""
    grid = np.arange(size * size).reshape(size, size)
    checks = {"X": np.dstack([grid[:-1], grid[1:]]), "Z": np.dstack([grid.T[:-1], grid.T[1:]])}
    lines, previous_records, record_count = [], {}, 0
    for index, basis in enumerate(bases):
        gauges = checks[basis].reshape(-1, 2)
        order = np.argsort(gauges[:, 0])
        lines += [separator, "MPP " + " ".join(f"{basis}{a}*{basis}{b}" for a, b in gauges[order])]
        records, record_count = record_count + np.argsort(order), record_count + len(gauges)
        if basis in previous_records:
            pairs = np.stack([previous_records[basis], records], axis=1) - record_count
            rows = pairs if bases[index - 1] == basis else pairs.reshape(size - 1, -1)
            lines += ["DETECTOR " + " ".join(f"rec[{x}]" for x in row) for row in rows]
        previous_records[basis] = records
    return "\n".join(lines)


@pytest.mark.parametrize("round_count", [2, 5, 12])
@pytest.mark.parametrize("bases", ["XZ", "ZX"])
@pytest.mark.parametrize("size", [3, 5])
def test_adjacent_rounds_of_products_keep_both_classes(size, bases, round_count):
    circuit = build_planning(build_bacon_shor_memory(size, bases * round_count)).circuit
    # A fault within a product flips two qubits.
    assert measure_distances(circuit) == {0: (size + 1) // 2, 1: (size + 1) // 2}


@pytest.mark.parametrize("bases", ["XXZZ" * 5, "XZZ" * 5, "XXZ" * 5, "XXXZZZ" * 2])
def test_checks_that_repeat_before_others_begin_keep_both_classes(bases):
    noise = "DEPOLARIZE1(0.001) " + " ".join(map(str, range(25)))
    circuit = build_planning(build_bacon_shor_memory(5, bases, noise)).circuit
    assert measure_distances(circuit) == {0: 5, 1: 5}


def test_every_class_of_129_logical_qubits_counts():
    def generate_patches(basis):
        layers = [[(index, index + 1) for index in range(0, 128, 2)] + [(128, 0)]]
        code = css_codes.build_surface_code(3)
        return codes.generate_transversal_circuit(code, layers, 1, 0.001, basis=basis)

    x, z = (build_planning(generate_patches(basis)) for basis in "XZ")
    assert x.compute_digest() == z.compute_digest()
    assert len(x.circuit.observables) == 2 * 129


def test_class_that_no_detector_protects_does_not_count():
    planning = build_planning(generate_circuit_text("repetition_code:memory", 7, 4, 0.01))
    assert measure_distances(planning.circuit) == {0: 7}
    assert len(planning.circuit.observables) == 1


def test_assignment_of_a_long_circuit_repeats_the_middle_period():
    planning = build_planning("REPEAT 11 {\nCX 0 1 1 2\nMR 1\n}", "ebits")
    pins = np.arange(32)
    extended = planning.extend_assignment(Assignment(None, pins, pins[::2] // 2, pins))
    assert extended.sites.tolist() == [*range(8), *[8, 9] * 3, *range(8, 16)]
