"""The compiled programs and compiler stages that a machine's hosts share, or that a worker has.

Nothing here is synced, so every start of a cluster or a worker begins with an empty cache.
Only stages in a directory that `PLAN_CACHE_VARIABLE` names outlive it.
"""

import contextlib
import fcntl
import os
import shutil
import tempfile
from pathlib import Path
from typing import NamedTuple, Self

from qpunet.paths import PLAN_CACHE_VARIABLE
from qpunet.spec.plans import Plan

_RETAINED_DIRECTORY_COUNT = 16
_LOW_SPACE_BYTES, _LOW_SPACE_DIRECTORY_COUNT = 4 << 30, 2
"""A borrowed machine's temporary directory may be small, or in its memory."""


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

    def __init__(self, path: Path, lock_mode: int = fcntl.LOCK_SH) -> None:
        self.path = path
        self._descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(self._descriptor, lock_mode | fcntl.LOCK_NB)
            if not os.path.samestat(os.fstat(self._descriptor), path.stat()):
                raise FileNotFoundError(path)
        except OSError:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Release the lock."""
        os.close(self._descriptor)

    def delete(self) -> None:
        """Remove the directory. It is renamed first, so that no host opens a part of it."""
        with contextlib.suppress(FileNotFoundError):
            self.path = self.path.rename(tempfile.mkdtemp(prefix="deleted-", dir=self.path.parent))
        shutil.rmtree(self.path, ignore_errors=True)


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
        except (FileNotFoundError, BlockingIOError):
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
            with contextlib.suppress(OSError), ProgramDirectory(path, fcntl.LOCK_EX) as directory:
                directory.delete()
