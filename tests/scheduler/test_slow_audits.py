"""A slow auditor delays no configuration while another machine could run the audit."""

import math

import pytest

from qpunet.control.scheduler.protocol import PlanStarted
from tests.support.audited_cluster import AuditedCluster
from tests.support.ledger_entries import BATCH_SIZE


def find_auditors(cluster, kind):
    return [
        name
        for name in cluster.machines
        if any(x.is_audit and x.kind == kind for x in cluster.list_leases(name))
    ]


def start_audit(ledger, worker_ids, kind):
    """Return a cluster of verified workers, or else hosts, a configuration and its auditor."""
    cluster = AuditedCluster(ledger, worker_ids, host_count=3, has_host_cores=not worker_ids)
    cluster.batch_seconds = 4
    cluster.submit_sweep(shots=BATCH_SIZE, configuration_count=20)
    cluster.run_until_idle()
    key = cluster.submit_sweep(shots=2 * BATCH_SIZE)
    if kind == "run":  # A host takes a sweep's first batch.
        cluster.run_until_idle(stop=lambda: cluster.get_counts(key)[1])
    cluster.run_until_idle(stop=lambda: find_auditors(cluster, kind))
    [auditor] = find_auditors(cluster, kind)
    return cluster, key, auditor


@pytest.mark.parametrize("cpu_fraction", [0, 0.02])
@pytest.mark.parametrize("kind", ["plan", "run"])
@pytest.mark.parametrize("worker_ids", ["", "abc"])
def test_another_machine_repeats_a_throttled_audit(ledger, worker_ids, kind, cpu_fraction):
    cluster, key, auditor = start_audit(ledger, worker_ids, kind)
    others = [name for name in cluster.machines if name != auditor]
    cluster.advance_time(15, lambda second: (cpu_fraction * (second + 5), 0))
    cluster.run_until_idle(others)
    assert cluster.state.get_plan(key) and not find_auditors(cluster, kind)
    assert kind == "plan" or cluster.get_counts(key) == ("completed", 2 * BATCH_SIZE, 0)


@pytest.mark.parametrize("kind", ["plan", "run"])
@pytest.mark.parametrize("worker_ids", ["", "abc"])
def test_an_audit_at_full_speed_runs_once(ledger, worker_ids, kind):
    cluster, _, auditor = start_audit(ledger, worker_ids, kind)
    cluster.advance_time(10, lambda second: (second + 5, 0))
    assert find_auditors(cluster, kind) == [auditor]


@pytest.mark.parametrize("worker_ids", ["", "abc"])
def test_a_slow_auditor_gets_no_further_audit_that_another_machine_can_run(ledger, worker_ids):
    cluster, _, auditor = start_audit(ledger, worker_ids, "plan")
    cluster.advance_time(15)
    cluster.run_until_idle([name for name in cluster.machines if name != auditor])
    cluster.run_until_idle()
    cluster.audits.clear()
    cluster.submit_sweep(shots=BATCH_SIZE)
    cluster.run_until_idle()
    assert cluster.audits and auditor not in [name for name, _ in cluster.audits]


def test_an_auditor_that_ends_before_the_second_one_does_not_count_as_slow(ledger):
    cluster, _, auditor = start_audit(ledger, "abc", "plan")
    cluster.advance_time(15)
    assert len(find_auditors(cluster, "plan")) == 2
    cluster.run_until_idle([auditor])
    assert cluster.scheduler._machines.find_executor(auditor).slow_until < cluster.now


def test_a_computing_host_comes_before_the_only_other_worker_if_that_is_slow(ledger):
    cluster = AuditedCluster(ledger, "ab", host_count=1, has_host_cores=True)
    cluster.submit_sweep(shots=BATCH_SIZE, configuration_count=20)
    cluster.run_until_idle()
    cluster.scheduler._machines.find_executor("b").slow_until = math.inf
    cluster.audits.clear()
    key = cluster.submit_sweep(shots=BATCH_SIZE, configuration_count=12)
    cluster.run_until_idle()
    assert cluster.list_counts(key) == [("completed", BATCH_SIZE, 0)] * 12
    assert "b" not in [name for name, _ in cluster.audits]


def test_no_worker_replaces_a_slow_host_that_checks_a_sweeps_first_batch(ledger):
    cluster, key, _ = start_audit(ledger, "abc", "plan")
    for name in "abc":
        cluster.machines[name].fault = 1
    for _ in range(12):
        cluster.run_until_idle("abc")
        cluster.run_until_idle(cluster.hosts, stop=lambda: cluster.state.get_plan(key))
        cluster.advance_time(5)
    [host] = find_auditors(cluster, "run")
    assert host in cluster.hosts and cluster.get_counts(key)[0] == "running"


def test_a_family_does_not_wait_for_a_host_to_repeat_its_search(ledger):
    cluster = AuditedCluster(ledger, "ab")
    adapt_traits = cluster._adapt_traits
    cluster._adapt_traits = lambda traits: adapt_traits(traits)._replace(search_key="search")
    key = cluster.submit_sweep(shots=BATCH_SIZE, configuration_count=4)
    planner, auditor = sorted("ab", key=lambda name: not cluster.list_leases(name))
    cluster._send(cluster.machines[planner], PlanStarted(cluster.list_leases(planner)[0].lease_id))
    cluster.schedule()
    for name in (planner, auditor):
        cluster.report_search(name, b"result")
    assert "search" in cluster.scheduler.searches.results
    cluster.run_until_idle("ab")
    assert cluster.state.get_plan(key) is None  # No host has verified them.
    cluster.run_until_idle()
    assert cluster.list_counts(key) == [("completed", BATCH_SIZE, 0)] * 4


@pytest.mark.parametrize("is_spinning", [False, True])
def test_a_host_without_cores_repeats_the_stuck_audit_of_the_only_other_worker(ledger, is_spinning):
    cluster, key, auditor = start_audit(ledger, "ab", "plan")
    cluster.advance_time(15, lambda second: (is_spinning * second, 0))
    assert find_auditors(cluster, "plan") == [auditor]
    cluster.advance_time(30, lambda second: (is_spinning * (15 + second), 0))
    cluster.run_until_idle([name for name in cluster.machines if name != auditor])
    assert cluster.state.get_plan(key)
