"""Batch latency and throughput of a saturated machine while one node is paused or 10x slower.

It drives the nodes directly, because clients do not see when a batch starts.

    python -m benchmarks.throughput.stragglers --role qpu --seconds 60
"""

import argparse
import asyncio
import itertools
import os
import signal
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.support.comparison import print_table
from benchmarks.throughput.main_job import NETWORKS, REFERENCE_DISTANCE, build_case
from qpunet import Sweep
from qpunet.compute.gangs.batch_program import BatchProgram
from qpunet.compute.gangs.node_options import NodeCounts, NodeOptions
from qpunet.compute.gangs.node_pool import NodePool
from qpunet.compute.nodes.messages import ROLES
from qpunet.compute.worker.subprocess_operations import build_manifest
from qpunet.simulation.pipeline.compilation import compile_configuration, write_decoder_file

_PERIOD_S = 0.1
_RUNNING_FRACTIONS = {"healthy": 1.0, "paused": 0.0, "10x slower": 0.1}
_DISTINCT_BATCH_COUNT = 8


def compile_program(distance: int, directory: Path) -> BatchProgram:
    (configuration,) = Sweep(build_case("x", NETWORKS[-1], "baseline", distance)).configurations
    compiled = compile_configuration(configuration, None)
    compiled.write_programs(directory)
    write_decoder_file(compiled.build_decoder_model(), directory)
    return BatchProgram(
        compiled.program_digest,
        directory,
        compiled.stream_key,
        compiled.batch_size,
        **msgspec.structs.asdict(build_manifest(directory, compiled.qpu_count)),
    )


class Load:
    """Keeps the pool's target number of batches in flight, and checks that repeats agree."""

    def __init__(self, pool: NodePool, program: BatchProgram) -> None:
        self.batches: list[tuple[float, float, int]] = []  # Start, end and attempt count.
        self._pool, self._program = pool, program
        self._outcomes: dict[int, object] = {}

    async def run(self) -> None:
        indices = itertools.cycle(range(_DISTINCT_BATCH_COUNT))
        async with asyncio.TaskGroup() as group:
            tasks: set[asyncio.Task[None]] = set()
            while True:
                while len(tasks) < self._pool.get_target_batch_count(self._program):
                    tasks.add(group.create_task(self._run_batch(next(indices))))
                _, tasks = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)

    async def _run_batch(self, index: int) -> None:
        start_s = time.monotonic()
        result = await self._pool.run_batch(self._program, index, self._program.batch_size)
        self.batches.append((start_s, time.monotonic(), result.costs["attempt_count"]))
        outcome = (result.shot_digest, result.tally)
        if self._outcomes.setdefault(index, outcome) != outcome:
            raise ValueError(f"batch {index} gave another outcome than before")


async def throttle_process(pid: int, running_fraction: float, duration_s: float) -> None:
    end_s = time.monotonic() + duration_s
    try:
        while time.monotonic() < end_s:
            for signal_number, fraction in (
                (signal.SIGSTOP, 1 - running_fraction),
                (signal.SIGCONT, running_fraction),
            ):
                if fraction:
                    os.kill(pid, signal_number)
                    await asyncio.sleep(fraction * _PERIOD_S)
    finally:
        os.kill(pid, signal.SIGCONT)


async def measure_phase(
    pool: NodePool, load: Load, name: str, role: str, seconds: float
) -> list[str]:
    pid = next(p.pid for p in pool.list_processes() if p.role == role and p.state == "running")
    start_s = time.monotonic()
    fault = asyncio.create_task(throttle_process(pid, _RUNNING_FRACTIONS[name], seconds))
    blame_times_s: dict[int, float] = {}
    while not fault.done():
        for process in pool.list_processes():
            if process.state != "running":
                blame_times_s.setdefault(process.pid, time.monotonic() - start_s)
        await asyncio.sleep(_PERIOD_S)
    batches = np.array([batch for batch in load.batches if batch[1] > start_s])
    blame_time_s = blame_times_s.pop(pid, None)
    return [
        name,
        f"{len(batches) / seconds:.2f}",
        *(f"{value:.2f}" for value in np.percentile(batches[:, 1] - batches[:, 0], [50, 99, 100])),
        f"{np.count_nonzero(batches[:, 2] > 1)}",
        "never" if blame_time_s is None else f"{blame_time_s:.1f}",
        str(len(blame_times_s)),
    ]


async def measure_phases(program: BatchProgram, role: str, seconds: float) -> list[list[str]]:
    counts = NodeCounts.from_core_count()
    pool = NodePool(NodeOptions("host", str(program.directory / "sockets"), counts))
    await pool.start()
    try:
        await pool.wait_until_ready()
        load, rows = Load(pool, program), []
        async with asyncio.TaskGroup() as group:
            load_task = group.create_task(load.run())
            for name in (*_RUNNING_FRACTIONS, "healthy"):
                await asyncio.sleep(seconds / 6)
                rows.append(await measure_phase(pool, load, name, role, seconds))
            load_task.cancel()
        return rows
    finally:
        await pool.stop()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--role", choices=ROLES, default="qpu")
    parser.add_argument("--seconds", type=float, default=60, help="the length of each phase")
    parser.add_argument("--distance", type=int, default=REFERENCE_DISTANCE)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        program = compile_program(options.distance, Path(directory))
        rows = asyncio.run(measure_phases(program, options.role, options.seconds))
    columns = [f"one {options.role} node", "batches/s", "p50 s", "p99 s", "worst s", "retried"]
    print_table("Batch latency", [*columns, "blamed after s", "others blamed"], rows)


if __name__ == "__main__":
    main()
