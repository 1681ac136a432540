"""The errors of each reproducible batch that a configuration has computed itself.

A later duplicate is compared with them, and they show that the batch is no copy.
`error_pages` has them by a configuration's row key, its `discard_count` and a page index.
"""

from collections.abc import Iterable
from itertools import groupby

from qpunet.control.ledger.model import DIGEST_PAGE_SIZE, ConfigurationStatus
from qpunet.control.ledger.state import LedgerState, format_row_key
from qpunet.spec.batch_sums import BatchOutcome


def _format_page_key(status: ConfigurationStatus, page_index: int) -> str:
    return f"{format_row_key(status.key, status.discard_count)}/{page_index}"


def record_errors(
    state: LedgerState, status: ConfigurationStatus, batches: Iterable[BatchOutcome]
) -> None:
    """Store the errors of `batches`, which are in ascending order."""
    for page_index, group in groupby(batches, lambda x: x.batch_index // DIGEST_PAGE_SIZE):
        page_key = _format_page_key(status, page_index)
        errors = {batch.batch_index: batch.errors for batch in group}
        state.error_pages[page_key] = (state.error_pages.get(page_key) or {}) | errors


def get_errors(state: LedgerState, status: ConfigurationStatus, batch_index: int) -> int | None:
    """Return the errors of a batch, or None if `record_errors` has not stored them."""
    page = state.error_pages.get(_format_page_key(status, batch_index // DIGEST_PAGE_SIZE))
    return (page or {}).get(batch_index)
