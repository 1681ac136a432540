import pytest
import stim

from qpunet.circuit.generators import generate_circuit_text
from qpunet.circuit.parser import validate_circuit_text
from qpunet.errors import InvalidInputError
from qpunet.spec.configuration import GENERATOR_NAMES


@pytest.mark.parametrize("noise", [0, 0.125, 1e-12, 0.0012345678901234567])
@pytest.mark.parametrize("generator", GENERATOR_NAMES)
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
        (("toric_code", 3, 1, 0), "'toric_code'"),
    ],
)
def test_invalid_value_is_named(arguments, message):
    with pytest.raises(InvalidInputError, match=message):
        generate_circuit_text(*arguments)


@pytest.mark.parametrize("generator", GENERATOR_NAMES)
def test_distance_limit_is_the_largest_code_within_the_qubit_limit(generator):
    with pytest.raises(InvalidInputError, match="from 2 to") as error:
        generate_circuit_text(generator, 100_000, 2, 0)
    max_distance = int(str(error.value).split()[-1].replace(",", ""))
    validate_circuit_text(generate_circuit_text(generator, max_distance, 2, 0))
    next_distance = max_distance + 1 + generator.startswith("color_code")
    with pytest.raises(InvalidInputError, match="qubits; the limit"):
        validate_circuit_text(
            str(stim.Circuit.generated(generator, distance=next_distance, rounds=2))
        )
