"""Extrapolates the time of sinter with PyMatching for a workload of `sweeps`.

    python -m benchmarks.throughput.sinter_sweeps fifth

sinter gets every core, and exports without the detectors that cannot change a prediction. Neither
the planning nor sinter's start-up counts.
"""

import argparse
import tempfile
from pathlib import Path

from benchmarks.support.sinter_runs import export_circuits, run_sinter
from benchmarks.throughput.sweeps import WORKLOADS, build_sweep


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=WORKLOADS)
    parser.add_argument("--qpu-count", type=int, default=52)
    parser.add_argument("--seconds", type=float, default=20, help="of steady state")
    options = parser.parse_args()
    shot_count = WORKLOADS[options.name][0]
    configurations = build_sweep(options.name, options.qpu_count, shot_count).configurations
    with tempfile.TemporaryDirectory() as directory:
        exports = export_circuits(configurations, Path(directory), is_pruned=True)
        run = run_sinter([export.pruned_path for export in exports], 0, options.seconds)
    print(
        f"{options.name}: {sum(run.shot_s) / len(run.shot_s) * 1e6:.0f} us a shot on a core, or",
        f"{shot_count * sum(run.shot_s) / run.worker_count:.0f} s on {run.worker_count} cores",
    )


if __name__ == "__main__":
    main()
