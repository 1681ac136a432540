"""Raw pointers for kernels.

Numba passes an array as seven words and tests every signed index for wraparound. A pointer is one
word and indexes directly. The caller keeps the array alive.
"""

import operator
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, models, overload, register_model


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
def get_pointer(_: Any, array: Any) -> Any:
    """Return a pointer to the first item of a C-contiguous array."""
    is_record = isinstance(array.dtype, types.Record)
    pointer = _RecordPointer(array.dtype) if is_record else types.CPointer(array.dtype)

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        data = context.make_array(array)(context, builder, arguments[0]).data
        return builder.bitcast(data, context.get_value_type(pointer))

    return pointer(array), generate


@intrinsic
def prefetch_item(_: Any, pointer: Any, index: Any) -> Any:
    """Start loading the cache line of `pointer[index]`. An invalid address is harmless."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        address = builder.bitcast(builder.gep(arguments[0], [arguments[1]]), cgutils.voidptr_t)
        function_type = ir.FunctionType(ir.VoidType(), [address.type, *[cgutils.int32_t] * 3])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
        read, all_cache_levels, data_cache = map(cgutils.int32_t, (0, 3, 1))
        builder.call(function, [address, read, all_cache_levels, data_cache])
        return context.get_dummy_value()

    return types.none(pointer, types.int64), generate
