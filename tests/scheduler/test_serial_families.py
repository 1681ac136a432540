"""Machines finish large families one after another, on simulated executors."""

from collections import Counter

import pytest

from qpunet.control.scheduler.placement import _MIN_COPY_RATIO
from qpunet.control.scheduler.protocol import ShotCost
from qpunet.control.scheduler.serial_families import Kinds
from qpunet.control.scheduler.work import WorkTraits
from tests.support.scheduling import BATCH_SIZE, Job, Simulation

MEMBER_COUNT, BATCH_SECONDS, LINK_FRACTION = 5, 6, 0.5
FAMILY_BATCH_SECONDS = BATCH_SECONDS * (1 + (MEMBER_COUNT - 1) * (1 - LINK_FRACTION))


def submit_families(simulation, user, family_count=20, family_seconds=720, priority=0):
    jobs, batch_count = [], round(family_seconds / FAMILY_BATCH_SECONDS)
    for index in range(family_count * MEMBER_COUNT):
        name = f"{len(simulation.jobs)}/{index // MEMBER_COUNT}"
        costs = batch_count, BATCH_SECONDS, 4
        jobs.append(Job(user, *costs, WorkTraits(name, name), name, LINK_FRACTION, 4, 0, 1))
    return simulation.submit_jobs(jobs, priority)


def create_backlog(machine_count, core_count, user_count, **options):
    simulation = Simulation(machine_count, 1, core_count)
    for index in range(user_count):
        submit_families(simulation, f"user-{index}", **options)
        simulation.run(0.2)
    return simulation


def get_finished_fraction(simulation):
    batch_counts = Counter()
    for job in simulation.jobs.values():
        batch_counts[bool(job.finished_at)] += len(job.committed)
    return batch_counts[True] / batch_counts.total()


@pytest.mark.parametrize(("machine_count", "core_count"), [(1, 16), (3, 4), (4, 4)])
def test_more_users_than_machines_take_turns_with_whole_families(machine_count, core_count):
    simulation = create_backlog(machine_count, core_count, user_count=30)
    simulation.run(800)
    assert get_finished_fraction(simulation) > 0.7
    assert simulation.get_utilization(simulation.now) > 0.95
    batch_count = sum(len(job.committed) for job in simulation.jobs.values())
    assert batch_count / simulation.timeline_count > 0.85 * MEMBER_COUNT


@pytest.mark.parametrize(("machine_count", "user_count"), [(1, 3), (4, 5), (8, 3)])
def test_users_differ_by_at_most_two_families(machine_count, user_count):
    simulation = create_backlog(machine_count, 4, user_count, family_count=40)
    for _ in range(15):
        simulation.run(100)
        seconds = [simulation.cpu_seconds[f"user-{index}"] for index in range(user_count)]
        assert max(seconds) - min(seconds) < 2 * 720


def test_the_size_of_a_users_families_does_not_change_its_share():
    simulation = Simulation(8, 1, 4)
    submit_families(simulation, "ada", 100, family_seconds=400)
    submit_families(simulation, "grace", 100, family_seconds=2400)
    simulation.submit("hedy", 1000, 20, batch_seconds=2, compile_seconds=2)
    simulation.run(2000)
    assert max(simulation.cpu_seconds.values()) < 1.25 * min(simulation.cpu_seconds.values())


def test_users_with_only_serial_families_of_different_sizes_get_equal_shares():
    simulation = Simulation(8, 1, 4)
    submit_families(simulation, "ada", 100, family_seconds=400)
    submit_families(simulation, "grace", 100, family_seconds=3200)
    # Unequal reservations show in the first period, and a low credit limit in the second.
    for seconds in (400, 1200):
        simulation.run(seconds)
        assert max(simulation.cpu_seconds.values()) < 1.25 * min(simulation.cpu_seconds.values())


@pytest.mark.parametrize("machine_count", [1, 6])
def test_a_late_user_finishes_a_family_sooner_than_its_share_allows(machine_count):
    simulation = create_backlog(machine_count, 4, user_count=3 * machine_count)
    simulation.run(700)
    jobs = submit_families(simulation, "late")
    simulation.run(720 * (3 * machine_count + 1) / (4 * machine_count))
    assert sum(bool(job.finished_at) for job in jobs) >= MEMBER_COUNT


def test_a_small_sweep_does_not_wait_until_its_user_has_repaid_a_family():
    simulation = create_backlog(1, 4, user_count=6)
    while not (finished := [job for job in simulation.jobs.values() if job.finished_at]):
        simulation.run(10)
    jobs = simulation.submit(finished[0].user, 3, 10, batch_seconds=1, compile_seconds=1)
    simulation.run(60)
    assert all(job.finished_at for job in jobs)


@pytest.mark.parametrize(("machine_count", "user_count"), [(1, 1), (1, 3), (3, 3)])
def test_a_sweep_with_priority_gets_its_users_next_turn(machine_count, user_count):
    simulation = create_backlog(machine_count, 4, user_count)
    simulation.run(400)
    earlier_jobs = [job for job in simulation.jobs.values() if job.user == "user-0"]
    jobs = submit_families(simulation, "user-0", family_count=2, priority=1)
    simulation.run(30)
    earlier_count = sum(len(job.committed) for job in earlier_jobs)
    while not all(job.finished_at for job in jobs):
        assert simulation.now < 2500
        simulation.run(10)
    added_count = sum(len(job.committed) for job in earlier_jobs) - earlier_count
    assert added_count < 0.25 * sum(job.batch_count for job in jobs)


@pytest.mark.parametrize(("machine_count", "user_count"), [(1, 2), (3, 3)])
def test_an_interleaved_sweep_waits_while_a_sweep_with_priority_awaits_its_turn(
    machine_count, user_count
):
    simulation = create_backlog(machine_count, 4, user_count)
    simulation.run(100)
    earlier_jobs = simulation.submit("ada", 2000, 10, batch_seconds=2, compile_seconds=1)
    simulation.run(100)
    jobs = submit_families(simulation, "ada", family_count=2, priority=1)
    simulation.run(30)
    earlier_count = sum(len(job.committed) for job in earlier_jobs)
    while not all(job.finished_at for job in jobs):
        assert simulation.now < 2500
        simulation.run(10)
    added_count = sum(len(job.committed) for job in earlier_jobs) - earlier_count
    assert added_count <= earlier_jobs[0].batch_count


def test_a_user_with_a_part_of_many_machines_advances_one_long_family():
    simulation = Simulation(6, 1, 2)
    for index in range(4):
        submit_families(simulation, f"user-{index}", family_seconds=9000)
        simulation.run(20)
    simulation.run(1000)
    for index in range(4):
        jobs = (job for job in simulation.jobs.values() if job.user == f"user-{index}")
        counts = sorted((len(job.committed) for job in jobs), reverse=True)
        assert sum(counts[:MEMBER_COUNT]) > 0.7 * sum(counts)


def test_a_user_who_lags_opens_long_families_on_few_machines():
    simulation = create_backlog(12, 4, user_count=12)
    simulation.run(300)
    jobs = submit_families(simulation, "late", family_seconds=4000)
    simulation.run(100)
    assert len({job.timeline for job in jobs if job.has_plan}) <= 4
    assert simulation.cpu_seconds["late"] > 300


def start_long_sweep(other_family_seconds):
    """Return the placement, the machines and a late user's measured sweep of long families."""
    simulation = create_backlog(4, 4, user_count=8, family_seconds=other_family_seconds)
    simulation.run(100)
    submit_families(simulation, "late", family_seconds=9000)
    [sweep] = simulation.scheduler.queue.users["late"].list_first()
    while not sweep.has_result:
        assert simulation.now < 1000
        simulation.run(1)
    return simulation.scheduler._placement, simulation.scheduler._machines.by_name.values(), sweep


def test_a_machine_with_a_serial_family_opens_no_further_long_family():
    placement, machines, sweep = start_long_sweep(other_family_seconds=720)
    [family, *_] = sweep.active
    machine = next(x for x in machines if x.reservations and x not in family.machines)
    sweep.compile_seconds = 1000.0  # A copy of `family` is then too costly.
    assert sweep.waiting
    assert placement._add_family(machine, sweep, Kinds.INTERLEAVED) is None


def test_a_shared_machine_opens_no_second_long_family_of_a_sweep():
    placement, machines, sweep = start_long_sweep(other_family_seconds=200)
    machine = next(x for x in machines if sweep.user in x.families and x.serves_others(sweep.user))
    assert not machine.reservations
    assert placement._start_user(machine, sweep.user, _MIN_COPY_RATIO, Kinds.ALL) is None


def test_no_reservation_outlives_its_machine_or_its_family():
    simulation = create_backlog(4, 4, user_count=3, family_count=3)
    simulation.run(150)
    users = list(simulation.scheduler.queue.users.values())
    assert sum(user.reserved_count for user in users) > 0.1
    simulation.disconnect(simulation.machines["0"][0])
    for work in list(simulation.scheduler.queue.works.values()):
        if work.sweep.user is users[0]:
            simulation.scheduler.remove_work(work)
    simulation.run_until_idle(timeout=1000)
    assert not simulation.scheduler.queue.works
    assert [user.reserved_count for user in users] == pytest.approx([0, 0, 0], abs=1e-9)


def test_configurations_that_max_errors_ends_early_get_their_users_share():
    simulation = create_backlog(1, 16, user_count=1, family_count=40)
    jobs = simulation.submit("ada", 3000, 500, batch_seconds=1, compile_seconds=4)
    for job in jobs:
        job.batch_count = 2  # The sweep has requested 500.
    simulation.run(300)
    assert simulation.cpu_seconds["ada"] > 0.4 * simulation.cpu_seconds.total()


def test_the_end_of_a_family_does_not_inflate_the_estimates_of_the_others():
    simulation = create_backlog(1, 4, user_count=1)
    queue = simulation.scheduler.queue
    *others, last = next(iter(queue.works.values())).family.works
    while not last.is_measured or last.find_pending_batch() is not None:
        simulation.run(0.1)
    for work in others:
        simulation.scheduler.remove_work(work)
    short_batch_seconds = 10 * BATCH_SECONDS / BATCH_SIZE
    queue.record_cost(last, ShotCost(last.key, short_batch_seconds, short_batch_seconds / 10))
    assert next(iter(last.sweep.waiting)).estimate_total_seconds() == pytest.approx(720)


def test_a_single_large_configuration_does_not_wait_for_a_turn():
    simulation = create_backlog(1, 4, user_count=1, family_seconds=3000)
    simulation.run(300)
    [job] = simulation.submit("late", 1, 100, batch_seconds=4, compile_seconds=4)
    simulation.run(250)
    assert job.finished_at


def test_survivors_of_a_mass_loss_open_few_families_and_finish_the_started_ones_first():
    simulation = create_backlog(12, 4, user_count=12)
    simulation.run(330)
    started_jobs = {x for x in simulation.jobs.values() if x.committed and not x.finished_at}
    finished_jobs = {x for x in simulation.jobs.values() if x.finished_at}
    for [executor] in list(simulation.machines.values())[2:]:
        simulation.disconnect(executor)
    initial_count = simulation.compile_counts.total()
    simulation.run(80)
    assert simulation.compile_counts.total() - initial_count <= 5 * MEMBER_COUNT
    simulation.run(120)
    new_jobs = {x for x in simulation.jobs.values() if x.finished_at} - finished_jobs
    assert len(new_jobs) >= 7 * MEMBER_COUNT and new_jobs <= started_jobs
