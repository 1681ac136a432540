"""A real gateway with one session, whose leader and committer the test replaces."""

import asyncio
import contextlib
import itertools
from unittest.mock import Mock

from msgspec.structs import replace

from qpunet.control.ledger.entries import CommitPlan
from qpunet.control.scheduler.gateway import Gateway
from qpunet.control.scheduler.protocol import Assignment, Grant, Release, ResultsHeld
from qpunet.spec.batches import LinkStatistics, Tally
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.support.leases.reports import BatchFinished, ExecutorInfo, LeaseEnded
from tests.support.ledger_entries import create_plan, create_result, create_sweep, get_key

SUMMARY_JSON = '{"links": [], "observable_count": 0, "measurement_count": 0}'


def commit_plan(ledger, key, decoder_version, **options):
    plan = replace(create_plan(key).plan, summary_json=SUMMARY_JSON, engine_version=ENGINE_VERSION)
    ledger.apply(CommitPlan(key, replace(plan, decoder_version=decoder_version), **options))


def start_configuration(ledger, name="sweep", **options):
    ledger.apply(sweep := create_sweep(name, shots=300))
    commit_plan(ledger, get_key(sweep), "1", **options)
    return get_key(sweep)


class GatewayHost:
    """`handle_change` is the gateway's listener to the ledger."""

    def __init__(self, ledger, is_worker, is_computing, credential, **fields):
        self.gateway = Gateway(Mock(state=ledger.state))
        [self.handle_change] = self.gateway.host.subscribe.call_args.args
        self.handle_change(None)
        self.gateway.committer = Mock(take_shared_bytes=lambda size: False)
        info = ExecutorInfo("name", "machine", 1, 1, 1, is_computing=is_computing, **fields)
        self.session = self.gateway.open_session(info, is_worker=is_worker, credential=credential)
        self._lease_ids = itertools.count()

    def assign_lease(self, *keys, kind="run", indices=(0,), **options):
        assignment = Assignment(next(self._lease_ids), kind, "sample", keys, indices, **options)
        self.send_grant(assignments=[(self.session.session_id, assignment)])

    async def start_lease(self, *keys, **options):
        self.assign_lease(*keys, **options)
        [order] = await self.session.receive_orders()
        return order

    def report_batch(self, order, index, seed=0):
        key = order.members[0].source.key
        statistics = LinkStatistics(qpu_occupied_time=[0, 0], qpu_stall_time=[0, 0])
        tally = Tally(100, qpu_detection_events=[0, 0])
        result = create_result(key, index, seed=seed)
        result = replace(result, link_statistics=statistics, tally=tally)
        self.session.send_reports([BatchFinished(order.lease_id, key, index, result)])

    def finish_lease(self, order, seed=0):
        for index in order.indices:
            self.report_batch(order, index, seed)
        self.session.send_reports([LeaseEnded(order.lease_id)])

    def send_grant(self, **fields):
        self.gateway._handle_grant(Grant(position=self.gateway.host.state.position, **fields))

    def take_events(self, event_type):
        events = self.gateway._take_update(0, 0).events
        return [event for _, event in events if isinstance(event, event_type)]

    def release_holds(self):
        self.send_grant(releases=[Release(x.hold_id) for x in self.take_events(ResultsHeld)])

    def list_committed_indices(self):
        return [entry.sums.indices for entry in self.list_commits()]

    def list_commits(self):
        return [call.args[0] for call in self.gateway.committer.add_result.call_args_list]


@contextlib.asynccontextmanager
async def open_gateway(ledger, is_worker=True, is_computing=True, credential=None, **fields):
    host = GatewayHost(ledger, is_worker, is_computing, credential, **fields)
    try:
        async with asyncio.timeout(60):
            yield host
    finally:
        await host.gateway.tasks.cancel()
