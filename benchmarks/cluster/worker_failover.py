"""Measures the longest time without a commit, when a host of one real worker dies or pauses.

python -m benchmarks.cluster.worker_failover --trials 12
"""

import argparse
import contextlib
import itertools
import random
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

from qpunet.operations.launcher import ClusterSize
from tests.support.cluster import ENDLESS_SHOTS, RunningCluster, create_sweep, wait_until
from tests.support.workers import RunningWorker

_FAULT_S = 8.0


def measure_pause(cluster: RunningCluster, observer_name: str, sweep_id: str) -> float:
    """Return the longest time between two commits within `_FAULT_S`, as one host shows them."""
    times, shot_count = [time.monotonic()], None
    with contextlib.closing(cluster.open_session(int(observer_name[-1]))) as session:
        while time.monotonic() < times[0] + _FAULT_S:
            reply = session.get(f"/v1/sweeps/{sweep_id}/progress")
            if reply.status_code == 200:
                previous_count, shot_count = shot_count, reply.json()["committed_shots"]
                times += [time.monotonic()] * (previous_count not in (None, shot_count))
            time.sleep(0.05)
    return max(np.diff([*times, time.monotonic()]))


def run_trial(
    cluster: RunningCluster, worker: RunningWorker, sweep_id: str, action: str, role: str
) -> tuple[str, float]:
    """Return a description of the fault, and the pause that it causes."""
    wait_until(lambda: len(cluster.list_processes(role="etcd")) == 3)
    time.sleep(4 + random.random())
    names = {"leader": cluster.get_leader_name()}
    names["worker's host"] = worker.wait_until_connected(cluster.client)["host"]
    other_names = [f"host-{index}" for index in range(3) if f"host-{index}" != names[role]]
    processes = cluster.list_processes(host=names[role])
    for process in processes:
        process.kill() if action == "kill" else process.suspend()
    pause_s = measure_pause(cluster, other_names[0], sweep_id)
    for process in processes if action == "pause" else ():
        process.resume()
    roles = " and ".join(x for x, name in names.items() if name == names[role])
    return f"{action} {roles}", pause_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=12)
    faults = itertools.cycle(itertools.product(("pause", "kill"), ("worker's host", "leader")))
    pauses = defaultdict(list)
    with (
        tempfile.TemporaryDirectory() as name,
        RunningCluster(Path(name, "cluster"), ClusterSize(hosts=3, cores=0)) as cluster,
    ):
        cluster.client.create_worker_file(Path(name, "worker.toml"))
        sweep_id = cluster.client.submit(create_sweep(shots=ENDLESS_SHOTS, batch_size=1 << 16))
        with RunningWorker(Path(name, "worker.toml")) as worker:
            cluster.wait_for_shots(sweep_id)
            pauses["no fault"].append(measure_pause(cluster, "host-0", sweep_id))
            for fault in itertools.islice(faults, parser.parse_args().trials):
                description, pause_s = run_trial(cluster, worker, sweep_id, *fault)
                pauses[description].append(pause_s)
    for description, values in sorted(pauses.items()):
        print(f"{description}: {', '.join(f'{value:.1f}' for value in values)} s")


if __name__ == "__main__":
    main()
