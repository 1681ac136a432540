"""Kernels that run a QPU program on one tile. See `frame_format` for the instructions."""

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.engine import frame_format as opcodes
from qpunet.engine.frame_format import OUTCOME_COUNT, THRESHOLD_SCALE
from qpunet.engine.simd import (
    SHORT_LANES,
    convert,
    count_trailing_zeros,
    get_lane_indices,
    get_short_lane_indices,
    load,
    load_short,
    pack_mask,
    prefetch,
    store,
)
from qpunet.engine.streams import (
    FRAME_STREAMS,
    NOISE_STREAMS,
    TILE_BITS,
    TILE_SHOTS,
    TILE_WORDS,
    derive_key,
    draw_vector,
    to_exponential,
)
from qpunet.jit import inline_kernel, kernel, leaf_kernel

_PREFETCH_DISTANCE = 12
_SITE_BLOCK = 64


@inline_kernel
def _draw_hits(key: int, first_index: int, scale: float, hits: Array, address: int) -> None:
    """Store a vector of gaps between occurrences at `address`, followed by their outcome bits."""
    bits = draw_vector(key, first_index, get_short_lane_indices(np.uint64))
    store(hits, address, convert(min(to_exponential(bits >> 32) * scale, TILE_SHOTS), np.int32) + 1)
    store(hits, address + SHORT_LANES, convert(bits, np.int32) & (THRESHOLD_SCALE - 1))


@kernel
def sample_local_noise(
    sites: Array,
    scales: Array,
    thresholds: Array,
    batch_key: int,
    tile: int,
    offsets: Array,
    events: Array,
) -> int:
    """Sample every site by skipping geometrically from one occurrence to the next.

    Site s gets `events[offsets[s]:offsets[s + 1]]`, each `outcome << TILE_BITS | shot in tile`.
    Returns the number of events, or -1 if `events` may be too short.
    """
    hits = np.empty(_SITE_BLOCK * 2 * SHORT_LANES, np.int32)
    keys = np.empty(_SITE_BLOCK, np.uint64)
    count, first_index = 0, tile * 2 * TILE_SHOTS
    for block_start in range(0, len(sites), _SITE_BLOCK):
        block = sites[block_start : block_start + _SITE_BLOCK]
        # Drawing for a block first keeps the unpredictable branches below from stalling the draws.
        for index, site in enumerate(block):
            keys[index] = derive_key(batch_key, NOISE_STREAMS + site.stream)
            address = index * 2 * SHORT_LANES
            _draw_hits(keys[index], first_index, scales[site.channel], hits, address)
        for index, site in enumerate(block):
            if count + TILE_SHOTS > len(events):
                return -1
            offsets[block_start + index] = count
            limits, address = (
                load_short(thresholds, site.channel * OUTCOME_COUNT),
                index * 2 * SHORT_LANES,
            )
            shot, lane, draw_index = hits[address] - 1, 0, first_index
            while shot < TILE_SHOTS:
                choice = hits[address + SHORT_LANES + lane]
                events[count] = count_trailing_zeros(pack_mask(choice < limits)) << TILE_BITS | shot
                count += 1
                lane += 1
                if lane == SHORT_LANES:
                    lane, draw_index = 0, draw_index + SHORT_LANES
                    _draw_hits(keys[index], draw_index, scales[site.channel], hits, address)
                shot += hits[address + lane]
    offsets[len(sites)] = count
    return count


@inline_kernel
def _apply_events(rows: Array, instruction: Row, offsets: Array, events: Array) -> None:
    target, site = np.uint64(instruction.target * TILE_WORDS), np.uint64(instruction.argument)
    index, stop = np.uint64(offsets[site]), np.uint64(offsets[site + np.uint64(1)])
    while index < stop:
        event = np.uint64(events[index])
        flip = np.uint64(instruction.table) >> (event >> np.uint64(TILE_BITS)) & np.uint64(1)
        word = event >> np.uint64(6) & np.uint64(TILE_WORDS - 1)
        rows[target + word] ^= flip << (event & np.uint64(63))
        index += np.uint64(1)


@inline_kernel
def _apply_masks(rows: Array, instruction: Row, masks: Array) -> None:
    target, row = instruction.target * TILE_WORDS, 2 * instruction.argument + instruction.table
    store(rows, target, load(rows, target) ^ load(masks, row * TILE_WORDS))


@inline_kernel
def _prefetch_row(array: Array, start: int) -> None:
    for word in range(0, TILE_WORDS, 8):
        prefetch(array, start + word)


@leaf_kernel
def execute_instructions(
    instructions: Array,
    batch_key: int,
    tile: int,
    rows: Array,
    ports: Array,
    local_offsets: Array,
    local_events: Array,
    link_masks: Array,
    link_offsets: Array,
    link_events: Array,
) -> None:
    """Run `instructions` on one tile.

    Args:
        rows: uint64, the tile's workspace of `TILE_WORDS` words a row, flat.
        ports: uint64, shape (row_count, batch words): the inbox, the outbox and the records.
        link_masks: uint64, shape (packed sites, X then Z, TILE_WORDS).
    """
    for index, instruction in enumerate(instructions):
        upcoming = instructions[min(index + _PREFETCH_DISTANCE, len(instructions) - 1)]
        if upcoming.opcode >= opcodes.RECEIVE:
            _prefetch_row(ports, upcoming.argument * ports.shape[1] + tile * TILE_WORDS)
        opcode, argument = instruction.opcode, instruction.argument
        target, source = instruction.target * TILE_WORDS, instruction.source * TILE_WORDS
        if opcode == opcodes.XOR:
            store(rows, target, load(rows, source) ^ load(rows, argument * TILE_WORDS))
        elif opcode <= opcodes.PACKED_NOISE:
            if target != source:
                store(rows, target, load(rows, source))
            if opcode == opcodes.LOCAL_NOISE:
                _apply_events(rows, instruction, local_offsets, local_events)
            elif opcode == opcodes.SPARSE_NOISE:
                _apply_events(rows, instruction, link_offsets, link_events)
            else:
                _apply_masks(rows, instruction, link_masks)
        elif opcode == opcodes.ZERO:
            store(rows, target, 0)
        elif opcode == opcodes.RANDOM:
            key = derive_key(batch_key, FRAME_STREAMS + argument)
            store(rows, target, draw_vector(key, tile * TILE_WORDS, get_lane_indices(np.uint64)))
        elif opcode == opcodes.RECEIVE:
            store(rows, target, load(ports, argument * ports.shape[1] + tile * TILE_WORDS))
        else:
            store(ports, argument * ports.shape[1] + tile * TILE_WORDS, load(rows, source))
