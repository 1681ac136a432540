"""Shared searches and timelines, on simulated executors."""

import cProfile
from collections import Counter

import pytest

from qpunet.control.scheduler.work import WorkTraits
from qpunet.support.leases.reports import Availability
from tests.support.scheduling import Job, Simulation, create_reference_jobs


def create_family(batch_counts, batch_seconds=2, **options):
    traits = WorkTraits("family", "search")
    return [Job("ada", n, batch_seconds, 8, traits, "timeline", **options) for n in batch_counts]


@pytest.mark.parametrize(("machine_count", "core_count"), [(1, 32), (8, 8), (8, 2)])
def test_a_sweep_searches_once_and_runs_each_timeline_about_once(machine_count, core_count):
    simulation = Simulation(machine_count, 1, core_count)
    jobs = simulation.submit_jobs(create_reference_jobs("ada", family_count=8))
    simulation.run_until_idle(timeout=2000)
    assert all(job.finished_at for job in jobs)
    assert simulation.search_count == 8
    assert simulation.timeline_count < 1.15 * 61 * len({job.timeline for job in jobs})
    assert simulation.kind_seconds["run"] > 0.9 * simulation.now * machine_count * core_count


def test_other_seeds_and_users_do_not_search_again():
    simulation = Simulation(machine_count=10, hosts_per_machine=1, core_count=2)
    for index in range(20):
        traits = WorkTraits(f"seed {index}", "search")
        simulation.submit(f"user-{index}", 1, 4, 1, 20, traits=traits)
    simulation.run_until_idle(timeout=100)
    assert not simulation.scheduler.queue.works
    assert simulation.search_count == 1


def test_a_search_that_is_lost_with_its_machine_starts_again():
    simulation = Simulation(machine_count=3, hosts_per_machine=1)
    jobs = simulation.submit("ada", 6, 1, 1, 20, traits=WorkTraits(search_key="search"))
    simulation.run(1)
    [victim] = [executor for [executor] in simulation.machines.values() if executor.leases]
    simulation.disconnect(victim)
    simulation.run(30)
    assert all(job.finished_at for job in jobs)


@pytest.mark.parametrize("delay_seconds", [20, 40])
def test_a_late_plan_joins_the_others_at_their_current_batch(delay_seconds):
    simulation = Simulation(hosts_per_machine=1)
    jobs = create_family([100] * 4)
    for index, job in enumerate(jobs):
        job.compile_seconds += delay_seconds * index
    simulation.submit_jobs(jobs)
    while not jobs[-1].has_plan:
        simulation.run(0.1)
    early_count = simulation.timeline_count
    assert early_count > 10
    simulation.run_until_idle(timeout=200)
    assert all(job.committed == Counter(range(100)) for job in jobs)
    assert simulation.timeline_count <= 100 + early_count


def test_members_with_different_shot_counts_share_their_common_batches():
    simulation = Simulation(hosts_per_machine=1, core_count=1)
    jobs = simulation.submit_jobs(create_family([10, 40, 20]))
    simulation.run_until_idle(timeout=300)
    assert all(job.committed == Counter(range(job.batch_count)) for job in jobs)
    assert simulation.timeline_count <= 41


def test_a_slow_decoder_does_not_delay_another_member_of_its_timeline():
    simulation = Simulation(hosts_per_machine=1)
    slow, fast = create_family([100], batch_seconds=600) + create_family([100])
    simulation.submit_jobs([slow, fast])
    simulation.run(70)
    assert fast.finished_at
    assert not slow.committed


def test_the_calls_for_each_batch_do_not_grow_with_the_machines():
    def count_calls(machine_count):
        simulation = Simulation(machine_count, hosts_per_machine=1, core_count=1)
        for user in "abcd":
            simulation.submit(user, machine_count, 1000, batch_seconds=3, compile_seconds=1)
        simulation.run(5)
        with cProfile.Profile() as profile:
            simulation.run(9)
        stats = (x for x in profile.getstats() if "qpunet/control/scheduler" in str(x.code))
        return sum(entry.callcount for entry in stats) / machine_count

    assert count_calls(500) < 1.1 * count_calls(50)


@pytest.mark.parametrize("user_count", [1, 8])
def test_short_lived_workers_compile_few_programs(user_count):
    simulation = Simulation(machine_count=0)
    for index in range(user_count):
        simulation.submit_jobs(create_reference_jobs(f"user-{index}", family_count=4))
    workers = [simulation.add_machine(1, is_worker=True) for _ in range(3)]
    for step in range(20):
        if step == 5:
            simulation.compile_counts.clear()
            simulation.cpu_seconds.clear()
        simulation.run(40)
        simulation.disconnect(workers.pop(0))
        workers.append(simulation.add_machine(1, is_worker=True))
    assert simulation.compile_counts.total() <= 2.5 * 15
    assert len(simulation.cpu_seconds) == user_count


def test_a_new_worker_commits_before_it_has_compiled_a_whole_family():
    simulation = Simulation(hosts_per_machine=1, core_count=1)
    jobs = simulation.submit_jobs(create_reference_jobs("ada", family_count=2))
    simulation.run(100)
    assert not any(job.has_plan for job in jobs[1::2])
    simulation.add_machine(1, is_worker=True)
    simulation.run(30)
    assert jobs[1].committed
    assert not jobs[-1].has_plan


def test_small_machines_do_not_trade_whole_families_to_even_out_small_lags():
    simulation = Simulation(20, hosts_per_machine=1, core_count=1, oversubscription=2)
    for index in range(8):
        simulation.submit_jobs(create_reference_jobs(f"user-{index}", family_count=10))
    simulation.run(400)
    assert simulation.compile_counts.total() < 2 * 10 * 20  # Two families of ten on each machine.
    assert max(simulation.cpu_seconds.values()) < 1.4 * min(simulation.cpu_seconds.values())


def test_a_machine_leaves_further_families_to_later_machines_while_it_searches():
    simulation = Simulation(machine_count=2, hosts_per_machine=1)
    simulation.submit_jobs(create_reference_jobs("ada", family_count=8))
    simulation.run(1)
    assert simulation.search_count == 2


def test_leases_of_a_large_cluster_have_a_range_of_batches():
    simulation = Simulation(machine_count=1, hosts_per_machine=1)
    for _ in range(8):
        drained = simulation.add_machine(1000)
        simulation.scheduler.handle_event(drained.info.name, 0, Availability(False, False), 0)
    jobs = simulation.submit_jobs(create_family([60] * 5, batch_core_count=4))
    [executor], leases = simulation.machines["0"], set()
    while simulation.scheduler.queue.works and simulation.now < 200:
        simulation.run(0.1)
        leases.update(x.assignment for x in executor.leases.values() if x.assignment.indices)
    assert all(job.committed == Counter(range(60)) for job in jobs)
    assert len(leases) < 20


def test_a_member_whose_compilation_is_repeated_still_shares_its_timeline():
    simulation = Simulation(machine_count=2, hosts_per_machine=1)
    jobs = simulation.submit_jobs(create_family([300] * 4))
    simulation.run(0.5)
    [hung] = [x for [x] in simulation.machines.values() if x.leases]
    hung.speed = 0
    simulation.run(20)
    hung.speed = 1
    simulation.run_until_idle(timeout=1000)
    assert all(job.finished_at for job in jobs)
    assert simulation.timeline_count < 400


def test_a_large_machine_joins_the_families_of_small_ones_during_their_searches():
    simulation = Simulation(machine_count=3, hosts_per_machine=1, core_count=2)
    simulation.submit_jobs(create_reference_jobs("ada", family_count=3))
    simulation.run(1)
    large = simulation.add_machine(32)
    while not any(lease.assignment.kind == "prepare" for lease in large.leases.values()):
        assert simulation.now < 15
        simulation.run(0.1)
