"""Runs simulated executors as workers, or in a real agent. They share files in one directory.

`simulation` has the encoded `Simulation`. Each process keeps its CPU time by kind in a file
`*.cpu`. While `trace` exists, workers append the batches that they start to `*.started`.
"""

import asyncio
import contextlib
import logging
import mmap
import os
import signal
import sys
import time
from collections.abc import MutableSequence
from pathlib import Path

import msgspec
import uvloop

from benchmarks.cluster.simulated_cores import KINDS
from benchmarks.cluster.simulated_executor import SimulatedExecutor, Simulation
from qpunet.compute.worker.connection import HostConnector
from qpunet.compute.worker.protocol import OpenSession
from qpunet.compute.worker.worker_file import read_worker_file
from qpunet.spec.plans import ConfigurationKey
from qpunet.support.errors import UnavailableError

_KNOWN_BATCH_DIGEST = "simulated"


def _read_simulation(directory: Path) -> Simulation:
    return msgspec.msgpack.decode((directory / "simulation").read_bytes(), type=Simulation)


def _map_totals(directory: Path, role: str) -> MutableSequence[float]:
    (path := directory / f"{role}-{os.getpid()}.cpu").write_bytes(bytes(8 * len(KINDS)))
    with path.open("r+b") as file:
        return memoryview(mmap.mmap(file.fileno(), 0)).cast("d")


def simulate_host_executor(directory_name: str) -> None:
    """Replace the executor of every `Agent` of this process. It only audits."""
    from qpunet.host import agent, worker_endpoint

    async def run_executor(self: agent.Agent) -> None:
        simulation = _read_simulation(directory := Path(directory_name))
        count, info = simulation.core_count, self.runtime.executor.info
        info = msgspec.structs.replace(info, core_count=count, compile_slot_count=count)
        executor = SimulatedExecutor(simulation, _map_totals(directory, "host"))
        while True:
            with contextlib.suppress(UnavailableError):
                await executor.serve_session(self._gateway.open_session(info, is_worker=False))
            await asyncio.sleep(0.1)

    agent.Agent._run_executor = run_executor
    worker_endpoint.compute_expected_digest = lambda _: asyncio.sleep(0, _KNOWN_BATCH_DIGEST)


async def run_workers(directory: Path, count: int) -> None:
    """Run `count` workers with a hostname each. SIGUSR1 lists their batches and stops them all."""

    def write_batches(suffix: str, batches: list[tuple[ConfigurationKey, int]]) -> None:
        with (directory / f"{os.getpid()}.{suffix}").open("a") as file:
            file.writelines(f"{key[0]}/{key[1]}/{i} {time.monotonic()}\n" for key, i in batches)

    def record_start(key: ConfigurationKey, index: int) -> None:
        if (directory / "trace").exists():
            write_batches("started", [(key, index)])

    def stop_process() -> None:
        write_batches(
            "lost", [x for executor in executors for x in executor.list_running_batches()]
        )
        os.kill(os.getpid(), signal.SIGSTOP)  # As in a power loss, no connection closes.

    async def run_worker(index: int) -> None:
        info = simulation.describe_executor(f"node{os.getpid()}-{index}:1")
        connector, request = HostConnector(worker_file), OpenSession(info, _KNOWN_BATCH_DIGEST)
        while True:
            with contextlib.suppress(UnavailableError):
                await executors[index].serve_session(await connector.open_session(request))

    simulation, totals = _read_simulation(directory), _map_totals(directory, "worker")
    worker_file = read_worker_file(directory / "worker.toml")
    executors = [SimulatedExecutor(simulation, totals, record_start) for _ in range(count)]
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, stop_process)
    await asyncio.gather(*map(run_worker, range(count)))


if __name__ == "__main__":
    logging.getLogger("qpunet").setLevel(logging.ERROR)
    logging.getLogger("asyncio").addFilter(lambda record: "SSL protocol" not in record.getMessage())
    uvloop.run(run_workers(Path(sys.argv[1]), int(sys.argv[2])))
