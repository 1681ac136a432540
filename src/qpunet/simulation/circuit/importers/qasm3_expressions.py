"""OpenQASM 3's classical expressions, as constants or Qiskit expressions.

`bit[n]` and `uint[n]` have n bits, so `~` and `<<` stay within them. Signed integers are promoted
as in C. An expression whose value the specification leaves open raises `ValueError`.
"""

import operator
from typing import Any, NamedTuple

from openqasm3 import ast
from qiskit.circuit import ClassicalRegister
from qiskit.circuit.classical import expr
from qiskit.circuit.classical.types import Bool, Uint
from qiskit_qasm3_import import types
from qiskit_qasm3_import.expression import ValueResolver

from qpunet.simulation.circuit.limits import MAX_IMPORTED_BIT_COUNT

INTEGER_WIDTH = 64
"""The width of `int` and `uint` without a size."""

_BITWISE_OPERATORS = {
    "&": (operator.and_, expr.bit_and),
    "|": (operator.or_, expr.bit_or),
    "^": (operator.xor, expr.bit_xor),
}
_COMPARISONS = {
    "==": (operator.eq, expr.equal),
    "!=": (operator.ne, expr.not_equal),
    "<": (operator.lt, expr.less),
    "<=": (operator.le, expr.less_equal),
    ">": (operator.gt, expr.greater),
    ">=": (operator.ge, expr.greater_equal),
}


class ConstantResolver(ValueResolver):  # type: ignore[misc]
    """Resolves constants, qubits and bits."""

    _truncated_division: tuple[int, int] | None = None

    def resolve_real(self, node: Any) -> Any:
        """Return the value and type of `node`, which stands where a real number is expected.

        `1/2` is 0 in the specification and in Qiskit, but 0.5 in Cirq and in OpenQASM 2.
        """
        result = self.resolve(node)
        if self._truncated_division:
            dividend, divisor = self._truncated_division
            raise ValueError(
                f"{dividend}/{divisor} divides integers, which only some OpenQASM readers round; "
                f"write {dividend / divisor}, or assign the rounded quotient to a const int"
            )
        return result

    def resolve_integer(self, node: Any) -> int:
        outer_division = self._truncated_division
        value, value_type = self.visit(node)
        self._truncated_division = outer_division
        if not (isinstance(value_type, types.Int | types.Uint) and value_type.const):
            raise ValueError(f"expected a constant integer, found {value_type.pretty()}")
        return int(value)

    def resolve_integer_type(self, node: Any, is_constant: bool) -> Any:
        """Return the type that the `int` or `uint` of a declaration or cast names."""
        is_signed = isinstance(node, ast.IntType)
        width = self.resolve_integer(node.size) if node.size else INTEGER_WIDTH
        max_width = INTEGER_WIDTH if is_signed and not is_constant else MAX_IMPORTED_BIT_COUNT
        if not 1 <= width <= max_width:
            raise ValueError(f"an integer has {width} bits, expected 1 to {max_width:,}")
        return (types.Int if is_signed else types.Uint)(is_constant, width)

    def visit_Identifier(self, node: Any) -> Any:
        value, value_type = super().visit_Identifier(node)
        if isinstance(value, expr.Var):
            raise ValueError(f"expected a constant, found the variable '{node.name}'")
        return value, value_type

    def visit_UnaryExpression(self, node: Any) -> Any:
        value, value_type = self.visit(node.expression)
        is_number = isinstance(value_type, types.Int | types.Uint | types.Float | types.Angle)
        if node.op.name != "-" or not is_number:
            raise ValueError(f"'{node.op.name}' of {value_type.pretty()} is not supported here")
        return -value, types.Int(const=True) if isinstance(value, int) else value_type

    def visit_BinaryExpression(self, node: Any) -> Any:
        if node.op.name == "%":
            left, right = self.resolve_integer(node.lhs), self.resolve_integer(node.rhs)
            if left < 0 or right <= 0:
                raise ValueError("'%' needs constant integers that are not negative")
            return left % right, types.Int(const=True)
        sides = self.visit(node.lhs), self.visit(node.rhs)
        value, value_type = super().visit_BinaryExpression(ast.BinaryExpression(node.op, *sides))
        if node.op.name == "/" and isinstance(value, int) and sides[0][0] % sides[1][0]:
            self._truncated_division = sides[0][0], sides[1][0]
            value += value < 0  # C rounds toward zero, and Python toward minus infinity.
        if isinstance(value_type, types.Uint) and value_type.const:
            if value < 0 and value_type.size == INTEGER_WIDTH:  # As in `(i - j + n) % n`.
                return value, types.Int(const=True)
            check_integer_range(value, value_type)
        return value, value_type

    def visit_tuple(self, resolved_operand: Any) -> Any:
        return resolved_operand

    def _list_range_indices(self, node: Any, length: int) -> range:
        """Both ends are inclusive, and a negative one counts from the end of the register."""
        step = self.resolve_integer(node.step) if node.step else 1
        direction = 1 if step > 0 else -1
        first, last = (0, length - 1)[::direction]
        start = self.resolve_integer(node.start) if node.start else first
        end = self.resolve_integer(node.end) if node.end else last
        if end < 0 <= start and isinstance(node.end, ast.BinaryExpression):
            raise ValueError(
                f"the range {start}:{step}:{end} has a computed negative end, so it may be empty "
                "or count from the end of its register"
            )
        indices = range(start + length * (start < 0), end + length * (end < 0) + direction, step)
        if not indices:
            raise ValueError(f"the range {start}:{step}:{end} selects none of {length} elements")
        if not (0 <= indices[0] < length and 0 <= indices[-1] < length):
            raise IndexError
        return indices

    def _index_collection(
        self, collection: Any, collection_type: Any, indexer: Any, base: Any
    ) -> Any:
        match collection_type, indexer:
            case types.BitArray() | types.QubitArray(), [ast.RangeDefinition() as node]:
                indices = self._list_range_indices(node, len(collection))
                return [collection[i] for i in indices], type(collection_type)(len(indices))
        return super()._index_collection(collection, collection_type, indexer, base)


def is_in_range(value: int, integer_type: Any) -> bool:
    """Return whether `integer_type` can represent `value`."""
    width = integer_type.size or INTEGER_WIDTH
    minimum = -(1 << width - 1) if isinstance(integer_type, types.Int) else 0
    return bool(minimum <= value < minimum + (1 << width))


def check_integer_range(value: int, integer_type: Any) -> None:
    """Raise `ValueError` unless `integer_type` can represent `value`."""
    if not is_in_range(value, integer_type):
        raise ValueError(f"{value} is outside the range of {integer_type.pretty()}")


class Operand(NamedTuple):
    """The value of an expression.

    Attributes:
        value: an integer, or a Qiskit expression, which has `INTEGER_WIDTH` bits if `is_signed`.
        width: of its OpenQASM type.
        is_mask: whether it is a constant such as `~3`, which takes the width of the other operand.
    """

    value: Any
    width: int
    is_signed: bool = False
    can_be_negative: bool = False
    is_mask: bool = False

    @property
    def is_constant(self) -> bool:
        return isinstance(self.value, int)

    def build_bits(self, width: int) -> Any:
        """Return the low `width` bits as a Qiskit expression."""
        if self.is_constant:
            return expr.lift(self.value % (1 << width), Uint(width))
        return self.value if self.value.type == Uint(width) else expr.cast(self.value, Uint(width))

    def build_condition(self) -> Any:
        """Return whether the value is not 0, as a Qiskit expression."""
        if self.is_constant:
            return expr.lift(bool(self.value))
        return self.value if self.value.type == Bool() else expr.cast(self.value, Bool())


def _build_signed_constant(value: int, is_mask: bool = False) -> Operand:
    return Operand(value, INTEGER_WIDTH, True, value < 0, is_mask and value < 0)


def _cast_to_bool(operand: Operand) -> Operand:
    return Operand(int(operand.value != 0) if operand.is_constant else operand.build_condition(), 1)


def _extend_sign(bits: Any, width: int) -> Any:
    """Return the two's complement number in the low `width` of `bits`, whose others are 0."""
    sign_bit = expr.lift(1 << width - 1, Uint(INTEGER_WIDTH))
    return expr.sub(expr.bit_xor(expr.cast(bits, sign_bit.type), sign_bit), sign_bit)


def _cast_to_integer(operand: Operand, integer_type: Any) -> Operand:
    width = integer_type.size
    bits = operand.build_bits(width)
    if isinstance(integer_type, types.Uint):
        return Operand(bits.value if operand.is_constant else bits, width)
    if operand.is_constant:
        return _build_signed_constant((bits.value ^ 1 << width - 1) - (1 << width - 1))
    can_be_negative = operand.can_be_negative or operand.width >= width
    return Operand(_extend_sign(bits, width), width, True, can_be_negative)


def _complement_operand(operand: Operand) -> Operand:
    if not operand.is_constant:
        value = expr.bit_not(operand.value)
        return operand._replace(value=value, can_be_negative=operand.is_signed)
    if operand.is_signed:
        return _build_signed_constant(~operand.value, is_mask=True)
    return Operand(~operand.value % (1 << operand.width), operand.width)


def _shift_operand(symbol: str, operand: Operand, count: Operand) -> Operand:
    if not (count.is_constant and 0 <= count.value <= MAX_IMPORTED_BIT_COUNT):
        raise ValueError(f"'{symbol}' needs a constant count from 0 to {MAX_IMPORTED_BIT_COUNT:,}")
    is_left = symbol == "<<"
    if operand.is_constant:
        if operand.value < 0 and not is_left:
            raise ValueError(f"{operand.value} >> {count.value} needs a width; cast it to uint[n]")
        value = operand.value << count.value if is_left else operand.value >> count.value
        if operand.is_signed:
            return _build_signed_constant(value, operand.is_mask)
        return Operand(value % (1 << operand.width), operand.width)
    if operand.value.type == Bool():
        raise ValueError(f"'{symbol}' would shift a single bit out; cast it to uint[n]")
    value = (expr.shift_left if is_left else expr.shift_right)(operand.value, count.value)
    if operand.is_signed and count.value >= INTEGER_WIDTH:
        raise ValueError(f"an int is shifted by {count.value}, expected less than {INTEGER_WIDTH}")
    if operand.is_signed and is_left:
        return Operand(value, INTEGER_WIDTH, True, True)
    if operand.is_signed:
        value = _extend_sign(value, INTEGER_WIDTH - count.value)
    return operand._replace(value=value)


def _convert_operand(symbol: str, operand: Operand, other: Operand) -> Operand:
    """Return `operand` as the operator `symbol` takes it beside `other`."""
    if not operand.is_signed or other.is_signed:
        return operand
    has_width_of_other = operand.is_constant and (operand.value >= 0 or operand.is_mask)
    if has_width_of_other and operand.value >> other.width in (0, -1):
        return Operand(operand.value % (1 << other.width), other.width)
    if operand.can_be_negative and symbol != "&":
        raise ValueError(
            f"'{symbol}' has an unsigned operand and one that can be negative; cast one of them"
        )
    return operand


def find_common_width(*operands: Operand) -> int:
    """Return a width that holds each of `operands`, with a sign bit if one can be negative."""
    sign_width = any(operand.can_be_negative for operand in operands)
    widths = [
        (operand.value.bit_length() if operand.is_constant else operand.width) + sign_width
        for operand in operands
        if operand.is_constant or not operand.is_signed
    ]
    width = max([*widths, INTEGER_WIDTH if len(widths) < len(operands) else 1])
    if width > INTEGER_WIDTH and any(x.can_be_negative and not x.is_constant for x in operands):
        raise ValueError(f"an int is combined with a value that needs {width} bits")
    return int(width)


def check_comparison(operand: Operand, other: Operand) -> None:
    """Refuse `int[2](c) == 3`: it is never true, yet the specification's examples rely on it."""
    is_signed_variable = operand.can_be_negative and not operand.is_constant
    if is_signed_variable and other.is_constant and other.value >> operand.width - 1 == 1:
        raise ValueError(
            f"{other.value} is outside the range of int[{operand.width}], which is signed; "
            f"use uint[{operand.width}]"
        )


def _combine_operands(symbol: str, left: Operand, right: Operand) -> Operand:
    fold_constants, build_node = (_BITWISE_OPERATORS | _COMPARISONS)[symbol]
    are_constant = left.is_constant and right.is_constant
    if not are_constant or left.is_mask or right.is_mask:
        left, right = _convert_operand(symbol, left, right), _convert_operand(symbol, right, left)
    is_signed, unsigned_width = left.is_signed or right.is_signed, max(left.width, right.width)
    if are_constant:
        value = int(fold_constants(left.value, right.value))
    else:
        width = find_common_width(left, right)
        if not is_signed:
            width = unsigned_width
        sides = [left.build_bits(width), right.build_bits(width)]
        if symbol in _COMPARISONS and (left.can_be_negative or right.can_be_negative):
            check_comparison(left, right)
            check_comparison(right, left)
            sides = [expr.bit_xor(side, 1 << width - 1) for side in sides]
        value = build_node(*sides)
    if symbol in _COMPARISONS or not is_signed:
        return Operand(value, 1 if symbol in _COMPARISONS else unsigned_width)
    if are_constant:
        return _build_signed_constant(value, left.is_mask or right.is_mask)
    signs = left.can_be_negative, right.can_be_negative
    can_be_negative = all(signs) if symbol == "&" else any(signs)
    if width > INTEGER_WIDTH and can_be_negative:
        raise ValueError(f"an int is combined with a value that needs {width} bits")
    if width > INTEGER_WIDTH or not (any(signs) or _are_below_sign_bit(left, right)):
        return Operand(value, width)
    value = Operand(value, width).build_bits(INTEGER_WIDTH)
    return Operand(value, INTEGER_WIDTH, True, can_be_negative)


def _are_below_sign_bit(*operands: Operand) -> bool:
    return all(
        (x.value.bit_length() if x.is_constant else x.width - x.is_signed) < INTEGER_WIDTH
        for x in operands
    )


class ExpressionBuilder:
    """With `promotes_registers`, a register is an `int` in expressions, as Quantinuum has it."""

    def __init__(self, context: Any, promotes_registers: bool) -> None:
        self._context = context
        self._resolver = ConstantResolver(context)
        self._promotes_registers = promotes_registers

    def _find_variable(self, node: Any) -> Any:
        """Return the symbol of the integer variable that `node` names, or None."""
        is_name = isinstance(node, ast.Identifier)
        symbol = self._context.symbol_table.get(node.name, node) if is_name else None
        return symbol if symbol and isinstance(symbol.data, expr.Var) else None

    def _build_leaf(self, node: Any) -> Operand:
        if variable := self._find_variable(node):
            return Operand(variable.data, variable.type.size)
        value, value_type = self._resolver.resolve(node)
        if isinstance(value_type, types.Bit):
            return Operand(expr.lift(value), 1)
        if isinstance(value_type, types.BitArray):
            if not isinstance(value, ClassicalRegister):
                value = ClassicalRegister(name=self._context.unique_name("@slice"), bits=value)
                self._context.circuit.add_register(value)
            return Operand(expr.lift(value), len(value))
        if not isinstance(value, int):
            raise ValueError(f"a condition takes bits and integers, not {value_type.pretty()}")
        if isinstance(value_type, types.Int):
            return _build_signed_constant(value)
        return Operand(int(value), getattr(value_type, "size", 1) or INTEGER_WIDTH)

    def build_operand(self, node: Any) -> Operand:
        """Return the value of `node`, with OpenQASM's implicit casts made explicit."""
        symbol = node.op.name if hasattr(node, "op") else ""
        if symbol in ("!", "~"):
            operand = self.build_operand(node.expression)
            return _complement_operand(_cast_to_bool(operand) if symbol == "!" else operand)
        if isinstance(node, ast.Cast) and isinstance(node.type, ast.BoolType):
            return _cast_to_bool(self.build_operand(node.argument))
        if isinstance(node, ast.Cast) and isinstance(node.type, ast.IntType | ast.UintType):
            operand = self.build_operand(node.argument)
            if not node.type.size and operand.width > INTEGER_WIDTH:
                raise ValueError(f"the cast of {operand.width} bits needs a size")
            return _cast_to_integer(operand, self._resolver.resolve_integer_type(node.type, False))
        if symbol in ("&&", "||"):
            left = _cast_to_bool(self.build_operand(node.lhs))
            if left.is_constant and left.value == (symbol == "||"):
                return left
            return _combine_operands(symbol[0], left, _cast_to_bool(self.build_operand(node.rhs)))
        if symbol in ("<<", ">>", *_BITWISE_OPERATORS, *_COMPARISONS):
            apply_operator = _shift_operand if symbol in ("<<", ">>") else _combine_operands
            return apply_operator(symbol, *map(self.build_operand, (node.lhs, node.rhs)))
        operand = self._build_leaf(node)
        if variable := self._find_variable(node):
            return _cast_to_integer(operand, variable.type)
        is_register = isinstance(node, ast.Identifier) and operand.width < INTEGER_WIDTH
        if self._promotes_registers and is_register:
            return _cast_to_integer(operand, types.Int(size=INTEGER_WIDTH))
        return operand

    def store_value(self, target: Any, node: Any) -> None:
        """Append the assignment of `node` to `target`."""
        location, operand = self._build_leaf(target), self.build_operand(node)
        if location.is_constant:
            raise ValueError("only bits can be assigned to, and integers without an initial value")
        if location.value.type == Bool():
            self._context.circuit.store(location.value, operand.build_condition())
            return
        if operand.is_constant and operand.value >> location.width not in (0, -1):
            raise ValueError(f"{operand.value} does not fit into {location.width} bits")
        if self._find_variable(target) and operand.width > max(location.width, INTEGER_WIDTH):
            raise ValueError(f"{operand.width} bits do not fit into {location.width} bits")
        self._context.circuit.store(location.value, operand.build_bits(location.width))
