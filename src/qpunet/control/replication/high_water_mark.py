"""How far a host had come, kept in the machine's memory so that it outlives the process.

A host that restarts cannot tell from its disk whether that was rolled back. The mark is not on the
disk, and a reboot removes it. So a disk that reaches the mark has lost nothing, and a host without
a mark knows nothing.
"""

import hashlib
import logging
import os
import stat
import time
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from qpunet.control.replication.protocol.host_state import DiskProgress
from qpunet.support.network.identity import HostIdentity

_RECORD_BYTES = 4096
"""One page: a write replaces it whole even if the process is killed, and needs no free space."""

_MIN_DELETION_AGE_S = 3600.0
"""A data directory is also absent while it is being replaced with an older copy."""

_logger = logging.getLogger(__name__)


class _Mark(msgspec.Struct, frozen=True):
    """`progress` is None if the host may already have lost something."""

    identity_directory: str
    progress: DiskProgress | None = None
    membership_index: int = 0
    version: int = 1


def get_mark_path(identity: HostIdentity) -> Path:
    """Return the file of the mark. A copy of the data directory has the same one."""
    key = hashlib.sha256(identity.credentials.ca_path.read_bytes() + identity.name.encode())
    return Path(f"/dev/shm/qpunet-{os.getuid()}", key.hexdigest()[:32])


def _read_mark(path: Path) -> _Mark | None:
    with suppress(FileNotFoundError, msgspec.DecodeError):
        return msgspec.json.decode(path.read_bytes(), type=_Mark)
    return None


def _prepare_directory(directory: Path) -> None:
    """Create `directory`, or delete from it the marks of the hosts that no longer exist."""
    directory.mkdir(mode=0o700, exist_ok=True)
    status = directory.lstat()
    if (status.st_uid, status.st_mode) != (os.getuid(), stat.S_IFDIR | 0o700):
        raise PermissionError(f"{directory} is not a private directory of this user")
    deletion_time = time.time() - _MIN_DELETION_AGE_S
    for path in directory.iterdir():
        with suppress(FileNotFoundError):
            mark = _read_mark(path) if path.stat().st_mtime < deletion_time else None
            if mark and not os.path.exists(mark.identity_directory):
                path.unlink()


class HighWaterMark:
    """The mark of one host. Without a usable `/dev/shm`, every start is like one after a reboot."""

    def __init__(self, identity: HostIdentity) -> None:
        self._mark = _Mark(str(identity.identity_directory))
        self._path = get_mark_path(identity)
        self._descriptor: int | None = None
        try:
            _prepare_directory(self._path.parent)
            self._descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
            stored = _read_mark(self._path) or self._mark
            self._write_mark(replace(stored, identity_directory=self._mark.identity_directory))
        except OSError as error:
            self._discard_file(error)

    def _discard_file(self, error: OSError) -> None:
        """A mark that falls behind would let an old disk pass."""
        _logger.warning("a restart will count as a reboot: %s", error)
        with suppress(OSError):
            self._path.unlink()
        self.close()

    @property
    def progress(self) -> DiskProgress | None:
        """What a disk must hold to include everything that the host has acknowledged."""
        return self._mark.progress

    @property
    def membership_index(self) -> int:
        """The highest `KnownMembership.index` that the host has had."""
        return self._mark.membership_index

    def _write_mark(self, mark: _Mark) -> None:
        self._mark = mark
        if self._descriptor is not None:
            try:
                os.pwrite(self._descriptor, msgspec.json.encode(mark).ljust(_RECORD_BYTES), 0)
            except OSError as error:
                self._discard_file(error)

    def record_progress(self, progress: DiskProgress | None) -> None:
        """Store `progress`. The host must not have told any other host of it yet."""
        if progress != self._mark.progress:
            self._write_mark(replace(self._mark, progress=progress))

    def record_membership(self, index: int) -> None:
        """Raise `membership_index` to `index`."""
        self._write_mark(replace(self._mark, membership_index=max(index, self.membership_index)))

    def close(self) -> None:
        """Close the file, which stays."""
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None
