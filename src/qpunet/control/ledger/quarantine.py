"""Keeps the replica files that failed verification, and takes one back if the fault passes.

SQLite reports most read errors as corruption, so a failed verification does not prove damage.
"""

import itertools
import logging
from contextlib import closing
from pathlib import Path

from qpunet.control.ledger.database import Database, list_database_files, replace_database
from qpunet.support.durable_files import sync_path, write_durably
from qpunet.support.errors import UnavailableError

_logger = logging.getLogger(__name__)


class Quarantine:
    """The `corrupt-*` files beside the replica at `path`. None is ever overwritten or deleted.

    A marker names the *candidate*: the file that the replica's present emptiness stands in for.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._marker_path = path.with_name("quarantine-candidate")
        self._prefix_path = path.with_name("quarantine-prefix")

    def add_replica(self) -> None:
        """Rename the closed replica's files, unless they are empty."""
        sources = [path for path in list_database_files(self._path) if path.exists()]
        if not any(path.lstat().st_size for path in sources):
            return
        prefixes = itertools.chain(["corrupt-"], map("corrupt-{}-".format, itertools.count(2)))
        directory, name = self._path.parent, self._path.name
        prefix = next(prefix for prefix in prefixes if not any(directory.glob(f"{prefix}{name}*")))
        if not self._marker_path.exists():
            write_durably(self._marker_path, (prefix + name).encode())
        write_durably(self._prefix_path, prefix.encode())
        self.finish_renames()

    def finish_renames(self) -> None:
        """Complete an `add_replica`. A file without its write-ahead log verifies, but is old."""
        if self._prefix_path.exists():
            prefix = self._prefix_path.read_text()
            for path in filter(Path.exists, list_database_files(self._path)):
                path.rename(path.with_name(prefix + path.name))
            sync_path(self._path.parent)
            self._prefix_path.unlink()
            sync_path(self._path.parent)

    def forget_candidate(self) -> None:
        """Never take the candidate back, because the replica has records again."""
        if self._marker_path.exists():
            self._marker_path.unlink(missing_ok=True)
            sync_path(self._path.parent)

    def verify_candidate(self) -> Path | None:
        """Return the candidate if it now passes verification."""
        try:
            path = self._path.with_name(self._marker_path.read_text())
            path.stat()
            with closing(Database(path)) as database:
                return path if database.metadata.is_intact else None
        except (OSError, ValueError, UnavailableError):
            return None

    def restore_candidate(self, path: Path, promised_epoch: int) -> None:
        """Replace the closed, empty replica, which has promised `promised_epoch`, with `path`."""
        with closing(Database(path)) as database:
            promised_epoch = max(promised_epoch, database.metadata.promised_epoch)
            database.update_metadata(promised_epoch=promised_epoch)
            database.empty_write_ahead_log()
        replace_database(path, self._path)
        self.forget_candidate()
        _logger.warning("%s passes verification again, and replaces the empty replica", path)
