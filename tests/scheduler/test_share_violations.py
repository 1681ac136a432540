"""Shares, priorities and placement. The test of an open bug also runs without its trigger."""

from collections import Counter

import pytest

from qpunet.control.scheduler.work import WorkTraits
from tests.support.scheduling import STEP_S, Simulation, create_reference_jobs

ENDLESS_BATCH_COUNT = 10**6


def submit_endless_sweep(simulation, user, job_count=1, **options):
    return simulation.submit(user, job_count, ENDLESS_BATCH_COUNT, 1, 1, **options)


def get_share(simulation, user):
    return simulation.cpu_seconds[user] / simulation.cpu_seconds.total()


def list_machines_with_batches(simulation, job):
    return [
        executor
        for [executor] in simulation.machines.values()
        if any(
            lease.assignment.indices and simulation.jobs[lease.assignment.keys[0]] is job
            for lease in executor.leases.values()
        )
    ]


@pytest.mark.parametrize("has_heartbeat", [False, True])
def test_a_blocked_lease_is_repeated_on_a_busy_machine(has_heartbeat):
    simulation = Simulation(machine_count=2, hosts_per_machine=1, core_count=2)
    submit_endless_sweep(simulation, "ada")
    simulation.run(20)
    [job] = simulation.submit("grace", 1, 20, 2, 1)
    simulation.run(5)
    blocked_executor = list_machines_with_batches(simulation, job)[0]
    blocked_executor.speed = 1.5e-4 * has_heartbeat
    simulation.run(300)
    assert job.finished_at


@pytest.mark.parametrize("has_waiting_user", [False, True])
def test_a_sweep_that_waits_for_a_decoder_gives_no_credit_to_other_users(has_waiting_user):
    simulation = Simulation(hosts_per_machine=1, core_count=2)
    [[executor]] = simulation.machines.values()
    executor.failure = lambda job: ("unsupported", "no decoder") if job.traits.decoder else None
    if has_waiting_user:
        submit_endless_sweep(simulation, "hedy", traits=WorkTraits(decoder="missing"))
    submit_endless_sweep(simulation, "ada")
    simulation.run(60)
    simulation.cpu_seconds.clear()
    while simulation.now < 400:
        [job] = simulation.submit("grace", 1, 40, 0.5, 0.5)
        while not job.finished_at and simulation.now < 400:
            simulation.run(STEP_S)
    assert get_share(simulation, "ada") > 0.35


@pytest.mark.parametrize("submits_often", [False, True])
def test_a_user_who_submits_twice_a_second_gets_an_equal_share(submits_often):
    simulation = Simulation(hosts_per_machine=1, core_count=3)
    for user in ("ada", "hedy", "mary", "grace"):
        submit_endless_sweep(simulation, user)
    for step in range(600):
        if step == 200:  # The budget for preemption is spent.
            simulation.cpu_seconds.clear()
        if submits_often:
            simulation.submit("grace", 1, 10, 1, 3)
        simulation.run(0.5)
    assert get_share(simulation, "grace") < 1.5 / 4


@pytest.mark.parametrize("has_many_sweeps", [False, True])
def test_refused_configurations_get_only_their_users_share(has_many_sweeps):
    simulation = Simulation(hosts_per_machine=1, core_count=4)
    [[executor]] = simulation.machines.values()
    executor.failure = lambda job: ("refused", "max_ebits") if job.user == "grace" else None
    for user in ("ada", "hedy", "mary"):
        submit_endless_sweep(simulation, user)
    for _ in range(8 if has_many_sweeps else 1):
        simulation.submit("grace", 200, 1, 1, 4)
    simulation.run(200)  # The budget for preemption is spent.
    simulation.cpu_seconds.clear()
    simulation.run(200)
    assert get_share(simulation, "grace") < 1.5 / 4


@pytest.mark.parametrize("has_competitor", [False, True])
def test_a_users_first_sweep_finishes_before_the_later_one(has_competitor):
    simulation = Simulation(machine_count=0)
    simulation.add_machine(1, decoders=["plugin"])
    [first] = simulation.submit("ada", 1, 100, 1, compile_seconds=200)
    while not first.committed:
        simulation.run(1)
    simulation.add_machine(4, is_worker=True)
    submit_endless_sweep(simulation, "ada")
    if has_competitor:
        submit_endless_sweep(simulation, "grace", traits=WorkTraits(decoder="plugin"))
    simulation.run(400)
    assert first.finished_at


def test_a_higher_priority_applies_whatever_programs_are_open():
    simulation = Simulation(hosts_per_machine=1, core_count=11)
    for index in range(10):
        submit_endless_sweep(simulation, f"user-{index}")
    family = {"traits": WorkTraits("family"), "timeline": "timeline"}
    submit_endless_sweep(simulation, "ada", 12, **family)
    simulation.run(60)
    jobs = simulation.submit("ada", 6, 5, 1, 1, priority=10)
    simulation.run(200)
    assert all(job.finished_at for job in jobs)


@pytest.mark.parametrize("is_equal", [False, True])
def test_a_configuration_uses_every_machine_after_an_equal_one_has_ended(is_equal):
    """The ledger has only the sums of the earlier one's batches, so none is reusable."""
    simulation = Simulation(machine_count=3, hosts_per_machine=1, core_count=1)
    set_plan = simulation.scheduler.set_plan

    def set_plan_with_reuse_key(work, batch_size, shot_seconds, timeline, _, version):
        set_plan(work, batch_size, shot_seconds, timeline, "equal" if is_equal else None, version)

    simulation.scheduler.set_plan = set_plan_with_reuse_key
    [first] = simulation.submit("ada", 1, 1000, 0.5, 1)
    while first.prefix_length < 990 and simulation.now < 1000:
        simulation.run(STEP_S)
    [second] = simulation.submit("grace", 1, 1000, 0.5, 1)
    simulation.run(60)
    assert len(list_machines_with_batches(simulation, second)) == 3


@pytest.mark.parametrize("has_many_users", [False, True])
def test_most_of_a_backlogs_batches_belong_to_finished_configurations(has_many_users):
    simulation = Simulation(machine_count=8, hosts_per_machine=1, core_count=4)
    for index in range(20 if has_many_users else 1):
        simulation.submit_jobs(create_reference_jobs(f"user-{index}", seed=index))
    simulation.run(1020)
    batch_counts = Counter()
    for job in simulation.jobs.values():
        batch_counts[bool(job.finished_at)] += len(job.committed)
    assert batch_counts[True] / batch_counts.total() > 0.6
