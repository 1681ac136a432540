"""Measures a local cluster's control plane: start, idle cost, latency, throughput and restart.

python benchmarks/scale.py
python benchmarks/scale.py --hosts 16 --qpu-nodes 960  # 1,024 nodes on 32 cores
"""

import argparse
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil
from cluster_runs import run_on_cluster
from load_sweeps import create_sweep

from qpunet import Client
from qpunet.cluster import launcher
from qpunet.spec.submission import MAX_CONFIGURATION_COUNT

NODE_ROLES = ("qpu", "link", "decoder")


def measure_idle_cost(client: Client, seconds: float) -> None:
    rows = client.get_cluster_status()["processes"]
    processes = {psutil.Process(row["pid"]): row["role"] for row in rows}
    sizes = [p.memory_full_info().uss for p, role in processes.items() if role in NODE_ROLES]
    print(f"{len(sizes)} nodes, private memory of at most {max(sizes) / 1e6:.1f} MB each")
    start_s = {process: sum(process.cpu_times()[:2]) for process in processes}
    time.sleep(seconds)
    cores: Counter[str] = Counter()
    for process, role in processes.items():
        cores[role] += (sum(process.cpu_times()[:2]) - start_s[process]) / seconds
    parts = ", ".join(f"{role} {value:.3f}" for role, value in cores.items())
    print(f"idle: {cores.total():.3f} cores ({parts})")


def measure_first_result(client: Client) -> None:
    seconds = []
    for _ in range(10):
        sweep = create_sweep(5, 1_000_000)
        started_at = time.monotonic()
        sweep_id = client.submit(sweep)
        next(update for update in client.watch_progress(sweep_id) if update["committed_shots"])
        seconds.append(time.monotonic() - started_at)
        client.cancel(sweep_id)
    print(
        f"first result at distance 5: median {np.median(seconds):.2f} s, max {max(seconds):.2f} s"
    )


def measure_throughput(client: Client, distance: int, shots: int, count: int) -> None:
    run = run_on_cluster(client, create_sweep(distance, shots, count))
    print(
        f"{count} x {shots:,} shots at distance {distance}: {run.total_s:.1f} s, "
        f"{run.cpu_s / run.total_s:.1f} cores busy"
    )


def add_cancelled_configurations(client: Client, count: int) -> None:
    sweep = create_sweep(31, 1_000_000, min(count, MAX_CONFIGURATION_COUNT))
    for _ in range(count // len(sweep)):
        client.cancel(client.submit(sweep))


def start_cluster(directory: Path, size: launcher.ClusterSize, name: str) -> Client:
    started_at = time.monotonic()
    client = Client(launcher.start_local_cluster(directory, size))
    count = sum(summary["configuration_count"] for summary in client.list_sweeps())
    print(f"{name} with {count:,} ended configurations: {time.monotonic() - started_at:.1f} s")
    return client


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--hosts", type=int, default=3)
    add("--qpu-nodes", type=int)
    add("--cores", type=int)
    add("--idle-seconds", type=float, default=10)
    add(
        "--sweep",
        nargs=3,
        type=int,
        action="append",
        metavar=("DISTANCE", "SHOTS", "COUNT"),
        help="a sweep to time; by default one long configuration, and many short ones",
    )
    add("--cancelled", type=int, default=0, help="configurations to add before the restart")
    options = parser.parse_args()
    size = launcher.ClusterSize(options.hosts, options.qpu_nodes, cores=options.cores)
    with tempfile.TemporaryDirectory(prefix="qpunet-scale-") as path:
        directory = Path(path)
        try:
            with start_cluster(directory, size, "start") as client:
                measure_idle_cost(client, options.idle_seconds)
                measure_first_result(client)
                for sweep in options.sweep or [(5, 100_000_000, 1), (5, 10_000, 1000)]:
                    measure_throughput(client, *sweep)
                if options.cancelled:
                    add_cancelled_configurations(client, options.cancelled)
            launcher.stop_local_cluster(directory)
            start_cluster(directory, size, "restart").close()
        finally:
            launcher.stop_local_cluster(directory)


if __name__ == "__main__":
    main()
