"""The checksum of every stored row, in memory.

SQLite's indices have no checksums, so a damaged one hides a row or returns an old one without an
error. A lookup's result, even an absent row, is therefore compared with this copy.
"""

from collections import Counter

import xxhash

_BUCKET_COUNT = 4096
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
    """

    def __init__(self) -> None:
        self.row_counts: Counter[str] = Counter()
        self._buckets = [b""] * _BUCKET_COUNT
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
