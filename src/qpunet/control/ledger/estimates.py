"""The transitions of estimates. None changes a configuration's state or sampled counts."""

from msgspec.structs import replace

from qpunet.control.ledger.entries import (
    APPLIED,
    DUPLICATE,
    CommitEstimateRun,
    Outcome,
    PublishEstimate,
    RequestEstimates,
)
from qpunet.control.ledger.errors import MismatchError, RejectionError
from qpunet.control.ledger.model import ConfigurationKey, ConfigurationStatus, EstimateStatus
from qpunet.control.ledger.state import LedgerState, format_row_key
from qpunet.control.ledger.statuses import (
    add_blob_references,
    is_in_sweep,
    require_status,
    update_status,
)


def store_estimate(state: LedgerState, key: ConfigurationKey, estimate: EstimateStatus) -> None:
    """Replace a configuration's estimate, and update its sweep and its blob's reference count."""
    previous = state.active_estimates.pop(key, None)
    if previous:
        state.estimate_groups[previous.runs_key].remove(key)
        if not state.estimate_groups[previous.runs_key]:
            del state.estimate_groups[previous.runs_key]
    if estimate.is_active:
        state.active_estimates[key] = estimate
        state.estimate_groups.setdefault(estimate.runs_key, set()).add(key)
    else:
        estimate = replace(estimate, decoder_digest=None, target_run_count=estimate.run_count)
    previous_digest = previous.decoder_digest if previous else None
    if estimate.decoder_digest != previous_digest:
        add_blob_references(state, estimate.decoder_digest, 1)
        add_blob_references(state, previous_digest, -1)
    state.estimates[format_row_key(key)] = estimate
    if (change := estimate.is_active - (previous is not None)) and is_in_sweep(key):
        sweep = state.sweeps[key.sweep_id]
        count = sweep.active_estimate_count + change
        state.sweeps[key.sweep_id] = replace(sweep, active_estimate_count=count)
    if (status := require_status(state, key)).revision != state.position.index:
        update_status(state, status)


def retain_decoder(state: LedgerState, key: ConfigurationKey, digest: str | None) -> None:
    """Let a configuration's estimate, if it is active, reference the blob `digest` or none."""
    if estimate := state.active_estimates.get(key):
        store_estimate(state, key, replace(estimate, decoder_digest=digest))


def stop_estimate(
    state: LedgerState, key: ConfigurationKey, final_state: str, reason: str | None
) -> Outcome:
    """End a configuration's estimate, if it is active. It keeps its published figures."""
    if (estimate := state.active_estimates.get(key)) is None:
        return DUPLICATE
    store_estimate(state, key, replace(estimate, state=final_state, reason=reason))
    return APPLIED


def can_estimate(status: ConfigurationStatus) -> bool:
    """Return whether a configuration has a valid plan, or may still get one."""
    has_plan = status.state in ("completed", "cancelled") and status.batch_size > 0
    return status.is_active or (has_plan and not status.dispute)


def request_estimates(state: LedgerState, entry: RequestEstimates) -> Outcome:
    """Apply `entry`."""
    statuses = list_requested_statuses(state, entry)
    requests = {status.key: _build_request(state, status, entry) for status in statuses}
    return store_requests(state, entry.sweep_id, requests)


def list_requested_statuses(
    state: LedgerState, entry: RequestEstimates
) -> list[ConfigurationStatus]:
    """Return those of the configurations of `entry` that can have an estimate."""
    keys = [ConfigurationKey(entry.sweep_id, index) for index in entry.configuration_indices]
    return list(filter(can_estimate, [require_status(state, key) for key in keys]))


def store_requests(
    state: LedgerState, sweep_id: str, requests: dict[ConfigurationKey, EstimateStatus | None]
) -> Outcome:
    """Store the estimates in `requests`, and record the request in their sweep."""
    if not any(requests.values()):
        return DUPLICATE
    sweep = state.sweeps[sweep_id]
    if not sweep.is_active:
        sweep = replace(sweep, resumption_index=state.position.index)
    state.sweeps[sweep_id] = replace(sweep, estimate_request_index=state.position.index)
    for key, estimate in requests.items():
        if estimate:
            store_estimate(state, key, estimate)
    return APPLIED


def has_runs(state: LedgerState, runs_key: str, run_count: int) -> bool:
    """Return whether the first `run_count` runs are stored. Disputed runs are deleted."""
    return state.get_estimate_runs(runs_key).keys() >= set(range(run_count))


def _build_request(
    state: LedgerState, status: ConfigurationStatus, entry: RequestEstimates
) -> EstimateStatus | None:
    """Return the estimate that continues the configuration's, or None if none does."""
    if (estimate := state.get_estimate(status.key)) is None:
        return EstimateStatus(entry.precision, is_conditional=True)
    if estimate.dispute or estimate.state in ("refused", "superseded"):
        return None
    if estimate.state in ("cancelled", "failed"):
        if status.revision > entry.revision:
            return None
        if not estimate.run_count:
            return EstimateStatus(entry.precision, is_conditional=estimate.is_conditional)
    elif entry.precision >= estimate.precision:
        return None
    active_state = "running" if estimate.run_count else "queued"
    return replace(estimate, precision=entry.precision, state=active_state, reason=None)


def commit_run(state: LedgerState, entry: CommitEstimateRun) -> Outcome:
    """Apply `entry`, or raise MismatchError if the ledger has another result for its run."""
    estimate, runs = state.get_estimate(entry.key), state.get_estimate_runs(entry.runs_key)
    if estimate is None or not estimate.runs_key:  # A new request has outdated the run's.
        return DUPLICATE
    if estimate.runs_key != entry.runs_key:
        raise RejectionError("the committed runs are from another version of the estimator")
    if recorded := runs.get(entry.run_index):
        if recorded == entry.result or not entry.is_reproducible:
            return DUPLICATE
        raise MismatchError(
            f"run {entry.run_index} is not reproducible: it gave {recorded} and {entry.result}"
        )
    state.estimate_runs[entry.runs_key] = runs | {entry.run_index: entry.result}
    state.changed_keys.update(state.estimate_groups.get(entry.runs_key, ()), [entry.key])
    return APPLIED


def publish_estimate(state: LedgerState, entry: PublishEstimate) -> Outcome:
    """Apply `entry`, unless a later judgement or another precision has outdated it."""
    estimate = state.active_estimates.get(entry.key)
    if (
        not estimate
        or estimate.precision != entry.precision
        or estimate.run_count > entry.run_count
    ):
        return DUPLICATE
    if estimate.runs_key not in ("", entry.runs_key):
        return DUPLICATE
    if not has_runs(state, entry.runs_key, entry.run_count):
        raise RejectionError(f"run_count = {entry.run_count} exceeds the committed prefix")
    published = replace(
        estimate,
        runs_key=entry.runs_key,
        state=entry.state,
        reason=entry.reason,
        run_count=entry.run_count,
        target_run_count=entry.target_run_count,
        document_json=entry.document_json,
    )
    if published == estimate:
        return DUPLICATE
    store_estimate(state, entry.key, published)
    return APPLIED
