"""What the `run` commands of one output directory know of each other.

Each unfinished sweep has a file in `.runs/` that names its sweep file. A command keeps a shared
lock on it while it waits, so a file without a lock belongs to an interrupted command. A copy of it
has no lock either, so the file also holds its own inode number, which a move keeps.
"""

import contextlib
import hashlib
import os
from collections.abc import Iterator
from pathlib import Path

from qpunet.analysis.output_files import write_output_file
from qpunet.support.file_locks import FileLock

_DIRECTORY_NAME = ".runs"
_SUFFIX = ".sweep"
_MAX_RECORD_BYTES = 1 << 16
_FORMAT_VERSION = b"2"
"""Version 1 is only the absolute path of the sweep file."""


@contextlib.contextmanager
def lock_output(output_directory: Path) -> Iterator[None]:
    """Exclude the other commands, so that files that belong together are written together."""
    (output_directory / _DIRECTORY_NAME).mkdir(parents=True, exist_ok=True)
    with FileLock(output_directory / _DIRECTORY_NAME / "lock", create_mode=0o666):
        yield


def _format_inode(descriptor: int) -> bytes:
    return b"%d" % os.fstat(descriptor).st_ino


def _read_record(descriptor: int) -> list[bytes]:
    """Return the sweep file's absolute and relative path, and the inode of the original record."""
    version, *fields = os.pread(descriptor, _MAX_RECORD_BYTES, 0).split(b"\0")
    return fields if len(fields) == 3 else [version, b"", _format_inode(descriptor)]


class RunRecords:
    """The records in `output_directory`, as the command that runs `sweep_file` uses them."""

    def __init__(self, output_directory: Path, sweep_file: Path) -> None:
        self._directory = output_directory / _DIRECTORY_NAME
        self._directory.mkdir(parents=True, exist_ok=True)
        self._path = bytes(sweep_file.resolve())
        self._relative_path = os.path.relpath(self._path, bytes(output_directory.resolve()))

    def read_or_create_scope(self) -> str:
        """Return the directory's `scope` for `submit_or_resume`, which it keeps when it moves."""
        path = self._directory / "scope"
        with lock_output(self._directory.parent):
            if not path.exists():
                write_output_file(path, hashlib.sha256(bytes(path.resolve())).hexdigest())
            return path.read_text(errors="replace")

    @contextlib.contextmanager
    def hold_record(self, sweep_id: str) -> Iterator[None]:
        """Record that this process waits for `sweep_id`. After an exception the record stays."""
        with FileLock(self._get_path(sweep_id), is_shared=True, create_mode=0o666) as record:
            *_, inode = _read_record(record.descriptor)  # A copy stays one.
            content = b"\0".join([_FORMAT_VERSION, self._path, self._relative_path, inode])
            os.ftruncate(record.descriptor, os.write(record.descriptor, content))
            yield
            self.delete_record(sweep_id)

    def delete_record(self, sweep_id: str) -> None:
        """Forget a sweep that has ended."""
        self._get_path(sweep_id).unlink(missing_ok=True)

    def list_sweep_ids(self) -> list[str]:
        """Return the sweeps of all running and interrupted commands."""
        return sorted(path.stem for path in self._directory.glob(f"*{_SUFFIX}"))

    def is_interrupted_version(self, sweep_id: str, is_cluster_shared: bool) -> bool:
        """Return whether `sweep_id` is from this sweep file, and no command waits for it.

        Args:
            is_cluster_shared: a copied record then names a sweep of the original directory.
        """
        with (
            contextlib.suppress(FileNotFoundError, BlockingIOError),
            FileLock(self._get_path(sweep_id), is_blocking=False) as record,
        ):
            path, relative_path, inode = _read_record(record.descriptor)
            is_own = not is_cluster_shared or inode == _format_inode(record.descriptor)
            return is_own and (path == self._path or relative_path == self._relative_path)
        return False

    def _hash_output(self, submission: bytes) -> bytes:
        """The settings file of the local cluster is rewritten whenever that starts."""
        from qpunet.operations.machine import DataDirectory
        from qpunet.spec.code_digest import hash_source_code
        from qpunet.spec.optional_decoders import get_decoder_versions

        output_directory = self._directory.parent
        cluster = DataDirectory(output_directory / "cluster")
        state = hash_source_code(), get_decoder_versions(), cluster.settings_file.stat().st_mtime_ns
        results = (output_directory / "results.json").read_bytes()
        return hashlib.sha256(repr(state).encode() + submission + results).digest()

    def mark_finished(self, submission: bytes) -> None:
        """Record that `results.json` has the final results of `submission`."""
        with contextlib.suppress(FileNotFoundError):
            (self._directory / "finished").write_bytes(self._hash_output(submission))

    def is_finished(self, submission: bytes) -> bool:
        """Return whether nothing has changed since `mark_finished`, and no sweep is unfinished."""
        with contextlib.suppress(FileNotFoundError):
            is_same = (self._directory / "finished").read_bytes() == self._hash_output(submission)
            return is_same and not self.list_sweep_ids()
        return False

    def _get_path(self, sweep_id: str) -> Path:
        return self._directory / f"{sweep_id}{_SUFFIX}"
