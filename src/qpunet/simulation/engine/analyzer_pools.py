"""Finds a request's analyzer in a switch's pool, in every lane.

An analyzer's *key* is the time at which it is free, and then its offset: `LANE_COUNT` times its
index. A pool is the registers of its header, followed by one column for each of the fields
`RECALL` to `FREE`. Lanes take different analyzers, so a request works on a copy of its own.

A link lists the keys of its analyzers, as a time and an offset each. An analyzer that changes its
link has the least key of the pool, and returns with a higher one. An entry of a list is therefore
stale exactly if it is at most the last such key, the pool's *watermark*, and no list is searched.

The `FREE` column of a large pool is in blocks, in which each lane has `SHORT_LANES` consecutive
analyzers. The least key of each block follows it, with an offset within that block.
"""

import numpy as np

from qpunet.simulation.engine.pools import get_max_time
from qpunet.simulation.engine.timeline_format import LANE_COUNT
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import Pointer, get_pointers
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel
from qpunet.simulation.kernels.lanes import min_lanes
from qpunet.simulation.kernels.simd import (
    LINE_LANES,
    REGISTER_LANES,
    SHORT_LANES,
    Vector,
    count_trailing_zeros,
    get_rows,
    get_short_lane_indices,
    load,
    load_registers,
    load_short,
    pack_mask,
    select,
    store,
)
from qpunet.support.arrays import Array, Row

RECALL, RECALL_LINK, CONSUMED, FREE, IS_CONFIGURED, _OFFSET, _ENTRY, COPY_SIZE = range(
    0, 8 * LANE_COUNT, LANE_COUNT
)
"""The registers of a copy; see `engine.analyzers`. `_ENTRY` is its offset in its link's list."""
_WATERMARK, KEY_SIZE = 0, 2 * LANE_COUNT
HAS_RECALLS, _HEADER_SIZE = KEY_SIZE, KEY_SIZE + LANE_COUNT
"""Until this element of the header is set, the columns `RECALL` and `RECALL_LINK` are unused."""
_BLOCK_SIZE = SHORT_LANES * LANE_COUNT
_MAX_SCANNED_COUNT = REGISTER_LANES // 2
"""Up to this many analyzers, vectors over all of them are faster than an access for each lane."""


def compute_pool_sizes(analyzer_counts: Array, block_counts: Array) -> Array:
    free_sizes = np.maximum(analyzer_counts * LANE_COUNT, block_counts * (_BLOCK_SIZE + KEY_SIZE))
    return np.asarray(_HEADER_SIZE + analyzer_counts * FREE + free_sizes)


@inline_int64_kernel
def get_copy(registers: Array, hop: Row, index: int) -> Pointer:
    return get_pointers(get_rows(registers, hop.copy_address + index * COPY_SIZE, 0))


@inline_int64_kernel
def _get_column(registers: Array, hop: Row, field: int) -> Pointer:
    """Return the registers that hold `field` of each analyzer of the hop's pool."""
    address = hop.analyzer_address + _HEADER_SIZE + field * hop.analyzer_count
    return get_pointers(get_rows(registers, address, 0))


@inline_int64_kernel
def _find_least_key(registers: Array, hop: Row, lane: int) -> tuple[Vector, Vector]:
    """Work on `REGISTER_LANES` from `lane`."""
    times = _get_column(registers, hop, FREE)
    first_time = get_max_time(registers, load_registers(times, lane))
    offsets = first_time * 0
    for block in range(hop.block_count):
        address = hop.block_count * _BLOCK_SIZE + block * KEY_SIZE + lane
        time, offset = load_registers(times, address), load_registers(times, address + LANE_COUNT)
        offsets = select(time < first_time, offset + block * _BLOCK_SIZE, offsets)
        first_time = min(time, first_time)
    for offset in range(0, hop.analyzer_count * LANE_COUNT * (hop.block_count == 0), LANE_COUNT):
        time = load_registers(times, offset + lane)
        # The offsets ascend. With the `max`, LLVM emits one masked instruction for the `select`.
        offsets = select(time < first_time, max(offsets, offset), offsets)
        first_time = min(time, first_time)
    return first_time, offsets


@inline_int64_kernel
def _load_key(registers: Array, address: int) -> tuple[Vector, Vector]:
    return load_short(registers, address), load_short(registers, address + LANE_COUNT)


@inline_int64_kernel
def _is_less(first: tuple[Vector, Vector], second: tuple[Vector, Vector]) -> Vector:
    return select(first[1] < second[1], first[0] - 1, first[0]) < second[0]


@inline_int64_kernel
def _search_list(registers: Array, hop: Row, copy: Pointer, share: int, lane: int) -> None:
    """Replace the pool's least key in `copy` by the link's, if that is the same or has `share`.

    It works on `SHORT_LANES` from `lane`.
    """
    time, offset = load_short(copy, FREE + lane), load_short(copy, _OFFSET + lane)
    address, max_time = hop.analyzer_address + _WATERMARK + lane, get_max_time(registers, time)
    watermark, count = _load_key(registers, address), time * 0
    own_time, own_offset, own_entry, stale_entry = max_time, count - 1, count, count - 1
    for entry in range(0, hop.list_size * KEY_SIZE, KEY_SIZE):
        key = _load_key(registers, hop.list_address + entry + lane)
        is_listed = _is_less(watermark, key)
        stale_entry = select(is_listed, stale_entry, entry)
        key = (select(is_listed, key[0], max_time), key[1])
        count = select(key[0] < max_time, count + 1, count)
        is_first = _is_less(key, (own_time, own_offset))
        own_offset = select(is_first, key[1], own_offset)
        own_time, own_entry = min(key[0], own_time), select(is_first, entry, own_entry)
    is_own = (count >= share) | (own_offset == offset)
    store(registers, address, select(is_own, watermark[0], time))
    store(registers, address + LANE_COUNT, select(is_own, watermark[1], offset))
    store(copy, IS_CONFIGURED + lane, select(is_own, 1, count * 0))
    store(copy, _ENTRY + lane, select(is_own, own_entry, stale_entry))
    store(copy, FREE + lane, select(is_own, own_time, time))
    store(copy, _OFFSET + lane, select(is_own, own_offset, offset))


@int64_kernel
def choose_analyzer(registers: Array, hop: Row, index: int) -> None:
    """Fill the hop's copy `index` from `FREE` on.

    The analyzer is the first to become free: among those of the hop's link, if it has its share.
    """
    keep_code_compact()
    copy = get_copy(registers, hop, index)
    for lane in range(0, LANE_COUNT, REGISTER_LANES):
        time, offset = _find_least_key(registers, hop, lane)
        store(copy, FREE + lane, time)
        store(copy, _OFFSET + lane, offset)
        store(copy, IS_CONFIGURED + lane, time)  # In a pool of one link, any used analyzer is.
    share = max(hop.analyzer_share - index, 1) if hop.analyzer_share else hop.analyzer_count + 1
    for lane in range(0, LANE_COUNT * (hop.list_size > 0), SHORT_LANES):
        _search_list(registers, hop, copy, share, lane)


@int64_kernel
def read_field(registers: Array, hop: Row, index: int, field: int) -> None:
    keep_code_compact()
    copy, column = get_copy(registers, hop, index), _get_column(registers, hop, field)
    if hop.analyzer_count <= _MAX_SCANNED_COUNT:
        offsets, values = load(copy, _OFFSET), load(column, 0)
        for offset in range(LANE_COUNT, hop.analyzer_count * LANE_COUNT, LANE_COUNT):
            values = select(offsets == offset, load(column, offset), values)
        store(copy, field, values)
    else:
        for first_lane in range(0, LANE_COUNT, LINE_LANES):
            for lane in range(first_lane, first_lane + LINE_LANES):
                copy[field + lane] = column[copy[_OFFSET + lane] + lane]


@int64_kernel
def write_field(registers: Array, hop: Row, index: int, field: int) -> None:
    keep_code_compact()
    copy, column = get_copy(registers, hop, index), _get_column(registers, hop, field)
    if hop.analyzer_count <= _MAX_SCANNED_COUNT:
        offsets, values = load(copy, _OFFSET), load(copy, field)
        for offset in range(0, hop.analyzer_count * LANE_COUNT, LANE_COUNT):
            store(column, offset, select(offsets == offset, values, load(column, offset)))
    else:
        for first_lane in range(0, LANE_COUNT, LINE_LANES):
            for lane in range(first_lane, first_lane + LINE_LANES):
                column[copy[_OFFSET + lane] + lane] = copy[field + lane]


@int64_kernel
def _update_blocks(registers: Array, hop: Row, index: int) -> None:
    """Write `FREE` of the hop's copy `index`, and the least key of each lane's block."""
    keep_code_compact()
    copy, column = get_copy(registers, hop, index), _get_column(registers, hop, FREE)
    offsets = get_short_lane_indices(registers.dtype) * LANE_COUNT
    stop, keys = hop.analyzer_count * LANE_COUNT, hop.block_count * _BLOCK_SIZE
    for lane in range(LANE_COUNT):
        offset = copy[_OFFSET + lane]
        start = offset & -_BLOCK_SIZE
        times = load_short(column, start + lane * SHORT_LANES)
        times = select(offsets == offset - start, copy[FREE + lane], times)
        times = select(offsets < stop - start, times, get_max_time(registers, times))
        store(column, start + lane * SHORT_LANES, times)
        address, time = keys + start // (_BLOCK_SIZE // KEY_SIZE) + lane, min_lanes(times)
        column[address] = time
        column[address + LANE_COUNT] = count_trailing_zeros(pack_mask(times == time)) * LANE_COUNT


@int64_kernel
def write_key(registers: Array, hop: Row, index: int) -> None:
    """Write `FREE` of the hop's copy `index`. With the largest time, its link does not count it."""
    keep_code_compact()
    copy = get_copy(registers, hop, index)
    if hop.block_count:
        _update_blocks(registers, hop, index)
    else:
        write_field(registers, hop, index, FREE)
    # An analyzer that hops share ends configured for no link.
    factor = int(hop.shared_hop == 0)
    time, offset = load(copy, FREE) * factor, load(copy, _OFFSET) * factor
    for entry in range(0, hop.list_size * KEY_SIZE, KEY_SIZE):
        is_used, address = load(copy, _ENTRY) == entry, hop.list_address + entry
        store(registers, address, select(is_used, time, load(registers, address)))
        address += LANE_COUNT
        store(registers, address, select(is_used, offset, load(registers, address)))
