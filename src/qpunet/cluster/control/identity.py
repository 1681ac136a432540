"""A host's identity on disk, and the creation of clusters.

DATA_DIRECTORY/
  join.json            the CA with its key, and hosts to contact: the secret needed to join
  identity/<name>/     host.json, ca.pem, certificate.pem, key.pem, membership.json, revoked.*
  <name>/              the host's state, which it can rebuild from the other hosts
  <name>.fork-<position>/   a backup of what the host ran alone, after this directory's rollback
"""

import fcntl
import re
import secrets
import shutil
import socket
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO, TypeVar

import msgspec

from qpunet.cluster.control.founding import found_ledger
from qpunet.cluster.control.tls import (
    Credentials,
    KeyPair,
    create_authority,
    issue_host_certificate,
)
from qpunet.errors import InvalidInputError, QpunetError
from qpunet.ledger.entries import Entry
from qpunet.ledger.files import create_private_directory, write_durably
from qpunet.ledger.model import Member, Position

Document = TypeVar("Document")

JOIN_FILE_NAME = "join.json"
_MEMBERSHIP_FILE_NAME = "membership.json"
PORTS_PER_HOST = 3
"""The agents' RPC port, then etcd's client and peer ports."""

# Below Linux's ephemeral range, so that no outgoing connection takes a port while a host is down.
_LOCAL_PORTS = range(20000, 30000)


class _JoinFile(msgspec.Struct, frozen=True):
    authority: KeyPair
    seeds: list[Member]
    version: int = 1


class _HostFile(msgspec.Struct, frozen=True):
    member: Member
    seeds: list[Member]
    version: int = 1


class KnownMembership(msgspec.Struct, frozen=True):
    """The members at the durable ledger `index` at which a host last saw them change.

    It is kept apart from the host's state. A state from before a change has a former membership,
    in which the host may be a majority by itself, so no other host could tell it that it is old.
    """

    index: int = 0
    names: frozenset[str] = frozenset()
    version: int = 1


@dataclass(frozen=True)
class HostIdentity:
    """A host's name, address and files.

    Attributes:
        seeds: the hosts that it asks to join the cluster while its replica is empty.
    """

    data_directory: Path
    name: str
    address: str
    port: int
    seeds: tuple[Member, ...] = ()

    @property
    def member(self) -> Member:
        """This host as a voting member."""
        return Member(self.name, self.address, self.port)

    @property
    def identity_directory(self) -> Path:
        """The directory of the files that the host cannot get from other hosts."""
        return self.data_directory / "identity" / self.name

    @property
    def state_directory(self) -> Path:
        """The directory of everything else."""
        return self.data_directory / self.name

    @property
    def ledger_directory(self) -> Path:
        """The directory of the replica and the blobs."""
        return self.state_directory / "ledger"

    @property
    def credentials(self) -> Credentials:
        """The TLS files."""
        names = ("ca.pem", "certificate.pem", "key.pem", "revoked.txt", "revoked.crl")
        return Credentials(*(self.identity_directory / name for name in names))

    def get_fork_directory(self, position: Position) -> Path:
        """Return the directory for the backup of a fork that ended at `position`."""
        return self.data_directory / f"{self.name}.fork-{position}"


def _read_document(path: Path, document_type: type[Document]) -> Document:
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=document_type)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"cannot read {path}: {error}") from error


def _write_document(path: Path, document: object) -> None:
    write_durably(path, msgspec.json.format(msgspec.json.encode(document)))


def load_identity(data_directory: Path, name: str) -> HostIdentity:
    """Return the identity of host `name`."""
    host = _read_document(data_directory / "identity" / name / "host.json", _HostFile)
    address, port = host.member.address, host.member.port
    return HostIdentity(data_directory.absolute(), name, address, port, tuple(host.seeds))


def list_identities(data_directory: Path) -> list[HostIdentity]:
    """Return the identities in `data_directory`, with `host-2` before `host-10`."""
    names = [path.parent.name for path in data_directory.glob("identity/*/host.json")]
    return [
        load_identity(data_directory, name) for name in sorted(names, key=lambda n: (len(n), n))
    ]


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
    if name == "identity" or not re.fullmatch("[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?", name):
        raise InvalidInputError(
            f"host name {name!r} is reserved, or is not 1 to 63 lowercase letters, digits and "
            "inner hyphens"
        )
    return HostIdentity(data_directory.absolute(), name, resolved, port)


def _write_identity(host: HostIdentity, join_file: _JoinFile, address_text: str) -> HostIdentity:
    """Write a host's files. `host.json` comes last, and marks the identity as complete."""
    create_private_directory(host.identity_directory)
    dns_names = [] if address_text == host.address else [address_text]
    key_pair = issue_host_certificate(join_file.authority, host.name, host.address, dns_names)
    write_durably(host.credentials.ca_path, join_file.authority.certificate.encode())
    write_durably(host.credentials.certificate_path, key_pair.certificate.encode())
    write_durably(host.credentials.key_path, key_pair.key.encode())
    _write_document(host.identity_directory / "host.json", _HostFile(host.member, join_file.seeds))
    return load_identity(host.data_directory, host.name)


def _create_cluster(hosts: list[HostIdentity], initial_entries: Sequence[Entry]) -> _JoinFile:
    """Write the founding hosts' ledgers, then the join file, which marks the cluster as created."""
    data_directory = hosts[0].data_directory
    members = {host.name: host.member for host in hosts}
    join_file = _JoinFile(create_authority(), list(members.values()))
    ledger_directories = [host.ledger_directory for host in hosts]
    with found_ledger(data_directory, ledger_directories, members, initial_entries):
        _write_document(data_directory / JOIN_FILE_NAME, join_file)
    return join_file


def _describe_local_host(data_directory: Path, index: int, address: str, port: int) -> HostIdentity:
    """Return host `index` of the local cluster whose first host has `address` and `port`."""
    port += PORTS_PER_HOST * index
    return HostIdentity(data_directory.absolute(), f"host-{index}", address, port)


def create_local_hosts(
    data_directory: Path, host_count: int, initial_entries: Sequence[Entry] = ()
) -> list[HostIdentity]:
    """Return the first `host_count` hosts of a one-machine cluster, creating whatever is missing.

    Each cluster has a random loopback address, so that the ports of two clusters never collide.
    `initial_entries` are used only if the cluster is new. Hosts that are added later join.
    """
    path = data_directory / JOIN_FILE_NAME
    if path.exists():
        join_file = _read_document(path, _JoinFile)
        address, port = join_file.seeds[0].address, join_file.seeds[0].port
    else:
        address = "127." + ".".join(str(secrets.randbelow(254) + 1) for _ in range(3))
        port = secrets.choice(_LOCAL_PORTS)
    hosts = [_describe_local_host(data_directory, i, address, port) for i in range(host_count)]
    if not path.exists():
        _require_no_identity(data_directory)
        join_file = _create_cluster(hosts, initial_entries)
    for host in hosts:
        if not (host.identity_directory / "host.json").exists():
            _write_identity(host, join_file, address)
    return [load_identity(data_directory, host.name) for host in hosts]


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
    return _write_identity(host, _create_cluster([host], initial_entries), address)


def create_joining_host(
    data_directory: Path, join_file: Path, address: str, port: int, name: str | None = None
) -> HostIdentity:
    """Create a host that joins the cluster of `join_file` once it starts, or return it."""
    host = _describe_host(data_directory, address, port, name)
    if _is_created(host):
        return load_identity(data_directory, host.name)
    contents = _read_document(join_file, _JoinFile)
    create_private_directory(data_directory)
    # With a copy on every host, the CA survives the loss of any minority.
    _write_document(data_directory / JOIN_FILE_NAME, contents)
    return _write_identity(host, contents, address)


def lock_identity(host: HostIdentity, *, is_blocking: bool) -> BinaryIO:
    """Return a file that excludes other processes from acting as `host` until it is closed."""
    file = (host.identity_directory / "host.json").open("rb")
    try:
        fcntl.flock(file, fcntl.LOCK_EX | (0 if is_blocking else fcntl.LOCK_NB))
    except BlockingIOError:
        file.close()
        raise QpunetError(f"host {host.name} is already running") from None
    return file


def delete_host(host: HostIdentity) -> None:
    """Wait until `host` has stopped, and delete its identity and state."""
    with lock_identity(host, is_blocking=True):
        shutil.rmtree(host.identity_directory)
        shutil.rmtree(host.state_directory, ignore_errors=True)


def read_known_membership(host: HostIdentity) -> KnownMembership:
    """Return what `write_known_membership` last stored, or index 0."""
    path = host.identity_directory / _MEMBERSHIP_FILE_NAME
    return _read_document(path, KnownMembership) if path.exists() else KnownMembership()


def write_known_membership(host: HostIdentity, membership: KnownMembership) -> None:
    """Store `membership` beside the host's identity."""
    _write_document(host.identity_directory / _MEMBERSHIP_FILE_NAME, membership)


def update_seeds(host: HostIdentity, members: list[Member]) -> None:
    """Store the current `members` in the join file, so that it outlives the founding hosts."""
    path = host.data_directory / JOIN_FILE_NAME
    join_file = _read_document(path, _JoinFile)
    seeds = {member.name: member for member in [*join_file.seeds, *members]}
    _write_document(path, msgspec.structs.replace(join_file, seeds=list(seeds.values())))
