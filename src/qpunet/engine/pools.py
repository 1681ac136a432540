"""When the communication qubits (or units of attempt capacity) of a QPU are free, in every lane.

Requests reserve slots in program order, and a slot is idle while its owner waits for something
else. A later request may borrow it until the owner starts. The owner never waits for a borrower, so
a request depends only on earlier ones, and no decision depends on the simulated future.

A pool is the `size + depth` latest times at which earlier requests end, followed by the `depth`
latest times at which they start. Both lists ascend in each lane. From `ends[depth]` on, a slot is
unreserved. From `ends[0]` on, one is idle except during the intervals [starts[i], ends[i + 1]).
"""

from typing import Any

from qpunet.arrays import Array, Row
from qpunet.engine.clock_window import get_max_time
from qpunet.engine.timeline_format import LANE_COUNT
from qpunet.kernels.jit import inline_int64_kernel, inline_kernel
from qpunet.kernels.simd import Vector, load, select, store

Claims = Any
"""An array or a tuple of rows with the fields of `CLAIM`."""


@inline_int64_kernel
def _load_end(registers: Array, pool: Row, index: int) -> Vector:
    return load(registers, pool.address + index * LANE_COUNT)


@inline_int64_kernel
def _load_start(registers: Array, pool: Row, index: int) -> Vector:
    return _load_end(registers, pool, pool.size + pool.depth + index)


@inline_kernel
def wait_for_own_slots(registers: Array, claims: Claims, time: Vector) -> Vector:
    """Return the first time from `time` on at which every claim has an unreserved slot."""
    for claim in claims:
        time = max(time, _load_end(registers, claim, claim.depth + claim.rank))
    return time


@inline_kernel
def wait_for_idle_slots(registers: Array, claims: Claims, time: Vector) -> Vector:
    """Wait from `time` for an idle slot of each claim in turn. A slot to keep is not borrowed."""
    for claim in claims:
        time = max(time, _load_end(registers, claim, claim.depth if claim.hold_time < 0 else 0))
    for claim in claims:
        for index in range(claim.depth):
            end = max(time, _load_end(registers, claim, index + 1))
            time = select(_load_start(registers, claim, index) <= time, end, time)
    return time


@inline_kernel
def find_interruption(registers: Array, claims: Claims, time: Vector) -> Vector:
    """Return the start of the first interval without an idle slot that ends after `time`."""
    interruption = get_max_time(registers)
    for claim in claims:
        for index in range(claim.depth):
            start = _load_start(registers, claim, index)
            is_ahead = _load_end(registers, claim, index + 1) > max(start, time)
            interruption = select(is_ahead, min(interruption, start), interruption)
    return interruption


@inline_int64_kernel
def replace_earliest(registers: Array, address: int, count: int, time: Vector) -> None:
    """Insert `time` into `count` ascending registers, and drop the earliest of all."""
    entry = load(registers, address)
    for _ in range(count - 1):
        following = load(registers, address + LANE_COUNT)
        store(registers, address, max(entry, min(time, following)))
        address, entry = address + LANE_COUNT, following
    store(registers, address, max(entry, time))


@inline_kernel
def record_claims(registers: Array, claims: Claims, start: Vector, consume: Vector) -> None:
    """Add a request that takes its slots at `start` and whose pair is consumed at `consume`."""
    for claim in claims:
        end = consume + claim.hold_time if claim.hold_time >= 0 else get_max_time(registers)
        end_count = claim.size + claim.depth
        replace_earliest(registers, claim.address, end_count, end)
        if claim.depth:
            replace_earliest(registers, claim.address + end_count * LANE_COUNT, claim.depth, start)


@inline_kernel
def release_slot(registers: Array, pool: Row, time: Vector) -> None:
    """Replace the pool's last end, which is `get_max_time`, by `time`."""
    if pool.depth:  # The pool has forgotten which slots were idle before its first end.
        time = max(time, _load_end(registers, pool, 0))
    for index in range(pool.size + pool.depth):
        entry = _load_end(registers, pool, index)
        store(registers, pool.address + index * LANE_COUNT, min(time, entry))
        time = max(time, entry)
