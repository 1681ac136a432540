"""Computes a configuration again when its committed batches cannot be continued or are wrong.

A batch cannot be subtracted from the sums, and `committed_shots` must never fall. So a hidden
configuration, the *replacement*, runs from the same input and a new plan. The original takes no
result meanwhile, and gets the replacement's plan, sums and digests at once when that completes.
"""

import itertools

import msgspec
from msgspec.structs import replace

from qpunet.control.ledger import reuse
from qpunet.control.ledger.entries import APPLIED, DUPLICATE, Outcome
from qpunet.control.ledger.estimates import retain_decoder
from qpunet.control.ledger.model import (
    SKIPPED,
    ConfigurationKey,
    ConfigurationStatus,
    EstimateStatus,
)
from qpunet.control.ledger.released import estimates, sampling
from qpunet.control.ledger.released.entries import RecomputeConfiguration
from qpunet.control.ledger.released.model import Plan, Replacement
from qpunet.control.ledger.released.state import ReleasedState
from qpunet.control.ledger.sampling import discard_plan, drop_held_batches
from qpunet.control.ledger.state import DIGEST_PAGE_SIZE, format_row_key
from qpunet.control.ledger.statuses import (
    add_blob_references,
    is_in_sweep,
    require_status,
    store_status,
    update_status,
)
from qpunet.spec.batches import Tally
from qpunet.spec.estimates import CONFLICT, find_count_conflict

REFUTED_BATCH_REASON = "another machine has refuted a worker's batch"
_REJECTED_PLAN_REASON = "a host cannot use a worker's plan"


def has_refuted_reason(status: ConfigurationStatus) -> bool:
    """Return whether the counts are refuted. Format 8 recorded that only as text."""
    return any(
        text in (status.reason or "") for text in (REFUTED_BATCH_REASON, _REJECTED_PLAN_REASON)
    )


def _has_cut(state: ReleasedState, key: ConfigurationKey, plan: Plan) -> bool:
    """Return whether `key` has the planner and the cut of `plan`, with any seed or decoder."""
    if (other := state.get_plan(key)) is None:
        return False
    return other.planner_id == plan.planner_id and other.serialized_plan == plan.serialized_plan


def apply_recomputation(state: ReleasedState, entry: RecomputeConfiguration) -> Outcome:
    """Apply `entry`."""
    key, phase = entry.key, state.get_phase(entry.key)
    if phase is None or (plan := state.get_plan(key)) is None:
        return DUPLICATE
    has_wrong_counts = entry.needs_host_plan and require_status(state, key).committed_shots
    if phase == "sample" or has_wrong_counts:
        is_wrong = entry.needs_host_plan
        ended_keys = state.unaudited_keys.get(plan.planner_id or "") if is_wrong else None
        holders = (x for x in ended_keys or () if _has_cut(state, x, plan))
        for holder in sorted({key, *holders}):
            recompute_configuration(
                state, holder, entry.reason, is_refuted=is_wrong, needs_host_plan=is_wrong
            )
    else:
        if plan.input_digest:  # Another configuration may offer the same plan.
            del state.plan_sources[plan.input_digest]
        reason = f"{entry.reason}, so this estimate has another plan than the sampled counts"
        recompute_estimate(state, state.get_original_key(key), reason)
    return APPLIED


def recompute_configuration(
    state: ReleasedState,
    key: ConfigurationKey,
    reason: str,
    *,
    is_refuted: bool = False,
    needs_host_plan: bool = False,
) -> None:
    """Withdraw the plan and the batches of `key` from reuse, and plan and sample it again."""
    status, original_key = require_status(state, key), state.get_original_key(key)
    if (plan := state.get_plan(key)) is None or (not is_in_sweep(key) and not status.is_active):
        return
    previous = state.replacements.get(format_row_key(original_key))
    if previous and previous.key != key and not previous.keeps_counts:
        if is_refuted and not previous.is_refuted:
            _freeze_original(state, status, reason)
            refuted = replace(previous, reason=reason, is_refuted=True)
            state.replacements[format_row_key(key)] = refuted
        return
    reuse.withdraw_plan(state, key, plan)
    reuse.mark_disputed(state, plan.reuse_key)
    # Counts that may outlast their replacement keep their audits, so that a refutation finds them.
    if is_refuted or not is_in_sweep(key) or not status.committed_shots:
        del state.audits[format_row_key(key)]
    if status.state in ("failed", "refused"):
        if is_refuted and status.committed_shots and not has_refuted_reason(status):
            update_status(state, replace(status, reason=f"{status.reason}; {reason}"))
        return
    if not status.committed_shots:
        discard_plan(state, key)
    elif previous and previous.key == key:
        needs_host_plan |= previous.needs_host_plan
        _start_replacement(state, replace(previous, needs_host_plan=needs_host_plan))
    else:
        _freeze_original(state, status, reason)
        _start_replacement(state, Replacement(key, reason, is_refuted, needs_host_plan))


def recompute_estimate(state: ReleasedState, key: ConfigurationKey, reason: str) -> None:
    """Run the active estimate of the ended configuration `key` on a new plan. Its counts stay."""
    estimates.store_estimate(state, key, replace(state.active_estimates[key], reason=reason))
    _start_replacement(state, Replacement(key, reason, keeps_counts=True))


def _freeze_original(state: ReleasedState, status: ConfigurationStatus, reason: str) -> None:
    """A completed configuration runs again, since its counts must not pass for final ones."""
    key, plan = status.key, state.plans[format_row_key(status.key)]
    if status.is_active:
        add_blob_references(state, plan.decoder_digest, -1)
    state.plans[format_row_key(key)] = replace(plan, decoder_digest=None)
    if status.state != "cancelled":
        reason += "; all shots are running again, and will replace these counts"
        status = replace(status, state="running", reason=reason, outcome_digest=None)
    update_status(state, status)
    estimate = state.get_estimate(key)
    if estimate and estimate.state not in ("queued", "cancelled", "failed", "refused"):
        new_state = "queued" if estimate.state == SKIPPED else "running"
        estimates.store_estimate(state, key, replace(estimate, state=new_state, reason=None))


def _count_replacement_shots(status: ConfigurationStatus) -> int:
    """A cancelled configuration repeats only as many whole batches as it has committed."""
    if status.state != "cancelled":
        return status.requested_shots
    batch_count = max(-(-status.committed_shots // status.batch_size), 1)
    return min(batch_count * status.batch_size, status.requested_shots)


def _start_replacement(state: ReleasedState, replacement: Replacement) -> None:
    """Each start takes a new hidden key, so that no delayed result of an earlier one counts."""
    key = state.get_original_key(replacement.key)
    status, step = require_status(state, key), state.sweeps[key.sweep_id].configuration_count
    if previous := state.replacements.get(format_row_key(key)):
        cancel_replacement(state, previous)
    for index in itertools.count(key.configuration_index - step, -step):
        if state.get_status(new_key := ConfigurationKey(key.sweep_id, index)) is None:
            break
    state.replacements[format_row_key(key)] = replace(replacement, key=new_key)
    state.changed_keys.add(key)
    state.specs[format_row_key(new_key)] = state.specs[format_row_key(key)]
    shot_count = _count_replacement_shots(status)
    max_errors = None if status.state == "cancelled" else status.max_errors
    revision = state.position.index
    store_status(state, ConfigurationStatus(new_key, shot_count, max_errors, revision))
    if replacement.keeps_counts:
        precision = state.active_estimates[key].precision
        estimates.store_estimate(state, new_key, EstimateStatus(precision))


def cancel_replacement(state: ReleasedState, replacement: Replacement) -> None:
    """End the hidden configuration of `replacement`, and its estimate."""
    if replacement.key in state.active_statuses:
        sampling.finish_configuration(state, replacement.key, "cancelled", None)
    estimates.stop_estimate(state, replacement.key, "cancelled", None)


def settle_replacements(state: ReleasedState) -> None:
    """After an entry, end the originals of ended replacements, and the replacements not needed."""
    replacements = {
        state.get_original_key(row.key): row for row in state.replacements.rows.values()
    }
    for key, replacement in sorted(replacements.items(), reverse=True):
        (_settle_estimate if replacement.keeps_counts else _settle_counts)(state, key, replacement)


def _mark_recomputed_estimate(estimate: EstimateStatus, tally: Tally) -> EstimateStatus:
    """Set `has_other_plan`, and check the figures against the `tally` that they are shown with."""
    document = msgspec.json.decode(estimate.document_json) | {"has_other_plan": True}
    rate, interval = map(document.get, ("logical_error_rate", "confidence_interval"))
    kept_shots = tally.shot_count - tally.discards
    if interval and (conflict := find_count_conflict(rate, interval, tally.errors, kept_shots)):
        document |= {"logical_error_rate": None, "confidence_interval": None}
        estimate = replace(estimate, state=CONFLICT, reason=conflict)
    return replace(estimate, document_json=msgspec.json.encode(document).decode())


def _retain_figures(estimate: EstimateStatus, original: EstimateStatus) -> EstimateStatus:
    """Add the figures of `original`, which no other plan can compute, to the new `estimate`."""
    figures = msgspec.json.decode(original.document_json)
    has_rate = figures.get("logical_error_rate") is not None or figures.get("confidence_interval")
    if not (has_rate or figures.get("own_plan_estimate")):
        return estimate
    document = msgspec.json.decode(estimate.document_json)
    if has_rate and not document.get("confidence_interval"):
        reason = f"the figures are from earlier runs; new runs: {estimate.reason or estimate.state}"
        return replace(original, state="failed", reason=reason)
    document["own_plan_estimate"] = figures.get("own_plan_estimate")
    if not figures.get("has_other_plan"):
        document["own_plan_estimate"] = figures | {
            "state": "cancelled",
            "reason": "its plan could not be continued",
            "precision": original.precision,
            "run_count": original.run_count,
        }
    return replace(estimate, document_json=msgspec.json.encode(document).decode())


def _settle_estimate(state: ReleasedState, key: ConfigurationKey, replacement: Replacement) -> None:
    if key in state.active_estimates and replacement.key in state.active_estimates:
        return
    del state.replacements[format_row_key(key)]
    cancel_replacement(state, replacement)
    if key in state.active_estimates:
        estimate = state.estimates[format_row_key(replacement.key)]
        if estimate.state in ("refused", "failed", "cancelled"):
            reason = f"{estimate.reason or estimate.state}; any figures are from earlier runs"
            estimates.stop_estimate(state, key, estimate.state, reason)
            return
        estimate = _mark_recomputed_estimate(estimate, state.get_totals(key).tally)
        estimate = _retain_figures(estimate, state.active_estimates[key])
        reason = "; ".join(filter(None, [estimate.reason, replacement.reason]))
        estimates.store_estimate(state, key, replace(estimate, reason=reason))


def _settle_counts(state: ReleasedState, key: ConfigurationKey, replacement: Replacement) -> None:
    status, new_status = require_status(state, key), require_status(state, replacement.key)
    if new_status.is_active and status.is_active:
        return
    is_needed = replacement.is_refuted or key in state.active_estimates
    if new_status.is_active and status.state == "cancelled" and is_needed:
        if new_status.max_errors or new_status.requested_shots > _count_replacement_shots(status):
            _start_replacement(state, replacement)
        return
    del state.replacements[format_row_key(key)]
    cancel_replacement(state, replacement)
    if new_status.state == "completed":
        _adopt_results(state, status, new_status)
    elif not new_status.is_active:
        reason = f"{replacement.reason}, and the shots cannot run again: {new_status.reason}"
        is_refused = new_status.state == "refused" and replacement.needs_host_plan
        sampling.finish_configuration(state, key, "refused" if is_refused else "failed", reason)


def _adopt_results(
    state: ReleasedState, status: ConfigurationStatus, source: ConfigurationStatus
) -> None:
    key = status.key
    row_key, source_row_key = format_row_key(key), format_row_key(source.key)
    drop_held_batches(state, status)
    del state.audits[row_key]
    plan = state.plans[row_key] = state.plans[source_row_key]
    state.totals[row_key] = state.totals[source_row_key]
    state.prefix_totals[row_key] = state.prefix_totals.get(source_row_key)
    batch_count = max(status.prefix_length, source.prefix_length, *status.later_batches)
    for page_index in range(batch_count // DIGEST_PAGE_SIZE + 1):
        page = state.digest_pages.get(format_row_key(source.key, page_index))
        state.digest_pages[format_row_key(key, page_index)] = page
    state.digest_pages.release_hash(row_key)
    new_status = replace(source, key=key, discard_count=status.discard_count + 1)
    if status.state == "cancelled":
        new_status = replace(new_status, state="cancelled", reason=status.reason)
        new_status = replace(new_status, requested_shots=status.requested_shots)
    update_status(state, new_status)
    estimate, reuse_key = state.get_estimate(key), reuse.get_original_reuse_key(plan)
    if estimate and estimate.runs_key and not estimate.runs_key.startswith(f"{reuse_key}/"):
        if estimate.runs_key.startswith(f"{row_key}/"):
            del state.estimate_runs[estimate.runs_key], state.audits[estimate.runs_key]
        new_estimate = EstimateStatus(estimate.precision, estimate.state, estimate.reason)
        estimates.store_estimate(state, key, new_estimate)
    has_decoder = plan.decoder_digest in state.blob_references.rows
    retain_decoder(state, key, plan.decoder_digest if has_decoder else None)
