"""Submits a sweep of many given partitions to three hosts that each send at a limited rate.

A second client meanwhile submits small sweeps. It needs root, iproute2 and its own network:

    unshare --net python -m benchmarks.cluster.slow_links
"""

import argparse
import random
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from faults.deployment import Deployment
from faults.network import Network
from faults.runner import build_preload_environment
from qpunet import Client, Sweep
from qpunet.operations.client_file import POSITION_HEADER

_QUBIT_COUNT, _QPU_COUNT = 2015, 64
"""The qubit indices of a surface code of distance 31, and the reference network's QPUs."""


def create_sweep(partition_count: int) -> Sweep:
    """Return a sweep of random, balanced partitions, which compress badly."""
    qpus = [index % _QPU_COUNT for index in range(_QUBIT_COUNT)]
    return Sweep(
        circuit={"generator": "surface_code:rotated_memory_x", "distance": 31, "rounds": 3},
        network={"qpu_count": _QPU_COUNT},
        shots=1000,
        sweep={"plan.partition": [random.sample(qpus, len(qpus)) for _ in range(partition_count)]},
    )


def measure_submission(deployment: Deployment, is_leader: bool, partition_count: int) -> None:
    def read_epoch() -> str:
        return other.request("GET", "/v1/sweeps?limit=1").headers[POSITION_HEADER].split(".")[0]

    def submit_large_sweep() -> float:
        with Client(settings, retry_timeout=0) as client:
            started_at = time.monotonic()
            client.submit(sweep)
            return time.monotonic() - started_at

    leader, sweep = deployment.find_leader(), create_sweep(partition_count)
    host = next(host for host in deployment.hosts if (host is leader) == is_leader)
    settings, max_seconds = replace(deployment.settings, endpoints=(host.endpoint,)), 0.0
    with Client(deployment.settings) as other, ThreadPoolExecutor(1) as executor:
        epoch, submission = read_epoch(), executor.submit(submit_large_sweep)
        while not submission.done():
            started_at = time.monotonic()
            other.submit(create_sweep(1))
            max_seconds = max(max_seconds, time.monotonic() - started_at)
            time.sleep(0.2)
        outcome = submission.exception() or f"{submission.result():.1f} s"
        print(
            f"through {'the leader' if is_leader else 'a follower'}: {outcome}; a small submission "
            f"took up to {max_seconds:.1f} s; same leader and epoch: "
            f"{(leader, epoch) == (deployment.find_leader(), read_epoch())}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mbit", type=float, default=25, help="that each host sends a second")
    parser.add_argument("--partitions", type=int, default=3900)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="slow-links-") as name:
        deployment = Deployment(
            Path(name), build_preload_environment(""), Network(), has_computing_hosts=False
        )
        try:
            deployment.grow(3)
            deployment.wait_for_etcd_voters()
            limit = (
                f"tc qdisc add dev eth0 root tbf rate {options.mbit}mbit burst 128kb latency 50ms"
            )
            for machine in deployment.machines:
                subprocess.run([*machine.command_prefix, *limit.split()], check=True)
            for is_leader in (False, True):
                measure_submission(deployment, is_leader, options.partitions)
        finally:
            deployment.kill_machines()


if __name__ == "__main__":
    main()
