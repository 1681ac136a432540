"""Advisory locks on files and directories. No other module calls `fcntl.flock`.

NFS grants an exclusive lock only to a descriptor that is open for writing, and a shared lock only
to one that is open for reading (flock(2)). A lock on a directory excludes only this machine's
processes there.
"""

import fcntl
import os
from pathlib import Path
from typing import Self

from qpunet.support.errors import QpunetError


class FileLockError(QpunetError, OSError):
    """The file system has no locks, like NFS without a lock daemon or Lustre with `noflock`."""


class FileLock:
    """A lock on `path` from construction until `close`, the end of a `with` block or exit.

    Args:
        create_mode: the permissions with which a missing file is created. None creates no file.

    Attributes:
        descriptor: readable. For a file it is also writable, unless the lock is shared and
            `create_mode` is None.

    Raises:
        BlockingIOError: `is_blocking` is false, and a conflicting lock exists.
        FileLockError: the file system refuses the lock.
        OSError: `path` cannot be opened.
    """

    def __init__(
        self,
        path: Path,
        *,
        is_shared: bool = False,
        is_blocking: bool = True,
        create_mode: int | None = None,
    ) -> None:
        self.path, self._owner_pid = path, os.getpid()
        if create_mode is not None:
            self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT, create_mode)
        else:
            is_read_only = is_shared or path.is_dir()
            self.descriptor = os.open(path, os.O_RDONLY if is_read_only else os.O_RDWR)
        operation = fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX
        try:
            self._acquire(operation if is_blocking else operation | fcntl.LOCK_NB)
        except BaseException:
            os.close(self.descriptor)
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def has_current_file(self) -> bool:
        """Return whether `path` still names the locked file. NFS renames a deleted open file."""
        try:
            return os.path.samestat(os.fstat(self.descriptor), self.path.stat())
        except (FileNotFoundError, NotADirectoryError):
            return False

    def try_upgrade(self) -> bool:
        """Make a shared lock with a `create_mode` exclusive, and return whether that succeeded.

        It fails in a forked child, and if another lock exists. The latter may drop the shared lock.
        """
        if os.getpid() != self._owner_pid:
            return False
        try:
            self._acquire(fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True

    def close(self) -> None:
        """Release the lock, even if a forked child has the descriptor. In a child, keep it."""
        descriptor, self.descriptor = self.descriptor, -1
        if descriptor >= 0:
            try:
                if os.getpid() == self._owner_pid:
                    fcntl.flock(descriptor, fcntl.LOCK_UN)
            finally:
                os.close(descriptor)

    def _acquire(self, operation: int) -> None:
        try:
            fcntl.flock(self.descriptor, operation)
        except BlockingIOError:
            raise
        except OSError as error:
            raise FileLockError(
                f"cannot lock {self.path}: {error.strerror}; use a directory on a local disk, or "
                "on a network file system with file locks (NFS with its lock service, Lustre "
                "mounted with flock)"
            ) from error
