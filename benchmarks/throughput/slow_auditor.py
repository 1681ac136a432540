"""Times a sweep on a host and two workers, of which one stalls for 20 s in each audit.

    taskset -c 0-2 python -m benchmarks.throughput.slow_auditor

Each machine has one core and a hostname of its own. The first sweep only verifies the workers.
"""

import argparse
import contextlib
import tempfile
import time
from pathlib import Path

from qpunet import LocalCluster, Sweep
from tests.support.workers import RunningWorker

_SITE_MODULE = """
import asyncio, os, socket, sys
socket.gethostname = lambda: "{name}"
if "worker" in sys.orig_argv:
    from qpunet.compute.worker.lease_runner import LeaseRunner
    start_member = LeaseRunner._start_member

    def start_slow_member(runner, member, run_work):
        async def run_slowly():
            if runner._is_audit and os.path.exists("{trigger}"):
                await asyncio.sleep({delay_s})
            await run_work()

        start_member(runner, member, run_slowly)

    LeaseRunner._start_member = start_slow_member
"""


def create_sweep(index: int) -> Sweep:
    """Return 6 configurations, whose plans and batches take about a second each."""
    circuit = {"generator": "surface_code:rotated_memory_x", "distance": 7, "rounds": 7}
    settings = {"shots": 500_000, "network": {"qpu_count": 4}, "qpu": {"t2": "60 s"}}
    probabilities = [0.05 + 1e-3 * (6 * index + offset) for offset in range(6)]
    axes = {"link.success_probability": probabilities}
    return Sweep(settings, circuit=circuit | {"noise": 0.001}, sweep=axes)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--delay", type=float, default=20, help="of each slow audit, in seconds")
    delay_s = parser.parse_args().delay
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        client = cleanup.enter_context(LocalCluster(cores=1)).client
        client.create_worker_file(path := directory / "worker.toml")
        for name, delay in (("fast", 0), ("slow", delay_s)):
            module = _SITE_MODULE.format(name=name, trigger=directory / "slow", delay_s=delay)
            worker = RunningWorker(path, site_module=module)
            cleanup.callback(worker.process.wait)
            cleanup.callback(worker.process.terminate)
            worker.wait_until_connected(client)
        for index, name in enumerate(("first sweep", "without a delay", "with a slow auditor")):
            if index == 2:
                (directory / "slow").touch()
            start_s = time.monotonic()
            client.run(create_sweep(index))
            print(f"{name}: {time.monotonic() - start_s:.1f} s", flush=True)


if __name__ == "__main__":
    main()
