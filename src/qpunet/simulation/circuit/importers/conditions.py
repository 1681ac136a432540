"""Classical expressions over measurement results, as polynomials modulo 2.

Feedback can be simulated exactly where it is linear in the records, however it is spelled.
"""

import functools
import itertools
from collections.abc import Callable

from qpunet.simulation.circuit.importers.errors import UnsupportedOperationError

Bit = frozenset[frozenset[int]]
"""The XOR of terms, each of which is the AND of a set of records."""

Value = list[Bit]
"""An unsigned integer, least significant bit first."""

FALSE: Bit = frozenset()
TRUE: Bit = frozenset([frozenset()])

NONLINEAR_PROBLEM = "has a condition that is neither the value of one bit nor a parity of bits"

_MAX_TERM_COUNT = 4096


def build_record_bit(record: int) -> Bit:
    return frozenset([frozenset([record])])


def build_constant(number: int, width: int = 1) -> Value:
    if number < 0:
        raise UnsupportedOperationError(f"has the negative number {number} in an expression")
    return [TRUE if number >> i & 1 else FALSE for i in range(max(number.bit_length(), width))]


def multiply_bits(left: Bit, right: Bit) -> Bit:
    """Return `left` AND `right`."""
    if TRUE in (left, right):
        return right if left == TRUE else left
    if len(left) * len(right) > _MAX_TERM_COUNT:
        raise UnsupportedOperationError(NONLINEAR_PROBLEM)
    terms: set[frozenset[int]] = set()
    for left_term, right_term in itertools.product(left, right):
        terms ^= {left_term | right_term}
    return frozenset(terms)


def _compute_or(left: Bit, right: Bit) -> Bit:
    return left ^ right ^ multiply_bits(left, right)


def cast_to_bit(value: Value) -> Bit:
    """Return whether `value` is not 0."""
    return functools.reduce(_compute_or, value, FALSE)


def _map_bits(function: Callable[[Bit, Bit], Bit], left: Value, right: Value) -> Value:
    return list(itertools.starmap(function, itertools.zip_longest(left, right, fillvalue=FALSE)))


def compare_equal(left: Value, right: Value) -> Bit:
    return cast_to_bit(_map_bits(frozenset.__xor__, left, right)) ^ TRUE


def _compare_less(left: Value, right: Value) -> Bit:
    is_less = FALSE
    for left_bit, right_bit in itertools.zip_longest(left, right, fillvalue=FALSE):
        is_less ^= multiply_bits(left_bit ^ right_bit, right_bit ^ is_less)
    return is_less


def _subtract_values(left: Value, right: Value) -> Value:
    difference, borrow = [], FALSE
    for left_bit, right_bit in itertools.zip_longest(left, right, fillvalue=FALSE):
        difference.append(left_bit ^ right_bit ^ borrow)
        borrow ^= multiply_bits(left_bit ^ right_bit, right_bit ^ borrow)
    return difference


OPERATORS: dict[str, Callable[[Value, Value], Value]] = {
    "^": functools.partial(_map_bits, frozenset.__xor__),
    "&": functools.partial(_map_bits, multiply_bits),
    "|": functools.partial(_map_bits, _compute_or),
    "-": _subtract_values,
    "==": lambda left, right: [compare_equal(left, right)],
    "!=": lambda left, right: [compare_equal(left, right) ^ TRUE],
    "<": lambda left, right: [_compare_less(left, right)],
    ">": lambda left, right: [_compare_less(right, left)],
    "<=": lambda left, right: [_compare_less(right, left) ^ TRUE],
    ">=": lambda left, right: [_compare_less(left, right) ^ TRUE],
}
