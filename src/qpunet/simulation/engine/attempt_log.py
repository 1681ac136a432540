"""When each QPU's attempts ended, in every lane of one lane group.

A request can attempt before one that precedes it in the link program. The attempts within a wait
are therefore known only after the last step, and the timeline logs them until then.

A run is a number of consecutive attempts on one link. An entry is a run at one of its two QPUs.
A QPU's entries are roughly in the order of time. Each block of them has two bounds for every lane:
the latest end up to that block, and the earliest start from that block on.
"""

from typing import Any

import numpy as np

from qpunet.simulation.engine.timeline_format import LANE_COUNT, Timeline, get_time_type
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import to_pointer
from qpunet.simulation.kernels.jit import inline_int64_kernel, inline_kernel, leaf_kernel
from qpunet.simulation.kernels.simd import (
    Vector,
    allocate_aligned,
    broadcast,
    convert,
    floor,
    load,
    pack_mask,
    select,
    store,
)
from qpunet.support.arrays import Array, Row

_BLOCK_SIZE = 4
_TIE_FACTOR = np.float32(1 - 2.0**-21)
"""Keeps float32 rounding from raising a whole number of attempts, however fine the tick is."""
_RUN = np.dtype([("link", "i4"), ("attempt_ticks", "f4")])
_QPU_INDEX = np.dtype([("first_block", "i4"), ("entry_count", "i4")])

LOG = np.dtype(
    [(name, "i8") for name in ("runs", "ends", "counts", "link_qpus", "qpus", "entries", "bounds")]
    + [(name, "i8") for name in ("arrivals", "pair_states", "qpu_count", "capacity", "run_count")]
)
"""The addresses of an `AttemptLog`'s arrays, and its sizes. A `capacity` of 0 disables the log.
Runs beyond `capacity` are counted and dropped.

`arrivals` and `pair_states` describe delivered swapped or purified pairs, by `HOP` row: when that
hop made its pair and, for a route's first hop, four rows with the results of `deliver_pair`."""


class AttemptLog:
    """Allocates the arrays of `row`, one `LOG` row that is disabled unless there are `link_qpus`.

    Args:
        link_qpus: shape (link_count, 2).
    """

    SPARE_RUN_COUNT = 64
    """The first capacity, besides two runs for each request."""

    def __init__(self, timeline: Timeline, link_qpus: Array | None = None) -> None:
        self.row, self._timeline, self._link_qpus = np.zeros(1, LOG), timeline, link_qpus
        if link_qpus is not None:
            self._allocate(2 * len(timeline.requests) + self.SPARE_RUN_COUNT)

    def grow_after_overflow(self) -> bool:
        """Return whether the last lane group dropped runs, and make room for them."""
        has_overflowed = bool(self.row["run_count"][0] > self.row["capacity"][0])
        if has_overflowed:
            self._allocate(int(self.row["run_count"][0]) * 3 // 2)
        return has_overflowed

    def _allocate(self, capacity: int) -> None:
        time_type, qpu_count = get_time_type(self._timeline), len(self._timeline.finish_times)
        block_count = 2 * capacity // _BLOCK_SIZE + qpu_count + 1
        hop_lane_count = len(self._timeline.hops) * LANE_COUNT
        self._arrays = (
            np.empty(capacity + 1, _RUN),
            allocate_aligned((capacity + 1) * LANE_COUNT, time_type),
            allocate_aligned((capacity + 1) * LANE_COUNT, np.float32),
            np.ascontiguousarray(self._link_qpus, np.int32),
            np.empty(qpu_count, _QPU_INDEX),
            np.empty(block_count * _BLOCK_SIZE, np.int32),
            allocate_aligned(2 * block_count * LANE_COUNT, time_type),
            allocate_aligned(hop_lane_count, time_type),
            allocate_aligned(4 * hop_lane_count, np.float32),
        )
        self.row[0] = (*(array.ctypes.data for array in self._arrays), qpu_count, capacity, 0)


@inline_kernel
def record_attempts(log: Row, hop: Row, end: Vector, count: Vector, time_type: Any) -> None:
    """Log float32 `count` consecutive attempts on `hop`, of which the last ends at `end`."""
    if log.capacity and pack_mask(count > 0):
        index = min(log.run_count, log.capacity)
        run = to_pointer(log.runs, _RUN)[index]
        run.link, run.attempt_ticks = hop.link, max(hop.attempt_ticks, 1.0)
        store(to_pointer(log.ends, time_type), index * LANE_COUNT, select(count > 0, end, 0))
        store(to_pointer(log.counts, np.float32), index * LANE_COUNT, count)
        log.run_count += 1


@inline_int64_kernel
def _load_run(log: Row, index: int, time_type: Any) -> tuple[Vector, Vector]:
    ends, counts = to_pointer(log.ends, time_type), to_pointer(log.counts, np.float32)
    return load(ends, index * LANE_COUNT), load(counts, index * LANE_COUNT)


@inline_int64_kernel
def _count_blocks(qpu: Row) -> int:
    return int(qpu.entry_count + _BLOCK_SIZE - 1) // _BLOCK_SIZE


@leaf_kernel
def index_runs(log: Row, registers: Array) -> None:
    """List each QPU's entries, and find the bounds of their blocks."""
    keep_code_compact()
    qpus, runs = to_pointer(log.qpus, _QPU_INDEX), to_pointer(log.runs, _RUN)
    link_qpus, entries = to_pointer(log.link_qpus, np.int32), to_pointer(log.entries, np.int32)
    bounds, max_time = to_pointer(log.bounds, registers.dtype), np.iinfo(registers.dtype).max
    for qpu_index in range(log.qpu_count):
        qpus[qpu_index].entry_count = 0
    for end_index in range(2 * log.run_count):
        qpus[link_qpus[2 * runs[end_index >> 1].link + (end_index & 1)]].entry_count += 1
    block_count = 0
    for qpu_index in range(log.qpu_count):
        qpu = qpus[qpu_index]
        qpu.first_block, block_count = block_count, block_count + _count_blocks(qpu)
        qpu.entry_count = 0
    for index in range(log.run_count):
        end, count = _load_run(log, index, registers.dtype)
        # Rounded up, so that it is before the end of the first attempt.
        duration = convert(count * (runs[index].attempt_ticks * 1.001) + 1, registers.dtype)
        start = select(count > 0, end - duration, max_time)
        for side in range(2):
            qpu = qpus[link_qpus[2 * runs[index].link + side]]
            position = qpu.first_block * _BLOCK_SIZE + qpu.entry_count
            address = position // _BLOCK_SIZE * 2 * LANE_COUNT
            latest, earliest = end, start
            if qpu.entry_count:
                latest = max(end, load(bounds, (position - 1) // _BLOCK_SIZE * 2 * LANE_COUNT))
            if position % _BLOCK_SIZE:
                earliest = min(start, load(bounds, address + LANE_COUNT))
            store(bounds, address, latest)
            store(bounds, address + LANE_COUNT, earliest)
            entries[position], qpu.entry_count = index, qpu.entry_count + 1
    for qpu_index in range(log.qpu_count):
        qpu, earliest = qpus[qpu_index], broadcast(registers.dtype.type(max_time))
        for block in range(qpu.first_block + _count_blocks(qpu) - 1, qpu.first_block - 1, -1):
            earliest = min(earliest, load(bounds, (2 * block + 1) * LANE_COUNT))
            store(bounds, (2 * block + 1) * LANE_COUNT, earliest)


@inline_kernel
def _count_later_attempts(interval: Vector, count: Vector, scale: float) -> Vector:
    """Return how many of a run's `count` attempts end within its last `interval` ticks."""
    return min(max(floor((convert(interval, np.float32) - 0.5) * scale) + 1, 0), count)


@inline_int64_kernel
def count_logged_attempts(
    log: Row, qpu_index: int, interval: tuple[Vector, Vector], mask: Vector, time_type: Any
) -> Vector:
    """Return as float32 the QPU's attempts that end after `interval[0]`, and by `interval[1]`.

    It needs `index_runs`. The result is only valid in the lanes of `mask`.
    """
    (start, stop), qpu = interval, to_pointer(log.qpus, _QPU_INDEX)[qpu_index]
    bounds, entries = to_pointer(log.bounds, time_type), to_pointer(log.entries, np.int32)
    lanes, total = pack_mask(mask & (start < stop)), broadcast(np.float32(0))
    block, remaining_count = np.int64(qpu.first_block), _count_blocks(qpu)
    while remaining_count > 1:
        half = remaining_count >> 1
        is_needed = pack_mask(load(bounds, 2 * (block + half - 1) * LANE_COUNT) > start) & lanes
        block, remaining_count = block + half * (is_needed == 0), remaining_count - half
    for position in range(block * _BLOCK_SIZE, qpu.first_block * _BLOCK_SIZE + qpu.entry_count):
        if position % _BLOCK_SIZE == 0:
            earliest = load(bounds, (2 * position // _BLOCK_SIZE + 1) * LANE_COUNT)
            if not pack_mask(earliest < stop) & lanes:
                break
        end, count = _load_run(log, entries[position], time_type)
        scale = _TIE_FACTOR / to_pointer(log.runs, _RUN)[entries[position]].attempt_ticks
        total += _count_later_attempts(end - start, count, scale) - _count_later_attempts(
            end - stop, count, scale
        )
    return max(total, 0)
