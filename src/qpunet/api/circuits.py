"""Turns the circuit that a user names into validated Stim text."""

from collections.abc import Iterable
from pathlib import Path

from qpunet.circuit import limits
from qpunet.circuit.generators import generate_circuit_text
from qpunet.circuit.importers.conversion import convert_circuit_object, convert_qasm
from qpunet.circuit.noise_model import add_standard_noise
from qpunet.circuit.parser import validate_circuit_text
from qpunet.errors import InvalidInputError
from qpunet.spec.configuration import Configuration, GeneratedCircuit
from qpunet.spec.text_files import read_text_file
from qpunet.spec.validation import format_value

_QASM_SUFFIXES = (".qasm", ".qasm2", ".qasm3")


def _convert_circuit(source: object, file_text: str | None) -> str:
    if file_text is None:
        return convert_circuit_object(source)
    return convert_qasm(file_text) if str(source).lower().endswith(_QASM_SUFFIXES) else file_text


def load_circuit(source: object, noise: float | None) -> str:
    """Return the Stim text of a file or a circuit object, with standard `noise` if it is given."""
    file_text = read_text_file(source, limits.MAX_TEXT_SIZE) if isinstance(source, Path) else None
    try:
        text = _convert_circuit(source, file_text)
        validate_circuit_text(text)
        if noise is not None:
            text = add_standard_noise(text, noise)
            validate_circuit_text(text)
    except InvalidInputError as error:
        location = f"circuit = {format_value(source)}" if file_text is None else source
        raise InvalidInputError(f"{location}: {error}") from None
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
