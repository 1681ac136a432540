"""The open audits: workers' results that another machine has yet to reproduce.

A configuration has one audit for each worker whose batches it holds, of that worker's latest batch.
It does not complete, and offers no sums for reuse, before all have passed. An estimate's runs have
audits in the same way, and no figure covers a worker's run before its audit has passed.

An *audits key* is a configuration's row key, or a `runs_key`.
"""

from itertools import zip_longest

from msgspec.structs import replace

from qpunet.control.ledger.model import ConfigurationKey, ConfigurationStatus, Plan
from qpunet.control.ledger.released.model import Attestation, Audit, PeerAudit, SharedBatch
from qpunet.control.ledger.released.state import ReleasedState
from qpunet.control.ledger.state import DIGEST_PAGE_SIZE, format_row_key

_MAX_SQUARED_DEVIATION = 25
"""Two counts with a tolerance may differ by 5 standard deviations of independent samples."""

PLAN_AUDIT = Audit(0, Attestation("the plan", ""))
"""Stands for a worker's plan if batch 0 is a host's or reused, since no batch may need an audit.

The lease of a configuration's oldest audit verifies the plan before it runs its batch.
"""


def _is_equivalent(first: Attestation, second: Attestation) -> bool:
    counts = [(first.errors, second.errors), (first.discards, second.discards)]
    counts += zip_longest(first.observable_errors, second.observable_errors, fillvalue=0)
    is_close = all((x - y) ** 2 <= _MAX_SQUARED_DEVIATION * (x + y) for x, y in counts)
    return first.digest == second.digest and is_close


def _store_audit(state: ReleasedState, audits_key: str, audit: Audit) -> None:
    assert audit.recorded.worker_id is not None
    state.audits[audits_key] = state.get_audits(audits_key) | {audit.recorded.worker_id: audit}


def _merge_batch_audits(status: ConfigurationStatus, previous: Audit | None, audit: Audit) -> Audit:
    if previous is None:
        return audit
    is_short = any(status.get_shot_count(x.index) < status.batch_size for x in (previous, audit))
    if is_short or previous.challenges or previous.max_prefix_length:
        return replace(previous, next_audit=_merge_batch_audits(status, previous.next_audit, audit))
    if audit.revision < previous.revision:
        return previous
    return replace(audit, next_audit=previous.next_audit)


def open_batch_audit(state: ReleasedState, status: ConfigurationStatus, audit: Audit) -> None:
    """Let the latest full batch of a worker stand for all of its unaudited ones.

    A challenged batch keeps its own audit. So does a short last one, which may have too few shots
    to show a fault. With `max_errors`, so does an unverified worker's first batch, and no later
    batch counts meanwhile: too few errors would show more shots than a correct run ever has.
    """
    row_key = format_row_key(status.key)
    previous = state.get_audits(row_key).get(audit.recorded.worker_id or "")
    merged = _merge_batch_audits(status, previous, audit)
    if previous and previous.max_prefix_length:
        merged = replace(merged, max_prefix_length=min(previous.max_prefix_length, audit.index + 1))
    elif previous is None and status.max_errors and audit.recorded.is_unverified:
        merged = replace(merged, max_prefix_length=audit.index + 1)
    _store_audit(state, row_key, merged)


def can_extend_prefix(state: ReleasedState, status: ConfigurationStatus) -> bool:
    """Return whether the open audits let the batch after the prefix of `status` count."""
    audits = state.get_audits(format_row_key(status.key)) if status.max_errors else {}
    lengths = filter(None, (audit.max_prefix_length for audit in audits.values()))
    return all(status.prefix_length < length for length in lengths)


def open_run_audit(
    state: ReleasedState, runs_key: str, index: int, attestation: Attestation
) -> None:
    """Make the new run `index` the one that stands for all unaudited runs of its worker."""
    previous = state.get_audits(runs_key).get(attestation.worker_id or "")
    run_indices = (*previous.run_indices, index) if previous else (index,)
    audit = Audit(index, attestation, run_indices=run_indices)
    if previous and previous.challenges:
        audit = replace(previous, run_indices=run_indices, next_audit=audit)
    _store_audit(state, runs_key, audit)


def close_audit(state: ReleasedState, audits_key: str, worker_id: str) -> None:
    """Delete the open audit of `worker_id`."""
    audits = state.get_audits(audits_key)
    state.audits[audits_key] = {key: audits[key] for key in audits if key != worker_id} or None


def find_audited_worker(state: ReleasedState, audits_key: str, index: int) -> str | None:
    """Return the worker whose open audit is of the result `index`, if there is one."""
    audits = state.get_audits(audits_key)
    return next((worker_id for worker_id in audits if audits[worker_id].index == index), None)


def get_planner_id(state: ReleasedState, key: ConfigurationKey) -> str | None:
    """Return the worker that compiled the plan of `key`, if a worker did."""
    return plan.planner_id if (plan := state.get_plan(key)) else None


def has_unaudited_plan(state: ReleasedState, key: ConfigurationKey) -> bool:
    """Return whether a worker compiled the plan of `key`, which has not completed since."""
    status, plan = state.get_status(key), state.get_plan(key)
    return bool(status and status.state != "completed" and plan and plan.is_from_worker)


def list_unaudited_workers(state: ReleasedState, status: ConfigurationStatus) -> list[str]:
    """Return the workers whose batches or plan have not passed an audit in a configuration."""
    worker_ids = set(state.get_audits(format_row_key(status.key)))
    if status.state != "completed" and (planner_id := get_planner_id(state, status.key)):
        worker_ids.add(planner_id)
    return sorted(worker_ids - {PLAN_AUDIT.recorded.worker_id})


def format_worker_pair(first_id: str, second_id: str) -> str:
    """Return the key in `peer_audits` of two workers, in either order."""
    return " ".join(sorted([first_id, second_id]))


def compare_repetition(
    state: ReleasedState, subject: PeerAudit, worker_id: str, repetition: Attestation
) -> list[str]:
    """Apply a repetition of the audited result of `worker_id`, and return the refuted workers.

    A host's result decides, or else the first result on which two workers agree.
    """
    audits_key = subject.runs_key or format_row_key(subject.key)
    audit, auditor_id = state.get_audits(audits_key)[worker_id], repetition.worker_id
    if worker_id in state.refuted_workers.rows:  # Its estimate was cancelled at that time.
        return [worker_id]
    if audit == PLAN_AUDIT:
        if repetition.is_audit:
            close_audit(state, audits_key, worker_id)
        return []
    results = {result.worker_id or "": result for result in (audit.recorded, *audit.challenges)}
    differing_ids = [name for name in results if not _is_equivalent(results[name], repetition)]
    if auditor_id == worker_id and worker_id in differing_ids:
        return [worker_id]
    if auditor_id in results and (audit.challenges or not repetition.is_audit):
        return []
    if auditor_id and len(differing_ids) == len(results):
        _store_audit(state, audits_key, replace(audit, challenges=(*audit.challenges, repetition)))
        return []
    has_worker_plan = not subject.runs_key and get_planner_id(state, subject.key)
    can_confirm = repetition.can_confirm and (repetition.is_audit or not has_worker_plan)
    if worker_id not in differing_ids and can_confirm:
        if audit.next_audit:
            _store_audit(state, audits_key, audit.next_audit)
        else:
            close_audit(state, audits_key, worker_id)
        if auditor_id:
            pair = format_worker_pair(worker_id, auditor_id)
            if (subjects := state.peer_audits.get(pair) or ())[-1:] != (subject,):
                state.peer_audits[pair] = (*subjects, subject)
    return differing_ids


def find_unaudited_origin(state: ReleasedState, batch: SharedBatch) -> Audit | None:
    """Return the audit that a shared batch needs, unless its worker has passed one since.

    Any open audit of its source may be the one that verifies a worker's plan.
    """
    if batch.origin is None:
        return None
    source, audit = batch.origin
    audits = state.get_audits(format_row_key(source))
    is_open = bool(audits) if audit.recorded.has_worker_plan else audit.recorded.worker_id in audits
    return audit if is_open else None


def mark_worker_results(state: ReleasedState, results_key: str) -> None:
    """Record that a worker has committed under a reuse key, a row key or a `runs_key`."""
    if state.worker_results.get(results_key) is None:
        state.worker_results[results_key] = ()


def _format_worker_keys(plan: Plan, index: int, digest: str) -> tuple[str, str]:
    """Return the row of a batch in `batch_workers`, and its key there. Copies have the same."""
    return f"{plan.stream_key}/{index // DIGEST_PAGE_SIZE}", f"{index}/{digest[:16]}"


def record_batch_worker(
    state: ReleasedState, plan: Plan, index: int, digest: str, worker_id: str
) -> None:
    """Record that `worker_id` has computed batch `index` with the shot digest `digest`."""
    page_key, batch_key = _format_worker_keys(plan, index, digest)
    page = state.batch_workers.get(page_key) or {}
    state.batch_workers[page_key] = page | {batch_key: worker_id}


def find_batch_worker(state: ReleasedState, key: ConfigurationKey, index: int) -> str | None:
    """Return the worker that has computed the recorded batch `index` of `key`, if one is known."""
    plan, digest = state.get_plan(key), state.get_recorded_digest(key, index)
    if plan is None or digest is None:
        return None
    page_key, batch_key = _format_worker_keys(plan, index, digest)
    return (state.batch_workers.get(page_key) or {}).get(batch_key)


def register_holder(state: ReleasedState, results_key: str, key: ConfigurationKey) -> None:
    """List `key`, which ends, under `results_key`, if it may hold a worker's result."""
    if (keys := state.worker_results.get(results_key)) is not None:
        state.worker_results[results_key] = (*keys, key)


def register_unaudited(state: ReleasedState, status: ConfigurationStatus) -> None:
    """List the ended configuration of `status` under each of its unaudited workers."""
    key = status.key
    for worker_id in list_unaudited_workers(state, status):
        state.unaudited_keys[worker_id] = (*(state.unaudited_keys.get(worker_id) or ()), key)
