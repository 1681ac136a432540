"""Creates the one host that a data directory holds in a cluster of several machines."""

import logging
from collections.abc import Sequence
from pathlib import Path

import msgspec

from qpunet.control.ledger.entries import Entry, RegisterCertificate
from qpunet.operations.bootstrap import (
    distribute_ledger,
    get_bootstrap_directory,
    prepare_ledger,
    require_no_partial_restore,
)
from qpunet.operations.hosts import (
    FOUNDING_KEYS_FILE_NAME,
    has_cluster_files,
    require_no_identity,
    require_unused_directory,
    write_identity,
)
from qpunet.operations.join_files import (
    HostAddress,
    get_join_file_path,
    issue_join_file,
    read_join_file,
    require_distinct_hosts,
    resolve_host,
)
from qpunet.operations.machine import MachineSettings
from qpunet.support.durable_files import create_private_directory, delete_durably, write_durably
from qpunet.support.errors import InvalidInputError
from qpunet.support.network.identity import (
    AUTHORITY_FILE_NAME,
    JOIN_FILE_NAME,
    SINGLE_HOST_FILE_NAME,
    AuthorityFile,
    HostIdentity,
    JoinFile,
    list_identities,
    read_document,
    write_document,
)
from qpunet.support.network.members import Member
from qpunet.support.network.tls import KeyPair, create_authority, read_serial

_logger = logging.getLogger(__name__)


class _FoundingKeys(msgspec.Struct, frozen=True):
    """The first of `join_files` is that of the host that creates the cluster."""

    authority: KeyPair
    join_files: list[JoinFile]
    version: int = 1


def require_new_or_same_host(data_directory: Path, member: Member) -> None:
    """Raise unless `data_directory` holds `member`, or nothing that is in its way."""
    if [host.member for host in list_identities(data_directory)] == [member]:
        return
    require_no_identity(data_directory)
    if not has_cluster_files(data_directory):
        require_no_partial_restore(data_directory)
        if not (data_directory / member.name / "ledger").exists():
            require_unused_directory(data_directory / member.name)


def _create_keys(
    data_directory: Path, hosts: Sequence[HostAddress], initial_entries: Sequence[Entry]
) -> None:
    """Prepare a ledger in which all `hosts` vote, and then store their keys."""
    authority, members = create_authority(), [host.member for host in hosts]
    files = [issue_join_file(authority, h.member, members, h.client_address) for h in hosts]
    # The removal of a host that never starts must revoke its join file too.
    entries = [
        RegisterCertificate(f.member.name, read_serial(f.key_pair.certificate)) for f in files
    ]
    prepare_ledger(data_directory, {m.name: m for m in members}, [*entries, *initial_entries])
    write_document(data_directory / FOUNDING_KEYS_FILE_NAME, _FoundingKeys(authority, files))


def _require_unused_keys_directory(keys_directory: Path, authority: KeyPair | None) -> None:
    """Raise unless `keys_directory` is new, or an interrupted command stored `authority` there."""
    path = keys_directory / AUTHORITY_FILE_NAME
    if path.exists() and read_document(path, AuthorityFile).authority == authority:
        return
    if path.exists() or any(keys_directory.glob(get_join_file_path(Path(), "*").name)):
        raise InvalidInputError(
            f"--keys-dir is {keys_directory}, which holds the keys of another cluster"
        )


def _export_keys(keys: _FoundingKeys, keys_directory: Path) -> None:
    _require_unused_keys_directory(keys_directory, keys.authority)
    create_private_directory(keys_directory)
    write_document(keys_directory / AUTHORITY_FILE_NAME, AuthorityFile(keys.authority, []))
    for join_file in keys.join_files[1:]:
        write_document(get_join_file_path(keys_directory, join_file.member.name), join_file)


def validate_declaration(
    data_directory: Path, members: Sequence[Member], keys_directory: Path | None
) -> None:
    """Raise unless the first of `members` can create their cluster in `data_directory`."""
    require_distinct_hosts(members)
    require_new_or_same_host(data_directory, members[0])
    if keys_directory and keys_directory.resolve().is_relative_to(data_directory.resolve()):
        raise InvalidInputError(f"--keys-dir is {keys_directory}, which is inside --data-dir")
    if keys_directory and not has_cluster_files(data_directory):
        _require_unused_keys_directory(keys_directory, None)


def write_single_host_declaration(data_directory: Path) -> None:
    """Store the operator's statement that the directory's cluster has no other host."""
    text = b"qpunet reads only the name of this file.\n"  # Some copy tools omit empty files.
    write_durably(data_directory / SINGLE_HOST_FILE_NAME, text)


def create_first_host(
    data_directory: Path,
    host: HostAddress,
    peers: Sequence[HostAddress] = (),
    keys_directory: Path | None = None,
    initial_entries: Sequence[Entry] = (),
) -> HostIdentity:
    """Create a cluster of `host` and `peers`, or finish creating it, and return the first host.

    Args:
        keys_directory: gets the authority's key and the peers' join files. Without it, that key is
            discarded.
    """
    members = [declared.member for declared in (host, *peers)]
    validate_declaration(data_directory, members, keys_directory)
    identities = list_identities(data_directory)
    if not (identities or has_cluster_files(data_directory)):
        _create_keys(data_directory, [host, *peers], initial_entries)
    keys_path, own_path = (data_directory / n for n in (FOUNDING_KEYS_FILE_NAME, JOIN_FILE_NAME))
    keys = read_document(keys_path, _FoundingKeys) if keys_path.exists() else None
    own_file = (
        keys.join_files[0] if keys else read_join_file(own_path) if own_path.exists() else None
    )
    ledger_directory = data_directory / host.member.name / "ledger"
    if (
        own_file is None
        or (own_file.member, set(own_file.seeds)) != (host.member, set(members))
        or not (get_bootstrap_directory(data_directory).exists() or ledger_directory.exists())
    ):
        raise InvalidInputError(
            f"{data_directory} already holds a cluster that another command created; repeat that "
            "command, run `qpunet cluster up`, or use a new --data-dir"
        )
    if keys:
        if keys_directory:
            _export_keys(keys, keys_directory)
        if not peers:
            write_single_host_declaration(data_directory)
        write_document(own_path, own_file)
        for path in data_directory.glob("tmp*.partial"):  # A killed write may have left the keys.
            delete_durably(path)
        delete_durably(keys_path)
    if identities:
        return identities[0]
    distribute_ledger(data_directory, [ledger_directory])
    return write_identity(data_directory, own_file)


def create_joining_host(data_directory: Path, join_file: JoinFile) -> HostIdentity:
    """Create the host of `join_file`, which joins its cluster once it starts, or return it."""
    require_new_or_same_host(data_directory, join_file.member)
    path, identities = data_directory / JOIN_FILE_NAME, list_identities(data_directory)
    certificates = {host.credentials.certificate_path.read_text() for host in identities}
    if path.exists():
        certificates.add(read_join_file(path).key_pair.certificate)
    elif (data_directory / AUTHORITY_FILE_NAME).exists():
        stored = read_document(data_directory / AUTHORITY_FILE_NAME, AuthorityFile)
        certificates |= {stored.authority.certificate} - {join_file.ca_certificate}
    certificates.discard(join_file.key_pair.certificate)
    if certificates or get_bootstrap_directory(data_directory).exists():
        raise InvalidInputError(
            f"--data-dir is {data_directory}, which belongs to another cluster or join file; use a "
            "new directory, or delete its host with `qpunet cluster leave`"
        )
    create_private_directory(data_directory)
    write_document(path, join_file)
    return identities[0] if identities else write_identity(data_directory, join_file)


def repair_member(data_directory: Path, settings: MachineSettings) -> None:
    """Write the host's identity from its join file, or the reverse, if one of them is missing."""
    path, authority_path = data_directory / JOIN_FILE_NAME, data_directory / AUTHORITY_FILE_NAME
    identities = list_identities(data_directory)
    if not (identities or path.exists()):  # Up to version 0.4, each host held the authority's key.
        stored = read_document(authority_path, AuthorityFile)
        [(name, port)] = settings.ports.items()
        member = msgspec.structs.replace(resolve_host(settings.address, port).member, name=name)
        write_document(
            path, issue_join_file(stored.authority, member, stored.seeds, settings.address)
        )
    if not identities:
        write_identity(data_directory, read_join_file(path))
    elif not path.exists():
        [host] = identities
        files = host.credentials
        key_pair = KeyPair(files.certificate_path.read_text(), files.key_path.read_text())
        authority = files.ca_path.read_text()
        write_document(
            path, JoinFile(host.member, settings.address, authority, key_pair, [*host.seeds])
        )
    if authority_path.exists():
        _logger.warning(
            "%s holds the authority's key; keep one copy off the hosts, and delete it here",
            authority_path,
        )
