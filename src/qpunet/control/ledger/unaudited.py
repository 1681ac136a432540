"""The committed results that no audit repeated, by worker. Those of a suspect worker are repeated.

unaudited_results   by worker ID, `/` and a sequence number, until their repetition has ended
unaudited_counts    by worker ID, its next sequence number and the number of its stored results
unaudited_pages     by a configuration's row key and a page index, the worker IDs and numbers
suspect_workers     by worker ID, the first sequence number whose repetition has not ended
"""

from collections.abc import Iterator

from msgspec.structs import replace

from qpunet.control.ledger.entries import APPLIED, DUPLICATE, Outcome
from qpunet.control.ledger.model import UnauditedResults
from qpunet.control.ledger.state import DIGEST_PAGE_SIZE, LedgerState, format_row_key


def record_results(state: LedgerState, results: UnauditedResults) -> None:
    """Store `results`, which have just been committed."""
    number, stored_count = state.unaudited_counts.get(results.worker_id) or (0, 0)
    reuse_key = state.get_reuse_key(results.key)
    state.unaudited_results[f"{results.worker_id}/{number}"] = replace(results, reuse_key=reuse_key)
    state.unaudited_counts[results.worker_id] = number + 1, stored_count + 1
    page_key = format_row_key(results.key, min(results.fingerprints) // DIGEST_PAGE_SIZE)
    page = state.unaudited_pages.get(page_key) or ()
    state.unaudited_pages[page_key] = (*page, (results.worker_id, number))


def get_results(state: LedgerState, worker_id: str, number: int) -> UnauditedResults | None:
    """Return a worker's results with the sequence `number`, unless their repetition has ended."""
    return state.unaudited_results.get(f"{worker_id}/{number}")


def suspect_worker(state: LedgerState, worker_id: str) -> Outcome:
    """Apply a `SuspectWorker`."""
    if worker_id in state.suspect_workers.rows:
        return DUPLICATE
    state.suspect_workers[worker_id] = 0
    return APPLIED


def list_due_numbers(state: LedgerState, worker_id: str) -> range:
    """Return the sequence numbers that a suspect worker's remaining results may have."""
    next_number, _ = state.unaudited_counts.get(worker_id) or (0, 0)
    return range(state.suspect_workers[worker_id], next_number)


def iterate_page(state: LedgerState, page_key: str) -> Iterator[UnauditedResults | None]:
    """Yield the results in a row of `unaudited_pages`, with None where a repetition has ended."""
    return (get_results(state, *record_id) for record_id in state.unaudited_pages[page_key])


def shorten_page(state: LedgerState, page_key: str, count: int) -> None:
    """Delete the first `count` items of a row of `unaudited_pages`, and their stored results."""
    page = state.unaudited_pages[page_key]
    for worker_id, number in page[:count]:
        if state.unaudited_results.has_row(f"{worker_id}/{number}"):
            remove_results(state, worker_id, number)
    state.unaudited_pages[page_key] = page[count:] or None


def remove_results(state: LedgerState, worker_id: str, number: int) -> None:
    """Delete stored results. With its last ones, a worker that is not suspect is forgotten."""
    del state.unaudited_results[f"{worker_id}/{number}"]
    next_number, stored_count = state.unaudited_counts[worker_id]
    state.unaudited_counts[worker_id] = next_number, stored_count - 1
    if worker_id not in state.suspect_workers.rows:
        if stored_count == 1:
            del state.unaudited_counts[worker_id]
        return
    numbers = list_due_numbers(state, worker_id)
    remaining = (x for x in numbers if get_results(state, worker_id, x))
    state.suspect_workers[worker_id] = next(remaining, numbers.stop)
