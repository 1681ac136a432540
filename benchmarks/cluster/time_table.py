"""Prints where the time of one `record_cluster sweep` went, from the workers' records.

    python -m benchmarks.cluster.time_table sweep.jsonl worker-*/

Each directory holds `record_worker`'s output as worker.jsonl, and its trace as leases.jsonl.
"""

import argparse
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from benchmarks.cluster.summarize_records import (
    Period,
    Record,
    compute_rate,
    group_records,
    read_records,
)

_COMPILE_WORK = ("search", "plan", "replan", "rebuild")
_CPU_STATES = ("user", "nice", "system", "softirq", "steal", "iowait", "idle")


@dataclass
class TracedLease:
    """Times are seconds after the submission."""

    worker: str
    work: str
    is_audit: bool
    member_count: int
    start_s: float
    end_s: float = np.inf
    is_cancelled: bool = False
    cpu_seconds: dict[int, float] = field(default_factory=dict)
    batches: list[Record] = field(default_factory=list)


def read_leases(directory: Path, start_time: float) -> list[TracedLease]:
    leases: dict[int, TracedLease] = {}
    for record in read_records(directory / "leases.jsonl"):
        record["time"] -= start_time
        if "work" in record:
            leases[record["lease_id"]] = TracedLease(
                directory.name,
                record["work"],
                record["is_audit"],
                len(record["keys"]),
                record["time"],
            )
        elif (lease := leases.get(record["lease_id"])) is None:
            continue
        elif record["kind"] == "Progress":
            lease.cpu_seconds[record["key"][1]] = record["cpu_seconds"]
        elif record["kind"] == "BatchFinished":
            lease.batches.append(record)
        elif record["kind"] == "CancelLease":
            lease.is_cancelled = True
        elif record["kind"] == "LeaseEnded":
            lease.end_s = record["time"]
    return list(leases.values())


def format_quantiles(values: list[float], percents: tuple[int, ...] = (50, 90, 100)) -> str:
    return " / ".join(f"{value:.1f}" for value in np.percentile(values, percents))


def print_phases(leases: list[TracedLease]) -> None:
    print(
        "| Work | Leases | Machines | First start, s | Machines finished: 50 / 90 / 100%, s "
        "| One lease: median / p99, s | CPU s | In cancelled leases |"
    )
    print("|---|--:|--:|--:|--:|--:|--:|--:|")
    phases = defaultdict(list)
    for lease in leases:
        phases[lease.work + ", audit" * lease.is_audit].append(lease)
    for name, phase in sorted(phases.items(), key=lambda item: item[1][0].start_s):
        end_times = {lease.worker: lease.end_s for lease in sorted(phase, key=lambda x: x.end_s)}
        seconds = [sum(lease.cpu_seconds.values()) for lease in phase]
        cancelled = sum(s for s, lease in zip(seconds, phase, strict=True) if lease.is_cancelled)
        print(
            f"| {name} | {len(phase)} | {len(end_times)} | {min(x.start_s for x in phase):.1f} "
            f"| {format_quantiles(list(end_times.values()))} "
            f"| {format_quantiles([x.end_s - x.start_s for x in phase], (50, 99))} "
            f"| {sum(seconds):,.0f} | {cancelled:,.0f} |"
        )


def print_batches(leases: list[TracedLease]) -> None:
    """Print the CPU time of each batch's first result, and of its repetitions."""
    results = sorted(
        ((batch, lease) for lease in leases for batch in lease.batches), key=lambda x: x[0]["time"]
    )
    seen, costs, counts = set(), defaultdict(Counter), Counter[str]()
    for batch, lease in results:
        key = batch["key"][1], batch["index"]
        kind = "audit" if lease.is_audit else "duplicate" if key in seen else "first"
        seen.add(None if lease.is_audit else key)
        costs[kind].update(batch["costs"])
        counts[kind] += 1
        costs[kind]["timelines"] += 1 / lease.member_count
    for kind, cost in costs.items():
        timeline_count = cost.pop("timelines")
        print(
            f"{counts[kind]} {kind} batches, {counts[kind] / timeline_count:.1f} a timeline; CPU:",
            *(f"{name.split('_')[0]} {value / 1e9:,.0f} s" for name, value in cost.items()),
        )


def classify_wait(leases: list[TracedLease], time_s: float) -> str:
    """Return what the idle cores of a worker with `leases` wait for at `time_s`."""
    work = {lease.work for lease in leases if lease.start_s <= time_s < lease.end_s}
    if not work:
        return "idle, no lease"
    return "idle, compiling" if work <= set(_COMPILE_WORK) else "idle, sampling"


def print_cpu_use(
    machines: dict[str, list[Record]], leases: list[TracedLease], start_time: float, period: Period
) -> None:
    totals = Counter[str]()
    for name, records in machines.items():
        own_leases = [lease for lease in leases if lease.worker == name]
        for time_s in np.arange(*period):
            second = start_time + time_s, start_time + time_s + 1
            for state in (*_CPU_STATES, "nodes", "compile", "main", "network_bytes", "disk_bytes"):
                label = classify_wait(own_leases, time_s + 0.5) if state == "idle" else state
                totals[label] += compute_rate(records, state, second)
    waits = sorted(name for name in totals if name.startswith("idle"))
    capacity = sum(totals[state] for state in (*_CPU_STATES, *waits))
    machine_seconds = len(machines) * (period[1] - period[0])
    names = ("nodes", "compile", "main", "softirq", "steal", "iowait", *waits)
    print(
        f"{period[0]:.0f} to {period[1]:.0f} s:",
        *(f"{name} {totals[name] / capacity:.1%};" for name in names),
        *(
            f"{name} {totals[f'{name}_bytes'] / machine_seconds / 1e6:.2f} MB/s;"
            for name in ("network", "disk")
        ),
    )


def print_last_leases(leases: list[TracedLease]) -> None:
    for lease in sorted(leases, key=lambda lease: lease.end_s)[-12:]:
        print(
            f"{lease.worker}: {lease.work}{', audit' * lease.is_audit}"
            f"{', cancelled' * lease.is_cancelled} of {lease.member_count} members, "
            f"{len(lease.batches)} results, {lease.start_s:.1f} to {lease.end_s:.1f} s, "
            f"{sum(lease.cpu_seconds.values()):.0f} CPU s"
        )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("records", type=Path, help="of record_cluster")
    parser.add_argument("workers", type=Path, nargs="+")
    parser.add_argument("--step", type=int, default=10, help="the length of a period, in seconds")
    options = parser.parse_args()
    kinds = group_records(read_records(options.records), "kind")
    [sweep] = kinds["sweep"]
    start_time, total_s = sweep["time"] - sweep["total_s"], sweep["total_s"]
    directories = [path for path in options.workers if (path / "worker.jsonl").exists()]
    machines = {path.name: read_records(path / "worker.jsonl") for path in directories}
    leases = [lease for path in directories for lease in read_leases(path, start_time)]
    leases = [lease for lease in leases if 0 <= lease.start_s < total_s]
    for lease in leases:
        lease.end_s = min(lease.end_s, total_s)
    print(f"First commit after {sweep['first_commit_s']:.1f} s, last after {total_s:.1f} s")
    print_phases(leases)
    print_batches(leases)
    end_times = [max((x.end_s for x in leases if x.worker == name), default=0) for name in machines]
    print("Machines finished, 50 / 90 / 100%:", format_quantiles(end_times))
    print_cpu_use(machines, leases, start_time, (0, round(np.percentile(end_times, 90))))
    for start_s in range(0, round(total_s), options.step):
        print_cpu_use(
            machines, leases, start_time, (start_s, min(start_s + options.step, round(total_s)))
        )
    print_last_leases(leases)


if __name__ == "__main__":
    main()
