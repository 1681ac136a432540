"""The order in which a host commits the results of several users."""

import asyncio

from msgspec.structs import replace

from qpunet.ledger.entries import APPLIED
from qpunet.scheduler.committer import Committer
from qpunet.spec.batches import Tally
from tests.support.ledger_cluster import run_async, wait_until
from tests.support.ledger_entries import create_batch, create_sweep, get_key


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
            entry = create_batch(get_key(sweep), index)
            entry = replace(entry, result=replace(entry.result, tally=tally))
            committer.add_result(entry, lambda key, _: committed_keys.append(key))
    task = asyncio.create_task(committer.serve())
    await wait_until(lambda: len(committed_keys) == 40)
    task.cancel()
    assert [result.key for result in host.entries[1].results] == [get_key(small)] * 20
