"""Ends the work whose plan cannot be continued, and runs it again in a successor sweep.

One configuration never mixes the results of two engines or decoders, and keeps its counts.
"""

import hashlib
import itertools
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from qpunet.control.ledger import estimates
from qpunet.control.ledger.entries import (
    APPLIED,
    DUPLICATE,
    Outcome,
    SetEngineVersion,
    SubmitSweep,
    SupersedePlan,
)
from qpunet.control.ledger.model import ConfigurationKey, ConfigurationSpec, Plan
from qpunet.control.ledger.reuse import withdraw_plan
from qpunet.control.ledger.sampling import discard_plan, finish_configuration
from qpunet.control.ledger.shared_values import extract_shared_values, list_shared_digests
from qpunet.control.ledger.state import LedgerState, format_row_key
from qpunet.control.ledger.statuses import require_status, update_status
from qpunet.control.ledger.submissions import add_sweep
from qpunet.spec.states import SupersessionCause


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
    plans = get_unfinished_plans(state)
    keys = [key for key, plan in plans.items() if plan.engine_version != entry.version]
    supersede_plans(state, keys, SupersessionCause.ENGINE_CHANGED)
    return APPLIED


def supersede_plan(state: LedgerState, entry: SupersedePlan) -> Outcome:
    """Apply `entry`."""
    status, plan = require_status(state, entry.key), state.get_stored_plan(entry.key)
    if not (plan and state.get_phase(entry.key)) or status.discard_count != entry.discard_count:
        return DUPLICATE
    keys = [entry.key]
    if entry.cause is SupersessionCause.DECODER_CHANGED and plan.decoder_version:
        plans = get_unfinished_plans(state, entry.key.sweep_id)
        keys = [key for key in plans if plans[key].decoder_version == plan.decoder_version]
    supersede_plans(state, keys, entry.cause)
    return APPLIED


def get_unfinished_plans(
    state: LedgerState, sweep_id: str | None = None
) -> dict[ConfigurationKey, Plan]:
    """Return the plans of the active configurations and estimates of one sweep, or of all."""
    keys = state.active_statuses.keys() | state.active_estimates.keys()
    planned_keys = (
        key
        for key in keys
        if sweep_id in (None, key.sweep_id)
        if require_status(state, key).batch_size
    )
    return {key: state.plans[format_row_key(key)] for key in planned_keys}


def supersede_plans(
    state: LedgerState, keys: Iterable[ConfigurationKey], cause: SupersessionCause
) -> None:
    """Plan those of `keys` again that have no shot, and give the others one successor a sweep."""
    superseded_keys = []
    for key in sorted(keys):
        withdraw_plan(state, key, state.plans[format_row_key(key)])
        if (status := require_status(state, key)).is_active and not status.committed_shots:
            is_upgrade = cause is SupersessionCause.ENGINE_CHANGED
            discard_plan(state, key, "queued" if is_upgrade else "running")
        else:
            superseded_keys.append(key)
    for _, sweep_keys in itertools.groupby(superseded_keys, lambda key: key.sweep_id):
        _supersede_in_sweep(state, list(sweep_keys), cause)


def _supersede_in_sweep(
    state: LedgerState, keys: list[ConfigurationKey], cause: SupersessionCause
) -> None:
    successor_id = _add_successor(state, keys)
    reason = f"{cause.description}; sweep {successor_id} runs it again"
    for index, key in enumerate(keys):
        if key in state.active_statuses:
            finish_configuration(state, key, "superseded", reason)
        else:
            estimates.stop_estimate(state, key, "superseded", reason)
        status, successor = require_status(state, key), ConfigurationKey(successor_id, index)
        update_status(state, replace(status, supersession=cause, successor=successor))


def _add_successor(state: LedgerState, keys: list[ConfigurationKey]) -> str:
    """Return the ID of a new sweep of `keys`. No submission can take it, whatever its key."""
    sweep = state.sweeps[keys[0].sweep_id]
    shared_values: dict[str, str] = {}
    identity = f"successor {len(sweep.successor_ids)} of {sweep.sweep_id}"
    successor_id = hashlib.sha256(identity.encode()).hexdigest()[:16]
    specs = [_build_successor_spec(state, key, shared_values) for key in keys]
    submission = SubmitSweep(
        sweep.owner,
        identity,
        sweep.name,
        specs,
        sweep.swept_keys,
        sweep.submitted_at,
        shared_values,
        priority=sweep.priority,
        tags=sweep.tags,
        requested_precisions={
            index: estimate.precision
            for index, key in enumerate(keys)
            if (estimate := state.active_estimates.get(key))
        },
    )
    add_sweep(state, successor_id, submission, predecessor_id=sweep.sweep_id)
    successor_ids = (*sweep.successor_ids, successor_id)
    state.sweeps[sweep.sweep_id] = replace(sweep, successor_ids=successor_ids)
    return successor_id


def _build_successor_spec(
    state: LedgerState, key: ConfigurationKey, shared_values: dict[str, str]
) -> ConfigurationSpec:
    """Return the successor's configuration, and add what it refers to to `shared_values`.

    The estimate of a cancelled configuration does not revive its cancelled shots.
    """
    status = require_status(state, key)
    if status.state != "cancelled":
        spec = state.specs[format_row_key(key)]
        for digest in list_shared_digests(spec.configuration_json):
            shared_values[digest] = state.get_shared_value(key.sweep_id, digest)
        return spec
    spec, shot_count = state.get_spec(key), status.committed_shots or status.get_shot_count(0)
    settings = msgspec.json.decode(spec.configuration_json, type=dict[str, msgspec.Raw])
    settings_json = msgspec.json.encode({**settings, "shots": shot_count}).decode()
    stored_json = extract_shared_values(settings_json, shared_values)
    return replace(spec, configuration_json=stored_json, shots=shot_count)


def has_other_engine(state: LedgerState, key: ConfigurationKey, version: int) -> bool:
    """Return whether `key` has ended with the plan of another engine than `version`."""
    plan = None if key in state.active_statuses else state.get_stored_plan(key)
    return plan is not None and plan.engine_version != version
