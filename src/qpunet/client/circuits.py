"""Turns the circuit that a user names into validated Stim text."""

from pathlib import Path

from qpunet.circuit import limits
from qpunet.circuit.generators import generate_circuit_text
from qpunet.circuit.importers.conversion import convert_circuit_object, convert_qasm
from qpunet.circuit.noise_model import add_standard_noise
from qpunet.circuit.parser import parse_circuit, validate_circuit_text
from qpunet.circuit.text import normalize_circuit_text
from qpunet.errors import InvalidInputError
from qpunet.planner.plan_files.schema import locate_plan_errors, parse_plan_file
from qpunet.spec.configuration import Configuration, GeneratedCircuit
from qpunet.spec.submission import Submission
from qpunet.spec.text_files import read_file
from qpunet.spec.validation import format_value

_QASM_SUFFIXES = (".qasm", ".qasm2", ".qasm3")


def _convert_circuit(source: object) -> bytes:
    if not isinstance(source, Path):
        return convert_circuit_object(source).encode()
    text = normalize_circuit_text(read_file(source, limits.MAX_TEXT_SIZE))
    return convert_qasm(text).encode() if source.name.lower().endswith(_QASM_SUFFIXES) else text


def load_circuit(source: object, noise: float | None) -> bytes:
    """Return the Stim text of a file or a circuit object, with standard `noise` if it is given."""
    try:
        text = _convert_circuit(source)
        if noise is not None:
            text = add_standard_noise(text, noise).encode()
        validate_circuit_text(text)
    except InvalidInputError as error:
        location = source if isinstance(source, Path) else "circuit"
        raise InvalidInputError(f"{location}: {error}") from None
    return text


def _check_generated_circuits(submission: Submission) -> None:
    circuits = (configuration.circuit for configuration in submission.configurations)
    noisiest: dict[tuple[str, int, int], GeneratedCircuit] = {}
    for circuit in circuits:
        if isinstance(circuit, GeneratedCircuit):
            shape = circuit.generator, circuit.distance, circuit.rounds
            noisiest[shape] = max(noisiest.get(shape, circuit), circuit, key=lambda c: c.noise)
    # The largest is the likeliest to exceed a limit, so it is checked first.
    for generator, distance, rounds in sorted(noisiest, key=lambda s: -(s[1] ** 2) * s[2]):
        circuit = noisiest[generator, distance, rounds]
        text = generate_circuit_text(generator, distance, rounds, circuit.noise)
        try:
            validate_circuit_text(text)
        except InvalidInputError as error:
            location = f"{generator} at distance = {distance}, rounds = {rounds}"
            raise InvalidInputError(f"{location}: {error}") from None


def _list_used_qubits(submission: Submission, configuration: Configuration) -> list[int]:
    stored_text = submission.get_circuit_text(configuration)
    text = stored_text or generate_circuit_text(**configuration.circuit.model_dump())
    return list(parse_circuit(text).qubit_labels.tolist())


def _check_partitions(submission: Submission) -> None:
    used_qubits: dict[object, list[int]] = {}
    for configuration in submission.configurations:
        circuit, plan = configuration.circuit, configuration.plan
        if isinstance(plan.partition, tuple):
            if circuit not in used_qubits:
                used_qubits[circuit] = _list_used_qubits(submission, configuration)
            for qubit in used_qubits[circuit]:
                if qubit >= len(plan.partition) or plan.partition[qubit] is None:
                    raise InvalidInputError(
                        f"plan.partition = {format_value(plan.partition_name or plan.partition)} "
                        f"has no QPU for the circuit's qubit {qubit}"
                    )


def _check_plan_files(submission: Submission) -> None:
    for file in dict.fromkeys(
        configuration.plan.file for configuration in submission.configurations
    ):
        if file:
            with locate_plan_errors(file.name):
                parse_plan_file(submission.plan_files[file.digest])


def check_circuits(submission: Submission) -> None:
    """Raise `InvalidInputError` for an invalid generator table, partition or plan file.

    The cluster would refuse these too, but only once their turn in the queue has come.
    """
    _check_generated_circuits(submission)
    _check_partitions(submission)
    _check_plan_files(submission)
