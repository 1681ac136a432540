"""Deletes sweeps. A deletion hides a sweep at once, and `PurgeSweeps` entries then remove its rows.

deleted_sweeps   by sweep ID, the record index of the deletion. Nothing else remains of a sweep.
purges           by sweep ID, the progress of the removal
"""

from collections import defaultdict

from msgspec.structs import replace

from qpunet.control.ledger import disputes, holders, reuse, unaudited
from qpunet.control.ledger.entries import APPLIED, DUPLICATE, NOT_OWNER, DeleteSweep, Outcome
from qpunet.control.ledger.errors import RejectionError
from qpunet.control.ledger.model import (
    ConfigurationKey,
    ConfigurationStatus,
    Plan,
    Purge,
    UnauditedResults,
)
from qpunet.control.ledger.state import LedgerState, format_row_key
from qpunet.control.ledger.statuses import add_blob_references, require_status

_ROWS_PER_STEP = 1000
"""Bounds the time of one entry, and the disk space of its checkpoint. It is part of the format."""

_MAX_REPLACEMENT_COUNT = 16
"""The newest holders that are examined, to offer their results in place of deleted ones."""


def delete_sweep(state: LedgerState, entry: DeleteSweep) -> Outcome:
    """Apply `entry`."""
    if (sweep := state.get_sweep(entry.sweep_id)) is None:
        raise RejectionError(f"sweep {entry.sweep_id} does not exist")
    if entry.owner not in (None, sweep.owner):
        raise RejectionError(NOT_OWNER)
    if sweep.is_active:
        raise RejectionError(
            f"sweep {sweep.sweep_id} is {sweep.state}, and only an ended sweep can be deleted; "
            f"run `qpunet cancel {sweep.sweep_id}` first"
        )
    del state.sweeps[sweep.sweep_id]
    state.deleted_sweeps[sweep.sweep_id] = state.position.index
    state.purges[sweep.sweep_id] = Purge(sweep.owner, sweep.configuration_count)
    state.counters["deleted_shots"] = (
        state.counters.get("deleted_shots") or 0
    ) + sweep.committed_shots
    return APPLIED


def purge_sweeps(state: LedgerState, max_shared_count: int | None = None) -> Outcome:
    """Apply a `PurgeSweeps`."""
    if not state.purges.rows:
        return DUPLICATE
    step = _PurgeStep(state, max_shared_count)
    for sweep_id in sorted(state.purges.rows):
        if not (step.purge_configurations(sweep_id) and step.purge_remaining_rows(sweep_id)):
            break
    step.release_shared_results()
    return APPLIED


class _PurgeStep:
    """Removes about `_ROWS_PER_STEP` rows. Its methods return whether they have finished."""

    def __init__(self, state: LedgerState, max_shared_count: int | None) -> None:
        self._state = state
        self._shared_count = max_shared_count
        """How many more shared batches this step may delete."""
        self._released_keys: set[str] = set()
        """The reuse keys that `_shared_count` includes."""
        self._batch_keys: list[str] = []
        self._remaining_count = _ROWS_PER_STEP
        self._holders = defaultdict[str, set[ConfigurationKey]](set)
        """By results key, the purged configurations."""
        self._short_batches = defaultdict[str, set[str]](set)
        """By reuse key, the keys in `shared_batches` of their last batches."""
        self._unverifiable_keys: set[str] = set()
        """The reuse keys with shared batches that could no longer be repeated."""

    def purge_configurations(self, sweep_id: str) -> bool:
        state, purge = self._state, self._state.purges[sweep_id]
        index, digests = purge.next_index, set(purge.blob_digests)
        pages = unaudited.list_pages(state, sweep_id) if index < purge.configuration_count else {}
        while index < purge.configuration_count and self._remaining_count > 0:
            key = ConfigurationKey(sweep_id, index)
            if not self._limit_shared_batches(state.plans.get(format_row_key(key))):
                break
            spec = state.specs[format_row_key(key)]
            digests.update(filter(None, (spec.circuit_digest, spec.plan_file_digest or None)))
            self._purge_configuration(state.statuses[format_row_key(key)], pages.get(index, []))
            index += 1
        state.purges[sweep_id] = replace(purge, next_index=index, blob_digests=sorted(digests))
        return index == purge.configuration_count

    def _limit_shared_batches(self, plan: Plan | None) -> bool:
        """Return whether this step can delete all shared batches that nobody needs after `plan`.

        Otherwise it deletes some, as an eviction would, and the configuration stays for now.
        """
        state, reuse_key = self._state, plan.reuse_key if plan else None
        if self._shared_count is None or not reuse_key or reuse_key in self._released_keys:
            return True
        self._released_keys.add(reuse_key)
        if next(holders.iterate_holders(state, reuse_key), None):
            return True
        batch_keys = state.shared_batches.list_keys(f"{reuse_key}/")
        if len(batch_keys) > self._shared_count:
            # In order of index, since neighbours share their pages of the queue for eviction.
            self._batch_keys = sorted(batch_keys, key=len)[len(batch_keys) - self._shared_count :]
            return False
        self._shared_count -= len(batch_keys)
        return True

    def purge_remaining_rows(self, sweep_id: str) -> bool:
        state = self._state
        for table in state.sweep_tables:
            for row_key in table.list_keys(f"{sweep_id}/"):
                if self._remaining_count <= 0:
                    return False
                del table[row_key]
                self._remaining_count -= 1
        purge = state.purges[sweep_id]
        for digest in purge.blob_digests:
            add_blob_references(state, digest, -1)
        state.count_user_files(purge.owner, purge.blob_digests, -1)
        del state.purges[sweep_id]
        return True

    def _purge_configuration(self, status: ConfigurationStatus, page_keys: list[str]) -> None:
        state, row_key = self._state, format_row_key(status.key)
        plan = state.plans.get(row_key)
        for page_key in page_keys:
            for results in unaudited.remove_page(state, page_key):
                self._remaining_count -= 1
                self._transfer_results(status, results)
        if plan:
            self._withdraw_results(status, plan)
        rows = [(table, row_key) for table in state.configuration_tables if table.has_row(row_key)]
        rows += [(state.digest_pages, f"{row_key}/{i}") for i in status.list_digest_pages()]
        for table, table_key in rows:
            del table[table_key]
        self._remaining_count -= len(rows)

    def _withdraw_results(self, status: ConfigurationStatus, plan: Plan) -> None:
        state, key = self._state, status.key
        reuse.withdraw_plan(state, key, plan)
        if plan.reuse_key:
            self._holders[plan.reuse_key].add(key)
            if status.requested_shots % status.batch_size:
                last_key = reuse.format_batch_key(plan.reuse_key, status, status.batch_count - 1)
                self._short_batches[plan.reuse_key].add(last_key)
        if estimate := state.estimates.get(format_row_key(key)):
            # A new request gives an estimate without runs the key of the current estimator.
            former_keys = holders.list_runs_keys(state, reuse.get_original_reuse_key(plan))
            for runs_key in filter(None, [estimate.runs_key, *former_keys]):
                self._holders[runs_key].add(key)

    def _transfer_results(self, source: ConfigurationStatus, results: UnauditedResults) -> None:
        """Record `results` for the holders of copies, which a faulty worker must still dispute."""
        state, remaining = self._state, dict(results.fingerprints)
        for key in holders.iterate_holders(state, results.runs_key or results.reuse_key):
            status, indices = require_status(state, key), list(remaining)
            if not results.runs_key:
                indices = disputes.list_equal_batches(state, source, status, indices)
            if indices and (results.runs_key or status.may_have_copies):
                copied = {index: remaining.pop(index) for index in indices}
                copy = replace(
                    results, key=key, discard_count=status.discard_count, fingerprints=copied
                )
                unaudited.record_results(state, copy)
                if not remaining:
                    return
        if results.reuse_key and not results.runs_key:
            self._unverifiable_keys.add(results.reuse_key)

    def release_shared_results(self) -> None:
        """Delete what only the purged configurations held, and offer other holders' results."""
        state, batch_keys = self._state, self._batch_keys
        for reuse_key in self._unverifiable_keys:
            batch_keys += state.shared_batches.list_keys(f"{reuse_key}/")
        for results_key, keys in self._holders.items():
            batch_keys += reuse.release_holders(state, results_key, keys)
            others = holders.list_holders(state, results_key)[-_MAX_REPLACEMENT_COUNT:]
            short_keys = self._short_batches[results_key]
            for key in others if state.reuse_sources.has_row(results_key) else ():
                status, plan = require_status(state, key), state.plans[format_row_key(key)]
                short_keys.discard(
                    reuse.format_batch_key(results_key, status, status.batch_count - 1)
                )
                if status.state == "completed" and not status.dispute:
                    reuse.register_prefix(state, status, results_key)
                    if plan.input_digest and not state.plan_sources.has_row(plan.input_digest):
                        state.plan_sources[plan.input_digest] = key
            batch_keys += short_keys
        reuse.delete_shared_batches(state, batch_keys)
