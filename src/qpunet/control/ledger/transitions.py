"""The state machine: a deterministic function of state and entry, with no clock and no network."""

from collections.abc import Sequence
from contextlib import nullcontext
from typing import assert_never, cast

import msgspec
from msgspec.structs import replace

from qpunet.control.ledger import (
    deletion,
    disputes,
    entry_parts,
    estimates,
    holders,
    sampling,
    submissions,
    unaudited,
    upgrades,
)
from qpunet.control.ledger.entries import (
    APPLIED,
    DELETED_SWEEP,
    DUPLICATE,
    UNKNOWN_CALLER,
    UNKNOWN_USER,
    AddUser,
    AddWorkerCredential,
    CallerEntry,
    CancelSweep,
    CommitBatches,
    CommitEstimateRun,
    CommitPlan,
    CommitResults,
    DeleteSweep,
    DiscardPlan,
    DisputeBatch,
    EndConfiguration,
    EndEstimate,
    EndRepetition,
    Entry,
    EntryPart,
    LabelEpoch,
    Outcome,
    PublishEstimate,
    PurgeSweeps,
    RegisterCertificate,
    RenewWorkerCredential,
    RequestEntry,
    RequestEstimates,
    ReuseBatches,
    ReuseConfiguration,
    RevokeUser,
    RevokeWorkerCredential,
    SetEngineVersion,
    SetMembers,
    SetPriority,
    SetTokensDisabled,
    SubmitSweep,
    SupersedePlan,
    SuspectWorker,
)
from qpunet.control.ledger.errors import MismatchError, RejectionError
from qpunet.control.ledger.model import (
    Certificate,
    User,
)
from qpunet.control.ledger.records import Record
from qpunet.control.ledger.released import transitions as released_transitions
from qpunet.control.ledger.released.conversion import convert_state
from qpunet.control.ledger.released.entries import ReleasedEntry
from qpunet.control.ledger.released.replacements import settle_replacements
from qpunet.control.ledger.released.state import ReleasedState
from qpunet.control.ledger.sampling import finish_configuration
from qpunet.control.ledger.state import LedgerState, format_row_key
from qpunet.control.ledger.statuses import require_active, require_status

_AnyEntry = Entry | ReleasedEntry
_CONVERTED_FORMAT_VERSION = 9
"""That of the rows after `convert_state`. Later formats only add tables and optional fields."""


def apply_record(state: LedgerState, record: Record) -> list[Outcome]:
    """Apply the record that follows `state.position`, and return the outcome of each entry."""
    if record.position.epoch != state.position.epoch:
        state.epoch_ends[str(state.position.epoch)] = state.position.index
    state.position = record.position
    if record.is_released:
        return _apply_released_entries(ReleasedState(state), record.entries)
    if state.versions.get("ledger") is None:
        convert_state(ReleasedState(state))
        state.versions["ledger"] = _CONVERTED_FORMAT_VERSION
    return [_apply_once(state, entry) for entry in record.entries]


def _apply_released_entries(state: ReleasedState, entries: Sequence[_AnyEntry]) -> list[Outcome]:
    outcomes = []
    for entry in entries:
        outcomes.append(_apply_once(state, entry))
        settle_replacements(state)
    return outcomes


def _apply_once(state: LedgerState, entry: _AnyEntry) -> Outcome:
    """A copy of an applied request keeps its outcome, even if it revoked its caller."""
    request_key = None
    if isinstance(entry, RequestEntry):
        if (sweep_id := _get_sweep_id(entry)) and state.deleted_sweeps.has_row(sweep_id):
            return Outcome("rejected", DELETED_SWEEP)
        request_key = entry.request_id and state.format_request_key(entry.request_id, sweep_id)
    if request_key and (recorded := state.request_outcomes.get(request_key)):
        return recorded if recorded.status == "rejected" else DUPLICATE
    if isinstance(entry, CallerEntry) and _is_unauthorized(state, entry):
        return Outcome("rejected", UNKNOWN_CALLER)
    outcome = _apply_entry(state, entry)
    if request_key:
        state.request_outcomes[request_key] = outcome
    return outcome


def _get_sweep_id(entry: RequestEntry) -> str | None:
    return getattr(getattr(entry, "key", entry), "sweep_id", None)


def _is_unauthorized(state: LedgerState, entry: CallerEntry) -> bool:
    if entry.caller_token_hash is msgspec.UNSET:
        return False
    caller = state.users.get(entry.caller_token_hash)
    return caller is None or caller.is_revoked or caller.is_disabled


def _apply_entry(state: LedgerState, entry: _AnyEntry) -> Outcome:
    try:
        if isinstance(state, ReleasedState) and (
            outcome := released_transitions.apply_entry(state, entry)
        ):
            return outcome
        return _dispatch_entry(state, cast(Entry, entry))
    except RejectionError as error:
        return Outcome("rejected", str(error))


def _dispatch_entry(state: LedgerState, entry: Entry) -> Outcome:
    match entry:
        case CommitResults():
            return _commit_results(state, entry)
        case CommitBatches() | CommitEstimateRun():
            return disputes.commit_result(state, entry)
        case CommitPlan():
            return sampling.commit_plan(state, entry)
        case DiscardPlan():
            return sampling.discard_plan(state, entry.key)
        case SupersedePlan():
            return upgrades.supersede_plan(state, entry)
        case DisputeBatch():
            return disputes.dispute_replayed_batch(state, entry)
        case SuspectWorker():
            return unaudited.suspect_worker(state, entry.worker_id)
        case EndRepetition():
            return disputes.end_repetition(state, entry)
        case ReuseConfiguration():
            return sampling.reuse_configuration(state, entry)
        case ReuseBatches():
            return sampling.reuse_batches(state, entry)
        case RequestEstimates():
            return estimates.request_estimates(state, entry)
        case PublishEstimate():
            return _publish_estimate(state, entry)
        case EndEstimate():
            return estimates.stop_estimate(state, entry.key, entry.state, entry.reason)
        case SubmitSweep():
            return submissions.submit_sweep(state, entry)
        case CancelSweep():
            return _cancel_sweep(state, entry)
        case SetPriority():
            return submissions.set_priority(state, entry)
        case DeleteSweep():
            return deletion.delete_sweep(state, entry)
        case PurgeSweeps():
            return deletion.purge_sweeps(state, entry.max_shared_count)
        case EndConfiguration():
            return _end_configuration(state, entry)
        case AddUser():
            return _add_user(state, entry)
        case RevokeUser():
            return _revoke_user(state, entry)
        case AddWorkerCredential():
            return _add_worker_credential(state, entry)
        case RevokeWorkerCredential():
            return _revoke_worker_credential(state, entry)
        case RenewWorkerCredential():
            return _renew_worker_credential(state, entry)
        case SetTokensDisabled():
            return _set_tokens_disabled(state, entry)
        case SetMembers():
            return _set_members(state, entry)
        case RegisterCertificate():
            return _register_certificate(state, entry)
        case LabelEpoch():
            return _label_epoch(state, entry)
        case SetEngineVersion():
            return upgrades.set_engine_version(state, entry)
        case EntryPart():
            whole_entry = entry_parts.add_part(state, entry)
            return _apply_once(state, whole_entry) if whole_entry else APPLIED
        case _:
            assert_never(entry)


def _label_epoch(state: LedgerState, entry: LabelEpoch) -> Outcome:
    epoch, labels = state.position.epoch, state.epoch_labels
    if labels.get(str(epoch)) is not None:
        return DUPLICATE
    labels[str(epoch)] = entry.compute_label(epoch, labels.rows.values())
    return APPLIED


def _commit_results(state: LedgerState, entry: CommitResults) -> Outcome:
    """The outcome has the reason of the last result that was not reproducible, if any."""
    reason = None
    for result in entry.results:
        try:
            disputes.commit_result(state, result)
        except MismatchError as error:
            reason = f"configuration {format_row_key(result.key)}: {error}"
        except RejectionError:  # The configuration has ended, or has some of the batches.
            continue
    return Outcome("applied", reason)


def _publish_estimate(state: LedgerState, entry: PublishEstimate) -> Outcome:
    previous = state.active_estimates.get(entry.key)
    outcome = estimates.publish_estimate(state, entry)
    if outcome == APPLIED and previous and not previous.runs_key:
        holders.register_holder(state, entry.runs_key, entry.key)
    return outcome


def _cancel_sweep(state: LedgerState, entry: CancelSweep) -> Outcome:
    """The successors run the sweep's own work, so they are cancelled too."""
    statuses = submissions.list_cancelled_statuses(state, entry)
    with state.sweeps.combine_updates(entry.sweep_id) if statuses else nullcontext():
        for status in statuses:
            if status.is_active:
                finish_configuration(state, status.key, "cancelled", entry.reason)
            else:
                estimates.stop_estimate(state, status.key, "cancelled", entry.reason)
    successor_ids = filter(state.get_sweep, state.sweeps[entry.sweep_id].successor_ids)
    outcomes = [_cancel_sweep(state, replace(entry, sweep_id=other)) for other in successor_ids]
    return APPLIED if statuses or APPLIED in outcomes else DUPLICATE


def _end_configuration(state: LedgerState, entry: EndConfiguration) -> Outcome:
    status = require_status(state, entry.key)
    final_state = "failed" if status.committed_shots else entry.state
    if status.state == final_state:
        return DUPLICATE
    require_active(status)
    finish_configuration(state, entry.key, final_state, entry.reason)
    return APPLIED


def _add_user(state: LedgerState, entry: AddUser) -> Outcome:
    # A revoked token keeps its row, so that a delayed retry of this entry cannot restore it.
    if existing := state.users.get(entry.token_hash):
        if existing.name == entry.name:
            return DUPLICATE
        raise RejectionError(f"the token for user {entry.name!r} belongs to another user")
    if state.worker_credentials.get(entry.token_hash):
        raise RejectionError(f"the token for user {entry.name!r} belongs to a worker file")
    if any(user.name == entry.name for user in state.list_users()):
        raise RejectionError(f"user {entry.name!r} already exists")
    state.users[entry.token_hash] = User(entry.name, entry.token_hash, entry.is_administrator)
    return APPLIED


def _revoke_user(state: LedgerState, entry: RevokeUser) -> Outcome:
    users = [user for user in state.users.rows.values() if user.name == entry.name]
    if not users:
        raise RejectionError(UNKNOWN_USER)
    administrators = [u for u in state.list_users() if u.is_administrator and not u.is_disabled]
    for user in users:
        if not user.is_revoked and entry.token_hash in (None, user.token_hash):
            if entry.keeps_administrator and administrators == [user]:
                raise RejectionError(f"{user.name} is the last administrator")
            state.users[user.token_hash] = replace(user, is_revoked=True)
            return APPLIED
    return DUPLICATE


def _add_worker_credential(state: LedgerState, entry: AddWorkerCredential) -> Outcome:
    token_hash = entry.credential.token_hash
    if existing := state.worker_credentials.get(token_hash):
        if (validity := existing.get_state(entry.credential.created_at)) != "valid":
            raise RejectionError(f"the token for a worker file is {validity}; choose a new one")
        return DUPLICATE
    if state.users.get(token_hash):
        raise RejectionError("the token for a worker file belongs to a user")
    state.worker_credentials[token_hash] = entry.credential
    return APPLIED


def _revoke_worker_credential(state: LedgerState, entry: RevokeWorkerCredential) -> Outcome:
    if (credential := state.worker_credentials.get(entry.token_hash)) is None:
        raise RejectionError("the worker file does not exist")
    if credential.is_revoked:
        return DUPLICATE
    state.worker_credentials[entry.token_hash] = replace(credential, is_revoked=True)
    return APPLIED


def _renew_worker_credential(state: LedgerState, entry: RenewWorkerCredential) -> Outcome:
    credential = state.worker_credentials.get(entry.token_hash)
    if credential is None or credential.is_revoked:
        raise RejectionError("the worker file is revoked")
    state.worker_credentials[entry.token_hash] = replace(credential, expires_at=entry.expires_at)
    return APPLIED


def _set_tokens_disabled(state: LedgerState, entry: SetTokensDisabled) -> Outcome:
    for key in entry.token_hashes:
        if user := state.users.get(key):
            state.users[key] = replace(user, is_disabled=entry.is_disabled)
        elif credential := state.worker_credentials.get(key):
            state.worker_credentials[key] = replace(credential, is_disabled=entry.is_disabled)
    return APPLIED


def _set_members(state: LedgerState, entry: SetMembers) -> Outcome:
    for name in state.members.keys() | entry.members.keys():
        state.hosts[name] = entry.members.get(name)
    for serial, certificate in list(state.certificates.rows.items()):
        if certificate.host_name not in entry.members and not certificate.is_revoked:
            state.certificates[serial] = replace(certificate, is_revoked=True)
    return APPLIED


def _register_certificate(state: LedgerState, entry: RegisterCertificate) -> Outcome:
    if state.certificates.get(entry.serial):
        return DUPLICATE
    is_revoked = entry.host_name not in state.members
    state.certificates[entry.serial] = Certificate(entry.host_name, is_revoked)
    return APPLIED
