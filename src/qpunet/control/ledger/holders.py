"""Lists the configurations that share results, so that a dispute finds all of them.

A *results key* is a `Plan.reuse_key` or an `EstimateStatus.runs_key`. Its holders are in
`holder_pages`, under that key, `/` and a page index.
"""

import itertools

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


def list_holders(state: LedgerState, results_key: str | None) -> list[ConfigurationKey]:
    """Return the configurations that have had `results_key`. Some may have another one by now."""
    page_indices = itertools.count() if results_key else ()
    pages = (state.holder_pages.get(f"{results_key}/{index}") or () for index in page_indices)
    return [key for page in itertools.takewhile(bool, pages) for key in page]
