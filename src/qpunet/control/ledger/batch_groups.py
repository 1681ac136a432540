"""Which batches may share one `BatchSums`, so that no outcome depends on how they were grouped.

A sum must end wherever a configuration's counts may end. That is before a short last batch, which a
top-up runs again, and with `max_errors` after each batch that has an error.
"""

from itertools import pairwise

from qpunet.control.ledger.model import ConfigurationStatus
from qpunet.spec.batch_sums import BatchOutcome, BatchSums


def can_share_sums(status: ConfigurationStatus, batch: BatchOutcome, later: BatchOutcome) -> bool:
    """Return whether `later` may directly follow `batch` in one `BatchSums`."""
    if later.shot_count != status.batch_size:
        return False
    if status.max_errors is None:
        return later.batch_index > batch.batch_index
    return later.batch_index == batch.batch_index + 1 and not batch.errors


def find_defect(status: ConfigurationStatus, sums: BatchSums) -> str | None:
    """Return why the planned configuration of `status` cannot count `sums`, or None if it can."""
    batches, totals, batch_count = sums.batches, sums.totals, status.batch_count
    if not batches:
        return "the sums have no batch"
    for index, shot_count, _, shot_digest in batches:
        if not 0 <= index < batch_count:
            return f"batch_index = {index} is not in [0, {batch_count})"
        if shot_count != (expected := status.get_shot_count(index)):
            return f"batch {index} has shot_count {shot_count}, expected {expected}"
        if not shot_digest:
            return f"batch {index} has no shot_digest"
    for batch, later in pairwise(batches):
        if not can_share_sums(status, batch, later):
            return f"batches {batch.batch_index} and {later.batch_index} cannot share their sums"
    shot_count = sum(batch.shot_count for batch in batches)
    for name, actual, expected in [
        ("batch_count", totals.batch_count, len(batches)),
        ("shot_count", totals.shot_count, shot_count),
        ("tally.shot_count", totals.tally.shot_count, shot_count),
        ("tally.errors", totals.tally.errors, sum(batch.errors for batch in batches)),
    ]:
        if actual != expected:
            return f"the sums have {name} {actual}, expected {expected}"
    return None
