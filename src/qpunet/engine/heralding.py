"""Generation, interruption and expiry of one direct pair in every lane."""

from typing import Any

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.engine.hints import keep_code_compact
from qpunet.engine.pools import find_interruption, wait_for_idle_slots, wait_for_own_slots
from qpunet.engine.simd import Vector, convert, floor, load, multiply_add, pack_mask, select, store
from qpunet.engine.streams import compute_decay, draw_words, to_coarse_exponential
from qpunet.engine.timeline_format import LANE_COUNT
from qpunet.jit import inline_int64_kernel, inline_kernel, leaf_kernel

# Rows of the float32 sums and maxima of one lane group. Each link has three rows from `_LINK_ROWS`.
AGEING_SUM, AGE_MAXIMUM, INFIDELITY_MAXIMUM, _LINK_ROWS = range(4)
ATTEMPT_SUM, EXPIRED_SUM, AGE_SUM, _ROWS_PER_LINK = range(4)


def count_sum_rows(link_count: int) -> int:
    """Return the number of rows of the lane sums."""
    return _LINK_ROWS + _ROWS_PER_LINK * link_count


@inline_int64_kernel
def get_link_row(link: int, row: int) -> int:
    """Return the index of one of a link's rows in the lane sums."""
    return _LINK_ROWS + _ROWS_PER_LINK * link + row


@inline_int64_kernel
def add_to_row(sums: Array, row: int, values: Vector) -> None:
    """Add float32 `values` to a row of the lane sums."""
    store(sums, row * LANE_COUNT, load(sums, row * LANE_COUNT) + values)


@inline_int64_kernel
def _raise_row(sums: Array, row: int, values: Vector) -> None:
    store(sums, row * LANE_COUNT, max(load(sums, row * LANE_COUNT), values))


@inline_kernel
def count_attempts(hop: Row, exponential: Vector) -> Vector:
    """Return the geometric number of attempts for a unit exponential sample, as float32."""
    return floor(multiply_add(exponential, hop.attempt_scale, 1.0))


@inline_kernel
def to_ticks(hop: Row, attempts: Vector) -> Vector:
    """Return the int32 duration of `attempts`."""
    return convert(multiply_add(attempts, hop.attempt_ticks, 0.5), np.int32)


@inline_kernel
def herald_pairs(
    registers: Array, request: Row, claims: Array, hop: Row, attempts: Vector, protocol_time: int
) -> tuple[Vector, Vector]:
    """Return when the request takes its slots, and when the last of `attempts` succeeds.

    A borrower stops `protocol_time` before an owner starts, which leaves time to consume a pair.
    Every start is known that early. It makes the remaining attempts on its own slots.
    """
    borrow_time = wait_for_idle_slots(registers, claims, load(registers, request.ready_address))
    interruption = find_interruption(registers, claims, borrow_time)
    trigger = load(registers, request.trigger_address) + request.trigger_offset
    own_time = wait_for_own_slots(registers, claims, trigger)
    start = select(interruption > borrow_time, min(borrow_time, own_time), own_time)
    window = convert(interruption - protocol_time - start, np.float32) + 0.5
    possible_attempts = max(floor(window * hop.attempts_per_tick), 0)
    is_interrupted = attempts > possible_attempts
    attempts = select(is_interrupted, attempts - possible_attempts, attempts)
    return start, select(is_interrupted, own_time, start) + to_ticks(hop, attempts)


@leaf_kernel
def age_pairs(registers: Array, request: Row, hop: Row, decay: Row, key: Any, sums: Array) -> None:
    """Regenerate the pairs that outlive the cutoff, and add the ages of all pairs to `sums`."""
    keep_code_compact()
    ready, herald = load(registers, request.ready_address), load(registers, request.herald_address)
    retry_count = 0
    while pack_mask(ready - herald > hop.cutoff):
        is_expired = ready - herald > hop.cutoff
        attempts = count_attempts(hop, to_coarse_exponential(draw_words(key, retry_count)))
        attempts = select(is_expired, attempts, 0)
        herald += select(is_expired, max(to_ticks(hop, attempts) + hop.cutoff, 1), 0)
        add_to_row(sums, get_link_row(hop.link, ATTEMPT_SUM), attempts)
        add_to_row(sums, get_link_row(hop.link, EXPIRED_SUM), min(attempts, 1))
        retry_count += 1
    store(registers, request.herald_address, herald)
    age = convert(max(ready - herald, 0), np.float32)
    x, z, y = hop.eigenvalues[0], hop.eigenvalues[1], hop.eigenvalues[2]
    loss = compute_decay(age * decay.dephasing) * ((x + y) / 4)
    if decay.relaxation > 0:
        loss += compute_decay(age * decay.relaxation) * (z / 4)
    add_to_row(sums, get_link_row(hop.link, AGE_SUM), age)
    add_to_row(sums, AGEING_SUM, loss)
    _raise_row(sums, AGE_MAXIMUM, age)
    _raise_row(sums, INFIDELITY_MAXIMUM, loss + (3.0 - x - z - y) / 4)
