"""The table of sweeps. An ended sweep keeps only its row of the catalog in memory."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from sortedcontainers import SortedList

from qpunet.control.ledger.model import StoredSweep
from qpunet.control.ledger.sweep_catalog import SweepCatalog, SweepFilter, describe_sweep
from qpunet.control.ledger.tables import RowCache, RowSource, Table
from qpunet.support.errors import SweepDeletedError


class SweepTable(Table[StoredSweep]):
    """Sweeps by ID, with an index in order of submission.

    Attributes:
        active: the sweeps with a queued or running configuration or estimate.
        queued_counts: by owner of an active sweep, the number of queued configurations.
        state_counts, committed_shots: the sums over all sweeps.
    """

    def __init__(self, source: RowSource, cache: RowCache, deleted_sweeps: Table[int]) -> None:
        super().__init__("sweeps", StoredSweep, source, cache, expansion=2)
        self._deleted_sweeps = deleted_sweeps
        self.active: dict[str, StoredSweep] = {}
        self.state_counts: Counter[str] = Counter()
        self.committed_shots = 0
        self.queued_counts: Counter[str] = Counter()
        self._active_keys: dict[str | None, SortedList[tuple[int, str]]] = defaultdict(SortedList)
        """By owner, `_get_order_key` of the active sweeps. None has those of all owners."""
        self._snapshots: dict[object, dict[str, StoredSweep | None]] = {}
        """For each `open_snapshot`, the earlier rows of the sweeps that have changed since."""
        self._combined_id: str | None = None
        rows = []
        for _, data in source.read_rows(self.name):
            sweep = self._decode(data)[0]
            rows.append(describe_sweep(sweep))
            self.committed_shots += sweep.committed_shots
            for state, count in sweep.state_counts.items():
                self.state_counts[state] += count
            if sweep.is_active:
                self._update_active_indices(sweep, None)
                self.active[sweep.sweep_id] = sweep
        self.catalog = SweepCatalog(rows)

    def get(self, key: str) -> StoredSweep | None:
        return self.active.get(key) or super().get(key)

    def __getitem__(self, key: str) -> StoredSweep:
        if (sweep := self.get(key)) is None:
            self.require_not_deleted(key)
        return sweep or super().__getitem__(key)

    def require_not_deleted(self, sweep_id: str) -> None:
        """Raise `SweepDeletedError` if the sweep `sweep_id` has been deleted."""
        if self._deleted_sweeps.has_row(sweep_id):
            raise SweepDeletedError(f"sweep {sweep_id} has been deleted")

    def __setitem__(self, key: str, value: StoredSweep | None) -> None:
        if key == self._combined_id and value:
            self.active[key] = value
            return
        for previous_rows in self._snapshots.values():
            previous_rows.setdefault(key, self.get(key))
        if value is None:
            self._remove_ended_sweep(self[key])
        else:
            self._update_indices(value, self.get(key))
        super().__setitem__(key, value)

    @contextmanager
    def combine_updates(self, sweep_id: str) -> Iterator[None]:
        """Store and index the active sweep `sweep_id` only once, at the end of the block."""
        previous, self._combined_id = self.active[sweep_id], sweep_id
        yield
        latest, self.active[sweep_id], self._combined_id = self.active[sweep_id], previous, None
        self[sweep_id] = latest

    @contextmanager
    def open_snapshot(self) -> Iterator[Callable[[str], StoredSweep | None]]:
        """Yield a `get` that returns the present rows, even after they have changed."""
        previous_rows = self._snapshots[token := object()] = {}
        try:
            yield lambda key: previous_rows[key] if key in previous_rows else self.get(key)
        finally:
            del self._snapshots[token]

    def iterate_newest(self, owner: str | None = None, offset: int = 0) -> Iterator[StoredSweep]:
        """Yield the sweeps of `owner`, or of everyone, newest first, after the first `offset`."""
        query = SweepFilter(owners=None if owner is None else [owner])
        return map(self.__getitem__, self.catalog.find_ids(query, offset))

    def iterate_newest_active(
        self, owner: str | None = None, offset: int = 0
    ) -> Iterator[StoredSweep]:
        """Like `iterate_newest` for the active sweeps. The table may change between two values."""
        keys = self._active_keys.get(owner) or SortedList()
        stop = len(keys) - offset
        while stop > 0:
            key = keys[stop - 1]
            yield self.active[key[1]]
            stop = keys.bisect_left(key)

    def _remove_ended_sweep(self, sweep: StoredSweep) -> None:
        self.catalog.remove(sweep)
        self.state_counts.subtract(sweep.state_counts)
        self.committed_shots -= sweep.committed_shots

    def _update_indices(self, sweep: StoredSweep, previous: StoredSweep | None) -> None:
        if previous is None or previous.state_counts is not sweep.state_counts:
            self.state_counts.update(sweep.state_counts)
            self.state_counts.subtract(previous.state_counts if previous else ())
            self._update_active_indices(sweep, previous)
            self.catalog.put(sweep)
        elif previous.active_estimate_count != sweep.active_estimate_count:
            self._update_active_indices(sweep, previous)
            self.catalog.put(sweep)
        self.committed_shots += sweep.committed_shots - (
            previous.committed_shots if previous else 0
        )
        if sweep.is_active:
            self.active[sweep.sweep_id] = sweep
        else:
            self.active.pop(sweep.sweep_id, None)

    def _update_active_indices(self, sweep: StoredSweep, previous: StoredSweep | None) -> None:
        previous_count = previous.state_counts.get("queued", 0) if previous else 0
        self.queued_counts[sweep.owner] += sweep.state_counts.get("queued", 0) - previous_count
        if sweep.is_active != (sweep.sweep_id in self.active):
            for keys in (self._active_keys[None], self._active_keys[sweep.owner]):
                (keys.add if sweep.is_active else keys.remove)(_get_order_key(sweep))
        if not self._active_keys[sweep.owner]:
            del self.queued_counts[sweep.owner]


def _get_order_key(sweep: StoredSweep) -> tuple[int, str]:
    return sweep.submission_index, sweep.sweep_id
