"""Generation, expiry and ageing of one direct pair in every lane.

The work is a chain of short passes over scratch registers. One fused loop needs more vector
registers than exist, and its long dependency chain leaves the arithmetic units idle.
"""

from typing import Any

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.engine.decoherence import compute_error_probabilities, write_error_masks
from qpunet.engine.simd import (
    SHORT_LANES,
    VECTOR_LANES,
    Vector,
    broadcast_short,
    convert,
    count_trailing_zeros,
    get_lane,
    get_short_lane_indices,
    load,
    load_short,
    max_lanes,
    pack_mask,
    reinterpret,
    select,
    store,
    sum_lanes,
)
from qpunet.engine.streams import derive_key, draw_bits, to_exponential, to_uniform
from qpunet.engine.timeline_format import LANE_COUNT
from qpunet.jit import inline_kernel, leaf_kernel

RESERVED_REGISTER_COUNT = 9
# Scratch registers of the current request, which follow the zero register. `START` is when its
# slots are free, and `NEED` when both ends have begun its step. The last two hold float32 bits.
START, NEED, HERALD, _ATTEMPTS, _ERROR_BITS, _AGE, _X_PROBABILITY, _Z_PROBABILITY = range(
    LANE_COUNT, RESERVED_REGISTER_COUNT * LANE_COUNT, LANE_COUNT
)


@inline_kernel
def _draw_attempts(bits: Vector, scale: float, ticks: float) -> tuple[Vector, Vector]:
    """Return the geometric number of attempts and their duration, both int32."""
    attempts = convert(to_exponential(bits) * scale, np.int32) + 1
    return attempts, convert(convert(attempts, np.float32) * ticks + 0.5, np.int32)


@leaf_kernel
def _regenerate_pair(registers: Array, hop: Row, key: Any, lane: int) -> int:
    """Replace one lane's pair until it is young enough when needed. Returns how many expired."""
    expired_count, lane_key = 0, derive_key(key, LANE_COUNT + lane)
    while registers[NEED + lane] - registers[HERALD + lane] > hop.cutoff:
        bits = broadcast_short(derive_key(lane_key, expired_count))
        attempts, elapsed = _draw_attempts(bits, hop.attempt_scale, hop.attempt_ticks)
        registers[HERALD + lane] += max(hop.cutoff + get_lane(elapsed, 0), 1)
        registers[_ATTEMPTS + lane] += get_lane(attempts, 0)
        expired_count += 1
    return expired_count


@leaf_kernel
def herald_pairs(registers: Array, hop: Row, key: Any, shot_count: int) -> int:
    """Fill `HERALD`. Returns the pairs that expired in the first `shot_count` lanes."""
    scale, ticks, cutoff = hop.attempt_scale, hop.attempt_ticks, hop.cutoff
    for lane in range(0, LANE_COUNT, SHORT_LANES):
        bits = draw_bits(key, get_short_lane_indices(np.uint64) + lane)
        store(registers, _ATTEMPTS + lane, convert(bits >> 32, np.int32))
        store(registers, _ERROR_BITS + lane, convert(bits, np.int32))
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        attempts, elapsed = _draw_attempts(load(registers, _ATTEMPTS + lane), scale, ticks)
        store(registers, _ATTEMPTS + lane, attempts)
        store(registers, HERALD + lane, load(registers, START + lane) + elapsed)
    expired_count = 0
    for block in range(0, LANE_COUNT, VECTOR_LANES):
        expired = pack_mask(
            cutoff < load(registers, NEED + block) - load(registers, HERALD + block)
        )
        while expired:
            lane = block + count_trailing_zeros(expired)
            expired_count += _regenerate_pair(registers, hop, key, lane) * (lane < shot_count)
            expired &= expired - np.uint64(1)
    return expired_count


@leaf_kernel
def consume_pairs(registers: Array, request: Row, hop: Row, parameters: Row, masks: Array) -> None:
    """Write the consumption times, and draw each pair's error from its age. Both halves decay."""
    site, consume_address, depolarization = (
        request.site,
        request.consume_address,
        hop.depolarization,
    )
    relaxation_rate = parameters.relaxation_rates[1] * np.float32(2)
    dephasing_rate = parameters.dephasing_rates[1] * np.float32(2)
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        herald = load(registers, HERALD + lane)
        consume = max(herald, load(registers, NEED + lane))
        store(registers, consume_address + lane, consume)
        store(registers, _AGE + lane, consume - herald)
        probabilities = compute_error_probabilities(
            convert(consume - herald, np.float32), relaxation_rate, dephasing_rate, depolarization
        )
        store(registers, _X_PROBABILITY + lane, reinterpret(probabilities[0], np.int32))
        store(registers, _Z_PROBABILITY + lane, reinterpret(probabilities[1], np.int32))
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        x = reinterpret(load(registers, _X_PROBABILITY + lane), np.float32)
        z = reinterpret(load(registers, _Z_PROBABILITY + lane), np.float32)
        write_error_masks(
            masks, site, lane, to_uniform(load(registers, _ERROR_BITS + lane)), (x, z)
        )


@leaf_kernel
def sum_pairs(registers: Array, shot_count: int) -> tuple[float, ...]:
    """Reduce the first `shot_count` lanes.

    Returns:
        Attempts, time from start to consumption, age, the highest age, the probabilities of X and
        of Z, and the highest infidelity.
    """
    attempts = generation = age = max_age = x = z = max_infidelity = broadcast_short(np.float32(0))
    for lane in range(0, shot_count, SHORT_LANES):
        is_counted = get_short_lane_indices(np.int32) < shot_count - lane
        elapsed = load_short(registers, HERALD + lane) - load_short(registers, START + lane)
        generation += convert(select(is_counted, elapsed, 0), np.float32)
        attempts += convert(
            select(is_counted, load_short(registers, _ATTEMPTS + lane), 0), np.float32
        )
        lane_age = convert(select(is_counted, load_short(registers, _AGE + lane), 0), np.float32)
        lane_x = reinterpret(load_short(registers, _X_PROBABILITY + lane), np.float32)
        lane_z = reinterpret(load_short(registers, _Z_PROBABILITY + lane), np.float32)
        lane_x, lane_z = select(is_counted, lane_x, 0), select(is_counted, lane_z, 0)
        age, x, z = age + lane_age, x + lane_x, z + lane_z
        max_age, max_infidelity = max(max_age, lane_age), max(max_infidelity, 2 * lane_x + lane_z)
    return (
        sum_lanes(attempts),
        sum_lanes(generation + age),
        sum_lanes(age),
        max_lanes(max_age),
        sum_lanes(x),
        sum_lanes(z),
        max_lanes(max_infidelity),
    )
