"""The order in which a host commits the results of several users."""

import asyncio

import pytest
from msgspec.structs import replace

from qpunet.ledger.entries import APPLIED
from qpunet.scheduler.attestations import attest_result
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
    committer = Committer(host, verify_batch=None)
    for sweep, outcome_count in [(large, 40_000), (small, 0)]:
        ledger.apply(sweep)
        tally = Tally(outcome_counts=dict.fromkeys(range(outcome_count), 1))
        for index in range(20):
            entry = create_batch(get_key(sweep), index)
            entry = replace(entry, result=replace(entry.result, tally=tally))
            committer.add_result(entry, False, lambda key, _: committed_keys.append(key))
    task = asyncio.create_task(committer.serve())
    await wait_until(lambda: len(committed_keys) == 40)
    task.cancel()
    assert [result.key for result in host.entries[1].host_results] == [get_key(small)] * 20


@pytest.mark.parametrize(("correct_seed", "refuted_id"), [(0, "late"), (1, "first"), (2, None)])
@run_async
async def test_a_replay_decides_which_of_two_workers_is_refuted(ledger, correct_seed, refuted_id):
    key, is_settled = ledger.start_configuration(shots=300), asyncio.Event()
    plan = ledger.state.get_plan(key)

    async def append_entry(entry):
        return ledger.apply(entry)

    async def verify_batch(key, index, digest):
        is_correct = digest == create_batch(key, index, seed=correct_seed).result.shot_digest
        if is_correct or digest != ledger.state.get_batch_digest(key, index):
            is_settled.set()
        return is_correct

    host = RecordingHost(ledger.state)
    host.append = append_entry
    committer = Committer(host, verify_batch)
    for index, seed, worker_id in [(0, 0, "first"), (1, 0, "first"), (0, 1, "late")]:
        entry = attest_result(create_batch(key, index, seed=seed).pack(), plan, worker_id, False)
        committer.add_result(entry, True, lambda *_: None)
    task = asyncio.create_task(committer.serve())
    await asyncio.wait_for(is_settled.wait(), 60)
    task.cancel()
    assert list(ledger.state.refuted_workers.rows) == ([refuted_id] if refuted_id else [])
