"""The transition to another engine version. One configuration never mixes two engines' shots."""

from qpunet.ledger import estimates
from qpunet.ledger.entries import APPLIED, DUPLICATE, Outcome, SetEngineVersion
from qpunet.ledger.model import ConfigurationKey
from qpunet.ledger.replacements import recompute_configuration, recompute_estimate
from qpunet.ledger.sampling import discard_plan, finish_configuration
from qpunet.ledger.state import LedgerState, format_row_key

_FIRST_RECOMPUTING_VERSION = 4
"""The entries of earlier versions failed unfinished work, and stored logs still hold them."""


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
        if status and not status.committed_shots:
            del state.audits[format_row_key(key)]
            discard_plan(state, key, "queued")
        elif entry.version >= _FIRST_RECOMPUTING_VERSION:
            _recompute_work(state, key, plan.engine_version)
        else:
            reason = describe_other_engine(key.sweep_id, plan.engine_version, entry.version)
            if status is None:
                estimates.stop_estimate(state, key, "failed", reason)
            else:
                finish_configuration(state, key, "failed", reason)
    return APPLIED


def _recompute_work(state: LedgerState, key: ConfigurationKey, plan_version: int) -> None:
    if (phase := state.get_phase(key)) == "sample":
        recompute_configuration(state, key, f"engine version {plan_version} has been replaced")
    elif phase == "estimate":
        original_key = state.get_original_key(key)
        sampled_version = state.plans[format_row_key(original_key)].engine_version
        reason = (
            f"engine version {state.versions['engine']} computes this estimate, but the sampled "
            f"counts are those of version {sampled_version}"
        )
        recompute_estimate(state, original_key, reason)


def has_other_engine(state: LedgerState, key: ConfigurationKey, version: int) -> bool:
    """Return whether `key` has ended with the plan of another engine than `version`."""
    plan = None if key in state.active_statuses else state.get_plan(key)
    return plan is not None and plan.engine_version != version
