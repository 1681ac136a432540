"""Cirq circuits to Stim text. Needs the `cirq` extra."""

import functools
import re
from collections.abc import Hashable
from numbers import Integral
from typing import Any

import cirq
import numpy as np
import stim

from qpunet.simulation.circuit.importers.builder import TextBuilder
from qpunet.simulation.circuit.importers.cirq_conditions import Results, evaluate_condition
from qpunet.simulation.circuit.importers.conditions import FALSE, Bit, multiply_bits
from qpunet.simulation.circuit.importers.errors import (
    Location,
    UnsupportedOperationError,
    check_operation_count,
)
from qpunet.simulation.circuit.importers.matrices import (
    MATRIX_TOLERANCE,
    MAX_MATRIX_QUBIT_COUNT,
    Gates,
    convert_gate,
    convert_pauli_channel,
    has_rotation,
)
from qpunet.simulation.circuit.importers.stim_circuits import format_stim_lines
from qpunet.simulation.circuit.model import BARRIER, PAULI_NAMES
from qpunet.simulation.circuit.waits import parse_wait_tag
from qpunet.support.errors import InvalidInputError

_CIRQ_PACKAGES = ("cirq", "cirq_aqt", "cirq_google", "cirq_ionq", "cirq_pasqal", "stimcirq")
_KEY_NUMBER = re.compile(r"((?:(?<![^(\[, ])-)?[0-9]{1,30})")
"""A hyphen is a sign in `q(-1, -2)`, but not in `m-1`."""


def _convert_channel(operation: Any) -> Gates:
    """Return a Pauli channel on one or two qubits as one noise instruction.

    Its process matrix in the Pauli basis is diagonal, whichever Kraus operators describe it.
    """
    qubit_count = len(operation.qubits)
    if not 1 <= qubit_count <= 2 or not cirq.has_kraus(operation):
        raise UnsupportedOperationError("is not a Pauli channel on one or two qubits")
    if cirq.is_measurement(operation):
        raise UnsupportedOperationError("is a channel with a key, which is not supported")
    paulis = [cirq.unitary(getattr(cirq, name)) for name in PAULI_NAMES]
    if qubit_count == 2:
        paulis = [np.kron(first, second) for second in paulis for first in paulis]
    # A mixture's probabilities are exact, whereas Kraus operators hold their square roots.
    terms = cirq.mixture(operation, None) or [(1, matrix) for matrix in cirq.kraus(operation)]
    weights, matrices = map(np.array, zip(*terms, strict=True))
    coefficients = np.einsum("pij,kji->pk", paulis, matrices) / 2**qubit_count
    process = weights * coefficients @ coefficients.conj().T
    process[0, 0] = 0
    probabilities = process.diagonal().real
    tolerance = MATRIX_TOLERANCE * probabilities.sum() + np.finfo(float).eps
    if np.abs(process - np.diag(probabilities)).max() > tolerance:
        raise UnsupportedOperationError("is not a Pauli channel")
    return convert_pauli_channel(probabilities)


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


def _limit_controls(operation: Any) -> Any:
    """Keep three of the controls that need one value each: then only the identity is Clifford."""
    gate = operation.gate
    if not isinstance(gate, cirq.ControlledGate):
        return operation
    values = gate.control_values if isinstance(gate.control_values, cirq.ProductOfSums) else ()
    controls = [q for q, value in zip(operation.qubits, values, strict=False) if len(value) == 1]
    if len(controls) <= 3:
        return operation
    return gate.sub_gate(*operation.qubits[gate.num_controls() :]).controlled_by(*controls[:3])


def _decompose_operation(operation: Any) -> list[Any]:
    parts = cirq.decompose_once(operation, default=None)
    if parts is None or any(set(part.qubits) - set(operation.qubits) for part in parts):
        raise UnsupportedOperationError("has no decomposition into Clifford gates")
    return list(map(_limit_controls, parts))


def _is_composite(value: Any) -> bool:
    """Return whether a gate or operation is a user's sequence of gates, or modifies one.

    Cirq's own gates decompose too, as CNOT does into CZ and rotations, but each is one gate.
    """
    if isinstance(value, cirq.CircuitOperation):
        return True
    # Tags, controls, parallel gates and `cirq.inverse` wrap what they modify.
    is_own_class = type(value).__module__.startswith("cirq.")
    for name in ("sub_operation", "gate", "sub_gate", "_original"):
        if is_own_class and (inner := getattr(value, name, None)) is not None:
            return _is_composite(inner)
    methods = (getattr(value, name, None) for name in ("_decompose_", "_decompose_with_context_"))
    return any(m and m.__module__.partition(".")[0] not in _CIRQ_PACKAGES for m in methods)


def _has_inexact_decomposition(operation: Any) -> bool:
    """Return whether a composite gate's parts differ from its matrix by more than a global phase.

    A gate's decomposition may omit a global phase, which a control makes a relative one.
    The copies in a wide `ParallelGate` are compared one by one, after it is decomposed.
    """
    sub_gate = operation.gate.sub_gate if isinstance(operation.gate, cirq.ControlledGate) else None
    has_matrix = hasattr(sub_gate, "_unitary_") and not isinstance(sub_gate, cirq.ParallelGate)
    is_narrow = len(operation.qubits) <= MAX_MATRIX_QUBIT_COUNT
    if not ((has_matrix or is_narrow) and _is_composite(operation)):
        return False
    if not is_narrow and (control_count := operation.gate.num_controls()) > 1:
        qubits = operation.qubits[control_count - 1 :]  # One control shows the phase.
        if _has_inexact_decomposition(cirq.ControlledGate(sub_gate)(*qubits)):
            raise UnsupportedOperationError("controls a gate whose decomposition omits its phase")
        return False
    parts = cirq.Circuit(_decompose_operation(operation))
    return not cirq.allclose_up_to_global_phase(
        parts.unitary(operation.qubits), cirq.unitary(operation), rtol=0, atol=MATRIX_TOLERANCE
    )


def _is_correlated_error(gate: Any) -> bool:
    """Return whether `gate` is a random Pauli product that is too wide for a channel."""
    return (
        isinstance(gate, cirq.RandomGateChannel)
        and isinstance(gate.sub_gate, cirq.DensePauliString)
        and len(gate.sub_gate) > 2
        and not cirq.is_parameterized(gate)
    )


def _get_stim_conversion(operation: Any) -> Any:
    """Return the method by which stimcirq's operations append themselves to a Stim circuit."""
    name = "_stim_conversion_"
    return getattr(operation.untagged, name, getattr(operation.gate, name, None))


def _find_delay_seconds(operation: Any) -> float | None:
    """Return the duration of a `WaitGate`, or of an identity gate with a Stim delay tag."""
    if isinstance(operation.gate, cirq.WaitGate):
        if cirq.is_parameterized(operation):
            raise UnsupportedOperationError("has a parameter without a value")
        return float(operation.gate.duration.total_picos()) / 1e12
    is_conditional = isinstance(operation.gate, cirq.ControlledGate | cirq.RandomGateChannel)
    if is_conditional and isinstance(operation.gate.sub_gate, cirq.WaitGate):
        raise UnsupportedOperationError("is a wait that only some shots take")
    for tag in operation.tags if isinstance(operation.gate, cirq.IdentityGate) else ():
        try:
            wait = parse_wait_tag(f"[{tag}]")
        except ValueError as error:
            raise UnsupportedOperationError(f"has the tag {tag!r}: {error}") from None
        if wait and wait[0] == BARRIER and len(operation.qubits) == 1:
            raise UnsupportedOperationError(
                "is a barrier that has lost its other qubits; use cirq.wait(*qubits)"
            )
        if wait:
            return wait[1]
    return None


def _is_wait_or_annotation(operation: Any) -> bool:
    """Return whether `operation` has an effect although its matrix is the identity."""
    is_annotation = not operation.qubits and _get_stim_conversion(operation) is not None
    return is_annotation or _find_delay_seconds(operation) is not None


class _CirqConverter:
    def __init__(self, qubits: list[Any]) -> None:
        self.builder = TextBuilder()
        self.is_line = all(isinstance(qubit, cirq.LineQubit) and qubit.x >= 0 for qubit in qubits)
        self.qubit_indices = {q: q.x if self.is_line else rank for rank, q in enumerate(qubits)}
        self.gates_by_key: dict[Hashable, Gates | None] = {}
        self.results: Results = {}
        self.record_keys: list[tuple[str, int]] = []
        """For stimcirq: the key of each record, and the length 1."""
        self.are_keys_renamed = False
        self.repetition_ids: list[tuple[int, dict[str, str]]] = []
        """Per enclosing subcircuit: its index in key paths, and its lowest numeric ID by ID."""
        self.has_numbered_keys = True
        """Whether each key is the index of its first record, as by default in stimcirq."""
        self.has_numbered_loop_keys = True
        """The same for the keys and records in subcircuits alone."""
        self.loop_keys: set[str] = set()
        self.loop_record_count = 0
        self.outer_keys: set[tuple[str, int]] = set()
        """Each key outside the subcircuits, with its length."""

    @property
    def has_stimcirq_keys(self) -> bool:
        """With `single_measure_key`, stimcirq still numbers the keys in loops."""
        has_single_key = [length for _, length in self.outer_keys] == [1]
        has_loop_keys = bool(self.loop_keys) and self.has_numbered_loop_keys
        return self.has_numbered_keys or (has_single_key and has_loop_keys)

    def _convert_gate(self, operation: Any) -> Gates | None:
        """Return the gates or the channel of `operation`, or None if it must be decomposed."""
        gate = operation.gate
        # Equal gates can differ in a global phase, which a control makes a relative one. Their
        # texts differ then. Most gates are hashable.
        key: Any = type(gate), len(operation.qubits), gate, repr(gate)
        try:
            is_cached = gate is not None and key in self.gates_by_key
        except TypeError:
            return self._expand_gate(operation)
        if not is_cached:
            self.gates_by_key[key] = self._expand_gate(operation)
        return self.gates_by_key[key]

    def _expand_gate(self, operation: Any) -> Gates | None:
        if cirq.is_parameterized(operation):
            raise UnsupportedOperationError("has a parameter without a value")
        parts = cirq.decompose(operation, keep=_is_wait_or_annotation, on_stuck_raise=None)
        if any(map(_is_wait_or_annotation, parts)):
            return None
        if not cirq.has_unitary(operation):
            has_parts = cirq.decompose_once(operation, default=None) is not None
            return None if has_parts else _convert_channel(operation)
        if len(operation.qubits) <= 2 and not _is_composite(operation):
            is_t_gate = operation.gate in (cirq.T, cirq.T**-1)
            return convert_gate(cirq.unitary(operation), "big", is_t_gate)
        is_narrow = len(operation.qubits) <= MAX_MATRIX_QUBIT_COUNT
        try:
            if not _has_inexact_decomposition(operation):
                gates = self._convert_decomposition(operation)
                if not (is_narrow and has_rotation(gates)):
                    return gates
        except UnsupportedOperationError:
            if not is_narrow:
                raise
        return convert_gate(cirq.unitary(operation), "big", is_t_gate=False)

    def _convert_decomposition(self, operation: Any) -> Gates:
        gates: Gates = []
        for part in _decompose_operation(operation):
            if (inner_gates := self._convert_gate(part)) is None:
                inner_gates = self._convert_decomposition(part)
            indices = list(map(operation.qubits.index, part.qubits))
            gates += [(name, tuple(indices[i] for i in operands)) for name, operands in inner_gates]
        return gates

    def _store_result(self, key: str, bits: list[Bit], qubits: list[int]) -> None:
        if key not in self.results:
            self.has_numbered_keys &= key == str(len(self.record_keys))
        if self.repetition_ids:
            self.has_numbered_loop_keys &= key in self.loop_keys or key == str(
                self.loop_record_count
            )
            self.loop_keys.add(key)
            self.loop_record_count += len(bits)
        else:
            self.outer_keys.add((key, len(bits)))
        self.results.setdefault(key, []).append(bits)
        *path, name = key.split(":")
        for depth, lowest_ids in self.repetition_ids:  # Every round sorts as the lowest one does.
            if depth < len(path):
                path[depth] = lowest_ids.get(path[depth], path[depth])
        name = ":".join([*path, name])
        key_parts: list[Any] = _KEY_NUMBER.split(name)
        key_parts[1::2] = map(int, key_parts[1::2])  # "m2" precedes "m10".
        for index, bit in enumerate(bits):
            measured_qubits = [qubits[index]] if len(bits) == len(qubits) else qubits
            address = tuple(key_parts), name, index
            self.builder.sorter.register_names[address] = name
            self.builder.assign_record(bit, address, measured_qubits)
        # stimcirq would take one bit for a key of several, so it must not find such a key.
        self.record_keys += [(key if len(bits) == 1 else "", 1)] * len(bits)

    def _add_measurement(self, gate: Any, qubits: list[int]) -> None:
        if isinstance(gate, cirq.PauliMeasurementGate):
            observable = gate.observable()
            factors = (f"{pauli}{qubit}" for pauli, qubit in zip(observable, qubits, strict=True))
            sign = "!" if observable.coefficient == -1 else ""
            bits = [self.builder.add_measurement("MPP", sign + "*".join(factors), qubits)]
        elif gate.confusion_map:
            raise UnsupportedOperationError("has a confusion_map, which is not supported")
        else:
            bits = [
                self.builder.add_measurement("M", f"{'!' * bool(is_inverted)}{qubit}", [qubit])
                for qubit, is_inverted in zip(qubits, gate.full_invert_mask(), strict=True)
            ]
        self._store_result(str(gate.mkey), bits, qubits)

    def _add_stim_operation(self, operation: Any, qubits: list[int]) -> None:
        if getattr(operation.untagged, "pauli_keys", None) and not self.is_line:
            raise UnsupportedOperationError("names qubits by index, so all must be LineQubits")
        circuit, key_count = stim.Circuit(), len(self.record_keys)
        try:
            _get_stim_conversion(operation)(
                edit_circuit=circuit,
                edit_measurement_key_lengths=self.record_keys,
                targets=list(qubits),
                have_seen_loop=self.are_keys_renamed,
                tag=next((tag for tag in operation.tags if isinstance(tag, str)), ""),
            )
        except (IndexError, NotImplementedError, ValueError) as error:
            raise UnsupportedOperationError(f"has no Stim form: {error!s:.400}") from None
        probed_qubits = [int(key[1:]) for key in getattr(operation.untagged, "pauli_keys", ())]
        for line in format_stim_lines(circuit):
            self.builder.add_line(line, qubits + probed_qubits)
        bits = [self.builder.allocate_record() for _ in range(circuit.num_measurements)]
        added_keys, self.record_keys[key_count:] = self.record_keys[key_count:], []
        for key, length in added_keys:
            self._store_result(str(key), bits[:length], qubits)
            del bits[:length]
        self.record_keys += [("", 1)] * len(bits)

    def _add_conditional(self, operation: Any) -> None:
        bits = (evaluate_condition(item, self.results) for item in operation.classical_controls)
        with self.builder.apply_condition(functools.reduce(multiply_bits, bits)):
            if self.builder.condition != FALSE:
                self.add_operation(_limit_controls(operation.without_classical_controls()))

    def _add_correlated_error(self, gate: Any, qubits: list[int]) -> None:
        paulis = zip(gate.sub_gate.pauli_mask, qubits, strict=True)
        targets = " ".join(f"{'IXYZ'[pauli]}{qubit}" for pauli, qubit in paulis if pauli)
        self.builder.add_line(f"E({float(gate.probability)!r}) {targets}", qubits)

    def _add_subcircuit(self, operation: Any, has_ticks: bool) -> None:
        circuit, were_keys_renamed = operation.mapped_circuit(), self.are_keys_renamed
        self.are_keys_renamed |= bool(operation.measurement_key_map) or (
            cirq.measurement_key_names(circuit) != cirq.measurement_key_names(operation.circuit)
        )
        numeric_ids = [text for text in operation.repetition_ids or () if text.isdecimal()]
        lowest_id = min(numeric_ids, key=lambda text: (len(text), text), default="")
        lowest_ids = dict.fromkeys(numeric_ids, lowest_id)
        self.repetition_ids.append((len(operation.parent_path), lowest_ids))
        with self.builder.sorter.mark_loop(abs(operation.repetitions)):
            self.add_circuit(circuit, f"{self.builder.location.position}, subcircuit ", has_ticks)
        self.repetition_ids.pop()
        self.are_keys_renamed = were_keys_renamed

    def add_operation(self, operation: Any, has_ticks: bool = False) -> None:
        gate, qubits = operation.gate, [self.qubit_indices[qubit] for qubit in operation.qubits]
        if isinstance(operation.untagged, cirq.CircuitOperation):
            self._add_subcircuit(operation.untagged, has_ticks)
        elif operation.classical_controls:
            self._add_conditional(operation)
        elif _get_stim_conversion(operation):
            self._add_stim_operation(operation, qubits)
        elif isinstance(gate, cirq.MeasurementGate | cirq.PauliMeasurementGate):
            self._add_measurement(gate, qubits)
        elif isinstance(gate, cirq.ResetChannel):
            self.builder.add_gates([("R", (0,))], qubits)
        elif (duration_s := _find_delay_seconds(operation)) is not None:
            self.builder.add_barrier(qubits)
            self.builder.add_delay(duration_s, qubits)
        elif _is_correlated_error(gate):
            self._add_correlated_error(gate, qubits)
        elif (gates := self._convert_gate(operation)) is not None:
            self.builder.add_gates(gates, qubits)
        else:
            for part in _decompose_operation(operation):
                self.add_operation(part)

    def add_circuit(self, circuit: Any, position_prefix: str, has_ticks: bool) -> None:
        """A subcircuit that shares its moment has no TICKs, which would delay the others."""
        for index, moment in enumerate(circuit):
            if index and has_ticks:
                self.builder.add_line("TICK")
            position = f"{position_prefix}moment {index}"
            for operation in moment:
                with self.builder.locate_errors(Location(index, position, operation)):
                    self.add_operation(_limit_controls(operation), has_ticks and len(moment) == 1)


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
    converter = _CirqConverter(qubits)
    for qubit, index in converter.qubit_indices.items():
        if isinstance(qubit, cirq.GridQubit):
            converter.builder.add_line(f"QUBIT_COORDS({qubit.row}, {qubit.col}) {index}")
    converter.add_circuit(circuit, "", has_ticks=True)
    has_loop = any(isinstance(x.untagged, cirq.CircuitOperation) for x in circuit.all_operations())
    return converter.builder.build_text(
        sorts_results=not (has_loop and converter.has_stimcirq_keys)
    )
