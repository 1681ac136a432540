"""The kernel that runs a QPU program. See `frame_format` for the instructions."""

from typing import Any

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.engine import frame_format as opcodes
from qpunet.engine.frame_format import BLOCK_WORDS, DENSITY_BITS, FLIP_SET_SHIFT, OUTCOME_COUNT
from qpunet.engine.streams import (
    FRAME_STREAMS,
    TILE_BITS,
    TILE_SHOTS,
    TILE_WORDS,
    derive_key,
    draw_vector,
)
from qpunet.kernels.jit import inline_kernel, kernel, leaf_kernel
from qpunet.kernels.simd import (
    LINE_LANES,
    SHORT_LANES,
    Vector,
    broadcast_short,
    convert,
    count_trailing_zeros,
    get_short_lane_indices,
    load_line,
    load_short,
    prefetch,
    store,
)

_PREFETCH_DISTANCE = 12
_FLIP_CAPACITY = 512
_TILE_BLOCKS = TILE_WORDS // BLOCK_WORDS
_BERNOULLI_STREAMS = FRAME_STREAMS + (1 << 32)


@leaf_kernel
def _flip_bytes(row_bytes: Array, pending: Array, count: int) -> None:
    """Apply the first `count` of `pending`, each a flip's `effect` joined with an event."""
    for start in range(0, count, LINE_LANES):
        entry = load_line(pending, start)
        is_flipped = entry >> (entry >> TILE_BITS & OUTCOME_COUNT - 1 | FLIP_SET_SHIFT) & 1
        address = entry >> 32 | (entry & TILE_SHOTS - 1) >> 3
        store(pending, start, address << 8 | is_flipped << (entry & 7))
    for index in range(count):
        row_bytes[pending[index] >> np.uint64(8)] ^= pending[index]


@inline_kernel
def _apply_flips(
    flips: Array, offsets: Array, events: Array, row_bytes: Array, pending: Array
) -> None:
    """Collect the events of many flips in `pending`, and apply them together.

    A loop over one site's few events would end in a mispredicted branch. A whole vector is copied
    instead, and the next site overwrites the surplus.
    """
    count, stops = 0, offsets[1:]
    for index in range(len(flips)):
        effect, site = flips[index].effect, np.uint32(flips[index].site)
        start, stop = np.int64(offsets[site]), stops[site]
        store(pending, count, convert(load_line(events, start), np.uint64) & 0xFFFF | effect)
        while stop - start > LINE_LANES or count >= _FLIP_CAPACITY:
            step = min(stop - start, LINE_LANES)
            start, count = start + step, count + step
            if count >= _FLIP_CAPACITY:
                _flip_bytes(row_bytes, pending, count)
                count = 0
            store(pending, count, convert(load_line(events, start), np.uint64) & 0xFFFF | effect)
        count += stop - start
    _flip_bytes(row_bytes, pending, count)


@inline_kernel
def _rotate_left(value: Vector, bit_count: int) -> Vector:
    return value << bit_count | value >> 64 - bit_count


@inline_kernel
def _draw_bernoulli_row(rows: Array, target: int, key: Any, tile: int, density: int) -> None:
    """Combine one random word for each binary digit of `density`, from the lowest set one.

    OR maps a probability p to (1 + p) / 2, and AND to p / 2. The words come from xoroshiro128+,
    which needs no multiplication, seeded from the stream with `key`.
    """
    lanes = get_short_lane_indices(np.uint64)
    low = draw_vector(key, 2 * tile * SHORT_LANES, lanes)
    high = draw_vector(key, (2 * tile + 1) * SHORT_LANES, lanes)
    for word in range(0, TILE_WORDS, SHORT_LANES):
        result = broadcast_short(np.uint64(0))
        for digit in range(count_trailing_zeros(density), DENSITY_BITS):
            bits = low + high
            result = result & bits | (result | bits) & -(density >> digit & 1)
            high ^= low
            low, high = _rotate_left(low, 24) ^ high ^ high << 16, _rotate_left(high, 37)
        store(rows, target + word, result)


@inline_kernel
def _prefetch_row(array: Array, start: int) -> None:
    for word in range(0, TILE_WORDS, 8):
        prefetch(array, start + word)


@inline_kernel
def _prefetch_operands(
    instruction: Row, tile: int, rows: Array, ports: Array, records: Array
) -> None:
    if instruction.cold_rows & opcodes.COLD_TARGET:
        _prefetch_row(rows, instruction.target * TILE_WORDS)
    if instruction.cold_rows & opcodes.COLD_SOURCE:
        _prefetch_row(rows, instruction.source * TILE_WORDS)
    if instruction.cold_rows & opcodes.COLD_ARGUMENT:
        _prefetch_row(rows, instruction.argument * TILE_WORDS)
    if instruction.cold_rows & opcodes.COLD_PORT:
        _prefetch_row(ports, instruction.argument * ports.shape[1] + tile * TILE_WORDS)
    if instruction.cold_rows & opcodes.COLD_RECORD:
        for block in range(_TILE_BLOCKS):
            prefetch(records, (block * records.shape[1] + instruction.argument) * BLOCK_WORDS)


@inline_kernel
def copy_row(target: Array, target_start: int, source: Array, source_start: int) -> None:
    """Copy `TILE_WORDS` words between flat offsets of two uint64 arrays."""
    for word in range(0, TILE_WORDS, SHORT_LANES):
        store(target, target_start + word, load_short(source, source_start + word))


@leaf_kernel
def _execute_tile(
    program: tuple[Array, Array],
    batch_key: int,
    tiles: tuple[int, int],
    memory: tuple[Array, Array, Array, Array, Array],
    noise: tuple[Array, Array],
) -> None:
    """`tiles` has the tile's index in `ports`, and its index in the batch."""
    tile, batch_tile = tiles
    (instructions, flips), (rows, row_bytes, ports, records, pending) = program, memory
    lanes, (offsets, events) = get_short_lane_indices(np.uint64), noise
    for index, instruction in enumerate(instructions):
        upcoming = instructions[np.uint64(min(index + _PREFETCH_DISTANCE, len(instructions) - 1))]
        if upcoming.cold_rows:
            _prefetch_operands(upcoming, tile, rows, ports, records)
        opcode, argument = instruction.opcode, instruction.argument
        target, source = instruction.target * TILE_WORDS, instruction.source * TILE_WORDS
        if opcode == opcodes.XOR:
            for word in range(0, TILE_WORDS, SHORT_LANES):
                operand = load_short(rows, argument * TILE_WORDS + word)
                store(rows, target + word, load_short(rows, source + word) ^ operand)
        elif opcode == opcodes.NOISE:
            _apply_flips(flips[instruction.source : argument], offsets, events, row_bytes, pending)
        elif opcode == opcodes.COPY:
            copy_row(rows, target, rows, source)
        elif opcode == opcodes.ZERO:
            store(rows, target, 0)
        elif opcode <= opcodes.RANDOM_SUBSET:
            key = derive_key(batch_key, FRAME_STREAMS + argument)
            for word in range(0, TILE_WORDS, SHORT_LANES):
                bits = draw_vector(key, batch_tile * TILE_WORDS + word, lanes)
                if opcode == opcodes.RANDOM_SUBSET:
                    bits &= load_short(rows, source + word)
                store(rows, target + word, bits)
        elif opcode == opcodes.BERNOULLI:
            key = derive_key(batch_key, _BERNOULLI_STREAMS + argument)
            _draw_bernoulli_row(rows, target, key, batch_tile, instruction.density)
        elif opcode == opcodes.RECEIVE:
            copy_row(rows, target, ports, argument * ports.shape[1] + tile * TILE_WORDS)
        elif opcode == opcodes.SEND:
            copy_row(ports, argument * ports.shape[1] + tile * TILE_WORDS, rows, source)
        else:
            for block in range(_TILE_BLOCKS):
                line = load_line(rows, source + block * BLOCK_WORDS)
                store(records, (block * records.shape[1] + argument) * BLOCK_WORDS, line)


@kernel
def execute_instructions(
    instructions: Array,
    flips: Array,
    batch_key: int,
    first_tile: int,
    workspace: Array,
    ports: Array,
    records: Array,
    offsets: Array,
    events: Array,
) -> None:
    """Run `instructions` on consecutive tiles of a batch, from `first_tile` on.

    Args:
        workspace: uint64, shape (tile_count, row_count * TILE_WORDS).
        ports: uint64, shape (port_count, tile_count * TILE_WORDS).
        records: the blocks of whole tiles.
        offsets: with `events`, the noise as `frame_noise` describes it.
    """
    pending = np.empty(_FLIP_CAPACITY + 2 * LINE_LANES, np.uint64)
    for tile in range(len(workspace)):
        rows = workspace[tile]  # Iteration would lose the contiguous layout.
        memory = (rows, rows.view(np.uint8), ports, records[tile * _TILE_BLOCKS :], pending)
        noise = (offsets[tile], events[tile])
        _execute_tile((instructions, flips), batch_key, (tile, first_tile + tile), memory, noise)
