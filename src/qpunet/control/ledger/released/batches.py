"""The released steps for a single batch: checking, holding, counting and sharing it."""

from collections.abc import Iterator

from msgspec.structs import replace

from qpunet.control.ledger import reuse
from qpunet.control.ledger.errors import MismatchError, RejectionError
from qpunet.control.ledger.model import ConfigurationKey, ConfigurationStatus, Totals
from qpunet.control.ledger.released.entries import CommitBatch
from qpunet.control.ledger.released.model import Plan, SharedBatch
from qpunet.control.ledger.released.state import ReleasedState
from qpunet.control.ledger.sampling import count_batches
from qpunet.control.ledger.state import format_row_key
from qpunet.spec.batch_sums import BatchOutcome, BatchSums
from qpunet.spec.batches import QpuRecord


def require_complete_batch(entry: CommitBatch, status: ConfigurationStatus, plan: Plan) -> None:
    """Reject `entry` unless it holds every QPU's record and a tally of all of the batch's shots."""
    result, shot_count = entry.result, status.get_shot_count(entry.batch_index)
    if not (
        0 <= entry.batch_index < status.batch_count
        and entry.program_digest == plan.program_digest
        and result.shot_count == result.tally.shot_count == shot_count
        and len(result.qpu_records) == plan.qpu_count
        and all(record.digest and record.shot_count == shot_count for record in result.qpu_records)
    ):
        raise RejectionError(f"batch {entry.batch_index} is not a whole batch of the plan")


def require_digest(entry: CommitBatch, recorded_digest: str | None) -> None:
    """Raise MismatchError unless the shots of `entry` have `recorded_digest`."""
    if recorded_digest != entry.result.shot_digest:
        raise MismatchError(
            f"batch {entry.batch_index} is not reproducible: two runs gave the shot digests "
            f"{recorded_digest} and {entry.result.shot_digest}"
        )


def _get_totals(batch: SharedBatch) -> Totals:
    return replace(Totals.from_result(batch.result), counters=batch.counters)


def _count_batch(
    state: ReleasedState, status: ConfigurationStatus, batch_index: int, batch: SharedBatch
) -> ConfigurationStatus:
    result = batch.result
    outcome = BatchOutcome(batch_index, result.shot_count, result.tally.errors, result.shot_digest)
    sums = BatchSums((outcome,), _get_totals(batch), bool(result.reused_digest))
    return count_batches(state, status, sums)


def add_later_batch(
    state: ReleasedState, status: ConfigurationStatus, batch_index: int, batch: SharedBatch
) -> ConfigurationStatus:
    """Add a batch to `later_batches`. With `max_errors` it is held, and otherwise counted."""
    status = replace(status, later_batches=tuple(sorted([*status.later_batches, batch_index])))
    if status.max_errors is None:
        return _count_batch(state, status, batch_index, batch)
    totals = _get_totals(batch).unpack()
    held = replace(batch.result, link_statistics=totals.link_statistics, tally=totals.tally)
    state.held_results[format_row_key(status.key, batch_index)] = held
    return status


def extend_prefix(state: ReleasedState, status: ConfigurationStatus) -> ConfigurationStatus:
    """Move the first of `later_batches` into the prefix, and count it if it was held."""
    index = status.prefix_length
    if status.max_errors is not None:
        row_key = format_row_key(status.key, index)
        status = _count_batch(state, status, index, SharedBatch(state.held_results[row_key], None))
        del state.held_results[row_key]
    return replace(status, prefix_length=index + 1, later_batches=status.later_batches[1:])


def share_batch(
    state: ReleasedState,
    status: ConfigurationStatus,
    reuse_key: str,
    batch_index: int,
    batch: SharedBatch,
) -> None:
    """Offer the new `batch`, with equal counts and digest, and with zero costs."""
    if reuse.get_sources(state, reuse_key) is None:
        return
    row_key, totals = reuse.format_batch_key(reuse_key, status, batch_index), _get_totals(batch)
    result = replace(
        batch.result,
        qpu_records=[QpuRecord("", totals.shot_count, totals.correction_bit_count)],
        costs=totals.remove_costs().costs,
        reused_digest=batch.result.shot_digest,
    )
    state.shared_batches[row_key] = replace(batch, result=result)
    if totals.shot_count == status.batch_size:
        reuse.queue_eviction(state, row_key, totals)


def find_batch(state: ReleasedState, key: ConfigurationKey, batch_index: int) -> SharedBatch | None:
    """Return the result of a batch of the running configuration `key`, if the ledger has it."""
    if (reuse_key := reuse.get_shared_key(state, key)) is None:
        return None
    row_key = reuse.format_batch_key(reuse_key, state.active_statuses[key], batch_index)
    return state.shared_batches.get(row_key)


def iterate_next_batches(
    state: ReleasedState, status: ConfigurationStatus, reuse_key: str | None
) -> Iterator[tuple[int, SharedBatch]]:
    """Yield the indices and results of some consecutive batches after the prefix of `status`."""
    if reuse_key and reuse.get_sources(state, reuse_key):
        for index in range(status.prefix_length, status.batch_count)[: reuse.MAX_SUMS_PER_PLAN]:
            batch = state.shared_batches.get(reuse.format_batch_key(reuse_key, status, index))
            if batch is None:
                return
            yield index, batch
