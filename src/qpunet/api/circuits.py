"""Turns the circuit that a user names into validated Stim text."""

from collections.abc import Iterable
from pathlib import Path

from qpunet.circuit import limits
from qpunet.circuit.generators import generate_circuit_text
from qpunet.circuit.parser import validate_circuit_text
from qpunet.errors import InvalidInputError
from qpunet.spec.configuration import Configuration, GeneratedCircuit
from qpunet.spec.text_files import read_text_file


def load_circuit(source: object, noise: float | None) -> str:
    """Return the Stim text of a file or a circuit object, with standard `noise` if it is given."""
    if not isinstance(source, Path) or noise is not None:
        raise InvalidInputError(
            f"circuit = {source!r}: expected the path of a Stim file, without noise"
        )
    text = read_text_file(source, limits.MAX_TEXT_SIZE)
    try:
        validate_circuit_text(text)
    except InvalidInputError as error:
        raise InvalidInputError(f"{source}: {error}") from None
    return text


def check_generated_circuits(configurations: Iterable[Configuration], prefix: str) -> None:
    """Raise an error that starts with `prefix` if a generator's values are invalid."""
    circuits = (configuration.circuit for configuration in configurations)
    largest_noise: dict[tuple[str, int, int], float] = {}
    for circuit in circuits:
        if isinstance(circuit, GeneratedCircuit):
            shape = circuit.generator, circuit.distance, circuit.rounds
            largest_noise[shape] = max(circuit.noise, largest_noise.get(shape, 0))
    for (generator, distance, rounds), noise in largest_noise.items():
        try:
            validate_circuit_text(generate_circuit_text(generator, distance, rounds, noise))
        except InvalidInputError as error:
            location = f"{prefix}{generator} at distance = {distance}, rounds = {rounds}"
            raise InvalidInputError(f"{location}: {error}") from None
