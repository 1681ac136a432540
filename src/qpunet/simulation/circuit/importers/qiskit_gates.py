"""Qiskit's unitary gates to Stim's. Needs the `qiskit` extra."""

import contextlib
import re
from collections.abc import Hashable, Iterator
from typing import Any

import numpy as np
from qiskit.circuit import (
    AnnotatedOperation,
    Barrier,
    ControlledGate,
    ForLoopOp,
    Gate,
    Instruction,
    QuantumCircuit,
)
from qiskit.circuit.library import (
    DiagonalGate,
    GraphStateGate,
    LinearFunction,
    PauliEvolutionGate,
    PermutationGate,
    UCGate,
    UCPauliRotGate,
    UnitaryGate,
    get_standard_gate_name_mapping,
)
from qiskit.exceptions import QiskitError
from qiskit.quantum_info import Operator, SparseObservable, SparsePauliOp
from qiskit.transpiler.passes import HighLevelSynthesis

from qpunet.simulation.circuit.importers.errors import (
    UnsupportedOperationError,
    check_operation_count,
)
from qpunet.simulation.circuit.importers.matrices import (
    MAX_MATRIX_QUBIT_COUNT,
    Gates,
    convert_gate,
    convert_unitary,
    has_rotation,
)

_STANDARD_GATES = get_standard_gate_name_mapping()
_STANDARD_CLASSES = {gate.base_class for gate in _STANDARD_GATES.values()}
_EXPORTED_NAME = re.compile(
    r"(?:inv @ )*"
    r"(c?unitary|sxdg|dcx|ecr|iswap|r(?:xx|yy|zz|zx)|xx_(?:plus|minus)_yy|cu[13]|c[a-z13]+(?=_o0))"
    r"(?>(?:_o0|_dg|_[0-9]+)*)"
)
"""The names under which Qiskit's exporters define library gates that an include file lacks.

Each `_dg` or `inv @` inverts the gate.
"""
_INVERTED_BODIES = {
    gate.name: gate.definition
    for inverse in (_STANDARD_GATES[name].inverse() for name in ("dcx", "iswap"))
    for gate in (inverse, inverse.inverse())
}
"""Qiskit has no class for these gates' inverses, so it inverts their bodies, once or twice."""
_EXPANDED_CLASSES = (DiagonalGate, GraphStateGate, UCGate, UCPauliRotGate)
"""The transpiler can apply modifiers only to the definitions of these gates."""
_MAX_MATRIX_OPERATION_COUNT = 10_000
"""The matrix of a nested definition with more operations is not computed."""


def list_instructions(circuit: Any) -> Iterator[tuple[Any, list[int], list[int]]]:
    """Yield each operation with the indices of its qubits and classical bits."""
    for instruction in circuit.data:
        qubits, bits = (
            [circuit.find_bit(bit).index for bit in operands]
            for operands in (instruction.qubits, instruction.clbits)
        )
        yield instruction.operation, qubits, bits


def describe_operation(operation: Any) -> str:
    if isinstance(getattr(operation, "base_gate", operation), UnitaryGate):
        return str(operation.label or operation.name)
    has_angles = isinstance(operation, Gate) and operation.params
    angles = f"({', '.join(map(str, operation.params))})" if has_angles else ""
    return f"{operation.name}{angles}"


def _is_standard(operation: Any) -> bool:
    return getattr(operation, "base_class", None) in _STANDARD_CLASSES


def _is_library_inverse(operation: Any) -> bool:
    body = _INVERTED_BODIES.get(operation.name) if type(operation) is Gate else None
    return body is not None and bool(operation.definition == body)


def _has_matrix(operation: Any) -> bool:
    """A controlled single-qubit gate is one gate, although Qiskit may define it by two CX."""
    if type(operation) is ControlledGate and operation.num_qubits == 2:
        operation = operation.base_gate
    return (
        _is_standard(operation)
        or isinstance(operation, UnitaryGate)
        or _is_library_inverse(operation)
    )


def _has_only_gates(operation: Any) -> bool:
    """Return whether no wait or opaque gate occurs at any depth of `operation`."""
    if not isinstance(operation, Gate):
        return False
    return _has_matrix(operation) or (
        operation.definition is not None
        and all(_has_only_gates(item.operation) for item in operation.definition.data)
    )


def _is_exported_library_gate(operation: Any) -> bool:
    """Return whether a defined gate with an `_EXPORTED_NAME` has that library gate's matrix."""
    name = re.split(r"_o?[0-9]|_dg", operation.name.replace("inv @ ", ""))[0]
    if (gate := _STANDARD_GATES.get(name)) is None:
        return name in ("unitary", "cunitary")
    if (gate.num_qubits, len(gate.params)) != (operation.num_qubits, len(operation.params)):
        return False
    has_open_control = isinstance(gate, ControlledGate) and "_o0" in operation.name
    options = {"ctrl_state": 0} if has_open_control else {}
    expected = Operator(gate.base_class(*operation.params, **options))
    is_inverse = len(re.findall("_dg|@", operation.name)) % 2
    return bool(Operator(operation).equiv(expected.adjoint() if is_inverse else expected))


def _replace_trotterized_gate(operation: Any) -> Any:
    """Return the matrix of an evolution whose terms do not commute: its definition is inexact."""
    evolution = getattr(operation, "base_gate", operation)
    if not isinstance(evolution, PauliEvolutionGate) or evolution.is_parameterized():
        return operation
    parts = evolution.operator if isinstance(evolution.operator, list) else [evolution.operator]
    if len(parts) == 1 and len(parts[0]) == 1:  # A projector would expand to 2^n commuting terms.
        return operation
    terms = SparsePauliOp.sum(
        [
            SparsePauliOp.from_sparse_observable(x) if isinstance(x, SparseObservable) else x
            for x in parts
        ]
    )
    paulis = terms.paulis[terms.coeffs != 0]
    if len(paulis) < 2 or len(paulis.commutes_with_all(paulis)) == len(paulis):
        return operation
    if operation is not evolution or operation.num_qubits > MAX_MATRIX_QUBIT_COUNT:
        raise UnsupportedOperationError(
            "has terms that do not commute, so its definition is approximate; decompose it first"
        )
    return UnitaryGate(Operator(operation))


def _rename_custom_gates(operation: Any) -> Any:
    """The transpiler would take a user's gate named `x` for the library's."""
    if isinstance(operation, AnnotatedOperation):
        # The transpiler multiplies powers and inverts first, which gives a root another branch.
        if any(getattr(modifier, "power", 0) % 1 for modifier in operation.modifiers):
            if operation.num_qubits > MAX_MATRIX_QUBIT_COUNT:
                raise UnsupportedOperationError(
                    f"has a fractional power and over {MAX_MATRIX_QUBIT_COUNT} qubits"
                )
            return UnitaryGate(Operator(operation))
        return AnnotatedOperation(_rename_custom_gates(operation.base_op), operation.modifiers)
    if _is_library_inverse(operation):
        return UnitaryGate(Operator(operation))
    if type(operation) not in (Gate, Instruction) and not isinstance(operation, _EXPANDED_CLASSES):
        return _replace_trotterized_gate(operation)
    gate = Gate("custom_gate", operation.num_qubits, [])
    if (body := operation.definition) is None or body.num_clbits:
        raise UnsupportedOperationError("is not a unitary gate with a definition")
    gate.definition = body.copy_empty_like()
    for part, qubits, _ in list_instructions(body):
        gate.definition.append(_rename_custom_gates(part), qubits)
    return gate


def _synthesize_gate(operation: Any) -> Any:
    """Return a gate with a definition, for an operation that Qiskit leaves to its transpiler."""
    circuit = QuantumCircuit(operation.num_qubits)
    try:
        circuit.append(_rename_custom_gates(operation), circuit.qubits)
        return HighLevelSynthesis(qubits_initially_zero=False)(circuit).to_gate()
    except (QiskitError, TypeError) as error:
        raise UnsupportedOperationError(f"cannot be synthesized: {error!s:.200}") from None


class GateConverter:
    """`are_names_unique` says whether a gate's name and parameters determine it, as in OpenQASM."""

    def __init__(self, are_names_unique: bool) -> None:
        self._are_names_unique = are_names_unique
        self._gates_by_key: dict[Hashable, Gates | None] = {}
        self._sizes_by_name: dict[str, int] = {}

    def count_operations(self, operation: Any) -> int:
        """Return the size of `operation` with its definitions and loops, without expanding them."""
        is_cached = self._are_names_unique and operation.name in self._sizes_by_name
        if is_cached and isinstance(operation, Gate):
            return self._sizes_by_name[operation.name]
        if isinstance(operation, Barrier):
            return max(int(operation.num_qubits), 1)
        bodies = getattr(operation, "blocks", None)
        if bodies is None and not _has_matrix(operation):
            bodies = filter(None, [getattr(operation, "definition", None)])
        size = 0
        for body in bodies or ():
            for instruction in body.data:
                size += self.count_operations(instruction.operation)
                check_operation_count(size)
        size = max(size, 1) * (len(operation.params[0]) if isinstance(operation, ForLoopOp) else 1)
        if isinstance(operation, Gate):
            self._sizes_by_name[operation.name] = size
        return size

    def convert_gate(self, operation: Any) -> Gates | None:
        """Return the gates of `operation`, or None unless it consists of unitary gates alone."""
        if isinstance(operation, AnnotatedOperation | LinearFunction | PermutationGate):
            return self._expand_gate(_synthesize_gate(operation))
        if not isinstance(operation, Gate):
            return None
        key: Hashable
        operation = _replace_trotterized_gate(operation)
        if isinstance(operation, UnitaryGate):
            key = operation.to_matrix().tobytes()
        elif self._are_names_unique or _is_standard(operation):
            key = (operation.base_class, operation.name, operation.num_qubits, *operation.params)
        else:
            return self._expand_gate(operation)
        if key not in self._gates_by_key:
            self._gates_by_key[key] = self._expand_gate(operation)
        return self._gates_by_key[key]

    def _convert_body(self, circuit: Any) -> Gates | None:
        gates: Gates = []
        for operation, qubits, _ in list_instructions(circuit):
            try:
                inner_gates = self.convert_gate(operation)
            except UnsupportedOperationError as error:
                description = describe_operation(operation)
                raise UnsupportedOperationError(f"contains {description}, which {error}") from None
            if inner_gates is None:
                return None
            gates += [(name, tuple(qubits[i] for i in operands)) for name, operands in inner_gates]
        return gates

    def _convert_whole_gate(self, operation: Any) -> Gates | None:
        """Return the gates of a composite gate's matrix, or None if it is large or not Clifford."""
        if operation.num_qubits <= MAX_MATRIX_QUBIT_COUNT and (
            all(item.is_standard_gate() for item in operation.definition.data)
            or (
                self.count_operations(operation) <= _MAX_MATRIX_OPERATION_COUNT
                and _has_only_gates(operation)
            )
        ):
            with contextlib.suppress(UnsupportedOperationError):
                return convert_unitary(Operator(operation).data, "little")
        return None

    def _expand_gate(self, operation: Any) -> Gates | None:
        """Keep the structure of a definition, unless only the gate as a whole is Clifford."""
        if operation.is_parameterized():
            raise UnsupportedOperationError("has a parameter without a value")
        if any(isinstance(angle, float) and not np.isfinite(angle) for angle in operation.params):
            raise UnsupportedOperationError("has an angle that is not finite")
        if operation.num_qubits <= MAX_MATRIX_QUBIT_COUNT and _has_matrix(operation):
            return convert_gate(Operator(operation).data, "little", operation.name in ("t", "tdg"))
        if operation.definition is None:
            raise UnsupportedOperationError("is not a unitary gate with a definition")
        try:
            gates = self._convert_body(operation.definition)
        except UnsupportedOperationError:
            if (gates := self._convert_whole_gate(operation)) is None:
                raise
        if gates and has_rotation(gates):
            return self._convert_whole_gate(operation) or gates
        has_exported_name = self._are_names_unique and _EXPORTED_NAME.fullmatch(operation.name)
        if gates and has_exported_name and operation.num_qubits <= 2:
            whole_gate = self._convert_whole_gate(operation)
            if whole_gate and _is_exported_library_gate(operation):
                return whole_gate
        return gates
