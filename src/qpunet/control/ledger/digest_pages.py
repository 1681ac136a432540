"""The shot digests of committed batches, and their hash."""

from collections.abc import Iterable

import xxhash

from qpunet.control.ledger.model import DIGEST_PAGE_SIZE
from qpunet.control.ledger.tables import RowCache, RowSource, Table

_PAGES_PER_WRITE = 8
"""After a restart, each write hashes this many earlier pages, so that no read has to hash all."""


class DigestPageTable(Table[dict[int, str]]):
    """Digests by batch index, in rows whose key is a configuration's row key, `/` and a page index.

    Hashing a million digests takes a second, so the hash of the leading full pages is kept.
    """

    def __init__(self, source: RowSource, cache: RowCache) -> None:
        super().__init__("digest_pages", dict[int, str], source, cache)
        self._prefixes: dict[str, tuple[int, xxhash.xxh3_128]] = {}
        """By row key of a running configuration, a number of pages and their hash."""

    def __setitem__(self, key: str, value: dict[int, str] | None) -> None:
        super().__setitem__(key, value)
        row_key, _, page_index = key.rpartition("/")
        if row_key in self._prefixes and int(page_index) < self._prefixes[row_key][0]:
            self.release_hash(row_key)
        if value is not None and int(page_index) > 0:
            self._extend_prefix(row_key, _PAGES_PER_WRITE)

    def list_digests(self, row_key: str, page_index: int) -> list[tuple[int, str]]:
        """Return the batch indices and digests of a page, in order."""
        return sorted((self.get(f"{row_key}/{page_index}") or {}).items())

    def compute_outcome_digest(self, row_key: str, page_indices: list[int]) -> str:
        """Return `combine_digests` of the sorted `page_indices`, which omit no digest."""
        page_count, prefix_hash = self._extend_prefix(row_key, len(page_indices))
        self._hash_pages(row_key, page_indices[page_count:], full_hash := prefix_hash.copy())
        return full_hash.hexdigest()

    def release_hash(self, row_key: str) -> None:
        """Forget the hash of a configuration's leading pages."""
        self._prefixes.pop(row_key, None)

    def _extend_prefix(self, row_key: str, max_page_count: int) -> tuple[int, xxhash.xxh3_128]:
        page_count, prefix_hash = self._prefixes.get(row_key) or (0, xxhash.xxh3_128())
        for page_index in range(page_count, page_count + max_page_count):
            if len(self.get(f"{row_key}/{page_index}") or ()) < DIGEST_PAGE_SIZE:
                break
            self._hash_pages(row_key, [page_index], prefix_hash)
            self._prefixes[row_key] = (page_count := page_index + 1), prefix_hash
        return page_count, prefix_hash

    def _hash_pages(
        self, row_key: str, page_indices: Iterable[int], hasher: xxhash.xxh3_128
    ) -> None:
        for page_index in page_indices:
            if digests := self.list_digests(row_key, page_index):
                is_first = hasher.digest() == xxhash.xxh3_128_digest(b"")
                text = ",".join(digest for _, digest in digests)
                hasher.update((text if is_first else f",{text}").encode())
