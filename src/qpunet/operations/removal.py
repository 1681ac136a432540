"""Removes a host from its cluster, and deletes its files if they are in this data directory.

Once the cluster has confirmed the removal, `identity/NAME.leaving` records that. Only that file
permits a deletion, and any later command that finds it completes the deletion. Before that,
`identity/NAME/removal-requested` records that the cluster may have removed the host. After a
removal without a name, `identity/last.left` tells its repetition from a request for the next host.
"""

import contextlib
import logging
import os
import signal
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from qpunet.operations.administrator_files import update_client_file
from qpunet.operations.machine import DataDirectory, lock_directory
from qpunet.support.durable_files import delete_durably, sync_path, write_durably
from qpunet.support.errors import InvalidInputError, QpunetError, UnavailableError
from qpunet.support.network.identity import (
    AUTHORITY_FILE_NAME,
    JOIN_FILE_NAME,
    delete_host,
    load_identity,
)

_MARKER_SUFFIX = ".leaving"
_REQUEST_FILE_NAME = "removal-requested"
_LAST_REMOVAL_PATH = Path("identity", "last.left")

_logger = logging.getLogger(__name__)


def list_leaving_names(directory: DataDirectory) -> list[str]:
    """Return the removed hosts whose deletion is not complete."""
    return [path.stem for path in directory.path.glob(f"identity/[a-z0-9]*{_MARKER_SUFFIX}")]


def find_unconfirmed_removal(directory: DataDirectory) -> str | None:
    """Return the host whose removal was requested, if the outcome is unknown."""
    paths = directory.path.glob(f"identity/*/{_REQUEST_FILE_NAME}")
    return next((path.parent.name for path in paths), None)


@contextlib.contextmanager
def _record_request(directory: DataDirectory, name: str) -> Iterator[None]:
    """Record the removal of a local host that the block requests, unless that is refused."""
    path = directory.path / "identity" / name / _REQUEST_FILE_NAME
    if is_first_request := path.parent in directory.path.glob("identity/*") and not path.exists():
        path.touch(0o600)
        sync_path(path.parent)
    try:
        yield
    except QpunetError as error:
        if is_first_request and not isinstance(error, UnavailableError):
            delete_durably(path)
        raise


def list_host_names(data_directory: Path) -> list[str]:
    """Return the directory's hosts, the last of which is the next to leave. Raise if none."""
    directory = DataDirectory(data_directory)
    settings = directory.read_settings()
    names = [*(settings.ports if settings else ()), *list_leaving_names(directory)]
    if not names:
        raise InvalidInputError(f"--data-dir is {data_directory}, which holds no host")
    return list(dict.fromkeys(names))


def resolve_unconfirmed_removal(data_directory: Path, name: str) -> None:
    """Finish the removal of the host `name` if the cluster has made it, and else forget it."""
    import asyncio

    from qpunet.operations.administration import list_members

    with lock_directory(data_directory) as directory:
        if name in asyncio.run(list_members(directory.path)):
            delete_durably(directory.path / "identity" / name / _REQUEST_FILE_NAME)
            return
    remove_host(data_directory, name)


def _cancel_join(directory: DataDirectory, name: str) -> bool:
    """Stop the directory's only host if it has never joined, and return whether that is so."""
    import asyncio

    from qpunet.operations.administration import has_never_joined

    identity = load_identity(directory.path, name)
    if not asyncio.run(has_never_joined(identity)):
        return False
    directory.stop_watchdog()
    return asyncio.run(has_never_joined(identity))  # It may have joined before it stopped.


def _read_last_removal(path: Path, host_names: list[str]) -> str | None:
    """Return the host that a command without a name has removed, unless it has joined again."""
    name = path.read_text() if path.exists() else None
    return None if name in host_names else name


def remove_host(data_directory: Path, host_name: str | None) -> str:
    """Remove the host `host_name`, by default the directory's last one, and return its name."""
    import asyncio

    from qpunet.operations.administration import change_member

    # Chosen before the lock, so that a command that waits for an equal one removes no other host.
    initial_names = list_host_names(data_directory)
    name = host_name or initial_names[-1]
    with lock_directory(data_directory) as directory:
        finish_removals(directory)
        settings = directory.read_settings()
        names = list(settings.ports if settings else ())
        if name in initial_names and name not in names:
            return name
        last_removal_path = directory.path / _LAST_REMOVAL_PATH
        if not host_name and (removed_name := _read_last_removal(last_removal_path, names)):
            _logger.warning("To remove %s too, repeat the command with --host %s", name, name)
            return removed_name
        if name in names[:-1]:
            raise InvalidInputError(f"--host is {name}, but {names[-1]} must leave first")
        if not (names == [name] and _cancel_join(directory, name)):
            with _record_request(directory, name):
                asyncio.run(change_member(directory.path, "remove", name))
        if name in names:
            if host_name or names == [name]:
                delete_durably(last_removal_path)
            else:
                write_durably(last_removal_path, name.encode())
            write_durably(_get_marker(directory, name), b"")
            finish_removals(directory)
    return name


def finish_removals(directory: DataDirectory) -> None:
    """Stop and delete the hosts that have left. The caller holds the directory's lock."""
    for name in list_leaving_names(directory):
        settings = directory.read_settings()
        if settings and (ports := {n: p for n, p in settings.ports.items() if n != name}):
            settings = replace(settings, ports=ports)
            directory.write_settings(settings)
            if watchdog_pid := directory.get_watchdog_pid():
                os.kill(watchdog_pid, signal.SIGHUP)
            update_client_file(directory, settings)
        else:
            write_durably(directory.left_marker, name.encode())
            directory.stop_watchdog()
            delete_durably(directory.path / JOIN_FILE_NAME)
            delete_durably(directory.path / AUTHORITY_FILE_NAME)
            delete_durably(directory.status_token_file)
            delete_durably(directory.settings_file)
        identity_directory = directory.path / "identity" / name
        if (identity_directory / "host.json").exists():
            delete_host(load_identity(directory.path, name))
        for path in (identity_directory, directory.path / name, _get_marker(directory, name)):
            delete_durably(path)


def _get_marker(directory: DataDirectory, name: str) -> Path:
    return directory.path / "identity" / f"{name}{_MARKER_SUFFIX}"
