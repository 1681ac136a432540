"""Times first results on one pinned worker that other users' reference sweeps keep full.

    python -m benchmarks.throughput.busy_worker --cores 2 --topology grid

Beside each wait it prints the CPU time that each of the worker's cores spent meanwhile. That is
about the wait on a machine that runs nothing else.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil

from benchmarks.cluster.one_worker import sample_processes
from benchmarks.support.cluster_runs import add_user
from benchmarks.throughput.first_result import time_first_commit
from benchmarks.traffic.load_users import Traffic
from qpunet import Client, LocalCluster

_KINDS = ("planned", "small", "planned", "small", "reference")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=2)
    parser.add_argument("--users", type=int, default=3)
    parser.add_argument("--distance", type=int, default=31)
    parser.add_argument("--topology")
    parser.add_argument("--kinds", nargs="+", choices=set(_KINDS), default=_KINDS)
    options = parser.parse_args()
    traffic = Traffic(0, options.distance, 1_000_000, 300, 0, 0, options.topology)
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-options.cores :]))
    with tempfile.TemporaryDirectory() as directory, LocalCluster(cores=0) as cluster:
        client, path = cluster.client, Path(directory, "worker.toml")
        client.create_worker_file(path)
        command = ["taskset", "-c", cores, sys.executable, "-m", "qpunet", "worker", path]
        worker = psutil.Popen(command, stderr=subprocess.DEVNULL)
        try:
            for index in range(options.users):
                with Client(add_user(client, f"user-{index}")) as user:
                    sweep_id = user.submit(traffic.create_sweep(f"{index} sweep"))
            any(progress["committed_shots"] for progress in client.watch_progress(sweep_id))
            for index, kind in enumerate(options.kinds):
                initial_seconds = sample_processes(worker)[1]
                wait_s = time_first_commit(client, traffic.create_sweep(f"{index} {kind}"))
                core_s = (sample_processes(worker)[1] - initial_seconds) / options.cores
                is_new = kind == "planned" and kind not in options.kinds[:index]
                label = "reference" if is_new else kind
                print(f"{label}: {wait_s:.1f} s, {core_s:.1f} s of each core", flush=True)
        finally:
            worker.terminate()
            worker.wait()


if __name__ == "__main__":
    main()
