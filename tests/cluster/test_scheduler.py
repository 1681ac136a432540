"""The scheduling policy, driven by simulated hosts on a simulated clock."""

import itertools
import math
import random
from collections import Counter
from dataclasses import dataclass, field

import pytest

from qpunet.cluster.dispatcher import get_batch_limit
from qpunet.cluster.leases import HOST_TIMEOUT_S, HostReport, Lease, Usage
from qpunet.cluster.scheduler import Scheduler
from qpunet.ledger.model import ConfigurationKey, ConfigurationStatus

BATCH_SIZE = 1000
STEP_S = 0.1


@dataclass
class Job:
    user: str
    batch_count: int
    batch_seconds: float
    compile_seconds: float
    committed: Counter = field(default_factory=Counter)
    prefix_length: int = 0
    later_batches: set = field(default_factory=set)
    finished_at: float | None = None


@dataclass
class Host:
    name: str
    machine: str
    remaining_seconds: dict = field(default_factory=dict)
    prepared: set = field(default_factory=set)
    usage: list = field(default_factory=list)


class Simulation:
    """Each machine shares its cores equally between its leases, and a lease uses at most one."""

    def __init__(self, machine_count=1, hosts_per_machine=2, core_count=8):
        self.scheduler = Scheduler()
        self.core_count = core_count
        self.slot_count = core_count // hosts_per_machine
        indices = itertools.product(range(machine_count), range(hosts_per_machine))
        self.hosts = [Host(f"{machine}-{host}", str(machine)) for machine, host in indices]
        self._generator = random.Random(0)
        self.jobs = {}
        self.now = 0.0
        self.cpu_seconds = Counter()
        self.compile_counts = Counter()

    def submit(self, user, job_count, batch_count, batch_seconds, compile_seconds):
        sweep_id = f"sweep-{len(self.jobs)}"
        keys = [ConfigurationKey(sweep_id, index) for index in range(job_count)]
        for key in keys:
            self.jobs[key] = Job(user, batch_count, batch_seconds, compile_seconds)
            self.scheduler.queue.add_configuration(key, user, batch_count * BATCH_SIZE)
        return [self.jobs[key] for key in keys]

    def run(self, seconds):
        for _ in range(round(seconds / STEP_S)):
            self.scheduler.expire_hosts(self.now)
            for host in self._generator.sample(self.hosts, len(self.hosts)):
                self.now += STEP_S / len(self.hosts)
                self._report(host)
            for _, hosts in itertools.groupby(self.hosts, lambda host: host.machine):
                self._advance_machine(list(hosts))

    def get_utilization(self, seconds):
        return self.cpu_seconds.total() / seconds / self.slot_count / len(self.hosts)

    def _get_cost(self, lease):
        job = self.jobs[lease.key]
        return len(lease.batches) * job.batch_seconds or job.compile_seconds

    def _report(self, host):
        host.prepared &= self.scheduler.queue.works.keys()
        batch_lease_count = sum(bool(lease.batches) for lease in host.remaining_seconds)
        report = HostReport(
            host.name,
            host.machine,
            self.core_count,
            round(self.now * 1e9),
            batch_lease_count / self.slot_count,
            self.slot_count - (len(host.remaining_seconds) - batch_lease_count),
            frozenset(host.remaining_seconds),
            dict.fromkeys(host.prepared, self.slot_count),
            tuple(host.usage),
        )
        host.usage.clear()
        for lease in self.scheduler.handle_report(report, self.now):
            host.remaining_seconds[lease] = self._get_cost(lease)

    def _advance_machine(self, hosts):
        leases = [(host, lease) for host in hosts for lease in host.remaining_seconds]
        for host, lease in leases:
            seconds = STEP_S * min(1, self.core_count / len(leases))
            self.cpu_seconds[self.jobs[lease.key].user] += seconds
            if not lease.batches:
                host.usage.append(Usage(lease.key, self.jobs[lease.key].user, seconds))
            host.remaining_seconds[lease] -= seconds
            if host.remaining_seconds[lease] < 1e-9:
                del host.remaining_seconds[lease]
                self._finish_lease(host, lease)

    def _finish_lease(self, host, lease):
        job, queue = self.jobs[lease.key], self.scheduler.queue
        shot_count = len(lease.batches) * BATCH_SIZE
        if lease.batches:
            host.usage.append(Usage(lease.key, job.user, self._get_cost(lease), shot_count))
        else:
            host.usage.append(Usage(lease.key, job.user, 0, 0, job.compile_seconds))
        job.committed.update(lease.batches)
        if (work := queue.works.get(lease.key)) is None:
            return
        if not lease.batches:
            self.compile_counts[lease.key] += 1
            host.prepared.add(lease.key)
            work.set_plan(BATCH_SIZE, job.batch_seconds / BATCH_SIZE / 3)
            work.batch_limit = job.batch_count
        job.later_batches.update(batch for batch in lease.batches if batch >= job.prefix_length)
        while job.prefix_length in job.later_batches:
            job.later_batches.remove(job.prefix_length)
            job.prefix_length += 1
        work.set_committed(job.prefix_length, job.later_batches)
        if job.prefix_length == job.batch_count:
            job.finished_at = self.now
            queue.remove_configuration(lease.key)


def assert_each_batch_ran_once(jobs):
    for job in jobs:
        assert job.committed == Counter(range(job.batch_count))


@pytest.mark.parametrize("machine_count", [1, 4])
def test_one_configuration_fills_every_core(machine_count):
    simulation = Simulation(machine_count)
    jobs = simulation.submit("ada", 1, 400 * machine_count, batch_seconds=1, compile_seconds=1)
    simulation.run(55)
    assert_each_batch_ran_once(jobs)


def test_small_configurations_compile_in_parallel():
    simulation = Simulation()
    jobs = simulation.submit("ada", 200, 1, batch_seconds=0.1, compile_seconds=1)
    simulation.run(30)
    assert_each_batch_ran_once(jobs)


def test_compilation_runs_ahead_but_not_far():
    simulation = Simulation()
    simulation.submit("ada", 300, 60, batch_seconds=4, compile_seconds=20)
    simulation.run(600)
    finished_count = sum(job.finished_at is not None for job in simulation.jobs.values())
    assert simulation.get_utilization(600) > 0.98
    assert len(simulation.compile_counts) <= finished_count + 4


def test_a_backlog_compiles_each_configuration_on_one_machine():
    simulation = Simulation(machine_count=6)
    simulation.submit("ada", 300, 20, batch_seconds=4, compile_seconds=5)
    simulation.run(100)
    assert set(simulation.compile_counts.values()) == {1}
    assert simulation.get_utilization(100) > 0.95


def test_one_sweep_on_many_machines_compiles_few_copies():
    simulation = Simulation(machine_count=24, hosts_per_machine=1)
    jobs = simulation.submit("ada", 56, 62, batch_seconds=2, compile_seconds=1)
    simulation.run(42)
    assert_each_batch_ran_once(jobs)
    assert simulation.compile_counts.total() < 3.5 * len(jobs)


@pytest.mark.parametrize("machine_count", [1, 5])
def test_users_get_equal_cpu_time_whatever_they_submit(machine_count):
    simulation = Simulation(machine_count)
    simulation.submit("large_batches", 300, 30, batch_seconds=5, compile_seconds=10)
    simulation.submit("one_configuration", 1, 10**5, batch_seconds=0.2, compile_seconds=1)
    simulation.submit("mostly_compilation", 5000, 2, batch_seconds=0.2, compile_seconds=2)
    for _ in range(10):
        simulation.submit("many_sweeps", 100, 20, batch_seconds=1, compile_seconds=2)
    simulation.run(60)
    simulation.cpu_seconds.clear()
    simulation.run(240)
    assert len(simulation.cpu_seconds) == 4
    assert max(simulation.cpu_seconds.values()) < 1.1 * min(simulation.cpu_seconds.values())


def test_a_late_user_gets_an_equal_share_and_no_more():
    simulation = Simulation()
    simulation.submit("early", 1, 10**5, batch_seconds=0.5, compile_seconds=1)
    simulation.run(100)
    simulation.submit("late", 1, 10**5, batch_seconds=0.5, compile_seconds=1)
    simulation.cpu_seconds.clear()
    simulation.run(20)
    assert simulation.cpu_seconds["late"] == pytest.approx(simulation.cpu_seconds["early"], rel=0.1)


def test_compiling_on_an_idle_cluster_leaves_no_long_debt():
    simulation = Simulation(core_count=16)
    simulation.submit("first", 300, 60, batch_seconds=2, compile_seconds=20)
    simulation.run(1)
    for index in range(15):
        simulation.submit(f"user-{index}", 300, 60, batch_seconds=2, compile_seconds=20)
    simulation.run(80)
    simulation.cpu_seconds.clear()
    simulation.run(60)
    assert simulation.cpu_seconds["first"] > 0.5 * simulation.cpu_seconds.total() / 16


def test_using_cores_while_the_others_compile_leaves_no_long_debt():
    simulation = Simulation(core_count=32)
    for index in range(39):
        simulation.submit(f"user-{index}", 1, 10**4, batch_seconds=4, compile_seconds=20)
    simulation.submit("first", 1, 10**4, batch_seconds=4, compile_seconds=1)
    simulation.run(90)
    simulation.cpu_seconds.clear()
    simulation.run(60)
    assert simulation.cpu_seconds["first"] > 0.8 * simulation.cpu_seconds.total() / 40


def test_later_users_take_over_machines_that_hold_the_first_users_programs():
    simulation = Simulation(machine_count=32, hosts_per_machine=1)
    for index in range(10):
        simulation.submit(f"user-{index}", 300, 62, batch_seconds=4, compile_seconds=8)
        simulation.run(0.3)
    simulation.run(80)
    simulation.cpu_seconds.clear()
    simulation.run(40)
    assert len(simulation.cpu_seconds) == 10
    assert max(simulation.cpu_seconds.values()) < 1.5 * min(simulation.cpu_seconds.values())


def test_very_long_batches_get_their_share_of_a_small_machine():
    simulation = Simulation(hosts_per_machine=1, core_count=2)
    simulation.submit("short", 1, 10**5, batch_seconds=1, compile_seconds=1)
    simulation.submit("long", 1, 10**5, batch_seconds=100, compile_seconds=1)
    simulation.run(1000)
    assert simulation.cpu_seconds["long"] == pytest.approx(simulation.cpu_seconds["short"], rel=0.2)


@pytest.mark.parametrize("user", ["newcomer", "user-0"])
def test_a_small_job_passes_a_backlog_of_12000(user):
    simulation = Simulation()
    for index in range(40):
        simulation.submit(f"user-{index}", 300, 60, batch_seconds=16, compile_seconds=20)
    simulation.run(150)
    [job] = simulation.submit(user, 1, 1, batch_seconds=0.3, compile_seconds=0.3)
    simulation.run(5)
    assert job.finished_at is not None


@pytest.mark.parametrize("seed", range(5))
def test_every_batch_commits_while_hosts_fall_silent_and_restart(seed):
    generator = random.Random(seed)
    simulation = Simulation(machine_count=2)
    jobs = [job for user in "abc" for job in simulation.submit(user, 6, 20, 0.5, 1)]
    all_hosts = simulation.hosts
    for _ in range(10):
        victim = generator.choice(all_hosts)
        simulation.hosts = [host for host in all_hosts if host is not victim]
        simulation.run(generator.uniform(0, 2 * HOST_TIMEOUT_S))
        if generator.random() < 0.5:
            victim.remaining_seconds.clear()
            victim.prepared.clear()
    simulation.hosts = all_hosts
    simulation.run(30)
    assert all(job.finished_at for job in jobs)
    assert not simulation.scheduler.queue.users
    assert not simulation.scheduler.get_status().leased_batch_counts


def create_planned_scheduler(key):
    scheduler = Scheduler()
    work = scheduler.queue.add_configuration(key, "ada", 4 * BATCH_SIZE)
    work.batch_size, work.batch_limit = BATCH_SIZE, 4
    return scheduler


def test_a_new_leader_adopts_the_leases_that_a_host_reports():
    key = ConfigurationKey("sweep", 0)
    held = frozenset({Lease(key, (0, 1))})
    report = HostReport("host", "machine", 8, 1, 0.25, 0, held, {key: 4})
    leases = create_planned_scheduler(key).handle_report(report, now=0)
    assert leases == [Lease(key, (2,)), Lease(key, (3,))]


def test_a_delayed_report_does_not_release_newer_leases():
    key = ConfigurationKey("sweep", 0)
    scheduler = create_planned_scheduler(key)
    assert scheduler.handle_report(HostReport("host", "m", 8, 2, 0, 0, prepared={key: 4}), now=0)
    assert not scheduler.handle_report(HostReport("host", "m", 8, 1, 0, 0, prepared={key: 4}), 0)
    assert scheduler.get_status().leased_batch_counts == {"ada": 4}


def test_only_a_host_that_accepts_work_is_woken():
    scheduler = Scheduler()
    scheduler.handle_report(HostReport("idle", "first", 8, 1, 0, 8), now=0)
    scheduler.handle_report(HostReport("draining", "second", 8, 1, math.inf, None), now=0)
    assert scheduler.list_hosts_to_wake(now=0) == []
    scheduler.queue.add_configuration(ConfigurationKey("sweep", 0), "ada", 1)
    assert scheduler.list_hosts_to_wake(now=0) == ["idle"]


@pytest.mark.parametrize(
    ("max_errors", "prefix_length", "error_count", "expected_limit"),
    [(None, 0, 0, 1000), (100, 0, 0, 4), (100, 4, 0, 32), (100, 4, 50, 9), (100, 500, 1, 1000)],
)
def test_max_errors_limits_the_batches_ahead_of_the_prefix(
    max_errors, prefix_length, error_count, expected_limit
):
    status = ConfigurationStatus(
        ConfigurationKey("sweep", 0), 1000, max_errors, 0, batch_size=1, prefix_length=prefix_length
    )
    assert get_batch_limit(status, error_count) == expected_limit
