"""Creates and updates the contents of a data directory. Nothing here starts a process."""

import contextlib
import itertools
import secrets
from pathlib import Path

from msgspec.structs import replace

from qpunet.deployment.administrator_files import (
    ADMINISTRATOR_NAME,
    ensure_token,
    move_credentials_aside,
    read_own_client_file,
)
from qpunet.deployment.bootstrap import (
    get_bootstrap_directory,
    list_restored_user_names,
    require_no_ledger,
    require_no_partial_restore,
)
from qpunet.deployment.hosts import (
    adopt_join_secret,
    count_local_hosts,
    create_first_host,
    create_joining_host,
    create_local_hosts,
    read_successor_file,
    reissue_identity,
    replace_local_authority,
    require_same_cluster,
    require_unused_directory,
    validate_host,
)
from qpunet.deployment.machine import (
    LOOPBACK_ADDRESS,
    DataDirectory,
    MachineSettings,
)
from qpunet.deployment.ports import PORT_COUNT, PortReservations
from qpunet.deployment.replaced_authorities import (
    record_replacement,
    require_latest_restore,
    retire_if_replaced,
)
from qpunet.deployment.temporary_keys import has_temporary_keys
from qpunet.errors import InvalidInputError
from qpunet.ledger.entries import AddUser
from qpunet.ledger.model import hash_token
from qpunet.network import identity

_DEFAULT_HOST_COUNT = 3

_RETIRED_HOST_TIMEOUT_S = 30.0
"""A replaced host that no restored host calls keeps its ports for 13 s, and then stops."""


def _has_join_file(directory: DataDirectory) -> bool:
    return (directory.path / identity.JOIN_FILE_NAME).exists()


def _add_administrator(directory: DataDirectory) -> list[AddUser]:
    """Return a new ledger's first entries, or none if the directory's cluster exists."""
    if _has_join_file(directory):
        return []
    require_no_ledger(directory.path)
    name = ADMINISTRATOR_NAME
    if read_successor_file(directory.path):  # Every former token stays valid.
        used_names = list_restored_user_names(directory.path)
        names = (f"{ADMINISTRATOR_NAME}-{number}" for number in itertools.count(2))
        name = next(name for name in names if name not in used_names)
    return [AddUser(name, hash_token(ensure_token(directory)), True)]


def _require_no_foreign_files(directory: DataDirectory) -> None:
    """Raise if a directory without a cluster has files where a cluster deletes its own."""
    if directory.has_foreign_cache() and not _has_join_file(directory):
        raise InvalidInputError(
            f"{directory.cache_directory} is not empty, and a cluster deletes it at every start; "
            "move it, or use another data directory"
        )


def require_cluster_or_new_directory(directory: DataDirectory) -> None:
    """Raise if a start would create an empty cluster where another one is expected."""
    if _has_join_file(directory) or has_temporary_keys(directory):
        return
    if directory.read_settings():
        if identity.list_identities(directory.path):
            return
        raise InvalidInputError(
            f"{directory.path} has lost both identity/ and {identity.JOIN_FILE_NAME}; copy "
            f"another host's {identity.JOIN_FILE_NAME} there, or restore into a new directory"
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
        f"{directory.path} has the {identity.JOIN_FILE_NAME} of a cluster of several machines, but "
        "no machine.json; repeat `qpunet cluster init` or `qpunet cluster join`"
    )


def count_hosts(directory: DataDirectory, requested_count: int | None) -> int:
    """Return the number of hosts that a start with `requested_count` runs on this machine."""
    settings = directory.read_settings()
    if settings and not settings.is_standalone:
        return len(settings.ports)
    existing_count = len(settings.ports) if settings else count_local_hosts(directory.path)
    return max(requested_count or 0, existing_count or 0) or _DEFAULT_HOST_COUNT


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
    for index in range(len(settings.ports), host_count) if settings.ports else ():
        if not (directory.path / "identity" / f"host-{index}").exists():
            require_unused_directory(directory.path / f"host-{index}")
    ports = list(settings.ports.values()) if is_running else []
    previous_ports = dict(enumerate(settings.ports.values()))
    for index in range(len(ports), host_count):
        preferred = (first_port + index) % PORT_COUNT if first_port else previous_ports.get(index)
        if first_port is not None and index == 0:
            ports.append(reservations.require_port(LOOPBACK_ADDRESS, first_port))
        else:
            ports.append(reservations.choose_port(LOOPBACK_ADDRESS, preferred))
    if has_temporary_keys(directory) and not is_running:
        if not directory.client_file.exists():
            ensure_token(directory)
        if not _has_join_file(directory):
            replace_local_authority(directory.path)
    hosts = create_local_hosts(directory.path, host_count, _add_administrator(directory))
    return replace(settings, ports={h.name: port for h, port in zip(hosts, ports, strict=True)})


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
            if name and name not in settings.ports:
                raise InvalidInputError(
                    f"--name is {name}, but {directory.path} already holds host "
                    f"{next(iter(settings.ports))}; remove that with `qpunet cluster leave`, or "
                    "use a new --data-dir"
                )
            if join_file:
                adopt_join_secret(directory.path, join_file)
            return
        raise InvalidInputError(
            f"{directory.path} already holds a cluster with another address or port; "
            "start it with `qpunet cluster up`"
        )
    validate_host(directory.path, address, port + 1, name)
    _require_no_foreign_files(directory)
    is_restored = join_file and identity.read_document(join_file, identity.JoinFile).predecessors
    timeout_s = _RETIRED_HOST_TIMEOUT_S if is_restored else 0.0
    with contextlib.closing(PortReservations()) as reservations:
        for offset in range(1 + identity.PORTS_PER_HOST):
            reservations.require_port(address, port + offset, timeout_s)
    if join_file is None:
        if not (_has_join_file(directory) or get_bootstrap_directory(directory.path).exists()):
            require_no_ledger(directory.path)
            move_credentials_aside(directory)
        entries = _add_administrator(directory)
        host = create_first_host(directory.path, address, port + 1, name, entries)
    else:
        authority = identity.read_document(join_file, identity.JoinFile).authority.certificate
        if not (_has_join_file(directory) or read_own_client_file(directory, authority)):
            move_credentials_aside(directory)
        host = create_joining_host(directory.path, join_file, address, port + 1, name)
    retire_if_replaced(directory)
    directory.require_not_retired()
    require_latest_restore(host.predecessors, directory)
    record_replacement(host.predecessors, directory)
    directory.write_settings(
        MachineSettings(secrets.token_hex(8), address, {host.name: port}, is_standalone=False)
    )


def repair_member(directory: DataDirectory, settings: MachineSettings) -> None:
    """Issue a new certificate from the join file, if the host has lost its identity."""
    if not identity.list_identities(directory.path):
        [(name, port)] = settings.ports.items()
        reissue_identity(directory.path, settings.address, port + 1, name)
