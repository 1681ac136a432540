"""Files that survive a power loss and are closed to other users."""

import os
import shutil
import tempfile
from pathlib import Path

from qpunet.support.paths import create_directory


def sync_path(path: Path) -> None:
    """Flush a file's contents, or a directory's entries, to the disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_private_directory(directory: Path) -> None:
    """Create `directory` and its missing parents durably, with mode 0700."""
    if not directory.is_dir():
        create_private_directory(directory.parent)
        create_directory(directory, 0o700)
        sync_path(directory.parent)


def replace_durably(source: Path, target: Path) -> None:
    """Rename `source` to `target`. After a power loss, `target` is the old or the new file."""
    sync_path(source)
    source.replace(target)
    sync_path(target.parent)


def copy_file_durably(source: Path, target: Path) -> None:
    """Copy the contents of `source` to `target`, with mode 0600. The directory is not synced."""
    target.touch(mode=0o600)
    sync_path(shutil.copyfile(source, target))


def copy_directory_durably(source: Path, target: Path) -> None:
    """Copy the contents of `source` into `target`, with modes 0700 and 0600."""
    create_private_directory(target)
    for path in source.iterdir():
        copy_path = copy_directory_durably if path.is_dir() else copy_file_durably
        copy_path(path, target / path.name)
    sync_path(target)


def delete_durably(path: Path) -> None:
    """Delete the file or the directory tree at `path`, if it exists."""
    if not os.path.lexists(path):
        return
    if path.is_dir() and not path.is_symlink():
        shutil.rmtree(path)
    else:
        path.unlink()
    sync_path(path.parent)


def write_durably(path: Path, data: bytes) -> None:
    """Replace `path` atomically with `data`, with mode 0600."""
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, suffix=".partial")
    try:
        with open(descriptor, "wb") as file:
            file.write(data)
        replace_durably(Path(temporary_name), path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)
