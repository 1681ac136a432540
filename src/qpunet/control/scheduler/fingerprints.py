"""Derives what an audit compares from a plan, a batch or a run."""

import msgspec
import xxhash
import zstandard
from msgspec.structs import replace

from qpunet.control.ledger.errors import RejectionError
from qpunet.control.scheduler.protocol import Fingerprint
from qpunet.spec.batch_sums import PackedResult
from qpunet.spec.batches import BatchResult
from qpunet.spec.decoder_options import DECODER_NAMES
from qpunet.spec.estimates import RunResult
from qpunet.spec.plans import Plan
from qpunet.support.zstd_errors import translate_allocation_errors

REFUSAL = Fingerprint("refused")
"""That of an audit which finds no plan."""

_PREDICTION_KEYS = (
    "predicted_error_rate",
    "predicted",
    "expected_faults",
    "cpu_s_per_shot",
    "bottleneck",
    "timeline",
    "alternatives",
)
"""The keys of a summary whose last bits may depend on the processor."""


class _DecoderSummary(msgspec.Struct):
    decoder: object = None


def _hash_values(*values: object) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.json.encode(values, order="deterministic"))


def _hash_result(result: PackedResult | RunResult) -> str:
    if isinstance(result, RunResult):
        return _hash_values(result)
    totals = result.totals
    tally, outcome_counts = totals.tally, sorted(totals.tally.outcome_counts.items())
    if outcome_counts:
        tally = replace(tally, outcome_counts={})
    return _hash_values(
        xxhash.xxh3_128_hexdigest(result.record_digests.encode()),
        result.record_shot_counts,
        replace(totals, tally=tally, costs={}, counters=None),
        totals.counters
        and (totals.counters.lengths, xxhash.xxh3_128_hexdigest(totals.counters.data)),
        outcome_counts,
    )


def compute_result_fingerprint(
    result: BatchResult | PackedResult | RunResult, has_plugin: bool = False
) -> Fingerprint:
    """Cover everything but the measured costs.

    With `has_plugin` the decoder may be random without declaring it, so its counts blame no worker.
    """
    if isinstance(result, BatchResult):
        result = PackedResult.from_result(result)
    if not has_plugin:
        return Fingerprint(_hash_result(result))
    if isinstance(result, RunResult):
        return Fingerprint("", _hash_result(result))
    totals = result.totals.unpack()
    tally = replace(totals.tally, errors=0, discards=0, observable_errors=[])
    undecoded = replace(result, totals=replace(totals, tally=tally))
    return Fingerprint(_hash_result(undecoded), _hash_result(result))


def _is_portable_decoder(decoder: object) -> bool:
    return decoder in DECODER_NAMES and decoder != "chromobius"  # Stim builds the others.


def has_portable_model(plan: Plan) -> bool:
    """Return whether every machine builds the same decoder model for a checked `plan`."""
    return _is_portable_decoder(
        msgspec.json.decode(plan.summary_json, type=_DecoderSummary).decoder
    )


def compute_plan_fingerprint(plan: Plan) -> Fingerprint:
    """Cover everything that an executor states in a checked `plan`. This blocks."""
    summary = msgspec.json.decode(plan.summary_json, type=dict[str, msgspec.Raw])
    predictions = msgspec.json.encode([summary.pop(key, None) for key in _PREDICTION_KEYS])
    rounded = msgspec.json.Decoder(float_hook=lambda text: f"{float(text):.6g}").decode(predictions)
    try:
        with translate_allocation_errors():
            content = zstandard.decompress(plan.serialized_plan[1:])
    except zstandard.ZstdError as error:
        raise RejectionError(f"serialized_plan is invalid: {error}") from error
    exact_digest = _hash_values(
        plan.serialized_plan[:1],
        xxhash.xxh3_128_hexdigest(content),
        summary,
        plan.program_digest,
        plan.stream_key,
        plan.batch_size,
        plan.timeline_digest,
        _is_portable_decoder(msgspec.json.decode(summary.get("decoder", b"null")))
        and plan.decoder_digest,
    )
    return Fingerprint(exact_digest, _hash_values(rounded, plan.decoder_digest))
