"""Measures a local cluster of any size: start, idle cost, latency and throughput.

python -m benchmarks.cluster.scale
python -m benchmarks.cluster.scale --main-job 1000000
python -m benchmarks.cluster.scale --main-job 1000000 --hosts 16 --qpu-nodes 960  # 1,024 nodes
"""

import argparse
import time
from collections import Counter

import numpy as np
import psutil

from benchmarks.support.cluster_runs import ROLES, run_on_cluster
from benchmarks.support.comparison import print_resource_usage
from benchmarks.throughput.main_job import build_sweep, list_cases
from benchmarks.traffic.load_sweeps import create_sweep
from qpunet import Client, LocalCluster, Sweep
from qpunet.spec.batches import combine_digests

_CLEANUP_S = 45.0
"""A node frees its memory at most 40 s after its last task."""


def measure_idle_cost(client: Client, seconds: float) -> None:
    """Print the nodes' private memory, and the CPU use of all of the cluster's processes."""
    rows = client.get_cluster_status()["processes"]
    processes = {psutil.Process(row["pid"]): row["role"] for row in rows}
    sizes = [p.memory_full_info().uss for p, role in processes.items() if role in ROLES]
    for agent in [process for process, role in processes.items() if role == "agent"]:
        processes = dict.fromkeys((agent.parent(), *agent.children()), "other") | processes
    start_s = {process: sum(process.cpu_times()[:2]) for process in processes}
    time.sleep(seconds)
    cores: Counter[str] = Counter()
    for process, role in processes.items():
        cores[role] += (sum(process.cpu_times()[:2]) - start_s[process]) / seconds
    parts = ", ".join(f"{role} {value:.3f}" for role, value in cores.items() if value)
    print(
        f"idle: {len(sizes)} nodes with at most {max(sizes) / 1e6:.1f} MB of private memory each; "
        f"{cores.total():.3f} cores ({parts})"
    )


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


def measure_throughput(client: Client, sweep: Sweep) -> None:
    run = run_on_cluster(client, sweep)
    print_resource_usage(run)
    digest = combine_digests(result["outcome_digest"] for result in run.results)
    print(
        f"{len(sweep)} x {run.results[0]['committed_shots']:,} shots: {run.total_s:.1f} s, "
        f"{run.cpu_s / run.total_s:.1f} cores busy, first commit after {run.first_commit_s:.1f} s, "
        f"peak {run.peak_memory_bytes / 2**30:.1f} GiB, digest {digest[:16]}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--hosts", type=int)
    add("--qpu-nodes", type=int)
    add("--cores", type=int)
    add("--idle-seconds", type=float, default=10, help="0 skips the idle cost and the latency")
    add("--main-job", type=int, metavar="SHOTS", help="time the main job's 18 configurations")
    add(
        "--sweep",
        nargs=3,
        type=int,
        action="append",
        default=[],
        metavar=("DISTANCE", "SHOTS", "COUNT"),
        help="a sweep to time; by default one long configuration, and many short ones",
    )
    options = parser.parse_args()
    sweeps = [create_sweep(*arguments) for arguments in options.sweep]
    if options.main_job:
        sweeps.append(build_sweep(list_cases(), options.main_job))
    sweeps = sweeps or [create_sweep(5, 100_000_000), create_sweep(5, 10_000, 1000)]
    started_at = time.monotonic()
    with LocalCluster(
        hosts=options.hosts, qpu_nodes=options.qpu_nodes, cores=options.cores
    ) as cluster:
        print(f"ready after {time.monotonic() - started_at:.1f} s")
        if options.idle_seconds:
            measure_idle_cost(cluster.client, options.idle_seconds)
        for sweep in sweeps:
            measure_throughput(cluster.client, sweep)
        if options.idle_seconds:
            measure_first_result(cluster.client)
            time.sleep(_CLEANUP_S)
            measure_idle_cost(cluster.client, options.idle_seconds)


if __name__ == "__main__":
    main()
