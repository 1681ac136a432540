"""Steps that several transitions share: reading and replacing statuses, and counting blobs."""

from msgspec.structs import replace

from qpunet.control.ledger.errors import RejectionError
from qpunet.control.ledger.model import ConfigurationKey, ConfigurationStatus
from qpunet.control.ledger.state import LedgerState, format_row_key


def require_status(state: LedgerState, key: ConfigurationKey) -> ConfigurationStatus:
    """Return the status of `key`, or reject the entry."""
    status = state.get_status(key)
    if status is None:
        raise RejectionError(f"configuration {format_row_key(key)} does not exist")
    return status


def require_active(status: ConfigurationStatus) -> None:
    """Reject the entry if the configuration has ended."""
    if not status.is_active:
        raise RejectionError(f"configuration {format_row_key(status.key)} is {status.state}")


def require_current_plan(
    state: LedgerState, key: ConfigurationKey, discard_count: int | None
) -> None:
    """Reject a former plan's result. Its programs may be equal, but not its decoder or streams."""
    if discard_count not in (None, require_status(state, key).discard_count):
        raise RejectionError(f"configuration {format_row_key(key)} has a later plan")


def require_unrevoked_credential(state: LedgerState, credential_hash: str | None) -> None:
    """Reject a result of a revoked worker file, of which its host may not have known."""
    credential = state.worker_credentials.get(credential_hash or "")
    if credential and credential.is_revoked:
        raise RejectionError(f"the worker file {credential.id} is revoked")


def store_status(state: LedgerState, status: ConfigurationStatus) -> None:
    """Write `status`, without changing its sweep."""
    state.statuses[format_row_key(status.key)] = status
    state.changed_keys.add(status.key)
    if status.is_active:
        state.active_statuses[status.key] = status
    else:
        state.active_statuses.pop(status.key, None)
        state.batch_formats.pop(status.key, None)


def _count_skipped_shots(status: ConfigurationStatus) -> int:
    return 0 if status.is_active else status.requested_shots - status.committed_shots


def is_in_sweep(key: ConfigurationKey) -> bool:
    """Return False for the hidden keys of `qpunet.control.ledger.released.replacements`."""
    return key.configuration_index >= 0


def update_status(state: LedgerState, status: ConfigurationStatus) -> None:
    """Replace a configuration's status, and keep its sweep's sums equal to the statuses."""
    previous = require_status(state, status.key)
    store_status(state, replace(status, revision=state.position.index))
    if not is_in_sweep(status.key):
        return
    sweep = state.sweeps[status.key.sweep_id]
    state_counts = sweep.state_counts
    if status.state != previous.state:
        state_counts = dict(state_counts)
        state_counts[status.state] = state_counts.get(status.state, 0) + 1
        state_counts[previous.state] -= 1
        if not state_counts[previous.state]:
            del state_counts[previous.state]
    skipped_shots = _count_skipped_shots(status) - _count_skipped_shots(previous)
    state.sweeps[sweep.sweep_id] = replace(
        sweep,
        revision=state.position.index,
        state_counts=state_counts,
        committed_shots=sweep.committed_shots + status.committed_shots - previous.committed_shots,
        reused_shots=sweep.reused_shots + status.reused_shots - previous.reused_shots,
        skipped_shots=sweep.skipped_shots + skipped_shots,
        disputed_count=sweep.disputed_count + bool(status.dispute) - bool(previous.dispute),
    )


def add_blob_references(state: LedgerState, digest: str | None, change: int) -> None:
    """Add `change` to the reference count of the blob `digest`, if there is one."""
    if digest:
        state.blob_references[digest] = (state.blob_references.get(digest) or 0) + change or None
