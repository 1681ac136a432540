"""How much of a host's disk each user's sweeps take."""

from collections import Counter, defaultdict
from collections.abc import Collection
from dataclasses import dataclass

from qpunet.control.ledger.blobs import BlobStore
from qpunet.control.ledger.row_scan import SWEEP_ID_LENGTH
from qpunet.control.ledger.state import LedgerState
from qpunet.control.ledger.tables import encode_value

_SAMPLE_SIZE = 4


@dataclass
class UserStorage:
    """A user's sweeps. `size_bytes` covers their rows and their files."""

    sweep_count: int = 0
    size_bytes: int = 0


def estimate_buffered_bytes(state: LedgerState, sweep_ids: Collection[str]) -> Counter[str]:
    """Return, by sweep ID, about the size of the rows that the next checkpoint will add."""
    sizes = Counter[str]()
    for table in state.sweep_tables if sweep_ids else ():
        keys = [
            key
            for key, value in table.changes.items()
            if key[:SWEEP_ID_LENGTH] in sweep_ids
            and value is not None
            and not state.source.has_row(table.name, key)
        ]
        sample = keys[:: len(keys) // _SAMPLE_SIZE + 1]
        sample_bytes = sum(len(encode_value(table.changes[key])) + 2 * len(key) for key in sample)
        for key in keys:
            sizes[key[:SWEEP_ID_LENGTH]] += sample_bytes // len(sample)
    return sizes


def measure_user_storage(state: LedgerState, blobs: BlobStore) -> dict[str, UserStorage]:
    """Return the storage of each user who has a sweep. A file counts once for each of its users."""
    users = defaultdict[str, UserStorage](UserStorage)
    new_ids = {x for x in state.sweeps.changes if not state.source.sum_sweep_bytes([x])}
    new_sizes = estimate_buffered_bytes(state, new_ids)
    for owner, sweep_ids in state.sweeps.catalog.group_ids_by_owner().items():
        users[owner] = UserStorage(len(sweep_ids), state.source.sum_sweep_bytes(sweep_ids))
    for sweep_id, size_bytes in new_sizes.items():
        if sweep := state.get_sweep(sweep_id):
            users[sweep.owner].size_bytes += size_bytes
    for key in state.user_files.rows:
        digest, _, user = key.partition("/")
        if user in users:
            users[user].size_bytes += blobs.get_size(digest)
    return users
