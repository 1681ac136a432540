"""A cluster that has keys and a token only while it runs, so that its directory can be published.

The watchdog deletes them when it stops. The next start issues a new authority and a new token, and
the agents replace the administrator's token in the ledger. The watchdog imports this module, so it
imports neither the ledger nor TLS.
"""

import contextlib
from pathlib import Path

from qpunet.deployment.machine import DataDirectory
from qpunet.durable_files import create_private_directory, delete_durably, write_durably
from qpunet.errors import QpunetError

_MARKER_NAME = "temporary-keys"


def enable_temporary_keys(data_directory: Path) -> None:
    """Make the one-machine cluster of `data_directory`, which may be new, keep no keys at rest."""
    with contextlib.suppress(OSError):  # The start reports a directory that cannot be used.
        create_private_directory(data_directory)
        if not (data_directory / _MARKER_NAME).exists():
            write_durably(data_directory / _MARKER_NAME, b"")


def has_temporary_keys(directory: DataDirectory) -> bool:
    """Return whether `enable_temporary_keys` applies to the existing cluster of `directory`."""
    with contextlib.suppress(QpunetError):
        settings = directory.read_settings() if (directory.path / _MARKER_NAME).exists() else None
        return bool(settings and settings.is_standalone)
    return False


def delete_temporary_keys(directory: DataDirectory) -> None:
    """Delete the secrets of a stopped cluster, in an order that the next start can repair."""
    if has_temporary_keys(directory):
        paths = [directory.client_file, directory.token_file, directory.path / "join.json"]
        for path in [*paths, *directory.path.glob("identity/*/key.pem")]:
            delete_durably(path)
