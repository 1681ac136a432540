"""Qiskit circuits to Stim text. Needs the `qiskit` extra."""

from collections.abc import Hashable, Iterator
from typing import Any

from qiskit.circuit import ClassicalRegister, Clbit, Gate
from qiskit.circuit.library import UnitaryGate, get_standard_gate_name_mapping
from qiskit.quantum_info import Clifford, Operator

from qpunet.circuit.importers.builder import (
    MAX_MATRIX_QUBIT_COUNT,
    Gates,
    TextBuilder,
    UnsupportedOperationError,
    check_operation_count,
    convert_unitary,
    locate_errors,
)

_STANDARD_CLASSES = {gate.base_class for gate in get_standard_gate_name_mapping().values()}
_WITHOUT_EFFECT = ("barrier", "delay", "global_phase")


def _list_instructions(circuit: Any) -> Iterator[tuple[Any, list[int], list[int]]]:
    """Yield each operation with the indices of its qubits and classical bits."""
    for instruction in circuit.data:
        qubits, bits = (
            [circuit.find_bit(bit).index for bit in operands]
            for operands in (instruction.qubits, instruction.clbits)
        )
        yield instruction.operation, qubits, bits


def _describe_operation(operation: Any) -> str:
    has_angles = isinstance(operation, Gate) and operation.params and operation.name != "unitary"
    angles = f"({', '.join(map(str, operation.params))})" if has_angles else ""
    return f"{operation.name}{angles}"


def _is_standard(operation: Any) -> bool:
    return getattr(operation, "base_class", None) in _STANDARD_CLASSES


class _Converter:
    """Writes operations to `builder`. `qubits` and `bits` index the outermost circuit's."""

    def __init__(self, are_names_unique: bool) -> None:
        self.builder = TextBuilder()
        self.are_names_unique = are_names_unique
        self.gates_by_key: dict[Hashable, Gates] = {}
        self.records_by_bit: dict[int, int] = {}
        self.sizes_by_name: dict[str, int] = {}

    def count_operations(self, operation: Any) -> int:
        """Return the size of `operation` with its definitions and loops, without expanding them."""
        if self.are_names_unique and operation.name in self.sizes_by_name:
            return self.sizes_by_name[operation.name]
        bodies = getattr(operation, "blocks", None)
        if bodies is None and not (_is_standard(operation) or isinstance(operation, UnitaryGate)):
            bodies = filter(None, [getattr(operation, "definition", None)])
        size = 0
        for body in bodies or ():
            for instruction in body.data:
                size += self.count_operations(instruction.operation)
                check_operation_count(size)
        size = max(size, 1) * (len(operation.params[0]) if operation.name == "for_loop" else 1)
        if isinstance(operation, Gate):
            self.sizes_by_name[operation.name] = size
        return size

    def _convert_body(self, circuit: Any) -> Gates:
        gates: Gates = []
        for operation, qubits, _ in _list_instructions(circuit):
            try:
                inner_gates = self._convert_gate(operation)
            except UnsupportedOperationError as error:
                description = _describe_operation(operation)
                raise UnsupportedOperationError(f"contains {description}, which {error}") from None
            gates += [(name, tuple(qubits[i] for i in operands)) for name, operands in inner_gates]
        return gates

    def _convert_gate(self, operation: Any) -> Gates:
        """Two user-defined gates of a Qiskit circuit may differ although their names are equal."""
        if operation.name in _WITHOUT_EFFECT:
            return []
        if isinstance(operation, Clifford):
            return self._convert_body(operation.to_circuit())
        is_standard = _is_standard(operation)
        if not isinstance(operation, Gate) or not (is_standard or self.are_names_unique):
            return self._expand_gate(operation, is_standard)
        key = (operation.name, operation.num_qubits, *operation.params)
        if key not in self.gates_by_key:
            self.gates_by_key[key] = self._expand_gate(operation, is_standard)
        return self.gates_by_key[key]

    def _expand_gate(self, operation: Any, is_standard: bool) -> Gates:
        """Keep the structure of a definition, unless only the gate as a whole is Clifford."""
        is_unitary = isinstance(operation, Gate)
        if is_unitary and operation.is_parameterized():
            raise UnsupportedOperationError("has a parameter without a value")
        is_narrow = is_unitary and operation.num_qubits <= MAX_MATRIX_QUBIT_COUNT
        if is_narrow and (is_standard or isinstance(operation, UnitaryGate)):
            return convert_unitary(operation.to_matrix(), "little")
        if getattr(operation, "definition", None) is None:
            raise UnsupportedOperationError("is not a unitary gate with a definition")
        try:
            return self._convert_body(operation.definition)
        except UnsupportedOperationError as error:
            is_flat = all(item.is_standard_gate() for item in operation.definition.data)
            if not (is_narrow and is_flat):
                raise
            try:
                return convert_unitary(Operator(operation).data, "little")
            except UnsupportedOperationError:
                raise error from None

    def _add_branches(self, operation: Any, qubits: list[int], bits: dict[Any, int]) -> None:
        target, value = operation.condition if isinstance(operation.condition, tuple) else (0, 0)
        if isinstance(target, ClassicalRegister) and len(target) == 1:
            target = target[0]
        if not isinstance(target, Clbit) or value not in (0, 1):
            raise UnsupportedOperationError("has a condition other than the value of one bit")
        record = self.records_by_bit.get(bits[target])
        for body, branch_value in zip(operation.blocks, (bool(value), not value), strict=False):
            self.builder.add_conditional_gates(
                self._convert_body(body), qubits, record, branch_value
            )

    def _add_body(self, circuit: Any, qubits: list[int], bits: list[int]) -> None:
        scope = dict(zip(circuit.clbits, bits, strict=True))
        for operation, inner_qubits, inner_bits in _list_instructions(circuit):
            operands = [qubits[i] for i in inner_qubits], [bits[i] for i in inner_bits]
            with locate_errors(f"in a block, on qubits {operands[0]}", operation.name):
                self.add_operation(operation, *operands, scope)

    def add_operation(
        self, operation: Any, qubits: list[int], bits: list[int], scope: dict[Any, int]
    ) -> None:
        """`scope` gives the index of each classical bit that a condition may name."""
        name = operation.name
        if isinstance(operation, Gate | Clifford) or name in _WITHOUT_EFFECT:
            self.builder.add_gates(self._convert_gate(operation), qubits)
        elif name == "measure":
            self.records_by_bit[bits[0]] = self.builder.add_measurement("M", qubits[0])
        elif name == "reset":
            self.builder.add_instruction("R", qubits)
        elif name == "if_else":
            self._add_branches(operation, qubits, scope)
        elif name == "for_loop":
            values, parameter, body = operation.params
            for value in values:
                is_used = parameter in body.parameters
                bound_body = body.assign_parameters({parameter: value}) if is_used else body
                self._add_body(bound_body, qubits, bits)
        elif name == "box":
            self._add_body(operation.body, qubits, bits)
        elif getattr(operation, "definition", None) is not None:
            self._add_body(operation.definition, qubits, bits)
        else:
            raise UnsupportedOperationError("is not a supported instruction")


def convert_qiskit_circuit(circuit: Any, are_names_unique: bool = False) -> str:
    """Return the Stim text of a `QuantumCircuit`. Qubits keep their indices.

    Args:
        are_names_unique: whether a gate's name and parameters determine it, as in OpenQASM.

    Raises:
        InvalidInputError: an instruction is not Clifford or not supported.
    """
    check_operation_count(len(circuit.data))
    converter = _Converter(are_names_unique)
    with locate_errors("the circuit", circuit.name):
        operations = (instruction.operation for instruction in circuit.data)
        check_operation_count(sum(map(converter.count_operations, operations)))
    scope = {bit: index for index, bit in enumerate(circuit.clbits)}
    for index, (operation, qubits, bits) in enumerate(_list_instructions(circuit)):
        with locate_errors(
            f"instruction {index}, on qubits {qubits}", _describe_operation(operation)
        ):
            converter.add_operation(operation, qubits, bits, scope)
    return converter.builder.build_text()
