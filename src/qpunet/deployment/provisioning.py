"""Creates and updates the contents of a data directory. Nothing here starts a process."""

import contextlib
import secrets
from pathlib import Path

from msgspec.structs import replace

from qpunet.deployment.client_file import ClientSettings
from qpunet.deployment.hosts import (
    create_first_host,
    create_joining_host,
    create_local_hosts,
    read_successor_file,
    require_same_cluster,
)
from qpunet.deployment.machine import (
    LOOPBACK_ADDRESS,
    DataDirectory,
    MachineSettings,
)
from qpunet.deployment.ports import PORT_COUNT, PortReservations
from qpunet.durable_files import write_durably
from qpunet.errors import InvalidInputError
from qpunet.ledger.entries import AddUser
from qpunet.ledger.model import hash_token
from qpunet.network import identity

ADMINISTRATOR_NAME = "admin"
_DEFAULT_HOST_COUNT = 3


def _add_administrator(directory: DataDirectory) -> list[AddUser]:
    """Return a new ledger's first entries. The token is stored first, so that it cannot be lost."""
    if not directory.token_file.exists():
        write_durably(directory.token_file, secrets.token_urlsafe(32).encode())
    name = ADMINISTRATOR_NAME
    if successor := read_successor_file(directory.path):  # The former token stays valid.
        name += f"-{len(successor.predecessors) + 1}"
    return [AddUser(name, hash_token(directory.token_file.read_text()), True)]


def provision_standalone(
    directory: DataDirectory,
    host_count: int | None,
    first_port: int | None,
    is_running: bool,
    reservations: PortReservations,
) -> MachineSettings:
    """Return settings with at least `host_count` hosts, whose identities exist by then.

    A host keeps its port from the last start if that is free. With `first_port`, the first host
    must get that port, and the others get the following ones where those are free.
    """
    settings = directory.read_settings()
    settings = settings or MachineSettings(secrets.token_hex(8), LOOPBACK_ADDRESS, {}, True)
    host_count = max(host_count or 0, len(settings.ports)) or _DEFAULT_HOST_COUNT
    hosts = create_local_hosts(directory.path, host_count, _add_administrator(directory))
    ports = dict(settings.ports) if is_running else {}
    for index, host in enumerate(hosts):
        if host.name in ports:
            continue
        preferred = (
            (first_port + index) % PORT_COUNT if first_port else settings.ports.get(host.name)
        )
        if first_port is not None and index == 0:
            ports[host.name] = reservations.require_port(LOOPBACK_ADDRESS, first_port)
        else:
            ports[host.name] = reservations.choose_port(LOOPBACK_ADDRESS, preferred)
    return replace(settings, ports=ports)


def provision_member(
    directory: DataDirectory, address: str, port: int, name: str | None, join_file: Path | None
) -> None:
    """Make the directory hold the first host of a new cluster, or one that joins by `join_file`.

    The host listens on `port` for clients and on the next three ports for other hosts.
    """
    if join_file:
        require_same_cluster(directory.path, join_file)
    if settings := directory.read_settings():
        if (settings.address, [*settings.ports.values()]) == (address, [port]):
            return
        raise InvalidInputError(
            f"{directory.path} already holds a cluster with another address or port; "
            "start it with `qpunet cluster up`"
        )
    with contextlib.closing(PortReservations()) as reservations:
        for offset in range(1 + identity.PORTS_PER_HOST):
            reservations.require_port(address, port + offset)
    if join_file is None:
        entries = _add_administrator(directory)
        host = create_first_host(directory.path, address, port + 1, name, entries)
    else:
        host = create_joining_host(directory.path, join_file, address, port + 1, name)
    directory.write_settings(
        MachineSettings(secrets.token_hex(8), address, {host.name: port}, is_standalone=False)
    )


def build_client_settings(directory: DataDirectory, settings: MachineSettings) -> ClientSettings:
    """Return the administrator's settings. The token is empty on a machine that joined."""
    host = identity.load_identity(directory.path, next(iter(settings.ports)))
    return ClientSettings(
        tuple(map(settings.get_endpoint, settings.ports)),
        directory.token_file.read_text() if directory.token_file.exists() else "",
        host.credentials.ca_path.read_text() if settings.uses_tls else None,
    )
