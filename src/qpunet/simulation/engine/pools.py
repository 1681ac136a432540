"""When the slots of a pool are free, in every lane.

Requests take slots in program order, and a slot is idle while the request that reserves it has not
started. A later request may use it until then. No request waits for a later one, so each depends
only on earlier steps.

A pool is the `size + depth` latest times at which earlier requests end, followed by the `depth`
latest times at which they start. Both lists ascend in each lane. A kept slot has no end before its
release, and instead shifts the indices below by a claim's `rank`. From `ends[depth]` on, a slot is
unreserved. From `ends[0]` on, one is idle except during the intervals [starts[i], ends[i + 1]).

The ends of a large pool slide up by one register with each new end, into spare registers before the
starts. The claim's `address` then is that of the earliest end, its `size` includes the remaining
spare registers, and its end address is the first of those.

Each function works on as many lanes as its times have, from the first element of `registers`.
Its loops stay rolled until a caller knows the pool's size. LLVM would otherwise unroll them partly
for AMD processors, and then never unroll the remainder.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.simulation.engine.timeline_format import LANE_COUNT, USUAL_DEPTH, USUAL_SIZE
from qpunet.simulation.kernels.hints import keep_loops_rolled
from qpunet.simulation.kernels.jit import inline_int64_kernel, inline_kernel
from qpunet.simulation.kernels.simd import Vector, load_like, pack_mask, select, store
from qpunet.support.arrays import Array, Row

Claims = Any
"""An array or a tuple of rows with the fields of `CLAIM`."""


class UnrolledClaim(NamedTuple):
    """The fields of `CLAIM`, as values that LLVM can propagate into the loops below."""

    hold_time: int
    address: int
    size: int
    depth: int
    rank: int
    borrow_rank: int
    padding: int


@inline_int64_kernel
def unroll_claim(claim: Row, rank: int, borrow_rank: int) -> UnrolledClaim:
    """Return a claim of a pool of the usual size, with the given ranks."""
    hold_time, address = claim.hold_time, claim.address
    return UnrolledClaim(hold_time, address, USUAL_SIZE, USUAL_DEPTH, rank, borrow_rank, 0)


@inline_kernel
def get_max_time(registers: Array, time: Vector) -> Vector:
    """Return a time after every clock, in the lanes of `time`."""
    return max(time, np.iinfo(registers.dtype).max)


@inline_int64_kernel
def _load_end(registers: Array, pool: Row, index: int, time: Vector) -> Vector:
    return load_like(time, registers, pool.address + index * LANE_COUNT)


@inline_int64_kernel
def _load_start(registers: Array, pool: Row, index: int, time: Vector) -> Vector:
    return _load_end(registers, pool, pool.size + pool.depth + index, time)


@inline_kernel
def wait_for_own_slots(registers: Array, claims: Claims, time: Vector) -> Vector:
    """Return the first time from `time` on at which every claim has an unreserved slot."""
    keep_loops_rolled()
    for claim in claims:
        time = max(time, _load_end(registers, claim, claim.rank + claim.depth, time))
    return time


@inline_kernel
def wait_for_idle_slots(registers: Array, claims: Claims, time: Vector) -> Vector:
    """Wait from `time` until the request may overtake, and then for each claim's slot in turn."""
    keep_loops_rolled()
    for claim in claims:
        time = max(time, _load_end(registers, claim, claim.borrow_rank, time))
    for claim in claims:
        for index in range(claim.depth):
            end = max(time, _load_end(registers, claim, claim.rank + index + 1, time))
            time = select(_load_start(registers, claim, index, time) <= time, end, time)
    return time


@inline_kernel
def find_interruption(registers: Array, claims: Claims, time: Vector) -> Vector:
    """Return the start of the first interval without an idle slot that ends after `time`."""
    keep_loops_rolled()
    interruption = get_max_time(registers, time)
    for claim in claims:
        for index in range(claim.depth):
            start = _load_start(registers, claim, index, time)
            is_ahead = _load_end(registers, claim, claim.rank + index + 1, time) > max(start, time)
            interruption = select(is_ahead, min(interruption, start), interruption)
    return interruption


@inline_int64_kernel
def replace_earliest(registers: Array, address: int, count: int, time: Vector) -> None:
    """Insert `time` into `count` ascending registers, and drop the earliest of all."""
    keep_loops_rolled()
    entry = load_like(time, registers, address)
    for _ in range(count - 1):
        following = load_like(time, registers, address + LANE_COUNT)
        store(registers, address, max(entry, min(time, following)))
        address, entry = address + LANE_COUNT, following
    store(registers, address, max(entry, time))


@inline_kernel
def record_end(registers: Array, pool: Row, time: Vector) -> None:
    """Add the end of a use of one slot."""
    keep_loops_rolled()
    if not pool.padding:
        replace_earliest(registers, pool.address, pool.size + pool.depth, time)
        return
    for address in range(pool.padding, pool.address, -LANE_COUNT):
        previous = load_like(time, registers, address - LANE_COUNT)
        store(registers, address, max(previous, time))
        if not pack_mask(previous > time):
            break
        time = min(previous, time)


@inline_kernel
def record_claims(registers: Array, claims: Claims, start: Vector, end: Vector) -> None:
    """Add a use of each claim's slot, from `start` until its `hold_time` after `end`."""
    keep_loops_rolled()
    for claim in claims:
        if claim.hold_time >= 0:
            record_end(registers, claim, end + claim.hold_time)
        if claim.depth:
            address = claim.address + (claim.size + claim.depth) * LANE_COUNT
            replace_earliest(registers, address, claim.depth, start)
