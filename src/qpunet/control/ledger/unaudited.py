"""The committed results that no audit repeated, by worker. Those of a suspect worker are repeated.

unaudited_results   by worker ID, `/` and a sequence number, until their repetition has ended
unaudited_counts    by worker ID, its next sequence number
suspect_workers     by worker ID, the first sequence number whose repetition has not ended
"""

from msgspec.structs import replace

from qpunet.control.ledger.entries import APPLIED, DUPLICATE, Outcome
from qpunet.control.ledger.model import UnauditedResults
from qpunet.control.ledger.state import LedgerState


def record_results(state: LedgerState, results: UnauditedResults) -> None:
    """Store `results`, which have just been committed."""
    number = state.unaudited_counts.get(results.worker_id) or 0
    reuse_key = state.get_reuse_key(results.key)
    state.unaudited_results[f"{results.worker_id}/{number}"] = replace(results, reuse_key=reuse_key)
    state.unaudited_counts[results.worker_id] = number + 1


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
    return range(state.suspect_workers[worker_id], state.unaudited_counts.get(worker_id) or 0)


def remove_results(state: LedgerState, worker_id: str, number: int) -> None:
    """Record the end of a repetition."""
    del state.unaudited_results[f"{worker_id}/{number}"]
    numbers = list_due_numbers(state, worker_id)
    remaining = (x for x in numbers if get_results(state, worker_id, x))
    state.suspect_workers[worker_id] = next(remaining, numbers.stop)
