"""Generation, interruption and expiry of one direct pair in every lane."""

from typing import Any

import numpy as np

from qpunet.simulation.engine.analyzers import find_resumption
from qpunet.simulation.engine.attempt_log import record_attempts
from qpunet.simulation.engine.link_totals import (
    AGE_MAXIMUM,
    AGE_SUM,
    ATTEMPT_SUM,
    EXPIRED_SUM,
    add_to_row,
    get_link_row,
    update_row_maximum,
)
from qpunet.simulation.engine.pools import (
    Claims,
    find_interruption,
    get_max_time,
    wait_for_idle_slots,
    wait_for_own_slots,
)
from qpunet.simulation.engine.streams import draw_words, to_coarse_exponential
from qpunet.simulation.engine.timeline_format import HERALD, READY
from qpunet.simulation.kernels.hints import keep_loops_rolled
from qpunet.simulation.kernels.jit import inline_kernel
from qpunet.simulation.kernels.simd import (
    Vector,
    convert,
    floor,
    load,
    multiply_add,
    pack_mask,
    select,
    store,
)
from qpunet.support.arrays import Array, Row

_ROUNDING_OFFSET = np.nextafter(np.float32(0.5), np.float32(0))
"""With 0.5, float32 would round an odd time between 2^23 and 2^24 ticks up to an even one."""
_MAX_TOLERANCE_FACTOR = 4
"""Each expiry adds a rounding error to the next pair's age, but a tolerance has to stay small."""


@inline_kernel
def count_attempts(hop: Row, exponential: Vector) -> Vector:
    """Return the geometric number of attempts for a unit exponential sample, as float32."""
    return floor(multiply_add(exponential, hop.attempt_scale, 1.0))


@inline_kernel
def to_ticks(hop: Row, attempts: Vector, time_type: Any) -> Vector:
    """Return the duration of `attempts`."""
    return convert(multiply_add(attempts, hop.attempt_ticks, _ROUNDING_OFFSET), time_type)


@inline_kernel
def limit_attempts(hop: Row, attempts: Vector, late_mask: Array) -> Vector:
    """Return a direct request's `attempts` up to its deadline, and mark the lanes that it cuts.

    `late_mask` has one word. Its bits stay in the lanes without attempts.
    """
    if hop.attempt_limit > 0:
        late_mask[0] = late_mask[0] & pack_mask(attempts <= 0) | pack_mask(
            attempts > hop.attempt_limit
        )
        return min(attempts, hop.attempt_limit)
    return attempts


@inline_kernel
def subtract_attempts(hop: Row, attempts: Vector, elapsed: Vector) -> Vector:
    """Return how many of `attempts` are left if they are interrupted after `elapsed` ticks."""
    last_attempt = hop.cut_attempt if hop.cut_attempt > 0 else np.float32(1)
    scale = np.float32(1) / max(hop.attempt_ticks, np.float32(1))
    count = multiply_add(convert(max(elapsed, 0), np.float32), scale, scale * np.float32(0.5))
    return max(attempts - floor(count), last_attempt)


@inline_kernel
def reserve_slots(
    registers: Array, claims: Claims, trigger: Vector, ready: Vector, notice: int
) -> tuple[Vector, Vector, Vector]:
    """Return when a request starts, when it must yield its qubits, and when it has its own.

    A borrower yields `notice` before an owner starts, which leaves time for its remote gate.
    """
    keep_loops_rolled()
    borrow_time = wait_for_idle_slots(registers, claims, ready)
    interruption = find_interruption(registers, claims, borrow_time)
    own_time = wait_for_own_slots(registers, claims, trigger)
    is_borrowing = (interruption > borrow_time) & (borrow_time < own_time)
    start = select(is_borrowing, borrow_time, own_time)
    return (
        start,
        select(is_borrowing, interruption, get_max_time(registers, start)) - notice,
        own_time,
    )


@inline_kernel
def find_herald(
    hop: Row, attempts: Vector, times: tuple[Vector, Vector, Vector], time_type: Any
) -> Vector:
    """Return when `attempts` end, if only the `times` of `reserve_slots` interrupt them."""
    start, stop, own_time = times
    end = start + to_ticks(hop, attempts, time_type)
    remainder = to_ticks(hop, subtract_attempts(hop, attempts, stop - start), time_type)
    return select(end > stop, own_time + remainder, end)


@inline_kernel
def run_attempts(
    registers: Array,
    claims: Claims,
    hop: Row,
    interval: tuple[Vector, Vector],
    attempts: Vector,
    log: Row,
) -> tuple[Vector, Vector]:
    """Make `attempts` within `interval`, whenever earlier requests leave a slot of each claim.

    Returns the time of the herald, and the attempts that are left, which are 0 if there was one.
    """
    (time, stop), herald = interval, interval[0]
    is_active = attempts > 0
    while pack_mask(is_active):
        time = wait_for_idle_slots(registers, claims, time)
        interruption = find_interruption(registers, claims, time)
        end = min(interruption, stop)
        herald = select(is_active, time + to_ticks(hop, attempts, registers.dtype), herald)
        remainder = select(herald > end, subtract_attempts(hop, attempts, end - time), 0)
        remainder = select(is_active & (interruption > time), remainder, attempts)
        if log.capacity:
            count = floor(attempts - remainder)
            last_end = time + to_ticks(hop, count, registers.dtype)
            record_attempts(log, hop, last_end, count, registers.dtype)
        attempts = remainder
        is_active &= (attempts > 0) & (max(time, end) < stop)
        time = select(is_active, max(time, end), interval[0])
    return herald, attempts


@inline_kernel
def age_pairs(
    times: Array,
    attempt_pools: tuple[Array, Claims],
    hop: Row,
    preparation_time: int,
    key: Any,
    outputs: tuple[Array, Row, Array],
) -> Vector:
    """Regenerate the pairs that would outlive the cutoff, and add the ages of all to `sums`.

    `times` holds the registers `READY` and `HERALD`, and `outputs` is (sums, log, late mask).
    Returns the ages at consumption as float32. `preparation_time` is at most the cutoff.
    """
    sums, log, late_mask = outputs
    ready, herald, (registers, claims) = load(times, READY), load(times, HERALD), attempt_pools
    retry_count, max_storage_time = 0, hop.cutoff - preparation_time
    while pack_mask(ready - herald > max_storage_time):
        # A pair that exceeds the cutoff only by the rounding of its times has exactly that age.
        excess = ready - herald - max_storage_time
        is_expired = excess > hop.purification_time * min(retry_count + 1, _MAX_TOLERANCE_FACTOR)
        herald += select(is_expired, 0, max(excess, 0))
        attempts = count_attempts(hop, to_coarse_exponential(draw_words(key, retry_count)))
        attempts = limit_attempts(hop, select(is_expired, attempts, 0), late_mask)
        start = herald + hop.cutoff
        if hop.can_recall and retry_count == 0:
            start = find_resumption(registers, hop, start)
        interval = (start, get_max_time(times, herald))
        next_herald, _ = run_attempts(registers, claims, hop, interval, attempts, log)
        herald = select(is_expired, max(next_herald, herald + 1), herald)
        add_to_row(sums, get_link_row(hop.link, ATTEMPT_SUM), floor(attempts))
        add_to_row(sums, get_link_row(hop.link, EXPIRED_SUM), select(is_expired, 1, attempts))
        retry_count += 1
    store(times, HERALD, herald)
    age = convert(max(ready - herald, 0), np.float32)
    add_to_row(sums, get_link_row(hop.link, AGE_SUM), age)
    update_row_maximum(sums, AGE_MAXIMUM, age + np.float32(preparation_time))
    return age
