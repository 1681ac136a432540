"""Checksums of the files of a program directory, which a disk or a cleaner may damage."""

import errno
import hashlib
from collections.abc import Iterable
from pathlib import Path

import msgspec
import xxhash

_FILE_NAME = "checksums.json"


class Checksums(msgspec.Struct, frozen=True):
    """The files that one compilation wrote.

    Attributes:
        build_id: random, so that nothing loaded from a damaged directory passes for its rebuild.
    """

    build_id: str
    by_file_name: dict[str, str]

    def add_files(self, directory: Path, names: Iterable[str]) -> None:
        """Record the files `names`, which the caller has just written."""
        self.by_file_name.update({name: _hash_file(directory / name) for name in names})

    def write(self, directory: Path) -> None:
        """Store the checksums beside the files."""
        (directory / _FILE_NAME).write_bytes(msgspec.json.encode(self))

    def list_paths(self, directory: Path) -> list[Path]:
        """Return every file that `verify_directory` reads."""
        return [directory / name for name in (*self.by_file_name, _FILE_NAME)]

    def verify_files(self, directory: Path) -> None:
        """Raise OSError if a recorded file is missing, unreadable or changed."""
        for name, checksum in self.by_file_name.items():
            if _hash_file(directory / name) != checksum:
                raise create_damage_error(directory / name)


def create_damage_error(path: Path) -> OSError:
    """Return the error for a file that lacks the content with which it was written."""
    return OSError(errno.EBADMSG, "The cached file is damaged", str(path))


def verify_directory(directory: Path, checksums: Checksums | None) -> Checksums:
    """Return the checksums of `directory`, or raise OSError if it is damaged. This blocks.

    Args:
        checksums: an earlier result, if `directory` must still be that build.
    """
    checksums = checksums or _read_checksums(directory)
    checksums.verify_files(directory)
    if _read_checksums(directory) != checksums:
        raise create_damage_error(directory / _FILE_NAME)
    return checksums


def _read_checksums(directory: Path) -> Checksums:
    try:
        return msgspec.json.decode((directory / _FILE_NAME).read_bytes(), type=Checksums)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise create_damage_error(directory / _FILE_NAME) from error


def _hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, xxhash.xxh3_128).hexdigest()
