"""The leases of audits, on the real state machine with simulated machines."""

import random
from unittest.mock import Mock

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from qpunet.leases.reports import Availability, ExecutorInfo, LeaseEnded, MemberFailed, Prepared
from qpunet.ledger.entries import (
    CancelSweep,
    CommitEstimateRun,
    CommitPlan,
    CommitResults,
    RequestEstimates,
    ReuseBatches,
)
from qpunet.ledger.reuse import find_batch
from qpunet.network.concurrency import TaskSet
from qpunet.scheduler.attestations import attest_result
from qpunet.scheduler.estimate_publisher import build_publication
from qpunet.scheduler.ledger_feed import LedgerFeed
from qpunet.scheduler.protocol import Assignment, LeaseUsage, SessionOpened
from qpunet.scheduler.scheduler import Scheduler
from qpunet.scheduler.session_lease import SessionLease
from qpunet.spec.estimates import RunResult
from tests.support.ledger_cluster import run_async, wait_until
from tests.support.ledger_entries import create_batch, create_plan, create_sweep, get_key

RATE = 1e-9


class Cluster:
    """A host without cores, and workers. A faulty worker reports errors, and the others none."""

    def __init__(self, ledger, worker_ids):
        self.ledger, self.now, self.faulty_ids = ledger, 0.0, set()
        self.leases = {name: [] for name in ("host", *worker_ids)}
        self.get_reuse_key = lambda key: str(int(key.sweep_id, 16) % 5)
        self.has_errors = False  # If so, only the faulty workers report none.
        self.elect_leader()

    def elect_leader(self):
        self.ledger.reload()
        state = self.state = self.ledger.state
        self.now += 1
        self.scheduler = Scheduler(lambda *x: bool(find_batch(state, *x)), int(self.now) << 32)
        self.feed = LedgerFeed(self.scheduler, state)
        while self.feed.update_next():
            pass
        for name in self.leases:
            self.connect_machine(name)

    def connect_machine(self, name):
        info = ExecutorInfo(name, name, 1, 1, 1 << 30, is_computing=name != "host")
        leases = self.leases.setdefault(name, [])
        self.send_events(
            name, SessionOpened(info, name != "host"), Availability(True, True), *leases
        )

    def send_events(self, name, *events):
        self.feed.handle_change(self.state.changed_keys)
        self.state.changed_keys.clear()
        assert not self.feed.failures
        for event in events:
            self.scheduler.handle_event(name, 0, event, self.now)
        self.scheduler.review_restrictions(may_gain_machines=True)
        self.scheduler.grant_leases(self.now)
        while self.scheduler.grants:
            other, grant = self.scheduler.grants.popitem()
            self.leases[other] += [lease for _, lease in grant.assignments]

    def submit_sweep(self, owner="ada", **options):
        self.ledger.apply(
            sweep := replace(create_sweep(str(self.state.position), **options), owner=owner)
        )
        self.send_events("host")
        return get_key(sweep)

    def finish_leases(self, name):
        while self.leases[name]:
            self.finish_lease(name)

    def run_until_idle(self):
        """Finish leases in turn, and return the auditors in order. Refuted workers exit."""
        auditors = []
        while names := [name for name, leases in self.leases.items() if leases]:
            for name in names:
                if name in self.state.refuted_workers.rows:
                    del self.leases[name]
                    self.scheduler.remove_host(name)
                    self.send_events("host")
                    continue
                auditors += [name] * self.leases[name][0].is_audit
                self.finish_lease(name)
        return auditors

    def list_completed_errors(self, sweep_id):
        keys = [x.key for x in self.state.list_statuses(sweep_id) if x.state == "completed"]
        return [self.state.get_totals(key).tally.errors for key in keys]

    def finish_lease(self, name, offset=0):
        lease, events = self.leases[name].pop(offset), []
        [key], self.now = lease.keys, self.now + 1
        if self.state.get_phase(key) != lease.phase:
            pass
        elif lease.kind == "plan":
            plan = create_plan(key, reuse_key=self.get_reuse_key(key)).plan
            plan = replace(plan, planner_id=None if name == "host" else name)
            self.ledger.apply(CommitPlan(key, plan))
        elif lease.kind == "prepare":
            events.append(Prepared(key, lease.phase, 2))
        elif lease.kind == "reuse":
            self.ledger.apply(ReuseBatches(key, lease.indices))
        elif plan := self.state.get_plan(key):
            worker_id = None if name == "host" else name
            results = [self._compute_result(name, lease, index) for index in lease.indices]
            is_unverified = name not in self.state.verified_workers.get(key.sweep_id, ())
            results = [
                attest_result(x, plan, worker_id, lease.is_audit, is_unverified=is_unverified)
                for x in results
            ]
            self.ledger.apply(
                CommitResults([], results) if worker_id else CommitResults(results, [])
            )
        self.send_events(name, *events, LeaseEnded(lease.lease_id))

    def _compute_result(self, name, lease, index):
        [key], is_faulty = lease.keys, name in self.faulty_ids
        if lease.phase == "estimate":
            result = RunResult(RATE * (1 + is_faulty), 0, 0, 1)
            return CommitEstimateRun(key, self.state.get_estimate(key).runs_key, index, result)
        shot_count = self.state.get_status(key).get_shot_count(index)
        return replace(
            create_batch(
                None, index, shot_count=shot_count, errors=int(is_faulty != self.has_errors)
            ),
            key=key,
        )


def test_a_host_that_cannot_run_an_audit_leaves_it_to_a_worker(ledger):
    cluster = Cluster(ledger, ["worker"])
    key = cluster.submit_sweep(shots=100)
    cluster.finish_leases("worker")
    lease_id = cluster.leases["host"].pop().lease_id
    cluster.send_events(
        "host", MemberFailed(lease_id, key, "failed", "no device"), LeaseEnded(lease_id)
    )
    assert not cluster.scheduler.verdicts
    cluster.finish_leases("worker")
    assert cluster.state.get_status(key).state == "completed"


def test_one_users_long_audits_keep_no_other_user_waiting(ledger):
    cluster = Cluster(ledger, ["worker"])
    cluster.submit_sweep(shots=100, configuration_count=8)
    cluster.finish_leases("worker")
    key = cluster.submit_sweep("bob", shots=100)
    cluster.finish_leases("worker")
    assert [lease.keys == (key,) for lease in cluster.leases["host"]] == [False, True]


@pytest.mark.parametrize("seed", range(12))
def test_all_work_ends_right_despite_faults_cancellations_and_elections(ledger, seed):
    generator, cluster = random.Random(seed), Cluster(ledger, "abc"[: 1 + seed % 3])
    choose, shot_counts = generator.choice, {}

    def submit_sweep():
        options = {"max_errors": choose([None, 2]), "estimate_precision": choose([UNSET, 1.3])}
        shot_counts[cluster.submit_sweep(shots=choose([100, 401, 900]), **options)] = 0

    def change_sweep():
        sweep_id = choose(list(shot_counts)).sweep_id
        request = RequestEstimates(sweep_id, [0], 1.3, cluster.state.position.index)
        ledger.apply(choose([CancelSweep(sweep_id), request]))

    def break_worker():
        if not cluster.faulty_ids:
            cluster.faulty_ids.add(choose(list(cluster.leases)[1:]))

    def run_step():
        state, name = cluster.state, choose(list(cluster.leases))
        if name in state.refuted_workers.rows:
            cluster.faulty_ids.remove(name)
            del cluster.leases[name]
            cluster.scheduler.remove_host(name)
            cluster.connect_machine(f"{name}+")
        elif leases := cluster.leases[name]:
            cluster.finish_lease(name, generator.randrange(len(leases)))
        for key in list(state.active_estimates):
            if publication := build_publication(state, key):
                ledger.apply(publication)
        cluster.send_events("host")
        for key, shot_count in shot_counts.items():
            status, estimate = state.get_status(key), state.get_estimate(key)
            assert status.committed_shots >= shot_count
            shot_counts[key] = status.committed_shots
            if status.state == "completed":
                assert not state.get_totals(key).tally.errors
                assert status.committed_shots == status.requested_shots
            for index in range(estimate.run_count if estimate else 0):
                assert state.get_estimate_runs(estimate.runs_key)[index].rate == RATE

    submit_sweep()
    actions = [run_step, submit_sweep, change_sweep, break_worker, cluster.elect_leader]
    for action in generator.choices(actions, [200, 6, 6, 4, 2], k=600):
        action()
    for _ in range(5000):
        if cluster.state.sweeps.active or cluster.state.replacements.rows:
            run_step()
    assert not (cluster.state.sweeps.active or cluster.state.replacements.rows)
    assert not cluster.state.sweeps.state_counts["failed"]


@pytest.mark.parametrize("seed", range(12))
def test_max_errors_ends_at_the_shortest_prefix_despite_workers_that_drop_errors(ledger, seed):
    generator, cluster = random.Random(seed), Cluster(ledger, "abc"[: 1 + seed % 3])
    cluster.has_errors, cluster.faulty_ids = True, {"a", "b"}
    shot_counts = {cluster.submit_sweep(shots=3000, max_errors=count): 0 for count in (1, 2, 2, 7)}
    while cluster.state.sweeps.active:
        name = generator.choice([name for name, leases in cluster.leases.items() if leases])
        if name in cluster.state.refuted_workers.rows:
            del cluster.leases[name]
            cluster.scheduler.remove_host(name)
            cluster.connect_machine(f"{name}+")
        elif generator.random() < 0.05:
            cluster.elect_leader()
        else:
            cluster.finish_lease(name, generator.randrange(len(cluster.leases[name])))
        for key, shot_count in shot_counts.items():
            shot_counts[key] = cluster.state.get_status(key).committed_shots
            assert shot_counts[key] >= shot_count
    assert list(shot_counts.values()) == [100, 200, 200, 700]
    assert [cluster.state.get_totals(key).tally.errors for key in shot_counts] == [1, 2, 2, 7]


def test_a_worker_does_not_audit_its_own_plan(ledger):
    for name in "ab":  # The host takes the first audit of each minute in any case.
        ledger.apply(sweep := create_sweep(name, shots=100))
        plan = replace(create_plan(None).plan, planner_id="planner")
        ledger.apply(CommitPlan(get_key(sweep), plan))
        batch = replace(create_batch(None, 0, errors=0), key=get_key(sweep))
        ledger.apply(CommitResults([], [attest_result(batch, plan, "other", False)]))
    cluster = Cluster(ledger, ["planner"])
    assert not any(lease.is_audit for lease in cluster.leases["planner"])
    cluster.finish_leases("host")
    assert not cluster.state.sweeps.active


def test_an_audit_that_no_machine_can_run_has_a_reason_until_a_worker_joins(ledger):
    cluster = Cluster(ledger, ["worker"])
    key = cluster.submit_sweep(shots=100)
    cluster.finish_leases("worker")
    cluster.scheduler.remove_host("worker")
    lease_id = cluster.leases["host"].pop().lease_id
    cluster.send_events(
        "host", MemberFailed(lease_id, key, "failed", "no device"), LeaseEnded(lease_id)
    )
    assert "no device" in cluster.scheduler.get_status(cluster.now).wait_reasons[key]
    cluster.connect_machine("worker:2")
    cluster.finish_leases("worker:2")
    assert cluster.state.get_status(key).state == "completed"


def test_two_workers_with_one_fault_do_not_confirm_each_other(ledger):
    cluster = Cluster(ledger, "ab")
    for faulty_ids in ("", "ab"):
        cluster.faulty_ids.update(faulty_ids)
        key = cluster.submit_sweep(shots=100)
        cluster.run_until_idle()
    status, totals = cluster.state.get_status(key), cluster.state.get_totals(key)
    assert (status.state, totals.tally.errors) != ("completed", 1)


def start_distinct_configurations(ledger, worker_ids, configuration_count):
    cluster = Cluster(ledger, worker_ids)
    cluster.get_reuse_key = str
    key = cluster.submit_sweep(shots=100, configuration_count=configuration_count)
    return cluster, key.sweep_id


def test_workers_that_all_have_one_fault_complete_no_configuration(ledger):
    cluster, sweep_id = start_distinct_configurations(ledger, "abcdefgh", 40)
    cluster.faulty_ids.update("abcdefgh")
    assert set(cluster.run_until_idle()) == {"host"}
    assert cluster.list_completed_errors(sweep_id) == []
    cluster.connect_machine("correct")
    cluster.run_until_idle()
    assert cluster.list_completed_errors(sweep_id) == [0] * 40


def test_verified_workers_take_most_audits_from_the_host(ledger):
    cluster, sweep_id = start_distinct_configurations(ledger, [f"w{i}" for i in range(40)], 200)
    auditors = cluster.run_until_idle()
    assert cluster.list_completed_errors(sweep_id) == [0] * 200
    assert auditors[0] == "host" and auditors.count("host") < len(auditors) / 5


@pytest.mark.xfail(reason="a worker stays verified until any worker is refuted", strict=True)
def test_two_workers_that_get_one_fault_during_a_sweep_do_not_confirm_each_other(ledger):
    cluster, sweep_id = start_distinct_configurations(ledger, "ab", 10)
    while len(cluster.state.verified_workers.get(sweep_id, ())) < 2:
        for name in filter(cluster.leases.get, cluster.leases):
            cluster.finish_lease(name)
    cluster.faulty_ids.update("ab")
    cluster.run_until_idle()
    assert not any(cluster.list_completed_errors(sweep_id))


def test_an_unverified_worker_of_another_hostname_audits_if_no_host_can(ledger):
    cluster = Cluster(ledger, ["a:1"])
    key = cluster.submit_sweep(shots=100)
    cluster.finish_leases("a:1")
    for name in ("a:2", "b:1"):
        cluster.connect_machine(name)
    lease_id = cluster.leases["host"].pop().lease_id
    cluster.send_events(
        "host", MemberFailed(lease_id, key, "failed", "no device"), LeaseEnded(lease_id)
    )
    assert cluster.run_until_idle() == ["b:1"]
    assert cluster.state.get_status(key).state == "completed"


@pytest.mark.parametrize(("outage_s", "auditor"), [(5, "host"), (60, "worker")])
def test_an_audit_leaves_a_host_that_keeps_failing_it(ledger, outage_s, auditor):
    cluster = Cluster(ledger, ["worker"])
    key = cluster.submit_sweep(shots=100)
    cluster.finish_leases("worker")
    for second in range(outage_s + 10):
        cluster.now += 1
        cluster.send_events("host")
        if second < outage_s and cluster.leases["host"]:
            lease_id = cluster.leases["host"].pop().lease_id
            failure = MemberFailed(lease_id, key, "transient", "a machine is down")
            cluster.send_events("host", failure, LeaseEnded(lease_id))
    cluster.finish_leases(auditor)
    assert cluster.state.get_status(key).state == "completed"


def start_host_audit(ledger, decoder, worker_seconds=0):
    """Return a cluster whose host has the first of two audits of the worker `a:1`."""
    cluster, sweep_id = start_distinct_configurations(ledger, ["a:1"], 2)
    for work in cluster.scheduler.queue.works.values():
        work.traits = work.traits._replace(decoder=decoder)
    while leases := cluster.leases["a:1"]:
        cluster.now += worker_seconds * (leases[0].kind == "run")
        cluster.send_events("a:1", LeaseUsage(leases[0].lease_id, 0.1, 1))
        cluster.finish_lease("a:1")
    assert len(cluster.leases["host"]) == 1
    return cluster, sweep_id


def block_host(cluster, duration_s, cpu_fraction=0.0):
    for _ in range(duration_s):
        cluster.now += 1
        usages = [
            LeaseUsage(x.lease_id, cpu_fraction * cluster.now, 1) for x in cluster.leases["host"]
        ]
        cluster.send_events("host", *usages)


@pytest.mark.parametrize("cpu_fraction", [0, 0.001])
@pytest.mark.parametrize("decoder", [None, "plugin:blocking"])
def test_an_audit_leaves_a_host_only_if_an_optional_decoder_blocks_there(
    ledger, decoder, cpu_fraction
):
    cluster, sweep_id = start_host_audit(ledger, decoder)
    cluster.connect_machine("b:1")
    block_host(cluster, 100, cpu_fraction)
    assert not cluster.leases["b:1"]
    block_host(cluster, 60, cpu_fraction)
    cluster.finish_leases("b:1")
    assert cluster.list_completed_errors(sweep_id) == ([0, 0] if decoder else [])


def test_an_audit_leaves_a_host_on_which_a_plugin_spins(ledger):
    cluster, _ = start_host_audit(ledger, "plugin:spinning")
    cluster.connect_machine("b:1")
    block_host(cluster, 600, cpu_fraction=1)
    assert cluster.leases["b:1"]


def test_an_audit_stays_on_a_host_that_decodes_slowly(ledger):
    cluster, _ = start_host_audit(ledger, "plugin:slow")
    cluster.connect_machine("b:1")
    for second in range(1200):
        cluster.now += 1
        for lease in cluster.leases["host"][:]:
            decoded_shots = ((lease.keys[0], 1 + second // 300),)
            cluster.send_events("host", LeaseUsage(lease.lease_id, second, 1, (), decoded_shots))
    assert not cluster.leases["b:1"]


@pytest.mark.parametrize("planner_indices", [[], [0], [0, 2]])
def test_a_planner_audits_only_once_its_plan_is_verified(ledger, planner_indices):
    cluster = Cluster(ledger, [])
    key = cluster.submit_sweep(shots=300, max_errors=50)
    plan = replace(create_plan(key).plan, planner_id="a:1", is_from_worker=True)
    ledger.apply(CommitPlan(key, plan))
    results = [(index, "a:1", False) for index in planner_indices] + [(0, "b:1", True)]
    results = results * bool(planner_indices) + [(1, "b:1", False)]
    for index, worker_id, is_audit in results:
        batch = attest_result(
            create_batch(key, index), plan, worker_id, is_audit, is_unverified=True
        )
        ledger.apply(CommitResults([], [batch]))
        cluster.scheduler.remove_host("host")
        cluster.send_events("host")
    work = cluster.scheduler.queue.works[key]
    work.traits = work.traits._replace(decoder="plugin:blocking")
    work.sweep.blocked_decoders.add(("host/0", "plugin:blocking"))
    for name in ("a:1", "host"):
        cluster.connect_machine(name)
    assert any(lease.is_audit for lease in cluster.leases["a:1"]) == bool(planner_indices)


@pytest.mark.xfail(reason="one lease audits both", strict=True, raises=AssertionError)
def test_two_workers_audit_each_others_plan_and_first_batch(ledger):
    cluster = Cluster(ledger, [])
    key = cluster.submit_sweep(shots=100)
    plan = replace(create_plan(key).plan, planner_id="a:1", is_from_worker=True)
    ledger.apply(CommitPlan(key, plan))
    ledger.apply(CommitResults([], [attest_result(create_batch(key, 0), plan, "b:1", False)]))
    work = cluster.scheduler.queue.works[key]
    work.traits = work.traits._replace(decoder="plugin:blocking")
    for name in ("a:1", "b:1"):
        cluster.connect_machine(name)
    block_host(cluster, 600)
    assert any(lease.is_audit for lease in cluster.leases["a:1"] + cluster.leases["b:1"])


def test_a_blocked_audit_never_moves_to_the_audited_hostname(ledger):
    cluster, sweep_id = start_host_audit(ledger, "plugin:blocking")
    cluster.connect_machine("a:2")
    block_host(cluster, 600)
    assert not cluster.leases["a:1"] and not cluster.leases["a:2"]
    reasons = cluster.scheduler.get_status(cluster.now).wait_reasons.values()
    assert ["a worker with another hostname" in reason for reason in reasons] == [True, True]
    cluster.finish_leases("host")
    assert cluster.list_completed_errors(sweep_id) == [0, 0]


def test_an_audit_stays_on_a_host_if_its_decoder_is_slow_on_workers_too(ledger):
    cluster, _ = start_host_audit(ledger, "plugin:external", worker_seconds=200)
    cluster.connect_machine("b:1")
    block_host(cluster, 600)
    assert not cluster.leases["b:1"]


async def start_audit_without_disk_space(ledger, is_computing):
    key, gateway, session = ledger.start_configuration(), Mock(), Mock(is_worker=False)
    session.info.is_computing = is_computing
    gateway.host.state, gateway.tasks, gateway.changed_leases = ledger.state, TaskSet(), set()
    gateway.host.get_status().has_space = False
    gateway.get_programs().source.key = key
    assignment = Assignment(1, "run", "sample", (key,), (0,), is_audit=True)
    session.leases = {1: SessionLease(gateway, session, assignment)}
    session.leases[1].start(ledger.state.position)
    await wait_until(lambda: session.queue_order.called or not session.leases)
    return session


@run_async
async def test_a_computing_host_without_disk_space_runs_an_audit(ledger):
    session = await start_audit_without_disk_space(ledger, is_computing=True)
    session.queue_order.assert_called_once()
    session.queue_event.assert_not_called()


@run_async
async def test_a_host_without_disk_space_returns_an_audit_before_it_writes_programs(ledger):
    session = await start_audit_without_disk_space(ledger, is_computing=False)
    session.queue_order.assert_not_called()
    failure, end = (call.args[0] for call in session.queue_event.call_args_list)
    assert (failure.cause, end) == ("transient", LeaseEnded(1))


@pytest.mark.xfail(reason="a machine must not confirm itself", strict=True, raises=AssertionError)
def test_a_blocked_audit_ends_although_all_workers_have_one_hostname(ledger):
    cluster, sweep_id = start_host_audit(ledger, "plugin:blocking")
    cluster.connect_machine("a:2")
    block_host(cluster, 3600)
    for name in ("a:1", "a:2"):
        cluster.finish_leases(name)
    assert cluster.state.get_sweep(sweep_id).state != "running"


@pytest.mark.parametrize("has_other_model", [False, True])
@pytest.mark.parametrize("has_decoder", [False, True])
def test_a_host_with_the_optional_decoder_rejects_a_plan(ledger, has_decoder, has_other_model):
    cluster, _ = start_host_audit(ledger, "tesseract")
    lease = cluster.leases["host"].pop()
    work = cluster.scheduler.queue.works[lease.keys[0]]
    work.has_worker_plan = True
    if has_decoder:
        [host] = cluster.scheduler._machines.standby_hosts
        host.decoders = frozenset(["tesseract"])
    failure = MemberFailed(
        lease.lease_id, work.key, "unsupported", "another digest", has_other_model=has_other_model
    )
    cluster.send_events("host", failure, LeaseEnded(lease.lease_id))
    assert (work in cluster.scheduler.verdicts) == has_decoder


@pytest.mark.xfail(reason="the audit repeats the search", strict=True, raises=AssertionError)
def test_a_host_without_memory_for_the_search_completes_a_departed_workers_plan(ledger):
    cluster = Cluster(ledger, [])
    key = cluster.submit_sweep(shots=100)
    plan = replace(create_plan(key).plan, planner_id="departed", is_from_worker=True)
    ledger.apply(CommitPlan(key, plan))
    ledger.apply(create_batch(key, 0))
    cluster.send_events("host")
    [lease] = cluster.leases["host"]
    cluster.leases["host"].clear()
    failure = MemberFailed(
        lease.lease_id,
        key,
        "unsupported",
        "exceeds the memory limit",
        required_memory_bytes=2 << 30,
    )
    cluster.send_events("host", failure, LeaseEnded(lease.lease_id))
    block_host(cluster, 600)
    cluster.finish_leases("host")
    assert cluster.state.get_status(key).state == "completed"
