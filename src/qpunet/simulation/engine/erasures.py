"""The heralded errors that link nodes draw: erased and late pairs, and failures of QPUs.

A pair's herald is the X row of a packed site. Its QPU applies a random Pauli where that is set.

The failures of all QPUs are one Poisson process for each shot, in that shot's own time. A failure
gives a random Pauli to every wait on its QPU that contains it. Each wait is a sparse site, and is
tested while its clocks are in the registers: *block* 0 has the waits that end on the clock of the
shot's start, and block i + 1 those that end in segment i. Only the first failure within a wait
flips its herald.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.engine.frame_format import EVENT_SITE_SHIFT, HERALD_BIT, OUTCOME_BITS
from qpunet.simulation.engine.streams import (
    ERASURE_STREAMS,
    derive_key,
    draw_bits,
    draw_words,
    to_exponential,
    to_uniform,
)
from qpunet.simulation.engine.timeline_format import LANE_COUNT
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import Pointer, get_pointers, to_pointer
from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel
from qpunet.simulation.kernels.lanes import count_set_bits
from qpunet.simulation.kernels.simd import convert, load, pack_mask, prefetch, store
from qpunet.support.arrays import Array, Row

ERASED_PAIR = np.dtype(
    [("request", "i4"), ("site", "i4"), ("probability", "f4"), ("failure_heralds", "i4", 2)]
)
"""A request whose pair is erased if it is late, and otherwise with `probability`, at `site` unless
that is -1. It also counts as erased if the `FAILURE_SITE` of a stored half, or -1, has fired."""

FAILURE_SITE = np.dtype(
    [(name, "i4") for name in ("start_address", "stop_address", "site", "herald")]
    + [("start_offset", "f8"), ("stop_offset", "f8")]
)
"""A wait between two times, each a register plus ticks."""

BUCKET_COUNT = 64
FAILURE_BLOCK = np.dtype(
    [("first_start", "i8"), ("first_stop", "i8"), ("min_offset", "f8"), ("max_offset", "f8")]
)
"""Where in `block_addresses` the block's distinct start registers begin, and its stop registers.
The offsets bound those of its sites. One more row ends the last block."""

_FAILURE = np.dtype([("time", "f8"), ("qpu", "i8")])
_LOWEST, _HIGHEST = 0, LANE_COUNT
_SITE_BYTES, _PREFETCHED_LINE_COUNT = FAILURE_SITE.itemsize, 5
_MIN_ROW_COUNT, _EVENTS_PER_ROW = 32, 1024


class Erasures(NamedTuple):
    """The arrays that a link program has only if it has heralded errors.

    Attributes:
        failure_sites: by *bucket*, which is `block * BUCKET_COUNT + qpu % BUCKET_COUNT`.
        failure_qpus: int32, by site.
        bucket_offsets: int32, the first site of each bucket, and the end.
        failure_rates: float64, by QPU: the failures a tick of that QPU and the lower ones.
    """

    erased_pairs: Array
    failure_sites: Array
    failure_qpus: Array
    bucket_offsets: Array
    failure_blocks: Array
    block_addresses: Array
    failure_rates: Array


_STATE = np.dtype(
    [(name, "i8") for name in Erasures._fields]
    + [
        (name, "i8")
        for name in ("failures", "cursors", "pending", "bounds", "gaps", "heralded_lanes")
    ]
    + [(name, "i8") for name in ("pair_count", "qpu_count", "herald_count", "row_capacity")]
    + [("row_count", "i8"), ("pair_key", "u8"), ("failure_key", "u8")]
)
"""Addresses, sizes and stream keys. Row k of `failures` has each lane's failure number k, and a
lane's cursor is its first failure after the start of the latest block. `pending` lists the failures
within that block's bounds."""


def create_erasure_state(erasures: Erasures, event_capacity: int) -> list[Array]:
    """Return the array at which `SAMPLER.erasures` points, and then the arrays that it refers to.

    A shot with too many failures reports too many events, so both capacities grow together.
    """
    herald_count = int(erasures.failure_sites["herald"].max(initial=-1)) + 1
    row_capacity = _MIN_ROW_COUNT + event_capacity // _EVENTS_PER_ROW
    arrays = erasures._asdict() | {
        "failures": np.empty(row_capacity * LANE_COUNT, _FAILURE),
        "cursors": np.empty(LANE_COUNT, np.int64),
        "pending": np.empty(row_capacity * LANE_COUNT, np.int64),
        "bounds": np.empty(2 * LANE_COUNT, np.int64),
        "gaps": np.empty(LANE_COUNT, np.float32),
        "heralded_lanes": np.empty(herald_count, np.int64),
    }
    state = np.zeros(1, _STATE)
    for name, array in arrays.items():
        state[name] = array.ctypes.data
    state["pair_count"], state["qpu_count"] = map(len, (erasures[0], erasures.failure_rates))
    state["herald_count"], state["row_capacity"] = herald_count, row_capacity
    return [state, *arrays.values()]


@inline_int64_kernel
def _search_sorted(values: Pointer, stop: int, value: float) -> int:
    start = 0
    while start < stop:
        middle = (start + stop) // 2
        start, stop = (middle + 1, stop) if values[middle] < value else (start, middle)
    return start


@int64_kernel
def _draw_failures(state: Row) -> None:
    """Append a row of failures."""
    keep_code_compact()
    failures, gaps = to_pointer(state.failures, _FAILURE), to_pointer(state.gaps, np.float32)
    rates, row = to_pointer(state.failure_rates, np.float64), state.row_count
    store(gaps, 0, to_exponential(draw_words(state.failure_key, -1 - row)))
    total_rate = rates[state.qpu_count - 1]
    for lane in range(LANE_COUNT):
        index = row * LANE_COUNT + lane
        previous_time = failures[index - LANE_COUNT].time if row else 0.0
        failures[index].time = previous_time + gaps[lane] / total_rate
        uniform = (np.int64(derive_key(state.failure_key, index) >> np.uint64(12)) + 1) * 2.0**-52
        failures[index].qpu = _search_sorted(rates, state.qpu_count - 1, uniform * total_rate)
    state.row_count = row + 1


@inline_int64_kernel
def _get_bucket(state: Row, block: int, qpu: int) -> tuple[int, int]:
    offsets = to_pointer(state.bucket_offsets, np.int32)
    bucket = block * BUCKET_COUNT + (qpu & BUCKET_COUNT - 1)
    return offsets[bucket], offsets[bucket + 1]


@inline_int64_kernel
def _apply_failure(sampler: Row, registers: Pointer, block: int, index: int) -> None:
    """Add an event for each wait of `block` that contains `failures[index]`."""
    state, lane = to_pointer(sampler.erasures, _STATE)[0], index % LANE_COUNT
    failure, qpus = to_pointer(state.failures, _FAILURE)[index], state.failure_qpus
    first_site, stop_site = _get_bucket(state, block, failure.qpu)
    for row in range(first_site, stop_site):
        site = to_pointer(state.failure_sites, FAILURE_SITE)[row]
        start_time = registers[site.start_address + lane] + site.start_offset
        stop_time = registers[site.stop_address + lane] + site.stop_offset
        is_hit = (start_time < failure.time) & (failure.time <= stop_time)
        if is_hit and to_pointer(qpus, np.int32)[row] == failure.qpu:
            key, heralded = derive_key(state.failure_key, index), state.heralded_lanes
            lanes = to_pointer(heralded, np.int64)[site.herald]
            to_pointer(heralded, np.int64)[site.herald] = lanes | 1 << lane
            outcome = np.int64(draw_bits(key, np.uint64(row))) & 3 | HERALD_BIT * (
                ~lanes >> lane & 1
            )
            event = site.site << EVENT_SITE_SHIFT | sampler.shot_in_tile + lane << OUTCOME_BITS
            position = min(sampler.event_count, sampler.event_capacity)
            to_pointer(sampler.events, np.int64)[position] = event | outcome
            sampler.event_count += 1


@inline_int64_kernel
def _bound_block(state: Row, registers: Pointer, block: int) -> None:
    """Write to `bounds` each lane's lowest start register and its highest stop register."""
    blocks, bounds = to_pointer(state.failure_blocks, FAILURE_BLOCK), state.bounds
    addresses, row = to_pointer(state.block_addresses, np.int32), blocks[block]
    time = load(registers, addresses[row.first_start])
    for index in range(row.first_start + 1, row.first_stop):
        time = min(time, load(registers, addresses[index]))
    store(to_pointer(bounds, np.int64), _LOWEST, convert(time, np.int64))
    for index in range(row.first_stop, blocks[block + 1].first_start):
        time = max(time, load(registers, addresses[index]))
    store(to_pointer(bounds, np.int64), _HIGHEST, convert(time, np.int64))


@int64_kernel
def sample_failures(sampler: Row, registers: Array, block: int) -> None:
    """Draw the errors of the waits of `block`. `sampler.erasures` must not be 0."""
    keep_code_compact()
    state, times = to_pointer(sampler.erasures, _STATE)[0], get_pointers(registers)
    blocks = to_pointer(state.failure_blocks, FAILURE_BLOCK)
    if state.herald_count == 0 or blocks[block].first_start == blocks[block].first_stop:
        return
    for bucket in range(block * BUCKET_COUNT, (block + 1) * BUCKET_COUNT + 1, 16):
        prefetch(to_pointer(state.bucket_offsets, np.int32), bucket)
    _bound_block(state, times, block)
    failures, bounds = to_pointer(state.failures, _FAILURE), to_pointer(state.bounds, np.int64)
    cursors, pending = to_pointer(state.cursors, np.int64), to_pointer(state.pending, np.int64)
    pending_count = 0
    for lane in range(LANE_COUNT):
        start, index = bounds[_LOWEST + lane] + blocks[block].min_offset, cursors[lane]
        stop = bounds[_HIGHEST + lane] + blocks[block].max_offset
        while index >= LANE_COUNT and failures[index - LANE_COUNT].time > start:
            index -= LANE_COUNT
        cursors[lane] = index
        while failures[index].time <= stop:
            if failures[index].time > start:
                pending[pending_count], pending_count = index, pending_count + 1
                first_site, _ = _get_bucket(state, block, failures[index].qpu)
                for line in range(_PREFETCHED_LINE_COUNT):
                    address = first_site * _SITE_BYTES + 64 * line
                    prefetch(to_pointer(state.failure_sites, np.uint8), address)
            else:
                cursors[lane] = index
            index += LANE_COUNT
            if index >= state.row_count * LANE_COUNT:
                if state.row_count == state.row_capacity:
                    sampler.event_count = max(sampler.event_count, sampler.event_capacity + 1)
                    return
                _draw_failures(state)
    for position in range(pending_count):
        _apply_failure(sampler, times, block, pending[position])


@int64_kernel
def start_erasures(sampler: Row, registers: Array, first_shot: int) -> None:
    """Start the streams of a lane group, and draw the errors of block 0."""
    keep_code_compact()
    state = to_pointer(sampler.erasures, _STATE)[0]
    state.pair_key = derive_key(sampler.batch_key, ERASURE_STREAMS + first_shot)
    state.failure_key = derive_key(sampler.batch_key, ERASURE_STREAMS + first_shot + 1)
    if state.herald_count:
        for herald in range(state.herald_count):
            to_pointer(state.heralded_lanes, np.int64)[herald] = 0
        for lane in range(LANE_COUNT):
            to_pointer(state.cursors, np.int64)[lane] = lane
        state.row_count = 0
        _draw_failures(state)
        sample_failures(sampler, registers, 0)


@int64_kernel
def sample_erased_pairs(sampler: Row, late_masks: Array, shot_count: int) -> None:
    """Write the pairs' heralds of a finished lane group, and count those of `shot_count` lanes.

    Args:
        late_masks: by request, the lanes in which it is late.
    """
    keep_code_compact()
    state, masks = to_pointer(sampler.erasures, _STATE)[0], to_pointer(sampler.masks, np.int64)
    first_site = sampler.shot_in_tile // LANE_COUNT * sampler.packed_site_count
    for index in range(state.pair_count):
        pair = to_pointer(state.erased_pairs, ERASED_PAIR)[index]
        lanes = np.int64(late_masks[pair.request])
        if pair.probability > 0:
            uniform = to_uniform(draw_words(state.pair_key, index))
            lanes |= np.int64(pack_mask(uniform < pair.probability))
        if pair.site >= 0:
            masks[2 * (first_site + pair.site)] = lanes
        for side in range(2):
            if pair.failure_heralds[side] >= 0:
                lanes |= to_pointer(state.heralded_lanes, np.int64)[pair.failure_heralds[side]]
        sampler.erased_pair_count += count_set_bits(lanes << LANE_COUNT - shot_count)
