"""What a host checks before it commits an executor's result. Each raises `RejectionError`."""

import itertools
import math
import re

import msgspec
import zstandard

from qpunet.control.ledger.errors import RejectionError
from qpunet.spec.batch_sums import PackedResult
from qpunet.spec.batches import COST_NAMES
from qpunet.spec.configuration import MAX_BATCH_SIZE
from qpunet.spec.counters import list_counters
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.estimates import RunResult
from qpunet.spec.plan_summary import PlanSummary
from qpunet.spec.plans import Plan, PlanCosts
from qpunet.spec.search_keys import decode_settings
from qpunet.support.network.compression import MAX_BLOB_BYTES

_MAX_DIGEST_LENGTH = 64
_DIGEST_PATTERN = re.compile(rf"\w{{1,{_MAX_DIGEST_LENGTH}}}", re.ASCII)
_MAX_COST = 1 << 60
_MAX_RUN_VALUE = 1e30
"""Far above any rate or variance, and low enough that no sum of squares overflows."""

_MAX_RUN_LIST_LENGTH = 1024

_REQUIRED_SUMMARY_KEYS = {
    *("tick_s", "sum_unit_s", "detector_count", "observable_count", "measurement_count"),
    *("remote_gate_count", "state_teleport_count", "correction_bits_per_shot", "used_qpu_count"),
    *("predicted_error_rate", "decoder", "qpus", "links", "partition"),
}
"""The optional fields of `PlanSummary` with which hosts and clients compute."""


def _require_range(name: str, value: float, minimum: float, maximum: float) -> None:
    if not minimum <= value <= maximum:
        raise RejectionError(f"{name} = {value} is not in [{minimum}, {maximum}]")


class _Summary(PlanCosts, kw_only=True):
    links: list[msgspec.Raw]
    observable_count: int
    measurement_count: int


def list_expected_lengths(plan: Plan) -> tuple[int, ...]:
    """Return the `PackedCounters.lengths` of a batch of `plan`. The last list may also be empty."""
    summary, qpu_count = msgspec.json.decode(plan.summary_json, type=_Summary), plan.qpu_count
    tally_lengths = summary.observable_count, qpu_count, summary.measurement_count
    return qpu_count, qpu_count, *[len(summary.links)] * 3, *tally_lengths


def check_plan(plan: Plan, configuration_json: str) -> None:
    """Check a new plan."""
    settings = decode_settings(configuration_json)
    qpu_count, batch_size = settings["network"]["qpu_count"], settings["batch_size"]
    _require_range("engine_version", plan.engine_version, ENGINE_VERSION, ENGINE_VERSION)
    _require_range("qpu_count", plan.qpu_count, qpu_count, qpu_count)
    _require_range("batch_size", plan.batch_size, batch_size or 1, batch_size or MAX_BATCH_SIZE)
    _require_range("stream_key", plan.stream_key, 0, (1 << 63) - 1)
    if plan.decoder_digest is None:
        raise RejectionError("decoder_digest is missing")
    for name in ("program_digest", "timeline_digest", "decoder_digest"):
        if (digest := getattr(plan, name)) is not None and not _DIGEST_PATTERN.fullmatch(digest):
            raise RejectionError(f"{name} = {digest!r:.80} is not a digest")
    try:
        list_expected_lengths(plan)
    except msgspec.DecodeError as error:
        raise RejectionError(f"summary_json is invalid: {error}") from error


def check_worker_plan(plan: Plan) -> None:
    """Check the summary, and the size of the frame after the plan's version byte. This blocks."""
    try:
        summary = msgspec.json.decode(plan.summary_json, type=PlanSummary)
        msgspec.json.decode(plan.summary_json)  # A typed decoder skips the other values.
    except (msgspec.DecodeError, RecursionError) as error:
        raise RejectionError(f"summary_json is invalid: {error}") from error
    if missing_keys := _REQUIRED_SUMMARY_KEYS - summary.keys():
        raise RejectionError(f"summary_json is invalid: it lacks {sorted(missing_keys)}")
    _require_range("the length of qpus", len(summary["qpus"]), plan.qpu_count, plan.qpu_count)
    get_frame_bytes(plan)


def get_frame_bytes(plan: Plan) -> int:
    """Return the decompressed size of `plan.serialized_plan`, if that is within the limit."""
    try:
        size = zstandard.frame_content_size(plan.serialized_plan[1:])
    except zstandard.ZstdError as error:
        raise RejectionError(f"serialized_plan is invalid: {error}") from error
    _require_range("the size of serialized_plan", size, 1, MAX_BLOB_BYTES)
    return size


def check_batch(plan: Plan, result: PackedResult, expected_lengths: tuple[int, ...]) -> None:
    """Check that a batch of `plan` has every QPU's record and plausible counts."""
    digests, totals = result.record_digests, result.totals
    statistics, tally, shot_count = totals.link_statistics, totals.tally, totals.shot_count
    record_count = digests.count(",") + 1 if result.record_shot_counts else 0
    _require_range("the QPU record count", record_count, plan.qpu_count, plan.qpu_count)
    if (
        result.record_shot_counts != (shot_count,)
        or ",," in f",{digests},"
        or len(digests) >= (_MAX_DIGEST_LENGTH + 1) * record_count
    ):
        raise RejectionError(f"a QPU record lacks a digest of {shot_count} shots")
    _require_range("tally.errors", tally.errors, 0, shot_count - max(tally.discards, 0))
    _require_range("tally.impossible_shots", tally.impossible_shots, 0, shot_count)
    _require_range("the outcome count", sum(tally.outcome_counts.values()), 0, shot_count)
    _require_range("the highest cost", max(totals.costs.values(), default=0), -math.inf, _MAX_COST)
    lists = list_counters(statistics, tally)
    values = [tally.discards, totals.correction_bit_count, *totals.costs.values()]
    values += [*tally.outcome_counts, *tally.outcome_counts.values(), *itertools.chain(*lists)]
    values += [value for value in msgspec.structs.astuple(statistics) if isinstance(value, int)]
    _require_range("the lowest count", min(values), 0, math.inf)
    lengths = totals.counters.lengths if totals.counters else tuple(map(len, lists))
    if lengths not in (expected_lengths, (*expected_lengths[:-1], 0)):
        raise RejectionError(f"the lists have lengths {lengths}, expected {expected_lengths}")
    if totals.counters and any(lists):
        raise RejectionError("the batch has both packed and unpacked counters")
    outcome_bit_count = max(tally.outcome_counts, default=0).bit_length()
    _require_range("the length of an outcome", outcome_bit_count, 0, expected_lengths[-1])
    if totals.costs.keys() - COST_NAMES:
        raise RejectionError("costs has an unknown key")


def check_run(result: RunResult) -> None:
    """Check a run of an estimate."""
    for name, value in msgspec.structs.asdict(result).items():
        _check_run_value(name, value)
    _require_range("rate", result.rate, 0, math.inf)
    _require_range("decode_count", result.decode_count, 0, math.inf)


def _check_run_value(name: str, value: object) -> None:
    if isinstance(value, int | float):
        _require_range(name, value, -_MAX_RUN_VALUE, _MAX_RUN_VALUE)
    elif isinstance(value, tuple | list):
        _require_range(f"the length of {name}", len(value), 0, _MAX_RUN_LIST_LENGTH)
        for item in value:
            _check_run_value(name, item)
