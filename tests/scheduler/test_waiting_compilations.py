"""Machines whose memory or disk space admits few compilations, while many users start sweeps."""

import itertools

from qpunet.control.scheduler.protocol import LeaseUsage
from tests.support.scheduling import Simulation


class QueueingSimulation(Simulation):
    """An executor runs `admitted_count` long compilations, and the others wait without CPU time."""

    admitted_count = 1
    max_lease_count = 0

    def _advance_machine(self, executors):
        [executor] = executors
        self.max_lease_count = max(self.max_lease_count, len(executor.leases))
        leases = executor.leases
        long_ids = (i for i, x in leases.items() if not x.assignment.indices and x.seconds > 1)
        waiting = {i: leases[i] for i in itertools.islice(long_ids, self.admitted_count, None)}
        executor.leases = {i: x for i, x in leases.items() if i not in waiting}
        super()._advance_machine(executors)
        executor.leases |= waiting
        for lease_id, lease in waiting.items():
            if self.now > lease.reported_at + 1:
                lease.reported_at = self.now
                self._send(executor, LeaseUsage(lease_id, lease.used_seconds, 1, (), ()))


def submit_sweeps(simulation, user_count):
    return [simulation.submit(f"user-{i}", 4, 100, 0.5, 20) for i in range(user_count)]


def test_first_compilations_wait_on_the_leader_and_run_once():
    simulation = QueueingSimulation(2, 1, 2)
    sweeps = submit_sweeps(simulation, 40)
    simulation.run(900)
    assert all(any(job.first_result_at for job in jobs) for jobs in sweeps)
    assert simulation.max_lease_count <= 10
    assert simulation.search_count <= sum(job.has_plan for jobs in sweeps for job in jobs) + 10


def test_a_small_job_passes_the_waiting_first_compilations():
    simulation = QueueingSimulation(2, 1, 2)
    submit_sweeps(simulation, 40)
    simulation.run(60)
    [job] = simulation.submit("grace", 1, 2, 0.1, 0.2)
    simulation.run(10)
    assert job.finished_at


def test_batches_use_the_cores_while_all_compilations_wait():
    simulation = QueueingSimulation(1, 1, 2)
    simulation.submit("ada", 1, 10**6, 0.5, 0.2)
    simulation.run(5)
    simulation.admitted_count = 0
    submit_sweeps(simulation, 40)
    simulation.run(120)
    assert simulation.get_utilization(simulation.now) > 0.8
