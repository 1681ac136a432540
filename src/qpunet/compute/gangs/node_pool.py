"""An agent's view of the data plane: its own nodes, and batches on the nodes of its machine."""

import asyncio
import contextlib
import logging
import math
import time
from collections import Counter, deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import cachetools
import msgspec

from qpunet.compute.gangs.attempt import Attempt
from qpunet.compute.gangs.batch import Batch, BatchRun, get_batch_token
from qpunet.compute.gangs.batch_costs import BatchCostModel
from qpunet.compute.gangs.batch_memory import (
    MemoryDemand,
    divide_memory,
    reserve_memory,
    spread_gang,
)
from qpunet.compute.gangs.batch_program import BatchProgram
from qpunet.compute.gangs.link_groups import LinkDispatcher
from qpunet.compute.gangs.node_blocking import (
    choose_nodes,
    resolve_long_steps,
    vacate_reserved_nodes,
)
from qpunet.compute.gangs.node_directory import HostNameLister, NodeDirectory, RemoteNodeLister
from qpunet.compute.gangs.node_handle import NodeHandle
from qpunet.compute.gangs.node_options import NodeOptions
from qpunet.compute.gangs.node_supervisor import NodeSupervisor
from qpunet.compute.gangs.placement import GangRegistry
from qpunet.compute.gangs.stragglers import TICK_S
from qpunet.compute.nodes.messages import ROLES, Crash, NodeAddress
from qpunet.compute.nodes.sockets import raise_descriptor_limit
from qpunet.spec.batches import BatchResult
from qpunet.support.errors import QpunetError
from qpunet.support.processes.resources import count_cores, get_memory_bytes

_POLL_INTERVAL_S = 0.05
_MAX_START_FAILURES = 2
_COST_MODEL_CAPACITY = 1024
_ABANDONED_TOKEN_CAPACITY = 4096
_IN_FLIGHT_MEMORY_FRACTION = 0.25
_EARLY_LINK_FRACTION = 0.5
"""What the link events of a group's waiting members may add to the memory in flight."""
_MIN_TARGET_BATCH_COUNT = 2
_LOCAL_ONLY_INTERVAL_S = 30.0
"""How long gangs stay on this machine after frames were lost between machines."""

_logger = logging.getLogger(__name__)


class NodeProcess(msgspec.Struct, frozen=True):
    """A row of `cluster status`."""

    id: str
    role: str
    host: str
    pid: int
    state: str


class NodePool:
    """Supervises one host's nodes, and coordinates batches on those of all hosts of its machine.

    Args:
        list_remote_nodes: returns `list_addresses()` of the other hosts. It is called only when
            `options.qpus_per_node` asks for more QPU nodes than this machine has, or when a batch
            exceeds its memory limit.
        list_host_names: returns the names of the cluster's hosts, whether or not they answer.
        get_leader_name: returns the host that this one follows.
        is_in_service: returns whether a host is a member that is not draining.

    Attributes:
        arbiter: of this host's cores. Its `subprocess_slots` are free for other processes.
    """

    def __init__(
        self,
        options: NodeOptions,
        list_remote_nodes: RemoteNodeLister | None = None,
        list_host_names: HostNameLister = tuple,
        get_leader_name: Callable[[], str | None] = lambda: None,
        is_in_service: Callable[[str], bool] = lambda host: True,
    ) -> None:
        self._options = options
        self._supervisor = NodeSupervisor(options)
        self.arbiter = self._supervisor.arbiter
        self.subprocess_slots = self._supervisor.settings.subprocess_slots
        self._directory = NodeDirectory(
            options,
            list_remote_nodes,
            list_host_names,
            get_leader_name,
            is_in_service,
            self._handle_crash,
        )
        self._gangs = GangRegistry()
        self._links = LinkDispatcher(lambda: self._directory.list_usable_nodes("link"))
        self._cost_models = cachetools.LRUCache[str, BatchCostModel](_COST_MODEL_CAPACITY)
        self._batches: dict[int, Batch] = {}
        self._abandoned_tokens: deque[int] = deque(maxlen=_ABANDONED_TOKEN_CAPACITY)
        self._attempts: set[Attempt] = set()
        self._background_tasks: list[asyncio.Task[None]] = []
        self._memory_limit_bytes = options.get_memory_limit()
        self._machine_core_count = count_cores()
        self._in_flight_bytes = int(_IN_FLIGHT_MEMORY_FRACTION * get_memory_bytes())
        self._local_only_until_s = 0.0
        self._latest_group_size = 1
        self._node_poll: asyncio.Task[None] | None = None

    @property
    def core_count(self) -> int:
        """The number of cores that the machine's nodes can keep busy."""
        return max(min(self._directory.count_local_nodes("link"), self._machine_core_count), 1)

    @property
    def can_run_batches(self) -> bool:
        """Whether the machine has a usable node of every role."""
        return all(self._directory.list_usable_nodes(role, 1) for role in ROLES)

    def require_socket_directory(self) -> None:
        """Raise `QpunetError` if it has been deleted. Only a new pool can then start nodes."""
        if self._directory.is_deleted:
            raise QpunetError(f"the directory {self._options.socket_directory} has been deleted")

    async def start(self) -> None:
        """Start this host's nodes in the background."""
        raise_descriptor_limit()
        self._background_tasks = [
            asyncio.create_task(self._supervisor.run()),
            asyncio.create_task(self._monitor_nodes()),
        ]

    async def wait_until_ready(self) -> None:
        """Return when all of this host's nodes accept work."""
        expected_count = sum(self._options.counts.to_dict().values())
        exit_codes = self._supervisor.exit_codes
        max_exit_count = len(exit_codes) + _MAX_START_FAILURES
        while len(self._list_own_nodes()) < expected_count:
            if len(exit_codes) >= max_exit_count:
                raise QpunetError(
                    f"the nodes of {self._options.host} cannot start: their fork server ended "
                    f"with exit code {exit_codes[-1]}"
                )
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def stop(self) -> None:
        """End this host's nodes, and return when they have exited."""
        if not self._background_tasks:
            return
        tasks, self._background_tasks = self._background_tasks, []
        socket_names = [node.socket_name for node in self._list_own_nodes()]
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        self._directory.close(socket_names)

    def list_processes(self) -> list[NodeProcess]:
        """Return this host's live nodes."""
        processes = [
            NodeProcess(address.id, address.role, address.host, address.pid, node.health.state)
            for node in self._list_own_nodes()
            for address in [node.address]
        ]
        return sorted(processes, key=lambda process: (process.role, len(process.id), process.id))

    def list_addresses(self) -> list[NodeAddress]:
        """Return this host's QPU nodes, for the gangs of other machines."""
        return [node.address for node in self._list_own_nodes() if node.address.role == "qpu"]

    def get_target_batch_count(self, program: BatchProgram) -> int:
        """Return how many batches of `program` this agent needs in flight to fill the machine.

        The leader leases to all agents of a machine, so they share its cores and memory equally.
        """
        model = self._get_cost_model(program)
        gang_size = min(self._get_gang_size(program), self._directory.count_local_nodes("qpu"))
        filling_count = model.count_filling_batches(self.core_count, max(gang_size, 1))
        max_count = self._count_fitting_batches(program.estimate_memory_bytes(program.batch_size))
        machine_count = min(max(filling_count, _MIN_TARGET_BATCH_COUNT), max_count)
        return math.ceil(machine_count / self._directory.count_local_hosts())

    def start_batches(
        self,
        batch_index: int,
        members: Sequence[tuple[BatchProgram, int]],
        *,
        user: str = "",
        priority_seconds: float = 0.0,
    ) -> list[BatchRun]:
        """Start batch `batch_index` of each (program, shot count) of `members`.

        Members with one `timeline_digest` and shot count share their timeline. Each run still ends,
        raises and is cancelled by itself, like a call of `run_batch`. Members beyond the memory for
        batches in flight still share the timeline, but their QPUs wait until earlier members end.
        They preempt other work for as long as all cores need for the CPU time `priority_seconds`.
        """
        priority_ns = int(1e9 * priority_seconds / self.core_count)
        batches = [
            Batch(program, batch_index, count, user, priority_ns) for program, count in members
        ]
        sizes = [program.estimate_memory_bytes(count) for program, count in members]
        waiting, self._latest_group_size = deque(batches), max(len(batches), 1)

        def grant_memory() -> None:
            if waiting:
                waiting.popleft().has_memory.set_result(None)

        def end_member(batch: Batch, _: object) -> None:
            if batch.has_memory.done():
                grant_memory()
            else:
                waiting.remove(batch)

        for _ in range(min(self._count_fitting_batches(max(sizes, default=0)), len(batches))):
            grant_memory()
        runs, free_bytes = [], _EARLY_LINK_FRACTION * self._in_flight_bytes
        for batch in batches:
            if not batch.has_memory.done():
                free_bytes -= batch.program.link_shot_bytes * batch.shot_count
            task = asyncio.create_task(self._run_attempts(batch, may_start_early=free_bytes >= 0))
            task.add_done_callback(partial(end_member, batch))
            runs.append(BatchRun(batch, task))
        return runs

    async def run_batch(
        self, program: BatchProgram, batch_index: int, shot_count: int, *, user: str = ""
    ) -> BatchResult:
        """Run a batch, again on other nodes whenever one dies or falls behind.

        Cancelling the call cancels the batch on its nodes.

        Raises:
            BatchFailedError: the batch keeps failing by its own doing, or needs too much memory.
            UnavailableError: its nodes keep being killed, or lack a file or another resource.
        """
        return await self.start_batches(batch_index, [(program, shot_count)], user=user)[0].task

    def _count_fitting_batches(self, batch_bytes: int) -> int:
        """Return how many batches of `batch_bytes` may be in flight on this machine."""
        size = max(batch_bytes, 1)
        min_count = min(_MIN_TARGET_BATCH_COUNT, self._memory_limit_bytes // size)
        return max(self._in_flight_bytes // size, min_count, 1)

    async def _run_attempts(self, batch: Batch, *, may_start_early: bool) -> BatchResult:
        program, limit_bytes = batch.program, self._memory_limit_bytes
        model = self._get_cost_model(program)
        can_span = self._directory.can_reach_remote_nodes
        demand = divide_memory(program, batch.shot_count, limit_bytes, can_span=can_span)
        self._batches[batch.token] = batch
        try:
            if self._needs_reservation(demand) or not may_start_early:
                await asyncio.shield(batch.has_memory)
            while True:
                async with self._reserve_memory(batch, demand) as machines:
                    if result := await self._run_attempt(batch, model, machines):
                        return result
                await asyncio.sleep(batch.get_retry_delay())
                batch.check_failures()
        except BaseException:
            self._abandoned_tokens.append(batch.token)
            raise
        finally:
            del self._batches[batch.token]

    def _needs_reservation(self, demand: MemoryDemand) -> bool:
        """Return whether the agents' targets, which are at least 1, do not bound the memory."""
        machine_bytes = demand.local_bytes * self._directory.count_local_hosts()
        max_bytes = max(self._memory_limit_bytes, self._in_flight_bytes)
        return demand.remote_count > 0 or machine_bytes > max_bytes

    def _reserve_memory(
        self, batch: Batch, demand: MemoryDemand
    ) -> contextlib.AbstractAsyncContextManager[list[str]]:
        if self._needs_reservation(demand):
            return reserve_memory(self._directory, batch.token, demand)
        return contextlib.nullcontext([self._directory.machine])

    async def _run_attempt(
        self, batch: Batch, model: BatchCostModel, machines: list[str]
    ) -> BatchResult | None:
        """Return None if another attempt is needed. Several `machines` share the QPUs equally."""
        qpu_nodes, decoder_nodes = await self._wait_for_nodes(batch.program, model)
        gang_size = min(self._get_gang_size(batch.program), len(qpu_nodes))
        if len(machines) > 1:
            machine_nodes = list(map(self._directory.list_machine_qpu_nodes, machines))
            qpu_nodes = spread_gang(machine_nodes, self._get_gang_size(batch.program))
            if not (gang_size := len(qpu_nodes)):
                return None
        gang = self._gangs.acquire(batch.program, qpu_nodes, gang_size)
        attempt = Attempt(batch, gang, model)
        self._attempts.add(attempt)
        try:
            self._links.add_attempt(attempt, batch.sharing_key)
            if not batch.has_memory.done():
                attempt.collect_link_events()
                events: list[asyncio.Future[Any]] = [batch.has_memory, attempt.outcome]
                await asyncio.wait(events, return_when=asyncio.FIRST_COMPLETED)
                _, decoder_nodes = await self._wait_for_nodes(batch.program, model)
            if not attempt.outcome.done():
                attempt.start(
                    choose_nodes(
                        decoder_nodes,
                        batch.program.key,
                        is_reserving=model.may_have_long_steps,
                        is_slow=model.has_long_steps,
                    )
                )
            if await attempt.outcome:
                return batch.build_result(attempt.link_statistics)
            if attempt.has_timed_out and gang.spans_machines:
                self._local_only_until_s = time.monotonic() + _LOCAL_ONLY_INTERVAL_S
            return None
        finally:
            attempt.close()
            self._attempts.remove(attempt)
            gang.release()

    async def _wait_for_nodes(
        self, program: BatchProgram, model: BatchCostModel
    ) -> tuple[list[NodeHandle], list[NodeHandle]]:
        """Return the usable QPU and decoder nodes, once every role has a usable node.

        Of the machine's QPU nodes these are only as many as `program` can keep busy. Every further
        node would fault in, and then hold, its own copy of a batch's buffers.
        """
        directory = self._directory
        qpu_node_count = max(
            self._get_gang_size(program), model.count_filling_qpu_nodes(self.core_count)
        )
        while True:
            remote_nodes = []
            if self._needs_remote_nodes(program):
                remote_nodes = await directory.list_remote_qpu_nodes()
            qpu_nodes = directory.list_usable_nodes("qpu", qpu_node_count) + remote_nodes
            link_nodes = directory.list_usable_nodes("link", 1)
            decoder_nodes = directory.list_usable_nodes("decoder")
            if qpu_nodes and link_nodes and decoder_nodes:
                return qpu_nodes, decoder_nodes
            # One timer wakes all waiting batches, so that they can still share their timelines.
            if self._node_poll is None or self._node_poll.done():
                self._node_poll = asyncio.create_task(asyncio.sleep(_POLL_INTERVAL_S))
            await asyncio.shield(self._node_poll)

    def _needs_remote_nodes(self, program: BatchProgram) -> bool:
        return (
            self._options.qpus_per_node is not None
            and self._get_gang_size(program) > self._directory.count_local_nodes("qpu")
            and time.monotonic() > self._local_only_until_s
        )

    def _get_gang_size(self, program: BatchProgram) -> int:
        return math.ceil(program.qpu_count / (self._options.qpus_per_node or 1))

    def _get_cost_model(self, program: BatchProgram) -> BatchCostModel:
        models = self._cost_models
        if program.key not in models:
            models[program.key] = BatchCostModel(program, self._latest_group_size)
        return models[program.key]

    def _list_own_nodes(self) -> list[NodeHandle]:
        nodes = self._directory.list_local_nodes()
        return [node for node in nodes if node.address.host == self._options.host]

    def _handle_crash(self, crash: Crash) -> None:
        if batch := self._batches.get(get_batch_token(crash.attempt_id)):
            batch.add_crash(crash)

    def _check_long_steps(self) -> None:
        cpu_ns_by_token: Counter[int] = Counter()
        for role in ("link", "decoder"):
            nodes = self._directory.list_usable_nodes(role)
            resolve_long_steps(nodes, self._abandoned_tokens)
            for node in nodes:
                if node.long_step:
                    token = get_batch_token(node.long_step.attempt_id)
                    cpu_ns_by_token[token] += node.health.unanswered_cpu_ns
        decoder_nodes = self._directory.list_usable_nodes("decoder")
        vacate_reserved_nodes(decoder_nodes, self._directory.list_decoder_ids())
        for token in cpu_ns_by_token.keys() & self._batches.keys():
            self._batches[token].record_long_steps(cpu_ns_by_token[token])

    async def _monitor_nodes(self) -> None:
        while True:
            try:
                await self._directory.discover_local_nodes()
            except OSError:
                _logger.exception("cannot scan the socket directory")
            self._directory.check_health()
            self._check_long_steps()
            for attempt in list(self._attempts):
                attempt.check_progress()
            self._gangs.close_idle_gangs()
            await asyncio.sleep(TICK_S)
