"""Creates the hosts of a cluster of one machine, and has the steps that all clusters share."""

import ipaddress
import re
import secrets
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

from qpunet.control.ledger.database import Database
from qpunet.control.ledger.entries import Entry
from qpunet.control.ledger.replica import DATABASE_NAME
from qpunet.control.replication.high_water_mark import keep_mark
from qpunet.operations.bootstrap import (
    distribute_ledger,
    get_bootstrap_directory,
    prepare_ledger,
    read_final_state,
    require_no_ledger,
)
from qpunet.operations.join_files import issue_join_file
from qpunet.support.durable_files import create_private_directory, write_durably
from qpunet.support.errors import InvalidInputError, QpunetError
from qpunet.support.network.identity import (
    AUTHORITY_FILE_NAME,
    JOIN_FILE_NAME,
    PORTS_PER_HOST,
    AuthorityFile,
    HostFile,
    HostIdentity,
    JoinFile,
    list_identities,
    load_identity,
    lock_identity,
    read_document,
    write_document,
)
from qpunet.support.network.members import Member
from qpunet.support.network.tls import (
    create_authority,
)

# Below Linux's ephemeral range, so that no outgoing connection takes a port while a host is down.
_LOCAL_PORTS = range(20000, 30000)


FOUNDING_KEYS_FILE_NAME = "founding-keys.json"
"""Holds the keys that `cluster init` has created, until the operator has them."""


def has_cluster_files(data_directory: Path) -> bool:
    """Return whether the creation of a host in `data_directory` has got past its commit point."""
    names = (AUTHORITY_FILE_NAME, JOIN_FILE_NAME, FOUNDING_KEYS_FILE_NAME)
    return any((data_directory / name).exists() for name in names)


def write_identity(data_directory: Path, join_file: JoinFile) -> HostIdentity:
    """Write a host's files. `host.json` comes last, and marks the identity as complete."""
    member = join_file.member
    host = HostIdentity(data_directory, member.name, member.address, member.port)
    create_private_directory(host.identity_directory)
    write_durably(host.credentials.ca_path, join_file.ca_certificate.encode())
    write_durably(host.credentials.certificate_path, join_file.key_pair.certificate.encode())
    write_durably(host.credentials.key_path, join_file.key_pair.key.encode())
    write_document(host.identity_directory / "host.json", HostFile(member, join_file.seeds))
    return load_identity(data_directory, member.name)


def require_no_identity(data_directory: Path) -> None:
    """Raise if `data_directory` holds a host."""
    for host in list_identities(data_directory):
        raise InvalidInputError(
            f"{data_directory} already holds host {host.name} at {host.address} "
            f"port {host.port - 1}"
        )


def is_host_running(host: HostIdentity) -> bool:
    """Return whether a process acts as `host`, from these very files."""
    try:
        lock_identity(host, is_blocking=False).close()
    except QpunetError:
        return True
    return False


def require_unused_directory(path: Path) -> None:
    """Raise if the state directory of a new host holds files, which its removal would delete."""
    if path.exists() and not (path.is_dir() and not any(path.iterdir())):
        raise InvalidInputError(f"{path} exists, so a new host cannot keep its state there")


def _describe_local_host(data_directory: Path, index: int, address: str, port: int) -> HostIdentity:
    """Return host `index` of the local cluster whose first host has `address` and `port`."""
    port += PORTS_PER_HOST * index
    return HostIdentity(data_directory.absolute(), f"host-{index}", address, port)


def count_local_hosts(data_directory: Path) -> int | None:
    """Return the number of hosts in a directory without settings, by its authority file.

    The result is None if that file is not of a one-machine cluster in this directory.
    """
    path = data_directory / AUTHORITY_FILE_NAME
    if not path.exists():
        if has_cluster_files(data_directory):
            return None
        # The directory is new, or its keys are temporary.
        paths = [*data_directory.glob("*/ledger"), *data_directory.glob("identity/*/host.json")]
        matches = (re.fullmatch("host-([0-9]+)", path.parent.name) for path in paths)
        return max((int(match[1]) + 1 for match in matches if match), default=0)
    seeds = read_document(path, AuthorityFile).seeds
    hosts = [
        _describe_local_host(data_directory, index, seeds[0].address, seeds[0].port)
        for index in range(len(seeds))
    ]
    is_prepared = get_bootstrap_directory(data_directory).exists()
    counts = [
        index + 1
        for index, host in enumerate(hosts)
        if is_prepared or host.ledger_directory.exists() or host.identity_directory.exists()
    ]
    is_local = (
        counts
        and {(s.name, s.address, s.port) for s in seeds}
        == {(h.name, h.address, h.port) for h in hosts}
        and seeds[0].port in _LOCAL_PORTS
        and ipaddress.ip_address(seeds[0].address).is_loopback
    )
    return counts[-1] if is_local else None


def create_local_hosts(
    data_directory: Path, host_count: int, initial_entries: Sequence[Entry] = ()
) -> list[HostIdentity]:
    """Return the first `host_count` hosts of a one-machine cluster, creating whatever is missing.

    Each cluster has a random loopback address, so that the ports of two clusters never collide.
    `initial_entries` are used only if the cluster is new. Hosts that are added later join.
    """
    path = data_directory / AUTHORITY_FILE_NAME
    stored = read_document(path, AuthorityFile) if path.exists() else None
    if stored:
        address, port = stored.seeds[0].address, stored.seeds[0].port
    else:
        address = "127." + ".".join(str(secrets.randbelow(254) + 1) for _ in range(3))
        port = secrets.choice(_LOCAL_PORTS)
    hosts = [_describe_local_host(data_directory, i, address, port) for i in range(host_count)]
    members = [host.member for host in hosts]
    if stored is None:
        require_no_identity(data_directory)
        require_no_ledger(data_directory)
        for host in hosts:
            require_unused_directory(host.state_directory)
        prepare_ledger(data_directory, {m.name: m for m in members}, initial_entries)
        write_document(path, stored := AuthorityFile(create_authority(), members))
    if not list_identities(data_directory):
        distribute_ledger(
            data_directory, (data_directory / s.name / "ledger" for s in stored.seeds)
        )
    if host_count > len(stored.seeds):
        write_document(path, AuthorityFile(stored.authority, members))
    for host in hosts:
        if not (host.identity_directory / "host.json").exists():
            write_identity(data_directory, issue_join_file(stored.authority, host.member, members))
    return [load_identity(data_directory, host.name) for host in hosts]


def _read_local_members(data_directory: Path) -> list[Member]:
    """Return the members of a stopped one-machine cluster, from its first readable ledger."""
    for path in sorted(data_directory.glob(f"host-*/ledger/{DATABASE_NAME}")):
        with suppress(QpunetError), closing(Database(path)) as database:
            if members := read_final_state(database).members.values():
                return [Member(member.name, member.address, member.port) for member in members]
    raise InvalidInputError(f"{data_directory} has lost identity/, and has no readable ledger")


def replace_local_authority(data_directory: Path) -> None:
    """Give the stopped hosts of a one-machine cluster a new authority, and then store that."""
    hosts = list_identities(data_directory)
    members = [host.member for host in hosts] or _read_local_members(data_directory)
    address = members[0].address
    port = members[0].port - PORTS_PER_HOST * int(members[0].name.removeprefix("host-"))
    first_host = _describe_local_host(data_directory, 0, address, port)
    seeds = list(dict.fromkeys([first_host.member, *members]))
    authority = create_authority()
    for host in hosts:
        with keep_mark(host):
            write_identity(data_directory, issue_join_file(authority, host.member, host.seeds))
    write_document(data_directory / AUTHORITY_FILE_NAME, AuthorityFile(authority, seeds))
