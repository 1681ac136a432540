"""Row-serial min-sum with memory, after Relay-BP (Müller et al., arXiv:2506.01779).

A leg is a run of iterations under one set of memory strengths. It starts from the marginals that
the previous leg left.
"""

import numpy as np

from qpunet.simulation.decoding.ensemble.state import (
    LANES,
    MAX_MEMORY,
    SCALE_BITS,
    STRENGTH_BITS,
    Lanes,
    Sector,
)
from qpunet.simulation.kernels.jit import inline_kernel, int64_kernel, leaf_kernel
from qpunet.simulation.kernels.simd import (
    Vector,
    broadcast_short,
    convert,
    count_trailing_zeros,
    get_short_lane_indices,
    load_short,
    pack_mask,
    select,
    store,
)
from qpunet.support.arrays import Array

_SEED_MULTIPLIER = 0x4F1B


@int64_kernel
def load_shots(
    sector: Sector, lanes: Lanes, syndromes: Array, solutions: Array, start: int, end: int
) -> None:
    """Start a run in each lane, on the shots from `start` to `end` and then on the first."""
    weights = lanes.weights
    for column in range(len(sector.weights)):
        store(weights, column * LANES, broadcast_short(sector.weights[column]))
    offsets, columns = sector.implications
    for lane, shot in enumerate(range(start, end)):
        for row, node in enumerate(sector.nodes):
            word = np.int64(syndromes[shot, np.uint32(node >> 6)])
            lanes.signs[row * LANES + lane] = -(word >> (node & 63) & 1)
        for index in range(solutions.shape[1]):
            bits = solutions[shot, index]
            while bits:
                source = 64 * index + count_trailing_zeros(bits)
                bits &= bits - np.uint64(1)
                for entry in range(offsets[source], offsets[source + 1]):
                    offset = columns[entry] * LANES + lane
                    weights[offset] = min(weights[offset], sector.implied_weights[entry])
    is_spare = get_short_lane_indices(np.int16) >= end - start
    for values in (lanes.signs, weights):
        for offset in range(0, len(values), LANES):
            first = broadcast_short(values[offset])
            store(values, offset, select(is_spare, first, load_short(values, offset)))
    for offset in range(0, len(weights), LANES):
        store(lanes.marginals, offset, load_short(weights, offset))


@int64_kernel
def run_iteration(sector: Sector, lanes: Lanes, leg: int, iteration: int) -> np.int64:
    """Return the mask of the lanes whose faults now explain their syndrome."""
    _update_priors(sector, lanes, leg, iteration == 0)
    _update_rows(sector, lanes)
    return np.int64(_find_violations(sector, lanes))


@inline_kernel
def _multiply_high(left: Vector, right: Vector) -> Vector:
    return convert(convert(left, np.int32) * convert(right, np.int32) >> 16, np.int16)


@leaf_kernel
def _update_priors(sector: Sector, lanes: Lanes, leg: int, is_start: bool) -> None:
    """Mix each marginal into its prior. Leg 0 has one strength; a leg's start clears messages."""
    seeds = (get_short_lane_indices(np.int16) + leg * LANES) * _SEED_MULTIPLIER
    seeds = (seeds ^ seeds >> 7) * 2 + 1
    mean = sector.mean_strength if leg else sector.first_strength
    spread = broadcast_short(np.int16(sector.strength_range if leg else 0))
    kept = broadcast_short(np.int16(0 if is_start else -1))
    for column in range(len(sector.weights)):
        offset = column * LANES
        weight, marginal = load_short(lanes.weights, offset), load_short(lanes.marginals, offset)
        strength = _multiply_high(seeds * sector.column_hashes[column], spread) + mean
        memory = max(min(marginal - weight, MAX_MEMORY), -MAX_MEMORY)
        prior = _multiply_high(memory * (1 << 16 - STRENGTH_BITS), strength) + weight
        store(lanes.marginals, offset, prior + (marginal - load_short(lanes.priors, offset) & kept))
        store(lanes.priors, offset, prior)
    if is_start:
        for offset in range(0, len(lanes.messages), LANES):
            store(lanes.messages, offset, kept)


@leaf_kernel
def _update_rows(sector: Sector, lanes: Lanes) -> None:
    """Apply the min-sum rule to each row in turn. It sees the results of those before it."""
    offsets, columns = sector.rows
    messages, marginals = lanes.messages, lanes.marginals
    scale = broadcast_short(np.int16(sector.message_scale))
    for row in range(len(offsets) - 1):
        sign = load_short(lanes.signs, row * LANES)
        smallest = second = broadcast_short(np.int16(MAX_MEMORY))
        for entry in range(offsets[row], offsets[row + 1]):
            marginal = load_short(marginals, columns[np.uint32(entry)] * LANES)
            incoming = marginal - load_short(messages, entry * LANES)
            store(messages, entry * LANES, incoming)
            magnitude = max(incoming, 0 - incoming)
            second = min(second, max(smallest, magnitude))
            smallest = min(smallest, magnitude)
            sign ^= incoming
        scaled_smallest = _multiply_high(smallest * (1 << 16 - SCALE_BITS), scale)
        scaled_second = _multiply_high(second * (1 << 16 - SCALE_BITS), scale)
        for entry in range(offsets[row], offsets[row + 1]):
            incoming = load_short(messages, entry * LANES)
            is_smallest = max(incoming, 0 - incoming) == smallest
            column = columns[np.uint32(entry)]
            limit = broadcast_short(sector.max_messages[np.uint32(column)])
            magnitude = min(select(is_smallest, scaled_second, scaled_smallest), limit)
            message = select(sign ^ incoming < 0, 0 - magnitude, magnitude)
            store(messages, entry * LANES, message)
            store(marginals, column * LANES, incoming + message)


@leaf_kernel
def _find_violations(sector: Sector, lanes: Lanes) -> np.uint64:
    """Set `violations` and `active_columns`, and return the mask of lanes without a violation."""
    offsets, rows = sector.columns
    violations = lanes.violations
    for offset in range(0, len(violations), LANES):
        store(violations, offset, load_short(lanes.signs, offset))
    active_count = 0
    for column in range(len(sector.weights)):
        marginal = load_short(lanes.marginals, column * LANES)
        if pack_mask(marginal < 0):
            lanes.active_columns[active_count] = column
            active_count += 1
            for entry in range(offsets[column], offsets[column + 1]):
                offset = rows[entry] * LANES
                store(violations, offset, load_short(violations, offset) ^ marginal >> 15)
    lanes.active_columns[active_count] = -1
    is_violated = broadcast_short(np.int16(0))
    for offset in range(0, len(violations), LANES):
        is_violated |= load_short(violations, offset)
    return np.uint64(pack_mask(is_violated == 0))
