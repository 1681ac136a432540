import pytest

from qpunet.control.scheduler.work import WorkTraits
from qpunet.support.leases.reports import Availability
from tests.support.scheduling import Simulation


def test_a_machine_gets_no_more_programs_than_its_disk_holds():
    simulation = Simulation(0)
    executor = simulation.add_machine(4)
    simulation.scheduler.handle_event(executor.info.name, 0, Availability(True, True, 3), 0)
    jobs = simulation.submit("ada", 24, 4, 0.5, 0.5, traits=WorkTraits("family"), timeline="t")
    works = simulation.scheduler.queue.works
    while works and simulation.now < 100:
        simulation.run(0.1)
        assert sum(bool(work.machines) for work in works.values()) <= 3
    assert all(job.finished_at for job in jobs)


@pytest.mark.parametrize(("user_count", "program_limit"), [(1, 4), (11, 1000)])
def test_a_later_sweeps_programs_do_not_keep_out_one_with_priority(user_count, program_limit):
    simulation = Simulation(0)
    executor = simulation.add_machine(4)
    event = Availability(True, True, program_limit)
    simulation.scheduler.handle_event(executor.info.name, 0, event, 0)
    simulation.submit("ada", 12, 10**6, 0.5, 0.1, traits=WorkTraits("family"), timeline="t")
    simulation.run(10)
    for index in range(1, user_count):
        simulation.submit(f"user-{index}", 1, 10**6, 0.5, 0.1)
    simulation.run(10)
    jobs = simulation.submit("ada", 6, 8, 0.5, 0.1, priority=10)
    simulation.run(30 * user_count)
    assert all(job.finished_at for job in jobs)
