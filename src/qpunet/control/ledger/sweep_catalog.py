"""What lists of sweeps filter by, in columns, so that a search decodes no stored row."""

import bisect
import itertools
import math
import sys
from array import array
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple, get_args

import numpy as np

from qpunet.control.ledger.model import ConfigurationState, StoredSweep

_ID_LENGTH = 16
_STATES: tuple[str, ...] = get_args(ConfigurationState)
_CHUNK_LENGTH = 4096


class SweepFilter(NamedTuple):
    """A sweep must match every field. Letter case is ignored.

    Attributes:
        owners: exact names, of which one must match. None matches every owner.
        states: one must match.
        tags: all must match.
        name, search: a part of the name, and a part of the name or the ID.
        since: the earliest `submitted_at`.
    """

    owners: Collection[str] | None = None
    states: Collection[str] = _STATES
    tags: Collection[str] = ()
    name: str = ""
    search: str = ""
    since: float = -math.inf


CatalogRow = tuple[int, str, float, int, str, str]


def describe_sweep(sweep: StoredSweep) -> CatalogRow:
    """Return the columns of `sweep`: its order, time, state, owner, and name with tags."""
    label = sys.intern("\n".join([sweep.name, *sweep.tags, ""]).casefold())
    state, owner = _STATES.index(sweep.state), sys.intern(sweep.owner)
    return sweep.submission_index, sweep.sweep_id, sweep.submitted_at, state, owner, label


class SweepCatalog:
    """All sweeps, in the order of `submission_index` and then of `sweep_id`.

    A sweep takes about 50 bytes, and its name and tags unless another sweep has the same.
    """

    def __init__(self, rows: Iterable[CatalogRow] = ()) -> None:
        self._ids = bytearray()
        self._submission_indices, self._times = array("q"), array("d")
        self._states, self._owner_numbers = array("b"), array("i")
        self._labels: list[str] = []
        """The name and each tag, case-folded, each followed by a line feed."""
        self._owners: dict[str, int] = {}
        for row, values in enumerate(sorted(rows)):
            self._insert_row(row, *values)

    def __len__(self) -> int:
        return len(self._labels)

    @property
    def owners(self) -> Collection[str]:
        return self._owners.keys()

    def _get_id(self, row: int) -> str:
        return self._ids[row * _ID_LENGTH : (row + 1) * _ID_LENGTH].decode()

    def _find_row(self, sweep: StoredSweep) -> int:
        start = bisect.bisect_left(self._submission_indices, sweep.submission_index)
        stop = bisect.bisect_right(self._submission_indices, sweep.submission_index, start)
        return bisect.bisect_left(range(stop), sweep.sweep_id, start, key=self._get_id)

    def put(self, sweep: StoredSweep) -> None:
        """Add `sweep`, or update its state."""
        row, state = self._find_row(sweep), _STATES.index(sweep.state)
        if self._get_id(row) == sweep.sweep_id:
            self._states[row] = state
            return
        self._insert_row(row, *describe_sweep(sweep))

    def _insert_row(
        self, row: int, index: int, sweep_id: str, time: float, state: int, owner: str, label: str
    ) -> None:
        assert len(sweep_id) == _ID_LENGTH
        self._ids[row * _ID_LENGTH : row * _ID_LENGTH] = sweep_id.encode()
        self._submission_indices.insert(row, index)
        self._times.insert(row, time)
        self._states.insert(row, state)
        self._owner_numbers.insert(row, self._owners.setdefault(owner, len(self._owners)))
        self._labels.insert(row, label)

    def remove(self, sweep: StoredSweep) -> None:
        """Undo `put`."""
        row = self._find_row(sweep)
        assert self._get_id(row) == sweep.sweep_id
        del self._ids[row * _ID_LENGTH : (row + 1) * _ID_LENGTH], self._submission_indices[row]
        del self._times[row], self._states[row], self._owner_numbers[row], self._labels[row]

    def group_ids_by_owner(self) -> dict[str, list[str]]:
        """Return the IDs of the sweeps of each owner who has any."""
        ids, numbers = (
            np.frombuffer(bytes(self._ids), f"S{_ID_LENGTH}"),
            np.array(self._owner_numbers),
        )
        groups = ((owner, ids[numbers == number]) for owner, number in self._owners.items())
        return {
            owner: list(map(bytes.decode, group.tolist())) for owner, group in groups if len(group)
        }

    def find_ids(self, query: SweepFilter, offset: int = 0, limit: int | None = None) -> list[str]:
        """Return up to `limit` IDs of matching sweeps, newest first, after the first `offset`."""
        is_match = np.asarray(self._times) >= query.since
        is_match &= np.array([state in query.states for state in _STATES])[self._states]
        if query.owners is not None:
            is_owner = np.array([owner in query.owners for owner in self._owners], bool)
            is_match &= is_owner[self._owner_numbers]
        rows = np.flatnonzero(is_match)[::-1]
        offset = min(offset, len(rows))
        stop = None if limit is None else min(offset + limit, len(rows))
        if query.tags or query.name or query.search:
            chunks = np.split(rows, range(_CHUNK_LENGTH, len(rows), _CHUNK_LENGTH))
            matches = (row for chunk in chunks for row in self._match_text(chunk.tolist(), query))
            return list(map(self._get_id, itertools.islice(matches, offset, stop)))
        return list(map(self._get_id, rows[offset:stop].tolist()))

    def _match_text(self, rows: list[int], query: SweepFilter) -> Iterator[int]:
        labels, name, search = self._labels, query.name.casefold(), query.search.casefold()
        for part in filter(None, [name, *(f"\n{tag.casefold()}\n" for tag in query.tags)]):
            rows = [row for row in rows if part in labels[row]]
        if search and rows:
            ids = self._ids[rows[-1] * _ID_LENGTH : (rows[0] + 1) * _ID_LENGTH]
            if search not in ids.decode():
                rows = [row for row in rows if search in labels[row]]
        for row in rows:
            own_name = labels[row].partition("\n")[0]
            if name in own_name and (search in own_name or search in self._get_id(row)):
                yield row
