"""The transitions of a configuration's sampling: its plan, its batches and its end."""

from bisect import bisect_left

from msgspec.structs import replace

from qpunet.ledger import audits, estimates, reuse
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
    Audit,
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
    """End a configuration, and release its held batches and its decoder blob."""
    status = drop_held_batches(state, require_status(state, key))
    if status.state == "running" and (plan := state.get_plan(key)):
        estimates.retain_decoder(state, key, plan.decoder_digest)
        add_blob_references(state, plan.decoder_digest, -1)
        reuse.register_prefix(state, status, plan.reuse_key)
        audits.register_holder(state, plan.reuse_key or format_row_key(key), key)
        audits.register_unaudited(state, replace(status, state=final_state))
    if status.committed_shots:
        state.totals[format_row_key(key)] = state.get_totals(key)
    digest = state.get_outcome_digest(key)
    state.digest_pages.release_hash(format_row_key(key))
    update_status(state, replace(status, state=final_state, reason=reason, outcome_digest=digest))
    if final_state != "completed":
        estimates.stop_estimate(state, key, final_state, reason)


def commit_plan(state: LedgerState, entry: CommitPlan) -> Outcome:
    """Apply `entry`."""
    status, plan = require_status(state, entry.key), entry.plan
    if status.batch_size:
        return DUPLICATE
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
    if status.prefix_length and plan.needs_audit:
        audits.open_batch_audit(state, status, audits.PLAN_AUDIT)
    for batch_index, batch in reuse.iterate_next_batches(state, status, plan.reuse_key):
        if _is_complete(state, status):
            break
        status = _reuse_batch(state, status, batch_index, batch)
    store_progress(state, status)
    return APPLIED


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
    if plan.needs_audit and audits.has_unaudited_plan(state, entry.source):
        return DUPLICATE
    has_decoder = plan.decoder_digest in state.blob_references.rows
    commit_plan(state, CommitPlan(entry.key, replace(plan, needs_audit=False)))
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
            status = _reuse_batch(state, status, batch_index, batch)
    if status is previous:
        return DUPLICATE
    store_progress(state, status)
    return APPLIED


def commit_batch(
    state: LedgerState, entry: CommitBatch, is_trusted: bool = True, is_shared: bool = True
) -> Outcome:
    """Apply `entry`. A trusted repetition with other shots fails even a completed configuration."""
    key, batch_index = entry.key, entry.batch_index
    status, batch_format = require_planned_batch(state, entry)
    if status.has_batch(batch_index):
        digest = state.get_recorded_digest(key, batch_index)
        _require_digest(state, entry, digest, batch_format, is_trusted)
        return DUPLICATE
    require_active(status)
    if _is_complete(state, status):  # It only awaits its audits.
        return DUPLICATE
    audit = None
    if entry.attestation and entry.attestation.worker_id:
        audit = Audit(batch_index, entry.attestation, revision=state.position.index)
    elif batch_format.planner_id and batch_index == audits.PLAN_AUDIT.index:
        audit = audits.PLAN_AUDIT
    if shared := reuse.find_batch(state, key, batch_index):
        _require_digest(state, entry, shared.result.shot_digest, batch_format, is_trusted)
    elif batch_format.reuse_key and (is_shared or entry.result.shot_count < status.batch_size):
        reuse.share_batch(state, status, batch_format.reuse_key, entry, audit)
    if audit:
        audits.mark_worker_results(state, batch_format.reuse_key or format_row_key(key))
        audits.open_batch_audit(state, status, audit)
        if audit.recorded.is_attributed and (worker_id := audit.recorded.worker_id):
            digest = entry.result.shot_digest
            audits.record_batch_worker(state, batch_format, batch_index, digest, worker_id)
    store_progress(state, _add_batch(state, status, batch_index, entry.result, entry.counters))
    return APPLIED


def require_planned_batch(
    state: LedgerState, entry: CommitBatch
) -> tuple[ConfigurationStatus, BatchFormat]:
    """Reject `entry` unless it is a whole batch of the current plan of its configuration."""
    status, batch_format = require_status(state, entry.key), state.get_batch_format(entry.key)
    if batch_format is None or state.is_being_replaced(entry.key):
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


def _require_digest(
    state: LedgerState,
    entry: CommitBatch,
    recorded_digest: str | None,
    batch_format: BatchFormat,
    is_trusted: bool,
) -> None:
    if recorded_digest == entry.result.shot_digest:
        return
    reason = (
        f"batch {entry.batch_index} is not reproducible: two runs gave the shot digests "
        f"{recorded_digest} and {entry.result.shot_digest}"
    )
    if is_trusted and require_status(state, entry.key).state != "failed":
        finish_configuration(state, entry.key, "failed", reason)
    reuse.mark_disputed(state, batch_format.reuse_key)
    raise MismatchError(reason)


def _reuse_batch(
    state: LedgerState, status: ConfigurationStatus, batch_index: int, batch: SharedBatch
) -> ConfigurationStatus:
    if audit := audits.find_unaudited_origin(state, batch):
        audits.open_batch_audit(state, status, audit)
    elif batch_index == audits.PLAN_AUDIT.index:
        batch_format = state.get_batch_format(status.key)
        if batch_format and batch_format.needs_audit:
            audits.open_batch_audit(state, status, audits.PLAN_AUDIT)
    return _add_batch(state, status, batch_index, batch.result, batch.counters)


def _add_batch(
    state: LedgerState,
    status: ConfigurationStatus,
    batch_index: int,
    result: BatchResult,
    counters: PackedCounters | None,
) -> ConfigurationStatus:
    """Count or hold a new batch, and return the status that the caller must store."""
    is_next = batch_index == status.prefix_length and not status.later_batches
    if is_next and audits.can_extend_prefix(state, status):
        status = _count_batch(state, status, batch_index, result, counters)
        return replace(status, prefix_length=batch_index + 1)
    later, offset = status.later_batches, bisect_left(status.later_batches, batch_index)
    status = replace(status, later_batches=(*later[:offset], batch_index, *later[offset:]))
    if status.max_errors is None:
        status = _count_batch(state, status, batch_index, result, counters)
    else:
        unpacked = counters.unpack_result(result) if counters else result
        state.held_results[format_row_key(status.key, batch_index)] = unpacked
    return _extend_prefix(state, status)


def _count_batch(
    state: LedgerState,
    status: ConfigurationStatus,
    batch_index: int,
    result: BatchResult,
    counters: PackedCounters | None = None,
) -> ConfigurationStatus:
    row_key, totals = format_row_key(status.key), state.get_packed_totals(status.key)
    if status.max_errors and totals.tally.errors >= status.max_errors and not status.reason:
        reason = (
            f"a new run ends after {totals.shot_count} shots, at max_errors = {status.max_errors}; "
            f"these counts cover more, because they replace those of {status.min_shots} shots"
        )
        status = replace(status, reason=reason)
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


def _extend_prefix(state: LedgerState, status: ConfigurationStatus) -> ConfigurationStatus:
    """Move consecutive batches into the prefix, counting held ones until `max_errors`."""
    while status.later_batches[:1] == (status.prefix_length,) and not _is_complete(state, status):
        if not audits.can_extend_prefix(state, status):
            break
        if status.max_errors is not None:
            row_key = format_row_key(status.key, status.prefix_length)
            status = _count_batch(state, status, status.prefix_length, state.held_results[row_key])
            del state.held_results[row_key]
        status = replace(
            status, prefix_length=status.prefix_length + 1, later_batches=status.later_batches[1:]
        )
    return status


def _is_complete(state: LedgerState, status: ConfigurationStatus) -> bool:
    is_limited = status.max_errors is not None
    return status.is_complete(state.get_packed_totals(status.key).tally.errors if is_limited else 0)


def resume_after_audit(state: LedgerState, key: ConfigurationKey) -> None:
    """Count the batches of `key` that only waited for an audit, and store its progress."""
    store_progress(state, _extend_prefix(state, require_status(state, key)))


def store_progress(state: LedgerState, status: ConfigurationStatus) -> None:
    """Store `status`, and complete its configuration if it has all batches and no open audit."""
    update_status(state, status)
    if _is_complete(state, status) and not state.get_audits(format_row_key(status.key)):
        finish_configuration(state, status.key, "completed", status.reason)
