"""Runs the reference sweep through the scheduler on simulated machines, and accounts for the cores.

    python -m benchmarks.throughput.simulated_sweep --machines 24 28 32 36 40

The relative costs and the timelines of the configurations are those of docs/reference-sweep.csv.
"""

import argparse
import csv
import math
import random
import statistics
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from qpunet.leases.reports import Prepared
from qpunet.scheduler.protocol import LeaseUsage
from qpunet.scheduler.work import WorkTraits
from tests.support.scheduling import REBUILD_FRACTION, Job, Simulation

_TABLE_PATH = Path(__file__).parents[2] / "docs" / "reference-sweep.csv"
_BATCH_COUNT, _BATCH_SHOTS = 61, 16384
_LINK_SHOT_SECONDS = 70e-6
_LINK_LATENCY_S = 1.0
_COLUMNS = ("total", "run", "plan", "prepare", "idle")
_FAMILY_KEYS = ("network.qpu_count", "plan.partition", "plan.remote_gate")


def read_jobs(shot_seconds: float, compile_seconds: float) -> list[Job]:
    """Return jobs whose QPUs and decoders take `shot_seconds` on average."""
    rows = list(csv.DictReader(_TABLE_PATH.read_text().splitlines()))
    scale = shot_seconds / statistics.mean(float(row["cpu_us_per_shot"]) for row in rows)
    jobs = []
    for row in rows:
        family = " ".join(row[key] for key in _FAMILY_KEYS)
        seconds = _LINK_SHOT_SECONDS + scale * float(row["cpu_us_per_shot"])
        job = Job("ada", _BATCH_COUNT, seconds * _BATCH_SHOTS, compile_seconds / REBUILD_FRACTION)
        job.traits, job.timeline = WorkTraits(family, family), f"{family} {row['ebits_per_shot']}"
        job.link_fraction, job.batch_core_count = _LINK_SHOT_SECONDS / seconds, 4
        job.predicted_fraction = 1
        jobs.append(job)
    return jobs


class GroupSimulation(Simulation):
    """Executors derive their target counts from the costs, and members finish one at a time."""

    def _send(self, executor, *events) -> None:
        for event in events:
            if isinstance(event, Prepared):
                job, core_count = self.jobs[event.key], executor.info.core_count
                seconds = job.batch_seconds * (1 - job.link_fraction)
                count = math.ceil(3 * (1 + core_count * _LINK_LATENCY_S / seconds))
                event = replace(event, target_count=min(count, core_count * 5 // 4))
            elif isinstance(event, LeaseUsage) and event.running_count:
                fraction = 1 - event.cpu_seconds / executor.leases[event.lease_id].seconds
                event = replace(event, running_count=math.ceil(fraction * event.running_count))
            super()._send(executor, event)


def simulate_sweep(machine_count: int, options: argparse.Namespace) -> list[float]:
    """Return the values of `_COLUMNS`, in seconds of the whole cluster."""
    simulation, generator = GroupSimulation(0), random.Random(machine_count)
    core_count = 0.0
    for _ in range(machine_count):
        executor = simulation.add_machine(options.cores)
        executor.speed = generator.uniform(0.8, 1.2)
        core_count += executor.speed * options.cores
    simulation.submit_jobs(read_jobs(options.shot_us / 1e6, options.compile_seconds))
    simulation.run_until_idle(timeout=10**5)
    parts = [simulation.kind_seconds[kind] / core_count for kind in _COLUMNS[1:-1]]
    return [simulation.now, *parts, simulation.now - sum(parts)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, nargs="+", default=[32])
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--shot-us", type=float, default=150, help="without links")
    parser.add_argument("--compile-seconds", type=float, default=4, help="without the search")
    options = parser.parse_args()
    with ProcessPoolExecutor(len(options.machines)) as pool:
        rows = list(pool.map(partial(simulate_sweep, options=options), options.machines))
    for name, values in zip(_COLUMNS, zip(*rows, strict=True), strict=True):
        print(f"{name} {statistics.mean(values):.1f} s", end="\n" if name == "idle" else ", ")


if __name__ == "__main__":
    main()
