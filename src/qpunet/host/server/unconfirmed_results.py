"""Finds the configurations with results of a faulty machine whose repetition has not ended."""

from collections import defaultdict

from qpunet.control.ledger import unaudited
from qpunet.control.ledger.disputes import list_equal_batches
from qpunet.control.ledger.model import ConfigurationKey, UnauditedResults
from qpunet.control.ledger.state import LedgerState
from qpunet.host.server.snapshots import ConfigurationRow

UNCONFIRMED_REASON = (
    "unconfirmed: a faulty machine computed some of its results, which others repeat"
)


class UnconfirmedResults:
    """An index of the suspect machines' `UnauditedResults`. It is empty almost always."""

    def __init__(self) -> None:
        self._version: object = None
        self._results = defaultdict[ConfigurationKey | str | None, list[UnauditedResults]](list)
        """Runs by their runs key, and batches by both their configuration and their reuse key."""

    def update_index(self, state: LedgerState) -> None:
        """Make the index describe `state`."""
        counts = {x: state.unaudited_counts.get(x) for x in state.suspect_workers.rows}
        if self._version == (state, counts):
            return
        self._version = state, counts
        self._results.clear()
        for worker_id in counts:
            for number in unaudited.list_due_numbers(state, worker_id):
                if results := unaudited.get_results(state, worker_id, number):
                    keys = (
                        [results.runs_key] if results.runs_key else [results.key, results.reuse_key]
                    )
                    for key in filter(None, keys):
                        self._results[key].append(results)

    def has_results(self, state: LedgerState, row: ConfigurationRow) -> bool:
        """Return whether the counts or the estimate of `row` include any, if only by reuse."""
        if not self._results:
            return False
        status, _, estimate = row
        for results in self._results.get(estimate.runs_key, ()) if estimate else ():
            if estimate and min(results.fingerprints) < estimate.run_count:
                return True
        if any(x.discard_count == status.discard_count for x in self._results.get(status.key, ())):
            return True
        reuse_key = state.get_reuse_key(status.key) if status.may_have_copies else None
        return any(
            (source := state.get_status(results.key)) is None  # Its sweep is being deleted.
            or list_equal_batches(state, source, status, results.fingerprints)
            for results in self._results.get(reuse_key, ())
        )
