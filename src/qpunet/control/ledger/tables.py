"""Typed tables that buffer their changes in memory, over a source of stored rows."""

import sys
import threading
from collections.abc import Iterable, Iterator
from typing import Any, Generic, Protocol, TypeVar

import msgspec
import zstandard

from qpunet.control.ledger.caches import BoundedCache
from qpunet.control.ledger.errors import CorruptReplicaError
from qpunet.support.zstd_errors import translate_allocation_errors

Value = TypeVar("Value")

RowGroup = tuple[str, dict[str, bytes | None]]
"""A table's name, and some of its changed rows in their stored form; None deletes a row."""

RowCache = BoundedCache[tuple[str, str], Any]
"""Decoded rows, by table name and key."""

_GROUP_ROW_COUNT, _GROUP_BYTES = 64, 256 << 10


class _Contexts(threading.local):
    """Creating a context takes longer than using it on a small row."""

    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(1)
        self.decompressor = zstandard.ZstdDecompressor()


_CONTEXTS = _Contexts()


def encode_value(value: object) -> bytes:
    """Return `value` as compressed JSON, which, unlike MessagePack, holds integers of any size."""
    try:
        # `compress` returns its worst-case allocation unshrunk, which the copy releases.
        return bytes(memoryview(_CONTEXTS.compressor.compress(msgspec.json.encode(value))))
    except zstandard.ZstdError:
        with translate_allocation_errors():  # Entering it for every row would take 2 us.
            raise


class Checkpoint:
    """The changes that `tables` have buffered at the moment of construction."""

    def __init__(self, tables: "Iterable[Table[Any]]") -> None:
        self._changes = {table: dict(table.changes) for table in tables}

    def encode_groups(self) -> Iterator[RowGroup]:
        """Yield the changes in their stored form, in groups that take little time to encode."""
        for table, changes in self._changes.items():
            rows, size_bytes = dict[str, bytes | None](), 0
            for key, value in changes.items():
                rows[key] = data = None if value is None else encode_value(value)
                size_bytes += len(data or b"")
                if len(rows) == _GROUP_ROW_COUNT or size_bytes > _GROUP_BYTES:
                    yield table.name, rows
                    rows, size_bytes = {}, 0
            if rows:
                yield table.name, rows

    def release_buffers(self) -> None:
        """Once the changes are stored, drop those from the tables that did not change again."""
        for table, changes in self._changes.items():
            for key, value in changes.items():
                if key in table.changes and table.changes[key] is value:
                    del table.changes[key]


class RowSource(Protocol):
    """The rows as of the last checkpoint, in the form of `encode_value`."""

    def read_row(self, table_name: str, key: str) -> bytes | None: ...

    def read_rows(self, table_name: str) -> Iterable[tuple[str, bytes]]: ...

    def has_row(self, table_name: str, key: str) -> bool: ...

    def list_keys(self, table_name: str, prefix: str, max_count: int) -> Iterable[str]: ...

    def sum_sweep_bytes(self, sweep_ids: Iterable[str]) -> int: ...


class Table(Generic[Value]):
    """A mapping from strings to immutable values.

    Args:
        cache: shared with the other tables. None caches nothing.
        expansion: the most bytes of memory that a value takes for each byte of its JSON.

    Attributes:
        changes: the rows written since the last checkpoint; None marks a deleted row.
    """

    def __init__(
        self,
        name: str,
        value_type: type[Value],
        source: RowSource,
        cache: RowCache | None = None,
        expansion: int = 8,
    ) -> None:
        self.name = name
        self.changes: dict[str, Value | None] = {}
        self._source = source
        self._decoder = msgspec.json.Decoder(value_type)
        self._cache = cache
        self._expansion = expansion

    def set_value_type(self, value_type: type[Value]) -> None:
        """Decode the stored rows as `value_type` from now on."""
        self._decoder = msgspec.json.Decoder(value_type)
        if self._cache:
            self._cache.clear()

    def _decode(self, data: bytes) -> tuple[Value, int]:
        try:
            text = _CONTEXTS.decompressor.decompress(data)
        except zstandard.ZstdError:
            with translate_allocation_errors():
                raise
        return self._decoder.decode(text), len(text) * self._expansion

    def get(self, key: str) -> Value | None:
        """Return the value of `key`, or None."""
        if key in self.changes:
            return self.changes[key]
        value: Value | None = self._cache.get((self.name, key)) if self._cache else None
        if value is None and (data := self._source.read_row(self.name, key)) is not None:
            value, size_bytes = self._decode(data)
            if self._cache:
                self._cache.put((self.name, key), value, size_bytes)
        return value

    def has_row(self, key: str) -> bool:
        """Return whether `key` has a value, without reading it."""
        if key in self.changes:
            return self.changes[key] is not None
        return self._source.has_row(self.name, key)

    def list_keys(self, prefix: str = "", max_count: int = sys.maxsize) -> list[str]:
        """Return the first `max_count` keys that start with `prefix`, in order."""
        changes = {k: v for k, v in self.changes.items() if k.startswith(prefix)}
        stored_keys = self._source.list_keys(self.name, prefix, max_count + len(changes))
        keys = {key for key in stored_keys if key not in changes}
        if not all(self._source.has_row(self.name, key) for key in keys):
            raise CorruptReplicaError(f"the index of {self.name} has a key that was never written")
        keys.update(key for key, value in changes.items() if value is not None)
        return sorted(keys)[:max_count]

    def __getitem__(self, key: str) -> Value:
        value = self.get(key)
        if value is None:
            raise KeyError(f"table {self.name} has no row {key!r}")
        return value

    def __setitem__(self, key: str, value: Value | None) -> None:
        if self._cache and key not in self.changes:
            self._cache.discard((self.name, key))
        self.changes[key] = value

    def __delitem__(self, key: str) -> None:
        self[key] = None


class ResidentTable(Table[Value]):
    """A table that also keeps every row in memory, in `rows`."""

    def __init__(self, name: str, value_type: type[Value], source: RowSource) -> None:
        super().__init__(name, value_type, source)
        self.rows = {key: self._decode(data)[0] for key, data in source.read_rows(name)}

    def get(self, key: str) -> Value | None:
        return self.rows.get(key)

    def __setitem__(self, key: str, value: Value | None) -> None:
        super().__setitem__(key, value)
        if value is None:
            self.rows.pop(key, None)
        else:
            self.rows[key] = value
