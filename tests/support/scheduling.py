"""Drives the scheduler with simulated hosts on a simulated clock."""

import itertools
import random
from collections import Counter
from dataclasses import dataclass, field

from qpunet.ledger.model import ConfigurationKey
from qpunet.scheduler.leases import HostReport, Usage
from qpunet.scheduler.scheduler import Scheduler

BATCH_SIZE = 1000
STEP_S = 0.1
REBUILD_FRACTION = 0.25
"""The cost of rebuilding a committed plan, relative to the search for it."""


@dataclass
class Job:
    user: str
    batch_count: int
    batch_seconds: float
    compile_seconds: float
    committed: Counter = field(default_factory=Counter)
    prefix_length: int = 0
    later_batches: set = field(default_factory=set)
    submitted_at: float = 0.0
    has_plan: bool = False
    search_owner: "Job | None" = None
    """The job for whose plan this one's compilation waits, without using a core."""
    first_result_at: float | None = None
    finished_at: float | None = None


@dataclass
class Host:
    name: str
    machine: str
    remaining_seconds: dict = field(default_factory=dict)
    costs: dict = field(default_factory=dict)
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
        self.scheduler.queue.add_sweep(sweep_id, user, len(self.jobs))
        for key in keys:
            self.jobs[key] = Job(
                user, batch_count, batch_seconds, compile_seconds, submitted_at=self.now
            )
            self.scheduler.queue.add_work(key, batch_count * BATCH_SIZE)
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
        compile_seconds = job.compile_seconds * (REBUILD_FRACTION if job.has_plan else 1)
        return len(lease.indices) * job.batch_seconds or compile_seconds

    def _report(self, host):
        host.prepared &= self.scheduler.queue.works.keys()
        batch_lease_count = sum(bool(lease.indices) for lease in host.remaining_seconds)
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
            host.remaining_seconds[lease] = host.costs[lease] = self._get_cost(lease)

    def _advance_machine(self, hosts):
        leases = [
            (host, lease)
            for host in hosts
            for lease in host.remaining_seconds
            if (owner := self.jobs[lease.key].search_owner) is None or owner.has_plan
        ]
        for host, lease in leases:
            seconds = STEP_S * min(1, self.core_count / len(leases))
            self.cpu_seconds[self.jobs[lease.key].user] += seconds
            if not lease.indices:
                host.usage.append(Usage(lease.key, self.jobs[lease.key].user, "compile", seconds))
            host.remaining_seconds[lease] -= seconds
            if host.remaining_seconds[lease] < 1e-9:
                del host.remaining_seconds[lease]
                self._finish_lease(host, lease)

    def _finish_lease(self, host, lease):
        job, queue = self.jobs[lease.key], self.scheduler.queue
        shot_count = len(lease.indices) * BATCH_SIZE
        if lease.indices:
            job.first_result_at = job.first_result_at or self.now
            host.usage.append(
                Usage(lease.key, job.user, "sample", host.costs.pop(lease), shot_count)
            )
        else:
            host.usage.append(Usage(lease.key, job.user, "compile", 0, 0, host.costs.pop(lease)))
        job.committed.update(lease.indices)
        if (work := queue.works.get(lease.key)) is None:
            return
        if not lease.indices:
            self.compile_counts[lease.key] += 1
            job.has_plan = True
            host.prepared.add(lease.key)
            work.set_plan(BATCH_SIZE, job.batch_seconds / BATCH_SIZE / 3)
            work.batch_limit = job.batch_count
        job.later_batches.update(batch for batch in lease.indices if batch >= job.prefix_length)
        while job.prefix_length in job.later_batches:
            job.later_batches.remove(job.prefix_length)
            job.prefix_length += 1
        work.set_committed(job.prefix_length, job.later_batches)
        if job.prefix_length == job.batch_count:
            job.finished_at = self.now
            queue.remove_work(lease.key)
