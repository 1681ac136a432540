"""One repetition confirms the last windows of two machines, and lets no lasting fault through."""

import random

import pytest

from qpunet.control.scheduler import ledger_feed
from tests.support.audited_cluster import AuditedCluster
from tests.support.ledger_entries import BATCH_SIZE

BATCH_COUNT = 40


@pytest.fixture(autouse=True)
def predict_long_batches(monkeypatch):
    monkeypatch.setattr(ledger_feed, "predict_shot_seconds", lambda _: 4 / BATCH_SIZE)


def start_configuration(ledger, worker_ids):
    """Return a cluster whose verified workers, or else hosts, all sample one configuration."""
    cluster = AuditedCluster(ledger, worker_ids, host_count=3, has_host_cores=not worker_ids)
    cluster.batch_seconds = 4
    cluster.submit_sweep(shots=BATCH_SIZE, configuration_count=20)
    cluster.run_until_idle()
    key = cluster.submit_sweep(shots=BATCH_COUNT * BATCH_SIZE)
    cluster.run_until_idle(stop=lambda: cluster.get_counts(key)[1])
    cluster.audits.clear()
    return cluster, key


def run_until_end(cluster, key):
    for _ in range(40):
        cluster.run_until_idle()
        if cluster.get_counts(key)[0] == "completed":
            return
        cluster.advance_time(5)


def find_pair(cluster):
    """Return the workers of a window and of its dependent, if there are any."""
    windows = cluster.scheduler.audits.windows.closed
    return next(((x.worker_id, x.dependent.worker_id) for x in windows if x.dependent), None)


@pytest.mark.parametrize("worker_ids", ["ab", "abcd"])
def test_two_workers_need_one_repetition_of_a_latest_batch(ledger, worker_ids):
    cluster, key = start_configuration(ledger, worker_ids)
    cluster.run_until_idle()
    assert cluster.get_counts(key) == ("completed", BATCH_COUNT * BATCH_SIZE, 0)
    min_index = BATCH_COUNT - len(worker_ids)
    indices = [x for _, lease in cluster.audits for x in lease.indices if x >= min_index]
    assert len(indices) == len(worker_ids) // 2


def test_two_workers_of_one_hostname_form_no_pair(ledger):
    cluster, key = start_configuration(ledger, ["a:1", "a:2"])
    cluster.run_until_idle(stop=lambda: find_pair(cluster))
    assert cluster.get_counts(key) == ("completed", BATCH_COUNT * BATCH_SIZE, 0)


@pytest.mark.parametrize("cause", ["disconnection", "failure", "election"])
def test_an_auditor_without_a_vote_has_its_own_latest_batch_repeated(ledger, cause):
    cluster, key = start_configuration(ledger, "ab")
    cluster.run_until_idle(stop=lambda: find_pair(cluster))
    _, auditor = find_pair(cluster)
    events = [event for _, event, _ in cluster.holds.values() if event.worker_id == auditor]
    latest_index = max(index for event in events for index in event.fingerprints)
    if cause == "election":
        cluster.elect_leader()
    if cause == "failure":
        cluster.fail_lease(auditor, "failed")
    else:
        cluster.disconnect_machine(auditor)
    run_until_end(cluster, key)
    assert cluster.get_counts(key) == ("completed", BATCH_COUNT * BATCH_SIZE, 0)
    assert any(latest_index in lease.indices for _, lease in cluster.audits)


@pytest.mark.parametrize("seed", range(30))
@pytest.mark.parametrize("worker_ids", ["", "ab", "abcde"])
def test_a_machine_that_miscounts_from_any_moment_on_commits_nothing_wrong(
    ledger, worker_ids, seed
):
    cluster, key = start_configuration(ledger, worker_ids)
    generator = random.Random(seed)
    faulty_name = generator.choice(worker_ids or cluster.hosts)
    for step in range(1000):
        if step == 20 + seed and faulty_name in cluster.machines:
            cluster.machines[faulty_name].fault = 1
        if names := list(filter(cluster.list_leases, cluster.machines)):
            name = generator.choice(names)
            cluster.finish_lease(name, generator.randrange(len(cluster.list_leases(name))))
    run_until_end(cluster, key)
    assert cluster.get_counts(key) == ("completed", BATCH_COUNT * BATCH_SIZE, 0)
    assert cluster.exclusions.keys() <= {faulty_name}
