"""Encodes a configuration's result from a copy of its rows, on the agent or in a subprocess."""

from typing import NamedTuple

import msgspec
import zstandard

from qpunet.control.ledger.model import ConfigurationStatus, EstimateStatus
from qpunet.control.ledger.plan_details import insert_details
from qpunet.control.ledger.state import LedgerState
from qpunet.control.ledger.tables import encode_value
from qpunet.host.server.request_tasks import MAX_INLINE_BYTES
from qpunet.host.server.snapshots import ConfigurationRow, describe_validity
from qpunet.host.subprocess_tasks import EncodedResults, ResultsTask
from qpunet.spec.aliases import Document
from qpunet.spec.batch_sums import Totals
from qpunet.spec.counters import list_counters
from qpunet.spec.estimates import build_empty_estimate
from qpunet.spec.plan_summary import DETAIL_KEYS, PlanSummary
from qpunet.spec.plans import Plan
from qpunet.spec.results import CommittedTotals, build_configuration_result

_BYTES_PER_COUNT = 8
_SUMMARY_DECODER = msgspec.json.Decoder(dict[str, msgspec.Raw])
_COMPRESSOR = zstandard.ZstdCompressor(level=1)


class ChangingValues(NamedTuple):
    """The rows that the ledger replaces while a configuration runs.

    Attributes:
        plan: without its details.
        totals: compressed if they are large, since a read may keep those of many configurations.
    """

    plan: Plan | None
    totals: Totals | bytes = Totals()
    totals_bytes: int = 0
    outcome_digest: str | None = None


class ResultSource(msgspec.Struct, frozen=True):
    """Everything that a result is built from. Its plan has details if the result needs them."""

    row: ConfigurationRow
    configuration_json: str
    values: ChangingValues

    @property
    def size_bytes(self) -> int:
        """About the size of its JSON, to which the time to encode the result is proportional."""
        summary_bytes = len(self.values.plan.summary_json) if self.values.plan else 0
        return len(self.configuration_json) + summary_bytes + self.values.totals_bytes


def read_changing_values(state: LedgerState, status: ConfigurationStatus) -> ChangingValues:
    """Return the values of the configuration of `status`, which is current or has ended."""
    plan = state.get_stored_plan(status.key) if status.batch_size else None
    if not status.committed_shots:
        return ChangingValues(plan)
    totals = state.get_packed_totals(status.key)
    count = 2 * len(totals.tally.outcome_counts)
    count += sum(map(len, list_counters(totals.link_statistics, totals.tally)))
    size_bytes = _BYTES_PER_COUNT * (
        count + sum(totals.counters.lengths if totals.counters else ())
    )
    kept_totals = encode_value(totals) if size_bytes > MAX_INLINE_BYTES else totals
    return ChangingValues(plan, kept_totals, size_bytes, state.get_outcome_digest(status.key))


def read_source(
    state: LedgerState, row: ConfigurationRow, values: ChangingValues | None, is_detailed: bool
) -> ResultSource:
    """Return the source of the result of `row`. `values` are from when `row` was current."""
    key = row.status.key
    configuration_json = state.get_spec(key).configuration_json  # It raises after a deletion.
    values = values or read_changing_values(state, row.status)
    if is_detailed and values.plan:
        plan = insert_details(values.plan, lambda x: state.plan_details[f"{key.sweep_id}/{x}"])
        values = values._replace(plan=msgspec.structs.replace(plan, serialized_plan=b""))
    return ResultSource(row, configuration_json, values)


def _unpack_totals(values: ChangingValues, reused_shots: int) -> CommittedTotals:
    packed = values.totals
    if isinstance(packed, bytes):
        packed = msgspec.json.decode(zstandard.decompress(packed), type=Totals)
    sums, digest = packed.unpack(), values.outcome_digest
    return CommittedTotals(
        sums.tally, sums.link_statistics, sums.costs, sums.batch_count, digest, reused_shots
    )


def _build_estimate(estimate: EstimateStatus) -> Document:
    """A cancellation or a new request changes the state, and keeps the published figures."""
    empty = build_empty_estimate(estimate.state, estimate.reason, estimate.precision)
    published: Document = msgspec.json.decode(estimate.document_json)
    current = {key: empty[key] for key in ("state", "reason", "precision")}
    return empty | published | current | {"disputed": estimate.dispute is not None}


def encode_result(source: ResultSource, is_detailed: bool) -> bytes:
    """Return the JSON of a result without `reason`, which changes while it is queued."""
    (status, _, estimate), plan = source.row, source.values.plan
    values = _SUMMARY_DECODER.decode(plan.summary_json if plan else "{}")
    # Results include the details unchanged, so they need no decoding.
    copied_values = {key: values.pop(key) for key in DETAIL_KEYS if key in values}
    summary: PlanSummary = msgspec.json.decode(msgspec.json.encode(values)) | copied_values
    result = build_configuration_result(
        status.key.configuration_index,
        msgspec.json.decode(source.configuration_json),
        status.state,
        decoder=summary.pop("decoder", None),
        decoder_version=plan.decoder_version if plan else None,
        plan=summary,
        engine_version=plan.engine_version if plan else None,
        totals=_unpack_totals(source.values, status.reused_shots),
        estimate=_build_estimate(estimate) if estimate else None,
        is_detailed=is_detailed,
    )
    fields = {**result, **describe_validity(status)}
    del fields["reason"]
    return msgspec.json.encode(fields)


def compress_result(result: bytes) -> bytes:
    """`compress` returns its worst-case allocation unshrunk, which the copy releases."""
    return bytes(memoryview(_COMPRESSOR.compress(result)))


def encode_results(task: ResultsTask) -> EncodedResults:
    """Return the compressed result of each source."""
    sources = (msgspec.json.decode(source, type=ResultSource) for source in task.sources)
    return EncodedResults([compress_result(encode_result(x, task.is_detailed)) for x in sources])
