"""Kernels that draw the noise events (`frame_format`) of one QPU in one tile, and apply them."""

from typing import Any

import numpy as np

from qpunet.simulation.engine.frame_format import (
    EVENT_SITE_SHIFT,
    FLIP_BIT_MASK,
    FLIP_ROW_SHIFT,
    MAX_BLOCK_SITES,
    OUTCOME_BITS,
    OUTCOME_COUNT,
    THRESHOLD_SCALE,
)
from qpunet.simulation.engine.streams import (
    NOISE_STREAMS,
    TILE_SHOTS,
    derive_key,
    draw_line,
    seed_generator,
    to_exponential,
)
from qpunet.simulation.kernels.hints import keep_loops_rolled
from qpunet.simulation.kernels.intrinsics import to_pointer
from qpunet.simulation.kernels.jit import inline_int64_kernel, inline_kernel, leaf_kernel
from qpunet.simulation.kernels.simd import (
    SHORT_LANES,
    accumulate_lanes,
    convert,
    get_lane,
    reinterpret,
    select,
    store,
)
from qpunet.support.arrays import Array

_MAX_BLOCK_TRIALS = MAX_BLOCK_SITES * TILE_SHOTS
_SELECTOR_MASK = FLIP_BIT_MASK | OUTCOME_COUNT - 1
_FLIPPED_BITS = np.array(
    [outcome.bit_count() % 2 << bit for bit in range(8) for outcome in range(OUTCOME_COUNT)],
    np.uint8,
)
"""By the low bits of `event & flip`: the bits to invert in the byte that holds the event's shot."""


@inline_int64_kernel
def _apply_flips(cursor: int, site_count: int, flips: int, width: int, rows: int) -> int:
    while True:
        event = np.int64(to_pointer(cursor, np.uint32)[0])
        if event >= site_count << EVENT_SITE_SHIFT:
            return cursor
        site_flips = to_pointer(flips + 4 * width * (event >> EVENT_SITE_SHIFT), np.uint32)
        column = to_pointer(rows + ((event >> OUTCOME_BITS & TILE_SHOTS - 1) >> 3), np.uint8)
        for index in range(width):
            flip = np.int64(site_flips[index])
            selector = np.uint64(event & _SELECTOR_MASK & flip)
            column[flip & -1 << FLIP_ROW_SHIFT] ^= _FLIPPED_BITS[selector]
        cursor += 4


@inline_int64_kernel
def apply_events(cursor: int, site_count: int, flips: int, width: int, rows: int) -> int:
    """Apply a block's events before site `site_count`, and return the address of the next one.

    `cursor`, `flips` and `rows` are the addresses of the first event, the block's `width` flips for
    each site, and the workspace. The usual widths have their own unrolled loops.
    """
    if width == 1:
        return _apply_flips(cursor, site_count, flips, 1, rows)
    if width == 2:
        return _apply_flips(cursor, site_count, flips, 2, rows)
    if width == 3:
        return _apply_flips(cursor, site_count, flips, 3, rows)
    if width == 4:
        return _apply_flips(cursor, site_count, flips, 4, rows)
    return _apply_flips(cursor, site_count, flips, width, rows)


@inline_kernel
def _draw_block(
    generator: Any, trial_count: int, channel: tuple[float, Array], events: Array, count: int
) -> int:
    """Append a block's events to the first `count`. Returns the new count, or -1 on overflow."""
    (scale, thresholds), last_trial, last_outcome = channel, -1, 0
    while last_outcome < OUTCOME_COUNT - 1 and thresholds[last_outcome] < THRESHOLD_SCALE:
        last_outcome += 1
    while last_trial < trial_count:
        if count + SHORT_LANES > len(events):
            return -1
        bits, generator = draw_line(generator)
        gaps = min(to_exponential(reinterpret(bits, np.int32)) * scale, _MAX_BLOCK_TRIALS)
        trials = accumulate_lanes(convert(gaps, np.int32) + 1) + last_trial
        last_trial = get_lane(trials, SHORT_LANES - 1)
        bits, generator = draw_line(generator)
        choices = reinterpret(bits, np.int32) & THRESHOLD_SCALE - 1
        drawn = (min(trials, _MAX_BLOCK_TRIALS) << OUTCOME_BITS) + last_outcome
        for outcome in range(last_outcome):
            drawn = select(choices < thresholds[outcome], drawn - 1, drawn)
        store(events, count, drawn)
        count += SHORT_LANES
    return count


@leaf_kernel
def draw_events(
    noise: tuple[Array, Array, Array], batch_key: int, tile: int, events: Array, cursors: Array
) -> bool:
    """Fill int32 `events`, and `cursors` with each block's address. False if `events` is too short.

    A block is one sequence of trials, site by site and shot by shot, in which the sampler skips
    from one occurrence to the next.

    Args:
        noise: the program's `blocks`, `scales` and `thresholds`.
    """
    keep_loops_rolled()
    (blocks, scales, thresholds), count = noise, 0
    for index, block in enumerate(blocks):
        cursors[index] = np.int64(events.ctypes.data) + 4 * count
        generator = seed_generator(derive_key(batch_key, NOISE_STREAMS + block.stream), tile)
        channel = (scales[block.channel], thresholds[block.channel])
        count = _draw_block(generator, block.site_count * TILE_SHOTS, channel, events, count)
        if count < 0:
            return False
    return True
