"""The order in which a host commits the results of several users."""

import asyncio

from msgspec.structs import replace

from qpunet.control.ledger.entries import APPLIED
from qpunet.control.ledger.model import UnauditedResults
from qpunet.control.scheduler.committer import Committer, merge_entries
from qpunet.spec.batches import Tally
from tests.support.ledger_cluster import run_async, wait_until
from tests.support.ledger_entries import (
    create_batch,
    create_result,
    create_sweep,
    get_key,
    wrap_results,
)


class RecordingHost:
    def __init__(self, state):
        self.state, self.entries = state, []

    async def append(self, entry):
        self.entries.append(entry)
        return APPLIED


@run_async
async def test_a_backlog_of_large_results_delays_another_user_by_one_entry(ledger):
    large, small = (replace(create_sweep(name), owner=name) for name in ("large", "small"))
    host, committed_keys = RecordingHost(ledger.state), []
    committer = Committer(host)
    for sweep, outcome_count in [(large, 40_000), (small, 0)]:
        ledger.apply(sweep)
        tally = Tally(outcome_counts=dict.fromkeys(range(outcome_count), 1))
        for index in range(20):
            result = replace(create_result(None, index), tally=tally)
            entry = wrap_results(get_key(sweep), {index: result})
            committer.add_result(entry, lambda key, _: committed_keys.append(key))
    task = asyncio.create_task(committer.serve())
    await wait_until(lambda: len(committed_keys) == 40)
    task.cancel()
    assert [result.key for result in host.entries[1].results] == [get_key(small)] * 20


@run_async
async def test_queued_batches_share_sums_unless_they_are_shared_or_committed(ledger):
    key, committed_keys = ledger.start_configuration(), []
    ledger.apply(create_batch(key, 4))
    committer = Committer(host := RecordingHost(ledger.state))
    for index in [0, 1, 3, 4, 5, 6, 2, 7, 8]:
        entry = replace(create_batch(key, index), is_shared=index == 8)
        committer.add_result(entry, lambda key, _: committed_keys.append(key))
    task = asyncio.create_task(committer.serve())
    await wait_until(lambda: len(committed_keys) == 9)
    task.cancel()
    [entry] = host.entries
    assert [x.sums.indices for x in entry.results] == [[0, 1, 3], [4], [5, 6], [2, 7], [8]]


def test_joined_entries_keep_each_unaudited_batch_with_its_worker(ledger):
    key = ledger.start_configuration()

    def create_entry(index, worker_id):
        unaudited = worker_id and UnauditedResults(worker_id, key, 0, {index: ("exact", "")})
        return replace(create_batch(key, index), is_shared=False, unaudited=unaudited)

    entry = create_entry(0, None)
    for index, worker_id in enumerate(["first", None, "first"], 1):
        entry = merge_entries(ledger.state, entry, create_entry(index, worker_id))
    assert (entry.sums.indices, list(entry.unaudited.fingerprints)) == ([0, 1, 2, 3], [1, 3])
    assert merge_entries(ledger.state, entry, create_entry(4, "second")) is None
