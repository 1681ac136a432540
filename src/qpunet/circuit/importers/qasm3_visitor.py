"""Extends Qiskit's OpenQASM 3 importer with constants, loop indices and classical expressions."""

import copy
import dataclasses
from collections.abc import Sequence
from typing import Any

import openqasm3
from openqasm3 import ast
from qiskit.circuit import ClassicalRegister, Gate
from qiskit.circuit.classical import expr
from qiskit.circuit.classical.types import Bool, Uint
from qiskit_qasm3_import import types
from qiskit_qasm3_import.converter import ConvertVisitor
from qiskit_qasm3_import.data import Scope, Symbol
from qiskit_qasm3_import.exceptions import raise_from_node
from qiskit_qasm3_import.expression import ValueResolver
from qiskit_qasm3_import.state import LocalScope

from qpunet.circuit.importers.errors import check_operation_count
from qpunet.circuit.importers.qasm_size import check_bit_count
from qpunet.circuit.importers.qiskit_circuits import OPERATOR_SYMBOLS

_OPERATORS = {symbol: getattr(expr, name.lower()) for name, symbol in OPERATOR_SYMBOLS.items()}
_LOGICAL_OPERATORS = {"&&": expr.logic_and, "||": expr.logic_or}
_INTEGER_TYPES = types.Int | types.Uint
_CONSTANT_TYPES = {
    ast.IntType: _INTEGER_TYPES,
    ast.UintType: _INTEGER_TYPES,
    ast.FloatType: types.Float,
    ast.BoolType: types.Bool,
    ast.DurationType: types.Duration,
}


def _has_identifier(node: Any, name: str) -> bool:
    if isinstance(node, ast.Identifier):
        return bool(node.name == name)
    children = list(vars(node).values()) if dataclasses.is_dataclass(node) else node
    return isinstance(children, list) and any(_has_identifier(child, name) for child in children)


def _cast_expression(node: Any, target_type: Any) -> Any:
    return node if node.type == target_type else expr.cast(node, target_type)


class _Resolver(ValueResolver):  # type: ignore[misc]
    def visit_BinaryExpression(self, node: Any) -> Any:
        if node.op.name != "%":
            return super().visit_BinaryExpression(node)
        (left, _), (right, _) = self.visit(node.lhs), self.visit(node.rhs)
        if not (isinstance(left, int) and isinstance(right, int) and left >= 0 and right > 0):
            raise_from_node(node, "'%' needs constant integers that are not negative")
        return left % right, types.Int(const=True)


class _Visitor(ConvertVisitor):  # type: ignore[misc]
    """`lines` has the source line of each instruction of the outermost circuit."""

    def __init__(self, implied_gates: Sequence[Any]) -> None:
        super().__init__()
        self._implied_gates = implied_gates
        self.lines: list[int] = []
        self._iteration_count = 1
        self._statement_count = 0

    def visit(self, node: Any, context: Any = None) -> Any:
        self._statement_count += 1
        check_operation_count(max(self._statement_count, len(self.lines)))
        if isinstance(node, ast.QubitDeclaration | ast.ClassicalDeclaration):
            size = getattr(getattr(node, "type", node), "size", None)
            added_count = self._resolve_constant_int(size, context) if size else 1
            check_bit_count(context.circuit.width() + added_count)
        try:
            super().visit(node, context)
        except IndexError:
            raise_from_node(node, "an index is outside its register")
        if context.scope is not Scope.GATE:
            self.lines += [node.span.start_line] * (len(context.circuit.data) - len(self.lines))
        return context

    def visit_Program(self, node: Any, context: Any) -> Any:
        for gate in self._implied_gates:
            self._define_gate(
                gate.name, gate.constructor, gate.num_params, gate.num_qubits, node, context
            )
        return super().visit_Program(node, context)

    def _resolve_generic(self, node: Any, context: Any, strict: bool) -> Any:
        return _Resolver(context, strict).resolve(node)

    def _apply_gate_modifier(self, modifier: Any, gate: Any, context: Any) -> Any:
        """Keep names unique: Qiskit calls the inverse of `g` `g_dg`, which a program may define."""
        result = super()._apply_gate_modifier(modifier, gate, context)
        if type(result) is Gate:
            result.name = f"{modifier.modifier.name} @ {gate.name} ({result.name})"
        return result

    def _build_expression(self, node: Any, context: Any) -> Any:
        """Return the Qiskit expression of `node`, with OpenQASM's implicit casts made explicit."""
        if isinstance(node, ast.UnaryExpression) and node.op.name in "!~":
            operand = self._build_expression(node.expression, context)
            return expr.bit_not(
                _cast_expression(operand, Bool()) if node.op.name == "!" else operand
            )
        if isinstance(node, ast.Cast) and isinstance(node.type, ast.BoolType):
            return self._resolve_condition(node.argument, context)
        if isinstance(node, ast.Cast) and isinstance(node.type, ast.IntType | ast.UintType):
            operand = self._build_expression(node.argument, context)
            width = self._resolve_constant_int(node.type.size, context) if node.type.size else 64
            return _cast_expression(operand, Uint(width))
        symbol = node.op.name if isinstance(node, ast.BinaryExpression) else ""
        if symbol in _LOGICAL_OPERATORS:
            sides = [self._resolve_condition(side, context) for side in (node.lhs, node.rhs)]
            return _LOGICAL_OPERATORS[symbol](*sides)
        if symbol in ("<<", ">>"):
            shift = expr.shift_left if symbol == "<<" else expr.shift_right
            return shift(*(self._build_expression(side, context) for side in (node.lhs, node.rhs)))
        if symbol in _OPERATORS:
            sides = [self._build_expression(side, context) for side in (node.lhs, node.rhs)]
            common_type = Uint(max(getattr(side.type, "width", 1) for side in sides))
            return _OPERATORS[symbol](*(_cast_expression(side, common_type) for side in sides))
        value, value_type = self._resolve_generic(node, context, True)
        if isinstance(value_type, types.BitArray) and not isinstance(value, ClassicalRegister):
            value = ClassicalRegister(name=context.unique_name("slice"), bits=value)
            context.circuit.add_register(value)
        elif not isinstance(value_type, types.Bit | types.BitArray) and not (
            isinstance(value, int) and value >= 0
        ):
            raise_from_node(node, "a condition takes bits and integers that are not negative")
        return expr.lift(value)

    def _resolve_condition(self, node: Any, context: Any) -> Any:
        return _cast_expression(self._build_expression(node, context), Bool())

    def visit_ConstantDeclaration(self, node: Any, context: Any) -> Any:
        value, value_type = self._resolve_generic(node.init_expression, context, True)
        if isinstance(node.type, ast.FloatType) and isinstance(value, int):
            value, value_type = float(value), types.Float(const=True)
        is_valid = isinstance(value_type, _CONSTANT_TYPES.get(type(node.type), ()))
        if is_valid and value_type.const and isinstance(value_type, _INTEGER_TYPES):
            size = self._resolve_constant_int(node.type.size, context) if node.type.size else 64
            is_signed = isinstance(node.type, ast.IntType)
            is_valid = (is_signed or value >= 0) and value.bit_length() <= min(size, 64) - is_signed
        if not (is_valid and value_type.const):
            raise_from_node(node, f"'{node.identifier.name}' needs a constant that fits its type")
        symbol = Symbol(node.identifier.name, value, value_type, context.scope, node)
        context.symbol_table.insert(symbol)
        return context

    def _store_expression(self, target: Any, node: Any, context: Any) -> None:
        location = self._build_expression(target, context)
        if isinstance(location, expr.Value):
            raise_from_node(target, "only bits can be assigned to")
        context.circuit.store(
            location, _cast_expression(self._build_expression(node, context), location.type)
        )

    def visit_ClassicalDeclaration(self, node: Any, context: Any) -> Any:
        """A `bool` is a bit. A number with an initial value is a constant."""
        if isinstance(node.type, ast.BoolType):
            node.type = ast.BitType()
        if isinstance(node.init_expression, ast.QuantumMeasurement | None):
            return super().visit_ClassicalDeclaration(node, context)
        if not isinstance(node.type, ast.BitType):
            return self.visit_ConstantDeclaration(node, context)
        declaration = copy.copy(node)
        declaration.init_expression = None
        super().visit_ClassicalDeclaration(declaration, context)
        self._store_expression(node.identifier, node.init_expression, context)
        return context

    def visit_ClassicalAssignment(self, node: Any, context: Any) -> Any:
        value = node.rvalue
        if symbol := node.op.name.removesuffix("="):
            if symbol not in _OPERATORS:
                raise_from_node(node, f"the operator '{node.op.name}' is not supported")
            value = ast.BinaryExpression(ast.BinaryOperator[symbol], node.lvalue, value)
        self._store_expression(node.lvalue, value, context)
        return context

    def visit_SwitchStatement(self, node: Any, context: Any) -> Any:
        target = _cast_expression(self._build_expression(node.target, context), Uint(64))
        with context.circuit.switch(target) as case:
            for labels, body in [*node.cases, *([(None, node.default)] if node.default else [])]:
                values = [self._resolve_constant_int(label, context) for label in labels or ()]
                with case(*(values or [case.DEFAULT])):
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
        outer_count = self._iteration_count
        self._iteration_count *= len(values)
        check_operation_count(self._iteration_count * len(node.block))
        if _has_identifier(node.block, node.identifier.name):
            for value in values:
                index = Symbol(
                    node.identifier.name, value, types.Int(const=True), Scope.LOCAL, node
                )
                self._visit_block(node.block, context, index)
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


def parse_version_3(text: str, implied_gates: Sequence[Any]) -> tuple[Any, list[int]]:
    """Return the `QuantumCircuit` of an OpenQASM 3 program, and the line of each instruction."""
    visitor = _Visitor(implied_gates)
    return visitor.convert(openqasm3.parse(text)).circuit, visitor.lines
