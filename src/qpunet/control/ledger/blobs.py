"""A host's content-addressed, compressed blobs."""

import asyncio
import errno
import logging
import os
import re
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Set
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from itertools import filterfalse
from pathlib import Path

import cachetools
import xxhash

from qpunet.support.durable_files import create_private_directory, sync_path, write_durably
from qpunet.support.errors import THREAD_ERRORS, UnavailableError
from qpunet.support.network.compression import compress_blob, compute_digest, decompress_blob

BLOB_DIRECTORY_NAME = "blobs"
_CHECKSUM_CACHE_SIZE = 1024
_MAX_CLOCK_STEP_S = 2.0
_MAX_DELETION_COUNT, _MAX_PROBE_COUNT = 256, 1000
_SCRUB_INTERVAL_S = 3600.0
_MAX_SCRUB_PAUSE_S = 10.0
"""After one blob. A failing sector may take a minute to read."""

_RESOURCE_ERRORS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
"""The read errors that say nothing about the file."""

_logger = logging.getLogger(__name__)


def _read_size(file: os.DirEntry[str]) -> int:
    with suppress(OSError):
        return file.stat().st_size
    return 0


class BlobStore:
    """One Zstandard file per blob. Compression, hashing and syncing run in threads.

    Each write runs inside `track_write()`, so that the host notices if it hangs.
    """

    def __init__(
        self, directory: Path, track_write: Callable[[], AbstractContextManager[None]] = nullcontext
    ) -> None:
        self._directory = directory
        self._track_write = track_write
        self._checksums = cachetools.LRUCache[str, int](_CHECKSUM_CACHE_SIZE)
        """Of recently verified files."""
        self._pin_counts: Counter[str] = Counter()
        self._damaged_digests: set[str] = set()
        """Absent blobs whose files stay: the fault may pass, and there may be no other copy."""
        create_private_directory(directory)
        for path in directory.glob("*.partial"):
            path.unlink()
        sync_path(directory)  # A killed process may have renamed a blob without syncing that.
        self._clock_s, self._collection_time = 0.0, time.monotonic()
        files = (file for file in os.scandir(directory) if file.name.endswith(".zst"))
        self._sizes = {file.name.removesuffix(".zst"): _read_size(file) for file in files}
        self._use_times = dict.fromkeys(self._sizes, 0.0)
        """Of all files, including the damaged ones."""
        self._unused_digests: set[str] = set()
        """As of the last collection. All other blobs were in use then."""
        self._unprobed_digests: list[str] = []

    def _read_clock(self) -> float:
        """Return the seconds that count as retention time.

        The clock stops if no collection runs, since a pause or a stalled disk also holds up the
        record that is about to refer to a blob.
        """
        return self._clock_s + min(time.monotonic() - self._collection_time, _MAX_CLOCK_STEP_S)

    def __contains__(self, digest: str) -> bool:
        return digest in self._use_times and digest not in self._damaged_digests

    def __iter__(self) -> Iterator[str]:
        return filterfalse(self._damaged_digests.__contains__, self._use_times)

    def get_path(self, digest: str) -> Path:
        """Return the file of the blob `digest`."""
        if not re.fullmatch("[0-9a-f]{64}", digest):
            raise ValueError(f"blob digest {digest!r} is not 64 hexadecimal digits")
        return self._directory / f"{digest}.zst"

    def get_size(self, digest: str) -> int:
        """Return the bytes of a blob's file, or 0 if it is absent."""
        return self._sizes.get(digest, 0) if digest in self._use_times else 0

    def retain(self, digest: str) -> bool:
        """Restart a blob's retention time, and return whether the blob is present."""
        if digest in self._use_times and self.get_path(digest).exists():
            self._use_times[digest] = self._read_clock()
        else:
            self._use_times.pop(digest, None)
        return digest in self

    def retain_all(self) -> None:
        """Restart the retention time of every blob."""
        self._use_times = dict.fromkeys(self._use_times, self._read_clock())

    @contextmanager
    def pin(self, digests: Collection[str]) -> Iterator[None]:
        """Exempt `digests` from garbage collection. Their retention time starts after the block."""
        self._pin_counts.update(digests := set(digests))
        try:
            yield
        finally:
            for digest in digests:
                self._pin_counts[digest] -= 1
                if not self._pin_counts[digest]:
                    del self._pin_counts[digest]
                if digest in self:
                    self._use_times[digest] = self._read_clock()

    async def measure_new_bytes(self, blobs: Iterable[bytes]) -> int:
        """Return the size of the files that `put` would add for `blobs`."""
        new_blobs = (data for data in blobs if compute_digest(data) not in self)
        return await asyncio.to_thread(lambda: sum(map(len, map(compress_blob, new_blobs))))

    async def put(self, data: bytes) -> str:
        """Store `data` durably, unless a correct copy is present, and return its digest."""
        digest = await asyncio.to_thread(compute_digest, data)
        if not (self.retain(digest) and await self.get_compressed(digest)):
            await self._write(digest, await asyncio.to_thread(compress_blob, data))
        return digest

    async def put_compressed(
        self, digest: str, compressed: bytes, checksum: int | None = None
    ) -> bool:
        """Store a copy of another host's file if it matches `digest`, and return whether it did.

        A file that matches `checksum`, from that host's `compute_checksum`, is not decompressed.
        """
        if (
            xxhash.xxh3_64_intdigest(compressed) != checksum
            and await asyncio.to_thread(decompress_blob, digest, compressed) is None
        ):
            return False
        await self._write(digest, compressed)
        return True

    async def _write(self, digest: str, compressed: bytes) -> None:
        create_private_directory(self._directory)
        with self._track_write():
            await asyncio.to_thread(write_durably, self.get_path(digest), compressed)
        self._use_times[digest], self._sizes[digest] = self._read_clock(), len(compressed)
        self._damaged_digests.discard(digest)
        self._checksums[digest] = xxhash.xxh3_64_intdigest(compressed)

    async def compute_checksum(self, digest: str) -> int | None:
        """Return the checksum of `get_compressed`."""
        compressed = await self.get_compressed(digest)
        return None if compressed is None else xxhash.xxh3_64_intdigest(compressed)

    async def get_compressed(self, digest: str) -> bytes | None:
        """Return the verified file of a blob. See `get`."""

        def verify_file(compressed: bytes) -> bytes | None:
            is_known = xxhash.xxh3_64_intdigest(compressed) == expected
            is_correct = is_known or decompress_blob(digest, compressed) is not None
            return compressed if is_correct else None

        expected = self._checksums.get(digest)
        if content := await self._read_file(digest, verify_file):
            self._checksums[digest] = xxhash.xxh3_64_intdigest(content)
        return content

    async def get(self, digest: str) -> bytes | None:
        """Return a blob, or None if it is absent. A damaged one is absent, but keeps its file."""
        return await self._read_file(digest, lambda content: decompress_blob(digest, content))

    async def _read_file(
        self, digest: str, decode_file: Callable[[bytes], bytes | None]
    ) -> bytes | None:
        if digest not in self._use_times:
            return None
        path, data, fault = self.get_path(digest), None, "corrupt or missing"
        try:
            with suppress(FileNotFoundError):
                data = await asyncio.to_thread(lambda: decode_file(path.read_bytes()))
        except (OSError, *THREAD_ERRORS) as error:
            if not isinstance(error, OSError) or error.errno in _RESOURCE_ERRORS:
                raise UnavailableError(f"cannot read blob {digest}: {error!r}") from error
            fault = f"unreadable: {error}"
        if data is not None:
            self._damaged_digests.discard(digest)
        elif digest in self:
            _logger.error("blob %s is %s", digest, fault)
            self._damaged_digests.add(digest)
            self._checksums.pop(digest, None)
        return data

    def forget_deleted_files(self) -> None:
        """Treat the blobs whose files something else has deleted as absent."""
        names = set(os.listdir(self._directory)) if self._directory.is_dir() else set()
        self._use_times = {d: t for d, t in self._use_times.items() if f"{d}.zst" in names}

    def probe_files(self) -> None:
        """Check the next few files, and call `forget_deleted_files` if one of them is gone."""
        self._unprobed_digests = self._unprobed_digests or list(self._use_times)
        digests = filter(self._use_times.__contains__, self._unprobed_digests[-_MAX_PROBE_COUNT:])
        del self._unprobed_digests[-_MAX_PROBE_COUNT:]
        if not all(os.path.lexists(f"{self._directory}/{digest}.zst") for digest in digests):
            self.forget_deleted_files()

    async def scrub(self) -> None:
        """Verify every blob now and then, with about 1% of one core, until cancelled."""
        while True:
            for digest in list(self._use_times):
                start_time = time.monotonic()
                with suppress(UnavailableError):
                    await self.get(digest)
                await asyncio.sleep(min(100 * (time.monotonic() - start_time), _MAX_SCRUB_PAUSE_S))
            await asyncio.sleep(_SCRUB_INTERVAL_S)

    def collect_garbage(self, referenced_digests: Set[str], retention_s: float) -> bool:
        """Delete the blobs that nothing has referenced, pinned or retained for `retention_s`.

        Returns False if some remain, because deleting more would hold up the event loop.
        """
        previous_s, self._clock_s = self._clock_s, self._read_clock()
        self._collection_time = time.monotonic()
        unused = set(filterfalse(referenced_digests.__contains__, self._use_times))
        unused.difference_update(self._pin_counts)
        for digest in unused - self._unused_digests:
            self._use_times[digest] = max(self._use_times[digest], previous_s)
        self._unused_digests = unused
        expired_digests = [x for x in unused if self._clock_s - self._use_times[x] > retention_s]
        for digest in expired_digests[:_MAX_DELETION_COUNT]:
            self._delete_blob(digest)
        return len(expired_digests) <= _MAX_DELETION_COUNT

    def _delete_blob(self, digest: str) -> None:
        del self._use_times[digest]
        self._sizes.pop(digest, None)
        self._damaged_digests.discard(digest)
        with suppress(OSError):  # A repair replaces the file, and the next start finds any other.
            self.get_path(digest).unlink()
