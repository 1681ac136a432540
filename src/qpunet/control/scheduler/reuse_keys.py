"""The digests under which the ledger shares plans, batches and runs between configurations.

They cover the source code and the libraries' versions, so that no result is reused across an
upgrade that may alter it.
"""

import hashlib

import msgspec

from qpunet.control.ledger.model import ConfigurationKey, Plan
from qpunet.control.ledger.reuse import get_original_reuse_key
from qpunet.control.ledger.state import format_row_key
from qpunet.spec.code_digest import hash_installation
from qpunet.spec.decoder_options import PLUGIN_PREFIX
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.estimates import ESTIMATOR_VERSION

_INSTALLATION_DIGEST = hash_installation()
_KEYS_WITHOUT_EFFECT_ON_PLAN = ("shots", "max_errors", "label", "series", "estimate")


class _ResultValues(msgspec.Struct, frozen=True):
    """What results take from `Plan.summary_json`."""

    tick_s: float | None = None
    sum_unit_s: float | None = None
    decoder: str | None = None
    remote_gate_count: int | None = None
    state_teleport_count: int | None = None
    correction_bits_per_shot: int | None = None
    used_qpu_count: int | None = None


def _hash_values(*values: object) -> str:
    content = msgspec.json.encode([_INSTALLATION_DIGEST, ENGINE_VERSION, *values])
    return hashlib.sha256(content).hexdigest()[:32]


def compute_input_digest(configuration_json: str, decoder_version: str | None) -> str | None:
    """Return `Plan.input_digest`, or None for a decoder plugin, whose code may change unnoticed."""
    settings = msgspec.json.decode(configuration_json, type=dict[str, msgspec.Raw])
    if PLUGIN_PREFIX.encode() in bytes(settings.get("decoder", b"")):
        return None
    for key in _KEYS_WITHOUT_EFFECT_ON_PLAN:
        settings.pop(key, None)
    return _hash_values(settings, decoder_version)


def add_reuse_keys(plan: Plan, configuration_json: str) -> Plan:
    """Return the new `plan` of a configuration with its `input_digest` and `reuse_key`."""
    if (input_digest := compute_input_digest(configuration_json, plan.decoder_version)) is None:
        return plan
    reuse_key = _hash_values(
        plan.program_digest,
        plan.decoder_digest,
        plan.stream_key,
        plan.batch_size,
        plan.decoder_version,
        msgspec.json.decode(plan.summary_json, type=_ResultValues),
    )
    return msgspec.structs.replace(plan, input_digest=input_digest, reuse_key=reuse_key)


def format_runs_key(key: ConfigurationKey, plan: Plan) -> str:
    """Return the `EstimateStatus.runs_key` of the configuration `key`, for this estimator."""
    return f"{get_original_reuse_key(plan) or format_row_key(key)}/{ESTIMATOR_VERSION}"
