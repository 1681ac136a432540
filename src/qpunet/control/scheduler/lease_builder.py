"""Describes a configuration and its plan for an executor, which has no replica."""

from msgspec.structs import replace

from qpunet.control.ledger.state import LedgerState
from qpunet.spec.plans import ConfigurationKey, Plan, get_shot_costs
from qpunet.support.leases.orders import Programs, Source
from qpunet.support.network.compression import compute_digest


def build_source(state: LedgerState, key: ConfigurationKey) -> Source:
    """Return the compiler's input for the existing configuration `key`."""
    spec = state.get_spec(key)
    return Source(key, spec.configuration_json, spec.circuit_digest, spec.plan_file_digest or None)


def build_programs(state: LedgerState, key: ConfigurationKey, plan: Plan | None = None) -> Programs:
    """Return the description of the programs of `key`, whose committed plan is `plan`."""
    plan, stored_plan = plan or state.get_plan(key), state.get_stored_plan(key)
    assert plan and stored_plan
    return Programs(
        build_source(state, key),
        replace(plan, serialized_plan=b"", summary_json=""),
        compute_digest(plan.serialized_plan),
        plan.model_blob_digest in state.blob_references.rows,
        get_shot_costs(stored_plan).get("decoding"),
    )
