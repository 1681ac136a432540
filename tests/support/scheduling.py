"""Drives the scheduler with simulated executors on a simulated clock.

Every result counts at once. `audited_cluster` simulates the audits of workers.
"""

import itertools
import random
from collections import Counter
from dataclasses import dataclass, field

from qpunet.control.scheduler.protocol import LeaseUsage, SessionOpened, ShotCost
from qpunet.control.scheduler.scheduler import Scheduler
from qpunet.control.scheduler.work import WorkTraits
from qpunet.spec.plans import ConfigurationKey
from qpunet.support.leases.reports import (
    Availability,
    ExecutorInfo,
    LeaseEnded,
    MemberFailed,
    Prepared,
)

BATCH_SIZE = 1000
STEP_S = 0.1
REBUILD_FRACTION = 0.25
"""The part of a compilation that is not its search."""


@dataclass(eq=False)
class Job:
    user: str
    batch_count: int
    batch_seconds: float
    compile_seconds: float
    traits: WorkTraits = WorkTraits()  # noqa: RUF009
    timeline: str | None = None
    link_fraction: float = 0.3
    batch_core_count: int = 1
    batch_bytes: int = 0
    predicted_fraction: float = 1 / 3
    phase: str = "sample"
    batch_speed: float = 1.0
    committed: Counter = field(default_factory=Counter)
    prefix_length: int = 0
    later_batches: set = field(default_factory=set)
    submitted_at: float = 0.0
    has_plan: bool = False
    first_result_at: float | None = None
    finished_at: float | None = None
    verdict: tuple | None = None


@dataclass(eq=False)
class Lease:
    assignment: object
    seconds: float
    search_seconds: float
    core_count: int
    reported_at: float
    used_seconds: float = 0.0


@dataclass(eq=False)
class Executor:
    """`failure` returns the cause and reason with which a job fails here, or None.

    `run_failure` is that of every batch.
    """

    info: ExecutorInfo
    is_worker: bool
    speed: float = 1.0
    failure: object = None
    run_failure: tuple | None = None
    leases: dict = field(default_factory=dict)
    prepared: dict = field(default_factory=dict)


def create_reference_jobs(user, family_count=30, seed=0):
    """Return families of two bases at five fidelities, of which two thirds have two timelines."""
    jobs, generator = [], random.Random(seed)
    scales = [generator.uniform(0.6, 1.6) for _ in range(family_count)]
    for member, family in itertools.product(range(10), range(family_count)):
        seconds = 1.4 + scales[family] * (4.6 - 0.8 * (member % 5))
        traits = WorkTraits(f"{seed}/{family}", str(family))
        timeline = f"{seed}/{family}/{bool(family % 3) and member % 5 > 2}"
        jobs.append(Job(user, 61, seconds, 16, traits, timeline, 1.4 / seconds, 4, 0, 1))
    return jobs


class Simulation:
    """Each machine shares its cores between its leases, in proportion to what they can use.

    All batches together compete with compilations as one process for each core.
    Urgent compilations have scheduling groups of their own, and so can get at least half.
    """

    def __init__(self, machine_count=1, hosts_per_machine=2, core_count=8, oversubscription=1):
        self.scheduler = Scheduler()
        self.machines = {}
        self.jobs = {}
        self.now = 0.0
        self.cpu_seconds = Counter()
        self.kind_seconds = Counter()
        self.compile_counts = Counter()
        self.search_count = self.timeline_count = 0
        self.may_gain_machines = True
        self._oversubscription = oversubscription
        self._executors = {}
        for _ in range(machine_count):
            self.add_machine(core_count, hosts_per_machine)

    def add_machine(
        self,
        core_count,
        count=1,
        is_worker=False,
        memory_bytes=100,
        decoders=(),
        is_computing=True,
        decoder_version="1",
    ):
        machine = str(len(self._executors))
        self.machines[machine] = []
        for index in range(count):
            values = (
                core_count,
                core_count // count,
                memory_bytes,
                frozenset(decoders),
                is_computing,
                dict.fromkeys(decoders, decoder_version),
            )
            executor = Executor(ExecutorInfo(f"{machine}-{index}", machine, *values), is_worker)
            self._executors[executor.info.name] = executor
            self.connect(executor)
        return executor

    def connect(self, executor):
        if executor not in (executors := self.machines[executor.info.machine]):
            executors.append(executor)
        self._send(executor, SessionOpened(executor.info, executor.is_worker))
        self._send(executor, *executor.prepared.values(), Availability(True, True))
        self._send(executor, *(lease.assignment for lease in executor.leases.values()))

    def disconnect(self, executor):
        self.machines[executor.info.machine].remove(executor)
        self.scheduler.remove_host(executor.info.name)

    def submit(
        self, user, job_count, batch_count, batch_seconds, compile_seconds, priority=0, **options
    ):
        values = user, batch_count, batch_seconds, compile_seconds
        return self.submit_jobs([Job(*values, **options) for _ in range(job_count)], priority)

    def submit_jobs(self, jobs, priority=0):
        sweep_id = f"sweep-{len(self.jobs)}"
        self.scheduler.queue.add_sweep(sweep_id, jobs[0].user, len(self.jobs))
        self.scheduler.queue.set_priority(sweep_id, priority)
        for index, job in enumerate(jobs):
            key, job.submitted_at = ConfigurationKey(sweep_id, index), self.now
            self.jobs[key] = job
            self.scheduler.add_work(key, job.batch_count * BATCH_SIZE, job.phase, job.traits)
        return jobs

    def cancel(self, jobs):
        for work in list(self.scheduler.queue.works.values()):
            if self.jobs[work.key] in jobs:
                self.scheduler.remove_work(work)

    def run(self, seconds):
        for _ in range(round(seconds / STEP_S)):
            self.scheduler.review_restrictions(self.may_gain_machines)
            while self.scheduler.verdicts:
                work, verdict = self.scheduler.verdicts.popitem()
                self.jobs[work.key].verdict = verdict
                self.scheduler.remove_work(work)
            while self.scheduler.supersessions:
                work, self.jobs[work.key].verdict = self.scheduler.supersessions.popitem()
                self.scheduler.remove_work(work)
            self.scheduler.grant_leases(self.now)
            while self.scheduler.grants:
                name, grant = self.scheduler.grants.popitem()
                for _, assignment in grant.assignments:
                    self._start_lease(self._executors[name], assignment, grant)
                for _, lease_id in grant.revocations:
                    del self._executors[name].leases[lease_id]
            self.now += STEP_S
            for executors in self.machines.values():
                self._advance_machine(executors)

    def run_until_idle(self, timeout):
        while self.scheduler.queue.works and self.now < timeout:
            self.run(STEP_S)

    def count_cores(self):
        return sum(executors[0].info.core_count for executors in self.machines.values())

    def get_utilization(self, seconds):
        return self.cpu_seconds.total() / seconds / self.count_cores()

    def _send(self, executor, *events):
        for event in events:
            self.scheduler.handle_event(executor.info.name, 0, event, self.now)

    def _start_lease(self, executor, assignment, grant):
        jobs = [self.jobs[key] for key in assignment.keys]
        job, search_seconds = jobs[0], 0
        if assignment.indices:
            seconds = sum(x.batch_seconds * (1 - x.link_fraction * (x is not job)) for x in jobs)
            seconds *= len(assignment.indices)
            self.timeline_count += len(assignment.indices)
        else:
            if assignment.kind == "plan" and assignment.search_key not in grant.search_results:
                search_seconds = job.compile_seconds * (1 - REBUILD_FRACTION)
                self.search_count += 1
            is_cached = self.compile_counts[assignment.keys[0], executor.info.machine]
            seconds = 0 if is_cached else search_seconds + job.compile_seconds * REBUILD_FRACTION
        core_count = sum(job.batch_core_count for job in jobs) if assignment.indices else 1
        lease = Lease(assignment, seconds, search_seconds, core_count, self.now)
        executor.leases[assignment.lease_id] = lease
        if not seconds:
            self._finish_lease(executor, lease)

    def _advance_machine(self, executors):
        demands = {
            (executor, lease): lease.assignment.thread_count**0.6
            if lease.search_seconds
            else lease.core_count
            for executor in executors
            for lease in executor.leases.values()
        }
        for executor, lease in demands:  # A batch that sleeps leaves its cores to others.
            if lease.assignment.indices:
                demands[executor, lease] *= self.jobs[lease.assignment.keys[0]].batch_speed
        core_count = executors[0].info.core_count if executors else 0
        runs = [key for key in demands if key[1].assignment.indices]
        node_scale = min(core_count / max(sum(demands[key] for key in runs), 1), 1)
        demands |= {key: demands[key] * node_scale for key in runs}
        urgent = sum(demand for (_, x), demand in demands.items() if x.assignment.is_urgent)
        other = sum(demands.values()) - urgent
        urgent_cores = min(urgent, max(core_count / 2, core_count - other))
        for (executor, lease), demand in demands.items():
            assignment = lease.assignment
            rate = (
                urgent_cores / urgent
                if assignment.is_urgent
                else (core_count - urgent_cores) / other
            )
            seconds = STEP_S * demand * min(1, rate) * executor.speed
            self.cpu_seconds[self.jobs[assignment.keys[0]].user] += seconds
            self.kind_seconds[assignment.kind] += seconds
            lease.used_seconds += seconds
            if 0 < lease.search_seconds < lease.used_seconds + 1e-9:
                lease.search_seconds = 0
                if assignment.search_key:
                    self.scheduler.add_search_result(assignment.search_key, b"")
            has_ended = not any(key in self.scheduler.queue.works for key in assignment.keys)
            if has_ended or lease.used_seconds > lease.seconds - 1e-9:
                self._finish_lease(executor, lease)
            elif self.now > lease.reported_at + 1:
                lease.reported_at, count = self.now, len(assignment.keys)
                fraction = lease.used_seconds / lease.seconds * len(assignment.indices) % 1
                shot_count = int(fraction * BATCH_SIZE)
                decoded = tuple((key, shot_count) for key in assignment.keys if shot_count)
                usage = LeaseUsage(assignment.lease_id, lease.used_seconds, count, (), decoded)
                self._send(executor, usage)

    def _finish_lease(self, executor, lease):
        assignment, costs = lease.assignment, []
        del executor.leases[assignment.lease_id]
        for work in filter(None, map(self.scheduler.queue.works.get, assignment.keys)):
            job = self.jobs[work.key]
            shot_seconds = job.batch_seconds / BATCH_SIZE
            failure = executor.failure and executor.failure(job)
            if failure := failure or (assignment.indices and executor.run_failure):
                self._send(executor, MemberFailed(assignment.lease_id, work.key, *failure))
            elif assignment.indices:
                costs.append(ShotCost(work.key, shot_seconds, shot_seconds * job.link_fraction))
                self._commit_batches(job, work, assignment.indices)
            else:
                self.compile_counts[work.key, executor.info.machine] += bool(lease.seconds)
                if assignment.kind == "prepare":
                    count = executor.info.compile_slot_count * self._oversubscription
                    executor.prepared[work.key] = Prepared(
                        work.key, job.phase, count, job.batch_bytes
                    )
                    self._send(executor, executor.prepared[work.key])
                elif not job.has_plan:
                    job.has_plan, work.batch_limit = True, job.batch_count
                    version = executor.info.decoder_versions.get(job.traits.decoder)
                    self.scheduler.set_plan(
                        work,
                        BATCH_SIZE,
                        shot_seconds * job.predicted_fraction,
                        job.timeline,
                        None,
                        version,
                    )
        usage = LeaseUsage(assignment.lease_id, lease.used_seconds, 0, tuple(costs))
        self._send(executor, usage, LeaseEnded(assignment.lease_id))

    def _commit_batches(self, job, work, indices):
        job.first_result_at = job.first_result_at or self.now
        job.committed.update(indices)
        job.later_batches.update(index for index in indices if index >= job.prefix_length)
        while job.prefix_length in job.later_batches:
            job.later_batches.remove(job.prefix_length)
            job.prefix_length += 1
        work.set_committed(job.prefix_length, job.later_batches)
        if job.prefix_length == job.batch_count:
            job.finished_at = self.now
            self.scheduler.remove_work(work)
