"""Measures the ledger alone, on real hosts: costs, latency, failover, leader CPU and history.

Run it from the repository's root: `python -m benchmarks.cluster.ledger latency`. Plans and batches
have the size of the reference configuration's, which is compiled once.
"""

import argparse
import asyncio
import functools
import random
import signal
import statistics
import tempfile
import time
from collections.abc import Awaitable
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace
from numpy.typing import NDArray

from benchmarks.cluster import simulated_host
from benchmarks.cluster.ledger_costs import measure_costs
from benchmarks.cluster.ledger_history import measure_history
from benchmarks.cluster.ledger_workload import SWEEP_SIZE, Workload, build_workload
from benchmarks.cluster.simulated_executor import Costs, Simulation
from qpunet.control.ledger.entries import (
    CommitBatches,
    CommitPlan,
    CommitResults,
)
from qpunet.control.ledger.model import ConfigurationKey
from qpunet.spec.batch_sums import BatchSums
from tests.support.ledger_cluster import LedgerCluster


async def measure_seconds(operation: Awaitable[object]) -> float:
    start_s = time.perf_counter()
    await operation
    return time.perf_counter() - start_s


def print_latencies(label: str, seconds: list[float]) -> None:
    percentiles = statistics.quantiles(seconds, n=100, method="inclusive")
    p50, p99, worst = (1000 * value for value in (percentiles[49], percentiles[98], max(seconds)))
    print(f"{label}: p50 {p50:.1f} ms, p99 {p99:.1f} ms, worst {worst:.1f} ms, n = {len(seconds)}")


async def measure_latency(directory: Path, workload: Workload, options: argparse.Namespace) -> None:
    """Time sequential requests through a follower, and then many concurrent commits."""
    async with LedgerCluster(directory, options.hosts) as cluster:
        key = await workload.start_configuration(cluster)
        follower = await cluster.find_leader() - 1
        for label, entries in [
            ("commit a batch", [workload.create_batch(key, index) for index in range(300)]),
            ("submit 300", [workload.create_sweep(str(i), SWEEP_SIZE) for i in range(40)]),
        ]:
            print_latencies(
                label, [await measure_seconds(cluster.append(follower, e)) for e in entries]
            )
        print_latencies("read", [await measure_seconds(cluster.read(follower)) for _ in range(300)])
        batches = [workload.create_batch(key, index) for index in range(300, 2300)]
        seconds = await measure_seconds(
            asyncio.gather(*(cluster.append(follower, b) for b in batches))
        )
        print(f"concurrent commits: {len(batches) / seconds:.0f} batches/s")


async def measure_failover(
    directory: Path, workload: Workload, options: argparse.Namespace
) -> None:
    """Time a commit that starts when the leader and its etcd member are killed or paused."""
    async with LedgerCluster(directory, options.hosts) as cluster:
        key = await workload.start_configuration(cluster)
        for number in (signal.SIGKILL, signal.SIGSTOP):
            seconds = []
            for index in range(options.repeats):
                await asyncio.sleep(random.uniform(1, 2))
                leader = await cluster.find_leader()
                cluster.send_signal(number, leader)
                batch = workload.create_batch(key, 1000 * number + index)
                seconds.append(await measure_seconds(cluster.append(leader - 1, batch)))
                cluster.kill(leader)
                cluster.start(leader)
                await cluster.wait_until_ready()
            print_latencies(f"commit after {number.name}", seconds)


async def measure_throughput(
    directory: Path, workload: Workload, options: argparse.Namespace
) -> None:
    """Commit whole families as fast as possible, through all hosts, without decoder models."""

    async def commit_family(host_index: int, keys: list[ConfigurationKey]) -> None:
        plan = replace(workload.create_family_plan(), decoder_digest=None)
        await asyncio.gather(*(cluster.append(host_index, CommitPlan(key, plan)) for key in keys))
        for sums in leases:
            results = [CommitBatches(x, plan.program_digest, sums, is_shared=False) for x in keys]
            await cluster.append(host_index, CommitResults([*results]))

    batches = [workload.create_batch(ConfigurationKey("", 0), i).sums for i in range(64)]
    size = options.lease_size
    leases = [functools.reduce(BatchSums.merge, batches[i : i + size]) for i in range(0, 64, size)]
    async with LedgerCluster(directory, options.hosts) as cluster:
        leader = psutil.Process(cluster.processes[await cluster.find_leader()].pid)
        started_at, cpu_seconds = time.perf_counter(), sum(leader.cpu_times()[:2])
        for name in map(str, range(options.repeats)):
            sweep = workload.create_sweep(name, SWEEP_SIZE, 64 * workload.plan.batch_size)
            await cluster.append(0, sweep)
            keys = [ConfigurationKey(sweep.sweep_id, index) for index in range(SWEEP_SIZE)]
            await asyncio.gather(
                *(commit_family(i % options.hosts, keys[i::30]) for i in range(30))
            )
        seconds, count = time.perf_counter() - started_at, options.repeats * SWEEP_SIZE
        cpu_seconds = sum(leader.cpu_times()[:2]) - cpu_seconds
        shot_count = sum((await cluster.read(0)).committed_shots.values())
        assert shot_count == 64 * count * workload.plan.batch_size
        print(
            f"{count / seconds:.0f} plans and {64 * count / seconds:.0f} batches a second; the "
            f"leader takes {1000 * cpu_seconds / count:.1f} ms a configuration, and holds "
            f"{leader.memory_info().rss >> 20} MiB"
        )


class SimulatedCluster(LedgerCluster):
    main_module = simulated_host.__name__


async def measure_leader(directory: Path, workload: Workload, options: argparse.Namespace) -> None:
    """Measure the control plane while its real scheduler and executors run simulated batches."""

    async def count_batches() -> int:
        return sum((await cluster.read(reader)).committed_shots.values()) // batch_size

    async def take_sample() -> NDArray[np.float64]:
        cpu_seconds = [sum(process.cpu_times()[:2]) for process in processes]
        byte_count = sum((await cluster.get_sent_bytes(leader)).values())
        return np.array([time.perf_counter(), await count_batches(), byte_count, *cpu_seconds])

    async def print_rates(label: str, load: Awaitable[object]) -> None:
        before = await take_sample()
        await load
        changes = await take_sample() - before
        _, batch_rate, byte_rate, leader_cores, *cores = changes / changes[0]
        print(
            f"{label}: {batch_rate:.0f} batches/s; the leader sends {byte_rate / 1e6:.2f} MB/s and "
            f"uses {leader_cores:.3f} cores; followers {np.median(cores):.3f}, at most "
            f"{max(cores):.3f}"
        )

    async def read_periodically() -> None:
        deadline = time.perf_counter() + options.seconds
        while time.perf_counter() < deadline:
            await asyncio.sleep(random.uniform(0, 0.2))
            read_s.append(await measure_seconds(cluster.read(reader)))

    read_s: list[float] = []
    batch_size = workload.plan.batch_size
    start_s = time.perf_counter()
    async with SimulatedCluster(directory, options.hosts) as cluster:
        print(f"{options.hosts} hosts ready after {time.perf_counter() - start_s:.1f} s")
        leader = await cluster.find_leader()
        followers = [index for index in cluster.processes if index != leader]
        reader = followers[-1]
        processes = [psutil.Process(cluster.processes[i].pid) for i in (leader, *followers)]
        await asyncio.sleep(3)
        await print_rates("idle", asyncio.sleep(5))
        costs = Costs(shot=8 / options.rate / batch_size, timeline=0)
        simulation = Simulation(workload.plan, b"", workload.result, 8, costs)
        for index in cluster.processes:
            await cluster.call(index, simulated_host.START_SIMULATION, simulation)
        size = SWEEP_SIZE if options.users > 1 else 3 * options.hosts
        for user in map(str, range(options.users)):
            sweep = workload.create_sweep(user, size, 62 * batch_size)
            await cluster.append(reader, replace(sweep, owner=user))
        await asyncio.sleep(options.seconds)
        await print_rates("busy", read_periodically())
        print_latencies("read", read_s)
        cluster.kill(leader, *random.sample(followers[5:-1], options.hosts // 10))
        seconds = await measure_seconds(cluster.append(reader, workload.create_sweep("last")))
        print(f"commit after losing the leader and 10% of the hosts: {seconds:.1f} s")


MEASUREMENTS = {
    "costs": measure_costs,
    "latency": measure_latency,
    "throughput": measure_throughput,
    "failover": measure_failover,
    "leader": measure_leader,
    "history": measure_history,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurements", nargs="+", choices=MEASUREMENTS)
    parser.add_argument("--hosts", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=10, help="faults of each kind, or sweeps")
    parser.add_argument("--lease-size", type=int, default=8, choices=[1, 2, 4, 8, 16, 32])
    parser.add_argument("--rate", type=float, default=1.9, help="batches a second on each host")
    parser.add_argument("--users", type=int, default=1, help="each with a sweep")
    parser.add_argument("--seconds", type=float, default=15, help="of warm-up, and of measurement")
    parser.add_argument("--finished", type=int, default=500_000, help="configurations")
    parser.add_argument("--missed", type=int, default=48_000, help="by a host that was away")
    parser.add_argument("--partition", default="graph")
    parser.add_argument("--remote-gate", default="gate")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        plan_options = {"partition": options.partition, "remote_gate": options.remote_gate}
        workload = build_workload(Path(directory), plan_options)
        for name in options.measurements:
            asyncio.run(MEASUREMENTS[name](Path(directory, name), workload, options))


if __name__ == "__main__":
    main()
