"""Copies blobs and snapshots between hosts, in chunks."""

import asyncio
import io
import logging
import math
import random
import secrets
import shutil
import time
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Collection, Mapping
from contextlib import aclosing, asynccontextmanager, suppress
from functools import cache, partial
from pathlib import Path
from types import MappingProxyType
from typing import BinaryIO, Literal

from qpunet.control.ledger.blobs import BlobStore
from qpunet.control.ledger.database import list_database_files, read_unapplied_records
from qpunet.control.ledger.errors import CorruptReplicaError
from qpunet.control.ledger.records import Record
from qpunet.control.ledger.replica import DATABASE_NAME, Replica
from qpunet.control.ledger.snapshot_stream import SnapshotStream
from qpunet.control.replication.protocol import messages
from qpunet.control.replication.protocol.errors import BlobLostError
from qpunet.control.replication.protocol.messages import ChunkRequest, FetchRequest, SnapshotRequest
from qpunet.control.replication.storage import DiskMonitor
from qpunet.support.durable_files import create_private_directory
from qpunet.support.errors import StorageFullError, UnavailableError
from qpunet.support.network.concurrency import TaskSet
from qpunet.support.network.members import Member
from qpunet.support.network.rpc import RpcEndpoint
from qpunet.support.network.transfer import TRANSFER_TIMEOUT_S, Chunk, download_file, read_chunk

SNAPSHOT_TIMEOUT_S = 300.0
_SNAPSHOT_RETENTION_S = 30.0
_CORRUPT_SNAPSHOT_DELAY_S = 2.0
_FULL_DISK_DELAY_S = 5.0
_STREAM_CHUNK_BYTES = 1 << 20
_AVOIDANCE_PERIOD_S = 30.0
_HEDGE_DELAY_S = 0.5
"""Time without a chunk after which the next source is asked too, since this one may be paused."""

_MAX_HEDGE_COUNT = 4
"""For one blob. In a large, overloaded cluster every host would otherwise ask every other."""

TIMEOUT_PER_BLOB_S = 0.05
"""What each blob adds to the timeout of an entry: two syncs on a slow disk."""

_CONCURRENT_FETCH_COUNT = 8
_CONCURRENT_OFFER_COUNT = 64
"""A distribution makes a call to every host, so a large cluster runs only two at once on each."""

_logger = logging.getLogger(__name__)


async def _download(
    rpc: RpcEndpoint, source: Member, kind: Literal["blob", "snapshot"], name: str, file: BinaryIO
) -> bool:
    """Copy a file of `source` to `file`, and return whether `source` has it."""

    async def fetch_chunk(offset: int) -> Chunk:
        request = ChunkRequest(kind, name, offset)
        return await rpc.call(source, messages.READ_CHUNK, request, TRANSFER_TIMEOUT_S)

    return await download_file(fetch_chunk, file)


async def download_blob(
    rpc: RpcEndpoint, source: Member, digest: str, blobs: BlobStore, checksum: int | None = None
) -> bool:
    """Copy a blob to `blobs`, and return whether `source` has a correct copy."""
    buffer = io.BytesIO()
    is_found = await _download(rpc, source, "blob", digest, buffer)
    return is_found and await blobs.put_compressed(digest, buffer.getvalue(), checksum)


async def download_snapshot(
    rpc: RpcEndpoint, source: Member, target: Path, request: SnapshotRequest | None = None
) -> None:
    """Write a snapshot of the replica of `source` to `target`."""
    request = request or SnapshotRequest()
    snapshot_id = await rpc.call(source, messages.CREATE_SNAPSHOT, request, SNAPSHOT_TIMEOUT_S)
    try:
        target.touch(mode=0o600)
        with target.open("wb") as file:
            if not await _download(rpc, source, "snapshot", snapshot_id, file):
                raise UnavailableError(f"the snapshot of host {source.name} expired")
    except OSError as error:
        raise StorageFullError(f"cannot write {target}: {error}") from error


def _delete_files(snapshot: Path) -> None:
    """This takes seconds for a large file."""
    for path in [*list_database_files(snapshot), snapshot.with_name(f"{snapshot.name}-journal")]:
        with suppress(OSError):
            path.unlink()


class FileTransfer:
    """Serves this host's blobs and snapshots, and fetches those of other hosts."""

    def __init__(
        self,
        rpc: RpcEndpoint,
        replica: Replica,
        blobs: BlobStore,
        disk: DiskMonitor,
        tasks: TaskSet,
    ) -> None:
        self._rpc = rpc
        self._replica = replica
        self._blobs = blobs
        self._disk = disk
        self._tasks = tasks
        self._fetch_semaphore = asyncio.Semaphore(_CONCURRENT_FETCH_COUNT)
        self._get_distribution_semaphore = cache(asyncio.Semaphore)
        self._snapshot_directory = replica.directory / "snapshots"
        self._snapshot_read_times: dict[str, float] = {}
        self._streams: dict[str, SnapshotStream] = {}
        """The snapshots that have no file."""
        self._snapshot_names: dict[str, str] = {}
        """By receiver, its latest snapshot."""
        self._claimed_bytes = 0
        """The most that the snapshots in progress will take."""
        self._accepts_delta = True
        self._log_retentions: dict[str, tuple[int, float]] = {}
        """By snapshot, a record index, and until when the log is kept from there on."""
        self._avoidance_deadlines: dict[str, float] = {}
        """Until when each host that has failed to answer is the last source of blobs."""
        shutil.rmtree(self._snapshot_directory, ignore_errors=True)
        rpc.register(messages.CREATE_SNAPSHOT, self._serve_create_snapshot)
        rpc.register(messages.MEASURE_REPLICA, lambda _: asyncio.sleep(0, replica.used_bytes))
        rpc.register(messages.READ_CHUNK, self._serve_read_chunk)
        rpc.register(messages.FETCH_BLOBS, self._serve_fetch_blobs)
        rpc.register(messages.RETAIN_BLOBS, self._serve_retain_blobs)

    def get_snapshot_path(self, name: str) -> Path:
        """Return the file of the snapshot `name`."""
        return self._snapshot_directory / name

    def limit_trim_index(self, trim_index: int) -> int:
        """Keep the records that follow a recent snapshot, or its receiver would need another."""
        now = time.monotonic()
        self._log_retentions = {n: x for n, x in self._log_retentions.items() if x[1] > now}
        return min([trim_index, *(index for index, _ in self._log_retentions.values())])

    def _extend_retention(self, name: str) -> None:
        if retention := self._log_retentions.get(name):
            self._log_retentions[name] = retention[0], time.monotonic() + _SNAPSHOT_RETENTION_S

    async def _write_snapshot(self, path: Path, manifest: bytes, max_bytes: int) -> None:
        """Raise `StorageFullError` if the file would exceed `max_bytes` or this disk's budget."""
        budget_bytes = await self._disk.measure_copy_budget()
        max_bytes = max(min(max_bytes, budget_bytes - self._claimed_bytes), 0)
        self._claimed_bytes += (claimed_bytes := min(max_bytes, self._replica.used_bytes))
        try:
            await self._replica.write_snapshot(path, manifest, max_bytes)
        finally:
            self._claimed_bytes -= claimed_bytes

    async def _open_stream(self, name: str, max_bytes: int) -> None:
        replica = self._replica
        if (size := replica.used_bytes + replica.unused_bytes) > max_bytes:
            raise StorageFullError(
                f"the snapshot takes {size >> 20} MiB, but its receiver has space for "
                f"{max_bytes >> 20} MiB"
            )
        stream = self._streams[name] = SnapshotStream(replica.directory / DATABASE_NAME)
        try:
            await asyncio.to_thread(stream.wait_until_verified)
        except CorruptReplicaError:
            replica.is_damaged = True
            raise

    def _read_snapshot(self, name: str, stream: SnapshotStream | None, offset: int) -> Chunk:
        if stream is None:
            return read_chunk(self.get_snapshot_path(name), offset)
        if offset != stream.offset:
            return Chunk(None, is_last=True)
        data = stream.read_bytes(_STREAM_CHUNK_BYTES)
        return Chunk(data, is_last=len(data) < _STREAM_CHUNK_BYTES)

    async def _serve_create_snapshot(self, request: SnapshotRequest) -> str:
        create_private_directory(self._snapshot_directory)
        path, manifest = self.get_snapshot_path(secrets.token_hex(8)), io.BytesIO()
        if request.receiver and request.manifest_name:
            await _download(
                self._rpc, request.receiver, "snapshot", request.manifest_name, manifest
            )
        if request.receiver:
            previous_name = self._snapshot_names.get(request.receiver.name, "")
            if previous_name in self._snapshot_read_times:
                self.delete_snapshot(previous_name)
            self._snapshot_names[request.receiver.name] = path.name
            self._log_retentions[path.name] = self._replica.state.position.index, math.inf
        try:
            try:
                await self._write_snapshot(path, manifest.getvalue(), request.max_bytes)
            except StorageFullError:
                await asyncio.to_thread(_delete_files, path)
                await self._open_stream(path.name, request.max_bytes)
        except BaseException:
            self._log_retentions.pop(path.name, None)
            self.delete_snapshot(path.name)
            raise
        finally:
            self._extend_retention(path.name)
        self._snapshot_read_times[path.name] = time.monotonic()
        return path.name

    async def _serve_read_chunk(self, request: ChunkRequest) -> Chunk:
        name = request.name
        if request.kind == "blob":
            if request.offset == 0 and await self._blobs.get_compressed(name) is None:
                return Chunk(None, is_last=True)
            return await asyncio.to_thread(read_chunk, self._blobs.get_path(name), request.offset)
        if name not in self._snapshot_read_times:
            return Chunk(None, is_last=True)
        self._snapshot_read_times[name] = time.monotonic()
        self._extend_retention(name)
        stream = self._streams.get(name)
        chunk = await asyncio.to_thread(self._read_snapshot, name, stream, request.offset)
        if chunk.is_last:
            self.delete_snapshot(name)
        return chunk

    async def _serve_fetch_blobs(self, request: FetchRequest) -> None:
        self._avoidance_deadlines.pop(request.source.name, None)
        await self.fetch_blobs(request.checksums, request.source, request.checksums)

    async def _serve_retain_blobs(self, _: None) -> None:
        """A backup calls this repeatedly, since the blobs of its snapshot may be released."""
        self._blobs.retain_all()

    def delete_snapshot(self, name: str) -> None:
        """Delete the files of the snapshot `name`. The next start deletes any that remain."""
        self._snapshot_read_times.pop(name, None)
        if stream := self._streams.pop(name, None):
            self._tasks.start(asyncio.to_thread(stream.close))
        self._tasks.start(asyncio.to_thread(_delete_files, self.get_snapshot_path(name)))

    def delete_abandoned_snapshots(self) -> None:
        """Delete the snapshots whose reader has stopped, and the streams that fill the disk."""
        for name, stream in list(self._streams.items()):
            if stream.measure_log_growth() > self._disk.free_bytes:
                self.delete_snapshot(name)
        for snapshot_id, read_time in list(self._snapshot_read_times.items()):
            if time.monotonic() - read_time > _SNAPSHOT_RETENTION_S:
                self.delete_snapshot(snapshot_id)

    def close(self) -> None:
        """End the streams."""
        while self._streams:
            self._streams.popitem()[1].close()

    async def _store_manifest(self) -> str:
        """Return the name under which other hosts can read the manifest, or "" if there is none."""
        if not (manifest := self._accepts_delta and await self._replica.encode_manifest()):
            return ""
        path = self.get_snapshot_path(secrets.token_hex(8))
        try:
            await asyncio.to_thread(path.write_bytes, manifest)
        except OSError as error:
            raise StorageFullError(f"cannot write {path}: {error}") from error
        finally:
            self._snapshot_read_times[path.name] = time.monotonic()
        return path.name

    async def fetch_snapshot(self, source: Member, name: str, own_member: Member) -> list[Record]:
        """Download a snapshot of `source` as `name`, and return the records after its state."""
        create_private_directory(self._snapshot_directory)
        path, manifest_name = self.get_snapshot_path(name), ""
        try:
            max_bytes = await self._disk.measure_download_budget()
            manifest_name = await self._store_manifest()
            request = SnapshotRequest(own_member, manifest_name, max_bytes)
            await download_snapshot(self._rpc, source, path, request)
        except StorageFullError as error:
            _logger.warning("cannot catch up: %s", error)
            self.delete_snapshot(name)
            await asyncio.sleep(_FULL_DISK_DELAY_S)  # The next download follows at once.
            raise
        finally:
            if manifest_name:
                self.delete_snapshot(manifest_name)
        async with self._handle_corruption():
            return await asyncio.to_thread(read_unapplied_records, path)

    async def install_snapshot(self, name: str, epoch: int) -> None:
        """Verify the downloaded snapshot `name`, and make it the replica's contents."""
        async with self._handle_corruption():
            await self._replica.install_snapshot(self.get_snapshot_path(name), epoch)
        self._accepts_delta = True

    @asynccontextmanager
    async def _handle_corruption(self) -> AsyncIterator[None]:
        """Ask for a whole snapshot next, since only that makes its source verify its own rows."""
        try:
            yield
        except CorruptReplicaError as error:
            _logger.error("a snapshot is unusable: %s", error)
            self._accepts_delta = False
            await asyncio.sleep(_CORRUPT_SNAPSHOT_DELAY_S)  # The next download follows at once.
            raise

    def _avoid_source(self, source: Member) -> None:
        self._avoidance_deadlines[source.name] = time.monotonic() + _AVOIDANCE_PERIOD_S

    async def _download_copies(
        self, digest: str, sources: list[Member]
    ) -> AsyncGenerator[bytes | None, None]:
        """Yield the file of each source that answers, or None if that source lacks the blob."""
        now, deadlines = time.monotonic(), self._avoidance_deadlines
        queue = deque(sorted(sources, key=lambda host: deadlines.get(host.name, 0) > now))
        downloads: dict[asyncio.Task[bool], tuple[Member, io.BytesIO]] = {}
        is_progressing, hedge_count = False, 0
        try:
            while queue or downloads:
                may_hedge = not is_progressing and hedge_count < _MAX_HEDGE_COUNT
                if queue and (may_hedge or not downloads):
                    hedge_count += bool(downloads)
                    source, buffer = queue.popleft(), io.BytesIO()
                    download = _download(self._rpc, source, "blob", digest, buffer)
                    downloads[self._tasks.start(download)] = source, buffer
                sizes = {task: buffer.tell() for task, (_, buffer) in downloads.items()}
                await asyncio.wait(
                    downloads, timeout=_HEDGE_DELAY_S, return_when=asyncio.FIRST_COMPLETED
                )
                for task in [task for task in downloads if task.done()]:
                    source, buffer = downloads.pop(task)
                    try:
                        is_found = task.result()
                    except UnavailableError:
                        self._avoid_source(source)
                    else:
                        yield buffer.getvalue() if is_found else None
                is_progressing = any(b.tell() > sizes[t] for t, (_, b) in downloads.items())
        finally:
            for task, (source, _) in downloads.items():
                task.cancel()
                self._avoid_source(source)

    async def _fetch_blob(
        self, digest: str, first_source: Member | None, checksum: int | None
    ) -> None:
        members = list(self._replica.members.values())
        sources = [first_source] if first_source else []
        sources += [
            member for member in random.sample(members, len(members)) if member not in sources
        ]
        answer_count = 0
        async with (
            self._fetch_semaphore,
            aclosing(self._download_copies(digest, sources)) as copies,
        ):
            async for compressed in copies:
                try:
                    if compressed and await self._blobs.put_compressed(
                        digest, compressed, checksum
                    ):
                        return
                except OSError as error:
                    raise StorageFullError(f"cannot store blob {digest}: {error}") from error
                answer_count += 1
        if answer_count == len(sources):
            raise BlobLostError(f"no host has blob {digest}")
        raise UnavailableError(f"no reachable host has blob {digest}")

    async def fetch_blobs(
        self,
        digests: Collection[str],
        first_source: Member | None,
        checksums: Mapping[str, int | None] = MappingProxyType({}),
    ) -> None:
        """Sync the blobs that this host lacks, from `first_source` or else from any member."""
        fetches = [
            self._tasks.start_once(
                digest, partial(self._fetch_blob, digest, first_source, checksums.get(digest))
            )
            for digest in digests
            if not self._blobs.retain(digest)
        ]
        if fetches:
            with self._blobs.pin(digests):
                await asyncio.wait(fetches)
            for fetch in fetches:
                fetch.result()

    async def distribute_blobs(self, digests: Collection[str], own_member: Member) -> bool:
        """Return whether a majority has copied the blobs, which then delay no other entry."""
        members = self._replica.members
        checksums = {digest: await self._blobs.compute_checksum(digest) for digest in digests}
        request = FetchRequest(own_member, checksums)
        timeout_s = 12 * TRANSFER_TIMEOUT_S + TIMEOUT_PER_BLOB_S * len(digests)
        holder_names = set()

        async def offer(peer: Member) -> None:
            with suppress(UnavailableError):
                await self._rpc.call(peer, messages.FETCH_BLOBS, request, timeout_s)
                holder_names.add(peer.name)

        async with self._get_distribution_semaphore(
            max(_CONCURRENT_OFFER_COUNT // (len(members) or 1), 2)
        ):
            offers = [self._tasks.start(offer(member)) for member in members.values()]
            for offered in asyncio.as_completed(offers):
                await offered
                if messages.is_majority(members, holder_names):
                    return True
        return False
