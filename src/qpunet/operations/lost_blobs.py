"""The blobs of which a backup has no copy, and the sweeps that need them."""

from collections.abc import Collection, Iterator
from pathlib import Path

from qpunet.control.ledger.entries import EndConfiguration, EndEstimate, Entry
from qpunet.control.ledger.model import ConfigurationKey
from qpunet.control.ledger.state import LedgerState
from qpunet.support.durable_files import write_durably

LOST_BLOBS_FILE_NAME = "lost-blobs.txt"
"""In a backup, the digests that a restore does without, one a line."""

_REASON = "its circuit, plan file or decoder model was lost before the cluster was restored"


def read_lost_digests(backup: Path) -> set[str]:
    """Return the digests that `backup` is declared to lack."""
    path = backup / LOST_BLOBS_FILE_NAME
    return set(path.read_text("utf-8-sig", "replace").split()) if path.exists() else set()


def write_lost_digests(backup: Path, digests: Collection[str]) -> None:
    """Declare that `backup` lacks the blobs `digests`."""
    write_durably(backup / LOST_BLOBS_FILE_NAME, "".join(f"{x}\n" for x in digests).encode())


def _iterate_keys(state: LedgerState, digests: Collection[str]) -> Iterator[ConfigurationKey]:
    """Yield the configurations that refer to one of the blobs `digests`."""
    for sweep in state.list_sweeps() if digests else ():
        for index in range(sweep.configuration_count):
            key = ConfigurationKey(sweep.sweep_id, index)
            spec, estimate = state.get_spec(key), state.active_estimates.get(key)
            plan = state.get_stored_plan(key) if key in state.active_statuses else None
            own_digests = (
                spec.circuit_digest,
                spec.plan_file_digest,
                plan and plan.model_blob_digest,
                estimate and estimate.decoder_digest,
            )
            if any(digest in digests for digest in own_digests):
                yield key


def describe_affected_sweeps(state: LedgerState, digests: Collection[str]) -> str:
    """Return a phrase that names the blobs `digests` and the sweeps that need them."""
    sweep_ids = dict.fromkeys(key.sweep_id for key in _iterate_keys(state, digests))
    owners = f"sweep {', '.join(sweep_ids)}" if sweep_ids else "a deleted sweep"
    return f"blob {', '.join(sorted(digests))} of {owners}"


def list_ending_entries(state: LedgerState, digests: Collection[str]) -> list[Entry]:
    """Return the entries that fail the unfinished work that needs the lost blobs `digests`."""
    entries: list[Entry] = []
    for key in _iterate_keys(state, digests):
        if key in state.active_statuses:
            entries.append(EndConfiguration(key, "failed", _REASON))
        entries.append(EndEstimate(key, "failed", _REASON))
    return entries
