"""The transition to another engine version. One configuration never mixes two engines' shots."""

from msgspec.structs import replace

from qpunet.ledger import estimates
from qpunet.ledger.entries import APPLIED, DUPLICATE, Outcome, SetEngineVersion
from qpunet.ledger.model import ConfigurationStatus, Plan
from qpunet.ledger.sampling import drop_held_batches, finish_configuration
from qpunet.ledger.state import LedgerState, format_row_key
from qpunet.ledger.statuses import add_blob_references, update_status


def describe_other_engine(sweep_id: str, plan_version: int, cluster_version: int) -> str:
    """Return why a plan of `plan_version` cannot be used, and the remedy."""
    return (
        f"the configuration was planned by engine version {plan_version}, and this cluster has "
        f"version {cluster_version}, which cannot continue, replay or estimate it. Its committed "
        f"counts are kept; `qpunet rerun {sweep_id}` runs the sweep on the current engine"
    )


def set_engine_version(state: LedgerState, entry: SetEngineVersion) -> Outcome:
    """Apply `entry`."""
    if state.versions.get("engine") == entry.version:
        return DUPLICATE
    state.versions["engine"] = entry.version
    for key in sorted(state.active_statuses.keys() | state.active_estimates.keys()):
        status = state.active_statuses.get(key)
        plan = None if status and status.state == "queued" else state.get_plan(key)
        if plan is None or plan.engine_version == entry.version:
            continue
        reason = describe_other_engine(key.sweep_id, plan.engine_version, entry.version)
        if status is None:
            estimates.stop_estimate(state, key, "failed", reason)
        elif status.committed_shots:
            finish_configuration(state, key, "failed", reason)
        else:
            _discard_plan(state, status, plan)
    return APPLIED


def _discard_plan(state: LedgerState, status: ConfigurationStatus, plan: Plan) -> None:
    """Queue a configuration without committed shots again."""
    del state.plans[format_row_key(status.key)]
    state.batch_formats.pop(status.key, None)
    add_blob_references(state, plan.decoder_digest, -1)
    if plan.input_digest and state.plan_sources.get(plan.input_digest) == status.key:
        del state.plan_sources[plan.input_digest]
    update_status(state, replace(drop_held_batches(state, status), state="queued", batch_size=0))
