"""Applies the entries whose released effect differs from their current one."""

from qpunet.control.ledger import entries
from qpunet.control.ledger.entries import APPLIED, DUPLICATE, Outcome
from qpunet.control.ledger.errors import MismatchError, RejectionError
from qpunet.control.ledger.model import ConfigurationKey
from qpunet.control.ledger.released import disputes, estimates, replacements, sampling
from qpunet.control.ledger.released.entries import (
    CommitBatch,
    CommitEstimateRun,
    CommitPlan,
    CommitResults,
    RecomputeConfiguration,
    RefuteBatch,
)
from qpunet.control.ledger.released.state import ReleasedState
from qpunet.control.ledger.sampling import discard_plan
from qpunet.control.ledger.state import format_row_key
from qpunet.control.ledger.statuses import require_active, require_status
from qpunet.control.ledger.submissions import list_cancelled_statuses
from qpunet.control.ledger.upgrades import describe_other_engine

_FIRST_RECOMPUTING_VERSION = 4
"""The entries of earlier engine versions failed unfinished work."""


def apply_entry(state: ReleasedState, entry: object) -> Outcome | None:
    """Apply `entry`, or return None if the current transitions give it its released effect."""
    match entry:
        case CommitResults():
            return _commit_results(state, entry)
        case CommitBatch():
            return sampling.commit_batch(state, entry)
        case CommitEstimateRun():
            return estimates.commit_run(state, entry)
        case CommitPlan():
            return sampling.commit_plan(state, entry)
        case RecomputeConfiguration():
            return disputes.replace_plan(state, entry)
        case RefuteBatch():
            return disputes.refute_batch(state, entry)
        case entries.ReuseConfiguration():
            return sampling.reuse_configuration(state, entry)
        case entries.ReuseBatches():
            return sampling.reuse_batches(state, entry)
        case entries.RequestEstimates():
            return estimates.request_estimates(state, entry)
        case entries.PublishEstimate():
            return estimates.publish_estimate(state, entry)
        case entries.EndEstimate():
            return estimates.stop_estimate(state, entry.key, entry.state, entry.reason)
        case entries.CancelSweep():
            return _cancel_sweep(state, entry)
        case entries.EndConfiguration():
            return _end_configuration(state, entry)
        case entries.SetEngineVersion():
            return _set_engine_version(state, entry.version)
    return None


def _commit_results(state: ReleasedState, entry: CommitResults) -> Outcome:
    for results, is_trusted in ((entry.host_results, True), (entry.worker_results, False)):
        for result in results:
            try:
                if isinstance(result, CommitBatch):
                    disputes.commit_batch(state, result, is_trusted, entry.is_shared)
                else:
                    disputes.commit_run(state, result)
            except MismatchError:
                pass
            except RejectionError:
                continue
            replacements.settle_replacements(state)
    return APPLIED


def _cancel_sweep(state: ReleasedState, entry: entries.CancelSweep) -> Outcome:
    statuses = list_cancelled_statuses(state, entry)
    for status in statuses:
        if status.is_active:
            sampling.finish_configuration(state, status.key, "cancelled", entry.reason)
        else:
            estimates.stop_estimate(state, status.key, "cancelled", entry.reason)
    return APPLIED if statuses else DUPLICATE


def _end_configuration(state: ReleasedState, entry: entries.EndConfiguration) -> Outcome:
    status = require_status(state, entry.key)
    if status.state == entry.state:
        return DUPLICATE
    require_active(status)
    sampling.finish_configuration(state, entry.key, entry.state, entry.reason)
    return APPLIED


def _set_engine_version(state: ReleasedState, version: int) -> Outcome:
    if state.versions.get("engine") == version:
        return DUPLICATE
    state.versions["engine"] = version
    for key in sorted(state.active_statuses.keys() | state.active_estimates.keys()):
        status = state.active_statuses.get(key)
        plan = None if status and status.state == "queued" else state.get_plan(key)
        if plan is None or plan.engine_version == version:
            continue
        if status and not status.committed_shots:
            del state.audits[format_row_key(key)]
            discard_plan(state, key, "queued")
        elif version >= _FIRST_RECOMPUTING_VERSION:
            _recompute_work(state, key, plan.engine_version)
        else:
            reason = describe_other_engine(key.sweep_id, plan.engine_version, version)
            if status is None:
                estimates.stop_estimate(state, key, "failed", reason)
            else:
                sampling.finish_configuration(state, key, "failed", reason)
    return APPLIED


def _recompute_work(state: ReleasedState, key: ConfigurationKey, plan_version: int) -> None:
    if (phase := state.get_phase(key)) == "sample":
        reason = f"engine version {plan_version} has been replaced"
        replacements.recompute_configuration(state, key, reason)
    elif phase == "estimate":
        original_key = state.get_original_key(key)
        sampled_version = state.plans[format_row_key(original_key)].engine_version
        reason = (
            f"engine version {state.versions['engine']} computes this estimate, but the sampled "
            f"counts are those of version {sampled_version}"
        )
        replacements.recompute_estimate(state, original_key, reason)
