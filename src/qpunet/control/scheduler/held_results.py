"""The results that wait on their host, uncommitted, for the leader's decision."""

import time
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from qpunet.control.ledger.entries import CommitEstimateRun, ResultEntry
from qpunet.control.ledger.model import UnauditedResults
from qpunet.control.ledger.sampling import list_mismatches
from qpunet.control.ledger.state import LedgerState
from qpunet.control.replication.host import LedgerHost
from qpunet.control.scheduler.committer import Committer
from qpunet.control.scheduler.protocol import Event, HoldEnded, HoldId, Release, ResultsHeld
from qpunet.spec.plans import ConfigurationKey


@dataclass(slots=True)
class _Hold:
    event: ResultsHeld
    entries: list[ResultEntry]
    handle_decision: Callable[[Release | None], None] | None
    held_at: float
    pending_count: int = 0


def _list_conflicts(state: LedgerState, entry: ResultEntry) -> list[int]:
    """Return the indices of the results in `entry` that differ from the ledger's."""
    if isinstance(entry, CommitEstimateRun):
        run = state.get_estimate_runs(entry.runs_key).get(entry.run_index)
        return [] if run in (None, entry.result) else [entry.run_index]
    return [batch.batch_index for batch in list_mismatches(state, entry)]


def mark_entry(entry: ResultEntry, event: ResultsHeld, release: Release) -> ResultEntry:
    """Return an `entry` of a released hold, with what its audit has left open."""
    if isinstance(entry, CommitEstimateRun):
        indices, runs_key = {entry.run_index}, entry.runs_key
    else:
        indices, runs_key = set(entry.sums.indices), None
    indices.difference_update(release.audited_indices)
    fingerprints = {index: event.fingerprints[index] for index in sorted(indices)}
    results = UnauditedResults(
        event.worker_id, event.key, event.discard_count, fingerprints, runs_key
    )
    return replace(
        entry,
        is_self_audited=release.is_self_audited,
        is_contested=release.is_contested,
        unaudited=results if indices else None,
    )


def _has_valid_credential(state: LedgerState, entry: ResultEntry) -> bool:
    credential = state.worker_credentials.get(entry.credential_hash or "")
    return credential is None or credential.get_state(time.time()) == "valid"


class HeldResults:
    """Each *hold* has the results of one configuration in one lease. It outlives its session."""

    def __init__(
        self,
        host: LedgerHost,
        get_committer: Callable[[], Committer],
        queue_event: Callable[[Event], None],
    ) -> None:
        self._host, self._get_committer, self._queue_event = host, get_committer, queue_event
        self._holds: dict[ConfigurationKey, dict[int, _Hold]] = {}

    def add_hold(
        self,
        event: ResultsHeld,
        entries: list[ResultEntry],
        handle_decision: Callable[[Release | None], None] | None = None,
    ) -> None:
        """Keep `entries`, and tell the leader.

        Args:
            handle_decision: for a plan, which its lease keeps. It gets None for a discard.
        """
        lease_id, key = event.hold_id
        hold = _Hold(event, entries, handle_decision, time.monotonic())
        self._holds.setdefault(key, {})[lease_id] = hold
        self._queue_event(event)

    def queue_state(self, is_plan: bool = False) -> None:
        """Describe the holds of plans, or the others, to a leader that knows none."""
        for holds in self._holds.values():
            for hold in holds.values():
                if hold.event.is_plan == is_plan:
                    self._queue_event(replace(hold.event, age_s=time.monotonic() - hold.held_at))

    def release_hold(self, release: Release) -> None:
        """Commit a hold. If it contradicts the ledger, that result is first audited itself."""
        if (hold := self._get_undecided_hold(release.hold_id)) is None:
            return
        if hold.handle_decision:
            self._remove_hold(hold)
            hold.handle_decision(release)
            return
        state = self._host.state
        if not all(_has_valid_credential(state, entry) for entry in hold.entries):
            self._remove_hold(hold)
            return
        indices = tuple(index for entry in hold.entries for index in _list_conflicts(state, entry))
        if not set(indices) <= set(hold.event.conflicting_indices):
            self._remove_hold(hold)
            self.add_hold(replace(hold.event, conflicting_indices=indices), hold.entries)
            return

        def handle_commit(key: ConfigurationKey, rejection: str | None) -> None:
            hold.pending_count -= 1
            if not hold.pending_count:
                self._remove_hold(hold)

        hold.event, hold.pending_count = replace(hold.event, is_released=True), len(hold.entries)
        for entry in hold.entries:
            self._get_committer().add_result(mark_entry(entry, hold.event, release), handle_commit)

    def discard_hold(self, hold_id: HoldId) -> None:
        """Forget a hold, unless it is being committed."""
        if hold := self._get_undecided_hold(hold_id):
            self._remove_hold(hold)
            if hold.handle_decision:
                hold.handle_decision(None)

    def discard_configuration(self, key: ConfigurationKey) -> None:
        """Discard the holds of `key`, whose phase or plan has ended."""
        for lease_id in list(self._holds.get(key, ())):
            self.discard_hold((lease_id, key))

    def discard_all(self) -> None:
        """Forget every hold, even those whose commits are being cancelled."""
        for key in list(self._holds):
            self.discard_configuration(key)
            for hold in list(self._holds.get(key, {}).values()):
                self._remove_hold(hold)

    def _get_undecided_hold(self, hold_id: HoldId) -> _Hold | None:
        lease_id, key = hold_id
        hold = self._holds.get(key, {}).get(lease_id)
        return None if hold is None or hold.event.is_released else hold

    def _remove_hold(self, hold: _Hold) -> None:
        lease_id, key = hold.event.hold_id
        if self._holds.get(key, {}).pop(lease_id, None) is None:
            return
        if not self._holds[key]:
            del self._holds[key]
        self._queue_event(HoldEnded(hold.event.hold_id))
