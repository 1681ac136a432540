"""When each QPU's attempts ended, in every lane of one lane group.

A request can attempt before one that precedes it in the link program. The attempts within a wait
are therefore known only after the last step, and the timeline logs them until then.

A run is a number of consecutive attempts on one link. Each QPU has a linked list of blocks of its
runs, which are roughly in the order of time. A block has two bounds for every lane: the latest end
up to that block, and the earliest start from that block on.
"""

from typing import Any

import numpy as np

from qpunet.simulation.engine.timeline_format import LANE_COUNT, Timeline, get_time_type
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import Pointer, get_pointers, to_pointer
from qpunet.simulation.kernels.jit import (
    inline_int64_kernel,
    inline_kernel,
    leaf_kernel,
)
from qpunet.simulation.kernels.lanes import create_gather
from qpunet.simulation.kernels.simd import (
    LINE_LANES,
    SHORT_LANES,
    Vector,
    allocate_aligned,
    convert,
    floor,
    get_short_lane_indices,
    load,
    load_short,
    pack_mask,
    prefetch,
    select,
    store,
    store_uncached,
    sum_lanes,
)
from qpunet.support.arrays import Array, Row

_BLOCK_SIZE, _SHARED_ROW_COUNT = 12, 8
_MIN_STREAMED_CAPACITY = 8192
"""A larger log would evict the registers from the processor's cache."""
_LANE_BITS = np.uint64(1) << np.arange(LANE_COUNT, dtype=np.uint64)
_SHARED_ROW = np.dtype([("lanes", "u8"), ("row", "i8")])
_TIE_FACTOR = np.float32(1 - 2.0**-21)
"""Keeps float32 rounding from raising a whole number of attempts, however fine the tick is."""
_BLOCK = np.dtype(
    [(name, "i4") for name in ("previous", "next", "size", "padding")]
    + [("lanes", "u8", _BLOCK_SIZE), ("addresses", "i4", _BLOCK_SIZE)]
    + [("scales", "f4", SHORT_LANES)]
)
"""A run is a bit set of lanes, its address in `ends` and `counts`, and its attempts per tick.
Block q is the first one of QPU q, and starts empty."""
_BLOCK_BYTES = _BLOCK.itemsize
_gather_runs = create_gather(SHORT_LANES, _BLOCK_SIZE)

CANDIDATE = np.dtype(
    [("start", "i8"), ("stop", "i8"), ("min_count", "f4")]
    + [(name, "i4") for name in ("sampler", "site", "lane", "qpu", "block")]
)
"""A Z error of one sampler if more than `min_count` attempts of `qpu` end within a wait. The search
for them starts at `block`."""

LOG = np.dtype(
    [(name, "i8") for name in ("ends", "counts", "link_qpus", "blocks", "cursors", "bounds")]
    + [
        (name, "i8")
        for name in ("candidates", "pair_times", "arrivals", "pair_states", "shared_rows")
    ]
    + [(name, "i8") for name in ("qpu_count", "keeps_pairs", "capacity", "candidate_capacity")]
    + [(name, "i8") for name in ("run_count", "candidate_count", "block_count")]
    + [(name, "i8") for name in ("row_count", "shared_row_count")]
)
"""The addresses of an `AttemptLog`'s arrays, and its sizes. A `capacity` of 0 disables the log.
Runs and candidates beyond their capacity are counted and dropped. `cursors` has each QPU's last
block, and after the last step the block at which its latest search began.

With `keeps_pairs`, `pair_times` has the herald and the consumption of each request. `arrivals` and
`pair_states` describe delivered swapped or purified pairs, by `HOP` row: when that hop made its
pair and, for a route's first hop, four rows with the results of `deliver_pair`."""


class AttemptLog:
    """Allocates the arrays of `row`, one `LOG` row that is disabled unless there are `link_qpus`.

    Args:
        link_qpus: shape (link_count, 2).
        keeps_pairs: whether a sampler has stored pairs.
        candidate_count: the expected candidates of all samplers in one shot.
    """

    SPARE_COUNT = 64
    """The first capacities, besides the expected runs and candidates."""

    def __init__(
        self,
        timeline: Timeline,
        link_qpus: Array | None = None,
        keeps_pairs: bool = False,
        candidate_count: float = 0,
    ) -> None:
        self.row, self._timeline, self._link_qpus = np.zeros(1, LOG), timeline, link_qpus
        self._sizes = (len(timeline.finish_times), keeps_pairs)
        if link_qpus is not None:
            counts = (2 * len(timeline.requests), int(2 * LANE_COUNT * candidate_count))
            self._allocate(*(count + self.SPARE_COUNT for count in counts))

    def grow_after_overflow(self) -> bool:
        """Return whether the last lane group dropped runs or candidates, and make room for them."""
        capacities = np.array(self.row[["capacity", "candidate_capacity"]].item())
        counts = np.array(self.row[["run_count", "candidate_count"]].item())
        has_overflowed = bool((counts > capacities).any())
        if has_overflowed:
            self._allocate(*np.maximum(capacities, counts * 3 // 2).tolist())
        return has_overflowed

    def _allocate(self, capacity: int, candidate_capacity: int) -> None:
        timeline, (qpu_count, keeps_pairs) = self._timeline, self._sizes
        time_type, block_count = get_time_type(timeline), 2 * capacity // _BLOCK_SIZE + qpu_count
        self._arrays = (
            allocate_aligned(capacity * LANE_COUNT, time_type),
            allocate_aligned(capacity * LANE_COUNT, np.float32),
            np.ascontiguousarray(self._link_qpus, np.int32),
            np.zeros(block_count, _BLOCK),
            np.empty(qpu_count, np.int32),
            allocate_aligned(2 * block_count * LANE_COUNT, time_type),
            np.empty(candidate_capacity + 1, CANDIDATE),
            allocate_aligned(2 * len(timeline.requests) * keeps_pairs * LANE_COUNT, time_type),
            allocate_aligned(len(timeline.hops) * LANE_COUNT, time_type),
            allocate_aligned(4 * len(timeline.hops) * LANE_COUNT, np.float32),
            np.empty(_SHARED_ROW_COUNT, _SHARED_ROW),
        )
        addresses = (array.ctypes.data for array in self._arrays)
        self.row[0] = (*addresses, *self._sizes, capacity, candidate_capacity, 0, 0, 0, 0, 0)


@leaf_kernel
def clear_log(log: Row, registers: Array) -> None:
    """Start a lane group."""
    keep_code_compact()
    log.run_count, log.candidate_count, log.block_count = 0, 0, log.qpu_count
    bounds = to_pointer(log.bounds, registers.dtype)
    log.row_count = log.shared_row_count = 0
    for index in range(_SHARED_ROW_COUNT if log.capacity else 0):
        to_pointer(log.shared_rows, _SHARED_ROW)[index].lanes = ~np.uint64(0)
    for qpu in range(log.qpu_count):
        block = to_pointer(log.blocks, _BLOCK)[qpu]
        block.previous, block.next, block.size = -1, -1, 0
        to_pointer(log.cursors, np.int32)[qpu] = qpu
        store(bounds, 2 * qpu * LANE_COUNT, 0)
        store(bounds, (2 * qpu + 1) * LANE_COUNT, np.iinfo(registers.dtype).max)


@inline_kernel
def _store_run(log: Row, end: Vector, count: Vector, time_type: Any) -> int:
    """Return the row in which the lanes with attempts were stored.

    A run in few lanes, such as a borrower's before it yields, shares the row of other such runs.
    """
    lanes, shared = pack_mask(count > 0), to_pointer(log.shared_rows, _SHARED_ROW)
    ends, counts = to_pointer(log.ends, time_type), to_pointer(log.counts, np.float32)
    is_partial = lanes != ~np.uint64(0)
    for index in range(_SHARED_ROW_COUNT if is_partial else 0):
        if not shared[index].lanes & lanes:
            shared[index].lanes |= lanes
            address = shared[index].row * LANE_COUNT
            store(ends, address, select(count > 0, end, load(ends, address)))
            store(counts, address, select(count > 0, count, load(counts, address)))
            return int(shared[index].row)
    row, log.row_count = log.row_count, log.row_count + 1
    if is_partial:
        oldest = shared[log.shared_row_count % _SHARED_ROW_COUNT]
        oldest.row, oldest.lanes, log.shared_row_count = row, lanes, log.shared_row_count + 1
    if is_partial or log.capacity < _MIN_STREAMED_CAPACITY:
        store(ends, row * LANE_COUNT, end)
        store(counts, row * LANE_COUNT, count)
    else:
        store_uncached(ends, row * LANE_COUNT, end)
        store_uncached(counts, row * LANE_COUNT, count)
    return int(row)


@leaf_kernel
def _append_run(log: Row, hop: Row, end: Vector, count: Vector, time_type: Any) -> None:
    """Store a run, and add it to the lists of both of its QPUs."""
    keep_code_compact()
    blocks, cursors = to_pointer(log.blocks, _BLOCK), to_pointer(log.cursors, np.int32)
    bounds, ticks = to_pointer(log.bounds, time_type), max(hop.attempt_ticks, np.float32(1))
    row, end = _store_run(log, end, count, time_type), select(count > 0, end, 0)
    # Rounded up, so that the start is before the end of the first attempt.
    duration = convert(count * (ticks * 1.001) + 1, time_type)
    start = select(count > 0, end - duration, np.iinfo(time_type).max)
    for side in range(2):
        qpu = to_pointer(log.link_qpus, np.int32)[2 * hop.link + side]
        index = np.int64(cursors[qpu])
        latest = max(end, load(bounds, 2 * index * LANE_COUNT))
        earliest = min(start, load(bounds, (2 * index + 1) * LANE_COUNT))
        if blocks[index].size == _BLOCK_SIZE:
            block = blocks[log.block_count]
            block.previous, block.next, block.size, earliest = index, -1, 0, start
            blocks[index].next = cursors[qpu] = log.block_count
            index, log.block_count = log.block_count, log.block_count + 1
            for offset in range(0, 2 * LANE_COUNT, LINE_LANES):
                prefetch(bounds, 2 * log.block_count * LANE_COUNT + offset)
        block = blocks[index]
        block.addresses[block.size] = row * LANE_COUNT
        block.scales[block.size] = _TIE_FACTOR / ticks
        block.lanes[block.size], block.size = pack_mask(count > 0), block.size + 1
        store(bounds, 2 * index * LANE_COUNT, latest)
        store(bounds, (2 * index + 1) * LANE_COUNT, earliest)


@inline_kernel
def record_attempts(log: Row, hop: Row, end: Vector, count: Vector, time_type: Any) -> None:
    """Log float32 `count` consecutive attempts on `hop`, of which the last ends at `end`."""
    if log.capacity and pack_mask(count > 0):
        if log.run_count < log.capacity:
            _append_run(log, hop, end, count, time_type)
        log.run_count += 1


@leaf_kernel
def finish_log(log: Row, registers: Array) -> None:
    """Extend each block's earliest start to the blocks that follow it."""
    keep_code_compact()
    bounds = to_pointer(log.bounds, registers.dtype)
    for index in range(log.block_count - 1, -1, -1):
        following = to_pointer(log.blocks, _BLOCK)[index].next
        if following >= 0:
            address, later = (2 * index + 1) * LANE_COUNT, (2 * following + 1) * LANE_COUNT
            store(bounds, address, min(load(bounds, address), load(bounds, later)))


@inline_int64_kernel
def prefetch_block(log: Row, index: int, lane: int, has_header: bool, time_type: Any) -> int:
    """Start to load one lane of a block's bounds and, if `has_header`, of its runs.

    Returns the previous block, or without `has_header` or a previous one, `index`.
    """
    for offset in range(0, _BLOCK_BYTES + 63, 64):
        prefetch(to_pointer(log.blocks, np.uint8), index * _BLOCK_BYTES + offset)
    for row in range(2):
        prefetch(to_pointer(log.bounds, time_type), (2 * index + row) * LANE_COUNT + lane)
    if not has_header:
        return index
    block = to_pointer(log.blocks, _BLOCK)[index]
    for entry in range(block.size):
        is_used = np.int64(block.lanes[entry]) >> lane & 1
        address = block.addresses[entry] * is_used + lane
        prefetch(to_pointer(log.ends, time_type), address)
        prefetch(to_pointer(log.counts, np.float32), address)
    return int(block.previous if block.previous >= 0 else index)


@inline_kernel
def _count_later_attempts(interval: Vector, count: Vector, scale: Vector | float) -> Vector:
    """Return how many of a run's `count` attempts end within its last `interval` ticks."""
    return min(max(floor((convert(interval, np.float32) - 0.5) * scale) + 1, 0), count)


@inline_kernel
def _count_run_attempts(
    interval: tuple[Any, Any], end: Vector, count: Vector, scale: Vector | float
) -> Vector:
    later_count = _count_later_attempts(end - interval[1], count, scale)
    return _count_later_attempts(end - interval[0], count, scale) - later_count


@inline_int64_kernel
def _load_bound(bounds: Pointer, block: Any, row: int) -> Vector:
    """No closure: after inlining one, Numba removes the caller's last store through a pointer."""
    return load(bounds, (2 * block + row) * LANE_COUNT)


@inline_int64_kernel
def count_logged_attempts(
    log: Row, qpu: int, interval: tuple[Vector, Vector], lanes: Any, time_type: Any
) -> Vector:
    """Return as float32 the QPU's attempts that end after `interval[0]`, and by `interval[1]`.

    The intervals of the bit set `lanes` are not empty. In other lanes, a count may be too low.
    """
    blocks, cursors = to_pointer(log.blocks, _BLOCK), to_pointer(log.cursors, np.int32)
    bounds, index = to_pointer(log.bounds, time_type), np.int64(cursors[qpu])
    (start, stop), needed = interval, np.uint64(lanes)
    while blocks[index].previous >= 0:
        if not pack_mask(_load_bound(bounds, blocks[index].previous, 0) > start) & needed:
            break
        index = np.int64(blocks[index].previous)
    while blocks[index].next >= 0 and not pack_mask(_load_bound(bounds, index, 0) > start) & needed:
        index = np.int64(blocks[index].next)
    cursors[qpu], total = index, convert(start - start, np.float32)
    while index >= 0 and pack_mask(_load_bound(bounds, index, 1) < stop) & needed:
        block = blocks[index]
        for entry in range(block.size):
            if block.lanes[entry] & needed:
                end = load(to_pointer(log.ends, time_type), block.addresses[entry])
                count = load(to_pointer(log.counts, np.float32), block.addresses[entry])
                if ~block.lanes[entry]:
                    count = select(load(_LANE_BITS, 0) & block.lanes[entry] > 0, count, 0)
                total += _count_run_attempts(interval, end, count, block.scales[entry])
        index = np.int64(block.next)
    return total


@inline_kernel
def has_enough_attempts(log: Row, candidate: Row, time_type: Any) -> bool:
    """Return whether a `CANDIDATE` is an error. A vector holds one lane of each run of a block."""
    blocks, index, lane = to_pointer(log.blocks, _BLOCK), np.int64(candidate.block), candidate.lane
    bounds, total = to_pointer(log.bounds, time_type), np.float32(0)
    # The block was the QPU's last one at the end of the wait, so few runs follow it.
    while blocks[index].previous >= 0:
        if bounds[2 * blocks[index].previous * LANE_COUNT + lane] <= candidate.start:
            break
        index = np.int64(blocks[index].previous)
    while index >= 0 and bounds[(2 * index + 1) * LANE_COUNT + lane] < candidate.stop:
        block = blocks[index]
        addresses = get_pointers(block.addresses)
        end = _gather_runs(to_pointer(log.ends, time_type), lane, addresses, 0)
        count = _gather_runs(to_pointer(log.counts, np.float32), lane, addresses, 0)
        # Entries from `size` on are stale, or belong to the next field.
        is_used = convert(load_short(block.lanes, 0) >> lane, np.int32) & 1 > 0
        is_used &= get_short_lane_indices(np.int32) < block.size
        interval = (candidate.start, candidate.stop)
        counts = _count_run_attempts(interval, end, count, load_short(block.scales, 0))
        total += sum_lanes(select(is_used, counts, 0))
        if total > candidate.min_count:
            return True
        index = np.int64(block.next)
    return False
