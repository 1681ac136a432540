"""What a host checks before it commits an executor's result. Each raises `RejectionError`."""

import itertools
import math

import msgspec
import zstandard

from qpunet.ledger.counters import list_counters
from qpunet.ledger.entries import CommitBatch
from qpunet.ledger.errors import RejectionError
from qpunet.ledger.sampling import require_complete_batch
from qpunet.ledger.state import LedgerState
from qpunet.network.compression import MAX_BLOB_BYTES
from qpunet.scheduler.traits import predict_shot_seconds
from qpunet.spec.batches import COST_NAMES
from qpunet.spec.configuration import MAX_BATCH_SIZE
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.estimates import RunResult
from qpunet.spec.plans import Plan

_MAX_DIGEST_LENGTH = 64


def _require_range(name: str, value: float, minimum: float, maximum: float) -> None:
    if not minimum <= value <= maximum:
        raise RejectionError(f"{name} = {value} is not in [{minimum}, {maximum}]")


class _Summary(msgspec.Struct):
    links: list[msgspec.Raw]
    observable_count: int
    measurement_count: int


def list_expected_lengths(plan: Plan) -> tuple[int, ...]:
    """Return the `PackedCounters.lengths` of a batch of `plan`. The last list may also be empty."""
    summary, qpu_count = msgspec.json.decode(plan.summary_json, type=_Summary), plan.qpu_count
    tally_lengths = summary.observable_count, qpu_count, summary.measurement_count
    return qpu_count, qpu_count, *[len(summary.links)] * 3, *tally_lengths


def check_plan(plan: Plan, configuration_json: str, stored_digest: str | None) -> None:
    """Check a new plan. `stored_digest` is that of the file that its lease has stored."""
    settings = msgspec.json.decode(configuration_json)
    qpu_count, batch_size = settings["network"]["qpu_count"], settings["batch_size"]
    _require_range("engine_version", plan.engine_version, ENGINE_VERSION, ENGINE_VERSION)
    _require_range("qpu_count", plan.qpu_count, qpu_count, qpu_count)
    _require_range("batch_size", plan.batch_size, batch_size or 1, batch_size or MAX_BATCH_SIZE)
    _require_range("stream_key", plan.stream_key, 0, (1 << 63) - 1)
    if plan.decoder_digest is None or plan.decoder_digest != stored_digest:
        raise RejectionError(f"decoder_digest = {plan.decoder_digest!r:.80} was not stored")
    try:
        predict_shot_seconds(plan)
        list_expected_lengths(plan)
    except msgspec.DecodeError as error:
        raise RejectionError(f"summary_json is invalid: {error}") from error


def check_serialized_plan(serialized_plan: bytes) -> None:
    """Check the compressed frame after the version byte. This blocks."""
    try:
        size = zstandard.frame_content_size(serialized_plan[1:])
        _require_range("the size of serialized_plan", size, 1, MAX_BLOB_BYTES)
        zstandard.decompress(serialized_plan[1:])
    except zstandard.ZstdError as error:
        raise RejectionError(f"serialized_plan is invalid: {error}") from error


def check_batch(state: LedgerState, entry: CommitBatch, expected_lengths: tuple[int, ...]) -> None:
    """Check a packed batch of a configuration with a plan."""
    batch_format, result, counters = state.get_batch_format(entry.key), entry.result, entry.counters
    status = state.get_status(entry.key)
    assert batch_format and status
    require_complete_batch(entry, status, batch_format)
    tally = result.tally
    statistics, shot_count = result.link_statistics, result.shot_count
    _require_range("tally.errors", tally.errors, 0, shot_count - max(tally.discards, 0))
    _require_range("tally.impossible_shots", tally.impossible_shots, 0, shot_count)
    _require_range("the outcome count", sum(tally.outcome_counts.values()), 0, shot_count)
    if result.reused_digest is not None:
        raise RejectionError("reused_digest is set")
    values = [tally.discards, *result.costs.values(), *tally.outcome_counts.values()]
    lists = [] if counters else list_counters(statistics, tally)
    values += [value for value in msgspec.structs.astuple(statistics) if isinstance(value, int)]
    _require_range("the lowest count", min(itertools.chain(values, *lists)), 0, math.inf)
    lengths = counters.lengths if counters else tuple(map(len, lists))
    if lengths not in (expected_lengths, (*expected_lengths[:-1], 0)):
        raise RejectionError(f"the lists have lengths {lengths}, expected {expected_lengths}")
    if result.costs.keys() - COST_NAMES:
        raise RejectionError("costs has an unknown key")
    if any(len(record.digest) > _MAX_DIGEST_LENGTH for record in result.qpu_records):
        raise RejectionError(f"a record's digest has more than {_MAX_DIGEST_LENGTH} characters")


def check_run(result: RunResult) -> None:
    """Check a run of an estimate."""
    for name, value in msgspec.structs.asdict(result).items():
        if isinstance(value, float) and not math.isfinite(value):
            raise RejectionError(f"{name} = {value} is not finite")
    _require_range("rate", result.rate, 0, math.inf)
