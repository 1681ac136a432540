"""Online backup, and restoration into a new cluster.

A backup has the layout of a host's ledger directory: `replica.sqlite` and `blobs/`.
"""

import shutil
from contextlib import closing
from pathlib import Path

from qpunet.deployment.bootstrap import (
    get_bootstrap_directory,
    get_successor_file,
    require_no_ledger,
)
from qpunet.durable_files import (
    copy_directory_durably,
    sync_path,
)
from qpunet.errors import InvalidInputError, UnavailableError
from qpunet.ledger.blobs import BLOB_DIRECTORY_NAME, BlobStore
from qpunet.ledger.database import Database
from qpunet.ledger.errors import CorruptReplicaError
from qpunet.ledger.model import Position
from qpunet.ledger.replica import DATABASE_NAME
from qpunet.ledger.state import LedgerState
from qpunet.ledger.transitions import apply_record
from qpunet.network.identity import (
    JOIN_FILE_NAME,
    JoinFile,
    Predecessor,
    read_document,
    write_document,
)
from qpunet.network.members import Member
from qpunet.network.rpc import RpcEndpoint
from qpunet.network.tls import create_authority, cross_sign_authority
from qpunet.replication.file_transfer import download_blob, download_snapshot
from qpunet.replication.protocol.generations import EPOCHS_PER_GENERATION
from qpunet.replication.replica_copy import create_directory_atomically

_RESTORED_EPOCH_GAP = 1000 * EPOCHS_PER_GENERATION
"""Separates a restored cluster's positions from those that the lost one gave to its clients."""


def _read_final_state(database: Database) -> LedgerState:
    """Return the state after the log's last record. Its resident tables outlive `database`."""
    state = LedgerState(database, database.metadata.position)
    for record in database.iterate_records(state.position.index + 1):
        apply_record(state, record)
    return state


async def write_backup(rpc: RpcEndpoint, source: Member, target: Path) -> Position:
    """Copy the ledger of the running host `source` to the new directory `target`."""
    with create_directory_atomically(target) as directory:
        await download_snapshot(rpc, source, directory / DATABASE_NAME)
        with closing(Database(directory / DATABASE_NAME)) as database:
            state = _read_final_state(database)
        sync_path(directory / DATABASE_NAME)
        blobs = BlobStore(directory / BLOB_DIRECTORY_NAME)
        for digest in state.blob_references.rows:
            if not await download_blob(rpc, source, digest, blobs):
                raise UnavailableError(f"host {source.name} lacks blob {digest}; try again")
    return state.position


def _create_successor(join_file: Path, state: LedgerState) -> JoinFile:
    """Return a new authority that the clients of the cluster of `join_file` trust."""
    previous, authority = read_document(join_file, JoinFile), create_authority()
    seeds = {Member(seed.name, seed.address, seed.port) for seed in previous.seeds}
    members = {Member(host.name, host.address, host.port) for host in state.members.values()}
    if not seeds & members:
        raise InvalidInputError(
            f"{join_file} belongs to another cluster: it lists none of the backup's hosts"
        )
    try:
        certificate = cross_sign_authority(authority, previous.authority)
    except ValueError as error:
        raise InvalidInputError(f"{join_file} has an invalid authority: {error}") from error
    replaced = Predecessor(previous.authority.certificate, certificate, tuple(seeds | members))
    return JoinFile(authority, [], (replaced, *previous.predecessors))


async def restore_backup(
    backup: Path, data_directory: Path, join_file: Path | None = None
) -> Position:
    """Verify `backup`, and make it the ledger of the cluster that `data_directory` gets next.

    With the former cluster's `join_file`, its client files stay valid and its hosts are retired.
    """
    if not (backup / DATABASE_NAME).is_file():
        raise InvalidInputError(f"{backup} is not a backup: it has no {DATABASE_NAME}")
    if (data_directory / JOIN_FILE_NAME).exists():
        raise InvalidInputError(f"{data_directory} already holds a cluster")
    require_no_ledger(data_directory)
    with create_directory_atomically(get_bootstrap_directory(data_directory)) as directory:
        copy_directory_durably(backup, directory)
        shutil.rmtree(directory / "snapshots", ignore_errors=True)
        try:
            with closing(Database(directory / DATABASE_NAME)) as database:
                state = _read_final_state(database)
                epoch = max(state.position.epoch, database.metadata.promised_epoch)
                database.update_metadata(promised_epoch=epoch + _RESTORED_EPOCH_GAP)
        except CorruptReplicaError as error:
            raise InvalidInputError(f"backup {backup} is corrupt: {error.__cause__}") from error
        if state.position.index == 0:
            raise InvalidInputError(f"backup {backup} is empty")
        blobs = BlobStore(directory / BLOB_DIRECTORY_NAME)
        for digest in state.blob_references.rows:
            if await blobs.get(digest) is None:
                raise InvalidInputError(f"blob {digest} of backup {backup} is missing or corrupt")
        get_successor_file(data_directory).unlink(missing_ok=True)
        if join_file:
            write_document(get_successor_file(data_directory), _create_successor(join_file, state))
    return state.position
