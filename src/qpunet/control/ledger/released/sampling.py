"""The released transitions of sampling, in which batches counted before their audits."""

from msgspec.structs import replace

from qpunet.control.ledger import reuse, sampling
from qpunet.control.ledger.entries import (
    APPLIED,
    DUPLICATE,
    Outcome,
    ReuseBatches,
    ReuseConfiguration,
)
from qpunet.control.ledger.errors import MismatchError, RejectionError
from qpunet.control.ledger.estimates import retain_decoder
from qpunet.control.ledger.model import (
    ConfigurationKey,
    ConfigurationState,
    ConfigurationStatus,
    Totals,
)
from qpunet.control.ledger.released import audits, batches, estimates
from qpunet.control.ledger.released.entries import CommitBatch, CommitPlan
from qpunet.control.ledger.released.model import Audit, Plan, SharedBatch
from qpunet.control.ledger.released.state import ReleasedState
from qpunet.control.ledger.state import format_row_key
from qpunet.control.ledger.statuses import (
    is_in_sweep,
    require_active,
    require_status,
    update_status,
)


def _get_min_shots(state: ReleasedState, key: ConfigurationKey) -> int:
    """A replacement of counts covers the shots that were shown. One of an estimate need not."""
    if is_in_sweep(key) or state.get_estimate(key):
        return 0
    return require_status(state, state.get_original_key(key)).committed_shots


def _is_final_prefix(state: ReleasedState, status: ConfigurationStatus, error_count: int) -> bool:
    has_min_shots = status.prefix_length * status.batch_size >= _get_min_shots(state, status.key)
    return (status if has_min_shots else replace(status, max_errors=None)).is_complete(error_count)


def _is_complete(state: ReleasedState, status: ConfigurationStatus) -> bool:
    return _is_final_prefix(state, status, state.get_packed_totals(status.key).tally.errors)


def finish_configuration(
    state: ReleasedState, key: ConfigurationKey, final_state: ConfigurationState, reason: str | None
) -> None:
    """End a configuration. It offers no sums with an open audit, or beyond a fresh run's end."""
    status, row_key = require_status(state, key), format_row_key(key)
    if status.state == "running" and (plan := state.get_plan(key)):
        if not (state.get_audits(row_key) or (status.max_errors and _get_min_shots(state, key))):
            sampling.offer_prefix(state, key)
        audits.register_holder(state, plan.reuse_key or row_key, key)
        audits.register_unaudited(state, replace(status, state=final_state))
    if final_state != "completed":
        estimates.stop_estimate(state, key, final_state, reason)
    sampling.end_sampling(state, key, final_state, reason)


def commit_plan(state: ReleasedState, entry: CommitPlan) -> Outcome:
    """Apply `entry`."""
    if (status := sampling.store_plan(state, entry)) is None:
        return DUPLICATE
    if status.prefix_length and entry.plan.needs_audit:
        audits.open_batch_audit(state, status, audits.PLAN_AUDIT)
    for batch_index, batch in batches.iterate_next_batches(state, status, entry.plan.reuse_key):
        if _is_complete(state, status):
            break
        status = _reuse_batch(state, status, batch_index, batch)
    _store_progress(state, status)
    return APPLIED


def _can_complete(state: ReleasedState, status: ConfigurationStatus, plan: Plan) -> bool:
    status = replace(status, batch_size=plan.batch_size)
    prefix = reuse.find_prefix(state, status, plan.reuse_key)
    totals = prefix.totals if prefix else Totals()
    status, error_count = replace(status, prefix_length=totals.batch_count), totals.tally.errors
    for index, batch in batches.iterate_next_batches(state, status, plan.reuse_key):
        if _is_final_prefix(state, status, error_count) or audits.find_unaudited_origin(
            state, batch
        ):
            break
        status = replace(status, prefix_length=index + 1)
        error_count += batch.result.tally.errors
    return _is_final_prefix(state, status, error_count)


def reuse_configuration(state: ReleasedState, entry: ReuseConfiguration) -> Outcome:
    """Apply `entry`."""
    status, plan = require_status(state, entry.key), state.get_plan(entry.source)
    if status.state != "queued" or plan is None or not _can_complete(state, status, plan):
        return DUPLICATE
    if plan.needs_audit and audits.has_unaudited_plan(state, entry.source):
        return DUPLICATE
    has_decoder = plan.decoder_digest in state.blob_references.rows
    commit_plan(state, CommitPlan(entry.key, replace(plan, needs_audit=False)))
    if not has_decoder:
        retain_decoder(state, entry.key, None)
    return APPLIED


def reuse_batches(state: ReleasedState, entry: ReuseBatches) -> Outcome:
    """Apply `entry`."""
    status = previous = require_status(state, entry.key)
    for batch_index in entry.batch_indices:
        if state.get_phase(entry.key) != "sample" or _is_complete(state, status):
            break
        batch = batches.find_batch(state, entry.key, batch_index)
        if batch and not status.has_batch(batch_index):
            status = _reuse_batch(state, status, batch_index, batch)
    if status is previous:
        return DUPLICATE
    _store_progress(state, status)
    return APPLIED


def commit_batch(
    state: ReleasedState, entry: CommitBatch, is_trusted: bool = True, is_shared: bool = True
) -> Outcome:
    """Apply `entry`. A trusted repetition with other shots fails even a completed configuration."""
    key, batch_index = entry.key, entry.batch_index
    status, plan = require_planned_batch(state, entry)
    if status.has_batch(batch_index):
        _require_digest(state, entry, state.get_recorded_digest(key, batch_index), plan, is_trusted)
        return DUPLICATE
    require_active(status)
    if _is_complete(state, status):  # It only awaits its audits.
        return DUPLICATE
    audit = None
    if entry.attestation and entry.attestation.worker_id:
        audit = Audit(batch_index, entry.attestation, revision=state.position.index)
    elif plan.planner_id and batch_index == audits.PLAN_AUDIT.index:
        audit = audits.PLAN_AUDIT
    batch = SharedBatch(entry.result, entry.counters, (key, audit) if audit else None)
    if shared := batches.find_batch(state, key, batch_index):
        _require_digest(state, entry, shared.result.shot_digest, plan, is_trusted)
    elif plan.reuse_key and (is_shared or entry.result.shot_count < status.batch_size):
        batches.share_batch(state, status, plan.reuse_key, batch_index, batch)
    if audit:
        audits.mark_worker_results(state, plan.reuse_key or format_row_key(key))
        audits.open_batch_audit(state, status, audit)
        if audit.recorded.is_attributed and (worker_id := audit.recorded.worker_id):
            digest = entry.result.shot_digest
            audits.record_batch_worker(state, plan, batch_index, digest, worker_id)
    _store_progress(state, _add_batch(state, status, batch_index, batch))
    return APPLIED


def require_planned_batch(
    state: ReleasedState, entry: CommitBatch
) -> tuple[ConfigurationStatus, Plan]:
    """Reject `entry` unless it is a whole batch of a plan that is not being replaced."""
    plan = state.get_plan(entry.key)
    if plan is None or state.is_being_replaced(entry.key):
        raise RejectionError(f"configuration {format_row_key(entry.key)} has no plan")
    batches.require_complete_batch(entry, status := require_status(state, entry.key), plan)
    return status, plan


def _require_digest(
    state: ReleasedState, entry: CommitBatch, digest: str | None, plan: Plan, is_trusted: bool
) -> None:
    try:
        batches.require_digest(entry, digest)
    except MismatchError as error:
        if is_trusted and require_status(state, entry.key).state != "failed":
            finish_configuration(state, entry.key, "failed", str(error))
        reuse.mark_disputed(state, plan.reuse_key)
        raise


def _reuse_batch(
    state: ReleasedState, status: ConfigurationStatus, batch_index: int, batch: SharedBatch
) -> ConfigurationStatus:
    if audit := audits.find_unaudited_origin(state, batch):
        audits.open_batch_audit(state, status, audit)
    elif batch_index == audits.PLAN_AUDIT.index:
        plan = state.get_plan(status.key)
        if plan and plan.needs_audit:
            audits.open_batch_audit(state, status, audits.PLAN_AUDIT)
    return _add_batch(state, status, batch_index, batch)


def _add_batch(
    state: ReleasedState, status: ConfigurationStatus, batch_index: int, batch: SharedBatch
) -> ConfigurationStatus:
    status = batches.add_later_batch(state, status, batch_index, batch)
    return _extend_prefix(state, status)


def _extend_prefix(state: ReleasedState, status: ConfigurationStatus) -> ConfigurationStatus:
    while status.later_batches[:1] == (status.prefix_length,) and not _is_complete(state, status):
        if not audits.can_extend_prefix(state, status):
            break
        totals = state.get_packed_totals(status.key)
        if status.max_errors and totals.tally.errors >= status.max_errors and not status.reason:
            reason = (
                f"a new run ends after {totals.shot_count} shots, at max_errors = "
                f"{status.max_errors}; these counts cover more, because they replace those of "
                f"{_get_min_shots(state, status.key)} shots"
            )
            status = replace(status, reason=reason)
        status = batches.extend_prefix(state, status)
    return status


def resume_after_audit(state: ReleasedState, key: ConfigurationKey) -> None:
    """Count the batches of `key` that only waited for an audit, and store its progress."""
    _store_progress(state, _extend_prefix(state, require_status(state, key)))


def _store_progress(state: ReleasedState, status: ConfigurationStatus) -> None:
    update_status(state, status)
    if _is_complete(state, status) and not state.get_audits(format_row_key(status.key)):
        finish_configuration(state, status.key, "completed", status.reason)
