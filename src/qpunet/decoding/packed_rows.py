"""Kernels on packed rows: bit s of the uint64 `rows[r, w]` is value r of shot 64 w + s."""

import numpy as np

from qpunet.arrays import Array
from qpunet.decoding.set_table import SetTable
from qpunet.engine.simd import count_trailing_zeros
from qpunet.jit import inline_kernel, leaf_kernel

_ONE = np.uint64(1)


def create_shot_mask(shot_count: int) -> Array:
    """Return the packed row in which the first `shot_count` shots are set."""
    mask = np.full(-(-shot_count // 64), ~np.uint64(0))
    mask[-1:] >>= np.uint64(-shot_count % 64)
    return mask


def evaluate_parities(
    records: Array, parities: SetTable, first_word: int, word_count: int
) -> Array:
    """Return one packed row for each set of record rows, over `word_count` words."""
    rows = np.empty((parities.set_count, word_count), np.uint64)
    _xor_rows(records, parities.offsets, parities.elements, first_word, rows)
    return rows


@leaf_kernel
def _xor_rows(records: Array, offsets: Array, members: Array, first_word: int, rows: Array) -> None:
    for index in range(len(rows)):
        row = rows[index]
        for word in range(len(row)):
            row[word] = 0
        for member in range(offsets[index], offsets[index + 1]):
            record = records[members[member], first_word:]
            for word in range(len(row)):
                row[word] ^= record[word]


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


def count_any(rows: Array, mask: Array) -> int:
    """Return the number of shots of `mask` that are set in at least one row."""
    return int(np.bitwise_count(np.bitwise_or.reduce(rows) & mask).sum())


def list_defects(rows: Array, node_rows: Array, mask: Array, capacity: int) -> tuple[Array, Array]:
    """Return, for each shot, the ascending indices into `node_rows` of the rows that are set.

    Shots outside `mask` get no defect. `capacity` is at least the number of defects.

    Returns:
        defect_offsets (int64, shape (64 * word_count + 1,)) and defects (int32).
    """
    defect_offsets = np.empty(64 * len(mask) + 1, np.int64)
    defects = np.empty(capacity, np.int32)
    # An odd multiple of a cache line keeps the 64 lists out of each other's cache sets.
    lists = np.empty((64, (len(node_rows) // 16 + 1 | 1) * 16), np.int32)
    _list_defects(rows, node_rows, mask, lists, np.zeros(64, np.int64), defect_offsets, defects)
    return defect_offsets, defects[: defect_offsets[-1]]


@leaf_kernel
def _list_defects(
    rows: Array,
    node_rows: Array,
    mask: Array,
    lists: Array,
    counts: Array,
    defect_offsets: Array,
    defects: Array,
) -> None:
    end = defect_offsets[0] = 0
    for word in range(len(mask)):
        for node in range(len(node_rows)):
            bits = rows[node_rows[node], word] & mask[word]
            while bits:
                shot = count_trailing_zeros(bits)
                bits &= bits - _ONE
                lists[shot, counts[shot]] = node
                counts[shot] += 1
        for shot in range(64):
            for index in range(counts[shot]):
                defects[end + index] = lists[shot, index]
            end += counts[shot]
            counts[shot] = 0
            defect_offsets[64 * word + shot + 1] = end


def pack_defects(defect_offsets: Array, defects: Array, node_count: int) -> Array:
    """Return defect lists in Stim's b8 layout: uint8, shape (shot_count, ceil(node_count / 8))."""
    packed = np.zeros((len(defect_offsets) - 1, -(-node_count // 8)), np.uint8)
    _pack_defects(defect_offsets, defects, packed)
    return packed


@leaf_kernel
def _pack_defects(defect_offsets: Array, defects: Array, packed: Array) -> None:
    for shot in range(len(packed)):
        for index in range(defect_offsets[shot], defect_offsets[shot + 1]):
            packed[shot, defects[index] >> 3] |= 1 << (defects[index] & 7)


def transpose_rows(rows: Array, shot_count: int) -> Array:
    """Return packed rows in Stim's b8 layout: uint8, shape (shot_count, ceil(row_count / 8))."""
    packed = np.zeros((64 * rows.shape[1], -(-len(rows) // 8)), np.uint8)
    _transpose_rows(rows, packed)
    return packed[:shot_count]


@leaf_kernel
def _transpose_rows(rows: Array, packed: Array) -> None:
    for word in range(rows.shape[1]):
        for index in range(len(rows)):
            bits = rows[index, word]
            while bits:
                packed[64 * word + count_trailing_zeros(bits), index >> 3] |= 1 << (index & 7)
                bits &= bits - _ONE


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
