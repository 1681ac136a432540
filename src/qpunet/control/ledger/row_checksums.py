"""The checksum of every stored row, in memory.

SQLite's indices have no checksums, so a damaged one hides a row or returns an old one without an
error. A lookup's result, even an absent row, is therefore compared with this copy.
"""

from array import array
from collections import Counter
from collections.abc import Iterable
from itertools import groupby, pairwise
from operator import itemgetter
from typing import Any

import numpy as np
import xxhash

from qpunet.control.ledger.errors import CorruptReplicaError

_BUCKET_COUNT = 1 << 16
_FIELD_BYTES = 8


def _hash_key(table_name: str, key: str) -> int:
    return xxhash.xxh3_64_intdigest(f"{table_name}/{key}".encode())


def compute_checksum(table_name: str, key: str, value: bytes) -> int:
    """Return a hash of the row, in 63 bits to fit SQLite's signed integers."""
    return xxhash.xxh3_64_intdigest(value, _hash_key(table_name, key)) >> 1


class RowChecksums:
    """Takes 16 bytes a row. One thread may read while another one changes other rows.

    Attributes:
        row_counts: by table name.
        initial_checksum: the XOR of the checksums of the rows that it was created with.
    """

    def __init__(self, rows: Iterable[tuple[str, str, int, Any]]) -> None:
        """Verify `rows`, each with its table's name, key, checksum and value.

        A start waits for this loop over millions of rows, so it calls no Python function.
        """
        self.row_counts: Counter[str] = Counter()
        items, hash_bytes = array("Q"), xxhash.xxh3_64_intdigest
        for table_name, table_rows in groupby(rows, itemgetter(0)):
            offset = len(items)
            for _, key, checksum, value in table_rows:
                key_hash = hash_bytes(f"{table_name}/{key}".encode())
                if type(value) is not bytes or checksum != hash_bytes(value, key_hash) >> 1:
                    raise CorruptReplicaError(
                        f"row {key!r} of {table_name} does not match its checksum"
                    )
                items.extend((key_hash, checksum))
            self.row_counts[table_name] += (len(items) - offset) // 2
        pairs = np.frombuffer(items, np.uint64).reshape(-1, 2)
        self.initial_checksum = int(np.bitwise_xor.reduce(pairs[:, 1]))
        indices = (pairs[:, 0] % _BUCKET_COUNT).astype(np.uint16)
        data = pairs[np.argsort(indices, kind="stable")].astype(">u8").tobytes()
        offsets = np.cumsum(np.bincount(indices, minlength=_BUCKET_COUNT)) * 2 * _FIELD_BYTES
        self._buckets = [data[start:stop] for start, stop in pairwise([0, *offsets.tolist()])]
        """Each is a sequence of a key's hash and its row's checksum."""

    def _locate_row(self, table_name: str, key: str) -> tuple[int, bytes]:
        key_hash = _hash_key(table_name, key)
        return key_hash % _BUCKET_COUNT, key_hash.to_bytes(_FIELD_BYTES)

    def get_checksum(self, table_name: str, key: str) -> int | None:
        """Return the checksum of a row, or None if there is no such row."""
        index, tag = self._locate_row(table_name, key)
        bucket = self._buckets[index]
        if (offset := bucket.find(tag)) < 0:
            return None
        return int.from_bytes(bucket[offset + _FIELD_BYTES : offset + 2 * _FIELD_BYTES])

    def set_checksum(self, table_name: str, key: str, checksum: int | None) -> None:
        """Record the `checksum` of a row, or its deletion with None."""
        index, tag = self._locate_row(table_name, key)
        before, found, after = self._buckets[index].partition(tag)
        item = b"" if checksum is None else tag + checksum.to_bytes(_FIELD_BYTES)
        self._buckets[index] = before + item + after[_FIELD_BYTES:]
        self.row_counts[table_name] += bool(item) - bool(found)
