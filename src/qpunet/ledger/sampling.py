"""The transitions of a configuration's sampling: its plan, its batches and its end."""

from bisect import bisect_left

from msgspec.structs import replace

from qpunet.ledger import estimates, holders, reuse
from qpunet.ledger.counters import PackedCounters
from qpunet.ledger.entries import (
    APPLIED,
    DUPLICATE,
    CommitBatch,
    CommitPlan,
    Outcome,
    ReuseBatches,
    ReuseConfiguration,
)
from qpunet.ledger.errors import MismatchError, RejectionError
from qpunet.ledger.model import (
    BatchFormat,
    ConfigurationKey,
    ConfigurationState,
    ConfigurationStatus,
    SharedBatch,
)
from qpunet.ledger.state import DIGEST_PAGE_SIZE, LedgerState, format_row_key
from qpunet.ledger.statuses import (
    add_blob_references,
    require_active,
    require_status,
    update_status,
)
from qpunet.spec.batches import BatchResult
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


def mark_self_audited(state: LedgerState, key: ConfigurationKey) -> None:
    """Flag `key` and whatever reuses its results. Its `reason` says so, unless it has another."""
    if not (status := require_status(state, key)).is_self_audited:
        reason = status.reason or SELF_AUDIT_REASON
        update_status(state, replace(status, reason=reason, is_self_audited=True))
        reuse.mark_self_audited(state, state.get_reuse_key(key))


def offer_prefix(state: LedgerState, key: ConfigurationKey) -> None:
    """Offer the sums of a configuration that is about to end."""
    status = require_status(state, key)
    if status.state == "running":
        counted = replace(status, later_batches=()) if status.max_errors is not None else status
        reuse.register_prefix(state, counted, state.get_reuse_key(key))


def end_sampling(
    state: LedgerState, key: ConfigurationKey, final_state: ConfigurationState, reason: str | None
) -> None:
    """Store a configuration's final state, and release its held batches and its decoder blob."""
    status = drop_held_batches(state, require_status(state, key))
    if status.state == "running" and (plan := state.get_plan(key)):
        estimates.retain_decoder(state, key, plan.decoder_digest)
        add_blob_references(state, plan.decoder_digest, -1)
    if status.committed_shots:
        state.totals[format_row_key(key)] = state.get_totals(key)
    digest = state.get_outcome_digest(key)
    state.digest_pages.release_hash(format_row_key(key))
    update_status(state, replace(status, state=final_state, reason=reason, outcome_digest=digest))
    if final_state != "completed":
        estimates.stop_estimate(state, key, final_state, reason)


def commit_plan(state: LedgerState, entry: CommitPlan) -> Outcome:
    """Apply `entry`."""
    if (status := store_plan(state, entry)) is None:
        return DUPLICATE
    holders.register_holder(state, entry.plan.reuse_key, entry.key)
    for batch_index, batch in reuse.iterate_next_batches(state, status, entry.plan.reuse_key):
        if _is_complete(state, status):
            break
        status = _add_batch(state, status, batch_index, batch.result, batch.counters)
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
    add_blob_references(state, plan.decoder_digest, 1)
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
    if (plan := state.get_plan(key)) is None:
        return DUPLICATE
    reuse.withdraw_plan(state, key, plan)
    if status.is_active and not status.committed_shots:
        del state.plans[format_row_key(key)]
        state.batch_formats.pop(key, None)
        add_blob_references(state, plan.decoder_digest, -1)
        status = drop_held_batches(state, status)
        count = status.discard_count + 1
        update_status(state, replace(status, state=new_state, batch_size=0, discard_count=count))
    return APPLIED


def reuse_configuration(state: LedgerState, entry: ReuseConfiguration) -> Outcome:
    """Apply `entry`. The plan's decoder blob may be gone, so no batch may be left to run."""
    status, plan = require_status(state, entry.key), state.get_plan(entry.source)
    if status.state != "queued" or plan is None or not reuse.can_complete(state, status, plan):
        return DUPLICATE
    has_decoder = plan.decoder_digest in state.blob_references.rows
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
        batch = reuse.find_batch(state, entry.key, batch_index)
        if batch and not status.has_batch(batch_index):
            status = _add_batch(state, status, batch_index, batch.result, batch.counters)
    if status is previous:
        return DUPLICATE
    _store_progress(state, status)
    return APPLIED


def commit_batch(state: LedgerState, entry: CommitBatch, is_shared: bool = True) -> Outcome:
    """Apply `entry`, or raise MismatchError if the ledger has other shots for its batch."""
    key, batch_index = entry.key, entry.batch_index
    status, batch_format = require_planned_batch(state, entry)
    if status.has_batch(batch_index):
        require_digest(entry, state.get_recorded_digest(key, batch_index))
        return DUPLICATE
    require_active(status)
    if shared := reuse.find_batch(state, key, batch_index):
        require_digest(entry, shared.result.shot_digest)
    elif batch_format.reuse_key and (is_shared or entry.result.shot_count < status.batch_size):
        batch = SharedBatch(entry.result, entry.counters)
        reuse.share_batch(state, status, batch_format.reuse_key, batch_index, batch)
    _store_progress(state, _add_batch(state, status, batch_index, entry.result, entry.counters))
    return APPLIED


def require_planned_batch(
    state: LedgerState, entry: CommitBatch
) -> tuple[ConfigurationStatus, BatchFormat]:
    """Reject `entry` unless it is a whole batch of the current plan of its configuration."""
    status, batch_format = require_status(state, entry.key), state.get_batch_format(entry.key)
    if batch_format is None:
        raise RejectionError(f"configuration {format_row_key(entry.key)} has no plan")
    require_complete_batch(entry, status, batch_format)
    return status, batch_format


def require_complete_batch(
    entry: CommitBatch, status: ConfigurationStatus, batch_format: BatchFormat
) -> None:
    """Reject `entry` unless it holds every QPU's record and a tally of all of the batch's shots."""
    batch_index, result = entry.batch_index, entry.result
    if not 0 <= batch_index < status.batch_count:
        raise RejectionError(f"batch_index = {batch_index} is not in [0, {status.batch_count})")
    shot_count = status.get_shot_count(batch_index)
    complete_record_count = sum(
        bool(record.digest) and record.shot_count == shot_count for record in result.qpu_records
    )
    for name, actual, expected in [
        ("program_digest", entry.program_digest, batch_format.program_digest),
        ("shot_count", result.shot_count, shot_count),
        ("tally.shot_count", result.tally.shot_count, shot_count),
        ("QPU record count", len(result.qpu_records), batch_format.qpu_count),
        ("complete QPU record count", complete_record_count, batch_format.qpu_count),
    ]:
        if actual != expected:
            raise RejectionError(f"batch {batch_index} has {name} {actual}, expected {expected}")


def require_digest(entry: CommitBatch, recorded_digest: str | None) -> None:
    """Raise MismatchError unless the shots of `entry` have `recorded_digest`."""
    if recorded_digest != entry.result.shot_digest:
        raise MismatchError(
            f"batch {entry.batch_index} is not reproducible: two runs gave the shot digests "
            f"{recorded_digest} and {entry.result.shot_digest}"
        )


def _add_batch(
    state: LedgerState,
    status: ConfigurationStatus,
    batch_index: int,
    result: BatchResult,
    counters: PackedCounters | None,
) -> ConfigurationStatus:
    """Count or hold a new batch, and return the status that the caller must store."""
    if batch_index == status.prefix_length and not status.later_batches:
        status = _count_batch(state, status, batch_index, result, counters)
        return replace(status, prefix_length=batch_index + 1)
    status = add_later_batch(state, status, batch_index, result, counters)
    while status.later_batches[:1] == (status.prefix_length,) and not _is_complete(state, status):
        status = extend_prefix(state, status)
    return status


def add_later_batch(
    state: LedgerState,
    status: ConfigurationStatus,
    batch_index: int,
    result: BatchResult,
    counters: PackedCounters | None,
) -> ConfigurationStatus:
    """Add a batch to `later_batches`. With `max_errors` it is held, and otherwise counted."""
    later, offset = status.later_batches, bisect_left(status.later_batches, batch_index)
    status = replace(status, later_batches=(*later[:offset], batch_index, *later[offset:]))
    if status.max_errors is None:
        status = _count_batch(state, status, batch_index, result, counters)
    else:
        unpacked = counters.unpack_result(result) if counters else result
        state.held_results[format_row_key(status.key, batch_index)] = unpacked
    return status


def _count_batch(
    state: LedgerState,
    status: ConfigurationStatus,
    batch_index: int,
    result: BatchResult,
    counters: PackedCounters | None = None,
) -> ConfigurationStatus:
    row_key, totals = format_row_key(status.key), state.get_packed_totals(status.key)
    # Maxima cannot be subtracted, so a top-up needs separate sums without the short last batch.
    if result.shot_count < status.batch_size:
        state.prefix_totals[row_key] = totals if status.batch_count > 1 else None
    elif totals.shot_count % status.batch_size and (full := state.prefix_totals.get(row_key)):
        state.prefix_totals[row_key] = full.add(result, counters)
    state.totals[row_key] = totals.add(result, counters)
    page_key = format_row_key(status.key, batch_index // DIGEST_PAGE_SIZE)
    page = state.digest_pages.get(page_key) or {}
    state.digest_pages[page_key] = page | {batch_index: result.shot_digest}
    return replace(
        status,
        committed_shots=status.committed_shots + result.shot_count,
        reused_shots=status.reused_shots + (result.shot_count if result.reused_digest else 0),
    )


def extend_prefix(state: LedgerState, status: ConfigurationStatus) -> ConfigurationStatus:
    """Move the first of `later_batches` into the prefix, and count it if it was held."""
    if status.max_errors is not None:
        row_key = format_row_key(status.key, status.prefix_length)
        status = _count_batch(state, status, status.prefix_length, state.held_results[row_key])
        del state.held_results[row_key]
    return replace(
        status, prefix_length=status.prefix_length + 1, later_batches=status.later_batches[1:]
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
