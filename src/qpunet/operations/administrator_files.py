"""The administrator's token and client file in a data directory. No token is ever overwritten."""

import contextlib
import secrets

from qpunet.operations.client_file import ClientSettings, read_client_file
from qpunet.operations.machine import DataDirectory, MachineSettings
from qpunet.support.durable_files import write_durably
from qpunet.support.errors import InvalidInputError
from qpunet.support.network.identity import load_identity

ADMINISTRATOR_NAME = "admin"


def ensure_token(directory: DataDirectory) -> str:
    """Return the token for a new ledger. It is stored first, so that it cannot be lost."""
    if not read_token(directory):
        write_durably(directory.token_file, secrets.token_urlsafe(32).encode())
    return read_token(directory)


def move_credentials_aside(directory: DataDirectory) -> None:
    """Keep a former cluster's token out of the directory's next cluster."""
    directory.move_aside(directory.token_file)
    directory.move_aside(directory.client_file)


def read_own_client_file(directory: DataDirectory, authority: str | None) -> ClientSettings | None:
    """Return the directory's client file, if it is valid and trusts `authority`."""
    with contextlib.suppress(InvalidInputError):
        client = read_client_file(directory.client_file)
        return client if client.ca_certificate == authority else None
    return None


def _read_authority(directory: DataDirectory, settings: MachineSettings) -> str | None:
    if not settings.uses_tls:
        return None
    return load_identity(directory.path, next(iter(settings.ports))).credentials.ca_path.read_text()


def ensure_status_token(directory: DataDirectory) -> None:
    """Create the status token of a stopped directory, unless it has one."""
    if not directory.read_status_token():
        write_durably(directory.status_token_file, secrets.token_urlsafe(32).encode())


def read_status_settings(directory: DataDirectory) -> ClientSettings | None:
    """Return the settings that get the status from the directory's hosts, if those run."""
    token = directory.read_status_token()
    if not (token and directory.get_watchdog_pid() and (settings := directory.read_settings())):
        return None
    endpoints = tuple(map(settings.get_endpoint, settings.ports))
    return ClientSettings(endpoints, token, _read_authority(directory, settings))


def update_client_file(directory: DataDirectory, settings: MachineSettings) -> ClientSettings:
    """Bring the client file's endpoints up to date, and return those of this machine.

    The file's token stays, since the administrator may have replaced the first one. The result has
    an empty token on a machine without one.
    """
    authority = _read_authority(directory, settings)
    endpoints = tuple(map(settings.get_endpoint, settings.ports))
    stored = read_own_client_file(directory, authority)
    token = stored.token if stored else read_token(directory)
    kept_endpoints = stored.endpoints if stored and not settings.is_standalone else ()
    updated = ClientSettings(tuple(dict.fromkeys(endpoints + kept_endpoints)), token, authority)
    if token and updated != stored:
        if stored is None:
            directory.move_aside(directory.client_file)
        write_durably(directory.client_file, updated.format_toml().encode())
    return ClientSettings(endpoints, token, authority)


def read_token(directory: DataDirectory) -> str:
    """Return the contents of the token file, or an empty string if there is none."""
    return directory.token_file.read_text().strip() if directory.token_file.exists() else ""
