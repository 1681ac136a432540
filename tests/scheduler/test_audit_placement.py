"""The audits of one sweep on an empty cluster: who runs them, and when."""

from collections import Counter

import pytest

from qpunet.control.scheduler import ledger_feed
from tests.support.audited_cluster import AuditedCluster

WORKER_IDS = [f"{name}:1" for name in "abcd"]


@pytest.fixture
def cluster(ledger, monkeypatch):
    """Four idle workers get one family with much work."""
    monkeypatch.setattr(ledger_feed, "predict_shot_seconds", lambda _: 0.1)
    cluster = AuditedCluster(ledger, WORKER_IDS)
    cluster.timeline = "timeline"
    cluster.submit_sweep(shots=6000, configuration_count=len(WORKER_IDS))
    return cluster


def count_leases(cluster, is_audit):
    return [sum(x.is_audit == is_audit for x in cluster.list_leases(name)) for name in WORKER_IDS]


def test_idle_workers_share_a_familys_plans_before_its_cost_is_known(cluster):
    cluster.advance_time(5)
    assert count_leases(cluster, is_audit=False) == [1] * len(WORKER_IDS)


def test_workers_are_verified_long_before_their_last_batches(cluster):
    def is_verified():
        trust = cluster.scheduler.audits.trust
        return all(trust.is_verified(name, ("sample", None)) for name in WORKER_IDS)

    cluster.run_until_idle(stop=is_verified)
    works = cluster.scheduler.queue.works.values()
    assert is_verified() and sum(work.count_pending_batches() for work in works) > 120


def test_the_last_audits_use_every_worker(cluster):
    cluster.run_until_idle()
    assert not cluster.state.active_statuses
    counts = Counter(name for name, lease in cluster.audits if max(lease.indices, default=0) >= 50)
    assert counts.keys() >= set(WORKER_IDS) and max(counts.values()) <= counts.total() / 2


def test_a_worker_that_gets_no_more_batches_still_audits_without_a_compilation(cluster):
    """The leader takes a configuration from its busy machines to repeat a slow batch elsewhere."""
    works = list(cluster.scheduler.queue.works.values())
    cluster.run_until_idle(
        stop=lambda: all(x.batch_size and not x.count_pending_batches() for x in works)
    )
    for index in range(20):
        cluster.connect_machine(f"new-{index}:1")
    cluster.audits.clear()

    def forget_programs():
        for work in works:
            work.plan_auditor_id = None
            for machine in list(work.machines):
                machine.forget_programs(work)

    cluster.run_until_idle(stop=forget_programs)
    assert cluster.audits and not cluster.state.active_statuses
    assert {name for name, _ in cluster.audits} <= {*WORKER_IDS, *cluster.hosts}


def test_each_auditor_of_a_familys_plans_takes_only_those_members(ledger):
    cluster = AuditedCluster(ledger, ["a"])
    cluster.submit_sweep(shots=100)
    cluster.run_until_idle()
    cluster.timeline = "timeline"
    key = cluster.submit_sweep(shots=3000, configuration_count=4)
    cluster.run_until_idle(stop=lambda: cluster.get_counts(key)[1])
    works = list(cluster.scheduler.queue.works.values())
    cluster.run_until_idle(stop=lambda: all(x.batch_size for x in works))
    cluster.run_until_idle(["a"], stop=lambda: not any(x.count_pending_batches() for x in works))
    auditors = {work.key: "bc"[work.key.configuration_index % 2] for work in works}
    for work in works:
        work.plan_auditor_id = auditors[work.key]
    for name in "bc":
        cluster.connect_machine(name)
    cluster.run_until_idle()
    audits = [(name, x) for name, lease in cluster.audits if name in "bc" for x in lease.keys]
    assert audits and all(auditors[x] == name for name, x in audits)
