"""Queues many one-configuration sweeps of one user on a new local cluster, and times other work.

It reports elections, first results and reads during the submissions, with the full backlog, and
after the leader is killed.

    python -m benchmarks.traffic.backlog --sweeps 49990
"""

import argparse
import itertools
import multiprocessing
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np

from benchmarks.support.cluster_runs import add_user
from benchmarks.traffic.load_monitor import ClusterMonitor
from benchmarks.traffic.load_sweeps import create_sweep
from qpunet import Client
from qpunet.operations import launcher
from qpunet.operations.client_file import ClientSettings

_THREADS_PER_HOST = 8
_READ_INTERVAL_S = 0.05
_JOB_INTERVAL_S = 0.5
_job_seeds = itertools.count()


def submit_backlog(settings: ClientSettings, seeds: range, shots: int) -> None:
    """Submit one sweep for each of `seeds`."""
    circuit = {"generator": "surface_code:rotated_memory_x", "distance": 5, "noise": 0.001}
    configuration = {"circuit": circuit, "network": {"qpu_count": 2}, "shots": shots}

    def submit_sweep(seed: int) -> None:
        body = {"name": "backlog", "configurations": [configuration | {"seed": seed}]}
        client.request("POST", "/v1/sweeps", json=body | {"idempotency_key": str(seed)})

    with Client(settings) as client, ThreadPoolExecutor(_THREADS_PER_HOST) as pool:
        list(pool.map(submit_sweep, seeds))


def measure_phase(name: str, other: Client, owner: Client, is_over: Callable[[], bool]) -> None:
    """Print the latencies that the `other` user and the backlog's `owner` see until `is_over()`."""
    leaders = []

    def time_calls(call: Callable[[], object], interval_s: float) -> list[float]:
        latencies: list[float] = []
        while not latencies or not is_over():
            start_s = time.monotonic()
            call()
            latencies.append(time.monotonic() - start_s)
            time.sleep(interval_s)
        return latencies

    def run_small_job(client: Client) -> None:
        assert client.run(create_sweep(5, 10_000, seed=next(_job_seeds))).state == "completed"

    def read_leader() -> None:
        leaders.extend(h["host"] for h in other.get_cluster_status()["hosts"] if h["is_leader"])

    calls = {
        "other user's small job": (lambda: run_small_job(other), _JOB_INTERVAL_S),
        "owner's small job": (lambda: run_small_job(owner), _JOB_INTERVAL_S),
        "list of sweeps": (lambda: other.list_sweeps(limit=25), _READ_INTERVAL_S),
        "cluster status": (read_leader, _JOB_INTERVAL_S),
    }
    start_s = time.monotonic()
    with ThreadPoolExecutor(len(calls)) as pool:
        futures = {label: pool.submit(time_calls, *call) for label, call in calls.items()}
    queued_count = sum(u["queued_configurations"] for u in other.get_cluster_status()["users"])
    change_count = len(list(itertools.groupby(leaders))) - 1
    duration_s = time.monotonic() - start_s
    print(f"{name}, {duration_s:.0f} s: {queued_count:,} queued, {change_count} changes of leader")
    for label, future in futures.items():
        values = np.percentile(future.result(), [50, 99, 100])
        print(f"  {label}: n {len(future.result())},", *(f"{value:.3g}" for value in values))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--sweeps", type=int, default=49_990, help="the limit is 50,000 a user")
    parser.add_argument("--shots", type=int, default=10**9, help="of each sweep")
    parser.add_argument("--seconds", type=float, default=40, help="of each later phase")
    parser.add_argument("--cores", type=int)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="qpunet-backlog-") as path:
        try:
            size = launcher.ClusterSize(cores=options.cores)
            other = Client(launcher.start_local_cluster(Path(path), size))
            owner, monitor = Client(add_user(other, "owner")), ClusterMonitor(other, Path(path))
            endpoints = owner.settings.endpoints
            print("latencies in seconds: p50 p99 max")
            with ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn")) as pool:
                futures = [
                    pool.submit(
                        submit_backlog,
                        replace(owner.settings, endpoints=(endpoint,)),
                        range(index, options.sweeps, len(endpoints)),
                        options.shots,
                    )
                    for index, endpoint in enumerate(endpoints)
                ]
                measure_phase("submitting", other, owner, lambda: all(f.done() for f in futures))
            for future in futures:
                future.result()
            for name in ("full backlog", "leader killed"):
                if name == "leader killed":
                    monitor.kill_host(is_leader=True)
                end_s = time.monotonic() + options.seconds
                measure_phase(name, other, owner, lambda end_s=end_s: time.monotonic() > end_s)
            monitor.print_resources()
        finally:
            launcher.stop_local_cluster(Path(path))


if __name__ == "__main__":
    main()
