"""A worker's private directories, for its cache and its nodes' sockets."""

import contextlib
import os
import shutil
import socket
import tempfile
from collections.abc import Iterator
from pathlib import Path

from qpunet.support.errors import InvalidInputError
from qpunet.support.file_locks import FileLock

_LOCK_FILE_NAME = "lock"
_MARKER_FILE_NAME = "marker"
"""A cleaner may skip the locked file."""


def has_been_emptied(work_directory: Path) -> bool:
    """Return whether something has deleted the files of a result of `create_work_directory`."""
    return not all((work_directory / x).exists() for x in (_LOCK_FILE_NAME, _MARKER_FILE_NAME))


class WorkDirectory:
    """A directory whose locked file tells other workers that it is in use."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._lock = self._create_lock()

    def restore_lock(self) -> None:
        """After a cleaner, let a successor again find the directory if this worker is killed."""
        with contextlib.suppress(OSError):
            if not (self.path / _LOCK_FILE_NAME).exists():
                self.close()
                self._lock = self._create_lock()

    def close(self) -> None:
        self._lock.close()

    def _create_lock(self) -> FileLock:
        lock = FileLock(self.path / "new-lock", create_mode=0o600)
        try:
            os.rename(self.path / "new-lock", self.path / _LOCK_FILE_NAME)
        except OSError:
            lock.close()
            raise
        return lock


@contextlib.contextmanager
def create_work_directory(parent: Path | None) -> Iterator[WorkDirectory]:
    """Yield a new directory in `parent`, and delete those that this machine's killed workers left.

    Any number of workers and machines may share `parent`. The default is the temporary directory.
    """
    option_name = "--cache-dir" if parent else "TMPDIR"
    parent = (parent or Path(tempfile.gettempdir())).absolute()
    prefix = f"qpunet-worker-{os.getuid()}-{socket.gethostname()}."
    with contextlib.ExitStack() as cleanup:
        try:
            parent.mkdir(0o700, parents=True, exist_ok=True)
            path = Path(tempfile.mkdtemp(prefix=prefix, dir=parent))
            cleanup.callback(shutil.rmtree, path, ignore_errors=True)
            directory = cleanup.enter_context(contextlib.closing(WorkDirectory(path)))
            (path / _MARKER_FILE_NAME).touch()
        except OSError as error:
            reason = error.strerror or error
            raise InvalidInputError(
                f"cannot use the directory {parent}: {reason}; change {option_name}"
            ) from error
        for other_path in parent.glob(f"{prefix}*/{_LOCK_FILE_NAME}"):
            with contextlib.suppress(OSError):
                FileLock(other_path, is_blocking=False).close()  # NFS deletes no open file.
                shutil.rmtree(other_path.parent)
        yield directory
