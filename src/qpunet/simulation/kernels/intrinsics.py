"""Raw pointers and conditional moves for scalar kernels.

Numba passes an array as seven words and tests every signed index for wraparound. A pointer is one
word and indexes directly. Python keeps the arrays alive.
"""

# mypy: allow-untyped-decorators

import operator
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, models, overload, register_model

Pointer = Any
"""A result of `get_pointers` or `to_pointer` inside a kernel."""


class _RecordPointer(types.Type):  # type: ignore[misc]
    """A pointer whose items are references to records, which `types.CPointer` cannot express."""

    def __init__(self, record: Any) -> None:
        self.record = record
        super().__init__(f"RecordPointer({record})")


@register_model(_RecordPointer)
class _RecordPointerModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, pointer: _RecordPointer) -> None:
        super().__init__(manager, pointer, manager.lookup(pointer.record).get_value_type())


@intrinsic
def _get_record(_: Any, pointer: Any, index: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.gep(arguments[0], [arguments[1]], inbounds=True)

    return pointer.record(pointer, types.int64), generate


@overload(operator.getitem)
def _overload_getitem(pointer: Any, index: Any) -> Any:
    def get_item(pointer: Any, index: Any) -> Any:
        return _get_record(pointer, index)

    return get_item if isinstance(pointer, _RecordPointer) else None


@intrinsic
def copy_record(_: Any, target: Any, source: Any) -> Any:
    """Copy the bytes of one record to another of the same type."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        cgutils.raw_memcpy(builder, *arguments, context.get_constant(types.intp, source.size), 1)

    return types.none(source, source), generate


def _get_pointer_type(member: Any) -> Any:
    if isinstance(member, types.BaseNamedTuple):
        return types.NamedTuple([_get_pointer_type(item) for item in member], member.instance_class)
    if not isinstance(member, types.Array):
        return member
    if not isinstance(member.dtype, types.Record):
        return types.CPointer(member.dtype)
    return _RecordPointer(member.dtype) if member.ndim else member.dtype


def _emit_pointer(context: Any, builder: Any, member: Any, value: Any) -> Any:
    pointer = _get_pointer_type(member)
    if isinstance(member, types.BaseNamedTuple):
        pairs = zip(member, cgutils.unpack_tuple(builder, value), strict=True)
        items = [_emit_pointer(context, builder, *pair) for pair in pairs]
        return context.make_tuple(builder, pointer, items)
    if not isinstance(member, types.Array):
        return value
    data = context.make_array(member)(context, builder, value).data
    return builder.bitcast(data, context.get_value_type(pointer))


@intrinsic
def get_pointers(_: Any, arrays: Any) -> Any:
    """Replace a C-contiguous array, or each one in nested named tuples, with a flat pointer.

    A 0-dimensional record array becomes a reference to its record.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return _emit_pointer(context, builder, arrays, arguments[0])

    return _get_pointer_type(arrays)(arrays), generate


@intrinsic
def to_pointer(_: Any, address: Any, element: Any) -> Any:
    """Return a pointer to values of the NumPy type `element` at an integer `address`."""
    pointer = _get_pointer_type(types.Array(element.dtype, 1, "C"))

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(pointer))

    return pointer(types.int64, element), generate


@intrinsic
def cast_pointer(_: Any, source: Any, element: Any) -> Any:
    """Return a pointer or a record as a pointer to values of the NumPy type `element`."""
    pointer = types.CPointer(element.dtype)

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.bitcast(arguments[0], context.get_value_type(pointer))

    return pointer(source, element), generate


@intrinsic
def select_value(_: Any, condition: Any, if_true: Any, if_false: Any) -> Any:
    """Choose between two integers with a conditional move, which LLVM may not make a branch."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        selection = builder.select(*arguments)
        selection.set_metadata("unpredictable", builder.module.add_metadata([]))
        return selection

    return types.int64(types.boolean, types.int64, types.int64), generate


@intrinsic
def hide_value(_: Any, value: Any) -> Any:
    """Return an integer whose origin LLVM cannot see. This emits no instruction.

    A loop whose index passes through it is neither unrolled nor vectorized, which would add
    mispredictions to loops of about five iterations.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        function_type = ir.FunctionType(arguments[0].type, [arguments[0].type])
        return builder.asm(function_type, "", "=r,0", arguments, side_effect=False)

    return types.int64(types.int64), generate
