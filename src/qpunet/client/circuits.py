"""Turns the circuit that a user names into validated Stim text."""

from pathlib import Path

from qpunet.simulation.circuit import limits
from qpunet.simulation.circuit.alternation import alternate_rounds, alternate_with_noise
from qpunet.simulation.circuit.generators import generate_circuit_text
from qpunet.simulation.circuit.importers.conversion import convert_circuit_object, convert_qasm
from qpunet.simulation.circuit.noise_model import add_noise
from qpunet.simulation.circuit.parser import parse_circuit, validate_circuit_text
from qpunet.simulation.circuit.text import normalize_circuit_text
from qpunet.simulation.planner.plan_files.schema import locate_plan_errors, parse_plan_file
from qpunet.spec.configuration import Configuration, GeneratedCircuit
from qpunet.spec.expansion import CircuitOptions
from qpunet.spec.submission import Submission
from qpunet.spec.text_files import FileReader
from qpunet.spec.validation import format_value
from qpunet.support.errors import InvalidInputError

_QASM_SUFFIXES = (".qasm", ".qasm2", ".qasm3")


def _convert_circuit(source: object, dt_s: float | None, read_file: FileReader) -> bytes:
    if not isinstance(source, Path):
        return convert_circuit_object(source, dt_s).encode()
    text = normalize_circuit_text(read_file(source, limits.MAX_TEXT_SIZE))
    is_qasm = source.name.lower().endswith(_QASM_SUFFIXES)
    return convert_qasm(text, dt_s).encode() if is_qasm else text


def load_circuit(source: object, options: CircuitOptions, read_file: FileReader) -> bytes:
    """Return the Stim text of a file or a circuit object, with `options` applied."""
    if options.noise is None and options.noise_model != "standard":
        raise InvalidInputError(
            f"circuit.noise_model = {options.noise_model!r} needs circuit.noise"
        )
    try:
        text = _convert_circuit(source, options.dt, read_file)
        if options.noise is not None and options.alternate_rounds:
            text = alternate_with_noise(text, options.noise, options.noise_model).encode()
        elif options.noise is not None:
            text = add_noise(text, options.noise, options.noise_model).encode()
        elif options.alternate_rounds:
            text = alternate_rounds(text).encode()
        validate_circuit_text(text)
    except InvalidInputError as error:
        location = source if isinstance(source, Path) else "circuit"
        raise InvalidInputError(f"{location}: {error}") from None
    return text


def _check_generated_circuits(submission: Submission) -> None:
    circuits = dict.fromkeys(configuration.circuit for configuration in submission.configurations)
    noisiest: dict[GeneratedCircuit, GeneratedCircuit] = {}
    for circuit in circuits:
        if isinstance(circuit, GeneratedCircuit):
            shape = circuit.model_copy(update={"noise": 0})
            noisiest[shape] = max(noisiest.get(shape, circuit), circuit, key=lambda c: c.noise)
    # The largest is the likeliest to exceed a limit, so it is checked first.
    for circuit in sorted(noisiest.values(), key=lambda c: -(c.distance**2) * c.rounds):
        text = generate_circuit_text(**circuit.model_dump())
        try:
            validate_circuit_text(text)
        except InvalidInputError as error:
            size = f"distance = {circuit.distance}, rounds = {circuit.rounds}"
            raise InvalidInputError(f"{circuit.generator} at {size}: {error}") from None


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
