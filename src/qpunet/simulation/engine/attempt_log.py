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
from qpunet.simulation.kernels.intrinsics import to_pointer
from qpunet.simulation.kernels.jit import (
    inline_int64_kernel,
    inline_kernel,
    leaf_kernel,
)
from qpunet.simulation.kernels.simd import (
    LINE_LANES,
    Vector,
    allocate_aligned,
    convert,
    floor,
    load,
    load_like,
    pack_mask,
    prefetch,
    select,
    store,
    store_uncached,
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
    + [("lanes", "u8", _BLOCK_SIZE), ("rows", "i4", _BLOCK_SIZE), ("scales", "f4", _BLOCK_SIZE)]
)
"""A run is a bit set of lanes in a row of `ends` and `counts`, and its attempts per tick. Block q
is the first one of QPU q, and starts empty."""
_BLOCK_BYTES = _BLOCK.itemsize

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
            np.empty(block_count, _BLOCK),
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
        block.rows[block.size], block.scales[block.size] = row, _TIE_FACTOR / ticks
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
        address = block.rows[entry] * is_used * LANE_COUNT + lane
        prefetch(to_pointer(log.ends, time_type), address)
        prefetch(to_pointer(log.counts, np.float32), address)
    return int(block.previous if block.previous >= 0 else index)


@inline_kernel
def _count_later_attempts(interval: Vector, count: Vector, scale: float) -> Vector:
    """Return how many of a run's `count` attempts end within its last `interval` ticks."""
    return min(max(floor((convert(interval, np.float32) - 0.5) * scale) + 1, 0), count)


@inline_int64_kernel
def count_logged_attempts(
    log: Row,
    qpu: int,
    interval: tuple[Vector, Vector],
    lanes: tuple[int, Any],
    limit: float,
    time_type: Any,
) -> Vector:
    """Return as float32 the QPU's attempts that end after `interval[0]`, and by `interval[1]`.

    Args:
        lanes: the lane of the vectors' first element, and the bit set of the elements in which the
            result is needed. Their intervals are not empty.
        limit: a count above it may be incomplete.
    """
    (start, stop), (first_lane, needed) = interval, lanes
    blocks, cursors = to_pointer(log.blocks, _BLOCK), to_pointer(log.cursors, np.int32)
    bounds, index = to_pointer(log.bounds, time_type), np.int64(cursors[qpu])

    def load_bound(block: Any, row: int) -> Vector:
        return load_like(start, bounds, (2 * block + row) * LANE_COUNT + first_lane)

    while blocks[index].previous >= 0:
        if not pack_mask(load_bound(blocks[index].previous, 0) > start) & needed:
            break
        index = np.int64(blocks[index].previous)
    while blocks[index].next >= 0 and not pack_mask(load_bound(index, 0) > start) & needed:
        index = np.int64(blocks[index].next)
    cursors[qpu], total = index, convert(start - start, np.float32)
    while index >= 0 and pack_mask((load_bound(index, 1) < stop) & (total <= limit)) & needed:
        block = blocks[index]
        for entry in range(block.size):
            if not block.lanes[entry] >> np.uint64(first_lane) & needed:
                continue
            address, scale = block.rows[entry] * LANE_COUNT + first_lane, block.scales[entry]
            end = load_like(start, to_pointer(log.ends, time_type), address)
            count = load_like(start, to_pointer(log.counts, np.float32), address)
            if ~block.lanes[entry]:
                count = select(
                    load_like(start, _LANE_BITS, first_lane) & block.lanes[entry] > 0, count, 0
                )
            later_count = _count_later_attempts(end - stop, count, scale)
            total += _count_later_attempts(end - start, count, scale) - later_count
        index = np.int64(block.next)
    return total
