"""Moves values between the lanes of the vectors of `kernels.simd`."""

# mypy: allow-untyped-decorators

from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from qpunet.simulation.kernels.jit import inline_int64_kernel, inline_kernel
from qpunet.simulation.kernels.simd import (
    LINE_LANES,
    Vector,
    VectorType,
    create_constructors,
    load_line,
    reinterpret,
)

_INDEX, _WORD = ir.IntType(32), ir.IntType(64)
Minima = tuple[Vector, Vector]
"""The least and the second least values, by lane."""


def create_gather(lane_count: int, index_count: int) -> Any:
    """Return `gather(table, origin, indices, start)`, whose arrays are pointers.

    Lane i below `index_count` is `table[origin + int32(indices[start + i])]`, and the others are 0.
    It emits scalar loads: Intel's Downfall microcode makes gather instructions slower than those.
    """

    def define(_: Any, table: Any, origin: Any, indices: Any, start: Any) -> Any:
        vector = VectorType(table.dtype, lane_count)

        def emit(context: Any, builder: Any, _signature: Any, values: Any) -> Any:
            items, first = builder.gep(values[0], values[1:2]), builder.gep(values[2], values[3:])
            result = context.get_value_type(vector)(None)
            for lane in range(index_count):
                index = builder.load(builder.gep(first, [_WORD(lane)]))
                index = context.cast(builder, index, indices.dtype, types.int32)
                item = builder.load(builder.gep(items, [index]))
                result = builder.insert_element(result, item, _INDEX(lane))
            return result

        return vector(table, types.int64, indices, types.int64), emit

    return intrinsic(define)


def _call_llvm(builder: Any, name: str, result: Any, values: Any) -> Any:
    """Call the LLVM intrinsic `name` for the vector type of the first value."""
    signature, kind = ir.FunctionType(result, [value.type for value in values]), values[0].type
    name = f"llvm.{name}.v{kind.count}{kind.element}"
    return builder.call(cgutils.get_or_insert_function(builder.module, signature, name), values)


def _has_feature(context: Any, name: str) -> bool:
    """Return whether the processor that `context` compiles for has the instruction set `name`."""
    return f"+{name}" in context.codegen().magic_tuple()[2].split(",")


def _emit_shuffle(builder: Any, first: Any, second: Any, lanes: Sequence[int]) -> Any:
    return builder.shuffle_vector(first, second, ir.VectorType(_INDEX, len(lanes))([*lanes]))


def _create_bit_lister(ranks: Sequence[int]) -> Any:
    """Return `list_bits(byte)`. Its lane i is the index of set bit number `ranks[i]`, or 0."""
    rows = ([bit for bit in range(8) if byte >> bit & 1] + [0] * 8 for byte in range(256))
    words = [int.from_bytes(bytes(row[rank] for rank in ranks), "little") for row in rows]

    def emit(context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        name = "set_bits_" + "".join(map(str, ranks))
        table = context.insert_unique_const(builder.module, name, ir.ArrayType(_WORD, 256)(words))
        word = builder.load(builder.gep(table, [_WORD(0), values[0]]))
        lanes = builder.bitcast(word, ir.VectorType(ir.IntType(8), LINE_LANES))
        return builder.zext(lanes, ir.VectorType(_INDEX, LINE_LANES))

    return intrinsic(lambda _, byte: (VectorType(types.int32, LINE_LANES)(types.int64), emit))


@intrinsic
def _permute_lanes(_: Any, source: Any, indices: Any) -> Any:
    """Return `source[indices]` for `LINE_LANES` of int32.

    With AVX-512, LLVM merges the generic form with later shuffles, and then moves lane by lane.
    """

    def emit(context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        if _has_feature(context, "avx2"):
            signature = ir.FunctionType(values[0].type, [value.type for value in values])
            function = cgutils.get_or_insert_function(
                builder.module, signature, "llvm.x86.avx2.permd"
            )
            return builder.call(function, values)
        result = values[0].type(None)
        for lane in map(_INDEX, range(source.lane_count)):
            item = builder.extract_element(values[0], builder.extract_element(values[1], lane))
            result = builder.insert_element(result, item, lane)
        return result

    return source(source, indices), emit


@intrinsic
def has_avx512(_: Any) -> Any:
    """Return a constant, so that a kernel can choose between two forms with equal results."""
    return types.boolean(), lambda context, *_: ir.IntType(1)(_has_feature(context, "avx512f"))


@intrinsic
def can_compress_bytes(_: Any) -> Any:
    """Like `has_avx512`: whether `compress_lanes` is one instruction for 8-bit lanes too."""
    return types.boolean(), lambda context, *_: ir.IntType(1)(_has_feature(context, "avx512vbmi2"))


@intrinsic
def compress_lanes(_: Any, value: Any, mask: Any, padding: Any) -> Any:
    """Move the lanes that a comparison selects to the front of `padding`. Slow without AVX-512."""

    def emit(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        return _call_llvm(builder, "experimental.vector.compress", values[0].type, values)

    return value(value, mask, padding), emit


def create_shuffle(list_lanes: Callable[[int], Iterable[int]]) -> Any:
    """Return `shuffle(first, second)`, which selects `list_lanes(lane_count)` of both in a row."""

    def define(_: Any, first: Any, second: Any) -> Any:
        lanes = [*list_lanes(first.lane_count)]

        def emit(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
            return _emit_shuffle(builder, values[0], values[1], lanes)

        return VectorType(first.element, len(lanes))(first, second), emit

    return intrinsic(define)


@intrinsic
def min_lanes(_: Any, value: Any) -> Any:
    """Return the least lane of a vector of signed integers."""

    def emit(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        return _call_llvm(builder, "vector.reduce.smin", values[0].type.element, values)

    return value.element(value), emit


@intrinsic
def add_saturating(_: Any, first: Any, second: Any) -> Any:
    """Add two vectors of integers. A sum that overflows becomes the nearest value."""
    name = "sadd.sat" if first.element.signed else "uadd.sat"

    def emit(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        return _call_llvm(builder, name, values[0].type, values)

    return first(first, second), emit


@intrinsic
def unpack_word(_: Any, word: Any) -> Any:
    """Return the bits of a uint64 as the result of a comparison: the inverse of `pack_mask`."""

    def emit(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        return builder.bitcast(values[0], ir.VectorType(ir.IntType(1), _WORD.width))

    return VectorType(types.boolean, _WORD.width)(types.uint64), emit


@intrinsic
def count_set_bits(_: Any, word: Any) -> Any:
    """Return the population count of an integer."""
    return types.int64(types.int64), lambda _context, builder, _signature, values: builder.ctpop(
        values[0]
    )


gather_line = create_gather(LINE_LANES, LINE_LANES)
get_line_indices = create_constructors(LINE_LANES)[2]
get_upper_lanes = create_shuffle(lambda count: range(count // 2, count))
_get_even_lanes = create_shuffle(lambda count: range(0, count, 2))
_get_odd_lanes = create_shuffle(lambda count: range(1, count, 2))
_interleave_line = create_shuffle(
    lambda count: [lane + side for lane in range(LINE_LANES) for side in (0, count)]
)
list_set_bits = _create_bit_lister(range(LINE_LANES))

# AVX2 moves lanes quickly only within the 128-bit halves of a register, as the following do.
_UNPACK_ORDER = (0, 1, 4, 5, 2, 3, 6, 7)
_list_set_bits_for_unpacking = _create_bit_lister(_UNPACK_ORDER)
_unpack_lines = create_shuffle(
    lambda count: [lane + side for lane in _UNPACK_ORDER for side in (0, count)]
)
_pair_even_lanes = create_shuffle(lambda _: (0, 2, 8, 10, 4, 6, 12, 14))
_pair_odd_lanes = create_shuffle(lambda _: (1, 3, 9, 11, 5, 7, 13, 15))
_pair_low_halves = create_shuffle(lambda _: (0, 1, 2, 3, 8, 9, 10, 11))
_pair_high_halves = create_shuffle(lambda _: (4, 5, 6, 7, 12, 13, 14, 15))


@inline_kernel
def split_words(words: Vector) -> tuple[Vector, Vector]:
    """Return the low and the high halves of 64-bit lanes, as int32."""
    halves = reinterpret(words, np.int32)
    return _get_even_lanes(halves, halves), _get_odd_lanes(halves, halves)


@inline_kernel
def join_words(low: Vector, high: Vector) -> Vector:
    """Return the int64 lanes whose halves are the first `LINE_LANES` of `low` and `high`."""
    return reinterpret(_interleave_line(low, high), np.int64)


@inline_int64_kernel
def compress_words(low: Vector, high: Vector, byte: int) -> Vector:
    """Like `join_words`, with the lanes whose bit is set in `byte` first. Lane 0 fills the rest."""
    order = _list_set_bits_for_unpacking(byte)
    halves = _unpack_lines(_permute_lanes(low, order), _permute_lanes(high, order))
    return reinterpret(halves, np.int64)


@inline_kernel
def _merge_minima(firsts: tuple[Vector, Vector], seconds: tuple[Vector, Vector]) -> Minima:
    return min(firsts[0], firsts[1]), min(max(firsts[0], firsts[1]), min(seconds[0], seconds[1]))


@inline_kernel
def _pair_lanes(first: Vector, second: Vector) -> tuple[Vector, Vector]:
    return _pair_even_lanes(first, second), _pair_odd_lanes(first, second)


@inline_kernel
def _pair_halves(first: Vector, second: Vector) -> tuple[Vector, Vector]:
    return _pair_low_halves(first, second), _pair_high_halves(first, second)


@inline_int64_kernel
def _reduce_four_rows(rows: Any, start: int) -> Minima:
    first = _pair_lanes(load_line(rows, start), load_line(rows, start + 8))
    second = _pair_lanes(load_line(rows, start + 16), load_line(rows, start + 24))
    return _merge_minima(
        _pair_lanes(min(first[0], first[1]), min(second[0], second[1])),
        _pair_lanes(max(first[0], first[1]), max(second[0], second[1])),
    )


@inline_int64_kernel
def find_row_minima(rows: Any, start: int) -> Minima:
    """Return the least and the second least int32 of each of 8 rows of 8, from a flat offset."""
    first, second = _reduce_four_rows(rows, start), _reduce_four_rows(rows, start + 32)
    return _merge_minima(_pair_halves(first[0], second[0]), _pair_halves(first[1], second[1]))
