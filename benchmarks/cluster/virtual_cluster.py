"""Runs the policy of `many_workers` in one process on a virtual clock, without replication.

The real dispatcher, gateway and ledger take no time here, so the figures show what placement and
audits allow, on a busy machine too. The users keep 12 configurations queued for each worker, and
leases are as long as with 1,000 workers.

    python -m benchmarks.cluster.virtual_cluster --workers 100
    python -m benchmarks.cluster.virtual_cluster --workers 100 --lose-workers-at 200
"""

import argparse
import asyncio
import contextlib
import itertools
import random
import selectors
import tempfile
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import msgspec
import numpy as np

from benchmarks.cluster.many_workers import add_simulation_arguments, create_simulation
from benchmarks.cluster.simulated_cores import KINDS
from benchmarks.cluster.simulated_executor import SimulatedExecutor
from benchmarks.cluster.user_traffic import SWEEP_SIZE, create_sweep
from qpunet.control.ledger.database import Database
from qpunet.control.ledger.entries import SubmitSweep
from qpunet.control.ledger.model import ConfigurationSpec
from qpunet.control.scheduler import batch_policy
from qpunet.control.scheduler.dispatcher import Dispatcher
from qpunet.control.scheduler.gateway import Gateway
from qpunet.control.scheduler.protocol import Assignment
from qpunet.support.network.compression import compress_blob
from tests.support.ledger_state import Ledger

_ROUND_TRIP_S, _COMMIT_S = 0.01, 0.1
_HOST_COUNT = 3


class VirtualSelector(selectors.DefaultSelector):
    """Advances `now` instead of waiting."""

    now = 0.0

    def select(self, timeout=None):
        self.now += timeout or 1e-7
        return []


class VirtualHost:
    """What a dispatcher and a gateway use of a `LedgerHost`."""

    name, is_leader, membership_index = "host", True, 0
    leader_name = name
    is_disk_hung, is_disk_writable = False, True

    def __init__(self, ledger):
        self.state, self._ledger, self._handlers, self._subscribers = ledger.state, ledger, {}, []
        self.state.is_in_service = lambda name: True
        self.subscribe, self.lease_counts = self._subscribers.append, Counter()

    def register(self, method, handler):
        self._handlers[method.name] = handler

    def list_silent_hosts(self):
        return []

    def get_status(self):
        return SimpleNamespace(has_space=True)

    async def call(self, host_name, method, request, timeout=None):
        return await self.call_leader(method, request)

    async def call_leader(self, method, request, timeout=None):
        await asyncio.sleep(_ROUND_TRIP_S)
        reply = await self._handlers[method.name](request)
        for _, assignment in getattr(reply, "assignments", ()):
            self._count_lease(assignment)
        return reply

    def _count_lease(self, lease: Assignment):
        kind = f"audit {lease.kind}" if lease.is_audit else lease.kind
        self.lease_counts[kind] += 1
        if lease.indices:
            self.lease_counts[f"{kind} members"] += len(lease.keys)
            self.lease_counts[f"{kind} batches"] += len(lease.keys) * len(lease.indices)

    async def append(self, entry):
        await asyncio.sleep(_COMMIT_S)
        outcome = self._ledger.apply(entry)
        keys, self.state.changed_keys = self.state.changed_keys, set()
        for subscriber in self._subscribers:
            subscriber(keys)
        return outcome

    async def get_blob(self, digest, is_compressed):
        return compress_blob(b"")


async def keep_backlog(host, options, sweep_ids):
    async def submit_sweep(user):
        specs = [
            ConfigurationSpec(x.model_dump_json(), x.shots)
            for x in create_sweep(SWEEP_SIZE).configurations
        ]
        await host.append(entry := SubmitSweep(user, str(random.random()), "", specs))
        sweep_ids.setdefault(user, []).append(entry.sweep_id)

    user_count = options.users or max(12 * options.workers // SWEEP_SIZE, 1)
    users = [f"user-{index}" for index in range(user_count)]
    while True:
        for user in users:
            sweeps = (host.state.sweeps[sweep_id] for sweep_id in sweep_ids.get(user, ()))
            if sum(sweep.state_counts.get("queued", 0) for sweep in sweeps) < SWEEP_SIZE / 2:
                await submit_sweep(user)
        await asyncio.sleep(2)


async def run_cluster(ledger, simulation, options):
    host, sweep_ids, start_times = VirtualHost(ledger), {}, {}
    dispatcher, gateway = Dispatcher(host), Gateway(host)
    totals, host_totals, core_count = [0.0] * 3, [0.0] * 3, options.workers * options.cores

    def record_start(*batch):
        start_times[batch] = time.monotonic()

    def start_executor(name, is_worker):
        info = msgspec.structs.replace(simulation.describe_executor(name), is_computing=is_worker)
        executor = SimulatedExecutor(simulation, totals if is_worker else host_totals, record_start)
        session = gateway.open_session(info, is_worker=is_worker)
        return executor, session, tasks.create_task(executor.serve_session(session))

    def read_totals():
        sweeps = [host.state.sweeps[x] for x in itertools.chain(*sweep_ids.values())]
        seconds = sum(sweep.committed_shots for sweep in sweeps) * simulation.costs.shot
        states = sum((Counter(sweep.state_counts) for sweep in sweeps), Counter())
        return np.array([*totals, seconds, sum(host_totals), time.process_time()]), dict(states)

    async with asyncio.TaskGroup() as tasks:
        for work in (dispatcher.serve(), gateway.serve(), keep_backlog(host, options, sweep_ids)):
            tasks.create_task(work)
        await asyncio.sleep(10)
        for index in range(_HOST_COUNT):
            start_executor(f"host{index}", is_worker=False)
        workers = [start_executor(f"node{index}:1", True) for index in range(options.workers)]
        lost_batches, lost_at = [], 0.0
        for index in range(options.periods):
            if index * options.seconds == options.lose_workers_at:
                lost_at, core_count = time.monotonic(), core_count // 10
                for executor, session, task in workers[len(workers) // 10 :]:
                    lost_batches += executor.list_running_batches()
                    session.send_reports = session.close = lambda *_: None
                    task.cancel()
                    asyncio.get_running_loop().call_later(1, delattr, session, "close")
            before, host.lease_counts = read_totals()[0], Counter()
            await asyncio.sleep(options.seconds)
            after, states = read_totals()
            *shares, committed, host_cores, process_cores = (after - before) / options.seconds
            parts = (f"{x} {y / core_count:.1%}" for x, y in zip(KINDS, shares, strict=True))
            print(
                f"{index * options.seconds:g} s: use {sum(shares) / core_count:.1%} "
                f"({', '.join(parts)}), committed shots {committed / core_count:.1%}, "
                f"hosts' audits {host_cores:.1f} cores, this process {process_cores:.2f}\n"
                f"  {states}, leases {dict(sorted(host.lease_counts.items()))}",
                flush=True,
            )
        if lost_batches:
            times = sorted(
                start_times[x] - lost_at for x in lost_batches if start_times[x] > lost_at
            )
            counts = {x: int(np.searchsorted(times, x)) for x in (10, 15, 20, 30, 60, 120, 240)}
            print(f"of {len(lost_batches)} lost batches, by seconds until they ran again: {counts}")
        for task in asyncio.all_tasks():
            task.cancel()


async def run_inline(function, *arguments, **options):
    return function(*arguments, **options)


def run_on_virtual_clock(run, options):
    """Run the coroutine `run(ledger, simulation, options)`."""
    selector = VirtualSelector()
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        simulation = create_simulation(directory, options)
        database = cleanup.enter_context(contextlib.closing(Database(directory / "ledger")))
        cleanup.enter_context(patch("time.monotonic", lambda: selector.now))
        cleanup.enter_context(patch("time.thread_time", lambda: 0.0))
        cleanup.enter_context(patch("asyncio.to_thread", run_inline))
        cleanup.enter_context(contextlib.suppress(asyncio.CancelledError))
        with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(selector)) as runner:
            runner.run(run(Ledger(database), simulation, options))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_simulation_arguments(parser)
    parser.add_argument("--lose-workers-at", type=float, help="a period's start; 90%% vanish")
    parser.add_argument("--users", type=int, help="default: one for 25 workers")
    options = parser.parse_args()
    random.seed(0)
    batch_policy._MEMBERS_PER_SECOND *= options.workers / 1000
    run_on_virtual_clock(run_cluster, options)


if __name__ == "__main__":
    main()
