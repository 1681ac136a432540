"""Compares two replicas' rows by their checksums, so that a snapshot omits what its receiver has.

The receiver sends its *manifest*. A *delta* is a replica's file with the whole log, the rows that
the manifest lacks, and one row with a `Delta`. Its cost grows with the history only by the
manifest, which has 8 bytes a row.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from qpunet.control.ledger.row_checksums import CHECKSUM, ROWID, RowChecksums, RowItems

DELTA_TABLE = "delta"
_FILTER_SIZE = 1 << 22
_STORED_TYPE = np.dtype("<u8")

Checksums = NDArray[np.uint64]
"""One-dimensional and ascending."""


class Delta(msgspec.Struct, frozen=True):
    """The rows that the receiver must delete, and the `Metadata.row_checksum` that it then gets."""

    removed_checksums: bytes
    row_checksum: int


def list_checksums(rows: RowChecksums) -> Checksums:
    """Return the checksums of all `rows`."""
    checksums = np.concatenate([items[:, CHECKSUM].copy() for items in rows.iterate_items()])
    checksums.sort()
    return checksums


def encode_checksums(checksums: Checksums) -> bytes:
    """Return the form of `checksums` in a manifest or a `Delta`."""
    return checksums.astype(_STORED_TYPE, copy=False).tobytes()


def decode_checksums(data: bytes) -> Checksums:
    """Undo `encode_checksums`."""
    return np.frombuffer(data, _STORED_TYPE)


def _contains(checksums: Checksums, values: NDArray[np.uint64]) -> NDArray[np.bool_]:
    """Like `np.isin`, which would sort both arrays again."""
    if not len(checksums):
        return np.zeros(len(values), bool)
    is_equal: NDArray[np.bool_] = (
        checksums.take(checksums.searchsorted(values), mode="clip") == values
    )
    return is_equal


def subtract_checksums(checksums: Checksums, others: Checksums) -> Checksums:
    """Return those of `checksums` that are not in `others`."""
    return checksums[~_contains(others, checksums)]


def select_items(rows: RowChecksums, checksums: Checksums) -> RowItems:
    """Return the items of those `rows` that have one of `checksums`."""
    is_candidate = np.zeros(_FILTER_SIZE, bool)  # It spares most of the binary searches.
    is_candidate[checksums % _FILTER_SIZE] = True
    parts = (x[is_candidate[x[:, CHECKSUM] % _FILTER_SIZE]] for x in rows.iterate_items())
    items = np.concatenate(list(parts))
    items = items[np.argsort(items[:, CHECKSUM])]
    return items[_contains(checksums, items[:, CHECKSUM])]


def list_rowid_ranges(items: RowItems) -> list[list[int]]:
    """Return the first and the last rowid of each run of consecutive ones in `items`."""
    rowids = np.sort(items[:, ROWID]).astype(np.int64)
    is_first, is_last = np.diff(rowids, prepend=-2) != 1, np.diff(rowids, append=-2) != 1
    ranges: list[list[int]] = np.stack([rowids[is_first], rowids[is_last]], axis=1).tolist()
    return ranges
