"""Online backup, and restoration into a new cluster.

A backup has the layout of a host's ledger directory: `replica.sqlite` and `blobs/`. Its
`source.json` names the data directory and the authority of the cluster from which it was taken.
"""

import asyncio
import logging
import os
import time
from contextlib import closing, suppress
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from qpunet.deployment.administrator_files import ADMINISTRATOR_NAME, move_credentials_aside
from qpunet.deployment.bootstrap import (
    append_bootstrap_record,
    get_bootstrap_directory,
    get_restore_directory,
    get_successor_file,
    list_token_revocations,
    read_final_state,
    require_no_ledger,
)
from qpunet.deployment.hosts import is_host_running
from qpunet.deployment.lineage import list_lineage, merge_lineages, rebase_lineage
from qpunet.deployment.machine import DataDirectory, lock_directory
from qpunet.deployment.removal import finish_removals
from qpunet.deployment.replaced_authorities import (
    list_replacements,
    read_all_recorded_revocations,
    read_authorities,
    read_recorded_revocations,
    record_first_restore,
    record_replacement,
    record_unretired_source,
    require_complete_lineage,
    require_lost_source,
)
from qpunet.durable_files import (
    copy_file_durably,
    create_private_directory,
    delete_durably,
    replace_durably,
    sync_path,
    write_durably,
)
from qpunet.errors import InvalidInputError, QpunetError, UnavailableError
from qpunet.ledger.blobs import BLOB_DIRECTORY_NAME, BlobStore
from qpunet.ledger.database import Database, list_database_files
from qpunet.ledger.errors import CorruptReplicaError
from qpunet.ledger.model import Position
from qpunet.ledger.replica import DATABASE_NAME
from qpunet.ledger.state import LedgerState
from qpunet.network.concurrency import run_first
from qpunet.network.identity import (
    JOIN_FILE_NAME,
    HostIdentity,
    JoinFile,
    list_identities,
    read_document,
    write_document,
)
from qpunet.network.members import Member
from qpunet.network.rpc import RpcEndpoint
from qpunet.network.tls import create_authority
from qpunet.replication.file_transfer import download_blob, download_snapshot
from qpunet.replication.join_file import list_revoked_tokens
from qpunet.replication.protocol import messages
from qpunet.replication.protocol.generations import EPOCHS_PER_GENERATION
from qpunet.replication.replica_copy import create_directory_atomically

_RESTORED_EPOCH_GAP = 1000 * EPOCHS_PER_GENERATION
"""Separates a restored cluster's positions from those that the lost one gave to its clients."""


_MISSING_JOIN_FILE_REMEDY = (
    f"its {JOIN_FILE_NAME} is no longer there, so pass that file to --keep-authority, from the "
    "moved directory or from any of its machines"
)
_SOURCE_FILE_NAME = "source.json"
_CONCURRENT_DOWNLOAD_COUNT = 8
_RETENTION_INTERVAL_S = 0.5
_RETENTION_TIMEOUT_S = 5.0

_logger = logging.getLogger(__name__)


class _Source(msgspec.Struct, frozen=True):
    """The cluster of a backup. The certificates are public, and are PEM text.

    Attributes:
        original_certificate: the last authority of its lineage, if it has predecessors.
        created_at: the Unix time at which the backup began, or 0 if it is unknown.
    """

    data_directory: str
    ca_certificate: str
    original_certificate: str | None = None
    created_at: float = 0.0
    version: int = 3

    @classmethod
    def from_host(cls, host: HostIdentity) -> "_Source":
        directory = bytes(host.data_directory.resolve()).decode(errors="replace")
        original = host.predecessors[-1].ca_certificate if host.predecessors else None
        return cls(directory, host.credentials.ca_path.read_text(), original)


def _find_host(ledger_directory: Path) -> HostIdentity | None:
    """Return the host whose ledger `ledger_directory` is, if it lies in a data directory."""
    path = ledger_directory.resolve()
    hosts = list_identities(path.parent.parent)
    return next((host for host in hosts if host.ledger_directory == path), None)


def _read_source(backup: Path) -> _Source | None:
    """Return None for a backup of version 0.3 or earlier, and for a bare copy of a ledger."""
    if (backup / _SOURCE_FILE_NAME).exists():
        return read_document(backup / _SOURCE_FILE_NAME, _Source)
    # The other files of a survivor may be damaged.
    with suppress(InvalidInputError, OSError, UnicodeError):
        return _Source.from_host(host) if (host := _find_host(backup)) else None
    return None


async def _download_blobs(
    rpc: RpcEndpoint, source: Member, state: LedgerState, blobs: BlobStore
) -> None:
    """Copy each blob of `state` from `source`, or else from any member that has a correct copy."""
    sources = [source, *(member for member in state.members.values() if member.name != source.name)]
    digests = list(state.blob_references.rows)

    async def download_from_any_host(digest: str) -> None:
        for member in list(sources):
            try:
                if await download_blob(rpc, member, digest, blobs):
                    return
            except UnavailableError:
                sources.sort(key=member.__eq__)  # It becomes the last choice.
        raise UnavailableError(f"no reachable host has a correct copy of blob {digest}")

    async def download_remaining() -> None:
        try:
            while digests:
                await download_from_any_host(digests.pop())
        finally:
            digests.clear()

    # After an error the others finish their writes, so that the directory can be deleted.
    downloads = (download_remaining() for _ in range(_CONCURRENT_DOWNLOAD_COUNT))
    for error in filter(None, await asyncio.gather(*downloads, return_exceptions=True)):
        raise error


async def _retain_blobs(rpc: RpcEndpoint, host: Member) -> NoReturn:
    """Keep `host` from deleting the blobs of configurations that end during the backup."""
    while True:
        with suppress(UnavailableError):
            await rpc.call(host, messages.RETAIN_BLOBS, None, _RETENTION_TIMEOUT_S)
        await asyncio.sleep(_RETENTION_INTERVAL_S)


async def write_backup(rpc: RpcEndpoint, host: HostIdentity, target: Path) -> Position:
    """Copy the ledger of the running `host` to the new directory `target`."""
    source = host.member

    async def copy_ledger(directory: Path) -> Position:
        await download_snapshot(rpc, source, directory / DATABASE_NAME)
        state = await asyncio.to_thread(_read_snapshot, directory / DATABASE_NAME)
        await _download_blobs(rpc, source, state, BlobStore(directory / BLOB_DIRECTORY_NAME))
        return state.position

    with create_directory_atomically(target) as directory:
        description = replace(_Source.from_host(host), created_at=time.time())
        write_document(directory / _SOURCE_FILE_NAME, description)
        return await run_first(copy_ledger(directory), _retain_blobs(rpc, source))


def _read_snapshot(path: Path) -> LedgerState:
    with closing(Database(path)) as database:
        state = read_final_state(database)
    sync_path(path)
    return state


def _list_related_join_files(given: JoinFile, formers: list[DataDirectory]) -> list[JoinFile]:
    """Return the readable join files in `formers` with the original authority of `given`."""
    join_files = []
    for former in formers:
        with suppress(InvalidInputError):
            join_files.append(read_document(former.path / JOIN_FILE_NAME, JoinFile))
    return [file for file in join_files if list_lineage(file)[-1] == list_lineage(given)[-1]]


def _create_successor(
    join_file: Path, formers: list[DataDirectory], state: LedgerState, source: _Source | None
) -> JoinFile:
    """Return an authority that succeeds that of `join_file`, and its restores in `formers`."""
    previous = read_document(join_file, JoinFile)
    related = _list_related_join_files(previous, formers)
    known_hosts = [seed for file in (previous, *related) for seed in file.seeds]
    for file in related:
        with suppress(ValueError):  # A damaged file counts as a missing one.
            previous = merge_lineages(previous, file)
    known_hosts += [member for cluster in previous.predecessors for member in cluster.members]
    seeds = {Member(host.name, host.address, host.port) for host in known_hosts}
    members = {Member(host.name, host.address, host.port) for host in state.members.values()}
    lineage = list_lineage(previous)
    try:
        if source and source.ca_certificate not in lineage:
            is_descendant = source.original_certificate == lineage[-1]
            record_unretired_source(lineage[-1], source.ca_certificate, is_descendant)
        base = replace(previous, seeds=list(seeds | members))
        successor = rebase_lineage(JoinFile(create_authority(), []), base)
        require_complete_lineage(successor.predecessors, _MISSING_JOIN_FILE_REMEDY)
    except InvalidInputError:
        raise
    except ValueError as error:
        raise InvalidInputError(f"{join_file} has an invalid authority: {error}") from error
    if source is None and not seeds & members:
        raise InvalidInputError(
            f"{join_file} belongs to another cluster: it lists none of the backup's hosts"
        )
    if source and source.ca_certificate not in lineage:  # No restored host could retire its hosts.
        require_lost_source(
            lineage[-1],
            source.ca_certificate,
            f"{join_file} belongs to another cluster: the backup has another or a later authority; "
            f"pass a {JOIN_FILE_NAME} of the cluster that ran in {source.data_directory}",
        )
        _logger.warning(
            "%s is not of the cluster that ran in %s, so client and worker files with that "
            "cluster's own certificate must be replaced; those of earlier clusters stay valid",
            join_file,
            source.data_directory,
        )
    return successor


def _require_restorable(backup: Path, data_directory: Path) -> None:
    if not (backup / DATABASE_NAME).is_file():
        raise InvalidInputError(f"{backup} is not a backup: it has no {DATABASE_NAME}")
    if data_directory.resolve().is_relative_to(backup.resolve()):
        raise InvalidInputError(f"--data-dir is {data_directory}, which is inside {backup}")
    host = None
    with suppress(InvalidInputError):
        host = _find_host(backup)
    if host and is_host_running(host):
        raise InvalidInputError(
            f"host {host.name} is running, so {backup} would change during the copy; stop it "
            "with `qpunet cluster down`, or use `qpunet cluster backup`"
        )


def _require_no_cluster(directory: DataDirectory) -> None:
    if (directory.path / JOIN_FILE_NAME).exists() or directory.settings_file.exists():
        raise InvalidInputError(f"{directory.path} already holds a cluster")
    if (path := get_bootstrap_directory(directory.path)).exists():
        raise InvalidInputError(
            f"{directory.path} already holds the ledger {path}; start it with `qpunet cluster up` "
            "or `qpunet cluster init`"
        )
    require_no_ledger(directory.path)


def _copy_database(source_directory: Path, target_directory: Path) -> Path:
    """Return a copy of a replica, since opening the original would change it."""
    create_private_directory(target_directory)
    for path in list_database_files(source_directory / DATABASE_NAME)[:2]:
        if path.exists():
            copy_file_durably(path, target_directory / path.name)
    return target_directory / DATABASE_NAME


async def _copy_backup(backup: Path, directory: Path) -> LedgerState:
    """Copy the replica and its blobs, verify the copies, and return the state."""
    try:
        with closing(Database(_copy_database(backup, directory))) as database:
            state = read_final_state(database)
            epoch = max(state.position.epoch, database.metadata.promised_epoch)
            database.update_metadata(promised_epoch=epoch + _RESTORED_EPOCH_GAP)
    except CorruptReplicaError as error:
        raise InvalidInputError(f"backup {backup} is corrupt: {error.__cause__}") from error
    if state.position.index == 0:
        raise InvalidInputError(f"backup {backup} is empty")
    blobs = BlobStore(directory / BLOB_DIRECTORY_NAME)
    for digest in state.blob_references.rows:
        path = backup / BLOB_DIRECTORY_NAME / blobs.get_path(digest).name
        if not (path.exists() and await blobs.put_compressed(digest, path.read_bytes())):
            raise InvalidInputError(f"blob {digest} of backup {backup} is missing or corrupt")
    return state


def _read_lineage(directory: DataDirectory) -> set[str]:
    """Return the readable certificates of the cluster in `directory` and of its predecessors."""
    certificates = read_authorities(directory)
    with suppress(InvalidInputError):
        certificates.update(list_lineage(read_document(directory.path / JOIN_FILE_NAME, JoinFile)))
    with suppress(InvalidInputError):
        hosts = list_identities(directory.path)
        certificates |= {p.ca_certificate for host in hosts for p in host.predecessors}
    return certificates


def _list_record_keys(source: _Source | None, join_file: Path | None) -> list[str]:
    """Return the certificates under which this machine records the cluster and its restores."""
    original = list_lineage(read_document(join_file, JoinFile))[-1:] if join_file else []
    return [source.ca_certificate, *original] if source else original


def _list_former_directories(source: _Source | None, join_file: Path | None) -> list[DataDirectory]:
    """Return the data directories of `source` and `join_file`, and those that replaced them."""
    paths = [Path(source.data_directory)] if source else []
    paths += [join_file.resolve().parent] if join_file else []
    for certificate in _list_record_keys(source, join_file):
        for path in list_replacements(certificate):  # It may hold an unrelated cluster by now.
            with suppress(OSError):
                paths += [path] if certificate in _read_lineage(DataDirectory(path)) else []
    for path in paths:
        with suppress(OSError, ValueError):
            successor = Path(os.fsdecode(DataDirectory(path).retirement_marker.read_bytes()))
            if successor.is_absolute() and successor not in paths:
                paths.append(successor)
    directories = map(DataDirectory, dict.fromkeys(paths))
    return [
        directory
        for directory in directories
        if os.path.exists(directory.settings_file) or os.path.exists(directory.path / "identity")
    ]


def _read_revoked_tokens(former: DataDirectory, temporary_directory: Path) -> set[str]:
    """Return the tokens that the readable files of `former` know to be revoked."""
    tokens: set[str] = set()
    with suppress(InvalidInputError):
        tokens |= read_document(former.path / JOIN_FILE_NAME, JoinFile).revoked_tokens
    # The join file is up to a heartbeat behind, and version 0.3 has no revocations in it.
    for path in former.path.glob(f"*/ledger/{DATABASE_NAME}"):
        try:
            with closing(Database(_copy_database(path.parent, temporary_directory))) as database:
                tokens |= list_revoked_tokens(read_final_state(database))
        except (OSError, QpunetError) as error:
            _logger.warning("Cannot read the revocations in %s: %s", path, error)
        delete_durably(temporary_directory)
    return tokens


def _select_other_revocations(
    state: LedgerState, source: _Source | None, excluded_tokens: set[str]
) -> set[str]:
    """Return the tokens to revoke because of other clusters' records, and name their users.

    Only a copy of a cluster shares its tokens. If the backup is later than all revocations of a
    copy, that copy ran beside the backup's cluster and did not replace it.
    """
    backup_time = 0.0
    if source and source.created_at:  # The clock of the backup's machine may be ahead.
        first_restore_time = record_first_restore(msgspec.json.encode(source).decode())
        backup_time = min(source.created_at, first_restore_time)
    tokens = read_all_recorded_revocations(backup_time)
    if source and source.original_certificate:
        tokens |= read_recorded_revocations(source.original_certificate)
    recorded_tokens = read_all_recorded_revocations() - excluded_tokens
    tokens |= recorded_tokens - {user.token_hash for user in state.list_users()}  # Worker files.
    for user in state.list_users():
        if user.token_hash in recorded_tokens:
            outcome = (
                "is revoked, as in another copy of this cluster on this machine"
                if user.token_hash in tokens
                else "stays valid, as in the backup, though another copy of this cluster revoked it"
            )
            _logger.warning("User %s %s", user.name, outcome)
    return tokens - excluded_tokens


def _repeat_revocations(
    directory: Path,
    state: LedgerState,
    formers: list[DataDirectory],
    source: _Source | None,
    join_file: Path | None,
) -> frozenset[str]:
    """Revoke in the copied ledger, and return, what former clusters are known to have revoked."""
    tokens = set(read_document(join_file, JoinFile).revoked_tokens if join_file else ())
    certificates = _list_record_keys(source, join_file)
    tokens.update(*map(read_recorded_revocations, certificates))
    # Every restore without `join_file` starts a separate lineage, and revokes this token there.
    replaced_tokens = {u.token_hash for u in state.list_users() if u.name == ADMINISTRATOR_NAME}
    for former in formers:
        revoked_tokens = _read_revoked_tokens(former, directory / "former")
        with suppress(OSError):
            if (lineage := _read_lineage(former)) and lineage.isdisjoint(certificates):
                revoked_tokens -= replaced_tokens
        tokens |= revoked_tokens
    if join_file is None:
        tokens |= _select_other_revocations(state, source, tokens | replaced_tokens)
    if entries := list_token_revocations(state, tokens):
        append_bootstrap_record(directory / DATABASE_NAME, entries)
    return list_revoked_tokens(state) | tokens


def _retire_directory(former: DataDirectory, successor: JoinFile, restored: Path) -> None:
    """Stop `former` for good, if it holds hosts that serve the client files of `successor`."""
    authorities = {cluster.ca_certificate for cluster in successor.predecessors}
    try:
        if _read_lineage(former) & authorities:
            write_durably(former.retirement_marker, bytes(restored))
            former.stop_watchdog()
    except (OSError, InvalidInputError) as error:
        _logger.warning("Cannot retire %s, so never start it again: %s", former.path, error)


async def restore_backup(
    backup: Path, data_directory: Path, join_file: Path | None = None
) -> Position:
    """Verify `backup`, and make it the ledger of the cluster that `data_directory` gets next.

    With the former cluster's `join_file`, its client files stay valid and its hosts are retired.
    """
    _require_restorable(backup, data_directory)
    with lock_directory(data_directory) as directory:
        finish_removals(directory)
        _require_no_cluster(directory)
        copy, successor_file = (
            get_restore_directory(data_directory),
            get_successor_file(data_directory),
        )
        try:
            delete_durably(copy)
            state, source = await _copy_backup(backup, copy), _read_source(backup)
            formers = _list_former_directories(source, join_file)
            successor = _create_successor(join_file, formers, state, source) if join_file else None
            move_credentials_aside(directory)
            delete_durably(successor_file)
            if successor:  # The former hosts stop first, so that no later revocation is missed.
                record_replacement(successor.predecessors, directory)
                for former in formers:
                    _retire_directory(former, successor, directory.path)
            tokens = _repeat_revocations(copy, state, formers, source, join_file)
            if successor:  # A later restore may have users whom this backup lacks.
                write_document(successor_file, replace(successor, revoked_tokens=tokens))
            delete_durably(directory.left_marker)
            replace_durably(copy, get_bootstrap_directory(data_directory))
        except InvalidInputError:
            delete_durably(copy)
            raise
        except OSError as error:
            with suppress(OSError):  # The empty directory keeps an empty cluster from starting.
                for path in copy.iterdir():
                    delete_durably(path)
            raise QpunetError(f"cannot restore {backup} to {data_directory}: {error}") from error
    return state.position
