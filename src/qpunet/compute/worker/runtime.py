"""Assembles what computes on a host or a worker: nodes, subprocesses, cache and executor."""

import asyncio
import math
from pathlib import Path

from qpunet.compute.gangs.node_options import NodeOptions
from qpunet.compute.gangs.node_pool import NodePool
from qpunet.compute.worker.executor import Executor
from qpunet.compute.worker.memory_admission import MemoryAdmission
from qpunet.compute.worker.program_cache import ProgramCache
from qpunet.compute.worker.programs import ProgramBuilder
from qpunet.compute.worker.subprocesses import SubprocessPool
from qpunet.spec.optional_decoders import (
    get_decoder_versions,
    list_nondeterministic_decoders,
    list_optional_decoders,
)
from qpunet.support.leases.reports import ExecutorInfo
from qpunet.support.processes.resources import count_cores, get_memory_bytes

_BYTES_PER_COMPILE_SLOT = 1536 << 20
_BASE_MEMORY_BYTES = 1 << 30
"""For agents and fork servers. Subprocesses may use half of the rest, and nodes the other half."""

_SLOTS_PER_URGENT_TASK = 3
_POLL_INTERVAL_S = 0.05
_EVICTION_INTERVAL_S = 5.0


class ComputeRuntime:
    """One of the `executor_count` executors that share the `core_count` cores of `machine`.

    Args:
        subprocess_module: the entry point of the subprocesses' fork server.
        start_directory: for the files of the warm-up and of the known batch, if not the cache.
        is_host: whether the ledger shares the disk of `cache_directory`.
    """

    def __init__(
        self,
        options: NodeOptions,
        nodes: NodePool,
        cache_directory: Path,
        *,
        machine: str,
        core_count: int | None,
        executor_count: int = 1,
        subprocess_module: str = "qpunet.compute.worker.subprocess_main",
        start_directory: Path | None = None,
        is_host: bool = True,
    ) -> None:
        core_count = core_count or count_cores()
        machine_slot_count = min(core_count, get_memory_bytes() // _BYTES_PER_COMPILE_SLOT)
        info = ExecutorInfo(
            options.host,
            machine,
            min(core_count, count_cores()),
            math.ceil(max(machine_slot_count, 1) / executor_count),
            options.get_memory_limit(),
            list_optional_decoders(),
            is_computing=any(options.counts.to_dict().values()),
            decoder_versions=get_decoder_versions(),
            nondeterministic_decoders=list_nondeterministic_decoders(),
        )
        self.nodes = nodes
        self.cache = ProgramCache(cache_directory, executor_count if is_host else 0)
        self.start_directory = start_directory or cache_directory
        budget_bytes = max(get_memory_bytes() - _BASE_MEMORY_BYTES, 0) // 2 // executor_count
        self.subprocesses = SubprocessPool(
            subprocess_module,
            self.start_directory,
            info.memory_bytes,
            math.ceil(info.compile_slot_count / _SLOTS_PER_URGENT_TASK),
            MemoryAdmission(budget_bytes, info.compile_slot_count),
        )
        self.programs = ProgramBuilder(self.subprocesses, self.cache)
        self.executor = Executor(info, nodes, self.subprocesses, self.programs, self.cache)
        self._are_nodes_ready = False

    @property
    def is_ready(self) -> bool:
        """Whether the kernels are loaded."""
        return self._are_nodes_ready and self.subprocesses.is_ready

    async def wait_until_ready(self) -> None:
        """Return once `is_ready`."""
        while not self.is_ready:
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def serve(self) -> None:
        """Keep the child processes running until cancelled. All have ended by then."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.subprocesses.serve())
                if self.executor.info.is_computing:
                    await self.nodes.start()
                    await self.nodes.wait_until_ready()
                self._are_nodes_ready = True
                while True:
                    await asyncio.sleep(_EVICTION_INTERVAL_S)
                    if self.executor.info.is_computing:
                        self.nodes.require_socket_directory()
                    await asyncio.to_thread(self.cache.evict)
        finally:
            await self.nodes.stop()
