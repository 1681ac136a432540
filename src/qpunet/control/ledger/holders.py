"""Lists the configurations that share results, so that a dispute finds all of them.

A *results key* is a `Plan.reuse_key` or an `EstimateStatus.runs_key`. Its holders are in
`holder_pages`, under that key, `/` and a page index.
"""

import itertools
from collections.abc import Iterator, Set

from qpunet.control.ledger.model import ConfigurationKey
from qpunet.control.ledger.state import LedgerState

_PAGE_LENGTH = 256


def register_holder(state: LedgerState, results_key: str | None, key: ConfigurationKey) -> None:
    """Record that `key` may take results of `results_key`, if there is one."""
    for page_index in itertools.count() if results_key else ():
        page = state.holder_pages.get(page_key := f"{results_key}/{page_index}") or ()
        if len(page) < _PAGE_LENGTH:
            state.holder_pages[page_key] = (*page, key)
            return


def iterate_holders(state: LedgerState, results_key: str | None) -> Iterator[ConfigurationKey]:
    """Yield the configurations that have had `results_key`, except those of deleted sweeps.

    The pages still name a sweep that the current step has purged, so `purges` does not suffice.
    """
    purges, is_deleted = state.purges.rows, state.deleted_sweeps.has_row
    keys = _read_pages(state, results_key)
    return (key for key in keys if not (key.sweep_id in purges or is_deleted(key.sweep_id)))


def list_holders(state: LedgerState, results_key: str | None) -> list[ConfigurationKey]:
    """Return all of `iterate_holders`."""
    return list(iterate_holders(state, results_key))


def list_runs_keys(state: LedgerState, reuse_key: str | None) -> set[str]:
    """Return the runs keys with holders that extend `reuse_key`: one for each estimator version."""
    page_keys = state.holder_pages.list_keys(f"{reuse_key}/") if reuse_key else ()
    return {page_key.rpartition("/")[0] for page_key in page_keys} - {reuse_key}


def remove_holders(state: LedgerState, results_key: str, keys: Set[ConfigurationKey]) -> bool:
    """Remove `keys` from the holders of `results_key`, and return whether any remains."""
    previous_keys = _read_pages(state, results_key)
    remaining_keys = tuple(key for key in previous_keys if key not in keys)
    for page_index, start in enumerate(range(0, len(previous_keys), _PAGE_LENGTH)):
        page = remaining_keys[start : start + _PAGE_LENGTH]
        state.holder_pages[f"{results_key}/{page_index}"] = page or None
    return bool(remaining_keys)


def _read_pages(state: LedgerState, results_key: str | None) -> list[ConfigurationKey]:
    page_indices = itertools.count() if results_key else ()
    pages = (state.holder_pages.get(f"{results_key}/{index}") or () for index in page_indices)
    return [key for page in itertools.takewhile(bool, pages) for key in page]
