"""Cirq circuits to Stim text. Needs the `cirq` extra."""

from collections.abc import Hashable
from numbers import Integral
from typing import Any

import cirq
import numpy as np

from qpunet.circuit import channels
from qpunet.circuit.importers.builder import (
    MAX_MATRIX_QUBIT_COUNT,
    Gates,
    TextBuilder,
    UnsupportedOperationError,
    check_operation_count,
    convert_unitary,
    locate_errors,
)
from qpunet.circuit.model import PAULI_NAMES
from qpunet.errors import InvalidInputError


def _convert_mixture(operation: Any) -> Gates:
    """Return a mixture of Paulis on one or two qubits as one noise instruction."""
    qubit_count = len(operation.qubits)
    if qubit_count > 2 or not cirq.has_mixture(operation):
        raise UnsupportedOperationError("is not a Pauli channel on one or two qubits")
    row = np.zeros((1, 4**qubit_count))
    for probability, matrix in cirq.mixture(operation):
        gates = convert_unitary(matrix, "big")
        for name, _ in gates:
            if name not in {*PAULI_NAMES, "II"}:
                raise UnsupportedOperationError(f"is not a Pauli channel: it can apply {name}")
        entry = sum(PAULI_NAMES.index(name[0]) << 2 * operands[0] for name, operands in gates)
        row[0, entry] += probability if entry else 0
    names = channels.ONE_QUBIT_CHANNELS if qubit_count == 1 else channels.TWO_QUBIT_CHANNELS
    return [(channels.format_channels(names, row)[0], tuple(range(qubit_count)))]


def _count_operations(circuit: Any) -> int:
    """Return the size of `circuit` with its subcircuits, without expanding them."""
    count = 0
    for index, moment in enumerate(circuit):
        for operation in (tagged.untagged for tagged in moment):
            if not isinstance(operation, cirq.CircuitOperation):
                count += 1
            elif operation.repeat_until is None and isinstance(operation.repetitions, Integral):
                count += abs(int(operation.repetitions)) * _count_operations(operation.circuit)
            else:
                raise InvalidInputError(f"moment {index}: a subcircuit has no fixed repetitions")
            check_operation_count(count)
    return max(count, 1)


class _Converter:
    def __init__(self, qubit_indices: dict[Any, int]) -> None:
        self.builder = TextBuilder()
        self.qubit_indices = qubit_indices
        self.gates_by_key: dict[Hashable, Gates] = {}
        self.records_by_key: dict[Any, list[list[int]]] = {}

    def _convert_gate(self, operation: Any) -> Gates:
        gate = operation.gate
        # Cirq's gates compare by value where they can, and most of them are hashable.
        key = gate if gate is not None and isinstance(gate, Hashable) else None
        if key is None or key not in self.gates_by_key:
            self.gates_by_key[key] = self._expand_gate(operation)
        return self.gates_by_key[key]

    def _expand_gate(self, operation: Any) -> Gates:
        if cirq.is_parameterized(operation):
            raise UnsupportedOperationError("has a parameter without a value")
        if not cirq.has_unitary(operation):
            return _convert_mixture(operation)
        if len(operation.qubits) <= 2:
            return convert_unitary(cirq.unitary(operation), "big")
        try:
            return self._convert_decomposition(operation)
        except UnsupportedOperationError:
            if len(operation.qubits) > MAX_MATRIX_QUBIT_COUNT:
                raise
            return convert_unitary(cirq.unitary(operation), "big")

    def _convert_decomposition(self, operation: Any) -> Gates:
        parts = cirq.decompose_once(operation, default=None)
        if parts is None or any(set(part.qubits) - set(operation.qubits) for part in parts):
            raise UnsupportedOperationError("has no decomposition into Clifford gates")
        return [
            (name, tuple(operation.qubits.index(part.qubits[i]) for i in operands))
            for part in parts
            for name, operands in self._convert_gate(part)
        ]

    def _add_measurement(self, gate: Any, qubits: list[int]) -> None:
        if isinstance(gate, cirq.PauliMeasurementGate):
            observable = gate.observable()
            factors = (f"{pauli}{qubit}" for pauli, qubit in zip(observable, qubits, strict=True))
            sign = "!" if observable.coefficient == -1 else ""
            records = [self.builder.add_measurement("MPP", sign + "*".join(factors))]
        elif gate.confusion_map:
            raise UnsupportedOperationError("has a confusion_map, which is not supported")
        else:
            records = [
                self.builder.add_measurement("M", f"{'!' * is_inverted}{qubit}")
                for qubit, is_inverted in zip(qubits, gate.full_invert_mask(), strict=True)
            ]
        self.records_by_key.setdefault(gate.mkey, []).append(records)

    def _add_conditional(self, operation: Any, qubits: list[int]) -> None:
        condition, *others = operation.classical_controls
        if others or not isinstance(condition, cirq.KeyCondition):
            raise UnsupportedOperationError("has a condition other than one measurement key")
        try:
            (record,) = self.records_by_key[condition.key][condition.index]
        except (LookupError, ValueError):
            raise UnsupportedOperationError(
                f"depends on {condition}, which is not the result of one earlier measurement"
            ) from None
        gates = self._convert_gate(operation.without_classical_controls())
        self.builder.add_conditional_gates(gates, qubits, record, True)

    def add_operation(self, operation: Any) -> None:
        operation = operation.untagged
        gate, qubits = operation.gate, [self.qubit_indices[qubit] for qubit in operation.qubits]
        if isinstance(operation, cirq.CircuitOperation):
            self.add_circuit(operation.mapped_circuit(), "in a subcircuit, moment")
        elif isinstance(operation, cirq.ClassicallyControlledOperation):
            self._add_conditional(operation, qubits)
        elif isinstance(gate, cirq.MeasurementGate | cirq.PauliMeasurementGate):
            self._add_measurement(gate, qubits)
        elif isinstance(gate, cirq.ResetChannel):
            self.builder.add_instruction("R", qubits)
        elif not isinstance(gate, cirq.WaitGate):
            self.builder.add_gates(self._convert_gate(operation), qubits)

    def add_circuit(self, circuit: Any, position_prefix: str) -> None:
        for index, moment in enumerate(circuit):
            for operation in moment:
                with locate_errors(f"{position_prefix} {index}", operation):
                    self.add_operation(operation)


def convert_cirq_circuit(circuit: Any) -> str:
    """Return the Stim text of a Cirq circuit.

    If every qubit is a `LineQubit` with x >= 0, its index is x; otherwise its rank in sorted order.

    Raises:
        InvalidInputError: an operation is not Clifford or not supported.
    """
    check_operation_count(_count_operations(circuit))
    qubits = sorted(circuit.all_qubits())
    for qubit in qubits:
        if qubit.dimension != 2:
            raise InvalidInputError(f"{qubit} has dimension {qubit.dimension}, expected 2")
    is_line = all(isinstance(qubit, cirq.LineQubit) and qubit.x >= 0 for qubit in qubits)
    converter = _Converter({q: q.x if is_line else rank for rank, q in enumerate(qubits)})
    converter.add_circuit(circuit, "moment")
    return converter.builder.build_text()
