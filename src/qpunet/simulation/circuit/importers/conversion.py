"""The importers' entry points. Qiskit and Cirq are loaded only when a circuit needs them."""

import stim

from qpunet.simulation.circuit.importers.qasm_size import check_program_size
from qpunet.simulation.circuit.importers.stim_circuits import format_stim_lines
from qpunet.simulation.circuit.text import normalize_circuit_text
from qpunet.spec.text_files import decode_lines
from qpunet.spec.validation import format_value
from qpunet.support.errors import InvalidInputError


def convert_circuit_object(circuit: object, dt_s: float | None = None) -> str:
    """Return the Stim text of a Stim, Qiskit or Cirq circuit, with full-precision probabilities.

    Raises:
        InvalidInputError: `circuit` has another type, or an operation is not Clifford.
    """
    classes = {(base.__module__.split(".")[0], base.__name__) for base in type(circuit).__mro__}
    if isinstance(circuit, stim.Circuit):
        return "\n".join(format_stim_lines(circuit)) + "\n"
    if ("qiskit", "QuantumCircuit") in classes:
        from qpunet.simulation.circuit.importers.qiskit_circuits import convert_qiskit_circuit

        return convert_qiskit_circuit(circuit, dt_s)
    if ("cirq", "AbstractCircuit") in classes:
        from qpunet.simulation.circuit.importers.cirq_circuits import convert_cirq_circuit

        return convert_cirq_circuit(circuit)
    raise InvalidInputError(
        f"found {format_value(circuit)} of type {type(circuit).__name__}, expected a path, "
        "a stim.Circuit, a qiskit.QuantumCircuit or a cirq.Circuit"
    )


def convert_qasm(text: str | bytes, dt_s: float | None = None) -> str:
    """Return the Stim text of an OpenQASM 2 or 3 program, whose unit `dt` lasts `dt_s`.

    Raises:
        InvalidInputError: `text` is malformed or not Clifford, or the `qiskit` extra is missing.
    """
    text = normalize_circuit_text(text)
    code = check_program_size(text)
    try:
        from qpunet.simulation.circuit.importers.qasm_programs import convert_program

        return convert_program(decode_lines(text), code, dt_s)
    except ImportError as error:
        raise InvalidInputError(
            f"reading OpenQASM needs the extra qpunet[qiskit], which is not installed: {error}"
        ) from error
