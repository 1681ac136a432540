"""Deletes sweeps. A deletion hides a sweep at once, and `PurgeSweeps` entries then remove its rows.

deleted_sweeps   by sweep ID, the record index of the deletion. Nothing else remains of a sweep.
purges           by sweep ID, the progress of the removal
"""

import functools
import sys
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
    """Removes about `_ROWS_PER_STEP` rows. Its methods return whether they have finished.

    A step without `max_shared_count` removes each configuration as a whole, however large it is.
    """

    def __init__(self, state: LedgerState, max_shared_count: int | None) -> None:
        self._state = state
        self._is_bounded = max_shared_count is not None
        self._shared_count = sys.maxsize if max_shared_count is None else max_shared_count
        """How many more shared batches this step may delete."""
        self._released_keys: set[str] = set()
        """The reuse keys of which `_batch_keys` has all shared batches."""
        self._batch_keys: list[str] = []
        self._remaining_count = _ROWS_PER_STEP
        self._holders = defaultdict[str, set[ConfigurationKey]](set)
        """By results key, the purged configurations."""
        self._short_batches = defaultdict[str, set[str]](set)
        """By reuse key, the keys in `shared_batches` of their last batches."""
        self._list_holders = functools.cache(functools.partial(holders.list_holders, state))

    def purge_configurations(self, sweep_id: str) -> bool:
        state, purge = self._state, self._state.purges[sweep_id]
        index, digests = purge.next_index, set(purge.blob_digests)
        while index < purge.configuration_count and self._remaining_count > 0:
            spec = state.specs[row_key := format_row_key(ConfigurationKey(sweep_id, index))]
            if not self._purge_configuration(state.statuses[row_key]):
                break
            digests.update(filter(None, (spec.circuit_digest, spec.plan_file_digest or None)))
            index += 1
        state.purges[sweep_id] = replace(purge, next_index=index, blob_digests=sorted(digests))
        return index == purge.configuration_count

    def _release_shared_batches(self, reuse_key: str) -> bool:
        """Have this step delete the shared batches of `reuse_key`, or some as an eviction would."""
        if reuse_key not in self._released_keys:
            keys = self._state.shared_batches.list_keys(f"{reuse_key}/", self._shared_count + 1)
            self._batch_keys += keys[: self._shared_count]
            if len(keys) > self._shared_count:
                return False
            self._shared_count -= len(keys)
            self._released_keys.add(reuse_key)
        return True

    def purge_remaining_rows(self, sweep_id: str) -> bool:
        state = self._state
        for table in state.sweep_tables:
            for row_key in table.list_keys(f"{sweep_id}/", max(self._remaining_count, 0) + 1):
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

    def _purge_configuration(self, status: ConfigurationStatus) -> bool:
        """Nothing may be offered for reuse once its record for a repetition is gone."""
        state, row_key = self._state, format_row_key(status.key)
        if plan := state.plans.get(row_key):
            is_last = plan.reuse_key and self._is_bounded and not self._list_holders(plan.reuse_key)
            if is_last and not self._release_shared_batches(plan.reuse_key or ""):
                return False
            self._withdraw_results(status, plan)
        for page_key in state.unaudited_pages.list_keys(f"{row_key}/"):
            if not self._purge_page(status, page_key):
                return False
        rows = [(table, row_key) for table in state.configuration_tables if table.has_row(row_key)]
        rows += [(state.digest_pages, f"{row_key}/{i}") for i in status.list_digest_pages()]
        for table, table_key in rows:
            del table[table_key]
        self._remaining_count -= len(rows)
        state.changed_keys.add(status.key)  # Subscribers drop what they have cached.
        return True

    def _purge_page(self, status: ConfigurationStatus, page_key: str) -> bool:
        """Move the records to the holders of copies, which a faulty worker must still dispute."""
        state, count, all_copies = self._state, 0, list[UnauditedResults]()
        for results in unaudited.iterate_page(state, page_key):
            if self._is_bounded and self._remaining_count <= 0:
                break
            if results:
                copies = self._list_copies(status, results)
                is_complete = sum(len(x.fingerprints) for x in copies) == len(results.fingerprints)
                reuse_key = None if is_complete or results.runs_key else results.reuse_key
                if reuse_key and not self._release_shared_batches(reuse_key):
                    break
                all_copies += copies
                self._remaining_count -= 1
            count += 1
        unaudited.shorten_page(state, page_key, count)
        for copy in all_copies:
            unaudited.record_results(state, copy)
        return not state.unaudited_pages.has_row(page_key)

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

    def _list_copies(
        self, source: ConfigurationStatus, results: UnauditedResults
    ) -> list[UnauditedResults]:
        """Divide `results` among the remaining holders that may have copied them."""
        state, remaining, copies = self._state, dict(results.fingerprints), []
        for key in self._list_holders(results.runs_key or results.reuse_key):
            if not remaining:
                break
            status, indices = require_status(state, key), list(remaining)
            self._remaining_count -= self._is_bounded
            if not results.runs_key:
                indices = indices if status.may_have_copies else []
                indices = disputes.list_equal_batches(state, source, status, indices)
            if copied := {index: remaining.pop(index) for index in indices}:
                count = status.discard_count
                copies.append(replace(results, key=key, discard_count=count, fingerprints=copied))
        return copies

    def release_shared_results(self) -> None:
        """Delete what only the purged configurations held, and offer other holders' results."""
        state, batch_keys = self._state, self._batch_keys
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
