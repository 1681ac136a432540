"""Summarizes a period of the output of `record_cluster` and `record_worker`.

    python -m benchmarks.cluster.summarize_records users.jsonl --workers worker-*.jsonl \\
        --period 1800000000 1800000300

The machines' clocks must agree.
"""

import argparse
import json
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.support.cluster_runs import ROLES

Record = dict[str, Any]
Period = tuple[float, float]


def read_records(path: Path) -> list[Record]:
    """Return the complete lines of a file whose writer may still run, or may have lost power."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def group_records(records: Iterable[Record], field: str) -> dict[str, list[Record]]:
    groups = defaultdict(list)
    for record in records:
        groups[record[field]].append(record)
    return groups


def select_period(records: list[Record], period: Period) -> list[Record]:
    return [record for record in records if period[0] <= record["time"] <= period[1]]


def compute_rate(records: list[Record], field: str, period: Period) -> float:
    """Return the mean increase a second of the counter `field`, interpolated at both ends."""
    times, values = zip(
        *((record["time"], record.get(field, 0)) for record in records), strict=True
    )
    first, last = np.interp(period, times, values)
    return float(last - first) / (period[1] - period[0])


def format_percentiles(values: Sequence[float]) -> str:
    low, median, high, maximum = np.percentile(values, [0, 50, 99, 100])
    return f"n {len(values)}, min {low:.3g}, p50 {median:.3g}, p99 {high:.3g}, max {maximum:.3g}"


def print_hosts(metrics: list[Record], period: Period) -> None:
    for host, records in group_records(select_period(metrics, period), "host").items():
        print(
            f"{host}: leader {np.mean([record['is_leader'] for record in records]):.0%}, "
            f"{compute_rate(records, 'cpu_seconds', period):.2f} cores, "
            f"{compute_rate(records, 'sent_bytes', period) / 1e6:.2f} MB/s to hosts, "
            f"{max(record['memory_bytes'] for record in records) / 2**20:.0f} MiB"
        )
        busiest = max(records, key=lambda record: record["busy_workers"])
        print(
            f"  busy workers: {records[0]['busy_workers']:.0f} at first, "
            f"{busiest['busy_workers']:.0f} after {busiest['time'] - period[0]:.1f} s, "
            f"{records[-1]['busy_workers']:.0f} at last"
        )
        commit_times = [same[0]["time"] for same in group_records(records, "shots").values()][1:]
        if commit_times[1:]:
            print(
                f"  first commit after {commit_times[0] - period[0]:.1f} s, "
                f"longest time between scrapes with new shots {np.diff(commit_times).max():.1f} s"
            )


def print_throughput(costs: list[Record], period: Period, core_count: float) -> None:
    sweeps = group_records(costs, "sweep_id").values()
    rates = {
        field: sum(compute_rate(records, field, period) for records in sweeps)
        for field in (*ROLES, "committed_shots", "reused_shots")
    }
    if shot_rate := rates["committed_shots"]:
        print(
            f"{shot_rate:,.0f} shots/s ({rates['reused_shots']:.0f} reused), "
            f"{shot_rate / core_count:,.0f} on each of {core_count:.0f} cores; committed batches "
            f"used {sum(rates[role] for role in ROLES) / core_count:.1%} of the cores; us a shot:",
            *(f"{role} {rates[role] / shot_rate * 1e6:.1f}" for role in ROLES),
        )


def print_backlog(costs: list[Record], period: Period) -> None:
    """Print the sums of the sweeps' last records in `period`."""
    latest = {record["sweep_id"]: record for record in select_period(costs, period)}.values()
    fields = ("completed", "running", "committed_shots", "held_shots")
    print("at the end:", *(f"{x} {sum(record.get(x, 0) for record in latest):,};" for x in fields))


def print_requests(requests: list[Record]) -> None:
    for name, records in group_records(requests, "name").items():
        errors = [record["error"] for record in records if record["error"]]
        seconds = format_percentiles([record["seconds"] for record in records])
        print(f"{name} request, s: {seconds}; {len(errors)} failed", *errors[:1])


def print_shares(statuses: list[Record]) -> None:
    if statuses and (last := statuses[-1]["cpu_seconds"]):
        first = statuses[0]["cpu_seconds"]
        seconds = [total - first.get(user, 0) for user, total in last.items() if "late" not in user]
        print("CPU seconds of a user:", format_percentiles(seconds))


def print_gaps(probes: list[Record]) -> None:
    gaps = ({"index": index, "time": probe["time"]} for probe in probes for index in probe["gaps"])
    if seconds := [
        gap[-1]["time"] - gap[0]["time"] for gap in group_records(gaps, "index").values()
    ]:
        print("gap in the probe's batches, s:", format_percentiles(seconds))


def print_workers(machines: list[list[Record]], period: Period) -> None:
    for field in ("nodes", "compile", "main", "idle") if machines else ():
        rates = [compute_rate(records, field, period) for records in machines]
        print(f"worker cores, {field}: mean {np.mean(rates):.3f}, {format_percentiles(rates)}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("records", type=Path, nargs="+", help="of record_cluster")
    add("--workers", type=Path, nargs="+", default=[], help="the records of record_worker")
    add("--period", type=float, nargs=2, action="append", help="Unix times; may be repeated")
    add("--cores", type=int, help="by default, the mean of the connected workers' cores")
    options = parser.parse_args()
    records = [record for path in options.records for record in read_records(path)]
    kinds, times = group_records(records, "kind"), [record["time"] for record in records]
    machines = list(filter(None, map(read_records, options.workers)))
    for start, end in options.period or [(0, math.inf)]:
        period = max(start, min(times)), min(end, max(times))
        print(f"\n{period[1] - period[0]:.0f} s from {period[0]:.0f}")
        hosts = group_records(select_period(kinds["metrics"], period), "host").values()
        core_count = sum(np.mean([record["worker_cores"] for record in host]) for host in hosts)
        print_throughput(kinds["costs"], period, options.cores or core_count or math.nan)
        print_backlog(kinds["costs"], period)
        print_hosts(kinds["metrics"], period)
        print_requests(select_period(kinds["request"], period))
        print_shares(select_period(kinds["status"], period))
        print_gaps(select_period(kinds["probe"], period))
        print_workers(machines, period)
    for record in kinds["sweep"]:
        print(f"first commit {record['first_commit_s']:.1f} s, last {record['total_s']:.1f} s")


if __name__ == "__main__":
    main()
