"""The leader's own lack of memory, or its clock, ends no configuration or estimate."""

from unittest.mock import Mock

import pytest

from qpunet.control.ledger.entries import AddWorkerCredential, RevokeWorkerCredential
from qpunet.control.ledger.worker_credentials import WorkerCredential
from qpunet.control.scheduler import estimate_publisher, ledger_feed
from qpunet.control.scheduler.scheduler import Scheduler
from tests.scheduler.test_dispatcher import list_verdicts_after_failure, start_leader
from tests.support.ledger_cluster import run_async
from tests.support.ledger_entries import create_sweep, get_key


def test_a_configuration_is_queued_once_the_leader_has_memory_again(ledger, monkeypatch):
    ledger.apply(sweep := create_sweep("a"))
    feed = ledger_feed.LedgerFeed(scheduler := Scheduler(), ledger.state)
    with monkeypatch.context() as patch:
        patch.setattr(ledger_feed, "derive_traits", Mock(side_effect=MemoryError))
        while feed.update_next():
            pass
    assert not feed.failures
    feed.retry_postponed()
    assert feed.update_next() and get_key(sweep) in scheduler.queue.works


def test_a_lack_of_memory_ends_no_estimate(monkeypatch):
    monkeypatch.setattr(estimate_publisher, "build_publication", Mock(side_effect=MemoryError))
    with pytest.raises(MemoryError):
        estimate_publisher.build_judgement(None, None)


@pytest.mark.parametrize(("is_revoked", "expected"), [(False, []), (True, ["failed"])])
@run_async
async def test_work_waits_for_a_worker_whose_file_has_only_expired(tmp_path, is_revoked, expected):
    async with start_leader(tmp_path) as (host, dispatcher):
        await host.append(AddWorkerCredential(WorkerCredential("hash", "ada", 0, expires_at=1)))
        if is_revoked:
            await host.append(RevokeWorkerCredential("hash"))
        await host.append(sweep := create_sweep("a"))
        assert list_verdicts_after_failure(dispatcher, get_key(sweep), host.name) == expected
