"""What the `run` commands of one output directory know of each other.

Each unfinished sweep has a file in `.runs/` that holds the path of its sweep file. A command keeps
a shared lock on it while it waits, so a file without a lock belongs to an interrupted command.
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


@contextlib.contextmanager
def lock_output(output_directory: Path) -> Iterator[None]:
    """Exclude the other commands, so that files that belong together are written together."""
    (output_directory / _DIRECTORY_NAME).mkdir(parents=True, exist_ok=True)
    with FileLock(output_directory / _DIRECTORY_NAME / "lock", create_mode=0o666):
        yield


class RunRecords:
    """The records in `output_directory`, as the command that runs `sweep_file` uses them."""

    def __init__(self, output_directory: Path, sweep_file: Path) -> None:
        self._directory = output_directory / _DIRECTORY_NAME
        self._directory.mkdir(parents=True, exist_ok=True)
        self._source = bytes(sweep_file.resolve())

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
            os.ftruncate(record.descriptor, os.write(record.descriptor, self._source))
            yield
            self.delete_record(sweep_id)

    def delete_record(self, sweep_id: str) -> None:
        """Forget a sweep that has ended."""
        self._get_path(sweep_id).unlink(missing_ok=True)

    def list_sweep_ids(self) -> list[str]:
        """Return the sweeps of all running and interrupted commands."""
        return sorted(path.stem for path in self._directory.glob(f"*{_SUFFIX}"))

    def is_interrupted_version(self, sweep_id: str) -> bool:
        """Return whether `sweep_id` is from this sweep file, and no command waits for it."""
        with (
            contextlib.suppress(FileNotFoundError, BlockingIOError),
            FileLock(self._get_path(sweep_id), is_blocking=False) as record,
        ):
            return os.read(record.descriptor, len(self._source) + 1) == self._source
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
