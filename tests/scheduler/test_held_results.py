"""What a host does with workers' results and with audits."""

import time
from unittest import mock

import pytest
from msgspec.structs import replace

from qpunet.control.ledger.entries import (
    AddWorkerCredential,
    CancelSweep,
    RenewWorkerCredential,
    RevokeWorkerCredential,
)
from qpunet.control.ledger.worker_credentials import WorkerCredential
from qpunet.control.scheduler import gateway
from qpunet.control.scheduler.ledger_feed import LedgerFeed
from qpunet.control.scheduler.protocol import AuditFinished, HoldEnded, Release, ResultsHeld
from qpunet.control.scheduler.scheduler import Scheduler
from qpunet.support.leases.reports import MemberFailed
from tests.support.gateways import commit_plan, open_gateway, start_configuration
from tests.support.ledger_cluster import run_async, wait_until
from tests.support.ledger_entries import create_batch, create_sweep, get_key


@pytest.mark.parametrize("decision", ["release", "discard", "cancellation"])
@run_async
async def test_a_workers_batches_are_committed_only_after_their_release(ledger, decision):
    key = start_configuration(ledger)
    async with open_gateway(ledger) as host:
        host.finish_lease(await host.start_lease(key, indices=(0, 1)))
        [event] = host.take_events(ResultsHeld)
        assert list(event.fingerprints) == [0, 1] and not host.list_commits()
        if decision == "discard":
            host.send_grant(discards=[event.hold_id])
        elif decision == "cancellation":
            ledger.apply(CancelSweep(key.sweep_id))
            host.handle_change({key})
        host.send_grant(releases=[Release(event.hold_id)] * 2)
        assert host.list_committed_indices() == [[0, 1]] * (decision == "release")
        for call in host.gateway.committer.add_result.call_args_list:
            assert not host.take_events(HoldEnded)
            call.args[1](key, None)
        assert host.take_events(HoldEnded) == [HoldEnded(event.hold_id)]


@run_async
async def test_the_batches_of_an_unfinished_lease_outlive_its_session(ledger):
    key = start_configuration(ledger)
    async with open_gateway(ledger) as host:
        host.report_batch(await host.start_lease(key, indices=(0, 1)), 0)
        host.session.close()
        host.take_events(ResultsHeld)
        host.gateway.held_results.queue_state()  # As for a new leader.
        host.release_holds()
        assert host.list_committed_indices() == [[0]]


@run_async
async def test_a_new_leader_learns_the_age_of_a_hold(ledger):
    key = start_configuration(ledger)
    async with open_gateway(ledger) as host:
        host.finish_lease(await host.start_lease(key))
        assert [event.age_s for event in host.take_events(ResultsHeld)] == [0]
        with mock.patch("time.monotonic", return_value=time.monotonic() + 100):
            host.gateway.held_results.queue_state()
        [event] = host.take_events(ResultsHeld)
        assert event.age_s >= 100


@run_async
async def test_holds_and_votes_reach_a_new_leader_before_the_rest_of_the_state(ledger, monkeypatch):
    monkeypatch.setattr(gateway, "_STATE_EVENTS_PER_UPDATE", 1)
    key = start_configuration(ledger)
    async with open_gateway(ledger) as host:
        host.finish_lease(await host.start_lease(key))
        order = await host.start_lease(key, indices=(1,))
        host.gateway._queue_state()
        updates = [host.gateway._take_update(0, 0)]
        host.finish_lease(await host.start_lease(key, is_audit=True))
        host.finish_lease(order)
        while updates[-1].is_partial:
            updates.append(host.gateway._take_update(0, len(updates)))
    names = [[type(event).__name__ for _, event in update.events] for update in updates]
    assert names[:2] == [
        ["SessionOpened", "Availability", "ResultsHeld"],
        ["Assignment", "AuditFinished"],
    ]
    assert "ResultsHeld" in names[-1] and "LeaseEnded" in names[-1]
    assert not any("LeaseEnded" in earlier for earlier in names[:-1])


@pytest.mark.parametrize("seed", [0, 1])
@run_async
async def test_a_batch_that_contradicts_the_ledger_is_audited_itself(ledger, seed):
    key = start_configuration(ledger)
    async with open_gateway(ledger) as host:
        host.finish_lease(await host.start_lease(key, indices=(0, 1)), seed)
        ledger.apply(create_batch(key, 1))
        host.release_holds()
        if seed:
            [event] = host.take_events(ResultsHeld)
            assert event.conflicting_indices == (1,) and not host.list_commits()
            host.send_grant(releases=[Release(event.hold_id)])
        assert host.list_committed_indices() == [[0, 1]]


@pytest.mark.parametrize("is_worker", [False, True])
@run_async
async def test_an_audit_commits_nothing(ledger, is_worker):
    key = start_configuration(ledger)
    async with open_gateway(ledger, is_worker) as host:
        for seed in (0, 0, 1):
            host.finish_lease(await host.start_lease(key, is_audit=True), seed)
        first, second, third = (x.fingerprints for x in host.take_events(AuditFinished))
        assert first == second != third and not host.list_commits()


@pytest.mark.parametrize("is_computing", [False, True])
@run_async
async def test_only_a_computing_host_audits_without_disk_space(ledger, is_computing):
    key = start_configuration(ledger)
    async with open_gateway(ledger, is_worker=False, is_computing=is_computing) as host:
        host.gateway.host.get_status().has_space = False
        if is_computing:
            assert (await host.start_lease(key, is_audit=True)).indices == (0,)
        else:
            host.assign_lease(key, is_audit=True)
            await wait_until(lambda: not host.session.leases)
            assert [failure.cause for failure in host.take_events(MemberFailed)] == ["transient"]


@pytest.mark.parametrize("is_self_audited", [False, True])
@run_async
async def test_no_plan_starts_from_a_self_audited_one(ledger, is_self_audited):
    source = start_configuration(ledger, is_self_audited=is_self_audited)
    ledger.apply(sweep := create_sweep("copy"))
    async with open_gateway(ledger, is_worker=False) as host:
        order = await host.start_lease(get_key(sweep), kind="plan", indices=(), plan_source=source)
    assert (order.serialized_plan is None) == is_self_audited


@run_async
async def test_a_windows_latest_batch_is_the_last_one_reported(ledger):
    """The lease of batch 0 stalls, so it ends after the others, when the worker is lost."""
    ledger.apply(sweep := create_sweep("sweep", shots=3300))
    commit_plan(ledger, key := get_key(sweep), "1")
    async with open_gateway(ledger) as host:
        host.report_batch(await host.start_lease(key, indices=(0, 1)), 0)
        host.finish_lease(await host.start_lease(key, indices=tuple(range(2, 33))))
        host.session.close()
        events = host.take_events(ResultsHeld)
    scheduler = Scheduler()
    LedgerFeed(scheduler, ledger.state).update_key(key)
    for event in events:
        scheduler.handle_event("host", 0, event, now=0)
    scheduler.grant_leases(now=0)
    [window] = scheduler.queue.works[key].windows
    assert 32 in window.rounds[0]


@pytest.mark.parametrize("event", ["none", "revocation", "expiry", "late revocation"])
@run_async
async def test_no_held_batch_of_a_revoked_or_expired_file_counts(ledger, event):
    """A late revocation precedes the commit in the ledger, but reaches this host after it."""
    key, credential = start_configuration(ledger), WorkerCredential("hash", "admin", 0, 1e12)
    ledger.apply(AddWorkerCredential(credential))
    async with open_gateway(ledger, credential=credential) as host:
        host.finish_lease(await host.start_lease(key))
        if event == "revocation":
            ledger.apply(RevokeWorkerCredential("hash"))
        elif event == "expiry":
            ledger.apply(RenewWorkerCredential("hash", 1))
        host.release_holds()
        if event == "late revocation":
            ledger.apply(RevokeWorkerCredential("hash"))
        for entry in host.list_commits():
            ledger.apply(entry)
    assert ledger.state.get_status(key).committed_shots == (100 if event == "none" else 0)


@pytest.mark.parametrize(
    ("decoder", "audits_host", "is_held", "is_reproducible"),
    [
        ("matching", False, False, True),
        ("plugin:random", True, False, False),
        ("plugin:undeclared", False, False, False),
        ("plugin:undeclared", True, True, True),
    ],
)
@run_async
async def test_a_plugins_counts_are_compared_only_after_an_audit(
    ledger, decoder, audits_host, is_held, is_reproducible
):
    sweep = create_sweep("sweep", shots=300)
    spec = replace(sweep.configurations[0], configuration_json=f'{{"decoder":"{decoder}"}}')
    ledger.apply(replace(sweep, configurations=[spec]))
    commit_plan(ledger, key := get_key(sweep), "1")
    decoders = frozenset(["plugin:random"])
    async with open_gateway(ledger, is_worker=False, nondeterministic_decoders=decoders) as host:
        host.send_grant(audits_host=audits_host)
        host.finish_lease(await host.start_lease(key))
        assert bool(host.list_commits()) != is_held
        host.release_holds()
        assert [entry.is_reproducible for entry in host.list_commits()] == [is_reproducible]
