"""The transitions of a configuration's sampling: its plan, its batches and its end."""

from bisect import bisect_right
from itertools import groupby

from msgspec.structs import replace

from qpunet.control.ledger import batch_errors, estimates, holders, reuse
from qpunet.control.ledger.batch_groups import find_defect
from qpunet.control.ledger.entries import (
    APPLIED,
    DUPLICATE,
    CommitBatches,
    CommitPlan,
    Outcome,
    ReuseBatches,
    ReuseConfiguration,
)
from qpunet.control.ledger.errors import RejectionError
from qpunet.control.ledger.model import (
    ConfigurationKey,
    ConfigurationState,
    ConfigurationStatus,
)
from qpunet.control.ledger.plan_details import extract_details
from qpunet.control.ledger.state import DIGEST_PAGE_SIZE, LedgerState, format_row_key
from qpunet.control.ledger.statuses import (
    add_blob_references,
    require_active,
    require_status,
    require_unrevoked_credential,
    update_status,
)
from qpunet.spec.batch_sums import BatchOutcome, BatchSums
from qpunet.spec.states import SELF_AUDIT_REASON


def drop_held_batches(state: LedgerState, status: ConfigurationStatus) -> ConfigurationStatus:
    """Delete the batches that wait for the prefix, and return the status that the caller stores."""
    if status.max_errors is None:
        return status
    for batch_index in status.later_batches:
        del state.held_results[format_row_key(status.key, batch_index)]
    return replace(status, later_batches=())


def finish_configuration(
    state: LedgerState, key: ConfigurationKey, final_state: ConfigurationState, reason: str | None
) -> None:
    """End a configuration, and offer its sums for reuse."""
    offer_prefix(state, key)
    end_sampling(state, key, final_state, reason or require_status(state, key).reason)


def mark_self_audited(
    state: LedgerState, key: ConfigurationKey, reason: str = SELF_AUDIT_REASON
) -> None:
    """Flag `key` and whatever reuses its results. Its `reason` says so, unless it has another."""
    if not (status := require_status(state, key)).is_self_audited:
        update_status(state, replace(status, reason=status.reason or reason, is_self_audited=True))
        reuse.mark_self_audited(state, state.get_reuse_key(key))


def offer_prefix(state: LedgerState, key: ConfigurationKey) -> None:
    """Offer the sums of a configuration that is about to end."""
    status = require_status(state, key)
    if status.state == "running" and status.batch_size:  # A discarded plan leaves it running.
        counted = replace(status, later_batches=()) if status.max_errors is not None else status
        reuse.register_prefix(state, counted, state.get_reuse_key(key))


def end_sampling(
    state: LedgerState, key: ConfigurationKey, final_state: ConfigurationState, reason: str | None
) -> None:
    """Store a configuration's final state, and release its held batches and its decoder blob."""
    status = drop_held_batches(state, require_status(state, key))
    if status.state == "running" and (plan := state.get_stored_plan(key)):
        estimates.retain_decoder(state, key, plan.model_blob_digest)
        add_blob_references(state, plan.model_blob_digest, -1)
    if status.committed_shots:
        state.totals[format_row_key(key)] = state.get_totals(key)
    digest = state.get_outcome_digest(key)
    state.digest_pages.release_hash(format_row_key(key))
    update_status(state, replace(status, state=final_state, reason=reason, outcome_digest=digest))
    if final_state != "completed":
        estimates.stop_estimate(state, key, final_state, reason)


def commit_plan(state: LedgerState, entry: CommitPlan) -> Outcome:
    """Apply `entry`."""
    require_unrevoked_credential(state, entry.credential_hash)
    plan, details = extract_details(entry.plan)
    if (status := store_plan(state, replace(entry, plan=plan))) is None:
        return DUPLICATE
    for digest, text in details.items():
        if state.plan_details.get(row_key := f"{entry.key.sweep_id}/{digest}") is None:
            state.plan_details[row_key] = text
    holders.register_holder(state, entry.plan.reuse_key, entry.key)
    for sums in reuse.iterate_next_batches(state, status, entry.plan.reuse_key):
        if _is_complete(state, status):
            break
        status = _add_batches(state, status, sums)
    _store_progress(state, status)
    if entry.is_self_audited:
        mark_self_audited(state, entry.key)
    return APPLIED


def store_plan(state: LedgerState, entry: CommitPlan) -> ConfigurationStatus | None:
    """Store the plan with the longest reusable prefix, and return None if there is one already."""
    status, plan = require_status(state, entry.key), entry.plan
    if status.batch_size:
        return None
    require_active(status)
    if plan.batch_size < 1 or plan.qpu_count < 1:
        raise RejectionError(
            f"batch_size = {plan.batch_size} and qpu_count = {plan.qpu_count} must be at least 1"
        )
    state.plans[format_row_key(entry.key)] = plan
    add_blob_references(state, plan.model_blob_digest, 1)
    reuse.register_plan(state, entry.key, plan)
    status = replace(status, state="running", batch_size=plan.batch_size)
    status = reuse.copy_prefix(state, status, plan.reuse_key)
    update_status(state, status)
    return status


def discard_plan(
    state: LedgerState, key: ConfigurationKey, new_state: ConfigurationState = "running"
) -> Outcome:
    """Apply a `DiscardPlan`. By default, the state that clients see does not go backward."""
    status = require_status(state, key)
    if (plan := state.get_stored_plan(key)) is None:
        return DUPLICATE
    reuse.withdraw_plan(state, key, plan)
    if status.is_active and not status.committed_shots:
        del state.plans[format_row_key(key)]
        if plan.reuse_key and key in holders.list_holders(state, plan.reuse_key):
            reuse.delete_shared_batches(state, reuse.release_holders(state, plan.reuse_key, {key}))
        state.batch_formats.pop(key, None)
        add_blob_references(state, plan.model_blob_digest, -1)
        status = drop_held_batches(state, status)
        count = status.discard_count + 1
        update_status(state, replace(status, state=new_state, batch_size=0, discard_count=count))
    return APPLIED


def reuse_configuration(state: LedgerState, entry: ReuseConfiguration) -> Outcome:
    """Apply `entry`. The plan's decoder blob may be gone, so no batch may be left to run."""
    status, plan = require_status(state, entry.key), state.get_plan(entry.source)
    if status.state != "queued" or plan is None or not reuse.can_complete(state, status, plan):
        return DUPLICATE
    has_decoder = plan.model_blob_digest in state.blob_references.rows
    commit_plan(state, CommitPlan(entry.key, plan))
    if not has_decoder:
        estimates.retain_decoder(state, entry.key, None)
    return APPLIED


def reuse_batches(state: LedgerState, entry: ReuseBatches) -> Outcome:
    """Apply `entry`."""
    status = previous = require_status(state, entry.key)
    for batch_index in entry.batch_indices:
        if state.get_phase(entry.key) != "sample" or _is_complete(state, status):
            break
        sums = reuse.find_batch(state, entry.key, batch_index)
        if sums and not any(map(status.has_batch, sums.indices)):
            status = _add_batches(state, status, sums)
    if status is previous:
        return DUPLICATE
    _store_progress(state, status)
    return APPLIED


def require_valid_batches(state: LedgerState, entry: CommitBatches) -> None:
    """Reject `entry` unless it has whole batches of the current plan of its configuration."""
    status, batch_format = require_status(state, entry.key), state.get_batch_format(entry.key)
    if batch_format is None:
        raise RejectionError(f"configuration {format_row_key(entry.key)} has no plan")
    if entry.program_digest != (expected := batch_format.program_digest):
        raise RejectionError(f"program_digest is {entry.program_digest}, expected {expected}")
    if defect := find_defect(status, entry.sums):
        raise RejectionError(defect)


def list_mismatches(state: LedgerState, entry: CommitBatches) -> list[BatchOutcome]:
    """Return the batches of `entry` for which the ledger has other shots or errors."""
    key, status, mismatches = entry.key, require_status(state, entry.key), []
    shared = reuse.find_shared_outcomes(state, key, entry.sums.indices)
    for batch in entry.sums.batches:
        if status.has_batch(index := batch.batch_index):
            digest = state.get_recorded_digest(key, index)
            errors = batch_errors.get_errors(state, status, index)
        elif index in shared:
            digest, errors = shared[index].shot_digest, shared[index].errors
        else:
            continue
        has_other_errors = entry.is_reproducible and errors not in (None, batch.errors)
        if digest != batch.shot_digest or has_other_errors:
            mismatches.append(batch)
    return mismatches


def commit_batches(state: LedgerState, entry: CommitBatches) -> Outcome:
    """Apply the valid `entry`, which contradicts no recorded batch."""
    status, sums = require_status(state, entry.key), entry.sums
    if recorded_indices := list(filter(status.has_batch, sums.indices)):
        if len(recorded_indices) == len(sums.batches):
            return DUPLICATE
        raise RejectionError(f"the batches {recorded_indices} are committed already")
    require_active(status)
    if entry.is_reproducible:
        batch_errors.record_errors(state, status, sums.batches)
    if entry.is_shared or sums.totals.shot_count < status.batch_size:
        reuse.share_batches(state, status, sums)
    _store_progress(state, _add_batches(state, status, sums))
    return APPLIED


def _add_batches(
    state: LedgerState, status: ConfigurationStatus, sums: BatchSums
) -> ConfigurationStatus:
    """Count or hold new batches, and return the status that the caller must store."""
    later, length, offset = sorted([*status.later_batches, *sums.indices]), status.prefix_length, 0
    if status.max_errors is None:
        status = count_batches(state, status, sums)
        offset = bisect_right(range(len(later)), length, key=lambda rank: later[rank] - rank)
    else:
        state.held_results[format_row_key(status.key, sums.first_index)] = sums
        while later[offset : offset + 1] == [length + offset] and not _is_complete(state, status):
            row_key = format_row_key(status.key, length + offset)
            status = count_batches(state, status, held := state.held_results[row_key])
            del state.held_results[row_key]
            offset += len(held.batches)
            status = replace(status, prefix_length=length + offset)
    return replace(status, prefix_length=length + offset, later_batches=tuple(later[offset:]))


def count_batches(
    state: LedgerState, status: ConfigurationStatus, sums: BatchSums
) -> ConfigurationStatus:
    """Add `sums` to the totals and the digests, and return `status` with their shots."""
    row_key, totals = format_row_key(status.key), state.get_packed_totals(status.key)
    shot_count = sums.totals.shot_count
    # Maxima cannot be subtracted, so a top-up needs separate sums without the short last batch.
    if shot_count < status.batch_size:
        state.prefix_totals[row_key] = totals if status.batch_count > 1 else None
    elif totals.shot_count % status.batch_size and (full := state.prefix_totals.get(row_key)):
        state.prefix_totals[row_key] = full.merge(sums.totals)
    state.totals[row_key] = totals.merge(sums.totals)
    for page_index, batches in groupby(sums.batches, lambda x: x.batch_index // DIGEST_PAGE_SIZE):
        page_key = format_row_key(status.key, page_index)
        digests = {batch.batch_index: batch.shot_digest for batch in batches}
        state.digest_pages[page_key] = (state.digest_pages.get(page_key) or {}) | digests
    return replace(
        status,
        committed_shots=status.committed_shots + shot_count,
        reused_shots=status.reused_shots + (shot_count if sums.is_reused else 0),
    )


def _is_complete(state: LedgerState, status: ConfigurationStatus) -> bool:
    is_limited = status.max_errors is not None
    return status.is_complete(state.get_packed_totals(status.key).tally.errors if is_limited else 0)


def _store_progress(state: LedgerState, status: ConfigurationStatus) -> None:
    """Store `status`, and complete its configuration if it has all batches."""
    update_status(state, status)
    if status.reused_shots and reuse.has_self_audited_results(
        state, state.get_reuse_key(status.key)
    ):
        mark_self_audited(state, status.key)
    if _is_complete(state, status):
        finish_configuration(state, status.key, "completed", None)
