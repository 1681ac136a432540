"""Fixed-width vectors for Numba kernels.

Numba widens 32-bit arithmetic, and LLVM gives up on loops with many possibly aliased arrays, so the
hot loops state their vectors explicitly. A vector has the same lanes on every processor, and LLVM
splits it into the registers that exist. Each operation is an exactly specified integer or IEEE 754
operation, so results do not depend on the processor.

The usual width is several registers, whose independent chains hide the latency of long polynomials.
Short vectors serve code that needs only a few values.

Operators work lane by lane. A scalar operand is converted to the vector's element type.
"""

import functools
import operator
from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils, config
from numba.core.codegen import get_host_cpu_features
from numba.extending import (
    intrinsic,
    lower_builtin,
    models,
    register_model,
    type_callable,
)

from qpunet.support.arrays import Array

VECTOR_LANES = 64
SHORT_LANES = 16
_CPU_FEATURES = get_host_cpu_features() if config.CPU_FEATURES is None else config.CPU_FEATURES
REGISTER_LANES = VECTOR_LANES if "+avx512f" in _CPU_FEATURES else SHORT_LANES
"""The most lanes at which six vectors fit the registers. Only for code that keeps lanes apart."""
LINE_LANES = 8
"""The 64-bit lanes in a cache line."""

Vector = Any
"""A value of `VectorType` inside a kernel."""

_INDEX = ir.IntType(32)
_MAX_MASK_LANES = 32
"""Without AVX-512, LLVM passes a wider comparison result between basic blocks lane by lane, in 240
instructions. Such a mask is therefore an array of its two halves."""


def allocate_aligned(size: int, dtype: type) -> Array:
    """Return an uninitialized array that starts at a cache line, so that no load spans two."""
    byte_count = size * np.dtype(dtype).itemsize
    padded = np.empty(byte_count + 64, np.uint8)
    start = -padded.ctypes.data % 64
    return padded[start : start + byte_count].view(dtype)


class VectorType(types.Type):  # type: ignore[misc]
    """The Numba type of `lane_count` values of type `element`."""

    def __init__(self, element: Any, lane_count: int) -> None:
        self.element, self.lane_count = element, lane_count
        self.is_split = element == types.boolean and lane_count > _MAX_MASK_LANES
        super().__init__(name=f"Vector({element}, {lane_count})")


class _VectorModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, vector: VectorType) -> None:
        element = manager.lookup(vector.element).get_value_type()
        value = ir.VectorType(element, vector.lane_count >> vector.is_split)
        super().__init__(manager, vector, ir.ArrayType(value, 2) if vector.is_split else value)


register_model(VectorType)(_VectorModel)


def _find_vector(*operands: Any) -> VectorType | None:
    return next((operand for operand in operands if isinstance(operand, VectorType)), None)


def _shuffle_lanes(builder: Any, value: Any, lanes: list[int]) -> Any:
    return builder.shuffle_vector(value, value, ir.VectorType(_INDEX, len(lanes))(lanes))


def _map_halves(builder: Any, emit: Callable[..., Any], *operands: Any) -> list[Any]:
    """Return `emit` of the low and of the high halves of vectors or split masks."""

    def get_half(value: Any, index: int) -> Any:
        if isinstance(value.type, ir.ArrayType):
            return builder.extract_value(value, index)
        count = value.type.count // 2
        return _shuffle_lanes(builder, value, [*range(index * count, (index + 1) * count)])

    return [emit(*(get_half(value, index) for value in operands)) for index in range(2)]


def _emit_lanes(builder: Any, result: VectorType, emit: Callable[..., Any], *operands: Any) -> Any:
    if not result.is_split:
        return emit(*operands)
    return cgutils.pack_array(builder, _map_halves(builder, emit, *operands))


def _to_vector(context: Any, builder: Any, value: Any, source: Any, vector: VectorType) -> Any:
    if isinstance(source, VectorType):
        return value
    scalar = context.cast(builder, value, source, vector.element)
    single = builder.insert_element(context.get_value_type(vector)(None), scalar, _INDEX(0))
    return _shuffle_lanes(builder, single, [0] * vector.lane_count)


def _register_binary(
    functions: list[Any], emit: Callable[[Any, Any, Any, Any], Any], is_comparison: bool = False
) -> None:
    """Make `functions` accept vectors. `emit(builder, element, left, right)` builds the code."""

    def infer_type(left: Any, right: Any) -> VectorType | None:
        vector = _find_vector(left, right)
        if vector is None or (isinstance(right, VectorType) and right != vector):
            return None
        return VectorType(types.boolean, vector.lane_count) if is_comparison else vector

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        vector = _find_vector(*signature.args)
        assert vector is not None
        left, right = (
            _to_vector(context, builder, value, source, vector)
            for value, source in zip(values, signature.args, strict=True)
        )
        emit_lanes = functools.partial(emit, builder, vector.element)
        return _emit_lanes(builder, signature.return_type, emit_lanes, left, right)

    for function in functions:
        type_callable(function)(lambda _context: infer_type)
        for operands in (VectorType,) * 2, (VectorType, types.Number), (types.Number, VectorType):
            lower_builtin(function, *operands)(lower)


def _emit_arithmetic(name: str) -> Callable[[Any, Any, Any, Any], Any]:
    def emit(builder: Any, element: Any, left: Any, right: Any) -> Any:
        return getattr(builder, f"f{name}" if isinstance(element, types.Float) else name)(
            left, right
        )

    return emit


def _emit_comparison(symbol: str) -> Callable[[Any, Any, Any, Any], Any]:
    def emit(builder: Any, element: Any, left: Any, right: Any) -> Any:
        if isinstance(element, types.Float):
            return builder.fcmp_ordered(symbol, left, right)
        compare = builder.icmp_signed if element.signed else builder.icmp_unsigned
        return compare(symbol, left, right)

    return emit


def _emit_extremum(symbol: str) -> Callable[[Any, Any, Any, Any], Any]:
    compare = _emit_comparison(symbol)
    return lambda builder, element, left, right: builder.select(
        compare(builder, element, left, right), left, right
    )


def _emit_absolute(builder: Any, vector: VectorType, value: Any) -> Any:
    if isinstance(vector.element, types.Float):
        return _call_float_intrinsic(builder, "fabs", vector, [value])
    return _emit_extremum(">")(builder, vector.element, value, builder.neg(value))


def _emit_right_shift(builder: Any, element: Any, left: Any, right: Any) -> Any:
    return (builder.ashr if element.signed else builder.lshr)(left, right)


_register_binary([operator.add, operator.iadd], _emit_arithmetic("add"))
_register_binary([operator.sub, operator.isub], _emit_arithmetic("sub"))
_register_binary([operator.mul, operator.imul], _emit_arithmetic("mul"))
_register_binary([operator.truediv], _emit_arithmetic("div"))
_register_binary([operator.and_, operator.iand], _emit_arithmetic("and_"))
_register_binary([operator.or_, operator.ior], _emit_arithmetic("or_"))
_register_binary([operator.xor, operator.ixor], _emit_arithmetic("xor"))
_register_binary([operator.lshift], _emit_arithmetic("shl"))
_register_binary([operator.rshift], _emit_right_shift)
_register_binary([operator.lt], _emit_comparison("<"), is_comparison=True)
_register_binary([operator.le], _emit_comparison("<="), is_comparison=True)
_register_binary([operator.eq], _emit_comparison("=="), is_comparison=True)
_register_binary([operator.ge], _emit_comparison(">="), is_comparison=True)
_register_binary([operator.gt], _emit_comparison(">"), is_comparison=True)
_register_binary([min], _emit_extremum("<"))
_register_binary([max], _emit_extremum(">"))
type_callable(abs)(lambda _context: lambda value: _find_vector(value))
lower_builtin(abs, VectorType)(
    lambda _context, builder, signature, values: _emit_absolute(builder, signature.args[0], *values)
)
type_callable(operator.invert)(lambda _context: lambda mask: _find_vector(mask))
lower_builtin(operator.invert, VectorType)(
    lambda _context, builder, signature, values: _emit_lanes(
        builder, signature.return_type, builder.not_, *values
    )
)


def _get_pointer(context: Any, builder: Any, array_type: Any, values: Any, pointee: Any) -> Any:
    data = values[0]
    if isinstance(array_type, types.Array):
        data = context.make_array(array_type)(context, builder, data).data
    return builder.bitcast(builder.gep(data, [values[1]]), pointee.as_pointer())


def create_constructors(lane_count: int) -> tuple[Any, Any, Any]:
    """Return the intrinsics that make vectors of one width."""

    def load(_context: Any, array: Any, offset: Any) -> Any:
        """Load the elements of a C-contiguous array from a flat offset."""
        vector = VectorType(array.dtype, lane_count)

        def emit(context: Any, builder: Any, _signature: Any, values: Any) -> Any:
            pointee = context.get_value_type(vector)
            return builder.load(_get_pointer(context, builder, array, values, pointee), align=1)

        return vector(array, types.intp), emit

    def broadcast(_context: Any, value: Any) -> Any:
        """Repeat a scalar in every lane."""
        vector = VectorType(value, lane_count)
        return vector(value), lambda context, builder, _signature, values: _to_vector(
            context, builder, values[0], value, vector
        )

    def get_lane_indices(_context: Any, element: Any) -> Any:
        """Return 0, 1, 2, ... with a NumPy integer type as the element type."""
        vector, indices = VectorType(element.dtype, lane_count), list(range(lane_count))
        return vector(element), lambda context, *_: context.get_value_type(vector)(indices)

    return intrinsic(load), intrinsic(broadcast), intrinsic(get_lane_indices)


def _define_store(_context: Any, array: Any, offset: Any, value: Any) -> Any:
    """Store a vector, or `VECTOR_LANES` times a scalar, at a flat offset of a C-order array."""
    vector = _find_vector(value) or VectorType(array.dtype, VECTOR_LANES)
    assert vector.element == array.dtype

    def emit(context: Any, builder: Any, _signature: Any, values: Any) -> None:
        stored = _to_vector(context, builder, values[2], value, vector)
        builder.store(stored, _get_pointer(context, builder, array, values, stored.type), align=1)

    return types.none(array, types.intp, value), emit


def _define_store_uncached(_context: Any, array: Any, offset: Any, value: Any) -> Any:
    """Store a vector at the start of a cache line, without bringing that line into the cache."""

    def emit(context: Any, builder: Any, _signature: Any, values: Any) -> None:
        pointer = _get_pointer(context, builder, array, values, values[2].type)
        instruction = builder.store(values[2], pointer, align=64)
        instruction.set_metadata("nontemporal", builder.module.add_metadata([_INDEX(1)]))

    return types.none(array, types.intp, value), emit


def _define_load_like(_context: Any, model: Any, array: Any, offset: Any) -> Any:
    """Load as many elements as the vector `model` has lanes."""
    vector = VectorType(array.dtype, model.lane_count)

    def emit(context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        pointee = context.get_value_type(vector)
        return builder.load(_get_pointer(context, builder, array, values[1:], pointee), align=1)

    return vector(model, array, types.intp), emit


def _define_prefetch(_context: Any, array: Any, offset: Any) -> Any:
    """Start to load the cache line at a flat offset of an array or pointer, even out of bounds."""

    def emit(context: Any, builder: Any, _signature: Any, values: Any) -> None:
        pointer = _get_pointer(context, builder, array, values, ir.IntType(8))
        signature = ir.FunctionType(ir.VoidType(), [pointer.type, _INDEX, _INDEX, _INDEX])
        function = cgutils.get_or_insert_function(builder.module, signature, "llvm.prefetch.p0")
        builder.call(function, [pointer, _INDEX(0), _INDEX(3), _INDEX(1)])

    return types.none(array, types.intp), emit


def _define_get_rows(_context: Any, array: Any, start: Any, count: Any) -> Any:
    """Return `array[start : start + count]` in a leaf kernel, without clamping the bounds."""

    def emit(context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        view = context.make_array(array)(context, builder, values[0])
        view.data, view.nitems = builder.gep(view.data, [values[1]]), values[2]
        view.shape = cgutils.pack_array(builder, [values[2]])
        return view._getvalue()

    return array(array, types.intp, types.intp), emit


def _define_get_lane(_context: Any, value: Any, lane: Any) -> Any:
    """Return one lane as a scalar."""
    return value.element(
        value, types.intp
    ), lambda _context, builder, _signature, values: builder.extract_element(*values)


def _define_convert(_context: Any, value: Any, element: Any) -> Any:
    """Convert each lane to another NumPy type. A float becomes an integer by truncation."""
    vector = VectorType(element.dtype, value.lane_count)
    if vector == value:
        return vector(value, element), lambda _context, _builder, _signature, values: values[0]
    is_wider = element.dtype.bitwidth > value.element.bitwidth
    instruction = {
        (False, False): "sext" if is_wider else "trunc",
        (False, True): "sitofp",
        (True, False): "fptosi",
        (True, True): "fpext" if is_wider else "fptrunc",
    }[isinstance(value.element, types.Float), isinstance(element.dtype, types.Float)]
    return vector(value, element), lambda context, builder, _signature, values: getattr(
        builder, instruction
    )(values[0], context.get_value_type(vector))


def _call_float_intrinsic(builder: Any, name: str, vector: VectorType, operands: Any) -> Any:
    signature = ir.FunctionType(operands[0].type, [operand.type for operand in operands])
    name = f"llvm.{name}.v{vector.lane_count}f{vector.element.bitwidth}"
    return builder.call(cgutils.get_or_insert_function(builder.module, signature, name), operands)


def _define_floor(_context: Any, value: Any) -> Any:
    """Round each floating-point lane down to an integer value."""
    return value(value), lambda _context, builder, _signature, values: _call_float_intrinsic(
        builder, "floor", value, values
    )


def _define_multiply_add(_context: Any, value: Any, factor: Any, addend: Any) -> Any:
    """Return `value * factor + addend`, rounded once: IEEE 754's fusedMultiplyAdd."""

    def emit(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        operands = [
            _to_vector(context, builder, operand, source, value)
            for operand, source in zip(values, signature.args, strict=True)
        ]
        return _call_float_intrinsic(builder, "fma", value, operands)

    return value(value, factor, addend), emit


def _define_reinterpret(_context: Any, value: Any, element: Any) -> Any:
    """View a vector's bits as lanes of another NumPy type, in little-endian order."""
    bit_count = value.lane_count * value.element.bitwidth
    vector = VectorType(element.dtype, bit_count // element.dtype.bitwidth)
    return vector(value, element), lambda context, builder, _signature, values: builder.bitcast(
        values[0], context.get_value_type(vector)
    )


def _define_select(_context: Any, mask: Any, if_true: Any, if_false: Any) -> Any:
    """Choose each lane by a comparison's result. One alternative may be a scalar."""
    vector = _find_vector(if_true, if_false)
    assert vector is not None

    def emit(context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        first = _to_vector(context, builder, values[1], if_true, vector)
        second = _to_vector(context, builder, values[2], if_false, vector)
        if not mask.is_split:
            return builder.select(values[0], first, second)
        halves = _map_halves(builder, builder.select, values[0], first, second)
        lanes = ir.VectorType(_INDEX, vector.lane_count)([*range(vector.lane_count)])
        return builder.shuffle_vector(*halves, lanes)

    return vector(mask, if_true, if_false), emit


def _define_pack_mask(_context: Any, mask: Any) -> Any:
    """Return a comparison's result as a uint64 with bit i for lane i."""

    def emit(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        def pack(lanes: Any) -> Any:
            word = builder.bitcast(lanes, ir.IntType(lanes.type.count))
            return builder.zext(word, ir.IntType(64))

        if not mask.is_split:
            return pack(values[0])
        low, high = _map_halves(builder, pack, values[0])
        return builder.or_(low, builder.shl(high, high.type(mask.lane_count // 2)))

    return types.uint64(mask), emit


def _define_reduction(combine: Callable[[Any, Any, Any, Any], Any], lane_count: int = 1) -> Any:
    """Reduce all lanes to a scalar, or to a vector of `lane_count`, in a fixed tree order."""

    def define(_context: Any, value: Any) -> Any:
        def emit(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
            vector, half = values[0], value.lane_count
            while (half := half // 2) >= lane_count:
                low, high = (
                    _shuffle_lanes(builder, vector, [*range(i, i + half)]) for i in (0, half)
                )
                vector = combine(builder, value.element, low, high)
            return vector if lane_count > 1 else builder.extract_element(vector, _INDEX(0))

        result = VectorType(value.element, lane_count) if lane_count > 1 else value.element
        return result(value), emit

    return define


def _define_accumulate_lanes(_context: Any, value: Any) -> Any:
    """Return the inclusive prefix sums of integer lanes."""

    def emit(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        vector, count = values[0], value.lane_count
        for shift in (1 << power for power in range(count.bit_length() - 1)):
            lanes = ir.VectorType(_INDEX, count)([*range(count - shift, 2 * count - shift)])
            vector = builder.add(vector, builder.shuffle_vector(vector.type(None), vector, lanes))
        return vector

    return value(value), emit


def _define_count_trailing_zeros(_context: Any, word: Any) -> Any:
    """Return the index of the lowest set bit of a uint64, or 64."""
    return types.int64(types.uint64), lambda _context, builder, _signature, values: builder.cttz(
        values[0], cgutils.false_bit
    )


load, broadcast, get_lane_indices = create_constructors(VECTOR_LANES)
load_short, broadcast_short, get_short_lane_indices = create_constructors(SHORT_LANES)
load_line, broadcast_line, get_line_lane_indices = create_constructors(LINE_LANES)
load_registers, _, _ = create_constructors(REGISTER_LANES)
_, _, get_half_lane_indices = create_constructors(VECTOR_LANES // 2)
multiply_add = intrinsic(_define_multiply_add)
store = intrinsic(_define_store)
store_uncached = intrinsic(_define_store_uncached)
load_like = intrinsic(_define_load_like)
prefetch = intrinsic(_define_prefetch)
get_rows = intrinsic(_define_get_rows)
get_lane = intrinsic(_define_get_lane)
convert = intrinsic(_define_convert)
floor = intrinsic(_define_floor)
reinterpret = intrinsic(_define_reinterpret)
select = intrinsic(_define_select)
pack_mask = intrinsic(_define_pack_mask)
sum_lanes = intrinsic(_define_reduction(_emit_arithmetic("add")))
max_lanes = intrinsic(_define_reduction(_emit_extremum(">")))
fold_maxima = intrinsic(_define_reduction(_emit_extremum(">"), SHORT_LANES))
accumulate_lanes = intrinsic(_define_accumulate_lanes)
count_trailing_zeros = intrinsic(_define_count_trailing_zeros)
