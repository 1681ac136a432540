"""Puts a group's traffic on a cluster through the public client, and checks every answer.

Each user keeps a large sweep queued and watches it. With Zipf weights, users also read results, run
small and large jobs, and submit and cancel further large sweeps, while guests wait for the first
results of small and large jobs. The history checker of faults/ then checks all answers. A violation
gives exit code 1.

    python -m benchmarks.traffic.load --phases healthy follower leader
    python -m benchmarks.traffic.load --distance 5 --seconds 3600 --recompute-seconds 120  # a soak
    python -m benchmarks.traffic.load --client-file client.toml --topology grid
"""

import argparse
import math
import multiprocessing
import os
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.support.cluster_runs import add_user
from benchmarks.traffic.load_check import check_calls, read_around_cancellation, read_final_state
from benchmarks.traffic.load_monitor import ClusterMonitor, Usage
from benchmarks.traffic.load_users import Account, Observations, Traffic, run_users, sleep_until
from faults.history import Call
from faults.preload.defects import DEFECT_NAMES
from faults.recorder import RecordingClient
from faults.runner import build_preload_environment
from qpunet import Client
from qpunet.compute.gangs.node_options import count_cores
from qpunet.operations import launcher

_GUEST_COUNT = 20
_USERS_PER_PROCESS = 5
_POLL_INTERVAL_S = 1.0
_SHOWN_VIOLATION_COUNT = 5


def add_account_groups(client: Client, user_count: int, rate: float) -> list[list[Account]]:
    """Return the accounts of each client process. The first group is the guests."""
    weights = 1 / np.arange(1, user_count + 1)
    users = [
        Account(
            f"user-{index}", add_user(client, f"user-{index}"), rate * weight / weights.sum(), True
        )
        for index, weight in enumerate(weights)
    ]
    guests = [
        Account(f"guest-{index}", add_user(client, f"guest-{index}"), rate / _GUEST_COUNT, False)
        for index in range(_GUEST_COUNT)
    ]
    group_count = math.ceil(user_count / _USERS_PER_PROCESS)
    return [guests, *(users[index::group_count] for index in range(group_count))]


def run_phases(monitor: ClusterMonitor, start_s: float, options: argparse.Namespace) -> list[Usage]:
    """Return the usage at the phases' boundaries. A host dies a third of the way into its phase."""
    boundaries = start_s + options.seconds * np.arange(len(options.phases) + 1)
    usages: list[Usage] = []
    steps = [(time_s, lambda: usages.append(monitor.get_usage())) for time_s in boundaries]
    for time_s, phase in zip(boundaries + options.seconds / 3, options.phases, strict=False):
        if phase != "healthy":
            steps.append((time_s, lambda phase=phase: monitor.kill_host(phase == "leader")))
    periodic_actions = [(_POLL_INTERVAL_S, monitor.poll_charges)]
    if not options.client_file:
        periodic_actions.append((options.sample_seconds, monitor.print_resources))
    for interval_s, action in periodic_actions:
        steps += [(t, action) for t in np.arange(start_s + 0.5, boundaries[-1], interval_s)]
    for time_s, action in sorted(steps, key=lambda step: step[0]):
        sleep_until(time_s)
        action()
    return usages


def format_spread(seconds: list[float]) -> str:
    low, high = min(seconds), max(seconds)
    return f"{low:.0f} to {high:.0f} s ({high / low - 1 if low else math.inf:.1%} apart)"


def print_usage(name: str, first: Usage, last: Usage, options: argparse.Namespace) -> None:
    users = [f"user-{index}" for index in range(options.users)]
    charged = last.charged_seconds - first.charged_seconds
    batches = last.batch_seconds - first.batch_seconds
    seconds = last.time_s - first.time_s
    core_seconds = seconds * (options.cores or count_cores())
    idle_fraction = (last.idle_seconds - first.idle_seconds) / seconds / count_cores()
    print(
        f"{name}, {seconds:.0f} s: users' CPU time {format_spread([charged[u] for u in users])}, "
        f"in batches {format_spread([batches[u] for u in users])}; "
        f"{(last.shot_count - first.shot_count) / seconds:,.0f} shots/s; cores "
        f"{batches.total() / core_seconds:.0%} in those batches, "
        f"{charged.total() / core_seconds:.0%} charged, "
        f"this machine {idle_fraction:.0%} idle"
    )


def print_latencies(groups: list[Observations], start_s: float, end_s: float) -> None:
    """Print the count, p50, p95, p99 and maximum of the requests that arrived in the period."""
    for name in sorted({name for group in groups for name in group.latencies}):
        samples = (sample for group in groups for sample in group.latencies.get(name, ()))
        if values := [latency for time_s, latency in samples if start_s <= time_s < end_s]:
            percentiles = np.percentile(values, [50, 95, 99, 100])
            print(f"  {name}: n {len(values)},", *(f"{value:.3g}" for value in percentiles))


def print_report(
    groups: list[Observations], usages: list[Usage], options: argparse.Namespace
) -> None:
    print("latencies in seconds: p50 p95 p99 max")
    for phase, first, last in zip(options.phases, usages, usages[1:], strict=False):
        print_usage(phase, first, last, options)
        print_latencies(groups, first.time_s, last.time_s)
    if len(options.phases) > 1:
        print_usage("all phases", usages[0], usages[-1], options)


def run_load(
    client: Client, directory: Path, options: argparse.Namespace
) -> tuple[list[Call], Traffic]:
    """Run and report the traffic, and return its history."""
    accounts = add_account_groups(client, options.users, options.rate)
    start_s = time.monotonic() + options.warm_up_seconds
    end_s = start_s + options.seconds * len(options.phases)
    traffic = Traffic(
        options.seed,
        options.distance,
        options.shots,
        options.sweep_size,
        start_s,
        end_s,
        options.topology,
    )
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(len(accounts), context) as pool, context.Manager() as manager:
        is_finished = manager.Event()
        futures = [pool.submit(run_users, group, traffic, is_finished) for group in accounts]
        try:
            usages = run_phases(ClusterMonitor(client, directory), start_s, options)
            futures[0].result()  # The backlogs stay until the last guest has a result.
        finally:
            is_finished.set()
        groups = [future.result() for future in futures]
    print_report(groups, usages, options)
    read_around_cancellation(reader := RecordingClient("administrator", client), traffic)
    read_final_state(reader)
    return [call for group in (*groups, reader) for call in group.calls], traffic


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--users", type=int, default=40)
    add("--sweep-size", type=int, default=300, help="configurations in a large sweep, at most 300")
    add("--distance", type=int, default=31, help="of a large sweep's surface code")
    add("--shots", type=int, default=1_000_000, help="of a large sweep's configurations")
    add("--rate", type=float, default=1, help="multiplies all arrival rates")
    add(
        "--phases",
        nargs="+",
        choices=("healthy", "follower", "leader"),
        default=["healthy"],
        help="the host that dies in each phase",
    )
    add("--seconds", type=float, default=300, help="of each phase")
    add("--warm-up-seconds", type=float, default=60)
    add("--sample-seconds", type=float, default=60, help="between rows of memory and file sizes")
    add("--recompute-seconds", type=float, default=math.inf, help="by default, until all is done")
    add("--defect", choices=DEFECT_NAMES, help="plant a defect that the checker must find")
    add("--cores", type=int)
    add("--seed", type=int, default=0)
    add("--topology", help="the network.topology of all but the small jobs")
    add("--client-file", type=Path, help="of an empty cluster, instead of a new local one")
    options = parser.parse_args()
    if options.client_file and set(options.phases) != {"healthy"}:
        parser.error("--phases cannot kill the hosts of --client-file; kill them by other means")
    return options


def main() -> None:
    options = parse_options()
    with tempfile.TemporaryDirectory(prefix="qpunet-load-") as path:
        directory, size = Path(path), launcher.ClusterSize(cores=options.cores)
        if options.defect:
            os.environ.update(build_preload_environment(options.defect))
        try:
            settings = options.client_file or launcher.start_local_cluster(directory, size)
            with Client(settings) as client:
                calls, traffic = run_load(client, directory, options)
        finally:
            if not options.client_file:
                launcher.stop_local_cluster(directory)
    violations = check_calls(calls, traffic, options.recompute_seconds)
    for violation in violations[:_SHOWN_VIOLATION_COUNT]:
        print(f"{violation.rule}: {violation.message}")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
