"""Runs ten times the reference circuit on 1,000 QPUs, with one QPU per node and on 16 nodes.

Targets: equal digests, and at most 15 times the reference circuit's time per shot and memory.
"""

import argparse
import sys
from typing import Any, NamedTuple

from benchmarks.support.cluster_runs import ROLES, ClusterRun, get_shot_cpu_s, run_on_cluster
from benchmarks.support.comparison import print_table
from benchmarks.throughput.main_job import PLANS
from qpunet import LocalCluster, Sweep

_MAX_RATIO = 15


class Case(NamedTuple):
    """A surface-code memory, and the cluster that runs it."""

    distance: int
    rounds: int
    network: dict[str, int]
    cluster_options: dict[str, Any]


_LARGE_NETWORK = {"qpu_count": 1000, "data_qubits": 25}
CASES = {
    "reference": Case(31, 54, {"qpu_count": 64}, {}),
    "1000-nodes": Case(101, 50, _LARGE_NETWORK, {"hosts": 16, "qpu_nodes": 1000}),
    "16-nodes": Case(101, 50, _LARGE_NETWORK, {"qpu_nodes": 16}),
}


def run_case(case: Case, options: argparse.Namespace) -> ClusterRun:
    """Run `case` on a new cluster, so that the peak memory is its own."""
    sweep = Sweep(
        circuit={
            "generator": "surface_code:rotated_memory_x",
            "distance": case.distance,
            "rounds": case.rounds,
            "noise": 0.001,
        },
        shots=options.shots,
        network=case.network,
        link={"fidelity": options.fidelity},
        qpu={"t2": "60 s"},
        plan=PLANS[options.plan],
    )
    with LocalCluster(**case.cluster_options) as cluster:
        return run_on_cluster(cluster.client, sweep)


def compute_figures(run: ClusterRun) -> dict[str, float]:
    result = run.results[0]
    return {
        "pairs a shot": result["ebits_per_shot"],
        **{f"{role} CPU, us a shot": 1e6 * get_shot_cpu_s(result, (role,)) for role in ROLES},
        "node CPU, us a shot": 1e6 * get_shot_cpu_s(result),
        "wall time, us a shot": 1e6 * run.total_s / result["committed_shots"],
        "first commit, s": run.first_commit_s,
        "peak memory, GiB": run.peak_memory_bytes / 2**30,
    }


def check_targets(runs: dict[str, ClusterRun]) -> bool:
    reference, large = (compute_figures(runs[name]) for name in ("reference", "1000-nodes"))
    ratios = {name: large[name] / reference[name] for name in reference}
    print(", ".join(f"{name}: {ratio:.1f}x" for name, ratio in ratios.items()))
    digests = {runs[name].results[0]["outcome_digest"] for name in ("1000-nodes", "16-nodes")}
    print("digests are", "equal" if len(digests) == 1 else "DIFFERENT")
    limited = ("node CPU, us a shot", "wall time, us a shot", "peak memory, GiB")
    return len(digests) == 1 and all(ratios[name] <= _MAX_RATIO for name in limited)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--shots", type=int, default=1_000_000)
    add("--fidelity", type=float, default=0.97)
    add("--plan", choices=PLANS, default="auto")
    add("--cases", nargs="+", choices=CASES, default=list(CASES), help="targets need all three")
    options = parser.parse_args()
    runs = {name: run_case(CASES[name], options) for name in options.cases}
    figures = [compute_figures(run) for run in runs.values()]
    rows = [[name, *(f"{column[name]:,.1f}" for column in figures)] for name in figures[0]]
    for key in ("errors", "outcome_digest"):
        rows.append([key, *(str(run.results[0][key]) for run in runs.values())])
    print_table(f"{options.shots:,} shots, plan {options.plan}", ["", *runs], rows)
    if runs.keys() == CASES.keys() and not check_targets(runs):
        sys.exit(1)


if __name__ == "__main__":
    main()
