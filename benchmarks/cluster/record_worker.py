"""Runs `qpunet worker`, and prints this machine's CPU time as one JSON line a second.

    python -m benchmarks.cluster.record_worker worker.toml > worker-1.jsonl

`summarize_records` reads the output. SIGTERM stops the worker too.
"""

import argparse
import contextlib
import json
import math
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter

import psutil

_SAMPLE_INTERVAL_S = 1.0


def read_machine_counters() -> dict[str, float]:
    """Return the machine's CPU seconds in each state, and its network and disk bytes."""
    network, disk = psutil.net_io_counters(pernic=True), psutil.disk_io_counters()
    network.pop("lo")
    return psutil.cpu_times()._asdict() | {
        "network_bytes": max(item.bytes_sent + item.bytes_recv for item in network.values()),
        "disk_bytes": disk.read_bytes + disk.write_bytes if disk else 0,
    }


def read_role_seconds(worker: psutil.Process) -> Counter[str]:
    """Return the CPU time of the worker's main process, its compilers and its nodes."""
    seconds = Counter({"main": sum(worker.cpu_times()[:2])})
    for process in worker.children(recursive=True):
        with contextlib.suppress(psutil.Error):
            role = "compile" if "subprocess_main" in " ".join(process.cmdline()) else "nodes"
            seconds[role] += sum(process.cpu_times()[:4])
    return seconds


def record_lifetime(options: argparse.Namespace, lifetime_s: float, totals: Counter[str]) -> None:
    """Run one worker for `lifetime_s`, and add its CPU time to `totals`."""
    command = [sys.executable, "-m", "benchmarks.cluster.traced_worker", options.lease_trace]
    deadline, seconds = time.monotonic() + lifetime_s, Counter[str]()
    with subprocess.Popen([*command, options.worker_file, *options.worker_options]) as worker:
        try:
            while (remaining_s := deadline - time.monotonic()) > 0:
                if worker.poll() is not None:
                    raise SystemExit(f"the worker exited with code {worker.returncode}")
                seconds = read_role_seconds(psutil.Process(worker.pid))
                sample = {"time": time.time(), **read_machine_counters(), **totals + seconds}
                print(json.dumps({name: round(n, 2) for name, n in sample.items()}), flush=True)
                time.sleep(min(remaining_s, _SAMPLE_INTERVAL_S))
        finally:
            worker.send_signal(signal.Signals[options.signal])
    totals.update(seconds)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--start-time", type=float, default=0, help="the Unix time at which all machines start")
    add("--mean-lifetime", type=float, help="replace the worker after exponential times, in s")
    add("--signal", choices=("SIGTERM", "SIGKILL"), default="SIGTERM", help="ends a worker")
    add("--seed", type=int, help="of the lifetimes")
    add("--lease-trace", default=os.devnull, help="the file for the records of traced_worker")
    add("worker_file")
    add("worker_options", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    time.sleep(max(options.start_time - time.time(), 0))
    generator, totals = random.Random(options.seed), Counter[str]()
    while True:
        lifetime_s = generator.expovariate(1) * (options.mean_lifetime or math.inf)
        record_lifetime(options, lifetime_s, totals)


if __name__ == "__main__":
    main()
