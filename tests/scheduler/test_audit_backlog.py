"""For how long results are held, and what their audits delay."""

import gc
from collections import Counter

import pytest

from qpunet.control.ledger.entries import SetPriority
from qpunet.control.scheduler.work import Work
from tests.support.audited_cluster import AuditedCluster
from tests.support.ledger_entries import BATCH_SIZE


def create_cluster(ledger, worker_count):
    """Its batches are so long that a lease has only one."""
    cluster = AuditedCluster(ledger, [f"worker-{index}:1" for index in range(worker_count)])
    cluster.batch_seconds = 4
    return cluster


def run_cluster(cluster, duration_s, is_done=lambda: False):
    deadline = cluster.now + duration_s
    cluster.run_until_idle(stop=lambda: cluster.now > deadline or is_done())


def finish_audits(cluster):
    """As on real machines, they do not wait for the end of earlier leases."""
    for name in cluster.machines:
        while offsets := [i for i, x in enumerate(cluster.list_leases(name)) if x.is_audit]:
            cluster.finish_lease(name, offsets[0])


def count_held_shots(cluster, key):
    return cluster.scheduler.get_status(cluster.now).held_shots.get(key, 0)


def start_sweep(cluster):
    """Return a configuration of Ada's that has a committed batch and a held one."""
    key = cluster.submit_sweep(shots=100 * BATCH_SIZE)
    run_cluster(cluster, 10, lambda: cluster.get_counts(key)[1] and count_held_shots(cluster, key))
    return key


def submit_urgent_sweep(cluster):
    key = cluster.submit_sweep(shots=10**6 * BATCH_SIZE)
    cluster.ledger.apply(SetPriority(key.sweep_id, 10))
    run_cluster(cluster, 5)


def count_work_objects():
    gc.collect()
    return sum(type(x) is Work for x in gc.get_objects())


@pytest.mark.parametrize("is_equal", [False, True])
def test_a_postponed_sweep_does_not_block_another_users_equal_one(ledger, is_equal):
    cluster = create_cluster(ledger, worker_count=1)
    cluster.get_reuse_key = lambda _: "postponed"
    start_sweep(cluster)
    cluster.get_reuse_key = lambda _: "urgent"
    submit_urgent_sweep(cluster)
    cluster.get_reuse_key = lambda _: "postponed" if is_equal else "other"
    key = cluster.submit_sweep("grace", shots=15 * BATCH_SIZE)
    run_cluster(cluster, 60, lambda: cluster.get_counts(key)[0] == "completed")
    assert cluster.get_counts(key)[:2] == ("completed", 15 * BATCH_SIZE)


@pytest.mark.parametrize("is_postponed", [False, True])
def test_a_restart_of_the_hosts_discards_no_batch_that_is_two_minutes_old(ledger, is_postponed):
    cluster = create_cluster(ledger, worker_count=1)
    key = start_sweep(cluster)
    if is_postponed:
        submit_urgent_sweep(cluster)
    computed_shots = cluster.get_counts(key)[1] + count_held_shots(cluster, key)
    run_cluster(cluster, 120)
    for host in cluster.hosts:
        cluster.restart_host(host)
    assert cluster.get_counts(key)[1] >= computed_shots


def test_a_growing_window_does_not_block_another_users_shorter_configuration(ledger):
    cluster = create_cluster(ledger, worker_count=1)
    cluster.get_reuse_key = lambda _: "equal"
    long_key = start_sweep(cluster)
    shot_count = cluster.get_counts(long_key)[1] + count_held_shots(cluster, long_key)
    key = cluster.submit_sweep("grace", shots=shot_count)
    run_cluster(cluster, 60, lambda: cluster.get_counts(key)[0] == "completed")
    assert cluster.get_counts(key)[:2] == ("completed", shot_count)
    computed_shots = cluster.get_counts(long_key)[1] + count_held_shots(cluster, long_key)
    assert computed_shots < shot_count + 16 * BATCH_SIZE


def test_a_new_leader_keeps_the_age_of_a_window(ledger):
    """The first hold that a leader sees of each worker closes its window in any case."""
    cluster = create_cluster(ledger, worker_count=1)
    keys = [cluster.submit_sweep(user, shots=100 * BATCH_SIZE) for user in ("ada", "grace")]
    run_cluster(cluster, 2)
    cluster.run_until_idle(cluster.hosts)
    shot_counts = [cluster.get_counts(key)[1] + count_held_shots(cluster, key) for key in keys]
    assert all(count_held_shots(cluster, key) for key in keys)
    cluster.now += 290
    cluster.elect_leader()
    cluster.now += 15
    cluster.schedule()
    cluster.run_until_idle(cluster.hosts)
    assert [cluster.get_counts(key)[1] for key in keys] == shot_counts


def test_a_backlog_holds_under_90_seconds_of_work_and_repeats_few_batches(ledger):
    cluster = create_cluster(ledger, worker_count=8)
    keys = [cluster.submit_sweep(f"user-{index}", shots=1000 * BATCH_SIZE) for index in range(8)]
    run_cluster(cluster, 20)
    cluster.audits.clear()
    initial_shots, held_seconds = sum(cluster.get_counts(key)[1] for key in keys), []
    for _ in range(100):
        cluster.now += cluster.batch_seconds
        for name in cluster.machines:
            finish_audits(cluster)
            if cluster.list_leases(name):
                cluster.finish_lease(name)
        batch_count = sum(count_held_shots(cluster, key) for key in keys) / BATCH_SIZE
        held_seconds.append(batch_count * cluster.batch_seconds / 8)
    batch_count = (sum(cluster.get_counts(key)[1] for key in keys) - initial_shots) / BATCH_SIZE
    assert max(held_seconds) < 90
    assert sum(len(lease.indices) for _, lease in cluster.audits) < 0.08 * batch_count


@pytest.mark.parametrize("has_mass_loss", [False, True])
def test_a_small_sweep_waits_for_few_audits_of_lost_workers(ledger, has_mass_loss):
    cluster = create_cluster(ledger, worker_count=20)
    for index in range(10):
        cluster.submit_sweep(f"user-{index}", shots=1000 * BATCH_SIZE, configuration_count=20)
    run_cluster(cluster, 75)
    for index in range(2, 20) if has_mass_loss else ():
        cluster.disconnect_machine(f"worker-{index}:1")
    cluster.audits.clear()
    key = cluster.submit_sweep("grace", shots=3 * BATCH_SIZE)
    run_cluster(cluster, 200, lambda: cluster.get_counts(key)[0] == "completed")
    auditors = [name for name, lease in cluster.audits if key not in lease.keys]
    assert cluster.get_counts(key)[0] == "completed" and auditors.count("worker-0:1") <= 10


def test_a_survivor_builds_the_programs_of_one_audit_at_a_time(ledger):
    cluster = create_cluster(ledger, worker_count=20)
    for index in range(10):
        cluster.submit_sweep(f"user-{index}", shots=1000 * BATCH_SIZE, configuration_count=20)
    run_cluster(cluster, 75)
    finish_audits(cluster)
    for index in range(1, 20):
        cluster.disconnect_machine(f"worker-{index}:1")
    cluster.advance_time(5)
    assert len(cluster.scheduler.audits.windows.closed) > 20
    assert len({x.keys for x in cluster.list_leases("worker-0:1") if x.is_audit}) == 1


def test_survivors_keep_sampling_while_they_audit_the_windows_of_lost_workers(ledger):
    cluster = create_cluster(ledger, worker_count=20)
    for index in range(10):
        cluster.submit_sweep(f"user-{index}", shots=1000 * BATCH_SIZE, configuration_count=20)
    run_cluster(cluster, 75)
    for index in range(2, 20):
        cluster.disconnect_machine(f"worker-{index}:1")
    cluster.advance_time(5)
    closed = cluster.scheduler.audits.windows.closed
    lost_windows = {x for x in closed if not x.plan_lease and x.worker_id not in cluster.machines}
    lease_counts = Counter()
    deadline = cluster.now + 10_000
    while lost_windows & closed.keys() and cluster.now < deadline:
        cluster.now += cluster.batch_seconds
        cluster.schedule()
        for name in cluster.machines:
            if leases := cluster.list_leases(name):
                lease_counts[leases[0].is_audit] += name not in cluster.hosts
                cluster.finish_lease(name)
    is_committed = [x.work.committed_count >= len(x.fingerprints) for x in lost_windows]
    assert len(is_committed) > 20 and all(is_committed)
    assert lease_counts[False] > 1.5 * lease_counts[True]


@pytest.mark.parametrize("keeps_sessions", [False, True])
def test_the_leader_frees_the_works_of_completed_configurations(ledger, keeps_sessions):
    cluster, initial_count = create_cluster(ledger, worker_count=2), count_work_objects()
    for _ in range(20):
        cluster.submit_sweep()
        cluster.run_until_idle()
    for name in [] if keeps_sessions else list(cluster.machines):
        cluster.disconnect_machine(name)
    cluster.scheduler.queue.measurements.clear()  # The forecaster would have consumed them.
    assert count_work_objects() - initial_count < 5
