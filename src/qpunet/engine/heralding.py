"""Generation, expiry and ageing of one direct pair in every lane.

The work is a chain of short passes over scratch registers. One fused loop needs more vector
registers than exist, and its long dependency chain leaves the arithmetic units idle. Most requests
have no early pair in any lane, and skip the passes for expiry and ageing.
"""

from typing import Any

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.engine.decoherence import compute_error_probabilities, write_error_masks
from qpunet.engine.hints import keep_loops_rolled
from qpunet.engine.simd import (
    SHORT_LANES,
    VECTOR_LANES,
    Vector,
    broadcast,
    broadcast_short,
    convert,
    count_trailing_zeros,
    get_lane_indices,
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
from qpunet.engine.streams import draw_vector, to_exponential, to_uniform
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
def herald_pairs(registers: Array, hop: Row, key: Any) -> bool:
    """Fill `HERALD`, and return whether any pair is heralded before it is needed."""
    keep_loops_rolled()
    scale, ticks, is_early = hop.attempt_scale, hop.attempt_ticks, False
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        bits = draw_vector(key, lane, get_lane_indices(np.uint64))
        store(registers, _ATTEMPTS + lane, convert(bits >> 32, np.int32))
        store(registers, _ERROR_BITS + lane, convert(bits, np.int32))
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        attempts, elapsed = _draw_attempts(load(registers, _ATTEMPTS + lane), scale, ticks)
        herald = load(registers, START + lane) + elapsed
        store(registers, _ATTEMPTS + lane, attempts)
        store(registers, HERALD + lane, herald)
        is_early |= pack_mask(herald < load(registers, NEED + lane)) != 0
    return is_early


@inline_kernel
def draw_fresh_errors(registers: Array, hop: Row, site_masks: Array) -> None:
    """Draw the errors of pairs that are all consumed at once."""
    probability = hop.depolarization * np.float32(0.25)
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        uniform = to_uniform(load(registers, _ERROR_BITS + lane))
        write_error_masks(site_masks, lane, uniform, (probability, probability))


@leaf_kernel
def expire_pairs(registers: Array, hop: Row, key: Any, shot_count: int) -> int:
    """Replace the pairs that outlive the cutoff. Returns how many, in `shot_count` lanes."""
    keep_loops_rolled()
    expired_counts, cutoff = broadcast_short(np.int32(0)), hop.cutoff
    pending, first_index = (1 << LANE_COUNT // SHORT_LANES) - 1, 0
    while pending:
        first_index += LANE_COUNT
        blocks, pending = pending, 0
        while blocks:
            block = count_trailing_zeros(blocks)
            blocks &= blocks - 1
            lane = block * SHORT_LANES
            herald, need = load_short(registers, HERALD + lane), load_short(registers, NEED + lane)
            is_expired = cutoff < need - herald
            if not pack_mask(is_expired):
                continue
            bits = draw_vector(key, first_index + lane, get_short_lane_indices(np.uint64))
            attempts, elapsed = _draw_attempts(bits, hop.attempt_scale, hop.attempt_ticks)
            herald += select(is_expired, max(elapsed + cutoff, 1), 0)
            attempts = select(is_expired, attempts, 0) + load_short(registers, _ATTEMPTS + lane)
            store(registers, HERALD + lane, herald)
            store(registers, _ATTEMPTS + lane, attempts)
            is_counted = get_short_lane_indices(np.int32) < shot_count - lane
            expired_counts = select(is_expired & is_counted, expired_counts + 1, expired_counts)
            pending |= (pack_mask(cutoff < need - herald) != 0) << block
    return int(sum_lanes(expired_counts))


@leaf_kernel
def age_pairs(registers: Array, hop: Row, parameters: Row, site_masks: Array) -> None:
    """Draw each pair's error at its age. Both of its halves decay."""
    keep_loops_rolled()
    depolarization = hop.depolarization
    relaxation_rate = parameters.relaxation_rates[1] * np.float32(2)
    dephasing_rate = parameters.dephasing_rates[1] * np.float32(2)
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        age = max(load(registers, NEED + lane) - load(registers, HERALD + lane), 0)
        store(registers, _AGE + lane, age)
        x, z = compute_error_probabilities(
            convert(age, np.float32), relaxation_rate, dephasing_rate, depolarization
        )
        store(registers, _X_PROBABILITY + lane, reinterpret(x, np.int32))
        store(registers, _Z_PROBABILITY + lane, reinterpret(z, np.int32))
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        x = reinterpret(load(registers, _X_PROBABILITY + lane), np.float32)
        z = reinterpret(load(registers, _Z_PROBABILITY + lane), np.float32)
        write_error_masks(site_masks, lane, to_uniform(load(registers, _ERROR_BITS + lane)), (x, z))


@inline_kernel
def sum_attempts(registers: Array, shot_count: int) -> float:
    """Return the attempts of the first `shot_count` lanes."""
    total = broadcast(np.float32(0))
    for lane in range(0, LANE_COUNT, VECTOR_LANES):
        is_counted = get_lane_indices(np.int32) < shot_count - lane
        total += convert(select(is_counted, load(registers, _ATTEMPTS + lane), 0), np.float32)
    return float(sum_lanes(total))


@leaf_kernel
def sum_ageing(registers: Array, shot_count: int) -> tuple[float, float, float, int, float]:
    """Reduce the results of `age_pairs` over the first `shot_count` lanes.

    Returns:
        The age, the probabilities of X and of Z, the highest age and the highest infidelity.
    """
    keep_loops_rolled()
    age = x = z = max_infidelity = broadcast_short(np.float32(0))
    max_age = broadcast_short(np.int32(0))
    for lane in range(0, shot_count, SHORT_LANES):
        is_counted = get_short_lane_indices(np.int32) < shot_count - lane
        lane_age = select(is_counted, load_short(registers, _AGE + lane), 0)
        lane_x = reinterpret(load_short(registers, _X_PROBABILITY + lane), np.float32)
        lane_z = reinterpret(load_short(registers, _Z_PROBABILITY + lane), np.float32)
        lane_x, lane_z = select(is_counted, lane_x, 0), select(is_counted, lane_z, 0)
        age, x, z = age + convert(lane_age, np.float32), x + lane_x, z + lane_z
        max_age, max_infidelity = max(max_age, lane_age), max(max_infidelity, 2 * lane_x + lane_z)
    return sum_lanes(age), sum_lanes(x), sum_lanes(z), max_lanes(max_age), max_lanes(max_infidelity)
