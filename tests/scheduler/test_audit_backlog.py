"""Open bugs of held results and their audits. Each test also runs without its trigger."""

import gc

from qpunet.control.ledger.entries import SetPriority
from qpunet.control.scheduler.work import Work
from tests.support.audited_cluster import AuditedCluster
from tests.support.known_issues import parametrize_trigger
from tests.support.ledger_entries import BATCH_SIZE


def create_cluster(ledger, worker_count):
    """Its batches are so long that a lease has only one."""
    cluster = AuditedCluster(ledger, [f"worker-{index}:1" for index in range(worker_count)])
    cluster.batch_seconds = 4
    return cluster


def run_cluster(cluster, duration_s, is_done=lambda: False):
    deadline = cluster.now + duration_s
    cluster.run_until_idle(stop=lambda: cluster.now > deadline or is_done())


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


@parametrize_trigger("is_equal", "an open window withholds its batches from equal configurations")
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


@parametrize_trigger("is_postponed", "a small window stays open for 300 s")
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


@parametrize_trigger("has_mass_loss", "the audits of lost workers precede all other work")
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


@parametrize_trigger("keeps_sessions", "a session keeps the works that it has only audited")
def test_the_leader_frees_the_works_of_completed_configurations(ledger, keeps_sessions):
    cluster, initial_count = create_cluster(ledger, worker_count=2), count_work_objects()
    for _ in range(20):
        cluster.submit_sweep()
        cluster.run_until_idle()
    for name in [] if keeps_sessions else list(cluster.machines):
        cluster.disconnect_machine(name)
    cluster.scheduler.queue.measurements.clear()  # The forecaster would have consumed them.
    assert count_work_objects() - initial_count < 5
