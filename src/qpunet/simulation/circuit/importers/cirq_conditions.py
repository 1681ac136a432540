"""Cirq's classical conditions as functions of the records. Needs the `cirq` extra."""

import functools
from typing import Any

import cirq
import sympy

from qpunet.simulation.circuit.importers.conditions import (
    OPERATORS,
    TRUE,
    Bit,
    Value,
    build_constant,
    cast_to_bit,
)
from qpunet.simulation.circuit.importers.errors import UnsupportedOperationError

Results = dict[str, list[list[Bit]]]
"""By key: the bits of each of its measurements, most significant first."""

_LOGICAL_OPERATORS = {sympy.Xor: "^", sympy.And: "&", sympy.Or: "|"}


def _get_result(results: Results, key: object, index: int = -1) -> Value:
    try:
        return results[str(key)][index][::-1]
    except LookupError:
        raise UnsupportedOperationError(
            f"depends on {key}, which is not the result of an earlier measurement"
        ) from None


def _evaluate_expression(node: Any, results: Results) -> Value:
    if isinstance(node, sympy.Symbol):
        return _get_result(results, node.name)
    if isinstance(node, sympy.Indexed) and node.rank == 1 and node.indices[0].is_Integer:
        bits = _get_result(results, node.base.name)[::-1]
        if -len(bits) <= node.indices[0] < len(bits):
            return [bits[node.indices[0]]]
    if node.is_Integer or node in (sympy.true, sympy.false):
        return build_constant(int(node) if node.is_Integer else bool(node))
    if node.is_Relational:
        return OPERATORS[node.rel_op](*(_evaluate_expression(side, results) for side in node.args))
    if isinstance(node, sympy.Not):
        return [cast_to_bit(_evaluate_expression(node.args[0], results)) ^ TRUE]
    if node.func in _LOGICAL_OPERATORS:
        operands = ([cast_to_bit(_evaluate_expression(part, results))] for part in node.args)
        return functools.reduce(OPERATORS[_LOGICAL_OPERATORS[node.func]], operands)
    if isinstance(node, sympy.Mod) and node.args[1] == 2:
        terms = sympy.Add.make_args(node.args[0])
        return functools.reduce(OPERATORS["^"], (_evaluate_expression(t, results) for t in terms))[
            :1
        ]
    raise UnsupportedOperationError(f"has the unsupported expression {node!s:.80}")


def evaluate_condition(condition: Any, results: Results) -> Bit:
    """Return the bit that `condition.resolve` computes."""
    if isinstance(condition, cirq.SympyCondition):
        return cast_to_bit(_evaluate_expression(condition.expr, results))
    if isinstance(condition, cirq.KeyCondition):
        return cast_to_bit(_get_result(results, condition.key, condition.index))
    if not isinstance(condition, cirq.BitMaskKeyCondition):
        raise UnsupportedOperationError(f"has a condition of type {type(condition).__name__}")
    value = _get_result(results, condition.key, condition.index)
    if condition.bitmask is not None:
        value = OPERATORS["&"](value, build_constant(condition.bitmask))
    compare = OPERATORS["==" if condition.equal_target else "!="]
    return compare(value, build_constant(condition.target_value))[0]
