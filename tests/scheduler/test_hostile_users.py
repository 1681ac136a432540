"""No way of submitting gets a user more than a share, or takes another's."""

import random

import pytest

from qpunet.control.scheduler.work import WorkTraits
from tests.support.scheduling import Simulation, create_reference_jobs
from tests.support.user_strategies import STRATEGIES, StrategyRunner, submit_once

CLUSTER_SHAPES = [(1, 1, 3), (1, 2, 8), (4, 1, 2)]
"""The number of machines, and the hosts and cores of each."""

ORDINARY_USERS = ["ada", "grace", "hedy"]


def start_users(simulation, strategies):
    return StrategyRunner(simulation, dict.fromkeys(ORDINARY_USERS, submit_once) | strategies)


def assert_fair_shares(simulation, hostile_users, seconds):
    """Ordinary users get 0.85 of a share of all cores, and no other gets 1.2 times as much."""
    user_count = len(ORDINARY_USERS) + len(hostile_users)
    ordinary_seconds = [simulation.cpu_seconds[user] for user in ORDINARY_USERS]
    assert min(ordinary_seconds) > 0.85 * seconds * simulation.count_cores() / user_count
    for user in hostile_users:
        assert simulation.cpu_seconds[user] < 1.2 * simulation.cpu_seconds.total() / user_count


@pytest.mark.parametrize("shape", CLUSTER_SHAPES)
@pytest.mark.parametrize("name", STRATEGIES)
def test_a_strategy_gets_no_more_than_a_share(name, shape):
    simulation = Simulation(*shape)
    start_users(simulation, {"mallory": STRATEGIES[name]}).run(400)
    assert_fair_shares(simulation, ["mallory"], 400)


@pytest.mark.parametrize("seed", range(8))
def test_a_mix_of_strategies_gets_no_more_than_its_shares_while_hosts_reconnect(seed):
    generator = random.Random(seed)
    simulation = Simulation(*generator.choice(CLUSTER_SHAPES))
    names = generator.sample(sorted(STRATEGIES.keys() - {"blocked"}), 3)
    runner = start_users(simulation, {name: STRATEGIES[name] for name in names})
    executors = [executor for machine in simulation.machines.values() for executor in machine]
    for _ in range(6):
        runner.run(100)
        simulation.disconnect(executor := generator.choice(executors))
        simulation.connect(executor)
    assert_fair_shares(simulation, names, 600)
    works = list(simulation.scheduler.queue.works.values())
    simulation.cancel(set(simulation.jobs.values()))
    simulation.run(1)
    for sweep in {work.sweep for work in works}:
        budget = sweep.priority_budget
        assert sweep.lease_count == sweep.run_count == budget.compilation_count == 0
        assert budget.reserved_seconds == pytest.approx(0, abs=1e-6)


def test_a_frequent_submitters_first_sweep_keeps_running():
    simulation = Simulation(1, 1, 3)
    runner = start_users(simulation, {"mallory": STRATEGIES["frequent_with_backlog"]})
    runner.run(400)
    first_job = next(job for job in simulation.jobs.values() if job.user == "mallory")
    assert len(first_job.committed) > 0.02 * simulation.cpu_seconds["mallory"]


@pytest.mark.parametrize("shape", CLUSTER_SHAPES)
def test_a_small_job_passes_its_users_debt(shape):
    simulation = Simulation(*shape)
    start_users(simulation, {}).run(10)
    for _ in range(20):
        simulation.submit("mallory", 30, 60, batch_seconds=6, compile_seconds=20)
    for _ in range(5):
        simulation.run(20)
        [job] = simulation.submit("mallory", 1, 4, batch_seconds=0.3, compile_seconds=1.5)
        simulation.run(15)
        assert job.finished_at


@pytest.mark.parametrize("waiting_user", ["hedy", "mallory"])
def test_a_waiting_sweep_saves_no_credit_beside_large_families(waiting_user):
    simulation = Simulation(2, hosts_per_machine=1, core_count=4)
    for [executor] in simulation.machines.values():
        executor.failure = lambda job: ("unsupported", "missing") if job.traits.decoder else None
    simulation.submit(waiting_user, 1, 1, 1, 1, traits=WorkTraits(decoder="missing"))
    simulation.submit_jobs(create_reference_jobs("ada"))
    simulation.run(300)
    simulation.cpu_seconds.clear()
    StrategyRunner(simulation, {"mallory": submit_once}).run(300)
    assert simulation.cpu_seconds["mallory"] < 1.2 * simulation.cpu_seconds.total() / 2


@pytest.mark.parametrize("has_other_users", [False, True])
def test_replays_get_a_share_and_count_in_it(has_other_users):
    simulation, replay_seconds = Simulation(1, 1, 4), 0
    if has_other_users:
        start_users(simulation, {"mallory": submit_once}).run(0.1)
    while simulation.now < 600:
        simulation.run(1)  # Of four replays at once.
        replay_seconds += 4
        simulation.run(simulation.scheduler.charge_replay("mallory", 4, simulation.now))
    if has_other_users:
        assert 0.85 * 600 < replay_seconds < 1.2 * 600
        total_seconds = replay_seconds + simulation.cpu_seconds["mallory"]
        assert total_seconds < 1.2 * simulation.cpu_seconds["ada"]
    else:
        assert replay_seconds >= 4 * 600


RUNS_TO_ITS_END = pytest.mark.xfail(raises=AssertionError, reason="no compilation is interrupted")


@pytest.mark.parametrize("seconds", [2400, pytest.param(600, marks=RUNS_TO_ITS_END)])
def test_very_long_compilations_get_no_more_than_a_share(seconds):
    def submit_long_searches(simulation, user):
        while True:
            simulation.submit(user, 4, 5, batch_seconds=1, compile_seconds=400)
            yield 5

    simulation = Simulation(1, 1, 3)
    start_users(simulation, {"mallory": submit_long_searches}).run(seconds)
    assert_fair_shares(simulation, ["mallory"], seconds)
