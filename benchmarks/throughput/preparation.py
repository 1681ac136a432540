"""Times what a machine computes for a surface-code memory before its first shot.

    python -m benchmarks.throughput.preparation --threads 8
    python -m benchmarks.throughput.preparation --distance 101 --rounds 50 --qpus 1000 --size 25

Each task runs in a fork of this process, as on a cluster. A rebuild has caches of its own, and gets
the plan and the decoder model from the machine that planned.
"""

import argparse
import json
import multiprocessing
import resource
import tempfile
import time
from pathlib import Path

from qpunet.compute.worker.subprocess_operations import load_kernels, run_task
from qpunet.compute.worker.subprocess_tasks import MODEL_FILE_NAME, Compilation, CompileTask


def time_task(name: str, task: CompileTask) -> Compilation:
    start_s = time.monotonic()
    result = run_task(task)
    assert isinstance(result, Compilation)
    peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    print(
        f"{name}: {time.monotonic() - start_s:.2f} s, {time.process_time():.2f} CPU s,",
        f"{peak_mib} MiB, programs {result.program_digest[:8]}",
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
    }

    def create_task(machine: str, planned: Compilation | None) -> CompileTask:
        (output_directory := directory / machine / str(fidelity)).mkdir(parents=True)
        if planned:
            model_path = directory / "plan" / str(fidelity) / MODEL_FILE_NAME
            (output_directory / MODEL_FILE_NAME).hardlink_to(model_path)
        return CompileTask(
            json.dumps(settings),
            None,
            str(output_directory),
            str(directory / machine / "stages"),
            serialized_plan=planned.plan.serialized_plan if planned and planned.plan else None,
            extra_files=() if planned else ("decoder_model",),
            thread_count=options.threads,
            is_committed=bool(planned),
            call_cache_directory=str(directory / machine / "calls"),
            model_digest=planned.decoder_digest if planned else None,
        )

    planned = run_forked_task(f"plan at {fidelity}", create_task("plan", None))
    run_forked_task(f"rebuild at {fidelity}", create_task("rebuild", planned))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--distance", type=int, default=31)
    parser.add_argument("--rounds", type=int, default=54)
    parser.add_argument("--qpus", type=int, default=52)
    parser.add_argument("--size", type=int, default=50, help="the data qubits of a QPU")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--fidelities", nargs="+", type=float, default=[0.97, 0.99])
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        load_kernels(Path(directory))
        print(f"imports and kernels: {time.process_time():.2f} CPU s", flush=True)
        for fidelity in options.fidelities:  # Later ones reuse the search and the cached stages.
            time_fidelity(options, Path(directory), fidelity)


if __name__ == "__main__":
    main()
