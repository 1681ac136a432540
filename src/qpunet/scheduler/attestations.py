"""Derives what an audit compares from a batch or a run."""

import msgspec
import xxhash
from msgspec.structs import replace

from qpunet.ledger.entries import CommitBatch, CommitEstimateRun
from qpunet.ledger.model import Attestation
from qpunet.spec.plans import Plan


def _hash_values(*values: object) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.json.encode(values))


def attest_result(
    entry: CommitBatch | CommitEstimateRun,
    plan: Plan,
    worker_id: str | None,
    is_audit: bool,
    is_plugin: bool = False,
    is_unverified: bool = False,
) -> CommitBatch | CommitEstimateRun:
    """Return `entry` with its attestation.

    Args:
        is_plugin: the decoder may be random. So its counts are compared with a tolerance, and its
            estimates' runs are not compared.
    """
    errors = discards = 0
    observable_errors: tuple[int, ...] = ()
    if isinstance(entry, CommitEstimateRun):
        digest = "" if is_plugin else _hash_values(entry.result)
    else:
        result = entry.unpack_result()
        tally, outcome_counts = result.tally, sorted(result.tally.outcome_counts.items())
        if is_plugin:
            errors, discards = tally.errors, tally.discards
            observable_errors = tuple(tally.observable_errors)
            tally = replace(tally, errors=0, discards=0, observable_errors=[])
        tally = replace(tally, outcome_counts={})
        digest = _hash_values(result.qpu_records, result.link_statistics, tally, outcome_counts)
    attestation = Attestation(
        worker_id,
        digest,
        errors,
        is_audit,
        discards,
        observable_errors,
        has_worker_plan=plan.planner_id is not None,
        can_confirm=is_audit or worker_id is None,  # Any worker may repeat a straggler.
        is_unverified=is_unverified,
        is_attributed=True,
    )
    return replace(entry, attestation=attestation)
