"""Other machines audit the results that hosts compute themselves."""

import random

import pytest

from qpunet.control.scheduler.protocol import Fingerprint, ResultsHeld, SessionOpened
from qpunet.control.scheduler.scheduler import Scheduler
from qpunet.spec.states import CONTESTED_REASON, DisputeCause
from qpunet.support.leases.reports import ExecutorInfo
from tests.scheduler.test_auditors import DECODER
from tests.support.audited_cluster import AuditedCluster
from tests.support.gateways import open_gateway, start_configuration
from tests.support.ledger_cluster import run_async


def create_cluster(ledger, worker_ids=(), host_count=3, **options):
    return AuditedCluster(ledger, worker_ids, host_count, has_host_cores=True, **options)


def run_until_end(cluster):
    for _ in range(20):
        cluster.run_until_idle()
        cluster.advance_time(5)


@pytest.mark.parametrize("worker_ids", ["", "a", "ab"])
@pytest.mark.parametrize("faulty_name", ["host-0", "host-1", "host-2"])
@pytest.mark.parametrize("fault", [{"fault": 1}, {"plan": Fingerprint("another plan")}])
def test_a_faulty_host_commits_nothing_and_is_excluded(ledger, fault, faulty_name, worker_ids):
    cluster = create_cluster(ledger, worker_ids)
    vars(cluster.machines[faulty_name]).update(fault)
    key = cluster.submit_sweep(shots=2000, configuration_count=12)
    cluster.run_until_idle()
    assert cluster.list_counts(key) == [("completed", 2000, 0)] * 12
    statuses = cluster.state.list_statuses(key.sweep_id)
    assert {cluster.state.get_plan(x.key).serialized_plan for x in statuses} == {b"plan/prediction"}
    assert list(cluster.exclusions) == [faulty_name]
    assert not any(x.dispute or x.reason for x in statuses)


@pytest.mark.parametrize("has_host_cores", [False, True])
@pytest.mark.parametrize("name", ["host-0", "host-1", "host-2"])
def test_a_host_and_a_worker_of_one_machine_do_not_confirm_each_other(ledger, name, has_host_cores):
    cluster = AuditedCluster(ledger, [], 3, has_host_cores=has_host_cores)
    cluster.machines[name].fault = 1
    cluster.connect_machine(f"{name}:1", fault=1)
    key = cluster.submit_sweep(shots=300, configuration_count=12)
    cluster.run_until_idle()
    cluster.connect_machine("correct")
    run_until_end(cluster)
    assert cluster.list_counts(key) == [("completed", 300, 0)] * 12
    assert cluster.exclusions.keys() <= {name, f"{name}:1"}


def test_hosts_with_different_predictions_all_compute(ledger):
    cluster = create_cluster(ledger)
    for name in cluster.hosts:
        cluster.machines[name].plan = Fingerprint("plan", name)
    key = cluster.submit_sweep(shots=200, configuration_count=6)
    cluster.run_until_idle()
    assert cluster.list_counts(key) == [("completed", 200, 0)] * 6 and not cluster.exclusions


@pytest.mark.parametrize("cause", ["disconnection", "failure", "blockage"])
def test_a_host_finishes_alone_if_its_auditors_cannot(ledger, cause):
    cluster = create_cluster(ledger)
    key = cluster.submit_sweep(shots=1000)
    [name] = filter(cluster.list_leases, cluster.hosts)
    others = [x for x in cluster.hosts if x != name]
    cluster.run_until_idle([name])
    assert cluster.state.get_plan(key) is None
    for other in others if cause == "disconnection" else ():
        cluster.disconnect_machine(other)
    for _ in range(60):
        while cause == "failure" and (names := list(filter(cluster.list_leases, others))):
            cluster.fail_lease(names[0], "transient")
        cluster.advance_time(10)
        cluster.run_until_idle([name])
    assert cluster.get_counts(key) == ("completed", 1000, 0)
    assert cluster.state.get_status(key).reason is None


def test_a_host_waits_for_a_failing_auditor_only_once_in_a_sweep(ledger):
    cluster = create_cluster(ledger, "a", host_count=1)
    key = cluster.submit_sweep(shots=100, configuration_count=40)
    for _ in range(24):
        for _ in range(1000):
            while cluster.list_leases("a"):
                cluster.fail_lease("a", "transient")
            if cluster.list_leases("host-0"):
                cluster.finish_lease("host-0")
        cluster.advance_time(5)
    assert cluster.list_counts(key) == [("completed", 100, 0)] * 40


def test_a_host_finishes_the_work_of_a_decoder_that_only_it_has(ledger):
    cluster = create_cluster(ledger, host_count=2, decoder=DECODER)
    cluster.disconnect_machine("host-1")
    cluster.has_host_cores = False
    cluster.connect_machine("host-1", has_decoder=False)
    key = cluster.submit_sweep(shots=1000)
    run_until_end(cluster)
    assert cluster.get_counts(key) == ("completed", 1000, 0) and not cluster.audits


def test_two_hosts_that_differ_wait_for_a_third(ledger):
    cluster = create_cluster(ledger)
    cluster.disconnect_machine("host-2")
    cluster.machines["host-0"].fault = 1
    key = cluster.submit_sweep(shots=1000)
    run_until_end(cluster)
    assert cluster.get_counts(key) == ("running", 0, 0)
    assert "two hosts differ" in cluster.get_wait_reason(key)
    cluster.connect_machine("host-2")
    run_until_end(cluster)
    assert cluster.get_counts(key) == ("completed", 1000, 0)
    assert list(cluster.exclusions) == ["host-0"]


def test_results_that_differ_on_three_hosts_fail_their_configuration_at_once(ledger):
    cluster = create_cluster(ledger, decoder=DECODER)
    for index, name in enumerate(cluster.hosts):
        cluster.machines[name].fault = index
    key = cluster.submit_sweep(shots=300)
    run_until_end(cluster)
    assert cluster.get_counts(key) == ("failed", 0, 0)
    assert "is nondeterministic, it must say so" in cluster.state.get_status(key).reason


def test_a_faulty_worker_does_not_stop_the_only_host(ledger):
    cluster = create_cluster(ledger, host_count=1)
    key = cluster.submit_sweep(shots=300)
    cluster.finish_lease("host-0")
    cluster.connect_machine("a", fault=1)
    run_until_end(cluster)
    assert cluster.get_counts(key) == ("completed", 300, 0) and not cluster.exclusions
    assert cluster.state.get_status(key).reason == CONTESTED_REASON


@pytest.mark.xfail(reason="the only host outranks a worker", strict=True, raises=AssertionError)
def test_the_only_host_commits_no_count_that_a_worker_contradicts(ledger):
    cluster = create_cluster(ledger, "a", host_count=1)
    cluster.machines["host-0"].fault = 1
    key = cluster.submit_sweep(shots=300)
    run_until_end(cluster)
    assert not cluster.get_counts(key)[2] or cluster.state.get_status(key).dispute


def test_an_excluded_hosts_earlier_batches_are_repeated(ledger):
    cluster = create_cluster(ledger)
    machine = cluster.machines["host-0"]
    key = cluster.submit_sweep(shots=2000, configuration_count=12)
    machine.fault, machine.is_affected = 1, lambda index: index == 5
    while cluster.state.sweeps.active:
        name = next(filter(cluster.list_leases, cluster.hosts))
        machine.fault = int(not cluster.list_leases(name)[0].is_audit)
        cluster.finish_lease(name)
    wrong_keys = [
        x.key for x in cluster.state.list_statuses(key.sweep_id) if cluster.get_counts(x.key)[2]
    ]
    machine.fault, machine.is_affected = 1, lambda index: True
    cluster.submit_sweep(shots=200, configuration_count=12)
    run_until_end(cluster)
    disputes = {x.key: x.dispute for x in cluster.state.list_statuses(key.sweep_id) if x.dispute}
    assert wrong_keys and disputes == dict.fromkeys(wrong_keys, DisputeCause.FAULTY_WORKER)


@pytest.mark.parametrize("seed", range(8))
def test_one_faulty_host_changes_no_count_under_elections_and_restarts(ledger, seed):
    generator, cluster = random.Random(seed), create_cluster(ledger, "ab"[: seed % 3])
    cluster.machines["host-1"].fault = 1
    keys = [cluster.submit_sweep(shots=901, configuration_count=3) for _ in range(3)]
    for _ in range(5000):
        if not cluster.state.sweeps.active:
            break
        if (draw := generator.random()) < 0.03:
            cluster.elect_leader()
        elif draw < 0.05:
            cluster.restart_host(generator.choice(cluster.hosts))
        elif names := list(filter(cluster.list_leases, cluster.machines)):
            cluster.finish_lease(generator.choice(names))
        else:
            cluster.advance_time(5)
    assert list(map(cluster.list_counts, keys)) == [[("completed", 901, 0)] * 3] * 3
    assert cluster.exclusions.keys() <= {"host-1"}


@pytest.mark.parametrize(
    ("machine", "is_worker", "is_audited"),
    [("own", False, False), ("other", False, True), ("here:1", True, False), ("b:1", True, True)],
)
def test_a_host_is_audited_only_beside_another_machine(machine, is_worker, is_audited):
    scheduler = Scheduler()
    for host, name, is_worker_session in (("a", "own", False), ("b", machine, is_worker)):
        info = ExecutorInfo(host, name, 1, 1, 1)
        scheduler.handle_event(host, 0, SessionOpened(info, is_worker_session, "1", "here"), 0)
    scheduler.grant_leases(0)
    assert scheduler.audits.is_host_audited("a", 60) is is_audited


@pytest.mark.parametrize("audits_host", [False, True])
@run_async
async def test_a_host_holds_its_results_only_on_the_leaders_request(ledger, audits_host):
    key = start_configuration(ledger)
    async with open_gateway(ledger, is_worker=False) as host:
        host.send_grant(audits_host=audits_host)
        host.finish_lease(await host.start_lease(key))
        counts = len(host.take_events(ResultsHeld)), len(host.list_commits())
    assert counts == ((1, 0) if audits_host else (0, 1))
