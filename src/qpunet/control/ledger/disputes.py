"""Flags the committed results that a repetition contradicts. Their counts and figures stay."""

from collections.abc import Iterable

from msgspec.structs import replace

from qpunet.control.ledger import batch_errors, estimates, reuse, sampling, unaudited
from qpunet.control.ledger.entries import (
    APPLIED,
    DUPLICATE,
    CommitBatches,
    CommitEstimateRun,
    DisputeBatch,
    EndRepetition,
    Outcome,
    ResultEntry,
)
from qpunet.control.ledger.errors import MismatchError
from qpunet.control.ledger.holders import list_holders
from qpunet.control.ledger.model import ConfigurationKey, ConfigurationStatus, UnauditedResults
from qpunet.control.ledger.state import LedgerState, format_row_key
from qpunet.control.ledger.statuses import (
    require_current_plan,
    require_status,
    require_unrevoked_credential,
    update_status,
)
from qpunet.spec.states import CONTESTED_REASON, DisputeCause


def commit_result(state: LedgerState, entry: ResultEntry) -> Outcome:
    """Apply `entry`. If it contradicts a recorded result, dispute that and raise MismatchError."""
    require_current_plan(state, entry.key, entry.discard_count)
    require_unrevoked_credential(state, entry.credential_hash)
    if isinstance(entry, CommitBatches):
        outcome = _commit_batches(state, entry)
    else:
        outcome = _commit_run(state, entry)
    if entry.is_self_audited and outcome == APPLIED:
        sampling.mark_self_audited(state, entry.key)
    if entry.is_contested and outcome == APPLIED:
        sampling.mark_self_audited(state, entry.key, CONTESTED_REASON)
    if entry.unaudited and outcome == APPLIED:
        unaudited.record_results(state, entry.unaudited)
    return outcome


def _commit_batches(state: LedgerState, entry: CommitBatches) -> Outcome:
    sampling.require_valid_batches(state, entry)
    if not (mismatches := sampling.list_mismatches(state, entry)):
        return sampling.commit_batches(state, entry)
    for batch in mismatches:
        repetition = DisputeBatch(entry.key, batch.batch_index, batch.shot_digest)
        errors = batch.errors if entry.is_reproducible else None
        _dispute_batch(state, repetition, DisputeCause.DUPLICATE_MISMATCH, errors)
    counts = f" with {batch.errors} errors" * entry.is_reproducible
    raise MismatchError(
        f"batch {batch.batch_index} is not reproducible: a repetition gave the shot digest "
        f"{batch.shot_digest}{counts}, which is not the recorded one"
    )


def _commit_run(state: LedgerState, entry: CommitEstimateRun) -> Outcome:
    try:
        return estimates.commit_run(state, entry)
    except MismatchError:
        cause = DisputeCause.DUPLICATE_MISMATCH
        _dispute_run(state, entry.key, entry.runs_key, entry.run_index, cause)
        raise


def dispute_replayed_batch(state: LedgerState, entry: DisputeBatch) -> Outcome:
    """Apply `entry`."""
    if state.get_recorded_digest(entry.key, entry.batch_index) in (None, entry.shot_digest):
        return DUPLICATE
    _dispute_batch(state, entry, DisputeCause.REPLAY_MISMATCH)
    return APPLIED


def end_repetition(state: LedgerState, entry: EndRepetition) -> Outcome:
    """Apply `entry`."""
    if (results := unaudited.get_results(state, entry.worker_id, entry.number)) is None:
        return DUPLICATE
    if results.key.sweep_id in state.purges.rows:  # The purge records them for any other holder.
        return DUPLICATE
    unaudited.remove_results(state, entry.worker_id, entry.number)
    indices, cause = entry.wrong_indices, DisputeCause.FAULTY_WORKER
    if indices is None:
        indices, cause = tuple(results.fingerprints), DisputeCause.UNREPEATABLE
    if results.runs_key:
        for index in indices:
            _dispute_run(state, results.key, results.runs_key, index, cause)
    elif indices:
        _dispute_copies(state, results, indices, cause)
    return APPLIED


def _dispute_copies(
    state: LedgerState, results: UnauditedResults, indices: tuple[int, ...], cause: DisputeCause
) -> None:
    """Dispute the source of `results` and whatever may have reused one of their `indices`."""
    source, reuse_key = require_status(state, results.key), results.reuse_key
    reuse.mark_disputed(state, reuse_key)
    for key in [source.key, *list_holders(state, reuse_key)]:
        if (status := require_status(state, key)).dispute:
            continue
        is_source = (key, status.discard_count) == (source.key, results.discard_count)
        is_copy = status.may_have_copies and reuse_key and state.get_reuse_key(key) == reuse_key
        if (is_source or is_copy) and list_equal_batches(state, source, status, indices):
            dispute_configuration(state, key, cause)


def list_equal_batches(
    state: LedgerState,
    source: ConfigurationStatus,
    holder: ConfigurationStatus,
    indices: Iterable[int],
) -> list[int]:
    """Return those of `indices` at which `holder` may have the batch that `source` ran.

    It has the same length, and another holder is not known to have computed it itself.
    """
    # Equal reuse keys imply equal batch sizes, and the source may have another plan by now.
    get_shot_count = replace(source, batch_size=holder.batch_size).get_shot_count
    return [
        i
        for i in indices
        if state.get_recorded_digest(holder.key, i)
        and holder.get_shot_count(i) == get_shot_count(i)
        and (holder.key == source.key or batch_errors.get_errors(state, holder, i) is None)
    ]


def _dispute_batch(
    state: LedgerState, repetition: DisputeBatch, cause: DisputeCause, errors: int | None = None
) -> None:
    """A batch of another length has other shots, so `repetition` does not contradict it.

    With `errors`, so does any batch that is not known to have that many, such as a reused one.
    """
    index, reuse_key = repetition.batch_index, state.get_reuse_key(repetition.key)
    shot_count = require_status(state, repetition.key).get_shot_count(index)
    reuse.mark_disputed(state, reuse_key)
    for key in [repetition.key, *list_holders(state, reuse_key)]:
        if (status := require_status(state, key)).dispute:
            continue
        digest = state.get_recorded_digest(key, index)
        has_errors = errors in (None, batch_errors.get_errors(state, status, index))
        if (
            digest is not None
            and (digest != repetition.shot_digest or not has_errors)
            and status.get_shot_count(index) == shot_count
            and state.get_reuse_key(key) == reuse_key
        ):
            dispute_configuration(state, key, cause)


def _append_description(reason: str | None, cause: DisputeCause) -> str:
    return f"{reason}; {cause.description}" if reason else cause.description


def dispute_configuration(state: LedgerState, key: ConfigurationKey, cause: DisputeCause) -> None:
    """Flag the counts of `key`, withdraw them and its plan from reuse, and end its active work."""
    if require_status(state, key).dispute:
        return
    plan = state.plans[format_row_key(key)]
    reuse.withdraw_plan(state, key, plan)
    reuse.mark_disputed(state, plan.reuse_key)
    estimates.stop_estimate(state, key, "failed", f"its configuration is {cause.description}")
    if key in state.active_statuses:
        sampling.finish_configuration(state, key, "failed", None)
    status = require_status(state, key)
    reason = _append_description(status.reason, cause)
    update_status(state, replace(status, reason=reason, dispute=cause))


def _dispute_run(
    state: LedgerState, source: ConfigurationKey, runs_key: str, index: int, cause: DisputeCause
) -> None:
    """Delete the run, and flag each estimate that covers it, or may be about to."""
    runs = state.get_estimate_runs(runs_key)
    state.estimate_runs[runs_key] = {other: runs[other] for other in runs if other != index}
    for key in [source, *list_holders(state, runs_key)]:
        estimate = state.estimates[format_row_key(key)]
        is_affected = estimate.is_active or estimate.run_count > index
        if is_affected and estimate.runs_key == runs_key and not estimate.dispute:
            if estimate.is_active:
                estimate = replace(estimate, state="failed", reason=None)
            reason = _append_description(estimate.reason, cause)
            estimates.store_estimate(state, key, replace(estimate, reason=reason, dispute=cause))
