"""Disk space that a host keeps for deletions, since a full disk could not record one."""

import asyncio
import errno
import os
import shutil
import time
from contextlib import suppress
from pathlib import Path

from qpunet.control.replication.storage import DiskMonitor
from qpunet.support.errors import THREAD_ERRORS

RESERVE_NAME = "reserve"
RESERVE_BYTES = 32 << 20
SLICE_BYTES = 8 << 20
"""What one release frees. Another program may take it, so the rest stays allocated."""

_MIN_FREE_BYTES = SLICE_BYTES // 2
"""With less, a disk counts as full."""

_MARGIN_BYTES = 1 << 20
"""Stays free beside an incomplete reserve, for elections and cancellations."""

_RELEASE_DURATION_S = 15.0
"""Time for an election and a deletion to use a released slice."""

_INTERVAL_S = 0.5


def _truncate_slice(path: Path, size: int) -> None:
    os.truncate(path, max(size - SLICE_BYTES, 0))


def free_space_for_start(ledger_directory: Path) -> None:
    """Free a slice of a stopped host's reserve if its disk is full, since a start writes files."""
    path = ledger_directory / RESERVE_NAME
    with suppress(OSError):
        if shutil.disk_usage(path).free < _MIN_FREE_BYTES:
            _truncate_slice(path, path.stat().st_size)


class DiskReserve:
    """A file in `directory`. It has a name, so that it outlasts the host's process.

    Attributes:
        is_complete: False while the disk has no space for all of it. The leader holds back
            results while that is so on a majority, or they would use up what was released.
    """

    def __init__(self, directory: Path, disk: DiskMonitor) -> None:
        self.is_complete = True
        self._path = directory / RESERVE_NAME
        self._disk = disk
        self._release_deadline = 0.0
        self._released_free_bytes = 0
        """The free space before the last release."""
        self._is_allocated = False
        """Whether this process has allocated the file. A copy of it may be sparse."""
        self._lock = asyncio.Lock()

    def _measure_bytes(self) -> tuple[int, int]:
        """Return the size of the file, and the free space."""
        size = self._path.stat().st_size if self._path.exists() else 0
        return size, shutil.disk_usage(self._path.parent).free

    def _free_slice(self, has_failed: bool) -> None:
        size, free_bytes = self._measure_bytes()
        if has_failed or free_bytes < _MIN_FREE_BYTES:
            _truncate_slice(self._path, size)
            self.is_complete, self._released_free_bytes = False, free_bytes
        if not self.is_complete:
            self._release_deadline = time.monotonic() + _RELEASE_DURATION_S

    async def release_slice(self, *, has_failed: bool = False) -> None:
        """Free a slice if the disk is full, or if a write `has_failed`, as it does at a quota."""
        async with self._lock:
            with suppress(OSError, *THREAD_ERRORS):
                await asyncio.to_thread(self._free_slice, has_failed or not self._disk.is_writable)

    def _free_missing_bytes(self, byte_count: int) -> None:
        size, free_bytes = self._measure_bytes()
        if size - RESERVE_BYTES < (missing_bytes := byte_count - free_bytes) <= size:
            os.truncate(self._path, size - max(missing_bytes, 0))
            self.is_complete, self._released_free_bytes = False, free_bytes
            self._release_deadline = time.monotonic() + _RELEASE_DURATION_S

    async def provide_space(self, byte_count: int) -> None:
        """Shrink, or stop growing for a time, if that leaves the disk with `byte_count` free."""
        async with self._lock:
            with suppress(OSError, *THREAD_ERRORS):
                await asyncio.to_thread(self._free_missing_bytes, byte_count)

    def _allocate_file(self) -> None:
        size, free_bytes = self._measure_bytes()
        if size >= RESERVE_BYTES and self._is_allocated:
            self.is_complete = True
            return
        # At a quota the free space is large all along, so only its growth ends a release early.
        has_gained_space = free_bytes > self._released_free_bytes + RESERVE_BYTES + SLICE_BYTES
        if time.monotonic() < self._release_deadline and not has_gained_space:
            return
        if (new_size := min(size + max(free_bytes - _MARGIN_BYTES, 0), RESERVE_BYTES)) > 0:
            with open(os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600), "wb") as file:
                os.posix_fallocate(file.fileno(), 0, new_size)
        self.is_complete = self._is_allocated = new_size == RESERVE_BYTES

    async def maintain_space(self) -> None:
        """Allocate as much of the reserve as no deletion needs, until cancelled."""
        while True:
            async with self._lock:
                try:
                    with suppress(*THREAD_ERRORS):
                        await asyncio.to_thread(self._allocate_file)
                except OSError as error:
                    self.is_complete = error.errno not in (errno.ENOSPC, errno.EDQUOT)
            await asyncio.sleep(_INTERVAL_S)

    def delete_file(self) -> None:
        """Free the whole reserve of a stopped host."""
        with suppress(OSError):
            self._path.unlink()
