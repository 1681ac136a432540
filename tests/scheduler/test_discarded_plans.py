"""A host that lags while a plan is replaced by one with equal programs and another decoder."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from qpunet.leases.orders import CancelLease
from qpunet.leases.reports import BatchFinished, ExecutorInfo, RunFinished
from qpunet.ledger.entries import (
    CancelSweep,
    CommitPlan,
    CommitResults,
    EndConfiguration,
    RecomputeConfiguration,
    RefuteBatch,
)
from qpunet.ledger.state import format_row_key
from qpunet.scheduler.estimate_publisher import build_publication
from qpunet.scheduler.gateway import Gateway
from qpunet.scheduler.protocol import Assignment
from qpunet.scheduler.searches import label_search_result
from qpunet.scheduler.session_lease import SessionLease
from qpunet.spec.batches import LinkStatistics, Tally
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.estimates import RunResult
from qpunet.spec.states import REJECTED_PLAN_REASON
from tests.support.ledger_cluster import run_async
from tests.support.ledger_entries import create_batch, create_plan, create_sweep, get_key

SUMMARY_JSON = '{"links": [], "observable_count": 0, "measurement_count": 0}'


def commit_plan(ledger, key, decoder_version):
    plan = replace(create_plan(key).plan, summary_json=SUMMARY_JSON, engine_version=ENGINE_VERSION)
    ledger.apply(CommitPlan(key, replace(plan, decoder_version=decoder_version)))


def start_phase(ledger, phase):
    ledger.apply(sweep := create_sweep("sweep", shots=100, estimate_precision=1.3))
    commit_plan(ledger, key := get_key(sweep), "1")
    if phase == "estimate":
        ledger.apply(create_batch(key, 0, errors=0))
        ledger.apply(build_publication(ledger.state, key))
    return key


def replace_plan(ledger, key, phase):
    if phase == "sample":
        ledger.apply(RecomputeConfiguration(key, "no machine has version 1"))
        commit_plan(ledger, key, "2")
    else:
        ledger.apply(RefuteBatch(key, 0, "another digest"))
        hidden_key = ledger.state.replacements[format_row_key(key)].key
        commit_plan(ledger, hidden_key, "2")
        ledger.apply(create_batch(hidden_key, 0, errors=0))
        ledger.apply(build_publication(ledger.state, key))
    assert ledger.state.get_phase(key) == phase


@contextlib.asynccontextmanager
async def open_gateway(ledger):
    """Yield a gateway whose commits stay pending, a session and the ledger's change listener."""
    gateway = Gateway(Mock(state=ledger.state), Mock())
    [handle_change] = gateway.host.subscribe.call_args.args
    handle_change(None)
    gateway.committer = Mock()
    session = gateway.open_session(ExecutorInfo("host", "host", 1, 1, 1), is_worker=False)
    try:
        async with asyncio.timeout(60):
            yield gateway, session, handle_change
    finally:
        await gateway.tasks.cancel()


async def start_lease(gateway, session, key, phase):
    lease_id = len(session.leases)
    assignment = Assignment(lease_id, "run", phase, (key,), (0,))
    session.leases[lease_id] = SessionLease(gateway, session, assignment)
    session.leases[lease_id].start(gateway.host.state.position)
    [order] = await session.receive_orders()
    return order


def report_result(gateway, session, order):
    """Return the entry with which the host commits the result of `order`."""
    key = order.members[0].source.key
    if order.phase == "sample":
        statistics = LinkStatistics(qpu_occupied_time=[0, 0], qpu_stall_time=[0, 0])
        tally = Tally(100, qpu_detection_events=[0, 0])
        result = replace(create_batch(key, 0).result, link_statistics=statistics, tally=tally)
        session.send_reports([BatchFinished(order.lease_id, key, 0, result)])
    else:
        session.send_reports([RunFinished(order.lease_id, key, 0, RunResult(1e-9, 0, 0, 1))])
    return CommitResults([gateway.committer.add_result.call_args.args[0]], [])


def count_results(state, key, phase):
    if phase == "sample":
        return state.get_status(key).prefix_length
    return len(state.get_estimate_runs(state.get_estimate(key).runs_key))


@pytest.mark.parametrize("phase", ["sample", "estimate"])
@run_async
async def test_a_delayed_result_of_a_discarded_plan_does_not_count(ledger, phase):
    key = start_phase(ledger, phase)
    async with open_gateway(ledger) as (gateway, session, _):
        entry = report_result(gateway, session, await start_lease(gateway, session, key, phase))
    replace_plan(ledger, key, phase)
    ledger.apply(entry)
    assert count_results(ledger.state, key, phase) == 0


@pytest.mark.parametrize("phase", ["sample", "estimate"])
@run_async
async def test_a_host_that_applies_a_discard_and_a_plan_at_once_uses_the_new_plan(ledger, phase):
    key = start_phase(ledger, phase)
    async with open_gateway(ledger) as (gateway, session, handle_change):
        order = await start_lease(gateway, session, key, phase)
        replace_plan(ledger, key, phase)
        handle_change({key})
        assert not gateway.has_programs(key, phase)
        assert CancelLease(order.lease_id, key) in await session.receive_orders()
        order = await start_lease(gateway, session, key, phase)
        assert order.members[0].plan.decoder_version == "2"
        ledger.apply(report_result(gateway, session, order))
    assert count_results(ledger.state, key, phase) == 1


@run_async
async def test_a_lease_starts_without_a_member_whose_plan_was_discarded(ledger):
    discarded_key = ledger.start_configuration("discarded")
    key = start_phase(ledger, "sample")
    ledger.apply(RecomputeConfiguration(discarded_key, "no machine has version 1"))
    async with open_gateway(ledger) as (gateway, session, _):
        assignment = Assignment(0, "run", "sample", (discarded_key, key), (0,))
        session.leases[0] = SessionLease(gateway, session, assignment)
        session.leases[0].start(ledger.state.position)
        [order] = await session.receive_orders()
    assert [programs.source.key for programs in order.members] == [key]


async def plan_on_host(ledger, search_results=(), **options):
    """Return the order and the committed plan of a host's plan lease with `options`."""
    ledger.apply(sweep := create_sweep("copy", shots=100))
    async with open_gateway(ledger) as (gateway, session, _):
        gateway.committer, key = AsyncMock(), get_key(sweep)
        gateway.search_results.update(search_results)
        assignment = Assignment(0, "plan", "sample", (key,), **options)
        lease = session.leases[0] = SessionLease(gateway, session, assignment)
        lease.start(ledger.state.position)
        [order] = await session.receive_orders()
        await lease._commit_plan(
            order.source, replace(create_plan(key).plan, summary_json=SUMMARY_JSON)
        )
        return order, gateway.committer.commit_plan.call_args.args[0].plan


@pytest.mark.parametrize("is_refuted", [False, True])
@run_async
async def test_a_hosts_copy_of_an_unaudited_plan_keeps_its_planner(ledger, is_refuted):
    ledger.apply(sweep := create_sweep("source", shots=100))
    plan = replace(create_plan(None).plan, is_from_worker=True, planner_id="worker")
    ledger.apply(CommitPlan(get_key(sweep), plan))
    if is_refuted:
        ledger.state.refuted_workers["worker"] = "a wrong batch"
    order, copy = await plan_on_host(ledger, plan_source=get_key(sweep))
    expected = (None, None) if is_refuted else (plan.serialized_plan, "worker")
    assert (order.serialized_plan, copy.planner_id) == expected


@run_async
async def test_a_hosts_plan_from_a_shared_search_result_is_audited(ledger):
    order, plan = await plan_on_host(ledger, {"search": b"from a worker"}, search_key="search")
    assert order.search_result is None or plan.is_from_worker


@pytest.mark.parametrize("is_from_worker", [False, True])
@run_async
async def test_a_host_plans_only_from_a_hosts_search_result(ledger, is_from_worker):
    results = {"search": label_search_result(b"host:content", is_from_worker)}
    order, _ = await plan_on_host(ledger, results, search_key="search")
    assert order.search_result == (None if is_from_worker else b"host:content")


@pytest.mark.parametrize("source_state", ["running", "cancelled", "refused"])
@run_async
async def test_a_host_does_not_copy_a_rejected_plan(ledger, source_state):
    ledger.apply(sweep := create_sweep("source", shots=200))
    plan = replace(create_plan(None).plan, is_from_worker=True, planner_id="worker")
    ledger.apply(CommitPlan(key := get_key(sweep), plan))
    ledger.apply(create_batch(key, 0))
    ledger.apply(RecomputeConfiguration(key, REJECTED_PLAN_REASON, needs_host_plan=True))
    if source_state == "cancelled":
        ledger.apply(CancelSweep(key.sweep_id))
    elif source_state == "refused":
        hidden_key = ledger.state.replacements[format_row_key(key)].key
        ledger.apply(EndConfiguration(hidden_key, "refused", "no plan meets max_ebits"))
    order, copy = await plan_on_host(ledger, plan_source=key)
    assert ledger.state.get_status(key).state == source_state
    assert (order.serialized_plan, copy.planner_id) == (None, None)
