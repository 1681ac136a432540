"""The scheduler on the real state machine, with hosts that finish their leases in random order."""

import random

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from qpunet.control.ledger.entries import (
    CancelSweep,
    CommitEstimateRun,
    DiscardPlan,
    RequestEstimates,
    ReuseBatches,
)
from qpunet.control.ledger.reuse import find_batch
from qpunet.control.scheduler import ledger_feed
from qpunet.control.scheduler.estimate_publisher import build_publication
from qpunet.control.scheduler.protocol import Grant, SessionOpened
from qpunet.control.scheduler.scheduler import Scheduler
from qpunet.spec.estimates import RunResult
from qpunet.support.leases.reports import Availability, ExecutorInfo, LeaseEnded, Prepared
from tests.support.ledger_entries import create_batch, create_large_sweep, create_plan, create_sweep


class Cluster:
    def __init__(self, ledger, seed):
        self.ledger, self.state = ledger, ledger.state
        self.generator = random.Random(seed)
        self.hosts = {name: ([], {}) for name in "abc"}
        self.sweeps = []
        self.elect_leader()

    def elect_leader(self):
        self.scheduler = Scheduler(
            lambda *arguments: bool(find_batch(self.state, *arguments)),
            self.generator.getrandbits(60),
        )
        self.feed = ledger_feed.LedgerFeed(self.scheduler, self.state)
        self.events = {}

    def submit_sweep(self):
        choose = self.generator.choice
        sweep = create_sweep(
            str(len(self.sweeps)),
            shots=choose([100, 1500]),
            configuration_count=choose([1, 1, 4]),
            estimate_precision=choose([UNSET, 1.3]),
        )
        self.sweeps.append(replace(sweep, owner=choose(["ada", "bob"])))
        self.ledger.apply(self.sweeps[-1])

    def change_sweep(self):
        sweep_id = self.generator.choice(self.sweeps).sweep_id
        request = RequestEstimates(sweep_id, [0], 1.3, self.state.position.index)
        self.ledger.apply(self.generator.choice([CancelSweep(sweep_id), request, request]))

    def run_step(self):
        name = self.generator.choice(list(self.hosts))
        leases, prepared = self.hosts[name]
        if name not in self.events:
            opened = SessionOpened(ExecutorInfo(name, name, 2, 2, 0), is_worker=False)
            self.events[name] = [opened, *prepared.values(), Availability(True, True), *leases]
            for key in (*prepared, *(lease.keys[0] for lease in leases)):
                self.feed.update_key(key)
        events = self.events[name]
        if leases:
            self._finish_lease(lease := leases.pop(self.generator.randrange(len(leases))))
            if lease.kind == "prepare":
                prepared[lease.keys[0]] = Prepared(lease.keys[0], lease.phase, 2)
                events.append(prepared[lease.keys[0]])
            events.append(LeaseEnded(lease.lease_id))
        for key in list(self.state.active_estimates) if self.generator.random() < 0.3 else ():
            if publication := build_publication(self.state, key):
                self.ledger.apply(publication)
        self.feed.handle_change(self.state.changed_keys)
        self.state.changed_keys.clear()
        self.feed.update_next()
        if self.generator.random() < 0.5:
            while events:
                self.scheduler.handle_event(name, 0, events.pop(0), self.state.position.index)
            self.scheduler.grant_leases(self.state.position.index)
            leases += [lease for _, lease in self.scheduler.grants.pop(name, Grant()).assignments]

    def _finish_lease(self, lease):
        [key] = lease.keys
        if lease.kind == "plan":
            self.ledger.apply(create_plan(key, reuse_key=self.generator.choice("tuvwxyz")))
        if lease.kind == "reuse":
            self.ledger.apply(ReuseBatches(key, lease.indices))
        for index in lease.indices if lease.kind == "run" else ():
            if lease.phase == "sample":
                self.ledger.apply(replace(create_batch(None, index, errors=0), key=key))
            else:
                runs_key = self.state.get_estimate(key).runs_key
                self.ledger.apply(CommitEstimateRun(key, runs_key, index, RunResult(1e-9, 0, 0, 1)))


@pytest.mark.parametrize("seed", range(8))
def test_all_work_ends_despite_cancellations_requests_and_elections(ledger, monkeypatch, seed):
    monkeypatch.setattr(ledger_feed, "_MAX_IMMEDIATE_KEY_COUNT", 3)
    cluster = Cluster(ledger, seed)
    cluster.submit_sweep()
    actions = [cluster.run_step, cluster.submit_sweep, cluster.change_sweep, cluster.elect_leader]
    for action in cluster.generator.choices(actions, [200, 2 + 3 * seed, 10, 1], k=1000):
        action()
    for _ in range(3000):
        cluster.run_step()
    assert not ledger.state.sweeps.active
    assert not ledger.state.sweeps.queued_counts
    assert not cluster.scheduler.queue.users
    assert (
        ledger.state.sweeps.state_counts["completed"]
        > 0
        == ledger.state.sweeps.state_counts["failed"]
    )


def test_few_large_configurations_are_added_in_several_steps(ledger):
    """In one step, 300 configurations of 2,016 link overrides delayed heartbeats for seconds."""
    cluster = Cluster(ledger, seed=0)
    sweep = create_large_sweep("large", 100_000)
    ledger.apply(replace(sweep, configurations=sweep.configurations * 100))
    cluster.feed.handle_change(ledger.state.changed_keys)
    assert 0 < len(cluster.scheduler.queue.works) < 20
    while cluster.feed.update_next():
        pass
    assert len(cluster.scheduler.queue.works) == 100


def test_batches_that_are_dropped_with_a_plan_are_leased_again(ledger):
    """A new leader may apply a discard and a delayed plan before it looks at the ledger again."""
    key = ledger.start_configuration(shots=300, max_errors=100)
    ledger.apply(create_batch(key, 1))
    cluster = Cluster(ledger, seed=0)
    cluster.feed.update_key(key)
    work = cluster.scheduler.queue.works[key]
    work.claim_batches((0,))
    assert work.find_pending_batch() == 2
    for entry in (DiscardPlan(key), create_plan(key), create_batch(key, 0)):
        ledger.apply(entry)
    cluster.feed.update_key(key)
    work.release_batches((0,))
    for _ in range(200):
        cluster.run_step()
    assert ledger.state.get_status(key).state == "completed"


@pytest.mark.parametrize("has_run", [False, True])
def test_new_leader_gives_priority_only_to_an_estimate_without_a_result(ledger, has_run):
    key = ledger.start_configuration(shots=100)
    ledger.apply(create_batch(key, 0, errors=0))
    ledger.apply(RequestEstimates(key.sweep_id, [0], 1.3, ledger.state.position.index))
    ledger.apply(build_publication(ledger.state, key))
    if has_run:
        runs_key = ledger.state.get_estimate(key).runs_key
        ledger.apply(CommitEstimateRun(key, runs_key, 0, RunResult(1e-9, 0, 0, 1)))
    cluster = Cluster(ledger, seed=0)
    cluster.feed.update_key(key)
    sweep = cluster.scheduler.queue.works[key].sweep
    assert (sweep in sweep.user.priority_sweeps) != has_run
