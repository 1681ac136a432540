"""Moves values between the lanes of the vectors of `kernels.simd`."""

# mypy: allow-untyped-decorators

from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from qpunet.kernels.jit import inline_kernel
from qpunet.kernels.simd import LINE_LANES, Vector, VectorType, create_constructors, reinterpret

_INDEX, _WORD = ir.IntType(32), ir.IntType(64)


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


def _emit_shuffle(builder: Any, first: Any, second: Any, lanes: Sequence[int]) -> Any:
    return builder.shuffle_vector(first, second, ir.VectorType(_INDEX, len(lanes))([*lanes]))


def _emit_set_lanes(context: Any, builder: Any, mask: Any) -> Any:
    """Return a vector with the index of each set lane of `mask` minus 128, and then zeros."""
    lane_count = mask.type.count
    bits = builder.zext(builder.bitcast(mask, ir.IntType(lane_count)), _WORD)
    packed = ir.IntType(8 * lane_count)(0)
    for first in reversed(range(0, lane_count, 8)):
        rows = (
            bytes(128 + first + bit for bit in range(8) if key >> bit & 1) for key in range(256)
        )
        entries = ir.ArrayType(_WORD, 256)([int.from_bytes(row, "little") for row in rows])
        table = context.insert_unique_const(builder.module, f"set_lanes_{first}", entries)
        byte = builder.and_(builder.lshr(bits, _WORD(first)), _WORD(255))
        entry = builder.zext(builder.load(builder.gep(table, [_WORD(0), byte])), packed.type)
        shift = builder.zext(builder.mul(builder.ctpop(byte), _WORD(8)), packed.type)
        packed = builder.or_(builder.shl(packed, shift), entry)
    lanes = builder.bitcast(packed, ir.VectorType(ir.IntType(8), lane_count))
    return builder.sext(lanes, ir.VectorType(_INDEX, lane_count))


def _emit_permutation(builder: Any, source: Any, indices: Any) -> Any:
    """Return `source[indices]`, in the form that LLVM matches with one instruction."""
    result = source.type(None)
    for lane in map(_INDEX, range(source.type.count)):
        item = builder.extract_element(source, builder.extract_element(indices, lane))
        result = builder.insert_element(result, item, lane)
    return result


def _emit_table_compression(context: Any, builder: Any, _signature: Any, values: Any) -> Any:
    value, mask, padding = values
    groups = [range(first, first + 8) for first in range(0, mask.type.count, 8)]
    set_lanes, parts = _emit_set_lanes(context, builder, mask), []
    for group in groups:
        indices, part = (_emit_shuffle(builder, v, v, group) for v in (set_lanes, padding))
        for source_group in groups:
            source = _emit_shuffle(builder, value, value, source_group)
            items = _emit_permutation(builder, source, builder.and_(indices, indices.type(7)))
            starts = builder.and_(indices, indices.type(-8))
            is_source = builder.icmp_signed("==", starts, indices.type(source_group[0] - 128))
            part = builder.select(is_source, items, part)
        parts.append(part)
    return _emit_shuffle(builder, parts[0], parts[-1], range(mask.type.count))


@intrinsic
def compress_lanes(_: Any, value: Any, mask: Any, padding: Any) -> Any:
    """Move the int32 lanes that a comparison selects, of 8 or 16, to the front of `padding`."""

    def emit(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        # Without the instruction, LLVM would move the lanes through memory one at a time.
        if "+avx512f" not in context.codegen().magic_tuple()[2]:
            return _emit_table_compression(context, builder, signature, values)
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
def count_lanes(_: Any, mask: Any) -> Any:
    """Return the number of lanes that a comparison selects."""

    def emit(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        bits = builder.bitcast(values[0], ir.IntType(mask.lane_count))
        return builder.ctpop(builder.zext(bits, _WORD))

    return types.int64(mask), emit


gather_line = create_gather(LINE_LANES, LINE_LANES)
get_line_indices = create_constructors(LINE_LANES)[2]
_get_even_lanes = create_shuffle(lambda count: range(0, count, 2))
_get_odd_lanes = create_shuffle(lambda count: range(1, count, 2))
_interleave_line = create_shuffle(
    lambda count: [lane + side for lane in range(LINE_LANES) for side in (0, count)]
)


@inline_kernel
def split_words(words: Vector) -> tuple[Vector, Vector]:
    """Return the low and the high halves of 64-bit lanes, as int32."""
    halves = reinterpret(words, np.int32)
    return _get_even_lanes(halves, halves), _get_odd_lanes(halves, halves)


@inline_kernel
def join_words(low: Vector, high: Vector) -> Vector:
    """Return the int64 lanes whose halves are the first `LINE_LANES` of `low` and `high`."""
    return reinterpret(_interleave_line(low, high), np.int64)
