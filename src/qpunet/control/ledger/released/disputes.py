"""Commits results that may contradict recorded ones, and withdraws those that are refuted."""

import msgspec
from msgspec.structs import replace

from qpunet.control.ledger.entries import APPLIED, Outcome
from qpunet.control.ledger.errors import MismatchError, RejectionError
from qpunet.control.ledger.model import ConfigurationKey, EstimateStatus
from qpunet.control.ledger.released import audits, estimates, sampling
from qpunet.control.ledger.released.entries import (
    CommitBatch,
    CommitEstimateRun,
    RecomputeConfiguration,
    RefuteBatch,
)
from qpunet.control.ledger.released.model import Attestation, PeerAudit
from qpunet.control.ledger.released.replacements import (
    REFUTED_BATCH_REASON,
    apply_recomputation,
    recompute_configuration,
)
from qpunet.control.ledger.released.state import ReleasedState
from qpunet.control.ledger.state import format_row_key
from qpunet.control.ledger.statuses import is_in_sweep, require_current_plan, require_status


def commit_batch(
    state: ReleasedState, entry: CommitBatch, is_trusted: bool, is_shared: bool
) -> None:
    """Apply `entry`. A mismatch fails a configuration only if no worker can be the cause."""
    key, attestation = entry.key, entry.attestation
    _require_unrefuted(state, attestation)
    require_current_plan(state, entry.key, entry.discard_count)
    if attestation and state.get_phase(key) == "sample":
        row_key = format_row_key(key)
        if worker_id := audits.find_audited_worker(state, row_key, entry.batch_index):
            sampling.require_planned_batch(state, entry)
            if worker_id == audits.PLAN_AUDIT.recorded.worker_id and attestation.has_worker_plan:
                _require_host_digest(state, entry, attestation.worker_id)
            refuted_ids = audits.compare_repetition(state, PeerAudit(key), worker_id, attestation)
            holders = _list_batch_holders(state, entry) if worker_id in refuted_ids else []
            for refuted_id in refuted_ids:
                _refute_worker(state, refuted_id, f"batch {entry.batch_index} of {row_key}")
            _recompute_refuted(state, holders)
            if worker_id not in refuted_ids and state.get_phase(key) == "sample":
                sampling.resume_after_audit(state, key)
            return
    has_worker_results = state.worker_results.get(_get_results_key(state, key)) is not None
    try:
        sampling.commit_batch(state, entry, is_trusted and not has_worker_results, is_shared)
    except MismatchError:
        if is_trusted and has_worker_results:
            refute_batch(state, RefuteBatch(key, entry.batch_index, entry.result.shot_digest))
        raise


def _require_host_digest(state: ReleasedState, entry: CommitBatch, auditor_id: str | None) -> None:
    """Other shots than a host's refute the auditor. If that is a host too, all shots run again."""
    key, index, digest = entry.key, entry.batch_index, entry.result.shot_digest
    if (recorded_digest := state.get_recorded_digest(key, index)) == digest:
        return
    if auditor_id:
        _refute_worker(state, auditor_id, f"batch {index} of {format_row_key(key)}")
    else:
        refute_batch(state, RefuteBatch(key, index, digest))
    raise MismatchError(f"batch {index} has the shot digest {digest}, expected {recorded_digest}")


def refute_batch(state: ReleasedState, entry: RefuteBatch) -> Outcome:
    """Apply `entry`. A batch of another length has other shots, so it is not refuted."""
    index = entry.batch_index
    shot_count = require_status(state, entry.key).get_shot_count(index)
    is_current = entry.recorded_digest in (None, state.get_recorded_digest(entry.key, index))
    worker_ids = {entry.refuted_worker_id}
    for key in _list_holders(state, entry.key):
        has_other_digest = state.get_recorded_digest(key, index) not in (None, entry.shot_digest)
        if has_other_digest and require_status(state, key).get_shot_count(index) == shot_count:
            if is_current:
                worker_ids.add(audits.find_batch_worker(state, key, index))
            recompute_configuration(state, key, REFUTED_BATCH_REASON, is_refuted=True)
    for worker_id in sorted(filter(None, worker_ids - state.refuted_workers.rows.keys())):
        _refute_worker(state, worker_id, f"batch {index} of {format_row_key(entry.key)}")
    return APPLIED


def replace_plan(state: ReleasedState, entry: RecomputeConfiguration) -> Outcome:
    """Apply `entry`. Its worker is refuted even if the configuration has ended meanwhile."""
    outcome, worker_id = apply_recomputation(state, entry), entry.refuted_worker_id
    if worker_id is None or worker_id in state.refuted_workers.rows:
        return outcome
    _refute_worker(state, worker_id, f"plan of {format_row_key(entry.key)}")
    return APPLIED


def commit_run(state: ReleasedState, entry: CommitEstimateRun) -> None:
    """Apply `entry`. A mismatch fails an estimate only if no worker can be the cause."""
    runs_key, index, attestation = entry.runs_key, entry.run_index, entry.attestation
    _require_unrefuted(state, attestation)
    require_current_plan(state, entry.key, entry.discard_count)
    recorded = state.get_estimate_runs(runs_key).get(index)
    sharing_keys = state.estimate_groups.get(runs_key, set())
    if attestation and (worker_id := audits.find_audited_worker(state, runs_key, index)):
        state.changed_keys.update(sharing_keys)
        subject = PeerAudit(entry.key, runs_key)
        for refuted_id in audits.compare_repetition(state, subject, worker_id, attestation):
            _refute_worker(state, refuted_id, f"run {index} of {format_row_key(entry.key)}")
    elif recorded in (None, entry.result):
        if estimates.commit_run(state, entry) == APPLIED and attestation and attestation.worker_id:
            audits.mark_worker_results(state, runs_key)
            if attestation.digest:
                audits.open_run_audit(state, runs_key, index, attestation)
    elif attestation and attestation.worker_id:
        raise MismatchError(f"a worker's run {index} gave {entry.result}, expected {recorded}")
    elif state.worker_results.get(runs_key) is None:
        estimates.commit_run(state, entry)
    else:
        _restart_runs(state, runs_key, entry.key)
        raise MismatchError(f"a host's run {index} gave {entry.result}, which refutes {recorded}")


def _restart_runs(state: ReleasedState, runs_key: str, known_key: ConfigurationKey) -> None:
    """Delete the runs `runs_key`, and restart every estimate that has used them, ended or not."""
    keys = {known_key, *state.estimate_groups.get(runs_key, ())}
    keys.update(state.worker_results.get(runs_key) or ())
    for table in (state.estimate_runs, state.audits, state.worker_results):
        del table[runs_key]
    for key in sorted(keys):
        estimate = state.get_estimate(key) if is_in_sweep(key) else state.active_estimates.get(key)
        if estimate and estimate.runs_key == runs_key:
            estimates.store_estimate(state, key, _withdraw_figures(estimate))


def _withdraw_figures(estimate: EstimateStatus) -> EstimateStatus:
    """Only `own_plan_estimate` stays. It is from other runs, which no machine can repeat."""
    new_state = "cancelled" if estimate.state == "cancelled" else "running"
    restarted = EstimateStatus(estimate.precision, new_state)
    if figures := msgspec.json.decode(estimate.document_json).get("own_plan_estimate"):
        document = msgspec.json.encode({"has_other_plan": True, "own_plan_estimate": figures})
        return replace(restarted, runs_key=estimate.runs_key, document_json=document.decode())
    return restarted


def _require_unrefuted(state: ReleasedState, attestation: Attestation | None) -> None:
    if attestation and attestation.worker_id in state.refuted_workers.rows:
        raise RejectionError(f"worker {attestation.worker_id} has been refuted")


def _get_results_key(state: ReleasedState, key: ConfigurationKey) -> str:
    batch_format = state.get_batch_format(key)
    return (batch_format and batch_format.reuse_key) or format_row_key(key)


def _list_holders(state: ReleasedState, *keys: ConfigurationKey) -> list[ConfigurationKey]:
    """Return the configurations that may have counted a batch of any of `keys`."""
    results_keys = {_get_results_key(state, key) for key in keys}
    candidates = {*keys, *state.active_statuses}
    for results_key in results_keys:
        candidates.update(map(state.get_original_key, state.worker_results.get(results_key) or ()))
    return sorted(key for key in candidates if _get_results_key(state, key) in results_keys)


def _list_batch_holders(state: ReleasedState, entry: CommitBatch) -> list[ConfigurationKey]:
    """Return the configurations that have the recorded batch which `entry` repeats."""
    digest = state.get_recorded_digest(entry.key, entry.batch_index)
    keys = _list_holders(state, entry.key)
    return [key for key in keys if state.get_recorded_digest(key, entry.batch_index) == digest]


def _recompute_refuted(state: ReleasedState, keys: list[ConfigurationKey]) -> None:
    for key in keys:
        recompute_configuration(state, key, REFUTED_BATCH_REASON, is_refuted=True)


def _void_peer_audits(state: ReleasedState, worker_id: str) -> None:
    """Withdraw the results on which `worker_id` agreed with a refuted worker, or with itself."""
    subjects: list[PeerAudit] = []
    for other_id in sorted(state.refuted_workers.rows):
        pair = audits.format_worker_pair(worker_id, other_id)
        if pair_subjects := state.peer_audits.get(pair):
            subjects += pair_subjects
            del state.peer_audits[pair]
    for subject in subjects:
        if runs_key := subject.runs_key:
            _restart_runs(state, runs_key, subject.key)
    if keys := [subject.key for subject in subjects if not subject.runs_key]:
        _recompute_refuted(state, _list_holders(state, *keys))


def _refute_worker(state: ReleasedState, worker_id: str, result_name: str) -> None:
    """Exclude `worker_id`, and compute again its results and plans that have passed no audit."""
    state.refuted_workers[worker_id] = f"another machine has refuted its {result_name}"

    def is_unaudited(key: ConfigurationKey) -> bool:
        return worker_id in audits.list_unaudited_workers(state, require_status(state, key))

    keys = {*state.active_statuses, *(state.unaudited_keys.get(worker_id) or ())}
    _recompute_refuted(state, sorted(filter(is_unaudited, keys)))
    _void_peer_audits(state, worker_id)
    for runs_key in sorted(state.estimate_groups):
        if audit := state.get_audits(runs_key).get(worker_id):
            runs = state.get_estimate_runs(runs_key)
            state.estimate_runs[runs_key] = {i: runs[i] for i in runs if i not in audit.run_indices}
            audits.close_audit(state, runs_key, worker_id)
            state.changed_keys.update(state.estimate_groups[runs_key])
