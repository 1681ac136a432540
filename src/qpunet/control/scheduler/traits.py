"""What the scheduler reads from a configuration and from its plan."""

import sys

import msgspec
import xxhash

from qpunet.control.ledger.model import ConfigurationStatus
from qpunet.control.ledger.state import LedgerState
from qpunet.control.scheduler.reuse_keys import compute_input_digest
from qpunet.control.scheduler.work import WorkTraits
from qpunet.spec.aliases import Document
from qpunet.spec.optional_decoders import is_optional_decoder
from qpunet.spec.plans import ConfigurationKey, Plan, get_shot_costs
from qpunet.spec.search_keys import compute_plan_key, compute_search_key, decode_settings

_NOISE_KEYS = {
    "circuit": ("noise", "noise_model", "digest", "name", "generator"),
    "link": ("fidelity", "pair_bias", "erasure_probability", "memory_t1", "memory_t2"),
    "qpu": ("t1", "t2", "protocol_error", "attempt_dephasing", "failure_rate"),
    "network": (),
    "plan": (),
}
"""By section, the keys that seldom change a timeline. Two files may be one circuit's two bases."""


class _DecoderChoice(msgspec.Struct):
    decoder: str | None = None


def predict_shot_seconds(plan: Plan) -> float:
    """Return the compiler's prediction of a shot's CPU time, without any part that it lacks."""
    return sum(filter(None, get_shot_costs(plan).values()))


def get_decoder_name(document_json: str) -> str:
    """Return the value of the key `decoder` of a configuration or a plan's summary."""
    return msgspec.json.decode(document_json, type=_DecoderChoice).decoder or ""


def is_plan_shareable(status: ConfigurationStatus) -> bool:
    """Return whether others may start from this plan. Their audits would not repeat its search."""
    return status.state != "failed" and not (status.dispute or status.is_self_audited)


def find_plan_source(
    state: LedgerState, key: ConfigurationKey, decoder_version: str | None = None
) -> ConfigurationKey | None:
    """Return an earlier configuration with the same input to the compiler as `key`."""
    input_digest = compute_input_digest(state.get_spec(key).configuration_json, decoder_version)
    source_key = state.plan_sources.get(input_digest) if input_digest else None
    status = state.get_status(source_key) if source_key else None
    return source_key if status and is_plan_shareable(status) else None


def compute_family_key(settings: Document, decoder: str | None) -> str:
    """The key is a guess, which only guides placement. Plans say which timelines are equal."""
    sections = [settings[name] | dict.fromkeys(keys) for name, keys in _NOISE_KEYS.items()]
    generator = settings["circuit"].get("generator", "").removesuffix("_x").removesuffix("_z")
    values = [sections, generator, settings["seed"], settings["batch_size"], decoder]
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(values))


def derive_traits(state: LedgerState, key: ConfigurationKey) -> WorkTraits:
    """Return the traits of an unfinished configuration, or of its estimate."""
    settings = decode_settings(state.get_spec(key).configuration_json)
    decoder = settings.get("decoder", "")
    decoder = decoder if is_optional_decoder(decoder) else None
    if (status := state.active_statuses.get(key)) is None or "network" not in settings:
        return WorkTraits(decoder=decoder)
    needs_search = not status.batch_size and find_plan_source(state, key) is None
    search_key = compute_search_key(settings) if needs_search else None
    # No host may have audited what workers find for an optional decoder, so no other one uses it.
    suffix = f"/{decoder}" if decoder else ""
    return WorkTraits(
        sys.intern(compute_family_key(settings, decoder)),
        search_key and sys.intern(search_key + suffix),
        sys.intern(compute_plan_key(settings) + suffix),
        decoder,
    )
