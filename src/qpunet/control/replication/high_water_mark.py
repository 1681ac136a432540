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
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from qpunet.control.ledger.model import Position
from qpunet.control.replication.protocol.host_state import DiskProgress
from qpunet.support.network.identity import HostIdentity
from qpunet.support.network.members import Member

_RECORD_BYTES = 4096
"""One page: a write replaces it whole even if the process is killed, and needs no free space."""

_MIN_DELETION_AGE_S = 3600.0
"""A data directory is also absent while it is being replaced with an older copy."""

_logger = logging.getLogger(__name__)


class _Mark(msgspec.Struct, frozen=True):
    """`progress` is None if the host may already have lost something.

    Attributes:
        member: a former member and its replacement may run on one machine. Version 1 lacks it.
    """

    identity_directory: str
    progress: DiskProgress | None = None
    membership_index: int = 0
    version: int = 2
    membership_epoch: int | None = None
    acknowledged_position: Position = Position()
    member: Member | None = None


def get_mark_path(identity: HostIdentity) -> Path:
    """Return the file of the mark. A copy of the data directory has the same one."""
    key = hashlib.sha256(identity.credentials.ca_path.read_bytes() + identity.name.encode())
    return Path(f"/dev/shm/qpunet-{os.getuid()}", key.hexdigest()[:32])


def _read_mark(path: Path) -> _Mark | None:
    with suppress(FileNotFoundError, msgspec.DecodeError):
        return msgspec.json.decode(path.read_bytes(), type=_Mark)
    return None


@contextmanager
def keep_mark(identity: HostIdentity) -> Iterator[None]:
    """Keep the mark of a stopped host whose authority the block replaces, unless it is a copy."""
    path = get_mark_path(identity) if identity.credentials.ca_path.exists() else None
    yield
    with suppress(OSError):
        mark = _read_mark(path) if path else None
        if path and mark and mark.identity_directory == str(identity.identity_directory):
            path.rename(get_mark_path(identity))


def _adopt_mark(stored: _Mark | None, new: _Mark) -> _Mark:
    """Return what the host of `new` knows from `stored`.

    A copy of the data directory at another path is not expected to hold the original's records.
    So the mark names the directory that made `progress`, until `record_progress` replaces that.
    """
    if stored is None or stored.member not in (None, new.member):
        return new
    position = stored.progress.head_position if stored.progress else stored.acknowledged_position
    return replace(
        new,
        identity_directory=stored.identity_directory,
        progress=stored.progress,
        membership_index=stored.membership_index,
        membership_epoch=stored.membership_epoch,
        acknowledged_position=(
            position if stored.identity_directory == new.identity_directory else Position()
        ),
    )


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
        self._identity_directory = str(identity.identity_directory)
        self._mark = _Mark(self._identity_directory, member=identity.member)
        self._path = get_mark_path(identity)
        self._descriptor: int | None = None
        try:
            _prepare_directory(self._path.parent)
            self._descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
            self._write_mark(_adopt_mark(_read_mark(self._path), self._mark))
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
        """The latest `KnownMembership.index` that the host has had."""
        return self._mark.membership_index

    @property
    def membership_epoch(self) -> int | None:
        """The `KnownMembership.epoch` of `membership_index`."""
        return self._mark.membership_epoch

    @property
    def acknowledged_position(self) -> Position:
        """The head of the last `progress`, which stays when that becomes None."""
        return self._mark.acknowledged_position

    def _write_mark(self, mark: _Mark) -> None:
        self._mark = mark
        if self._descriptor is not None:
            try:
                os.pwrite(self._descriptor, msgspec.json.encode(mark).ljust(_RECORD_BYTES), 0)
            except OSError as error:
                self._discard_file(error)

    def record_progress(self, progress: DiskProgress | None) -> None:
        """Store `progress`. The host must not have told any other host of it yet."""
        position = progress.head_position if progress else self.acknowledged_position
        mark = replace(
            self._mark,
            identity_directory=self._identity_directory,
            progress=progress,
            acknowledged_position=position,
        )
        if mark != self._mark:
            self._write_mark(mark)

    def record_membership(self, index: int, epoch: int | None = None) -> None:
        """Store the position of a change of members, unless a later one is stored."""
        if (epoch or 0, index) > (self.membership_epoch or 0, self.membership_index):
            self.replace_membership(index, epoch)

    def replace_membership(self, index: int, epoch: int | None) -> None:
        """Store the position of a change of members. The stored one may be of another history."""
        self._write_mark(replace(self._mark, membership_index=index, membership_epoch=epoch))

    def close(self) -> None:
        """Close the file, which stays."""
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None
