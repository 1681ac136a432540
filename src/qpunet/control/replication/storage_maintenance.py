"""A host's periodic work on its own files: checkpoints, repairs and garbage collection."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from qpunet.control.ledger.entries import Entry, PurgeSweeps
from qpunet.control.replication.disk_reserve import RESERVE_BYTES, SLICE_BYTES
from qpunet.control.replication.driver import Driver
from qpunet.control.replication.protocol import events, messages
from qpunet.control.replication.storage import StorageSettings
from qpunet.support.errors import StorageFullError, UnavailableError

_INTERVAL_S = 1.0
_CHECKPOINT_ROWS_PER_S = 100
_MAX_BUFFERED_ROW_COUNT = 500
"""Writing a checkpoint holds up the log, and with it reads, for about 60 us a row."""

_ROWS_PER_CONFIGURATION = 3
_MAX_CHECKPOINT_INTERVAL_S = 15.0
_MAX_SHARED_COUNT = 4000
_STEP_INTERVAL_S = 0.01
_PURGE_INTERVAL_S = 0.05
_FULL_DISK_PURGE_INTERVAL_S = 1.5 * _INTERVAL_S
"""Each host then stores one step at a time, which its `DiskReserve` has space for."""

_logger = logging.getLogger(__name__)


class StorageMaintenance:
    """Maintains the replica, the blobs and the etcd directory of `driver`."""

    def __init__(self, driver: Driver, settings: StorageSettings) -> None:
        self._driver = driver
        self._settings = settings
        self._checkpoint_time = time.monotonic()

    def _is_checkpoint_due(self) -> bool:
        """Running configurations change the same rows repeatedly, so a busy host waits longer."""
        state = self._driver.replica.state
        row_count = sum(len(table.changes) for table in state.tables)
        repeated_count = _ROWS_PER_CONFIGURATION * min(
            len(state.batch_formats), len(state.totals.changes)
        )
        age_s = time.monotonic() - self._checkpoint_time
        return (
            bool(state.purges.changes)  # Several steps at once may not fit a full disk.
            or row_count <= _CHECKPOINT_ROWS_PER_S * age_s
            or row_count - repeated_count >= _MAX_BUFFERED_ROW_COUNT
            or age_s >= _MAX_CHECKPOINT_INTERVAL_S
        )

    async def _collect_blobs(self) -> None:
        """Keep the blobs that the stored checkpoint names too, since a restart needs them."""
        replica, blobs = self._driver.replica, self._driver.blobs
        # Without an intact replica, the blobs may be all that remains of a corrupt ledger.
        while replica.is_intact and not replica.is_damaged:
            digests = replica.referenced_blobs.union(replica.state.blob_references.changes)
            if blobs.collect_garbage(digests, self._settings.blob_retention_s):
                return
            await asyncio.sleep(_STEP_INTERVAL_S)

    async def _maintain_files(self) -> None:
        driver, replica, host = self._driver, self._driver.replica, self._driver.machine.host
        if await replica.needs_reopening():
            _logger.error("the replica is damaged, and is being reloaded")
            await driver.send_request(events.OPEN, None)
        driver.blobs.probe_files()
        driver.send_event(events.BlobsScanned())
        driver.transfer.delete_abandoned_snapshots()
        await driver.etcd.stop(below_epoch=host.term.epoch)
        await self._collect_blobs()  # First, since the checkpoint may need their space.
        if self._is_checkpoint_due():
            await replica.write_checkpoint(driver.transfer.limit_trim_index(host.trim_index))
            self._checkpoint_time = time.monotonic()
        while await replica.shrink_file():
            await asyncio.sleep(_STEP_INTERVAL_S)

    async def _needs_reserve(self, has_failed: bool) -> bool:
        """Return whether a lack of space keeps this host from freeing more."""
        driver, replica = self._driver, self._driver.replica
        purges, has_failed = replica.state.purges, has_failed or not driver.disk.is_writable
        if has_failed and (purges.rows or purges.changes or replica.unused_bytes > SLICE_BYTES):
            return True
        # A host that was away learns of deletions only by catching up, which needs space.
        if (leader := driver.leader) and (has_failed or driver.disk.free_bytes < RESERVE_BYTES):
            with suppress(UnavailableError):
                size = await driver.rpc.call(leader, messages.MEASURE_REPLICA, None, _INTERVAL_S)
                return size < replica.used_bytes - SLICE_BYTES
        return False

    async def purge_deleted_sweeps(self, append: Callable[[Entry], Awaitable[object]]) -> None:
        """While this host leads, have all hosts remove the rows of deleted sweeps."""
        driver, election = self._driver, self._driver.machine.election
        while True:
            await driver.changed.wait_until(
                lambda: bool(driver.replica.state.purges.rows and election.leader)
            )
            with suppress(UnavailableError):
                await append(PurgeSweeps(_MAX_SHARED_COUNT))
                await driver.replica.write_checkpoint()
            reports = election.leader.replicator.list_reports(math.inf) if election.leader else {}
            has_space = all(report.has_space for report in reports.values())
            await asyncio.sleep(_PURGE_INTERVAL_S if has_space else _FULL_DISK_PURGE_INTERVAL_S)

    async def run_periodically(self) -> None:
        """Checkpoint, trim, repair and collect garbage, until cancelled."""
        while True:
            await asyncio.sleep(_INTERVAL_S)
            has_failed = False
            try:
                await self._maintain_files()
            except (UnavailableError, OSError) as error:
                has_failed = isinstance(error, StorageFullError)
                _logger.warning("maintenance failed: %s", error)
            except Exception:
                _logger.exception("maintenance failed")
            if await self._needs_reserve(has_failed):
                await self._driver.reserve.release_slice(has_failed=True)
