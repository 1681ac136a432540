"""The stored results that configurations with equal `Plan.reuse_key` share.

A configuration copies what it reuses into its own rows, so it never depends on another one.

    plan_sources     by input digest, a configuration that has the plan
    reuse_sources    by reuse key, the ended configurations whose sums can be copied as a whole
    prefix_totals    a configuration's sums without its short last batch
    shared_batches   by first index, all short batches and the latest `MAX_SHARED_BYTES` of others
    shared_pages     the keys and sizes of those others, in pages, in order of commit
    shared_counts    the indices of the first and the last page, and the sum of the sizes
"""

from collections.abc import Iterable, Iterator, Set
from typing import NamedTuple

from msgspec.structs import replace

from qpunet.control.ledger import holders
from qpunet.control.ledger.batch_groups import find_defect
from qpunet.control.ledger.model import (
    ConfigurationKey,
    ConfigurationStatus,
    Plan,
    ReuseSources,
    Totals,
)
from qpunet.control.ledger.state import DIGEST_PAGE_SIZE, LedgerState, format_row_key
from qpunet.spec.batch_sums import BatchOutcome, BatchSums

# These limits are part of the state machine: changing one needs a new ledger format.
MAX_SHARED_BYTES = 128 << 20
_PAGE_LENGTH = 64
_ROW_OVERHEAD_BYTES = 1 << 10
_OUTCOME_BYTES = 16
_MAX_PREFIX_COUNT = 32
MAX_SUMS_PER_PLAN = 64
"""Bounds the time to apply a plan. `ReuseBatches` entries bring any further batches."""

_SUCCESSOR_SUFFIX = "+"


class _Prefix(NamedTuple):
    source: ConfigurationKey
    totals: Totals


def format_batch_key(reuse_key: str, status: ConfigurationStatus, batch_index: int) -> str:
    """Return the key in `shared_batches` of the sums that start with `batch_index`."""
    return f"{reuse_key}/{batch_index}/{status.get_shot_count(batch_index)}"


def get_sources(state: LedgerState, reuse_key: str | None) -> ReuseSources | None:
    """Return what is offered under `reuse_key`, or None if nothing may be."""
    sources = state.reuse_sources.get(reuse_key) if reuse_key else None
    return None if sources is None or sources.is_disputed else sources


def register_plan(state: LedgerState, key: ConfigurationKey, plan: Plan) -> None:
    """Offer the new plan of the configuration `key` to later configurations."""
    if plan.input_digest:
        state.plan_sources[plan.input_digest] = key
    if plan.reuse_key:
        sources = state.reuse_sources.get(plan.reuse_key)
        state.reuse_sources[plan.reuse_key] = (
            replace(sources, sole_key=None) if sources else ReuseSources(sole_key=key)
        )


def withdraw_plan(state: LedgerState, key: ConfigurationKey, plan: Plan) -> None:
    """Stop offering the plan of the configuration `key`."""
    if plan.input_digest and state.plan_sources.get(plan.input_digest) == key:
        del state.plan_sources[plan.input_digest]


def release_holders(state: LedgerState, results_key: str, keys: Set[ConfigurationKey]) -> list[str]:
    """Stop offering the results of `keys`. The last holder takes all that is shared with it.

    Returns the argument for `delete_shared_batches`.
    """
    has_holders = holders.remove_holders(state, results_key, keys)
    # A deleted holder that awaits its purge cannot take over the records of unaudited runs.
    if state.estimate_runs.has_row(results_key) and not holders.list_holders(state, results_key):
        del state.estimate_runs[results_key]
        # The leader may have judged a new estimate by these runs, and must do so again.
        state.changed_keys.update(state.estimate_groups.get("", ()))
    if has_holders:
        if sources := state.reuse_sources.get(results_key):
            prefixes = {n: key for n, key in sources.prefixes.items() if key not in keys}
            state.reuse_sources[results_key] = replace(sources, prefixes=prefixes)
        return []
    if not state.reuse_sources.has_row(results_key):
        return []
    del state.reuse_sources[results_key]
    return state.shared_batches.list_keys(f"{results_key}/")


def delete_shared_batches(state: LedgerState, row_keys: Iterable[str]) -> None:
    """Delete rows of `shared_batches`, and remove them from the queue for eviction."""
    remaining_keys = set(filter(state.shared_batches.has_row, row_keys))
    for row_key in remaining_keys:
        del state.shared_batches[row_key]
    counts, pages = state.shared_counts, state.shared_pages
    for page_key in sorted(pages.list_keys(), key=int, reverse=True) if remaining_keys else ():
        if found_keys := remaining_keys.intersection(page := pages[page_key]):
            counts["bytes"] -= sum(page[row_key] for row_key in found_keys)
            pages[page_key] = {x: size for x, size in page.items() if x not in found_keys} or None
            remaining_keys -= found_keys
            if not remaining_keys:
                return


def mark_disputed(state: LedgerState, reuse_key: str | None) -> None:
    """Disable all reuse under `reuse_key`."""
    if reuse_key:
        state.reuse_sources[reuse_key] = ReuseSources(is_disputed=True)


def mark_self_audited(state: LedgerState, reuse_key: str | None) -> None:
    """Record that the results under `reuse_key` include a self-audited one."""
    if reuse_key and (sources := get_sources(state, reuse_key)):
        state.reuse_sources[reuse_key] = replace(sources, is_self_audited=True)


def has_self_audited_results(state: LedgerState, reuse_key: str | None) -> bool:
    """Return whether `mark_self_audited` applies to the results under `reuse_key`."""
    return bool((sources := get_sources(state, reuse_key)) and sources.is_self_audited)


def renew_reuse_key(state: LedgerState, plan: Plan) -> Plan:
    """Return `plan` with the first undisputed successor of its reuse key, before its commit."""
    reuse_key = plan.reuse_key
    while reuse_key and (sources := state.reuse_sources.get(reuse_key)) and sources.is_disputed:
        reuse_key += _SUCCESSOR_SUFFIX
    return replace(plan, reuse_key=reuse_key)


def get_original_reuse_key(plan: Plan) -> str | None:
    """Undo `renew_reuse_key`. A dispute of batches does not affect an estimate's runs."""
    return plan.reuse_key and plan.reuse_key.rstrip(_SUCCESSOR_SUFFIX)


def register_prefix(state: LedgerState, status: ConfigurationStatus, reuse_key: str | None) -> None:
    """Offer the sums of a configuration that ends, unless they have a gap."""
    length = status.committed_shots // status.batch_size
    sources = get_sources(state, reuse_key)
    if reuse_key and sources and length and not status.later_batches:
        # Only a source that stopped at `max_errors` can serve an equal `max_errors`.
        own = {length: status.key}
        prefixes = sources.prefixes | own if status.max_errors else own | sources.prefixes
        longest = sorted(prefixes.items())[-_MAX_PREFIX_COUNT:]
        state.reuse_sources[reuse_key] = replace(sources, prefixes=dict(longest), sole_key=None)


def share_batches(state: LedgerState, status: ConfigurationStatus, sums: BatchSums) -> None:
    """Offer the new `sums`, if their batches are consecutive."""
    reuse_key, totals = state.get_reuse_key(status.key), sums.totals
    is_consecutive = sums.batches[-1].batch_index < sums.first_index + totals.batch_count
    if not (reuse_key and is_consecutive and get_sources(state, reuse_key)):
        return
    row_key = format_batch_key(reuse_key, status, sums.first_index)
    if state.shared_batches.get(row_key) is None:
        state.shared_batches[row_key] = BatchSums(sums.batches, totals.remove_costs(), True)
        if totals.shot_count >= status.batch_size:
            queue_eviction(state, row_key, totals)


def queue_eviction(state: LedgerState, row_key: str, totals: Totals) -> None:
    """Account for a new row of `shared_batches`, and evict the oldest ones beyond the limit."""
    size_bytes = _ROW_OVERHEAD_BYTES + _OUTCOME_BYTES * len(totals.tally.outcome_counts)
    size_bytes += len(totals.counters.data) if totals.counters else 0
    counts, pages = state.shared_counts, state.shared_pages
    first, last, total_bytes = (counts.get(name) or 0 for name in ("first", "last", "bytes"))
    pages[str(last)] = page = (pages.get(str(last)) or {}) | {row_key: size_bytes}
    last += len(page) == _PAGE_LENGTH
    total_bytes += size_bytes
    while first < last and not pages.has_row(str(first)):  # A deletion has emptied it.
        first += 1
    if total_bytes > MAX_SHARED_BYTES and first < last:
        for evicted_key, evicted_bytes in pages[str(first)].items():
            del state.shared_batches[evicted_key]
            total_bytes -= evicted_bytes
        del pages[str(first)]
        first += 1
    counts["first"], counts["last"], counts["bytes"] = first, last, total_bytes


def get_shared_key(state: LedgerState, key: ConfigurationKey) -> str | None:
    """Return the reuse key of `key`, if it is running and another configuration has had that."""
    reuse_key = state.get_reuse_key(key) if key in state.active_statuses else None
    sources = get_sources(state, reuse_key)
    return reuse_key if sources and sources.sole_key != key else None


def _find_sums(
    state: LedgerState, status: ConfigurationStatus, reuse_key: str, first_index: int
) -> BatchSums | None:
    sums = state.shared_batches.get(format_batch_key(reuse_key, status, first_index))
    return None if sums is None or find_defect(status, sums) else sums


def find_batch(state: LedgerState, key: ConfigurationKey, batch_index: int) -> BatchSums | None:
    """Return shared sums that start with `batch_index`, and that the running `key` can count."""
    if (reuse_key := get_shared_key(state, key)) is None:
        return None
    sums = _find_sums(state, status := state.active_statuses[key], reuse_key, batch_index)
    return None if sums is None or any(map(status.has_batch, sums.indices)) else sums


def find_shared_outcomes(
    state: LedgerState, key: ConfigurationKey, batch_indices: list[int]
) -> dict[int, BatchOutcome]:
    """Return by index the batches in the shared sums that start with one of `batch_indices`."""
    if (reuse_key := get_shared_key(state, key)) is None:
        return {}
    found = (_find_sums(state, state.active_statuses[key], reuse_key, i) for i in batch_indices)
    return {x.batch_index: x for sums in filter(None, found) for x in sums.batches}


def iterate_next_batches(
    state: LedgerState, status: ConfigurationStatus, reuse_key: str | None
) -> Iterator[BatchSums]:
    """Yield some shared sums that continue the prefix of `status` without a gap."""
    if reuse_key and get_sources(state, reuse_key):
        index = status.prefix_length
        for _ in range(MAX_SUMS_PER_PLAN):
            if (sums := _find_sums(state, status, reuse_key, index)) is None:
                return
            yield sums
            index += len(sums.batches)


def find_prefix(
    state: LedgerState, status: ConfigurationStatus, reuse_key: str | None
) -> _Prefix | None:
    """Return the longest stored prefix of which a fresh run of `status` would count every batch."""
    sources = get_sources(state, reuse_key) or ReuseSources()
    for length, key in sorted(sources.prefixes.items(), reverse=True):
        if length * status.batch_size > status.requested_shots or key.sweep_id in state.purges.rows:
            continue
        totals = state.prefix_totals.get(format_row_key(key)) or state.get_packed_totals(key)
        source_limit = state.statuses[format_row_key(key)].max_errors
        # The source had fewer errors than its own limit before its last batch.
        if (
            status.max_errors is None
            or totals.tally.errors < status.max_errors
            or (source_limit is not None and source_limit <= status.max_errors)
        ):
            return _Prefix(key, totals)
    return None


def copy_prefix(
    state: LedgerState, status: ConfigurationStatus, reuse_key: str | None
) -> ConfigurationStatus:
    """Give a configuration without batches the longest stored prefix, and return its new status."""
    if (prefix := find_prefix(state, status, reuse_key)) is None:
        return status
    totals, length = prefix.totals, prefix.totals.batch_count
    state.totals[format_row_key(status.key)] = totals.remove_costs()
    for page_index in range(-(-length // DIGEST_PAGE_SIZE)):
        page = state.digest_pages[format_row_key(prefix.source, page_index)]
        state.digest_pages[format_row_key(status.key, page_index)] = {
            index: digest for index, digest in page.items() if index < length
        }
    shots = totals.shot_count
    return replace(status, prefix_length=length, committed_shots=shots, reused_shots=shots)


def can_complete(state: LedgerState, status: ConfigurationStatus, plan: Plan) -> bool:
    """Return whether committing `plan` would complete the queued configuration of `status`."""
    status = replace(status, batch_size=plan.batch_size)
    prefix = find_prefix(state, status, plan.reuse_key)
    totals = prefix.totals if prefix else Totals()
    status, error_count = replace(status, prefix_length=totals.batch_count), totals.tally.errors
    for sums in iterate_next_batches(state, status, plan.reuse_key):
        if status.is_complete(error_count):
            break
        status = replace(status, prefix_length=status.prefix_length + len(sums.batches))
        error_count += sums.totals.tally.errors
    return status.is_complete(error_count)
