"""Measures three real hosts under many TLS connections of workers whose work only sleeps.

    python -m benchmarks.cluster.many_workers --circuit tiny --batch-seconds 0.19
    python -m benchmarks.cluster.many_workers --circuit reference --batch-seconds 3.3 \\
        --compile-seconds 5 --configurations 300 --batches 61 --faults leader workers
"""

import argparse
import asyncio
import contextlib
import dataclasses
import logging
import multiprocessing
import os
import random
import resource
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np
import psutil
import uvloop

from benchmarks.cluster.simulated_executor import SimulatedExecutor, Simulation, build_samples
from benchmarks.support.cluster_runs import add_user
from qpunet import Client, Sweep
from qpunet.deployment import launcher
from qpunet.errors import UnavailableError
from qpunet.gangs.node_options import NodeCounts, NodeOptions
from qpunet.gangs.node_pool import NodePool
from qpunet.network.concurrency import run_first
from qpunet.worker.connection import HostConnector
from qpunet.worker.known_batch import run_known_batch
from qpunet.worker.protocol import OpenSession
from qpunet.worker.runtime import ComputeRuntime
from qpunet.worker.worker_file import read_worker_file
from tests.support.cluster import run_command

_CIRCUITS = {"tiny": (3, 3, 4), "reference": (31, 54, 52)}
"""By name: the distance, the rounds and the QPUs."""

_PROCESS_COUNT = 10
_DECODER = "plugin:simulated"
"""No host has it, since a host's audit would exclude the workers. They audit each other."""


def create_sweep(
    options: argparse.Namespace, family_count: int, shots: int, decoder: str = "auto"
) -> Sweep:
    """Return families of two bases at five fidelities, each with a seed of its own."""
    distance, rounds, qpu_count = _CIRCUITS[options.circuit]
    return Sweep(
        circuit={"distance": distance, "rounds": rounds, "noise": 0.001},
        network={"qpu_count": qpu_count},
        qpu={"t2": "60 s"},
        plan={"partition": "graph", "remote_gate": "gate"},
        shots=shots,
        decoder=decoder,
        batch_size=16384,
        sweep={
            "circuit.generator": [f"surface_code:rotated_memory_{basis}" for basis in "xz"],
            "link.fidelity": [0.95, 0.96, 0.97, 0.98, 0.99],
            "seed": [random.getrandbits(60) for _ in range(family_count)],
        },
    )


@contextlib.contextmanager
def start_hosts(directory: Path) -> Iterator[Client]:
    """Yield the administrator's client of three hosts that do no computing."""
    address = f"127.78.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
    with contextlib.ExitStack() as cleanup:
        peers = [f"--peer=h{index}={address}:{7420 + 10 * index}" for index in (1, 2)]
        for index in range(3):
            cleanup.callback(launcher.stop_local_cluster, directory / str(index))
            command = (
                ("join", directory / f"keys/join-h{index}.json")
                if index
                else ("init", "--address", address, "--keys-dir", directory / "keys", *peers)
            )
            process = run_command(
                "cluster", *command, "--data-dir", directory / str(index), "--cores", 0
            )
            assert process.returncode == 0, process.stderr
        yield cleanup.enter_context(Client(directory / "0/client.toml"))


async def compute_known_digest(directory: Path) -> str:
    nodes = NodeOptions("known", str(directory / "sockets"), NodeCounts.from_core_count(1))
    runtime = ComputeRuntime(nodes, NodePool(nodes), directory / "cache", machine="", core_count=1)
    return await run_first(runtime.serve(), run_known_batch(runtime))


def run_workers(worker_file: Path, encoded: bytes, known_digest: str, count: int) -> None:
    async def run_worker(index: int) -> None:
        info = msgspec.structs.replace(
            simulation.describe_executor(f"{os.getpid()}:{index}"),
            decoders=frozenset([_DECODER]),
            decoder_versions={_DECODER: "simulated"},
        )
        request = OpenSession(info, known_digest)
        connector, executor = HostConnector(credential), SimulatedExecutor(simulation)
        while True:
            with contextlib.suppress(UnavailableError):
                await executor.serve_session(await connector.open_session(request))

    async def run_all() -> None:
        await asyncio.gather(*map(run_worker, range(count)))

    logging.disable()
    simulation = msgspec.msgpack.decode(encoded, type=Simulation)
    credential = read_worker_file(worker_file)
    uvloop.run(run_all())


def list_agents(client: Client) -> list[psutil.Process]:
    """Return the running agents, the leader first."""
    status = client.get_cluster_status()
    leaders = [host["host"] for host in status["hosts"] if host["is_leader"]]
    rows = sorted(status["processes"], key=lambda row: row["host"] not in leaders)
    return [psutil.Process(row["pid"]) for row in rows if row["role"] == "agent"]


def measure_period(
    label: str, client: Client, readers: list[tuple[Client, str]], seconds: float
) -> None:
    """Read the users' progress in turn for `seconds`, and print what the hosts did meanwhile."""

    def count_batches() -> int:
        return sum(sweep["committed_shots"] for sweep in client.list_sweeps()) // 16384

    samples, read_s = [(time.monotonic(), count_batches())], []
    agents = list_agents(client)
    cpu_seconds = -np.array([sum(agent.cpu_times()[:2]) for agent in agents])
    while time.monotonic() < samples[0][0] + seconds:
        for reader, sweep_id in random.choices(readers, k=2):
            time.sleep(random.uniform(0, 0.05))
            started_at = time.monotonic()
            reader.get_progress(sweep_id)
            read_s.append(time.monotonic() - started_at)
        if (count := count_batches()) > samples[-1][1]:
            samples.append((time.monotonic(), count))
    times = [*(sample[0] for sample in samples), time.monotonic()]
    cpu_seconds += [sum(agent.cpu_times()[:2]) for agent in agents]
    cores, status = cpu_seconds / (times[-1] - times[0]), client.get_cluster_status()
    busy_count = sum(bool(worker["lease_count"]) for worker in status["workers"])
    p50, p99 = 1000 * np.percentile(read_s, [50, 99])
    print(
        f"{label}: {(samples[-1][1] - samples[0][1]) / (times[-1] - times[0]):,.0f} commits/s, "
        f"longest pause {max(np.diff(times)):.1f} s; leader {cores[0]:.2f} cores and "
        f"{agents[0].memory_info().rss >> 20} MiB, followers {max(cores[1:]):.2f}; reads p50 "
        f"{p50:.0f} ms, p99 {p99:.0f} ms; {busy_count} of {len(status['workers'])} workers busy",
        flush=True,
    )


def run_benchmark(directory: Path, client: Client, options: argparse.Namespace) -> None:
    samples = build_samples(create_sweep(options, 1, 1).configurations[0], directory / "programs")
    costs = options.batch_seconds, options.compile_seconds, options.cores
    encoded = msgspec.msgpack.encode(Simulation(*samples, *costs))
    known_digest = uvloop.run(compute_known_digest(directory))
    client.create_worker_file(directory / "worker.toml")
    readers = []
    for index in range(options.users):
        settings = add_user(client, f"user-{index}")
        endpoints = tuple(np.roll(settings.endpoints, index).tolist())
        reader = Client(dataclasses.replace(settings, endpoints=endpoints))
        sweep = create_sweep(
            options, options.configurations // 10, 16384 * options.batches, _DECODER
        )
        readers.append((reader, reader.submit(sweep)))
    arguments = directory / "worker.toml", encoded, known_digest, options.workers // _PROCESS_COUNT
    context, processes = multiprocessing.get_context("spawn"), []
    for _ in range(_PROCESS_COUNT):
        processes.append(context.Process(target=run_workers, args=arguments))
        processes[-1].start()
    try:
        for fault in (None, *options.faults):
            if fault == "leader":
                list_agents(client)[0].kill()
            for process in processes[1:] if fault == "workers" else ():
                psutil.Process(process.pid).suspend()  # As in a power loss, no connection closes.
            for index in range(2 if fault else options.periods):
                label = f"{fault or 'start'} + {index * options.seconds:g} s"
                measure_period(label, client, readers, options.seconds)
    finally:
        for process in processes:
            process.kill()
    failed_count = sum(x["state_counts"].get("failed", 0) for x in client.list_sweeps())
    assert not failed_count, f"{failed_count} configurations failed"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--cores", type=int, default=1, help="of each worker")
    parser.add_argument("--circuit", choices=_CIRCUITS, default="tiny", help="sets results' sizes")
    parser.add_argument("--batch-seconds", type=float, default=0.19, help="of one core")
    parser.add_argument("--compile-seconds", type=float, default=0.3, help="without a search")
    parser.add_argument("--users", type=int, default=40)
    parser.add_argument("--configurations", type=int, default=30, help="of each user")
    parser.add_argument("--batches", type=int, default=5000, help="of each configuration")
    parser.add_argument("--seconds", type=float, default=20, help="of each period")
    parser.add_argument("--periods", type=int, default=4)
    parser.add_argument("--faults", nargs="*", choices=["leader", "workers"], default=[])
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with tempfile.TemporaryDirectory() as directory, start_hosts(Path(directory)) as client:
        run_benchmark(Path(directory), client, options)


if __name__ == "__main__":
    main()
