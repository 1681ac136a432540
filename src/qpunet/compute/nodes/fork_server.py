"""The nodes' fork server: it loads the kernels once, forks one host's nodes and restarts them."""

import asyncio
import functools
import logging
import os
import signal
import sys
from dataclasses import dataclass

import msgspec

from qpunet.compute.nodes import process
from qpunet.compute.nodes.arbitrated_queue import ArbitratedQueue
from qpunet.compute.nodes.arena import choose_arena_bytes
from qpunet.compute.nodes.kernel_lock import lock_kernel_compilation
from qpunet.compute.nodes.messages import Crash
from qpunet.compute.nodes.node import Node, NodeIdentity
from qpunet.compute.nodes.reservations import ReservationTable
from qpunet.compute.nodes.sockets import SocketDirectory, raise_descriptor_limit
from qpunet.compute.nodes.task_marker import TaskMarker, create_markers
from qpunet.compute.nodes.transport import TlsEndpoint
from qpunet.simulation.decoding import tally
from qpunet.simulation.engine import frames, links
from qpunet.support.logs import configure_logging
from qpunet.support.processes.fork_server import fork_child, run_fork_server
from qpunet.support.processes.supervisor import ChildReaper, supervise_process

_KERNEL_LOADERS = (links.load_kernels, frames.load_kernels, tally.load_kernels)
_NICENESS = 3
"""Agents, etcd and compilation get the CPU first on a saturated machine."""

_MIN_RESTART_INTERVAL_S = 0.5
_logger = logging.getLogger(__name__)


def _load_kernels() -> None:
    """Load every kernel. On a cold cache one host compiles, in parallel, and the others wait."""
    with lock_kernel_compilation("nodes") as must_compile:
        if must_compile:
            for pid in [fork_child(load_kernels) for load_kernels in _KERNEL_LOADERS]:
                os.waitpid(pid, 0)
    for load_kernels in _KERNEL_LOADERS:
        load_kernels()


@dataclass(eq=False)
class _Slot:
    """One node across its restarts."""

    identity: NodeIdentity
    marker: TaskMarker
    crash: Crash | None = None


class _NodeGroup:
    """The nodes of one host."""

    def __init__(self, settings: process.ForkServerSettings) -> None:
        self._settings = settings
        self._directory = SocketDirectory(settings.socket_directory)
        self._tls = None
        if settings.listen_host is not None and settings.tls is not None:
            self._tls = TlsEndpoint(settings.listen_host, settings.tls)
        identities = [
            NodeIdentity(f"{settings.host}/{role}-{index}", role, settings.host)
            for role, count in settings.node_counts.items()
            for index in range(count)
        ]
        self._slots = list(map(_Slot, identities, create_markers(len(identities))))
        self._arbiter = settings.open_arbiter(sys.stdin.fileno())
        with open(os.devnull, "rb") as null_file:  # No plug-in may read the arbiter's file.
            os.dup2(null_file.fileno(), sys.stdin.fileno())

    async def supervise_nodes(self, reaper: ChildReaper) -> None:
        """Keep every node running until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for slot in self._slots:
                fork_node = functools.partial(self._fork_node, slot, reaper)
                tasks.create_task(
                    supervise_process(fork_node, min_interval_s=_MIN_RESTART_INTERVAL_S)
                )
            await asyncio.Future()  # A host may have no nodes.

    def _run_node(self, slot: _Slot) -> None:
        process.set_process_name(f"qpunet-{slot.identity.role}")
        os.nice(_NICENESS)
        process.raise_oom_score()
        reservations = ReservationTable(self._directory, self._settings.memory_limit_bytes)
        arena_bytes = 0
        if slot.identity.role == "qpu":
            arena_bytes = choose_arena_bytes(
                reservations.limit_bytes, self._settings.node_counts["qpu"]
            )
        Node(
            slot.identity,
            self._directory,
            self._tls,
            slot.crash,
            slot.marker,
            reservations,
            arena_bytes,
            ArbitratedQueue(self._arbiter, self._slots.index(slot)),
        ).run()

    async def _fork_node(self, slot: _Slot, reaper: ChildReaper) -> None:
        slot.marker.clear()
        pid = fork_child(functools.partial(self._run_node, slot))
        child_exit = await reaper.watch_child(pid)
        cause = _describe_exit(child_exit.exit_code)
        _logger.warning("node %s (pid %d) ended with %s", slot.identity.id, pid, cause)
        description = f"a {slot.identity.role} node ended with {cause}"
        slot.crash = Crash(slot.marker.read().attempt_id, description, child_exit)


def _describe_exit(exit_code: int) -> str:
    if exit_code >= 0:
        return f"exit code {exit_code}"
    return f"signal {-exit_code} ({signal.strsignal(-exit_code)})"


def main() -> None:
    settings = msgspec.json.decode(sys.argv[1], type=process.ForkServerSettings)
    configure_logging()
    process.set_process_name("qpunet-fork")
    raise_descriptor_limit()
    _load_kernels()
    run_fork_server(_NodeGroup(settings).supervise_nodes)
