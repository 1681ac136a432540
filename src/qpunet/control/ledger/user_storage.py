"""How much of a host's disk each user's sweeps take."""

from collections import defaultdict
from dataclasses import dataclass

from qpunet.control.ledger.blobs import BlobStore
from qpunet.control.ledger.state import LedgerState


@dataclass
class UserStorage:
    """A user's sweeps. `size_bytes` covers their rows in the last checkpoint, and their files."""

    sweep_count: int = 0
    size_bytes: int = 0


def measure_user_storage(state: LedgerState, blobs: BlobStore) -> dict[str, UserStorage]:
    """Return the storage of each user who has a sweep. A file counts once for each of its users."""
    users = defaultdict[str, UserStorage](UserStorage)
    for owner, sweep_ids in state.sweeps.catalog.group_ids_by_owner().items():
        users[owner] = UserStorage(len(sweep_ids), state.source.sum_sweep_bytes(sweep_ids))
    for key in state.user_files.rows:
        digest, _, user = key.partition("/")
        if user in users:
            users[user].size_bytes += blobs.get_size(digest)
    return users
