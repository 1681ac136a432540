"""The compiled programs and compiler stages that a machine's hosts share, or that a worker has.

Nothing here is synced, so every start of a cluster or a worker begins with an empty cache.
Only stages in a directory that `PLAN_CACHE_VARIABLE` names outlive it.
"""

import asyncio
import contextlib
import os
import shutil
import tempfile
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple, NoReturn, Self, TypeVar

from qpunet.compute.gangs.batch_program import ProgramUnavailableError
from qpunet.compute.worker.cached_pages import CachedPages
from qpunet.compute.worker.program_checksums import Checksums, verify_directory
from qpunet.spec.plans import Plan
from qpunet.support.file_locks import FileLock
from qpunet.support.network.concurrency import run_first
from qpunet.support.paths import PLAN_CACHE_VARIABLE, create_directory

_Result = TypeVar("_Result")

_MAX_UNUSED_COUNT, _MAX_UNUSED_DISK_FRACTION = 16, 1 / 8
"""Of the directories that are kept although nothing has them open, and of the free space."""

_LEDGER_BYTES = 256 << 20
"""With less free space, hosts refuse new sweeps."""

_HOST_DISK_FRACTION, _WORKER_DISK_FRACTION = 0.5, 0.8
"""Open programs leave the rest to the ledger, replays and the compiler's stages."""

_MIN_BUDGET_BYTES = 16 << 20
_NEW_PREFIX = "new-"

_VERIFICATION_INTERVAL_S = 10.0
"""During long work, which a damaged program may keep from ever ending."""

_CACHED_PAGES_LIFETIME_S = 60.0
"""Files are hashed again after this long, even if only the memory could have damaged them."""

_verification_threads = ThreadPoolExecutor(4, "verify-programs")
"""The event loop's own threads also write the ledger, which must not wait for these."""


class DirectoryNames(NamedTuple):
    """The directories that hold a plan's programs, by what else they hold."""

    with_decoder: str
    plain: str
    with_reference_sample: str
    with_estimation_file: str


def list_directory_names(plan: Plan) -> DirectoryNames:
    """Return names that identify the contents of the directories of `plan`."""
    digest, with_decoder = plan.program_digest, f"{plan.program_digest}-{plan.decoder_digest}"
    return DirectoryNames(with_decoder, digest, f"{digest}-replay", f"{with_decoder}-estimate")


def _sum_file_sizes(path: Path) -> int:
    return sum(file.stat().st_size for file in path.iterdir())


async def _run_verification(function: Callable[[], _Result]) -> _Result:
    try:
        return await asyncio.get_running_loop().run_in_executor(_verification_threads, function)
    except OSError as error:
        raise ProgramUnavailableError(f"cannot use the compiled programs: {error}") from error


class ProgramDirectory:
    """A directory of programs. A shared lock keeps every host from evicting it until `close`.

    Attributes:
        size_bytes: of its files, from the first `verify` on.
    """

    def __init__(self, path: Path, *, is_shared: bool = True) -> None:
        self.path = path
        self.size_bytes = 0
        self._checksums: Checksums | None = None
        self._verified_pages: CachedPages | None = None
        self._expiry: asyncio.TimerHandle | None = None
        self._lock = FileLock(path, is_shared=is_shared, is_blocking=False)
        try:
            self._require_same_directory()
        except OSError:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Release the lock."""
        self._set_verified_pages(None)
        self._lock.close()

    @property
    def build_id(self) -> str:
        """Differs between two compilations of the same programs. `verify` reads it."""
        assert self._checksums is not None
        return self._checksums.build_id

    async def verify(self) -> None:
        """Raise ProgramUnavailableError unless the files are those that the compiler wrote."""
        self._set_verified_pages(None)
        await _run_verification(self._verify_files)

    def _verify_files(self) -> None:
        self._checksums = verify_directory(self.path, self._checksums)
        self.size_bytes = self.size_bytes or _sum_file_sizes(self.path)

    async def _verify_if_changed(self, keeps_pages: bool) -> None:
        """Like `verify`, but hash no pages that an earlier call has verified and kept."""
        pages = self._verified_pages
        if not keeps_pages:
            await _run_verification(self._verify_files)
        elif pages is None or not await _run_verification(pages.is_unchanged):
            self._set_verified_pages(None)
            self._set_verified_pages(await _run_verification(self._map_and_verify_files))

    def _map_and_verify_files(self) -> CachedPages | None:
        pages = None
        with contextlib.suppress(OSError):
            if self._checksums:
                pages = CachedPages(self._checksums.list_paths(self.path))
        self._verify_files()
        return pages

    def _set_verified_pages(self, pages: CachedPages | None) -> None:
        if self._expiry:
            self._expiry.cancel()
        self._verified_pages, self._expiry = pages, None
        if pages:
            loop = asyncio.get_running_loop()
            self._expiry = loop.call_later(_CACHED_PAGES_LIFETIME_S, self._set_verified_pages, None)

    async def run_verified(
        self, work: Coroutine[Any, Any, _Result], *, keeps_pages: bool = True
    ) -> _Result:
        """Return or raise as `work` does, if the files that it has read are intact afterwards.

        Nodes and subprocesses map the files, so they see damage that occurs after loading too.

        Args:
            keeps_pages: saves the next call's hashing, but the files count as resident meanwhile.

        Raises:
            ProgramUnavailableError: as `verify`.
        """
        try:
            result = await run_first(work, self._verify_periodically(keeps_pages))
        except Exception:
            await self.verify()
            raise
        await self._verify_if_changed(keeps_pages)
        return result

    def delete(self) -> None:
        """Remove the directory. It is renamed first, so that no host opens a part of it."""
        with contextlib.suppress(OSError):
            self._require_same_directory()  # Another host may have replaced it with a rebuild.
            with contextlib.suppress(OSError):  # A full disk has no room for the new name.
                self.path = self.path.rename(
                    tempfile.mkdtemp(prefix="deleted-", dir=self.path.parent)
                )
            shutil.rmtree(self.path, ignore_errors=True)

    def _require_same_directory(self) -> None:
        if not os.path.samestat(os.fstat(self._lock.descriptor), self.path.stat()):
            raise FileNotFoundError(self.path)

    async def _verify_periodically(self, keeps_pages: bool) -> NoReturn:
        while True:
            await asyncio.sleep(_VERIFICATION_INTERVAL_S)
            await self._verify_if_changed(keeps_pages)


class ProgramCache:
    """Directories named by their contents. The least recently opened unused ones are evicted.

    Attributes:
        host_count: how many hosts share it, and have their ledger on its disk; 0 for a worker.
    """

    def __init__(self, directory: Path, host_count: int = 0) -> None:
        self.host_count = host_count
        self.stage_directory = Path(os.environ.get(PLAN_CACHE_VARIABLE) or directory / "stages")
        self.call_directory = directory / "calls"
        self._program_directory = directory / "programs"

    def has_directory(self, name: str) -> bool:
        """Return whether `name` is published."""
        return os.path.isdir(self._program_directory / name)

    def open_directory(self, name: str) -> ProgramDirectory | None:
        """Return the published directory `name`, or None if there is none."""
        try:
            os.utime(self._program_directory / name)
            return ProgramDirectory(self._program_directory / name)
        except OSError:
            return None

    def create_directory(self) -> ProgramDirectory:
        """Return a new empty directory, to fill and publish."""
        create_directory(self._program_directory)
        return ProgramDirectory(
            Path(tempfile.mkdtemp(prefix=_NEW_PREFIX, dir=self._program_directory))
        )

    def publish_directory(self, directory: ProgramDirectory, name: str) -> None:
        """Rename a filled directory to `name`. If that exists, the duplicate keeps its own path."""
        with contextlib.suppress(OSError):
            directory.path = directory.path.rename(self._program_directory / name)

    def compute_budget(self, open_bytes: int) -> int:
        """Return the disk space for one executor's programs, of which it has `open_bytes` open."""
        usable_bytes = self._get_free_bytes() + open_bytes
        budget = _WORKER_DISK_FRACTION * usable_bytes
        if self.host_count:
            budget = _HOST_DISK_FRACTION * (usable_bytes - _LEDGER_BYTES) / self.host_count
        return max(int(budget), _MIN_BUDGET_BYTES)

    def evict(self, *, keeps_recent: bool = True) -> None:
        """Delete the directories that are neither open nor recent. This blocks."""
        entries = []
        for path in self._program_directory.glob("*"):
            with contextlib.suppress(FileNotFoundError):
                entries.append((path.stat().st_mtime_ns, path))
        spare_bytes = keeps_recent * _MAX_UNUSED_DISK_FRACTION * self._get_free_bytes()
        for rank, (_, path) in enumerate(sorted(entries, reverse=True)):
            with contextlib.suppress(OSError):
                if (
                    not any(path.iterdir()) and rank < _MAX_UNUSED_COUNT
                ):  # It is about to be locked.
                    continue
                if rank < _MAX_UNUSED_COUNT and not path.name.startswith(_NEW_PREFIX):
                    spare_bytes -= _sum_file_sizes(path)
                    if spare_bytes >= 0:
                        continue
                with ProgramDirectory(path, is_shared=False) as directory:
                    directory.delete()

    def _get_free_bytes(self) -> int:
        for path in (self._program_directory, *self._program_directory.parents):
            with contextlib.suppress(OSError):  # A cleaner may have deleted it.
                return shutil.disk_usage(path).free
        return 0
