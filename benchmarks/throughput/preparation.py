"""Times what a machine computes for a reference configuration before its first shot.

    python -m benchmarks.throughput.preparation --thread-count 8

Each task runs in a fork of this process, as on a cluster. A cluster also sets the variables of
`qpunet.processes.linux.COMPILER_ENVIRONMENT`.
"""

import argparse
import json
import multiprocessing
import resource
import tempfile
import time
from pathlib import Path

from qpunet.worker.subprocess_operations import load_kernels, run_task
from qpunet.worker.subprocess_tasks import MODEL_FILE_NAME, Compilation, CompileTask

_SETTINGS = {
    "circuit": {
        "generator": "surface_code:rotated_memory_x",
        "distance": 31,
        "rounds": 54,
        "noise": 0.001,
    },
    "network": {"qpu_count": 52},
    "qpu": {"t2": "60 s"},
}


def time_task(name: str, task: CompileTask) -> Compilation:
    start_s = time.monotonic()
    result = run_task(task)
    usage = resource.getrusage(resource.RUSAGE_SELF)
    print(
        f"{name}: {time.monotonic() - start_s:.2f} s, {time.process_time():.2f} CPU s,",
        f"{usage.ru_maxrss >> 10} MiB",
        flush=True,
    )
    assert isinstance(result, Compilation)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--thread-count", type=int, default=1)
    thread_count = parser.parse_args().thread_count

    def compile_programs(machine: str, fidelity: float, plan: bytes | None) -> Compilation:
        output_directory = Path(directory, machine, str(fidelity))
        output_directory.mkdir(parents=True)
        if plan:
            model_path = Path(directory, "plan", str(fidelity), MODEL_FILE_NAME)
            (output_directory / MODEL_FILE_NAME).hardlink_to(model_path)
        task = CompileTask(
            json.dumps(_SETTINGS | {"link": {"fidelity": fidelity}}),
            None,
            str(output_directory),
            f"{directory}/{machine}/stages",
            serialized_plan=plan,
            extra_files=() if plan else ("decoder_model",),
            thread_count=thread_count,
            is_committed=bool(plan),
            call_cache_directory=f"{directory}/{machine}/calls",
        )
        with multiprocessing.get_context("fork").Pool(1) as pool:
            return pool.apply(time_task, (f"{machine} at fidelity {fidelity}", task))

    with tempfile.TemporaryDirectory() as directory:
        load_kernels(Path(directory))
        print(f"imports and kernels: {time.process_time():.2f} CPU s", flush=True)
        for fidelity in (0.97, 0.98):  # The second reuses the search and the cached stages.
            plan = compile_programs("plan", fidelity, None).plan
            assert plan is not None
            compile_programs("rebuild", fidelity, plan.serialized_plan)


if __name__ == "__main__":
    main()
