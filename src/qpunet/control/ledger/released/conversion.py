"""Converts a released state to format 9, before the first record of that format."""

from qpunet.control.ledger.disputes import dispute_configuration
from qpunet.control.ledger.entries import SubmitSweep
from qpunet.control.ledger.model import ConfigurationKey, ConfigurationStatus
from qpunet.control.ledger.released.replacements import cancel_replacement, has_refuted_reason
from qpunet.control.ledger.released.state import ReleasedState
from qpunet.control.ledger.shared_values import list_shared_digests
from qpunet.control.ledger.state import LedgerState, format_row_key
from qpunet.control.ledger.upgrades import get_unfinished_plans, supersede_plans
from qpunet.spec.states import DisputeCause, SupersessionCause


def convert_state(state: ReleasedState) -> None:
    """Supersede all unfinished plans, whose engine is earlier, and flag unconfirmed counts."""
    causes: dict[ConfigurationKey, DisputeCause] = {}
    for sweep in state.list_sweeps():
        # A completed configuration has passed its audits, and no replacement of its counts runs.
        if sweep.state_counts.keys() - {"queued", "completed"}:
            for status in state.list_statuses(sweep.sweep_id):
                if status.committed_shots and (cause := _find_dispute_cause(state, status)):
                    causes[status.key] = cause
    for _, replacement in sorted(state.replacements.rows.items()):
        cancel_replacement(state, replacement)
    state.delete_released_rows()
    supersede_plans(state, get_unfinished_plans(state), SupersessionCause.ENGINE_CHANGED)
    for key, cause in causes.items():
        dispute_configuration(state, key, cause)
    _assign_inputs(state)
    _delete_reusable_results(state)


def _delete_reusable_results(state: ReleasedState) -> None:
    """No plan of this engine has their keys, and no deletion could find all of them."""
    tables = state.plan_sources, state.reuse_sources, state.estimate_runs
    for table in (*tables, state.shared_batches, state.shared_pages, state.shared_counts):
        for row_key in table.list_keys():
            del table[row_key]


def _assign_inputs(state: ReleasedState) -> None:
    """Give each sweep its own shared values, and count each user's files."""
    former_digests = state.shared_values.list_keys()
    for sweep in state.list_sweeps() if former_digests or state.blob_references.rows else ():
        specs = [state.specs[f"{sweep.sweep_id}/{i}"] for i in range(sweep.configuration_count)]
        digests = {x for spec in specs for x in list_shared_digests(spec.configuration_json)}
        values = {digest: state.shared_values[digest] for digest in digests}
        entry = SubmitSweep(sweep.owner, "", "", specs, shared_values=values)
        LedgerState.store_inputs(state, sweep.sweep_id, entry)
    for digest in former_digests:
        del state.shared_values[digest]


def _find_dispute_cause(state: ReleasedState, status: ConfigurationStatus) -> DisputeCause | None:
    replacement = state.replacements.get(row_key := format_row_key(status.key))
    if has_refuted_reason(status) or (replacement and replacement.is_refuted):
        return DisputeCause.REFUTED
    if replacement and not replacement.keeps_counts:
        return DisputeCause.BEING_REPLACED
    return DisputeCause.UNAUDITED if state.get_audits(row_key) else None
