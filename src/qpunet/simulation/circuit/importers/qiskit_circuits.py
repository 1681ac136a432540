"""Qiskit circuits to Stim text. Needs the `qiskit` extra."""

from collections.abc import Hashable, Iterator, Sequence
from numbers import Integral, Real
from typing import Any

from qiskit import circuit as qiskit_circuit
from qiskit.circuit.classical import expr, types
from qiskit.exceptions import QiskitError
from qiskit.quantum_info import Clifford

from qpunet.simulation.circuit.importers import conditions
from qpunet.simulation.circuit.importers.builder import TextBuilder
from qpunet.simulation.circuit.importers.conditions import FALSE, TRUE, Bit, Value
from qpunet.simulation.circuit.importers.errors import (
    LocatedError,
    Location,
    UnsupportedOperationError,
    check_operation_count,
)
from qpunet.simulation.circuit.importers.matrices import convert_pauli_channel
from qpunet.simulation.circuit.importers.qiskit_gates import (
    GateConverter,
    describe_operation,
    list_instructions,
)
from qpunet.support.errors import InvalidInputError

OPERATOR_SYMBOLS = {
    "LOGIC_AND": "&",
    "LOGIC_OR": "|",
    "BIT_AND": "&",
    "BIT_OR": "|",
    "BIT_XOR": "^",
    "SUB": "-",
    "EQUAL": "==",
    "NOT_EQUAL": "!=",
    "LESS": "<",
    "LESS_EQUAL": "<=",
    "GREATER": ">",
    "GREATER_EQUAL": ">=",
}
"""The key of `conditions.OPERATORS` for each name of `expr.Binary.Op`."""

_UNITS_PER_SECOND = {"s": 1, "ms": 1e3, "us": 1e6, "ns": 1e9, "ps": 1e12}

_Scope = dict[Any, int]
"""The index in the outermost circuit of each classical bit that an operation may name."""


class PauliChannel(qiskit_circuit.Instruction):  # type: ignore[misc]
    """Noise on one or two qubits. `probabilities` is a row of `channels1` or `channels2`."""

    def __init__(self, probabilities: Sequence[float]) -> None:
        qubit_count = 1 if len(probabilities) == 4 else 2
        super().__init__("noise", qubit_count, 0, list(map(float, probabilities)))


class LoopBoundary(qiskit_circuit.Instruction):  # type: ignore[misc]
    """The start or the end of a loop that the OpenQASM importer has unrolled."""

    def __init__(self, *, is_start: bool) -> None:
        super().__init__("loop_boundary", 0, 0, [])
        self.is_start = is_start


def _get_delay_seconds(delay: Any, dt_s: float | None) -> float:
    duration, unit = delay.params[0], delay.unit
    if isinstance(duration, expr.Value):
        duration, unit = duration.value.value(), duration.value.unit()
    if not isinstance(duration, Real):
        raise UnsupportedOperationError("has a duration without a constant value")
    if unit == "dt" and dt_s:
        return float(duration) * dt_s
    if duration and unit not in _UNITS_PER_SECOND:
        raise UnsupportedOperationError(
            f"lasts {duration} {unit}, a unit that depends on the device; set circuit.dt to the "
            'device\'s sample time (backend.dt), as in circuit = { path = ..., dt = "0.5 ns" }'
        )
    return float(duration) / _UNITS_PER_SECOND.get(unit, 1)


def _get_width(node: Any) -> int:
    if node.type.kind not in (types.Bool, types.Uint):
        raise UnsupportedOperationError(f"has an expression of the type {node.type}")
    return getattr(node.type, "width", 1)


def _list_addresses(target: Any, scope: _Scope) -> list[Hashable]:
    """Return the keys of `_QiskitConverter.memory` for a bit, a register or a variable."""
    if isinstance(target, qiskit_circuit.Clbit):
        return [scope[target]]
    if isinstance(target, qiskit_circuit.ClassicalRegister):
        return [scope[bit] for bit in target]
    if isinstance(target, expr.Index) and isinstance(target.index, expr.Value):
        addresses, index = _list_addresses(target.target, scope), target.index.value
        if index >= len(addresses):
            raise UnsupportedOperationError(f"has the index {index} into {len(addresses)} bits")
        return [addresses[index]]
    if not isinstance(target, expr.Var):
        raise UnsupportedOperationError(f"has the unsupported expression {target!s:.80}")
    if target.standalone:
        return [(target.var, index) for index in range(_get_width(target))]
    return _list_addresses(target.var, scope)


class _QiskitConverter:
    """Writes operations to `builder`. `qubits` and `bits` index the outermost circuit's."""

    def __init__(self, dt_s: float | None, are_names_unique: bool) -> None:
        self.dt_s = dt_s
        self.builder = TextBuilder()
        self.gates = GateConverter(are_names_unique)
        self.memory: dict[Hashable, Bit] = {}

    def _evaluate_expression(self, node: Any, scope: _Scope) -> Value:
        """Return the value of a condition, an expression, a register, a bit or an integer."""
        if isinstance(node, Integral):
            return conditions.build_constant(int(node))
        if isinstance(node, tuple) and isinstance(node[0], qiskit_circuit.Clbit):
            node = node[0], bool(node[1])
        if isinstance(node, tuple):
            return conditions.OPERATORS["=="](
                *(self._evaluate_expression(side, scope) for side in node)
            )
        if isinstance(node, expr.Value):
            return conditions.build_constant(node.value, _get_width(node))
        if isinstance(node, expr.Cast):
            value, width = self._evaluate_expression(node.operand, scope), _get_width(node)
            is_bool = node.type.kind is types.Bool
            return [conditions.cast_to_bit(value)] if is_bool else (value + [FALSE] * width)[:width]
        if isinstance(node, expr.Unary) and node.op.name in ("BIT_NOT", "LOGIC_NOT"):
            return [bit ^ TRUE for bit in self._evaluate_expression(node.operand, scope)]
        if isinstance(node, expr.Binary) and node.op.name in OPERATOR_SYMBOLS:
            operator = conditions.OPERATORS[OPERATOR_SYMBOLS[node.op.name]]
            return operator(
                self._evaluate_expression(node.left, scope),
                self._evaluate_expression(node.right, scope),
            )
        is_shift = isinstance(node, expr.Binary) and node.op.name.startswith("SHIFT")
        if is_shift and isinstance(node.right, expr.Value):
            bits = dict(enumerate(self._evaluate_expression(node.left, scope)))
            offset = node.right.value if node.op.name == "SHIFT_RIGHT" else -node.right.value
            return [bits.get(index + offset, FALSE) for index in bits]
        return [self.memory.get(address, FALSE) for address in _list_addresses(node, scope)]

    def _store_value(self, target: Any, source: Any, scope: _Scope) -> None:
        addresses = _list_addresses(target, scope)
        value = self._evaluate_expression(source, scope) + [FALSE] * len(addresses)
        for address, bit in zip(addresses, value, strict=False):
            old_bit = self.memory.get(address, FALSE)
            change = conditions.multiply_bits(self.builder.condition, old_bit ^ bit)
            self.memory[address] = old_bit ^ change

    def _list_branches(self, operation: Any, scope: _Scope) -> Iterator[tuple[Bit, Any]]:
        """Yield the condition and the body of each branch of an `if` or a `switch`."""
        if isinstance(operation, qiskit_circuit.IfElseOp):
            (condition,) = self._evaluate_expression(operation.condition, scope)
            yield from zip((condition, condition ^ TRUE), operation.blocks, strict=False)
            return
        is_unmatched = TRUE
        for labels, body in operation.cases_specifier():
            was_unmatched = is_unmatched
            for label in labels:
                if label is qiskit_circuit.CASE_DEFAULT:
                    is_unmatched = FALSE
                    break
                is_unmatched ^= self._evaluate_expression((operation.target, label), scope)[0]
            yield was_unmatched ^ is_unmatched, body

    def _add_loop(self, operation: Any, qubits: list[int], bits: list[int]) -> None:
        values, index, body = operation.params
        is_parameter = isinstance(index, qiskit_circuit.Parameter) and index in body.parameters
        with self.builder.sorter.mark_loop(len(values)):
            for value in values:
                if isinstance(index, expr.Var):
                    self._store_value(index, value, {})
                bound_body = body.assign_parameters({index: value}) if is_parameter else body
                self._add_body(bound_body, qubits, bits)

    def _add_box(self, operation: Any, qubits: list[int], bits: list[int]) -> None:
        """The qubits of a box enter it together and leave it together."""
        if operation.duration is not None or operation.annotations:
            raise UnsupportedOperationError(
                "has a duration or annotations, which are not supported"
            )
        self.builder.add_barrier(qubits)
        self._add_body(operation.body, qubits, bits)
        self.builder.add_barrier(qubits)

    def _add_body(self, circuit: Any, qubits: list[int], bits: list[int]) -> None:
        scope = dict(zip(circuit.clbits, bits, strict=True))
        index, _, outer_name = self.builder.location
        for operation, inner_qubits, inner_bits in list_instructions(circuit):
            operands = [qubits[i] for i in inner_qubits], [bits[i] for i in inner_bits]
            position = f"instruction {index}, in {outer_name}, on qubits {operands[0]}"
            with self.builder.locate_errors(
                Location(index, position, describe_operation(operation))
            ):
                self.add_operation(operation, *operands, scope)

    def add_operation(
        self, operation: Any, qubits: list[int], bits: list[int], scope: _Scope
    ) -> None:
        if (gates := self.gates.convert_gate(operation)) is not None:
            self.builder.add_gates(gates, qubits)
        elif isinstance(operation, qiskit_circuit.Measure):
            self.memory[bits[0]] = self.builder.add_measurement("M", qubits[0], qubits)
            self.builder.assign_record(self.memory[bits[0]], bits[0], qubits)
        elif isinstance(operation, qiskit_circuit.Reset):
            self.builder.add_gates([("R", (0,))], qubits)
        elif isinstance(operation, qiskit_circuit.Barrier):
            self.builder.add_barrier(qubits)
        elif isinstance(operation, qiskit_circuit.Delay):
            self.builder.add_delay(_get_delay_seconds(operation, self.dt_s), qubits)
        elif isinstance(operation, PauliChannel):
            self.builder.add_gates(convert_pauli_channel(operation.params), qubits)
        elif isinstance(operation, qiskit_circuit.Store):
            self._store_value(operation.lvalue, operation.rvalue, scope)
        elif isinstance(operation, qiskit_circuit.IfElseOp | qiskit_circuit.SwitchCaseOp):
            for condition, body in list(self._list_branches(operation, scope)):
                with self.builder.apply_condition(condition):
                    if self.builder.condition != FALSE:
                        self._add_body(body, qubits, bits)
        elif isinstance(operation, qiskit_circuit.ForLoopOp):
            self._add_loop(operation, qubits, bits)
        elif isinstance(operation, LoopBoundary):
            self.builder.sorter.add_loop_boundary(is_start=operation.is_start)
        elif isinstance(operation, qiskit_circuit.BoxOp):
            self._add_box(operation, qubits, bits)
        elif isinstance(operation, Clifford):
            self._add_body(operation.to_circuit(), qubits, bits)
        elif getattr(operation, "definition", None) is not None:
            self._add_body(operation.definition, qubits, bits)
        else:
            raise UnsupportedOperationError("is not a supported instruction")


def _check_circuit_size(circuit: Any, gates: GateConverter) -> None:
    """Counting builds each definition, which evaluates the angles of its body."""
    operation_count = 0
    for index, instruction in enumerate(circuit.data):
        try:
            operation_count += gates.count_operations(instruction.operation)
        except InvalidInputError:
            raise
        except (ArithmeticError, QiskitError, TypeError, ValueError) as error:
            description = describe_operation(instruction.operation)
            location = Location(index, f"instruction {index}", description)
            raise LocatedError(location, f"cannot be expanded: {error!s:.200}") from None
    check_operation_count(operation_count)


def convert_qiskit_circuit(circuit: Any, dt_s: float | None, are_names_unique: bool = False) -> str:
    """Return the Stim text of a `QuantumCircuit`. Qubits keep their indices.

    Args:
        dt_s: the duration of the time unit `dt`, if it is known.
        are_names_unique: whether a gate's name and parameters determine it, as in OpenQASM.

    Raises:
        InvalidInputError: an instruction is not Clifford or not supported.
    """
    check_operation_count(len(circuit.data))
    converter = _QiskitConverter(dt_s, are_names_unique)
    locate_errors = converter.builder.locate_errors
    with locate_errors(Location(0, "the circuit", circuit.name)):
        for variable in circuit.iter_input_vars():
            raise UnsupportedOperationError(f"has the input {variable.name}, which has no value")
        _check_circuit_size(circuit, converter.gates)
    scope = {bit: index for index, bit in enumerate(circuit.clbits)}
    converter.builder.sorter.register_names = {
        scope[bit]: register.name for register in circuit.cregs for bit in register
    }
    for index, (operation, qubits, bits) in enumerate(list_instructions(circuit)):
        position = f"instruction {index}, on qubits {qubits}"
        with locate_errors(Location(index, position, describe_operation(operation))):
            converter.add_operation(operation, qubits, bits, scope)
    return converter.builder.build_text()
