"""Copies a replica and its blobs to a directory that has the layout of a backup."""

import shutil
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from qpunet.control.ledger.blobs import BLOB_DIRECTORY_NAME, BlobStore
from qpunet.control.ledger.replica import DATABASE_NAME, Replica
from qpunet.support.durable_files import (
    create_private_directory,
    replace_durably,
    sync_path,
)
from qpunet.support.errors import InvalidInputError, QpunetError, StorageFullError
from qpunet.support.file_locks import FileLock, FileLockError

_PARTIAL_PREFIX, _PARTIAL_SUFFIX, _LOCK_FILE_NAME = "qpunet-", ".partial", "writer.lock"


def _delete_abandoned_copies(directory: Path) -> None:
    """Delete the partial directories in `directory` whose writers have been killed."""
    for path in directory.glob(f"{_PARTIAL_PREFIX}*{_PARTIAL_SUFFIX}"):
        with suppress(OSError), FileLock(path / _LOCK_FILE_NAME, is_blocking=False):
            shutil.rmtree(path)


@contextmanager
def create_directory_atomically(target: Path) -> Iterator[Path]:
    """Yield an empty directory, which becomes `target` if the block completes."""
    if target.exists():
        raise InvalidInputError(f"{target} already exists")
    try:
        create_private_directory(target.parent)
        _delete_abandoned_copies(target.parent)
        with (
            tempfile.TemporaryDirectory(_PARTIAL_SUFFIX, _PARTIAL_PREFIX, target.parent) as parent,
            ExitStack() as cleanup,
        ):
            with suppress(FileLockError):  # Then no other process can lock and delete it either.
                cleanup.enter_context(FileLock(Path(parent, _LOCK_FILE_NAME), create_mode=0o600))
            directory = Path(parent, "copy")
            create_private_directory(directory)
            yield directory
            replace_durably(directory, target)
    except OSError as error:
        raise QpunetError(f"cannot write {target}: {error}") from error


async def save_replica(replica: Replica, blobs: BlobStore, target: Path) -> None:
    """Copy this process's `replica` and the available `blobs` to the new directory `target`."""
    with create_directory_atomically(target) as directory:
        size = replica.used_bytes + sum(map(blobs.get_size, replica.referenced_blobs))
        if size > (free_bytes := shutil.disk_usage(directory).free):
            raise StorageFullError(
                f"cannot write {target}: it takes {size >> 20} MiB, and {free_bytes >> 20} are free"
            )
        await replica.copy_database(directory / DATABASE_NAME)
        sync_path(directory / DATABASE_NAME)
        copies = BlobStore(directory / BLOB_DIRECTORY_NAME)
        for digest in replica.referenced_blobs:
            if (data := await blobs.get(digest)) is not None:
                await copies.put(data)
