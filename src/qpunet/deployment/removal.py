"""Removes a host from its cluster, and deletes its files if they are in this data directory.

Once the cluster has confirmed the removal, `identity/NAME.leaving` records that. Only that file
permits a deletion, and any later command that finds it completes the deletion.
"""

import os
import signal
from pathlib import Path

from msgspec.structs import replace

from qpunet.deployment.administrator_files import update_client_file
from qpunet.deployment.machine import DataDirectory, lock_directory
from qpunet.durable_files import delete_durably, write_durably
from qpunet.errors import InvalidInputError
from qpunet.network.identity import JOIN_FILE_NAME, delete_host, load_identity

_MARKER_SUFFIX = ".leaving"


def list_leaving_names(directory: DataDirectory) -> list[str]:
    """Return the removed hosts whose deletion is not complete."""
    return [path.stem for path in directory.path.glob(f"identity/[a-z0-9]*{_MARKER_SUFFIX}")]


def list_host_names(data_directory: Path) -> list[str]:
    """Return the directory's hosts, the last of which is the next to leave. Raise if none."""
    directory = DataDirectory(data_directory)
    settings = directory.read_settings()
    names = [*(settings.ports if settings else ()), *list_leaving_names(directory)]
    if not names:
        raise InvalidInputError(f"--data-dir is {data_directory}, which holds no host")
    return list(dict.fromkeys(names))


def remove_host(data_directory: Path, host_name: str | None) -> str:
    """Remove the host `host_name`, by default the directory's last one, and return its name."""
    import asyncio

    from qpunet.deployment.administration import change_member

    # Chosen before the lock, so that a command that waits for an equal one removes no other host.
    initial_names = list_host_names(data_directory)
    name = host_name or initial_names[-1]
    with lock_directory(data_directory) as directory:
        finish_removals(directory)
        settings = directory.read_settings()
        names = list(settings.ports if settings else ())
        if name in initial_names and name not in names:
            return name
        if name in names[:-1]:
            raise InvalidInputError(f"--host is {name}, but {names[-1]} must leave first")
        asyncio.run(change_member(directory.path, "remove", name))
        if name in names:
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
            delete_durably(directory.settings_file)
        identity_directory = directory.path / "identity" / name
        if (identity_directory / "host.json").exists():
            delete_host(load_identity(directory.path, name))
        for path in (identity_directory, directory.path / name, _get_marker(directory, name)):
            delete_durably(path)


def _get_marker(directory: DataDirectory, name: str) -> Path:
    return directory.path / "identity" / f"{name}{_MARKER_SUFFIX}"
