"""Counts the configurations that a backlog finishes, on the virtual clock of `virtual_cluster`.

The default costs were measured on 40 real workers of 4 cores, with 48 reference sweeps of 40 users.
During the run, further users submit small jobs, single reference configurations and one sweep.

    python -m benchmarks.cluster.virtual_backlog --samples /tmp/samples
    python -m benchmarks.cluster.virtual_backlog --workers 1 --cores 32 --on-hosts
    python -m benchmarks.cluster.virtual_backlog --lose-workers-at 600 --late-at 580 --seconds 200
"""

import argparse
import asyncio
import math
import random
import time
from collections import Counter

import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks.cluster.many_workers import add_simulation_arguments
from benchmarks.cluster.simulated_cores import KINDS
from benchmarks.cluster.simulated_executor import Costs, SimulatedExecutor, Simulation
from benchmarks.cluster.user_traffic import SWEEP_SIZE, create_sweep
from benchmarks.cluster.virtual_cluster import VirtualHost, run_on_virtual_clock
from benchmarks.cluster.virtual_sweep import REAL_COSTS, SweepSimulation
from qpunet import Sweep
from qpunet.control.ledger.entries import SubmitSweep
from qpunet.control.ledger.model import ConfigurationSpec
from qpunet.control.scheduler.dispatcher import Dispatcher
from qpunet.control.scheduler.gateway import Gateway
from qpunet.spec.plans import Plan
from qpunet.spec.search_keys import compute_search_key

_COSTS = Costs(shot=131e-6, timeline=114e-6, search=1.0, plan=3.3, rebuild=2.6)
_SMALL_DISTANCE, _SMALL_SHOT_COUNT, _SMALL_COST_FACTOR = 5, 10_000, 0.1
_HOST_COUNT = 3
_POLL_INTERVAL_S, _SUBMISSION_S = 0.1, 0.15
_BUSIEST_USER_SWEEP_COUNT = 5


class BacklogSimulation(Simulation):
    """All configurations of a family share a timeline. A small job has a fraction of each cost."""

    def __post_init__(self) -> None:
        super().__post_init__()
        self._small_digests: set[str] = set()

    def get_compile_costs(self, configuration_json: str) -> Costs:
        if not is_small_job(configuration_json):
            return self.costs
        return Costs(*(_SMALL_COST_FACTOR * seconds for seconds in self.costs))

    def create_plan(self, configuration_json: str) -> Plan:
        plan = super().create_plan(configuration_json)
        if is_small_job(configuration_json):
            self._small_digests.add(plan.program_digest)
        settings = msgspec.json.decode(configuration_json)
        return replace(plan, timeline_digest=compute_search_key(settings)[:32])

    def get_shot_seconds(self, plan: Plan, member_count: int) -> tuple[float, float]:
        factor = _SMALL_COST_FACTOR if plan.program_digest in self._small_digests else 1
        link_seconds, other_seconds = super().get_shot_seconds(plan, member_count)
        return factor * link_seconds, factor * other_seconds


class VariedSimulation(BacklogSimulation):
    """The reference configurations have the costs and the timelines of `SweepSimulation`."""

    def __post_init__(self) -> None:
        super().__post_init__()
        self._varied = SweepSimulation(self.plan, self.model, self.result, 1, REAL_COSTS)

    def get_compile_costs(self, configuration_json: str) -> Costs:
        costs = super().get_compile_costs(configuration_json)
        return self._varied.get_compile_costs(configuration_json) if costs is self.costs else costs

    def create_plan(self, configuration_json: str) -> Plan:
        is_small = is_small_job(configuration_json)
        return (super() if is_small else self._varied).create_plan(configuration_json)

    def get_shot_seconds(self, plan: Plan, member_count: int) -> tuple[float, float]:
        is_small = plan.program_digest in self._small_digests
        return (super() if is_small else self._varied).get_shot_seconds(plan, member_count)


def is_small_job(configuration_json: str) -> bool:
    return msgspec.json.decode(configuration_json)["circuit"]["distance"] == _SMALL_DISTANCE


def create_small_job() -> Sweep:
    return Sweep(
        circuit={
            "generator": "surface_code:rotated_memory_x",
            "distance": _SMALL_DISTANCE,
            "rounds": _SMALL_DISTANCE,
            "noise": 0.001,
        },
        network={"qpu_count": 52},
        link={"success_probability": random.uniform(0.049, 0.051)},
    )


def format_durations(durations: list[float]) -> str:
    return f"{np.median(durations):.1f} s (max {max(durations):.1f})" if durations else "none"


class Backlog:
    """A virtual cluster with its users.

    Attributes:
        totals: the CPU time of the machines that compute, with one item for each of `KINDS`.
        user_shots: by user, the shots of the batches that have started.
        durations: by kind of late request, the seconds to its first result and to its first
            finished configuration. Both are lower bounds until they are reached.
    """

    def __init__(self, ledger, simulation, options):
        self.host, self.options, self.totals = VirtualHost(ledger), options, [0.0] * len(KINDS)
        self.dispatcher, self.gateway = Dispatcher(self.host), Gateway(self.host)
        self.simulation, self.user_shots, self.sweep_users = simulation, Counter(), {}
        self.durations = {"small job": [], "single": [], "late sweep": []}
        self.core_count = options.workers * options.cores

    def serve_executor(self, name, is_worker, is_computing):
        def record_batch(key, _):
            self.user_shots[self.sweep_users[key.sweep_id]] += self.simulation.plan.batch_size

        info = replace(self.simulation.describe_executor(name), is_computing=is_computing)
        totals = self.totals if is_computing else None
        executor = SimulatedExecutor(self.simulation, totals, record_batch)
        return executor.serve_session(self.gateway.open_session(info, is_worker=is_worker))

    async def lose_workers(self, worker_tasks):
        await asyncio.sleep(self.options.lose_workers_at)
        survivor_count = max(len(worker_tasks) // 10, 1)
        self.core_count = survivor_count * self.options.cores
        for task in worker_tasks[survivor_count:]:
            task.cancel()

    async def submit_sweep(self, user, sweep, shot_count):
        update = {"seed": random.getrandbits(31)}
        texts = (x.model_copy(update=update).model_dump_json() for x in sweep.configurations)
        specs = [ConfigurationSpec(text, shot_count) for text in texts]
        entry = SubmitSweep(user, str(random.random()), "", specs)
        self.sweep_users[entry.sweep_id] = user
        await self.host.append(entry)
        return entry.sweep_id

    async def submit_backlog(self):
        """With `--uneven`, the user i has sweeps of 1 / i of the shots, so that the last leave."""
        options = self.options
        user_indices = [index % options.users for index in range(options.sweeps)]
        if options.varied:
            counts = [math.ceil(_BUSIEST_USER_SWEEP_COUNT / (i + 1)) for i in range(options.users)]
            user_indices = np.repeat(range(options.users), counts).tolist()
        shared_sweep = create_sweep(options.sweep_size) if options.varied else None
        for user_index in user_indices:
            shot_count = options.shots // (user_index + 1 if options.uneven else 1)
            sweep = shared_sweep or create_sweep(options.sweep_size)
            await self.submit_sweep(f"user-{user_index}", sweep, shot_count)
            await asyncio.sleep(_SUBMISSION_S * options.varied)

    async def time_request(self, kind, delay_s, sweep, shot_count):
        await asyncio.sleep(delay_s)
        started_at, durations = time.monotonic(), [0.0, 0.0]
        self.durations[kind].append(durations)
        sweep_id = await self.submit_sweep(f"{kind} {delay_s:g}", sweep, shot_count)
        while not (status := self.host.state.sweeps[sweep_id]).state_counts.get("completed"):
            has_result = status.committed_shots > 0
            await asyncio.sleep(max(_POLL_INTERVAL_S, durations[1] / 100))
            durations[1] = time.monotonic() - started_at
            durations[0] = durations[0] if has_result else durations[1]

    def list_late_requests(self):
        """Return a coroutine for each, with one sweep and five of each other kind."""
        late_at, shot_count = self.options.late_at, self.options.shots
        requests = [self.time_request("late sweep", late_at, create_sweep(SWEEP_SIZE), shot_count)]
        for delay_s in range(late_at + 30, late_at + 380, 70):
            small_job = create_small_job()
            requests.append(self.time_request("small job", delay_s, small_job, _SMALL_SHOT_COUNT))
            requests.append(self.time_request("single", delay_s + 7, create_sweep(1), shot_count))
        return requests

    async def print_period(self, end_s):
        options, scheduler = self.options, self.dispatcher.get_scheduler()
        totals, cpu_seconds = np.array(self.totals), self.get_user_seconds()
        started_at = time.process_time()
        await asyncio.sleep(options.seconds)
        core_count = self.core_count
        shares = (self.totals - totals) / (options.seconds * core_count)
        sweeps = [self.host.state.sweeps[sweep_id] for sweep_id in self.sweep_users]
        states = sum((Counter(sweep.state_counts) for sweep in sweeps), Counter())
        held_shots = sum(scheduler.get_status(time.monotonic()).held_shots.values())
        held_minutes = held_shots * self.simulation.costs.shot / core_count / 60
        user_seconds = self.get_user_seconds()
        active_users = [name for name in scheduler.queue.users if name.startswith("user-")]
        ratios = np.array([user_seconds[name] for name in active_users] or [1.0])
        ratios /= ratios.mean()
        period_seconds = user_seconds - cpu_seconds
        share_seconds = np.mean([period_seconds[name] for name in active_users] or [np.inf])
        late_share = period_seconds[f"late sweep {options.late_at}"] / share_seconds
        open_count = sum(bool(work.machines) for work in scheduler.queue.works.values())
        print(
            f"{end_s:g} s: finished {states['completed']}, "
            f"computed {self.user_shots.total() / options.shots:.0f}, open {open_count}, "
            f"held {held_minutes:.1f} min, "
            f"{'/'.join(KINDS)} {'/'.join(f'{share:.1%}' for share in shares)}, "
            f"users {ratios.min():.2f} to {ratios.max():.2f} of the mean, "
            f"late user {late_share:.2f} of a share, {time.process_time() - started_at:.0f} CPU s",
            flush=True,
        )

    def get_user_seconds(self):
        return Counter(self.dispatcher.get_scheduler().get_status(time.monotonic()).cpu_seconds)


async def run_backlog(ledger, sample, options):
    simulation = (VariedSimulation if options.varied else BacklogSimulation)(
        sample.plan, sample.model, sample.result, options.cores, sample.costs
    )
    backlog = Backlog(ledger, simulation, options)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(backlog.dispatcher.serve())
        tasks.create_task(backlog.gateway.serve())
        for index in range(0 if options.on_hosts else _HOST_COUNT):
            tasks.create_task(backlog.serve_executor(f"host{index}", False, False))
        worker_tasks = [
            tasks.create_task(backlog.serve_executor(f"node{index}:1", not options.on_hosts, True))
            for index in range(options.workers)
        ]
        await asyncio.sleep(5)
        if options.lose_workers_at:
            tasks.create_task(backlog.lose_workers(worker_tasks))
        tasks.create_task(backlog.submit_backlog())
        for request in backlog.list_late_requests() if options.late_at else ():
            tasks.create_task(request)
        for index in range(1, options.periods + 1):
            await backlog.print_period(index * options.seconds)
        for kind, durations in backlog.durations.items():
            first, finished = (format_durations([x[i] for x in durations]) for i in range(2))
            print(f"{kind}: first result {first}, first finished configuration {finished}")
        print(f"leases: {dict(sorted(backlog.host.lease_counts.items()))}")
        for task in asyncio.all_tasks():
            task.cancel()


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_simulation_arguments(parser)
    add = parser.add_argument
    add("--users", type=int, default=40)
    add("--sweeps", type=int, default=48)
    add("--sweep-size", type=int, default=SWEEP_SIZE)
    add("--shots", type=int, default=1_000_000)
    add("--uneven", action="store_true", help="the user i has 1 / i of the shots")
    add("--varied", action="store_true", help="the sweeps and costs of `record_cluster backlog`")
    add("--on-hosts", action="store_true", help="hosts compute, instead of workers")
    add("--late-at", type=int, default=400, help="when the further users begin; 0 for never")
    add("--lose-workers-at", type=float, help="when 90%% of the workers vanish")
    add("--seed", type=int, default=0)
    parser.set_defaults(workers=40, cores=4, costs=_COSTS, seconds=515, periods=2)
    options = parser.parse_args()
    random.seed(options.seed)
    run_on_virtual_clock(run_backlog, options)


if __name__ == "__main__":
    main()
