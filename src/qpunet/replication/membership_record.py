"""A copy of `KnownMembership.index` in the user's state directory.

It outlives both a reboot and a rollback of the whole data directory, so a host whose directory is
from before other hosts joined still waits for them.
"""

from contextlib import suppress
from pathlib import Path

from qpunet.durable_files import create_private_directory, write_durably
from qpunet.network.identity import HostIdentity
from qpunet.paths import get_state_directory
from qpunet.replication.high_water_mark import get_mark_path


def get_membership_record_path(identity: HostIdentity) -> Path:
    """Return the file of the record. A copy of the data directory has the same one."""
    return get_state_directory() / "memberships" / get_mark_path(identity).name


def read_membership_record(identity: HostIdentity) -> int:
    """Return the stored ledger index, or 0."""
    with suppress(OSError, RuntimeError, ValueError):  # The user may have no home directory.
        return int(get_membership_record_path(identity).read_bytes())
    return 0


def write_membership_record(identity: HostIdentity, index: int) -> None:
    """Raise the stored ledger index to `index`."""
    if index > read_membership_record(identity):
        path = get_membership_record_path(identity)
        create_private_directory(path.parent)
        write_durably(path, b"%d\n" % index)
