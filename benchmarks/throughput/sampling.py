"""Times the sampling stages of one reference configuration in one process and on all cores.

No socket, decoder or control plane takes part. Stim's fastest path (`ptb64`) samples the exported
circuit under the same load, for comparison.
"""

import argparse
import multiprocessing
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import stim

from benchmarks.throughput.main_job import NETWORKS, PLANS, REFERENCE_DISTANCE, build_case
from qpunet import Sweep
from qpunet.simulation.engine.frames import FrameProgram, FrameRun
from qpunet.simulation.engine.links import LinkProgram
from qpunet.simulation.engine.local import exchange_corrections
from qpunet.simulation.engine.streams import TILE_SHOTS
from qpunet.simulation.pipeline.compilation import compile_configuration
from qpunet.support.arrays import map_arrays

_KEEP_FREED_MEMORY = {
    "MALLOC_MMAP_THRESHOLD_": str(1 << 32),
    "MALLOC_TRIM_THRESHOLD_": str(1 << 33),
}


def prepare_stages(directory: Path, with_stim: bool) -> dict[str, Callable[[], object]]:
    """Return a function for each stage that processes one tile."""
    links = LinkProgram(map_arrays(directory / "link.bin"))
    buffers = links.simulate(0, 0, TILE_SHOTS).events
    programs = [FrameProgram(map_arrays(directory / f"qpu-{i}.bin")) for i in range(len(buffers))]

    def run_frames() -> None:
        pairs = zip(programs, buffers, strict=True)
        exchange_corrections([FrameRun(program, 0, TILE_SHOTS, [data]) for program, data in pairs])

    stages = {"links": lambda: links.simulate(0, 0, TILE_SHOTS), "frames": run_frames}
    if with_stim:
        sampler = stim.Circuit.from_file(directory / "export.stim").compile_detector_sampler()
        stages["stim"] = lambda: sampler.sample_write(
            TILE_SHOTS, filepath=os.devnull, format="ptb64"
        )
    return stages


def time_stages(
    directory: Path, with_stim: bool, duration_s: float, barrier: Any
) -> dict[str, float]:
    """Return the CPU microseconds per shot of each stage. All processes run one stage at a time."""
    times = {}
    for name, run_stage in prepare_stages(directory, with_stim).items():
        run_stage()
        barrier.wait()
        start_s, stop_s, tile_count = time.process_time(), time.monotonic() + duration_s, 0
        while time.monotonic() < stop_s:
            run_stage()
            tile_count += 1
        times[name] = 1e6 * (time.process_time() - start_s) / (tile_count * TILE_SHOTS)
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", default=["64:baseline"], help="QPU_COUNT:PLAN")
    parser.add_argument(
        "--processes", nargs="+", type=int, default=[1, len(os.sched_getaffinity(0))]
    )
    parser.add_argument("--seconds", type=float, default=3.0, help="per stage")
    parser.add_argument("--attempt-dephasing", type=float, default=0.0)
    parser.add_argument("--no-stim", action="store_true")
    options = parser.parse_args()
    os.environ.update(_KEEP_FREED_MEMORY)
    context = multiprocessing.get_context("spawn")
    for case in options.cases:
        qpu_count, plan = case.split(":")
        if plan not in PLANS:
            parser.error(f"plan is {plan!r}, expected one of {list(PLANS)}")
        network = (int(qpu_count), dict(NETWORKS)[int(qpu_count)])
        keys = build_case("x", network, plan, REFERENCE_DISTANCE)
        sweep = Sweep(sweep={"case": [keys | {"qpu.attempt_dephasing": options.attempt_dephasing}]})
        compiled = compile_configuration(sweep.configurations[0], None)
        with tempfile.TemporaryDirectory() as name, context.Manager() as manager:
            directory = Path(name)
            compiled.write_programs(directory)
            if not options.no_stim:
                (directory / "export.stim").write_text(compiled.export())
            for count in options.processes:
                arguments = (
                    directory,
                    not options.no_stim,
                    options.seconds,
                    manager.Barrier(count),
                )
                with context.Pool(count) as pool:
                    results = pool.starmap(time_stages, [arguments] * count, chunksize=1)
                means = {stage: np.mean([row[stage] for row in results]) for stage in results[0]}
                figures = ", ".join(f"{stage} {mean:.0f} us" for stage, mean in means.items())
                print(f"{case}, {count} processes: {figures}", flush=True)


if __name__ == "__main__":
    main()
