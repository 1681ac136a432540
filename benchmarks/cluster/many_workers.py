"""Measures three real hosts under simulated workers, a backlog of 40 users and uneven traffic.

The workers speak the real protocol and carry real plans, but their work only sleeps. Each fault
starts a further period.

    python -m benchmarks.cluster.many_workers
    python -m benchmarks.cluster.many_workers --workers 2000
    python -m benchmarks.cluster.many_workers --faults kill-leader pause-follower lose-workers
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import resource
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import psutil
import uvloop

from benchmarks.cluster import simulated_machines
from benchmarks.cluster.simulated_cores import KINDS
from benchmarks.cluster.simulated_executor import Costs, Simulation, build_samples
from benchmarks.cluster.user_traffic import Traffic, create_sweep
from benchmarks.support.cluster_runs import add_user
from qpunet import Client
from qpunet.operations import launcher
from tests.support.cluster import run_command

_PROCESS_COUNT = 10
_PAUSE_S = 15.0
_BATCH_SIZE = 16_384
_HOST_FAULTS = [f"{x}-{role}" for x in ("kill", "pause") for role in ("leader", "follower")]


@contextlib.contextmanager
def start_hosts(directory: Path) -> Iterator[Client]:
    """Yield the administrator's client of three hosts that only audit, with simulated executors."""
    address = f"127.78.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
    paths = Path(__file__).with_name("preload"), Path(__file__).parents[2], os.getenv("PYTHONPATH")
    os.environ["PYTHONPATH"] = os.pathsep.join(map(str, filter(None, paths)))
    os.environ["SIMULATION_DIRECTORY"] = str(directory)
    with contextlib.ExitStack() as cleanup:
        peers = [f"--peer=h{index}={address}:{22420 + 10 * index}" for index in (1, 2)]
        options = "--address", address, "--port", 22420, "--keys-dir", directory / "keys", *peers
        for index in range(3):
            cleanup.callback(launcher.stop_local_cluster, directory / str(index))
            command = (
                ("join", directory / f"keys/join-h{index}.json") if index else ("init", *options)
            )
            process = run_command(
                "cluster", *command, "--data-dir", directory / str(index), "--cores", 0
            )
            assert process.returncode == 0, process.stderr
        yield cleanup.enter_context(Client(directory / "0/client.toml"))


def add_simulation_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--workers", type=int, default=1000, help=f"a multiple of {_PROCESS_COUNT}")
    add("--cores", type=int, default=8, help="of each worker")
    add("--costs", type=float, nargs=len(Costs()), default=Costs(), metavar=Costs._fields)
    add("--seconds", type=float, default=60, help="of each period")
    add("--periods", type=int, default=4, help="not counting those of faults")
    add("--samples", type=Path, help="a file that keeps the real plan and batch for later runs")


def create_simulation(directory: Path, options: argparse.Namespace) -> Simulation:
    path = options.samples or directory / "samples"
    if not path.exists():
        samples = build_samples(create_sweep(1).configurations[0], directory / "programs")
        path.write_bytes(msgspec.msgpack.encode(Simulation(*samples, 1)))
    simulation = msgspec.msgpack.decode(path.read_bytes(), type=Simulation)
    simulation.core_count, simulation.costs = options.cores, Costs(*options.costs)
    return simulation


class Measurement:
    """Prints the figures of one period after another."""

    def __init__(
        self, directory: Path, client: Client, traffic: Traffic, options: argparse.Namespace
    ) -> None:
        self.core_count = options.workers * options.cores
        self._directory, self._client, self._traffic = directory, client, traffic
        self._shot_seconds = Costs(*options.costs).shot

    async def list_agents(self) -> dict[str, psutil.Process]:
        """Return the running agents by endpoint, the leader first."""
        status = await asyncio.to_thread(self._client.request, "GET", "/v1/cluster?detail=false")
        hosts, processes = (status.json()[name] for name in ("hosts", "processes"))
        pids = {row["host"]: row["pid"] for row in processes if row["role"] == "agent"}
        hosts.sort(key=lambda host: not host["is_leader"])
        return {x["endpoint"]: psutil.Process(pids[x["host"]]) for x in hosts if x["host"] in pids}

    def _read_totals(self, agents: list[psutil.Process]) -> list[np.ndarray]:
        def sum_files(role: str) -> np.ndarray:
            paths = self._directory.glob(f"{role}-*.cpu")
            return sum(map(np.fromfile, paths), np.zeros(len(KINDS)))

        seconds = [sum(x.cpu_times()[:2]) if x.is_running() else np.nan for x in agents]
        shot_count = self._traffic.commits[-1][1]
        return [sum_files("worker"), sum_files("host"), np.array(seconds), np.array(shot_count)]

    async def measure_period(
        self, label: str, seconds: float, agents: list[psutil.Process]
    ) -> None:
        traffic, started_at, before = self._traffic, time.monotonic(), self._read_totals(agents)
        traffic.latencies.clear()
        epoch_count = max(len(traffic.epochs), 1)
        await asyncio.sleep(seconds)
        rates = ((y - x) / seconds for x, y in zip(before, self._read_totals(agents), strict=True))
        worker_cores, host_cores, agent_cores, shot_rate = rates
        election_count = max(len(traffic.epochs) - epoch_count, 0)
        shares = worker_cores / self.core_count
        batch_rate = worker_cores[KINDS.index("sampling")] / self._shot_seconds / _BATCH_SIZE
        commit_times = [at for at, _ in traffic.commits if at > started_at]
        pause_s = max(np.diff([started_at, *commit_times, time.monotonic()]))
        latencies = ", ".join(
            f"{kind} {np.median(x):.2f} and {np.percentile(x, 99):.2f} ({len(x)})"
            for kind, x in sorted(traffic.latencies.items())
        )
        print(
            f"{label}: use {shares.sum():.1%} "
            f"({', '.join(f'{kind} {x:.1%}' for kind, x in zip(KINDS, shares, strict=True))}), "
            f"committed shots {shot_rate * self._shot_seconds / self.core_count:.1%} "
            f"({shot_rate / 1e6:.1f} M/s), hosts' audits {host_cores.sum():.1f} cores\n"
            f"  commit pause {pause_s:.1f} s, elections {election_count}, "
            f"agents {agent_cores.round(2).tolist()} cores "
            f"({1e3 * np.nansum(agent_cores) / max(batch_rate, 1):.2f} ms a sampled batch) and "
            f"{[x.memory_info().rss >> 20 for x in agents if x.is_running()]} MiB, "
            f"{dict(traffic.state_counts)}\n  median and p99 seconds: {latencies}",
            flush=True,
        )

    def print_lost_batches(self, lost_at: float) -> None:
        """Print when the batches that the stopped workers were computing started again."""

        def read_times(suffix: str) -> dict[str, float]:
            paths = self._directory.glob(f"*.{suffix}")
            rows = [line.split() for path in paths for line in path.read_text().splitlines()]
            return {name: float(at) - lost_at for name, at in reversed(rows)}

        lost, started = read_times("lost"), read_times("started")
        times = sorted(started[name] for name in lost.keys() & started.keys())
        counts = ", ".join(f"{np.searchsorted(times, x)} within {x} s" for x in (10, 15, 20, 30))
        first = f"{times[0]:.1f}" if times else "more than the period's"
        print(f"  of {len(lost)} lost batches, the first ran again after {first} s; {counts}")


async def run_periods(
    directory: Path,
    measurement: Measurement,
    traffic: Traffic,
    workers: list[subprocess.Popen[bytes]],
    options: argparse.Namespace,
) -> None:
    for index in range(options.periods):
        agents = list((await measurement.list_agents()).values())
        label = f"{index * options.seconds:g} s, leader {agents[0].pid}"
        await measurement.measure_period(label, options.seconds, agents)
    for fault in options.faults:
        agents_by_endpoint, started_at = await measurement.list_agents(), time.monotonic()
        endpoint, victim = list(agents_by_endpoint.items())[fault.endswith("follower")]
        traffic.endpoints = list(agents_by_endpoint)
        if fault in _HOST_FAULTS:
            traffic.endpoints.remove(endpoint)
        if fault.startswith("kill"):
            victim.kill()
        elif fault.startswith("pause"):
            victim.suspend()
            asyncio.get_running_loop().call_later(_PAUSE_S, victim.resume)
        else:
            (directory / "trace").touch()
            measurement.core_count //= len(workers)
            for worker in workers[1:]:
                worker.send_signal(signal.SIGUSR1)
        await measurement.measure_period(fault, options.seconds, list(agents_by_endpoint.values()))
        if fault not in _HOST_FAULTS:
            measurement.print_lost_batches(started_at)


async def run_benchmark(directory: Path, client: Client, options: argparse.Namespace) -> None:
    client.create_worker_file(directory / "worker.toml")
    users = {f"user-{index}": add_user(client, f"user-{index}") for index in range(options.users)}
    with contextlib.ExitStack() as cleanup:
        pool = cleanup.enter_context(ProcessPoolExecutor(2, multiprocessing.get_context("spawn")))
        traffic, workers = Traffic(users, pool), []
        await traffic.submit_backlog()
        arguments = simulated_machines.__name__, directory, str(options.workers // _PROCESS_COUNT)
        for _ in range(_PROCESS_COUNT):
            workers.append(subprocess.Popen([sys.executable, "-m", *arguments]))
            cleanup.callback(workers[-1].kill)
        async with asyncio.TaskGroup() as tasks:
            sender = tasks.create_task(traffic.serve())
            measurement = Measurement(directory, client, traffic, options)
            await run_periods(directory, measurement, traffic, workers, options)
            sender.cancel()
    assert not traffic.state_counts["failed"], traffic.state_counts


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_simulation_arguments(parser)
    parser.add_argument("--users", type=int, default=40, help="each keeps about 300 queued")
    parser.add_argument("--faults", nargs="*", choices=[*_HOST_FAULTS, "lose-workers"], default=[])
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="many-workers-") as name:
        simulation = create_simulation(Path(name), options)
        Path(name, "simulation").write_bytes(msgspec.msgpack.encode(simulation))
        with start_hosts(Path(name)) as client:
            uvloop.run(run_benchmark(Path(name), client, options))


if __name__ == "__main__":
    main()
