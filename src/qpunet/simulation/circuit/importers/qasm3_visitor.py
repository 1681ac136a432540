"""Extends Qiskit's OpenQASM 3 importer, and corrects it where it departs from the specification."""

import copy
import dataclasses
import functools
import re
from collections.abc import Sequence
from math import pi
from typing import Any

import openqasm3
from openqasm3 import ast
from qiskit.circuit import Clbit, Gate, Qubit
from qiskit.circuit.classical import expr
from qiskit.circuit.classical.types import Uint
from qiskit.circuit.library import GlobalPhaseGate, UGate, XGate
from qiskit.exceptions import QiskitError
from qiskit_qasm3_import import types
from qiskit_qasm3_import.converter import ConvertVisitor
from qiskit_qasm3_import.data import Scope, Symbol
from qiskit_qasm3_import.exceptions import ConversionError, raise_from_node
from qiskit_qasm3_import.state import GateScope, LocalScope, State

from qpunet.simulation.circuit.importers import qasm3_modifiers
from qpunet.simulation.circuit.importers.errors import check_operation_count
from qpunet.simulation.circuit.importers.qasm3_expressions import (
    INTEGER_WIDTH,
    ConstantResolver,
    ExpressionBuilder,
    Operand,
    check_comparison,
    check_integer_range,
    find_common_width,
    is_in_range,
)
from qpunet.simulation.circuit.importers.qasm_size import check_bit_count
from qpunet.simulation.circuit.importers.qiskit_circuits import LoopBoundary
from qpunet.simulation.circuit.importers.qiskit_gates import GateConverter
from qpunet.simulation.circuit.text import build_line_error
from qpunet.support.errors import InvalidInputError

_INTEGER_TYPES = types.Int | types.Uint
_CONSTANT_TYPES = {
    ast.IntType: _INTEGER_TYPES,
    ast.UintType: _INTEGER_TYPES,
    ast.FloatType: types.Float,
    ast.BoolType: types.Bool,
    ast.DurationType: types.Duration,
}
_PHYSICAL_QUBIT = re.compile(rb"\$([0-9]{1,30})")
_COMPOUND_MEASUREMENT = re.compile(rb"=(?<=[-+*/&|~^<>%]=)\s*+measure\b")
"""The parser drops the operator of `c ^= measure q`."""


def _has_identifier(node: Any, name: str) -> bool:
    if isinstance(node, ast.Identifier):
        return bool(node.name == name)
    children = list(vars(node).values()) if dataclasses.is_dataclass(node) else node
    return isinstance(children, list | tuple) and any(_has_identifier(c, name) for c in children)


class _Visitor(ConvertVisitor):  # type: ignore[misc]
    """`lines` has the source line of each instruction of the outermost circuit."""

    def __init__(
        self, implied_gates: Sequence[Any], physical_qubit_count: int, promotes_registers: bool
    ) -> None:
        super().__init__()
        self._implied_gates = implied_gates
        self._physical_qubit_count = physical_qubit_count
        self._promotes_registers = promotes_registers
        self.lines: list[int] = []
        self._iteration_count = 1
        self._statement_count = 0
        self._circuit: Any = None
        self._count_operations = GateConverter(are_names_unique=True).count_operations

    def visit(self, node: Any, context: Any = None) -> Any:
        self._statement_count += 1
        check_operation_count(max(self._statement_count, len(self.lines)))
        try:
            if isinstance(node, ast.QubitDeclaration | ast.ClassicalDeclaration):
                size = getattr(getattr(node, "type", node), "size", None)
                added_count = self._resolve_constant_int(size, context) if size else 1
                check_bit_count(context.circuit.width() + added_count)
            super().visit(node, context)
        except InvalidInputError:
            raise
        except IndexError:
            raise_from_node(node, "an index is outside its register")
        except (ArithmeticError, ConversionError, QiskitError, TypeError, ValueError) as error:
            if re.match(r"[0-9]+,[0-9]+:", message := getattr(error, "message", str(error))):
                raise
            raise_from_node(node, message)
        if context.circuit is self._circuit:
            self.lines += [node.span.start_line] * (len(context.circuit.data) - len(self.lines))
        return context

    def visit_Program(self, node: Any, context: Any) -> Any:
        self._circuit = context.circuit
        for gate in self._implied_gates:
            self._define_gate(
                gate.name, gate.constructor, gate.num_params, gate.num_qubits, node, context
            )
        if self._physical_qubit_count:  # `barrier;` also holds the qubits that are named later.
            self._resolve_qarg(ast.Identifier(f"${self._physical_qubit_count - 1}"), context)
        return super().visit_Program(node, context)

    def visit_Include(self, node: Any, context: Any) -> Any:
        super().visit_Include(node, context)
        build_u3_gate = qasm3_modifiers.build_u3_gate
        context.symbol_table.get("u3").data = build_u3_gate
        context.symbol_table.get("u2").data = functools.partial(build_u3_gate, pi / 2)
        return context

    def _parse_annotation(self, node: Any, _context: Any) -> None:
        raise_from_node(node, f"the annotation @{node.keyword} of a box is not supported")

    def _resolve_generic(self, node: Any, context: Any, strict: bool) -> Any:
        return ConstantResolver(context, strict).resolve(node)

    def visit_QuantumGateDefinition(self, node: Any, context: Any) -> Any:
        """Read the body with each call's arguments. Qiskit would bind them sorted by name."""
        visible_symbols = dict(context.symbol_table[0].symbols)

        @functools.cache
        def build_gate(*angles: float) -> Any:
            state, gate = State(), Gate(node.name.name, len(node.qubits), list(angles))
            state.symbol_table[0].symbols = visible_symbols
            with GateScope(state) as inner:
                inner.circuit.add_bits([Qubit() for _ in node.qubits])
                values = [(angle, types.Float(const=True)) for angle in angles]
                values += [(qubit, types.Qubit()) for qubit in inner.circuit.qubits]
                for name, value in zip([*node.arguments, *node.qubits], values, strict=True):
                    inner.symbol_table.insert(Symbol(name.name, *value, Scope.GATE, node))
                for statement in node.body:
                    self.visit(statement, inner)
            gate.definition = inner.circuit
            return gate

        return self._define_gate(
            node.name.name, build_gate, len(node.arguments), len(node.qubits), node, context
        )

    def _resolve_angle(self, node: Any, context: Any, has_effect: bool = True) -> float:
        resolver = ConstantResolver(context, strict=False)
        angle, angle_type = resolver.resolve_real(node) if has_effect else resolver.resolve(node)
        if not isinstance(angle_type, _INTEGER_TYPES | types.Angle | types.Float):
            raise_from_node(node, f"expected an angle, found {angle_type.pretty()}")
        if not isinstance(angle, int | float):
            raise_from_node(node, f"the angle {angle} has a parameter without a value")
        return float(angle)

    def _apply_gate_modifier(self, modifier: Any, gate: Any, context: Any) -> Any:
        name, argument = modifier.modifier.name, modifier.argument
        check_operation_count(operation_count := self._count_operations(gate))
        if name == "inv":
            return qasm3_modifiers.invert_gate(gate)
        resolver = ConstantResolver(context)
        if name != "pow":
            control_count = resolver.resolve_integer(argument) if argument else 1
            return qasm3_modifiers.control_gate(gate, control_count, name == "negctrl")
        resolver.resolve_real(argument)
        exponent = self._resolve_constant_float(argument, context)
        if type(gate) is Gate:
            check_operation_count(operation_count * abs(int(exponent)))
        return qasm3_modifiers.exponentiate_gate(gate, exponent)

    def _append_gate(self, gate: Any, node: Any, context: Any) -> None:
        for modifier in reversed(node.modifiers):
            gate = self._apply_gate_modifier(modifier, gate, context)
        operands = [self._resolve_qarg(operand, context) for operand in node.qubits]
        if len(operands) != gate.num_qubits:
            raise ValueError(f"the gate takes {gate.num_qubits} qubits, found {len(operands)}")
        for qubits in self._broadcast_gate(operands, node) if operands else [()]:
            context.circuit.append(gate, qubits, copy=False)

    def visit_QuantumGate(self, node: Any, context: Any) -> Any:
        symbol = context.symbol_table.get(node.name.name, node)
        if node.duration or not (symbol and isinstance(symbol.type, types.Gate)):
            return super().visit_QuantumGate(node, context)  # It raises the error.
        angles = [self._resolve_angle(argument, context) for argument in node.arguments]
        expected_count = 3 if symbol.data is UGate else symbol.type.n_classical
        if len(angles) != expected_count:
            raise ValueError(f"'{symbol.name}' takes {expected_count} angles, found {len(angles)}")
        # Both stdgates.inc and Qiskit define CX as `ctrl @ U(pi, 0, pi)`.
        gate = symbol.data(*angles)
        is_x_gate = len(node.qubits) > 1 and qasm3_modifiers.is_x_definition(gate)
        self._append_gate(XGate() if is_x_gate else gate, node, context)
        return context

    def visit_QuantumPhase(self, node: Any, context: Any) -> Any:
        """A control makes a phase observable, and any call of a defined gate may have one."""
        has_effect = bool(node.modifiers) or context.circuit is not self._circuit
        angle = self._resolve_angle(node.argument, context, has_effect)
        self._append_gate(GlobalPhaseGate(angle), node, context)
        return context

    def visit_QuantumMeasurementStatement(self, node: Any, context: Any) -> Any:
        """Qiskit would measure a single qubit once for each bit of a register."""
        if not isinstance(node.measure, ast.QuantumMeasurement):
            raise ValueError("expected 'measure'")
        if node.target:
            qubits = self._resolve_qarg(node.measure.qubit, context)
            bits = self._resolve_carg(node.target, context)
            sizes = [1 if isinstance(x, Qubit | Clbit) else len(x) for x in (qubits, bits)]
            if sizes[0] != sizes[1]:
                raise ValueError(f"{sizes[0]} qubits are measured into {sizes[1]} bits")
        return super().visit_QuantumMeasurementStatement(node, context)

    def _build_operand(self, node: Any, context: Any) -> Operand:
        return ExpressionBuilder(context, self._promotes_registers).build_operand(node)

    def _store_expression(self, target: Any, node: Any, context: Any) -> None:
        ExpressionBuilder(context, self._promotes_registers).store_value(target, node)

    def _resolve_condition(self, node: Any, context: Any) -> Any:
        return self._build_operand(node, context).build_condition()

    def visit_BranchingStatement(self, node: Any, context: Any) -> Any:
        """A branch that a constant rules out may have indices outside their registers."""
        condition = self._build_operand(node.condition, context)
        if not condition.is_constant:
            return super().visit_BranchingStatement(node, context)
        self._visit_block(node.if_block if condition.value else node.else_block, context)
        return context

    def visit_ConstantDeclaration(self, node: Any, context: Any) -> Any:
        resolver, is_real = ConstantResolver(context), isinstance(node.type, ast.FloatType)
        resolve_value = resolver.resolve_real if is_real else resolver.resolve
        value, value_type = resolve_value(node.init_expression)
        if is_real and isinstance(value, int):
            value, value_type = float(value), types.Float(const=True)
        is_valid = isinstance(value_type, _CONSTANT_TYPES.get(type(node.type), ()))
        if is_valid and value_type.const and isinstance(value_type, _INTEGER_TYPES):
            value_type = ConstantResolver(context).resolve_integer_type(node.type, True)
            is_valid = is_in_range(value, value_type) and value.bit_length() <= INTEGER_WIDTH
        if not (is_valid and value_type.const):
            raise_from_node(node, f"'{node.identifier.name}' needs a constant that fits its type")
        symbol = Symbol(node.identifier.name, value, value_type, context.scope, node)
        context.symbol_table.insert(symbol)
        return context

    def _declare_integer(self, node: Any, context: Any) -> None:
        name = node.identifier.name
        integer_type = ConstantResolver(context).resolve_integer_type(node.type, False)
        zero = expr.lift(0, Uint(integer_type.size))
        variable = context.circuit.add_var(context.unique_name(f"@{name}"), zero)
        context.symbol_table.insert(Symbol(name, variable, integer_type, context.scope, node))

    def visit_ClassicalDeclaration(self, node: Any, context: Any) -> Any:
        """A `bool` is a bit. A number with an initial value is a constant."""
        value, declaration = node.init_expression, copy.copy(node)
        declaration.init_expression = None
        if isinstance(node.type, ast.BoolType):
            declaration.type = ast.BitType()
        if value and not isinstance(declaration.type, ast.BitType):
            return self.visit_ConstantDeclaration(node, context)
        if isinstance(node.type, ast.IntType | ast.UintType):
            self._declare_integer(node, context)
            return context
        super().visit_ClassicalDeclaration(declaration, context)
        if isinstance(value, ast.QuantumMeasurement):
            measurement = ast.QuantumMeasurementStatement(value, node.identifier)
            self.visit_QuantumMeasurementStatement(measurement, context)
        elif value:
            self._store_expression(node.identifier, value, context)
        return context

    def visit_ClassicalAssignment(self, node: Any, context: Any) -> Any:
        value = node.rvalue
        if symbol := node.op.name.removesuffix("="):
            if symbol not in ("&", "|", "^"):
                raise_from_node(node, f"the operator '{node.op.name}' is not supported")
            value = ast.BinaryExpression(ast.BinaryOperator[symbol], node.lvalue, value)
        self._store_expression(node.lvalue, value, context)
        return context

    def visit_SwitchStatement(self, node: Any, context: Any) -> Any:
        target = self._build_operand(node.target, context)
        cases = [
            ([self._build_operand(label, context) for label in labels], body)
            for labels, body in [*node.cases, *([((), node.default)] if node.default else [])]
        ]
        all_labels = [label for labels, _ in cases for label in labels]
        for label in all_labels:
            if not label.is_constant:
                raise ValueError("a case needs constant integers")
            check_comparison(target, label)
        width = find_common_width(target, *all_labels)
        with context.circuit.switch(target.build_bits(width)) as case:
            for labels, body in cases:
                with case(*([label.value % (1 << width) for label in labels] or [case.DEFAULT])):
                    self._visit_block(body.statements, context)
        return context

    def visit_ForInLoop(self, node: Any, context: Any) -> Any:
        """Unroll a loop that uses its index, since Qiskit's loops cannot select qubits by it."""
        values, values_type = self._resolve_generic(node.set_declaration, context, True)
        if isinstance(values, slice) and None not in (values.start, values.stop):
            values = range(values.start, values.stop, 1 if values.step is None else values.step)
        elif not isinstance(values_type, types.Sequence):
            raise_from_node(node, "a loop needs a range with a start and an end, or a set")
        if not isinstance(node.type, ast.IntType | ast.UintType):
            raise_from_node(node, "only integer loop variables are supported")
        index_type = ConstantResolver(context).resolve_integer_type(node.type, True)
        outer_count = self._iteration_count
        self._iteration_count *= len(values)
        check_operation_count(self._iteration_count * max(len(node.block), 1))
        is_in_gate = context.circuit is not self._circuit
        if is_in_gate or not values or _has_identifier(node.block, node.identifier.name):
            has_boundaries = len(values) > 1 and not is_in_gate
            if has_boundaries:
                context.circuit.append(LoopBoundary(is_start=True))
            for value in values:
                check_integer_range(value, index_type)
                index = Symbol(node.identifier.name, value, index_type, Scope.LOCAL, node)
                self._visit_block(node.block, context, index)
            if has_boundaries:
                context.circuit.append(LoopBoundary(is_start=False))
        else:
            super().visit_ForInLoop(node, context)
        self._iteration_count = outer_count
        return context

    def _visit_block(self, statements: list[Any], context: Any, *symbols: Any) -> None:
        with LocalScope(context) as inner:
            for symbol in symbols:
                inner.symbol_table.insert(symbol)
            for statement in statements:
                self.visit(statement, inner)

    def visit_DelayInstruction(self, node: Any, context: Any) -> Any:
        """A delay on several qubits starts when the last of them is free."""
        self.visit_QuantumBarrier(node, context)
        return super().visit_DelayInstruction(node, context)


def parse_version_3(
    code: bytes, implied_gates: Sequence[Any], promotes_registers: bool
) -> tuple[Any, list[int]]:
    """Return the `QuantumCircuit` of an OpenQASM 3 program, and the line of each instruction.

    Args:
        code: the program without comments.
        promotes_registers: as in `ExpressionBuilder`.
    """
    if match := _COMPOUND_MEASUREMENT.search(code):
        line = code.count(b"\n", 0, match.start()) + 1
        raise build_line_error(code, line, "a measurement can be assigned only with '='")
    physical_qubit_count = max(map(int, _PHYSICAL_QUBIT.findall(code)), default=-1) + 1
    check_bit_count(physical_qubit_count)
    visitor = _Visitor(implied_gates, physical_qubit_count, promotes_registers)
    return visitor.convert(openqasm3.parse(code.decode())).circuit, visitor.lines
