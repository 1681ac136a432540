"""Online backup, and restoration into a new cluster.

A backup has the layout of a host's ledger directory: `replica.sqlite` and `blobs/`.
"""

import asyncio
import logging
from contextlib import closing, suppress
from pathlib import Path
from typing import NoReturn

from qpunet.control.ledger.blobs import BLOB_DIRECTORY_NAME, BlobStore
from qpunet.control.ledger.database import Database, list_database_files
from qpunet.control.ledger.errors import CorruptReplicaError
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.replica import DATABASE_NAME
from qpunet.control.ledger.state import LedgerState
from qpunet.control.replication.file_transfer import download_blob, download_snapshot
from qpunet.control.replication.protocol import messages
from qpunet.control.replication.replica_copy import create_directory_atomically
from qpunet.operations.administration import REQUEST_TIMEOUT_S, connect_endpoint
from qpunet.operations.administrator_files import move_credentials_aside
from qpunet.operations.bootstrap import (
    get_bootstrap_directory,
    get_restore_directory,
    read_final_state,
    require_no_ledger,
)
from qpunet.operations.hosts import has_cluster_files, is_host_running
from qpunet.operations.lost_blobs import (
    LOST_BLOBS_FILE_NAME,
    describe_affected_sweeps,
    read_lost_digests,
    write_lost_digests,
)
from qpunet.operations.machine import DataDirectory, lock_directory
from qpunet.operations.removal import finish_removals
from qpunet.support.durable_files import (
    copy_file_durably,
    create_private_directory,
    delete_durably,
    replace_durably,
    sync_path,
)
from qpunet.support.errors import InvalidInputError, QpunetError, UnavailableError
from qpunet.support.network.concurrency import run_first
from qpunet.support.network.identity import (
    HostIdentity,
    list_identities,
)
from qpunet.support.network.members import Member
from qpunet.support.network.rpc import RpcEndpoint

_CONCURRENT_DOWNLOAD_COUNT = 8
_RETENTION_INTERVAL_S = 0.5
_RETENTION_TIMEOUT_S = 5.0

_logger = logging.getLogger(__name__)


def _find_host(ledger_directory: Path) -> HostIdentity | None:
    """Return the host whose ledger `ledger_directory` is, if it lies in a data directory."""
    path = ledger_directory.resolve()
    hosts = list_identities(path.parent.parent)
    return next((host for host in hosts if host.ledger_directory == path), None)


async def _download_blobs(
    rpc: RpcEndpoint, source: Member, state: LedgerState, blobs: BlobStore
) -> list[str]:
    """Copy each blob of `state` from `source`, or else from any member that has a correct copy.

    Returns the digests of those that every member says it lacks.
    """
    sources = [source, *(member for member in state.members.values() if member.name != source.name)]
    digests, lost_digests = list(state.blob_references.rows), []

    async def download_from_any_host(digest: str) -> None:
        silent_names = []
        for member in list(sources):
            try:
                if await download_blob(rpc, member, digest, blobs):
                    return
            except UnavailableError:
                sources.sort(key=member.__eq__)  # It becomes the last choice.
                silent_names.append(member.name)
        if silent_names:
            raise UnavailableError(
                f"no reachable host has a correct copy of blob {digest}; start "
                f"{', '.join(silent_names)}, or remove it with `qpunet cluster leave --host`"
            )
        lost_digests.append(digest)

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
    return lost_digests


async def _retain_blobs(rpc: RpcEndpoint, host: Member) -> NoReturn:
    """Keep `host` from deleting the blobs of configurations that end during the backup."""
    while True:
        with suppress(UnavailableError):
            await rpc.call(host, messages.RETAIN_BLOBS, None, _RETENTION_TIMEOUT_S)
        await asyncio.sleep(_RETENTION_INTERVAL_S)


async def back_up_cluster(data_directory: Path, target: Path) -> Position:
    """Write everything that was acknowledged before the call to the new directory `target`."""
    deleted_directories = [DataDirectory(data_directory).cache_directory]
    for identity in list_identities(data_directory):
        deleted_directories += [identity.state_directory, identity.identity_directory]
    for path in deleted_directories:
        if target.resolve().is_relative_to(path.resolve()):
            raise InvalidInputError(f"--output is {target}, but qpunet deletes files in {path}")
    async with connect_endpoint(data_directory) as (rpc, host):
        await rpc.call(host, messages.SYNCHRONIZE, None, REQUEST_TIMEOUT_S)
        return await write_backup(rpc, host, target)


async def write_backup(rpc: RpcEndpoint, source: Member, target: Path) -> Position:
    """Copy the ledger of the running host `source` to the new directory `target`.

    If the cluster has lost a blob, this writes everything else and then raises.
    """

    async def copy_ledger(directory: Path) -> tuple[Position, str | None]:
        await download_snapshot(rpc, source, path := directory / DATABASE_NAME)
        state = await asyncio.to_thread(_read_snapshot, path)
        blobs = BlobStore(directory / BLOB_DIRECTORY_NAME)
        if not (lost_digests := await _download_blobs(rpc, source, state, blobs)):
            return state.position, None
        write_lost_digests(directory, lost_digests)
        with closing(Database(path)) as database:
            description = describe_affected_sweeps(read_final_state(database), lost_digests)
        return state.position, description

    with create_directory_atomically(target) as directory:
        position, loss = await run_first(copy_ledger(directory), _retain_blobs(rpc, source))
    if loss:
        raise QpunetError(
            f"wrote {target} without {loss}, since no host has a correct copy; it has everything "
            "else, and can be restored; submit that file again, or delete the sweep"
        )
    return position


def _read_snapshot(path: Path) -> LedgerState:
    with closing(Database(path)) as database:
        state = read_final_state(database)
    sync_path(path)
    return state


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
    if has_cluster_files(directory.path) or directory.settings_file.exists():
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


async def _copy_blobs(backup: Path, directory: Path, state: LedgerState) -> None:
    """Copy and verify the blobs of `state`. Raise if one is lost, unless `backup` declares that."""
    blobs, lost_digests = BlobStore(directory / BLOB_DIRECTORY_NAME), set()
    for digest in state.blob_references.rows:
        path = backup / BLOB_DIRECTORY_NAME / blobs.get_path(digest).name
        if not (path.exists() and await blobs.put_compressed(digest, path.read_bytes())):
            lost_digests.add(digest)
    if undeclared := lost_digests - read_lost_digests(backup):
        raise InvalidInputError(
            f"{describe_affected_sweeps(state, undeclared)} is missing or corrupt in {backup}; "
            f"to restore everything else, add its digest to {backup / LOST_BLOBS_FILE_NAME}"
        )
    if lost_digests:
        write_lost_digests(directory, lost_digests)
        _logger.warning(
            "%s lacks %s: its results stay, and its unfinished work fails. Submit that file again "
            "or delete the sweep, since until then a host can start only while all others run",
            backup,
            describe_affected_sweeps(state, lost_digests),
        )


async def _copy_backup(backup: Path, directory: Path) -> LedgerState:
    """Copy the replica and its blobs, verify the copies, and return the state."""
    try:
        with closing(Database(_copy_database(backup, directory))) as database:
            state = read_final_state(database)
            epoch = max(state.position.epoch, database.metadata.promised_epoch)
            # A larger gap could pass the clock, which would then order no later recoveries.
            database.update_metadata(promised_epoch=epoch + messages.RECOVERY_EPOCH_GAP)
            await _copy_blobs(backup, directory, state)
    except CorruptReplicaError as error:
        raise InvalidInputError(f"backup {backup} is corrupt: {error.__cause__}") from error
    if state.position.index == 0:
        raise InvalidInputError(f"backup {backup} is empty")
    return state


async def restore_backup(backup: Path, data_directory: Path) -> Position:
    """Verify `backup`, and make it the ledger of the next cluster in `data_directory`."""
    _require_restorable(backup, data_directory)
    with lock_directory(data_directory) as directory:
        finish_removals(directory)
        _require_no_cluster(directory)
        copy = get_restore_directory(data_directory)
        try:
            delete_durably(copy)
            state = await _copy_backup(backup, copy)
            move_credentials_aside(directory)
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
