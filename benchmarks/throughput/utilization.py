"""Accounts for every core-second of one workload of `sweeps`, by period and by kind of process.

    python -m benchmarks.throughput.utilization fidelities

The column `starved` is the mean number of cores for which the cluster had no runnable thread.
Unlike `unused`, it does not count the time that other programs take.
"""

import argparse
import contextlib
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from benchmarks.support.resource_monitor import list_agent_pids, list_processes
from benchmarks.throughput.sweeps import WORKLOADS, build_sweep
from qpunet import LocalCluster
from qpunet.processes.resources import count_cores

_ROLES = ("link", "qpu", "decoder", "compiler", "agent", "etcd")
_COLUMNS = (*_ROLES, "system", "unused", "starved")
_SAMPLE_INTERVAL_S = 0.1


def measure_cpu_seconds(processes: list[tuple[str, psutil.Process]]) -> Counter[str]:
    """Return the totals by role, and under `system` the part of them in the kernel."""
    seconds = Counter[str]()
    for role, process in processes:
        with contextlib.suppress(psutil.Error):
            times = process.cpu_times()
            seconds[role] += sum(times[:4])
            seconds["system"] += times.system + times.children_system
    return seconds


def count_runnable_threads(processes: list[tuple[str, psutil.Process]]) -> int:
    count = 0
    for role, process in processes:
        directory = Path(f"/proc/{process.pid}")
        with contextlib.suppress(OSError):
            paths = directory.glob("task/*/stat") if role == "compiler" else [directory / "stat"]
            count += sum(b") R " in path.read_bytes() for path in paths)
    return count


def print_row(label: str, values: Counter[str], divisor: float = 1) -> None:
    print(f"{label:>12}", *(f"{values[name] / divisor:8.1f}" for name in _COLUMNS), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=WORKLOADS)
    parser.add_argument("--qpu-count", type=int, default=52)
    parser.add_argument("--max-shots", type=int, default=1_000_000)
    parser.add_argument("--period-seconds", type=float, default=2)
    options, core_count, totals = parser.parse_args(), count_cores(), Counter[str]()
    sweep = build_sweep(options.name, options.qpu_count, options.max_shots)
    with LocalCluster() as cluster, ThreadPoolExecutor() as pool:
        agent_pids = list_agent_pids(cluster.client)
        previous = measure_cpu_seconds(list_processes(agent_pids))
        print(f"{'cores until':>12}", *(f"{name:>8}" for name in _COLUMNS))
        start_s = end_s = time.monotonic()
        run = pool.submit(list, cluster.client.watch_progress(cluster.client.submit(sweep)))
        while not run.done():
            processes, starved_counts = list_processes(agent_pids), list[int]()
            while not starved_counts or (
                not run.done() and time.monotonic() < end_s + options.period_seconds
            ):
                starved_counts.append(max(core_count - count_runnable_threads(processes), 0))
                time.sleep(_SAMPLE_INTERVAL_S)
            current = measure_cpu_seconds(list_processes(agent_pids))
            period_s = time.monotonic() - end_s
            seconds, previous, end_s = current - previous, current, end_s + period_s
            seconds["unused"] = core_count * period_s - sum(seconds[role] for role in _ROLES)
            seconds["starved"] = period_s * sum(starved_counts) / len(starved_counts)
            totals.update(seconds)
            print_row(f"{end_s - start_s:.1f} s", seconds, period_s)
        run.result()
    print_row("core-seconds", totals)


if __name__ == "__main__":
    main()
