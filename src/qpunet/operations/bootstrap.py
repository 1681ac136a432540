"""The ledger with which a new cluster starts: an empty one, or a restored backup."""

from collections.abc import Iterable, Sequence
from contextlib import closing
from pathlib import Path

from qpunet.control.ledger.database import Database
from qpunet.control.ledger.entries import AddUser, Entry, RevokeUser, SetMembers, SetTokensDisabled
from qpunet.control.ledger.records import Record, RecordId
from qpunet.control.ledger.replica import DATABASE_NAME
from qpunet.control.ledger.state import LedgerState
from qpunet.control.ledger.tables import Checkpoint
from qpunet.control.ledger.transitions import apply_record
from qpunet.operations.lost_blobs import (
    LOST_BLOBS_FILE_NAME,
    list_ending_entries,
    read_lost_digests,
)
from qpunet.support.durable_files import (
    copy_directory_durably,
    create_private_directory,
    delete_durably,
    replace_durably,
)
from qpunet.support.errors import InvalidInputError
from qpunet.support.network.members import Member


def get_bootstrap_directory(data_directory: Path) -> Path:
    """Return the directory of the ledger that the initial members copy."""
    return data_directory / "founding-ledger"  # A stored name: `cluster restore` creates it.


def get_restore_directory(data_directory: Path) -> Path:
    """Return the directory that a restore fills, and then renames to the bootstrap directory."""
    return get_bootstrap_directory(data_directory).with_suffix(".partial")


def require_no_ledger(data_directory: Path) -> None:
    """Raise if a host in `data_directory` has a replica."""
    for path in data_directory.glob(f"*/ledger/{DATABASE_NAME}"):
        raise InvalidInputError(f"{data_directory} already holds the ledger {path}")


def require_no_partial_restore(data_directory: Path) -> None:
    """Raise if a restore was interrupted, so that no empty cluster starts in its stead."""
    if get_restore_directory(data_directory).exists():
        raise InvalidInputError(
            f"a restore into {data_directory} was interrupted; repeat `qpunet cluster restore`"
        )


def read_final_state(database: Database) -> LedgerState:
    """Return the state after the log's last record. Its resident tables outlive `database`."""
    state = LedgerState(database, database.metadata.position)
    for record in database.iterate_records(state.position.index + 1):
        apply_record(state, record)
    return state


def _list_invalidations(state: LedgerState, entries: Sequence[Entry]) -> list[Entry]:
    """Return the entries that disable all tokens but those of `entries`, and free their names."""
    added = {e.name: e.token_hash for e in entries if isinstance(e, AddUser)}
    token_hashes = {*state.users.rows, *state.worker_credentials.rows} - {*added.values()}
    return [
        SetTokensDisabled(sorted(token_hashes), is_disabled=True),
        *(
            RevokeUser(user.name, user.token_hash)
            for user in state.list_users()
            if added.get(user.name, user.token_hash) != user.token_hash
        ),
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
        endings = list_ending_entries(state, read_lost_digests(path.parent))
        entries = [*_list_invalidations(state, entries), *endings, *entries]
        first = Record.create_first_of_term(previous, database.metadata.promised_epoch, "", entries)
        database.write_records(first.position.index, [first])
        apply_record(state, first)
        groups = Checkpoint(state.tables).encode_groups()
        database.write_checkpoint(groups, first.position, first.position.index)
        database.update_metadata(is_intact=True)


def prepare_ledger(
    data_directory: Path, members: dict[str, Member], initial_entries: Sequence[Entry]
) -> None:
    """Write the first ledger to the bootstrap directory. A repetition may have other `members`.

    A user in `initial_entries` replaces the one of that name in a restored backup, whose other
    tokens are disabled.
    """
    source = get_bootstrap_directory(data_directory)
    require_no_ledger(data_directory)
    require_no_partial_restore(data_directory)
    create_private_directory(source)
    _append_bootstrap_record(source / DATABASE_NAME, [SetMembers(members), *initial_entries])
    delete_durably(source / LOST_BLOBS_FILE_NAME)


def distribute_ledger(data_directory: Path, ledger_directories: Iterable[Path]) -> None:
    """Copy the prepared ledger to the `ledger_directories` that do not exist, and delete it.

    Each directory appears and disappears by a rename, so a repetition never sees a part of one.
    """
    source = get_bootstrap_directory(data_directory)
    used_source = source.with_suffix(".copied")
    if source.exists():
        for directory in ledger_directories:
            if not directory.exists():
                copy = directory.with_suffix(".partial")
                delete_durably(copy)
                copy_directory_durably(source, copy)
                replace_durably(copy, directory)
        replace_durably(source, used_source)
    delete_durably(used_source)
