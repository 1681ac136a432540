"""The kernels that run the phases of a QPU program on the tiles of a batch.

They take a run as the address of its `RUN` row. A node calls them with cold caches, and then
Numba's type check of each array argument costs more than a short phase.
"""

import numpy as np

from qpunet.simulation.engine.frame_format import MAX_BLOCK_SITES
from qpunet.simulation.engine.frame_kernels import ROW_BYTES, RUN, execute_instructions
from qpunet.simulation.engine.frame_noise import draw_events
from qpunet.simulation.engine.streams import (
    FRAME_STREAMS,
    GENERATOR_WORDS,
    TILE_WORDS,
    derive_key,
    seed_generator,
    store_generator,
)
from qpunet.simulation.kernels.intrinsics import to_pointer
from qpunet.simulation.kernels.jit import inline_kernel, kernel, leaf_kernel
from qpunet.simulation.kernels.simd import LINE_LANES, SHORT_LANES
from qpunet.support.arrays import Array, Row


@inline_kernel
def _open_link_tile(run: Row, start: int, end: int, packed_count: int, block_count: int) -> int:
    """Point `run` at the tile of `engine.links` at address `start`, and return the next tile's.

    The result exceeds the address `end` if the tile does.
    """
    offsets = start + 2 * packed_count * ROW_BYTES
    events = offsets + 8 * (block_count + 1)
    if events > end:
        return events
    to_pointer(run.ports, np.int64)[0], event_offsets = start, to_pointer(offsets, np.int64)
    for block in range(block_count):
        to_pointer(run.cursors, np.int64)[block] = events + 4 * event_offsets[block]
    return events + 8 * int(-(-event_offsets[block_count] // 2))


@kernel
def run_local_phase(
    run_address: int,
    tables: tuple[Array, Array, Array, Array],
    sizes: tuple[int, int, int, int, int],
    batch: tuple[int, int, int, int],
    link_events: Array,
) -> int:
    """Run phase 0 on the tiles of the buffer `link_events`, and return the tile after the last.

    Args:
        tables: the program's `streams`, `blocks`, `scales` and `thresholds`.
        sizes: the instructions and rows of the phase, and the last three of `SIZES`.
        batch: its key, the run's first tile in the batch, the first tile of `link_events` in the
            run, and the run's number of tiles. Every generator is seeded from the tile's index in
            the batch, so any range of tiles can run alone.
    """
    instruction_count, row_count, packed_count, sparse_count, mean_event_count = sizes
    (batch_key, first_tile, tile, tile_count), streams, blocks = batch, tables[0], tables[1]
    run, link_block_count = to_pointer(run_address, RUN)[0], -(-sparse_count // MAX_BLOCK_SITES)
    generator_words, row_words = len(streams) * GENERATOR_WORDS, row_count * TILE_WORDS
    block_count = link_block_count + len(blocks)
    scratch = np.empty(block_count + LINE_LANES + generator_words + row_words, np.int64)
    run.cursors = scratch.ctypes.data
    run.generators = run.cursors + 8 * (block_count + LINE_LANES) & -8 * LINE_LANES
    events = np.empty(mean_event_count * 9 // 8 + 2 * SHORT_LANES * len(blocks), np.int32)
    position = int(np.int64(link_events.ctypes.data))
    end = position + len(link_events)
    while position < end:  # The loop keeps `scratch` and `events` alive for their addresses.
        position = _open_link_tile(run, position, end, packed_count, link_block_count)
        if position > end or tile == tile_count:
            raise ValueError("the size of link_events does not match the program and shot_count")
        batch_tile, cursors = first_tile + tile, scratch[link_block_count:]
        while not draw_events(tables[1:], batch_key, batch_tile, events, cursors):
            events = np.empty(2 * len(events), np.int32)
        for index, stream in enumerate(streams):
            generator = seed_generator(derive_key(batch_key, FRAME_STREAMS + stream), batch_tile)
            store_generator(to_pointer(run.generators, np.uint64), index, generator)
        execute_instructions(run, 0, instruction_count, tile, run.generators + 8 * generator_words)
        tile += 1
    return tile


@leaf_kernel
def run_correction_phases(
    run_address: int, start: int, stop: int, tile_count: int, rows: int, row_count: int
) -> None:
    """Run instructions on every tile. Each has `row_count` rows of the workspace at `rows`."""
    run = to_pointer(run_address, RUN)[0]
    for tile in range(tile_count):
        execute_instructions(run, start, stop, tile, rows + tile * row_count * ROW_BYTES)
