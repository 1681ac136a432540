"""Fills and churns all of an agent's caches on a new one-host cluster, and prints its memory.

Each round submits a sweep with two new plans, whose other configurations are reused, and reads it
and an earlier sweep in every form. It also submits, reads and cancels a sweep.

    python -m benchmarks.traffic.agent_memory --seconds 1200
"""

import argparse
import itertools
import random
import tempfile
import time
from pathlib import Path

import psutil

from benchmarks.traffic.load_sweeps import create_reference_sweep
from qpunet import Client, Sweep
from qpunet.operations import launcher

_SWEEP_SIZE = 300


def run_round(client: Client, seed: int, sweep_ids: list[str]) -> None:
    circuit = {"generator": "surface_code:rotated_memory_x", "distance": 9, "noise": 0.001}
    axes = {"label": list(map(str, range(_SWEEP_SIZE // 2))), "network.qpu_count": [8, 16]}
    plan = {"partition": "graph", "remote_gate": "gate", "packing": "none"}
    sweep = Sweep(circuit=circuit, plan=plan, seed=seed, shots=10_000, batch_size=1024, sweep=axes)
    sweep_ids.append(client.run(sweep)["sweep_id"])
    cancelled_id = client.submit(create_reference_sweep(5, 1000, _SWEEP_SIZE, str(seed)))
    client.cancel(cancelled_id)
    for sweep_id in (cancelled_id, sweep_ids[-1], random.Random(seed).choice(sweep_ids)):
        for is_detailed in (False, True):
            client.get_results(sweep_id, is_detailed=is_detailed)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seconds", type=float, default=1200)
    parser.add_argument("--sample-seconds", type=float, default=60)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="qpunet-memory-") as path:
        try:
            size = launcher.ClusterSize(hosts=1, cores=2)
            client, sweep_ids = Client(launcher.start_local_cluster(Path(path), size)), []
            agent = psutil.Process(client.get_cluster_status()["processes"][0]["pid"])
            start_s, seeds = time.monotonic(), itertools.count()
            for sample in range(int(options.seconds / options.sample_seconds) + 1):
                while time.monotonic() < start_s + sample * options.sample_seconds:
                    run_round(client, next(seeds), sweep_ids)
                print(
                    f"{time.monotonic() - start_s:.0f} s: {2 * _SWEEP_SIZE * len(sweep_ids):,} "
                    f"configurations, RSS {agent.memory_info().rss / 2**20:.1f} MiB",
                    flush=True,
                )
        finally:
            launcher.stop_local_cluster(Path(path))


if __name__ == "__main__":
    main()
