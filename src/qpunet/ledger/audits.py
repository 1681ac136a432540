"""The open audits: workers' results that another machine has yet to reproduce.

A configuration has one audit for each worker whose batches it holds, of that worker's latest batch.
It does not complete, and offers no sums for reuse, before all have passed. An estimate's runs have
audits in the same way, and no figure covers a worker's run before its audit has passed.

An *audits key* is a configuration's row key, or a `runs_key`.
"""

from msgspec.structs import replace

from qpunet.ledger.model import Attestation, Audit, ConfigurationKey, SharedBatch
from qpunet.ledger.state import LedgerState, format_row_key
from qpunet.spec.estimates import RunResult

_MAX_SQUARED_DEVIATION = 25
"""Two error counts with a tolerance may differ by 5 standard deviations of independent samples."""


def _is_equivalent(first: Attestation, second: Attestation) -> bool:
    difference, total = first.errors - second.errors, first.errors + second.errors
    return first.digest == second.digest and difference**2 <= _MAX_SQUARED_DEVIATION * total


def open_audit(
    state: LedgerState, audits_key: str, index: int, attestation: Attestation, is_run: bool = False
) -> None:
    """Make the new result `index` the one that stands for all unaudited results of its worker."""
    assert attestation.worker_id is not None
    audits = state.get_audits(audits_key)
    audit = audits.get(attestation.worker_id) or Audit(index, attestation)
    if audit.challenge is None:
        audit = replace(audit, index=index, recorded=attestation)
    if is_run:
        audit = replace(audit, run_indices=(*audit.run_indices, index))
    state.audits[audits_key] = audits | {attestation.worker_id: audit}


def close_audit(state: LedgerState, audits_key: str, worker_id: str) -> None:
    """Delete the open audit of `worker_id`."""
    audits = state.get_audits(audits_key)
    state.audits[audits_key] = {key: audits[key] for key in audits if key != worker_id} or None


def find_audited_worker(state: LedgerState, audits_key: str, index: int) -> str | None:
    """Return the worker whose open audit is of the result `index`, if there is one."""
    audits = state.get_audits(audits_key)
    return next((worker_id for worker_id in audits if audits[worker_id].index == index), None)


def compare_repetition(
    state: LedgerState, audits_key: str, worker_id: str, repetition: Attestation
) -> str | None:
    """Apply a repetition of the audited result of `worker_id`, and return any refuted worker.

    A host's result decides. Between two workers that differ, a third machine decides.
    """
    audits = state.get_audits(audits_key)
    audit, auditor_id = audits[worker_id], repetition.worker_id
    challenger_id = audit.challenge.worker_id if audit.challenge else None
    if _is_equivalent(audit.recorded, repetition):
        if auditor_id == worker_id and (challenger_id or not repetition.is_audit):
            return None
        close_audit(state, audits_key, worker_id)
        return challenger_id
    if auditor_id in (None, worker_id):
        return worker_id
    if audit.challenge is None:
        state.audits[audits_key] = audits | {worker_id: replace(audit, challenge=repetition)}
    elif auditor_id != challenger_id:
        return worker_id if _is_equivalent(audit.challenge, repetition) else auditor_id
    return None


def find_unaudited_origin(state: LedgerState, batch: SharedBatch) -> Attestation | None:
    """Return the attestation of a shared batch whose worker has not passed its audit."""
    if batch.origin is None:
        return None
    source, attestation = batch.origin
    is_open = attestation.worker_id in state.get_audits(format_row_key(source))
    return attestation if is_open else None


def get_audited_runs(state: LedgerState, runs_key: str) -> dict[int, RunResult]:
    """Return the committed runs of `runs_key` that await no audit, by run index."""
    excluded = {i for audit in state.get_audits(runs_key).values() for i in audit.run_indices}
    return {i: run for i, run in state.get_estimate_runs(runs_key).items() if i not in excluded}


def mark_worker_results(state: LedgerState, results_key: str) -> None:
    """Record that a worker has committed under a reuse key, a row key or a `runs_key`."""
    if state.worker_results.get(results_key) is None:
        state.worker_results[results_key] = ()


def register_holder(state: LedgerState, results_key: str, key: ConfigurationKey) -> None:
    """List the ending configuration `key` under `results_key`, if it may hold a worker's batch."""
    if (keys := state.worker_results.get(results_key)) is not None:
        state.worker_results[results_key] = (*keys, key)
