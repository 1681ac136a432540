"""The checksum of every stored row, in memory.

SQLite's indices have no checksums, so a damaged one hides a row or returns an old one without an
error. A lookup's result, even an absent row, is therefore compared with this copy.
"""

import struct
from collections import Counter
from collections.abc import Iterable

import numpy as np
import xxhash
from numpy.typing import NDArray

_BUCKET_COUNT = 1 << 16
_ITEM = struct.Struct("=3Q")
_FIELD_BYTES = 8

KEY_HASH, CHECKSUM, ROWID = range(3)
RowItems = NDArray[np.uint64]
"""Has the shape (row count, 3), with the columns `KEY_HASH`, `CHECKSUM` and `ROWID`."""


def _hash_key(table_name: str, key: str) -> int:
    return xxhash.xxh3_64_intdigest(f"{table_name}/{key}".encode())


def compute_checksum(table_name: str, key: str, value: bytes) -> int:
    """Return a hash of the row, in 63 bits to fit SQLite's signed integers."""
    return xxhash.xxh3_64_intdigest(value, _hash_key(table_name, key)) >> 1


def decode_items(data: bytes) -> RowItems:
    """Return a view of the items in `data`."""
    return np.frombuffer(data, np.uint64).reshape(-1, 3)


def combine_checksums(items: RowItems) -> int:
    """Return the XOR of the checksums of `items`."""
    return int(np.bitwise_xor.reduce(items[:, CHECKSUM]))


class RowChecksums:
    """Takes 24 bytes a row. One thread may read while another one changes other rows.

    Attributes:
        row_counts: by table name.
        sweep_bytes: by sweep ID, the size of the rows whose keys start with it and `/`.
    """

    def __init__(self) -> None:
        self.row_counts, self.sweep_bytes = Counter[str](), Counter[str]()
        self._buckets = [b""] * _BUCKET_COUNT
        """Each is a sequence of items."""

    def copy_items(self) -> "RowChecksums":
        """Return a copy without the attributes. It takes under a millisecond."""
        duplicate = RowChecksums()
        duplicate._buckets = list(self._buckets)
        return duplicate

    def add_items(self, items: RowItems) -> None:
        """Add rows that are not present."""
        indices = (items[:, KEY_HASH] % _BUCKET_COUNT).astype(np.uint16)
        data, start = items[np.argsort(indices, kind="stable")].tobytes(), 0
        counts = np.bincount(indices)
        for index, count in zip(
            np.flatnonzero(counts).tolist(), counts[counts > 0].tolist(), strict=True
        ):
            self._buckets[index] += data[start : (start := start + count * _ITEM.size)]

    def remove_items(self, items: RowItems) -> None:
        """Remove rows that are present."""
        for item in items.tolist():
            index = item[KEY_HASH] % _BUCKET_COUNT
            self._buckets[index] = self._buckets[index].replace(_ITEM.pack(*item), b"")

    def iterate_items(self) -> Iterable[RowItems]:
        """Yield all items, in parts that take little memory."""
        for start in range(0, _BUCKET_COUNT, step := _BUCKET_COUNT // 16):
            yield decode_items(b"".join(self._buckets[start : start + step]))

    def add_sweep_bytes(self, changes: Counter[str]) -> None:
        """Add `changes` to `sweep_bytes`, which keeps no zero."""
        self.sweep_bytes.update(changes)
        for sweep_id in [x for x in changes if not self.sweep_bytes[x]]:
            del self.sweep_bytes[sweep_id]

    def get_checksum(self, table_name: str, key: str) -> int | None:
        """Return the checksum of a row, or None if there is no such row."""
        key_hash = _hash_key(table_name, key)
        bucket = self._buckets[key_hash % _BUCKET_COUNT]
        offset = bucket.find(struct.pack("=Q", key_hash))
        return None if offset < 0 else _ITEM.unpack_from(bucket, offset)[CHECKSUM]

    def set_checksum(self, table_name: str, key: str, checksum: int | None, rowid: int) -> None:
        """Record the `checksum` and the `rowid` of a row, or its deletion with None."""
        index = (key_hash := _hash_key(table_name, key)) % _BUCKET_COUNT
        before, found, after = self._buckets[index].partition(struct.pack("=Q", key_hash))
        item = b"" if checksum is None else _ITEM.pack(key_hash, checksum, rowid)
        self._buckets[index] = before + item + after[_ITEM.size - _FIELD_BYTES :]
        self.row_counts[table_name] += bool(item) - bool(found)
