"""What audits let into the ledger, on the real state machine with simulated machines."""

import itertools
import random

import pytest
from msgspec import UNSET

from qpunet.control.ledger.entries import CancelSweep, RequestEstimates
from qpunet.control.scheduler.estimate_publisher import build_publication
from qpunet.control.scheduler.protocol import Fingerprint, PlanStarted
from qpunet.control.scheduler.windows import MAX_WINDOW_SIZE
from tests.support.audited_cluster import RATE, AuditedCluster
from tests.support.ledger_entries import create_batch, create_plan

OTHER_PLAN = Fingerprint("another plan", "prediction")
OTHER_PREDICTION = Fingerprint("plan", "another prediction")


def commit_plan(cluster, **options):
    key = cluster.submit_sweep(**options)
    cluster.run_until_idle(stop=lambda: cluster.state.get_plan(key))
    return key


def test_nothing_of_a_worker_is_committed_before_its_audit(ledger):
    cluster = AuditedCluster(ledger, ["a"])
    key = cluster.submit_sweep(shots=1000)
    cluster.run_until_idle(["a"])
    assert cluster.state.get_plan(key) is None
    cluster.run_until_idle(cluster.hosts)
    cluster.run_until_idle(["a"])
    assert cluster.get_counts(key) == ("running", 0, 0)
    assert cluster.scheduler.get_status(cluster.now).held_shots == {key: 1000}
    cluster.run_until_idle()
    assert cluster.get_counts(key) == ("completed", 1000, 0)
    assert not cluster.scheduler.get_status(cluster.now).held_shots and not cluster.holds
    assert not cluster.state.get_status(key).is_self_audited


def test_audits_grow_with_windows_and_held_batches_are_bounded(ledger):
    cluster = AuditedCluster(ledger, ["a"])
    key = commit_plan(cluster, shots=300_000)
    cluster.run_until_idle(["a"])
    assert cluster.scheduler.get_status(cluster.now).held_shots[key] <= 100 * 7 * MAX_WINDOW_SIZE
    cluster.run_until_idle()
    assert cluster.get_counts(key) == ("completed", 300_000, 0)
    assert 3000 / MAX_WINDOW_SIZE <= len(cluster.list_auditors()) < 2.2 * 3000 / MAX_WINDOW_SIZE


@pytest.mark.parametrize("first_wrong_index", range(21))
def test_a_fault_that_lasts_commits_nothing_wrong(ledger, first_wrong_index):
    """The last of the 21 batches is short."""
    cluster = AuditedCluster(ledger, [])
    cluster.connect_machine("a", fault=1, is_affected=lambda index: index >= first_wrong_index)
    key = cluster.submit_sweep(shots=2001)
    cluster.run_until_idle()
    assert list(cluster.exclusions) == ["a"]
    cluster.connect_machine("b")
    cluster.run_until_idle()
    assert cluster.get_counts(key) == ("completed", 2001, 0)


def count_errors_with_one_wrong_batch(ledger, wrong_index, audits_all):
    cluster = AuditedCluster(ledger, [])
    options = {"is_affected": lambda index: index == wrong_index, "audits_all": audits_all}
    cluster.connect_machine(f"a:{wrong_index}", fault=1, **options)
    key = cluster.submit_sweep(shots=2001)
    cluster.run_until_idle()
    cluster.connect_machine("b")
    cluster.run_until_idle()
    state, shot_count, error_count = cluster.get_counts(key)
    if (state, shot_count) != ("completed", 2001):
        raise RuntimeError(f"state = {state}, committed_shots = {shot_count}")
    return error_count


def test_audits_of_all_results_find_any_one_wrong_batch(ledger):
    assert not any(count_errors_with_one_wrong_batch(ledger, index, True) for index in range(21))


@pytest.mark.xfail(reason="audits repeat a sample", strict=True, raises=AssertionError)
def test_sampled_audits_find_any_one_wrong_batch(ledger):
    assert not any(count_errors_with_one_wrong_batch(ledger, index, False) for index in range(21))


@pytest.mark.parametrize(("plan", "is_excluded"), [(OTHER_PLAN, True), (OTHER_PREDICTION, False)])
def test_a_wrong_plan_is_never_committed(ledger, plan, is_excluded):
    cluster = AuditedCluster(ledger, [])
    cluster.connect_machine("a", plan=plan)
    key = cluster.submit_sweep(shots=200)
    cluster.run_until_idle()
    assert ("a" in cluster.exclusions) == is_excluded
    if is_excluded:
        cluster.connect_machine("b")
        cluster.run_until_idle()
    assert cluster.state.get_plan(key).serialized_plan == b"plan/prediction"
    assert cluster.get_counts(key) == ("completed", 200, 0)


def test_a_plan_that_the_hosts_refuse_is_never_committed(ledger):
    cluster = AuditedCluster(ledger, ["a"])
    key = cluster.submit_sweep(shots=200)
    cluster.finish_lease("a")
    cluster.connect_machine("b")
    while names := list(filter(cluster.list_leases, cluster.machines)):
        cluster.fail_lease(names[0], "refused", "no plan meets max_ebits")
    assert cluster.state.get_status(key).reason == "no plan meets max_ebits"
    assert cluster.state.get_plan(key) is None and list(cluster.exclusions) == ["a"]


def test_one_host_excludes_no_worker_by_itself(ledger):
    cluster = AuditedCluster(ledger, [], host_count=1)
    cluster.connect_machine("a", fault=1)
    key = cluster.submit_sweep(shots=1000)
    cluster.run_until_idle()
    assert not cluster.exclusions and not cluster.get_counts(key)[2]
    assert "no audit reproduces its batch" in cluster.get_wait_reason(key)
    cluster.connect_machine("b")
    cluster.run_until_idle()
    assert cluster.get_counts(key) == ("completed", 1000, 0)


def test_a_faulty_host_excludes_no_correct_worker(ledger):
    cluster = AuditedCluster(ledger, ["a"], host_count=3)
    cluster.machines["host-0"].fault, cluster.machines["host-0"].plan = 1, OTHER_PLAN
    key = cluster.submit_sweep(shots=1000)
    cluster.run_until_idle()
    assert list(cluster.exclusions) == ["host-0"]
    assert cluster.get_counts(key) == ("completed", 1000, 0)


@pytest.mark.xfail(reason="two equal results outvote one", strict=True, raises=AssertionError)
def test_two_hosts_with_one_fault_exclude_no_correct_worker(ledger):
    cluster = AuditedCluster(ledger, ["a"], host_count=3)
    cluster.machines["host-0"].fault = cluster.machines["host-1"].fault = 1
    cluster.submit_sweep(shots=1000)
    cluster.run_until_idle()
    assert not cluster.exclusions


def test_a_wrong_batch_in_the_ledger_excludes_no_correct_worker(ledger):
    """A reused batch, for example, that arrives while the worker's own one is held."""
    cluster = AuditedCluster(ledger, ["a"])
    key = commit_plan(cluster, shots=1000)
    cluster.run_until_idle(["a"])
    ledger.apply(create_batch(key, 3))
    cluster.run_until_idle()
    assert cluster.state.get_status(key).dispute and not cluster.exclusions


@pytest.mark.parametrize("host_count", [1, 2])
def test_workers_that_all_have_one_fault_commit_nothing(ledger, host_count):
    cluster = AuditedCluster(ledger, [], host_count)
    for name in "abcdefgh":
        cluster.connect_machine(name, fault=1)
    key = cluster.submit_sweep(shots=300, configuration_count=40)
    cluster.run_until_idle()
    assert not any(error_count for _, _, error_count in cluster.list_counts(key))
    cluster.connect_machine("correct")
    for _ in range(3):
        cluster.advance_time(60)
        cluster.run_until_idle()
    assert cluster.list_counts(key) == [("completed", 300, 0)] * 40
    assert "correct" not in cluster.exclusions


def test_two_verified_workers_with_one_fault_do_not_confirm_each_other_in_a_new_sweep(ledger):
    cluster = AuditedCluster(ledger, "ab")
    cluster.submit_sweep(shots=100, configuration_count=10)
    cluster.run_until_idle()
    assert {"a", "b"} & set(cluster.list_auditors())
    cluster.machines["a"].fault = cluster.machines["b"].fault = 1
    key = cluster.submit_sweep(shots=100)
    cluster.run_until_idle()
    assert not cluster.get_counts(key)[2] and cluster.exclusions


@pytest.mark.xfail(reason="both are verified by then", strict=True, raises=AssertionError)
def test_two_workers_that_get_one_fault_during_a_sweep_do_not_confirm_each_other(ledger):
    cluster = AuditedCluster(ledger, "ab")
    key = cluster.submit_sweep(shots=100, configuration_count=20)
    cluster.run_until_idle(stop=lambda: {"a", "b"} <= set(cluster.list_auditors()))
    cluster.machines["a"].fault = cluster.machines["b"].fault = 1
    cluster.run_until_idle("ab")  # The hosts are busy with earlier audits.
    assert not any(error_count for _, _, error_count in cluster.list_counts(key))


def test_workers_take_most_audits_from_the_hosts(ledger):
    cluster = AuditedCluster(ledger, [f"w{index}" for index in range(40)])
    key = cluster.submit_sweep(shots=100, configuration_count=200)
    cluster.run_until_idle()
    assert cluster.list_counts(key) == [("completed", 100, 0)] * 200
    for auditors in map(cluster.list_auditors, ("plan", "run")):
        assert auditors[0] in cluster.hosts
        assert sum(name in cluster.hosts for name in auditors) < len(auditors) / 5


def list_family_audits(ledger, audits_all):
    cluster = AuditedCluster(ledger, [])
    cluster.connect_machine("a", audits_all=audits_all)
    cluster.timeline = "timeline"
    key = cluster.submit_sweep(shots=20_000, configuration_count=6)
    cluster.run_until_idle()
    assert cluster.list_counts(key) == [("completed", 20_000, 0)] * 6
    return [lease for _, lease in cluster.audits if lease.indices]


def test_one_lease_audits_a_family(ledger):
    assert max(len(lease.keys) for lease in list_family_audits(ledger, audits_all=True)) == 6


def test_the_member_with_a_random_batch_shares_the_audit_of_the_latest_one(ledger):
    leases = list_family_audits(ledger, audits_all=False)
    shapes = [(len(lease.keys), len(lease.indices)) for lease in leases if 199 in lease.indices]
    assert shapes == [(6, 1)]
    assert sum(len(lease.keys) * len(lease.indices) for lease in leases) < 6 * 200 / 30


@pytest.mark.parametrize("wrong_offset", [None, 0, 1])
@pytest.mark.parametrize("first_offset", [0, 1])
def test_a_window_waits_for_both_its_latest_and_its_random_batch(
    ledger, first_offset, wrong_offset
):
    """Both leases run at once. The auditor differs on the one at `wrong_offset`."""
    cluster = AuditedCluster(ledger, ["a"], host_count=1)
    key = commit_plan(cluster, shots=100_000)
    host = cluster.machines["host-0"]
    while cluster.run_until_idle(["a"]) or len(cluster.list_leases(host.name)) != 2:
        cluster.finish_lease(host.name)
    committed_shots, leases = cluster.get_counts(key)[1], cluster.list_leases(host.name)
    if wrong_offset is not None:
        host.fault, host.is_affected = 1, lambda index: index in leases[wrong_offset].indices
    cluster.finish_lease(host.name, first_offset)
    assert cluster.get_counts(key)[1] == committed_shots
    cluster.finish_lease(host.name)
    assert (cluster.get_counts(key)[1] > committed_shots) == (wrong_offset is None)


def test_one_worker_audits_a_configurations_plan_and_batches(ledger):
    """Any other one would have to compile it. The new leader must choose the same."""
    cluster = AuditedCluster(ledger, [f"w{index}" for index in range(20)])
    cluster.submit_sweep(shots=100, configuration_count=100)
    cluster.run_until_idle()
    cluster.audits.clear()
    key = cluster.submit_sweep(shots=100, configuration_count=100)
    cluster.run_until_idle(stop=lambda: len(cluster.audits) > 100)
    cluster.elect_leader()
    cluster.run_until_idle()
    assert cluster.list_counts(key) == [("completed", 100, 0)] * 100
    assert len({(name, key) for name, lease in cluster.audits for key in lease.keys}) < 115


def test_one_audit_on_a_host_verifies_workers_that_have_agreed_before(ledger):
    names = [f"w{index}" for index in range(20)]
    cluster = AuditedCluster(ledger, names, host_count=1)
    key = cluster.submit_sweep(shots=100, configuration_count=100)
    cluster.run_until_idle(names)
    keys = [status.key for status in cluster.state.list_statuses(key.sweep_id)]
    assert len(cluster.audits) >= 20 and not any(map(cluster.state.get_plan, keys))
    cluster.finish_lease("host-0")
    cluster.run_until_idle(names)
    assert all(map(cluster.state.get_plan, keys))


def test_workers_stay_verified_under_a_new_leader(ledger):
    cluster = AuditedCluster(ledger, "abcd")
    key = cluster.submit_sweep(shots=100, configuration_count=100)
    cluster.run_until_idle(stop=lambda: len(cluster.audits) > 60)
    cluster.elect_leader()
    cluster.run_until_idle("abcd")
    waiting_count = sum(len(cluster.list_leases(host)) for host in cluster.hosts)
    assert cluster.list_counts(key).count(("completed", 100, 0)) == 100 - waiting_count >= 98


@pytest.mark.parametrize("is_election", [False, True])
def test_a_workers_first_results_after_a_failover_are_audited_at_once(ledger, is_election):
    cluster = AuditedCluster(ledger, ["a"])
    key = commit_plan(cluster, shots=10**6)
    cluster.run_until_idle(stop=lambda: cluster.get_counts(key)[1])
    shot_count = cluster.get_counts(key)[1]
    cluster.restart_host(cluster.machines["a"].host)
    if is_election:
        cluster.elect_leader()
    cluster.finish_lease("a")
    cluster.run_until_idle(cluster.hosts)
    assert cluster.get_counts(key)[1] > shot_count


def test_a_slow_sweep_commits_long_before_its_window_is_full(ledger):
    cluster = AuditedCluster(ledger, ["a"])
    key, shot_counts = commit_plan(cluster, shots=10**6), []
    for _ in range(20):
        cluster.now += 2
        cluster.finish_lease("a")
        cluster.run_until_idle(cluster.hosts)
        assert cluster.scheduler.get_status(cluster.now).held_shots.get(key, 0) < 100 * 32
        shot_counts.append(cluster.get_counts(key)[1])
    assert len(set(shot_counts)) >= 5


def test_one_users_long_audits_keep_no_other_user_waiting(ledger):
    cluster = AuditedCluster(ledger, ["a", "b"], host_count=1)
    cluster.submit_sweep(shots=100, configuration_count=2)
    cluster.run_until_idle("ab")
    key = cluster.submit_sweep("bob", shots=100)
    cluster.run_until_idle("ab")
    assert [lease.keys == (key,) for lease in cluster.list_leases("host-0")] == [False, True]


def test_the_results_of_a_departed_worker_are_committed(ledger):
    cluster = AuditedCluster(ledger, ["a"])
    key = commit_plan(cluster, shots=1000)
    cluster.run_until_idle(["a"])
    cluster.disconnect_machine("a")
    cluster.run_until_idle()
    assert cluster.get_counts(key) == ("completed", 1000, 0)


def test_a_cancelled_configuration_keeps_no_held_result(ledger):
    cluster = AuditedCluster(ledger, ["a"])
    cluster.machines["a"].fault = 1
    key = commit_plan(cluster, shots=1000)
    cluster.run_until_idle(["a"])
    ledger.apply(CancelSweep(key.sweep_id))
    cluster.schedule()
    assert cluster.get_counts(key) == ("cancelled", 0, 0)
    assert not cluster.holds and not any(map(cluster.list_leases, cluster.machines))


@pytest.mark.parametrize("is_equal", [False, True])
def test_a_search_is_repeated_at_once_and_shared_only_if_both_agree(ledger, is_equal):
    cluster = AuditedCluster(ledger, "ab")
    cluster.submit_sweep(shots=100, configuration_count=4)
    cluster.run_until_idle()
    adapt_traits = cluster._adapt_traits
    cluster._adapt_traits = lambda traits: adapt_traits(traits)._replace(search_key="search")
    cluster.submit_sweep(shots=100, configuration_count=4)
    planner, auditor = sorted("ab", key=lambda name: not cluster.list_leases(name))
    [lease] = cluster.list_leases(planner)
    cluster._send(cluster.machines[planner], PlanStarted(lease.lease_id))
    cluster.schedule()
    assert [x.is_audit for x in cluster.list_leases(auditor)] == [True]
    cluster.report_search(planner, b"result")
    assert "search" not in cluster.scheduler.searches.results
    cluster.report_search(auditor, b"result" if is_equal else b"another result")
    assert ("search" in cluster.scheduler.searches.results) == is_equal


@pytest.mark.parametrize("seed", range(24))
def test_all_work_ends_right_despite_faults_cancellations_and_elections(ledger, seed):
    generator, cluster = random.Random(seed), AuditedCluster(ledger, "abc"[: 1 + seed % 3], 3)
    choose, shot_counts, faulty_ids = generator.choice, {}, set()
    faults = itertools.count(1)  # Two workers with one fault can confirm each other.
    cluster.get_reuse_key = lambda key: str(int(key.sweep_id, 16) % 5)

    def submit_sweep():
        options = {"max_errors": choose([None, 2]), "estimate_precision": choose([UNSET, 1.3])}
        shot_counts[cluster.submit_sweep(shots=choose([100, 401, 900]), **options)] = 0

    def change_sweep():
        sweep_id = choose(list(shot_counts)).sweep_id
        request = RequestEstimates(sweep_id, [0], 1.3, cluster.state.position.index)
        ledger.apply(choose([CancelSweep(sweep_id), request]))

    def choose_worker():
        return choose([name for name in cluster.machines if name not in cluster.hosts])

    def break_worker():
        faulty_ids.add(name := choose_worker())
        machine = cluster.machines[name]
        machine.fault, machine.plan = next(faults), Fingerprint(name)

    def replace_worker():
        cluster.disconnect_machine(choose_worker())

    def restart_host():
        cluster.restart_host(choose(cluster.hosts))

    def run_step():
        state, name = cluster.state, choose(list(cluster.machines))
        if leases := cluster.list_leases(name):
            cluster.finish_lease(name, generator.randrange(len(leases)))
        for key in list(state.active_estimates):
            if publication := build_publication(state, key):
                ledger.apply(publication)
        cluster.now += 0.1
        cluster.schedule()
        for key, shot_count in shot_counts.items():
            _, shot_counts[key], error_count = cluster.get_counts(key)
            assert shot_counts[key] >= shot_count and not error_count
            assert (plan := state.get_plan(key)) is None or b"plan/" in plan.serialized_plan
            runs = state.get_estimate_runs(x.runs_key) if (x := state.get_estimate(key)) else {}
            assert all(run.rate == RATE for run in runs.values())

    def run_action(action):
        action()
        if len(cluster.machines) < 4 + seed % 3:
            cluster.connect_machine(f"worker-{cluster.now}")

    submit_sweep()
    actions = [run_step, submit_sweep, change_sweep, break_worker, replace_worker, restart_host]
    for action in generator.choices(
        [*actions, cluster.elect_leader], [200, 6, 6, 4, 2, 2, 2], k=600
    ):
        run_action(action)
    for _ in range(10_000):
        if cluster.state.sweeps.active:
            run_action(run_step)
    assert not cluster.state.sweeps.active and not cluster.state.sweeps.state_counts["failed"]
    assert cluster.exclusions.keys() <= faulty_ids
    assert not cluster.holds and not cluster.scheduler.get_status(cluster.now).held_shots


@pytest.mark.parametrize("seed", range(12))
def test_max_errors_ends_at_the_shortest_prefix_despite_workers_that_drop_errors(ledger, seed):
    generator, cluster = random.Random(seed), AuditedCluster(ledger, "c"[: seed % 2])
    cluster.error_count, cluster.get_reuse_key = 1, lambda key: str(int(key.sweep_id, 16) % 5)
    for name in "ab":
        cluster.connect_machine(name, fault=-1)
    keys = [cluster.submit_sweep(shots=3000, max_errors=count) for count in (1, 2, 2, 7)]
    while cluster.state.sweeps.active:
        if len(cluster.machines) < 4:
            cluster.connect_machine(f"worker-{cluster.now}")
        if generator.random() < 0.05:
            cluster.elect_leader()
        name = generator.choice(list(filter(cluster.list_leases, cluster.machines)))
        cluster.finish_lease(name, generator.randrange(len(cluster.list_leases(name))))
    expected = [("completed", 100 * count, count) for count in (1, 2, 2, 7)]
    assert list(map(cluster.get_counts, keys)) == expected


def test_a_worker_continues_after_a_late_report_of_its_former_session(ledger):
    """The host of that session was paused while the worker connected to another one."""
    cluster = AuditedCluster(ledger, ["a"])
    current = cluster.machines.pop("a")
    cluster.connect_machine("a")
    cluster.disconnect_machine("a")
    cluster.machines["a"] = current
    key = cluster.submit_sweep(shots=200)
    for _ in range(100):
        for name in filter(cluster.list_leases, list(cluster.machines)):
            cluster.finish_lease(name)
    assert cluster.get_counts(key) == ("completed", 200, 0)


@pytest.mark.parametrize("is_audit_late", [False, True])
def test_a_worker_that_one_host_has_contradicted_has_all_results_audited(ledger, is_audit_late):
    """One host excludes no worker. This one is wrong in batch 0, and then in batch 5 alone."""
    cluster = AuditedCluster(ledger, ["a"], host_count=1)
    machine, keys = cluster.machines["a"], [commit_plan(cluster, shots=100)]
    machine.fault = 1
    cluster.run_until_idle(["a"])
    if not is_audit_late:
        cluster.run_until_idle()
    machine.is_affected = lambda index: index == 5
    for _ in range(4):
        keys.append(key := cluster.submit_sweep(shots=2000))
        ledger.apply(create_plan(key, reuse_key=str(key)))
        cluster.schedule()
    cluster.run_until_idle(["a"])
    cluster.run_until_idle()
    assert not any(cluster.get_counts(key)[2] for key in keys) and not cluster.exclusions
    cluster.connect_machine("b")
    cluster.run_until_idle()
    assert [cluster.get_counts(key) for key in keys[1:]] == [("completed", 2000, 0)] * 4


def test_an_audit_starts_from_the_same_plan_as_its_worker(ledger):
    """That plan may be an earlier release's, which a new search would not find again."""
    cluster = AuditedCluster(ledger, ["a"])
    adapt_traits = cluster._adapt_traits
    cluster._adapt_traits = lambda traits: adapt_traits(traits)._replace(plan_key="plan")
    source = commit_plan(cluster, shots=100)
    cluster.run_until_idle()
    cluster.submit_sweep(shots=100)
    assert [lease.plan_source for lease in cluster.list_leases("a")] == [source]
    cluster.scheduler.searches.plan_sources.clear()  # As after any machine's failure.
    cluster.finish_lease("a")
    assert [x.plan_source for host in cluster.hosts for x in cluster.list_leases(host)] == [source]


@pytest.mark.parametrize("is_short_batch_wrong", [False, True])
def test_a_short_last_batch_and_a_full_one_are_both_audited(ledger, is_short_batch_wrong):
    cluster = AuditedCluster(ledger, ["a"])
    machine, key = cluster.machines["a"], commit_plan(cluster, shots=401)
    cluster.run_until_idle(stop=lambda: cluster.holds)
    machine.fault = 1
    machine.is_affected = lambda index: (index == 4) == is_short_batch_wrong
    cluster.run_until_idle(["a"])
    cluster.run_until_idle()
    assert list(cluster.exclusions) == ["a"] and not cluster.get_counts(key)[2]


def test_an_exclusion_makes_hosts_audit_the_verified_workers_again(ledger):
    cluster = AuditedCluster(ledger, "abc")
    cluster.submit_sweep(shots=100, configuration_count=60)
    cluster.run_until_idle(stop=lambda: set("abc") <= set(cluster.list_auditors()))
    cluster.machines["c"].fault = 1
    cluster.run_until_idle(stop=lambda: cluster.exclusions)
    trust = cluster.scheduler.audits.trust
    verified_ids = [x for x in "ab" if trust.is_verified(x, ("sample", None))]
    assert list(cluster.exclusions) == ["c"] and len(verified_ids) < 2


def test_an_exclusion_disputes_the_batches_of_its_worker_that_no_audit_repeated(ledger):
    cluster = AuditedCluster(ledger, ["a"])
    machine, key = cluster.machines["a"], commit_plan(cluster, shots=2000)
    machine.fault, machine.is_affected = 1, lambda index: index == 5
    cluster.run_until_idle()
    machine.is_affected = lambda index: True
    cluster.submit_sweep(shots=100)
    cluster.run_until_idle()
    if list(cluster.exclusions) != ["a"] or cluster.get_counts(key) != ("completed", 2000, 1):
        raise RuntimeError(f"counts = {cluster.get_counts(key)}, exclusions = {cluster.exclusions}")
    assert cluster.state.get_status(key).dispute
