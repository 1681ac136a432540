"""Times first results on real pinned workers that other users' reference sweeps keep full.

Each worker has a hostname of its own, so the workers audit each other. New jobs arrive at random.

    python -m benchmarks.throughput.busy_workers --workers 16 --cores 2
"""

import argparse
import contextlib
import os
import random
import tempfile
import time
from collections import defaultdict
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.support.cluster_runs import add_user
from benchmarks.throughput.first_result import time_first_commit
from benchmarks.traffic.load_users import Traffic
from qpunet import Client, LocalCluster
from qpunet.operations.client_file import ClientSettings
from tests.support.cluster import wait_until
from tests.support.workers import RunningWorker

_WEIGHTS = {"small": 8, "planned": 1, "reference": 1}
"""A planned job has a plan that the cluster knows, and a reference job needs a new search."""

_SITE_MODULE = """
import os, socket
socket.gethostname = lambda: "node{index}"
os.sched_setaffinity(0, {cores})
"""


def start_cluster(cleanup: contextlib.ExitStack, worker_count: int, core_count: int) -> Client:
    """Start hosts with `--cores 0`, and workers that share no core, hostname or plan cache."""
    path = Path(cleanup.enter_context(tempfile.TemporaryDirectory()), "worker.toml")
    client = cleanup.enter_context(LocalCluster(cores=0)).client
    client.create_worker_file(path)
    for index in range(worker_count):
        cores = sorted(os.sched_getaffinity(0))[index * core_count :][:core_count]
        worker = RunningWorker(
            path,
            "--cores",
            core_count,
            site_module=_SITE_MODULE.format(index=index, cores=cores),
            environment={"QPUNET_PLAN_CACHE": str(path.with_name(f"plans-{index}"))},
        )
        cleanup.callback(worker.process.wait)
        cleanup.callback(worker.process.terminate)
    wait_until(lambda: len(client.get_cluster_status()["workers"]) == worker_count, timeout=600)
    return client


def time_job(settings: ClientSettings, traffic: Traffic, name: str) -> float:
    with Client(settings) as client:
        return time_first_commit(client, traffic.create_sweep(name))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--workers", type=int, default=16)
    add("--cores", type=int, default=2, help="of each worker")
    add("--users", type=int, default=8, help="with a backlog, and as many with new jobs")
    add("--warm-up-seconds", type=float, default=60)
    add("--seconds", type=float, default=120)
    add("--rate", type=float, default=0.05, help="new jobs a second for each worker")
    options = parser.parse_args()
    traffic = Traffic(0, 31, 1_000_000, 300, 0, 0)
    with contextlib.ExitStack() as cleanup:
        client = start_cluster(cleanup, options.workers, options.cores)
        users = [add_user(client, f"user-{index}") for index in range(2 * options.users)]
        pool = cleanup.enter_context(ThreadPoolExecutor(64))
        known_plan = pool.submit(time_job, users[-1], traffic, "first planned")
        for index, settings in enumerate(users[: options.users]):
            with Client(settings) as user:
                user.submit(traffic.create_sweep(f"{index} sweep"))
        time.sleep(options.warm_up_seconds)
        known_plan.result()
        jobs, deadline = (
            defaultdict[str, list[Future[float]]](list),
            time.monotonic() + options.seconds,
        )
        while time.monotonic() < deadline:
            time.sleep(random.expovariate(options.rate * options.workers))
            [kind] = random.choices(list(_WEIGHTS), list(_WEIGHTS.values()))
            name = f"{len(jobs[kind])} {kind}"
            jobs[kind].append(pool.submit(time_job, random.choice(users), traffic, name))
        for kind, futures in sorted(jobs.items()):
            p50, p90, p99 = np.percentile([future.result() for future in futures], [50, 90, 99])
            print(f"{kind} ({len(futures)}): median {p50:.1f} s, p90 {p90:.1f} s, p99 {p99:.1f} s")


if __name__ == "__main__":
    main()
