"""The ledger with which a new cluster starts: an empty one, or a restored backup."""

import shutil
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path

from qpunet.durable_files import copy_directory_durably, create_private_directory
from qpunet.errors import InvalidInputError
from qpunet.ledger.database import Database
from qpunet.ledger.entries import AddUser, Entry, RevokeUser, SetMembers
from qpunet.ledger.records import Record, RecordId
from qpunet.ledger.replica import DATABASE_NAME
from qpunet.ledger.state import LedgerState
from qpunet.ledger.tables import Checkpoint
from qpunet.ledger.transitions import apply_record
from qpunet.network.members import Member


def get_bootstrap_directory(data_directory: Path) -> Path:
    """Return the directory of the ledger that the initial members copy."""
    return data_directory / "founding-ledger"  # A stored name: `cluster restore` creates it.


def get_successor_file(data_directory: Path) -> Path:
    """Return the `JoinFile` without seeds that a restore leaves if it keeps client files valid."""
    return data_directory / "successor.json"


def require_no_ledger(data_directory: Path) -> None:
    """Raise if a host in `data_directory` has a replica."""
    for path in data_directory.glob(f"*/ledger/{DATABASE_NAME}"):
        raise InvalidInputError(f"{data_directory} already holds the ledger {path}")


def _list_revocations(state: LedgerState, entries: Sequence[Entry]) -> list[Entry]:
    """Return the entries that free the names of the users whom `entries` add."""
    token_hashes = {e.name: e.token_hash for e in entries if isinstance(e, AddUser)}
    return [
        RevokeUser(user.name, user.token_hash)
        for user in state.list_users()
        if token_hashes.get(user.name, user.token_hash) != user.token_hash
    ]


def _append_bootstrap_record(path: Path, entries: Sequence[Entry]) -> None:
    """Append `entries` to the database at `path`, and checkpoint everything in its log."""
    with closing(Database(path)) as database:
        position = database.metadata.position
        records = list(database.iterate_records(position.index))
        previous = records[-1].id if records else RecordId()
        state = LedgerState(database, position)
        for record in records[1:]:
            apply_record(state, record)
        entries = [*_list_revocations(state, entries), *entries]
        first = Record.create_first_of_term(previous, database.metadata.promised_epoch, "", entries)
        database.write_records(first.position.index, [first])
        apply_record(state, first)
        groups = Checkpoint(state.tables).encode_groups()
        database.write_checkpoint(groups, first.position, first.position.index)
        database.update_metadata(is_intact=True)


@contextmanager
def bootstrap_ledger(
    data_directory: Path,
    ledger_directories: list[Path],
    members: dict[str, Member],
    initial_entries: Sequence[Entry],
) -> Iterator[None]:
    """Write the same first ledger to all `ledger_directories`.

    Until the block completes, the bootstrap directory remains and the call may be repeated.
    A user in `initial_entries` replaces the one of that name in a restored backup.
    """
    source = get_bootstrap_directory(data_directory)
    if not source.exists():
        require_no_ledger(data_directory)
    create_private_directory(source)
    _append_bootstrap_record(source / DATABASE_NAME, [SetMembers(members), *initial_entries])
    for directory in ledger_directories:
        shutil.rmtree(directory, ignore_errors=True)
        copy_directory_durably(source, directory)
    yield
    shutil.rmtree(source)
