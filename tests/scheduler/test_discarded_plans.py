"""A host that lags while a plan is replaced by one with equal programs and another decoder."""

import pytest

from qpunet.control.ledger.entries import CommitResults, SupersedePlan
from qpunet.spec.states import SupersessionCause
from qpunet.support.leases.orders import CancelLease
from tests.support.gateways import commit_plan, open_gateway, start_configuration
from tests.support.ledger_cluster import run_async


def replace_plan(ledger, key):
    ledger.apply(SupersedePlan(key, SupersessionCause.DECODER_CHANGED, 0))
    commit_plan(ledger, key, "2")


@pytest.mark.parametrize("is_worker", [False, True])
@run_async
async def test_a_delayed_result_of_a_discarded_plan_does_not_count(ledger, is_worker):
    key = start_configuration(ledger)
    async with open_gateway(ledger, is_worker) as host:
        host.finish_lease(await host.start_lease(key))
        host.release_holds()
    replace_plan(ledger, key)
    [entry] = host.list_commits()
    ledger.apply(CommitResults([entry]))
    assert ledger.state.get_status(key).prefix_length == 0


@run_async
async def test_a_host_that_applies_a_discard_and_a_plan_at_once_uses_the_new_plan(ledger):
    key = start_configuration(ledger)
    async with open_gateway(ledger, is_worker=False) as host:
        order = await host.start_lease(key)
        replace_plan(ledger, key)
        host.handle_change({key})
        assert not host.gateway.has_programs(key, "sample")
        assert CancelLease(order.lease_id, key) in await host.session.receive_orders()
        order = await host.start_lease(key)
        assert order.members[0].plan.decoder_version == "2"
        host.finish_lease(order)
    ledger.apply(CommitResults(host.list_commits()))
    assert ledger.state.get_status(key).prefix_length == 1


@run_async
async def test_a_lease_starts_without_a_member_whose_plan_was_discarded(ledger):
    discarded_key, key = ledger.start_configuration("discarded"), start_configuration(ledger)
    ledger.apply(SupersedePlan(discarded_key, SupersessionCause.PLAN_UNUSABLE, 0))
    async with open_gateway(ledger, is_worker=False) as host:
        order = await host.start_lease(discarded_key, key)
    assert [programs.source.key for programs in order.members] == [key]
