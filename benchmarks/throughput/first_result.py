"""Times `qpunet --help`, and the first committed batch of a new configuration on an idle cluster.

python -m benchmarks.throughput.first_result --distances 5 31
"""

import argparse
import statistics
import subprocess
import sys
import time
from pathlib import Path

from benchmarks.throughput.main_job import NETWORKS, PLANS, REFERENCE_DISTANCE, build_case
from qpunet import Client, LocalCluster, Sweep

_HELP_RUN_COUNT = 10
_IDLE_INTERVAL_S = 2.0


def time_help_command() -> float:
    start_s = time.monotonic()
    command = [Path(sys.executable).with_name("qpunet"), "--help"]
    subprocess.run(command, check=True, capture_output=True)
    return time.monotonic() - start_s


def time_first_commit(client: Client, sweep: Sweep) -> float:
    """Return the time from submission until the client sees a commit, and cancel the rest."""
    start_s = time.monotonic()
    sweep_id = client.submit(sweep)
    if not any(progress["committed_shots"] for progress in client.watch_progress(sweep_id)):
        raise SystemExit(f"sweep {sweep_id} ended without a committed batch")
    elapsed_s = time.monotonic() - start_s
    client.cancel(sweep_id)
    return elapsed_s


def build_new_sweep(distance: int, plan: str, trial_index: int) -> Sweep:
    """Return a configuration whose circuit differs by trial, so that no cached stage applies."""
    case = build_case("x", NETWORKS[-1], plan, distance)
    case["circuit"]["noise"] += 1e-6 * trial_index
    return Sweep(case, shots=1_000_000)


def print_times(label: str, times_s: list[float]) -> None:
    trials = " ".join(f"{time_s:.2f}" for time_s in times_s)
    print(f"{label}: median {statistics.median(times_s):.2f} s; trials in order: {trials}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--distances", nargs="+", type=int, default=[5, REFERENCE_DISTANCE])
    parser.add_argument("--plan", choices=PLANS, default="auto")
    parser.add_argument("--trials", type=int, default=5, help="per distance")
    options = parser.parse_args()

    print_times("qpunet --help", [time_help_command() for _ in range(_HELP_RUN_COUNT)])
    with LocalCluster() as cluster:
        for distance in options.distances:
            times_s = []
            for trial_index in range(options.trials):
                time.sleep(_IDLE_INTERVAL_S)
                sweep = build_new_sweep(distance, options.plan, trial_index)
                times_s.append(time_first_commit(cluster.client, sweep))
            print_times(f"first commit, distance {distance}", times_s)


if __name__ == "__main__":
    main()
