"""A host with the real ledger, scheduler and executor, whose compilations and batches only sleep.

One machine can run 128 of these, to measure the control plane of a cluster of that size.
"""

import asyncio
import contextlib
import gc
import random
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path
from types import NoneType, SimpleNamespace

import msgspec
from msgspec.structs import replace

from qpunet.ledger.model import ConfigurationKey, Plan
from qpunet.network.methods import Method
from qpunet.replication.host import LedgerHost
from qpunet.scheduler.dispatcher import Dispatcher
from qpunet.spec.batches import BatchResult
from qpunet.worker.executor import Executor
from qpunet.worker.subprocess_tasks import MANIFEST_FILE_NAME, Manifest
from qpunet.worker.subprocesses import CpuAccount
from tests.support import ledger_host_main

CORE_COUNT = 8
COMPILE_SECONDS = 8.0


class Simulation(msgspec.Struct):
    """Every configuration gets `plan`, and a host finishes `batch_rate` batches a second."""

    plan: Plan
    result: BatchResult
    batch_rate: float


START_SIMULATION = Method("benchmark.start_simulation", Simulation, NoneType)


def perturb_result(result: BatchResult) -> BatchResult:
    """Return `result` with new digests and counts, so that it compresses like a new batch."""
    records = [replace(r, digest=random.randbytes(16).hex()) for r in result.qpu_records]
    counts = {
        name: [count + random.getrandbits(count.bit_length() // 2) for count in values]
        for name, values in msgspec.structs.asdict(result.link_statistics).items()
        if isinstance(values, list)
    }
    statistics = replace(result.link_statistics, **counts)
    return replace(result, qpu_records=records, link_statistics=statistics)


class SimulatedMachine:
    """Stands in for an executor's node pool, subprocesses and program builder."""

    core_count = CORE_COUNT
    can_run_batches = is_ready = True

    def __init__(self, simulation: Simulation, directory: Path) -> None:
        self._simulation = simulation
        self._directory = SimpleNamespace(path=directory, close=lambda: None)
        (directory / MANIFEST_FILE_NAME).write_bytes(msgspec.json.encode(Manifest((), (), 0.0)))

    def get_target_batch_count(self, _: object) -> int:
        return CORE_COUNT

    def count_decoded_shots(self, _: object) -> int:
        return 0

    async def run_batch(self, *_: object, **__: object) -> BatchResult:
        seconds = random.uniform(0.8, 1.2) * CORE_COUNT / self._simulation.batch_rate
        await asyncio.sleep(seconds)
        costs = {"qpu_cpu_ns": int(1e9 * seconds)}
        return replace(perturb_result(self._simulation.result), costs=costs)

    def find_plan_source(self, _: ConfigurationKey) -> None:
        return None

    @contextlib.asynccontextmanager
    async def search_plan(
        self, _: ConfigurationKey, account: CpuAccount
    ) -> AsyncIterator[tuple[Plan, bytes]]:
        await asyncio.sleep(random.uniform(0.5, 1.5) * COMPILE_SECONDS)
        account.seconds += COMPILE_SECONDS
        yield replace(self._simulation.plan, decoder_digest=None), b""

    async def open_programs(self, *_: object) -> SimpleNamespace:
        return self._directory


async def serve_simulation(host: LedgerHost) -> None:
    """Wait for `START_SIMULATION`, and then take part in scheduling."""
    simulations: asyncio.Queue[Simulation] = asyncio.Queue()
    host.register(START_SIMULATION, simulations.put)
    dispatcher = Dispatcher(host)
    with tempfile.TemporaryDirectory() as directory:
        machine = SimulatedMachine(await simulations.get(), Path(directory))
        executor = Executor(host, machine, machine, machine, host.name, CORE_COUNT)
        await asyncio.gather(dispatcher.serve(), executor.serve())


if __name__ == "__main__":
    gc.freeze()  # As an agent does.
    ledger_host_main.main(serve_simulation)
