"""The agent: one host's ledger replica, nodes, subprocesses and part in scheduling."""

import asyncio
import math
import os
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from qpunet.deployment.machine import LOADING_KERNELS, DataDirectory
from qpunet.deployment.process_history import ProcessEvent, ProcessHistory
from qpunet.errors import QpunetError, UnavailableError
from qpunet.gangs.node_options import NodeCounts, NodeOptions
from qpunet.gangs.node_pool import NodePool, NodeProcess
from qpunet.network.identity import load_identity
from qpunet.network.methods import Method
from qpunet.nodes.messages import NodeAddress, TlsFiles
from qpunet.processes.resources import get_memory_bytes
from qpunet.replication.etcd.binary import DEGRADED
from qpunet.replication.host import LedgerHost
from qpunet.scheduler.dispatcher import Dispatcher, Empty
from qpunet.worker.executor import Executor
from qpunet.worker.program_cache import ProgramCache
from qpunet.worker.programs import ProgramBuilder
from qpunet.worker.subprocesses import SubprocessPool

_Response = TypeVar("_Response")
_BYTES_PER_COMPILE_SLOT = 1536 << 20
_SLOTS_PER_URGENT_TASK = 3
_EVICTION_INTERVAL_S = 5.0
_PEER_TIMEOUT_S = 1.0


class AgentStatus(msgspec.Struct, frozen=True):
    """What an agent tells its peers about itself. `reason` is None once it is ready."""

    host: str
    machine: str
    endpoint: str
    reason: str | None
    lease_count: int
    processes: list[NodeProcess]
    events: list[ProcessEvent] = []


class _NodeAddresses(msgspec.Struct):
    machine: str
    addresses: list[NodeAddress]


_GET_STATUS = Method("get_agent_status", Empty, AgentStatus)
_LIST_NODES = Method("list_nodes", Empty, _NodeAddresses)


class Agent:
    """Assembles the parts of the host `name` of the machine in `directory`."""

    def __init__(self, directory: DataDirectory, name: str) -> None:
        if (settings := directory.read_settings()) is None:
            raise QpunetError(f"{directory.path} holds no cluster")
        options, host_count = settings.options, len(settings.ports)
        self.settings = settings
        self.identity = load_identity(directory.path, name)
        self.host = LedgerHost(self.identity, Path(settings.etcd_path))
        memory_limit_bytes = options.memory_limit_bytes or get_memory_bytes() // 2
        counts = NodeCounts.from_core_count(options.cores, options.qpu_nodes)
        self._nodes = NodePool(
            NodeOptions(
                host=name,
                socket_directory=str(directory.socket_directory),
                counts=counts.get_share(list(settings.ports).index(name), host_count),
                qpus_per_node=options.qpus_per_node,
                memory_limit_bytes=memory_limit_bytes,
                listen_host=None if settings.is_standalone else self.identity.address,
                tls=None if settings.is_standalone else self._get_tls_files(),
            ),
            None if settings.is_standalone else self._list_remote_nodes,
            lambda: self.host.state.members,
        )
        self._are_nodes_ready = False
        self._history = ProcessHistory(directory.get_log_file(name).with_suffix(".events"))
        directory.cache_directory.mkdir(exist_ok=True)
        self._cache = ProgramCache(directory.cache_directory)
        machine_slot_count = min(counts.decoder, get_memory_bytes() // _BYTES_PER_COMPILE_SLOT)
        slot_count = math.ceil(max(machine_slot_count, 1) / host_count)
        self.subprocesses = SubprocessPool(
            "qpunet.server.subprocess_main",
            directory.cache_directory,
            memory_limit_bytes,
            math.ceil(slot_count / _SLOTS_PER_URGENT_TASK),
        )
        self.programs = ProgramBuilder(self.host, self.subprocesses, self._cache)
        self._dispatcher = Dispatcher(self.host)
        self.executor = Executor(
            self.host,
            self._nodes,
            self.subprocesses,
            self.programs,
            settings.machine_id,
            compile_slot_count=slot_count,
        )
        self.host.register(_GET_STATUS, self._handle_get_status)
        self.host.register(_LIST_NODES, self._handle_list_nodes)

    async def serve(self, serve_clients: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """Run until cancelled, or until a part fails. All child processes have ended by then.

        `serve_clients` runs alongside, from the moment that the replica is loaded.
        """
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.subprocesses.serve())
                await self._nodes.start()
                await self.host.start()
                tasks.create_task(serve_clients())
                tasks.create_task(self._dispatcher.serve())
                tasks.create_task(self.executor.serve())
                tasks.create_task(self._history.watch_processes(self._list_processes))
                await self._nodes.wait_until_ready()
                self._are_nodes_ready = True
                while True:
                    await asyncio.sleep(_EVICTION_INTERVAL_S)
                    await asyncio.to_thread(self._cache.evict)
        finally:
            await asyncio.gather(self._nodes.stop(), self.host.stop())

    def get_unready_reason(self) -> str | None:
        """Return why this host cannot run a sweep yet or is degraded, or None."""
        if not (status := self.host.get_status()).is_ready:
            return status.reason or "the ledger is starting"
        if not (self._are_nodes_ready and self.subprocesses.is_ready):
            return LOADING_KERNELS
        return status.reason

    def get_status(self) -> AgentStatus:
        """Return this host's status."""
        return AgentStatus(
            self.host.name,
            self.settings.machine_id,
            self.settings.get_endpoint(self.host.name),
            self.get_unready_reason(),
            self.executor.lease_count,
            self._list_processes(),
            list(self._history.events),
        )

    def _list_processes(self) -> list[NodeProcess]:
        name, reason, etcd_pid = self.host.name, self.get_unready_reason(), self.host.etcd_pid
        state = "starting" if reason and not reason.startswith(DEGRADED) else "running"
        processes = [NodeProcess(f"{name}/agent", "agent", name, os.getpid(), state)]
        if etcd_pid is not None:
            processes.append(NodeProcess(f"{name}/etcd", "etcd", name, etcd_pid, "running"))
        return processes + self._nodes.list_processes()

    async def gather_statuses(self) -> list[AgentStatus]:
        """Return the status of every host that answers."""
        return [self.get_status(), *await self._call_peers(_GET_STATUS)]

    async def _call_peers(self, method: Method[Empty, _Response]) -> list[_Response]:
        async def call_peer(name: str) -> _Response | None:
            try:
                return await self.host.call(name, method, Empty(), timeout=_PEER_TIMEOUT_S)
            except UnavailableError:
                return None

        peers = self.host.state.members.keys() - {self.host.name}
        return [reply for reply in await asyncio.gather(*map(call_peer, peers)) if reply]

    async def _handle_get_status(self, _: Empty) -> AgentStatus:
        return self.get_status()

    async def _handle_list_nodes(self, _: Empty) -> _NodeAddresses:
        return _NodeAddresses(self.settings.machine_id, self._nodes.list_addresses())

    async def _list_remote_nodes(self) -> list[NodeAddress]:
        replies = await self._call_peers(_LIST_NODES)
        remote = (reply for reply in replies if reply.machine != self.settings.machine_id)
        return [address for reply in remote for address in reply.addresses]

    def _get_tls_files(self) -> TlsFiles:
        files = self.identity.credentials
        paths = (files.ca_path, files.certificate_path, files.key_path, files.revoked_serials_path)
        return TlsFiles(*map(str, paths))
