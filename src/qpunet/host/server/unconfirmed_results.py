"""Finds the configurations with results of a faulty machine whose repetition has not ended."""

from collections import OrderedDict, defaultdict
from collections.abc import Iterator
from functools import partial

from qpunet.control.ledger import unaudited
from qpunet.control.ledger.disputes import list_equal_batches
from qpunet.control.ledger.model import ConfigurationKey, UnauditedResults
from qpunet.control.ledger.state import LedgerState
from qpunet.host.server.cooperation import iterate_cooperatively
from qpunet.host.server.snapshots import ConfigurationRow

UNCONFIRMED_REASON = (
    "unconfirmed: a faulty machine computed some of its results, which others repeat"
)


_Records = OrderedDict[str, UnauditedResults]
"""By key in `unaudited_results`. The ledger may have deleted some since."""


class UnconfirmedResults:
    """An index of the suspect machines' `UnauditedResults`. It is empty almost always."""

    def __init__(self) -> None:
        self._state: LedgerState | None = None
        self._next_numbers: dict[str, int] = {}
        self._records = defaultdict[ConfigurationKey | str | None, _Records](OrderedDict)
        """Runs by their runs key, and batches by both their configuration and their reuse key."""

    async def load_index(self, state: LedgerState) -> None:
        """Do most of the next `update_index`, in slices."""
        async for _ in iterate_cooperatively(self._add_records(state)):
            pass

    def update_index(self, state: LedgerState) -> None:
        """Make the index describe `state`."""
        for _ in self._add_records(state):
            pass

    def _add_records(self, state: LedgerState) -> Iterator[None]:
        """Yield after each sequence number. Several of these iterators may take turns."""
        worker_ids = [x for x in state.suspect_workers.rows if unaudited.list_due_numbers(state, x)]
        if state is not self._state or not worker_ids:
            self._state = state
            self._next_numbers.clear()
            self._records.clear()
        for worker_id in worker_ids:
            while state is self._state:
                numbers = unaudited.list_due_numbers(state, worker_id)
                if (
                    number := max(self._next_numbers.get(worker_id, 0), numbers.start)
                ) not in numbers:
                    break
                if results := unaudited.get_results(state, worker_id, number):
                    keys = (
                        [results.runs_key] if results.runs_key else [results.key, results.reuse_key]
                    )
                    for key in filter(None, keys):
                        self._records[key][f"{worker_id}/{number}"] = results
                self._next_numbers[worker_id] = number + 1
                yield

    def _iterate_results(
        self, state: LedgerState, key: ConfigurationKey | str | None
    ) -> Iterator[UnauditedResults]:
        records, is_due = self._records.get(key, _Records()), state.unaudited_results.has_row
        while records and not is_due(next(iter(records))):  # Repetitions end about in order.
            records.popitem(last=False)
        return (results for row_key, results in records.items() if is_due(row_key))

    def has_results(self, state: LedgerState, row: ConfigurationRow) -> bool:
        """Return whether the counts or the estimate of `row` include any, if only by reuse."""
        if not self._records:
            return False
        (status, _, estimate), iterate_results = row, partial(self._iterate_results, state)
        for results in iterate_results(estimate.runs_key) if estimate else ():
            if estimate and min(results.fingerprints) < estimate.run_count:
                return True
        if any(x.discard_count == status.discard_count for x in iterate_results(status.key)):
            return True
        reuse_key = state.get_reuse_key(status.key) if status.may_have_copies else None
        return any(
            (source := state.get_status(results.key)) is None  # Its sweep is being deleted.
            or list_equal_batches(state, source, status, results.fingerprints)
            for results in iterate_results(reuse_key)
        )
