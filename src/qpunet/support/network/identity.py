"""A host's identity on disk.

DATA_DIRECTORY/
  authority.json       in a cluster of one machine: its `AuthorityFile`
  join.json            in a cluster of several machines: the `JoinFile` of this machine's host
  single-host.declared   the operator has declared that the host of `join.json` has no peer
  identity/<name>/     host.json, ca.pem, certificate.pem, key.pem, membership.json, revoked.*,
                       synced-position.json
  <name>/              the host's state, which it can rebuild from the other hosts
  <name>.fork-<record>/   a backup of a ledger with records that the cluster's lacks
"""

import logging
import shutil
import zlib
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec

from qpunet.support.durable_files import write_durably
from qpunet.support.errors import InvalidInputError, QpunetError
from qpunet.support.file_locks import FileLock
from qpunet.support.network.members import Member
from qpunet.support.network.tls import (
    Credentials,
    KeyPair,
)

Document = TypeVar("Document")

JOIN_FILE_NAME = "join.json"
AUTHORITY_FILE_NAME = "authority.json"
SINGLE_HOST_FILE_NAME = "single-host.declared"
_MEMBERSHIP_FILE_NAME = "membership.json"
PORTS_PER_HOST = 3
"""The agents' RPC port, then etcd's client and peer ports."""

_logger = logging.getLogger(__name__)


class AuthorityFile(msgspec.Struct, frozen=True):
    """The certificate authority with its key. Versions 1 and 2 were named `join.json`.

    Attributes:
        seeds: the hosts of a cluster of one machine.
    """

    authority: KeyPair
    seeds: list[Member]
    version: int = 3


class JoinFile(msgspec.Struct, frozen=True):
    """Admits the one host `member`, whose key and certificate are `key_pair`.

    Attributes:
        client_address: the address of `member` as the operator gave it, perhaps a DNS name.
        seeds: the hosts that it asks to join the cluster.
    """

    member: Member
    client_address: str
    ca_certificate: str
    key_pair: KeyPair
    seeds: list[Member]
    version: int = 3


class HostFile(msgspec.Struct, frozen=True):
    member: Member
    seeds: list[Member]
    version: int = 2


class KnownMembership(msgspec.Struct, frozen=True):
    """The members at the durable ledger `index` at which a host last saw them change.

    It is kept apart from the host's state. A state from before a change has a former membership,
    whose majority need not include any host that could tell it that it is old.

    Attributes:
        epoch: that of the record at `index`. Version 1 has neither this nor a checksum.
    """

    index: int = 0
    names: frozenset[str] = frozenset()
    version: int = 2
    epoch: int | None = None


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
    def has_join_file(self) -> bool:
        """Whether the host is from `cluster init` or `join`, so that other machines may exist."""
        return (self.data_directory / JOIN_FILE_NAME).exists()

    @property
    def may_lead_alone(self) -> bool:
        """Whether a ledger with one voter is known not to predate the hosts of other machines."""
        return not self.has_join_file or (self.data_directory / SINGLE_HOST_FILE_NAME).exists()

    @property
    def credentials(self) -> Credentials:
        """The TLS files."""
        names = ("ca.pem", "certificate.pem", "key.pem", "revoked.txt", "revoked.crl")
        return Credentials(*(self.identity_directory / name for name in names))

    @property
    def chain_path(self) -> Path:
        """The certificates for clients. A restore by version 0.3 or 0.4 may have left a chain."""
        path = self.identity_directory / "chain.pem"
        return path if path.exists() else self.credentials.certificate_path

    def get_fork_directory(self, record_name: str) -> Path:
        """Return the directory for the backup of a fork that ended with `record_name`."""
        return self.data_directory / f"{self.name}.fork-{record_name}"


def read_document(path: Path, document_type: type[Document]) -> Document:
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=document_type)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"cannot read {path}: {error}") from error


def write_document(path: Path, document: object) -> None:
    write_durably(path, msgspec.json.format(msgspec.json.encode(document)))


def encode_checksummed(document: object) -> bytes:
    """Return a JSON array of a checksum and `document`."""
    data = msgspec.json.encode(document)
    return msgspec.json.encode((zlib.crc32(data), msgspec.Raw(data)))


def decode_checksummed(data: bytes, document_type: type[Document]) -> Document:
    """Undo `encode_checksummed`, or raise `ValueError` or `msgspec.DecodeError`."""
    checksum, document = msgspec.json.decode(data, type=tuple[int, msgspec.Raw])
    if checksum != zlib.crc32(document):
        raise ValueError("it does not match its checksum")
    return msgspec.json.decode(document, type=document_type)


def load_identity(data_directory: Path, name: str) -> HostIdentity:
    """Return the identity of host `name`."""
    host = read_document(data_directory / "identity" / name / "host.json", HostFile)
    address, port = host.member.address, host.member.port
    return HostIdentity(data_directory.absolute(), name, address, port, tuple(host.seeds))


def list_identities(data_directory: Path) -> list[HostIdentity]:
    """Return the identities in `data_directory`, with `host-2` before `host-10`."""
    names = [path.parent.name for path in data_directory.glob("identity/*/host.json")]
    return [
        load_identity(data_directory, name) for name in sorted(names, key=lambda n: (len(n), n))
    ]


def lock_identity(host: HostIdentity, *, is_blocking: bool) -> FileLock:
    """Return a lock that excludes other processes from acting as `host` until it is closed."""
    try:
        return FileLock(host.identity_directory / "host.json", is_blocking=is_blocking)
    except BlockingIOError:
        raise QpunetError(f"host {host.name} is already running") from None


def delete_host(host: HostIdentity) -> None:
    """Wait until `host` has stopped, and delete its identity and state."""
    with lock_identity(host, is_blocking=True):
        (host.identity_directory / "host.json").unlink()
    shutil.rmtree(host.identity_directory)  # NFS deletes no directory with an open file.
    shutil.rmtree(host.state_directory, ignore_errors=True)


def read_known_membership(host: HostIdentity) -> KnownMembership:
    """Return what `write_known_membership` last stored, or index 0 if that is lost or damaged."""
    path = host.identity_directory / _MEMBERSHIP_FILE_NAME
    try:
        if (data := path.read_bytes()).startswith(b"{"):  # Version 1.
            return msgspec.json.decode(data, type=KnownMembership)
        return decode_checksummed(data, KnownMembership)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        if path.exists():
            _logger.warning("%s is damaged, and is rewritten from the ledger: %s", path, error)
        return KnownMembership()


def write_known_membership(host: HostIdentity, membership: KnownMembership) -> None:
    """Store `membership` beside the host's identity."""
    write_durably(host.identity_directory / _MEMBERSHIP_FILE_NAME, encode_checksummed(membership))
