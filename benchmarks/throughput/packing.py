"""The cost of one reference configuration against --qpus-per-node.

With `--decoder none` it also times Stim's fastest path (ptb64) on the export, on every core.

    python -m benchmarks.throughput.packing --decoder none
"""

import argparse
import multiprocessing
import os
import statistics
import time
from concurrent.futures import ProcessPoolExecutor

import stim

from benchmarks.support.cluster_runs import ROLES, get_shot_cpu_s, run_on_cluster
from benchmarks.support.comparison import print_table
from benchmarks.throughput.main_job import NETWORKS, PLANS, REFERENCE_DISTANCE, build_case
from qpunet import LocalCluster, Sweep

_STIM_SHOTS = 16384


def time_stim_shot(text: str) -> float:
    """Return Stim's CPU time per shot, without its start-up."""
    sampler = stim.Circuit(text).compile_detector_sampler()
    start_s = time.process_time()
    sampler.sample_write(_STIM_SHOTS, filepath=os.devnull, format="ptb64", append_observables=True)
    return (time.process_time() - start_s) / _STIM_SHOTS


def measure_stim(text: str) -> float:
    core_count = len(os.sched_getaffinity(0))
    with ProcessPoolExecutor(core_count, multiprocessing.get_context("spawn")) as executor:
        return statistics.median(executor.map(time_stim_shot, [text] * core_count))


def measure_packing(sweep: Sweep, qpus_per_node: int) -> tuple[list[str], str]:
    """Return a row of the table, and the outcome digest."""
    with LocalCluster(qpu_nodes=64, qpus_per_node=qpus_per_node) as cluster:
        run = run_on_cluster(cluster.client, sweep)
    (result,) = run.results
    row = [
        str(qpus_per_node),
        f"{run.first_commit_s:.1f}",
        f"{run.total_s:.1f}",
        *(f"{1e6 * get_shot_cpu_s(result, (role,)):.1f}" for role in ROLES),
        f"{1e6 * get_shot_cpu_s(result):.1f}",
        f"{result['costs']['correction_bytes'] / result['committed_shots']:,.0f}",
        f"{run.peak_memory_bytes / 2**30:.2f}",
    ]
    return row, result["outcome_digest"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shots", type=int, default=1_000_000)
    parser.add_argument("--distance", type=int, default=REFERENCE_DISTANCE)
    parser.add_argument("--plan", choices=PLANS, default="baseline")
    parser.add_argument("--decoder", default="auto")
    parser.add_argument("--qpus-per-node", nargs="+", type=int, default=[1, 2, 4, 16, 64])
    options = parser.parse_args()

    case = build_case("x", NETWORKS[-1], options.plan, options.distance)
    sweep = Sweep(case, shots=options.shots, decoder=options.decoder)
    rows, digests = zip(
        *(measure_packing(sweep, count) for count in options.qpus_per_node), strict=True
    )
    columns = ["QPUs per node", "first commit s", "total s", *(f"{role} us" for role in ROLES)]
    columns += ["all nodes us", "correction B", "peak GiB"]
    print_table("Wall time, and CPU time and traffic per shot", columns, rows)
    if len(set(digests)) != 1:
        raise SystemExit(f"the outcome digests differ: {digests}")
    if options.decoder == "none":
        print(f"Stim, ptb64: {1e6 * measure_stim(sweep.export()):.1f} us of CPU time per shot")


if __name__ == "__main__":
    main()
