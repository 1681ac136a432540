"""Kernels on packed rows: bit s of the uint64 `rows[r, w]` is value r of shot 64 w + s.

Syndromes are their transpose: bit n of the uint64 `syndromes[shot, w]` is node 64 w + n. Viewed as
bytes, that is Stim's b8 layout with padding. Unsigned indices spare Numba a test for negative ones.
"""

import numpy as np

from qpunet.arrays import Array
from qpunet.decoding.set_table import SetTable
from qpunet.engine.simd import VECTOR_LANES, broadcast, count_trailing_zeros, load, store
from qpunet.jit import inline_kernel, leaf_kernel

_ONE = np.uint64(1)
_DEFECTS_PER_STEP = 8


def create_shot_mask(shot_count: int) -> Array:
    """Return the packed row in which the first `shot_count` shots are set."""
    mask = np.full(-(-shot_count // 64), ~np.uint64(0))
    mask[-1:] >>= np.uint64(-shot_count % 64)
    return mask


def unpack_mask(mask: Array, shot_count: int) -> Array:
    """Return the first `shot_count` shots of a packed row, as bool."""
    return np.unpackbits(mask.view(np.uint8), count=shot_count, bitorder="little").view(np.bool_)


def _check_width(records: Array, word_count: int) -> None:
    if word_count > records.shape[1] or not records.flags.c_contiguous:
        raise ValueError(
            f"records has shape {records.shape} and strides {records.strides}, "
            f"expected C order and at least {word_count} words a row"
        )


def evaluate_parities(
    records: Array, parities: SetTable, first_word: int, word_count: int
) -> Array:
    """Return one packed row for each set of record rows, over `word_count` words."""
    _check_width(records, first_word + word_count)
    rows = np.empty((parities.set_count, word_count), np.uint64)
    _xor_rows(records, parities.offsets, parities.elements, first_word, rows)
    return rows


@leaf_kernel
def _xor_rows(records: Array, offsets: Array, members: Array, first_word: int, rows: Array) -> None:
    stride, word_count = records.shape[1], rows.shape[1]
    vector_end = word_count - word_count % VECTOR_LANES
    for index in range(len(rows) if vector_end else 0):
        for word in range(0, vector_end, VECTOR_LANES):
            vector = broadcast(np.uint64(0))
            for member in range(offsets[index], offsets[index + 1]):
                vector ^= load(records, members[member] * stride + first_word + word)
            store(rows, index * word_count + word, vector)
    for word in range(vector_end, word_count):
        column, position = np.uint64(first_word + word), np.uint64(offsets[0])
        for index in range(len(rows)):
            bits = np.uint64(0)
            # Sets are too short to repay the unrolling that LLVM gives a counted loop.
            while position < np.uint64(offsets[index + 1]):
                bits ^= records[np.uint32(members[position]), column]
                position += _ONE
            rows[index, word] = bits


def count_rows(rows: Array, mask: Array) -> Array:
    """Return the number of shots of `mask` that are set in each row."""
    counts = np.empty(len(rows), np.int64)
    _count_rows(rows, mask, counts)
    return counts


@inline_kernel
def _count_set_bits(word: np.uint64) -> np.int64:
    """LLVM replaces this idiom with the processor's population count."""
    word -= word >> _ONE & np.uint64(0x5555555555555555)
    pairs = np.uint64(0x3333333333333333)
    word = (word & pairs) + (word >> np.uint64(2) & pairs)
    word = word + (word >> np.uint64(4)) & np.uint64(0x0F0F0F0F0F0F0F0F)
    return np.int64(word * np.uint64(0x0101010101010101) >> np.uint64(56))


@leaf_kernel
def _count_rows(rows: Array, mask: Array, counts: Array) -> None:
    for index in range(len(rows)):
        count = np.int64(0)
        for word in range(len(mask)):
            count += _count_set_bits(rows[index, word] & mask[word])
        counts[index] = count


def sum_by_group(counts: Array, groups: Array, group_count: int) -> Array:
    """Return the sum of `counts` for each of the int32 `groups`, faster than `np.bincount`."""
    totals = np.zeros(group_count, np.int64)
    _add_by_group(counts, groups, totals)
    return totals


@leaf_kernel
def _add_by_group(counts: Array, groups: Array, totals: Array) -> None:
    for index in range(len(counts)):
        totals[np.uint32(groups[index])] += counts[index]


def count_any(rows: Array, mask: Array) -> int:
    """Return the number of shots of `mask` that are set in at least one row."""
    return int(np.bitwise_count(np.bitwise_or.reduce(rows) & mask).sum())


def scan_parities(
    records: Array, parities: SetTable, first_word: int, mask: Array, transposed_count: int
) -> tuple[Array, Array]:
    """Evaluate `parities` over the words of `mask`, 64 rows at a time, without keeping the rows.

    Returns:
        The number of shots of `mask` in which each parity is odd, and the first `transposed_count`
        parities as syndromes, 64 for each word of `mask`.
    """
    _check_width(records, first_word + len(mask))
    counts = np.empty(parities.set_count, np.int64)
    syndromes = np.empty((64 * len(mask), -(-transposed_count // 64)), np.uint64)
    scratch = np.empty((64, len(mask)), np.uint64), np.empty(64, np.uint64)
    _scan_parities(
        records, parities, first_word, mask, transposed_count, scratch, counts, syndromes
    )
    return counts, syndromes


@leaf_kernel
def _scan_parities(
    records: Array,
    parities: SetTable,
    first_word: int,
    mask: Array,
    transposed_count: int,
    scratch: tuple[Array, Array],
    counts: Array,
    syndromes: Array,
) -> None:
    tile, block = scratch
    for first in range(0, len(counts), 64):
        rows = tile[: len(counts) - first]
        _xor_rows(records, parities.offsets[first:], parities.elements, first_word, rows)
        _count_rows(rows, mask, counts[first:])
        if first < transposed_count:
            _transpose_rows(rows[: transposed_count - first], block, syndromes, first // 64)


@inline_kernel
def _swap_quadrants(block: Array, width: int) -> None:
    """Swap the off-diagonal quadrants of each square of side `2 * width` in a 64 x 64 bit block."""
    shift = np.uint64(width)
    low_columns = ~np.uint64(0) // ((_ONE << shift) + _ONE)
    for first_row in range(0, 64, 2 * width):
        for row in range(first_row, first_row + width):
            difference = (block[row] >> shift ^ block[row + width]) & low_columns
            block[row] ^= difference << shift
            block[row + width] ^= difference


@leaf_kernel
def _transpose_rows(rows: Array, block: Array, syndromes: Array, column: int) -> None:
    """Write up to 64 `rows` to one `column` of `syndromes`."""
    for word in range(rows.shape[1]):
        for row in range(64):
            block[row] = 0
        for row in range(len(rows)):
            block[row] = rows[row, word]
        # Constant widths let LLVM unroll and vectorize each stage.
        _swap_quadrants(block, 32)
        _swap_quadrants(block, 16)
        _swap_quadrants(block, 8)
        _swap_quadrants(block, 4)
        _swap_quadrants(block, 2)
        _swap_quadrants(block, 1)
        for shot in range(64):
            syndromes[64 * word + shot, column] = block[shot]


def convert_to_words(packed: Array, bit_count: int) -> Array:
    """Return b8 shots, padded with zeros to the uint64 words that hold `bit_count` bits."""
    words = np.zeros((len(packed), -(-bit_count // 64)), np.uint64)
    words.view(np.uint8)[:, : packed.shape[1]] = packed
    return words


def convert_to_bytes(syndromes: Array, bit_count: int) -> Array:
    """Return `syndromes` in Stim's b8 layout: uint8, shape (shot_count, ceil(bit_count / 8))."""
    return np.ascontiguousarray(syndromes.view(np.uint8)[:, : -(-bit_count // 8)])


def list_defects(syndromes: Array) -> tuple[Array, Array]:
    """Return `shot_count + 1` offsets (int64), and each shot's set nodes (int32, ascending)."""
    offsets = np.zeros(len(syndromes) + 1, np.int64)
    counts = count_rows(syndromes, np.full(syndromes.shape[1], ~np.uint64(0)))
    np.cumsum(counts, out=offsets[1:])
    defects = np.empty(offsets[-1] + _DEFECTS_PER_STEP, np.int32)
    _list_defects(syndromes, defects)
    return offsets, defects[: offsets[-1]]


@leaf_kernel
def _list_defects(syndromes: Array, defects: Array) -> None:
    """Write whole steps, which keeps branches predictable. The next word overwrites the surplus."""
    end = np.uint64(0)
    for shot in range(len(syndromes)):
        for word in range(syndromes.shape[1]):
            bits, index = syndromes[shot, word], end
            end += np.uint64(_count_set_bits(bits))
            while True:
                for _ in range(_DEFECTS_PER_STEP):
                    defects[index] = 64 * word + count_trailing_zeros(bits)
                    bits &= bits - _ONE
                    index += _ONE
                if index >= end:
                    break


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
