"""Starts many workers at once on one home directory, first with an empty kernel cache.

    python -m benchmarks.cluster.shared_home --workers 120 --machines 6

The workers form groups that act as separate machines: each group has its own compilation lock,
and every second one compiles for another processor type. Each worker needs about 400 MiB.
"""

import argparse
import contextlib
import tempfile
import time
from pathlib import Path

import qpunet
from tests.support.cluster import compute_outcomes, create_sweep, get_outcomes
from tests.support.workers import RunningWorker

_SEPARATE_LOCKS = """
import os, socket

bind = socket.socket.bind
socket.socket.bind = lambda self, address: bind(
    self, address + os.environ["MACHINE"] if "qpunet-kernels" in str(address) else address
)
"""
_OTHER_PROCESSOR = {"NUMBA_CPU_NAME": "x86-64-v3", "NUMBA_CPU_FEATURES": ""}


def measure_start(
    client: qpunet.Client, path: Path, options: argparse.Namespace, seed: int
) -> None:
    with contextlib.ExitStack() as cleanup:
        started_at, workers = time.monotonic(), []
        for index in range(options.workers):
            machine = index % options.machines
            environment = {"XDG_CACHE_HOME": str(path.parent / "home"), "MACHINE": str(machine)}
            environment |= _OTHER_PROCESSOR if machine % 2 else {}
            worker = RunningWorker(path, site_module=_SEPARATE_LOCKS, environment=environment)
            workers.append(cleanup.enter_context(worker))
        while len(client.get_cluster_status()["workers"]) < options.workers:
            for worker in workers:
                assert worker.process.poll() is None, worker.read_log()
            time.sleep(1)
        seconds = time.monotonic() - started_at
        sweep = create_sweep(sweep={"seed": list(range(seed, seed + options.workers))})
        assert get_outcomes(client.run(sweep)) == compute_outcomes(sweep)
        traceback_count = sum("Traceback" in worker.read_log() for worker in workers)
    print(
        f"all connected after {seconds:.0f} s; right results; {traceback_count} tracebacks",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=120)
    parser.add_argument("--machines", type=int, default=6)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, qpunet.LocalCluster(cores=0) as cluster:
        cluster.client.create_worker_file(path := Path(directory, "worker.toml"))
        for seed in (0, options.workers):
            measure_start(cluster.client, path, options, seed)


if __name__ == "__main__":
    main()
