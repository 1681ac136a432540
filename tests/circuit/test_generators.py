import pytest
import stim

from qpunet import Sweep
from qpunet.simulation.circuit import generators
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.parser import validate_circuit_text
from qpunet.spec.configuration import GENERATOR_NAMES
from qpunet.support.errors import InvalidInputError


@pytest.mark.parametrize("noise", [0, 0.125, 1e-12, 0.0012345678901234567])
@pytest.mark.parametrize("generator", GENERATOR_NAMES[:6])
def test_text_equals_stims_circuit_in_full_precision(generator, noise):
    assert stim.Circuit(generate_circuit_text(generator, 3, 4, noise)) == stim.Circuit.generated(
        generator,
        distance=3,
        rounds=4,
        after_clifford_depolarization=noise,
        before_measure_flip_probability=noise,
        after_reset_flip_probability=noise,
    )


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("surface_code:rotated_memory_x", 100_000, 1, 0), "circuit.distance = 100000"),
        (("surface_code:rotated_memory_x", 3, 10**30, 0), "circuit.rounds = 1000"),
        (("surface_code:rotated_memory_x", 3, 1, 1.5), "circuit.noise = 1.5"),
        (("color_code:memory_xyz", 4, 2, 0), "distance = 4"),
        (("color_code:memory_x", 4, 2, 0), "distance = 4"),
        (("bicycle_code:memory_x", 7, 2, 0), "distance = 7: .* 6, 10, 12"),
        (("toric_code:memory_x", 3, 2, 0.3, "si1000"), "noise = 0.3: .* 0.2"),
        (("toric_code", 3, 1, 0), "'toric_code'"),
    ],
)
def test_invalid_value_is_named(arguments, message):
    with pytest.raises(InvalidInputError, match=message):
        generate_circuit_text(*arguments)


@pytest.mark.parametrize(
    "generator", [n for n in GENERATOR_NAMES if not n.endswith("_z") and "bicycle" not in n]
)
def test_distance_limit_is_the_largest_code_within_the_qubit_limit(generator, monkeypatch):
    with pytest.raises(InvalidInputError, match="from 2 to") as error:
        generate_circuit_text(generator, 100_000, 2, 0)
    max_distance = int(str(error.value).split()[-1].replace(",", ""))
    validate_circuit_text(generate_circuit_text(generator, max_distance, 2, 0))
    next_distance = max_distance + 1 + generator.startswith("color_code")
    monkeypatch.setattr(generators, "_MAX_DISTANCES", {})
    with pytest.raises(InvalidInputError, match="qubits; the limit"):
        validate_circuit_text(generate_circuit_text(generator, next_distance, 2, 0))


@pytest.mark.parametrize("basis", "xz")
@pytest.mark.parametrize("noise_model", ["standard", "si1000"])
@pytest.mark.parametrize(
    ("experiment", "distance", "qubit_count", "circuit_distance"),
    [
        ("toric_code:memory", 4, 64, 4),
        ("color_code:memory", 5, 37, 3),
        ("honeycomb_code:memory", 3, 54, 3),
        ("honeycomb_code:memory", 4, 96, 4),
        ("surface_code:lattice_surgery", 3, 41, 3),
        ("surface_code:lattice_surgery", 4, 71, 4),
        ("surface_code:transversal_cnot", 3, 34, 3),
    ],
)
def test_circuit_distance(experiment, distance, qubit_count, circuit_distance, noise_model, basis):
    text = generate_circuit_text(f"{experiment}_{basis}", distance, distance, 0.001, noise_model)
    circuit = stim.Circuit(text)
    errors = circuit.search_for_undetectable_logical_errors(
        dont_explore_detection_event_sets_with_size_above=4,
        dont_explore_edges_with_degree_above=3,
        dont_explore_edges_increasing_symptom_degree=False,
    )
    assert len(errors) == circuit_distance
    assert len(set(map(tuple, circuit.get_final_qubit_coordinates().values()))) == qubit_count
    assert circuit.num_qubits == qubit_count


@pytest.mark.parametrize("basis", "xz")
@pytest.mark.parametrize("distance", [2, 3, 5])
@pytest.mark.parametrize("rounds", [1, 2, 4, 5])
def test_honeycomb_faults_are_matchable(rounds, distance, basis):
    text = generate_circuit_text(f"honeycomb_code:memory_{basis}", distance, rounds, 0.001)
    model = stim.Circuit(text).detector_error_model(decompose_errors=True)
    assert len(model.shortest_graphlike_error()) == distance


def test_both_honeycomb_bases_get_one_plan():
    sweep = Sweep(
        circuit={"distance": 3, "noise": 0.001},
        network={"qpu_count": 3},
        sweep={"circuit.generator": ["honeycomb_code:memory_x", "honeycomb_code:memory_z"]},
    )
    assert sweep.export_plan(0) == sweep.export_plan(1)


def test_lattice_surgery_observes_its_merge_result():
    text = generate_circuit_text("surface_code:lattice_surgery_x", 5, 2, 0.001)
    assert len(stim.Circuit(text).shortest_graphlike_error()) == 2


@pytest.mark.parametrize(
    ("generator", "round_count"),
    [
        ("toric_code:memory_x", 4),
        ("surface_code:transversal_cnot_z", 8),
        ("surface_code:lattice_surgery_x", 12),
    ],
)
def test_rates_per_round_count_every_phase(generator, round_count):
    circuit = {"generator": generator, "distance": 3, "rounds": 4, "noise": 0}
    times = stim.Circuit(generate_circuit_text(**circuit)).get_detector_coordinates().values()
    (configuration,) = Sweep(circuit=circuit, network={"qpu_count": 1}).configurations
    assert configuration.round_count == max(time for _, _, time in times) == round_count
