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
