"""Which failures end a configuration, and for how long they keep an executor from it."""

import pytest
from msgspec.structs import replace

from qpunet.control.scheduler.work import WorkTraits
from tests.support.scheduling import Simulation


def list_executors(simulation):
    return [executor for executors in simulation.machines.values() for executor in executors]


def restart_executor(simulation, executor, **changes):
    simulation.disconnect(executor)
    executor.info, executor.failure = replace(executor.info, **changes), None
    executor.leases.clear()
    executor.prepared.clear()
    simulation.connect(executor)


@pytest.mark.parametrize("cause", ["failed", "refused", "transient", "unsupported"])
@pytest.mark.parametrize(
    ("machine_count", "hosts_per_machine", "faulty_count"), [(1, 3, 1), (3, 1, 1), (5, 1, 2)]
)
def test_a_minority_of_hosts_ends_no_configuration(
    cause, machine_count, hosts_per_machine, faulty_count
):
    simulation = Simulation(machine_count, hosts_per_machine, core_count=3)
    simulation.may_gain_machines = False
    for executor in list_executors(simulation)[:faulty_count]:
        executor.failure = lambda _: (cause, "a local defect")
    jobs = simulation.submit("ada", 30, 4, 0.5, 0.5)
    simulation.run_until_idle(timeout=100)
    assert all(job.finished_at for job in jobs)


def test_the_hosts_of_one_machine_end_nothing_that_a_worker_can_run():
    simulation = Simulation(1, hosts_per_machine=3, core_count=3)
    for executor in list_executors(simulation):
        executor.run_failure = "failed", "a decoder node ended with signal 11"
    simulation.add_machine(2, is_worker=True)
    jobs = simulation.submit("ada", 10, 8, 0.5, 0.5)
    simulation.run_until_idle(timeout=100)
    assert all(job.finished_at for job in jobs)


@pytest.mark.parametrize(("machine_count", "hosts_per_machine"), [(1, 1), (1, 3), (3, 1)])
def test_a_second_attempt_confirms_a_failure(machine_count, hosts_per_machine):
    simulation, attempts = Simulation(machine_count, hosts_per_machine, core_count=3), []
    for executor in list_executors(simulation):
        executor.failure = lambda _, x=executor: attempts.append(x) or ("failed", "the reason")
    [job] = simulation.submit("ada", 1, 4, 0.5, 0.5)
    simulation.run(5)
    assert job.verdict == ("failed", "the reason")
    assert len(attempts) == 2 and len(set(attempts)) == min(machine_count * hosts_per_machine, 2)


def test_an_only_worker_continues_after_a_failure_that_has_passed():
    simulation = Simulation(0)
    simulation.add_machine(1, is_computing=False)
    worker = simulation.add_machine(2, is_worker=True)
    worker.failure = lambda _: ("failed", "a defect")
    [job] = simulation.submit("ada", 1, 40, 0.5, 0.5)
    simulation.run(10)
    worker.failure = None
    simulation.run(90)
    assert job.finished_at


def test_attempts_that_cannot_succeed_become_rare():
    simulation, attempts = Simulation(1, hosts_per_machine=1), []
    [host] = list_executors(simulation)
    host.failure = lambda job: attempts.append(job) or ("unsupported", "it was killed at 50 B", 50)
    simulation.submit("ada", 1, 4, 0.5, 0.5)
    simulation.run(1000)
    assert len(attempts) == 5  # After 0, 60, 180, 420 and 900 s.


@pytest.mark.parametrize(("machine_count", "hosts_per_machine"), [(1, 3), (3, 1)])
@pytest.mark.parametrize(
    ("required_bytes", "changes"), [(0, {"decoders": {"tesseract"}}), (200, {"memory_bytes": 200})]
)
def test_a_restarted_host_gets_the_work_that_waits_for_it(
    machine_count, hosts_per_machine, required_bytes, changes
):
    simulation = Simulation(machine_count, hosts_per_machine, core_count=3)
    for executor in list_executors(simulation):
        executor.failure = lambda _: ("unsupported", "it is missing", required_bytes)
    traits = WorkTraits(decoder=None if required_bytes else "tesseract")
    [job] = simulation.submit("ada", 1, 4, 0.5, 0.5, traits=traits)
    simulation.run(10)
    assert not job.has_plan
    restart_executor(simulation, list_executors(simulation)[-1], **changes)
    simulation.run(10)
    assert job.finished_at


def test_only_the_hosts_of_a_machine_with_the_plans_decoder_version_run_it():
    simulation = Simulation(0)
    restarted = simulation.add_machine(4, count=2, decoders=["tesseract"])
    [job] = simulation.submit("ada", 1, 100, 0.5, 0.5, traits=WorkTraits(decoder="tesseract"))
    simulation.run(3)
    restart_executor(simulation, restarted, decoder_versions={"tesseract": "2"})
    restarted.failure = lambda _: pytest.fail("a host with another version has got a lease")
    simulation.run(60)
    assert job.finished_at


def test_a_shot_that_never_ends_on_any_machine_gets_a_reason():
    simulation = Simulation(2, hosts_per_machine=1, core_count=1)
    [job] = simulation.submit("ada", 1, 1, 1e12, 0.5, predicted_fraction=1e-12)
    simulation.run(1800)
    assert job.verdict or simulation.scheduler.get_status(simulation.now).wait_reasons
