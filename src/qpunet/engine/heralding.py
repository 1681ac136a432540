"""Generation, interruption and expiry of one direct pair in every lane."""

from typing import Any

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.engine.link_totals import (
    AGE_MAXIMUM,
    AGE_SUM,
    ATTEMPT_SUM,
    EXPIRED_SUM,
    add_to_row,
    get_link_row,
    update_row_maximum,
)
from qpunet.engine.pools import Claims, find_interruption, wait_for_idle_slots, wait_for_own_slots
from qpunet.engine.streams import draw_words, to_coarse_exponential
from qpunet.engine.timeline_format import HERALD, READY
from qpunet.kernels.jit import inline_kernel
from qpunet.kernels.simd import Vector, convert, floor, load, multiply_add, pack_mask, select, store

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
def herald_pairs(
    registers: Array, claims: Claims, times: tuple[Vector, Vector, Vector], ticks: tuple[int, int]
) -> tuple[Vector, Vector]:
    """Return when a request takes its slots, and when its pair is heralded.

    A borrower stops one protocol time before an owner starts, which leaves time to consume a pair.
    Every start is known that early. It repeats the broken attempt and continues on its own slots.

    Args:
        times: its trigger, when its qubits are ready, and how long its attempts take.
        ticks: the protocol time and the time of one attempt.
    """
    (trigger, ready, duration), (protocol_time, attempt_time) = times, ticks
    borrow_time = wait_for_idle_slots(registers, claims, ready)
    interruption = find_interruption(registers, claims, borrow_time)
    own_time = wait_for_own_slots(registers, claims, trigger)
    start = select(interruption > borrow_time, min(borrow_time, own_time), own_time)
    interruption = max(interruption, start)  # No difference below can then overflow.
    remainder = max(start + duration + protocol_time, interruption) - interruption
    resumed = own_time + min(remainder + attempt_time, duration)
    return start, select(remainder > 0, resumed, start + duration)


@inline_kernel
def age_pairs(times: Array, hop: Row, key: Any, sums: Array) -> Vector:
    """Regenerate the pairs that outlive the cutoff, and add the ages of all pairs to `sums`.

    `times` holds the registers `READY` and `HERALD`. Returns the ages as float32.
    """
    ready, herald = load(times, READY), load(times, HERALD)
    retry_count = 0
    while pack_mask(ready - herald > hop.cutoff):
        # A pair that exceeds the cutoff only by the rounding of its times has exactly that age.
        excess = ready - herald - hop.cutoff
        is_expired = excess > hop.purification_time * min(retry_count + 1, _MAX_TOLERANCE_FACTOR)
        herald += select(is_expired, 0, max(excess, 0))
        attempts = count_attempts(hop, to_coarse_exponential(draw_words(key, retry_count)))
        attempts = select(is_expired, attempts, 0)
        herald += select(is_expired, max(to_ticks(hop, attempts, times.dtype) + hop.cutoff, 1), 0)
        add_to_row(sums, get_link_row(hop.link, ATTEMPT_SUM), attempts)
        add_to_row(sums, get_link_row(hop.link, EXPIRED_SUM), min(attempts, 1))
        retry_count += 1
    store(times, HERALD, herald)
    age = convert(max(ready - herald, 0), np.float32)
    add_to_row(sums, get_link_row(hop.link, AGE_SUM), age)
    update_row_maximum(sums, AGE_MAXIMUM, age)
    return age
