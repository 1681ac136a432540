"""The released transitions of estimates, which could restart."""

import msgspec
from msgspec.structs import replace

from qpunet.control.ledger import estimates
from qpunet.control.ledger.entries import (
    APPLIED,
    DUPLICATE,
    Outcome,
    PublishEstimate,
    RequestEstimates,
)
from qpunet.control.ledger.errors import MismatchError
from qpunet.control.ledger.model import ConfigurationKey, ConfigurationStatus, EstimateStatus
from qpunet.control.ledger.released.audits import register_holder
from qpunet.control.ledger.released.entries import CommitEstimateRun
from qpunet.control.ledger.released.state import ReleasedState
from qpunet.control.ledger.state import format_row_key


def store_estimate(state: ReleasedState, key: ConfigurationKey, estimate: EstimateStatus) -> None:
    """Replace a configuration's estimate. One that ends becomes a holder of its runs."""
    if key in state.active_estimates and not estimate.is_active and estimate.run_count:
        register_holder(state, estimate.runs_key, key)
    estimates.store_estimate(state, key, estimate)


def stop_estimate(
    state: ReleasedState, key: ConfigurationKey, final_state: str, reason: str | None
) -> Outcome:
    """End a configuration's estimate, if it is active."""
    if (estimate := state.active_estimates.get(key)) is None:
        return DUPLICATE
    store_estimate(state, key, replace(estimate, state=final_state, reason=reason))
    return APPLIED


def publish_estimate(state: ReleasedState, entry: PublishEstimate) -> Outcome:
    """Apply `entry`."""
    outcome = estimates.publish_estimate(state, entry)
    if outcome == APPLIED and entry.key not in state.active_estimates and entry.run_count:
        register_holder(state, entry.runs_key, entry.key)
    return outcome


def request_estimates(state: ReleasedState, entry: RequestEstimates) -> Outcome:
    """Apply `entry`."""
    statuses = estimates.list_requested_statuses(state, entry)
    requests = {status.key: _build_request(state, status, entry) for status in statuses}
    outcome = estimates.store_requests(state, entry.sweep_id, requests)
    for key in filter(requests.get, requests):
        replacement = state.replacements.get(format_row_key(key))
        if replacement and (hidden := state.active_estimates.get(replacement.key)):
            store_estimate(state, replacement.key, replace(hidden, precision=entry.precision))
    return outcome


def _build_request(
    state: ReleasedState, status: ConfigurationStatus, entry: RequestEstimates
) -> EstimateStatus | None:
    """Return the estimate that replaces the configuration's, or None if that one suffices."""
    estimate = state.get_estimate(status.key)
    new_estimate = EstimateStatus(
        entry.precision, is_conditional=not estimate or estimate.is_conditional
    )
    if estimate and msgspec.json.decode(estimate.document_json).get("has_other_plan"):
        new_estimate = replace(estimate, precision=entry.precision, state="running", reason=None)
    if estimate is None or not estimates.has_runs(state, estimate.runs_key, estimate.run_count):
        return new_estimate
    if estimate.state in ("cancelled", "failed"):
        if status.revision > entry.revision:
            return None
        # With a looser precision, the final prefix may be shorter than the published one.
        if estimate.state == "failed" or entry.precision > estimate.precision:
            return new_estimate
    elif estimate.state == "refused" or entry.precision >= estimate.precision:
        return None
    active_state = "running" if estimate.run_count else "queued"
    return replace(estimate, precision=entry.precision, state=active_state, reason=None)


def commit_run(state: ReleasedState, entry: CommitEstimateRun) -> Outcome:
    """Apply `entry`. A repeated run with a different result fails even a finished estimate."""
    try:
        return estimates.commit_run(state, entry)
    except MismatchError as error:
        del state.estimate_runs[entry.runs_key]
        for key in sorted(state.estimate_groups.get(entry.runs_key, set()) | {entry.key}):
            precision = state.estimates[format_row_key(key)].precision
            store_estimate(state, key, EstimateStatus(precision, "failed", str(error)))
        raise
