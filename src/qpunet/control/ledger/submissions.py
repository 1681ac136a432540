"""Adds sweeps, changes their priorities, and finds what a cancellation covers."""

import msgspec
from msgspec.structs import replace

from qpunet.control.ledger import estimates
from qpunet.control.ledger.entries import (
    APPLIED,
    DELETED_SWEEP,
    DUPLICATE,
    CancelSweep,
    Outcome,
    SetPriority,
    SubmitSweep,
)
from qpunet.control.ledger.errors import RejectionError
from qpunet.control.ledger.model import (
    ConfigurationKey,
    ConfigurationStatus,
    EstimateStatus,
    StoredSweep,
)
from qpunet.control.ledger.state import LedgerState, format_row_key
from qpunet.control.ledger.statuses import add_blob_references, store_status


def check_queue_limit(state: LedgerState, entry: SubmitSweep) -> None:
    """Raise RejectionError if the new sweep of `entry` would overfill its owner's queue."""
    queued_count = len(entry.configurations) + state.sweeps.queued_counts[entry.owner]
    if entry.max_queued_count is not msgspec.UNSET and queued_count > entry.max_queued_count:
        raise RejectionError(
            f"{entry.owner} would have {queued_count:,} queued configurations, but the limit is "
            f"{entry.max_queued_count:,}"
        )


def submit_sweep(state: LedgerState, entry: SubmitSweep) -> Outcome:
    """Apply `entry`."""
    sweep_id = entry.sweep_id
    if state.deleted_sweeps.has_row(sweep_id):
        raise RejectionError(DELETED_SWEEP)
    if existing := state.get_sweep(sweep_id):
        if existing.fingerprint == entry.fingerprint:
            return DUPLICATE
        raise RejectionError(
            f"idempotency key {entry.idempotency_key!r} belongs to sweep {sweep_id}, "
            "which has different contents"
        )
    if min((spec.shots for spec in entry.configurations), default=0) < 1:
        raise RejectionError("a sweep needs at least 1 configuration, each with shots >= 1")
    check_queue_limit(state, entry)
    add_sweep(state, sweep_id, entry)
    return APPLIED


def add_sweep(
    state: LedgerState, sweep_id: str, entry: SubmitSweep, predecessor_id: str | None = None
) -> None:
    """Store the contents of `entry` as the new sweep `sweep_id`."""
    state.store_inputs(sweep_id, entry)
    revision = state.position.index
    state.sweeps[sweep_id] = StoredSweep(
        sweep_id=sweep_id,
        name=entry.name,
        owner=entry.owner,
        swept_keys=entry.swept_keys,
        submitted_at=entry.submitted_at,
        fingerprint=entry.fingerprint,
        configuration_count=len(entry.configurations),
        requested_shots=sum(spec.shots for spec in entry.configurations),
        submission_index=revision,
        revision=revision,
        state_counts={"queued": len(entry.configurations)},
        predecessor_id=predecessor_id,
        priority=entry.priority or 0,
        tags=entry.tags or (),
        source_id=entry.source_id,
    )
    precisions = entry.requested_precisions or {}
    with state.sweeps.combine_updates(sweep_id):
        for index, spec in enumerate(entry.configurations):
            key = ConfigurationKey(sweep_id, index)
            state.specs[format_row_key(key)] = spec
            store_status(state, ConfigurationStatus(key, spec.shots, spec.max_errors, revision))
            if precision := precisions.get(index) or spec.estimate_precision:
                estimate = EstimateStatus(precision, is_conditional=not spec.estimate_precision)
                estimates.store_estimate(state, key, estimate)
    for digest in entry.blob_digests:
        add_blob_references(state, digest, 1)


def set_priority(state: LedgerState, entry: SetPriority) -> Outcome:
    """Apply `entry`. Subscribers see it as a change of each sweep's first configuration."""
    if (sweep := state.get_sweep(entry.sweep_id)) is None:
        raise RejectionError(f"sweep {entry.sweep_id} does not exist")
    if sweep.priority != entry.priority:
        revision = state.position.index
        state.sweeps[sweep.sweep_id] = replace(sweep, priority=entry.priority, revision=revision)
        state.changed_keys.add(ConfigurationKey(sweep.sweep_id, 0))
    for successor_id in filter(state.get_sweep, sweep.successor_ids):
        set_priority(state, replace(entry, sweep_id=successor_id))
    return APPLIED


def list_cancelled_statuses(state: LedgerState, entry: CancelSweep) -> list[ConfigurationStatus]:
    """Return the configurations of the sweep of `entry`, or none if it has no effect there."""
    sweep = state.get_sweep(entry.sweep_id)
    if sweep is None:
        raise RejectionError(f"sweep {entry.sweep_id} does not exist")
    has_resumed = entry.revision is not None and entry.revision < sweep.resumption_index
    return state.list_statuses(entry.sweep_id) if sweep.is_active and not has_resumed else []
