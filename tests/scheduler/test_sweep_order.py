"""The order of one user's sweeps, on simulated hosts."""

import pytest

from tests.support.scheduling import Simulation

CLUSTER_SHAPES = [(1, 8), (4, 2), (4, 8)]


@pytest.mark.parametrize(("machine_count", "core_count"), CLUSTER_SHAPES)
def test_sweeps_finish_by_priority_and_then_by_age(machine_count, core_count):
    simulation = Simulation(machine_count, 1, core_count)
    sizes_and_priorities = [(60, 0), (10, 0), (20, -1), (30, 5), (20, 0), (10, 5), (10, -1)]
    jobs = [
        simulation.submit("ada", 1, size * machine_count * core_count, 1, 1, priority)[0]
        for size, priority in sizes_and_priorities
    ]
    simulation.run_until_idle(timeout=400)
    assert sorted(range(7), key=lambda index: jobs[index].finished_at) == [3, 5, 0, 1, 4, 2, 6]
    assert max(job.first_result_at for job in jobs) < 5


@pytest.mark.parametrize(("machine_count", "core_count"), CLUSTER_SHAPES)
def test_a_raised_priority_takes_the_owners_share_and_no_other(machine_count, core_count):
    simulation = Simulation(machine_count, 1, core_count)
    [other] = simulation.submit("grace", 1, 10**6, 1, 1)
    [first], [second] = (simulation.submit("ada", 1, 10**6, 1, 1) for _ in range(2))
    simulation.run(60)
    simulation.scheduler.queue.set_priority("sweep-2", 1000)
    simulation.run(5)
    for job in (other, first, second):
        job.committed.clear()
    simulation.run(300)
    assert not first.committed
    assert len(second.committed) == pytest.approx(len(other.committed), rel=0.1)


def test_a_small_sweep_of_lower_priority_gets_only_its_first_result():
    simulation = Simulation()
    simulation.submit("ada", 1, 10**5, 1, 1, priority=1)
    simulation.run(10)
    [job] = simulation.submit("ada", 1, 100, 1, 1)
    simulation.run(60)
    assert job.first_result_at < job.submitted_at + 5
    assert len(job.committed) < 20


@pytest.mark.parametrize("has_costly_shots", [False, True])
def test_a_sweep_with_a_hundredth_of_the_first_ones_work_runs_beside_it(has_costly_shots):
    simulation, batch_seconds = Simulation(), 20 if has_costly_shots else 1
    simulation.submit("ada", 1, 20_000 // batch_seconds, batch_seconds, 1)
    simulation.run(30)
    [job] = simulation.submit("ada", 1, 200, 1, 1)
    simulation.run(200)
    assert job.finished_at


def test_equal_sweeps_with_costly_shots_run_one_after_another():
    simulation = Simulation(2, 1, 4)
    jobs = [simulation.submit("ada", 1, 40, 60, 1)[0] for _ in range(12)]
    simulation.run(200)
    for _ in range(20):
        simulation.run(10)
        assert len(simulation.scheduler.queue.users["ada"].list_main_sweeps()) == 1
    assert all(not job.finished_at for job in jobs[1:])
