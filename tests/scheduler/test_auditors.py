"""No audit waits for ever: who audits if the hosts cannot, keep failing or block."""

from functools import partial

import pytest

from qpunet.control.scheduler.fingerprints import compute_result_fingerprint
from qpunet.control.scheduler.protocol import Fingerprint
from tests.support import audited_cluster
from tests.support.audited_cluster import AuditedCluster

DECODER = "plugin:mine"


def create_cluster_without_auditing_hosts(ledger, *worker_ids):
    cluster = AuditedCluster(ledger, worker_ids, decoder=DECODER)
    cluster.remove_decoder_from_hosts()
    return cluster


def run_without_hosts(cluster):
    """Finish all leases. The hosts lack the decoder."""
    while names := list(filter(cluster.list_leases, cluster.machines)):
        for name in filter(cluster.list_leases, names):
            if name in cluster.hosts:
                cluster.fail_lease(name, "unsupported", "it is not installed")
            else:
                cluster.finish_lease(name)


def start_host_audit(ledger, kind="run", decoder=DECODER, worker_seconds=0):
    """Return a cluster whose only host has an audit of the worker `a:1`, and that work's key."""
    cluster = AuditedCluster(ledger, ["a:1"], host_count=1, decoder=decoder)
    key = cluster.submit_sweep(shots=100)
    cluster.run_until_idle(stop=lambda: kind in [x.kind for x in cluster.list_leases("a:1")])
    cluster.now += worker_seconds
    cluster.finish_lease("a:1")
    assert [lease.kind for lease in cluster.list_leases("host-0")] == [kind]
    return cluster, key


@pytest.mark.parametrize(
    ("worker_ids", "auditors", "is_self_audited"),
    [(["a:2", "b:1"], {"b:1"}, False), (["a:2"], {"a:2"}, True), ([], {"a:1"}, True)],
)
@pytest.mark.parametrize(("cause", "memory_bytes"), [("failed", 0), ("unsupported", 1 << 20)])
@pytest.mark.parametrize("kind", ["plan", "run"])
def test_the_most_independent_worker_audits_what_no_host_can(
    ledger, kind, cause, memory_bytes, worker_ids, auditors, is_self_audited
):
    cluster, key = start_host_audit(ledger, kind)
    for name in worker_ids:
        cluster.connect_machine(name)

    cluster.fail_lease("host-0", cause, "no device", memory_bytes)
    cluster.run_until_idle()
    assert set(cluster.list_auditors(kind)) == auditors
    assert cluster.get_counts(key) == ("completed", 100, 0)
    assert cluster.state.get_status(key).is_self_audited == is_self_audited


def test_two_workers_audit_each_others_plan_and_batches(ledger):
    cluster = create_cluster_without_auditing_hosts(ledger, "a:1", "b:1")
    key = cluster.submit_sweep(shots=100_000)
    cluster.run_until_idle(["a:1", "b:1"])
    assert cluster.get_counts(key) == ("completed", 100_000, 0)
    assert not cluster.state.get_status(key).is_self_audited


def test_a_third_worker_decides_between_two(ledger):
    cluster = create_cluster_without_auditing_hosts(ledger, "a:1", "b:1")
    cluster.machines["a:1"].fault = 1
    key = cluster.submit_sweep(shots=100)
    cluster.run_until_idle(["a:1", "b:1"])
    assert cluster.get_counts(key) == ("running", 0, 0) and not cluster.exclusions
    assert "two workers differ" in cluster.get_wait_reason(key)
    cluster.connect_machine("c:1", fault=2)
    cluster.run_until_idle(["c:1"])
    assert cluster.get_counts(key) == ("running", 0, 0) and not cluster.exclusions
    cluster.connect_machine("d:1")
    cluster.run_until_idle(["a:1", "b:1", "c:1", "d:1"])
    assert cluster.get_counts(key) == ("completed", 100, 0)
    assert sorted(cluster.exclusions) == ["a:1", "c:1"]


def test_a_disagreement_without_a_third_machine_ends(ledger):
    cluster = create_cluster_without_auditing_hosts(ledger, "a:1", "b:1")
    cluster.machines["a:1"].fault = 1
    key = cluster.submit_sweep(shots=100)
    for _ in range(30):
        run_without_hosts(cluster)
        cluster.advance_time(60)
    assert cluster.get_counts(key) == ("failed", 0, 0) and not cluster.exclusions
    assert "no audit reproduces its batch 0" in cluster.state.get_status(key).reason


def test_an_audit_that_blocks_on_every_machine_ends(ledger):
    cluster, _ = start_host_audit(ledger)
    hold_ids = set(cluster.holds)
    cluster.advance_time(4000)
    assert hold_ids and not hold_ids & cluster.holds.keys()


def test_two_workers_of_one_machine_do_not_outvote_another_machine(ledger):
    cluster = create_cluster_without_auditing_hosts(ledger, "a:1", "b:1", "a:2")
    cluster.machines["a:1"].fault = cluster.machines["a:2"].fault = 1
    key = cluster.submit_sweep(shots=100)
    cluster.run_until_idle(["a:1", "b:1", "a:2"])
    assert cluster.get_counts(key) == ("running", 0, 0) and not cluster.exclusions
    cluster.connect_machine("c:1")
    cluster.run_until_idle(["a:1", "b:1", "a:2", "c:1"])
    assert cluster.get_counts(key) == ("completed", 100, 0)
    assert sorted(cluster.exclusions) == ["a:1", "a:2"]


def test_a_host_audits_again_once_its_blocked_audit_has_ended(ledger):
    cluster, key = start_host_audit(ledger)
    cluster.advance_time(200)
    cluster.fail_lease("host-0", "transient", "the subprocess was killed")
    cluster.advance_time(5)
    cluster.run_until_idle(["host-0"])
    assert cluster.get_counts(key) == ("completed", 100, 0)


def test_two_workers_whose_predictions_differ_commit_a_plan(ledger):
    cluster = create_cluster_without_auditing_hosts(ledger, "a:1", "b:1")
    cluster.machines["a:1"].plan = Fingerprint("plan", "another processor")
    key = cluster.submit_sweep(shots=100)
    cluster.run_until_idle(["a:1", "b:1"])
    assert cluster.get_counts(key) == ("completed", 100, 0) and not cluster.exclusions


def test_a_decoder_that_never_repeats_itself_fails_its_configuration(ledger):
    cluster = create_cluster_without_auditing_hosts(ledger, "a:1")
    machine, key = cluster.machines["a:1"], cluster.submit_sweep(shots=100)
    while cluster.state.get_status(key).is_active:
        machine.fault += 1
        [name, *_] = filter(cluster.list_leases, cluster.machines)
        if machine.name == name:
            cluster.finish_lease(name)
        else:
            cluster.fail_lease(name, "unsupported", "it is not installed")
    assert cluster.get_counts(key) == ("failed", 0, 0) and not cluster.exclusions
    assert "is nondeterministic" in cluster.state.get_status(key).reason


def test_results_that_no_machine_can_audit_are_computed_again(ledger):
    cluster, key = start_host_audit(ledger)
    cluster.disconnect_machine("a:1")
    cluster.fail_lease("host-0", "failed", "no device")
    assert not cluster.holds
    cluster.connect_machine("a:2")
    cluster.run_until_idle()
    assert cluster.get_counts(key) == ("completed", 100, 0)


@pytest.mark.parametrize(("outage_s", "auditor"), [(5, "host-0"), (60, "a:1")])
def test_an_audit_leaves_a_host_that_keeps_failing_it(ledger, outage_s, auditor):
    cluster, key = start_host_audit(ledger)
    for second in range(outage_s + 10):
        cluster.now += 1
        cluster.schedule()
        if second < outage_s and cluster.list_leases("host-0"):
            cluster.fail_lease("host-0", "transient", "a machine is down")
    cluster.run_until_idle([auditor])
    assert cluster.get_counts(key) == ("completed", 100, 0)


@pytest.mark.parametrize("cpu_fraction", [0, 0.001])
@pytest.mark.parametrize("decoder", [None, DECODER])
@pytest.mark.parametrize("kind", ["plan", "run"])
def test_an_audit_leaves_a_host_on_which_it_blocks(ledger, kind, decoder, cpu_fraction):
    cluster, key = start_host_audit(ledger, kind, decoder)
    cluster.connect_machine("b:1")
    cluster.advance_time(100, lambda second: (cpu_fraction * second, 0))
    assert not cluster.list_leases("b:1")
    cluster.advance_time(60, lambda second: (cpu_fraction * (100 + second), 0))
    cluster.run_until_idle(["a:1", "b:1"])
    assert cluster.get_counts(key) == ("completed", 100, 0)
    assert not cluster.list_leases("host-0")


@pytest.mark.parametrize("is_decoding", [False, True])
def test_an_audit_leaves_a_busy_host_only_if_it_decodes_nothing(ledger, is_decoding):
    cluster, _ = start_host_audit(ledger)
    cluster.connect_machine("b:1")
    cluster.advance_time(1200, lambda second: (second, is_decoding * (1 + second // 300)))
    assert bool(cluster.list_leases("b:1")) != is_decoding


@pytest.mark.parametrize("kind", ["plan", "run"])
def test_an_audit_stays_on_a_host_if_the_worker_took_long_too(ledger, kind):
    cluster, _ = start_host_audit(ledger, kind, worker_seconds=200)
    cluster.connect_machine("b:1")
    cluster.advance_time(600, lambda second: (second / 2, 0))
    assert not cluster.list_leases("b:1")


def test_an_audits_expected_time_includes_building_its_programs(ledger):
    cluster, _ = start_host_audit(ledger)
    [host] = cluster.scheduler._machines.standby_hosts
    [lease] = host.list_leases()
    assert lease.expected_seconds >= lease.sweep.estimate_compile_seconds() > 0


@pytest.mark.parametrize("is_host_done", [False, True])
def test_a_blocked_audit_moves_to_the_workers_hostname_only_much_later(ledger, is_host_done):
    cluster, key = start_host_audit(ledger)
    cluster.connect_machine("a:2")
    cluster.advance_time(600)
    assert not cluster.list_leases("a:1") and not cluster.list_leases("a:2")
    assert "a worker with another hostname" in cluster.get_wait_reason(key)
    cluster.advance_time(0 if is_host_done else 3000)
    cluster.run_until_idle(["host-0"] if is_host_done else ["a:1", "a:2"])
    assert cluster.get_counts(key) == ("completed", 100, 0)
    assert cluster.state.get_status(key).is_self_audited != is_host_done


@pytest.mark.parametrize("faulty_hostname", "ab")
def test_a_disagreement_of_two_hostnames_waits_however_many_workers_they_have(
    ledger, faulty_hostname
):
    worker_ids = [f"{hostname}:{index}" for hostname in "ab" for index in range(4)]
    cluster = create_cluster_without_auditing_hosts(ledger, *worker_ids)
    for name in worker_ids:
        cluster.machines[name].fault = name.startswith(faulty_hostname)
    key = cluster.submit_sweep(shots=100)
    for _ in range(24):
        run_without_hosts(cluster)
        cluster.advance_time(5)
    assert cluster.get_counts(key) == ("running", 0, 0)
    assert "two workers differ" in cluster.get_wait_reason(key)
    cluster.connect_machine("c:1")
    run_without_hosts(cluster)
    assert cluster.get_counts(key) == ("completed", 100, 0)
    assert all(name.startswith(faulty_hostname) for name in cluster.exclusions)


@pytest.mark.parametrize("has_hosts", [False, True])
def test_counts_of_a_plugin_that_differ_are_not_committed_and_exclude_no_worker(
    ledger, monkeypatch, has_hosts
):
    """The plug-in may be random without declaring it, so two machines can agree by chance."""
    compute_fingerprint = partial(compute_result_fingerprint, has_plugin=True)
    monkeypatch.setattr(audited_cluster, "compute_result_fingerprint", compute_fingerprint)
    cluster = AuditedCluster(ledger, ["a:1", "b:1"], decoder=DECODER)
    if not has_hosts:
        cluster.remove_decoder_from_hosts()
    cluster.machines["a:1"].fault, cluster.machines["b:1"].fault = 1, 2
    run_leases = AuditedCluster.run_until_idle if has_hosts else run_without_hosts
    key = cluster.submit_sweep(shots=1000)
    run_leases(cluster)
    assert not cluster.get_counts(key)[2] and not cluster.exclusions
    for name in ("c:1", "d:1"):
        cluster.connect_machine(name)
    run_leases(cluster)
    assert cluster.get_counts(key) == ("completed", 1000, 0) and not cluster.exclusions
