"""The nodes that a coordinator can use: discovery, connections and health checks."""

import asyncio
import bisect
import contextlib
import errno
import logging
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Hashable, Iterable, MutableMapping
from itertools import islice
from pathlib import Path

import cachetools
import xxhash

from qpunet.compute.gangs import stragglers
from qpunet.compute.gangs.node_blocking import kill_node
from qpunet.compute.gangs.node_handle import NodeHandle
from qpunet.compute.gangs.node_options import NodeOptions
from qpunet.compute.nodes.messages import ROLES, Crash, Hello, NodeAddress, Probe, Role
from qpunet.compute.nodes.process import measure_overload
from qpunet.compute.nodes.sockets import SocketDirectory, configure_tcp_socket, create_tls_context

RemoteNodeLister = Callable[[], Awaitable[list[NodeAddress]]]
HostNameLister = Callable[[], Iterable[str]]

_RESCAN_WINDOW_S = 2.0
"""Covers the resolution of the directory's modification time."""

_PEER_TIMEOUT_NS = 10_000_000_000
"""For how long a node without tasks remains a reference for the speed of the others."""

_RESTART_TIMEOUT_S = 10.0
_MAX_SHORTAGE_COUNT = 1 << 14
_REMOTE_TIMEOUT_S = 2.0
_REMOTE_REFRESH_INTERVAL_S = 5.0
_logger = logging.getLogger(__name__)


def sample_process(pid: int) -> stragglers.ProcessSample | None:
    """Return the exact CPU time and the scheduler state of `pid`, or None if it has ended."""
    cpu_clock_id = (~pid << 3) | 2  # What clock_getcpuclockid returns on Linux.
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return stragglers.ProcessSample(
            time.clock_gettime_ns(cpu_clock_id), state in "RD", state in "Tt"
        )
    except OSError:
        return None


class NodeDirectory:
    """Holds a connection to every node of this machine, and to remote QPU nodes on demand.

    Attributes:
        machine: the value of `NodeAddress.machine` for this machine's nodes.
        shortage_times: by demand for memory, since when the cluster has been too small for it.
    """

    def __init__(
        self,
        options: NodeOptions,
        list_remote_nodes: RemoteNodeLister | None,
        list_host_names: HostNameLister,
        get_leader_name: Callable[[], str | None],
        is_in_service: Callable[[str], bool],
        handle_crash: Callable[[Crash], None],
    ) -> None:
        self.shortage_times = cachetools.LRUCache[Hashable, float](_MAX_SHORTAGE_COUNT)
        self._remote_hellos: dict[str, Hello] = {}  # The latest of each host.
        self._is_in_service = is_in_service
        self._host = options.host
        self._sockets = SocketDirectory(options.socket_directory)
        self.machine = self._sockets.get_machine_id()
        self._tls_context = None
        if options.tls is not None:
            self._tls_context = create_tls_context(options.tls, is_server=False)
        self._list_remote_nodes = list_remote_nodes
        self._list_host_names = list_host_names
        self._known_host_names = {options.host}
        self._get_leader_name = get_leader_name
        self._leader_name: str | None = None
        self._handle_crash = handle_crash
        self._handles: dict[str, NodeHandle] = {}
        self._local_nodes: dict[Role, list[NodeHandle]] = {role: [] for role in ROLES}
        self._remote_nodes: list[NodeHandle] = []
        self._lost_decoders: MutableMapping[str, None] = cachetools.TTLCache(
            _MAX_SHORTAGE_COUNT, _RESTART_TIMEOUT_S
        )
        self._monitored_nodes: dict[NodeHandle, int] = {}  # When each last needed a check, in ns.
        self._modification_time = 0.0
        self._rescan_until_s = 0.0
        self._remote_refresh: asyncio.Task[None] | None = None
        self._remote_refresh_time_s = 0.0

    @property
    def can_reach_remote_nodes(self) -> bool:
        return self._list_remote_nodes is not None and self._tls_context is not None

    @property
    def is_deleted(self) -> bool:
        """Whether the socket directory has been deleted."""
        return self._sockets.is_deleted

    def count_local_hosts(self) -> int:
        """Return the number of this machine's live hosts. Each has a link node."""
        return len({self._host, *(node.address.host for node in self._local_nodes["link"])})

    def count_unknown_hosts(self) -> int:
        """Return the number of the cluster's hosts of which no node has ever answered."""
        return len(set(self._list_host_names()) - self._known_host_names)

    def list_remote_machines(self, min_memory_bytes: int) -> set[str]:
        """Return the cluster's other machines that have ever answered with so large a limit."""
        hellos = filter(None, map(self._remote_hellos.get, self._list_host_names()))
        return {x.address.machine for x in hellos if x.memory_limit_bytes >= min_memory_bytes}

    def list_local_nodes(self) -> list[NodeHandle]:
        return [node for role in ROLES for node in self._local_nodes[role]]

    def list_decoder_ids(self) -> set[str]:
        """Return the IDs of this machine's decoder nodes, with those that may be restarting."""
        return {*(node.address.id for node in self._local_nodes["decoder"]), *self._lost_decoders}

    def count_local_nodes(self, role: Role) -> int:
        return len(self._local_nodes[role])

    def list_usable_nodes(self, role: Role, max_count: int | None = None) -> list[NodeHandle]:
        """Return this machine's first running nodes of `role`, or slow ones if there are none."""
        nodes = self._local_nodes[role]
        return _select_nodes(nodes, "running", max_count) or _select_nodes(nodes, "slow", max_count)

    def list_machine_qpu_nodes(self, machine: str) -> list[NodeHandle]:
        """Return the usable QPU nodes of `machine` that are connected."""
        if machine == self.machine:
            return self.list_usable_nodes("qpu")
        nodes = _select_nodes(self._remote_nodes, "running")
        return [node for node in nodes if node.address.machine == machine]

    async def list_remote_qpu_nodes(self) -> list[NodeHandle]:
        """Return the running QPU nodes of other machines. Only the first call waits for them."""
        if self._list_remote_nodes is None or self._tls_context is None:
            return []
        is_first_call = self._remote_refresh is None or self._remote_refresh_time_s == 0
        is_due = time.monotonic() > self._remote_refresh_time_s
        if self._remote_refresh is None or (is_due and self._remote_refresh.done()):
            self._remote_refresh = asyncio.create_task(
                self._refresh_remote(self._list_remote_nodes)
            )
        if is_first_call:
            await asyncio.shield(self._remote_refresh)
        # Another engine version would sample other bits from the same program.
        versions = {node.address.engine_version for node in self._local_nodes["link"]}
        nodes = _select_nodes(self._remote_nodes, "running")
        nodes = [node for node in nodes if self._is_in_service(node.address.host)]
        return [node for node in nodes if node.address.engine_version in versions]

    async def discover_local_nodes(self) -> None:
        """Connect to new sockets, remove those of dead nodes, and restart nodes without one."""
        modification_time = self._sockets.get_modification_time()
        if modification_time != self._modification_time:
            self._modification_time = modification_time
            self._request_rescan()
        if time.monotonic() < self._rescan_until_s:
            listed_names = self._sockets.list_sockets()
            for node in self.list_local_nodes():
                if node.socket_name not in listed_names:  # No other node can connect to it.
                    kill_node(node, "has lost its socket")
            names = listed_names - self._handles.keys()
            await asyncio.gather(*(self._connect_local(name) for name in names))

    def check_health(self) -> None:
        """Run one tick: probe the nodes that have tasks, and fail the attempts of stragglers.

        Its cost follows the nodes that this coordinator uses, not those of the machine.
        """
        now_ns = time.monotonic_ns()
        suspect_hosts = self._monitor_suspect_hosts(now_ns)
        groups: defaultdict[tuple[str, Role], list[NodeHandle]] = defaultdict(list)
        watched_groups = set()
        for node, watched_ns in list(self._monitored_nodes.items()):
            group_key = (node.address.machine, node.address.role)
            is_suspect = node.health.has_unanswered_probe or node.health.state != "running"
            is_suspect |= node.address.host in suspect_hosts
            if node.attempts or node.has_cancelled_task or is_suspect:
                self._monitored_nodes[node] = now_ns
                watched_groups.add(group_key)
            elif watched_ns < now_ns - _PEER_TIMEOUT_NS:
                del self._monitored_nodes[node]
                continue
            groups[group_key].append(node)
        machine_overload = measure_overload() if watched_groups else 1.0
        for machine, role in watched_groups:
            nodes, is_local = groups[machine, role], machine == self.machine
            previous_states = [node.health.state for node in nodes]
            stragglers.find_slow_nodes(
                [node.health for node in nodes],
                machine_overload if is_local else 1.0,
                has_idle_peers=not is_local or len(nodes) < self.count_local_nodes(role),
            )
            for node, previous_state in zip(nodes, previous_states, strict=True):
                _probe_node(node, now_ns, node.address.host in suspect_hosts)
                if node.health.state not in ("running", previous_state):
                    health = node.health
                    _logger.warning(
                        "node %s is %s: %s", node.address.id, health.state, health.reason
                    )
                if node.health.check_eviction():
                    node.fail_attempts(f"is {node.health.state}")

    def _monitor_suspect_hosts(self, now_ns: int) -> set[str]:
        """Return this machine's hosts with an unresponsive node, and monitor all of their nodes.

        If a whole host is paused, each retry would otherwise wait for another of its idle nodes.
        A leader that was just lost is suspect too, so its nodes are probed during the election.
        """
        previous_name, self._leader_name = self._leader_name, self._get_leader_name()
        lost_names = {previous_name} if previous_name and previous_name != self._leader_name else ()
        suspects = (n for n in self._monitored_nodes if n.is_local and n.health.may_be_stalled)
        if hosts := {node.address.host for node in suspects}.union(lost_names) - {self._host}:
            nodes = (node for node in self.list_local_nodes() if node.address.host in hosts)
            self._monitored_nodes.update(dict.fromkeys(nodes, now_ns))
        return hosts

    def close(self, dead_socket_names: list[str]) -> None:
        """Disconnect from every node, and remove `dead_socket_names`."""
        if self._remote_refresh is not None:
            self._remote_refresh.cancel()
        for name in dead_socket_names:
            self._sockets.remove_socket(name)
        for node in list(self._handles.values()):
            node.close()
        self._sockets.close()

    def handle_hello(self, node: NodeHandle, hello: Hello) -> None:
        nodes = self._local_nodes[hello.address.role] if node.is_local else self._remote_nodes
        bisect.insort(nodes, node, key=self._get_sort_key)
        self._known_host_names.add(hello.address.host)
        if not node.is_local:
            self._remote_hellos[hello.address.host] = hello
        if hello.crash is not None:
            self._handle_crash(hello.crash)

    def handle_task(self, node: NodeHandle) -> None:
        if node.is_connected:
            self._monitored_nodes[node] = time.monotonic_ns()

    def handle_disconnection(self, node: NodeHandle) -> None:
        self._handles.pop(node.socket_name, None)
        self._monitored_nodes.pop(node, None)
        if node in self._local_nodes["decoder"]:
            self._lost_decoders[node.address.id] = None
        for nodes in (*self._local_nodes.values(), self._remote_nodes):
            if node in nodes:
                nodes.remove(node)
        self._request_rescan()

    def _get_sort_key(self, node: NodeHandle) -> tuple[str, float]:
        """Order the nodes of a role. The order is stable, so that few nodes hold warm memory.

        All coordinators take QPU nodes from the start of the same order. For the other roles, ties
        in load go to the earlier node, and the order differs between coordinators because they
        hear of each other's work late.
        """
        address = node.address
        if address.role == "qpu":
            return address.machine, xxhash.xxh3_64_intdigest(address.id.encode())
        return address.machine, node.rank + (address.host != self._host)

    def _request_rescan(self) -> None:
        self._rescan_until_s = time.monotonic() + _RESCAN_WINDOW_S

    async def _connect_local(self, name: str) -> None:
        node = self._handles[name] = NodeHandle(name, self, is_local=True)
        try:
            loop = asyncio.get_running_loop()
            await loop.create_unix_connection(lambda: node, self._sockets.get_path(name))
        except OSError as error:
            self.handle_disconnection(node)
            if isinstance(error, ConnectionRefusedError):
                with contextlib.suppress(OSError):
                    self._sockets.remove_socket(name)
            elif error.errno == errno.EMFILE:
                _logger.error("cannot connect to every node: raise the limit on open files")

    async def _refresh_remote(self, list_remote_nodes: RemoteNodeLister) -> None:
        try:
            addresses = await asyncio.wait_for(list_remote_nodes(), _REMOTE_TIMEOUT_S)
        except Exception as error:
            _logger.warning("cannot list the nodes of other machines: %r", error)
            addresses = []
        await asyncio.gather(
            *(
                self._connect_remote(address.socket_name, *address.tcp_address)
                for address in addresses
                if address.machine != self.machine
                and address.tcp_address is not None
                and address.socket_name not in self._handles
            )
        )
        self._remote_refresh_time_s = time.monotonic() + _REMOTE_REFRESH_INTERVAL_S

    async def _connect_remote(self, name: str, host: str, port: int) -> None:
        node = self._handles[name] = NodeHandle(name, self, is_local=False)
        loop = asyncio.get_running_loop()
        try:
            async with asyncio.timeout(_REMOTE_TIMEOUT_S):
                transport, _ = await loop.create_connection(
                    lambda: node, host, port, ssl=self._tls_context
                )
                configure_tcp_socket(transport.get_extra_info("socket"))
                while node.is_connected and node not in self._remote_nodes:
                    await asyncio.sleep(0.01)
        except OSError as error:
            _logger.warning("cannot connect to the node at %s:%d: %r", host, port, error)
            node.close()
            self.handle_disconnection(node)


def _select_nodes(
    nodes: list[NodeHandle], state: stragglers.NodeState, max_count: int | None = None
) -> list[NodeHandle]:
    return list(islice((node for node in nodes if node.health.state == state), max_count))


def _probe_node(node: NodeHandle, now_ns: int, is_suspect: bool) -> None:
    health = node.health
    if not health.has_unanswered_probe:
        is_awaited = any(attempt.is_waiting_for(node) for attempt in node.attempts.values())
        spin_ns = health.start_probe(now_ns, is_awaited or is_suspect or node.has_cancelled_task)
        node.has_cancelled_task = False
        if spin_ns is not None:
            node.send(Probe(spin_ns))
    elif health.state != "stalled":
        health.record_unanswered_probe(
            now_ns, sample_process(node.address.pid) if node.is_local else None
        )
