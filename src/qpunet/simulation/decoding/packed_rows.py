"""Kernels on packed rows: bit s of the uint64 `rows[r, w]` is value r of shot 64 w + s.

Records arrive in blocks (`engine.frame_format.BLOCK_WORDS`). Syndromes are transposed: bit n of the
uint64 `syndromes[shot, w]` is node 64 w + n. Viewed as bytes, that is Stim's b8 layout with
padding. Unsigned indices spare Numba a test for negative ones.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple, Self

import numpy as np

from qpunet.simulation.engine.frame_format import BLOCK_WORDS
from qpunet.simulation.kernels.bit_lists import list_word_bits
from qpunet.simulation.kernels.intrinsics import Pointer, get_pointers, to_pointer
from qpunet.simulation.kernels.jit import inline_kernel, leaf_kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.kernels.simd import (
    LINE_LANES,
    SHORT_LANES,
    Vector,
    allocate_aligned,
    broadcast_line,
    load_line,
    prefetch,
    store,
)
from qpunet.support.arrays import Array

_ONE = np.uint64(1)
_LINE_BYTES = 8 * BLOCK_WORDS
_PREFETCH_DISTANCE = 32
_TILE_ROWS = 64 * LINE_LANES
"""This many rows are transposed together, so that each shot gets a cache line at a time."""


class RecordBlocks(NamedTuple):
    """Consecutive blocks of records, which kernels read in the arrays that they arrived in.

    Attributes:
        layout: int64, by array: the address of its first block, and its bytes in a block.
        row_addresses: int64, by row of the stacked arrays: working memory for one block.
    """

    arrays: Sequence[Array]
    layout: Array
    row_addresses: Array
    block_count: int

    @classmethod
    def from_arrays(cls, arrays: Sequence[Array]) -> Self:
        """Stack the rows of C-contiguous `arrays`, which have equally many blocks."""
        layout = np.array([(array.ctypes.data, array[:1].nbytes) for array in arrays])
        row_addresses = np.empty(layout[:, 1].sum() // _LINE_BYTES, np.int64)
        return cls(arrays, layout, row_addresses, len(arrays[0]))

    @classmethod
    def from_rows(cls, records: Array, shot_count: int) -> Self:
        """Copy the first `shot_count` shots of the packed rows `records`."""
        return cls.from_arrays([convert_to_blocks(records, shot_count)])

    def select_blocks(self, first: int, max_count: int) -> Self:
        """Return at most `max_count` blocks from index `first`."""
        layout = self.layout.copy()
        layout[:, 0] += first * layout[:, 1]
        return self._replace(layout=layout, block_count=min(max_count, self.block_count - first))


def create_shot_mask(start: int, stop: int, word_count: int) -> Array:
    """Return the packed row in which the shots of the non-empty `range(start, stop)` are set."""
    mask = np.zeros(word_count, np.uint64)
    words = mask[start // 64 : -(-stop // 64)]
    words[:] = ~np.uint64(0)
    words[-1:] >>= np.uint64(-stop % 64)
    words[:1] &= ~np.uint64(0) << np.uint64(start % 64)
    return mask


def unpack_mask(mask: Array, shot_count: int) -> Array:
    """Return the first `shot_count` shots of a packed row, as bool."""
    return np.unpackbits(mask.view(np.uint8), count=shot_count, bitorder="little").view(np.bool_)


def convert_to_blocks(records: Array, shot_count: int) -> Array:
    """Return the first `shot_count` shots of the packed rows `records` as blocks."""
    word_count = -(-shot_count // 64)
    if word_count > records.shape[1]:
        raise ValueError(f"records has shape {records.shape}, expected {word_count} words a row")
    padded = np.pad(records[:, :word_count], [(0, 0), (0, -word_count % BLOCK_WORDS)])
    lines = padded.reshape(len(records), padded.shape[1] // BLOCK_WORDS, BLOCK_WORDS)
    return np.ascontiguousarray(lines.swapaxes(0, 1))


def evaluate_parities(blocks: RecordBlocks, parities: SetTable) -> Array:
    """Return one packed row for each set of record rows."""
    rows = np.empty((parities.set_count, blocks.block_count * BLOCK_WORDS), np.uint64)
    if len(rows):
        _evaluate_parities(blocks.layout, blocks.row_addresses, *parities, rows)
    return rows


@inline_kernel
def _locate_rows(layout: Array, block: int, row_addresses: Array) -> Pointer:
    """Fill `row_addresses` for `block`, and return it."""
    start = 0
    for index in range(len(layout)):
        address, size = layout[index, 0], layout[index, 1]
        for row in range(size // _LINE_BYTES):
            row_addresses[np.uint64(start + row)] = address + block * size + row * _LINE_BYTES
        start += size // _LINE_BYTES
    return get_pointers(row_addresses)


@inline_kernel
def _xor_members(row_addresses: Pointer, offsets: Array, members: Array, index: int) -> Vector:
    line, position = broadcast_line(np.uint64(0)), np.uint64(offsets[np.uint64(index)])
    # Sets are too short to repay the unrolling that LLVM gives a counted loop.
    while position < np.uint64(offsets[np.uint64(index + 1)]):
        upcoming = min(position + np.uint64(_PREFETCH_DISTANCE), np.uint64(len(members) - 1))
        prefetch(to_pointer(row_addresses[members[upcoming]], np.uint64), 0)
        line ^= load_line(to_pointer(row_addresses[members[position]], np.uint64), 0)
        position += _ONE
    return line


@leaf_kernel
def _evaluate_parities(
    layout: Array, row_addresses: Array, offsets: Array, members: Array, rows: Array
) -> None:
    for block in range(rows.shape[1] // BLOCK_WORDS):
        addresses = _locate_rows(layout, block, row_addresses)
        for index in range(len(rows)):
            line = _xor_members(addresses, offsets, members, index)
            store(rows, index * rows.shape[1] + block * BLOCK_WORDS, line)


def count_rows(rows: Array, mask: Array) -> Array:
    """Return the number of shots of `mask` that are set in each row."""
    counts = np.empty(len(rows), np.int64)
    _count_rows(rows, mask, counts)
    return counts


@inline_kernel
def _count_set_bits(word: Any) -> Any:
    """Take a uint64 or a vector of them. LLVM replaces this idiom with a population count."""
    word -= word >> _ONE & np.uint64(0x5555555555555555)
    pairs = np.uint64(0x3333333333333333)
    word = (word & pairs) + (word >> np.uint64(2) & pairs)
    word = word + (word >> np.uint64(4)) & np.uint64(0x0F0F0F0F0F0F0F0F)
    return word * np.uint64(0x0101010101010101) >> np.uint64(56)


@leaf_kernel
def _count_rows(rows: Array, mask: Array, counts: Array) -> None:
    for index in range(len(rows)):
        count = np.uint64(0)
        for word in range(len(mask)):
            count += _count_set_bits(rows[index, word] & mask[word])
        counts[index] = count


def count_any(rows: Array, mask: Array) -> int:
    """Return the number of shots of `mask` that are set in at least one row."""
    return int(np.bitwise_count(np.bitwise_or.reduce(rows) & mask).sum())


def scan_parities(
    blocks: RecordBlocks, parities: SetTable, shot_count: int, transposed_count: int, groups: Array
) -> tuple[Array, Array]:
    """Evaluate `parities` in the first `shot_count` shots, without keeping the rows.

    Args:
        groups: int32, the group of each parity.

    Returns:
        The number of odd parities by group and word of shots (uint64), and the first
        `transposed_count` parities as syndromes.
    """
    mask = create_shot_mask(0, shot_count, blocks.block_count * BLOCK_WORDS)
    counts = np.zeros((groups.max(initial=0) + 1, len(mask)), np.uint64)
    syndromes = np.empty((64 * len(mask), -(-transposed_count // 64)), np.uint64)
    tile = allocate_aligned(_TILE_ROWS * BLOCK_WORDS, np.uint64)
    sources = (blocks.layout, blocks.row_addresses, *parities)
    _scan_parities(sources, (groups, mask), transposed_count, tile, (counts, syndromes))
    return counts, syndromes[:shot_count]


def transpose_parities(blocks: RecordBlocks, parities: SetTable, shot_count: int) -> Array:
    """Return `parities` in the first `shot_count` shots as syndromes."""
    groups = np.zeros(parities.set_count, np.int32)
    return scan_parities(blocks, parities, shot_count, parities.set_count, groups)[1]


@leaf_kernel
def _scan_parities(
    sources: tuple[Array, Array, Array, Array],
    counted: tuple[Array, Array],
    transposed_count: int,
    tile: Array,
    output: tuple[Array, Array],
) -> None:
    (groups, mask), (counts, syndromes) = counted, output
    layout, row_addresses, offsets, members = sources
    for first_word in range(0, len(mask), BLOCK_WORDS):
        addresses = _locate_rows(layout, first_word // BLOCK_WORDS, row_addresses)
        for first in range(0, len(groups), 64):
            lines = tile[first % _TILE_ROWS * BLOCK_WORDS :]
            for index in range(first, min(first + 64, len(groups))):
                line = _xor_members(addresses, offsets, members, index)
                store(lines, (index - first) * BLOCK_WORDS, line)
                if (
                    index < transposed_count
                ):  # A tile has as many rows as `_write_columns` has shots.
                    shot, last_column = (
                        64 * first_word + index % _TILE_ROWS,
                        first // 64 | LINE_LANES - 1,
                    )
                    prefetch(syndromes, shot * syndromes.shape[1] + last_column)
                address = groups[np.uint64(index)] * len(mask) + first_word
                line_counts = _count_set_bits(line & load_line(mask, first_word))
                store(counts, address, load_line(counts, address) + line_counts)
            if first < transposed_count:
                for row in range(transposed_count - first, 64):
                    store(lines, row * BLOCK_WORDS, broadcast_line(np.uint64(0)))
                for stage in range(6):
                    _swap_quadrants(lines, 1 << stage)
                shots, column = syndromes[64 * first_word :], first // 64
                if first | _TILE_ROWS - 1 >= transposed_count:  # The last tile is not full.
                    _write_columns(lines, shots, column, 1)
                elif (column + 1) % LINE_LANES == 0:
                    _write_columns(tile, shots, column + 1 - LINE_LANES, LINE_LANES)


@inline_kernel
def _swap_quadrants(lines: Array, width: int) -> None:
    """Swap the off-diagonal quadrants of each square of side `2 * width`, in every lane."""
    low_columns = ~np.uint64(0) // ((_ONE << np.uint64(width)) + _ONE)
    for pair in range(32):
        first = (pair + (pair & -width)) * BLOCK_WORDS
        second = first + width * BLOCK_WORDS
        upper, lower = load_line(lines, first), load_line(lines, second)
        difference = (upper >> width ^ lower) & low_columns
        store(lines, first, upper ^ difference << width)
        store(lines, second, lower ^ difference)


@inline_kernel
def _write_columns(squares: Array, syndromes: Array, start: int, count: int) -> None:
    """Write `count` times 64 transposed rows of a block to its `syndromes`, from column `start`."""
    for word in range(BLOCK_WORDS):
        for shot in range(64):
            for column in range(count):
                index = (64 * column + shot) * BLOCK_WORDS + word
                syndromes[64 * word + shot, np.uint64(start + column)] = squares[index]


def convert_to_words(packed: Array, bit_count: int) -> Array:
    """Return b8 shots, padded with zeros to the uint64 words that hold `bit_count` bits."""
    words = np.zeros((len(packed), -(-bit_count // 64)), np.uint64)
    words.view(np.uint8)[:, : packed.shape[1]] = packed
    return words


def convert_to_bytes(syndromes: Array, bit_count: int) -> Array:
    """Return `syndromes` in Stim's b8 layout: uint8, shape (shot_count, ceil(bit_count / 8))."""
    return np.ascontiguousarray(syndromes.view(np.uint8)[:, : -(-bit_count // 8)])


def count_defects(syndromes: Array) -> Array:
    """Return the `shot_count + 1` offsets (int64) of the shots' lists of defects."""
    offsets = np.zeros(len(syndromes) + 1, np.int64)
    _count_defects(syndromes, offsets)
    return offsets


@leaf_kernel
def _count_defects(syndromes: Array, offsets: Array) -> None:
    count = np.uint64(0)
    for shot in range(len(syndromes)):
        for word in range(syndromes.shape[1]):
            count += _count_set_bits(syndromes[shot, word])
        offsets[shot + 1] = count


def list_defects(syndromes: Array) -> tuple[Array, Array]:
    """Return `count_defects`, and each shot's set nodes (int32, ascending)."""
    offsets = count_defects(syndromes)
    defects = np.empty(offsets[-1] + SHORT_LANES, np.int32)
    _list_defects(np.ascontiguousarray(syndromes), offsets, defects)
    return offsets, defects[: offsets[-1]]


@leaf_kernel
def _list_defects(syndromes: Array, offsets: Array, defects: Array) -> None:
    words, word_count = get_pointers(syndromes), syndromes.shape[1]
    for shot in range(len(syndromes)):
        list_word_bits(words, shot * word_count, word_count, get_pointers(defects[offsets[shot] :]))


@leaf_kernel
def apply_flips(rows: Array, flips: Array) -> None:
    """Invert row r of each shot that has bit r set in `flips` (uint64, one row per shot)."""
    for index in range(len(rows)):
        column, shift = index >> 6, np.uint64(index & 63)
        for word in range(rows.shape[1]):
            bits = np.uint64(0)
            for shot in range(min(64, len(flips) - 64 * word)):
                bits |= (flips[64 * word + shot, column] >> shift & _ONE) << np.uint64(shot)
            rows[index, word] ^= bits
