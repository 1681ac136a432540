"""The transition to another engine version. One configuration never mixes two engines' shots."""

from qpunet.ledger import estimates
from qpunet.ledger.entries import APPLIED, DUPLICATE, Outcome, SetEngineVersion
from qpunet.ledger.sampling import discard_plan, finish_configuration
from qpunet.ledger.state import LedgerState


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
            discard_plan(state, key, "queued")
    return APPLIED
