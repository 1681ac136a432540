"""Online backup, and restoration into a new cluster.

A backup has the layout of a host's ledger directory: `replica.sqlite` and `blobs/`.
"""

import shutil
import tempfile
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from qpunet.cluster.control.founding import get_founding_directory, require_no_ledger
from qpunet.cluster.control.generations import EPOCHS_PER_GENERATION
from qpunet.cluster.control.identity import JOIN_FILE_NAME
from qpunet.cluster.control.rpc import RpcEndpoint
from qpunet.cluster.control.transfer import download_blob, download_snapshot
from qpunet.errors import InvalidInputError, QpunetError
from qpunet.ledger.blobs import BLOB_DIRECTORY_NAME, BlobStore
from qpunet.ledger.database import Database
from qpunet.ledger.errors import CorruptReplicaError, UnavailableError
from qpunet.ledger.files import (
    copy_directory_durably,
    create_private_directory,
    replace_durably,
    sync_path,
)
from qpunet.ledger.model import Member, Position
from qpunet.ledger.replica import DATABASE_NAME, Replica
from qpunet.ledger.state import LedgerState
from qpunet.ledger.transitions import apply_record

_RESTORED_EPOCH_GAP = 1000 * EPOCHS_PER_GENERATION
"""Separates a restored cluster's positions from those that the lost one gave to its clients."""


@contextmanager
def _create_atomically(target: Path) -> Iterator[Path]:
    """Yield an empty directory, which becomes `target` if the block completes."""
    if target.exists():
        raise InvalidInputError(f"{target} already exists")
    try:
        create_private_directory(target.parent)
        with tempfile.TemporaryDirectory(".partial", dir=target.parent) as parent:
            directory = Path(parent, target.name)
            create_private_directory(directory)
            yield directory
            replace_durably(directory, target)
    except OSError as error:
        raise QpunetError(f"cannot write {target}: {error}") from error


def _read_contents(database: Database) -> tuple[Position, list[str]]:
    """Return the position of the log's last record, and the blobs that are referenced there."""
    state = LedgerState(database, database.metadata.position)
    for record in database.iterate_records(state.position.index + 1):
        apply_record(state, record)
    return state.position, list(state.blob_references.rows)


async def write_backup(rpc: RpcEndpoint, source: Member, target: Path) -> Position:
    """Copy the ledger of the running host `source` to the new directory `target`."""
    with _create_atomically(target) as directory:
        await download_snapshot(rpc, source, directory / DATABASE_NAME)
        with closing(Database(directory / DATABASE_NAME)) as database:
            position, digests = _read_contents(database)
        sync_path(directory / DATABASE_NAME)
        blobs = BlobStore(directory / BLOB_DIRECTORY_NAME)
        for digest in digests:
            if not await download_blob(rpc, source, digest, blobs):
                raise UnavailableError(f"host {source.name} lacks blob {digest}; try again")
    return position


async def save_replica(replica: Replica, blobs: BlobStore, target: Path) -> None:
    """Copy this process's `replica` and the available `blobs` to the new directory `target`."""
    with _create_atomically(target) as directory:
        await replica.write_snapshot(directory / DATABASE_NAME)
        sync_path(directory / DATABASE_NAME)
        copies = BlobStore(directory / BLOB_DIRECTORY_NAME)
        for digest in replica.referenced_blobs:
            if (data := await blobs.get(digest)) is not None:
                await copies.put(data)


async def restore_backup(backup: Path, data_directory: Path) -> Position:
    """Verify `backup`, and make it the ledger of the cluster that `data_directory` gets next."""
    if not (backup / DATABASE_NAME).is_file():
        raise InvalidInputError(f"{backup} is not a backup: it has no {DATABASE_NAME}")
    if (data_directory / JOIN_FILE_NAME).exists():
        raise InvalidInputError(f"{data_directory} already holds a cluster")
    require_no_ledger(data_directory)
    with _create_atomically(get_founding_directory(data_directory)) as directory:
        copy_directory_durably(backup, directory)
        shutil.rmtree(directory / "snapshots", ignore_errors=True)
        try:
            with closing(Database(directory / DATABASE_NAME)) as database:
                position, digests = _read_contents(database)
                epoch = max(position.epoch, database.metadata.promised_epoch) + _RESTORED_EPOCH_GAP
                database.update_metadata(promised_epoch=epoch)
        except CorruptReplicaError as error:
            raise InvalidInputError(f"backup {backup} is corrupt: {error.__cause__}") from error
        if position.index == 0:
            raise InvalidInputError(f"backup {backup} is empty")
        blobs = BlobStore(directory / BLOB_DIRECTORY_NAME)
        for digest in digests:
            if await blobs.get(digest) is None:
                raise InvalidInputError(f"blob {digest} of backup {backup} is missing or corrupt")
    return position
