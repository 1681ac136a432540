"""A host's storage limits, and the state of its disk."""

import asyncio
import math
import shutil
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

_WRITE_FAILURE_MEMORY_S = 2.0
_PROBE_BYTES = 4096


@dataclass(frozen=True)
class StorageSettings:
    """How much space a host keeps free, and how long it keeps data for slower hosts.

    Attributes:
        min_free_bytes: with less free space on a majority of the hosts, sweeps are refused. The
            reserve lets the accepted ones continue.
        blob_retention_s: how long an unreferenced blob stays, for a pending entry or a slow host.
        log_retention_s: how long the log is kept for a host that makes no progress. After that the
            host needs a snapshot.
    """

    min_free_bytes: int = 256 << 20
    blob_retention_s: float = 30.0
    log_retention_s: float = 120.0


class DiskMonitor:
    """Tracks whether the file system of `directory` has `min_free_bytes` and accepts writes."""

    def __init__(self, directory: Path, min_free_bytes: int) -> None:
        self._directory = directory
        self._min_free_bytes = min_free_bytes
        self._free_bytes = min_free_bytes
        self._write_failure_time = -math.inf

    @property
    def is_writable(self) -> bool:
        """Whether no write has failed lately."""
        return time.monotonic() - self._write_failure_time > _WRITE_FAILURE_MEMORY_S

    @property
    def has_space(self) -> bool:
        """Whether the disk is writable and has the required free space."""
        return self.is_writable and self._free_bytes >= self._min_free_bytes

    def record_write_failure(self) -> None:
        """Count the disk as unwritable for a moment."""
        self._write_failure_time = time.monotonic()

    def _try_write(self) -> None:
        self._free_bytes = shutil.disk_usage(self._directory).free
        with tempfile.TemporaryFile(dir=self._directory) as file:
            file.write(bytes(_PROBE_BYTES))

    async def probe(self) -> None:
        """Measure the free space, and try a write: a quota or a faulty disk shows only in that."""
        try:
            await asyncio.to_thread(self._try_write)
        except OSError:
            self.record_write_failure()
