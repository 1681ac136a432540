"""The state machine: a deterministic function of state and entry, with no clock and no network."""

import hashlib
from typing import assert_never

import msgspec
from msgspec.structs import replace

from qpunet.ledger.counters import PackedCounters
from qpunet.ledger.entries import (
    AddUser,
    CancelSweep,
    CommitBatch,
    CommitPlan,
    EndConfiguration,
    Entry,
    Outcome,
    RegisterCertificate,
    RevokeUser,
    SetMembers,
    SubmitSweep,
)
from qpunet.ledger.model import (
    BatchFormat,
    Certificate,
    ConfigurationKey,
    ConfigurationState,
    ConfigurationStatus,
    Sweep,
    User,
)
from qpunet.ledger.records import Record
from qpunet.ledger.state import DIGEST_PAGE_SIZE, LedgerState, format_row_key
from qpunet.spec.batches import BatchResult

_APPLIED = Outcome("applied")
_DUPLICATE = Outcome("duplicate")


class _RejectionError(Exception):
    """Rejects the entry that is being applied. The message is the reason."""


def apply_record(state: LedgerState, record: Record) -> list[Outcome]:
    """Apply the record that follows `state.position`, and return the outcome of each entry."""
    if record.position.epoch != state.position.epoch:
        state.epoch_ends[str(state.position.epoch)] = state.position.index
    state.position = record.position
    return [_apply_entry(state, entry) for entry in record.entries]


def _apply_entry(state: LedgerState, entry: Entry) -> Outcome:
    try:
        match entry:
            case CommitBatch():
                return _commit_batch(state, entry)
            case CommitPlan():
                return _commit_plan(state, entry)
            case SubmitSweep():
                return _submit_sweep(state, entry)
            case CancelSweep():
                return _cancel_sweep(state, entry)
            case EndConfiguration():
                return _end_configuration(state, entry)
            case AddUser():
                return _add_user(state, entry)
            case RevokeUser():
                return _revoke_user(state, entry)
            case SetMembers():
                return _set_members(state, entry)
            case RegisterCertificate():
                return _register_certificate(state, entry)
            case _:
                assert_never(entry)
    except _RejectionError as error:
        return Outcome("rejected", str(error))


def _require_status(state: LedgerState, key: ConfigurationKey) -> ConfigurationStatus:
    status = state.get_status(key)
    if status is None:
        raise _RejectionError(f"configuration {format_row_key(key)} does not exist")
    return status


def _require_active(status: ConfigurationStatus) -> None:
    if not status.is_active:
        raise _RejectionError(f"configuration {format_row_key(status.key)} is {status.state}")


def _store_status(state: LedgerState, status: ConfigurationStatus) -> None:
    state.statuses[format_row_key(status.key)] = status
    state.changed_keys.add(status.key)
    if status.is_active:
        state.active_statuses[status.key] = status
    else:
        state.active_statuses.pop(status.key, None)
        state.batch_formats.pop(status.key, None)


def _update_status(state: LedgerState, status: ConfigurationStatus) -> None:
    """Replace a configuration's status, and keep its sweep's sums equal to the statuses."""
    previous = _require_status(state, status.key)
    sweep = state.sweeps[status.key.sweep_id]
    state_counts = sweep.state_counts
    if status.state != previous.state:
        state_counts = dict(state_counts)
        state_counts[status.state] = state_counts.get(status.state, 0) + 1
        state_counts[previous.state] -= 1
        if not state_counts[previous.state]:
            del state_counts[previous.state]
    state.sweeps[sweep.sweep_id] = replace(
        sweep,
        revision=state.position.index,
        state_counts=state_counts,
        committed_shots=sweep.committed_shots + status.committed_shots - previous.committed_shots,
    )
    _store_status(state, replace(status, revision=state.position.index))


def _add_blob_references(state: LedgerState, digest: str | None, change: int) -> None:
    if digest:
        state.blob_references[digest] = (state.blob_references.get(digest) or 0) + change or None


def _finish(
    state: LedgerState, key: ConfigurationKey, final_state: ConfigurationState, reason: str | None
) -> None:
    """End a configuration, and fold it: held batches and the decoder blob are released."""
    status = _require_status(state, key)
    if status.max_errors is not None:
        for batch_index in status.later_batches:
            del state.held_results[format_row_key(key, batch_index)]
        status = replace(status, later_batches=())
    if status.state == "running" and (plan := state.get_plan(key)):
        _add_blob_references(state, plan.decoder_digest, -1)
    if status.committed_shots:
        state.totals[format_row_key(key)] = state.get_totals(key)
    digest = state.get_outcome_digest(key)
    _update_status(state, replace(status, state=final_state, reason=reason, outcome_digest=digest))


def _submit_sweep(state: LedgerState, entry: SubmitSweep) -> Outcome:
    sweep_id = entry.sweep_id
    contents = msgspec.json.encode(replace(entry, submitted_at=0.0))
    fingerprint = hashlib.sha256(contents).hexdigest()
    if existing := state.get_sweep(sweep_id):
        if existing.fingerprint == fingerprint:
            return _DUPLICATE
        raise _RejectionError(
            f"idempotency key {entry.idempotency_key!r} belongs to sweep {sweep_id}, "
            "which has different contents"
        )
    if min((spec.shots for spec in entry.configurations), default=0) < 1:
        raise _RejectionError("a sweep needs at least 1 configuration, each with shots >= 1")
    revision = state.position.index
    state.sweeps[sweep_id] = Sweep(
        sweep_id=sweep_id,
        name=entry.name,
        owner=entry.owner,
        swept_keys=entry.swept_keys,
        submitted_at=entry.submitted_at,
        fingerprint=fingerprint,
        configuration_count=len(entry.configurations),
        requested_shots=sum(spec.shots for spec in entry.configurations),
        submission_index=revision,
        revision=revision,
        state_counts={"queued": len(entry.configurations)},
    )
    for index, spec in enumerate(entry.configurations):
        key = ConfigurationKey(sweep_id, index)
        state.specs[format_row_key(key)] = spec
        _store_status(state, ConfigurationStatus(key, spec.shots, spec.max_errors, revision))
    for digest in entry.blob_digests:
        _add_blob_references(state, digest, 1)
    return _APPLIED


def _cancel_sweep(state: LedgerState, entry: CancelSweep) -> Outcome:
    sweep = state.get_sweep(entry.sweep_id)
    if sweep is None:
        raise _RejectionError(f"sweep {entry.sweep_id} does not exist")
    if not sweep.is_active:
        return _DUPLICATE
    for status in state.list_statuses(entry.sweep_id):
        if status.is_active:
            _finish(state, status.key, "cancelled", entry.reason)
    return _APPLIED


def _end_configuration(state: LedgerState, entry: EndConfiguration) -> Outcome:
    status = _require_status(state, entry.key)
    if status.state == entry.state:
        return _DUPLICATE
    _require_active(status)
    _finish(state, entry.key, entry.state, entry.reason)
    return _APPLIED


def _commit_plan(state: LedgerState, entry: CommitPlan) -> Outcome:
    status = _require_status(state, entry.key)
    if status.batch_size:
        return _DUPLICATE
    _require_active(status)
    plan = entry.plan
    if plan.batch_size < 1 or plan.qpu_count < 1:
        raise _RejectionError(
            f"batch_size = {plan.batch_size} and qpu_count = {plan.qpu_count} must be at least 1"
        )
    state.plans[format_row_key(entry.key)] = plan
    _add_blob_references(state, plan.decoder_digest, 1)
    _update_status(state, replace(status, state="running", batch_size=plan.batch_size))
    return _APPLIED


def _require_complete_batch(
    entry: CommitBatch, status: ConfigurationStatus, batch_format: BatchFormat
) -> None:
    """Reject `entry` unless it holds every QPU's record and a tally of all of the batch's shots."""
    batch_index, result = entry.batch_index, entry.result
    if not 0 <= batch_index < status.batch_count:
        raise _RejectionError(f"batch_index = {batch_index} is not in [0, {status.batch_count})")
    shot_count = status.get_shot_count(batch_index)
    complete_record_count = sum(
        bool(record.digest) and record.shot_count == shot_count for record in result.qpu_records
    )
    for name, actual, expected in [
        ("program_digest", entry.program_digest, batch_format.program_digest),
        ("shot_count", result.shot_count, shot_count),
        ("tally.shot_count", result.tally.shot_count, shot_count),
        ("QPU record count", len(result.qpu_records), batch_format.qpu_count),
        ("complete QPU record count", complete_record_count, batch_format.qpu_count),
    ]:
        if actual != expected:
            raise _RejectionError(f"batch {batch_index} has {name} {actual}, expected {expected}")


def _commit_batch(state: LedgerState, entry: CommitBatch) -> Outcome:
    status = _require_status(state, entry.key)
    batch_format = state.get_batch_format(entry.key)
    if batch_format is None:
        raise _RejectionError(f"configuration {format_row_key(entry.key)} has no plan")
    _require_complete_batch(entry, status, batch_format)
    if status.has_batch(entry.batch_index):
        return _check_duplicate(state, status, entry)
    _require_active(status)
    status = replace(
        status, later_batches=tuple(sorted((*status.later_batches, entry.batch_index)))
    )
    if status.max_errors is None:
        _count_batch(state, entry.key, entry.batch_index, entry.result, entry.counters)
    else:
        state.held_results[format_row_key(entry.key, entry.batch_index)] = entry.unpack_result()
    status = _extend_prefix(state, status)
    shot_count = state.get_packed_totals(entry.key).shot_count
    _update_status(state, replace(status, committed_shots=shot_count))
    if status.prefix_length == status.batch_count or _has_reached_max_errors(state, status):
        _finish(state, entry.key, "completed", None)
    return _APPLIED


def _check_duplicate(
    state: LedgerState, status: ConfigurationStatus, entry: CommitBatch
) -> Outcome:
    """Drop a repeated batch. Different shots fail the configuration, even a completed one."""
    recorded_digest = (
        state.get_batch_digest(entry.key, entry.batch_index)
        or state.held_results[format_row_key(entry.key, entry.batch_index)].shot_digest
    )
    if recorded_digest == entry.result.shot_digest:
        return _DUPLICATE
    reason = (
        f"batch {entry.batch_index} is not reproducible: two runs gave the shot digests "
        f"{recorded_digest} and {entry.result.shot_digest}"
    )
    if status.state != "failed":
        _finish(state, entry.key, "failed", reason)
    raise _RejectionError(reason)


def _count_batch(
    state: LedgerState,
    key: ConfigurationKey,
    batch_index: int,
    result: BatchResult,
    counters: PackedCounters | None = None,
) -> None:
    state.totals[format_row_key(key)] = state.get_packed_totals(key).add(result, counters)
    page_key = format_row_key(key, batch_index // DIGEST_PAGE_SIZE)
    page = state.digest_pages.get(page_key) or {}
    state.digest_pages[page_key] = page | {batch_index: result.shot_digest}


def _has_reached_max_errors(state: LedgerState, status: ConfigurationStatus) -> bool:
    if status.max_errors is None or status.prefix_length == 0:
        return False
    return state.get_packed_totals(status.key).tally.errors >= status.max_errors


def _extend_prefix(state: LedgerState, status: ConfigurationStatus) -> ConfigurationStatus:
    """Move consecutive batches into the prefix, counting held ones until `max_errors`."""
    while status.later_batches[:1] == (status.prefix_length,):
        if _has_reached_max_errors(state, status):
            break
        if status.max_errors is not None:
            row_key = format_row_key(status.key, status.prefix_length)
            _count_batch(state, status.key, status.prefix_length, state.held_results[row_key])
            del state.held_results[row_key]
        status = replace(
            status, prefix_length=status.prefix_length + 1, later_batches=status.later_batches[1:]
        )
    return status


def _add_user(state: LedgerState, entry: AddUser) -> Outcome:
    # A revoked token keeps its row, so that a delayed retry of this entry cannot restore it.
    if existing := state.users.get(entry.token_hash):
        if existing.name == entry.name:
            return _DUPLICATE
        raise _RejectionError(f"the token for user {entry.name!r} belongs to another user")
    if any(user.name == entry.name for user in state.list_users()):
        raise _RejectionError(f"user {entry.name!r} already exists")
    state.users[entry.token_hash] = User(entry.name, entry.token_hash, entry.is_administrator)
    return _APPLIED


def _revoke_user(state: LedgerState, entry: RevokeUser) -> Outcome:
    users = [user for user in state.users.rows.values() if user.name == entry.name]
    if not users:
        raise _RejectionError(f"user {entry.name!r} does not exist")
    for user in users:
        if not user.is_revoked and entry.token_hash in (None, user.token_hash):
            state.users[user.token_hash] = replace(user, is_revoked=True)
            return _APPLIED
    return _DUPLICATE


def _set_members(state: LedgerState, entry: SetMembers) -> Outcome:
    for name in state.members.keys() | entry.members.keys():
        state.hosts[name] = entry.members.get(name)
    for serial, certificate in list(state.certificates.rows.items()):
        if certificate.host_name not in entry.members and not certificate.is_revoked:
            state.certificates[serial] = replace(certificate, is_revoked=True)
    return _APPLIED


def _register_certificate(state: LedgerState, entry: RegisterCertificate) -> Outcome:
    if state.certificates.get(entry.serial):
        return _DUPLICATE
    is_revoked = entry.host_name not in state.members
    state.certificates[entry.serial] = Certificate(entry.host_name, is_revoked)
    return _APPLIED
