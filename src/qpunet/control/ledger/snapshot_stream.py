"""Reads a snapshot from a replica's own file, for a host that has no space for a copy.

While a read transaction is open, SQLite copies no later commit from the write-ahead log to the
main file. Once that has all earlier commits, it is therefore a complete and constant database.
The reader is this program, because closing the file would release the host's POSIX locks on it.
"""

import os
import shutil
import sqlite3
import subprocess
import sys
import time
from pathlib import Path

from qpunet.control.ledger.database import list_database_files, verify_open_database
from qpunet.control.ledger.errors import CorruptReplicaError
from qpunet.control.ledger.row_scan import connect_database
from qpunet.support.errors import UnavailableError
from qpunet.support.processes.linux import SINGLE_THREAD_ENVIRONMENT

_CORRUPTION_EXIT_CODE = 3
_ATTEMPT_COUNT = 50
_RETRY_DELAY_S = 0.1


class SnapshotStream:
    """The verified contents of the open replica at `path`, which can be read once, in order.

    Attributes:
        offset: the number of bytes that have been read.
    """

    def __init__(self, path: Path) -> None:
        self.offset = 0
        self._path = path
        self._log_path = list_database_files(path)[1]
        self._initial_log_bytes = self._log_path.stat().st_size
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, str(path)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            env=os.environ | SINGLE_THREAD_ENVIRONMENT,
        )

    def measure_log_growth(self) -> int:
        """Return the bytes that the write-ahead log has gained, since it cannot be reused."""
        return self._log_path.stat().st_size - self._initial_log_bytes

    def read_bytes(self, size: int) -> bytes:
        """Return the next `size` bytes, or fewer at the end. This blocks."""
        assert self._process.stdout
        try:
            data = self._process.stdout.read(size)
        except ValueError as error:
            raise UnavailableError(f"the snapshot of {self._path} is closed") from error
        if len(data) < size and (exit_code := self._process.wait()):
            if exit_code == _CORRUPTION_EXIT_CODE:
                raise CorruptReplicaError(f"{self._path} has failed verification")
            raise UnavailableError(f"the snapshot of {self._path} ended with code {exit_code}")
        self.offset += len(data)
        return data

    def wait_until_verified(self) -> None:
        """Block until the contents can be read."""
        self.read_bytes(1)
        self.offset = 0

    def close(self) -> None:
        """End the read transaction. This blocks briefly."""
        with self._process:
            self._process.kill()


def _freeze_file(reader: sqlite3.Connection, checkpointer: sqlite3.Connection) -> bool:
    """Return whether `reader` could begin a transaction that sees exactly the main file."""
    checkpointer.execute("PRAGMA synchronous = FULL")
    for _ in range(_ATTEMPT_COUNT):
        reader.executescript("BEGIN; SELECT count(*) FROM sqlite_master")
        row = checkpointer.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchone()
        is_blocked, frame_count, copied_count = row
        if not is_blocked and frame_count == copied_count:
            return True
        reader.rollback()
        time.sleep(_RETRY_DELAY_S)
    return False


def main() -> None:
    """Write one byte to stdout once the file of the command line is verified, and then the file.

    Nothing is closed: SQLite would delete the write-ahead log of a file that has replaced this one.
    """
    path, exit_code = Path(sys.argv[1]), 1
    try:
        file = path.open("rb")
        reader, checkpointer = connect_database(path), connect_database(path)
        if _freeze_file(reader, checkpointer):
            verify_open_database(reader)
            sys.stdout.buffer.write(b"\n")
            shutil.copyfileobj(file, sys.stdout.buffer)
            sys.stdout.buffer.flush()
            exit_code = 0
    except CorruptReplicaError:
        exit_code = _CORRUPTION_EXIT_CODE
    finally:
        os._exit(exit_code)


if __name__ == "__main__":
    main()
