"""The leader's handling of the hosts' updates, on a real host."""

import asyncio
import contextlib
import math
import time
from unittest.mock import Mock

import pytest

from qpunet.control.ledger.entries import RegisterCertificate, RequestEstimates
from qpunet.control.replication.etcd.binary import find_etcd
from qpunet.control.replication.host import LedgerHost
from qpunet.control.scheduler import gateway
from qpunet.control.scheduler.dispatcher import Dispatcher
from qpunet.control.scheduler.estimate_publisher import build_publication
from qpunet.control.scheduler.gateway import Gateway
from qpunet.control.scheduler.protocol import (
    UPDATE,
    Empty,
    Grant,
    HostUpdate,
    SessionClosed,
    SessionOpened,
)
from qpunet.control.scheduler.scheduler import Scheduler
from qpunet.control.scheduler.status import GET_SCHEDULER_STATUS
from qpunet.operations.hosts import create_local_hosts
from qpunet.support.errors import UnavailableError
from qpunet.support.leases.reports import Availability, ExecutorInfo, MemberFailed, Prepared
from tests.support.ledger_cluster import run_async, wait_until
from tests.support.ledger_entries import (
    BATCH_SIZE,
    create_batch,
    create_plan,
    create_sweep,
    get_key,
)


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
        dispatcher._review_term(term, time.monotonic())
    finally:
        await host.stop()
    review_restrictions.assert_called_with(expected, -1)


@contextlib.asynccontextmanager
async def start_leader(directory):
    host = LedgerHost(*create_local_hosts(directory, 1), find_etcd())
    dispatcher = Dispatcher(host)
    await host.start()
    try:
        await wait_until(lambda: host.is_leader and host.state.certificates.rows)
        await wait_until(lambda: host.membership_index)
        await host.call_leader(UPDATE, HostUpdate(host.name, 0, 0, []))
        yield host, dispatcher
    finally:
        await host.stop()


@pytest.mark.parametrize("is_silent", [False, True])
@run_async
async def test_a_host_that_answers_no_heartbeat_loses_its_leases_sooner(tmp_path, is_silent):
    async with start_leader(tmp_path) as (host, dispatcher):
        await host.call_leader(UPDATE, HostUpdate("other", 0, 0, []))
        host.list_silent_hosts = lambda: ["other"] * is_silent
        term = dispatcher._get_term()
        term.streams["other"].updated_at = time.monotonic() - 1.6
        dispatcher._review_term(term, time.monotonic() - 1)  # The leader itself has paused.
        assert "other" in term.streams
        dispatcher._review_term(term, time.monotonic())
        assert ("other" in term.streams) != is_silent


@run_async
async def test_a_host_with_many_workers_keeps_its_leases_through_a_pause_of_3_seconds(tmp_path):
    async with start_leader(tmp_path) as (host, dispatcher):
        infos = (ExecutorInfo(f"node{i}:1", f"node{i}:1", 8, 8, 1 << 30) for i in range(500))
        events = list(enumerate(SessionOpened(info, is_worker=True) for info in infos))
        await host.call_leader(UPDATE, HostUpdate("other", 0, 0, events), 30)
        host.list_silent_hosts = lambda: ["other"]
        term = dispatcher._get_term()
        updated_at = term.streams["other"].updated_at
        dispatcher._review_term(term, updated_at + 3)
        assert "other" in term.streams
        dispatcher._review_term(term, updated_at + 5)
        assert "other" not in term.streams


@run_async
async def test_a_host_repeats_its_state_only_for_another_leader(tmp_path):
    async def send_update(leader_name, method, update, timeout):
        positions.append((leader_name, update.sequence_number))
        host.leader_name = "b" if len(positions) >= 4 else None
        await asyncio.sleep(math.inf if host.leader_name else 0.2)
        host.leader_name = "a"
        return Grant()

    async with start_leader(tmp_path) as (leader, _):
        host, positions = Mock(state=leader.state, leader_name="a", is_disk_hung=False), []
        host.call = send_update
        task = asyncio.create_task(Gateway(host).serve())
        await wait_until(lambda: len(positions) >= 5)
        task.cancel()
        await asyncio.wait([task])
    assert positions[:5] == [("a", 0), ("a", 1), ("a", 2), ("a", 3), ("b", 0)]


@run_async
async def test_a_host_that_its_leader_cannot_call_ends_its_stream(tmp_path, monkeypatch):
    async def send_update(*_):
        host.leader_name = None
        try:
            await asyncio.Event().wait()
        finally:
            has_ended.set()

    monkeypatch.setattr(gateway, "_MAX_LEADERLESS_S", 0.2)
    async with start_leader(tmp_path) as (leader, _):
        host = Mock(state=leader.state, leader_name="a", is_disk_hung=False, call=send_update)
        has_ended, task = asyncio.Event(), asyncio.create_task(Gateway(host).serve())
        try:
            await wait_until(has_ended.is_set)
        finally:
            task.cancel()
            await asyncio.wait([task])


@pytest.mark.xfail(raises=AssertionError, reason="all leases but audits wait for every host")
@run_async
async def test_a_new_sweep_starts_while_another_host_sends_its_state(tmp_path):
    async with start_leader(tmp_path) as (host, dispatcher):
        await host.call_leader(UPDATE, HostUpdate("other", 1, 0, [], is_partial=True))
        await host.append(sweep := create_sweep("a"))  # The other host can have no lease of it.
        term, info = dispatcher._get_term(), ExecutorInfo("executor", "machine", 8, 8, 1 << 30)
        term.feed.update_key(get_key(sweep))
        events = [(0, SessionOpened(info, False)), (0, Availability(True, True))]
        grant = await host.call_leader(UPDATE, HostUpdate(host.name, 1, 0, events))
        assert grant.assignments


@run_async
async def test_no_batch_is_leased_until_a_hosts_state_is_complete(tmp_path):
    async with start_leader(tmp_path) as (host, dispatcher):
        await host.append(sweep := create_sweep("a"))
        await host.append(create_plan(get_key(sweep)))
        info = ExecutorInfo("executor", "machine", 8, 8, 1 << 30)
        events = (
            SessionOpened(info, False),
            Availability(True, True),
            Prepared(get_key(sweep), "sample", 4),
        )
        update = HostUpdate(host.name, 1, 0, [(0, event) for event in events], is_partial=True)
        assert not (await host.call_leader(UPDATE, update)).assignments
        await host.call_leader(UPDATE, HostUpdate(host.name, 1, 1, []))
        term = dispatcher._get_term()
        await wait_until(
            lambda: (
                dispatcher._grant_leases(term, host.name)
                or term.scheduler.get_status(0).leased_batch_counts
            )
        )


def list_verdicts_after_failure(dispatcher, key, host_name, decoder=None):
    """Let the only executor, of `host_name`, lack `decoder` or else the memory for `key`."""
    term = dispatcher._get_term()
    scheduler, info = term.scheduler, ExecutorInfo("executor", "machine", 8, 8, 1 << 30)
    term.feed.update_key(key)
    for event in (SessionOpened(info, is_worker=False), Availability(True, True)):
        scheduler.handle_event(host_name, 0, event, 0)
    scheduler.grant_leases(0)
    [(_, lease)] = scheduler.grants[host_name].assignments
    failure = MemberFailed(lease.lease_id, key, "unsupported", "cause", 0 if decoder else 1 << 31)
    scheduler.handle_event(host_name, 0, failure, 0)
    scheduler.queue.works[key].restriction.decoder = decoder
    dispatcher._review_term(term, time.monotonic())
    return [verdict.state for verdict in scheduler.verdicts.values()]


@pytest.mark.parametrize("has_lost_host", [False, True])
@pytest.mark.parametrize("is_earlier_sweep", [False, True])
@run_async
async def test_unsupported_work_waits_for_the_successor_of_a_lost_host(
    tmp_path, has_lost_host, is_earlier_sweep
):
    async with start_leader(tmp_path) as (host, dispatcher):
        if has_lost_host:  # A revoked certificate is a change of the members.
            former_index = host.state.position.index
            await host.append(RegisterCertificate("former", "1"))
            await wait_until(lambda: host.membership_index > former_index)
        await host.append(sweep := create_sweep("a"))
        if is_earlier_sweep:
            host._driver.mark.record_membership(
                host.state.position.index, host.state.position.epoch
            )
        await host.append(RequestEstimates(sweep.sweep_id, [0], 1.3, host.state.position.index))
        dispatcher._handle_ledger_change(None)  # A new term reads the queue again.
        verdicts = list_verdicts_after_failure(dispatcher, get_key(sweep), host.name)
        assert verdicts == ([] if has_lost_host and is_earlier_sweep else ["failed"])


@run_async
async def test_estimate_without_its_decoder_can_be_requested_again(tmp_path):
    async with start_leader(tmp_path) as (host, dispatcher):
        await host.append(sweep := create_sweep("a", shots=BATCH_SIZE))
        key = get_key(sweep)
        for entry in (create_plan(key), create_batch(key, 0, errors=0)):
            await host.append(entry)
        await host.append(RequestEstimates(key.sweep_id, [0], 1.3, host.state.position.index))
        await host.append(build_publication(host.state, key))
        assert list_verdicts_after_failure(dispatcher, key, host.name, "missing")
        work, verdict = dispatcher._get_term().scheduler.verdicts.popitem()
        await dispatcher._end_key(work.key, work.phase, verdict)
        assert not host.state.get_estimate(key).is_active
        await host.append(RequestEstimates(key.sweep_id, [0], 1.3, host.state.position.index))
        assert host.state.get_estimate(key).is_active


@run_async
async def test_a_leader_leaves_most_workers_of_a_large_cluster_to_its_followers(tmp_path):
    async with start_leader(tmp_path) as (host, _):
        infos = (ExecutorInfo(f"{x}:1", f"{x}:1", 1, 1, 1) for x in range(1000))
        events = [(index, SessionOpened(info, is_worker=True)) for index, info in enumerate(infos)]
        for name in ("b", host.name):
            await host.call_leader(UPDATE, HostUpdate(name, 9, 0, []))
        follower = await host.call_leader(UPDATE, HostUpdate("a", 0, 0, events))
        leader = await host.call_leader(UPDATE, HostUpdate(host.name, 9, 1, []))
        assert 50 < leader.worker_limit < 200 and 400 < follower.worker_limit < 550
