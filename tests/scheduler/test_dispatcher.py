"""The leader's handling of updates that arrive late or twice, on a real host."""

from unittest.mock import Mock

import pytest

from qpunet.deployment.hosts import create_local_hosts
from qpunet.errors import UnavailableError
from qpunet.leases.reports import Availability, ExecutorInfo, Prepared
from qpunet.replication.etcd.binary import find_etcd
from qpunet.replication.host import LedgerHost
from qpunet.scheduler.dispatcher import Dispatcher
from qpunet.scheduler.protocol import UPDATE, Empty, HostUpdate, SessionClosed, SessionOpened
from qpunet.scheduler.scheduler import Scheduler
from qpunet.scheduler.status import GET_SCHEDULER_STATUS
from tests.support.ledger_cluster import run_async, wait_until
from tests.support.ledger_entries import BATCH_SIZE, create_plan, create_sweep, get_key


@run_async
async def test_a_delayed_update_does_not_release_newer_leases(tmp_path):
    host = LedgerHost(*create_local_hosts(tmp_path, 1), find_etcd())
    Dispatcher(host)

    def send_update(stream_id, sequence_number, *events):
        update = HostUpdate(host.name, stream_id, sequence_number, [(0, x) for x in events])
        return host.call_leader(UPDATE, update)

    await host.start()
    try:
        await wait_until(lambda: host.is_leader)
        await host.append(sweep := create_sweep("a", shots=4 * BATCH_SIZE))
        await host.append(create_plan(get_key(sweep)))
        opening_events = [
            SessionOpened(ExecutorInfo("executor", "machine", 8, 8, 1 << 30), is_worker=False),
            Prepared(get_key(sweep), "sample", 4),
            Availability(accepts_compilations=True, accepts_runs=True),
        ]
        await send_update(2, 0, *opening_events)
        await send_update(2, 1)
        for position in [(1, 2), (2, 1), (2, 3), (1, 0), (2, 0)]:
            events = [SessionClosed()] if position[1] else opening_events[:1]
            with pytest.raises(UnavailableError, match="previous update"):
                await send_update(*position, *events)
        await send_update(2, 2)
        status = await host.call_leader(GET_SCHEDULER_STATUS, Empty())
        assert status.leased_batch_counts == {"alice": 4}
    finally:
        await host.stop()


@pytest.mark.parametrize(
    ("worker_flags", "expected"), [([], True), ([True], True), ([False], False)]
)
@run_async
async def test_a_host_without_a_session_may_still_bring_a_machine(
    tmp_path, monkeypatch, worker_flags, expected
):
    monkeypatch.setattr(Scheduler, "review_restrictions", review_restrictions := Mock())
    host = LedgerHost(*create_local_hosts(tmp_path, 1), find_etcd())
    dispatcher, info = Dispatcher(host), ExecutorInfo("executor", "machine", 8, 8, 1 << 30)
    await host.start()
    try:
        await wait_until(lambda: host.is_leader and host.state.members)
        events = [(0, SessionOpened(info, is_worker)) for is_worker in worker_flags]
        await host.call_leader(UPDATE, HostUpdate(host.name, 1, 0, events))
        term = dispatcher._get_term()
        term.reviewed_at = float("-inf")
        dispatcher._review_term(term)
    finally:
        await host.stop()
    review_restrictions.assert_called_with(expected)
