"""A cluster that has keys and a token only while it runs, so that its directory can be published.

The watchdog deletes them when it stops. The next start issues a new authority and a new token, and
the agents replace the administrator's token in the ledger. The watchdog imports this module, so it
imports neither the ledger nor TLS.
"""

import contextlib
from pathlib import Path

from qpunet.operations.machine import DataDirectory, lock_directory
from qpunet.support.durable_files import create_private_directory, delete_durably, write_durably
from qpunet.support.errors import QpunetError

_MARKER_NAME = "temporary-keys"
_PERMANENT_MARKER_NAME = "permanent-keys"
_KEY_FILE_NAMES = ("authority.json", "join.json")
_MARKER_TEXT = b"qpunet reads only the name of this file.\n"  # Some copy tools omit empty files.


def enable_temporary_keys(data_directory: Path) -> None:
    """Make the one-machine cluster of `data_directory`, which may be new, keep no keys at rest."""
    with contextlib.suppress(OSError):  # The start reports a directory that cannot be used.
        create_private_directory(data_directory)
        if not (data_directory / _MARKER_NAME).exists():
            write_durably(data_directory / _MARKER_NAME, _MARKER_TEXT)


def choose_key_lifetime(data_directory: Path, has_earlier_output: bool) -> None:
    """Enable temporary keys, unless another command than `run` or `solve` created the cluster.

    The choice is stored, because the calling command changes the evidence for it.

    Args:
        has_earlier_output: whether the parent directory holds the output of an earlier command.
            Up to version 0.3, only that and a start without `detach` identify such a cluster.
    """
    with contextlib.suppress(OSError), lock_directory(data_directory) as directory:
        if _has_any_entry(directory, _MARKER_NAME, _PERMANENT_MARKER_NAME):
            return
        is_new = not _has_any_entry(directory, "machine.json", *_KEY_FILE_NAMES, "founding-*")
        was_attached = directory.users_file.exists() and not directory.get_watchdog_pid()
        if is_new or (has_earlier_output and was_attached):
            enable_temporary_keys(data_directory)
        else:
            write_durably(data_directory / _PERMANENT_MARKER_NAME, _MARKER_TEXT)


def _has_any_entry(directory: DataDirectory, *patterns: str) -> bool:
    return any(any(directory.path.glob(pattern)) for pattern in patterns)


def has_temporary_keys(directory: DataDirectory) -> bool:
    """Return whether `enable_temporary_keys` applies to the existing cluster of `directory`."""
    with contextlib.suppress(QpunetError):
        if (directory.path / _MARKER_NAME).exists():
            settings = directory.read_settings()
            return settings.is_standalone if settings else _has_any_entry(directory, "*/ledger")
    return False


def _list_secret_files(directory: DataDirectory) -> list[Path]:
    key_files = [directory.path / name for name in _KEY_FILE_NAMES]
    host_keys = directory.path.glob("identity/*/key.pem")
    return [directory.client_file, directory.token_file, *key_files, *host_keys]


def delete_temporary_keys(directory: DataDirectory) -> None:
    """Delete the secrets of a stopped cluster, in an order that the next start can repair."""
    if has_temporary_keys(directory):
        for path in [*_list_secret_files(directory), directory.status_token_file]:
            delete_durably(path)
