"""The memory budget of all of an agent's caches."""

from operator import itemgetter
from typing import Generic, TypeVar

import cachetools

CACHE_BYTES = 128 << 20

_WEIGHTS = {"specs": 1, "table_rows": 23, "progress_rows": 8, "results": 16, "detailed_results": 16}
"""Of the partitions, so that reading one large sweep's plans does not evict everybody's results.
The leader reads the spec of every queued configuration, but seldom twice."""

_ENTRY_OVERHEAD_BYTES = 1 << 10
"""Covers an entry's key, its slots in the dictionaries and the headers of a few objects."""

_Key = TypeVar("_Key")
_Value = TypeVar("_Value")


class BoundedCache(Generic[_Key, _Value]):
    """One partition of `CACHE_BYTES`. It evicts the least recently used entries."""

    def __init__(self, partition: str) -> None:
        self._entries = cachetools.LRUCache[_Key, tuple[_Value, int]](
            CACHE_BYTES * _WEIGHTS[partition] / sum(_WEIGHTS.values()), getsizeof=itemgetter(1)
        )

    def get(self, key: _Key) -> _Value | None:
        """Return the value of `key`, or None."""
        return entry[0] if (entry := self._entries.get(key)) else None

    def put(self, key: _Key, value: _Value, size_bytes: int) -> None:
        """Store `value`, which takes at most `size_bytes`, unless it exceeds the partition."""
        self.discard(key)
        if (size_bytes := size_bytes + _ENTRY_OVERHEAD_BYTES) <= self._entries.maxsize:
            self._entries[key] = value, size_bytes

    def discard(self, key: _Key) -> None:
        """Remove `key`, if it is present."""
        self._entries.pop(key, None)

    def clear(self) -> None:
        """Remove every entry."""
        self._entries.clear()
