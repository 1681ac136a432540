"""The agent: one host's ledger replica, executor, workers and part in scheduling."""

import asyncio
import contextlib
import os
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from qpunet.compute.gangs.node_options import NodeCounts, NodeOptions
from qpunet.compute.gangs.node_pool import NodePool, NodeProcess
from qpunet.compute.nodes.messages import NodeAddress, TlsFiles
from qpunet.compute.worker.runtime import ComputeRuntime
from qpunet.control.forecasts.forecaster import Forecaster
from qpunet.control.ledger.entries import AddUser, RevokeUser
from qpunet.control.ledger.model import hash_token
from qpunet.control.replication.disk_reserve import RESERVE_NAME
from qpunet.control.replication.host import LedgerHost
from qpunet.control.replication.protocol.readiness import ReadinessCause, ReadinessIssue, is_serving
from qpunet.control.scheduler.dispatcher import Dispatcher
from qpunet.control.scheduler.gateway import Gateway
from qpunet.control.scheduler.protocol import Empty
from qpunet.host.process_history import ProcessEvent, ProcessHistory
from qpunet.host.worker_endpoint import WorkerEndpoint, WorkerStatus
from qpunet.operations.administrator_files import ADMINISTRATOR_NAME, read_token
from qpunet.operations.heartbeat import send_heartbeats
from qpunet.operations.machine import DataDirectory
from qpunet.operations.temporary_keys import has_temporary_keys
from qpunet.support.errors import QpunetError, UnavailableError
from qpunet.support.network.identity import load_identity
from qpunet.support.network.methods import Method

_Response = TypeVar("_Response")
_SESSION_RETRY_DELAY_S = 0.1
_PEER_TIMEOUT_S = 1.0


class AgentStatus(msgspec.Struct, frozen=True):
    """What an agent tells its peers about itself. `issue` is None once it is ready."""

    host: str
    machine: str
    endpoint: str
    issue: ReadinessIssue | None
    lease_count: int
    processes: list[NodeProcess]
    events: list[ProcessEvent] = []
    workers: list[WorkerStatus] = []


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
        self.status_token = directory.read_status_token()
        self._directory = directory
        token = read_token(directory) if has_temporary_keys(directory) else None
        self._new_token_hash = hash_token(token) if token else None
        self.identity = load_identity(directory.path, name)
        self.host = LedgerHost(self.identity, Path(settings.etcd_path))
        counts = NodeCounts.from_core_count(options.cores, options.qpu_nodes)
        share = counts.get_share(list(settings.ports).index(name), host_count)
        node_options = NodeOptions(
            host=name,
            socket_directory=str(directory.socket_directory),
            counts=NodeCounts(0, 0, 0) if options.cores == 0 else share,
            qpus_per_node=options.qpus_per_node,
            memory_limit_bytes=options.memory_limit_bytes,
            listen_host=None if settings.is_standalone else self.identity.address,
            tls=None if settings.is_standalone else self._get_tls_files(),
        )
        self._nodes = NodePool(
            node_options,
            None if settings.is_standalone else self._list_remote_nodes,
            lambda: self.host.state.members,
            lambda: self.host.leader_name,
            lambda host_name: self.host.state.is_in_service(host_name),
        )
        self.runtime = ComputeRuntime(
            node_options,
            self._nodes,
            directory.cache_directory,
            machine=settings.machine_id,
            core_count=options.cores,
            executor_count=host_count,
            subprocess_module="qpunet.host.subprocess_main",
        )
        self.subprocesses = self.runtime.subprocesses
        self._history = ProcessHistory(directory.get_log_file(name).with_suffix(".events"))
        self._dispatcher = Dispatcher(self.host)
        self._forecaster = Forecaster(self.host, self._dispatcher.get_scheduler)
        self._gateway = Gateway(self.host)
        self.workers = WorkerEndpoint(self.host, self._gateway, self.runtime)
        self.host.register(_GET_STATUS, self._handle_get_status)
        self.host.register(_LIST_NODES, self._handle_list_nodes)

    async def serve(self, serve_clients: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """Run until cancelled, or until a part fails. All child processes have ended by then.

        `serve_clients` runs alongside, from the moment that the replica is loaded.
        """
        # `cluster up` has a `users_file` too until it succeeds, so what the start has found stays.
        has_reserve = (self.identity.ledger_directory / RESERVE_NAME).exists()
        is_kept = has_reserve and not has_temporary_keys(self._directory)
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.runtime.serve())
                await self.host.start()
                tasks.create_task(send_heartbeats())
                tasks.create_task(self._register_token())
                tasks.create_task(serve_clients())
                tasks.create_task(self._dispatcher.serve())
                tasks.create_task(self._forecaster.serve())
                tasks.create_task(self._gateway.serve())
                tasks.create_task(self.workers.serve())
                tasks.create_task(self._run_executor())
                tasks.create_task(self._history.watch_processes(self._list_processes))
        finally:
            await self.host.stop(is_temporary=self._directory.users_file.exists() and not is_kept)

    async def _register_token(self) -> None:
        """Give the administrator the token of this start, if the directory has temporary keys."""
        while token_hash := self._new_token_hash:
            with contextlib.suppress(UnavailableError):
                await self.host.synchronize()
                if self.host.state.users.get(token_hash):
                    self._new_token_hash = None
                    return
                for user in self.host.state.list_users():
                    if user.name == ADMINISTRATOR_NAME:
                        await self.host.append(RevokeUser(user.name, user.token_hash))
                await self.host.append(AddUser(ADMINISTRATOR_NAME, token_hash, True))
            await asyncio.sleep(_SESSION_RETRY_DELAY_S)

    async def _run_executor(self) -> None:
        executor = self.runtime.executor
        while not self._gateway.exclusion_reason:
            with contextlib.suppress(UnavailableError):
                session = self._gateway.open_session(executor.info, is_worker=False)
                await executor.serve_session(session)
            await asyncio.sleep(_SESSION_RETRY_DELAY_S)

    def list_local_endpoints(self) -> tuple[str, ...]:
        """Return the endpoints of this machine's hosts, which join and leave while it runs."""
        settings = self._directory.read_settings() or self.settings
        return tuple(map(settings.get_endpoint, settings.ports))

    def get_readiness_issue(self) -> ReadinessIssue | None:
        """Return why this host cannot run a sweep yet or is degraded, or None."""
        if not (status := self.host.get_status()).is_ready:
            return status.issue
        if not self.runtime.is_ready:
            reason = "loading kernels; the first start on a machine compiles them"
            return ReadinessIssue(ReadinessCause.LOADING_KERNELS, reason)
        if self._new_token_hash and not self.host.state.users.get(self._new_token_hash):
            reason = "the administrator's new token is not in the ledger yet"
            return ReadinessIssue(ReadinessCause.STARTING, reason)
        if cause := self._gateway.exclusion_reason:
            reason = (
                f"it has stopped computing, because {cause}; check its hardware and installation, "
                "and restart it"
            )
            return ReadinessIssue(ReadinessCause.DEGRADED, reason)
        return status.issue

    def get_status(self) -> AgentStatus:
        """Return this host's status. The death of any process that it lists becomes an event."""
        self._history.record_changes(processes := self._list_processes())
        return AgentStatus(
            self.host.name,
            self.settings.machine_id,
            self.settings.get_endpoint(self.host.name),
            self.get_readiness_issue(),
            self.runtime.executor.lease_count,
            processes,
            list(self._history.events),
            self.workers.list_workers(),
        )

    def _list_processes(self) -> list[NodeProcess]:
        name, etcd_pid = self.host.name, self.host.etcd_pid
        state = "running" if is_serving(self.get_readiness_issue()) else "starting"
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
