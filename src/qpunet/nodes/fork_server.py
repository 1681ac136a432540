"""The parent of one host's nodes. It loads the kernels once, forks the nodes and restarts them.

Nodes share its pages, so one costs a few MB and starts in milliseconds.
"""

import fcntl
import functools
import gc
import logging
import os
import signal
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from qpunet.decoding import tally
from qpunet.engine import frames, links
from qpunet.logs import configure_logging
from qpunet.nodes import process
from qpunet.nodes.messages import Crash
from qpunet.nodes.node import Node, NodeIdentity
from qpunet.nodes.reservations import ReservationTable
from qpunet.nodes.sockets import SocketDirectory, raise_descriptor_limit
from qpunet.nodes.task_marker import TaskMarker, create_markers
from qpunet.nodes.transport import TlsEndpoint
from qpunet.paths import get_cache_directory
from qpunet.processes import exit_with_parent

_KERNEL_LOADERS = (links.load_kernels, frames.load_kernels, tally.load_kernels)
_NICENESS = 3
"""Agents, etcd and compilation get the CPU first on a saturated machine."""

_MIN_RESTART_INTERVAL_S = 0.5
_OOM_MEMORY_FRACTION = 0.5
_EXTERNAL_SIGNALS = {signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP}
_AWAITED_SIGNALS = {signal.SIGCHLD, signal.SIGTERM}
_logger = logging.getLogger(__name__)


def _fork_child(run_child: Callable[[], None]) -> int:
    parent_pid = os.getpid()
    if pid := os.fork():
        return pid
    try:
        exit_with_parent(parent_pid)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, _AWAITED_SIGNALS)
        run_child()
        os._exit(0)
    except BaseException:
        _logger.exception("process %d failed", os.getpid())
        os._exit(1)


def _load_kernels() -> None:
    """Load every kernel. On a cold cache one host compiles, in parallel, and the others wait."""
    get_cache_directory().mkdir(parents=True, exist_ok=True)
    with (get_cache_directory() / "node-kernels.lock").open("w") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            fcntl.flock(lock_file, fcntl.LOCK_SH)
        else:
            for pid in [_fork_child(load_kernels) for load_kernels in _KERNEL_LOADERS]:
                os.waitpid(pid, 0)
    for load_kernels in _KERNEL_LOADERS:
        load_kernels()


@dataclass(eq=False)
class _Slot:
    """One node across its restarts."""

    identity: NodeIdentity
    marker: TaskMarker
    crash: Crash | None = None
    earliest_start_s: float = 0.0


class ForkServer:
    def __init__(self, settings: process.ForkServerSettings) -> None:
        self._settings = settings
        self._directory = SocketDirectory(settings.socket_directory)
        self._tls = None
        if settings.listen_host is not None and settings.tls is not None:
            self._tls = TlsEndpoint(settings.listen_host, settings.tls)
        self._running: dict[int, _Slot] = {}
        identities = [
            NodeIdentity(f"{settings.host}/{role}-{index}", role, settings.host)
            for role, count in settings.node_counts.items()
            for index in range(count)
        ]
        self._stopped = list(map(_Slot, identities, create_markers(len(identities))))

    def run(self) -> None:
        """Keep every node running until SIGTERM, and then end them all."""
        signal.pthread_sigmask(signal.SIG_BLOCK, _AWAITED_SIGNALS)
        while True:
            self._start_nodes()
            if self._stopped:
                received = signal.sigtimedwait(_AWAITED_SIGNALS, _MIN_RESTART_INTERVAL_S / 5)
            else:
                received = signal.sigwaitinfo(_AWAITED_SIGNALS)
            if received is not None and received.si_signo == signal.SIGTERM:
                break
            self._reap_nodes()
        for pid in self._running:
            os.kill(pid, signal.SIGKILL)
        for pid in self._running:
            os.waitpid(pid, 0)

    def _start_nodes(self) -> None:
        now_s = time.monotonic()
        for slot in [slot for slot in self._stopped if slot.earliest_start_s <= now_s]:
            slot.earliest_start_s = now_s + _MIN_RESTART_INTERVAL_S
            slot.marker.clear()
            self._running[_fork_child(functools.partial(self._run_node, slot))] = slot
            self._stopped.remove(slot)

    def _run_node(self, slot: _Slot) -> None:
        process.set_process_name(f"qpunet-{slot.identity.role}")
        os.nice(_NICENESS)
        process.limit_memory(self._settings.memory_limit_bytes)
        reservations = ReservationTable(self._directory, self._settings.memory_limit_bytes)
        Node(slot.identity, self._directory, self._tls, slot.crash, slot.marker, reservations).run()

    def _reap_nodes(self) -> None:
        while self._running:
            pid, wait_status, usage = os.wait3(os.WNOHANG)
            if pid == 0:
                return
            slot = self._running.pop(pid)
            memory_fraction = usage.ru_maxrss * 1024 / self._settings.memory_limit_bytes
            cause, is_fault = _describe_exit(
                os.waitstatus_to_exitcode(wait_status), memory_fraction
            )
            _logger.warning("node %s (pid %d) ended with %s", slot.identity.id, pid, cause)
            description = f"a {slot.identity.role} node ended with {cause}"
            slot.crash = Crash(slot.marker.read().attempt_id, description, is_fault)
            self._stopped.append(slot)


def _describe_exit(exit_code: int, memory_fraction: float) -> tuple[str, bool]:
    """Return the cause of an exit, and whether the node's own work is to blame.

    Args:
        memory_fraction: the node's peak memory divided by its limit.
    """
    if exit_code >= 0:
        return f"exit code {exit_code}", True
    cause = f"signal {-exit_code} ({signal.strsignal(-exit_code)})"
    if exit_code == -signal.SIGKILL and memory_fraction > _OOM_MEMORY_FRACTION:
        return f"{cause} after using {memory_fraction:.0%} of its memory limit", True
    return cause, -exit_code not in _EXTERNAL_SIGNALS


def main() -> None:
    settings = msgspec.json.decode(sys.argv[1], type=process.ForkServerSettings)
    exit_with_parent(settings.agent_pid)
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The agent handles Ctrl-C, and stops the nodes.
    configure_logging()
    process.set_process_name("qpunet-fork")
    raise_descriptor_limit()
    _load_kernels()
    gc.collect()
    gc.freeze()  # A collection in a node would otherwise write to, and so copy, every shared page.
    process.release_free_memory()
    ForkServer(settings).run()


if __name__ == "__main__":
    main()
