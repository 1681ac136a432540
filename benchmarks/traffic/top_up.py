"""Compares the CPU time of a configuration's first run with that of 10% more shots.

The cluster restarts between the runs, as with `qpunet run`, so no compiled program is cached.

    python -m benchmarks.traffic.top_up --distances 5 11 31
"""

import argparse
import tempfile
from pathlib import Path

from benchmarks.support.cluster_runs import run_on_cluster
from benchmarks.traffic.load_sweeps import create_sweep
from qpunet import Client
from qpunet.operations import launcher


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--distances", type=int, nargs="+", default=[31])
    parser.add_argument("--shots", type=int, default=1_000_000)
    parser.add_argument("--cores", type=int)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    steps = {"first": options.shots, "top-up": options.shots * 11 // 10, "repeat": options.shots}
    size, first_seconds = launcher.ClusterSize(cores=options.cores), {}
    with tempfile.TemporaryDirectory(prefix="qpunet-top-up-") as path:
        for name, shots in steps.items():
            try:
                with Client(launcher.start_local_cluster(Path(path), size)) as client:
                    for distance in options.distances:
                        run = run_on_cluster(
                            client, create_sweep(distance, shots, seed=options.seed)
                        )
                        fraction = run.cpu_s / first_seconds.setdefault(distance, run.cpu_s)
                        print(
                            f"distance {distance}, {name}: {run.cpu_s:.1f} CPU s ({fraction:.1%}), "
                            f"{run.total_s:.2f} s, {run.results[0]['reused_shots']:,} shots reused",
                            flush=True,
                        )
            finally:
                launcher.stop_local_cluster(Path(path))


if __name__ == "__main__":
    main()
