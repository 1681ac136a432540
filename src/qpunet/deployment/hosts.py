"""Creates the hosts of a new cluster, and those that join one."""

import dataclasses
import ipaddress
import re
import secrets
import socket
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from qpunet.deployment.bootstrap import (
    distribute_ledger,
    get_bootstrap_directory,
    get_successor_file,
    prepare_ledger,
    read_final_state,
    require_no_ledger,
    require_no_partial_restore,
)
from qpunet.deployment.machine import RESERVED_NAMES
from qpunet.durable_files import create_private_directory, write_durably
from qpunet.errors import InvalidInputError, QpunetError
from qpunet.ledger.database import Database
from qpunet.ledger.entries import Entry
from qpunet.ledger.replica import DATABASE_NAME
from qpunet.network.identity import (
    JOIN_FILE_NAME,
    PORTS_PER_HOST,
    HostFile,
    HostIdentity,
    JoinFile,
    list_identities,
    load_identity,
    lock_identity,
    read_document,
    update_join_file,
    write_document,
)
from qpunet.network.members import Member
from qpunet.network.tls import (
    create_authority,
    issue_host_certificate,
)

# Below Linux's ephemeral range, so that no outgoing connection takes a port while a host is down.
_LOCAL_PORTS = range(20000, 30000)


def _describe_host(data_directory: Path, address: str, port: int, name: str | None) -> HostIdentity:
    """Validate the operator's values. `address` may be a DNS name; it is resolved once, here."""
    if not 1 <= port <= 65536 - PORTS_PER_HOST:
        raise InvalidInputError(f"port = {port} is not in [1, {65536 - PORTS_PER_HOST}]")
    try:
        family, *_, socket_address = socket.getaddrinfo(address, None)[0]
        resolved = str(socket_address[0])
        socket.create_server((resolved, 0), family=family).close()
    except (OSError, UnicodeError) as error:
        raise InvalidInputError(f"address {address!r} is not of this machine: {error}") from error
    if resolved in ("0.0.0.0", "::"):
        raise InvalidInputError(f"address {address!r} is a wildcard, which no host can connect to")
    name = name or re.sub("[^a-z0-9]", "-", f"host-{resolved}-{port}")
    if name in RESERVED_NAMES or not re.fullmatch("[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?", name):
        raise InvalidInputError(
            f"host name {name!r} is reserved, or is not 1 to 63 lowercase letters, digits and "
            "inner hyphens"
        )
    return HostIdentity(data_directory.absolute(), name, resolved, port)


def _write_identity(host: HostIdentity, join_file: JoinFile, address_text: str) -> HostIdentity:
    """Write a host's files. `host.json` comes last, and marks the identity as complete."""
    create_private_directory(host.identity_directory)
    dns_names = [] if address_text == host.address else [address_text]
    key_pair = issue_host_certificate(join_file.authority, host.name, host.address, dns_names)
    write_durably(host.credentials.ca_path, join_file.authority.certificate.encode())
    write_durably(host.credentials.certificate_path, key_pair.certificate.encode())
    write_durably(host.credentials.key_path, key_pair.key.encode())
    if join_file.predecessors:
        chain = [key_pair.certificate, *(p.cross_certificate for p in join_file.predecessors)]
        path = dataclasses.replace(host, predecessors=join_file.predecessors).chain_path
        write_durably(path, "".join(chain).encode())
    host_file = HostFile(host.member, join_file.seeds, join_file.predecessors)
    write_document(host.identity_directory / "host.json", host_file)
    return load_identity(host.data_directory, host.name)


def read_successor_file(data_directory: Path) -> JoinFile | None:
    """Return the contents of `get_successor_file`, if it exists."""
    path = get_successor_file(data_directory)
    return read_document(path, JoinFile) if path.exists() else None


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


def _create_cluster(hosts: list[HostIdentity], initial_entries: Sequence[Entry]) -> None:
    """Prepare the ledger, then write the join file, which makes `hosts` the initial members."""
    data_directory = hosts[0].data_directory
    _require_no_identity(data_directory)
    require_no_ledger(data_directory)
    for host in hosts:
        require_unused_directory(host.state_directory)
    members = {host.name: host.member for host in hosts}
    join_file = read_successor_file(data_directory) or JoinFile(create_authority(), [])
    prepare_ledger(data_directory, members, initial_entries)
    write_document(data_directory / JOIN_FILE_NAME, replace(join_file, seeds=[*members.values()]))


def _complete_cluster(data_directory: Path) -> JoinFile:
    """Give the initial members their ledgers, unless that is done, and return the join file."""
    join_file = read_document(data_directory / JOIN_FILE_NAME, JoinFile)
    if not list_identities(data_directory):
        hosts = (HostIdentity(data_directory, s.name, s.address, s.port) for s in join_file.seeds)
        distribute_ledger(data_directory, (host.ledger_directory for host in hosts))
    return join_file


def _describe_local_host(data_directory: Path, index: int, address: str, port: int) -> HostIdentity:
    """Return host `index` of the local cluster whose first host has `address` and `port`."""
    port += PORTS_PER_HOST * index
    return HostIdentity(data_directory.absolute(), f"host-{index}", address, port)


def count_local_hosts(data_directory: Path) -> int | None:
    """Return the number of hosts in a directory without settings, by its join file.

    The result is None if that file is not of a one-machine cluster in this directory.
    """
    path = data_directory / JOIN_FILE_NAME
    if not path.exists():  # The directory is new, or its keys are temporary.
        paths = [*data_directory.glob("*/ledger"), *data_directory.glob("identity/*/host.json")]
        matches = (re.fullmatch("host-([0-9]+)", path.parent.name) for path in paths)
        return max((int(match[1]) + 1 for match in matches if match), default=0)
    seeds = read_document(path, JoinFile).seeds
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
    path = data_directory / JOIN_FILE_NAME
    if path.exists():
        join_file = read_document(path, JoinFile)
        address, port = join_file.seeds[0].address, join_file.seeds[0].port
    else:
        address = "127." + ".".join(str(secrets.randbelow(254) + 1) for _ in range(3))
        port = secrets.choice(_LOCAL_PORTS)
    hosts = [_describe_local_host(data_directory, i, address, port) for i in range(host_count)]
    if not path.exists():
        _create_cluster(hosts, initial_entries)
    join_file = _complete_cluster(data_directory)
    for host in hosts:
        if not (host.identity_directory / "host.json").exists():
            _write_identity(host, join_file, address)
    return [load_identity(data_directory, host.name) for host in hosts]


def _read_local_members(data_directory: Path) -> list[Member]:
    """Return the members of a stopped one-machine cluster, from its first readable ledger."""
    for path in sorted(data_directory.glob(f"host-*/ledger/{DATABASE_NAME}")):
        with suppress(QpunetError), closing(Database(path)) as database:
            if members := read_final_state(database).members.values():
                return [Member(member.name, member.address, member.port) for member in members]
    raise InvalidInputError(f"{data_directory} has lost identity/, and has no readable ledger")


def replace_local_authority(data_directory: Path) -> None:
    """Give the stopped hosts of a one-machine cluster a new authority, and then its join file."""
    hosts = list_identities(data_directory)
    members = [host.member for host in hosts] or _read_local_members(data_directory)
    address = members[0].address
    port = members[0].port - PORTS_PER_HOST * int(members[0].name.removeprefix("host-"))
    first_host = _describe_local_host(data_directory, 0, address, port)
    seeds = list(dict.fromkeys([first_host.member, *members]))
    join_file = JoinFile(create_authority(), seeds)
    for host in hosts:
        _write_identity(host, replace(join_file, seeds=list(host.seeds)), address)
    write_document(data_directory / JOIN_FILE_NAME, join_file)


def _require_no_identity(data_directory: Path) -> None:
    if existing := list_identities(data_directory):
        host = existing[0]
        raise InvalidInputError(
            f"{data_directory} already holds host {host.name} at {host.address} port {host.port}"
        )


def _is_created(host: HostIdentity) -> bool:
    """Return whether `host` exists, and refuse a data directory that holds another host."""
    if [other.member for other in list_identities(host.data_directory)] == [host.member]:
        return True
    _require_no_identity(host.data_directory)
    return False


def create_first_host(
    data_directory: Path,
    address: str,
    port: int,
    name: str | None = None,
    initial_entries: Sequence[Entry] = (),
) -> HostIdentity:
    """Create a cluster of one host that others can join, or return the host if it exists."""
    host = _describe_host(data_directory, address, port, name)
    if _is_created(host):
        return load_identity(data_directory, host.name)
    path = data_directory / JOIN_FILE_NAME
    if not path.exists():
        _create_cluster([host], initial_entries)
    seeds = read_document(path, JoinFile).seeds
    is_prepared = get_bootstrap_directory(data_directory).exists()
    if seeds[:1] != [host.member] or not (is_prepared or host.ledger_directory.exists()):
        names = ", ".join(f"{seed.name} at {seed.address} port {seed.port - 1}" for seed in seeds)
        raise InvalidInputError(
            f"{path} is of an existing cluster, with {names}; repeat the command that created "
            f"{data_directory}, or use a new --data-dir"
        )
    return _write_identity(host, _complete_cluster(data_directory), address)


def reissue_identity(data_directory: Path, address: str, port: int, name: str) -> None:
    """Replace the lost identity of a host that `create_first_host` or a join has created."""
    host = dataclasses.replace(_describe_host(data_directory, address, port, None), name=name)
    _write_identity(host, read_document(data_directory / JOIN_FILE_NAME, JoinFile), address)


def validate_host(data_directory: Path, address: str, port: int, name: str | None) -> None:
    """Raise unless a directory without settings can get this host."""
    host = _describe_host(data_directory, address, port, name)
    if not _is_created(host) and not (data_directory / JOIN_FILE_NAME).exists():
        require_no_partial_restore(data_directory)
        if not host.ledger_directory.exists():
            require_unused_directory(host.state_directory)


def require_same_cluster(data_directory: Path, join_file: Path) -> None:
    """Raise if `data_directory` holds anything of another cluster than that of `join_file`."""
    authorities = {host.credentials.ca_path.read_text() for host in list_identities(data_directory)}
    if (own_file := data_directory / JOIN_FILE_NAME).exists():
        authorities.add(read_document(own_file, JoinFile).authority.certificate)
    authorities.discard(read_document(join_file, JoinFile).authority.certificate)
    if authorities or get_bootstrap_directory(data_directory).exists():
        raise InvalidInputError(
            f"--data-dir is {data_directory}, which belongs to another cluster than {join_file}; "
            "join with a new or empty directory"
        )


def adopt_join_secret(data_directory: Path, join_file: Path) -> None:
    """Let a host that was refused try again with the secret of a newer `join_file`."""
    source = read_document(join_file, JoinFile)

    def copy_secret(own: JoinFile) -> JoinFile:
        if source.revocation_count < own.revocation_count:
            return own
        own = own.add_seeds(source.seeds)
        return replace(
            own, join_secret=source.join_secret, revocation_count=source.revocation_count
        )

    if not (data_directory / JOIN_FILE_NAME).exists():
        write_document(data_directory / JOIN_FILE_NAME, source)
    elif list_identities(data_directory):
        update_join_file(data_directory, copy_secret)


def create_joining_host(
    data_directory: Path, join_file: Path, address: str, port: int, name: str | None = None
) -> HostIdentity:
    """Create a host that joins the cluster of `join_file` once it starts, or return it."""
    host = _describe_host(data_directory, address, port, name)
    if _is_created(host):
        return load_identity(data_directory, host.name)
    contents = read_document(join_file, JoinFile)
    match contents.seeds:  # No other host could be asked to admit or refuse this one.
        case [seed] if seed.name == name and (seed.address, seed.port) != (host.address, port):
            raise InvalidInputError(
                f"--name is {name}, which is the name of the only host in {join_file}; choose "
                f"another name, or copy a newer {JOIN_FILE_NAME}"
            )
    if not host.ledger_directory.exists():
        require_unused_directory(host.state_directory)
    create_private_directory(data_directory)
    # With a copy on every host, the CA survives the loss of any minority.
    write_document(data_directory / JOIN_FILE_NAME, contents)
    return _write_identity(host, contents, address)
