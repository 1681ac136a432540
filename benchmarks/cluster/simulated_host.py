"""A host with the real ledger, scheduler and gateway, and a simulated executor.

One machine can run 128 of these, to measure the control plane of a cluster of that size.
"""

import asyncio
import contextlib
import gc
from types import NoneType

from benchmarks.cluster.simulated_executor import SimulatedExecutor, Simulation
from qpunet.control.replication.host import LedgerHost
from qpunet.control.scheduler.dispatcher import Dispatcher
from qpunet.control.scheduler.gateway import Gateway
from qpunet.support.errors import UnavailableError
from qpunet.support.network.methods import Method
from tests.support import ledger_host_main

START_SIMULATION = Method("benchmark.start_simulation", Simulation, NoneType)


async def serve_simulation(host: LedgerHost) -> None:
    """Wait for `START_SIMULATION`, and then take part in scheduling."""

    async def serve_sessions() -> None:
        executor, info = SimulatedExecutor(simulation), simulation.describe_executor(host.name)
        while True:
            with contextlib.suppress(UnavailableError):
                await executor.serve_session(gateway.open_session(info, is_worker=False))

    simulations: asyncio.Queue[Simulation] = asyncio.Queue()
    host.register(START_SIMULATION, simulations.put)
    dispatcher, gateway = Dispatcher(host), Gateway(host)
    simulation = await simulations.get()
    await asyncio.gather(dispatcher.serve(), gateway.serve(), serve_sessions())


if __name__ == "__main__":
    gc.freeze()  # As an agent does.
    ledger_host_main.main(serve_simulation)
