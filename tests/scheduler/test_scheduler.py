"""The scheduling policy, driven by simulated hosts on a simulated clock."""

import cProfile
import random
import statistics
from collections import Counter

import pytest

from qpunet.control.ledger.model import ConfigurationKey, ConfigurationStatus
from qpunet.control.scheduler.ledger_feed import get_batch_limit
from qpunet.control.scheduler.protocol import (
    HOST_TIMEOUT_S,
    Assignment,
    Grant,
    LeaseUsage,
    SessionOpened,
    ShotCost,
)
from qpunet.control.scheduler.scheduler import Scheduler
from qpunet.control.scheduler.work import WorkTraits
from qpunet.support.leases.reports import (
    Availability,
    ExecutorInfo,
    LeaseEnded,
    MemberFailed,
    Prepared,
)
from tests.support.scheduling import BATCH_SIZE, Job, Simulation


def assert_each_batch_ran_once(jobs):
    for job in jobs:
        assert job.committed == Counter(range(job.batch_count))


def assert_equal_shares(simulation, user_count):
    """No user has 10% more CPU time than another."""
    assert len(simulation.cpu_seconds) == user_count
    assert max(simulation.cpu_seconds.values()) < 1.1 * min(simulation.cpu_seconds.values())


@pytest.mark.parametrize("machine_count", [1, 4])
def test_one_configuration_fills_every_core(machine_count):
    simulation = Simulation(machine_count)
    jobs = simulation.submit("ada", 1, 400 * machine_count, batch_seconds=1, compile_seconds=1)
    simulation.run(55)
    assert_each_batch_ran_once(jobs)


def test_small_configurations_compile_in_parallel():
    simulation = Simulation()
    jobs = simulation.submit("ada", 200, 1, batch_seconds=0.1, compile_seconds=1)
    simulation.run(30)
    assert_each_batch_ran_once(jobs)


def test_a_machine_has_at_most_one_unfinished_compiled_configuration_for_each_core():
    simulation = Simulation()
    simulation.submit("ada", 300, 60, batch_seconds=4, compile_seconds=20)
    counts = []
    for _ in range(600):
        simulation.run(1)
        finished_count = sum(job.finished_at is not None for job in simulation.jobs.values())
        counts.append(len(simulation.compile_counts) - finished_count)
    assert max(counts) <= 8
    period_s = 20 + 60 * 4  # Of eight configurations on eight cores, which end one by one.
    assert statistics.mean(counts[: 2 * period_s]) <= statistics.mean(range(1, 9))
    assert simulation.get_utilization(600) > 0.98


def test_no_core_waits_for_occasional_shared_searches():
    simulation = Simulation(core_count=32)
    traits = (WorkTraits(search_key=str(index // 30)) for index in range(300))
    simulation.submit_jobs([Job("ada", 60, 1, 16, item) for item in traits])
    simulation.run(30)
    simulation.cpu_seconds.clear()
    simulation.run(400)
    assert simulation.get_utilization(400) > 0.99


def test_a_backlog_compiles_each_configuration_on_one_machine():
    simulation = Simulation(machine_count=6)
    simulation.submit("ada", 300, 20, batch_seconds=4, compile_seconds=5)
    simulation.run(100)
    assert set(simulation.compile_counts.values()) == {1}
    assert simulation.get_utilization(100) > 0.95


def test_one_sweep_on_many_machines_compiles_few_copies():
    simulation = Simulation(machine_count=24, hosts_per_machine=1)
    jobs = simulation.submit("ada", 56, 62, batch_seconds=2, compile_seconds=1)
    simulation.run(42)
    assert_each_batch_ran_once(jobs)
    assert simulation.compile_counts.total() < 3.5 * len(jobs)


@pytest.mark.parametrize("machine_count", [1, 5])
def test_users_get_equal_cpu_time_whatever_they_submit(machine_count):
    simulation = Simulation(machine_count)
    simulation.submit("large_batches", 300, 30, batch_seconds=5, compile_seconds=10)
    simulation.submit("one_configuration", 1, 10**5, batch_seconds=0.2, compile_seconds=1)
    simulation.submit("mostly_compilation", 5000, 2, batch_seconds=0.2, compile_seconds=2)
    for _ in range(10):
        simulation.submit("many_sweeps", 100, 20, batch_seconds=1, compile_seconds=2)
    simulation.run(60)
    simulation.cpu_seconds.clear()
    simulation.run(240)
    assert_equal_shares(simulation, 4)


def test_a_late_user_gets_an_equal_share_and_no_more():
    simulation = Simulation()
    simulation.submit("early", 1, 10**5, batch_seconds=0.5, compile_seconds=1)
    simulation.run(100)
    simulation.submit("late", 1, 10**5, batch_seconds=0.5, compile_seconds=1)
    simulation.cpu_seconds.clear()
    simulation.run(20)
    assert_equal_shares(simulation, 2)


def test_compiling_on_an_idle_cluster_leaves_no_long_debt():
    simulation = Simulation(core_count=16)
    simulation.submit("first", 300, 60, batch_seconds=2, compile_seconds=20)
    simulation.run(1)
    for index in range(15):
        simulation.submit(f"user-{index}", 300, 60, batch_seconds=2, compile_seconds=20)
    simulation.run(80)
    simulation.cpu_seconds.clear()
    simulation.run(60)
    assert_equal_shares(simulation, 16)


def test_using_cores_while_the_others_compile_leaves_no_long_debt():
    simulation = Simulation(core_count=32)
    for index in range(39):
        simulation.submit(f"user-{index}", 1, 10**4, batch_seconds=4, compile_seconds=20)
    simulation.submit("first", 1, 10**4, batch_seconds=4, compile_seconds=1)
    simulation.run(90)
    simulation.cpu_seconds.clear()
    simulation.run(60)
    assert_equal_shares(simulation, 40)


def test_later_users_take_over_machines_that_hold_the_first_users_programs():
    simulation = Simulation(machine_count=32, hosts_per_machine=1)
    for index in range(10):
        simulation.submit(f"user-{index}", 300, 62, batch_seconds=4, compile_seconds=8)
        simulation.run(0.3)
    simulation.run(80)
    simulation.cpu_seconds.clear()
    simulation.run(40)
    assert_equal_shares(simulation, 10)


def test_very_long_batches_get_their_share_of_a_small_machine():
    simulation = Simulation(hosts_per_machine=1, core_count=2)
    simulation.submit("short", 1, 10**5, batch_seconds=1, compile_seconds=1)
    simulation.submit("long", 1, 10**5, batch_seconds=100, compile_seconds=1)
    simulation.run(1000)
    assert_equal_shares(simulation, 2)


@pytest.mark.parametrize("user", ["newcomer", "user-0"])
def test_a_small_job_passes_a_backlog_of_12000(user):
    simulation = Simulation()
    for index in range(40):
        simulation.submit(f"user-{index}", 300, 60, batch_seconds=16, compile_seconds=20)
    simulation.run(150)
    [job] = simulation.submit(user, 1, 1, batch_seconds=0.3, compile_seconds=0.3)
    simulation.run(5)
    assert job.finished_at is not None


@pytest.mark.parametrize("seed", range(5))
def test_every_batch_commits_while_hosts_stop_reporting_and_restart(seed):
    generator = random.Random(seed)
    simulation = Simulation(machine_count=2)
    jobs = [job for user in "abc" for job in simulation.submit(user, 6, 20, 0.5, 1)]
    executors = [executor for machine in simulation.machines.values() for executor in machine]
    for _ in range(10):
        simulation.disconnect(victim := generator.choice(executors))
        simulation.run(generator.uniform(0, 2 * HOST_TIMEOUT_S))
        if generator.random() < 0.5:
            victim.leases.clear()
            victim.prepared.clear()
        simulation.connect(victim)
    simulation.run(30)
    assert all(job.finished_at for job in jobs)
    assert not simulation.scheduler.queue.users
    assert not simulation.scheduler.get_status(0).leased_batch_counts


def add_planned_work(scheduler, key, batch_count, reuse_key=None):
    scheduler.queue.add_sweep(key.sweep_id, key.sweep_id, 0)
    work = scheduler.add_work(key, batch_count * BATCH_SIZE, "sample", WorkTraits())
    scheduler.set_plan(work, BATCH_SIZE, 1e-3, reuse_key=reuse_key)
    work.batch_limit = batch_count
    return work


def exchange_events(scheduler, *events, host="host"):
    for event in events:
        scheduler.handle_event(host, 0, event, now=0)
    scheduler.grant_leases(0)
    return [assignment for _, assignment in scheduler.grants.pop(host, Grant()).assignments]


def list_opening_events(machine="machine", accepts_leases=True):
    info = ExecutorInfo(machine, machine, 8, 8, 1 << 30)
    return [SessionOpened(info, is_worker=False), Availability(accepts_leases, accepts_leases)]


def test_a_new_leader_adopts_the_leases_that_a_host_reports():
    scheduler, key = Scheduler(first_lease_id=100), ConfigurationKey("sweep", 0)
    add_planned_work(scheduler, key, 4)
    held = Assignment(7, "run", "sample", (key,), (0, 1))
    granted = exchange_events(scheduler, *list_opening_events(), Prepared(key, "sample", 4), held)
    assert [assignment.indices for assignment in granted] == [(2,), (3,)]


def test_only_a_host_that_accepts_work_gets_a_grant():
    scheduler = Scheduler()
    exchange_events(scheduler, *list_opening_events("first", False), host="draining")
    exchange_events(scheduler, *list_opening_events("second"), host="idle")
    add_planned_work(scheduler, ConfigurationKey("sweep", 0), 1000)
    scheduler.grant_leases(1)
    assert list(scheduler.grants) == ["idle"]


@pytest.mark.parametrize(
    ("max_errors", "prefix_length", "error_count", "expected_limit"),
    [(None, 0, 0, 1000), (100, 0, 0, 4), (100, 4, 0, 32), (100, 4, 50, 9), (100, 500, 1, 1000)],
)
def test_max_errors_limits_the_batches_ahead_of_the_prefix(
    max_errors, prefix_length, error_count, expected_limit
):
    status = ConfigurationStatus(
        ConfigurationKey("sweep", 0), 1000, max_errors, 0, batch_size=1, prefix_length=prefix_length
    )
    assert get_batch_limit(status, error_count) == expected_limit


@pytest.mark.parametrize(
    ("batch_seconds", "compile_seconds", "timeout"), [(0.3, 0.3, 5), (4, 10, 30)]
)
def test_the_newest_job_passes_its_own_users_backlog(batch_seconds, compile_seconds, timeout):
    simulation = Simulation()
    simulation.submit("other", 300, 60, batch_seconds=4, compile_seconds=10)
    for _ in range(30):
        simulation.submit("ada", 1, 50, batch_seconds=40, compile_seconds=1)
        simulation.run(2)
    [job] = simulation.submit("ada", 1, 60, batch_seconds, compile_seconds)
    simulation.run(timeout)
    assert job.committed


def test_a_small_job_passes_its_own_users_continuing_submissions():
    simulation = Simulation()
    simulation.submit("other", 300, 60, batch_seconds=4, compile_seconds=10)
    for step in range(350):
        if step == 300:
            [job] = simulation.submit("ada", 1, 1, batch_seconds=0.2, compile_seconds=0.3)
        for _ in range(20):
            simulation.submit("ada", 1, 1000, batch_seconds=1, compile_seconds=0.3)
        simulation.run(0.1)
    assert job.finished_at


def test_a_smaller_sweep_finishes_between_larger_older_and_newer_ones():
    simulation = Simulation()
    sweeps = [simulation.submit("ada", 1, count, 1, 1) for count in [10**5, 100, *[10**5] * 20]]
    simulation.run(70)
    assert_each_batch_ran_once(sweeps[1])
    assert len(sweeps[0][0].committed) > 300
    assert max(sweeps[index][0].first_result_at for index in (1, -1)) < 3
    assert 0 < len(sweeps[-1][0].committed) < 10  # More would delay the older ones.


@pytest.mark.parametrize("machine_count", [1, 4])
def test_sweeps_of_about_equal_size_finish_in_the_order_of_their_submission(machine_count):
    simulation = Simulation(machine_count)
    jobs = [
        job
        for seconds in (1.0, 0.9, 1.1, 0.8, 0.7)
        for job in simulation.submit("ada", 1, 400 * machine_count, seconds, 1)
    ]
    simulation.run_until_idle(timeout=300)
    times = [job.finished_at for job in jobs]
    assert times == sorted(times)
    assert times[0] < 0.3 * times[-1]


def test_equal_sweeps_finish_one_after_another():
    simulation = Simulation()
    jobs = [job for _ in range(100) for job in simulation.submit("ada", 1, 200, 1, 2)]
    simulation.run(100)  # Enough CPU time for 4 of them.
    assert sum(job.finished_at is not None for job in jobs) >= 2
    assert sum(job.has_plan for job in jobs) < 20


def test_many_tiny_sweeps_get_their_users_whole_share():
    simulation = Simulation(machine_count=5)
    simulation.submit("large", 300, 60, batch_seconds=2, compile_seconds=2)
    simulation.run(10)
    for _ in range(2000):
        simulation.submit("tiny", 1, 2, batch_seconds=0.5, compile_seconds=0.5)
    simulation.run(20)
    simulation.cpu_seconds.clear()
    simulation.run(40)
    assert_equal_shares(simulation, 2)


def test_the_schedulers_call_count_does_not_grow_with_the_backlog():
    def count_calls(sweep_count):
        simulation = Simulation()
        for _ in range(sweep_count):
            simulation.submit("ada", 1, 2, batch_seconds=0.5, compile_seconds=0.5)
        simulation.run(1)
        with cProfile.Profile() as profile:
            simulation.run(10)
        return sum(entry.callcount for entry in profile.getstats())

    assert count_calls(20_000) < 1.2 * count_calls(200)


def test_identical_configurations_never_lease_the_same_batch_to_run():
    committed = set()
    scheduler = Scheduler(lambda _, batch: batch in committed)
    keys = [ConfigurationKey(user, 0) for user in ("ada", "bob")]
    works = {key: add_planned_work(scheduler, key, 20, "shared") for key in keys}
    batches, sampled = {key: set() for key in keys}, Counter()
    events = [*list_opening_events(), *(Prepared(key, "sample", 4) for key in keys)]
    for _ in range(20):
        granted = exchange_events(scheduler, *events)
        for lease in granted:
            [key] = lease.keys
            sampled.update(lease.indices if lease.kind == "run" else ())
            committed.update(lease.indices)
            batches[key].update(lease.indices)
            works[key].set_committed(0, batches[key])
        events = [LeaseEnded(lease.lease_id) for lease in granted]
    assert sampled == Counter(range(20))
    assert list(batches.values()) == [set(range(20))] * 2


def test_a_sweep_may_return_for_its_estimate_while_it_has_a_lease():
    scheduler, key = Scheduler(), ConfigurationKey("ada", 0)
    work = add_planned_work(scheduler, key, 4)
    scheduler.queue.add_sweep("other", "ada", 1)
    scheduler.add_work(ConfigurationKey("other", 0), 1, "sample", WorkTraits())
    [lease] = [x for x in exchange_events(scheduler, *list_opening_events()) if x.keys == (key,)]
    scheduler.remove_work(work)
    scheduler.queue.add_sweep("ada", "ada", 2)
    scheduler.set_plan(scheduler.add_work(key, 1, "estimate", WorkTraits()), 1, 1)
    [granted] = exchange_events(scheduler, LeaseEnded(lease.lease_id))
    assert (granted.kind, granted.phase, granted.keys) == ("prepare", "estimate", (key,))


def test_a_host_checks_a_refusal_while_the_only_other_worker_accepts_nothing():
    scheduler, key = Scheduler(), ConfigurationKey("sweep", 0)
    scheduler.queue.add_sweep("sweep", "ada", 0)
    scheduler.add_work(key, 1, "sample", WorkTraits())
    for name in ("host", "stalled", "healthy"):
        info = ExecutorInfo(name, name, 1, 1, 1 << 30, is_computing=name != "host")
        events = SessionOpened(info, name != "host"), Availability(True, name != "stalled")
        granted = exchange_events(scheduler, *events, host=name)
    [lease] = granted
    refusal = MemberFailed(lease.lease_id, key, "refused", "over budget")
    exchange_events(scheduler, refusal, LeaseEnded(lease.lease_id), host="healthy")
    scheduler.review_restrictions(may_gain_machines=True)
    assert [assignment.kind for assignment in exchange_events(scheduler)] == ["plan"]


def test_a_search_that_fails_on_a_host_keeps_no_other_configuration_waiting():
    scheduler, keys = Scheduler(), [ConfigurationKey("sweep", index) for index in range(2)]
    scheduler.queue.add_sweep("sweep", "ada", 0)
    for key in keys:
        scheduler.add_work(key, 1, "sample", WorkTraits(search_key="shared"))
    [lease] = exchange_events(scheduler, *list_opening_events())
    failed_key = lease.keys[0]
    for _ in range(2):  # The only host repeats its attempt.
        assert lease.keys == (failed_key,)
        failure = MemberFailed(lease.lease_id, failed_key, "failed", "cannot compile")
        [lease] = exchange_events(scheduler, failure, LeaseEnded(lease.lease_id))
    assert {failed_key, *lease.keys} == set(keys)


def test_one_users_uncommitted_results_keep_no_other_user_from_leases():
    scheduler, keys = Scheduler(), [ConfigurationKey(user, 0) for user in ("ada", "bob")]
    events, lease_counts = list_opening_events(), Counter()
    for key in keys:
        add_planned_work(scheduler, key, 10**5)
        events.append(Prepared(key, "sample", 4))
        while granted := exchange_events(scheduler, *events):
            lease_counts.update(lease.keys[0] for lease in granted)
            assert lease_counts.total() < 50
            events = [LeaseUsage(lease.lease_id, 1, running_count=0) for lease in granted]
    assert lease_counts[keys[0]] >= lease_counts[keys[1]] >= 8


def test_a_lease_has_few_batches_if_their_results_are_large():
    scheduler, key = Scheduler(), ConfigurationKey("ada", 0)
    work = add_planned_work(scheduler, key, 10**5)
    scheduler.queue.record_cost(work, ShotCost(key, 1e-6, 0, result_bytes=2 << 20))
    granted = exchange_events(scheduler, *list_opening_events(), Prepared(key, "sample", 4))
    assert {len(lease.indices) for lease in granted} == {1}


def test_a_started_sweep_says_that_it_waits_for_its_users_other_sweeps():
    simulation = Simulation()
    for _ in range(24):
        simulation.submit("ada", 1, 10**5, 1, 1)
        simulation.run(5)
    simulation.run(10)
    batch_counts = {key: len(job.committed) for key, job in simulation.jobs.items()}
    simulation.run(80)
    status = simulation.scheduler.get_status(simulation.now)
    waiting = {
        key for key, job in simulation.jobs.items() if len(job.committed) == batch_counts[key]
    }
    assert waiting and {key.sweep_id for key in waiting} == status.waiting_sweep_ids


def test_programs_that_only_audits_have_opened_get_no_batches():
    scheduler, key = Scheduler(), ConfigurationKey("ada", 0)
    add_planned_work(scheduler, key, 20)
    exchange_events(scheduler, *list_opening_events("owner"), Prepared(key, "sample", 16), host="a")
    opened = Prepared(key, "sample", 4, is_for_audit=True)
    assert not exchange_events(scheduler, *list_opening_events("auditor"), opened, host="b")


def test_idle_machines_share_a_few_scans_of_the_queue():
    def count_calls(user_count):
        simulation = Simulation(200, hosts_per_machine=1)
        for index in range(user_count):
            simulation.submit(f"user-{index}", 1, 1, batch_seconds=1, compile_seconds=1000)
        simulation.run(1)
        with cProfile.Profile() as profile:
            for name in simulation.machines:
                simulation.scheduler.handle_event(f"{name}-0", 0, Availability(True, True), 1)
            simulation.run(0.1)
        return sum(entry.callcount for entry in profile.getstats())

    assert count_calls(40) - count_calls(1) < 40 * 200 * 10


def list_urgent_leases(simulation):
    return {
        (name, lease.assignment)
        for name, executors in simulation.machines.items()
        for executor in executors
        for lease in executor.leases.values()
        if lease.assignment.is_urgent
    }


def test_first_results_preempt_the_backlog_on_different_machines():
    simulation = Simulation(machine_count=8, hosts_per_machine=1, core_count=2)
    simulation.submit("backlog", 300, 600, batch_seconds=4, compile_seconds=2)
    simulation.run(30)
    for index in range(8):
        simulation.submit(f"user-{index}", 1, 1, batch_seconds=1, compile_seconds=10)
        simulation.run(0.1)
    leases = list_urgent_leases(simulation)
    assert len({name for name, _ in leases}) == 8
    assert all(assignment.priority_seconds >= 10 for _, assignment in leases)


@pytest.mark.parametrize(("interval_s", "is_within_share"), [(10, True), (0.5, False)])
def test_new_sweeps_preempt_other_users_only_within_a_fair_share(interval_s, is_within_share):
    simulation = Simulation(machine_count=4, hosts_per_machine=1, core_count=2)
    for user in ("ada", "bob", "eve", "joe"):
        simulation.submit(user, 300, 600, batch_seconds=1, compile_seconds=1)
    for _ in range(round(200 / interval_s)):
        simulation.submit("ada", 1, 1, batch_seconds=1, compile_seconds=8)
        simulation.run(0.1)
        leases = list_urgent_leases(simulation)
        simulation.run(interval_s - 0.1)
    assert (max(x.priority_seconds for _, x in leases) >= 8) == is_within_share
