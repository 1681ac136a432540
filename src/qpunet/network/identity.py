"""A host's identity on disk.

DATA_DIRECTORY/
  join.json            the CA with its key, and hosts to contact: the secret needed to join
  identity/<name>/     host.json, ca.pem, certificate.pem, key.pem, membership.json, revoked.*,
                       and chain.pem if the cluster has a `Predecessor`
  <name>/              the host's state, which it can rebuild from the other hosts
  <name>.fork-<position>/   a backup of a ledger with records that the cluster's lacks
"""

import fcntl
import os
import shutil
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO, TypeVar

import msgspec

from qpunet.durable_files import write_durably
from qpunet.errors import InvalidInputError, QpunetError
from qpunet.network.members import Member
from qpunet.network.tls import (
    Credentials,
    KeyPair,
)

Document = TypeVar("Document")

JOIN_FILE_NAME = "join.json"
_JOIN_FILE_VERSION = 2
_MEMBERSHIP_FILE_NAME = "membership.json"
PORTS_PER_HOST = 3
"""The agents' RPC port, then etcd's client and peer ports."""


class Predecessor(msgspec.Struct, frozen=True):
    """A cluster that a restore has replaced, and whose client files stay valid.

    Attributes:
        cross_certificate: the next cluster's authority, signed by this one's.
    """

    ca_certificate: str
    cross_certificate: str
    members: tuple[Member, ...]


class JoinFile(msgspec.Struct, frozen=True):
    """What a host needs to join a cluster, and a restore to replace one.

    Attributes:
        join_secret: admits new hosts until the ledger has over `revocation_count` revoked
            certificates. It is None until the first removal.
        revoked_tokens: the hashes of revoked users' and worker files' tokens.
    """

    authority: KeyPair
    seeds: list[Member]
    predecessors: tuple[Predecessor, ...] = ()
    join_secret: str | None = None
    revocation_count: int = 0
    revoked_tokens: frozenset[str] = frozenset()
    version: int = _JOIN_FILE_VERSION

    def add_seeds(self, members: Iterable[Member]) -> "JoinFile":
        """Return a copy where `members` are seeds. A reused name keeps its former address too."""
        seeds = {(seed.name, seed.address, seed.port): seed for seed in [*self.seeds, *members]}
        return msgspec.structs.replace(self, seeds=list(seeds.values()))


class HostFile(msgspec.Struct, frozen=True):
    member: Member
    seeds: list[Member]
    predecessors: tuple[Predecessor, ...] = ()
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
        predecessors: the latest first.
    """

    data_directory: Path
    name: str
    address: str
    port: int
    seeds: tuple[Member, ...] = ()
    predecessors: tuple[Predecessor, ...] = ()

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

    @property
    def chain_path(self) -> Path:
        """The certificates for clients. Between hosts, the chain would admit replaced ones."""
        path = self.credentials.certificate_path
        return path.with_name("chain.pem") if self.predecessors else path

    def get_split_brain_directory(self, position_token: str) -> Path:
        """Return the directory for the backup of a split brain that ended at `position`."""
        return self.data_directory / f"{self.name}.fork-{position_token}"


def read_document(path: Path, document_type: type[Document]) -> Document:
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=document_type)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"cannot read {path}: {error}") from error


def write_document(path: Path, document: object) -> None:
    write_durably(path, msgspec.json.format(msgspec.json.encode(document)))


def load_identity(data_directory: Path, name: str) -> HostIdentity:
    """Return the identity of host `name`."""
    host = read_document(data_directory / "identity" / name / "host.json", HostFile)
    address, port = host.member.address, host.member.port
    return HostIdentity(
        data_directory.absolute(), name, address, port, tuple(host.seeds), host.predecessors
    )


def list_identities(data_directory: Path) -> list[HostIdentity]:
    """Return the identities in `data_directory`, with `host-2` before `host-10`."""
    names = [path.parent.name for path in data_directory.glob("identity/*/host.json")]
    return [
        load_identity(data_directory, name) for name in sorted(names, key=lambda n: (len(n), n))
    ]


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
    return read_document(path, KnownMembership) if path.exists() else KnownMembership()


def write_known_membership(host: HostIdentity, membership: KnownMembership) -> None:
    """Store `membership` beside the host's identity."""
    write_document(host.identity_directory / _MEMBERSHIP_FILE_NAME, membership)


def update_join_file(data_directory: Path, update: Callable[[JoinFile], JoinFile]) -> JoinFile:
    """Apply `update` to the join file, which all hosts of `data_directory` share, and return it."""
    path = data_directory / JOIN_FILE_NAME
    descriptor = os.open(data_directory / "identity", os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        stored = read_document(path, JoinFile)
        if (updated := update(stored)) != stored:
            write_document(path, msgspec.structs.replace(updated, version=_JOIN_FILE_VERSION))
        return updated
    finally:
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)


def update_seeds(host: HostIdentity, members: list[Member]) -> None:
    """Store the current `members` in the join file, so that it outlives the initial members."""
    update_join_file(host.data_directory, lambda join_file: join_file.add_seeds(members))
