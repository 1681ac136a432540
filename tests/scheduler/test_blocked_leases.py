"""Batches whose decoder blocks, spins or waits for another program, on simulated executors."""

from collections import Counter

import pytest

from qpunet.control.scheduler.protocol import LeaseUsage
from qpunet.control.scheduler.work import WorkTraits
from tests.support.scheduling import Simulation

PLUGIN = WorkTraits(decoder="plugin")
TIMER_SPEED = 1.5e-4
"""The cores that a blocked decoder's timer signal uses."""


def get_wait_reasons(simulation):
    return list(simulation.scheduler.get_status(simulation.now).wait_reasons.values())


def list_batch_leases(simulation, job):
    return [
        (executor, lease)
        for executors in simulation.machines.values()
        for executor in executors
        for lease in executor.leases.values()
        if lease.assignment.indices and simulation.jobs[lease.assignment.keys[0]] is job
    ]


@pytest.mark.parametrize("machine_count", [1, 3])
def test_a_decoder_that_blocks_everywhere_leaves_the_cores_to_others_until_it_returns(
    machine_count,
):
    simulation = Simulation(machine_count, hosts_per_machine=1, core_count=4)
    simulation.submit("ada", 1, 10**6, 1, 1)
    [job] = simulation.submit("grace", 1, 200, 1, 1, traits=PLUGIN, batch_speed=TIMER_SPEED)
    simulation.run(300)
    simulation.cpu_seconds.clear()
    simulation.run(100)
    assert simulation.get_utilization(100) > 0.95
    assert len(list_batch_leases(simulation, job)) <= 2 * simulation.count_cores()
    [reason] = get_wait_reasons(simulation)
    assert "its decoder may be blocked" in reason
    job.batch_speed = 1
    simulation.run(200)
    assert job.finished_at and not get_wait_reasons(simulation)


def test_a_lease_that_spins_on_one_machine_is_repeated_on_a_busy_one():
    simulation = Simulation(2, hosts_per_machine=1, core_count=2)
    simulation.submit("ada", 1, 10**6, 1, 1)
    [job] = simulation.submit("grace", 1, 40, 1, 1)
    while not (job.committed and list_batch_leases(simulation, job)):
        simulation.run(0.1)
    list_batch_leases(simulation, job)[0][1].seconds = 1e12
    simulation.run(200)
    assert job.finished_at


def test_a_slow_batch_that_decodes_shots_gets_no_reason_and_runs_once():
    simulation = Simulation(2, hosts_per_machine=1, core_count=1)
    simulation.submit("ada", 1, 10**6, 1, 1)
    [job] = simulation.submit("grace", 1, 1, 1500, 1, predicted_fraction=1e-3)
    while not job.finished_at:
        simulation.run(10)
        assert len(list_batch_leases(simulation, job)) <= 1 and not get_wait_reasons(simulation)


@pytest.mark.parametrize("is_later", [False, True])
def test_a_lease_without_progress_is_repeated_unless_an_earlier_one_progresses(is_later):
    simulation = Simulation(2, hosts_per_machine=1, core_count=2)
    [job] = simulation.submit("ada", 1, 1000, 200, 1, predicted_fraction=1)
    while not job.committed:
        simulation.run(10)
    simulation.run(10)
    [executor] = next(iter(simulation.machines.values()))
    leases = [lease for owner, lease in list_batch_leases(simulation, job) if owner is executor]
    assert len(leases) > 1
    idle_lease = leases[-1 if is_later else 0]
    idle_lease.core_count = 0
    for lease in leases:
        lease.seconds += 100
    simulation.run(50)
    indices = Counter(x.assignment.indices for _, x in list_batch_leases(simulation, job))
    work = simulation.scheduler.queue.works[idle_lease.assignment.keys[0]]
    is_repeated = work.is_pending(idle_lease.assignment.indices[0])
    assert (is_repeated or indices[idle_lease.assignment.indices] > 1) != is_later


def test_the_stall_timeout_follows_the_waits_of_a_plugin():
    simulation = Simulation(1, hosts_per_machine=1, core_count=1)
    [job] = simulation.submit("grace", 1, 1, 1e6, 1, traits=PLUGIN, batch_speed=TIMER_SPEED)
    simulation.run(100)
    assert get_wait_reasons(simulation)
    [(executor, lease)] = list_batch_leases(simulation, job)
    lease.used_seconds += 100  # The node reports its wait.
    usage = LeaseUsage(lease.assignment.lease_id, lease.used_seconds, 1)
    simulation.scheduler.handle_event(executor.info.name, 0, usage, simulation.now)
    simulation.run(150)
    assert not get_wait_reasons(simulation)
    simulation.run(100)
    assert get_wait_reasons(simulation)
