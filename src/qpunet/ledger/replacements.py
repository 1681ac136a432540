"""Computes a configuration again when a worker's committed plan or batches may be wrong.

A batch cannot be subtracted from the sums, and `committed_shots` must never fall. So a hidden
configuration, the *replacement*, runs from the same input and a new plan. The original takes no
result meanwhile, and gets the replacement's plan, sums and digests once that completes.
"""

import itertools

from msgspec.structs import replace

from qpunet.ledger import estimates, reuse, sampling
from qpunet.ledger.entries import APPLIED, CommitBatch, Outcome
from qpunet.ledger.errors import MismatchError
from qpunet.ledger.model import ConfigurationKey, ConfigurationStatus, Replacement
from qpunet.ledger.state import DIGEST_PAGE_SIZE, LedgerState, format_row_key
from qpunet.ledger.statuses import add_blob_references, require_status, store_status, update_status

_RECOMPUTING = "a worker's results may be wrong; these counts stay until all shots have run again"


def commit_host_batch(state: LedgerState, entry: CommitBatch, is_shared: bool = True) -> Outcome:
    """Apply a host's batch, which refutes any recorded one with other shots."""
    try:
        return sampling.commit_batch(state, entry, is_shared=is_shared)
    except MismatchError as error:
        _refute_batch(state, entry, str(error))
        raise


def _refute_batch(state: LedgerState, entry: CommitBatch, reason: str) -> None:
    """Without a worker's result, two hosts disagree, and running the shots again proves nothing."""
    reuse_key = state.plans[format_row_key(entry.key)].reuse_key
    has_worker_results = state.worker_results.get(reuse_key or format_row_key(entry.key))
    keys, valid_digests = [entry.key], (None, entry.result.shot_digest)
    if has_worker_results:
        keys += reuse.list_sharing_keys(state, reuse_key)
        keys = [
            key
            for key in sorted({*keys, *map(state.get_original_key, keys)})
            if state.get_recorded_digest(key, entry.batch_index) not in valid_digests
        ]
    for key in keys:
        original = state.get_original_key(key)
        if key in state.active_statuses and (
            running := state.replacements.get(format_row_key(key))
        ):
            state.replacements[format_row_key(key)] = replace(running, refutation=reason)
        elif key.is_replacement and key not in state.active_statuses:
            continue  # Its results are either unused, or now those of the original.
        elif has_worker_results and require_status(state, original).state in (
            "running",
            "completed",
        ):
            _start_replacement(state, original, reason)
        elif require_status(state, key).state != "failed":
            sampling.finish_configuration(state, key, "failed", reason)


def discard_worker_results(state: LedgerState, key: ConfigurationKey) -> Outcome:
    """Apply a `DiscardPlan`."""
    status = require_status(state, key)
    if status.committed_shots or status.later_batches:
        reuse.withdraw_results(state, key, state.plans[format_row_key(key)])
    if not status.committed_shots:
        return sampling.discard_plan(state, key)
    if state.get_phase(key) is None:
        return APPLIED
    if status.state == "cancelled":
        reason = "a host cannot use the worker's plan of this cancelled configuration"
        return estimates.stop_estimate(state, key, "failed", reason)
    _start_replacement(state, state.get_original_key(key), None)
    return APPLIED


def _start_replacement(state: LedgerState, key: ConfigurationKey, refutation: str | None) -> None:
    """Each replacement has a new key, so that no delayed result of an earlier one counts."""
    row_key, status = format_row_key(key), require_status(state, key)
    if previous := state.replacements.get(row_key):
        if previous_plan := state.get_plan(previous.key):
            reuse.withdraw_results(state, previous.key, previous_plan)
        _cancel_replacement(state, previous)
        refutation = previous.refutation or refutation
    plan = state.plans[row_key]
    reuse.withdraw_results(state, key, plan)
    if status.is_active:
        add_blob_references(state, plan.decoder_digest, -1)
    if status.is_active or refutation:
        state.plans[row_key] = replace(plan, decoder_digest=None)
        update_status(
            state, replace(status, state="running", reason=_RECOMPUTING, outcome_digest=None)
        )
    estimates.restart_runs(state, key)
    step = state.sweeps[key.sweep_id].configuration_count
    for index in itertools.count(key.configuration_index - step, -step):
        if state.get_status(new_key := ConfigurationKey(key.sweep_id, index)) is None:
            break
    state.replacements[row_key] = Replacement(new_key, refutation)
    state.changed_keys.add(key)
    state.specs[format_row_key(new_key)] = state.get_spec(key)
    revision = state.position.index
    store_status(
        state, ConfigurationStatus(new_key, status.requested_shots, status.max_errors, revision)
    )


def _cancel_replacement(state: LedgerState, replacement: Replacement) -> None:
    if replacement.key in state.active_statuses:
        sampling.finish_configuration(state, replacement.key, "cancelled", None)


def settle_replacements(state: LedgerState) -> None:
    """End each original whose replacement has ended, and each replacement that is not needed."""
    for row_key, replacement in sorted(state.replacements.rows.items()):
        key, new_status = (
            state.get_original_key(replacement.key),
            require_status(state, replacement.key),
        )
        is_needed = key in state.active_statuses or key in state.active_estimates
        if is_needed and new_status.is_active:
            continue
        del state.replacements[row_key]
        _cancel_replacement(state, replacement)
        if new_status.state == "completed":
            _adopt_results(state, key, new_status)
        elif replacement.refutation or key in state.active_statuses:
            reason = new_status.reason or replacement.refutation
            sampling.finish_configuration(state, key, "failed", reason)
        else:
            estimates.stop_estimate(state, key, "failed", new_status.reason)


def _adopt_results(state: LedgerState, key: ConfigurationKey, source: ConfigurationStatus) -> None:
    row_key, source_row_key = format_row_key(key), format_row_key(source.key)
    status = sampling.drop_held_batches(state, require_status(state, key))
    plan = state.plans[row_key] = state.plans[source_row_key]
    state.totals[row_key] = state.totals[source_row_key]
    state.prefix_totals[row_key] = state.prefix_totals.get(source_row_key)
    for page_index in range(max(status.batch_count, source.batch_count) // DIGEST_PAGE_SIZE + 1):
        page = state.digest_pages.get(format_row_key(source.key, page_index))
        state.digest_pages[format_row_key(key, page_index)] = page
    update_status(state, replace(source, key=key))
    has_decoder = plan.decoder_digest in state.blob_references.rows
    estimates.retain_decoder(state, key, plan.decoder_digest if has_decoder else None)
