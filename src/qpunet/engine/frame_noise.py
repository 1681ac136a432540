"""Kernels that list the noise events of one QPU in one batch.

In tile t, site s has the events `events[t, offsets[t, s]:offsets[t, s + 1]]`. Each is a uint16,
`outcome << TILE_BITS | shot in tile`. At least `SHORT_LANES` unused elements follow a tile's last.
"""

from typing import Any

import numpy as np

from qpunet.arrays import Array
from qpunet.engine.frame_format import MAX_BLOCK_SITES, OUTCOME_COUNT, THRESHOLD_SCALE
from qpunet.engine.frame_kernels import copy_row
from qpunet.engine.streams import (
    NOISE_STREAMS,
    TILE_BITS,
    TILE_SHOTS,
    TILE_WORDS,
    derive_key,
    draw_vector,
    to_exponential,
)
from qpunet.kernels.jit import inline_kernel, kernel, leaf_kernel
from qpunet.kernels.simd import (
    SHORT_LANES,
    broadcast_short,
    convert,
    get_short_lane_indices,
    select,
    store,
    sum_lanes,
)

_MAX_BLOCK_TRIALS = MAX_BLOCK_SITES * TILE_SHOTS
_MAX_BLOCK_DRAWS = _MAX_BLOCK_TRIALS + SHORT_LANES


@kernel
def read_link_tiles(
    buffer: Array,
    site_counts: tuple[int, int],
    tile: int,
    ports: Array,
    offsets: Array,
    events: Array,
) -> int:
    """Copy the tiles in a buffer of `engine.links`, which start at `tile`.

    Packed sites go to the first rows of `ports`, and sparse sites become the first sites.

    Returns:
        The tile after the last one, or -1 if the rows of `events` are too short.
    """
    (packed_count, sparse_count), words, position = site_counts, buffer.view(np.uint64), 0
    while position < len(words):
        masks = words[position:]
        link_offsets = masks[2 * packed_count * TILE_WORDS :].view(np.int32)
        position += 2 * packed_count * TILE_WORDS + sparse_count // 2 + 1
        link_events = words[position:].view(np.uint16)
        if (
            tile == len(offsets)
            or position > len(words)
            or link_offsets[sparse_count] > len(link_events)
        ):
            raise ValueError("the size of link_events does not match the program and shot_count")
        event_count = link_offsets[sparse_count]
        if event_count + SHORT_LANES > events.shape[1]:
            return -1
        for row in range(2 * packed_count):
            copy_row(ports, row * ports.shape[1] + tile * TILE_WORDS, masks, row * TILE_WORDS)
        for site in range(sparse_count + 1):
            offsets[tile, site] = link_offsets[site]
        for index in range(event_count):
            events[tile, index] = link_events[index]
        position += (event_count + 3) // 4
        tile += 1
    return tile


@inline_kernel
def _draw_gaps(
    key: Any, tile: int, trial_count: int, channel: tuple[float, Array], draws: Array
) -> int:
    """Draw geometric gaps that pass `trial_count`, and their outcomes. Returns their number."""
    (scale, thresholds), count, total = channel, 0, 0
    while total <= trial_count:
        bits = draw_vector(key, tile * _MAX_BLOCK_DRAWS + count, get_short_lane_indices(np.uint64))
        gaps = convert(min(to_exponential(bits >> 32) * scale, _MAX_BLOCK_TRIALS), np.int32) + 1
        choices = convert(bits, np.int32) & (THRESHOLD_SCALE - 1)
        outcomes = broadcast_short(np.int32(0))
        for outcome in range(OUTCOME_COUNT - 1):
            outcomes = select(choices >= thresholds[outcome], outcomes + 1, outcomes)
        store(draws, count, gaps)
        store(draws, _MAX_BLOCK_DRAWS + count, outcomes * TILE_SHOTS)
        total += sum_lanes(gaps)
        count += SHORT_LANES
    return count


@leaf_kernel
def _sample_tile(
    noise: tuple[Array, Array, Array],
    batch_key: int,
    tile: int,
    output: tuple[Array, Array],
    draws: Array,
) -> bool:
    (blocks, scales, thresholds), (offsets, events) = noise, output
    first_site, count = 0, np.int64(offsets[0])
    for block in blocks:
        key = derive_key(batch_key, NOISE_STREAMS + block.stream)
        trial_count = block.site_count * TILE_SHOTS
        channel = (scales[block.channel], thresholds[block.channel])
        if count + _draw_gaps(key, tile, trial_count, channel, draws) + SHORT_LANES > len(events):
            return False
        stops = offsets[first_site + 1 : first_site + 1 + block.site_count]
        for site in range(len(stops)):
            stops[site] = 0
        trial, start = draws[0, 0] - 1, count
        while trial < trial_count:
            events[np.uint64(count)] = draws[1, np.uint64(count - start)] | trial & TILE_SHOTS - 1
            count += 1
            stops[np.uint64(trial >> TILE_BITS)] = count
            trial += draws[0, np.uint64(count - start)]
        for site in range(len(stops)):
            start = stops[site] = max(start, stops[site])
        first_site += block.site_count
    return True


@kernel
def sample_local_noise(
    noise: tuple[Array, Array, Array],
    batch_key: int,
    first_tile: int,
    first_site: int,
    offsets: Array,
    events: Array,
) -> bool:
    """Append the sites from `first_site` on. Returns False if the rows of `events` are too short.

    A block is one sequence of trials, site by site and shot by shot, in which the sampler skips
    from one occurrence to the next.

    Args:
        noise: the program's `blocks`, `scales` and `thresholds`.
        first_tile: the index in the batch of the first tile of `offsets`.
    """
    draws = np.empty((2, _MAX_BLOCK_DRAWS), np.int32)
    for tile in range(len(offsets)):
        output = (offsets[tile][first_site:], events[tile])
        if not _sample_tile(noise, batch_key, first_tile + tile, output, draws):
            return False
    return True
