"""A host's storage limits, and the state of its disk."""

import asyncio
import math
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from qpunet.control.replication.protocol.messages import DiskState
from qpunet.support.errors import THREAD_ERRORS

_WRITE_FAILURE_MEMORY_S = 2.0
_PROBE_BYTES = 4096
_PROBE_INTERVAL_S = 1.0
_SLOW_WRITE_S = 1.0
_SLOW_WRITE_MEMORY_S = 10.0
_STALLED_WRITE_S = 4.0
"""If all disks stall together, each has been probed and found slow before one is stalled."""

_MAX_WRITE_S = 30.0


@dataclass(frozen=True)
class StorageSettings:
    """How much space a host keeps free, and how long it keeps data for slower hosts.

    Attributes:
        min_free_bytes: with less free space on a majority of the hosts, sweeps are refused. The
            reserve lets the accepted ones continue.
        blob_retention_s: how long an unreferenced blob stays, for a pending entry or a slow host.
        log_retention_s: how long the log is kept for a host that makes no progress. After that the
            host copies the rows that it lacks, which is faster than applying many records.
    """

    min_free_bytes: int = 256 << 20
    blob_retention_s: float = 30.0
    log_retention_s: float = 30.0


class DiskMonitor:
    """Tracks whether the file system of `directory` has `min_free_bytes` and completes writes.

    Attributes:
        free_bytes: as of the last probe.
        device_id: equal for the hosts of one machine that share a file system.
    """

    def __init__(self, directory: Path, min_free_bytes: int) -> None:
        self._directory = directory
        self.min_free_bytes = self.free_bytes = min_free_bytes
        self.device_id = 0
        self._write_failure_time = self._slow_write_time = -math.inf
        self._start_times: list[float] = []
        """Of the open writes, oldest first."""
        self._probe_duration_s = 0.0

    @property
    def _open_write_s(self) -> float:
        return time.monotonic() - self._start_times[0] if self._start_times else 0.0

    @property
    def state(self) -> DiskState:
        """How quickly the disk completes writes."""
        if self._open_write_s > _STALLED_WRITE_S:
            return "stalled"
        was_slow = time.monotonic() - self._slow_write_time < _SLOW_WRITE_MEMORY_S
        return "slow" if was_slow or self._open_write_s > _SLOW_WRITE_S else "responsive"

    @property
    def is_hung(self) -> bool:
        """Whether the disk has stalled for much longer than it usually takes, however slow."""
        usual_s = min(4 * self._probe_duration_s, _MAX_WRITE_S)
        return self._open_write_s > max(_STALLED_WRITE_S, usual_s)

    @property
    def is_write_overdue(self) -> bool:
        """Whether a write has been open for `_MAX_WRITE_S`."""
        return self._open_write_s > _MAX_WRITE_S

    @contextmanager
    def track_write(self) -> Iterator[None]:
        """Count the block as an open write."""
        self._start_times.append(start_time := time.monotonic())
        try:
            yield
        finally:
            self._start_times.remove(start_time)
            if time.monotonic() - start_time > _SLOW_WRITE_S:
                self._slow_write_time = time.monotonic()

    @property
    def is_writable(self) -> bool:
        """Whether no write has failed lately."""
        return time.monotonic() - self._write_failure_time > _WRITE_FAILURE_MEMORY_S

    @property
    def has_space(self) -> bool:
        """Whether the disk is writable and has the required free space."""
        return self.is_writable and self.free_bytes >= self.min_free_bytes

    def record_write_failure(self) -> None:
        """Count the disk as unwritable for a moment."""
        self._write_failure_time = time.monotonic()

    def measure_free_bytes(self) -> int:
        """Update and return `free_bytes`. This blocks."""
        self.free_bytes = shutil.disk_usage(self._directory).free
        return self.free_bytes

    async def measure_copy_budget(self) -> int:
        """Return the size of the largest temporary copy that leaves the ledger its space.

        Its receiver may be on the same disk, and a small copy must be possible on any disk.
        """
        free_bytes = await asyncio.to_thread(self.measure_free_bytes)
        return max((free_bytes - self.min_free_bytes) // 2, free_bytes // 4)

    async def measure_download_budget(self) -> int:
        """Return the size of the largest file that this host may add in order to catch up."""
        free_bytes = await asyncio.to_thread(self.measure_free_bytes)
        return max(free_bytes - self.min_free_bytes // 4, free_bytes // 2)

    def _try_write(self) -> None:
        self.measure_free_bytes()
        self.device_id = self._directory.stat().st_dev
        with tempfile.TemporaryFile(dir=self._directory) as file:
            file.write(bytes(_PROBE_BYTES))
            file.flush()
            os.fsync(file.fileno())

    async def probe(self) -> None:
        """Measure the free space, and try a write: a quota or a faulty disk shows only in that."""
        start_time = time.monotonic()
        try:
            with self.track_write(), suppress(*THREAD_ERRORS):
                await asyncio.to_thread(self._try_write)
        except OSError:
            self.record_write_failure()
        self._probe_duration_s = time.monotonic() - start_time

    async def probe_periodically(self) -> None:
        """Probe the disk until cancelled."""
        while True:
            await asyncio.sleep(_PROBE_INTERVAL_S)
            await self.probe()
