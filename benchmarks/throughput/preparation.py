"""Times what a machine computes for a surface-code memory before its first shot.

    python -m benchmarks.throughput.preparation --threads 8
    python -m benchmarks.throughput.preparation --distance 101 --rounds 50 --qpus 1000 --size 25

Each task runs in a fork of this process, as on a cluster. A rebuild has caches of its own, and gets
only the plan from the machine that planned.
"""

import argparse
import json
import multiprocessing
import os
import resource
import sys
import tempfile
import time
from pathlib import Path

from qpunet.compute.worker.subprocess_operations import load_kernels, run_task
from qpunet.compute.worker.subprocess_tasks import SEARCH_FILE_NAME, Compilation, CompileTask
from qpunet.support.processes.linux import COMPILER_ENVIRONMENT


def time_task(name: str, task: CompileTask) -> Compilation:
    start_s, search_path = time.time(), Path(task.output_directory, SEARCH_FILE_NAME)
    result = run_task(task)
    assert isinstance(result, Compilation)
    peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    print(
        f"{name}: {time.time() - start_s:.2f} s, {time.process_time():.2f} CPU s,",
        f"{peak_mib} MiB, programs {result.program_digest[:8]}",
        f"(search: {search_path.stat().st_mtime - start_s:.2f} s)" if search_path.exists() else "",
        flush=True,
    )
    return result


def run_forked_task(name: str, task: CompileTask) -> Compilation:
    with multiprocessing.get_context("fork").Pool(1) as pool:
        return pool.apply(time_task, (name, task))


def time_fidelity(options: argparse.Namespace, directory: Path, fidelity: float) -> None:
    circuit = {"distance": options.distance, "rounds": options.rounds, "noise": 0.001}
    settings = {
        "circuit": circuit | {"generator": "surface_code:rotated_memory_x"},
        "network": {"qpu_count": options.qpus, "data_qubits": options.size},
        "qpu": {"t2": "60 s"},
        "link": {"fidelity": fidelity},
        "plan": {"partition": options.partition, "remote_gate": options.remote_gate},
    }

    def create_task(machine: str, planned: Compilation | None) -> CompileTask:
        (output_directory := directory / machine / str(fidelity)).mkdir(parents=True)
        return CompileTask(
            json.dumps(settings),
            None,
            str(output_directory),
            str(directory / machine / "stages"),
            serialized_plan=planned.plan.serialized_plan if planned and planned.plan else None,
            thread_count=options.threads,
            is_committed=bool(planned),
            call_cache_directory=str(directory / machine / "calls"),
        )

    planned = run_forked_task(f"plan at {fidelity}", create_task("plan", None))
    run_forked_task(f"rebuild at {fidelity}", create_task("rebuild", planned))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--distance", type=int, default=31)
    parser.add_argument("--rounds", type=int, default=54)
    parser.add_argument("--qpus", type=int, default=52)
    parser.add_argument("--size", type=int, default=50, help="the data qubits of a QPU")
    parser.add_argument("--partition", default="auto")
    parser.add_argument("--remote-gate", default="auto")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--fidelities", nargs="+", type=float, default=[0.97, 0.99])
    options = parser.parse_args()
    if not COMPILER_ENVIRONMENT.items() <= os.environ.items():  # libc reads it only at the start.
        os.execve(sys.executable, sys.orig_argv, os.environ | COMPILER_ENVIRONMENT)
    with tempfile.TemporaryDirectory() as directory:
        load_kernels(Path(directory))
        print(f"imports and kernels: {time.process_time():.2f} CPU s", flush=True)
        for fidelity in options.fidelities:  # Later ones reuse the search and the cached stages.
            time_fidelity(options, Path(directory), fidelity)


if __name__ == "__main__":
    main()
