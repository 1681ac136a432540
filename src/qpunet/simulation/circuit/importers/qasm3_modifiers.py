"""OpenQASM 3's gate modifiers. Needs the `qiskit` extra.

A modifier of a defined gate applies to the gates of its body, which so keep their cost and noise.
Qiskit's own methods would replace the body by a matrix, or by a library gate with the same name.
"""

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from qiskit.circuit import Barrier, Gate, QuantumCircuit
from qiskit.circuit.library import UGate, UnitaryGate
from qiskit.quantum_info import Operator

from qpunet.simulation.circuit.importers.matrices import MATRIX_TOLERANCE, MAX_MATRIX_QUBIT_COUNT
from qpunet.simulation.circuit.importers.qiskit_gates import describe_operation, list_instructions


def build_u3_gate(theta: float, phi: float, lam: float) -> Any:
    """Return `u3` of stdgates.inc, whose global phase differs from that of Qiskit's gate."""
    matrix = np.exp(-0.5j * (phi + lam)) * UGate(theta, phi, lam).to_matrix()
    return UnitaryGate(matrix, label=f"u3({theta}, {phi}, {lam})")


def _build_defined_gate(
    modifier: str, gate: Any, qubit_count: int, body: Iterable[tuple[Any, Sequence[int]]]
) -> Any:
    """The name has an `@`, so it differs from every name that a program defines."""
    result = Gate(f"{modifier} @ {gate.name}", qubit_count, gate.params)
    result.definition = QuantumCircuit(qubit_count)
    for operation, qubits in body:
        result.definition.append(operation, qubits, copy=False)
    return result


def _check_matrix(modifier: str, gate: Any, qubit_count: int) -> None:
    """Raise `ValueError` unless `gate` has a small matrix with an unambiguous global phase."""
    name = f"{modifier} @ {describe_operation(gate)}"
    if not isinstance(gate, Gate) or qubit_count > MAX_MATRIX_QUBIT_COUNT:
        raise ValueError(f"{name} is not a unitary gate on at most {MAX_MATRIX_QUBIT_COUNT} qubits")
    if isinstance(gate, UGate) and abs(np.exp(0.5j * gate.params[0]) - 1) > MATRIX_TOLERANCE:
        raise ValueError(
            f"{name} depends on the global phase of U, which differs between the specification "
            "and Qiskit; use a gate of stdgates.inc"
        )
    for instruction in gate.definition.data if type(gate) is Gate else ():
        _check_matrix(modifier, instruction.operation, qubit_count)


def is_x_definition(gate: Any) -> bool:
    """Return whether `gate` is `U(pi, 0, pi)`, or is defined as that and nothing else."""
    if type(gate) is Gate and gate.num_qubits == 1 and len(gate.definition.data) == 1:
        return is_x_definition(gate.definition.data[0].operation)
    return isinstance(gate, UGate) and gate.params == [np.pi, 0, np.pi]


def invert_gate(gate: Any) -> Any:
    """Return `inv @ gate`."""
    if type(gate) is not Gate:
        return gate.inverse()
    body = [(invert_gate(part), qubits) for part, qubits, _ in list_instructions(gate.definition)]
    return _build_defined_gate("inv", gate, gate.num_qubits, reversed(body))


def exponentiate_gate(gate: Any, exponent: float) -> Any:
    """Return `pow(exponent) @ gate`. A fractional power is the principal one."""
    modifier = f"pow({exponent})"
    if type(gate) is Gate and exponent == int(exponent):
        factor = invert_gate(gate) if exponent < 0 else gate
        body = [(factor, range(gate.num_qubits))] * abs(int(exponent))
        return _build_defined_gate(modifier, gate, gate.num_qubits, body)
    if exponent != int(exponent) or not isinstance(gate, Gate):
        _check_matrix(modifier, gate, gate.num_qubits)
    matrix = Operator(gate).power(exponent, assume_unitary=True)
    return UnitaryGate(matrix, label=f"{modifier} @ {describe_operation(gate)}")


def control_gate(gate: Any, control_count: int, is_negated: bool) -> Any:
    """Return `ctrl(control_count) @ gate`, or the same with `negctrl`."""
    modifier = f"{'neg' * is_negated}ctrl({control_count})"
    qubit_count = control_count + gate.num_qubits
    if not 1 <= control_count <= MAX_MATRIX_QUBIT_COUNT:
        raise ValueError(f"{modifier} needs 1 to {MAX_MATRIX_QUBIT_COUNT} controls")
    if type(gate) is Gate:
        body = []
        for part, qubits, _ in list_instructions(gate.definition):
            operands = [control_count + qubit for qubit in qubits]
            if not isinstance(part, Barrier):
                part = control_gate(part, control_count, is_negated)
                operands[:0] = range(control_count)
            body.append((part, operands))
        return _build_defined_gate(modifier, gate, qubit_count, body)
    _check_matrix(modifier, gate, qubit_count)
    matrix = np.eye(2**qubit_count, dtype=complex)
    active_states = slice(0 if is_negated else 2**control_count - 1, None, 2**control_count)
    matrix[active_states, active_states] = gate.to_matrix()
    return UnitaryGate(matrix, label=f"{modifier} @ {describe_operation(gate)}")
