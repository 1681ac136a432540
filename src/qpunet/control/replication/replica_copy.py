"""Copies a replica and its blobs to a directory that has the layout of a backup."""

import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from qpunet.control.ledger.blobs import BLOB_DIRECTORY_NAME, BlobStore
from qpunet.control.ledger.replica import DATABASE_NAME, Replica
from qpunet.support.durable_files import (
    create_private_directory,
    replace_durably,
    sync_path,
)
from qpunet.support.errors import InvalidInputError, QpunetError, StorageFullError


@contextmanager
def create_directory_atomically(target: Path) -> Iterator[Path]:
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
