"""The compiled programs and compiler stages that a machine's hosts share, or that a worker has.

Nothing here is synced, so every start of a cluster or a worker begins with an empty cache.
Only stages in a directory that `PLAN_CACHE_VARIABLE` names outlive it.
"""

import asyncio
import contextlib
import os
import shutil
import tempfile
from collections.abc import Coroutine
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple, NoReturn, Self, TypeVar

from qpunet.compute.gangs.batch_program import ProgramUnavailableError
from qpunet.compute.worker.program_checksums import Checksums, verify_directory
from qpunet.spec.plans import Plan
from qpunet.support.file_locks import FileLock
from qpunet.support.network.concurrency import run_first
from qpunet.support.paths import PLAN_CACHE_VARIABLE

_Result = TypeVar("_Result")

_RETAINED_DIRECTORY_COUNT = 16
_LOW_SPACE_BYTES, _LOW_SPACE_DIRECTORY_COUNT = 4 << 30, 2
"""A borrowed machine's temporary directory may be small, or in its memory."""

_VERIFICATION_INTERVAL_S = 10.0
"""During long work, which a damaged program may keep from ever ending."""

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


class ProgramDirectory:
    """A directory of programs. A shared lock keeps every host from evicting it until `close`."""

    def __init__(self, path: Path, *, is_shared: bool = True) -> None:
        self.path = path
        self._checksums: Checksums | None = None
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
        self._lock.close()

    @property
    def build_id(self) -> str:
        """Differs between two compilations of the same programs. `verify` reads it."""
        assert self._checksums is not None
        return self._checksums.build_id

    async def verify(self) -> None:
        """Raise ProgramUnavailableError unless the files are those that the compiler wrote."""
        try:
            self._checksums = await asyncio.get_running_loop().run_in_executor(
                _verification_threads, verify_directory, self.path, self._checksums
            )
        except OSError as error:
            raise ProgramUnavailableError(f"cannot use the compiled programs: {error}") from error

    async def run_verified(self, work: Coroutine[Any, Any, _Result]) -> _Result:
        """Return or raise as `work` does, if the files that it has read are intact afterwards.

        Nodes and subprocesses map the files, so they see damage that occurs after loading too.

        Raises:
            ProgramUnavailableError: as `verify`.
        """
        try:
            result = await run_first(work, self._verify_periodically())
        except Exception:
            await self.verify()
            raise
        await self.verify()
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

    async def _verify_periodically(self) -> NoReturn:
        while True:
            await asyncio.sleep(_VERIFICATION_INTERVAL_S)
            await self.verify()


class ProgramCache:
    """Directories named by their contents. The least recently opened unused ones are evicted."""

    def __init__(self, directory: Path) -> None:
        self.stage_directory = Path(os.environ.get(PLAN_CACHE_VARIABLE) or directory / "stages")
        self.call_directory = directory / "calls"
        self._program_directory = directory / "programs"

    def open_directory(self, name: str) -> ProgramDirectory | None:
        """Return the published directory `name`, or None if there is none."""
        try:
            os.utime(self._program_directory / name)
            return ProgramDirectory(self._program_directory / name)
        except OSError:
            return None

    def create_directory(self) -> ProgramDirectory:
        """Return a new empty directory, to fill and publish."""
        self._program_directory.mkdir(parents=True, exist_ok=True)
        return ProgramDirectory(Path(tempfile.mkdtemp(prefix="new-", dir=self._program_directory)))

    def publish_directory(self, directory: ProgramDirectory, name: str) -> None:
        """Rename a filled directory to `name`. If that exists, the duplicate keeps its own path."""
        with contextlib.suppress(OSError):
            directory.path = directory.path.rename(self._program_directory / name)

    def evict(self) -> None:
        """Delete the directories that are neither open nor recent. This blocks."""
        entries = []
        for path in self._program_directory.glob("*"):
            with contextlib.suppress(FileNotFoundError):
                entries.append((path.stat().st_mtime_ns, path))
        retained_count = _RETAINED_DIRECTORY_COUNT
        with contextlib.suppress(OSError):
            if shutil.disk_usage(self._program_directory).free < _LOW_SPACE_BYTES:
                retained_count = _LOW_SPACE_DIRECTORY_COUNT
        for _, path in sorted(entries)[:-retained_count]:
            with contextlib.suppress(OSError), ProgramDirectory(path, is_shared=False) as directory:
                directory.delete()
