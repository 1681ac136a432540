"""Creates and updates the contents of a data directory. Nothing here starts a process."""

import contextlib
import secrets
from collections.abc import Sequence
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from qpunet.control.ledger.entries import AddUser
from qpunet.control.ledger.model import hash_token
from qpunet.control.replication.protocol.membership import SINGLE_HOST
from qpunet.control.replication.synced_position import delete_copied_position
from qpunet.operations.administrator_files import (
    ADMINISTRATOR_NAME,
    ensure_token,
    move_credentials_aside,
    read_own_client_file,
)
from qpunet.operations.bootstrap import (
    get_bootstrap_directory,
    require_no_ledger,
    require_no_partial_restore,
)
from qpunet.operations.client_file import read_client_file
from qpunet.operations.hosts import (
    count_local_hosts,
    create_local_hosts,
    has_cluster_files,
    is_host_running,
    replace_local_authority,
    require_unused_directory,
)
from qpunet.operations.join_files import HostAddress, has_authority_key, read_join_file
from qpunet.operations.machine import (
    LOOPBACK_ADDRESS,
    DataDirectory,
    MachineSettings,
)
from qpunet.operations.member_hosts import (
    create_first_host,
    create_joining_host,
    require_new_or_same_host,
    validate_declaration,
)
from qpunet.operations.ports import PORT_COUNT, PortReservations
from qpunet.operations.temporary_keys import has_temporary_keys
from qpunet.support.durable_files import replace_durably
from qpunet.support.errors import InvalidInputError, QpunetError
from qpunet.support.network import identity
from qpunet.support.network.members import Member

_DEFAULT_HOST_COUNT = 3


def upgrade_join_file(directory: DataDirectory) -> None:
    """Rename the `join.json` of version 0.4 or earlier, which holds the authority's key."""
    if has_authority_key(path := directory.path / identity.JOIN_FILE_NAME):
        replace_durably(path, directory.path / identity.AUTHORITY_FILE_NAME)


def _is_damaged(path: Path, document_type: type) -> bool:
    try:
        msgspec.json.decode(path.read_text("utf-8-sig"), type=document_type)
    except (ValueError, msgspec.DecodeError):
        return True
    return False


def move_damaged_files_aside(directory: DataDirectory) -> None:
    """Make damaged settings and identities count as lost, so that the start writes them again."""
    host_files = list(directory.path.glob("identity/*/host.json"))
    path = directory.settings_file
    if host_files and path.exists() and _is_damaged(path, MachineSettings):
        directory.move_aside(path)
    has_keys = has_cluster_files(directory.path)  # Temporary keys are absent at rest.
    for path in host_files:
        host = identity.HostIdentity(directory.path, path.parent.name, address="", port=0)
        is_damaged = _is_damaged(path, identity.HostFile)
        if (is_damaged or (has_keys and host.credentials.is_damaged())) and not is_host_running(
            host
        ):
            directory.move_aside(path)


def _add_administrator(directory: DataDirectory) -> list[AddUser]:
    """Return a new ledger's first entries, or none if the directory's cluster exists."""
    if has_cluster_files(directory.path):
        return []
    require_no_ledger(directory.path)
    return [AddUser(ADMINISTRATOR_NAME, hash_token(ensure_token(directory)), True)]


def _require_no_foreign_files(directory: DataDirectory) -> None:
    """Raise if a directory without a cluster has files where a cluster deletes its own."""
    if directory.has_foreign_cache() and not has_cluster_files(directory.path):
        raise InvalidInputError(
            f"{directory.cache_directory} is not empty, and a cluster deletes it at every start; "
            "move it, or use another data directory"
        )


def require_cluster_or_new_directory(directory: DataDirectory) -> None:
    """Raise if a start would create an empty cluster where another one is expected."""
    if (marker := directory.path / "replaced-by").exists():  # Written by version 0.3 or 0.4.
        raise InvalidInputError(
            f"the restored cluster at {marker.read_text()} has replaced the one in "
            f"{directory.path}; use a new data directory, or restore its ledger as another cluster"
        )
    if has_cluster_files(directory.path) or has_temporary_keys(directory):
        return
    if directory.read_settings():
        if identity.list_identities(directory.path):
            return
        raise InvalidInputError(
            f"{directory.path} has lost both identity/ and its keys; restore into a new directory "
            f"or, on one of several machines, copy its join file there as {identity.JOIN_FILE_NAME}"
        )
    require_no_partial_restore(directory.path)
    _require_no_foreign_files(directory)
    if directory.left_marker.exists():
        raise InvalidInputError(
            f"the host of {directory.path} has left its cluster; run `qpunet cluster join`, "
            "`init` or `restore` there, or use a new data directory"
        )
    if directory.client_file.exists():
        raise InvalidInputError(
            f"{directory.path} holds no cluster, and a new one would replace "
            f"{directory.client_file}; move that file, or use another data directory"
        )


def read_or_rebuild_settings(directory: DataDirectory) -> MachineSettings | None:
    """Return the settings. A member of a cluster of several machines gets lost ones back."""
    settings = directory.read_settings()
    if settings or count_local_hosts(directory.path) is not None:
        return settings
    match identity.list_identities(directory.path):
        case [host]:
            ports = {host.name: host.port - 1}
            settings = MachineSettings(secrets.token_hex(8), host.address, ports, False)
            directory.write_settings(settings)
            return settings
    raise InvalidInputError(
        f"{directory.path} has keys of a cluster of several machines, but no machine.json; "
        "repeat `qpunet cluster init` or `qpunet cluster join`"
    )


def count_hosts(directory: DataDirectory, requested_count: int | None) -> int:
    """Return the number of hosts that a start with `requested_count` runs on this machine."""
    settings = directory.read_settings()
    if settings and not settings.is_standalone:
        return len(settings.ports)
    existing_count = len(settings.ports) if settings else count_local_hosts(directory.path)
    return max(requested_count or 0, existing_count or 0) or _DEFAULT_HOST_COUNT


def _read_client_ports(directory: DataDirectory) -> list[int | None]:
    """Return the ports of the administrator's client file, which outlast lost settings."""
    with contextlib.suppress(QpunetError):
        return [urlsplit(url).port for url in read_client_file(directory.client_file).endpoints]
    return []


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
    host_count = count_hosts(directory, host_count)
    if host_count > 1 and (len(settings.ports) or count_local_hosts(directory.path)) == 1:
        raise InvalidInputError(f"hosts is {host_count}, but {SINGLE_HOST}")
    for index in range(len(settings.ports), host_count) if settings.ports else ():
        if not (directory.path / "identity" / f"host-{index}").exists():
            require_unused_directory(directory.path / f"host-{index}")
    ports = list(settings.ports.values()) if is_running else []
    previous_ports = dict(enumerate(settings.ports.values() or _read_client_ports(directory)))
    for index in range(len(ports), host_count):
        preferred = (first_port + index) % PORT_COUNT if first_port else previous_ports.get(index)
        if first_port is not None and index == 0:
            ports.append(reservations.require_port(LOOPBACK_ADDRESS, first_port))
        else:
            ports.append(reservations.choose_port(LOOPBACK_ADDRESS, preferred))
    if has_temporary_keys(directory) and not is_running:
        if not directory.client_file.exists():
            ensure_token(directory)
        if not has_cluster_files(directory.path):
            replace_local_authority(directory.path)
        # Such a ledger has no token to revoke, and `run` submits again what the copy lacks.
        for host in identity.list_identities(directory.path):
            delete_copied_position(host)
    hosts = create_local_hosts(directory.path, host_count, _add_administrator(directory))
    return replace(settings, ports={h.name: port for h, port in zip(hosts, ports, strict=True)})


def _require_usable_member(directory: DataDirectory, member: Member) -> None:
    """Raise unless `directory` holds `member`, or this machine can run it there."""
    require_new_or_same_host(directory.path, member)
    if not directory.read_settings():
        _require_no_foreign_files(directory)
        with contextlib.closing(PortReservations()) as reservations:
            for port in range(member.port - 1, member.port + identity.PORTS_PER_HOST):
                reservations.require_port(member.address, port)


def _write_member_settings(directory: DataDirectory, host: HostAddress) -> None:
    if not directory.read_settings():
        ports = {host.member.name: host.member.port - 1}
        settings = MachineSettings(secrets.token_hex(8), host.client_address, ports, False)
        directory.write_settings(settings)


def provision_first_member(
    directory: DataDirectory,
    host: HostAddress,
    peers: Sequence[HostAddress],
    keys_directory: Path | None,
) -> None:
    """Make the directory hold the first host of a new cluster: see `create_first_host`."""
    validate_declaration(directory.path, [h.member for h in (host, *peers)], keys_directory)
    _require_usable_member(directory, host.member)
    if not (directory.read_settings() or has_cluster_files(directory.path)):
        require_no_ledger(directory.path)
        if not get_bootstrap_directory(directory.path).exists():
            move_credentials_aside(directory)
    create_first_host(directory.path, host, peers, keys_directory, _add_administrator(directory))
    _write_member_settings(directory, host)


def provision_joining_member(directory: DataDirectory, path: Path) -> None:
    """Make the directory hold the host that the join file at `path` admits."""
    join_file = read_join_file(path)
    _require_usable_member(directory, join_file.member)
    is_new = not (has_cluster_files(directory.path) or identity.list_identities(directory.path))
    if is_new and not read_own_client_file(directory, join_file.ca_certificate):
        move_credentials_aside(directory)
    create_joining_host(directory.path, join_file)
    _write_member_settings(directory, HostAddress(join_file.member, join_file.client_address))
