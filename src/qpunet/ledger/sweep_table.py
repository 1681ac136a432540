"""The table of sweeps. An ended sweep keeps only its ID in memory."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from qpunet.ledger.model import Sweep
from qpunet.ledger.tables import RowSource, Table

_ID_LENGTH = 16


class SweepTable(Table[Sweep]):
    """Sweeps by ID, with an index in order of submission. A sweep is never deleted.

    Attributes:
        active: the sweeps with a queued or running configuration.
        state_counts, committed_shots: the sums over all sweeps.
    """

    def __init__(self, source: RowSource) -> None:
        super().__init__("sweeps", Sweep, source)
        self.active: dict[str, Sweep] = {}
        self.state_counts: Counter[str] = Counter()
        self.committed_shots = 0
        self._packed_ids: dict[str | None, bytearray] = defaultdict(bytearray)
        """By owner, the concatenated IDs, oldest first. None has those of all owners."""
        sweeps = [self._decode(data)[0] for _, data in source.read_rows(self.name)]
        for sweep in sorted(sweeps, key=lambda sweep: (sweep.submission_index, sweep.sweep_id)):
            self._update_indices(sweep, None)

    def get(self, key: str) -> Sweep | None:
        return self.active.get(key) or super().get(key)

    def __setitem__(self, key: str, value: Sweep | None) -> None:
        assert value is not None
        self._update_indices(value, self.get(key))
        super().__setitem__(key, value)

    def iterate_newest(self, owner: str | None = None) -> Iterator[Sweep]:
        """Yield the sweeps of `owner`, or of everyone, newest first."""
        ids = self._packed_ids.get(owner, b"")
        for stop in range(len(ids), 0, -_ID_LENGTH):
            yield self[ids[stop - _ID_LENGTH : stop].decode()]

    def _update_indices(self, sweep: Sweep, previous: Sweep | None) -> None:
        if previous is None:
            assert len(sweep.sweep_id) == _ID_LENGTH
            for owner in (None, sweep.owner):
                self._packed_ids[owner] += sweep.sweep_id.encode()
        if previous is None or previous.state_counts is not sweep.state_counts:
            self.state_counts.update(sweep.state_counts)
            self.state_counts.subtract(previous.state_counts if previous else ())
        self.committed_shots += sweep.committed_shots - (
            previous.committed_shots if previous else 0
        )
        if sweep.is_active:
            self.active[sweep.sweep_id] = sweep
        else:
            self.active.pop(sweep.sweep_id, None)
