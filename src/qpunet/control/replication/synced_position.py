"""The position of a host's last synced record, kept on its disk apart from the ledger.

SQLite silently drops the commits that follow damage to its write-ahead log. This file shows that,
and a rollback of the state directory, also after a reboot. It is written after the record, so it is
never ahead of an undamaged ledger. It holds the epoch, the index and its own inode number.
"""

import logging
import os
from contextlib import suppress
from pathlib import Path

import msgspec

from qpunet.control.ledger.model import Position
from qpunet.support.durable_files import sync_path
from qpunet.support.network.identity import HostIdentity, decode_checksummed, encode_checksummed

_FILE_BYTES = 128
"""The file is overwritten in place, which needs no free space."""

_logger = logging.getLogger(__name__)


def get_position_path(identity: HostIdentity) -> Path:
    """Return the file of the position."""
    return identity.identity_directory / "synced-position.json"


def read_synced_position(identity: HostIdentity) -> Position:
    """Return the stored position, or the lowest one if the file is missing or damaged."""
    with suppress(OSError, ValueError, msgspec.DecodeError):
        return decode_checksummed(get_position_path(identity).read_bytes(), Position)
    return Position()


def has_copied_position(identity: HostIdentity) -> bool:
    """Return whether the file is a copy, which may have been made later than the ledger's."""
    path = get_position_path(identity)
    with suppress(OSError, ValueError, msgspec.DecodeError):
        return decode_checksummed(path.read_bytes(), tuple[int, int, int])[2] != path.stat().st_ino
    return False


def delete_copied_position(identity: HostIdentity) -> None:
    """Delete the file of a stopped host if it is a copy."""
    if has_copied_position(identity):
        get_position_path(identity).unlink()


def write_synced_position(identity: HostIdentity, position: Position, *, is_durable: bool) -> None:
    """Store `position`. A failure leaves a lower one, which is no reason to refuse the record."""
    path = get_position_path(identity)
    try:
        with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", buffering=0) as file:
            status = os.fstat(file.fileno())
            is_new, document = not status.st_size, (position.epoch, position.index, status.st_ino)
            file.write(encode_checksummed(document).ljust(_FILE_BYTES))
            if is_durable:
                os.fdatasync(file.fileno())
        if is_new:
            sync_path(path.parent)
    except OSError as error:
        _logger.info("cannot write %s: %s", path, error)
