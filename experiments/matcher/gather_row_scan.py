"""A rejected row scan: one 16-lane gather and two compressions in place of scalar loads.

A row was 16 int32 words, each `offset << 16 | path`, after `first_lane` header words. `vertices`
held -1 for nodes that are not defects. See journal/matcher-tuning.md.
"""

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

_LANE_COUNT = 16
_VECTOR = ir.VectorType(cgutils.int32_t, _LANE_COUNT)


def _broadcast(builder, value):
    lane = builder.trunc(value, cgutils.int32_t)
    first = builder.insert_element(_VECTOR(None), lane, cgutils.int32_t(0))
    return builder.shuffle_vector(first, first, _VECTOR(None))


def _call_intrinsic(builder, name, *arguments):
    function_type = ir.FunctionType(_VECTOR, [argument.type for argument in arguments])
    function = cgutils.get_or_insert_function(builder.module, function_type, name)
    return builder.call(function, arguments)


def _get_vector_pointer(builder, pointer, index):
    return builder.bitcast(builder.gep(pointer, [index]), _VECTOR.as_pointer())


def _emit_scan(context, builder, signature, arguments):
    rows, start, first_lane, vertices, node, vertex, hits, hit_count = arguments
    row = builder.load(_get_vector_pointer(builder, rows, start), align=4)
    offsets = builder.ashr(row, _VECTOR(16))
    lanes = _VECTOR(list(range(_LANE_COUNT)))
    is_used = builder.and_(
        builder.icmp_signed("!=", offsets, _VECTOR(0)),
        builder.icmp_signed(">=", lanes, _broadcast(builder, first_lane)),
    )
    addresses = builder.gep(builder.gep(vertices, [node]), [offsets], source_etype=cgutils.int32_t)
    addresses.type = ir.VectorType(vertices.type, _LANE_COUNT)
    gather, compress = "llvm.masked.gather.v16i32.v16p0", "llvm.experimental.vector.compress.v16i32"
    targets = _call_intrinsic(builder, gather, addresses, cgutils.int32_t(4), is_used, _VECTOR(-1))
    is_hit = builder.icmp_signed(">=", targets, _VECTOR(0))
    columns = [_broadcast(builder, vertex)] + [
        _call_intrinsic(builder, compress, values, is_hit, _VECTOR(None))
        for values in (targets, builder.and_(row, _VECTOR(0xFFFF)))
    ]
    for index, column in enumerate(columns):
        output = _get_vector_pointer(builder, builder.extract_value(hits, index), hit_count)
        builder.store(column, output, align=4)
    count = builder.ctpop(builder.bitcast(is_hit, ir.IntType(_LANE_COUNT)))
    return builder.zext(count, ir.IntType(64))


@intrinsic
def scan_row(_, rows, start, first_lane, vertices, node, vertex, hits, hit_count):
    """Append to the three pointers `hits` (sources, targets, paths), and return how many."""
    index = types.int64
    return index(rows, index, index, vertices, index, index, hits, index), _emit_scan
